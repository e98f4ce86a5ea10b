//! Leases on clocks whose rates differ within a bound (rule 26).
//!
//! The quorums of the `replication` model ensure that a sealed member has granted one of the leases that a
//! primary needs. This model has that member, the primary and the winner of the takeover. Messages take any
//! time, and the number of leases is unbounded.

use crate::search::{Emit, Specification, Violation, assert_no_violation, assert_violation};

/// The least and the greatest advance of a clock in one unit of real time.
const MIN_RATE: u8 = 8;
const MAX_RATE: u8 = 10;

/// The primary chooses the duration of each lease.
const LEASE_DURATIONS: [u8; 2] = [8, 40];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Mutation {
    /// The primary times a lease from the grant instead of the request.
    TimeLeaseFromGrant,
    /// The grantor waits for the duration of the lease, with no margin for the rates.
    OmitRateMargin,
    /// A grant replaces the deadline of the grantor, even by an earlier one.
    OverwriteDeadline,
    /// The winner times the remaining wait from its seal instead of the answer.
    TimeWaitFromSeal,
    /// The clock of the primary stands still while its host is paused.
    StopClockInPause,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Stage {
    #[default]
    Unused,
    Requested,
    Granted,
    Held,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Lease {
    stage: Stage,
    duration: u8,
    /// On the clock of the primary.
    remaining_time: u8,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Takeover {
    #[default]
    Unclaimed,
    SealSent,
    AnswerSent {
        remaining_wait: u8,
    },
    /// The winner may send once `remaining_wait` is 0 on its clock.
    Answered {
        remaining_wait: u8,
    },
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    leases: [Lease; 2],
    /// On the clock of the grantor.
    remaining_wait: u8,
    takeover: Takeover,
    /// On the clock of the winner. Only a mutation measures it.
    time_since_seal: u8,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Action {
    RequestLease { duration: u8 },
    GrantLease,
    ReceiveGrant,
    DiscardLease,
    AdvanceTakeover(Takeover),
    AdvanceClocks { primary: u8, grantor: u8, winner: u8 },
}

#[derive(Debug, Clone, Copy)]
struct Clocks {
    mutation: Option<Mutation>,
}

impl Clocks {
    fn list_lease_actions(&self, state: &State, index: usize, emit: &mut Emit<'_, Self>) {
        let (lease, mut next) = (state.leases[index], *state);
        match lease.stage {
            Stage::Unused => {
                for duration in LEASE_DURATIONS {
                    next.leases[index] =
                        Lease { stage: Stage::Requested, duration, remaining_time: duration };
                    emit(Action::RequestLease { duration }, next);
                }
            }
            Stage::Requested
                if matches!(state.takeover, Takeover::Unclaimed | Takeover::SealSent) =>
            {
                let wait = lease.duration.div_ceil(MIN_RATE) * MAX_RATE;
                next.remaining_wait = match self.mutation {
                    Some(Mutation::OmitRateMargin) => state.remaining_wait.max(lease.duration),
                    Some(Mutation::OverwriteDeadline) => wait,
                    _ => state.remaining_wait.max(wait),
                };
                next.leases[index].stage = Stage::Granted;
                emit(Action::GrantLease, next);
            }
            Stage::Granted => {
                next.leases[index].stage = Stage::Held;
                if self.mutation == Some(Mutation::TimeLeaseFromGrant) {
                    next.leases[index].remaining_time = lease.duration;
                }
                emit(Action::ReceiveGrant, next);
            }
            Stage::Requested | Stage::Held => {}
        }
        next = *state;
        next.leases[index] = Lease::default();
        emit(Action::DiscardLease, next);
    }

    fn advance_clocks(&self, state: &State, primary: u8, grantor: u8, winner: u8) -> State {
        let mut next = *state;
        for lease in &mut next.leases {
            lease.remaining_time = lease.remaining_time.saturating_sub(primary);
        }
        next.remaining_wait = state.remaining_wait.saturating_sub(grantor);
        match &mut next.takeover {
            Takeover::Answered { remaining_wait } => {
                *remaining_wait = remaining_wait.saturating_sub(winner)
            }
            Takeover::Unclaimed => {}
            _ if self.mutation == Some(Mutation::TimeWaitFromSeal) => {
                next.time_since_seal = state.time_since_seal.saturating_add(winner);
            }
            _ => {}
        }
        next
    }
}

impl Specification for Clocks {
    type State = State;
    type Action = Action;

    const VIOLATIONS: &[Violation] = &[Violation::TwoSenders];

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn list_transitions(&self, state: &State, emit: &mut Emit<'_, Self>) {
        for index in 0..state.leases.len() {
            self.list_lease_actions(state, index, emit);
        }
        let takeover = match state.takeover {
            Takeover::Unclaimed => Takeover::SealSent,
            Takeover::SealSent => Takeover::AnswerSent { remaining_wait: state.remaining_wait },
            Takeover::AnswerSent { remaining_wait } => Takeover::Answered {
                remaining_wait: remaining_wait.saturating_sub(state.time_since_seal),
            },
            Takeover::Answered { .. } => state.takeover,
        };
        emit(Action::AdvanceTakeover(takeover), State { takeover, ..*state });
        let min_primary_rate =
            if self.mutation == Some(Mutation::StopClockInPause) { 0 } else { MIN_RATE };
        for primary in [min_primary_rate, MAX_RATE] {
            for grantor in [MIN_RATE, MAX_RATE] {
                for winner in [MIN_RATE, MAX_RATE] {
                    let next = self.advance_clocks(state, primary, grantor, winner);
                    emit(Action::AdvanceClocks { primary, grantor, winner }, next);
                }
            }
        }
    }

    fn has_violation(&self, state: &State, _: Violation) -> bool {
        state.takeover == Takeover::Answered { remaining_wait: 0 }
            && state
                .leases
                .iter()
                .any(|lease| lease.stage == Stage::Held && lease.remaining_time > 0)
    }

    fn canonicalize_state(&self, mut state: State) -> State {
        state.leases.sort_unstable();
        state
    }
}

#[track_caller]
fn assert_two_senders(mutation: Mutation) {
    assert_violation(Clocks { mutation: Some(mutation) }, Violation::TwoSenders);
}

#[test]
fn leases_expire_before_the_successor_sends() {
    assert_no_violation(Clocks { mutation: None });
}

#[test]
fn lease_timed_from_the_grant_allows_two_senders() {
    assert_two_senders(Mutation::TimeLeaseFromGrant);
}

#[test]
fn wait_without_a_rate_margin_allows_two_senders() {
    assert_two_senders(Mutation::OmitRateMargin);
}

#[test]
fn shorter_grant_that_replaces_the_deadline_allows_two_senders() {
    assert_two_senders(Mutation::OverwriteDeadline);
}

#[test]
fn wait_timed_from_the_seal_allows_two_senders() {
    assert_two_senders(Mutation::TimeWaitFromSeal);
}

#[test]
fn clock_that_stops_in_a_pause_allows_two_senders() {
    assert_two_senders(Mutation::StopClockInPause);
}
