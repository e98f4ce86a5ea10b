//! The CPU time of the player sessions of a full host: 150 primaries and 150 backups, each with 64
//! players. The working set exceeds the caches, as it does in an agent. No system call is included.
//!
//! `cargo bench -p understudy-core --features benchmark --bench sessions`

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use understudy_client::{ConnectOptions, Connection, MAX_PACKET_BYTES, Port, Route, Transport};
use understudy_core::authority::{CommittedStep, SendLease};
use understudy_core::session::PlayerSessions;
use understudy_protocol::codec::{encode_into, encode_value};
use understudy_protocol::ids::{Epoch, MatchId, PlayerIndex, Step};
use understudy_protocol::log::{Event, Record, RecordHeader, RecordWriter};
use understudy_protocol::output::{Output, StepOutput, StepStatus};
use understudy_protocol::records::MatchDescriptor;
use understudy_protocol::sink::PacketSink;
use understudy_protocol::time::{HostTime, WallTime};
use understudy_protocol::token::{ClusterKey, TokenClaims, issue_token};

const MATCH_COUNT: u64 = 150;
const PLAYER_COUNT: u64 = 64;
const TICK_MILLISECONDS: u64 = 33;
const INPUT_MILLISECONDS: u64 = 32;
const WARM_UP_MILLISECONDS: u64 = 1000;
const TOTAL_MILLISECONDS: u64 = 4000;

/// A longer call was preempted, and counts as a call of the mean length.
const MAX_CALL_DURATION: Duration = Duration::from_micros(500);

/// The total duration, the number of timed calls and the number of all calls, for each phase.
#[derive(Default)]
struct Profile(BTreeMap<&'static str, (Duration, u32, u32)>);

impl Profile {
    fn time_call<T>(&mut self, phase: &'static str, call: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = call();
        let duration = start.elapsed();
        let (total, timed_count, call_count) = self.0.entry(phase).or_default();
        *call_count += 1;
        if duration < MAX_CALL_DURATION {
            *total += duration;
            *timed_count += 1;
        }
        result
    }
}

/// Packets in one reused buffer, like a send batch.
#[derive(Default)]
struct PacketQueue {
    bytes: Vec<u8>,
    packets: Vec<(SocketAddr, usize)>,
}

impl PacketSink for PacketQueue {
    fn send_packet(&mut self, destination: SocketAddr, packet: &[u8]) {
        self.bytes.extend_from_slice(packet);
        self.packets.push((destination, packet.len()));
    }
}

fn get_address(port: u64) -> SocketAddr {
    ([192, 0, 2, 1], port as u16).into()
}

struct Match {
    route: Route,
    primary: PlayerSessions,
    backup: PlayerSessions,
    clients: Vec<Connection>,
    input_counts: Vec<u64>,
    step: Step,
    received_update_count: u64,
}

impl Match {
    fn new(index: u64) -> Self {
        let cluster_key = ClusterKey::from_bytes([1; 32]);
        let descriptor = MatchDescriptor {
            id: MatchId(index),
            name: index.to_string(),
            ports: vec![Port { transport: Transport::Udp, number: 1 }],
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
        let route = Route {
            epoch: Epoch(1),
            primary: get_address(1000),
            backup: get_address(1001),
            spare: None,
        };
        let keys = cluster_key.derive_match_keys(descriptor.id);
        let mut primary = PlayerSessions::new(&keys, &descriptor);
        primary.activate_epoch(HostTime(0), route.epoch);
        primary.set_route(route);
        let options = ConnectOptions { route: Some(route), ..ConnectOptions::default() };
        let connect_player = |player_id| {
            let claims = TokenClaims { player_id, expires_at: WallTime(1), session_limit: 1 };
            let token = issue_token(&cluster_key, &descriptor, claims, vec![route.primary]);
            Connection::new(HostTime(0), token, &options, [0; 16]).unwrap()
        };
        Self {
            route,
            primary,
            backup: PlayerSessions::new(&keys, &descriptor),
            clients: (0..PLAYER_COUNT).map(connect_player).collect(),
            input_counts: Vec::new(),
            step: Step(0),
            received_update_count: 0,
        }
    }

    fn drive_client(&mut self, now: HostTime, index: u64, profile: &mut Profile) {
        let mut buffer = [0; MAX_PACKET_BYTES];
        while let Some((destination, length)) =
            self.clients[index as usize].poll_transmit(now, &mut buffer)
        {
            let (phase, sessions) = match destination == self.route.primary {
                true => ("primary: handle_packet", &mut self.primary),
                false => ("backup: handle_packet", &mut self.backup),
            };
            let packet = &mut buffer[..length];
            profile.time_call(phase, || {
                sessions.handle_packet(now, WallTime(0), get_address(index), packet)
            });
        }
    }

    /// Runs a step in which the game reads all inputs and sends each player an update.
    fn run_tick(&mut self, profile: &mut Profile) {
        self.step = self.step.get_next();
        let mut record = Vec::with_capacity(8192);
        let mut writer =
            RecordWriter::new(&mut record, RecordHeader { step: self.step, ..Default::default() });
        profile.time_call("primary: write_pending_events", || {
            self.primary.write_pending_events(&mut writer)
        });
        let record = Record::decode_bytes(&record).unwrap();
        let mut output = encode_value(&StepStatus::default());
        for event in record.iterate_events() {
            match event.unwrap() {
                Event::Join { .. } => self.input_counts.push(0),
                Event::Input { player, .. } => {
                    self.input_counts[player.0 as usize] += 1;
                    let input_count = self.input_counts[player.0 as usize];
                    encode_into(&Output::InputsConsumed { player, input_count }, &mut output);
                }
                _ => {}
            }
        }
        for player in (0..self.input_counts.len() as u32).map(PlayerIndex) {
            encode_into(&Output::Update { player, payload: &[7; 400] }, &mut output);
        }
        let output = StepOutput::decode_bytes(&output).unwrap();
        profile
            .time_call("primary: apply_step", || self.primary.apply_step(&record, &output))
            .unwrap();
        profile
            .time_call("backup: apply_step", || self.backup.apply_step(&record, &output))
            .unwrap();
    }

    fn advance_time(
        &mut self,
        millisecond: u64,
        phase: u64,
        queue: &mut PacketQueue,
        profile: &mut Profile,
    ) {
        let now = HostTime(0) + Duration::from_millis(millisecond);
        // The stride spreads the order of arrival over the players.
        for slot in
            (millisecond % INPUT_MILLISECONDS..PLAYER_COUNT).step_by(INPUT_MILLISECONDS as usize)
        {
            let index = slot * 37 % PLAYER_COUNT;
            self.clients[index as usize].send_input(&[1; 32]).unwrap();
            self.drive_client(now, index, profile);
        }
        match (millisecond + phase) % TICK_MILLISECONDS {
            0 => self.run_tick(profile),
            1 => profile.time_call("primary: commit", || {
                self.primary.commit_step(CommittedStep::create_unchecked(self.step))
            }),
            _ => {}
        }
        if self.primary.get_next_deadline().is_some_and(|deadline| deadline <= now) {
            profile.time_call("primary: handle_timeout", || self.primary.handle_timeout(now));
        }
        if self.primary.needs_lease() {
            let lease = SendLease::create_unchecked(self.route.epoch);
            profile.time_call("primary: transmit_packets", || {
                self.primary.transmit_packets(now, &lease, queue)
            });
        }
        let mut remainder = &mut queue.bytes[..];
        for (destination, length) in queue.packets.drain(..) {
            let client = &mut self.clients[usize::from(destination.port())];
            client.handle_packet(
                now,
                self.route.primary,
                remainder.split_off_mut(..length).unwrap(),
            );
            while let Some(event) = client.poll_event() {
                self.received_update_count +=
                    u64::from(event == understudy_client::Event::Update(&[7; 400]));
            }
        }
        queue.bytes.clear();
    }
}

/// Returns the heap bytes that dropping `value` frees.
fn measure_heap_bytes<T>(value: T) -> usize {
    let count_bytes = || {
        // SAFETY: `mallinfo2` has no preconditions.
        let statistics = unsafe { libc::mallinfo2() };
        statistics.uordblks + statistics.hblkhd
    };
    let previous_bytes = count_bytes();
    drop(value);
    previous_bytes - count_bytes()
}

fn main() {
    let mut matches: Vec<_> = (0..MATCH_COUNT).map(Match::new).collect();
    let (mut profile, mut queue) = (Profile::default(), PacketQueue::default());
    for millisecond in 0..TOTAL_MILLISECONDS {
        if millisecond == WARM_UP_MILLISECONDS {
            profile = Profile::default();
            matches.iter_mut().for_each(|state| state.received_update_count = 0);
        }
        for (phase, state) in (0..).zip(&mut matches) {
            state.advance_time(millisecond, phase, &mut queue, &mut profile);
        }
    }
    let update_count: u64 = matches.iter().map(|state| state.received_update_count).sum();
    let tick_count = (TOTAL_MILLISECONDS - WARM_UP_MILLISECONDS) / TICK_MILLISECONDS;
    assert!(update_count >= MATCH_COUNT * PLAYER_COUNT * tick_count, "updates are missing");
    println!("nanoseconds per player and tick (one update and 1.03 inputs)");
    let mut sum = 0.0;
    for (phase, (total, timed_count, call_count)) in profile.0 {
        let mean = total.as_nanos() as f64 / f64::from(timed_count);
        let nanoseconds = mean * f64::from(call_count) / update_count as f64;
        sum += nanoseconds;
        println!("{phase:<32}{nanoseconds:>6.0}");
    }
    println!("{:<32}{sum:>6.0}", "total");

    let (primaries, backups): (Vec<_>, Vec<_>) =
        matches.into_iter().map(|state| (state.primary, state.backup)).unzip();
    for (role, replicas) in [("primary", primaries), ("backup", backups)] {
        println!("KiB per {role}: {}", measure_heap_bytes(replicas) / MATCH_COUNT as usize / 1024);
    }
}
