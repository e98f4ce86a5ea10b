//! No damage to a cache entry reaches a process.

use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;

use tempfile::TempDir;

use super::*;

const CONTENT: &[u8; 8] = b"gold=100";
const DAMAGED_CONTENT: &[u8; 8] = b"gold=900";

/// The memory of a host whose cache keeps one page in memory.
const SMALL_HOST_BYTES: u64 = 8 * 4096;

struct Fixture {
    directory: TempDir,
    cache: Arc<ContentCache>,
}

impl Fixture {
    fn new(host_memory_bytes: u64) -> Self {
        let directory = TempDir::new_in("/dev/shm").unwrap();
        let cache = ContentCache::open_directory(directory.path().join("cache"), host_memory_bytes);
        Self { directory, cache: Arc::new(cache.unwrap()) }
    }

    fn import_file(&self, name: &str, content: &[u8; 8]) -> ContentReference {
        let (path, hash) = (self.directory.path().join(name), blake3::hash(content));
        fs::write(&path, content).unwrap();
        let path = path.as_os_str().as_bytes().to_vec();
        let reference = ContentReference { hash: ContentHash(hash.into()), size: 8, path };
        assert!(self.cache.import_original(&reference, &Progress::default()).unwrap());
        reference
    }

    fn get_entry_path(&self, reference: &ContentReference) -> PathBuf {
        self.cache.get_directory().join(reference.hash.to_string())
    }

    /// Opens `reference` as a new process does. The result keeps it open.
    fn open_in_process(&self, reference: &ContentReference) -> io::Result<(File, ContentAccess)> {
        let access = ContentAccess::new(self.cache.clone(), ContentPolicy::Isolated);
        access.grant_contents(std::slice::from_ref(reference));
        let hash = &reference.hash;
        let (StoredContent::File(file) | StoredContent::Pack(file)) =
            access.try_open_content(hash).unwrap_or_else(|| access.open_content(hash))?;
        Ok((file, access))
    }

    fn read_in_process(&self, reference: &ContentReference) -> io::Result<[u8; 8]> {
        Ok(read_content(&self.open_in_process(reference)?.0))
    }

    /// Changes the entry as damage below the file system does: its size and times stay. On tmpfs, only the
    /// first store through a mapping sets them.
    fn damage_silently(&self, reference: &ContentReference) {
        let path = self.get_entry_path(reference);
        let file = File::options().read(true).write(true).open(&path).unwrap();
        // SAFETY: Only this function writes to the file, and nothing truncates it meanwhile.
        let mut mapping = unsafe { memmap2::MmapMut::map_mut(&file) }.unwrap();
        mapping.copy_from_slice(CONTENT);
        assert_eq!(self.read_in_process(reference).unwrap(), *CONTENT);
        let read_times = || file.metadata().map(|it| (it.ctime(), it.ctime_nsec())).unwrap();
        let times = read_times();
        mapping.copy_from_slice(DAMAGED_CONTENT);
        assert_eq!((fs::read(path).unwrap(), read_times()), (DAMAGED_CONTENT.to_vec(), times));
    }
}

fn read_content(file: &File) -> [u8; 8] {
    let mut bytes = [0; 8];
    file.read_exact_at(&mut bytes, 0).unwrap();
    bytes
}

#[test]
fn recent_damage_that_keeps_the_status_reaches_no_running_or_new_process() {
    let fixture = Fixture::new(SMALL_HOST_BYTES);
    let reference = fixture.import_file("rules", CONTENT);
    let (file, _access) = fixture.open_in_process(&reference).unwrap();
    fs::remove_file(fixture.directory.path().join("rules")).unwrap();
    fixture.damage_silently(&reference);
    assert_eq!(read_content(&file), *CONTENT);
    assert_eq!(fixture.read_in_process(&reference).unwrap(), *CONTENT);

    // Neither another file nor a process can displace or change what a process has open.
    let other = fixture.import_file("other", b"lives=03");
    assert_eq!(fixture.read_in_process(&other).unwrap(), *b"lives=03");
    assert!(fixture.cache.find_sealed_content(&other.hash).is_none());
    let path = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&file));
    assert!(fs::write(path, DAMAGED_CONTENT).is_err());
    assert_eq!(fixture.read_in_process(&reference).unwrap(), *CONTENT);
}

#[test]
fn each_load_from_the_disk_replaces_or_refuses_a_damaged_entry() {
    let faults: [fn(&Fixture, &ContentReference); 3] = [
        Fixture::damage_silently,
        |fixture, reference| fs::write(fixture.get_entry_path(reference), "").unwrap(),
        |fixture, reference| fs::remove_file(fixture.get_entry_path(reference)).unwrap(),
    ];
    // The first host evicts the entry, and the second has no memory for it.
    for (host_bytes, damage_entry) in faults.iter().flat_map(|it| [(SMALL_HOST_BYTES, it), (0, it)])
    {
        let fixture = Fixture::new(host_bytes);
        let reference = fixture.import_file("rules", CONTENT);
        let other = fixture.import_file("other", b"lives=03");
        let damage_and_evict = || {
            damage_entry(&fixture, &reference);
            fixture.read_in_process(&other).unwrap();
            assert!(fixture.cache.find_sealed_content(&reference.hash).is_none());
        };
        damage_and_evict();
        assert_eq!(fixture.read_in_process(&reference).unwrap(), *CONTENT);
        assert_eq!(fs::read(fixture.get_entry_path(&reference)).unwrap(), CONTENT);

        fs::remove_file(fixture.directory.path().join("rules")).unwrap();
        damage_and_evict();
        assert!(fixture.read_in_process(&reference).is_err());
        assert!(!fixture.cache.contains_hash(&reference.hash));
    }
}

#[test]
fn a_damaged_entry_is_not_sent_whole_and_counts_as_absent_afterwards() {
    let fixture = Fixture::new(0);
    let reference = fixture.import_file("rules", CONTENT);
    fixture.damage_silently(&reference);
    assert!(fixture.cache.read_entry(&reference.hash).is_err());
    assert!(!fixture.cache.contains_content(&reference));
}

#[test]
fn a_restored_process_waits_for_no_large_entry_that_its_source_has_opened() {
    let fixture = Fixture::new(SMALL_HOST_BYTES);
    let bytes = vec![1; LARGE_ENTRY_BYTES as usize];
    let hash = ContentHash(blake3::hash(&bytes).into());
    let reference = ContentReference { hash, size: LARGE_ENTRY_BYTES, path: Vec::new() };
    fixture.cache.insert_bytes(&reference, &bytes, &Progress::default()).unwrap();
    let entries = fixture.open_in_process(&reference).unwrap().1.list_large_entries();
    let access = ContentAccess::new(fixture.cache.clone(), ContentPolicy::Isolated);
    access.preload_entries(&entries, &Progress::default());
    assert_eq!(access.list_large_entries(), [], "the entry is not granted");
    access.grant_contents(&[reference]);
    assert!(access.try_open_content(&hash).is_none());
    access.preload_entries(&entries, &Progress::default());
    assert!(access.try_open_content(&hash).is_some_and(|result| result.is_ok()));
    assert_eq!(access.list_large_entries(), [hash]);
}
