//! Replaces a hot `syscall` instruction with a jump to a stub that enters the call gate.
//!
//! The jump is three bytes longer than the `syscall`, so the instructions after it move to the stub.
//! Other code may branch to them, and a signal handler may return to them. The stub is therefore
//! placed where those three bytes of the jump's displacement are invalid opcodes: whatever lands on
//! them traps, and continues at its copy. The guest never sees an address in the stub after a syscall.

use super::decode::{ESCAPED_MAP, Instruction, ONE_BYTE_MAP, decode_instructions};
use super::{CodePatches, Jump};
use crate::cpu::CALL_GATE;
use crate::executor::Executor;
use crate::memory::{
    Backing, GUEST_START, PAGE_BYTES, PARKING_RANGE, Protection, Region, RegionKind, USER_END,
    align_down,
};

pub(super) const JUMP_BYTES: usize = 5;
pub(super) const STUB_BYTES: u64 = 64;

const SYSCALL: [u8; 2] = [0x0f, 0x05];
/// The offset in a stub of the moved instructions.
const MOVED_CODE_OFFSET: u64 = 20;
/// The `syscall` and the longest instructions that can start within the jump.
const MAX_SITE_BYTES: u64 = JUMP_BYTES as u64 + 14;

/// The traps after which a site is patched. A patch costs about as much as that many traps, and
/// up to two pages of memory.
const HOT_TRAP_COUNT: u8 = 32;
/// The bound on counted sites. Later ones always trap.
const MAX_COUNTED_SITE_COUNT: usize = 1_024;

/// Opcodes that are invalid in 64-bit mode. As the high byte of a displacement they put the stub
/// 1.5 GiB or 1 GiB above the site, or 352 MiB or 1.6 GiB below it.
const INVALID_OPCODES: [u8; 4] = [0x60, 0x3f, 0xea, 0x9a];

/// Returns whether `instruction` has the same effect at any address.
fn is_movable(instruction: &Instruction) -> bool {
    let is_known = match (instruction.map, instruction.opcode) {
        // Arithmetic, logic and comparisons.
        (ONE_BYTE_MAP, 0x00..=0x3f | 0x80..=0x85 | 0xf7) => true,
        // pop, movsxd, mov, lea and nop.
        (ONE_BYTE_MAP, 0x58..=0x5f | 0x63 | 0x88..=0x8b | 0x8d | 0x90 | 0xb8..=0xbf) => true,
        // ret, and the int3 and long nop that pad functions.
        (ONE_BYTE_MAP, 0xc3 | 0xcc) | (ESCAPED_MAP, 0x1f) => true,
        _ => false,
    };
    is_known && !instruction.is_rip_relative
}

/// Returns the instructions after the `syscall` at the start of `code` that the jump overlaps.
fn find_moved_code(code: &[u8]) -> Option<&[u8]> {
    let following = code.strip_prefix(&SYSCALL)?;
    let instructions = decode_instructions(following).take_while(is_movable);
    let mut ends = instructions.map(|instruction| instruction.end);
    ends.find(|end| SYSCALL.len() + end >= JUMP_BYTES).map(|end| &following[..end])
}

/// Returns the 32-bit displacement of `target` for an instruction that ends at `end`.
fn encode_displacement(end: u64, target: u64) -> [u8; 4] {
    (target.wrapping_sub(end) as u32).to_le_bytes()
}

fn encode_jump(address: u64, target: u64) -> Vec<u8> {
    [&[0xe9][..], &encode_displacement(address + JUMP_BYTES as u64, target)].concat()
}

fn encode_stub(stub: u64, site: u64, moved_code: &[u8]) -> Vec<u8> {
    let return_address = site + SYSCALL.len() as u64;
    let moved_bytes = moved_code.len() as u64;
    [
        &[0x48, 0x8d, 0x0d][..], // lea rcx, [rip + return_address]
        &encode_displacement(stub + 7, return_address),
        &[0x49, 0xbb], // movabs r11, CALL_GATE
        &CALL_GATE.to_le_bytes(),
        &[0x41, 0xff, 0xe3], // jmp r11
        moved_code,
        &encode_jump(stub + MOVED_CODE_OFFSET + moved_bytes, return_address + moved_bytes),
    ]
    .concat()
}

/// Returns the addresses that a jump at `site` reaches with invalid opcodes as its last three bytes.
fn iterate_stub_addresses(site: u64) -> impl Iterator<Item = u64> {
    INVALID_OPCODES.into_iter().flat_map(move |opcode| {
        let displacement = i32::from_le_bytes([0, opcode, opcode, opcode]);
        let first = (site + JUMP_BYTES as u64).saturating_add_signed(displacement.into());
        (first.next_multiple_of(STUB_BYTES)..first + 256).step_by(STUB_BYTES as usize)
    })
}

impl CodePatches {
    /// Returns the address of the copy of the instruction at `address`, if a jump has replaced it.
    pub fn find_moved_instruction(&self, address: u64) -> Option<u64> {
        let return_address = address.checked_sub(SYSCALL.len() as u64)?;
        let Jump { site, stub, .. } = self.jumps[..self.count_jumps(return_address)].last()?;
        (address < site + JUMP_BYTES as u64)
            .then(|| stub + MOVED_CODE_OFFSET + (return_address - site))
    }

    /// Returns the number of jumps whose site is at most `address`.
    fn count_jumps(&self, address: u64) -> usize {
        self.jumps.partition_point(|jump| jump.site <= address)
    }
}

impl Executor<'_> {
    /// Counts a trap of the `syscall` that the current thread has just executed, and patches it once
    /// it is hot.
    pub fn record_syscall_trap(&mut self) {
        let registers = &self.task.threads.get_current().context.registers;
        let (site, counts) = (
            registers.rip.wrapping_sub(SYSCALL.len() as u64),
            &mut self.task.space.code.trap_counts,
        );
        // Unwinders recognise a signal frame by the bytes of its `rt_sigreturn`.
        if registers.rax == libc::SYS_rt_sigreturn as u64
            || (counts.len() >= MAX_COUNTED_SITE_COUNT && !counts.contains_key(&site))
        {
            return;
        }
        let count = counts.entry(site).or_default();
        *count = count.saturating_add(1);
        if *count == HOT_TRAP_COUNT && self.patch_site(site).is_some() {
            self.task.space.code.trap_counts.remove(&site);
        }
    }

    fn patch_site(&mut self, site: u64) -> Option<()> {
        let is_constant_code = |region: &Region| {
            region.protection == Protection::READ_EXECUTE && region.backing != Backing::Anonymous
        };
        self.memory.is_covered(site..site + MAX_SITE_BYTES, is_constant_code).then_some(())?;
        let code = self.memory.get_bytes(site, MAX_SITE_BYTES as usize).ok()?;
        let stub = iterate_stub_addresses(site).find(|stub| self.is_free_stub(*stub))?;
        let (original, stub_code) =
            (*code.first_chunk()?, encode_stub(stub, site, find_moved_code(code)?));
        if self.memory.find_region(stub).is_none() {
            let page = align_down(stub)..align_down(stub) + PAGE_BYTES;
            let region = Region::new(page, Protection::READ_EXECUTE, RegionKind::Stub);
            let region = Region { space_id: self.get_space_id(), ..region };
            self.memory.map_region(region, self.content).ok()?;
        }
        self.memory.force_write(stub, &stub_code);
        self.memory.force_write(site, &encode_jump(site, stub));
        let code = &mut self.task.space.code;
        code.jumps.insert(code.count_jumps(site), Jump { site, stub, original });
        Some(())
    }

    fn is_free_stub(&self, address: u64) -> bool {
        (GUEST_START..USER_END).contains(&address)
            && !(self.task.has_created_process && PARKING_RANGE.contains(&address))
            && self.task.space.code.jumps.iter().all(|jump| jump.stub != address)
            && self.memory.find_region(address).is_none_or(|region| {
                (region.kind, region.protection, region.space_id)
                    == (RegionKind::Stub, Protection::READ_EXECUTE, self.get_space_id())
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moves_whole_position_independent_instructions_only() {
        let compare = [0x48, 0x3d, 0x00, 0xf0, 0xff, 0xff];
        assert_eq!(
            find_moved_code(&[&SYSCALL[..], &compare, &[0xc3]].concat()),
            Some(&compare[..])
        );
        let negate_and_return = [0xf7, 0xd8, 0xc3];
        assert_eq!(
            find_moved_code(&[&SYSCALL[..], &negate_and_return].concat()),
            Some(&negate_and_return[..])
        );
        let load_relative = [0x48, 0x8b, 0x0d, 1, 0, 0, 0];
        assert_eq!(find_moved_code(&[&SYSCALL[..], &load_relative].concat()), None);
        let test_and_branch = [0x85, 0xc0, 0x78, 0x10];
        assert_eq!(find_moved_code(&[&SYSCALL[..], &test_and_branch].concat()), None);
    }

    #[test]
    fn every_moved_instruction_starts_on_an_invalid_opcode() {
        let site = 0x1dff_ffe1_2345;
        assert_eq!(iterate_stub_addresses(site).count(), 16);
        for stub in iterate_stub_addresses(site) {
            let jump = encode_jump(site, stub);
            assert!(
                (2..JUMP_BYTES).all(|index| INVALID_OPCODES.contains(&jump[index])),
                "{jump:x?}"
            );
        }
    }
}
