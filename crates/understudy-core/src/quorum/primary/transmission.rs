//! Sends the log to the followers, and forgets the part that none of them needs.

use understudy_protocol::backlog::BacklogLimits;
use understudy_protocol::ids::Step;
use understudy_protocol::replication::{
    AnswerMode, Append, Body, ClaimPriority, Fragment, LeaseRequest, MAX_FRAGMENT_BYTES, Standing,
};
use understudy_protocol::time::HostTime;

use super::progress::{Condition, Demand, Progress, Stream};
use super::{Authority, MAX_BACKLOG_BYTES, Primary};
use crate::quorum::environment::Environment;
use crate::quorum::state::ReplicaState;
use crate::quorum::timers::{KEEPALIVE_INTERVAL, MAX_RETRY_DELAY, Timer};

/// The bound on the previewed bytes after the latest append. Further ones are not previewed.
const MAX_PREVIEW_BYTES: u64 = 32 << 10;

impl Primary {
    /// Returns whether each responsive member that has a process has run `step`.
    pub fn have_followers_run(&self, step: Step) -> bool {
        let followers = self.list_members().filter(|it| it.condition == Condition::Responsive);
        followers.filter_map(Progress::get_matched_process).all(|process| process.step >= step)
    }

    pub(super) fn get_demand(&self, state: &ReplicaState, follower: &Progress) -> Demand {
        let (end, replica) = (state.log.get_end(), follower.get_id());
        let mut demand = Demand {
            flushed_offset: self.flushed_offset,
            required_offset: self.flushed_offset,
            execution_limit: Step(0),
            required_step: follower.named_digest.map_or(Step(0), |digest| digest.entry.step),
            required_time: self.required_time,
        };
        // The first release after the change waits for the steps that this follower has not run by then.
        let is_next_verifier = self.backup.is_none()
            && self.quorum.is_replacing_only_follower()
            && !self.quorum.current.contains(replica)
            && self.quorum.is_possible_member(replica);
        if self.votes.needs_all_results()
            || self.authority == Authority::Refuted
            || is_next_verifier
        {
            (demand.flushed_offset, demand.required_offset) =
                (end.position.offset, end.position.offset);
            demand.required_step = end.step;
        } else if self.backup == Some(replica) {
            demand.flushed_offset = demand.flushed_offset.max(self.backup_boundary.position.offset);
            demand.execution_limit = self.backup_boundary.step;
        }
        demand.required_step = demand.required_step.max(self.get_step_for_change(replica));
        // Each follower exports the final files, so that a majority decides between them.
        demand.required_step =
            demand.required_step.max(state.find_released_exit().unwrap_or_default());
        demand.execution_limit = demand.execution_limit.max(demand.required_step);
        demand
    }

    fn get_standing(&self, follower: &Progress) -> Standing {
        let comparison = &follower.comparison;
        // Without a usable primary, an outvoted process may be the last that can continue.
        let priority = if (comparison.is_output_outvoted() && self.authority != Authority::Refuted)
            || self.copies.is_overwriting(follower.get_id())
        {
            ClaimPriority::Outvoted
        } else if !comparison.is_certified || comparison.is_outvoted() {
            ClaimPriority::Unverified
        } else if self.backup == Some(follower.get_id()) {
            ClaimPriority::Backup
        } else {
            ClaimPriority::Lazy
        };
        // No replica has loaded this many snapshots, so it ignores a standing without a report.
        let snapshot_count = follower.execution.map_or(u32::MAX, |it| it.snapshot_count);
        // A successor must not count such a copy against the voters either.
        let is_provisional =
            comparison.waived_position.is_some() && self.can_absent_voters_prevail();
        Standing {
            snapshot_count,
            priority,
            is_certified: comparison.is_certified && !is_provisional,
        }
    }

    pub fn send_messages(
        &mut self,
        now: HostTime,
        state: &mut ReplicaState,
        environment: &mut impl Environment,
    ) {
        self.watch_step(now, state);
        // The record that has just been appended may be the first that conflicts.
        self.update_probe_step(state);
        self.observe_stall(now, state, environment);
        let (mut deadline, clock) = (HostTime(u64::MAX), environment.get_clock_sample());
        let lease_duration = match state.has_spare_member() {
            true => state.settings.get_short_lease_duration(),
            false => state.settings.lease_duration,
        };
        for index in 0..self.followers.len() {
            let follower = &self.followers[index];
            if follower.condition == Condition::Gone
                || self.is_deferred(follower)
                || self.endangers_process(state, follower)
            {
                continue;
            }
            let (mut demand, standing) =
                (self.get_demand(state, follower), self.get_standing(follower));
            // No player waits for this step, so a copy that is far from it does not count as stalled.
            demand.required_step =
                demand.required_step.max(follower.find_certification_step(state));
            demand.execution_limit = demand.execution_limit.max(demand.required_step);
            let follower = &mut self.followers[index];
            let mut needs_configuration = follower.revision != Some(state.configuration.revision);
            let append = Append {
                base: None,
                is_base_presumed: follower.execution.is_none(),
                fragment: Fragment { offset: 0, bytes: &[] },
                released_offset: state.get_released_offset(),
                retained_offset: state.log.get_start().position.offset,
                execution_limit: Step(0),
                standing,
                answer: AnswerMode::Never,
                is_closing: state.is_record_lost() && state.is_closed(),
                lease: LeaseRequest {
                    requested_at: now,
                    duration_microseconds: lease_duration.as_micros() as u32,
                },
                clock,
            };
            follower.send_appends(now, &state.log, demand, append, |member, append| {
                if std::mem::take(&mut needs_configuration) {
                    state.send_body(environment, member, state.describe_configuration(true));
                }
                state.send_body(environment, member, Body::Append(append));
            });
            deadline = deadline.min(follower.get_request_deadline());
        }
        self.send_preview(state, environment);
        if let Some((target, cause)) = self.hand_over {
            if now >= self.next_hand_over_at
                && let Some(follower) = self.find_follower(target)
            {
                state.send_body(environment, &follower.member, Body::HandOver(cause));
                self.next_hand_over_at = now + MAX_RETRY_DELAY;
            }
            deadline = deadline.min(self.next_hand_over_at);
        }
        state.timers.set_timer(Timer::Transmission, deadline.min(now + KEEPALIVE_INTERVAL));
    }

    /// Gives the backup each record before it runs here, so that a successor adopts all that this
    /// process has run. The process can then follow again without a snapshot.
    fn send_preview(&mut self, state: &ReplicaState, environment: &mut impl Environment) {
        let end_offset = state.log.get_end().position.offset;
        let previewed_offset = std::mem::replace(&mut self.previewed_offset, end_offset);
        let Some(backup) = self.backup.and_then(|backup| self.find_follower(backup)) else {
            return;
        };
        if backup.stream != Stream::Replicating
            || end_offset - backup.sent_offset > MAX_PREVIEW_BYTES
        {
            return;
        }
        for offset in
            (previewed_offset.max(backup.sent_offset)..end_offset).step_by(MAX_FRAGMENT_BYTES)
        {
            let fragment = state.log.get_fragment(offset, end_offset);
            state.send_body(environment, &backup.member, Body::Preview(fragment));
        }
    }

    pub(super) fn trim_log(&mut self, now: HostTime, state: &mut ReplicaState) {
        if now < self.next_trim_at {
            return;
        }
        self.next_trim_at = now + KEEPALIVE_INTERVAL;
        let find_needed_offset = |follower: &Progress| {
            // Its results are compared with local ones, which are discarded with their records.
            let process = follower.get_process().filter(|_| !follower.is_process_unusable());
            let executed =
                process.map(|process| state.log.find_step_end(process.step).position.offset);
            executed.unwrap_or(u64::MAX).min(follower.acknowledged_offset)
        };
        let needed_offset = (self.followers.iter())
            .filter(|it| it.condition != Condition::Gone && it.stream != Stream::NeedsSnapshot)
            .map(find_needed_offset)
            .chain(self.copies.get_snapshot_offset())
            .fold(u64::MAX, u64::min);
        state.discard_log(
            needed_offset.max(state.log.get_received_offset().saturating_sub(MAX_BACKLOG_BYTES)),
        );
        self.followers.iter_mut().for_each(|follower| follower.check_retention(&state.log));
    }

    /// Returns the limits that the hosts of all members can meet.
    pub fn get_backlog_limits(&self) -> BacklogLimits {
        (self.list_members().filter_map(|member| member.host.backlog_limits))
            .fold(BacklogLimits::UNLIMITED, BacklogLimits::intersect_limits)
    }
}
