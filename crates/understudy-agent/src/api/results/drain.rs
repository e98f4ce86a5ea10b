//! The results of a host that leaves: their copies to other hosts, and the wait of an exit for a disk.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use tokio::time::{sleep, timeout};
use understudy_arbiter::ListOptions;
use understudy_operator::api::ErrorCode;
use understudy_protocol::ids::MatchId;
use understudy_protocol::records::MatchRecord;
use understudy_results::{Goal, MatchCopy, list_holders};

use super::reconciliation::Reconciliation;
use crate::api::ApiState;
use crate::api::error::{ApiResult, RequestError};
use crate::api::host_table::{AgentCondition, HostTable, is_previous_release};
use crate::api::match_scan::MatchScan;
use crate::api::summary::find_best_condition;
use crate::disk::FILE_TIMEOUT;

/// The number of matches whose results leave a draining host at once.
const COPY_CONCURRENCY: usize = 4;
const EXIT_CONCURRENCY: usize = 16;
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(500);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
const MAX_LOGGED_NAME_COUNT: usize = 5;

/// The reason why results remain only on this host.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct HandOverError {
    message: String,
    /// Whether another attempt may succeed without an operator.
    pub is_transient: bool,
}

impl ApiState {
    /// Copies the results on this host, which has no replica, to other hosts. It fails if those of some
    /// match have reached none.
    pub async fn hand_over_results(self: &Arc<Self>) -> Result<(), HandOverError> {
        let copies = self.node.get_results().store.list_copies();
        let stored_ids: HashSet<_> = copies.iter().map(|copy| copy.get_id()).collect();
        let is_stored = |record: &MatchRecord| {
            (record.end.is_some() && self.is_holder(record))
                || stored_ids.contains(&record.descriptor.id)
        };
        let (mut records, mut hosts) = (Vec::new(), Arc::<HostTable>::default());
        let scan = async {
            if let Err(refusal) = self.arbiter.start_complete_read().await {
                // An exit without a report would leave the recovery with a further absent host.
                if !self.arbiter.has_host_reported(&self.host_name).await? {
                    return Err(refusal.into());
                }
                hosts = Arc::new(self.read_all_hosts().await?);
                return self.read_stored_matches(copies, &mut records).await;
            }
            let mut scan = MatchScan::start_scan(self.clone(), ListOptions::default()).await?;
            while let Some(batch) = scan.read_batch().await? {
                records
                    .extend(batch.matches.into_iter().map(|it| it.record.value).filter(is_stored));
                hosts = batch.hosts;
            }
            ApiResult::Ok(())
        };
        let scan_result = scan.await;
        let can_stay = |name: &String, worst_condition| {
            *name != self.host_name
                && (hosts.0.get(name)).is_some_and(|it| {
                    it.condition <= worst_condition && !it.record.value.is_draining
                })
        };
        // The first are those whose results would be unavailable if the drain timed out.
        records.sort_by_cached_key(|record| {
            (
                !self.is_holder(record),
                list_holders(record).any(|name| can_stay(name, AgentCondition::Live)),
            )
        });
        let has_target = hosts.0.iter().any(|(name, host)| {
            can_stay(name, AgentCondition::Silent) && !is_previous_release(&host.record.value)
        });
        // The matches that a failed scan has listed are still copied.
        let errors: Vec<_> = stream::iter(0..records.len())
            .map(|index| self.hand_over_match(&records[index], has_target))
            .buffer_unordered(COPY_CONCURRENCY)
            .filter_map(|result| std::future::ready(result.err()))
            .collect()
            .await;
        if let Some(RequestError(error)) = scan_result.err().filter(|_| !stored_ids.is_empty()) {
            let message =
                format!("cannot find the stored matches of host {}: {error}", self.host_name);
            return Err(HandOverError { message, is_transient: true });
        }
        let Some(first) = errors.first() else { return Ok(()) };
        let message = format!(
            "host {} has no replica left, but the results of {} matches could not be copied from it; {first}",
            self.host_name,
            errors.len()
        );
        Err(HandOverError { message, is_transient: errors.iter().any(|it| it.is_transient) })
    }

    /// Adds the records of `copies` to `records`. Unlike a listing, this works while a recovery of the arbiter
    /// waits for other hosts. It fails if the record of a copy may still change with that recovery.
    async fn read_stored_matches(
        &self,
        copies: Vec<Arc<MatchCopy>>,
        records: &mut Vec<MatchRecord>,
    ) -> ApiResult<()> {
        let read_record = |copy: Arc<MatchCopy>| async move {
            let id = copy.get_id().to_string();
            let Ok(Some(name)) = self.node.get_results().find_name(&copy).await else {
                let message = format!("the copy {id} has no name, and the arbiter is recovering");
                return Err(RequestError::new(ErrorCode::ArbiterUnavailable, message));
            };
            match self.read_match(&name, Some(&id)).await {
                Err(error) if error.has_code(ErrorCode::NotFound) => Ok(None),
                result => Ok(Some(result?.stored.record.value)),
            }
        };
        let reads = Vec::from_iter(copies.into_iter().map(read_record));
        let results: Vec<_> =
            stream::iter(reads).buffer_unordered(EXIT_CONCURRENCY).collect().await;
        records.extend(results.iter().flatten().flatten().cloned());
        results.into_iter().try_for_each(|result| result.map(drop))
    }

    fn is_holder(&self, record: &MatchRecord) -> bool {
        list_holders(record).any(|holder| *holder == self.host_name)
    }

    /// Returns once a host that stays has all that this host has of `record`, or the match is removed.
    async fn hand_over_match(
        self: &Arc<Self>,
        record: &MatchRecord,
        has_target: bool,
    ) -> Result<(), HandOverError> {
        let (id, name) = (record.descriptor.id, &record.descriptor.name);
        let is_done = |outcome: &Reconciliation| self.count_remaining_copies(outcome) > 0;
        let create_error = |reason: &str, is_transient| HandOverError {
            message: format!("match {name}: {reason}"),
            is_transient,
        };
        let attempt = async {
            let view = self.read_match(name, Some(&id.to_string())).await?;
            let best_condition = find_best_condition(view.get_record(), &view.hosts);
            if view.get_record().end.is_none() && best_condition != AgentCondition::Live {
                let command = match view.get_record().is_unverified {
                    true => "cluster accept-records".into(),
                    false => format!("match stop {name}"),
                };
                let reason = format!(
                    "no host of a member answers, and its loss is not recorded yet; restore one, or run \
                     `understudy {command}`"
                );
                return Ok(Err(create_error(&reason, best_condition == AgentCondition::Silent)));
            }
            let outcome =
                Reconciliation::run_until(self, view, Goal::Drain(&self.host_name), is_done)
                    .await?;
            let error = outcome.create_error("no other host is up and can take them", false);
            ApiResult::Ok(if is_done(&outcome) {
                Ok(())
            } else {
                Err(create_error(&error.0.message, has_target))
            })
        };
        match attempt.await {
            Ok(result) => result,
            Err(error) if error.has_code(ErrorCode::NotFound) => Ok(()),
            Err(error) => Err(create_error(&error.0.message, true)),
        }
    }

    /// Returns the number of other hosts that stay, and have synced all that this host may have.
    pub(super) fn count_remaining_copies(&self, outcome: &Reconciliation) -> usize {
        let survey = &outcome.survey;
        let inventory = survey.find_inventory(&self.host_name);
        // An unreadable disk or an unfinished export may have what all other hosts lack.
        let is_unknown = inventory.is_some_and(|it| it.is_partial || !it.exports.is_empty());
        if survey.is_export_running() || (is_unknown && survey.lacks_part()) {
            return 0;
        }
        if !is_unknown
            && !self.is_holder(outcome.view.get_record())
            && !inventory.is_some_and(|it| it.has_part())
        {
            return usize::MAX;
        }
        let hosts = survey.list_complete_hosts(Some(&self.host_name)).into_iter();
        hosts.filter(|(name, it)| **name != self.host_name && !it.is_draining).count()
    }

    /// Returns whether all members of the running match `name` have synced all that this host has of it.
    pub(crate) async fn copy_to_members(self: &Arc<Self>, match_id: MatchId, name: &str) -> bool {
        let Ok(view) = self.read_match(name, Some(&match_id.to_string())).await else {
            return false;
        };
        let Ok(Reconciliation { view, survey, .. }) =
            Reconciliation::run_once(self, view, Goal::Replicate).await
        else {
            return false;
        };
        let (record, hosts) =
            (view.get_record(), survey.list_complete_hosts(Some(&self.host_name)));
        record.end.is_none()
            && survey.find_inventory(&self.host_name).is_some_and(|it| !it.is_partial)
            && list_holders(record)
                .all(|holder| hosts.iter().any(|(name, it)| *name == holder && it.has_member))
    }

    /// Returns the matches of which an exit would lose bytes or files.
    pub(crate) fn list_volatile_copies(&self) -> Vec<Arc<MatchCopy>> {
        let results = self.node.get_results();
        let mut copies = results.store.list_copies();
        copies.retain(|copy| {
            copy.has_volatile_bytes() || results.exports.has_volatile_files(copy.get_id())
        });
        copies
    }

    /// Returns once some disk has synced each result that is in the memory of this agent or of a match
    /// process, or its match is removed.
    pub(crate) async fn wait_for_volatile_results(self: &Arc<Self>) {
        let results = self.node.get_results();
        let sync_copy = |copy: Arc<MatchCopy>| async move {
            drop(results.sync_streams(&copy, [true; 2]).await)
        };
        stream::iter(results.store.list_copies())
            .for_each_concurrent(EXIT_CONCURRENCY, sync_copy)
            .await;
        let (mut copies, mut next_warning_at) = (self.list_volatile_copies(), Instant::now());
        // Other hosts can exit only once they know what this disk has, and cannot ask for it later.
        let mut unreported_ids = results.unsettled_ids.lock().clone();
        loop {
            unreported_ids.extend(copies.iter().map(|copy| copy.get_id()));
            let visit_match =
                |id| async move { drop(timeout(2 * FILE_TIMEOUT, self.reconcile_copy(id)).await) };
            let visits = stream::iter(unreported_ids.drain())
                .for_each_concurrent(EXIT_CONCURRENCY, visit_match);
            let _ =
                timeout(if copies.is_empty() { FILE_TIMEOUT } else { Duration::MAX }, visits).await;
            copies = self.list_volatile_copies();
            if copies.is_empty() {
                return;
            }
            if Instant::now() >= next_warning_at {
                let names: Vec<_> = copies
                    .iter()
                    .filter_map(|it| it.get_name())
                    .take(MAX_LOGGED_NAME_COUNT)
                    .collect();
                tracing::warn!(
                    match_count = copies.len(),
                    first_matches = names.join(","),
                    "the exit waits for a disk to take results; repair the disk, start another agent or run \
                     `match remove`. A second signal discards them"
                );
                next_warning_at = Instant::now() + WARNING_INTERVAL;
            }
            sleep(EXIT_POLL_INTERVAL).await;
        }
    }
}
