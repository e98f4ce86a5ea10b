//! The emulation of `xsave`.
//!
//! The hardware marks a component whose registers are zero as in use or not, depending on when the
//! host last switched contexts, and the dynamic linker stores that mark on the guest's stack. So an
//! `xsave` in a file is patched like `cpuid`, and stores the canonical state instead.

use super::decode::{MAX_INSTRUCTION_BYTES, decode_instructions, is_rex_prefix};
use super::{ESCAPE_BYTE, TRAP_BYTE};
use crate::cpu::Registers;
use crate::executor::Executor;
use crate::memory::PAGE_BYTES;

/// The opcode of `xsave`, which the ModRM byte tells from `ldmxcsr`, the fences and others.
pub(super) const XSAVE_OPCODE: [u8; 2] = [ESCAPE_BYTE, 0xae];

const AREA_ALIGNMENT: u64 = 64;
const HEADER_OFFSET: u64 = 512;

/// Returns whether `modrm` makes [`XSAVE_OPCODE`] an `xsave`.
pub(super) fn is_xsave_modrm(modrm: u8) -> bool {
    modrm >> 6 != 3 && modrm >> 3 & 7 == 4
}

/// The reason why the guest gets a fault.
#[derive(Debug)]
pub enum XsaveError {
    /// The instruction is no patched `xsave`, or its operand is misaligned.
    NotEmulated,
    Unwritable {
        address: u64,
    },
}

/// A decoded `xsave`.
#[derive(Debug, PartialEq, Eq)]
struct Xsave {
    length: u64,
    area_address: u64,
    is_64_bit: bool,
}

/// Decodes the `xsave` at the start of `code`, which is at `registers.rip`.
fn decode_xsave(code: &[u8], registers: &Registers) -> Option<Xsave> {
    let instruction = decode_instructions(code).next()?;
    let rex = if instruction.prefix_end == 0 { 0 } else { code[0] };
    let get_register = |number: u8, rex_bit: u8| {
        registers.get_by_number(number & 7 | if rex & rex_bit == 0 { 0 } else { 8 })
    };
    let operand = &code[instruction.prefix_end + XSAVE_OPCODE.len()..instruction.end];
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
        length: instruction.end as u64,
        area_address: base.wrapping_add_signed(displacement),
        is_64_bit: rex & 8 != 0,
    })
}

impl Executor<'_> {
    /// Returns the patched `xsave` at which the current thread has stopped, if any.
    fn find_patched_xsave(&self) -> Option<Xsave> {
        let registers = &self.task.threads.get_current().context.registers;
        let read_byte = |offset| self.memory.read_value(registers.rip.checked_add(offset)?).ok();
        let mut code: Vec<u8> = (0..MAX_INSTRUCTION_BYTES as u64).map_while(read_byte).collect();
        let index = usize::from(is_rex_prefix(*code.first()?));
        let is_patched = self.task.code.trap_addresses.contains(&(registers.rip + index as u64));
        if !is_patched || !code[index..].starts_with(&[TRAP_BYTE, XSAVE_OPCODE[1]]) {
            return None;
        }
        code[index] = ESCAPE_BYTE;
        decode_xsave(&code, registers)
    }

    /// Executes the patched `xsave` at which the current thread has trapped.
    pub fn emulate_xsave(&mut self) -> Result<(), XsaveError> {
        let Xsave { length, area_address, is_64_bit } = (self.find_patched_xsave())
            .filter(|xsave| xsave.area_address.is_multiple_of(AREA_ALIGNMENT))
            .ok_or(XsaveError::NotEmulated)?;
        let context = &mut self.task.threads.get_current_mut().context;
        let requested_components = context.registers.rax;
        let (area, ranges) = context.extended_state.save_components(
            requested_components,
            self.memory.read_value(area_address.wrapping_add(HEADER_OFFSET)).unwrap_or(0),
            is_64_bit,
        );
        for range in ranges {
            let start = area_address.wrapping_add(range.start as u64);
            // The fault names the first page that is not writable.
            let first_length = range.len().min((PAGE_BYTES - start % PAGE_BYTES) as usize);
            let (first, second) = area[range].split_at(first_length);
            for (address, bytes) in
                [(start, first), (start.wrapping_add(first_length as u64), second)]
            {
                self.memory
                    .write_bytes(address, bytes)
                    .or(Err(XsaveError::Unwritable { address }))?;
            }
        }
        context.registers.rip += length;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use iced_x86::{Decoder, DecoderOptions, Register};
    use zerocopy::{FromZeros, IntoBytes};

    use super::*;

    #[test]
    fn computes_the_same_address_as_a_full_decoder() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut registers = Registers::new_zeroed();
        for _ in 0..100_000 {
            random.fill(registers.as_mut_bytes());
            let modrm = random.u8(..3) << 6 | 4 << 3 | random.u8(..8);
            let rex = random.bool().then(|| random.u8(0x40..0x50));
            let rest = random.u64(..).to_le_bytes();
            let code = [rex.as_slice(), &XSAVE_OPCODE, &[modrm], &rest].concat();
            let expected =
                Decoder::with_ip(64, &code, registers.rip, DecoderOptions::NONE).decode();
            let get_register = |register: Register, _, _| {
                let number = (register as u8).wrapping_sub(Register::RAX as u8);
                Some(if number < 16 { registers.get_by_number(number) } else { 0 })
            };
            let expected = Xsave {
                length: expected.len() as u64,
                area_address: expected.virtual_address(0, 0, get_register).unwrap(),
                is_64_bit: expected.code() == iced_x86::Code::Xsave64_mem,
            };
            assert!(is_xsave_modrm(modrm));
            assert_eq!(decode_xsave(&code, &registers), Some(expected), "{code:02x?}");
        }
    }
}
