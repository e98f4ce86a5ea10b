//! The HTTP API through `curl`, and the metrics through `promtool`.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use futures_util::{StreamExt, stream};
use serde_json::{Value, json};
use understudy_operator::api::{FORWARDED_HEADER, ListMatchesQuery, MatchState};
use understudy_operator::{AdminConfig, ApiClient};
use understudy_protocol::ids::AgentId;
use understudy_protocol::records::{HostLiveness, HostRecord, MatchRecord, MatchStatus};
use understudy_testing::{expect_success, wait_until};

use crate::support::{TIMEOUT, TestCluster, get_text};

pub fn load_admin_config(cluster: &TestCluster) -> AdminConfig {
    AdminConfig::load_file(cluster.get_path("cluster/admin.toml")).unwrap()
}

/// Sends `METHOD PATH` to the first host, and returns the status and the body.
fn send_request(cluster: &TestCluster, request: &str, token: &str, body: &str) -> (u16, String) {
    send_request_with_headers(cluster, request, token, body, &[])
}

pub fn create_curl_command(cluster: &TestCluster, request: &str, token: &str) -> Command {
    let (method, path) = request.split_once(' ').unwrap();
    let address = load_admin_config(cluster).endpoints[0];
    let mut command = Command::new("curl");
    command.args(["--silent", "--show-error", "--noproxy", "*", "--write-out", "\n%{http_code}"]);
    command.arg("--cacert").arg(cluster.get_path("cluster/authority/ca.pem"));
    command.args(["--request", method, "--header", &format!("Authorization: Bearer {token}")]);
    command.arg(format!("https://{address}{path}"));
    command
}

fn send_request_with_headers(
    cluster: &TestCluster,
    request: &str,
    token: &str,
    body: &str,
    headers: &[&str],
) -> (u16, String) {
    let mut command = create_curl_command(cluster, request, token);
    command.args(headers.iter().flat_map(|header| ["--header", header]));
    if !body.is_empty() {
        command.args(["--http1.1", "--data-raw", body]);
    }
    let output = expect_success(&mut command);
    let (body, status) = output.rsplit_once('\n').unwrap();
    (status.parse().unwrap(), body.to_owned())
}

fn fetch_json(cluster: &TestCluster, request: &str, body: &str) -> (u16, Value) {
    let (status, body) = send_request(cluster, request, &load_admin_config(cluster).token, body);
    (status, serde_json::from_str(&body).unwrap())
}

#[test]
fn a_command_without_a_body_rejects_any_field_in_one() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.start_match("one", "");
    cluster.run_command("match stop one");
    for request in [
        "DELETE /v1/matches/one",
        "DELETE /v1/hosts/host-2",
        "POST /v1/hosts/host-2/drain",
        "POST /v1/hosts/host-2/cordon",
        "POST /v1/hosts/host-2/uncordon",
    ] {
        let (status, error) = fetch_json(&cluster, request, r#"{"id":"0"}"#);
        assert_eq!((status, get_text(&error["code"])), (400, "invalid_request"), "{request}");
    }
    let token = load_admin_config(&cluster).token;
    assert_eq!(send_request(&cluster, "DELETE /v1/matches/one", &token, "{}").0, 204);
}

#[test]
fn delegate_chooses_the_primary_within_its_cell() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    cluster.run_command("host cordon host-1");
    let body = json!({
        "name": "one", "program": cluster.get_path("counter"), "arguments": ["handling"],
        "udp_ports": [7000],
    });
    let (token, header) = (load_admin_config(&cluster).token, format!("{FORWARDED_HEADER}: 1"));
    let forward_start = |request| {
        send_request_with_headers(&cluster, request, &token, &body.to_string(), &[&header])
    };
    assert!(forward_start("POST /v1/matches").1.contains("cordoned"));
    assert_eq!(forward_start("POST /v1/matches?is_delegated=true").0, 200);
    assert_ne!(cluster.get_match("one")["primary"], "host-1");
}

#[test]
fn every_documented_operation_exists_and_requires_its_token() {
    let cluster = TestCluster::start_cluster("--hosts 1");
    let (_, document) = fetch_json(&cluster, "GET /openapi.json", "");
    let mut operation_count = 0;
    for (path, operations) in document["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let request = format!("{} {}", method.to_uppercase(), path.replace("{name}", "host-1"));
            let expected_status = if operation["security"].is_null() { 401 } else { 200 };
            assert_eq!(
                send_request(&cluster, &request, "wrong", "").0,
                expected_status,
                "{request}"
            );
            assert_eq!(path.starts_with("/v1/"), expected_status == 401, "{request}");
            operation_count += 1;
        }
    }
    assert_eq!(operation_count, 40);
    let (status, error) = fetch_json(&cluster, "PUT /v1/matches", "");
    assert_eq!((status, &error["code"]), (405, &json!("invalid_request")));
    for reference in document.to_string().split("\"$ref\":\"#").skip(1) {
        let pointer = reference.split('"').next().unwrap();
        assert!(document.pointer(pointer).is_some(), "{pointer} is not defined");
    }
}

#[test]
fn starts_and_pages_matches_and_rejects_bad_requests() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    for name in ["a", "b", "c"] {
        let request = json!({
            "name": name, "udp_ports": [7000], "program": cluster.get_path("counter"),
            "arguments": ["handling"],
        });
        let (status, summary) = fetch_json(&cluster, "POST /v1/matches", &request.to_string());
        assert_eq!((status, &summary["state"]), (200, &json!("protected")), "{summary}");
    }
    let (_, page) = fetch_json(&cluster, "GET /v1/matches?limit=2", "");
    assert_eq!(
        (page["matches"].as_array().unwrap().len(), &page["next_start_after"]),
        (2, &json!("b"))
    );
    let token = load_admin_config(&cluster).token;
    let mut command = create_curl_command(&cluster, "GET /v1/matches?limit=2", &token);
    assert!(expect_success(command.arg("--include")).contains("understudy-next-start-after: b"));
    let (_, page) = fetch_json(&cluster, "GET /v1/matches?limit=2&start_after=b", "");
    assert_eq!(
        (&page["matches"][0]["name"], &page["next_start_after"]),
        (&json!("c"), &Value::Null)
    );
    assert_eq!(fetch_json(&cluster, "POST /v1/matches/a/stop", "").1["state"], "ended");

    for (request, body, expected_status, expected_text) in [
        ("POST /v1/matches", "{", 400, "invalid JSON body"),
        (
            "POST /v1/matches",
            r#"{"name":"d","program":"/x","udp":[1]}"#,
            400,
            "unknown field `udp`",
        ),
        ("POST /v1/matches", r#"{"name":"d","program":"x","udp_ports":[1]}"#, 400, "not absolute"),
        (
            "POST /v1/matches",
            r#"{"name":"b","program":"/x","udp_ports":[1]}"#,
            409,
            "name is taken",
        ),
        ("POST /v1/matches/b/signal", r#"{"signal":0}"#, 400, "expected 1 to 64"),
        ("POST /v1/matches/b/signal", r#"{"signal":19}"#, 400, "cannot be suspended"),
        ("POST /v1/matches/b/signal", r#"{"signal":15,"id":"0"}"#, 404, "does not exist"),
        ("GET /v1/matches?limit=0", "", 400, "limit is 0"),
        ("GET /v1/matches?state=paused", "", 400, "unknown variant `paused`"),
        ("GET /v1/matches/a%2Fb", "", 400, "invalid name"),
        ("GET /v2/matches", "", 404, "no route"),
    ] {
        let (status, error) = fetch_json(&cluster, request, body);
        assert_eq!(status, expected_status, "{request}: {error}");
        assert!(get_text(&error["message"]).contains(expected_text), "{request}: {error}");
    }
}

#[tokio::test]
async fn joins_records_and_statuses_across_batches_and_pages() {
    const COPY_COUNT: usize = 20_000;
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 60s");
    // Only its status names the spare.
    cluster.start_match("real", "--spare pages");
    let arbiter = cluster.connect_arbiter().await;
    wait_until(|| cluster.get_match("real")["spare"].is_string(), TIMEOUT);
    let record = arbiter.get_record::<MatchRecord>("real").await.unwrap().unwrap().value;
    let status = arbiter.get_record::<MatchStatus>("real").await.unwrap().unwrap().value;
    let format_name = |index: usize| format!("copy-{index:05}");
    let has_record = |index: &usize| !index.is_multiple_of(7);
    let has_status = |index: usize| !index.is_multiple_of(11);
    let is_lost = |index: usize| index == 12_345;
    let write_copy = async |index| {
        let (name, mut record) = (format_name(index), record.clone());
        record.descriptor.name.clone_from(&name);
        if is_lost(index) {
            [record.primary.host.agent, record.backup.host.agent] = [AgentId(0); 2];
        }
        if has_record(&index) {
            arbiter.put_record(&name, &record).await.unwrap();
        }
        if has_status(index) {
            arbiter.put_record(&name, &status).await.unwrap();
        }
    };
    stream::iter(0..COPY_COUNT).for_each_concurrent(256, &write_copy).await;

    let describe_copy = |index| match is_lost(index) {
        true => (format_name(index), MatchState::Lost, false, true),
        false => (format_name(index), MatchState::Protected, has_status(index), false),
    };
    let mut expected: Vec<_> = (0..COPY_COUNT).filter(has_record).map(describe_copy).collect();
    expected.push(("real".into(), MatchState::Protected, true, false));
    let client = ApiClient::new(&load_admin_config(&cluster)).unwrap();
    for limit in [None, Some(9_000), Some(1_000)] {
        let matches = client.find_matches(ListMatchesQuery { limit, ..Default::default() }).await;
        let actual = (matches.unwrap().into_iter())
            .map(|it| (it.name, it.state, it.spare.is_some(), it.ended_at.is_some()));
        assert!(actual.eq(expected.iter().cloned()), "limit {limit:?}");
    }
    let (_, single_page) = fetch_json(&cluster, "GET /v1/matches", "");
    let (token, header) = (load_admin_config(&cluster).token, "Accept: application/x-ndjson");
    let (_, body) = send_request_with_headers(&cluster, "GET /v1/matches", &token, "", &[header]);
    let pages: Vec<Value> = body.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(pages.len() > 1 && pages[pages.len() - 1]["next_start_after"].is_null());
    let streamed_matches = pages.iter().flat_map(|page| page["matches"].as_array().unwrap());
    assert!(streamed_matches.eq(single_page["matches"].as_array().unwrap()));
    let (_, overview) = fetch_json(&cluster, "GET /v1/overview", "");
    assert_eq!(overview["match_counts"], json!({"protected": expected.len() - 1, "lost": 1}));
}

#[tokio::test]
async fn match_on_a_host_that_registers_during_a_scan_is_not_lost() {
    // More than a scan reads while it waits for its first table of hosts.
    const COPY_COUNT: usize = 34_000;
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 60s");
    cluster.start_match("real", "");
    let arbiter = cluster.connect_arbiter().await;
    let mut record = arbiter.get_record::<MatchRecord>("real").await.unwrap().unwrap().value;
    let names = (0..COPY_COUNT).map(|index| format!("copy-{index}")).chain(["moved".into()]);
    record.descriptor.name = "moved".into();
    let write_copy = async |name: String| arbiter.put_record(&name, &record).await.unwrap();
    stream::iter(names).for_each_concurrent(256, &write_copy).await;
    let probe_listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut host = arbiter.get_record::<HostRecord>("host-2").await.unwrap().unwrap().value;
    host.api_address = probe_listener.local_addr().unwrap();
    host.compatibility_class = "other-class".into();
    (host.identity.name, host.identity.agent) = ("probed".into(), AgentId(1));
    arbiter.put_record("probed", &host).await.unwrap();

    let scan = tokio::task::spawn_blocking(move || {
        (fetch_json(&cluster, "GET /v1/overview", "").1, cluster)
    });
    let probe = probe_listener.accept().await.unwrap();
    (host.identity.name, host.identity.agent) = ("new".into(), AgentId(2));
    let liveness = HostLiveness { agent: host.identity.agent, load: Default::default() };
    arbiter.put_record("new", &liveness).await.unwrap();
    arbiter.put_record("new", &host).await.unwrap();
    (record.primary.host, record.backup.host) = (host.identity.clone(), host.identity);
    arbiter.put_record("moved", &record).await.unwrap();
    drop(probe);
    let (overview, _cluster) = scan.await.unwrap();
    assert_eq!(overview["match_counts"], json!({"protected": COPY_COUNT + 2}));
}

#[test]
fn metrics_and_alert_rules_pass_promtool() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 10s");
    cluster.start_match("secret-name", "--primary-host host-1");
    crate::losses::wait_for_metric(
        &cluster,
        "understudy_reconfigurations_total{cause=\"start\"} 1",
    );
    let (_, metrics) = send_request(&cluster, "GET /metrics", "", "");
    for line in [
        "understudy_replicas{role=\"primary\"} 1",
        "understudy_unprotected_replicas 0",
        "understudy_arbiter_reachable 1",
    ] {
        assert!(metrics.lines().any(|it| it == line), "expected {line} in {metrics}");
    }
    assert!(!metrics.contains("secret-name"));

    // promtool lints the Prometheus text format, in which a counter is declared with its suffix.
    let mut text = metrics.clone();
    for line in metrics.lines() {
        if let Some(name) = line.strip_prefix("# TYPE ").and_then(|it| it.strip_suffix(" counter"))
        {
            text = text.replace(&format!(" {name} "), &format!(" {name}_total "));
        }
    }
    fs::write(cluster.get_path("metrics"), text).unwrap();
    let input = File::open(cluster.get_path("metrics")).unwrap();
    expect_success(Command::new("promtool").args(["check", "metrics"]).stdin(input));

    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../packaging/prometheus");
    for arguments in [["check", "rules", "alerts.yml"], ["test", "rules", "alerts_test.yml"]] {
        expect_success(Command::new("promtool").args(arguments).current_dir(&directory));
    }
    let rules = fs::read_to_string(directory.join("alerts.yml")).unwrap();
    let words = rules.split(|character: char| !character.is_ascii_lowercase() && character != '_');
    for name in words.filter(|word| word.starts_with("understudy_")) {
        assert!(metrics.lines().any(|line| line.starts_with(name)), "no metric is named {name}");
    }
}
