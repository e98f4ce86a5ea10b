//! Outbound connections. They share one session with a gateway, which holds the real sockets.
//!
//! The frames of that session are ordinary updates and inputs, so this state, like that of players, is a
//! function of the log. While the match has no gateway, requests wait here.

mod datagram;
mod dns;
mod resolver;
mod session;
mod stream;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use understudy_protocol::destination::{Destination, DestinationHost, FailureCause};
use understudy_protocol::gateway::{MAX_CONNECTION_COUNT, RequestId, Target};
use understudy_protocol::ids::PlayerIndex;
use understudy_protocol::log::MachineVersion;
use understudy_protocol::output::Output;
use understudy_protocol::program::{Port, Transport};
use understudy_protocol::time::GuestTime;

use self::datagram::ReceiveOverflow;
use self::resolver::Resolver;
use super::binding::get_loopback_ip;
use crate::context::Context;
use crate::failure::*;
use crate::kernel::Kernel;
use crate::open_file::FileId;

/// The number of distinct failures that are reported. Further ones are not.
const MAX_REPORT_COUNT: usize = 64;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Phase {
    /// No present gateway knows the connection.
    Queued,
    /// The gateway has not answered the request for a TCP connection.
    Requested,
    Established,
}

/// A TCP connection, or the flow of datagrams between one socket and one address.
#[derive(Debug, Serialize, Deserialize)]
struct Connection {
    socket: FileId,
    target: Target,
    phase: Phase,
    /// When a TCP connection attempt times out. It is the key of an entry in `Kernel::timers`.
    deadline: Option<GuestTime>,
    /// The sent bytes that the gateway has not credited.
    uncredited_send_bytes: usize,
    /// All bytes that the program has written to a stream.
    written_bytes: u64,
    /// The prefix of them that the backend has acknowledged, while it is shorter than the credited one.
    acknowledged_offset: Option<u64>,
    /// The time of the latest datagram of a flow, in either direction.
    last_datagram_at: Option<GuestTime>,
    /// The value of `Outbound::sent_stream_bytes` after the latest write of a stream.
    last_write_offset: u64,
    /// The same after its latest write that the reserve for short messages could not take.
    last_turn_offset: u64,
    /// The bytes that the program has read, and for which the gateway has no credit.
    uncredited_read_bytes: usize,
    /// The datagrams that wait for a gateway or for its window. They count as `uncredited_send_bytes`.
    queued_datagrams: Vec<ByteBuf>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Outbound {
    destinations: Vec<Destination>,
    /// The session of the gateway.
    gateway: Option<PlayerIndex>,
    last_request_id: RequestId,
    sent_stream_bytes: u64,
    /// At most `MAX_CONNECTION_COUNT`; the program gets an error for a further one.
    connections: BTreeMap<RequestId, Connection>,
    /// The attempts that have timed out in this step.
    expired_connections: Vec<(RequestId, Connection)>,
    /// The flows that were closed with queued datagrams, at most `MAX_CLOSED_FLOW_COUNT`.
    closed_flows: VecDeque<(RequestId, Connection)>,
    /// The connections for which the end of this step sends a credit.
    creditable_connections: Vec<RequestId>,
    /// The datagram sockets that have received beyond their buffers. A close removes its entry.
    receive_overflows: BTreeMap<FileId, ReceiveOverflow>,
    resolver: Resolver,
    reported_failures: BTreeSet<(String, FailureCause)>,
}

impl Outbound {
    fn get_destinations(&self) -> &[Destination] {
        &self.destinations
    }

    /// Returns whether `number` is the port of a destination.
    pub fn has_destination_port(&self, number: u16) -> bool {
        self.get_destinations().iter().any(|destination| destination.port == number)
    }
}

impl Kernel {
    /// Returns whether connections follow the rules of [`MachineVersion::Third`].
    fn has_third_outbound_version(&self) -> bool {
        self.machine_version >= MachineVersion::Third
    }

    /// Returns the destination that has `address`. An address can pass from one name to another, so it is
    /// the one that is an IP address, or else the name with the latest answer.
    fn find_destination(&self, address: SocketAddr) -> Option<u8> {
        let outbound = &self.network.outbound;
        let mut candidates =
            (0..=u8::MAX).zip(outbound.get_destinations()).filter_map(|(index, it)| {
                let rank = match &it.host {
                    _ if it.port != address.port() => None,
                    DestinationHost::Ip(ip) => (*ip == address.ip()).then_some(u64::MAX),
                    DestinationHost::Name(name) => {
                        outbound.resolver.find_answer(name, address.ip())
                    }
                };
                Some((index, rank?))
            });
        let candidate = match self.has_third_outbound_version() {
            true => candidates.min_by_key(|&(_, rank)| Reverse(rank)),
            false => candidates.next(),
        };
        candidate.map(|(index, _)| index)
    }

    pub(crate) fn allow_destinations(&mut self, destinations: &[Destination]) {
        self.network.outbound.destinations = destinations.to_vec();
    }

    /// Returns whether the log is a recording of release 0.1.0. Its replay must
    /// reproduce the outputs and the player addresses of that release.
    pub(super) fn is_first_release_log(&self) -> bool {
        self.machine_version == MachineVersion::First
    }

    /// Returns whether the match may connect to any destination.
    pub(crate) fn has_destinations(&self) -> bool {
        !self.network.outbound.get_destinations().is_empty()
    }

    /// Returns the target of traffic to `address`, if it leaves the match. A socket of the match itself
    /// comes before a destination with the same address.
    pub(super) fn find_target(&self, transport: Transport, address: SocketAddr) -> Option<Target> {
        let destination_index = self.find_destination(address)?;
        let mut sockets = self.get_bound_sockets(Port { transport, number: address.port() }).iter();
        let is_local = self.is_local_destination(transport, address)
            && sockets.any(|&id| self.get_socket(id).is_receiving());
        (!is_local).then_some(Target { transport, destination_index, address })
    }

    fn remove_connection(&mut self, request: RequestId) -> Option<Connection> {
        let connection = self.network.outbound.connections.remove(&request)?;
        if let Some(deadline) = connection.deadline {
            self.timers.remove(&(deadline, connection.socket));
        }
        Some(connection)
    }
}

impl Context<'_> {
    /// Returns the identifier of a new connection or lookup. The first one announces that the match
    /// needs a gateway.
    fn allocate_request_id(&mut self) -> RequestId {
        let last_request_id = &mut self.kernel.network.outbound.last_request_id;
        last_request_id.0 += 1;
        if last_request_id.0 == 1 {
            self.guest.emit_output(&Output::GatewayNeeded);
        }
        *last_request_id
    }

    /// Adds a connection of `socket`, and requests it if the gateway can take a frame.
    fn add_connection(
        &mut self,
        socket: FileId,
        target: Target,
        deadline: Option<GuestTime>,
    ) -> SyscallResult<RequestId> {
        let is_full =
            |kernel: &Kernel| kernel.network.outbound.connections.len() >= MAX_CONNECTION_COUNT;
        if is_full(self.kernel) && self.kernel.has_third_outbound_version() {
            self.close_idle_flow();
        }
        if is_full(self.kernel) {
            self.report_target_failure(target, FailureCause::ConnectionLimit);
            return Err(Failure::Errno(get_errno(FailureCause::ConnectionLimit)));
        }
        let request = self.allocate_request_id();
        let connection = Connection {
            socket,
            target,
            phase: Phase::Queued,
            deadline,
            uncredited_send_bytes: 0,
            written_bytes: 0,
            acknowledged_offset: None,
            last_datagram_at: None,
            last_write_offset: 0,
            last_turn_offset: 0,
            uncredited_read_bytes: 0,
            queued_datagrams: Vec::new(),
        };
        self.kernel.network.outbound.connections.insert(request, connection);
        self.kernel.timers.extend(deadline.map(|deadline| (deadline, socket)));
        self.request_connection(request);
        Ok(request)
    }

    fn report_failure(&mut self, destination: String, cause: FailureCause) {
        let is_reported = !self.kernel.is_first_release_log();
        let outbound = &mut self.kernel.network.outbound;
        let report = (destination, cause);
        if is_reported
            && outbound.reported_failures.len() < MAX_REPORT_COUNT
            && !outbound.reported_failures.contains(&report)
        {
            self.guest.emit_output(&Output::ConnectionFailed { destination: &report.0, cause });
            outbound.reported_failures.insert(report);
        }
    }

    fn report_target_failure(&mut self, target: Target, cause: FailureCause) {
        let destinations = self.kernel.network.outbound.get_destinations();
        let destination = &destinations[usize::from(target.destination_index)];
        self.report_failure(format!("{}/{destination}", target.transport), cause);
    }

    /// Reports that neither a socket of the match nor a destination has `address`. A program that tries
    /// both addresses of `localhost` is not reported if one of them is a destination.
    pub(super) fn report_unknown_address(&mut self, transport: Transport, address: SocketAddr) {
        let other_loopback = SocketAddr::new(get_loopback_ip(!address.is_ipv6()), address.port());
        if !address.ip().is_loopback() || self.kernel.find_destination(other_loopback).is_none() {
            self.report_failure(format!("{transport}/{address}"), FailureCause::NotAllowed);
        }
    }

    /// Fails traffic to an `address` outside the match that no destination covers.
    pub(super) fn reject_address<T>(
        &mut self,
        transport: Transport,
        address: SocketAddr,
    ) -> SyscallResult<T> {
        if !self.kernel.is_first_release_log() {
            self.report_unknown_address(transport, address);
            return Err(ENETUNREACH);
        }
        let feature = match transport {
            Transport::Tcp => "outbound TCP connection",
            Transport::Udp => "outbound UDP datagram",
        };
        self.reject_feature(feature, ENETUNREACH)
    }
}

/// Returns the errno that Linux gives for the nearest equivalent of `cause`.
fn get_errno(cause: FailureCause) -> i32 {
    match cause {
        // The frame is input from outside, and only these values are errors in a syscall result.
        FailureCause::Errno(errno) => errno.clamp(1, 4095),
        FailureCause::NotAllowed => libc::ENETUNREACH,
        FailureCause::UnknownName | FailureCause::ResolverFailed => libc::EHOSTUNREACH,
        FailureCause::GatewayLost | FailureCause::BufferLimit => libc::ECONNRESET,
        FailureCause::NoGateway => libc::ETIMEDOUT,
        FailureCause::ConnectionLimit => libc::EADDRNOTAVAIL,
    }
}
