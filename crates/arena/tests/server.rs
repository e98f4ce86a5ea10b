//! Plays against the real executable over loopback.

use std::io::{BufRead, BufReader};
use std::net::UdpSocket;
use std::process::{Command, Stdio};
use std::time::Duration;

use arena::wire::{Input, MAX_UPDATE_BYTES, ServerMessage, Update, extend_hash};
use zerocopy::IntoBytes;

fn play_match(arguments: &[&str], expected_bytes: std::ops::RangeInclusive<usize>) {
    let mut server = Command::new(env!("CARGO_BIN_EXE_arena"))
        .args(["--port", "0", "--ticks", "45"])
        .args(arguments)
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(server.stdout.take().unwrap()).lines();
    let banner = lines.next().unwrap().unwrap();
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.connect(banner.strip_prefix("listening on ").unwrap()).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(10))).unwrap();

    let mut expected_digest = 0;
    for sequence in 1..=3 {
        let input = Input {
            kind: Input::KIND,
            flags: if sequence == 2 { Input::PING } else { Input::FIRE },
            player_id: 9.into(),
            sequence: sequence.into(),
            ..Input::default()
        };
        expected_digest = extend_hash(expected_digest, input.compute_hash());
        socket.send(input.as_bytes()).unwrap();
        socket.send(&[input.as_bytes(), b"oversized"].concat()).unwrap();
        socket.send(b"").unwrap();
    }

    let mut updates: Vec<Update> = Vec::new();
    let mut pong_sequences = Vec::new();
    let mut buffer = [0; MAX_UPDATE_BYTES + 1];
    while updates.last().is_none_or(|update| update.flags != Update::LAST) {
        let length = socket.recv(&mut buffer).unwrap();
        match ServerMessage::parse_datagram(&buffer[..length]).unwrap() {
            ServerMessage::Update(update) => {
                assert!(expected_bytes.contains(&length), "update has {length} bytes");
                updates.push(*update);
            }
            ServerMessage::Pong(pong) => pong_sequences.push(pong.sequence.get()),
        }
    }

    assert_eq!(pong_sequences, [2]);
    for pair in updates.windows(2) {
        assert_eq!(pair[1].previous_state_hash, pair[0].state_hash);
    }
    let last = updates.last().unwrap();
    assert_eq!((last.applied_input_count.get(), last.input_digest.get()), (3, expected_digest));
    let scoreboard = lines.next().unwrap().unwrap();
    assert!(scoreboard.ends_with(&format!("{:016x}", last.state_hash.get())), "{scoreboard}");
    assert!(server.wait().unwrap().success());
}

#[test]
fn serves_a_match_that_wakes_per_input() {
    play_match(&["--profile", "full", "--io", "wake"], 400..=400);
}

#[test]
fn serves_a_match_that_drains_per_tick() {
    play_match(&["--profile", "small", "--io", "drain"], 100..=100);
}

#[test]
fn serves_a_skewed_match() {
    play_match(&["--profile", "skewed", "--rank", "1000"], 100..=MAX_UPDATE_BYTES);
}
