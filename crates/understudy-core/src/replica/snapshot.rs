//! The state that travels with the pages of a process, and the replicas that it creates or repairs.

use serde::{Deserialize, Serialize};
use understudy_protocol::codec::{DecodeError, decode_value, encode_into};
use understudy_protocol::ids::{Epoch, ReplicaId};
use understudy_protocol::records::{MatchDescriptor, Member};
use understudy_protocol::time::HostTime;

use super::execution::{Execution, ReplicatedMetadata};
use super::{Replica, ReplicaContext, Role};
use crate::quorum::{Node, Snapshot, SnapshotError};
use crate::session::{DecodedState, SessionError};

/// The reason why the state in a snapshot is unusable.
#[derive(Debug, thiserror::Error)]
pub enum SnapshotStateError {
    /// The state is malformed.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// The player sessions are malformed.
    #[error(transparent)]
    Session(#[from] SessionError),
    /// The log is malformed, or does not fit that of the replica.
    #[error(transparent)]
    Replication(#[from] SnapshotError),
    /// The values contradict each other or are out of range.
    #[error("the steps or the held output of the snapshot are out of range")]
    Inconsistent,
    /// The snapshot is not for the replica that was to load it.
    #[error("the snapshot is for replica {0}, which does not follow the match on this host")]
    WrongTarget(ReplicaId),
}

/// A state is the encoded player sessions, this value, and the length of its encoding in 8 bytes.
#[derive(Debug, Serialize, Deserialize)]
struct ReplicaSnapshot<Metadata> {
    descriptor: MatchDescriptor,
    target: ReplicaId,
    replication: Snapshot,
    metadata: Metadata,
}

/// The `state` of `Action::SendSnapshot`. Decoding copies it, which is too slow for a shard.
#[derive(Debug)]
pub struct SnapshotState {
    replica: ReplicaSnapshot<ReplicatedMetadata>,
    sessions: DecodedState,
}

impl SnapshotState {
    /// Decodes and validates `state`.
    pub fn decode_bytes(state: &[u8]) -> Result<Self, SnapshotStateError> {
        let split_parts = || {
            let (parts, length) = state.split_last_chunk()?;
            let length = usize::try_from(u64::from_le_bytes(*length)).ok()?;
            parts.split_at_checked(parts.len().checked_sub(length)?)
        };
        let (sessions, replica) = split_parts().ok_or(SnapshotStateError::Inconsistent)?;
        let replica: ReplicaSnapshot<ReplicatedMetadata> = decode_value(replica)?;
        if !replica.metadata.is_consistent()
            || replica.replication.find_step() != Some(replica.metadata.status.step)
        {
            return Err(SnapshotStateError::Inconsistent);
        }
        Ok(Self { replica, sessions: DecodedState::decode_bytes(sessions)? })
    }
}

impl Replica {
    /// Returns the `state` of `Action::SendSnapshot`. The process has run no step since `replication` and `sessions`.
    pub(super) fn encode_snapshot(
        &self,
        target: ReplicaId,
        replication: Snapshot,
        sessions: Vec<u8>,
    ) -> Vec<u8> {
        debug_assert_eq!(replication.find_step(), Some(self.execution.submitted_step));
        let (descriptor, metadata) = (self.descriptor.clone(), &self.execution.metadata);
        let (session_bytes, mut state) = (sessions.len(), sessions);
        encode_into(&ReplicaSnapshot { descriptor, target, replication, metadata }, &mut state);
        state.extend(((state.len() - session_bytes) as u64).to_le_bytes());
        state
    }

    /// Creates a learner from the `state` of `Action::SendSnapshot`. Its process holds the snapshot.
    pub fn from_snapshot(
        now: HostTime,
        context: &ReplicaContext<'_>,
        state: &[u8],
    ) -> Result<Self, SnapshotStateError> {
        let SnapshotState { replica, sessions } = SnapshotState::decode_bytes(state)?;
        let ReplicaSnapshot { descriptor, target, replication, metadata } = replica;
        let identity = Member { replica: target, host: context.host.clone() };
        let node = Node::from_snapshot(now, identity, context.create_settings(), replication)?;
        let mut replica = Self::new(now, context, descriptor, node, metadata, None);
        replica.sessions.restore_decoded_state(sessions, replica.get_executed_step());
        Ok(replica)
    }

    /// Returns whether this replica follows the primary of `epoch`, so that it can load a snapshot from that.
    pub(super) fn is_following_epoch(&self, epoch: Epoch) -> bool {
        self.get_role() != Role::Primary
            && self.node.get_completion().is_none()
            && self.node.get_configuration().epoch == epoch
    }

    /// Continues with a process that holds the snapshot with `state`. After an error the replica is unchanged.
    pub fn load_snapshot(
        &mut self,
        now: HostTime,
        state: SnapshotState,
    ) -> Result<(), SnapshotStateError> {
        let ReplicaSnapshot { descriptor, target, replication, metadata } = state.replica;
        if (descriptor.id, target) != (self.descriptor.id, self.get_id())
            || self.completion.is_some()
        {
            return Err(SnapshotStateError::WrongTarget(target));
        }
        self.node.load_snapshot(replication)?;
        self.active_epoch = None;
        self.sessions.restore_decoded_state(state.sessions, metadata.status.step);
        self.execution = Execution::new(now, metadata, descriptor.is_recorded);
        self.replay.reset_fetch();
        (self.process_failure, self.ending.exported_lengths) = (None, None);
        Ok(())
    }
}
