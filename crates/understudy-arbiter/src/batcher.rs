//! Combines concurrent transactions into batches, and bounds the load that one client can cause.
//!
//! One batch is in flight at a time, or two in an urgent queue, since etcd's cost follows the number of
//! requests. The next batch forms from the transactions that arrive meanwhile.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::content::GuardedBackend;
use crate::error::ArbiterError;
use crate::request::{Batch, BatchResult, Outcome, Rejection, Transaction, Write};

/// The capacity of a queue: more than one call for each replica and spare of a large host.
/// A call that finds the queue full fails at once as unavailable.
const QUEUE_CAPACITY: usize = 8192;

/// etcd's default `--max-txn-ops`. It bounds the number of nested transactions plus the length of
/// the longest condition or write list among them. One is left for the write of the witness.
const MAX_OPERATION_COUNT: usize = 128 - 1;

/// The limit on the values in a batch. With the keys, a batch stays below etcd's default
/// `--max-request-bytes` of 1.5 MiB.
const MAX_BATCH_VALUE_BYTES: usize = 768 * 1024;

/// A call that just misses a slow batch waits for all of it. So after a batch that took this long, the
/// next one collects calls for half of that latency.
const SLOW_BATCH_LATENCY: Duration = Duration::from_millis(20);
const MAX_COLLECTION_DELAY: Duration = Duration::from_millis(20);
/// The time for which the latency of a batch applies.
const LATENCY_LIFETIME: Duration = Duration::from_millis(200);

/// The batches that may follow each other without `Pace::min_interval`, so that the requests of one command
/// do not wait in an idle queue.
const MAX_BURST_COUNT: u32 = 4;

type Reply = Result<Outcome, ArbiterError>;

struct Call {
    transaction: Transaction,
    time_to_live: Option<Duration>,
    reply: oneshot::Sender<Reply>,
}

enum BatchEnd {
    /// With this latency.
    Answered(Duration),
    /// These calls must be sent again.
    Interrupted(Vec<Call>),
}

/// When the batches of a queue may leave.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Pace {
    /// Whether a call that just misses a batch leaves at once in a second one, which costs a request.
    pub is_urgent: bool,
    /// The least mean time from one batch to the next.
    pub min_interval: Duration,
}

/// A queue of transactions.
pub(crate) struct Batcher {
    queue: mpsc::Sender<Call>,
    backend: Arc<GuardedBackend>,
    is_idle: watch::Receiver<bool>,
    pace: watch::Sender<Pace>,
}

impl Batcher {
    /// Starts the task that sends batches. It ends when the `Batcher` is dropped.
    pub(crate) fn start_batcher(backend: Arc<GuardedBackend>) -> Self {
        let (pace, pace_receiver) = watch::channel(Pace::default());
        let (queue, receiver) = mpsc::channel(QUEUE_CAPACITY);
        let (idle_sender, is_idle) = watch::channel(true);
        tokio::spawn(dispatch_batches(backend.clone(), pace_receiver, receiver, idle_sender));
        Self { queue, backend, is_idle, pace }
    }

    pub(crate) fn set_pace(&self, pace: Pace) {
        self.pace.send_replace(pace);
    }

    /// Returns once no transaction is queued or in flight.
    pub(crate) async fn wait_until_idle(&self) {
        // This fails only if the runtime is shutting down.
        _ = self.is_idle.clone().wait_for(|&is_idle| is_idle).await;
    }

    /// Executes `transaction`. Dropping the future withdraws it, unless it was already sent.
    pub(crate) async fn execute_transaction(
        &self,
        transaction: Transaction,
        time_to_live: Option<Duration>,
    ) -> Reply {
        let create_error = |cause: &dyn std::fmt::Display| {
            ArbiterError::Unavailable(format!(
                "request queue of {QUEUE_CAPACITY} calls: {cause} ({})",
                self.backend.describe_endpoints()
            ))
        };
        let (reply, receiver) = oneshot::channel();
        self.queue
            .try_send(Call { transaction, time_to_live, reply })
            .map_err(|error| create_error(&error))?;
        receiver.await.map_err(|error| create_error(&error))?
    }
}

async fn dispatch_batches(
    backend: Arc<GuardedBackend>,
    pace: watch::Receiver<Pace>,
    mut queue: mpsc::Receiver<Call>,
    is_idle: watch::Sender<bool>,
) {
    let (mut pending, mut batches) = (VecDeque::new(), JoinSet::new());
    let (mut answered_at, mut latency) = (Instant::now(), Duration::ZERO);
    // The time at which all batches so far would have left, at the least interval.
    let mut paced_until = Instant::now();
    loop {
        let Pace { is_urgent, min_interval } = *pace.borrow();
        if pending.is_empty() || batches.len() > usize::from(is_urgent) {
            let is_now_idle = batches.is_empty() && queue.is_empty();
            is_idle.send_if_modified(|it| std::mem::replace(it, is_now_idle) != is_now_idle);
            tokio::select! {
                Some(Ok(end)) = batches.join_next() => match end {
                    BatchEnd::Answered(duration) => (answered_at, latency) = (Instant::now(), duration),
                    // The resend also carries the calls that have arrived during the election.
                    BatchEnd::Interrupted(calls) => calls.into_iter().rev().for_each(|call| pending.push_front(call)),
                },
                call = queue.recv(), if pending.is_empty() => {
                    let Some(call) = call else { return };
                    is_idle.send_replace(false);
                    pending.push_back(call);
                }
            }
            continue;
        }
        if !is_urgent && latency >= SLOW_BATCH_LATENCY && answered_at.elapsed() < LATENCY_LIFETIME {
            sleep(MAX_COLLECTION_DELAY.min(latency / 2)).await;
        }
        // A full batch gains nothing from a wait.
        let delay =
            (paced_until - Instant::now()).saturating_sub(min_interval * (MAX_BURST_COUNT - 1));
        if !delay.is_zero() && pending.len() + queue.len() < MAX_OPERATION_COUNT {
            sleep(delay).await;
        }
        while pending.len() < MAX_OPERATION_COUNT
            && let Ok(call) = queue.try_recv()
        {
            pending.push_back(call);
        }
        let (batch, calls) = take_batch(&mut pending);
        if !calls.is_empty() {
            let now = Instant::now();
            paced_until =
                (paced_until.max(now) + min_interval).min(now + min_interval * MAX_BURST_COUNT);
            batches.spawn(send_batch(backend.clone(), batch, calls));
        }
    }
}

async fn send_batch(backend: Arc<GuardedBackend>, batch: Batch, mut calls: Vec<Call>) -> BatchEnd {
    let sent_at = Instant::now();
    tokio::select! {
        biased;
        () = backend.wait_for_election() => BatchEnd::Interrupted(calls),
        () = wait_for_cancellation(&mut calls) => BatchEnd::Interrupted(Vec::new()),
        result = backend.execute_guarded_batch(&batch) => {
            // A store that refuses writes, as etcd does under its alarm NOSPACE, still answers reads.
            let is_read = |call: &mut Call| call.transaction.writes.is_empty();
            let has_refused_write = result.is_err() && !calls.iter_mut().all(is_read);
            let reads: Vec<_> = calls.extract_if(.., |call| has_refused_write && is_read(call)).collect();
            send_replies(calls, result);
            if !reads.is_empty() {
                let transactions = reads.iter().map(|call| call.transaction.clone()).collect();
                return Box::pin(send_batch(backend.clone(), Batch { transactions, time_to_live: None }, reads)).await;
            }
            BatchEnd::Answered(sent_at.elapsed())
        }
    }
}

/// Removes from `pending` the calls that fit in one batch, and those whose caller has left.
fn take_batch(pending: &mut VecDeque<Call>) -> (Batch, Vec<Call>) {
    let mut batch = Batch::default();
    let mut calls = Vec::new();
    let mut written_keys = HashSet::new();
    let (mut value_bytes, mut longest_list) = (0, 0);
    for call in std::mem::take(pending) {
        if call.reply.is_closed() {
            continue;
        }
        let Transaction { conditions, writes, .. } = &call.transaction;
        let next_longest_list = longest_list.max(conditions.len()).max(writes.len());
        let next_value_bytes = value_bytes + writes.iter().map(get_value_bytes).sum::<usize>();
        let fits = calls.len() + 1 + next_longest_list <= MAX_OPERATION_COUNT
            && next_value_bytes <= MAX_BATCH_VALUE_BYTES
            && call.time_to_live == batch.time_to_live
            // etcd fails a whole request that writes one key twice.
            && !writes.iter().any(|write| written_keys.contains(write.get_key()));
        if !fits && !calls.is_empty() {
            pending.push_back(call);
            continue;
        }
        written_keys.extend(writes.iter().map(|write| write.get_key().to_owned()));
        (value_bytes, longest_list) = (next_value_bytes, next_longest_list);
        batch.time_to_live = call.time_to_live;
        batch.transactions.push(call.transaction.clone());
        calls.push(call);
    }
    (batch, calls)
}

fn get_value_bytes(write: &Write) -> usize {
    match write {
        Write::Put { value, .. } => value.len(),
        Write::Delete { .. } => 0,
    }
}

/// Returns once every caller has left.
async fn wait_for_cancellation(calls: &mut [Call]) {
    for call in calls {
        call.reply.closed().await;
    }
}

fn send_replies(calls: Vec<Call>, result: Result<BatchResult, Rejection>) {
    let replies = calls.into_iter().map(|call| call.reply);
    // A send fails only if that caller has timed out.
    match result {
        Ok(result) => {
            for (reply, outcome) in replies.zip(result.outcomes) {
                let _ = reply.send(Ok(outcome));
            }
        }
        Err(rejection) => {
            for reply in replies {
                let _ = reply.send(Err(ArbiterError::Rejected(rejection.0.clone())));
            }
        }
    }
}
