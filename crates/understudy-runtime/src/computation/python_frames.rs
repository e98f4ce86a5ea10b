//! Finds the bytecode addresses at which CPython 3.11 to 3.13 reads a clock.
//!
//! Calls between Python functions leave no return address on the native stack, so all their reads would
//! have one call site. A frame is recognised by its structure, which needs no symbol. The result only
//! selects an estimate, so a false match changes nothing but the accuracy of the clocks.

use crate::cpu::Registers;
use crate::memory::AddressSpace;

/// The offsets in `_PyInterpreterFrame` of the code object and of the calling frame, in 3.11 and from 3.12.
const FRAME_LAYOUTS: [(u64, u64); 2] = [(32, 48), (0, 8)];
const INSTRUCTION_POINTER_OFFSET: u64 = 56;
/// The offset of `stacktop`, which is -1 while the frame runs.
const STACK_TOP_OFFSET: u64 = 64;

/// The offsets of `ob_type` and `ob_size` in an object, and of `tp_name` and `tp_basicsize` in a type.
const TYPE_OFFSET: u64 = 8;
const ITEM_COUNT_OFFSET: u64 = 16;
const TYPE_NAME_OFFSET: u64 = 24;
const BASIC_SIZE_OFFSET: u64 = 32;
const CODE_UNIT_BYTES: u64 = 2;

/// A bit for each callee-saved register and each word above the stack pointer that may point to the frame.
pub type CandidateMask = u128;

fn read_field(memory: &AddressSpace, object: u64, offset: u64) -> Option<u64> {
    memory.read_value(object.wrapping_add(offset)).ok()
}

/// Returns the calling frame, or `None` unless `frame` points into the bytecode of its code object.
fn find_caller(memory: &AddressSpace, frame: u64) -> Option<u64> {
    let instruction = read_field(memory, frame, INSTRUCTION_POINTER_OFFSET)?;
    FRAME_LAYOUTS.into_iter().find_map(|(code_offset, caller_offset)| {
        let code = read_field(memory, frame, code_offset)?;
        let code_type = read_field(memory, code, TYPE_OFFSET)?;
        let type_name = read_field(memory, code_type, TYPE_NAME_OFFSET)?;
        let code_bytes = (read_field(memory, code, ITEM_COUNT_OFFSET)?)
            .wrapping_mul(CODE_UNIT_BYTES)
            .wrapping_add(read_field(memory, code_type, BASIC_SIZE_OFFSET)?);
        (memory.read_value(type_name) == Ok(*b"code\0")
            && instruction.wrapping_sub(code) < code_bytes)
            .then(|| read_field(memory, frame, caller_offset))?
    })
}

/// Returns the innermost running frame. It removes the candidates before that one from `mask`, so another
/// program pays for the search only once for each stack pointer.
pub fn find_running_frame(
    registers: &Registers,
    memory: &AddressSpace,
    mask: &mut CandidateMask,
) -> Option<u64> {
    let Registers { rbx, rbp, r12, r13, r14, r15, rsp, .. } = *registers;
    let saved_registers = [rbx, rbp, r12, r13, r14, r15];
    while *mask != 0 {
        let index = mask.trailing_zeros() as usize;
        let frame = match index.checked_sub(saved_registers.len()) {
            None => Some(saved_registers[index]),
            Some(word_index) => read_field(memory, rsp, 8 * word_index as u64),
        };
        if let Some(frame) = frame
            && memory.read_value(frame.wrapping_add(STACK_TOP_OFFSET)) == Ok(-1_i32)
            && find_caller(memory, frame).is_some()
        {
            return Some(frame);
        }
        *mask &= *mask - 1;
    }
    None
}

/// Returns the addresses of the instruction pointers of `frame` and of its callers.
pub fn iterate_instruction_slots(
    memory: &AddressSpace,
    mut frame: u64,
) -> impl Iterator<Item = u64> {
    std::iter::from_fn(move || {
        let caller = find_caller(memory, frame)?;
        Some(std::mem::replace(&mut frame, caller) + INSTRUCTION_POINTER_OFFSET)
    })
}
