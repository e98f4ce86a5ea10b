//! Makes the moves that placement advises.

use std::collections::{BTreeSet, VecDeque};

use tokio::task::JoinSet;
use understudy_core::placement::{MovableMember, Rank, RebalanceAdvice, ReplicaCpu};
use understudy_protocol::ids::MatchId;

use super::{CommandError, Node};
use crate::clock::read_host_time;
use crate::mailbox::{SlotView, collect_from_replicas};

/// The number of matches that are skipped because their move timed out, since placement would
/// otherwise advise the same move again. On overflow the oldest gets another attempt.
const MAX_SKIPPED_MATCH_COUNT: usize = 16;

/// Returns the member in `slot`, unless it is under repair, leaves already, is a second spare, or the
/// operator has chosen its host. It comes with its match and its process, and without its CPU.
fn describe_movable_member(slot: &SlotView<'_>) -> Option<(MatchId, u32, MovableMember)> {
    let replica = &slot.replica;
    let descriptor = replica.get_descriptor();
    let is_movable = replica.is_protected()
        && replica.get_departure().is_none()
        && replica.get_rank() != Rank::SecondSpare
        && !descriptor.is_pinned;
    let index = replica.get_configuration().find_member_index(replica.get_id());
    let member = MovableMember {
        index: index.filter(|_| is_movable)?,
        member_agents: replica.list_members().iter().map(|member| member.host.agent).collect(),
        staged_agent: replica.get_staged_host().map(|host| host.agent),
        memory_bytes: descriptor.memory_request_bytes,
        cpu: ReplicaCpu::default(),
    };
    Some((descriptor.id, slot.get_process_id()?, member))
}

impl Node {
    pub(super) async fn run_rebalancer(self) {
        let membership = &self.host.membership;
        let mut skipped_ids = VecDeque::new();
        // Placement bounds the number of moves in progress.
        let (mut moves, mut moving_ids) = (JoinSet::new(), BTreeSet::new());
        loop {
            let delay = membership.get_next_rebalance_time() - read_host_time();
            tokio::select! {
                biased;
                Some(Ok((id, has_timed_out))) = moves.join_next() => {
                    moving_ids.remove(&id);
                    if has_timed_out {
                        skipped_ids.push_front(id);
                        skipped_ids.truncate(MAX_SKIPPED_MATCH_COUNT);
                    }
                    continue;
                }
                () = tokio::time::sleep(delay) => {}
            }
            let members =
                collect_from_replicas(&self.host.mailboxes, describe_movable_member).await;
            let (match_ids, members): (Vec<_>, Vec<_>) = (members.into_iter().flatten())
                .filter(|(id, ..)| !skipped_ids.contains(id) && !moving_ids.contains(id))
                .map(|(id, process_id, member)| {
                    let cpu = self.host.load.find_replica_cpu(process_id).unwrap_or_default();
                    (id, MovableMember { cpu, ..member })
                })
                .unzip();
            if let Some(advice) = membership.advise_rebalance(&members) {
                let id = match_ids[advice.member_index];
                moving_ids.insert(id);
                moves.spawn(self.clone().follow_advice(id, advice));
            }
        }
    }

    /// Returns `id`, and whether the move has timed out.
    async fn follow_advice(self, id: MatchId, advice: RebalanceAdvice) -> (MatchId, bool) {
        let result = self.migrate_to_host(id, advice.target.clone()).await;
        self.host.membership.complete_move(&advice);
        if let Err(error) = &result {
            tracing::warn!(match_id = %id, %error, "cannot rebalance a replica");
        }
        (id, matches!(result, Err(CommandError::MigrationTimeout)))
    }
}
