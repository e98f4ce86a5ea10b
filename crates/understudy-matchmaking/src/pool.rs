//! The stored form of a pool, and the backoff of its template. It does no I/O.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_operator::api::{Phase, PoolFailure, PoolInfo, StartMatchRequest};
use understudy_protocol::records::StoredRecord;
use understudy_protocol::time::WallTime;

use crate::lifecycle::{Slot, is_default};

/// The delay after a failure doubles between these bounds.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// A failure this long after the preceding one counts as the first. It exceeds the delay and a slow start.
const FAILURE_LIFETIME: Duration = Duration::from_secs(300);
const MAX_REASON_LENGTH: usize = 2_500;

/// A match that ends this soon after it was ready counts as a failure of its template.
pub(crate) const MIN_READY_DURATION: Duration = Duration::from_secs(60);

/// The time for which the record of a removed pool stays, and outranks the copies that agents hold.
const TOMBSTONE_LIFETIME: Duration = Duration::from_hours(24);

/// A pool, or the tombstone of a removed one.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PoolRecord {
    /// It rises with each change by an operator.
    pub generation: u64,
    pub warm_count: u32,
    pub template: StartMatchRequest,
    pub template_hash: String,
    pub removed_at: Option<WallTime>,
    pub failure: Option<Failure>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub probation: Option<Probation>,
}

/// The time after a change of the template during which no outdated match counts as replaced. It ends once the
/// template has had ready matches for `MIN_READY_DURATION`, of which none has ended early.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Probation {
    /// The hash of the latest template that is not on probation.
    pub previous_hash: String,
    /// When a keeper first saw a ready match of the template, after the latest early exit.
    ready_since: Option<WallTime>,
}

impl StoredRecord for PoolRecord {
    const KEY_PREFIX: &'static str = "pools/";
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum FailureKind {
    /// No host has room.
    Capacity,
    /// A start has failed for another reason.
    Start,
    /// An unallocated match has ended soon after it was ready.
    EarlyExit,
    /// As before, but a later start has succeeded. That does not show that the template works.
    EarlierExit,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Failure {
    pub kind: FailureKind,
    count: u32,
    reason: String,
    failed_at: WallTime,
}

/// A time that another host has read can be in the future. Its error then extends no wait beyond its length.
pub(crate) fn measure_distance(first: WallTime, second: WallTime) -> Duration {
    Duration::from_nanos(first.0.abs_diff(second.0))
}

pub(crate) fn compute_hash(value: &impl Serialize) -> String {
    let encoded = serde_json::to_vec(value).expect("all maps have string keys");
    hex::encode(&blake3::hash(&encoded).as_bytes()[..12])
}

impl Failure {
    fn get_retry_delay(&self) -> Duration {
        let factor = 2_u32.saturating_pow(self.count.saturating_sub(1));
        MIN_RETRY_DELAY.saturating_mul(factor).min(MAX_RETRY_DELAY)
    }

    pub fn is_backing_off(&self, now: WallTime) -> bool {
        measure_distance(now, self.failed_at) < self.get_retry_delay()
    }
}

/// A slot, with its name split into `POOL/TEMPLATE_HASH/POSITION`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct ListedSlot {
    pub template_hash: String,
    /// It is absent for a match that has returned to the pool.
    pub index: Option<u32>,
    pub slot: Slot,
}

impl PoolRecord {
    pub fn set_template(&mut self, template: StartMatchRequest) {
        if template != self.template {
            let replaced_hash = std::mem::replace(&mut self.template_hash, compute_hash(&template));
            let previous_hash = self.probation.take().map_or(replaced_hash, |it| it.previous_hash);
            self.probation = (!previous_hash.is_empty() && previous_hash != self.template_hash)
                .then_some(Probation { previous_hash, ready_since: None });
            (self.template, self.failure) = (template, None);
        }
    }

    /// Starts the time of the probation once `slots` has a ready match of the template, or ends it.
    pub fn advance_probation(&mut self, slots: &[ListedSlot], now: WallTime) {
        let Some(probation) = &mut self.probation else { return };
        let is_ready = |it: &ListedSlot| {
            it.template_hash == self.template_hash
                && matches!(it.slot.phase, Phase::Ready | Phase::Reserved)
        };
        if slots.iter().any(is_ready)
            && measure_distance(now, *probation.ready_since.get_or_insert(now))
                >= MIN_READY_DURATION
        {
            self.probation = None;
        }
    }

    /// The default record stands for an absent one.
    pub fn is_live(&self) -> bool {
        self.generation > 0 && self.removed_at.is_none()
    }

    pub fn is_expired(&self, now: WallTime) -> bool {
        self.removed_at.is_some_and(|removed_at| now - removed_at > TOMBSTONE_LIFETIME)
    }

    /// Returns the failure that limits the starts of the pool.
    pub fn find_active_failure(&self, now: WallTime) -> Option<&Failure> {
        self.failure.as_ref().filter(|failure| {
            failure.kind != FailureKind::EarlierExit
                && measure_distance(now, failure.failed_at) < FAILURE_LIFETIME
        })
    }

    /// Failures during a backoff are those of earlier starts, and do not count.
    pub fn record_failure(&mut self, kind: FailureKind, reason: &str, now: WallTime) {
        if let (FailureKind::EarlyExit, Some(probation)) = (kind, &mut self.probation) {
            probation.ready_since = None;
        }
        if self.find_active_failure(now).is_some_and(|failure| failure.is_backing_off(now)) {
            return;
        }
        let previous = (self.failure.as_ref())
            .filter(|failure| measure_distance(now, failure.failed_at) < FAILURE_LIFETIME);
        let count = previous.map_or(1, |failure| failure.count.saturating_add(1));
        let reason = reason.chars().take(MAX_REASON_LENGTH).collect();
        self.failure = Some(Failure { kind, count, reason, failed_at: now });
    }

    /// Notes the success of a start that was requested at `requested_at`.
    pub fn record_success(&mut self, requested_at: WallTime) {
        match &mut self.failure {
            Some(Failure { kind: FailureKind::EarlierExit, .. }) | None => {}
            // A start from before the failure says nothing about its cause.
            Some(failure) if requested_at < failure.failed_at => {}
            Some(Failure { kind: kind @ FailureKind::EarlyExit, .. }) => {
                *kind = FailureKind::EarlierExit
            }
            Some(_) => self.failure = None,
        }
    }

    pub fn describe_pool(&self, name: &str, slots: &[ListedSlot], now: WallTime) -> PoolInfo {
        let count_slots = |is_selected: &dyn Fn(&ListedSlot) -> bool, phase| {
            slots.iter().filter(|it| it.slot.phase == phase && is_selected(it)).count() as u32
        };
        let is_current = |slot: &ListedSlot| slot.template_hash == self.template_hash;
        let (ready_count, reserved_count) =
            (count_slots(&is_current, Phase::Ready), count_slots(&|_| true, Phase::Reserved));
        let is_short = ready_count + reserved_count < self.warm_count;
        let failure = self.failure.as_ref().filter(|failure| match failure.kind {
            FailureKind::EarlierExit => failure.count > 1 && is_short,
            _ => is_short,
        });
        PoolInfo {
            name: name.into(),
            warm_count: self.warm_count,
            ready_count,
            starting_count: count_slots(&is_current, Phase::Starting),
            reserved_count,
            outdated_count: count_slots(&|slot| !is_current(slot), Phase::Ready),
            failure: failure
                .filter(|failure| measure_distance(now, failure.failed_at) < FAILURE_LIFETIME)
                .map(|failure| PoolFailure {
                    count: failure.count,
                    reason: failure.reason.clone(),
                    retry_at: (failure.failed_at + failure.get_retry_delay()).into(),
                }),
            template: Some(self.template.clone()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fails each start as soon as the backoff allows it, and returns the delays in seconds.
    fn list_delays(kind: FailureKind, does_start_succeed: bool) -> Vec<u64> {
        let (mut pool, mut now) = (PoolRecord::default(), WallTime(0));
        let fail_once = |_| {
            // The failures of concurrent starts count once.
            (0..3).for_each(|_| pool.record_failure(kind, "exit 1", now));
            let failed_at = now;
            while pool.find_active_failure(now).unwrap().is_backing_off(now) {
                now = now + Duration::from_secs(1);
            }
            if does_start_succeed {
                pool.record_success(now);
                assert_eq!(pool.find_active_failure(now), None);
            }
            (now - failed_at).as_secs()
        };
        (0..7).map(fail_once).collect()
    }

    #[test]
    fn the_delay_doubles_until_a_start_shows_that_the_cause_is_gone() {
        let doubling = [1, 2, 4, 8, 16, 30, 30];
        assert_eq!(list_delays(FailureKind::Start, false), doubling);
        assert_eq!(list_delays(FailureKind::Start, true), [1; 7]);
        assert_eq!(list_delays(FailureKind::EarlyExit, true), doubling);
    }
}
