//! Prints the cost of intercepted operations beside their native cost.
//!
//! Run it on one core, so that a step includes its context switches and no wake-up of an idle core:
//! `taskset -c 0 cargo bench -p understudy-runtime`.

#[path = "../tests/support/mod.rs"]
mod support;

use std::process::Command;
use std::time::{Duration, Instant};

use understudy_protocol::program::{ExitStatus, ProgramSpec};
use understudy_supervisor::runner::{LocalHost, LocalRunner, RunnerOptions};

const RUN_COUNT: usize = 3;
/// Each operation with its repetitions, and whether it has a native counterpart.
const OPERATIONS: [(&str, u32, bool); 8] = [
    ("syscall", 2_000_000, true),
    ("unpatched-syscall", 200_000, true),
    ("write", 2_000_000, true),
    ("clock", 20_000_000, true),
    ("clock-syscall", 2_000_000, true),
    ("futex-round-trip", 100_000, true),
    ("step", 30_000, false),
    ("step-with-traps", 30_000, false),
];

/// Returns the nanoseconds of one repetition in each run, less the cost of starting the program.
fn measure_runs(
    program: &ProgramSpec,
    operation: &str,
    count: u32,
    run: impl Fn(ProgramSpec),
) -> Vec<u128> {
    let time_run = |count: u32| {
        let arguments = vec![operation.to_owned(), count.to_string()];
        let start = Instant::now();
        run(ProgramSpec { arguments, ..program.clone() });
        start.elapsed()
    };
    (0..RUN_COUNT)
        .map(|_| (time_run(count).saturating_sub(time_run(0)) / count).as_nanos())
        .collect()
}

fn main() {
    let directory = tempfile::tempdir().unwrap();
    let program = support::compile_program(directory.path(), "call_costs", &[]);
    let host = LocalHost::new().unwrap();
    for (operation, count, has_native_cost) in OPERATIONS {
        let costs = measure_runs(&program, operation, count, |program| {
            let options = RunnerOptions { host: Some(host.clone()), ..RunnerOptions::default() };
            let status =
                LocalRunner::new(program, options).unwrap().run_to_exit(Duration::from_secs(3_600));
            assert_eq!(status.unwrap(), ExitStatus::Exited(0));
        });
        print!("{operation:18} runtime {costs:?} ns");
        if has_native_cost {
            let costs = measure_runs(&program, operation, count, |program| {
                assert!(
                    Command::new(program.program)
                        .args(program.arguments)
                        .status()
                        .unwrap()
                        .success()
                );
            });
            print!(", native {costs:?} ns");
        }
        println!();
    }
}
