//! The primary of an epoch, once it has adopted the highest log of a seal quorum.

mod backup_retention;
mod certification;
mod change;
mod commit;
mod comparison;
mod conflicts;
mod copies;
mod deferral;
mod drift;
mod hand_over;
mod membership;
mod progress;
mod round_trip;
mod transmission;

use std::time::Duration;

use understudy_protocol::ids::{ReplicaId, Step};
use understudy_protocol::prefetch::prefetch_value;
use understudy_protocol::records::Member;
use understudy_protocol::replication::{Body, Departure, DriftCounts, Entry, TakeoverCause};
use understudy_protocol::time::HostTime;

use self::backup_retention::BackupRetention;
use self::change::Change;
use self::copies::Copies;
pub use self::drift::DriftSteps;
use self::drift::Votes;
use self::hand_over::DepartureScan;
use self::progress::{Condition, Progress};
use super::claimant::{Claimant, SealedMember};
use super::environment::Environment;
use super::log::{Boundary, LoggedDigest};
use super::members::JointQuorum;
use super::release::PendingDigests;
use super::slowness::SlownessMonitor;
use super::state::ReplicaState;
use super::timers::{MIN_REMOVAL_DELAY, OFFER_TIMEOUT, SILENCE_TIMEOUT, Timer};
use crate::detector::PeerHealth;

/// The bound on the unreleased bytes of the log, at which the primary appends no record. As many are
/// retained for followers, which need a snapshot if they lack more.
const MAX_BACKLOG_BYTES: u64 = 16 << 20;

/// Whether the process of a primary can continue the log.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Authority {
    /// It has yet to run the step of the binding digest entry.
    Pending,
    /// It has reproduced that entry. Only then does the primary append records and digest entries, or
    /// send snapshots.
    Established,
    /// It has another result, does not exist, or is a copy that a certified member should succeed.
    Refuted,
}

#[derive(Debug)]
pub(super) struct Primary {
    replica: ReplicaId,
    started_at: HostTime,
    /// The end of the start entry, or of a later retraction.
    start_offset: u64,
    /// The latest step that was late here, or that an earlier primary has appended. All later ones were short.
    long_step: Step,
    /// No earlier primary has a lease after this time.
    lease_wait_end: HostTime,
    /// The time of the latest update.
    updated_at: HostTime,
    /// The end of the latest local pause. Answers to earlier requests confirm nothing.
    resumed_at: HostTime,
    /// Whether no update since then has had the answers of a commit quorum.
    is_resuming: bool,
    /// The latest call that was late, or followed a pause.
    delayed_at: HostTime,
    /// The followers must answer a request of this time or a later one.
    required_time: HostTime,
    authority: Authority,
    /// The step of the binding digest entry with which `authority` was established.
    adopted_step: Step,
    refuted_since: Option<HostTime>,
    quorum: JointQuorum,
    /// The other members, and the learners.
    followers: Vec<Progress>,
    backup: Option<ReplicaId>,
    backup_retention: BackupRetention,
    /// The lazy follower that gets the log in batches.
    deferred_follower: Option<ReplicaId>,

    /// The last digest entry that is not retracted.
    last_digest: Option<LoggedDigest>,
    pending_digests: PendingDigests,
    /// Whether a step that no digest entry covers has output.
    has_output: bool,
    /// The bytes that all followers must acknowledge.
    flushed_offset: u64,
    /// The records that the backup runs at once.
    backup_boundary: Boundary,
    previewed_offset: u64,
    next_trim_at: HostTime,

    votes: Votes,
    drift_steps: DriftSteps,
    /// The counters that the record should have.
    counts: DriftCounts,
    change: Option<Change>,
    next_change_at: HostTime,
    /// When this primary learned of the latest write to the record.
    stored_at: HostTime,
    removal_delay: Duration,
    copies: Copies,

    slowness: SlownessMonitor,
    /// Since when the local process has been blocked.
    blocked_since: Option<HostTime>,
    /// The step that the local process must finish before the log may discard the only other process.
    probe_step: Option<Step>,
    /// Since when too few members have been available for a commit, and the arbiter for a change.
    frozen_since: Option<HostTime>,
    /// Since when a member has reproduced the binding digest entry, while the local process has yet to reach it.
    overtaken_since: Option<HostTime>,
    /// The follower that is asked to take over, and why.
    hand_over: Option<(ReplicaId, TakeoverCause)>,
    next_hand_over_at: HostTime,
    departure_scan: Option<DepartureScan>,
}

impl Primary {
    /// Appends the start entry to the adopted log.
    pub fn new(
        now: HostTime,
        state: &mut ReplicaState,
        lease_wait_end: HostTime,
        sealed_members: &[SealedMember],
    ) -> Self {
        state.timers = Default::default();
        state.timers.set_timer(Timer::LeaseWait, lease_wait_end);
        state.log.truncate_after(u64::MAX);

        let mut followers: Vec<_> = state.configuration.members[1..]
            .iter()
            .map(|it| Progress::new(now, it.clone()))
            .collect();
        for follower in &mut followers {
            if let Some(sealed) = sealed_members.iter().find(|it| it.replica == follower.get_id()) {
                follower.probe_position(&state.log, sealed.reply.log_end);
                follower.record_execution(now, sealed.reply.execution);
            }
            if state.gone_members.contains(&follower.get_id()) {
                follower.condition = Condition::Gone;
            }
        }
        // A log that has the rank of this epoch must also have the retraction.
        let binding = commit::find_binding_digest_with(state, &followers);
        let retraction_offset = (binding != state.log.find_last_digest(|_| true))
            .then(|| binding.map_or(0, |digest| digest.position.offset));
        let start =
            state.log.append_entry(&Entry::Start { epoch: state.get_epoch(), retraction_offset });
        state.restore_dropped_records();
        let random_share = state.random.f32();
        Self {
            replica: state.get_id(),
            started_at: now,
            start_offset: start.position.offset,
            long_step: state.log.get_end().step,
            lease_wait_end,
            updated_at: now,
            resumed_at: HostTime(0),
            is_resuming: false,
            delayed_at: HostTime(0),
            required_time: now,
            authority: Authority::Pending,
            adopted_step: Step(0),
            refuted_since: None,
            quorum: JointQuorum { current: state.get_members(), proposed: None },
            followers,
            backup: None,
            backup_retention: BackupRetention::default(),
            deferred_follower: None,
            last_digest: binding,
            pending_digests: PendingDigests::default(),
            has_output: true,
            flushed_offset: start.position.offset,
            backup_boundary: start,
            previewed_offset: start.position.offset,
            next_trim_at: now + OFFER_TIMEOUT,
            votes: Votes::default(),
            drift_steps: DriftSteps::default(),
            counts: state.configuration.counts,
            change: None,
            next_change_at: now,
            stored_at: now,
            removal_delay: MIN_REMOVAL_DELAY.mul_f32(1.0 + random_share),
            copies: Copies::default(),
            slowness: SlownessMonitor::new(state.settings.failure_timeout, random_share),
            blocked_since: None,
            probe_step: None,
            frozen_since: None,
            overtaken_since: None,
            hand_over: None,
            next_hand_over_at: now,
            departure_scan: None,
        }
    }

    /// Creates the primary that `claimant` becomes.
    pub fn from_claimant(now: HostTime, state: &mut ReplicaState, claimant: &Claimant) -> Self {
        let lease_wait_end = claimant.find_lease_end(now, state);
        let mut primary = Self::new(now, state, lease_wait_end, claimant.get_sealed_members());
        for follower in &mut primary.followers {
            let seal_duration = now - claimant.get_start_time();
            follower.round_trip.predict_sample(2 * seal_duration);
            follower.response_time.record_seal(seal_duration);
            let log_end = claimant.find_polled_log_end(follower.get_id(), state);
            if let Some(log_end) = log_end.filter(|_| follower.execution.is_none()) {
                follower.probe_position(&state.log, log_end);
            }
        }
        primary
    }

    pub fn prefetch_state(&self) {
        prefetch_value(self);
        prefetch_value(&self.followers[..]);
    }

    fn find_follower(&self, replica: ReplicaId) -> Option<&Progress> {
        self.followers.iter().find(|follower| follower.get_id() == replica)
    }

    fn find_follower_mut(&mut self, replica: ReplicaId) -> Option<&mut Progress> {
        self.followers.iter_mut().find(|follower| follower.get_id() == replica)
    }

    fn list_members(&self) -> impl Iterator<Item = &Progress> + Clone {
        self.followers.iter().filter(|it| self.quorum.current.contains(it.get_id()))
    }

    /// Returns the members and learners other than this primary.
    pub fn list_peers(&self) -> impl Iterator<Item = &Member> {
        self.followers.iter().map(|follower| &follower.member)
    }

    pub fn lacks_learner_host(&self) -> bool {
        self.copies.lacks_host
    }

    pub fn find_adopted_step(&self) -> Option<Step> {
        (self.authority == Authority::Established).then_some(self.adopted_step)
    }

    pub fn get_drift_steps(&self) -> DriftSteps {
        self.drift_steps
    }

    /// Returns the learners whose results a successor may need for a vote.
    pub fn list_voting_learners(&self) -> impl Iterator<Item = &Member> {
        (self.followers.iter())
            .filter(|it| it.is_voter() && !self.quorum.current.contains(it.get_id()))
            .map(|follower| &follower.member)
    }

    /// Returns whether a learner of the previous primary may still be unknown. That primary offers its
    /// learners with its first report, which may overtake them.
    fn may_get_offer(&self, now: HostTime) -> bool {
        now - self.started_at < OFFER_TIMEOUT
            && self.list_members().any(|member| member.answered_request_at <= self.started_at)
    }

    pub fn find_last_received_at(&self, replica: ReplicaId) -> Option<HostTime> {
        self.find_follower(replica).map(|follower| follower.last_received_at)
    }

    pub fn get_backup(&self) -> Option<ReplicaId> {
        self.backup
    }

    /// Returns the greatest value that a commit quorum has reached, if this primary has `own_value`.
    fn find_quorum_value<T: Ord + Copy + Default>(
        &self,
        own_value: T,
        get_value: impl Fn(&Progress) -> T,
    ) -> T {
        self.quorum
            .find_quorum_value(|replica| self.get_member_value(replica, own_value, &get_value))
    }

    fn get_member_value<T>(
        &self,
        replica: ReplicaId,
        own_value: T,
        get_value: impl Fn(&Progress) -> T,
    ) -> T {
        match replica == self.replica {
            true => own_value,
            false => {
                get_value(self.find_follower(replica).expect("each possible member is a follower"))
            }
        }
    }

    /// Returns whether no earlier primary can still send to players.
    pub fn has_waited_for_leases(&self, now: HostTime) -> bool {
        now >= self.lease_wait_end
    }

    /// Returns whether a commit quorum has answered a request that was sent at `time` or later.
    pub fn is_confirmed_since(&self, time: HostTime) -> bool {
        self.find_quorum_value(HostTime(u64::MAX), |follower| follower.answered_request_at) >= time
    }

    /// Makes all followers answer, and grant a lease.
    pub fn request_answers(&mut self, now: HostTime) {
        if self.is_confirmed_since(self.required_time) {
            self.required_time = now;
        }
    }

    /// Voids the leases, and appends no record until a commit quorum has answered again.
    pub fn void_leases(&mut self, now: HostTime) {
        (self.resumed_at, self.required_time, self.is_resuming) = (now, now, true);
        self.followers.iter_mut().for_each(|follower| follower.lease_expiry = HostTime(0));
    }

    /// Voids the leases, unless it awaits the answers after an earlier pause. A primary that is paused before each
    /// call could otherwise use no answer. The clock has run, so it shows which leases have expired.
    pub fn record_pause(&mut self, now: HostTime) {
        if !self.is_resuming {
            self.void_leases(now);
        }
    }

    pub fn record_delay(&mut self, now: HostTime) {
        self.delayed_at = now;
        let delay = now - self.updated_at;
        self.followers.iter_mut().for_each(|follower| follower.record_delay(now, delay));
    }

    pub fn record_gone(&mut self, replica: ReplicaId) {
        if let Some(follower) = self.find_follower_mut(replica) {
            follower.condition = Condition::Gone;
        }
    }

    /// Handles a message of the current epoch from `sender`, and returns the answer.
    pub fn handle_body(
        &mut self,
        now: HostTime,
        state: &ReplicaState,
        sender: ReplicaId,
        body: &Body<'_>,
    ) -> Option<Body<'static>> {
        if let Body::Offer { member, sequence, .. } = body {
            let is_own_offer = member.replica == sender;
            let is_accepted = (is_own_offer || self.quorum.current.contains(sender))
                && self.accept_learner(now, state, member);
            return (is_own_offer && !is_accepted)
                .then_some(Body::Dismissed { sequence: *sequence });
        }
        if let Body::Depart(departure) = body
            && !self.quorum.is_possible_member(sender)
        {
            self.start_departure_comparison(state, sender);
            if **departure == Departure::Eviction || !self.is_memory_needed(sender) {
                self.followers.retain(|follower| follower.get_id() != sender);
                return Some(Body::Dismissed { sequence: 0 });
            }
        }
        let resumed_at = self.resumed_at;
        let Some(follower) = self.find_follower_mut(sender) else {
            return Some(state.describe_configuration(true));
        };
        match body {
            Body::Acknowledgement(report) => {
                follower.handle_report(now, report, &state.log, resumed_at)
            }
            Body::Sealed(reply) if follower.execution.is_none() => {
                follower.probe_position(&state.log, reply.log_end);
                follower.record_execution(now, reply.execution);
            }
            Body::Poll { is_answer: false, .. } => {
                let log_end = state.log.get_end().position;
                return Some(Body::Poll { priority: None, log_end, is_answer: true });
            }
            Body::Depart(departure) => follower.departure = Some(((**departure).clone(), now)),
            _ => {}
        }
        None
    }

    /// Makes all decisions that are due. Each part may enable the later ones.
    pub fn update_state(
        &mut self,
        now: HostTime,
        state: &mut ReplicaState,
        environment: &mut impl Environment,
    ) {
        self.updated_at = now;
        self.is_resuming = self.is_resuming && !self.is_confirmed_since(self.resumed_at);
        // During a late local step, a follower may run it too before it reports the earlier ones.
        let process =
            state.process.as_ref().filter(|it| it.is_idle() || !self.votes.needs_all_results());
        let executed_step = process.map_or(Step(0), |it| it.get_executed_step());
        for index in 0..self.followers.len() {
            let demand = self.get_demand(state, &self.followers[index]);
            let expected_step = demand.execution_limit.max(state.released_step).min(executed_step);
            let stall_timeout = self.get_stall_timeout(state, &self.followers[index]);
            let awaited_step = match self.may_run_disputed_step(state, &self.followers[index]) {
                true => Step(0),
                false => demand.required_step.min(state.released_step),
            };
            let follower = &mut self.followers[index];
            let late_step = self.votes.get_late_step();
            follower.measure_catch_up(now, awaited_step, late_step, || {
                environment.estimate_copy_time()
            });
            follower.update_condition(
                now,
                environment.get_health(follower.member.host.agent),
                expected_step,
                stall_timeout,
                state.settings.get_silence_timeout(),
            );
            follower.departure.take_if(|(_, received_at)| now - *received_at > 2 * SILENCE_TIMEOUT);
            follower.lacks_successor_host &=
                matches!(follower.departure, Some((Departure::Drain, _)));
        }
        // Each follower is needed, and a keepalive would confirm its failure only later.
        let is_suspected =
            |it: &Progress| environment.get_health(it.member.host.agent) == PeerHealth::Suspected;
        if self.quorum.current.get_seal_size() == 1
            && self.list_members().any(|it| it.is_idle(now) && is_suspected(it))
        {
            self.request_answers(now);
        }
        self.update_authority(now, state);
        let vote_hand_over = self.update_votes(now, state, environment);
        self.certify_copies(state);
        self.update_copies(now, state, environment);
        self.choose_backup();
        self.release_digests(now, state);
        self.retract_disputed_digests(state);
        self.append_digests(now, state);

        self.update_change(now, state, environment);
        self.update_probe_step(state);
        self.hand_over = vote_hand_over.or_else(|| self.plan_hand_over(now, state, environment));
        self.update_deferral(now, state);
        self.trim_log(now, state);
    }
}
