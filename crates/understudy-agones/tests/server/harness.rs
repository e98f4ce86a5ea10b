//! A server with a virtual clock, which is encoded and decoded before each input.

use std::net::Ipv4Addr;
use std::time::Duration;

use serde_json::Value;
use understudy_agones::{Api, ConnectionId, SdkServer, Termination, Time};
use understudy_protocol::agones::{AgonesSpec, Counter, List};
use understudy_protocol::codec::{decode_value, encode_value};
use understudy_protocol::program::Port;
use understudy_protocol::time::{GuestTime, WallTime};

pub struct TestServer {
    pub server: SdkServer,
    pub now: Time,
    last_id: ConnectionId,
}

impl TestServer {
    pub fn new() -> Self {
        Self::from_spec(AgonesSpec {
            counters: [("rooms".into(), Counter { count: 5, capacity: 10 })].into(),
            lists: [("a b".into(), List { capacity: 2, values: vec!["ann".into()] })].into(),
            ..AgonesSpec::default()
        })
    }

    pub fn from_spec(spec: AgonesSpec) -> Self {
        let now = Time { monotonic: GuestTime(0), wall: WallTime(0) };
        let ports = Port::list_ports(&[7000, 7001], &[7000]);
        Self {
            server: SdkServer::new(&spec, &ports, Ipv4Addr::LOCALHOST, 15, now),
            now,
            last_id: 0,
        }
    }

    pub fn open_connection(&mut self, api: Api) -> ConnectionId {
        self.last_id += 1;
        self.server.open_connection(self.last_id, api);
        self.last_id
    }

    /// Sends `bytes`, and returns all output of the connection.
    pub fn exchange_bytes(&mut self, id: ConnectionId, mut bytes: &[u8]) -> Vec<u8> {
        self.server = decode_value(&encode_value(&self.server)).unwrap();
        let mut output = Vec::new();
        loop {
            let length = bytes.len().min(self.server.get_input_capacity(id));
            self.server.receive_bytes(self.now, id, bytes.split_off(..length).unwrap(), false);
            let part = self.server.get_output(id).to_vec();
            if length == 0 && part.is_empty() {
                return output;
            }
            self.server.consume_output(self.now, id, part.len());
            output.extend(part);
        }
    }

    /// Makes one HTTP request with `line` as its method and path, and returns the status and the body.
    pub fn send_request(&mut self, line: &str, body: &str) -> (u16, Value) {
        let id = self.open_connection(Api::Http);
        let request = format!("{line} HTTP/1.1\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        let response = String::from_utf8(self.exchange_bytes(id, request.as_bytes())).unwrap();
        self.server.close_connection(id);
        let body = response.split_once("\r\n\r\n").unwrap().1;
        (response[9..12].parse().unwrap(), serde_json::from_str(body).unwrap())
    }

    #[track_caller]
    pub fn call_method(&mut self, line: &str, body: &str) -> Value {
        let (status, body) = self.send_request(line, body);
        assert_eq!(status, 200, "{body}");
        body
    }

    #[track_caller]
    pub fn expect_error(&mut self, line: &str, body: &str, expected_status: u16, text: &str) {
        let state = self.call_method("GET /gameserver", "");
        let (status, body) = self.send_request(line, body);
        assert_eq!(status, expected_status, "{body}");
        assert!(body["message"].as_str().unwrap().contains(text), "{body}");
        assert_eq!(self.call_method("GET /gameserver", ""), state);
    }

    pub fn get_state(&mut self) -> Value {
        self.call_method("GET /gameserver", "")["status"]["state"].take()
    }

    /// Advances the clock by `seconds`, or to the first termination. Returns that with its time in seconds.
    pub fn advance_time(&mut self, seconds: u64) -> Option<(u64, Termination)> {
        let end = self.now.monotonic + Duration::from_secs(seconds);
        while let Some(deadline) = self.server.get_next_deadline().filter(|it| *it <= end) {
            self.now.monotonic = deadline;
            if let Some(termination) = self.server.handle_timeout(self.now) {
                return Some(((deadline - GuestTime(0)).as_secs(), termination));
            }
        }
        self.now.monotonic = end;
        None
    }
}
