//! The player sessions of one replica.
//!
//! The replicated state (`replicated`) is a function of the executed steps, and is part of every
//! snapshot. The volatile state (`link`) is what this replica has learned from packets. A standby
//! replica only notes where each player is and what it has; a primary also admits players, logs
//! their inputs, and sends what is committed. The gateway of the match has such a session too.

mod admission;
mod backlog;
mod ended;
mod events;
mod half_close;
mod history;
mod input_window;
mod link;
mod packet_size;
mod reachability;
mod receive;
mod redirect;
mod replicated;
mod schedule;
mod sources;
mod state_encoding;
mod table;
#[cfg(test)]
mod tests;
mod transmit;

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use understudy_protocol::backlog::BacklogLimits;
use understudy_protocol::codec::DecodeError;
use understudy_protocol::ids::{AgentId, Epoch, PlayerIndex, Step};
use understudy_protocol::log::Record;
use understudy_protocol::output::StepOutput;
pub use understudy_protocol::player::Route;
use understudy_protocol::player::message::Close;
use understudy_protocol::player::packet::SessionIdentity;
use understudy_protocol::player::source::SourceId;
use understudy_protocol::player::{CloseReason, SessionId};
use understudy_protocol::program::{ExitStatus, Transport};
use understudy_protocol::queue::trim_queue;
use understudy_protocol::records::MatchDescriptor;
use understudy_protocol::time::HostTime;
use understudy_protocol::token::MatchKeys;

use self::admission::Admission;
pub use self::backlog::BacklogBudget;
use self::ended::EndedSessions;
use self::events::PendingEvents;
pub use self::events::Urgency;
use self::history::may_follow_acceptance;
use self::input_window::InputWindows;
use self::link::Link;
use self::packet_size::LatestFullPacket;
use self::reachability::ReachabilityMonitor;
use self::replicated::{Change, ReplicatedState};
use self::schedule::Schedule;
pub use self::state_encoding::{DecodedState, StateEncoder};
use self::table::PlayerTable;
use crate::authority::CommittedStep;

/// The reason why a step or a snapshot does not fit the session state.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SessionError {
    /// An event, an output or the state could not be decoded.
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    /// The state has another format version.
    #[error("the session state has format version {actual}; expected version {expected}")]
    UnsupportedVersion {
        /// The version that this release reads.
        expected: u8,
        /// The version of the state.
        actual: u8,
    },
    /// An event, an output or the state contradicts what is known about a player.
    #[error("invalid session data for player {player}: {problem}")]
    Inconsistent {
        /// The session.
        player: PlayerIndex,
        /// The contradiction.
        problem: &'static str,
    },
}

/// What a step means for players.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct StepEffects {
    /// Whether a player waits for the commit of the step, so that it should be verified at once.
    pub has_player_output: bool,
    /// The total payload length of the updates.
    pub update_bytes: usize,
}

/// The state that only a primary has.
#[derive(Debug)]
struct PrimaryState {
    epoch: Epoch,
    /// The last step that had run when this replica left standby.
    activation_step: Step,
    /// The epoch in which it did so.
    activation_epoch: Epoch,
    /// Changes that await their commit, in step order. The replica bounds them by pausing a match
    /// whose held output is too large.
    held_changes: VecDeque<(Step, PlayerIndex, Change)>,
    next_player: PlayerIndex,
    /// The source of each link that has one, also before its join is logged.
    source_ids: BTreeMap<PlayerIndex, SourceId>,
    /// Whether the exit of the program has been applied to the links.
    has_ended: bool,
    /// No record follows the exit, so these ends are not logged. A successor ends the sessions again.
    sessions_ended_after_exit: EndedSessions,
}

/// The player sessions of one replica. It starts in standby. `now` must not decrease between calls.
#[derive(Debug)]
pub struct PlayerSessions {
    replicated: ReplicatedState,
    applied_step: Step,
    committed_step: Step,
    exit_status: Option<ExitStatus>,
    primary: Option<PrimaryState>,
    route: Option<Route>,
    announcement_version: u64,
    input_deadline: Option<HostTime>,
    is_frozen: bool,
    /// The limits of the local host, and the strictest of all hosts of the match.
    host_limits: Option<BacklogLimits>,
    backlog_limits: Option<BacklogLimits>,
    next_backlog_search_at: HostTime,
    /// Shared by all sessions and never reset, so that no nonce repeats.
    last_packet_number: u64,
    /// The latest time that the caller has passed.
    now: HostTime,
    links: PlayerTable<Link>,
    players_by_session: HashMap<SessionId, PlayerIndex>,
    admission: Admission,
    events: PendingEvents,
    input_windows: InputWindows,
    schedule: Schedule,
    reachability: ReachabilityMonitor,
    latest_full_packet: LatestFullPacket,
    /// The players that this standby has yet to tell the route. Each advance of the replica empties it.
    redirected_players: Vec<PlayerIndex>,
    /// Empty between calls; it keeps its allocation.
    scratch_players: Vec<PlayerIndex>,
}

impl PlayerSessions {
    /// Creates the sessions of a replica that has run no step.
    pub fn new(keys: &MatchKeys, descriptor: &MatchDescriptor) -> Self {
        Self {
            replicated: ReplicatedState::default(),
            applied_step: Step(0),
            committed_step: Step(0),
            exit_status: None,
            primary: None,
            route: None,
            announcement_version: 0,
            input_deadline: None,
            is_frozen: false,
            latest_full_packet: LatestFullPacket::default(),
            host_limits: None,
            backlog_limits: None,
            next_backlog_search_at: HostTime(0),
            last_packet_number: 0,
            now: HostTime(0),
            links: PlayerTable::default(),
            players_by_session: HashMap::default(),
            admission: Admission::new(keys, descriptor),
            events: PendingEvents::default(),
            input_windows: InputWindows::default(),
            schedule: Schedule::default(),
            reachability: ReachabilityMonitor::default(),
            redirected_players: Vec::new(),
            scratch_players: Vec::new(),
        }
    }

    /// Sets the memory limit of the match, from which the bound on its unconsumed inputs follows.
    pub fn set_memory_limit(&mut self, limit_bytes: u64) {
        self.input_windows.memory_limit_bytes = limit_bytes;
    }

    /// Applies the next executed step. After an error, the replica must be discarded or restored.
    pub fn apply_step(
        &mut self,
        record: &Record<'_>,
        output: &StepOutput<'_>,
    ) -> Result<StepEffects, SessionError> {
        let step = record.header.step;
        self.applied_step = step;
        if let Some(primary) = &mut self.primary {
            let held_changes = &mut primary.held_changes;
            let effects = self.replicated.apply_step(record, output, |player, change| {
                held_changes.pop_back_if(|(last_step, last_player, _)| {
                    (*last_step, *last_player) == (step, player)
                });
                held_changes.push_back((step, player, change));
            })?;
            self.enforce_backlog_limits();
            return Ok(effects);
        }
        let first_new_player = self.replicated.get_next_player();
        let mut departed_players = Vec::new();
        let effects = self.replicated.apply_step(record, output, |player, change| {
            if let Change::End(_) = change {
                departed_players.push(player);
            }
        })?;
        for player in departed_players {
            self.remove_link(player);
        }
        self.add_missing_links(first_new_player);
        Ok(effects)
    }

    /// Replaces the replicated state by `state`, which was encoded after `step`, and returns to
    /// standby. What is known about the addresses and positions of players is kept.
    pub fn restore_state(&mut self, state: &[u8], step: Step) -> Result<(), SessionError> {
        self.restore_decoded_state(DecodedState::decode_bytes(state)?, step);
        Ok(())
    }

    /// Like [`Self::restore_state`], in a time that does not depend on the backlog.
    pub fn restore_decoded_state(&mut self, state: DecodedState, step: Step) {
        let DecodedState { replicated, gateway_address } = state;
        self.replicated = replicated;
        self.applied_step = step;
        self.enter_standby();
        if let Some(link) = self.replicated.get_gateway().and_then(|it| self.links.get_mut(it)) {
            link.address = link.address.or(gateway_address.map(Into::into));
        }
    }

    /// Stops serving the players. What is known about their addresses and positions is kept.
    pub fn enter_standby(&mut self) {
        self.primary = None;
        self.admission.clear_replies();
        self.events = PendingEvents::default();
        self.schedule = Schedule::default();
        self.reachability = ReachabilityMonitor::default();
        for player in self.list_players() {
            let identity = self.replicated.get_player(player).map(|state| state.identity);
            match self.links.get_mut(player) {
                Some(link) if Some(link.identity) == identity => link.unreachable_report = None,
                _ => drop(self.remove_link(player)),
            }
        }
        self.add_missing_links(PlayerIndex(0));
    }

    /// Makes this replica the primary of `epoch`. In standby, every logged record must have been
    /// applied. The next transmission after the commit of that state reaches every player.
    pub fn activate_epoch(&mut self, now: HostTime, epoch: Epoch) {
        self.now = now;
        // A standby does not know in which generation the players have last heard this history.
        let previous_epoch = self.primary.as_ref().map_or(Epoch(0), |primary| primary.epoch);
        if let Some(primary) = &mut self.primary {
            primary.epoch = epoch;
        } else {
            let mut held_changes = VecDeque::new();
            self.input_windows.reserved_count = 0;
            self.input_windows.awaited_count = 0;
            for (player, link) in self.links.iterate_mut() {
                let state =
                    self.replicated.get_player(player).expect("standby links are replicated");
                link.take_over(now, state);
                let change = Change::Progress(state.get_progress());
                held_changes.push_back((self.applied_step, player, change));
            }
            self.primary = Some(PrimaryState {
                epoch,
                activation_step: self.applied_step,
                activation_epoch: epoch,
                held_changes,
                next_player: self.replicated.get_next_player(),
                source_ids: self.replicated.source_ids.clone(),
                has_ended: false,
                sessions_ended_after_exit: EndedSessions::default(),
            });
        }
        if may_follow_acceptance(previous_epoch, epoch) {
            self.links.iterate_mut().for_each(|(_, link)| link.require_position());
        }
        self.start_announcement();
        self.release_committed_changes();
    }

    /// Sets the addresses that players learn. A primary sends a route only in its own epoch, and a standby
    /// only to players of an earlier one.
    pub fn set_route(&mut self, route: Route) {
        if self.route.replace(route) != Some(route) && self.primary.is_some() {
            self.start_announcement();
        }
    }

    /// Makes the updates, input acknowledgements and join acceptances up to `committed` sendable.
    pub fn commit_step(&mut self, committed: CommittedStep) {
        self.committed_step = self.committed_step.max(committed.get_step());
        self.release_committed_changes();
    }

    /// Closes every session once it has its remaining updates. The exit must be committed.
    pub fn end_match(&mut self, status: &ExitStatus) {
        self.exit_status = Some(status.clone());
        self.release_committed_changes();
    }

    /// Returns whether no session remains and every reason has been sent. A standby sends nothing.
    pub fn is_flushed(&self) -> bool {
        self.primary.is_none()
            || (self.links.get_values().is_empty() && !self.admission.has_replies())
    }

    /// Returns whether a gateway has a session, or is joining.
    pub fn has_gateway(&self) -> bool {
        self.admission.has_gateway
    }

    /// Returns the latest gateway whose session has ended, if it was idle or too slow.
    pub fn get_unresponsive_gateway(&self) -> Option<AgentId> {
        self.replicated.unresponsive_gateway
    }

    /// Returns the addresses that players learn.
    pub fn get_route(&self) -> Option<Route> {
        self.route
    }

    /// Returns the number of player sessions after the last applied step.
    pub fn get_player_count(&self) -> usize {
        self.replicated.get_player_count()
    }

    /// Returns whether most players have told this standby, for long enough, that they cannot hear
    /// the primary, or whether gateways have long tried to join it without an answer. One report of
    /// those players must have arrived after `since`.
    pub fn is_primary_unreachable(&self, now: HostTime, since: HostTime) -> bool {
        self.primary.is_none() && self.reachability.is_primary_unreachable(now, since)
    }

    /// Releases the capacity that a stall has left. Stream buffers do so by themselves.
    pub fn trim_queues(&mut self) {
        self.replicated.trim_queues();
        if let Some(primary) = &mut self.primary {
            trim_queue(&mut primary.held_changes);
            self.admission.trim_replies();
            self.links.iterate_mut().for_each(|(_, link)| link.updates.trim_segments());
        }
    }

    /// Starts to load the tables of a match with few players. Larger ones are loaded when needed.
    pub fn prefetch_tables(&self) {
        const MAX_PREFETCHED_PLAYER_COUNT: usize = 4;
        if self.get_player_count() <= MAX_PREFETCHED_PLAYER_COUNT {
            self.replicated.prefetch_players();
            if self.primary.is_some() {
                self.links.prefetch_entries();
                self.schedule.prefetch_timers();
            }
        }
    }

    /// Starts to load all links, before work on most of them.
    fn prefetch_links(&self) {
        self.links.prefetch_entries();
        self.links.get_values().iter().for_each(Link::prefetch_streams);
    }

    fn list_players(&self) -> Vec<PlayerIndex> {
        self.links.get_players().to_vec()
    }

    fn start_announcement(&mut self) {
        self.announcement_version += 1;
        for (player, link) in self.links.iterate_mut() {
            link.start_announcement(self.now);
            self.schedule.update_link(self.now, player, link);
        }
    }

    fn release_committed_changes(&mut self) {
        if let Some(primary) = &self.primary
            && let Some((step, ..)) = primary.held_changes.get(self.links.get_values().len() / 2)
            && *step <= self.committed_step
        {
            self.prefetch_links();
        }
        while let Some(primary) = &mut self.primary
            && let Some((_, player, change)) =
                primary.held_changes.pop_front_if(|(step, ..)| *step <= self.committed_step)
        {
            let Some(link) = self.links.get_mut(player) else { continue };
            match change {
                Change::Progress(progress) => {
                    link.release_progress(self.now, progress);
                    self.advance_link(player);
                }
                Change::End(close) => self.finish_session(player, *close),
            }
        }
        if let (Some(primary), Some(status)) = (&mut self.primary, &self.exit_status)
            && !primary.has_ended
            && primary.activation_step <= self.committed_step
        {
            primary.has_ended = true;
            self.events = PendingEvents::default();
            let reason = CloseReason::MatchEnded(status.clone());
            for (_, link) in self.links.iterate_mut() {
                link.end_match(self.now, &reason);
            }
            for player in self.list_players() {
                self.advance_link(player);
            }
        }
    }

    /// Queues the events, the transmission and the timer that the link of `player` now needs.
    fn advance_link(&mut self, player: PlayerIndex) {
        let (Some(primary), Some(link)) = (&mut self.primary, self.links.get_mut(player)) else {
            return;
        };
        link.check_completion();
        if !primary.has_ended {
            let total_bytes = self.replicated.get_unconsumed_bytes();
            self.events.update_link(self.now, player, link, &mut self.input_windows, total_bytes);
        } else if let Some(reason) = link.leave_reason.clone() {
            let close = Close { consumed_offset: link.committed.consumed_offset, reason };
            primary.sessions_ended_after_exit.add_session(link.identity, close.clone());
            return self.finish_session(player, close);
        }
        self.schedule.update_link(self.now, player, link);
    }

    /// Removes a session whose end is committed, and sends `close` to the player.
    fn finish_session(&mut self, player: PlayerIndex, close: Close) {
        if let Some(Link { identity, address: Some(address), .. }) = self.remove_link(player) {
            self.admission.queue_close(address, identity, close);
        }
    }

    fn add_link(&mut self, player: PlayerIndex, identity: SessionIdentity, transport: Transport) {
        let link = Link::new(self.now, identity, self.admission.derive_key(&identity), transport);
        self.players_by_session.insert(link.key.get_session_id(), player);
        self.admission.add_session(&identity);
        if identity.is_gateway() {
            self.reachability.clear_gateway_joins();
        } else {
            self.reachability.clear_player_joins();
        }
        self.links.insert(player, link);
    }

    /// Creates links for the replicated players from `first_player` on that have none.
    fn add_missing_links(&mut self, first_player: PlayerIndex) {
        let missing_players: Vec<_> = (self.replicated.iterate_players(first_player))
            .filter(|&(player, _)| self.links.get(player).is_none())
            .map(|(player, state)| (player, state.identity, state.transport))
            .collect();
        for (player, identity, transport) in missing_players {
            self.add_link(player, identity, transport);
        }
    }

    fn remove_link(&mut self, player: PlayerIndex) -> Option<Link> {
        let link = self.links.remove(player)?;
        self.players_by_session.remove(&link.key.get_session_id());
        self.schedule.remove_timer(player);
        if let Some(primary) = &mut self.primary {
            primary.source_ids.remove(&player);
        }
        self.admission.remove_session(&link.identity);
        Some(link)
    }
}
