//! A leader's view of its spares: what each holds, and whether it can be used.

use understudy_protocol::ids::{AgentId, ReplicaId, Step};
use understudy_protocol::peer::{Offer, PeerBody, SpareLocation, TransferCost};
use understudy_protocol::records::HostIdentity;
use understudy_protocol::time::HostTime;

use super::advance_context::AdvanceContext;
use super::channel::Sender;
use super::environment::{Action, Environment};
use super::execution::Execution;
use super::follower::FollowerProgress;
use super::log_stream::MAX_BUFFERED_BYTES;
use super::retained_log::RetainedLog;
use super::timeouts::{EXCLUSION_TIME, LOG_RETENTION, STALL_TIMEOUT};
use crate::detector::PeerHealth;

/// The bound on spares: the two in use, the two that they replace, and a former member. On overflow
/// the oldest that is not ready is forgotten, and it then offers itself again.
pub(super) const MAX_SPARE_COUNT: usize = 5;

/// The bound on excluded hosts. The oldest is forgotten.
const MAX_EXCLUDED_HOST_COUNT: usize = 16;

/// A host is excluded after this many failures of its spare. One can result from a race with the other member.
const MAX_FAILURE_COUNT: u32 = 2;

/// What a spare holds, as far as the leader knows.
#[derive(Debug)]
pub(super) enum Holding {
    /// A replica that has been asked for its position.
    Attaching { replica: ReplicaId, started_at: HostTime, next_request_at: HostTime },
    /// A replica whose records are a prefix of the local log.
    Following {
        replica: ReplicaId,
        progress: Box<FollowerProgress>,
        /// It has caught up once it has confirmed this step.
        catch_up_step: Step,
        /// The step of its snapshot, if this leader has sent that.
        snapshot_step: Option<Step>,
    },
    /// Pages that make a snapshot smaller.
    Pages {
        /// The replica whose process has them, and which a transfer ends.
        replaced: Option<ReplicaId>,
        has_most_pages: bool,
        refresh_at: HostTime,
    },
}

impl Holding {
    pub fn create_attaching(now: HostTime, replica: ReplicaId) -> Self {
        Self::Attaching { replica, started_at: now, next_request_at: now }
    }

    pub fn create_pages(has_most_pages: bool) -> Self {
        Self::Pages { replaced: None, has_most_pages, refresh_at: HostTime(0) }
    }
}

#[derive(Debug)]
pub(super) struct Spare {
    pub host: HostIdentity,
    pub holding: Holding,
    /// Whether it has caught up once, or has received a whole staging pass.
    pub is_ready: bool,
    /// Since when its host has counted as failed or its replica as stalled.
    pub unresponsive_since: Option<HostTime>,
    /// The latest time at which its host counted as failed.
    pub host_failed_at: Option<HostTime>,
    /// Whether its replica has stalled on a live host. The other member could learn that only by waiting.
    pub has_stalled: bool,
    /// Whether it has stalled in a step in which the primary lags too. It then does not confirm the backup.
    pub has_lagged_with_primary: bool,
    /// Whether its process was blocked in that step. Its time then says nothing about the step.
    pub was_blocked: bool,
    /// Until when its pages are not used, because their former member is about to offer itself.
    pub offer_deadline: Option<HostTime>,
    /// Whether another spare is preferred. A reconfiguration then neither pins nor names this one.
    pub is_second: bool,
    /// Whether its host was chosen without regard to the balance of the published loads.
    pub was_placed_as_second: bool,
    /// Whether it was accepted only as a voter, in the rack of a member. A copy in a third rack replaces it.
    pub is_temporary: bool,
    pub cost: TransferCost,
    failure_count: u32,
    /// The step of the snapshot that this replica has sent in an earlier epoch, or 0.
    inherited_snapshot_step: Step,
}

impl Spare {
    pub fn get_replica(&self) -> Option<ReplicaId> {
        match self.holding {
            Holding::Attaching { replica, .. } | Holding::Following { replica, .. } => {
                Some(replica)
            }
            Holding::Pages { replaced, .. } => replaced,
        }
    }

    /// Returns the step of the snapshot of its replica, or 0 if this leader has not sent that.
    pub fn get_snapshot_step(&self) -> Step {
        match self.holding {
            Holding::Following { snapshot_step: Some(step), .. } => step,
            Holding::Following { .. } | Holding::Attaching { .. } => self.inherited_snapshot_step,
            Holding::Pages { .. } => Step(0),
        }
    }

    pub fn get_progress(&self) -> Option<&FollowerProgress> {
        match &self.holding {
            Holding::Following { progress, .. } => Some(progress),
            _ => None,
        }
    }

    pub fn get_progress_mut(&mut self) -> Option<&mut FollowerProgress> {
        match &mut self.holding {
            Holding::Following { progress, .. } => Some(progress),
            _ => None,
        }
    }

    pub fn is_replaying(&self) -> bool {
        !matches!(self.holding, Holding::Pages { .. })
    }

    pub fn has_most_pages(&self) -> bool {
        !matches!(self.holding, Holding::Pages { has_most_pages: false, .. })
    }

    pub fn is_responsive(&self) -> bool {
        self.unresponsive_since.is_none()
    }

    pub fn has_host_failed(&self) -> bool {
        !self.is_responsive() && !self.has_stalled
    }

    /// Returns whether a failover could use it now.
    pub fn is_available(&self) -> bool {
        self.is_ready && self.is_responsive()
    }

    pub fn has_caught_up(&self) -> bool {
        matches!(&self.holding, Holding::Following { progress, catch_up_step, .. }
            if progress.has_confirmed(*catch_up_step))
    }

    /// Stops using the replica. A later transfer takes over its process.
    pub fn keep_only_pages(&mut self) {
        if self.is_replaying() {
            let replaced = self.get_replica();
            self.holding =
                Holding::Pages { replaced, has_most_pages: true, refresh_at: HostTime(0) };
            self.is_ready = false;
        }
    }

    /// Counts a failure, after which only the pages are of use.
    pub fn record_failure(&mut self) {
        self.keep_only_pages();
        self.is_ready = false;
        self.failure_count += 1;
    }

    pub fn describe_location(&self) -> SpareLocation {
        SpareLocation {
            host: self.host.clone(),
            replica: self.get_replica().filter(|_| self.is_replaying()),
            is_ready: self.is_available(),
            has_most_pages: self.has_most_pages(),
            cost: self.cost,
        }
    }

    /// Handles the answer to `Follow`.
    fn handle_position(&mut self, now: HostTime, offer: &Offer, log: &RetainedLog, step: Step) {
        let Holding::Attaching { replica, .. } = self.holding else { return };
        match offer.position.filter(|position| log.can_continue_from(*position)) {
            Some(position) if offer.is_attached => {
                let progress = Box::new(FollowerProgress::new(now, position));
                self.holding = Holding::Following {
                    replica,
                    progress,
                    catch_up_step: step,
                    snapshot_step: None,
                };
            }
            Some(_) => {}
            None => self.keep_only_pages(),
        }
    }
}

/// The spares of one leader, at most one on each host, and the hosts on which one has lately failed.
#[derive(Debug, Default)]
pub(super) struct SpareSet {
    pub spares: Vec<Spare>,
    /// Each with the end of its exclusion.
    excluded_hosts: Vec<(AgentId, HostTime)>,
    /// The latest of those that was excluded for a drift of its spare. It keeps those pages for as long.
    drifted_host: Option<HostIdentity>,
}

impl SpareSet {
    pub fn find_by_host(&mut self, agent: AgentId) -> Option<&mut Spare> {
        self.spares.iter_mut().find(|spare| spare.host.agent == agent)
    }

    pub fn find_by_replica(&mut self, replica: ReplicaId) -> Option<&mut Spare> {
        self.spares.iter_mut().find(|spare| spare.get_replica() == Some(replica))
    }

    /// Returns the spare that the other member should use in a takeover.
    pub fn find_best_spare(&self) -> Option<&Spare> {
        let rank_spare = |spare: &&Spare| {
            (
                spare.is_available(),
                !spare.is_second && !spare.is_temporary,
                spare.is_ready,
                spare.is_responsive(),
                spare.has_most_pages(),
            )
        };
        self.spares.iter().max_by_key(rank_spare)
    }

    /// Returns the spare that would make a snapshot smallest, among those that satisfy `is_allowed`.
    pub fn find_pages(&self, is_allowed: impl Fn(&Spare) -> bool) -> Option<&Spare> {
        (self.spares.iter())
            .filter(|spare| !spare.is_replaying() && spare.is_responsive() && is_allowed(spare))
            .filter(|spare| spare.offer_deadline.is_none())
            .max_by_key(|spare| (spare.has_most_pages(), spare.is_ready))
    }

    /// Sets what the spare on `host` holds, and adds that spare if it is new.
    pub fn set_holding(&mut self, host: &HostIdentity, holding: Holding) -> &mut Spare {
        let (failure_count, is_second, was_placed_as_second) = (self.find_by_host(host.agent))
            .map(|spare| (spare.failure_count, spare.is_second, spare.was_placed_as_second))
            .unwrap_or_default();
        self.spares.retain(|spare| spare.host.agent != host.agent);
        if self.spares.len() == MAX_SPARE_COUNT {
            self.spares.remove(self.spares.iter().position(|spare| !spare.is_ready).unwrap_or(0));
        }
        self.spares.push_mut(Spare {
            host: host.clone(),
            holding,
            is_ready: false,
            unresponsive_since: None,
            host_failed_at: None,
            has_stalled: false,
            was_blocked: false,
            has_lagged_with_primary: false,
            offer_deadline: None,
            is_second,
            was_placed_as_second,
            is_temporary: false,
            cost: TransferCost::default(),
            failure_count,
            inherited_snapshot_step: Step(0),
        })
    }

    /// Adds `spare` of the preceding epoch, as a second spare until it proves to be the best.
    pub fn inherit_spare(&mut self, now: HostTime, spare: &Spare) {
        let holding = match spare.holding {
            Holding::Attaching { replica, .. } | Holding::Following { replica, .. } => {
                Holding::create_attaching(now, replica)
            }
            Holding::Pages { replaced, has_most_pages, refresh_at } => {
                Holding::Pages { replaced, has_most_pages, refresh_at }
            }
        };
        let inherited = self.set_holding(&spare.host, holding);
        inherited.is_second = true;
        inherited.inherited_snapshot_step = spare.get_snapshot_step();
        inherited.was_placed_as_second = spare.was_placed_as_second;
        inherited.unresponsive_since = spare.unresponsive_since;
    }

    /// Notes that `host` holds pages, and returns its spare. A replica there is kept.
    pub fn add_pages(&mut self, host: &HostIdentity, has_most_pages: bool) -> &mut Spare {
        if self.find_by_host(host.agent).is_none() {
            self.set_holding(host, Holding::create_pages(false));
        }
        let spare = self.find_by_host(host.agent).expect("the host has a spare");
        if let Holding::Pages { has_most_pages: stored, .. } = &mut spare.holding {
            *stored |= has_most_pages;
        }
        spare
    }

    /// Adds the spare at `location`, unless its host has one.
    pub fn add_location(&mut self, now: HostTime, location: &SpareLocation) {
        if self.find_by_host(location.host.agent).is_some() {
            return;
        }
        let holding = match location.replica {
            Some(replica) => Holding::create_attaching(now, replica),
            None => Holding::create_pages(location.has_most_pages),
        };
        self.set_holding(&location.host, holding).cost = location.cost;
    }

    /// Adds the `replica` that has sent `offer`, or continues its attachment. It has caught up once it
    /// has confirmed `committed_step`.
    pub fn accept_offer(
        &mut self,
        now: HostTime,
        replica: ReplicaId,
        offer: &Offer,
        log: &RetainedLog,
        committed_step: Step,
    ) {
        if self.find_by_replica(replica).is_none() {
            self.set_holding(&offer.host, Holding::create_attaching(now, replica));
        }
        if let Some(spare) = self.find_by_replica(replica) {
            spare.handle_position(now, offer, log, committed_step);
        }
    }

    /// Notes that `replica` no longer exists. Its host keeps the pages of a retired one for a short time.
    pub fn handle_gone(&mut self, replica: ReplicaId) {
        if let Some(spare) = self.find_by_replica(replica).filter(|spare| spare.is_replaying()) {
            spare.record_failure();
        }
    }

    /// Updates the state of each spare, and forgets those that are of no use any more.
    pub fn update_spares<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        execution: &Execution,
        log: &RetainedLog,
        observing_since: HostTime,
        undisputed_step: Step,
    ) {
        for spare in &mut self.spares {
            if let Some(progress) = spare.get_progress_mut() {
                progress.verify_digests(execution, log);
                progress.update_backlog(context.now, execution);
                let has_drifted = progress.drift_step.is_some_and(|step| step <= undisputed_step);
                if has_drifted
                    || progress.was_preempted()
                    || progress.count_missing_bytes(log) > MAX_BUFFERED_BYTES as u64
                {
                    spare.record_failure();
                }
                if has_drifted && spare.failure_count >= MAX_FAILURE_COUNT {
                    self.drifted_host = Some(spare.host.clone());
                }
            }
            // The backup can continue from a snapshot only once it has the step of that snapshot.
            spare.is_ready |= spare.has_caught_up()
                && matches!(spare.holding, Holding::Following { snapshot_step, .. }
                    if snapshot_step <= Some(execution.metadata.committed_step));
            if spare.offer_deadline.take_if(|deadline| context.is_due(*deadline)).is_some() {
                spare.record_failure();
            }
            let stall_deadline = match &spare.holding {
                Holding::Attaching { started_at, .. } => {
                    Some((*started_at).max(observing_since) + STALL_TIMEOUT)
                }
                Holding::Following { progress, .. }
                    if progress.get_acknowledgement().is_some_and(|it| it.is_blocked) =>
                {
                    Some(context.now)
                }
                Holding::Following { progress, .. } => {
                    let stall_deadline = progress.get_stall_deadline(execution, observing_since);
                    stall_deadline
                        .into_iter()
                        .chain(progress.get_silence_deadline(observing_since))
                        .min()
                }
                Holding::Pages { .. } => None,
            };
            let has_host_failed =
                context.environment.get_health(spare.host.agent) == PeerHealth::Failed;
            if has_host_failed {
                spare.host_failed_at = Some(context.now);
            }
            spare.has_stalled =
                !has_host_failed && stall_deadline.is_some_and(|deadline| context.is_due(deadline));
            let is_unresponsive = has_host_failed || spare.has_stalled;
            spare.unresponsive_since =
                is_unresponsive.then(|| spare.unresponsive_since.unwrap_or(context.now));
        }
        let is_useless = |spare: &Spare, now: HostTime| {
            spare.failure_count >= MAX_FAILURE_COUNT
                || spare.unresponsive_since.is_some_and(|since| now - since >= LOG_RETENTION)
        };
        while let Some(spare) = self.spares.iter().find(|spare| is_useless(spare, context.now)) {
            self.exclude_host(context.now, spare.host.agent);
        }
    }

    /// Stops using the replicas whose memory digests differ from the local ones by `undisputed_step`.
    pub fn reject_memory_drift(&mut self, undisputed_step: Step) {
        let has_drifted = |spare: &&mut Spare| {
            (spare.get_progress().and_then(|it| it.memory_drift_step))
                .is_some_and(|step| step <= undisputed_step)
        };
        self.spares.iter_mut().filter(has_drifted).for_each(Spare::record_failure);
    }

    /// Forgets the spare on the host of `agent`, and places no other there for a while.
    pub fn exclude_host(&mut self, now: HostTime, agent: AgentId) {
        self.spares.retain(|spare| spare.host.agent != agent);
        self.excluded_hosts.retain(|(_, until)| now < *until);
        if self.excluded_hosts.len() == MAX_EXCLUDED_HOST_COUNT {
            self.excluded_hosts.remove(0);
        }
        self.excluded_hosts.push((agent, now + EXCLUSION_TIME));
    }

    /// Ends the exclusion of the host whose spare has drifted, and lists its pages, if it satisfies `is_needed`.
    pub fn restore_drifted_host(
        &mut self,
        now: HostTime,
        is_needed: impl Fn(&HostIdentity) -> bool,
    ) {
        if let Some(host) = self.drifted_host.take()
            && self.is_excluded(now, host.agent)
            && is_needed(&host)
        {
            self.excluded_hosts.retain(|(agent, _)| *agent != host.agent);
            self.add_pages(&host, true).failure_count = MAX_FAILURE_COUNT - 1;
        }
    }

    pub fn list_excluded_hosts(&self, now: HostTime) -> impl Iterator<Item = AgentId> {
        self.excluded_hosts.iter().filter(move |(_, until)| now < *until).map(|(agent, _)| *agent)
    }

    pub fn is_excluded(&self, now: HostTime, agent: AgentId) -> bool {
        self.list_excluded_hosts(now).any(|excluded| excluded == agent)
    }

    /// Lets the next attempt use the host that was excluded first, or a spare that has stalled, since
    /// there is no other.
    pub fn forgive_hosts(&mut self, environment: &impl Environment) {
        if !self.excluded_hosts.is_empty() {
            self.excluded_hosts.remove(0);
        }
        for spare in &mut self.spares {
            if !spare.is_responsive()
                && environment.get_health(spare.host.agent) != PeerHealth::Failed
            {
                spare.record_failure();
                spare.unresponsive_since = None;
            }
        }
    }

    /// Frees the spares that satisfy `is_redundant`.
    pub fn dismiss_spares(
        &mut self,
        environment: &mut impl Environment,
        sender: Sender,
        is_redundant: impl Fn(&Spare) -> bool,
    ) {
        for spare in self.spares.extract_if(.., |spare| is_redundant(spare)) {
            match spare.get_replica() {
                Some(replica) => sender
                    .open_channel(replica, &spare.host)
                    .send_body(environment, PeerBody::Dismissed),
                // A request to a failed host could arrive after that host has been chosen again.
                None if spare.is_responsive() => {
                    environment.perform_action(Action::DropPages(spare.host))
                }
                None => {}
            }
        }
    }
}
