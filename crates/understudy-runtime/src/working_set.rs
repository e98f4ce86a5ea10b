//! The code and data that the next step will probably touch.
//!
//! A step starts with cold caches and an empty TLB, and takes its misses one after another. So the
//! channel prefetches these addresses together when the process wakes (journal/step-cost.md).

use understudy_protocol::prefetch::PrefetchList;

use crate::cpu::CALL_GATE;
use crate::memory::{PAGE_BYTES, VDSO_START};
use crate::process::Task;

/// The steps between two renewals of the list.
pub const RENEWAL_STEP_COUNT: u64 = 32;

/// The threads that are listed, in the order of their creation.
const MAX_THREAD_COUNT: usize = 2;

unsafe extern "C" {
    static understudy_hot_code_start: u8;
    static understudy_hot_code_end: u8;
}

/// Adds one line of each page of the code in `hot_code.ld`, which loads its page table entries.
pub fn list_hot_code(list: &mut PrefetchList) {
    let (start, end) = (&raw const understudy_hot_code_start, &raw const understudy_hot_code_end);
    for address in (start.addr()..end.addr()).step_by(PAGE_BYTES as usize) {
        list.add_address(address);
    }
}

impl Task {
    pub fn list_working_set(&self, list: &mut PrefetchList) {
        // The guest's pages come first, since each has page tables of its own.
        for address in [VDSO_START + PAGE_BYTES, VDSO_START, CALL_GATE] {
            list.add_address(address as usize);
        }
        for thread in self.threads.iterate_threads().take(MAX_THREAD_COUNT) {
            let context = &thread.context;
            let (rip, rsp) = (context.registers.rip, context.registers.rsp);
            let code_address = self.code.find_moved_instruction(rip).unwrap_or(rip);
            for address in [code_address, rip, rsp, context.fs_base] {
                list.add_address(address as usize);
            }
            thread.list_working_set(list);
        }
        list.add_value(self);
        self.threads.list_working_set(list);
        self.code.list_working_set(list);
    }
}
