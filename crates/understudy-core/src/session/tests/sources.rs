//! Sessions that relays open for the same client.

use std::time::Duration;

use understudy_client::DisconnectReason;
use understudy_protocol::player::CloseReason;
use understudy_protocol::player::source::SourceId;
use understudy_protocol::program::Port;
use understudy_protocol::time::WallTime;
use understudy_protocol::token::TokenClaims;

use super::game::Behavior;
use super::network::Conditions;
use super::world::{TCP_PORT, UDP_PORT, World};

const TIMEOUT: Duration = Duration::from_secs(20);
const REPLACED: Option<DisconnectReason> = Some(DisconnectReason::Closed(CloseReason::Replaced));

/// Adds a session with a token that admits one, and returns its index.
fn add_session(world: &mut World, port: Port, player_id: u64, source_byte: u8) -> usize {
    let claims = TokenClaims { player_id, expires_at: WallTime(u64::MAX), session_limit: 1 };
    let index = world.add_player_with_token(port, world.issue_token(claims));
    world.players[index].connection.set_source_id(SourceId([source_byte; 16]));
    index
}

/// Adds a session, and runs until its join is accepted or refused. Returns the reason of a refusal.
fn join_session(
    world: &mut World,
    port: Port,
    player_id: u64,
    source_byte: u8,
) -> Option<DisconnectReason> {
    let index = add_session(world, port, player_id, source_byte);
    world.run_until(TIMEOUT, |world| {
        let player = &world.players[index];
        player.connection.is_connected() || player.disconnect_reason.is_some()
    });
    world.players[index].disconnect_reason.clone()
}

#[test]
fn a_session_replaces_that_of_its_source_at_the_session_limit_and_after_takeovers() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::TICKING);
    assert_eq!(join_session(&mut world, UDP_PORT, 7, 1), None);
    // The second takeover is by a replica that has the source from a snapshot.
    for (predecessor, takeover_count) in [0, 1, 2].into_iter().enumerate() {
        world.play_for(Duration::from_millis(200));
        for _ in 0..takeover_count {
            world.crash_primary();
            world.take_over();
        }
        assert_eq!(join_session(&mut world, UDP_PORT, 7, 1), None);
        assert_eq!(world.get_primary().sessions.get_player_count(), 1);
        world.run_until(TIMEOUT, |world| world.players[predecessor].disconnect_reason == REPLACED);
    }
}

#[test]
fn a_replaced_session_that_has_missed_its_close_applies_no_input() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::TICKING);
    join_session(&mut world, UDP_PORT, 7, 1);
    world.players[0].is_running = false;
    join_session(&mut world, UDP_PORT, 7, 1);
    world.run_for(Duration::from_secs(1));
    world.players[0].is_running = true;
    world.players[0].send_input(Some(b"stale".to_vec())).unwrap();
    world.run_until(TIMEOUT, |world| world.players[0].disconnect_reason == REPLACED);
    assert_eq!(world.players[0].committed_input_count, 0);
    assert!(world.players[1].connection.is_connected());
}

#[test]
fn only_a_udp_session_of_the_same_player_id_and_source_replaces_another() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::TICKING);
    let refusal = Some(DisconnectReason::Closed(CloseReason::SessionLimit));
    join_session(&mut world, UDP_PORT, 7, 1);
    assert_eq!(join_session(&mut world, UDP_PORT, 8, 1), None);
    assert_eq!(join_session(&mut world, UDP_PORT, 7, 2), refusal);
    assert_eq!(join_session(&mut world, TCP_PORT, 7, 1), refusal);
    world.play_for(Duration::from_secs(1));
    assert!(world.players[..2].iter().all(|player| player.connection.is_connected()));
}

#[test]
fn one_of_simultaneous_joins_of_a_source_remains() {
    for seed in 0..20 {
        let conditions = Conditions { loss_probability: 0.2, ..Conditions::PERFECT };
        let mut world = World::new(seed, conditions, Behavior::TICKING);
        let claims = TokenClaims { player_id: 7, expires_at: WallTime(u64::MAX), session_limit: 9 };
        for _ in 0..4 {
            let index = world.add_player_with_token(UDP_PORT, world.issue_token(claims));
            world.players[index].connection.set_source_id(SourceId([1; 16]));
        }
        world.run_for(Duration::from_millis(seed * 20));
        world.crash_primary();
        world.take_over();
        world.run_until(TIMEOUT, |world| {
            let players = world.players.iter();
            players.clone().filter(|it| it.disconnect_reason == REPLACED).count() == 3
                && players.filter(|it| it.connection.is_connected()).count() == 1
        });
        assert_eq!(world.get_primary().sessions.get_player_count(), 1);
    }
}
