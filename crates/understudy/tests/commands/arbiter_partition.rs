//! A match whose primary's host has lost the arbiter still obeys commands through other agents.

use std::fs;

use rustix::process::Signal;
use tokio::net::{UnixListener, UnixStream};
use tokio::runtime::Runtime;
use tokio::task::JoinSet;
use understudy_testing::wait_until;

use crate::shutdown::ChildAgent;
use crate::support::{TIMEOUT, TestCluster};

/// Restarts the agent of host-3, which then reaches the arbiter until the returned runtime is dropped.
fn restart_behind_relay(cluster: &TestCluster) -> (ChildAgent<'_>, Runtime) {
    let runtime = Runtime::new().unwrap();
    let [arbiter_path, relay_path] =
        ["socket", "relay"].map(|name| cluster.get_path(format!("cluster/arbiter/{name}")));
    let listener = runtime.block_on(async { UnixListener::bind(relay_path).unwrap() });
    runtime.spawn(async move {
        let mut connections = JoinSet::new();
        while let Ok((mut client, _)) = listener.accept().await {
            let mut server = UnixStream::connect(&arbiter_path).await.unwrap();
            connections.spawn(async move {
                tokio::io::copy_bidirectional(&mut client, &mut server).await
            });
        }
    });
    let path = cluster.get_path("cluster/hosts/host-3/agent.toml");
    let config = fs::read_to_string(&path).unwrap();
    assert!(config.contains("arbiter/socket"), "{config}");
    fs::write(&path, config.replace("arbiter/socket", "arbiter/relay")).unwrap();
    (ChildAgent::replace_agent(cluster, "host-3"), runtime)
}

#[test]
fn signals_and_stops_a_match_whose_primary_cannot_reach_the_arbiter() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 2s");
    let (_agent, relay) = restart_behind_relay(&cluster);
    cluster.start_match("one", "--primary-host host-3 --backup-host host-2");
    drop(relay);
    // The program ignores SIGWINCH.
    cluster.run_command(&format!("match signal one {}", Signal::WINCH.as_raw()));
    assert_eq!(cluster.read_json("match stop one --timeout 1s")["exit_status"]["exited"], 7);
    wait_until(|| cluster.run_command("match logs one").ends_with("end\n"), TIMEOUT);
    cluster.run_command("match files one --output-dir files");
}

#[test]
fn the_backup_records_an_exit_that_the_primary_cannot() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 2s");
    let (_agent, relay) = restart_behind_relay(&cluster);
    cluster.start_match("one", "--primary-host host-3 --backup-host host-2");
    drop(relay);
    cluster.run_command(&format!("match signal one {}", Signal::TERM.as_raw()));
    wait_until(|| cluster.get_match("one")["exit_status"]["exited"] == 7, TIMEOUT);
}
