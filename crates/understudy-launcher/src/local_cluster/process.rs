//! Background processes that later invocations can identify and signal.

use std::fs::{self, File};
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::{io, thread};

use procfs::process::{Process, Stat};
use rustix::process::{Pid, Signal};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use serde::{Deserialize, Serialize};
use understudy_operator::SetupError;

/// The number of log lines that an error about a failed process quotes.
const QUOTED_LINE_COUNT: usize = 5;

/// The condition of a process.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum ProcessState {
    Running,
    Stopped,
    /// The process is gone, or it is a zombie that holds no descriptor.
    Dead,
}

/// Identifies a process even after its pid has been reused or the machine has rebooted.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ProcessIdentity {
    pub(super) pid: i32,
    start_ticks: u64,
    boot_id: String,
}

fn read_stat(pid: i32) -> procfs::ProcResult<Stat> {
    Process::new(pid)?.stat()
}

/// The other threads of a zombie leader keep its sockets open until they have exited.
fn has_exited(stat: &Stat) -> bool {
    "ZX".contains(stat.state) && stat.num_threads <= 1
}

/// Returns a process of one of `process_groups` that has not exited.
pub(super) fn find_group_member(process_groups: &[i32]) -> Option<i32> {
    let mut stats = procfs::process::all_processes().ok()?.filter_map(|it| it.ok()?.stat().ok());
    stats.find(|stat| process_groups.contains(&stat.pgrp) && !has_exited(stat)).map(|stat| stat.pid)
}

impl ProcessIdentity {
    /// Starts `command` as the leader of a new session and process group. Its standard output and
    /// standard error are appended to `log_path`, and it inherits no other descriptor.
    ///
    /// With `is_attached`, it is killed when this process exits.
    pub(super) fn spawn_process(
        mut command: Command,
        log_path: &Path,
        network_namespace: Option<&Path>,
        is_attached: bool,
    ) -> Result<Self, SetupError> {
        let open_namespace = |path| File::open(path).map_err(SetupError::describe_io("open", path));
        let namespace = network_namespace.map(open_namespace).transpose()?;
        let open_log = || {
            let result = File::options().create(true).append(true).open(log_path);
            result.map_err(SetupError::describe_io("open", log_path))
        };
        command.stdin(Stdio::null()).stdout(open_log()?).stderr(open_log()?);
        let prepare_process = move || {
            rustix::process::setsid()?;
            if let Some(namespace) = &namespace {
                move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?;
            }
            if is_attached {
                rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
            }
            let flags = libc::CLOSE_RANGE_CLOEXEC;
            // SAFETY: `close_range` takes no pointer, and with this flag it closes nothing now.
            match unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, flags) } {
                0 => Ok(()),
                _ => Err(io::Error::last_os_error()),
            }
        };
        // SAFETY: the closure only makes syscalls, which are async-signal-safe, and allocates nothing.
        unsafe { command.pre_exec(prepare_process) };
        let program = PathBuf::from(command.get_program());

        // The parent-death signal follows the spawning thread, so that thread outlives the child.
        // It also reaps the child, so that a long-running caller accumulates no zombies.
        let (sender, receiver) = mpsc::sync_channel(1);
        thread::spawn(move || match command.spawn() {
            Ok(mut child) => {
                sender.send(Self::identify_process(child.id().cast_signed())).ok();
                child.wait().ok();
            }
            Err(error) => {
                drop(sender.send(Err(SetupError::describe_io("execute", &program)(error))))
            }
        });
        receiver.recv().expect("the thread always sends a result")
    }

    fn identify_process(pid: i32) -> Result<Self, SetupError> {
        let identity = read_stat(pid).and_then(|stat| {
            let boot_id = procfs::sys::kernel::random::boot_id()?;
            Ok(Self { pid, start_ticks: stat.starttime, boot_id })
        });
        identity.map_err(|error| SetupError::Process(format!("cannot inspect pid {pid}: {error}")))
    }

    fn find_stat(&self) -> Option<Stat> {
        let is_same_boot = procfs::sys::kernel::random::boot_id().ok()? == self.boot_id;
        read_stat(self.pid).ok().filter(|stat| is_same_boot && stat.starttime == self.start_ticks)
    }

    pub(super) fn get_state(&self) -> ProcessState {
        match self.find_stat() {
            None => ProcessState::Dead,
            Some(stat) if has_exited(&stat) => ProcessState::Dead,
            Some(stat) if stat.state == 'T' => ProcessState::Stopped,
            Some(_) => ProcessState::Running,
        }
    }

    /// Sends `signal` to the process group, unless the pid now belongs to another process.
    pub(super) fn signal_group(&self, signal: Signal) -> Result<(), SetupError> {
        let Some(pid) = self.find_stat().and_then(|stat| Pid::from_raw(stat.pid)) else {
            return Ok(());
        };
        match rustix::process::kill_process_group(pid, signal) {
            Ok(()) | Err(rustix::io::Errno::SRCH) => Ok(()),
            Err(error) => Err(SetupError::Process(format!("cannot signal pid {pid}: {error}"))),
        }
    }
}

/// Returns an error that says that `name` did `event`, and quotes the end of its log.
pub(super) fn describe_failure(name: &str, event: &str, log_path: &Path) -> SetupError {
    let log = fs::read(log_path).unwrap_or_default();
    let log = String::from_utf8_lossy(&log);
    let lines: Vec<_> = log.lines().collect();
    let tail = lines[lines.len().saturating_sub(QUOTED_LINE_COUNT)..].join("\n  ");
    SetupError::Process(format!("{name} {event}; {} ends with:\n  {tail}", log_path.display()))
}
