//! Paths that silently drop long packets.

use std::time::Duration;

use understudy_client::DisconnectReason;
use understudy_protocol::player::{CloseReason, MAX_PACKET_BYTES};
use understudy_protocol::sink::BASE_PACKET_BYTES;

use super::game::Behavior;
use super::network::Conditions;
use super::world::{UDP_PORT, World, get_host_address};

const TICK_INTERVAL: Duration = Duration::from_millis(33);

pub(super) fn create_world(max_packet_bytes: usize, conditions: Conditions) -> World {
    let mut world = World::new(1, conditions, Behavior::ECHOING);
    world.network.max_packet_bytes = max_packet_bytes;
    world.connect_players(UDP_PORT, 1);
    world
}

/// Has the program echo one message of `message_bytes` in each of `tick_count` ticks.
pub(super) fn echo_messages(world: &mut World, message_bytes: usize, tick_count: usize) {
    for tick in 0..tick_count {
        world.players[0].send_input(Some(vec![tick as u8; message_bytes])).unwrap();
        world.run_for(TICK_INTERVAL);
    }
}

/// Returns the longest time from the commit of an update to its arrival.
fn find_max_delay(world: &World) -> Duration {
    let player = &world.players[0];
    assert!(player.has_all_updates());
    let times = player.update_times.iter().zip(&player.committed_updates);
    times.map(|(&arrival, &(commit_time, _))| arrival - commit_time).max().unwrap()
}

#[test]
fn delivers_backlogs_across_failovers_on_a_path_of_the_minimum_mtu() {
    for conditions in [Conditions::PERFECT, Conditions::HOSTILE] {
        let mut world = create_world(BASE_PACKET_BYTES, conditions);
        for message_bytes in [100, 1_000, 1_300, 5_000] {
            echo_messages(&mut world, message_bytes, 40);
            world.crash_primary();
            echo_messages(&mut world, message_bytes, 10);
            world.take_over();
            world.is_backup_responsive = false;
            echo_messages(&mut world, message_bytes, 10);
            world.replace_backup();
            world.wait_for_delivery();
        }
        assert_eq!(world.players[0].update_times.len(), 4 * 60);
    }
}

#[test]
fn sends_an_update_in_one_packet_once_the_path_has_carried_its_size() {
    for (max_packet_bytes, message_bytes) in [(MAX_PACKET_BYTES, 1_330), (1_300, 1_200)] {
        let mut world = create_world(max_packet_bytes, Conditions::PERFECT);
        echo_messages(&mut world, message_bytes, 60);
        let start = world.now;
        echo_messages(&mut world, message_bytes, 100);
        let primary_address = get_host_address(world.get_primary().host);
        let packets = world.iterate_packets(start);
        let packet_count = packets.filter(|packet| packet.source == primary_address).count();
        assert!((100..105).contains(&packet_count), "{packet_count} packets for 100 updates");
    }
}

#[test]
fn lost_size_probes_become_rare_and_delay_no_update() {
    let mut world = create_world(BASE_PACKET_BYTES, Conditions::PERFECT);
    echo_messages(&mut world, 1_300, 1_800);
    assert_eq!(find_max_delay(&world), Conditions::PERFECT.one_way_delay);
    let packets = world.network.capture.iter();
    assert_eq!(packets.filter(|(_, packet)| packet.bytes.len() > BASE_PACKET_BYTES).count(), 6);
}

#[test]
fn recovers_within_one_timeout_when_the_path_mtu_falls() {
    let mut world = create_world(MAX_PACKET_BYTES, Conditions::PERFECT);
    echo_messages(&mut world, 1_300, 60);
    world.network.max_packet_bytes = BASE_PACKET_BYTES;
    echo_messages(&mut world, 1_300, 60);
    let max_delay = find_max_delay(&world);
    assert!((TICK_INTERVAL..Duration::from_millis(150)).contains(&max_delay), "{max_delay:?}");
}

/// That is how a path of the minimum MTU treats a client that resends inputs in packets of 1,400 bytes.
#[test]
fn disconnects_a_player_whose_long_packets_never_arrive() {
    let mut world = create_world(BASE_PACKET_BYTES / 2, Conditions::PERFECT);
    let start = world.now;
    echo_messages(&mut world, 1_000, 1);
    while world.players[0].disconnect_reason.is_none() {
        assert!(world.now - start < Duration::from_secs(20), "the player is still connected");
        echo_messages(&mut world, 10, 1);
    }
    assert!(world.now - start >= Duration::from_secs(15));
    assert_eq!(
        world.players[0].disconnect_reason,
        Some(DisconnectReason::Closed(CloseReason::TooSlow))
    );
}
