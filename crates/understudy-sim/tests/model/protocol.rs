//! An abstract model of the reconfiguration of one match.
//!
//! A message between replicas is an atomic action that may never happen, which covers loss and partitions.
//! A replica that takes no action is paused, and any member may suspect the other at any time. Claims stay
//! in flight for any time. A lease is a flag at each end: the grant cannot expire before the lease. Any
//! member may use any spare, and several spares may exist.

use stateright::{Model, Property};

use crate::mutation::Mutation;
use crate::state::{
    Id, Log, Record, Replica, Role, State, Step, has_output_prefix, has_record_prefix,
};

pub const MEMBERS_HOLD_RELEASED_STATE: &str = "each member holds all released state";
pub const ONE_SENDER: &str = "at most one replica is authorised to send";
pub const MATCH_SURVIVES: &str = "one crash leaves a member that can continue";
pub const MEMBERS_STAY: &str = "only a crash removes a member";

/// Each action names the replica that takes it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    /// The primary runs a new step, or a sealed backup its takeover step.
    Append {
        writer: Id,
        drifts: bool,
    },
    /// A backup or a spare runs the next record of `leader`.
    Replay {
        follower: Id,
        leader: Id,
        drifts: bool,
    },
    /// The primary receives an output digest and a lease from its backup, which may not know its role.
    Acknowledge(Id),
    ExpireLease(Id),
    ExpireGrants(Id),
    /// A member creates a spare from a snapshot of its latest step, committed or not.
    Seed(Id),
    /// A spare expires or is dismissed.
    Discard(Id),
    Rejoin {
        deposed: Id,
        primary: Id,
    },
    Seal(Id),
    Confirm {
        spare: Id,
        member: Id,
    },
    /// A member ends its pin of a spare that its claim does not name.
    Release {
        spare: Id,
        member: Id,
    },
    Claim(Id),
    StoreClaim(Record),
    ReadRecord(Id),
    /// The winner of a claim tells its spare that it is the backup.
    Promote(Id),
    TimeOut(Id),
    Crash(Id),
}

#[derive(Debug, Clone, Copy)]
pub struct Protocol {
    pub max_step_count: usize,
    pub max_epoch: u8,
    pub max_replica_count: usize,
    /// Without leases no replica counts as authorised, but committed output is still released.
    pub has_leases: bool,
    pub mutation: Option<Mutation>,
}

fn require_condition(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Protocol {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn is_authorized(&self, replica: &Replica) -> bool {
        replica.role == Role::Primary
            && replica.sealed_length.is_none()
            && (replica.has_lease || self.has_mutation(Mutation::NoLease))
            && (replica.awaited_leases == 0 || self.has_mutation(Mutation::NoWait))
    }

    /// Applies `action` to `state`, or returns `None` if it is not enabled.
    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        let replicas = &mut state.replicas;
        match action {
            Action::Append { writer, drifts } => {
                let replica = &mut replicas[usize::from(writer)];
                require_condition(
                    replica.role == Role::Primary || replica.sealed_length.is_some(),
                )?;
                require_condition(replica.log.len() < self.max_step_count)?;
                replica.log.push_step(Step { writer, has_drifted: drifts });
                state.has_drifted |= drifts;
            }
            Action::Replay { follower: id, leader: leader_id, drifts } => {
                let shared_length = count_shared_records(replicas, leader_id);
                let [follower, leader] = borrow_pair(replicas, id, leader_id)?;
                let record = self.take_record(follower, id, leader, leader_id, shared_length)?;
                follower.log.push_step(Step { has_drifted: drifts, ..record });
                state.has_drifted |= drifts;
            }
            Action::Acknowledge(id) => self.acknowledge_steps(replicas, id)?,
            Action::ExpireLease(id) => replicas[usize::from(id)].has_lease = false,
            Action::ExpireGrants(id) => {
                let holders = (0..).zip(&*replicas).filter(|(_, replica)| replica.has_lease);
                let holders = holders.fold(0, |set, (holder, _): (Id, _)| set | 1 << holder);
                replicas[usize::from(id)].awaited_leases &= holders;
            }
            Action::Seed(id) => {
                let Replica { epoch, log, .. } = replicas[usize::from(id)];
                require_condition(replicas[usize::from(id)].is_member() && epoch < self.max_epoch)?;
                require_condition(replicas.len() < self.max_replica_count)?;
                replicas.push(Replica { role: Role::Spare, epoch, log, ..Replica::default() });
            }
            Action::Discard(id) => {
                let spare = replicas[usize::from(id)];
                let is_dismissed = self.has_mutation(Mutation::DismissalAfterConfirmation)
                    && (replicas.iter())
                        .any(|member| member.confirmed_spare == Some(id) && member.claim.is_none());
                let is_expired = self.has_mutation(Mutation::CandidateTimeout);
                require_condition(spare.role == Role::Spare)?;
                require_condition(spare.confirmed_members == 0 || is_dismissed || is_expired)?;
                replicas[usize::from(id)].end_role(Role::Discarded);
            }
            Action::Rejoin { deposed, primary } => {
                let [deposed, primary] = borrow_pair(replicas, deposed, primary)?;
                require_condition(deposed.role == Role::Deposed && primary.role == Role::Primary)?;
                require_condition(primary.epoch >= deposed.epoch)?;
                let committed = &primary.log[..primary.committed_length.into()];
                deposed.has_copied_chain = self.has_mutation(Mutation::RejoinByOutputDigest)
                    && has_output_prefix(committed, &deposed.log);
                require_condition(deposed.can_follow(committed))?;
                (deposed.role, deposed.epoch) = (Role::Spare, primary.epoch);
            }
            Action::Seal(id) => {
                let member = &mut replicas[usize::from(id)];
                require_condition(member.is_member() && member.epoch < self.max_epoch)?;
                member.sealed_length = Some(member.get_acknowledged_length());
                member.has_lease = false;
            }
            Action::Confirm { spare: id, member: member_id } => {
                let [spare, member] = borrow_pair(replicas, id, member_id)?;
                self.confirm_seal(spare, id, member)?;
                spare.confirmed_members |= 1 << member_id;
            }
            Action::Release { spare: id, member: member_id } => {
                let [spare, member] = borrow_pair(replicas, id, member_id)?;
                require_condition(member.epoch == spare.epoch)?;
                require_condition(member.claim.is_none_or(|claim| claim.backup != id))?;
                spare.confirmed_members &= !(1 << member_id);
                if !self.has_mutation(Mutation::ConfirmationAfterRelease) {
                    member.confirmed_spare.take_if(|spare| *spare == id);
                }
            }
            Action::Claim(id) => {
                let member = &mut replicas[usize::from(id)];
                let is_early = self.has_mutation(Mutation::ClaimBeforeSealing);
                require_condition(member.sealed_length.is_some() || is_early)?;
                require_condition(member.claim.is_none())?;
                let claim = Record {
                    epoch: member.epoch + 1,
                    primary: id,
                    backup: member.confirmed_spare?,
                };
                member.claim = Some(claim);
                if claim.epoch > state.record.epoch && !state.claims.contains(&claim) {
                    state.claims.push(claim);
                    state.claims.sort();
                }
                if self.has_mutation(Mutation::ResumptionBeforeClaim) {
                    member.become_primary(claim);
                }
            }
            Action::StoreClaim(claim) => {
                require_condition(claim.epoch == state.record.epoch + 1)?;
                state.record = claim;
                state.claims.retain(|other| other.epoch > claim.epoch);
            }
            Action::ReadRecord(id) => {
                self.read_record(&mut replicas[usize::from(id)], id, state.record)?
            }
            Action::Promote(id) => {
                let backup = replicas[usize::from(id)].peer;
                let [primary, spare] = borrow_pair(replicas, id, backup)?;
                require_condition(primary.role == Role::Primary && spare.role == Role::Spare)?;
                require_condition(primary.epoch > spare.epoch)?;
                spare.become_backup(primary.epoch, id);
            }
            Action::TimeOut(id) => {
                let claimant = &mut replicas[usize::from(id)];
                let spare = usize::from(claimant.claim?.backup);
                match self.mutation? {
                    Mutation::UnsealAfterTimeout => claimant.sealed_length = None,
                    Mutation::ChangedClaim => {
                        (claimant.claim, claimant.confirmed_spare) = (None, None);
                        require_condition(replicas[spare].role == Role::Spare)?;
                        replicas[spare].end_role(Role::Discarded);
                    }
                    _ => return None,
                }
            }
            Action::Crash(id) => {
                require_condition(!std::mem::replace(&mut state.has_crashed, true))?;
                replicas[usize::from(id)].end_role(Role::Crashed);
            }
        }
        Some(())
    }

    /// Returns the next record of `leader`, if the replica `id` may run it.
    fn take_record(
        &self,
        follower: &mut Replica,
        id: Id,
        leader: &Replica,
        leader_id: Id,
        shared_length: usize,
    ) -> Option<Step> {
        require_condition(leader.is_member() && follower.can_follow(&leader.log))?;
        let mut records = &*leader.log;
        if follower.role == Role::Backup {
            require_condition(leader.peer == id && leader.epoch == follower.epoch)?;
            require_condition(follower.sealed_length.is_none())?;
        } else {
            require_condition(follower.role == Role::Spare && leader.peer != id)?;
            let takes_any_epoch = self.has_mutation(Mutation::RecordsFromEarlierEpoch);
            require_condition(leader.epoch >= follower.epoch || takes_any_epoch)?;
            follower.learn_epoch(leader.epoch);
            let is_nominee = leader.claim.is_some_and(|claim| claim.backup == id)
                && (follower.confirmed_members == 1 << leader_id
                    || self.has_mutation(Mutation::RecordsOfContestedClaim));
            if !is_nominee && !self.has_mutation(Mutation::UnacknowledgedRecords) {
                records = &records[..shared_length];
            }
        }
        records.get(follower.log.len()).copied()
    }

    /// An acknowledgement carries no hash chain, so commit relies on the checks of the confirmation.
    fn acknowledge_steps(&self, replicas: &mut [Replica], id: Id) -> Option<()> {
        let backup = replicas[usize::from(id)].peer;
        let [primary, backup] = borrow_pair(replicas, id, backup)?;
        require_condition(primary.role == Role::Primary && primary.sealed_length.is_none())?;
        // The winner of a claim uses the acknowledgements that its backup has sent as a spare.
        require_condition(backup.is_live())?;
        let is_sealed = backup.sealed_length.is_some() || backup.epoch > primary.epoch;
        require_condition(!is_sealed || self.has_mutation(Mutation::GrantAfterSeal))?;
        primary.has_lease = self.has_leases;
        if !is_sealed {
            backup.awaited_leases |= u8::from(self.has_leases) << id;
            if self.has_leases && !self.has_mutation(Mutation::OutdatedConfirmation) {
                backup.confirmed_spare = None;
            }
        }
        if !is_sealed && has_output_prefix(&primary.log, &backup.log) {
            primary.committed_length = primary.committed_length.max(backup.log.len() as u8);
        }
        Some(())
    }

    fn confirm_seal(&self, spare: &mut Replica, id: Id, member: &mut Replica) -> Option<()> {
        require_condition(spare.role == Role::Spare && member.is_member() && member.peer != id)?;
        require_condition(member.claim.is_none() && member.epoch >= spare.epoch)?;
        require_condition(member.epoch < self.max_epoch)?;
        let sealed = &member.log[..member.get_acknowledged_length().into()];
        let holds_sealed_state = match self.mutation {
            Some(Mutation::ClaimBeforeSeeding) => true,
            Some(Mutation::ConfirmationByStepNumber) => spare.log.len() >= sealed.len(),
            _ => has_output_prefix(&spare.log, sealed),
        };
        let can_follow = match self.mutation {
            Some(Mutation::ConfirmationWithForeignRecords) => has_record_prefix(&spare.log, sealed),
            _ => spare.can_follow(&member.log),
        };
        require_condition(holds_sealed_state && can_follow)?;
        spare.learn_epoch(member.epoch);
        member.confirmed_spare = Some(id);
        if !self.has_mutation(Mutation::NoInheritedWait) {
            spare.awaited_leases |= member.awaited_leases;
        }
        Some(())
    }

    fn read_record(&self, replica: &mut Replica, id: Id, record: Record) -> Option<()> {
        let is_spare = replica.role == Role::Spare;
        require_condition(replica.is_live())?;
        require_condition(!(is_spare && self.has_mutation(Mutation::CandidateNeverAdopts)))?;
        if record.epoch <= replica.epoch {
            require_condition(is_spare && self.has_mutation(Mutation::DiscardOnCurrentRecord))?;
            replica.end_role(Role::Discarded);
        } else if replica.claim == Some(record) {
            replica.become_primary(record);
        } else if is_spare && record.backup == id {
            replica.become_backup(record.epoch, record.primary);
        } else if is_spare {
            replica.learn_epoch(record.epoch);
        } else {
            replica.end_role(Role::Deposed);
            replica.epoch = record.epoch;
        }
        Some(())
    }

    /// Returns whether the replica `id`, with no other that exists now, can release a new epoch.
    fn can_continue(&self, state: &State, id: Id) -> bool {
        let unbounded = Self { max_epoch: u8::MAX, max_replica_count: usize::MAX, ..*self };
        let mut state = state.clone();
        let spare = state.replicas.len() as Id;
        let store_claim = |state: &mut State| {
            let claim = state.get_replica(id).claim?;
            unbounded.apply_action(state, Action::StoreClaim(claim))
        };
        store_claim(&mut state);
        unbounded.apply_action(&mut state, Action::ReadRecord(id));
        let confirm = Action::Confirm { spare, member: id };
        [Action::Seed(id), Action::Seal(id), confirm, Action::Claim(id)]
            .into_iter()
            .all(|action| unbounded.apply_action(&mut state, action).is_some())
            && store_claim(&mut state).is_some()
    }
}

/// Returns the length of the prefix that the member `id` may give a spare. For a vote on drift, a primary
/// also gives it what the backup has run with another output.
fn count_shared_records(replicas: &[Replica], id: Id) -> usize {
    let member = &replicas[usize::from(id)];
    let acknowledged_length = usize::from(member.get_acknowledged_length());
    let Some(backup) = replicas.get(usize::from(member.peer)) else { return acknowledged_length };
    let backup_log = &backup.log[..backup.get_acknowledged_length().into()];
    let is_disputed = (member.role, backup.role) == (Role::Primary, Role::Backup)
        && member.epoch == backup.epoch
        && has_record_prefix(&member.log, backup_log)
        && !has_output_prefix(&member.log, backup_log);
    if is_disputed { backup_log.len().max(acknowledged_length) } else { acknowledged_length }
}

fn borrow_pair(replicas: &mut [Replica], first: Id, second: Id) -> Option<[&mut Replica; 2]> {
    replicas.get_disjoint_mut([usize::from(first), usize::from(second)]).ok()
}

impl Model for Protocol {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let create_member = |role, peer| Replica { role, epoch: 1, peer, ..Replica::default() };
        vec![State {
            record: Record { epoch: 1, primary: 0, backup: 1 },
            replicas: vec![create_member(Role::Primary, 1), create_member(Role::Backup, 0)],
            claims: Vec::new(),
            released: Log::default(),
            has_forked: false,
            has_crashed: false,
            has_drifted: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend(state.claims.iter().copied().map(StoreClaim));
        let drift_choices = if state.has_drifted { &[false][..] } else { &[false, true] };
        let replicas = (0..).zip(&state.replicas);
        for (id, replica) in replicas.clone().filter(|(_, replica)| replica.is_live()) {
            actions.extend([ExpireGrants(id), ReadRecord(id), Crash(id)]);
            if !replica.is_member() {
                actions.push(Discard(id));
                continue;
            }
            let constructors = [Acknowledge, ExpireLease, Seed, Seal, Claim, Promote, TimeOut];
            actions.extend(constructors.map(|construct| construct(id)));
            actions.extend(drift_choices.iter().map(|&drifts| Append { writer: id, drifts }));
            for (other_id, other) in replicas.clone() {
                match other.role {
                    Role::Deposed => actions.push(Rejoin { deposed: other_id, primary: id }),
                    Role::Spare => actions.extend([
                        Confirm { spare: other_id, member: id },
                        Release { spare: other_id, member: id },
                    ]),
                    _ => {}
                }
                if matches!(other.role, Role::Backup | Role::Spare) {
                    let replay = |&drifts| Replay { follower: other_id, leader: id, drifts };
                    actions.extend(drift_choices.iter().map(replay));
                }
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.apply_action(&mut next, action)?;
        for (replica, previous) in next.replicas.iter_mut().zip(&state.replicas) {
            let has_grown = replica.get_acknowledged_length() > previous.get_acknowledged_length();
            if has_grown && !self.has_mutation(Mutation::OutdatedConfirmation) {
                replica.confirmed_spare = None;
            }
        }
        next.release_output();
        next.erase_unused_logs();
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(MEMBERS_HOLD_RELEASED_STATE, |_, state| {
                !state.has_forked
                    && (state.list_members().iter())
                        .all(|(_, member)| member.log.starts_with(&state.released))
            }),
            Property::<Self>::always(ONE_SENDER, |model, state| {
                state.replicas.iter().filter(|replica| model.is_authorized(replica)).count() <= 1
            }),
            Property::<Self>::always(MEMBERS_STAY, |_, state| {
                (state.list_members().iter())
                    .all(|(_, member)| member.is_live() || member.role == Role::Crashed)
            }),
            Property::<Self>::always(MATCH_SURVIVES, |model, state| {
                (state.list_members().iter())
                    .any(|(id, member)| member.is_live() && model.can_continue(state, *id))
            }),
            Property::<Self>::sometimes(
                "a spare succeeds its primary and releases a step",
                |model, state| {
                    state.record.primary >= 2
                        && state.released.len() == model.max_step_count
                        && state.released.last().is_none_or(|step| step.writer >= 2)
                },
            ),
            Property::<Self>::sometimes(
                "both members claim with one spare",
                |_, state| matches!(&*state.claims, [left, right] if left.backup == right.backup),
            ),
            Property::<Self>::sometimes(
                "the members claim with different spares",
                |_, state| matches!(&*state.claims, [left, right] if left.backup != right.backup),
            ),
            Property::<Self>::sometimes(
                "a pinned spare outlasts a claim that omits it",
                |_, state| {
                    (0..).zip(&state.replicas).any(|(id, spare): (Id, _)| {
                        spare.role == Role::Spare
                            && spare.confirmed_members != 0
                            && spare.epoch < state.record.epoch
                            && id != state.record.backup
                    })
                },
            ),
            Property::<Self>::sometimes("a deposed primary is the backup again", |model, state| {
                state.record.backup == 0 && state.released.len() == model.max_step_count
            }),
        ]
    }
}
