//! The leases that a replica has granted, and the time for which a successor waits them out.

use std::time::Duration;

use understudy_protocol::ids::Epoch;
use understudy_protocol::replication::{LeaseRequest, SealReply};
use understudy_protocol::time::HostTime;

use super::timers::MAX_LEASE_DURATION;

/// A duration that another host relies on is extended by one part in this many. That covers clocks
/// whose rates differ by up to 1%.
const CLOCK_RATE_MARGIN_DIVISOR: u32 = 100;

fn add_rate_margin(duration: Duration) -> Duration {
    duration + duration / CLOCK_RATE_MARGIN_DIVISOR
}

/// The promise of one replica that no later primary sends to players before `expires_at`.
#[derive(Debug, Default)]
pub(super) struct Grants {
    /// The latest epoch in which a lease was granted.
    pub epoch: Epoch,
    pub expires_at: HostTime,
}

impl Grants {
    /// Grants `request` to the primary of `epoch`. Returns it with the duration that was granted.
    pub fn grant_lease(
        &mut self,
        now: HostTime,
        epoch: Epoch,
        request: LeaseRequest,
    ) -> LeaseRequest {
        debug_assert!(epoch >= self.epoch);
        let duration = request.get_duration().min(MAX_LEASE_DURATION);
        self.epoch = epoch;
        self.expires_at = self.expires_at.max(now + add_rate_margin(duration));
        LeaseRequest { duration_microseconds: duration.as_micros() as u32, ..request }
    }
}

/// Returns when no earlier primary can have a lease, given the `replies` of a seal quorum with their
/// arrival times.
pub(super) fn find_lease_end<'a>(
    replies: impl Iterator<Item = (HostTime, &'a SealReply)> + Clone,
) -> HostTime {
    let returned_epoch = replies.clone().map(|(_, reply)| reply.returned_epoch).max();
    replies
        .filter(|(_, reply)| Some(reply.granted_epoch) > returned_epoch)
        .map(|(received_at, reply)| {
            received_at + add_rate_margin(reply.remaining_grant.min(2 * MAX_LEASE_DURATION))
        })
        .fold(HostTime(0), HostTime::max)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_and_shorter_grant_does_not_shorten_the_promise() {
        let mut grants = Grants::default();
        let create_request = |duration_microseconds| LeaseRequest {
            requested_at: HostTime(0),
            duration_microseconds,
        };
        grants.grant_lease(HostTime(0), Epoch(1), create_request(100));
        grants.grant_lease(HostTime(1), Epoch(2), create_request(10));
        assert_eq!((grants.epoch, grants.expires_at), (Epoch(2), HostTime(101_000)));
        let granted = grants.grant_lease(HostTime(2), Epoch(2), create_request(u32::MAX));
        assert_eq!(granted.get_duration(), MAX_LEASE_DURATION);
    }

    #[test]
    fn a_returned_lease_voids_only_the_grants_up_to_its_epoch() {
        let create_reply = |granted_epoch, remaining_nanoseconds, returned_epoch| SealReply {
            is_process_stalled: false,
            log_end: Default::default(),
            granted_epoch: Epoch(granted_epoch),
            remaining_grant: Duration::from_nanos(remaining_nanoseconds),
            returned_epoch: Epoch(returned_epoch),
            execution: Default::default(),
        };
        for (returned_epoch, expected_time) in [(1, 507), (2, 103), (3, 0)] {
            let replies = [create_reply(2, 500, returned_epoch), create_reply(3, 100, 0)];
            let end = find_lease_end(replies.iter().map(|reply| (HostTime(2), reply)));
            assert_eq!(end, HostTime(expected_time));
        }
    }
}
