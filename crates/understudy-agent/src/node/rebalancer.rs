//! Makes the moves that placement advises.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tokio::task::JoinSet;
use understudy_core::detector::PeerHealth;
use understudy_core::placement::{MovableMember, RebalanceAdvice, ReplicaCpu};
use understudy_core::replica::Role;
use understudy_protocol::ids::{AgentId, MatchId};
use understudy_protocol::records::HostIdentity;

use super::{CommandError, Node};
use crate::clock::read_host_time;
use crate::membership::Membership;
use crate::shard::{SlotView, collect_from_replicas};

const WITHDRAWAL_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The number of matches that are skipped because their move timed out, since placement would
/// otherwise advise the same move again. On overflow the oldest gets another attempt.
const MAX_SKIPPED_MATCH_COUNT: usize = 16;

/// Returns the member in `slot`, unless it is under repair or the operator has chosen its host.
/// It comes with its match and its process, and without its CPU.
fn describe_movable_member(slot: &SlotView<'_>) -> Option<(MatchId, u32, MovableMember)> {
    let replica = &slot.replica;
    let descriptor = replica.get_descriptor();
    let peer = replica.get_peer().filter(|_| replica.is_protected() && !descriptor.is_pinned)?;
    let member = MovableMember {
        is_primary: replica.get_role() == Role::Primary,
        peer: peer.host.agent,
        spare_host: replica.get_status().spare_host,
        is_spare_replaying: replica.get_spare().is_some_and(|spare| spare.replica.is_some()),
        memory_bytes: descriptor.memory_request_bytes,
        cpu: ReplicaCpu::default(),
    };
    Some((descriptor.id, slot.get_process_id()?, member))
}

/// Returns whether the host of `agent` runs and accepts replicas. A draining host is also cordoned.
fn is_target_available(membership: &Membership, agent: AgentId) -> bool {
    membership.get_health(agent) != PeerHealth::Failed
        && membership.find_host(agent).is_some_and(|host| !host.is_cordoned && host.fault.is_none())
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
                let (id, peer) =
                    (match_ids[advice.member_index], members[advice.member_index].peer);
                moving_ids.insert(id);
                moves.spawn(self.clone().follow_advice(id, peer, advice));
            }
        }
    }

    /// Returns `id`, and whether the move has timed out.
    async fn follow_advice(
        self,
        id: MatchId,
        peer: AgentId,
        advice: RebalanceAdvice,
    ) -> (MatchId, bool) {
        let result = self.move_member(id, peer, advice.target.clone()).await;
        self.host.membership.complete_move(&advice);
        if let Err(error) = &result {
            tracing::warn!(match_id = %id, %error, "cannot rebalance a replica");
        }
        (id, matches!(result, Err(CommandError::MigrationTimeout)))
    }

    /// Withdraws the move if `target` fails or stops accepting replicas, or if the other member is no
    /// longer on `peer`.
    async fn move_member(
        &self,
        id: MatchId,
        peer: AgentId,
        target: HostIdentity,
    ) -> Result<(), CommandError> {
        let host = self.host.clone();
        let withdrawal = async move {
            while is_target_available(&host.membership, target.agent) {
                tokio::time::sleep(WITHDRAWAL_POLL_INTERVAL).await;
                let has_other_peer = host.get_mailbox(id).visit_replicas(Some(id), move |slots| {
                    slots
                        .filter_map(|slot| Some(slot.replica.get_peer()?.host.agent))
                        .any(|other| other != peer)
                });
                if has_other_peer.await {
                    return CommandError::MigrationSuperseded;
                }
            }
            CommandError::MigrationTargetFailed
        };
        // Even the spare is named, or the other member would choose another host if it failed.
        self.migrate_until(id, Some(target.name), withdrawal).await
    }
}
