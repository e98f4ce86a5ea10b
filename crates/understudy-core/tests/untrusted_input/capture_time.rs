//! The time that a start spends on the declared paths and the system index.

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
        let primary = cluster.find_replica(Role::Primary).unwrap();
        primary.handle_event(now, ReplicaEvent::FileResolved(Ok(result)));
        cluster.run_round();
        assert_eq!(LATEST_WALL_TIME.take(), WallTime(1 << 60) + DELAY);
    }
}
