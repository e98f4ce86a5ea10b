//! Bounds the optional work that the replicas of one host do at the same time.

use std::time::Duration;

use understudy_protocol::ids::ReplicaId;
use understudy_protocol::time::HostTime;

/// The time after which the next follower may replay its backlog too.
const MAX_REPLAY_PERMIT_TIME: Duration = Duration::from_millis(200);

/// A host that has not resumed a match in this time lacks CPU, and further ones would only wait too.
const MAX_HAND_OVER_PERMIT_TIME: Duration = Duration::from_secs(5);

/// A hand-over waits for the arbiter and for round trips, so their number does not follow the cores.
pub const HAND_OVER_PERMIT_COUNT: usize = 12;

/// What a permit allows.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PermitKind {
    /// A follower replays a backlog.
    Replay,
    /// A follower takes over from a slow primary, from its claim until the match has resumed.
    HandOver,
}

/// The holders of one kind of permit. `permit_count` bounds them, and the others ask again.
#[derive(Debug)]
struct PermitPool {
    permit_count: usize,
    lifetime: Duration,
    /// Each with the expiry of its permit, since its process can hang and its replica can be removed.
    holders: Vec<(ReplicaId, HostTime)>,
}

/// The permits of one host.
#[derive(Debug)]
pub struct HostPermits {
    /// Indexed by [`PermitKind`].
    pools: [PermitPool; 2],
}

impl HostPermits {
    /// Creates the permits of a host with `core_count` cores.
    pub fn new(core_count: usize) -> Self {
        let limits = [
            (core_count.max(1), MAX_REPLAY_PERMIT_TIME),
            (HAND_OVER_PERMIT_COUNT, MAX_HAND_OVER_PERMIT_TIME),
        ];
        let create_pool =
            |(permit_count, lifetime)| PermitPool { permit_count, lifetime, holders: Vec::new() };
        Self { pools: limits.map(create_pool) }
    }

    /// Releases the permit of `replica`. If `is_needed`, tries to give it one, and returns the result.
    pub fn update_permit(
        &mut self,
        now: HostTime,
        kind: PermitKind,
        replica: ReplicaId,
        is_needed: bool,
    ) -> bool {
        let PermitPool { permit_count, lifetime, holders } = &mut self.pools[kind as usize];
        holders.retain(|(holder, expires_at)| *holder != replica && now < *expires_at);
        let is_granted = is_needed && holders.len() < *permit_count;
        holders.extend(is_granted.then_some((replica, now + *lifetime)));
        is_granted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn grants_a_permit_once_another_is_released_or_has_expired() {
        let (mut permits, start) = (HostPermits::new(2), HostTime(0));
        let mut update_permit = |now, id, is_needed| {
            permits.update_permit(now, PermitKind::Replay, ReplicaId(id), is_needed)
        };
        assert_eq!([1, 2, 3].map(|id| update_permit(start, id, true)), [true, true, false]);
        assert!(!update_permit(start, 1, false));
        assert!(update_permit(start, 3, true));
        assert!(!update_permit(start + MAX_REPLAY_PERMIT_TIME / 2, 4, true));
        assert!(update_permit(start + MAX_REPLAY_PERMIT_TIME, 4, true));
    }
}
