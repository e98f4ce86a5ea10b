//! Writes the translation of a block.
//!
//! Wherever translated code can fault or stop, the registers, the flags and all memory, also below the stack
//! pointer, are those of native execution, or a saved register restores them.

use iced_x86::{
    Code, Decoder, DecoderOptions, Instruction, InstructionInfoFactory, Mnemonic, OpKind, Register,
};

use super::block::{Block, GuestInstruction, InstructionClass, MAX_INSTRUCTION_BYTES};
use super::cache::{
    CodeCache, CodeWriter, ExitKind, JUMP, R11, RCX, REMAINING_COUNT, RETURN_TABLE, SAVED_BASE,
    SAVED_R11, SAVED_RCX, SavedRegisters, get_offset, get_table_entry,
};
use super::repetition::{ITERATION_INTERVAL, find_element_bytes};
use crate::memory::AddressSpace;

/// rsi, rdi, rbx and rbp, or with an extension bit r14, r15, r11 and r13. No instruction uses all four.
const BASE_REGISTER_CANDIDATES: [u8; 4] = [6, 7, 3, 5];

/// Returns whether `instruction` cannot fault, and sets every flag that `dec` does without reading one.
fn overwrites_flags(instruction: &Instruction) -> bool {
    use Mnemonic::*;
    matches!(instruction.mnemonic(), Add | Sub | Cmp | Test | And | Or | Xor | Inc | Dec)
        && instruction.op_kinds().all(|kind| kind != OpKind::Memory)
}

fn decode_instruction(bytes: &[u8]) -> Instruction {
    Decoder::new(64, bytes, DecoderOptions::NONE).decode()
}

/// Returns `bytes`, whose displacement at `index` is relative to `rip`, with the absolute `address` instead.
fn encode_absolute_operand(bytes: &[u8], index: usize, address: u64) -> Option<Vec<u8>> {
    let displacement = i32::try_from(address).ok()?.to_le_bytes();
    let operand = [bytes[index - 1] & 0x38 | 4, 0x25];
    let encoding = [&bytes[..index - 1], &operand, &displacement, &bytes[index + 4..]].concat();
    // An extension bit, which the original ignores, can name an index register.
    (encoding.len() as u64 <= MAX_INSTRUCTION_BYTES
        && decode_instruction(&encoding).memory_index() == Register::None)
        .then_some(encoding)
}

pub struct Emitter<'a> {
    pub cache: &'a mut CodeCache,
    pub factory: &'a mut InstructionInfoFactory,
    pub block: &'a Block<'a>,
}

impl Emitter<'_> {
    /// Leaves the cache unless the bytes of the block are still those in `memory`.
    pub fn emit_code_check(&mut self, memory: &AddressSpace) {
        let (range, saved) = (self.block.get_range(), SavedRegisters::RcxAndR11);
        let exit = self.cache.create_exit(range.start, ExitKind::ChangedCode, saved);
        let code = &mut self.cache.code;
        code.write_save_registers();
        for address in (range.start & !7..range.end).step_by(8) {
            code.write_constant(R11, address);
            code.write_bytes(&[0x4d, 0x8b, 0x1b]); // mov r11, [r11]
            code.write_comparison(memory.read_value(address).expect("code is readable"), exit);
        }
        code.write_restore_registers();
    }

    /// Emits the instructions. Returns the link after a final call, which is the last code that it has written.
    pub fn emit_instructions(&mut self) -> Option<u32> {
        use InstructionClass::*;
        let mut instructions = self.block.instructions.as_slice();
        while let [instruction, rest @ ..] = instructions {
            let decoded = &instruction.decoded;
            match (instruction.class, rest) {
                (Plain, [jump @ GuestInstruction { class: ConditionalJump | Jump, .. }])
                    if jump.is_counted && overwrites_flags(decoded) =>
                {
                    self.emit_comparison_and_jump(instruction, jump);
                    return None;
                }
                (Plain | Atomic, _) => self.emit_plain(instruction),
                (Jump | ConditionalJump, _) if instruction.is_counted => {
                    self.emit_counted_jump(instruction);
                    return None;
                }
                (ConditionalJump, _) => self.emit_jump(instruction),
                (Jump, _) => {
                    self.emit_jump(instruction);
                    return None;
                }
                (IndirectJump | Return, _) => {
                    self.emit_indirect_jump(instruction);
                    return None;
                }
                (Call | IndirectCall, _) => return Some(self.emit_call(instruction)),
                (Syscall | StateSave | Untranslated, _) => unreachable!("a block ends before it"),
            }
            instructions = rest;
        }
        self.emit_link(JUMP, self.block.get_range().end);
        None
    }

    fn emit_link(&mut self, opcode: &[u8], target: u64) -> u32 {
        self.cache.code.write_relative(opcode, 0);
        self.cache.create_link(self.cache.code.address, opcode != JUMP, target)
    }

    fn emit_slice_end(&mut self, instruction: &GuestInstruction, saved: SavedRegisters) {
        let exit = self.cache.create_exit(instruction.decoded.ip(), ExitKind::SliceEnd, saved);
        self.cache.code.write_relative(JUMP, exit);
    }

    /// Emits a short jump with `opcode`, and returns the address that [`Self::bind_label`] takes.
    fn emit_short_jump(&mut self, opcode: u8) -> u64 {
        self.cache.code.write_bytes(&[opcode, 0]);
        self.cache.code.address
    }

    /// Makes the short jump that ends at `jump_end` lead to the next instruction.
    fn bind_label(&mut self, jump_end: u64) {
        let distance = i8::try_from(self.cache.code.address - jump_end).expect("the label is near");
        CodeWriter { address: jump_end - 1 }.write_bytes(&distance.to_le_bytes());
    }

    /// Decrements the count in the saved rcx, without changing a flag. Returns the jump for a count of 0.
    fn emit_count(&mut self) -> u64 {
        self.cache.code.write_load(RCX, REMAINING_COUNT);
        let jump_end = self.emit_short_jump(0xe3); // jrcxz
        self.cache.code.write_bytes(&[0x48, 0x8d, 0x49, 0xff]); // lea rcx, [rcx - 1]
        self.cache.code.write_store(REMAINING_COUNT, RCX);
        jump_end
    }

    /// Like [`Self::emit_count`], while rcx holds its guest value.
    fn emit_count_preserving_rcx(&mut self) -> u64 {
        self.cache.code.write_store(SAVED_RCX, RCX);
        let jump_end = self.emit_count();
        self.cache.code.write_load(RCX, SAVED_RCX);
        jump_end
    }

    fn emit_plain(&mut self, instruction: &GuestInstruction) {
        let (decoded, bytes) = (&instruction.decoded, self.block.get_bytes(instruction));
        if instruction.is_counted {
            let exhausted = self.emit_count_preserving_rcx();
            let counted = self.emit_short_jump(0xeb);
            self.bind_label(exhausted);
            self.emit_slice_end(instruction, SavedRegisters::Rcx);
            self.bind_label(counted);
        }
        if let Some(element_bytes) = find_element_bytes(decoded) {
            self.emit_long_repetition(instruction, element_bytes);
        }
        // No other thread runs during a `pause`, so it would only make a slice longer.
        if matches!(decoded.mnemonic(), Mnemonic::Nop | Mnemonic::Pause | Mnemonic::Endbr64) {
        } else if decoded.is_ip_rel_memory_operand() {
            self.emit_relative_operand(instruction);
        } else if instruction.is_counted {
            self.cache.add_origin(decoded.ip(), None);
            self.cache.code.write_bytes(bytes);
        } else {
            self.cache.copy_instruction(decoded.ip(), bytes);
        }
    }

    /// Leaves the cache before a repetition that has a counted iteration, without changing a flag.
    fn emit_long_repetition(&mut self, instruction: &GuestInstruction, element_bytes: u8) {
        const JUMP_BYTES: u64 = 5;
        const _: () = assert!(ITERATION_INTERVAL * 16 == 1 << u16::BITS);
        let (address, code) = (instruction.decoded.ip(), &mut self.cache.code);
        code.write_store(SAVED_RCX, RCX);
        code.write_bytes(&[0x48, 0x8d, 0x0c, 0xcd, 0, 0, 0, 0]); // lea rcx, [rcx * 8]
        code.write_bytes(&[0x48, 0x8d, 0x0c, 0x09]); // lea rcx, [rcx + rcx]
        code.write_bytes(&[0x66, 0xb9, 0, 0]); // mov cx, 0
        let is_short = self.emit_short_jump(0xe3); // jrcxz

        let offset = get_offset(self.cache.code.address + JUMP_BYTES);
        let kind = ExitKind::RepetitionStart { offset, element_bytes };
        let start = self.cache.create_exit(address, kind, SavedRegisters::Rcx);
        let end = self.cache.create_exit(address, ExitKind::RepetitionEnd, SavedRegisters::None);
        self.cache.code.write_relative(JUMP, start);
        self.cache.add_origin(address, None);
        self.cache.code.write_bytes(self.block.get_bytes(instruction));
        self.cache.code.write_relative(JUMP, end);
        self.bind_label(is_short);
        self.cache.code.write_load(RCX, SAVED_RCX);
    }

    /// Emits an instruction whose memory operand is relative to `rip`, and so out of reach from the cache.
    fn emit_relative_operand(&mut self, instruction: &GuestInstruction) {
        let (decoded, bytes) = (&instruction.decoded, self.block.get_bytes(instruction));
        let (address, index) = (decoded.ip_rel_memory_address(), instruction.displacement_index);
        if decoded.code() == Code::Lea_r64_m {
            return self.cache.code.write_constant(decoded.op0_register().number() as u8, address);
        }
        if let Some(encoding) = encode_absolute_operand(bytes, index, address) {
            self.cache.add_origin(decoded.ip(), None);
            return self.cache.code.write_bytes(&encoding);
        }
        let used_registers = self.factory.info(decoded).used_registers();
        let mut encoding = bytes.to_vec();
        encoding[index..index + 4].fill(0);
        let base = BASE_REGISTER_CANDIDATES.into_iter().find_map(|candidate| {
            encoding[index - 1] = bytes[index - 1] & 0x38 | 0x80 | candidate;
            let base = decode_instruction(&encoding).memory_base();
            let is_free = used_registers.iter().all(|it| it.register().full_register() != base);
            is_free.then_some(base.number() as u8)
        });
        let base = base.expect("no instruction uses every candidate");
        let variable = if base == R11 { SAVED_R11 } else { SAVED_BASE };
        self.cache.code.write_store(variable, base);
        self.cache.code.write_constant(base, address);
        self.cache.add_origin(decoded.ip(), Some(base));
        self.cache.code.write_bytes(&encoding);
        self.cache.code.write_load(base, variable);
    }

    fn emit_jump(&mut self, instruction: &GuestInstruction) {
        let (decoded, target) = (&instruction.decoded, instruction.decoded.near_branch_target());
        if decoded.is_jcc_short_or_near() {
            self.emit_link(&[0x0f, 0x7f + decoded.condition_code() as u8], target);
            return;
        }
        if instruction.class == InstructionClass::ConditionalJump {
            // `loop` and `jrcxz` have only a short form. If one is not taken, it skips the link.
            let bytes = self.block.get_bytes(instruction);
            self.cache.code.write_bytes(&bytes[..bytes.len() - 1]);
            self.cache.code.write_bytes(&[2, 0xeb, 5]);
        }
        self.emit_link(JUMP, target);
    }

    /// Emits the last instruction of the block, and the link that follows it if it is not taken.
    fn emit_final_jump(&mut self, instruction: &GuestInstruction) {
        self.emit_jump(instruction);
        if instruction.class == InstructionClass::ConditionalJump {
            self.emit_link(JUMP, instruction.decoded.next_ip());
        }
    }

    fn emit_counted_jump(&mut self, instruction: &GuestInstruction) {
        let exhausted = self.emit_count_preserving_rcx();
        self.emit_final_jump(instruction);
        self.bind_label(exhausted);
        self.emit_slice_end(instruction, SavedRegisters::Rcx);
    }

    /// Counts `jump` before `comparison`, which overwrites the flags of the count on both paths.
    fn emit_comparison_and_jump(&mut self, comparison: &GuestInstruction, jump: &GuestInstruction) {
        let bytes = self.block.get_bytes(comparison);
        self.cache.code.write_relative(&[0x48, 0xff, 0x0d], REMAINING_COUNT); // dec qword
        let exhausted = self.emit_short_jump(0x78); // js
        self.cache.code.write_bytes(bytes);
        self.emit_final_jump(jump);
        self.bind_label(exhausted);
        self.cache.code.write_bytes(bytes);
        self.emit_slice_end(jump, SavedRegisters::None);
    }

    /// Saves rcx and r11, and loads the target of an indirect jump, an indirect call or a return into r11.
    fn emit_target_load(&mut self, instruction: &GuestInstruction) {
        let (decoded, bytes) = (&instruction.decoded, self.block.get_bytes(instruction));
        self.cache.code.write_save_registers();
        if instruction.class == InstructionClass::Return {
            self.cache.add_origin(decoded.ip(), None);
            return self.cache.code.write_bytes(&[0x4c, 0x8b, 0x1c, 0x24]); // mov r11, [rsp]
        }
        let opcode_index = bytes.iter().position(|&byte| byte == 0xff).expect("it has that opcode");
        let prefixes = &bytes[..opcode_index];
        let mut encoding = match decoded.segment_prefix() {
            Register::FS => vec![0x64],
            Register::GS => vec![0x65],
            _ => Vec::new(),
        };
        if decoded.is_ip_rel_memory_operand() {
            self.cache.code.write_constant(R11, decoded.ip_rel_memory_address());
            encoding.extend([0x4d, 0x8b, 0x1b]); // mov r11, [r11]
        } else {
            encoding.extend(prefixes.contains(&0x67).then_some(0x67));
            let rex = prefixes.last().filter(|&&byte| byte & 0xf0 == 0x40).map_or(0, |rex| rex & 3);
            encoding.extend([0x4c | rex, 0x8b, bytes[opcode_index + 1] & 0xc7 | 3 << 3]);
            encoding.extend(&bytes[opcode_index + 2..]);
        }
        self.cache.add_origin(decoded.ip(), Some(R11));
        self.cache.code.write_bytes(&encoding);
    }

    fn emit_indirect_jump(&mut self, instruction: &GuestInstruction) {
        self.emit_target_load(instruction);
        let exhausted = instruction.is_counted.then(|| self.emit_count());
        let code = &mut self.cache.code;
        if instruction.class == InstructionClass::Return {
            if let argument_bytes @ 1.. = instruction.decoded.stack_pointer_increment() - 8 {
                code.write_bytes(&[0x48, 0x8d, 0xa4, 0x24]); // lea rsp, [rsp + argument_bytes]
                code.write_bytes(&argument_bytes.to_le_bytes());
            }
            // A host `ret` keeps the return predictor right. It pops the table, so the stack is not written.
            code.write_table_index(RETURN_TABLE);
            code.write_bytes(&[0x48, 0x8d, 0x0c, 0xcd, 0, 0, 0, 0]); // lea rcx, [rcx * 8]
            code.write_bytes(&[0x48, 0x87, 0xcc, 0xc3]); // xchg rsp, rcx; ret
        } else {
            code.write_lookup();
        }
        if let Some(exhausted) = exhausted {
            self.bind_label(exhausted);
            self.emit_slice_end(instruction, SavedRegisters::RcxAndR11);
        }
    }

    /// Emits a host call, whose trampoline replaces the return address with that of the guest. Returns the link
    /// that follows the return.
    fn emit_call(&mut self, instruction: &GuestInstruction) -> u32 {
        const STORE_AND_CALL_BYTES: u64 = 15;
        let (decoded, return_address) = (&instruction.decoded, instruction.decoded.next_ip());
        let is_indirect = instruction.class == InstructionClass::IndirectCall;
        if is_indirect {
            self.emit_target_load(instruction);
        }

        let trampolines = &mut self.cache.trampolines;
        let trampoline;
        if let Ok(value) = i32::try_from(return_address) {
            trampoline = trampolines.address;
            trampolines.write_bytes(&[0x48, 0xc7, 0x04, 0x24]); // mov qword [rsp], value
            trampolines.write_bytes(&value.to_le_bytes());
        } else {
            // The guest may have turned alignment checks on.
            let literal = trampolines.address.next_multiple_of(8);
            (trampolines.address, trampoline) = (literal, literal + 8);
            trampolines.write_bytes(&return_address.to_le_bytes());
            trampolines.write_bytes(&[0x48, 0x8d, 0x64, 0x24, 8]); // lea rsp, [rsp + 8]
            trampolines.write_relative(&[0xff, 0x35], literal); // push qword
        }
        if is_indirect {
            trampolines.write_lookup();
        } else {
            trampolines.write_relative(JUMP, 0);
            let site_end = trampolines.address;
            self.cache.create_link(site_end, false, decoded.near_branch_target());
        }

        // All addresses in the cache have the same upper half.
        let landing = self.cache.code.address + STORE_AND_CALL_BYTES;
        let entry = get_table_entry(RETURN_TABLE, return_address);
        self.cache.code.write_store_constant(entry, landing as u32);
        self.cache.add_origin(decoded.ip(), is_indirect.then_some(R11));
        let code = &mut self.cache.code;
        code.write_relative(&[0xe8], trampoline);
        assert_eq!(code.address, landing);
        code.write_bytes(&[0x48, 0x8d, 0x61, 8]); // lea rsp, [rcx + 8]
        code.write_comparison(return_address, self.cache.lookup_routine);
        code.write_restore_registers();
        self.emit_link(JUMP, return_address)
    }
}
