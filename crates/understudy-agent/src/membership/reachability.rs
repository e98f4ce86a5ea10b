//! Whether other agents reach the peer port of this one.

use std::time::Duration;

use understudy_protocol::time::HostTime;

/// The time without contact after which a host that was reached counts as unreachable. It exceeds the time for which
/// the liveness records of dead partners remain, so their last survivor stays ready.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub(super) struct Reachability {
    /// Whether another agent has opened a link to this one, as each partner does within a second.
    pub has_accepted_link: bool,
    /// The latest sample in which this host had contact, or no live partner.
    confirmed_at: Option<HostTime>,
    sampled_at: HostTime,
}

impl Reachability {
    /// `hears_partner` tells that heartbeats pass in both directions, and `has_live_partner` that one has a liveness record.
    pub fn record_sample(&mut self, now: HostTime, hears_partner: bool, has_live_partner: bool) {
        self.sampled_at = now;
        if (hears_partner && self.has_accepted_link) || !has_live_partner {
            self.confirmed_at = Some(now);
        }
    }

    pub fn is_reachable(&self) -> bool {
        self.confirmed_at.is_some_and(|it| self.sampled_at - it < CONTACT_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn needs_heartbeats_and_a_link_at_once_after_a_start_and_later_within_the_timeout() {
        let mut reachability = Reachability::default();
        // The second, whether a link was accepted, a partner is heard and one is live, and the result.
        for case @ (second, has_accepted_link, hears_partner, has_live_partner, expected) in [
            (1, false, true, true, false),
            (2, true, false, true, false),
            (3, true, true, true, true),
            (32, true, false, true, true),
            (33, true, false, true, false),
            (34, true, false, false, true),
        ] {
            reachability.has_accepted_link = has_accepted_link;
            let now = HostTime(0) + Duration::from_secs(second);
            reachability.record_sample(now, hears_partner, has_live_partner);
            assert_eq!(reachability.is_reachable(), expected, "{case:?}");
        }
    }
}
