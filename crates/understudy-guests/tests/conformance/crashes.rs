//! The report of a crash, and its core file as gdb reads it.

use std::process::Command;

use tempfile::TempDir;
use understudy_protocol::crash::{CORE_FILE_PATH, CoreFile, Crash};
use understudy_protocol::program::ExitStatus::{Exited, Signaled};
use understudy_supervisor::runner::{LocalRunner, RunnerOptions};
use understudy_testing::expect_success;

use crate::harness::{Guest, check_replay};

/// The value that `crash_state.c` stores 4 MiB after the filled part of its heap, and a zero before it.
const HEAP_EXPRESSIONS: [&str; 2] = ["print inventory[524288]", "print inventory[262144]"];

struct CrashedRun {
    runner: LocalRunner,
    executable: String,
    files: TempDir,
    _guest: Guest,
}

impl CrashedRun {
    /// Runs `crash_state.c` with `arguments`, by itself or as `"$@"` in the shell `script`.
    fn run_program(arguments: &str, script: Option<&str>) -> Self {
        let mut guest = Guest::build_command(&format!("crash_state.c -g {arguments}"));
        let executable = guest.program.program.clone();
        if let Some(script) = script {
            let program = &mut guest.program;
            program.arguments.splice(..0, ["-c", script, "sh", &executable].map(String::from));
            program.read_paths.push(std::mem::replace(&mut program.program, "/bin/sh".into()));
        }
        let (runner, files) =
            (guest.run_to_exit(RunnerOptions::default()), TempDir::new().unwrap());
        runner.get_process().snapshots.export_files(files.path()).unwrap();
        Self { runner, executable, files, _guest: guest }
    }

    fn get_crash(&self) -> &Crash {
        self.runner.get_transcript().crash.as_ref().expect("the program has crashed")
    }

    fn get_core_path(&self) -> std::path::PathBuf {
        self.files.path().join(CORE_FILE_PATH.trim_start_matches('/'))
    }

    fn run_debugger(&self, commands: &[&str]) -> String {
        let mut debugger = Command::new("gdb");
        debugger.args(["--batch", "--nx", "--init-eval-command", "set debuginfod enabled off"]);
        debugger.args(commands.iter().flat_map(|command| ["--eval-command", command]));
        expect_success(debugger.arg(&self.executable).arg(self.get_core_path()))
    }

    /// Asserts that gdb shows the stack of each thread, and a variable.
    fn assert_stacks(&self) {
        let output = self.run_debugger(&["backtrace", "print score"]);
        assert_in_order(&output, &["move_player", "run_tick", "$1 = 4242"]);
        let output = self.run_debugger(&["thread apply all -ascending backtrace"]);
        assert_in_order(&output, &["run_tick", " main (", "wait_in_lobby"]);
    }
}

#[track_caller]
fn assert_in_order(output: &str, expected_texts: &[&str]) {
    expected_texts.iter().fold(output, |rest, text| {
        rest.split_once(text).unwrap_or_else(|| panic!("expected {text:?} in:\n{output}")).1
    });
}

#[test]
fn a_fault_names_its_thread_and_address_and_gdb_reads_the_core_file() {
    let run = CrashedRun::run_program("fault 0", None);
    assert_eq!(run.runner.get_transcript().status.exit_status, Some(Signaled(11)));
    let crash = run.get_crash();
    assert_eq!((crash.signal, &crash.thread_name[..]), (11, "physics"));
    assert_eq!((crash.fault_address, crash.core_file), (Some(0x1230), CoreFile::Complete));
    run.assert_stacks();
    let commands = ["print/x $pc", "print $_siginfo._sifields._sigfault.si_addr"];
    let output = run.run_debugger(&[commands, HEAP_EXPRESSIONS].concat());
    let address = format!("$1 = {:#x}\n", crash.instruction_address);
    assert_in_order(&output, &["SIGSEGV", &address, "0x1230", "$3 = 777\n", "$4 = 0\n"]);
    assert!(run.get_core_path().metadata().unwrap().len() < 1 << 20, "zeros are not stored");
    check_replay(&run.runner, 1);
}

#[test]
fn an_abort_behind_a_start_script_leaves_the_core_file_of_the_server() {
    let run = CrashedRun::run_program("abort 0", Some(r#""$@" | cat; ls /understudy.core"#));
    assert_eq!(run.runner.get_transcript().status.exit_status, Some(Exited(2)));
    let crash = run.get_crash();
    assert_eq!((crash.signal, &crash.thread_name[..], crash.fault_address), (6, "physics", None));
    run.assert_stacks();
    check_replay(&run.runner, 1);
}

#[test]
fn a_wrapper_that_repeats_the_signal_of_its_child_leaves_the_core_file_of_the_server() {
    let run = CrashedRun::run_program("abort 0", Some(r#""$@"; kill -ABRT $$"#));
    assert_eq!(run.runner.get_transcript().status.exit_status, Some(Signaled(6)));
    assert_eq!(run.get_crash().thread_name, "physics");
    run.assert_stacks();
}

#[test]
fn a_core_file_beyond_its_quota_keeps_the_stacks_and_small_regions() {
    // The unit of `ulimit` is 512 bytes.
    let run = CrashedRun::run_program("fault 16", Some(r#"ulimit -c 4096; exec "$@""#));
    assert_eq!(run.get_crash().core_file, CoreFile::Partial);
    assert!((1 << 20..=2 << 20).contains(&run.get_core_path().metadata().unwrap().len()));
    run.assert_stacks();
    check_replay(&run.runner, 1);
}

#[test]
fn a_hard_limit_of_zero_disables_the_core_file_and_keeps_the_report() {
    let run = CrashedRun::run_program("fault 0", Some(r#""$@"; ulimit -c 0; exec "$@""#));
    let crash = run.get_crash();
    assert_eq!((crash.fault_address, crash.core_file), (Some(0x1230), CoreFile::Absent));
    assert!(!run.get_core_path().exists(), "the file of the first crash would mislead");
}

#[test]
fn replicas_write_equal_core_files_of_threads_that_were_preempted() {
    let script = "import ctypes, threading, time
def compute():
    while True: pass
threading.Thread(target=compute).start()
time.sleep(0.05)
ctypes.string_at(8)";
    let guest = Guest::from_arguments(&["/usr/bin/python3", "-c", script]);
    let crash = guest.run_repeatably(&Signaled(11)).crash.unwrap();
    assert_eq!((crash.fault_address, crash.core_file), (Some(8), CoreFile::Complete));
}
