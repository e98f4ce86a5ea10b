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

/// The values of `--memory`, in MiB. The limit leaves room within the default memory limit of a match.
pub const MEMORY_MIB_RANGE: RangeInclusive<i64> = 1..=3072;
/// The size of a page of memory.
pub const PAGE_BYTES: usize = 4 * KIB;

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
    /// 64 players, 1,200-byte updates, 1 GiB with writes to 100 MiB of pages a second, 12 ms of CPU a tick.
    Heavy,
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
    /// The number of pages, scattered over the whole terrain, that get one write every second.
    pub scattered_page_rate: usize,
    /// The approximate CPU time of the weather simulation in one tick.
    pub weather_microseconds: u32,
}

impl Workload {
    /// Sets the size of the terrain. The active region keeps its size, as far as it fits.
    pub fn resize_terrain(&mut self, memory_mib: u16) {
        self.terrain_bytes = usize::from(memory_mib) * MIB;
        self.active_bytes = self.active_bytes.min(self.terrain_bytes);
    }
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
            scattered_page_rate: 0,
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
            Self::Heavy => Workload {
                update_bytes: 1200..=1200,
                terrain_bytes: 1024 * MIB,
                scattered_page_rate: (100 * MIB - full.active_bytes) / PAGE_BYTES,
                weather_microseconds: 11_800,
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
                    scattered_page_rate: 0,
                    weather_microseconds: 4900 / rank,
                }
            }
        }
    }
}
