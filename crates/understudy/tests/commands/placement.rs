//! Cordoned and drained hosts as the last resort, and hosts that cannot run matches or lack CPU.

use std::process::Command;

use rustix::process::{Resource, Rlimit, Signal, getrlimit, prlimit};
use serde_json::Value;
use understudy_testing::{expect_failure, wait_until};

use crate::support::{EXECUTABLE, TIMEOUT, TestCluster, get_text, is_process_alive};

const PINNED_HOSTS: &str = "--primary-host host-1 --backup-host host-2";

#[test]
fn cordoned_hosts_keep_their_spares_and_take_repairs() {
    let cluster = TestCluster::start_cluster("--hosts 4");
    let spare_host = cluster.start_match("one", PINNED_HOSTS)["spare"].clone();
    for number in 1..=4 {
        cluster.run_command(&format!("host cordon host-{number}"));
    }
    cluster
        .expect_failure("match start --name two --udp 7000 -- ./counter handling", "no capacity");
    assert_eq!(cluster.get_match("one")["spare"], spare_host);

    cluster.signal_host("host-1", Signal::STOP);
    cluster.wait_until_moved("one", "host-1");
    wait_until(|| cluster.get_match("one")["spare"].is_string(), TIMEOUT);
    cluster.run_command("host drain host-2");
    cluster.wait_until_moved("one", "host-2");
}

#[test]
fn a_drained_host_takes_a_repair_that_no_other_can() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    cluster.start_match("one", PINNED_HOSTS);
    cluster.run_command("host drain host-3");
    cluster.signal_host("host-1", Signal::STOP);
    cluster.wait_until_moved("one", "host-1");
    assert_eq!(cluster.get_match("one")["backup"], "host-3");
}

#[test]
fn starts_go_elsewhere_while_a_host_cannot_run_matches() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    // Match processes inherit the limit, and die of it at once. The agent has its stacks already.
    let pid = Some(cluster.read_agent_pid("host-3"));
    let limit = Rlimit { current: Some(0), ..getrlimit(Resource::Stack) };
    let previous_limit = prlimit(pid, Resource::Stack, limit).unwrap();
    let mut match_count = 0;
    let start_until_unusable = || {
        match_count += 1;
        cluster.start_match(&format!("match-{match_count}"), "");
        cluster.get_host_state("host-3") == "unusable"
    };
    wait_until(start_until_unusable, TIMEOUT);
    assert!(get_text(&cluster.list_items("host list")[2]["fault"]).contains("match process"));
    cluster.expect_failure(
        "match start --name pinned --udp 7000 --primary-host host-3 -- ./counter handling",
        "host host-3 is unusable: ",
    );

    prlimit(pid, Resource::Stack, previous_limit).unwrap();
    wait_until(|| cluster.get_host_state("host-3") == "up", TIMEOUT);
    cluster.start_match("pinned", "--primary-host host-3");
    cluster.expect_failure(
        "match start --name false --udp 7000 -- /bin/false",
        "before the match was protected",
    );
}

#[test]
fn an_agent_does_not_start_on_a_noexec_state_directory() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    let pid = cluster.read_agent_pid("host-2");
    cluster.signal_host("host-2", Signal::KILL);
    wait_until(|| !is_process_alive(pid), TIMEOUT);
    let script = r#"mount -t tmpfs -o noexec tmpfs state && exec "$0" agent --config agent.toml"#;
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script, EXECUTABLE]);
    expect_failure(
        command.current_dir(cluster.get_path("cluster/hosts/host-2")),
        "this host cannot run matches",
    );
}

#[test]
fn a_start_on_named_hosts_leaves_the_reserve() {
    let cluster = TestCluster::start_cluster("--hosts 3 --replica-capacity 2");
    cluster.start_match("one", PINNED_HOSTS);
    cluster.start_match("two", "--primary-host host-2 --backup-host host-3");
    cluster.expect_failure(
        "match start --name three --udp 7000 --primary-host host-3 --backup-host host-1 -- ./counter handling",
        "beyond the reserve for the loss of a rack",
    );
}

#[test]
fn saturated_hosts_refuse_starts_and_still_repair() {
    let cluster = TestCluster::start_cluster("--hosts 3 --cpu-capacity 0.02");
    cluster.start_match("heavy", &format!("{PINNED_HOSTS} --env WORK_COUNT=3000000"));
    let is_saturated = |host: &&Value| host["cpu"]["is_saturated"] == true;
    wait_until(
        || cluster.list_items("host list").iter().filter(is_saturated).count() >= 2,
        TIMEOUT,
    );
    // The program fails if it is admitted, so these starts add no load.
    let wait_for_error = |options: &str, expected_text: &str| {
        let arguments = format!("match start --name other --udp 7000 {options} -- /bin/false");
        let has_error = || {
            let output = cluster.create_command(&arguments).output().unwrap();
            String::from_utf8_lossy(&output.stderr).contains(expected_text)
        };
        wait_until(has_error, TIMEOUT);
    };
    wait_for_error("", "too little CPU");
    wait_for_error(PINNED_HOSTS, "too little CPU");

    cluster.signal_host("host-1", Signal::STOP);
    cluster.wait_until_moved("heavy", "host-1");
    cluster.signal_host("host-1", Signal::CONT);
    cluster.run_command("match stop heavy");
    wait_for_error("", "before the match was protected");
}

#[test]
fn a_repair_that_finds_no_free_memory_ends_the_spare_of_another_match() {
    let cluster =
        TestCluster::start_cluster("--hosts 5 --memory-capacity 1000MiB --second-spares false");
    // The hosts of the primary, the backup and the spare, and the hosts that are cordoned meanwhile.
    let matches = [
        ("large", 600, [1, 2, 3], [4, 5]),
        ("one", 250, [1, 4, 5], [2, 3]),
        ("two", 250, [2, 5, 4], [1, 3]),
    ];
    for (name, mebibytes, [primary, backup, spare], cordoned_numbers) in matches {
        let run_on_hosts = |command| {
            cordoned_numbers
                .map(|number| cluster.run_command(&format!("host {command} host-{number}")))
        };
        run_on_hosts("cordon");
        let options = format!(
            "--memory {mebibytes}MiB --primary-host host-{primary} --backup-host host-{backup}"
        );
        assert_eq!(cluster.start_match(name, &options)["spare"], format!("host-{spare}"));
        run_on_hosts("uncordon");
    }
    // Each other host has 500 MiB free, and 750 MiB without its spare.
    cluster.signal_host("host-3", Signal::KILL);
    cluster.signal_host("host-1", Signal::KILL);
    for name in ["large", "one", "two"] {
        cluster.wait_until_moved(name, "host-1");
    }
}

#[test]
fn a_backup_is_replaced_on_its_own_host_at_memory_capacity() {
    let cluster = TestCluster::start_cluster("--hosts 2 --memory-capacity 100MiB");
    cluster.start_match("one", &format!("--memory 100MiB {PINNED_HOSTS}"));
    let stopped_pid = cluster.signal_process("host-2", Signal::STOP);
    let read_step = || cluster.list_items("host replicas host-2").first()?["step"].as_u64();
    wait_until(|| !is_process_alive(stopped_pid) && read_step().is_some(), TIMEOUT);
    let step = read_step();
    let is_repaired = || read_step() > step && cluster.get_match("one")["state"] == "protected";
    wait_until(is_repaired, TIMEOUT);
    let is_within_capacity = |host: &Value| host["memory_reserved_bytes"] == 100 << 20;
    wait_until(|| cluster.list_items("host list").iter().all(is_within_capacity), TIMEOUT);
}
