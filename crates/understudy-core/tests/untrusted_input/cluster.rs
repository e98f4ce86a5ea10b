//! One match with one player on hosts in memory. A [`Mutator`] alters what its replicas receive.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use understudy_client::{ConnectOptions, Connection};
use understudy_core::detector::PeerHealth;
use understudy_core::placement::PlacementRequest;
use understudy_core::replica::{
    Action, ArbiterReply, ArtifactKind, Completion, Environment, Replica, ReplicaContext,
    ReplicaEvent, Role, StartRequest, TransferKind, TransferProgress, answer_for_missing_replica,
};
use understudy_core::transfer::Refusal;
use understudy_protocol::codec::{decode_value, encode_value};
use understudy_protocol::files::FileResult;
use understudy_protocol::ids::{AgentId, MatchId, ReplicaId, Revision};
use understudy_protocol::log::Record;
use understudy_protocol::peer::{LogPosition, Offer, PeerBody, PeerMessage};
use understudy_protocol::player::MAX_PACKET_BYTES;
use understudy_protocol::program::{Port, ProgramSpec, Transport};
use understudy_protocol::records::{HostIdentity, MatchDescriptor, MatchRecord};
use understudy_protocol::sink::PacketSink;
use understudy_protocol::spare::SpareMode;
use understudy_protocol::time::{HostTime, WallTime};
use understudy_protocol::token::{ClusterKey, TokenClaims, issue_token};

use crate::mutator::{Mutator, Target};

pub const PORT: Port = Port { transport: Transport::Tcp, number: 4000 };
const FAILURE_TIMEOUT: Duration = Duration::from_millis(100);
const HOST_COUNT: u64 = 4;
const ROUND_DURATION: Duration = Duration::from_millis(2);

/// Returns the encoded output of a record.
pub type Program = fn(&Record<'_>) -> Vec<u8>;

fn get_address(index: u64) -> SocketAddr {
    SocketAddr::from(([192, 0, 2, index as u8], 1))
}

pub fn create_host(index: u64) -> HostIdentity {
    let (name, address) = (format!("host-{index}"), get_address(index));
    let rack = name.clone();
    HostIdentity {
        agent: AgentId(index),
        name,
        rack,
        zone: None,
        peer_address: address,
        player_address: address,
    }
}

fn create_context<'a>(
    host: &'a HostIdentity,
    cluster_key: &'a ClusterKey,
    random_seed: u64,
) -> ReplicaContext<'a> {
    ReplicaContext { host, cluster_key, failure_timeout: FAILURE_TIMEOUT, random_seed }
}

/// What one replica has asked for in a round.
#[derive(Default)]
struct Effects {
    packets: Vec<Vec<u8>>,
    messages: Vec<Vec<u8>>,
    records: Vec<Vec<u8>>,
    actions: Vec<Action>,
    console_length: u64,
    wall_offset: Duration,
}

impl PacketSink for Effects {
    fn send_packet(&mut self, _: SocketAddr, packet: &[u8]) {
        self.packets.push(packet.to_vec());
    }
}

impl Environment for Effects {
    fn get_wall_time(&self) -> WallTime {
        WallTime(1 << 60) + self.wall_offset
    }

    fn get_health(&self, _: AgentId) -> PeerHealth {
        PeerHealth::Alive
    }

    fn get_expected_pause(&self, _: AgentId) -> Duration {
        Duration::ZERO
    }

    fn has_paused_since(&self, _: HostTime, _: HostTime) -> bool {
        false
    }

    fn update_replay_permit(&mut self, _: HostTime, _: ReplicaId, is_needed: bool) -> bool {
        is_needed
    }

    fn measure_process_bytes(&self) -> Option<u64> {
        None
    }

    fn read_process_cpu_time(&self) -> Option<Duration> {
        None
    }

    fn is_process_blocked(&self) -> bool {
        false
    }

    fn is_isolated(&self, _: AgentId, _: u8) -> bool {
        false
    }

    fn is_draining(&self, _: AgentId) -> bool {
        false
    }

    fn is_arbiter_answering(&self, _: &MatchDescriptor) -> bool {
        true
    }

    fn choose_host(&mut self, request: &PlacementRequest) -> Option<HostIdentity> {
        (0..HOST_COUNT)
            .find(|&index| !request.exclude_agents.contains(&AgentId(index)))
            .map(create_host)
    }

    fn find_host(&self, name: &str) -> Option<HostIdentity> {
        (0..HOST_COUNT).map(create_host).find(|host| host.name == name)
    }

    fn send_message(&mut self, _: &HostIdentity, message: &PeerMessage<'_>) {
        self.messages.push(encode_value(message));
    }

    fn submit_record(&mut self, record: &[u8]) {
        self.records.push(record.to_vec());
    }

    fn write_artifact(&mut self, kind: ArtifactKind, offset: u64, bytes: &[u8]) {
        if kind == ArtifactKind::Console {
            self.console_length = offset + bytes.len() as u64;
        }
    }

    fn perform_action(&mut self, action: Action) {
        self.actions.push(action);
    }
}

struct Slot {
    replica: Box<Replica>,
    host: HostIdentity,
    transfer_target: Option<HostIdentity>,
}

pub struct Cluster {
    pub mutator: Mutator,
    pub record: Option<Box<MatchRecord>>,
    pub completions: Vec<Completion>,
    pub player: Connection,
    pub staging_pass_count: usize,
    /// Whether queued transfers never begin.
    pub is_transfer_queue_blocked: bool,
    /// A spare that offers itself from the target of the next queued transfer, which that refuses.
    pub unknown_spare: Option<ReplicaId>,
    /// The receivers of all dismissals.
    pub dismissed_replicas: Vec<ReplicaId>,
    /// A host that receives the results before a member reads the record of the end.
    pub copy_host: Option<String>,
    /// The length of the longest copy of the console output.
    pub console_length: u64,
    /// The advance of the wall clock of all hosts, which otherwise stands still.
    pub wall_offset: Duration,
    /// Whether the test supplies the results of file requests.
    pub defers_file_results: bool,
    /// Whether the process of the backup finishes no step, and the arbiter does not answer.
    pub is_frozen: bool,
    program: Program,
    now: HostTime,
    cluster_key: ClusterKey,
    slots: Vec<Slot>,
    messages: VecDeque<Vec<u8>>,
}

impl Cluster {
    pub fn start_match(program: Program, spare_mode: SpareMode, mutator: Mutator) -> Self {
        let (now, host, cluster_key) =
            (HostTime(1 << 40), create_host(0), ClusterKey::from_bytes([1; 32]));
        let descriptor = MatchDescriptor {
            id: MatchId(1),
            name: "match".to_owned(),
            ports: vec![PORT],
            labels: Default::default(),
            request_hash: String::new(),
            memory_request_bytes: 0,
            is_recorded: false,
            is_pinned: false,
            created_at: WallTime(0),
            arbiter_shard: 0,
            destinations: Vec::new(),
        };
        let claims = TokenClaims { player_id: 0, expires_at: WallTime(u64::MAX), session_limit: 1 };
        let token = issue_token(&cluster_key, &descriptor, claims, vec![host.player_address]);
        let request = StartRequest {
            descriptor,
            program: ProgramSpec { ports: vec![PORT], ..ProgramSpec::new("/server", Vec::new()) },
            seed: [0; 32],
            backup_host: None,
            spare_mode,
        };
        let context = create_context(&host, &cluster_key, 1);
        let replica = Replica::start_match(now, WallTime(1 << 60), &context, request);
        Self {
            mutator,
            record: None,
            completions: Vec::new(),
            staging_pass_count: 0,
            is_transfer_queue_blocked: false,
            unknown_spare: None,
            dismissed_replicas: Vec::new(),
            copy_host: None,
            console_length: 0,
            wall_offset: Duration::ZERO,
            defers_file_results: false,
            is_frozen: false,
            player: Connection::new(now, token, &ConnectOptions::default(), [0; 16]).unwrap(),
            program,
            now,
            cluster_key,
            slots: vec![Slot { replica: Box::new(replica), host, transfer_target: None }],
            messages: VecDeque::new(),
        }
    }

    /// Asks the replicas with `role` to leave.
    pub fn request_migration(&mut self, role: Role) {
        for slot in self.slots.iter_mut().filter(|slot| slot.replica.get_role() == role) {
            slot.replica.handle_event(self.now, ReplicaEvent::RequestMigration(None));
        }
    }

    pub fn find_replica(&mut self, role: Role) -> Option<&mut Replica> {
        self.slots.iter_mut().map(|slot| &mut *slot.replica).find(|it| it.get_role() == role)
    }

    pub fn has_backlogged_spare(&self) -> bool {
        self.slots.iter().any(|slot| slot.replica.is_spare_backlogged(self.now))
    }

    pub fn get_time(&self) -> HostTime {
        self.now
    }

    /// Tells all replicas that their clock has just stood still.
    pub fn record_clock_pause(&mut self) {
        self.slots.iter_mut().for_each(|slot| slot.replica.record_clock_pause(self.now));
    }

    /// Advances the time without running a replica.
    pub fn skip_time(&mut self, duration: Duration) {
        self.now = self.now + duration;
    }

    pub fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.div_duration_f32(ROUND_DURATION) as u32 {
            self.now = self.now + ROUND_DURATION;
            self.run_round();
        }
    }

    /// Delivers all packets and messages, and advances each replica once, without passing time.
    pub fn run_round(&mut self) {
        let mut buffer = [0; MAX_PACKET_BYTES];
        while self.player.poll_event().is_some() {}
        while let Some((destination, length)) = self.player.poll_transmit(self.now, &mut buffer) {
            for slot in self.slots.iter_mut().filter(|slot| slot.host.player_address == destination)
            {
                let packet = &mut buffer[..length].to_vec();
                slot.replica.handle_player_packet(self.now, WallTime(0), get_address(99), packet);
            }
        }
        for bytes in std::mem::take(&mut self.messages) {
            for bytes in self.mutator.forward_message(bytes) {
                self.deliver_message(&bytes);
            }
        }
        for mut slot in std::mem::take(&mut self.slots) {
            self.advance_slot(&mut slot);
            let Some(completion) = slot.replica.get_completion() else {
                self.slots.push(slot);
                continue;
            };
            self.completions.push(completion.clone());
            let context =
                create_context(&slot.host, &self.cluster_key, 1 + self.completions.len() as u64);
            let spare = slot.replica.into_spare(self.now, &context);
            self.slots.extend(spare.map(|replica| Slot {
                replica,
                host: slot.host,
                transfer_target: None,
            }));
        }
    }

    fn deliver_message(&mut self, bytes: &[u8]) {
        let Ok(message) = decode_value::<PeerMessage<'_>>(bytes) else { return };
        self.dismissed_replicas
            .extend((message.body == PeerBody::Dismissed).then_some(message.receiver));
        let slot = self.slots.iter_mut().find(|slot| slot.replica.get_id() == message.receiver);
        let reply = match slot {
            Some(slot) => slot.replica.handle_message(self.now, message),
            None => answer_for_missing_replica(&message),
        };
        self.messages.extend(reply.as_ref().map(encode_value));
    }

    fn advance_slot(&mut self, slot: &mut Slot) {
        let mut effects = Effects { wall_offset: self.wall_offset, ..Effects::default() };
        // A deadline may be due at once, but not again and again: that would spin the shard.
        let is_idle = |_| {
            slot.replica
                .advance_state(self.now, &mut effects)
                .is_none_or(|deadline| deadline > self.now)
        };
        assert!((0..4).any(is_idle), "the deadline of a replica stays in the past");
        self.messages.extend(effects.messages);
        self.console_length = self.console_length.max(effects.console_length);
        for mut packet in effects.packets {
            self.player.handle_packet(self.now, slot.host.player_address, &mut packet);
        }
        if self.is_frozen {
            effects.records.retain(|_| slot.replica.get_role() != Role::Backup);
            effects.actions.clear();
        }
        for record in effects.records {
            let output = (self.program)(&Record::decode_bytes(&record).unwrap());
            let output = self.mutator.mutate_bytes(Target::StepOutput, output);
            slot.replica.handle_step_output(self.now, &output);
        }
        for action in effects.actions {
            if let Some(event) = self.perform_action(slot, action) {
                slot.replica.handle_event(self.now, event);
            }
        }
    }

    fn perform_action(&mut self, slot: &mut Slot, action: Action) -> Option<ReplicaEvent> {
        Some(match action {
            Action::ReadRecord | Action::RestoreRecord { .. } => self.read_record(),
            Action::ProbeWrite { .. } => ReplicaEvent::WriteProbed { is_stored: true },
            Action::SwapRecord { expected, mut record } => {
                record.end.iter_mut().for_each(|end| end.copy_hosts.extend(self.copy_host.clone()));
                if expected.0 == self.record.as_ref().map_or(0, |stored| stored.epoch.0) {
                    self.record = Some(record);
                }
                self.read_record()
            }
            Action::ResolveFile { .. } if self.defers_file_results => return None,
            Action::ResolveFile { .. } => ReplicaEvent::FileResolved(Ok(FileResult::Error(2))),
            Action::FetchContent { source, content } => ReplicaEvent::ContentFetched {
                hash: content.hash,
                source: source.agent,
                is_present: false,
            },
            Action::StartTransfer(request)
                if self.is_transfer_queue_blocked && request.kind.is_queued() =>
            {
                return None;
            }
            Action::StartTransfer(request)
                if request.kind.is_queued() && self.unknown_spare.is_some() =>
            {
                let (sender, receiver) = (self.unknown_spare.take()?, slot.replica.get_id());
                let position = Some(LogPosition::default());
                let body = PeerBody::Offer(Box::new(Offer {
                    host: request.target,
                    position,
                    is_attached: false,
                }));
                let epoch = slot.replica.get_epoch();
                slot.replica
                    .handle_message(self.now, PeerMessage { sender, receiver, epoch, body });
                ReplicaEvent::Transfer(
                    request.replica,
                    TransferProgress::Refused(Refusal::HasSpare(sender)),
                )
            }
            Action::StartTransfer(request) if request.kind == TransferKind::Staging => {
                self.staging_pass_count += 1;
                let progress = TransferProgress::Delivered { byte_count: 1 << 20 };
                ReplicaEvent::Transfer(request.replica, progress)
            }
            Action::StartTransfer(request) => {
                slot.transfer_target = Some(request.target);
                ReplicaEvent::Transfer(request.replica, TransferProgress::TargetReady)
            }
            Action::SendSnapshot { replica: id, state, .. } => {
                let host = slot.transfer_target.take()?;
                let context = create_context(&host, &self.cluster_key, id.0);
                let state = self.mutator.mutate_bytes(Target::Seed, state);
                let Ok(replica) = Replica::from_snapshot(self.now, &context, &state) else {
                    return Some(ReplicaEvent::Transfer(id, TransferProgress::Failed));
                };
                self.slots.push(Slot { replica: Box::new(replica), host, transfer_target: None });
                ReplicaEvent::Transfer(id, TransferProgress::Delivered { byte_count: 0 })
            }
            _ => return None,
        })
    }

    fn read_record(&self) -> ReplicaEvent {
        ReplicaEvent::ArbiterReply(match &self.record {
            Some(record) => ArbiterReply::Found(record.clone(), Revision(record.epoch.0)),
            None => ArbiterReply::Missing,
        })
    }
}
