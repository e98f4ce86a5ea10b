//! Delivery within one epoch.

use std::time::Duration;

use understudy_client::{MAX_MESSAGE_BYTES, SendError};
use understudy_protocol::player::stream::STREAM_WINDOW_BYTES;

use super::game::{Behavior, LINGER_COMMAND, TCP_SEND_BUFFER_BYTES};
use super::network::Conditions;
use super::world::{TCP_PORT, UDP_PORT, World};
use crate::session::link::MAX_UNCONSUMED_INPUT_COUNT;

#[test]
fn delivers_datagrams_of_boundary_lengths_over_a_hostile_network() {
    let mut world = World::new(1, Conditions::HOSTILE, Behavior::ECHOING);
    let index = world.add_player(UDP_PORT);
    let lengths = [0, 1, 126, 127, 128, 1399, 1400, 1401, 16_382, 16_383, 0, MAX_MESSAGE_BYTES];
    let player = &mut world.players[index];
    for length in lengths {
        player.send_input(Some((0..length).map(|index| index as u8).collect())).unwrap();
    }
    let too_large = MAX_MESSAGE_BYTES + 1;
    assert_eq!(player.send_input(Some(vec![0; too_large])), Err(SendError::TooLarge(too_large)));
    assert_eq!(player.send_input(None), Err(SendError::NotStream));
    world.wait_for_delivery();
    assert_eq!(world.players[index].update_times.len(), lengths.len());
}

#[test]
fn acknowledgements_need_no_packets_of_their_own_in_normal_play() {
    let mut world = World::new(2, Conditions::PERFECT, Behavior::TICKING);
    world.connect_players(UDP_PORT, 8);
    world.play_for(Duration::from_secs(3));
    let start = world.now;
    world.play_for(Duration::from_secs(20));
    let message_count = 8 * (20_000 / 32 + 20_000 / 33);
    let packet_count = world.iterate_packets(start).count();
    assert!(
        packet_count < message_count * 102 / 100,
        "{packet_count} packets for {message_count} messages"
    );
}

#[test]
fn recovers_a_lost_update_in_one_round_trip() {
    let conditions = Conditions {
        one_way_delay: Duration::from_millis(75),
        loss_probability: 0.05,
        ..Conditions::PERFECT
    };
    let mut world = World::new(3, conditions, Behavior::TICKING);
    world.connect_players(UDP_PORT, 8);
    world.play_for(Duration::from_secs(60));
    let mut delays: Vec<_> = (world.players.iter())
        .flat_map(|player| player.update_times.iter().zip(&player.committed_updates))
        .map(|(&arrival, &(commit_time, _))| arrival - commit_time - conditions.one_way_delay)
        .collect();
    delays.sort();
    let get_percentile = |percent: usize| delays[delays.len() * percent / 100];
    println!(
        "delay beyond one way: p50 {:?}, p95 {:?}, p99 {:?}",
        get_percentile(50),
        get_percentile(95),
        get_percentile(99)
    );
    // The next tick reveals the loss, and the repair takes a round trip.
    assert!(get_percentile(50) <= Duration::from_millis(1));
    assert!(get_percentile(95) <= Duration::from_millis(33 + 150 + 2));
    assert!(get_percentile(99) <= Duration::from_millis(2 * (33 + 150)));
}

#[test]
fn replicated_state_is_trimmed_to_recent_updates() {
    let mut world = World::new(4, Conditions::PERFECT, Behavior::TICKING);
    world.connect_players(UDP_PORT, 64);
    for _ in 0..100 {
        world.play_for(Duration::from_millis(50));
        assert!(world.backup.sessions.encode_state().len() < 64 * 7 * 400);
    }
}

#[test]
fn bounds_the_inputs_of_a_program_that_does_not_read() {
    let behavior = Behavior { reads_inputs: false, ..Behavior::TICKING };
    let mut world = World::new(5, Conditions::PERFECT, behavior);
    world.connect_players(UDP_PORT, 1);
    while world.players[0].send_input(Some(vec![1; 15])).is_ok() {}
    world.run_for(Duration::from_secs(5));
    assert_eq!(world.players[0].send_input(Some(vec![1; 15])), Err(SendError::BufferFull));
    assert_eq!(world.players[0].connection.get_acknowledged_input_count(), 0);
    assert_eq!(world.get_primary().game.count_unread_inputs() as u64, MAX_UNCONSUMED_INPUT_COUNT);
}

#[test]
fn an_accepted_connection_takes_any_number_of_short_segments() {
    let behavior = Behavior { reads_inputs: false, ..Behavior::TICKING };
    let mut world = World::new(5, Conditions::PERFECT, behavior);
    world.connect_players(TCP_PORT, 1);
    world.get_primary().game.players_to_accept = vec![Default::default()];
    world.backup.game.players_to_accept = vec![Default::default()];
    (0..20_000).for_each(|_| world.players[0].send_input(Some(vec![1; 10])).unwrap());
    world.run_for(Duration::from_secs(5));
    assert_eq!(world.backup.game.count_unread_inputs(), 20_000);
    world.replace_backup();
}

#[test]
fn tcp_applies_back_pressure_and_half_close() {
    let mut world = World::new(6, Conditions::PERFECT, Behavior::ECHOING);
    world.connect_players(TCP_PORT, 1);
    assert_eq!(world.players[0].send_input(Some(Vec::new())), Err(SendError::EmptySegment));
    world.players[0].reads_updates = false;
    let segment_bytes = 10_000;
    for second in 0..60 {
        while world.players[0].send_input(Some(vec![second; segment_bytes])).is_ok() {}
        world.run_for(Duration::from_secs(1));
    }
    let queued_bytes = (world.players[0].sent_inputs.len() * segment_bytes) as u64;
    assert!(queued_bytes <= 2 * STREAM_WINDOW_BYTES + TCP_SEND_BUFFER_BYTES + segment_bytes as u64);

    world.players[0].send_input(None).unwrap();
    assert_eq!(world.players[0].send_input(Some(vec![1])), Err(SendError::Closed));
    world.players[0].reads_updates = true;
    world.wait_for_delivery();
    let player = &world.players[0];
    assert_eq!(player.update_times.len(), player.sent_inputs.len());
    assert_eq!(player.committed_updates.last().unwrap().1, None);
}

#[test]
fn tcp_bulk_transfer_is_limited_by_the_window_and_not_by_timers() {
    let mut world = World::new(7, Conditions::PERFECT, Behavior::ECHOING);
    world.connect_players(TCP_PORT, 1);
    for _ in 0..2000 {
        while world.players[0].send_input(Some(vec![1; 16_000])).is_ok() {}
        world.advance_time();
    }
    // The send buffer is freed once per round trip to the player and to the backup, in 15 ms.
    let byte_count = world.players[0].update_times.len() as u64 * 16_000;
    assert!(byte_count > 2000 / 20 * TCP_SEND_BUFFER_BYTES, "{byte_count} bytes in 2 s");
}

#[test]
fn follows_a_player_to_a_new_port_and_a_new_ip_address() {
    let mut world = World::new(8, Conditions::PERFECT, Behavior::TICKING);
    world.connect_players(UDP_PORT, 1);
    world.play_for(Duration::from_secs(1));
    world.players[0].nat.clear_mappings();
    world.play_for(Duration::from_secs(1));
    world.players[0].nat.ip = [10, 9, 9, 9].into();
    world.play_for(Duration::from_secs(1));
    world.crash_primary();
    world.take_over();
    world.play_for(Duration::from_secs(1));
    world.wait_for_delivery();
    let gaps = world.players[0].update_times.windows(2).map(|times| times[1] - times[0]);
    assert!(gaps.max().unwrap() < Duration::from_millis(150));
}

#[test]
fn gaps_stay_short_with_loss_delay_and_changing_addresses() {
    let conditions = Conditions {
        one_way_delay: Duration::from_millis(75),
        loss_probability: 0.05,
        ..Conditions::PERFECT
    };
    let mut gaps = Vec::new();
    for seed in 0..20 {
        let mut world = World::new(seed, conditions, Behavior::TICKING);
        let mut random = fastrand::Rng::with_seed(seed);
        world.connect_players(UDP_PORT, 16);
        for round in 1..=120 {
            world.play_for(Duration::from_millis(random.u64(..1000)));
            let index = round % world.players.len();
            match random.bool() {
                true => world.players[index].nat.clear_mappings(),
                false => world.players[index].nat.ip = [10, 1, index as u8, round as u8].into(),
            }
            if round % 10 == 0 {
                world.crash_primary();
                world.play_for(Duration::from_millis(120));
                world.take_over();
            }
        }
        let times = world.players.iter().flat_map(|player| player.update_times.windows(2));
        gaps.extend(times.map(|times| times[1] - times[0]));
    }
    gaps.sort();
    let longest_gaps = &gaps[gaps.len() - 20..];
    println!("the longest of {} gaps: {longest_gaps:?}", gaps.len());
    assert!(longest_gaps.iter().all(|&gap| gap < Duration::from_secs(1)));
}

/// A socket with a reduced send buffer of 16 KiB is not writable at two thirds of that.
#[test]
fn an_acknowledgement_that_frees_a_reduced_send_buffer_is_logged_at_once() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
    world.connect_players(TCP_PORT, 1);
    world.players[0].send_input(Some(vec![0; 11_000])).unwrap();
    world.run_until(Duration::from_secs(1), |world| !world.players[0].update_times.is_empty());
    world.run_for(Duration::from_millis(90));
    assert_eq!(world.get_primary().sessions.replicated.get_backlog_bytes(), 0);
}

#[test]
fn the_acknowledgement_that_a_lingering_close_awaits_is_requested_and_logged_at_once() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
    world.connect_players(TCP_PORT, 1);
    world.run_for(Duration::from_secs(1));
    world.players[0].send_input(Some(LINGER_COMMAND.to_vec())).unwrap();
    world.run_until(Duration::from_secs(1), |world| !world.players[0].update_times.is_empty());
    world.run_for(Duration::from_millis(15));
    assert_eq!(world.get_primary().sessions.replicated.get_backlog_bytes(), 0);
}

#[test]
fn a_burst_of_empty_datagrams_waits_for_its_rate_and_delays_no_update() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::TICKING);
    world.connect_players(UDP_PORT, 1);
    (0..130_000).for_each(|_| world.players[0].send_input(Some(Vec::new())).unwrap());
    assert!(!super::failover::watch_reachability(&mut world, Duration::from_secs(2)));
    let input_count = world.players[0].committed_input_count;
    assert!((100_000..=110_100).contains(&input_count), "{input_count} inputs in 2 s");
    world.run_until(Duration::from_secs(1), |world| world.players[0].are_inputs_acknowledged());
    let gaps = world.players[0].update_times.windows(2).map(|times| times[1] - times[0]);
    assert!(gaps.clone().max() < Some(Duration::from_millis(100)), "{:?}", gaps.max());
}
