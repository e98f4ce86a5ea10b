//! Bounds the pages that a failover must send for the matches of one host whose spare mode is `auto`.

use std::collections::BTreeMap;
use std::time::Duration;

use understudy_protocol::ids::MatchId;
use understudy_protocol::time::HostTime;

/// The sum over the primaries of a host. A survivor sends it at most once for its own matches and once
/// for those of a failed host, which together take 0.3 s at 1 Gbit/s and 2.7 s at 100 Mbit/s.
const MAX_TOTAL_BYTES: u64 = 16 << 20;

/// The least share of a match, which covers its manifest and its state. It bounds the entries to 64.
const MIN_SHARE_BYTES: u64 = 256 << 10;

/// The interval at which a driver measures the costs of a match, and thereby renews its share.
pub const COST_MEASUREMENT_INTERVAL: Duration = Duration::from_secs(4);

/// A share that is not renewed expires after this time. Its match has ended, moved or chosen replay.
const SHARE_LIFETIME: Duration = COST_MEASUREMENT_INTERVAL.saturating_mul(2);

/// The shares of the matches whose spares hold only pages, each with the time of its renewal.
#[derive(Debug, Default)]
pub struct PageBudget(BTreeMap<MatchId, (u64, HostTime)>);

impl PageBudget {
    /// Sets the share of `match_id` to `byte_count`. Returns false, and frees that share, if it does not fit.
    pub fn renew_share(&mut self, now: HostTime, match_id: MatchId, byte_count: u64) -> bool {
        self.0.retain(|id, (_, renewed_at)| *id != match_id && now - *renewed_at < SHARE_LIFETIME);
        let byte_count = byte_count.max(MIN_SHARE_BYTES);
        let used_bytes: u64 = self.0.values().map(|(byte_count, _)| byte_count).sum();
        let does_fit = byte_count <= MAX_TOTAL_BYTES - used_bytes;
        self.0.extend(does_fit.then_some((match_id, (byte_count, now))));
        does_fit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn grants_shares_up_to_the_total_until_they_expire() {
        let (mut budget, start) = (PageBudget::default(), HostTime(0));
        let mut renew_share =
            |now, id, mebibytes: u64| budget.renew_share(now, MatchId(id), mebibytes << 20);
        assert_eq!((0..100).filter(|id| renew_share(start, *id, 2)).count(), 8);
        let later = start + COST_MEASUREMENT_INTERVAL;
        assert!(renew_share(later, 0, 2));
        assert!(!renew_share(later, 1, 3));
        assert!(renew_share(later, 8, 2));
        assert_eq!((9..100).filter(|id| renew_share(start + SHARE_LIFETIME, *id, 0)).count(), 48);
    }
}
