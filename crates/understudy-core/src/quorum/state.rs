//! The state of a replica that outlasts its roles.

use smallvec::SmallVec;
use understudy_protocol::ids::{Epoch, ReplicaId, Step};
use understudy_protocol::records::{MAX_MEMBER_COUNT, Member};
use understudy_protocol::replication::{
    Attestations, Body, Configuration, Departure, Entry, ExecutionReport, Fragment, Message,
    ProgramState, RecordState, SealReply, TakeoverCause,
};
use understudy_protocol::time::HostTime;

use super::absence::Absences;
use super::arbiter::ArbiterClient;
use super::environment::{Claim, End, Environment, Settings};
use super::lease::Grants;
use super::log::{Log, LoggedDigest, MalformedEntry};
use super::members::MemberSet;
use super::process::{DroppedRecord, Process};
use super::timers::{FORCED_STOP_TIMEOUT, TimerTable};

#[derive(Debug)]
pub(super) struct ReplicaState {
    pub identity: Member,
    pub settings: Settings,
    /// The latest known configuration. Messages of other epochs have no effect.
    pub configuration: Configuration,
    pub log: Log,
    /// Every record that the process has been given is in `log`, was before it was discarded, or follows its end.
    pub process: Option<Process>,
    pub snapshot_count: u32,
    /// The latest digest entry that is known to be released. `log` retains it.
    pub released: Option<LoggedDigest>,
    /// The latest released step that the local process has reproduced.
    pub released_step: Step,
    /// The step of a released exit that an earlier local process has reproduced.
    former_exit_step: Option<Step>,
    /// The step up to which the process runs the log after the end of the match.
    pub final_step: Step,
    /// The digest entries that this replica has confirmed or released. A snapshot does not reset them.
    pub attestations: Attestations,

    pub grants: Grants,
    /// No primary of this epoch or an earlier one sends to players again.
    pub returned_epoch: Epoch,
    /// The latest epoch whose primary may start a generation on the word of this replica.
    pub closed_epoch: Epoch,
    /// The latest epoch that has deposed this replica while it heard no member, if it directly followed its own.
    pub rival_epoch: Option<Epoch>,
    /// The number of acknowledgements that it has sent.
    pub report_count: u64,
    /// The members that are known not to exist.
    pub gone_members: SmallVec<[ReplicaId; 4]>,
    pub absences: Absences,
    pub departure: Option<Departure>,
    /// Since when the driver has asked for the end of the match.
    pub end_requested_at: Option<HostTime>,
    /// Whether the driver waits for the released steps, so that a lazy follower runs them at once.
    pub is_execution_requested: bool,
    pub arbiter: ArbiterClient,
    pub timers: TimerTable,
    pub random: fastrand::Rng,
}

impl ReplicaState {
    pub fn new(identity: Member, settings: Settings, configuration: Configuration) -> Self {
        Self {
            identity,
            settings,
            configuration,
            log: Log::new(Default::default()),
            process: Some(Process::default()),
            snapshot_count: 0,
            released: None,
            released_step: Step(0),
            former_exit_step: None,
            final_step: Step(0),
            attestations: Attestations::default(),

            grants: Grants::default(),
            returned_epoch: Epoch(0),
            closed_epoch: Epoch(0),
            rival_epoch: None,
            report_count: 0,
            gone_members: SmallVec::new(),
            absences: Absences::default(),
            departure: None,
            end_requested_at: None,
            is_execution_requested: false,
            arbiter: ArbiterClient::default(),
            timers: TimerTable::default(),
            random: fastrand::Rng::with_seed(settings.random_seed),
        }
    }

    pub fn get_id(&self) -> ReplicaId {
        self.identity.replica
    }

    pub fn get_epoch(&self) -> Epoch {
        self.configuration.epoch
    }

    pub fn get_members(&self) -> MemberSet {
        MemberSet::from_members(&self.configuration.members)
    }

    pub fn is_member(&self) -> bool {
        self.configuration.find_member_index(self.get_id()).is_some()
    }

    /// Returns whether the match plays on without any one member, so that a false verdict costs only the takeover.
    pub fn has_spare_member(&self) -> bool {
        self.configuration.members.len() == MAX_MEMBER_COUNT
    }

    pub fn is_stored(&self) -> bool {
        self.configuration.state != RecordState::Unstored
    }

    /// Returns whether this replica sends no claim, and joins no takeover in this generation.
    pub fn is_closed(&self) -> bool {
        self.closed_epoch == self.get_epoch() && self.closed_epoch > self.returned_epoch
    }

    pub fn close_epoch(&mut self) {
        self.closed_epoch = self.get_epoch();
    }

    /// Returns the end that the driver has requested, if any member may record it now.
    pub fn find_requested_end(&self, now: HostTime) -> Option<End> {
        let is_overdue = now - self.end_requested_at? >= FORCED_STOP_TIMEOUT;
        self.find_released_exit().map(End::Exit).or(is_overdue.then_some(End::ForcedStop))
    }

    /// Returns the end that a member other than an active primary records now.
    pub fn find_unsealed_end(&self, now: HostTime) -> Option<End> {
        let members = self.get_members();
        let is_lost =
            members.get_replicas().len() - self.gone_members.len() < members.get_seal_size();
        // An exit that was released is no loss, whether or not its last updates were delivered.
        let loss = is_lost.then(|| self.find_released_exit().map_or(End::Loss, End::Exit));
        self.find_requested_end(now).or(loss)
    }

    pub fn get_released_offset(&self) -> u64 {
        self.released.map_or(0, |released| released.position.offset)
    }

    /// Returns the step in which the program has ended, if that is released and reproduced locally.
    pub fn find_released_exit(&self) -> Option<Step> {
        let Some(process) = &self.process else { return self.former_exit_step };
        let step = process.get_executed_step();
        (process.history.program_state != ProgramState::Running && self.released_step >= step)
            .then_some(step)
    }

    pub fn discard_process(&mut self) {
        (self.former_exit_step, self.process) = (self.find_released_exit(), None);
    }

    pub fn attest_digest(&mut self, digest: &LoggedDigest) {
        debug_assert_eq!(digest.position.epoch, self.get_epoch());
        self.attestations.record_position(digest.position);
    }

    /// Drops the entries after `offset`. A process that has been given one of them stays until the log has another
    /// record for that step: only a primary that can continue appends one, and until then this process may be the last.
    pub fn truncate_log(&mut self, offset: u64) {
        assert!(offset >= self.get_released_offset(), "a released entry is in every later log");
        if let Some(process) = &mut self.process {
            process.keep_dropped_records(&self.log, offset);
            process.reset_checks();
        }
        self.log.truncate_after(offset);
    }

    /// Appends `fragment` to the log, and discards a process that has been given another record for one of its steps.
    pub fn receive_fragment(
        &mut self,
        fragment: Fragment<'_>,
        max_epoch: Epoch,
    ) -> Result<(), MalformedEntry> {
        let result = self.log.receive_fragment(fragment, max_epoch);
        self.process.take_if(|process| !process.match_dropped_records(&self.log));
        result
    }

    /// Appends the dropped records of the process again. Nobody has released them, so a primary is free to choose them.
    pub fn restore_dropped_records(&mut self) {
        let Some(process) = &mut self.process else { return };
        for DroppedRecord { bytes, has_file } in std::mem::take(&mut process.dropped_records) {
            let create_entry = if has_file { Entry::FileRecord } else { Entry::Record };
            self.log.append_entry(&create_entry(&bytes));
        }
    }

    /// Drops the entries that do not count as stored. This replica has neither reported nor run them.
    pub fn drop_unstored_entries(&mut self) {
        if let Some(start) = self.log.find_missing_file() {
            self.truncate_log(start.position.offset);
        }
    }

    /// Returns the offset after which the log is needed locally: for the process, and for the search of
    /// a binding digest entry. Only the primary of a new match is sure to have no digest entry.
    pub fn find_needed_offset(&self) -> u64 {
        let digest_offset = match self.configuration.members.len() {
            1 => u64::MAX,
            _ => self.get_released_offset().saturating_sub(1),
        };
        (self.process.iter())
            .map(|process| self.log.find_step_end(process.get_executed_step()).position.offset)
            .fold(digest_offset, u64::min)
    }

    /// Forgets the entries and results up to `offset` that are not needed locally.
    pub fn discard_log(&mut self, offset: u64) {
        if offset <= self.log.get_start().position.offset {
            return;
        }
        self.log.discard_up_to(offset.min(self.find_needed_offset()));
        let start_step = self.log.get_start().step;
        let step = self.released.map_or(start_step, |it| it.entry.step.min(start_step));
        self.process.iter_mut().for_each(|process| process.discard_history(step));
    }

    pub fn create_execution_report(&self) -> ExecutionReport {
        ExecutionReport {
            snapshot_count: self.snapshot_count,
            attestations: self.attestations,
            process: self.process.as_ref().map(Process::create_report),
            has_released_exit: self.find_released_exit().is_some(),
        }
    }

    pub fn create_seal_reply(&self, now: HostTime) -> SealReply {
        SealReply {
            log_end: self.log.get_end().position,
            granted_epoch: self.grants.epoch,
            remaining_grant: self.grants.expires_at - now,
            returned_epoch: self.returned_epoch,
            execution: self.create_execution_report(),
            is_process_stalled: self.process.as_ref().is_some_and(|process| process.is_stalled),
        }
    }

    /// Returns the claim of the next epoch. It keeps the members, and their order behind this one.
    pub fn create_takeover_claim(&mut self, cause: TakeoverCause) -> Claim {
        self.arbiter.takeover_cause = Some(cause);
        let mut configuration = self.configuration.clone();
        let index = configuration.find_member_index(self.get_id()).expect("only a member claims");
        configuration.members[..=index].rotate_right(1);
        // A failed primary goes last, since routes name only the first three members. One that departs
        // stays second, where its successor will be.
        if cause != TakeoverCause::Departure {
            configuration.members[1..].rotate_left(1);
        }
        (configuration.epoch, configuration.cause) = (self.get_epoch().get_next(), cause.into());
        Claim { configuration, end: None }
    }

    pub fn create_end_claim(&self, end: End) -> Claim {
        let (epoch, state) = (self.get_epoch().get_next(), RecordState::Ended);
        let configuration = Configuration { epoch, state, ..self.configuration.clone() };
        Claim { configuration, end: Some(end) }
    }

    pub fn create_message<'a>(&self, receiver: ReplicaId, body: Body<'a>) -> Message<'a> {
        Message { sender: self.get_id(), receiver, epoch: self.get_epoch(), body }
    }

    pub fn send_body(&self, environment: &mut impl Environment, receiver: &Member, body: Body<'_>) {
        environment.send_message(receiver, &self.create_message(receiver.replica, body));
    }

    pub fn describe_configuration(&self, is_sealed: bool) -> Body<'static> {
        let configuration = Box::new(self.configuration.clone());
        Body::Configuration { configuration, is_sealed, returned_epoch: self.returned_epoch }
    }
}
