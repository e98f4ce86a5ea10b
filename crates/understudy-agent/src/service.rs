//! The life of an agent process: from its configuration to a drained exit.

use std::fs::{DirBuilder, File, TryLockError};
use std::io::ErrorKind;
use std::net::UdpSocket;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use tokio::net::TcpListener;
use understudy_arbiter::{Arbiter, ClientIdentity};
use understudy_operator::AgentConfig;
use understudy_operator::client::transport::Transport;
use understudy_operator::credentials::HostCredentials;
use understudy_operator::daemon::{TerminationSignals, notify_readiness, raise_descriptor_limit};
use understudy_protocol::records::HostLiveness;
use understudy_protocol::token::ClusterKey;

use crate::api::ApiState;
use crate::fleet_state::assign_state_directory;
use crate::heap::configure_allocator;
use crate::membership::host_name::HostName;
use crate::membership::registry::retry_join_call;
use crate::metrics::Metrics;
use crate::node::{Node, ReplicaRole};
use crate::retention::run_retention;

/// After this time, an address or a state directory that is in use is an error.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(10);
const PREDECESSOR_POLL_INTERVAL: Duration = Duration::from_millis(20);

const REPLICA_POLL_INTERVAL: Duration = Duration::from_millis(250);

const HAND_OVER_RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Runs an agent until SIGTERM or SIGINT, then drains it.
///
/// Fails if the agent cannot start, or if the drain is incomplete. Only a second signal ends it while
/// this host holds a replica, since the match could not be repaired without a host to move to, or while
/// no disk has some of its results.
pub fn run_agent(config: &AgentConfig) -> Result<()> {
    configure_allocator(config.limits.get_shard_count());
    raise_descriptor_limit().context("cannot raise the descriptor limit")?;
    // The shards and the API have their own threads. These serve the arbiter and state transfers.
    let worker_count = (2 * config.limits.get_shard_count()).clamp(4, 16);
    let thread_count = AtomicUsize::new(0);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(worker_count)
        .thread_name("agent-worker")
        // A claim passes through the workers. They start first, and the threads for blocking calls inherit their slices.
        .on_thread_start(move || {
            let is_worker = thread_count.fetch_add(1, Ordering::Relaxed) < worker_count;
            understudy_supervisor::set_short_time_slices(is_worker);
        })
        .enable_all()
        .build()?;
    let result = runtime.block_on(serve_until_drained(config));
    // Until the process exits, the threads of the API poll handlers that use the tasks and timers of this
    // runtime. Their clients then see a closed connection, and ask another agent.
    std::mem::forget(runtime);
    result
}

/// Returns a client of the arbiter of the fleet that has `credentials`. Only an agent passes `host_name`.
pub async fn connect_arbiter(
    config: &AgentConfig,
    credentials: &HostCredentials,
    host_name: Option<String>,
) -> Result<Arbiter> {
    let identity = ClientIdentity { host_name, fleet_id: derive_fleet_id(credentials) };
    Ok(Arbiter::connect_with_identity(&config.arbiter, Some(identity)).await?)
}

fn derive_fleet_id(credentials: &HostCredentials) -> u128 {
    let key =
        ClusterKey::from_bytes(credentials.cluster_key).derive_key("arbiter fleet identifier", &[]);
    u128::from_le_bytes(*key.first_chunk().expect("a key has 32 bytes"))
}

async fn serve_until_drained(config: &AgentConfig) -> Result<()> {
    let credentials = HostCredentials::load_files(&config.credentials_directory)?;
    let arbiter = connect_arbiter(config, &credentials, Some(config.name.clone())).await?;
    let is_unoccupied = wait_for_predecessor(config).await;
    let transport = Transport::new(&credentials.ca_certificate, &credentials.operator_token)?;
    let host_name = HostName::new(config.name.clone(), &arbiter, transport);
    // Before the bind, a probe of a predecessor at the same address fails at once.
    let has_predecessor = !is_unoccupied
        || host_name.wait_until_unused(config.get_advertised_address(config.api_address)).await?;
    let listener = TcpListener::bind(config.api_address)
        .await
        .with_context(|| format!("cannot listen on api_address {}", config.api_address))?;
    let _state_lock = lock_state_directory(&config.state_directory)?;
    let has_fleet_id =
        async |fleet_id| Ok(retry_join_call(|| arbiter.has_fleet_id(fleet_id)).await?);
    assign_state_directory(&config.state_directory, derive_fleet_id(&credentials), has_fleet_id)
        .await
        .with_context(|| {
            format!("cannot use state_directory {}", config.state_directory.display())
        })?;

    let api_address = config.get_advertised_address(listener.local_addr()?);
    let metrics = Arc::new(Metrics::default());
    let node =
        Node::start_node(config, &credentials, api_address, arbiter.clone(), metrics.clone())
            .await?;
    let mut signals = TerminationSignals::install_handlers()?;
    let api = ApiState::new(config, &credentials, node.clone(), arbiter.clone(), metrics)?;
    crate::api::start_api_server(listener, credentials.api_tls, api.clone())
        .context("cannot start the API server")?;
    tokio::spawn(crate::api::run_recoveries(api.clone()));
    tokio::spawn(crate::api::run_reconciler(api.clone()));
    tokio::spawn(crate::api::run_settlement(api.clone()));
    tokio::spawn(crate::api::run_matchmaking(api.clone(), config.limits.get_retention()));
    tokio::spawn(crate::api::run_route_sweeper(api.clone()));
    tokio::spawn(run_retention(
        node.get_host().clone(),
        api.clone(),
        config.limits.get_retention(),
    ));
    tokio::spawn(crate::api::restore_match_pointers(api.clone()));
    if has_predecessor {
        api.request_settlement();
    }
    tokio::spawn(host_name.restore_registration(node.get_membership().clone()));
    let version = env!("CARGO_PKG_VERSION");
    tracing::info!(host = config.name, rack = config.rack, %api_address, version, "agent is ready");
    if let Err(error) = notify_readiness() {
        tracing::warn!(%error, "cannot report readiness to NOTIFY_SOCKET");
    }

    signals.receive_signal().await;
    let drain_timeout = config.limits.get_drain_timeout();
    tracing::info!("draining before exit; a second signal exits at once");
    api.begin_shutdown();
    let result = tokio::select! {
        result = drain_and_close(&node, &api, drain_timeout) => result,
        never = node.report_drain_progress() => match never {},
        () = signals.receive_signal() => {
            for copy in api.list_volatile_copies() {
                tracing::error!(name = copy.get_name(), "the exit discards results that no disk has taken");
            }
            bail!("a second signal interrupted the drain")
        }
    };
    if !node.get_membership().is_displaced()
        && let Err(error) = arbiter.delete_record::<HostLiveness>(&config.name, None).await
    {
        tracing::warn!(%error, "the liveness record remains until it expires");
    }
    result.inspect(|()| tracing::info!("agent is drained"))
}

/// Returns once this host has no replica, accepts none, and has no results that only its memory holds.
/// It fails if some results are on no other host.
async fn drain_and_close(node: &Node, api: &Arc<ApiState>, drain_timeout: Duration) -> Result<()> {
    let hand_over = loop {
        let admission_count = node.get_admission_count();
        let result = drain_with_timeout(node, api, drain_timeout).await;
        // A repair may have used this host during the copy.
        if node.close_host(admission_count).await {
            break result;
        }
    };
    api.wait_for_volatile_results().await;
    hand_over.context("results remain on this host, and are served again when its agent returns")
}

/// Moves the replicas and copies the results to other hosts.
async fn drain_with_timeout(
    node: &Node,
    api: &Arc<ApiState>,
    drain_timeout: Duration,
) -> Result<()> {
    let mut latest_failure = String::new();
    let drain = async {
        loop {
            // An uncordon can arrive just before the shutdown refuses it.
            while node.drain_host().await.is_err() {}
            match api.hand_over_results().await {
                Err(error) if error.is_transient => {
                    tracing::warn!(%error, "copying the results failed; retrying");
                    latest_failure = format!(": {error}");
                }
                result => return result,
            }
            tokio::time::sleep(HAND_OVER_RETRY_INTERVAL).await;
        }
    };
    tokio::select! {
        result = drain => Ok(result?),
        () = wait_until_unneeded(node, drain_timeout) => bail!(
            "the drain is incomplete {drain_timeout:?} after the last replica has left{latest_failure}"
        ),
    }
}

/// Returns once this host has held nothing but staged pages for `duration`.
async fn wait_until_unneeded(node: &Node, duration: Duration) {
    let mut needed_at = Instant::now();
    loop {
        tokio::time::sleep(REPLICA_POLL_INTERVAL).await;
        if node.list_replicas().await.iter().any(|replica| replica.role != ReplicaRole::Spare) {
            needed_at = Instant::now();
        } else if needed_at.elapsed() >= duration {
            return;
        }
    }
}

/// Waits until the addresses and the state directory are free, or for `PREDECESSOR_TIMEOUT`. A killed
/// agent holds them until the kernel has released its memory. Returns whether they are free.
async fn wait_for_predecessor(config: &AgentConfig) -> bool {
    let is_in_use = || {
        let tcp_errors = [config.api_address, config.peer_address]
            .map(|it| std::net::TcpListener::bind(it).err());
        let udp_errors =
            [config.peer_address, config.player_address].map(|it| UdpSocket::bind(it).err());
        let lock_result = File::open(&config.state_directory).map(|directory| directory.try_lock());
        tcp_errors
            .iter()
            .chain(&udp_errors)
            .flatten()
            .any(|error| error.kind() == ErrorKind::AddrInUse)
            || matches!(lock_result, Ok(Err(TryLockError::WouldBlock)))
    };
    let deadline = Instant::now() + PREDECESSOR_TIMEOUT;
    while is_in_use() && Instant::now() < deadline {
        tokio::time::sleep(PREDECESSOR_POLL_INTERVAL).await;
    }
    !is_in_use()
}

/// Creates the directory, and excludes other agents from it until the returned file is closed.
fn lock_state_directory(path: &Path) -> Result<File> {
    let result = DirBuilder::new().recursive(true).mode(0o700).create(path);
    let directory = result
        .and_then(|()| File::open(path))
        .with_context(|| format!("cannot create state_directory {}", path.display()))?;
    directory.try_lock().with_context(|| {
        format!("cannot lock state_directory {}; another agent may be using it", path.display())
    })?;
    Ok(directory)
}
