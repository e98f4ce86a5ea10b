//! Executes the instructions of delay loops without a trap: `pause`, branches, and counting in registers.
//!
//! A spin with backoff consists of thousands of them, and a single step costs microseconds.

use std::arch::asm;
use std::ops::Range;

use super::Registers;
use crate::memory::AddressSpace;

/// The length of the longest instruction that [`execute_instruction`] knows.
pub const MAX_INSTRUCTION_BYTES: usize = 7;

const CARRY_FLAG: u64 = 0x1;
const PARITY_FLAG: u64 = 0x4;
const ZERO_FLAG: u64 = 0x40;
const SIGN_FLAG: u64 = 0x80;
const OVERFLOW_FLAG: u64 = 0x800;
/// The flags above and the auxiliary carry flag.
const ARITHMETIC_FLAGS: u64 = 0x8d5;
const PARITY_CONDITION: u8 = 5;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Operation {
    Add,
    Subtract,
    Compare,
    Test,
    Increment,
    Decrement,
}

/// An operation on the register `target`, with the register `source` or a constant.
#[derive(Debug, Clone, Copy)]
pub struct Arithmetic {
    pub operation: Operation,
    pub target: u8,
    pub source: Option<u8>,
    pub left: u64,
    pub right: u64,
    pub result: u64,
}

#[derive(Debug, Clone, Copy)]
pub enum InstructionKind {
    Pause,
    Branch {
        reads_parity: bool,
    },
    Arithmetic(Arithmetic),
    /// Only [`super::counted_loop`] executes it.
    Load {
        target: u8,
        base: Option<u8>,
    },
}

/// An executed instruction, and the registers after it.
pub struct Instruction {
    pub registers: Registers,
    pub kind: InstructionKind,
}

/// Returns the bytes at `address` if they are executable, and the addresses of their region.
pub fn fetch_code(
    memory: &AddressSpace,
    address: u64,
) -> Option<([u8; MAX_INSTRUCTION_BYTES], Range<u64>)> {
    let region = memory.find_region(address).filter(|region| {
        region.protection.is_executable() && region.end - address >= MAX_INSTRUCTION_BYTES as u64
    })?;
    Some((memory.read_value(address).ok()?, region.get_range()))
}

/// Returns the REX prefix of `code` or 0, and the bytes that follow.
pub fn split_prefix(code: [u8; MAX_INSTRUCTION_BYTES]) -> (u8, [u8; MAX_INSTRUCTION_BYTES - 1]) {
    match code {
        [prefix @ 0x40..=0x4f, rest @ ..] => (prefix, rest),
        [rest @ .., _] => (0, rest),
    }
}

/// Returns the result and the flags of `operation`, as this CPU computes them.
fn compute_result(operation: Operation, mut left: u64, right: u64, is_wide: bool) -> (u64, u64) {
    let flags: u64;
    macro_rules! run_instruction {
        ($instruction:literal) => {
            // SAFETY: It changes only its operands, the flags and one word below the stack pointer.
            unsafe { asm!($instruction, "pushfq", "pop {2}", inout(reg) left, in(reg) right, lateout(reg) flags) }
        };
    }
    match (operation, is_wide) {
        (Operation::Add | Operation::Increment, true) => run_instruction!("add {0}, {1}"),
        (Operation::Add | Operation::Increment, false) => run_instruction!("add {0:e}, {1:e}"),
        (Operation::Test, true) => run_instruction!("test {0}, {1}"),
        (Operation::Test, false) => run_instruction!("test {0:e}, {1:e}"),
        (_, true) => run_instruction!("sub {0}, {1}"),
        (_, false) => run_instruction!("sub {0:e}, {1:e}"),
    }
    (left, flags)
}

/// Evaluates the condition in the low four bits of the `opcode` of a branch.
fn is_condition_met(opcode: u8, flags: u64) -> bool {
    let is_less = (flags & SIGN_FLAG != 0) != (flags & OVERFLOW_FLAG != 0);
    let is_met = match opcode >> 1 & 7 {
        0 => flags & OVERFLOW_FLAG != 0,
        1 => flags & CARRY_FLAG != 0,
        2 => flags & ZERO_FLAG != 0,
        3 => flags & (CARRY_FLAG | ZERO_FLAG) != 0,
        4 => flags & SIGN_FLAG != 0,
        PARITY_CONDITION => flags & PARITY_FLAG != 0,
        6 => is_less,
        _ => is_less || flags & ZERO_FLAG != 0,
    };
    is_met != (opcode & 1 != 0)
}

/// Executes the instruction at the start of `code`, or returns `None` if it is another kind.
pub fn execute_instruction(
    mut registers: Registers,
    code: [u8; MAX_INSTRUCTION_BYTES],
) -> Option<Instruction> {
    let execute_branch = |opcode: u8, length: i64, offset: i64| {
        let offset = if is_condition_met(opcode, registers.rflags) { offset } else { 0 };
        (
            length + offset,
            InstructionKind::Branch { reads_parity: opcode >> 1 & 7 == PARITY_CONDITION },
        )
    };
    let (distance, kind) = match code {
        [0xf3, 0x90, ..] => (2, InstructionKind::Pause),
        [0xeb, offset, ..] => {
            (2 + i64::from(offset as i8), InstructionKind::Branch { reads_parity: false })
        }
        [opcode @ 0x70..=0x7f, offset, ..] => execute_branch(opcode, 2, (offset as i8).into()),
        [0x0f, opcode @ 0x80..=0x8f, offset @ .., _] => {
            execute_branch(opcode, 6, i32::from_le_bytes(offset).into())
        }
        _ => execute_arithmetic(&mut registers, code)?,
    };
    registers.rip = registers.rip.wrapping_add_signed(distance);
    Some(Instruction { registers, kind })
}

/// Executes `code` except for its effect on `rip`, and returns its length and kind.
fn execute_arithmetic(
    registers: &mut Registers,
    code: [u8; MAX_INSTRUCTION_BYTES],
) -> Option<(i64, InstructionKind)> {
    let (prefix, [opcode, operands, immediate @ ..]) = split_prefix(code);
    // Both operands must be registers.
    if operands >> 6 != 3 {
        return None;
    }
    let (target, extension) = (operands & 7 | (prefix & 1) << 3, operands >> 3 & 7);
    let source = (opcode < 0x80 || opcode == 0x85).then_some(extension | (prefix & 4) << 1);
    let operation = match (opcode, extension) {
        (0x01, _) | (0x81 | 0x83, 0) => Operation::Add,
        (0x29, _) | (0x81 | 0x83, 5) => Operation::Subtract,
        (0x39, _) | (0x81 | 0x83, 7) => Operation::Compare,
        (0x85, _) => Operation::Test,
        (0xff, 0) => Operation::Increment,
        (0xff, 1) => Operation::Decrement,
        _ => return None,
    };
    let (right, length, changed_flags) = match opcode {
        0x81 => (i32::from_le_bytes(immediate) as u64, 6, ARITHMETIC_FLAGS),
        0x83 => (immediate[0] as i8 as u64, 3, ARITHMETIC_FLAGS),
        0xff => (1, 2, ARITHMETIC_FLAGS & !CARRY_FLAG),
        _ => (registers.get_by_number(source?), 2, ARITHMETIC_FLAGS),
    };
    let left = registers.get_by_number(target);
    let (result, flags) = compute_result(operation, left, right, prefix & 8 != 0);
    if !matches!(operation, Operation::Compare | Operation::Test) {
        registers.set_by_number(target, result);
    }
    registers.rflags = registers.rflags & !changed_flags | flags & changed_flags;
    let arithmetic = Arithmetic { operation, target, source, left, right, result };
    Some((length + i64::from(prefix != 0), InstructionKind::Arithmetic(arithmetic)))
}

#[cfg(test)]
mod tests {
    use memmap2::MmapMut;

    use super::*;

    /// Runs `instruction` on this CPU with `rcx`, `rdx`, `r9`, `r10` and the flags of `registers`. A branch
    /// must skip three bytes.
    fn execute_natively(mut registers: Registers, instruction: &[u8]) -> Registers {
        // `lea eax, [rax - 3]` and `ret`.
        let code = [instruction, &[0x8d, 0x40, 0xfd, 0xc3]].concat();
        let mut page = MmapMut::map_anon(code.len()).unwrap();
        page.copy_from_slice(&code);
        let page = page.make_exec().unwrap();
        registers.rip += instruction.len() as u64 + 3;
        // SAFETY: The code changes only these registers and the arithmetic flags, and returns.
        unsafe {
            asm!(
                "push {flags}", "popfq", "call {code}", "pushfq", "pop {flags}",
                flags = inout(reg) registers.rflags, code = in(reg) page.as_ptr(),
                inout("rax") registers.rip, inout("rcx") registers.rcx, inout("rdx") registers.rdx,
                inout("r9") registers.r9, inout("r10") registers.r10,
            );
        }
        registers
    }

    #[test]
    fn every_instruction_has_the_effect_that_it_has_on_the_cpu() {
        let mut instructions = vec![vec![0xf3, 0x90], vec![0xeb, 3]];
        for condition in 0..16 {
            instructions
                .extend([vec![0x70 + condition, 3], vec![0x0f, 0x80 + condition, 3, 0, 0, 0]]);
        }
        for prefix in [&[][..], &[0x41], &[0x44], &[0x48], &[0x4d]] {
            let mut add_instruction = |bytes: &[u8]| instructions.push([prefix, bytes].concat());
            [0x01, 0x29, 0x39, 0x85].iter().for_each(|&opcode| add_instruction(&[opcode, 0xd1]));
            [0xc1, 0xca].iter().for_each(|&operands| add_instruction(&[0xff, operands]));
            for operands in [0xc1, 0xea, 0xf9] {
                add_instruction(&[0x83, operands, 0xff]);
                add_instruction(&[0x81, operands, 1, 0, 0, 0x80]);
            }
        }
        let mut random = fastrand::Rng::with_seed(1);
        for instruction in instructions.iter().cycle().take(20_000) {
            let [rcx, rdx, r9, r10] = [(); 4].map(|()| {
                let values = [0, 1 << 31, 1 << 32, 1 << 63, random.u64(..)];
                values[random.usize(..5)].wrapping_add_signed(random.i64(-1..=1))
            });
            let rflags = random.u64(..) & ARITHMETIC_FLAGS;
            let mut registers = Registers { rcx, rdx, r9, r10, rflags, ..Registers::default() };
            registers.normalize_flags();
            let mut code = [0; MAX_INSTRUCTION_BYTES];
            code[..instruction.len()].copy_from_slice(instruction);
            let expected = execute_natively(registers, instruction);
            assert_eq!(
                execute_instruction(registers, code).map(|instruction| instruction.registers),
                Some(expected),
                "{instruction:x?}"
            );
        }
    }

    #[test]
    fn an_instruction_with_a_memory_operand_is_left_to_the_cpu() {
        assert!(execute_instruction(Registers::default(), [0x83, 0x00, 1, 0, 0, 0, 0]).is_none());
    }
}
