//! The local client of a session.

use std::net::IpAddr;

use understudy_protocol::relay::RoutingToken;
use understudy_protocol::time::HostTime;

use crate::amplification::SendCredit;
use crate::catch_up::CatchUpPacer;
use crate::input_queue::InputQueue;
use crate::tcp::TcpPeer;

/// The state of a local UDP client.
pub(crate) struct UdpPeer {
    /// The time of the latest datagram, or at which the primary was last silent.
    pub(crate) last_input_at: HostTime,
    /// The address of this host to which the client sent its latest datagram.
    pub(crate) local_ip: Option<IpAddr>,
    /// The prefix of its datagrams, if it uses the shared port.
    pub(crate) routing_token: Option<RoutingToken>,
    pub(crate) input_queue: InputQueue,
    pub(crate) send_credit: SendCredit,
    pub(crate) pacer: CatchUpPacer,
    /// When the entry of an ended session is removed.
    pub(crate) removal_deadline: Option<HostTime>,
}

impl UdpPeer {
    pub(crate) fn new(now: HostTime) -> Self {
        Self {
            last_input_at: now,
            local_ip: None,
            routing_token: None,
            input_queue: InputQueue::default(),
            send_credit: SendCredit::default(),
            pacer: CatchUpPacer::new(now),
            removal_deadline: None,
        }
    }
}

/// The local side of a session.
pub(crate) enum Peer {
    Udp(UdpPeer),
    Tcp(TcpPeer),
    /// The local TCP connection has failed, and the player is leaving.
    Detached,
}

impl Peer {
    pub(crate) fn get_routing_token(&self) -> Option<RoutingToken> {
        match self {
            Self::Udp(peer) => peer.routing_token,
            _ => None,
        }
    }
}
