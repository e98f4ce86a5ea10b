//! Writes the advisory status of one match and its events to the arbiter, off the path of a failover.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use understudy_arbiter::{Arbiter, ArbiterError, Versioned};
use understudy_matchmaking::{MatchStore, Observation, StoreError};
use understudy_protocol::ids::{Epoch, Revision};
use understudy_protocol::records::{MatchRecord, MatchStatus, ReconfigurationReport};

use crate::host::Host;
use crate::match_history::{archive_history, merge_history, split_history};

/// The delay of the first write of a new match, which the request that starts it usually precedes.
const FIRST_WRITE_DELAY: Duration = Duration::from_secs(1);

/// The least delay of a write, which merges a burst of changes.
const MIN_WRITE_DELAY: Duration = Duration::from_millis(200);
/// The delay outlasts the claims of a lost rack, whose number follows the size of the fleet.
const WRITE_DELAY_PER_HOST: Duration = Duration::from_micros(2_500);
const MAX_WRITE_DELAY: Duration = Duration::from_secs(2);

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Publishes the latest status that it was given. After it is dropped, one more attempt is made.
pub(crate) struct StatusPublisher {
    latest: watch::Sender<MatchStatus>,
}

impl StatusPublisher {
    pub fn start_publisher(host: &Arc<Host>, name: String, status: MatchStatus) -> Self {
        let (latest, mut receiver) = watch::channel(status);
        let arbiter = host.arbiter.create_advisory_client();
        let (membership, store) = (host.membership.clone(), host.store.clone());
        host.runtime.spawn(async move {
            let mut is_new_match = receiver.borrow().epoch <= Epoch(1);
            let mut announced = None;
            while receiver.changed().await.is_ok() {
                if std::mem::take(&mut is_new_match) {
                    let reconfiguration = receiver.wait_for(|status| status.epoch > Epoch(1));
                    let _ = tokio::time::timeout(FIRST_WRITE_DELAY, reconfiguration).await;
                }
                let delay = (WRITE_DELAY_PER_HOST * membership.count_hosts() as u32)
                    .clamp(MIN_WRITE_DELAY, MAX_WRITE_DELAY);
                // The wait ends early only if the publisher is dropped.
                let _ = tokio::time::timeout(delay, receiver.wait_for(|_| false)).await;
                let status = receiver.borrow_and_update().clone();
                let current = Some((status.epoch, status.has_listened));
                if announced != current && announce_status(&store, &name, &status).await.is_ok() {
                    announced = current;
                }
                if (write_status(&arbiter, &name, &status).await.is_err() || announced != current)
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

/// Appends the events of the match of `status` that are not in the log yet.
pub(crate) async fn announce_status(
    store: &MatchStore,
    name: &str,
    status: &MatchStatus,
) -> Result<(), StoreError> {
    let listening_id = status.has_listened.then_some(status.id);
    store.announce_match(name, Observation { listening_id, lost_revision: None }).await.map(drop)
}

/// Stores the status of a match that has just started, in one request if the name has none.
pub(crate) async fn write_first_status(
    arbiter: &Arbiter,
    name: &str,
    status: &MatchStatus,
) -> Result<(), ArbiterError> {
    replace_status(arbiter, name, status, None).await
}

async fn write_status(
    arbiter: &Arbiter,
    name: &str,
    status: &MatchStatus,
) -> Result<(), ArbiterError> {
    let stored = arbiter.get_record(name).await?;
    if stored.is_none() && !is_current_match(arbiter, name, status).await? {
        return Ok(());
    }
    replace_status(arbiter, name, status, stored).await
}

/// Returns whether the match of `status` still has `name`.
async fn is_current_match(
    arbiter: &Arbiter,
    name: &str,
    status: &MatchStatus,
) -> Result<bool, ArbiterError> {
    let record = arbiter.get_record::<MatchRecord>(name).await?;
    Ok(record.is_some_and(|record| record.value.descriptor.id == status.id))
}

/// Stores `status` with the history of earlier primaries, unless a later primary has written.
/// `stored` is what the arbiter is presumed to hold.
async fn replace_status(
    arbiter: &Arbiter,
    name: &str,
    status: &MatchStatus,
    mut stored: Option<Versioned<MatchStatus>>,
) -> Result<(), ArbiterError> {
    loop {
        let mut merged = status.clone();
        let previous =
            stored.as_ref().map(|it| &it.value).filter(|previous| previous.id == status.id);
        if let Some(previous) = previous {
            merge_history(&mut merged.history, previous.history.iter().cloned());
            merged.overload = merged.overload.or_else(|| previous.overload.clone());
            merged.has_listened |= previous.has_listened;
            if previous.epoch > status.epoch {
                merged = MatchStatus { history: merged.history, ..previous.clone() };
            }
        }
        // A host that was paused may hold the status of a match that has been removed.
        if previous.is_none()
            && stored.is_some()
            && !is_current_match(arbiter, name, status).await?
        {
            return Ok(());
        }
        let older_reports = split_history(&mut merged.history);
        archive_history(arbiter, name, status.id, &older_reports).await?;
        if previous == Some(&merged) {
            return Ok(());
        }
        let expected = stored.map_or(Revision(0), |stored| stored.revision);
        stored = arbiter.compare_and_swap(name, expected, &merged).await?;
        if stored.as_ref().is_some_and(|stored| stored.value == merged) {
            return Ok(());
        }
    }
}
