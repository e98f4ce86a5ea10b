//! The character devices and the standard streams.

use serde::{Deserialize, Serialize};
use understudy_protocol::output::{ConsoleStream, Output};
use understudy_protocol::time::WallTime;

use super::node::NodeKind;
use crate::buffers::{Buffers, Source};
use crate::context::Context;
use crate::failure::*;
use crate::kernel::{Kernel, MAX_WRITE_BYTES};
use crate::open_file::{FileId, NodeFile, Object};
use crate::readiness::{READABLE, WRITABLE};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Device {
    Null,
    Zero,
    Full,
    Random,
    Urandom,
    /// A pipe that is never written or closed. At end of file, the console loops of many servers
    /// would spin or exit.
    Stdin,
    Stdout,
    Stderr,
}

impl Device {
    /// Returns the minor number of a character device.
    pub fn get_minor_number(self) -> Option<u32> {
        match self {
            Self::Null => Some(3),
            Self::Zero => Some(5),
            Self::Full => Some(7),
            Self::Random => Some(8),
            Self::Urandom => Some(9),
            Self::Stdin | Self::Stdout | Self::Stderr => None,
        }
    }

    /// Returns whether this is a standard stream, which the program sees as a pipe.
    pub fn is_stream(self) -> bool {
        self.get_minor_number().is_none()
    }

    pub fn get_readiness(self) -> u32 {
        match self {
            Self::Stdin => 0,
            Self::Stdout | Self::Stderr => WRITABLE,
            _ => READABLE | WRITABLE,
        }
    }
}

impl Kernel {
    pub(crate) fn open_standard_stream(&mut self, device: Device, now: WallTime) -> FileId {
        let node = self.file_system.create_user_node(NodeKind::Device(device), 0o600, now);
        let node = self.file_system.nodes.insert(node);
        let access_mode = if device == Device::Stdin { libc::O_RDONLY } else { libc::O_WRONLY };
        self.create_file(
            Object::Node(NodeFile::new_unlinked(format!("pipe:[{}]", node + 1))),
            node,
            access_mode,
        )
    }
}

impl Context<'_> {
    pub fn read_device(&mut self, id: FileId, device: Device, buffers: Buffers) -> SyscallResult {
        let length = buffers.get_length();
        match device {
            Device::Zero | Device::Full => {
                self.fill_buffers(buffers, length, |_, _, chunk| chunk.fill(0))
            }
            Device::Random | Device::Urandom => {
                self.fill_buffers(buffers, length, |context, _, chunk| {
                    context.guest.fill_random(chunk)
                })
            }
            _ if device == Device::Null || length == 0 => Ok(0),
            _ => Err(self.block_on_file(id, READABLE)),
        }
    }

    pub fn write_device(&mut self, device: Device, mut source: Source<'_>) -> SyscallResult {
        let length = source.get_length();
        let stream = match device {
            Device::Stdout => ConsoleStream::Stdout,
            Device::Stderr => ConsoleStream::Stderr,
            Device::Full => return Err(ENOSPC),
            _ => return Ok(length),
        };
        self.drain_source(&mut source, length.min(MAX_WRITE_BYTES), |context, bytes| {
            context.guest.emit_output(&Output::Console { stream, bytes });
            Ok(())
        })
    }
}
