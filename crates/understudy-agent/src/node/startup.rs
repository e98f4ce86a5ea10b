//! Binds the sockets of a host, and starts its threads and tasks.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::sync::mpsc;
use understudy_arbiter::Arbiter;
use understudy_network::link::{LinkListener, LinkPool, TlsIdentity};
use understudy_network::udp::{bind_peer_sockets, bind_steered_sockets};
use understudy_protocol::ids::AgentId;
use understudy_protocol::peer::PEER_PROTOCOL_VERSION;
use understudy_protocol::records::{HostIdentity, HostRecord};
use understudy_protocol::token::{ClusterKey, generate_random_bytes};
use understudy_supervisor::{ContentCache, Launcher, get_compatibility_class};

use super::Node;
use crate::heap::run_heap_trimming;
use crate::host::Host;
use crate::load::LoadTracker;
use crate::locator::{MAX_QUEUED_REQUEST_COUNT, run_locator};
use crate::match_store::MatchStore;
use crate::membership::{Membership, MembershipConfig};
use crate::metrics::Metrics;
use crate::retention::run_retention;
use crate::shard::{Mailbox, ShardResources, spawn_shard};
use crate::spare_pool::{SparePool, run_spare_expiry};
use crate::transfer::{TransferScheduler, accept_links};

/// The settings of a [`Node`].
pub struct NodeConfig {
    /// The name of the host.
    pub name: String,
    /// The rack of the host.
    pub rack: String,
    /// The UDP and TCP address to bind for other agents. Port 0 selects a free one.
    pub peer_address: SocketAddr,
    /// The UDP address to bind for players. Port 0 selects a free one.
    pub player_address: SocketAddr,
    /// The address that others use in place of an unspecified bind address.
    pub advertised_ip: Option<IpAddr>,
    /// The bound address of the operator API.
    pub api_address: SocketAddr,
    /// The directory for file content and for the output of matches.
    pub state_directory: PathBuf,
    /// The paths, besides `state_directory`, that no match may read.
    pub hidden_paths: Vec<PathBuf>,
    /// The number of threads that run matches.
    pub shard_count: usize,
    /// The largest number of primaries and backups together.
    pub replica_capacity: u32,
    /// The memory that replicas and spares may reserve.
    pub memory_capacity_bytes: u64,
    /// The time for which an ended match is kept.
    pub retention: Duration,
    /// The silence after which another host has failed, on a quiet network.
    pub failure_timeout: Duration,
    /// The secret of the cluster.
    pub cluster_key: ClusterKey,
    /// The certificate of the host.
    pub tls: TlsIdentity,
}

fn advertise_address(
    setting: &str,
    bound: SocketAddr,
    advertised_ip: Option<IpAddr>,
) -> anyhow::Result<SocketAddr> {
    let ip = advertised_ip.filter(|_| bound.ip().is_unspecified()).unwrap_or(bound.ip());
    ensure!(
        !ip.is_unspecified(),
        "{setting} is {bound}, which others cannot reach; set advertised_ip"
    );
    Ok(SocketAddr::new(ip, bound.port()))
}

impl Node {
    /// Registers the host and starts its data plane, which runs as long as the process.
    pub async fn start_node(
        config: NodeConfig,
        arbiter: Arbiter,
        metrics: Arc<Metrics>,
    ) -> anyhow::Result<Self> {
        let state_directory = &config.state_directory;
        let describe_directory =
            || format!("cannot use state_directory {}", state_directory.display());
        let store = MatchStore::open_store(state_directory.join("matches"))
            .with_context(describe_directory)?;
        let content_cache = Arc::new(
            ContentCache::open_directory(state_directory.join("content"))
                .with_context(describe_directory)?,
        );
        let launcher =
            Launcher::new(content_cache.clone()).context("cannot prepare the match runtime")?;
        let peer_sockets = bind_peer_sockets(config.peer_address, config.shard_count)
            .with_context(|| format!("cannot bind peer_address {}", config.peer_address))?;
        let player_sockets = bind_steered_sockets(config.player_address, config.shard_count)
            .with_context(|| format!("cannot bind player_address {}", config.player_address))?;
        let locator_socket = player_sockets.first().context("shard_count is 0")?.try_clone()?;

        let identity = HostIdentity {
            agent: AgentId(u64::from_le_bytes(generate_random_bytes())),
            name: config.name,
            rack: config.rack,
            peer_address: advertise_address(
                "peer_address",
                peer_sockets.local_address,
                config.advertised_ip,
            )?,
            player_address: advertise_address(
                "player_address",
                locator_socket.local_addr()?,
                config.advertised_ip,
            )?,
        };
        let record = HostRecord {
            identity: identity.clone(),
            api_address: advertise_address(
                "api_address",
                config.api_address,
                config.advertised_ip,
            )?,
            compatibility_class: format!(
                "peer{PEER_PROTOCOL_VERSION}-{}",
                get_compatibility_class()
            ),
            replica_capacity: config.replica_capacity,
            memory_capacity_bytes: config.memory_capacity_bytes,
            is_cordoned: false,
        };
        let (mailboxes, command_queues): (Vec<_>, Vec<_>) =
            (0..config.shard_count).map(|_| Mailbox::new()).collect::<std::io::Result<_>>()?;
        let mailboxes: Arc<[Mailbox]> = mailboxes.into();
        let links = LinkPool::new(&config.tls, identity.agent);
        let listener = LinkListener::new(peer_sockets.link_listener, &config.tls, identity.agent)?;
        let membership_config = MembershipConfig {
            record,
            cluster_key: config.cluster_key.clone(),
            heartbeat_socket: peer_sockets.heartbeat_socket,
            link_pool: links.clone(),
            failure_timeout: config.failure_timeout,
        };
        let notified_mailboxes = mailboxes.clone();
        let membership =
            Membership::join_cluster(membership_config, arbiter.clone(), move |_, _| {
                notified_mailboxes.iter().for_each(Mailbox::notify_health_change);
            })
            .await?;

        let load = LoadTracker::new(
            config.replica_capacity,
            config.memory_capacity_bytes,
            membership.clone(),
            metrics.clone(),
        );
        let host = Arc::new(Host {
            identity,
            cluster_key: config.cluster_key,
            hidden_paths: config.hidden_paths.into_iter().chain([config.state_directory]).collect(),
            runtime: tokio::runtime::Handle::current(),
            arbiter: arbiter.clone(),
            membership,
            metrics,
            links,
            launcher,
            content_cache,
            store,
            load: Arc::new(load),
            spares: SparePool::default(),
            scheduler: TransferScheduler::default(),
            mailboxes,
        });
        let (locate_requests, locate_queue) = mpsc::channel(MAX_QUEUED_REQUEST_COUNT);
        let sockets = player_sockets.into_iter().zip(peer_sockets.shard_sockets);
        for (index, ((player_socket, peer_socket), commands)) in
            sockets.zip(command_queues).enumerate()
        {
            let locate_requests = locate_requests.clone();
            spawn_shard(
                host.clone(),
                ShardResources { index, player_socket, peer_socket, commands, locate_requests },
            )?;
        }
        tokio::spawn(run_locator(arbiter, locator_socket, locate_queue));
        tokio::spawn(accept_links(host.clone(), listener));
        tokio::spawn(run_retention(host.clone(), config.retention));
        tokio::spawn(run_spare_expiry(host.clone()));
        tokio::spawn(run_heap_trimming());
        let node = Self { host };
        tokio::spawn(node.clone().run_rebalancer());
        tokio::spawn(node.clone().verify_records_after_removal());
        Ok(node)
    }
}
