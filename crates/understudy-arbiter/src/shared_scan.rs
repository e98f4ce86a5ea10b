//! Scans that many clients need at once, and that any one of them can make for all.
//!
//! After the restart of a rack, each of its agents needs a scan of all matches that begins after its
//! registration. Separate scans overload etcd until none completes; see journal/where-the-time-goes.md.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use understudy_protocol::ids::Revision;
use understudy_protocol::records::StoredRecord;

use crate::client::Arbiter;
use crate::error::ArbiterError;

/// The number of reads of a waiting client within its timeout.
const POLL_COUNT: u32 = 20;

/// The scans of one kind, which are numbered from 1 in the order of their starts.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct ScanProgress {
    started_number: u64,
    /// The highest number of a scan that has succeeded.
    completed_number: u64,
    /// The random value by which the client of `started_number` recognises its write.
    token: u64,
}

impl StoredRecord for ScanProgress {
    const KEY_PREFIX: &'static str = "scans/";
}

impl Arbiter {
    /// Returns once a scan of the kind `name` that began after this call has succeeded, at any client.
    ///
    /// It runs `scan` unless another client is running one. A scan that has not succeeded within
    /// `timeout` is presumed to have failed, and one of the waiting clients starts the next.
    pub async fn run_shared_scan<E: From<ArbiterError>>(
        &self,
        name: &str,
        timeout: Duration,
        scan: impl Future<Output = Result<(), E>>,
    ) -> Result<(), E> {
        let (mut progress, mut revision) = self.read_progress(name).await?;
        let (earlier_number, token) = (progress.started_number, fastrand::u64(1..));
        let (mut awaited_number, mut deadline) = (earlier_number, Instant::now() + timeout);
        while progress.token != token {
            if progress.completed_number > earlier_number {
                return Ok(());
            }
            if progress.started_number != awaited_number {
                (awaited_number, deadline) = (progress.started_number, Instant::now() + timeout);
            }
            if progress.completed_number < awaited_number && Instant::now() < deadline {
                sleep(timeout / POLL_COUNT).await;
                (progress, revision) = self.read_progress(name).await?;
            } else {
                let next = ScanProgress { started_number: awaited_number + 1, token, ..progress };
                (progress, revision) = self.swap_progress(name, revision, next).await?;
            }
        }
        let own_number = progress.started_number;
        scan.await?;
        // Only a data loss of the arbiter lowers `started_number`.
        while progress.completed_number < own_number && own_number <= progress.started_number {
            let next = ScanProgress { completed_number: own_number, ..progress };
            (progress, revision) = self.swap_progress(name, revision, next).await?;
        }
        Ok(())
    }

    async fn read_progress(&self, name: &str) -> Result<(ScanProgress, Revision), ArbiterError> {
        Ok(self.get_record(name).await?.map(|it| (it.value, it.revision)).unwrap_or_default())
    }

    async fn swap_progress(
        &self,
        name: &str,
        expected: Revision,
        progress: ScanProgress,
    ) -> Result<(ScanProgress, Revision), ArbiterError> {
        let stored = self.compare_and_swap(name, expected, &progress).await?;
        Ok(stored.map(|it| (it.value, it.revision)).unwrap_or_default())
    }
}
