//! Searches that take minutes. `docs/simulator.md` has the command.

use super::Execution;
use super::mutation::Mutation;
use super::tests::BASE;
use crate::search::{Violation, assert_no_violation, assert_violation};

/// The arguments are the numbers of replicas and initial members, and the limits on epochs, digest entries
/// and changes.
fn create_model(
    replicas: usize,
    members: usize,
    epochs: u8,
    entries: u8,
    changes: u8,
) -> Execution {
    Execution {
        replica_count: replicas,
        initial_member_count: members,
        max_epoch_count: epochs,
        max_entry_count: entries,
        max_change_count: changes,
        ..BASE
    }
}

#[test]
#[ignore = "takes minutes"]
fn drift_with_takeovers_and_changes_keeps_all_properties() {
    for model in [
        create_model(4, 4, 2, 2, 1),
        create_model(4, 3, 2, 2, 1),
        create_model(4, 2, 2, 1, 2),
        create_model(3, 3, 3, 2, 1),
        create_model(4, 4, 3, 1, 0),
        Execution { max_drift_count: 2, ..create_model(4, 4, 2, 2, 0) },
        Execution { max_drift_count: 2, ..create_model(4, 4, 2, 1, 1) },
    ] {
        assert_no_violation(model);
    }
}

#[test]
#[ignore = "takes minutes"]
fn retractions_by_the_author_keep_all_properties() {
    for model in [
        create_model(4, 4, 2, 1, 1),
        create_model(3, 3, 2, 2, 1),
        create_model(3, 3, 3, 1, 1),
        create_model(4, 4, 2, 2, 0),
    ] {
        assert_no_violation(Execution { has_retractions: true, ..model });
    }
}

#[test]
#[ignore = "takes minutes"]
fn survivors_release_the_step() {
    for model in [
        create_model(4, 4, 2, 1, 1),
        create_model(4, 3, 2, 1, 1),
        create_model(3, 3, 3, 1, 1),
        create_model(3, 2, 2, 2, 2),
    ] {
        assert_no_violation(Execution { checks_progress: true, ..model });
    }
}

#[test]
#[ignore = "takes minutes"]
fn report_of_only_the_latest_epoch_breaks_p6() {
    let mutation = Some(Mutation::ReportLatestEpochOnly);
    let model = Execution { mutation, has_undecided_votes: false, ..create_model(4, 4, 3, 2, 0) };
    assert_violation(model, Violation::Unrecoverable);
}

#[test]
#[ignore = "takes minutes"]
fn overwriting_a_verifier_before_the_void_commits_breaks_p6() {
    let mutation = Some(Mutation::OverwriteBeforeVoidCommits);
    assert_violation(
        Execution { mutation, ..create_model(4, 4, 3, 1, 0) },
        Violation::Unrecoverable,
    );
}

#[test]
#[ignore = "takes minutes"]
fn two_digest_entries_in_three_epochs_keep_all_properties() {
    assert_no_violation(Execution { has_undecided_votes: false, ..create_model(4, 4, 3, 2, 0) });
}
