//! The queues of a TCP socket. A reset discards the send queue, so a close must wait for it.

use std::io;
use std::os::fd::{AsFd, AsRawFd};

use rustix::ioctl::{Getter, Opcode, ioctl};

/// Returns the bytes of `socket` that its peer has not acknowledged. A FIN counts as one.
///
/// A connection that was reset has none, although `SIOCOUTQ` keeps its last value.
pub fn count_unacknowledged_bytes(socket: &impl AsFd) -> io::Result<usize> {
    if let Err(error) = socket2::SockRef::from(socket).peer_addr() {
        return if error.kind() == io::ErrorKind::NotConnected { Ok(0) } else { Err(error) };
    }
    read_send_queue_length(socket)
}

/// Returns the `SIOCOUTQ` of `socket`. After a reset, it counts the bytes that were discarded.
pub fn read_send_queue_length(socket: &impl AsFd) -> io::Result<usize> {
    // SAFETY: `SIOCOUTQ`, which equals `TIOCOUTQ`, writes one `int`.
    let byte_count =
        unsafe { ioctl(socket, Getter::<{ libc::TIOCOUTQ as Opcode }, libc::c_int>::new()) }?;
    Ok(byte_count as usize)
}

/// Returns the number of connections that wait in the accept queue of `listener`.
pub fn count_queued_connections(listener: &impl AsFd) -> io::Result<usize> {
    /// The index of `tcpi_unacked`, which has that number for a listener, among the words of `struct tcp_info`.
    const FIELD_INDEX: usize = 6;
    let mut words = [0_u32; FIELD_INDEX + 1];
    let (descriptor, mut length) =
        (listener.as_fd().as_raw_fd(), size_of_val(&words) as libc::socklen_t);
    // SAFETY: `words` has `length` writable bytes, to which Linux truncates the structure.
    let result = unsafe {
        libc::getsockopt(
            descriptor,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            words.as_mut_ptr().cast(),
            &raw mut length,
        )
    };
    if result == 0 { Ok(words[FIELD_INDEX] as usize) } else { Err(io::Error::last_os_error()) }
}
