//! The connections of the SDK server and their buffers.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use serde::{Deserialize, Serialize};
use understudy_protocol::agones::{AgonesSpec, GameServerIdentity, SdkReport, SdkUpdate};
use understudy_protocol::program::Port;
use understudy_protocol::time::GuestTime;

use crate::exchange::{Exchange, MAX_OUTPUT_BYTES, Progress};
use crate::game_server::{GameServer, Termination, Time};
use crate::grpc::GrpcConnection;
use crate::http::HttpConnection;

/// Further connections wait in the accept queue.
const MAX_CONNECTION_COUNT: usize = 128;

/// The bound on unhandled input. It exceeds the longest unit that a protocol parses at once.
const MAX_INPUT_BYTES: usize = 64 << 10;

/// The identifier that the caller gives a connection.
pub type ConnectionId = u32;

/// The API that a connection speaks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Api {
    /// gRPC over HTTP/2 without TLS.
    Grpc,
    /// JSON over HTTP/1.1 and WebSocket.
    Http,
}

#[derive(Debug, Serialize, Deserialize)]
enum Protocol {
    Grpc(GrpcConnection),
    Http(HttpConnection),
    Closed,
}

#[derive(Debug, Serialize, Deserialize)]
struct Connection {
    protocol: Protocol,
    #[serde(with = "serde_bytes")]
    input: Vec<u8>,
    has_input_end: bool,
    #[serde(with = "serde_bytes")]
    output: Vec<u8>,
}

impl Connection {
    /// Handles the unit of input at `offset`, and returns its length.
    fn handle_unit(&mut self, now: Time, server: &mut GameServer, offset: usize) -> Option<usize> {
        if self.output.len() >= MAX_OUTPUT_BYTES {
            return None;
        }
        let exchange = &mut Exchange { now, game_server: server, output: &mut self.output };
        let progress = match &mut self.protocol {
            Protocol::Grpc(protocol) => protocol.handle_input(exchange, &self.input[offset..]),
            Protocol::Http(protocol) => protocol.handle_input(exchange, &self.input[offset..]),
            Protocol::Closed => Progress::Closed,
        };
        match progress {
            Progress::Consumed(length) => return Some(length),
            Progress::Incomplete if !self.has_input_end => {}
            Progress::Incomplete | Progress::Closed => self.protocol = Protocol::Closed,
        }
        None
    }

    fn update_watches(&mut self, game_server: &GameServer) {
        match &mut self.protocol {
            Protocol::Grpc(protocol) => protocol.send_pending_data(game_server, &mut self.output),
            Protocol::Http(protocol) => protocol.update_watch(game_server, &mut self.output),
            Protocol::Closed => {}
        }
    }
}

/// The SDK server of one match. Any call that changes it can add output to any connection.
///
/// A method that takes a [`ConnectionId`] panics unless that connection is open.
#[derive(Debug, Serialize, Deserialize)]
pub struct SdkServer {
    game_server: GameServer,
    connections: BTreeMap<ConnectionId, Connection>,
}

impl SdkServer {
    /// Creates the server of a match that has the declared `ports` at `address`.
    pub fn new(
        spec: &AgonesSpec,
        ports: &[Port],
        address: Ipv4Addr,
        stop_signal: u8,
        now: Time,
    ) -> Self {
        let game_server = GameServer::new(spec, ports, address, stop_signal, now);
        Self { game_server, connections: BTreeMap::new() }
    }

    /// Sets the name and the labels, before the program runs.
    pub fn set_identity(&mut self, identity: &GameServerIdentity) {
        self.game_server.set_identity(identity);
    }

    /// Returns whether a further connection may be opened.
    pub fn has_connection_capacity(&self) -> bool {
        self.connections.len() < MAX_CONNECTION_COUNT
    }

    /// Returns the open connections.
    pub fn list_connections(&self) -> Vec<ConnectionId> {
        self.connections.keys().copied().collect()
    }

    /// Adds a connection.
    pub fn open_connection(&mut self, id: ConnectionId, api: Api) {
        let mut output = Vec::new();
        let protocol = match api {
            Api::Grpc => Protocol::Grpc(GrpcConnection::new(&mut output)),
            Api::Http => Protocol::Http(HttpConnection::default()),
        };
        let connection = Connection { protocol, input: Vec::new(), has_input_end: false, output };
        self.connections.insert(id, connection);
    }

    /// Removes a connection with its streams.
    pub fn close_connection(&mut self, id: ConnectionId) {
        self.connections.remove(&id);
    }

    fn get_connection(&mut self, id: ConnectionId) -> &mut Connection {
        self.connections.get_mut(&id).expect("the connection is open")
    }

    /// Returns the number of bytes that [`Self::receive_bytes`] may be given.
    pub fn get_input_capacity(&self, id: ConnectionId) -> usize {
        MAX_INPUT_BYTES.saturating_sub(self.connections[&id].input.len())
    }

    /// Handles `bytes` of the program. With `is_end`, no further ones follow.
    pub fn receive_bytes(&mut self, now: Time, id: ConnectionId, bytes: &[u8], is_end: bool) {
        let connection = self.get_connection(id);
        connection.input.extend_from_slice(bytes);
        connection.has_input_end |= is_end;
        self.handle_input(now, id);
    }

    /// Returns the bytes that wait to be sent to the program.
    pub fn get_output(&self, id: ConnectionId) -> &[u8] {
        &self.connections[&id].output
    }

    /// Removes the first `byte_count` bytes of the output, which lets a congested connection continue.
    pub fn consume_output(&mut self, now: Time, id: ConnectionId, byte_count: usize) {
        let output = &mut self.get_connection(id).output;
        *output = output.split_off(byte_count);
        self.handle_input(now, id);
    }

    /// Returns whether the connection has sent all that it ever will.
    pub fn is_finished(&self, id: ConnectionId) -> bool {
        let connection = &self.connections[&id];
        matches!(connection.protocol, Protocol::Closed) && connection.output.is_empty()
    }

    fn handle_input(&mut self, now: Time, id: ConnectionId) {
        let mut offset = 0;
        loop {
            let version = self.game_server.get_version();
            let connection = self.connections.get_mut(&id).expect("the connection is open");
            let length = connection.handle_unit(now, &mut self.game_server, offset);
            connection.update_watches(&self.game_server);
            if self.game_server.get_version() != version {
                self.update_watches();
            }
            let Some(length) = length else { break };
            offset += length;
        }
        let input = &mut self.get_connection(id).input;
        *input = input.split_off(offset);
    }

    fn update_watches(&mut self) {
        self.connections.values_mut().for_each(|it| it.update_watches(&self.game_server));
    }

    /// Applies what the primary has read in the arbiter.
    pub fn apply_update(&mut self, now: Time, update: &SdkUpdate) {
        self.game_server.apply_update(now, update);
        self.update_watches();
    }

    /// Notes that the program gets the signal of a stop, which ends its health check.
    pub fn record_stop(&mut self, now: Time) {
        self.game_server.record_stop(now);
        self.update_watches();
    }

    /// Returns when [`Self::handle_timeout`] must be called.
    pub fn get_next_deadline(&self) -> Option<GuestTime> {
        self.game_server.get_next_deadline()
    }

    /// Ends a reservation, or decides to end the program, if that is due.
    pub fn handle_timeout(&mut self, now: Time) -> Option<Termination> {
        let termination = self.game_server.handle_timeout(now);
        self.update_watches();
        termination
    }

    /// Returns the state of the game server if it has changed since the previous call.
    pub fn take_report(&mut self) -> Option<SdkReport> {
        self.game_server.take_report()
    }
}
