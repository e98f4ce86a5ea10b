//! Skips the iterations of a loop that polls memory a fixed number of times.
//!
//! A spin may poll a million times before it does anything else, as the I/O threads of Redis do. Such a
//! cycle is too long to single-step. If an iteration only loads, compares and counts in one register, every
//! later one takes the same path until an operand or a result that depends on the counter changes its sign or
//! becomes zero. The state just before that follows by arithmetic, and does not depend on the first iteration.

use super::Registers;
use super::delay_loop::{self, Instruction, InstructionKind, MAX_INSTRUCTION_BYTES, Operation};
use crate::memory::AddressSpace;

const MAX_ITERATION_LENGTH: usize = 16;
const MIN_SKIPPED_ITERATION_COUNT: u64 = 16;
const REGISTER_COUNT: u8 = 16;

/// The sign of an operand of 32 or 64 bits changes only at a multiple of this.
const SIGN_PERIOD: u64 = 1 << 31;

/// The carry, zero, sign and overflow flags, which follow from the signs of the operands and of the result.
const SIGN_DEPENDENT_FLAGS: u64 = 0x8c1;

/// The memory of the guest. Each access gives `None` if it would fault.
pub trait LoopMemory {
    fn fetch_code(&self, address: u64) -> Option<[u8; MAX_INSTRUCTION_BYTES]>;
    fn load_word(&self, address: u64, is_wide: bool) -> Option<u64>;
}

impl LoopMemory for AddressSpace {
    fn fetch_code(&self, address: u64) -> Option<[u8; MAX_INSTRUCTION_BYTES]> {
        delay_loop::fetch_code(self, address).map(|(code, _)| code)
    }

    fn load_word(&self, address: u64, is_wide: bool) -> Option<u64> {
        match is_wide {
            true => self.read_value(address).ok(),
            false => self.read_value::<u32>(address).ok().map(u64::from),
        }
    }
}

/// Executes `mov REGISTER, [BASE + DISPLACEMENT]` if the address is aligned, so that no flag makes it fault.
fn execute_load(
    mut registers: Registers,
    code: [u8; MAX_INSTRUCTION_BYTES],
    memory: &impl LoopMemory,
) -> Option<Instruction> {
    let (prefix, [opcode, operands, displacement @ ..]) = delay_loop::split_prefix(code);
    let base = Some(operands & 7 | (prefix & 1) << 3);
    let (base, displacement, length) = match (opcode, operands >> 6, operands & 7) {
        // An index byte would follow.
        (_, _, 4) => return None,
        (0x8b, 0, 5) => (None, i32::from_le_bytes(displacement), 6),
        (0x8b, 0, _) => (base, 0, 2),
        (0x8b, 1, _) => (base, (displacement[0] as i8).into(), 3),
        (0x8b, 2, _) => (base, i32::from_le_bytes(displacement), 6),
        _ => return None,
    };
    registers.rip += length + u64::from(prefix != 0);
    let address = (base.map_or(registers.rip, |base| registers.get_by_number(base)))
        .wrapping_add_signed(displacement.into());
    let (target, is_wide) = (operands >> 3 & 7 | (prefix & 4) << 1, prefix & 8 != 0);
    let value = memory.load_word(address, is_wide)?;
    registers.set_by_number(target, value);
    (address.is_multiple_of(if is_wide { 8 } else { 4 }))
        .then_some(Instruction { registers, kind: InstructionKind::Load { target, base } })
}

/// Runs from the backward branch at `start` to its next execution. Returns the registers there, and passes
/// each instruction to `visit_instruction`.
fn execute_iteration(
    start: Registers,
    memory: &impl LoopMemory,
    mut visit_instruction: impl FnMut(InstructionKind) -> Option<()>,
) -> Option<Registers> {
    let mut registers = start;
    for index in 0..MAX_ITERATION_LENGTH {
        let code = memory.fetch_code(registers.rip)?;
        let instruction = delay_loop::execute_instruction(registers, code)
            .or_else(|| execute_load(registers, code, memory))?;
        registers = instruction.registers;
        if index == 0 && registers.rip >= start.rip {
            return None;
        }
        visit_instruction(instruction.kind)?;
        if registers.rip == start.rip {
            return Some(registers);
        }
    }
    None
}

/// Returns how often `value` can change by `delta`, which is 1 or -1, before its sign may change or it is zero.
fn count_safe_changes(value: u64, delta: u64) -> u64 {
    value.wrapping_mul(delta.wrapping_neg()) % SIGN_PERIOD
}

/// Returns how many iterations repeat the flags of an instruction of `kind`, or `None` if the register
/// `counter`, which changes by `delta` in each, affects anything but itself and those flags.
fn count_equal_iterations(kind: InstructionKind, counter: u8, delta: u64) -> Option<u64> {
    let arithmetic = match kind {
        InstructionKind::Arithmetic(arithmetic) => arithmetic,
        InstructionKind::Load { target, base } => {
            return (target != counter && base != Some(counter)).then_some(u64::MAX);
        }
        InstructionKind::Branch { reads_parity } => return (!reads_parity).then_some(u64::MAX),
        InstructionKind::Pause => return Some(u64::MAX),
    };
    let roles = (arithmetic.target == counter, arithmetic.source == Some(counter));
    let (operand, result_delta) = match (arithmetic.operation, roles) {
        (_, (false, false)) => return Some(u64::MAX),
        (Operation::Test, (true, true)) => return Some(count_safe_changes(arithmetic.left, delta)),
        (Operation::Test, _) => return None,
        (_, (true, false)) => (arithmetic.left, delta),
        (Operation::Compare, (false, true)) => (arithmetic.right, delta.wrapping_neg()),
        _ => return None,
    };
    Some(
        count_safe_changes(operand, delta).min(count_safe_changes(arithmetic.result, result_delta)),
    )
}

/// Returns the registers near the end of the loop whose backward branch is at `start`, if it has many
/// iterations left. They are a state that the thread would reach without a write, a fault or a syscall.
pub fn skip_iterations(start: Registers, memory: &impl LoopMemory) -> Option<Registers> {
    let mut is_polling = false;
    let end = execute_iteration(start, memory, |kind| {
        is_polling |= matches!(kind, InstructionKind::Load { .. } | InstructionKind::Pause);
        Some(())
    })?;
    let get_delta = |number| end.get_by_number(number).wrapping_sub(start.get_by_number(number));
    let mut changed_registers = (0..REGISTER_COUNT).filter(|&number| get_delta(number) != 0);
    let counter = changed_registers.next()?;
    let delta = get_delta(counter);
    if !is_polling
        || changed_registers.next().is_some()
        || ![1, u64::MAX].contains(&delta)
        || (start.rflags ^ end.rflags) & SIGN_DEPENDENT_FLAGS != 0
    {
        return None;
    }
    let mut iteration_count = SIGN_PERIOD;
    execute_iteration(start, memory, |kind| {
        iteration_count = iteration_count.min(count_equal_iterations(kind, counter, delta)?);
        Some(())
    })?;
    if iteration_count < MIN_SKIPPED_ITERATION_COUNT {
        return None;
    }
    // The last of those iterations runs, since it sets the other flags.
    let (mut registers, distance) = (start, delta.wrapping_mul(iteration_count - 1));
    registers.set_by_number(counter, start.get_by_number(counter).wrapping_add(distance));
    execute_iteration(registers, memory, |_| Some(()))
}

#[cfg(test)]
mod tests {
    use super::*;

    const CODE_START: u64 = 0x1000;

    struct Code(Vec<u8>);

    impl LoopMemory for Code {
        fn fetch_code(&self, address: u64) -> Option<[u8; MAX_INSTRUCTION_BYTES]> {
            self.0.get(address.checked_sub(CODE_START)? as usize..)?.first_chunk().copied()
        }

        fn load_word(&self, address: u64, _: bool) -> Option<u64> {
            Some(address % 3)
        }
    }

    /// Returns a random loop on `rax`, `rcx` and `rdx`, and the address of its backward branch.
    fn generate_loop(random: &mut fastrand::Rng) -> (Code, u64) {
        let mut bytes = Vec::new();
        for _ in 0..random.usize(2..6) {
            let (target, source) = (random.u8(..3), random.u8(..3));
            let operands = 0xc0 | source << 3 | target;
            let prefix = if random.bool() { &[0x48][..] } else { &[] };
            let instruction = match random.u8(..7) {
                0 => vec![0xf3, 0x90],
                1 => vec![0x70 + random.u8(..16), 0x40],
                2 => [prefix, &[0x8b, target << 3 | random.u8(..4)]].concat(),
                3 => [prefix, &[[0x01, 0x29, 0x39, 0x85][random.usize(..4)], operands]].concat(),
                4 => [prefix, &[0xff, 0xc0 | random.u8(..2) << 3 | target]].concat(),
                _ => {
                    let operands = [0xc0, 0xe8, 0xf8][random.usize(..3)] | target;
                    [prefix, &[0x83, operands, random.i8(-2..=2) as u8]].concat()
                }
            };
            bytes.extend(instruction);
        }
        let branch_address = CODE_START + bytes.len() as u64;
        bytes.extend([0x70 + random.u8(..16), (-2 - bytes.len() as i8) as u8]);
        bytes.extend([0xcc; MAX_INSTRUCTION_BYTES]);
        (Code(bytes), branch_address)
    }

    #[test]
    fn a_skip_gives_a_state_that_the_iterations_reach() {
        let (mut random, mut skip_count) = (fastrand::Rng::with_seed(1), 0);
        for _ in 0..400_000 {
            let (code, rip) = generate_loop(&mut random);
            let [rax, rcx, rdx] = [(); 3].map(|()| {
                [0_u64, 0, 1 << 31, 1 << 32, 1 << 63][random.usize(..5)]
                    .wrapping_add_signed(random.i64(-200..200))
            });
            let rflags = random.u64(..) & SIGN_DEPENDENT_FLAGS;
            let start = Registers { rax, rcx, rdx, rip, rflags, ..Registers::default() };
            let iterate =
                |registers: &Registers| execute_iteration(*registers, &code, |_| Some(()));
            let states = || std::iter::successors(Some(start), iterate).take(1_000);
            let Some(end) = states().take(2).find_map(|state| skip_iterations(state, &code)) else {
                continue;
            };
            // A distant end is beyond the reach of this test, but the loop must not end before it.
            let is_distant =
                [(rax, end.rax), (rcx, end.rcx), (rdx, end.rdx)].iter().any(|(first, last)| {
                    (*first as u32).wrapping_sub(*last as u32).wrapping_add(900) > 1_800
                });
            let is_reached = states().any(|state| state == end);
            assert!(
                is_reached || is_distant && states().count() == 1_000,
                "{:x?} {start:x?}",
                code.0
            );
            skip_count += u32::from(is_reached);
        }
        assert!(skip_count > 1_000, "{skip_count} skips");
    }
}
