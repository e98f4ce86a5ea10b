//! The socket of one bot. Each packet carries the time at which the kernel received it, so the
//! scheduling of the bots is not part of any arrival time.

use std::io;
use std::mem::zeroed;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::time::Duration;

use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use socket2::{SockAddr, SockAddrStorage};
use understudy_protocol::time::WallTime;

/// A bot usually has one packet waiting, and a few after a freeze.
const BATCH_SIZE: usize = 4;
/// More than any packet of the game or of an agent.
const BUFFER_BYTES: usize = 1536;

/// Returns a socket of the address family of `peer_ip`, registered under `token`.
pub fn open_socket(peer_ip: IpAddr, registry: &Registry, token: Token) -> io::Result<UdpSocket> {
    let ip: IpAddr =
        if peer_ip.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let mut socket = UdpSocket::bind((ip, 0).into())?;
    let is_enabled: libc::c_int = 1;
    // SAFETY: the option value is a live integer of the stated size.
    let result = unsafe {
        let value = (&raw const is_enabled).cast();
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_TIMESTAMPNS,
            value,
            size_of_val(&is_enabled) as u32,
        )
    };
    if result != 0 {
        return Err(io::Error::last_os_error());
    }
    registry.register(&mut socket, token, Interest::READABLE)?;
    Ok(socket)
}

/// The only control message that the socket is configured to receive.
#[repr(C)]
struct TimestampMessage {
    header: libc::cmsghdr,
    time: libc::timespec,
}

/// Buffers for one `recvmmsg`, shared by all bots of a thread.
pub struct ReceiveBuffers {
    headers: [libc::mmsghdr; BATCH_SIZE],
    vectors: [libc::iovec; BATCH_SIZE],
    addresses: [libc::sockaddr_storage; BATCH_SIZE],
    timestamps: [TimestampMessage; BATCH_SIZE],
    payloads: [[u8; BUFFER_BYTES]; BATCH_SIZE],
}

impl ReceiveBuffers {
    pub fn new() -> Self {
        // SAFETY: every field consists of integers and raw pointers, for which zero is valid.
        unsafe { zeroed() }
    }

    /// Receives the next batch. Returns its size, and whether more packets may wait.
    pub fn receive_batch(&mut self, socket: &UdpSocket) -> (usize, bool) {
        for index in 0..BATCH_SIZE {
            self.vectors[index] = libc::iovec {
                iov_base: (&raw mut self.payloads[index]).cast(),
                iov_len: BUFFER_BYTES,
            };
            let header = &mut self.headers[index].msg_hdr;
            header.msg_name = (&raw mut self.addresses[index]).cast();
            header.msg_namelen = size_of::<libc::sockaddr_storage>() as u32;
            header.msg_iov = &raw mut self.vectors[index];
            header.msg_iovlen = 1;
            header.msg_control = (&raw mut self.timestamps[index]).cast();
            header.msg_controllen = size_of::<TimestampMessage>();
        }
        // SAFETY: each header has just been pointed at fields of `self` of the stated sizes.
        let result = unsafe {
            libc::recvmmsg(
                socket.as_raw_fd(),
                self.headers.as_mut_ptr(),
                BATCH_SIZE as u32,
                0,
                std::ptr::null_mut(),
            )
        };
        // An unconnected UDP socket has no error to report but that it is empty.
        let packet_count = usize::try_from(result).unwrap_or(0);
        (packet_count, packet_count == BATCH_SIZE)
    }

    /// Returns the source, the arrival time and the bytes of a packet of the latest batch.
    pub fn get_packet(&mut self, index: usize) -> (SocketAddr, WallTime, &mut [u8]) {
        let header = &self.headers[index];
        let mut storage = SockAddrStorage::zeroed();
        // SAFETY: the storage is a `sockaddr_storage`, and the kernel wrote an address of
        // `msg_namelen` bytes to the one that is copied into it.
        let address = unsafe {
            *storage.view_as::<libc::sockaddr_storage>() = self.addresses[index];
            SockAddr::new(storage, header.msg_hdr.msg_namelen)
        };
        let time = self.timestamps[index].time;
        (
            address.as_socket().expect("an IP socket receives from IP addresses"),
            WallTime(0) + Duration::new(time.tv_sec as u64, time.tv_nsec as u32),
            &mut self.payloads[index][..header.msg_len as usize],
        )
    }
}
