//! What a host stores for its matches, on hosts that differ and on small disks.

use std::fs;
use std::io::{BufRead, Write};
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use rustix::process::Signal;
use understudy_testing::{enter_network_namespace, expect_success, wait_until};

use crate::results::kill_hosts;
use crate::shutdown::ChildAgent;
use crate::stalled_spares::{SYSTEM_FILE, start_cluster_with_file};
use crate::support::{TIMEOUT, TestCluster};

const MEMBERS: &str = "--primary-host host-1 --backup-host host-2";

/// Returns the entry of the cache of `host` that has exactly `content`.
pub fn find_cache_entry(cluster: &TestCluster, host: &str, content: &[u8]) -> Option<PathBuf> {
    let entries = fs::read_dir(cluster.get_path(format!("cluster/hosts/{host}/state/content")));
    let paths = entries.unwrap().map(|entry| entry.unwrap().path());
    paths
        .filter(|path| !path.file_name().unwrap().as_encoded_bytes().starts_with(b"partial-"))
        .find(|path| {
            path.metadata().is_ok_and(|metadata| metadata.len() == content.len() as u64)
                && fs::read(path).is_ok_and(|bytes| bytes == content)
        })
}

/// Kills `host`, and gives it an empty state disk of `size`. Returns the state directory.
fn replace_state_disk(cluster: &TestCluster, host: &str, size: &str) -> PathBuf {
    kill_hosts(cluster, &[host]);
    let path = cluster.get_path(format!("cluster/hosts/{host}/state"));
    let options = format!("size={size},mode=700");
    expect_success(Command::new("mount").args(["-t", "tmpfs", "-o", &options, "tmpfs"]).arg(&path));
    path
}

#[test]
fn a_host_that_was_upgraded_without_replicas_copies_the_old_files_before_it_counts() {
    if !enter_network_namespace() {
        return;
    }
    let (cluster, path) = start_cluster_with_file(b"old version");
    cluster.start_match("one", MEMBERS);
    wait_until(|| cluster.get_match("one")["spare"] == "host-3", TIMEOUT);
    cluster.run_command("host drain host-3");
    fs::remove_file(path).unwrap();
    // A check of the directories counts for 1 s.
    std::thread::sleep(Duration::from_millis(1_100));
    cluster.run_command("host uncordon host-3");
    wait_until(|| cluster.get_match("one")["spare"] == "host-3", TIMEOUT);
    let holders = ["host-1", "host-2", "host-3"]
        .map(|host| find_cache_entry(&cluster, host, b"old version").is_some());
    assert_eq!(holders, [false, false, true], "only the host that differs stores {SYSTEM_FILE}");
}

#[test]
fn a_start_names_the_disk_that_lacks_space_and_unused_content_makes_room() {
    if !enter_network_namespace() {
        return;
    }
    let cluster = TestCluster::start_cluster("--hosts 2");
    let state_directory = replace_state_disk(&cluster, "host-2", "160m");
    cluster.restart_dead_agents();
    let free_bytes = {
        cluster.start_match("first", MEMBERS);
        let disk = rustix::fs::statvfs(&state_directory).unwrap();
        (disk.f_bavail * disk.f_frsize) as usize
    };
    let builds = [1, 2].map(|byte| vec![byte; free_bytes / 2]);
    for (name, content) in ["old", "new"].iter().zip(&builds) {
        fs::create_dir(cluster.get_path(name)).unwrap();
        fs::write(cluster.get_path(name).join("assets"), content).unwrap();
    }
    cluster.start_match("old", &format!("{MEMBERS} --read old"));
    let arguments =
        format!("match start --name new --udp 7000 {MEMBERS} --read new -- ./counter handling");
    cluster.expect_failure(&arguments, "are reserved for results");
    cluster.run_command("match stop old");
    wait_until(|| find_cache_entry(&cluster, "host-2", &builds[0]).is_none(), TIMEOUT);
    cluster.run_command(&arguments);
    assert_eq!(cluster.get_match("first")["state"], "protected");
    expect_success(Command::new("umount").arg("--lazy").arg(state_directory));
}

#[test]
fn an_agent_starts_on_a_full_disk_and_is_usable_once_that_has_room() {
    if !enter_network_namespace() {
        return;
    }
    let cluster = TestCluster::start_cluster("--hosts 2");
    let state_directory = replace_state_disk(&cluster, "host-2", "32m");
    let mut file = fs::File::create(state_directory.join("filler")).unwrap();
    while file.write_all(&[1; 4096]).is_ok() {}
    let agent = ChildAgent::spawn_agent(&cluster, "cluster/hosts/host-2/agent.toml");
    agent.wait_for_log("agent is ready");
    wait_until(|| cluster.get_host_state("host-2") == "unusable", TIMEOUT);
    file.set_len(0).unwrap();
    wait_until(|| cluster.get_host_state("host-2") == "up", TIMEOUT);
    cluster.start_match("one", MEMBERS);
    expect_success(Command::new("umount").arg("--lazy").arg(state_directory));
}

#[test]
fn the_target_of_a_repair_hashes_a_large_open_file_before_the_next_read() {
    // It exceeds the memory for content, so an agent holds a descriptor of its entry only for a process.
    const FILE_BYTES: u64 = 40 << 20;
    let cluster = TestCluster::start_cluster("--hosts 3 --gateways 0 --memory-capacity 256MiB");
    let path = cluster.get_path("assets");
    fs::write(&path, vec![1; FILE_BYTES as usize]).unwrap();
    let members = "--copies 2 --primary-host host-1 --backup-host host-2";
    let path = path.display();
    cluster.start_match(
        "one",
        &format!("{members} --memory 64MiB --read {path} --env OPEN_PATH={path}"),
    );
    let has_open_entry = |pid: i32| {
        let mut descriptors = fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten();
        descriptors.any(|it| it.path().metadata().is_ok_and(|it| it.len() == FILE_BYTES))
    };
    cluster.run_command(&format!("match signal one {}", Signal::USR2.as_raw()));
    // The program prints a line in each tick, so the handler has read the file before the next ones.
    let count_lines =
        || cluster.create_command("match logs one").output().unwrap().stdout.lines().count();
    let line_count = count_lines();
    wait_until(|| count_lines() > line_count + 200, TIMEOUT);

    kill_hosts(&cluster, &["host-2"]);
    cluster.wait_until_moved("one", "host-2");
    wait_until(|| has_open_entry(cluster.read_agent_pid("host-3").as_raw_pid()), TIMEOUT);
}
