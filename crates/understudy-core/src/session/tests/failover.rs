//! Changes of the primary and of the backup.

use std::time::Duration;

use understudy_client::DisconnectReason;
use understudy_protocol::ids::Epoch;
use understudy_protocol::player::packet::PacketType;
use understudy_protocol::player::{CloseReason, LocateAnswer, classify_packet};
use understudy_protocol::program::ExitStatus;
use understudy_protocol::time::HostTime;

use super::game::Behavior;
use super::lifecycle::expect_close;
use super::network::{Conditions, Packet};
use super::world::{Player, TCP_PORT, UDP_PORT, World, get_host_address};
use crate::authority::SendLease;

fn run_random_faults(seed: u64) {
    let mut random = fastrand::Rng::with_seed(seed);
    let conditions = Conditions {
        loss_probability: 0.2 * random.f64(),
        jitter_milliseconds: random.u64(..60),
        ..Conditions::HOSTILE
    };
    let behavior = Behavior { echoes_inputs: true, ..Behavior::TICKING };
    let mut world = World::new(seed, conditions, behavior);
    for _ in 0..12 {
        if world.players.len() < 5 {
            world.add_player(if random.bool() { UDP_PORT } else { TCP_PORT });
        }
        for _ in 0..random.u32(..40) {
            let max_length = [40, 2000, 30_000][random.usize(..3)];
            let mut payload = vec![0; random.usize(6..max_length)];
            random.fill(&mut payload);
            let index = random.usize(..world.players.len());
            // A full buffer is back-pressure; the input then does not count as sent.
            let _ = world.players[index].send_input(Some(payload));
            world.run_for(Duration::from_millis(random.u64(..30)));
        }
        let outage = Duration::from_millis(random.u64(..400));
        match random.u32(..5) {
            0 => {
                world.is_backup_responsive = false;
                world.run_for(outage);
                world.replace_backup();
            }
            1 => {
                let index = random.usize(..world.players.len());
                world.players[index].nat.ip = [10, 1, index as u8, random.u8(..)].into();
            }
            _ => {
                world.crash_primary();
                world.run_for(outage);
                world.take_over();
            }
        }
    }
    world.run_until(Duration::from_secs(30), |world| {
        world.players.iter().all(|player| player.connection.is_connected())
    });
    world.wait_for_delivery();
}

#[test]
fn delivers_every_message_once_across_random_faults() {
    for seed in 0..300 {
        let result = std::panic::catch_unwind(|| run_random_faults(seed));
        assert!(result.is_ok(), "seed {seed} failed");
    }
}

#[test]
fn first_transmission_of_a_new_primary_has_exactly_the_missing_updates() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::TICKING);
    world.connect_players(UDP_PORT, 4);
    world.play_for(Duration::from_secs(45));
    // The backup runs the next tick, but the primary dies before it learns that.
    world.run_until(Duration::from_secs(1), |world| (world.now.0 / 1_000_000) % 33 == 2);
    world.crash_primary();
    world.backup.game.behavior.tick_update_bytes = None;
    world.play_for(Duration::from_millis(100));

    let start = world.now;
    world.take_over();
    assert!(
        world
            .players
            .iter()
            .all(|player| player.committed_updates.len() == player.update_times.len() + 1)
    );
    world.advance_time();
    let lengths: Vec<_> = (world.iterate_packets(start))
        .filter(|packet| classify_packet(&packet.bytes).is_none())
        .map(|packet| packet.bytes.len())
        .collect();
    assert_eq!(lengths.len(), 4);
    assert!(lengths.iter().all(|length| (400..500).contains(length)), "{lengths:?}");
    world.run_for(Conditions::PERFECT.one_way_delay);
    assert!(world.players.iter().all(Player::has_all_updates));
}

#[test]
fn inputs_of_a_freeze_land_one_round_trip_after_it_in_few_packets() {
    for behavior in [Behavior::TICKING, Behavior::ECHOING] {
        let mut world = World::new(2, Conditions::PERFECT, behavior);
        world.connect_players(UDP_PORT, 1);
        world.play_for(Duration::from_secs(1));
        world.crash_primary();
        world.play_for(Duration::from_secs(2));
        assert!(world.players[0].connection.get_statistics().retransmitted_packet_count <= 5);

        let start = world.now;
        world.take_over();
        world.run_until(Duration::from_millis(16), |world| {
            world.players[0].committed_input_count == world.players[0].sent_inputs.len()
        });
        // Until the announcement arrives, the client may send one round of its periodic search: a
        // ping to each of three hosts, and a query to two.
        let announced_at = start + Conditions::PERFECT.one_way_delay;
        let count_client_packets = |since| {
            let packets = world.iterate_packets(since);
            packets.filter(|packet| classify_packet(&packet.bytes).is_some()).count()
        };
        let search_count = count_client_packets(start) - count_client_packets(announced_at);
        assert!(search_count <= 5, "{search_count}");
        assert!(world.iterate_packets(start).count() - search_count <= 10);
        let input_packets = (world.iterate_packets(start)).filter(|packet| {
            packet.bytes[0] == PacketType::ClientData as u8 && packet.bytes.len() > 90
        });
        assert_eq!(input_packets.count(), 2);
    }
}

#[test]
fn finds_a_match_that_has_left_all_known_hosts() {
    let mut world = World::new(3, Conditions::PERFECT, Behavior::TICKING);
    world.connect_players(UDP_PORT, 2);
    world.play_for(Duration::from_secs(1));
    for _ in 0..3 {
        world.crash_primary();
        world.take_over();
    }
    world.play_for(Duration::from_millis(2500));
    assert!(world.players.iter().all(|player| player.connection.get_epoch() == world.epoch));
    world.wait_for_delivery();
}

#[test]
fn joins_once_whenever_the_primary_crashes_during_the_join() {
    for crash_millisecond in 0..40 {
        let mut world = World::new(4, Conditions::PERFECT, Behavior::TICKING);
        world.add_player(UDP_PORT);
        world.play_for(Duration::from_millis(crash_millisecond));
        world.crash_primary();
        world.play_for(Duration::from_millis(150));
        world.take_over();
        world.play_for(Duration::from_secs(1));
        assert!(world.players[0].connection.is_connected(), "crash at {crash_millisecond} ms");
        world.wait_for_delivery();
        assert_eq!(world.backup.sessions.get_player_count(), 1);
    }
}

#[test]
fn rejects_output_from_a_stale_epoch() {
    let mut world = World::new(5, Conditions::PERFECT, Behavior::TICKING);
    world.connect_players(UDP_PORT, 1);
    world.play_for(Duration::from_secs(1));
    let mut stale_primary = world.crash_primary();
    world.take_over();
    world.play_for(Duration::from_secs(3));

    let now = world.now;
    let mut packets = Vec::new();
    stale_primary.sessions.handle_timeout(now);
    for (epoch, expires_at) in [(Epoch(1), now), (Epoch(2), HostTime(u64::MAX))] {
        stale_primary.sessions.transmit_packets(
            now,
            &SendLease { epoch, expires_at },
            &mut packets,
        );
        assert!(packets.is_empty());
    }
    let lease = SendLease { epoch: Epoch(1), expires_at: HostTime(u64::MAX) };
    stale_primary.sessions.transmit_packets(now, &lease, &mut packets);
    let (destination, bytes) = packets.pop().unwrap();
    world.deliver_packet(Packet {
        source: get_host_address(stale_primary.host),
        destination,
        bytes,
    });
    assert_eq!(world.players[0].connection.get_statistics().stale_packet_count, 1);
}

#[test]
fn a_pause_of_minutes_loses_no_player() {
    let mut world = World::new(6, Conditions::PERFECT, Behavior::TICKING);
    world.connect_players(UDP_PORT, 2);
    world.locate_answer = None;
    world.is_backup_responsive = false;
    // Nothing arrives from this player during the pause.
    world.players[0].is_running = false;
    world.run_for(Duration::from_secs(180));
    world.replace_backup();
    world.run_for(Duration::from_secs(2));
    world.players[0].is_running = true;
    world.play_for(Duration::from_secs(5));

    world.crash_primary();
    world.locate_answer = None;
    world.run_for(Duration::from_secs(180));
    world.take_over();
    world.play_for(Duration::from_secs(1));
    world.wait_for_delivery();
}

/// Returns whether the backup considers the primary unreachable at some time within `duration`.
pub(super) fn watch_reachability(world: &mut World, duration: Duration) -> bool {
    (0..duration.as_millis()).any(|_| {
        world.advance_time();
        world.backup.sessions.is_primary_unreachable(world.now, HostTime(0))
    })
}

#[test]
fn reports_a_primary_that_most_players_cannot_hear() {
    let mut world = World::new(7, Conditions::PERFECT, Behavior::ECHOING);
    world.connect_players(UDP_PORT, 4);
    world.run_for(Duration::from_secs(1));
    world.players[0].is_deaf = true;
    world.players[1].is_deaf = true;
    assert!(!watch_reachability(&mut world, Duration::from_secs(5)));
    world.players[2].is_deaf = true;
    assert!(watch_reachability(&mut world, Duration::from_secs(3)));
    // Players that stay deaf stop counting.
    world.run_for(Duration::from_secs(15));
    assert!(!watch_reachability(&mut world, Duration::from_secs(5)));
    assert_eq!(world.backup.sessions.get_player_count(), 4);
}

#[test]
fn counts_simultaneous_reports_without_waiting_for_the_next_pings() {
    for player_count in [2, 3, 64] {
        let mut world = World::new(10, Conditions::PERFECT, Behavior::TICKING);
        world.connect_players(UDP_PORT, player_count);
        world.play_for(Duration::from_secs(1));
        world.players.iter_mut().for_each(|player| player.is_deaf = true);
        // The pings at 1.0 s and 1.8 s of silence make a series. The next follows at 2.0 s.
        assert!(!watch_reachability(&mut world, Duration::from_millis(1750)));
        assert!(watch_reachability(&mut world, Duration::from_millis(100)), "{player_count}");
    }
}

#[test]
fn does_not_report_a_silent_game_a_lossy_player_or_held_output() {
    let mut world = World::new(8, Conditions::PERFECT, Behavior::ECHOING);
    world.connect_players(UDP_PORT, 3);
    assert!(!watch_reachability(&mut world, Duration::from_secs(120)));
    for _ in 0..10 {
        world.is_backup_responsive = false;
        assert!(!watch_reachability(&mut world, Duration::from_millis(1500)));
        world.is_backup_responsive = true;
        assert!(!watch_reachability(&mut world, Duration::from_millis(777)));
    }

    let conditions = Conditions { loss_probability: 0.4, ..Conditions::HOSTILE };
    let mut world = World::new(9, conditions, Behavior::ECHOING);
    world.connect_players(UDP_PORT, 1);
    assert!(!watch_reachability(&mut world, Duration::from_secs(600)));
    assert!(world.players[0].connection.is_connected());
}

#[test]
fn an_end_that_only_another_agent_reports_does_not_pass_for_a_complete_stream() {
    let mut world = World::new(5, Conditions::PERFECT, Behavior::TICKING);
    world.connect_players(UDP_PORT, 1);
    world.crash_primary();
    let status = ExitStatus::Exited(0);
    world.locate_answer = Some(LocateAnswer::Ended(status.clone()));
    let late_index = world.add_player(UDP_PORT);
    expect_close(&mut world, late_index, CloseReason::MatchEnded(status.clone()));
    world.run_for(Duration::from_secs(5));
    let expected = DisconnectReason::MatchEndedIncomplete(status);
    assert_eq!(world.players[0].disconnect_reason, Some(expected));
}
