//! A delayed copy of a start request does not bring back a match that was stopped and removed.

use std::process::Stdio;
use std::time::Duration;

use rustix::process::Signal;
use understudy_operator::api::{ErrorCode, NameGeneration, StartMatchRequest};
use understudy_operator::client::transport::{ApiRequest, Transport, decode_body, read_body};
use understudy_protocol::ids::Epoch;
use understudy_protocol::records::{MatchEnd, MatchOutcome, MatchRecord, MatchStatus};
use understudy_protocol::time::WallTime;
use understudy_testing::{assert_success, wait_until, wait_until_async};

use crate::api::load_admin_config;
use crate::support::{TIMEOUT, TestCluster};

fn create_start_body(cluster: &TestCluster) -> StartMatchRequest {
    StartMatchRequest {
        name: "one".into(),
        program: cluster.get_path("counter").to_str().unwrap().into(),
        arguments: vec!["handling".into()],
        udp_ports: vec![7000],
        primary_host: Some("host-1".into()),
        ..StartMatchRequest::default()
    }
}

fn stop_and_remove_match(cluster: &TestCluster) {
    cluster.run_command("match stop one");
    cluster.run_command("match remove one");
}

#[test]
fn a_host_that_pauses_during_a_start_does_not_recreate_the_removed_match() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    let arguments =
        "match start --name one --udp 7000 --env LISTEN_DELAY_SECONDS=1 -- ./counter handling";
    let start = cluster.create_command(arguments).stdout(Stdio::null()).spawn().unwrap();
    let has_primary = |host: &&str| {
        let replicas = cluster.list_items(&format!("host replicas {host}"));
        replicas.iter().any(|replica| replica["role"] == "primary")
    };
    let find_primary = || ["host-1", "host-2", "host-3"].into_iter().find(has_primary);
    wait_until(|| find_primary().is_some(), TIMEOUT);
    let paused_host = find_primary().unwrap();
    cluster.signal_host(paused_host, Signal::STOP);
    assert_success(start.wait_with_output().unwrap());
    stop_and_remove_match(&cluster);

    cluster.signal_host(paused_host, Signal::CONT);
    wait_until(|| cluster.get_host_state(paused_host) == "up", TIMEOUT);
    let has_ended_start = || {
        assert_eq!(cluster.read_json("match list"), serde_json::json!([]));
        !has_primary(&paused_host)
    };
    wait_until(has_ended_start, TIMEOUT);
    assert!(has_ended_start());
    cluster.start_match("one", "");
}

#[test]
fn a_start_on_a_paused_host_says_that_the_match_may_still_start() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    cluster.signal_host("host-3", Signal::STOP);
    let arguments = "match start --name one --udp 7000 --primary-host host-3 -- ./counter handling";
    cluster.expect_failure(arguments, "the match may still start");
}

#[test]
fn starts_of_matches_that_drift_in_every_tick_return() {
    let cluster = TestCluster::start_cluster("--hosts 4 --failure-timeout 500ms");
    let mut starts: [_; 10] = std::array::from_fn(|index| {
        let options = "--udp 7000 --primary-host host-1 --env DRIFTS=1";
        let arguments = format!("match start --name match-{index} {options} -- ./counter handling");
        cluster.create_command(&arguments).stdout(Stdio::null()).spawn().unwrap()
    });
    wait_until(|| starts.iter_mut().all(|start| start.try_wait().unwrap().is_some()), TIMEOUT);
    assert!(starts.iter_mut().all(|start| start.wait().unwrap().success()));
}

#[tokio::test]
async fn a_request_from_before_a_removal_is_refused_by_every_agent() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    let config = load_admin_config(&cluster);
    let transport = Transport::new(&config.ca_certificate, &config.token).unwrap();
    let query = ApiRequest::new("GET".parse().unwrap(), "/v1/matches/one/generation");
    let response = transport.send_request(config.endpoints[0], &query).await.unwrap();
    let generation: NameGeneration =
        decode_body(read_body(response).await.unwrap().body()).unwrap();
    let request = ApiRequest::new("POST".parse().unwrap(), "/v1/matches")
        .set_query(&generation)
        .set_body(&create_start_body(&cluster));
    for address in &config.endpoints {
        transport.send_request(*address, &request).await.unwrap();
    }
    stop_and_remove_match(&cluster);
    for address in &config.endpoints {
        let error = transport.send_request(*address, &request).await.unwrap_err();
        assert_eq!(error.get_code(), Some(ErrorCode::Conflict), "{error}");
    }
    assert!(cluster.list_items("match list").is_empty());

    // A later match with equal arguments belongs to another request.
    let body = create_start_body(&cluster);
    let later_request = ApiRequest::new("POST".parse().unwrap(), "/v1/matches").set_body(&body);
    let start_later_match =
        async || transport.send_request(config.endpoints[0], &later_request).await.is_ok();
    wait_until_async(start_later_match, TIMEOUT).await;
    for address in &config.endpoints {
        let error = transport.send_request(*address, &request).await.unwrap_err();
        assert_eq!(error.get_code(), Some(ErrorCode::Conflict), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_without_a_generation_that_waits_in_a_paused_agent_recreates_no_match() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    let config = load_admin_config(&cluster);
    let transport = Transport::new(&config.ca_certificate, &config.token).unwrap();
    let hosts = cluster.list_items("host list");
    let host = hosts.iter().find(|host| host["name"] == "host-3").unwrap();
    let address = host["api_address"].as_str().unwrap().parse().unwrap();
    // The connection must exist before the pause.
    let probe = ApiRequest::new("GET".parse().unwrap(), "/v1/hosts");
    read_body(transport.send_request(address, &probe).await.unwrap()).await.unwrap();
    cluster.signal_host("host-3", Signal::STOP);
    let body = create_start_body(&cluster);
    let request = ApiRequest::new("POST".parse().unwrap(), "/v1/matches").set_body(&body);
    let start = tokio::spawn(async move { transport.send_request(address, &request).await });
    cluster.start_match("one", "");
    stop_and_remove_match(&cluster);
    cluster.signal_host("host-3", Signal::CONT);
    assert!(start.await.unwrap().is_err());
    assert!(cluster.list_items("match list").is_empty());
}

/// Stores the lost match `one`, as a host with a wall clock of 1970 would.
async fn record_early_loss(cluster: &TestCluster) {
    cluster.start_match("two", "");
    let arbiter = cluster.connect_arbiter().await;
    let mut record = arbiter.get_record::<MatchRecord>("two").await.unwrap().unwrap().value;
    record.descriptor.name = "one".into();
    record.descriptor.id.0 ^= 1;
    record.end = Some(MatchEnd::new(MatchOutcome::Lost, WallTime(0)));
    arbiter.put_record("one", &record).await.unwrap();
}

#[tokio::test]
async fn a_start_replaces_a_lost_match_whose_retention_has_passed() {
    let cluster = TestCluster::start_cluster("--hosts 2 --retention 1s");
    record_early_loss(&cluster).await;
    let config = load_admin_config(&cluster);
    let transport = Transport::new(&config.ca_certificate, &config.token).unwrap();
    let request = ApiRequest::new("GET".parse().unwrap(), "/v1/matches/one");
    for endpoint in config.endpoints {
        transport.send_request(endpoint, &request).await.unwrap();
    }
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.start_match("one", "");
}

#[tokio::test]
async fn a_difference_between_wall_clocks_does_not_shorten_the_retention() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    record_early_loss(&cluster).await;
    assert_eq!(cluster.list_items("match list").len(), 2);
    assert_eq!(cluster.get_match("one")["state"], "lost");
}

#[test]
fn a_start_whose_program_exits_after_it_listens_succeeds_or_leaves_no_record() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    for tick_count in 0..20 {
        let name = format!("brief-{tick_count}");
        let arguments = format!(
            "match start --name {name} --udp 7000 --env TICK_COUNT={tick_count} -- ./counter handling"
        );
        let output = cluster.create_command(&arguments).output().unwrap();
        let has_record = cluster.list_items("match list").iter().any(|it| it["name"] == name);
        assert_eq!(output.status.success(), has_record, "{output:?}");
    }
}

#[tokio::test]
async fn a_request_with_another_id_or_an_unknown_query_field_is_refused() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    let config = load_admin_config(&cluster);
    let transport = Transport::new(&config.ca_certificate, &config.token).unwrap();
    cluster.start_match("one", "");
    for (method, path, expected) in [
        ("GET", "/v1/matches/one?id=0", ErrorCode::NotFound),
        ("POST", "/v1/matches/one/tokens?id=0", ErrorCode::NotFound),
        ("POST", "/v1/matches/one/tokens?count=2", ErrorCode::InvalidRequest),
        ("POST", "/v1/matches/one/signal?id=0", ErrorCode::NotFound),
        ("GET", "/v1/matches/one/generation?id=0", ErrorCode::InvalidRequest),
        ("POST", "/v1/hosts/host-1/cordon?id=0", ErrorCode::InvalidRequest),
    ] {
        let mut request = ApiRequest::new(method.parse().unwrap(), path);
        if path.contains("/signal") {
            request = request.set_body(&serde_json::json!({"signal": 15}));
        }
        let error = transport.send_request(config.endpoints[0], &request).await.unwrap_err();
        assert_eq!(error.get_code(), Some(expected), "{path}: {error}");
    }
}

#[tokio::test]
async fn a_start_succeeds_if_its_match_has_listened_and_ended_before_the_status_says_so() {
    const SCRIPT: &str = "import signal, socket
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
print('waiting', flush=True)
signal.sigwait([signal.SIGUSR1])
socket.socket(type=socket.SOCK_DGRAM).bind(('', 7000))";
    let cluster = TestCluster::start_cluster("--hosts 3");
    let mut command = cluster.create_command(
        "match start --name one --udp 7000 --connect localhost:1 -- /usr/bin/python3 -c",
    );
    let start = command.arg(SCRIPT).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let read_output = || cluster.create_command("match logs one").output().unwrap().stdout;
    wait_until(|| read_output() == b"waiting\n", TIMEOUT);
    // The start then depends on the arbiter, and not on its own replica.
    cluster.run_command("match migrate one");
    // No primary replaces the status of a later epoch, so it lags for good.
    let arbiter = cluster.connect_arbiter().await;
    let freeze_status = async || {
        let Some(stored) = arbiter.get_record::<MatchStatus>("one").await.unwrap() else {
            return false;
        };
        let status = MatchStatus { epoch: Epoch(1_000), ..stored.value };
        let current = arbiter.compare_and_swap("one", stored.revision, &status).await.unwrap();
        current.is_some_and(|current| current.value == status)
    };
    wait_until_async(freeze_status, TIMEOUT).await;
    cluster.run_command("match signal one 10");
    assert_success(start.wait_with_output().unwrap());
}
