//! The summary of a cluster that the status page shows.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use axum::Json;
use axum::extract::State;
use futures_util::future::try_join_all;
use understudy_arbiter::ListOptions;
use understudy_core::placement::HostSummary;
use understudy_operator::api::{
    FailedHost, MatchInfo, MatchState, Overview, PoolInfo, RecentFailover, RecentMatch,
};
use understudy_protocol::ids::MatchId;
use understudy_protocol::records::{ReconfigurationCause, ReconfigurationReport};
use understudy_protocol::time::WallTime;

use super::error::ApiResult;
use super::host_table::{AgentCondition, HostTable};
use super::match_scan::{MatchBatch, MatchScan};
use super::summary::{
    count_members, describe_failover, explain_shortage, summarize_match, summarize_state,
};
use super::{ApiState, SharedState};
use crate::match_history::{HistoryArchive, is_failure};

/// The bound on each list: of failures, of migrations, of failed hosts, and of the matches in one state.
const MAX_LIST_LENGTH: usize = 50;
/// An overview is reused for this long for each `MATCHES_PER_LIFETIME` that it covers, which bounds the
/// load that open status pages put on the arbiter.
const OVERVIEW_LIFETIME: Duration = Duration::from_secs(2);
const MATCHES_PER_LIFETIME: u64 = 32_768;

/// Summarize the cluster.
#[utoipa::path(
    get, path = "/v1/overview",
    responses((status = OK, description = "The summary, which may be seconds old", body = Overview)),
)]
pub(super) async fn get_overview(State(state): SharedState) -> ApiResult<Json<Overview>> {
    let mut cache = state.cached_overview.lock().await;
    let is_current = |(computed_at, overview): &(Instant, Overview)| {
        let factor = overview.match_counts.values().sum::<u64>().div_ceil(MATCHES_PER_LIFETIME);
        computed_at.elapsed() < OVERVIEW_LIFETIME * factor.max(1) as u32
    };
    let entry = match cache.take().filter(is_current) {
        Some(entry) => entry,
        None => {
            let overview = compute_overview(&state).await?;
            (Instant::now(), overview)
        }
    };
    let (computed_at, overview) = cache.insert(entry);
    Ok(Json(Overview { age_seconds: computed_at.elapsed().as_secs_f64(), ..overview.clone() }))
}

struct MatchReport {
    id: MatchId,
    name: String,
    report: ReconfigurationReport,
}

/// What the batches of a scan add up to.
#[derive(Default)]
struct Totals {
    match_counts: BTreeMap<MatchState, u64>,
    recent_matches: BTreeMap<MatchState, Vec<RecentMatch>>,
    underreplicated_count: u64,
    underreplicated_matches: Vec<RecentMatch>,
    reports: Vec<MatchReport>,
    failed_hosts: HashMap<String, FailedHost>,
    /// The matches that `failed_hosts` counts, each with the name of the host.
    counted_failures: HashSet<(MatchId, String)>,
}

impl Totals {
    /// It takes milliseconds, which a claim must not wait for, so it runs on a blocking thread.
    fn add_batch(&mut self, state: &ApiState, batch: MatchBatch) {
        let failure_times = state.list_failure_times(&batch.hosts);
        let fleet = state.node.get_membership().list_hosts();
        for stored in batch.matches {
            let record = stored.record.value;
            let match_state = summarize_state(&record, stored.status.as_ref(), &batch.hosts);
            *self.match_counts.entry(match_state).or_default() += 1;
            if let Some(mut change) = failure_times.describe_change(&record, &batch.hosts) {
                if match_state == MatchState::Lost && record.end.is_some() {
                    change.reason.insert_str(0, "recorded as lost at this time: ");
                }
                self.recent_matches.entry(match_state).or_default().push(change);
            }
            if match_state == MatchState::Protected
                && count_members(&record, &batch.hosts, AgentCondition::Live)
                    < record.descriptor.get_copy_count()
            {
                let summary = summarize_match(&record, stored.status.as_ref(), &batch.hosts);
                self.add_shortage(summary, &batch.hosts, &fleet);
            }
            let history = stored.status.map(|status| status.history).unwrap_or_default();
            self.add_reports(record.descriptor.id, &record.descriptor.name, history);
        }
        for matches in self.recent_matches.values_mut() {
            // The sort is stable, so matches that fail together stay in the order of their names.
            matches.sort_by_key(|recent| (recent.changed_at.is_some(), Reverse(recent.changed_at)));
            matches.truncate(MAX_LIST_LENGTH);
        }
        self.keep_latest_reports();
    }

    fn add_shortage(&mut self, summary: MatchInfo, hosts: &HostTable, fleet: &[HostSummary]) {
        let (member_count, copy_count) = (summary.members.len(), summary.copy_count);
        self.underreplicated_count += u64::from(member_count < copy_count.into());
        if self.underreplicated_matches.len() < MAX_LIST_LENGTH
            && let Some(cause) = explain_shortage(&summary, hosts, fleet)
        {
            self.underreplicated_matches.push(RecentMatch {
                name: summary.name,
                changed_at: None,
                reason: format!(
                    "{member_count} of {copy_count} copies: {}",
                    cause.get_description()
                ),
                members: summary.members,
            });
        }
    }

    fn add_failed_hosts(&mut self, id: MatchId, history: &[ReconfigurationReport]) {
        use ReconfigurationCause::{BackupLost, PrimaryLost};

        for report in history.iter().filter(|it| matches!(it.cause, PrimaryLost | BackupLost)) {
            let Some(name) = &report.replaced_host else { continue };
            let host = self.failed_hosts.entry(name.clone()).or_insert_with(|| FailedHost {
                name: name.clone(),
                latest_failover_at: SystemTime::UNIX_EPOCH,
                match_count: 0,
                max_freeze_seconds: 0.0,
            });
            let freeze_seconds = Duration::from_micros(report.freeze_microseconds).as_secs_f64();
            host.latest_failover_at = host.latest_failover_at.max(report.completed_at.into());
            host.match_count += u64::from(self.counted_failures.insert((id, name.clone())));
            host.max_freeze_seconds = host.max_freeze_seconds.max(freeze_seconds);
        }
    }

    fn add_reports(&mut self, id: MatchId, name: &str, reports: Vec<ReconfigurationReport>) {
        self.add_failed_hosts(id, &reports);
        let reports = reports.into_iter().filter(|it| it.cause != ReconfigurationCause::Start);
        self.reports.extend(reports.map(|report| MatchReport { id, name: name.into(), report }));
    }

    /// Failures and migrations have a bound each, so that a drain hides no failure.
    fn keep_latest_reports(&mut self) {
        let get_order = |it: &MatchReport| -> (Reverse<WallTime>, _, _) {
            (Reverse(it.report.completed_at), it.id, it.report.epoch)
        };
        self.reports.sort_by_key(get_order);
        self.reports.dedup_by_key(|it| get_order(it));
        let mut counts = [0; 2];
        self.reports.retain(|it| {
            let count = &mut counts[usize::from(is_failure(&it.report))];
            *count += 1;
            *count <= MAX_LIST_LENGTH
        });
    }

    /// Adds older reports of the matches in `reports`. A status has the latest report and the latest
    /// failure of its match, so no other match can have a recent one.
    async fn add_archived_reports(&mut self, state: &ApiState) -> ApiResult<()> {
        let matches: BTreeSet<_> = self.reports.iter().map(|it| (it.id, it.name.clone())).collect();
        let reads =
            matches.iter().map(|(_, name)| state.arbiter.get_record::<HistoryArchive>(name));
        for ((id, name), archive) in matches.iter().zip(try_join_all(reads).await?) {
            if let Some(archive) = archive.filter(|archive| archive.value.id == *id) {
                self.add_reports(*id, name, archive.value.reports);
            }
        }
        self.keep_latest_reports();
        Ok(())
    }
}

async fn compute_overview(state: &Arc<ApiState>) -> ApiResult<Overview> {
    let mut totals = Totals::default();
    let mut scan = MatchScan::start_scan(state.clone(), ListOptions::default()).await?;
    while let Some(batch) = scan.read_batch().await? {
        let state = state.clone();
        let add_batch = move || {
            totals.add_batch(&state, batch);
            totals
        };
        totals = tokio::task::spawn_blocking(add_batch).await?;
    }
    totals.add_archived_reports(state).await?;
    let pools = state.get_store().list_pools().await?;
    let mut failed_hosts: Vec<_> = totals.failed_hosts.into_values().collect();
    failed_hosts.sort_by_key(|host| (Reverse(host.latest_failover_at), host.name.clone()));
    failed_hosts.truncate(MAX_LIST_LENGTH);
    let describe_report = |MatchReport { name, report, .. }| RecentFailover {
        name,
        failover: describe_failover(&report),
    };
    Ok(Overview {
        served_by: state.host_name.clone(),
        age_seconds: 0.0,
        hosts: state.describe_hosts(scan.into_hosts()),
        match_counts: totals.match_counts,
        recent_matches: totals.recent_matches,
        underreplicated_count: totals.underreplicated_count,
        underreplicated_matches: totals.underreplicated_matches,
        recent_failovers: totals.reports.into_iter().map(describe_report).collect(),
        failed_hosts,
        recent_events: state.get_store().list_recent_events(MAX_LIST_LENGTH).await?,
        tokens: state.tokens.store.get_known_table().list_tokens(SystemTime::now().into()),
        pools: pools.into_iter().map(|pool| PoolInfo { template: None, ..pool }).collect(),
    })
}
