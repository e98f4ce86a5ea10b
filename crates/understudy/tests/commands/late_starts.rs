//! A delayed copy of a start request does not bring back a match that was stopped and removed.

use std::process::Stdio;

use rustix::process::Signal;
use understudy_operator::api::{ErrorCode, NameGeneration, StartMatchRequest};
use understudy_operator::client::transport::{ApiRequest, Transport, decode_body, read_body};
use understudy_testing::{assert_success, wait_until};

use crate::api::load_admin_config;
use crate::support::{TIMEOUT, TestCluster};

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
        .set_body(&StartMatchRequest {
            name: "one".into(),
            program: cluster.get_path("counter").to_str().unwrap().into(),
            arguments: vec!["handling".into()],
            udp_ports: vec![7000],
            primary_host: Some("host-1".into()),
            ..StartMatchRequest::default()
        });
    for address in &config.endpoints {
        transport.send_request(*address, &request).await.unwrap();
    }
    stop_and_remove_match(&cluster);
    for address in &config.endpoints {
        let error = transport.send_request(*address, &request).await.unwrap_err();
        assert_eq!(error.get_code(), Some(ErrorCode::Conflict), "{error}");
    }
    assert!(cluster.list_items("match list").is_empty());
}
