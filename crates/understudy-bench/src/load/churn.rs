//! Starts and ends short-lived matches, which have no players, at a constant rate.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use tokio::time::sleep;
use understudy_protocol::time::WallTime;

use super::operations::OperationLog;
use super::plan::MatchPlan;
use super::starter::MatchStarter;
use crate::clock::read_wall_time;
use crate::recording::OperationKind;

/// The time between the start and the stop of each match.
const MATCH_LIFETIME: Duration = Duration::from_secs(5);
/// The time that is left for the last start and its stop, besides the lifetime.
const END_MARGIN: Duration = Duration::from_secs(3);
/// With this many matches in progress, further starts are delayed.
const MAX_MATCH_COUNT: usize = 4096;

/// Starts the match `create_plan(index)` at each of `start_times` that lets it end before `ended_at`.
/// Successive matches use successive `starters`.
pub async fn run_churn(
    starters: &[MatchStarter],
    start_times: impl Iterator<Item = WallTime>,
    ended_at: WallTime,
    create_plan: impl Fn(usize) -> MatchPlan,
    log: &OperationLog,
) {
    let run_match = async |index: usize| {
        let (starter, plan) = (&starters[index % starters.len()], create_plan(index));
        let start = async || starter.start_program(&plan).await;
        log.run_operation(OperationKind::ChurnStart, start).await?;
        sleep(MATCH_LIFETIME).await;
        let stop = async || starter.stop_match(&plan.name).await;
        log.run_operation(OperationKind::ChurnStop, stop).await?;
        let remove = async || starter.remove_record(&plan.name).await;
        log.run_operation(OperationKind::ChurnRemoval, remove).await
    };
    let start_times = start_times.take_while(|&time| time + MATCH_LIFETIME + END_MARGIN < ended_at);
    stream::iter(start_times.enumerate())
        .then(async |(index, time)| {
            sleep(time - read_wall_time()).await;
            index
        })
        .for_each_concurrent(MAX_MATCH_COUNT, async |index| _ = run_match(index).await)
        .await;
}
