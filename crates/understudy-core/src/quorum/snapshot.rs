//! The replication state that travels with the snapshot of a process.

use serde::{Deserialize, Serialize};
use understudy_protocol::ids::{Epoch, Step};
use understudy_protocol::replication::{Configuration, Fragment, RecordState};

use super::log::{Boundary, Log, MalformedEntry};
use super::process::{History, Process};
use super::state::ReplicaState;

/// No real offset or step reaches this, and sums of smaller values cannot overflow.
const MAX_COUNTER: u64 = 1 << 62;

/// The bound on the log that a snapshot carries for lagging followers. If the copy takes over, one that
/// lacks earlier entries cannot catch up, and so cannot vote. It is about 6 s of 2,000 inputs a second.
const MAX_RETAINED_BYTES: u64 = 512 << 10;

/// The state of a primary between two steps.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Snapshot {
    pub(super) configuration: Configuration,
    history: History,
    log_start: Boundary,
    /// The entries from the latest released digest entry on, and those that a follower may lack.
    #[serde(with = "serde_bytes")]
    log_bytes: Vec<u8>,
    released_offset: u64,
}

/// The reason why a snapshot was not loaded. The node is unchanged.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    /// The log is malformed.
    #[error(transparent)]
    MalformedLog(#[from] MalformedEntry),
    /// The values contradict each other or are out of range.
    #[error("the configuration, the log and the steps of the snapshot are inconsistent")]
    Inconsistent,
    /// The replica does not follow the sender.
    #[error(
        "the snapshot is of epoch {actual}; the replica follows the primary of epoch {expected}"
    )]
    WrongEpoch {
        /// The epoch of the replica.
        expected: Epoch,
        /// The epoch of the snapshot.
        actual: Epoch,
    },
    /// The replica has reproduced a later digest entry, or has discarded the records after the snapshot.
    #[error("the snapshot is at step {actual}; the replica needs step {minimum} or later")]
    Obsolete {
        /// The earliest acceptable step.
        minimum: Step,
        /// The step of the snapshot.
        actual: Step,
    },
}

impl Snapshot {
    /// Returns the state of a primary with an idle `process`.
    pub(super) fn new(state: &ReplicaState, process: &Process) -> Self {
        assert!(process.is_idle(), "a snapshot is taken between two steps");
        let end_offset = state.log.get_received_offset();
        // Nothing of a new match is released, so a successor may have no more than the earliest copy of it.
        let log_start = match state.configuration.members.len() {
            1 => state.log.get_start(),
            _ => state.log.find_boundary(
                state.find_needed_offset().min(end_offset.saturating_sub(MAX_RETAINED_BYTES)),
            ),
        };
        Self {
            configuration: state.configuration.clone(),
            history: process.history.clone(),
            log_start,
            log_bytes: state.log.get_bytes(log_start.position.offset, end_offset).to_vec(),
            released_offset: state.get_released_offset(),
        }
    }

    /// Returns the step that the process has run, unless the snapshot is malformed.
    pub fn find_step(&self) -> Option<Step> {
        self.history.find_last_step()
    }

    pub(super) fn get_start_offset(&self) -> u64 {
        self.log_start.position.offset
    }

    /// Replaces the process of `state`. It also replaces the log, unless that `is_matched` with the
    /// log of the sender and at least as long. Either way no acknowledged entry is lost.
    pub(super) fn install_state(
        self,
        state: &mut ReplicaState,
        is_matched: bool,
    ) -> Result<(), SnapshotError> {
        let Boundary { position, step: first_step } = self.log_start;
        if !self.configuration.is_valid()
            || self.configuration.state == RecordState::Ended
            || position.offset.max(first_step.0) > MAX_COUNTER
        {
            return Err(SnapshotError::Inconsistent);
        }
        let mut log = Log::new(self.log_start);
        log.receive_fragment(
            Fragment { offset: position.offset, bytes: &self.log_bytes },
            self.configuration.epoch,
        )?;
        let end = log.get_end();
        let step = (self.history.find_last_step())
            .filter(|step| (first_step..=end.step).contains(step))
            .filter(|_| end.position.epoch == self.configuration.epoch)
            .ok_or(SnapshotError::Inconsistent)?;
        let keeps_log = is_matched && state.log.get_received_offset() >= end.position.offset;
        if keeps_log && step > state.log.get_end().step {
            return Err(SnapshotError::Inconsistent);
        }
        // This process may have the only state that players have seen.
        let reproduced = (state.process.as_ref())
            .and_then(|process| state.log.find_last_digest(|it| process.has_reproduced(&it.entry)));
        let minimum = (if keeps_log { state.log.get_start().step } else { Step(0) })
            .max(reproduced.map_or(Step(0), |digest| digest.entry.step));
        if step < minimum {
            return Err(SnapshotError::Obsolete { minimum, actual: step });
        }
        if !keeps_log {
            let offset = self.released_offset.max(state.get_released_offset());
            log.record_files(step);
            state.released =
                log.find_digest(offset).filter(|_| offset <= log.get_stored_end().position.offset);
            state.log = log;
        }
        // The transfer has delivered the files of the steps that the process has run.
        state.log.record_files(step);
        state.process = Some(Process::from_history(self.history));
        state.snapshot_count += 1;
        Ok(())
    }
}
