//! Decodes the guest instructions of one block.
//!
//! The class of an instruction depends on its bytes and its region alone. The bounds of a block depend on
//! where it was entered, so nothing that the guest can observe may depend on them.

use std::ops::Range;

use iced_x86::{
    Code, Decoder, DecoderOptions, FlowControl, Instruction, InstructionInfoFactory, Mnemonic,
    OpAccess, OpKind, Register,
};

use crate::cpu::MAX_INSTRUCTION_BYTES;
use crate::memory::{AddressSpace, PAGE_BYTES, RegionKind, align_down};

pub const MAX_INSTRUCTION_COUNT: usize = 64;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum InstructionClass {
    /// It continues with the next instruction, unless it faults.
    Plain,
    /// A plain instruction that locks the bus. A thread holds no spinlock right before it takes one.
    Atomic,
    /// A repeated `scas`, `cmps` or `lods`. It is a loop of single iterations, each of which is counted.
    Scan,
    Jump,
    ConditionalJump,
    IndirectJump,
    Call,
    IndirectCall,
    Return,
    Syscall,
    /// It stores the address of the last x87 instruction, which would be one in the code cache.
    StateSave,
    /// It traps, sets the trap flag or is too rare to translate, and so is single-stepped where it is.
    Untranslated,
}

#[derive(Debug, Clone, Copy)]
pub struct GuestInstruction {
    pub decoded: Instruction,
    pub class: InstructionClass,
    /// Whether a slice can end before it.
    pub is_counted: bool,
    /// The index in its bytes of the displacement of a memory operand that is relative to `rip`.
    pub displacement_index: usize,
}

/// Instructions that follow each other in memory. All start in one page, and only a single one may leave it.
pub struct Block<'a> {
    pub start: u64,
    /// The executable bytes from `start` on.
    code: &'a [u8],
    pub instructions: Vec<GuestInstruction>,
}

/// Returns whether `instruction` repeats a read of a string, with 64-bit addresses and the default segment.
fn is_scan(instruction: &Instruction) -> bool {
    let is_wide_string = |kind| matches!(kind, OpKind::MemorySegRSI | OpKind::MemoryESRDI);
    use Mnemonic::*;
    let is_read = matches!(
        instruction.mnemonic(),
        Scasb
            | Scasw
            | Scasd
            | Scasq
            | Cmpsb
            | Cmpsw
            | Cmpsd
            | Cmpsq
            | Lodsb
            | Lodsw
            | Lodsd
            | Lodsq
    );
    (instruction.has_repe_prefix() || instruction.has_repne_prefix())
        && instruction.op_kinds().any(is_wide_string)
        && instruction.segment_prefix() == Register::None
        && is_read
}

fn classify_instruction(instruction: &Instruction, counts_scans: bool) -> InstructionClass {
    use InstructionClass::*;
    use Mnemonic::*;
    if instruction.memory_base() == Register::EIP {
        return Untranslated;
    }
    match (instruction.code(), instruction.mnemonic()) {
        (Code::Jmp_rel8_64 | Code::Jmp_rel32_64, _) => Jump,
        (Code::Jmp_rm64, _) => IndirectJump,
        (Code::Call_rel32_64, _) => InstructionClass::Call,
        (Code::Call_rm64, _) => IndirectCall,
        (Code::Retnq | Code::Retnq_imm16, _) => Return,
        (Code::Syscall, _) => InstructionClass::Syscall,
        (_, Fnstenv | Fnsave | Fxsave | Fxsave64 | Xsave | Xsave64) => StateSave,
        (_, Xsavec | Xsavec64 | Xsaveopt | Xsaveopt64) => StateSave,
        (_, Cpuid | Rdtsc | Rdtscp | Hlt | Popf | Popfq) => Untranslated,
        (_, Xchg) if instruction.op0_kind() == OpKind::Memory => Atomic,
        _ => match instruction.flow_control() {
            FlowControl::Next if instruction.has_lock_prefix() => Atomic,
            FlowControl::Next if counts_scans && is_scan(instruction) => Scan,
            FlowControl::Next => Plain,
            FlowControl::ConditionalBranch => ConditionalJump,
            _ => Untranslated,
        },
    }
}

/// Every loop holds a counted instruction, unless it is closed by a call that never returns.
fn is_counted(instruction: &Instruction, class: InstructionClass) -> bool {
    use InstructionClass::*;
    match class {
        Jump | ConditionalJump => instruction.near_branch_target() <= instruction.ip(),
        IndirectJump | Return | Atomic | Scan => true,
        _ => false,
    }
}

fn writes_memory(instruction: &Instruction, factory: &mut InstructionInfoFactory) -> bool {
    let mut accesses = factory.info(instruction).used_memory().iter().map(|used| used.access());
    accesses.any(|access| !matches!(access, OpAccess::Read | OpAccess::CondRead))
}

impl<'a> Block<'a> {
    /// Decodes the block at `start`, or returns the first instruction if that is not translated. A block that
    /// `ends_at_writes` cannot change its own later instructions.
    pub fn decode_block(
        memory: &'a AddressSpace,
        start: u64,
        ends_at_writes: bool,
        counts_scans: bool,
        factory: &mut InstructionInfoFactory,
    ) -> Result<Self, (InstructionClass, u64)> {
        use InstructionClass::*;
        let find_code =
            |address| memory.find_region(address).filter(|it| it.protection.is_executable());
        let region = find_code(start).ok_or((Untranslated, start))?;
        // A thread is never switched out within a clock read or a stub, which other threads may change.
        let can_end_slice = !matches!(region.kind, RegionKind::Vdso | RegionKind::Stub);
        let page_end = align_down(start) + PAGE_BYTES;
        let end = page_end + find_code(page_end).map_or(0, |_| MAX_INSTRUCTION_BYTES);
        let code = memory.get_bytes(start, (end - start) as usize).expect("code is readable");

        let mut decoder = Decoder::with_ip(64, code, start, DecoderOptions::NONE);
        let mut instructions = Vec::with_capacity(16);
        while instructions.len() < MAX_INSTRUCTION_COUNT && decoder.ip() < page_end {
            let decoded = decoder.decode();
            let class = classify_instruction(&decoded, counts_scans);
            let is_translated = !matches!(class, Syscall | StateSave | Untranslated);
            if instructions.is_empty() && !is_translated {
                return Err((class, decoded.next_ip()));
            }
            if !is_translated || (decoded.next_ip() > page_end && !instructions.is_empty()) {
                break;
            }
            let is_counted = can_end_slice && is_counted(&decoded, class);
            let displacement_index = match decoded.is_ip_rel_memory_operand() {
                true => decoder.get_constant_offsets(&decoded).displacement_offset(),
                false => 0,
            };
            instructions.push(GuestInstruction { decoded, class, is_counted, displacement_index });
            let is_last = match class {
                Plain | Atomic => ends_at_writes && writes_memory(&decoded, factory),
                // A slice resumes at such a jump, and another block already has the code after it.
                ConditionalJump => is_counted && instructions.len() == 1,
                _ => true,
            };
            if is_last {
                break;
            }
        }
        Ok(Self { start, code, instructions })
    }

    pub fn get_range(&self) -> Range<u64> {
        self.start..self.instructions.last().map_or(self.start, |last| last.decoded.next_ip())
    }

    pub fn get_bytes(&self, instruction: &GuestInstruction) -> &'a [u8] {
        &self.code[(instruction.decoded.ip() - self.start) as usize..][..instruction.decoded.len()]
    }
}
