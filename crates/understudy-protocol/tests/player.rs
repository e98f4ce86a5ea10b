//! The player wire format: the test vectors of `docs/protocol.md`, round trips, and arbitrary input.

use std::hint::black_box;

use understudy_protocol::ids::{Epoch, MatchId};
use understudy_protocol::player::locate::{decode_locate_reply, encode_locate_request};
use understudy_protocol::player::message::{
    Announcement, Challenge, ClientStatus, Close, DataFlags, JOIN_PACKET_BYTES, JoinCookie,
    JoinRequest, StreamData, decode_client_data, decode_server_data,
};
use understudy_protocol::player::packet::{
    PacketBuilder, PacketHeader, PacketType, SessionIdentity, SessionKey, TAG_BYTES,
};
use understudy_protocol::player::stream::{Frame, StreamBuffer, StreamReceiver, StreamSender};
use understudy_protocol::player::{
    CloseReason, LocateAnswer, MAX_PACKET_BYTES, Route, SessionId, classify_packet,
    decode_locate_request, encode_locate_reply, get_recipient_session,
};
use understudy_protocol::program::{ExitStatus, Port, Transport};
use understudy_protocol::time::{HostTime, WallTime};
use understudy_protocol::token::{ClusterKey, ConnectToken, MAX_MATCH_NAME_BYTES, TokenClaims};

const MATCH_ID: MatchId = MatchId(0x0102_0304_0506_0708);

fn create_cluster_key() -> ClusterKey {
    ClusterKey::from_bytes([1; 32])
}

fn create_token(match_name: &str) -> ConnectToken {
    let claims = TokenClaims { player_id: 7, expires_at: WallTime(1_000_000), session_limit: 2 };
    let match_keys = create_cluster_key().derive_match_keys(MATCH_ID);
    ConnectToken {
        match_id: MATCH_ID,
        match_name: match_name.into(),
        ports: vec![Port { transport: Transport::Udp, number: 27960 }],
        agents: vec!["192.0.2.1:7000".parse().unwrap()],
        claims,
        secret: match_keys.derive_token_secret(match_name, &claims),
    }
}

fn create_key() -> SessionKey {
    SessionKey::derive_key(&create_token("duel").secret, &[2; 16])
}

fn build_packet(
    packet_type: PacketType,
    write_body: impl FnOnce(&mut PacketBuilder<'_>),
) -> Vec<u8> {
    let key = create_key();
    let header = PacketHeader {
        packet_type,
        match_id: packet_type.is_from_client().then_some(MATCH_ID),
        session_id: key.get_session_id(),
        epoch: Epoch(1),
        packet_number: 3,
        identity: None,
    };
    let mut buffer = [0; MAX_PACKET_BYTES];
    let mut builder = PacketBuilder::new(&mut buffer, &header);
    write_body(&mut builder);
    let length = builder.seal_packet(&key);
    buffer[..length].to_vec()
}

fn open_packet(mut packet: Vec<u8>) -> Option<Vec<u8>> {
    let (header, header_length) = PacketHeader::decode_bytes(&packet)?;
    create_key().open_packet(&header, header_length, &mut packet).map(<[u8]>::to_vec)
}

fn build_example_packet() -> Vec<u8> {
    build_packet(PacketType::ClientData, |builder| {
        let status = ClientStatus { announcement_version: 1, ..ClientStatus::default() };
        builder.write_client_status(&status);
        builder.write_acknowledgement(0, 0, 2, &[]);
        builder.write_stream_data(DataFlags::default(), 0, b"\x00\x02hi");
    })
}

/// Returns the first join of the example session, which has no cookie.
fn build_example_join() -> Vec<u8> {
    let (token, key) = (create_token("duel"), create_key());
    let header = PacketHeader {
        packet_type: PacketType::Join,
        match_id: Some(MATCH_ID),
        session_id: key.get_session_id(),
        epoch: Epoch(0),
        packet_number: 1,
        identity: Some(SessionIdentity { claims: token.claims, salt: [2; 16] }),
    };
    let mut buffer = [0; MAX_PACKET_BYTES];
    let mut builder = PacketBuilder::new(&mut buffer, &header);
    let (port, cookie) = (token.ports[0], JoinCookie([0; 2]));
    builder.write_join_request(&JoinRequest::Create { port, cookie, source_id: None });
    let length = builder.seal_packet(&key);
    buffer[..length].to_vec()
}

fn build_example_answer() -> Vec<u8> {
    let [primary, backup] = [1, 2].map(|host| ([192, 0, 2, host], 7000).into());
    let route = Some(Route { epoch: Epoch(1), primary, backup, spare: None });
    build_packet(PacketType::ServerData, |builder| {
        builder.write_announcement(Some(&Announcement { version: 1, route }));
        builder.write_acknowledgement(300, 4, 3, std::slice::from_ref(&(400..500)));
        builder.write_stream_data(
            DataFlags { is_ping: true, ..DataFlags::default() },
            7,
            b"\x00\x02ok",
        );
    })
}

#[test]
fn produces_the_documented_test_vectors() {
    let packet = build_example_packet();
    let mut request = [0; MAX_PACKET_BYTES];
    let length =
        encode_locate_request(&create_token("duel"), create_key().get_session_id(), &mut request);
    let encode_tag = |packet: &[u8]| hex::encode(&packet[packet.len() - TAG_BYTES..]);
    let vectors = [
        encode_tag(&build_example_join()),
        encode_tag(&request[..length]),
        hex::encode(build_example_answer()),
        create_token("duel").to_string(),
        format!("{:016x}", create_key().get_session_id().0),
        hex::encode(open_packet(packet.clone()).unwrap()),
        hex::encode(packet),
    ];
    let document = include_str!("../../../docs/protocol.md");
    assert!(vectors.iter().all(|vector| document.contains(vector)), "{vectors:#?}");
}

#[test]
fn token_text_round_trips_and_every_truncation_is_rejected() {
    let token = create_token("duel");
    let text = token.to_string();
    assert_eq!(format!(" {text}\n").parse(), Ok(token));
    assert!((0..text.len()).all(|length| text[..length].parse::<ConnectToken>().is_err()));
}

#[test]
fn every_altered_bit_is_rejected() {
    let token = create_token("duel");
    let mut buffer = [0; MAX_PACKET_BYTES];
    let length = encode_locate_request(&token, SessionId(5), &mut buffer);
    let cluster_key = create_cluster_key();
    let request = decode_locate_request(&cluster_key, &buffer[..length]).unwrap();
    let check_packet = |packet: Vec<u8>, is_accepted: &dyn Fn(Vec<u8>) -> bool| {
        for bit_index in 0..8 * packet.len() {
            let mut altered_packet = packet.clone();
            altered_packet[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(!is_accepted(altered_packet), "bit {bit_index} is not authenticated");
        }
        assert!(is_accepted(packet));
    };
    check_packet(build_example_packet(), &|packet| open_packet(packet).is_some());
    check_packet(buffer[..length].to_vec(), &|packet| {
        decode_locate_request(&cluster_key, &packet).is_some()
    });
    check_packet(encode_locate_reply(&request, &LocateAnswer::Lost), &|packet| {
        decode_locate_reply(&token.secret, SessionId(5), &packet).is_some()
    });
}

#[test]
fn the_longest_replies_are_shorter_than_their_requests() {
    let token = create_token(&"n".repeat(MAX_MATCH_NAME_BYTES));
    let mut buffer = [0; MAX_PACKET_BYTES];
    let length = encode_locate_request(&token, SessionId(5), &mut buffer);
    let request = decode_locate_request(&create_cluster_key(), &buffer[..length]).unwrap();
    let address = "[2001:db8::1]:7000".parse().unwrap();
    let route =
        Route { epoch: Epoch(1 << 39), primary: address, backup: address, spare: Some(address) };
    let long_status = ExitStatus::Aborted("€".repeat(1000));
    let truncated_status = ExitStatus::Aborted("€".repeat(53));
    for (answer, expected) in [
        (LocateAnswer::Route(route), LocateAnswer::Route(route)),
        (LocateAnswer::Ended(long_status.clone()), LocateAnswer::Ended(truncated_status.clone())),
    ] {
        let reply = encode_locate_reply(&request, &answer);
        assert!(reply.len() < length);
        assert_eq!(decode_locate_reply(&token.secret, SessionId(5), &reply), Some(expected));
        assert_eq!(decode_locate_reply(&token.secret, SessionId(6), &reply), None);
    }

    let close = Close { consumed_offset: 1 << 55, reason: CloseReason::MatchEnded(long_status) };
    let packet = build_packet(PacketType::Close, |builder| builder.write_close(&close));
    assert!(packet.len() < JOIN_PACKET_BYTES);
    let expected = Close { reason: CloseReason::MatchEnded(truncated_status), ..close };
    assert_eq!(Close::decode_body(&open_packet(packet).unwrap()), Some(expected));
}

#[test]
fn reassembles_overlapping_ranges_in_any_order() {
    for seed in 0..200 {
        let mut random = fastrand::Rng::with_seed(seed);
        let payloads: Vec<Vec<u8>> =
            (0..50).map(|index| vec![index; random.usize(..300)]).collect();
        let mut stream = StreamBuffer::default();
        payloads.iter().for_each(|payload| stream.push_frame(Frame::Message(payload)));
        let mut receiver = StreamReceiver::default();
        let mut received_payloads = Vec::new();
        while received_payloads.len() < payloads.len() {
            let offset = random.u64(..stream.get_end_offset() + 30).saturating_sub(30);
            let end = stream.get_end_offset().min(offset + random.u64(1..60));
            let bytes = stream.get_bytes(offset..end);
            let data = StreamData {
                acknowledgement: Default::default(),
                flags: Default::default(),
                offset,
                bytes,
            };
            receiver.receive_data(HostTime(0), &data);
            while let Some(Frame::Message(payload)) = receiver.take_frame().unwrap() {
                received_payloads.push(payload.to_vec());
            }
        }
        assert_eq!(received_payloads, payloads, "seed {seed}");
    }
}

#[test]
fn arbitrary_bytes_never_panic_a_parser_or_a_stream() {
    const STREAM_LENGTH: u64 = 1 << 20;
    let mut random = fastrand::Rng::with_seed(1);
    let (cluster_key, token) = (create_cluster_key(), create_token("duel"));
    let (mut sender, mut receiver) = (StreamSender::new(0, 0), StreamReceiver::default());
    let mut parsed_count = 0;
    for iteration in 1..=300_000 {
        // Small values and continuation bytes reach further into the formats than uniform bytes.
        let length = [random.usize(..40), random.usize(..400), 320][random.usize(..3)];
        let bytes: Vec<u8> = (0..length)
            .map(|_| [0, 1, 4, 0xff, random.u8(0x10..0x1c), random.u8(..)][random.usize(..6)])
            .collect();
        black_box((
            classify_packet(&bytes),
            get_recipient_session(&bytes),
            PacketHeader::decode_bytes(&bytes),
        ));
        black_box((
            JoinRequest::decode_body(&bytes),
            Challenge::decode_body(&bytes),
            Close::decode_body(&bytes),
        ));
        assert!(decode_locate_request(&cluster_key, &bytes).is_none());
        assert!(decode_locate_reply(&token.secret, SessionId(0), &bytes).is_none());

        let now = HostTime(iteration * 1_000_000);
        let client_data = decode_client_data(&bytes).map(|(_, data)| data);
        for data in client_data.into_iter().chain(decode_server_data(&bytes).map(|(_, data)| data))
        {
            parsed_count += 1;
            receiver.receive_data(now, &data);
            while let Ok(Some(_)) = receiver.take_frame() {}
            sender.handle_acknowledgement(now, &data.acknowledgement, STREAM_LENGTH);
        }
        sender.handle_timeout(now);
        let capacity = random.usize(1..50);
        if let Some(transmission) =
            sender.take_transmission(now, iteration, STREAM_LENGTH, capacity)
        {
            let range = transmission.range;
            assert!(sender.get_received_offset() <= range.start && range.end <= STREAM_LENGTH);
            assert!((1..=capacity as u64).contains(&(range.end - range.start)));
        }
        if iteration % 200 == 0 {
            (sender, receiver) = (StreamSender::new(0, 0), StreamReceiver::default());
        }
    }
    assert!(parsed_count > 10_000, "only {parsed_count} inputs were parsed");
}
