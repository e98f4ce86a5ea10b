//! Transmission of many packets per system call, with UDP segmentation offload (GSO).

use std::io::{self, IoSlice};
use std::net::{SocketAddr, UdpSocket};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd};

use socket2::{MsgHdr, SockAddr, Socket};
use understudy_protocol::player::MATCH_ID_OFFSET;
use understudy_protocol::sink::{BASE_PACKET_BYTES, PacketSink, UdpPath};

use super::control::ControlMessages;
use super::{BATCH_PACKET_COUNT, MAX_PACKET_BYTES, create_message_header};

/// The payload limit of one GSO message, which must fit the 16-bit length of an IP packet.
const MAX_MESSAGE_BYTES: usize = 65_000;

/// Most flushes have at most this many messages, and then initialize no more headers.
const SHORT_BATCH_MESSAGE_COUNT: usize = 8;

/// The leading bytes that select the receiving socket. Over loopback and virtual interfaces the
/// receiver steers a GSO message as a whole, so all its segments must agree in these bytes.
const STEERING_PREFIX_BYTES: usize = MATCH_ID_OFFSET + 8;

/// Totals of a [`SendBatch`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct SendCounters {
    /// The packets that the kernel accepted.
    pub sent_packet_count: u64,
    /// The payload bytes of those packets.
    pub sent_bytes: u64,
    /// The packets dropped for their size, their destination or a full socket buffer.
    pub dropped_packet_count: u64,
}

/// The capacity of the queue. It exceeds the largest UDP payload.
const MAX_QUEUED_BYTES: usize = BATCH_PACKET_COUNT * MAX_PACKET_BYTES;

/// Consecutive packets on one path. All but the last have `segment_bytes` bytes.
struct Message {
    path: UdpPath,
    encoded_destination: SockAddr,
    payload_range: Range<usize>,
    packet_count: usize,
    segment_bytes: usize,
    control: ControlMessages,
}

/// A queue of outgoing packets for one socket. It never blocks and never allocates.
///
/// It holds [`BATCH_PACKET_COUNT`] packets or 128 KiB, and flushes itself when full. A packet that the kernel
/// refuses is dropped and counted, and the others are still sent.
pub struct SendBatch {
    socket: Socket,
    payloads: Vec<u8>,
    messages: Vec<Message>,
    packet_count: usize,
    counters: SendCounters,
    /// Whether a receiver may select its socket by the first `STEERING_PREFIX_BYTES`.
    is_steered: bool,
}

impl From<UdpSocket> for SendBatch {
    fn from(socket: UdpSocket) -> Self {
        Self {
            socket: socket.into(),
            payloads: Vec::with_capacity(MAX_QUEUED_BYTES),
            messages: Vec::with_capacity(BATCH_PACKET_COUNT),
            packet_count: 0,
            counters: SendCounters::default(),
            is_steered: true,
        }
    }
}

impl SendBatch {
    /// Creates a batch that sends through a duplicate of the descriptor of `socket`.
    pub fn new(socket: &impl AsFd) -> io::Result<Self> {
        Ok(UdpSocket::from(socket.as_fd().try_clone_to_owned()?).into())
    }

    /// Like [`Self::new`], for packets to clients. They are not steered, so the packets of all sessions of
    /// one client can share a GSO message.
    pub fn for_clients(socket: &impl AsFd) -> io::Result<Self> {
        Ok(Self { is_steered: false, ..Self::new(socket)? })
    }

    /// Returns the totals since the previous call.
    pub fn take_counters(&mut self) -> SendCounters {
        std::mem::take(&mut self.counters)
    }

    /// Sends all queued packets, in order.
    pub fn flush_packets(&mut self) {
        if self.messages.is_empty() {
            return;
        }
        match self.messages.len() {
            ..=SHORT_BATCH_MESSAGE_COUNT => self.send_messages::<SHORT_BATCH_MESSAGE_COUNT>(),
            _ => self.send_messages::<BATCH_PACKET_COUNT>(),
        }
        self.payloads.clear();
        self.messages.clear();
        self.packet_count = 0;
    }

    /// Sends the queued messages, of which there are at most `CAPACITY`.
    #[inline(never)]
    fn send_messages<const CAPACITY: usize>(&mut self) {
        let mut headers = [create_message_header(); CAPACITY];
        let mut vectors = [libc::iovec { iov_base: std::ptr::null_mut(), iov_len: 0 }; CAPACITY];
        for ((message, header), vector) in self.messages.iter().zip(&mut headers).zip(&mut vectors)
        {
            let payload = &self.payloads[message.payload_range.clone()];
            vector.iov_base = payload.as_ptr().cast_mut().cast();
            vector.iov_len = payload.len();
            header.msg_hdr.msg_name = message.encoded_destination.as_ptr().cast_mut().cast();
            header.msg_hdr.msg_namelen = message.encoded_destination.len();
            header.msg_hdr.msg_iov = vector;
            header.msg_hdr.msg_iovlen = 1;
            let control = message.control.get_bytes();
            header.msg_hdr.msg_control = control.as_ptr().cast_mut().cast();
            header.msg_hdr.msg_controllen = control.len();
        }
        let mut next_index = 0;
        while next_index < self.messages.len() {
            let pending = &mut headers[next_index..self.messages.len()];
            // SAFETY: each header in `pending` points to a vector, a payload, an address and a
            // control message with their true lengths. None of them moves or changes during this
            // loop, and the kernel writes only the `msg_len` field of the headers.
            let result = unsafe {
                libc::sendmmsg(
                    self.socket.as_raw_fd(),
                    pending.as_mut_ptr(),
                    pending.len() as u32,
                    libc::MSG_DONTWAIT,
                )
            };
            // `sendmmsg` stops at the first failure, and reports it only if nothing was sent.
            if let Ok(sent_count @ 1..) = usize::try_from(result) {
                for message in &self.messages[next_index..next_index + sent_count] {
                    self.counters.sent_packet_count += message.packet_count as u64;
                    self.counters.sent_bytes += message.payload_range.len() as u64;
                }
                next_index += sent_count;
            } else {
                self.handle_refusal(next_index);
                next_index += 1;
            }
        }
    }

    /// Drops a refused single packet. The segments of a refused GSO message are sent singly,
    /// because the kernel fragments a packet above the path MTU but refuses such a segment.
    fn handle_refusal(&mut self, message_index: usize) {
        let message = &self.messages[message_index];
        if message.packet_count == 1 {
            self.counters.dropped_packet_count += 1;
            return;
        }
        let payload = &self.payloads[message.payload_range.clone()];
        let control = ControlMessages::new(message.path.local_ip);
        for packet in payload.chunks(message.segment_bytes) {
            let buffers = [IoSlice::new(packet)];
            let header = MsgHdr::new()
                .with_addr(&message.encoded_destination)
                .with_buffers(&buffers)
                .with_control(control.get_bytes());
            if self.socket.sendmsg(&header, libc::MSG_DONTWAIT).is_ok() {
                self.counters.sent_packet_count += 1;
                self.counters.sent_bytes += packet.len() as u64;
            } else {
                self.counters.dropped_packet_count += 1;
            }
        }
    }
}

impl Message {
    fn new(path: UdpPath, payload_range: Range<usize>) -> Self {
        Self {
            path,
            encoded_destination: path.remote_address.into(),
            segment_bytes: payload_range.len(),
            control: ControlMessages::new(path.local_ip),
            payload_range,
            packet_count: 1,
        }
    }

    /// Returns whether `packet` can be the next GSO segment of this message.
    fn accepts_segment(
        &self,
        payloads: &[u8],
        path: UdpPath,
        packet: &[u8],
        is_steered: bool,
    ) -> bool {
        let segment_bytes = self.segment_bytes;
        let payload = &payloads[self.payload_range.clone()];
        // A virtual router drops the whole message if its first segment exceeds the MTU, so a size
        // probe must not take the packet of another session with it.
        let can_mix_sessions =
            !is_steered && (segment_bytes <= BASE_PACKET_BYTES || packet.len() == segment_bytes);
        path == self.path
            && segment_bytes <= MAX_PACKET_BYTES
            && (STEERING_PREFIX_BYTES..=segment_bytes).contains(&packet.len())
            && payload.len() == self.packet_count * segment_bytes
            && payload.len() + packet.len() <= MAX_MESSAGE_BYTES
            && (can_mix_sessions
                || payload[..STEERING_PREFIX_BYTES] == packet[..STEERING_PREFIX_BYTES])
    }
}

impl PacketSink for SendBatch {
    fn send_packet(&mut self, destination: SocketAddr, packet: &[u8]) {
        self.send_on_path(destination.into(), packet);
    }

    fn send_on_path(&mut self, path: UdpPath, packet: &[u8]) {
        if packet.len() > MAX_QUEUED_BYTES {
            self.counters.dropped_packet_count += 1;
            return;
        }
        if self.payloads.len() + packet.len() > MAX_QUEUED_BYTES {
            self.flush_packets();
        }
        let payload_range = self.payloads.len()..self.payloads.len() + packet.len();
        match self.messages.last_mut() {
            Some(message)
                if message.accepts_segment(&self.payloads, path, packet, self.is_steered) =>
            {
                if message.packet_count == 1 {
                    message.control.push_segment_size(message.segment_bytes as u16);
                }
                message.payload_range.end = payload_range.end;
                message.packet_count += 1;
            }
            _ => self.messages.push(Message::new(path, payload_range)),
        }
        self.payloads.extend_from_slice(packet);
        self.packet_count += 1;
        if self.packet_count == BATCH_PACKET_COUNT {
            self.flush_packets();
        }
    }
}
