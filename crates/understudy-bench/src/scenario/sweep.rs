//! The failover benchmark at several values of one parameter.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use arena::profile::MEMORY_MIB_RANGE;

use super::failover::{FailoverArguments, run_failover};
use super::{Environment, parse_seconds};
use crate::load::plan::format_choice;
use crate::recording::FailureKind;
use crate::report::Report;
use crate::report::sweep::{SweepPoint, SweepReport};

/// The parameter that a sweep varies.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Parameter {
    /// `--memory`, by default from 1 to 1024 MiB.
    Memory,
    /// `--link-rate`, by default from 100 to 10000 Mbit/s.
    LinkRate,
    /// `--second-death`, by default from 0.3 to 10 s.
    SecondDeath,
    /// `--failure-timeout`, by default from 0.05 to 0.1 s.
    FailureTimeout,
}

impl Parameter {
    fn get_label(self) -> &'static str {
        match self {
            Self::Memory => "memory of a match (MiB)",
            Self::LinkRate => "link rate (Mbit/s)",
            Self::SecondDeath => "time between the deaths (s)",
            Self::FailureTimeout => "failure timeout (s)",
        }
    }

    fn get_default_values(self) -> &'static [f64] {
        match self {
            Self::Memory => &[1.0, 4.0, 16.0, 64.0, 256.0, 1024.0],
            Self::LinkRate => &[100.0, 300.0, 1000.0, 3000.0, 10_000.0],
            Self::SecondDeath => &[0.3, 1.0, 3.0, 10.0],
            Self::FailureTimeout => &[0.05, 0.06, 0.08, 0.1],
        }
    }

    /// Returns `arguments` with this parameter set to `value`.
    fn apply_value(
        self,
        mut arguments: FailoverArguments,
        value: f64,
    ) -> Result<FailoverArguments> {
        let text = value.to_string();
        let parse_duration =
            || -> Result<Duration> { parse_seconds(&text).map_err(|error| anyhow!(error)) };
        match self {
            Self::Memory => {
                let memory_mib =
                    text.parse().ok().filter(|&it: &u16| MEMORY_MIB_RANGE.contains(&it.into()));
                let (min, max) = MEMORY_MIB_RANGE.into_inner();
                arguments.load.memory_mib = Some(
                    memory_mib
                        .with_context(|| format!("expected whole MiB from {min} to {max}"))?,
                );
                // Three copies of each match at 1 GiB must fit into this machine.
                arguments.load.match_count = arguments.load.match_count.or(NonZeroUsize::new(4));
            }
            Self::LinkRate => {
                let rate: NonZeroU32 = text.parse().context("expected whole Mbit/s above 0")?;
                arguments.cluster.link_rate = Some(rate);
                // The players of a `full` match take about 8 Mbit/s of the link of its primary.
                arguments.load.match_count = arguments.load.match_count.or(NonZeroUsize::new(8));
            }
            Self::SecondDeath => {
                let kind = arguments.get_failure_kind();
                let has_host_deaths = matches!(kind, FailureKind::Host | FailureKind::SecondDeath);
                ensure!(has_host_deaths, "it excludes --rack, --with-etcd-leader and --pause");
                arguments.second_death_delay = Some(parse_duration()?);
            }
            Self::FailureTimeout => arguments.cluster.failure_timeout = Some(parse_duration()?),
        }
        Ok(arguments)
    }
}

/// The options of a sweep.
#[derive(Debug, Clone, clap::Args)]
pub struct SweepArguments {
    /// The option of `failover` to vary
    #[arg(value_enum)]
    parameter: Parameter,
    /// Its values, separated by commas
    #[arg(long, value_name = "N,...", value_delimiter = ',')]
    values: Vec<f64>,
    /// The `understudy` command of another build, which runs in turn with this one at each value
    #[arg(long, value_name = "PATH")]
    baseline: Option<PathBuf>,
    /// The number of runs of each build at each value
    #[arg(long = "runs", value_name = "N", default_value = "1")]
    run_count: NonZeroUsize,
    /// The options of each run.
    #[command(flatten)]
    pub failover: FailoverArguments,
}

impl SweepArguments {
    /// Returns whether the runs need a private network.
    pub fn needs_isolation(&self) -> bool {
        self.parameter == Parameter::LinkRate || self.failover.cluster.link_rate.is_some()
    }
}

/// Runs the failover benchmark on a new cluster for each value. A run that fails is a problem of the
/// report, and the later ones still run.
pub async fn run_sweep(
    environment: &Environment,
    arguments: &SweepArguments,
    report: &mut Report,
) -> Result<()> {
    let SweepArguments { parameter, values, baseline, run_count, failover } = arguments;
    let name = format_choice(parameter);
    let values = if values.is_empty() { parameter.get_default_values() } else { values };
    let apply_value = |&value: &f64| {
        let result = parameter.apply_value(failover.clone(), value);
        Ok((value, result.with_context(|| format!("sweep {name} with the value {value}"))?))
    };
    let settings: Vec<_> = values.iter().map(apply_value).collect::<Result<_>>()?;
    let mut builds = vec![("current", environment.executables.clone())];
    if let Some(path) = baseline {
        builds.push(("baseline", environment.executables.replace_command(path)?));
    }

    report.sweep = Some(SweepReport { parameter: parameter.get_label(), points: Vec::new() });
    for (value, failover) in &settings {
        for (run_number, (build, executables)) in
            (1..=run_count.get()).flat_map(|number| builds.iter().map(move |it| (number, it)))
        {
            let directory_name = format!("{name}-{value}-{build}-{run_number}");
            eprintln!("Running {directory_name}");
            let environment = Environment {
                executables: executables.clone(),
                log_directory: environment
                    .log_directory
                    .as_ref()
                    .map(|it| it.join(&directory_name)),
                isolation: environment.isolation,
            };
            let mut run_report = Report::default();
            let outcome = run_failover(&environment, failover, &mut run_report).await;
            run_report.problems.extend(outcome.err().map(|error| format!("{error:#}")));
            let freeze = run_report.freeze.as_ref();
            let point = SweepPoint {
                value: *value,
                build,
                summary: freeze
                    .and_then(|it| it.by_kind.get(&failover.get_failure_kind()).cloned()),
                unprotected: freeze.map(|it| it.unprotected).unwrap_or_default(),
                directory_name,
                report: run_report,
            };
            add_point(report, point);
        }
    }
    Ok(())
}

fn add_point(report: &mut Report, point: SweepPoint) {
    if let Some(recording) = &point.report.recording {
        report.verdict.check_recording(recording);
    }
    let problems = point.report.problems.iter();
    report.problems.extend(problems.map(|problem| format!("{}: {problem}", point.directory_name)));
    if let Some(sweep) = &mut report.sweep {
        sweep.points.push(point);
    }
}
