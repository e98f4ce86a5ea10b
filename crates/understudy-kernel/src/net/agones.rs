//! The Agones SDK server as a thread of the kernel. It owns ordinary loopback sockets and a timer, for
//! which no process has a descriptor.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use understudy_agones::{Api, SdkServer, Termination, Time};
use understudy_protocol::agones::{GRPC_PORT, HTTP_PORT};
use understudy_protocol::codec::encode_value;
use understudy_protocol::ids::SignalId;
use understudy_protocol::log::Event;
use understudy_protocol::output::Output;
use understudy_protocol::program::{ProgramSpec, Transport};

use super::binding::get_loopback_ip;
use super::socket::{Domain, Kind, Peer, Socket};
use crate::context::Context;
use crate::guest::{Guest, ThreadId};
use crate::identity::INTERFACE_IPV4;
use crate::kernel::Kernel;
use crate::open_file::{FileId, Object};
use crate::readiness::READABLE;
use crate::timerfd::Timer;

/// [`Kernel::pop_woken_thread`] returns this when [`Kernel::run_agones_server`] has work.
pub const AGONES_THREAD_ID: ThreadId = ThreadId::MAX;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct AgonesThread {
    /// The identifier of each of its connections is that of the accepted socket.
    server: SdkServer,
    listeners: Vec<(FileId, Api)>,
    timer: FileId,
}

fn read_clocks(guest: &dyn Guest) -> Time {
    Time { monotonic: guest.get_time(), wall: guest.get_wall_time() }
}

impl Kernel {
    /// Starts the SDK server if `program` uses it. No socket may be bound yet.
    pub fn start_agones_server(&mut self, program: &ProgramSpec, now: Time) {
        let Some(spec) = &program.agones else { return };
        let mut listeners = Vec::new();
        for (api, port) in [(Api::Grpc, GRPC_PORT), (Api::Http, HTTP_PORT)] {
            for domain in [Domain::Ipv4, Domain::Ipv6] {
                let mut socket = Socket::new(domain, Kind::Stream, [0; 3]);
                socket.accept_queue = Some(Default::default());
                let id = self.create_anonymous_file(Object::Socket(Box::new(socket)), 0);
                let address = SocketAddr::new(get_loopback_ip(domain == Domain::Ipv6), port);
                self.bind_ip_socket(id, Transport::Tcp, address).expect("the port is free");
                self.add_kernel_waiter(AGONES_THREAD_ID, id);
                listeners.push((id, api));
            }
        }
        let timer = self.create_anonymous_file(Object::Timer(Timer::default()), 0);
        self.add_kernel_waiter(AGONES_THREAD_ID, timer);
        let stop_signal = program.image.as_ref().map_or(libc::SIGTERM as u8, |it| it.stop_signal);
        let server = SdkServer::new(spec, &program.ports, INTERFACE_IPV4, stop_signal, now);
        self.network.agones = Some(Box::new(AgonesThread { server, listeners, timer }));
    }

    pub(crate) fn apply_sdk_event(&mut self, guest: &dyn Guest, event: &Event<'_>) {
        let Some(thread) = &mut self.network.agones else { return };
        match event {
            Event::GameServerIdentity(identity) => return thread.server.set_identity(identity),
            Event::SdkUpdate(update) => thread.server.apply_update(read_clocks(guest), update),
            Event::SignalId(SignalId::STOP) => thread.server.record_stop(read_clocks(guest)),
            _ => return,
        }
        let timer = thread.timer;
        self.wake_waiters(timer, READABLE);
    }

    pub(crate) fn emit_sdk_report(&mut self, guest: &mut dyn Guest) {
        if let Some(report) = self.network.agones.as_mut().and_then(|it| it.server.take_report()) {
            guest.emit_output(&Output::SdkReport(&encode_value(&report)));
        }
    }

    /// Serves the connections and the timer of the SDK server, and returns what it does to the program.
    pub fn run_agones_server(&mut self, guest: &mut dyn Guest) -> Option<Termination> {
        self.end_wait(AGONES_THREAD_ID);
        let mut thread = self.network.agones.take()?;
        let mut context = Context::new(self, guest);
        // A ping that has arrived counts before the deadline does.
        context.serve_sdk_connections(&mut thread);
        let termination = thread.server.handle_timeout(read_clocks(context.guest));
        context.serve_sdk_connections(&mut thread);
        self.set_timer_expiry(thread.timer, thread.server.get_next_deadline());
        self.network.agones = Some(thread);
        termination
    }
}

impl Context<'_> {
    /// Repeats until no connection makes progress, since a call on one can add output to another.
    fn serve_sdk_connections(&mut self, AgonesThread { server, listeners, .. }: &mut AgonesThread) {
        let mut has_progress = true;
        while std::mem::take(&mut has_progress) {
            for &(listener, api) in listeners.iter() {
                while server.has_connection_capacity()
                    && let Some(queue) = &mut self.kernel.get_socket_mut(listener).accept_queue
                    && let Some(id) = queue.pop_front()
                {
                    self.kernel.add_kernel_waiter(AGONES_THREAD_ID, id);
                    server.open_connection(id, api);
                }
            }
            for id in server.list_connections() {
                has_progress |= self.read_sdk_input(server, id) | self.write_sdk_output(server, id);
                if server.is_finished(id) {
                    server.close_connection(id);
                    self.release_file(id);
                    has_progress = true;
                }
            }
        }
    }

    /// Returns whether the server has received a byte.
    fn read_sdk_input(&mut self, server: &mut SdkServer, id: FileId) -> bool {
        let socket = self.kernel.get_socket(id);
        let unread_length = socket.inbox.bytes.get_length();
        let length = unread_length.min(server.get_input_capacity(id));
        let is_end = socket.is_read_shut && length == unread_length;
        if length > 0 || is_end {
            let bytes = socket.inbox.bytes.read_prefix(self.guest, length);
            self.kernel.consume_stream(id, length);
            self.kernel.get_socket_mut(id).inbox.bytes.free_removed_chunks(self.guest);
            server.receive_bytes(read_clocks(self.guest), id, &bytes, is_end);
        }
        length > 0
    }

    /// Returns whether the server has sent a byte. Those for a closed socket are discarded.
    fn write_sdk_output(&mut self, server: &mut SdkServer, id: FileId) -> bool {
        let (socket, mut output) = (self.kernel.get_socket(id), server.get_output(id));
        if let Peer::Local(peer) = socket.peer {
            let unread_length = self.kernel.count_unsent_bytes(socket);
            let free_length = self.kernel.get_send_capacity(socket).saturating_sub(unread_length);
            output = &output[..output.len().min(free_length)];
            if output.is_empty() {
                return false;
            }
            let queue = &mut self.kernel.get_socket_mut(peer).inbox.bytes;
            match queue.push_with_overflow(self.guest, output) {
                Ok(()) => self.kernel.notify_watchers(peer, READABLE),
                Err(_) => [peer, id].into_iter().for_each(|it| self.kernel.reset_connection(it)),
            }
        }
        let length = output.len();
        if length > 0 {
            server.consume_output(read_clocks(self.guest), id, length);
        }
        length > 0
    }
}
