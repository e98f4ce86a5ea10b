//! The host code for calls and returns.
//!
//! In [`CallMode::ShadowStack`], a guest call is a host `call` and a guest return a host `ret`. The **prologue** in
//! front of the callee moves the **continuation**, which that `call` has pushed, to [`SHADOW_STACK`], and replaces
//! it with the return address of the guest. A return takes the latest entry if that has its target.
//! Any entry is valid for its own address, so a switch of stacks or threads costs only lookups.
//!
//! A large program is limited by cache misses, so most instructions are shared by all callers or by all returns,
//! and the data is in the few lines at the top of the shadow stack. No instruction here changes a flag.

use super::cache::{
    CALL_MISS_INDEX, CodeWriter, EXIT_INDEX, FALLBACK_CONTINUATION, JUMP, MISSING_TARGET, R11, RCX,
    RETURN_ADDRESS, SAVED_R11, SAVED_RCX, SHADOW_POINTER, SHADOW_STACK, SHADOW_STACK_BYTES,
};
use super::counters::Counter;
use crate::cpu::CALL_GATE;

/// How a cache translates calls and returns. journal/translated-calls.md has the measurements.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum CallMode {
    /// A call is a `push` and a jump, and a return is an indirect jump. That has less than half the instructions,
    /// and is faster while the predictor of indirect jumps holds the returns of the program.
    #[default]
    Jump,
    /// The return predictor of the CPU predicts the returns.
    ShadowStack,
}

const RSP: u8 = 4;

/// An entry of [`SHADOW_STACK`] is a continuation and the guest address at which that continues.
const ENTRY_BYTES: u8 = 16;

// An addition to the low 16 bits of the pointer wraps around.
const _: () = assert!(SHADOW_STACK.is_multiple_of(SHADOW_STACK_BYTES));

/// The host addresses of the shared code.
#[derive(Debug)]
pub struct CallRoutines {
    /// The prologue of a direct call, followed by an exit.
    pub missing_prologue: u64,
    /// The same for an indirect call.
    pub table_miss: u64,
    /// The code of a guest `ret`, which has saved r11 and loaded its target there.
    pub uncounted_return: u64,
    /// The same with a count. It is entered with the index of an exit at the `ret` in [`EXIT_INDEX`].
    pub counted_return: u64,
}

impl CallRoutines {
    /// Writes the routines to `code`, and initializes the shadow stack. `refill_routine` takes saved registers.
    pub fn write_routines(code: &mut CodeWriter, refill_routine: u64) -> Self {
        let missing_prologue = code.address;
        code.write_direct_prologue();
        code.write_relative(JUMP, CALL_GATE);

        let table_miss = code.address;
        code.write_store(MISSING_TARGET, R11);
        code.write_store_constant(EXIT_INDEX, CALL_MISS_INDEX);
        code.write_indirect_prologue();
        code.write_relative(JUMP, CALL_GATE);

        let fallback_bytes = code.address.to_le_bytes();
        code.write_bytes(&[0x4c, 0x89, 0xdc]); // mov rsp, r11
        code.write_bytes(&[0x4c, 0x8b, 0x5c, 0x24, 0xf8]); // mov r11, [rsp - 8]
        code.write_lookup();
        CodeWriter { address: FALLBACK_CONTINUATION }.write_bytes(&fallback_bytes);
        CodeWriter { address: SHADOW_POINTER }.write_bytes(&SHADOW_STACK.to_le_bytes());
        // An unused entry matches a return to address 0.
        for offset in (0..SHADOW_STACK_BYTES).step_by(ENTRY_BYTES.into()) {
            CodeWriter { address: SHADOW_STACK + offset }.write_bytes(&fallback_bytes);
        }

        let [uncounted_return, counted_return] =
            [false, true].map(|is_counted| code.write_return_routine(is_counted, refill_routine));
        Self { missing_prologue, table_miss, uncounted_return, counted_return }
    }
}

impl CodeWriter {
    /// Writes the prologue for a direct call, which has saved rcx and put the return address there.
    pub fn write_direct_prologue(&mut self) {
        self.write_store(SAVED_R11, R11);
        self.write_shadow_push();
    }

    /// Writes the prologue for an indirect call, which has saved rcx and r11 and set [`RETURN_ADDRESS`].
    pub fn write_indirect_prologue(&mut self) {
        self.write_load(RCX, RETURN_ADDRESS);
        self.write_shadow_push();
    }

    /// Cannot fault, since the host call has just written the same bytes of the guest stack.
    fn write_shadow_push(&mut self) {
        self.write_load(R11, SHADOW_POINTER);
        self.write_bytes(&[0x41, 0x8f, 0x03, 0x51]); // pop qword [r11]; push rcx
        self.write_bytes(&[0x49, 0x89, 0x4b, 8]); // mov [r11 + 8], rcx
        self.write_bytes(&[0x66, 0x45, 0x8d, 0x5b, ENTRY_BYTES]); // lea r11w, [r11 + ENTRY_BYTES]
        self.write_store(SHADOW_POINTER, R11);
        self.write_restore_registers();
    }

    /// Writes the code after a host call. It is entered with the guest's rsp in r11.
    pub fn write_continuation(&mut self) {
        self.write_bytes(&[0x4c, 0x89, 0xdc]); // mov rsp, r11
        self.write_load(R11, SAVED_R11);
    }

    fn write_return_routine(&mut self, is_counted: bool, refill_routine: u64) -> u64 {
        const LOAD_NEXT_STACK_POINTER: &[u8] = &[0x4c, 0x8d, 0x5c, 0x24, 8]; // lea r11, [rsp + 8]
        const RETURN: &[u8] = &[0xc3];
        self.address = self.address.next_multiple_of(64);
        let start = self.address;
        self.write_store(SAVED_RCX, RCX);
        let exhausted = is_counted.then(|| self.write_count(Counter::SHARED));
        self.write_load(RCX, SHADOW_POINTER);
        self.write_bytes(&[0x66, 0x8d, 0x49, ENTRY_BYTES.wrapping_neg()]); // lea cx, [rcx - ENTRY_BYTES]
        self.write_store(SHADOW_POINTER, RCX);
        self.write_bytes(&[0x48, 0x8b, 0x49, 8]); // mov rcx, [rcx + 8]
        self.write_bytes(&[0x48, 0xf7, 0xd1]); // not rcx
        self.write_bytes(&[0x4a, 0x8d, 0x4c, 0x19, 1]); // lea rcx, [rcx + r11 + 1]
        self.write_bytes(LOAD_NEXT_STACK_POINTER);
        let is_match = self.write_short_jump(0xe3); // jrcxz
        self.write_constant(RSP, FALLBACK_CONTINUATION);
        self.write_bytes(RETURN);
        if let Some(exhausted) = exhausted {
            self.bind_label(exhausted);
            self.write_relative(JUMP, refill_routine);
        }

        // The `ret` pops the shadow stack, so the guest stack is not written.
        self.bind_label(is_match);
        self.write_load(RSP, SHADOW_POINTER);
        self.write_load(RCX, SAVED_RCX);
        self.write_bytes(RETURN);
        start
    }
}
