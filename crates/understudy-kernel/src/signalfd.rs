//! `signalfd`.

use understudy_protocol::log::MachineVersion;
use zerocopy::IntoBytes;

use crate::buffers::Buffers;
use crate::context::Context;
use crate::failure::*;
use crate::guest::SignalInformation;
use crate::kernel::Kernel;
use crate::open_file::{FileId, Object};
use crate::readiness::READABLE;

/// The size of `signalfd_siginfo`.
const RECORD_BYTES: usize = 128;

const UNBLOCKABLE_SIGNALS: u64 = 1 << (libc::SIGKILL - 1) | 1 << (libc::SIGSTOP - 1);

fn encode_record(signal: SignalInformation, version: MachineVersion) -> [u32; RECORD_BYTES / 4] {
    let mut record = [0; RECORD_BYTES / 4];
    record[..5].copy_from_slice(&[
        signal.number,
        0,
        signal.code as u32,
        signal.sender_process_id,
        signal.sender_user_id,
    ]);
    if signal.code == libc::SI_TIMER && version >= MachineVersion::Third {
        // In `siginfo_t` the timer and its overruns overlay the sender. Here they are `ssi_tid` and
        // `ssi_overrun`.
        record.swap(3, 6);
        record.swap(4, 8);
    }
    if signal.number == libc::SIGCHLD as u32 && signal.code > 0 && version >= MachineVersion::Fifth
    {
        // `ssi_status`.
        record[10] = signal.value as u32;
        return record;
    }
    // `ssi_int`, then both halves of `ssi_ptr`.
    record[11..14].copy_from_slice(&[
        signal.value as u32,
        signal.value as u32,
        (signal.value >> 32) as u32,
    ]);
    record
}

impl Kernel {
    /// Wakes the waiters of signal descriptors. Call it when a blocked signal becomes pending.
    pub fn notify_signal_pending(&mut self) {
        for index in 0..self.signal_files.len() {
            self.notify_watchers(self.signal_files[index], READABLE);
        }
    }
}

impl Context<'_> {
    pub fn handle_signalfd(
        &mut self,
        descriptor: i32,
        mask_address: u64,
        mask_length: u64,
        flags: i32,
    ) -> SyscallResult {
        check_condition(mask_length == 8, EINVAL)?;
        let mask = self.read_value::<u64>(mask_address)? & !UNBLOCKABLE_SIGNALS;
        if descriptor == -1 {
            let descriptor = self.kernel.open_anonymous_file(Object::Signals(mask), flags)?;
            self.kernel.signal_files.push(self.kernel.get_file(descriptor as i32)?);
            return Ok(descriptor);
        }
        let id = self.kernel.get_file(descriptor)?;
        let Object::Signals(current_mask) = &mut self.kernel.files[id].object else {
            return Err(EINVAL);
        };
        *current_mask = mask;
        self.kernel.notify_watchers(id, READABLE);
        Ok(descriptor as usize)
    }

    pub fn read_signals(&mut self, id: FileId, mask: u64, mut buffers: Buffers) -> SyscallResult {
        check_condition(buffers.get_length() >= RECORD_BYTES, EINVAL)?;
        let mut byte_count = 0;
        while buffers.get_length() >= RECORD_BYTES
            && let Some(signal) = self.guest.dequeue_signal(mask)
        {
            let record = encode_record(signal, self.kernel.machine_version);
            buffers.write_bytes(self.guest, record.as_bytes())?;
            byte_count += RECORD_BYTES;
        }
        if byte_count == 0 { Err(self.block_on_file(id, READABLE)) } else { Ok(byte_count) }
    }
}
