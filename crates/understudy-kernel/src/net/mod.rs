//! Sockets. The network of a match has its own loopback traffic, its players and its destinations.

mod address;
pub(crate) mod agones;
mod awaited_inputs;
mod binding;
mod connection;
mod datagram;
mod inbox;
mod input_backlog;
mod input_memory;
pub(crate) mod interfaces;
mod linger;
mod message;
mod netlink;
mod options;
mod outbound;
mod pending_reset;
pub(crate) mod player_address;
mod player_datagrams;
mod players;
mod send_budget;
pub(crate) mod socket;
mod stream;
pub(crate) mod tables;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use understudy_protocol::ids::PlayerIndex;
use understudy_protocol::prefetch::PrefetchList;
use understudy_protocol::program::Port;

use crate::id_table::IdTable;
use crate::open_file::FileId;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Network {
    /// The ports that players can join, each with whether `Listening` has been emitted.
    declared_ports: BTreeMap<Port, bool>,
    /// The ports for which `Unreachable` has been emitted.
    unreachable_ports: Vec<Port>,
    /// The bound IP sockets of each port. Accepted connections are not among them.
    bindings: BTreeMap<Port, Vec<FileId>>,
    /// The Unix sockets with abstract names. Each socket type has its own namespace.
    abstract_names: BTreeMap<(socket::Kind, ByteBuf), FileId>,
    /// Selects the next ephemeral port or automatic Unix name.
    allocation_count: u32,
    /// The present players. A departed one is removed.
    players: IdTable<PlayerIndex, players::Player>,
    /// The number of joins on each port, modulo 2^32.
    join_counts: BTreeMap<Port, u32>,
    pub player_addresses: player_address::PlayerAddresses,
    /// The players whose inputs were consumed in this step.
    unreported_players: Vec<PlayerIndex>,
    /// Datagrams of players whose port has no socket at present. The senders bound it.
    undelivered_datagrams: inbox::Inbox,
    awaited_inputs: awaited_inputs::AwaitedInputs,
    input_memory: input_memory::InputMemory,
    send_budget: send_budget::SendBudget,
    outbound: outbound::Outbound,
    agones: Option<Box<agones::AgonesThread>>,
}

impl Network {
    pub fn new(ports: &[Port]) -> Self {
        Self {
            declared_ports: ports.iter().map(|&port| (port, false)).collect(),
            ..Self::default()
        }
    }

    pub fn list_working_set(&self, list: &mut PrefetchList) {
        self.players.list_working_set(list);
        list.add_slice(&self.unreported_players);
        if let Some((port, sockets)) = self.bindings.first_key_value() {
            list.add_value(port);
            list.add_value(sockets);
            list.add_slice(sockets);
        }
    }
}
