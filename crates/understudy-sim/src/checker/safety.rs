//! The checks that run on every packet, update and completion.

use understudy_client::{CloseReason, DisconnectReason};
use understudy_core::replica::{Completion, Role};
use understudy_protocol::ids::Epoch;
use understudy_protocol::player::message::{Close, decode_server_data};
use understudy_protocol::player::packet::{PacketHeader, PacketType};
use understudy_protocol::player::stream::Frame;
use understudy_protocol::program::ExitStatus;
use understudy_protocol::records::MatchOutcome;
use understudy_protocol::replication::{Body, Message};

use super::members::{VERIFIED_COPY_COUNT, check_quorum, get_commit_quorum_size};
use super::{PlayerHistory, Violation, check};
use crate::program::Update;
use crate::time::{SECOND, Time};
use crate::world::World;

/// A gateway that is silent for less than this keeps its session.
const MAX_GATEWAY_PAUSE: Time = 4 * SECOND;

impl PlayerHistory {
    /// Checks an update that the client library has delivered.
    pub fn check_update(
        &mut self,
        now: Time,
        player: usize,
        payload: &[u8],
    ) -> Result<(), Violation> {
        self.read_offset += Frame::Message(payload).get_encoded_length() as usize;
        let released = self.released_stream.get(..self.read_offset);
        check!(
            released.is_some_and(|stream| stream.ends_with(payload)),
            P1,
            "update {} of player {player} differs from the released stream",
            self.update_count
        );
        let update = Update::decode_update(payload).expect("released updates are well-formed");
        check!(
            update.index == self.update_count && update.tick >= self.tick,
            P3,
            "player {player} got {update:?} after {} updates and tick {}",
            self.update_count,
            self.tick
        );
        if self.update_count > 0 {
            self.longest_gap = self.longest_gap.max(now - self.updated_at);
        }
        (self.update_count, self.tick, self.updated_at) = (update.index + 1, update.tick, now);
        Ok(())
    }
}

/// Appends `bytes` at `offset` to `stream`. Returns whether they adjoin it and agree with it.
fn extend_stream(stream: &mut Vec<u8>, offset: usize, bytes: &[u8]) -> bool {
    let Some(known) = stream.get(offset..) else { return false };
    let overlap = known.len().min(bytes.len());
    let agrees = known[..overlap] == bytes[..overlap];
    stream.extend(&bytes[overlap..]);
    agrees
}

impl World {
    /// Notes the lease in a message for the replica in `slot`.
    pub fn observe_message(&mut self, slot: usize, message: &Message<'_>) {
        let Body::Acknowledgement(report) = &message.body else { return };
        let clock = self.get_agent(self.slots[slot].host).clock;
        let expiry = clock.get_true_time(report.lease.requested_at + report.lease.get_duration());
        let (leases, key) = (&mut self.slots[slot].history.leases, (message.epoch, message.sender));
        match leases.iter_mut().rfind(|(known_key, _)| *known_key == key) {
            Some((_, known_expiry)) => *known_expiry = expiry.max(*known_expiry),
            None => leases.push((key, expiry)),
        }
    }

    /// Returns the epoch in which the replica in `slot` is a primary that holds unexpired leases
    /// from a commit quorum.
    fn get_authorized_epoch(&self, slot: usize) -> Option<Epoch> {
        let (replica, history) = (self.slots[slot].replica.as_ref()?, &self.slots[slot].history);
        let epoch = Some(replica.get_epoch()).filter(|_| replica.get_role() == Role::Primary)?;
        let epochs = &self.matches[self.slots[slot].match_index].history.epoch_followers;
        let begins_generation = || {
            epochs.iter().any(|(stored_epoch, followers)| {
                let generations =
                    std::iter::successors(Some(*stored_epoch), |it| it.advance_generation());
                !followers.contains(&replica.get_id())
                    && generations.take_while(|it| *it <= epoch).any(|it| it == epoch)
            })
        };
        let unstored_followers: Vec<_>;
        let followers = match epochs.iter().rfind(|(stored_epoch, _)| *stored_epoch == epoch) {
            Some((_, followers)) => followers,
            // The primary of a lost record plays in a new generation before that is stored.
            None if begins_generation() => {
                unstored_followers =
                    replica.list_members()[1..].iter().map(|it| it.replica).collect();
                &unstored_followers
            }
            None => return None,
        };
        let lease_count = (history.leases.iter())
            .filter(|(key, expiry)| {
                key.0 == epoch && followers.contains(&key.1) && self.now < *expiry
            })
            .count();
        (lease_count + 1 >= get_commit_quorum_size(followers.len() + 1)).then_some(epoch)
    }

    /// Checks a packet that the replica in `slot` sends to `player`.
    pub fn check_packet(
        &mut self,
        slot: usize,
        player: usize,
        packet: &[u8],
    ) -> Result<(), Violation> {
        // A redirect has no output of the match.
        if packet.first() == Some(&(PacketType::LocateReply as u8)) {
            return Ok(());
        }
        let (header, header_length) =
            PacketHeader::decode_bytes(packet).expect("packets have a header");
        self.check_sender(slot, header.epoch)?;

        let mut packet = packet.to_vec();
        let body = self.players[player].key.open_packet(&header, header_length, &mut packet);
        let body = body.expect("a packet goes to the player of its session");
        let (consumed_offset, offset, bytes) = match header.packet_type {
            PacketType::ServerData => {
                let (_, data) = decode_server_data(body).expect("data packets are well-formed");
                (data.acknowledgement.consumed_offset, data.offset as usize, data.bytes)
            }
            PacketType::Close => {
                let close = Close::decode_body(body).expect("close packets are well-formed");
                self.check_close_reason(player, &close.reason)?;
                let history = &mut self.matches[self.slots[slot].match_index].history;
                history.has_announced_exit |= matches!(close.reason, CloseReason::MatchEnded(_));
                (close.consumed_offset, 0, &[][..])
            }
            _ => return Ok(()),
        };
        let history = &mut self.players[player].history;
        history.acknowledged_offset = history.acknowledged_offset.max(consumed_offset);
        check!(
            extend_stream(&mut history.released_stream, offset, bytes),
            P1,
            "slot {slot} sent player {player} bytes at offset {offset} that fork or skip the stream"
        );
        // Earlier bytes were checked when they were sent, and again with each record.
        let offset = if bytes.is_empty() { history.released_stream.len() } else { offset };
        let match_index = self.slots[slot].match_index;
        let members = self.list_acting_members(match_index);
        check_quorum(&members, VERIFIED_COPY_COUNT, |slot| {
            self.check_member_holds(slot, player, offset)
        })?;
        self.check_stored_log(slot, &members)?;
        let final_slot = self.find_fixed_slot(match_index);
        final_slot.map_or(Ok(()), |slot| self.check_member_holds(slot, player, offset))
    }

    /// Returns the slot whose state the recorded end of a match names as final.
    fn find_final_slot(&self, match_index: usize) -> Option<usize> {
        let end = self.arbiter.get_record(match_index)?.end.as_ref()?;
        Some(self.slots_by_replica[&end.final_replica?])
    }

    /// Returns that slot once its step is fixed. After a forced stop it first runs the released steps that it lacks.
    fn find_fixed_slot(&self, match_index: usize) -> Option<usize> {
        let has_final_state =
            self.arbiter.get_record(match_index)?.end.as_ref()?.final_state.is_some();
        let slot = self.find_final_slot(match_index)?;
        (has_final_state || self.slots[slot].history.has_exported_files).then_some(slot)
    }

    /// Checks the `reason` of a close packet against the logs of the members.
    fn check_close_reason(&self, player: usize, reason: &CloseReason) -> Result<(), Violation> {
        let members = self.list_acting_members(self.players[player].match_index);
        check_quorum(&members, VERIFIED_COPY_COUNT, |member| {
            let program = &self.slots[member].process.program;
            let logged_reason =
                program.find_session(player).and_then(|session| session.close_reason.as_ref());
            // No record follows the exit, so a later end is not logged.
            let is_after_exit =
                program.exit_status.is_some() && *reason != CloseReason::UnknownSession;
            let is_refused_gateway = self.players[player].is_gateway
                && *reason == CloseReason::SessionLimit
                && program.find_session(player).is_none();
            check!(
                logged_reason
                    .map_or(is_after_exit || is_refused_gateway, |logged_reason| logged_reason
                        == reason),
                TrueCloseReason,
                "player {player} is told {reason:?}, but slot {member} has logged {logged_reason:?}"
            );
            Ok(())
        })
    }

    fn check_sender(&mut self, slot: usize, epoch: Epoch) -> Result<(), Violation> {
        let match_index = self.slots[slot].match_index;
        check!(
            self.get_authorized_epoch(slot) == Some(epoch),
            P4,
            "slot {slot} sent in epoch {epoch} without a lease or a record"
        );
        let state = &self.matches[match_index];
        for &other in state.slots.iter().filter(|other| **other != slot) {
            let other_epoch = self.get_authorized_epoch(other);
            check!(
                other_epoch.is_none_or(|other_epoch| other_epoch > epoch),
                P4,
                "slot {slot} sent in epoch {epoch} while slot {other} may send in {other_epoch:?}"
            );
        }
        let latest = self.matches[match_index].history.latest_sender.replace((epoch, slot));
        check!(
            latest.is_none_or(|latest| latest.0 < epoch || latest == (epoch, slot)),
            P4,
            "slot {slot} sent in epoch {epoch} after the epoch and slot {latest:?}"
        );
        Ok(())
    }

    /// Checks that the process in slot `member` has produced the stream of `player` from `offset` on,
    /// and has consumed its acknowledged inputs.
    pub(super) fn check_member_holds(
        &self,
        member: usize,
        player: usize,
        offset: usize,
    ) -> Result<(), Violation> {
        let history = &self.players[player].history;
        let session = self.slots[member].process.program.find_session(player);
        let released = &history.released_stream[offset..];
        let range = offset as u64..history.released_stream.len() as u64;
        check!(
            released.is_empty()
                || session.is_some_and(|session| {
                    range.end <= session.updates.get_end_offset()
                        && session.updates.get_bytes(range.clone()) == released
                }),
            P1,
            "the member in slot {member} lacks the released bytes {range:?} of player {player}"
        );
        check!(
            history.acknowledged_offset <= session.map_or(0, |session| session.consumed_offset),
            P2,
            "the member in slot {member} has not applied an acknowledged input of player {player}"
        );
        Ok(())
    }

    /// Checks console output that the replica in `slot` writes to its disk.
    pub fn check_console(
        &mut self,
        slot: usize,
        offset: u64,
        bytes: &[u8],
    ) -> Result<(), Violation> {
        let (host, match_index) = (self.slots[slot].host, self.slots[slot].match_index);
        let length = self.hosts[host].disk.console_lengths.entry(match_index).or_default();
        check!(
            offset <= *length,
            P1,
            "slot {slot} wrote at {offset} of a console file of {length}"
        );
        *length = (offset + bytes.len() as u64).max(*length);
        let record = self.arbiter.get_record(match_index);
        check!(record.is_some(), P1, "slot {slot} wrote console output without a record");
        let members = self.list_acting_members(match_index);
        // After an abort nothing can be rolled back, so a member with the final state also writes what
        // only it has run. Those bytes do not count as released.
        let final_slot = self.find_final_slot(match_index);
        let history = &mut self.matches[match_index].history;
        let is_final = history.is_abort_requested
            && record.is_some_and(|record| record.end.is_some())
            && final_slot.map_or(members.contains(&slot), |final_slot| final_slot == slot);
        let agrees = match is_final {
            true => history.console.iter().skip(offset as usize).zip(bytes).all(|(a, b)| a == b),
            false => extend_stream(&mut history.console, offset as usize, bytes),
        };
        check!(
            agrees,
            P1,
            "slot {slot} wrote console output at offset {offset} that forks or skips it"
        );
        self.find_fixed_slot(match_index).map_or(Ok(()), |slot| self.check_member_console(slot))?;
        check_quorum(&members, VERIFIED_COPY_COUNT, |member| self.check_member_console(member))
    }

    pub(super) fn check_member_console(&self, member: usize) -> Result<(), Violation> {
        let released = &self.matches[self.slots[member].match_index].history.console;
        check!(
            self.slots[member].process.program.console.starts_with(released),
            P1,
            "the member in slot {member} lacks released console output"
        );
        Ok(())
    }

    /// Checks that the replica in `slot` may remove itself.
    pub fn check_completion(
        &mut self,
        slot: usize,
        completion: &Completion,
    ) -> Result<(), Violation> {
        self.slots[slot].history.completed_at = Some(self.now);
        let Some(record) = self.arbiter.get_record(self.slots[slot].match_index) else {
            let has_exited = self.slots[slot].process.program.exit_status.is_some();
            check!(
                self.disturbances.ends_at.is_some()
                    || has_exited
                    || *completion == Completion::Retired,
                NoLoss,
                "a start without a fault ended with {completion:?}"
            );
            return Ok(());
        };
        // A start fails if the arbiter has lost the reply to its claim together with the record.
        if matches!(completion, Completion::StartFailed(_)) && self.arbiter.data_loss.has_happened()
        {
            for member in self.find_members(record) {
                self.slots[member].history.is_destroyed = true;
            }
        }
        check!(
            record.end.is_some()
                || self.slots[slot].history.is_destroyed
                || !self.list_acting_members(self.slots[slot].match_index).contains(&slot),
            NoLoss,
            "the member in slot {slot} completed with {completion:?}"
        );
        // Any host of a member may have to restore the record.
        if let Some(end) = record.end.as_ref().filter(|_| *completion == Completion::MatchOver) {
            let own_end =
                self.slots[slot].get_replica().get_record().and_then(|it| it.end.as_ref());
            check!(
                self.arbiter.data_loss.has_happened()
                    || own_end.is_some_and(|it| it.outcome == end.outcome),
                NoLoss,
                "the member in slot {slot} completed with {own_end:?}, but {end:?} is stored"
            );
        }
        Ok(())
    }

    pub fn check_disconnection(
        &self,
        player: usize,
        reason: &DisconnectReason,
    ) -> Result<(), Violation> {
        let state = &self.players[player];
        let record = self.arbiter.get_record(state.match_index).expect("players need a record");
        let members = self.find_members(record);
        let exits = members.iter().flat_map(|slot| &self.slots[*slot].process.program.exit_status);
        let has_exited = exits.count() >= VERIFIED_COPY_COUNT;
        let is_lost = self.is_loss_permitted(&members);
        let silence = state.total_silence.saturating_add(self.disturbances.player_impairment_time);
        let is_justified = match reason {
            DisconnectReason::Closed(CloseReason::SessionLimit) => {
                state.is_gateway && state.history.update_count == 0
            }
            DisconnectReason::Closed(CloseReason::IdleTimeout) => {
                state.is_gateway && silence >= MAX_GATEWAY_PAUSE
            }
            DisconnectReason::MatchEndedIncomplete(status)
            | DisconnectReason::Closed(CloseReason::MatchEnded(status @ ExitStatus::Aborted(_))) => {
                record
                    .end
                    .as_ref()
                    .is_some_and(|end| end.outcome == MatchOutcome::Ended(status.clone()))
            }
            DisconnectReason::Closed(CloseReason::Left) => state.is_leaving,
            DisconnectReason::Closed(CloseReason::TooSlow) => state.has_stopped_reading,
            DisconnectReason::Closed(CloseReason::MatchEnded(_)) => has_exited,
            DisconnectReason::Closed(CloseReason::MatchLost) | DisconnectReason::JoinTimeout => {
                is_lost
            }
            _ => false,
        };
        check!(is_justified, NoDisconnection, "player {player} was disconnected: {reason}");
        Ok(())
    }
}
