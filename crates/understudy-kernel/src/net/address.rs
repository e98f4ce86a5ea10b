//! Socket addresses and their `sockaddr` encodings.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::socket::Domain;
use crate::context::Context;
use crate::failure::*;

const MAX_ADDRESS_BYTES: usize = size_of::<libc::sockaddr_storage>();

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Address {
    /// An IPv4-mapped address is stored in its IPv4 form.
    Ip(SocketAddr),
    /// A path, an abstract name with its leading NUL byte, or nothing for an unnamed socket.
    Unix(ByteBuf),
    /// A netlink port id.
    Netlink(u32),
}

/// The bytes of a `sockaddr`.
#[derive(Debug, Clone, Copy)]
pub(crate) struct RawAddress {
    bytes: [u8; MAX_ADDRESS_BYTES],
    length: usize,
}

pub(super) fn convert_to_ipv6(ip: IpAddr) -> Ipv6Addr {
    match ip {
        IpAddr::V4(ip) => ip.to_ipv6_mapped(),
        IpAddr::V6(ip) => ip,
    }
}

impl RawAddress {
    pub const EMPTY: Self = Self { bytes: [0; MAX_ADDRESS_BYTES], length: 0 };

    fn from_parts(family: i32, parts: &[&[u8]]) -> Self {
        let mut raw = Self { length: 2, ..Self::EMPTY };
        raw.bytes[..2].copy_from_slice(&(family as u16).to_ne_bytes());
        for part in parts {
            raw.bytes[raw.length..][..part.len()].copy_from_slice(part);
            raw.length += part.len();
        }
        raw
    }

    /// Encodes `address` as a socket of `domain` reports it.
    pub fn encode_address(domain: Domain, address: &Address) -> Self {
        match address {
            Address::Ip(SocketAddr::V4(address)) if domain == Domain::Ipv4 => Self::from_parts(
                libc::AF_INET,
                &[&address.port().to_be_bytes(), &address.ip().octets(), &[0; 8]],
            ),
            Address::Ip(address) => {
                let octets = convert_to_ipv6(address.ip()).octets();
                Self::from_parts(
                    libc::AF_INET6,
                    &[&address.port().to_be_bytes(), &[0; 4], &octets, &[0; 4]],
                )
            }
            Address::Unix(name) if name.first().is_some_and(|&byte| byte != 0) => {
                Self::from_parts(libc::AF_UNIX, &[name, &[0]])
            }
            Address::Unix(name) => Self::from_parts(libc::AF_UNIX, &[name]),
            Address::Netlink(port_id) => {
                Self::from_parts(libc::AF_NETLINK, &[&[0; 2], &port_id.to_ne_bytes(), &[0; 4]])
            }
        }
    }

    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }

    fn get_array<const N: usize>(&self, offset: usize) -> [u8; N] {
        std::array::from_fn(|index| self.bytes[offset + index])
    }

    pub fn get_family(&self) -> SyscallResult<i32> {
        check_condition(self.length >= 2, EINVAL)?;
        Ok(u16::from_ne_bytes(self.get_array(0)).into())
    }

    /// Decodes an IP address for a socket of `domain`. An IPv6 socket also accepts `sockaddr_in`.
    pub fn decode_ip_address(&self, domain: Domain) -> SyscallResult<SocketAddr> {
        check_condition(self.length >= size_of::<libc::sockaddr_in>(), EINVAL)?;
        let ip = match (self.get_family()?, domain) {
            (libc::AF_INET, _) | (libc::AF_UNSPEC, Domain::Ipv4) => {
                Ipv4Addr::from(self.get_array::<4>(4)).into()
            }
            (libc::AF_INET6, Domain::Ipv6) if self.length < 24 => return Err(EINVAL),
            (libc::AF_INET6, Domain::Ipv6) => {
                Ipv6Addr::from(self.get_array::<16>(8)).to_canonical()
            }
            _ => return Err(EAFNOSUPPORT),
        };
        Ok(SocketAddr::new(ip, u16::from_be_bytes(self.get_array(2))))
    }

    /// Decodes the name of a Unix socket, in the form of [`Address::Unix`].
    pub fn decode_unix_name(&self) -> SyscallResult<&[u8]> {
        check_condition(
            self.get_family()? == libc::AF_UNIX && self.length <= size_of::<libc::sockaddr_un>(),
            EINVAL,
        )?;
        let name = &self.get_bytes()[2..];
        Ok(match name.iter().position(|&byte| byte == 0) {
            None | Some(0) => name,
            Some(length) => &name[..length],
        })
    }
}

impl Context<'_> {
    pub(super) fn read_address(&mut self, address: u64, length: i32) -> SyscallResult<RawAddress> {
        let mut raw = RawAddress { length: length as usize, ..RawAddress::EMPTY };
        self.guest.read_memory(address, raw.bytes.get_mut(..raw.length).ok_or(EINVAL)?)?;
        Ok(raw)
    }

    /// Reads the `socklen_t` at `address`.
    pub(super) fn read_address_capacity(&mut self, address: u64) -> SyscallResult<usize> {
        usize::try_from(self.read_value::<i32>(address)?).map_err(|_| EINVAL)
    }

    /// Stores as much of `raw` at `address` as the `socklen_t` at `length_address` allows, and then
    /// its full length there.
    pub(super) fn write_address(
        &mut self,
        raw: &RawAddress,
        address: u64,
        length_address: u64,
    ) -> SyscallResult<()> {
        let capacity = self.read_address_capacity(length_address)?;
        self.write_value(address, &raw.bytes[..raw.length.min(capacity)])?;
        self.write_value(length_address, &(raw.length as u32))
    }
}
