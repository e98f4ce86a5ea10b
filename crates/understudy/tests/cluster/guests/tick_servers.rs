//! The tick server of each language survives three host deaths, with players over UDP and TCP.

use std::path::{Path, PathBuf};
use std::time::Duration;

use understudy_guests::build::{ServerKind, build_server, wrap_server};
use understudy_guests::driver::Player;
use understudy_protocol::program::Transport::{Tcp, Udp};
use understudy_protocol::program::{ExitStatus, ProgramSpec};

use super::proxied_match::{FAILING_MEMBERS, PORT_NUMBER, ProxiedMatch, TIMEOUT};
use crate::harness::TestContext;

const INPUT_INTERVAL: Duration = Duration::from_millis(20);
/// The length of play in each epoch. The members compare memory once a second.
const PLAYED_TICK_COUNT: u64 = 40;

/// Returns where the server of a test is built. It is kept between runs, as a build cache.
pub fn get_server_directory(test_name: &str) -> PathBuf {
    Path::new(env!("CARGO_TARGET_TMPDIR")).join("servers").join(test_name)
}

/// Starts the server `kind` with `environment`, and joins it with players over both transports.
pub async fn start_tick_server(
    test_name: &str,
    kind: ServerKind,
    environment: &[(&str, &str)],
) -> (ProxiedMatch, Vec<Player>) {
    let context = TestContext::acquire_context(test_name);
    let mut program = build_tick_server(test_name, kind);
    program.environment.extend(environment.iter().map(|&(key, value)| (key.into(), value.into())));
    start_and_join(context, &program).await
}

fn build_tick_server(test_name: &str, kind: ServerKind) -> ProgramSpec {
    let output_directory = get_server_directory(test_name);
    std::fs::create_dir_all(&output_directory).unwrap();
    build_server(kind, PORT_NUMBER, &output_directory).unwrap()
}

async fn start_and_join(
    context: TestContext,
    program: &ProgramSpec,
) -> (ProxiedMatch, Vec<Player>) {
    let server = ProxiedMatch::start_match(context, program).await;
    let mut players = Vec::new();
    for transport in [Udp, Tcp, Udp, Tcp] {
        players.push(Player::join_server(transport, server.address, INPUT_INTERVAL).await.unwrap());
    }
    (server, players)
}

/// Waits until every player has received and checked further updates.
pub async fn wait_for_play(players: &mut [Player]) {
    let update_counts: Vec<u64> = players.iter().map(Player::get_update_count).collect();
    for (player, update_count) in players.iter_mut().zip(update_counts) {
        player.wait_for_updates(update_count + PLAYED_TICK_COUNT, TIMEOUT).await.unwrap();
    }
}

async fn check_host_deaths(kind: ServerKind) {
    let (mut server, players) = start_tick_server(&kind.to_string(), kind, &[]).await;
    play_through_host_deaths(&mut server, players).await;
}

async fn play_through_host_deaths(server: &mut ProxiedMatch, mut players: Vec<Player>) {
    for member in FAILING_MEMBERS {
        wait_for_play(&mut players).await;
        server.fail_host(member).await;
        players.push(Player::join_server(Tcp, server.address, INPUT_INTERVAL).await.unwrap());
    }
    wait_for_play(&mut players).await;
    server.assert_no_drift().await;
}

#[tokio::test]
async fn threaded_cpp_survives_three_host_deaths() {
    check_host_deaths(ServerKind::ThreadedCpp).await;
}

#[tokio::test]
async fn static_c_survives_three_host_deaths() {
    check_host_deaths(ServerKind::StaticC).await;
}

#[tokio::test]
async fn a_server_behind_a_start_script_survives_three_host_deaths() {
    let context = TestContext::acquire_context("start_script");
    let program = wrap_server(build_tick_server("start_script", ServerKind::StaticC)).unwrap();
    let (mut server, players) = start_and_join(context, &program).await;
    play_through_host_deaths(&mut server, players).await;
    server.run_command("match stop guest");
    assert_eq!(server.wait_for_exit().await, ExitStatus::Exited(0));
    server.wait_for_console(" ready\nthe server has logged 1 lines\n").await;
}

#[tokio::test]
async fn go_survives_three_host_deaths() {
    check_host_deaths(ServerKind::Go).await;
}

#[tokio::test]
async fn python_survives_three_host_deaths() {
    check_host_deaths(ServerKind::Python).await;
}

#[tokio::test]
async fn node_survives_three_host_deaths() {
    check_host_deaths(ServerKind::Node).await;
}

#[tokio::test]
async fn tokio_survives_three_host_deaths() {
    check_host_deaths(ServerKind::Tokio).await;
}

#[tokio::test]
async fn java_survives_three_host_deaths() {
    check_host_deaths(ServerKind::Java).await;
}
