//! The `send` and `recv` families, with their headers and ancillary data.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use libc::{IPPROTO_IP, IPPROTO_IPV6, SOL_SOCKET};
use understudy_protocol::log::MachineVersion;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::address::{Address, RawAddress, convert_to_ipv6};
use super::inbox::Route;
use super::interfaces::get_interface_index;
use super::player_datagrams::{ReceivedInput, prefetch_guest_range};
use super::socket::{Domain, Kind, Peer};
use crate::buffers::{Buffers, Source};
use crate::context::Context;
use crate::duration::TimeFormat;
use crate::failure::*;
use crate::kernel::MAX_WRITE_BYTES;
use crate::open_file::FileId;
use crate::readiness::READABLE;
use crate::transfer::MAX_CHUNK_BYTES;

/// The hop limit that received datagrams report.
const RECEIVED_HOP_LIMIT: i32 = 64;

/// `struct msghdr`.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct MessageHeader {
    name_address: u64,
    name_length: i32,
    padding: u32,
    vector_address: u64,
    vector_count: u64,
    control_address: u64,
    control_length: u64,
    flags: i32,
    trailing_padding: u32,
}

/// The offset of `msg_len` in `struct mmsghdr`, and the size of that structure.
const MESSAGE_LENGTH_OFFSET: u64 = size_of::<MessageHeader>() as u64;
const BATCH_ENTRY_BYTES: u64 = MESSAGE_LENGTH_OFFSET + 8;

/// `struct cmsghdr`.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct ControlHeader {
    length: u64,
    level: i32,
    kind: i32,
}

const CONTROL_HEADER_BYTES: u64 = size_of::<ControlHeader>() as u64;

#[derive(Debug, Default)]
pub(crate) struct Received {
    /// The return value of the syscall.
    pub count: usize,
    pub(super) is_truncated: bool,
    pub(super) route: Route,
}

impl Context<'_> {
    pub(super) fn is_nonblocking_call(&self, id: FileId, flags: i32) -> bool {
        flags & libc::MSG_DONTWAIT != 0 || self.kernel.files[id].is_nonblocking()
    }

    /// Blocks until socket `id` has `events`, as far as `flags` and its timeout allow.
    pub(super) fn block_on_socket(&mut self, id: FileId, events: u32, flags: i32) -> Failure {
        if self.is_nonblocking_call(id, flags) {
            return EAGAIN;
        }
        let options = &self.kernel.get_socket(id).options;
        let timeout =
            if events == READABLE { options.receive_timeout } else { options.send_timeout };
        self.block_with_timeout(id, events, timeout)
    }

    pub fn receive_message(
        &mut self,
        id: FileId,
        buffers: Buffers,
        flags: i32,
    ) -> SyscallResult<Received> {
        check_condition(flags & libc::MSG_ERRQUEUE == 0, EAGAIN)?;
        if self.kernel.get_socket(id).kind != Kind::Stream {
            return self.receive_datagram(id, buffers, flags);
        }
        check_condition(flags & libc::MSG_OOB == 0, EINVAL)?;
        Ok(Received { count: self.receive_stream(id, buffers, flags)?, ..Received::default() })
    }

    pub fn send_message(
        &mut self,
        id: FileId,
        source: Source<'_>,
        destination: Option<&RawAddress>,
        flags: i32,
    ) -> SyscallResult {
        if flags & libc::MSG_OOB != 0 {
            return self.reject_feature("urgent data (MSG_OOB)", EOPNOTSUPP);
        }
        let socket = self.kernel.get_socket(id);
        if flags & libc::MSG_FASTOPEN != 0
            && socket.is_tcp()
            && socket.peer == Peer::None
            && self.kernel.machine_version >= MachineVersion::Third
        {
            // Linux gives this errno where the feature is turned off.
            return self.reject_feature("TCP Fast Open (MSG_FASTOPEN)", EOPNOTSUPP);
        }
        match (socket.kind, socket.domain) {
            (Kind::Stream, _) => self.send_stream(id, source, flags),
            (_, Domain::Unix) => self.send_unix_datagram(id, source, destination, flags),
            (_, Domain::Netlink) => self.send_whole_source(source, |context, request| {
                context.answer_netlink_request(id, request)
            }),
            _ => self.send_udp_datagram(id, source, destination, flags),
        }
    }

    fn read_destination(&mut self, address: u64, length: i32) -> SyscallResult<Option<RawAddress>> {
        if address == 0 || length == 0 {
            Ok(None)
        } else {
            self.read_address(address, length).map(Some)
        }
    }

    fn encode_source(&self, id: FileId, received: &Received) -> RawAddress {
        let domain = self.kernel.get_socket(id).domain;
        received
            .route
            .source
            .as_ref()
            .map_or(RawAddress::EMPTY, |source| RawAddress::encode_address(domain, source))
    }

    pub fn handle_sendto(
        &mut self,
        descriptor: i32,
        buffers: Buffers,
        flags: i32,
        address: u64,
        length: i32,
    ) -> SyscallResult {
        let id = self.kernel.get_socket_file(descriptor)?;
        if let Some(count) = self.try_send_update(id, &buffers, (address, length), flags) {
            return Ok(count);
        }
        let destination = self.read_destination(address, length)?;
        self.send_message(id, Source::Guest(buffers), destination.as_ref(), flags)
    }

    pub fn handle_recvfrom(
        &mut self,
        descriptor: i32,
        buffers: Buffers,
        flags: i32,
        address: u64,
        length_address: u64,
    ) -> SyscallResult {
        let id = self.kernel.get_socket_file(descriptor)?;
        if let Some(ReceivedInput { player, length }) = self.try_receive_input(id, &buffers, flags)
        {
            if address != 0 {
                let capacity = self.read_address_capacity(length_address)?;
                let name_length = self.write_player_address(id, player, address, capacity)?;
                self.write_value(length_address, &(name_length as u32))?;
            }
            return Ok(length);
        }
        let received = self.receive_message(id, buffers, flags)?;
        if address != 0 {
            self.write_address(&self.encode_source(id, &received), address, length_address)?;
        }
        Ok(received.count)
    }

    #[inline(always)]
    fn read_message_header(&mut self, address: u64) -> SyscallResult<(MessageHeader, Buffers)> {
        let header: MessageHeader = self.read_value(address)?;
        check_condition(header.vector_count <= libc::UIO_MAXIOV as u64, EMSGSIZE)?;
        let buffers =
            Buffers::from_vectors(self.guest, header.vector_address, header.vector_count)?;
        Ok((header, buffers))
    }

    pub fn handle_sendmsg(&mut self, descriptor: i32, address: u64, flags: i32) -> SyscallResult {
        self.send_described_message(self.kernel.get_socket_file(descriptor)?, address, flags)
    }

    /// Sends the message that the `msghdr` at `address` describes.
    fn send_described_message(&mut self, id: FileId, address: u64, flags: i32) -> SyscallResult {
        let (header, buffers) = self.read_message_header(address)?;
        let name = (header.name_address, header.name_length);
        if header.control_length == 0
            && let Some(count) = self.try_send_update(id, &buffers, name, flags)
        {
            return Ok(count);
        }
        let destination = self.read_destination(
            header.name_address,
            header.name_length.min(size_of::<libc::sockaddr_storage>() as i32),
        )?;
        self.check_control_messages(&header)?;
        self.send_message(id, Source::Guest(buffers), destination.as_ref(), flags)
    }

    /// Rejects the ancillary data that would change what is delivered. The rest, such as a source
    /// address or a traffic class, means nothing on the virtual network.
    fn check_control_messages(&mut self, header: &MessageHeader) -> SyscallResult<()> {
        let mut offset = 0;
        while header.control_length.saturating_sub(offset) >= CONTROL_HEADER_BYTES {
            let control: ControlHeader =
                self.read_value(header.control_address.wrapping_add(offset))?;
            check_condition(
                (CONTROL_HEADER_BYTES..=header.control_length - offset).contains(&control.length),
                EINVAL,
            )?;
            match (control.level, control.kind) {
                (SOL_SOCKET, libc::SCM_RIGHTS) => {
                    return self.reject_feature("descriptor passing (SCM_RIGHTS)", EINVAL);
                }
                (libc::SOL_UDP, libc::UDP_SEGMENT) => {
                    return self.reject_feature("UDP segmentation (UDP_SEGMENT)", EINVAL);
                }
                _ => {
                    offset = offset
                        .saturating_add(control.length.checked_next_multiple_of(8).ok_or(EINVAL)?)
                }
            }
        }
        Ok(())
    }

    pub fn handle_recvmsg(&mut self, descriptor: i32, address: u64, flags: i32) -> SyscallResult {
        self.receive_described_message(self.kernel.get_socket_file(descriptor)?, address, flags)
    }

    /// Receives a message as the `msghdr` at `address` describes.
    fn receive_described_message(&mut self, id: FileId, address: u64, flags: i32) -> SyscallResult {
        let (mut header, buffers) = self.read_message_header(address)?;
        if let Some(ReceivedInput { player, length }) = self.try_receive_input(id, &buffers, flags)
        {
            if header.name_address != 0 {
                let capacity = usize::try_from(header.name_length).map_err(|_| EINVAL)?;
                header.name_length =
                    self.write_player_address(id, player, header.name_address, capacity)? as i32;
            }
            (header.flags, header.control_length) = (0, 0);
            return self.write_value(address, &header).map(|()| length);
        }
        let received = self.receive_message(id, buffers, flags)?;
        header.flags = if received.is_truncated { libc::MSG_TRUNC } else { 0 };
        if header.name_address != 0 {
            let source = self.encode_source(id, &received);
            let capacity = usize::try_from(header.name_length).map_err(|_| EINVAL)?;
            self.write_value(
                header.name_address,
                &source.get_bytes()[..capacity.min(source.get_bytes().len())],
            )?;
            header.name_length = source.get_bytes().len() as i32;
        }
        let capacity = std::mem::take(&mut header.control_length);
        if let Some(destination) = received.route.destination
            && self.kernel.get_socket(id).options.selects_ancillary_data
        {
            self.write_control_messages(id, destination, &mut header, capacity)?;
        }
        self.write_value(address, &header).map(|()| received.count)
    }

    /// Appends the ancillary data that the options of socket `id` select for an IP datagram.
    fn write_control_messages(
        &mut self,
        id: FileId,
        destination: IpAddr,
        header: &mut MessageHeader,
        capacity: u64,
    ) -> SyscallResult<()> {
        let now = Duration::from_nanos(self.guest.get_wall_time().0);
        let socket = self.kernel.get_socket(id);
        let mut append =
            |level: i32, option: i32, kind: i32, parts: &[&[u8]]| -> SyscallResult<()> {
                if !socket.options.is_enabled((level, option)) {
                    return Ok(());
                }
                let length =
                    CONTROL_HEADER_BYTES + parts.iter().map(|part| part.len() as u64).sum::<u64>();
                if length > capacity - header.control_length {
                    header.flags |= libc::MSG_CTRUNC;
                    return Ok(());
                }
                let mut output = Buffers::new(
                    header.control_address.wrapping_add(header.control_length),
                    length,
                );
                output.write_bytes(self.guest, ControlHeader { length, level, kind }.as_bytes())?;
                parts.iter().try_for_each(|part| output.write_bytes(self.guest, part))?;
                header.control_length =
                    capacity.min(header.control_length + length.next_multiple_of(8));
                Ok(())
            };
        let interface_index = get_interface_index(destination).to_ne_bytes();
        let hop_limit = RECEIVED_HOP_LIMIT.to_ne_bytes();
        let full_destination =
            Address::Ip(SocketAddr::new(destination, socket.get_local_ip_address().port()));
        append(
            SOL_SOCKET,
            libc::SO_TIMESTAMP,
            libc::SCM_TIMESTAMP,
            &[TimeFormat::Timeval.encode_duration(now).as_bytes()],
        )?;
        append(
            SOL_SOCKET,
            libc::SO_TIMESTAMPNS,
            libc::SCM_TIMESTAMPNS,
            &[TimeFormat::Timespec.encode_duration(now).as_bytes()],
        )?;
        append(
            IPPROTO_IPV6,
            libc::IPV6_RECVPKTINFO,
            libc::IPV6_PKTINFO,
            &[&convert_to_ipv6(destination).octets(), &interface_index],
        )?;
        if let IpAddr::V4(ip) = destination {
            let raw = RawAddress::encode_address(Domain::Ipv4, &full_destination);
            append(
                IPPROTO_IP,
                libc::IP_PKTINFO,
                libc::IP_PKTINFO,
                &[&interface_index, &ip.octets(), &ip.octets()],
            )?;
            append(IPPROTO_IP, libc::IP_RECVTTL, libc::IP_TTL, &[&hop_limit])?;
            append(IPPROTO_IP, libc::IP_RECVTOS, libc::IP_TOS, &[&[0]])?;
            append(IPPROTO_IP, libc::IP_RECVORIGDSTADDR, libc::IP_ORIGDSTADDR, &[raw.get_bytes()])
        } else {
            let raw = RawAddress::encode_address(Domain::Ipv6, &full_destination);
            append(IPPROTO_IPV6, libc::IPV6_RECVHOPLIMIT, libc::IPV6_HOPLIMIT, &[&hop_limit])?;
            append(IPPROTO_IPV6, libc::IPV6_RECVTCLASS, libc::IPV6_TCLASS, &[&[0; 4]])?;
            append(
                IPPROTO_IPV6,
                libc::IPV6_RECVORIGDSTADDR,
                libc::IPV6_ORIGDSTADDR,
                &[raw.get_bytes()],
            )
        }
    }

    /// As on Linux, the call ends early only at an error, or with a message that was sent in part.
    pub fn handle_sendmmsg(
        &mut self,
        descriptor: i32,
        address: u64,
        count: u32,
        mut flags: i32,
    ) -> SyscallResult {
        let id = self.kernel.get_socket_file(descriptor)?;
        let socket = self.kernel.get_socket(id);
        let is_stream = socket.kind == Kind::Stream;
        // The send buffer of any other socket bounds the output of one attempt.
        let has_unbounded_output = !is_stream && socket.domain != Domain::Unix;
        // Earlier machines block only in the first message, and send one to a stream.
        let can_resume = self.kernel.machine_version >= MachineVersion::Third;
        let max_count = if is_stream && !can_resume { 1 } else { libc::UIO_MAXIOV as u32 };
        let count = count.min(max_count) as usize;
        let mut sent_length = std::mem::take(&mut self.progress.partial_message_length);
        let first_index = self.progress.transferred_count - usize::from(sent_length > 0);
        let mut byte_count = 0;
        prefetch_guest_range(address, count as u64 * BATCH_ENTRY_BYTES);
        for index in first_index..count {
            let entry_address = address.wrapping_add(index as u64 * BATCH_ENTRY_BYTES);
            self.progress.transferred_count = std::mem::take(&mut sent_length);
            let result = self.send_described_message(id, entry_address, flags);
            let (length, is_blocked) = match self.take_written_count(result) {
                Ok(outcome) => outcome,
                Err(failure) => return self.stop_transfer(index, failure),
            };
            self.write_value(entry_address + MESSAGE_LENGTH_OFFSET, &(length as u32))?;
            if is_blocked {
                self.progress.partial_message_length = length;
                return self.stop_transfer(index + 1, Failure::Blocked);
            }
            if is_stream && length < self.read_message_header(entry_address)?.1.get_length() {
                return Ok(index + 1);
            }
            byte_count += length;
            let is_output_full = byte_count + MAX_CHUNK_BYTES > MAX_WRITE_BYTES;
            if !can_resume {
                if is_output_full {
                    return Ok(index + 1);
                }
                flags |= libc::MSG_DONTWAIT;
            } else if is_output_full && has_unbounded_output && index + 1 < count {
                // The runtime repeats the call at once, in a new step if the outputs of this one are full.
                self.progress.deadline = Some(self.guest.get_time());
                return self.stop_transfer(index + 1, Failure::Blocked);
            }
        }
        Ok(count)
    }

    /// Runs `recvmmsg` on a stream, where a message can block after it has received some bytes.
    fn receive_waiting_messages(
        &mut self,
        descriptor: i32,
        address: u64,
        count: usize,
        flags: i32,
    ) -> SyscallResult {
        let mut received_length = std::mem::take(&mut self.progress.partial_message_length);
        let first_index = self.progress.transferred_count - usize::from(received_length > 0);
        for index in first_index..count {
            let entry_address = address.wrapping_add(index as u64 * BATCH_ENTRY_BYTES);
            let message_flags = match flags & libc::MSG_WAITFORONE {
                0 => flags,
                _ if index == 0 => flags & !libc::MSG_WAITFORONE,
                _ => flags & !libc::MSG_WAITFORONE | libc::MSG_DONTWAIT,
            };
            self.progress.transferred_count = std::mem::take(&mut received_length);
            let result = self.handle_recvmsg(descriptor, entry_address, message_flags);
            let (length, is_blocked) = match self.take_written_count(result) {
                Ok(outcome) => outcome,
                Err(failure) => return self.stop_transfer(index, failure),
            };
            self.write_value(entry_address + MESSAGE_LENGTH_OFFSET, &(length as u32))?;
            if is_blocked {
                self.progress.partial_message_length = length;
                return self.stop_transfer(index + 1, Failure::Blocked);
            }
        }
        Ok(count)
    }

    pub fn handle_recvmmsg(
        &mut self,
        descriptor: i32,
        address: u64,
        count: u32,
        flags: i32,
        timeout_address: u64,
    ) -> SyscallResult {
        let id = self.kernel.get_socket_file(descriptor)?;
        let timeout = self.read_timeout(timeout_address, TimeFormat::Timespec)?;
        let count = count.min(libc::UIO_MAXIOV as u32) as usize;
        let socket = self.kernel.get_socket(id);
        if socket.kind == Kind::Stream
            && self.kernel.machine_version >= MachineVersion::Third
            && !self.is_nonblocking_call(id, flags)
            && (flags & libc::MSG_WAITALL != 0
                || self.kernel.get_receive_threshold(socket) > 1
                || self.progress.partial_message_length > 0)
        {
            if timeout.is_some() && count > 1 {
                let feature = "recvmmsg with a timeout and SO_RCVLOWAT or MSG_WAITALL";
                return self.reject_feature(feature, EINVAL);
            }
            return self.receive_waiting_messages(descriptor, address, count, flags);
        }
        let message_flags =
            flags & !(libc::MSG_WAITFORONE | libc::MSG_WAITALL) | libc::MSG_DONTWAIT;
        let ready_count = count.min(socket.inbox.envelopes.len() + 1);
        prefetch_guest_range(address, ready_count as u64 * BATCH_ENTRY_BYTES);
        for index in self.progress.transferred_count..count {
            let entry_address = address.wrapping_add(index as u64 * BATCH_ENTRY_BYTES);
            match self.receive_described_message(id, entry_address, message_flags) {
                Ok(length) => {
                    self.write_value(entry_address + MESSAGE_LENGTH_OFFSET, &(length as u32))?
                }
                Err(EAGAIN) if index == 0 || flags & libc::MSG_WAITFORONE == 0 => {
                    // Linux checks the timeout only between messages, so it never ends the first wait.
                    let failure = match timeout {
                        Some(_) if index > 0 && !self.is_nonblocking_call(id, flags) => {
                            self.block_with_timeout(id, READABLE, timeout)
                        }
                        _ => self.block_on_socket(id, READABLE, flags),
                    };
                    return self.stop_transfer(index, failure);
                }
                Err(failure) => return self.stop_transfer(index, failure),
            }
        }
        Ok(count)
    }
}
