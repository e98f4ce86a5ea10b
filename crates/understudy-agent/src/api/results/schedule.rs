//! Runs the reconciler without a download or a drain.
//!
//! It does so for each stored match at the start of the agent, at the end of a match, after damage to its copy, and
//! when a member has a gap. The [`Schedule`] repeats that whenever the hosts allow a better state.

use std::collections::HashMap;
use std::mem::replace;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::task::JoinSet;
use understudy_operator::api::ErrorCode;
use understudy_protocol::ids::MatchId;
use understudy_protocol::records::MatchRecord;
use understudy_results::{Goal, MatchCopy, Outcome, Schedule, Stream, StreamEnd, list_holders};

use super::cluster::{MatchHosts, list_known_candidates};
use super::reconciliation::Reconciliation;
use super::scrub::run_scrubs;
use crate::api::ApiState;
use crate::api::error::ApiResult;
use crate::api::records::StoredMatch;

/// The interval between two searches for work.
const SCAN_INTERVAL: Duration = Duration::from_secs(1);

/// How often a primary saves output that nobody has asked for. Each time takes one sync on each member.
const SAVE_INTERVAL: Duration = Duration::from_secs(15);

/// The bound on running tasks, and on the saves that one search starts. Further matches wait.
const MAX_TASK_COUNT: usize = 16;

/// What the latest inspection has found about a member on this host.
#[derive(Default)]
struct MemberState {
    /// Since when the primary has had unsaved bytes.
    unsaved_since: Option<Instant>,
    /// The offset of the first gap in each stream.
    gap_offsets: [Option<u64>; 2],
    is_saving: bool,
}

/// Keeps the results that this host has a part of saved and whole. It never returns.
pub async fn run_reconciler(state: Arc<ApiState>) {
    tokio::join!(run_schedule(state.clone()), run_scrubs(state));
}

async fn run_schedule(state: Arc<ApiState>) {
    let results = state.node.get_results();
    let (mut schedule, mut members) = (Schedule::default(), HashMap::<_, MemberState>::new());
    let (mut runs, mut saves, mut next_scan_at) = (JoinSet::new(), JoinSet::new(), Instant::now());
    loop {
        let now = Instant::now();
        for id in results.take_requested_ids() {
            schedule.request_run(id, now);
        }
        if now >= next_scan_at {
            next_scan_at = now + SCAN_INTERVAL;
            let is_stored = |id| results.store.find_copy(id).is_some();
            schedule.retain_matches(is_stored);
            members.retain(|id, _| is_stored(*id));
            for copy in results.store.list_copies().iter().filter(|it| it.take_repair_request()) {
                schedule.request_run(copy.get_id(), now);
            }
            schedule.update_hosts(&list_known_candidates(&state), now);
            for record in inspect_members(&state, &mut members, &mut schedule, now).await {
                let state = state.clone();
                saves.spawn(async move {
                    state.save_streams(&record).await;
                    record.descriptor.id
                });
            }
        }
        while runs.len() < MAX_TASK_COUNT
            && let Some(id) = schedule.start_run(now)
        {
            let state = state.clone();
            runs.spawn(async move { (id, state.reconcile_copy(id).await) });
        }
        tokio::select! {
            () = tokio::time::sleep_until(next_scan_at.into()) => {}
            () = results.wait_for_request() => {}
            Some(Ok((id, outcome))) = runs.join_next() => schedule.finish_run(id, outcome, Instant::now()),
            Some(Ok(id)) = saves.join_next() => members.entry(id).or_default().is_saving = false,
        }
    }
}

/// Requests a run for each member with a new gap, and returns the matches whose primary should save their streams.
async fn inspect_members(
    state: &ApiState,
    members: &mut HashMap<MatchId, MemberState>,
    schedule: &mut Schedule,
    now: Instant,
) -> Vec<MatchRecord> {
    let (store, mut records) = (&state.node.get_results().store, Vec::new());
    for member in state.node.list_members().await {
        let (copy, entry) = (store.open_copy(member.id), members.entry(member.id).or_default());
        let lengths = Stream::ALL.into_iter().zip(member.lengths);
        for (stream, length) in lengths.clone() {
            let offset = copy.find_gap(stream, 0..length).map(|gap| gap.start);
            let previous_offset = replace(&mut entry.gap_offsets[stream as usize], offset);
            if offset.is_some() && offset != previous_offset {
                schedule.request_run(member.id, now);
            }
        }
        let is_unsaved = member.is_primary
            && lengths.into_iter().any(|(it, length)| copy.get_saved_length(it) < length);
        entry.unsaved_since = is_unsaved.then(|| entry.unsaved_since.unwrap_or(now));
        if entry.unsaved_since.is_some_and(|time| now - time >= SAVE_INTERVAL)
            && !entry.is_saving
            && records.len() < MAX_TASK_COUNT
            && let Some(record) = state.node.read_record(member.id).await
        {
            (entry.unsaved_since, entry.is_saving) = (None, true);
            records.push(record);
        }
    }
    records
}

impl ApiState {
    /// Has a quorum sync the streams of the running match of `record`. Without a fault it needs no arbiter.
    async fn save_streams(self: &Arc<Self>, record: &MatchRecord) {
        let copy = self.node.get_results().store.open_copy(record.descriptor.id);
        for stream in
            Stream::ALL.into_iter().filter(|it| copy.get_saved_length(*it) < copy.get_length(*it))
        {
            let goal =
                Goal::ServeStream(stream, copy.get_saved_length(stream), StreamEnd::Optional);
            MatchHosts::survey_match(self, record, Vec::new(), goal).await;
        }
    }

    /// Runs the reconciler for all results of the stored match `match_id`.
    pub(super) async fn reconcile_copy(self: &Arc<Self>, match_id: MatchId) -> Outcome {
        let results = self.node.get_results();
        let Some(copy) = results.store.find_copy(match_id) else {
            results.unsettled_ids.lock().remove(&match_id);
            results.unwritten_ends.lock().remove(&match_id);
            return Outcome::Idle;
        };
        let outcome = self.replicate_copy(&copy).await.unwrap_or_else(|error| {
            tracing::debug!(%match_id, error = %error.0, "cannot reconcile the results");
            Outcome::Incomplete
        });
        let is_settled = match &outcome {
            Outcome::Ended(report) => report.awaited_hosts.is_empty(),
            other => *other == Outcome::Idle,
        };
        match is_settled {
            true => results.unsettled_ids.lock().remove(&match_id),
            false => results.unsettled_ids.lock().insert(match_id),
        };
        outcome
    }

    async fn replicate_copy(self: &Arc<Self>, copy: &Arc<MatchCopy>) -> ApiResult<Outcome> {
        let (results, match_id) = (self.node.get_results(), copy.get_id());
        // Without its name, the match is left to the other holders, until an order of theirs supplies it.
        let Some(name) = results.find_name(copy).await? else { return Ok(Outcome::Idle) };
        let saved = self.load_saved_record(copy).await;
        let stored = match &saved {
            Some(saved) => self.restore_saved_record(copy, saved).await?,
            None => None,
        };
        // The status names the spares, which matter only while the lengths of the streams are open.
        let stored = stored
            .filter(|it| it.value.end.as_ref().is_some_and(|end| end.artifact_lengths.is_some()))
            .map(|record| StoredMatch::new(record, None));
        let discard_results = || {
            results.exports.discard_exports(match_id);
            copy.discard_buffers();
        };
        if saved.as_ref().is_some_and(|saved| saved.is_removed) {
            discard_results();
            return Ok(Outcome::Idle);
        }
        let mut view = match self.resolve_match(&name, match_id, stored).await {
            Err(error) if error.has_code(ErrorCode::NotFound) => {
                if self.expiry.is_removed(match_id)
                    || self.arbiter.is_removal_proven(match_id).await?
                {
                    discard_results();
                }
                return Ok(Outcome::Idle);
            }
            result => result?,
        };
        while let Some(record) =
            saved.as_ref().map(|it| it.restore_dropped_fields(view.get_record()))
            && record != *view.get_record()
        {
            self.swap_ended_record(&mut view, &record).await?;
        }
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
            let is_idle = is_whole && (has_member || !is_holder);
            return Ok(if is_idle { Outcome::Idle } else { Outcome::Incomplete });
        }
        self.expiry.observe_end(match_id);
        copy.record_end();
        if outcome.has_manifest() && is_whole && !is_holder {
            copy.discard_buffers();
        }
        let has_record = !is_holder
            || self
                .save_record(copy, outcome.view.stored.record.clone(), saved.as_ref())
                .await
                .is_ok();
        let is_complete = is_whole && outcome.has_manifest() && has_record;
        let mut report = survey.create_report(is_complete);
        report.awaited_hosts.extend((!has_record).then(|| self.host_name.clone()));
        let is_blocked = !report.awaited_hosts.is_empty()
            && !survey.is_pending()
            && !copy.has_volatile_bytes()
            && !results.exports.has_volatile_files(match_id);
        Ok(if is_complete || is_blocked { Outcome::Ended(report) } else { Outcome::Incomplete })
    }
}
