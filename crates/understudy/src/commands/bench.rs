//! `understudy bench`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow};
use tokio::signal::unix::{SignalKind, signal};
use understudy_bench::faults::{FaultArguments, run_faults};
use understudy_bench::report::Report;
use understudy_bench::scenario::control::{
    ControlArguments, ControlOptions, ServeArguments, run_control, serve_control,
};
use understudy_bench::scenario::failover::{
    DrainArguments, FailoverArguments, run_drain, run_failover,
};
use understudy_bench::scenario::fleet::{LoadArguments, run_load};
use understudy_bench::scenario::latency::{Disturbance, LatencyArguments, run_latency};
use understudy_bench::scenario::merge::{MergeArguments, run_merge};
use understudy_bench::scenario::quorum::{QuorumArguments, run_quorum};
use understudy_bench::scenario::soak::{SoakArguments, SteadyArguments, run_soak, run_steady};
use understudy_bench::scenario::storm::{StormArguments, run_storm};
use understudy_bench::scenario::sweep::{SweepArguments, run_sweep};
use understudy_bench::scenario::usage::{UsageArguments, run_usage};
use understudy_bench::scenario::{ClusterArguments, Environment};
use understudy_bench::testbed::Executables;
use understudy_bench::testbed::network::Isolation;

use super::run_async;
use crate::output::{print_json, print_line};

/// The options of all benchmarks.
#[derive(clap::Args)]
pub struct BenchArguments {
    #[command(subcommand)]
    command: BenchCommand,
    /// Print the report as JSON
    #[arg(long, global = true)]
    json: bool,
    /// Also write the report as text and JSON, its plots, its recording and the agents' logs here
    #[arg(long, value_name = "DIR", global = true)]
    output_dir: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum BenchCommand {
    #[command(flatten)]
    Scenario(Box<Scenario>),
    /// Run one host's share of the unprotected matches for `control`, until a signal
    Serve(ServeArguments),
    /// Play a share of the unprotected matches of `serve`, and record what happens
    Control(ControlArguments),
}

/// The commands that print a report.
#[derive(clap::Subcommand)]
enum Scenario {
    /// Freeze, added latency, CPU and memory, against the unprotected binary
    All(UsageArguments),
    /// The freeze when hosts or racks die silently
    Failover(FailoverArguments),
    /// The freeze and the lost matches when two hosts, two racks or a zone die, or one member is slow or damaged
    Quorum(QuorumArguments),
    /// The freeze of `failover` by match memory, link rate, failure timeout or the time to a second death
    Sweep(SweepArguments),
    /// The freeze and the balance of the hosts under constant pauses
    Storm(StormArguments),
    /// The added latency, in normal play and with stalls, staging, loss and the failure of another host
    Latency(LatencyArguments),
    /// The added CPU and memory
    Cpu(UsageArguments),
    /// The time and the freeze of a drain
    Drain(DrainArguments),
    /// Reconfigurations without a fault on a busy machine
    Steady(SteadyArguments),
    /// Long matches through periodic failures, with their memory
    Soak(SoakArguments),
    /// Seeded faults of every kind in a private network, then a check for leaks
    Faults(FaultArguments),
    /// Play a share of the matches on an existing cluster, and record what happens
    Load(LoadArguments),
    /// Merge the recordings of `load` into one report
    Merge(MergeArguments),
}

/// Runs a benchmark. The exit code is 0 if the promises held, whether or not the targets were met.
pub fn run_command(arguments: &BenchArguments) -> Result<ExitCode> {
    let scenario = match &arguments.command {
        BenchCommand::Scenario(scenario) => scenario,
        BenchCommand::Serve(arguments) => return run_async(serve_until_signal(arguments)),
        BenchCommand::Control(arguments) => {
            return run_until_signal(run_control(arguments)).map(|()| ExitCode::SUCCESS);
        }
    };
    if let Some(directory) = &arguments.output_dir {
        std::fs::create_dir_all(directory)
            .with_context(|| format!("create {}", directory.display()))?;
    }
    let mut report = Report::default();
    match run_scenario(arguments, scenario, &mut report) {
        // What was measured before the error is still worth a report.
        Err(error) if report.verdict.update_count > 0 => report.problems.push(format!("{error:#}")),
        result => result?,
    }
    if let Some(directory) = &arguments.output_dir {
        report.write_files(directory)?;
    }
    if arguments.json {
        print_json(&report)?
    } else {
        print_line(report.to_string().trim_end())?
    }
    Ok(if report.has_passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// The namespaces of a private network are entered before the runtime starts any thread.
fn run_scenario(
    arguments: &BenchArguments,
    scenario: &Scenario,
    report: &mut Report,
) -> Result<()> {
    let create_environment = |cluster: &ClusterArguments, needs_isolation: bool| {
        let mut executables = Executables::find_installed()?;
        if let Some(path) = &cluster.understudy_path {
            executables = executables.replace_command(path)?;
        }
        let is_isolated = needs_isolation || cluster.link_rate.is_some();
        anyhow::Ok(Environment {
            executables,
            log_directory: arguments.output_dir.as_ref().map(|directory| directory.join("logs")),
            isolation: is_isolated.then(Isolation::isolate_process).transpose()?,
        })
    };
    let prepare_cluster = |cluster| create_environment(cluster, false);
    match scenario {
        Scenario::All(arguments) => {
            run_until_signal(run_all(&prepare_cluster(&arguments.cluster)?, arguments, report))
        }
        Scenario::Failover(arguments) => {
            run_until_signal(run_failover(&prepare_cluster(&arguments.cluster)?, arguments, report))
        }
        Scenario::Quorum(arguments) => {
            let environment = create_environment(&arguments.cluster, arguments.needs_isolation())?;
            run_until_signal(run_quorum(&environment, arguments, report))
        }
        Scenario::Sweep(arguments) => {
            let environment =
                create_environment(&arguments.failover.cluster, arguments.needs_isolation())?;
            run_until_signal(run_sweep(&environment, arguments, report))
        }
        Scenario::Storm(arguments) => {
            run_until_signal(run_storm(&prepare_cluster(&arguments.cluster)?, arguments, report))
        }
        Scenario::Latency(arguments) => {
            let environment =
                create_environment(&arguments.cluster, arguments.loss_percent.is_some())?;
            run_until_signal(run_latency(&environment, arguments, report))
        }
        Scenario::Cpu(arguments) => {
            run_until_signal(run_usage(&prepare_cluster(&arguments.cluster)?, arguments, report))
        }
        Scenario::Drain(arguments) => {
            run_until_signal(run_drain(&prepare_cluster(&arguments.cluster)?, arguments, report))
        }
        Scenario::Steady(arguments) => {
            run_until_signal(run_steady(&prepare_cluster(&arguments.cluster)?, arguments, report))
        }
        Scenario::Soak(arguments) => {
            run_until_signal(run_soak(&prepare_cluster(&arguments.cluster)?, arguments, report))
        }
        Scenario::Faults(arguments) => run_until_signal(run_faults(
            &create_environment(&arguments.cluster, true)?,
            arguments,
            report,
        )),
        Scenario::Load(arguments) => {
            run_async(async { run_load(arguments, report, watch_signals()?).await })
        }
        Scenario::Merge(arguments) => run_merge(arguments, report),
    }
}

async fn serve_until_signal(arguments: &ServeArguments) -> Result<ExitCode> {
    let mut wait_for_signal = watch_signals()?;
    let arena = Executables::find_installed()?.arena;
    tokio::select! {
        result = serve_control(&arena, arguments) => result?,
        _ = wait_for_signal() => {}
    }
    Ok(ExitCode::SUCCESS)
}

async fn run_all(
    environment: &Environment,
    arguments: &UsageArguments,
    report: &mut Report,
) -> Result<()> {
    let UsageArguments { cluster, load, runs } = arguments.clone();
    let control = ControlOptions { control_duration: runs.duration };
    let failover = FailoverArguments::new(cluster.clone(), load.clone(), control);
    run_failover(environment, &failover, report).await?;
    run_latency(
        environment,
        &LatencyArguments {
            cluster,
            load,
            runs,
            loss_percent: None,
            disturbances: vec![Disturbance::Stalls],
        },
        report,
    )
    .await?;
    run_usage(environment, arguments, report).await
}

/// Runs `future`. A termination signal drops it, which ends its processes and removes its files.
pub(super) fn run_until_signal<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    run_async(async {
        let mut wait_for_signal = watch_signals()?;
        tokio::select! {
            result = future => result,
            error = wait_for_signal() => Err(error),
        }
    })
}

/// Returns a function that waits for the next termination signal, and describes it as an error.
fn watch_signals() -> Result<impl AsyncFnMut() -> anyhow::Error> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut hangup = signal(SignalKind::hangup())?;
    Ok(async move || {
        tokio::select! {
            _ = interrupt.recv() => anyhow!("interrupted by SIGINT"),
            _ = terminate.recv() => anyhow!("interrupted by SIGTERM"),
            _ = hangup.recv() => anyhow!("interrupted by SIGHUP"),
        }
    })
}
