//! Planned moves: one replica, or all replicas of the host.

use std::time::Duration;

use futures_util::{Stream, StreamExt, stream};
use tokio::time::MissedTickBehavior;
use understudy_core::replica::ReplicaEvent;
use understudy_protocol::ids::MatchId;

use super::{CommandError, Node};
use crate::clock::read_host_time;
use crate::shard::{Command, SlotView, collect_from_replicas};

/// The time after which a request to be replaced is withdrawn.
const MIGRATION_TIMEOUT: Duration = Duration::from_secs(60);

/// The number of replicas that leave a draining host at once. Each costs its other member one seeding,
/// and few enough of those share a link that none delays another.
const DRAIN_CONCURRENCY: usize = 6;

/// The interval between the moves of a drain. Each move consumes a spare, and faster ones would
/// restage so many matches at once that the partners delay their ticks. See journal/drain.md.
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

fn compute_move_interval(replica_count: usize, drain_timeout: Duration) -> Duration {
    let pacing_time = MAX_DRAIN_PACING_TIME.min(drain_timeout / 2);
    pacing_time.div_f64(replica_count.max(1) as f64).clamp(MIN_MOVE_INTERVAL, MAX_MOVE_INTERVAL)
}

/// Yields `match_ids` at the pace of a drain. The time that a slow move takes is not made up.
fn pace_moves(match_ids: Vec<MatchId>, drain_timeout: Duration) -> impl Stream<Item = MatchId> {
    let mut interval = tokio::time::interval(compute_move_interval(match_ids.len(), drain_timeout));
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    stream::unfold((match_ids.into_iter(), interval), async |(mut match_ids, mut interval)| {
        let id = match_ids.next()?;
        interval.tick().await;
        Some((id, (match_ids, interval)))
    })
}

impl Node {
    /// Moves the member of the match away from this host, and returns when it has left. A primary hands
    /// over to its backup. The new backup goes to `target_host`, if that is given.
    pub async fn migrate_replica(
        &self,
        id: MatchId,
        target_host: Option<String>,
    ) -> Result<(), CommandError> {
        self.migrate_until(id, target_host, std::future::pending()).await
    }

    /// Does the same, and withdraws the request when `withdrawal` returns the reason.
    pub(super) async fn migrate_until(
        &self,
        id: MatchId,
        target_host: Option<String>,
        withdrawal: impl Future<Output = CommandError> + Send + 'static,
    ) -> Result<(), CommandError> {
        let mailbox = self.host.get_mailbox(id);
        let (replica, removal) = mailbox
            .visit_replicas(Some(id), |slots| {
                let mut slot = (slots.filter(|slot| slot.is_member_or_candidate()))
                    .min_by_key(|slot| slot.replica.is_candidate())?;
                slot.replica
                    .handle_event(read_host_time(), ReplicaEvent::RequestMigration(target_host));
                Some((slot.replica.get_id(), slot.watch_removal()))
            })
            .await
            .ok_or(CommandError::NotHosted)?;
        // The task withdraws the request even if the caller has stopped waiting.
        let host = self.host.clone();
        let migration = tokio::spawn(async move {
            let result = tokio::select! {
                _ = removal => Ok(()),
                () = tokio::time::sleep(MIGRATION_TIMEOUT) => Err(CommandError::MigrationTimeout),
                error = withdrawal => Err(error),
            };
            host.get_mailbox(id)
                .send_command(Command::Event(replica, ReplicaEvent::CancelMigration))
                .await;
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
    /// as no other host has room, unless the host is uncordoned.
    pub async fn drain_host(&self) {
        let host = &self.host;
        host.membership.start_drain();
        let announced_at = read_host_time() + ANNOUNCEMENT_TIME;
        let is_draining = || host.is_draining();
        while is_draining() {
            let find_member = |slot: &SlotView<'_>| {
                slot.is_member_or_candidate().then(|| slot.replica.get_descriptor().id)
            };
            let replicas = collect_from_replicas(&host.mailboxes, find_member).await;
            pace_moves(replicas.iter().flatten().copied().collect(), host.drain_timeout)
                .take_while(|_| std::future::ready(is_draining()))
                .for_each_concurrent(DRAIN_CONCURRENCY, async |id| {
                    if let Err(error @ CommandError::MigrationTimeout) =
                        self.migrate_replica(id, None).await
                    {
                        tracing::warn!(match_id = %id, %error, "cannot drain a replica");
                    }
                })
                .await;
            // The primaries have seen the drain in the heartbeats, and move their spares themselves.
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
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_drain_spaces_its_moves_within_a_bounded_time() {
        let cases =
            [(0, 60, 0), (301, 60, 13_500), (3_000, 60, 14_995), (250, 10, 4_980), (3, 0, 2)];
        for (replica_count, timeout_seconds, expected_milliseconds) in cases {
            let started_at = tokio::time::Instant::now();
            let moves =
                pace_moves(vec![MatchId(1); replica_count], Duration::from_secs(timeout_seconds));
            assert_eq!(moves.count().await, replica_count);
            assert_eq!(started_at.elapsed().as_millis(), expected_milliseconds);
        }
    }
}
