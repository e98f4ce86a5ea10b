//! The follower side: receives the log, runs it, and acknowledges the result.

use std::time::Duration;

use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::Step;
use understudy_protocol::log::Record;
use understudy_protocol::peer::{Acknowledgement, Append, LeaseTerm, PeerBody};
use understudy_protocol::time::HostTime;

use super::Replica;
use super::environment::{Action, Environment};
use super::execution::ExecutionError;
use super::follower::MAX_GRANT_DURATION;
use super::log_stream::LogReceiver;
use super::turn::Turn;
use crate::clock::MatchClock;

/// A grant lasts longer than its lease by one part in this many, which covers unequal clock rates.
const CLOCK_RATE_MARGIN_DIVISOR: u32 = 100;

/// The bound on records that the process has been given and has not run. Further ones wait in the
/// log receiver.
const MAX_RUNNING_BYTES: usize = 256 << 10;

const CONTENT_RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
enum ContentFetch {
    #[default]
    Idle,
    Running(ContentReference),
    RetryAt(HostTime),
}

/// A follower's view of its leader.
#[derive(Debug, Default)]
pub(super) struct Upstream {
    pub log: LogReceiver,
    lease: LeaseTerm,
    lease_received_at: HostTime,
    /// The latest step that the leader has reported as committed.
    pub committed_step: Step,
    /// The step in the latest acknowledgement, or `None` if another one is due at once.
    acknowledged_step: Option<Step>,
    content_fetch: ContentFetch,
    /// Whether a step was preempted here. A slower host may preempt a step that the leader did not.
    pub was_preempted: bool,
}

impl Upstream {
    pub fn request_acknowledgement(&mut self) {
        self.acknowledged_step = None;
    }
}

impl Replica {
    pub(super) fn handle_append(&mut self, now: HostTime, append: &Append<'_>) {
        let Some(upstream) = self.upstream.as_mut().filter(|_| self.sealed_step.is_none()) else {
            return;
        };
        let duration = append.lease.duration.min(MAX_GRANT_DURATION);
        self.granted_lease_expiry =
            self.granted_lease_expiry.max(now + duration + duration / CLOCK_RATE_MARGIN_DIVISOR);
        if append.lease.requested_at > upstream.lease.requested_at {
            upstream.lease = LeaseTerm { duration, ..append.lease };
            upstream.lease_received_at = now;
        }
        upstream.committed_step = upstream.committed_step.max(append.committed_step);
        upstream.log.receive_fragment(append.offset, append.fragment);
        if append.is_probe || upstream.log.has_gap() {
            upstream.request_acknowledgement();
        }
    }

    pub(super) fn handle_content_fetched(&mut self, now: HostTime, is_present: bool) {
        let Some(upstream) = &mut self.upstream else { return };
        match std::mem::take(&mut upstream.content_fetch) {
            ContentFetch::Running(content) if is_present => {
                self.execution.facts.insert_content(content)
            }
            _ => upstream.content_fetch = ContentFetch::RetryAt(now + CONTENT_RETRY_DELAY),
        }
    }

    /// Gives the process every complete record whose file content this host holds.
    pub(super) fn replay_records<E: Environment>(
        &mut self,
        turn: &mut Turn<'_, E>,
    ) -> Result<(), ExecutionError> {
        if self.sealed_step.is_some() || self.is_suspended_for_snapshot() {
            return Ok(());
        }
        let (Some(upstream), Some(leader)) = (&mut self.upstream, &self.peer) else {
            return Ok(());
        };
        while self.execution.get_running_byte_count() < MAX_RUNNING_BYTES
            && let Some(encoded_record) = upstream.log.queue.peek_record()
        {
            let record = Record::decode_bytes(encoded_record)?;
            let expected = self.execution.submitted_step.get_next();
            if record.header.step != expected {
                return Err(ExecutionError::UnexpectedStep {
                    expected,
                    actual: record.header.step,
                });
            }
            if let Some(content) =
                record.find_content().filter(|content| !self.execution.facts.has_content(content))
            {
                let should_fetch = match upstream.content_fetch {
                    ContentFetch::Idle => true,
                    ContentFetch::Running(_) => false,
                    ContentFetch::RetryAt(retry_at) => turn.is_due(retry_at),
                };
                if should_fetch {
                    upstream.content_fetch = ContentFetch::Running(content.clone());
                    turn.environment.perform_action(Action::FetchContent {
                        source: leader.member.host.clone(),
                        content,
                    });
                }
                break;
            }
            self.clock = MatchClock::resume_from_header(turn.now, record.header);
            self.execution.submit_record(turn.now, encoded_record, turn.environment);
            if let Some(follower) = self.reconfiguration.get_follower_mut() {
                follower.push_record(turn.now, encoded_record);
                follower.request_flush();
            }
            upstream.log.queue.discard_record();
        }
        Ok(())
    }

    /// Acknowledges a finished batch of steps, a probe or a gap.
    pub(super) fn send_acknowledgement<E: Environment>(&mut self, turn: &mut Turn<'_, E>) {
        let has_file_fault = self.has_file_fault();
        let Some(upstream) = self.upstream.as_mut().filter(|_| self.sealed_step.is_none()) else {
            return;
        };
        let executed_step = self.execution.get_executed_step();
        if upstream.acknowledged_step.is_some_and(|step| step == executed_step) {
            return;
        }
        upstream.acknowledged_step = Some(executed_step);
        let acknowledgement = Acknowledgement {
            received_offset: upstream.log.received_offset,
            has_gap: upstream.log.has_gap(),
            executed_step,
            digest: self.execution.facts.digest,
            recent_checks: self.execution.facts.recent_checks,
            memory_digest: self.execution.memory_digests.back().copied(),
            lease: upstream.lease,
            response_delay: turn.now - upstream.lease_received_at,
            // Repeated attempts are no progress.
            is_fetching_content: !has_file_fault
                && matches!(upstream.content_fetch, ContentFetch::Running(_)),
            was_preempted: upstream.was_preempted,
            known_spare: self.spare.get_summary(),
        };
        self.send_to_peer(turn.environment, PeerBody::Acknowledgement(acknowledgement));
    }
}
