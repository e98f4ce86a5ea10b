//! The x87, SSE, AVX and AVX-512 registers, in the standard XSAVE format.
//!
//! The raw area is not a function of the log: XSAVEOPT leaves stale bytes in unused components, and
//! the in-use bits vary. Only the canonical form leaves this module.

use std::arch::asm;
use std::ops::Range;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::cpuid::get_host_cpu;

/// The length of the area up to the end of the AVX-512 components, in the layout of any vendor.
pub const EXTENDED_STATE_BYTES: usize = 2688;

/// The x87 and SSE components.
const LEGACY_COMPONENTS: u64 = 0b11;
const X87_CONTROL: Range<usize> = 0..5;
/// The opcode, address and operand address of the last x87 instruction, which `fnstenv` reveals.
const X87_LAST_INSTRUCTION: Range<usize> = 6..24;
/// The upper halves of those addresses, which the 32-bit format replaces with null selectors.
const X87_SELECTORS: [Range<usize>; 2] = [12..16, 20..24];
/// The lengths of what `fnstenv` and `fnsave` store, and the fields in it about the last instruction.
const X87_ENVIRONMENT_BYTES: usize = 28;
const X87_STATE_BYTES: usize = 108;
const X87_ENVIRONMENT_LAST_INSTRUCTION: Range<usize> = 12..26;
const MXCSR: Range<usize> = 24..28;
const MXCSR_MASK: Range<usize> = 28..32;
const X87_REGISTERS: Range<usize> = 32..160;
const XMM_REGISTERS: Range<usize> = 160..416;
const COMPONENT_BITS: Range<usize> = 512..520;
const HEADER_END: usize = 576;
const AVX_END: usize = HEADER_END + 256;

/// An XSAVE area that XRSTOR accepts.
#[derive(Debug, Clone)]
#[repr(C, align(64))]
pub struct ExtendedState([u8; EXTENDED_STATE_BYTES]);

impl ExtendedState {
    /// Creates the initial state.
    pub fn new() -> Self {
        let mut area = [0; EXTENDED_STATE_BYTES];
        area[..2].copy_from_slice(&0x037f_u16.to_le_bytes());
        area[MXCSR].copy_from_slice(&0x1f80_u32.to_le_bytes());
        area[MXCSR_MASK].copy_from_slice(&0xffff_u32.to_le_bytes());
        area[COMPONENT_BITS].copy_from_slice(&LEGACY_COMPONENTS.to_le_bytes());
        Self(area)
    }

    /// Creates the state at the entry of a program or a signal handler, where the ABI leaves the vector
    /// registers unspecified. One is nonzero: with all zero, the SSE in-use bit depends on when the host
    /// last switched contexts, and an XSAVE that is not emulated would copy it to guest memory.
    pub fn create_for_entry() -> Self {
        let mut state = Self::new();
        state.0[XMM_REGISTERS.start + 14 * 16] = 1;
        state
    }

    /// Creates the canonical state with the register values in `area`, which may hold any bytes.
    pub fn from_bytes(area: &[u8; EXTENDED_STATE_BYTES]) -> Self {
        let mut state = Self::new();
        let mut copy_range =
            |range: Range<usize>| state.0[range.clone()].copy_from_slice(&area[range]);
        let stored_components = read_component_bits(area);
        if stored_components & 0b01 != 0 {
            copy_range(X87_CONTROL);
            copy_range(X87_LAST_INSTRUCTION);
            X87_REGISTERS.step_by(16).for_each(|start| copy_range(start..start + 10));
        }
        if stored_components & 0b10 != 0 {
            copy_range(XMM_REGISTERS);
        }
        // The upper half of MXCSR is reserved.
        copy_range(MXCSR.start..MXCSR.start + 2);
        let mut components = LEGACY_COMPONENTS;
        for (bit, range) in get_host_cpu().iterate_components() {
            if stored_components & bit != 0 && area[range.clone()].iter().any(|byte| *byte != 0) {
                components |= bit;
                copy_range(range);
            }
        }
        state.0[COMPONENT_BITS].copy_from_slice(&components.to_le_bytes());
        state
    }

    /// Returns the canonical bytes: a function of the register values alone.
    pub fn to_bytes(&self) -> [u8; EXTENDED_STATE_BYTES] {
        Self::from_bytes(&self.0).0
    }

    /// Returns the result of `xgetbv` for the register with `index`, or `None` if it does not exist.
    /// XCR0 has the components of the `cpuid` table, and the in-use bits are the canonical ones.
    pub fn read_control_register(&self, index: u32) -> Option<u64> {
        match index {
            0 => Some(get_host_cpu().components),
            1 => Some(read_component_bits(&self.to_bytes())),
            _ => None,
        }
    }

    /// Returns a canonical area, and the ranges of it that XSAVE writes for `requested_components`
    /// to an area whose header holds `stored_components`.
    pub fn save_components(
        &self,
        requested_components: u64,
        stored_components: u64,
        is_64_bit: bool,
    ) -> ([u8; EXTENDED_STATE_BYTES], impl Iterator<Item = Range<usize>> + use<>) {
        let requested = requested_components & get_host_cpu().components;
        let mut area = self.to_bytes();
        let components = stored_components & !requested | read_component_bits(&area) & requested;
        area[COMPONENT_BITS].copy_from_slice(&components.to_le_bytes());
        if !is_64_bit {
            X87_SELECTORS.into_iter().for_each(|range| area[range].fill(0));
        }
        let legacy_ranges = [
            (0b001, X87_CONTROL.start..X87_LAST_INSTRUCTION.end),
            (0b110, MXCSR.start..MXCSR_MASK.end),
            (0b001, X87_REGISTERS),
            (0b010, XMM_REGISTERS),
        ];
        let ranges = legacy_ranges.into_iter().chain(get_host_cpu().iterate_components());
        let ranges = ranges.filter(move |(bits, _)| requested & bits != 0).map(|(_, range)| range);
        (area, ranges.chain([COMPONENT_BITS]))
    }

    /// Clears the opcode and the addresses of the last x87 instruction. Some CPUs clear them at any
    /// context switch, so their values would differ between replicas.
    pub fn clear_last_instruction(&mut self) {
        self.0[X87_LAST_INSTRUCTION].fill(0);
    }

    /// Returns what `fnstenv` stores, or `fnsave` if `includes_registers`, and the state after that.
    pub fn save_x87_state(&self, includes_registers: bool) -> (Vec<u8>, Self) {
        let mut area =
            vec![0; if includes_registers { X87_STATE_BYTES } else { X87_ENVIRONMENT_BYTES }];
        let mut state = self.clone();
        // SAFETY: `state` is aligned and valid for XRSTOR, and `area` has the length that the chosen
        // instruction stores. The mask in edx:eax selects only the x87 unit, which `fninit` leaves empty
        // as the ABI requires. None of these instructions raises a pending x87 exception.
        unsafe {
            asm!(
                "xrstor64 [rdi]",
                "test ecx, ecx",
                "jnz 2f",
                "fnstenv [rsi]",
                "jmp 3f",
                "2: fnsave [rsi]",
                "3: xsave64 [rdi]",
                "fninit",
                in("rdi") &raw mut state,
                in("rsi") area.as_mut_ptr(),
                in("ecx") u32::from(includes_registers),
                in("eax") 1,
                in("edx") 0,
                clobber_abi("C"),
            );
        }
        area[X87_ENVIRONMENT_LAST_INSTRUCTION].fill(0);
        (area, state)
    }

    /// Returns where the components after AVX are in the runtime's memory.
    pub fn get_avx512_addresses(&self) -> Range<usize> {
        let addresses = self.0[AVX_END..].as_ptr_range();
        addresses.start.addr()..addresses.end.addr()
    }

    /// Copies the components in use from the XSAVE area of a host signal frame.
    ///
    /// # Safety
    /// `area` must be the `fpregs` pointer of a live signal frame that the host kernel wrote.
    pub(super) unsafe fn copy_from_frame(&mut self, area: *const u8) {
        // SAFETY: The kernel stores every component that is enabled in XCR0, at the offsets that
        // `cpuid` reports; the ranges below belong to such components or to the header.
        let get_bytes = |range: &Range<usize>| unsafe {
            std::slice::from_raw_parts(area.add(range.start), range.len())
        };
        let host_cpu = get_host_cpu();
        let legacy_range = 0..XMM_REGISTERS.end;
        self.0[legacy_range.clone()].copy_from_slice(get_bytes(&legacy_range));
        let components = read_component_bits(get_bytes(&(0..HEADER_END))) & host_cpu.components;
        self.0[COMPONENT_BITS].copy_from_slice(&components.to_le_bytes());
        for (_, range) in host_cpu.iterate_components().filter(|(bit, _)| components & bit != 0) {
            self.0[range.clone()].copy_from_slice(get_bytes(&range));
        }
    }
}

fn read_component_bits(area: &[u8]) -> u64 {
    u64::from_le_bytes(area[COMPONENT_BITS].try_into().expect("the range has 8 bytes"))
}

impl Serialize for ExtendedState {
    /// Writes the canonical bytes without their trailing zeros.
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let area = self.to_bytes();
        let length = area.iter().rposition(|byte| *byte != 0).map_or(0, |index| index + 1);
        serializer.serialize_bytes(&area[..length])
    }
}

impl<'de> Deserialize<'de> for ExtendedState {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = <&serde_bytes::Bytes>::deserialize(deserializer)?;
        let mut area = [0; EXTENDED_STATE_BYTES];
        area.get_mut(..bytes.len())
            .ok_or_else(|| serde::de::Error::invalid_length(bytes.len(), &"an XSAVE area"))?
            .copy_from_slice(bytes);
        Ok(Self::from_bytes(&area))
    }
}

#[cfg(test)]
mod tests {
    use understudy_protocol::codec::{decode_value, encode_value};

    use super::*;

    #[test]
    fn drops_the_residue_of_unused_components() {
        let mut area = [0xab; EXTENDED_STATE_BYTES];
        area[COMPONENT_BITS].fill(0);
        area[MXCSR].copy_from_slice(&0xffff_1f80_u32.to_le_bytes());
        assert_eq!(ExtendedState::from_bytes(&area).0, ExtendedState::new().0);
    }

    #[test]
    fn keeps_register_values_through_serialization() {
        let mut state = ExtendedState::new();
        state.0[XMM_REGISTERS].fill(7);
        state.0[HEADER_END..AVX_END].fill(9);
        state.0[COMPONENT_BITS.start] = 0b111;
        let decoded: ExtendedState = decode_value(&encode_value(&state)).unwrap();
        assert_eq!(decoded.0, state.0);
    }
}
