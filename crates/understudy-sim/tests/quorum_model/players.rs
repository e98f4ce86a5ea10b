//! The input stream of one player across epochs (P2 and rule 16).
//!
//! The `replication` model shows that a successor's log has all committed entries and any part of the others.
//! Updates are released entries, which a client orders by offset, so they need no state here. The last
//! packet of each primary stays deliverable, as after a pause between the test of its lease and the send.

use crate::search::{
    Emit, Recovery, Specification, Violation, assert_no_violation, assert_violation, can_complete,
};

const INPUT_COUNT: u8 = 3;

/// Claims that faults cause. A recovery may store one more.
const MAX_CLAIM_COUNT: usize = 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Mutation {
    /// The client accepts packets of an earlier epoch than it knows.
    AcceptEarlierEpoch,
    /// The client keeps the received offset of an earlier epoch.
    KeepReceivedOffset,
    /// A primary acknowledges inputs as committed once it has logged them.
    AcknowledgeBeforeCommit,
    /// An agent gives a route to the client, and does not tell the members its epoch.
    RouteWithoutNotice,
}

/// The offsets in the input stream of the primary of one epoch.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Primary {
    received: u8,
    logged: u8,
    committed: u8,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    /// `None` for a claimant that has not become active.
    primaries: [Option<Primary>; MAX_CLAIM_COUNT + 2],
    record_epoch: usize,
    active_epoch: usize,
    /// The highest epoch that the members know. Above `active_epoch`, it stops that primary.
    member_epoch: usize,
    client_epoch: usize,
    /// The client sends the inputs from this offset.
    received_offset: u8,
    /// The client has discarded the inputs below this offset.
    committed_offset: u8,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Action {
    AdvancePrimary(Primary),
    DeliverPacket { epoch: usize },
    GiveRoute,
    StoreClaim,
    ActivateClaimant { adopted_length: u8 },
}

#[derive(Debug, Clone, Copy, Hash)]
struct Players {
    max_claim_count: usize,
    mutation: Option<Mutation>,
}

impl Players {
    fn raise_client_epoch(&self, state: &mut State, epoch: usize) {
        if epoch > state.client_epoch {
            state.client_epoch = epoch;
            if self.mutation != Some(Mutation::KeepReceivedOffset) {
                state.received_offset = state.committed_offset;
            }
        }
    }

    fn list_deliveries(&self, state: &State, emit: &mut Emit<'_, Self>) {
        for (epoch, primary) in state.primaries.iter().enumerate() {
            if let Some(primary) = primary
                && (epoch >= state.client_epoch
                    || self.mutation == Some(Mutation::AcceptEarlierEpoch))
            {
                let is_early = self.mutation == Some(Mutation::AcknowledgeBeforeCommit);
                let committed = if is_early { primary.logged } else { primary.committed };
                let mut next = *state;
                self.raise_client_epoch(&mut next, epoch);
                next.received_offset = next.received_offset.max(primary.received);
                next.committed_offset = next.committed_offset.max(committed);
                emit(Action::DeliverPacket { epoch }, next);
            }
        }
    }
}

impl State {
    fn get_active_primary(&self) -> Primary {
        self.primaries[self.active_epoch].expect("active_epoch names a claimant that is not active")
    }
}

impl Specification for Players {
    type State = State;
    type Action = Action;

    const VIOLATIONS: &[Violation] = &[Violation::LostOutput, Violation::Stall];

    fn create_initial_state(&self) -> State {
        let mut state = State::default();
        state.primaries[0] = Some(Primary::default());
        state
    }

    fn list_transitions(&self, state: &State, emit: &mut Emit<'_, Self>) {
        let primary @ Primary { received, logged, committed } = state.get_active_primary();
        let is_next_input_sent = (state.received_offset..INPUT_COUNT).contains(&received);
        for (is_enabled, advanced) in [
            (is_next_input_sent, Primary { received: received + 1, ..primary }),
            (logged < received, Primary { logged: logged + 1, ..primary }),
            (committed < logged, Primary { committed: committed + 1, ..primary }),
        ] {
            if is_enabled && state.member_epoch == state.active_epoch {
                let mut next = *state;
                next.primaries[state.active_epoch] = Some(advanced);
                emit(Action::AdvancePrimary(advanced), next);
            }
        }
        self.list_deliveries(state, emit);
        let mut next = *state;
        self.raise_client_epoch(&mut next, state.record_epoch);
        if self.mutation != Some(Mutation::RouteWithoutNotice) {
            next.member_epoch = state.record_epoch;
        }
        emit(Action::GiveRoute, next);
        if state.record_epoch < self.max_claim_count {
            emit(Action::StoreClaim, State { record_epoch: state.record_epoch + 1, ..*state });
        }
        if state.record_epoch > state.active_epoch {
            let epoch = state.record_epoch;
            for adopted_length in committed..=logged {
                let mut next = State { active_epoch: epoch, member_epoch: epoch, ..*state };
                next.primaries[epoch] =
                    Some(Primary { received: adopted_length, logged: adopted_length, committed });
                emit(Action::ActivateClaimant { adopted_length }, next);
            }
        }
    }

    fn has_violation(&self, state: &State, violation: Violation) -> bool {
        match violation {
            Violation::LostOutput => state.committed_offset > state.get_active_primary().logged,
            _ => {
                let model = Self { max_claim_count: state.record_epoch + 1, ..*self };
                !can_complete(&DeadClaimant(model), state)
            }
        }
    }
}

/// Faults stop, after the death of a claimant that has not become active.
#[derive(Hash)]
struct DeadClaimant(Players);

impl Recovery for DeadClaimant {
    type State = State;

    fn list_successors(&self, state: &State) -> Vec<State> {
        let mut successors = Vec::new();
        self.0.list_transitions(state, &mut |action, next| {
            let is_taken = match action {
                Action::StoreClaim => state.member_epoch > state.active_epoch,
                Action::ActivateClaimant { .. } => state.record_epoch == self.0.max_claim_count,
                Action::AdvancePrimary(_) | Action::DeliverPacket { .. } | Action::GiveRoute => {
                    true
                }
            };
            if is_taken {
                successors.push(next);
            }
        });
        successors
    }

    fn is_complete(&self, state: &State) -> bool {
        state.committed_offset == INPUT_COUNT
    }
}

#[track_caller]
fn assert_mutation(mutation: Mutation, expected: Violation) {
    assert_violation(
        Players { max_claim_count: MAX_CLAIM_COUNT, mutation: Some(mutation) },
        expected,
    );
}

#[test]
fn each_input_is_committed_across_epochs() {
    assert_no_violation(Players { max_claim_count: MAX_CLAIM_COUNT, mutation: None });
}

#[test]
fn packet_of_an_earlier_epoch_stalls_the_inputs() {
    assert_mutation(Mutation::AcceptEarlierEpoch, Violation::Stall);
}

#[test]
fn received_offset_of_an_earlier_epoch_stalls_the_inputs() {
    assert_mutation(Mutation::KeepReceivedOffset, Violation::Stall);
}

#[test]
fn acknowledgement_before_the_commit_loses_an_input() {
    assert_mutation(Mutation::AcknowledgeBeforeCommit, Violation::LostOutput);
}

#[test]
fn route_that_the_members_do_not_learn_of_stalls_the_player() {
    assert_mutation(Mutation::RouteWithoutNotice, Violation::Stall);
}
