//! The check of the position of a player, by a primary that lacks steps which another history has released.
//!
//! Both histories share `SHARED_LENGTH` updates, and differ in each later one. The other history starts first. Its
//! packets and those of the player may be lost, and none is in flight when the accepted primary starts.

use crate::search::{Emit, Specification, Violation, assert_no_violation, assert_violation};

const SHARED_LENGTH: u8 = 1;
const MAX_LENGTH: u8 = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Mutation {
    /// The primary accepts any position.
    OmitCheck,
    /// It sends new updates before the player has answered.
    SendBeforeAnswer,
    /// The other history goes on, as after a claim on a stale record.
    KeepOtherHistory,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Session {
    #[default]
    Standby,
    Unanswered,
    Open,
    Closed,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    session: Session,
    /// The updates that the accepted primary has sent. Each may arrive at any later time.
    sent_length: u8,
    received_length: u8,
    /// The position in a packet of the player that is in flight.
    reported_length: Option<u8>,
    has_other_update: bool,
    has_accepted_update: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Action {
    Activate,
    SendUpdate,
    ReceiveUpdate { is_accepted_history: bool },
    SendPosition,
    ReceivePosition,
}

#[derive(Debug, Clone, Copy)]
struct SecondHistory {
    mutation: Option<Mutation>,
}

impl SecondHistory {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }
}

impl Specification for SecondHistory {
    type State = State;
    type Action = Action;

    const VIOLATIONS: &[Violation] = &[Violation::Fork, Violation::NeedlessLoss];

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn list_transitions(&self, state: &State, emit: &mut Emit<'_, Self>) {
        let State { session, sent_length, received_length, .. } = *state;
        let is_other_alive =
            session == Session::Standby || self.has_mutation(Mutation::KeepOtherHistory);
        let other_length = if is_other_alive { MAX_LENGTH } else { 0 };
        for (is_accepted_history, length) in [(false, other_length), (true, sent_length)] {
            if received_length < length {
                let mut next = State { received_length: received_length + 1, ..*state };
                let is_distinct = received_length >= SHARED_LENGTH;
                next.has_accepted_update |= is_distinct && is_accepted_history;
                next.has_other_update |= is_distinct && !is_accepted_history;
                emit(Action::ReceiveUpdate { is_accepted_history }, next);
            }
        }
        if session == Session::Standby {
            let next = State { session: Session::Unanswered, sent_length: SHARED_LENGTH, ..*state };
            return emit(Action::Activate, next);
        }
        emit(Action::SendPosition, State { reported_length: Some(received_length), ..*state });
        if let (Session::Unanswered, Some(length)) = (session, state.reported_length) {
            let is_open = length <= sent_length || self.has_mutation(Mutation::OmitCheck);
            let session = if is_open { Session::Open } else { Session::Closed };
            emit(Action::ReceivePosition, State { session, ..*state });
        }
        let may_send = session == Session::Open
            || (session == Session::Unanswered && self.has_mutation(Mutation::SendBeforeAnswer));
        if may_send && sent_length < MAX_LENGTH {
            emit(Action::SendUpdate, State { sent_length: sent_length + 1, ..*state });
        }
    }

    fn has_violation(&self, state: &State, violation: Violation) -> bool {
        match violation {
            Violation::Fork => state.has_other_update && state.has_accepted_update,
            _ => state.session == Session::Closed && !state.has_other_update,
        }
    }
}

#[test]
fn no_player_receives_an_accepted_history_after_one_that_has_ended() {
    assert_no_violation(SecondHistory { mutation: None });
}

#[test]
fn the_check_needs_the_position_before_any_new_update() {
    for mutation in [Mutation::OmitCheck, Mutation::SendBeforeAnswer] {
        assert_violation(SecondHistory { mutation: Some(mutation) }, Violation::Fork);
    }
}

#[test]
fn a_player_that_hears_two_live_histories_can_receive_both() {
    assert_violation(SecondHistory { mutation: Some(Mutation::KeepOtherHistory) }, Violation::Fork);
}
