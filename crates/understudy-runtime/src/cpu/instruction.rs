//! Decodes single instructions of the guest.

use iced_x86::{Decoder, DecoderOptions, Instruction};

use crate::memory::{AddressSpace, PAGE_BYTES};

pub const MAX_INSTRUCTION_BYTES: u64 = 15;

/// Returns the instruction at `address`, which is invalid if its bytes are not readable.
pub fn decode_at_address(memory: &AddressSpace, address: u64) -> Instruction {
    let bytes = (memory.get_bytes(address, MAX_INSTRUCTION_BYTES as usize))
        .or_else(|_| memory.get_bytes(address, (PAGE_BYTES - address % PAGE_BYTES) as usize));
    Decoder::with_ip(64, bytes.unwrap_or_default(), address, DecoderOptions::NONE).decode()
}
