//! The commands that other threads send to a shard.

mod agent_filter;
mod slot_view;

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::event::{EventfdFlags, eventfd};
use tokio::sync::{Mutex, mpsc, oneshot};
use understudy_core::replica::{Replica, ReplicaEvent, SnapshotState, StartFailure};
use understudy_protocol::ids::{AgentId, MatchId, ReplicaId, Revision, Step};
use understudy_protocol::records::{MatchRecord, MatchStatus};

pub(crate) use self::agent_filter::AgentFilter;
pub(crate) use self::slot_view::{DepartureWaiter, SlotView};
use crate::spare_pool::HostedProcess;

/// The bound on queued commands: several for each replica of a full host. A sender waits for room.
const MAX_QUEUED_COMMAND_COUNT: usize = 4_096;

/// The first record and status of a match once it is protected and has its spare.
pub(crate) type StartResult = Result<(MatchRecord, MatchStatus), StartFailure>;

/// The request that waits for the start of a match.
pub(crate) struct StartReply {
    /// The generation of the name when the request was made. It conditions the first claim.
    pub name_generation: u64,
    /// The revision of the arbiter shard when that claim was first sent. After a data loss it is not sent again,
    /// since the backup may have taken over in between.
    pub shard_revision: Option<Revision>,
    pub sender: oneshot::Sender<StartResult>,
}

/// A function that runs on the shard, on some of its replicas.
pub(crate) type Visitor = Box<dyn FnOnce(&mut dyn Iterator<Item = SlotView<'_>>) + Send>;

pub(crate) enum Command {
    AddReplica {
        replica: Box<Replica>,
        hosted: Box<HostedProcess>,
        start_reply: Option<StartReply>,
    },
    /// Replaces the process of a replica, and answers whether it has.
    LoadSnapshot(Box<LoadedSnapshot>, oneshot::Sender<anyhow::Result<()>>),
    /// Ignored if the replica no longer exists.
    Event(ReplicaId, ReplicaEvent),
    /// Visits the replicas of one match, which then advance, or only inspects all replicas.
    Visit(Option<MatchId>, Visitor),
}

pub(crate) struct Mailbox {
    commands: mpsc::Sender<Command>,
    /// Held by a queued visit of all replicas. The shard runs all commands before it advances a
    /// replica, so further such visits wait outside the queue.
    inspection_lock: Arc<Mutex<()>>,
    /// The bits of the `AgentFilter` of the agents whose health has changed.
    changed_agent_bits: AtomicU64,
    wake_descriptor: OwnedFd,
}

impl Mailbox {
    pub fn new() -> io::Result<(Self, mpsc::Receiver<Command>)> {
        let (commands, receiver) = mpsc::channel(MAX_QUEUED_COMMAND_COUNT);
        let wake_descriptor = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok((
            Self {
                commands,
                inspection_lock: Arc::default(),
                changed_agent_bits: AtomicU64::new(0),
                wake_descriptor,
            },
            receiver,
        ))
    }

    /// Adds the first `replica` of a match, and waits for its start. Returns `None` if it is removed first.
    pub async fn start_replica(
        &self,
        replica: Box<Replica>,
        hosted: HostedProcess,
        name_generation: u64,
    ) -> Option<StartResult> {
        let (sender, result) = oneshot::channel();
        let start_reply = Some(StartReply { name_generation, shard_revision: None, sender });
        self.send_command(Command::AddReplica { replica, hosted: Box::new(hosted), start_reply })
            .await;
        result.await.ok()
    }

    pub async fn send_command(&self, command: Command) {
        // A shard runs as long as the process.
        let _ = self.commands.send(command).await;
        self.wake_shard();
    }

    /// Runs `visit` on the shard, and returns its result.
    pub async fn visit_replicas<T: Send + 'static>(
        &self,
        match_id: Option<MatchId>,
        visit: impl FnOnce(&mut dyn Iterator<Item = SlotView<'_>>) -> T + Send + 'static,
    ) -> T {
        let guard = match match_id {
            Some(_) => None,
            None => Some(self.inspection_lock.clone().lock_owned().await),
        };
        let (reply, result) = oneshot::channel();
        self.send_command(Command::Visit(
            match_id,
            Box::new(|slots| drop(reply.send((visit(slots), guard)))),
        ))
        .await;
        result.await.expect("a shard runs as long as the process").0
    }

    /// Makes the replicas of the shard that watch `agent` advance. It never blocks.
    pub fn notify_health_change(&self, agent: AgentId) {
        self.changed_agent_bits.fetch_or(AgentFilter::from(agent).0, Ordering::Release);
        self.wake_shard();
    }

    pub fn has_health_change(&self) -> bool {
        self.changed_agent_bits.load(Ordering::Relaxed) != 0
    }

    /// Returns the agents whose health has changed since the previous call, if there is one.
    pub fn take_health_changes(&self) -> Option<AgentFilter> {
        let bits = self.changed_agent_bits.swap(0, Ordering::Acquire);
        (bits != 0).then_some(AgentFilter(bits))
    }

    /// Returns a descriptor for edge-triggered epoll, which need not be read.
    pub fn get_wake_descriptor(&self) -> BorrowedFd<'_> {
        self.wake_descriptor.as_fd()
    }

    fn wake_shard(&self) {
        // The write fails only after 2^64 earlier ones.
        let _ = rustix::io::write(&self.wake_descriptor, &1u64.to_ne_bytes());
    }
}

/// Returns `summarize` of every replica of the shards behind `mailboxes`.
pub(crate) async fn collect_from_replicas<T: Send + 'static>(
    mailboxes: &[Mailbox],
    summarize: impl Fn(&SlotView<'_>) -> T + Clone + Send + 'static,
) -> Vec<T> {
    let mut summaries = Vec::new();
    for mailbox in mailboxes {
        let summarize = summarize.clone();
        summaries.extend(
            mailbox
                .visit_replicas(None, move |slots| {
                    slots.map(|slot| summarize(&slot)).collect::<Vec<T>>()
                })
                .await,
        );
    }
    summaries
}

/// A snapshot that replaces the process of an existing replica.
pub(crate) struct LoadedSnapshot {
    pub replica: ReplicaId,
    /// The process that holds the pages, and their step.
    pub hosted: HostedProcess,
    pub step: Step,
    /// The argument of `Replica::load_snapshot`.
    pub state: SnapshotState,
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn queues_one_visit_of_all_replicas_at_a_time() {
        let (mailbox, mut commands) = Mailbox::new().unwrap();
        let visit_count = 10;
        let visits = (0..visit_count).map(|_| mailbox.visit_replicas(None, |slots| slots.count()));
        let mut visits = pin!(join_all(visits));
        for _ in 0..visit_count {
            assert_eq!(visits.as_mut().now_or_never(), None);
            assert_eq!(commands.len(), 1);
            let Ok(Command::Visit(None, visit)) = commands.try_recv() else { unreachable!() };
            visit(&mut std::iter::empty());
        }
        assert_eq!(visits.await, vec![0; visit_count]);
    }
}
