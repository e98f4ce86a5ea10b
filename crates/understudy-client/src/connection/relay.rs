//! What a connection does for a relay: a program that has many sessions on one socket.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use understudy_protocol::player::source::SourceId;
use understudy_protocol::program::Transport;
use understudy_protocol::time::HostTime;

use super::{Connection, TimingSample};

const PREFETCHED_INPUT_BYTES: usize = 128;
const PREFETCHED_UPDATE_BYTES: usize = 512;

/// What the latest data packet has said.
#[derive(Debug, Default)]
pub(super) struct RelayState {
    pub(super) bundle_destination: Option<SocketAddr>,
    pub(super) has_unlogged_inputs: bool,
    pub(super) is_frozen: bool,
    pub(super) timing_sample: Option<TimingSample>,
}

impl Connection {
    /// Returns whether the primary has left the pings of a joined session unanswered for 1 s, as in a freeze, or
    /// has told a relay of a freeze.
    pub fn is_primary_silent(&self, now: HostTime) -> bool {
        let is_frozen = self.relay.as_ref().is_some_and(|relay| relay.is_frozen);
        self.is_connected()
            && (is_frozen || self.discovery.get_reported_silence(now) >= Duration::from_secs(1))
    }

    /// Asks agents for bundles and input deadlines. The caller must then pass each datagram through
    /// [`understudy_protocol::player::bundle::split_datagram`].
    pub fn enable_relay_mode(&mut self) {
        self.relay.get_or_insert_default();
    }

    /// Lets a join that the agents of the token cannot route search `agents`, which are all hosts of the cluster.
    pub fn set_fallback_agents(&mut self, agents: Arc<[SocketAddr]>) {
        // The sessions of one match start at different hosts, and share the route that one finds.
        let [low_byte, high_byte, ..] = self.identity.salt;
        let index = u16::from_le_bytes([low_byte, high_byte]).into();
        self.discovery.fallback_agents = Some((agents, index));
    }

    /// Returns when the join times out. The TCP upload of a relay waits as long as a joined session if its match has
    /// a route, and so is frozen or behind an overloaded path, or if its client may have closed and cannot learn of a loss.
    pub(super) fn get_join_deadline(&self) -> HostTime {
        let has_upload =
            self.relay.is_some() && self.port.transport == Transport::Tcp && self.input_count > 0;
        match has_upload && (self.discovery.route.is_some() || self.is_input_finished) {
            true => self.join_deadline.max(self.latest_join_deadline),
            false => self.join_deadline,
        }
    }

    /// Makes a UDP session replace the one of its player id that has `source_id`, and take its address in the match.
    /// Call it before the first [`Self::poll_transmit`].
    pub fn set_source_id(&mut self, source_id: SourceId) {
        self.source_id = Some(source_id);
    }

    /// Asks the primary to take the rest of a TCP stream although the program does not read it, so that the
    /// session can end without cutting it. A primary that is short of memory does not.
    pub fn flush_inputs(&mut self) {
        self.is_flushing = true;
    }

    /// Returns whether a leave would discard inputs: those that the primary lacks, or cannot log
    /// until the program accepts the connection.
    pub fn has_unflushed_inputs(&self) -> bool {
        let is_incomplete = self.inputs.get_received_offset() < self.input_buffer.get_end_offset();
        let is_unlogged = self.relay.as_ref().is_some_and(|relay| relay.has_unlogged_inputs);
        self.disconnect_reason.is_none() && (is_incomplete || is_unlogged)
    }

    /// Returns whether a packet for `destination` may be sent in a bundle.
    pub fn accepts_bundles(&self, destination: SocketAddr) -> bool {
        self.relay.as_ref().is_some_and(|relay| relay.bundle_destination == Some(destination))
    }

    /// Starts to load what sending an input writes, so that the cache misses of many connections overlap.
    pub fn prefetch_input_buffers(&self) {
        self.inputs.prefetch_storage();
        self.input_buffer.prefetch_storage(PREFETCHED_INPUT_BYTES);
    }

    /// The same for receiving an update.
    pub fn prefetch_update_buffers(&self) {
        self.updates.prefetch_storage(PREFETCHED_UPDATE_BYTES);
        self.inputs.prefetch_segments();
        self.input_buffer.prefetch_head(PREFETCHED_INPUT_BYTES);
    }

    /// Returns the timing of the latest data packet, once. Only a connection in relay mode has one.
    pub fn take_timing_sample(&mut self) -> Option<TimingSample> {
        self.relay.as_mut()?.timing_sample.take()
    }
}
