//! Binds the sockets of a host, and starts its threads and tasks.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use tokio::sync::mpsc;
use understudy_arbiter::{Arbiter, ArbiterConfig};
use understudy_core::placement::CpuMeter;
use understudy_core::replica::HostPermits;
use understudy_matchmaking::MatchStore;
use understudy_network::link::{LinkListener, LinkPool, TlsIdentity};
use understudy_network::udp::{bind_peer_sockets, bind_steered_sockets};
use understudy_operator::AgentConfig;
use understudy_operator::credentials::{HostCredentials, SECRET_FILES};
use understudy_protocol::ids::AgentId;
use understudy_protocol::records::{HostIdentity, HostRecord};
use understudy_protocol::token::{ClusterKey, generate_random_bytes};
use understudy_supervisor::{
    ContentCache, ContentPolicy, Launcher, Progress, SystemFiles, find_hash_directory,
    get_compatibility_class,
};

use super::Node;
use crate::claim_collector::ClaimCollector;
use crate::cpu_monitor::{ShardDropCounters, run_cpu_monitor};
use crate::disk::{is_disk_full, monitor_directory};
use crate::heap::run_heap_trimming;
use crate::host::Host;
use crate::load::LoadTracker;
use crate::locator::{MAX_QUEUED_REQUEST_COUNT, run_locator};
use crate::mailbox::Mailbox;
use crate::member_limit::MemberLimit;
use crate::membership::host_check::{HostChecker, run_test_program};
use crate::membership::{FaultSource, Membership, MembershipConfig};
use crate::metrics::Metrics;
use crate::results::LocalResults;
use crate::shard::{BacklogTracker, ShardResources, spawn_shard};
use crate::spare_pool::SparePool;
use crate::transfer::{
    accept_links, run_cache_eviction, run_cache_repair, run_image_eviction, run_tree_completion,
};
use crate::transfer_state::images::Images;
use crate::transfer_state::scheduler::TransferScheduler;

const POOL_EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

const HASH_LOG_INTERVAL: Duration = Duration::from_secs(5);

/// Returns the paths that hold secrets or the data of other matches.
fn list_hidden_paths(config: &AgentConfig) -> Vec<PathBuf> {
    let mut paths = vec![config.state_directory.clone(), config.credentials_directory.clone()];
    // A symbolic link in either directory would otherwise leave its target visible.
    paths.extend(SECRET_FILES.iter().map(|name| config.credentials_directory.join(name)));
    let state_entries = std::fs::read_dir(&config.state_directory).into_iter().flatten().flatten();
    paths.extend(state_entries.map(|entry| entry.path()));
    paths.extend_from_slice(&config.hidden_paths);
    paths.extend(understudy_images::find_docker_config());
    if let ArbiterConfig::Etcd { tls: Some(tls), .. } = &config.arbiter {
        paths.push(tls.key_path.clone());
    }
    paths
}

/// Returns the system files once they are hashed, so that no match waits for that.
fn hash_system_files(config: &AgentConfig) -> std::io::Result<SystemFiles> {
    let hash_directory = find_hash_directory(Some(config.state_directory.join("hashes")));
    let mut system_files = SystemFiles::new(list_hidden_paths(config), hash_directory.as_deref());
    if let Some(paths) = &config.system_paths {
        system_files = system_files.with_system_paths(paths.clone());
    }
    let system_paths = config.system_paths.as_deref().unwrap_or_default();
    for (key, paths) in [("hidden_paths", &config.hidden_paths[..]), ("system_paths", system_paths)]
    {
        for path in paths.iter().filter(|path| path.try_exists().is_ok_and(|exists| !exists)) {
            tracing::info!(?path, "an entry of {key} does not exist yet");
        }
    }
    let mut logged_at: Option<Instant> = None;
    system_files.refresh_tree(Duration::ZERO, &Progress::default(), &mut |progress| {
        if logged_at.is_none_or(|logged_at| logged_at.elapsed() >= HASH_LOG_INTERVAL) {
            tracing::info!(progress.hashed_bytes, progress.total_bytes, "hashing the system files");
            logged_at = Some(Instant::now());
        }
    })?;
    Ok(system_files)
}

impl Node {
    /// Registers the host and starts its data plane, which runs as long as the process.
    /// `api_address` is the advertised address of the operator API.
    pub async fn start_node(
        config: &AgentConfig,
        credentials: &HostCredentials,
        api_address: SocketAddr,
        arbiter: Arbiter,
        metrics: Arc<Metrics>,
    ) -> anyhow::Result<Self> {
        let tls = TlsIdentity::from_pem(
            &credentials.ca_certificate,
            &credentials.certificate,
            &credentials.private_key,
        )
        .with_context(|| {
            format!("invalid credentials in {}", config.credentials_directory.display())
        })?;
        let cluster_key = ClusterKey::from_bytes(credentials.cluster_key);
        let limits = &config.limits;
        let shard_count = limits.get_shard_count();
        let state_directory = &config.state_directory;
        let describe_directory =
            || format!("cannot use state_directory {}", state_directory.display());
        let results = LocalResults::open_results(state_directory)
            .map(Arc::new)
            .with_context(describe_directory)?;
        let content_cache = Arc::new(
            ContentCache::open_directory(
                state_directory.join("content"),
                limits.get_memory_capacity_bytes(),
            )
            .with_context(describe_directory)?,
        );
        let images = Images::open_store(config, list_hidden_paths(config), &content_cache)?;
        let system_files = tokio::task::spawn_blocking({
            let config = config.clone();
            move || hash_system_files(&config)
        });
        let launcher = Launcher::new(content_cache.clone(), ContentPolicy::Isolated)
            .context("cannot prepare the match runtime")?;
        // Only a running agent serves and expires the results that fill a disk.
        let fault = match run_test_program(state_directory).await {
            Err(error) if is_disk_full(state_directory, &error) => Some(format!("{error:#}")),
            result => {
                result.context("this host cannot run matches (see `understudy doctor`)")?;
                None
            }
        };
        let system_files = Arc::new(system_files.await??);
        let peer_sockets = bind_peer_sockets(config.peer_address, shard_count)
            .with_context(|| format!("cannot bind peer_address {}", config.peer_address))?;
        let player_sockets = bind_steered_sockets(config.player_address, shard_count)
            .with_context(|| format!("cannot bind player_address {}", config.player_address))?;
        let locator_socket = player_sockets.first().context("shard_count is 0")?.try_clone()?;

        let identity = HostIdentity {
            agent: AgentId(u64::from_le_bytes(generate_random_bytes())),
            name: config.name.clone(),
            rack: config.rack.clone(),
            zone: config.zone.clone(),
            peer_address: config.get_advertised_address(peer_sockets.local_address),
            player_address: config.get_public_address(locator_socket.local_addr()?),
        };
        let record = HostRecord {
            identity: identity.clone(),
            api_address,
            compatibility_class: get_compatibility_class(),
            replica_capacity: limits.get_replica_capacity(),
            memory_capacity_bytes: limits.get_memory_capacity_bytes(),
            is_cordoned: false,
            is_draining: false,
            fault: None,
            retention_seconds: limits.get_retention().as_secs(),
        };
        let (mailboxes, command_queues): (Vec<_>, Vec<_>) =
            (0..shard_count).map(|_| Mailbox::new()).collect::<std::io::Result<_>>()?;
        let mailboxes: Arc<[Mailbox]> = mailboxes.into();
        let links = LinkPool::new(&tls, identity.agent);
        let listener = LinkListener::new(peer_sockets.link_listener, &tls, identity.agent)?;
        let notified_mailboxes = mailboxes.clone();
        let notify_shards =
            move |agent| notified_mailboxes.iter().for_each(|it| it.notify_health_change(agent));
        let membership_config = MembershipConfig {
            record,
            cluster_key: cluster_key.clone(),
            heartbeat_socket: peer_sockets.heartbeat_socket,
            link_pool: links.clone(),
            failure_timeout: limits.get_failure_timeout(),
            handle_overdue_change: Box::new(notify_shards.clone()),
        };
        let membership =
            Membership::join_cluster(membership_config, arbiter.clone(), move |agent, _| {
                notify_shards(agent)
            })
            .await?;
        membership.set_fault(FaultSource::Processes, fault);

        let load = LoadTracker::new(
            limits.get_replica_capacity(),
            limits.get_memory_capacity_bytes(),
            limits.allows_second_spares(),
            CpuMeter::new(limits.get_cpu_capacity_millicores(), shard_count),
            membership.clone(),
            metrics.clone(),
        );
        let host = Arc::new(Host {
            identity,
            cluster_key,
            drain_timeout: config.limits.get_drain_timeout(),
            runtime: tokio::runtime::Handle::current(),
            arbiter: arbiter.clone(),
            store: MatchStore::new(&arbiter),
            claims: ClaimCollector::start_collector(),
            checker: HostChecker::new(state_directory.clone(), membership.clone()),
            member_limit: MemberLimit::new(limits.allows_second_spares(), &membership.list_hosts()),
            membership,
            metrics,
            links,
            gateways: Default::default(),
            launcher,
            content_cache,
            system_files,
            images,
            tree_copies: Default::default(),
            content_acquisitions: Default::default(),
            results,
            load: Arc::new(load),
            spares: SparePool::default(),
            failure_timeout: limits.get_failure_timeout(),
            scheduler: TransferScheduler::default(),
            permits: HostPermits::new(understudy_operator::config::count_cores()).into(),
            mailboxes,
        });
        let (locate_requests, locate_queue) = mpsc::channel(MAX_QUEUED_REQUEST_COUNT);
        let backlogs =
            Arc::new(BacklogTracker::new(limits.get_memory_capacity_bytes(), shard_count));
        let mut drop_counters = Vec::new();
        let sockets = player_sockets.into_iter().zip(peer_sockets.shard_sockets);
        let sockets = sockets.zip(peer_sockets.preview_sockets.into_iter().map(Into::into));
        for (index, (((player_socket, peer_socket), preview_socket), commands)) in
            sockets.zip(command_queues).enumerate()
        {
            drop_counters.push(ShardDropCounters::new(&player_socket, &peer_socket)?);
            let locate_requests = locate_requests.clone();
            spawn_shard(
                host.clone(),
                ShardResources {
                    index,
                    player_socket,
                    peer_socket,
                    preview_socket,
                    commands,
                    locate_requests,
                    backlogs: backlogs.clone(),
                },
            )?;
        }
        tokio::spawn(run_locator(arbiter.create_advisory_client(), locator_socket, locate_queue));
        tokio::spawn(run_cpu_monitor(host.clone(), drop_counters));
        tokio::spawn(arbiter.monitor_shards());
        tokio::spawn(accept_links(host.clone(), listener));
        tokio::spawn(run_image_eviction(host.clone()));
        tokio::spawn(run_pool_expiry(host.clone()));
        tokio::spawn(run_tree_completion(host.clone()));
        tokio::spawn(run_cache_eviction(host.clone()));
        tokio::spawn(run_cache_repair(host.clone()));
        tokio::spawn({
            let host = host.clone();
            async move { host.member_limit.run_updates(&host.membership).await }
        });
        tokio::spawn(run_heap_trimming());
        let membership = host.membership.clone();
        tokio::spawn(monitor_directory(state_directory.clone(), move |reason| {
            membership.set_fault(FaultSource::Disk, reason)
        }));
        let checked_host = host.clone();
        tokio::spawn(async move { checked_host.checker.run_periodic_checks().await });
        let node = Self { host };
        tokio::spawn(node.clone().run_rebalancer());
        tokio::spawn(node.clone().evict_second_spares());
        tokio::spawn(node.clone().monitor_disk_space());
        tokio::spawn(node.clone().verify_records_after_removal());
        tokio::spawn(node.clone().watch_peers_of_paused_members());
        Ok(node)
    }

    pub(crate) fn get_host(&self) -> &Arc<Host> {
        &self.host
    }
}

/// Ends the pooled processes whose pages no member uses any more.
async fn run_pool_expiry(host: Arc<Host>) {
    loop {
        tokio::time::sleep(POOL_EXPIRY_INTERVAL).await;
        host.spares.remove_expired(host.is_draining());
    }
}
