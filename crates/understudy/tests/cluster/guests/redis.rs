//! Debian's Redis survives host deaths under redis-benchmark, and applies each command once.

use std::cell::Cell;
use std::process::Stdio;

use tokio::process::Command;
use tokio::time::timeout;
use understudy_protocol::program::{Port, ProgramSpec, Transport};
use understudy_testing::{assert_success, enter_network_namespace};

use super::proxied_match::{FAILING_MEMBERS, PORT_NUMBER, ProxiedMatch, TIMEOUT};
use crate::harness::TestContext;

const BATCH_REQUEST_COUNT: u64 = 4000;

#[tokio::test]
async fn counters_are_exact_after_three_host_deaths() {
    if !enter_network_namespace() {
        return;
    }
    let arguments = ["--port", &PORT_NUMBER.to_string(), "--protected-mode", "no", "--save", ""];
    let program = ProgramSpec {
        ports: vec![Port { transport: Transport::Tcp, number: PORT_NUMBER }],
        ..ProgramSpec::new("/usr/bin/redis-server", arguments.map(String::from).into())
    };
    let mut server =
        ProxiedMatch::start_match(TestContext::acquire_context("redis"), &program).await;
    let mut client = server.connect_client().await;
    let mut benchmark = Command::new("redis-benchmark");
    benchmark.args([
        "-h",
        &server.address.ip().to_string(),
        "-p",
        &server.address.port().to_string(),
    ]);
    benchmark.args(["-q", "-c", "8", "-t", "incr,lpush", "-n", &BATCH_REQUEST_COUNT.to_string()]);
    benchmark.stdin(Stdio::null()).kill_on_drop(true);

    let (mut batch_count, mut increment_count) = (0, 0);
    for member in FAILING_MEMBERS {
        let is_repaired = Cell::new(false);
        let failure = async {
            server.fail_host(member).await;
            is_repaired.set(true);
        };
        let batches = async {
            while !is_repaired.get() {
                assert_success(timeout(TIMEOUT, benchmark.output()).await.unwrap().unwrap());
                batch_count += 1;
            }
        };
        let increments = async {
            while !is_repaired.get() {
                increment_count += 1;
                assert_eq!(client.fetch_reply("INCR own").await, format!(":{increment_count}"));
            }
        };
        tokio::join!(failure, batches, increments);
    }

    let expected = format!(":{}", batch_count * BATCH_REQUEST_COUNT);
    assert_eq!(client.fetch_reply("INCRBY counter:__rand_int__ 0").await, expected);
    assert_eq!(client.fetch_reply("LLEN mylist").await, expected);
    server.assert_no_drift().await;
}
