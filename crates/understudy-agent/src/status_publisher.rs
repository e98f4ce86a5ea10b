//! Writes the advisory status of one match to the arbiter, off the path of a failover.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use understudy_arbiter::{Arbiter, ArbiterError};
use understudy_protocol::ids::{Epoch, Revision};
use understudy_protocol::records::{MatchStatus, ReconfigurationReport};

use crate::host::Host;

/// The bound on the history of a match. The oldest report is dropped.
const MAX_HISTORY_LENGTH: usize = 16;

/// The delay of each write. It merges bursts of changes, and lets the claims of a failover go first.
const WRITE_DELAY: Duration = Duration::from_millis(200);

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Publishes the latest status that it was given. After it is dropped, one more attempt is made.
pub(crate) struct StatusPublisher {
    latest: watch::Sender<MatchStatus>,
}

impl StatusPublisher {
    pub fn start_publisher(host: &Arc<Host>, name: String, status: MatchStatus) -> Self {
        let (latest, mut receiver) = watch::channel(status);
        let arbiter = host.arbiter.clone();
        host.runtime.spawn(async move {
            while receiver.changed().await.is_ok() {
                // The request that starts a match waits for its first spare.
                let is_awaited =
                    |status: &MatchStatus| status.epoch == Epoch(1) && status.spare_host.is_some();
                let _ = tokio::time::timeout(WRITE_DELAY, receiver.wait_for(is_awaited)).await;
                let status = receiver.borrow_and_update().clone();
                if write_status(&arbiter, &name, &status).await.is_err()
                    && receiver.has_changed().is_ok()
                {
                    tokio::time::sleep(RETRY_DELAY).await;
                    receiver.mark_changed();
                }
            }
        });
        Self { latest }
    }

    /// Replaces all but the history with `status`, and merges its history and `report`.
    pub fn update_status(&self, status: MatchStatus, report: Option<ReconfigurationReport>) {
        self.latest.send_modify(|latest| {
            let previous = std::mem::replace(latest, status);
            merge_history(&mut latest.history, previous.history.into_iter().chain(report));
        });
    }

    pub fn get_status(&self) -> MatchStatus {
        self.latest.borrow().clone()
    }
}

fn merge_history(
    history: &mut Vec<ReconfigurationReport>,
    reports: impl IntoIterator<Item = ReconfigurationReport>,
) {
    history.extend(reports);
    history.sort_by_key(|report| report.epoch);
    history.dedup_by_key(|report| report.epoch);
    history.drain(..history.len().saturating_sub(MAX_HISTORY_LENGTH));
}

/// Stores `status` with the history of earlier primaries, unless a later primary has written.
pub(crate) async fn write_status(
    arbiter: &Arbiter,
    name: &str,
    status: &MatchStatus,
) -> Result<(), ArbiterError> {
    let mut stored = arbiter.get_record::<MatchStatus>(name).await?;
    loop {
        let mut merged = status.clone();
        if let Some(previous) =
            stored.as_ref().map(|stored| &stored.value).filter(|previous| previous.id == status.id)
        {
            merge_history(&mut merged.history, previous.history.iter().cloned());
            if previous.epoch > status.epoch {
                merged = MatchStatus { history: merged.history, ..previous.clone() };
            }
            if *previous == merged {
                return Ok(());
            }
        }
        let expected = stored.map_or(Revision(0), |stored| stored.revision);
        stored = arbiter.compare_and_swap(name, expected, &merged).await?;
    }
}
