//! TCP sessions that have closed one direction.

use std::time::Duration;

use understudy_client::DisconnectReason;
use understudy_protocol::ids::PlayerIndex;
use understudy_protocol::player::CloseReason;
use understudy_protocol::player::message::DataFlags;

use super::game::Behavior;
use super::network::Conditions;
use super::world::{TCP_PORT, UDP_PORT, World};

const TIMEOUT: Duration = Duration::from_secs(60);
const BUSY: Behavior = Behavior { reads_inputs: false, ..Behavior::TICKING };

/// Adds a session with the token of player 0, whose session limit is 1. Returns whether it is admitted.
fn join_again(world: &mut World) -> bool {
    let token = world.players[0].connection.get_token().clone();
    let index = world.add_player_with_token(TCP_PORT, token);
    world.run_until(TIMEOUT, |it| {
        it.players[index].connection.is_connected() || it.players[index].disconnect_reason.is_some()
    });
    let reason = &world.players[index].disconnect_reason;
    assert!(matches!(reason, None | Some(DisconnectReason::Closed(CloseReason::SessionLimit))));
    reason.is_none()
}

fn queue_upload(world: &mut World, input_count: usize) {
    let player = &mut world.players[0];
    player.connection.set_send_buffer_size(16 << 20);
    (0..input_count).for_each(|_| player.send_input(Some(vec![1; 16_000])).unwrap());
}

fn read_all_inputs(world: &mut World) {
    world.get_primary().game.behavior = Behavior::TICKING;
    world.backup.game.behavior = Behavior::TICKING;
    world.run_until(TIMEOUT, |it| it.players.iter().take(1).all(|it| it.are_inputs_acknowledged()));
}

#[test]
fn half_closed_sessions_have_a_limit_of_their_own_across_takeovers() {
    let mut world = World::new(1, Conditions::PERFECT, BUSY);
    world.connect_players(TCP_PORT, 1);
    assert!(!join_again(&mut world));
    let mut index = 0;
    for half_closed_count in 1..=17 {
        world.players[index].send_input(None).unwrap();
        world.run_until(TIMEOUT, |it| it.players[index].connection.is_half_closed());
        if half_closed_count % 4 == 0 {
            world.crash_primary();
            world.take_over();
        }
        assert_eq!(join_again(&mut world), half_closed_count <= 16, "{half_closed_count}");
        index = world.players.len() - 1;
    }
    assert_eq!(world.backup.sessions.get_player_count(), 17);
}

#[test]
fn an_ended_upload_of_any_length_frees_its_session_and_arrives_whole() {
    for (is_accepted, input_count) in [(false, 25), (true, 25), (true, 500)] {
        let mut world = World::new(1, Conditions::PERFECT, BUSY);
        world.connect_players(TCP_PORT, 1);
        for game in [&mut world.primary.as_mut().unwrap().game, &mut world.backup.game] {
            game.players_to_accept.extend(is_accepted.then_some(PlayerIndex(0)));
        }
        queue_upload(&mut world, input_count);
        world.run_for(Duration::from_secs(1));
        assert!(!join_again(&mut world));
        world.players[0].send_input(None).unwrap();
        world.run_until(TIMEOUT, |it| it.players[0].connection.is_half_closed());
        world.crash_primary();
        world.run_for(Duration::from_millis(700));
        world.take_over();
        assert!(join_again(&mut world));
        read_all_inputs(&mut world);
    }
}

#[test]
fn the_flag_of_an_end_frees_no_session_whose_inputs_flow() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
    world.connect_players(TCP_PORT, 1);
    let flags = DataFlags { has_unlogged_inputs: true, ..DataFlags::default() };
    world.get_primary().sessions.links.get_mut(PlayerIndex(0)).unwrap().record_half_close(flags);
    world.play_for(Duration::from_secs(1));
    assert!(!join_again(&mut world));
}

#[test]
fn a_refusal_of_updates_reaches_the_program_and_keeps_the_upload() {
    for (seed, has_input_end) in (0..12).zip([false, true].into_iter().cycle()) {
        let mut world = World::new(seed, Conditions::HOSTILE, BUSY);
        world.connect_players(TCP_PORT, 1);
        queue_upload(&mut world, 25);
        if has_input_end {
            world.players[0].send_input(None).unwrap();
        }
        world.players[0].refuse_updates();
        world.run_for(Duration::from_millis(seed * 25));
        world.crash_primary();
        world.take_over();
        world.run_until(TIMEOUT, |it| !it.backup.game.refusing_players.is_empty());
        assert_eq!(world.backup.game.refusing_players[&PlayerIndex(0)], has_input_end);
        world.run_for(Duration::from_secs(40));
        assert!(world.backup.game.count_unread_inputs() < 25, "the window is extended");
        assert!(join_again(&mut world));
        read_all_inputs(&mut world);
    }
}

#[test]
fn a_udp_session_is_never_half_closed() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::TICKING);
    world.connect_players(UDP_PORT, 1);
    let flags =
        DataFlags { has_unlogged_inputs: true, is_half_closed: true, ..DataFlags::default() };
    world.get_primary().sessions.links.get_mut(PlayerIndex(0)).unwrap().record_half_close(flags);
    world.play_for(Duration::from_secs(1));
    assert!(!join_again(&mut world) && world.backup.game.refusing_players.is_empty());
}
