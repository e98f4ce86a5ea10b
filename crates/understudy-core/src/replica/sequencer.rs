//! The primary side: decides when to append a record, and what it holds.

use std::time::Duration;

use understudy_protocol::log::{Event, MachineVersion, RecordWriter};
use understudy_protocol::output::StepStatus;
use understudy_protocol::program::{Port, Transport};
use understudy_protocol::time::{GuestTime, HostTime, WallTime};

use super::advance_context::AdvanceContext;
use super::environment::Environment;
use super::execution::{ReplicatedMetadata, StepSummary};
use super::file_lookup::FileLookup;
use super::signals::SignalQueue;
use super::tick_phase::{TickAligner, TickPhase};
use super::{Replica, Role};
use crate::clock::MatchClock;
use crate::overload::OverloadMonitor;
use crate::session::Urgency;

/// The match pauses, with its clocks, once a step has been held this long. It exceeds the time of an
/// ordinary reconfiguration, and limits the burst of updates that follows one.
const MAX_HOLD_TIME: Duration = Duration::from_millis(250);

/// The match also pauses once it holds this much output, or its backup lacks this much log.
pub(super) const MAX_HELD_BYTES: u64 = 16 << 20;

/// The time between steps for inputs, while the program rarely answers them at once.
const INPUT_BATCH_WINDOW: Duration = Duration::from_micros(3_500);

/// The time between steps for inputs, while the program only collects them for its next timer.
const COLLECTING_BATCH_WINDOW: Duration = Duration::from_millis(20);

/// Collected inputs wait for a timer that is at most this long after the latest step, which covers a
/// tick of 30 Hz. The first answer after a period of collecting is late by at most this.
const MAX_COLLECTING_TIME: Duration = Duration::from_millis(35);

/// Collected inputs still get a step of their own this often, since a step that they share with a
/// timer does not reveal every reaction.
const REACTION_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// A program is presumed to react to inputs for this long after it has done so.
const REACTION_MEMORY: Duration = Duration::from_secs(60);

/// The same after a join, because a handshake is likely to follow.
const HANDSHAKE_TIME: Duration = Duration::from_secs(1);

/// A step that brings the next timer forward by more than this has set a new one. Less can result
/// from a timeout in whole milliseconds.
const TIMER_ROUNDING: Duration = Duration::from_millis(2);

/// How far the clock of a process can advance within one step.
const MAX_STEP_LEAD: Duration = Duration::from_millis(1);

/// Inputs that share a step with a timer arrive this long before it, so that the program reads them
/// before its tick. The runtime skips a sleep of this length, so the timer fires in the same step.
const INPUT_LEAD_NANOSECONDS: u64 = 200_000;

/// The time between steps for inputs, while the program answers most of them at once. A client
/// that waits for each answer is limited to one request per window.
const REQUEST_BATCH_WINDOW: Duration = Duration::from_micros(500);

/// The longest time for which a packet waits unread when no program waits for it.
pub const MAX_INPUT_POLL_INTERVAL: Duration = Duration::from_millis(12);

/// The longest time for which events that nothing waits for stay out of the log.
const LAZY_EVENT_DELAY: Duration = Duration::from_millis(250);

const MEMORY_DIGEST_INTERVAL: Duration = Duration::from_secs(1);

/// The same for a match with a tick phase. It is so light that a digest costs as much as several ticks.
const LIGHT_MEMORY_DIGEST_INTERVAL: Duration = Duration::from_secs(4);

/// A timer may be this much before the end of a deferral, since a timer that is set again for the
/// same deadline moves by the cost of a few syscalls.
const DEFERRAL_TOLERANCE: Duration = Duration::from_micros(50);

/// The longest time for which the output of a tick stays unread while the backup runs that tick.
const MAX_UPDATE_DEFERRAL: Duration = Duration::from_millis(2);

/// The time until which the output of a running step may stay unread.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct OutputDeferral {
    /// When the driver must read the output.
    pub deadline: HostTime,
    /// An output with a timer before this time cannot wait.
    pub horizon: GuestTime,
    /// Whether an output can wait even if it does more than consume inputs.
    pub includes_effects: bool,
}

/// The reason for a step.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Trigger {
    Timer,
    Input,
    Other,
}

#[derive(Debug)]
pub(super) struct Sequencer {
    /// The seed, until step 1 is appended.
    pub start_seed: Option<[u8; 32]>,
    pub files: FileLookup,
    pub signals: SignalQueue,
    pub overload_monitor: OverloadMonitor,
    appended_at: HostTime,
    appended_wall_time: WallTime,
    input_step_at: HostTime,
    memory_digested_at: HostTime,
    running_trigger: Trigger,
    /// Whether the running step delivers inputs just before its timer.
    has_input_lead: bool,
    /// The clock sample of the running step.
    running_time: GuestTime,
    /// The timer that the program had set before the running step.
    preceding_timer: Option<GuestTime>,
    /// Until this time the program is presumed to react to inputs. After it, it collects them.
    reactive_until: HostTime,
    output_deferral: Option<OutputDeferral>,
    /// For each trigger, one bit for each of its latest 16 steps: whether it had output for players.
    output_history: [u16; 3],
    aligner: TickAligner,
    /// Whether no player can have a TCP stream, whose throughput depends on prompt acknowledgements.
    is_udp_only: bool,
    buffer: Vec<u8>,
}

impl Sequencer {
    pub fn new(now: HostTime, ports: &[Port]) -> Self {
        Self {
            start_seed: None,
            files: FileLookup::default(),
            signals: SignalQueue::default(),
            overload_monitor: OverloadMonitor::default(),
            appended_at: now,
            appended_wall_time: WallTime(0),
            input_step_at: now,
            memory_digested_at: now,
            running_trigger: Trigger::Other,
            has_input_lead: false,
            running_time: GuestTime(0),
            preceding_timer: None,
            reactive_until: now,
            output_deferral: None,
            output_history: [u16::MAX, 0, 0],
            aligner: TickAligner::default(),
            is_udp_only: ports.iter().all(|port| port.transport == Transport::Udp),
            buffer: Vec::new(),
        }
    }

    /// Keeps the memory digest out of the next steps. Players wait for the first one after a takeover.
    pub fn postpone_memory_digest(&mut self, now: HostTime) {
        self.memory_digested_at = now;
    }

    pub fn free_buffer(&mut self) {
        self.buffer = Vec::new();
    }

    pub fn record_step_result(&mut self, summary: &StepSummary, status: &StepStatus) {
        let history = &mut self.output_history[self.running_trigger as usize];
        *history = *history << 1 | u16::from(summary.has_player_output);
        // Without a timer, only inputs drive the program.
        let has_same_timer = (self.preceding_timer.zip(status.next_timer))
            .is_some_and(|(preceding, next)| preceding - next <= TIMER_ROUNDING);
        // A timer that is nearly due can fire in the step, and its updates answer no input.
        let is_timer_near =
            self.preceding_timer.is_some_and(|timer| timer - self.running_time <= MAX_STEP_LEAD);
        let has_reacted = (summary.has_update && !is_timer_near) || !has_same_timer;
        if (self.running_trigger == Trigger::Input && has_reacted)
            || (self.has_input_lead && status.has_early_update)
        {
            self.reactive_until = self.appended_at + REACTION_MEMORY;
        }
    }

    /// Records the CPU time of the finished step. Returns whether there is a new report of an overload.
    pub fn record_step_cost(&mut self, metadata: &ReplicatedMetadata) -> bool {
        self.overload_monitor.record_step(
            self.appended_at,
            self.appended_wall_time,
            &metadata.header,
            &metadata.status,
            metadata.unopened_ports.is_empty(),
        )
    }

    /// Moves `next_timer` towards the tick phase, if the finished step has run a timer.
    pub fn align_tick(&mut self, next_timer: Option<GuestTime>, clock: &mut MatchClock) {
        if let (Trigger::Timer, Some(preceding), Some(next)) =
            (self.running_trigger, self.preceding_timer, next_timer)
        {
            clock
                .shift_timers(self.aligner.record_tick(next - preceding, clock.get_due_time(next)));
        }
    }

    /// Returns whether waiting inputs need no step before the timer at `timer_due_at`.
    fn can_inputs_wait(&self, timer_due_at: HostTime) -> bool {
        self.get_batch_window().is_none()
            && timer_due_at - self.appended_at <= MAX_COLLECTING_TIME
            && self.appended_at - self.input_step_at < REACTION_CHECK_INTERVAL
    }

    /// Returns the time between steps for inputs, or `None` if the program only collects them.
    fn get_batch_window(&self) -> Option<Duration> {
        if self.is_output_likely(Trigger::Input) {
            Some(REQUEST_BATCH_WINDOW)
        } else {
            (self.appended_at < self.reactive_until).then_some(INPUT_BATCH_WINDOW)
        }
    }

    /// Returns the earliest time of the next step for inputs.
    fn get_next_input_time(&self) -> HostTime {
        // All matches of a host use the same multiples, so one wake-up of the driver serves many.
        self.get_batch_window().map_or(self.appended_at + COLLECTING_BATCH_WINDOW, |window| {
            self.appended_at.get_next_multiple(window)
        })
    }

    /// Returns whether enough of the latest 16 steps with this trigger had output for players. An
    /// answer to one input in thirty is in one input step in five, and must stay below the threshold.
    fn is_output_likely(&self, trigger: Trigger) -> bool {
        let threshold = if trigger == Trigger::Input { 8 } else { 5 };
        self.output_history[trigger as usize].count_ones() >= threshold
    }
}

impl Replica {
    /// Appends the next record if one is due. Only one step runs at a time, because the clock sample
    /// depends on the timers that the preceding step has set.
    pub(super) fn append_record<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        if !self.execution.is_idle() || self.execution.metadata.status.exit_status.is_some() {
            return;
        }
        let trigger = match self.get_role() {
            Role::Primary if !self.is_paused(context.now) => self.find_trigger(context),
            Role::Backup if self.is_takeover_step_due(context) => Some(Trigger::Timer),
            _ => None,
        };
        let Some(trigger) = trigger else { return };

        let (sequencer, metadata) = (&mut self.sequencer, &mut self.execution.metadata);
        let urgency = self.sessions.get_pending_urgency();
        if urgency == Some(Urgency::Immediate) {
            sequencer.reactive_until = sequencer.reactive_until.max(context.now + HANDSHAKE_TIME);
        }
        let has_input_lead = trigger == Trigger::Timer
            && urgency == Some(Urgency::Input)
            && metadata.status.wakes_on_input
            && sequencer.get_batch_window().is_none();
        let lead = if has_input_lead { INPUT_LEAD_NANOSECONDS } else { 0 };
        let time_limit =
            metadata.status.get_time_limit().map(|timer| GuestTime(timer.0.saturating_sub(lead)));
        sequencer.appended_wall_time = context.environment.get_wall_time();
        let header =
            self.clock.sample_header(context.now, sequencer.appended_wall_time, time_limit);
        sequencer.running_time = header.time;
        sequencer.preceding_timer = metadata.status.next_timer;
        sequencer.buffer.clear();
        let mut writer = RecordWriter::new(&mut sequencer.buffer, header);
        if let Some(seed) = sequencer.start_seed.take() {
            writer.write_event(&Event::Start {
                program: Box::new((*metadata.program).clone()),
                seed,
            });
            writer.write_event(&Event::MachineVersion(MachineVersion::CURRENT));
            writer.write_event(&Event::Destinations(self.descriptor.destinations.clone()));
        } else {
            sequencer.files.write_result(metadata, &mut writer);
            if !metadata.unopened_ports.is_empty() {
                writer.write_event(&Event::StartUp);
            }
            if let Some(update) = metadata.status.measurement.cost_update.take() {
                writer.write_event(&Event::CostUpdate(update));
            }
            sequencer.signals.write_next_signal(&metadata.signals, &mut writer);
            self.sessions.write_pending_events(&mut writer);
            let digest_interval = (sequencer.aligner.phase)
                .map_or(MEMORY_DIGEST_INTERVAL, |_| LIGHT_MEMORY_DIGEST_INTERVAL);
            if context.now - sequencer.memory_digested_at >= digest_interval {
                sequencer.memory_digested_at = context.now;
                writer.write_event(&Event::DigestMemory);
            }
        }
        sequencer.appended_at = context.now;
        sequencer.running_trigger = trigger;
        sequencer.has_input_lead = has_input_lead;
        if trigger == Trigger::Input {
            sequencer.input_step_at = context.now;
        }

        // Log ahead: if the step is likely to have output, the backup runs it at the same time.
        if let Some(backup) = self.role.get_backup_progress_mut()
            && sequencer.is_output_likely(trigger)
        {
            backup.request_flush();
        }
        self.log.push_record(&sequencer.buffer);
        self.execution.submit_record(context.now, &sequencer.buffer, context.environment);
        sequencer.buffer.clear();
        sequencer.buffer.shrink_to(16 << 10);
        self.sequencer.output_deferral = self.plan_output_deferral();
    }

    /// Returns until when the output of the step that has just been appended may stay unread. The
    /// driver reads it before its next call of `advance_state`, and thus saves a wake-up.
    pub fn take_output_deferral(&mut self) -> Option<OutputDeferral> {
        self.sequencer.output_deferral.take()
    }

    fn plan_output_deferral(&self) -> Option<OutputDeferral> {
        let sequencer = &self.sequencer;
        if self.role.get_backup_progress().is_none() || !self.stage.is_stable() {
            return None;
        }
        let includes_effects = sequencer.is_output_likely(sequencer.running_trigger);
        let other_deadline = match (sequencer.running_trigger, includes_effects) {
            (Trigger::Input, false) => {
                sequencer.preceding_timer.map(|timer| self.clock.get_due_time(timer))
            }
            // The backup is running the step, and no update can leave before its acknowledgement.
            (Trigger::Timer, true) => Some(sequencer.appended_at + MAX_UPDATE_DEFERRAL),
            _ => return None,
        };
        let deadline =
            other_deadline.into_iter().fold(sequencer.get_next_input_time(), HostTime::min);
        let time = sequencer.running_time;
        let delay = (deadline - self.clock.get_due_time(time)).saturating_sub(DEFERRAL_TOLERANCE);
        Some(OutputDeferral { deadline, horizon: time + delay, includes_effects })
    }

    /// Returns the interval between the ticks of a primary, if it is constant.
    pub fn get_tick_interval(&self) -> Option<Duration> {
        self.sequencer.aligner.get_interval().filter(|_| self.get_role() == Role::Primary)
    }

    /// Makes the ticks of a primary converge on `phase` within 50 ticks, or leaves them as they are.
    pub fn set_tick_phase(&mut self, phase: Option<TickPhase>) {
        self.sequencer.aligner.phase = phase;
    }

    /// Returns how long an input for this replica may wait in the socket buffer of its host. A driver
    /// that reads player packets before each deadline, and at each multiple of an interval below
    /// [`MAX_INPUT_POLL_INTERVAL`], adds no latency of its own to an answer.
    pub fn get_input_poll_interval(&self) -> Duration {
        if self.get_role() != Role::Primary || !self.execution.metadata.status.wakes_on_input {
            MAX_INPUT_POLL_INTERVAL
        } else {
            self.sequencer.get_batch_window().unwrap_or(MAX_INPUT_POLL_INTERVAL)
        }
    }

    /// Returns whether the packets of connected players can wait for the next call of
    /// `advance_state`, which is at `deadline` at the latest: the program reads them only in its tick.
    pub fn can_defer_packets(&self, now: HostTime, deadline: HostTime) -> bool {
        let status = &self.execution.metadata.status;
        self.sequencer.is_udp_only
            && self.get_tick_interval().is_some()
            && deadline - now <= MAX_COLLECTING_TIME
            && (!status.wakes_on_input || self.sequencer.can_inputs_wait(deadline))
    }

    /// Returns whether a backup that has sent its claim runs its overdue timer, so that the first update
    /// is verified when the claim is decided. It is one step, since a backup accepts no inputs.
    fn is_takeover_step_due<E>(&self, context: &mut AdvanceContext<'_, E>) -> bool {
        let status = &self.execution.metadata.status;
        self.stage.get_nominee().is_some()
            && self.stage.get_sealed_step() == Some(self.execution.submitted_step)
            && status.file_request.is_none()
            && status.next_timer.is_some_and(|it| context.is_due(self.clock.get_due_time(it)))
    }

    fn is_paused(&self, now: HostTime) -> bool {
        if self.execution.get_held_byte_count() >= MAX_HELD_BYTES {
            return true;
        }
        if self.role.get_peer().is_none() && !self.has_listened() && self.stage.is_stable() {
            return false;
        }
        self.is_suspended_for_snapshot()
            || self.is_unsure_of_role()
            || self.is_fenced()
            || (self.role.get_backup_progress())
                .is_some_and(|backup| backup.count_missing_bytes(&self.log) >= MAX_HELD_BYTES)
            || self
                .execution
                .find_oldest_held_step()
                .is_some_and(|held| now - held.finished_at >= MAX_HOLD_TIME)
    }

    fn find_trigger<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
    ) -> Option<Trigger> {
        let (sequencer, metadata) = (&mut self.sequencer, &self.execution.metadata);
        if metadata.status.file_request.is_some() {
            return sequencer.files.poll_result(context, metadata).then_some(Trigger::Other);
        }
        let timer_due_at = metadata.status.next_timer.map(|timer| self.clock.get_due_time(timer));
        if timer_due_at.is_some_and(|due_at| context.is_due(due_at)) {
            return Some(Trigger::Timer);
        }
        if sequencer.start_seed.is_some()
            || sequencer.signals.has_undelivered_signal(&metadata.signals)
            || metadata.status.wants_clock_sample
        {
            return Some(Trigger::Other);
        }
        let get_next_multiple = |interval| sequencer.appended_at.get_next_multiple(interval);
        let (trigger, due_at) = match self.sessions.get_pending_urgency()? {
            Urgency::Input if metadata.status.wakes_on_input => {
                if timer_due_at.is_some_and(|due_at| sequencer.can_inputs_wait(due_at)) {
                    return None;
                }
                (Trigger::Input, sequencer.get_next_input_time())
            }
            Urgency::Immediate => (Trigger::Input, get_next_multiple(REQUEST_BATCH_WINDOW)),
            Urgency::Input | Urgency::Lazy => (Trigger::Other, get_next_multiple(LAZY_EVENT_DELAY)),
        };
        context.is_due(due_at).then_some(trigger)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: u64 = 1_000_000;

    fn create_summary(has_update: bool) -> StepSummary {
        StepSummary {
            has_player_output: has_update,
            has_update,
            has_changed_status: false,
            has_just_exited: false,
        }
    }

    /// Records an input step at guest time 0, with the timers before and after it in milliseconds.
    fn record_input_step(has_update: bool, timers: [Option<u64>; 2]) -> Sequencer {
        let [preceding_timer, next_timer] =
            timers.map(|timer| timer.map(|milliseconds| GuestTime(milliseconds * MILLISECOND)));
        let mut sequencer = Sequencer {
            running_trigger: Trigger::Input,
            preceding_timer,
            ..Sequencer::new(HostTime(MILLISECOND), &[])
        };
        let summary = create_summary(has_update);
        sequencer.record_step_result(&summary, &StepStatus { next_timer, ..StepStatus::default() });
        sequencer
    }

    #[test]
    fn widens_the_window_only_for_a_program_that_collects_inputs_for_its_timer() {
        let cases = [
            (false, [Some(30), Some(30)], 21_000),
            (false, [Some(30), Some(29)], 21_000),
            (true, [Some(1), Some(34)], 21_000),
            (true, [Some(30), Some(30)], 3_500),
            (false, [Some(30), Some(5)], 3_500),
            (false, [None, Some(30)], 3_500),
            (false, [None, None], 3_500),
        ];
        for (has_update, timers, expected_microseconds) in cases {
            assert_eq!(
                record_input_step(has_update, timers).get_next_input_time(),
                HostTime(expected_microseconds * 1_000),
                "has_update={has_update} timers={timers:?}"
            );
        }
    }

    #[test]
    fn holds_inputs_for_a_near_timer_until_an_early_update_or_a_reaction_check() {
        let mut sequencer = record_input_step(false, [Some(30), Some(30)]);
        assert!(sequencer.can_inputs_wait(sequencer.appended_at + MAX_COLLECTING_TIME));
        assert!(!sequencer.can_inputs_wait(sequencer.appended_at + 2 * MAX_COLLECTING_TIME));
        sequencer.appended_at = sequencer.appended_at + REACTION_CHECK_INTERVAL;
        assert!(!sequencer.can_inputs_wait(sequencer.appended_at));

        sequencer.input_step_at = sequencer.appended_at;
        sequencer.running_trigger = Trigger::Timer;
        for (has_input_lead, has_early_update) in [(true, false), (false, true), (true, true)] {
            sequencer.has_input_lead = has_input_lead;
            let status = StepStatus { has_early_update, ..StepStatus::default() };
            sequencer.record_step_result(&create_summary(true), &status);
            let has_answered = has_input_lead && has_early_update;
            assert_eq!(sequencer.can_inputs_wait(sequencer.appended_at), !has_answered);
        }
    }

    #[test]
    fn forgets_an_answer_after_the_reaction_memory() {
        let mut sequencer = record_input_step(true, [Some(30), Some(30)]);
        sequencer.appended_at = HostTime(0) + REACTION_MEMORY;
        assert_eq!(sequencer.get_batch_window(), Some(INPUT_BATCH_WINDOW));
        sequencer.appended_at = HostTime(MILLISECOND) + REACTION_MEMORY;
        assert_eq!(sequencer.get_batch_window(), None);
    }
}
