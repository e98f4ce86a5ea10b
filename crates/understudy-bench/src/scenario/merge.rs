//! The merge of the recordings of many machines into one report.

use std::path::PathBuf;

use anyhow::{Context, Result};
use understudy_protocol::time::WallTime;

use super::failover::add_freeze_targets;
use super::parse_unix_time;
use crate::recording::Recording;
use crate::report::Report;
use crate::report::declared::{DeclaredFault, attribute_losses};
use crate::report::inference::infer_faults;

fn parse_fault(text: &str) -> Result<DeclaredFault, &'static str> {
    let (time, names) = text.split_once('@').unwrap_or((text, ""));
    let names = names.split_terminator(',').map(str::to_owned).collect();
    Ok(DeclaredFault { started_at: parse_unix_time(time)?, names })
}

/// The options of a merge.
#[derive(Debug, Clone, clap::Args)]
pub struct MergeArguments {
    /// The recordings of `bench load`
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// A failure, optionally with its hosts or racks [default: every burst of lost members]
    #[arg(long = "failure-at", value_name = "UNIX_SECONDS[@NAME,...]", value_parser = parse_fault)]
    failures: Vec<DeclaredFault>,
    /// A pause, optionally with its hosts or racks; pauses are reported apart from the failures
    #[arg(long = "pause-at", value_name = "UNIX_SECONDS[@NAME,...]", value_parser = parse_fault)]
    pauses: Vec<DeclaredFault>,
    /// An interval in which the conditions of P5 did not hold, such as a partition
    #[arg(long = "blocked", num_args = 2, value_names = ["START", "END"], value_parser = parse_unix_time)]
    blocked_times: Vec<WallTime>,
    /// Compare with the targets for a rack instead of those for a host
    #[arg(long = "rack")]
    fails_racks: bool,
}

/// Merges recordings into one report. A file that cannot be read becomes a problem of the report.
pub fn run_merge(arguments: &MergeArguments, report: &mut Report) -> Result<()> {
    let mut recording = Recording::default();
    let mut errors = Vec::new();
    for path in &arguments.files {
        match Recording::read_file(path) {
            Ok(share) => recording
                .merge_recording(share)
                .with_context(|| format!("merge {}", path.display()))?,
            Err(error) => errors.push(error),
        }
    }
    if errors.len() == arguments.files.len() {
        return Err(errors.swap_remove(0));
    }
    report.problems.extend(errors.iter().map(|error| format!("{error:#}")));
    if !arguments.failures.is_empty() || !arguments.pauses.is_empty() {
        let notes = attribute_losses(&mut recording, &arguments.failures, &arguments.pauses)?;
        report.notes.extend(notes);
    } else if recording.faults.is_empty() {
        recording.faults = infer_faults(&recording);
    }
    recording
        .blocked_intervals
        .extend(arguments.blocked_times.as_chunks().0.iter().map(|&[start, end]| (start, end)));
    let freeze = report.add_recording(recording);
    add_freeze_targets(report, &freeze, None, arguments.fails_racks);
    Ok(())
}
