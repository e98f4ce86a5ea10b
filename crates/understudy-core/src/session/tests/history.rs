//! A replica that has missed committed steps becomes the primary, as it can after a data loss of the arbiter.

use std::time::Duration;

use understudy_protocol::ids::Epoch;
use understudy_protocol::player::CloseReason;

use super::game::Behavior;
use super::lifecycle::expect_close;
use super::network::Conditions;
use super::world::{UDP_PORT, World};

fn start_world() -> World {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::TICKING);
    world.connect_players(UDP_PORT, 1);
    world.play_for(Duration::from_secs(1));
    world.wait_for_delivery();
    world
}

fn get_accepted_epoch(world: &World) -> Epoch {
    world.epoch.advance_generation().unwrap().advance_generation().unwrap()
}

/// Cuts the player off until the second history is longer than the first, and asserts that it gets none of it.
fn assert_disconnection(world: &mut World) {
    let player = &mut world.players[0];
    let update_count = player.update_times.len();
    player.is_running = false;
    world.run_for(Duration::from_secs(10));
    world.players[0].is_running = true;
    expect_close(world, 0, CloseReason::MatchLost);
    assert_eq!(world.players[0].update_times.len(), update_count);
}

#[test]
fn a_player_that_has_received_more_than_an_accepted_replica_gets_no_second_history() {
    for is_former_primary in [false, true] {
        let mut world = start_world();
        let follower = world.seed_replica(&world.backup, 4);
        let primary = world.crash_primary();
        world.take_over();
        world.run_for(Duration::from_millis(100));
        let epoch = get_accepted_epoch(&world);
        world.resume_replica(if is_former_primary { primary } else { follower }, epoch);
        assert_disconnection(&mut world);
    }
}

#[test]
fn a_player_that_is_seconds_ahead_of_the_winner_of_a_stale_claim_gets_no_second_history() {
    let mut world = start_world();
    let mut follower = world.seed_replica(&world.backup, 4);
    // The former backup knows the address of the player.
    std::mem::swap(&mut follower, &mut world.backup);
    world.run_for(Duration::from_secs(3));
    world.resume_replica(follower, world.epoch.get_next());
    assert_disconnection(&mut world);
}

#[test]
fn players_of_the_accepted_history_continue_without_a_gap() {
    for is_takeover in [false, true] {
        let mut world = start_world();
        world.players[0].is_running = false;
        world.epoch = get_accepted_epoch(&world);
        if is_takeover {
            world.crash_primary();
            world.take_over();
        } else {
            world.replace_backup();
        }
        world.run_for(Duration::from_secs(3));
        world.players[0].is_running = true;
        world.play_for(Duration::from_secs(1));
        world.wait_for_delivery();
    }
}
