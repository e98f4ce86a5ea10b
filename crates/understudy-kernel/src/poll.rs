//! `select` and `poll`.

use std::time::Duration;

use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::context::Context;
use crate::duration::TimeFormat;
use crate::failure::*;
use crate::readiness::{ERROR, HANGUP, READABLE, WRITABLE};

/// The events that satisfy the read, write and exception sets of `select`.
const SET_EVENTS: [u32; 3] = [READABLE | HANGUP | ERROR, WRITABLE | ERROR, libc::EPOLLPRI as u32];

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct PollEntry {
    descriptor: i32,
    events: u16,
    returned_events: u16,
}

/// Returns the indexes of the set bits of a descriptor set.
fn iterate_set_bits(set: &[u8]) -> impl Iterator<Item = usize> {
    let nonzero_bytes = set.iter().enumerate().filter(|&(_, &byte)| byte != 0);
    nonzero_bytes.flat_map(|(index, &byte)| {
        (0..8).filter(move |bit| byte >> bit & 1 != 0).map(move |bit| index * 8 + bit)
    })
}

impl Context<'_> {
    /// Runs `operation` with the timeout at `address`, and stores the time that is left there.
    pub fn use_updated_timeout(
        &mut self,
        address: u64,
        format: TimeFormat,
        operation: impl FnOnce(&mut Self, Option<Duration>) -> SyscallResult,
    ) -> SyscallResult {
        let timeout = self.read_timeout(address, format)?;
        if timeout.is_some_and(|timeout| !timeout.is_zero()) {
            self.progress.remaining_time_output = Some((address, format));
        }
        let result = operation(self, timeout);
        if result.is_ok() {
            self.write_remaining_time();
        }
        result
    }

    /// Returns whether a poll that found `ready_count` descriptors returns instead of blocking.
    pub fn is_poll_complete(&mut self, ready_count: usize, timeout: Option<Duration>) -> bool {
        self.is_empty_poll = ready_count == 0 && timeout == Some(Duration::ZERO);
        ready_count > 0 || self.check_timeout(timeout)
    }

    pub fn handle_select(
        &mut self,
        count: i32,
        addresses: [u64; 3],
        timeout: Option<Duration>,
    ) -> SyscallResult {
        // Like Linux, ignore the bits beyond the table, so that an oversized count reads no further.
        let table_size = self.kernel.process.descriptors.get_end().next_power_of_two().max(64);
        let count = u32::try_from(count).map_err(|_| EINVAL)?.min(table_size) as usize;
        let set_length = count.div_ceil(64) * 8;
        if count == 0 {
            return if self.is_poll_complete(0, timeout) { Ok(0) } else { Err(Failure::Blocked) };
        }
        self.use_scratch(6 * set_length, |context, scratch| {
            let (requests, results) = scratch[..6 * set_length].split_at_mut(3 * set_length);
            requests.fill(0);
            results.fill(0);
            for (set, address) in requests.chunks_mut(set_length).zip(addresses) {
                if address != 0 {
                    context.guest.read_memory(address, set)?;
                }
            }
            let iterate_requests = || {
                (0..3).flat_map(|set_index| {
                    iterate_set_bits(&requests[set_index * set_length..][..set_length])
                        .take_while(|&descriptor| descriptor < count)
                        .map(move |descriptor| (set_index, descriptor))
                })
            };
            let has_blocked = context.kernel.count_held_files(context.thread) > 0;
            let mut ready_count = 0;
            for (set_index, descriptor) in iterate_requests() {
                let events = match context.kernel.get_path_file(descriptor as i32) {
                    Ok(id) => {
                        context.kernel.record_poll_interest(id, SET_EVENTS[set_index]);
                        context.kernel.get_readiness(context.guest, id)
                    }
                    // Linux reports a descriptor that was closed during the call in all its sets.
                    Err(_) if has_blocked => u32::MAX,
                    Err(failure) => return Err(failure),
                };
                if events & SET_EVENTS[set_index] != 0 {
                    results[set_index * set_length + descriptor / 8] |= 1 << (descriptor % 8);
                    ready_count += 1;
                }
            }
            if !context.is_poll_complete(ready_count, timeout) {
                for (set_index, descriptor) in iterate_requests() {
                    context.add_waiter(
                        context.kernel.get_path_file(descriptor as i32)?,
                        SET_EVENTS[set_index],
                    );
                }
                return Err(Failure::Blocked);
            }
            for (set, address) in results.chunks(set_length).zip(addresses) {
                if address != 0 {
                    context.guest.write_memory(address, set)?;
                }
            }
            Ok(ready_count)
        })
    }

    pub fn handle_poll(
        &mut self,
        address: u64,
        count: u32,
        timeout: Option<Duration>,
    ) -> SyscallResult {
        check_condition(count <= self.kernel.process.descriptor_limit, EINVAL)?;
        let entry_addresses = (0..u64::from(count)).map(|index| address.wrapping_add(index * 8));
        let mut ready_count = 0;
        for entry_address in entry_addresses.clone() {
            let entry: PollEntry = self.read_value(entry_address)?;
            let events = match self.kernel.get_file(entry.descriptor) {
                Ok(id) => {
                    self.kernel.record_poll_interest(id, entry.events.into());
                    self.kernel.get_readiness(self.guest, id)
                        & (u32::from(entry.events) | ERROR | HANGUP)
                }
                Err(_) if entry.descriptor < 0 => 0,
                Err(_) => libc::POLLNVAL as u32,
            } as u16;
            if events != entry.returned_events {
                self.write_value(entry_address, &PollEntry { returned_events: events, ..entry })?;
            }
            ready_count += usize::from(events != 0);
        }
        if self.is_poll_complete(ready_count, timeout) {
            return Ok(ready_count);
        }
        for entry_address in entry_addresses {
            let entry: PollEntry = self.read_value(entry_address)?;
            if let Ok(id) = self.kernel.get_file(entry.descriptor) {
                self.add_waiter(id, entry.events.into());
            }
        }
        Err(Failure::Blocked)
    }
}
