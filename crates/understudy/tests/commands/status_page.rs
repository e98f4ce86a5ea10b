//! The status page, as an operator uses it in Chromium.

use futures_util::{StreamExt, stream};
use rustix::process::Signal;
use serde_json::json;
use understudy_local_etcd::{LocalEtcd, LocalEtcdOptions};
use understudy_protocol::ids::{AgentId, MatchId};
use understudy_protocol::records::{
    HostLiveness, HostRecord, MatchRecord, MatchStatus, ReconfigurationCause,
};
use understudy_testing::{Browser, wait_until};

use crate::api::load_admin_config;
use crate::support::{TIMEOUT, TestCluster, get_text};

async fn start_cluster_on_etcd(options: &str) -> (TestCluster, LocalEtcd) {
    let etcd_options = LocalEtcdOptions { member_count: 1, ..LocalEtcdOptions::default() };
    let etcd = LocalEtcd::start_cluster(etcd_options).await.unwrap();
    (TestCluster::start_cluster(&format!("{options} --etcd {}", etcd.get_endpoints()[0])), etcd)
}

/// Opens the page of `host-1`.
fn open_page(cluster: &TestCluster, fragment: &str) -> Browser {
    let address = get_text(&cluster.list_items("host list")[0]["api_address"]).to_owned();
    Browser::open_page(&format!("https://{address}/{fragment}"))
}

fn submit_token(browser: &mut Browser, token: &str) {
    browser.wait_for_text("#login", "Operator token");
    browser.evaluate_script("document.querySelector('#login input').focus()");
    browser.call_method("Input.insertText", json!({"text": token}));
    browser.evaluate_script("document.querySelector('#login button').click()");
}

#[test]
fn asks_again_for_a_wrong_token_and_reports_a_silent_agent() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    let token = load_admin_config(&cluster).token;
    let mut browser = open_page(&cluster, "#token=wrong");
    browser.wait_for_text("#error", "missing or wrong");
    drop(browser);

    let mut browser = open_page(&cluster, "");
    submit_token(&mut browser, &format!("\u{201c}{token}\u{201d}"));
    browser.wait_for_text("#error", "missing or wrong");
    assert_eq!(browser.read_text("main"), "");
    submit_token(&mut browser, &token);
    browser.wait_for_text("#racks tbody tr", "host-2 up");
    assert_eq!(browser.read_text("#notice, #login"), "");

    // The notice must not wait for the request for the overview to fail.
    browser.evaluate_script(
        "{ const send = fetch; fetch = (url, options) => send(url,
            url === 'v1/overview' ? { ...options, signal: null } : options) }",
    );
    cluster.signal_host("host-1", Signal::STOP);
    let notice = browser.wait_for_text("#notice", "The agent of host-1 does not answer.");
    assert!(notice.contains("s old") && notice.contains("host-2"), "{notice}");
    cluster.signal_host("host-1", Signal::CONT);
    wait_until(|| browser.read_text("#notice").is_empty(), TIMEOUT);
}

#[tokio::test]
async fn names_a_paused_host_after_many_migrations_and_keeps_the_selection() {
    let (cluster, _etcd) = start_cluster_on_etcd("--hosts 4").await;
    cluster.start_match("final", "--primary-host host-3");
    cluster.signal_host("host-3", Signal::STOP);
    cluster.wait_until_moved("final", "host-3");
    cluster.signal_host("host-3", Signal::CONT);
    let mut browser = open_page(&cluster, &format!("#token={}", load_admin_config(&cluster).token));
    let failed_host_cells = "#failovers td[data-title='Failed host']";
    browser.wait_for_text(failed_host_cells, "host-3");
    let selector = json!(failed_host_cells);
    browser.evaluate_script(&format!(
        "getSelection().selectAllChildren([...document.querySelectorAll({selector})]
            .findLast((cell) => cell.innerText === 'host-3'))"
    ));

    // The failure leaves the latest reports of its match, which then leaves the latest migrations.
    (0..3).for_each(|_| drop(cluster.run_command("match migrate final")));
    for index in 0..18 {
        cluster.start_match(&format!("moved-{index}"), "");
        (0..3).for_each(|_| drop(cluster.run_command(&format!("match migrate moved-{index}"))));
    }
    cluster.run_command("match stop moved-0");
    browser.wait_for_text("#ended-matches tbody tr", "exited with code 7");
    let has_only_later_migrations = || {
        let rows = browser.read_text("#migrations tbody tr");
        rows.lines().count() == 50 && !rows.contains("final")
    };
    wait_until(has_only_later_migrations, TIMEOUT);
    assert!(browser.read_text(failed_host_cells).contains("host-3"));
    assert!(browser.read_text("#failed-hosts tbody tr").contains("host-3"));
    assert_eq!(browser.evaluate_script("getSelection().toString()"), "host-3");
    let details = cluster.run_command("match show final");
    let is_failure_row = |line: &str| line.contains("primary_lost") && line.contains("host-3");
    assert!(details.lines().any(is_failure_row), "{details}");
}

#[test]
fn names_a_recovering_and_a_lost_match_with_their_hosts() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    cluster.start_match("final", "--copies 2 --primary-host host-2 --backup-host host-3");
    let mut browser = open_page(&cluster, &format!("#token={}", load_admin_config(&cluster).token));
    for host in ["host-2", "host-3"] {
        cluster.signal_host(host, Signal::STOP);
    }
    let reason =
        "host host-2 (primary) stopped responding, and host host-3 (backup) stopped responding";
    let recovering_row = browser.wait_for_text("#recovering-matches tbody tr", reason);
    let lost_row = browser.wait_for_text("#lost-matches tbody tr", reason);
    assert!(recovering_row.starts_with("final ") && lost_row.starts_with("final "), "{lost_row}");
    assert!(lost_row.ends_with("host-2, host-3"), "{lost_row}");
    assert!(browser.read_text("#unavailable-hosts").contains("down host-3"));
    assert!(cluster.run_command("match show final").contains(reason));

    // The time is that of the failure, not that of the expiry of the liveness records.
    let failed_at = humantime::parse_rfc3339(get_text(&cluster.get_match("final")["changed_at"]));
    assert!(failed_at.unwrap().elapsed().unwrap().as_secs() >= 5);

    for host in ["host-2", "host-3"] {
        cluster.signal_host(host, Signal::KILL);
    }
    cluster.restart_dead_agents();
    browser.wait_for_text("#lost-matches tbody tr", "host host-2 (primary) was restarted");
}

/// The hosts and the matches are records only. Of 20 racks, the first is down and the second has paused.
#[tokio::test]
async fn shows_a_rack_failure_among_400_hosts_on_a_phone() {
    const HOST_COUNT: u64 = 400;
    const MATCH_COUNT: u64 = 4_000;
    let (cluster, _etcd) = start_cluster_on_etcd("--hosts 2").await;
    cluster.start_match("real", "");
    wait_until(|| cluster.get_match("real")["history"] != json!([]), TIMEOUT);
    let arbiter = cluster.connect_arbiter().await;
    let real_host = arbiter.get_record::<HostRecord>("host-2").await.unwrap().unwrap().value;
    let record = arbiter.get_record::<MatchRecord>("real").await.unwrap().unwrap().value;
    let status = arbiter.get_record::<MatchStatus>("real").await.unwrap().unwrap().value;
    let create_host = |index: u64| {
        let mut host = HostRecord { compatibility_class: "other".into(), ..real_host.clone() };
        let (identity, index) = (&mut host.identity, index % HOST_COUNT);
        (identity.agent, identity.name) = (AgentId(index), format!("node-{index}.eu-west.example"));
        identity.rack = format!("row-{}", index / 20 % 10);
        identity.zone = Some(format!("zone-{}", index / 200));
        host
    };
    let store_host = async |index| {
        let host = create_host(index);
        let liveness = HostLiveness { agent: host.identity.agent, load: Default::default() };
        if index >= 20 {
            arbiter.put_record(&host.identity.name, &liveness).await.unwrap();
        }
        arbiter.put_record(&host.identity.name, &host).await.unwrap();
    };
    let store_match = async |index| {
        let (mut record, mut status) = (record.clone(), status.clone());
        let name = format!("ranked-capture-the-flag-{index}");
        (record.descriptor.id, status.id) = (MatchId(index), MatchId(index));
        record.descriptor.name.clone_from(&name);
        record.primary.host = create_host(index).identity;
        record.backup.host = create_host(index + 10).identity;
        if (20..40).contains(&(index % HOST_COUNT)) {
            status.history[0].cause = ReconfigurationCause::PrimaryLost;
            status.history[0].replaced_host = Some(create_host(index).identity.name);
        }
        arbiter.put_record(&name, &status).await.unwrap();
        arbiter.put_record(&name, &record).await.unwrap();
    };
    stream::iter(0..HOST_COUNT).for_each_concurrent(256, &store_host).await;
    stream::iter(0..MATCH_COUNT).for_each_concurrent(256, &store_match).await;

    let mut browser = open_page(&cluster, &format!("#token={}", load_admin_config(&cluster).token));
    browser.wait_for_text("#lost-matches h2", &format!("50 of {}", MATCH_COUNT / 40));
    let row_counts =
        ["racks", "unavailable-hosts", "recovering-matches", "failed-hosts", "failovers"]
            .map(|id| browser.read_text(&format!("#{id} tbody tr")).lines().count());
    assert_eq!(row_counts, [402, 1, 50, 20, 50]);
    assert_eq!(
        browser.read_text("#racks h3").lines().filter(|it| it.contains("/row-")).count(),
        20
    );
    let phone = json!({"width": 360, "height": 740, "deviceScaleFactor": 2, "mobile": true});
    browser.call_method("Emulation.setDeviceMetricsOverride", phone);
    let right_edge = browser.evaluate_script(
        "Math.max(...[...document.querySelectorAll('td')].map((it) => it.getBoundingClientRect().right))",
    );
    assert!(right_edge.as_f64().unwrap() <= 360.0, "a cell ends at {right_edge}");
}

#[test]
fn keeps_a_failed_host_after_a_later_failure_of_the_same_match() {
    let cluster = TestCluster::start_cluster("--hosts 5");
    cluster.start_match("final", "--primary-host host-2 --backup-host host-3");
    for host in ["host-2", "host-3"] {
        cluster.signal_host(host, Signal::STOP);
        cluster.wait_until_moved("final", host);
    }
    (0..3).for_each(|_| drop(cluster.run_command("match migrate final")));
    let mut browser = open_page(&cluster, &format!("#token={}", load_admin_config(&cluster).token));
    wait_until(|| browser.read_text("#migrations tbody tr").lines().count() >= 2, TIMEOUT);
    let rows = browser.read_text("#failed-hosts tbody tr");
    assert!(rows.contains("host-2") && rows.contains("host-3"), "{rows}");
}

#[test]
fn shows_a_match_that_has_not_listened_and_one_that_lacks_copies() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    let arguments = "match start --name early --udp 7000 --connect localhost:1 -- sleep 600";
    let mut start = cluster.create_command(arguments).spawn().unwrap();
    let mut browser = open_page(&cluster, &format!("#token={}", load_admin_config(&cluster).token));
    browser.wait_for_text("#counts .starting", "1");
    assert_eq!(browser.read_text("#counts .protected"), "");
    cluster.start_match("short", "--primary-host host-2");
    let row = browser
        .wait_for_text("#underreplicated-matches tbody tr", "2 of 4 copies: no further host");
    assert!(row.starts_with("short ") && row.ends_with("host-2, host-1"), "{row}");
    start.kill().unwrap();
    start.wait().unwrap();
}

#[test]
fn shows_pools_events_and_tokens_to_a_read_only_token_until_it_is_revoked() {
    let cluster = TestCluster::start_cluster("--hosts 2 --gateways 0 --failure-timeout 1s");
    let token = cluster.run_command("token create wall --scope read-only");
    cluster.run_command("pool create duel --warm 1 --udp 7000 -- ./counter handling");
    cluster.run_command("pool create broken --warm 1 --udp 7000 -- ./counter failing");
    let mut browser = open_page(&cluster, &format!("#token={}", token.trim()));
    browser.wait_for_text("#pools", "duel 1 of 1");
    browser.wait_for_text("#pools", "the map is missing");
    browser.wait_for_text("#events", "ready");
    browser.wait_for_text("#tokens", "wall read-only valid");
    cluster.run_command("token revoke wall");
    browser.wait_for_text("#error", "missing or wrong");
    assert_eq!(browser.read_text("main"), "");
}
