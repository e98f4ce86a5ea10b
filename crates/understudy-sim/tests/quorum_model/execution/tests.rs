//! The bounds of the searches, and the violation that each mutation causes.

use super::Execution;
use super::mutation::Mutation;
use crate::search::{Violation, assert_no_violation, assert_violation};

pub const BASE: Execution = Execution {
    replica_count: 3,
    initial_member_count: 3,
    max_epoch_count: 2,
    max_entry_count: 1,
    max_change_count: 1,
    max_drift_count: 1,
    has_undecided_votes: true,
    has_retractions: false,

    checks_progress: false,
    mutation: None,
};
const TWO_DRIFTS: Execution =
    Execution { max_entry_count: 2, max_change_count: 0, max_drift_count: 2, ..BASE };
const THREE_EPOCHS: Execution =
    Execution { max_epoch_count: 3, max_change_count: 0, max_drift_count: 0, ..BASE };
const FOUR_MEMBERS: Execution =
    Execution { replica_count: 4, initial_member_count: 4, max_change_count: 0, ..BASE };
const LEARNER: Execution = Execution { replica_count: 4, max_epoch_count: 1, ..BASE };
const TWO_MEMBERS: Execution = Execution { initial_member_count: 2, max_entry_count: 2, ..BASE };

#[test]
fn drift_with_takeovers_and_changes_keeps_all_properties() {
    for model in [
        Execution { max_entry_count: 2, ..BASE },
        TWO_DRIFTS,
        THREE_EPOCHS,
        FOUR_MEMBERS,
        LEARNER,
        TWO_MEMBERS,
    ] {
        assert_no_violation(model);
    }
}

#[test]
fn retractions_by_the_author_keep_all_properties() {
    for model in [BASE, FOUR_MEMBERS, LEARNER] {
        assert_no_violation(Execution { has_retractions: true, ..model });
    }
    let model = Execution { has_retractions: true, ..FOUR_MEMBERS };
    assert_mutation(model, Mutation::LoadFromOtherSource, Violation::Unrecoverable);
    assert_mutation(model, Mutation::RetractReleasedEntry, Violation::LostOutput);
}

#[test]
fn survivors_release_the_step() {
    assert_no_violation(Execution { checks_progress: true, ..BASE });
}

#[track_caller]
fn assert_mutation(model: Execution, mutation: Mutation, expected: Violation) {
    assert_violation(Execution { mutation: Some(mutation), ..model }, expected);
}

#[test]
fn unverified_release_sends_damaged_output() {
    assert_mutation(BASE, Mutation::ReleaseUnverified, Violation::DamagedOutput);
}

#[test]
fn release_before_the_digest_commits_forks() {
    assert_mutation(TWO_DRIFTS, Mutation::ReleaseBeforeDigestCommit, Violation::Fork);
}

#[test]
fn ignoring_adopted_digests_forks() {
    assert_mutation(TWO_DRIFTS, Mutation::IgnoreAdoptedDigests, Violation::Fork);
}

#[test]
fn one_drift_loses_the_match_if_no_entry_is_void() {
    assert_mutation(BASE, Mutation::NeverVoid, Violation::Unrecoverable);
}

#[test]
fn majority_that_voids_an_entry_loses_output() {
    assert_mutation(FOUR_MEMBERS, Mutation::VoidByMajority, Violation::LostOutput);
}

#[test]
fn keeping_a_process_that_ran_a_dropped_record_loses_output() {
    assert_mutation(THREE_EPOCHS, Mutation::KeepProcess, Violation::LostOutput);
}

#[test]
fn discarding_a_process_before_its_record_is_replaced_breaks_p6() {
    for model in [BASE, FOUR_MEMBERS] {
        assert_mutation(model, Mutation::DiscardBeforeReplacement, Violation::Unrecoverable);
    }
}

#[test]
fn overwriting_a_reproduced_result_breaks_p6() {
    assert_mutation(FOUR_MEMBERS, Mutation::OverwriteReproduced, Violation::Unrecoverable);
}

#[test]
fn uncertified_copy_sends_damaged_output() {
    assert_mutation(BASE, Mutation::CopyUncertified, Violation::DamagedOutput);
}

#[test]
fn change_without_a_verified_follower_breaks_p6() {
    assert_mutation(LEARNER, Mutation::ChangeWithoutVerifiedFollower, Violation::Unrecoverable);
}

#[test]
fn change_by_an_unverified_primary_breaks_p6() {
    let model = Execution { max_epoch_count: 2, has_undecided_votes: false, ..LEARNER };
    assert_mutation(model, Mutation::ChangeByUnverifiedPrimary, Violation::Unrecoverable);
}

#[test]
fn change_before_a_void_is_held_breaks_p6() {
    let model = Execution { max_change_count: 1, has_undecided_votes: false, ..FOUR_MEMBERS };
    assert_mutation(model, Mutation::ChangeBeforeVoidIsHeld, Violation::Unrecoverable);
}

#[test]
fn verifier_that_leaves_breaks_p6() {
    assert_mutation(LEARNER, Mutation::VerifyOnLeavingMember, Violation::Unrecoverable);
}

#[test]
fn verifier_that_is_a_learner_breaks_p6() {
    assert_mutation(LEARNER, Mutation::VerifyOnLearner, Violation::Unrecoverable);
}

#[test]
fn report_without_a_seal_loses_output() {
    assert_mutation(FOUR_MEMBERS, Mutation::VoidWithoutSeal, Violation::LostOutput);
}

#[test]
fn forgetting_confirmations_loses_output() {
    assert_mutation(BASE, Mutation::ForgetConfirmations, Violation::LostOutput);
}

#[test]
fn voiding_after_the_start_entry_breaks_p6() {
    let model = Execution { max_drift_count: 1, ..THREE_EPOCHS };
    assert_mutation(model, Mutation::VoidAfterStartEntry, Violation::Unrecoverable);
}

#[test]
fn vote_against_an_adopted_digest_stalls() {
    let model = Execution { checks_progress: true, ..FOUR_MEMBERS };
    assert_mutation(model, Mutation::OutvoteAdoptedDigest, Violation::Stall);
}

#[test]
fn truncation_that_lowers_the_rank_breaks_p6() {
    assert_mutation(THREE_EPOCHS, Mutation::LowerRank, Violation::Unrecoverable);
}
