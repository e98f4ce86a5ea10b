//! `fork`, `vfork`, and `clone` without `CLONE_THREAD`.

use understudy_kernel::{Errno, ProcessId};

use super::{GuestProcess, MAX_PROCESS_COUNT};
use crate::executor::Executor;
use crate::memory::{Inheritance, PARKING_RANGE, Region, RegionKind, SpaceId};
use crate::signals::MAX_SIGNAL;

/// The memory that `fork` copies at most once the match listens, which takes about as long as a tick.
const MAX_COPIED_BYTES: u64 = 64 << 20;

/// The virtual cost of copying a region, which is less than the real one.
const COPY_NANOSECONDS: u64 = 5_000;

const CLONE_CLEAR_SIGHAND: u64 = 1 << 32;
const NAMESPACE_FLAGS: i32 = libc::CLONE_NEWNS
    | libc::CLONE_NEWCGROUP
    | libc::CLONE_NEWUTS
    | libc::CLONE_NEWIPC
    | libc::CLONE_NEWUSER
    | libc::CLONE_NEWPID
    | libc::CLONE_NEWNET;

/// The arguments that `clone` and `clone3` have in common.
#[derive(Debug, Default)]
pub struct CloneRequest {
    pub flags: u64,
    pub exit_signal: u64,
    pub stack_pointer: u64,
    pub parent_id_address: u64,
    pub child_id_address: u64,
    pub fs_base: u64,
}

impl CloneRequest {
    pub fn has_flags(&self, flags: i32) -> bool {
        self.flags as i32 & flags == flags
    }
}

impl Executor<'_> {
    /// Adds the child `id` of the selected process, without a thread. After a copy of the memory, that of the child is
    /// resident, since most children only call `execve`, which then moves nothing.
    pub fn create_process(&mut self, id: ProcessId, request: &CloneRequest) -> Result<(), Errno> {
        self.check_process_request(request)?;
        let space_id = match request.has_flags(libc::CLONE_VM) {
            true => self.get_space_id(),
            false => self.copy_space()?,
        };
        let (parent, now) = (&*self.task.process, self.task.clock.get_time());
        let parent_id = match request.has_flags(libc::CLONE_PARENT) {
            true => parent.parent_id,
            false => self.get_process_id(),
        };
        let mut child = GuestProcess {
            signals: parent.signals.copy_actions(),
            attributes: parent.attributes.clone(),
            group_id: parent.group_id,
            session_id: parent.session_id,
            space_id,
            exit_signal: request.exit_signal as i32,
            vfork_caller: (request.has_flags(libc::CLONE_VFORK))
                .then(|| self.task.threads.get_current_id()),
            ..GuestProcess::new(id, parent_id, now)
        };
        if request.flags & CLONE_CLEAR_SIGHAND != 0 {
            child.signals.reset_handlers();
        }
        self.task.process.insert_entry(id, child);
        self.arm_cpu_limits(id);
        self.task.has_created_process = true;
        self.get_kernel().copy_process(id);
        Ok(())
    }

    fn check_process_request(&mut self, request: &CloneRequest) -> Result<(), Errno> {
        let flags = request.flags as i32;
        if flags & NAMESPACE_FLAGS != 0 {
            return Err(Errno(libc::EPERM));
        }
        // Callers take this error for a kernel without process descriptors.
        if flags & libc::CLONE_PIDFD != 0 || request.exit_signal > MAX_SIGNAL as u64 {
            return Err(Errno(libc::EINVAL));
        }
        if flags & (libc::CLONE_FILES | libc::CLONE_SIGHAND | libc::CLONE_THREAD) != 0 {
            self.report_unsupported(
                "clone of a process that shares descriptors or signal handlers",
            );
            return Err(Errno(libc::EINVAL));
        }
        if !self.task.has_created_process && !self.memory.is_free(PARKING_RANGE) {
            return Err(Errno(libc::ENOMEM));
        }
        if self.task.process.get_count() >= MAX_PROCESS_COUNT {
            self.report_unsupported(&format!("more than {MAX_PROCESS_COUNT} processes"));
            return Err(Errno(libc::EAGAIN));
        }
        Ok(())
    }

    /// Copies the selected space, which is resident, and returns the id of the new one.
    fn copy_space(&mut self) -> Result<SpaceId, Errno> {
        let (parent_space_id, child_space_id) = (self.get_space_id(), self.find_free_space_id());
        let own_regions = self.memory.iterate_space(parent_space_id);
        let (mut copied, mut wiped) = (Vec::new(), Vec::new());
        for region in own_regions.cloned() {
            match region.inheritance {
                Inheritance::Copy => copied.push(region),
                Inheritance::Wipe => wiped.push(region),
                Inheritance::Omit => {}
            }
        }
        if self.get_kernel().has_opened_port()
            && self.memory.exceeds_size(&copied, MAX_COPIED_BYTES)
        {
            let mebibytes = MAX_COPIED_BYTES >> 20;
            self.report_unsupported(&format!(
                "fork of a process with over {mebibytes} MiB of memory while the match listens"
            ));
            return Err(Errno(libc::ENOMEM));
        }
        let regions = [copied, wiped].concat();
        let length = regions.iter().map(|region| region.end - region.start).sum();
        let parking_range = self.memory.find_free_range(length, PARKING_RANGE)?;
        let mut destination = parking_range.start;
        for region in &regions {
            if let Err(errno) = self.copy_region(region, destination) {
                self.remove_range(parking_range);
                self.memory.mark_resident(parent_space_id);
                return Err(errno);
            }
            destination += region.end - region.start;
        }
        for region in &regions {
            self.memory.assign_range(region.get_range(), child_space_id);
            if region.inheritance == Inheritance::Wipe {
                self.memory.discard_range(region.get_range(), self.content, |_| true);
            }
        }
        self.task.clock.add_cost(COPY_NANOSECONDS * regions.len() as u64);
        self.share_futex_waiters(parent_space_id);
        // The copy takes about as long as a slice, so the step may end for a waiting tick or input.
        self.slice_count += 1;
        let space = (*self.task.space).clone();
        self.task.space.insert_entry(child_space_id, space);
        Ok(child_space_id)
    }

    /// Parks a copy of `region` at `destination`. Shared memory becomes an alias.
    fn copy_region(&mut self, region: &Region, destination: u64) -> Result<(), Errno> {
        self.memory.copy_region(region, destination, self.content)?;
        let range = region.get_range();
        if region.kind == RegionKind::Shared {
            // The kernel decides which shared views of files need aliases.
            let views = match region.alias_offset {
                Some(_) => Vec::new(),
                None => self.get_kernel().list_view_addresses(range.clone()),
            };
            let mut start = range.start;
            for view in views.into_iter().chain(std::iter::once(range.end..range.end)) {
                if start < view.start {
                    self.memory
                        .alias_pages(start..view.start, destination + (start - range.start))?;
                }
                start = view.end;
            }
        }
        self.call_kernel(|kernel, guest| kernel.copy_views(guest, range, destination))
    }
}
