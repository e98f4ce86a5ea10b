//! The detection of a rollback of the arbiter, which replaces its identity (rules 31 and 36).
//!
//! The store has a content key with an identity and a base for its revisions, a witness key for each agent,
//! and one record. An agent that has lost its content or a confirmed write is a witness of the rollback. Once a witness has
//! completed a request, no claim may be stored whose revision was read before the rollback. The
//! `replication` model starts from that guarantee. No request is in flight across a restart of the store.

use crate::search::{Emit, Specification, Violation, assert_no_violation, assert_violation};

const AGENT_COUNT: usize = 2;
const MAX_WRITE_COUNT: u8 = 4;
const MAX_ROLLBACK_COUNT: u8 = 2;

/// The distance between the bases of successive contents, which exceeds each revision of the store.
const BASE_STRIDE: u8 = 32;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Mutation {
    /// An agent only compares the revision of the store with the highest that it has seen.
    OmitWitnessKey,
    /// An agent whose guard fails accepts the stored content, and replaces nothing.
    KeepContent,
    /// A new content has the base of the previous one.
    KeepBase,
    /// An agent whose guard fails accepts each content but its own, even an earlier one.
    AcceptEarlierContent,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Content {
    /// 0 if the key is absent. A real identity is random, and the protocol does not order it.
    identity: u8,
    base: u8,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Store {
    content: Content,
    revision: u8,
    witness_revisions: [u8; AGENT_COUNT],
    record_revision: u8,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Agent {
    content: Content,
    /// The highest revision of the store in a response.
    observed_revision: u8,
    /// The revision of its latest confirmed write.
    witness_revision: u8,
    /// The revision of the record that its replica would compare, including the base.
    record_revision: u8,
    /// For the property only: the number of rollbacks before it read `record_revision`.
    rollback_count_at_read: u8,
    /// For the property only: the number of the latest unreported rollback that has lost one of its writes.
    witnessed_rollback: u8,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    store: Store,
    /// At first, an empty store.
    backup: Store,
    agents: [Agent; AGENT_COUNT],
    content_count: u8,
    write_count: u8,
    rollback_count: u8,
    /// The number of the latest rollback whose witness has completed a request.
    reported_rollback: u8,
    has_stored_stale_claim: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Action {
    TakeBackup,
    RollBack,
    SettleContent { agent: usize },
    ReadRecord { agent: usize },
    Write { agent: usize, is_claim: bool, is_confirmed: bool },
}

#[derive(Debug, Clone, Copy)]
struct DataLoss {
    mutation: Option<Mutation>,
}

impl DataLoss {
    fn is_guard_valid(&self, state: &State, index: usize) -> bool {
        let (store, agent) = (&state.store, &state.agents[index]);
        store.content == agent.content
            && store.revision >= agent.observed_revision
            && (store.witness_revisions[index] >= agent.witness_revision
                || self.mutation == Some(Mutation::OmitWitnessKey))
    }

    fn settle_content(&self, state: &State, index: usize) -> State {
        let (stored, own) = (state.store.content, state.agents[index].content);
        let is_accepted = match self.mutation {
            Some(Mutation::KeepContent) => true,
            Some(Mutation::AcceptEarlierContent) => stored != own,
            Some(Mutation::KeepBase) => stored.identity > own.identity,
            _ => stored.base > own.base,
        };
        let mut next = *state;
        if !is_accepted || stored.identity == 0 {
            next.content_count += 1;
            let is_base_kept = self.mutation == Some(Mutation::KeepBase);
            let base = if is_base_kept { own.base } else { next.content_count * BASE_STRIDE };
            next.store.content = Content { identity: next.content_count, base };
            next.store.revision += 1;
        }
        let agent = &mut next.agents[index];
        agent.content = next.store.content;
        (agent.observed_revision, agent.witness_revision) = (next.store.revision, 0);
        next
    }

    fn list_requests(&self, state: &State, agent: usize, emit: &mut Emit<'_, Self>) {
        let mut answered = *state;
        let witnessed_rollback = std::mem::take(&mut answered.agents[agent].witnessed_rollback);
        answered.reported_rollback = state.reported_rollback.max(witnessed_rollback);
        let mut next = answered;
        read_record(&mut next, agent);
        emit(Action::ReadRecord { agent }, next);
        let Agent { content, record_revision, rollback_count_at_read, .. } = state.agents[agent];
        let is_current = record_revision == content.base + state.store.record_revision;
        for (is_claim, is_confirmed) in [(false, true), (true, true), (true, false)] {
            if state.write_count >= MAX_WRITE_COUNT || (is_claim && !is_current) {
                continue;
            }
            let (mut next, revision) = (answered, state.store.revision + 1);
            next.write_count += 1;
            (next.store.revision, next.store.witness_revisions[agent]) = (revision, revision);
            if is_claim {
                next.store.record_revision = revision;
                next.has_stored_stale_claim |= rollback_count_at_read < next.reported_rollback;
            }
            if is_confirmed {
                (next.agents[agent].observed_revision, next.agents[agent].witness_revision) =
                    (revision, revision);
            }
            emit(Action::Write { agent, is_claim, is_confirmed }, next);
        }
    }
}

fn read_record(state: &mut State, index: usize) {
    let agent = &mut state.agents[index];
    agent.observed_revision = state.store.revision;
    agent.record_revision = agent.content.base + state.store.record_revision;
    agent.rollback_count_at_read = state.rollback_count;
}

fn roll_back(state: &State) -> State {
    let mut next =
        State { store: state.backup, rollback_count: state.rollback_count + 1, ..*state };
    // The backup may precede the replacement of a content, so each rollback needs a witness of its own.
    next.reported_rollback = 0;
    for (index, agent) in next.agents.iter_mut().enumerate() {
        let was_current = agent.content == state.store.content
            && agent.witness_revision <= state.store.witness_revisions[index];
        let has_lost_write = agent.content != state.backup.content
            || agent.witness_revision > state.backup.witness_revisions[index];
        if was_current && has_lost_write {
            agent.witnessed_rollback = next.rollback_count;
        }
    }
    next
}

impl Specification for DataLoss {
    type State = State;
    type Action = Action;

    const VIOLATIONS: &[Violation] = &[Violation::ReissuedEpoch];

    fn create_initial_state(&self) -> State {
        let content = Content { identity: 1, base: BASE_STRIDE };
        State {
            store: Store { content, revision: 1, record_revision: 1, ..Store::default() },
            agents: [Agent { content, record_revision: BASE_STRIDE + 1, ..Agent::default() };
                AGENT_COUNT],
            content_count: 1,
            ..State::default()
        }
    }

    fn list_transitions(&self, state: &State, emit: &mut Emit<'_, Self>) {
        if state.rollback_count < MAX_ROLLBACK_COUNT {
            emit(Action::TakeBackup, State { backup: state.store, ..*state });
            emit(Action::RollBack, roll_back(state));
        }
        for agent in 0..AGENT_COUNT {
            if self.is_guard_valid(state, agent) {
                self.list_requests(state, agent, emit);
            } else {
                emit(Action::SettleContent { agent }, self.settle_content(state, agent));
            }
        }
    }

    fn has_violation(&self, state: &State, _: Violation) -> bool {
        state.has_stored_stale_claim
    }
}

#[track_caller]
fn assert_stale_claim(mutation: Mutation) {
    assert_violation(DataLoss { mutation: Some(mutation) }, Violation::ReissuedEpoch);
}

#[test]
fn witness_of_a_rollback_fences_all_earlier_revisions() {
    assert_no_violation(DataLoss { mutation: None });
}

#[test]
fn store_that_catches_up_hides_a_rollback_without_witness_keys() {
    assert_stale_claim(Mutation::OmitWitnessKey);
}

#[test]
fn keeping_the_content_lets_another_agent_claim() {
    assert_stale_claim(Mutation::KeepContent);
}

#[test]
fn keeping_the_base_repeats_a_revision() {
    assert_stale_claim(Mutation::KeepBase);
}

#[test]
fn accepting_an_earlier_content_repeats_a_revision() {
    assert_stale_claim(Mutation::AcceptEarlierContent);
}
