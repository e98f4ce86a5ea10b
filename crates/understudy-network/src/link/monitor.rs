//! Observes from outside whether a link moves data, whatever its owner is waiting for.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};

use linux_raw_sys::net::tcp_info;

/// It keeps the connection open for as long as it exists.
#[derive(Debug)]
pub struct LinkMonitor {
    socket: OwnedFd,
    byte_count: u64,
}

impl LinkMonitor {
    pub(super) fn new(socket: OwnedFd) -> io::Result<Self> {
        let mut monitor = Self { socket, byte_count: 0 };
        monitor.take_progress()?;
        Ok(monitor)
    }

    /// Returns whether the other host has acknowledged or sent any byte since the previous call.
    pub fn take_progress(&mut self) -> io::Result<bool> {
        // SAFETY: `tcp_info` holds only integers, for which zero is valid.
        let mut info: tcp_info = unsafe { std::mem::zeroed() };
        let mut length = size_of::<tcp_info>() as libc::socklen_t;
        let (socket, pointer) = (self.socket.as_raw_fd(), (&raw mut info).cast());
        // SAFETY: the kernel writes at most `length` bytes to `pointer`, which is the size of `info`.
        if unsafe {
            libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, pointer, &mut length)
        } < 0
        {
            return Err(io::Error::last_os_error());
        }
        let byte_count = info.tcpi_bytes_acked + info.tcpi_bytes_received;
        Ok(std::mem::replace(&mut self.byte_count, byte_count) != byte_count)
    }
}
