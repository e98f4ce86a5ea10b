//! Outbound UDP flows. As on a real network, a datagram that finds a full queue is dropped.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use understudy_protocol::gateway::{
    CONNECTION_WINDOW_BYTES, MAX_PAYLOAD_BYTES, MatchFrame, RequestId, Target, get_charged_length,
};
use understudy_protocol::program::Transport;
use understudy_protocol::time::GuestTime;

use super::session::RESERVE_WINDOW_BYTES;
use super::{Connection, Phase};
use crate::context::Context;
use crate::failure::*;
use crate::kernel::Kernel;
use crate::open_file::FileId;

/// The datagrams that a flow keeps while the match has no gateway.
const MAX_QUEUED_DATAGRAM_BYTES: usize = 64 << 10;

/// The closed flows whose datagrams wait for a gateway with a source port of their own.
const MAX_CLOSED_FLOW_COUNT: usize = 64;

/// Further closed flows with one target are merged, into up to this many more. Beyond those, they are dropped.
const MAX_MERGED_FLOW_COUNT: usize = 64;

/// A flow may be closed after this time without a datagram, like a mapping of Linux's NAT.
const FLOW_IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// For this long, a full socket still takes the datagrams of backends. Those of a freeze arrive at once,
/// before the program can read any.
const OVERFLOW_TIMEOUT: Duration = Duration::from_secs(1);

/// The charged length of these datagrams for one socket, and for all. Further ones are dropped. The former
/// holds a whole window of the session, whatever the size of the datagrams.
const MAX_SOCKET_OVERFLOW_BYTES: usize = 4 << 20;
const MAX_TOTAL_OVERFLOW_BYTES: usize = 16 << 20;

/// The datagrams that a socket has taken since its receive buffer became full.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct ReceiveOverflow {
    started_at: GuestTime,
    charged_bytes: usize,
}

impl Kernel {
    /// Returns whether socket `id` takes `payload` from a backend, and charges it if the buffer is full.
    fn reserve_receive_space(&mut self, id: FileId, now: GuestTime, payload: &[u8]) -> bool {
        if self.get_socket(id).has_datagram_capacity() {
            self.network.outbound.receive_overflows.remove(&id);
            return true;
        }
        if !self.has_third_outbound_version() {
            return false;
        }
        let mut overflows = std::mem::take(&mut self.network.outbound.receive_overflows);
        overflows.retain(|&other, _| !self.get_socket(other).has_datagram_capacity());
        let total_bytes: usize = overflows.values().map(|it| it.charged_bytes).sum();
        let overflow =
            overflows.entry(id).or_insert(ReceiveOverflow { started_at: now, charged_bytes: 0 });
        let has_space = now < overflow.started_at + OVERFLOW_TIMEOUT
            && overflow.charged_bytes < MAX_SOCKET_OVERFLOW_BYTES
            && total_bytes < MAX_TOTAL_OVERFLOW_BYTES;
        if has_space {
            overflow.charged_bytes += get_charged_length(Transport::Udp, payload);
        }
        self.network.outbound.receive_overflows = overflows;
        has_space
    }
}

impl Context<'_> {
    pub(super) fn receive_flow_datagram(&mut self, request: RequestId, payload: &[u8]) {
        let Some(flow) = self.kernel.network.outbound.connections.get_mut(&request) else { return };
        flow.last_datagram_at = Some(self.guest.get_time());
        let (id, source) = (flow.socket, flow.target.address);
        if self.kernel.reserve_receive_space(id, self.guest.get_time(), payload) {
            self.kernel.push_remote_datagram(id, source, payload);
        }
    }

    /// Closes the flow that has been idle longest, if any has for `FLOW_IDLE_TIMEOUT`. A socket would otherwise
    /// keep one for every address that a name has ever had. That to the peer of a connected socket stays.
    pub(super) fn close_idle_flow(&mut self) {
        let (now, kernel) = (self.guest.get_time(), &*self.kernel);
        let idle_flows = kernel.network.outbound.connections.iter().filter(|(_, flow)| {
            flow.last_datagram_at.is_some_and(|time| time + FLOW_IDLE_TIMEOUT <= now)
                && flow.queued_datagrams.is_empty()
                && kernel.get_socket(flow.socket).get_remote_ip_address()
                    != Some(flow.target.address)
        });
        if let Some((&request, _)) = idle_flows.min_by_key(|(_, flow)| flow.last_datagram_at)
            && self.kernel.remove_connection(request).is_some_and(|it| it.phase != Phase::Queued)
        {
            self.send_frame(&MatchFrame::Close(request));
        }
    }

    pub(in crate::net) fn send_outbound_datagram(
        &mut self,
        id: FileId,
        target: Target,
        payload: &[u8],
    ) -> SyscallResult<()> {
        check_condition(payload.len() <= MAX_PAYLOAD_BYTES, EMSGSIZE)?;
        let mut connections = self.kernel.network.outbound.connections.iter();
        let is_third_version = self.kernel.has_third_outbound_version();
        // The source port of a flow stays if its address passes to another name.
        let is_same_target =
            |other: Target| other == target || is_third_version && other.address == target.address;
        let request = match connections.find(|(_, it)| it.socket == id && is_same_target(it.target))
        {
            Some((&request, _)) => request,
            None => self.add_connection(id, target, None)?,
        };
        let has_gateway_capacity = self.kernel.has_gateway_capacity();
        let waits_for_window = is_third_version && self.kernel.network.outbound.gateway.is_some();
        let connection = (self.kernel.network.outbound.connections.get_mut(&request))
            .expect("the connection was found or added above");
        connection.last_datagram_at = Some(self.guest.get_time());
        let charged_bytes =
            connection.uncredited_send_bytes + get_charged_length(Transport::Udp, payload);
        if connection.phase == Phase::Queued || waits_for_window && !has_gateway_capacity {
            let max_bytes =
                if waits_for_window { CONNECTION_WINDOW_BYTES } else { MAX_QUEUED_DATAGRAM_BYTES };
            if charged_bytes <= max_bytes {
                connection.uncredited_send_bytes = charged_bytes;
                connection.queued_datagrams.push(ByteBuf::from(payload));
            }
        } else if has_gateway_capacity && charged_bytes <= CONNECTION_WINDOW_BYTES {
            connection.uncredited_send_bytes = charged_bytes;
            self.send_frame(&MatchFrame::Data(request, payload));
        }
        Ok(())
    }

    /// Ends the flows and the lookups of datagram socket `id`, which is being destroyed.
    pub(in crate::net) fn close_flows(&mut self, id: FileId) {
        let outbound = &mut self.kernel.network.outbound;
        outbound.resolver.detach_socket(id);
        outbound.receive_overflows.remove(&id);
        let connections = outbound.connections.iter().filter(|(_, it)| it.socket == id);
        for request in connections.map(|(&request, _)| request).collect::<Vec<_>>() {
            let connection = self.kernel.remove_connection(request).expect("it was just listed");
            // The close may be part of the exit, after which nothing is sent.
            let is_sendable = connection.phase != Phase::Queued
                && connection.queued_datagrams.is_empty()
                || self.kernel.has_third_outbound_version()
                    && self.kernel.is_session_backlog_below(RESERVE_WINDOW_BYTES);
            let closed_flows = &mut self.kernel.network.outbound.closed_flows;
            if is_sendable {
                self.send_closed_flow(request, connection);
            } else if closed_flows.len() < MAX_CLOSED_FLOW_COUNT {
                closed_flows.push_back((request, connection));
            } else if self.kernel.has_third_outbound_version() {
                self.merge_closed_flow(request, connection);
            } else if connection.phase != Phase::Queued {
                self.send_frame(&MatchFrame::Close(request));
            }
        }
    }

    /// Appends the datagrams of `flow` to the latest closed flow with its target. No socket awaits a reply to either.
    fn merge_closed_flow(&mut self, request: RequestId, mut flow: Connection) {
        let lengths = flow.queued_datagrams.iter().map(|it| get_charged_length(Transport::Udp, it));
        let charged_bytes: usize = lengths.sum();
        let closed_flows = &mut self.kernel.network.outbound.closed_flows;
        if let Some((_, latest)) = closed_flows.iter_mut().rfind(|(_, it)| it.target == flow.target)
            && latest.uncredited_send_bytes + charged_bytes <= MAX_QUEUED_DATAGRAM_BYTES
        {
            latest.uncredited_send_bytes += charged_bytes;
            latest.queued_datagrams.append(&mut flow.queued_datagrams);
        } else if closed_flows.len() < MAX_CLOSED_FLOW_COUNT + MAX_MERGED_FLOW_COUNT {
            return closed_flows.push_back((request, flow));
        }
        if flow.phase != Phase::Queued {
            self.send_frame(&MatchFrame::Close(request));
        }
    }

    fn send_closed_flow(&mut self, request: RequestId, mut flow: Connection) {
        self.send_queued_frames(request, flow.take_queued_frames());
        self.send_frame(&MatchFrame::Close(request));
    }

    /// Sends the datagrams of sockets that were closed while no gateway could take them.
    pub(super) fn send_closed_flows(&mut self) {
        while self.kernel.has_gateway_capacity()
            && let Some((request, flow)) = self.kernel.network.outbound.closed_flows.pop_front()
        {
            self.send_closed_flow(request, flow);
        }
    }
}
