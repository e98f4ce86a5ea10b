//! The arbiter as one linearizable store with a queue, and the batching client of each agent.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;

use understudy_core::replica::{ArbiterReply, ReplicaEvent};
use understudy_protocol::ids::{AgentId, Revision};
use understudy_protocol::player::{LocateAnswer, LocateRequest, encode_locate_reply};
use understudy_protocol::records::{HostLiveness, HostRecord, MatchRecord};

use crate::network::Node;
use crate::scenario::{Defect, Scenario, Stage};
use crate::time::{MICROSECOND, MILLISECOND, SECOND, Time};
use crate::world::{Event, Work, World, trace_event};

/// The service time of etcd, fitted to `journal/arbiter-client.md`: 12,000 operations took 1,400 ms
/// in as many requests, and 336 ms in about 2,200.
const REQUEST_COST: Time = 109 * MICROSECOND;
const OPERATION_COST: Time = 8 * MICROSECOND;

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
const LIVENESS_TIME_TO_LIVE: Time = 10 * SECOND;

pub(crate) enum Call {
    ReadRecord { slot: usize },
    SwapRecord { slot: usize, expected: Revision, record: Box<MatchRecord> },
    PublishStatus,
    Probe,
    Locate { request: Box<LocateRequest>, source: SocketAddr },
    RegisterHost(Arc<HostRecord>),
    RenewLiveness(HostLiveness),
    ListHosts { changed_since: u64 },
    ListLiveness,
}

pub(crate) enum Answer {
    Done,
    Record(Option<(Box<MatchRecord>, Revision)>),
    Hosts(u64, Vec<Arc<HostRecord>>),
    Liveness(Vec<HostLiveness>),
}

pub(crate) struct Batch {
    id: u64,
    host: usize,
    agent: AgentId,
    sent_at: Time,
    calls: Vec<Call>,
}

/// One batch is in flight at a time, and is resent until it is answered or times out.
#[derive(Default)]
pub(crate) struct ArbiterClient {
    /// Bounded by one call per replica and per player.
    pending_calls: VecDeque<Call>,
    batch: Option<Rc<Batch>>,
    resend_count: u32,
    /// The arrival and the latency of the latest reply.
    latency_sample: (Time, Time),
}

impl ArbiterClient {
    /// Returns whether the arbiter has answered lately.
    pub fn is_answering(&self, now: Time) -> bool {
        self.latency_sample.0 > 0 && now - self.latency_sample.0 < EVIDENCE_LIFETIME
    }

    /// Returns whether the evidence for `is_answering` would expire without a request.
    pub fn needs_probe(&self, now: Time) -> bool {
        self.batch.is_none() && now - self.latency_sample.0 > EVIDENCE_LIFETIME / 4
    }

    /// Returns whether a request of the player at `address` waits to be sent. The agent merges those.
    pub fn has_pending_locate(&self, address: SocketAddr) -> bool {
        (self.pending_calls.iter())
            .any(|call| matches!(call, Call::Locate { source, .. } if *source == address))
    }
}

pub(crate) struct Arbiter {
    revision: u64,
    records: Vec<Option<(Box<MatchRecord>, Revision)>>,
    hosts: Vec<Option<(u64, Arc<HostRecord>)>>,
    /// Each with its expiry.
    liveness: Vec<Option<(Time, HostLiveness)>>,
    busy_until: Time,
}

impl Arbiter {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            revision: 0,
            records: vec![None; scenario.matches.len()],
            hosts: vec![None; scenario.cluster.host_count],
            liveness: vec![None; scenario.cluster.host_count],
            busy_until: 0,
        }
    }

    pub fn get_record(&self, match_index: usize) -> Option<&MatchRecord> {
        self.records[match_index].as_ref().map(|(record, _)| &**record)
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
    pub fn call_arbiter(&mut self, host: usize, calls: impl IntoIterator<Item = Call>) {
        self.get_agent_mut(host).arbiter.pending_calls.extend(calls);
        let (id, sent_at) = (self.random.u64(..), self.now);
        let agent = self.get_agent_mut(host);
        let client = &mut agent.arbiter;
        if client.batch.is_none() && !client.pending_calls.is_empty() {
            let call_count = client.pending_calls.len().min(MAX_BATCH_CALL_COUNT);
            let calls = client.pending_calls.drain(..call_count).collect();
            let agent = agent.identity.agent;
            client.resend_count = 0;
            client.batch = Some(Rc::new(Batch { id, host, agent, sent_at, calls }));
            self.resend_batch(host, id);
        }
    }

    pub fn resend_batch(&mut self, host: usize, batch_id: u64) {
        let now = self.now;
        let client = &mut self.get_agent_mut(host).arbiter;
        let Some(batch) = client.batch.clone().filter(|batch| batch.id == batch_id) else { return };
        let expires_at = batch.sent_at + CALL_TIMEOUT;
        if expires_at <= now {
            return self.finish_batch(host, batch_id, None);
        }
        let (sampled_at, latency) = client.latency_sample;
        let latency = if now - sampled_at < LATENCY_SAMPLE_LIFETIME { latency } else { 0 };
        let delay = MIN_RESEND_DELAY.max(3 * latency)
            << client.resend_count.saturating_sub(FAST_RESEND_COUNT);
        client.resend_count += 1;
        let resend_at = expires_at.min(now + delay.min(MAX_RESEND_DELAY));
        self.schedule_work(resend_at, host, Work::ArbiterTimeout { batch_id });
        self.hosts[host].arbiter_request_count += 1;
        let is_slow = self.has_defect(Defect::SlowArbiter)
            && (batch.calls.iter())
                .any(|call| matches!(call, Call::SwapRecord { record, .. } if record.epoch.0 > 1));
        for arrival in self.network.route_packet(now, Node::Host(host), Node::Arbiter) {
            let arrival = if is_slow { arrival + 4 * SECOND } else { arrival };
            self.queue
                .push_event(arrival, Event::ArbiterRequest { batch: batch.clone(), sent_at: now });
        }
    }

    /// Executes a request on its arrival, and replies when the queue before it has been served.
    pub fn execute_batch(&mut self, batch: &Batch, sent_at: Time) {
        let answers: Vec<_> =
            batch.calls.iter().map(|call| self.execute_call(batch, call)).collect();
        let count_operations = |answer: &Answer| match answer {
            Answer::Hosts(..) | Answer::Liveness(_) => self.hosts.len() as u64,
            _ => 1,
        };
        let cost =
            REQUEST_COST + OPERATION_COST * answers.iter().map(count_operations).sum::<u64>();
        self.arbiter.busy_until = self.arbiter.busy_until.max(self.now) + cost;
        let replied_at = self.arbiter.busy_until + COMMIT_LATENCY;
        let (host, agent) = (batch.host, Some(batch.agent));
        if let Some(at) =
            self.network.route_packet(replied_at, Node::Arbiter, Node::Host(host)).next()
        {
            let work = Work::ArbiterReply { batch_id: batch.id, sent_at, answers };
            self.queue.push_event(at, Event::Host { host, agent, work });
        }
    }

    fn execute_call(&mut self, batch: &Batch, call: &Call) -> Answer {
        let match_index = match call {
            Call::ReadRecord { slot } => self.slots[*slot].match_index,
            Call::SwapRecord { slot, expected, record } => {
                self.swap_record(*slot, *expected, record);
                self.slots[*slot].match_index
            }
            Call::Locate { request, .. } => request.match_id.0 as usize,
            Call::PublishStatus | Call::Probe => return Answer::Done,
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
        Answer::Record(self.arbiter.records[match_index].clone())
    }

    fn swap_record(&mut self, slot: usize, expected: Revision, record: &MatchRecord) {
        let match_index = self.slots[slot].match_index;
        let stored = &self.arbiter.records[match_index];
        if stored.as_ref().map_or(Revision(0), |(_, revision)| *revision) != expected
            && !self.has_defect(Defect::UnconditionalSwap)
        {
            return;
        }
        trace_event!(
            self,
            "the arbiter stores epoch {} of match {match_index}: {} and {}, {:?}, {:?}",
            record.epoch,
            record.primary.host.name,
            record.backup.host.name,
            record.cause,
            record.end
        );
        let result = self.check_claim(match_index, record);
        self.record_result(result);
        self.arbiter.revision += 1;
        self.arbiter.records[match_index] =
            Some((Box::new(record.clone()), Revision(self.arbiter.revision)));
        self.reach_stage(slot, Stage::ClaimStored);
        if record.epoch.0 == 1 {
            for _ in 0..self.matches[match_index].plan.player_count {
                self.add_player(match_index);
            }
        }
    }

    /// Gives the callers their answers. `reply` also has the time of the answered attempt, and is
    /// absent after a timeout.
    pub fn finish_batch(&mut self, host: usize, batch_id: u64, reply: Option<(Time, Vec<Answer>)>) {
        let now = self.now;
        let client = &mut self.get_agent_mut(host).arbiter;
        let Some(batch) = client.batch.take_if(|batch| batch.id == batch_id) else { return };
        let (sent_at, answers) = reply.unzip();
        if let Some(sent_at) = sent_at {
            client.latency_sample = (now, now - sent_at);
        }
        self.call_arbiter(host, []);
        let mut answers = answers.into_iter().flatten();
        for call in &batch.calls {
            match (call, answers.next()) {
                (Call::ReadRecord { slot } | Call::SwapRecord { slot, .. }, answer) => {
                    self.slots[*slot].history.is_claiming &= answer.is_none();
                    let reply = match answer {
                        Some(Answer::Record(Some((record, revision)))) => {
                            ArbiterReply::Found(record, revision)
                        }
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
