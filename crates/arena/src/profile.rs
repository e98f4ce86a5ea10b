//! The size of a match: its players, traffic, memory and CPU time.

use std::num::NonZeroU32;
use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The number of ticks per second.
pub const TICK_RATE: u32 = 30;
/// The time between ticks.
pub const TICK_INTERVAL: Duration = Duration::from_nanos(1_000_000_000 / TICK_RATE as u64);
/// The largest number of players in a match.
pub const MAX_PLAYER_COUNT: usize = 64;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

/// A named size of match.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Profile {
    /// 64 players, 400-byte updates, 32 MiB of which 2 MiB change, 0.1 ms of CPU a tick.
    Full,
    /// 64 players, 1,200-byte updates, 256 MiB of which 8 MiB change, 2 ms of CPU a tick.
    Large,
    /// 2 players, 100-byte updates, about 1 MiB.
    Small,
    /// 64 players, 256 MiB and 5 ms of CPU a tick, each divided by the rank of the match.
    Skewed,
}

/// The parameters that a profile stands for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Workload {
    /// The number of players that a load generator connects.
    pub player_count: usize,
    /// The inputs per second that all players send together.
    pub input_rate: u32,
    /// The size of an update. Each tick draws one value from this range.
    pub update_bytes: RangeInclusive<usize>,
    /// The size of the terrain, which is nearly all of the private memory.
    pub terrain_bytes: usize,
    /// The size of the terrain region that is rewritten every second.
    pub active_bytes: usize,
    /// Whether that region moves across the terrain.
    pub is_region_moving: bool,
    /// The approximate CPU time of the weather simulation in one tick.
    pub weather_microseconds: u32,
}

impl Profile {
    /// Returns the parameters of a match. Only [`Profile::Skewed`] depends on `rank`, by Zipf's law.
    pub fn get_workload(self, rank: NonZeroU32) -> Workload {
        let full = Workload {
            player_count: MAX_PLAYER_COUNT,
            input_rate: 2000,
            update_bytes: 400..=400,
            terrain_bytes: 32 * MIB,
            active_bytes: 2 * MIB,
            is_region_moving: false,
            weather_microseconds: 60,
        };
        match self {
            Self::Full => full,
            Self::Large => Workload {
                update_bytes: 1200..=1200,
                terrain_bytes: 256 * MIB,
                active_bytes: 8 * MIB,
                weather_microseconds: 1900,
                ..full
            },
            Self::Small => Workload {
                player_count: 2,
                input_rate: 60,
                update_bytes: 100..=100,
                terrain_bytes: 768 * KIB,
                active_bytes: 16 * KIB,
                weather_microseconds: 0,
                ..full
            },
            Self::Skewed => {
                let divisor = rank.get() as usize;
                let terrain_bytes = (256 * MIB / divisor).max(MIB);
                Workload {
                    player_count: (MAX_PLAYER_COUNT / divisor).max(2),
                    input_rate: (2000 / rank).max(60),
                    update_bytes: 100..=1400,
                    terrain_bytes,
                    active_bytes: terrain_bytes / 32,
                    is_region_moving: true,
                    weather_microseconds: 4900 / rank,
                }
            }
        }
    }
}
