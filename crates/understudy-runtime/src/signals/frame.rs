//! Signal frames on guest stacks, in the layout of Linux.

use std::mem::offset_of;

use serde::{Deserialize, Serialize};
use understudy_kernel::Errno;
use understudy_protocol::log::MachineVersion;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{SignalAction, SignalRecord};
use crate::cpu::cpuid::get_host_cpu;
use crate::cpu::{EXTENDED_STATE_BYTES, ExtendedState, Fault, Registers};
use crate::memory::AddressSpace;
use crate::threads::Thread;

/// A bound on the stack that one frame takes.
const SIGNAL_FRAME_BYTES: u64 = (size_of::<Frame>() + size_of::<VectorFrame>() + 128) as u64;

const RED_ZONE_BYTES: u64 = 128;
const MIN_ALTERNATE_STACK_BYTES: u64 = 2_048;
const SS_AUTODISARM: u32 = 1 << 31;
/// `UC_FP_XSTATE`, `UC_SIGCONTEXT_SS` and `UC_STRICT_RESTORE_SS`.
const CONTEXT_FLAGS: u64 = 7;
/// The selectors `cs`, `gs`, `fs` and `ss` of 64-bit user code.
const SEGMENT_SELECTORS: [u16; 4] = [0x33, 0, 0, 0x2b];
const XSTATE_START_MAGIC: u32 = 0x4650_5853;
const XSTATE_END_MAGIC: u32 = 0x4650_5845;
/// The offset of `struct _fpx_sw_bytes` in the XSAVE area.
const XSTATE_DESCRIPTION_OFFSET: usize = 464;

/// Returns `AT_MINSIGSTKSZ`. As on Linux, it covers the XSAVE area that `cpuid` reports, which is larger than that of a
/// frame on a host with AMX. Lazy binding in a handler puts such an area on the alternate stack.
pub fn get_min_signal_stack_bytes(version: MachineVersion) -> u64 {
    let excess = u64::from(get_host_cpu().xsave_bytes).saturating_sub(EXTENDED_STATE_BYTES as u64);
    SIGNAL_FRAME_BYTES + if version >= MachineVersion::Fifth { excess } else { 0 }
}

/// `stack_t`. A size of 0 means that the stack is disabled.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct AlternateStack {
    start: u64,
    flags: u32,
    padding: u32,
    size: u64,
}

impl AlternateStack {
    fn contains_address(&self, stack_pointer: u64) -> bool {
        stack_pointer > self.start && stack_pointer - self.start <= self.size
    }

    fn is_active(&self, stack_pointer: u64) -> bool {
        self.flags & SS_AUTODISARM == 0 && self.contains_address(stack_pointer)
    }

    /// Returns the stack as `sigaltstack` reports it to a thread at `stack_pointer`.
    pub fn describe_stack(&self, stack_pointer: u64) -> Self {
        let state = match self.size {
            0 => libc::SS_DISABLE,
            _ if self.is_active(stack_pointer) => libc::SS_ONSTACK,
            _ => 0,
        };
        Self { flags: self.flags | state as u32, ..*self }
    }

    /// Replaces the stack, as `sigaltstack` does for a thread at `stack_pointer`.
    pub fn replace_stack(&mut self, stack: Self, stack_pointer: u64) -> Result<(), Errno> {
        if self.is_active(stack_pointer) {
            return Err(Errno(libc::EPERM));
        }
        *self = match (stack.flags & !SS_AUTODISARM) as i32 {
            libc::SS_DISABLE => Self::default(),
            0 | libc::SS_ONSTACK if stack.size < MIN_ALTERNATE_STACK_BYTES => {
                return Err(Errno(libc::ENOMEM));
            }
            0 | libc::SS_ONSTACK => {
                Self { flags: stack.flags & SS_AUTODISARM, padding: 0, ..stack }
            }
            _ => return Err(Errno(libc::EINVAL)),
        };
        Ok(())
    }
}

/// The kernel's `struct ucontext`.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct UserContext {
    flags: u64,
    link: u64,
    stack: AlternateStack,
    registers: Registers,
    segment_selectors: [u16; 4],
    error_code: u64,
    trap_number: u64,
    old_mask: u64,
    fault_address: u64,
    vector_frame_address: u64,
    reserved: [u64; 8],
    mask: u64,
}

/// `struct rt_sigframe`.
#[derive(IntoBytes, Immutable)]
#[repr(C)]
struct Frame {
    return_address: u64,
    context: UserContext,
    information: [u64; 16],
}

#[derive(IntoBytes, Immutable)]
#[repr(C)]
struct VectorFrame {
    area: [u8; EXTENDED_STATE_BYTES],
    end_magic: u32,
}

impl VectorFrame {
    fn new(state: &ExtendedState) -> Self {
        let mut area = state.to_bytes();
        let components = get_host_cpu().get_components() as u32;
        let (frame_bytes, area_bytes) = (size_of::<Self>() as u32, EXTENDED_STATE_BYTES as u32);
        let description = [XSTATE_START_MAGIC, frame_bytes, components, 0, area_bytes];
        area[XSTATE_DESCRIPTION_OFFSET..][..size_of_val(&description)]
            .copy_from_slice(description.as_bytes());
        Self { area, end_magic: XSTATE_END_MAGIC }
    }
}

/// Saves the registers and the mask of `thread` in a frame, and enters the handler of `action`.
/// Returns `EFAULT`, with the thread unchanged, if the stack has no room.
pub(super) fn push_frame(
    thread: &mut Thread,
    memory: &mut AddressSpace,
    record: SignalRecord,
    action: &SignalAction,
    fault: Option<&Fault>,
) -> Result<(), Errno> {
    let (registers, stack) = (thread.context.registers, thread.signals.alternate_stack);
    let is_nested = stack.is_active(registers.rsp);
    let switches_stack = action.has_flag(libc::SA_ONSTACK) && stack.size > 0 && !is_nested;
    let stack_top = match switches_stack {
        true => stack.start.wrapping_add(stack.size),
        false => registers.rsp.wrapping_sub(RED_ZONE_BYTES),
    };
    let vector_frame_address = stack_top.wrapping_sub(size_of::<VectorFrame>() as u64) & !63;
    let frame_address =
        (vector_frame_address.wrapping_sub(size_of::<Frame>() as u64) & !15).wrapping_sub(8);
    if (is_nested || switches_stack) && !stack.contains_address(frame_address) {
        return Err(Errno(libc::EFAULT));
    }

    let mask = thread.signals.saved_mask.unwrap_or(thread.signals.mask);
    let context = UserContext {
        flags: CONTEXT_FLAGS,
        link: 0,
        stack: stack.describe_stack(registers.rsp),
        registers,
        segment_selectors: SEGMENT_SELECTORS,
        error_code: fault.map_or(0, |fault| fault.error_code),
        trap_number: fault.map_or(0, |fault| fault.trap_number),
        old_mask: mask,
        fault_address: fault.map_or(0, |fault| fault.address),
        vector_frame_address,
        reserved: [0; 8],
        mask,
    };
    let information = record.to_information();
    memory.write_value(vector_frame_address, VectorFrame::new(&thread.context.extended_state))?;
    memory.write_value(
        frame_address,
        Frame { return_address: action.restorer, context, information },
    )?;

    thread.signals.saved_mask = None;
    if stack.flags & SS_AUTODISARM != 0 {
        thread.signals.alternate_stack = AlternateStack::default();
    }
    thread.context.extended_state = ExtendedState::create_for_entry();
    thread.context.registers = Registers {
        rdi: record.number as u64,
        rsi: frame_address + offset_of!(Frame, information) as u64,
        rdx: frame_address + offset_of!(Frame, context) as u64,
        rax: 0,
        rsp: frame_address,
        rip: action.handler,
        rflags: registers.rflags & !Registers::DIRECTION_FLAG,
        ..registers
    };
    Ok(())
}

/// Restores `thread` from the frame whose handler has just returned.
pub(super) fn pop_frame(thread: &mut Thread, memory: &AddressSpace) -> Result<(), Errno> {
    let context: UserContext = memory.read_value(thread.context.registers.rsp)?;
    thread.context.extended_state = memory
        .read_optional(context.vector_frame_address)?
        .map_or_else(ExtendedState::new, |area| ExtendedState::from_bytes(&area));
    thread.context.registers = context.registers;
    thread.context.registers.normalize_flags();
    thread.signals.set_mask(context.mask);
    // Linux also ignores a stack that it cannot restore.
    let _ = thread.signals.alternate_stack.replace_stack(context.stack, context.registers.rsp);
    Ok(())
}
