//! Guards on pages that may hold an unpatched `cpuid` or `rdtsc`.
//!
//! Such a page is mostly a table among the functions, or code that runs once. It loses its execute
//! permission, and the hardware traps are on only from a jump into it to the end of that step.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use understudy_protocol::log::MachineVersion;

use super::TrappedInstruction;
use crate::cpu::InstructionTraps;
use crate::executor::Executor;
use crate::memory::{PAGE_BYTES, Protection, align_down};

/// The steps that may execute a page before it counts as hot and its traps stay on.
const MAX_OPENING_COUNT: u8 = 16;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Guard {
    traps: InstructionTraps,
    opening_count: u8,
}

impl Executor<'_> {
    /// Guards the page of `address`, where the bytes of `instruction` are.
    pub(super) fn add_guard(&mut self, address: u64, instruction: TrappedInstruction) {
        let page = align_down(address);
        let is_cpuid = instruction == TrappedInstruction::Cpuid;
        let traps = InstructionTraps { cpuid: is_cpuid, rdtsc: !is_cpuid };
        self.task.space.code.guards.entry(page).or_default().traps |= traps;
        self.close_guard(page);
    }

    /// Makes the page of `address` executable for this step, and returns whether it has a guard.
    pub fn open_guard(&mut self, address: u64) -> bool {
        let (page, code) = (align_down(address), &mut self.task.space.code);
        let Some(guard) = code.guards.get_mut(&page).filter(|_| !code.open_pages.contains(&page))
        else {
            return false;
        };
        guard.opening_count += 1;
        code.step_traps |= guard.traps;
        code.open_pages.push(page);
        self.memory.protect_range(page..page + PAGE_BYTES, Protection::READ_EXECUTE).is_ok()
    }

    /// Closes the guards that the selected process has opened. Those of others stay open until they end a step.
    pub fn close_guards(&mut self) {
        if self.memory.has_parked_regions(self.get_space_id()) {
            return;
        }
        while let Some(page) = self.task.space.code.open_pages.pop() {
            self.close_guard(page);
        }
        self.task.space.code.step_traps = InstructionTraps::default();
    }

    fn close_guard(&mut self, page: u64) {
        let code = &mut self.task.space.code;
        if let Some(guard) = code.guards.get(&page)
            && (guard.opening_count >= MAX_OPENING_COUNT
                || self.memory.protect_range(page..page + PAGE_BYTES, Protection::READ).is_err())
        {
            code.traps |= guard.traps;
            code.guards.remove(&page);
        }
    }

    /// Removes the guards in `range`, which the guest is about to unmap or protect.
    pub(super) fn remove_guards(&mut self, range: &Range<u64>) {
        if self.task.machine_version >= MachineVersion::Third {
            // A later guard at the same address starts closed, and this step must be able to open it.
            self.task.space.code.open_pages.retain(|page| !range.contains(page));
        }
        for (page, _) in self.task.space.code.guards.extract_if(range.clone(), |_, _| true) {
            // With a full region table the page stays non-executable, which is safe.
            let _ = self.memory.protect_range(page..page + PAGE_BYTES, Protection::READ_EXECUTE);
        }
    }
}
