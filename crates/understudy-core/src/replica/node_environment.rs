//! The calls of the node that need its environment.

use std::time::Duration;

use understudy_protocol::ids::{AgentId, ReplicaId};
use understudy_protocol::records::{MatchDescriptor, Member};
use understudy_protocol::replication::{ClockSample, CpuPressure, HostReport, Message};
use understudy_protocol::time::HostTime;

use super::advance_context::AdvanceContext;
use super::environment::Environment;
use super::execution::BLOCKED_STEP_TIMEOUT;
use super::permits::PermitKind;
use super::transfer::{LearnerSearch, Transfers};
use super::{Replica, Role};
use crate::detector::PeerHealth;
use crate::quorum::{self, ArbiterRequest, LearnerRequest, Node};
use crate::transfer::estimate_copy_time;

/// A process that lacks CPU counts as blocked once it has listed its pages for this long. No step runs
/// meanwhile, so no follower can overtake it.
const STARVED_LISTING_TIMEOUT: Duration = Duration::from_secs(1);

/// The same on any other host, where the process may spin. A primary that spins in a step is replaced as late.
const LISTING_TIMEOUT: Duration = Duration::from_secs(15);

/// The parts of a replica and its host that the node can see during one call.
struct NodeEnvironment<'a, E> {
    now: HostTime,
    environment: &'a mut E,
    descriptor: &'a MatchDescriptor,
    transfers: &'a mut Transfers,
    replica: ReplicaId,
    has_hand_over_permit: bool,
    has_players: bool,
    has_record: bool,
    is_record_lost: bool,
    /// The fields that do not depend on `environment`.
    host_report: HostReport,
    clock_sample: ClockSample,
    arbiter_request: Option<ArbiterRequest>,
}

impl<E: Environment> quorum::Environment for NodeEnvironment<'_, E> {
    fn get_health(&self, agent: AgentId) -> PeerHealth {
        self.environment.get_health(agent)
    }

    fn is_overdue(&self, agent: AgentId) -> bool {
        self.has_players && self.environment.is_overdue(agent)
    }

    fn has_lossy_link(&self) -> bool {
        self.has_players && self.environment.has_lossy_link()
    }

    fn acquire_hand_over_permit(&mut self) -> bool {
        self.has_hand_over_permit = self.has_hand_over_permit
            || self.environment.update_permit(self.now, PermitKind::HandOver, self.replica, true);
        self.has_hand_over_permit
    }

    fn get_host_report(&self) -> HostReport {
        HostReport {
            is_arbiter_answering: !self.is_record_lost
                && self.environment.is_arbiter_answering(self.descriptor),
            cpu_pressure: self.environment.get_cpu_pressure(),
            ..self.host_report
        }
    }

    fn measure_arbiter_silence(&self) -> Duration {
        self.environment.measure_arbiter_silence(self.descriptor)
    }

    fn get_clock_sample(&self) -> ClockSample {
        self.clock_sample
    }

    fn estimate_copy_time(&self) -> Duration {
        let byte_count = self
            .environment
            .measure_process_bytes()
            .unwrap_or(self.descriptor.memory_request_bytes);
        estimate_copy_time(byte_count)
    }

    fn choose_learner(&mut self, request: &LearnerRequest<'_>) -> Option<Member> {
        let search =
            LearnerSearch { descriptor: self.descriptor, has_started: self.has_record, request };
        self.transfers.choose_learner(self.now, self.environment, search)
    }

    fn send_message(&mut self, receiver: &Member, message: &Message<'_>) {
        self.environment.send_message(&receiver.host, message);
    }

    fn send_arbiter_request(&mut self, request: ArbiterRequest) {
        debug_assert!(self.arbiter_request.is_none());
        self.arbiter_request = Some(request);
    }
}

impl Replica {
    /// Lets the node make its decisions, and follows them.
    pub(super) fn update_node<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let now = context.now;
        self.observe_configuration(context);
        self.call_node(context, |node, environment| node.update_state(now, environment));
        self.observe_configuration(context);
        self.update_activation(now);
    }

    /// Returns the permit for a hand-over, once its claim has failed or the match has resumed.
    fn release_hand_over_permit<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let is_needed = || match self.get_role() {
            Role::Primary => self.reporter.has_unfinished_reports(),
            _ => self.has_pending_claim(),
        };
        if self.has_hand_over_permit && !is_needed() {
            let (kind, replica) = (PermitKind::HandOver, self.get_id());
            self.has_hand_over_permit =
                context.environment.update_permit(context.now, kind, replica, false);
        }
    }

    /// Lets the node send its messages. Its deadline includes that of `context`.
    pub(super) fn send_node_messages<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
    ) {
        self.release_hand_over_permit(context);
        let (now, deadline) = (context.now, context.next_deadline);
        context.next_deadline = self
            .call_node(context, |node, environment| node.send_messages(now, deadline, environment));
    }

    fn call_node<E: Environment, T>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        call: impl FnOnce(&mut Node, &mut NodeEnvironment<'_, E>) -> T,
    ) -> T {
        let mut environment = NodeEnvironment {
            now: context.now,
            replica: self.get_id(),
            has_hand_over_permit: self.has_hand_over_permit,
            has_players: self.get_player_count() > 0,
            has_record: self.get_record().is_some(),
            is_record_lost: self.is_record_lost(),
            host_report: HostReport {
                is_process_blocked: self.is_process_blocked(context),
                backlog_limits: self.sessions.get_host_limits(),
                ..HostReport::default()
            },
            clock_sample: self.sample_clock(context.now),
            environment: context.environment,
            descriptor: &self.descriptor,
            transfers: &mut self.transfers,
            arbiter_request: None,
        };
        let result = call(&mut self.node, &mut environment);
        self.has_hand_over_permit = environment.has_hand_over_permit;
        if let Some(request) = environment.arbiter_request {
            self.send_arbiter_request(context, request);
        }
        result
    }

    /// Returns whether the process has work and cannot do it: a step, a file, or the list of its pages.
    /// A contested process needs no work for that.
    fn is_process_blocked<E: Environment>(&self, context: &AdvanceContext<'_, E>) -> bool {
        let is_listing_blocked = |started_at: HostTime| {
            let duration = context.now - started_at.max(self.observing_since);
            (duration >= BLOCKED_STEP_TIMEOUT && context.environment.is_process_blocked())
                || (duration >= STARVED_LISTING_TIMEOUT
                    && context.environment.get_cpu_pressure() == CpuPressure::Overloaded)
                || duration >= LISTING_TIMEOUT
        };
        self.has_file_fault()
            || self.has_process()
                && (self.execution.is_blocked
                    || (self.node.is_process_contested()
                        && context.environment.is_process_blocked())
                    || self.transfers.get_listing_start().is_some_and(is_listing_blocked))
    }
}
