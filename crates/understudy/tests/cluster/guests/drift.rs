//! Programs that the replicas cannot run in exact step.

use std::time::Duration;

use understudy_guests::build::ServerKind;
use understudy_operator::api::{Failover, MatchDetails};
use understudy_protocol::records::ReconfigurationCause::{self, Drift, Preemption};

use super::proxied_match::{MATCH_NAME, Member, ProxiedMatch, build_tcp_server};
use super::tick_servers::{start_tick_server, wait_for_play};
use crate::harness::TestContext;

/// The backoff exceeds this after six repeats. Without backoff, each tick would replace a backup.
const LONG_BACKOFF: Duration = Duration::from_millis(1500);

fn list_failovers(details: &MatchDetails, cause: ReconfigurationCause) -> Vec<&Failover> {
    details.history.iter().filter(|failover| failover.cause == cause).collect()
}

#[tokio::test]
async fn rdrand_in_the_output_replaces_backups_with_backoff_and_never_forks() {
    let (server, mut players) =
        start_tick_server("output-drift", ServerKind::StaticC, &[("RDRAND", "output")]).await;
    wait_for_play(&mut players).await;
    server.assert_no_drift().await;
    server.send_user_signal();
    let details = server.wait_for_details(|it| !list_failovers(it, Drift).is_empty()).await;
    let first_step = list_failovers(&details, Drift)[0].drift_step.unwrap();
    let has_backed_off = |details: &MatchDetails| {
        let [.., previous, last] = list_failovers(details, Drift)[..] else { return false };
        last.completed_at > previous.completed_at + LONG_BACKOFF
    };
    let details = server.wait_for_details(has_backed_off).await;
    server.send_user_signal();
    wait_for_play(&mut players).await;

    let drifts = list_failovers(&details, Drift);
    // Each of the two followers is repaired at most once for a step. A late one has a report of its own.
    let steps: Vec<_> = drifts.iter().map(|drift| drift.drift_step).collect();
    assert!(steps.is_sorted() && steps.windows(3).all(|it| it[0] < it[2]), "{steps:?}");
    assert!(details.summary.drift_count >= 2 && details.summary.preemption_count == 0);

    // A replay executes the instruction a third time, so it first differs at the reported step.
    server.run_command(&format!("match recording {MATCH_NAME} --output recording"));
    let output = server.create_command("replay recording").output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && stderr.contains(&format!("step {first_step} ")),
        "{stderr}"
    );
}

#[tokio::test]
async fn players_see_no_fork_when_a_drifted_backup_takes_over() {
    let (mut server, mut players) =
        start_tick_server("drift-takeover", ServerKind::StaticC, &[("RDRAND", "output")]).await;
    wait_for_play(&mut players).await;
    server.send_user_signal();
    // The backoff now keeps each drifted backup for most of its epoch.
    let details = server.wait_for_details(|details| details.summary.drift_count >= 5).await;
    let host_index = server.testbed.find_host(details.summary.primary.as_deref()).unwrap();
    server.testbed.stop_host(host_index).unwrap();
    server.testbed.wait_until_protected().await.unwrap();
    wait_for_play(&mut players).await;
}

#[tokio::test]
async fn memory_digests_report_drift_that_no_output_shows() {
    let (server, mut players) =
        start_tick_server("memory-drift", ServerKind::StaticC, &[("RDRAND", "memory")]).await;
    wait_for_play(&mut players).await;
    server.assert_no_drift().await;
    let signaled_at = std::time::Instant::now();
    server.send_user_signal();
    // Each new copy differs too, and stays for the backoff.
    let is_reported =
        |it: &MatchDetails| it.memory_drift_step.is_some() && !list_failovers(it, Drift).is_empty();
    let details = server.wait_for_details(is_reported).await;
    assert!(list_failovers(&details, Drift).iter().all(|failover| failover.drift_step.is_none()));
    wait_for_play(&mut players).await;
    // Both followers differ at once, and the backoff then doubles from 2 s.
    let drift_count = server.wait_for_details(is_reported).await.summary.drift_count;
    assert!(drift_count <= 3 + (1 + signaled_at.elapsed().as_secs()).ilog2(), "{drift_count}");
    server.run_command(&format!("match migrate {MATCH_NAME}"));
    wait_for_play(&mut players).await;
}

#[tokio::test]
async fn a_spin_stays_in_step_and_a_preemption_is_counted_apart_from_drift() {
    let context = TestContext::acquire_context("spins");
    let program = build_tcp_server(&context, "command_server.c");
    // A recorded match has no native thread beside others.
    let testbed = context.start_testbed(3).await;
    let mut server = ProxiedMatch::start_with_options(context, testbed, &program, "").await;
    assert_eq!(server.connect_client().await.fetch_reply("spin").await, "done");
    server.fail_host(Member::Primary).await;

    assert!(server.connect_client().await.fetch_reply("count").await.parse::<u64>().unwrap() > 0);
    server.assert_no_drift().await;

    // The count of a native thread differs between the members, so only a new backup can confirm it.
    let count = server.connect_client().await.fetch_reply("native count").await;
    assert!(count.parse::<u64>().unwrap() > 0);
    let has_report = |it: &_| !list_failovers(it, Preemption).is_empty();
    let summary = server.wait_for_details(has_report).await.summary;
    assert_eq!((summary.preemption_count, summary.drift_count), (1, 0));
    assert_eq!(server.connect_client().await.fetch_reply("spin").await, "done");
}
