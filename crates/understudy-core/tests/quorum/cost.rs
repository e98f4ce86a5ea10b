//! The datagrams, allocations and CPU time of a step, on four nodes that are connected directly.

use std::time::{Duration, Instant};

use understudy_core::detector::PeerHealth;
use understudy_core::quorum::{
    Activity, ArbiterRequest, Environment, LearnerRequest, Node, Settings, StepResult,
};
use understudy_protocol::codec::{decode_prefix, encode_into};
use understudy_protocol::ids::{AgentId, ReplicaId};
use understudy_protocol::records::Member;
use understudy_protocol::replication::{ClockSample, HostReport, Message, ScanPosition};
use understudy_protocol::time::HostTime;
use understudy_testing::CountingAllocator;

use crate::arbiter::Arbiter;
use crate::network::Network;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

#[derive(Default)]
struct DirectEnvironment {
    /// The encoded messages that have not been delivered.
    outbox: Vec<u8>,
    message_count: u64,
    request: Option<ArbiterRequest>,
}

fn create_member(index: usize) -> Member {
    Member { replica: ReplicaId(index as u64), host: Network::new(4, || 0).get_identity(index) }
}

impl Environment for DirectEnvironment {
    fn is_overdue(&self, _: AgentId) -> bool {
        false
    }

    fn get_health(&self, _: AgentId) -> PeerHealth {
        PeerHealth::Alive
    }

    fn has_lossy_link(&self) -> bool {
        false
    }

    fn acquire_hand_over_permit(&mut self) -> bool {
        true
    }

    fn get_host_report(&self) -> HostReport {
        HostReport { is_arbiter_answering: true, ..HostReport::default() }
    }

    fn measure_arbiter_silence(&self) -> Duration {
        Duration::ZERO
    }

    fn get_clock_sample(&self) -> ClockSample {
        ClockSample::default()
    }

    fn estimate_copy_time(&self) -> Duration {
        Duration::from_millis(200)
    }

    fn choose_learner(&mut self, request: &LearnerRequest<'_>) -> Option<Member> {
        let excluded = request.excluded;
        Some(create_member(excluded.len()))
    }

    fn send_message(&mut self, _: &Member, message: &Message<'_>) {
        self.message_count += 1;
        encode_into(message, &mut self.outbox);
    }

    fn send_arbiter_request(&mut self, request: ArbiterRequest) {
        self.request = Some(request);
    }
}

struct Group {
    now: HostTime,
    nodes: Vec<Node>,
    environment: DirectEnvironment,
    inbox: Vec<u8>,
    arbiter: Arbiter,
}

impl Group {
    fn create_settled() -> Self {
        let settings = Settings {
            member_count: 4,
            lease_duration: Duration::from_millis(40),
            failure_timeout: Duration::from_millis(50),
            random_seed: 1,
        };
        let now = HostTime(1);
        let nodes = vec![Node::start_match(now, create_member(0), settings)];
        let mut group = Self {
            now,
            nodes,
            environment: Default::default(),
            inbox: Vec::new(),
            arbiter: Arbiter::default(),
        };
        group.nodes[0].request_first_follower();
        while group.nodes[0].get_activity() != Activity::Settled {
            group.run_tick();
            if let Some(request) = group.nodes[0].get_copy_request().cloned() {
                let snapshot = group.nodes[0].create_snapshot(request.id).unwrap();
                group.nodes.push(
                    Node::from_snapshot(group.now, request.target, settings, snapshot).unwrap(),
                );
                group.nodes[0].finish_copy(group.now, request.id, true);
            }
            if let Some(request) = group.environment.request.take() {
                group.nodes[0].handle_arbiter_reply(
                    group.now,
                    group.arbiter.execute_request(request, false).0,
                );
            }
        }
        group
    }

    /// Advances a node, and runs its records at once. Each step hashes the whole memory.
    fn advance_node(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.update_state(self.now, &mut self.environment);
        let mut has_run = false;
        while let Some(record) = node.peek_record() {
            let position = ScanPosition {
                pass_count: u64::from_le_bytes(*record.first_chunk().unwrap()),
                cursor: 0,
            };
            node.record_submission();
            node.handle_step_result(
                self.now,
                &StepResult {
                    has_output: true,
                    memory_digest: Some((0, position)),
                    ..StepResult::default()
                },
            );
            has_run = true;
        }
        if has_run {
            node.update_state(self.now, &mut self.environment);
        }
        node.send_messages(self.now, None, &mut self.environment);
    }

    fn deliver_messages(&mut self) {
        while !self.environment.outbox.is_empty() {
            let inbox =
                std::mem::replace(&mut self.environment.outbox, std::mem::take(&mut self.inbox));
            let mut remainder = &inbox[..];
            while let Ok((message, rest)) = decode_prefix::<Message<'_>>(remainder) {
                let index = message.receiver.0 as usize;
                assert_eq!(self.nodes[index].handle_message(self.now, &message), Ok(None));
                self.advance_node(index);
                remainder = rest;
            }
            self.inbox = inbox;
            self.inbox.clear();
        }
    }

    fn run_tick(&mut self) {
        self.now = self.now + Duration::from_millis(33);
        let (primary, mut record) = (&mut self.nodes[0], [0; 200]);
        primary.update_state(self.now, &mut self.environment);
        record[..8].copy_from_slice(&primary.get_last_step().get_next().0.to_le_bytes());
        primary.append_record(&record, true);
        primary.send_messages(self.now, None, &mut self.environment);
        self.deliver_messages();
        self.advance_node(0);
        self.deliver_messages();
    }
}

#[test]
fn a_step_with_output_takes_fewer_than_six_messages_and_no_allocation() {
    const TICK_COUNT: u64 = 20_000;
    let mut group = Group::create_settled();
    // The queues reach their capacity once the batches and the deferrals have met in every phase.
    (0..2_000).for_each(|_| group.run_tick());
    let (message_count, allocation_count) =
        (group.environment.message_count, ALLOCATOR.get_allocation_count());
    let started_at = Instant::now();
    for _ in 0..TICK_COUNT {
        group.run_tick();
        let primary = &group.nodes[0];
        assert_eq!(primary.get_released_step().get_step(), primary.get_last_step());
        assert!(primary.get_send_lease(group.now).is_some());
    }
    assert_eq!(ALLOCATOR.get_allocation_count(), allocation_count);
    // The deferred follower gets one append in 100 ms, and answers it.
    let expected_count = 5 * TICK_COUNT + 2 * TICK_COUNT * 33 / 100;
    assert_eq!(group.environment.message_count - message_count, expected_count);
    println!(
        "{:?} for a step on all four nodes, with encoding",
        started_at.elapsed() / TICK_COUNT as u32
    );
}
