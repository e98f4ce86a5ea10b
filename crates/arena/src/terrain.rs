//! The terrain: random cells, of which one region erodes continuously.
//!
//! The work of a tick is a fixed number of operations, never a time that is read from a clock, so
//! it is the same under a virtual clock.

use fastrand::Rng;

use crate::profile::{TICK_RATE, Workload};
use crate::wire::extend_hash;

/// The dependent hash rounds that take about a microsecond on a current server core.
const ROUNDS_PER_MICROSECOND: u32 = 350;
/// The time in which a moving region advances by its own length.
const REGION_TRAVEL_SECONDS: usize = 4;

pub struct Terrain {
    cells: Vec<u64>,
    region_start: usize,
    region_length: usize,
    region_speed: usize,
    erosion_offset: usize,
    weather_microseconds: u32,
}

impl Terrain {
    pub fn generate_terrain(workload: &Workload, random: &mut Rng) -> Self {
        let region_length = workload.active_bytes / size_of::<u64>();
        let moving_speed = region_length / (REGION_TRAVEL_SECONDS * TICK_RATE as usize);
        Self {
            cells: (0..workload.terrain_bytes / size_of::<u64>()).map(|_| random.u64(..)).collect(),
            region_start: 0,
            region_length,
            region_speed: if workload.is_region_moving { moving_speed } else { 0 },
            erosion_offset: 0,
            weather_microseconds: workload.weather_microseconds,
        }
    }

    /// Returns the cell that `key` selects from the whole terrain.
    pub fn sample_cell(&self, key: u64) -> u64 {
        self.cells[scale_key(key, self.cells.len())]
    }

    /// Returns `cell_count` consecutive cells that `key` selects from the active region.
    pub fn get_patch(&self, key: u64, cell_count: usize) -> &[u64] {
        &self.cells[self.region_start + scale_key(key, self.region_length - cell_count)..]
            [..cell_count]
    }

    /// Changes the cell that `key` selects from the active region.
    pub fn damage_cell(&mut self, key: u64) {
        let cell = &mut self.cells[self.region_start + scale_key(key, self.region_length)];
        *cell = extend_hash(*cell, key);
    }

    /// Runs one tick of erosion and weather. Returns a hash of the cells that were eroded.
    pub fn advance_terrain(&mut self, seed: u64) -> u64 {
        self.region_start += self.region_speed;
        if self.region_start + self.region_length > self.cells.len() {
            self.region_start = 0;
        }

        let strip_length = self.region_length.div_ceil(TICK_RATE as usize);
        let strip_end = (self.erosion_offset + strip_length).min(self.region_length);
        let mut hash = seed;
        for cell in &mut self.cells[self.region_start..][self.erosion_offset..strip_end] {
            *cell = extend_hash(*cell, seed);
            hash ^= *cell;
        }
        self.erosion_offset = strip_end % self.region_length;

        for _ in 0..self.weather_microseconds {
            hash = (0..u64::from(ROUNDS_PER_MICROSECOND)).fold(hash, extend_hash);
            self.damage_cell(hash);
        }
        hash
    }
}

/// Maps `key` uniformly to `0..length`.
fn scale_key(key: u64, length: usize) -> usize {
    ((u128::from(key) * length as u128) >> 64) as usize
}
