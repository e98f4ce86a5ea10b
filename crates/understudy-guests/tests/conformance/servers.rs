//! Each tick server plays in virtual time, and a second run of its log has the same state.

use std::path::Path;
use std::time::Duration;

use understudy_guests::build::{ServerKind, build_server};
use understudy_guests::protocol::PlayerChecker;
use understudy_protocol::program::ProgramSpec;
use understudy_supervisor::runner::{LocalRunner, RunnerOptions};

use crate::harness::{TIMEOUT, check_replay};

/// Long enough for several garbage collections and for the optimising compilers.
const INPUT_COUNT: u64 = 500;
const INPUT_INTERVAL: Duration = Duration::from_millis(20);
const RESTORE_COUNT: u64 = 25;

fn check_server(kind: ServerKind) {
    let output_directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("conformance");
    std::fs::create_dir_all(&output_directory).unwrap();
    play_match(&build_server(kind, 4000, &output_directory).unwrap(), INPUT_COUNT);
}

/// Checks `input_count` inputs of four players, the tick rate and the replay. The match continues.
pub fn play_match(program: &ProgramSpec, input_count: u64) -> LocalRunner {
    let options = RunnerOptions { digest_interval: Some(4), ..RunnerOptions::default() };
    let mut runner = LocalRunner::new(program.clone(), options).unwrap();
    runner.run_until(TIMEOUT, |transcript| transcript.stdout.ends_with(b"ready\n")).unwrap();

    let ports = program.ports.repeat(2).into_iter();
    let mut players: Vec<_> =
        ports.map(|port| (runner.join_player(port), PlayerChecker::default())).collect();
    for _ in 0..input_count {
        for (player, checker) in &mut players {
            runner.send_input(*player, checker.create_input().as_bytes());
        }
        runner.run_for(INPUT_INTERVAL).unwrap();
    }
    runner.run_for(Duration::from_millis(100)).unwrap();

    let transcript = runner.get_transcript();
    let stderr = String::from_utf8_lossy(&transcript.stderr);
    assert_eq!((&transcript.status.exit_status, &*stderr), (&None, ""));
    for (player, checker) in &mut players {
        checker.check_bytes(&transcript.get_player(*player).updates.concat()).unwrap();
        assert_eq!(checker.count_pending_inputs(), 0);
        let tick_count = input_count * 3 / 5;
        let is_30_hz = (tick_count - 3..=tick_count + 6).contains(&checker.get_update_count());
        assert!(is_30_hz, "not 30 Hz: {checker:?}");
    }
    check_replay(&runner, transcript.status.step.0 / RESTORE_COUNT);
    runner
}

#[test]
fn threaded_cpp_server() {
    check_server(ServerKind::ThreadedCpp);
}

#[test]
fn static_c_server() {
    check_server(ServerKind::StaticC);
}

#[test]
fn go_server() {
    check_server(ServerKind::Go);
}

#[test]
fn python_server() {
    check_server(ServerKind::Python);
}

#[test]
fn node_server() {
    check_server(ServerKind::Node);
}

#[test]
fn tokio_server() {
    check_server(ServerKind::Tokio);
}

#[test]
fn java_server() {
    check_server(ServerKind::Java);
}
