//! Results on disks that fail, lose data or return wrong bytes.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::process::Signal;
use understudy_operator::ApiClient;
use understudy_operator::api::LogsQuery;
use understudy_results::Stream;
use understudy_testing::wait_until;

use crate::api::load_admin_config;
use crate::matches::assert_complete_output;
use crate::results::{
    MEMBER_OPTIONS, assert_complete_results, assert_final_files, break_directory,
    get_match_directory, kill_hosts,
};
use crate::shutdown::ChildAgent;
use crate::stored_results::{
    falsify_output, has_archive, list_files, read_stream, remove_files, retain_ranges,
    wait_for_copy, wait_for_manifest,
};
use crate::support::{TIMEOUT, TestCluster, get_text};

/// Overwrites bytes in the middle of each file of chunks in `directory`.
fn damage_files(directory: &Path) {
    for path in ["console", "recording", "files"].iter().flat_map(|it| list_files(directory, it)) {
        let file = File::options().write(true).open(path).unwrap();
        file.write_all_at(&[0xaa; 40], file.metadata().unwrap().len() / 2).unwrap();
    }
}

/// Returns two hosts that both have the results of the ended match `one`.
fn start_with_ended_match() -> TestCluster {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 2s");
    cluster.start_match("one", MEMBER_OPTIONS);
    wait_until(|| cluster.run_command("match logs one").len() > 100, TIMEOUT);
    cluster.run_command("match stop one");
    wait_for_copy(&cluster, "host-1");
    wait_for_copy(&cluster, "host-2");
    cluster
}

#[test]
fn another_host_replaces_the_failed_disk_of_the_primary() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 2s");
    cluster.start_match("one", &format!("{MEMBER_OPTIONS} --spare pages"));
    cluster.run_command("match files one --output-dir earlier");
    break_directory(&cluster, "host-1");
    wait_until(|| cluster.run_command("match logs one").contains("\n100\n"), TIMEOUT);
    cluster.run_command("match recording one --output live.recording");
    assert!(cluster.run_command("replay live.recording").contains("\n100\n"));
    cluster.run_command("match stop one");
    assert_complete_results(&cluster);
    kill_hosts(&cluster, &["host-1", "host-2"]);
    assert_complete_results(&cluster);
}

#[test]
fn results_are_served_only_once_two_disks_have_synced_them() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 2s");
    cluster.start_match("one", MEMBER_OPTIONS);
    wait_until(|| cluster.run_command("match logs one").contains("\n10\n"), TIMEOUT);
    let obstacle = break_directory(&cluster, "host-1");
    let read_saved_output = || {
        String::from_utf8(cluster.create_command("match logs one").output().unwrap().stdout)
            .unwrap()
    };
    let (output, directory) = (read_saved_output(), get_match_directory(&cluster, "host-2"));
    assert!(output.contains("\n10\n"));
    wait_until(|| read_stream(&directory, Stream::Console).len() > output.len() + 200, TIMEOUT);
    assert_eq!(read_saved_output(), output);
    cluster.expect_failure("match logs one", &format!("output from offset {} to", output.len()));
    cluster.expect_failure("match recording one --output live", "is not saved from offset");
    cluster.stop_unsaved_match("one");
    cluster.expect_failure("match logs one", &format!("is not saved from offset {}", output.len()));
    cluster.expect_failure("match files one --output-dir files", "host host-1: File exists");

    fs::remove_file(obstacle).unwrap();
    assert_complete_results(&cluster);
    kill_hosts(&cluster, &["host-2"]);
    assert_complete_results(&cluster);
}

#[test]
fn results_outlast_a_fault_of_all_disks() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 2s");
    cluster.start_match("one", MEMBER_OPTIONS);
    let paths = ["host-1", "host-2"].map(|host| break_directory(&cluster, host));
    cluster.stop_unsaved_match("one");
    cluster.expect_failure("match files one --output-dir files", "they are not saved");
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    wait_for_copy(&cluster, "host-1");
    kill_hosts(&cluster, &["host-1", "host-2"]);
    cluster.restart_dead_agents();
    assert_final_files(&cluster);
}

#[tokio::test]
async fn other_hosts_copy_final_files_that_the_disks_of_members_refuse() {
    for hosts in [&["host-2"][..], &["host-1", "host-2"]] {
        let cluster = TestCluster::start_cluster("--hosts 4 --failure-timeout 2s");
        cluster.start_match("one", "--copies 2 --primary-host host-1 --backup-host host-2");
        hosts.iter().for_each(|host| drop(break_directory(&cluster, host)));
        cluster.run_command("match stop one");
        assert_eq!(wait_for_manifest(&cluster).await.copy_hosts.len(), hosts.len());
        kill_hosts(&cluster, &["host-1", "host-2"]);
        assert_final_files(&cluster);
    }
}

#[test]
fn fills_a_gap_from_the_other_member() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 2s");
    cluster.start_match("one", MEMBER_OPTIONS);
    wait_until(|| cluster.run_command("match logs one").len() > 100, TIMEOUT);
    let directory = get_match_directory(&cluster, "host-1");
    for stream in Stream::ALL {
        remove_files(&directory, stream.get_file_name());
        wait_until(|| read_stream(&directory, stream).len() > 100, TIMEOUT);
    }
    cluster.run_command("match stop one");
    cluster.signal_host("host-2", Signal::KILL);
    assert_complete_results(&cluster);
}

#[test]
fn joins_partial_copies_and_names_what_no_copy_has() {
    let cluster = start_with_ended_match();
    let output = cluster.run_command("match logs one");
    let [first, second] = ["host-1", "host-2"].map(|host| get_match_directory(&cluster, host));
    let restart_with_gaps = |second_length| {
        kill_hosts(&cluster, &["host-1", "host-2"]);
        retain_ranges(&first, &[0..20, 40..usize::MAX]);
        retain_ranges(&second, &[0..10, 10..second_length]);
        remove_files(&first, "files");
        if second_length < 40 {
            remove_files(&second, "files");
        }
        cluster.restart_dead_agents();
    };
    restart_with_gaps(50);
    assert_complete_results(&cluster);
    wait_for_copy(&cluster, "host-1");
    wait_for_copy(&cluster, "host-2");

    restart_with_gaps(24);
    cluster.expect_failure("match logs one", "lacks the bytes from offset 24 to 40");
    assert_eq!(cluster.run_command("match logs one --offset 40"), output[40..]);
    cluster.expect_failure("match recording one --output cut", "the bytes from offset 24 to 40");
    assert!(!cluster.get_path("cut").exists());
    cluster.expect_failure("match files one --output-dir files", "no host that answers has them");
}

#[test]
fn a_download_names_what_is_missing_once_every_disk_with_a_copy_is_destroyed() {
    let cluster = start_with_ended_match();
    let length = cluster.run_command("match logs one").len();
    kill_hosts(&cluster, &["host-1", "host-2"]);
    fs::remove_dir_all(cluster.get_path("cluster/hosts")).unwrap();
    cluster.restart_dead_agents();
    let expected_text =
        format!("the output of match one lacks the bytes from offset 0 to {length}");
    cluster.expect_failure("match logs one", &expected_text);
    cluster.expect_failure("match recording one --output cut", "lacks the bytes from offset 0 to");
    cluster.expect_failure("match files one --output-dir files", "no host that answers has them");
}

#[test]
fn results_outlive_the_disks_of_both_members_that_fail_one_after_the_other() {
    let cluster = start_with_ended_match();
    for host in ["host-1", "host-2"] {
        kill_hosts(&cluster, &[host]);
        fs::remove_dir_all(cluster.get_path(format!("cluster/hosts/{host}"))).unwrap();
        cluster.restart_dead_agents();
        let directory = get_match_directory(&cluster, host);
        // No download asks for the copy.
        wait_until(|| read_stream(&directory, Stream::Console).ends_with(b"end\n"), TIMEOUT);
        wait_for_copy(&cluster, host);
    }
    assert_complete_results(&cluster);
}

#[test]
fn a_third_host_takes_the_copy_of_a_holder_that_stays_down() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 2s");
    cluster.start_match("one", &format!("{MEMBER_OPTIONS} --copies 2"));
    cluster.run_command("match stop one");
    wait_for_copy(&cluster, "host-2");
    kill_hosts(&cluster, &["host-1"]);
    wait_for_copy(&cluster, "host-3");
    kill_hosts(&cluster, &["host-2"]);
    assert_complete_results(&cluster);
}

#[test]
fn zeros_that_a_power_loss_leaves_are_not_served() {
    let cluster = start_with_ended_match();
    let directory = get_match_directory(&cluster, "host-1");
    kill_hosts(&cluster, &["host-1"]);
    for path in list_files(&directory, "") {
        let length = fs::metadata(&path).unwrap().len();
        File::options().write(true).open(path).unwrap().write_all_at(&[0; 40], length / 2).unwrap();
    }
    cluster.restart_dead_agents();
    assert_complete_results(&cluster);
    cluster.run_command("host drain host-2");
    kill_hosts(&cluster, &["host-2"]);
    assert_complete_results(&cluster);
}

#[tokio::test]
async fn damage_under_a_running_agent_is_found_by_a_read_and_repaired() {
    let cluster = start_with_ended_match();
    let directory = get_match_directory(&cluster, "host-1");
    damage_files(&directory);
    // An agent reads its own copy first.
    let mut config = load_admin_config(&cluster);
    config.endpoints.truncate(1);
    let chunk =
        ApiClient::new(&config).unwrap().read_logs("one", &LogsQuery::default()).await.unwrap();
    assert_complete_output(str::from_utf8(&chunk.bytes).unwrap());
    wait_until(
        || list_files(&directory, "files").iter().any(|it| it.extension().unwrap() == "damaged"),
        TIMEOUT,
    );
    wait_for_copy(&cluster, "host-1");
    kill_hosts(&cluster, &["host-2"]);
    assert_complete_results(&cluster);
}

#[test]
fn archives_with_damage_in_different_chunks_repair_each_other() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 2s");
    let script = "
import signal, socket
server = socket.socket(type=socket.SOCK_DGRAM)
with open('/tmp/score', 'w') as file:
    file.write('x'.rjust(2_000_000))
server.bind(('', 7000))
print('ready', flush=True)
signal.pause()";
    let mut command =
        cluster.create_command("match start --name one --udp 7000 -- /usr/bin/python3 -c");
    understudy_testing::expect_success(command.arg(script));
    wait_until(|| cluster.run_command("match logs one").contains("ready"), TIMEOUT);
    cluster.run_command("match stop one");
    let directories = ["host-1", "host-2"].map(|host| wait_for_copy(&cluster, host));
    for (directory, position) in directories.iter().zip([500_000, 1_500_000]) {
        let file = File::options().write(true).open(&list_files(directory, "files")[0]).unwrap();
        file.write_all_at(b"damage", position).unwrap();
    }
    let download_score = |name: &str| {
        cluster.run_command(&format!("match files one --output-dir {name}"));
        let score = fs::read_to_string(cluster.get_path(name).join("tmp/score")).unwrap();
        assert_eq!((score.len(), score.trim_start()), (2_000_000, "x"));
    };
    download_score("joined");
    kill_hosts(&cluster, &["host-1", "host-2"]);
    cluster.restart_dead_agents();
    wait_until(|| directories.iter().all(|it| list_files(it, "files").len() == 2), TIMEOUT);
    kill_hosts(&cluster, &["host-2"]);
    download_score("repaired");
}

#[test]
fn a_scrub_repairs_damage_that_nobody_reads() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 2s");
    cluster.start_match("one", MEMBER_OPTIONS);
    cluster.run_command("match stop one");
    let [directory, _] = ["host-1", "host-2"].map(|host| wait_for_copy(&cluster, host));
    damage_files(&directory);
    // A fault of the disk starts a scrub at once, and so does its end.
    let probe_path = directory.ancestors().nth(2).unwrap().join("disk-probe");
    wait_until(|| fs::create_dir(&probe_path).is_ok(), TIMEOUT);
    wait_until(|| list_files(&directory, "files").len() == 2, TIMEOUT);
    fs::remove_dir(probe_path).unwrap();
    wait_for_copy(&cluster, "host-1");
    kill_hosts(&cluster, &["host-2"]);
    assert_complete_results(&cluster);
}

#[test]
fn a_third_host_takes_the_copy_of_a_holder_that_stays_unusable() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 2s");
    cluster.start_match("one", &format!("{MEMBER_OPTIONS} --copies 2"));
    cluster.run_command("match stop one");
    let [directory, _] = ["host-1", "host-2"].map(|host| wait_for_copy(&cluster, host));
    let probe_path = directory.ancestors().nth(2).unwrap().join("disk-probe");
    wait_until(|| fs::create_dir(&probe_path).is_ok(), TIMEOUT);
    wait_for_copy(&cluster, "host-3");
    kill_hosts(&cluster, &["host-1", "host-2"]);
    assert_complete_results(&cluster);
}

#[test]
fn output_that_differs_from_the_manifest_is_replaced() {
    let cluster = start_with_ended_match();
    let (output, directory) =
        (cluster.run_command("match logs one"), get_match_directory(&cluster, "host-1"));
    kill_hosts(&cluster, &["host-1"]);
    falsify_output(&directory);
    cluster.restart_dead_agents();
    let is_replaced = || {
        read_stream(&directory, Stream::Console) == output.as_bytes()
            && list_files(&directory, "console")
                .iter()
                .all(|it| !fs::read(it).unwrap_or_default().ends_with(b"???"))
    };
    wait_until(is_replaced, TIMEOUT);
    kill_hosts(&cluster, &["host-2"]);
    assert_complete_results(&cluster);
}

#[test]
fn a_restarted_host_repairs_damage_that_nobody_reads() {
    let cluster = start_with_ended_match();
    let directory = get_match_directory(&cluster, "host-1");
    kill_hosts(&cluster, &["host-1"]);
    damage_files(&directory);
    cluster.restart_dead_agents();
    wait_until(|| list_files(&directory, "files").len() == 2, TIMEOUT);
    wait_for_copy(&cluster, "host-1");
    kill_hosts(&cluster, &["host-2"]);
    assert_complete_results(&cluster);
}

#[test]
fn damage_to_the_only_copy_after_a_clean_exit_is_an_error() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 2s --drain-timeout 3s");
    let mut agent = ChildAgent::replace_agent(&cluster, "host-1");
    cluster.start_match("one", MEMBER_OPTIONS);
    cluster.run_command("match stop one");
    let (output, directory) =
        (cluster.run_command("match logs one"), wait_for_copy(&cluster, "host-1"));
    agent.send_signal(Signal::TERM);
    assert!(agent.wait_for_exit().success());
    kill_hosts(&cluster, &["host-2"]);
    fs::remove_dir_all(cluster.get_path("cluster/hosts/host-2")).unwrap();
    damage_files(&directory);
    cluster.restart_dead_agents();
    let result = cluster.create_command("match logs one").output().unwrap();
    assert!(
        !result.status.success() && output.as_bytes().starts_with(&result.stdout),
        "{result:?}"
    );
    cluster.expect_failure("match recording one --output cut", "lacks the bytes from offset");
    cluster.expect_failure("match files one --output-dir files", "cannot read the files");
}

#[test]
fn a_member_completes_its_copy_after_the_end() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.start_match("one", MEMBER_OPTIONS);
    let obstacle = break_directory(&cluster, "host-2");
    cluster.stop_unsaved_match("one");
    wait_until(|| cluster.count_replicas() == 0, TIMEOUT);
    fs::remove_file(obstacle).unwrap();
    wait_for_copy(&cluster, "host-2");
    kill_hosts(&cluster, &["host-1"]);
    assert_complete_results(&cluster);
}

#[test]
fn serves_the_files_of_the_backup_if_those_of_the_primary_are_unreadable() {
    let cluster = start_with_ended_match();
    // A directory can be opened, but not read.
    let archive = &list_files(&get_match_directory(&cluster, "host-1"), "files")[0];
    fs::remove_file(archive).and_then(|()| fs::create_dir(archive)).unwrap();
    assert_complete_results(&cluster);
}

#[test]
fn the_results_of_members_in_one_rack_outlive_that_rack() {
    let cluster = TestCluster::start_cluster("--hosts 4 --racks 2 --failure-timeout 2s");
    let hosts = cluster.list_items("host list");
    let (rack_hosts, other_hosts): (Vec<_>, Vec<_>) =
        hosts.iter().partition(|it| it["rack"] == hosts[0]["rack"]);
    let names: Vec<_> = rack_hosts.iter().map(|host| get_text(&host["name"])).collect();
    cluster.start_match(
        "one",
        &format!("--record --copies 2 --primary-host {} --backup-host {}", names[0], names[1]),
    );
    cluster.run_command("match stop one");
    let has_copy = |host: &&serde_json::Value| {
        has_archive(&get_match_directory(&cluster, get_text(&host["name"])))
    };
    wait_until(|| other_hosts.iter().any(has_copy), TIMEOUT);
    wait_for_copy(
        &cluster,
        get_text(&other_hosts.iter().copied().find(|it| has_copy(it)).unwrap()["name"]),
    );
    kill_hosts(&cluster, &names);
    assert_complete_results(&cluster);
}
