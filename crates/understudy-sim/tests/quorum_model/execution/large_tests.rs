//! Searches that take minutes. `docs/simulator.md` has the command.

use super::Execution;
use super::tests::BASE;
use crate::search::assert_no_violation;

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
