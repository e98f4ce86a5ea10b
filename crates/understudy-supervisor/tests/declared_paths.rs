//! A match sees its declared paths as they were at its start, without a log record for each file.

use std::collections::HashSet;
use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use rustix::thread::CapabilitySet;
use tempfile::TempDir;
use understudy_protocol::files::{ContentReference, FileResult, PathSource};
use understudy_protocol::log::Record;
use understudy_protocol::program::{ExitStatus, ProgramSpec};
use understudy_protocol::recording::RecordingReader;
use understudy_supervisor::runner::{
    LocalHost, LocalRunner, ReplayError, Replayer, RunnerOptions, transfer_snapshot,
};
use understudy_supervisor::{
    ContentCache, ContentPolicy, HostFiles, Launcher, Progress, SystemFiles, find_hash_directory,
};
use understudy_testing::{enter_wrapper, expect_success};

const TIMEOUT: Duration = Duration::from_secs(60);

/// Larger than any file in a pack.
const LARGE_FILE_BYTES: usize = 5 << 20;

/// Prints all that a program can learn about the directory in its argument, changes it, and does so again.
const DESCRIBE_SCRIPT: &str = r#"
import hashlib, mmap, os, sys
def describe(path):
    status = os.lstat(path)
    print(path, oct(status.st_mode), status.st_size, status.st_uid)
    if os.path.islink(path):
        print(os.readlink(path), os.path.exists(path))
    elif os.path.isdir(path):
        for name in os.listdir(path):
            describe(f"{path}/{name}")
    else:
        with open(path, "rb") as file:
            content = file.read()
            print(hashlib.md5(content).hexdigest())
            assert not content or mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)[:] == content
os.chdir(sys.argv[1])
print(os.stat("current/maps/0").st_mtime, os.path.exists("game/maps/0/x"), os.path.exists("game/absent"))
describe(".")
os.rename("game/maps", "game/moved")
os.remove("game/empty")
open("game/moved/1", "a").write("appended")
describe("game")
"#;

struct Fixture(TempDir);

impl Fixture {
    /// Creates `game`, with `map_count` files of different lengths in `game/maps`.
    fn new(map_count: usize) -> Self {
        let fixture =
            Self(TempDir::new_in(fs::canonicalize(std::env::temp_dir()).unwrap()).unwrap());
        for index in 0..map_count {
            fixture.write_file(
                &format!("game/maps/{index}"),
                format!("{index:>8}").repeat(index % 700 + 1),
            );
        }
        fixture.write_file("game/empty", "");
        fixture.write_file("game/deep/er/large", "large".repeat(LARGE_FILE_BYTES / 5));
        fixture.write_file("game/deep/copy", format!("{:>8}", 0));
        fixture.write_file("settings", "settings");
        fixture.write_file("undeclared", "undeclared");
        fs::set_permissions(fixture.get_path("game/empty"), fs::Permissions::from_mode(0o700))
            .unwrap();
        symlink("../undeclared", fixture.get_path("game/outside")).unwrap();
        symlink("maps/1", fixture.get_path("game/inside")).unwrap();
        symlink("game", fixture.get_path("current")).unwrap();
        fixture
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        let path = self.get_path(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, content).unwrap();
    }

    fn create_program(&self, command: &[&str]) -> ProgramSpec {
        let arguments = command[1..].iter().map(|argument| argument.to_string());
        let arguments = arguments.chain([self.0.path().display().to_string()]).collect();
        let read_paths = ["current", "game/maps", "settings"];
        let read_paths = read_paths.map(|name| self.get_path(name).display().to_string()).into();
        ProgramSpec { read_paths, ..ProgramSpec::new(command[0], arguments) }
    }

    /// Returns a program that runs `script` in a shell, with the root directory as `$0`.
    fn create_shell(&self, script: &str) -> ProgramSpec {
        self.create_program(&["/bin/sh", "-c", script])
    }

    fn capture_tree(
        &self,
        cache: &Arc<ContentCache>,
        hidden_paths: &[PathBuf],
    ) -> ContentReference {
        let files = open_host_files(&self.create_shell(""), cache.clone(), hidden_paths);
        let results = files.capture_declared_paths(false, &Progress::default()).unwrap();
        let trees = results.iter().filter_map(FileResult::get_content).filter(|it| it.is_tree());
        let [tree] = trees.cloned().collect::<Vec<_>>().try_into().unwrap();
        tree
    }
}

fn create_cache() -> (Arc<ContentCache>, TempDir) {
    let directory = TempDir::new().unwrap();
    (Arc::new(ContentCache::open_directory(directory.path(), 1 << 30).unwrap()), directory)
}

fn open_host_files(
    program: &ProgramSpec,
    cache: Arc<ContentCache>,
    hidden_paths: &[PathBuf],
) -> HostFiles {
    let system_files =
        SystemFiles::new(hidden_paths.to_vec(), find_hash_directory(None).as_deref());
    let system = system_files.capture_tree(Duration::ZERO, &Progress::default(), &mut |_| {});
    HostFiles::new(program, system.unwrap(), cache, &Progress::default()).unwrap()
}

fn start_capturing(program: ProgramSpec) -> LocalRunner {
    let options = RunnerOptions { captures_declared_paths: true, ..RunnerOptions::default() };
    LocalRunner::new(program, options).unwrap()
}

fn read_output(runner: &mut LocalRunner) -> String {
    let status = runner.run_to_exit(TIMEOUT).unwrap();
    let transcript = runner.get_transcript();
    assert_eq!(status, ExitStatus::Exited(0), "{}", String::from_utf8_lossy(&transcript.stderr));
    String::from_utf8(transcript.stdout.clone()).unwrap()
}

fn list_logged_contents(runner: &LocalRunner) -> Vec<ContentReference> {
    let (mut reader, mut contents) =
        (RecordingReader::new(runner.get_recording()).unwrap(), Vec::new());
    while let Some(entry) = reader.read_entry().unwrap() {
        contents.extend(Record::decode_bytes(entry.record).unwrap().find_content());
    }
    contents
}

fn replay_recording(runner: &LocalRunner, directories: &[&Path]) -> Result<(), ReplayError> {
    let directories = directories.iter().map(PathBuf::from).collect();
    let mut replayer =
        Replayer::new(runner.get_recording(), LocalHost::new().unwrap(), directories)?;
    while replayer.replay_step()?.is_some() {}
    Ok(())
}

#[test]
fn captured_paths_look_like_those_of_the_host_whatever_happens_to_them_later() {
    let fixture = Fixture::new(50);
    let program = fixture.create_program(&["/usr/bin/python3", "-uc", DESCRIBE_SCRIPT]);
    let expected =
        read_output(&mut LocalRunner::new(program.clone(), RunnerOptions::default()).unwrap());
    assert!(
        expected.contains("game/moved/49") && !expected.contains("\n./undeclared"),
        "{expected}"
    );

    let mut runner = start_capturing(program);
    fixture.write_file("game/maps/0", "overwritten");
    fixture.write_file("game/maps/added", "added");
    fs::rename(fixture.get_path("undeclared"), fixture.get_path("settings")).unwrap();
    fs::remove_file(fixture.get_path("current")).unwrap();
    fs::remove_dir_all(fixture.get_path("game/deep")).unwrap();
    runner.run_until(TIMEOUT, |transcript| !transcript.stdout.is_empty()).unwrap();
    runner.restore_in_fresh_process().unwrap();
    fs::remove_dir_all(fixture.0.path()).unwrap();
    assert_eq!(read_output(&mut runner), expected);
}

#[test]
fn the_log_does_not_grow_with_the_number_of_opened_files() {
    let [few, many] = [3, 3000].map(|map_count| {
        let fixture = Fixture::new(map_count);
        let script = "n=0; for map in $0/game/maps/*; do : <$map; n=$((n + 1)); done; echo $n";
        let mut runner = start_capturing(fixture.create_shell(script));
        let mut request_count = 0;
        runner
            .run_until(TIMEOUT, |transcript| {
                request_count += usize::from(transcript.status.file_request.is_some());
                transcript.status.exit_status.is_some()
            })
            .unwrap();
        assert_eq!(read_output(&mut runner), format!("{map_count}\n"));
        (request_count, list_logged_contents(&runner).len())
    });
    assert_eq!(few, many);
}

#[test]
fn a_packed_executable_runs_in_a_process_that_is_granted_only_its_tree() {
    let fixture = Fixture::new(20);
    fs::copy("/bin/sh", fixture.get_path("game/shell")).unwrap();
    let shell = fixture.get_path("current/shell").display().to_string();
    let mut runner = start_capturing(fixture.create_program(&[&shell, "-c", "echo packed"]));
    assert_eq!(read_output(&mut runner), "packed\n");

    let cache = runner.get_launcher().get_content_cache().clone();
    let spare = Launcher::new(cache, ContentPolicy::Isolated).unwrap().spawn_process().unwrap();
    let (trees, files): (Vec<_>, Vec<_>) =
        list_logged_contents(&runner).into_iter().partition(ContentReference::is_tree);
    spare.steps.grant_contents(&files);
    let error = transfer_snapshot(&runner.get_process().snapshots, &spare.snapshots).unwrap_err();
    assert!(error.to_string().contains("Permission denied"), "{error}");
    spare.steps.grant_contents(&trees);
    transfer_snapshot(&runner.get_process().snapshots, &spare.snapshots).unwrap();
}

#[test]
fn a_replay_needs_only_the_files_that_the_match_read() {
    let fixture = Fixture::new(20);
    let mut runner = start_capturing(fixture.create_shell("read map <$0/game/maps/1; echo $map"));
    assert_eq!(read_output(&mut runner), "1 1\n");
    let copies = TempDir::new().unwrap();
    fs::copy(fixture.get_path("game/maps/1"), copies.path().join("1")).unwrap();
    fs::remove_dir_all(fixture.0.path()).unwrap();

    replay_recording(&runner, &[copies.path()]).unwrap();
    let error = replay_recording(&runner, &[]).unwrap_err();
    let is_named =
        matches!(&error, ReplayError::MissingContent { path, .. } if path.ends_with("maps/1"));
    assert!(is_named, "{error}");
}

#[test]
fn another_host_builds_the_unchanged_parts_of_a_tree_from_its_own_files() {
    let fixture = Fixture::new(2);
    for index in 0..24 {
        fixture.write_file(&format!("game/textures/{index}"), vec![index; 2 << 20]);
    }
    let ((source, _source_directory), (target, _target_directory)) =
        (create_cache(), create_cache());
    let tree = fixture.capture_tree(&source, &[]);
    assert_eq!(fixture.capture_tree(&source, &[]), tree);
    fixture.write_file("game/textures/7", vec![0xff; 2 << 20]);

    let copy_entry = |content: &ContentReference| {
        let bytes = source.read_entry(&content.hash).unwrap();
        target.insert_bytes(content, &bytes, &Progress::default()).unwrap();
    };
    copy_entry(&tree);
    let parts = target.list_tree_parts(&tree).unwrap();
    let (imported, missing): (Vec<_>, Vec<_>) =
        parts.iter().partition(|part| target.import_part(part, &Progress::default()));
    assert!(
        imported.len() > 2 && missing.len() == 1,
        "{} parts; missing: {missing:?}",
        parts.len()
    );
    assert!(target.insert_tree(&tree, &parts).is_err() && !target.contains_content(&tree));
    copy_entry(&missing[0].content);
    target.insert_tree(&tree, &parts).unwrap();
    assert!(target.contains_content(&tree));

    // The new version shares all other parts with the old one, and outlives it.
    let new_tree = fixture.capture_tree(&source, &[]);
    source.remove_unused(&HashSet::from([new_tree.hash]), Duration::ZERO).unwrap();
    assert!(source.contains_content(&new_tree) && !source.contains_content(&tree));
    assert!(imported.iter().all(|part| source.contains_hash(&part.content.hash)));
    assert!(!source.contains_hash(&missing[0].content.hash));
    source.remove_unused(&HashSet::new(), Duration::ZERO).unwrap();
    assert_eq!(fs::read_dir(source.get_directory()).unwrap().count(), 0);
}

#[test]
fn hidden_paths_and_special_files_stay_out_of_a_tree() {
    let fixture = Fixture::new(1);
    fixture.write_file("game/state/key", "secret-key");
    let _socket =
        std::os::unix::net::UnixListener::bind(fixture.get_path("game/secret-socket")).unwrap();
    let (cache, _directory) = create_cache();
    let tree = fixture.capture_tree(&cache, &[fixture.get_path("game/state")]);
    let parts = cache.list_tree_parts(&tree).unwrap();
    for hash in parts.iter().map(|part| part.content.hash).chain([tree.hash]) {
        let bytes = cache.read_entry(&hash).unwrap();
        assert!(!bytes.windows(6).any(|window| window == b"secret"));
    }
    assert_eq!(parts.iter().map(|part| part.members.len().max(1)).sum::<usize>(), 4);
}

#[test]
fn a_fifo_and_a_path_beyond_path_max_are_in_a_tree() {
    let fixture = Fixture::new(1);
    let descend = r#"
import os, stat, sys
os.chdir(sys.argv[1] + "/game")
def descend(enter):
    for _ in range(45):
        enter("d" * 200)
        os.chdir("d" * 200)
"#;
    let create = "os.mkfifo('console'); descend(os.mkdir); open('map', 'w').write('deep')";
    let mut command = Command::new("/usr/bin/python3");
    expect_success(command.args(["-c", &format!("{descend}{create}")]).arg(fixture.0.path()));
    let read = "fifo = os.open('console', os.O_RDWR); os.write(fifo, b'quit')
print(stat.S_ISFIFO(os.fstat(fifo).st_mode), os.read(fifo, 9), 'console' in os.listdir())
descend(os.stat); print(open('map').read())";
    let program = fixture.create_program(&["/usr/bin/python3", "-c", &format!("{descend}{read}")]);
    assert_eq!(read_output(&mut start_capturing(program)), "True b'quit' True\ndeep\n");
}

/// Returns the bytes that this thread has read so far.
fn count_read_bytes() -> usize {
    let text = fs::read_to_string("/proc/thread-self/io").unwrap();
    text.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
}

/// An image can give another content the same device, inode, size and times.
#[test]
fn a_file_is_read_again_on_a_new_mount() {
    if !enter_wrapper(&["unshare", "--map-root-user", "--mount"]) {
        return;
    }
    let (fixture, (cache, _directory)) = (Fixture::new(1), create_cache());
    fixture.write_file("game/packed", vec![1; 3 << 20]);
    // An import trusts the version of a file only if that is older than 2 s.
    std::thread::sleep(Duration::from_millis(2_100));
    let system_files = SystemFiles::new(Vec::new(), None).with_system_paths(Vec::new());
    let (program, progress) = (fixture.create_shell(""), &Progress::default());
    let program = ProgramSpec { program: "/absent".into(), ..program };
    let system = system_files.capture_tree(Duration::ZERO, progress, &mut |_| {}).unwrap();
    let files = HostFiles::new(&program, system, cache, progress).unwrap();
    let count_captured_mebibytes = || {
        let initial_count = count_read_bytes();
        files.capture_declared_paths(false, progress).unwrap();
        (count_read_bytes() - initial_count) >> 20
    };
    assert_eq!([count_captured_mebibytes(), count_captured_mebibytes()], [8, 0]);
    let path = fixture.get_path("game");
    expect_success(Command::new("mount").arg("--bind").args([&path, &path]));
    assert_eq!([count_captured_mebibytes(), count_captured_mebibytes()], [8, 0]);
    expect_success(Command::new("umount").arg(path));
}

#[test]
fn only_the_declared_system_directories_are_copied() {
    let (cache, _directory) = create_cache();
    let read_paths = ["/usr/games", "/usr/share/common-licenses"];
    let program = ProgramSpec {
        read_paths: read_paths.map(String::from).into(),
        ..ProgramSpec::new("/usr/bin/true", Vec::new())
    };
    let files = open_host_files(&program, cache, &[]);
    let results = files.capture_declared_paths(false, &Progress::default()).unwrap();
    let describe_result = |result: &FileResult| {
        let FileResult::Declaration(declaration) = result else { panic!("{result:?}") };
        let is_lazy = matches!(declaration.source, PathSource::LazyTree(_));
        format!("{} {is_lazy}", declaration.path.escape_ascii())
    };
    let expected = [
        "/usr/share/common-licenses false",
        "/usr/share true",
        "/usr/games false",
        "/usr/bin/true false",
        "/usr/bin true",
        "/usr true",
        "/ true",
    ];
    assert_eq!(results.iter().map(describe_result).collect::<Vec<_>>(), expected);
}

#[test]
fn paths_that_exceed_the_free_space_are_refused_before_they_are_copied() {
    for name in ["game/huge", "settings"] {
        let (fixture, (cache, directory)) = (Fixture::new(1), create_cache());
        fs::File::create(fixture.get_path(name)).unwrap().set_len(8 << 40).unwrap();
        let files = open_host_files(&fixture.create_shell(""), cache, &[]);
        let error = files.capture_declared_paths(false, &Progress::default()).unwrap_err();
        assert!(error.to_string().contains("bytes are needed"), "{error}");
        let sizes =
            fs::read_dir(directory.path()).unwrap().map(|it| it.unwrap().metadata().unwrap().len());
        assert!(sizes.sum::<u64>() < LARGE_FILE_BYTES as u64, "{name}");
    }
}

#[test]
fn only_a_recording_limits_the_length_of_an_index() {
    let (fixture, (cache, _directory)) = (Fixture::new(1), create_cache());
    for index in 0..3300 {
        symlink("x".repeat(4000), fixture.get_path(&format!("game/link-{index}"))).unwrap();
    }
    let files = open_host_files(&fixture.create_shell(""), cache, &[]);
    files.capture_declared_paths(false, &Progress::default()).unwrap();
    let error = files.capture_declared_paths(true, &Progress::default()).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::InvalidInput, "{error}");
}

#[test]
fn an_export_has_all_of_a_moved_directory_and_each_changed_declared_file() {
    const SCRIPT: &str = r#"
import os, sys
os.chdir(sys.argv[1])
os.stat("game/maps/0")
os.remove("game/deep/copy")
os.rename("game", "backup")
os.mkdir("game")
open("backup/maps/1", "a").write("appended")
os.chmod("settings", 0o600)
"#;
    for is_captured in [true, false] {
        let fixture = Fixture::new(3);
        let mut program = fixture.create_program(&["/usr/bin/python3", "-c", SCRIPT]);
        program.read_paths = vec![fixture.0.path().display().to_string()];
        let options =
            RunnerOptions { captures_declared_paths: is_captured, ..RunnerOptions::default() };
        let mut runner = LocalRunner::new(program, options).unwrap();
        assert_eq!(runner.run_to_exit(TIMEOUT).unwrap(), ExitStatus::Exited(0));
        let output = TempDir::new().unwrap();
        runner.get_process().snapshots.export_files(output.path()).unwrap();

        let mut command = Command::new("/usr/bin/python3");
        assert!(command.args(["-c", SCRIPT]).arg(fixture.0.path()).status().unwrap().success());
        let exported_root = output.path().join(fixture.0.path().strip_prefix("/").unwrap());
        for name in ["backup", "game", "settings"] {
            let paths = [fixture.get_path(name), exported_root.join(name)];
            let status =
                Command::new("diff").args(["--recursive", "--no-dereference"]).args(paths).status();
            assert!(status.unwrap().success(), "{name}, is_captured={is_captured}");
        }
        let read_mode =
            |name| exported_root.join(name).metadata().unwrap().permissions().mode() & 0o777;
        assert_eq!(["settings", "backup/empty"].map(read_mode), [0o600, 0o700]);
        assert!(!exported_root.join("undeclared").exists());
    }
}

#[test]
fn an_export_has_the_hard_links_of_a_written_file_that_were_never_looked_up() {
    const SCRIPT: &str = r#"
import os, sys
os.chdir(sys.argv[1])
os.remove("game/removed")
open("game/world", "w").write("new")
os.rename("game/slot", "game/final")
"#;
    let fixture = Fixture::new(1);
    fixture.write_file("game/world", "old");
    for name in ["game/removed", "game/slot/deep/world", "game/kept/deep/world", "single"] {
        let path = fixture.get_path(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::hard_link(fixture.get_path("game/world"), path).unwrap();
    }
    let mut program = fixture.create_program(&["/usr/bin/python3", "-c", SCRIPT]);
    program.read_paths.push(fixture.get_path("single").display().to_string());
    let options = RunnerOptions { captures_declared_paths: true, ..RunnerOptions::default() };
    let mut runner = LocalRunner::new(program, options).unwrap();
    assert_eq!(runner.run_to_exit(TIMEOUT).unwrap(), ExitStatus::Exited(0));
    let output = TempDir::new().unwrap();
    runner.get_process().snapshots.export_files(output.path()).unwrap();
    let exported_root = output.path().join(fixture.0.path().strip_prefix("/").unwrap());
    for name in ["game/world", "game/final/deep/world", "game/kept/deep/world", "single"] {
        assert_eq!(fs::read(exported_root.join(name)).ok(), Some(b"new".into()), "{name}");
    }
    assert!(!exported_root.join("game/removed").exists());
    assert!(!exported_root.join("game/slot").exists());
}

#[test]
fn a_declared_directory_that_the_host_cannot_read_gives_an_error() {
    const SCRIPT: &str = r#"
import os, sys
for name in ["game/deep", "game/maps", "private"]:
    for access in [os.listdir, lambda path: os.stat(path + "/0")]:
        try:
            sys.exit(f"{name}: {access(f'{sys.argv[1]}/{name}')}")
        except PermissionError:
            pass
"#;
    let fixture = Fixture::new(1);
    fixture.write_file("private/0", "");
    // Each has some permissions for its owner, which is the user of the match.
    let modes = [("game/deep", 0o300), ("game/maps", 0o600), ("private", 0o300)];
    let set_mode = |name, mode| {
        fs::set_permissions(fixture.get_path(name), fs::Permissions::from_mode(mode)).unwrap()
    };
    modes.iter().for_each(|(name, mode)| set_mode(name, *mode));
    let mut program = fixture.create_program(&["/usr/bin/python3", "-c", SCRIPT]);
    program.read_paths =
        ["game", "private"].map(|name| fixture.get_path(name).display().to_string()).into();
    let options =
        RunnerOptions { host: Some(LocalHost::new().unwrap()), ..RunnerOptions::default() };
    // Capabilities belong to a thread, and this one captures the files.
    let mut capabilities = rustix::thread::capabilities(None).unwrap();
    capabilities.effective -= CapabilitySet::DAC_OVERRIDE | CapabilitySet::DAC_READ_SEARCH;
    rustix::thread::set_capabilities(None, capabilities).unwrap();
    let mut runner = LocalRunner::new(program, options).unwrap();
    let status = runner.run_to_exit(TIMEOUT).unwrap();
    modes.iter().for_each(|(name, _)| set_mode(name, 0o700));
    assert_eq!(status, ExitStatus::Exited(0), "{}", runner.get_transcript().stderr.escape_ascii());
}

#[test]
fn a_change_through_a_mapping_reaches_the_next_match() {
    const SCRIPT: &str = r#"
import mmap, sys, time
files = [open(path, "r+b") for path in sys.argv[1:]]
mappings = [mmap.mmap(file.fileno(), 0) for file in files]
for version in b"12":
    for mapping in mappings:
        mapping[0] = version
    # The cache does not remember a file that has changed within 2 s.
    time.sleep(2.2 if version == ord("1") else 0)
    print(flush=True)
    sys.stdin.readline()
"#;
    let fixtures =
        [std::env::temp_dir(), "/dev/shm".into()].map(|it| Fixture(TempDir::new_in(it).unwrap()));
    let mut command = Command::new("/usr/bin/python3");
    command.args(["-c", SCRIPT]).stdin(Stdio::piped()).stdout(Stdio::piped());
    for (fixture, name) in fixtures.iter().flat_map(|it| [(it, "settings"), (it, "game/maps/0")]) {
        fixture.write_file(name, "0");
        command.arg(fixture.get_path(name));
    }
    let (mut writer, (cache, _directory)) = (command.spawn().unwrap(), create_cache());
    let [first_hashes, second_hashes] = [(); 2].map(|()| {
        writer.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        let mut hashes = Vec::new();
        for fixture in &fixtures {
            let files = open_host_files(&fixture.create_shell(""), cache.clone(), &[]);
            let results = files.capture_declared_paths(false, &Progress::default()).unwrap();
            for content in results.iter().filter_map(FileResult::get_content) {
                if content.is_tree() {
                    hashes.push(cache.list_tree_parts(content).unwrap()[0].content.hash);
                } else if content.path.ends_with(b"settings") {
                    hashes.push(content.hash);
                }
            }
        }
        writer.stdin.as_mut().unwrap().write_all(b"\n").unwrap();
        hashes
    });
    writer.wait().unwrap();
    let changes: Vec<_> =
        first_hashes.iter().zip(&second_hashes).map(|(old, new)| old != new).collect();
    assert_eq!(changes, [true; 4]);
}

#[test]
fn a_replay_finds_a_changed_file_in_a_pack_of_a_content_directory() {
    let fixture = Fixture::new(3);
    let mut runner =
        start_capturing(fixture.create_shell("read text < $0/game/maps/1; echo $text"));
    assert_eq!(read_output(&mut runner), "1 1\n");
    let (cache, directory) = create_cache();
    fixture.capture_tree(&cache, &[]);
    fixture.write_file("game/maps/1", "next release");
    assert!(matches!(replay_recording(&runner, &[]), Err(ReplayError::MissingContent { .. })));
    replay_recording(&runner, &[directory.path()]).unwrap();
}
