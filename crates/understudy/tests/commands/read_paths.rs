//! Matches with `--read`, whose host files are slow to capture or are replaced.

use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime};

use rustix::process::Signal;
use understudy_guests::build::compile_source;
use understudy_testing::{expect_success, wait_until};

use crate::results::{MEMBER_OPTIONS, kill_hosts};
use crate::support::{TIMEOUT, TestCluster};

#[test]
fn the_wall_clock_of_a_match_includes_the_duration_of_its_capture() {
    const ENTRY_COUNT: u32 = 50;
    /// The delay in `slow_listing.c`.
    const ENTRY_DELAY: Duration = Duration::from_millis(100);
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 5s");
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/commands/slow_listing.c");
    let library = cluster.get_path("slow_listing.so");
    compile_source(&source, &["-shared", "-fPIC"], &library).unwrap();
    kill_hosts(&cluster, &["host-1"]);
    expect_success(cluster.create_up_command().env("LD_PRELOAD", library));
    for index in 0..ENTRY_COUNT {
        fs::create_dir_all(cluster.get_path(format!("maps/slow-{index}"))).unwrap();
    }

    let script = "import socket, time
print(time.time_ns(), flush=True)
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(('', 7000))
server.recv(1)";
    let arguments = format!(
        "match start --name one --udp 7000 --read maps {MEMBER_OPTIONS} -- /usr/bin/python3 -c"
    );
    let earliest_time = SystemTime::now() + ENTRY_COUNT * ENTRY_DELAY;
    expect_success(cluster.create_command(&arguments).arg(script));
    wait_until(|| cluster.run_command("match logs one").ends_with('\n'), TIMEOUT);
    let nanoseconds = cluster.run_command("match logs one").trim().parse().unwrap();
    let match_time = SystemTime::UNIX_EPOCH + Duration::from_nanos(nanoseconds);
    let expected_times = earliest_time..SystemTime::now();
    assert!(expected_times.contains(&match_time), "{match_time:?} is outside {expected_times:?}");
}

#[test]
fn a_match_reads_and_creates_files_after_a_deployment_and_a_drain() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 5s");
    let path = cluster.get_path("assets/map");
    fs::create_dir(cluster.get_path("assets")).unwrap();
    fs::write(&path, "content").unwrap();
    let options = format!("{MEMBER_OPTIONS} --read assets --env OPEN_PATH={}", path.display());
    cluster.start_match("one", &options);
    fs::copy("/bin/true", cluster.get_path("next")).unwrap();
    fs::rename(cluster.get_path("next"), cluster.get_path("counter")).unwrap();
    cluster.run_command("host drain host-1");

    cluster.run_command(&format!("match signal one {}", Signal::USR2.as_raw()));
    let summary = cluster.read_json("match stop one");
    assert_eq!(summary["exit_status"]["exited"], 7, "{summary}");
    cluster.run_command("match files one --output-dir files");
    assert_eq!(fs::read(cluster.get_path("files/home/match/result.txt")).unwrap(), b"finished");
}

#[test]
fn a_start_and_a_check_refuse_the_read_path_root_beyond_the_limits() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    fs::File::create(cluster.get_path("sparse")).unwrap().set_len(5 << 30).unwrap();
    for command in ["match start --name one", "check"] {
        let arguments = format!("{command} --udp 7000 --read / -- ./counter handling");
        cluster.expect_failure(&arguments, "declare only the directories that the program needs");
    }
    cluster.start_match("one", "--read /etc");
}
