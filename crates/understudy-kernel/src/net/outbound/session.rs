//! The session with the gateway: its arrival and loss, its frames, and the window that they share.

use serde_bytes::ByteBuf;
use understudy_protocol::codec::{decode_value, encode_into};
use understudy_protocol::destination::FailureCause;
use understudy_protocol::gateway::{
    GatewayFrame, MatchFrame, RequestId, STREAM_RESERVE_BYTES, Target, get_charged_length,
};
use understudy_protocol::ids::PlayerIndex;
use understudy_protocol::output::Output;
use understudy_protocol::program::Transport;

use super::{Connection, Phase, get_errno};
use crate::context::Context;
use crate::kernel::Kernel;
use crate::readiness::{ERROR, WRITABLE};

/// No data or request is sent while the gateway has not acknowledged this many bytes of frames. The
/// windows of all connections together exceed the backlog of 1 MiB at which an agent ends a session.
const SESSION_WINDOW_BYTES: usize = 512 << 10;

/// Small writes, and the datagrams of a socket that is closed, are sent up to this backlog.
pub(super) const RESERVE_WINDOW_BYTES: usize = 896 << 10;

/// A stream gets one write of this length once the others have written twice that for each connection, and
/// the backlog is below `TURN_WINDOW_BYTES`. A `poll` loop would otherwise give every window to its first sockets.
const TURN_BYTES: usize = 64 << 10;
const TURN_WINDOW_BYTES: usize = 768 << 10;

impl Kernel {
    pub(crate) fn is_gateway(&self, player: PlayerIndex) -> bool {
        self.network.outbound.gateway == Some(player)
    }

    /// Returns whether a gateway is present and can take more data.
    pub(in crate::net) fn has_gateway_capacity(&self) -> bool {
        self.is_session_backlog_below(SESSION_WINDOW_BYTES)
    }

    /// Returns the bytes of stream `request` that the session can take. A short message does not wait behind
    /// uploads, in whichever order the program serves its connections.
    pub(in crate::net) fn get_session_allowance(&self, request: RequestId) -> usize {
        if self.has_gateway_capacity() {
            usize::MAX
        } else if self.has_turn(request) {
            TURN_BYTES
        } else if self.has_third_outbound_version()
            && self.is_session_backlog_below(RESERVE_WINDOW_BYTES)
        {
            STREAM_RESERVE_BYTES.saturating_sub(self.network.outbound.count_unsent_bytes(request))
        } else {
            0
        }
    }

    fn has_turn(&self, request: RequestId) -> bool {
        let outbound = &self.network.outbound;
        let round_bytes =
            (2 * TURN_BYTES * outbound.connections.len()).max(RESERVE_WINDOW_BYTES) as u64;
        self.has_third_outbound_version()
            && self.is_session_backlog_below(TURN_WINDOW_BYTES)
            && (outbound.connections.get(&request))
                .is_some_and(|it| outbound.sent_stream_bytes - it.last_turn_offset >= round_bytes)
    }

    /// Returns whether a gateway is present, and has fewer than `byte_count` bytes to acknowledge.
    pub(super) fn is_session_backlog_below(&self, byte_count: usize) -> bool {
        let gateway = self.network.outbound.gateway;
        gateway.is_some_and(|gateway| self.network.count_unacknowledged_bytes(gateway) < byte_count)
    }

    /// Returns the connections in the order in which they get the window: the one that wrote longest ago first.
    fn list_requests(&self) -> Vec<RequestId> {
        let connections = &self.network.outbound.connections;
        let mut requests: Vec<_> = connections.keys().copied().collect();
        if self.has_third_outbound_version() {
            requests.sort_by_cached_key(|request| connections[request].last_write_offset);
        }
        requests
    }
}

impl Connection {
    /// Returns the request for this connection if it is queued, and its queued datagrams.
    pub(super) fn take_queued_frames(&mut self) -> (Option<Target>, Vec<ByteBuf>) {
        let target = (self.phase == Phase::Queued).then_some(self.target);
        self.phase = match (self.phase, self.target.transport) {
            (Phase::Queued, Transport::Tcp) => Phase::Requested,
            (Phase::Queued, Transport::Udp) => Phase::Established,
            (phase, _) => phase,
        };
        (target, std::mem::take(&mut self.queued_datagrams))
    }

    /// Makes the connection wait for the next gateway.
    fn requeue_request(&mut self) {
        let lengths = self.queued_datagrams.iter().map(|it| get_charged_length(Transport::Udp, it));
        (self.phase, self.uncredited_send_bytes) = (Phase::Queued, lengths.sum());
    }
}

impl Context<'_> {
    pub(super) fn send_frame(&mut self, frame: &MatchFrame<'_>) {
        let Some(player) = self.kernel.network.outbound.gateway else { return };
        let payload = &mut self.kernel.frame_buffer;
        payload.clear();
        encode_into(frame, payload);
        self.guest.emit_output(&Output::Update { player, payload });
        self.kernel.network.count_sent_bytes(player, payload.len());
    }

    /// Sends the request for a queued connection, and queued datagrams, if the gateway can take them.
    pub(super) fn request_connection(&mut self, request: RequestId) {
        if self.kernel.has_gateway_capacity()
            && let Some(connection) = self.kernel.network.outbound.connections.get_mut(&request)
        {
            let frames = connection.take_queued_frames();
            self.send_queued_frames(request, frames);
        }
    }

    pub(super) fn send_queued_frames(
        &mut self,
        request: RequestId,
        (target, datagrams): (Option<Target>, Vec<ByteBuf>),
    ) {
        if let Some(target) = target {
            self.send_frame(&MatchFrame::Connect(request, target));
        }
        for payload in &datagrams {
            self.send_frame(&MatchFrame::Data(request, payload));
        }
    }

    /// Continues all that has waited for a gateway or for its window.
    fn resume_sending(&mut self) {
        self.request_lookups();
        self.send_closed_flows();
        for request in self.kernel.list_requests() {
            self.request_connection(request);
            let socket = self.kernel.network.outbound.connections[&request].socket;
            let socket_state = self.kernel.get_socket(socket);
            if socket_state.is_tcp() && self.kernel.is_socket_writable(socket_state) {
                self.kernel.notify_watchers(socket, WRITABLE);
            }
        }
    }

    pub(in crate::net) fn apply_gateway_join(&mut self, player: PlayerIndex) {
        self.kernel.network.outbound.gateway = Some(player);
        self.resume_sending();
    }

    /// Resets the TCP connections that the gateway held. All else continues with the next gateway.
    pub(in crate::net) fn apply_gateway_leave(&mut self) {
        self.kernel.network.outbound.gateway = None;
        self.kernel.network.outbound.resolver.requeue_lookups();
        let mut lost_requests = Vec::new();
        for (&request, connection) in &mut self.kernel.network.outbound.connections {
            match (connection.phase, connection.target.transport) {
                (Phase::Queued, _) => {}
                (Phase::Established, Transport::Tcp) => lost_requests.push(request),
                _ => connection.requeue_request(),
            }
        }
        let closed_flows = self.kernel.network.outbound.closed_flows.iter_mut();
        closed_flows.for_each(|(_, flow)| flow.requeue_request());
        for request in lost_requests {
            self.fail_connection(request, FailureCause::GatewayLost);
        }
    }

    pub(crate) fn apply_gateway_acknowledgement(&mut self, player: PlayerIndex, byte_count: u64) {
        let had_capacity = self.kernel.has_gateway_capacity();
        self.kernel.network.acknowledge_bytes(player, byte_count);
        if !had_capacity {
            self.resume_sending();
        }
    }

    /// Applies an input of the gateway. One that is malformed, or names an ended request, is ignored.
    pub(crate) fn apply_gateway_frame(&mut self, player: PlayerIndex, payload: &[u8]) {
        self.kernel.network.count_consumed_inputs(player, 1);
        match decode_value(payload) {
            Ok(GatewayFrame::Connected(request)) => self.kernel.establish_stream(request),
            Ok(GatewayFrame::Data(request, payload)) => {
                let connection = self.kernel.network.outbound.connections.get(&request);
                match connection.map(|connection| connection.target.transport) {
                    Some(Transport::Tcp) => self.receive_segment(request, payload),
                    Some(Transport::Udp) => self.receive_flow_datagram(request, payload),
                    None => {}
                }
            }
            Ok(GatewayFrame::End(request)) => self.kernel.receive_stream_end(request),
            Ok(GatewayFrame::Credit(request, byte_count)) => {
                self.kernel.apply_credit(request, byte_count as usize);
            }
            Ok(GatewayFrame::Failed(request, cause)) => {
                self.fail_connection(request, cause);
                self.answer_lookup(request, Err(cause));
            }
            Ok(GatewayFrame::Resolved(request, addresses)) => {
                self.answer_lookup(request, Ok(&addresses));
            }
            Ok(GatewayFrame::Acknowledged(request, offset)) => {
                if let Some(connection) = self.kernel.network.outbound.connections.get_mut(&request)
                {
                    connection.acknowledged_offset = offset;
                    let id = connection.socket;
                    self.kernel.wake_lingering_close(id);
                }
            }
            Ok(GatewayFrame::Probe) | Err(_) => {}
        }
    }

    /// Removes a connection that the gateway no longer has, and gives its socket the error.
    pub(super) fn fail_connection(&mut self, request: RequestId, cause: FailureCause) {
        if let Some(id) = self.kernel.find_stream_socket(request) {
            self.kernel.record_undelivered_bytes(id);
        }
        let Some(connection) = self.kernel.remove_connection(request) else { return };
        let (id, target) = (connection.socket, connection.target);
        let socket = self.kernel.get_socket_mut(id);
        match target.transport {
            Transport::Tcp if socket.is_finished() => return self.kernel.reset_connection(id),
            Transport::Tcp => self.kernel.fail_stream(id, get_errno(cause)),
            // As on Linux, only a connected socket learns of an ICMP error.
            Transport::Udp if socket.get_remote_ip_address() == Some(target.address) => {
                socket.error = Some(get_errno(cause));
                self.kernel.notify_watchers(id, ERROR);
            }
            Transport::Udp => {}
        }
        self.report_target_failure(target, cause);
    }

    /// Sends the credits of the step, and withdraws the attempts that have timed out in it.
    pub(in crate::net) fn finish_outbound_step(&mut self) {
        while let Some(request) = self.kernel.network.outbound.creditable_connections.pop() {
            if let Some(connection) = self.kernel.network.outbound.connections.get_mut(&request) {
                let byte_count = std::mem::take(&mut connection.uncredited_read_bytes);
                self.send_frame(&MatchFrame::Credit(request, byte_count as u32));
            }
        }
        while let Some((request, connection)) =
            self.kernel.network.outbound.expired_connections.pop()
        {
            let cause = if connection.phase == Phase::Queued {
                FailureCause::NoGateway
            } else {
                self.send_frame(&MatchFrame::Abort(request));
                FailureCause::Errno(libc::ETIMEDOUT)
            };
            self.report_target_failure(connection.target, cause);
        }
    }
}

impl Kernel {
    fn apply_credit(&mut self, request: RequestId, byte_count: usize) {
        let Some(connection) = self.network.outbound.connections.get(&request) else { return };
        self.release_send_space(connection.socket, |kernel| {
            if let Some(connection) = kernel.network.outbound.connections.get_mut(&request) {
                connection.uncredited_send_bytes =
                    connection.uncredited_send_bytes.saturating_sub(byte_count);
            }
        });
    }
}
