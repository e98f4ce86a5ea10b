//! An abstract model of the reconfiguration of one match.
//!
//! The log is a list of the replicas that wrote its steps, so equal lists are equal states. A message
//! between replicas is an atomic action that may never happen, which covers loss and partitions. A replica
//! that takes no action is paused, and any member may suspect the other at any time. Claims stay in
//! flight for any time. A lease is a flag at each end: the grant cannot expire before the lease.

use stateright::{Model, Property};

/// A rule of the protocol that a variant of the model breaks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Mutation {
    /// The order is claim, seed.
    ClaimBeforeSeeding,
    /// The order is seed, claim, seal.
    ClaimBeforeSealing,
    /// The confirmation of the candidate precedes the seal.
    ConfirmationBeforeSealing,
    /// The order is seed, seal, resume, claim.
    ResumptionBeforeClaim,
    /// A claimant that gets no answer returns to its epoch.
    UnsealAfterTimeout,
    /// A claimant that gets no answer dismisses its candidate and claims with another.
    ChangedClaim,
    /// A candidate discards itself on a timeout.
    CandidateTimeout,
    /// A candidate discards itself on a record of its own epoch, which omits it.
    DiscardOnCurrentRecord,
    /// A candidate never reads the record.
    CandidateNeverAdopts,
    /// A primary sends without a lease.
    NoLease,
    /// A successor does not wait out its grant.
    NoWait,
    /// A sealed backup still grants leases.
    GrantAfterSeal,
    /// A candidate does not inherit the wait of its seeder.
    NoInheritedWait,
}

pub const MEMBERS_HOLD_RELEASED_STATE: &str = "each member holds all released state";
pub const ONE_SENDER: &str = "at most one replica is authorised to send";
pub const MATCH_SURVIVES: &str = "one crash leaves a member that can continue";
pub const MEMBERS_STAY: &str = "only a crash removes a member";

type Id = u8;
type Log = Vec<Id>;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Role {
    Primary,
    Backup,
    Candidate,
    #[default]
    Retired,
    Crashed,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Record {
    epoch: u8,
    primary: Id,
    backup: Id,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Replica {
    role: Role,
    epoch: u8,
    /// The other member, or the seeder of a candidate.
    peer: Id,
    log: Log,
    candidate: Option<Id>,
    /// The length of the prefix that the candidate must confirm.
    sealed_length: Option<usize>,
    /// The length of the prefix that the candidate has confirmed.
    confirmed_length: Option<usize>,
    claim: Option<Record>,
    /// The length of the prefix that this replica may release.
    committed_length: usize,
    /// Whether this primary holds an unexpired lease.
    has_lease: bool,
    /// The primaries whose leases this replica waits out, as a bit set.
    awaited_leases: u8,
}

impl Replica {
    fn is_member(&self) -> bool {
        matches!(self.role, Role::Primary | Role::Backup)
    }

    fn is_follower(&self) -> bool {
        matches!(self.role, Role::Backup | Role::Candidate)
    }

    fn is_live(&self) -> bool {
        self.is_member() || self.is_follower()
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct State {
    record: Record,
    /// By identifier. A removed replica keeps only its log.
    replicas: Vec<Replica>,
    /// The claims that the arbiter may still receive.
    claims: Vec<Record>,
    /// The longest log whose outputs a player has received.
    released: Log,
    has_forked: bool,
    has_crashed: bool,
    has_drifted: bool,
}

/// Each action names the replica that takes it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    Append(Id),
    /// The follower runs the next step of its leader, and gets the same or another output.
    Replay {
        follower: Id,
        drifts: bool,
    },
    /// The primary receives a digest and a lease from its backup.
    Acknowledge(Id),
    Release(Id),
    ExpireLease(Id),
    ExpireGrants(Id),
    Seed(Id),
    Dismiss(Id),
    Seal(Id),
    Confirm(Id),
    Claim(Id),
    StoreClaim(Record),
    ReadRecord(Id),
    /// The backup learns from its seeder that the claim has won.
    Promote(Id),
    TimeOut(Id),
    Crash(Id),
}

pub struct Protocol {
    pub max_step_count: usize,
    pub max_epoch: u8,
    pub max_replica_count: usize,
    pub mutation: Option<Mutation>,
}

/// The mark on a step whose output differs from that of its writer.
const DRIFT_MARK: Id = 0x80;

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
        let require = |condition: bool| condition.then_some(());
        let replicas = &mut state.replicas;
        match action {
            Action::Append(id) => {
                let replica = &mut replicas[usize::from(id)];
                require(replica.role == Role::Primary || replica.claim.is_some())?;
                require(replica.log.len() < self.max_step_count)?;
                replica.log.push(id);
            }
            Action::Replay { follower, drifts } => {
                let [follower, leader] = borrow_with_peer(replicas, follower)?;
                let is_sealed = follower.sealed_length.is_some();
                require(follower.is_follower() && !is_sealed && !(drifts && state.has_drifted))?;
                let step = *leader.log.get(follower.log.len())?;
                follower.log.push(if drifts { step ^ DRIFT_MARK } else { step });
                state.has_drifted |= drifts;
            }
            Action::Acknowledge(id) => {
                let [primary, backup] = borrow_with_peer(replicas, id)?;
                require(primary.role == Role::Primary && primary.sealed_length.is_none())?;
                require(backup.is_live() && backup.peer == id || self.grants_late(backup, id))?;
                let is_sealed = backup.sealed_length.is_some() || backup.peer != id;
                require(!is_sealed || self.has_mutation(Mutation::GrantAfterSeal))?;
                primary.has_lease = true;
                if !is_sealed {
                    backup.awaited_leases |= 1 << id;
                }
                if !is_sealed && primary.log.starts_with(&backup.log) {
                    primary.committed_length = primary.committed_length.max(backup.log.len());
                }
            }
            Action::Release(id) => {
                let replica = &replicas[usize::from(id)];
                require(self.is_authorized(replica))?;
                let log = &replica.log[..replica.committed_length];
                state.has_forked |=
                    !log.starts_with(&state.released) && !state.released.starts_with(log);
                if log.len() > state.released.len() {
                    state.released = log.to_vec();
                }
            }
            Action::ExpireLease(id) => replicas[usize::from(id)].has_lease = false,
            Action::ExpireGrants(id) => {
                let holders = (0..).zip(&*replicas).filter(|(_, replica)| replica.has_lease);
                let holders = holders.fold(0, |set, (holder, _): (Id, _)| set | 1 << holder);
                replicas[usize::from(id)].awaited_leases &= holders;
            }
            Action::Seed(id) => {
                let new_id = replicas.len() as Id;
                require(replicas.len() < self.max_replica_count)?;
                let seeder = &mut replicas[usize::from(id)];
                require(seeder.is_member() && seeder.candidate.is_none())?;
                require(seeder.epoch < self.max_epoch)?;
                seeder.candidate = Some(new_id);
                let is_empty = self.has_mutation(Mutation::ClaimBeforeSeeding);
                let candidate = Replica {
                    role: Role::Candidate,
                    epoch: seeder.epoch,
                    peer: id,
                    log: if is_empty { Log::new() } else { seeder.log.clone() },
                    ..Replica::default()
                };
                replicas.push(candidate);
            }
            Action::Dismiss(id) => {
                let seeder = &mut replicas[usize::from(id)];
                require(seeder.claim.is_none() || self.has_mutation(Mutation::ChangedClaim))?;
                (seeder.claim, seeder.confirmed_length) = (None, None);
                let candidate = usize::from(seeder.candidate.take()?);
                if replicas[candidate].role == Role::Candidate {
                    remove_replica(&mut replicas[candidate], Role::Retired);
                }
            }
            Action::Seal(id) => {
                let replica = &mut replicas[usize::from(id)];
                require(replica.candidate.is_some() && replica.sealed_length.is_none())?;
                replica.sealed_length = Some(get_required_length(replica));
                replica.has_lease = false;
            }
            Action::Confirm(id) => {
                let candidate = replicas[usize::from(id)].candidate?;
                let [candidate, seeder] = borrow_with_peer(replicas, candidate)?;
                require(candidate.role == Role::Candidate && seeder.claim.is_none())?;
                require(seeder.log.starts_with(&candidate.log))?;
                let is_early = self.has_mutation(Mutation::ConfirmationBeforeSealing)
                    || self.has_mutation(Mutation::ClaimBeforeSealing);
                require(seeder.sealed_length.is_some() || is_early)?;
                seeder.confirmed_length = Some(candidate.log.len());
                if !self.has_mutation(Mutation::NoInheritedWait) {
                    candidate.awaited_leases |= seeder.awaited_leases;
                }
            }
            Action::Claim(id) => {
                let replica = &mut replicas[usize::from(id)];
                let (sealed, confirmed) = (replica.sealed_length, replica.confirmed_length);
                let is_ready = match self.mutation {
                    Some(Mutation::ClaimBeforeSeeding) => sealed.is_some(),
                    Some(Mutation::ClaimBeforeSealing) => {
                        confirmed? >= get_required_length(replica)
                    }
                    Some(Mutation::ConfirmationBeforeSealing) => sealed.and(confirmed).is_some(),
                    _ => confirmed? >= sealed?,
                };
                require(is_ready && replica.claim.is_none())?;
                let claim =
                    Record { epoch: replica.epoch + 1, primary: id, backup: replica.candidate? };
                replica.claim = Some(claim);
                state.claims.push(claim);
                state.claims.sort_by_key(|claim| claim.backup);
                if self.has_mutation(Mutation::ResumptionBeforeClaim) {
                    become_primary(replica, claim);
                }
            }
            Action::StoreClaim(claim) => {
                require(claim.epoch == state.record.epoch + 1)?;
                state.record = claim;
                state.claims.retain(|other| other.epoch > claim.epoch);
            }
            Action::ReadRecord(id) => {
                self.read_record(&mut replicas[usize::from(id)], id, state.record)?
            }
            Action::Promote(id) => {
                let [candidate, seeder] = borrow_with_peer(replicas, id)?;
                require(candidate.role == Role::Candidate)?;
                require(seeder.role == Role::Primary && seeder.peer == id)?;
                (candidate.role, candidate.epoch) = (Role::Backup, seeder.epoch);
            }
            Action::TimeOut(id) => {
                let replica = &mut replicas[usize::from(id)];
                match self.mutation? {
                    Mutation::UnsealAfterTimeout if replica.claim.is_some() => {
                        replica.sealed_length = None
                    }
                    Mutation::CandidateTimeout if replica.role == Role::Candidate => {
                        remove_replica(replica, Role::Retired)
                    }
                    _ => return None,
                }
            }
            Action::Crash(id) => {
                require(!std::mem::replace(&mut state.has_crashed, true))?;
                remove_replica(&mut replicas[usize::from(id)], Role::Crashed);
            }
        }
        Some(())
    }

    /// Returns whether a former backup of `primary` answers it after a takeover.
    fn grants_late(&self, backup: &Replica, primary: Id) -> bool {
        self.has_mutation(Mutation::GrantAfterSeal) && backup.is_live() && backup.peer != primary
    }

    fn read_record(&self, replica: &mut Replica, id: Id, record: Record) -> Option<()> {
        let is_candidate = replica.role == Role::Candidate;
        if is_candidate && self.has_mutation(Mutation::CandidateNeverAdopts) {
            return None;
        }
        let is_hasty = is_candidate && self.has_mutation(Mutation::DiscardOnCurrentRecord);
        if record.epoch < replica.epoch || (record.epoch == replica.epoch && !is_hasty) {
            return None;
        }
        if replica.claim == Some(record) {
            become_primary(replica, record);
        } else if is_candidate && record.backup == id {
            (replica.role, replica.epoch) = (Role::Backup, record.epoch);
        } else {
            remove_replica(replica, Role::Retired);
        }
        Some(())
    }

    /// Returns whether the replica `id`, with no other that exists now, can release a new epoch.
    fn can_continue(&self, state: &State, id: Id) -> bool {
        let unbounded = Self { max_epoch: u8::MAX, max_replica_count: usize::MAX, ..*self };
        let mut state = state.clone();
        let new_id = state.replicas.len() as Id;
        let own_claim = state.replicas[usize::from(id)].claim.map(Action::StoreClaim);
        let claim = |state: &State| state.replicas[usize::from(id)].claim.map(Action::StoreClaim);
        for action in own_claim.into_iter().chain([
            Action::ReadRecord(id),
            Action::Dismiss(id),
            Action::Seed(id),
            Action::Seal(id),
            Action::Confirm(id),
            Action::Claim(id),
        ]) {
            state = unbounded.next_state(&state, action).unwrap_or(state);
        }
        state =
            claim(&state).and_then(|action| unbounded.next_state(&state, action)).unwrap_or(state);
        (state.record.primary, state.record.backup) == (id, new_id)
    }
}

/// Returns what a successor must hold: all that is committed, or all that a backup may have acknowledged.
fn get_required_length(replica: &Replica) -> usize {
    if replica.role == Role::Primary { replica.committed_length } else { replica.log.len() }
}

fn borrow_with_peer(replicas: &mut [Replica], id: Id) -> Option<[&mut Replica; 2]> {
    let peer = replicas[usize::from(id)].peer;
    replicas.get_disjoint_mut([usize::from(id), usize::from(peer)]).ok()
}

fn become_primary(replica: &mut Replica, record: Record) {
    *replica = Replica {
        role: Role::Primary,
        epoch: record.epoch,
        peer: record.backup,
        log: std::mem::take(&mut replica.log),
        committed_length: replica.confirmed_length.unwrap_or(0),
        awaited_leases: replica.awaited_leases,
        ..Replica::default()
    };
}

fn remove_replica(replica: &mut Replica, role: Role) {
    *replica = Replica { role, log: std::mem::take(&mut replica.log), ..Replica::default() };
}

impl State {
    fn list_members(&self) -> [(Id, &Replica); 2] {
        [self.record.primary, self.record.backup].map(|id| (id, &self.replicas[usize::from(id)]))
    }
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
            released: Log::new(),
            has_forked: false,
            has_crashed: false,
            has_drifted: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend(state.claims.iter().copied().map(StoreClaim));
        for (id, _) in (0..).zip(&state.replicas).filter(|(_, replica)| replica.is_live()) {
            actions.extend([false, true].map(|drifts| Replay { follower: id, drifts }));
            let constructors = [
                Append,
                Acknowledge,
                Release,
                ExpireLease,
                ExpireGrants,
                Seed,
                Dismiss,
                Seal,
                Confirm,
                Claim,
                ReadRecord,
                Promote,
                TimeOut,
                Crash,
            ];
            actions.extend(constructors.map(|construct| construct(id)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        self.apply_action(&mut next, action)?;
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(MEMBERS_HOLD_RELEASED_STATE, |_, state| {
                !state.has_forked
                    && state
                        .list_members()
                        .iter()
                        .all(|(_, member)| member.log.starts_with(&state.released))
            }),
            Property::<Self>::always(ONE_SENDER, |model, state| {
                state.replicas.iter().filter(|replica| model.is_authorized(replica)).count() <= 1
            }),
            Property::<Self>::always(MEMBERS_STAY, |_, state| {
                state.list_members().iter().all(|(_, member)| member.role != Role::Retired)
            }),
            Property::<Self>::always(MATCH_SURVIVES, |model, state| {
                (state.list_members().iter())
                    .any(|(id, member)| member.is_live() && model.can_continue(state, *id))
            }),
            Property::<Self>::sometimes(
                "a candidate succeeds its seeder and releases a step",
                |model, state| {
                    state.record.primary >= 2
                        && state.released.len() == model.max_step_count
                        && state.released.last() == Some(&state.record.primary)
                },
            ),
        ]
    }
}
