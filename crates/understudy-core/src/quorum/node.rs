//! The state machine of one replica: its roles, and the calls of its driver.

use understudy_protocol::backlog::BacklogLimits;
use understudy_protocol::ids::{AgentId, Epoch, ReplicaId, Revision, Step};
use understudy_protocol::prefetch::prefetch_value;
use understudy_protocol::records::{MAX_MEMBER_COUNT, Member, ReconfigurationCause};
use understudy_protocol::replication::{
    Body, ClaimPriority, ClockSample, Configuration, Departure, Message, RecordState, TakeoverCause,
};
use understudy_protocol::time::HostTime;

use super::claimant::Claimant;
use super::environment::{ArbiterOperation, ArbiterReply, Completion, Environment, Settings};
use super::follower::{Follower, ProbeWait};
use super::log::MalformedEntry;
use super::primary::{DriftSteps, Primary};
use super::snapshot::{Snapshot, SnapshotError};
use super::state::ReplicaState;
use super::timers::{KEEPALIVE_INTERVAL, SLOW_TAKEOVER_TIME, Timer};

#[derive(Debug)]
pub(super) enum Role {
    Follower(Box<Follower>),
    Claimant(Claimant),
    Primary(Box<Primary>),
    Completed(Completion),
}

/// The control state of one replica of a match. The [module](super) gives the order of the calls.
#[derive(Debug)]
pub struct Node {
    pub(super) state: ReplicaState,
    pub(super) role: Role,
    /// The latest result of `send_messages`, until a later call has been compared with it.
    next_deadline: Option<HostTime>,
}

impl Node {
    /// Creates the primary of a new match. It has no follower until [`Self::request_first_follower`].
    pub fn start_match(now: HostTime, identity: Member, settings: Settings) -> Self {
        let configuration = Configuration {
            epoch: Epoch(1),
            state: RecordState::Unstored,
            revision: Revision(0),
            members: vec![identity.clone()],
            cause: ReconfigurationCause::Start,
            counts: Default::default(),
        };
        let mut state = create_state(identity, settings, configuration);
        let role = Role::Primary(Box::new(Primary::new(now, &mut state, now, &[])));
        Self { state, role, next_deadline: None }
    }

    /// Creates a learner whose process holds `snapshot`. `identity` is the target of the copy.
    pub fn from_snapshot(
        now: HostTime,
        identity: Member,
        settings: Settings,
        snapshot: Snapshot,
    ) -> Result<Self, SnapshotError> {
        // A member that had lost its state would break its promises.
        if snapshot.configuration.find_member_index(identity.replica).is_some() {
            return Err(SnapshotError::Inconsistent);
        }
        let mut state = create_state(identity, settings, snapshot.configuration.clone());
        snapshot.install_state(&mut state, false)?;
        let mut follower = Follower::new(now, &mut state);
        follower.record_snapshot(&state);
        Ok(Self { state, role: Role::Follower(Box::new(follower)), next_deadline: None })
    }

    /// Replaces the process of this follower by one that holds `snapshot`.
    pub fn load_snapshot(&mut self, snapshot: Snapshot) -> Result<(), SnapshotError> {
        let (expected, actual) = (self.state.get_epoch(), snapshot.configuration.epoch);
        match &mut self.role {
            Role::Follower(follower) if expected == actual => {
                snapshot.install_state(&mut self.state, follower.receiver.is_matched())?;
                follower.record_snapshot(&self.state);
                Ok(())
            }
            _ => Err(SnapshotError::WrongEpoch { expected, actual }),
        }
    }

    /// Handles a message for this replica. Returns an answer for the source of the datagram.
    pub fn handle_message(
        &mut self,
        now: HostTime,
        message: &Message<'_>,
    ) -> Result<Option<Message<'static>>, MalformedEntry> {
        let (sender, state) = (message.sender, &mut self.state);
        let is_sealed = matches!(self.role, Role::Primary(_));
        let answer = match (&message.body, &mut self.role) {
            _ if message.receiver != state.get_id() || sender == state.get_id() => None,
            (Body::ReplicaNotFound, _) => {
                self.record_gone(sender);
                None
            }
            (
                Body::Configuration { configuration, is_sealed: is_sender_sealed, returned_epoch },
                role,
            ) => {
                state.returned_epoch = state.returned_epoch.max(*returned_epoch);
                if let Role::Primary(primary) = role
                    && state.is_closed()
                    && configuration.epoch > state.get_epoch()
                    && configuration.is_valid()
                    && !primary.record_rejection(sender)
                {
                    // It gives up closing, and steps down below.
                    state.returned_epoch = state.get_epoch();
                }
                let is_stale = state.configuration.is_later_than(configuration);
                self.adopt_configuration(now, configuration, *is_sender_sealed);
                is_stale.then(|| self.state.describe_configuration(is_sealed))
            }
            // If the sender has the later epoch, it answers this with its configuration.
            _ if message.epoch != state.get_epoch() => {
                Some(state.describe_configuration(is_sealed))
            }
            (Body::Dismissed { sequence }, Role::Follower(_)) => {
                // Without a report since the offer, no claim can name this learner.
                if (*sequence == state.report_count || state.departure.is_some())
                    && !state.is_member()
                {
                    self.role = Role::Completed(Completion::Retired);
                }
                None
            }
            (body, Role::Follower(follower)) => follower.handle_body(now, state, sender, body)?,
            (body, Role::Claimant(claimant)) => {
                claimant.handle_body(now, state, sender, body).map(|()| None)?
            }
            (body, Role::Primary(primary)) => {
                if let Body::Offer { member, absence, .. } = body
                    && state.configuration.find_member_index(sender).is_some()
                {
                    state.absences.record_report(now, member, *absence);
                }
                primary.handle_body(now, state, sender, body)
            }
            (_, Role::Completed(_)) => None,
        };
        Ok(answer.map(|body| self.state.create_message(sender, body)))
    }

    /// Handles the answer to the request in flight.
    pub fn handle_arbiter_reply(&mut self, now: HostTime, reply: ArbiterReply) {
        let mut has_changed = false;
        match reply {
            ArbiterReply::Found(configuration) => {
                has_changed = self.adopt_configuration(now, &configuration, false);
                self.state.arbiter.confirmed_at = Some(now);
            }
            // The request may predate the first record of the match.
            ArbiterReply::Removed | ArbiterReply::RecordLost(_)
                if self.state.arbiter.requested_revision == Revision(0) =>
            {
                self.state.arbiter.confirmed_at = Some(now)
            }
            ArbiterReply::Removed => self.role = Role::Completed(Completion::MatchOver),
            ArbiterReply::RecordLost(content) => {
                self.state.arbiter.lost_in_content =
                    self.state.arbiter.lost_in_content.max(content);
            }
            ArbiterReply::Unavailable => self.state.arbiter.record_timeout(now),
        }
        self.state.finish_request(now, has_changed);
    }

    /// Moves to `configuration` if it is later, and returns whether it did. No other call accepts the
    /// epoch of another primary. `is_sealed` tells that its primary has sealed the earlier epochs.
    fn adopt_configuration(
        &mut self,
        now: HostTime,
        configuration: &Configuration,
        is_sealed: bool,
    ) -> bool {
        let state = &mut self.state;
        let (is_ended, is_new_epoch) =
            (configuration.state == RecordState::Ended, configuration.epoch != state.get_epoch());
        let is_closed = state.is_closed()
            && state.get_epoch().get_generation() == configuration.epoch.get_generation();
        if !configuration.is_valid()
            || matches!(self.role, Role::Completed(_))
            || !(is_ended || configuration.is_later_than(&state.configuration))
            || (is_new_epoch && is_closed && !is_sealed && !is_ended)
            || (!is_new_epoch
                && configuration.get_primary() != state.configuration.get_primary()
                && !is_ended)
        {
            return false;
        }
        let previous = std::mem::replace(&mut state.configuration, configuration.clone());
        state.gone_members.retain(|replica| configuration.find_member_index(*replica).is_some());
        if is_ended {
            self.role = Role::Completed(Completion::MatchOver);
        } else if is_new_epoch {
            if matches!(&self.role, Role::Primary(primary) if primary.has_waited_for_leases(now)) {
                state.returned_epoch = state.returned_epoch.max(previous.epoch);
            }
            let running_probe = match &self.role {
                Role::Primary(primary) => primary.find_running_probe(state),
                _ => None,
            };
            state.timers = Default::default();
            state.drop_unstored_entries();
            self.role = match &self.role {
                role if configuration.get_primary().replica == state.get_id() => {
                    let polled_logs = match role {
                        Role::Follower(follower) => follower.list_polled_logs(now, state),
                        _ => Vec::new(),
                    };
                    Role::Claimant(Claimant::new(now, state, polled_logs))
                }
                Role::Follower(follower) => {
                    Role::Follower(Box::new(follower.enter_epoch(now, state)))
                }
                role => {
                    let mut follower = Follower::new(now, state);
                    follower.probe_wait = running_probe
                        .map(|(step, started_at)| ProbeWait::Running { step, started_at });
                    if let Role::Primary(primary) = role {
                        follower.former_learners =
                            (primary.list_voting_learners())
                                .filter(|it| !state.absences.is_overdue(it.replica))
                                .chain(configuration.members[1..].iter().filter(|it| {
                                    state.absences.find_duration(it.replica).is_some()
                                }))
                                .cloned()
                                .collect();
                        // It may receive no message. Its successor then removes it before it claims again.
                        if primary.are_all_members_silent() {
                            let timeout = 2 * state.settings.get_silence_timeout();
                            state.timers.set_timer(Timer::Silence, now + timeout);
                            let has_rival = previous.cause == ReconfigurationCause::PrimaryLost
                                && previous.members.last() == Some(configuration.get_primary());
                            follower.rival_seen_at = has_rival.then_some(now);
                            state.rival_epoch = Some(configuration.epoch)
                                .filter(|epoch| *epoch == previous.epoch.get_next());
                        }
                    }
                    Role::Follower(Box::new(follower))
                }
            };
        } else if let Role::Primary(primary) = &mut self.role {
            primary.record_configuration(now, state);
        } else if let Role::Follower(follower) = &mut self.role {
            follower.rival_seen_at = follower.rival_seen_at.map(|_| now);
            if previous.find_member_index(state.get_id()).is_none() {
                follower.reset_suspicion();
            }
        }
        true
    }

    fn record_gone(&mut self, replica: ReplicaId) {
        let state = &mut self.state;
        if state.configuration.find_member_index(replica).is_some()
            && !state.gone_members.contains(&replica)
        {
            state.gone_members.push(replica);
        }
        if let Role::Primary(primary) = &mut self.role {
            primary.record_gone(replica);
        }
    }

    /// Notes that `agent` has been replaced or removed, so that its replicas cannot say that they are gone.
    pub fn record_agent_removal(&mut self, agent: AgentId) {
        let replicas: Vec<_> =
            self.list_peers().filter(|it| it.host.agent == agent).map(|it| it.replica).collect();
        replicas.into_iter().for_each(|replica| self.record_gone(replica));
    }

    /// Notes that the clock of the host has stood still until `now`. No earlier lease is used.
    pub fn record_clock_pause(&mut self, now: HostTime) {
        match &mut self.role {
            Role::Follower(follower) => follower.reset_silence(now, &mut self.state),
            Role::Primary(primary) => primary.void_leases(now),
            Role::Claimant(_) | Role::Completed(_) => {}
        }
        self.record_delay(now);
    }

    /// Notes that this replica has not run until `now`, for so long that a follower may have taken over.
    pub fn record_pause(&mut self, now: HostTime) {
        if let Role::Primary(primary) = &mut self.role {
            primary.record_pause(now);
        }
        self.record_delay(now);
    }

    /// Notes that messages may have waited unread until `now`. That restarts each timeout at most once, so that
    /// a replica which is always late still detects failures.
    fn record_delay(&mut self, now: HostTime) {
        match &mut self.role {
            Role::Follower(follower) => follower.record_delay(now, &mut self.state),
            Role::Primary(primary) => primary.record_delay(now),
            Role::Claimant(_) | Role::Completed(_) => {}
        }
    }

    /// Makes all decisions that are due, and sends claims.
    pub fn update_state(&mut self, now: HostTime, environment: &mut impl Environment) {
        if let Some(delay) = self.next_deadline.take().map(|deadline| now - deadline) {
            if let Role::Primary(primary) = &mut self.role {
                primary.record_late_call(now, delay);
            }
            // The deadline was up to a keepalive interval after the latest message to the followers.
            if delay + KEEPALIVE_INTERVAL > self.state.settings.get_silence_timeout() {
                self.record_pause(now);
            } else if delay > self.state.settings.lease_duration {
                self.record_delay(now);
            }
        }
        self.sample_absences(now, environment);
        let state = &mut self.state;
        match &mut self.role {
            Role::Follower(follower) => {
                if let Some(completion) = follower.update_state(now, state, environment) {
                    self.role = Role::Completed(completion);
                }
            }
            Role::Claimant(claimant) => {
                if claimant.update_state(now, state, environment) {
                    self.role =
                        Role::Primary(Box::new(Primary::from_claimant(now, state, claimant)));
                }
            }
            Role::Primary(primary) => {
                if let Some(next_primary) = primary.advance_generation(now, state) {
                    **primary = next_primary;
                }
            }
            Role::Completed(_) => {}
        }
        if let Role::Primary(primary) = &mut self.role {
            primary.update_state(now, state, environment);
        }
    }

    /// Sends what is due, and returns when the driver must call [`Self::update_state`] and this again.
    /// That includes `driver_deadline`, since the lateness of the next call shows pauses and a lack of CPU.
    pub fn send_messages(
        &mut self,
        now: HostTime,
        driver_deadline: Option<HostTime>,
        environment: &mut impl Environment,
    ) -> Option<HostTime> {
        let state = &mut self.state;
        match &mut self.role {
            Role::Follower(follower) => follower.send_messages(now, state, environment),
            Role::Claimant(claimant) => claimant.send_messages(now, state, environment),
            Role::Primary(primary) => primary.send_messages(now, state, environment),
            Role::Completed(_) => {
                let members =
                    state.configuration.members.iter().filter(|it| it.replica != state.get_id());
                for member in members.filter(|_| state.configuration.state == RecordState::Ended) {
                    state.send_body(environment, member, state.describe_configuration(false));
                }
                return None;
            }
        }
        if state.arbiter.needs_read(now) && state.can_send_request(now) {
            state.send_request(environment, ArbiterOperation::Read, false);
        }
        self.next_deadline =
            state.timers.find_next_deadline(now).into_iter().chain(driver_deadline).min();
        self.next_deadline
    }

    /// Reads the record: a player knows a later epoch, the host was away, or the arbiter has lost data.
    pub fn request_record(&mut self) {
        self.state.arbiter.is_read_requested = true;
    }

    /// Makes the primary of a new match find a follower, and create the record.
    pub fn request_first_follower(&mut self) {
        if let Role::Primary(primary) = &mut self.role {
            primary.request_first_follower();
        }
    }

    /// Makes a following member claim without a poll. The request lapses after 100 ms.
    pub fn request_takeover(&mut self, now: HostTime, cause: TakeoverCause) {
        if let Role::Follower(follower) = &mut self.role {
            follower.request_takeover(now, cause);
        }
    }

    /// Makes a primary renew its lease if that has expired, since it has output to send.
    pub fn request_lease(&mut self, now: HostTime) {
        if self.get_primary().is_some_and(|primary| primary.find_granted_expiry() <= now) {
            self.request_answers(now);
        }
    }

    /// Makes a primary ask its followers for an answer; see [`Self::is_confirmed_since`].
    pub fn request_answers(&mut self, now: HostTime) {
        if let Role::Primary(primary) = &mut self.role {
            primary.request_answers(now);
        }
    }

    /// Makes this replica leave the match, or withdraws that. A primary hands over first.
    pub fn set_departure(&mut self, departure: Option<Departure>) {
        self.state.departure = departure;
    }

    /// Sets [`Settings::member_count`]. A lower count removes no member.
    pub fn set_member_count(&mut self, member_count: usize) {
        check_member_count(member_count);
        self.state.settings.member_count = member_count;
    }

    /// Asks for the end to be recorded, or withdraws that unless its claim is sent. It is an exit if that
    /// is released, and otherwise a stop.
    pub fn set_end_request(&mut self, now: HostTime, is_requested: bool) {
        self.state.end_requested_at =
            is_requested.then(|| self.state.end_requested_at.unwrap_or(now));
    }

    /// Returns why this replica no longer exists, once that is so.
    pub fn get_completion(&self) -> Option<Completion> {
        if let Role::Completed(completion) = self.role { Some(completion) } else { None }
    }

    /// Returns this replica.
    pub fn get_identity(&self) -> &Member {
        &self.state.identity
    }

    /// Returns the parameters.
    pub fn get_settings(&self) -> &Settings {
        &self.state.settings
    }

    /// Returns the argument of the latest call of [`Self::set_departure`].
    pub fn get_departure(&self) -> Option<&Departure> {
        self.state.departure.as_ref()
    }

    /// Returns whether the arbiter has lost the record since the configuration was written.
    pub fn is_record_lost(&self) -> bool {
        self.state.is_record_lost()
    }

    /// Returns whether a claim of this replica is being sent or repeated, or may still be stored.
    pub fn has_pending_claim(&self, now: HostTime) -> bool {
        self.state.arbiter.is_write_uncertain(now)
            || self.get_primary().is_some_and(Primary::is_claiming)
    }

    /// Returns why this replica has last claimed a new epoch.
    pub fn get_takeover_cause(&self) -> Option<TakeoverCause> {
        self.state.arbiter.takeover_cause
    }

    /// Returns from when only the poll keeps this follower from claiming, unless the primary answers its probe.
    pub fn find_verdict_time(&self) -> Option<HostTime> {
        let Role::Follower(follower) = &self.role else { return None };
        follower.has_verdict.then_some(HostTime(0)).or(self.state.timers.get_deadline(Timer::Probe))
    }

    /// Returns whether this member suspects its primary, claims, or waits for the first release of a new epoch.
    /// A takeover that has lasted `SLOW_TAKEOVER_TIME` waits for more than cores, and no longer counts.
    pub fn is_in_takeover(&self, now: HostTime) -> bool {
        let started_at = match &self.role {
            Role::Follower(follower) => follower.find_takeover_start(now, &self.state),
            Role::Claimant(claimant) => Some(claimant.get_start_time()),
            Role::Primary(_) | Role::Completed(_) => None,
        };
        started_at.is_some_and(|it| now - it < SLOW_TAKEOVER_TIME)
    }

    /// Returns whether this is a primary for which an earlier one may have released `step`.
    pub fn is_step_binding(&self, step: Step) -> bool {
        let binding = self.get_primary().and_then(|it| it.find_binding_digest(&self.state));
        binding.is_some_and(|digest| digest.entry.step >= step)
    }

    /// Returns the last step that an earlier primary may have released, if this is a primary that has reproduced it.
    pub fn find_adopted_step(&self) -> Option<Step> {
        self.get_primary().filter(|_| self.has_process())?.find_adopted_step()
    }

    /// Returns the priority of this replica in a takeover, if it is a follower or learner.
    pub fn get_claim_priority(&self) -> Option<ClaimPriority> {
        let Role::Follower(follower) = &self.role else { return None };
        Some(follower.get_priority(&self.state))
    }

    /// Returns whether this is a primary whose latest search has found no host for a learner.
    pub fn lacks_learner_host(&self) -> bool {
        self.get_primary().is_some_and(Primary::lacks_learner_host)
    }

    /// Returns whether this is a primary whose own delays are a reason to hand over.
    pub fn is_slow(&self, now: HostTime) -> bool {
        self.get_primary().is_some_and(|primary| primary.is_slow(now))
    }

    /// Returns where the results of followers have differed from those of this primary.
    pub fn get_drift_steps(&self) -> DriftSteps {
        self.get_primary().map(Primary::get_drift_steps).unwrap_or_default()
    }

    /// Returns the latest known configuration.
    pub fn get_configuration(&self) -> &Configuration {
        &self.state.configuration
    }

    pub(super) fn get_primary(&self) -> Option<&Primary> {
        if let Role::Primary(primary) = &self.role { Some(primary) } else { None }
    }

    /// Returns what this replica does at present.
    pub fn get_activity(&self) -> Activity {
        match &self.role {
            Role::Primary(primary) if primary.is_ending() => Activity::Ending,
            Role::Primary(primary) if primary.has_all_copies(&self.state) => Activity::Settled,
            Role::Primary(primary) if primary.is_protected() => Activity::Repairing,
            Role::Primary(_) => Activity::Unprotected,
            Role::Claimant(_) => Activity::Sealing,
            Role::Follower(follower) if self.state.is_member() => {
                follower.get_suspicion_time().map_or(Activity::Following, Activity::Suspecting)
            }
            Role::Follower(_) => Activity::Learning,
            Role::Completed(_) => Activity::Ending,
        }
    }

    /// Returns the other replicas whose hosts must be watched.
    pub fn list_peers(&self) -> impl Iterator<Item = &Member> {
        let primary = self.get_primary();
        let members = self.state.configuration.members.iter();
        let members =
            members.filter(move |it| primary.is_none() && it.replica != self.state.get_id());
        members.chain(primary.into_iter().flat_map(Primary::list_peers))
    }

    /// Returns the follower that runs each step at once, if this is the primary.
    pub fn get_backup(&self) -> Option<ReplicaId> {
        self.get_primary()?.get_backup()
    }

    /// Returns when `replica` last answered, if this is the primary and still sends it the log.
    pub fn find_last_received_at(&self, replica: ReplicaId) -> Option<HostTime> {
        self.get_primary()?.find_last_received_at(replica)
    }

    /// Returns the latest clock sample of the primary with its arrival time, if this is a follower.
    pub fn get_primary_clock(&self) -> Option<(HostTime, ClockSample)> {
        if let Role::Follower(follower) = &self.role { follower.get_primary_clock() } else { None }
    }

    /// Returns the limits that the hosts of all followers can meet, if this is the primary.
    pub fn get_backlog_limits(&self) -> BacklogLimits {
        self.get_primary().map_or(BacklogLimits::UNLIMITED, Primary::get_backlog_limits)
    }

    /// Returns whether this is a primary whose commit quorum has answered a request of `time` or later.
    pub fn is_confirmed_since(&self, time: HostTime) -> bool {
        self.get_primary().is_some_and(|primary| primary.is_confirmed_since(time))
    }

    /// Returns the step of the last record in the local log.
    pub fn get_last_step(&self) -> Step {
        self.state.log.get_end().step
    }

    /// Starts to load what a message or an update reads beyond this value.
    pub fn prefetch_state(&self) {
        self.state.log.prefetch_tail();
        prefetch_value(&self.state.configuration.members[..]);
        self.state.process.iter().for_each(|process| process.prefetch_history());
        match &self.role {
            Role::Follower(follower) => prefetch_value(&**follower),
            Role::Primary(primary) => primary.prefetch_state(),
            Role::Claimant(_) | Role::Completed(_) => {}
        }
    }

    /// Releases the capacity that a burst has left in the queues.
    pub fn trim_capacity(&mut self) {
        self.state.log.trim_capacity();
        self.state.process.iter_mut().for_each(|process| process.trim_capacity());
    }
}

/// What a replica does.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Activity {
    /// It is the primary, and the match has all its copies.
    Settled,
    /// It is the primary and releases output, but a copy is missing, silent or leaving.
    Repairing,
    /// It is the primary, and can release nothing before a catch-up, a vote, a copy or a claim.
    Unprotected,
    /// It has won a claim, and has yet to adopt the log.
    Sealing,
    /// It is a member that follows the primary.
    Following,
    /// It is a member that has suspected the primary since this time.
    Suspecting(HostTime),
    /// It is no member.
    Learning,
    /// It has sent the end as the primary, or has completed.
    Ending,
}

fn check_member_count(member_count: usize) {
    assert!((2..=MAX_MEMBER_COUNT).contains(&member_count), "member_count is {member_count}");
}

fn create_state(
    identity: Member,
    settings: Settings,
    configuration: Configuration,
) -> ReplicaState {
    check_member_count(settings.member_count);
    ReplicaState::new(identity, settings, configuration)
}
