//! The older part of the failover history of a match. It has a key of its own, so that the size of a
//! listing does not grow with the histories.

use serde::{Deserialize, Serialize};
use understudy_arbiter::{Arbiter, ArbiterError};
use understudy_protocol::ids::{MatchId, Revision};
use understudy_protocol::records::{ReconfigurationCause, ReconfigurationReport, StoredRecord};

/// The bound on the history of a match. The oldest report is dropped.
pub(crate) const MAX_HISTORY_LENGTH: usize = 16;

/// The latest reports, which stay in the status. A start and a first failover then need no archive.
pub(crate) const MAX_STATUS_HISTORY_LENGTH: usize = 2;

/// The reports that have left the status of a match.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct HistoryArchive {
    /// The archive is obsolete if this differs from the identifier of the match.
    pub id: MatchId,
    /// Oldest first.
    pub reports: Vec<ReconfigurationReport>,
}

impl StoredRecord for HistoryArchive {
    const KEY_PREFIX: &'static str = "history/";
}

/// Returns whether `report` is of a change that nobody asked for.
pub(crate) fn is_failure(report: &ReconfigurationReport) -> bool {
    !matches!(report.cause, ReconfigurationCause::Start | ReconfigurationCause::Migration)
}

/// Removes and returns the reports that need not stay in the status. The latest failure stays, so
/// that the overview finds it after any number of migrations.
pub(crate) fn split_history(
    history: &mut Vec<ReconfigurationReport>,
) -> Vec<ReconfigurationReport> {
    let failure = history.iter().rfind(|report| is_failure(report)).cloned();
    let older_count = history.len().saturating_sub(MAX_STATUS_HISTORY_LENGTH);
    history.extract_if(..older_count, |report| Some(&*report) != failure.as_ref()).collect()
}

/// Adds `reports` to `history`, which then is ordered, bounded and free of duplicates.
/// A report without measurements stands in for one of its epoch and cause, until that arrives.
pub(crate) fn merge_history(
    history: &mut Vec<ReconfigurationReport>,
    reports: impl IntoIterator<Item = ReconfigurationReport>,
) {
    history.extend(reports);
    history.sort_by_key(|it| {
        (it.epoch, it.has_measurements(), it.completed_at, it.replaced_host.clone())
    });
    let measured = history.iter().filter(|it| it.has_measurements());
    let measured: Vec<_> = measured.map(|it| (it.epoch, it.cause)).collect();
    history.retain(|it| it.has_measurements() || !measured.contains(&(it.epoch, it.cause)));
    history.dedup_by(|later, earlier| {
        (later.epoch, later.cause) == (earlier.epoch, earlier.cause)
            && (later == earlier || !earlier.has_measurements())
    });
    history.drain(..history.len().saturating_sub(MAX_HISTORY_LENGTH));
}

/// Adds `reports` to the archive of the match `id`, which is named `name`.
pub(crate) async fn archive_history(
    arbiter: &Arbiter,
    name: &str,
    id: MatchId,
    reports: &[ReconfigurationReport],
) -> Result<(), ArbiterError> {
    if reports.is_empty() {
        return Ok(());
    }
    let mut stored = arbiter.get_record::<HistoryArchive>(name).await?;
    loop {
        let previous =
            stored.as_ref().map(|stored| &stored.value).filter(|archive| archive.id == id);
        let mut merged = previous.cloned().unwrap_or(HistoryArchive { id, reports: Vec::new() });
        merge_history(&mut merged.reports, reports.iter().cloned());
        if previous == Some(&merged) {
            return Ok(());
        }
        let expected = stored.map_or(Revision(0), |stored| stored.revision);
        stored = arbiter.compare_and_swap(name, expected, &merged).await?;
    }
}

#[cfg(test)]
mod tests {
    use understudy_protocol::time::WallTime;

    use super::*;

    fn create_report(resumed_microseconds: u64) -> ReconfigurationReport {
        let fields = serde_json::json!([
            2,
            "backup_lost",
            "a",
            "b",
            1,
            0,
            0,
            0,
            resumed_microseconds,
            0,
            0,
            null
        ]);
        serde_json::from_value(fields).unwrap()
    }

    #[test]
    fn reads_an_archive_of_release_0_2_0() {
        let fixture =
            include_str!("../../understudy-arbiter/tests/arbiter/release_0_2_0/shard_0.txt");
        let value = fixture.lines().find_map(|line| line.strip_prefix("understudy/history/moved "));
        let archive = HistoryArchive::decode_record(value.unwrap().as_bytes()).unwrap();
        let epochs: Vec<_> = archive.reports.iter().map(|report| report.epoch.0).collect();
        assert_eq!(epochs, [1, 2, 3]);
    }

    #[test]
    fn keeps_each_change_of_one_epoch_once() {
        let first = create_report(70);
        let second = ReconfigurationReport { completed_at: WallTime(2), ..first.clone() };
        let mut history = vec![second.clone()];
        merge_history(&mut history, [first.clone(), second.clone(), create_report(0)]);
        assert_eq!(history, [first, second]);
    }

    #[test]
    fn a_report_with_measurements_replaces_one_without_in_either_order() {
        for [first, second] in [[0, 70], [70, 0]] {
            let mut history = vec![create_report(first)];
            merge_history(&mut history, [create_report(second)]);
            assert_eq!(history, [create_report(70)]);
        }
    }
}
