//! Bounds the keys of this crate: it trims the event log, and deletes what an interrupted removal has left.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use understudy_arbiter::ListOptions;
use understudy_protocol::records::StoredRecord;

use crate::announcement::Announcement;
use crate::error::StoreError;
use crate::event_log::EventRetention;
use crate::keeper::{Fleet, find_rank};
use crate::lifecycle::Lifecycle;
use crate::store::MatchStore;

const TRIM_INTERVAL: Duration = Duration::from_secs(2);
/// Each of three agents examines this many names of each kind in a `SWEEP_INTERVAL`, which covers the
/// largest fleet in under three hours.
const SWEEP_PAGE_LENGTH: usize = 128;
const SWEEP_INTERVAL: Duration = Duration::from_secs(10);

/// Sweeps while that is the duty of this agent. It never returns.
pub async fn run_sweeper(store: MatchStore, fleet: Arc<impl Fleet>) {
    let (mut swept_at, mut lifecycle_name, mut announcement_name) = (Instant::now(), None, None);
    loop {
        tokio::time::sleep(TRIM_INTERVAL.mul_f64(0.5 + fastrand::f64())).await;
        if find_rank("", fleet.get_own_agent(), &fleet.list_running_agents()).is_none() {
            continue;
        }
        let sweep = async {
            store.trim_event_log(EventRetention::default()).await?;
            if swept_at.elapsed() >= SWEEP_INTERVAL {
                swept_at = Instant::now();
                store.sweep_page::<Lifecycle>(&mut lifecycle_name).await?;
                store.sweep_page::<Announcement>(&mut announcement_name).await?;
            }
            Ok::<_, StoreError>(())
        };
        if let Err(error) = sweep.await {
            tracing::debug!(%error, "cannot delete expired keys");
        }
    }
}

impl MatchStore {
    /// Examines the next names after `last_name`, and advances that. It begins again after the last key.
    async fn sweep_page<T: StoredRecord + Send + 'static>(
        &self,
        last_name: &mut Option<String>,
    ) -> Result<(), StoreError> {
        let (start_after, limit) = (last_name.clone(), Some(SWEEP_PAGE_LENGTH));
        let options = ListOptions { start_after, limit, ..ListOptions::default() };
        let page = self.advisory_arbiter.list_records::<T>(options).await?;
        *last_name = page.last_name.filter(|_| page.has_more);
        let names = Vec::from_iter(page.records.into_iter().map(|(name, _)| name));
        let deletes = Vec::from_iter(names.iter().map(|name| self.delete_obsolete_keys(name)));
        join_all(deletes).await.into_iter().collect()
    }
}
