//! Runs a job of about 2 s beside a tick of 30 Hz, natively and in time slices. Run it on one core.
//!
//! Arguments select the programs whose file name contains one of them.

use std::process::Command;
use std::time::{Duration, Instant};

use understudy_guests::build::build_program;
use understudy_protocol::program::{ExitStatus, ProgramSpec};
use understudy_supervisor::runner::{LocalHost, LocalRunner, RunnerOptions};

const RUN_COUNT: usize = 3;
const JOBS: [(&str, &[&str]); 6] = [
    ("background_job.c", &["sort", "900"]),
    ("background_job.c", &["sum", "15000"]),
    ("background_job.py", &["1500"]),
    ("background_job.go", &["200"]),
    ("background_job.mjs", &["200"]),
    ("BackgroundJob.java", &["150"]),
];

/// Formats the microseconds of the job and of the longest tick gap, which the program has printed to `stderr`.
fn format_result(stderr: &[u8], total_time: Duration) -> String {
    let text = String::from_utf8_lossy(stderr);
    let times: Vec<f64> = text.split_whitespace().map(|it| it.parse().expect(&text)).collect();
    let (job, gap, total) = (times[0] / 1e3, times[1] / 1e3, total_time.as_millis());
    format!("job {job:5.0} ms, longest gap {gap:5.1} ms, whole run {total:5} ms")
}

fn run_natively(program: &ProgramSpec) -> String {
    let start = Instant::now();
    let output = Command::new(&program.program).args(&program.arguments).output().unwrap();
    format_result(&output.stderr, start.elapsed())
}

fn run_in_slices(program: &ProgramSpec, options: &RunnerOptions) -> String {
    let mut runner = LocalRunner::new(program.clone(), options.clone()).unwrap();
    assert_eq!(runner.run_to_exit(Duration::from_secs(120)).unwrap(), ExitStatus::Exited(0));
    let transcript = runner.get_transcript();
    let result = format_result(&transcript.stderr, runner.get_elapsed_time());
    format!("{result}, {} steps", transcript.status.step)
}

fn main() {
    let filters: Vec<_> = std::env::args().skip(1).filter(|it| !it.starts_with('-')).collect();
    // The clock of the run is its CPU time, so other load on the machine does not count.
    let host = Some(LocalHost::new().unwrap());
    let options = RunnerOptions { host, measures_computation: true, ..RunnerOptions::default() };
    for (file_name, arguments) in JOBS {
        if !filters.is_empty() && !filters.iter().any(|filter| file_name.contains(filter)) {
            continue;
        }
        let directory = tempfile::tempdir().unwrap();
        let mut program = build_program(file_name, &[], directory.path()).unwrap();
        program.arguments.extend(arguments.iter().map(ToString::to_string));
        println!("{file_name} {}", arguments.join(" "));
        for _ in 0..RUN_COUNT {
            println!("  native  {}", run_natively(&program));
            println!("  slices  {}", run_in_slices(&program, &options));
        }
    }
}
