//! Runs a program under the runtime without a cluster, and prints its console output.

use std::io::Write;
use std::time::Duration;

use anyhow::Context;
use clap::Parser;
use understudy_protocol::program::ProgramSpec;
use understudy_supervisor::runner::{LocalRunner, RunnerError, RunnerOptions};

#[derive(Parser)]
struct Arguments {
    /// Stop after this many seconds on the clock of the run.
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// Follow the clocks of this host instead of jumping to each timer.
    #[arg(long)]
    real_time: bool,
    /// Move the program to a fresh process after every N steps.
    #[arg(long, value_name = "N")]
    restore_interval: Option<u64>,
    /// Compute a memory digest after every N steps.
    #[arg(long, value_name = "N")]
    digest_interval: Option<u64>,
    /// Print the status of each step.
    #[arg(long)]
    verbose: bool,
    /// An absolute path that the program may read.
    #[arg(long)]
    read: Vec<String>,
    /// The path of the program, and its arguments.
    #[arg(required = true, trailing_var_arg = true)]
    command: Vec<String>,
}

fn main() -> anyhow::Result<()> {
    let mut arguments = Arguments::parse();
    let path = std::path::absolute(arguments.command.remove(0))?;
    let mut program =
        ProgramSpec::new(path.to_str().context("path is not UTF-8")?, arguments.command);
    program.read_paths = arguments.read;
    let options = RunnerOptions {
        uses_real_time: arguments.real_time,
        restore_interval: arguments.restore_interval,
        digest_interval: arguments.digest_interval,
        ..RunnerOptions::default()
    };
    let mut runner = LocalRunner::new(program, options)?;

    let (mut stdout_length, mut stderr_length) = (0, 0);
    let result = runner.run_until(Duration::from_secs(arguments.seconds), |transcript| {
        let _ = std::io::stdout().write_all(&transcript.stdout[stdout_length..]);
        let _ = std::io::stderr().write_all(&transcript.stderr[stderr_length..]);
        (stdout_length, stderr_length) = (transcript.stdout.len(), transcript.stderr.len());
        if arguments.verbose {
            eprintln!("{:?}", transcript.status);
        }
        transcript.status.exit_status.is_some()
    });
    let transcript = runner.get_transcript();
    eprintln!(
        "steps: {}, exit: {:?}, listening: {:?}, unsupported: {:?}, preemptions: {}",
        transcript.status.step,
        transcript.status.exit_status,
        transcript.listening_ports,
        transcript.unsupported_features,
        transcript.preemption_count,
    );
    eprintln!(
        "output digest: {:032x}, memory digests: {:016x}",
        u128::from_be_bytes(transcript.digest.0),
        transcript.memory_digests.iter().fold(0_u64, |sum, &digest| sum.wrapping_add(digest)),
    );
    match result {
        Ok(()) | Err(RunnerError::Timeout { .. }) => Ok(()),
        Err(error) => Err(error.into()),
    }
}
