//! The other hosts: registration, the host list, failure detection and placement.

mod heartbeats;
pub(crate) mod host_check;
pub(crate) mod host_name;
pub(crate) mod probe;
mod reachability;
pub(crate) mod registry;
mod shared;

use std::net::UdpSocket;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::task::JoinSet;
use understudy_arbiter::{Arbiter, ArbiterError, MAX_SHARD_COUNT};
use understudy_core::detector::{Detector, PeerHealth};
use understudy_core::placement::{
    CpuShortage, HostSummary, MovableMember, Placement, PlacementRequest, RebalanceAdvice,
    classify_cpu_pressure,
};
use understudy_network::link::LinkPool;
use understudy_protocol::heartbeat::PlayerReport;
use understudy_protocol::ids::{AgentId, Revision};
use understudy_protocol::records::{HostIdentity, HostLoad, HostRecord};
use understudy_protocol::replication::CpuPressure;
use understudy_protocol::time::HostTime;
use understudy_protocol::token::ClusterKey;

use self::registry::HostListFollower;
pub use self::shared::FaultSource;
use self::shared::Shared;
use crate::clock::read_host_time;

/// The interval at which introductions become partners and links to partners are reopened.
const PARTNER_MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);

/// Links are maintained at every tenth pass, which limits retries to an unreachable port.
const PASSES_PER_LINK_MAINTENANCE: u32 = 10;

/// The length to which a fault is cut, so that a heartbeat with the host record fits one packet.
const MAX_FAULT_BYTES: usize = 300;

/// The inputs of [`Membership::join_cluster`].
pub struct MembershipConfig {
    /// The registration of this host, with the addresses that others can reach.
    pub record: HostRecord,
    /// The key that authenticates heartbeats.
    pub cluster_key: ClusterKey,
    /// The heartbeat socket of the peer port.
    pub heartbeat_socket: UdpSocket,
    /// The pool in which a link to each partner is kept open, and from which failed agents are removed.
    pub link_pool: LinkPool,
    /// The failure timeout of a quiet pair of hosts.
    pub failure_timeout: Duration,
    /// Runs on the heartbeat thread whenever [`Membership::is_overdue`] changes. It must not block.
    pub handle_overdue_change: Box<dyn FnMut(AgentId) + Send>,
}

/// The reason why a host could not join the cluster.
#[derive(Debug, thiserror::Error)]
pub enum MembershipError {
    /// The heartbeat thread could not be set up.
    #[error("cannot start heartbeats: {0}")]
    Heartbeats(#[from] std::io::Error),
    /// The arbiter did not accept the registration or return the host list.
    #[error("cannot register the host: {0}")]
    Registration(#[from] ArbiterError),
}

/// Stops the tasks and the heartbeat thread when dropped.
struct BackgroundWork {
    shared: Arc<Shared>,
    tasks: JoinSet<()>,
}

impl Drop for BackgroundWork {
    fn drop(&mut self) {
        self.shared.is_stopped.store(true, Ordering::Relaxed);
    }
}

/// The membership of this host in the cluster. It ends when the last clone is dropped.
///
/// All methods but [`Self::join_cluster`] return without I/O and may be called on any thread.
#[derive(Clone)]
pub struct Membership {
    work: Arc<BackgroundWork>,
}

/// Keeps an agent monitored while it lives.
#[must_use = "the watch ends when the guard is dropped"]
pub struct WatchGuard {
    shared: Arc<Shared>,
    agent: AgentId,
}

impl Drop for WatchGuard {
    fn drop(&mut self) {
        self.shared.lock_detector().unwatch_host(self.agent);
    }
}

impl Membership {
    /// Starts heartbeats, registers this host and reads the host list. It waits up to 60 s for an
    /// unavailable arbiter.
    ///
    /// `handle_health_change` runs on the heartbeat thread, with no lock held, whenever the verdict
    /// on a watched agent or a partner changes. It must not block.
    pub async fn join_cluster(
        config: MembershipConfig,
        arbiter: Arbiter,
        handle_health_change: impl FnMut(AgentId, PeerHealth) + Send + 'static,
    ) -> Result<Self, MembershipError> {
        let MembershipConfig {
            record,
            cluster_key,
            heartbeat_socket,
            link_pool,
            failure_timeout,
            handle_overdue_change,
        } = config;
        let now = read_host_time();
        let seed = record.identity.agent.0;
        let shared = Arc::new(Shared {
            detector: Mutex::new(Detector::new(now, record.clone(), failure_timeout)),
            placement: Mutex::new(Placement::new(now, Arc::new(record), seed)),
            faults: parking_lot::Mutex::default(),
            isolated_agents: parking_lot::Mutex::default(),
            record_revisions: parking_lot::Mutex::default(),
            reachability: parking_lot::Mutex::default(),
            link_pool,
            record_changed: Notify::new(),
            registration_lost: Notify::new(),
            primary_choice_count: AtomicUsize::new(0),
            is_displaced: AtomicBool::new(false),
            is_stopped: AtomicBool::new(false),
        });
        let mut work = BackgroundWork { shared: shared.clone(), tasks: JoinSet::new() };
        heartbeats::spawn_thread(
            &shared,
            &cluster_key,
            heartbeat_socket,
            handle_health_change,
            handle_overdue_change,
        )?;

        let arbiter = arbiter.create_advisory_client();
        let mut follower = HostListFollower::new(shared.clone(), arbiter.clone());
        follower.join_cluster().await?;
        shared.sample_reachability();
        work.tasks.spawn(follower.follow_host_list());
        work.tasks.spawn(registry::renew_liveness(shared.clone(), arbiter.clone()));
        work.tasks.spawn(registry::publish_record_changes(shared.clone(), arbiter.clone()));
        work.tasks.spawn(maintain_partners(shared, arbiter));
        Ok(Self { work: Arc::new(work) })
    }

    /// Monitors `host`, partner or not, while the guard lives. A partner may have failed already,
    /// so the caller checks [`Self::get_health`] afterwards.
    pub fn watch_host(&self, host: &HostIdentity) -> WatchGuard {
        let shared = self.work.shared.clone();
        shared.lock_detector().watch_host(read_host_time(), host);
        WatchGuard { shared, agent: host.agent }
    }

    /// Returns the verdict on `agent`. An agent that is not monitored counts as alive.
    pub fn get_health(&self, agent: AgentId) -> PeerHealth {
        self.work.shared.lock_detector().get_health(agent)
    }

    /// Returns the result of [`Detector::is_overdue`].
    pub fn is_overdue(&self, agent: AgentId) -> bool {
        self.work.shared.lock_detector().is_overdue(agent)
    }

    /// Returns the result of [`Detector::has_lossy_link`].
    pub fn has_lossy_link(&self) -> bool {
        self.work.shared.lock_detector().has_lossy_link()
    }

    /// Returns whether the heartbeats of this host have had a gap after `since`.
    pub fn has_paused_since(&self, now: HostTime, since: HostTime) -> bool {
        self.work.shared.lock_detector().has_paused_since(now, since)
    }

    /// Returns what a slow primary would gain by a hand-over to this host.
    pub fn get_cpu_pressure(&self) -> CpuPressure {
        classify_cpu_pressure(&self.work.shared.lock_detector().get_local_status())
    }

    pub(crate) fn record_slow_primary(&self) {
        let mut detector = self.work.shared.lock_detector();
        let was_slow = detector.get_local_status().is_slow;
        detector.record_slow_primary(read_host_time());
        drop(detector);
        if !was_slow {
            tracing::warn!(
                "primaries on this host are slow, so they hand over to hosts that are not"
            );
        }
    }

    /// Records that data of a transfer has just arrived from `agent`, as evidence that it is alive.
    pub fn record_transfer_data(&self, agent: AgentId) {
        self.work.shared.lock_detector().handle_transfer_data(read_host_time(), agent);
    }

    /// Returns the `read_host_time` at which the latest heartbeat of `agent` was read.
    pub fn get_last_received_at(&self, agent: AgentId) -> Option<HostTime> {
        self.work.shared.lock_detector().get_last_received_at(agent)
    }

    /// Returns when `agent`, which has failed, was last heard, or else when its liveness record was first missed.
    pub fn find_failure_time(&self, agent: AgentId) -> Option<HostTime> {
        self.get_last_received_at(agent)
            .or_else(|| self.work.shared.lock_placement().get_expiry_time(agent))
    }

    /// Sets the load that other hosts see, and that placement counts for this one.
    pub fn set_load(&self, load: HostLoad) {
        self.work.shared.lock_detector().set_load(load);
    }

    /// Sets whether this host refuses new matches; `false` also ends a drain. Partners learn it from
    /// the next heartbeat, and the host record is rewritten in the background.
    pub fn set_cordoned(&self, is_cordoned: bool) {
        self.work.shared.lock_detector().set_cordoned(is_cordoned);
        self.work.shared.record_changed.notify_one();
    }

    /// Cordons this host, and makes the primaries replace their spares on it.
    pub fn start_drain(&self) {
        self.work.shared.lock_detector().start_drain();
        self.work.shared.record_changed.notify_one();
    }

    /// Sets or clears the fault of `source`. A host with any fault is listed as unusable, with the
    /// reason, and receives no replicas or spares. It keeps those that it has.
    pub fn set_fault(&self, source: FaultSource, reason: Option<String>) {
        let shared = &self.work.shared;
        let mut faults = shared.faults.lock();
        match reason {
            Some(reason) if !faults.contains_key(&source) => {
                tracing::error!(?source, "this host cannot run matches: {reason}");
                faults.insert(source, reason[..reason.floor_char_boundary(MAX_FAULT_BYTES)].into());
            }
            None if faults.remove(&source).is_some() => {
                tracing::info!(?source, "the fault is over")
            }
            _ => return,
        }
        shared.lock_detector().set_fault(faults.values().next().cloned());
        shared.record_changed.notify_one();
    }

    /// Returns whether `source` has a fault on this host.
    pub fn has_fault(&self, source: FaultSource) -> bool {
        self.work.shared.faults.lock().contains_key(&source)
    }

    /// Tells `agent` that players could not reach its primary.
    pub(crate) fn send_player_report(&self, agent: AgentId, report: PlayerReport) {
        self.work.shared.lock_detector().send_player_report(agent, report);
    }

    /// Returns whether `agent` is this host or a monitored one, and is draining or drained.
    pub fn is_draining(&self, agent: AgentId) -> bool {
        let detector = self.work.shared.lock_detector();
        let local = detector.get_local_record();
        if local.identity.agent == agent {
            return local.is_draining;
        }
        detector.list_reports().any(|(peer, report)| {
            peer == agent && report.status.is_some_and(|status| status.is_draining)
        })
    }

    /// Returns the arbiter shards to which `agent` has lost its path, if it is this host or a monitored one that runs.
    pub fn get_lost_shard_mask(&self, agent: AgentId) -> u16 {
        self.work.shared.isolated_agents.lock().get(&agent).copied().unwrap_or(0)
    }

    /// Returns the hosts among which the work for the whole fleet is divided: those that run and reach the arbiter.
    pub fn list_operational_hosts(&self) -> Vec<HostSummary> {
        let mut hosts = self.list_hosts();
        hosts.retain(|host| {
            host.health != PeerHealth::Failed
                && self.get_lost_shard_mask(host.record.identity.agent) == 0
        });
        hosts
    }

    /// Returns when this agent finds that it was removed, or that another has taken its name.
    pub async fn wait_for_lost_registration(&self) {
        self.work.shared.registration_lost.notified().await;
    }

    /// Writes the host record again in the background, unless another agent has taken the name.
    pub(crate) fn renew_registration(&self) {
        self.work.shared.record_changed.notify_one();
    }

    /// Returns whether another agent has taken the name of this one, which then writes no record.
    pub fn is_displaced(&self) -> bool {
        self.work.shared.is_displaced.load(Ordering::Relaxed)
    }

    /// Writes the records of this host over those of any other agent.
    async fn register_host(&self, arbiter: &Arbiter) -> Result<(), MembershipError> {
        Ok(registry::register_host(&self.work.shared, arbiter).await?)
    }

    /// Returns the registration of this host, with its current cordon state.
    pub fn get_local_record(&self) -> HostRecord {
        self.work.shared.lock_detector().get_local_record().clone()
    }

    /// Returns all registered hosts, this one included, ordered by name.
    pub fn list_hosts(&self) -> Vec<HostSummary> {
        self.work.shared.lock_placement().list_hosts()
    }

    /// Returns the latest known registration of `agent`.
    pub fn find_host(&self, agent: AgentId) -> Option<HostRecord> {
        self.work.shared.lock_placement().find_host(agent)
    }

    /// Returns the revision of the host record of `agent`, unless only its heartbeats have introduced it.
    pub fn find_record_revision(&self, agent: AgentId) -> Option<Revision> {
        self.work.shared.record_revisions.lock().get(&agent).copied()
    }

    /// Returns the registration of the host `name`, if it is this one or its heartbeats arrive.
    pub fn find_heard_host(&self, name: &str) -> Option<HostRecord> {
        self.work.shared.lock_placement().find_heard_host(name)
    }

    pub(crate) fn record_accepted_link(&self) {
        self.work.shared.reachability.lock().has_accepted_link = true;
    }

    /// Returns false if partners run, and none has reached this agent by UDP and TCP since its start, or by UDP lately.
    pub fn is_reachable(&self) -> bool {
        self.work.shared.reachability.lock().is_reachable()
    }

    /// Returns the number of registered hosts.
    pub fn count_hosts(&self) -> usize {
        // This is called for each changed status, so it must not delay the heartbeat thread.
        self.work.shared.lock_cached_placement().get_host_count()
    }

    /// Returns the number of other hosts in the cell of this one.
    pub fn count_partners(&self) -> usize {
        self.work.shared.lock_placement().list_partners().count()
    }

    /// Returns a host for `request`, or `None` if no suitable one has room at present. The choice is
    /// advisory: the host may refuse, and the caller then repeats the request with it excluded.
    pub fn choose_host(&self, request: &PlacementRequest) -> Option<HostIdentity> {
        self.work.shared.lock_placement().choose_host(read_host_time(), request)
    }

    /// Returns whether a new match on this host leaves the room that is reserved for the loss of a rack.
    pub fn admits_pinned_match(&self, memory_bytes: u64) -> bool {
        self.work.shared.lock_placement().admits_pinned_match(memory_bytes)
    }

    /// Returns whether the compatibility class of this host has one rack for new matches, and another has several.
    pub fn is_class_confined_to_rack(&self) -> bool {
        self.work.shared.lock_placement().is_class_confined_to_rack()
    }

    /// Returns whether the compatibility class of this host refuses new matches, or will soon.
    pub fn is_capacity_low(&self) -> bool {
        self.work.shared.lock_placement().is_capacity_low()
    }

    /// Returns why this host lacks the CPU for a new match that the operator has placed on it.
    pub fn find_pinned_cpu_shortage(&self) -> Option<CpuShortage> {
        self.work.shared.lock_placement().find_pinned_cpu_shortage()
    }

    /// Does what [`Self::choose_host`] does for a primary. The error says if the cause is a lack of CPU.
    pub fn choose_primary(
        &self,
        request: &PlacementRequest,
    ) -> Result<HostIdentity, Option<CpuShortage>> {
        let shared = &self.work.shared;
        shared.primary_choice_count.fetch_add(1, Ordering::Relaxed);
        let mut placement = shared.lock_placement();
        placement
            .choose_host(read_host_time(), request)
            .ok_or_else(|| placement.find_cpu_shortage())
    }

    /// Returns a host of this cell for a new match that an agent of another cell has admitted.
    pub fn choose_cell_primary(&self, request: &PlacementRequest) -> Option<HostIdentity> {
        self.work.shared.lock_placement().choose_cell_primary(read_host_time(), request)
    }

    /// Returns the index of the cell of this host, and the number of cells of its compatibility class.
    pub fn get_cell_position(&self) -> (usize, usize) {
        self.work.shared.lock_placement().get_cell_position()
    }

    /// Returns whether `agent` is this host or one of its partners.
    pub fn is_in_cell(&self, agent: AgentId) -> bool {
        self.work.shared.lock_placement().is_in_cell(agent)
    }

    /// Returns the `read_host_time` before which [`Self::advise_rebalance`] advises nothing.
    pub fn get_next_rebalance_time(&self) -> HostTime {
        self.work.shared.lock_cached_placement().get_next_rebalance_time()
    }

    /// Returns the move of one of `members` that would even out the load of the cell.
    pub fn advise_rebalance(&self, members: &[MovableMember]) -> Option<RebalanceAdvice> {
        self.work.shared.lock_placement().advise_rebalance(read_host_time(), members)
    }

    /// Records the end of an advised move.
    pub fn complete_move(&self, advice: &RebalanceAdvice) {
        self.work.shared.lock_cached_placement().complete_move(read_host_time(), advice);
    }
}

async fn maintain_partners(shared: Arc<Shared>, arbiter: Arbiter) {
    const { assert!(MAX_SHARD_COUNT <= u16::BITS as usize, "a shard mask has 16 bits") };
    loop {
        for _ in 0..PASSES_PER_LINK_MAINTENANCE {
            shared.lock_detector().sample_shards(read_host_time(), |it| arbiter.is_answering(it));
            let isolated_agents = shared.lock_placement().list_isolated_agents().collect();
            *shared.isolated_agents.lock() = isolated_agents;
            shared.sample_reachability();
            tokio::time::sleep(PARTNER_MAINTENANCE_INTERVAL).await;
        }
        let mut partners: Vec<_> = shared.lock_placement().list_partners().cloned().collect();
        partners.retain(|host| shared.lock_detector().get_health(host.agent) == PeerHealth::Alive);
        shared.link_pool.maintain_links(partners);
        let failing_agents = shared.link_pool.list_failing_partners();
        shared.lock_cached_placement().set_failing_links(&failing_agents);
    }
}
