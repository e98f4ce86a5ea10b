//! What a match may see of its host, and the cache of what it has read.

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::io::{Read, Write};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tempfile::TempDir;
use understudy_protocol::files::{ContentReference, FileKind, FileRequest, FileResult};
use understudy_protocol::ids::ContentHash;
use understudy_protocol::program::ProgramSpec;
use understudy_supervisor::{ContentCache, HostFiles, Progress};

/// A directory tree in which each file contains its own relative path.
struct Host {
    root: TempDir,
    cache: Arc<ContentCache>,
}

impl Host {
    fn new(files: &[&str]) -> Self {
        let root = TempDir::new_in(fs::canonicalize(std::env::temp_dir()).unwrap()).unwrap();
        for name in files {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, name).unwrap();
        }
        Self {
            cache: Arc::new(ContentCache::open_directory(root.path().join("cache")).unwrap()),
            root,
        }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    fn write_file(&self, name: &str, content: &str, mode: u32) {
        fs::write(self.get_path(name), content).unwrap();
        fs::set_permissions(self.get_path(name), fs::Permissions::from_mode(mode)).unwrap();
    }

    fn encode_path(&self, name: &str) -> Vec<u8> {
        self.get_path(name).into_os_string().into_vec()
    }

    fn create_spec(&self, program: &str, read_paths: &[&str]) -> ProgramSpec {
        let convert_name = |name: &&str| self.get_path(name).display().to_string();
        let read_paths = read_paths.iter().map(convert_name).collect();
        ProgramSpec { read_paths, ..ProgramSpec::new(convert_name(&program), Vec::new()) }
    }

    fn open_files(&self, program: &ProgramSpec) -> HostFiles {
        HostFiles::new(program, self.cache.clone(), &[self.get_path("state")])
    }

    fn import_content(&self, files: &HostFiles, name: &str) -> Option<ContentReference> {
        match files.resolve_request(&FileRequest::Content(self.encode_path(name))).unwrap() {
            FileResult::OpenedFile(file) => Some(file.0),
            _ => None,
        }
    }

    fn list_names(&self, files: &HostFiles, name: &str) -> Vec<String> {
        let result = files.resolve_request(&FileRequest::Listing(self.encode_path(name))).unwrap();
        let FileResult::Listing(entries) = result else { panic!("{result:?}") };
        entries.into_iter().map(|entry| String::from_utf8(entry.name).unwrap()).collect()
    }

    fn read_cached_text(&self, reference: &ContentReference) -> String {
        let mut text = String::new();
        self.cache.open_content(&reference.hash).unwrap().read_to_string(&mut text).unwrap();
        text
    }
}

#[test]
fn shows_only_the_executable_the_read_paths_and_their_ancestors() {
    let host =
        Host::new(&["game/server", "game/notes", "game/maps/b", "game/maps/a", "other/file"]);
    let files = host.open_files(&host.create_spec("game/server", &["game/maps"]));
    assert_eq!(host.list_names(&files, ""), ["game"]);
    assert_eq!(host.list_names(&files, "game"), ["maps", "server"]);
    assert_eq!(host.list_names(&files, "game/maps"), ["a", "b"]);
    assert!(host.import_content(&files, "game/maps/a").is_some());
    for name in ["game/notes", "other/file", "other", "game/maps/../notes"] {
        let result = files.resolve_request(&FileRequest::Metadata(host.encode_path(name))).unwrap();
        assert_eq!(result, FileResult::Error(libc::ENOENT), "{name}");
    }
    let result = files.resolve_request(&FileRequest::Metadata(b"/usr/lib".to_vec())).unwrap();
    assert!(
        matches!(result, FileResult::Metadata(metadata) if metadata.kind == FileKind::Directory)
    );
}

#[test]
fn hides_the_state_and_the_cache_within_a_read_path() {
    let host = Host::new(&["server", "state/key"]);
    symlink("state", host.get_path("directory-link")).unwrap();
    symlink("state/key", host.get_path("file-link")).unwrap();
    let files = host.open_files(&host.create_spec("server", &["", "state/key"]));
    assert_eq!(host.list_names(&files, ""), ["directory-link", "file-link", "server"]);
    for name in ["state/key", "directory-link/key", "file-link", "./state//key"] {
        assert_eq!(host.import_content(&files, name), None, "{name}");
    }
}

#[test]
fn hides_each_target_that_a_hidden_path_gets_after_the_start() {
    let host = Host::new(&["server", "first/key", "second/key"]);
    let files = host.open_files(&host.create_spec("server", &[""]));
    assert!(host.import_content(&files, "first/key").is_some());
    symlink("first", host.get_path("state")).unwrap();
    assert_eq!(host.import_content(&files, "first/key"), None);
    fs::remove_file(host.get_path("state")).unwrap();
    symlink("second", host.get_path("state")).unwrap();
    assert_eq!(
        ["first/key", "second/key"].map(|name| host.import_content(&files, name)),
        [None, None]
    );
}

#[test]
fn shows_the_installations_of_an_interpreter_behind_symbolic_links() {
    let visible =
        ["python/bin/python3.13", "python/lib/os.py", "venv/lib/package.py", "venv/pyvenv.cfg"];
    let invisible = ["python/bin/other", "python/share/history", "venv/notes"];
    let host = Host::new(&[&visible[..], &invisible].concat());
    host.write_file("python/bin/python3.13", "\x7fELF", 0o755);
    fs::create_dir(host.get_path("venv/bin")).unwrap();
    symlink("../../python/bin/python3.13", host.get_path("venv/bin/python3")).unwrap();
    let interpreter = host.get_path("venv/bin/python3").display().to_string();
    for line in [format!("#!{interpreter} -u\n"), "#!/usr/bin/env -S python3 -u\n".into()] {
        fs::write(host.get_path("server.py"), &line).unwrap();
        let mut program = host.create_spec("server.py", &[]);
        program.environment.push(("PATH".into(), host.get_path("venv/bin").display().to_string()));
        let files = host.open_files(&program);
        assert_eq!(host.list_names(&files, "venv/bin"), ["python3"], "{line}");
        assert!(visible.iter().all(|name| host.import_content(&files, name).is_some()), "{line}");
        assert!(invisible.iter().all(|name| host.import_content(&files, name).is_none()), "{line}");
    }
}

#[test]
fn a_script_cannot_name_a_file_as_its_interpreter_to_read_it() {
    let host = Host::new(&["secret"]);
    let secret = host.get_path("secret").display().to_string();
    for (line, content, mode) in [
        (format!("#!{secret}"), "token", 0o644),
        (format!("#!{secret}"), "token", 0o755),
        (format!("#!{secret}"), "#!/bin/sh", 0o644),
        (format!("#!{secret}"), "#!/bin/sh", 0o700),
        (format!("#!/usr/bin/env -S -u {secret} /bin/sh"), "#!/bin/sh", 0o755),
        (format!("#!/game/env {secret}"), "#!/bin/sh", 0o755),
    ] {
        host.write_file("secret", content, mode);
        host.write_file("server", &line, 0o755);
        let files = host.open_files(&host.create_spec("server", &[]));
        assert_eq!(host.import_content(&files, "secret"), None, "{line} {content} {mode:o}");
    }
}

#[test]
fn shows_the_private_files_of_an_interpreter_only_if_they_are_declared() {
    let host = Host::new(&["venv/bin/python", "venv/lib/public.py"]);
    host.write_file("venv/bin/python", "\x7fELF", 0o755);
    host.write_file("venv/lib/private.py", "", 0o600);
    host.write_file("server", &format!("#!{}", host.get_path("venv/bin/python").display()), 0o755);
    let capture_files = |read_paths| {
        let files = host.open_files(&host.create_spec("server", read_paths));
        files.capture_declared_paths(true, &Progress::default()).map(|results| {
            let has_name = |part: &[u8]| part.windows(10).any(|it| it == b"private.py");
            results.iter().any(|it| matches!(it, FileResult::IndexPart(part) if has_name(part)))
        })
    };
    assert!(!capture_files(&[]).unwrap());
    host.write_file("venv/bin/python", "\x7fELF", 0o700);
    assert!(capture_files(&[]).unwrap_err().to_string().contains("declare it with --read"));
    assert!(capture_files(&["venv"]).unwrap());
}

#[test]
fn a_link_beside_the_program_does_not_show_a_target_outside_its_installation() {
    let host = Host::new(&["game/bin/server", "game/libexec/plugin", "home/key"]);
    symlink("../home", host.get_path("game/lib")).unwrap();
    symlink("../home/key", host.get_path("game/pyvenv.cfg")).unwrap();
    symlink("libexec", host.get_path("game/lib64")).unwrap();
    let files = host.open_files(&host.create_spec("game/bin/server", &[]));
    assert_eq!(host.list_names(&files, ""), ["game"]);
    assert_eq!(host.list_names(&files, "game"), ["bin", "lib", "lib64", "libexec", "pyvenv.cfg"]);
    assert_eq!(host.import_content(&files, "home/key"), None);
}

#[test]
fn keeps_content_when_its_file_is_overwritten() {
    let host = Host::new(&["server"]);
    let files = host.open_files(&host.create_spec("server", &[]));
    let original = host.import_content(&files, "server").unwrap();
    fs::write(host.get_path("server"), "second").unwrap();
    let replacement = host.import_content(&files, "server").unwrap();
    assert_eq!(host.read_cached_text(&original), "server");
    assert_eq!(host.read_cached_text(&replacement), "second");

    let other_host = Host::new(&[]);
    assert!(!other_host.cache.import_from_path(&original));
    assert!(other_host.cache.import_from_path(&replacement));
}

#[test]
fn inserts_only_the_announced_content_and_removes_only_unused_content() {
    let source = Host::new(&["server"]);
    let files = source.open_files(&source.create_spec("server", &[]));
    let reference = source.import_content(&files, "server").unwrap();
    let host = Host::new(&[]);
    let insert_bytes = |bytes: &[u8]| {
        let mut writer = host.cache.begin_insert(&reference)?;
        writer.write_all(bytes)?;
        writer.finish_insert()
    };
    for bytes in [&b"serve"[..], b"Server", b"servers"] {
        assert!(insert_bytes(bytes).is_err());
    }
    assert_eq!(fs::read_dir(host.cache.get_directory()).unwrap().count(), 0);
    insert_bytes(b"server").unwrap();

    host.cache.remove_unused(&HashSet::from([reference.hash]), Duration::ZERO).unwrap();
    host.cache.remove_unused(&HashSet::new(), Duration::from_secs(3600)).unwrap();
    assert_eq!(host.read_cached_text(&reference), "server");
    host.cache.remove_unused(&HashSet::new(), Duration::ZERO).unwrap();
    assert!(!host.cache.contains_hash(&reference.hash));
    assert!(host.cache.open_content(&reference.hash).is_err());
}

#[test]
fn a_reference_does_not_import_other_content_at_its_path() {
    let host = Host::new(&["key"]);
    let hash = ContentHash([7; 32]);
    let reference = ContentReference { hash, size: 3, path: host.encode_path("key") };
    assert!(!host.cache.import_from_path(&reference));
    assert_eq!(fs::read_dir(host.cache.get_directory()).unwrap().count(), 0);
}

/// Inverts the last byte of the file at `path`.
fn invert_last_byte(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    *bytes.last_mut().unwrap() ^= 0xff;
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_new_match_replaces_damaged_cache_entries() {
    let host = Host::new(&["server", "maps/a", "maps/b"]);
    fs::write(host.get_path("maps/large"), vec![1; 5 << 20]).unwrap();
    let capture_paths = || {
        let files = host.open_files(&host.create_spec("server", &["maps"]));
        files.capture_declared_paths(false, &Progress::default()).unwrap();
        let paths = fs::read_dir(host.get_path("cache")).unwrap().map(|it| it.unwrap().path());
        paths
            .map(|path| (path.clone(), blake3::hash(&fs::read(path).unwrap())))
            .collect::<BTreeMap<_, _>>()
    };
    let faults: [fn(&Path); 3] = [
        invert_last_byte,
        |path| fs::write(path, "").unwrap(),
        |path| fs::remove_file(path).unwrap(),
    ];
    // The cache remembers an import only if its source is older than 2 s.
    for source_age in [Duration::ZERO, Duration::from_millis(2_100)] {
        std::thread::sleep(source_age);
        let expected = capture_paths();
        assert_eq!(expected.len(), 4, "expected two files, a pack and an index");
        for damage_entry in faults {
            expected.keys().for_each(|path| damage_entry(path));
            assert_eq!(capture_paths(), expected);
            for &hash in expected.values() {
                let file = host.cache.find_open_content(&ContentHash(hash.into())).unwrap();
                assert_eq!(blake3::Hasher::new().update_reader(file).unwrap().finalize(), hash);
            }
        }
    }
}

/// Returns the number of bytes that this thread has read.
fn count_read_bytes() -> usize {
    let counters = fs::read_to_string("/proc/thread-self/io").unwrap();
    counters.split_whitespace().nth(1).unwrap().parse().unwrap()
}

#[test]
fn matches_that_share_a_file_do_not_each_read_its_cache_entry() {
    const FILE_BYTES: usize = 5 << 20;
    let host = Host::new(&["server", "maps/a"]);
    fs::write(host.get_path("maps/large"), vec![1; FILE_BYTES]).unwrap();
    let count_bytes_of_start = || {
        let (files, earlier_count) =
            (host.open_files(&host.create_spec("server", &["maps"])), count_read_bytes());
        files.capture_declared_paths(false, &Progress::default()).unwrap();
        count_read_bytes() - earlier_count
    };
    // The cache remembers an import only if its source is older than 2 s.
    std::thread::sleep(Duration::from_millis(2_100));
    let byte_count: usize = (0..20).map(|_| count_bytes_of_start()).sum();
    assert!(byte_count < 4 * FILE_BYTES, "20 starts have read {byte_count} bytes");
}
