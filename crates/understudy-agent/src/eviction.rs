//! Ends spares to free their memory, above all for the repair of another match.

use understudy_core::placement::{SecondSpareLimit, choose_evicted_spares};
use understudy_core::replica::Replica;
use understudy_core::transfer::Refusal;
use understudy_protocol::ids::MatchId;

use crate::disk::FILE_TIMEOUT;
use crate::host::Host;
use crate::load::{Reservation, Usage};
use crate::shard::{SlotView, collect_from_replicas};

/// The bound on the evictions for one transfer. Each but the last has lost its memory to another process.
const MAX_EVICTION_ROUND_COUNT: usize = 4;

/// Retires the replica of the match that satisfies `is_evictable`, and waits until its process is in the pool.
pub(crate) async fn retire_spare(
    host: &Host,
    match_id: MatchId,
    is_evictable: fn(&Replica) -> bool,
) {
    let removal = host.get_mailbox(match_id).visit_replicas(Some(match_id), move |mut slots| {
        let mut slot = (&mut slots).find(|slot| is_evictable(slot.replica))?;
        slot.replica.yield_process();
        Some(slot.watch_removal())
    });
    if let Some(removal) = removal.await {
        let _ = removal.await;
    }
}

/// Returns whether `replica` is a first spare that no claim may name. The first backup of a match is a member.
fn is_evictable_first_spare(replica: &Replica) -> bool {
    replica.can_yield_process() && !replica.is_second_spare() && replica.get_epoch().0 > 0
}

/// Fails unless the disk has ample room for `added_bytes` of a second spare.
pub(crate) async fn require_second_spare_space(
    host: &Host,
    added_bytes: u64,
) -> Result<(), Refusal> {
    let measurement = host.has_disk_space(SecondSpareLimit::ADMISSION, added_bytes);
    let has_space = tokio::time::timeout(FILE_TIMEOUT, measurement).await.unwrap_or(false);
    has_space.then_some(()).ok_or(Refusal::NoRoom)
}

/// Reserves `memory_bytes` for a repair. If the host lacks them, it ends first spares of other matches.
pub(crate) async fn reserve_for_repair(host: &Host, memory_bytes: u64) -> Option<Reservation> {
    for _ in 0..MAX_EVICTION_ROUND_COUNT {
        if let Some(reservation) = host.load.reserve_process(Usage::Spare, memory_bytes) {
            return Some(reservation);
        }
        let describe_spare = |SlotView { replica, .. }: &SlotView<'_>| {
            let descriptor = replica.get_descriptor();
            is_evictable_first_spare(replica)
                .then_some((descriptor.id, descriptor.memory_request_bytes))
        };
        let replaying_spares = collect_from_replicas(&host.mailboxes, describe_spare).await;
        let mut spares = host.spares.list_evictable_first_spares();
        spares.extend(replaying_spares.into_iter().flatten());
        let match_ids = choose_evicted_spares(spares, host.load.get_missing_bytes(memory_bytes));
        if match_ids.is_empty() {
            break;
        }
        let evictions = match_ids.into_iter().map(async |match_id| {
            retire_spare(host, match_id, is_evictable_first_spare).await;
            host.spares.evict_process(match_id, |reservation| !reservation.is_second_spare());
            tracing::info!(%match_id, "spare evicted for the repair of another match");
        });
        futures_util::future::join_all(evictions).await;
    }
    host.load.reserve_process(Usage::Spare, memory_bytes)
}
