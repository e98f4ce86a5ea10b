//! Scoped tokens: what each allows, and that a revocation lasts.

use std::collections::BTreeSet;

use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;
use understudy_operator::api::{ErrorCode, FORWARDED_HEADER};
use understudy_operator::{AdminConfig, ApiClient};
use understudy_testing::{expect_success, wait_until, wait_until_async};

use crate::api::create_curl_command;
use crate::arbiter_data_loss::start_hosts;
use crate::pools::wait_for_pool;
use crate::results::kill_hosts;
use crate::support::{TIMEOUT, TestCluster, get_text};

/// Creates the token `name`, and the file `NAME.toml` with it.
pub fn create_token(cluster: &TestCluster, name: &str, scope: &str) -> AdminConfig {
    cluster.run_command(&format!("token create {name} --scope {scope} --output {name}.toml"));
    AdminConfig::load_file(cluster.get_path(format!("{name}.toml"))).unwrap()
}

fn is_forbidden(cluster: &TestCluster, request: &str, token: &str, options: &[&str]) -> bool {
    let mut output = String::new();
    let is_checked = || {
        output = expect_success(create_curl_command(cluster, request, token).args(options));
        !output.contains("the token cannot be checked")
    };
    wait_until(is_checked, TIMEOUT);
    assert!(!output.ends_with("401"), "{request}: {output}");
    output.ends_with("403")
}

#[test]
fn each_scope_allows_only_its_operations() {
    let cluster = TestCluster::start_cluster("--hosts 2 --gateways 0 --failure-timeout 1s");
    let [reader, matchmaker, relay] = ["read-only", "matchmaker", "relay"]
        .map(|scope| create_token(&cluster, scope, scope).token);
    let output = expect_success(&mut create_curl_command(&cluster, "GET /openapi.json", ""));
    let document: Value = serde_json::from_str(output.rsplit_once('\n').unwrap().0).unwrap();
    let mut requests = Vec::from(
        [
            "POST /v1/token-table/refresh",
            "POST /v1/matches/x/refresh",
            "POST /v1/matches/x/results",
        ]
        .map(String::from),
    );
    for (path, operations) in document["paths"].as_object().unwrap() {
        let methods = operations.as_object().unwrap().keys().filter(|_| path.starts_with("/v1/"));
        requests.extend(
            methods.map(|it| format!("{} {}", it.to_uppercase(), path.replace("{name}", "x"))),
        );
    }
    let listings = "GET /v1/matches,GET /v1/matches/x,GET /v1/pools,GET /v1/pools/x,GET /v1/events,\
                    GET /v1/relay-groups/x/routes";
    for (token, expected) in [
        (
            &reader,
            format!(
                "{listings},GET /v1/matches/x/logs,GET /v1/overview,GET /v1/hosts,GET /v1/hosts/x/replicas"
            ),
        ),
        (
            &matchmaker,
            format!(
                "{listings},POST /v1/pools/x/allocations,POST /v1/matches/x/tokens,POST /v1/matches/x/stop,\
                 POST /v1/matches/x/routes"
            ),
        ),
        (
            &relay,
            "POST /v1/matches/x/tokens,GET /v1/relay-groups/x/key,GET /v1/relay-groups/x/table,\
             POST /v1/relay-groups/x/table"
                .into(),
        ),
    ] {
        let allowed =
            requests.iter().filter(|request| !is_forbidden(&cluster, request, token, &[]));
        assert_eq!(BTreeSet::from_iter(allowed.map(String::as_str)), expected.split(',').collect());
    }
    let header = format!("{FORWARDED_HEADER}: 1");
    assert!(is_forbidden(&cluster, "POST /v1/matches/x/stop", &matchmaker, &["--header", &header]));

    cluster.start_match("plain", "");
    cluster
        .run_command("pool create duel --warm 1 --udp 7000 --env KEY=secret -- ./counter handling");
    wait_for_pool(&cluster, |pool| pool["ready_count"] == 1);
    assert!(cluster.run_command("pool list --json").contains("secret"));
    for request in ["GET /v1/pools", "GET /v1/pools/duel", "GET /v1/overview"] {
        let output = expect_success(&mut create_curl_command(&cluster, request, &reader));
        assert!(output.contains("ready_count") && !output.contains("secret"), "{output}");
    }
    let allocation = cluster.read_json("match --config matchmaker.toml allocate --pool duel");
    cluster.run_command(&format!(
        "match --config matchmaker.toml stop {}",
        get_text(&allocation["name"])
    ));
    cluster.run_command("pool update duel --udp 7000 -- ./counter failing");
    let list_pools =
        |scope| cluster.run_command(&format!("pool --config {scope}.toml list --json"));
    wait_until(|| list_pools("read-only").contains("the map is missing"), TIMEOUT);
    assert!(!list_pools("matchmaker").contains("the map is missing"));
    for (arguments, expected_text) in [
        ("match --config matchmaker.toml stop plain", "only the matches of pools"),
        (
            "match --config matchmaker.toml start --name a --udp 1 -- ./counter",
            "a matchmaker token does not allow",
        ),
        ("token create relay --scope relay", "token relay exists"),
        ("token create other --scope relay --output cluster/admin.toml", "admin.toml exists"),
        ("token create other --scope relay --lifetime 20years", "expected 1 to"),
        ("token revoke other", "does not exist"),
    ] {
        cluster.expect_failure(arguments, expected_text);
    }
}

/// Waits until each agent gives a definite answer to the token of `config`, and asserts that it is `expected`.
async fn assert_validity(config: &AdminConfig, expected: bool) {
    let client = ApiClient::new(config).unwrap();
    for agent in config.endpoints.iter().map(|address| client.select_agent(*address)) {
        let has_answered = async || match agent.list_hosts().await {
            Err(error) if error.is_transient() => false,
            result => {
                let code = result.err().and_then(|error| error.get_code());
                assert_eq!(code, (!expected).then_some(ErrorCode::Unauthorized));
                true
            }
        };
        wait_until_async(has_answered, TIMEOUT).await;
    }
}

#[tokio::test]
async fn a_revocation_outlasts_a_pause_a_rollback_of_the_arbiter_and_a_restart_of_all_agents() {
    let ((mut etcd, cluster), backup) = (start_hosts(3).await, TempDir::new().unwrap());
    let [revoked, kept] = ["revoked", "kept"].map(|name| create_token(&cluster, name, "read-only"));
    etcd.back_up_data(backup.path()).await.unwrap();
    assert_validity(&revoked, true).await;
    cluster.signal_host("host-1", Signal::STOP);
    cluster.run_command("token revoke revoked");
    cluster.signal_host("host-1", Signal::CONT);
    assert_validity(&revoked, false).await;

    // No running agent remains to detect the rollback.
    kill_hosts(&cluster, &["host-1", "host-2", "host-3"]);
    etcd.replace_data(Some(backup.path())).await.unwrap();
    cluster.restart_dead_agents();
    let client = ApiClient::new(&crate::api::load_admin_config(&cluster)).unwrap();
    let is_listed = async || {
        client.list_tokens().await.is_ok_and(|tokens| tokens.get(1).is_some_and(|it| it.is_revoked))
    };
    wait_until_async(is_listed, TIMEOUT).await;
    assert_validity(&kept, true).await;

    etcd.replace_data(None).await.unwrap();
    wait_until_async(is_listed, TIMEOUT).await;
    assert_validity(&revoked, false).await;
    assert_validity(&kept, true).await;
}
