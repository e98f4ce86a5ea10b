//! A server whose output depends on the time that it computes.

use anyhow::ensure;
use understudy_bench::wait::wait_until;
use understudy_operator::api::MatchDetails;
use understudy_operator::{AdminConfig, ApiClient};
use understudy_protocol::overload::OverloadCause;

use super::proxied_match::{
    FAILING_MEMBERS, MATCH_NAME, Member, ProxiedMatch, TIMEOUT, build_tcp_server,
};
use crate::harness::TestContext;

async fn read_primary_metrics(server: &ProxiedMatch) -> anyhow::Result<String> {
    let primary = server.get_details().await.summary.primary;
    let host = &server.testbed.list_hosts()[server.testbed.find_host(primary.as_deref())?];
    let config = AdminConfig::load_file(server.testbed.get_admin_config_path())?;
    let client = ApiClient::new(&AdminConfig { endpoints: vec![host.api_address], ..config })?;
    Ok(client.read_metrics().await?)
}

#[tokio::test]
async fn measured_time_survives_a_failover_and_a_long_step_is_reported() {
    let context = TestContext::acquire_context("computation");
    let program = build_tcp_server(&context, "computing_server.c");
    let mut server = ProxiedMatch::start_match(context, &program).await;
    server.wait_for_console("plausible").await;
    server.fail_host(Member::Primary).await;

    server.send_user_signal();
    let has_long_step = |details: &MatchDetails| {
        details.overload.as_ref().is_some_and(|it| it.cause == OverloadCause::LongStep)
    };
    server.wait_for_details(has_long_step).await;
    let text = server.run_command(&format!("match show {MATCH_NAME}"));
    assert!(text.contains("thread 101 (saver)") && text.contains("tcp/9100"), "{text}");
    let check_metrics = async || {
        let metrics = read_primary_metrics(&server).await?;
        ensure!(metrics.contains("overloaded_primaries{cause=\"long_step\"} 1"), "{metrics}");
        Ok(())
    };
    wait_until(check_metrics, TIMEOUT).await.unwrap();
    server.assert_no_drift().await;

    server.run_command(&format!("match recording {MATCH_NAME} --output recording"));
    let console = server.run_command("replay recording");
    let plausible_count =
        console.lines().rev().take(60).filter(|it| it.starts_with("plausible")).count();
    assert!(plausible_count > 50, "{console}");
}

#[tokio::test]
async fn time_slices_of_a_racing_thread_survive_three_host_deaths_and_replay() {
    let context = TestContext::acquire_context("time_slices");
    let program = build_tcp_server(&context, "command_server.c");
    let mut server = ProxiedMatch::start_match(context, &program).await;
    let mut client = server.connect_client().await;
    let mut count: u64 = client.fetch_reply("background").await.parse().unwrap();
    for member in FAILING_MEMBERS {
        server.fail_host(member).await;
        let first_count = count;
        for _ in 0..100 {
            let next_count = client.fetch_reply("").await.parse().unwrap();
            assert!(next_count >= count, "the count fell from {count} to {next_count}");
            count = next_count;
        }
        assert!(count > first_count, "the background thread has stopped at {count}");
    }
    server.assert_no_drift().await;
    server.run_command(&format!("match recording {MATCH_NAME} --output recording"));
    server.run_command("replay recording");
}

#[tokio::test]
async fn a_recorded_match_replays_beyond_a_counting_spin_of_its_tick_thread() {
    let context = TestContext::acquire_context("recorded_spin");
    let program = build_tcp_server(&context, "command_server.c");
    let server = ProxiedMatch::start_match(context, &program).await;
    let count = server.connect_client().await.fetch_reply("native count").await;
    assert!(count.parse::<u64>().unwrap() > 0);
    server.assert_no_drift().await;
    server.run_command(&format!("match recording {MATCH_NAME} --output recording"));
    server.run_command("replay recording");
}
