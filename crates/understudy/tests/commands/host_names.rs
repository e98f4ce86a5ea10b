//! An agent with the name of a running host, or with another token, does not disturb the others.

use std::fs;

use rustix::process::Signal;
use understudy_operator::AgentConfig;
use understudy_protocol::records::HostRecord;
use understudy_testing::{wait_until, wait_until_async};

use crate::shutdown::ChildAgent;
use crate::support::{TIMEOUT, TestCluster, is_process_alive};

/// Kills the agent of host-3, and starts one with its addresses and the name host-1.
fn spawn_duplicate(cluster: &TestCluster) -> ChildAgent<'_> {
    let pid = cluster.read_agent_pid("host-3");
    cluster.signal_host("host-3", Signal::KILL);
    wait_until(|| !is_process_alive(pid), TIMEOUT);
    let path = "cluster/hosts/host-3/duplicate.toml";
    let text = fs::read_to_string(cluster.get_path("cluster/hosts/host-3/agent.toml")).unwrap();
    fs::write(cluster.get_path(path), text.replace("\"host-3\"", "\"host-1\"")).unwrap();
    assert_eq!(AgentConfig::load_file(cluster.get_path(path)).unwrap().name, "host-1");
    ChildAgent::spawn_agent(cluster, path)
}

#[test]
fn an_agent_refuses_the_name_of_one_that_runs_or_pauses() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    let agent_id = cluster.list_items("host list")[0]["agent_id"].clone();
    cluster.signal_host("host-1", Signal::STOP);
    let mut duplicate = spawn_duplicate(&cluster);
    duplicate.wait_for_log("checking the earlier agent of this name");
    cluster.signal_host("host-1", Signal::CONT);
    assert_eq!(duplicate.wait_for_exit().code(), Some(1));
    assert!(duplicate.read_log().contains("host names must be unique"));
    assert_eq!(cluster.list_items("host list")[0]["agent_id"], agent_id);
}

#[test]
fn a_host_with_another_token_is_named_as_unavailable() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    let pid = cluster.read_agent_pid("host-3");
    cluster.signal_host("host-3", Signal::KILL);
    wait_until(|| !is_process_alive(pid), TIMEOUT);
    let path = "cluster/hosts/host-3/agent.toml";
    let config = AgentConfig::load_file(cluster.get_path(path)).unwrap();
    let directory = cluster.get_path("cluster/hosts/host-3").join(config.credentials_directory);
    fs::write(directory.join("operator.token"), "0".repeat(64)).unwrap();
    let agent = ChildAgent::spawn_agent(&cluster, path);
    agent.wait_for_log("agent is ready");
    // Each command asks a random agent first, which may be that one.
    for _ in 0..20 {
        cluster.expect_failure("host replicas host-3", "its operator.token differs");
    }
}

#[tokio::test]
async fn a_displaced_agent_registers_again_only_once_the_other_is_gone() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    let arbiter = cluster.connect_arbiter().await;
    let read_agent_id = async || {
        arbiter.get_record::<HostRecord>("host-1").await.unwrap().unwrap().value.identity.agent
    };
    let original_id = read_agent_id().await;
    cluster.signal_host("host-1", Signal::STOP);
    let duplicate = spawn_duplicate(&cluster);
    duplicate.wait_for_log("agent is ready");
    cluster.signal_host("host-1", Signal::CONT);
    let log_path = cluster.get_path("cluster/hosts/host-1/agent.log");
    wait_until(|| fs::read_to_string(&log_path).unwrap().contains("must be unique"), TIMEOUT);
    assert_ne!(read_agent_id().await, original_id);

    duplicate.send_signal(Signal::TERM);
    wait_until_async(async || read_agent_id().await == original_id, TIMEOUT).await;
    wait_until(|| cluster.get_host_state("host-1") == "up", TIMEOUT);
}
