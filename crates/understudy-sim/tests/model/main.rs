//! An exhaustive check of the reconfiguration protocol, and of the need for each of its rules.

mod mutation;
mod protocol;
mod state;

use stateright::{Checker, HasDiscoveries, Model};

use self::mutation::Mutation;
use self::protocol::{
    MATCH_SURVIVES, MEMBERS_HOLD_RELEASED_STATE, MEMBERS_STAY, ONE_SENDER, Protocol,
};

const THREAD_COUNT: usize = 4;

// Leases only restrict the release of output, and logs only restrict confirmations. A model without
// either has all behaviours of the other, so the two are checked separately.
const LOG_MODEL: Protocol = Protocol {
    max_step_count: 2,
    max_epoch: 3,
    max_replica_count: 4,
    has_leases: false,
    mutation: None,
};
const LEASE_MODEL: Protocol = Protocol { max_step_count: 0, has_leases: true, ..LOG_MODEL };

#[track_caller]
fn assert_violation(mutation: Mutation, property: &'static str) {
    // One step suffices for each counterexample, and keeps the breadth-first search small.
    let log_model = Protocol { max_step_count: 1, ..LOG_MODEL };
    let model = if property == ONE_SENDER { LEASE_MODEL } else { log_model };
    let checker = Protocol { mutation: Some(mutation), ..model }.checker().threads(THREAD_COUNT);
    let checker = checker.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
    println!("{:?}", checker.assert_any_discovery(property).into_actions());
}

#[test]
fn protocol_keeps_all_properties() {
    for model in [LEASE_MODEL, LOG_MODEL] {
        let checker = model.checker().threads(THREAD_COUNT).spawn_dfs().join();
        println!("{model:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn claim_before_seeding_loses_released_state() {
    assert_violation(Mutation::ClaimBeforeSeeding, MEMBERS_HOLD_RELEASED_STATE);
}

#[test]
fn claim_before_sealing_loses_released_state() {
    assert_violation(Mutation::ClaimBeforeSealing, MEMBERS_HOLD_RELEASED_STATE);
}

#[test]
fn outdated_confirmation_loses_released_state() {
    assert_violation(Mutation::OutdatedConfirmation, MEMBERS_HOLD_RELEASED_STATE);
}

#[test]
fn outdated_confirmation_allows_two_senders() {
    assert_violation(Mutation::OutdatedConfirmation, ONE_SENDER);
}

#[test]
fn claiming_with_a_released_spare_loses_the_match() {
    assert_violation(Mutation::ConfirmationAfterRelease, MATCH_SURVIVES);
}

#[test]
fn resumption_before_the_claim_allows_two_senders() {
    assert_violation(Mutation::ResumptionBeforeClaim, ONE_SENDER);
}

#[test]
fn unsealing_after_a_timeout_loses_released_state() {
    assert_violation(Mutation::UnsealAfterTimeout, MEMBERS_HOLD_RELEASED_STATE);
}

#[test]
fn changing_a_sent_claim_loses_the_match() {
    assert_violation(Mutation::ChangedClaim, MATCH_SURVIVES);
}

#[test]
fn candidate_timeout_loses_the_match() {
    assert_violation(Mutation::CandidateTimeout, MATCH_SURVIVES);
}

#[test]
fn discarding_on_the_current_record_removes_a_member() {
    assert_violation(Mutation::DiscardOnCurrentRecord, MEMBERS_STAY);
}

#[test]
fn candidate_that_never_reads_the_record_stalls_the_match() {
    assert_violation(Mutation::CandidateNeverAdopts, MATCH_SURVIVES);
}

#[test]
fn sending_without_a_lease_allows_two_senders() {
    assert_violation(Mutation::NoLease, ONE_SENDER);
}

#[test]
fn resuming_within_a_grant_allows_two_senders() {
    assert_violation(Mutation::NoWait, ONE_SENDER);
}

#[test]
fn granting_after_the_seal_allows_two_senders() {
    assert_violation(Mutation::GrantAfterSeal, ONE_SENDER);
}

#[test]
fn not_inheriting_the_wait_allows_two_senders() {
    assert_violation(Mutation::NoInheritedWait, ONE_SENDER);
}

#[test]
fn spare_that_takes_unacknowledged_records_loses_released_state() {
    assert_violation(Mutation::UnacknowledgedRecords, MEMBERS_HOLD_RELEASED_STATE);
}

#[test]
fn candidate_of_both_members_that_follows_one_claimant_loses_released_state() {
    assert_violation(Mutation::RecordsOfContestedClaim, MEMBERS_HOLD_RELEASED_STATE);
}

#[test]
fn spare_that_follows_an_earlier_epoch_loses_released_state() {
    assert_violation(Mutation::RecordsFromEarlierEpoch, MEMBERS_HOLD_RELEASED_STATE);
}

#[test]
fn dismissing_a_spare_that_has_confirmed_loses_the_match() {
    assert_violation(Mutation::DismissalAfterConfirmation, MATCH_SURVIVES);
}

#[test]
fn confirmation_by_step_number_loses_released_state() {
    assert_violation(Mutation::ConfirmationByStepNumber, MEMBERS_HOLD_RELEASED_STATE);
}

#[test]
fn confirmation_with_foreign_records_loses_released_state() {
    assert_violation(Mutation::ConfirmationWithForeignRecords, MEMBERS_HOLD_RELEASED_STATE);
}

#[test]
fn rejoining_by_output_digest_loses_released_state() {
    assert_violation(Mutation::RejoinByOutputDigest, MEMBERS_HOLD_RELEASED_STATE);
}
