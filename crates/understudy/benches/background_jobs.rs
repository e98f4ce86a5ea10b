//! Measures the gaps between updates at a player while a server runs a background job, as a plain process on one core
//! and as a match. The host of the primary then dies within a job, three times.
//!
//! `cargo bench -p understudy --bench background_jobs [-- FILTER...]`

use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use tokio::task::spawn_blocking;
use understudy_bench::load::starter::{MatchStarter, retry_call};
use understudy_bench::testbed::{DiskContent, Executables, Testbed, TestbedOptions};
use understudy_guests::jobs::{
    BENCHMARK_JOBS, JobPlayer, JobReport, SocketPlayer, WARM_UP_TIME, build_job_server,
    find_free_port,
};
use understudy_launcher::LocalClusterOptions;
use understudy_operator::api::StartMatchRequest;
use understudy_protocol::program::ProgramSpec;

const MATCH_NAME: &str = "jobs";
const HOST_COUNT: usize = 5;
const DEATH_COUNT: usize = 3;
/// The time from the request of a job to the death of the host.
const DEATH_DELAY: Duration = Duration::from_millis(700);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let filters: Vec<_> = std::env::args().skip(1).filter(|it| !it.starts_with('-')).collect();
    for command in BENCHMARK_JOBS {
        if filters.is_empty() || filters.iter().any(|filter| command.contains(filter)) {
            println!("{command}");
            let directory = tempfile::tempdir()?;
            measure_server(&build_job_server(command, find_free_port()?, directory.path())?)
                .await?;
        }
    }
    Ok(())
}

/// Runs a job in a new plain process of `program`, which inherits an affinity for one core.
fn run_native_job(program: &ProgramSpec) -> Result<JobReport> {
    let (affinity, mut core) = (sched_getaffinity(None)?, CpuSet::new());
    core.set(sched_getcpu());
    sched_setaffinity(None, &core)?;
    let player = SocketPlayer::start_native_server(program);
    sched_setaffinity(None, &affinity)?;
    player?.run_job()
}

fn run_next_job(mut player: SocketPlayer) -> Result<(SocketPlayer, JobReport)> {
    player.skip_updates()?;
    let report = player.run_job()?;
    Ok((player, report))
}

async fn measure_server(program: &ProgramSpec) -> Result<()> {
    let executables = Executables {
        understudy: env!("CARGO_BIN_EXE_understudy").into(),
        arena: env!("CARGO_BIN_EXE_understudy-arena").into(),
    };
    let cluster = LocalClusterOptions::new(HOST_COUNT);
    let options = TestbedOptions { cluster, ..TestbedOptions::default() };
    let mut testbed = Testbed::start_cluster(&executables, options).await?;
    let request = StartMatchRequest {
        name: MATCH_NAME.into(),
        program: program.program.clone(),
        arguments: program.arguments.clone(),
        environment: program.environment.iter().cloned().collect(),
        read_paths: program.read_paths.clone(),
        udp_ports: vec![program.ports[0].number],
        ..StartMatchRequest::default()
    };
    testbed.get_client().start_match(&request).await?;
    let starter = MatchStarter::connect_testbed(&testbed)?;
    let (_proxy, addresses) = starter.start_proxy(&[MATCH_NAME]).await?;
    let mut player = SocketPlayer::join_server(addresses[0])?;
    player.play_for(WARM_UP_TIME)?;

    for _ in 0..DEATH_COUNT {
        let primary = testbed.wait_until_settled().await?.remove(0).primary;
        let host_index = testbed.find_host(primary.as_deref())?;
        let native = run_native_job(program)?;
        let (next_player, steady) = run_next_job(player)?;

        let job = spawn_blocking(move || run_next_job(next_player));
        tokio::time::sleep(DEATH_DELAY).await;
        testbed.stop_host(host_index)?;
        let interrupted;
        (player, interrupted) = job.await??;
        println!("  native: {native}; match: {steady}; with a death: {interrupted}");
        for report in [steady, interrupted] {
            let result = report.update.split(' ').nth(1);
            ensure!(
                result == native.update.split(' ').nth(1),
                "{report:?} differs from {native:?}"
            );
        }
        testbed.kill_host(host_index, DiskContent::Empty)?;
        testbed.restart_hosts().await?;
    }

    let details = retry_call(async || testbed.get_client().get_match(MATCH_NAME).await).await?;
    let counts = (details.summary.drift_count, details.summary.preemption_count);
    ensure!(counts == (0, 0) && details.memory_drift_step.is_none(), "{details:#?}");
    println!("  no drift; overload: {:?}", details.overload.map(|report| report.cause));
    Ok(())
}
