//! Tests of the behaviour that an open bug prevents. Each must fail with the id of its bug.

use understudy_core::placement::Purpose;

use crate::large_matches::{choose_host, create_placement};

/// The moves of many members can take over 3 s; see `journal/bugs/K17-memory-for-a-repair.md`.
#[test]
#[should_panic(expected = "K17: no host has the memory")]
fn repairs_a_large_match_whose_spare_is_lost_after_small_members_have_filled_the_hosts() {
    let mut placement = create_placement(2, &[[0; 3], [6, 6, 6], [6, 6, 6], [6, 6, 6]]);
    let host = choose_host(&mut placement, Purpose::Backup, 90);
    assert!(host.is_some(), "K17: no host has the memory for the repair");
}
