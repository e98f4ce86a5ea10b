//! A primary whose memory is damaged does not overwrite its backup.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use understudy_guests::build::compile_source;
use understudy_testing::wait_until;

use crate::support::{TIMEOUT, TestCluster};

/// Longer than the timeout of a repeated vote.
const PAUSE: Duration = Duration::from_secs(3);

#[test]
fn a_paused_spare_outvotes_a_damaged_primary_when_it_returns() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 1s");
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/commands/damaged_primary.c");
    compile_source(&source, &[], &cluster.get_path("flag")).unwrap();
    let options = "--udp 7000 --spare replay --primary-host host-1 --backup-host host-2";
    cluster.run_command(&format!("match start --name one {options} -- ./flag"));
    let read_console = || cluster.run_command("match logs one");
    wait_until(|| read_console().contains("intact"), TIMEOUT);
    let read_spare_step = || cluster.list_items("host replicas host-3").first()?["step"].as_u64();
    wait_until(|| read_spare_step() > Some(0), TIMEOUT);
    let step = read_spare_step();
    wait_until(|| read_spare_step() > step, TIMEOUT);
    let address = read_console().lines().next().unwrap().parse().unwrap();
    let process_id = cluster.list_items("host replicas host-1")[0]["process_id"].take();

    cluster.signal_host("host-3", Signal::STOP);
    let memory = File::options().write(true).open(format!("/proc/{process_id}/mem")).unwrap();
    memory.write_all_at(&[1], address).unwrap();
    thread::sleep(PAUSE);
    cluster.signal_host("host-3", Signal::CONT);

    wait_until(|| cluster.get_match("one")["drift_count"] == 1, TIMEOUT);
    assert_eq!(cluster.get_match("one")["primary"], "host-2");
    let length = read_console().len();
    wait_until(|| read_console().len() > length, TIMEOUT);
    assert!(!read_console().contains("damaged"));
}
