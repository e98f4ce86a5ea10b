//! No replica reads a damaged entry of the content cache.

use std::fs;
use std::os::unix::fs::FileExt;

use rustix::process::Signal;
use understudy_testing::{expect_success, wait_until};

use crate::content_cache::find_cache_entry;
use crate::results::kill_hosts;
use crate::support::{TIMEOUT, TestCluster};

const RULES: &str = "winning_score=100";

const SCRIPT: &str = "import signal, socket
signal.signal(signal.SIGUSR1, lambda *_: print(open('score').readline().strip(), flush=True))
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(('', 7000))
server.recv(1)";

/// With 256 MiB the hosts have no memory for the file, so that each load reads the disk.
#[test]
fn new_replicas_read_the_right_content_after_damage_on_every_host() {
    for limits in ["", "--memory-capacity 256MiB"] {
        let cluster =
            TestCluster::start_cluster(&format!("--hosts 3 --failure-timeout 1s {limits}"));
        fs::create_dir(cluster.get_path("rules")).unwrap();
        let padding = " ".repeat(33 << 20);
        fs::write(cluster.get_path("rules/score"), format!("{RULES}\n{padding}")).unwrap();
        let start_match = |name| {
            let arguments = format!(
                "match start --name {name} --udp 7000 --memory 64MiB --working-dir rules \
                 --primary-host host-1 --backup-host host-2 -- /usr/bin/python3 -c"
            );
            expect_success(cluster.create_command(&arguments).arg(SCRIPT));
            wait_until(|| cluster.get_match(name)["spare"] == "host-3", TIMEOUT);
        };
        start_match("one");
        for host in ["host-1", "host-2", "host-3"] {
            let entries =
                fs::read_dir(cluster.get_path(format!("cluster/hosts/{host}/state/content")));
            let mut paths = entries.unwrap().map(|entry| entry.unwrap().path());
            let path = paths.find(|path| fs::read(path).unwrap().starts_with(RULES.as_bytes()));
            let file = fs::File::options().write(true).open(path.unwrap()).unwrap();
            file.write_all_at(b"winning_score=900", 0).unwrap();
        }

        start_match("two");
        kill_hosts(&cluster, &["host-1"]);
        cluster.wait_until_moved("two", "host-1");
        cluster.run_command(&format!("match signal two {}", Signal::USR1.as_raw()));
        wait_until(|| cluster.run_command("match logs two").ends_with('\n'), TIMEOUT);
        assert_eq!(cluster.run_command("match logs two").trim(), RULES);
        assert_eq!(cluster.get_match("two")["drift_count"], 0);
    }
}

/// Damages the cache of `damaged_host`, and adds a member. Returns whether that host has been asked for the content.
fn add_member_after_damage(damaged_host: &str) -> bool {
    let cluster =
        TestCluster::start_cluster("--hosts 2 --failure-timeout 1s --memory-capacity 256MiB");
    // It exceeds the memory for content, and the original is deleted.
    let content = vec![1; 33 << 20];
    fs::create_dir(cluster.get_path("maps")).unwrap();
    fs::write(cluster.get_path("maps/arena"), &content).unwrap();
    let options = "--memory 64MiB --read maps --primary-host host-1 --backup-host host-2";
    cluster.start_match("one", options);
    fs::remove_file(cluster.get_path("maps/arena")).unwrap();
    let path = find_cache_entry(&cluster, damaged_host, &content).unwrap();
    fs::File::options().write(true).open(path).unwrap().write_all_at(&[0], 1 << 20).unwrap();

    cluster.run_command("cluster up --state-dir cluster --hosts 3");
    wait_until(|| cluster.get_match("one")["spare"] == "host-3", TIMEOUT);
    assert!(find_cache_entry(&cluster, "host-3", &content).is_some());
    let log_path = cluster.get_path(format!("cluster/hosts/{damaged_host}/agent.log"));
    let is_source = fs::read_to_string(log_path).unwrap().contains("content cache is damaged");
    let is_repaired = || find_cache_entry(&cluster, damaged_host, &content).is_some();
    wait_until(|| !is_source || is_repaired(), TIMEOUT);
    is_source
}

#[test]
fn a_new_member_and_a_damaged_source_get_the_content_from_another_member() {
    assert!(["host-1", "host-2"].into_iter().any(add_member_after_damage), "no source was damaged");
}
