//! The sockets and services that a replica sees while it advances.

use std::cell::RefCell;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use foldhash::HashMap;
use understudy_core::detector::PeerHealth;
use understudy_core::placement::PlacementRequest;
use understudy_core::replica::{Action, ArtifactKind, Environment, PermitKind};
use understudy_network::datagram::DatagramSealer;
use understudy_network::udp::SendBatch;
use understudy_protocol::ids::{AgentId, MatchId, ReplicaId};
use understudy_protocol::peer::HostTag;
use understudy_protocol::player::bundle::Bundler;
use understudy_protocol::recording::RECORDING_QUOTA_BYTES;
use understudy_protocol::records::{HostIdentity, MatchDescriptor};
use understudy_protocol::replication::{CpuPressure, Message};
use understudy_protocol::sink::{PacketSink, UdpPath};
use understudy_protocol::time::{HostTime, WallTime};
use understudy_supervisor::StepChannel;

use super::peer_outbox::{Destination, PeerOutbox, encode_channel};
use crate::clock::read_wall_time_at;
use crate::host::Host;
use crate::membership::Membership;
use crate::process_watch::read_process_state;
use crate::results::convert_kind;

/// The sending side of the sockets of a shard.
pub(super) struct Outbox {
    pub players: Bundler<SendBatch>,
    pub peers: PeerOutbox<SendBatch>,
}

impl Outbox {
    pub fn new(
        host: &Host,
        shard_index: usize,
        player_socket: &UdpSocket,
        peer_socket: &UdpSocket,
    ) -> io::Result<Self> {
        let channel = encode_channel(shard_index, host.mailboxes.len());
        let sealer = DatagramSealer::new(&host.cluster_key, host.identity.agent, channel);
        Ok(Self {
            players: Bundler::new(SendBatch::for_clients(player_socket)?),
            peers: PeerOutbox::new(SendBatch::new(peer_socket)?, sealer),
        })
    }
}

/// The verdicts of the detector and the drain states that this shard has asked for lately. It keeps
/// the per-packet path away from the lock that the heartbeat thread needs.
#[derive(Default)]
pub(super) struct HostStateCache {
    states: RefCell<HashMap<AgentId, HostState>>,
    /// The pressure on the local host.
    pub cpu_pressure: CpuPressure,
    pub has_lossy_link: bool,
}

#[derive(Clone, Copy)]
struct HostState {
    health: PeerHealth,
    is_overdue: bool,
    is_draining: bool,
    lost_shard_mask: u16,
}

impl HostStateCache {
    pub fn clear_states(&mut self) {
        self.states.get_mut().clear();
    }

    fn get_state(&self, membership: &Membership, agent: AgentId) -> HostState {
        *self.states.borrow_mut().entry(agent).or_insert_with(|| HostState {
            health: membership.get_health(agent),
            is_overdue: membership.is_overdue(agent),
            is_draining: membership.is_draining(agent),
            lost_shard_mask: membership.get_lost_shard_mask(agent),
        })
    }
}

pub(super) struct ShardEnvironment<'a> {
    pub now: HostTime,
    pub host: &'a Host,
    pub host_states: &'a HostStateCache,
    pub match_id: MatchId,
    pub outbox: &'a mut Outbox,
    /// Absent once the process has failed.
    pub steps: Option<&'a mut StepChannel>,
    pub actions: &'a mut Vec<Action>,
}

impl PacketSink for ShardEnvironment<'_> {
    fn send_packet(&mut self, destination: SocketAddr, packet: &[u8]) {
        self.outbox.players.sink.send_packet(destination, packet);
    }

    fn send_on_path(&mut self, path: UdpPath, packet: &[u8]) {
        self.outbox.players.sink.send_on_path(path, packet);
    }

    fn send_to_relay(&mut self, path: UdpPath, packet: &[u8]) {
        self.outbox.players.queue_packet(path, packet, true);
    }
}

impl Environment for ShardEnvironment<'_> {
    fn get_wall_time(&self) -> WallTime {
        read_wall_time_at(self.now)
    }

    fn get_health(&self, agent: AgentId) -> PeerHealth {
        self.host_states.get_state(&self.host.membership, agent).health
    }

    fn is_overdue(&self, agent: AgentId) -> bool {
        self.host_states.get_state(&self.host.membership, agent).is_overdue
    }

    fn has_lossy_link(&self) -> bool {
        self.host_states.has_lossy_link
    }

    fn get_cpu_pressure(&self) -> CpuPressure {
        self.host_states.cpu_pressure
    }

    fn has_paused_since(&self, now: HostTime, since: HostTime) -> bool {
        self.host.membership.has_paused_since(now, since)
    }

    fn update_permit(
        &mut self,
        now: HostTime,
        kind: PermitKind,
        replica: ReplicaId,
        is_needed: bool,
    ) -> bool {
        self.host.permits.lock().update_permit(now, kind, replica, is_needed)
    }

    fn measure_arbiter_silence(&self, descriptor: &MatchDescriptor) -> Duration {
        self.host.arbiter.measure_silence(descriptor.arbiter_shard)
    }

    fn is_arbiter_answering(&self, descriptor: &MatchDescriptor) -> bool {
        self.host.is_arbiter_answering(descriptor)
    }

    fn is_draining(&self, agent: AgentId) -> bool {
        self.host_states.get_state(&self.host.membership, agent).is_draining
    }

    fn is_isolated(&self, agent: AgentId, arbiter_shard: u8) -> bool {
        let mask = self.host_states.get_state(&self.host.membership, agent).lost_shard_mask;
        mask.unbounded_shr(arbiter_shard.into()) & 1 != 0
    }

    fn choose_host(&mut self, request: &PlacementRequest) -> Option<HostIdentity> {
        self.host.membership.choose_host(request)
    }

    fn find_host(&self, name: &str) -> Option<HostIdentity> {
        let hosts = self.host.membership.list_hosts();
        hosts
            .iter()
            .map(|host| &host.record.identity)
            .find(|identity| identity.name == name)
            .cloned()
    }

    fn send_message(&mut self, host: &HostIdentity, message: &Message<'_>) {
        let destination = Destination {
            agent: host.agent,
            address: host.peer_address,
            host_tag: HostTag::from_name(&host.name),
            match_id: self.match_id,
        };
        self.outbox.peers.queue_message(destination, message);
    }

    fn submit_record(&mut self, record: &[u8]) {
        if let Some(steps) = &mut self.steps {
            steps.submit_record(record);
        }
    }

    fn measure_process_bytes(&self) -> Option<u64> {
        let process_id = self.steps.as_ref()?.get_process_id();
        understudy_supervisor::read_private_bytes(process_id).ok().map(|count| count as u64)
    }

    fn is_process_blocked(&self) -> bool {
        let process_id = self.steps.as_ref().map(|steps| steps.get_process_id());
        // An interruptible sleep may mean that the process has just finished its step.
        matches!(process_id.and_then(read_process_state), Some('T' | 't' | 'D'))
    }

    fn write_artifact(&mut self, kind: ArtifactKind, offset: u64, bytes: &[u8]) {
        if kind == ArtifactKind::Recording && offset + bytes.len() as u64 >= RECORDING_QUOTA_BYTES {
            tracing::warn!(
                match_id = %self.match_id,
                quota_bytes = RECORDING_QUOTA_BYTES,
                "the recording has reached its quota; later steps are not recorded"
            );
        }
        self.host.results.store.append_bytes(self.match_id, convert_kind(kind), offset, bytes);
    }

    fn perform_action(&mut self, action: Action) {
        self.actions.push(action);
    }
}
