//! The data and guest code that the next step will probably touch.
//!
//! A step starts with cold caches and an empty TLB, and takes its misses one after another. So the
//! channel prefetches these addresses together when the process wakes (journal/step-cost.md).

use understudy_protocol::prefetch::PrefetchList;

use crate::cpu::CALL_GATE;
use crate::memory::{PAGE_BYTES, VDSO_START};
use crate::process::Task;

/// The steps between two renewals of the list.
pub const RENEWAL_STEP_COUNT: u64 = 32;

/// The threads of the server that are listed, in the order of their creation.
const MAX_THREAD_COUNT: usize = 2;

impl Task {
    pub fn list_working_set(&self, list: &mut PrefetchList) {
        // The guest's pages come first, since each has page tables of its own.
        for address in [VDSO_START + PAGE_BYTES, VDSO_START, CALL_GATE] {
            list.add_address(address as usize);
        }
        let tick_thread =
            self.threads.iterate_threads().find(|it| Some(it.id) == self.threads.ticks.origin);
        let server_id = tick_thread.map_or(self.process.get_selected_id(), |it| it.process_id);
        for thread in self.threads.iterate_process_threads(server_id).take(MAX_THREAD_COUNT) {
            let context = &thread.context;
            let (rip, rsp) = (context.registers.rip, context.registers.rsp);
            let code_address = self.space.code.find_moved_instruction(rip).unwrap_or(rip);
            for address in [code_address, rip, rsp, context.fs_base] {
                list.add_address(address as usize);
            }
            thread.list_working_set(list);
        }
        list.add_value(self);
        self.process.list_working_set(list);
        self.space.list_working_set(list);
        self.threads.list_working_set(list);
        self.space.code.list_working_set(list);
    }
}
