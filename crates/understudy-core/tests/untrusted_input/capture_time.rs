//! The time that a start spends on the declared paths and the system index, and that a slow step omits.

use std::cell::Cell;

use understudy_core::replica::ReplicaEvent;
use understudy_protocol::files::{FileRequest, FileResult};
use understudy_protocol::time::WallTime;

use super::*;

thread_local!(static LATEST_WALL_TIME: Cell<WallTime> = const { Cell::new(WallTime(0)) });

fn request_file(record: &Record<'_>) -> Vec<u8> {
    LATEST_WALL_TIME.set(record.header.wall_time);
    let file_request = Some(FileRequest::Metadata(b"/server".into()));
    let (step, next_timer) = (record.header.step, Some(record.header.time));
    encode_value(&StepStatus { step, next_timer, file_request, ..StepStatus::default() })
}

#[test]
fn the_wall_clock_skips_the_capture_and_no_later_file_request() {
    const DELAY: Duration = Duration::from_secs(3);
    let mut cluster =
        Cluster::start_match(request_file, SpareMode::Replay, Mutator::new(Target::Nothing, 0));
    cluster.defers_file_results = true;
    for result in [FileResult::ResolvedPaths(Box::default()), FileResult::Error(2)] {
        cluster.run_for(DELAY);
        cluster.wall_offset += DELAY;
        let now = cluster.get_time();
        let primary = cluster.find_member(0).unwrap();
        primary.handle_event(now, ReplicaEvent::FileResolved(Ok(result)));
        cluster.run_round();
        assert_eq!(LATEST_WALL_TIME.take(), WallTime(1 << 60) + DELAY);
    }
}

thread_local!(static STEP_CPU_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) });

fn run_measured_step(record: &Record<'_>) -> Vec<u8> {
    LATEST_WALL_TIME.set(LATEST_WALL_TIME.get().max(record.header.wall_time));
    let mut status = create_status(record);
    status.measurement.cpu_nanoseconds = STEP_CPU_TIME.get().as_nanos() as u64;
    let mut bytes = encode_value(&status);
    encode_into(&Output::Listening(PORT), &mut bytes);
    bytes
}

#[test]
fn a_new_primary_continues_to_make_up_the_wall_time_of_slow_steps() {
    const SLOW_STEP_DURATION: Duration = Duration::from_millis(200);
    let mut cluster = Cluster::start_match(
        run_measured_step,
        SpareMode::Replay,
        Mutator::new(Target::Nothing, 0),
    );
    cluster.run_for(Duration::from_millis(300));
    // The wall clock of the match stays behind that of the hosts.
    cluster.wall_offset = Duration::from_secs(100);
    STEP_CPU_TIME.set(SLOW_STEP_DURATION);
    for _ in 0..15 {
        cluster.run_for(4 * TICK_DURATION);
        cluster.skip_time(SLOW_STEP_DURATION);
    }
    STEP_CPU_TIME.set(Duration::ZERO);
    let old_primary = cluster.find_member(0).unwrap().get_id();
    cluster.request_migration(0);
    cluster.run_for(Duration::from_millis(300));
    assert_ne!(cluster.find_member(0).unwrap().get_id(), old_primary);
    let start = LATEST_WALL_TIME.get();
    cluster.run_for(Duration::from_millis(500));
    let advance = LATEST_WALL_TIME.get() - start;
    assert!(advance > Duration::from_millis(900), "{advance:?}");
}
