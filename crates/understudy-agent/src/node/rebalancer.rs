//! Makes the moves that placement advises, one at a time.

use std::collections::VecDeque;
use std::time::Duration;

use understudy_core::detector::PeerHealth;
use understudy_core::placement::MovableMember;
use understudy_core::replica::Role;
use understudy_protocol::ids::{AgentId, MatchId};
use understudy_protocol::records::HostIdentity;

use super::{CommandError, Node};
use crate::clock::read_host_time;
use crate::shard::{Slot, collect_from_replicas};

const WITHDRAWAL_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The number of matches that are skipped because their move timed out, since placement would
/// otherwise advise the same move again. On overflow the oldest gets another attempt.
const MAX_SKIPPED_MATCH_COUNT: usize = 16;

/// Returns the member in `slot`, unless it is under repair or the operator has chosen its host.
fn describe_movable_member(slot: &Slot) -> Option<(MatchId, MovableMember)> {
    let replica = &slot.replica;
    let descriptor = replica.get_descriptor();
    let peer = replica.get_peer().filter(|_| replica.is_protected() && !descriptor.is_pinned)?;
    let member = MovableMember {
        is_primary: replica.get_role() == Role::Primary,
        peer: peer.host.agent,
        spare_host: replica.get_status().spare_host,
        memory_bytes: descriptor.memory_request_bytes,
    };
    Some((descriptor.id, member))
}

impl Node {
    pub(super) async fn run_rebalancer(self) {
        let membership = &self.host.membership;
        let mut skipped_ids = VecDeque::new();
        loop {
            tokio::time::sleep(membership.get_next_rebalance_time() - read_host_time()).await;
            let members = collect_from_replicas(&self.host, describe_movable_member).await;
            let (match_ids, members): (Vec<_>, Vec<_>) =
                members.into_iter().flatten().filter(|(id, _)| !skipped_ids.contains(id)).unzip();
            if let Some(advice) = membership.advise_rebalance(&members) {
                let id = match_ids[advice.member_index];
                if let Err(error) =
                    self.move_member(id, members[advice.member_index].peer, advice.target).await
                {
                    tracing::warn!(match_id = %id, %error, "cannot rebalance a replica");
                    if matches!(error, CommandError::MigrationTimeout) {
                        skipped_ids.push_front(id);
                        skipped_ids.truncate(MAX_SKIPPED_MATCH_COUNT);
                    }
                }
                membership.complete_move();
            }
        }
    }

    /// Withdraws the move if `target` fails, or if the other member is no longer on `peer`.
    async fn move_member(
        &self,
        id: MatchId,
        peer: AgentId,
        target: HostIdentity,
    ) -> Result<(), CommandError> {
        let host = self.host.clone();
        let withdrawal = async move {
            while host.membership.get_health(target.agent) != PeerHealth::Failed {
                tokio::time::sleep(WITHDRAWAL_POLL_INTERVAL).await;
                let has_other_peer = host.get_mailbox(id).visit_replicas(Some(id), move |slots| {
                    slots
                        .filter_map(|slot| slot.replica.get_peer())
                        .any(|other| other.host.agent != peer)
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
