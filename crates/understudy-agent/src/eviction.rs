//! Makes members leave this host to free their memory, above all for the repair of another match.

use std::time::Duration;

use understudy_core::placement::{Rank, SecondSpareLimit, choose_evicted_copies};
use understudy_core::replica::Replica;
use understudy_core::transfer::Refusal;
use understudy_protocol::ids::MatchId;
use understudy_protocol::replication::Departure;

use crate::disk::FILE_TIMEOUT;
use crate::host::Host;
use crate::load::{Reservation, Usage};
use crate::mailbox::{SlotView, collect_from_replicas};

/// The bound on the evictions for one transfer. Each but the last has lost its memory to another process.
const MAX_EVICTION_ROUND_COUNT: usize = 4;

/// The time after which an eviction is withdrawn. It needs the arbiter, and two other members that work.
const EVICTION_TIMEOUT: Duration = Duration::from_millis(700);

/// Makes the replica of the match leave if it satisfies `is_evictable`, and waits until its process is in
/// the pool or the request is withdrawn.
pub(crate) async fn evict_replica(
    host: &Host,
    match_id: MatchId,
    is_evictable: fn(&Replica) -> bool,
) {
    let mailbox = host.get_mailbox(match_id);
    let removal = mailbox.visit_replicas(Some(match_id), move |mut slots| {
        let mut slot = (&mut slots).find(|slot| is_evictable(slot.replica))?;
        Some(slot.request_departure(Departure::Eviction))
    });
    if let Some(removal) = removal.await {
        // The next advance of the replica withdraws the request.
        let _ = tokio::time::timeout(EVICTION_TIMEOUT, removal).await;
    }
}

/// Fails unless the disk has ample room for `added_bytes` of a second spare.
pub(crate) async fn require_second_spare_space(
    host: &Host,
    added_bytes: u64,
) -> Result<(), Refusal> {
    let measurement = host.has_disk_space(SecondSpareLimit::ADMISSION, added_bytes);
    let has_space = tokio::time::timeout(FILE_TIMEOUT, measurement).await.unwrap_or(false);
    has_space.then_some(()).ok_or(Refusal::NoCapacity)
}

/// Reserves `memory_bytes` for a repair. If the host lacks them, it evicts copies that other matches can spare.
pub(crate) async fn reserve_for_repair(host: &Host, memory_bytes: u64) -> Option<Reservation> {
    for _ in 0..MAX_EVICTION_ROUND_COUNT {
        if let Some(reservation) = host.load.reserve_process(Usage::Spare, memory_bytes) {
            return Some(reservation);
        }
        let describe_copy = |slot: &SlotView<'_>| {
            let (replica, descriptor) = (&slot.replica, slot.replica.get_descriptor());
            (replica.can_yield_to_repair() && slot.get_process_id().is_some())
                .then(|| (descriptor.id, replica.get_rank(), descriptor.memory_request_bytes))
        };
        let replicas = collect_from_replicas(&host.mailboxes, describe_copy).await;
        let pages = host.spares.list_evictable_first_spares().into_iter();
        let copies = (pages.map(|(match_id, bytes)| (match_id, Rank::Spare, bytes)))
            .chain(replicas.into_iter().flatten())
            .collect();
        let match_ids = choose_evicted_copies(copies, host.load.get_missing_bytes(memory_bytes));
        if match_ids.is_empty() {
            break;
        }
        let evictions = match_ids.into_iter().map(async |match_id| {
            evict_replica(host, match_id, Replica::can_yield_to_repair).await;
            host.spares.evict_process(match_id, |reservation| !reservation.is_second_spare());
            tracing::info!(%match_id, "copy evicted for the repair of another match");
        });
        futures_util::future::join_all(evictions).await;
    }
    host.load.reserve_process(Usage::Spare, memory_bytes)
}
