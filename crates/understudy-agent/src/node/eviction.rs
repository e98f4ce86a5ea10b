//! Makes the fourth members of matches leave before this host runs short of memory, CPU or disk space.

use std::sync::atomic::Ordering;
use std::time::Duration;

use understudy_core::placement::{Rank, SecondSpareLimit};

use super::Node;
use crate::eviction::evict_replica;
use crate::load::Reservation;

const DISK_SAMPLE_INTERVAL: Duration = Duration::from_millis(500);

impl Node {
    pub(super) async fn monitor_disk_space(self) {
        loop {
            let has_space = self.host.has_disk_space(SecondSpareLimit::EVICTION, 0).await;
            self.host.load.lacks_disk_space.store(!has_space, Ordering::Relaxed);
            if !has_space {
                self.host.load.load_increase.notify_one();
            }
            tokio::time::sleep(DISK_SAMPLE_INTERVAL).await;
        }
    }

    pub(super) async fn evict_second_spares(self) {
        let host = &self.host;
        loop {
            host.load.load_increase.notified().await;
            // A member that has just moved up in the record stays.
            let mut visited_ids = Vec::new();
            while let Some(match_id) = host.load.find_excess_second_spare(&visited_ids) {
                visited_ids.push(match_id);
                evict_replica(host, match_id, |it| it.get_rank() == Rank::SecondSpare).await;
                host.spares.evict_process(match_id, Reservation::is_second_spare);
                tracing::debug!(%match_id, "second spare evicted");
            }
        }
    }
}
