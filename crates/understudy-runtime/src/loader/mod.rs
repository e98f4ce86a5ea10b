//! Loads the first program of a match, and replaces it on `execve`.

mod elf;
mod stack;
pub mod vdso;
pub mod vsyscall;

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use understudy_kernel::identity::{HOME_DIRECTORY, HOST_NAME, USER_NAME};
use understudy_kernel::{Errno, FileError, Guest, MappableFile};
use understudy_protocol::agones::{GRPC_PORT, HTTP_PORT};
use understudy_protocol::program::ProgramSpec;

use self::elf::{ElfFile, PROGRAM_HEADER_BYTES};
use self::stack::InitialStack;
use crate::cpu::Context;
use crate::executor::Executor;
use crate::memory::{Protection, Region, RegionKind};
use crate::processes::StateChange;
use crate::signals::ThreadSignals;
use crate::timers::TimerId;

/// The bound on the strings and pointers of a command. Beyond it `execve` returns `E2BIG`.
pub const MAX_COMMAND_BYTES: usize = 2 << 20;

const DEFAULT_PATH: &str = "/usr/local/bin:/usr/bin:/bin";
/// How much of a `#!` line Linux reads.
const MAX_SCRIPT_LINE_BYTES: usize = 256;
/// How many interpreters may themselves be scripts.
const MAX_SCRIPT_DEPTH: usize = 4;

/// The arguments of `execveat`.
#[derive(Debug)]
pub struct Command {
    pub directory: i32,
    pub path: Vec<u8>,
    pub flags: i32,
    pub arguments: Vec<Vec<u8>>,
    pub environment: Vec<Vec<u8>>,
}

impl Command {
    fn from_program(program: &ProgramSpec) -> Self {
        let mut variables = BTreeMap::from([
            ("HOME", HOME_DIRECTORY),
            ("PATH", DEFAULT_PATH),
            ("USER", USER_NAME),
            // The .NET runtime would otherwise map its code twice, and a match cannot alias memory.
            ("DOTNET_EnableWriteXorExecute", "0"),
        ]);
        if program.image.is_some() {
            variables.remove("USER");
            variables.insert("HOSTNAME", HOST_NAME);
        }
        let sdk_ports = [GRPC_PORT, HTTP_PORT].map(|port| port.to_string());
        if program.agones.is_some() {
            variables.insert("AGONES_SDK_GRPC_PORT", &sdk_ports[0]);
            variables.insert("AGONES_SDK_HTTP_PORT", &sdk_ports[1]);
        }
        variables.extend(program.environment.iter().map(|(name, value)| (&**name, &**value)));
        let arguments = [&program.program].into_iter().chain(&program.arguments);
        Self {
            directory: libc::AT_FDCWD,
            path: program.program.clone().into(),
            flags: 0,
            arguments: arguments.map(|argument| argument.clone().into()).collect(),
            environment: variables
                .iter()
                .map(|(name, value)| format!("{name}={value}").into())
                .collect(),
        }
    }

    fn get_size(&self) -> usize {
        let strings = self.arguments.iter().chain(&self.environment);
        strings.map(|string| string.len() + 1 + size_of::<u64>()).sum()
    }
}

/// The layout of the loaded program.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Image {
    /// From the initial to the current program break.
    pub heap: Range<u64>,
    pub stack: InitialStack,
}

impl Executor<'_> {
    /// Loads the program of the match, if that has not happened yet.
    pub fn load_first_program(&mut self) {
        let Some(program) = self.task.unloaded_program.take() else { return };
        let mut operation = String::new();
        match self.start_program(&program, &mut operation) {
            Ok(()) => {}
            Err(FileError::NeedsFile(request)) => {
                self.file_request = Some(request);
                self.task.unloaded_program = Some(program);
            }
            Err(FileError::Errno(errno)) => self.abort_loading(&operation, errno),
        }
    }

    /// Leaves the operation that failed in `operation`.
    fn start_program(
        &mut self,
        program: &ProgramSpec,
        operation: &mut String,
    ) -> Result<(), FileError> {
        if let Some(directory) = &program.working_directory {
            *operation = format!("enter the working directory {directory}");
            self.call_kernel(|kernel, guest| kernel.change_directory(guest, directory.as_bytes()))?;
        }
        self.execute_command(Command::from_program(program), operation)
    }

    fn abort_loading(&mut self, operation: &str, Errno(errno): Errno) {
        // The description comes from a table in this executable, so all replicas agree on it.
        let error = syscalls::Errno::new(errno);
        self.abort_process(format!(
            "cannot {operation}: {}",
            error.description().unwrap_or("error")
        ));
    }

    /// Replaces the program. On an error the old one is intact, and `operation` names what failed.
    pub fn execute_command(
        &mut self,
        mut command: Command,
        operation: &mut String,
    ) -> Result<(), FileError> {
        let mut open_executable = |executor: &mut Self, directory, path: &[u8], flags| {
            *operation = format!("execute {}", String::from_utf8_lossy(path));
            executor
                .call_kernel(|kernel, guest| kernel.open_executable(guest, directory, path, flags))
        };
        let mut path = command.path.clone();
        let mut file = open_executable(self, command.directory, &path, command.flags)?;
        for depth in 0.. {
            let first_bytes = self.read_file_range(&file, 0, MAX_SCRIPT_LINE_BYTES);
            let Some(line) = first_bytes.strip_prefix(b"#!") else { break };
            if depth > MAX_SCRIPT_DEPTH {
                return Err(Errno(libc::ELOOP).into());
            }
            let (interpreter, argument) = parse_script_line(line).ok_or(Errno(libc::ENOEXEC))?;
            let prefix = [Some(interpreter), argument, Some(&path)];
            let replaced = ..command.arguments.len().min(1);
            command.arguments.splice(replaced, prefix.into_iter().flatten().map(<[u8]>::to_vec));
            path = interpreter.to_vec();
            file = open_executable(self, libc::AT_FDCWD, &path, 0)?;
        }
        let program = ElfFile::parse_file(self, file)?;
        let interpreter = match &program.interpreter {
            Some(path) => {
                let file = open_executable(self, libc::AT_FDCWD, path, 0)?;
                Some(ElfFile::parse_file(self, file).map_err(|_| Errno(libc::ELIBBAD))?)
            }
            None => None,
        };
        if command.get_size() > MAX_COMMAND_BYTES {
            return Err(Errno(libc::E2BIG).into());
        }
        match self.replace_image(&command, &program, interpreter.as_ref()) {
            Ok(()) => {}
            Err(errno) if self.get_process_id() == self.task.first_process_id => {
                self.abort_loading(&format!("map {}", String::from_utf8_lossy(&path)), errno)
            }
            // The old program is gone, so Linux does the same.
            Err(_) => self.exit_process(StateChange::Killed(libc::SIGSEGV as u8)),
        }
        Ok(())
    }

    fn replace_image(
        &mut self,
        command: &Command,
        program: &ElfFile,
        interpreter: Option<&ElfFile>,
    ) -> Result<(), Errno> {
        let mut signals = ThreadSignals::default();
        let mut nice_value = 0;
        if self.task.threads.has_runnable_thread() {
            let keeps_nice_value = self.supports_child_processes();
            let thread = self.task.threads.get_current_mut();
            signals.mask = thread.signals.mask;
            signals.pending = std::mem::take(&mut thread.signals.pending);
            nice_value = if keeps_nice_value { thread.nice_value } else { 0 };
        }
        if self.supports_child_processes() {
            self.release_shared_futexes();
        }
        self.renew_space();
        let layout = self.task.space.layout;
        vdso::map_vdso(self.memory, self.content, self.task.machine_version)?;
        let bias = program.map_program(self)?;
        let program_entry_point = bias.wrapping_add(program.entry_point);
        let (interpreter_bias, entry_point) = match interpreter {
            Some(interpreter) => {
                let bias = interpreter.map_interpreter(self)?;
                (bias, bias.wrapping_add(interpreter.entry_point))
            }
            None => (0, program_entry_point),
        };
        // This closes descriptors, so it follows the last read of a file that one may have kept alive.
        self.call_kernel(|kernel, guest| {
            kernel.keep_executable(guest, &program.file);
            kernel.commit_exec(guest, &program.file.path);
        });

        let execute_bit = if program.has_executable_stack { libc::PROT_EXEC } else { 0 };
        let protection = Protection(Protection::READ_WRITE.0 | execute_bit);
        let stack_end = layout.get_stack_end();
        let range = stack_end - self.task.process.attributes.get_stack_bytes()..stack_end;
        self.map_region(Region::new(range, protection, RegionKind::Stack))?;
        let entries = [
            [libc::AT_PHDR, bias + program.program_header_address],
            [libc::AT_PHENT, PROGRAM_HEADER_BYTES as u64],
            [libc::AT_PHNUM, program.program_header_count],
            [libc::AT_BASE, interpreter_bias],
            [libc::AT_ENTRY, program_entry_point],
        ];
        let mut random_bytes = [0; 16];
        self.fill_random(&mut random_bytes);
        let credentials = self.get_credentials().clone();
        let stack = stack::write_initial_stack(
            self.memory,
            stack_end,
            command,
            &credentials,
            &entries,
            random_bytes,
            self.task.machine_version,
        )?;

        self.remove_own_threads();
        self.release_vfork_caller();
        // Loading takes about as long as a slice, so the step may end for the tick of another process.
        self.slice_count += u64::from(self.task.threads.get_thread_count() > 0);
        let (id, task) = (self.get_process_id(), &mut *self.task);
        let (context, name) =
            (Context::new(entry_point, stack.stack_pointer), get_thread_name(&command.path));
        task.threads.reset_if_empty();
        task.threads.insert_thread((id, id), context, signals, name).nice_value = nice_value;
        (task.process.has_executed, task.process.exit_signal) = (true, libc::SIGCHLD);
        task.process.signals.reset_handlers();
        task.process.timers.table.retain(|id, _| !matches!(id, TimerId::Posix(_)));
        let heap_start = layout.get_heap_start(bias + program.span.end);
        task.space.image = Image { heap: heap_start..heap_start, stack };
        Ok(())
    }

    /// Returns up to `length` bytes from `offset` of `file`.
    fn read_file_range(&mut self, file: &MappableFile, offset: u64, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        let count = self
            .call_kernel(|kernel, guest| kernel.read_file(guest, file.handle, offset, &mut bytes));
        bytes.truncate(count);
        bytes
    }
}

/// Splits the text after `#!` into the interpreter and its one optional argument.
fn parse_script_line(text: &[u8]) -> Option<(&[u8], Option<&[u8]>)> {
    let line = text.split(|byte| matches!(byte, b'\n' | 0)).next()?;
    let is_blank = |byte: &u8| matches!(byte, b' ' | b'\t');
    let trim_blanks = |bytes: &[u8]| -> Option<Range<usize>> {
        let start = bytes.iter().position(|byte| !is_blank(byte))?;
        Some(start..bytes.iter().rposition(|byte| !is_blank(byte))? + 1)
    };
    let line = &line[trim_blanks(line)?];
    let (interpreter, rest) = line.split_at(line.iter().position(is_blank).unwrap_or(line.len()));
    Some((interpreter, trim_blanks(rest).map(|range| &rest[range])))
}

fn get_thread_name(path: &[u8]) -> [u8; 16] {
    let file_name = path.rsplit(|byte| *byte == b'/').next().unwrap_or(path);
    let mut name = [0; 16];
    name[..15].iter_mut().zip(file_name).for_each(|(target, byte)| *target = *byte);
    name
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn splits_a_script_line_as_linux_does() {
        assert_eq!(parse_script_line(b"/bin/sh\necho"), Some((&b"/bin/sh"[..], None)));
        assert_eq!(
            parse_script_line(b" /usr/bin/env \t-S node -x \nrest"),
            Some((&b"/usr/bin/env"[..], Some(&b"-S node -x"[..])))
        );
        assert_eq!(parse_script_line(b"  \n/bin/sh"), None);
    }
}
