//! Tests of the behaviour that an open bug prevents. Each must fail with the id of its bug.

use std::time::Duration;

use understudy_protocol::sink::BASE_PACKET_BYTES;

use super::backlog::send_request_beside_peeked_connections;
use super::failover::watch_reachability;
use super::game::Behavior;
use super::network::Conditions;
use super::path_mtu::{create_world, echo_messages};
use super::reachability::block_primary;
use super::world::{UDP_PORT, World};

#[test]
#[should_panic(expected = "YI4: the request is incomplete")]
fn a_request_of_an_unknown_length_arrives_whole_beside_connections_that_are_only_peeked_at() {
    assert_eq!(send_request_beside_peeked_connections(1), 2, "YI4: the request is incomplete");
}

/// Without locate answers, a client reports its whole silence, as one of release 0.2.0 does.
#[test]
#[should_panic(expected = "YS6: the primary is not reported")]
fn released_clients_that_hear_only_the_backup_report_the_primary_after_a_silence_of_20_s() {
    let mut world = World::new(8, Conditions::PERFECT, Behavior::ECHOING);
    world.connect_players(UDP_PORT, 3);
    world.run_for(Duration::from_secs(1));
    block_primary(&mut world, 0..3);
    world.locate_answer = None;
    world.players.iter_mut().for_each(|player| player.is_deaf = true);
    world.run_for(Duration::from_secs(20));
    world.players.iter_mut().for_each(|player| player.is_deaf = false);
    let is_reported = watch_reachability(&mut world, Duration::from_secs(8));
    assert!(is_reported, "YS6: the primary is not reported");
}

/// The narrow path stands for a client of release 0.1.0 on a path of the minimum MTU.
#[test]
#[should_panic(expected = "K22: the input is not applied")]
fn applies_the_inputs_of_a_player_whose_long_packets_never_arrive() {
    let mut world = create_world(BASE_PACKET_BYTES / 2, Conditions::PERFECT);
    echo_messages(&mut world, 1_000, 1);
    world.run_for(Duration::from_secs(10));
    assert!(world.players[0].are_inputs_acknowledged(), "K22: the input is not applied");
}
