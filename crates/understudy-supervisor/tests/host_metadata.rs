//! What a program observes of the names, owners and times of host files.

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use tempfile::TempDir;
use understudy_protocol::program::{ExitStatus, ProgramSpec};
use understudy_supervisor::runner::{LocalRunner, RunnerOptions};

const TIMEOUT: Duration = Duration::from_secs(120);

fn create_directory(parent: &str) -> TempDir {
    TempDir::new_in(fs::canonicalize(parent).unwrap()).unwrap()
}

/// Starts the Python `script` with `root` as `sys.argv[1]`.
fn start_script(
    script: &str,
    root: &Path,
    read_paths: &[PathBuf],
    is_captured: bool,
) -> LocalRunner {
    let script = format!("import os, sys, time\nos.chdir(sys.argv[1])\n{script}");
    let arguments = vec!["-uc".into(), script, root.display().to_string()];
    let program = ProgramSpec {
        read_paths: read_paths.iter().map(|path| path.display().to_string()).collect(),
        ..ProgramSpec::new("/usr/bin/python3", arguments)
    };
    let options =
        RunnerOptions { captures_declared_paths: is_captured, ..RunnerOptions::default() };
    LocalRunner::new(program, options).unwrap()
}

fn read_output(mut runner: LocalRunner) -> String {
    let status = runner.run_to_exit(TIMEOUT).unwrap();
    let transcript = runner.get_transcript();
    assert_eq!(status, ExitStatus::Exited(0), "{}", String::from_utf8_lossy(&transcript.stderr));
    String::from_utf8(transcript.stdout.clone()).unwrap()
}

#[test]
fn a_declared_path_is_writable_behind_parent_components_and_symbolic_links() {
    let (root, shared_directory) = (create_directory("/tmp"), create_directory("/dev/shm"));
    let get_path = |name| root.path().join(name);
    for name in ["game", "scripts", "v2"] {
        fs::create_dir(get_path(name)).unwrap();
    }
    symlink("v2", get_path("current")).unwrap();
    symlink(shared_directory.path(), get_path("maps")).unwrap();
    let script = r#"
for name in "game", "v2", "current", "maps", "scripts":
    print(name, os.access(name, os.W_OK))
"#;
    for is_captured in [true, false] {
        let read_paths = ["scripts/../game", "current", "maps"].map(get_path);
        let output = read_output(start_script(script, root.path(), &read_paths, is_captured));
        assert_eq!(output, "game True\nv2 True\ncurrent True\nmaps True\nscripts False\n");
    }
}

#[test]
fn a_declared_file_has_its_change_time() {
    let root = create_directory("/tmp");
    let file = fs::File::create(root.path().join("backup")).unwrap();
    file.set_modified(SystemTime::UNIX_EPOCH + Duration::new(7, 999_999_999)).unwrap();
    let script = "status = os.stat('backup'); print(status.st_mtime_ns, status.st_ctime_ns)";
    let output = read_output(start_script(script, root.path(), &[root.path().into()], true));
    let metadata = file.metadata().unwrap();
    assert_eq!(output, format!("7999999999 {}{:09}\n", metadata.ctime(), metadata.ctime_nsec()));
}

#[test]
fn hard_links_between_declared_files_are_one_file() {
    let root = create_directory("/tmp");
    let get_path = |name| root.path().join(name);
    for name in ["first", "second"] {
        fs::create_dir(get_path(name)).unwrap();
    }
    fs::write(get_path("first/a"), "old").unwrap();
    for name in ["second/b", "c", "undeclared"] {
        fs::hard_link(get_path("first/a"), get_path(name)).unwrap();
    }
    let script = r#"
print(os.stat("first/a").st_nlink)
with open("first/a", "a") as file: file.write("+new")
os.unlink("first/a")
print(open("second/b").read(), os.path.samefile("second/b", "c"), os.stat("c").st_nlink)
"#;
    let read_paths = ["first", "second", "c"].map(get_path);
    let output = read_output(start_script(script, root.path(), &read_paths, true));
    assert_eq!(output, "4\nold+new True 3\n");
}

#[test]
fn a_listing_that_exceeds_one_record_is_complete() {
    const ENTRY_COUNT: usize = 3500;
    let root = create_directory("/tmp");
    for index in 0..ENTRY_COUNT {
        symlink("x".repeat(4000 - index % 2 * 200), root.path().join(index.to_string())).unwrap();
    }
    let script = "names = os.listdir('.'); print(len(set(names)), names == sorted(names))";
    let output = read_output(start_script(script, root.path(), &[root.path().into()], false));
    assert_eq!(output, format!("{ENTRY_COUNT} True\n"));
}

#[test]
fn a_file_that_is_gone_before_its_first_open_gives_an_error_until_it_returns() {
    let root = create_directory("/tmp");
    let write_version = |content, seconds| {
        let path = root.path().join("rules");
        fs::write(&path, content).unwrap();
        let modified = SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        fs::File::open(path).unwrap().set_modified(modified).unwrap();
    };
    write_version("old", 1);
    let script = r#"
print(os.stat("rules").st_mtime)
time.sleep(1)
try: open("rules")
except OSError as error: print(error.strerror, os.stat("rules").st_mtime)
time.sleep(1)
print(open("rules").read(), os.stat("rules").st_mtime)
"#;
    let mut runner = start_script(script, root.path(), &[root.path().into()], false);
    runner.run_until(TIMEOUT, |transcript| !transcript.stdout.is_empty()).unwrap();
    write_version("new", 2);
    runner.run_until(TIMEOUT, |transcript| transcript.stdout.ends_with(b"handle 1.0\n")).unwrap();
    write_version("old", 3);
    assert_eq!(read_output(runner), "1.0\nStale file handle 1.0\nold 1.0\n");
}
