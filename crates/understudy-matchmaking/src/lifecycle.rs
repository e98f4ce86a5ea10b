//! The lifecycle of one match, and the rules for its changes. It does no I/O.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_arbiter::MAX_RECORD_BYTES;
use understudy_operator::api::{Counter, EventKind, Phase, ValueList};
use understudy_protocol::agones::SDK_KEY_PREFIX;
use understudy_protocol::ids::{AgentId, MatchId};
use understudy_protocol::records::StoredRecord;
use understudy_protocol::time::WallTime;

/// The bound on the idempotency keys that a reused match remembers. The oldest is deleted.
const MAX_FORMER_ALLOCATION_COUNT: usize = 16;

/// A match in which allocations have left more bytes of labels and annotations is not reused. One request has at
/// most as many, so the next leaves the program 16 KiB below the limit of the Agones SDK server.
const MAX_ALLOCATED_ATTRIBUTE_BYTES: usize = 24 * 1024;

/// What a matchmaker and the program have said about a match. It is stored under the name of the match.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Lifecycle {
    /// The use of the match.
    pub phase: Phase,
    /// Labels that add to those of the start, or replace them.
    #[serde(skip_serializing_if = "is_default")]
    pub labels: BTreeMap<String, String>,
    /// Values by which no listing selects.
    #[serde(skip_serializing_if = "is_default")]
    pub annotations: BTreeMap<String, String>,
    /// The counters of the program.
    #[serde(skip_serializing_if = "is_default")]
    pub counters: BTreeMap<String, Counter>,
    /// The lists of the program.
    #[serde(skip_serializing_if = "is_default")]
    pub lists: BTreeMap<String, ValueList>,
    /// The number of requests that have allocated the match.
    #[serde(skip_serializing_if = "is_default")]
    pub allocation_count: u64,
    /// When the match was last allocated.
    #[serde(skip_serializing_if = "is_default")]
    pub allocated_at: Option<WallTime>,
    /// The version of the latest report of the program that this includes.
    #[serde(skip_serializing_if = "is_default")]
    pub sdk_version: u64,
    /// Whether the match only counts as allocated because the arbiter may have lost its allocation.
    #[serde(skip_serializing_if = "is_default")]
    pub is_unverified: bool,
    /// Whether the program has begun the shutdown of the match.
    #[serde(skip_serializing_if = "is_default")]
    pub is_exiting: bool,
    /// It is absent until the match has a record.
    pub(crate) match_id: Option<MatchId>,
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) origin: Option<PoolOrigin>,
    /// The name of the [`Slot`] of the match. One transaction writes both, so each exists only with the other.
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) slot: Option<String>,
    /// When the match became ready, while it has a slot.
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) ready_at: Option<WallTime>,
    /// The timeout of a stop that has shut the match down in its pool. Each keeper measures it on its own clock.
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) stop_timeout: Option<Duration>,
    /// Whether the pool has shut the match down unused, and so removes it with its results.
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) is_retired: bool,
    /// The name of the [`AllocationRecord`] of the match, which likewise exists only with this.
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) allocation: Option<String>,
    /// Those of its latest earlier allocations, oldest first. They stay, so that a late retry takes no other match.
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) former_allocations: Vec<String>,
}

pub(crate) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

impl StoredRecord for Lifecycle {
    const KEY_PREFIX: &'static str = "lifecycles/";

    fn mark_unverified(&mut self) {
        // A program that reports its phase may also have returned to its pool since.
        let may_be_in_pool = self.slot.is_some() || (self.origin.is_some() && self.sdk_version > 0);
        if may_be_in_pool && self.phase != Phase::Shutdown {
            (self.phase, self.is_unverified) = (Phase::Allocated, true);
        }
    }
}

/// The pool and the template from which a match was started.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PoolOrigin {
    pub pool: String,
    pub template_hash: String,
}

impl PoolOrigin {
    /// `position` is an index for a new match, and the name of a match that has returned to the pool.
    pub fn format_slot_name(&self, position: impl std::fmt::Display) -> String {
        format!("{}/{}/{position}", self.pool, self.template_hash)
    }
}

/// The entry of an unallocated match in the index of its pool.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Slot {
    pub match_name: String,
    /// That of the lifecycle. It is `Allocated` only after a data loss.
    pub phase: Phase,
    /// Present while the phase is `Starting`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub start: Option<PendingStart>,
}

/// What another agent needs to continue a start.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct PendingStart {
    pub agent: AgentId,
    /// The generation of the name of the match before any attempt.
    pub generation: u64,
    pub requested_at: WallTime,
}

impl StoredRecord for Slot {
    const KEY_PREFIX: &'static str = "slots/";

    fn mark_unverified(&mut self) {
        if self.phase != Phase::Shutdown {
            self.phase = Phase::Allocated;
        }
    }
}

/// The result of an allocation, which is stored under its pool and the hash of its idempotency key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AllocationRecord {
    pub match_name: String,
    pub match_id: MatchId,
    /// It distinguishes a retry from another request with the same key.
    pub request_hash: String,
}

impl StoredRecord for AllocationRecord {
    const KEY_PREFIX: &'static str = "allocations/";
}

impl Lifecycle {
    /// Returns whether this is the lifecycle of the match `id`, and not that of an earlier one with its name.
    pub fn belongs_to_match(&self, id: MatchId) -> bool {
        self.match_id.map_or(self.origin.is_some(), |own_id| own_id == id)
    }

    /// Returns whether a pool has started the match, and knows what has become of it.
    pub fn is_verified_pool_match(&self) -> bool {
        self.origin.is_some() && !self.is_unverified
    }

    /// Makes a retry of the current allocation a conflict, since the program has returned the match.
    pub fn release_allocation(&mut self) {
        self.former_allocations.extend(self.allocation.take());
        let excess_count =
            self.former_allocations.len().saturating_sub(MAX_FORMER_ALLOCATION_COUNT);
        self.former_allocations.drain(..excess_count);
    }

    pub(crate) fn list_allocations(&self) -> impl Iterator<Item = &String> {
        self.former_allocations.iter().chain(&self.allocation)
    }

    /// Returns whether the labels and annotations that the program has not set are within their bound.
    fn are_allocated_attributes_bounded(&self) -> bool {
        let attributes = self.labels.iter().chain(&self.annotations);
        let allocated = attributes.filter(|(key, _)| !key.starts_with(SDK_KEY_PREFIX));
        allocated.map(|(key, value)| key.len() + value.len()).sum::<usize>()
            <= MAX_ALLOCATED_ATTRIBUTE_BYTES
    }

    /// Returns whether the SDK server or a request is stopping the match, with a timeout that its pool must not shorten.
    /// The caller has known of the shutdown for `elapsed`.
    pub(crate) fn is_stop_pending(&self, elapsed: Duration) -> bool {
        self.is_exiting || self.stop_timeout.is_some_and(|timeout| elapsed < timeout)
    }

    pub(crate) fn is_starting_in_pool(&self) -> bool {
        self.slot.is_some() && self.phase == Phase::Starting
    }

    /// Checks the change from this to `next`, and updates the fields of `next` that follow from its phase.
    pub(crate) fn complete_change(
        &self,
        match_name: &str,
        next: &mut Self,
        now: WallTime,
    ) -> Result<(), String> {
        match (self.phase, next.phase) {
            (from, to) if from == to => {}
            (from @ Phase::Shutdown, to) | (from, to @ Phase::Starting) => {
                return Err(format!("match {match_name} cannot change from {from} to {to}"));
            }
            (_, Phase::Allocated) => next.allocated_at = Some(now),
            (Phase::Allocated, Phase::Ready | Phase::Reserved) if !self.is_unverified => {
                let origin = self.origin.as_ref();
                next.slot = origin.map(|origin| origin.format_slot_name(match_name));
                next.release_allocation();
                next.ready_at = None;
                if next.slot.is_some() && !next.are_allocated_attributes_bounded() {
                    next.phase = Phase::Shutdown;
                }
            }
            (Phase::Starting, Phase::Ready | Phase::Reserved) => next.ready_at = Some(now),
            _ => {}
        }
        next.is_unverified = self.is_unverified;
        if next.phase == Phase::Allocated || next.is_unverified {
            (next.slot, next.ready_at) = (None, None);
        }
        match next.encode_record().len() {
            ..=MAX_RECORD_BYTES => Ok(()),
            byte_count => Err(format!(
                "the labels, annotations, counters and lists of match {match_name} have \
                 {byte_count} bytes; the maximum is {MAX_RECORD_BYTES}"
            )),
        }
    }

    /// Returns the event of the change from this to `next`. A match outside a pool is announced as ready
    /// when it has listened.
    pub(crate) fn find_event(&self, next: &Self) -> Option<EventKind> {
        match (self.phase, next.phase) {
            (from, to) if from == to || self.is_unverified => None,
            (Phase::Starting, Phase::Ready) if self.origin.is_none() => None,
            (_, Phase::Ready) => Some(EventKind::Ready),
            (_, Phase::Allocated) => Some(EventKind::Allocated),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_pooled_lifecycle(phase: Phase) -> Lifecycle {
        let origin = PoolOrigin { pool: "duel".into(), template_hash: "t".into() };
        let slot = Some(origin.format_slot_name(0));
        Lifecycle { phase, origin: Some(origin), slot, ..Lifecycle::default() }
    }

    fn change_phase(current: &Lifecycle, phase: Phase) -> Result<Lifecycle, String> {
        let mut next = Lifecycle { phase, ..current.clone() };
        current.complete_change("duel-1", &mut next, WallTime(1)).map(|()| next)
    }

    #[test]
    fn an_allocation_frees_the_slot_and_a_return_to_the_pool_takes_another() {
        let mut allocated =
            change_phase(&create_pooled_lifecycle(Phase::Ready), Phase::Allocated).unwrap();
        assert_eq!((&allocated.slot, allocated.allocated_at), (&None, Some(WallTime(1))));
        allocated.allocation = Some("duel/key".into());
        assert_eq!(change_phase(&allocated, Phase::Shutdown).unwrap().slot, None);
        let returned = change_phase(&allocated, Phase::Ready).unwrap();
        assert_eq!((returned.slot.as_deref(), returned.allocation), (Some("duel/t/duel-1"), None));
    }

    #[test]
    fn a_match_from_before_a_data_loss_never_gets_a_slot_again() {
        let reusable =
            Lifecycle { sdk_version: 1, slot: None, ..create_pooled_lifecycle(Phase::Allocated) };
        let unallocated =
            [Phase::Starting, Phase::Ready, Phase::Reserved].map(create_pooled_lifecycle);
        for mut lifecycle in unallocated.into_iter().chain([reusable]) {
            lifecycle.mark_unverified();
            assert_eq!(lifecycle.phase, Phase::Allocated);
            for phase in [Phase::Ready, Phase::Allocated, Phase::Ready, Phase::Shutdown] {
                lifecycle = change_phase(&lifecycle, phase).unwrap();
                assert!(lifecycle.is_unverified && lifecycle.slot.is_none(), "{lifecycle:?}");
            }
        }
    }

    #[test]
    fn refuses_a_change_after_shutdown_and_an_oversized_record() {
        assert!(change_phase(&create_pooled_lifecycle(Phase::Shutdown), Phase::Ready).is_err());
        let mut ready = create_pooled_lifecycle(Phase::Ready);
        assert!(change_phase(&ready, Phase::Starting).is_err());
        ready.annotations.insert("map".into(), "x".repeat(MAX_RECORD_BYTES));
        assert!(change_phase(&ready, Phase::Ready).unwrap_err().contains("the maximum is 262144"));
    }
}
