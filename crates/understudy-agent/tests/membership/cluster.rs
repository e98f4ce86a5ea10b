//! Memberships on loopback that share a built-in arbiter.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::task::JoinHandle;
use understudy_agent::membership::{Membership, MembershipConfig, MembershipError};
use understudy_arbiter::{Arbiter, ArbiterConfig, serve_builtin};
use understudy_core::detector::PeerHealth;
use understudy_network::link::{HOST_DNS_NAME, LinkListener, LinkPool, TlsIdentity};
use understudy_network::udp::bind_peer_sockets;
use understudy_protocol::ids::AgentId;
use understudy_protocol::records::{HostIdentity, HostRecord};
use understudy_protocol::token::ClusterKey;
use understudy_testing::wait_until_async;

pub const TIMEOUT: Duration = Duration::from_secs(30);

pub struct Cluster {
    pub arbiter: Arbiter,
    pub arbiter_server: JoinHandle<()>,
    cluster_key: ClusterKey,
    pub tls: TlsIdentity,
    _state_directory: TempDir,
}

pub struct Host {
    pub membership: Membership,
    pub identity: HostIdentity,
    pub link_pool: LinkPool,
    pub health_changes: UnboundedReceiver<(Instant, AgentId, PeerHealth)>,
    link_server: JoinHandle<()>,
    _shard_sockets: Vec<std::net::UdpSocket>,
}

impl Drop for Host {
    fn drop(&mut self) {
        self.link_server.abort();
    }
}

/// Returns an identity of a new certificate authority.
pub fn generate_tls_identity() -> TlsIdentity {
    let credentials = rcgen::generate_simple_self_signed([HOST_DNS_NAME.to_owned()]).unwrap();
    let (certificate, key) = (credentials.cert.pem(), credentials.signing_key.serialize_pem());
    TlsIdentity::from_pem(&certificate, &certificate, key).unwrap()
}

impl Cluster {
    pub async fn start_arbiter() -> Self {
        let state_directory = TempDir::new().unwrap();
        let socket_path = state_directory.path().join("arbiter.sock");
        let database_path = state_directory.path().join("arbiter.db");
        let config = ArbiterConfig::Builtin { socket_path: socket_path.clone() };
        let arbiter_server =
            tokio::spawn(async move { serve_builtin(&socket_path, &database_path).await.unwrap() });
        Self {
            arbiter: Arbiter::connect_client(&config).await.unwrap(),
            arbiter_server,
            cluster_key: ClusterKey::generate_key(),
            tls: generate_tls_identity(),
            _state_directory: state_directory,
        }
    }

    /// Starts host number `index` in a rack of its own, on `port` or, for 0, on a free one.
    pub async fn start_host(
        &self,
        index: usize,
        port: u16,
        failure_timeout: Duration,
    ) -> Result<Host, MembershipError> {
        let sockets = bind_peer_sockets(SocketAddr::from(([127, 0, 0, 1], port)), 1)?;
        let address = sockets.local_address;
        let identity = HostIdentity {
            agent: AgentId(fastrand::u64(..)),
            name: format!("host-{index}"),
            rack: format!("rack-{index}"),
            zone: None,
            peer_address: address,
            player_address: address,
        };
        let link_pool = LinkPool::new(&self.tls, identity.agent);
        let mut listener = LinkListener::new(sockets.link_listener, &self.tls, identity.agent)?;
        let config = MembershipConfig {
            record: HostRecord {
                identity: identity.clone(),
                api_address: address,
                compatibility_class: "test".into(),
                replica_capacity: 100,
                memory_capacity_bytes: 1 << 30,
                is_cordoned: false,
                is_draining: false,
                fault: None,
                retention_seconds: 0,
            },
            cluster_key: self.cluster_key.clone(),
            heartbeat_socket: sockets.heartbeat_socket,
            link_pool: link_pool.clone(),
            failure_timeout,
            handle_overdue_change: Box::new(|_| {}),
        };
        let (sender, health_changes) = unbounded_channel();
        let membership =
            Membership::join_cluster(config, self.arbiter.clone(), move |agent, health| {
                let _ = sender.send((Instant::now(), agent, health));
            })
            .await?;
        let link_server = tokio::spawn(async move {
            loop {
                let mut link = listener.accept_link().await;
                tokio::spawn(async move { link.receive_frame().await });
            }
        });
        Ok(Host {
            membership,
            identity,
            link_pool,
            health_changes,
            link_server,
            _shard_sockets: sockets.shard_sockets,
        })
    }

    /// Starts `host_count` hosts, and waits until each has heard all others.
    pub async fn start_hosts(&self, host_count: usize, failure_timeout: Duration) -> Vec<Host> {
        let mut hosts = Vec::new();
        for index in 0..host_count {
            hosts.push(self.start_host(index, 0, failure_timeout).await.unwrap());
        }
        for host in &hosts {
            let count_partners =
                || host.membership.list_hosts().iter().filter(|other| other.is_partner).count();
            wait_until_async(async || count_partners() == host_count - 1, TIMEOUT).await;
            for other in hosts.iter().filter(|other| other.identity != host.identity) {
                wait_until_async(
                    async || host.membership.get_last_received_at(other.identity.agent).is_some(),
                    TIMEOUT,
                )
                .await;
            }
        }
        hosts
    }
}
