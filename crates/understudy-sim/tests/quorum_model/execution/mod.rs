//! Execution, digest entries and drift, together with takeovers, learners and changes of the members
//! (rules 17 to 23, 37, 38, 40, 41 and 46).
//!
//! - There is one step. A takeover may drop its record, and append another or the same again.
//! - A takeover claims, seals and adopts in one action. The `replication` model has its interleavings.
//! - A follower receives the whole log of its primary, or only the part that precedes the start entry.
//! - A replica executes at any time or never, which covers the backup and the lazy followers.
//! - Drift damages a process before the step. Two drifts give equal wrong digests, as a program that draws
//!   one random bit does.
//! - A snapshot has no effect until it is certified, so copying and certifying are one action. Silence can
//!   be false, so a primary may declare the vote undecided at any time.

mod large_tests;
mod membership;
mod mutation;
mod process;
mod progress;
mod properties;
mod state;
mod tests;

use self::mutation::Mutation;
use self::state::{DigestEntry, Epoch, Log, Process, State};
use crate::replica_set::{ReplicaSet, Symmetric};
use crate::search::{Emit, Specification, Violation};

/// The bounds of one search.
#[derive(Debug, Clone, Copy, Hash)]
struct Execution {
    replica_count: usize,
    initial_member_count: usize,
    max_epoch_count: u8,
    max_entry_count: u8,
    max_change_count: u8,
    max_drift_count: u8,
    has_undecided_votes: bool,
    has_retractions: bool,

    checks_progress: bool,
    mutation: Option<Mutation>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Action {
    AppendRecord { primary: usize },
    AppendDigest { primary: usize, verifier: usize },
    AcknowledgeLog { replica: usize, primary: usize },
    ReceiveAdoptedEntries { replica: usize, primary: usize },
    ReleaseOutput { primary: usize },
    TakeOver { claimant: usize, sealed_members: ReplicaSet },
    VoidEntry { primary: usize, entry: usize, reporter: usize },
    RetractEntries { primary: usize },
    Drift { replica: usize },
    ExecuteStep { replica: usize },
    LoadCertifiedSnapshot { replica: usize, source: usize, certifier: usize },
    LoadUndecidedSnapshot { replica: usize, primary: usize },
    ProposeMembers { primary: usize, members: ReplicaSet },
    StoreMembers { primary: usize },
    FinishChange { primary: usize },
}

impl Execution {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn get_replicas(&self) -> ReplicaSet {
        ReplicaSet::from_count(self.replica_count)
    }

    fn accept_epoch(&self, state: &mut State, replica: usize, epoch: usize) {
        let accepted_epoch = state.get_accepted_epoch(replica);
        if accepted_epoch < epoch && state.is_primary(replica) {
            state.end_epoch(accepted_epoch);
        }
        state.replicas[replica].accepted_epoch = epoch as u8;
    }

    /// Rules 17 and 41.
    fn list_appends(&self, state: &State, primary: usize, emit: &mut Emit<'_, Self>) {
        let (leader, index) = (&state.replicas[primary], state.get_accepted_epoch(primary));
        let mut next = *state;
        next.replicas[primary].log.length += 1;
        if leader.log.record.is_none() {
            let dropped_record = leader.get_digest().map(|digest| digest.record);
            next.replicas[primary].log.record = dropped_record.or(Some(leader.accepted_epoch));
            if leader.process.is_some() {
                emit(Action::AppendRecord { primary }, next);
            }
            return;
        }
        let Some(digest) = leader.get_digest() else { return };
        let epoch = &state.epochs[index];
        if state.entry_count >= self.max_entry_count
            || epoch.released_entry.is_some()
            || !state.has_reproduced(primary, leader.log)
        {
            return;
        }
        next.replicas[primary].log.binding_entries |= 1 << state.entry_count;
        next.entry_count += 1;
        let own_entries = state.entries.iter().filter(|entry| entry.epoch == leader.accepted_epoch);
        let named_verifiers =
            own_entries.fold(ReplicaSet::EMPTY, |set, entry| set | entry.verifier);
        for verifier in (self.get_eligible_verifiers(epoch) - named_verifiers).list_replicas() {
            next.entries[usize::from(state.entry_count)] = DigestEntry {
                epoch: leader.accepted_epoch,
                digest,
                verifier: ReplicaSet::from_replica(verifier),
                holders: epoch.primary,
                ..DigestEntry::default()
            };
            emit(Action::AppendDigest { primary, verifier }, next);
        }
    }

    fn list_acknowledgements(&self, state: &State, primary: usize, emit: &mut Emit<'_, Self>) {
        let (log, epoch) = (state.replicas[primary].log, state.get_accepted_epoch(primary));
        for replica in 0..self.replica_count {
            if replica == primary || state.get_accepted_epoch(replica) > epoch {
                continue;
            }
            let mut next = *state;
            self.accept_epoch(&mut next, replica, epoch);
            if let Some(adopted_log) = state.epochs[epoch].adopted_log
                && usize::from(state.replicas[replica].log.last_epoch) < epoch
// Rule 40.
&& (adopted_log > state.replicas[replica].log || self.has_mutation(Mutation::LowerRank))
            {
                let mut next = next;
                self.install_log(&mut next.replicas[replica], adopted_log);
                emit(Action::ReceiveAdoptedEntries { replica, primary }, next);
            }
            self.install_log(&mut next.replicas[replica], log);
            next.epochs[epoch].takeover_holders.insert_replica(replica);
            for index in log.list_binding_entries() {
                if usize::from(state.entries[index].epoch) == epoch {
                    next.entries[index].holders.insert_replica(replica);
                }
            }
            emit(Action::AcknowledgeLog { replica, primary }, next);
        }
    }

    /// Rules 12 and 17.
    fn list_releases(&self, state: &State, primary: usize, emit: &mut Emit<'_, Self>) {
        let leader = &state.replicas[primary];
        let epoch = &state.epochs[state.get_accepted_epoch(primary)];
        for index in leader.log.list_binding_entries() {
            let entry = &state.entries[index];
            let holders = if self.has_mutation(Mutation::ReleaseBeforeDigestCommit) {
                let replicas = epoch.takeover_holders;
                replicas.filter_replicas(|replica| {
                    state.replicas[replica].log.record == leader.log.record
                })
            } else {
                entry.holders
            };
            if entry.epoch == leader.accepted_epoch
                && epoch.released_entry.is_none()
                && (entry.is_confirmed || self.has_mutation(Mutation::ReleaseUnverified))
                && holders.is_commit_quorum(epoch.members)
                && holders.is_commit_quorum(epoch.proposed_members)
            {
                let mut next = *state;
                next.epochs[usize::from(entry.epoch)].released_entry = Some(index as u8);
                next.has_forked |= *next.released.get_or_insert(entry.digest) != entry.digest;
                emit(Action::ReleaseOutput { primary }, next);
            }
        }
    }

    /// Rules 18 and 38.
    fn can_void(&self, state: &State, entry: &DigestEntry, reporter: usize) -> bool {
        let epoch = &state.epochs[usize::from(entry.epoch)];
        let has_left_epoch = state.replicas[reporter].accepted_epoch > entry.epoch;
        let is_denied = (epoch.primary.contains_replica(reporter)
            && epoch.released_entry.is_none())
            || (entry.verifier.contains_replica(reporter)
                && (!entry.is_confirmed || entry.is_confirmation_forgotten));
        let differs = |replica: usize| {
            state.replicas[replica].get_digest().is_some_and(|digest| digest != entry.digest)
        };
        match self.mutation {
            Some(Mutation::NeverVoid) => false,
            Some(Mutation::VoidWithoutSeal) => is_denied,
            Some(Mutation::ReportLatestEpochOnly)
                if state.has_attested_after(reporter, entry.epoch) =>
            {
                false
            }
            Some(Mutation::VoidByMajority)
                if state.members.filter_replicas(differs).get_count() >= 2 =>
            {
                true
            }
            _ => is_denied && has_left_epoch,
        }
    }

    /// Returns `log` without the digest entries that `reporters` can void.
    fn apply_reports(&self, state: &State, mut log: Log, reporters: ReplicaSet) -> Log {
        for index in log.list_binding_entries() {
            if reporters
                .list_replicas()
                .any(|reporter| self.can_void(state, &state.entries[index], reporter))
            {
                log.binding_entries &= !(1 << index);
            }
        }
        log
    }

    /// Rule 46: a primary retracts the entries of its own epoch that it has not released.
    fn list_retractions(&self, state: &State, primary: usize, emit: &mut Emit<'_, Self>) {
        let (leader, index) = (&state.replicas[primary], state.get_accepted_epoch(primary));
        if !self.has_retractions
            || (state.epochs[index].released_entry.is_some()
                && !self.has_mutation(Mutation::RetractReleasedEntry))
        {
            return;
        }
        let mut next = *state;
        for entry in leader.log.list_binding_entries() {
            if state.entries[entry].epoch == leader.accepted_epoch {
                next.replicas[primary].log.binding_entries &= !(1 << entry);
            }
        }
        if next != *state {
            next.replicas[primary].log.length += 1;
            next.epochs[index].takeover_holders = state.epochs[index].primary;
            emit(Action::RetractEntries { primary }, next);
        }
    }

    /// Lists the reports that arrive after the takeover.
    fn list_voids(&self, state: &State, primary: usize, emit: &mut Emit<'_, Self>) {
        let leader = &state.replicas[primary];
        for entry in leader.log.list_binding_entries() {
            let is_adopted = state.entries[entry].epoch < leader.accepted_epoch;
            for reporter in 0..self.replica_count {
                if is_adopted && self.can_void(state, &state.entries[entry], reporter) {
                    let mut next = *state;
                    next.replicas[primary].log.binding_entries &= !(1 << entry);
                    next.replicas[primary].log.length += 1;
                    if !self.has_mutation(Mutation::ChangeBeforeVoidIsHeld) {
                        let epoch = &mut next.epochs[usize::from(leader.accepted_epoch)];
                        epoch.takeover_holders = epoch.primary;
                    }
                    emit(Action::VoidEntry { primary, entry, reporter }, next);
                }
            }
        }
    }

    fn take_over(&self, state: &State, claimant: usize, sealed_members: ReplicaSet) -> State {
        let mut next = *state;
        next.last_epoch += 1;
        let (index, primary) = (usize::from(next.last_epoch), ReplicaSet::from_replica(claimant));
        for replica in sealed_members.list_replicas() {
            self.accept_epoch(&mut next, replica, index);
        }
        next.epochs[index] = Epoch {
            primary,
            members: state.members,
            takeover_holders: primary,
            ..Epoch::default()
        };
        let adopted_log = state.select_log(sealed_members);
        next.epochs[index].adopted_log = Some(adopted_log);
        let mut log = Log { last_epoch: next.last_epoch, length: 0, ..adopted_log };
        if self.has_mutation(Mutation::IgnoreAdoptedDigests) {
            log.binding_entries = 0;
        } else if !self.has_mutation(Mutation::VoidAfterStartEntry) {
            log = self.apply_reports(&next, log, sealed_members);
        }
        self.install_log(&mut next.replicas[claimant], log);
        next
    }

    fn list_takeovers(&self, state: &State, emit: &mut Emit<'_, Self>) {
        if state.last_epoch + 1 >= self.max_epoch_count {
            return;
        }
        for sealed_members in
            state.members.list_subsets().filter(|set| set.is_seal_quorum(state.members))
        {
            for claimant in sealed_members.list_replicas() {
                let next = self.take_over(state, claimant, sealed_members);
                emit(Action::TakeOver { claimant, sealed_members }, next);
            }
        }
    }
}

/// A verifier confirms in the action that gives it both the entry and an equal digest.
fn send_confirmations(state: &mut State) {
    for (index, entry) in state.entries[..state.entry_count.into()].iter_mut().enumerate() {
        let verifier = &state.replicas[entry.verifier.get_first()];
        entry.is_confirmed |= verifier.accepted_epoch == entry.epoch
            && verifier.log.binding_entries >> index & 1 == 1
            && verifier.get_digest() == Some(entry.digest);
    }
}

impl Specification for Execution {
    type State = State;
    type Action = Action;

    const VIOLATIONS: &[Violation] = &[
        Violation::Fork,
        Violation::LostOutput,
        Violation::DamagedOutput,
        Violation::Unrecoverable,
        Violation::Stall,
    ];

    fn create_initial_state(&self) -> State {
        let members = ReplicaSet::from_count(self.initial_member_count);
        let mut state = State { members, ..State::default() };
        state.epochs[0] = Epoch {
            primary: ReplicaSet::from_replica(0),
            members,
            takeover_holders: self.get_replicas(),
            ..Epoch::default()
        };
        for replica in members.list_replicas() {
            state.replicas[replica].process = Some(Process::default());
        }
        state
    }

    fn list_transitions(&self, state: &State, emit: &mut Emit<'_, Self>) {
        let emit = &mut |action, mut next: State| {
            send_confirmations(&mut next);
            emit(action, next);
        };
        self.list_executions(state, emit);
        for primary in (0..self.replica_count).filter(|&replica| state.is_primary(replica)) {
            self.list_releases(state, primary, emit);
            self.list_voids(state, primary, emit);
            self.list_retractions(state, primary, emit);
            self.list_acknowledgements(state, primary, emit);
            self.list_changes(state, primary, emit);
            self.list_appends(state, primary, emit);
        }
        self.list_snapshots(state, emit);
        self.list_takeovers(state, emit);
    }

    fn has_violation(&self, state: &State, violation: Violation) -> bool {
        match violation {
            Violation::Fork => state.has_forked,
            Violation::LostOutput => properties::has_lost_output(state),
            Violation::DamagedOutput => properties::has_damaged_output(state),
            Violation::Unrecoverable => self.is_unrecoverable(state),
            Violation::Stall => self.checks_progress && self.can_stall(state),
            _ => unreachable!("the execution model does not detect {violation:?}"),
        }
    }

    fn canonicalize_state(&self, mut state: State) -> State {
        state.sort_replicas(self.replica_count);
        state
    }
}
