//! The rates and latencies of the starts and stops of matches.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::Serialize;

use super::distribution::Distribution;
use crate::recording::{Operation, OperationKind, Recording};

/// An operation that begins within this time after a failure counts as concurrent with it.
const FAILURE_WINDOW: Duration = Duration::from_secs(5);

/// The operations of one kind.
#[derive(Debug, Clone, Serialize)]
pub struct OperationSummary {
    /// The latency of those that succeeded, retries included.
    pub latency: Distribution,
    /// The same for those that began in the 5 s after a failure.
    pub latency_after_failure: Distribution,
    /// The number of those that failed.
    pub failed_count: usize,
    /// The number of those that were in progress at the end.
    pub unfinished_count: usize,
    /// The time from the first beginning to the last success.
    pub elapsed_seconds: f64,
    /// The successes per second in that time.
    pub rate: f64,
}

impl OperationSummary {
    fn summarize_operations(recording: &Recording, operations: &[&Operation]) -> Self {
        let successes = || {
            (operations.iter().filter(|operation| operation.is_successful)).filter_map(|it| {
                Some((it.started_at, Duration::from_micros(it.latency_microseconds?)))
            })
        };
        let get_milliseconds = |(_, latency): (_, Duration)| latency.as_secs_f64() * 1e3;
        let after_failure = successes().filter(|(time, _)| {
            (recording.faults.iter())
                .any(|fault| (fault.started_at..fault.started_at + FAILURE_WINDOW).contains(time))
        });
        let first_start = operations.iter().map(|it| it.started_at).min().unwrap_or_default();
        let last_end = successes().map(|(time, latency)| time + latency).max().unwrap_or_default();
        let elapsed_seconds = (last_end - first_start).as_secs_f64();
        let success_count = successes().count();
        let unfinished_count =
            operations.iter().filter(|it| it.latency_microseconds.is_none()).count();
        Self {
            latency: Distribution::summarize_samples(successes().map(get_milliseconds)),
            latency_after_failure: Distribution::summarize_samples(
                after_failure.map(get_milliseconds),
            ),
            failed_count: operations.len() - success_count - unfinished_count,
            unfinished_count,
            elapsed_seconds,
            rate: if success_count == 0 { 0.0 } else { success_count as f64 / elapsed_seconds },
        }
    }
}

/// The operations of a run, by kind.
#[derive(Debug, Clone, Default, Serialize)]
pub struct OperationReport(pub BTreeMap<OperationKind, OperationSummary>);

impl OperationReport {
    /// Summarizes the operations of `recording`.
    pub fn summarize_recording(recording: &Recording) -> Self {
        let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for operation in &recording.operations {
            groups.entry(operation.kind).or_default().push(operation);
        }
        let summarize_group = |(kind, operations): (_, Vec<_>)| {
            (kind, OperationSummary::summarize_operations(recording, &operations))
        };
        Self(groups.into_iter().map(summarize_group).collect())
    }
}

impl fmt::Display for OperationReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.0.is_empty() {
            Distribution::write_heading(formatter, "Operator API in ms")?;
        }
        for (kind, summary) in &self.0 {
            let label = match kind {
                OperationKind::Start => "start, with tokens",
                OperationKind::ChurnStart => "churn: start",
                OperationKind::ChurnStop => "churn: stop",
                OperationKind::ChurnRemoval => "churn: removal",
            };
            summary.latency.write_row(formatter, label)?;
            summary.latency_after_failure.write_row(formatter, "  in the 5 s after a failure")?;
            let OperationSummary {
                latency,
                failed_count,
                unfinished_count,
                elapsed_seconds,
                rate,
                ..
            } = summary;
            writeln!(
                formatter,
                "    {} succeeded in {elapsed_seconds:.1} s ({rate:.1}/s), {failed_count} failed, \
                 {unfinished_count} unfinished",
                latency.count
            )?;
        }
        Ok(())
    }
}
