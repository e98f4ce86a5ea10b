//! The emulation of `xsave`, `fxsave`, `fnsave` and `fnstenv`.
//!
//! The hardware marks a component whose registers are zero as in use or not, depending on when the
//! host last switched contexts, and the dynamic linker stores that mark on the guest's stack. So an
//! `xsave` in a file is patched like `cpuid`, and stores the canonical state instead. All four
//! store the address of the last x87 instruction, which a context switch of the host may clear.

use std::ops::Range;

use understudy_protocol::log::MachineVersion;

use super::ESCAPE_BYTE;
use super::decode::{MAX_INSTRUCTION_BYTES, decode_instructions, is_rex_prefix};
use crate::cpu::Registers;
use crate::executor::Executor;
use crate::memory::PAGE_BYTES;

/// The opcode of `xsave`, which the ModRM byte tells from `ldmxcsr`, the fences and others.
pub(super) const XSAVE_OPCODE: [u8; 2] = [ESCAPE_BYTE, 0xae];

/// The opcodes of `fnstenv` and `fnsave`, likewise.
pub(super) const X87_SAVE_OPCODES: [u8; 2] = [0xd9, 0xdd];

const HEADER_OFFSET: u64 = 512;
/// The x87 and SSE components, which are all that `fxsave` stores.
const FXSAVE_COMPONENTS: u64 = 0b11;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum SaveKind {
    Xsave,
    Fxsave,
    Fnsave,
    Fnstenv,
}

impl SaveKind {
    /// Returns the instruction whose opcode is at the start of `code`.
    pub fn from_code(code: &[u8]) -> Option<Self> {
        let (opcode, modrm) = match *code {
            [ESCAPE_BYTE, opcode, modrm, ..] if opcode == XSAVE_OPCODE[1] => (ESCAPE_BYTE, modrm),
            [opcode, modrm, ..] if X87_SAVE_OPCODES.contains(&opcode) => (opcode, modrm),
            _ => return None,
        };
        match (opcode, modrm >> 3 & 7) {
            _ if modrm >> 6 == 3 => None,
            (ESCAPE_BYTE, 4) => Some(Self::Xsave),
            (ESCAPE_BYTE, 0) => Some(Self::Fxsave),
            (0xdd, 6) => Some(Self::Fnsave),
            (0xd9, 6) => Some(Self::Fnstenv),
            _ => None,
        }
    }

    fn get_alignment(self) -> u64 {
        match self {
            Self::Xsave => 64,
            Self::Fxsave => 16,
            Self::Fnsave | Self::Fnstenv => 1,
        }
    }
}

/// The reason why the guest gets a fault.
#[derive(Debug)]
pub enum XsaveError {
    /// The instruction is no patched save, or its operand is misaligned.
    NotEmulated,
    Unwritable {
        address: u64,
    },
}

/// A decoded save.
#[derive(Debug, PartialEq, Eq)]
struct Xsave {
    kind: SaveKind,
    length: u64,
    area_address: u64,
    is_64_bit: bool,
}

/// Decodes the save at the start of `code`, which is at `registers.rip`.
fn decode_xsave(code: &[u8], registers: &Registers) -> Option<Xsave> {
    let instruction = decode_instructions(code).next()?;
    let rex = if instruction.prefix_end == 0 { 0 } else { code[0] };
    let get_register = |number: u8, rex_bit: u8| {
        registers.get_by_number(number & 7 | if rex & rex_bit == 0 { 0 } else { 8 })
    };
    let kind = SaveKind::from_code(&code[instruction.prefix_end..])?;
    let opcode_length = 1 + usize::from(code[instruction.prefix_end] == ESCAPE_BYTE);
    let operand = &code[instruction.prefix_end + opcode_length..instruction.end];
    let (base, displacement) = match *operand {
        [_, ref rest @ ..] if instruction.is_rip_relative => {
            (registers.rip.wrapping_add(instruction.end as u64), rest)
        }
        [modrm, sib, ref rest @ ..] if modrm & 7 == 4 => {
            let has_base = modrm >> 6 != 0 || sib & 7 != 5;
            let has_index = sib >> 3 & 7 != 4 || rex & 2 != 0;
            let base = if has_base { get_register(sib, 1) } else { 0 };
            let index = if has_index { get_register(sib >> 3, 2) } else { 0 };
            (base.wrapping_add(index << (sib >> 6)), rest)
        }
        [modrm, ref rest @ ..] => (get_register(modrm, 1), rest),
        [] => return None,
    };
    let displacement = match *displacement {
        [] => 0,
        [byte] => i64::from(byte as i8),
        _ => i32::from_le_bytes(displacement.try_into().ok()?).into(),
    };
    Some(Xsave {
        kind,
        length: instruction.end as u64,
        area_address: base.wrapping_add_signed(displacement),
        is_64_bit: rex & 8 != 0 && opcode_length == 2,
    })
}

impl Executor<'_> {
    /// Returns the patched save at which the current thread has stopped, if any.
    fn find_patched_xsave(&self) -> Option<Xsave> {
        let registers = &self.task.threads.get_current().context.registers;
        let read_byte = |offset| self.memory.read_value(registers.rip.checked_add(offset)?).ok();
        let mut code: Vec<u8> = (0..MAX_INSTRUCTION_BYTES as u64).map_while(read_byte).collect();
        let index = usize::from(is_rex_prefix(*code.first()?));
        *code.get_mut(index)? =
            *self.task.space.code.trap_addresses.get(&(registers.rip + index as u64))?;
        decode_xsave(&code, registers)
    }

    /// Executes the patched save at which the current thread has trapped.
    pub fn emulate_xsave(&mut self) -> Result<(), XsaveError> {
        let Xsave { kind, length, area_address, is_64_bit } = (self.find_patched_xsave())
            .filter(|xsave| xsave.area_address.is_multiple_of(xsave.kind.get_alignment()))
            .ok_or(XsaveError::NotEmulated)?;
        let stored_components =
            self.memory.read_value(area_address.wrapping_add(HEADER_OFFSET)).unwrap_or(0);
        let context = &mut self.task.threads.get_current_mut().context;
        let state = &mut context.extended_state;
        if self.task.machine_version >= MachineVersion::Third {
            state.clear_last_instruction();
        }
        let mut write_range = |area: &[u8], range: Range<usize>| {
            let start = area_address.wrapping_add(range.start as u64);
            // The fault names the first page that is not writable.
            let first_length = range.len().min((PAGE_BYTES - start % PAGE_BYTES) as usize);
            let (first, second) = area[range].split_at(first_length);
            let parts = [(start, first), (start.wrapping_add(first_length as u64), second)];
            parts.into_iter().try_for_each(|(address, bytes)| {
                self.memory.write_bytes(address, bytes).or(Err(XsaveError::Unwritable { address }))
            })
        };
        match kind {
            SaveKind::Xsave => {
                let (area, mut ranges) =
                    state.save_components(context.registers.rax, stored_components, is_64_bit);
                ranges.try_for_each(|range| write_range(&area, range))?;
            }
            SaveKind::Fxsave => {
                let (area, ranges) = state.save_components(FXSAVE_COMPONENTS, 0, is_64_bit);
                let mut ranges = ranges.filter(|range| range.end as u64 <= HEADER_OFFSET);
                ranges.try_for_each(|range| write_range(&area, range))?;
            }
            SaveKind::Fnsave | SaveKind::Fnstenv => {
                let (area, next_state) = state.save_x87_state(kind == SaveKind::Fnsave);
                write_range(&area, 0..area.len())?;
                *state = next_state;
            }
        }
        context.registers.rip += length;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use iced_x86::{Code, Decoder, DecoderOptions, Register};
    use zerocopy::{FromZeros, IntoBytes};

    use super::*;

    #[test]
    fn computes_the_same_address_as_a_full_decoder() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut registers = Registers::new_zeroed();
        let encodings: [(_, &[u8], u8); 4] = [
            (SaveKind::Xsave, &XSAVE_OPCODE, 4),
            (SaveKind::Fxsave, &XSAVE_OPCODE, 0),
            (SaveKind::Fnstenv, &[0xd9], 6),
            (SaveKind::Fnsave, &[0xdd], 6),
        ];
        for _ in 0..100_000 * encodings.len() {
            random.fill(registers.as_mut_bytes());
            let (kind, opcode, operation) = random.choice(encodings).unwrap();
            let modrm = random.u8(..3) << 6 | operation << 3 | random.u8(..8);
            let rex = random.bool().then(|| random.u8(0x40..0x50));
            let rest = random.u64(..).to_le_bytes();
            let code = [rex.as_slice(), opcode, &[modrm], &rest].concat();
            let expected =
                Decoder::with_ip(64, &code, registers.rip, DecoderOptions::NONE).decode();
            let get_register = |register: Register, _, _| {
                let number = (register as u8).wrapping_sub(Register::RAX as u8);
                Some(if number < 16 { registers.get_by_number(number) } else { 0 })
            };
            let expected = Xsave {
                kind,
                length: expected.len() as u64,
                area_address: expected.virtual_address(0, 0, get_register).unwrap(),
                is_64_bit: matches!(expected.code(), Code::Xsave64_mem | Code::Fxsave64_m512byte),
            };
            assert_eq!(decode_xsave(&code, &registers), Some(expected), "{code:02x?}");
        }
    }
}
