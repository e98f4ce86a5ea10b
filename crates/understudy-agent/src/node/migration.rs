//! Planned moves: one replica, or all replicas of the host.

use std::collections::HashSet;
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{FutureExt, Stream, StreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, MissedTickBehavior};
use tokio_util::sync::CancellationToken;
use understudy_core::detector::PeerHealth;
use understudy_core::replica::{Replica, Role};
use understudy_protocol::ids::{AgentId, MatchId};
use understudy_protocol::records::HostIdentity;
use understudy_protocol::replication::Departure;

use super::{CommandError, Node};
use crate::clock::read_host_time;
use crate::eviction::evict_replica;
use crate::mailbox::{SlotView, collect_from_replicas};
use crate::membership::Membership;

/// The time after which a request to be replaced is withdrawn.
const MIGRATION_TIMEOUT: Duration = Duration::from_secs(60);

/// The time for which the move of a backup to a named host may delay the drain of its primary.
const MAX_DRAIN_DELAY: Duration = Duration::from_secs(5);

/// The number of replicas that leave a draining host at once. Each costs its primary one copy,
/// and few enough of those share a link that none delays another. A move stops counting when it would
/// delay the later ones beyond the pacing time, since it may have no target.
const DRAIN_CONCURRENCY: usize = 6;

/// The interval between the moves of a drain. Faster ones would
/// copy so many matches at once that the partners delay their ticks. See journal/drain.md.
const MAX_MOVE_INTERVAL: Duration = Duration::from_millis(45);

/// The interval is shorter if the moves would otherwise not all start within this time, and within
/// half of `drain_timeout`.
const MAX_DRAIN_PACING_TIME: Duration = Duration::from_secs(15);

/// The resolution of the timers of tokio.
const MIN_MOVE_INTERVAL: Duration = Duration::from_millis(1);

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The time in which heartbeats tell the members on other hosts of a cordon or a drain. Until then
/// they could still choose this host, which accepts their transfers for the sake of repairs.
const ANNOUNCEMENT_TIME: Duration = Duration::from_millis(250);

/// Returns the share of one move in the time within which all moves start.
fn compute_pacing_share(replica_count: usize, drain_timeout: Duration) -> Duration {
    MAX_DRAIN_PACING_TIME.min(drain_timeout / 2).div_f64(replica_count.max(1) as f64)
}

/// Yields `match_ids` at the pace of a drain. The time that a slow move takes is not made up.
fn pace_moves(match_ids: Vec<MatchId>, drain_timeout: Duration) -> impl Stream<Item = MatchId> {
    let share = compute_pacing_share(match_ids.len(), drain_timeout);
    let mut interval = tokio::time::interval(share.clamp(MIN_MOVE_INTERVAL, MAX_MOVE_INTERVAL));
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    stream::unfold((match_ids.into_iter(), interval), async |(mut match_ids, mut interval)| {
        let id = match_ids.next()?;
        interval.tick().await;
        Some((id, (match_ids, interval)))
    })
}

/// Spawns `create_move` for each of `match_ids`, all within the pacing time.
async fn start_moves<F: Future<Output = ()> + Send + 'static>(
    match_ids: Vec<MatchId>,
    drain_timeout: Duration,
    create_move: impl Fn(MatchId) -> F,
) {
    let max_wait = compute_pacing_share(match_ids.len(), drain_timeout) * DRAIN_CONCURRENCY as u32;
    let start_move = |id| tokio::time::timeout(max_wait, tokio::spawn(create_move(id)));
    let moves = pace_moves(match_ids, drain_timeout).map(start_move);
    moves.buffer_unordered(DRAIN_CONCURRENCY).count().await;
}

/// Returns whether the host of `agent` runs and accepts replicas. A draining host is also cordoned.
fn is_target_available(membership: &Membership, agent: AgentId) -> bool {
    membership.get_health(agent) != PeerHealth::Failed
        && membership.find_host(agent).is_some_and(|host| !host.is_cordoned && host.fault.is_none())
}

impl Node {
    /// Moves the member of the match away from this host, and returns when it has left. A primary hands
    /// over first. `target_host` then takes the index of the member in the record; if it has a later member,
    /// or no other host is suitable, the member on this host takes a later index instead of leaving.
    pub async fn migrate_replica(
        &self,
        id: MatchId,
        target_host: Option<String>,
    ) -> Result<(), CommandError> {
        self.depart_until(id, Departure::Migration(target_host), pending()).await
    }

    /// Migrates to the host that placement chooses, unless all `target_agents` fail or stop accepting replicas.
    pub(crate) async fn migrate_while_available(
        &self,
        id: MatchId,
        target_agents: Vec<AgentId>,
    ) -> Result<(), CommandError> {
        let withdrawal = self.clone().wait_for_loss_of_targets(target_agents);
        self.depart_until(id, Departure::Migration(None), withdrawal).await
    }

    /// Returns once none of `agents` runs and accepts replicas.
    async fn wait_for_loss_of_targets(self, agents: Vec<AgentId>) -> CommandError {
        while agents.iter().any(|&agent| is_target_available(&self.host.membership, agent)) {
            tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
        }
        CommandError::MigrationTargetFailed
    }

    /// Migrates to `target`, unless that fails, stops accepting replicas, or comes to separate the members less well.
    pub(super) async fn migrate_to_host(
        &self,
        id: MatchId,
        target: HostIdentity,
    ) -> Result<(), CommandError> {
        let withdrawal = self.clone().wait_for_loss_of_targets(vec![target.agent]);
        self.depart_until(id, Departure::Relocation(target.name), withdrawal).await
    }

    /// Returns once the follower of the match `id` on this host has had its primary on a draining host for
    /// `MAX_DRAIN_DELAY`. No primary hands over to a follower that leaves, and its target may never have room.
    async fn wait_for_blocked_drain(&self, id: MatchId) {
        let mut unblocked_at = Instant::now();
        while unblocked_at.elapsed() < MAX_DRAIN_DELAY {
            tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
            let primary_agent = self.host.get_mailbox(id).visit_replicas(Some(id), |mut slots| {
                let slot = (&mut slots).find(|slot| slot.replica.get_role() == Role::Follower)?;
                Some(slot.replica.get_configuration().get_primary().host.agent)
            });
            if !primary_agent.await.is_some_and(|agent| self.host.membership.is_draining(agent)) {
                unblocked_at = Instant::now();
            }
        }
    }

    /// Makes the replica of the match leave, and withdraws that when `withdrawal` returns the reason.
    async fn depart_until(
        &self,
        id: MatchId,
        departure: Departure,
        withdrawal: impl Future<Output = CommandError> + Send + 'static,
    ) -> Result<(), CommandError> {
        let (mailbox, has_target) =
            (self.host.get_mailbox(id), departure.get_host_name().is_some());
        let removal = mailbox
            .visit_replicas(Some(id), |slots| {
                let mut slot = slots.min_by_key(|slot| slot.replica.get_rank())?;
                Some(slot.request_departure(departure))
            })
            .await
            .ok_or(CommandError::NotHosted)?;
        // The task withdraws the request even if the caller has stopped waiting.
        let node = self.clone();
        let migration = tokio::spawn(async move {
            let result = tokio::select! {
                _ = removal => Ok(()),
                () = tokio::time::sleep(MIGRATION_TIMEOUT) => Err(CommandError::MigrationTimeout),
                error = withdrawal => Err(error),
                () = node.wait_for_blocked_drain(id), if has_target => {
                    Err(CommandError::MigrationDelaysDrain)
                }
            };
            let update = node.host.get_mailbox(id).visit_replicas(Some(id), move |slots| {
                slots.for_each(|mut slot| slot.update_departure())
            });
            update.await;
            result
        });
        migration.await.unwrap_or(Err(CommandError::MigrationTimeout))
    }

    /// Cordons the host, and returns once no later start can use it.
    pub async fn cordon_host(&self) {
        self.host.membership.set_cordoned(true);
        tokio::time::sleep(ANNOUNCEMENT_TIME).await;
    }

    /// Cordons the host, moves every replica away, and returns when it is empty. It waits for as long
    /// as no other host has room, and fails if the host is uncordoned. A repair can still use the host.
    pub async fn drain_host(&self) -> Result<(), CommandError> {
        self.host.membership.start_drain();
        let wait_for_uncordon = async {
            while self.host.is_draining() {
                tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            () = self.move_all_replicas() => Ok(()),
            () = wait_for_uncordon => Err(CommandError::DrainCancelled),
        }
    }

    /// Returns when the host is empty. Dropping the future withdraws its moves.
    async fn move_all_replicas(&self) {
        let host = &self.host;
        let announced_at = read_host_time() + ANNOUNCEMENT_TIME;
        let cancellation = CancellationToken::new();
        let _guard = cancellation.drop_guard_ref();
        let moving_ids = Arc::<Mutex<HashSet<MatchId>>>::default();
        let create_move = |id| {
            let (node, moving_ids) = (self.clone(), moving_ids.clone());
            let cancelled = cancellation.clone().cancelled_owned();
            let withdrawal = cancelled.map(|()| CommandError::DrainCancelled);
            async move {
                let result = node.depart_until(id, Departure::Drain, withdrawal).await;
                if let Err(error @ CommandError::MigrationTimeout) = result {
                    tracing::warn!(match_id = %id, %error, "cannot drain a replica");
                }
                moving_ids.lock().remove(&id);
            }
        };
        loop {
            let get_match_id = |slot: &SlotView<'_>| slot.replica.get_descriptor().id;
            let replicas = collect_from_replicas(&host.mailboxes, get_match_id).await;
            let mut match_ids = replicas.clone();
            match_ids.retain(|id| moving_ids.lock().insert(*id));
            start_moves(match_ids, host.drain_timeout, create_move).await;
            // The primaries have seen the drain in the heartbeats, and stage their pages elsewhere.
            host.spares.remove_expired(true);
            if replicas.is_empty()
                && host.spares.list_spares().is_empty()
                && read_host_time() >= announced_at
            {
                return;
            }
            tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
        }
    }

    /// Returns a number that grows whenever this host gets a primary or a backup.
    pub(crate) fn get_admission_count(&self) -> u64 {
        self.host.load.get_admission_count()
    }

    /// Ends the learners of this draining host. Once it runs no match process, it refuses all replicas
    /// for good. Returns false, and leaves it open, if it holds a member or its admission count has changed.
    pub(crate) async fn close_host(&self, expected_admission_count: u64) -> bool {
        self.host.results.exports.set_exit_waiting(true);
        let is_closed = self.close_when_empty(expected_admission_count).await;
        self.host.results.exports.set_exit_waiting(is_closed);
        is_closed
    }

    async fn close_when_empty(&self, expected_admission_count: u64) -> bool {
        let host = &self.host;
        while self.get_admission_count() == expected_admission_count {
            let describe_slot = |slot: &SlotView<'_>| {
                (slot.replica.get_descriptor().id, slot.is_member_or_candidate())
            };
            let replicas = collect_from_replicas(&host.mailboxes, describe_slot).await;
            if replicas.iter().any(|(_, is_member_or_candidate)| *is_member_or_candidate) {
                return false;
            }
            let is_learner = |replica: &Replica| replica.get_role() == Role::Learner;
            join_all(replicas.iter().map(|(id, _)| evict_replica(host, *id, is_learner))).await;
            host.spares.remove_expired(true);
            // An incoming transfer holds a reservation.
            if replicas.is_empty() && host.load.try_close(expected_admission_count) {
                return true;
            }
            tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_drain_spaces_its_moves_within_a_bounded_time() {
        let cases =
            [(0, 60, 0), (301, 60, 13_500), (3_000, 60, 14_995), (250, 10, 4_980), (3, 0, 2)];
        for (replica_count, timeout_seconds, expected_milliseconds) in cases {
            let started_at = Instant::now();
            let moves =
                pace_moves(vec![MatchId(1); replica_count], Duration::from_secs(timeout_seconds));
            assert_eq!(moves.count().await, replica_count);
            assert_eq!(started_at.elapsed().as_millis(), expected_milliseconds);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn moves_that_never_finish_do_not_delay_the_others_beyond_the_pacing_time() {
        for replica_count in [7, 24, 300] {
            let (started_at, start_times) = (Instant::now(), Mutex::new(Vec::new()));
            let create_move = |_| {
                start_times.lock().push(started_at.elapsed());
                tokio::time::sleep(MIGRATION_TIMEOUT)
            };
            start_moves(vec![MatchId(1); replica_count], Duration::from_secs(60), create_move)
                .await;
            let start_times = start_times.into_inner();
            assert_eq!(start_times.len(), replica_count);
            assert!(start_times[replica_count - 1] <= MAX_DRAIN_PACING_TIME, "{start_times:?}");
        }
    }
}
