//! The operator API. Any agent serves any request, and forwards it where another host is needed.

mod allocation;
mod authorization;
mod commands;
mod error;
mod events;
mod expired_matches;
mod extract;
mod forward;
mod host_probe;
mod host_table;
mod hosts;
mod images;
mod listing;
mod match_scan;
mod monitoring;
mod overview;
mod page_encoder;
mod pools;
mod probe_failures;
mod records;
mod recovery;
mod relays;
mod request_limits;
mod results;
mod routes;
mod saved_records;
mod scoped_tokens;
mod server;
mod settlement;
mod shared_sample;
mod signals;
mod start;
mod state_changes;
mod stop;
mod summary;
mod tokens;
mod unverified_matches;
mod upgrade_gate;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use understudy_arbiter::Arbiter;
use understudy_matchmaking::MatchStore;
use understudy_operator::api::Overview;
use understudy_operator::client::transport::Transport;
use understudy_operator::credentials::HostCredentials;
use understudy_operator::{AgentConfig, ClientError};
use understudy_protocol::token::ClusterKey;

pub use self::expired_matches::is_expiry_logged;
use self::monitoring::MonitoringSamples;
pub use self::pools::run_matchmaking;
use self::probe_failures::ProbeFailures;
pub use self::recovery::run_recoveries;
pub use self::relays::run_route_sweeper;
pub use self::results::run_reconciler;
use self::scoped_tokens::ScopedTokens;
pub use self::server::start_api_server;
pub use self::settlement::{restore_match_pointers, run_settlement};
use self::upgrade_gate::UpgradeGate;
use crate::expiry::ExpiryTracker;
use crate::match_locks::MatchLocks;
use crate::metrics::Metrics;
use crate::node::Node;

/// The interval at which a request reads the arbiter again while it waits for a change.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long a request waits for a silent host that it needs. Pauses of 2 s are routine.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(3);

/// What the handlers share.
pub struct ApiState {
    host_name: String,
    node: Node,
    arbiter: Arbiter,
    metrics: Arc<Metrics>,
    transport: Transport,
    probe_failures: ProbeFailures,
    cluster_key: ClusterKey,
    /// Comparing hashes takes constant time.
    operator_token_hash: blake3::Hash,
    tokens: ScopedTokens,
    pub(crate) expiry: ExpiryTracker,
    is_shutting_down: AtomicBool,
    settlement_request: tokio::sync::Notify,
    /// Whether the arbiter may have records from before a data loss, which no host lets expire or announces.
    has_restored_records: AtomicBool,
    /// The hosts that were known at a data loss of shard 0, until their removal. An absent one has no record since.
    roster_names: parking_lot::Mutex<BTreeSet<String>>,
    upgrade_gate: UpgradeGate,
    monitoring_samples: MonitoringSamples,
    /// Keeps a host from exporting or fetching the files of one match twice at a time.
    export_locks: MatchLocks,
    /// The latest overview and when it was computed. The lock makes viewers share one scan.
    cached_overview: tokio::sync::Mutex<Option<(Instant, Overview)>>,
}

/// The extractor of the shared state.
type SharedState = axum::extract::State<Arc<ApiState>>;

impl ApiState {
    /// Creates the state of the API of `node`.
    pub fn new(
        config: &AgentConfig,
        credentials: &HostCredentials,
        node: Node,
        arbiter: Arbiter,
        metrics: Arc<Metrics>,
    ) -> Result<Arc<Self>, ClientError> {
        Ok(Arc::new(Self {
            host_name: config.name.clone(),
            node,
            tokens: ScopedTokens::load_revocations(&arbiter, &config.state_directory),
            arbiter,
            metrics,
            transport: Transport::new(&credentials.ca_certificate, &credentials.operator_token)?,
            probe_failures: ProbeFailures::default(),
            cluster_key: ClusterKey::from_bytes(credentials.cluster_key),
            operator_token_hash: blake3::hash(credentials.operator_token.as_bytes()),
            expiry: ExpiryTracker::new(config.limits.get_retention()),
            is_shutting_down: AtomicBool::new(false),
            settlement_request: tokio::sync::Notify::new(),
            has_restored_records: AtomicBool::new(false),
            roster_names: Default::default(),
            upgrade_gate: UpgradeGate::new(),
            monitoring_samples: MonitoringSamples::default(),
            export_locks: MatchLocks::default(),
            cached_overview: tokio::sync::Mutex::new(None),
        }))
    }

    /// Makes the readiness check fail and refuses an uncordon from now on.
    pub fn begin_shutdown(&self) {
        self.is_shutting_down.store(true, Ordering::Relaxed);
    }

    fn get_store(&self) -> &MatchStore {
        &self.node.get_host().store
    }

    fn is_shutting_down(&self) -> bool {
        self.is_shutting_down.load(Ordering::Relaxed)
    }
}
