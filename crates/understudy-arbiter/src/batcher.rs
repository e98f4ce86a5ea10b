//! Combines concurrent transactions into batches, and bounds the load that one client can cause.
//!
//! One batch is in flight at a time, since etcd's cost follows the number of requests. There is no
//! timer: a transaction is sent at once if the batcher is idle, and the next batch forms from the
//! transactions that arrive meanwhile.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{mpsc, oneshot};
use understudy_protocol::ids::Revision;

use crate::backend::Backend;
use crate::error::ArbiterError;
use crate::request::{Batch, Outcome, Transaction, Write};

/// The capacity of a queue: more than one call for each replica and spare of a large host.
/// A call that finds the queue full fails at once as unavailable.
const QUEUE_CAPACITY: usize = 8192;

/// etcd's default `--max-txn-ops`. It bounds the number of nested transactions plus the length of
/// the longest condition or write list among them.
const MAX_OPERATION_COUNT: usize = 128;

/// The limit on the values in a batch. With the keys, a batch stays below etcd's default
/// `--max-request-bytes` of 1.5 MiB.
const MAX_BATCH_VALUE_BYTES: usize = 768 * 1024;

/// The outcome of a transaction, and the revision of the store after it.
type Reply = Result<(Outcome, Revision), ArbiterError>;

struct Call {
    transaction: Transaction,
    time_to_live: Option<Duration>,
    reply: oneshot::Sender<Reply>,
}

/// A queue of transactions.
pub(crate) struct Batcher {
    queue: mpsc::Sender<Call>,
    backend: Arc<Backend>,
}

impl Batcher {
    /// Starts the task that sends batches. It ends when the `Batcher` is dropped.
    pub(crate) fn start_batcher(backend: Arc<Backend>) -> Self {
        let (queue, receiver) = mpsc::channel(QUEUE_CAPACITY);
        tokio::spawn(dispatch_batches(backend.clone(), receiver));
        Self { queue, backend }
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

async fn dispatch_batches(backend: Arc<Backend>, mut queue: mpsc::Receiver<Call>) {
    let mut pending = VecDeque::new();
    loop {
        if pending.is_empty() {
            let Some(call) = queue.recv().await else { return };
            pending.push_back(call);
        }
        while pending.len() < MAX_OPERATION_COUNT
            && let Ok(call) = queue.try_recv()
        {
            pending.push_back(call);
        }
        let (batch, replies) = take_batch(&mut pending);
        if !replies.is_empty() {
            send_batch(&backend, batch, replies).await;
        }
    }
}

/// Removes from `pending` the calls that fit in one batch, and those whose caller has left.
fn take_batch(pending: &mut VecDeque<Call>) -> (Batch, Vec<oneshot::Sender<Reply>>) {
    let mut batch = Batch::default();
    let mut replies = Vec::new();
    let mut written_keys = HashSet::new();
    let (mut value_bytes, mut longest_list) = (0, 0);
    for call in std::mem::take(pending) {
        if call.reply.is_closed() {
            continue;
        }
        let Transaction { conditions, writes, .. } = &call.transaction;
        let next_longest_list = longest_list.max(conditions.len()).max(writes.len());
        let next_value_bytes = value_bytes + writes.iter().map(get_value_bytes).sum::<usize>();
        let fits = replies.len() + 1 + next_longest_list <= MAX_OPERATION_COUNT
            && next_value_bytes <= MAX_BATCH_VALUE_BYTES
            && call.time_to_live == batch.time_to_live
            // etcd fails a whole request that writes one key twice.
            && !writes.iter().any(|write| written_keys.contains(write.get_key()));
        if !fits && !replies.is_empty() {
            pending.push_back(call);
            continue;
        }
        written_keys.extend(writes.iter().map(|write| write.get_key().to_owned()));
        (value_bytes, longest_list) = (next_value_bytes, next_longest_list);
        batch.time_to_live = call.time_to_live;
        batch.transactions.push(call.transaction);
        replies.push(call.reply);
    }
    (batch, replies)
}

fn get_value_bytes(write: &Write) -> usize {
    match write {
        Write::Put { value, .. } => value.len(),
        Write::Delete { .. } => 0,
    }
}

/// Executes `batch`, or abandons it once every caller has left.
async fn send_batch(backend: &Backend, batch: Batch, mut replies: Vec<oneshot::Sender<Reply>>) {
    let all_callers_left = async {
        for reply in &mut replies {
            reply.closed().await;
        }
    };
    let result = tokio::select! {
        result = backend.execute_batch(batch) => result,
        () = all_callers_left => return,
    };
    // A send fails only if that caller has timed out.
    match result {
        Ok(result) => {
            for (reply, outcome) in replies.into_iter().zip(result.outcomes) {
                let _ = reply.send(Ok((outcome, result.revision)));
            }
        }
        Err(rejection) => {
            for reply in replies {
                let _ = reply.send(Err(ArbiterError::Rejected(rejection.0.clone())));
            }
        }
    }
}
