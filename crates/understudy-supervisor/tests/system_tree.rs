//! The system tree of a match is fixed at its start, and names each file by its content.

use std::fs::{self, File, Permissions};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tempfile::TempDir;
use understudy_protocol::files::index::{EntryBody, IndexEntry, encode_index};
use understudy_protocol::files::{FileKind, FileMetadata, FileRequest, FileResult, PathSource};
use understudy_protocol::ids::ContentHash;
use understudy_protocol::program::ProgramSpec;
use understudy_supervisor::{
    ContentCache, HostFiles, LazyFiles, LazyTree, Progress, SystemFiles, SystemTree,
};
use understudy_testing::{enter_wrapper, expect_success};

/// A scan trusts the version of a file only if that is older than 2 s.
const SETTLING_TIME: Duration = Duration::from_millis(2_100);

/// Enough work for a scan to store its hashes.
const LARGE_FILE_BYTES: u64 = 9 << 20;

/// A machine whose only system directory is `root/usr/lib`.
struct Machine {
    directory: TempDir,
    cache: Arc<ContentCache>,
}

impl Machine {
    fn new(parent: &str) -> Self {
        let directory = TempDir::new_in(fs::canonicalize(parent).unwrap()).unwrap();
        let cache = ContentCache::open_directory(directory.path().join("cache"), 1 << 30).unwrap();
        fs::create_dir(directory.path().join("hashes")).unwrap();
        let machine = Self { directory, cache: Arc::new(cache) };
        machine.write_file("usr/lib/rules", "a");
        machine
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join("root").join(name)
    }

    /// All files have the same modification time.
    fn write_file(&self, name: &str, content: &str) -> File {
        let path = self.get_path(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, content).unwrap();
        self.set_mode(name, 0o644);
        let file = File::options().read(true).write(true).open(path).unwrap();
        file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
        file
    }

    fn set_mode(&self, name: &str, mode: u32) {
        fs::set_permissions(self.get_path(name), Permissions::from_mode(mode)).unwrap();
    }

    fn start_agent(&self) -> SystemFiles {
        let hidden_paths = vec![self.get_path("usr/lib/state")];
        SystemFiles::new(hidden_paths, Some(&self.directory.path().join("hashes")))
            .with_system_paths(vec![self.get_path("usr/lib")])
    }

    /// Returns what a match with `tree` reads from `name` on this machine, or the errno.
    fn read_file(&self, agent: &SystemFiles, tree: &SystemTree, name: &str) -> Result<String, i32> {
        let request = FileRequest::Content(self.get_path(name).into_os_string().into_vec());
        let files = LazyFiles::new(tree.get_tree().clone());
        match files.resolve_locally(&request, agent, &self.cache).unwrap() {
            FileResult::OpenedFile(file) => {
                Ok(String::from_utf8(self.cache.read_entry(&file.0.hash).unwrap()).unwrap())
            }
            FileResult::Error(errno) => Err(errno),
            result => panic!("{result:?}"),
        }
    }

    fn list_names(&self, tree: &SystemTree, name: &str) -> Vec<String> {
        let request = FileRequest::Listing(self.get_path(name).into_os_string().into_vec());
        let result = LazyFiles::new(tree.get_tree().clone()).answer_request(&request);
        let FileResult::Listing(entries) = result else { panic!("{result:?}") };
        entries.into_iter().map(|entry| String::from_utf8(entry.name).unwrap()).collect()
    }

    fn open_host_files(&self, read_path: &str) -> std::io::Result<HostFiles> {
        let program = ProgramSpec {
            read_paths: vec![self.get_path(read_path).display().to_string()],
            ..ProgramSpec::new("/absent", Vec::new())
        };
        let tree = capture_tree(&self.start_agent());
        HostFiles::new(&program, tree, self.cache.clone(), &Progress::default())
    }
}

fn capture_tree(agent: &SystemFiles) -> Arc<SystemTree> {
    agent.capture_tree(Duration::ZERO, &Progress::default(), &mut |_| {}).unwrap()
}

#[test]
fn a_file_with_an_equal_size_and_time_never_passes_for_another() {
    let machine = Machine::new("/tmp");
    for index in 0..5001 {
        machine.write_file(&format!("usr/lib/newer/{index}"), "");
    }
    let agent = machine.start_agent();
    let first_tree = capture_tree(&agent);
    machine.write_file("usr/lib/rules", "b");
    assert_eq!(machine.read_file(&agent, &first_tree, "usr/lib/rules"), Err(libc::ESTALE));

    let second_tree = capture_tree(&agent);
    let differences = first_tree.get_tree().list_differences(second_tree.get_tree());
    assert!(
        matches!(&differences[..], [file] if file.path.ends_with(b"/rules")),
        "{differences:?}"
    );
    assert_eq!(machine.read_file(&agent, &second_tree, "usr/lib/rules").unwrap(), "b");
    machine.write_file("usr/lib/rules", "a");
    assert_eq!(machine.read_file(&agent, &first_tree, "usr/lib/rules").unwrap(), "a");
}

#[test]
fn an_upgrade_changes_the_tree_of_the_next_match_only() {
    /// The change, the names in `usr/lib` afterwards, and whether a check of the directories finds it.
    type Upgrade = (fn(&Machine), &'static [&'static str], bool);
    let upgrades: [Upgrade; 6] = [
        (|it| drop(it.write_file("usr/lib/added", "")), &["added", "deep", "rules"], true),
        (|it| fs::remove_file(it.get_path("usr/lib/rules")).unwrap(), &["deep"], true),
        (|it| it.set_mode("usr/lib/rules", 0o600), &["deep"], false),
        (|it| it.set_mode("usr/lib/private", 0o644), &["deep", "private", "rules"], true),
        (|it| drop(it.write_file("usr/lib/deep/er/file", "b")), &["deep", "rules"], false),
        (|it| symlink("deep", it.get_path("usr/lib/state")).unwrap(), &["rules", "state"], true),
    ];
    let machines = upgrades.map(|_| Machine::new("/tmp"));
    for machine in &machines {
        machine.write_file("usr/lib/deep/er/file", "a");
        machine.write_file("usr/lib/private", "");
        machine.set_mode("usr/lib/private", 0o600);
    }
    std::thread::sleep(SETTLING_TIME);
    for (machine, (apply_upgrade, expected_names, changes_directory)) in
        machines.iter().zip(upgrades)
    {
        let agent = machine.start_agent();
        let old_tree = capture_tree(&agent);
        machine.write_file("usr/unrelated", "");
        assert!(Arc::ptr_eq(old_tree.get_tree(), capture_tree(&agent).get_tree()));
        apply_upgrade(machine);
        assert!(!changes_directory || agent.has_changed_directory(&Progress::default()));
        let new_tree = match changes_directory {
            true => agent.refresh_tree(Duration::ZERO, &Progress::default(), &mut |_| {}).unwrap(),
            false => capture_tree(&agent),
        };
        assert_eq!(machine.list_names(&old_tree, "usr/lib"), ["deep", "rules"]);
        assert_eq!(machine.list_names(&new_tree, "usr/lib"), expected_names);
        if expected_names.contains(&"deep") {
            let expected = fs::read_to_string(machine.get_path("usr/lib/deep/er/file")).unwrap();
            assert_eq!(
                machine.read_file(&agent, &new_tree, "usr/lib/deep/er/file").unwrap(),
                expected
            );
        }
    }
}

#[test]
fn each_kind_of_change_reaches_the_next_match_and_gives_the_tree_of_a_first_scan() {
    fn rename(machine: &Machine, old_name: &str, new_name: &str) {
        fs::rename(machine.get_path(old_name), machine.get_path(new_name)).unwrap();
    }
    const NAME: &str = "usr/lib/deep/file";
    let changes: [fn(&Machine); 7] = [
        |it| drop(it.write_file(NAME, "b")),
        |it| {
            fs::hard_link(it.get_path(NAME), it.get_path("new-link")).unwrap();
            fs::write(it.get_path("new-link"), "b").unwrap();
        },
        |it| fs::write(it.get_path("usr/lib/other/link"), "b").unwrap(),
        |it| {
            let file = File::options().read(true).write(true).open(it.get_path(NAME)).unwrap();
            // SAFETY: Only this test writes to the file, and nothing truncates it.
            unsafe { memmap2::MmapMut::map_mut(&file) }.unwrap().copy_from_slice(b"b");
        },
        |it| rename(it, "next/lib/deep/file", NAME),
        |it| {
            rename(it, "usr/lib/deep", "previous");
            rename(it, "next/lib/deep", "usr/lib/deep");
        },
        |it| {
            rename(it, "usr", "previous");
            rename(it, "next", "usr");
        },
    ];
    let machines = changes.map(|_| Machine::new(env!("CARGO_TARGET_TMPDIR")));
    for machine in &machines {
        for name in [NAME, "usr/lib/deep/er/file", "usr/lib/other/er/private"] {
            machine.write_file(name, "a");
        }
        machine.set_mode("usr/lib/other/er/private", 0o600);
        machine.write_file("next/lib/deep/file", "b");
    }
    fs::hard_link(machines[2].get_path(NAME), machines[2].get_path("usr/lib/other/link")).unwrap();
    std::thread::sleep(SETTLING_TIME);
    for (index, (machine, apply_change)) in machines.iter().zip(changes).enumerate() {
        let agent = machine.start_agent();
        capture_tree(&agent);
        apply_change(machine);
        let tree = capture_tree(&agent);
        assert_eq!(machine.read_file(&agent, &tree, NAME), Ok("b".into()), "{index}");
        let expected = capture_tree(&machine.start_agent());
        assert_eq!(tree.get_tree().get_reference(), expected.get_tree().get_reference(), "{index}");

        // An omission in a subtree that was not read again is still checked.
        machine.write_file("usr/lib/other/er/private", "c");
        let content = machine.read_file(&agent, &capture_tree(&agent), "usr/lib/other/er/private");
        assert_eq!(content, Ok("c".into()), "{index}");
    }
}

#[test]
fn a_change_of_one_file_makes_a_scan_read_no_unchanged_subtree() {
    use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
    let machine = Machine::new("/tmp");
    machine.write_file("usr/lib/unchanged/file", "a");
    std::thread::sleep(SETTLING_TIME);
    let agent = machine.start_agent();
    capture_tree(&agent);
    let events = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).unwrap();
    inotify::add_watch(&events, machine.get_path("usr/lib/unchanged"), WatchFlags::ACCESS).unwrap();
    machine.write_file("usr/lib/rules", "b");
    let tree = capture_tree(&agent);
    assert_eq!(rustix::io::read(&events, &mut [0; 1024]), Err(rustix::io::Errno::AGAIN));
    assert_eq!(machine.read_file(&agent, &tree, "usr/lib/unchanged/file").unwrap(), "a");
}

#[test]
fn the_cache_stores_only_the_difference_of_each_new_index() {
    let machine = Machine::new("/dev/shm");
    for index in 0..5_000 {
        machine.write_file(&format!("usr/lib/tree/{}/{index}", index % 1_000), "");
    }
    let (agent, progress) = (machine.start_agent(), &Progress::default());
    let store_next_tree = || {
        let tree = capture_tree(&agent).get_tree().clone();
        tree.store_index(&machine.cache, progress).unwrap();
        tree
    };
    store_next_tree();
    for name in ["usr/lib/rules", "usr/lib/added", "usr/lib/directory/added"] {
        machine.write_file(name, "b");
        let tree = store_next_tree();
        let reference = tree.get_reference();
        let path = machine.cache.get_directory().join(reference.hash.to_string());
        let mut stored_bytes = fs::read(&path).unwrap();
        assert!(stored_bytes.len() as u64 * 3 < reference.size, "{name}: {}", stored_bytes.len());
        let read_index = || machine.cache.read_entry(&reference.hash).map(LazyTree::from_index);
        assert_eq!(read_index().unwrap().get_reference(), reference);

        *stored_bytes.last_mut().unwrap() ^= 1;
        fs::write(&path, stored_bytes).unwrap();
        assert!(!machine.cache.preload_content(reference, progress).unwrap());
        tree.store_index(&machine.cache, progress).unwrap();
        assert_eq!(read_index().unwrap().get_reference(), reference);
    }
}

/// Returns what the next match reads after a store to a mapping that stays open.
fn read_after_store(parent: &str, is_page_dirty: bool) -> Result<String, i32> {
    let machine = Machine::new(parent);
    let file = machine.write_file("usr/lib/rules", "a");
    // SAFETY: Only this test writes to the file, and nothing truncates it.
    let mut mapping = unsafe { memmap2::MmapMut::map_mut(&file) }.unwrap();
    if is_page_dirty {
        mapping.copy_from_slice(b"a");
    }
    std::thread::sleep(SETTLING_TIME);
    let agent = machine.start_agent();
    for _ in 0..4 {
        capture_tree(&agent);
        // It leaves time for work in the background.
        std::thread::sleep(Duration::from_millis(50));
    }
    mapping.copy_from_slice(b"b");
    machine.read_file(&agent, &capture_tree(&agent), "usr/lib/rules")
}

#[test]
fn a_store_to_an_open_mapping_reaches_the_next_match() {
    // On tmpfs too, the first store to a page changes the times.
    assert_eq!(read_after_store("/dev/shm", false), Ok("b".into()));
}

#[test]
fn a_store_to_a_page_that_was_dirty_at_the_scan_reaches_the_next_match() {
    assert_eq!(read_after_store(env!("CARGO_TARGET_TMPDIR"), true), Ok("b".into()));
}

mod known_issues {
    #[test]
    #[should_panic(expected = "SY1: the next match gets Err(116)")]
    fn a_further_store_to_a_page_on_tmpfs_reaches_the_next_match() {
        let content = super::read_after_store("/dev/shm", true);
        assert!(content == Ok("b".into()), "SY1: the next match gets {content:?}");
    }
}

#[test]
fn a_write_to_a_layer_below_an_overlay_reaches_the_next_match() {
    if !enter_wrapper(&["unshare", "--map-root-user", "--mount"]) {
        return;
    }
    let machine = Machine::new("/dev/shm");
    machine.write_file("lower/rules", "a");
    machine.write_file("lowest/other", "");
    let [lower, lowest] = ["lower", "lowest"].map(|name| machine.get_path(name));
    let options = format!("lowerdir={}:{}", lower.display(), lowest.display());
    let path = machine.get_path("usr/lib");
    expect_success(
        Command::new("mount").args(["-t", "overlay", "overlay", "-o", &options]).arg(&path),
    );
    std::thread::sleep(SETTLING_TIME);
    let agent = machine.start_agent();
    capture_tree(&agent);
    machine.write_file("lower/rules", "b");
    assert_eq!(machine.read_file(&agent, &capture_tree(&agent), "usr/lib/rules").unwrap(), "b");
    expect_success(Command::new("umount").arg(&path));
}

#[test]
fn a_stored_hash_saves_the_read_and_is_replaced_if_it_is_wrong() {
    let machine = Machine::new("/dev/shm");
    machine.write_file("usr/lib/large", "").set_len(LARGE_FILE_BYTES).unwrap();
    let file = machine.write_file("usr/lib/rules", "a");
    // SAFETY: Only this test writes to the file, and nothing truncates it.
    let mut mapping = unsafe { memmap2::MmapMut::map_mut(&file) }.unwrap();
    mapping[0] = b'a';
    std::thread::sleep(SETTLING_TIME);
    let first_tree = capture_tree(&machine.start_agent());

    // On tmpfs a later store changes no metadata, so the next agent keeps the stored hash.
    mapping[0] = b'b';
    let agent = machine.start_agent();
    let tree = capture_tree(&agent);
    assert_eq!(tree.get_tree().list_differences(first_tree.get_tree()), []);
    assert_eq!(machine.read_file(&agent, &tree, "usr/lib/rules"), Err(libc::ESTALE));
    for agent in [machine.start_agent(), agent] {
        assert_eq!(machine.read_file(&agent, &capture_tree(&agent), "usr/lib/rules").unwrap(), "b");
    }

    // A damaged store counts as empty.
    let store_path = fs::read_dir(machine.directory.path().join("hashes"))
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .find(|path| path.extension() != Some("lock".as_ref()))
        .unwrap();
    let mut bytes = fs::read(&store_path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(store_path, bytes).unwrap();
    mapping[0] = b'a';
    assert_eq!(
        capture_tree(&machine.start_agent()).get_tree().list_differences(first_tree.get_tree()),
        []
    );
}

/// A store through a mapping on tmpfs stands for a new image, since it changes no metadata either.
#[test]
fn the_files_of_a_new_mount_are_hashed_again() {
    if !enter_wrapper(&["unshare", "--map-root-user", "--mount"]) {
        return;
    }
    let machine = Machine::new("/dev/shm");
    machine.write_file("usr/lib/large", "").set_len(LARGE_FILE_BYTES).unwrap();
    let file = machine.write_file("usr/lib/rules", "a");
    // SAFETY: Only this test writes to the file, and nothing truncates it.
    let mut mapping = unsafe { memmap2::MmapMut::map_mut(&file) }.unwrap();
    mapping[0] = b'a';
    std::thread::sleep(SETTLING_TIME);
    let mut agent = machine.start_agent();
    assert_eq!(machine.read_file(&agent, &capture_tree(&agent), "usr/lib/rules").unwrap(), "a");
    let path = machine.get_path("usr");
    for (content, restarts_agent) in [("b", false), ("c", true)] {
        mapping.copy_from_slice(content.as_bytes());
        expect_success(Command::new("mount").arg("--bind").args([&path, &path]));
        assert!(agent.has_changed_directory(&Progress::default()));
        if restarts_agent {
            agent = machine.start_agent();
        }
        let tree = capture_tree(&agent);
        assert_eq!(machine.read_file(&agent, &tree, "usr/lib/rules").unwrap(), content);
        expect_success(Command::new("umount").arg(&path));
    }
}

#[test]
fn a_check_of_the_directories_finds_a_replaced_file_that_is_a_system_path() {
    let machine = Machine::new("/tmp");
    std::thread::sleep(SETTLING_TIME);
    let agent = machine.start_agent().with_system_paths(vec![machine.get_path("usr/lib/rules")]);
    capture_tree(&agent);
    machine.write_file("usr/lib/next", "b");
    assert!(!agent.has_changed_directory(&Progress::default()));
    fs::rename(machine.get_path("usr/lib/next"), machine.get_path("usr/lib/rules")).unwrap();
    assert!(agent.has_changed_directory(&Progress::default()));
}

#[test]
fn a_declared_system_directory_is_copied_or_refused_with_the_cause() {
    let machine = Machine::new("/tmp");
    machine.write_file("usr/lib/private", "");
    machine.set_mode("usr/lib/private", 0o600);
    let is_copied = |files: HostFiles, is_recorded| {
        let results = files.capture_declared_paths(is_recorded, &Progress::default())?;
        let path = machine.get_path("usr/lib/").into_os_string().into_vec();
        let mut contents = results.iter().filter_map(FileResult::get_content);
        std::io::Result::Ok(contents.any(|content| content.path == path))
    };
    assert!(is_copied(machine.open_host_files("usr/lib").unwrap(), false).unwrap());

    // The system tree is older than these files, so that it does not hash them.
    let program = ProgramSpec {
        read_paths: vec![machine.get_path("usr/lib").display().to_string()],
        ..ProgramSpec::new("/absent", Vec::new())
    };
    let tree = capture_tree(&machine.start_agent());
    let open_files = || {
        HostFiles::new(&program, tree.clone(), machine.cache.clone(), &Progress::default()).unwrap()
    };
    machine.write_file("usr/lib/huge", "").set_len(15 << 40).unwrap();
    let error = is_copied(open_files(), false).unwrap_err().to_string();
    assert!(error.contains("usr/lib: ") && error.contains("bytes are needed"), "{error}");

    // These names exceed what a recording allows.
    fs::remove_file(machine.get_path("usr/lib/huge")).unwrap();
    for index in 0..45_000 {
        File::create(machine.get_path(&format!("usr/lib/{index:0>250}"))).unwrap();
    }
    assert!(is_copied(open_files(), false).unwrap());
    let error = is_copied(open_files(), true).unwrap_err().to_string();
    assert!(error.contains("usr/lib: ") && error.contains("that a recording allows"), "{error}");
}

#[test]
fn a_read_path_above_the_system_directories_copies_all_that_it_adds_to_them() {
    let machine = Machine::new("/tmp");
    for name in ["srv/game/map", "usr/include/header", "usr/lib/deep/private", "usr/lib/state/key"]
    {
        machine.write_file(name, name);
    }
    machine.set_mode("usr/lib/deep/private", 0o600);
    let results =
        machine.open_host_files("").unwrap().capture_declared_paths(false, &Progress::default());
    let root = machine.get_path("").into_os_string().into_vec();
    let describe_result = |result: &FileResult| {
        let FileResult::Declaration(declaration) = result else { panic!("{result:?}") };
        let source = match &declaration.source {
            PathSource::LazyTree(_) => "lazy",
            PathSource::File(content) | PathSource::Tree(content) => {
                assert!(machine.cache.contains_content(content));
                "copied"
            }
            source => panic!("{source:?}"),
        };
        Some(format!("{} {source}", declaration.path.strip_prefix(&root[..])?.escape_ascii()))
    };
    let expected = [
        "usr/lib/deep/private copied",
        "usr/lib/deep lazy",
        "usr/lib lazy",
        "usr/include copied",
        "usr lazy",
        "srv copied",
    ];
    assert_eq!(results.unwrap().iter().filter_map(describe_result).collect::<Vec<_>>(), expected);

    machine.write_file("srv/huge", "").set_len(5 << 30).unwrap();
    let error = machine.open_host_files("").unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::InvalidInput, "{error}");
    assert!(error.to_string().contains("srv/huge"), "{error}");
    machine.open_host_files("srv").unwrap();
}

#[test]
fn the_quota_and_an_unreadable_directory_give_errors() {
    let create_entry = |name: &'static str, kind, size, body| IndexEntry {
        name: name.as_bytes(),
        metadata: FileMetadata {
            kind,
            permissions: 0o755,
            size,
            modified_seconds: 0,
            modified_nanoseconds: 0,
            inode: Default::default(),
        },
        body,
    };
    let create_body = |byte| EntryBody::Content { hash: ContentHash([byte; 32]), pack_index: None };
    let entries = [
        create_entry("", FileKind::Directory, 0, EntryBody::Children(1..4)),
        create_entry("a", FileKind::Regular, 10 << 30, create_body(1)),
        create_entry("b", FileKind::Regular, 10 << 30, create_body(2)),
        create_entry("damaged", FileKind::Directory, 0, EntryBody::Unreadable(libc::EIO)),
    ];
    let files =
        LazyFiles::new(Arc::new(LazyTree::from_index(encode_index(entries.into_iter(), &[]))));
    let open_file = |path: &str| files.answer_request(&FileRequest::Content(path.into()));
    assert!(open_file("/a").get_content().is_some());
    assert_eq!(open_file("/b"), FileResult::Error(libc::EDQUOT));
    assert!(open_file("/a").get_content().is_some());

    let listing = files.answer_request(&FileRequest::Listing("/damaged".into()));
    assert_eq!(listing, FileResult::Error(libc::ESTALE));
    let lookup = files.answer_request(&FileRequest::Metadata("/damaged/file".into()));
    assert!(matches!(lookup, FileResult::Metadata(metadata) if metadata.inode.is_stale));
}
