//! The volatile state of one session.

use std::time::Duration;

use understudy_protocol::player::CloseReason;
use understudy_protocol::player::packet::{SessionIdentity, SessionKey};
use understudy_protocol::player::stream::{
    ACKNOWLEDGEMENT_DELAY, FRAME_PREFIX_BYTES, STREAM_WINDOW_BYTES, StreamReceiver, StreamSender,
    WINDOW_EXTENSION_BYTES,
};
use understudy_protocol::program::Transport;
use understudy_protocol::sink::UdpPath;
use understudy_protocol::time::HostTime;

use super::half_close::HalfClose;
use super::history::HistoryCheck;
use super::input_window::{INPUT_OVERHEAD_BYTES, Reservation};
use super::packet_size::PacketSizeLimit;
use super::reachability::UnreachableReport;
use super::replicated::{FailedChecks, PlayerState, Progress, UpdatePrefix};

/// Further inputs of a player stay in its receive buffer while this many are logged but their
/// consumption is not committed. It is 2 s of the inputs of a whole match. An accepted connection has only its
/// window of bytes, since the program may wait for a whole request, however its client has split that.
pub(super) const MAX_UNCONSUMED_INPUT_COUNT: u64 = 4096;

/// A window is extended until the unconsumed inputs have this memory, the default maximum of `tcp_rmem`.
const MAX_EXTENDED_WINDOW_BYTES: u64 = 6 << 20;

/// Its inputs are logged up to this memory, which covers those of the last extension.
const MAX_EXTENDED_INPUT_BYTES: u64 = 8 << 20;

/// A player is disconnected when more committed update bytes than this have not reached it. One step
/// cannot produce more, and for TCP only a process that ignores its send buffer of 1 MiB can.
const MAX_UNACKNOWLEDGED_UPDATE_BYTES: u64 =
    understudy_protocol::output::MAX_STEP_OUTPUT_BYTES as u64;

/// The period of the check for idle and slow players. A failed check or a takeover sends a ping, and
/// the next period starts when the ping has left. So time without a lease counts against no player.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Checks are at the nearest multiple of this, so that they share wake-ups.
const CHECK_GRANULARITY: Duration = Duration::from_millis(200);

/// A player is disconnected after this many consecutive checks without a packet from it.
const MAX_IDLE_CHECK_COUNT: u8 = 30;

/// The same for a gateway: one period of `CHECK_INTERVAL` and 20 of `CHECK_GRANULARITY`. These 5 s outlast
/// a pause of the gateway's host, which would otherwise reset all its connections, and new connections
/// wait this long for the successor of a dead one.
const MAX_GATEWAY_IDLE_CHECK_COUNT: u8 = 21;

/// A UDP player or a gateway is disconnected after this many consecutive checks in which it had updates and
/// read none, or as a player was more than `MAX_SUSTAINED_BACKLOG_BYTES` behind. For TCP that is ordinary
/// back-pressure, also after the exit: the socket buffers of a proxy hide slow reads for minutes. A lasting gap in the inputs counts too.
const MAX_STALLED_CHECK_COUNT: u8 = 15;

/// Above the soft limit of a host, a player can be disconnected once this many consecutive checks, which span
/// 2 s, have found the same updates undelivered.
const STALLED_DELIVERY_CHECK_COUNT: u8 = 3;

/// With this many inputs that a closed connection will never consume, the next may not fit the window. Such a
/// TCP player must read, like a UDP one, since it may otherwise wait in a send for a reset. So must one whose
/// connection the program has reset.
pub(super) const BLOCKED_SENDER_BYTES: u64 = STREAM_WINDOW_BYTES / 4 * 3;

/// A backlog is part of every snapshot, so a lasting one would lengthen the freeze of all players. The
/// virtual kernel bounds that of a gateway, but the prefixes of short frames can take it beyond this.
const MAX_SUSTAINED_BACKLOG_BYTES: u64 = 1 << 20;

/// The cost of a packet or a retransmission: a player gets 50,000 of them a second, and as many inputs.
const RATE_LIMIT_COST: Duration = Duration::from_micros(20);

/// Packets are dropped, or inputs wait, while a player is this far ahead of their rate: a burst of 10,000.
const RATE_LIMIT_BURST: Duration = Duration::from_millis(200);

fn compute_next_check(now: HostTime, interval: Duration) -> HostTime {
    (now + (interval - CHECK_GRANULARITY / 2)).get_next_multiple(CHECK_GRANULARITY)
}

/// The packet numbers that have arrived, as the highest and a bit for each of the last 64.
#[derive(Debug, Default)]
pub(super) struct ReplayWindow {
    pub(super) highest_number: u64,
    received_mask: u64,
}

impl ReplayWindow {
    /// Records `number`. Returns false if it is a duplicate or is too old to tell.
    pub(super) fn insert_number(&mut self, number: u64) -> bool {
        if number > self.highest_number {
            let distance = u32::try_from(number - self.highest_number).unwrap_or(u32::MAX);
            self.received_mask = self.received_mask.unbounded_shl(distance);
            self.highest_number = number;
        }
        let age = u32::try_from(self.highest_number - number).unwrap_or(u32::MAX);
        let bit = 1u64.unbounded_shl(age) & !self.received_mask;
        self.received_mask |= bit;
        bit != 0
    }
}

/// The queues of [`super::events::PendingEvents`] and [`super::schedule::Schedule`] that hold a link.
#[derive(Debug, Default)]
pub(super) struct QueueMembership {
    pub(super) has_inputs: bool,
    pub(super) has_final_inputs: bool,
    pub(super) has_acknowledgement: bool,
    pub(super) has_failed_checks: bool,
    pub(super) has_leave: bool,
    pub(super) is_ready: bool,
}

/// An announcement that the client has not confirmed.
#[derive(Debug, Clone, Copy)]
pub(super) struct PendingAnnouncement {
    pub(super) deadline: HostTime,
    pub(super) timeout_count: u32,
}

/// The volatile state of one session.
#[derive(Debug)]
pub(super) struct Link {
    pub(super) identity: SessionIdentity,
    pub(super) key: SessionKey,
    pub(super) transport: Transport,
    /// The latest address at whose IP the player has proved that it receives, with the address of
    /// this host that it uses.
    pub(super) address: Option<UdpPath>,
    pub(super) packet_size: PacketSizeLimit,
    /// Whether the client is a relay, which accepts bundles and input deadlines.
    pub(super) is_relayed: bool,
    pub(super) next_challenge_at: HostTime,
    pub(super) replay_window: ReplayWindow,
    /// The time up to which the player has used its rate.
    rate_used_until: HostTime,
    /// The same for inputs. A packet can have hundreds, so they must not use up the rate of acknowledgements and pings.
    input_rate_used_until: HostTime,
    /// Present while inputs wait for their rate.
    inputs_resume_at: Option<HostTime>,
    pub(super) unreachable_report: Option<UnreachableReport>,
    /// In standby, it only holds the position that the player has reported.
    pub(super) updates: StreamSender,
    pub(super) history_check: HistoryCheck,
    pub(super) logged_updates: UpdatePrefix,
    /// The received offset when `logged_updates` was last extended; it may be inside an update.
    pub(super) examined_update_offset: u64,
    pub(super) inputs: StreamReceiver,
    pub(super) logged_input_count: u64,
    pub(super) is_input_ended: bool,
    pub(super) half_close: HalfClose,
    /// Whether the client has asked to send its last inputs beyond the window.
    pub(super) requests_extension: bool,
    /// Present while it has the full input window whatever the total of the match is.
    pub(super) reservation: Option<Reservation>,
    /// Whether the join is committed. No data packet is sent before.
    pub(super) is_accepted: bool,
    pub(super) committed: Progress,
    pub(super) announcement: Option<PendingAnnouncement>,
    /// Why the session ends once the player has all updates.
    closing_reason: Option<CloseReason>,
    /// Why the session ends now. The player learns it when the leave is committed.
    pub(super) leave_reason: Option<CloseReason>,
    next_check_at: HostTime,
    is_period_short: bool,
    /// Whether the checks are suspended until a ping has left.
    has_unsent_ping: bool,
    pub(super) idle_check_count: u8,
    stalled_check_count: u8,
    pub(super) logged_failed_checks: FailedChecks,
    checked_consumed_offset: u64,
    /// The start of the first gap in the inputs at the latest check.
    checked_gap_offset: Option<u64>,
    /// The received offset at the latest check, and the number of consecutive checks at which committed
    /// updates followed that offset.
    checked_delivery: (u64, u8),
    pub(super) queues: QueueMembership,
}

impl Link {
    pub(super) fn new(
        now: HostTime,
        identity: SessionIdentity,
        key: SessionKey,
        transport: Transport,
    ) -> Self {
        Self {
            identity,
            key,
            transport,
            address: None,
            packet_size: PacketSizeLimit::new(now),
            is_relayed: false,
            next_challenge_at: now,
            replay_window: ReplayWindow::default(),
            rate_used_until: now,
            input_rate_used_until: now,
            inputs_resume_at: None,
            unreachable_report: None,
            updates: StreamSender::new(0, 0),
            history_check: HistoryCheck::default(),
            logged_updates: UpdatePrefix::default(),
            examined_update_offset: 0,
            inputs: StreamReceiver::default(),
            logged_input_count: 0,
            is_input_ended: false,
            half_close: HalfClose::default(),
            requests_extension: false,
            reservation: None,
            is_accepted: false,
            committed: Progress::default(),
            announcement: None,
            closing_reason: None,
            leave_reason: None,
            next_check_at: compute_next_check(now, CHECK_INTERVAL),
            has_unsent_ping: false,
            is_period_short: false,
            idle_check_count: 0,
            stalled_check_count: 0,
            logged_failed_checks: FailedChecks::default(),
            checked_consumed_offset: 0,
            checked_gap_offset: None,
            checked_delivery: (0, 0),
            queues: QueueMembership::default(),
        }
    }

    /// Continues the streams and the checks from the replicated `state` and the player's reported position.
    pub(super) fn take_over(&mut self, now: HostTime, state: &PlayerState) {
        let held_range = state.updates.get_start_offset()..state.updates.get_end_offset();
        let received_offset =
            self.updates.get_received_offset().clamp(held_range.start, held_range.end);
        let consumed_offset = self.updates.get_consumed_offset().min(received_offset);
        *self = Self {
            address: self.address,
            is_relayed: self.is_relayed,
            replay_window: std::mem::take(&mut self.replay_window),
            updates: StreamSender::new(received_offset, consumed_offset),
            logged_updates: state.get_acknowledged_prefix(),
            inputs: StreamReceiver::new(state.compute_logged_input_offset()),
            logged_input_count: state.get_logged_input_count(),
            is_input_ended: state.is_input_ended,
            half_close: self.half_close.take_over(state.is_input_ended),
            has_unsent_ping: true,
            // The takeover starts a period, as a check does.
            idle_check_count: state.failed_checks.idle_count.max(1),
            stalled_check_count: state.failed_checks.stalled_count,
            logged_failed_checks: state.failed_checks,
            checked_consumed_offset: consumed_offset,
            ..Self::new(now, self.identity, self.key.clone(), self.transport)
        };
        self.history_check.request_position(held_range.end);
    }

    /// Sends no further update until the player has shown its position.
    pub(super) fn require_position(&mut self) {
        self.history_check.request_position(self.committed.update_length);
        self.history_check.block_updates(self.updates.get_next_offset());
    }

    /// Returns the length of the updates that may be sent.
    pub(super) fn get_sendable_length(&self) -> u64 {
        self.history_check.limit_length(self.committed.update_length)
    }

    pub(super) fn prefetch_streams(&self) {
        self.inputs.prefetch_frames();
        self.updates.prefetch_segments();
    }

    pub(super) fn start_announcement(&mut self, now: HostTime) {
        self.announcement = Some(PendingAnnouncement { deadline: now, timeout_count: 0 });
    }

    /// Makes `progress`, which is committed, visible to the player.
    pub(super) fn release_progress(&mut self, now: HostTime, progress: Progress) {
        if !std::mem::replace(&mut self.is_accepted, true) && self.has_unsent_ping {
            self.inputs.schedule_acknowledgement(now);
        }
        if progress.consumed_offset > self.committed.consumed_offset {
            self.inputs.set_consumed_offset(now, progress.consumed_offset);
            self.inputs.schedule_acknowledgement(now + ACKNOWLEDGEMENT_DELAY);
        }
        if progress.is_lingering && !self.committed.is_lingering {
            self.inputs.schedule_acknowledgement(now);
        }
        self.committed = progress;
        if progress.is_closed {
            self.closing_reason.get_or_insert(CloseReason::ClosedByProgram);
        }
        let backlog = progress.update_length.saturating_sub(self.updates.get_received_offset());
        if backlog > MAX_UNACKNOWLEDGED_UPDATE_BYTES {
            self.request_leave(CloseReason::TooSlow);
        }
    }

    pub(super) fn end_match(&mut self, now: HostTime, reason: &CloseReason) {
        self.closing_reason = Some(reason.clone());
        self.inputs.schedule_acknowledgement(now);
    }

    pub(super) fn request_leave(&mut self, reason: CloseReason) {
        self.leave_reason.get_or_insert(reason);
    }

    /// Ends a closing session whose player has all updates.
    pub(super) fn check_completion(&mut self) {
        if let Some(reason) = &self.closing_reason
            && self.updates.get_received_offset() >= self.committed.update_length
        {
            // The end of the match stands for the end of every stream but an aborted one.
            let is_aborted = self.committed.is_aborted;
            self.request_leave(if is_aborted {
                CloseReason::ClosedByProgram
            } else {
                reason.clone()
            });
        }
    }

    pub(super) fn is_over_rate_limit(&self, now: HostTime) -> bool {
        self.rate_used_until - now > RATE_LIMIT_BURST
    }

    pub(super) fn charge_rate_limit(&mut self, now: HostTime) {
        self.rate_used_until = self.rate_used_until.max(now) + RATE_LIMIT_COST;
    }

    pub(super) fn charge_input_rate(&mut self, now: HostTime) {
        self.input_rate_used_until = self.input_rate_used_until.max(now) + RATE_LIMIT_COST;
        let excess = (self.input_rate_used_until - now).saturating_sub(RATE_LIMIT_BURST);
        self.inputs_resume_at = (!excess.is_zero()).then(|| now + excess);
    }

    /// The window bounds the final inputs of a leaving player, whose timers may not run.
    pub(super) fn is_over_input_rate(&self) -> bool {
        self.inputs_resume_at.is_some() && self.leave_reason.is_none()
    }

    /// Restarts the time of a gap in the inputs, which is from congestion and not from the MTU of the path.
    pub(super) fn restart_gap_timer(&mut self) {
        self.checked_gap_offset = None;
    }

    /// Before `MachineVersion::Third`, only a consumed input shows that the program has accepted.
    pub(super) fn is_accepted_connection(&self) -> bool {
        self.transport == Transport::Tcp
            && (self.committed.has_program_accepted || self.committed.consumed_offset > 0)
    }

    /// Returns whether the program waits for inputs that are not logged, and they or the end of the stream have arrived.
    pub(super) fn has_awaited_inputs(&self) -> bool {
        let offset = self.committed.awaited_offset;
        offset > self.inputs.get_read_offset()
            && (offset <= self.inputs.get_received_offset() || self.inputs.may_have_end())
    }

    /// Returns whether the program has said how much it awaits. A peek or `FIONREAD` asks for any one byte.
    pub(super) fn has_awaited_length(&self) -> bool {
        self.committed.awaited_offset > self.inputs.get_read_offset() + FRAME_PREFIX_BYTES + 1
    }

    /// Returns the length of the received inputs whose consumption is not committed.
    pub(super) fn count_unconsumed_stream_bytes(&self) -> u64 {
        self.inputs.get_received_offset().saturating_sub(self.committed.consumed_offset)
    }

    /// Returns the memory of the logged inputs whose consumption is not committed.
    pub(super) fn compute_unconsumed_bytes(&self) -> u64 {
        self.inputs.get_read_offset() - self.committed.consumed_offset
            + (self.logged_input_count - self.committed.consumed_count) * INPUT_OVERHEAD_BYTES
    }

    /// An accepted connection gets the inputs that have arrived also if its player is gone, before the leave.
    pub(super) fn accepts_inputs(&self) -> bool {
        let is_open = match self.leave_reason {
            None => true,
            Some(CloseReason::Left | CloseReason::IdleTimeout) => {
                self.is_accepted_connection()
                    && !self.identity.is_gateway()
                    && !self.queues.has_leave
            }
            Some(_) => false,
        };
        is_open && self.is_accepted && self.closing_reason.is_none()
    }

    /// Returns whether a leave would cut the stream of a connection that the program has not accepted.
    pub(super) fn would_discard_inputs(&self) -> bool {
        self.transport == Transport::Tcp
            && !self.is_accepted_connection()
            && self.accepts_inputs()
            && self.inputs.get_read_offset() < self.inputs.get_received_offset()
    }

    /// Returns whether the next frame has arrived, or is invalid, and the full window admits it.
    pub(super) fn can_log_input(&self) -> bool {
        let has_count_limit = !self.is_accepted_connection() || self.identity.is_gateway();
        let input_count = self.logged_input_count - self.committed.consumed_count;
        self.accepts_inputs()
            && (input_count < MAX_UNCONSUMED_INPUT_COUNT || !has_count_limit)
            && (self.inputs.get_read_offset() - self.committed.consumed_offset
                < STREAM_WINDOW_BYTES
                || self.has_extended_window(MAX_EXTENDED_INPUT_BYTES))
            && self.inputs.peek_frame() != Ok(None)
    }

    fn has_extended_window(&self, max_bytes: u64) -> bool {
        self.requests_extension
            && self.is_accepted_connection()
            && self.compute_unconsumed_bytes() < max_bytes
    }

    /// Returns whether the next packet extends the input window.
    pub(super) fn can_extend_window(&self) -> bool {
        self.has_extended_window(MAX_EXTENDED_WINDOW_BYTES)
            && self.inputs.get_received_offset() + WINDOW_EXTENSION_BYTES
                <= self.inputs.get_read_offset() + STREAM_WINDOW_BYTES
    }

    /// Returns the address to which data packets may be sent.
    pub(super) fn get_destination(&self) -> Option<UdpPath> {
        self.address.filter(|_| self.is_accepted)
    }

    /// Returns whether the next data packet must ask for an immediate answer.
    pub(super) fn needs_answer(&self) -> bool {
        self.announcement.is_some()
            || self.idle_check_count > 1
            || self.closing_reason.is_some()
            || self.committed.is_lingering
    }

    /// Returns the time of the next packet that is sent even without updates.
    fn get_control_deadline(&self) -> Option<HostTime> {
        let announcement = self.announcement.filter(|_| self.get_destination().is_some());
        let announcement_deadline = announcement.map(|announcement| announcement.deadline);
        announcement_deadline.into_iter().chain(self.inputs.get_acknowledgement_deadline()).min()
    }

    /// Returns whether the next packet is the close. While a leave waits for inputs, the player gets answers,
    /// since it would otherwise report the primary as unreachable.
    pub(super) fn is_silent(&self) -> bool {
        self.leave_reason.is_some() && !self.queues.has_final_inputs
    }

    pub(super) fn has_packet(&self, now: HostTime) -> bool {
        !self.is_silent()
            && ((self.address.is_some() && self.updates.can_transmit(self.get_sendable_length()))
                || self.get_control_deadline().is_some_and(|deadline| deadline <= now))
    }

    pub(super) fn get_next_deadline(&self) -> HostTime {
        [
            self.get_control_deadline(),
            self.updates.get_retransmission_deadline(),
            self.inputs_resume_at,
        ]
        .into_iter()
        .flatten()
        .fold(self.next_check_at, HostTime::min)
    }

    /// Returns the counts to replicate. A healthy player reaches a count of 1, so that is not logged.
    pub(super) fn get_failed_checks(&self) -> FailedChecks {
        let [idle_count, stalled_count] = [self.idle_check_count, self.stalled_check_count]
            .map(|count| if count > 1 { count } else { 0 });
        FailedChecks { idle_count, stalled_count }
    }

    /// Notes that a lease has let the link send at `now`.
    pub(super) fn resume_checks(&mut self, now: HostTime) {
        if self.is_accepted && std::mem::take(&mut self.has_unsent_ping) {
            self.start_period(now);
        }
    }

    /// A takeover repeats the period in progress, so the periods of a gateway are short while it is silent
    /// or has not answered the new primary.
    fn start_period(&mut self, now: HostTime) {
        let is_silent = self.idle_check_count > 1 || self.announcement.is_some();
        self.is_period_short = self.identity.is_gateway() && is_silent;
        let interval = if self.is_period_short { CHECK_GRANULARITY } else { CHECK_INTERVAL };
        self.next_check_at = compute_next_check(now, interval);
    }

    fn check_delivery(&mut self) {
        let received_offset = self.updates.get_received_offset();
        let (checked_offset, check_count) = self.checked_delivery;
        let check_count = if received_offset == checked_offset { check_count } else { 0 };
        let increment = u8::from(received_offset < self.committed.update_length);
        self.checked_delivery = (received_offset, check_count.saturating_add(increment));
    }

    /// Returns whether the player has had committed updates to receive, and has received none, for a while.
    pub(super) fn is_delivery_stalled(&self) -> bool {
        let (checked_offset, check_count) = self.checked_delivery;
        check_count >= STALLED_DELIVERY_CHECK_COUNT
            && checked_offset == self.updates.get_received_offset()
    }

    pub(super) fn handle_timeout(&mut self, now: HostTime) {
        self.updates.handle_timeout(now);
        self.inputs_resume_at.take_if(|resume_at| *resume_at <= now);
        if now < self.next_check_at {
            return;
        }
        // A gateway that has answered gets the rest of a full period to read its updates.
        if std::mem::take(&mut self.is_period_short) && self.idle_check_count == 0 {
            self.next_check_at = compute_next_check(now, CHECK_INTERVAL - CHECK_GRANULARITY);
            return;
        }
        self.start_period(now);
        if self.has_unsent_ping {
            return;
        }
        self.history_check.block_updates(self.updates.get_next_offset());
        self.check_delivery();
        let consumed_offset = self.updates.get_consumed_offset();
        let is_gateway = self.identity.is_gateway();
        let is_sender_blocked = self.committed.is_closed
            && self.count_unconsumed_stream_bytes() >= BLOCKED_SENDER_BYTES;
        let must_read = self.transport == Transport::Udp
            || is_gateway
            || is_sender_blocked
            || self.committed.is_aborted;
        // A path below the minimum MTU drops every retransmission of a long packet, and carries the short ones.
        let gap_offset = self.inputs.has_gap().then(|| self.inputs.get_received_offset());
        let previous_gap_offset = std::mem::replace(&mut self.checked_gap_offset, gap_offset);
        let is_input_stalled = gap_offset.is_some() && gap_offset == previous_gap_offset;
        let is_reader_stalled = must_read
            && match self.committed.update_length.saturating_sub(consumed_offset) {
                0 => false,
                backlog if backlog > MAX_SUSTAINED_BACKLOG_BYTES && !is_gateway => true,
                _ => consumed_offset == self.checked_consumed_offset,
            };
        let is_stalled = is_reader_stalled || is_input_stalled;
        self.checked_consumed_offset = consumed_offset;
        // A player that sends nothing is idle, which has a longer timeout.
        let increment = u8::from(self.idle_check_count == 0);
        self.stalled_check_count =
            if is_stalled { self.stalled_check_count.saturating_add(increment) } else { 0 };
        self.idle_check_count = self.idle_check_count.saturating_add(1);
        let max_idle_check_count =
            if is_gateway { MAX_GATEWAY_IDLE_CHECK_COUNT } else { MAX_IDLE_CHECK_COUNT };
        if self.idle_check_count > max_idle_check_count {
            self.request_leave(CloseReason::IdleTimeout);
        } else if self.stalled_check_count >= MAX_STALLED_CHECK_COUNT {
            self.request_leave(CloseReason::TooSlow);
        } else if is_stalled || self.idle_check_count > 1 {
            self.has_unsent_ping = true;
            self.inputs.schedule_acknowledgement(now);
        }
    }
}
