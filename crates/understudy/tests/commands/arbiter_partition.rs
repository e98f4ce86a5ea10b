//! A match whose primary's host has lost the arbiter still obeys commands through other agents.

use std::process::{Command, Stdio};
use std::time::Duration;
use std::{fs, io};

use rustix::process::{Signal, kill_process_group};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::unix::{ReadHalf, WriteHalf};
use tokio::net::{UnixListener, UnixStream};
use tokio::runtime::Runtime;
use tokio::task::JoinSet;
use understudy_operator::ApiClient;
use understudy_operator::api::{ErrorCode, HostState, StartMatchRequest};
use understudy_protocol::records::HostLiveness;
use understudy_testing::{enter_network_namespace, expect_success, wait_until, wait_until_async};

use crate::api::load_admin_config;
use crate::results::kill_hosts;
use crate::shutdown::ChildAgent;
use crate::support::{TIMEOUT, TestCluster, get_text};

/// The relay closes a connection instead of passing a request with this text on.
const BLOCKED_TEXT: &str = "blocked-by-the-relay";

async fn relay_requests(client: &mut ReadHalf<'_>, server: &mut WriteHalf<'_>) -> io::Result<()> {
    let mut bytes = Vec::with_capacity(1 << 16);
    while client.read_buf(&mut bytes).await? > 0
        && !String::from_utf8_lossy(&bytes).contains(BLOCKED_TEXT)
    {
        server.write_all(&bytes).await?;
        bytes.clear();
    }
    Ok(())
}

/// Relays connections to the arbiter until the returned runtime is dropped.
fn start_relay(cluster: &TestCluster) -> Runtime {
    let runtime = Runtime::new().unwrap();
    let [arbiter_path, relay_path] =
        ["socket", "relay"].map(|name| cluster.get_path(format!("cluster/arbiter/{name}")));
    let _ = fs::remove_file(&relay_path);
    let listener = runtime.block_on(async { UnixListener::bind(relay_path).unwrap() });
    runtime.spawn(async move {
        let mut connections = JoinSet::new();
        while let Ok((mut client, _)) = listener.accept().await {
            let mut server = UnixStream::connect(&arbiter_path).await.unwrap();
            connections.spawn(async move {
                let ((mut requests, mut to_client), (mut responses, mut to_server)) =
                    (client.split(), server.split());
                tokio::select! {
                    _ = tokio::io::copy(&mut responses, &mut to_client) => {}
                    _ = relay_requests(&mut requests, &mut to_server) => {}
                }
            });
        }
    });
    runtime
}

/// Restarts the agent of host-3, which then reaches the arbiter until the returned runtime is dropped.
fn restart_behind_relay(cluster: &TestCluster) -> (ChildAgent<'_>, Runtime) {
    let runtime = start_relay(cluster);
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

#[test]
fn an_agent_without_the_arbiter_exits_once_its_members_are_replaced() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 2s --drain-timeout 1s");
    let (mut agent, relay) = restart_behind_relay(&cluster);
    cluster.start_match("one", "--primary-host host-3 --backup-host host-2");
    cluster.start_match("two", "--primary-host host-2 --backup-host host-3");
    drop(relay);
    agent.send_signal(Signal::TERM);
    for name in ["one", "two"] {
        cluster.wait_until_moved(name, "host-3");
    }
    agent.wait_for_log("replica removed");
    agent.wait_for_exit();
    for name in ["one", "two"] {
        assert_eq!(cluster.read_json(&format!("match stop {name}"))["exit_status"]["exited"], 7);
    }
}

#[test]
fn an_agent_without_the_arbiter_exits_once_its_matches_have_ended() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 2s --drain-timeout 1s");
    let (mut agent, relay) = restart_behind_relay(&cluster);
    cluster.start_match("one", "--primary-host host-3 --backup-host host-2");
    cluster.start_match("two", "--primary-host host-2 --backup-host host-3");
    // No host is left to which the members could move.
    cluster.run_command("host drain host-1");
    drop(relay);
    for name in ["one", "two"] {
        assert_eq!(cluster.read_json(&format!("match stop {name}"))["exit_status"]["exited"], 7);
    }
    agent.send_signal(Signal::TERM);
    agent.wait_for_exit();
    for name in ["one", "two"] {
        assert!(cluster.run_command(&format!("match logs {name}")).ends_with("end\n"));
    }
}

#[test]
fn a_stopping_agent_without_the_arbiter_keeps_the_final_results_of_its_backup() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 2s --drain-timeout 1s");
    let (mut agent, relay) = restart_behind_relay(&cluster);
    cluster.start_match("one", "--primary-host host-2 --backup-host host-3");
    // No host is left to which the backup could move.
    cluster.run_command("host drain host-1");
    drop(relay);
    cluster.run_command("match stop one");
    assert!(cluster.run_command("match logs one").ends_with("end\n"));
    cluster.signal_host("host-2", Signal::KILL);
    agent.send_signal(Signal::TERM);
    agent.wait_for_exit();
    // Only host-3 has the results afterwards.
    for host in ["host-1", "host-2"] {
        let _ = kill_process_group(cluster.read_agent_pid(host), Signal::KILL);
        fs::remove_dir_all(cluster.get_path(format!("cluster/hosts/{host}"))).unwrap();
    }
    cluster.restart_dead_agents();
    assert!(cluster.run_command("match logs one").ends_with("end\n"));
    crate::results::assert_final_files(&cluster);
}

#[test]
fn refuses_a_migration_to_a_host_without_the_arbiter() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 2s");
    let (_agent, relay) = restart_behind_relay(&cluster);
    cluster.start_match("one", "--copies 2 --primary-host host-1 --backup-host host-3");
    drop(relay);
    // The move shows that host-1 has detected the isolation.
    wait_until(|| cluster.get_match("one")["backup"] == "host-2", TIMEOUT);
    wait_until(|| cluster.get_match("one")["state"] == "protected", TIMEOUT);
    let output =
        cluster.create_command("match migrate one --from host-1 --to host-3").output().unwrap();
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(error.contains("host host-3 cannot reach arbiter shard 0"), "{output:?}");
}

/// Runs `match start` with `options`, then `inject_fault`, and returns the error of the command.
fn read_start_error(cluster: &TestCluster, options: &str, inject_fault: impl FnOnce()) -> String {
    let arguments = format!("match start --name one --udp 7000 {options} -- ./counter handling");
    let mut start = cluster.create_command(&arguments).stderr(Stdio::piped()).spawn().unwrap();
    inject_fault();
    wait_until(|| start.try_wait().unwrap().is_some(), 2 * TIMEOUT);
    String::from_utf8(start.wait_with_output().unwrap().stderr).unwrap()
}

#[test]
fn a_start_whose_claim_gets_no_answer_reports_an_unknown_outcome() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 2s");
    let _agent_and_relay = restart_behind_relay(&cluster);
    let options = format!("--primary-host host-3 --label key={BLOCKED_TEXT}");
    let error = read_start_error(&cluster, &options, || ());
    assert!(error.contains("the outcome is unknown; the match may still start"), "{error}");
}

#[test]
fn a_start_returns_if_its_match_loses_the_backup_and_cannot_be_repaired() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    // A retry through another agent has a timeout of its own.
    let mut config = load_admin_config(&cluster);
    config.endpoints.truncate(1);
    config.save_file(&cluster.get_path("cluster/admin.toml")).unwrap();
    let options = "--primary-host host-1 --connect localhost:1 --env LISTEN_DELAY_SECONDS=100";
    let error = read_start_error(&cluster, options, || {
        wait_until(|| !cluster.list_items("match list").is_empty(), TIMEOUT);
        cluster.signal_host("host-2", Signal::KILL);
    });
    assert!(error.contains("is still recovering"), "{error}");
}

#[tokio::test]
async fn a_start_through_an_agent_that_hears_no_other_goes_to_the_next_agent() {
    if !enter_network_namespace() {
        return;
    }
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 1s");
    let client = ApiClient::new(&load_admin_config(&cluster)).unwrap();
    let host = client.list_hosts().await.unwrap().pop().unwrap();
    let port = host.peer_address.port();
    expect_success(Command::new("nft").arg(format!(
        "add table ip partition; add chain ip partition input {{ type filter hook input priority 0; }}; \
         add rule ip partition input udp dport {port} drop; add rule ip partition input udp sport {port} drop"
    )));
    let isolated_client = client.select_agent(host.api_address);
    let is_isolated = async || {
        isolated_client.list_hosts().await.unwrap()[..2]
            .iter()
            .all(|it| it.state == HostState::Down)
    };
    wait_until_async(is_isolated, TIMEOUT).await;
    let request = StartMatchRequest {
        name: "one".into(),
        program: cluster.get_path("counter").to_str().unwrap().into(),
        arguments: vec!["handling".into()],
        udp_ports: vec![7000],
        ..StartMatchRequest::default()
    };
    client.prefer_agent(host.api_address).start_match(&request).await.unwrap();
}

#[tokio::test]
async fn an_agent_that_hears_another_but_no_member_lets_the_client_retry_a_signal() {
    let cluster = TestCluster::start_cluster("--hosts 4 --failure-timeout 2s");
    cluster.start_match("one", "--copies 2 --primary-host host-1 --backup-host host-2");
    let arbiter = cluster.connect_arbiter().await;
    // A stopped host with a liveness record looks like one in another partition.
    let hosts = ["host-1", "host-2"];
    hosts.iter().for_each(|host| cluster.signal_host(host, Signal::STOP));
    let renew_records = async {
        loop {
            for host in hosts {
                let record = arbiter.get_record::<HostLiveness>(host).await.unwrap().unwrap();
                arbiter.put_record(host, &record.value).await.unwrap();
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    let client = ApiClient::new(&load_admin_config(&cluster)).unwrap();
    let client = client.select_agent(client.list_hosts().await.unwrap()[3].api_address);
    let error = tokio::select! {
        result = client.signal_match("one", Signal::WINCH.as_raw() as u8, "key") => result.unwrap_err(),
        never = renew_records => never,
    };
    assert_eq!(error.get_code(), Some(ErrorCode::HostUnavailable), "{error}");
}

#[test]
fn other_keepers_continue_the_starts_of_an_agent_without_the_arbiter() {
    let cluster = TestCluster::start_cluster("--hosts 3 --gateways 0 --failure-timeout 2s");
    let (_agent, relay) = restart_behind_relay(&cluster);
    // Each agent is the first keeper of a third of the pools, and so begins most of their starts.
    for index in 0..12 {
        cluster.run_command(&format!(
            "pool create pool-{index} --warm 1 --copies 2 --memory 16MiB --udp 7000 --env LISTEN_DELAY_SECONDS=5 -- ./counter handling"
        ));
    }
    wait_until(
        || {
            cluster
                .list_items("pool list")
                .iter()
                .all(|it| it["starting_count"] != it["ready_count"])
        },
        TIMEOUT,
    );
    drop(relay);
    // Without the verdict on that agent, its starts are adopted only after 130 s.
    wait_until(
        || cluster.list_items("pool list").iter().all(|it| it["ready_count"] == 1),
        2 * TIMEOUT,
    );
}

#[test]
fn another_agent_announces_a_loss_while_the_one_with_the_lowest_id_lacks_the_arbiter() {
    let cluster = TestCluster::start_cluster("--hosts 4 --gateways 0 --failure-timeout 1s");
    let (agent, relay) = restart_behind_relay(&cluster);
    let mut agents = [ChildAgent::replace_agent(&cluster, "host-1"), agent];
    let read_agent_id = |host: &str| {
        let hosts = cluster.list_items("host list");
        get_text(&hosts.iter().find(|it| it["name"] == host).unwrap()["agent_id"]).to_owned()
    };
    // Each start chooses a random id. `cluster up` would write a configuration without the relay.
    while read_agent_id("host-3") > read_agent_id("host-1") {
        drop(agents);
        let config_paths = ["host-1", "host-3"].map(|it| format!("cluster/hosts/{it}/agent.toml"));
        agents = config_paths.map(|path| ChildAgent::spawn_agent(&cluster, &path));
        agents.iter().for_each(|agent| agent.wait_for_log("agent is ready"));
    }
    cluster.start_match("one", "--copies 2 --primary-host host-2 --backup-host host-4");
    let mut config = load_admin_config(&cluster);
    config.endpoints.truncate(1);
    config.save_file(&cluster.get_path("cluster/admin.toml")).unwrap();
    drop(relay);
    kill_hosts(&cluster, &["host-2", "host-4"]);
    wait_until(|| cluster.run_command("events").contains(r#""lost""#), 2 * TIMEOUT);
}
