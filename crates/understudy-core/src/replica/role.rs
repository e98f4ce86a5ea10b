//! The three roles of a replica, each with the state that only it has.

use std::time::Duration;

use understudy_protocol::ids::{ReplicaId, Step};
use understudy_protocol::peer::{LeaseTerm, LogPosition, SpareLocation};
use understudy_protocol::records::Member;
use understudy_protocol::time::HostTime;

use super::advance_context::AdvanceContext;
use super::candidacy::Candidacy;
use super::drift_vote::{DriftVote, FormerMember, OverrunDetector};
use super::follower::FollowerProgress;
use super::preview::Preview;
use super::replay::Replay;
use super::timeouts::{NOTICE_INTERVAL, REPLACEMENT_REQUEST_LIFETIME};

/// The part that a replica plays in its epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// Appends to the log and sends to the players.
    Primary,
    /// Runs the log of the primary and verifies its outputs.
    Backup,
    /// Runs the committed log a little later, and is not known to be a member.
    Spare,
}

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "a replica has one, and reads it in every step")]
pub(super) enum RoleState {
    /// The primary of epoch 0, which has no backup and releases nothing.
    Starting,
    Primary(PrimaryState),
    Backup(BackupState),
    Spare(SpareState),
}

#[derive(Debug)]
pub(super) struct PrimaryState {
    pub backup: Peer,
    pub progress: FollowerProgress,
    /// The step of the snapshot of the backup, if this replica has sent that.
    pub backup_snapshot_step: Option<Step>,
    /// Whether a command has named the host of the backup, which then stays even in the local rack.
    pub is_backup_host_named: bool,
    /// Whether the output of the previous backup has differed too, on another host.
    pub has_previous_host_drifted: bool,
    /// Present once the backup is known to differ.
    pub drift_vote: Option<Box<DriftVote>>,
    pub former_members: Vec<FormerMember>,
    /// Until when a drift counts as a repeat of the latest one, in whichever epoch that was repaired.
    pub drift_repeats_until: HostTime,
    /// A step up to which the previous backup or a spare has computed for long.
    pub overdue_step: Option<Step>,
    /// Whether a lack of CPU on the previous backup may explain `overdue_step`.
    pub was_previous_backup_starved: bool,
    /// The step from which on this primary and its previous backup had equal memory.
    pub previous_agreed_step: Step,
    pub overrun_detector: OverrunDetector,
    /// The last step of the previous backup, if that answered and did not receive the log.
    pub undelivered_step: Option<Step>,
    /// When the local process was last not blocked.
    pub computing_at: HostTime,
    /// The primary that this replica has replaced, which can return its lease.
    pub predecessor: Option<ReplicaId>,
    /// The end of the latest pause of the local host. The backup may have taken over during it.
    pub resumed_at: HostTime,
    /// The `version` of the `Configuration` that the backup should have.
    pub configuration_version: u32,
    pub next_configuration_at: HostTime,
    /// The end of the log when previews were last sent.
    pub previewed_offset: u64,
}

impl PrimaryState {
    pub fn is_configuration_acknowledged(&self) -> bool {
        (self.progress.get_acknowledgement()).is_some_and(|acknowledgement| {
            acknowledgement.configuration_version == self.configuration_version
        })
    }
}

#[derive(Debug)]
pub(super) struct BackupState {
    pub primary: Peer,
    pub upstream: Upstream,
    pub replay: Replay,
    pub preview: Preview,
    /// Since when the log has had a gap, and no append has extended it.
    pub interrupted_since: Option<HostTime>,
    /// The `drift_repeats_until` of the primary, on the local clock.
    pub drift_repeats_until: HostTime,
    /// The `version` of the latest `Configuration`, or 0.
    pub configuration_version: u32,
    /// The spare in that `Configuration`.
    pub spare: Option<SpareLocation>,
    pub second_spare: Option<Box<SpareLocation>>,
}

#[derive(Debug)]
pub(super) struct SpareState {
    /// The members of the epoch that this spare knows: at most two.
    pub leaders: Vec<Leader>,
    pub replay: Replay,
    pub candidacy: Candidacy,
    /// Whether the latest append, or else the snapshot, was for a second spare.
    pub is_second: bool,
    /// When a leader last sent records or asked for the position.
    pub heard_at: HostTime,
    pub next_offer_at: HostTime,
    /// When a leader that has pinned this spare is next reminded of that.
    pub next_reminder_at: HostTime,
}

impl SpareState {
    /// Creates the state of a spare that has the records up to `position`, and no attached leader.
    pub fn new(
        now: HostTime,
        position: LogPosition,
        members: impl IntoIterator<Item = Member>,
    ) -> Self {
        Self {
            leaders: members.into_iter().map(|member| Leader { member, upstream: None }).collect(),
            replay: Replay::new(position),
            candidacy: Candidacy::default(),
            is_second: false,
            heard_at: now,
            next_offer_at: now,
            next_reminder_at: now,
        }
    }

    pub fn is_candidate(&self) -> bool {
        self.candidacy.get_start_time().is_some()
    }

    /// Returns the attached leader that was heard last.
    pub fn find_latest_leader(&self) -> Option<&Member> {
        let attached =
            self.leaders.iter().filter_map(|it| Some((it.upstream.as_ref()?, &it.member)));
        attached.max_by_key(|(upstream, _)| upstream.heard_at).map(|(_, member)| member)
    }
}

/// A member, as a spare sees it.
#[derive(Debug)]
pub(super) struct Leader {
    pub member: Member,
    /// Present once the spare accepts records from this member.
    pub upstream: Option<Upstream>,
}

/// What a follower owes to one leader.
#[derive(Debug)]
pub(super) struct Upstream {
    pub heard_at: HostTime,
    /// The latest lease request, and when it arrived.
    pub lease: (LeaseTerm, HostTime),
    /// Whether an acknowledgement is due at once.
    pub is_answer_due: bool,
    /// Whether the leader waits for steps that have not been acknowledged.
    pub is_awaiting_steps: bool,
    pub acknowledged_step: Step,
    /// Whether the latest append was for a reconfiguration.
    pub is_reconfiguring: bool,
    /// The step whose digest the latest append has requested.
    pub disputed_step: Option<Step>,
}

impl Upstream {
    pub fn new(now: HostTime) -> Self {
        Self {
            heard_at: now,
            lease: (LeaseTerm::default(), now),
            is_answer_due: false,
            is_awaiting_steps: false,
            acknowledged_step: Step(0),
            is_reconfiguring: false,
            disputed_step: None,
        }
    }
}

/// The latest `ReplaceMe` of the other member.
#[derive(Debug)]
pub(super) struct ReplacementRequest {
    pub received_at: HostTime,
    pub target_host: Option<String>,
    pub is_stalled: bool,
    pub is_lagging: bool,
    pub drift_backoff: Option<Duration>,
    pub spare: Option<ReplicaId>,
}

/// The other member.
#[derive(Debug)]
pub(super) struct Peer {
    pub member: Member,
    pub heard_at: HostTime,
    /// When it was first known to have sealed the epoch.
    pub sealed_at: Option<HostTime>,
    pub is_gone: bool,
    pub replacement_request: Option<ReplacementRequest>,
    notified_at: Option<HostTime>,
}

impl Peer {
    pub fn new(now: HostTime, member: Member) -> Self {
        Self {
            member,
            heard_at: now,
            sealed_at: None,
            is_gone: false,
            replacement_request: None,
            notified_at: None,
        }
    }

    pub fn get_replacement_request<E>(
        &self,
        context: &mut AdvanceContext<'_, E>,
    ) -> Option<&ReplacementRequest> {
        self.replacement_request
            .as_ref()
            .filter(|request| !context.is_due(request.received_at + REPLACEMENT_REQUEST_LIFETIME))
    }

    /// Makes the next notice due at once.
    pub fn reset_notice_timer(&mut self) {
        self.notified_at = None;
    }

    /// Returns whether a repeated notice may be sent, and if so restarts its interval.
    pub fn is_notice_due<E>(&mut self, context: &mut AdvanceContext<'_, E>) -> bool {
        let is_due = self
            .notified_at
            .is_none_or(|notified_at| context.is_due(notified_at + NOTICE_INTERVAL));
        if is_due {
            self.notified_at = Some(context.now);
            context.wake_at(context.now + NOTICE_INTERVAL);
        }
        is_due
    }
}

impl RoleState {
    pub fn get_role(&self) -> Role {
        match self {
            Self::Starting | Self::Primary(_) => Role::Primary,
            Self::Backup(_) => Role::Backup,
            Self::Spare(_) => Role::Spare,
        }
    }

    pub fn get_peer(&self) -> Option<&Peer> {
        match self {
            Self::Primary(state) => Some(&state.backup),
            Self::Backup(state) => Some(&state.primary),
            Self::Starting | Self::Spare(_) => None,
        }
    }

    pub fn get_peer_mut(&mut self) -> Option<&mut Peer> {
        match self {
            Self::Primary(state) => Some(&mut state.backup),
            Self::Backup(state) => Some(&mut state.primary),
            Self::Starting | Self::Spare(_) => None,
        }
    }

    /// Returns the progress of the backup of this primary.
    pub fn get_backup_progress(&self) -> Option<&FollowerProgress> {
        match self {
            Self::Primary(state) => Some(&state.progress),
            _ => None,
        }
    }

    pub fn get_backup_progress_mut(&mut self) -> Option<&mut FollowerProgress> {
        match self {
            Self::Primary(state) => Some(&mut state.progress),
            _ => None,
        }
    }

    pub fn get_replay(&self) -> Option<&Replay> {
        match self {
            Self::Backup(BackupState { replay, .. }) | Self::Spare(SpareState { replay, .. }) => {
                Some(replay)
            }
            Self::Starting | Self::Primary(_) => None,
        }
    }

    pub fn get_replay_mut(&mut self) -> Option<&mut Replay> {
        match self {
            Self::Backup(BackupState { replay, .. }) | Self::Spare(SpareState { replay, .. }) => {
                Some(replay)
            }
            Self::Starting | Self::Primary(_) => None,
        }
    }

    /// Returns the member from which this follower gets its records and their file content.
    pub fn find_leader(&self) -> Option<&Member> {
        match self {
            Self::Backup(state) => Some(&state.primary.member),
            Self::Spare(state) => state.find_latest_leader(),
            Self::Starting | Self::Primary(_) => None,
        }
    }
}
