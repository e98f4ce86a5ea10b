//! Outbound TCP connections.

use std::time::Duration;

use understudy_protocol::destination::FailureCause;
use understudy_protocol::gateway::{
    CONNECTION_WINDOW_BYTES, CREDIT_BYTES, MAX_FINAL_BYTES, MatchFrame, RequestId,
    STREAM_RESERVE_BYTES, Target,
};

use super::{Outbound, Phase};
use crate::context::Context;
use crate::failure::*;
use crate::kernel::Kernel;
use crate::net::address::Address;
use crate::net::input_memory::RemoteSender;
use crate::net::socket::Peer;
use crate::open_file::FileId;
use crate::readiness::{READABLE, STATE_CHANGE, WRITABLE};

/// The time after which Linux gives up on an unanswered SYN.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(127);

/// The largest segment in one frame. A frame is forwarded only once all of it has arrived.
const MAX_SEGMENT_BYTES: usize = 32 << 10;

impl Outbound {
    /// Returns the bytes of connection `request` that the socket of the gateway has not accepted.
    pub fn count_unsent_bytes(&self, request: RequestId) -> usize {
        self.connections.get(&request).map_or(0, |connection| connection.uncredited_send_bytes)
    }

    /// Returns the bytes of connection `request` that its backend has not acknowledged.
    pub fn count_unacknowledged_bytes(&self, request: RequestId) -> usize {
        self.connections.get(&request).map_or(0, |connection| {
            match connection.acknowledged_offset {
                Some(offset) => connection.written_bytes.saturating_sub(offset) as usize,
                None => connection.uncredited_send_bytes,
            }
        })
    }

    /// Records that the program has read `byte_count` bytes of connection `request`.
    pub fn count_read_bytes(&mut self, request: RequestId, byte_count: usize) {
        let Some(connection) = self.connections.get_mut(&request) else { return };
        let was_creditable = connection.uncredited_read_bytes >= CREDIT_BYTES;
        connection.uncredited_read_bytes += byte_count;
        if !was_creditable && connection.uncredited_read_bytes >= CREDIT_BYTES {
            self.creditable_connections.push(request);
        }
    }
}

impl Kernel {
    /// Returns the socket of `request` if it is an established TCP connection.
    pub(super) fn find_stream_socket(&self, request: RequestId) -> Option<FileId> {
        let id = self.network.outbound.connections.get(&request)?.socket;
        (self.get_socket(id).peer == Peer::Backend(request)).then_some(id)
    }

    pub(super) fn establish_stream(&mut self, request: RequestId) {
        let connection = self.network.outbound.connections.get_mut(&request);
        let Some(connection) = connection.filter(|it| it.phase == Phase::Requested) else { return };
        connection.phase = Phase::Established;
        let (id, address) = (connection.socket, connection.target.address);
        if let Some(deadline) = connection.deadline.take() {
            self.timers.remove(&(deadline, id));
        }
        let socket = self.get_socket_mut(id);
        (socket.remote, socket.peer) = (Some(Address::Ip(address)), Peer::Backend(request));
        self.notify_watchers(id, STATE_CHANGE);
    }

    pub(super) fn receive_stream_end(&mut self, request: RequestId) {
        if let Some(id) = self.find_stream_socket(request) {
            self.receive_end(id);
        }
    }

    /// Resets socket `id` with `errno`. After the end of its input, Linux reports a reset as `EPIPE`.
    pub(super) fn fail_stream(&mut self, id: FileId, errno: i32) {
        self.reset_connection(id);
        if errno != libc::ECONNRESET {
            self.get_socket_mut(id).error = Some(errno);
        }
    }

    /// Fails the connection attempt of socket `id`, whose timer has expired.
    pub(crate) fn expire_connection_attempt(&mut self, id: FileId) {
        if let Peer::Connecting(request) = self.get_socket(id).peer
            && let Some(connection) = self.remove_connection(request)
        {
            self.network.outbound.expired_connections.push((request, connection));
            self.fail_stream(id, libc::ETIMEDOUT);
        }
    }
}

impl Context<'_> {
    /// Starts to connect socket `id`, which is bound, to `target`.
    pub(in crate::net) fn connect_outbound(
        &mut self,
        id: FileId,
        target: Target,
    ) -> SyscallResult<()> {
        let deadline = self.guest.get_time() + CONNECT_TIMEOUT;
        let request = self.add_connection(id, target, Some(deadline))?;
        let socket = self.kernel.get_socket_mut(id);
        socket.local = Address::Ip(socket.select_source(target.address.ip()));
        (socket.peer, socket.is_connecting) = (Peer::Connecting(request), true);
        Err(self.wait_for_connection(id, EINPROGRESS))
    }

    /// Blocks until the attempt of socket `id` is over, or returns `failure` if the socket may not wait.
    pub(in crate::net) fn wait_for_connection(&mut self, id: FileId, failure: Failure) -> Failure {
        match self.block_on_socket(id, WRITABLE, 0) {
            Failure::Blocked => Failure::Blocked,
            _ if self.progress.deadline.is_some() => EINPROGRESS,
            _ => failure,
        }
    }

    pub(in crate::net) fn send_segments(&mut self, request: RequestId, payload: &[u8]) {
        let outbound = &mut self.kernel.network.outbound;
        if let Some(connection) = outbound.connections.get_mut(&request) {
            connection.uncredited_send_bytes += payload.len();
            connection.written_bytes += payload.len() as u64;
            outbound.sent_stream_bytes += payload.len() as u64;
            connection.last_write_offset = outbound.sent_stream_bytes;
            if connection.uncredited_send_bytes > STREAM_RESERVE_BYTES {
                connection.last_turn_offset = outbound.sent_stream_bytes;
            }
            for segment in payload.chunks(MAX_SEGMENT_BYTES) {
                self.send_frame(&MatchFrame::Data(request, segment));
            }
        }
    }

    pub(super) fn receive_segment(&mut self, request: RequestId, payload: &[u8]) {
        let Some(id) = self.kernel.find_stream_socket(request) else { return };
        if self.kernel.get_socket(id).is_lingering {
            // A backend that waits to write may not read the rest of the data.
            return self.kernel.network.outbound.count_read_bytes(request, payload.len());
        }
        if self.kernel.is_reset_by_input(id) {
            self.kernel.record_undelivered_bytes(id);
            // The backend gets the end that a `close` would give it, so its reply does not cut the upload.
            let socket = self.kernel.get_socket(id);
            let is_abortive = !socket.inbox.is_empty() || socket.options.has_abortive_close();
            self.close_stream(request, is_abortive);
            return self.kernel.reset_connection(id);
        }
        let final_bytes =
            if self.kernel.has_third_outbound_version() { MAX_FINAL_BYTES } else { 0 };
        let bytes = &self.kernel.get_socket(id).inbox.bytes;
        if bytes.get_length() + payload.len() > CONNECTION_WINDOW_BYTES + final_bytes {
            self.send_frame(&MatchFrame::Abort(request));
            return self.fail_connection(request, FailureCause::Errno(libc::EPROTO));
        }
        if self.push_remote_bytes(id, RemoteSender::Backend, payload).is_err() {
            self.send_frame(&MatchFrame::Abort(request));
            return self.fail_connection(request, FailureCause::Errno(libc::ENOBUFS));
        }
        self.kernel.notify_watchers(id, READABLE);
        self.charge_input_memory(payload.len());
    }

    pub(in crate::net) fn send_stream_end(&mut self, request: RequestId) {
        self.send_frame(&MatchFrame::End(request));
    }

    pub(in crate::net) fn close_stream(&mut self, request: RequestId, is_abortive: bool) {
        let frame = if is_abortive { MatchFrame::Abort } else { MatchFrame::Close };
        if self.kernel.remove_connection(request).is_some_and(|it| it.phase != Phase::Queued) {
            self.send_frame(&frame(request));
        }
    }
}
