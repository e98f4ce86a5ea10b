//! What a driver can ask a replica.

use understudy_protocol::ids::{Epoch, ReplicaId, Step};
use understudy_protocol::program::ProgramSpec;
use understudy_protocol::records::{HostIdentity, MatchDescriptor, MatchStatus, Member};
use understudy_protocol::replication::{ClaimPriority, Configuration, Departure};
use understudy_protocol::time::HostTime;

use super::Replica;
use super::environment::{Completion, Prerequisites};
use crate::quorum::{Activity, Node, SLOW_TAKEOVER_TIME};

/// The bound on the length of [`Replica::list_watched_hosts`]: seven peers, the target of a copy, and
/// the host with staged pages.
pub const WATCHED_HOST_COUNT: usize = 9;

/// The position of a replica in the latest configuration that it knows.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// Appends to the log and sends to the players, once it has sealed the earlier epochs.
    Primary,
    /// Any other member.
    Follower,
    /// Gets the log, and is no member.
    Learner,
}

impl Replica {
    /// Returns why the replica no longer exists, once that is so.
    pub fn get_completion(&self) -> Option<&Completion> {
        self.completion.as_ref()
    }

    /// Returns the identifier of this replica.
    pub fn get_id(&self) -> ReplicaId {
        self.node.get_identity().replica
    }

    /// Returns the match.
    pub fn get_descriptor(&self) -> &MatchDescriptor {
        &self.descriptor
    }

    /// Returns the program that the match runs.
    pub fn get_program(&self) -> &ProgramSpec {
        &self.execution.metadata.program
    }

    /// Returns the state of replication.
    pub fn get_node(&self) -> &Node {
        &self.node
    }

    /// Returns the latest known configuration.
    pub fn get_configuration(&self) -> &Configuration {
        self.node.get_configuration()
    }

    /// Returns its members, the primary first.
    pub fn list_members(&self) -> &[Member] {
        &self.get_configuration().members
    }

    /// Returns the other members, and on a primary also the learners.
    pub fn list_peers(&self) -> impl Iterator<Item = &Member> {
        self.node.list_peers()
    }

    /// Returns the follower that runs each step at once, if this is the primary.
    pub fn get_backup(&self) -> Option<&Member> {
        let backup = self.node.get_backup()?;
        self.list_peers().find(|peer| peer.replica == backup)
    }

    /// Returns whether this is the follower that runs each step at once.
    pub fn is_backup(&self) -> bool {
        self.node.get_claim_priority() == Some(ClaimPriority::Backup)
    }

    /// Returns the number of members that this replica aims for as the primary.
    pub fn get_member_target(&self) -> usize {
        self.node.get_settings().member_count
    }

    /// Returns how this replica has been asked to leave.
    pub fn get_departure(&self) -> Option<&Departure> {
        self.node.get_departure()
    }

    /// Returns the current role.
    pub fn get_role(&self) -> Role {
        match self.get_configuration().find_member_index(self.get_id()) {
            Some(0) => Role::Primary,
            Some(_) => Role::Follower,
            None => Role::Learner,
        }
    }

    /// Returns what this replica does at present.
    pub fn get_activity(&self) -> Activity {
        self.node.get_activity()
    }

    /// Returns the latest known epoch, or 0 until the first record of the match is known to be stored.
    pub fn get_epoch(&self) -> Epoch {
        if self.is_starting() { Epoch(0) } else { self.get_configuration().epoch }
    }

    /// Returns the latest step that the process has run.
    pub fn get_executed_step(&self) -> Step {
        self.execution.get_executed_step()
    }

    /// Returns the latest step that the process has been given.
    pub fn get_submitted_step(&self) -> Step {
        self.execution.submitted_step
    }

    /// Returns the latest step that is known to be committed, and that the process has reproduced.
    pub fn get_committed_step(&self) -> Step {
        self.execution.metadata.committed_step
    }

    /// Returns the number of player sessions.
    pub fn get_player_count(&self) -> usize {
        self.sessions.get_player_count()
    }

    /// Returns the file content and the artifacts of the match so far.
    pub fn get_prerequisites(&self) -> Prerequisites {
        self.execution.metadata.get_prerequisites()
    }

    /// Returns the lengths of the artifacts, if this is a primary and no replica of its epoch or an earlier one has written more.
    pub fn find_released_lengths(&self) -> Option<[u64; 2]> {
        let artifacts = &self.execution.metadata.artifacts;
        let is_complete = self.get_committed_step() >= self.node.find_adopted_step()?
            || artifacts.get_held_byte_count() == 0;
        is_complete.then(|| artifacts.get_committed_lengths())
    }

    /// Returns whether the process is usable. If not, the driver takes it away, and the replica stores
    /// the log until it loads a snapshot.
    pub fn has_process(&self) -> bool {
        self.node.has_process()
    }

    /// Returns whether the replica lacks a process because that has failed, so that its pages are of no use.
    pub fn has_process_failed(&self) -> bool {
        self.process_failure.is_some()
    }

    /// Returns whether the process has a record whose step it has not finished.
    pub fn is_running_step(&self) -> bool {
        !self.execution.is_idle()
    }

    /// Returns whether this is a primary that can release output, or a member that follows its primary.
    pub fn is_protected(&self) -> bool {
        self.has_process()
            && !self.is_starting()
            && matches!(
                self.get_activity(),
                Activity::Settled | Activity::Repairing | Activity::Following
            )
    }

    /// Returns whether this is a primary whose match has all its copies, or no host for a missing one.
    pub fn is_settled(&self) -> bool {
        let is_complete = match self.get_activity() {
            Activity::Settled => true,
            Activity::Repairing => {
                self.node.lacks_learner_host()
                    && self.node.get_copy_request().is_none()
                    && self.list_peers().count() + 1 == self.list_members().len()
            }
            _ => false,
        };
        is_complete && self.is_staging_settled()
    }

    /// Returns whether [`Self::is_settled`] is true of this replica, or has been of a later primary.
    pub fn has_match_settled(&self) -> bool {
        self.is_settled() || self.reporter.has_successor_settled
    }

    /// Returns whether players wait for a takeover in which this replica takes part, so that a busy driver
    /// should serve it first.
    pub fn is_in_takeover(&self, now: HostTime) -> bool {
        let is_resuming = self.reporter.has_unfinished_reports()
            && self.get_epoch() > Epoch(1)
            && now - self.epoch_started_at < SLOW_TAKEOVER_TIME;
        (is_resuming || self.node.is_in_takeover(now)) && self.get_player_count() > 0
    }

    /// Returns when this replica will probably send a claim. A past time means within a few round trips.
    pub fn predict_claim_time(&self) -> Option<HostTime> {
        self.node.find_verdict_time().filter(|_| self.is_backup() && !self.has_pending_claim())
    }

    /// Returns the hosts whose health this replica asks for. A host can be listed twice.
    pub fn list_watched_hosts(&self) -> impl Iterator<Item = &HostIdentity> {
        self.list_peers().map(|peer| &peer.host).chain(self.transfers.list_hosts())
    }

    /// Returns the advisory status of the match. Its history has only the report of the predecessor.
    pub fn get_status(&self) -> MatchStatus {
        let metadata = &self.execution.metadata;
        MatchStatus {
            id: self.descriptor.id,
            epoch: self.get_epoch(),
            spare_host: self.transfers.get_staged_host().map(|host| host.name.clone()),
            memory_drift_step: self.node.get_drift_steps().memory.map(|step| step.0),
            unsupported_features: metadata.unsupported_features.iter().cloned().collect(),
            history: self.reporter.inherited_report.iter().cloned().collect(),
            has_listened: !self.descriptor.destinations.is_empty() && self.has_listened(),
            connection_failures: metadata.outbound.failures.iter().cloned().collect(),
            unreachable_ports: metadata.unreachable_ports.clone(),
            overload: self.sequencer.overload_monitor.get_report().cloned(),
            second_spare_host: None,
        }
    }
}
