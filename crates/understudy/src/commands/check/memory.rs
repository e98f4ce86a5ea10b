//! Digests of the whole memory of a run. The digest of a step covers only the next 4 MiB.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use understudy_protocol::ids::Step;
use understudy_supervisor::runner::LocalRunner;
use understudy_supervisor::{MatchProcess, SnapshotError};

/// The run takes at least this many times as long as its optional samples.
const RUN_TIME_FACTOR: u32 = 5;

pub(super) struct MemorySamples {
    digests: BTreeMap<Step, u64>,
    started_at: Instant,
    sampling_time: Duration,
}

fn digest_memory(process: &MatchProcess) -> Result<u64, SnapshotError> {
    process.snapshots.take_snapshot(&[])?.digest_pages()
}

impl MemorySamples {
    pub fn new() -> Self {
        Self { digests: BTreeMap::new(), started_at: Instant::now(), sampling_time: Duration::ZERO }
    }

    /// Takes a sample after the latest step of `runner`, unless that step has one.
    pub fn take_sample(&mut self, runner: &LocalRunner) -> Result<(), SnapshotError> {
        let (step, started_at) = (runner.get_transcript().status.step, Instant::now());
        if step > Step(0) && !self.digests.contains_key(&step) {
            self.digests.insert(step, digest_memory(runner.get_process())?);
            self.sampling_time += started_at.elapsed();
        }
        Ok(())
    }

    pub fn is_sample_due(&self) -> bool {
        RUN_TIME_FACTOR * self.sampling_time <= self.started_at.elapsed()
    }

    /// Returns whether `step` has a sample, and `process`, which has just run it, differs from that.
    pub fn has_drift(&self, step: Step, process: &MatchProcess) -> Result<bool, SnapshotError> {
        self.digests
            .get(&step)
            .map_or(Ok(false), |expected| Ok(digest_memory(process)? != *expected))
    }
}
