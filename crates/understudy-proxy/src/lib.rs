//! Connects unmodified UDP and TCP clients to matches. Each source socket becomes one session.
//!
//! The proxy belongs on the player's side: its own traffic with local clients is not protected.

mod admission;
mod catch_up;
mod input_queue;
mod input_schedule;
mod listener;
mod session;
mod table;
mod tcp;
mod timers;
mod tokens;
mod worker;

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use understudy_client::Port;

use crate::listener::Listener;
pub use crate::tokens::SharedToken;
use crate::worker::Worker;

/// One local address and the port of a match that its clients join.
#[derive(Debug, Clone)]
pub struct Forwarding {
    /// The address to listen on, with the transport of `port`. Port 0 selects a free port.
    pub listen_address: SocketAddr,
    /// The port of the match.
    pub port: Port,
    /// The tokens. Their session limits bound the number of local clients.
    pub token: SharedToken,
}

/// The settings of a proxy.
#[derive(Debug, Clone, Copy)]
pub struct ProxyOptions {
    /// The largest number of threads. Each forwarding is served by one of them.
    pub max_thread_count: NonZeroUsize,
    /// A UDP player leaves its match after this time without a datagram in either direction.
    pub udp_idle_timeout: Duration,
}

/// The reason why a proxy cannot start.
#[derive(Debug, thiserror::Error)]
pub enum ProxyError {
    /// A listen address cannot be bound.
    #[error("cannot listen on {address} for port {port} of the match")]
    Listen {
        /// The local address.
        address: SocketAddr,
        /// The port of the match.
        port: Port,
        /// The error of the socket.
        source: io::Error,
    },
    /// A thread, its socket or its event queue cannot be created.
    #[error("cannot start a thread of the proxy")]
    Worker(#[from] io::Error),
}

/// A running proxy. Dropping it makes all its players leave, and waits up to 5 s for that.
#[derive(Debug)]
pub struct Proxy {
    local_addresses: Vec<SocketAddr>,
    workers: Vec<(mio::Waker, JoinHandle<()>)>,
}

impl Proxy {
    /// Binds every address of `forwardings`, and starts the threads. The agents of all tokens must
    /// have addresses of one family.
    pub fn start_workers(
        forwardings: Vec<Forwarding>,
        options: &ProxyOptions,
    ) -> Result<Self, ProxyError> {
        let thread_count = options.max_thread_count.get().min(forwardings.len());
        let mut groups: Vec<Vec<Listener>> = (0..thread_count).map(|_| Vec::new()).collect();
        let mut proxy = Self { local_addresses: Vec::new(), workers: Vec::new() };
        for (index, forwarding) in forwardings.into_iter().enumerate() {
            let (address, port) = (forwarding.listen_address, forwarding.port);
            let (listener, local_address) = Listener::bind_socket(forwarding)
                .map_err(|source| ProxyError::Listen { address, port, source })?;
            proxy.local_addresses.push(local_address);
            groups[index % thread_count].push(listener);
        }
        for (index, listeners) in groups.into_iter().enumerate() {
            let udp_idle_timeout = options.udp_idle_timeout;
            let (worker, waker) = Worker::new(listeners, udp_idle_timeout)?;
            let builder = thread::Builder::new().name(format!("proxy-{index}"));
            proxy.workers.push((waker, builder.spawn(move || worker.run_event_loop())?));
        }
        Ok(proxy)
    }

    /// Returns the bound address of each forwarding, in their order.
    pub fn get_local_addresses(&self) -> &[SocketAddr] {
        &self.local_addresses
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.workers.retain(|(waker, _)| waker.wake().is_ok());
        for (_waker, thread) in self.workers.drain(..) {
            // The panic of a worker has already been reported.
            let _ = thread.join();
        }
    }
}
