//! The register state of a guest thread.

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::ExtendedState;

/// CF, PF, AF, ZF, SF, DF, OF, AC and ID. The other flags depend on how the guest was stopped.
const GUEST_FLAGS: u64 = 0x24_0cd5;
/// IF and the reserved bit 1.
pub(super) const FIXED_FLAGS: u64 = 0x202;

/// The general registers, in the order of `struct sigcontext`.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    FromBytes,
    IntoBytes,
    Immutable,
)]
#[repr(C)]
pub struct Registers {
    pub r8: u64,
    pub r9: u64,
    pub r10: u64,
    pub r11: u64,
    pub r12: u64,
    pub r13: u64,
    pub r14: u64,
    pub r15: u64,
    pub rdi: u64,
    pub rsi: u64,
    pub rbp: u64,
    pub rbx: u64,
    pub rdx: u64,
    pub rax: u64,
    pub rcx: u64,
    pub rsp: u64,
    pub rip: u64,
    pub rflags: u64,
}

impl Registers {
    /// The direction flag in `rflags`.
    pub const DIRECTION_FLAG: u64 = 0x400;

    /// The alignment check flag in `rflags`.
    pub const ALIGNMENT_CHECK_FLAG: u64 = 0x4_0000;

    /// Gives the flags that the guest does not control their fixed values.
    pub fn normalize_flags(&mut self) {
        self.rflags = (self.rflags & GUEST_FLAGS) | FIXED_FLAGS;
    }

    /// Returns the register with `number` in an instruction's encoding, which is below 16.
    pub fn get_by_number(&self, number: u8) -> u64 {
        let Self { rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, .. } = *self;
        let Self { r8, r9, r10, r11, r12, r13, r14, r15, .. } = *self;
        [rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, r8, r9, r10, r11, r12, r13, r14, r15]
            [usize::from(number)]
    }

    /// Sets the register with `number` in an instruction's encoding, which is below 16.
    pub fn set_by_number(&mut self, number: u8, value: u64) {
        let Self {
            rax,
            rcx,
            rdx,
            rbx,
            rsp,
            rbp,
            rsi,
            rdi,
            r8,
            r9,
            r10,
            r11,
            r12,
            r13,
            r14,
            r15,
            ..
        } = self;
        *[rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, r8, r9, r10, r11, r12, r13, r14, r15]
            [usize::from(number)] = value;
    }

    /// Returns the six syscall arguments.
    pub fn get_syscall_arguments(&self) -> [u64; 6] {
        [self.rdi, self.rsi, self.rdx, self.r10, self.r8, self.r9]
    }
}

/// All registers of a thread that is not running.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[repr(C)]
pub struct Context {
    pub registers: Registers,
    pub fs_base: u64,
    pub gs_base: u64,
    pub extended_state: ExtendedState,
}

impl Context {
    /// Creates the state at the entry point of a program: every other register is zero.
    pub fn new(entry_point: u64, stack_pointer: u64) -> Self {
        let registers = Registers {
            rip: entry_point,
            rsp: stack_pointer,
            rflags: FIXED_FLAGS,
            ..Registers::default()
        };
        Self {
            registers,
            fs_base: 0,
            gs_base: 0,
            extended_state: ExtendedState::create_for_entry(),
        }
    }
}
