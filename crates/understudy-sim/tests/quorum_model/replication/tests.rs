//! The bounds of the searches, and the violation that each mutation causes.

use super::Replication;
use super::mutation::Mutation;
use crate::search::{Violation, assert_no_violation, assert_violation};

pub const BASE: Replication = Replication {
    replica_count: 4,
    initial_member_count: 4,
    max_epoch_count: 3,
    max_entry_count: 1,
    max_change_count: 1,
    max_data_loss_count: 0,
    defers_lease_wait: false,
    has_lease_returns: false,
    has_ends: false,
    checks_progress: false,
    mutation: None,
};
const PROGRESS: Replication = Replication { max_epoch_count: 2, checks_progress: true, ..BASE };
const LEASE_RETURNS: Replication =
    Replication { max_entry_count: 0, has_lease_returns: true, ..BASE };
const DEFERRED_WAIT: Replication = Replication { defers_lease_wait: true, ..LEASE_RETURNS };
const ENDS: Replication = Replication { max_epoch_count: 2, has_ends: true, ..BASE };
const GENERATIONS: Replication =
    Replication { max_change_count: 0, max_data_loss_count: 1, ..BASE };
const GENERATION_CHANGES: Replication =
    Replication { max_entry_count: 0, max_change_count: 1, ..GENERATIONS };
const TWO_DATA_LOSSES: Replication = Replication {
    replica_count: 3,
    initial_member_count: 3,
    max_epoch_count: 4,
    max_entry_count: 0,
    max_data_loss_count: 2,
    ..GENERATIONS
};
const GENERATION_PROGRESS: Replication =
    Replication { max_epoch_count: 2, checks_progress: true, ..GENERATION_CHANGES };
const THREE_EPOCH_GENERATION_PROGRESS: Replication = Replication {
    replica_count: 3,
    initial_member_count: 3,
    max_epoch_count: 3,
    ..GENERATION_PROGRESS
};

/// The expected counts are those of an independent implementation of this model in C++.
#[test]
fn rules_1_to_12_hold() {
    assert_eq!(assert_no_violation(BASE), 292_657);
    assert_eq!(
        assert_no_violation(Replication { replica_count: 5, max_epoch_count: 2, ..BASE }),
        65_728
    );
}

#[test]
fn survivors_resume_unless_a_loss_is_recorded() {
    assert_no_violation(PROGRESS);
}

#[test]
fn lease_returns_keep_one_sender() {
    assert_no_violation(LEASE_RETURNS);
    assert_no_violation(DEFERRED_WAIT);
}

#[test]
fn ends_name_the_final_step() {
    assert_no_violation(ENDS);
}

#[test]
fn generations_keep_all_properties() {
    for model in [GENERATIONS, GENERATION_CHANGES, TWO_DATA_LOSSES] {
        assert_no_violation(model);
    }
}

#[test]
fn primary_with_a_commit_quorum_replaces_a_stale_record() {
    assert_no_violation(GENERATION_PROGRESS);
    assert_no_violation(THREE_EPOCH_GENERATION_PROGRESS);
}

#[track_caller]
fn assert_mutation(model: Replication, mutation: Mutation, expected: Violation) {
    assert_violation(Replication { mutation: Some(mutation), ..model }, expected);
}

#[test]
fn reused_identifier_allows_two_senders() {
    assert_mutation(BASE, Mutation::ReuseIdentifier, Violation::TwoSenders);
}

#[test]
fn commit_on_two_of_three_breaks_p6() {
    assert_mutation(BASE, Mutation::CommitOnTwoOfThree, Violation::Unrecoverable);
}

#[test]
fn commit_on_two_of_four_breaks_p6() {
    assert_mutation(BASE, Mutation::CommitOnTwoOfFour, Violation::Unrecoverable);
}

#[test]
fn seal_of_one_of_four_allows_two_senders() {
    assert_mutation(BASE, Mutation::SealOneOfFour, Violation::TwoSenders);
}

#[test]
fn accepting_an_earlier_epoch_allows_two_senders() {
    assert_mutation(BASE, Mutation::AcceptEarlierEpoch, Violation::TwoSenders);
}

#[test]
fn matching_by_index_loses_output() {
    assert_mutation(BASE, Mutation::MatchByIndex, Violation::LostOutput);
}

#[test]
fn sending_without_leases_allows_two_senders() {
    assert_mutation(BASE, Mutation::SendWithoutLease, Violation::TwoSenders);
}

#[test]
fn sending_with_one_lease_allows_two_senders() {
    assert_mutation(BASE, Mutation::SendWithOneLease, Violation::TwoSenders);
}

#[test]
fn takeover_that_removes_the_primary_allows_two_senders() {
    assert_mutation(BASE, Mutation::RemovePrimaryInTakeover, Violation::TwoSenders);
}

#[test]
fn comparing_only_the_epoch_allows_two_senders() {
    assert_mutation(BASE, Mutation::CompareEpochOnly, Violation::TwoSenders);
}

#[test]
fn frozen_primary_that_ignores_the_record_stalls() {
    assert_mutation(PROGRESS, Mutation::IgnoreRecordWhileFrozen, Violation::Stall);
}

#[test]
fn skipping_the_lease_wait_allows_two_senders() {
    assert_mutation(BASE, Mutation::SkipLeaseWait, Violation::TwoSenders);
}

#[test]
fn adopting_the_own_log_loses_output() {
    assert_mutation(BASE, Mutation::AdoptOwnLog, Violation::LostOutput);
}

#[test]
fn adopting_the_longest_log_loses_output() {
    let model = Replication { max_entry_count: 2, max_change_count: 0, ..BASE };
    assert_mutation(model, Mutation::AdoptLongestLog, Violation::LostOutput);
}

#[test]
fn release_before_the_start_entry_breaks_p6() {
    let model = Replication { max_change_count: 0, ..BASE };
    assert_mutation(model, Mutation::ReleaseBeforeStartEntry, Violation::Unrecoverable);
}

#[test]
fn change_before_catch_up_loses_output() {
    assert_mutation(BASE, Mutation::ChangeBeforeCatchUp, Violation::LostOutput);
}

#[test]
fn change_before_the_start_entry_loses_output() {
    assert_mutation(BASE, Mutation::ChangeBeforeStartEntry, Violation::LostOutput);
}

#[test]
fn change_that_needs_the_old_quorum_stalls() {
    assert_mutation(PROGRESS, Mutation::RequireOldQuorumForChange, Violation::Stall);
}

#[test]
fn commit_on_the_old_members_loses_output() {
    assert_mutation(BASE, Mutation::CommitOnOldMembers, Violation::LostOutput);
}

#[test]
fn commit_on_the_new_members_loses_output() {
    assert_mutation(BASE, Mutation::CommitOnNewMembers, Violation::LostOutput);
}

#[test]
fn leases_of_the_old_members_allow_two_senders() {
    let model = Replication { replica_count: 5, ..BASE };
    assert_mutation(model, Mutation::LeaseFromOldMembers, Violation::TwoSenders);
}

#[test]
fn abandoning_a_change_loses_output() {
    assert_mutation(BASE, Mutation::AbandonChange, Violation::LostOutput);
}

#[test]
fn hand_over_to_a_learner_loses_output() {
    let model = Replication { initial_member_count: 3, ..BASE };
    assert_mutation(model, Mutation::HandOverToLearner, Violation::LostOutput);
}

#[test]
fn sending_after_a_lease_return_allows_two_senders() {
    assert_mutation(LEASE_RETURNS, Mutation::SendAfterLeaseReturn, Violation::TwoSenders);
}

#[test]
fn return_that_voids_later_grants_allows_two_senders() {
    assert_mutation(LEASE_RETURNS, Mutation::VoidLaterGrants, Violation::TwoSenders);
}

#[test]
fn return_by_a_sealing_claimant_allows_two_senders() {
    assert_mutation(LEASE_RETURNS, Mutation::ReturnLeasesWhileSealing, Violation::TwoSenders);
}

#[test]
fn recording_an_uncommitted_exit_names_a_wrong_step() {
    let model = Replication { max_entry_count: 2, ..ENDS };
    assert_mutation(model, Mutation::RecordUncommittedExit, Violation::WrongFinalStep);
}

#[test]
fn stop_without_a_takeover_names_a_wrong_step() {
    assert_mutation(ENDS, Mutation::StopWithoutTakeover, Violation::WrongFinalStep);
}

#[test]
fn stop_at_the_commit_index_names_a_wrong_step() {
    assert_mutation(ENDS, Mutation::StopAtCommitIndex, Violation::WrongFinalStep);
}

#[test]
fn stop_retried_in_a_later_epoch_names_a_wrong_step() {
    assert_mutation(ENDS, Mutation::RetryStopInLaterEpoch, Violation::WrongFinalStep);
}

#[test]
fn resuming_after_a_stop_claim_names_a_wrong_step() {
    assert_mutation(ENDS, Mutation::ResumeAfterStopClaim, Violation::WrongFinalStep);
}

#[test]
fn loss_with_an_active_primary_is_needless() {
    assert_mutation(PROGRESS, Mutation::RecordLossWithActivePrimary, Violation::NeedlessLoss);
}

#[test]
fn claim_on_a_stale_record_reissues_an_epoch() {
    assert_mutation(GENERATIONS, Mutation::ClaimOnStaleRecord, Violation::ReissuedEpoch);
}

#[test]
fn claim_on_a_stale_record_forks() {
    let model = Replication { max_epoch_count: 2, max_change_count: 2, ..GENERATIONS };
    assert_mutation(model, Mutation::ClaimOnStaleRecord, Violation::Fork);
}

#[test]
fn answering_a_seal_while_closed_allows_two_senders() {
    assert_mutation(GENERATIONS, Mutation::AnswerSealWhileClosed, Violation::TwoSenders);
}

#[test]
fn closing_for_an_earlier_epoch_loses_output() {
    assert_mutation(GENERATIONS, Mutation::CloseForEarlierEpoch, Violation::LostOutput);
}

#[test]
fn ignoring_appends_while_closed_stalls() {
    assert_mutation(GENERATION_PROGRESS, Mutation::IgnoreAppendsWhileClosed, Violation::Stall);
}

#[test]
fn closing_that_is_never_abandoned_stalls() {
    assert_mutation(GENERATION_PROGRESS, Mutation::NeverAbandonClosing, Violation::Stall);
}

#[test]
fn deposed_closing_primary_that_keeps_its_leases_stalls() {
    let model = THREE_EPOCH_GENERATION_PROGRESS;
    assert_mutation(model, Mutation::KeepLeasesWhenDeposed, Violation::Stall);
}

#[test]
fn generation_without_a_quorum_allows_two_senders() {
    assert_mutation(GENERATIONS, Mutation::AdvanceWithoutQuorum, Violation::TwoSenders);
}

#[test]
fn closing_only_the_old_members_allows_two_senders() {
    let model = Replication { initial_member_count: 2, ..GENERATION_CHANGES };
    assert_mutation(model, Mutation::CloseOldMembersOnly, Violation::TwoSenders);
}

#[test]
fn lease_return_on_a_new_generation_allows_two_senders() {
    assert_mutation(GENERATIONS, Mutation::ReturnLeasesOnAdvance, Violation::TwoSenders);
}

#[test]
fn rewrite_with_the_next_epoch_reissues_it() {
    assert_mutation(GENERATIONS, Mutation::RewriteWithNextEpoch, Violation::ReissuedEpoch);
}

#[test]
fn rewrite_under_a_further_identity_reissues_an_epoch() {
    assert_mutation(TWO_DATA_LOSSES, Mutation::RewriteUnderAnyIdentity, Violation::ReissuedEpoch);
}

#[test]
fn rewrite_without_the_claimed_end_names_a_wrong_step() {
    let model = Replication { has_ends: true, max_epoch_count: 2, ..GENERATIONS };
    assert_mutation(model, Mutation::RewriteWithoutEnd, Violation::WrongFinalStep);
}

#[test]
fn change_during_the_lease_wait_allows_two_senders() {
    assert_mutation(DEFERRED_WAIT, Mutation::ChangeDuringLeaseWait, Violation::TwoSenders);
}

#[test]
fn return_during_the_lease_wait_allows_two_senders() {
    assert_mutation(DEFERRED_WAIT, Mutation::ReturnLeasesDuringWait, Violation::TwoSenders);
}
