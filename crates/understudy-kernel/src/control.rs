//! `fcntl` and `ioctl`.

use libc::{O_APPEND, O_ASYNC, O_CLOEXEC, O_DIRECT, O_NOATIME, O_NONBLOCK};

use crate::context::Context;
use crate::failure::*;
use crate::fs::node::NodeKind;
use crate::open_file::{FileId, Object};

/// The status flags that `F_SETFL` changes.
const MUTABLE_FLAGS: i32 = O_APPEND | O_NONBLOCK | O_ASYNC | O_DIRECT | O_NOATIME;

impl Context<'_> {
    pub fn handle_fcntl(&mut self, descriptor: i32, command: i32, argument: u64) -> SyscallResult {
        let id = self.kernel.get_path_file(descriptor)?;
        match command {
            libc::F_DUPFD | libc::F_DUPFD_CLOEXEC => {
                check_condition((argument as u32) < self.kernel.process.descriptor_limit, EINVAL)?;
                let flags = if command == libc::F_DUPFD { 0 } else { O_CLOEXEC };
                self.kernel.duplicate_descriptor(descriptor, argument as u32, flags)
            }
            libc::F_GETFD => {
                Ok(self.kernel.process.descriptors[descriptor as u32].closes_on_exec.into())
            }
            libc::F_SETFD => self.set_close_on_exec(descriptor, argument & 1 != 0),
            libc::F_GETFL => Ok(self.kernel.files[id].flags as usize),
            _ if self.kernel.files[id].flags & libc::O_PATH != 0 => Err(EBADF),
            libc::F_SETFL => self.set_status_flags(id, MUTABLE_FLAGS, argument as i32),
            libc::F_GETLK
            | libc::F_SETLK
            | libc::F_SETLKW
            | libc::F_OFD_GETLK
            | libc::F_OFD_SETLK
            | libc::F_OFD_SETLKW => self.handle_record_lock(id, command, argument),
            libc::F_GETPIPE_SZ => self.resize_pipe(id, None),
            libc::F_SETPIPE_SZ => self.resize_pipe(id, Some(argument as u32 as usize)),
            // The owner only receives SIGIO, and O_ASYNC is reported as unsupported.
            libc::F_SETOWN => Ok(0),
            libc::F_GETOWN => Ok(self.kernel.process.get_selected_id() as usize),
            _ => self.reject_feature(&format!("fcntl command {command}"), EINVAL),
        }
    }

    pub fn handle_ioctl(&mut self, descriptor: i32, request: u32, address: u64) -> SyscallResult {
        let id = self.kernel.get_file(descriptor)?;
        match libc::Ioctl::from(request) {
            libc::FIOCLEX => self.set_close_on_exec(descriptor, true),
            libc::FIONCLEX => self.set_close_on_exec(descriptor, false),
            request @ (libc::FIONBIO | libc::FIOASYNC) => {
                let flag = if request == libc::FIONBIO { O_NONBLOCK } else { O_ASYNC };
                let is_enabled = self.read_value::<i32>(address)? != 0;
                self.set_status_flags(id, flag, if is_enabled { flag } else { 0 })
            }
            libc::FIONREAD => {
                let byte_count = self.count_readable_bytes(id)? as i32;
                self.kernel.record_awaited_length(id, 0);
                self.write_value(address, &byte_count).map(|()| 0)
            }
            request if matches!(self.kernel.files[id].object, Object::Socket(_)) => {
                self.handle_socket_ioctl(id, request, address)
            }
            _ => Err(ENOTTY),
        }
    }

    fn set_close_on_exec(&mut self, descriptor: i32, closes_on_exec: bool) -> SyscallResult {
        self.kernel.process.descriptors[descriptor as u32].closes_on_exec = closes_on_exec;
        Ok(0)
    }

    fn set_status_flags(&mut self, id: FileId, mask: i32, flags: i32) -> SyscallResult {
        if flags & O_ASYNC != 0 {
            self.report_unsupported("signal-driven I/O (O_ASYNC)");
        }
        let file = &mut self.kernel.files[id];
        file.flags = file.flags & !mask | flags & mask;
        Ok(0)
    }

    fn count_readable_bytes(&self, id: FileId) -> SyscallResult {
        let file = &self.kernel.files[id];
        match (&file.object, &self.kernel.file_system.nodes[file.node].kind) {
            (Object::Socket(socket), _) => socket.count_readable_bytes(),
            (Object::Inotify(inotify), _) => Ok(inotify.count_readable_bytes()),
            (_, NodeKind::Pipe(pipe)) => Ok(pipe.count_readable_bytes()),
            (Object::Node(file), NodeKind::Regular(data)) => {
                Ok(data.size.wrapping_sub(file.offset) as usize)
            }
            (_, NodeKind::Device(device)) if device.is_stream() => Ok(0),
            (Object::Epoll(_), _) => Err(EINVAL),
            _ => Err(ENOTTY),
        }
    }
}
