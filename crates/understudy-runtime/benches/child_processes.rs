//! Prints the cost of child processes beside their native cost, and what a wrapper costs its server.
//!
//! Run it on one core: `taskset -c 0 cargo bench -p understudy-runtime --bench child_processes`.

#[path = "../tests/support/mod.rs"]
mod support;

use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use understudy_protocol::program::{ExitStatus, ProgramSpec};
use understudy_supervisor::runner::{LocalHost, LocalRunner, RunnerOptions};

const RUN_COUNT: usize = 3;

/// Each operation with a script that repeats it `$1` times, and that count. `$0` is the program of `call_costs`.
const OPERATIONS: [(&str, &str, u32); 9] = [
    ("command", "for i in $(seq $1); do /bin/true; done", 300),
    ("subshell", "for i in $(seq $1); do x=$(echo); done", 300),
    (
        "line between subshells",
        "for i in $(seq $1); do echo; done | while read x; do :; done",
        100_000,
    ),
    ("syscall, bare", "exec $0 syscall $1", 2_000_000),
    ("syscall, behind tee", "$0 syscall $1 | tee /dev/null", 2_000_000),
    ("step, bare", "exec $0 step $1", 30_000),
    ("step, behind tee", "$0 step $1 | tee /dev/null", 30_000),
    ("addition, bare", "exec bash -c 'echo; for ((i = 0; i < $0; i++)); do :; done' $1", 300_000),
    (
        "addition, behind tee",
        "bash -c 'echo; for ((i = 0; i < $0; i++)); do :; done' $1 | tee /dev/null",
        300_000,
    ),
];

fn main() {
    let directory = tempfile::tempdir().unwrap();
    let server = support::compile_program(directory.path(), "call_costs", &[]).program;
    let host = LocalHost::new().unwrap();
    let run_in_runtime = |program: ProgramSpec| {
        let options = RunnerOptions { host: Some(host.clone()), ..RunnerOptions::default() };
        let mut runner = LocalRunner::new(program, options).unwrap();
        assert_eq!(runner.run_to_exit(Duration::from_secs(3_600)).unwrap(), ExitStatus::Exited(0));
    };
    let run_natively = |program: ProgramSpec| {
        let mut command = Command::new(program.program);
        assert!(
            command
                .args(program.arguments)
                .env_clear()
                .stdout(Stdio::null())
                .status()
                .unwrap()
                .success()
        );
    };
    let mut costs = OPERATIONS.map(|_| (Vec::new(), Vec::new()));
    for _ in 0..RUN_COUNT {
        for ((name, script, count), (costs, native_costs)) in OPERATIONS.iter().zip(&mut costs) {
            let measure_cost = |run: &dyn Fn(ProgramSpec)| {
                let [_, overhead, total] = [1, 1, count + 1].map(|count| {
                    let arguments =
                        vec!["-c".into(), (*script).into(), server.clone(), count.to_string()];
                    let start = Instant::now();
                    run(ProgramSpec {
                        read_paths: vec![server.clone()],
                        ..ProgramSpec::new("/bin/bash", arguments)
                    });
                    start.elapsed()
                });
                (total.saturating_sub(overhead) / *count).as_nanos()
            };
            costs.push(measure_cost(&run_in_runtime));
            // A native step would take the time of its sleep.
            native_costs.extend((!name.starts_with("step")).then(|| measure_cost(&run_natively)));
        }
    }
    for ((name, ..), (costs, native_costs)) in OPERATIONS.iter().zip(costs) {
        println!("{name:24} runtime {costs:?} ns, native {native_costs:?} ns");
    }
}
