//! The short path of the usual datagram: from or to a player, in one buffer, on a socket without an error.
//!
//! A tick has hundreds of them. Each function here either declines without any effect, or has exactly the
//! effect of the general path in `datagram`, whose large intermediate values cost more than the copy.

use std::net::{Ipv4Addr, SocketAddr};

use understudy_protocol::ids::PlayerIndex;
use understudy_protocol::prefetch::prefetch_line;

use super::address::{Address, RawAddress};
use super::socket::{Domain, Kind};
use crate::buffers::Buffers;
use crate::context::Context;
use crate::failure::*;
use crate::open_file::FileId;
use crate::transfer::MAX_CHUNK_BYTES;

const IPV4_ADDRESS_BYTES: usize = size_of::<libc::sockaddr_in>();
const IPV6_ADDRESS_BYTES: usize = size_of::<libc::sockaddr_in6>();

/// A datagram of a player that has been read.
#[derive(Clone, Copy)]
pub(super) struct ReceivedInput {
    pub player: PlayerIndex,
    pub length: usize,
}

/// Starts to load the `byte_count` bytes at `address`, which need not be mapped.
pub(super) fn prefetch_guest_range(address: u64, byte_count: u64) {
    for offset in (0..byte_count).step_by(64) {
        prefetch_line(address.wrapping_add(offset) as *const u8);
    }
}

impl Context<'_> {
    /// Reads the first datagram of socket `id`, if that is of a player and fits `buffers`.
    #[inline(always)]
    pub(super) fn try_receive_input(
        &mut self,
        id: FileId,
        buffers: &Buffers,
        flags: i32,
    ) -> Option<ReceivedInput> {
        let socket = self.kernel.get_socket(id);
        let envelope = socket.inbox.envelopes.front()?;
        let (player, length) = (envelope.player?, envelope.length);
        if socket.kind != Kind::Datagram
            || socket.error.is_some()
            || socket.options.selects_ancillary_data
            || flags & (libc::MSG_ERRQUEUE | libc::MSG_PEEK) != 0
            || envelope.is_stored
            || length > buffers.get_length()
        {
            return None;
        }
        let payload = socket.inbox.bytes.get_bytes().get(..length)?;
        let target = self.guest.get_memory_mut(buffers.get_contiguous_address()?, length).ok()?;
        target.copy_from_slice(payload);
        self.kernel.remove_datagram(id, self.guest.get_time());
        self.kernel.get_socket_mut(id).inbox.stored_bytes.free_removed_chunks(self.guest);
        Some(ReceivedInput { player, length })
    }

    /// Stores at most `capacity` bytes of the address of `player`, as socket `id` reports it, at `address`.
    /// Returns its whole length.
    #[inline(always)]
    pub(super) fn write_player_address(
        &mut self,
        id: FileId,
        player: PlayerIndex,
        address: u64,
        capacity: usize,
    ) -> SyscallResult<usize> {
        let (socket, addresses) =
            (self.kernel.get_socket(id), &self.kernel.network.player_addresses);
        let source = addresses.get_address(player, !socket.accepts_family(false));
        if let (SocketAddr::V4(source), Domain::Ipv4, IPV4_ADDRESS_BYTES..) =
            (source, socket.domain, capacity)
        {
            let word = libc::AF_INET as u64
                | u64::from(source.port().to_be()) << 16
                | u64::from(source.ip().to_bits().to_be()) << 32;
            return self.write_value(address, &[word, 0]).map(|()| IPV4_ADDRESS_BYTES);
        }
        let raw = RawAddress::encode_address(socket.domain, &Address::Ip(source));
        let bytes = raw.get_bytes();
        self.write_value(address, &bytes[..bytes.len().min(capacity)]).map(|()| bytes.len())
    }

    /// Sends `buffers` from socket `id`, if the `sockaddr` of `name_length` bytes at `name_address` is that of
    /// a present player. Returns the length.
    #[inline(always)]
    pub(super) fn try_send_update(
        &mut self,
        id: FileId,
        buffers: &Buffers,
        (name_address, name_length): (u64, i32),
        flags: i32,
    ) -> Option<usize> {
        let (socket, length) = (self.kernel.get_socket(id), buffers.get_length());
        if socket.kind != Kind::Datagram
            || !matches!(socket.local, Address::Ip(local) if local.port() != 0)
            || socket.error.is_some()
            || socket.is_write_shut
            || flags & (libc::MSG_OOB | libc::MSG_MORE) != 0
            || length > MAX_CHUNK_BYTES
            || name_address == 0
        {
            return None;
        }
        let destination = match (socket.domain, name_length as usize) {
            (Domain::Ipv4, IPV4_ADDRESS_BYTES) => {
                let [word, _]: [u64; 2] = self.read_value(name_address).ok()?;
                let ip = Ipv4Addr::from_bits(u32::from_be((word >> 32) as u32));
                let destination = SocketAddr::from((ip, u16::from_be((word >> 16) as u16)));
                (word as u16 == libc::AF_INET as u16).then_some(destination)?
            }
            (Domain::Ipv6, IPV6_ADDRESS_BYTES) => {
                let raw = self.read_address(name_address, name_length).ok()?;
                self.kernel.get_socket(id).decode_destination(&raw).ok()?
            }
            _ => return None,
        };
        let player = self.kernel.network.find_datagram_receiver(destination)?;
        self.guest.emit_update(player, buffers.get_contiguous_address()?, length).ok()?;
        Some(length)
    }
}
