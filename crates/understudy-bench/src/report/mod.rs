//! The result of a benchmark, as text, JSON and SVG plots.

pub mod balance;
pub mod declared;
pub mod distribution;
pub mod freeze;
pub mod inference;
pub mod lateness;
pub mod memory;
pub mod operations;
pub mod overhead;
pub mod plot;
pub mod promises;
pub mod roles;
pub mod stages;
pub mod staging;
pub mod sweep;
mod targets;

#[cfg(test)]
mod tests;

use std::fmt;
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;

use crate::recording::Recording;
use balance::BalanceSample;
use distribution::Distribution;
use freeze::{FreezeReport, collect_unprotected_samples};
use lateness::LatenessReport;
use memory::ResourceSample;
use operations::OperationReport;
use overhead::{LatencyReport, UsageRow};
use promises::PromiseResults;
use sweep::SweepReport;

const REPORT_FORMAT_VERSION: u32 = 1;

/// A measured figure beside its target.
#[derive(Debug, Clone, Serialize)]
pub struct TargetResult {
    /// What was measured, with its unit.
    pub name: String,
    /// The figure. In JSON an infinite one is null.
    pub value: f64,
    /// The largest value that meets the target.
    pub limit: f64,
    /// Whether the target is met.
    pub is_met: bool,
}

/// The result of a benchmark. Each scenario fills the parts that it measures.
#[derive(Debug, Clone, Serialize)]
pub struct Report {
    version: u32,
    /// The command line that produced the report.
    pub command: String,
    /// The number of cores that the benchmark could use.
    pub core_count: usize,
    /// Whether the promises held.
    pub verdict: PromiseResults,
    /// The freeze.
    pub freeze: Option<FreezeReport>,
    /// The freeze as a function of one parameter.
    pub sweep: Option<SweepReport>,
    /// The load of the hosts before, in and after a storm of pauses.
    pub balance: Vec<BalanceSample>,
    /// The starts and stops of matches.
    pub operations: OperationReport,
    /// The added latency.
    pub latency: Option<LatencyReport>,
    /// The lateness of output while one follower is slow.
    pub lateness: Option<LatenessReport>,
    /// The CPU and memory overhead.
    pub usage: Vec<UsageRow>,
    /// The use of resources over time.
    pub resources: Vec<ResourceSample>,
    /// Leaks, crashed agents and clusters that did not settle. Each one fails the run.
    pub problems: Vec<String>,
    /// Circumstances that bear on the figures.
    pub notes: Vec<String>,
    /// The figures that have targets. A missed target does not fail the run.
    pub targets: Vec<TargetResult>,
    /// The observations behind `freeze`.
    #[serde(skip)]
    pub recording: Option<Recording>,
}

impl Default for Report {
    fn default() -> Self {
        Self {
            version: REPORT_FORMAT_VERSION,
            command: std::env::args().collect::<Vec<_>>().join(" "),
            core_count: crate::count_cores(),
            verdict: PromiseResults::default(),
            freeze: None,
            sweep: None,
            balance: Vec::new(),
            operations: OperationReport::default(),
            latency: None,
            lateness: None,
            usage: Vec::new(),
            resources: Vec::new(),
            problems: Vec::new(),
            notes: Vec::new(),
            targets: Vec::new(),
            recording: None,
        }
    }
}

impl Report {
    /// Checks `recording` against the promises.
    pub fn check_recording(&mut self, recording: &Recording) {
        self.verdict.check_recording(recording);
        self.problems.extend(recording.problems.iter().cloned());
    }

    /// Checks `recording` and summarizes its faults.
    pub fn add_recording(&mut self, recording: Recording) -> FreezeReport {
        self.check_recording(&recording);
        let freeze = FreezeReport::summarize_recording(&recording);
        self.operations = OperationReport::summarize_recording(&recording);
        self.recording = Some(recording);
        self.freeze.insert(freeze).clone()
    }

    /// Adds the freeze in `control`, a recording of the unprotected binary, in windows as long as
    /// those of the faults of [`Report::add_recording`].
    pub fn add_control(&mut self, control: &Recording) {
        if let Some((freeze, recording)) = self.freeze.as_mut().zip(self.recording.as_ref()) {
            let samples = collect_unprotected_samples(control, recording.list_window_lengths());
            freeze.unprotected = Distribution::summarize_samples(samples);
        }
    }

    /// Adds a figure that should be at most `limit`.
    pub fn add_target(&mut self, name: &str, value: f64, limit: f64) {
        self.targets.push(TargetResult { name: name.into(), value, limit, is_met: value <= limit });
    }

    /// Returns whether the promises held and no other problem was found.
    pub fn has_passed(&self) -> bool {
        self.verdict.has_passed() && self.problems.is_empty()
    }

    /// Writes `report.txt`, `report.json`, the recording and the plots into `directory`.
    pub fn write_files(&self, directory: &Path) -> Result<()> {
        let write_all = || {
            std::fs::create_dir_all(directory)?;
            std::fs::write(directory.join("report.txt"), self.to_string())?;
            std::fs::write(directory.join("report.json"), serde_json::to_vec_pretty(self)?)?;
            if let Some(recording) = &self.recording {
                recording.write_file(&directory.join(recording.get_file_name()))?;
                plot::draw_freezes(recording, &directory.join("freeze.svg"))?;
                plot::draw_gaps(recording, &directory.join("gaps.svg"))?;
                if !recording.hosts.is_empty() {
                    plot::draw_failures(recording, directory)?;
                }
            }
            if let Some(sweep) = &self.sweep {
                plot::draw_sweep(sweep, &directory.join("sweep.svg"))?;
                for point in &sweep.points {
                    point.report.write_files(&directory.join(&point.directory_name))?;
                }
            }
            if let Some(latency) = &self.latency {
                plot::draw_latencies(latency, directory)?;
            }
            if !self.resources.is_empty() {
                plot::draw_memory(&self.resources, directory)?;
            }
            anyhow::Ok(())
        };
        write_all().with_context(|| format!("write the report to {}", directory.display()))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(freeze) = &self.freeze {
            freeze.fmt(formatter)?;
        }
        if let Some(sweep) = &self.sweep {
            sweep.fmt(formatter)?;
        }
        if !self.balance.is_empty() {
            balance::write_balance_table(formatter, &self.balance)?;
        }
        self.operations.fmt(formatter)?;
        if let Some(latency) = &self.latency {
            latency.fmt(formatter)?;
        }
        if let Some(lateness) = &self.lateness {
            lateness.fmt(formatter)?;
        }
        if !self.usage.is_empty() {
            overhead::write_usage_table(formatter, &self.usage)?;
        }
        if !self.resources.is_empty() {
            memory::write_memory_table(formatter, &self.resources)?;
        }
        if !self.targets.is_empty() {
            writeln!(formatter, "\n{:<53}{:>9}{:>9}", "Targets", "measured", "limit")?;
        }
        for TargetResult { name, value, limit, is_met } in &self.targets {
            let result = if *is_met { "met" } else { "missed" };
            writeln!(formatter, "  {name:<51}{value:>9.2}{limit:>9.2}  {result}")?;
        }
        self.verdict.fmt(formatter)?;
        self.notes.iter().try_for_each(|note| writeln!(formatter, "  Note: {note}"))?;
        self.problems.iter().try_for_each(|problem| writeln!(formatter, "  PROBLEM: {problem}"))
    }
}
