//! Hosts, players and a minimal replication loop, advanced a millisecond at a time.
//!
//! Invariants: a client sees only committed updates, in order and without gaps; an input is consumed
//! once and in order, and is acknowledged only after that is committed; a session joins once; no
//! nonce repeats; no deadline stays in the past.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use understudy_client::{ConnectOptions, Connection, DisconnectReason, Event, SendError};
use understudy_protocol::ids::{Epoch, MatchId, Step};
use understudy_protocol::log::{Record, RecordHeader, RecordWriter};
use understudy_protocol::output::StepOutput;
use understudy_protocol::player::packet::PacketHeader;
use understudy_protocol::player::{
    LocateAnswer, MAX_PACKET_BYTES, PacketClass, Route, SessionId, classify_packet,
    decode_locate_request, encode_locate_reply,
};
use understudy_protocol::program::{Port, Transport};
use understudy_protocol::records::MatchDescriptor;
use understudy_protocol::time::{GuestTime, HostTime, WallTime};
use understudy_protocol::token::{ClusterKey, ConnectToken, TokenClaims, issue_token};

use super::game::{Behavior, Effect, Game, Message, StepEffects};
use super::network::{Conditions, Nat, Network, Packet};
use crate::authority::{CommittedStep, SendLease};
use crate::session::{PlayerSessions, Urgency};

pub const UDP_PORT: Port = Port { transport: Transport::Udp, number: 27960 };
pub const TCP_PORT: Port = Port { transport: Transport::Tcp, number: 6379 };
const HOST_COUNT: usize = 6;

/// The time that a record takes to the backup, and its confirmation back.
const REPLICATION_DELAY: Duration = Duration::from_millis(2);

pub fn get_host_address(index: usize) -> SocketAddr {
    ([192, 0, 2, index as u8], 7000).into()
}

pub struct Replica {
    pub host: usize,
    pub sessions: PlayerSessions,
    pub game: Game,
    step: Step,
}

impl Replica {
    fn run_record(&mut self, bytes: &[u8]) -> StepEffects {
        let (output, effects) = self.game.run_step(bytes);
        let record = Record::decode_bytes(bytes).unwrap();
        self.sessions.apply_step(&record, &StepOutput::decode_bytes(&output).unwrap()).unwrap();
        self.step = record.header.step;
        effects
    }
}

pub struct Player {
    pub connection: Connection,
    pub nat: Nat,
    pub reads_updates: bool,
    /// Drops everything that is sent to the player.
    pub is_deaf: bool,
    /// The host that no packet of the player reaches.
    pub unreachable_host: Option<usize>,
    /// Whether the process of the player runs.
    pub is_running: bool,
    pub sent_inputs: Vec<Message>,
    pub update_times: Vec<HostTime>,
    pub disconnect_reason: Option<DisconnectReason>,
    pub is_join_committed: bool,
    pub committed_updates: Vec<(HostTime, Message)>,
    pub committed_input_count: usize,
    needs_poll: bool,
}

impl Player {
    pub fn send_input(&mut self, message: Message) -> Result<(), SendError> {
        match &message {
            Some(payload) => self.connection.send_input(payload)?,
            None => self.connection.finish_input()?,
        };
        self.sent_inputs.push(message);
        self.needs_poll = true;
        Ok(())
    }

    pub fn close(&mut self, now: HostTime) {
        self.connection.close(now);
        self.needs_poll = true;
    }

    pub fn refuse_updates(&mut self) {
        self.connection.refuse_updates();
        self.needs_poll = true;
    }

    pub fn offer_route(&mut self, now: HostTime, route: Route) {
        self.connection.offer_route(now, route);
        self.needs_poll = true;
    }

    pub fn are_inputs_acknowledged(&self) -> bool {
        self.connection.get_acknowledged_input_count() == self.sent_inputs.len() as u64
    }

    pub fn has_all_updates(&self) -> bool {
        self.update_times.len() == self.committed_updates.len()
    }

    fn read_events(&mut self, now: HostTime) {
        while let Some(event) = self.connection.poll_event() {
            self.needs_poll = true;
            let update = match event {
                Event::Connected => {
                    assert!(self.is_join_committed, "an uncommitted join was accepted");
                    continue;
                }
                Event::Disconnected(reason) => return self.disconnect_reason = Some(reason),
                Event::Update(payload) => Some(payload),
                Event::UpdateEnd => None,
            };
            let expected = self.committed_updates.get(self.update_times.len());
            assert_eq!(expected.map(|(_, message)| message.as_deref()), Some(update));
            self.update_times.push(now);
        }
    }
}

pub struct World {
    pub now: HostTime,
    pub network: Network,
    pub players: Vec<Player>,
    pub epoch: Epoch,
    /// `None` between a crash and the takeover.
    pub primary: Option<Replica>,
    pub backup: Replica,
    /// While false, nothing is committed and there is no lease.
    pub is_backup_responsive: bool,
    pub locate_answer: Option<LocateAnswer>,
    /// The join timeout of the players that are added from now on.
    pub join_timeout: Duration,
    pub cluster_key: ClusterKey,
    pub descriptor: MatchDescriptor,
    unreplicated_records: VecDeque<(HostTime, Vec<u8>)>,
    unconfirmed_steps: VecDeque<(HostTime, Step, StepEffects)>,
    used_nonces: HashSet<(bool, SessionId, Epoch, u64)>,
}

impl World {
    pub fn new(seed: u64, conditions: Conditions, behavior: Behavior) -> Self {
        let cluster_key = ClusterKey::from_bytes([7; 32]);
        let descriptor = MatchDescriptor {
            id: MatchId(0x1122_3344_5566_7788),
            name: "duel".into(),
            ports: vec![UDP_PORT, TCP_PORT],
            labels: BTreeMap::new(),
            request_hash: String::new(),
            memory_request_bytes: 0,
            is_recorded: false,
            is_pinned: false,
            created_at: WallTime(0),
            arbiter_shard: 0,
            copy_count: None,
            start_revision: Default::default(),
            destinations: Vec::new(),
        };
        let sessions =
            PlayerSessions::new(&cluster_key.derive_match_keys(descriptor.id), &descriptor);
        let mut world = Self {
            now: HostTime(0),
            network: Network::new(seed, conditions),
            players: Vec::new(),
            epoch: Epoch(0),
            primary: None,
            backup: Replica { host: 0, sessions, game: Game::new(behavior), step: Step(0) },
            is_backup_responsive: true,
            locate_answer: None,
            join_timeout: ConnectOptions::default().join_timeout,
            cluster_key,
            descriptor,
            unreplicated_records: VecDeque::new(),
            unconfirmed_steps: VecDeque::new(),
            used_nonces: HashSet::new(),
        };
        world.take_over();
        world
    }

    pub fn issue_token(&self, claims: TokenClaims) -> ConnectToken {
        let agents = (0..HOST_COUNT).rev().map(get_host_address).collect();
        issue_token(&self.cluster_key, &self.descriptor, claims, agents)
    }

    /// Adds a player with a token of its own, and returns its index.
    pub fn add_player(&mut self, port: Port) -> usize {
        let player_id = self.players.len() as u64;
        let claims = TokenClaims { player_id, expires_at: WallTime(u64::MAX), session_limit: 1 };
        self.add_player_with_token(port, self.issue_token(claims))
    }

    pub fn add_player_with_token(&mut self, port: Port, token: ConnectToken) -> usize {
        let index = self.players.len();
        let options = ConnectOptions {
            port: Some(port),
            join_timeout: self.join_timeout,
            ..ConnectOptions::default()
        };
        let salt = (index as u128).to_le_bytes();
        self.players.push(Player {
            connection: Connection::new(self.now, token, &options, salt).unwrap(),
            nat: Nat::new([10, 0, (index >> 8) as u8, index as u8].into()),
            reads_updates: true,
            is_deaf: false,
            unreachable_host: None,
            is_running: true,
            sent_inputs: Vec::new(),
            update_times: Vec::new(),
            disconnect_reason: None,
            is_join_committed: false,
            committed_updates: Vec::new(),
            committed_input_count: 0,
            needs_poll: true,
        });
        index
    }

    /// Adds `count` players and runs until they are connected.
    pub fn connect_players(&mut self, port: Port, count: usize) {
        let indexes: Vec<_> = (0..count).map(|_| self.add_player(port)).collect();
        self.run_until(Duration::from_secs(20), |world| {
            indexes.iter().all(|&index| world.players[index].connection.is_connected())
        });
    }

    pub fn get_primary(&mut self) -> &mut Replica {
        self.primary.as_mut().unwrap()
    }

    /// Removes the primary, with the records that the backup does not have yet.
    pub fn crash_primary(&mut self) -> Replica {
        self.unreplicated_records.clear();
        self.primary.take().unwrap()
    }

    /// Makes the backup the primary of the next epoch.
    pub fn take_over(&mut self) {
        let new_backup = self.seed_replica(&self.backup, self.backup.host + 1);
        self.primary = Some(std::mem::replace(&mut self.backup, new_backup));
        self.start_epoch();
    }

    /// Gives the primary a new backup in the next epoch.
    pub fn replace_backup(&mut self) {
        while let Some((_, record)) = self.unreplicated_records.pop_front() {
            self.replicate_record(&record);
        }
        let primary = self.primary.as_ref().unwrap();
        let skips_primary = (self.backup.host + 1) % HOST_COUNT == primary.host;
        self.backup = self.seed_replica(primary, self.backup.host + 1 + usize::from(skips_primary));
        self.start_epoch();
    }

    /// Makes `replica` the primary of `epoch`, although later steps may be committed.
    pub fn resume_replica(&mut self, replica: Replica, epoch: Epoch) {
        self.unreplicated_records.clear();
        self.unconfirmed_steps.clear();
        self.backup = self.seed_replica(&replica, replica.host + 1);
        (self.primary, self.epoch) = (Some(replica), Epoch(epoch.0 - 1));
        self.start_epoch();
    }

    pub fn seed_replica(&self, source: &Replica, host: usize) -> Replica {
        let keys = self.cluster_key.derive_match_keys(self.descriptor.id);
        let mut sessions = PlayerSessions::new(&keys, &self.descriptor);
        sessions.restore_state(&source.sessions.encode_state(), source.step).unwrap();
        Replica { host: host % HOST_COUNT, sessions, game: source.game.clone(), step: source.step }
    }

    fn start_epoch(&mut self) {
        self.epoch = self.epoch.get_next();
        self.is_backup_responsive = true;
        let primary = self.primary.as_mut().unwrap();
        let route = Route {
            epoch: self.epoch,
            primary: get_host_address(primary.host),
            backup: get_host_address(self.backup.host),
            spare: Some(get_host_address((self.backup.host + 1) % HOST_COUNT)),
        };
        self.locate_answer = Some(LocateAnswer::Route(route));
        primary.sessions.activate_epoch(self.now, self.epoch);
        primary.sessions.set_route(route);
        primary.sessions.commit_step(CommittedStep(primary.step));
        self.commit_steps(HostTime(u64::MAX));
    }

    fn replicate_record(&mut self, record: &[u8]) {
        let effects = self.backup.run_record(record);
        self.unconfirmed_steps.push_back((self.now + REPLICATION_DELAY, self.backup.step, effects));
    }

    fn commit_steps(&mut self, until: HostTime) {
        while let Some((_, step, effects)) =
            self.unconfirmed_steps.pop_front_if(|entry| entry.0 <= until)
        {
            self.get_primary().sessions.commit_step(CommittedStep(step));
            for (salt, effect) in effects {
                // Hand-written clients of the security tests have no entry.
                let Some(player) = self.players.get_mut(u128::from_le_bytes(salt) as usize) else {
                    continue;
                };
                match effect {
                    Effect::Joined => {
                        assert!(!player.is_join_committed, "a session joined twice");
                        player.is_join_committed = true;
                    }
                    Effect::Consumed(input) => {
                        assert_eq!(
                            player.sent_inputs.get(player.committed_input_count),
                            Some(&input)
                        );
                        player.committed_input_count += 1;
                    }
                    Effect::Sent(update) => player.committed_updates.push((self.now, update)),
                }
            }
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.advance_time();
        }
    }

    /// Runs until `condition` holds, and returns the time that it took.
    #[track_caller]
    pub fn run_until(&mut self, timeout: Duration, condition: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now;
        while !condition(self) {
            assert!(self.now - start < timeout, "the condition did not hold within {timeout:?}");
            self.advance_time();
        }
        self.now - start
    }

    pub fn advance_time(&mut self) {
        self.now = self.now + Duration::from_millis(1);
        while let Some(packet) = self.network.receive_packet(self.now) {
            self.deliver_packet(packet);
        }
        self.drive_replicas();
        for index in 0..self.players.len() {
            self.drive_player(index);
        }
    }

    pub fn deliver_packet(&mut self, mut packet: Packet) {
        let now = self.now;
        match classify_packet(&packet.bytes) {
            Some((_, PacketClass::Session)) => {
                let mut replicas = self.primary.iter_mut().chain([&mut self.backup]);
                if let Some(replica) =
                    replicas.find(|replica| get_host_address(replica.host) == packet.destination)
                {
                    replica.sessions.handle_packet(
                        now,
                        WallTime(now.0),
                        packet.source,
                        &mut packet.bytes,
                    );
                }
            }
            Some((_, PacketClass::Locate)) => {
                let request = decode_locate_request(&self.cluster_key, &packet.bytes);
                if let Some((request, answer)) = request.zip(self.locate_answer.as_ref()) {
                    let bytes = encode_locate_reply(&request, answer);
                    self.send_packet(packet.destination, packet.source, bytes);
                }
            }
            None => {
                if let Some(player) =
                    self.players.iter_mut().find(|player| player.nat.admits_packet(now, &packet))
                    && player.is_running
                    && !player.is_deaf
                {
                    player.connection.handle_packet(now, packet.source, &mut packet.bytes);
                    player.needs_poll = true;
                }
            }
        }
    }

    fn send_packet(&mut self, source: SocketAddr, destination: SocketAddr, bytes: Vec<u8>) {
        if let Some((header, _)) = PacketHeader::decode_bytes(&bytes) {
            let is_from_client = header.packet_type.is_from_client();
            let nonce = (is_from_client, header.session_id, header.epoch, header.packet_number);
            assert!(self.used_nonces.insert(nonce), "the nonce {nonce:?} repeats");
        }
        self.network.send_packet(self.now, Packet { source, destination, bytes });
    }

    fn drive_replicas(&mut self) {
        let now = self.now;
        let Some(primary) = &mut self.primary else { return };
        if primary.sessions.get_next_deadline().is_some_and(|deadline| deadline <= now) {
            primary.sessions.handle_timeout(now);
            assert!(primary.sessions.get_next_deadline().is_none_or(|deadline| deadline > now));
        }
        if primary.sessions.get_pending_urgency() > Some(Urgency::Lazy)
            || primary.game.is_tick_due(now.0)
        {
            let mut record = Vec::new();
            let header = RecordHeader {
                is_late: false,
                step: primary.step.get_next(),
                time: GuestTime(now.0),
                wall_time: WallTime(now.0),
            };
            primary.sessions.write_pending_events(&mut RecordWriter::new(&mut record, header));
            assert!(record.len() <= 1 << 20);
            primary.run_record(&record);
            self.unreplicated_records.push_back((now + REPLICATION_DELAY, record));
        }
        if !self.is_backup_responsive {
            return;
        }
        while let Some((_, record)) = self.unreplicated_records.pop_front_if(|entry| entry.0 <= now)
        {
            self.replicate_record(&record);
        }
        self.commit_steps(now);
        let lease = SendLease { epoch: self.epoch, expires_at: now + Duration::from_millis(1) };
        let primary = self.get_primary();
        let source = get_host_address(primary.host);
        let mut packets = Vec::new();
        if primary.sessions.needs_lease() {
            primary.sessions.transmit_packets(now, &lease, &mut packets);
        }
        assert!(!primary.sessions.needs_lease());
        for (destination, bytes) in packets {
            self.send_packet(source, destination, bytes);
        }
    }

    fn drive_player(&mut self, index: usize) {
        let now = self.now;
        let player = &mut self.players[index];
        let is_due = player.connection.get_next_deadline().is_some_and(|deadline| deadline <= now);
        if !player.is_running {
            return;
        }
        if player.reads_updates {
            player.read_events(now);
        }
        let acknowledged_count = player.connection.get_acknowledged_input_count();
        assert!(acknowledged_count <= player.committed_input_count as u64);
        if !(std::mem::take(&mut player.needs_poll) || is_due) {
            return;
        }
        let mut buffer = [0; MAX_PACKET_BYTES];
        while let Some((destination, length)) =
            self.players[index].connection.poll_transmit(now, &mut buffer)
        {
            if self.players[index].unreachable_host.map(get_host_address) == Some(destination) {
                continue;
            }
            let source = self.players[index].nat.map_source(now, destination);
            self.send_packet(source, destination, buffer[..length].to_vec());
        }
        assert!(
            self.players[index]
                .connection
                .get_next_deadline()
                .is_none_or(|deadline| deadline > now)
        );
    }

    /// Runs for `duration` while each player sends a 32-byte input every 32 ms.
    pub fn play_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            let millisecond = self.now.0 / 1_000_000;
            for (index, player) in self.players.iter_mut().enumerate() {
                if (millisecond + index as u64).is_multiple_of(32)
                    && player.connection.accepts_inputs()
                {
                    player.send_input(Some(millisecond.to_le_bytes().repeat(4))).unwrap();
                }
            }
            self.advance_time();
        }
    }

    /// Returns the packets that were sent after `start`.
    pub fn iterate_packets(&self, start: HostTime) -> impl Iterator<Item = &Packet> {
        self.network.capture.iter().filter(move |(time, _)| *time > start).map(|(_, packet)| packet)
    }

    /// Runs until every input is acknowledged and every update that is committed by now has arrived.
    #[track_caller]
    pub fn wait_for_delivery(&mut self) {
        let timeout = Duration::from_secs(60);
        self.run_until(timeout, |world| world.players.iter().all(Player::are_inputs_acknowledged));
        let counts: Vec<_> =
            self.players.iter().map(|player| player.committed_updates.len()).collect();
        self.run_until(timeout, |world| {
            world
                .players
                .iter()
                .zip(&counts)
                .all(|(player, &count)| player.update_times.len() >= count)
        });
        assert!(self.players.iter().all(|player| player.connection.is_connected()));
    }
}
