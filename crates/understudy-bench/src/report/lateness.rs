//! How much later output arrives while one follower is slow.

use std::fmt;

use serde::Serialize;

use super::Report;
use super::distribution::Distribution;
use crate::history::latency::{LatencyHistogram, Measurements};

/// The limit of T8 on the further delay of output, at p99.
pub(crate) const MAX_OUTPUT_DELAY_MILLISECONDS: f64 = 5.0;
/// The lateness of a tick is known to within the time between two inputs, about a millisecond.
pub(crate) const MAX_TICK_DELAY_MILLISECONDS: f64 = 1.0;

/// One latency of the same matches before a fault and during it.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct LatencyChange {
    /// Before the fault.
    pub baseline: Distribution,
    /// During the fault.
    pub during_fault: Distribution,
}

impl LatencyChange {
    fn get_further_p99(&self) -> f64 {
        self.during_fault.p99_ms.0 - self.baseline.p99_ms.0
    }
}

/// The latencies that T8 limits.
#[derive(Debug, Clone, Serialize)]
pub struct LatenessReport {
    /// From the time at which a tick was due to the arrival of its update.
    pub update: LatencyChange,
    /// From sending a ping to the arrival of its reply.
    pub reply: LatencyChange,
    /// A lower bound on how late each tick started.
    pub tick_start: LatencyChange,
}

impl LatenessReport {
    /// Compares the measurements `during_fault` with those of the `baseline`.
    pub fn new(baseline: &Measurements, during_fault: &Measurements) -> Self {
        let compare_histograms = |select: fn(&Measurements) -> &LatencyHistogram| LatencyChange {
            baseline: Distribution::summarize_histogram(select(baseline)),
            during_fault: Distribution::summarize_histogram(select(during_fault)),
        };
        Self {
            update: compare_histograms(|it| &it.update_latency),
            reply: compare_histograms(|it| &it.reply_latency),
            tick_start: compare_histograms(|it| &it.tick_lateness),
        }
    }

    fn list_rows(&self) -> [(&'static str, LatencyChange, f64); 3] {
        [
            ("tick updates", self.update, MAX_OUTPUT_DELAY_MILLISECONDS),
            ("replies", self.reply, MAX_OUTPUT_DELAY_MILLISECONDS),
            ("tick starts", self.tick_start, MAX_TICK_DELAY_MILLISECONDS),
        ]
    }
}

impl Report {
    /// Adds `lateness` and its targets. A latency that has samples only before the fault is infinite.
    pub fn add_lateness(&mut self, lateness: LatenessReport) {
        for (label, change, limit) in lateness.list_rows() {
            let has_samples = change.during_fault.count > 0;
            let delay = if has_samples { change.get_further_p99() } else { f64::INFINITY };
            if change.baseline.count > 0 {
                self.add_target(&format!("T8 further lateness of {label} p99 (ms)"), delay, limit);
            }
        }
        self.lateness = Some(lateness);
    }
}

impl fmt::Display for LatenessReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Distribution::write_heading(formatter, "Lateness in ms")?;
        for (label, change, _) in self.list_rows() {
            change.baseline.write_row(formatter, &format!("{label} before the fault"))?;
            change.during_fault.write_row(formatter, &format!("{label} during the fault"))?;
        }
        Ok(())
    }
}
