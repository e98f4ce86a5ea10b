//! The timing of one match as its players saw it, in bounded memory.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_protocol::ids::Epoch;
use understudy_protocol::time::WallTime;

/// Shorter gaps between updates are not recorded, and a match without a longer one is reported
/// with this freeze. The tick interval is 33.3 ms.
pub const STALL_THRESHOLD: Duration = Duration::from_millis(36);
/// A match with more stalls is compacted, and then loses the shortest until half are left.
const MAX_STALL_COUNT: usize = 4096;
/// The bucket of that compaction. Every other bucket is a multiple of it.
const OVERFLOW_BUCKET: Duration = Duration::from_secs(1);
/// A compaction keeps every stall that is at least this long.
const LONG_STALL: Duration = Duration::from_millis(500);
/// The number of latest stalls into which the same stall at another player is merged.
const MERGE_SEARCH_DEPTH: usize = 4;
/// The shortest time over which the slowest tick rate is measured.
const TICK_RATE_WINDOW: Duration = Duration::from_secs(2);

/// The longest of some overlapping gaps between consecutive updates of a player.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stall {
    /// When the update before the gap arrived.
    pub started_at: WallTime,
    /// When the update after the gap arrived, or `None` if none did.
    pub ended_at: Option<WallTime>,
}

impl Stall {
    /// Returns the length in milliseconds, which is infinite if the match never resumed.
    pub fn get_milliseconds(&self) -> f64 {
        self.ended_at.map_or(f64::INFINITY, |end| (end - self.started_at).as_secs_f64() * 1e3)
    }

    /// Returns whether some part of the stall lies between `start` and `end`.
    pub fn overlaps_interval(&self, start: WallTime, end: WallTime) -> bool {
        self.started_at < end && self.ended_at.is_none_or(|ended_at| ended_at > start)
    }
}

/// The updates that one epoch delivered.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochSpan {
    /// The epoch.
    pub epoch: Epoch,
    /// When its first update arrived.
    pub first_received_at: WallTime,
    /// When its newest tick first arrived.
    pub last_received_at: WallTime,
    /// Its newest tick.
    pub last_tick: u32,
    /// When the newest input that its updates include was sent.
    pub last_input_sent_at: WallTime,
}

/// A tick and the time at which it first arrived.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct TickArrival {
    tick: u32,
    received_at: WallTime,
}

impl TickArrival {
    fn compute_rate_since(self, earlier: Self) -> f64 {
        f64::from(self.tick - earlier.tick) / (self.received_at - earlier.received_at).as_secs_f64()
    }
}

/// The stalls, epochs and tick rate of one match.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Timeline {
    /// The gaps above [`STALL_THRESHOLD`].
    pub stalls: Vec<Stall>,
    /// The epochs in ascending order. Empty if the players cannot see epochs.
    pub epochs: Vec<EpochSpan>,
    /// The longest time from sending an input to receiving an update that includes it.
    pub worst_input_latency: Duration,
    /// The lowest number of ticks per second over a window of at least 2 s.
    pub slowest_tick_rate: Option<f64>,
    /// When tick 0 was due, by the wall clock of the match at its newest tick. It is constant
    /// unless that clock is making up for time in which it stood still.
    pub schedule_origin: WallTime,
    /// When the players left, if the recording goes on with other matches. A stall without an end
    /// is in no later window.
    #[serde(default)]
    pub observed_until: Option<WallTime>,
    first_arrival: Option<TickArrival>,
    window_start: Option<TickArrival>,
    last_arrival: Option<TickArrival>,
}

impl Timeline {
    /// Records a gap between consecutive updates of one player.
    pub fn add_gap(&mut self, gap: Stall) {
        if gap.ended_at.is_some_and(|end| end - gap.started_at <= STALL_THRESHOLD) {
            return;
        }
        // Players see the same stall at slightly different times, but it is centred in both views.
        let center = gap.started_at + (gap.ended_at.unwrap_or(gap.started_at) - gap.started_at) / 2;
        let mut latest_stalls = self.stalls.iter_mut().rev().take(MERGE_SEARCH_DEPTH);
        match latest_stalls.find(|stall| {
            stall.overlaps_interval(center, center)
                && (stall.started_at - gap.started_at).max(gap.started_at - stall.started_at)
                    < STALL_THRESHOLD
        }) {
            Some(stall) if stall.get_milliseconds() < gap.get_milliseconds() => *stall = gap,
            Some(_) => {}
            None => self.stalls.push(gap),
        }
        if self.stalls.len() > MAX_STALL_COUNT {
            self.compact_stalls(OVERFLOW_BUCKET);
            self.stalls.sort_by(|left, right| {
                right.get_milliseconds().total_cmp(&left.get_milliseconds())
            });
            self.stalls.truncate(MAX_STALL_COUNT / 2);
            self.stalls.sort_by_key(|stall| stall.started_at);
        }
    }

    /// Keeps the longest stall that overlaps each `bucket` of Unix time, every stall in which the epoch
    /// changed, and every long one. The freeze between two multiples of `bucket` does not change.
    pub fn compact_stalls(&mut self, bucket: Duration) {
        let is_long =
            |stall: &Stall| stall.ended_at.is_none_or(|end| end - stall.started_at >= LONG_STALL);
        let mut is_kept: Vec<bool> = (self.stalls.iter())
            .map(|stall| is_long(stall) || self.has_epoch_change(stall))
            .collect();
        let get_bucket_index = |nanoseconds: u64| nanoseconds / bucket.as_nanos() as u64;
        let mut longest_indexes = BTreeMap::new();
        for (index, stall) in self.stalls.iter().enumerate() {
            let Some(ended_at) = stall.ended_at else { continue };
            for key in get_bucket_index(stall.started_at.0)..=get_bucket_index(ended_at.0 - 1) {
                let longest_index: &mut usize = longest_indexes.entry(key).or_insert(index);
                if stall.get_milliseconds() > self.stalls[*longest_index].get_milliseconds() {
                    *longest_index = index;
                }
            }
        }
        longest_indexes.into_values().for_each(|index| is_kept[index] = true);
        let mut is_kept = is_kept.into_iter();
        self.stalls.retain(|_| is_kept.next() == Some(true));
    }

    /// Returns whether `stall` overlaps the time between the updates of two consecutive epochs.
    pub fn has_epoch_change(&self, stall: &Stall) -> bool {
        self.epochs.windows(2).any(|pair| {
            stall.overlaps_interval(pair[0].last_received_at, pair[1].first_received_at)
        })
    }

    /// Records that some player received `tick`.
    pub fn add_tick(&mut self, tick: u32, received_at: WallTime) {
        if self.last_arrival.is_some_and(|last| tick <= last.tick) {
            return;
        }
        let arrival = TickArrival { tick, received_at };
        self.first_arrival.get_or_insert(arrival);
        self.last_arrival = Some(arrival);
        let window_start = self.window_start.get_or_insert(arrival);
        if received_at - window_start.received_at >= TICK_RATE_WINDOW {
            let rate = arrival.compute_rate_since(*window_start);
            self.slowest_tick_rate =
                Some(self.slowest_tick_rate.map_or(rate, |slowest| slowest.min(rate)));
            *window_start = arrival;
        }
    }

    /// Records that `epoch` delivered `tick` with an input that was sent at `input_sent_at`. Returns
    /// when the successor of `epoch` first delivered.
    pub fn add_delivery(
        &mut self,
        epoch: Epoch,
        tick: u32,
        received_at: WallTime,
        input_sent_at: WallTime,
    ) -> Option<WallTime> {
        let span = EpochSpan {
            epoch,
            first_received_at: received_at,
            last_received_at: received_at,
            last_tick: tick,
            last_input_sent_at: input_sent_at,
        };
        let index =
            self.epochs.binary_search_by_key(&epoch, |span| span.epoch).unwrap_or_else(|index| {
                self.epochs.insert(index, span);
                index
            });
        let known = &mut self.epochs[index];
        known.last_input_sent_at = known.last_input_sent_at.max(input_sent_at);
        if tick > known.last_tick {
            (known.last_tick, known.last_received_at) = (tick, received_at);
        }
        self.epochs.get(index + 1).map(|successor| successor.first_received_at)
    }

    /// Returns the longest gap between `start` and `end` in milliseconds, or `None` if the match
    /// was not being played then.
    pub fn compute_freeze(&self, start: WallTime, end: WallTime) -> Option<f64> {
        if self.observed_until.is_some_and(|time| time <= start) {
            return None;
        }
        let stalls = self.stalls.iter().filter(|stall| stall.overlaps_interval(start, end));
        stalls.map(Stall::get_milliseconds).reduce(f64::max).or_else(|| {
            let was_played =
                self.first_arrival?.received_at < end && self.last_arrival?.received_at > start;
            was_played.then_some(STALL_THRESHOLD.as_secs_f64() * 1e3)
        })
    }

    /// Returns the newest tick that arrived.
    pub fn get_last_tick(&self) -> Option<u32> {
        self.last_arrival.map(|arrival| arrival.tick)
    }

    /// Returns the time between the first and the last tick that arrived.
    pub fn get_play_duration(&self) -> Duration {
        let arrivals = self.first_arrival.zip(self.last_arrival);
        arrivals.map_or(Duration::ZERO, |(first, last)| last.received_at - first.received_at)
    }

    /// Returns the mean number of ticks per second, if the match was played for at least 2 s.
    pub fn compute_mean_tick_rate(&self) -> Option<f64> {
        let rate = self.last_arrival?.compute_rate_since(self.first_arrival?);
        (self.get_play_duration() >= TICK_RATE_WINDOW).then_some(rate)
    }
}
