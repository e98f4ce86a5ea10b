//! The two network interfaces, and the `ioctl` requests that describe them.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use zerocopy::IntoBytes;

use super::address::{Address, RawAddress};
use super::socket::Domain;
use crate::context::Context;
use crate::failure::*;
use crate::identity::{INTERFACE_IPV4, INTERFACE_IPV6};
use crate::open_file::FileId;

pub(super) const INTERFACE_MTU: i32 = 1500;
pub(super) const INTERFACE_BROADCAST: Ipv4Addr =
    Ipv4Addr::from_bits(INTERFACE_IPV4.to_bits() | 0xff);

/// The size of `struct ifreq`, which starts with the name.
const REQUEST_BYTES: usize = 40;

pub(crate) struct Interface {
    pub index: i32,
    pub name: &'static str,
    pub flags: i32,
    pub hardware_type: u16,
    pub hardware_address: [u8; 6],
    pub mtu: i32,
    /// Each address with its prefix length.
    pub ipv4: (Ipv4Addr, u8),
    pub ipv6: (Ipv6Addr, u8),
    pub broadcast: Option<Ipv4Addr>,
}

pub(crate) const INTERFACES: [Interface; 2] = [
    Interface {
        index: 1,
        name: "lo",
        flags: libc::IFF_UP | libc::IFF_RUNNING | libc::IFF_LOOPBACK,
        hardware_type: libc::ARPHRD_LOOPBACK,
        hardware_address: [0; 6],
        mtu: 65_536,
        ipv4: (Ipv4Addr::LOCALHOST, 8),
        ipv6: (Ipv6Addr::LOCALHOST, 128),
        broadcast: None,
    },
    Interface {
        index: 2,
        name: "eth0",
        flags: libc::IFF_UP | libc::IFF_RUNNING | libc::IFF_BROADCAST | libc::IFF_MULTICAST,
        hardware_type: libc::ARPHRD_ETHER,
        hardware_address: [2, 0, 0, 0, 0, 2],
        mtu: INTERFACE_MTU,
        ipv4: (INTERFACE_IPV4, 24),
        ipv6: (INTERFACE_IPV6, 64),
        broadcast: Some(INTERFACE_BROADCAST),
    },
];

/// Returns the interface that carries traffic for `ip`.
pub(super) fn find_interface(ip: IpAddr) -> &'static Interface {
    &INTERFACES[usize::from(!ip.is_loopback())]
}

/// Returns the index of the interface that receives traffic for the local address `ip`.
pub(super) fn get_interface_index(ip: IpAddr) -> i32 {
    find_interface(ip).index
}

/// Returns `/proc/net/dev`. The virtual network counts no packets.
pub(crate) fn format_devices() -> String {
    let lines = INTERFACES.map(|it| format!("{:>6}:{}\n", it.name, "       0".repeat(16)));
    "Inter-|   Receive                                                |  Transmit\n \
     face |bytes    packets errs drop fifo frame compressed multicast|bytes    packets errs drop fifo colls carrier compressed\n"
        .to_owned()
        + &lines.concat()
}

/// Returns `/proc/net/route`: the default route, through the first address of the subnet, and the subnet.
pub(crate) fn format_ipv4_routes() -> String {
    let Interface { name, ipv4: (ip, prefix_length), .. } = find_interface(INTERFACE_IPV4.into());
    let mask = u32::MAX << (32 - prefix_length);
    let subnet = ip.to_bits() & mask;
    let routes =
        [([0, subnet + 1, 0], libc::RTF_UP | libc::RTF_GATEWAY), ([subnet, 0, mask], libc::RTF_UP)];
    let lines = routes.map(|(addresses, flags)| {
        let [destination, gateway, mask] = addresses.map(u32::to_be);
        format!(
            "{name}\t{destination:08X}\t{gateway:08X}\t{flags:04X}\t0\t0\t0\t{mask:08X}\t0\t0\t0\n"
        )
    });
    "Iface\tDestination\tGateway \tFlags\tRefCnt\tUse\tMetric\tMask\t\tMTU\tWindow\tIRTT\n"
        .to_owned()
        + &lines.concat()
}

/// Returns `/proc/net/ipv6_route`, with the same two routes.
pub(crate) fn format_ipv6_routes() -> String {
    let Interface { name, ipv6: (ip, prefix_length), .. } = find_interface(INTERFACE_IPV6.into());
    let subnet = ip.to_bits() & u128::MAX << (128 - prefix_length);
    let routes = [
        (subnet, *prefix_length, 0, libc::RTF_UP),
        (0, 0, subnet + 1, libc::RTF_UP | libc::RTF_GATEWAY),
    ];
    let lines = routes.map(|(destination, length, gateway, flags)| {
        format!(
            "{destination:032x} {length:02x} {:032x} 00 {gateway:032x} 00000100 00000001 00000000 {flags:08x} {name:>8}\n",
            0
        )
    });
    lines.concat()
}

/// Returns `/proc/net/if_inet6`.
pub(crate) fn format_ipv6_addresses() -> String {
    let format_interface = |Interface { index, name, ipv6: (ip, prefix_length), .. }| {
        let scope = if Ipv6Addr::is_loopback(&ip) { 0x10 } else { 0 };
        format!("{:032x} {index:02x} {prefix_length:02x} {scope:02x} 80 {name:>8}\n", ip.to_bits())
    };
    INTERFACES.map(format_interface).concat()
}

impl Interface {
    /// Returns the `struct ifreq` that answers `request`.
    fn encode_reply(&self, request: libc::Ioctl) -> Option<[u8; REQUEST_BYTES]> {
        let encode_ip = |ip: Ipv4Addr| {
            RawAddress::encode_address(Domain::Ipv4, &Address::Ip((ip, 0).into()))
                .get_bytes()
                .to_vec()
        };
        let value = match request {
            libc::SIOCGIFINDEX | libc::SIOCGIFNAME => self.index.as_bytes().to_vec(),
            libc::SIOCGIFFLAGS => self.flags.as_bytes().to_vec(),
            libc::SIOCGIFMTU => self.mtu.as_bytes().to_vec(),
            libc::SIOCGIFMETRIC | libc::SIOCGIFTXQLEN => Vec::new(),
            libc::SIOCGIFADDR | libc::SIOCGIFDSTADDR => encode_ip(self.ipv4.0),
            libc::SIOCGIFNETMASK => encode_ip(Ipv4Addr::from_bits(u32::MAX << (32 - self.ipv4.1))),
            libc::SIOCGIFBRDADDR => encode_ip(self.broadcast.unwrap_or(Ipv4Addr::UNSPECIFIED)),
            libc::SIOCGIFHWADDR => [self.hardware_type.as_bytes(), &self.hardware_address].concat(),
            _ => return None,
        };
        let mut reply = [0; REQUEST_BYTES];
        reply[..self.name.len()].copy_from_slice(self.name.as_bytes());
        reply[libc::IFNAMSIZ..][..value.len()].copy_from_slice(&value);
        Some(reply)
    }
}

impl Context<'_> {
    pub fn handle_socket_ioctl(
        &mut self,
        id: FileId,
        request: libc::Ioctl,
        address: u64,
    ) -> SyscallResult {
        const SIOCATMARK: libc::Ioctl = 0x8905;
        match request {
            libc::TIOCOUTQ => {
                let socket = self.kernel.get_socket(id);
                let byte_count =
                    self.kernel.get_send_queue_length(socket) + socket.undelivered_byte_count;
                self.write_value(address, &(byte_count as i32))
            }
            SIOCATMARK => self.write_value(address, &0i32),
            libc::SIOCGIFCONF => self.write_interface_list(address),
            _ if INTERFACES[0].encode_reply(request).is_none() => Err(ENOTTY),
            _ => {
                let query: [u8; REQUEST_BYTES] = self.read_value(address)?;
                let (name, value) = query.split_at(libc::IFNAMSIZ);
                let is_selected = |interface: &&Interface| match request {
                    libc::SIOCGIFNAME => value.starts_with(interface.index.as_bytes()),
                    _ => name.split(|&byte| byte == 0).next() == Some(interface.name.as_bytes()),
                };
                let reply = INTERFACES
                    .iter()
                    .find(is_selected)
                    .and_then(|interface| interface.encode_reply(request));
                self.write_value(address, &reply.ok_or(ENODEV)?)
            }
        }
        .map(|()| 0)
    }

    /// Fills the `struct ifconf` at `address`. With a null buffer, only the length is stored.
    fn write_interface_list(&mut self, address: u64) -> SyscallResult<()> {
        let [capacity, buffer_address]: [u64; 2] = self.read_value(address)?;
        let mut replies: Vec<_> = INTERFACES
            .iter()
            .filter_map(|interface| interface.encode_reply(libc::SIOCGIFADDR))
            .collect();
        if buffer_address != 0 {
            replies.truncate(capacity as u32 as usize / REQUEST_BYTES);
            self.write_value(buffer_address, replies.as_slice())?;
        }
        self.write_value(address, &((replies.len() * REQUEST_BYTES) as i32))
    }
}
