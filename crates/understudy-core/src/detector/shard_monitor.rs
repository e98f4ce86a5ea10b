//! Which shards of the arbiter answer this host.

use std::time::Duration;

use understudy_protocol::heartbeat::ShardAccess;
use understudy_protocol::time::HostTime;

/// The time after which a silent shard is lost, and one that answers is stable. It exceeds an election,
/// and the difference between the times at which hosts reconnect or discover a new shard.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(10);

/// A longer interval between answers ends the stability of a shard, so in an outage it is stable on no
/// host by the time that it is lost on any. A longer interval between samples is a pause of this host.
const MAX_GAP: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, Copy)]
struct AnswerPeriod {
    first_at: HostTime,
    latest_at: HostTime,
}

#[derive(Debug, Default)]
pub(super) struct ShardMonitor {
    sampled_at: Option<HostTime>,
    /// The first sample after the latest pause.
    resumed_at: HostTime,
    /// The latest period without a gap for each shard.
    periods: [Option<AnswerPeriod>; u16::BITS as usize],
    access: ShardAccess,
}

impl ShardMonitor {
    pub(super) fn record_sample(&mut self, now: HostTime, is_answering: impl Fn(u8) -> bool) {
        if self.sampled_at.replace(now).is_none_or(|time| now - time > MAX_GAP) {
            self.resumed_at = now;
        }
        self.access = ShardAccess::default();
        for (period, shard_index) in self.periods.iter_mut().zip(0..) {
            let is_current = |period: &AnswerPeriod| now - period.latest_at <= MAX_GAP;
            if is_answering(shard_index) {
                let first_at = period.filter(is_current).map_or(now, |it| it.first_at);
                *period = Some(AnswerPeriod { first_at, latest_at: now });
            }
            let silent_since =
                period.map_or(self.resumed_at, |it| it.latest_at.max(self.resumed_at));
            let is_lost = now - silent_since >= CONFIRMATION_DELAY;
            let is_stable =
                period.filter(is_current).is_some_and(|it| now - it.first_at >= CONFIRMATION_DELAY);
            self.access.lost_mask |= u16::from(is_lost) << shard_index;
            self.access.stable_mask |= u16::from(is_stable) << shard_index;
        }
    }

    pub(super) fn get_access(&self) -> ShardAccess {
        self.access
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_is_lost_or_stable_only_after_the_confirmation_delay_without_a_pause() {
        let mut monitor = ShardMonitor::default();
        // The seconds with a sample, whether shard 1 answers, and whether it is then lost and stable.
        for (seconds, is_answering, expected) in [
            (0..10, true, (false, false)),
            (10..11, true, (false, true)),
            (11..14, false, (false, false)),
            (14..20, false, (false, false)),
            (20..21, false, (true, false)),
            (21..31, true, (false, false)),
            (31..32, true, (false, true)),
            (60..70, false, (false, false)),
            (70..71, false, (true, false)),
        ] {
            for second in seconds.clone() {
                let now = HostTime(0) + Duration::from_secs(second);
                monitor.record_sample(now, |shard_index| is_answering && shard_index == 1);
            }
            let ShardAccess { lost_mask, stable_mask } = monitor.get_access();
            assert_eq!((lost_mask & 2 != 0, stable_mask == 2), expected, "{seconds:?}");
        }
    }
}
