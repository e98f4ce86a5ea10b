//! The send queue of a TCP socket. A reset discards it, so a close must wait for it.

use std::io;
use std::os::fd::AsFd;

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
