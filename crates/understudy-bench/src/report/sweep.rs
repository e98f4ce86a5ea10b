//! The freeze as a function of one parameter.

use std::fmt;

use serde::Serialize;

use super::Report;
use super::distribution::Distribution;
use super::freeze::KindSummary;

/// One run of a sweep.
#[derive(Debug, Clone, Serialize)]
pub struct SweepPoint {
    /// The value of the parameter.
    pub value: f64,
    /// `current` or `baseline`.
    pub build: &'static str,
    /// The failures, unless the run ended before the first.
    pub summary: Option<KindSummary>,
    /// The freeze of the unprotected control.
    pub unprotected: Distribution,
    /// The subdirectory for the files of `report`.
    pub directory_name: String,
    /// The whole report of the run.
    #[serde(skip)]
    pub report: Report,
}

/// The runs of a sweep.
#[derive(Debug, Clone, Serialize)]
pub struct SweepReport {
    /// The parameter, with its unit.
    pub parameter: &'static str,
    /// The runs in order.
    pub points: Vec<SweepPoint>,
}

impl fmt::Display for SweepReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "\nFreeze in ms of the matches that lost their primary, by {}\n{:>9}{:>10}{:>9}{:>9}{:>9}{:>9}{:>13}{:>21}{:>11}{:>11}",
            self.parameter,
            "value",
            "build",
            "p50",
            "p99",
            "max",
            "samples",
            "control p99",
            "after detection p99",
            "KiB sent",
            "staged (s)"
        )?;
        for SweepPoint { value, build, summary, unprotected, .. } in &self.points {
            write!(formatter, "{value:>9}{build:>10}")?;
            let Some(summary) = summary else {
                writeln!(formatter, "  no result")?;
                continue;
            };
            let Distribution { count, p50_ms, p99_ms, max_ms, .. } = summary.roles.lost_primary;
            let control = (unprotected.count > 0).then(|| unprotected.p99_ms.to_string());
            let restaging = summary.restaging_seconds.map(|seconds| format!("{seconds:.1}"));
            let [control, restaging] = [control, restaging].map(|it| it.unwrap_or("-".into()));
            writeln!(
                formatter,
                "{p50_ms:>9}{p99_ms:>9}{max_ms:>9}{count:>9}{control:>13}{:>21}{:>11.1}{restaging:>11}",
                summary.after_detection.p99_ms, summary.mean_sent_kib
            )?;
        }
        Ok(())
    }
}
