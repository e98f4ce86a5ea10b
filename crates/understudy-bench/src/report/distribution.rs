//! Percentiles of durations that may be infinite.

use std::fmt;

use serde::{Serialize, Serializer};

use crate::history::latency::LatencyHistogram;

/// A duration in milliseconds. In JSON it is a number or the string `"infinite"`.
#[derive(Debug, Clone, Copy, Default, PartialEq, PartialOrd)]
pub struct Milliseconds(pub f64);

impl Serialize for Milliseconds {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.0.is_finite() {
            serializer.serialize_f64((self.0 * 1e3).round() / 1e3)
        } else {
            serializer.serialize_str("infinite")
        }
    }
}

impl fmt::Display for Milliseconds {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let precision = if self.0.abs() < 10.0 { 2 } else { 1 };
        if self.0.is_finite() {
            formatter.pad(&format!("{:.precision$}", self.0))
        } else {
            formatter.pad("infinite")
        }
    }
}

/// The summary of some durations. The percentiles are by nearest rank, and 0 without samples.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize)]
pub struct Distribution {
    /// The number of samples.
    pub count: u64,
    /// The median.
    pub p50_ms: Milliseconds,
    /// The 99th percentile.
    pub p99_ms: Milliseconds,
    /// The 99.9th percentile.
    pub p999_ms: Milliseconds,
    /// The maximum.
    pub max_ms: Milliseconds,
}

impl Distribution {
    /// Summarizes samples in milliseconds.
    pub fn summarize_samples(samples: impl IntoIterator<Item = f64>) -> Self {
        let mut samples: Vec<f64> = samples.into_iter().collect();
        samples.sort_by(f64::total_cmp);
        Self::collect_quantiles(samples.len() as u64, |quantile| {
            let rank = (quantile * samples.len() as f64).ceil() as usize;
            samples.get(rank.saturating_sub(1)).copied().unwrap_or(0.0)
        })
    }

    /// Summarizes a histogram.
    pub fn summarize_histogram(histogram: &LatencyHistogram) -> Self {
        Self::collect_quantiles(histogram.get_sample_count(), |quantile| {
            histogram.compute_quantile(quantile)
        })
    }

    /// Returns the difference from `baseline` at each percentile.
    pub fn subtract_baseline(&self, baseline: &Self) -> Self {
        Self {
            count: self.count,
            p50_ms: Milliseconds(self.p50_ms.0 - baseline.p50_ms.0),
            p99_ms: Milliseconds(self.p99_ms.0 - baseline.p99_ms.0),
            p999_ms: Milliseconds(self.p999_ms.0 - baseline.p999_ms.0),
            max_ms: Milliseconds(self.max_ms.0 - baseline.max_ms.0),
        }
    }

    fn collect_quantiles(count: u64, compute_quantile: impl Fn(f64) -> f64) -> Self {
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| Milliseconds(compute_quantile(quantile)));
        Self { count, p50_ms, p99_ms, p999_ms, max_ms }
    }

    /// Writes the heading of a table of distributions.
    pub fn write_heading(formatter: &mut fmt::Formatter<'_>, title: &str) -> fmt::Result {
        writeln!(
            formatter,
            "\n{title:<44}{:>9}{:>9}{:>9}{:>9}{:>11}",
            "p50", "p99", "p99.9", "max", "samples"
        )
    }

    /// Writes one row of that table, unless there are no samples.
    pub fn write_row(&self, formatter: &mut fmt::Formatter<'_>, label: &str) -> fmt::Result {
        let Self { count, p50_ms, p99_ms, p999_ms, max_ms } = self;
        if *count == 0 {
            return Ok(());
        }
        writeln!(formatter, "  {label:<42}{p50_ms:>9}{p99_ms:>9}{p999_ms:>9}{max_ms:>9}{count:>11}")
    }
}
