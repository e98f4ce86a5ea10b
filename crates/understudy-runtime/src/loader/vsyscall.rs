//! The vsyscall page, through which old static executables read the time and the CPU number.
//!
//! The page belongs to the host kernel. A call into it faults if the host has booted with
//! `vsyscall=none`, and otherwise raises `SIGSYS` through the seccomp filter. Both arrive here with
//! the registers of the call, so the result does not depend on the host.

use understudy_protocol::log::MachineVersion;

use super::vdso::{self, Function};
use crate::cpu::Fault;
use crate::executor::Executor;
use crate::memory::PAGE_BYTES;

const PAGE_START: u64 = 0xffff_ffff_ff60_0000;

/// Returns whether `address` is in the page.
pub fn contains_address(address: u64) -> bool {
    (PAGE_START..PAGE_START + PAGE_BYTES).contains(&address)
}

fn find_function(address: u64) -> Option<Function> {
    match address.checked_sub(PAGE_START)? {
        0 => Some(Function::Gettimeofday),
        0x400 => Some(Function::Time),
        0x800 => Some(Function::Getcpu),
        _ => None,
    }
}

impl Executor<'_> {
    /// Continues the current thread if `fault` stands for a call into the page, and returns whether it does.
    pub fn emulate_vsyscall(&mut self, fault: &Fault) -> bool {
        let registers = &mut self.task.threads.get_current_mut().context.registers;
        let Some(function) = find_function(registers.rip) else { return false };
        if self.task.machine_version >= MachineVersion::Fourth {
            // Seccomp has overwritten `rax`, and a page fault has not.
            (registers.rip, registers.rax) = (vdso::get_function_address(function), 0);
            return true;
        }
        // On earlier machines, seccomp refused the call.
        match self.memory.read_value(registers.rsp) {
            Ok(return_address) if fault.signal == libc::SIGSYS => {
                (registers.rip, registers.rax) = (return_address, -libc::EPERM as u64);
                registers.rsp += 8;
                true
            }
            _ => false,
        }
    }
}
