//! What a match may see of its host, and the cache of what it has read.

use std::collections::HashSet;
use std::fs;
use std::io::{self, Write};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tempfile::TempDir;
use understudy_protocol::files::{ContentReference, FileKind, FileRequest, FileResult};
use understudy_protocol::ids::ContentHash;
use understudy_protocol::program::ProgramSpec;
use understudy_supervisor::{ContentCache, HostFiles, LazyFiles, Progress, SystemFiles};

/// A directory tree in which each file contains its own relative path.
struct Host {
    root: TempDir,
    cache: Arc<ContentCache>,
    system_files: SystemFiles,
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
            cache: Arc::new(
                ContentCache::open_directory(root.path().join("cache"), 1 << 30).unwrap(),
            ),
            system_files: SystemFiles::new(vec![root.path().join("state")], None)
                .with_system_paths(vec!["/usr/share/common-licenses".into()]),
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

    fn start_match(&self, program: &ProgramSpec) -> io::Result<HostFiles> {
        let progress = Progress::default();
        let system = self.system_files.capture_tree(Duration::ZERO, &progress, &mut |_| {})?;
        HostFiles::new(program, system, self.cache.clone(), &progress)
    }

    fn open_files(&self, program: &ProgramSpec) -> LazyFiles {
        self.start_match(program).unwrap().hash_declared_paths().unwrap()
    }

    fn import_content(&self, files: &LazyFiles, name: &str) -> Option<ContentReference> {
        let request = FileRequest::Content(self.encode_path(name));
        files
            .resolve_locally(&request, &self.system_files, &self.cache)
            .unwrap()
            .get_content()
            .cloned()
    }

    fn import_original(&self, reference: &ContentReference) -> bool {
        self.cache.import_original(reference, &Progress::default()).unwrap()
    }

    fn list_names(&self, files: &LazyFiles, name: &str) -> Vec<String> {
        let result = files.answer_request(&FileRequest::Listing(self.encode_path(name)));
        let FileResult::Listing(entries) = result else { panic!("{result:?}") };
        entries.into_iter().map(|entry| String::from_utf8(entry.name).unwrap()).collect()
    }

    fn read_cached_text(&self, reference: &ContentReference) -> String {
        String::from_utf8(self.cache.read_entry(&reference.hash).unwrap()).unwrap()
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
        let result = files.answer_request(&FileRequest::Metadata(host.encode_path(name)));
        assert_eq!(result, FileResult::Error(libc::ENOENT), "{name}");
    }
    let result = files.answer_request(&FileRequest::Metadata(b"/usr/share".to_vec()));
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
fn no_secret_behind_a_later_target_of_a_hidden_path_is_visible() {
    let host = Host::new(&["server", "first/key", "second/key"]);
    let program = host.create_spec("server", &[""]);
    let earlier_files = host.open_files(&program);
    for (target, other) in [("first", "second"), ("second", "first")] {
        symlink(target, host.get_path("state")).unwrap();
        for name in ["key", "new-key"].map(|name| format!("{target}/{name}")) {
            host.write_file(&name, "secret", 0o600);
            assert_eq!(host.import_content(&earlier_files, &name), None);
            assert_eq!(host.import_content(&host.open_files(&program), &name), None);
        }
        fs::remove_file(host.get_path("state")).unwrap();
        assert!(host.list_names(&earlier_files, "").contains(&other.to_owned()));
    }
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
        match host.start_match(&host.create_spec("server", &[])) {
            Ok(files) => {
                let files = files.hash_declared_paths().unwrap();
                assert_eq!(
                    host.import_content(&files, "secret"),
                    None,
                    "{line} {content} {mode:o}"
                );
            }
            Err(error) => assert!(mode == 0o700 && error.to_string().contains("--read"), "{error}"),
        }
    }
}

#[test]
fn shows_the_private_files_of_an_interpreter_only_if_they_are_declared() {
    let host = Host::new(&["venv/bin/python", "venv/lib/public.py"]);
    host.write_file("venv/bin/python", "\x7fELF", 0o755);
    host.write_file("venv/lib/private.py", "", 0o600);
    host.write_file("server", &format!("#!{}", host.get_path("venv/bin/python").display()), 0o755);
    let capture_files = |read_paths| {
        let files = host.start_match(&host.create_spec("server", read_paths))?;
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
    assert_eq!(host.import_content(&files, "server").unwrap(), original);
    let files = host.open_files(&host.create_spec("server", &[]));
    let replacement = host.import_content(&files, "server").unwrap();
    assert_eq!(host.read_cached_text(&original), "server");
    assert_eq!(host.read_cached_text(&replacement), "second");

    let other_host = Host::new(&[]);
    assert!(!other_host.import_original(&original));
    assert!(other_host.import_original(&replacement));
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
    assert!(host.cache.read_entry(&reference.hash).is_err());
}

#[test]
fn a_reference_does_not_import_other_content_at_its_path() {
    let host = Host::new(&["key"]);
    let hash = ContentHash([7; 32]);
    let reference = ContentReference { hash, size: 3, path: host.encode_path("key") };
    assert!(!host.import_original(&reference));
    assert_eq!(fs::read_dir(host.cache.get_directory()).unwrap().count(), 0);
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
            (host.start_match(&host.create_spec("server", &["maps"])).unwrap(), count_read_bytes());
        files.capture_declared_paths(false, &Progress::default()).unwrap();
        count_read_bytes() - earlier_count
    };
    // The cache remembers an import only if its source is older than 2 s.
    std::thread::sleep(Duration::from_millis(2_100));
    let byte_count: usize = (0..20).map(|_| count_bytes_of_start()).sum();
    assert!(byte_count < 4 * FILE_BYTES, "20 starts have read {byte_count} bytes");
}
