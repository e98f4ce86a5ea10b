//! The ways in which the session of a gateway differs from that of a player.

use std::time::Duration;

use understudy_client::CloseReason;
use understudy_protocol::gateway::{GATEWAY_CLAIMS, GATEWAY_PORT};
use understudy_protocol::program::Port;
use understudy_protocol::time::WallTime;
use understudy_protocol::token::{ConnectToken, TokenClaims};

use super::game::Behavior;
use super::lifecycle::expect_close;
use super::network::Conditions;
use super::world::{TCP_PORT, UDP_PORT, World};

fn add_session(world: &mut World, claims: TokenClaims, port: Port) -> usize {
    let token = ConnectToken { ports: vec![port], ..world.issue_token(claims) };
    world.add_player_with_token(port, token)
}

fn connect_gateway(world: &mut World) -> usize {
    let index = add_session(world, GATEWAY_CLAIMS, GATEWAY_PORT);
    world
        .run_until(Duration::from_secs(20), |world| world.players[index].connection.is_connected());
    index
}

#[test]
fn admits_one_gateway_on_its_own_port_and_no_player_there() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
    let player_claims =
        TokenClaims { player_id: 0, expires_at: WallTime(u64::MAX), session_limit: 1 };
    let index = add_session(&mut world, player_claims, GATEWAY_PORT);
    expect_close(&mut world, index, CloseReason::UnknownPort);
    let index = add_session(&mut world, GATEWAY_CLAIMS, TCP_PORT);
    expect_close(&mut world, index, CloseReason::SessionLimit);

    connect_gateway(&mut world);
    let index = add_session(&mut world, player_claims, TCP_PORT);
    world.run_until(Duration::from_secs(1), |world| world.players[index].connection.is_connected());
    world.crash_primary();
    world.take_over();
    let index = add_session(&mut world, GATEWAY_CLAIMS, GATEWAY_PORT);
    expect_close(&mut world, index, CloseReason::SessionLimit);
    assert!(world.backup.sessions.has_gateway());
    assert_eq!(world.backup.sessions.get_player_count(), 1);
}

#[test]
fn delivers_each_frame_once_across_failovers() {
    for seed in 0..10 {
        let mut world = World::new(seed, Conditions::HOSTILE, Behavior::ECHOING);
        connect_gateway(&mut world);
        for _ in 0..3 {
            world.play_for(Duration::from_millis(300));
            world.crash_primary();
            world.play_for(Duration::from_millis(300));
            world.take_over();
        }
        world.wait_for_delivery();
        assert_eq!(world.players[0].update_times.len(), world.players[0].sent_inputs.len());
    }
}

#[test]
fn keeps_a_gateway_through_a_pause_and_replaces_a_dead_one() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
    connect_gateway(&mut world);
    world.players[0].is_running = false;
    world.run_for(Duration::from_secs(4));
    world.players[0].is_running = true;
    // Time in which the match is paused does not count.
    world.is_backup_responsive = false;
    world.run_for(Duration::from_secs(10));
    world.replace_backup();
    world.run_for(Duration::from_secs(1));
    assert!(world.players[0].connection.is_connected() && world.backup.sessions.has_gateway());

    world.players[0].is_running = false;
    world.run_until(Duration::from_secs(7), |world| !world.backup.sessions.has_gateway());
    connect_gateway(&mut world);
}

#[test]
fn replaces_a_gateway_that_sends_but_does_not_receive() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
    connect_gateway(&mut world);
    world.players[0].is_deaf = true;
    world.players[0].send_input(Some(b"echoed".to_vec())).unwrap();
    world.run_until(Duration::from_secs(20), |world| {
        assert!(!world.backup.sessions.is_primary_unreachable(world.now));
        !world.backup.sessions.has_gateway()
    });
}

#[test]
fn a_gateway_does_not_outvote_the_players() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
    connect_gateway(&mut world);
    world.connect_players(UDP_PORT, 3);
    world.players[1..3].iter_mut().for_each(|player| player.is_deaf = true);
    let timeout = Duration::from_secs(3);
    world.run_until(timeout, |world| world.backup.sessions.is_primary_unreachable(world.now));
}
