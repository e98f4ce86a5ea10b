//! The takeovers that only players ask for, because they cannot reach a primary that its followers hear.

use std::time::Duration;

use understudy_protocol::heartbeat::PlayerReport;
use understudy_protocol::records::ReconfigurationCause;
use understudy_protocol::replication::{ClaimPriority, Configuration, Notice, TakeoverCause};
use understudy_protocol::time::HostTime;

use super::advance_context::AdvanceContext;
use super::environment::{Action, Environment};
use super::{Replica, Role};
use crate::quorum::Activity;

/// Early in an epoch, the reports of players describe the freeze that preceded it. The delay doubles
/// with each takeover that only they cause, since the fault may be theirs. With this bound, the fourth takeover
/// comes within the 15 s for which they report.
const MIN_DELAY: Duration = Duration::from_secs(1);
const MAX_DELAY: Duration = Duration::from_millis(6_250);

/// An epoch that lasts this long resets the delay.
const RESET_TIME: Duration = Duration::from_secs(30);

/// The interval at which a primary repeats a delay above the minimum, until that has passed.
const NOTICE_INTERVAL: Duration = Duration::from_millis(100);

/// A match that has released nothing for this long is silent for all players. Its primary repairs that, and a
/// takeover would only restart the repair or the vote.
const MAX_FROZEN_TIME: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(super) struct PlayerReports {
    /// The least duration of this epoch before the reports cause a takeover.
    delay: Duration,
    /// Whether they have made this follower ask for a takeover in this epoch.
    has_requested_takeover: bool,
    next_notice_at: HostTime,
    /// The latest time at which the match was frozen. The reports outlast that silence, as they do a takeover.
    frozen_at: HostTime,
}

impl Default for PlayerReports {
    fn default() -> Self {
        Self {
            delay: MIN_DELAY,
            has_requested_takeover: false,
            next_notice_at: HostTime(0),
            frozen_at: HostTime(0),
        }
    }
}

impl PlayerReports {
    pub fn set_delay(&mut self, delay: Duration) {
        self.delay = delay.clamp(MIN_DELAY, MAX_DELAY);
    }
}

impl Replica {
    /// Makes an intact follower take over if the players have lost a primary that works.
    pub(super) fn evaluate_player_reports<E>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let reports = &mut self.player_reports;
        if self.ending.frozen_time >= MAX_FROZEN_TIME {
            reports.frozen_at = context.now;
        }
        let due_at = (self.epoch_started_at + reports.delay).max(reports.frozen_at + MIN_DELAY);
        if self.sessions.is_primary_unreachable(context.now, due_at)
            && self.get_activity() == Activity::Following
            && self.node.get_claim_priority() >= Some(ClaimPriority::Lazy)
            && self.ending.frozen_time < MAX_FROZEN_TIME
            && context.is_due(due_at)
        {
            self.player_reports.has_requested_takeover = true;
            self.node.request_takeover(context.now, TakeoverCause::UnreachableForPlayers);
        }
    }

    /// Sets the delay of the epoch that follows `previous`. If players have caused it, the host of the replaced
    /// primary learns that.
    pub(super) fn update_report_delay<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        previous: &Configuration,
    ) {
        let reports = std::mem::take(&mut self.player_reports);
        if !reports.has_requested_takeover || self.get_role() != Role::Primary {
            return;
        }
        let is_repeat = context.now - self.epoch_started_at < RESET_TIME;
        self.player_reports.set_delay(2 * if is_repeat { reports.delay } else { MIN_DELAY });
        let migration_epoch =
            (previous.cause == ReconfigurationCause::Migration).then_some(previous.epoch);
        let report = PlayerReport { match_id: self.descriptor.id, migration_epoch };
        let agent = previous.get_primary().host.agent;
        context.environment.perform_action(Action::SendPlayerReport(agent, report));
    }

    pub(super) fn announce_report_delay<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
    ) {
        let PlayerReports { delay, next_notice_at, .. } = self.player_reports;
        if delay > MIN_DELAY
            && context.now < self.epoch_started_at + delay
            && context.is_due(next_notice_at)
        {
            self.player_reports.next_notice_at = context.now + NOTICE_INTERVAL;
            self.send_notice(context.environment, Notice::PlayerReportDelay(delay));
        }
    }
}
