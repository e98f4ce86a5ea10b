//! Copies each page before a single-stepped thread first writes it.
//!
//! The address of a write follows from its instruction. Only for an unusual one is all guest memory write-protected
//! on the host, which takes time in proportion to the heap, and discards the translations of writable code.

use std::ops::Range;

use iced_x86::{InstructionInfoFactory, Mnemonic, OpAccess, OpKind, Register};
use understudy_protocol::log::MachineVersion;

use super::step_cycle;
use crate::cpu::{Context, Exit, decode_at_address};
use crate::memory::{AddressSpace, PAGE_BYTES, Protection, align_down, host};

pub(super) struct WriteWatch<'a> {
    pub memory: &'a mut AddressSpace,
    /// At most one entry for each page that the instructions of one cycle and its dry runs write.
    pub original_pages: Vec<(u64, Vec<u8>)>,
    factory: InstructionInfoFactory,
    /// Whether all other pages are write-protected.
    is_protecting: bool,
}

/// Returns the value of a register in an address, which for a segment is its base.
fn read_register(context: &Context, register: Register) -> Option<u64> {
    match register {
        Register::FS => Some(context.fs_base),
        Register::GS => Some(context.gs_base),
        _ if register.is_segment_register() => Some(0),
        _ if register.is_gpr64() => Some(context.registers.get_by_number(register.number() as u8)),
        _ => None,
    }
}

/// Returns the addresses that the next instruction of `context` writes, or `None` if they are not certain.
fn list_writes(
    context: &Context,
    memory: &AddressSpace,
    factory: &mut InstructionInfoFactory,
) -> Option<Vec<Range<u64>>> {
    use Mnemonic::*;
    let instruction = decode_at_address(memory, context.registers.rip);
    let has_bit_offset = matches!(instruction.mnemonic(), Bts | Btr | Btc)
        && (instruction.op0_kind(), instruction.op1_kind()) == (OpKind::Memory, OpKind::Register);
    if has_bit_offset || matches!(instruction.mnemonic(), INVALID | Clzero) {
        return None;
    }
    let mut ranges = Vec::new();
    for used in factory.info(&instruction).used_memory() {
        match used.access() {
            OpAccess::None | OpAccess::NoMemAccess | OpAccess::Read | OpAccess::CondRead => {
                continue;
            }
            OpAccess::Write | OpAccess::ReadWrite => {}
            // A failed comparison writes the old value back.
            _ if matches!(instruction.mnemonic(), Cmpxchg | Cmpxchg8b | Cmpxchg16b) => {}
            _ => return None,
        }
        let start = used.virtual_address(0, |register, _, _| read_register(context, register))?;
        let length = Some(used.memory_size().size() as u64).filter(|&length| length > 0)?;
        ranges.push(start..start.checked_add(length)?);
    }
    Some(ranges)
}

impl<'a> WriteWatch<'a> {
    pub fn new(memory: &'a mut AddressSpace) -> Self {
        let factory = InstructionInfoFactory::new();
        Self { memory, original_pages: Vec::new(), factory, is_protecting: false }
    }

    /// Takes one step of `context`, which may write any writable page.
    pub fn step_thread(&mut self, context: &mut Context, version: MachineVersion) -> Option<Exit> {
        if !self.is_protecting {
            match list_writes(context, self.memory, &mut self.factory) {
                Some(ranges) => {
                    let list_pages = |range: Range<u64>| {
                        (align_down(range.start)..range.end).step_by(PAGE_BYTES as usize)
                    };
                    for page in ranges.into_iter().flat_map(list_pages) {
                        self.add_page(page);
                    }
                }
                None => self.protect_memory(),
            }
        }
        loop {
            match step_cycle(context, self.memory, version) {
                Some(Exit::Fault(fault))
                    if self.is_protecting
                        && fault.signal == libc::SIGSEGV
                        && self.add_page(align_down(fault.address)) => {}
                exit => return exit,
            }
        }
    }

    /// Returns the current content of the written pages.
    pub fn copy_pages(&self) -> Vec<Vec<u8>> {
        let read_page = |page| self.memory.get_bytes(page, PAGE_BYTES as usize).unwrap_or_default();
        self.original_pages.iter().map(|(page, _)| read_page(*page).to_vec()).collect()
    }

    /// Undoes the writes since [`Self::copy_pages`] returned `copies`. Of two aliases, the earlier copy is right.
    pub fn restore_pages(&mut self, copies: &[Vec<u8>]) {
        for (index, (page, original)) in self.original_pages.iter().enumerate().rev() {
            let bytes = copies.get(index).unwrap_or(original);
            self.memory.write_bytes(*page, bytes).expect("the guest has written the page");
        }
    }

    fn protect_memory(&mut self) {
        self.is_protecting = true;
        let regions = self.memory.iterate_regions();
        for region in regions.filter(|region| region.protection.is_writable()) {
            let protection = Protection(region.protection.0 & !libc::PROT_WRITE | libc::PROT_READ);
            host::protect_range(region.get_range(), protection);
        }
        for &(page, _) in &self.original_pages {
            let region = self.memory.find_region(page).expect("a copied page is mapped");
            host::protect_range(page..page + PAGE_BYTES, region.protection);
        }
    }

    /// Copies `page` and lets writes to it proceed. Returns false if it has a copy, or is not writable.
    fn add_page(&mut self, page: u64) -> bool {
        if self.original_pages.iter().all(|(address, _)| *address != page)
            && let Some(region) = self.memory.find_region(page)
            && region.protection.is_writable()
            && let Ok(bytes) = self.memory.get_bytes(page, PAGE_BYTES as usize)
        {
            self.original_pages.push((page, bytes.to_vec()));
            if self.is_protecting {
                host::protect_range(page..page + PAGE_BYTES, region.protection);
            }
            return true;
        }
        false
    }

    pub fn is_memory_unchanged(&self) -> bool {
        let mut pages = self.original_pages.iter();
        pages.all(|(address, bytes)| self.memory.get_bytes(*address, bytes.len()) == Ok(bytes))
    }
}

impl Drop for WriteWatch<'_> {
    fn drop(&mut self) {
        if !self.is_protecting {
            return;
        }
        let regions = self.memory.iterate_regions();
        for region in regions.filter(|region| region.protection.is_writable()) {
            host::protect_range(region.get_range(), region.protection);
        }
    }
}
