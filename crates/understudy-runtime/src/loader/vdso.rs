//! The guest's vDSO, which reads the virtual clocks without entering the runtime.

use std::arch::global_asm;

use understudy_kernel::Errno;
use understudy_protocol::log::MachineVersion;

use crate::busy_wait::{LONG_READ_NANOSECONDS, LONG_READ_PERIOD, MEAN_SURCHARGE_NANOSECONDS};
use crate::clock::Clock;
use crate::computation::{CallSite, MAX_LOOP_SITE_COUNT, SLOT_COUNT};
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

/// The start of the data page: the time, its limit, the cost of a read and the wall offset.
const CLOCK_DATA: *mut [u64; 4] = (VDSO_START + PAGE_BYTES) as *mut [u64; 4];

/// The count of reads until the next long one, which a read through the runtime also decrements from the
/// third machine version.
const LONG_READ_COUNTDOWN: *const u64 = CLOCK_DATA.wrapping_add(1).cast();

/// A [`CallSite`] in the data page.
#[repr(C)]
struct PublishedSite {
    stack_pointer: u64,
    checksum: u64,
    slots: [u64; SLOT_COUNT],
}

const SITE_COUNT: *mut u64 = LONG_READ_COUNTDOWN.wrapping_add(1).cast_mut();
const SITES: *mut PublishedSite = SITE_COUNT.wrapping_add(1).cast();

global_asm!(
    include_str!("vdso.s"),
    page_bytes = const PAGE_BYTES,
    call_gate = const CALL_GATE,
    long_read_period = const LONG_READ_PERIOD,
    long_read_nanoseconds = const LONG_READ_NANOSECONDS,
    slot_count = const SLOT_COUNT,
    site_bytes = const size_of::<PublishedSite>(),
    wall_clocks = const WALL_CLOCKS,
    vdso_clocks = const WALL_CLOCKS | MONOTONIC_CLOCKS,
);

unsafe extern "C" {
    static understudy_vdso_start: u8;
    static understudy_vdso_symbol_table_entry: u8;
    static understudy_vdso_checked_symbols: u8;
    static understudy_vdso_end: u8;
}

/// Maps the code page and the data page, above the range that the guest can change.
pub fn map_vdso(
    memory: &mut AddressSpace,
    content: &mut dyn ContentSource,
    machine_version: MachineVersion,
) -> Result<(), Errno> {
    let (start, end) = (&raw const understudy_vdso_start, &raw const understudy_vdso_end);
    // SAFETY: The two symbols delimit the read-only image in vdso.s.
    let image = unsafe { std::slice::from_raw_parts(start, end as usize - start as usize) };
    let range = VDSO_START..VDSO_START + 2 * PAGE_BYTES;
    memory.map_region(Region::new(range, Protection::READ_WRITE, RegionKind::Vdso), content)?;
    let table_offset = (&raw const understudy_vdso_checked_symbols).addr() - start.addr();
    if machine_version >= MachineVersion::Third {
        let entry_offset = (&raw const understudy_vdso_symbol_table_entry).addr() - start.addr();
        memory.write_bytes(VDSO_START, image)?;
        memory.write_value(VDSO_START + entry_offset as u64, table_offset as u64)?;
    } else {
        memory.write_bytes(VDSO_START, &image[..table_offset])?;
    }
    memory.protect_range(VDSO_START..VDSO_START + PAGE_BYTES, Protection::READ_EXECUTE)
}

/// A function of the vDSO, with its index in the symbol table.
#[derive(Debug, Clone, Copy)]
pub enum Function {
    Gettimeofday = 2,
    Time = 3,
    Getcpu = 5,
}

/// Returns the address of `function` in the guest, from the third machine version.
pub fn get_function_address(function: Function) -> u64 {
    let symbols = (&raw const understudy_vdso_checked_symbols).cast::<libc::Elf64_Sym>();
    // SAFETY: The table in vdso.s is aligned, and has six entries.
    VDSO_START + unsafe { symbols.add(function as usize).read() }.st_value
}

/// Returns whether `address` is in the code page. A thread must not be switched out within a clock read.
pub fn contains_address(address: u64) -> bool {
    (VDSO_START..VDSO_START + PAGE_BYTES).contains(&address)
}

/// The values that one run of a thread started with.
pub struct PublishedClock {
    time: u64,
    limit: u64,
    read_cost: u64,
    countdown: u64,
}

fn read_countdown() -> u64 {
    // SAFETY: As in `publish_clock`.
    unsafe { LONG_READ_COUNTDOWN.read() }.clamp(1, LONG_READ_PERIOD)
}

/// Lets the thread that is about to run read `clock`, at `read_cost` nanoseconds a read. After
/// about `max_read_count` reads at the latest, a read enters the runtime.
pub fn publish_clock(clock: &Clock, read_cost: u64, max_read_count: u64) -> PublishedClock {
    let time = clock.get_time().0;
    let mean_cost = read_cost + MEAN_SURCHARGE_NANOSECONDS;
    let read_count = max_read_count.min(MAX_READ_COUNT);
    let limit = time.saturating_add(READ_BUDGET_NANOSECONDS.min(mean_cost * read_count));
    // SAFETY: A thread exists only after `map_vdso`, and the guest cannot unmap or protect the page.
    unsafe { CLOCK_DATA.write([time, limit, read_cost, clock.get_wall_offset()]) };
    PublishedClock { time, limit, read_cost, countdown: read_countdown() }
}

/// Makes a read at any site but `sites` enter the runtime, unless `sites` is empty.
pub fn publish_sites(sites: &[CallSite]) {
    assert!(sites.len() <= MAX_LOOP_SITE_COUNT);
    // SAFETY: As in `publish_clock`. The page has room for `MAX_LOOP_SITE_COUNT` entries.
    unsafe {
        SITE_COUNT.write(sites.len() as u64);
        for (index, &CallSite { stack_pointer, checksum, slots, .. }) in sites.iter().enumerate() {
            SITES.add(index).write(PublishedSite { stack_pointer, checksum, slots });
        }
    }
}

fn write_countdown(countdown: u64) {
    // SAFETY: As in `publish_clock`.
    unsafe { LONG_READ_COUNTDOWN.cast_mut().write(countdown) };
}

/// Counts a read that the runtime answers towards the next long read, and returns its surcharge.
pub fn take_read_surcharge() -> u64 {
    let countdown = read_countdown() - 1;
    write_countdown(if countdown == 0 { LONG_READ_PERIOD } else { countdown });
    if countdown == 0 { LONG_READ_NANOSECONDS } else { 0 }
}

impl PublishedClock {
    /// Reverts the countdown for a read that has passed the limit, since [`take_read_surcharge`] counts it.
    pub fn revert_unanswered_read(self) {
        // SAFETY: As in `publish_clock`.
        let [time, ..] = unsafe { CLOCK_DATA.read() };
        if time > self.limit {
            write_countdown(read_countdown() % LONG_READ_PERIOD + 1);
        }
    }

    /// Returns the number of reads that the vDSO has answered in the run, and their cost in nanoseconds.
    /// A guest that overwrites the page stays in bounds.
    pub fn count_reads(&self) -> (u64, u64) {
        // SAFETY: As in `publish_clock`.
        let [time, ..] = unsafe { CLOCK_DATA.read() };
        let nanoseconds = time.clamp(self.time, self.limit) - self.time;
        if nanoseconds == 0 {
            return (0, 0);
        }
        // The countdown gives the count modulo its period, and the cost gives the whole periods.
        let (countdown, period_cost) =
            (read_countdown(), LONG_READ_PERIOD * self.read_cost + LONG_READ_NANOSECONDS);
        let period_count = ((time - self.time).saturating_add(countdown * self.read_cost))
            .saturating_sub(self.countdown * self.read_cost)
            / period_cost;
        let read_count = (period_count * LONG_READ_PERIOD + self.countdown)
            .saturating_sub(countdown + u64::from(time > self.limit));
        (read_count.min(2 * MAX_READ_COUNT), nanoseconds)
    }
}
