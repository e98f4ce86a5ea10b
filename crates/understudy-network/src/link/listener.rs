//! The accepting side of links.

use std::io;
use std::net::SocketAddr;

use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use understudy_protocol::ids::AgentId;

use super::{Link, TlsIdentity, handshake};
use crate::accept::{EvictableSlot, EvictingListener};

/// The number of concurrent handshakes: one per replica of a full host, with a margin. On overflow
/// the oldest is aborted, so silent connections cannot exclude a peer.
const MAX_HANDSHAKE_COUNT: usize = 512;

/// Accepts links. Each handshake runs in its own task.
#[derive(Debug)]
pub struct LinkListener {
    listener: EvictingListener,
    tls: TlsIdentity,
    local_agent: AgentId,
    handshakes: JoinSet<Option<Link>>,
}

impl LinkListener {
    /// Takes over the bound `listener`. It must be called within a tokio runtime.
    pub fn new(
        listener: std::net::TcpListener,
        tls: &TlsIdentity,
        local_agent: AgentId,
    ) -> io::Result<Self> {
        listener.set_nonblocking(true)?;
        Ok(Self {
            listener: EvictingListener::new(TcpListener::from_std(listener)?, MAX_HANDSHAKE_COUNT),
            tls: tls.clone(),
            local_agent,
            handshakes: JoinSet::new(),
        })
    }

    /// Returns the next authenticated link. Failed handshakes are logged and skipped. A cancelled
    /// call loses no link.
    pub async fn accept_link(&mut self) -> Link {
        loop {
            tokio::select! {
                biased;
                Some(result) = self.handshakes.join_next() => {
                    if let Ok(Some(link)) = result {
                        return link;
                    }
                }
                (socket, source, slot) = self.listener.accept_connection() => {
                    self.start_handshake(socket, source, slot);
                }
            }
        }
    }

    fn start_handshake(&mut self, socket: TcpStream, source: SocketAddr, slot: EvictableSlot) {
        let (tls, local_agent) = (self.tls.clone(), self.local_agent);
        self.handshakes.spawn(async move {
            let result = tokio::select! {
                result = handshake::accept_link(&tls, local_agent, socket) => result,
                () = slot.wait_for_eviction() => return None,
            };
            result
                .inspect_err(|error| tracing::debug!(%source, %error, "link handshake failed"))
                .ok()
        });
    }
}
