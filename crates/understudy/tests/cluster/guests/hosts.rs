//! Hosts that differ give the same run.

use std::fs;
use std::path::Path;
use std::process::Command;

use tempfile::TempDir;
use understudy_guests::build::build_program;
use understudy_testing::{assert_success, expect_success};

const UNDERSTUDY_PATH: &str = env!("CARGO_BIN_EXE_understudy");

/// Returns a command prefix for a host with another uptime, one core, another environment, other
/// limits and another network. Its stack limit puts the runtime at other addresses.
fn create_other_host() -> Vec<String> {
    let cpus = rustix::thread::sched_getaffinity(None).unwrap();
    let last_cpu = (0..rustix::thread::CpuSet::MAX_CPU).rfind(|&cpu| cpus.is_set(cpu)).unwrap();
    let prefix = format!(
        "unshare --map-root-user --net --time --monotonic 900000 --boottime 2000000 --fork \
         taskset --cpu-list {last_cpu} prlimit --stack=900000000 --nofile=900 setarch -R \
         env -i TZ=Asia/Tokyo LANG=C.UTF-8 HOME=/nonexistent GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX2"
    );
    prefix.split_whitespace().map(String::from).collect()
}

fn create_command(prefix: &[String], directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new("env");
    command.args(prefix).arg(UNDERSTUDY_PATH).args(arguments.split(' ')).current_dir(directory);
    command
}

/// Runs `host_properties.c` on the host `prefix`, replays it on the host `replay_prefix`, and returns
/// what it printed. A tmpfs lists files by age, so `file_names` sets the directory order.
fn print_properties(
    directory: &Path,
    [prefix, replay_prefix]: [&[String]; 2],
    file_names: [&str; 3],
) -> String {
    let listed_directory = directory.join("listed");
    _ = fs::remove_dir_all(&listed_directory);
    fs::create_dir(&listed_directory).unwrap();
    for name in file_names {
        fs::write(listed_directory.join(name), "").unwrap();
    }
    let arguments = "check --read listed --record recording -- ./host_properties";
    let mut command = create_command(prefix, directory, arguments);
    expect_success(command.arg(listed_directory));
    let output = create_command(replay_prefix, directory, "replay recording").output().unwrap();
    let properties = String::from_utf8(output.stderr.clone()).unwrap();
    assert_success(output);
    assert!(file_names.iter().all(|name| properties.contains(name)), "{properties}");
    properties
}

fn build_guest() -> TempDir {
    let directory = TempDir::new_in("/dev/shm").unwrap();
    build_program("host_properties.c", &[], directory.path()).unwrap();
    directory
}

/// The two runs also start at different wall clock times.
#[test]
fn hosts_that_differ_give_the_same_run() {
    let (directory, other_host) = (build_guest(), create_other_host());
    assert_eq!(
        print_properties(directory.path(), [&[], &other_host], ["first", "second", "third"]),
        print_properties(directory.path(), [&other_host, &[]], ["third", "first", "second"]),
    );
}

#[test]
fn hosts_without_cpuid_faulting_give_the_same_run_and_a_warning() {
    let (directory, build_directory) = (build_guest(), TempDir::new().unwrap());
    let wrapper = build_program("without_cpuid_faulting.c", &[], build_directory.path()).unwrap();
    let host = vec![wrapper.program];
    let other_host = [host.clone(), create_other_host()].concat();
    assert_eq!(
        print_properties(directory.path(), [&host, &other_host], ["first", "second", "third"]),
        print_properties(directory.path(), [&other_host, &host], ["third", "first", "second"]),
    );
    let report = expect_success(&mut create_command(&host, directory.path(), "doctor"));
    let is_warning = |line: &str| line.starts_with("warning") && line.contains("cpuid");
    assert!(report.lines().any(is_warning), "{report}");
}
