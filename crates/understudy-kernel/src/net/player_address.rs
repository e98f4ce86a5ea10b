//! The virtual addresses of players.
//!
//! The address of a player's first session is a function of its index, until the indexes exceed the
//! address range. From then on a new player gets an address that no player has had. Servers
//! trust loopback and private addresses and limit clients per address or subnet, so players are in
//! neither range, and 16,384 consecutive ones have different /24 networks and ports. Further sessions of
//! the player have the same IP address and other ports, unless they have the source id of an earlier one: that is
//! the same socket of a client behind another relay, and keeps its address.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use serde::{Deserialize, Serialize};
use understudy_protocol::ids::PlayerIndex;
use understudy_protocol::log::MachineVersion;
use understudy_protocol::player::packet::{ClientTag, SessionIdentity};
use understudy_protocol::player::source::SourceId;

/// 100.64.0.0/10, the shared address space of carrier-grade NAT.
const IPV4_BASE: u32 = Ipv4Addr::new(100, 64, 0, 0).to_bits();
/// 2001:db8::/32, which is reserved for documentation.
const IPV6_PREFIX: [u16; 2] = [0x2001, 0xdb8];
const NETWORK_COUNT: u32 = 1 << 14;
const HOSTS_PER_NETWORK: u32 = 254;
const ADDRESS_COUNT: u32 = NETWORK_COUNT * HOSTS_PER_NETWORK;
const FIRST_PORT: u32 = 40_000;

/// The ended sessions that are remembered, for their unread datagrams and for the next session of their
/// player. The oldest is forgotten.
const MAX_DEPARTED_SESSION_COUNT: usize = 1024;

/// Returns the address at which the program sees `player`, if that is the first session of its player.
/// A socket that accepts IPv4 sees the IPv4 form.
#[inline(always)]
pub fn get_player_address(player: PlayerIndex, is_ipv6: bool) -> SocketAddr {
    let network = player.0 % NETWORK_COUNT;
    let host = player.0 / NETWORK_COUNT % HOSTS_PER_NETWORK + 1;
    let generation = player.0 / NETWORK_COUNT / HOSTS_PER_NETWORK;
    let port = (FIRST_PORT + network + generation) as u16;
    SocketAddr::new(compose_ip_address(network, host, is_ipv6), port)
}

#[inline(always)]
fn compose_ip_address(network: u32, host: u32, is_ipv6: bool) -> IpAddr {
    if is_ipv6 {
        IpAddr::from([IPV6_PREFIX[0], IPV6_PREFIX[1], network as u16, host as u16, 0, 0, 0, 1])
    } else {
        Ipv4Addr::from_bits(IPV4_BASE + (network << 8) + host).into()
    }
}

/// The inverse of [`get_player_address`].
#[inline(always)]
fn find_player(address: SocketAddr) -> Option<PlayerIndex> {
    let (network, host) = match address.ip() {
        IpAddr::V4(ip) => (ip.to_bits().checked_sub(IPV4_BASE)? >> 8, ip.to_bits() & 0xff),
        IpAddr::V6(ip) => (Ipv6Addr::segments(&ip)[2].into(), ip.segments()[3].into()),
    };
    let generation = u32::from(address.port()).checked_sub(FIRST_PORT + network)?;
    let index = (generation * HOSTS_PER_NETWORK + host.checked_sub(1)?)
        .checked_mul(NETWORK_COUNT)?
        .checked_add(network)?;
    let player = PlayerIndex(index);
    (get_player_address(player, address.is_ipv6()) == address).then_some(player)
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Session {
    player_id: u64,
    client_tag: ClientTag,
    /// The index that determines the IP address: that of the first session, or one that was allocated.
    first_session: PlayerIndex,
    port: u16,
    source_id: Option<SourceId>,
    /// Selects the socket in an `SO_REUSEPORT` group.
    flow: u32,
}

impl Session {
    fn get_address(&self, is_ipv6: bool) -> SocketAddr {
        SocketAddr::new(get_player_address(self.first_session, is_ipv6).ip(), self.port)
    }
}

/// The addresses of the present sessions and of those that have ended lately.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct PlayerAddresses {
    sessions: BTreeMap<PlayerIndex, Session>,
    /// Both forms of the address of each session whose own index does not determine it.
    further_sessions: BTreeMap<SocketAddr, PlayerIndex>,
    departed_sessions: VecDeque<PlayerIndex>,
    /// A bit for each index below `ADDRESS_COUNT` whose IP address a player has had.
    used_addresses: Vec<u64>,
    /// Where the search for an unused address resumes, once a session index has reached `ADDRESS_COUNT`.
    next_address_index: Option<u32>,
}

impl PlayerAddresses {
    fn mark_address_used(&mut self, PlayerIndex(index): PlayerIndex) {
        let word_index = index as usize / 64;
        self.used_addresses.resize(self.used_addresses.len().max(word_index + 1), 0);
        self.used_addresses[word_index] |= 1 << (index % 64);
    }

    /// Returns the index of the IP address for a new player whose first session is `player`.
    fn allocate_address(&mut self, player: PlayerIndex) -> PlayerIndex {
        let Some(start_index) = self.next_address_index else { return player };
        let is_unused = |&index: &u32| {
            let word = self.used_addresses.get(index as usize / 64);
            word.is_none_or(|word| word & 1 << (index % 64) == 0)
        };
        if let Some(index) = (start_index..ADDRESS_COUNT).find(is_unused) {
            self.next_address_index = Some(index + 1);
            return PlayerIndex(index);
        }
        // Each address has had a player. Those of forgotten players are released.
        self.used_addresses.clear();
        for index in Vec::from_iter(self.sessions.values().map(|it| it.first_session)) {
            self.mark_address_used(index);
        }
        self.next_address_index = Some(0);
        self.allocate_address(player)
    }

    /// Gives `player` an address. Returns its flow, which is `flow` unless it continues an earlier session.
    pub(super) fn add_session(
        &mut self,
        player: PlayerIndex,
        (identity, source_id): (SessionIdentity, Option<SourceId>),
        flow: u32,
        machine_version: MachineVersion,
    ) -> u32 {
        let allocates_addresses = machine_version >= MachineVersion::Third;
        if allocates_addresses && player.0 >= ADDRESS_COUNT {
            self.next_address_index.get_or_insert(0);
        }
        let (player_id, client_tag) = (identity.claims.player_id, identity.get_client_tag());
        if source_id.is_some()
            && let Some(&session) = self
                .sessions
                .values()
                .find(|it| (it.player_id, it.source_id) == (player_id, source_id))
        {
            self.further_sessions.extend([false, true].map(|it| (session.get_address(it), player)));
            self.sessions.insert(player, session);
            return session.flow;
        }
        let mut sessions = self.sessions.values();
        let sibling = sessions.find(|it| (it.player_id, it.client_tag) == (player_id, client_tag));
        let first_session =
            sibling.map(|it| it.first_session).unwrap_or_else(|| self.allocate_address(player));
        if allocates_addresses {
            self.mark_address_used(first_session);
        }
        let port = get_player_address(player, false).port();
        let mut session = Session { player_id, client_tag, first_session, port, source_id, flow };
        if first_session != player {
            while session.port == get_player_address(first_session, false).port()
                || self.further_sessions.contains_key(&session.get_address(false))
            {
                session.port += 1;
            }
            self.further_sessions.extend([false, true].map(|it| (session.get_address(it), player)));
        }
        self.sessions.insert(player, session);
        flow
    }

    pub(super) fn end_session(&mut self, player: PlayerIndex) {
        self.departed_sessions.extend(self.sessions.contains_key(&player).then_some(player));
        if self.departed_sessions.len() > MAX_DEPARTED_SESSION_COUNT
            && let Some(oldest) = self.departed_sessions.pop_front()
            && let Some(session) = self.sessions.remove(&oldest)
        {
            for is_ipv6 in [false, true] {
                // A successor may have the address.
                if let Entry::Occupied(entry) =
                    self.further_sessions.entry(session.get_address(is_ipv6))
                    && *entry.get() == oldest
                {
                    entry.remove();
                }
            }
        }
    }

    #[inline(always)]
    pub(super) fn get_address(&self, player: PlayerIndex, is_ipv6: bool) -> SocketAddr {
        // Most matches have one session for each player, and need no lookup for a datagram.
        if !self.further_sessions.is_empty()
            && let Some(session) = self.sessions.get(&player)
        {
            return session.get_address(is_ipv6);
        }
        let mut address = get_player_address(player, is_ipv6);
        if self.next_address_index.is_some() && !self.sessions.contains_key(&player) {
            // The session is forgotten, and another player may have the address of its index.
            address.set_ip(compose_ip_address(player.0 % NETWORK_COUNT, 255, is_ipv6));
        }
        address
    }

    /// Returns whether `address`, for which [`Self::find_player`] has returned `player`, is the address of
    /// that session, and not of a forgotten one.
    #[inline(always)]
    pub(super) fn has_address(&self, player: PlayerIndex, address: SocketAddr) -> bool {
        self.next_address_index.is_none() || self.get_address(player, address.is_ipv6()) == address
    }

    /// Returns the session, present or not, that has `address`.
    #[inline(always)]
    pub(super) fn find_player(&self, address: SocketAddr) -> Option<PlayerIndex> {
        if !self.further_sessions.is_empty()
            && let Some(&player) = self.further_sessions.get(&address)
        {
            return Some(player);
        }
        find_player(address)
    }

    /// Returns the content of `/proc/net/players`: both forms of each IP address, and its player id.
    pub fn format_players(&self) -> String {
        let players: BTreeSet<_> =
            self.sessions.values().map(|it| (it.first_session, it.player_id)).collect();
        let format_player = |(first_session, player_id)| {
            let [ipv4, ipv6] = [false, true].map(|it| get_player_address(first_session, it).ip());
            format!("{ipv4} {ipv6} {player_id}\n")
        };
        players.into_iter().map(format_player).collect()
    }
}

#[cfg(test)]
mod tests {
    use understudy_protocol::time::WallTime;
    use understudy_protocol::token::TokenClaims;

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
    fn gives_each_session_of_a_player_another_port_and_forgets_old_ones() {
        let claims = TokenClaims { player_id: 7, expires_at: WallTime(0), session_limit: 9 };
        let identity = SessionIdentity { claims, salt: [0; 16] };
        let mut addresses = PlayerAddresses::default();
        // These indexes have equal ports.
        let players = [0, 1, 2].map(|round| PlayerIndex(round * NETWORK_COUNT));
        for player in players {
            addresses.add_session(player, (identity, None), 0, MachineVersion::Third);
        }
        for player in (3 * NETWORK_COUNT..4 * NETWORK_COUNT + 9).map(PlayerIndex) {
            addresses.add_session(player, (identity, None), 0, MachineVersion::Third);
            addresses.end_session(player);
        }
        for (player, port) in players.into_iter().zip(40_000..) {
            assert_eq!(addresses.get_address(player, false), ([100, 64, 0, 1], port).into());
            assert_eq!(addresses.find_player(addresses.get_address(player, true)), Some(player));
        }
        assert_eq!(addresses.sessions.len(), players.len() + MAX_DEPARTED_SESSION_COUNT);
        assert_eq!(addresses.further_sessions.len(), 2 * (addresses.sessions.len() - 1));
    }

    /// Adds the session `index` of `player_id`, and returns its address.
    fn join_player(addresses: &mut PlayerAddresses, index: u32, player_id: u64) -> SocketAddr {
        let claims = TokenClaims { player_id, expires_at: WallTime(0), session_limit: 9 };
        let identity = SessionIdentity { claims, salt: [0; 16] };
        addresses.add_session(PlayerIndex(index), (identity, None), 0, MachineVersion::Third);
        let address = addresses.get_address(PlayerIndex(index), false);
        assert_eq!(addresses.find_player(address), Some(PlayerIndex(index)));
        assert!(addresses.has_address(PlayerIndex(index), address));
        address
    }

    #[test]
    fn gives_unused_addresses_once_session_indexes_exceed_the_range() {
        let mut addresses = PlayerAddresses::default();
        let mut ips = BTreeSet::from([join_player(&mut addresses, 0, 0).ip()]);
        join_player(&mut addresses, 1, 0);
        let mut old_addresses = Vec::new();
        for index in (2..1500).chain(ADDRESS_COUNT..ADDRESS_COUNT + 1500) {
            let address = join_player(&mut addresses, index, index.into());
            assert!(ips.insert(address.ip()), "{address} of session {index} is reused");
            addresses.end_session(PlayerIndex(index));
            old_addresses.push(address);
        }
        // Session 1 is present, and a forgotten player has had the address of its index.
        for address in old_addresses {
            let player = addresses.find_player(address);
            assert_ne!(
                player.filter(|&it| addresses.has_address(it, address)),
                Some(PlayerIndex(1))
            );
        }
        assert!(!ips.contains(&addresses.get_address(PlayerIndex(ADDRESS_COUNT), false).ip()));
    }

    #[test]
    fn skips_present_players_once_all_addresses_are_used() {
        let mut addresses = PlayerAddresses::default();
        join_player(&mut addresses, 0, 0);
        (0..ADDRESS_COUNT).for_each(|index| addresses.mark_address_used(PlayerIndex(index)));
        let address = join_player(&mut addresses, ADDRESS_COUNT, 1);
        assert_eq!(address.ip(), Ipv4Addr::new(100, 64, 1, 1));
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
