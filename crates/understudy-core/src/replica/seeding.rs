//! The first stage of a reconfiguration: creates a candidate from the state of this replica.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_protocol::codec::encode_value;
use understudy_protocol::ids::{AgentId, Epoch, ReplicaId, Step};
use understudy_protocol::peer::{PeerBody, SpareLocation};
use understudy_protocol::records::{HostIdentity, MatchDescriptor, Member, ReconfigurationCause};
use understudy_protocol::time::HostTime;

use super::environment::{Action, Environment, SeedingProgress};
use super::failure::{CONTENT_TIMEOUT, REPLICA_TIMEOUT, Verdict};
use super::follower::Follower;
use super::log_stream::MAX_BUFFERED_BYTES;
use super::turn::Turn;
use super::{Replica, Role};
use crate::detector::PeerHealth;
use crate::placement::{PlacementRequest, Purpose};

/// The delay before placement is asked again after it found no host.
const PLACEMENT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// The delay before a failed transfer to the spare is repeated. A member that has lost a race reads
/// the record meanwhile, and retires.
const SPARE_RETRY_DELAY: Duration = Duration::from_millis(50);

/// The longest wait of a seeding for that of the other member, which writes to the same spare.
pub const COMPETING_SEEDING_TIMEOUT: Duration = Duration::from_secs(1);

/// A seeding that has not advanced for this long loses the spare to that of the other member.
pub const SEEDING_IDLE_TIMEOUT: Duration = Duration::from_millis(150);

/// The time after the start of a candidate in which its claim is expected.
const EXPECTED_CLAIM_TIME: Duration = Duration::from_millis(300);

/// The bound on hosts that are avoided after a failed attempt. The oldest is forgotten.
const MAX_EXCLUDED_AGENT_COUNT: usize = 16;

/// What a new replica receives with the snapshot of the process.
#[derive(Serialize, Deserialize)]
pub(super) struct Seed<'a, Facts> {
    pub descriptor: MatchDescriptor,
    pub epoch: Epoch,
    pub seeder: Member,
    pub candidate: ReplicaId,
    pub facts: Facts,
    #[serde(with = "serde_bytes")]
    pub sessions: &'a [u8],
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    /// The target prepares its process.
    Preparing,
    /// No further record is submitted, so that the process becomes idle.
    Quiescing,
    /// The process copies out its snapshot.
    Snapshotting,
    /// The snapshot is on its way, and the log after it is buffered.
    Transferring,
    /// The new replica runs the log.
    Following,
    /// The attempt is over.
    Failed,
}

/// One seeding attempt.
#[derive(Debug)]
pub(super) struct Candidate {
    pub member: Member,
    pub phase: Phase,
    should_precopy: bool,
    /// Present from the snapshot on.
    pub follower: Option<Follower>,
    /// The step that was committed when the new replica started. Sealing waits for it to get there.
    catch_up_step: Step,
    pub seeded_bytes: u64,
    /// When the snapshot was ordered or last advanced, and then when the new replica was last heard.
    heard_at: HostTime,
}

impl Candidate {
    /// Returns whether the new replica has reproduced the local digest at `step` or later.
    pub fn has_confirmed(&self, step: Step) -> bool {
        self.phase == Phase::Following
            && self
                .follower
                .as_ref()
                .is_some_and(|follower| follower.is_confirmed && follower.verified_step >= step)
    }

    pub fn has_caught_up(&self) -> bool {
        self.has_confirmed(self.catch_up_step)
    }

    /// Returns whether the target still receives the paced pass that precedes the snapshot.
    pub fn is_precopying(&self) -> bool {
        self.should_precopy && self.phase == Phase::Preparing
    }

    /// Returns since when the local process has delivered no part of its snapshot.
    pub fn get_snapshot_start(&self) -> Option<HostTime> {
        (self.phase == Phase::Snapshotting).then_some(self.heard_at)
    }

    fn start_following(&mut self, now: HostTime, committed_step: Step) {
        if let (Phase::Snapshotting | Phase::Transferring, Some(follower)) =
            (self.phase, &mut self.follower)
        {
            self.phase = Phase::Following;
            self.catch_up_step = committed_step;
            self.heard_at = now;
            follower.progressed_at = now;
            follower.request_flush();
        }
    }
}

/// Appends `agent` to a bounded list of hosts to avoid.
pub(super) fn exclude_agent(excluded_agents: &mut Vec<AgentId>, agent: AgentId) {
    if excluded_agents.len() == MAX_EXCLUDED_AGENT_COUNT {
        excluded_agents.remove(0);
    }
    excluded_agents.push(agent);
}

impl Replica {
    /// Returns whether this is a new candidate of `epoch`. It has consumed the spare, so another
    /// seeding to its host would be whole, and would probably lose the race.
    pub fn is_awaiting_claim(&self, now: HostTime, epoch: Epoch) -> bool {
        self.role == Role::Candidate
            && self.epoch == epoch
            && now < self.epoch_started_at + EXPECTED_CLAIM_TIME
    }

    pub(super) fn is_suspended_for_snapshot(&self) -> bool {
        let candidate = self.reconfiguration.candidate.as_ref();
        candidate.is_some_and(|candidate| {
            matches!(candidate.phase, Phase::Quiescing | Phase::Snapshotting)
        })
    }

    pub(super) fn handle_seeding_progress(
        &mut self,
        now: HostTime,
        replica: ReplicaId,
        progress: SeedingProgress,
    ) {
        let candidate = self.reconfiguration.candidate.as_mut();
        let Some(candidate) = candidate.filter(|candidate| candidate.member.replica == replica)
        else {
            return;
        };
        match (progress, candidate.phase) {
            (SeedingProgress::TargetReady, Phase::Preparing) => candidate.phase = Phase::Quiescing,
            (SeedingProgress::SnapshotAdvanced { byte_count }, phase) => {
                candidate.seeded_bytes = byte_count;
                if phase == Phase::Snapshotting {
                    candidate.heard_at = now;
                }
            }
            (SeedingProgress::SnapshotTaken, Phase::Snapshotting) => {
                candidate.phase = Phase::Transferring
            }
            (SeedingProgress::Delivered { byte_count }, _) => {
                candidate.seeded_bytes = byte_count;
                candidate.start_following(now, self.execution.facts.committed_step);
            }
            (SeedingProgress::Failed, phase) if phase != Phase::Following => {
                candidate.phase = Phase::Failed
            }
            _ => {}
        }
    }

    pub(super) fn handle_candidate_message(&mut self, now: HostTime, body: PeerBody<'_>) {
        let Some(candidate) = &mut self.reconfiguration.candidate else { return };
        match body {
            PeerBody::Acknowledgement(acknowledgement) => {
                candidate.start_following(now, self.execution.facts.committed_step);
                candidate.heard_at = now;
                if let Some(follower) = &mut candidate.follower {
                    follower.handle_acknowledgement(now, acknowledgement);
                }
            }
            // A claimed candidate that has read the record first may have moved on already. The
            // outcome of the claim shows that, and the timeouts of the new epoch cover the rest.
            PeerBody::Gone | PeerBody::Dismissed if self.arbiter.claim.is_none() => {
                candidate.phase = Phase::Failed
            }
            _ => {}
        }
    }

    /// Starts, continues or replaces the seeding attempt. No claim has been sent.
    pub(super) fn advance_seeding<E: Environment>(
        &mut self,
        turn: &mut Turn<'_, E>,
        verdict: Verdict,
    ) {
        if let Some(candidate) = &self.reconfiguration.candidate
            && let Some(reason) = self.find_candidate_fault(turn, candidate)
        {
            let host = &candidate.member.host;
            tracing::warn!(name = self.descriptor.name, epoch = %self.epoch, host = host.name, reason, "seeding failed");
            let is_incremental = self.spare.has_most_pages()
                && self.spare.get_summary().is_some_and(|(agent, _)| agent == host.agent);
            if candidate.follower.as_ref().is_some_and(|follower| follower.drift_step.is_some()) {
                self.reconfiguration.should_hold_steps = true;
            } else if candidate.phase == Phase::Failed
                && is_incremental
                && !std::mem::replace(&mut self.reconfiguration.has_retried_spare, true)
            {
                // The other member may have displaced the transfer, which leaves the pages.
                self.reconfiguration.next_attempt_at = turn.now + SPARE_RETRY_DELAY;
                self.arbiter.request_read();
            } else if is_incremental
                && turn.environment.get_health(host.agent) == PeerHealth::Failed
                && self.reconfiguration.unreachable_candidate.is_none()
            {
                // The host is not excluded, since it still holds the pages if the verdict is false.
                self.reconfiguration.unreachable_candidate = Some(candidate.member.clone());
            } else {
                exclude_agent(&mut self.reconfiguration.excluded_agents, host.agent);
            }
            self.dismiss_candidate(turn.environment);
        }
        let Some(candidate) = &mut self.reconfiguration.candidate else {
            return self.start_seeding(turn, verdict);
        };
        if candidate.phase == Phase::Quiescing && self.execution.is_idle() {
            let step = self.execution.get_executed_step();
            candidate.phase = Phase::Snapshotting;
            candidate.heard_at = turn.now;
            candidate.follower = Some(Follower::new(turn.now, step));
            let state = encode_value(&Seed {
                descriptor: self.descriptor.clone(),
                epoch: self.epoch,
                seeder: self.identity.clone(),
                candidate: candidate.member.replica,
                facts: &self.execution.facts,
                sessions: &self.sessions.encode_state(),
            });
            let prerequisites = self.execution.facts.get_prerequisites();
            let action = Action::SendSnapshot {
                candidate: candidate.member.replica,
                step,
                state,
                prerequisites,
            };
            turn.environment.perform_action(action);
            // The snapshot includes the preempted step, so the new backup starts in step.
            self.reconfiguration.snapshot_step = step;
        }
    }

    fn find_candidate_fault<E: Environment>(
        &self,
        turn: &mut Turn<'_, E>,
        candidate: &Candidate,
    ) -> Option<&'static str> {
        if candidate.phase == Phase::Failed {
            return Some("the transfer failed");
        }
        if turn.environment.get_health(candidate.member.host.agent) == PeerHealth::Failed {
            return Some("the host failed");
        }
        let follower = candidate.follower.as_ref()?;
        if follower.drift_step.is_some() {
            return Some("the new replica drifted");
        }
        if follower.get_buffered_byte_count() > MAX_BUFFERED_BYTES {
            return Some("the log outgrew its buffer");
        }
        if candidate.phase != Phase::Following {
            return None;
        }
        if turn.is_due(candidate.heard_at.max(self.observing_since) + REPLICA_TIMEOUT) {
            return Some("the new replica is silent");
        }
        let unverified = self.execution.find_step(follower.verified_step.get_next())?;
        let timeout =
            if follower.is_fetching_content() { CONTENT_TIMEOUT } else { REPLICA_TIMEOUT };
        let since = follower.progressed_at.max(unverified.finished_at).max(self.observing_since);
        turn.is_due(since + timeout + unverified.duration)
            .then_some("the new replica makes no progress")
    }

    /// Ends the transfer of a whole snapshot, if the host of the spare has returned from a failure.
    pub(super) fn cancel_whole_snapshot<E: Environment>(&mut self, turn: &mut Turn<'_, E>) {
        if let Some(candidate) = &self.reconfiguration.candidate
            && !self.reconfiguration.has_returned_to_spare
            && !candidate.should_precopy
            && !matches!(candidate.phase, Phase::Following | Phase::Failed)
            && self.spare.has_most_pages()
            && let Some(spare) = self.find_seedable_spare(turn.environment)
            && spare.host.agent != candidate.member.host.agent
            && spare.host.rack != self.identity.host.rack
            && !self.spare.is_former_host(candidate.member.host.agent)
        {
            tracing::info!(name = self.descriptor.name, epoch = %self.epoch, host = spare.host.name, "returning to the spare");
            self.reconfiguration.has_returned_to_spare = true;
            self.dismiss_candidate(turn.environment);
            // The first `Dismissed` may have been lost, and the candidate holds the pages until it retires.
            if let Some(member) = &self.reconfiguration.unreachable_candidate {
                self.send_to_member(turn.environment, member, PeerBody::Dismissed);
                self.reconfiguration.next_attempt_at = turn.now + SPARE_RETRY_DELAY;
            }
        }
    }

    /// Abandons the seeding attempt, for which no claim has been sent.
    pub(super) fn dismiss_candidate(&mut self, environment: &mut impl Environment) {
        if let Some(candidate) = self.reconfiguration.candidate.take() {
            environment.perform_action(Action::CancelSeeding);
            self.send_to_member(environment, &candidate.member, PeerBody::Dismissed);
        }
    }

    fn start_seeding<E: Environment>(&mut self, turn: &mut Turn<'_, E>, verdict: Verdict) {
        if !turn.is_due(self.reconfiguration.next_attempt_at) {
            return;
        }
        let Some(target) = self.choose_target(turn.environment, verdict) else {
            self.reconfiguration.next_attempt_at = turn.now + PLACEMENT_RETRY_DELAY;
            return turn.wake_at(self.reconfiguration.next_attempt_at);
        };
        self.spare.cancel_staging(turn.environment);
        let is_staged = self.spare.get_summary() == Some((target.agent, true));
        let should_precopy = verdict.cause == ReconfigurationCause::Migration && !is_staged;
        let replica = ReplicaId(self.random.u64(..));
        self.reconfiguration.candidate = Some(Candidate {
            member: Member { replica, host: target.clone() },
            phase: Phase::Preparing,
            should_precopy,
            follower: None,
            catch_up_step: Step(0),
            seeded_bytes: 0,
            heard_at: turn.now,
        });
        turn.environment.perform_action(Action::StartSeeding {
            candidate: replica,
            target,
            prerequisites: self.execution.facts.get_prerequisites(),
            should_precopy,
        });
    }

    /// Returns the spare, unless its host cannot take a candidate.
    pub(super) fn find_seedable_spare(
        &self,
        environment: &impl Environment,
    ) -> Option<&SpareLocation> {
        self.spare.location.as_ref().filter(|spare| {
            !self.reconfiguration.excluded_agents.contains(&spare.host.agent)
                && !environment.is_cordoned(spare.host.agent)
                && environment.get_health(spare.host.agent) != PeerHealth::Failed
        })
    }

    fn choose_target(
        &mut self,
        environment: &mut impl Environment,
        verdict: Verdict,
    ) -> Option<HostIdentity> {
        let own_host = &self.identity.host;
        let named_host = match verdict.cause {
            ReconfigurationCause::Start => self.initial_backup_host.as_deref(),
            ReconfigurationCause::Migration => {
                self.peer.as_ref()?.replacement_request.as_ref()?.target_host.as_deref()
            }
            _ => None,
        };
        if let Some(name) = named_host {
            // Consuming the exclusions delays the retry of a named host that has refused.
            let has_just_failed =
                !std::mem::take(&mut self.reconfiguration.excluded_agents).is_empty();
            let host = environment.find_host(name).filter(|host| {
                host.agent != own_host.agent
                    && environment.get_health(host.agent) != PeerHealth::Failed
            });
            self.reconfiguration.is_target_unavailable = host.is_none();
            return host.filter(|_| !has_just_failed);
        }
        self.reconfiguration.is_target_unavailable = false;

        let spare = self.find_seedable_spare(environment);
        let excluded_agents = &self.reconfiguration.excluded_agents;
        let remote_spare = spare.filter(|spare| spare.host.rack != own_host.rack);
        if verdict.is_decided
            && !(remote_spare.is_some() && self.spare.has_most_pages())
            && let Some(host) = self.spare.find_former_host(environment, |host| {
                host.rack != own_host.rack && !excluded_agents.contains(&host.agent)
            })
        {
            return Some(host.clone());
        }
        if let Some(spare) = remote_spare {
            return (verdict.is_decided || spare.is_staged).then(|| spare.host.clone());
        }
        // A whole snapshot costs too much for a mere suspicion.
        if !verdict.is_decided {
            return None;
        }
        let mut request = PlacementRequest {
            purpose: Purpose::for_backup(verdict.cause),
            memory_bytes: self.descriptor.memory_request_bytes,
            avoid_racks: vec![own_host.rack.clone()],
            exclude_agents: excluded_agents.iter().copied().chain([own_host.agent]).collect(),
        };
        let peer_agent = self.peer.as_ref().map(|peer| peer.member.host.agent);
        request.exclude_agents.extend(peer_agent);
        let mut target = environment.choose_host(&request);
        // The host of the other member is the last resort, unless that member has asked to leave it.
        if peer_agent.is_some()
            && verdict.cause != ReconfigurationCause::Migration
            && target.as_ref().is_none_or(|host| host.rack == own_host.rack)
        {
            request.exclude_agents.pop();
            target = environment.choose_host(&request);
        }
        match (target, spare) {
            (Some(target), Some(spare)) if target.rack == own_host.rack => Some(spare.host.clone()),
            (None, Some(spare)) => Some(spare.host.clone()),
            (None, None) => {
                self.reconfiguration.excluded_agents.clear();
                None
            }
            (target, _) => target,
        }
    }
}
