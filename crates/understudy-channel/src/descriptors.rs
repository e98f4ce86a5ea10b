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

/// Waits for one message of [`send_descriptors`]. A positive status is returned as an errno.
pub(crate) fn receive_message<const COUNT: usize>(
    socket: BorrowedFd<'_>,
) -> io::Result<(i32, [OwnedFd; COUNT])> {
    let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let mut status = [0; 4];
    rustix::io::retry_on_intr(|| {
        let buffers = &mut [IoSliceMut::new(&mut status)];
        rustix::net::recvmsg(socket, buffers, &mut control, RecvFlags::CMSG_CLOEXEC)
    })?;
    let status = i32::from_le_bytes(status);
    if status > 0 {
        return Err(io::Error::from_raw_os_error(status));
    }
    let descriptors: Vec<OwnedFd> = match control.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(descriptors)) => descriptors.collect(),
        _ => Vec::new(),
    };
    let descriptors = descriptors.try_into().map_err(|received: Vec<_>| {
        io::Error::other(format!("expected {COUNT} descriptors, received {}", received.len()))
    })?;
    Ok((status, descriptors))
}
