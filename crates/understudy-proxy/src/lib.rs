//! Connects unmodified UDP and TCP clients to matches. Each source socket becomes one session.
//!
//! Its own traffic with clients is not protected. A UDP client can continue through another proxy of its
//! [`RelayGroup`], and [`relay`] has what such a hosted proxy needs besides.

mod admission;
mod amplification;
mod catch_up;
mod identity;
mod input_queue;
mod input_schedule;
mod listener;
mod metrics;
mod peer;
mod poll_schedule;
pub mod relay;
mod session;
mod table;
mod tcp;
mod timers;
mod tokens;
mod worker;

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use understudy_client::{Port, get_wildcard_address};
use understudy_network::udp::{bind_steered_sockets, get_shard_index};
use understudy_protocol::relay::RelayKey;

use crate::amplification::AmplificationLimiter;
pub use crate::identity::RelayGroup;
use crate::listener::{Listener, ListenerId};
use crate::metrics::Metrics;
use crate::relay::AgentSet;
pub use crate::tokens::SharedToken;
use crate::worker::{Command, CommandSender, Worker};

/// The bytes a second that a relay sends to one address beyond three times what it has received. They suffice for
/// 64 players of the profile `full` behind one NAT.
pub const DEFAULT_AMPLIFICATION_ALLOWANCE: u64 = 512 << 10;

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
#[derive(Debug, Clone)]
pub struct ProxyOptions {
    /// The largest number of threads. Each forwarding is served by one of them.
    pub max_thread_count: NonZeroUsize,
    /// A UDP player leaves its match after this time without a datagram in either direction.
    pub udp_idle_timeout: Duration,
    /// The proxies that can continue the UDP clients of this one.
    pub relay_group: RelayGroup,
    /// If present, a UDP client without a routing token gets three times the bytes that it sends, and its address
    /// this many further bytes a second.
    pub amplification_allowance: Option<u64>,
    /// Present if forwardings are added later: a wildcard address of the family that the agents use.
    pub agent_wildcard_address: Option<SocketAddr>,
    /// The UDP address for clients with routing tokens, and the key of those.
    pub shared_port: Option<(SocketAddr, RelayKey)>,
}

/// The reason why a proxy cannot start, or cannot add a forwarding.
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
    /// The address for routing tokens cannot be bound.
    #[error("cannot listen on {0} for routing tokens")]
    SharedPort(SocketAddr, #[source] io::Error),
    /// A forwarding needs [`ProxyOptions::shared_port`].
    #[error("the route uses routing tokens, and this relay has no shared port")]
    NoSharedPort,
    /// A thread, its socket or its event queue cannot be created.
    #[error("cannot start a thread of the proxy")]
    Worker(#[from] io::Error),
}

/// A forwarding that was added to a running proxy. Dropping it closes its socket after its last session.
#[derive(Debug)]
pub(crate) struct ForwardingGuard {
    commands: CommandSender,
    listener_id: ListenerId,
}

impl Drop for ForwardingGuard {
    fn drop(&mut self) {
        self.commands.send_command(Command::RetireListener(self.listener_id));
    }
}

/// A running proxy. Dropping it makes all its players leave, and waits up to 5 s for that.
#[derive(Debug)]
pub struct Proxy {
    local_addresses: Vec<SocketAddr>,
    workers: Vec<(CommandSender, JoinHandle<()>)>,
    /// One for each worker, or none.
    shared_sockets: Vec<UdpSocket>,
    relay_group: RelayGroup,
    limiter: Option<Arc<AmplificationLimiter>>,
    agents: AgentSet,
    metrics: Metrics,
}

impl Proxy {
    /// Binds every address of `forwardings`, and starts the threads. The agents of all tokens must
    /// have addresses of one family.
    pub fn start_workers(
        forwardings: Vec<Forwarding>,
        options: &ProxyOptions,
    ) -> Result<Self, ProxyError> {
        let mut proxy = Self {
            local_addresses: Vec::new(),
            workers: Vec::new(),
            shared_sockets: Vec::new(),
            relay_group: options.relay_group.clone(),
            limiter: options.amplification_allowance.map(AmplificationLimiter::new).map(Arc::new),
            agents: AgentSet::default(),
            metrics: Metrics::default(),
        };
        let max_thread_count = options.max_thread_count.get();
        let (wildcard_address, thread_count) =
            match (options.agent_wildcard_address, forwardings.first()) {
                (Some(address), _) => (address, max_thread_count),
                (None, Some(first)) => (
                    get_wildcard_address(&first.token.get_token()),
                    max_thread_count.min(forwardings.len()),
                ),
                (None, None) => return Ok(proxy),
            };
        // The sockets of the workers take ephemeral ports, which a forwarding may name.
        let listeners = (forwardings.into_iter().map(|forwarding| proxy.bind_listener(forwarding)))
            .collect::<Result<Vec<_>, _>>()?;
        let create_worker = |_| {
            Worker::create_worker(wildcard_address, options.udp_idle_timeout, proxy.metrics.clone())
        };
        let mut workers = (0..thread_count).map(create_worker).collect::<io::Result<Vec<_>>>()?;
        if let Some((address, key)) = &options.shared_port {
            // A routing token has the match id where a player packet has it.
            proxy.shared_sockets = bind_steered_sockets(*address, thread_count)
                .map_err(|error| ProxyError::SharedPort(*address, error))?;
            for ((worker, _), socket) in workers.iter_mut().zip(&proxy.shared_sockets) {
                worker.set_shared_port(socket.try_clone()?, key.clone())?;
            }
        }
        for (index, (listener, local_address)) in listeners.into_iter().enumerate() {
            proxy.local_addresses.push(local_address);
            workers[index % thread_count].0.add_listener(listener)?;
        }
        for (index, (worker, commands)) in workers.into_iter().enumerate() {
            let builder = thread::Builder::new().name(format!("proxy-{index}"));
            proxy.workers.push((commands, builder.spawn(move || worker.run_event_loop())?));
        }
        Ok(proxy)
    }

    fn bind_listener(&self, forwarding: Forwarding) -> Result<(Listener, SocketAddr), ProxyError> {
        let (address, port) = (forwarding.listen_address, forwarding.port);
        let (mut listener, local_address) = Listener::bind_socket(forwarding)
            .map_err(|source| ProxyError::Listen { address, port, source })?;
        if let Some(udp_listener) = listener.get_udp_listener() {
            udp_listener.limiter = self.limiter.clone();
        }
        Ok((listener.join_group(&self.relay_group), local_address))
    }

    /// Serves `port` of the match of `token` at `listen_address`, or else at the shared port.
    pub(crate) fn add_forwarding(
        &self,
        token: &SharedToken,
        port: Port,
        listen_address: Option<SocketAddr>,
    ) -> Result<ForwardingGuard, ProxyError> {
        let index = get_shard_index(token.get_token().match_id, self.workers.len());
        let create_forwarding =
            |listen_address| Forwarding { listen_address, port, token: token.clone() };
        let listener = match listen_address {
            Some(address) => self.bind_listener(create_forwarding(address))?.0,
            None => {
                let socket = self.shared_sockets.get(index).ok_or(ProxyError::NoSharedPort)?;
                let address = socket.local_addr()?;
                let listener = Listener::share_socket(create_forwarding(address), socket)
                    .map_err(|error| ProxyError::SharedPort(address, error))?;
                listener.join_group(&self.relay_group)
            }
        };
        let guard =
            ForwardingGuard { commands: self.workers[index].0.clone(), listener_id: listener.id };
        guard.commands.send_command(Command::AddListener(Box::new(listener)));
        Ok(guard)
    }

    /// Returns the bound address of each initial forwarding, in their order.
    pub fn get_local_addresses(&self) -> &[SocketAddr] {
        &self.local_addresses
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.workers.retain(|(commands, _)| commands.send_command(Command::Stop));
        for (_commands, thread) in self.workers.drain(..) {
            // The panic of a worker has already been reported.
            let _ = thread.join();
        }
    }
}
