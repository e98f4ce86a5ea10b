//! Batched datagram I/O: one syscall for up to [`BATCH_SIZE`] datagrams.

use std::io;
use std::mem::zeroed;
use std::net::{SocketAddrV4, UdpSocket};
use std::os::fd::AsRawFd;

use crate::wire::Input;

/// More than the inputs of one tick, so that draining the socket takes one syscall.
const BATCH_SIZE: usize = 96;
/// One byte more than an input, so that a longer datagram is not truncated into a valid one.
const RECEIVE_BUFFER_BYTES: usize = size_of::<Input>() + 1;

/// Message headers that point at their own address and buffer slots. Always boxed, never moved.
#[repr(C)]
struct Batch {
    headers: [libc::mmsghdr; BATCH_SIZE],
    vectors: [libc::iovec; BATCH_SIZE],
    addresses: [libc::sockaddr_in; BATCH_SIZE],
    buffers: [[u8; RECEIVE_BUFFER_BYTES]; BATCH_SIZE],
}

impl Batch {
    fn allocate_batch() -> Box<Self> {
        // SAFETY: every field consists of integers and raw pointers, for which zero is valid.
        let mut batch: Box<Self> = Box::new(unsafe { zeroed() });
        for index in 0..BATCH_SIZE {
            batch.vectors[index].iov_base = (&raw mut batch.buffers[index]).cast();
            batch.vectors[index].iov_len = RECEIVE_BUFFER_BYTES;
            batch.headers[index].msg_hdr.msg_name = (&raw mut batch.addresses[index]).cast();
            batch.headers[index].msg_hdr.msg_namelen = size_of::<libc::sockaddr_in>() as u32;
            batch.headers[index].msg_hdr.msg_iov = &raw mut batch.vectors[index];
            batch.headers[index].msg_hdr.msg_iovlen = 1;
        }
        batch
    }
}

pub struct GameSocket {
    socket: UdpSocket,
    receive_batch: Box<Batch>,
    send_batch: Box<Batch>,
}

impl GameSocket {
    pub fn bind_socket(address: SocketAddrV4) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)
            .map_err(|error| io::Error::new(error.kind(), format!("bind {address}: {error}")))?;
        socket.set_nonblocking(true)?;
        // Half a second of inputs, at the kernel's accounting of about 800 bytes for each.
        rustix::net::sockopt::set_socket_recv_buffer_size(&socket, 512 << 10)?;
        Ok(Self {
            socket,
            receive_batch: Batch::allocate_batch(),
            send_batch: Batch::allocate_batch(),
        })
    }

    pub fn get_socket(&self) -> &UdpSocket {
        &self.socket
    }

    /// Passes one batch of waiting datagrams to `handle_datagram`. Returns whether more may wait.
    pub fn receive_datagrams(
        &mut self,
        mut handle_datagram: impl FnMut(SocketAddrV4, &[u8]),
    ) -> io::Result<bool> {
        let batch = &mut *self.receive_batch;
        // SAFETY: `allocate_batch` pointed each header at an address and a buffer of the stated
        // sizes inside the same box.
        let result = unsafe {
            let headers = batch.headers.as_mut_ptr();
            libc::recvmmsg(
                self.socket.as_raw_fd(),
                headers,
                BATCH_SIZE as u32,
                0,
                std::ptr::null_mut(),
            )
        };
        let datagram_count = convert_result(result)?;
        for index in 0..datagram_count {
            let address = &batch.addresses[index];
            let ip = u32::from_be(address.sin_addr.s_addr).into();
            let datagram = &batch.buffers[index][..batch.headers[index].msg_len as usize];
            handle_datagram(SocketAddrV4::new(ip, u16::from_be(address.sin_port)), datagram);
        }
        Ok(datagram_count == BATCH_SIZE)
    }

    /// Sends the consecutive `datagram_bytes`-long parts of `datagrams` to `recipients`, in order.
    /// A datagram that the kernel refuses is dropped, as the network might have dropped it.
    pub fn send_datagrams(
        &mut self,
        recipients: &[SocketAddrV4],
        datagrams: &[u8],
        datagram_bytes: usize,
    ) {
        let batch = &mut *self.send_batch;
        let mut sent_count = 0;
        while sent_count < recipients.len() {
            let batch_count = (recipients.len() - sent_count).min(BATCH_SIZE);
            for index in 0..batch_count {
                let recipient = recipients[sent_count + index];
                let datagram =
                    &datagrams[(sent_count + index) * datagram_bytes..][..datagram_bytes];
                batch.addresses[index].sin_family = libc::AF_INET as u16;
                batch.addresses[index].sin_port = recipient.port().to_be();
                batch.addresses[index].sin_addr.s_addr = recipient.ip().to_bits().to_be();
                batch.vectors[index].iov_base = datagram.as_ptr().cast_mut().cast();
                batch.vectors[index].iov_len = datagram_bytes;
            }
            // SAFETY: the first `batch_count` headers point at addresses inside the same box and at
            // parts of `datagrams`, which the kernel only reads.
            let result = unsafe {
                libc::sendmmsg(
                    self.socket.as_raw_fd(),
                    batch.headers.as_mut_ptr(),
                    batch_count as u32,
                    0,
                )
            };
            sent_count += result.max(1) as usize;
        }
    }
}

/// Returns the number of received datagrams, which is 0 if none waited.
fn convert_result(result: i32) -> io::Result<usize> {
    usize::try_from(result).or_else(|_| match io::Error::last_os_error() {
        error if error.kind() == io::ErrorKind::WouldBlock => Ok(0),
        error => Err(error),
    })
}
