//! Priority marks on the sockets between agents.

use std::io;

use socket2::SockRef;

/// The kinds of traffic between agents, most urgent first.
#[derive(Debug, Clone, Copy)]
pub(crate) enum TrafficClass {
    Heartbeat,
    Log,
    Seeding,
    Staging,
}

impl TrafficClass {
    /// Sets the DSCP of the bound `socket` for switches, and its `SO_PRIORITY` for the local queue.
    pub(crate) fn mark_socket(self, socket: SockRef<'_>) -> io::Result<()> {
        // The DSCP values are EF, AF41, best effort and CS1. The priorities select the bands of
        // the default priority map; 6 is the highest that needs no capability.
        let (dscp, priority) = match self {
            Self::Heartbeat => (46, 6),
            Self::Log => (34, 6),
            Self::Seeding => (0, 0),
            Self::Staging => (8, 2),
        };
        if socket.local_addr()?.is_ipv6() {
            socket.set_tclass_v6(dscp << 2)?;
        }
        // `IP_TOS` also governs IPv4 traffic of an IPv6 socket. It overwrites the priority.
        socket.set_tos_v4(dscp << 2)?;
        socket.set_priority(priority)
    }
}
