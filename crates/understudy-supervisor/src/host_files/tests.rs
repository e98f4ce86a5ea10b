//! The answers of a later primary, whose system files are those of the first after a change.

use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::time::{Duration, SystemTime};

use tempfile::TempDir;

use super::*;
use crate::SystemScanner;
use crate::content_cache::FileVersion;
use crate::system_index::{SCAN_LIMITS, ScanLimits};

const PACKAGE_TIME: Duration = Duration::from_secs(1000);
const UPGRADE_TIME: Duration = Duration::from_secs(2000);
const STALE: FileResult = FileResult::Error(libc::ESTALE);

struct Host {
    root: TempDir,
    directory: &'static str,
    /// By default, each change counts as a difference that preceded the match.
    started_at: WallTime,
    cache: Arc<ContentCache>,
    scanner: SystemScanner,
}

impl Host {
    fn new() -> Self {
        Self::with_limits(SCAN_LIMITS)
    }

    fn with_limits(limits: ScanLimits) -> Self {
        let root = TempDir::new_in(fs::canonicalize(std::env::temp_dir()).unwrap()).unwrap();
        fs::create_dir_all(root.path().join("usr/package")).unwrap();
        Self {
            cache: Arc::new(ContentCache::open_directory(root.path().join("cache")).unwrap()),
            scanner: SystemScanner::with_system_paths(vec![root.path().join("usr")], limits),
            root,
            directory: "usr/package",
            started_at: WallTime(u64::MAX),
        }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.root.path().join(self.directory).join(name).components().collect()
    }

    fn encode_path(&self, name: &str) -> Vec<u8> {
        self.get_path(name).into_os_string().into_vec()
    }

    fn write_file(&self, name: &str, content: &str, modified: Duration) {
        fs::write(self.get_path(name), content).unwrap();
        let file = File::open(self.get_path(name)).unwrap();
        file.set_modified(SystemTime::UNIX_EPOCH + modified).unwrap();
    }

    /// Starts a match now, and returns the files of its next primary.
    fn start_match(&self) -> HostFiles {
        self.create_primary(&[], &[self.capture_index(&[])])
    }

    fn capture_index(&self, read_paths: &[PathBuf]) -> ContentReference {
        let trees = self.create_primary(read_paths, &[]).list_indexed_trees();
        self.scanner.capture_index(&trees, &self.cache, &Progress::default()).unwrap()
    }

    fn create_primary(&self, read_paths: &[PathBuf], contents: &[ContentReference]) -> HostFiles {
        let system_paths = [self.root.path().join("usr")];
        let mut files = HostFiles {
            visibility: Visibility::for_system(Some(&system_paths), std::iter::empty())
                .with_declared_trees(read_paths),
            cache: self.cache.clone(),
            system_file_bytes: AtomicU64::new(0),
            baseline: None,
        };
        let program = ProgramSpec::new(self.get_path("server").to_str().unwrap(), Vec::new());
        files.set_baseline(&program, contents, "duel".into(), self.started_at);
        files
    }

    /// Starts a match with the read path `/` that opens `names`, and returns the files of its next primary.
    fn start_root_reader(&self, names: &[&str]) -> HostFiles {
        let read_paths = ["/".into()];
        let files = self.create_primary(&read_paths, &[]);
        let open_file = |name: &&str| {
            files.import_content(&self.encode_path(name), &Progress::default()).unwrap().0
        };
        let contents = names.iter().map(open_file).chain([self.capture_index(&read_paths)]);
        self.create_primary(&read_paths, &contents.collect::<Vec<_>>())
    }

    /// Makes the names of later calls refer to a directory beside the system tree.
    fn leave_system_tree(mut self) -> Self {
        self.directory = "opt/game";
        fs::create_dir_all(self.get_path("")).unwrap();
        self
    }

    fn wait_until_settled(&self, name: &str) {
        let version = FileVersion::new(&self.get_path(name).metadata().unwrap());
        while !version.is_settled() {
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    fn can_open(&self, files: &HostFiles, name: &str) -> bool {
        match files.resolve_request(&FileRequest::Content(self.encode_path(name))).unwrap() {
            FileResult::Content(_) => true,
            STALE => false,
            result => panic!("{result:?}"),
        }
    }

    /// Returns `None` if the file does not exist for the match.
    fn is_stale(&self, files: &HostFiles, name: &str) -> Option<bool> {
        match files.resolve_request(&FileRequest::Metadata(self.encode_path(name))).unwrap() {
            FileResult::Metadata(metadata) => Some(metadata.inode.is_stale),
            _ => None,
        }
    }

    /// Returns each name with whether it is stale, or `None` if the listing is.
    fn list_entries(&self, files: &HostFiles) -> Option<Vec<(String, bool)>> {
        let describe_entry = |entry: DirectoryEntry| {
            (String::from_utf8(entry.name).unwrap(), entry.metadata.inode.is_stale)
        };
        match files.resolve_request(&FileRequest::Listing(self.encode_path(""))).unwrap() {
            FileResult::Listing(entries) => Some(entries.into_iter().map(describe_entry).collect()),
            STALE => None,
            result => panic!("{result:?}"),
        }
    }
}

#[test]
fn only_the_system_files_that_differ_are_stale() {
    let host = Host::new();
    for name in ["equal", "longer", "patched"] {
        host.write_file(name, "a", PACKAGE_TIME);
    }
    symlink("equal", host.get_path("link")).unwrap();
    let files = host.start_match();
    host.write_file("longer", "aa", PACKAGE_TIME);
    host.write_file("patched", "b", UPGRADE_TIME);
    host.write_file("added", "a", UPGRADE_TIME);
    fs::remove_file(host.get_path("link")).unwrap();
    symlink("added", host.get_path("link")).unwrap();

    let names = ["equal", "longer", "patched", "added"];
    assert_eq!(names.map(|name| host.can_open(&files, name)), [true, false, false, false]);
    let names = ["equal", "longer", "link", "added"];
    let expected = [Some(false), Some(true), Some(true), None];
    assert_eq!(names.map(|name| host.is_stale(&files, name)), expected);
    let expected = [("equal", false), ("link", true), ("longer", true), ("patched", false)];
    let expected = expected.map(|(name, is_stale)| (name.to_owned(), is_stale));
    assert_eq!(host.list_entries(&files).unwrap(), expected);
}

#[test]
fn a_system_file_that_only_the_first_primary_had_is_listed_as_stale() {
    let host = Host::new();
    host.write_file("removed", "a", PACKAGE_TIME);
    fs::create_dir(host.get_path("__pycache__")).unwrap();
    let files = host.start_match();
    fs::remove_dir(host.get_path("__pycache__")).unwrap();
    assert!(host.list_entries(&files).is_some());
    fs::remove_file(host.get_path("removed")).unwrap();
    host.write_file("added", "a", UPGRADE_TIME);
    assert_eq!(host.list_entries(&files), Some(vec![("removed".to_owned(), true)]));
    assert_eq!(host.is_stale(&files, "removed"), Some(true));
    assert!(!host.can_open(&files, "removed"));
}

#[test]
fn a_generated_system_file_is_compared_by_content() {
    let host = Host::new();
    let (first_time, second_time) = (Duration::new(1000, 1), Duration::new(2000, 2));
    host.write_file("equal", "a", first_time);
    host.write_file("different", "a", first_time);
    let files = host.start_match();
    host.write_file("equal", "a", second_time);
    host.write_file("different", "b", first_time);
    assert_eq!(["equal", "different"].map(|name| host.can_open(&files, name)), [true, false]);
}

#[test]
fn a_hashed_system_file_is_compared_by_content_whatever_its_time() {
    let host = Host::new();
    host.write_file("equal", "a", PACKAGE_TIME);
    host.write_file("different", "a", PACKAGE_TIME);
    host.wait_until_settled("different");
    host.scanner.refresh_index().unwrap();
    // The scan that this causes keeps the hashes.
    host.write_file("other", "a", PACKAGE_TIME);
    let files = host.start_match();
    host.write_file("equal", "a", UPGRADE_TIME);
    host.write_file("different", "b", PACKAGE_TIME);
    assert_eq!(["equal", "different"].map(|name| host.can_open(&files, name)), [true, false]);
    assert!(host.can_open(&files, "other"));
}

#[test]
fn a_directory_beyond_a_limit_of_the_scan_is_stale_and_the_others_are_not() {
    for limits in [
        ScanLimits { entry_count: 4, ..SCAN_LIMITS },
        ScanLimits { entry_count_per_directory: 2, ..SCAN_LIMITS },
        ScanLimits { directory_count: 2, ..SCAN_LIMITS },
        ScanLimits { name_bytes: 18, ..SCAN_LIMITS },
    ] {
        let host = Host::with_limits(limits);
        fs::create_dir(host.get_path("large")).unwrap();
        let names = ["large/a", "large/b", "large/c"];
        names.iter().chain(&["small"]).for_each(|name| host.write_file(name, "a", PACKAGE_TIME));
        let files = host.start_match();
        assert!(host.can_open(&files, "small") && host.list_entries(&files).is_some());
        assert!(names.iter().any(|name| !host.can_open(&files, name)), "{limits:?}");
        assert!(names.iter().all(|name| host.is_stale(&files, name).is_some()));
        assert_eq!(host.is_stale(&files, "large/absent"), Some(true));
        let listing = FileRequest::Listing(host.encode_path("large"));
        assert_eq!(files.resolve_request(&listing).unwrap(), STALE);
    }
}

#[test]
fn a_file_in_a_system_directory_that_is_newer_than_the_match_is_stale() {
    let host = Host::new();
    let files = host.start_match();
    fs::create_dir(host.get_path("added")).unwrap();
    host.write_file("added/file", "a", UPGRADE_TIME);
    assert_eq!(host.is_stale(&files, "added/file"), Some(true));
}

#[test]
fn a_system_file_with_an_equal_size_and_time_is_stale_before_it_is_hashed() {
    let host = Host::new();
    host.write_file("different", "a", PACKAGE_TIME);
    let files = host.start_match();
    host.write_file("different", "b", PACKAGE_TIME);
    assert!(!host.can_open(&files, "different"));
}

#[test]
fn a_generated_system_file_is_compared_beyond_its_prefix() {
    let (host, prefix) = (Host::new(), "x".repeat(3 << 20));
    host.write_file("different", &format!("{prefix}a"), Duration::new(1000, 1));
    let files = host.start_match();
    assert!(host.can_open(&files, "different"));
    host.write_file("different", &format!("{prefix}b"), Duration::new(1000, 1));
    assert!(!host.can_open(&files, "different"));
}

#[test]
#[should_panic(expected = "K18")]
fn a_system_file_with_an_equal_size_and_time_is_stale_beyond_the_hash_limit_of_a_start() {
    let host = Host::with_limits(ScanLimits { hashed_file_count: 1, ..SCAN_LIMITS });
    host.write_file("older", "a", PACKAGE_TIME);
    host.wait_until_settled("older");
    host.write_file("newer", "a", PACKAGE_TIME);
    let files = host.start_match();
    ["older", "newer"].iter().for_each(|name| host.write_file(name, "b", PACKAGE_TIME));
    assert!(!host.can_open(&files, "newer"));
    assert!(!host.can_open(&files, "older"), "K18: the match got the other version");
}

#[test]
fn a_request_does_not_read_the_index_again() {
    // The other tests may evict the index between the two calls.
    let is_in_memory = |_| {
        let host = Host::new();
        let files = host.start_match();
        host.list_entries(&files).unwrap();
        let index = &files.baseline.as_ref().unwrap().index;
        let load_index =
            || crate::system_index::SystemIndex::load_index(&host.cache, index).unwrap();
        Arc::ptr_eq(&load_index(), &load_index())
    };
    assert!((0..10).any(is_in_memory));
}

#[test]
fn a_match_that_starts_after_an_edit_in_place_gets_the_edited_file() {
    let host = Host::new();
    host.write_file("edited", "a", PACKAGE_TIME);
    // A scan is reused only if its files are settled.
    host.wait_until_settled("edited");
    host.start_match();
    host.write_file("edited", "aa", UPGRADE_TIME);
    let files = host.start_match();
    assert!(host.can_open(&files, "edited"));
    host.write_file("edited", "a", PACKAGE_TIME);
    assert!(!host.can_open(&files, "edited"));
}

#[test]
fn a_file_that_only_a_read_path_above_the_system_directories_shows_is_compared() {
    let host = Host::new().leave_system_tree();
    for name in ["equal", "longer", "patched", "removed"] {
        host.write_file(name, "a", PACKAGE_TIME);
    }
    let read_paths = [host.root.path().to_owned()];
    let files = host.create_primary(&read_paths, &[host.capture_index(&read_paths)]);
    for (name, content) in [("equal", "a"), ("longer", "bb"), ("patched", "b"), ("added", "a")] {
        host.write_file(name, content, UPGRADE_TIME);
    }
    fs::remove_file(host.get_path("removed")).unwrap();
    let names = ["equal", "longer", "patched", "removed", "added"];
    assert_eq!(names.map(|name| host.can_open(&files, name)), [true, false, false, false, false]);
    let expected = [("equal", false), ("longer", true), ("patched", false), ("removed", true)];
    assert_eq!(host.list_entries(&files).unwrap(), expected.map(|it| (it.0.to_owned(), it.1)));
    // The index of a match without the read path does not reveal the names.
    assert_eq!(host.is_stale(&host.start_match(), "equal"), None);
}

#[test]
fn a_private_system_file_that_a_read_path_shows_is_compared() {
    let host = Host::new();
    fs::create_dir(host.get_path("private")).unwrap();
    let names = ["private/equal", "private/different"];
    names.iter().for_each(|name| host.write_file(name, "a", PACKAGE_TIME));
    fs::set_permissions(host.get_path("private"), fs::Permissions::from_mode(0o700)).unwrap();
    let files = host.start_root_reader(&[]);
    host.write_file("private/different", "b", UPGRADE_TIME);
    assert_eq!(names.map(|name| host.can_open(&files, name)), [true, false]);
}

#[test]
fn paths_outside_the_index_are_stale_while_an_opened_file_differs() {
    let host = Host::new().leave_system_tree();
    for name in ["opened", "server", "unopened"] {
        host.write_file(name, "a", PACKAGE_TIME);
    }
    let files = host.start_root_reader(&["opened", "server"]);
    let assert_stale = || {
        assert!(!host.can_open(&files, "unopened"));
        assert_eq!(host.is_stale(&files, "absent"), Some(true));
        assert_eq!(host.list_entries(&files), None);
    };
    host.write_file("opened", "b", PACKAGE_TIME);
    assert_stale();
    fs::remove_file(host.get_path("opened")).unwrap();
    assert_stale();

    // Only the first primary needs the executable.
    let files = {
        host.write_file("opened", "a", PACKAGE_TIME);
        [files, host.start_root_reader(&["opened", "server"])]
    };
    fs::remove_file(host.get_path("server")).unwrap();
    host.write_file("opened", "a", UPGRADE_TIME);
    for files in files {
        assert!(host.can_open(&files, "unopened"));
        assert_eq!(host.is_stale(&files, "absent"), None);
        assert_eq!(host.list_entries(&files).unwrap().len(), 2);
    }
}

#[test]
#[should_panic(expected = "WR3")]
fn an_unopened_file_outside_the_index_is_compared() {
    let host = Host::new().leave_system_tree();
    host.write_file("unopened", "a", PACKAGE_TIME);
    let files = host.start_root_reader(&[]);
    host.write_file("unopened", "bb", UPGRADE_TIME);
    assert!(!host.can_open(&files, "unopened"), "WR3: the match got the other version");
}

#[test]
fn a_deployment_during_a_match_refuses_at_most_contents() {
    let host = Host { started_at: WallTime(0), ..Host::new().leave_system_tree() };
    let names = ["opened", "removed", "server"];
    names.iter().chain(&["unopened"]).for_each(|name| host.write_file(name, "a", PACKAGE_TIME));
    let [first_files, second_files] = [(); 2].map(|()| host.start_root_reader(&names));
    host.write_file("server", "b", UPGRADE_TIME);
    fs::remove_file(host.get_path("removed")).unwrap();
    assert!(host.can_open(&first_files, "unopened"));

    host.write_file("opened", "b", UPGRADE_TIME);
    // The creation of a file needs these two answers.
    assert_eq!(host.is_stale(&second_files, "absent"), None);
    assert_eq!(host.list_entries(&second_files).unwrap().len(), 3);
    assert!(!host.can_open(&second_files, "unopened"));
}

/// Makes later matches start just after the latest change of `name`, and waits until change times are later.
fn start_after_change(host: &mut Host, name: &str) {
    let metadata = host.get_path(name).metadata().unwrap();
    let change_time = Duration::new(metadata.ctime() as u64, metadata.ctime_nsec() as u32);
    host.started_at = WallTime(0) + change_time + Duration::from_micros(1);
    host.wait_until_settled(name);
}

#[test]
fn a_deployment_that_renames_a_directory_refuses_only_contents() {
    let mut host = Host::new().leave_system_tree();
    for (directory, content) in [("current", "a"), ("next", "b")] {
        fs::create_dir(host.get_path(directory)).unwrap();
        host.write_file(&format!("{directory}/opened"), content, PACKAGE_TIME);
    }
    host.write_file("unopened", "a", PACKAGE_TIME);
    start_after_change(&mut host, "unopened");
    let files = host.start_root_reader(&["current/opened"]);
    fs::rename(host.get_path("current"), host.get_path("previous")).unwrap();
    fs::rename(host.get_path("next"), host.get_path("current")).unwrap();
    assert_eq!(host.is_stale(&files, "absent"), None);
    assert!(!host.can_open(&files, "unopened"));
}

#[test]
fn a_deployment_that_changes_a_mount_refuses_only_contents() {
    let mut host = Host::new().leave_system_tree();
    for (mount_name, expected) in [("unrelated", Some(true)), ("", None)] {
        let line = format!("9 1 8:1 /release {} rw\n", host.get_path(mount_name).display());
        Arc::get_mut(&mut host.cache).unwrap().initial_mount_table.extend(line.bytes());
        ["opened", "unopened"].iter().for_each(|name| host.write_file(name, "a", PACKAGE_TIME));
        let files = host.start_root_reader(&["opened"]);
        host.write_file("opened", "b", PACKAGE_TIME);
        assert_eq!(host.is_stale(&files, "absent"), expected);
        assert!(!host.can_open(&files, "unopened"));
    }
}

#[test]
#[should_panic(expected = "YL2")]
fn an_unrelated_change_does_not_hide_that_hosts_differed_before_the_start() {
    let mut host = Host::new().leave_system_tree();
    ["opened", "unopened"].iter().for_each(|name| host.write_file(name, "a", PACKAGE_TIME));
    let read_paths = ["/".into()];
    let first_files = host.create_primary(&read_paths, &[]);
    let opened = first_files.import_content(&host.encode_path("opened"), &Progress::default());
    fs::remove_file(host.get_path("opened")).unwrap();
    start_after_change(&mut host, "");
    let contents = [opened.unwrap().0, host.capture_index(&read_paths)];
    assert!(!host.can_open(&host.create_primary(&read_paths, &contents), "unopened"));
    let files = host.create_primary(&read_paths, &contents);
    host.write_file("unrelated", "a", PACKAGE_TIME);
    assert!(!host.can_open(&files, "unopened"), "YL2: the match got the other version");
}

#[test]
fn another_executable_from_before_the_match_refuses_only_contents() {
    let host = Host::new().leave_system_tree();
    ["server", "unopened"].iter().for_each(|name| host.write_file(name, "a", PACKAGE_TIME));
    let files = host.start_root_reader(&["server"]);
    host.write_file("server", "b", UPGRADE_TIME);
    assert!(host.list_entries(&files).is_some() && !host.can_open(&files, "unopened"));
}

#[test]
fn a_differing_file_is_read_once_for_each_version() {
    let host = Host::new().leave_system_tree();
    host.write_file("opened", "a", PACKAGE_TIME);
    let files = host.start_root_reader(&["opened"]);
    host.write_file("opened", "b", PACKAGE_TIME);
    let comparison = Comparison::new(&files, files.baseline.as_ref().unwrap()).unwrap();
    let request = FileRequest::Content(host.encode_path("unopened"));
    let check_request = || comparison.check_request(&request, &Progress::default()).unwrap();
    assert_eq!(check_request(), Some(STALE));
    // Another import would fail.
    fs::remove_dir_all(host.cache.get_directory()).unwrap();
    assert_eq!(check_request(), Some(STALE));
}

#[test]
fn a_known_path_outside_the_index_is_stale_if_this_host_lacks_it() {
    let host = Host::new().leave_system_tree();
    let files = host.start_root_reader(&[]);
    assert!(!host.can_open(&files, "removed"));
    fs::remove_dir(host.get_path("")).unwrap();
    assert_eq!(host.list_entries(&files), None);
}

#[test]
fn a_read_path_beyond_the_limits_of_the_scan_works_on_an_equal_host() {
    let host = Host::with_limits(ScanLimits { entry_count: 3, ..SCAN_LIMITS });
    host.write_file("library", "a", PACKAGE_TIME);
    let library = FileRequest::Content(host.encode_path("library"));
    let host = host.leave_system_tree();
    host.write_file("map", "a", PACKAGE_TIME);
    let read_paths = [host.root.path().to_owned()];
    let files = host.create_primary(&read_paths, &[host.capture_index(&read_paths)]);
    assert!(host.can_open(&files, "map"));
    assert_eq!(host.list_entries(&files), Some(vec![("map".to_owned(), false)]));
    assert_ne!(files.resolve_request(&library).unwrap(), STALE);
}

#[test]
fn the_index_of_the_read_path_root_covers_etc_and_usr() {
    let program =
        ProgramSpec { read_paths: vec!["/".into()], ..ProgramSpec::new("/bin/true", Vec::new()) };
    let trees = Visibility::new(&program, std::iter::empty()).list_indexed_trees();
    assert_eq!(["/", "/etc", "/usr"].map(|path| trees.contains(&path.into())), [false, true, true]);
}
