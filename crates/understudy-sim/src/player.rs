//! A player: the production client connection, with a steady stream of numbered inputs.

use std::net::SocketAddr;

use understudy_client::{ConnectOptions, Connection, Event as ClientEvent, MAX_PACKET_BYTES};
use understudy_protocol::gateway::GATEWAY_CLAIMS;
use understudy_protocol::player::packet::SessionKey;
use understudy_protocol::time::{HostTime, WallTime};
use understudy_protocol::token::{ConnectToken, TokenClaims, issue_token};

use crate::checker::PlayerHistory;
use crate::network::{Node, PLAYER_PORT, get_address_index, get_host_address, get_player_address};
use crate::program::encode_input;
use crate::queue::{Timer, TimerState};
use crate::time::{MILLISECOND, Time};
use crate::world::{Event, Work, World, trace_event};

const MAX_INPUT_INTERVAL: Time = 200 * MILLISECOND;

/// The number of agents that a token lists.
const TOKEN_AGENT_COUNT: usize = 8;

pub(crate) struct Player {
    pub match_index: usize,
    pub connection: Connection,
    /// The key of the session, with which the checkers read its packets.
    pub key: SessionKey,
    pub input_count: u32,
    pub is_gateway: bool,
    /// Until when this gateway does not run, and the sum of its silences. Both are `Time::MAX` after a crash.
    pub silent_until: Time,
    pub total_silence: Time,
    pub is_leaving: bool,
    /// Whether the player takes no events until its session has ended.
    pub has_stopped_reading: bool,
    pub history: PlayerHistory,
    next_input_at: Time,
    timer: Timer,
}

impl Player {
    /// Returns whether this is a gateway that has crashed or been disconnected, so that another must serve.
    pub fn is_former_gateway(&self) -> bool {
        self.is_gateway
            && (self.silent_until == Time::MAX || self.connection.get_disconnect_reason().is_some())
    }
}

impl World {
    /// Adds a player to a match that has a record.
    pub fn add_player(&mut self, match_index: usize) {
        let Some(record) = self.arbiter.get_record(match_index) else { return };
        let player = self.players.len();
        let claims = TokenClaims {
            player_id: player as u64,
            expires_at: WallTime(u64::MAX),
            session_limit: 1,
        };
        let descriptor = record.descriptor.clone();
        let agents = self.choose_token_agents();
        let token = issue_token(&self.cluster_key, &descriptor, claims, agents);
        self.connect_player(match_index, token, &ConnectOptions::default());
    }

    /// Returns the agents that the holder of a token asks when it has lost its match.
    pub fn choose_token_agents(&mut self) -> Vec<SocketAddr> {
        let first_host = self.random.usize(..self.hosts.len());
        (0..self.hosts.len().min(TOKEN_AGENT_COUNT))
            .map(|index| get_host_address((first_host + index) % self.hosts.len(), PLAYER_PORT))
            .collect()
    }

    /// Returns a random player of a match, other than a gateway.
    pub fn choose_player(&mut self, match_index: usize) -> Option<usize> {
        let mut players = self.matches[match_index].players.clone();
        players.retain(|player| !self.players[*player].is_gateway);
        self.random.choice(players)
    }

    pub fn connect_player(
        &mut self,
        match_index: usize,
        token: ConnectToken,
        options: &ConnectOptions,
    ) {
        let (player, is_gateway) = (self.players.len(), token.claims == GATEWAY_CLAIMS);
        let salt = (player as u128).to_le_bytes();
        let key = SessionKey::derive_key(&token.secret, &salt);
        let connection = Connection::new(HostTime(self.now), token, options, salt)
            .expect("the token has a port and agents");
        self.players.push(Player {
            match_index,
            connection,
            key,
            input_count: 0,
            is_gateway,
            silent_until: 0,
            total_silence: 0,
            is_leaving: false,
            has_stopped_reading: false,
            history: PlayerHistory::new(self.now),
            next_input_at: self.now,
            timer: Timer::default(),
        });
        self.matches[match_index].players.push(player);
        self.drive_player(player);
    }

    pub fn close_player(&mut self, player: usize) {
        self.players[player].is_leaving = true;
        self.players[player].connection.close(HostTime(self.now));
        self.drive_player(player);
    }

    pub fn send_to_player(&mut self, host: usize, destination: SocketAddr, bytes: Vec<u8>) {
        let (player, source) =
            (get_address_index(destination), get_host_address(host, PLAYER_PORT));
        for arrival in self.network.route_packet(self.now, Node::Host(host), Node::Players) {
            let bytes = bytes.clone();
            self.queue.push_event(arrival, Event::PacketForPlayer { player, source, bytes });
        }
    }

    pub fn deliver_to_player(&mut self, player: usize, source: SocketAddr, packet: &mut [u8]) {
        if self.now < self.players[player].silent_until {
            return;
        }
        self.players[player].connection.handle_packet(HostTime(self.now), source, packet);
        self.drive_player(player);
    }

    pub fn handle_player_timer(&mut self, player: usize) {
        match self.players[player].timer.poll_timer(self.now) {
            TimerState::Expired => self.drive_player(player),
            TimerState::Pending(Some(at)) => self.queue.push_event(at, Event::PlayerTimer(player)),
            TimerState::Pending(None) => {}
        }
    }

    pub fn drive_player(&mut self, player: usize) {
        let (now, state) = (self.now, &mut self.players[player]);
        if now < state.silent_until {
            return;
        }
        let (mut result, mut disconnect_reason) = (Ok(()), None);
        let (previous_update_count, gap) =
            (state.history.update_count, now - state.history.updated_at);
        let is_reading =
            !state.has_stopped_reading || state.connection.get_disconnect_reason().is_some();
        while is_reading && let Some(event) = state.connection.poll_event() {
            match event {
                ClientEvent::Update(payload) => {
                    result = result.and(state.history.check_update(now, player, payload));
                }
                ClientEvent::Disconnected(reason) => disconnect_reason = Some(reason),
                ClientEvent::Connected | ClientEvent::UpdateEnd => {}
            }
        }
        if state.next_input_at <= now {
            state.next_input_at = now + self.random.u64(MILLISECOND..MAX_INPUT_INTERVAL);
            let payload = encode_input(state.input_count, &self.matches[state.match_index].plan);
            let is_sent = state.connection.send_input(&payload).is_ok();
            state.input_count += u32::from(is_sent);
        }
        let mut buffer = [0; MAX_PACKET_BYTES];
        while let Some((address, length)) =
            state.connection.poll_transmit(HostTime(now), &mut buffer)
        {
            let (host, source) = (get_address_index(address), get_player_address(player));
            for arrival in self.network.route_packet(now, Node::Players, Node::Host(host)) {
                let work = Work::PlayerPacket { source, bytes: buffer[..length].to_vec() };
                self.queue.push_event(arrival, Event::Host { host, agent: None, work });
            }
        }
        let deadline = state.connection.get_next_deadline().map(|deadline| deadline.0.max(now + 1));
        let input_deadline = state.connection.accepts_inputs().then_some(state.next_input_at);
        if let Some(time) =
            state.timer.set_deadline(deadline.into_iter().chain(input_deadline).min())
        {
            self.queue.push_event(time, Event::PlayerTimer(player));
        }
        if (1..self.players[player].history.update_count).contains(&previous_update_count) {
            result = result.and(self.check_update_gap(player, gap));
        }
        if let Some(reason) = disconnect_reason {
            trace_event!(self, "player {player} is disconnected: {reason}");
            result = result.and(self.check_disconnection(player, &reason));
        }
        self.record_result(result);
    }
}
