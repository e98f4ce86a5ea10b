//! The guest's vDSO, which reads the virtual clocks without entering the runtime.

use std::arch::global_asm;

use understudy_kernel::Errno;

use crate::busy_wait::{LONG_READ_NANOSECONDS, LONG_READ_PERIOD, MEAN_SURCHARGE_NANOSECONDS};
use crate::clock::Clock;
use crate::cpu::CALL_GATE;
use crate::memory::{
    AddressSpace, ContentSource, PAGE_BYTES, Protection, Region, RegionKind, VDSO_START,
};

/// The cost of reads after which the vDSO enters the runtime, which fires timers and switches threads.
const READ_BUDGET_NANOSECONDS: u64 = 128_000;

/// The reads after which it does so in any case, since their cost may be due to rise.
const MAX_READ_COUNT: u64 = 256;

const WALL_CLOCKS: u32 = 1 << libc::CLOCK_REALTIME | 1 << libc::CLOCK_REALTIME_COARSE;
const MONOTONIC_CLOCKS: u32 = 1 << libc::CLOCK_MONOTONIC
    | 1 << libc::CLOCK_MONOTONIC_RAW
    | 1 << libc::CLOCK_MONOTONIC_COARSE
    | 1 << libc::CLOCK_BOOTTIME;

/// The start of the data page: the time, its limit, the cost of a read and the wall offset. The
/// count of reads until the next long one follows, and only the vDSO uses it.
const CLOCK_DATA: *mut [u64; 4] = (VDSO_START + PAGE_BYTES) as *mut [u64; 4];

global_asm!(
    include_str!("vdso.s"),
    page_bytes = const PAGE_BYTES,
    call_gate = const CALL_GATE,
    long_read_period = const LONG_READ_PERIOD,
    long_read_nanoseconds = const LONG_READ_NANOSECONDS,
    wall_clocks = const WALL_CLOCKS,
    vdso_clocks = const WALL_CLOCKS | MONOTONIC_CLOCKS,
);

unsafe extern "C" {
    static understudy_vdso_start: u8;
    static understudy_vdso_end: u8;
}

/// Maps the code page and the data page, above the range that the guest can change.
pub fn map_vdso(memory: &mut AddressSpace, content: &mut dyn ContentSource) -> Result<(), Errno> {
    let (start, end) = (&raw const understudy_vdso_start, &raw const understudy_vdso_end);
    // SAFETY: The two symbols delimit the read-only image in vdso.s.
    let image = unsafe { std::slice::from_raw_parts(start, end as usize - start as usize) };
    let range = VDSO_START..VDSO_START + 2 * PAGE_BYTES;
    memory.map_region(Region::new(range, Protection::READ_WRITE, RegionKind::Vdso), content)?;
    memory.write_bytes(VDSO_START, image)?;
    memory.protect_range(VDSO_START..VDSO_START + PAGE_BYTES, Protection::READ_EXECUTE)
}

/// The values that one run of a thread started with.
pub struct PublishedClock {
    time: u64,
    limit: u64,
}

/// Lets the thread that is about to run read `clock`, at `read_cost` nanoseconds a read. With
/// `traps_reads`, every read enters the runtime instead.
pub fn publish_clock(clock: &Clock, read_cost: u64, traps_reads: bool) -> PublishedClock {
    let time = clock.get_time().0;
    let mean_cost = read_cost + MEAN_SURCHARGE_NANOSECONDS;
    let read_count = if traps_reads { 0 } else { MAX_READ_COUNT };
    let limit = time.saturating_add(READ_BUDGET_NANOSECONDS.min(mean_cost * read_count));
    // SAFETY: A thread exists only after `map_vdso`, and the guest cannot unmap or protect the page.
    unsafe { CLOCK_DATA.write([time, limit, read_cost, clock.get_wall_offset()]) };
    PublishedClock { time, limit }
}

impl PublishedClock {
    /// Returns the cost of the reads of the run. A guest that overwrites the page stays in bounds.
    pub fn get_consumed_nanoseconds(&self) -> u64 {
        // SAFETY: As in `publish_clock`.
        let [time, ..] = unsafe { CLOCK_DATA.read() };
        time.clamp(self.time, self.limit) - self.time
    }
}
