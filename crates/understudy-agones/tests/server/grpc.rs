//! The framing and the flow control of HTTP/2, and damaged input of both APIs.

use understudy_agones::{Api, ConnectionId};

use crate::harness::TestServer;

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const EMPTY_MESSAGE: &[u8] = &[0; 5];

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;
const CONTINUATION: u8 = 9;

fn encode_frame(kind: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream_id.to_be_bytes(), payload].concat()
}

/// Returns the type and the payload of each frame.
fn decode_frames(mut bytes: &[u8]) -> Vec<(u8, Vec<u8>)> {
    let frames = std::iter::from_fn(|| {
        let header = bytes.split_off(..9)?;
        let length = u32::from_be_bytes([0, header[0], header[1], header[2]]) as usize;
        Some((header[3], bytes.split_off(..length).unwrap().to_vec()))
    });
    frames.collect()
}

fn list_kinds(bytes: &[u8]) -> Vec<u8> {
    decode_frames(bytes).into_iter().map(|(kind, _)| kind).collect()
}

/// Encodes the path of `method` with Huffman codes, as a new entry of the dynamic table.
fn encode_path(method: &str) -> Vec<u8> {
    let mut path = Vec::new();
    httlib_huffman::encode(format!("/agones.dev.sdk.SDK/{method}").as_bytes(), &mut path).unwrap();
    [&[0x44, 0x80 | path.len() as u8], &path[..]].concat()
}

fn encode_call(stream_id: u32, block: &[u8]) -> Vec<u8> {
    [encode_frame(HEADERS, 4, stream_id, block), encode_frame(DATA, 1, stream_id, EMPTY_MESSAGE)]
        .concat()
}

/// Returns a call of `Ready` with padding, a priority and a continuation.
fn encode_fragmented_call() -> Vec<u8> {
    let block = encode_path("Ready");
    let headers = [&[2, 0, 0, 0, 0, 16], &block[..3], &[0, 0]].concat();
    let frames = [
        encode_frame(HEADERS, 0x28, 1, &headers),
        encode_frame(CONTINUATION, 4, 1, &block[3..]),
        encode_frame(DATA, 8, 1, &[1, 0, 0, 0]),
        encode_frame(DATA, 1, 1, &[0, 0, 0]),
    ];
    frames.concat()
}

fn connect_client() -> (TestServer, ConnectionId) {
    let mut test = TestServer::new();
    let id = test.open_connection(Api::Grpc);
    assert_eq!(list_kinds(&test.exchange_bytes(id, PREFACE)), [SETTINGS]);
    (test, id)
}

#[test]
fn a_fragmented_call_runs_and_a_later_one_refers_to_its_path() {
    let (mut test, id) = connect_client();
    let input = encode_fragmented_call();
    let output: Vec<u8> = input.chunks(1).flat_map(|byte| test.exchange_bytes(id, byte)).collect();
    assert_eq!(list_kinds(&output), [HEADERS, DATA, HEADERS]);
    assert_eq!(test.get_state(), "Ready");

    test.exchange_bytes(id, &encode_call(3, &encode_path("Allocate")));
    assert!(test.server.take_report().unwrap().awaited_version.is_some());
    test.exchange_bytes(id, &encode_call(5, &[0x80 | 63]));
    assert_eq!(test.server.take_report().unwrap().awaited_version, None);
}

#[test]
fn a_watch_keeps_to_its_window_and_then_skips_to_the_latest_state() {
    let (mut test, id) = connect_client();
    test.exchange_bytes(id, &encode_frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 10]));
    let output = test.exchange_bytes(id, &encode_call(1, &encode_path("WatchGameServer")));
    assert_eq!(decode_frames(&output)[1].1.len(), 10);
    for line in ["POST /reserve", "POST /ready"] {
        test.call_method(line, "");
        assert_eq!(test.exchange_bytes(id, &[]), [0; 0]);
    }
    let output = test.exchange_bytes(id, &encode_frame(WINDOW_UPDATE, 0, 1, &[0, 0, 9, 0]));
    let text = String::from_utf8_lossy(&output);
    assert_eq!(["Scheduled", "Reserved", "Ready"].map(|it| text.contains(it)), [true, false, true]);

    test.exchange_bytes(id, &encode_frame(RST_STREAM, 0, 1, &[0, 0, 0, 8]));
    test.call_method("POST /shutdown", "");
    assert_eq!(test.exchange_bytes(id, &[]), [0; 0]);
}

#[test]
fn health_pings_never_exhaust_a_window() {
    let (mut test, id) = connect_client();
    test.exchange_bytes(id, &encode_frame(HEADERS, 4, 1, &encode_path("Health")));
    let pings = encode_frame(DATA, 0, 1, EMPTY_MESSAGE).repeat(40_000);
    let frames = decode_frames(&test.exchange_bytes(id, &pings));
    assert!(frames.iter().all(|(kind, _)| *kind == WINDOW_UPDATE));
    let increments = frames.into_iter().map(|(_, it)| u32::from_be_bytes(it.try_into().unwrap()));
    // The stream and the connection each get all but a part of their window back.
    assert!(increments.sum::<u32>() > 2 * (200_000 - 20_000));
}

#[test]
fn a_protocol_error_ends_the_connection_with_its_code() {
    for (input, expected_code) in [
        (encode_frame(CONTINUATION, 4, 1, &[]), 1),
        (encode_frame(HEADERS, 4, 2, &[]), 1),
        (encode_frame(DATA, 8, 1, &[1]), 1),
        (encode_frame(WINDOW_UPDATE, 0, 0, &[0x7f, 0xff, 0xff, 0xff]), 3),
        (encode_frame(DATA, 0, 1, &[0; 16_385]), 6),
        (encode_frame(HEADERS, 4, 1, &[0x80 | 62]), 9),
    ] {
        let (mut test, id) = connect_client();
        let frames = decode_frames(&test.exchange_bytes(id, &input));
        assert_eq!((frames[0].0, frames[0].1[7]), (GOAWAY, expected_code));
        assert!(test.server.is_finished(id));
    }
}

#[test]
fn damaged_input_causes_no_panic_and_affects_no_other_connection() {
    let calls = [
        PREFACE.to_vec(),
        encode_frame(SETTINGS, 0, 0, &[0, 1, 0, 0, 0, 0, 0, 4, 0, 0, 0, 10]),
        encode_fragmented_call(),
        encode_call(3, &encode_path("WatchGameServer")),
        encode_call(5, &encode_path("SetLabel")),
        encode_frame(WINDOW_UPDATE, 0, 3, &[0, 0, 9, 0]),
    ];
    let inputs = [(Api::Grpc, calls.concat()), (Api::Http, crate::http::PIPELINED_REQUESTS.into())];
    let (mut test, mut random) = (TestServer::new(), fastrand::Rng::with_seed(1));
    for (api, input) in inputs.iter().cycle().take(20_000) {
        let mut input = input.clone();
        for _ in 0..random.usize(1..4) {
            let index = random.usize(..input.len());
            input[index] = if random.bool() { random.u8(..) } else { 0xff };
        }
        let id = test.open_connection(*api);
        test.exchange_bytes(id, &input);
        test.server.receive_bytes(test.now, id, &[], true);
        test.exchange_bytes(id, &[]);
        assert!(test.server.is_finished(id));
        test.server.close_connection(id);
    }
    assert_eq!(test.get_state(), "Ready");
}
