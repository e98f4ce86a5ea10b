//! The record of an end changes before the member that has claimed it reads it.

use std::time::Duration;

use understudy_protocol::spare::SpareMode;

use crate::cluster::Cluster;
use crate::mutator::{Mutator, Target};
use crate::run_echo_step;

#[test]
fn aborted_primary_stores_the_recorded_output_after_a_drain_has_added_a_host() {
    for milliseconds in (300..320).step_by(2) {
        let mutator = Mutator::new(Target::Nothing, 0);
        let mut cluster = Cluster::start_match(run_echo_step, SpareMode::Replay, mutator);
        cluster.copy_host = Some("host-3".into());
        cluster.run_for(Duration::from_millis(milliseconds));
        assert!(cluster.find_member(0).unwrap().request_abort(Duration::ZERO));
        cluster.run_for(Duration::from_millis(100));
        let [recorded_length, _] = cluster.record.unwrap().end.unwrap().artifact_lengths.unwrap();
        assert_eq!(cluster.console_length, recorded_length, "after {milliseconds} ms");
    }
}
