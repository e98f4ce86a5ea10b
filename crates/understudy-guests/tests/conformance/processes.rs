//! Child processes: programs that are compared with Linux, and the wrappers that start real servers.

use std::path::Path;

use tempfile::TempDir;
use understudy_guests::build::{ServerKind, build_server, wrap_server};
use understudy_protocol::log::{Event, MachineVersion};
use understudy_protocol::program::ExitStatus::{Exited, Signaled};
use understudy_protocol::program::{Port, ProgramSpec, Transport, User};
use understudy_supervisor::runner::RunnerOptions;

use crate::harness::{Guest, TIMEOUT, check_replay};
use crate::servers::play_match;

fn check_program(command: &str) {
    Guest::build_command(&format!("processes/{command}")).check_conformance(Exited(0));
}

/// Like [`Guest::check_conformance`], with fewer restores for a program of many steps.
fn check_long_program(guest: &Guest) {
    let runner = guest.run_to_exit(RunnerOptions::default());
    let transcript = runner.get_transcript();
    assert_eq!(
        transcript.status.exit_status,
        Some(Exited(0)),
        "{}",
        transcript.stderr.escape_ascii()
    );
    assert_eq!(String::from_utf8_lossy(&transcript.stdout), guest.run_natively(&Exited(0)));
    assert_eq!(transcript.unsupported_features, [""; 0]);
    check_replay(&runner, transcript.status.step.0 / 20);
}

fn run_as_root(mut guest: Guest) -> String {
    guest.program.user = User { user_id: 0, group_id: 0, supplementary_group_ids: Vec::new() };
    let transcript = guest.run_repeatably(&Exited(0));
    assert_eq!(transcript.unsupported_features, [""; 0]);
    String::from_utf8(transcript.stdout).unwrap()
}

/// Creates a guest that runs `processes/FILE_NAME` with `interpreter`.
fn create_script(interpreter: &str, file_name: &str) -> Guest {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("programs/processes").join(file_name);
    let path = path.to_str().unwrap();
    let mut guest = Guest::from_arguments(&[interpreter, path]);
    guest.program.read_paths.push(path.into());
    guest
}

#[test]
fn parent_and_child_have_private_memory() {
    check_program("private_memory.c");
}

#[test]
fn a_command_inherits_its_io_priority() {
    let guest = Guest::from_arguments(&["/bin/sh", "-c", "ionice -c 2 -n 7 sh -c 'ionice; :'"]);
    assert_eq!(guest.check_conformance(Exited(0)).stdout, b"best-effort: prio 7\n");
}

#[test]
fn parent_and_child_share_mappings_files_and_locks() {
    check_program("shared_memory.c");
}

#[test]
fn open_files_of_a_reaped_child_in_proc_survive_a_rename() {
    check_program("open_proc_file.c");
}

#[test]
fn spawned_programs_run() {
    check_program("spawning.c");
}

#[test]
fn spawned_programs_run_at_the_same_fixed_address() {
    check_program("spawning.c -static");
}

#[test]
fn waits_and_signals_follow_the_state_of_children() {
    check_program("waiting.c");
}

#[test]
fn a_busy_child_is_preempted_reproducibly() {
    check_program("busy_child.c");
}

#[test]
fn forked_workers_that_read_the_clock_or_poll_rarely_take_turns() {
    Guest::build_command("processes/clock_workers.c").run_repeatably(&Exited(0));
}

#[test]
fn limits_of_file_sizes_and_cpu_time_have_an_effect() {
    check_long_program(&Guest::build_command("processes/resource_limits.c"));
}

#[test]
fn the_executable_link_follows_the_file_and_not_its_path() {
    let report = r#"basename "$(readlink /proc/$$/exe)"; exec /proc/self/exe -c "echo same""#;
    let script = [":", "mv launcher moved", "cp /bin/false new; mv new launcher", "rm launcher"]
        .map(|change| format!("cp /bin/dash launcher; ./launcher -c '{change}; {report}'; "));
    let script = format!(r#"cd "$(mktemp -d)"; {} rm -r "$PWD""#, script.concat());
    check_long_program(&Guest::from_arguments(&["/bin/sh", "-c", &script]));
}

#[test]
fn an_execve_and_an_exit_release_robust_mutexes() {
    check_program("robust_mutex.c");
}

#[test]
fn a_loop_of_forks_lets_other_processes_run() {
    Guest::build_command("processes/forking_child.c").run_repeatably(&Exited(0));
}

#[test]
fn dash_runs_a_start_script() {
    create_script("/bin/dash", "script.sh").check_conformance(Exited(5));
}

#[test]
fn bash_runs_a_start_script() {
    create_script("/bin/bash", "script.sh").check_conformance(Exited(5));
}

#[test]
fn init_programs_and_process_tools_run() {
    check_long_program(&create_script("/bin/bash", "tools.sh"));
}

#[test]
fn python_starts_children() {
    check_long_program(&Guest::build_command("processes/subprocesses.py"));
}

#[test]
fn a_crash_handler_spawns_a_reporter() {
    Guest::build_command("processes/crash_handler.c").check_conformance(Signaled(11));
}

#[test]
fn root_changes_its_credentials() {
    run_as_root(Guest::build_command("processes/credentials.c"));
}

#[test]
fn gosu_and_setpriv_drop_root() {
    let script = "/usr/sbin/gosu nobody id; setpriv --reuid match --regid 7 --init-groups --inh-caps -all id; id";
    let expected = "uid=65534(nobody) gid=65534(nogroup) groups=65534(nogroup)\n\
                    uid=1000(match) gid=7 groups=7,1000(match)\n\
                    uid=0(root) gid=0(root) groups=0(root)\n";
    assert_eq!(run_as_root(Guest::from_arguments(&["/bin/sh", "-ec", script])), expected);
}

#[test]
fn a_wrapped_server_plays_and_gets_the_stop_signal() {
    let directory = TempDir::new().unwrap();
    let server = build_server(ServerKind::StaticC, 4000, directory.path()).unwrap();
    let mut runner = play_match(&wrap_server(server).unwrap(), 100);
    runner.push_event(&Event::Signal(15));
    assert_eq!(runner.run_to_exit(TIMEOUT).unwrap(), Exited(0));
    assert!(runner.get_transcript().stdout.ends_with(b" ready\nthe server has logged 1 lines\n"));
}

#[test]
fn npm_starts_a_server() {
    let directory = TempDir::new().unwrap();
    let server = build_server(ServerKind::Node, 4000, directory.path()).unwrap();
    let package = format!(r#"{{"scripts": {{"start": "node {}"}}}}"#, server.arguments.join(" "));
    std::fs::write(directory.path().join("package.json"), package).unwrap();
    let binary_directory = Path::new(&server.program).parent().unwrap().to_str().unwrap();
    let npm = std::fs::canonicalize(format!("{binary_directory}/npm")).unwrap();
    let project_directory = directory.path().to_str().unwrap().to_owned();
    let program = ProgramSpec {
        arguments: [npm.to_str().unwrap(), "start", "--no-update-notifier"]
            .map(String::from)
            .into(),
        environment: vec![("PATH".into(), format!("{binary_directory}:/bin"))],
        working_directory: Some(project_directory.clone()),
        read_paths: [&server.read_paths[..], &[project_directory]].concat(),
        ..server.clone()
    };
    play_match(&program, 100);
}

#[test]
fn a_fork_beyond_a_limit_fails_and_is_reported() {
    let mut guest = Guest::build_command("processes/limits.c -static");
    guest.program.memory_limit_bytes = 256 << 20;
    guest.program.ports.push(Port { transport: Transport::Udp, number: 7000 });
    let runner = guest.run_to_exit(RunnerOptions::default());
    let transcript = runner.get_transcript();
    assert_eq!(
        transcript.status.exit_status,
        Some(Exited(0)),
        "{}",
        transcript.stderr.escape_ascii()
    );
    let expected = [
        "more than 256 processes",
        "fork of a process with over 64 MiB of memory while the match listens",
    ];
    assert_eq!(transcript.unsupported_features, expected);
    check_replay(&runner, 12);
}

#[test]
fn earlier_machines_refuse_to_fork() {
    let guest = Guest::from_arguments(&["/bin/dash", "-c", "(exit 0); exit 0"]);
    for version in [
        MachineVersion::First,
        MachineVersion::Second,
        MachineVersion::Third,
        MachineVersion::Fourth,
    ] {
        let options = RunnerOptions { machine_version: Some(version), ..RunnerOptions::default() };
        let runner = guest.run_to_exit(options);
        assert_eq!(runner.get_transcript().status.exit_status, Some(Exited(2)));
        assert_eq!(runner.get_transcript().unsupported_features, ["fork (child processes)"]);
    }
}
