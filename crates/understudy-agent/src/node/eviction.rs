//! Ends second spares before this host runs short of memory or CPU.

use understudy_core::replica::Replica;

use super::Node;
use crate::eviction::retire_spare;
use crate::load::Reservation;

impl Node {
    pub(super) async fn evict_second_spares(self) {
        let host = &self.host;
        loop {
            host.load.load_increase.notified().await;
            // A spare that has just become a candidate stays.
            let mut visited_ids = Vec::new();
            while let Some(match_id) = host.load.find_excess_second_spare(&visited_ids) {
                visited_ids.push(match_id);
                retire_spare(host, match_id, Replica::is_second_spare).await;
                host.spares.evict_process(match_id, Reservation::is_second_spare);
                tracing::debug!(%match_id, "second spare evicted");
            }
        }
    }
}
