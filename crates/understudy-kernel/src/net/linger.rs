//! `close` with `SO_LINGER`, which waits until a player or a backend has acknowledged all bytes.

use understudy_protocol::log::MachineVersion;
use understudy_protocol::output::Output;

use super::socket::{Peer, Socket};
use crate::context::Context;
use crate::failure::*;
use crate::kernel::Kernel;
use crate::open_file::FileId;
use crate::readiness::WRITABLE;

impl Kernel {
    /// Returns the bytes of `socket` that await an acknowledgement. It includes the send queue of the gateway.
    pub(super) fn get_send_queue_length(&self, socket: &Socket) -> usize {
        match socket.peer {
            Peer::Backend(request) if self.machine_version >= MachineVersion::Third => {
                self.network.outbound.count_unacknowledged_bytes(request)
            }
            _ => self.count_unsent_bytes(socket),
        }
    }

    /// Keeps the `SIOCOUTQ` of socket `id`, which is about to lose its peer. On Linux a reset leaves it unchanged.
    pub(super) fn record_undelivered_bytes(&mut self, id: FileId) {
        if self.machine_version >= MachineVersion::Third {
            let byte_count = self.get_send_queue_length(self.get_socket(id));
            self.get_socket_mut(id).undelivered_byte_count += byte_count;
        }
    }

    pub(super) fn wake_lingering_close(&mut self, id: FileId) {
        if self.get_socket(id).is_lingering {
            self.wake_waiters(id, WRITABLE);
        }
    }

    /// Returns whether the close of one descriptor of socket `id` lingers. On Linux, unread input prevents it.
    fn starts_lingering(&self, id: FileId) -> bool {
        let socket = self.get_socket(id);
        self.machine_version >= MachineVersion::Third
            && self.files[id].reference_count == 1
            && socket.options.get_linger_timeout().is_some()
            && matches!(socket.peer, Peer::Player(_) | Peer::Backend(_))
            && socket.inbox.is_empty()
    }
}

impl Context<'_> {
    /// Handles the syscall `close`. As on Linux, the descriptor is free at once, a non-blocking socket
    /// lingers too, and the result is 0 also after the timeout or a signal.
    pub fn close_with_linger(&mut self, descriptor: i32) -> SyscallResult {
        let socket = self.kernel.get_socket_file(descriptor).ok();
        let is_repeated = self.progress.succeeds_when_interrupted;
        let Some(id) = socket.filter(|&id| is_repeated || self.kernel.starts_lingering(id)) else {
            return self.handle_close(descriptor);
        };
        let socket = self.kernel.get_socket(id);
        let timeout = socket.options.get_linger_timeout();
        let is_over = self.kernel.get_send_queue_length(socket) == 0 || socket.has_reported_reset();
        if is_over || self.check_timeout(timeout) {
            return if is_repeated { Ok(0) } else { self.handle_close(descriptor) };
        }
        if !is_repeated {
            if let Peer::Player(player) = self.kernel.get_socket(id).peer {
                self.guest.emit_output(&Output::Lingering { player });
            }
            self.kernel.get_socket_mut(id).is_lingering = true;
            self.kernel.remove_epoll_links(id);
            self.progress.succeeds_when_interrupted = true;
            self.closing_descriptor = Some(descriptor);
        }
        self.add_waiter(id, WRITABLE);
        Err(Failure::Blocked)
    }
}
