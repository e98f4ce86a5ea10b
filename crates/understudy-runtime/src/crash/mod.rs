//! The report and the core file of a process that a signal ends, from machine version 5 on.
//!
//! Every replica writes the same file in the step of the crash, so it is copied, compared and exported
//! like any written file.

mod elf;
mod segments;

use understudy_kernel::{Guest, ThreadId};
use understudy_protocol::codec::encode_value;
use understudy_protocol::crash::{CoreFile, Crash, MAX_CORE_FILE_BYTES};
use understudy_protocol::log::MachineVersion;
use understudy_protocol::output::Output;

use crate::clock::NANOSECONDS_PER_SECOND;
use crate::executor::Executor;
use crate::processes::StateChange;
use crate::signals::SignalRecord;
use crate::threads::Thread;

/// The signals whose default action on Linux is a core dump.
const CORE_SIGNALS: [i32; 10] = [
    libc::SIGQUIT,
    libc::SIGILL,
    libc::SIGTRAP,
    libc::SIGABRT,
    libc::SIGBUS,
    libc::SIGFPE,
    libc::SIGSEGV,
    libc::SIGXCPU,
    libc::SIGXFSZ,
    libc::SIGSYS,
];

/// The time after a crash within which a wrapper repeats its signal.
const MAX_FORWARDING_NANOSECONDS: u64 = 5 * NANOSECONDS_PER_SECOND;

/// Returns the address of an access that has caused `record`.
fn find_fault_address(record: &SignalRecord) -> Option<u64> {
    let is_access = matches!(record.number, libc::SIGSEGV | libc::SIGBUS);
    (is_access && (1..libc::SI_KERNEL).contains(&record.code)).then_some(record.source)
}

fn decode_name(thread: &Thread) -> String {
    let length = thread.name.iter().take(15).take_while(|byte| **byte != 0).count();
    String::from_utf8_lossy(&thread.name[..length]).into_owned()
}

impl Executor<'_> {
    /// Ends the selected process by the signal of `record`, which its thread `thread_id` has received.
    pub fn terminate_process(&mut self, record: SignalRecord, thread_id: ThreadId) {
        if self.task.machine_version >= MachineVersion::Fifth
            && CORE_SIGNALS.contains(&record.number)
            && !self.is_forwarded_crash(record)
        {
            if !self.make_space_resident() {
                return;
            }
            self.report_crash(record, thread_id);
        }
        self.exit_process(StateChange::Killed(record.number as u8));
    }

    /// Returns whether the selected process has sent itself the signal of a crash that has just happened, as
    /// `timeout` and `npm` do to pass the status of their child on.
    fn is_forwarded_crash(&self, record: SignalRecord) -> bool {
        matches!(record.code, libc::SI_USER | libc::SI_TKILL)
            && record.source as u32 == self.get_process_id()
            && self.task.process.descendant_crash.is_some_and(|(signal, time)| {
                signal == record.number
                    && self.task.clock.get_time().0 - time.0 <= MAX_FORWARDING_NANOSECONDS
            })
    }

    fn report_crash(&mut self, record: SignalRecord, thread_id: ThreadId) {
        let (mut id, crash) =
            (self.task.process.parent_id, (record.number, self.task.clock.get_time()));
        while let Some(ancestor) = self.task.process.get_mut(id) {
            (id, ancestor.descendant_crash) = (ancestor.parent_id, Some(crash));
        }
        self.call_kernel(|kernel, guest| kernel.clear_core_file(guest));
        let core_file = self.write_core_file(record, thread_id);
        if core_file == CoreFile::Absent {
            self.call_kernel(|kernel, guest| kernel.clear_core_file(guest));
        }
        let thread = self.task.threads.find_thread(thread_id).expect("the receiver exists");
        let crash = Crash {
            signal: record.number as u8,
            process_id: thread.process_id,
            thread_id,
            thread_name: decode_name(thread),
            instruction_address: thread.context.registers.rip,
            fault_address: find_fault_address(&record),
            core_file,
        };
        self.emit_output(&Output::Crashed(&encode_value(&crash)));
    }

    /// The file counts against the memory limit, and leaves half of the free memory to other processes.
    fn get_core_quota_bytes(&self) -> u64 {
        let free_bytes =
            self.memory.get_limit_bytes().saturating_sub(self.memory.get_committed_bytes());
        let is_last_process = self.get_process_id() == self.task.first_process_id;
        let available_bytes = if is_last_process { free_bytes } else { free_bytes / 2 };
        available_bytes.min(MAX_CORE_FILE_BYTES).min(self.task.process.attributes.get_core_bytes())
    }

    fn write_core_file(&mut self, record: SignalRecord, thread_id: ThreadId) -> CoreFile {
        let mut threads = Vec::from_iter(self.iterate_own_threads());
        // A debugger selects the first thread.
        threads.sort_by_key(|thread| thread.id != thread_id);
        let stack = &self.task.space.image.stack;
        let read_range = |range| self.memory.read_space(self.get_space_id(), range);
        let notes = elf::encode_notes(&elf::ProcessState {
            process: &self.task.process,
            threads: &threads,
            record,
            arguments: &read_range(stack.arguments.clone()),
            auxiliary_vector: &read_range(stack.auxiliary_vector.clone()),
        });
        let quota_bytes = self.get_core_quota_bytes();
        let Some(max_bytes) = quota_bytes.checked_sub(elf::get_header_bound(&notes)) else {
            return CoreFile::Absent;
        };
        let stack_pointers = Vec::from_iter(threads.iter().map(|it| it.context.registers.rsp));
        let mut segments = segments::list_segments(self.memory, self.get_space_id());
        let is_complete = segments::select_segments(&mut segments, &stack_pointers, max_bytes);
        let mut bytes = elf::encode_headers(&notes, &segments);
        let mut is_written = self.call_kernel(|kernel, it| kernel.extend_core_file(it, &bytes));
        for segment in &segments {
            bytes.resize(segment.data_bytes as usize, 0);
            self.memory.force_read(segment.addresses.start, &mut bytes);
            is_written &= self.call_kernel(|kernel, guest| kernel.extend_core_file(guest, &bytes));
        }
        match (is_written, is_complete) {
            (false, _) => CoreFile::Absent,
            (true, false) => CoreFile::Partial,
            (true, true) => CoreFile::Complete,
        }
    }
}
