//! Signals from operators. The log holds the identifier of each, so that any later primary recognizes a retry.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_protocol::ids::{SignalId, Step};
use understudy_protocol::log::{Event, Record, RecordWriter};
use understudy_protocol::time::{GuestTime, HostTime};

use super::Replica;

/// The bound on remembered signals. The oldest is dropped, and a further signal is refused while that
/// one is younger than [`SIGNAL_RETENTION`]. The signals of a stop are never dropped or refused.
pub const MAX_SIGNAL_COUNT: usize = 1_024;

/// The least time of play for which a retry is recognized.
pub const SIGNAL_RETENTION: Duration = Duration::from_secs(300);

/// A request to deliver a signal once.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SignalCommand {
    /// The same in each retry of the request.
    pub id: SignalId,
    /// The signal number.
    pub number: u8,
}

impl SignalCommand {
    /// The SIGTERM that all requests to stop a match share.
    pub const TERMINATE: Self = Self { id: SignalId::STOP, number: 15 };
    /// The SIGKILL that all requests to stop a match share.
    pub const KILL: Self = Self { id: SignalId(1), number: 9 };
}

fn is_stop_signal(id: SignalId) -> bool {
    [SignalCommand::TERMINATE.id, SignalCommand::KILL.id].contains(&id)
}

/// How far a [`SignalCommand`] has come on a primary.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SignalState {
    /// A failover could still lose it, so the caller repeats the command.
    Pending,
    /// The step that delivered it is committed.
    Committed,
    /// It was not accepted, because of [`MAX_SIGNAL_COUNT`].
    Refused,
}

#[derive(Debug, Serialize, Deserialize)]
struct DeliveredSignal {
    id: SignalId,
    step: Step,
    time: GuestTime,
}

/// The signals that executed steps have delivered, oldest first. It derives from the log alone.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct SignalHistory(VecDeque<DeliveredSignal>);

impl SignalHistory {
    /// Remembers the signal of `record`, if it has one.
    pub fn apply_record(&mut self, record: &Record<'_>) {
        // A signal precedes the events of players, which are too many to decode once more.
        let is_leading = |event: &Event<'_>| {
            !matches!(event, Event::Input { .. } | Event::UpdatesAcknowledged { .. })
        };
        for event in record.iterate_events().map_while(Result::ok).take_while(is_leading) {
            let Event::SignalId(id) = event else { continue };
            if self.0.len() >= MAX_SIGNAL_COUNT
                && let Some(index) = self.0.iter().position(|signal| !is_stop_signal(signal.id))
            {
                self.0.remove(index);
            }
            let (step, time) = (record.header.step, record.header.time);
            self.0.push_back(DeliveredSignal { id, step, time });
        }
    }

    pub fn get_latest_id(&self) -> Option<SignalId> {
        self.0.back().map(|signal| signal.id)
    }

    pub fn find_time(&self, id: SignalId) -> Option<GuestTime> {
        self.0.iter().rfind(|signal| signal.id == id).map(|signal| signal.time)
    }

    pub fn find_step(&self, id: SignalId) -> Option<Step> {
        self.0.iter().rfind(|signal| signal.id == id).map(|signal| signal.step)
    }
}

/// The signals that wait for a record of this primary, each with the time of its first request.
/// [`MAX_SIGNAL_COUNT`] bounds them.
#[derive(Debug, Default)]
pub(super) struct SignalQueue(VecDeque<(SignalCommand, HostTime)>);

impl SignalQueue {
    /// Drops the signals in `history`, and returns whether another one waits.
    pub fn has_undelivered_signal(&mut self, history: &SignalHistory) -> bool {
        self.find_request_time(history).is_some()
    }

    /// Drops the signals in `history`, and returns when the next one was requested.
    pub fn find_request_time(&mut self, history: &SignalHistory) -> Option<HostTime> {
        while self.0.pop_front_if(|(it, _)| history.find_step(it.id).is_some()).is_some() {}
        self.0.front().map(|(_, requested_at)| *requested_at)
    }

    /// Queues `command`, which is not in `history`, within the bound. `is_retained` says whether a
    /// signal that was delivered at a given time still counts.
    pub fn push_signal(
        &mut self,
        now: HostTime,
        command: SignalCommand,
        history: &SignalHistory,
        is_retained: impl Fn(GuestTime) -> bool,
    ) -> SignalState {
        // The signal of the latest step can be in both the queue and the history.
        if self.has_undelivered_signal(history) && self.0.iter().any(|(it, _)| *it == command) {
            return SignalState::Pending;
        }
        let retained = history.0.iter().filter(|it| is_stop_signal(it.id) || is_retained(it.time));
        if retained.count() + self.0.len() >= MAX_SIGNAL_COUNT && !is_stop_signal(command.id) {
            return SignalState::Refused;
        }
        self.0.push_back((command, now));
        SignalState::Pending
    }

    /// Logs the oldest waiting signal. Each has a step of its own, or equal numbers would merge.
    pub fn write_next_signal(&mut self, history: &SignalHistory, writer: &mut RecordWriter<'_>) {
        if self.has_undelivered_signal(history) {
            let (command, _) = self.0[0];
            writer.write_event(&Event::SignalId(command.id));
            writer.write_event(&Event::Signal(command.number));
        }
    }
}

impl Replica {
    /// Queues `command`, unless it is a retry. Returns `None` if this replica is not the active primary.
    pub fn request_signal(&mut self, now: HostTime, command: SignalCommand) -> Option<SignalState> {
        self.active_epoch?;
        let metadata = &self.execution.metadata;
        if let Some(step) = metadata.signals.find_step(command.id) {
            let is_committed = step <= metadata.committed_step;
            return Some(if is_committed { SignalState::Committed } else { SignalState::Pending });
        }
        let is_retained = |time| now < self.clock.get_due_time(time + SIGNAL_RETENTION);
        Some(self.sequencer.signals.push_signal(now, command, &metadata.signals, is_retained))
    }

    /// Returns a lower bound on the time since the program received the SIGTERM of a stop, or zero.
    /// It excludes freezes, in which the clocks of the match stand still.
    pub fn get_stop_age(&self, now: HostTime) -> Duration {
        let metadata = &self.execution.metadata;
        let match_time = match self.active_epoch {
            Some(_) => self.clock.get_time(now, None),
            None => self.replay.estimate_clock(now, metadata.header).match_time,
        };
        let guest_time = metadata.signals.find_time(SignalCommand::TERMINATE.id);
        (self.execution.stop_signaled_at.zip(guest_time))
            .map_or(Duration::ZERO, |(host_time, guest_time)| {
                (now - host_time).min(match_time - guest_time)
            })
    }

    /// Returns whether the next signal waits for answers of a commit quorum, and asks for them. A primary runs
    /// a few steps after it has lost that quorum, and a stop would make the effects of a signal in them final.
    pub(super) fn defer_signal(&mut self, now: HostTime) -> bool {
        let requested_at =
            self.sequencer.signals.find_request_time(&self.execution.metadata.signals);
        let is_deferred = requested_at.is_some_and(|time| !self.node.is_confirmed_since(time));
        if is_deferred {
            self.node.request_answers(now);
        }
        is_deferred
    }
}

#[cfg(test)]
mod tests {
    use understudy_protocol::codec::{decode_value, encode_value};
    use understudy_protocol::log::RecordHeader;

    use super::*;

    fn create_queue(commands: impl IntoIterator<Item = SignalCommand>) -> SignalQueue {
        SignalQueue(commands.into_iter().map(|command| (command, HostTime(0))).collect())
    }

    /// Runs one step, and returns the signal numbers of its record.
    fn run_step(queue: &mut SignalQueue, history: &mut SignalHistory) -> Vec<u8> {
        let mut bytes = Vec::new();
        let mut writer = RecordWriter::new(&mut bytes, RecordHeader::default());
        writer.write_event(&Event::StartUp);
        queue.write_next_signal(history, &mut writer);
        let record = Record::decode_bytes(&bytes).unwrap();
        history.apply_record(&record);
        let get_number = |event| match event {
            Ok(Event::Signal(number)) => Some(number),
            _ => None,
        };
        record.iterate_events().filter_map(get_number).collect()
    }

    #[test]
    fn a_successor_delivers_only_the_signals_that_the_log_lacks() {
        let commands = [2, 3, 4].map(|id| SignalCommand { id: SignalId(id), number: 10 });
        let mut history = SignalHistory::default();
        assert_eq!(run_step(&mut create_queue(commands), &mut history), [10]);

        let mut history = decode_value(&encode_value(&history)).unwrap();
        let mut retries = create_queue(commands);
        let steps = [(); 3].map(|()| run_step(&mut retries, &mut history));
        assert_eq!(steps, [vec![10], vec![10], vec![]]);
    }

    #[test]
    fn a_signal_that_was_just_delivered_counts_once_toward_the_limit() {
        let (mut queue, mut history) = (SignalQueue::default(), SignalHistory::default());
        for index in 0..=MAX_SIGNAL_COUNT {
            let command = SignalCommand { id: SignalId(index as u64 + 2), number: 10 };
            let expected_state =
                if index < MAX_SIGNAL_COUNT { SignalState::Pending } else { SignalState::Refused };
            let state = queue.push_signal(HostTime(0), command, &history, |_| true);
            assert_eq!(state, expected_state, "{index}");
            run_step(&mut queue, &mut history);
        }
    }

    #[test]
    fn a_full_history_drops_the_oldest_signal_but_not_that_of_a_stop() {
        let others = (2..).map(|id| SignalCommand { id: SignalId(id), number: 10 });
        let commands = [SignalCommand::TERMINATE].into_iter().chain(others.take(MAX_SIGNAL_COUNT));
        let (mut queue, mut history) = (create_queue(commands), SignalHistory::default());
        while !run_step(&mut queue, &mut history).is_empty() {}
        assert_eq!(history.0.len(), MAX_SIGNAL_COUNT);
        let is_known = [0, 2, 3].map(|id| history.find_step(SignalId(id)).is_some());
        assert_eq!(is_known, [true, false, true]);
    }
}
