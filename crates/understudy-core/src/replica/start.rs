//! The start of a match, until its first record is stored.

use std::time::Duration;

use understudy_protocol::time::HostTime;

use super::advance_context::AdvanceContext;
use super::environment::{Environment, StartFailure};
use super::sequencer::MAX_HELD_BYTES;
use super::{Replica, Role};

/// The time in which a program must listen on all its ports.
pub const LISTEN_TIMEOUT: Duration = Duration::from_secs(120);

/// The time in which a listening program must find a host for a follower, and reach the arbiter.
const PROTECTION_TIMEOUT: Duration = Duration::from_secs(10);

/// The progress of the first primary. The times are when the program first needed a follower.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum StartStage {
    Loading,
    /// A start cannot fail cleanly once its claim is sent, so none is sent to a silent arbiter.
    AwaitingArbiter(HostTime),
    /// The node finds a follower, and claims the name.
    Copying(HostTime),
}

impl Replica {
    /// Advances a start, or fails one that cannot succeed. Once the claim is sent, only its outcome decides.
    pub(super) fn check_start<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        if !self.is_starting() || self.get_role() != Role::Primary || self.has_pending_claim() {
            return;
        }
        if self.start_stage == StartStage::Loading && self.needs_first_follower(context) {
            self.start_stage = StartStage::AwaitingArbiter(context.now);
        }
        if let StartStage::AwaitingArbiter(since) = self.start_stage {
            if self.arbiter.has_answered
                || context.environment.is_arbiter_answering(&self.descriptor)
            {
                self.start_stage = StartStage::Copying(since);
                self.node.request_first_follower();
            } else {
                self.node.request_record();
            }
        }
        if let Some(failure) = self.find_start_failure(context) {
            self.fail_start(failure);
        }
    }

    pub(super) fn handle_start_refusal(&mut self, reason: String) {
        let is_alone = self.get_role() == Role::Primary && self.list_peers().next().is_none();
        if self.is_starting() && is_alone && !self.has_pending_claim() {
            self.fail_start(StartFailure::HostFault(reason));
        }
    }

    fn find_start_failure<E>(&self, context: &mut AdvanceContext<'_, E>) -> Option<StartFailure> {
        let metadata = &self.execution.metadata;
        let get_console_tail =
            || metadata.outbound.annotate_console(metadata.artifacts.get_console_tail());
        if let Some(reason) = &self.process_failure {
            return Some(StartFailure::ProcessFailed(reason.clone()));
        }
        if let Some(reason) = &self.sequencer.files.fault {
            return Some(StartFailure::HostFault(reason.clone()));
        }
        if let Some(status) = metadata.status.exit_status.clone() {
            return Some(StartFailure::ProgramEnded { status, console_tail: get_console_tail() });
        }
        match self.start_stage {
            StartStage::Loading => {
                let started_at = self.sequencer.files.get_program_start(self.epoch_started_at);
                let is_late = started_at.is_some_and(|it| context.is_due(it + LISTEN_TIMEOUT))
                    || self.execution.get_held_byte_count() >= MAX_HELD_BYTES
                    || self.node.is_log_full();
                is_late.then(|| match metadata.program.agones {
                    Some(_) => StartFailure::NotReady { console_tail: get_console_tail() },
                    None => StartFailure::NotListening {
                        ports: metadata.unopened_ports.clone(),
                        console_tail: get_console_tail(),
                    },
                })
            }
            StartStage::AwaitingArbiter(since) => context
                .is_due(since + PROTECTION_TIMEOUT)
                .then_some(StartFailure::ArbiterUnavailable),
            StartStage::Copying(since) => {
                let has_target =
                    self.node.get_copy_request().is_some() || self.list_peers().next().is_some();
                (context.is_due(since + PROTECTION_TIMEOUT) && !has_target)
                    .then_some(StartFailure::NoBackupHost)
            }
        }
    }
}
