//! The calls of a fleet that loses a rack, over TLS and on top of the calls of normal play.

use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use understudy_arbiter::{Arbiter, ListOptions, LocalEtcd, LocalEtcdOptions};
use understudy_protocol::ids::{AgentId, Revision};
use understudy_protocol::records::{HostLiveness, HostLoad, HostRecord, MatchRecord};

use crate::{claim_next_epoch, create_host_record, create_record, retry_call, run_claims};

const TRIAL_COUNT: usize = 3;
/// A burst that takes longer has collapsed.
const BURST_TIMEOUT: Duration = Duration::from_secs(15);
/// Long enough for clients to return to a member that was stopped.
const TRIAL_INTERVAL: Duration = Duration::from_secs(5);
/// 50 starts and 50 stops a second make as many requests as this many claims a second.
const CHURN_CLAIM_RATE: f64 = 500.0;
/// The partners that a host has in the lost rack.
const LOST_PARTNER_COUNT: usize = 2;
/// The delay that the agents of a large fleet allow for a read on suspicion.
const READ_DELAY: Duration = Duration::from_millis(25);

fn draw_milliseconds(range: std::ops::Range<u64>) -> Duration {
    Duration::from_micros(fastrand::u64(range.start * 1000..range.end * 1000))
}

/// Prints the time from the failure until a claim has won, with and without a lost member.
pub async fn measure_rack_loss(
    client_count: usize,
    claim_count: usize,
) -> Result<(), Box<dyn std::error::Error>> {
    let options = LocalEtcdOptions { use_tls: true, ..LocalEtcdOptions::default() };
    let etcd = LocalEtcd::start_cluster(options).await?;
    let mut clients = Vec::new();
    for index in 0..client_count {
        let arbiter = Arbiter::connect_client(&etcd.get_config()).await?;
        let record = create_host_record(index);
        retry_call(|| arbiter.put_record(&record.identity.name, &record)).await;
        clients.push(arbiter);
    }
    run_claims(&clients[..1], 60_000.max(claim_count), 1000).await;
    let mut background_tasks = JoinSet::new();
    for (index, arbiter) in clients.iter().enumerate() {
        background_tasks.spawn(renew_liveness(arbiter.create_advisory_client(), index));
        background_tasks.spawn(poll_hosts(arbiter.create_advisory_client(), client_count));
        background_tasks.spawn(run_churn(arbiter.clone(), claim_count + index, client_count));
    }
    let count_requests = || clients.iter().map(Arbiter::count_etcd_requests).sum::<u64>();
    let cases = [("no member", None), ("a follower", Some(1)), ("the leader", Some(0))];
    for (label, leader_offset) in cases.repeat(TRIAL_COUNT) {
        sleep(TRIAL_INTERVAL).await;
        let leader_index = etcd.find_leader().await?;
        let stopped_index =
            leader_offset.map(|offset| (leader_index + offset) % etcd.get_endpoints().len());
        stopped_index.map(|index| etcd.stop_member(index)).transpose()?;
        let initial_count = count_requests();
        let result = timeout(BURST_TIMEOUT, run_failovers(&clients, claim_count)).await;
        let durations =
            result.map_err(|_| format!("{label} stopped: no end in {BURST_TIMEOUT:?}"))?;
        let [p50, p99] = [50, 99].map(|percent| durations[claim_count * percent / 100].as_millis());
        let request_count = count_requests() - initial_count;
        println!("{label} stopped: p50 {p50} ms, p99 {p99} ms, {request_count} requests");
        stopped_index.map(|index| etcd.continue_member(index)).transpose()?;
    }
    background_tasks.shutdown().await;
    Ok(())
}

/// Returns the sorted times from now until each claim has won.
async fn run_failovers(clients: &[Arbiter], claim_count: usize) -> Vec<Duration> {
    let failed_at = Instant::now();
    let suspicion_times: Vec<_> = (0..clients.len() * LOST_PARTNER_COUNT)
        .map(|_| failed_at + draw_milliseconds(50..70))
        .collect();
    let mut failovers = JoinSet::new();
    for index in 0..claim_count {
        let arbiter = clients[index % clients.len()].clone();
        let suspected_at = suspicion_times[index % suspicion_times.len()];
        failovers.spawn(async move {
            let name = format!("match{index:05}");
            sleep_until(suspected_at + draw_milliseconds(0..1)).await;
            let read = || arbiter.get_record_with_delay::<MatchRecord>(&name, READ_DELAY);
            let current = retry_call(read).await;
            let current = current.expect("the record was created");
            // The decision and the seeding, and then the confirmation of the seal.
            sleep_until(suspected_at + draw_milliseconds(60..90)).await;
            sleep(draw_milliseconds(1..4)).await;
            let record = create_record(index, current.value.epoch.get_next());
            let swap = || arbiter.compare_and_swap(&name, current.revision, &record);
            assert_eq!(retry_call(swap).await.map(|stored| stored.value).as_ref(), Some(&record));
            failed_at.elapsed()
        });
    }
    let mut durations = failovers.join_all().await;
    durations.sort();
    durations
}

async fn renew_liveness(arbiter: Arbiter, index: usize) {
    let name = format!("host{index}");
    let liveness = HostLiveness { agent: AgentId(index as u64), load: HostLoad::default() };
    sleep(draw_milliseconds(0..3000)).await;
    loop {
        _ = arbiter.put_expiring_record(&name, &liveness, Duration::from_secs(10)).await;
        sleep(draw_milliseconds(2400..3600)).await;
    }
}

async fn poll_hosts(arbiter: Arbiter, client_count: usize) {
    let options = ListOptions { changed_since: Some(Revision(1 << 40)), ..ListOptions::default() };
    loop {
        sleep(draw_milliseconds(0..50 * client_count as u64)).await;
        _ = arbiter.list_records::<HostRecord>(options.clone()).await;
        if fastrand::u8(..4) == 0 {
            _ = arbiter.list_records::<HostLiveness>(ListOptions::default()).await;
        }
    }
}

async fn run_churn(arbiter: Arbiter, index: usize, client_count: usize) {
    let mean_interval = Duration::from_secs_f64(client_count as f64 / CHURN_CLAIM_RATE);
    loop {
        sleep(mean_interval.mul_f64(2.0 * fastrand::f64())).await;
        claim_next_epoch(&arbiter, index).await;
    }
}
