//! Searches that take minutes. `docs/simulator.md` has the command.

use super::Replication;
use super::tests::BASE;
use crate::search::assert_no_violation;

/// The arguments are the numbers of replicas and initial members, and the limits on epochs, entries and changes.
fn create_model(
    replicas: usize,
    members: usize,
    epochs: u8,
    entries: u8,
    changes: u8,
) -> Replication {
    Replication {
        replica_count: replicas,
        initial_member_count: members,
        max_epoch_count: epochs,
        max_entry_count: entries,
        max_change_count: changes,
        ..BASE
    }
}

/// The expected counts are those of an independent implementation of this model in C++.
#[test]
#[ignore = "takes minutes"]
fn rules_1_to_12_hold() {
    for (model, expected_count) in [
        (create_model(5, 4, 2, 2, 2), 5_380_630),
        (create_model(5, 3, 3, 1, 1), 5_741_733),
        (create_model(5, 2, 3, 1, 1), 2_992_763),
        (create_model(4, 4, 3, 2, 2), 9_605_932),
        (create_model(4, 4, 4, 1, 1), 7_790_300),
        (create_model(5, 4, 3, 1, 2), 52_740_051),
    ] {
        assert_eq!(assert_no_violation(model), expected_count);
    }
}

#[test]
#[ignore = "takes minutes"]
fn lease_returns_and_ends_keep_all_properties() {
    for model in
        [create_model(4, 4, 3, 2, 1), create_model(4, 3, 3, 1, 1), create_model(4, 4, 4, 1, 0)]
    {
        assert_no_violation(Replication { has_lease_returns: true, has_ends: true, ..model });
    }
    for model in [
        create_model(4, 4, 3, 1, 2),
        create_model(4, 4, 4, 0, 1),
        Replication { max_data_loss_count: 1, ..create_model(4, 4, 3, 0, 1) },
    ] {
        assert_no_violation(Replication {
            defers_lease_wait: true,
            has_lease_returns: true,
            ..model
        });
    }
}

#[test]
#[ignore = "takes minutes"]
fn generations_keep_all_properties() {
    for model in [
        Replication { max_data_loss_count: 1, ..create_model(4, 4, 3, 1, 1) },
        Replication { max_data_loss_count: 1, ..create_model(4, 2, 3, 1, 1) },
        Replication { max_data_loss_count: 1, ..create_model(4, 4, 2, 1, 2) },
        Replication { max_data_loss_count: 1, ..create_model(4, 4, 4, 1, 0) },
        Replication { max_data_loss_count: 2, ..create_model(4, 4, 4, 0, 0) },
        Replication { max_data_loss_count: 2, ..create_model(3, 3, 4, 1, 1) },
        Replication {
            max_data_loss_count: 1,
            has_lease_returns: true,
            has_ends: true,
            ..create_model(4, 4, 3, 1, 1)
        },
    ] {
        assert_no_violation(model);
    }
}

#[test]
#[ignore = "takes minutes"]
fn survivors_make_progress() {
    for model in [
        create_model(4, 4, 3, 1, 1),
        create_model(5, 4, 2, 1, 1),
        Replication { has_lease_returns: true, has_ends: true, ..create_model(3, 2, 3, 1, 1) },
        Replication { max_data_loss_count: 1, ..create_model(4, 4, 3, 0, 1) },
        Replication { max_data_loss_count: 1, ..create_model(4, 4, 4, 0, 0) },
        Replication { max_data_loss_count: 2, ..create_model(3, 3, 4, 0, 1) },
        Replication {
            max_data_loss_count: 1,
            has_lease_returns: true,
            has_ends: true,
            ..create_model(3, 3, 3, 1, 1)
        },
    ] {
        assert_no_violation(Replication { checks_progress: true, ..model });
    }
}
