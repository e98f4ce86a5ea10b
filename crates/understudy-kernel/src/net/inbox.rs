//! The received data of a socket.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;

use serde::{Deserialize, Serialize};
use understudy_protocol::ids::PlayerIndex;

use super::address::Address;
use crate::byte_queue::ByteQueue;
use crate::failure::SyscallResult;
use crate::guest::Guest;

/// What a datagram counts against a buffer size beyond its payload.
const DATAGRAM_OVERHEAD_BYTES: usize = 256;

/// The number of envelopes that an empty inbox keeps room for.
const RETAINED_ENVELOPE_COUNT: usize = 512;

/// The bytes and envelopes that the inbox of a connection keeps room for. A match can have thousands.
const RETAINED_STREAM_BYTES: usize = 2 << 10;
const RETAINED_SEGMENT_COUNT: usize = 16;

/// The description of one datagram, or of one stream segment of a player.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Envelope {
    /// The number of unread bytes.
    pub length: usize,
    /// The player whose input this is.
    pub player: Option<PlayerIndex>,
    /// The index of the input among those of `player`, modulo 2^32.
    pub input_index: u32,
    /// Whether the payload is in `Inbox::stored_bytes`.
    pub is_stored: bool,
}

/// The addresses of a datagram.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Route {
    pub source: Option<Address>,
    /// The local address that an IP datagram was sent to.
    pub destination: Option<IpAddr>,
}

/// Local senders stop at the receive buffer size. The inputs of players are never dropped; the
/// agent bounds those that are not consumed.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Inbox {
    pub bytes: ByteQueue,
    /// The payloads of the datagrams from local sockets, whose backlog is in the store.
    pub stored_bytes: ByteQueue,
    /// Partitions both queues, except in a stream from a local socket, which has no envelopes.
    pub envelopes: VecDeque<Envelope>,
    /// One route for each envelope without a player. That of an input is computed when it is read.
    pub local_routes: VecDeque<Route>,
}

impl Inbox {
    pub fn is_empty(&self) -> bool {
        self.bytes.get_length() == 0 && self.envelopes.is_empty()
    }

    pub fn count_unread_bytes(&self) -> usize {
        self.bytes.get_length() + self.stored_bytes.get_length()
    }

    /// Returns the queue that holds the payload of `envelope`.
    pub fn get_queue(&mut self, envelope: &Envelope) -> &mut ByteQueue {
        if envelope.is_stored { &mut self.stored_bytes } else { &mut self.bytes }
    }

    /// Returns the amount that counts against the receive buffer size.
    pub fn get_charged_length(&self) -> usize {
        self.count_unread_bytes() + self.envelopes.len() * DATAGRAM_OVERHEAD_BYTES
    }

    fn push_message(&mut self, player: Option<PlayerIndex>, input_index: u32, payload: &[u8]) {
        let envelope = Envelope { length: payload.len(), player, input_index, is_stored: false };
        self.push_envelope(envelope, payload);
    }

    fn push_envelope(&mut self, envelope: Envelope, payload: &[u8]) {
        self.bytes.push_bytes(payload);
        self.envelopes.push_back(envelope);
    }

    /// Like [`Self::push_local_datagram`], but moves a backlog to the store.
    pub fn push_stored_datagram(
        &mut self,
        guest: &mut dyn Guest,
        route: Route,
        payload: &[u8],
    ) -> SyscallResult<()> {
        self.stored_bytes.push_with_overflow(guest, payload)?;
        self.local_routes.push_back(route);
        let length = payload.len();
        self.envelopes.push_back(Envelope {
            length,
            player: None,
            input_index: 0,
            is_stored: true,
        });
        Ok(())
    }

    pub fn push_input(&mut self, player: PlayerIndex, input_index: u32, payload: &[u8]) {
        self.push_message(Some(player), input_index, payload);
    }

    /// Adds the envelope of a segment of `player`, whose `length` bytes are the last of `bytes`.
    pub fn push_segment_envelope(&mut self, player: PlayerIndex, input_index: u32, length: usize) {
        let player = Some(player);
        self.envelopes.push_back(Envelope { length, player, input_index, is_stored: false });
    }

    /// Frees the capacity that a burst has left in the inbox of a connection.
    pub fn trim_stream_capacity(&mut self, expects_input: bool) {
        let (byte_count, segment_count) =
            if expects_input { (RETAINED_STREAM_BYTES, RETAINED_SEGMENT_COUNT) } else { (0, 0) };
        self.bytes.trim_capacity(byte_count);
        if self.envelopes.capacity() > 4 * self.envelopes.len() + segment_count {
            self.envelopes.shrink_to(segment_count);
        }
    }

    pub fn push_local_datagram(&mut self, route: Route, payload: &[u8]) {
        self.local_routes.push_back(route);
        self.push_message(None, 0, payload);
    }

    /// Removes the first message.
    pub fn remove_message(&mut self) -> Option<Envelope> {
        let envelope = self.envelopes.pop_front()?;
        self.get_queue(&envelope).remove_prefix(envelope.length);
        if envelope.player.is_none() {
            self.local_routes.pop_front();
        }
        if self.envelopes.is_empty() {
            self.envelopes.shrink_to(RETAINED_ENVELOPE_COUNT);
            self.local_routes.shrink_to(RETAINED_ENVELOPE_COUNT);
        }
        Some(envelope)
    }

    /// Removes all messages, and returns the envelope and the payload of each. Those in `stored_bytes`
    /// stay there, and are returned as empty.
    pub fn take_messages(&mut self) -> impl Iterator<Item = (Envelope, Vec<u8>)> + use<> {
        let Self { mut bytes, stored_bytes, envelopes, .. } = std::mem::take(self);
        self.stored_bytes = stored_bytes;
        envelopes.into_iter().map(move |envelope| {
            (envelope, bytes.take_prefix(if envelope.is_stored { 0 } else { envelope.length }))
        })
    }

    /// Puts the inputs of each player in the order of their indexes, at the positions that they hold.
    pub fn sort_inputs(&mut self) {
        let local_routes = std::mem::take(&mut self.local_routes);
        let players: Vec<_> = self.envelopes.iter().map(|envelope| envelope.player).collect();
        let mut queues = BTreeMap::<_, VecDeque<_>>::new();
        for (envelope, payload) in self.take_messages() {
            queues.entry(envelope.player).or_default().push_back((envelope, payload));
        }
        for queue in queues.values_mut() {
            // Indexes wrap, and those of one player are close to each other. The sort is stable.
            let base = queue[0].0.input_index;
            queue
                .make_contiguous()
                .sort_by_key(|(envelope, _)| envelope.input_index.wrapping_sub(base).cast_signed());
        }
        for player in players {
            let message = queues.get_mut(&player).and_then(VecDeque::pop_front);
            let (envelope, payload) = message.expect("each position has a message");
            self.push_envelope(envelope, &payload);
        }
        self.local_routes = local_routes;
    }

    pub fn remove_player_messages(&mut self, player: PlayerIndex) -> Vec<(Envelope, Vec<u8>)> {
        self.remove_messages_of(|sender| sender == player)
    }

    /// Removes and returns the messages of each player for which `is_selected` is true.
    pub fn remove_messages_of(
        &mut self,
        is_selected: impl Fn(PlayerIndex) -> bool,
    ) -> Vec<(Envelope, Vec<u8>)> {
        let mut removed_messages = Vec::new();
        let local_routes = std::mem::take(&mut self.local_routes);
        for (envelope, payload) in self.take_messages() {
            if !envelope.player.is_some_and(&is_selected) {
                self.push_envelope(envelope, &payload);
            } else {
                removed_messages.push((envelope, payload));
            }
        }
        self.local_routes = local_routes;
        removed_messages
    }
}
