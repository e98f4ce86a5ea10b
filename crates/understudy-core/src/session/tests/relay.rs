//! Sessions of a relay, beside those of clients that know no bundles.

use std::time::Duration;

use understudy_protocol::ids::Epoch;
use understudy_protocol::player::message::InputDeadline;
use understudy_protocol::sink::BASE_PACKET_BYTES;

use super::game::Behavior;
use super::network::Conditions;
use super::world::{TCP_PORT, UDP_PORT, World, get_host_address};

const TICK_INTERVAL: Duration = Duration::from_millis(33);

/// Returns a world in which player 0 is in relay mode, and player 1 is not.
fn create_world(behavior: Behavior) -> World {
    let mut world = World::new(1, Conditions::PERFECT, behavior);
    world.connect_players(UDP_PORT, 2);
    world.players[0].connection.enable_relay_mode();
    world.play_for(Duration::from_secs(1));
    world
}

fn list_bundle_permissions(world: &World, host: usize) -> Vec<bool> {
    let players = world.players.iter();
    players.map(|player| player.connection.accepts_bundles(get_host_address(host))).collect()
}

#[test]
fn relay_sends_bundles_only_to_the_primary_that_it_hears() {
    let mut world = create_world(Behavior::TICKING);
    assert_eq!(list_bundle_permissions(&world, 0), [true, false]);
    assert_eq!(list_bundle_permissions(&world, 1), [false, false]);

    world.crash_primary();
    world.play_for(Duration::from_millis(600));
    assert_eq!(list_bundle_permissions(&world, 1), [false, false]);

    // The backup has learned the mode from probes, so its first packet already grants bundles.
    world.take_over();
    world.run_until(TICK_INTERVAL, |world| world.players[0].connection.get_epoch() == Epoch(2));
    assert_eq!(list_bundle_permissions(&world, 1), [true, false]);
    world.wait_for_delivery();
}

#[test]
fn a_closing_relay_waits_while_its_inputs_are_arriving() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::TICKING);
    world.connect_players(TCP_PORT, 1);
    world.network.conditions =
        Conditions { one_way_delay: Duration::from_millis(400), ..Conditions::HOSTILE };
    let (start, player) = (world.now, &mut world.players[0]);
    player.connection.enable_relay_mode();
    (0..16).for_each(|_| player.send_input(Some(vec![1; 16_000])).unwrap());
    player.close(start);
    world.run_until(Duration::from_secs(60), |world| world.players[0].disconnect_reason.is_some());
    assert!(world.players[0].are_inputs_acknowledged());
    assert!(world.now - start > Duration::from_secs(7), "{:?}", world.now - start);
}

#[test]
fn only_a_relay_gets_the_input_deadline() {
    let mut world = create_world(Behavior::TICKING);
    let (start, deadline) = (world.now, world.now + Duration::from_millis(60));
    world.get_primary().sessions.set_input_deadline(Some(deadline));
    world.run_for(TICK_INTERVAL + Conditions::PERFECT.one_way_delay);

    let sample = world.players[0].connection.take_timing_sample().unwrap();
    let InputDeadline { sent_at_microseconds, remaining_microseconds } =
        sample.input_deadline.unwrap();
    assert_eq!(
        u64::from(sent_at_microseconds + u32::from(remaining_microseconds)),
        deadline.0 / 1_000
    );
    let packets =
        world.iterate_packets(start).filter(|packet| packet.source == get_host_address(0));
    let lengths: Vec<_> = packets.map(|packet| packet.bytes.len()).take(2).collect();
    assert_eq!(lengths[0], lengths[1] + 6);
}

#[test]
fn packets_with_an_input_deadline_fit_the_minimum_mtu() {
    let mut world = create_world(Behavior { tick_update_bytes: Some(3_000), ..Behavior::TICKING });
    world.network.max_packet_bytes = BASE_PACKET_BYTES;
    let deadline = world.now + Duration::from_secs(60);
    world.get_primary().sessions.set_input_deadline(Some(deadline));
    world.play_for(Duration::from_secs(3));
    world.wait_for_delivery();
}

#[test]
fn offered_route_recovers_a_lost_first_packet_of_a_new_primary() {
    let behavior = Behavior::ECHOING;
    let mut world = create_world(behavior);
    world.crash_primary();
    world.take_over();
    world.players[0].is_deaf = true;
    world.run_until(TICK_INTERVAL, |world| world.players[1].connection.get_epoch() == Epoch(2));
    world.players[0].is_deaf = false;

    let route = world.players[1].connection.get_route().unwrap();
    world.players[0].offer_route(world.now, route);
    let timeout = 2 * Conditions::PERFECT.one_way_delay + Duration::from_millis(2);
    world.run_until(timeout, |world| world.players[0].connection.get_epoch() == Epoch(2));
    world.wait_for_delivery();
}

#[test]
fn flushed_inputs_pass_the_window_up_to_a_bound_and_across_a_takeover() {
    for (input_count, is_complete) in [(17, true), (200, true), (600, false)] {
        let behavior = Behavior { reads_inputs: false, ..Behavior::TICKING };
        let mut world = World::new(1, Conditions::PERFECT, behavior);
        world.connect_players(TCP_PORT, 1);
        world.get_primary().game.players_to_accept = vec![Default::default()];
        world.backup.game.players_to_accept = vec![Default::default()];
        world.players[0].connection.flush_inputs();
        for round in 0..400 {
            let player = &mut world.players[0];
            while player.sent_inputs.len() < input_count
                && player.send_input(Some(vec![1; 16_000])).is_ok()
            {}
            world.run_for(Duration::from_millis(100));
            if round == 3 {
                world.crash_primary();
                world.take_over();
            }
        }
        assert_eq!(world.backup.game.count_unread_inputs() == input_count, is_complete);
        assert_eq!(world.players[0].connection.has_unflushed_inputs(), !is_complete);
        assert!(world.players[0].connection.get_statistics().retransmitted_packet_count < 100);
    }
}

#[test]
fn a_relay_learns_that_a_leave_would_cut_the_stream_of_an_unaccepted_connection() {
    for (input_count, expected) in [(4_000, false), (5_000, true)] {
        let behavior = Behavior { reads_inputs: false, ..Behavior::ECHOING };
        let mut world = World::new(1, Conditions::PERFECT, behavior);
        world.connect_players(TCP_PORT, 1);
        world.players[0].connection.enable_relay_mode();
        (0..input_count).for_each(|_| world.players[0].send_input(Some(vec![1])).unwrap());
        world.run_for(Duration::from_secs(1));
        assert_eq!(world.backup.game.count_unread_inputs() < input_count, expected);
        assert_eq!(world.players[0].connection.has_unflushed_inputs(), expected);
        world.get_primary().game.players_to_accept = vec![Default::default()];
        world.backup.game.players_to_accept = vec![Default::default()];
        world.connect_players(TCP_PORT, 1);
        world.run_for(Duration::from_secs(1));
        assert_eq!(world.backup.game.count_unread_inputs(), input_count);
        assert!(!world.players[0].connection.has_unflushed_inputs());
    }
}
