//! Keeps the lifecycle of a match in the arbiter equal to the state of its Agones SDK server, and tells the
//! match of its allocations.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};
use understudy_arbiter::{ArbiterError, Versioned};
use understudy_core::replica::{Replica, ReplicaEvent};
use understudy_matchmaking::{Lifecycle, MatchStore, StoreError};
use understudy_operator::api::{Counter, Phase, ValueList};
use understudy_protocol::agones::{self, Attributes, GameServerState, SdkReport, SdkUpdate};
use understudy_protocol::records::MatchDescriptor;

use crate::host::Host;
use crate::return_path::ReturnPath;

/// The time between two writes, unless the second changes the state. It follows the size of the fleet,
/// since one shard of the arbiter takes the writes of all matches.
const WRITE_INTERVAL_PER_HOST: Duration = Duration::from_millis(100);
const MIN_WRITE_INTERVAL: Duration = Duration::from_secs(1);

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// How often the last report of an ended match or a former primary is sent to an arbiter that fails.
const MAX_FINAL_ATTEMPT_COUNT: u32 = 30;

/// Stores the latest committed report of a replica. Its task ends once it has stored the last.
#[derive(Default)]
pub(crate) struct SdkMirror {
    /// The version of the latest report, and the channel to the task.
    task: Option<(u64, watch::Sender<Arc<SdkReport>>)>,
}

impl SdkMirror {
    /// Starts, feeds or ends the task, as the new state of `replica` requires.
    pub fn follow_replica(&mut self, host: &Arc<Host>, replica: &Replica) {
        let Some(report) = replica.get_sdk_report() else { return self.task = None };
        match &mut self.task {
            Some((version, _)) if *version == report.version => {}
            Some((version, sender)) => {
                *version = report.version;
                sender.send_replace(Arc::new(report.clone()));
            }
            None => {
                let (sender, receiver) = watch::channel(Arc::new(report.clone()));
                let (path, descriptor) = (ReturnPath::new(host, replica), replica.get_descriptor());
                host.runtime.spawn(mirror_reports(path, descriptor.clone(), receiver));
                self.task = Some((report.version, sender));
            }
        }
    }
}

/// Merges `report` into the lifecycle of its match, and returns the stored one.
pub(crate) async fn store_report(
    store: &MatchStore,
    descriptor: &MatchDescriptor,
    report: &SdkReport,
) -> Result<Versioned<Lifecycle>, StoreError> {
    let merge = |lifecycle: &mut Lifecycle| {
        merge_report(lifecycle, report, &descriptor.labels);
        Ok(())
    };
    store.update_lifecycle(&descriptor.name, descriptor.id, merge).await
}

/// Gives the lifecycle of an ended match the attributes of `report`, if it has earlier ones. Returns the stored
/// lifecycle, or `None` if the arbiter lacks the match, or has another lifecycle under its name than was read.
///
/// It makes one attempt, since the lifecycle of an earlier match with the name can stay until a recovery has ended.
pub(crate) async fn restore_final_report(
    store: &MatchStore,
    descriptor: &MatchDescriptor,
    report: &SdkReport,
) -> Result<Option<Lifecycle>, ArbiterError> {
    let restoration = async {
        let current = store.read_lifecycle(&descriptor.name, descriptor.id).await?;
        let mut next = current.value.clone();
        // This state leaves the phase unchanged, so an ended match causes no event and gets no slot.
        let report = SdkReport { state: GameServerState::Scheduled, ..report.clone() };
        merge_report(&mut next, &report, &descriptor.labels);
        if next == current.value {
            return Ok(Some(next));
        }
        match store.swap_lifecycle(&descriptor.name, descriptor.id, &current, next).await {
            // It was not stored before the loss either.
            Err(StoreError::Invalid(_)) => Ok(Some(current.value)),
            result => Ok(result?.map(|stored| stored.value)),
        }
    };
    match restoration.await {
        Err(StoreError::Arbiter(error)) => Err(error),
        result => Ok(result.ok().flatten()),
    }
}

/// Returns a report from which [`restore_final_report`] restores the attributes of `lifecycle`, if a program has set any.
pub(crate) fn extract_report(lifecycle: Lifecycle) -> Option<SdkReport> {
    let attributes = Attributes {
        labels: lifecycle.labels,
        annotations: lifecycle.annotations,
        counters: (lifecycle.counters.into_iter())
            .map(|(name, it)| (name, agones::Counter { count: it.count, capacity: it.capacity }))
            .collect(),
        lists: (lifecycle.lists.into_iter())
            .map(|(name, it)| (name, agones::List { capacity: it.capacity, values: it.values }))
            .collect(),
    };
    (lifecycle.sdk_version > 0).then_some(SdkReport {
        version: lifecycle.sdk_version,
        state: GameServerState::Scheduled,
        has_been_ready: true,
        awaited_version: None,
        allocation_count: lifecycle.allocation_count,
        attributes,
    })
}

async fn mirror_reports(
    return_path: ReturnPath,
    descriptor: MatchDescriptor,
    mut reports: watch::Receiver<Arc<SdkReport>>,
) {
    let (store, name, id) = (&return_path.host.store, &descriptor.name, descriptor.id);
    let (mut failure_count, mut final_attempt_count) = (0_u64, 0);
    loop {
        let is_final = reports.has_changed().is_err();
        let report = reports.borrow().clone();
        let Versioned { value: lifecycle, revision } =
            match store_report(store, &descriptor, &report).await {
                Ok(stored) => stored,
                Err(error) => {
                    failure_count += 1;
                    final_attempt_count += u32::from(is_final);
                    if failure_count.is_power_of_two() {
                        tracing::warn!(name, "cannot store the state of the Agones SDK: {error}");
                    }
                    if final_attempt_count == MAX_FINAL_ATTEMPT_COUNT
                        || is_final && matches!(error, StoreError::NoMatch)
                    {
                        return;
                    }
                    sleep(RETRY_DELAY).await;
                    continue;
                }
            };
        let interval = WRITE_INTERVAL_PER_HOST * return_path.host.membership.count_hosts() as u32;
        let next_write_at = Instant::now() + interval.max(MIN_WRITE_INTERVAL);
        if let Some(update) = find_update(&lifecycle, &report) {
            return_path.send_event(ReplicaEvent::SdkUpdate(Box::new(update))).await;
        }
        tokio::select! {
            changed = store.wait_for_change(name, id, revision), if lifecycle.phase == Phase::Ready => {
                // The read of the next update can wait in a paced queue.
                if let Some(update) = find_update(&changed.value, &report) {
                    return_path.send_event(ReplicaEvent::SdkUpdate(Box::new(update))).await;
                }
            }
            has_report = wait_for_report(&mut reports, &report, next_write_at) => {
                if !has_report {
                    return;
                }
            }
        }
    }
}

/// Waits until a report after `stored` is due. Returns false if none will follow.
async fn wait_for_report(
    reports: &mut watch::Receiver<Arc<SdkReport>>,
    stored: &SdkReport,
    next_write_at: Instant,
) -> bool {
    let summarize_state = |it: &SdkReport| (it.state, it.awaited_version, it.allocation_count);
    tokio::select! {
        _ = reports.wait_for(|it| summarize_state(it) != summarize_state(stored)) => {}
        () = sleep_until(next_write_at) => {}
    }
    reports.wait_for(|it| it.version != stored.version).await.is_ok()
}

/// Makes `lifecycle` a copy of `report`, unless it has a later one or an allocation that the match has not
/// seen. So a `Ready` from before an allocation never returns the match to its pool.
fn merge_report(
    lifecycle: &mut Lifecycle,
    report: &SdkReport,
    start_labels: &BTreeMap<String, String>,
) {
    if report.version <= lifecycle.sdk_version
        || report.allocation_count < lifecycle.allocation_count
    {
        return;
    }
    // Only a ready program awaits a report. This one may have replaced the report of its `Ready`.
    if report.state == GameServerState::Allocated && report.awaited_version.is_some() {
        lifecycle.release_allocation();
    }
    (lifecycle.sdk_version, lifecycle.allocation_count) = (report.version, report.allocation_count);
    lifecycle.is_exiting |=
        report.state == GameServerState::Shutdown && lifecycle.phase != Phase::Shutdown;
    lifecycle.phase = match report.state {
        _ if lifecycle.phase == Phase::Shutdown => Phase::Shutdown,
        GameServerState::Scheduled => lifecycle.phase,
        GameServerState::Ready => Phase::Ready,
        GameServerState::Reserved => Phase::Reserved,
        GameServerState::Allocated => Phase::Allocated,
        GameServerState::Shutdown => Phase::Shutdown,
    };
    let Attributes { mut labels, annotations, counters, lists } = report.attributes.clone();
    labels.retain(|key, value| start_labels.get(key) != Some(value));
    (lifecycle.labels, lifecycle.annotations) = (labels, annotations);
    lifecycle.counters = (counters.into_iter())
        .map(|(name, it)| (name, Counter { count: it.count, capacity: it.capacity }))
        .collect();
    lifecycle.lists = (lists.into_iter())
        .map(|(name, it)| (name, ValueList { capacity: it.capacity, values: it.values }))
        .collect();
}

/// Returns what a match whose latest committed report is `report` must learn from `lifecycle`.
fn find_update(lifecycle: &Lifecycle, report: &SdkReport) -> Option<SdkUpdate> {
    if lifecycle.allocation_count > report.allocation_count {
        return Some(SdkUpdate::Allocated {
            allocation_count: lifecycle.allocation_count,
            allocated_at: lifecycle.allocated_at.unwrap_or_default(),
            stored_version: lifecycle.sdk_version,
            labels: lifecycle.labels.clone(),
            annotations: lifecycle.annotations.clone(),
        });
    }
    // A pool that has retired the match has not stored its reservation.
    Some(SdkUpdate::Stored(lifecycle.sdk_version))
        .filter(|update| lifecycle.phase != Phase::Shutdown && update.is_awaited_by(report))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_report(version: u64, state: GameServerState, allocation_count: u64) -> SdkReport {
        let awaited_version = (state == GameServerState::Reserved).then_some(version);
        let attributes = Attributes::default();
        SdkReport {
            version,
            state,
            has_been_ready: true,
            awaited_version,
            allocation_count,
            attributes,
        }
    }

    fn exchange_report(lifecycle: &mut Lifecycle, report: &SdkReport) -> Option<SdkUpdate> {
        merge_report(lifecycle, report, &BTreeMap::new());
        find_update(lifecycle, report)
    }

    #[test]
    fn only_a_ready_that_follows_the_allocation_returns_a_match() {
        let mut lifecycle = Lifecycle::default();
        assert_eq!(
            exchange_report(&mut lifecycle, &create_report(2, GameServerState::Ready, 0)),
            None
        );
        (lifecycle.phase, lifecycle.allocation_count) = (Phase::Allocated, 1);
        for state in [GameServerState::Ready, GameServerState::Reserved] {
            let update = exchange_report(&mut lifecycle, &create_report(3, state, 0));
            assert!(matches!(update, Some(SdkUpdate::Allocated { stored_version: 2, .. })));
            assert_eq!(lifecycle.phase, Phase::Allocated);
        }
        let returning_report = create_report(5, GameServerState::Ready, 1);
        exchange_report(&mut lifecycle, &returning_report);
        assert_eq!(lifecycle.phase, Phase::Ready);

        // A former primary repeats that report after the program has allocated itself.
        exchange_report(&mut lifecycle, &create_report(6, GameServerState::Allocated, 1));
        exchange_report(&mut lifecycle, &returning_report);
        assert_eq!(lifecycle.phase, Phase::Allocated);
    }

    #[test]
    fn a_reservation_is_confirmed_unless_the_pool_has_retired_the_match() {
        let report = create_report(3, GameServerState::Reserved, 0);
        for (phase, expected_phase, expected_update) in [
            (Phase::Ready, Phase::Reserved, Some(SdkUpdate::Stored(3))),
            (Phase::Shutdown, Phase::Shutdown, None),
        ] {
            let mut lifecycle = Lifecycle::default();
            lifecycle.phase = phase;
            assert_eq!(exchange_report(&mut lifecycle, &report), expected_update);
            assert_eq!(lifecycle.phase, expected_phase);
        }
    }

    #[test]
    fn an_allocation_by_the_program_ends_the_previous_one_although_its_ready_was_not_stored() {
        let text = r#"{"phase":"allocated","allocation_count":1,"allocation":"duel/key"}"#;
        let mut lifecycle: Lifecycle = serde_json::from_str(text).unwrap();
        for (version, awaited_version, expected_key) in
            [(3, None, Some("duel/key")), (5, Some(5), None)]
        {
            let report = create_report(version, GameServerState::Allocated, 1);
            exchange_report(&mut lifecycle, &SdkReport { awaited_version, ..report });
            let stored = serde_json::to_value(&lifecycle).unwrap();
            assert_eq!(stored["allocation"].as_str(), expected_key);
            assert_eq!(stored["former_allocations"][0] == "duel/key", expected_key.is_none());
        }
    }
}
