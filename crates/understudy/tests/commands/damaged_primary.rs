//! A primary whose memory is damaged does not overwrite its backup.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;
use understudy_guests::build::compile_source;
use understudy_testing::{expect_success, wait_until};

use crate::api::create_curl_command;
use crate::support::{TIMEOUT, TestCluster};

/// Longer than the timeout of a repeated vote.
const PAUSE: Duration = Duration::from_secs(3);

/// Starts the match `one`. Returns the address of its flag, and the process of its primary on host-1.
pub fn start_flag_match(cluster: &TestCluster, options: &str) -> (u64, Value) {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/commands/damaged_primary.c");
    compile_source(&source, &[], &cluster.get_path("flag")).unwrap();
    let options = format!("--udp 7000 --primary-host host-1 --backup-host host-2 {options}");
    cluster.run_command(&format!("match start --name one {options} -- ./flag"));
    let read_console = || cluster.run_command("match logs one");
    wait_until(|| read_console().contains("intact"), TIMEOUT);
    let address = read_console().lines().next().unwrap().parse().unwrap();
    (address, cluster.list_items("host replicas host-1")[0]["process_id"].take())
}

pub fn damage_memory(address: u64, process_id: &Value) {
    let memory = File::options().write(true).open(format!("/proc/{process_id}/mem")).unwrap();
    memory.write_all_at(&[1], address).unwrap();
}

#[test]
fn a_paused_spare_outvotes_a_damaged_primary_when_it_returns() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 1s");
    let (address, process_id) = start_flag_match(&cluster, "--spare replay");
    let read_console = || cluster.run_command("match logs one");
    let read_spare_step = || cluster.list_items("host replicas host-3").first()?["step"].as_u64();
    wait_until(|| read_spare_step() > Some(0), TIMEOUT);
    let step = read_spare_step();
    wait_until(|| read_spare_step() > step, TIMEOUT);

    cluster.signal_host("host-3", Signal::STOP);
    damage_memory(address, &process_id);
    thread::sleep(PAUSE);
    cluster.signal_host("host-3", Signal::CONT);

    wait_until(|| cluster.get_match("one")["drift_count"] == 1, TIMEOUT);
    let primary = cluster.get_match("one")["primary"].take();
    assert!(primary == "host-2" || primary == "host-3", "{primary}");
    let length = read_console().len();
    wait_until(|| read_console().len() > length, TIMEOUT);
    assert!(!read_console().contains("damaged"));
}

#[test]
fn the_repair_of_the_only_follower_sends_only_the_pages_that_differ() {
    const HEAP_BYTES: u64 = 16 << 20;
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 5s");
    let (address, _) = start_flag_match(&cluster, &format!("--env HEAP_BYTES={HEAP_BYTES}"));
    let read_sent_bytes = || {
        let metrics = expect_success(&mut create_curl_command(&cluster, "GET /metrics", ""));
        let prefix = r#"understudy_sent_bytes_total{class="seeding"} "#;
        metrics.lines().find_map(|line| line.strip_prefix(prefix)?.parse::<u64>().ok()).unwrap()
    };
    let read_process_id = || cluster.list_items("host replicas host-2")[0]["process_id"].take();
    let (initial_bytes, process_id) = (read_sent_bytes(), read_process_id());
    damage_memory(address, &process_id);
    wait_until(|| read_process_id() != process_id, TIMEOUT);
    let sent_bytes = read_sent_bytes() - initial_bytes;
    assert!((1..HEAP_BYTES / 2).contains(&sent_bytes), "the repair has sent {sent_bytes} bytes");
}
