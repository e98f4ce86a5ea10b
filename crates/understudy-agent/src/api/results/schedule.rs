//! Decides when this host runs the reconciler without a download or a drain.
//!
//! It does so for each stored match at its start, at the end of a match, after a fault of its disk, when a
//! member has a gap, and when a holder has been restarted or is down. It repeats with a growing delay until
//! the results are whole.

use std::collections::{HashMap, HashSet};
use std::mem::replace;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::task::JoinSet;
use understudy_core::detector::PeerHealth;
use understudy_operator::api::ErrorCode;
use understudy_protocol::ids::{AgentId, MatchId, Revision};
use understudy_protocol::records::{MatchRecord, StoredRecord};
use understudy_results::{Goal, MatchCopy, Stream, StreamEnd, list_holders};

use super::cluster::MatchHosts;
use super::reconciliation::Reconciliation;
use crate::api::ApiState;
use crate::api::error::ApiResult;
use crate::disk::FILE_TIMEOUT;

/// The interval between two searches for work, and the first delay after a failure, which then doubles.
const SCAN_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

/// How often a primary saves output that nobody has asked for. Each time takes one sync on each member.
const SAVE_INTERVAL: Duration = Duration::from_secs(15);

/// How long a holder is down before its copies are replaced. It outlasts routine pauses and restarts.
const HOLDER_TIMEOUT: Duration = Duration::from_secs(15);

/// The bound on running tasks. Further matches wait, and those that are due longest go first.
const MAX_TASK_COUNT: usize = 16;

/// What a run of the reconciler has left.
pub(super) struct Outcome {
    /// Whether only a new event could make another run achieve more.
    is_settled: bool,
    /// The holders of the ended match, if this host is one.
    holders: Vec<String>,
}

#[derive(Default)]
struct Entry {
    /// When the reconciler next runs for all results.
    due_at: Option<Instant>,
    retry_delay: Duration,
    /// Since when the primary on this host has had unsaved bytes.
    unsaved_since: Option<Instant>,
    /// The offset of the first gap in each stream of the member, at the latest inspection.
    gap_offsets: [Option<u64>; 2],
    is_running: bool,
    holders: Vec<String>,
}

impl Entry {
    fn request_run(&mut self, now: Instant) {
        self.due_at = Some(self.due_at.map_or(now, |due_at| due_at.min(now)));
    }
}

/// The latest run of the agent of each host, and when it was last up. That is `None` once it is reported as down.
#[derive(Default)]
struct HostWatch(HashMap<String, (AgentId, Option<Instant>)>);

impl HostWatch {
    /// Returns the hosts that have restarted, returned or reached `HOLDER_TIMEOUT` since the previous call.
    /// A host that is seen for the first time is among them, since it may have restarted after the latest run.
    fn list_changed_hosts(&mut self, state: &ApiState, now: Instant) -> HashSet<String> {
        let mut names = HashSet::new();
        for host in state.node.get_membership().list_hosts() {
            let (name, agent) = (host.record.identity.name, host.record.identity.agent);
            if host.health != PeerHealth::Failed {
                let previous = self.0.insert(name.clone(), (agent, Some(now)));
                names.extend(
                    previous.is_none_or(|it| it.0 != agent || it.1.is_none()).then_some(name),
                );
            }
        }
        for (name, (_, up_at)) in &mut self.0 {
            names.extend(
                up_at.take_if(|up_at| now - *up_at >= HOLDER_TIMEOUT).map(|_| name.clone()),
            );
        }
        names
    }
}

/// Keeps the results that this host has a part of saved and whole. It never returns.
pub async fn run_reconciler(state: Arc<ApiState>) {
    let results = state.node.get_results();
    let (mut entries, mut watch) = (HashMap::<MatchId, Entry>::new(), HostWatch::default());
    let (mut tasks, mut next_scan_at) = (JoinSet::new(), Instant::now());
    loop {
        let now = Instant::now();
        for id in results.take_requested_ids() {
            entries.entry(id).or_default().request_run(now);
        }
        if now >= next_scan_at {
            next_scan_at = now + SCAN_INTERVAL;
            find_repairs(&state, &mut entries, &watch.list_changed_hosts(&state, now), now);
            for (id, record) in inspect_members(&state, &mut entries, now).await {
                let state = state.clone();
                tasks.spawn(async move { (id, state.save_streams(&record).await) });
            }
        }
        let idle_entries = entries.iter().filter(|(_, entry)| !entry.is_running);
        let mut due_ids: Vec<_> = idle_entries
            .filter_map(|(id, it)| Some((it.due_at.filter(|time| *time <= now)?, *id)))
            .collect();
        due_ids.sort_unstable();
        for (_, id) in due_ids.into_iter().take(MAX_TASK_COUNT.saturating_sub(tasks.len())) {
            let (state, entry) = (state.clone(), entries.entry(id).or_default());
            (entry.due_at, entry.is_running) = (None, true);
            tasks.spawn(async move { (id, Some(state.reconcile_copy(id).await)) });
        }
        tokio::select! {
            () = tokio::time::sleep_until(next_scan_at.into()) => {}
            () = results.wait_for_request() => {}
            Some(Ok((id, outcome))) = tasks.join_next() => finish_task(entries.entry(id).or_default(), outcome),
        }
    }
}

/// `outcome` is absent after a periodic save.
fn finish_task(entry: &mut Entry, outcome: Option<Outcome>) {
    entry.is_running = false;
    let Some(Outcome { is_settled, holders }) = outcome else { return };
    entry.holders = holders;
    entry.retry_delay = match is_settled {
        true => Duration::ZERO,
        false => (2 * entry.retry_delay).clamp(SCAN_INTERVAL, MAX_RETRY_DELAY),
    };
    if !is_settled {
        entry.due_at.get_or_insert(Instant::now() + entry.retry_delay);
    }
}

fn find_repairs(
    state: &ApiState,
    entries: &mut HashMap<MatchId, Entry>,
    changed_hosts: &HashSet<String>,
    now: Instant,
) {
    let store = &state.node.get_results().store;
    entries.retain(|id, entry| entry.is_running || store.find_copy(*id).is_some());
    for copy in store.list_copies().iter().filter(|copy| copy.take_repair_request()) {
        entries.entry(copy.get_id()).or_default().request_run(now);
    }
    if !changed_hosts.is_empty() {
        // A host that returns may have a missing part, or room for a copy. A running task may have surveyed it earlier.
        let is_affected = |it: &&mut Entry| {
            it.is_running
                || it.due_at.is_some()
                || it.holders.iter().any(|it| changed_hosts.contains(it))
        };
        entries.values_mut().filter(is_affected).for_each(|entry| entry.request_run(now));
    }
}

/// Requests a run for each member with a new gap, and returns the matches whose primary should save their streams.
async fn inspect_members(
    state: &ApiState,
    entries: &mut HashMap<MatchId, Entry>,
    now: Instant,
) -> Vec<(MatchId, MatchRecord)> {
    let (store, mut records) = (&state.node.get_results().store, Vec::new());
    for member in state.node.list_members().await {
        let (copy, entry) = (store.open_copy(member.id), entries.entry(member.id).or_default());
        let lengths = Stream::ALL.into_iter().zip(member.lengths);
        for (stream, length) in lengths.clone() {
            let offset = copy.find_gap(stream, 0..length).map(|gap| gap.start);
            let previous_offset = replace(&mut entry.gap_offsets[stream as usize], offset);
            if offset.is_some() && offset != previous_offset {
                entry.request_run(now);
            }
        }
        let is_unsaved = member.is_primary
            && lengths.into_iter().any(|(it, length)| copy.get_saved_length(it) < length);
        entry.unsaved_since = is_unsaved.then(|| entry.unsaved_since.unwrap_or(now));
        if entry.unsaved_since.is_some_and(|time| now - time >= SAVE_INTERVAL)
            && !entry.is_running
            && records.len() < MAX_TASK_COUNT
            && let Some(record) = state.node.read_record(member.id).await
        {
            (entry.unsaved_since, entry.is_running) = (None, true);
            records.push((member.id, record));
        }
    }
    records
}

impl ApiState {
    /// Has a quorum sync the streams of the running match of `record`. Without a fault it needs no arbiter.
    async fn save_streams(self: &Arc<Self>, record: &MatchRecord) -> Option<Outcome> {
        let copy = self.node.get_results().store.open_copy(record.descriptor.id);
        for stream in
            Stream::ALL.into_iter().filter(|it| copy.get_saved_length(*it) < copy.get_length(*it))
        {
            let goal =
                Goal::ServeStream(stream, copy.get_saved_length(stream), StreamEnd::Optional);
            MatchHosts::survey_match(self, record, Vec::new(), goal).await;
        }
        None
    }

    /// Runs the reconciler for all results of the stored match `match_id`.
    pub(super) async fn reconcile_copy(self: &Arc<Self>, match_id: MatchId) -> Outcome {
        let results = self.node.get_results();
        let Some(copy) = results.store.find_copy(match_id) else {
            results.unsettled_ids.lock().remove(&match_id);
            results.unwritten_ends.lock().remove(&match_id);
            return Outcome { is_settled: true, holders: Vec::new() };
        };
        let outcome = self.replicate_copy(&copy).await.unwrap_or_else(|error| {
            tracing::debug!(%match_id, error = %error.0, "cannot reconcile the results");
            Outcome { is_settled: false, holders: Vec::new() }
        });
        match outcome.is_settled {
            true => results.unsettled_ids.lock().remove(&match_id),
            false => results.unsettled_ids.lock().insert(match_id),
        };
        outcome
    }

    /// Returns the end record of `copy`. It first writes that of the former member, which needs no arbiter.
    async fn load_ended_record(&self, copy: &Arc<MatchCopy>) -> Option<MatchRecord> {
        let (results, match_id) = (self.node.get_results(), copy.get_id());
        let unwritten = results.unwritten_ends.lock().get(&match_id).cloned();
        let unwritten = unwritten.filter(|_| !self.expiry.is_removed(match_id));
        let encoded = unwritten.as_ref().map(MatchRecord::encode_record);
        let load = results.run_operation(copy, FILE_TIMEOUT, |copy, _| {
            match (copy.read_record()?, encoded) {
                (None, Some(bytes)) => copy.write_record(&bytes).map(|()| Some(bytes)),
                (stored, _) => Ok(stored),
            }
        });
        // The reconciler repairs a copy that cannot be read or written.
        let Ok(bytes) = load.await else { return unwritten };
        // A member may have completed during the operation.
        if bytes.is_some() {
            results.unwritten_ends.lock().remove(&match_id);
        }
        MatchRecord::decode_record(&bytes?).ok()
    }

    /// Stores the end in `copy` again, if the arbiter has lost it. After a restart of all agents, nothing else
    /// shows such a loss.
    async fn restore_ended_record(&self, copy: &Arc<MatchCopy>) -> ApiResult<()> {
        let record = self.load_ended_record(copy).await;
        let Some(record) = record.filter(|_| !self.expiry.is_removed(copy.get_id())) else {
            return Ok(());
        };
        let arbiter = self.arbiter.create_advisory_client();
        let (name, shard_index) = (&record.descriptor.name, record.descriptor.arbiter_shard);
        let stored = arbiter.get_record_from_shard(shard_index, name).await?;
        if stored.is_none_or(|stored| record.supersedes_record(&stored.value)) {
            let shard_revision = arbiter.get_shard_revision(shard_index);
            arbiter.restore_match_record(shard_revision, Revision(0), &record).await?;
        }
        Ok(())
    }

    async fn replicate_copy(self: &Arc<Self>, copy: &Arc<MatchCopy>) -> ApiResult<Outcome> {
        let (results, match_id) = (self.node.get_results(), copy.get_id());
        let settled_outcome = Outcome { is_settled: true, holders: Vec::new() };
        // Without its name, the match is left to the other holders.
        let Some(name) = results.find_name(copy).await? else { return Ok(settled_outcome) };
        self.restore_ended_record(copy).await?;
        let view = match self.read_match(&name, Some(&match_id.to_string())).await {
            Err(error) if error.has_code(ErrorCode::NotFound) => {
                if self.expiry.is_removed(match_id)
                    || self.arbiter.is_removal_proven::<MatchRecord>(&name).await?
                {
                    results.exports.discard_exports(match_id);
                    copy.discard_buffers();
                }
                return Ok(settled_outcome);
            }
            result => result?,
        };
        let is_done = |it: &Reconciliation| it.has_manifest() || it.view.get_record().end.is_none();
        let outcome = Reconciliation::run_until(self, view, Goal::Replicate, is_done).await?;
        let (record, survey) = (outcome.view.get_record(), &outcome.survey);
        let is_holder = list_holders(record).any(|holder| *holder == self.host_name);
        let complete_hosts = survey.list_complete_hosts(None);
        let is_whole = complete_hosts.len() >= survey.get_quorum()
            && (!is_holder || complete_hosts.iter().any(|(name, _)| **name == self.host_name))
            && !(survey.lacks_part() && survey.describe_failures().1);
        if record.end.is_none() {
            // A member of an earlier run of this agent does not report the end.
            let has_member = survey.find_inventory(&self.host_name).is_some_and(|it| it.has_member);
            return Ok(Outcome {
                is_settled: is_whole && (has_member || !is_holder),
                ..settled_outcome
            });
        }
        self.expiry.observe_end(match_id);
        if outcome.has_manifest() && is_whole && !is_holder {
            copy.discard_buffers();
        }
        if is_holder {
            let bytes = record.encode_record();
            results
                .run_operation(copy, FILE_TIMEOUT, move |copy, _| copy.write_record(&bytes))
                .await?;
        }
        let holders = list_holders(record).filter(|_| is_holder).cloned().collect();
        Ok(Outcome { is_settled: is_whole && outcome.has_manifest(), holders })
    }
}
