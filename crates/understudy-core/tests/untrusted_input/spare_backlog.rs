//! A start does not wait without bound for a host whose copies are backlogged.

use std::time::Duration;

use understudy_protocol::spare::SpareMode;

use crate::cluster::Cluster;
use crate::mutator::{Mutator, Target};
use crate::run_echo_step;

#[test]
fn spare_is_backlogged_only_if_its_copy_has_not_begun_after_ten_seconds() {
    for is_queue_blocked in [false, true] {
        let mut cluster = Cluster::start_match(
            run_echo_step,
            SpareMode::Replay,
            Mutator::new(Target::Nothing, 0),
        );
        cluster.is_transfer_queue_blocked = is_queue_blocked;
        cluster.run_for(Duration::from_secs(9));
        assert!(!cluster.has_backlogged_spare());
        cluster.run_for(Duration::from_secs(2));
        assert_eq!(cluster.has_backlogged_spare(), is_queue_blocked);
    }
}
