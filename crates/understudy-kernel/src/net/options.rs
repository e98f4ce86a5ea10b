//! Socket options. Most are only stored, since the virtual network has nothing for them to tune.

use std::collections::BTreeMap;
use std::time::Duration;

use libc::{IPPROTO_IP, IPPROTO_IPV6, IPPROTO_TCP, IPPROTO_UDP, SOL_NETLINK, SOL_SOCKET};
use serde::{Deserialize, Serialize};
use understudy_protocol::gateway::CONNECTION_WINDOW_BYTES;
use understudy_protocol::log::MachineVersion;
use zerocopy::IntoBytes;

use super::socket::{Domain, Kind, Peer, Socket};
use super::tables::TCP_INFO_BYTES;
use crate::context::Context;
use crate::duration::TimeFormat;
use crate::failure::*;
use crate::kernel::{Kernel, MAX_WRITE_BYTES};
use crate::readiness::{READABLE, WRITABLE};

/// The level and the name of an option.
pub(super) type OptionKey = (i32, i32);

const SEND_BUFFER: OptionKey = (SOL_SOCKET, libc::SO_SNDBUF);
const RECEIVE_BUFFER: OptionKey = (SOL_SOCKET, libc::SO_RCVBUF);
const RECEIVE_THRESHOLD: OptionKey = (SOL_SOCKET, libc::SO_RCVLOWAT);
const IPV6_ONLY: OptionKey = (IPPROTO_IPV6, libc::IPV6_V6ONLY);

pub(super) const DEFAULT_BUFFER_BYTES: i32 = 212_992;
const MIN_BUFFER_BYTES: i32 = 4608;
/// The largest buffer size that `getsockopt` reports. Some programs exit if they get less than they
/// ask for, so it is far above the effective limits.
pub(super) const MAX_BUFFER_BYTES: i32 = 1 << 30;
/// Acknowledgements of players are logged in batches, so a smaller window would throttle a stream.
const MIN_SEND_CAPACITY: usize = 64 << 10;
/// Linux grows the buffers of a loopback connection to about this size, and programs rely on it.
const LOOPBACK_SEND_CAPACITY: usize = 4 << 20;
/// The most that local senders can queue at one socket.
const MAX_RECEIVE_CAPACITY: usize = 8 << 20;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Options {
    /// The integer options that differ from their defaults.
    values: BTreeMap<OptionKey, i32>,
    pub receive_timeout: Option<Duration>,
    pub send_timeout: Option<Duration>,
    /// Whether an option that adds ancillary data to datagrams has ever been set.
    pub selects_ancillary_data: bool,
    /// `struct linger`.
    linger: [i32; 2],
}

/// How an option that is only stored is represented.
enum Representation {
    /// A boolean that is off by default.
    Flag,
    /// An integer with this default.
    Integer(i32),
    /// A value that is accepted and discarded.
    Ignored,
}

fn get_representation(key: OptionKey) -> Option<Representation> {
    use Representation::{Flag, Ignored, Integer};
    use libc::*;
    Some(match key {
        SEND_BUFFER | RECEIVE_BUFFER => Integer(DEFAULT_BUFFER_BYTES),
        (
            SOL_SOCKET,
            SO_REUSEADDR | SO_REUSEPORT | SO_BROADCAST | SO_KEEPALIVE | SO_OOBINLINE | SO_DONTROUTE
            | SO_NO_CHECK | SO_PASSCRED | SO_RXQ_OVFL | SO_TIMESTAMP | SO_TIMESTAMPNS,
        ) => Flag,
        (SOL_SOCKET, SO_PRIORITY | SO_MARK | SO_BUSY_POLL | SO_INCOMING_CPU | SO_DEBUG) => {
            Integer(0)
        }
        (SOL_SOCKET, SO_RCVLOWAT | SO_SNDLOWAT) => Integer(1),
        (SOL_SOCKET, SO_BINDTODEVICE | SO_MAX_PACING_RATE) => Ignored,
        (
            IPPROTO_IP,
            IP_PKTINFO
            | IP_RECVTOS
            | IP_RECVTTL
            | IP_RECVERR
            | IP_RECVORIGDSTADDR
            | IP_FREEBIND
            | IP_BIND_ADDRESS_NO_PORT,
        ) => Flag,
        (IPPROTO_IP, IP_TOS) => Integer(0),
        (IPPROTO_IP, IP_TTL) | (IPPROTO_IPV6, IPV6_UNICAST_HOPS) => Integer(64),
        (IPPROTO_IP, IP_MTU_DISCOVER | IP_MULTICAST_TTL | IP_MULTICAST_LOOP | IP_MULTICAST_ALL) => {
            Integer(1)
        }
        (IPPROTO_IP, IP_MTU) | (IPPROTO_IPV6, IPV6_MTU) => {
            Integer(super::interfaces::INTERFACE_MTU)
        }
        (
            IPPROTO_IP,
            IP_OPTIONS
            | IP_MULTICAST_IF
            | IP_ADD_MEMBERSHIP
            | IP_DROP_MEMBERSHIP
            | IP_ADD_SOURCE_MEMBERSHIP
            | IP_DROP_SOURCE_MEMBERSHIP,
        ) => Ignored,
        (IPPROTO_IP | IPPROTO_IPV6, MCAST_JOIN_GROUP..=MCAST_LEAVE_SOURCE_GROUP) => Ignored,
        (
            IPPROTO_IPV6,
            IPV6_V6ONLY | IPV6_RECVPKTINFO | IPV6_RECVTCLASS | IPV6_RECVHOPLIMIT | IPV6_RECVERR
            | IPV6_RECVORIGDSTADDR | IPV6_DONTFRAG | IPV6_FREEBIND | IPV6_FLOWINFO_SEND,
        ) => Flag,
        (IPPROTO_IPV6, IPV6_TCLASS | IPV6_MULTICAST_IF) => Integer(0),
        (
            IPPROTO_IPV6,
            IPV6_MTU_DISCOVER | IPV6_MULTICAST_HOPS | IPV6_MULTICAST_LOOP | IPV6_MULTICAST_ALL,
        ) => Integer(1),
        (IPPROTO_IPV6, IPV6_ADD_MEMBERSHIP | IPV6_DROP_MEMBERSHIP) => Ignored,
        (IPPROTO_TCP, TCP_NODELAY | TCP_CORK) => Flag,
        (
            IPPROTO_TCP,
            TCP_DEFER_ACCEPT
            | TCP_FASTOPEN
            | TCP_USER_TIMEOUT
            | TCP_NOTSENT_LOWAT
            | TCP_WINDOW_CLAMP
            | TCP_THIN_LINEAR_TIMEOUTS,
        ) => Integer(0),
        (IPPROTO_TCP, TCP_QUICKACK) => Integer(1),
        (IPPROTO_TCP, TCP_MAXSEG) => Integer(1448),
        (IPPROTO_TCP, TCP_KEEPIDLE) => Integer(7200),
        (IPPROTO_TCP, TCP_KEEPINTVL) => Integer(75),
        (IPPROTO_TCP, TCP_KEEPCNT) => Integer(9),
        (IPPROTO_TCP, TCP_SYNCNT) => Integer(6),
        (IPPROTO_TCP, TCP_LINGER2) => Integer(60),
        (IPPROTO_TCP, TCP_CONGESTION) | (SOL_NETLINK, _) => Ignored,
        _ => return None,
    })
}

fn is_ancillary_option(key: OptionKey) -> bool {
    use libc::*;
    matches!(
        key,
        (SOL_SOCKET, SO_TIMESTAMP | SO_TIMESTAMPNS)
            | (IPPROTO_IP, IP_PKTINFO | IP_RECVTTL | IP_RECVTOS | IP_RECVORIGDSTADDR)
            | (
                IPPROTO_IPV6,
                IPV6_RECVPKTINFO | IPV6_RECVHOPLIMIT | IPV6_RECVTCLASS | IPV6_RECVORIGDSTADDR
            )
    )
}

impl Options {
    pub fn is_enabled(&self, key: OptionKey) -> bool {
        self.values.contains_key(&key)
    }

    pub fn is_ipv6_only(&self) -> bool {
        self.is_enabled(IPV6_ONLY)
    }

    fn get_buffer_size(&self, key: OptionKey) -> usize {
        self.values.get(&key).copied().unwrap_or(DEFAULT_BUFFER_BYTES) as usize
    }

    pub fn get_receive_capacity(&self) -> usize {
        self.get_buffer_size(RECEIVE_BUFFER).min(MAX_RECEIVE_CAPACITY)
    }

    /// Returns the bytes for which a read of a stream waits.
    pub fn get_receive_threshold(&self) -> usize {
        let value = self.values.get(&RECEIVE_THRESHOLD).copied().unwrap_or(1);
        // Linux takes a negative value for the largest.
        usize::try_from(value).unwrap_or(usize::MAX).max(1)
    }

    /// Returns whether the program has set `SO_SNDBUF`.
    pub fn has_fixed_send_buffer(&self) -> bool {
        self.values.contains_key(&SEND_BUFFER)
    }

    /// Returns whether `close` resets a connection.
    pub fn has_abortive_close(&self) -> bool {
        self.linger == [1, 0]
    }

    /// Returns how long `close` waits for acknowledgements, if it does. Linux reads the seconds as unsigned.
    pub fn get_linger_timeout(&self) -> Option<Duration> {
        let [is_enabled, seconds] = self.linger;
        (is_enabled != 0 && seconds != 0)
            .then(|| Duration::from_secs(seconds.cast_unsigned().into()))
    }

    pub fn set_abortive_close(&mut self) {
        self.linger = [1, 0];
    }
}

impl Socket {
    /// Returns the bytes that a stream may have unread or unacknowledged at its peer.
    pub(super) fn get_send_capacity(&self) -> usize {
        if self.is_tcp()
            && matches!(self.peer, Peer::Local(_))
            && !self.options.is_enabled(SEND_BUFFER)
        {
            return LOOPBACK_SEND_CAPACITY;
        }
        let max_capacity = match self.peer {
            Peer::Backend(_) => CONNECTION_WINDOW_BYTES,
            _ => MAX_WRITE_BYTES,
        };
        self.options.get_buffer_size(SEND_BUFFER).clamp(MIN_SEND_CAPACITY, max_capacity)
    }

    fn has_option_level(&self, level: i32) -> bool {
        match level {
            SOL_SOCKET => true,
            IPPROTO_IP => self.get_transport().is_some(),
            IPPROTO_IPV6 => self.domain == Domain::Ipv6,
            IPPROTO_TCP => self.is_tcp(),
            IPPROTO_UDP => self.get_transport().is_some() && !self.is_tcp(),
            SOL_NETLINK => self.domain == Domain::Netlink,
            _ => false,
        }
    }

    fn check_option_level(&self, level: i32, failure: Failure) -> SyscallResult<()> {
        check_condition(
            self.has_option_level(level),
            if self.domain == Domain::Unix { EOPNOTSUPP } else { failure },
        )
    }

    fn get_integer_option(&mut self, key: OptionKey) -> SyscallResult<i32> {
        Ok(match key {
            (SOL_SOCKET, libc::SO_ERROR) => self.error.take().unwrap_or(0),
            (SOL_SOCKET, libc::SO_ACCEPTCONN) => self.accept_queue.is_some().into(),
            (SOL_SOCKET, libc::SO_TYPE) => match self.kind {
                Kind::Stream => libc::SOCK_STREAM,
                Kind::Datagram => libc::SOCK_DGRAM,
                Kind::SequencedPacket => libc::SOCK_SEQPACKET,
            },
            (SOL_SOCKET, libc::SO_DOMAIN) => match self.domain {
                Domain::Ipv4 => libc::AF_INET,
                Domain::Ipv6 => libc::AF_INET6,
                Domain::Unix => libc::AF_UNIX,
                Domain::Netlink => libc::AF_NETLINK,
            },
            (SOL_SOCKET, libc::SO_PROTOCOL) => [IPPROTO_TCP, IPPROTO_UDP]
                .into_iter()
                .find(|&level| self.has_option_level(level))
                .unwrap_or(0),
            _ => match get_representation(key).ok_or(ENOPROTOOPT)? {
                Representation::Integer(default) => {
                    self.options.values.get(&key).copied().unwrap_or(default)
                }
                Representation::Flag | Representation::Ignored => {
                    self.options.is_enabled(key).into()
                }
            },
        })
    }

    fn encode_option(&mut self, key: OptionKey) -> SyscallResult<Vec<u8>> {
        let encode_timeout = |timeout: Option<Duration>| {
            TimeFormat::Timeval.encode_duration(timeout.unwrap_or_default()).as_bytes().to_vec()
        };
        Ok(match key {
            (SOL_SOCKET, libc::SO_RCVTIMEO) => encode_timeout(self.options.receive_timeout),
            (SOL_SOCKET, libc::SO_SNDTIMEO) => encode_timeout(self.options.send_timeout),
            (SOL_SOCKET, libc::SO_LINGER) => self.options.linger.as_bytes().to_vec(),
            (SOL_SOCKET, libc::SO_PEERCRED) if self.domain == Domain::Unix => {
                self.peer_identity.as_bytes().to_vec()
            }
            (SOL_SOCKET, libc::SO_BINDTODEVICE) | (IPPROTO_IP, libc::IP_OPTIONS) => Vec::new(),
            (IPPROTO_TCP, libc::TCP_CONGESTION) => b"cubic\0".to_vec(),
            (IPPROTO_TCP, libc::TCP_INFO) => {
                let mut information = vec![0; TCP_INFO_BYTES];
                information[0] = self.get_state();
                information
            }
            _ => self.get_integer_option(key)?.to_ne_bytes().to_vec(),
        })
    }
}

impl Kernel {
    /// Returns whether `descriptor` is a blocking socket with `SO_RCVTIMEO`.
    pub fn has_receive_timeout(&self, descriptor: i32) -> bool {
        self.get_socket_file(descriptor).is_ok_and(|id| {
            !self.files[id].is_nonblocking()
                && self.get_socket(id).options.receive_timeout.is_some()
        })
    }

    /// Returns the option `key` if it describes the path to the peer. The first machine version has
    /// constants instead.
    fn encode_path_option(&self, socket: &Socket, key: OptionKey) -> Option<Vec<u8>> {
        let value = match key {
            _ if self.machine_version == MachineVersion::First => return None,
            (IPPROTO_TCP, libc::TCP_INFO) => return Some(self.encode_tcp_information(socket)),
            (IPPROTO_TCP, libc::TCP_MAXSEG) if !socket.options.is_enabled(key) => {
                socket.get_segment_size()
            }
            (IPPROTO_IP, libc::IP_MTU) => socket.get_path_mtu(),
            (IPPROTO_IPV6, libc::IPV6_MTU) if !socket.options.is_enabled(key) => {
                socket.get_path_mtu()
            }
            _ => return None,
        };
        Some(value.to_ne_bytes().to_vec())
    }
}

impl Context<'_> {
    pub fn handle_getsockopt(
        &mut self,
        descriptor: i32,
        key: OptionKey,
        address: u64,
        length_address: u64,
    ) -> SyscallResult {
        let id = self.kernel.get_socket_file(descriptor)?;
        let capacity =
            usize::try_from(self.read_value::<i32>(length_address)?).map_err(|_| EINVAL)?;
        let socket = self.kernel.get_socket(id);
        socket.check_option_level(
            key.0,
            if socket.domain == Domain::Ipv4 { EOPNOTSUPP } else { ENOPROTOOPT },
        )?;
        let mut value = match self.kernel.encode_path_option(socket, key) {
            Some(value) => value,
            None => self.kernel.get_socket_mut(id).encode_option(key)?,
        };
        value.truncate(capacity);
        self.write_value(address, value.as_slice())?;
        self.write_value(length_address, &(value.len() as u32)).map(|()| 0)
    }

    pub fn handle_setsockopt(
        &mut self,
        descriptor: i32,
        key: OptionKey,
        address: u64,
        length: i32,
    ) -> SyscallResult {
        let id = self.kernel.get_socket_file(descriptor)?;
        self.kernel.get_socket(id).check_option_level(key.0, ENOPROTOOPT)?;
        let key = match key {
            (SOL_SOCKET, libc::SO_SNDBUFFORCE | libc::SO_RCVBUFFORCE) => return Err(EPERM),
            // Programs probe for these offloads and do without them.
            (IPPROTO_UDP, libc::UDP_SEGMENT | libc::UDP_GRO) => return Err(ENOPROTOOPT),
            (SOL_SOCKET, name @ (libc::SO_RCVTIMEO | libc::SO_SNDTIMEO)) => {
                check_condition(length >= 16, EINVAL)?;
                let timeout = TimeFormat::Timeval.decode_duration(self.read_value(address)?)?;
                let options = &mut self.kernel.get_socket_mut(id).options;
                let field = if name == libc::SO_RCVTIMEO {
                    &mut options.receive_timeout
                } else {
                    &mut options.send_timeout
                };
                *field = Some(timeout).filter(|timeout| !timeout.is_zero());
                return Ok(0);
            }
            (SOL_SOCKET, libc::SO_LINGER) => {
                check_condition(length >= 8, EINVAL)?;
                let [is_enabled, seconds]: [i32; 2] = self.read_value(address)?;
                self.kernel.get_socket_mut(id).options.linger = [(is_enabled != 0).into(), seconds];
                return Ok(0);
            }
            key => key,
        };
        let (value, default) = match get_representation(key) {
            None => {
                return self.reject_feature(
                    &format!("socket option {} of level {}", key.1, key.0),
                    ENOPROTOOPT,
                );
            }
            Some(Representation::Ignored) => return Ok(0),
            Some(Representation::Flag) => {
                ((self.read_option_value(key, address, length)? != 0).into(), 0)
            }
            Some(Representation::Integer(default)) => {
                (self.read_option_value(key, address, length)?, default)
            }
        };
        let socket = self.kernel.get_socket_mut(id);
        check_condition(key != IPV6_ONLY || socket.get_port().is_none(), EINVAL)?;
        socket.options.selects_ancillary_data |= is_ancillary_option(key);
        if value == default {
            socket.options.values.remove(&key);
        } else {
            socket.options.values.insert(key, value);
        }
        if key == SEND_BUFFER {
            self.kernel.notify_watchers(id, WRITABLE);
        }
        if key == RECEIVE_THRESHOLD && self.kernel.machine_version >= MachineVersion::Third {
            self.kernel.record_epoll_interest(id);
            let socket = self.kernel.get_socket(id);
            if socket.is_tcp() && self.kernel.has_enough_input(socket) {
                self.kernel.notify_watchers(id, READABLE);
            } else if let (true, Peer::Local(peer)) = (socket.is_tcp(), socket.peer) {
                self.kernel.notify_watchers(peer, WRITABLE);
            }
        }
        Ok(0)
    }

    fn read_option_value(
        &mut self,
        key: OptionKey,
        address: u64,
        length: i32,
    ) -> SyscallResult<i32> {
        let value = match length {
            4.. => self.read_value(address)?,
            1.. if key.0 == IPPROTO_IP => self.read_value::<u8>(address)?.into(),
            _ => return Err(EINVAL),
        };
        // Linux doubles a buffer size, to allow for its bookkeeping.
        let is_buffer_size = matches!(key, SEND_BUFFER | RECEIVE_BUFFER);
        Ok(if is_buffer_size {
            i32::saturating_mul(value, 2).clamp(MIN_BUFFER_BYTES, MAX_BUFFER_BYTES)
        } else {
            value
        })
    }
}
