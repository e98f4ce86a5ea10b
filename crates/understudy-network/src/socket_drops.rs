//! The packets that the kernel has dropped at a socket, mostly because its receive buffer was full.

use std::io;
use std::net::UdpSocket;
use std::os::fd::AsRawFd;

/// Reads the drop counter of one socket, from any thread.
#[derive(Debug)]
pub struct DropCounter {
    socket: UdpSocket,
    /// The counter of the kernel at the latest read. It wraps around.
    kernel_count: u32,
    total_count: u64,
}

impl DropCounter {
    /// Creates the counter of `socket`, which stays open as long as the counter.
    pub fn new(socket: &UdpSocket) -> io::Result<Self> {
        Ok(Self { socket: socket.try_clone()?, kernel_count: 0, total_count: 0 })
    }

    /// Returns the number of packets that the socket has dropped since it was created.
    pub fn read_count(&mut self) -> io::Result<u64> {
        let mut values = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
        let mut length = size_of_val(&values) as libc::socklen_t;
        // SAFETY: the descriptor is open, and the kernel writes at most `length` bytes to `values`.
        let result = unsafe {
            let (descriptor, pointer) = (self.socket.as_raw_fd(), values.as_mut_ptr().cast());
            libc::getsockopt(descriptor, libc::SOL_SOCKET, libc::SO_MEMINFO, pointer, &mut length)
        };
        if result != 0 {
            return Err(io::Error::last_os_error());
        }
        let [.., kernel_count] = values;
        self.total_count += u64::from(kernel_count.wrapping_sub(self.kernel_count));
        self.kernel_count = kernel_count;
        Ok(self.total_count)
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;

    #[test]
    fn counts_the_packets_that_overflow_the_receive_buffer() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let mut counter = DropCounter::new(&socket).unwrap();
        assert_eq!(counter.read_count().unwrap(), 0);
        let (deadline, mut sent_count) = (Instant::now() + Duration::from_secs(30), 0);
        while counter.read_count().unwrap() < 10 {
            assert!(Instant::now() < deadline, "no drops after {sent_count} packets");
            socket.send_to(&[0; 1_000], socket.local_addr().unwrap()).unwrap();
            sent_count += 1;
        }
        assert!(counter.read_count().unwrap() < sent_count);
    }
}
