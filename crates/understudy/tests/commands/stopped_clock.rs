//! A primary whose clock has stood still in a pause does not use the rest of its lease.

use std::net::{SocketAddr, UdpSocket};
use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use procfs::process::Process;
use rustix::process::Signal;
use understudy_client::{ConnectOptions, ConnectToken, Connection, MAX_PACKET_BYTES, Route};
use understudy_guests::build::compile_source;
use understudy_protocol::ids::Epoch;
use understudy_protocol::time::HostTime;
use understudy_testing::{expect_success, wait_until};

use crate::support::{TIMEOUT, TestCluster, is_process_alive};

/// Longer than any lease, and than the gap that `stopped_clock.c` omits.
const PAUSE: Duration = Duration::from_secs(1);

/// Restarts the agent of `host` with the preloaded library whose source is `name`.c.
pub fn restart_with_library(cluster: &TestCluster, host: &str, name: &str) {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/commands/{name}.c"));
    let library = cluster.get_path(format!("{name}.so"));
    compile_source(&source, &["-shared", "-fPIC"], &library).unwrap();
    let pid = cluster.read_agent_pid(host);
    cluster.signal_host(host, Signal::KILL);
    wait_until(|| !is_process_alive(pid), TIMEOUT);
    expect_success(cluster.create_up_command().env("LD_PRELOAD", library));
}

/// Returns once no thread of the agent on `host` runs.
fn pause_host(cluster: &TestCluster, host: &str) {
    cluster.signal_host(host, Signal::STOP);
    let agent = Process::new(cluster.read_agent_pid(host).as_raw_pid()).unwrap();
    let list_states =
        || agent.tasks().unwrap().filter_map(|task| Some(task.ok()?.stat().ok()?.state));
    wait_until(|| list_states().all(|state| state == 'T'), TIMEOUT);
}

/// Sends the first packet of a new player to `primary`, which answers only within a lease.
fn send_join(socket: &UdpSocket, token: &ConnectToken, primary: SocketAddr) {
    let route = Route { epoch: Epoch(1), primary, backup: primary, spare: None };
    let options = ConnectOptions { route: Some(route), ..ConnectOptions::default() };
    let salt = fastrand::u128(..).to_le_bytes();
    let mut connection = Connection::new(HostTime(0), token.clone(), &options, salt).unwrap();
    let mut packet = [0; MAX_PACKET_BYTES];
    let (_, length) = connection.poll_transmit(HostTime(0), &mut packet).unwrap();
    socket.send_to(&packet[..length], primary).unwrap();
}

#[test]
fn a_primary_whose_clock_stood_still_sends_nothing_until_its_backup_answers() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 5s");
    restart_with_library(&cluster, "host-1", "stopped_clock");
    cluster.start_match("one", "--primary-host host-1 --backup-host host-2");
    let token: ConnectToken = cluster.run_command("match token one").trim().parse().unwrap();
    let primary = token.agents[0];
    let socket = UdpSocket::bind((primary.ip(), 0)).unwrap();
    socket.set_read_timeout(Some(PAUSE)).unwrap();
    let receive_packet = || socket.recv(&mut [0; MAX_PACKET_BYTES]);

    // The primary stops within a lease, and then hears nothing from its backup, as in a partition.
    pause_host(&cluster, "host-1");
    pause_host(&cluster, "host-2");
    thread::sleep(PAUSE);
    send_join(&socket, &token, primary);
    cluster.signal_host("host-1", Signal::CONT);
    let log_path = cluster.get_path("cluster/hosts/host-1/agent.log");
    wait_until(|| fs::read_to_string(&log_path).unwrap().contains("clock stood still"), TIMEOUT);
    assert!(receive_packet().is_err(), "the primary used a lease from before the pause");

    cluster.signal_host("host-2", Signal::CONT);
    let is_answered = || {
        send_join(&socket, &token, primary);
        receive_packet().is_ok()
    };
    wait_until(is_answered, TIMEOUT);
}
