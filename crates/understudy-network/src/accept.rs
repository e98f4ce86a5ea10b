//! Accepts TCP connections from an untrusted network.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;

/// The delay after a failed `accept`, which would otherwise spin while descriptors are exhausted.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);

/// Bounds the connections that have not authenticated. On overflow it evicts the oldest, so silent
/// connections neither exhaust the process nor exclude a client.
#[derive(Debug)]
pub struct EvictingListener {
    listener: TcpListener,
    capacity: usize,
    /// Oldest first. Dropping a sender evicts its connection.
    slots: VecDeque<oneshot::Sender<()>>,
}

/// Counts one connection against the capacity of its listener, until it is dropped.
#[derive(Debug)]
pub struct EvictableSlot(oneshot::Receiver<()>);

impl EvictableSlot {
    /// Returns when the connection must be closed.
    pub async fn wait_for_eviction(self) {
        let _ = self.0.await;
    }
}

impl EvictingListener {
    /// Keeps up to `capacity` slots for the connections of `listener`.
    pub fn new(listener: TcpListener, capacity: usize) -> Self {
        Self { listener, capacity, slots: VecDeque::new() }
    }

    /// Returns the next connection and its source. A cancelled call loses no connection.
    pub async fn accept_connection(&mut self) -> (TcpStream, SocketAddr, EvictableSlot) {
        let (stream, source) = loop {
            match self.listener.accept().await {
                Ok(connection) => break connection,
                Err(error) => {
                    let address = self.listener.local_addr().ok();
                    tracing::warn!(?address, %error, "accepting a connection failed");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        };
        self.slots.retain(|slot| !slot.is_closed());
        if self.slots.len() == self.capacity {
            self.slots.pop_front();
        }
        let (sender, receiver) = oneshot::channel();
        self.slots.push_back(sender);
        (stream, source, EvictableSlot(receiver))
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    #[tokio::test]
    async fn evicts_the_oldest_connection_that_still_has_its_slot() {
        let socket = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = socket.local_addr().unwrap();
        let mut listener = EvictingListener::new(socket, 2);
        let mut open_slot = async || {
            let _client = TcpStream::connect(address).await.unwrap();
            listener.accept_connection().await.2
        };
        let mut oldest = open_slot().await;
        drop(open_slot().await);
        let mut newer = open_slot().await;
        assert_eq!(oldest.0.try_recv(), Err(TryRecvError::Empty));
        let _newest = open_slot().await;
        assert_eq!(oldest.0.try_recv(), Err(TryRecvError::Closed));
        assert_eq!(newer.0.try_recv(), Err(TryRecvError::Empty));
    }
}
