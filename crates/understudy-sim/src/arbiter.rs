//! The arbiter as one linearizable store with a queue for each shard, and the batching client of each
//! agent.

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;

use understudy_core::replica::{ArbiterReply, ReplicaEvent};
use understudy_protocol::ids::{AgentId, Revision};
use understudy_protocol::player::{LocateAnswer, LocateRequest, encode_locate_reply};
use understudy_protocol::records::{HostLiveness, HostRecord, MatchRecord};

use crate::checker::classify_record;
use crate::data_loss::{DataLoss, StoredEntry};
use crate::network::Node;
use crate::runner::{RecordKind, StoredRecord};
use crate::scenario::{Defect, Scenario, Stage};
use crate::time::{MICROSECOND, MILLISECOND, SECOND, Time};
use crate::world::{Event, Work, World, trace_event};

/// The service time of etcd, fitted to `journal/arbiter-client.md`: 12,000 operations took 1,400 ms
/// in as many requests, and 336 ms in about 2,200.
const REQUEST_COST: Time = 109 * MICROSECOND;
const OPERATION_COST: Time = 8 * MICROSECOND;

/// The service time of a compare-and-swap, from `docs/arbiter.md`.
const WRITE_COST: Time = 20 * MICROSECOND;

/// The latency of a request to an idle etcd.
const COMMIT_LATENCY: Time = 2_400 * MICROSECOND;

/// The limits of the client in `understudy-arbiter`.
const MAX_BATCH_CALL_COUNT: usize = 127;
const CALL_TIMEOUT: Time = 2 * SECOND;
const MIN_RESEND_DELAY: Time = 100 * MILLISECOND;
const MAX_RESEND_DELAY: Time = SECOND;
const FAST_RESEND_COUNT: u32 = 4;
const LATENCY_SAMPLE_LIFETIME: Time = 2 * SECOND;
const EVIDENCE_LIFETIME: Time = 500 * MILLISECOND;
const PROBE_INTERVAL: Time = 300 * MILLISECOND;
const ELECTION_CHECK_DELAY: Time = 50 * MILLISECOND;
const STATUS_DELAY_PER_HOST: Time = 2_500 * MICROSECOND;
const MIN_STATUS_DELAY: Time = 200 * MILLISECOND;
const MAX_STATUS_DELAY: Time = 2 * SECOND;
const LIVENESS_TIME_TO_LIVE: Time = 10 * SECOND;

pub(crate) enum Call {
    ReadRecord {
        slot: usize,
    },
    SwapRecord {
        slot: usize,
        expected: Revision,
        record: Box<MatchRecord>,
        is_urgent: bool,
        requested_at: Time,
    },
    RestoreRecord {
        slot: usize,
        shard_revision: Revision,
        record: Box<MatchRecord>,
    },
    PublishStatus,
    Probe {
        shard: usize,
    },
    Locate {
        request: Box<LocateRequest>,
        source: SocketAddr,
    },
    RegisterHost(Arc<HostRecord>),
    RenewLiveness(HostLiveness),
    ListHosts {
        changed_since: u64,
    },
    ListLiveness,
}

impl Call {
    fn is_read(&self) -> bool {
        matches!(
            self,
            Self::ReadRecord { .. }
                | Self::Probe { .. }
                | Self::Locate { .. }
                | Self::ListHosts { .. }
                | Self::ListLiveness
        )
    }
}

pub(crate) enum Answer {
    Done,
    Record(StoredEntry),
    /// The record is absent or unverified in the content that begins at this revision.
    RecordLost(Revision),
    Hosts(u64, Vec<Arc<HostRecord>>),
    Liveness(Vec<HostLiveness>),
}

#[derive(Clone, Copy)]
enum QueueKind {
    Claims,
    Reads,
    Advisory,
    BackgroundClaims,
}

/// One queue of a client.
#[derive(Clone, Copy)]
pub(crate) struct QueueId {
    shard: usize,
    kind: QueueKind,
}

pub(crate) struct Batch {
    id: u64,
    queue: QueueId,
    host: usize,
    agent: AgentId,
    sent_at: Time,
    calls: Vec<Call>,
}

/// One batch is in flight at a time, and is resent until it is answered or times out.
#[derive(Default)]
struct CallQueue {
    /// Bounded by one call per replica and per player.
    pending_calls: VecDeque<Call>,
    batch: Option<Rc<Batch>>,
    resend_count: u32,
    /// Until when the queue waits for an election.
    blocked_until: Time,
}

#[derive(Default)]
struct ShardClient {
    /// Indexed by `QueueKind`.
    queues: [CallQueue; 4],
    /// The arrival and the latency of the latest reply.
    latency_sample: (Time, Time),
}

pub(crate) struct ArbiterClient {
    shards: Vec<ShardClient>,
    /// The slots whose status waits for its delay.
    delayed_statuses: BTreeSet<usize>,
    /// The revision of the latest data loss that this client knows of.
    loss_revision: Revision,
}

impl ArbiterClient {
    pub fn new(shard_count: usize) -> Self {
        let shards = (0..shard_count).map(|_| ShardClient::default()).collect();
        Self { shards, delayed_statuses: BTreeSet::new(), loss_revision: Revision(0) }
    }

    fn get_queue_mut(&mut self, queue: QueueId) -> &mut CallQueue {
        &mut self.shards[queue.shard].queues[queue.kind as usize]
    }

    pub fn get_shard_count(&self) -> usize {
        self.shards.len()
    }

    /// Returns whether `shard` has answered within `EVIDENCE_LIFETIME`.
    pub fn is_answering(&self, now: Time, shard: usize) -> bool {
        let (answered_at, _) = self.shards[shard].latency_sample;
        answered_at > 0 && now - answered_at < EVIDENCE_LIFETIME
    }

    /// Returns the time since `shard` last answered.
    pub fn measure_silence(&self, now: Time, shard: usize) -> Time {
        now - self.shards[shard].latency_sample.0
    }

    /// Returns whether a request of the player at `address` waits to be sent. The agent merges those.
    pub fn has_pending_locate(&self, address: SocketAddr) -> bool {
        (self.shards.iter())
            .flat_map(|shard| &shard.queues[QueueKind::Advisory as usize].pending_calls)
            .any(|call| matches!(call, Call::Locate { source, .. } if *source == address))
    }
}

pub(crate) struct Arbiter {
    revision: u64,
    pub records: Vec<StoredEntry>,
    pub data_loss: DataLoss,
    hosts: Vec<Option<(u64, Arc<HostRecord>)>>,
    /// Each with its expiry.
    liveness: Vec<Option<(Time, HostLiveness)>>,
    pub shards: Vec<Shard>,
    /// False while a fleet starts, so that no request queues and no status is written.
    pub has_service_time: bool,
    /// The end of `Fault::ArbiterWriteOutage`.
    pub read_only_until: Time,
    /// The delay of `Fault::DelayArbiter`, and its end.
    pub request_delay: (Time, Time),
}

/// One etcd cluster.
#[derive(Clone, Default)]
pub(crate) struct Shard {
    busy_until: Time,
    /// The end of the latest election.
    pub elected_at: Time,
}

impl Arbiter {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            revision: 0,
            records: vec![None; scenario.matches.len()],
            data_loss: DataLoss::default(),
            hosts: vec![None; scenario.cluster.host_count],
            liveness: vec![None; scenario.cluster.host_count],
            shards: vec![Shard::default(); scenario.cluster.arbiter_shard_count],
            has_service_time: true,
            read_only_until: 0,
            request_delay: (0, 0),
        }
    }

    pub fn get_record(&self, match_index: usize) -> Option<&MatchRecord> {
        self.records[match_index].as_ref().map(|(record, _)| &**record)
    }

    pub fn issue_revision(&mut self) -> Revision {
        self.revision += 1;
        Revision(self.revision)
    }

    pub fn register_host(&mut self, host: usize, record: Arc<HostRecord>) {
        self.revision += 1;
        self.hosts[host] = Some((self.revision, record));
    }

    pub fn renew_liveness(&mut self, now: Time, host: usize, liveness: HostLiveness) {
        self.liveness[host] = Some((now + LIVENESS_TIME_TO_LIVE, liveness));
    }

    pub fn list_hosts(&self, changed_since: u64) -> (u64, Vec<Arc<HostRecord>>) {
        let changed = self.hosts.iter().flatten().filter(|(revision, _)| *revision > changed_since);
        (self.revision, changed.map(|(_, record)| record.clone()).collect())
    }

    fn list_liveness(&self, now: Time) -> Vec<HostLiveness> {
        let current = self.liveness.iter().flatten().filter(|(expires_at, _)| now < *expires_at);
        current.map(|(_, liveness)| liveness.clone()).collect()
    }
}

impl World {
    /// Returns the shard of a match that starts on `host`. Each cell has a contiguous range of shards.
    pub fn choose_arbiter_shard(&mut self, host: usize) -> u8 {
        let (cell_index, cell_count) = self.get_agent(host).placement.get_cell_position();
        let position = (cell_index as f64 + self.random.f64()) / cell_count as f64;
        (position * self.arbiter.shards.len() as f64) as u8
    }

    fn choose_queue(&self, call: &Call) -> QueueId {
        let get_shard = |match_index: usize| {
            let descriptor = self.matches[match_index].descriptor.as_ref();
            descriptor.map_or(0, |descriptor| usize::from(descriptor.arbiter_shard))
        };
        let (shard, kind) = match call {
            Call::SwapRecord { slot, is_urgent, .. } => {
                let kind = if *is_urgent { QueueKind::Claims } else { QueueKind::BackgroundClaims };
                (get_shard(self.slots[*slot].match_index), kind)
            }
            Call::RestoreRecord { slot, .. } => {
                (get_shard(self.slots[*slot].match_index), QueueKind::Advisory)
            }
            Call::ReadRecord { slot } => {
                (get_shard(self.slots[*slot].match_index), QueueKind::Reads)
            }
            Call::Probe { shard } => (*shard, QueueKind::Reads),
            Call::Locate { request, .. } => {
                (get_shard(request.match_id.0 as usize), QueueKind::Advisory)
            }
            _ => (0, QueueKind::Advisory),
        };
        QueueId { shard, kind }
    }

    /// Queues `calls`, which all belong to one queue, so that they can share a request.
    pub fn call_arbiter(&mut self, host: usize, calls: impl IntoIterator<Item = Call>) {
        let mut calls = calls.into_iter().peekable();
        let Some(queue) = calls.peek().map(|call| self.choose_queue(call)) else { return };
        self.get_agent_mut(host).arbiter.get_queue_mut(queue).pending_calls.extend(calls);
        self.flush_queue(host, queue);
    }

    /// Sends the pending calls of `queue`, unless it waits for a reply or an election.
    pub fn flush_queue(&mut self, host: usize, queue: QueueId) {
        let (id, now) = (self.random.u64(..), self.now);
        let elected_at = self.arbiter.shards[queue.shard].elected_at;
        let round_trip = 2 * self.scenario.cluster.latency;
        let agent = self.get_agent_mut(host);
        let client = agent.arbiter.get_queue_mut(queue);
        if client.batch.is_some() || client.pending_calls.is_empty() || now < client.blocked_until {
            return;
        }
        if now < elected_at {
            // The request to the old leader gets no reply, and a read at a follower awaits the election.
            let resend_at = elected_at.max(now + ELECTION_CHECK_DELAY) + round_trip;
            client.blocked_until = resend_at;
            return self.schedule_work(resend_at, host, Work::FlushArbiterQueue(queue));
        }
        let call_count = client.pending_calls.len().min(MAX_BATCH_CALL_COUNT);
        let calls = client.pending_calls.drain(..call_count).collect();
        let agent = agent.identity.agent;
        client.resend_count = 0;
        client.batch = Some(Rc::new(Batch { id, queue, host, agent, sent_at: now, calls }));
        self.resend_batch(host, queue, id);
    }

    /// Sends a read to `shard` if it has not answered for `PROBE_INTERVAL`, and schedules the next check.
    pub fn probe_shard(&mut self, host: usize, shard: usize) {
        let client = &self.get_agent(host).arbiter.shards[shard];
        let reads = &client.queues[QueueKind::Reads as usize];
        let (answered_at, _) = client.latency_sample;
        let mut next_check_at = answered_at + PROBE_INTERVAL;
        if answered_at == 0 || next_check_at <= self.now {
            next_check_at = self.now + PROBE_INTERVAL;
            if reads.batch.is_none() && reads.pending_calls.is_empty() {
                self.call_arbiter(host, [Call::Probe { shard }]);
            }
        }
        self.schedule_work(next_check_at, host, Work::ProbeShard(shard));
    }

    /// Writes the status of the replica in `slot` after the delay that lets the claims of a rack pass.
    pub fn delay_status(&mut self, host: usize, slot: usize) {
        let delay = (STATUS_DELAY_PER_HOST * self.hosts.len() as u64)
            .clamp(MIN_STATUS_DELAY, MAX_STATUS_DELAY);
        if self.arbiter.has_service_time
            && self.get_agent_mut(host).arbiter.delayed_statuses.insert(slot)
        {
            self.schedule_work(self.now + delay, host, Work::PublishStatus(slot));
        }
    }

    pub fn publish_status(&mut self, host: usize, slot: usize) {
        self.get_agent_mut(host).arbiter.delayed_statuses.remove(&slot);
        self.call_arbiter(host, [Call::PublishStatus]);
    }

    pub fn resend_batch(&mut self, host: usize, queue: QueueId, batch_id: u64) {
        let now = self.now;
        let client = &mut self.get_agent_mut(host).arbiter;
        let (sampled_at, latency) = client.shards[queue.shard].latency_sample;
        let client = client.get_queue_mut(queue);
        let Some(batch) = client.batch.clone().filter(|batch| batch.id == batch_id) else { return };
        let expires_at = batch.sent_at + CALL_TIMEOUT;
        if expires_at <= now {
            return self.finish_batch(host, queue, batch_id, None);
        }
        let latency = if now - sampled_at < LATENCY_SAMPLE_LIFETIME { latency } else { 0 };
        let delay = MIN_RESEND_DELAY.max(3 * latency)
            << client.resend_count.saturating_sub(FAST_RESEND_COUNT);
        client.resend_count += 1;
        let resend_at = expires_at.min(now + delay.min(MAX_RESEND_DELAY));
        self.schedule_work(resend_at, host, Work::ArbiterTimeout { queue, batch_id });
        self.hosts[host].arbiter_request_count += 1;
        let is_slow = self.has_defect(Defect::SlowArbiter)
            && (batch.calls.iter())
                .any(|call| matches!(call, Call::SwapRecord { record, .. } if record.epoch.0 > 1));
        let delay = match self.arbiter.request_delay {
            _ if is_slow => 4 * SECOND,
            (delay, ends_at) if now < ends_at => delay,
            _ => 0,
        };
        for arrival in self.network.route_packet(now, Node::Host(host), Node::Arbiter) {
            let arrival = arrival + delay;
            self.queue
                .push_event(arrival, Event::ArbiterRequest { batch: batch.clone(), sent_at: now });
        }
    }

    /// Executes a request on its arrival, and replies when the queue before it has been served.
    pub fn execute_batch(&mut self, batch: &Batch, sent_at: Time) {
        if self.now < self.arbiter.read_only_until && !batch.calls.iter().all(Call::is_read) {
            return;
        }
        let answers: Vec<_> =
            batch.calls.iter().map(|call| self.execute_call(batch, call)).collect();
        let compute_cost = |call: &Call| match call {
            Call::ListHosts { .. } | Call::ListLiveness => OPERATION_COST * self.hosts.len() as u64,
            Call::SwapRecord { .. } | Call::PublishStatus => WRITE_COST,
            _ => OPERATION_COST,
        };
        let cost = REQUEST_COST + batch.calls.iter().map(compute_cost).sum::<Time>();
        let cost = if self.arbiter.has_service_time { cost } else { 0 };
        let shard = &mut self.arbiter.shards[batch.queue.shard];
        shard.busy_until = shard.busy_until.max(self.now) + cost;
        let replied_at = shard.busy_until + COMMIT_LATENCY;
        let (host, agent) = (batch.host, Some(batch.agent));
        if let Some(at) =
            self.network.route_packet(replied_at, Node::Arbiter, Node::Host(host)).next()
        {
            let work =
                Work::ArbiterReply { queue: batch.queue, batch_id: batch.id, sent_at, answers };
            self.queue.push_event(at, Event::Host { host, agent, work });
        }
    }

    fn execute_call(&mut self, batch: &Batch, call: &Call) -> Answer {
        let match_index = match call {
            Call::ReadRecord { slot } => self.slots[*slot].match_index,
            Call::SwapRecord { slot, expected, record, requested_at, .. } => {
                self.swap_record(*slot, *expected, record, *requested_at);
                self.slots[*slot].match_index
            }
            Call::RestoreRecord { slot, shard_revision, record } => {
                let match_index = self.slots[*slot].match_index;
                let result = self.restore_record(match_index, *shard_revision, record);
                self.record_result(result);
                match_index
            }
            Call::Locate { request, .. } => request.match_id.0 as usize,
            Call::PublishStatus | Call::Probe { .. } => {
                return Answer::Done;
            }
            Call::RegisterHost(record) => {
                // The client fences a delayed write, so it never undoes that of a later agent.
                let agent = self.hosts[batch.host].agent.as_ref();
                if agent.is_some_and(|agent| agent.identity.agent == batch.agent) {
                    self.arbiter.register_host(batch.host, record.clone());
                }
                return Answer::Done;
            }
            Call::RenewLiveness(liveness) => {
                self.arbiter.renew_liveness(self.now, batch.host, liveness.clone());
                return Answer::Done;
            }
            Call::ListHosts { changed_since } => {
                let (revision, records) = self.arbiter.list_hosts(*changed_since);
                return Answer::Hosts(revision, records);
            }
            Call::ListLiveness => return Answer::Liveness(self.arbiter.list_liveness(self.now)),
        };
        match self.read_entry(match_index) {
            None if self.arbiter.records[match_index].is_some() => {
                Answer::RecordLost(self.arbiter.data_loss.revision)
            }
            entry => Answer::Record(entry),
        }
    }

    fn swap_record(
        &mut self,
        slot: usize,
        expected: Revision,
        record: &MatchRecord,
        requested_at: Time,
    ) {
        let match_index = self.slots[slot].match_index;
        let is_created_again =
            expected == Revision(0) && self.arbiter.records[match_index].is_some();
        let revision = self.read_entry(match_index).map_or(Revision(0), |(_, revision)| revision);
        let is_first = self.arbiter.records[match_index].is_none();
        if (revision != expected || is_created_again) && !self.has_defect(Defect::UnconditionalSwap)
        {
            return;
        }
        trace_event!(
            self,
            "the arbiter stores epoch {} of match {match_index}: {:?}, {:?}, {:?}",
            record.epoch,
            record.list_members().map(|member| &member.host.name).collect::<Vec<_>>(),
            record.cause,
            record.end
        );
        let result = self.check_claim(match_index, record);
        self.record_result(result);
        self.store_record(match_index, record, requested_at);
        self.reach_stage(slot, Stage::ClaimStored);
        if is_first {
            for _ in 0..self.matches[match_index].plan.player_count {
                self.add_player(match_index);
            }
        }
    }

    pub fn store_record(&mut self, match_index: usize, record: &MatchRecord, requested_at: Time) {
        self.observe_stored_record(match_index, record);
        self.log_record(match_index, record, requested_at);
        self.arbiter.records[match_index] =
            Some((Box::new(record.clone()), self.arbiter.issue_revision()));
        self.arbiter.data_loss.add_record(match_index, record);
    }

    fn log_record(&mut self, match_index: usize, record: &MatchRecord, requested_at: Time) {
        let members = self.find_members(record);
        let kind = classify_record(self.arbiter.get_record(match_index), record);
        let replaced = (self.list_members(match_index).into_iter())
            .find(|slot| kind == RecordKind::Takeover || !members.contains(slot));
        self.stored_records.push(StoredRecord {
            stored_at: self.now,
            requested_at,
            kind,
            member_hosts: members.iter().map(|slot| self.slots[*slot].host).collect(),
            replaced_host: replaced.map(|slot| self.slots[slot].host),
            cause: record.cause,
            page_bytes: self.page_bytes,
            outcome: record.end.as_ref().map(|end| end.outcome.clone()),
            final_host: (record.end.as_ref().and_then(|end| end.final_replica))
                .map(|it| self.slots[self.slots_by_replica[&it]].host),
        });
    }

    /// Gives the callers their answers. `reply` also has the time of the answered attempt, and is
    /// absent after a timeout.
    pub fn finish_batch(
        &mut self,
        host: usize,
        queue: QueueId,
        batch_id: u64,
        reply: Option<(Time, Vec<Answer>)>,
    ) {
        let (now, loss_revision) = (self.now, self.arbiter.data_loss.revision);
        let client = &mut self.get_agent_mut(host).arbiter;
        let batch = client.get_queue_mut(queue).batch.take_if(|batch| batch.id == batch_id);
        let Some(batch) = batch else { return };
        let (sent_at, answers) = reply.unzip();
        if let Some(sent_at) = sent_at {
            client.shards[queue.shard].latency_sample = (now, now - sent_at);
            if std::mem::replace(&mut client.loss_revision, loss_revision) != loss_revision {
                self.verify_member_records(host);
            }
        }
        self.flush_queue(host, queue);
        let mut answers = answers.into_iter().flatten();
        for call in &batch.calls {
            match (call, answers.next()) {
                (
                    Call::ReadRecord { slot }
                    | Call::SwapRecord { slot, .. }
                    | Call::RestoreRecord { slot, .. },
                    answer,
                ) => {
                    let reply = match answer {
                        Some(Answer::Record(Some((record, revision)))) => {
                            ArbiterReply::Found(record, revision)
                        }
                        Some(Answer::RecordLost(revision)) => ArbiterReply::RecordLost(revision),
                        Some(_) => ArbiterReply::Missing,
                        None => ArbiterReply::Unavailable,
                    };
                    self.deliver_event(*slot, ReplicaEvent::ArbiterReply(reply));
                }
                (Call::Locate { request, source }, Some(Answer::Record(Some((record, _))))) => {
                    let is_false = self.has_defect(Defect::FalseLocateAnswer);
                    let answer =
                        if is_false { LocateAnswer::Lost } else { LocateAnswer::from(&*record) };
                    let reply = encode_locate_reply(request, &answer);
                    self.send_to_player(host, *source, reply);
                }
                (_, Some(Answer::Hosts(revision, records))) => {
                    self.receive_host_list(host, revision, records)
                }
                (_, Some(Answer::Liveness(records))) => {
                    let agent = self.get_agent_mut(host);
                    agent.placement.replace_liveness(agent.clock.get_host_time(now), &records);
                }
                _ => {}
            }
        }
    }
}
