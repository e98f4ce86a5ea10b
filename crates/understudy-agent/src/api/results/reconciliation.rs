//! Runs the reconciler for one match, and records its manifest and its holders.

use std::sync::Arc;
use std::time::{Duration, Instant};

use understudy_operator::api::ErrorCode;
use understudy_protocol::records::{MatchEnd, MatchRecord, MatchStatus};
use understudy_results::{Goal, StreamEnd, Survey, list_holders};

use super::cluster::MatchHosts;
use crate::api::error::{ApiResult, RequestError};
use crate::api::records::MatchView;
use crate::api::summary::may_have_lost_output;
use crate::api::{ApiState, POLL_INTERVAL};

/// How long a caller waits for a slow disk, for a takeover, or for a member to learn of the end. An export has no limit.
pub(super) const PENDING_TIMEOUT: Duration = Duration::from_secs(10);

/// The longest delay of `match stop`. The members go on saving the results after it.
const STOP_DELAY_LIMIT: Duration = Duration::from_secs(5);

/// The bound on the hosts that an error names.
const MAX_REASON_COUNT: usize = 8;

/// The outcome of one run of the reconciler.
pub(super) struct Reconciliation {
    /// It includes what the run has recorded.
    pub view: MatchView,
    pub hosts: Arc<MatchHosts>,
    pub survey: Survey,
}

impl Reconciliation {
    pub async fn run_once(
        state: &Arc<ApiState>,
        mut view: MatchView,
        goal: Goal<'_>,
    ) -> ApiResult<Self> {
        loop {
            let status = view.stored.status.iter();
            let spare_hosts = status.flat_map(MatchStatus::list_spare_hosts).cloned().collect();
            let (hosts, survey) =
                MatchHosts::survey_match(state, view.get_record(), spare_hosts, goal).await;
            let mut record = view.get_record().clone();
            if !matches!(goal, Goal::ServeStream(..)) {
                apply_survey(&mut record, &survey, goal);
                if let Some(end) = record.end.as_mut().filter(|end| end.manifest.is_some()) {
                    end.may_be_truncated |= may_have_lost_output(view.get_record(), &view.hosts);
                }
                if matches!(goal, Goal::Drain(_))
                    || record.end.iter().any(|it| !it.copy_hosts.is_empty())
                {
                    state.expiry.record_retention(&state.arbiter, &mut record).await?;
                }
            }
            let is_undecided = record.undecided_count > view.get_record().undecided_count;
            if record == *view.get_record() || state.swap_ended_record(&mut view, &record).await? {
                if is_undecided {
                    state.metrics.record_undecided_vote();
                }
                return Ok(Self { view, hosts: Arc::new(hosts), survey });
            }
        }
    }

    /// Repeats [`Self::run_once`] until `is_done` holds, or no host is about to have more.
    pub async fn run_until(
        state: &Arc<ApiState>,
        view: MatchView,
        goal: Goal<'_>,
        is_done: impl Fn(&Self) -> bool,
    ) -> ApiResult<Self> {
        let (mut outcome, started_at) = (Self::run_once(state, view, goal).await?, Instant::now());
        let is_pending = |outcome: &Self| {
            outcome.survey.is_pending()
                || (matches!(goal, Goal::ServeStream(.., StreamEnd::Required))
                    && outcome.is_length_open())
        };
        while !is_done(&outcome)
            && (outcome.survey.is_export_running()
                || (is_pending(&outcome) && started_at.elapsed() < PENDING_TIMEOUT))
        {
            let delay = (started_at.elapsed() / 2).clamp(POLL_INTERVAL / 10, 4 * POLL_INTERVAL);
            tokio::time::sleep(delay).await;
            outcome = Self::run_once(state, state.reread_match(&outcome.view).await?, goal).await?;
        }
        Ok(outcome)
    }

    /// Returns whether a member of the running match has answered.
    pub fn has_member(&self) -> bool {
        self.view.get_record().end.is_none()
            && self.survey.list_inventories().any(|(_, inventory)| inventory.has_member)
    }

    /// Returns whether only the next primary can tell how much output the running match has.
    pub fn is_length_open(&self) -> bool {
        self.view.get_record().end.is_none() && !self.survey.has_served_lengths()
    }

    pub fn has_manifest(&self) -> bool {
        self.view.get_record().end.as_ref().is_some_and(|end| end.manifest.is_some())
    }

    /// Returns an error with `problem` and its causes. It is transient if `may_recover` is set, or if a host
    /// that could solve the problem may return.
    pub fn create_error(&self, problem: &str, may_recover: bool) -> RequestError {
        let (mut reasons, is_transient) = self.survey.describe_failures();
        if reasons.len() > MAX_REASON_COUNT {
            let omitted_count = reasons.drain(MAX_REASON_COUNT..).count();
            reasons.push(format!("and {omitted_count} further hosts"));
        }
        let code = if is_transient || may_recover {
            ErrorCode::HostUnavailable
        } else {
            ErrorCode::NotFound
        };
        let separator = if reasons.is_empty() { "" } else { "; " };
        RequestError::new(code, format!("{problem}{separator}{}", reasons.join("; ")))
    }
}

/// Adds to the end of `record` what `survey` has established.
fn apply_survey(record: &mut MatchRecord, survey: &Survey, goal: Goal<'_>) {
    let leaving_host = if let Goal::Drain(host) = goal { Some(host) } else { None };
    let mut hosts = survey.list_complete_hosts(None);
    hosts.retain(|(name, it)| {
        it.has_part()
            && (leaving_host.is_none() || !it.is_draining)
            && Some(name.as_str()) != leaving_host
    });
    let is_holder = |name: &String| list_holders(record).any(|holder| holder == name);
    hosts.sort_by_key(|(name, inventory)| (inventory.is_draining, !is_holder(name)));
    // A draining host becomes a holder only if the quorum needs it.
    let holder_count =
        hosts.iter().filter(|(_, it)| !it.is_draining).count().max(survey.get_quorum());
    let names: Vec<_> = hosts.iter().take(holder_count).map(|(name, _)| (*name).clone()).collect();
    let new_holders: Vec<_> = names.iter().filter(|name| !is_holder(name)).cloned().collect();
    let Some(end) = record.end.as_mut().filter(|_| !survey.is_export_running()) else { return };
    end.copy_hosts.extend(new_holders);
    let get_files = |end: &MatchEnd| end.manifest.as_ref().map(|manifest| manifest.files.clone());
    let previous_files = get_files(end);
    survey.update_end(end);
    // The first manifest decides between the results of the members. A later one can outvote unverified files.
    let is_decision = get_files(end) != previous_files;
    if let Some(has_majority) = survey.compare_executions().filter(|_| is_decision) {
        record.drift_count += 1;
        record.undecided_count += u32::from(!has_majority);
    }
    // The length of a lost match then no longer depends on the drained host. Release 0.2.0 reads no manifest.
    let is_length_open = end.artifact_lengths.is_none();
    if let Some(host) = leaving_host.filter(|_| is_length_open && !names.is_empty())
        && survey.find_inventory(host).is_some_and(|inventory| !inventory.is_partial)
    {
        end.drained_hosts.retain(|name| name != host && !names.contains(name));
        end.drained_hosts.push(host.into());
        end.drained_hosts.sort();
    }
}

impl ApiState {
    /// Stores `record` unless that of `view` has changed, and updates `view`. Returns whether `record` is stored.
    pub(super) async fn swap_ended_record(
        &self,
        view: &mut MatchView,
        record: &MatchRecord,
    ) -> ApiResult<bool> {
        let (name, revision) = (&record.descriptor.name, view.stored.record.revision);
        match self.arbiter.compare_and_swap(name, revision, record).await? {
            Some(current) if current.value.descriptor.id == record.descriptor.id => {
                view.stored.record = current
            }
            _ => *view = self.reread_match(view).await?,
        }
        Ok(view.get_record() == record)
    }

    /// Returns the ended match of `view` once its results are saved, or that takes a fault or a long export.
    pub(in crate::api) async fn wait_for_manifest(self: &Arc<Self>, view: MatchView) -> MatchView {
        let is_done = Reconciliation::has_manifest;
        let attempt = Reconciliation::run_until(self, view.clone(), Goal::ServeFiles, is_done);
        match tokio::time::timeout(STOP_DELAY_LIMIT, attempt).await {
            Ok(Ok(outcome)) => outcome.view,
            _ => view,
        }
    }
}
