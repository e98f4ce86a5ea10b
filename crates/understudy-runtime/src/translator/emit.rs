//! Writes the translation of a block.
//!
//! Wherever translated code can fault or stop, the registers, the flags and all memory, also below the stack
//! pointer, are those of native execution, or a saved register restores them.

use iced_x86::{
    Code, Decoder, DecoderOptions, Instruction, InstructionInfoFactory, Mnemonic, OpKind, Register,
};

use super::block::{Block, GuestInstruction, InstructionClass};
use super::cache::{
    CALL_TABLE, CacheExit, CodeCache, ExitKind, INTERVAL_COST, JUMP, R11, RCX, RETURN_ADDRESS,
    SAVED_BASE, SAVED_RCX, SavedRegisters,
};
use super::calls::CallMode;
use super::counters::Counter;
use super::repetition::{ITERATION_INTERVAL, find_element_bytes, get_interval_cost};
use crate::cpu::MAX_INSTRUCTION_BYTES;
use crate::memory::{AddressSpace, align_down};

/// rsi, rdi, rbx and rbp, or with an extension bit r14, r15, r11 and r13. No instruction uses all four.
const BASE_REGISTER_CANDIDATES: [u8; 4] = [6, 7, 3, 5];

/// Returns whether `instruction` cannot fault, and sets every flag that `dec` does without reading one.
fn overwrites_flags(instruction: &Instruction) -> bool {
    use Mnemonic::*;
    matches!(instruction.mnemonic(), Add | Sub | Cmp | Test | And | Or | Xor | Inc | Dec | Neg)
        && instruction.op_kinds().all(|kind| kind != OpKind::Memory)
}

/// Returns whether an unchanged copy of `instruction` [`overwrites_flags`] once it has run without a fault.
fn is_repeatable_comparison(instruction: &Instruction) -> bool {
    matches!(instruction.mnemonic(), Mnemonic::Cmp | Mnemonic::Test)
        && !instruction.is_ip_rel_memory_operand()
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
    /// Whether the block compares its bytes, and so may be entered only at its start.
    pub is_checked: bool,
    /// The target and the index of each unconnected forward jump in the blocks of this translation.
    pub forward_links: &'a mut Vec<(u64, u32)>,
}

impl Emitter<'_> {
    /// Leaves the cache unless the bytes of the block are still those in `memory`.
    pub fn emit_code_check(&mut self, memory: &AddressSpace) {
        let (range, saved) = (self.block.get_range(), SavedRegisters::RcxAndR11);
        let exit = CacheExit::new(range.start, ExitKind::ChangedCode, self.cache.code.address);
        let exit = self.cache.create_exit(exit, saved);
        let code = &mut self.cache.code;
        code.write_save_registers();
        for address in (range.start & !7..range.end).step_by(8) {
            code.write_constant(R11, address);
            code.write_bytes(&[0x4d, 0x8b, 0x1b]); // mov r11, [r11]
            code.write_comparison(memory.read_value(address).expect("code is readable"), exit);
        }
        code.write_restore_registers();
    }

    /// Emits the instructions. Returns the unconnected link after a final call, which is the last code that it has
    /// written.
    pub fn emit_instructions(&mut self) -> Option<u32> {
        use InstructionClass::*;
        let mut instructions = self.block.instructions.as_slice();
        loop {
            let length = (instructions.iter().position(|it| it.class != Plain))
                .unwrap_or(instructions.len());
            let (plain_instructions, rest) = instructions.split_at(length);
            let Some(instruction) = rest.first() else {
                self.emit_plain_instructions(plain_instructions);
                self.cache.write_link(self.block.get_range().end);
                return None;
            };
            let needs_count = self.emit_up_to_branch(plain_instructions, instruction);
            let decoded = &instruction.decoded;
            if needs_count && matches!(instruction.class, Atomic | Jump | ConditionalJump) {
                self.emit_count(instruction);
            }
            match instruction.class {
                Atomic => self.emit_plain(instruction),
                Scan => self.emit_scan(instruction),
                Jump | ConditionalJump => self.emit_jump(instruction),
                Return if decoded.code() == Code::Retnq && self.has_shadow_stack() => {
                    self.cache.write_return(decoded.ip(), needs_count)
                }
                IndirectJump | Return => self.emit_indirect_jump(instruction, needs_count),
                Call | IndirectCall if self.has_shadow_stack() => {
                    return self.emit_host_call(instruction);
                }
                Call | IndirectCall => self.emit_push_and_jump(instruction),
                Plain | Syscall | StateSave | Untranslated => {
                    unreachable!("a block ends before it")
                }
            }
            self.cache.has_early_count = false;
            if !matches!(instruction.class, Atomic | ConditionalJump) {
                return None;
            }
            instructions = &rest[1..];
            if instruction.is_counted && !instructions.is_empty() {
                self.begin_inner_block(decoded.next_ip());
            }
        }
    }

    fn has_shadow_stack(&self) -> bool {
        self.cache.get_call_mode() == CallMode::ShadowStack
    }

    fn emit_plain_instructions(&mut self, instructions: &[GuestInstruction]) {
        for instruction in instructions {
            self.connect_forward_links(instruction.decoded.ip());
            self.emit_plain(instruction);
        }
    }

    /// Emits `instructions`, which precede `branch`, and if possible an early count of `branch` among them. Returns
    /// whether `branch` still needs its count.
    fn emit_up_to_branch(
        &mut self,
        instructions: &[GuestInstruction],
        branch: &GuestInstruction,
    ) -> bool {
        let Some(index) = self.find_early_count_index(instructions, branch) else {
            self.emit_plain_instructions(instructions);
            self.connect_forward_links(branch.decoded.ip());
            return branch.is_counted;
        };
        let flag_writer = &instructions[index];
        self.emit_plain_instructions(&instructions[..index]);
        self.connect_forward_links(flag_writer.decoded.ip());
        if !overwrites_flags(&flag_writer.decoded) {
            self.emit_plain(flag_writer);
        }
        let exit_index = self.cache.write_early_count(branch.decoded.ip());
        // It has no origin, since the thread must not stop with the flags of the count.
        self.cache.code.write_bytes(self.block.get_bytes(flag_writer));
        instructions[index + 1..].iter().for_each(|instruction| self.emit_plain(instruction));
        self.cache.end_early_count(exit_index);
        false
    }

    /// Returns the index of one of `instructions` that overwrites the flags, and from which every path leads to
    /// `branch`, and no other path does.
    fn find_early_count_index(
        &self,
        instructions: &[GuestInstruction],
        branch: &GuestInstruction,
    ) -> Option<usize> {
        // The count of an atomic instruction or a scan stays if that faults.
        if !branch.is_counted
            || matches!(branch.class, InstructionClass::Atomic | InstructionClass::Scan)
        {
            return None;
        }
        let (mut comparison_index, mut next_address) = (None, branch.decoded.ip());
        for (index, GuestInstruction { decoded, .. }) in instructions.iter().enumerate().rev() {
            let is_join = self.forward_links.iter().any(|(target, _)| *target == next_address);
            if is_join || find_element_bytes(decoded).is_some() {
                break;
            }
            if overwrites_flags(decoded) {
                return Some(index);
            }
            comparison_index =
                comparison_index.or(is_repeatable_comparison(decoded).then_some(index));
            next_address = decoded.ip();
        }
        comparison_index
    }

    /// Lets other blocks enter this one at `address`, whose instruction is written next.
    fn begin_inner_block(&mut self, address: u64) {
        if !self.is_checked && self.cache.find_block(address).is_none() {
            self.cache.begin_block(address, &[align_down(address)]);
        }
    }

    /// Makes the instruction at `address` the start of a block if an earlier jump leads to it. The code after
    /// an `if` would otherwise be translated again for each path.
    fn connect_forward_links(&mut self, address: u64) {
        if self.is_checked {
            return;
        }
        while let Some(index) = self.forward_links.iter().position(|it| it.0 == address) {
            let (_, link) = self.forward_links.swap_remove(index);
            self.begin_inner_block(address);
            self.cache.connect_link(link);
        }
    }

    fn emit_link(&mut self, opcode: &[u8], target: u64) {
        self.cache.code.write_relative(opcode, 0);
        let link = self.cache.create_link(self.cache.code.address, opcode != JUMP, target);
        self.forward_links
            .extend(link.filter(|_| target > self.block.start).map(|it| (target, it)));
    }

    /// Returns the counter of `instruction`, whose code is written next, and the exit for a count of 0.
    fn create_count_exit(
        &mut self,
        instruction: &GuestInstruction,
        saved: SavedRegisters,
    ) -> (Counter, u64) {
        let exit =
            CacheExit::new(instruction.decoded.ip(), ExitKind::Count, self.cache.code.address);
        (exit.counter, self.cache.create_exit(exit, saved))
    }

    /// Counts `instruction` without changing a register or a flag.
    fn emit_count(&mut self, instruction: &GuestInstruction) {
        let (counter, exit) = self.create_count_exit(instruction, SavedRegisters::Rcx);
        let code = &mut self.cache.code;
        code.write_store(SAVED_RCX, RCX);
        let exhausted = code.write_count(counter);
        code.write_load(RCX, SAVED_RCX);
        code.write_trampoline(exhausted, exit);
    }

    fn emit_plain(&mut self, instruction: &GuestInstruction) {
        let (decoded, bytes) = (&instruction.decoded, self.block.get_bytes(instruction));
        // No other thread runs during a `pause`, so it would only make a slice longer.
        if matches!(decoded.mnemonic(), Mnemonic::Nop | Mnemonic::Pause | Mnemonic::Endbr64) {
        } else if let Some(element_bytes) = find_element_bytes(decoded) {
            self.emit_repetition(instruction, element_bytes);
        } else if decoded.is_ip_rel_memory_operand() {
            self.emit_relative_operand(instruction);
        } else if instruction.is_counted {
            self.cache.add_origin(decoded.ip(), SavedRegisters::None);
            self.cache.code.write_bytes(bytes);
        } else {
            self.cache.copy_instruction(decoded.ip(), bytes);
        }
    }

    /// Emits three copies of a repetition: for a long one that the counters cover, for a part of any other long one,
    /// and for one without a counted iteration. It changes no flag.
    fn emit_repetition(&mut self, instruction: &GuestInstruction, element_bytes: u8) {
        const JUMP_BYTES: u64 = 5;
        const SHORT_JUMP_BYTES: u8 = 2;
        const _: () = assert!(ITERATION_INTERVAL * 16 == 1 << u16::BITS);
        let (address, bytes) = (instruction.decoded.ip(), self.block.get_bytes(instruction));
        let code = &mut self.cache.code;
        code.write_store(SAVED_RCX, RCX);
        code.write_bytes(&[0x48, 0x8d, 0x0c, 0xcd, 0, 0, 0, 0]); // lea rcx, [rcx * 8]
        code.write_bytes(&[0x48, 0x8d, 0x0c, 0x09]); // lea rcx, [rcx + rcx]
        code.write_bytes(&[0x66, 0xb9, 0, 0]); // mov cx, 0
        let is_short = code.write_short_jump(0xe3); // jrcxz
        code.write_store_constant(INTERVAL_COST, get_interval_cost(element_bytes) as u32);

        let copy_address = code.address + JUMP_BYTES;
        let mut create_exit = |kind, saved| {
            self.cache.create_exit(CacheExit::new(address, kind, copy_address), saved)
        };
        let distance = bytes.len() as u8 + SHORT_JUMP_BYTES;
        let start =
            create_exit(ExitKind::RepetitionStart { element_bytes, distance }, SavedRegisters::Rcx);
        let end = create_exit(ExitKind::RepetitionEnd, SavedRegisters::None);
        self.cache.code.write_relative(JUMP, start);
        self.cache.add_origin(address, SavedRegisters::None);
        self.cache.code.write_bytes(bytes);
        let is_finished = self.cache.code.write_short_jump(0xeb); // jmp

        self.cache.add_origin(address, SavedRegisters::None);
        self.cache.code.write_bytes(bytes);
        self.cache.code.write_relative(JUMP, end);

        self.cache.code.bind_label(is_short);
        self.cache.code.write_load(RCX, SAVED_RCX);
        self.cache.copy_instruction(address, bytes);
        self.cache.code.bind_label(is_finished);
    }

    /// Emits a loop that counts and runs one iteration of a scan in each round.
    fn emit_scan(&mut self, instruction: &GuestInstruction) {
        let (decoded, bytes) = (&instruction.decoded, self.block.get_bytes(instruction));
        let start = self.cache.code.address;
        if instruction.is_counted {
            self.emit_count(instruction);
        }
        let is_finished = self.cache.code.write_short_jump(0xe3); // jrcxz
        self.cache.add_origin(decoded.ip(), SavedRegisters::None);
        // Each repeat prefix becomes a segment override without effect.
        let iteration = bytes.iter().map(|&byte| if byte & 0xfe == 0xf2 { 0x3e } else { byte });
        let code = &mut self.cache.code;
        code.write_bytes(&iteration.collect::<Vec<_>>());
        code.write_bytes(&[0x48, 0x8d, 0x49, 0xff]); // lea rcx, [rcx - 1]
        let opcode: &[u8] = match (decoded.rflags_modified(), decoded.has_repe_prefix()) {
            (0, _) => JUMP,
            (_, true) => &[0x0f, 0x84],  // je
            (_, false) => &[0x0f, 0x85], // jne
        };
        code.write_relative(opcode, start);
        code.bind_label(is_finished);
        self.cache.write_link(decoded.next_ip());
    }

    /// Emits an instruction whose memory operand is relative to `rip`, and so out of reach from the cache.
    fn emit_relative_operand(&mut self, instruction: &GuestInstruction) {
        let (decoded, bytes) = (&instruction.decoded, self.block.get_bytes(instruction));
        let (address, index) = (decoded.ip_rel_memory_address(), instruction.displacement_index);
        if decoded.code() == Code::Lea_r64_m {
            return self.cache.code.write_constant(decoded.op0_register().number() as u8, address);
        }
        if let Some(encoding) = encode_absolute_operand(bytes, index, address) {
            self.cache.add_origin(decoded.ip(), SavedRegisters::None);
            return self.cache.code.write_bytes(&encoding);
        }
        // The destination of a plain load is its own base, and needs no restoring unless the load faults.
        if matches!(decoded.code(), Code::Mov_r64_rm64 | Code::Mov_r32_rm32)
            && decoded.segment_prefix() == Register::None
            && decoded.op0_register().full_register() != Register::RSP
        {
            let base = decoded.op0_register().number() as u8;
            let width_bit = u8::from(decoded.code() == Code::Mov_r64_rm64) << 3;
            let (rex, low_bits) = (if base < 8 { 0x40 } else { 0x45 } | width_bit, base & 7);
            // mov base, [base + 0], with a SIB byte so that every register has the same form
            let encoding = [rex, 0x8b, 0x44 | low_bits << 3, 0x20 | low_bits, 0];
            self.cache.code.write_store(SAVED_BASE, base);
            self.cache.code.write_constant(base, address);
            self.cache.add_origin(decoded.ip(), SavedRegisters::Base(base));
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
        self.cache.code.write_store(SAVED_BASE, base);
        self.cache.code.write_constant(base, address);
        self.cache.add_origin(decoded.ip(), SavedRegisters::Base(base));
        self.cache.code.write_bytes(&encoding);
        self.cache.code.write_load(base, SAVED_BASE);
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

    /// Saves rcx and r11, and loads the target of an indirect jump, an indirect call or a return into r11.
    fn emit_target_load(&mut self, instruction: &GuestInstruction) {
        let (decoded, bytes) = (&instruction.decoded, self.block.get_bytes(instruction));
        self.cache.code.write_save_registers();
        if instruction.class == InstructionClass::Return {
            self.cache.add_branch_origin(decoded.ip(), SavedRegisters::None);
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
        self.cache.add_branch_origin(decoded.ip(), SavedRegisters::RcxAndR11);
        self.cache.code.write_bytes(&encoding);
    }

    fn emit_indirect_jump(&mut self, instruction: &GuestInstruction, needs_count: bool) {
        let decoded = &instruction.decoded;
        if decoded.code() == Code::Retnq && !needs_count {
            self.cache.code.write_save_registers();
            self.cache.add_branch_origin(decoded.ip(), SavedRegisters::None);
            self.cache.code.write_bytes(&[0x41, 0x5b]); // pop r11
            return self.cache.code.write_lookup();
        }
        let count =
            needs_count.then(|| self.create_count_exit(instruction, SavedRegisters::RcxAndR11));
        self.emit_target_load(instruction);
        let code = &mut self.cache.code;
        let exhausted = count.map(|(counter, exit)| (code.write_count(counter), exit));
        if instruction.class == InstructionClass::Return {
            code.write_bytes(&[0x48, 0x8d, 0xa4, 0x24]); // lea rsp, [rsp + increment]
            code.write_bytes(&decoded.stack_pointer_increment().to_le_bytes());
        }
        code.write_lookup();
        if let Some((jump_end, exit)) = exhausted {
            code.bind_label(jump_end);
            code.write_relative(JUMP, exit);
        }
    }

    /// Emits a call in [`CallMode::Jump`].
    fn emit_push_and_jump(&mut self, instruction: &GuestInstruction) {
        let decoded = &instruction.decoded;
        if instruction.class == InstructionClass::IndirectCall {
            self.emit_target_load(instruction);
            self.cache.write_push(decoded.ip(), decoded.next_ip(), SavedRegisters::RcxAndR11);
            self.cache.code.write_lookup();
        } else {
            self.cache.write_push(decoded.ip(), decoded.next_ip(), SavedRegisters::None);
            self.cache.write_link(decoded.near_branch_target());
        }
    }

    /// Emits a host call, as [`super::calls`] describes. Returns the link that follows the return, unless it is
    /// connected.
    fn emit_host_call(&mut self, instruction: &GuestInstruction) -> Option<u32> {
        let (decoded, return_address) = (&instruction.decoded, instruction.decoded.next_ip());
        if instruction.class == InstructionClass::IndirectCall {
            self.emit_target_load(instruction);
            self.cache.code.write_constant(RCX, return_address);
            self.cache.code.write_store(RETURN_ADDRESS, RCX);
            self.cache.code.write_table_index(CALL_TABLE);
            self.cache.add_origin(decoded.ip(), SavedRegisters::RcxAndR11);
            self.cache.code.write_bytes(&[0xff, 0x14, 0xcd, 0, 0, 0, 0]); // call [rcx * 8]
        } else {
            self.cache.code.write_store(SAVED_RCX, RCX);
            self.cache.code.write_constant(RCX, return_address);
            self.cache.add_origin(decoded.ip(), SavedRegisters::Rcx);
            self.cache.write_direct_call(decoded.near_branch_target());
        }
        self.cache.code.write_continuation();
        self.cache.write_link(return_address)
    }
}
