//! Runs jobs of about 2 s beside a tick of 30 Hz, natively and in time slices, in alternation. Run it on one core.
//! The ratio compares CPU times, which other load affects less. It fails if the median of the longest gaps beside a job
//! exceeds 45 ms, and the native one.
//!
//! Arguments select the jobs whose command contains one of them.

#[path = "../tests/support/runner_player.rs"]
mod runner_player;

use std::time::Duration;

use anyhow::{Result, ensure};
use runner_player::RunnerPlayer;
use understudy_guests::jobs::{
    BENCHMARK_JOBS, JobPlayer, SocketPlayer, WARM_UP_TIME, build_job_server, find_free_port,
};
use understudy_supervisor::runner::RunnerOptions;

const RUN_COUNT: usize = 3;
const MAX_GAP: Duration = Duration::from_millis(45);

fn main() -> Result<()> {
    let filters: Vec<_> = std::env::args().skip(1).filter(|it| !it.starts_with('-')).collect();
    let mut missed_commands = Vec::new();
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
        let mut gaps = [Vec::new(), Vec::new()];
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
            gaps[0].push(expected.longest_gap);
            gaps[1].push(actual.longest_gap);
        }
        let [native_gap, gap] = gaps.map(|mut it| *it.select_nth_unstable(RUN_COUNT / 2).1);
        missed_commands.extend((gap > MAX_GAP.max(native_gap)).then_some(command));
    }
    ensure!(missed_commands.is_empty(), "the gap exceeds {MAX_GAP:?} beside {missed_commands:?}");
    Ok(())
}
