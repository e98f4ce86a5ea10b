//! The accepting side of links.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};
use understudy_protocol::ids::AgentId;

use super::{Link, TlsIdentity, handshake};

/// The number of concurrent handshakes: one per replica of a full host, with a margin. On overflow
/// the oldest is aborted, so silent connections cannot exclude a peer.
const MAX_HANDSHAKE_COUNT: usize = 512;

/// The delay after a failed `accept`, which would otherwise spin while descriptors are exhausted.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);

/// Accepts links. Each handshake runs in its own task.
#[derive(Debug)]
pub struct LinkListener {
    listener: TcpListener,
    tls: TlsIdentity,
    local_agent: AgentId,
    handshakes: JoinSet<Option<Link>>,
    handshakes_by_age: VecDeque<AbortHandle>,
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
            listener: TcpListener::from_std(listener)?,
            tls: tls.clone(),
            local_agent,
            handshakes: JoinSet::new(),
            handshakes_by_age: VecDeque::new(),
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
                result = self.listener.accept() => match result {
                    Ok((socket, source)) => self.start_handshake(socket, source),
                    Err(error) => {
                        tracing::warn!(%error, "accepting a link failed");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    }
                },
            }
        }
    }

    fn start_handshake(&mut self, socket: TcpStream, source: SocketAddr) {
        self.handshakes_by_age.retain(|handshake| !handshake.is_finished());
        if self.handshakes_by_age.len() == MAX_HANDSHAKE_COUNT
            && let Some(oldest) = self.handshakes_by_age.pop_front()
        {
            oldest.abort();
        }
        let (tls, local_agent) = (self.tls.clone(), self.local_agent);
        self.handshakes_by_age.push_back(self.handshakes.spawn(async move {
            handshake::accept_link(&tls, local_agent, socket)
                .await
                .inspect_err(|error| tracing::debug!(%source, %error, "link handshake failed"))
                .ok()
        }));
    }
}
