//! The descriptor table: `close`, `dup` and their relatives.

use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::failure::*;
use crate::kernel::Kernel;
use crate::open_file::{FileId, Object};

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Descriptor {
    pub file: FileId,
    pub closes_on_exec: bool,
}

impl Kernel {
    /// Returns the file of `descriptor`, even if it was opened with `O_PATH`.
    pub(crate) fn get_path_file(&self, descriptor: i32) -> SyscallResult<FileId> {
        match self.waits.bound_files.iter().flatten().find(|(bound, _)| *bound == descriptor) {
            Some(&(_, id)) => Ok(id),
            None => Ok(self.process.descriptors.get(descriptor as u32).ok_or(EBADF)?.file),
        }
    }

    /// Returns the file of `descriptor`, which must not have been opened with `O_PATH`.
    pub(crate) fn get_file(&self, descriptor: i32) -> SyscallResult<FileId> {
        let id = self.get_path_file(descriptor)?;
        check_condition(self.files[id].flags & libc::O_PATH == 0, EBADF)?;
        Ok(id)
    }

    /// Returns the lowest free descriptor that is at least `minimum`.
    pub(crate) fn find_free_descriptor(&self, minimum: u32) -> SyscallResult<u32> {
        let descriptor = self.process.descriptors.find_free_index(minimum);
        check_condition(descriptor < self.process.descriptor_limit, EMFILE)?;
        Ok(descriptor)
    }

    /// Makes the free `descriptor` own one reference to `file`. Only `O_CLOEXEC` of `flags` is used.
    pub(crate) fn install_descriptor(
        &mut self,
        descriptor: u32,
        file: FileId,
        flags: i32,
    ) -> usize {
        self.process
            .descriptors
            .replace(descriptor, Descriptor { file, closes_on_exec: flags & libc::O_CLOEXEC != 0 });
        descriptor as usize
    }

    /// Opens a descriptor for a new `object`. `flags` may hold `O_NONBLOCK` and `O_CLOEXEC`.
    pub(crate) fn open_anonymous_file(&mut self, object: Object, flags: i32) -> SyscallResult {
        check_condition(flags & !(libc::O_NONBLOCK | libc::O_CLOEXEC) == 0, EINVAL)?;
        let descriptor = self.find_free_descriptor(0)?;
        let file = self.create_anonymous_file(object, flags);
        Ok(self.install_descriptor(descriptor, file, flags))
    }

    pub(crate) fn duplicate_descriptor(
        &mut self,
        descriptor: i32,
        minimum: u32,
        flags: i32,
    ) -> SyscallResult {
        let file = self.get_path_file(descriptor)?;
        let duplicate = self.find_free_descriptor(minimum)?;
        self.files[file].reference_count += 1;
        Ok(self.install_descriptor(duplicate, file, flags))
    }
}

impl Context<'_> {
    /// Reserves the descriptors of `pipe` or `socketpair`, and stores them at `address`.
    pub fn reserve_descriptor_pair(&mut self, address: u64) -> SyscallResult<[u32; 2]> {
        let first = self.kernel.find_free_descriptor(0)?;
        let pair = [first, self.kernel.find_free_descriptor(first + 1)?];
        self.write_value(address, &pair)?;
        Ok(pair)
    }

    pub fn handle_close(&mut self, descriptor: i32) -> SyscallResult {
        let file = self.kernel.process.descriptors.remove(descriptor as u32).ok_or(EBADF)?.file;
        if self.kernel.files[file].flags & libc::O_PATH == 0 {
            self.kernel.release_process_locks(file);
        }
        self.release_file(file);
        Ok(0)
    }

    /// Closes each descriptor that `predicate` selects.
    pub fn close_descriptors(&mut self, predicate: impl Fn(u32, &Descriptor) -> bool) {
        for number in 0..self.kernel.process.descriptors.get_end() {
            if self
                .kernel
                .process
                .descriptors
                .get(number)
                .is_some_and(|entry| predicate(number, entry))
            {
                self.handle_close(number as i32).expect("the descriptor is open");
            }
        }
    }

    pub fn handle_close_range(&mut self, first: u32, last: u32, flags: u32) -> SyscallResult {
        let known_flags = libc::CLOSE_RANGE_CLOEXEC | libc::CLOSE_RANGE_UNSHARE;
        check_condition(first <= last && flags & !known_flags == 0, EINVAL)?;
        if flags & libc::CLOSE_RANGE_CLOEXEC == 0 {
            self.close_descriptors(|number, _| (first..=last).contains(&number));
            return Ok(0);
        }
        for number in first..=last.min(self.kernel.process.descriptors.get_end()) {
            if let Some(entry) = self.kernel.process.descriptors.get_mut(number) {
                entry.closes_on_exec = true;
            }
        }
        Ok(0)
    }

    pub fn handle_dup2(&mut self, descriptor: i32, target: i32) -> SyscallResult {
        if descriptor == target {
            return self.kernel.get_path_file(descriptor).map(|_| target as usize);
        }
        self.handle_dup3(descriptor, target, 0)
    }

    pub fn handle_dup3(&mut self, descriptor: i32, target: i32, flags: i32) -> SyscallResult {
        check_condition(flags & !libc::O_CLOEXEC == 0 && descriptor != target, EINVAL)?;
        check_condition((target as u32) < self.kernel.process.descriptor_limit, EBADF)?;
        let file = self.kernel.get_path_file(descriptor)?;
        self.kernel.files[file].reference_count += 1;
        if self.kernel.get_path_file(target).is_ok() {
            self.handle_close(target)?;
        }
        Ok(self.kernel.install_descriptor(target as u32, file, flags))
    }
}
