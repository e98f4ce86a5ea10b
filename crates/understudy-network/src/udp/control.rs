//! The control messages of cmsg(3) that carry the local address, the segment size and the arrival time of a packet.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, UdpSocket};

use socket2::Socket;
use understudy_protocol::time::WallTime;

use super::read_array;
use crate::socket_option::set_socket_option;

/// A `cmsghdr`: the length with the header as a `usize`, then the level and the type as `int`s.
const HEADER_BYTES: usize = size_of::<libc::cmsghdr>();
const LEVEL_OFFSET: usize = size_of::<usize>();
const TYPE_OFFSET: usize = LEVEL_OFFSET + size_of::<libc::c_int>();
const ALIGNMENT_BYTES: usize = size_of::<usize>();

/// The offset of `ipi_spec_dst` in `in_pktinfo`. Unlike `ipi_addr`, it is never a broadcast address.
const IPV4_LOCAL_IP_OFFSET: usize = std::mem::offset_of!(libc::in_pktinfo, ipi_spec_dst);

/// Room for the most that one packet has: an `in6_pktinfo`, an `in_pktinfo`, and a segment size or an
/// arrival time, with their headers.
pub(super) const CONTROL_BUFFER_BYTES: usize = 104;

/// The longest message that a socket receives after [`request_coalescing`].
pub const MAX_COALESCED_BYTES: usize = 1 << 16;

/// Makes the kernel report the local address of each received packet.
pub(super) fn request_local_ips(socket: &Socket, is_ipv6: bool) -> io::Result<()> {
    let is_enabled: libc::c_int = 1;
    // SAFETY: the value of both options is an integer.
    unsafe {
        if is_ipv6 {
            set_socket_option(socket, libc::SOL_IPV6, libc::IPV6_RECVPKTINFO, &is_enabled)?;
        }
        // An IPv6 socket also receives IPv4 packets.
        set_socket_option(socket, libc::SOL_IP, libc::IP_PKTINFO, &is_enabled)
    }
}

/// Lets the kernel deliver consecutive datagrams of one source and length as one message, which saves
/// nine tenths of their cost. The `UDP_GRO` option of udp(7) describes it.
///
/// `socket` must then be read by a [`super::ReceiveBatch`] with buffers of [`MAX_COALESCED_BYTES`]. It
/// must not be steered, because a message can hold the packets of several matches.
pub fn request_coalescing(socket: &UdpSocket) -> io::Result<()> {
    let is_enabled: libc::c_int = 1;
    // SAFETY: the value of the option is an integer.
    unsafe { set_socket_option(socket, libc::SOL_UDP, libc::UDP_GRO, &is_enabled) }
}

/// Makes the kernel report when each packet arrived, for [`super::ReceiveBatch::get_timed_packets`].
/// `socket` must not coalesce packets.
pub fn request_arrival_times(socket: &UdpSocket) -> io::Result<()> {
    let is_enabled: libc::c_int = 1;
    // SAFETY: the value of the option is an integer.
    unsafe { set_socket_option(socket, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, &is_enabled) }
}

/// Returns the level, the type and the data of each message in `control`.
fn iterate_messages(mut control: &[u8]) -> impl Iterator<Item = (libc::c_int, libc::c_int, &[u8])> {
    std::iter::from_fn(move || {
        let message = control.get(..usize::from_ne_bytes(*control.first_chunk()?))?;
        let data = message.get(HEADER_BYTES..)?;
        control =
            control.get(message.len().next_multiple_of(ALIGNMENT_BYTES)..).unwrap_or_default();
        let read_integer = |offset| libc::c_int::from_ne_bytes(read_array(message, offset));
        Some((read_integer(LEVEL_OFFSET), read_integer(TYPE_OFFSET), data))
    })
}

/// Returns the address from which to answer a packet that was received with the messages `control`.
pub(super) fn decode_local_ip(control: &[u8]) -> Option<IpAddr> {
    for (level, message_type, data) in iterate_messages(control) {
        match (level, message_type) {
            (libc::SOL_IP, libc::IP_PKTINFO) => {
                return Some(
                    Ipv4Addr::from(*data.get(IPV4_LOCAL_IP_OFFSET..)?.first_chunk()?).into(),
                );
            }
            (libc::SOL_IPV6, libc::IPV6_PKTINFO) => {
                let ip = Ipv6Addr::from(*data.first_chunk::<16>()?);
                if ip.to_ipv4_mapped().is_none() {
                    return (!ip.is_multicast()).then_some(ip.into());
                }
            }
            _ => {}
        }
    }
    None
}

/// Returns the length of each datagram but the last, if `control` belongs to a coalesced message.
pub(super) fn decode_segment_size(control: &[u8]) -> Option<usize> {
    let (.., data) = iterate_messages(control).find(|&(level, message_type, _)| {
        (level, message_type) == (libc::SOL_UDP, libc::UDP_GRO)
    })?;
    libc::c_int::from_ne_bytes(*data.first_chunk()?).try_into().ok()
}

/// Returns the `timespec` that `SO_TIMESTAMPNS` of socket(7) adds to `control`.
pub(super) fn decode_arrival_time(control: &[u8]) -> Option<WallTime> {
    let (.., data) = iterate_messages(control).find(|&(level, message_type, _)| {
        (level, message_type) == (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS)
    })?;
    let ([seconds, nanoseconds], _) = data.as_chunks() else { return None };
    let nanoseconds = u64::from_ne_bytes(*nanoseconds);
    u64::from_ne_bytes(*seconds).checked_mul(1_000_000_000)?.checked_add(nanoseconds).map(WallTime)
}

/// The control messages of an outgoing packet.
pub(super) struct ControlMessages {
    bytes: [u8; CONTROL_BUFFER_BYTES],
    length: usize,
}

impl ControlMessages {
    /// Starts with the message that selects `local_ip` as the source, if there is one.
    pub(super) fn new(local_ip: Option<IpAddr>) -> Self {
        let mut messages = Self { bytes: [0; _], length: 0 };
        match local_ip {
            Some(IpAddr::V4(ip)) => {
                let data =
                    messages.push_message::<libc::in_pktinfo>(libc::SOL_IP, libc::IP_PKTINFO);
                data[IPV4_LOCAL_IP_OFFSET..][..4].copy_from_slice(&ip.octets());
            }
            Some(IpAddr::V6(ip)) => {
                let data =
                    messages.push_message::<libc::in6_pktinfo>(libc::SOL_IPV6, libc::IPV6_PKTINFO);
                data[..16].copy_from_slice(&ip.octets());
            }
            None => {}
        }
        messages
    }

    /// Adds the `UDP_SEGMENT` message of udp(7).
    pub(super) fn push_segment_size(&mut self, segment_bytes: u16) {
        let data = self.push_message::<u16>(libc::SOL_UDP, libc::UDP_SEGMENT);
        data.copy_from_slice(&segment_bytes.to_ne_bytes());
    }

    /// Appends a message whose data is a `T` of zeros, and returns the data.
    fn push_message<T>(&mut self, level: libc::c_int, message_type: libc::c_int) -> &mut [u8] {
        let length = HEADER_BYTES + size_of::<T>();
        let message = &mut self.bytes[self.length..][..length];
        self.length += length.next_multiple_of(ALIGNMENT_BYTES);
        message[..LEVEL_OFFSET].copy_from_slice(&length.to_ne_bytes());
        message[LEVEL_OFFSET..TYPE_OFFSET].copy_from_slice(&level.to_ne_bytes());
        message[TYPE_OFFSET..HEADER_BYTES].copy_from_slice(&message_type.to_ne_bytes());
        &mut message[HEADER_BYTES..]
    }

    pub(super) fn get_bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}
