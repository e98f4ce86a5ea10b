//! Second spares use only the room that nothing else needs.

use std::fs;
use std::path::Path;
use std::process::Command;

use rustix::process::Signal;
use understudy_testing::{enter_network_namespace, expect_success, wait_until};

use crate::results::{get_match_directory, kill_hosts};
use crate::support::{TIMEOUT, TestCluster, get_text};

/// Starts matches until the cluster refuses one, and returns their number.
fn count_admitted_matches(has_second_spares: bool) -> usize {
    let options = format!("--hosts 4 --memory-capacity 300MiB --second-spares {has_second_spares}");
    let cluster = TestCluster::start_cluster(&options);
    let try_start = |index: &usize| {
        let arguments = format!(
            "match start --name match-{index} --memory 100MiB --udp 7000 -- ./counter handling"
        );
        cluster.create_command(&arguments).output().unwrap().status.success()
    };
    let count_processes = || -> usize {
        (1..=4)
            .map(|number| cluster.list_items(&format!("host replicas host-{number}")).len())
            .sum()
    };
    assert!(try_start(&0));
    wait_until(|| count_processes() == 3 + usize::from(has_second_spares), TIMEOUT);
    let match_count = 1 + (1..).take_while(try_start).count();
    // A host with a second spare keeps a tenth of its memory free, so it cannot hold three processes.
    let is_within_capacity = |host: &serde_json::Value| {
        let name = host["name"].as_str().unwrap();
        let process_count = cluster.list_items(&format!("host replicas {name}")).len();
        process_count < 3 || (process_count == 3 && host["memory_reserved_bytes"] == 300 << 20)
    };
    wait_until(|| cluster.list_items("host list").iter().all(is_within_capacity), TIMEOUT);
    match_count
}

#[test]
fn second_spares_give_their_memory_to_new_matches() {
    assert_eq!(count_admitted_matches(true), count_admitted_matches(false));
}

#[test]
fn a_pause_of_the_spare_and_the_death_of_the_primary_need_no_copy() {
    let cluster = TestCluster::start_cluster("--hosts 4 --failure-timeout 500ms");
    cluster.start_match("one", "--primary-host host-1 --backup-host host-2");
    let read_step = |host: &str| {
        let replicas = cluster.list_items(&format!("host replicas {host}"));
        replicas.first().and_then(|replica| replica["step"].as_u64())
    };
    for host in ["host-3", "host-4"] {
        wait_until(|| read_step(host).is_some_and(|step| step > 0), TIMEOUT);
        let step = read_step("host-1");
        wait_until(|| read_step(host) > step, TIMEOUT);
    }
    let details = cluster.get_match("one");
    cluster.signal_host(get_text(&details["spare"]), Signal::STOP);
    cluster.signal_host("host-1", Signal::KILL);
    let find_takeover = || {
        let history = cluster.get_match("one")["history"].take();
        history.as_array()?.iter().find(|entry| entry["cause"] == "primary_lost").cloned()
    };
    wait_until(|| find_takeover().is_some(), TIMEOUT);
    let takeover = find_takeover().unwrap();
    assert!(takeover["seeded_bytes"].as_u64().unwrap() < 16 << 10, "{takeover}");
    assert!(takeover["freeze_seconds"].as_f64().unwrap() <= 3.0, "{takeover}");
}

fn mount_tmpfs(path: &Path, size: &str) {
    expect_success(
        Command::new("mount")
            .args(["-t", "tmpfs", "-o", &format!("size={size}"), "tmpfs"])
            .arg(path),
    );
}

/// Starts the match `name`, so that only host-4 is left for its second spare.
fn start_with_three_hosts(cluster: &TestCluster, name: &str, options: &str) {
    cluster.run_command("host cordon host-4");
    cluster.start_match(name, &format!("--primary-host host-1 --backup-host host-2 {options}"));
    cluster.run_command("host uncordon host-4");
}

/// Waits until host-4 has processes for exactly the matches `expected_names`, and all of them replay.
#[track_caller]
fn wait_for_second_spares(cluster: &TestCluster, expected_names: &[&str]) {
    let has_expected_spares = || {
        let replicas = cluster.list_items("host replicas host-4");
        replicas.iter().all(|it| it["step"].as_u64() > Some(0))
            && replicas.iter().map(|it| get_text(&it["name"])).eq(expected_names.iter().copied())
    };
    wait_until(has_expected_spares, TIMEOUT);
}

#[test]
fn a_host_near_the_memory_limit_of_its_cgroup_ends_second_spares() {
    if !enter_network_namespace() {
        return;
    }
    // These files simulate the root cgroups of both versions, in the mount namespace of this test.
    let root = Path::new("/sys/fs/cgroup");
    mount_tmpfs(root, "1m");
    fs::create_dir(root.join("memory")).unwrap();
    let write_files = |names: [&str; 2], text: &str| {
        names.iter().for_each(|name| fs::write(root.join(name), text).unwrap())
    };
    let set_usage = |text| write_files(["memory.current", "memory/memory.usage_in_bytes"], text);
    write_files(["memory.max", "memory/memory.limit_in_bytes"], "1000000000");
    write_files(["memory.stat", "memory/memory.stat"], "");
    set_usage("0");
    let cluster = TestCluster::start_cluster("--hosts 4 --failure-timeout 2s");
    start_with_three_hosts(&cluster, "one", "");
    wait_for_second_spares(&cluster, &["one"]);
    set_usage("850000000");
    wait_for_second_spares(&cluster, &[]);
}

#[test]
fn only_a_second_spare_has_the_highest_oom_score() {
    let cluster = TestCluster::start_cluster("--hosts 4 --failure-timeout 2s");
    start_with_three_hosts(&cluster, "one", "");
    let read_score = || {
        let process_id =
            cluster.list_items("host replicas host-4").first()?["process_id"].as_u64()?;
        fs::read_to_string(format!("/proc/{process_id}/oom_score_adj")).ok()
    };
    wait_until(|| read_score().as_deref() == Some("1000\n"), TIMEOUT);
    kill_hosts(&cluster, &["host-2", "host-3"]);
    wait_until(|| read_score().as_deref() == Some("500\n"), TIMEOUT);
}

/// Returns a cluster in which host-4 has a disk of 200 MiB, and logs the transfers that it refuses.
fn start_with_small_disk() -> TestCluster {
    let cluster = TestCluster::start_cluster("--hosts 4 --failure-timeout 2s");
    kill_hosts(&cluster, &["host-4"]);
    mount_tmpfs(&cluster.get_path("cluster/hosts/host-4/state"), "200m");
    let log_filter = "info,understudy_agent::transfer::receiver=debug";
    expect_success(cluster.create_up_command().env("UNDERSTUDY_LOG", log_filter));
    cluster
}

/// Fills the disk of host-4 until `free_bytes` are left.
fn fill_disk(cluster: &TestCluster, free_bytes: u64) {
    let directory = cluster.get_path("cluster/hosts/host-4/state");
    let disk = rustix::fs::statvfs(&directory).unwrap();
    let length = disk.f_bavail * disk.f_frsize - free_bytes;
    fs::write(directory.join("filler"), vec![1; length as usize]).unwrap();
}

#[test]
fn a_host_with_a_nearly_full_disk_ends_second_spares_and_frees_their_output() {
    if !enter_network_namespace() {
        return;
    }
    let cluster = start_with_small_disk();
    start_with_three_hosts(&cluster, "one", "");
    wait_for_second_spares(&cluster, &["one"]);
    fill_disk(&cluster, 10 << 20);
    wait_for_second_spares(&cluster, &[]);
    let directory = get_match_directory(&cluster, "host-4");
    wait_until(|| !directory.exists(), TIMEOUT);
}

#[test]
fn a_host_with_a_nearly_full_disk_frees_the_results_of_removed_matches_only() {
    if !enter_network_namespace() {
        return;
    }
    let cluster = start_with_small_disk();
    for name in ["one", "two"] {
        cluster.start_match(name, "--primary-host host-4 --backup-host host-3");
        cluster.run_command(&format!("match stop {name}"));
    }
    let directory = get_match_directory(&cluster, "host-4");
    let retained_directory = directory.with_file_name(get_text(&cluster.get_match("two")["id"]));
    cluster.run_command("match remove one");
    assert!(directory.exists());
    fill_disk(&cluster, 10 << 20);
    wait_until(|| !directory.exists(), TIMEOUT);
    assert!(retained_directory.exists());
}

#[test]
fn a_host_refuses_a_second_spare_whose_output_or_files_would_nearly_fill_its_disk() {
    if !enter_network_namespace() {
        return;
    }
    let cluster = start_with_small_disk();
    // The first match stores the files that all share.
    start_with_three_hosts(&cluster, "one", "");
    wait_for_second_spares(&cluster, &["one"]);
    fill_disk(&cluster, 50 << 20);
    fs::create_dir(cluster.get_path("maps")).unwrap();
    fs::write(cluster.get_path("maps/large"), vec![1; 12 << 20]).unwrap();
    start_with_three_hosts(&cluster, "output", &format!("--env PADDING_BYTES={}", 12 << 20));
    start_with_three_hosts(&cluster, "files", "--read maps");
    start_with_three_hosts(&cluster, "two", "");
    for name in ["output", "files"] {
        let is_refused = || {
            let log =
                fs::read_to_string(cluster.get_path("cluster/hosts/host-4/agent.log")).unwrap();
            log.lines().any(|line| {
                line.contains("no room for a second spare")
                    && line.contains(&format!("name={name:?}"))
            })
        };
        wait_until(is_refused, TIMEOUT);
    }
    wait_for_second_spares(&cluster, &["one", "two"]);
    let disk = rustix::fs::statvfs(cluster.get_path("cluster/hosts/host-4/state")).unwrap();
    assert!(disk.f_bavail * disk.f_frsize >= 40 << 20);
}
