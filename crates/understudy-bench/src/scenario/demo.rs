//! One host failure, shown as the players see it.

use std::fmt::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use arena::profile::{Profile, TICK_INTERVAL};
use tokio::time::sleep;
use understudy_launcher::LocalClusterOptions;
use understudy_operator::api::MatchInfo;
use understudy_protocol::time::WallTime;

use crate::clock::read_wall_time;
use crate::experiment::Experiment;
use crate::history::RECOVERY_LIMIT;
use crate::load::plan::LoadOptions;
use crate::recording::MatchRecording;
use crate::report::{Report, plot};
use crate::testbed::{Executables, Testbed, TestbedOptions};

const HOST_COUNT: usize = 4;
const MATCH_COUNT: usize = 4;
const PLAY_TIME: Duration = Duration::from_secs(2);
const ROW_INTERVAL: Duration = Duration::from_millis(50);
/// The rows before the failure, and after all matches have resumed.
const CONTEXT_ROW_COUNT: usize = 4;
/// A match that has been silent for this long is shown as frozen.
const FROZEN_AFTER: Duration = TICK_INTERVAL.saturating_mul(2);

/// Returns the files that the dynamic loader reads for `executable`.
fn list_libraries(executable: &Path) -> Result<Vec<PathBuf>> {
    let output = Command::new(executable).env("LD_TRACE_LOADED_OBJECTS", "1").output()?;
    let text = String::from_utf8_lossy(&output.stdout);
    let libraries = text.split_whitespace().filter(|word| word.starts_with('/'));
    Ok(libraries.chain(["/etc/ld.so.cache"]).map(PathBuf::from).collect())
}

/// Runs the demonstration, passing its text to `print_line`, and draws the gaps to `plot_path`.
/// Returns whether the promises held.
pub async fn run_demo(
    executables: &Executables,
    plot_path: &Path,
    print_line: impl Fn(&str) -> Result<()>,
) -> Result<bool> {
    print_line(&format!(
        "Starting {HOST_COUNT} hosts on this machine, and {MATCH_COUNT} matches with 64 bots each."
    ))?;
    let options = TestbedOptions {
        cluster: LocalClusterOptions {
            // The hosts run only this game, so they need not hash the other system files.
            system_paths: Some(list_libraries(&executables.arena)?),
            ..LocalClusterOptions::new(HOST_COUNT)
        },
        ..TestbedOptions::default()
    };
    let mut testbed = Testbed::start_cluster(executables, options).await?;
    let load = LoadOptions::new(MATCH_COUNT, Profile::Full);
    let mut plans = load.plan_matches("demo", MATCH_COUNT);
    // The first host holds two primaries, one backup and one further follower.
    for (plan, members) in plans.iter_mut().zip([[0, 1], [0, 2], [3, 0], [1, 2]]) {
        [plan.primary_host, plan.backup_host] =
            members.map(|index| Some(testbed.list_hosts()[index].name.clone()));
    }
    let mut experiment = Experiment::start_experiment(&mut testbed, &load, &plans).await?;
    let outcome = show_failure(&mut experiment, &print_line).await;

    let mut report = Report::default();
    report.add_recording(experiment.load.finish_load(outcome).await?);
    print_line(report.to_string().trim_end())?;
    let recording = report.recording.as_ref().context("the report has no recording")?;
    plot::draw_gaps(recording, plot_path)
        .with_context(|| format!("write {}", plot_path.display()))?;
    print_line(&format!("\nThe plot of the gaps between updates is {}", plot_path.display()))?;
    Ok(report.has_passed())
}

async fn show_failure(
    experiment: &mut Experiment<'_>,
    print_line: &impl Fn(&str) -> Result<()>,
) -> Result<()> {
    sleep(PLAY_TIME).await;
    experiment.refresh_matches().await?;
    print_line(&format_placement(&experiment.matches))?;

    let names = experiment.matches.iter().map(|info| format!("{:<18}", info.name));
    print_line(&format!(
        "The latest update at the players:\n\n  {:>7}   {}",
        "time",
        names.collect::<String>().trim_end()
    ))?;
    let started_at = read_wall_time();
    let show_row = async |experiment: &mut Experiment<'_>| {
        let (now, recordings) = (read_wall_time(), experiment.load.bots.list_recordings().await?);
        let cells: String = recordings
            .iter()
            .map(|recorded| format!("{:<18}", format_cell(recorded, now)))
            .collect();
        print_line(&format!("  {:>4} ms   {}", (now - started_at).as_millis(), cells.trim_end()))?;
        sleep(ROW_INTERVAL).await;
        anyhow::Ok(recordings)
    };
    for _ in 0..CONTEXT_ROW_COUNT {
        show_row(experiment).await?;
    }
    experiment.stop_hosts("silent death", &[0])?;
    let fault = experiment.get_fault()?.clone();
    print_line(&format!(
        "  {:-^80}",
        format!(
            " {} dies: its processes stop, and nothing announces it ",
            experiment.testbed.list_hosts()[0].name
        )
    ))?;
    let mut resumed_row_count = 0;
    while resumed_row_count < CONTEXT_ROW_COUNT
        && read_wall_time() - fault.started_at < RECOVERY_LIMIT
    {
        let recordings = show_row(experiment).await?;
        let has_resumed = fault.affected_matches.iter().all(|affected| {
            if affected.loss.is_some_and(|loss| !loss.has_lost_primary) {
                return true;
            }
            let recorded = recordings.iter().find(|recorded| recorded.name == affected.name);
            recorded
                .and_then(|recorded| recorded.timeline.epochs.last())
                .is_some_and(|span| span.epoch > affected.epoch)
        });
        resumed_row_count += usize::from(has_resumed);
    }

    experiment.await_recovery().await?;
    print_line(format_placement(&experiment.matches).trim_end())?;
    sleep(PLAY_TIME).await;
    Ok(())
}

fn format_cell(recorded: &MatchRecording, now: WallTime) -> String {
    match recorded.timeline.get_last_tick().zip(recorded.timeline.epochs.last()) {
        Some((tick, span)) if now - span.last_received_at < FROZEN_AFTER => {
            format!("tick {tick} epoch {}", span.epoch)
        }
        Some((tick, _)) => format!("tick {tick} FROZEN"),
        None => "-".into(),
    }
}

fn format_placement(matches: &[MatchInfo]) -> String {
    let mut table = String::from("\n  match     epoch  primary   followers\n");
    for MatchInfo { name, epoch, primary, members, .. } in matches {
        let primary = primary.as_deref().unwrap_or("-");
        let followers: Vec<_> =
            members.iter().map(String::as_str).filter(|it| *it != primary).collect();
        _ = writeln!(table, "  {name:<10}{epoch:<7}{primary:<10}{}", followers.join(" "));
    }
    table
}
