//! Runs jobs of about 2 s beside a tick of 30 Hz, natively and in time slices, in alternation. Run it on one core.
//! The ratio compares CPU times, which other load affects less.
//!
//! Arguments select the jobs whose command contains one of them.

#[path = "../tests/support/runner_player.rs"]
mod runner_player;

use anyhow::{Result, ensure};
use runner_player::RunnerPlayer;
use understudy_guests::jobs::{
    BENCHMARK_JOBS, JobPlayer, SocketPlayer, WARM_UP_TIME, build_job_server, find_free_port,
};
use understudy_supervisor::runner::RunnerOptions;

const RUN_COUNT: usize = 3;

fn main() -> Result<()> {
    let filters: Vec<_> = std::env::args().skip(1).filter(|it| !it.starts_with('-')).collect();
    for command in BENCHMARK_JOBS {
        if !filters.is_empty() && !filters.iter().any(|filter| command.contains(filter)) {
            continue;
        }
        let directory = tempfile::tempdir()?;
        let program = build_job_server(command, find_free_port()?, directory.path())?;
        let mut native = SocketPlayer::start_native_server(&program)?;
        let mut sliced = RunnerPlayer::start_server(&program, RunnerOptions::default())?;
        sliced.play_for(WARM_UP_TIME)?;
        println!("{command}");
        for _ in 0..RUN_COUNT {
            native.skip_updates()?;
            let start_cpu_time = native.read_server_cpu_time()?;
            let expected = native.run_job()?;
            let cpu_time = native.read_server_cpu_time()? - start_cpu_time;
            let actual = sliced.run_job()?;
            ensure!(actual.update == expected.update, "{actual:?} differs from {expected:?}");
            let ratio = actual.duration.div_duration_f64(cpu_time);
            println!(
                "  native: {expected}, CPU {cpu_time:.2?}; in slices: {actual}; {ratio:.2} times"
            );
        }
    }
    Ok(())
}
