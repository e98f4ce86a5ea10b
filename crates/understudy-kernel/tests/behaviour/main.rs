//! Behaviour that has no counterpart on Linux or that depends on time: players, blocking, the host
//! overlay and the size of the state.

#[path = "../support/mod.rs"]
#[macro_use]
mod support;
mod arbitrary;
mod batches;
mod blocking;
mod closed_descriptors;
mod files;
mod input_backlog;
mod input_memory;
mod outbound;
mod owners;
mod player_datagrams;
mod players;
mod refused_updates;
mod resources;
mod routing;

use std::net::SocketAddr;

use support::machine::Machine;
use support::system::System;
use understudy_protocol::codec::SequenceDecoder;
use understudy_protocol::ids::PlayerIndex;
use understudy_protocol::log::{Event, MachineVersion};
use understudy_protocol::output::Output;
use understudy_protocol::program::{Port, ProgramSpec, Transport};

const UDP_PORT: Port = Port { transport: Transport::Udp, number: 7777 };
const TCP_PORT: Port = Port { transport: Transport::Tcp, number: 7777 };
const PLAYER: PlayerIndex = PlayerIndex(0);

fn negate_errno(errno: i32) -> i64 {
    -i64::from(errno)
}

fn create_machine() -> Machine {
    Machine::new(&create_program())
}

/// Returns the machine on which a recording of release 0.1.0 runs.
fn create_first_machine() -> Machine {
    Machine::with_version(&create_program(), MachineVersion::First)
}

fn create_program() -> ProgramSpec {
    ProgramSpec {
        ports: vec![UDP_PORT, TCP_PORT],
        read_paths: vec!["/game".into()],
        ..ProgramSpec::new("/game/server", Vec::new())
    }
}

impl Machine {
    /// Returns a socket that receives on `port` of `ip`. `flags` are added to its type.
    fn open_server(&mut self, ip: &str, port: Port, flags: i32) -> i64 {
        let socket = self.bind_socket(ip, port, flags);
        self.assert_outputs(&[Output::Listening(port)]);
        socket
    }

    /// Does the same without checking the outputs.
    fn bind_socket(&mut self, ip: &str, port: Port, flags: i32) -> i64 {
        let address = SocketAddr::new(ip.parse().unwrap(), port.number);
        let family = if address.is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
        let kind =
            if port.transport == Transport::Tcp { libc::SOCK_STREAM } else { libc::SOCK_DGRAM };
        let socket = run_syscall!(self, SYS_socket, family, kind | flags, 0);
        assert_eq!(self.apply_address(libc::SYS_bind, socket, address), 0);
        if port.transport == Transport::Tcp {
            assert_eq!(run_syscall!(self, SYS_listen, socket, 1), 0);
        }
        socket
    }

    fn join_player(&mut self, player: PlayerIndex, port: Port) {
        self.apply_event(Event::Join { player, port, identity: &[] });
    }

    /// Returns the accepted connection of [`PLAYER`]. `flags` are those of `accept4`.
    fn accept_player(&mut self, flags: i32) -> i64 {
        let listener = self.open_server("0.0.0.0", TCP_PORT, 0);
        self.join_player(PLAYER, TCP_PORT);
        let output_length = self.guest.encoded_outputs.len();
        let connection = run_syscall!(self, SYS_accept4, listener, 0, 0, flags);
        // Discards `Output::Accepted`, which has its own test.
        self.guest.encoded_outputs.truncate(output_length);
        connection
    }

    fn send_input(&mut self, player: PlayerIndex, payload: &[u8]) {
        self.apply_event(Event::Input { player, payload });
    }

    /// Ends the step, and checks and discards its outputs.
    #[track_caller]
    fn assert_outputs(&mut self, expected: &[Output<'_>]) {
        self.kernel.finish_step(&mut self.guest);
        let encoded = std::mem::take(&mut self.guest.encoded_outputs);
        let outputs: Vec<Output<'_>> = SequenceDecoder::new(&encoded).map(Result::unwrap).collect();
        assert_eq!(outputs, expected);
    }
}
