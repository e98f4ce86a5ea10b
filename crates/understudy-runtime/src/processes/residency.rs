//! Which process has its memory at its own addresses.
//!
//! Guest addresses are host addresses, so two regions with the same address cannot both be resident. The one whose
//! process does not run is *parked*: moved to a reserved range, where snapshots and file views treat it as any other.

use std::ops::Range;

use understudy_kernel::Errno;
use understudy_protocol::time::GuestTime;

use super::Space;
use crate::executor::Executor;
use crate::memory::{GUEST_START, PARKING_RANGE, Region, SpaceId, USER_END};
use crate::slice_length::SLICE_NANOSECONDS;

/// The virtual cost of moving a region to its own addresses, which is less than the real one.
const MOVE_NANOSECONDS: u64 = 3_000;

impl Executor<'_> {
    pub fn get_space_id(&self) -> SpaceId {
        self.task.space.get_selected_id()
    }

    /// Parks the regions of other spaces within `range`, before the selected process changes or inspects it.
    #[inline]
    pub fn claim_range(&mut self, range: Range<u64>) -> Result<(), Errno> {
        if !self.task.has_created_process {
            return Ok(());
        }
        if range.start < PARKING_RANGE.end && PARKING_RANGE.start < range.end {
            return Err(Errno(libc::ENOMEM));
        }
        self.park_other_spaces(&[range])
    }

    /// Parks each region of another space that overlaps one of the ascending `ranges`.
    fn park_other_spaces(&mut self, ranges: &[Range<u64>]) -> Result<(), Errno> {
        let space_id = self.get_space_id();
        let regions =
            ranges.iter().flat_map(|range| self.memory.iterate_overlapping(range.clone()));
        let mut sources: Vec<_> =
            regions.filter(|region| region.space_id != space_id).map(Region::get_range).collect();
        sources.dedup();
        if sources.is_empty() {
            return Ok(());
        }
        let length = sources.iter().map(|source| source.end - source.start).sum();
        let mut destination = self.memory.find_free_range(length, PARKING_RANGE)?.start;
        for source in sources {
            let length = source.end - source.start;
            self.relocate_range(source, destination);
            destination += length;
        }
        Ok(())
    }

    fn relocate_range(&mut self, source: Range<u64>, destination: u64) {
        self.memory.relocate_range(source.clone(), destination);
        self.get_kernel().move_shared_mappings(source, destination);
    }

    /// Moves the parked regions of the selected space back. Returns false if the match has ended instead.
    #[inline]
    pub fn make_space_resident(&mut self) -> bool {
        !self.memory.has_parked_regions(self.get_space_id()) || self.unpark_space()
    }

    #[cold]
    fn unpark_space(&mut self) -> bool {
        let space_id = self.get_space_id();
        let parked = self.memory.iterate_overlapping(PARKING_RANGE);
        let mut moves: Vec<_> = parked
            .filter(|region| region.space_id == space_id)
            .map(|region| (region.get_guest_range(), region.get_range()))
            .collect();
        moves.sort_unstable_by_key(|(target, _)| target.start);
        let targets: Vec<_> = moves.iter().map(|(target, _)| target.clone()).collect();
        if self.park_other_spaces(&targets).is_err() {
            let gibibytes = (PARKING_RANGE.end - PARKING_RANGE.start) >> 30;
            self.abort_process(format!(
                "over {gibibytes} GiB of the mappings of the processes overlap"
            ));
            return false;
        }
        self.task.clock.add_cost(MOVE_NANOSECONDS * moves.len() as u64);
        for (target, source) in moves {
            self.relocate_range(source, target.start);
        }
        self.memory.mark_resident(space_id);
        self.task.residency_end =
            GuestTime(self.task.clock.get_time().0.saturating_add(SLICE_NANOSECONDS));
        true
    }

    /// Moves the current thread, which has neither blocked nor used up its slice, behind the others. A switch to a
    /// parked process takes about as long as a slice, so that long after the latest one only a woken thread causes it.
    #[inline]
    pub fn yield_thread(&mut self) {
        self.task.threads.yield_current();
        if self.task.clock.get_time() < self.task.residency_end {
            self.skip_parked_threads();
        }
    }

    #[cold]
    fn skip_parked_threads(&mut self) {
        let is_resident = |id| {
            self.task.process.get(id).is_some_and(|it| !self.memory.has_parked_regions(it.space_id))
        };
        let thread = (self.task.threads.iterate_runnable_threads())
            .find(|thread| thread.is_woken() || is_resident(thread.process_id));
        if let Some(id) = thread.map(|thread| thread.id) {
            self.task.threads.move_to_front(id);
        }
    }

    /// Returns whether a process other than the selected one uses its space.
    pub(super) fn is_space_shared(&self) -> bool {
        let (id, space_id) = (self.get_process_id(), self.get_space_id());
        let mut others = self.task.process.iterate_entries().filter(|(other, _)| *other != id);
        others.any(|(_, other)| {
            other.space_id == space_id && other.state != super::ProcessState::Zombie
        })
    }

    /// Returns an id that no space has.
    pub(super) fn find_free_space_id(&self) -> SpaceId {
        let is_free = |id: &SpaceId| self.task.space.get(*id).is_none();
        (super::FIRST_SPACE_ID..).find(is_free).expect("there are few spaces")
    }

    /// Unmaps all regions of the selected space, wherever they are.
    pub(super) fn clear_space(&mut self) {
        let space_id = self.get_space_id();
        self.task.space.code = Default::default();
        // One host syscall covers all regions between two of other spaces.
        let (mut ranges, mut start, mut has_own_region) = (Vec::new(), GUEST_START, false);
        for region in self.memory.iterate_overlapping(GUEST_START..USER_END) {
            if region.space_id == space_id {
                has_own_region = true;
                continue;
            }
            ranges.extend(std::mem::take(&mut has_own_region).then_some(start..region.start));
            start = region.end;
        }
        ranges.extend(has_own_region.then_some(start..USER_END));
        ranges.into_iter().for_each(|range| self.remove_range(range));
        self.memory.mark_resident(space_id);
    }

    /// Gives the selected process an empty space, as `execve` does.
    pub fn renew_space(&mut self) {
        if self.is_space_shared() {
            let space_id = self.find_free_space_id();
            self.task.space.insert_entry(space_id, Space::default());
            self.task.space.select_entry(space_id);
            self.task.process.space_id = space_id;
        } else {
            self.clear_space();
        }
        self.task.space.layout = self.choose_layout();
    }
}
