//! Ends second spares before this host runs short of memory or CPU.

use super::Node;

impl Node {
    pub(super) async fn evict_second_spares(self) {
        let host = &self.host;
        loop {
            host.load.load_increase.notified().await;
            // A spare that has just become a candidate stays.
            let mut visited_ids = Vec::new();
            while let Some(match_id) = host.load.find_excess_second_spare(&visited_ids) {
                visited_ids.push(match_id);
                let removal =
                    host.get_mailbox(match_id).visit_replicas(Some(match_id), |mut slots| {
                        let mut slot = (&mut slots).find(|slot| slot.replica.is_second_spare())?;
                        slot.replica.yield_process();
                        Some(slot.watch_removal())
                    });
                if let Some(removal) = removal.await {
                    let _ = removal.await;
                }
                host.spares.evict_second_spare(match_id);
                tracing::debug!(%match_id, "second spare evicted");
            }
        }
    }
}
