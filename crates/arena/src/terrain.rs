//! The terrain: random cells, of which one region erodes continuously.
//!
//! The work of a tick is a fixed number of operations, never a time that is read from a clock, so
//! it is the same under a virtual clock.

use fastrand::Rng;

use crate::profile::{PAGE_BYTES, TICK_RATE, Workload};
use crate::wire::extend_hash;

/// The dependent hash rounds that take about a microsecond on a current server core.
const ROUNDS_PER_MICROSECOND: u32 = 350;
/// The time in which a moving region advances by its own length.
const REGION_TRAVEL_SECONDS: usize = 4;
/// The pages between two scattered writes. It is a prime above every size in MiB, so the writes
/// reach all pages before they repeat one.
const SCATTER_STRIDE: usize = 7919;
const CELLS_PER_PAGE: usize = PAGE_BYTES / size_of::<u64>();

pub struct Terrain {
    cells: Vec<u64>,
    region_start: usize,
    region_length: usize,
    region_speed: usize,
    erosion_offset: usize,
    scattered_page_index: usize,
    scattered_pages_per_tick: usize,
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
            scattered_page_index: 0,
            scattered_pages_per_tick: workload.scattered_page_rate.div_ceil(TICK_RATE as usize),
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

        let page_count = self.cells.len() / CELLS_PER_PAGE;
        for _ in 0..self.scattered_pages_per_tick {
            self.scattered_page_index = (self.scattered_page_index + SCATTER_STRIDE) % page_count;
            let cell_index = self.scattered_page_index * CELLS_PER_PAGE;
            let cell = &mut self.cells[cell_index + scale_key(seed, CELLS_PER_PAGE)];
            *cell = extend_hash(*cell, seed);
            hash ^= *cell;
        }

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

#[cfg(test)]
mod tests {
    use std::num::NonZeroU32;

    use super::*;
    use crate::profile::Profile;

    /// Returns the MiB of the pages that change in one second.
    fn measure_changed_mib(profile: Profile, memory_mib: u16) -> usize {
        let mut workload = profile.get_workload(NonZeroU32::MIN);
        workload.resize_terrain(memory_mib);
        let mut random = Rng::with_seed(1);
        let mut terrain = Terrain::generate_terrain(&workload, &mut random);
        let original_cells = terrain.cells.clone();
        assert_eq!(size_of_val(&*original_cells), usize::from(memory_mib) << 20);
        for _ in 0..TICK_RATE {
            terrain.advance_terrain(random.u64(..));
        }
        let pages = terrain.cells.chunks(CELLS_PER_PAGE).zip(original_cells.chunks(CELLS_PER_PAGE));
        (pages.filter(|(page, original)| page != original).count() * PAGE_BYTES).div_ceil(1 << 20)
    }

    #[test]
    fn heavy_profile_changes_100_mib_of_pages_a_second() {
        assert_eq!(measure_changed_mib(Profile::Heavy, 256), 100);
    }

    #[test]
    fn resized_terrain_keeps_the_active_region_as_far_as_it_fits() {
        assert_eq!(measure_changed_mib(Profile::Full, 8), 2);
        assert_eq!(measure_changed_mib(Profile::Full, 1), 1);
        assert_eq!(measure_changed_mib(Profile::Skewed, 1), 1);
    }
}
