//! Reception of many packets per system call.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV6};
use std::os::fd::{AsFd, AsRawFd};
use std::{array, io, ptr};

use understudy_protocol::player::bundle::split_datagram;
use understudy_protocol::sink::UdpPath;

use super::control::{CONTROL_BUFFER_BYTES, decode_local_ip, decode_segment_size};
use super::{BATCH_PACKET_COUNT, MAX_PACKET_BYTES, create_message_header, read_array};

/// The content of one buffer: a datagram, or coalesced ones of which all but the last have `segment_bytes`.
#[derive(Clone, Copy)]
struct Message {
    path: UdpPath,
    length: usize,
    segment_bytes: usize,
}

/// Reusable buffers for `recvmmsg`.
pub struct ReceiveBatch {
    /// One buffer of `max_packet_bytes` for each packet.
    buffers: Box<[u8]>,
    max_packet_bytes: usize,
    controls: Box<[[u8; CONTROL_BUFFER_BYTES]; BATCH_PACKET_COUNT]>,
    /// The content of each used buffer; `None` if it was too long.
    messages: Vec<Option<Message>>,
}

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
        Self {
            buffers: vec![0; max_packet_bytes * BATCH_PACKET_COUNT].into(),
            max_packet_bytes,
            controls: Box::new([[0; _]; _]),
            messages: Vec::with_capacity(BATCH_PACKET_COUNT),
        }
    }

    /// Replaces the content with the packets queued on `socket`, without blocking, and returns
    /// their number, in which coalesced packets count as one. A number below [`BATCH_PACKET_COUNT`]
    /// means that the queue is now empty.
    pub fn receive_packets(&mut self, socket: &impl AsFd) -> io::Result<usize> {
        self.messages.clear();
        let mut sources = [[0; size_of::<libc::sockaddr_in6>()]; BATCH_PACKET_COUNT];
        let mut vectors: [libc::iovec; BATCH_PACKET_COUNT] = {
            let mut buffers = self.buffers.chunks_exact_mut(self.max_packet_bytes);
            array::from_fn(|_| libc::iovec {
                iov_base: buffers.next().expect("one buffer per packet").as_mut_ptr().cast(),
                iov_len: self.max_packet_bytes,
            })
        };
        let mut headers = [create_message_header(); BATCH_PACKET_COUNT];
        let metadata = sources.iter_mut().zip(self.controls.iter_mut());
        for ((header, vector), (source, control)) in
            headers.iter_mut().zip(&mut vectors).zip(metadata)
        {
            header.msg_hdr.msg_name = source.as_mut_ptr().cast();
            header.msg_hdr.msg_namelen = source.len() as libc::socklen_t;
            header.msg_hdr.msg_iov = vector;
            header.msg_hdr.msg_iovlen = 1;
            header.msg_hdr.msg_control = control.as_mut_ptr().cast();
            header.msg_hdr.msg_controllen = control.len();
        }
        // SAFETY: each of the `BATCH_PACKET_COUNT` headers points to its own source array, vector,
        // control array and buffer, with their true lengths, and all of them outlive the call.
        let result = unsafe {
            libc::recvmmsg(
                socket.as_fd().as_raw_fd(),
                headers.as_mut_ptr(),
                BATCH_PACKET_COUNT as u32,
                libc::MSG_DONTWAIT,
                ptr::null_mut(),
            )
        };
        let Ok(packet_count) = usize::try_from(result) else {
            let error = io::Error::last_os_error();
            return if error.kind() == io::ErrorKind::WouldBlock { Ok(0) } else { Err(error) };
        };
        let metadata = sources.iter().zip(self.controls.iter());
        self.messages.extend(headers[..packet_count].iter().zip(metadata).map(
            |(header, (source, control))| {
                let control = &control[..header.msg_hdr.msg_controllen];
                let local_ip = decode_local_ip(control);
                let path = UdpPath { remote_address: decode_address(source), local_ip };
                let is_complete = header.msg_hdr.msg_flags & libc::MSG_TRUNC == 0;
                let length = header.msg_len as usize;
                let segment_bytes = decode_segment_size(control).unwrap_or(length).max(1);
                is_complete.then_some(Message { path, length, segment_bytes })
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
            |(Message { path, length, segment_bytes }, buffer)| {
                let empty_packet = (length == 0).then(Default::default);
                let packets = buffer[..length].chunks_mut(segment_bytes).chain(empty_packet);
                packets.map(move |packet| (path, packet))
            },
        )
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
