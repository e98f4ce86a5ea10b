//! The virtual addresses of players.
//!
//! An address is a function of the player index, so it needs no table and is never reused. Servers
//! trust loopback and private addresses and limit clients per address or subnet, so players are in
//! neither range, and 16,384 consecutive ones have different /24 networks and ports.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use understudy_protocol::ids::PlayerIndex;

/// 100.64.0.0/10, the shared address space of carrier-grade NAT.
const IPV4_BASE: u32 = Ipv4Addr::new(100, 64, 0, 0).to_bits();
/// 2001:db8::/32, which is reserved for documentation.
const IPV6_PREFIX: [u16; 2] = [0x2001, 0xdb8];
const NETWORK_COUNT: u32 = 1 << 14;
const HOSTS_PER_NETWORK: u32 = 254;
const FIRST_PORT: u32 = 40_000;

/// Returns the address at which the program sees `player`. A socket that accepts IPv4 sees the IPv4
/// form.
pub fn get_player_address(player: PlayerIndex, is_ipv6: bool) -> SocketAddr {
    let network = player.0 % NETWORK_COUNT;
    let host = player.0 / NETWORK_COUNT % HOSTS_PER_NETWORK + 1;
    let generation = player.0 / NETWORK_COUNT / HOSTS_PER_NETWORK;
    let ip = if is_ipv6 {
        IpAddr::from([IPV6_PREFIX[0], IPV6_PREFIX[1], network as u16, host as u16, 0, 0, 0, 1])
    } else {
        Ipv4Addr::from_bits(IPV4_BASE + (network << 8) + host).into()
    };
    SocketAddr::new(ip, (FIRST_PORT + network + generation) as u16)
}

/// Returns the player, present or not, that has `address`.
pub(super) fn find_player(address: SocketAddr) -> Option<PlayerIndex> {
    let (network, host) = match address.ip() {
        IpAddr::V4(ip) => (ip.to_bits().checked_sub(IPV4_BASE)? >> 8, ip.to_bits() & 0xff),
        IpAddr::V6(ip) => (Ipv6Addr::segments(&ip)[2].into(), ip.segments()[3].into()),
    };
    let generation = u32::from(address.port()).checked_sub(FIRST_PORT + network)?;
    let index = (generation * HOSTS_PER_NETWORK + host.checked_sub(1)?)
        .checked_mul(NETWORK_COUNT)?
        .checked_add(network)?;
    Some(PlayerIndex(index))
        .filter(|&player| get_player_address(player, address.is_ipv6()) == address)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn maps_addresses_back_to_players() {
        let mut random = fastrand::Rng::with_seed(1);
        let indexes = (0..20_000)
            .chain([u32::MAX])
            .chain(std::iter::repeat_with(|| random.u32(..)).take(20_000));
        for player in indexes.map(PlayerIndex) {
            for is_ipv6 in [false, true] {
                assert_eq!(find_player(get_player_address(player, is_ipv6)), Some(player));
            }
        }
    }

    #[test]
    fn finds_no_player_at_other_addresses() {
        for address in [
            "127.0.0.1:40000",
            "100.64.0.0:40000",
            "100.64.0.255:40000",
            "100.64.0.1:39999",
            "100.128.0.1:65535",
            "255.255.255.255:65535",
            "[::1]:40000",
            "[2001:db8:0:1::2]:40000",
        ] {
            assert_eq!(find_player(address.parse().unwrap()), None, "{address}");
        }
    }
}
