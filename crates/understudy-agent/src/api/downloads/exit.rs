//! Keeps an agent running while a match process on its host may have the only copy of final files.

use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use tokio::time::{sleep, timeout};
use understudy_operator::api::ErrorCode;
use understudy_protocol::compatibility::is_second_release_or_earlier;
use understudy_protocol::records::MatchRecord;

use crate::api::ApiState;
use crate::api::host_table::AgentCondition;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
const MAX_LOGGED_NAME_COUNT: usize = 5;
const REQUEST_CONCURRENCY: usize = 16;
/// The longest delay of an exit for the reports to other members.
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);

impl ApiState {
    /// Returns once the final files in each match process are on some disk, or their match is removed.
    /// The exports and the hand-overs repeat meanwhile in their own tasks.
    pub(crate) async fn wait_for_unsaved_files(&self) {
        let (mut previous_count, mut next_warning_at) = (None, Instant::now());
        loop {
            let records = self.node.get_store().list_unsaved_ends();
            let names: Vec<_> = stream::iter(records)
                .map(|record| async {
                    self.is_only_copy(&record).await.then_some(record.descriptor.name)
                })
                .buffered(REQUEST_CONCURRENCY)
                .filter_map(std::future::ready)
                .collect()
                .await;
            let is_warning_due = Instant::now() >= next_warning_at;
            if previous_count.replace(names.len()) != Some(names.len()) || is_warning_due {
                let _ = timeout(REPORT_TIMEOUT, self.report_recent_ends()).await;
            }
            if names.is_empty() {
                return;
            }
            if is_warning_due {
                tracing::warn!(
                    match_count = names.len(),
                    first_matches = names[..names.len().min(MAX_LOGGED_NAME_COUNT)].join(","),
                    "the exit waits for a disk to take final files; repair the disk, start another \
                     agent or run `match remove`. A second signal discards the files"
                );
                next_warning_at = Instant::now() + WARNING_INTERVAL;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns whether the match of `record` may still exist, and no disk is known to have its final files.
    async fn is_only_copy(&self, record: &MatchRecord) -> bool {
        let (store, descriptor) = (self.node.get_store(), &record.descriptor);
        let is_needed = match self
            .read_match(&descriptor.name, Some(&descriptor.id.to_string()))
            .await
        {
            Ok(view) => view.get_record().end.as_ref().is_none_or(|end| end.copy_hosts.is_empty()),
            Err(error) => !error.has_code(ErrorCode::NotFound),
        };
        is_needed && !store.has_synced_archive(record).await
    }

    /// Tells the other members which final files this host has synced. They cannot ask after its exit.
    async fn report_recent_ends(&self) {
        let records = self.node.get_store().list_recent_ends();
        if records.is_empty() {
            return;
        }
        let Ok(hosts) = &self.read_all_hosts().await else { return };
        let report_end = |record: MatchRecord| async move {
            let mut names = [&record.primary.host.name, &record.backup.host.name].into_iter();
            if let Some(host) =
                names.find(|it| **it != self.host_name).and_then(|it| hosts.0.get(it))
                && host.condition <= AgentCondition::Silent
                && !is_second_release_or_earlier(&host.record.value.compatibility_class)
                && self.node.get_store().has_synced_archive(&record).await
            {
                let _ = self.report_synced_files(&record, &host.record.value).await;
            }
        };
        stream::iter(records).for_each_concurrent(REQUEST_CONCURRENCY, report_end).await;
    }
}
