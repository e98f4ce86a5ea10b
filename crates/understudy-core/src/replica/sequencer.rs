//! The primary side: decides when to append a record, and what it holds.

use std::time::Duration;

use understudy_protocol::ids::Step;
use understudy_protocol::log::{Event, MachineVersion, RecordWriter};
use understudy_protocol::output::StepStatus;
use understudy_protocol::program::{Port, Transport};
use understudy_protocol::time::{GuestTime, HostTime, WallTime};

use super::Replica;
use super::advance_context::AdvanceContext;
use super::agones::{PendingSdkUpdate, create_identity_event};
use super::digest_schedule::DigestSchedule;
use super::environment::Environment;
use super::execution::ReplicatedMetadata;
use super::file_lookup::FileLookup;
use super::signals::SignalQueue;
use super::start::StartStage;
use super::tick_phase::{TickAligner, TickPhase};
use crate::clock::MatchClock;
use crate::overload::OverloadMonitor;
use crate::session::Urgency;

/// The match pauses, with its clocks, once a step has been held this long. It exceeds the time of an
/// ordinary reconfiguration, and limits the burst of updates that follows one.
const MAX_HOLD_TIME: Duration = Duration::from_millis(250);

/// The uncommitted steps up to which slices run, if the tick waits for them. They take about 100 ms of CPU time.
const MAX_SLICE_LEAD_STEP_COUNT: u64 = 48;

/// The match also pauses once it holds this much output.
pub(super) const MAX_HELD_BYTES: u64 = 16 << 20;

/// The clocks of a replica stop this long after it has last heard its primary, or has last run as the primary.
pub(super) const CLOCK_SILENCE_TIMEOUT: Duration = Duration::from_millis(300);

/// The clocks of a primary stop this long after it has paused. The next tick is then overdue, and runs as
/// soon as the match resumes.
const CLOCK_PAUSE_TIMEOUT: Duration = Duration::from_millis(100);

/// The same if no timer is due within that time. It still covers the pause for a snapshot or a claim.
const IDLE_CLOCK_PAUSE_TIMEOUT: Duration = Duration::from_millis(50);

/// The time between steps for inputs, while the program rarely answers them at once. With the commit
/// of an answer it stays within 4 ms. Any input may be answered, so no history makes it longer.
const INPUT_BATCH_WINDOW: Duration = Duration::from_micros(3_200);

/// Packets wait undecrypted for a timer that is at most this far away, which covers a tick of 30 Hz.
const MAX_PACKET_DEFERRAL: Duration = Duration::from_millis(35);

/// The time between steps for inputs, while the program answers most of them at once. A client
/// that waits for each answer is limited to one request per window.
const REQUEST_BATCH_WINDOW: Duration = Duration::from_micros(500);

/// The longest time for which a packet waits unread when no program waits for it.
pub const MAX_INPUT_POLL_INTERVAL: Duration = Duration::from_millis(12);

/// The longest time for which events that nothing waits for stay out of the log.
const LAZY_EVENT_DELAY: Duration = Duration::from_millis(250);

/// A timer may be this much before the end of a deferral, since a timer that is set again for the
/// same deadline moves by the cost of a few syscalls.
const DEFERRAL_TOLERANCE: Duration = Duration::from_micros(50);

/// The time until which the output of a running step may stay unread.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct OutputDeferral {
    /// When the driver must read the output.
    pub deadline: HostTime,
    /// An output with a timer before this time cannot wait, nor can one that does more than consume inputs.
    pub horizon: GuestTime,
}

/// The reason for a step.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Trigger {
    Timer,
    Input,
    MemoryDigest,
    Other,
}

#[derive(Debug)]
pub(super) struct Sequencer {
    /// The seed, until step 1 is appended.
    pub start_seed: Option<[u8; 32]>,
    pub files: FileLookup,
    pub signals: SignalQueue,
    pub sdk_update: PendingSdkUpdate,
    pub overload_monitor: OverloadMonitor,
    appended_at: HostTime,
    appended_wall_time: WallTime,
    digest_schedule: DigestSchedule,
    running_trigger: Trigger,
    /// The clock sample of the running step.
    running_time: GuestTime,
    /// The timer that the program had set before the running step.
    preceding_timer: Option<GuestTime>,
    output_deferral: Option<OutputDeferral>,
    /// For each trigger, one bit for each of its latest 16 steps: whether it had output for players.
    output_history: [u16; 4],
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
            sdk_update: PendingSdkUpdate::default(),
            overload_monitor: OverloadMonitor::default(),
            appended_at: now,
            appended_wall_time: WallTime(0),
            digest_schedule: DigestSchedule::new(now),
            running_trigger: Trigger::Other,
            running_time: GuestTime(0),
            preceding_timer: None,
            output_deferral: None,
            output_history: [u16::MAX, 0, 0, 0],
            aligner: TickAligner::default(),
            is_udp_only: ports.iter().all(|port| port.transport == Transport::Udp),
            buffer: Vec::new(),
        }
    }

    /// Keeps the memory digest out of the next steps. Players wait for the first one after a takeover.
    pub fn postpone_memory_digest(&mut self, now: HostTime) {
        self.digest_schedule = DigestSchedule::new(now);
    }

    pub fn free_buffer(&mut self) {
        self.buffer = Vec::new();
    }

    pub fn record_step_result(&mut self, has_player_output: bool) {
        let history = &mut self.output_history[self.running_trigger as usize];
        *history = *history << 1 | u16::from(has_player_output);
    }

    /// Records the CPU time of the finished step. Returns whether there is a new report of an overload.
    pub fn record_step_cost(&mut self, metadata: &ReplicatedMetadata) -> bool {
        self.overload_monitor.record_step(
            self.appended_at,
            self.appended_wall_time,
            &metadata.header,
            &metadata.status,
            metadata.is_ready(),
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

    /// Returns the time between steps for inputs.
    fn get_batch_window(&self) -> Duration {
        if self.is_output_likely(Trigger::Input) {
            REQUEST_BATCH_WINDOW
        } else {
            INPUT_BATCH_WINDOW
        }
    }

    /// Returns the earliest time of the next step for inputs.
    fn get_next_input_time(&self) -> HostTime {
        // All matches of a host use the same multiples, so one wake-up of the driver serves many.
        self.appended_at.get_next_multiple(self.get_batch_window())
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
        let is_signal_deferred = self.defer_signal(context.now);
        if !self.node.can_append_record() {
            return;
        }
        self.apply_backlog_limits(context.now);
        if self.is_paused(context.now) || self.holds.is_suspending_process() {
            return;
        }
        if self.node.needs_memory_scan() {
            self.sequencer.digest_schedule.request_digest(context.now);
        }
        let Some(trigger) = self.find_trigger(context, is_signal_deferred) else { return };

        let (sequencer, metadata) = (&mut self.sequencer, &mut self.execution.metadata);
        let time_limit = metadata.status.get_time_limit();
        sequencer.appended_wall_time = context.environment.get_wall_time();
        if sequencer.files.has_finished_capture() {
            self.clock.advance_wall_time(context.now, sequencer.appended_wall_time);
        }
        self.clock.record_computation(metadata.status.measurement.cpu_nanoseconds);
        let header =
            self.clock.sample_header(context.now, sequencer.appended_wall_time, time_limit);
        self.holds.record_submission(header);
        sequencer.running_time = header.time;
        sequencer.preceding_timer = metadata.status.next_timer;
        sequencer.buffer.clear();
        let mut writer = RecordWriter::new(&mut sequencer.buffer, header);
        let mut has_file = false;
        if let Some(seed) = sequencer.start_seed.take() {
            writer.write_event(&Event::Start {
                program: Box::new((*metadata.program).clone()),
                seed,
            });
            writer.write_event(&Event::MachineVersion(MachineVersion::CURRENT));
            writer.write_event(&Event::Destinations(self.descriptor.destinations.clone()));
            if self.descriptor.is_recorded {
                writer.write_event(&Event::Recording);
            }
            if metadata.program.agones.is_some() {
                writer.write_event(&create_identity_event(&self.descriptor));
            }
        } else {
            has_file = sequencer.files.write_result(metadata, &mut writer);
            if !metadata.is_ready() {
                writer.write_event(&Event::StartUp);
            }
            metadata.status.measurement.take_events().for_each(|event| writer.write_event(&event));
            if !is_signal_deferred {
                sequencer.signals.write_next_signal(&metadata.signals, &mut writer);
            }
            sequencer.sdk_update.write_update(metadata, &mut writer);
            self.sessions.write_pending_events(&mut writer);
            let is_own_step = trigger == Trigger::MemoryDigest;
            if sequencer.digest_schedule.record_step(
                context.now,
                sequencer.aligner.phase,
                is_own_step,
            ) {
                writer.write_event(&Event::DigestMemory);
            }
        }
        sequencer.appended_at = context.now;
        sequencer.running_trigger = trigger;

        // Log ahead: if the step is likely to have output, the backup runs it at the same time. A digest
        // would otherwise reach it with the next tick, and delay that.
        let is_urgent = sequencer.is_output_likely(trigger)
            || trigger == Trigger::MemoryDigest
            || metadata.status.has_unfinished_slices;
        match has_file {
            true => self.node.append_file_record(&sequencer.buffer),
            false => self.node.append_record(&sequencer.buffer, is_urgent),
        }
        self.node.record_submission();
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
        if sequencer.running_trigger != Trigger::Input
            || sequencer.is_output_likely(Trigger::Input)
            || !self.is_protected()
        {
            return None;
        }
        let timer_due_at = sequencer.preceding_timer.map(|timer| self.clock.get_due_time(timer));
        let deadline =
            timer_due_at.into_iter().fold(sequencer.get_next_input_time(), HostTime::min);
        let time = sequencer.running_time;
        let delay = (deadline - self.clock.get_due_time(time)).saturating_sub(DEFERRAL_TOLERANCE);
        Some(OutputDeferral { deadline, horizon: time + delay })
    }

    /// Returns the interval between the ticks of a primary, if it is constant.
    pub fn get_tick_interval(&self) -> Option<Duration> {
        self.sequencer.aligner.get_interval().filter(|_| self.active_epoch.is_some())
    }

    /// Makes the ticks of a primary converge on `phase` within 50 ticks, or leaves them as they are.
    pub fn set_tick_phase(&mut self, phase: Option<TickPhase>) {
        self.sequencer.aligner.phase = phase;
        self.node.set_backup_retention(phase.is_some_and(|phase| phase.is_shared));
    }

    /// Returns how long an input for this replica may wait in the socket buffer of its host. A driver
    /// that reads player packets before each deadline, and at each multiple of an interval below
    /// [`MAX_INPUT_POLL_INTERVAL`], adds no latency of its own to an answer.
    pub fn get_input_poll_interval(&self) -> Duration {
        if self.active_epoch.is_none() || !self.execution.metadata.status.wakes_on_input {
            MAX_INPUT_POLL_INTERVAL
        } else {
            self.sequencer.get_batch_window()
        }
    }

    /// Returns whether the packets of connected players can wait for the next call of
    /// `advance_state`, which is at `deadline` at the latest: the program reads them only in its tick.
    pub fn can_defer_packets(&self, now: HostTime, deadline: HostTime) -> bool {
        let status = &self.execution.metadata.status;
        self.sequencer.is_udp_only
            && self.get_tick_interval().is_some()
            && deadline - now <= MAX_PACKET_DEFERRAL
            && !status.wakes_on_input
    }

    /// Lets the clocks of a primary run only while it can serve its players. A distant timer would otherwise
    /// let them run through a freeze.
    pub(super) fn update_clock_stop_time(&mut self, now: HostTime) {
        let stops_at = if self.is_loading() {
            HostTime(u64::MAX)
        } else if self.is_paused(now) || self.execution.is_blocked || !self.is_protected() {
            let timer = self.execution.metadata.status.next_timer;
            let has_tick = !self.execution.is_idle()
                || timer.is_some_and(|it| self.clock.get_due_time(it) <= now + CLOCK_PAUSE_TIMEOUT);
            let timeout = if has_tick { CLOCK_PAUSE_TIMEOUT } else { IDLE_CLOCK_PAUSE_TIMEOUT };
            self.clock.get_stop_time().min(now + timeout)
        } else {
            now + CLOCK_SILENCE_TIMEOUT
        };
        self.clock.set_stop_time(now, stops_at);
        self.sessions.set_frozen(stops_at <= now);
    }

    /// Returns whether the program of a new match runs alone, since it needs no follower yet.
    fn is_loading(&self) -> bool {
        self.is_starting() && self.start_stage == StartStage::Loading
    }

    fn is_paused(&self, now: HostTime) -> bool {
        let oldest_held_step =
            self.execution.find_oldest_held_step().filter(|_| !self.is_loading());
        let is_holding = self.execution.get_held_byte_count() >= MAX_HELD_BYTES
            || oldest_held_step.is_some_and(|held| now - held.finished_at >= MAX_HOLD_TIME);
        (is_holding && !self.node.needs_probe_step())
            || self.transfers.is_suspending_process()
            || (self.execution.is_idle() && !self.node.can_append_record())
    }

    fn find_trigger<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
        is_signal_deferred: bool,
    ) -> Option<Trigger> {
        let is_starting = self.is_starting();
        let (sequencer, metadata) = (&mut self.sequencer, &self.execution.metadata);
        if metadata.status.file_request.is_some() {
            return sequencer.files.poll_result(context, metadata).then_some(Trigger::Other);
        }
        let timer_due_at = metadata.status.next_timer.map(|timer| self.clock.get_due_time(timer));
        if (metadata.status.next_timer.and_then(|timer| self.clock.find_due_time(timer)))
            .is_some_and(|due_at| context.is_due(due_at))
        {
            return Some(Trigger::Timer);
        }
        if sequencer.start_seed.is_some()
            || (sequencer.signals.has_undelivered_signal(&metadata.signals) && !is_signal_deferred)
            || sequencer.sdk_update.has_update(metadata)
            || metadata.status.wants_clock_sample
            || self.node.needs_probe_step()
        {
            return Some(Trigger::Other);
        }
        if metadata.status.has_unfinished_slices
            && (is_starting || is_next_slice_due(&metadata.status, metadata.committed_step))
        {
            return Some(Trigger::Other);
        }
        let digest_due_at = (sequencer.digest_schedule).find_step_time(
            context.now,
            self.execution.started_at,
            timer_due_at,
        );
        if digest_due_at.is_some_and(|due_at| context.is_due(due_at)) {
            return Some(Trigger::MemoryDigest);
        }
        let get_next_multiple = |interval| sequencer.appended_at.get_next_multiple(interval);
        let (trigger, due_at) = match self.sessions.get_pending_urgency()? {
            Urgency::Input if metadata.status.wakes_on_input => {
                (Trigger::Input, sequencer.get_next_input_time())
            }
            Urgency::Immediate => (Trigger::Input, get_next_multiple(REQUEST_BATCH_WINDOW)),
            Urgency::Input | Urgency::Lazy => (Trigger::Other, get_next_multiple(LAZY_EVENT_DELAY)),
        };
        context.is_due(due_at).then_some(trigger)
    }
}

/// Returns whether the slices that the step of `status` has left may run. The next tick commits only after a follower
/// has run every slice before it, so a background job stays one step ahead at most.
fn is_next_slice_due(status: &StepStatus, committed_step: Step) -> bool {
    let max_lead = if status.measurement.is_background { 1 } else { MAX_SLICE_LEAD_STEP_COUNT };
    status.step.0 <= committed_step.0 + max_lead
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_slices_of_a_background_job_wait_for_each_commit() {
        for (is_background, expected_lead) in [(true, 1), (false, MAX_SLICE_LEAD_STEP_COUNT)] {
            let mut status = StepStatus { step: Step(100), ..StepStatus::default() };
            status.measurement.is_background = is_background;
            assert!(is_next_slice_due(&status, Step(100 - expected_lead)));
            assert!(!is_next_slice_due(&status, Step(99 - expected_lead)));
        }
    }

    #[test]
    fn batch_window_is_short_for_requests_and_bounded_however_rare_the_answers() {
        let mut sequencer =
            Sequencer { running_trigger: Trigger::Input, ..Sequencer::new(HostTime(0), &[]) };
        for (has_player_output, expected_microseconds) in [(true, 500), (false, 3_200)] {
            for _ in 0..100_000 {
                sequencer.appended_at = sequencer.get_next_input_time();
                sequencer.record_step_result(has_player_output);
            }
            let window = sequencer.get_next_input_time() - sequencer.appended_at;
            assert_eq!(window, Duration::from_micros(expected_microseconds));
        }
    }
}
