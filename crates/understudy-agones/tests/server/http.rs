//! The framing of HTTP/1.1 and of WebSockets.

use understudy_agones::Api;

use crate::harness::TestServer;

const WEBSOCKET_REQUEST: &str = "GET /watch/gameserver HTTP/1.1\r\nUpgrade: WebSocket\r\n\
    Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n";

pub const PIPELINED_REQUESTS: &str = "PUT /metadata/label?a=b HTTP/1.1\r\nExpect: 100-continue\r\n\
    Transfer-Encoding: chunked\r\n\r\n7;x=y\r\n{\"key\":\r\n4\r\n\"a\"}\r\n0\r\nTrailer: b\r\n\r\n\
    GET /absent HTTP/1.1\r\n\r\nGET /ready HTTP/1.1\r\n\r\n\
    POST /ready HTTP/1.1\r\nconnection: Close\r\ncontent-length: 2\r\n\r\n{}";

fn list_statuses(output: &[u8]) -> Vec<String> {
    let text = String::from_utf8_lossy(output);
    text.split("HTTP/1.1 ").skip(1).map(|response| response[..3].to_owned()).collect()
}

#[test]
fn pipelined_requests_get_the_same_answers_in_segments_of_any_length() {
    for length in [1, 2, 7, usize::MAX] {
        let mut test = TestServer::new();
        let id = test.open_connection(Api::Http);
        let segments = PIPELINED_REQUESTS.as_bytes().chunks(length);
        let output: Vec<u8> = segments.flat_map(|it| test.exchange_bytes(id, it)).collect();
        assert_eq!(list_statuses(&output), ["100", "200", "404", "501", "200"]);
        assert!(test.server.is_finished(id));
        assert!(
            test.server.take_report().unwrap().attributes.labels.contains_key("agones.dev/sdk-a")
        );
    }
}

#[test]
fn a_malformed_or_long_request_gets_an_error_and_ends_the_connection() {
    let long_text = "x".repeat(200_000);
    for (request, expected_status) in [
        ("PRI * HTTP/2.0\r\n\r\n".to_owned(), "400"),
        ("POST /ready HTTP/1.1\r\nContent-Length: -1\r\n\r\n".to_owned(), "400"),
        (format!("POST /ready HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n{long_text}"), "400"),
        (format!("GET /{long_text}"), "400"),
        (format!("POST /ready HTTP/1.1\r\nContent-Length: {}\r\n\r\n{long_text}", u64::MAX), "429"),
    ] {
        let mut test = TestServer::new();
        let id = test.open_connection(Api::Http);
        assert_eq!(list_statuses(&test.exchange_bytes(id, request.as_bytes())), [expected_status]);
        assert!(test.server.is_finished(id));
    }
}

#[test]
fn a_websocket_answers_its_handshake_a_ping_and_a_close() {
    let mut test = TestServer::new();
    let id = test.open_connection(Api::Http);
    let output = test.exchange_bytes(id, WEBSOCKET_REQUEST.as_bytes());
    // The key and its answer are the example of RFC 6455.
    assert!(String::from_utf8_lossy(&output).contains("Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n"));
    assert_eq!(test.exchange_bytes(id, &[0x89, 0x81, 1, 2, 3, 4, 7]), [0x8a, 1, 6]);
    assert_eq!(test.exchange_bytes(id, &[0x88, 0x80, 1, 2, 3, 4]), [0x88, 0]);
    assert!(test.server.is_finished(id));
}

#[test]
fn an_unread_watch_has_a_bounded_backlog_and_ends_with_the_latest_state() {
    let mut test = TestServer::new();
    let id = test.open_connection(Api::Http);
    test.exchange_bytes(id, b"GET /watch/gameserver HTTP/1.0\r\n\r\n");
    for index in 0..50 {
        let body = format!(r#"{{"key": "a", "value": "{index:050000}"}}"#);
        test.call_method("PUT /metadata/annotation", &body);
    }
    let output = String::from_utf8(test.exchange_bytes(id, &[])).unwrap();
    assert_eq!(output.lines().count(), 7);
    let message: serde_json::Value = serde_json::from_str(output.lines().last().unwrap()).unwrap();
    assert_eq!(message["result"], test.call_method("GET /gameserver", ""));
}
