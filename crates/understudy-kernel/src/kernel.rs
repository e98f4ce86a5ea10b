//! The state of the kernel, and its entry points for syscalls and events.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use understudy_protocol::log::{Event, MachineVersion};
use understudy_protocol::output::Output;
use understudy_protocol::program::ProgramSpec;
use understudy_protocol::time::{GuestTime, WallTime};

use crate::context::Context;
use crate::credentials::Credentials;
use crate::failure::*;
use crate::fs::device::Device;
use crate::fs::locks::Lock;
use crate::fs::tree::FileSystem;
use crate::guest::{Guest, ThreadId};
use crate::identity::{MAX_DESCRIPTOR_COUNT, get_first_process_id};
use crate::net::Network;
use crate::open_file::{FileId, OpenFile};
use crate::outcome::{Errno, FileError, Interruption, Outcome};
use crate::process::ProcessFiles;
use crate::process_table::ProcessTable;
use crate::slab::Slab;
use crate::wait::{BoundFiles, Waits};

/// The payload after which a syscall that emits outputs returns a short count.
pub(crate) const MAX_WRITE_BYTES: usize = 1 << 20;

/// A bound on the encoded outputs that one syscall emits.
pub const MAX_SYSCALL_OUTPUT_BYTES: usize = 2 * MAX_WRITE_BYTES;

/// The number of distinct unsupported features that are reported. Further ones are not.
const MAX_REPORT_COUNT: usize = 512;

/// All descriptors, sockets and files of one match.
#[derive(Debug, Serialize, Deserialize)]
pub struct Kernel {
    pub(crate) machine_version: MachineVersion,
    /// `None` until the program reads it.
    pub(crate) boot_id: Option<[u8; 16]>,
    /// It dereferences to the process that makes the syscall.
    pub(crate) process: ProcessTable<ProcessFiles>,
    pub(crate) files: Slab<OpenFile>,
    pub(crate) file_system: FileSystem,
    pub(crate) locks: Vec<Lock>,
    pub(crate) network: Network,
    pub(crate) waits: Waits,
    /// The armed timer descriptors whose expiry has not been announced, and the connecting sockets.
    pub(crate) timers: BTreeSet<(GuestTime, FileId)>,
    pub(crate) signal_files: Vec<FileId>,
    pub(crate) inotify_files: Vec<FileId>,
    reported_features: BTreeSet<String>,
    /// The memory limit of the match, which `/proc/meminfo` and `statfs` show as the total.
    pub(crate) memory_bytes: u64,
    #[serde(skip)]
    pub(crate) scratch: Vec<u8>,
    /// The reusable encoding of a frame for the gateway, whose payload may be in `scratch`.
    #[serde(skip)]
    pub(crate) frame_buffer: Vec<u8>,
}

impl Kernel {
    /// Creates the kernel with descriptors 0 to 2 open and the home directory as working directory.
    pub fn new(
        program: &ProgramSpec,
        machine_version: MachineVersion,
        wall_time: WallTime,
    ) -> Self {
        let (file_system, working_directory, directory) =
            FileSystem::new(program, machine_version, wall_time);
        let process = ProcessFiles {
            descriptors: Slab::default(),
            descriptor_limit: MAX_DESCRIPTOR_COUNT,
            working_directory,
            umask: 0o022,
            credentials: Credentials::new(&program.user),
            file_size_limit: libc::RLIM_INFINITY,
            executable: None,
            executable_path: Default::default(),
            directory: Some(directory),
        };
        let mut kernel = Self {
            machine_version,
            boot_id: None,
            process: ProcessTable::new(get_first_process_id(program), process),
            files: Slab::default(),
            file_system,
            locks: Vec::new(),
            network: Network::new(&program.ports),
            waits: Waits::default(),
            timers: BTreeSet::new(),
            signal_files: Vec::new(),
            inotify_files: Vec::new(),
            reported_features: BTreeSet::new(),
            memory_bytes: program.memory_limit_bytes,
            scratch: Vec::new(),
            frame_buffer: Vec::new(),
        };
        for (descriptor, device) in (0..).zip([Device::Stdin, Device::Stdout, Device::Stderr]) {
            let file = kernel.open_standard_stream(device, wall_time);
            kernel.install_descriptor(descriptor, file, 0);
        }
        kernel
    }

    /// Attempts a syscall of `thread`. Returns `None` if `number` is not a descriptor or file
    /// syscall. The signal masks of `pselect6`, `ppoll` and `epoll_pwait` are left to the caller.
    pub fn handle_syscall(
        &mut self,
        guest: &mut dyn Guest,
        thread: ThreadId,
        number: i64,
        arguments: [u64; 6],
    ) -> Option<Outcome> {
        if !self.timers.is_empty() {
            self.advance_time(guest.get_time());
        }
        let (progress, held_count) = (self.end_wait(thread), self.count_held_files(thread));
        self.waits.bound_files = progress.bound_files;
        let mut context = Context { thread, progress, ..Context::new(self, guest) };
        let result = context.dispatch_syscall(number, arguments);
        if result == Err(Failure::Blocked) {
            context.hold_files(number, arguments);
            if let Some(descriptor) = context.closing_descriptor {
                context.handle_close(descriptor).expect("the descriptor is open");
            }
        }
        context.kernel.waits.bound_files = BoundFiles::default();
        context.release_held_files(held_count);
        let result = result.transpose()?;
        let Context { progress, is_empty_poll, .. } = context;
        Some(match result {
            Ok(value) if is_empty_poll => Outcome::EmptyPoll(value as i64),
            Ok(value) => Outcome::Done(value as i64),
            // An error does not hide what earlier attempts have transferred.
            Err(Failure::Errno(_)) if progress.transferred_count > 0 => {
                Outcome::Done(progress.transferred_count as i64)
            }
            Err(EAGAIN) => Outcome::EmptyPoll(-i64::from(libc::EAGAIN)),
            Err(Failure::Errno(errno)) => Outcome::Done(-i64::from(errno)),
            Err(Failure::NeedsFile) => Outcome::NeedsFile(self.file_system.get_pending_request()),
            Err(Failure::Blocked) => {
                self.save_progress(thread, progress);
                Outcome::Blocked { deadline: progress.deadline }
            }
        })
    }

    /// Abandons the syscall that last returned [`Outcome::Blocked`] in `thread`.
    pub fn interrupt_syscall(&mut self, guest: &mut dyn Guest, thread: ThreadId) -> Interruption {
        let (progress, held_count) = (self.end_wait(thread), self.count_held_files(thread));
        let mut context = Context { thread, progress, ..Context::new(self, guest) };
        context.write_remaining_time();
        context.release_held_files(held_count);
        match progress.transferred_count {
            0 if progress.succeeds_when_interrupted => Interruption::Done(0),
            0 if progress.is_restartable => Interruption::Restartable,
            0 => Interruption::Done(-i64::from(libc::EINTR)),
            count => Interruption::Done(count as i64),
        }
    }

    /// Applies a player event, the destinations or a file result, and ignores other events.
    pub fn apply_event(&mut self, guest: &mut dyn Guest, event: &Event<'_>) {
        let mut context = Context::new(self, guest);
        match *event {
            Event::Join { player, port, identity } => context.apply_join(player, port, identity),
            Event::Destinations(ref destinations) => self.allow_destinations(destinations),
            Event::Input { player, payload } if context.kernel.is_gateway(player) => {
                context.apply_gateway_frame(player, payload)
            }
            Event::UpdatesAcknowledged { player, byte_count, .. }
                if context.kernel.is_gateway(player) =>
            {
                context.apply_gateway_acknowledgement(player, byte_count)
            }
            Event::Input { player, payload } => context.apply_input(player, payload),
            Event::InputEnd { player } => context.apply_input_end(player),
            Event::UpdatesRefused { player, has_input_end } => {
                self.apply_update_refusal(guest.get_time(), player, has_input_end)
            }
            Event::Leave { player } => context.apply_leave(player),
            Event::UpdatesAcknowledged { player, byte_count, .. } => {
                self.apply_acknowledgement(player, byte_count)
            }
            Event::GameServerIdentity(_) | Event::SdkUpdate(_) | Event::SignalId(_) => {
                self.apply_sdk_event(guest, event)
            }
            Event::MemoryPressure(has_pressure) => self.apply_memory_pressure(has_pressure),
            Event::FileResult(ref result) => self.file_system.apply_result(result),
            _ => {}
        }
    }

    /// Emits [`Output::Unsupported`] on the first use of `feature`.
    pub fn report_unsupported(&mut self, guest: &mut dyn Guest, feature: &str) {
        let reported = &mut self.reported_features;
        if reported.len() < MAX_REPORT_COUNT && !reported.contains(feature) {
            reported.insert(feature.to_owned());
            guest.emit_output(&Output::Unsupported(feature));
        }
    }

    /// Changes the working directory, as `chdir` does.
    pub fn change_directory(
        &mut self,
        guest: &mut dyn Guest,
        path: &[u8],
    ) -> Result<(), FileError> {
        let result = Context::new(self, guest).change_directory(path);
        result.map(drop).map_err(|failure| self.convert_failure(failure))
    }

    pub(crate) fn convert_failure(&self, failure: Failure) -> FileError {
        match failure {
            Failure::Errno(errno) => FileError::Errno(Errno(errno)),
            Failure::NeedsFile => FileError::NeedsFile(self.file_system.get_pending_request()),
            Failure::Blocked => unreachable!("path resolution does not block"),
        }
    }
}
