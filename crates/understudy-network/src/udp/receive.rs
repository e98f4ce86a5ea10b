//! Reception of many packets per system call.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::os::fd::{AsFd, AsRawFd};
use std::{io, mem, ptr};

use understudy_protocol::player::bundle::split_datagram;
use understudy_protocol::sink::UdpPath;
use understudy_protocol::time::WallTime;

use super::control::{
    CONTROL_BUFFER_BYTES, decode_arrival_time, decode_local_ip, decode_segment_size,
};
use super::{BATCH_PACKET_COUNT, MAX_PACKET_BYTES, create_message_header, read_array};

/// The content of one buffer: a datagram, or coalesced ones of which all but the last have `segment_bytes`.
#[derive(Clone, Copy)]
struct Message {
    path: UdpPath,
    length: usize,
    segment_bytes: usize,
    control_bytes: usize,
}

/// The small buffers of one packet, which are adjacent so that a short read touches few cache lines.
struct Metadata {
    vector: libc::iovec,
    source: [u8; size_of::<libc::sockaddr_in6>()],
    control: [u8; CONTROL_BUFFER_BYTES],
}

/// Reusable buffers for `recvmmsg`.
///
/// Most reads return one or two packets, so the headers are written once, and only the used ones are reset.
pub struct ReceiveBatch {
    /// One buffer of `max_packet_bytes` for each packet.
    buffers: Vec<u8>,
    max_packet_bytes: usize,
    /// Each vector points into `buffers`.
    metadata: Vec<Metadata>,
    /// Each points into its element of `metadata`. None of the three vectors is resized.
    headers: Vec<libc::mmsghdr>,
    /// The content of each used buffer; `None` if it was too long.
    messages: Vec<Option<Message>>,
}

// SAFETY: the pointers refer to allocations that the batch owns, and only the kernel follows them, within
// a call that has `&mut self`.
unsafe impl Send for ReceiveBatch {}

impl Default for ReceiveBatch {
    fn default() -> Self {
        Self::new()
    }
}

impl ReceiveBatch {
    /// Allocates the buffers. No later call allocates.
    pub fn new() -> Self {
        Self::with_max_packet_bytes(MAX_PACKET_BYTES)
    }

    /// Allocates buffers for packets of up to `max_packet_bytes`, which must be positive.
    pub fn with_max_packet_bytes(max_packet_bytes: usize) -> Self {
        let mut buffers = vec![0; max_packet_bytes * BATCH_PACKET_COUNT];
        let create_metadata = |buffer: &mut [u8]| Metadata {
            vector: libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() },
            source: [0; _],
            control: [0; _],
        };
        let mut metadata: Vec<_> =
            buffers.chunks_exact_mut(max_packet_bytes).map(create_metadata).collect();
        let create_header = |Metadata { vector, source, control }: &mut Metadata| {
            let mut header = create_message_header();
            header.msg_hdr.msg_name = source.as_mut_ptr().cast();
            header.msg_hdr.msg_namelen = source.len() as libc::socklen_t;
            header.msg_hdr.msg_iov = vector;
            header.msg_hdr.msg_iovlen = 1;
            header.msg_hdr.msg_control = control.as_mut_ptr().cast();
            header.msg_hdr.msg_controllen = control.len();
            header
        };
        let headers = metadata.iter_mut().map(create_header).collect();
        let messages = Vec::with_capacity(BATCH_PACKET_COUNT);
        Self { buffers, max_packet_bytes, metadata, headers, messages }
    }

    /// Replaces the content with the packets queued on `socket`, without blocking, and returns
    /// their number, in which coalesced packets count as one. A number below [`BATCH_PACKET_COUNT`]
    /// means that the queue is now empty.
    pub fn receive_packets(&mut self, socket: &impl AsFd) -> io::Result<usize> {
        self.messages.clear();
        // The pointers in the headers predate later borrows, so the kernel uses only their addresses.
        let _ = (
            self.buffers.as_mut_ptr().expose_provenance(),
            self.metadata.as_mut_ptr().expose_provenance(),
        );
        // SAFETY: each of the `BATCH_PACKET_COUNT` headers points to its own source array, vector,
        // control array and buffer, with their true lengths, and all of them outlive the call.
        let result = unsafe {
            libc::recvmmsg(
                socket.as_fd().as_raw_fd(),
                self.headers.as_mut_ptr(),
                BATCH_PACKET_COUNT as u32,
                libc::MSG_DONTWAIT,
                ptr::null_mut(),
            )
        };
        let Ok(packet_count) = usize::try_from(result) else {
            let error = io::Error::last_os_error();
            return if error.kind() == io::ErrorKind::WouldBlock { Ok(0) } else { Err(error) };
        };
        self.messages.extend(self.headers[..packet_count].iter_mut().zip(&self.metadata).map(
            |(header, Metadata { source, control, .. })| {
                header.msg_hdr.msg_namelen = source.len() as libc::socklen_t;
                let control =
                    &control[..mem::replace(&mut header.msg_hdr.msg_controllen, control.len())];
                let local_ip = decode_local_ip(control);
                let path = UdpPath { remote_address: decode_address(source), local_ip };
                let is_complete = header.msg_hdr.msg_flags & libc::MSG_TRUNC == 0;
                let length = header.msg_len as usize;
                let segment_bytes = decode_segment_size(control).unwrap_or(length).max(1);
                is_complete.then_some(Message {
                    path,
                    length,
                    segment_bytes,
                    control_bytes: control.len(),
                })
            },
        ));
        Ok(packet_count)
    }

    /// Returns the path and payload of each received packet, in order, except those longer than
    /// the buffers. An IPv4 source is an IPv4 address on an IPv6 socket too.
    pub fn get_packets(&mut self) -> impl Iterator<Item = (UdpPath, &mut [u8])> {
        let buffers = self.buffers.chunks_exact_mut(self.max_packet_bytes);
        let messages = self.messages.iter().zip(buffers);
        messages.filter_map(|(message, buffer)| Some(((*message)?, buffer))).flat_map(
            |(Message { path, length, segment_bytes, .. }, buffer)| {
                let empty_packet = (length == 0).then(Default::default);
                let packets = buffer[..length].chunks_mut(segment_bytes).chain(empty_packet);
                packets.map(move |packet| (path, packet))
            },
        )
    }

    /// Like [`Self::get_packets`], with the arrival times of a socket that has [requested](super::request_arrival_times) them.
    pub fn get_timed_packets(
        &mut self,
    ) -> impl Iterator<Item = (UdpPath, Option<WallTime>, &mut [u8])> {
        let buffers = self.buffers.chunks_exact_mut(self.max_packet_bytes);
        let messages = self.messages.iter().zip(&self.metadata).zip(buffers);
        messages.filter_map(|((message, Metadata { control, .. }), buffer)| {
            let Message { path, length, control_bytes, .. } = (*message)?;
            Some((path, decode_arrival_time(&control[..control_bytes]), &mut buffer[..length]))
        })
    }

    /// Like [`Self::get_packets`] for the player protocol, with the packets of each bundle in its place.
    pub fn get_player_packets(&mut self) -> impl Iterator<Item = (UdpPath, &mut [u8])> {
        self.get_packets()
            .flat_map(|(path, datagram)| split_datagram(datagram).map(move |packet| (path, packet)))
    }
}

/// Parses a `sockaddr_in` or a `sockaddr_in6`, with the layouts of ip(7) and ipv6(7).
fn decode_address(bytes: &[u8; size_of::<libc::sockaddr_in6>()]) -> SocketAddr {
    let port = u16::from_be_bytes(read_array(bytes, 2));
    if i32::from(u16::from_ne_bytes(read_array(bytes, 0))) == libc::AF_INET {
        return (Ipv4Addr::from(read_array::<4>(bytes, 4)), port).into();
    }
    let ip = Ipv6Addr::from(read_array::<16>(bytes, 8));
    match ip.to_ipv4_mapped() {
        Some(ip) => (ip, port).into(),
        None => SocketAddrV6::new(ip, port, 0, u32::from_ne_bytes(read_array(bytes, 24))).into(),
    }
}
