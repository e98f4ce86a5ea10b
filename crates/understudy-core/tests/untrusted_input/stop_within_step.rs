//! The files and the output of a match that is stopped while all its processes are within a step.

use std::time::Duration;

use understudy_protocol::spare::SpareMode;

use crate::cluster::Cluster;
use crate::mutator::{Mutator, Target};
use crate::run_echo_step;

#[test]
fn files_are_exported_only_with_the_output_of_the_step_that_was_running() {
    let mutator = Mutator::new(Target::Nothing, 0);
    let mut cluster = Cluster::start_match(run_echo_step, SpareMode::Replay, mutator);
    cluster.run_for(Duration::from_secs(1));
    cluster.are_processes_stopped = true;
    cluster.run_for(Duration::from_secs(1));
    let primary = cluster.find_member(0).unwrap();
    let running_step = primary.get_submitted_step();
    assert!(running_step > primary.get_executed_step() && primary.request_abort(Duration::ZERO));
    cluster.run_for(Duration::from_secs(11));
    assert!(cluster.record.as_ref().unwrap().end.is_some());

    cluster.are_processes_stopped = false;
    cluster.run_for(Duration::from_millis(100));
    // A process exports its files only between steps, and each step prints one line.
    let expected_length = running_step.0 * b"tick\n".len() as u64;
    assert_eq!((cluster.export_count, cluster.console_length), (1, expected_length));
}
