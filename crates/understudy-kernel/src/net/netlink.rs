//! The part of route netlink that lists interfaces and addresses, for `getifaddrs` and the resolver.

use std::net::IpAddr;

use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::address::Address;
use super::inbox::Route;
use super::interfaces::{INTERFACES, Interface};
use crate::context::Context;
use crate::failure::*;
use crate::open_file::FileId;

/// `struct nlmsghdr`.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Header {
    length: u32,
    kind: u16,
    flags: u16,
    sequence_number: u32,
    port_id: u32,
}

fn encode_attribute(kind: u16, value: &[u8]) -> Vec<u8> {
    let mut attribute = [[4 + value.len() as u16, kind].as_bytes(), value].concat();
    attribute.resize(attribute.len().next_multiple_of(4), 0);
    attribute
}

fn encode_name(kind: u16, interface: &Interface) -> Vec<u8> {
    encode_attribute(kind, &[interface.name.as_bytes(), &[0]].concat())
}

/// Returns `struct ifinfomsg` with its attributes.
fn encode_link(interface: &Interface) -> Vec<u8> {
    [
        [0, interface.hardware_type].as_bytes(),
        [interface.index, interface.flags, 0].as_bytes(),
        &encode_name(libc::IFLA_IFNAME, interface),
        &encode_attribute(libc::IFLA_MTU, interface.mtu.as_bytes()),
        &encode_attribute(libc::IFLA_ADDRESS, &interface.hardware_address),
    ]
    .concat()
}

/// Returns `struct ifaddrmsg` with its attributes.
fn encode_address(interface: &Interface, family: i32) -> Vec<u8> {
    let (ip, prefix_length, octets) = match family {
        libc::AF_INET => {
            (IpAddr::from(interface.ipv4.0), interface.ipv4.1, interface.ipv4.0.octets().to_vec())
        }
        _ => (interface.ipv6.0.into(), interface.ipv6.1, interface.ipv6.0.octets().to_vec()),
    };
    let scope = if ip.is_loopback() { libc::RT_SCOPE_HOST } else { libc::RT_SCOPE_UNIVERSE };
    let mut body = vec![family as u8, prefix_length, libc::IFA_F_PERMANENT as u8, scope];
    body.extend(interface.index.as_bytes());
    body.extend(encode_attribute(libc::IFA_ADDRESS, &octets));
    if ip.is_ipv4() {
        body.extend(encode_attribute(libc::IFA_LOCAL, &octets));
        body.extend(
            interface
                .broadcast
                .iter()
                .flat_map(|ip| encode_attribute(libc::IFA_BROADCAST, &ip.octets())),
        );
        body.extend(encode_name(libc::IFA_LABEL, interface));
    }
    body
}

impl Context<'_> {
    /// Queues the replies to `request` at socket `id`. A dump of another table is empty, and any
    /// other request gets `EOPNOTSUPP`.
    pub(super) fn answer_netlink_request(
        &mut self,
        id: FileId,
        request: &[u8],
    ) -> SyscallResult<()> {
        let (header, body) = Header::read_from_prefix(request).map_err(|_| EINVAL)?;
        let socket = self.kernel.get_socket_mut(id);
        check_condition(socket.has_datagram_capacity(), Failure::Errno(libc::ENOBUFS))?;
        let [port_id, ..] = socket.identity;
        socket.local = Address::Netlink(port_id);
        let encode_message = |kind: i32, flags: i32, body: Vec<u8>| {
            let length = (size_of::<Header>() + body.len()) as u32;
            [
                Header { length, kind: kind as u16, flags: flags as u16, port_id, ..header }
                    .as_bytes(),
                &body,
            ]
            .concat()
        };
        let encode_entry = |kind: u16, body| encode_message(kind.into(), libc::NLM_F_MULTI, body);
        let datagrams = if i32::from(header.flags) & libc::NLM_F_DUMP == 0 {
            [
                Vec::new(),
                encode_message(
                    libc::NLMSG_ERROR,
                    0,
                    [(-libc::EOPNOTSUPP).as_bytes(), header.as_bytes()].concat(),
                ),
            ]
        } else {
            let requested_family = body.first().map_or(libc::AF_UNSPEC, |&family| family.into());
            let entries = match header.kind {
                libc::RTM_GETLINK => INTERFACES
                    .iter()
                    .flat_map(|interface| encode_entry(libc::RTM_NEWLINK, encode_link(interface)))
                    .collect(),
                libc::RTM_GETADDR => [libc::AF_INET, libc::AF_INET6]
                    .into_iter()
                    .filter(|&family| {
                        requested_family == family
                            || ![libc::AF_INET, libc::AF_INET6].contains(&requested_family)
                    })
                    .flat_map(|family| {
                        INTERFACES.iter().map(move |interface| encode_address(interface, family))
                    })
                    .flat_map(|body| encode_entry(libc::RTM_NEWADDR, body))
                    .collect(),
                _ => Vec::new(),
            };
            [entries, encode_message(libc::NLMSG_DONE, libc::NLM_F_MULTI, vec![0; 4])]
        };
        for datagram in datagrams.iter().filter(|datagram| !datagram.is_empty()) {
            self.kernel.deliver_local_datagram(
                id,
                Route { source: Some(Address::Netlink(0)), ..Route::default() },
                datagram,
            );
        }
        Ok(())
    }
}
