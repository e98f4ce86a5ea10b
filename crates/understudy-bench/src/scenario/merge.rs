//! The merge of the recordings of many machines into one report.

use std::path::PathBuf;

use anyhow::{Context, Result};
use arena::profile::Profile;
use understudy_protocol::time::WallTime;

use super::parse_unix_time;
use crate::recording::{FailureKind, Recording};
use crate::report::Report;
use crate::report::declared::{DeclaredFault, attribute_losses};
use crate::report::inference::infer_faults;

fn parse_fault(text: &str) -> Result<DeclaredFault, &'static str> {
    let (time, names) = text.split_once('@').unwrap_or((text, ""));
    let names = names.split_terminator(',').map(str::to_owned).collect();
    Ok(DeclaredFault { started_at: parse_unix_time(time)?, names, kind: None })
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
    /// The same for a failure in which the etcd leader died too
    #[arg(long = "failure-with-etcd-leader-at", value_name = "UNIX_SECONDS[@NAME,...]", value_parser = parse_fault)]
    leader_failures: Vec<DeclaredFault>,
    /// The same for a failure of two racks
    #[arg(long = "two-rack-failure-at", value_name = "UNIX_SECONDS[@NAME,...]", value_parser = parse_fault)]
    two_rack_failures: Vec<DeclaredFault>,
    /// The same for a failure of a zone, with the names of its racks
    #[arg(long = "zone-failure-at", value_name = "UNIX_SECONDS[@NAME,...]", value_parser = parse_fault)]
    zone_failures: Vec<DeclaredFault>,
    /// A pause, optionally with its hosts or racks; pauses are reported apart from the failures
    #[arg(long = "pause-at", value_name = "UNIX_SECONDS[@NAME,...]", value_parser = parse_fault)]
    pauses: Vec<DeclaredFault>,
    /// An interval in which the conditions of P5 did not hold, such as a partition
    #[arg(long = "blocked", num_args = 2, value_names = ["START", "END"], value_parser = parse_unix_time)]
    blocked_times: Vec<WallTime>,
    /// The recordings of `bench control`
    #[arg(long = "control", value_name = "FILE", num_args = 1..)]
    control_files: Vec<PathBuf>,
    /// The profile of the load, which selects the targets [default: full]
    #[arg(long, value_enum)]
    profile: Option<Profile>,
    /// Count every failure of a host as one of a rack, also if it names no rack
    #[arg(long = "rack")]
    fails_racks: bool,
}

/// Merges the recordings at `paths`. A file that cannot be read becomes a problem of `report`.
fn merge_files(paths: &[PathBuf], report: &mut Report) -> Result<Recording> {
    let mut recording = Recording::default();
    let mut errors = Vec::new();
    for path in paths {
        match Recording::read_file(path) {
            Ok(share) => recording
                .merge_recording(share)
                .with_context(|| format!("merge {}", path.display()))?,
            Err(error) => errors.push(error),
        }
    }
    if errors.len() == paths.len() {
        return Err(errors.swap_remove(0));
    }
    report.problems.extend(errors.iter().map(|error| format!("{error:#}")));
    Ok(recording)
}

/// Merges recordings into one report.
pub fn run_merge(arguments: &MergeArguments, report: &mut Report) -> Result<()> {
    let mut recording = merge_files(&arguments.files, report)?;
    let mut failures = arguments.failures.clone();
    for (declared, kind) in [
        (&arguments.leader_failures, FailureKind::EtcdLeader),
        (&arguments.two_rack_failures, FailureKind::TwoRacks),
        (&arguments.zone_failures, FailureKind::Zone),
    ] {
        failures.extend(declared.iter().map(|it| DeclaredFault { kind: Some(kind), ..it.clone() }));
    }
    if !failures.is_empty() || !arguments.pauses.is_empty() {
        report.notes.extend(attribute_losses(&mut recording, &failures, &arguments.pauses)?);
    } else if recording.faults.is_empty() {
        recording.faults = infer_faults(&recording);
    }
    for fault in &mut recording.faults {
        if arguments.fails_racks && fault.kind.is_none_or(|kind| kind == FailureKind::Host) {
            fault.kind = Some(FailureKind::Rack);
        }
        fault.kind.get_or_insert(FailureKind::Host);
    }
    recording
        .blocked_intervals
        .extend(arguments.blocked_times.as_chunks().0.iter().map(|&[start, end]| (start, end)));
    report.add_recording(recording);
    if !arguments.control_files.is_empty() {
        let control = merge_files(&arguments.control_files, report)?;
        report.add_control(&control);
    }
    report.add_freeze_targets(arguments.profile, |_| true);
    Ok(())
}
