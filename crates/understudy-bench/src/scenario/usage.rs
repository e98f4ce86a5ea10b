//! The CPU and memory that protection adds.

use std::time::Instant;

use anyhow::{Result, ensure};
use arena::IoStyle;
use arena::profile::Profile;
use tokio::time::sleep;

use super::latency::{RunArguments, WARM_UP_TIME};
use super::{ClusterArguments, Environment, get_default_match_count};
use crate::experiment::Experiment;
use crate::history::latency::Measurements;
use crate::load::plan::{LoadOptions, format_choice};
use crate::load::unprotected::UnprotectedLoad;
use crate::report::Report;
use crate::report::overhead::UsageRow;
use crate::testbed::ArbiterKind;
use crate::testbed::child::ChildProcess;
use crate::testbed::traffic::TrafficMeter;
use crate::testbed::usage::{CpuMeter, measure_footprint};

/// A full host runs as many replicas as this number of matches has.
const HOST_MATCH_COUNT: f64 = 150.0;

/// The options of the CPU and memory benchmark.
#[derive(Debug, Clone, clap::Args)]
pub struct UsageArguments {
    /// The cluster.
    #[command(flatten)]
    pub cluster: ClusterArguments,
    /// The load.
    #[command(flatten)]
    pub load: LoadOptions,
    /// The runs.
    #[command(flatten)]
    pub runs: RunArguments,
}

/// Measures CPU and memory against the unprotected binary, for each I/O style.
pub async fn run_usage(
    environment: &Environment,
    arguments: &UsageArguments,
    report: &mut Report,
) -> Result<()> {
    let io_styles =
        arguments.load.io_style.map_or(vec![IoStyle::Wake, IoStyle::Drain], |style| vec![style]);
    for io_style in io_styles {
        let style_name = format_choice(&io_style);
        let mut rows = Vec::new();
        for run_index in 0..arguments.runs.run_count.get() {
            eprintln!(
                "Measuring CPU with --io {style_name}, run {} of {}",
                run_index + 1,
                arguments.runs.run_count
            );
            rows.push(measure_pair(environment, arguments, io_style, report).await?);
        }
        let worst_ratio = rows.iter().map(|row| row.cpu_ratio).fold(0.0, f64::max);
        let [four_copy_limit, three_copy_limit] = match (arguments.load.profile, io_style) {
            (Some(Profile::Small), _) => [3.5, 3.2],
            (_, IoStyle::Wake) => [2.0, 1.8],
            _ => [2.8, 2.3],
        };
        let has_three_copies = arguments.cluster.second_spares == Some(false)
            || arguments.cluster.host_count == Some(3);
        let limit = if has_three_copies { three_copy_limit } else { four_copy_limit };
        report.add_target(
            &format!("T9 CPU ratio, --io {style_name}, worst run"),
            worst_ratio,
            limit,
        );
        report.usage.extend(rows);
    }
    if arguments.load.profile.is_none_or(|profile| profile == Profile::Full) {
        let match_count = arguments.load.plan_matches("match", get_default_match_count()).len();
        add_host_targets(report, HOST_MATCH_COUNT / match_count as f64);
    }
    let worst_overhead =
        report.usage.iter().map(|row| row.overhead_mib_per_replica).fold(f64::MIN, f64::max);
    report.add_target("T11 memory per replica, worst run (MiB)", worst_overhead, 2.0);
    Ok(())
}

/// Adds the cores of a full host and of its proxy, whose load is `scale` times the measured one.
fn add_host_targets(report: &mut Report, scale: f64) {
    let rows = report.usage.iter();
    let host_cores = rows.clone().map(|row| row.agent_cores + row.replica_cores).reduce(f64::max);
    let proxy_cores = rows.filter_map(|row| row.proxy_cores).reduce(f64::max);
    for (subject, cores, limit) in [("cores", host_cores, 5.0), ("proxy cores", proxy_cores, 2.5)] {
        if let Some(cores) = cores {
            let name = format!("T9 {subject} per {HOST_MATCH_COUNT} matches, worst run");
            report.add_target(&name, cores * scale, limit);
        }
    }
}

/// Runs the unprotected binary, then the protected one on a new cluster, whose memory no earlier
/// run has touched.
async fn measure_pair(
    environment: &Environment,
    arguments: &UsageArguments,
    io_style: IoStyle,
    report: &mut Report,
) -> Result<UsageRow> {
    let load = LoadOptions { io_style: Some(io_style), ..arguments.load.clone() };
    let plans = load.plan_matches("match", get_default_match_count());
    let compute_input_rate = |measurements: &Measurements, started_at: Instant| {
        measurements.input_latency.get_sample_count() as f64 / started_at.elapsed().as_secs_f64()
    };

    let mut unprotected =
        UnprotectedLoad::start_load(&environment.executables.arena, &load, &plans).await?;
    let server_ids: Vec<i32> =
        unprotected.servers.iter().map(ChildProcess::get_process_id).collect();
    sleep(WARM_UP_TIME).await;
    unprotected.bots.reset_timing().await?;
    let (meter, started_at) = (CpuMeter::start_meter(&server_ids), Instant::now());
    sleep(arguments.runs.duration).await;
    let unprotected_cores = meter.read_cores()?;
    let unprotected_input_rate =
        compute_input_rate(&unprotected.bots.take_measurements().await?, started_at);
    let games_mib = measure_footprint(&server_ids)?.memory_mib;
    unprotected.finish_load(report).await?;

    let mut testbed = environment
        .start_testbed(arguments.cluster.create_options(environment, 4, ArbiterKind::Builtin)?)
        .await?;
    let idle_footprints = testbed.measure_idle_footprints().await?;
    let mut experiment = Experiment::start_experiment(&mut testbed, &load, &plans).await?;
    sleep(WARM_UP_TIME).await;
    let [agent_ids, replica_ids] = experiment.testbed.list_processes()?;
    let spare_ids = experiment.testbed.list_spare_processes().await?;
    let traffic_meter = TrafficMeter::connect_hosts(experiment.testbed, 0..agent_ids.len())?;
    let initial_staged_bytes = traffic_meter.read_staged_bytes().await?;
    experiment.load.take_measurements().await?;
    let started_at = Instant::now();
    let meters = [&agent_ids[..], &replica_ids, &spare_ids, &[std::process::id().cast_signed()]]
        .map(CpuMeter::start_meter);
    let proxy_meter = experiment
        .load
        .proxy
        .as_ref()
        .map(|proxy| CpuMeter::start_meter(&[proxy.get_process_id()]));
    sleep(arguments.runs.duration).await;
    let [agent_cores, replica_cores, spare_cores, bot_cores] =
        meters.map(|meter| meter.read_cores());
    let (agent_cores, replica_cores) = (agent_cores?, replica_cores?);
    let proxy_cores = proxy_meter.map(|meter| meter.read_cores()).transpose()?;
    let protected_input_rate =
        compute_input_rate(&experiment.load.take_measurements().await?, started_at);
    let staged_bytes = traffic_meter.read_staged_bytes().await? - initial_staged_bytes;
    let match_seconds = plans.len() as f64 * started_at.elapsed().as_secs_f64();
    let spares_mib = measure_footprint(&spare_ids)?.memory_mib;
    let footprints = experiment.testbed.measure_footprints()?;
    let [agent_mib, process_mib] =
        [0, 1].map(|index| footprints[index].memory_mib - idle_footprints[index].memory_mib);
    let replica_count = experiment.testbed.list_processes()?[1].len() as f64;
    let copy_count = replica_count / plans.len() as f64;
    ensure!(protected_input_rate > 0.0, "the measurement of CPU has no input; raise --duration");
    report.check_recording(&experiment.load.finish_load(Ok(())).await?);

    Ok(UsageRow {
        io_style,
        unprotected_cores,
        replica_cores,
        agent_cores,
        proxy_cores,
        bot_cores: bot_cores?,
        cpu_ratio: (agent_cores + replica_cores) / unprotected_cores,
        unprotected_input_rate,
        protected_input_rate,
        game_mib: games_mib / plans.len() as f64,
        overhead_mib_per_replica: (agent_mib + process_mib - copy_count * games_mib)
            / replica_count,
        agent_mib_per_replica: agent_mib / replica_count,
        spare_cores: spare_cores?,
        spare_mib_per_match: spares_mib / plans.len() as f64,
        staged_mib_per_match_second: staged_bytes as f64 / f64::from(1 << 20) / match_seconds,
    })
}
