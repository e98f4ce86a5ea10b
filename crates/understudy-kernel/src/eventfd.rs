//! `eventfd`.

use serde::{Deserialize, Serialize};

use crate::buffers::{Buffers, Source};
use crate::context::Context;
use crate::failure::*;
use crate::kernel::Kernel;
use crate::open_file::{FileId, Object};
use crate::readiness::{READABLE, WRITABLE, select_events};

const MAX_VALUE: u64 = u64::MAX - 1;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct EventCounter {
    value: u64,
    is_semaphore: bool,
}

impl EventCounter {
    pub fn get_readiness(&self) -> u32 {
        select_events(self.value > 0, READABLE) | select_events(self.value < MAX_VALUE, WRITABLE)
    }
}

impl Kernel {
    fn get_event_counter(&mut self, id: FileId) -> &mut EventCounter {
        match &mut self.files[id].object {
            Object::EventCounter(counter) => counter,
            _ => unreachable!("the caller has checked that the file is an eventfd"),
        }
    }

    pub(crate) fn handle_eventfd(&mut self, value: u32, flags: i32) -> SyscallResult {
        let counter =
            EventCounter { value: value.into(), is_semaphore: flags & libc::EFD_SEMAPHORE != 0 };
        self.open_anonymous_file(Object::EventCounter(counter), flags & !libc::EFD_SEMAPHORE)
    }
}

impl Context<'_> {
    pub fn read_event_counter(&mut self, id: FileId, mut buffers: Buffers) -> SyscallResult {
        check_condition(buffers.get_length() >= 8, EINVAL)?;
        let counter = self.kernel.get_event_counter(id);
        if counter.value == 0 {
            return Err(self.block_on_file(id, READABLE));
        }
        let value = if counter.is_semaphore { 1 } else { counter.value };
        counter.value -= value;
        self.kernel.notify_watchers(id, WRITABLE);
        buffers.write_bytes(self.guest, &value.to_ne_bytes()).map(|()| 8)
    }

    pub fn write_event_counter(&mut self, id: FileId, mut source: Source<'_>) -> SyscallResult {
        check_condition(source.get_length() >= 8, EINVAL)?;
        let mut bytes = [0; 8];
        source.read_bytes(self.guest, &mut bytes)?;
        let increment = u64::from_ne_bytes(bytes);
        check_condition(increment <= MAX_VALUE, EINVAL)?;
        let counter = self.kernel.get_event_counter(id);
        if increment > MAX_VALUE - counter.value {
            return Err(self.block_on_file(id, WRITABLE));
        }
        counter.value += increment;
        self.kernel.notify_watchers(id, READABLE);
        Ok(8)
    }
}
