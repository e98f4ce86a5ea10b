//! Runs a program in each mode, and compares the runs.

use std::os::unix::process::ExitStatusExt;
use std::process::Command;
use std::time::Duration;

use tempfile::TempDir;
use understudy_guests::build::build_program;
use understudy_protocol::program::{ExitStatus, ProgramSpec};
use understudy_supervisor::MatchProcess;
use understudy_supervisor::runner::{LocalHost, LocalRunner, Replayer, RunnerOptions, Transcript};

/// The timeout of a run, on its virtual clock.
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// A built program, with the directory that holds it.
pub struct Guest {
    pub program: ProgramSpec,
    _directory: TempDir,
}

impl Guest {
    /// Builds the program of `command`: a file name in `programs/`, then arguments for the program
    /// and options for the compiler, which start with `-`.
    pub fn build_command(command: &str) -> Self {
        let mut words = command.split(' ');
        let file_name = words.next().unwrap();
        let (options, arguments): (Vec<_>, Vec<_>) = words.partition(|word| word.starts_with('-'));
        let directory = TempDir::new().unwrap();
        let mut program = build_program(file_name, &options, directory.path()).unwrap();
        program.arguments.extend(arguments.into_iter().map(String::from));
        Self { program, _directory: directory }
    }

    /// Creates a guest for an installed program, which is the first of `arguments`.
    pub fn from_arguments(arguments: &[&str]) -> Self {
        let program =
            ProgramSpec::new(arguments[0], arguments[1..].iter().map(|&it| it.into()).collect());
        Self { program, _directory: TempDir::new().unwrap() }
    }

    /// Checks that the program ends with `expected_status` and prints the same in every mode.
    pub fn check_conformance(&self, expected_status: ExitStatus) -> Transcript {
        let native_stdout = self.run_natively(&expected_status);
        let transcript = self.run_repeatably(&expected_status);
        assert_eq!(String::from_utf8_lossy(&transcript.stdout), native_stdout);
        assert_eq!(transcript.unsupported_features, [""; 0]);
        transcript
    }

    /// Checks that a restore after every step changes no output and no byte of memory.
    pub fn run_repeatably(&self, expected_status: &ExitStatus) -> Transcript {
        let runner = self.run_to_exit(RunnerOptions::default());
        let transcript = runner.get_transcript();
        let stderr = String::from_utf8_lossy(&transcript.stderr);
        assert_eq!(transcript.status.exit_status.as_ref(), Some(expected_status), "{stderr}");
        check_replay(&runner, 1);
        transcript.clone()
    }

    /// Runs the program under the runtime, with a memory digest in every step.
    pub fn run_to_exit(&self, options: RunnerOptions) -> LocalRunner {
        let options = RunnerOptions { digest_interval: Some(1), ..options };
        let mut runner = LocalRunner::new(self.program.clone(), options).unwrap();
        if let Err(error) = runner.run_to_exit(TIMEOUT) {
            panic!("{error}\n{}", String::from_utf8_lossy(&runner.get_transcript().stderr));
        }
        runner
    }

    pub fn run_natively(&self, expected_status: &ExitStatus) -> String {
        let working_directory = TempDir::new().unwrap();
        let mut command = Command::new(&self.program.program);
        command.args(&self.program.arguments).env_clear().current_dir(&working_directory);
        let output = command.output().unwrap();
        let status = match output.status.code() {
            Some(code) => ExitStatus::Exited(code as u8),
            None => ExitStatus::Signaled(output.status.signal().unwrap() as u8),
        };
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert_eq!(&status, expected_status, "the native run failed: {stderr}");
        String::from_utf8(output.stdout).unwrap()
    }
}

/// Runs the log of `runner` again, with a restore in a fresh process after each `restore_interval`
/// steps. After every second restore all code is translated, with random flushes of the code cache.
/// Checks the outputs and the memory digest of every step, and the whole final state.
pub fn check_replay(runner: &LocalRunner, restore_interval: u64) {
    let transcript = runner.get_transcript();
    assert_eq!(transcript.preemption_count, 0);
    let host = LocalHost::new().unwrap();
    let mut replayer = Replayer::new(runner.get_recording(), host, Vec::new()).unwrap();
    let mut expected_digests = transcript.memory_digests.iter().copied();
    while let Some(status) = replayer.replay_step().unwrap().map(|output| output.status) {
        if status.memory_digest.is_some() {
            let expected = expected_digests.next();
            assert_eq!(status.memory_digest, expected, "memory differs at step {}", status.step);
        }
        match (status.step.0 % restore_interval, status.step.0 / restore_interval % 2) {
            (0, 0) => drop(replayer.restore_in_fresh_process().unwrap()),
            (0, _) => drop(replayer.restore_in_stressed_process().unwrap()),
            _ => {}
        }
    }
    let is_equal = read_snapshot(replayer.get_process()) == read_snapshot(runner.get_process());
    assert!(is_equal, "the final snapshots differ");
}

fn read_snapshot(process: &MatchProcess) -> Vec<Vec<u8>> {
    let mut snapshot = process.snapshots.take_snapshot(&[]).unwrap();
    std::iter::from_fn(|| snapshot.read_chunk().unwrap()).map(|chunk| chunk.to_vec()).collect()
}
