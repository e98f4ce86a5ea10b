//! Patches of guest code, which make interception cheaper.
//!
//! A hot `syscall` becomes a jump to the call gate. `cpuid`, `rdtsc` and `rdtscp` become a trapping
//! byte, so that the hardware traps, which slow every context switch of the host, can stay off.
//! So do `xgetbv`, `xsave` and the other saves of the floating-point state, which have no hardware trap.
//! Patches are state like any other: every replica makes them at the same point, and snapshots hold
//! them. Only read-only mappings of files are patched.

mod decode;
mod go_functions;
mod guard;
mod scan;
mod syscall_site;
mod xsave;

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use understudy_protocol::ids::ContentHash;
use understudy_protocol::prefetch::PrefetchList;

use self::guard::Guard;
use self::scan::Scan;
use self::syscall_site::{JUMP_BYTES, STUB_BYTES};
pub use self::xsave::XsaveError;
use crate::cpu::InstructionTraps;
use crate::executor::Executor;
use crate::memory::{Backing, Region};

/// The first byte of `cpuid`, `rdtsc`, `rdtscp`, `xgetbv` and `xsave`.
const ESCAPE_BYTE: u8 = 0x0f;
/// `hlt`, which raises the same fault as the hardware traps.
const TRAP_BYTE: u8 = 0xf4;
const XGETBV_ENCODING: [u8; 3] = [ESCAPE_BYTE, 0x01, 0xd0];

/// An instruction whose result would differ between replicas.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TrappedInstruction {
    Cpuid,
    Rdtsc,
    Rdtscp,
}

impl TrappedInstruction {
    const ALL: [Self; 3] = [Self::Cpuid, Self::Rdtsc, Self::Rdtscp];

    pub fn get_encoding(self) -> &'static [u8] {
        match self {
            Self::Cpuid => &[ESCAPE_BYTE, 0xa2],
            Self::Rdtsc => &[ESCAPE_BYTE, 0x31],
            Self::Rdtscp => &[ESCAPE_BYTE, 0x01, 0xf9],
        }
    }
}

/// A jump to `stub` that replaces `original` at `site`.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Jump {
    site: u64,
    stub: u64,
    original: [u8; JUMP_BYTES],
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct CodePatches {
    /// The bytes that [`TRAP_BYTE`] replaces, by address.
    trap_addresses: BTreeMap<u64, u8>,
    /// In ascending order. Every entry into the guest searches them.
    jumps: Vec<Jump>,
    /// How often each unpatched `syscall` has trapped.
    trap_counts: BTreeMap<u64, u8>,
    guards: BTreeMap<u64, Guard>,
    /// The guarded pages that this step has executed.
    open_pages: Vec<u64>,
    /// The instructions that `open_pages` may hold.
    step_traps: InstructionTraps,
    /// The instructions that other executable memory may hold unpatched. Only `execve` clears them.
    pub traps: InstructionTraps,
}

impl CodePatches {
    /// Returns the hardware traps that must be on while the guest runs.
    pub fn get_required_traps(&self) -> InstructionTraps {
        let mut traps = self.traps;
        traps |= self.step_traps;
        traps
    }

    pub fn list_working_set(&self, list: &mut PrefetchList) {
        list.add_slice(&self.jumps);
    }
}

/// The scans of the files that children have mapped, by content and range. Scanning the C library takes longer than
/// the rest of a short command. It is a cache of this host.
#[derive(Debug, Default)]
pub struct ScanCache(BTreeMap<(ContentHash, usize, usize), Scan>);

impl ScanCache {
    /// Beyond this count the cache is cleared.
    const MAX_SCAN_COUNT: usize = 256;
    /// A scan with more matches is not kept.
    const MAX_MATCH_COUNT: usize = 1_024;

    fn insert_scan(&mut self, key: (ContentHash, usize, usize), scan: Scan) {
        if self.0.len() >= Self::MAX_SCAN_COUNT {
            self.0.clear();
        }
        if scan.offsets.len() + scan.uncertain.len() <= Self::MAX_MATCH_COUNT {
            self.0.insert(key, scan);
        }
    }
}

impl Executor<'_> {
    /// Ensures that every [`TrappedInstruction`] in the new, executable `region` traps.
    pub fn intercept_instructions(&mut self, region: &Region) {
        let (content, start) = match &region.backing {
            Backing::File { content, offset } if !region.protection.is_writable() => {
                (content, *offset)
            }
            _ => return self.task.space.code.traps = InstructionTraps::ALL,
        };
        let file = self.content.open_content(&content.hash).map_bytes(content.size);
        let offsets = start as usize..file.len().min((start + region.end - region.start) as usize);
        let key = (content.hash, offsets.start, offsets.end);
        let scan = (self.task.scan_cache.0.remove(&key))
            .unwrap_or_else(|| scan::scan_bytes(&file, offsets, self.task.machine_version));
        for &offset in &scan.offsets {
            let address = region.start + offset;
            self.memory.force_write(address, &[TRAP_BYTE]);
            self.task.space.code.trap_addresses.insert(address, file[(start + offset) as usize]);
        }
        for &(offset, instruction) in &scan.uncertain {
            self.add_guard(region.start + offset, instruction);
        }
        if self.task.has_created_process {
            self.task.scan_cache.insert_scan(key, scan);
        }
    }

    /// Returns the instruction at `address`, patched or not, if it is one that traps.
    pub fn find_trapped_instruction(&self, address: u64) -> Option<TrappedInstruction> {
        let is_patched = self.task.space.code.trap_addresses.get(&address) == Some(&ESCAPE_BYTE);
        TrappedInstruction::ALL.into_iter().find(|instruction| {
            let encoding = instruction.get_encoding();
            let bytes = self.memory.get_bytes(address, encoding.len());
            bytes
                .is_ok_and(|bytes| bytes[1..] == encoding[1..] && (is_patched || bytes == encoding))
        })
    }

    /// Executes the patched `xgetbv` at which the current thread has trapped, and returns whether there
    /// is one that does not fault.
    pub fn emulate_xgetbv(&mut self) -> bool {
        let context = &mut self.task.threads.get_current_mut().context;
        let registers = &mut context.registers;
        let is_xgetbv = self.task.space.code.trap_addresses.get(&registers.rip)
            == Some(&ESCAPE_BYTE)
            && (self.memory.get_bytes(registers.rip, XGETBV_ENCODING.len()))
                .is_ok_and(|bytes| bytes[1..] == XGETBV_ENCODING[1..]);
        let read_register = || context.extended_state.read_control_register(registers.rcx as u32);
        let Some(value) = is_xgetbv.then(read_register).flatten() else { return false };
        (registers.rax, registers.rdx) = (value & 0xffff_ffff, value >> 32);
        registers.rip += XGETBV_ENCODING.len() as u64;
        true
    }

    /// Restores the code of every patch that `range` touches, before the guest changes the range.
    pub fn remove_patches(&mut self, range: &Range<u64>) {
        self.remove_guards(range);
        let is_executable = |region: &Region| region.protection.is_executable();
        if !self.memory.iterate_overlapping(range.clone()).any(is_executable) {
            return;
        }
        for (address, original) in
            self.task.space.code.trap_addresses.extract_if(range.clone(), |_, _| true)
        {
            self.memory.force_write(address, &[original]);
        }
        let overlaps = |start: u64, length: u64| start < range.end && range.start < start + length;
        let is_affected = |jump: &mut Jump| {
            overlaps(jump.site, JUMP_BYTES as u64) || overlaps(jump.stub, STUB_BYTES)
        };
        for jump in self.task.space.code.jumps.extract_if(.., is_affected) {
            self.memory.force_write(jump.site, &jump.original);
        }
    }
}
