//! One match with one player on hosts in memory. A [`Mutator`] alters what its replicas receive.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use understudy_client::{ConnectOptions, Connection};
use understudy_core::detector::PeerHealth;
use understudy_core::placement::PlacementRequest;
use understudy_core::replica::{
    Action, ArbiterReply, ArtifactKind, Completion, Environment, PermitKind, Replica,
    ReplicaContext, ReplicaEvent, Role, SnapshotState, StartRequest, TransferKind,
    TransferProgress, TransferRequest, answer_for_missing_replica,
};
use understudy_protocol::codec::{decode_value, encode_value};
use understudy_protocol::files::FileResult;
use understudy_protocol::ids::{AgentId, MatchId, ReplicaId, Revision};
use understudy_protocol::log::Record;
use understudy_protocol::player::MAX_PACKET_BYTES;
use understudy_protocol::program::{Port, ProgramSpec, Transport};
use understudy_protocol::records::{HostIdentity, MatchDescriptor, MatchRecord};
use understudy_protocol::replication::{CpuPressure, Departure, Message};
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

    fn is_overdue(&self, _: AgentId) -> bool {
        false
    }

    fn get_health(&self, _: AgentId) -> PeerHealth {
        PeerHealth::Alive
    }

    fn has_lossy_link(&self) -> bool {
        false
    }

    fn get_cpu_pressure(&self) -> CpuPressure {
        CpuPressure::Low
    }

    fn has_paused_since(&self, _: HostTime, _: HostTime) -> bool {
        false
    }

    fn update_permit(&mut self, _: HostTime, _: PermitKind, _: ReplicaId, is_needed: bool) -> bool {
        is_needed
    }

    fn measure_process_bytes(&self) -> Option<u64> {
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

    fn measure_arbiter_silence(&self, _: &MatchDescriptor) -> Duration {
        Duration::ZERO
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

    fn send_message(&mut self, _: &HostIdentity, message: &Message<'_>) {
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
    transfer: Option<Box<TransferRequest>>,
    /// The records that its process has yet to run.
    records: Vec<Vec<u8>>,
}

pub struct Cluster {
    pub mutator: Mutator,
    pub record: Option<Box<MatchRecord>>,
    revision: Revision,
    /// The number of stored records that omit a member of the preceding one.
    pub removal_count: usize,
    pub completions: Vec<Completion>,
    pub player: Connection,
    pub staging_pass_count: usize,
    /// Whether queued transfers never begin.
    pub is_transfer_queue_blocked: bool,
    /// A host that receives the results before a member reads the record of the end.
    pub copy_host: Option<String>,
    /// The length of the longest copy of the console output.
    pub console_length: u64,
    /// The advance of the wall clock of all hosts, which otherwise stands still.
    pub wall_offset: Duration,
    /// Whether the test supplies the results of file requests.
    pub defers_file_results: bool,
    /// Whether the processes of the followers finish no step, and the arbiter does not answer.
    pub is_frozen: bool,
    /// Whether no process finishes its step for now.
    pub are_processes_stopped: bool,
    pub export_count: usize,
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
            copy_count: Some(3),
            start_revision: Default::default(),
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
            revision: Revision(0),
            removal_count: 0,
            completions: Vec::new(),
            staging_pass_count: 0,
            is_transfer_queue_blocked: false,
            copy_host: None,
            console_length: 0,
            wall_offset: Duration::ZERO,
            defers_file_results: false,
            is_frozen: false,
            are_processes_stopped: false,
            export_count: 0,
            player: Connection::new(now, token, &ConnectOptions::default(), [0; 16]).unwrap(),
            program,
            now,
            cluster_key,
            slots: vec![Slot {
                replica: Box::new(replica),
                host,
                transfer: None,
                records: Vec::new(),
            }],
            messages: VecDeque::new(),
        }
    }

    /// Asks the member with `index` to leave.
    pub fn request_migration(&mut self, index: usize) {
        let (now, departure) = (self.now, Some(Departure::Migration(None)));
        if let Some(replica) = self.find_member(index) {
            replica.handle_event(now, ReplicaEvent::SetDeparture(departure));
        }
    }

    /// Returns the member with `index` in the record, or the only replica if there is no record.
    pub fn find_member(&mut self, index: usize) -> Option<&mut Replica> {
        let member =
            self.record.as_ref().map(|it| it.list_members().nth(index).map(|it| it.replica));
        let mut replicas = self.slots.iter_mut().map(|slot| &mut *slot.replica);
        replicas.find(|replica| member.is_none_or(|id| id == Some(replica.get_id())))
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
        for _ in 0..self.slots.len() {
            let mut slot = self.slots.remove(0);
            self.advance_slot(&mut slot);
            match slot.replica.get_completion() {
                Some(completion) => self.completions.push(completion.clone()),
                None => self.slots.push(slot),
            }
        }
    }

    fn deliver_message(&mut self, bytes: &[u8]) {
        let Ok(message) = decode_value::<Message<'_>>(bytes) else { return };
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
            effects.records.retain(|_| slot.replica.get_role() == Role::Primary);
            effects.actions.clear();
        }
        slot.records.extend(effects.records);
        for record in slot.records.extract_if(.., |_| !self.are_processes_stopped) {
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
            Action::SwapRecord { expected, mut record, .. } => {
                record.end.iter_mut().for_each(|end| end.copy_hosts.extend(self.copy_host.clone()));
                if expected == self.revision {
                    let has_removal = (self.record.iter().flat_map(|it| it.list_members()))
                        .any(|previous| record.list_members().all(|member| member != previous));
                    self.removal_count += usize::from(has_removal);
                    (self.record, self.revision) = (Some(record), Revision(expected.0 + 1));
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
                if self.is_transfer_queue_blocked && request.transfer.kind.is_queued() =>
            {
                return None;
            }
            Action::StartTransfer(request) if request.transfer.kind == TransferKind::Staging => {
                self.staging_pass_count += 1;
                let progress = TransferProgress::Delivered { byte_count: 1 << 20 };
                ReplicaEvent::Transfer(request.transfer.id, progress)
            }
            Action::StartTransfer(request) => {
                let id = slot.transfer.insert(request).transfer.id;
                ReplicaEvent::Transfer(id, TransferProgress::TargetReady)
            }
            Action::SendSnapshot { state, .. } => {
                let request = slot.transfer.take()?;
                let state = self.mutator.mutate_bytes(Target::Seed, state);
                let progress = match self.load_snapshot(&request, &state) {
                    Some(()) => TransferProgress::Delivered { byte_count: 0 },
                    None => TransferProgress::Failed,
                };
                ReplicaEvent::Transfer(request.transfer.id, progress)
            }
            Action::ExportFiles => {
                self.export_count += 1;
                return None;
            }
            _ => return None,
        })
    }

    fn load_snapshot(&mut self, request: &TransferRequest, state: &[u8]) -> Option<()> {
        if let Some(id) = request.transfer.replaced {
            let slot = self.slots.iter_mut().find(|slot| slot.replica.get_id() == id)?;
            return slot
                .replica
                .load_snapshot(self.now, SnapshotState::decode_bytes(state).ok()?)
                .ok();
        }
        let host = request.target.clone();
        let context = create_context(&host, &self.cluster_key, request.transfer.id.0);
        let replica = Box::new(Replica::from_snapshot(self.now, &context, state).ok()?);
        self.slots.push(Slot { replica, host, transfer: None, records: Vec::new() });
        Some(())
    }

    fn read_record(&self) -> ReplicaEvent {
        ReplicaEvent::ArbiterReply(match &self.record {
            Some(record) => ArbiterReply::Found(record.clone(), self.revision),
            None => ArbiterReply::Missing,
        })
    }
}
