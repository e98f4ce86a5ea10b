//! Data transfer on TCP and Unix stream sockets.

use understudy_protocol::log::MachineVersion;
use understudy_protocol::output::Output;

use super::send_budget::REDUCED_SEND_CAPACITY;
use super::socket::{Kind, Peer, Socket};
use crate::buffers::{Buffers, Source};
use crate::context::Context;
use crate::failure::*;
use crate::kernel::Kernel;
use crate::open_file::FileId;
use crate::readiness::{READABLE, WRITABLE};

/// The bytes and segments of a player or backend at which a TCP socket is readable whatever its
/// `SO_RCVLOWAT`, as on Linux when the window is nearly closed. They are half of the windows.
pub(super) const MAX_REMOTE_THRESHOLD_BYTES: usize = 128 << 10;
const MAX_REMOTE_THRESHOLD_SEGMENT_COUNT: usize = 2048;
/// The same for a local peer. Linux limits the option to this, with its default `tcp_rmem`.
const MAX_LOCAL_THRESHOLD_BYTES: usize = 3 << 20;

impl Kernel {
    pub(super) fn get_receive_threshold(&self, socket: &Socket) -> usize {
        if self.machine_version < MachineVersion::Third {
            1
        } else {
            socket.options.get_receive_threshold()
        }
    }

    /// Returns whether further bytes reset connection `id`, as on Linux once both its directions are shut down.
    pub(super) fn is_reset_by_input(&self, id: FileId) -> bool {
        let socket = self.get_socket(id);
        socket.is_read_shut
            && socket.is_write_shut
            && !socket.is_lingering
            && socket.is_tcp()
            && self.machine_version >= MachineVersion::Third
    }

    /// Returns whether the input of `socket` makes it readable.
    pub(super) fn has_enough_input(&self, socket: &Socket) -> bool {
        match self.get_receive_threshold(socket) {
            threshold if threshold > 1 && socket.is_tcp() => {
                let max_threshold = match socket.peer {
                    Peer::Local(_) => MAX_LOCAL_THRESHOLD_BYTES,
                    _ => MAX_REMOTE_THRESHOLD_BYTES,
                };
                socket.inbox.bytes.get_length() >= threshold.min(max_threshold)
                    || socket.inbox.envelopes.len() >= MAX_REMOTE_THRESHOLD_SEGMENT_COUNT
            }
            _ => !socket.inbox.is_empty(),
        }
    }

    /// Returns the bytes of `socket` that its peer has not read or acknowledged.
    pub(super) fn count_unsent_bytes(&self, socket: &Socket) -> usize {
        match socket.peer {
            Peer::Local(peer) => self.get_socket(peer).inbox.get_charged_length(),
            Peer::Player(player) => self.network.count_unacknowledged_bytes(player),
            Peer::Backend(request) => self.network.outbound.count_unsent_bytes(request),
            _ => 0,
        }
    }

    pub(super) fn get_send_capacity(&self, socket: &Socket) -> usize {
        match socket.peer {
            Peer::Player(player)
                if self.network.send_budget.is_reduced(player)
                    && !socket.options.has_fixed_send_buffer() =>
            {
                REDUCED_SEND_CAPACITY
            }
            // As on Linux, the buffer grows so that the sender stays writable up to the threshold.
            Peer::Local(peer) if socket.is_tcp() => {
                let threshold = self.get_receive_threshold(self.get_socket(peer));
                socket
                    .get_send_capacity()
                    .max(threshold.min(MAX_LOCAL_THRESHOLD_BYTES).div_ceil(2) * 3)
            }
            _ => socket.get_send_capacity(),
        }
    }

    /// Returns the bytes that the gateway lets `socket` write, whatever room its own buffer has.
    fn get_gateway_allowance(&self, socket: &Socket) -> usize {
        match socket.peer {
            Peer::Connecting(_) => 0,
            Peer::Backend(request) => self.get_session_allowance(request),
            _ => usize::MAX,
        }
    }

    /// As on Linux, a stream is writable only once a third of its buffer is free, so that a writer
    /// is not woken for every acknowledgement.
    pub(super) fn is_socket_writable(&self, socket: &Socket) -> bool {
        match (socket.kind, socket.peer) {
            (Kind::Stream, _) => {
                self.count_unsent_bytes(socket) <= self.get_send_capacity(socket) / 3 * 2
                    && self.get_gateway_allowance(socket) > 0
            }
            (_, Peer::Local(peer)) => self.get_socket(peer).has_datagram_capacity(),
            _ => true,
        }
    }

    /// Runs `release`, which frees send buffer space of socket `id`, and announces it if the socket
    /// has become writable.
    pub(super) fn release_send_space(&mut self, id: FileId, release: impl FnOnce(&mut Self)) {
        let was_writable = self.is_socket_writable(self.get_socket(id));
        release(self);
        self.wake_lingering_close(id);
        if !was_writable && self.is_socket_writable(self.get_socket(id)) {
            self.notify_watchers(id, WRITABLE);
        }
    }

    /// Removes `count` bytes from the inbox of stream socket `id`, and counts the inputs of a player
    /// that this completes.
    pub(super) fn consume_stream(&mut self, id: FileId, mut count: usize) {
        let socket = self.get_socket_mut(id);
        if let Peer::Local(peer) = socket.peer {
            return self.release_send_space(peer, |kernel| {
                kernel.get_socket_mut(id).inbox.bytes.remove_prefix(count)
            });
        }
        let mut input_count = 0;
        while let Some(length) = socket
            .inbox
            .envelopes
            .front()
            .map(|segment| segment.length)
            .filter(|&length| length <= count)
        {
            socket.inbox.remove_message();
            count -= length;
            input_count += 1;
        }
        socket.inbox.bytes.remove_prefix(count);
        if let Some(segment) = socket.inbox.envelopes.front_mut() {
            segment.length -= count;
        }
        socket.inbox.trim_stream_capacity(socket.peer != Peer::Reset);
        match socket.peer {
            Peer::Player(player) if input_count > 0 => {
                self.network.count_consumed_inputs(player, input_count)
            }
            Peer::Backend(request) => self.network.outbound.count_read_bytes(request, count),
            Peer::Departed if socket.inbox.is_empty() => self.reset_connection(id),
            _ => {}
        }
    }
}

impl Context<'_> {
    pub(super) fn receive_stream(
        &mut self,
        id: FileId,
        mut buffers: Buffers,
        flags: i32,
    ) -> SyscallResult {
        let is_peek = flags & libc::MSG_PEEK != 0;
        let socket = self.kernel.get_socket(id);
        let has_exact_peek = self.kernel.machine_version >= MachineVersion::Third;
        let threshold = match flags & libc::MSG_WAITALL {
            // On Linux, a peek at a Unix stream returns whatever is queued.
            _ if is_peek && !socket.is_tcp() && has_exact_peek => 1,
            0 => self.kernel.get_receive_threshold(socket),
            _ => usize::MAX,
        };
        // The progress of a `recvmmsg` that lets no message wait is no byte count.
        let can_wait =
            flags & libc::MSG_WAITALL != 0 || threshold > 1 && flags & libc::MSG_DONTWAIT == 0;
        let earlier_count = if can_wait { self.progress.transferred_count } else { 0 };
        buffers.skip_bytes(self.guest, earlier_count)?;
        let socket = self.kernel.get_socket_mut(id);
        check_condition(
            socket.peer != Peer::None,
            if socket.is_tcp() { ENOTCONN } else { EINVAL },
        )?;
        let missing_count = buffers.get_length();
        let count = missing_count.min(socket.inbox.bytes.get_length());
        let has_data = socket.inbox.bytes.get_length() > 0;
        if flags & libc::MSG_TRUNC == 0 || !socket.is_tcp() {
            socket.inbox.bytes.copy_prefix(self.guest, &mut buffers, count)?;
        }
        if count > 0 && !is_peek {
            self.kernel.consume_stream(id, count);
            let socket = self.kernel.get_socket_mut(id);
            socket.inbox.bytes.free_removed_chunks(self.guest);
            if let Peer::Player(player) = socket.peer {
                if socket.pending_reset.is_some() {
                    self.kernel.record_upload_progress(id, self.guest.get_time());
                }
                self.kernel.network.awaited_inputs.remove_player(player);
                self.kernel.record_epoll_interest(id);
            }
        } else if count < missing_count && is_peek {
            let is_blocking =
                flags & libc::MSG_DONTWAIT == 0 && !self.kernel.files[id].is_nonblocking();
            self.kernel.record_awaited_length(
                id,
                if is_blocking { threshold.min(missing_count) } else { 0 },
            );
        }
        let total_count = earlier_count + count;
        let socket = self.kernel.get_socket_mut(id);
        let is_complete = has_data && (count == missing_count || total_count >= threshold);
        if !is_complete && total_count > 0 && !socket.is_tcp() {
            // On Linux, a short read of a Unix stream consumes the pending error.
            socket.error = None;
        }
        if is_complete || socket.has_received_end || total_count > 0 && socket.has_closed_input() {
            return Ok(total_count);
        }
        socket.take_error()?;
        check_condition(!socket.has_discarded_input, Failure::Errno(libc::ECONNRESET))?;
        if socket.is_read_shut {
            return Ok(0);
        }
        match self.block_on_socket(id, READABLE, flags) {
            Failure::Blocked if is_peek => Err(Failure::Blocked),
            failure => self.stop_transfer(total_count, failure),
        }
    }

    /// Fails with the reason why connection `id` cannot send, if there is one.
    pub(super) fn check_sendable(&mut self, id: FileId, flags: i32) -> SyscallResult<()> {
        let socket = self.kernel.get_socket_mut(id);
        socket.error = socket.error.or(socket.send_error.take());
        let result = if socket.is_tcp() {
            socket.take_error().and(check_condition(socket.peer != Peer::None, EPIPE))
        } else {
            check_condition(socket.peer != Peer::None, ENOTCONN)
        };
        let result = result.and(check_condition(!socket.has_closed_output(), EPIPE));
        if result == Err(EPIPE) && flags & libc::MSG_NOSIGNAL == 0 {
            self.raise_signal(libc::SIGPIPE);
        }
        result
    }

    pub(super) fn send_stream(
        &mut self,
        id: FileId,
        mut source: Source<'_>,
        flags: i32,
    ) -> SyscallResult {
        let total_length = source.get_length();
        let mut sent_count = self.progress.transferred_count;
        if sent_count > 0 && self.kernel.get_socket(id).has_closed_output() {
            return Ok(sent_count);
        }
        self.check_sendable(id, flags)?;
        source.skip_bytes(self.guest, sent_count)?;
        if let Peer::Player(player) = self.kernel.get_socket(id).peer
            && self.kernel.machine_version >= MachineVersion::Third
        {
            self.kernel.network.send_budget.prepare_write(player);
        }
        let socket = self.kernel.get_socket(id);
        let free_length = self
            .kernel
            .get_send_capacity(socket)
            .saturating_sub(self.kernel.count_unsent_bytes(socket))
            .min(self.kernel.get_gateway_allowance(socket));
        let (peer, count) = (socket.peer, source.get_length().min(free_length));
        let has_pending_reset = socket.pending_reset.is_some();
        let copied_count = self.drain_source(&mut source, count, |context, payload| {
            match peer {
                Peer::Local(peer) if context.kernel.is_reset_by_input(peer) => {
                    context.kernel.reset_connection(peer);
                    context.kernel.reset_connection(id);
                }
                Peer::Local(peer) => {
                    // Before machine version 3, the program can observe the use of the store.
                    let uses_store = context.kernel.machine_version >= MachineVersion::Third;
                    let queue = &mut context.kernel.get_socket_mut(peer).inbox.bytes;
                    match uses_store {
                        true => queue.push_with_overflow(context.guest, payload)?,
                        false => queue.push_bytes(payload),
                    }
                    context.kernel.notify_watchers(peer, READABLE);
                }
                Peer::Player(player) if has_pending_reset => {
                    context.kernel.network.count_sent_bytes(player, payload.len());
                }
                Peer::Player(player) => {
                    context.kernel.network.count_sent_bytes(player, payload.len());
                    context.kernel.network.send_budget.count_sent_bytes(player, payload.len());
                    context.guest.emit_output(&Output::Update { player, payload });
                }
                Peer::Backend(request) => context.send_segments(request, payload),
                Peer::Closed => context.kernel.reset_connection(id),
                _ => {}
            }
            Ok(())
        })?;
        if has_pending_reset {
            self.kernel.start_reset_timers(id, self.guest.get_time());
        }
        sent_count += copied_count;
        if sent_count == total_length
            || copied_count < count
            || self.kernel.get_socket(id).peer == Peer::Reset
            || matches!(peer, Peer::None | Peer::Departed | Peer::Closed | Peer::Reset)
        {
            return Ok(sent_count);
        }
        let failure = self.block_on_socket(id, WRITABLE, flags);
        self.stop_transfer(sent_count, failure)
    }
}
