//! Tokens, replays, forgeries, amplification and malformed input.

use std::net::SocketAddr;
use std::time::Duration;

use understudy_client::{CloseReason, DisconnectReason, MAX_PACKET_BYTES, Port};
use understudy_protocol::ids::{MatchId, Step};
use understudy_protocol::player::classify_packet;
use understudy_protocol::player::message::{ClientStatus, DataFlags};
use understudy_protocol::player::packet::{PacketBuilder, PacketHeader, PacketType, SessionKey};
use understudy_protocol::sink::BASE_PACKET_BYTES;
use understudy_protocol::time::{HostTime, WallTime};
use understudy_protocol::token::{ConnectToken, TokenClaims};

use super::game::Behavior;
use super::lifecycle::expect_close;
use super::network::{Conditions, Packet};
use super::world::{TCP_PORT, UDP_PORT, World, get_host_address};
use crate::authority::CommittedStep;
use crate::session::SessionError;

const CLAIMS: TokenClaims =
    TokenClaims { player_id: 77, expires_at: WallTime(10_000_000_000), session_limit: 2 };

fn list_client_packets(world: &World) -> Vec<Packet> {
    let packets = world.iterate_packets(HostTime(0));
    packets.filter(|packet| classify_packet(&packet.bytes).is_some()).cloned().collect()
}

/// The holder of a valid token that writes its own packets. It uses the session of a new player.
struct ManualClient {
    key: SessionKey,
    template: Packet,
    packet_number: u64,
}

impl ManualClient {
    fn new(world: &mut World) -> Self {
        let token = world.issue_token(TokenClaims { expires_at: WallTime(u64::MAX), ..CLAIMS });
        let index = world.players.len();
        let key = SessionKey::derive_key(&token.secret, &(index as u128).to_le_bytes());
        world.add_player_with_token(UDP_PORT, token);
        world.run_for(Duration::from_secs(1));
        let primary = world.players[index].connection.get_route().unwrap().primary;
        let template =
            list_client_packets(world).into_iter().rfind(|packet| packet.destination == primary);
        world.players[index].is_running = false;
        Self { key, template: template.unwrap(), packet_number: 1 << 20 }
    }

    fn build_packet(
        &mut self,
        world: &World,
        write_body: impl FnOnce(&mut PacketBuilder<'_>),
    ) -> Packet {
        self.packet_number += 1;
        let header = PacketHeader {
            packet_type: PacketType::ClientData,
            match_id: Some(world.descriptor.id),
            session_id: self.key.get_session_id(),
            epoch: world.epoch,
            packet_number: self.packet_number,
            identity: None,
        };
        let mut buffer = [0; MAX_PACKET_BYTES];
        let mut builder = PacketBuilder::new(&mut buffer, &header);
        builder.write_client_status(&ClientStatus::default());
        write_body(&mut builder);
        let length = builder.seal_packet(&self.key);
        Packet { bytes: buffer[..length].to_vec(), ..self.template.clone() }
    }

    fn build_data_packet(&mut self, world: &World, offset: u64, bytes: &[u8]) -> Packet {
        self.build_packet(world, |builder| {
            builder.write_acknowledgement(0, 0, 0, &[]);
            builder.write_stream_data(DataFlags::default(), offset, bytes);
        })
    }
}

#[test]
fn a_token_admits_sessions_up_to_its_limit_and_until_its_expiry() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::TICKING);
    let token = world.issue_token(CLAIMS);
    let join = |world: &mut World| {
        let index = world.add_player_with_token(UDP_PORT, token.clone());
        world.run_for(Duration::from_millis(100));
        index
    };
    let (first_index, second_index, third_index) =
        (join(&mut world), join(&mut world), join(&mut world));
    expect_close(&mut world, third_index, CloseReason::SessionLimit);
    world.players[first_index].close(world.now);
    expect_close(&mut world, first_index, CloseReason::Left);
    let fourth_index = join(&mut world);

    world.run_for(Duration::from_secs(10));
    let late_index = join(&mut world);
    expect_close(&mut world, late_index, CloseReason::TokenExpired);
    // Running sessions locate the match with the expired token.
    for _ in 0..3 {
        world.crash_primary();
        world.take_over();
    }
    world.run_for(Duration::from_secs(3));
    for index in [second_index, fourth_index] {
        assert!(world.players[index].connection.is_connected());
        assert_eq!(world.players[index].connection.get_epoch(), world.epoch);
    }
}

#[test]
fn an_altered_token_gets_no_answer() {
    let alterations: [fn(&mut ConnectToken); 4] = [
        |token| token.claims.expires_at.0 += 1,
        |token| token.claims.player_id += 1,
        |token| token.claims.session_limit += 1,
        |token| token.match_id = MatchId(1),
    ];
    let mut world = World::new(2, Conditions::PERFECT, Behavior::TICKING);
    for alter_token in alterations {
        let mut token = world.issue_token(CLAIMS);
        alter_token(&mut token);
        world.add_player_with_token(UDP_PORT, token);
    }
    world.run_for(Duration::from_secs(31));
    assert!(
        world.iterate_packets(HostTime(0)).all(|packet| classify_packet(&packet.bytes).is_some())
    );
    assert!(
        world
            .players
            .iter()
            .all(|player| player.disconnect_reason == Some(DisconnectReason::JoinTimeout))
    );
}

#[test]
fn refuses_a_port_that_the_match_does_not_have() {
    let mut world = World::new(3, Conditions::PERFECT, Behavior::TICKING);
    let port = Port { number: 22, ..UDP_PORT };
    let token = ConnectToken { ports: vec![port], ..world.issue_token(CLAIMS) };
    world.add_player_with_token(port, token);
    expect_close(&mut world, 0, CloseReason::UnknownPort);
}

/// Delivers `packets` to the current primary, and checks that they create no session.
fn replay_packets(world: &mut World, packets: &[Packet]) {
    let destination = get_host_address(world.get_primary().host);
    for packet in packets {
        world.deliver_packet(Packet { destination, ..packet.clone() });
    }
    world.run_for(Duration::from_millis(100));
    assert_eq!(world.backup.sessions.get_player_count(), 0);
}

#[test]
fn a_replayed_join_never_creates_a_session_again() {
    let mut world = World::new(4, Conditions::PERFECT, Behavior::ECHOING);
    let connect_and_leave = |world: &mut World, count: usize| {
        world.connect_players(UDP_PORT, count);
        let now = world.now;
        world.players.iter_mut().for_each(|player| player.close(now));
        world.run_for(Duration::from_millis(100));
    };
    connect_and_leave(&mut world, 1);
    let packets = list_client_packets(&world);
    replay_packets(&mut world, &packets);
    // The first session is evicted.
    connect_and_leave(&mut world, 1100);
    assert_eq!(world.backup.sessions.replicated.get_ended_sessions().get_evicted_count(), 77);
    replay_packets(&mut world, &packets);
    let packets = list_client_packets(&world);
    world.crash_primary();
    world.take_over();
    replay_packets(&mut world, &packets);
}

#[test]
fn an_unvalidated_address_gets_fewer_bytes_than_it_sent() {
    let mut world = World::new(5, Conditions::PERFECT, Behavior::TICKING);
    let mut client = ManualClient::new(&mut world);
    let mut packets = list_client_packets(&world);
    packets.push(client.build_data_packet(&world, 0, &[]));
    let victim: SocketAddr = ([198, 51, 100, 1], 53).into();
    let mut reply_count = 0;
    // The packets arrive in a running session, after a takeover, and after the session has ended.
    for delay_seconds in [0, 1, 40] {
        world.run_for(Duration::from_secs(delay_seconds));
        for packet in &packets {
            let start = world.now;
            let destination = get_host_address(world.get_primary().host);
            world.advance_time();
            world.deliver_packet(Packet {
                source: victim,
                destination,
                bytes: packet.bytes.clone(),
            });
            world.run_for(Duration::from_millis(100));
            let replies = world.iterate_packets(start).filter(|reply| reply.destination == victim);
            let reply_bytes: usize = replies.map(|reply| reply.bytes.len()).sum();
            assert!(reply_bytes <= packet.bytes.len());
            reply_count += usize::from(reply_bytes > 0);
        }
        world.crash_primary();
        world.take_over();
    }
    assert!(reply_count > 3);
}

#[test]
fn replayed_and_corrupted_packets_do_not_disturb_a_session() {
    let behavior = Behavior { echoes_inputs: true, ..Behavior::TICKING };
    let mut world = World::new(6, Conditions::PERFECT, behavior);
    let mut random = fastrand::Rng::with_seed(6);
    world.connect_players(UDP_PORT, 2);
    for _ in 0..2000 {
        for _ in 0..20 {
            let index = random.usize(..world.network.capture.len());
            let mut packet = world.network.capture[index].1.clone();
            let position = random.usize(..packet.bytes.len());
            match random.u32(..4) {
                0 => packet.bytes[position] ^= 1 << random.u32(..8),
                1 => packet.bytes.truncate(position),
                2 => random.fill(&mut packet.bytes[position..]),
                _ => {}
            }
            world.deliver_packet(packet);
        }
        world.play_for(Duration::from_millis(3));
    }
    world.wait_for_delivery();
    assert_eq!(world.backup.sessions.get_player_count(), 2);
}

#[test]
fn an_invalid_frame_ends_the_session() {
    // The end of a UDP stream, and too large a length.
    for frame in [&[0xff, 0xff], &[0xff, 0xe4]] {
        let mut world = World::new(7, Conditions::PERFECT, Behavior::ECHOING);
        let mut client = ManualClient::new(&mut world);
        let packet = client.build_data_packet(&world, 0, frame);
        world.deliver_packet(packet);
        world.players[0].is_running = true;
        expect_close(&mut world, 0, CloseReason::ProtocolViolation);
    }
}

#[test]
fn a_gap_in_the_inputs_ends_a_session_only_while_no_full_packet_arrives_on_its_path() {
    for (shares_path, packet_bytes, expected_count) in [
        (true, BASE_PACKET_BYTES, 2),
        (false, BASE_PACKET_BYTES, 1),
        (true, BASE_PACKET_BYTES - 100, 0),
    ] {
        let mut world = World::new(8, Conditions::PERFECT, Behavior::ECHOING);
        let [mut first, mut second] = [(); 2].map(|()| ManualClient::new(&mut world));
        if shares_path {
            second.template.source = first.template.source;
        }
        let empty_bytes = first.build_data_packet(&world, 2_000, &[0]).bytes.len() - 1;
        for _ in 0..20 {
            for (client, byte_count) in [(&mut first, packet_bytes - empty_bytes), (&mut second, 1)]
            {
                let packet = client.build_data_packet(&world, 2_000, &vec![0; byte_count]);
                world.deliver_packet(packet);
            }
            world.run_for(Duration::from_secs(1));
        }
        assert_eq!(world.backup.sessions.get_player_count(), expected_count);
    }
}

#[test]
fn limits_the_rate_of_a_flooding_player() {
    let mut world = World::new(8, Conditions::PERFECT, Behavior::TICKING);
    let mut client = ManualClient::new(&mut world);
    world.players[0].sent_inputs = vec![Some(Vec::new()); 1_000_000];
    for _ in 0..1000 {
        // Each packet has 500 empty datagrams.
        let offset =
            world.get_primary().sessions.links.get_values()[0].inputs.get_received_offset();
        let packet = client.build_data_packet(&world, offset, &[0; 1000]);
        world.deliver_packet(packet);
        world.advance_time();
    }
    let input_count = world.players[0].committed_input_count;
    assert!((50_000..70_000).contains(&input_count), "{input_count} inputs in 1 s");
}

#[test]
fn arbitrary_authentic_packets_affect_only_their_own_session() {
    for seed in 0..30 {
        let behavior = Behavior { reads_inputs: false, ..Behavior::TICKING };
        let mut world = World::new(seed, Conditions::PERFECT, behavior);
        let mut client = ManualClient::new(&mut world);
        world.connect_players(UDP_PORT, 1);
        let mut random = fastrand::Rng::with_seed(seed);
        let mut draw_value = move || random.u64(..) >> [8, 44, 50, 54, 62][random.usize(..5)];
        for round in 0..600 {
            let received_offset = draw_value() / 4;
            let start = received_offset + draw_value() / 4;
            let mut packet = client.build_packet(&world, |builder| {
                let ranges = [start..start + draw_value() / 4, u64::MAX >> 8..u64::MAX >> 8];
                builder.write_acknowledgement(
                    received_offset,
                    draw_value().min(received_offset),
                    draw_value(),
                    &ranges,
                );
                let bytes = vec![(draw_value() % 3) as u8; draw_value() as usize % 1000];
                builder.write_stream_data(DataFlags::default(), draw_value(), &bytes);
            });
            if round % 200 == 199 {
                world.backup.sessions.handle_packet(
                    world.now,
                    WallTime(0),
                    packet.source,
                    &mut packet.bytes,
                );
                world.crash_primary();
                world.take_over();
            } else {
                packet.destination = get_host_address(world.get_primary().host);
                world.deliver_packet(packet);
            }
            world.run_for(Duration::from_millis(3));
        }
        world.run_until(Duration::from_secs(3), |world| {
            world.players[1].connection.get_epoch() == world.epoch
                && world.players[1].has_all_updates()
        });
    }
}

#[test]
fn a_corrupt_snapshot_is_rejected_or_harmless() {
    let mut world = World::new(
        9,
        Conditions::PERFECT,
        Behavior { tick_update_bytes: Some(8), ..Behavior::TICKING },
    );
    world.connect_players(UDP_PORT, 3);
    world.play_for(Duration::from_millis(500));
    let state = world.backup.sessions.encode_state();
    let sessions = &mut world.backup.sessions;
    let mut future_state = state.clone();
    future_state[0] = 7;
    let error = SessionError::UnsupportedVersion { expected: 6, actual: 7 };
    assert_eq!(sessions.restore_state(&future_state, Step(1)), Err(error));
    for length in 0..state.len() {
        assert!(sessions.restore_state(&state[..length], Step(1)).is_err());
    }
    let mut random = fastrand::Rng::with_seed(9);
    for _ in 0..20_000 {
        let mut corrupt_state = state.clone();
        for _ in 0..random.u32(1..4) {
            corrupt_state[random.usize(..state.len())] = random.u8(..);
        }
        if sessions.restore_state(&corrupt_state, Step(1)).is_ok() {
            sessions.activate_epoch(world.now, world.epoch);
            sessions.commit_step(CommittedStep(Step(1)));
            sessions.handle_timeout(world.now);
        }
    }
    sessions.restore_state(&state, Step(1)).unwrap();
    assert_eq!(sessions.encode_state(), state);
}

#[test]
fn a_token_that_is_limited_to_a_port_opens_no_other_and_still_expires() {
    let mut world = World::new(1, Conditions::PERFECT, Behavior::ECHOING);
    let token = world.issue_token(CLAIMS.limit_ports(0b01));
    assert_eq!(token.ports, [UDP_PORT]);
    let edited_token = ConnectToken { ports: vec![TCP_PORT], ..token.clone() };
    let index = world.add_player_with_token(TCP_PORT, edited_token.clone());
    expect_close(&mut world, index, CloseReason::UnknownPort);
    let claims = CLAIMS.limit_ports(0b11);
    let forged_index =
        world.add_player_with_token(TCP_PORT, ConnectToken { claims, ..edited_token });
    let index = world.add_player_with_token(UDP_PORT, token.clone());
    world.run_for(Duration::from_nanos(CLAIMS.expires_at.0));
    assert!(world.players[index].connection.is_connected());
    assert!(!world.players[forged_index].connection.is_connected());
    let index = world.add_player_with_token(UDP_PORT, token);
    expect_close(&mut world, index, CloseReason::TokenExpired);
}
