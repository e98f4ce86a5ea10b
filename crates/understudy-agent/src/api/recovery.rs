//! The part of this host in the recovery of a shard of the arbiter that has lost data.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use understudy_arbiter::{Arbiter, ArbiterError, HostRemoval, Recovery, TombstoneSweeper};
use understudy_protocol::compatibility::predates_quorum;
use understudy_protocol::ids::Revision;
use understudy_protocol::records::MatchRecord;
use understudy_results::{MatchCopy, list_holders};

use super::ApiState;
use super::error::ApiResult;
use super::saved_records::save_running_records;
use crate::clock::read_host_time;
use crate::results::SavedRecord;
use crate::sdk_mirror::restore_final_report;

/// The interval at which an agent looks for shards that are new to it, and for the end of a recovery.
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// An attempt to complete a recovery reads all reports. A fleet of any size makes at most 10 a second.
const ATTEMPT_INTERVAL_PER_HOST: Duration = Duration::from_millis(100);

const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(8);

/// The bound on the matches that a host restores at a time. It fills two batches.
const MAX_CONCURRENT_MATCH_COUNT: usize = 256;
const MAX_CONCURRENT_READ_COUNT: usize = 16;

/// The interval at which one agent sweeps the next of the 256 buckets of tombstones.
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);

/// A delay that doubles, with jitter.
struct Backoff(Duration);

impl Backoff {
    fn new() -> Self {
        Self(MIN_RETRY_DELAY)
    }

    async fn wait_for_retry(&mut self) {
        sleep(self.0.mul_f64(0.5 + fastrand::f64())).await;
        self.0 = MAX_RETRY_DELAY.min(2 * self.0);
    }
}

async fn retry_step<E: Display, F: Future<Output = Result<(), E>>>(
    description: &str,
    step: impl Fn() -> F,
) {
    let mut backoff = Backoff::new();
    loop {
        match step().await {
            Ok(()) => return,
            Err(error) => tracing::warn!(%error, "cannot {description}; retrying"),
        }
        backoff.wait_for_retry().await;
    }
}

/// Takes part in each recovery, saves the records of members for it, and deletes expired tombstones. It never returns.
pub async fn run_recoveries(state: Arc<ApiState>) {
    tokio::join!(
        follow_data_losses(&state),
        save_running_records(&state),
        sweep_tombstones(&state)
    );
}

async fn sweep_tombstones(state: &ApiState) {
    let (mut sweeper, mut bucket) =
        (TombstoneSweeper::new(state.arbiter.clone()), fastrand::u8(..));
    loop {
        sleep(SWEEP_INTERVAL).await;
        forget_removed_hosts(state).await;
        bucket = bucket.wrapping_add(1);
        sweeper.sample_revisions(read_host_time());
        if state.is_first_agent_of_class()
            && let Err(error) = sweeper.sweep_bucket(bucket, read_host_time()).await
        {
            tracing::debug!(%error, bucket, "cannot delete expired tombstones");
        }
    }
}

async fn forget_removed_hosts(state: &ApiState) {
    let mut names = state.roster_names.lock().clone();
    if !names.is_empty() {
        let hosts = state.node.get_membership().list_hosts();
        hosts.iter().for_each(|host| _ = names.remove(&host.record.identity.name));
    }
    for name in names {
        if state.arbiter.has_host_tombstone(&name).await.unwrap_or(false) {
            state.roster_names.lock().remove(&name);
        }
    }
}

async fn follow_data_losses(state: &Arc<ApiState>) {
    let arbiter = state.arbiter.create_advisory_client();
    let mut losses = arbiter.subscribe_to_data_losses();
    // A further loss of a shard cancels the task for the earlier one.
    let mut tasks = HashMap::<u8, (Revision, JoinSet<()>)>::new();
    loop {
        for recovery in (0..arbiter.count_shards()).filter_map(|it| arbiter.find_recovery(it)) {
            let (shard_index, revision) = (recovery.get_shard_index(), recovery.get_revision());
            if tasks.get(&shard_index).is_none_or(|(known, _)| *known != revision) {
                let mut task = JoinSet::new();
                task.spawn(recover_shard(state.clone(), arbiter.clone(), recovery));
                tasks.insert(shard_index, (revision, task));
            }
        }
        _ = timeout(POLL_INTERVAL, losses.changed()).await;
    }
}

async fn recover_shard(state: Arc<ApiState>, arbiter: Arbiter, recovery: Recovery) {
    let (copies, ()) = tokio::join!(
        report_matches(&state, &arbiter, &recovery),
        wait_for_completion(&state, &arbiter, &recovery)
    );
    tracing::info!(shard_index = recovery.get_shard_index(), "the arbiter shard has recovered");
    copies.iter().for_each(|copy| state.node.get_results().request_reconciliation(copy.get_id()));
    state.request_periodic_scans();
    if state.is_first_agent_of_class() {
        state.request_settlement();
    }
}

/// Restores all that this host knows of the shard, running matches first. A host that arrives after the end of
/// the recovery does so too. Returns the copies that may need the reconciler.
async fn report_matches(
    state: &ApiState,
    arbiter: &Arbiter,
    recovery: &Recovery,
) -> Vec<Arc<MatchCopy>> {
    let (node, shard_index) = (&state.node, recovery.get_shard_index());
    let (mut names, mut unreporting_names) =
        (BTreeSet::from([state.host_name.clone()]), BTreeSet::new());
    let mut record_revisions = HashMap::new();
    for host in node.get_membership().list_hosts() {
        let revision = node.get_membership().find_record_revision(host.record.identity.agent);
        record_revisions.extend(revision.map(|it| (host.record.identity.name.clone(), it)));
        let is_reporting = !predates_quorum(&host.record.compatibility_class);
        let set = if is_reporting { &mut names } else { &mut unreporting_names };
        set.insert(host.record.identity.name);
    }
    {
        let mut roster_names = state.roster_names.lock();
        names.extend(roster_names.difference(&unreporting_names).cloned());
        if shard_index == 0 {
            roster_names.clone_from(&names);
        }
    }
    node.get_membership().renew_registration();
    let restore_shard = async {
        // This agent learns of a removal only at its next complete listing of the hosts.
        let is_final = |name: &str, removal: HostRemoval| {
            (shard_index != 0 && !removal.predates_loss)
                || record_revisions.get(name).is_some_and(|it| *it <= removal.revision)
        };
        let mut backoff = Backoff::new();
        let removed_names = loop {
            match arbiter.list_removed_hosts(is_final).await {
                // An added shard recovers also while shard 0 is down.
                Err(_) if shard_index == 0 => backoff.wait_for_retry().await,
                result => break result.unwrap_or_default(),
            }
        };
        names.retain(|name| !removed_names.contains(name));
        state.roster_names.lock().retain(|name| !removed_names.contains(name));
        retry_step("join the recovery of the arbiter", || async {
            recovery.add_hosts(&names, &unreporting_names).await?;
            arbiter.restore_shard_identity(shard_index).await?;
            if shard_index == 0 {
                arbiter.assign_root_identity().await?;
            }
            Ok::<_, ArbiterError>(())
        })
        .await;
        if shard_index == 0 {
            node.restore_member_pointers().await;
        }
        // An agent that has started since a loss of shard 0 knows no host that has been absent since then.
        if let Ok(root_names) = arbiter.list_roster_hosts().await {
            retry_step("extend the roster", || recovery.add_hosts(&root_names, &unreporting_names))
                .await;
            state.roster_names.lock().extend(root_names);
        }
    };
    tokio::join!(restore_shard, restore_members(state, arbiter, recovery));
    let copies = restore_copies(state, arbiter, shard_index).await;
    retry_step("report to the arbiter", || recovery.write_report(&state.host_name)).await;
    copies
}

/// Returns once the shard shows the match of each member on this host. The members write the records themselves.
async fn restore_members(state: &ApiState, arbiter: &Arbiter, recovery: &Recovery) {
    let (shard_index, loss_revision) = (recovery.get_shard_index(), recovery.get_revision());
    let (mut reported_ids, mut backoff) = (HashSet::new(), Backoff::new());
    state.node.verify_shard_records(shard_index, loss_revision).await;
    loop {
        backoff.wait_for_retry().await;
        let mut members = state.node.list_member_records().await;
        members.retain(|it| {
            it.record.descriptor.arbiter_shard == shard_index
                && it.revision.is_none_or(|revision| revision <= loss_revision)
                && !reported_ids.contains(&it.record.descriptor.id)
        });
        let checks = Vec::from_iter(members.iter().map(|it| async {
            let is_reported = is_match_reported(arbiter, &it.record).await.unwrap_or(false);
            is_reported.then_some(it.record.descriptor.id)
        }));
        let ids: Vec<_> =
            stream::iter(checks).buffer_unordered(MAX_CONCURRENT_MATCH_COUNT).collect().await;
        if !ids.contains(&None) {
            return;
        }
        reported_ids.extend(ids.into_iter().flatten());
    }
}

/// Returns whether a restoration of `record` would not change which match has its name, or whether that runs.
async fn is_match_reported(arbiter: &Arbiter, record: &MatchRecord) -> Result<bool, ArbiterError> {
    let descriptor = &record.descriptor;
    let read =
        arbiter.get_record_from_shard::<MatchRecord>(descriptor.arbiter_shard, &descriptor.name);
    let Some(stored) = read.await? else { return Ok(false) };
    let offer = MatchRecord { is_unverified: record.end.is_none(), ..record.clone() };
    Ok(!offer.supersedes_record(&stored.value)
        && (stored.value.descriptor.id != descriptor.id
            || stored.value.end.is_some()
            || !arbiter.predates_data_loss(stored.revision)))
}

/// Restores the records and the removals that the disk has. Returns the copies whose record the arbiter lacks
/// afterwards, or has in another version.
async fn restore_copies(
    state: &ApiState,
    arbiter: &Arbiter,
    shard_index: u8,
) -> Vec<Arc<MatchCopy>> {
    let loads = stream::iter(state.node.get_results().store.list_copies())
        .map(|copy| async move { (state.load_saved_record(&copy).await, copy) });
    let loaded: Vec<_> = loads.buffer_unordered(MAX_CONCURRENT_READ_COUNT).collect().await;
    let (mut pending, mut changed_copies) = (Vec::new(), Vec::new());
    let members = state.node.list_member_records().await;
    let member_ids = HashSet::<_>::from_iter(members.iter().map(|it| it.record.descriptor.id));
    for (saved, copy) in loaded {
        match saved {
            // Shard 0 has the attributes of all matches.
            Some(saved)
                if saved.record.descriptor.arbiter_shard != shard_index
                    && (shard_index != 0 || saved.final_report.is_none()) => {}
            Some(saved) => pending.push((saved, copy)),
            // A member requests the reconciler itself, for a gap and at its end.
            None if member_ids.contains(&copy.get_id()) => {}
            None => changed_copies.push(copy),
        }
    }
    // The holders of a match reach it at different times, so that usually only the first one writes.
    pending.sort_by_cached_key(|(saved, _)| {
        list_holders(&saved.record).take_while(|name| **name != state.host_name).count()
    });
    let mut backoff = Backoff::new();
    while !pending.is_empty() {
        let chunk = Vec::from_iter(pending.drain(..pending.len().min(MAX_CONCURRENT_MATCH_COUNT)));
        let restorations = chunk
            .iter()
            .map(|(saved, copy)| restore_copy_with_attributes(state, arbiter, copy, saved));
        let results = futures_util::future::join_all(Vec::from_iter(restorations)).await;
        let mut latest_error = None;
        for (result, (saved, copy)) in results.into_iter().zip(chunk) {
            match result {
                Ok(is_stored) => changed_copies.extend((!is_stored).then_some(copy)),
                Err(error) => {
                    latest_error = Some(error.0);
                    pending.push((saved, copy));
                }
            }
        }
        match latest_error {
            Some(error) => {
                tracing::warn!(%error, pending_count = pending.len(), "cannot restore records; retrying");
                backoff.wait_for_retry().await;
            }
            None => backoff = Backoff::new(),
        }
    }
    changed_copies
}

/// Whoever reads the restored end finds no earlier attributes. Those of a match without a record must follow it.
async fn restore_copy_with_attributes(
    state: &ApiState,
    arbiter: &Arbiter,
    copy: &Arc<MatchCopy>,
    saved: &SavedRecord,
) -> ApiResult<bool> {
    let restore_attributes = || async {
        let Some(report) = saved.final_report.as_ref().filter(|_| !saved.is_removed) else {
            return Ok(true);
        };
        let restoration = restore_final_report(state.get_store(), &saved.record.descriptor, report);
        restoration.await.map(|lifecycle| lifecycle.is_some())
    };
    let has_attributes = restore_attributes().await?;
    Ok(restore_copy(state, arbiter, copy, saved).await?
        && (has_attributes || restore_attributes().await?))
}

async fn restore_copy(
    state: &ApiState,
    arbiter: &Arbiter,
    copy: &Arc<MatchCopy>,
    saved: &SavedRecord,
) -> ApiResult<bool> {
    if !saved.is_removed {
        let stored = state.restore_saved_record(copy, saved).await?;
        return Ok(stored.is_some_and(|stored| stored.value == saved.record));
    }
    // The tombstone also ends a former member that has missed the removal.
    let retention = state.expiry.get_retention(&saved.record, []);
    arbiter.repeat_removal(&saved.record.descriptor, retention).await?;
    Ok(true)
}

/// Returns once the marker is stored. This agent scans a shard if no other does, and may write the marker.
async fn wait_for_completion(state: &ApiState, arbiter: &Arbiter, recovery: &Recovery) {
    let (mut scans, mut scanned_indexes) = (JoinSet::new(), HashSet::new());
    let mut attempt_at = tokio::time::Instant::now();
    loop {
        sleep(POLL_INTERVAL.mul_f64(0.5 + fastrand::f64())).await;
        let is_due = tokio::time::Instant::now() >= attempt_at;
        let attempt = async {
            if !is_due {
                return recovery.is_complete().await;
            }
            let interval =
                ATTEMPT_INTERVAL_PER_HOST * state.node.get_membership().count_hosts() as u32;
            attempt_at = tokio::time::Instant::now() + interval.mul_f64(2.0 * fastrand::f64());
            for index in recovery.list_added_shards().await? {
                if scanned_indexes.insert(index) {
                    let arbiter = arbiter.clone();
                    scans.spawn(async move {
                        let scan = || arbiter.wait_for_restored_pointers(index);
                        retry_step("restore the pointers to an arbiter shard", scan).await
                    });
                }
            }
            recovery.try_complete().await
        };
        match attempt.await {
            Ok(true) => return,
            Ok(false) => {}
            Err(error) => tracing::debug!(%error, "cannot complete the recovery of the arbiter"),
        }
    }
}
