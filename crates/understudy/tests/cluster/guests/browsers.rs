//! The JavaScript client in headless Chromium, through relays with TLS. It needs chromium, nftables, npm and openssl.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::ensure;
use rustix::process::Signal;
use serde_json::{Value, json};
use understudy_bench::testbed::Testbed;
use understudy_bench::wait::wait_until;
use understudy_guests::build::create_node_program;
use understudy_protocol::program::Port;
use understudy_testing::{Browser, enter_network_namespace, expect_success};

use super::proxied_match::{MATCH_NAME, PORT_NUMBER, ProxiedMatch, TIMEOUT};
use super::relays::{send_signal, start_relay};
use crate::harness::TestContext;

const WEBSOCKET_PORT: u16 = 7443;
const COUNTER_NAMES: [&str; 3] = ["tickCount", "textEchoCount", "datagramEchoCount"];

fn get_package_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../clients/javascript").canonicalize().unwrap()
}

fn run_npm(arguments: &[&str]) {
    expect_success(Command::new("npm").args(arguments).current_dir(get_package_directory()));
}

/// Makes the agents see each socket of a relay at one of 256 IP addresses, as if the relays had their own hosts.
async fn separate_relay_addresses(testbed: &Testbed) {
    let hosts = testbed.get_client().list_hosts().await.unwrap();
    let ports =
        Vec::from_iter(hosts.iter().map(|host| host.player_address.port().to_string())).join(", ");
    let ips =
        Vec::from_iter((0..256).map(|index| format!("{index} : 127.255.{index}.1"))).join(", ");
    expect_success(Command::new("nft").arg(format!(
        "add table ip relays; add chain ip relays output {{ type nat hook postrouting priority 100; }}; \
         add rule ip relays output udp dport {{ {ports} }} snat to jhash udp sport mod 256 map {{ {ips} }}"
    )));
}

/// Returns the report of the page once it meets `condition`. No report may have an error.
async fn wait_for_report(browser: &mut Browser, condition: impl Fn(&Value) -> bool) -> Value {
    let browser = std::cell::RefCell::new(browser);
    let check_report = async || {
        let report = browser.borrow_mut().evaluate_script("globalThis.report");
        assert!(report.is_null() || report["errors"] == json!([]), "{report:#}");
        ensure!(!report.is_null() && condition(&report), "{report:#}");
        Ok(report)
    };
    wait_until(check_report, TIMEOUT).await.unwrap()
}

/// Waits until each stream has advanced by about a second.
async fn wait_for_play(browser: &mut Browser) -> Value {
    let start = wait_for_report(browser, |_| true).await;
    let has_advanced = |report: &Value| {
        COUNTER_NAMES
            .iter()
            .all(|&name| report[name].as_u64() >= start[name].as_u64().map(|count| count + 40))
    };
    wait_for_report(browser, has_advanced).await
}

#[tokio::test]
async fn a_page_sees_no_gap_or_duplicate_when_its_relay_and_the_primary_die_at_once() {
    if !get_package_directory().join("node_modules/.package-lock.json").exists() {
        run_npm(&["ci"]);
    }
    if !enter_network_namespace() {
        return;
    }
    run_npm(&["test"]);
    run_npm(&["run", "bundle-tests"]);
    let bundle_directory = get_package_directory().join("build/bundles");
    let context = TestContext::acquire_context("browser");
    let mut program = create_node_program(&bundle_directory.join("server.cjs")).unwrap();
    program.arguments.push(PORT_NUMBER.to_string());
    program.ports = Port::list_ports(&[PORT_NUMBER], &[PORT_NUMBER]);
    let testbed = context.start_testbed(4).await;
    separate_relay_addresses(&testbed).await;
    let mut server = ProxiedMatch::start_with_options(context, testbed, &program, "").await;
    let directory = server.context.output_directory.clone();
    let arguments = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=relay \
                     -keyout key.pem -out certificate.pem";
    expect_success(
        Command::new("openssl").args(arguments.split_whitespace()).current_dir(&directory),
    );
    let mut relays = Vec::new();
    for ip in ["127.0.1.1", "127.0.1.2", "127.0.1.3"] {
        let arguments = format!(
            "--relay-group eu --serve-routes {ip} --websocket-port {WEBSOCKET_PORT} --threads 1 \
             --tls-certificate certificate.pem --tls-key key.pem"
        );
        relays
            .push((format!("wss://{ip}:{WEBSOCKET_PORT}"), start_relay(&server, &arguments).await));
    }

    let page_path = directory.join("page.html");
    let script_path = bundle_directory.join("page.js");
    std::fs::write(&page_path, format!("<script src='file://{}'></script>", script_path.display()))
        .unwrap();
    let browser = &mut Browser::open_page(&format!("file://{}", page_path.display()));
    wait_for_report(browser, |_| true).await;
    let token = server.run_command(&format!("match token {MATCH_NAME} --session-limit 2"));
    let urls = Vec::from_iter(relays.iter().map(|(url, _)| url));
    browser.evaluate_script(&format!(
        "startPlayers({}, {}, {PORT_NUMBER})",
        json!(token),
        json!(urls)
    ));

    // The first relay falls silent with the primary. The second is killed, and the third must be found.
    let report = wait_for_play(browser).await;
    let primary = server.testbed.wait_until_settled().await.unwrap().remove(0).primary;
    let find_relay =
        |report: &Value| &relays.iter().find(|(url, _)| report["relay"] == *url).unwrap().1;
    send_signal(find_relay(&report), Signal::STOP);
    server.testbed.stop_host(server.testbed.find_host(primary.as_deref()).unwrap()).unwrap();
    let later_report = wait_for_play(browser).await;
    assert!(later_report["epoch"].as_u64() > report["epoch"].as_u64(), "{later_report:#}");
    // Its longest gap between ticks is a measurement, which depends on the machine.
    std::fs::write(directory.join("report.json"), later_report.to_string()).unwrap();
    send_signal(find_relay(&later_report), Signal::KILL);
    wait_for_play(browser).await;

    browser.evaluate_script("closePlayers()");
    let expected = [
        "open game.1",
        "path /room?id=7",
        "binary true",
        "after the blob",
        "pong",
        "close 4000 done true",
        "disconnect left",
    ];
    let report = wait_for_report(browser, |report| {
        report["events"].as_array().unwrap().len() >= expected.len()
    })
    .await;
    let mut events: Vec<String> = serde_json::from_value(report["events"].clone()).unwrap();
    // The two players end independently.
    events[5..].sort_unstable();
    assert_eq!(events, expected);
}
