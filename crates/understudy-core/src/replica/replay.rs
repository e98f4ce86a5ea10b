//! Runs the records that another replica has appended, and follows the clock of that primary.

use std::time::Duration;

use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::{AgentId, ContentHash};
use understudy_protocol::log::{Record, RecordHeader};
use understudy_protocol::replication::ClockSample;
use understudy_protocol::time::{GuestTime, HostTime};

use super::Replica;
use super::advance_context::AdvanceContext;
use super::backlog::Backlog;
use super::environment::{Action, Environment};
use super::execution::ExecutionError;
use super::sequencer::CLOCK_SILENCE_TIMEOUT;
use crate::clock::MatchClock;
use crate::detector::PeerHealth;
use crate::quorum::Activity;

/// The clocks of a follower stop this long after it has begun to suspect its primary, which by default is
/// within 100 ms of a crash. The next tick of 16 Hz or more is then overdue.
const CLOCK_REPAIR_TIMEOUT: Duration = Duration::from_millis(65);

/// The bound on records that the process has been given and has not run. Further ones wait in the log.
const MAX_RUNNING_BYTES: usize = 256 << 10;

const CONTENT_RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
enum ContentFetch {
    #[default]
    Idle,
    /// From the host with this agent.
    Running(ContentReference, AgentId),
    RetryAt(HostTime),
}

/// The latest clock sample of another primary.
#[derive(Debug, Clone, Copy)]
struct PrimaryClock {
    sample: ClockSample,
    received_at: HostTime,
    stops_at: HostTime,
}

#[derive(Debug, Default)]
pub(super) struct Replay {
    pub backlog: Backlog,
    primary_clock: Option<PrimaryClock>,
    content_fetch: ContentFetch,
    /// The number of failed attempts to fetch the first missing content.
    pub failed_fetch_count: usize,
}

impl Replay {
    pub fn reset_fetch(&mut self) {
        (self.content_fetch, self.failed_fetch_count) = (ContentFetch::Idle, 0);
    }

    /// Returns when the latest append of another primary arrived.
    pub fn get_append_time(&self) -> Option<HostTime> {
        self.primary_clock.map(|clock| clock.received_at)
    }

    /// Returns the clock that the other primary would have at `now`, if it has appended `latest`.
    pub fn estimate_clock(&self, now: HostTime, latest: RecordHeader) -> ClockSample {
        let Some(PrimaryClock { sample, received_at, stops_at }) = self.primary_clock else {
            return ClockSample { match_time: latest.time, computation_lag_milliseconds: 0 };
        };
        let match_time = sample.match_time + (now.min(stops_at) - received_at);
        ClockSample { match_time: match_time.max(latest.time), ..sample }
    }

    /// Returns the clock with which this replica continues the log after `latest`.
    pub fn take_clock(&mut self, now: HostTime, latest: RecordHeader) -> MatchClock {
        let sample = self.estimate_clock(now, latest);
        self.primary_clock = None;
        let mut clock = MatchClock::resume_from_header(now, latest);
        clock.set_computation_lag_milliseconds(sample.computation_lag_milliseconds);
        clock.advance_to_time(now, sample.match_time);
        clock
    }
}

impl Replica {
    /// Keeps the clock of the primary, and acts on the reports of players about it.
    pub(super) fn follow_primary<E>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let Some((received_at, sample)) = self.node.get_primary_clock() else { return };
        let mut stops_at = received_at + CLOCK_SILENCE_TIMEOUT;
        // A later append shows that the primary is alive.
        if let Activity::Suspecting(since) = self.get_activity()
            && since > received_at
        {
            stops_at = stops_at.min(since + CLOCK_REPAIR_TIMEOUT);
        }
        self.replay.primary_clock = Some(PrimaryClock { sample, received_at, stops_at });
        self.evaluate_player_reports(context);
    }

    /// Returns the clock of the match. On a primary, no later record precedes it.
    pub(super) fn sample_clock(&self, now: HostTime) -> ClockSample {
        if self.active_epoch.is_none() {
            return self.replay.estimate_clock(now, self.execution.metadata.header);
        }
        // A running step may set a timer that is already due.
        let time_limit = match self.execution.is_idle() {
            true => self.execution.metadata.status.get_time_limit(),
            false => Some(GuestTime(0)),
        };
        ClockSample {
            match_time: self.clock.get_time(now, time_limit),
            computation_lag_milliseconds: self.clock.get_computation_lag_milliseconds(),
        }
    }

    pub(super) fn handle_content_fetched(
        &mut self,
        now: HostTime,
        hash: ContentHash,
        source: AgentId,
        is_present: bool,
    ) {
        let replay = &mut self.replay;
        let ContentFetch::Running(content, latest_source) = &replay.content_fetch else { return };
        // A fetch from an earlier source may end at any time, and counts only if it supplies `content`.
        if content.hash == hash && is_present {
            self.execution.metadata.insert_content(content.clone());
            replay.reset_fetch();
        } else if content.hash == hash && source == *latest_source {
            replay.content_fetch = ContentFetch::RetryAt(now + CONTENT_RETRY_DELAY);
            replay.failed_fetch_count += 1;
        }
    }

    /// Gives the process every record that it may run.
    pub(super) fn replay_records<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
    ) -> Result<(), ExecutionError> {
        if self.wait_for_replay_permit(context) || self.transfers.is_suspending_process() {
            return Ok(());
        }
        while self.execution.get_running_byte_count() < MAX_RUNNING_BYTES
            && !self.holds.is_suspending_process()
            && let Some(encoded_record) = self.node.peek_record()
        {
            let record = Record::decode_bytes(encoded_record)?;
            let (expected, actual) = (self.execution.submitted_step.get_next(), record.header.step);
            if actual != expected {
                return Err(ExecutionError::UnexpectedStep { expected, actual });
            }
            if let Some(content) = record.find_content() {
                self.execution.metadata.insert_content(content);
            }
            self.holds.record_submission(record.header);
            self.execution.submit_record(context.now, encoded_record, context.environment);
            self.node.record_submission();
        }
        Ok(())
    }

    /// Fetches the content of the received records in order, and tells the node which this host holds.
    pub(super) fn fetch_missing_files<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
    ) {
        while let Some(record) = self.node.peek_missing_file() {
            // A malformed record makes the process fail when it is due.
            let content = Record::decode_bytes(record).ok().and_then(|it| it.find_content());
            match content.filter(|content| !self.execution.metadata.has_content(content)) {
                Some(content) => return self.fetch_content(context, content),
                None => self.node.record_file(),
            }
        }
        // A later epoch may have dropped the record that needed the content.
        self.replay.reset_fetch();
    }

    /// Asks the other members for `content` in turn, the primary first.
    fn fetch_content<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        content: ContentReference,
    ) {
        let is_due = match &self.replay.content_fetch {
            ContentFetch::Idle => true,
            ContentFetch::Running(running, agent) => {
                running.hash != content.hash
                    || !self.list_members().iter().any(|member| member.host.agent == *agent)
                    || context.environment.get_health(*agent) == PeerHealth::Failed
            }
            ContentFetch::RetryAt(retry_at) => context.is_due(*retry_at),
        };
        let sources = self.list_members().iter().filter(|member| {
            member.replica != self.get_id()
                && context.environment.get_health(member.host.agent) != PeerHealth::Failed
        });
        let index = self.replay.failed_fetch_count % sources.clone().count().max(1);
        let source = sources.filter(|_| is_due).nth(index).map(|member| member.host.clone());
        if let Some(source) = source {
            self.replay.content_fetch = ContentFetch::Running(content.clone(), source.agent);
            context.environment.perform_action(Action::FetchContent { source, content });
        }
    }
}
