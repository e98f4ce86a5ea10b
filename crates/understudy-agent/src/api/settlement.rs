//! Records the loss of a match as soon as it is final, so that its players and backends learn of it,
//! and counts the losses that are not final yet.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use understudy_arbiter::ListOptions;
use understudy_core::detector::PeerHealth;
use understudy_matchmaking::Observation;
use understudy_operator::api::MatchState;
use understudy_protocol::ids::AgentId;

use super::ApiState;
use super::error::ApiResult;
use super::match_scan::{MAX_CONCURRENT_WRITE_COUNT, MatchScan};
use super::records::StoredMatch;
use super::summary::derive_state;

/// How often one agent of each compatibility class scans the matches while a host is down.
const LOSS_SCAN_INTERVAL: Duration = Duration::from_secs(30);

/// The bound on the intervals between two scans while only one host is down and no match is lost.
const MAX_SCAN_INTERVAL_COUNT: u32 = 16;

/// The delay after a failed scan doubles between these bounds.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

/// How long an agent waits for the scan of another one, before it scans too.
const SCAN_TIMEOUT_PER_HOST: Duration = Duration::from_millis(100);
const MIN_SCAN_TIMEOUT: Duration = Duration::from_secs(1);

/// Spaces out the periodic scans, each of which reads all matches. A large fleet always has a host that is down, and
/// that alone makes no match lost. Two may have returned and failed again between two samples.
#[derive(Default)]
struct ScanBackoff {
    /// Each agent, and whether it has failed.
    agents: Vec<(AgentId, bool)>,
    /// The intervals since `agents` has changed, or a scan has left work.
    interval_count: u32,
}

impl ScanBackoff {
    /// Ends one `LOSS_SCAN_INTERVAL`, and returns whether a scan is due.
    fn finish_interval(&mut self, agents: Vec<(AgentId, bool)>, has_pending_work: bool) -> bool {
        let failed_count = agents.iter().filter(|(_, has_failed)| *has_failed).count();
        if has_pending_work || failed_count > 1 || agents != self.agents {
            (self.agents, self.interval_count) = (agents, 0);
        }
        self.interval_count = self.interval_count.wrapping_add(1);
        self.interval_count.is_power_of_two()
            || self.interval_count.is_multiple_of(MAX_SCAN_INTERVAL_COUNT)
    }
}

impl ApiState {
    /// Notes that an agent has been replaced or removed, which may be the last one that could continue a match.
    pub fn request_settlement(&self) {
        self.settlement_request.notify_one();
    }

    /// Makes the first agent of this class scan until no record is unverified or from before a data loss.
    pub(super) fn request_periodic_scans(&self) {
        self.has_restored_records.store(true, Ordering::Relaxed);
    }

    /// Returns whether this agent has the lowest id among the operational ones of its class.
    pub(super) fn is_first_agent_of_class(&self) -> bool {
        let membership = self.node.get_membership();
        let local = membership.get_local_record();
        membership.list_operational_hosts().iter().all(|host| {
            host.record.compatibility_class != local.compatibility_class
                || host.record.identity.agent >= local.identity.agent
        })
    }

    fn get_scan_timeout(&self) -> Duration {
        let host_count = self.node.get_membership().count_hosts();
        MIN_SCAN_TIMEOUT.max(SCAN_TIMEOUT_PER_HOST * host_count as u32)
    }

    /// Returns whether a host is down or restored records remain, and this agent is the first of its class.
    fn should_scan_matches(&self) -> bool {
        let hosts = self.node.get_membership().list_hosts();
        (self.has_restored_records.load(Ordering::Relaxed)
            || hosts.iter().any(|host| host.health == PeerHealth::Failed))
            && self.is_first_agent_of_class()
    }
}

/// A scan settles the matches that it reads, and announces what their hosts have not.
/// It returns the number of lost ones without a recorded end.
async fn scan_matches(state: &Arc<ApiState>) -> ApiResult<usize> {
    let mut scan = MatchScan::start_scan(state.clone(), ListOptions::default()).await?;
    let (store, mut loss_count) = (state.get_store(), 0);
    let mut has_restored_record = false;
    let announcements = store.list_announcements().await?;
    while let Some(batch) = scan.read_batch().await? {
        let mut due_matches = Vec::new();
        for StoredMatch { record, status, .. } in &batch.matches {
            let is_lost = derive_state(&record.value, &batch.hosts) == MatchState::Lost
                && record.value.end.is_none();
            // `accept-records` announces no loss that it records.
            has_restored_record |=
                record.value.is_unverified || state.arbiter.predates_data_loss(record.revision);
            loss_count += usize::from(is_lost);
            let observation = Observation {
                listening_id: status.as_ref().filter(|it| it.has_listened).map(|it| it.id),
                lost_revision: is_lost.then_some(record.revision),
            };
            if announcements.is_due(record, observation) {
                due_matches.push(store.announce_match(&record.value.descriptor.name, observation));
            }
        }
        let results = stream::iter(due_matches).buffer_unordered(MAX_CONCURRENT_WRITE_COUNT);
        results.try_collect::<Vec<_>>().await?;
    }
    state.has_restored_records.store(has_restored_record, Ordering::Relaxed);
    Ok(loss_count)
}

async fn count_unrecorded_losses(state: &Arc<ApiState>) {
    let (mut backoff, mut is_settled) = (ScanBackoff::default(), false);
    loop {
        tokio::time::sleep(LOSS_SCAN_INTERVAL).await;
        let hosts = state.node.get_membership().list_hosts().into_iter();
        let agents = hosts.map(|it| (it.record.identity.agent, it.health == PeerHealth::Failed));
        let has_pending_work = !is_settled || state.has_restored_records.load(Ordering::Relaxed);
        let is_due = backoff.finish_interval(agents.collect(), has_pending_work);
        let result =
            if is_due && state.should_scan_matches() { scan_matches(state).await } else { Ok(0) };
        is_settled = matches!(result, Ok(0));
        match result {
            Ok(match_count) => state.metrics.set_unrecorded_losses(match_count),
            Err(error) => tracing::warn!(error = %error.0, "cannot count the lost matches"),
        }
    }
}

/// Finds the matches that a restore of shard 0 has hidden. No running agent may have noticed it.
pub async fn restore_match_pointers(state: Arc<ApiState>) {
    let arbiter = state.arbiter.create_advisory_client();
    let restore_pointers = async || {
        arbiter.assign_root_identity().await?;
        // A recovery includes this scan.
        if arbiter.list_shards().await?.len() <= 1 || arbiter.find_recovery(0).is_some() {
            return Ok(());
        }
        let scan = arbiter.restore_pointers();
        arbiter.run_shared_scan("pointers", state.get_scan_timeout(), scan).await
    };
    while let Err(error) = restore_pointers().await {
        tracing::warn!(%error, "cannot search for matches that shard 0 lacks; retrying");
        tokio::time::sleep(MAX_RETRY_DELAY).await;
    }
}

/// Serves the calls of [`ApiState::request_settlement`], and counts losses. It never returns.
pub async fn run_settlement(state: Arc<ApiState>) {
    tokio::join!(serve_requests(&state), count_unrecorded_losses(&state));
}

async fn serve_requests(state: &Arc<ApiState>) {
    let arbiter = state.arbiter.create_advisory_client();
    let settle_matches = || {
        let scan = async { scan_matches(state).await.map(drop) };
        arbiter.run_shared_scan("losses", state.get_scan_timeout(), scan)
    };
    loop {
        state.settlement_request.notified().await;
        let mut delay = MIN_RETRY_DELAY;
        while let Err(error) = settle_matches().await {
            tracing::warn!(error = %error.0, "cannot search for lost matches; retrying");
            tokio::time::sleep(delay).await;
            delay = MAX_RETRY_DELAY.min(2 * delay);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scans_back_off_only_while_one_host_is_down_and_nothing_changes() {
        let mut backoff = ScanBackoff::default();
        let mut list_due_intervals = |second_agent, has_pending_work, interval_count| {
            let agents = vec![(AgentId(1), true), second_agent];
            let is_due = |_: &u32| backoff.finish_interval(agents.clone(), has_pending_work);
            Vec::from_iter((1..=interval_count).filter(is_due))
        };
        assert_eq!(list_due_intervals((AgentId(2), false), false, 50), [1, 2, 4, 8, 16, 32, 48]);
        assert_eq!(list_due_intervals((AgentId(3), false), false, 5), [1, 2, 4]);
        assert_eq!(list_due_intervals((AgentId(3), false), true, 3), [1, 2, 3]);
        assert_eq!(list_due_intervals((AgentId(3), true), false, 5), [1, 2, 3, 4, 5]);
    }
}
