//! Passing descriptors over Unix sockets.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags,
};

const CONTROL_BYTES: usize = rustix::cmsg_space!(ScmRights(2));

/// Sends a 4-byte `status` and at most two `descriptors`, without blocking.
pub(crate) fn send_descriptors(
    socket: BorrowedFd<'_>,
    status: i32,
    descriptors: &[BorrowedFd<'_>],
) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
    let mut control = SendAncillaryBuffer::new(&mut space);
    assert!(control.push(SendAncillaryMessage::ScmRights(descriptors)));
    let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
    rustix::net::sendmsg(socket, &[IoSlice::new(&status.to_le_bytes())], &mut control, flags)?;
    Ok(())
}

/// Waits for one message of [`send_descriptors`]. A nonzero status is returned as an errno.
pub(crate) fn receive_descriptors<const COUNT: usize>(
    socket: BorrowedFd<'_>,
) -> io::Result<[OwnedFd; COUNT]> {
    let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let mut status = [0; 4];
    rustix::io::retry_on_intr(|| {
        let buffers = &mut [IoSliceMut::new(&mut status)];
        rustix::net::recvmsg(socket, buffers, &mut control, RecvFlags::CMSG_CLOEXEC)
    })?;
    if status != [0; 4] {
        return Err(io::Error::from_raw_os_error(i32::from_le_bytes(status)));
    }
    let descriptors: Vec<OwnedFd> = match control.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(descriptors)) => descriptors.collect(),
        _ => Vec::new(),
    };
    descriptors.try_into().map_err(|received: Vec<_>| {
        io::Error::other(format!("expected {COUNT} descriptors, received {}", received.len()))
    })
}
