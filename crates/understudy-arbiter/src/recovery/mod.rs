//! Decides when a shard that has lost data has every match again.
//!
//! 1. Each agent adds the hosts that it knows to the roster of the shard.
//! 2. It restores the records of its replicas and of the results on its disk, and then writes its report.
//! 3. One client compares each added shard with the pointers in shard 0; see [`pointers`].
//! 4. Any client writes the marker, once at most one host of the roster has no report. Each match has copies on
//!    two hosts, so one of them has reported it. An operator can declare further hosts dead.
//!
//! All these keys count only in the content in which they were written, so a further loss begins again.

mod acceptance;
mod completeness;
mod pointers;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use understudy_protocol::ids::Revision;
use understudy_protocol::records::{HostLiveness, HostRecord, StoredRecord};

pub use self::acceptance::{Acceptance, MemberAgents, UncertainMatchPolicy, UnverifiedMatch};
use self::completeness::get_remaining_wait;
use crate::client::{Arbiter, decode_entry};
use crate::content::{COMPLETION_KEY, CompletionRecord, ContactSummary, Content};
use crate::error::ArbiterError;
use crate::guard::CONTENT_KEY;
use crate::request::{Condition, Outcome, Scan, Selection, Transaction};
use crate::shards::join_revision;
use crate::store::{Call, Queue, Store};

/// The least duration of a recovery, on the monotonic clock of the client that completes it. Within it each agent
/// that reaches the shard joins the roster, and those of earlier releases, which write no report, restore records.
pub const MIN_RECOVERY_DURATION: Duration = Duration::from_secs(10);

/// How long a recovery waits for the only host without a report, if that runs. It may have the only copy of
/// some results, or it may not reach this shard.
const LAST_REPORT_TIMEOUT: Duration = Duration::from_secs(60);

/// The number of hosts that an error names.
const MAX_NAMED_HOST_COUNT: usize = 8;

const ROSTER_KEY: &str = "recovery/roster";

/// Says that a shard has every match of which a host has a replica or results.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
struct Report {
    /// The contact of this run of the agent with the lost content, if that has answered it.
    contact: Option<ContactSummary>,
    /// The revision with which the lost content began, if that followed a data loss too.
    #[serde(default)]
    earlier_loss_revision: Option<Revision>,
}

impl StoredRecord for Report {
    const KEY_PREFIX: &'static str = "recovery/reports/";
}

/// The hosts that may have copies of the matches of a shard.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
struct Roster {
    names: BTreeSet<String>,
    /// The hosts whose agents are of an earlier release.
    unreporting_names: BTreeSet<String>,
    /// Whether an operator has declared that the hosts without a liveness record are dead.
    are_absent_hosts_dead: bool,
}

impl StoredRecord for Roster {
    const KEY_PREFIX: &'static str = ROSTER_KEY;
}

/// The recovery of one shard from one data loss. Its writes fail after a further loss.
#[derive(Clone)]
pub struct Recovery {
    arbiter: Arbiter,
    shard_index: u8,
    content: Arc<Content>,
}

impl Arbiter {
    /// Returns the recovery from the latest data loss of a shard, unless that was complete before the shard first
    /// answered this client.
    pub fn find_recovery(&self, shard_index: u8) -> Option<Recovery> {
        let content = self.shards.find_content(shard_index).filter(|it| it.has_recovery())?;
        Some(Recovery { arbiter: self.clone(), shard_index, content })
    }

    /// Returns the reporting hosts in the roster of the latest recovery of shard 0 that were not removed since.
    pub async fn list_roster_hosts(&self) -> Result<BTreeSet<String>, ArbiterError> {
        // A loss between the two reads then empties the roster, and not the tombstones that excuse its hosts.
        let removed_names = self.list_removed_hosts(|_, removal| !removal.predates_loss).await?;
        let mut names = read_roster(&self.shards.root).await?.0.names;
        names.retain(|name| !removed_names.contains(name));
        Ok(names)
    }

    /// Returns whether each shard that recovers has the report of the host `name`.
    pub async fn has_host_reported(&self, name: &str) -> Result<bool, ArbiterError> {
        let key = Report::format_key(name);
        for recovery in (0..self.count_shards()).filter_map(|it| self.find_recovery(it)) {
            let report =
                recovery.get_store().await?.read_key(Call::new(Queue::Reads), &key).await?;
            if !recovery.content.is_complete() && report.is_none_or(|entry| entry.predates_loss) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns whether the host `name` is in the roster of the latest recovery of shard 0, and not removed since.
    pub async fn is_host_in_roster(&self, name: &str) -> Result<bool, ArbiterError> {
        let Roster { names, unreporting_names, .. } = read_roster(&self.shards.root).await?.0;
        Ok((names.contains(name) || unreporting_names.contains(name))
            && !self.has_host_tombstone(name).await?)
    }
}

/// Returns the roster of the present content, and the revision of its key.
async fn read_roster(store: &Store) -> Result<(Roster, Revision), ArbiterError> {
    Ok(match store.read_key(Call::new(Queue::Reads), ROSTER_KEY).await? {
        Some(entry) if !entry.predates_loss => (decode_entry(&entry)?.value, entry.revision),
        entry => (Roster::default(), entry.map_or(Revision(0), |entry| entry.revision)),
    })
}

/// What the hosts without a report mean for a recovery.
#[derive(Debug, PartialEq, Eq)]
enum Verdict {
    Complete,
    AwaitsRunningHosts,
    AwaitsAbsentHosts,
}

fn judge_unreported_hosts(
    running_count: usize,
    absent_count: usize,
    are_absent_hosts_dead: bool,
    age: Duration,
) -> Verdict {
    let awaited_count = running_count + if are_absent_hosts_dead { 0 } else { absent_count };
    match (running_count, awaited_count) {
        (0, 0 | 1) => Verdict::Complete,
        (1, 1) if age >= LAST_REPORT_TIMEOUT => Verdict::Complete,
        _ if awaited_count > running_count => Verdict::AwaitsAbsentHosts,
        _ => Verdict::AwaitsRunningHosts,
    }
}

impl Recovery {
    /// Returns the shard.
    pub fn get_shard_index(&self) -> u8 {
        self.shard_index
    }

    /// Returns the first revision after the loss, which identifies this recovery.
    pub fn get_revision(&self) -> Revision {
        join_revision(self.shard_index, self.content.get_loss_revision())
    }

    /// Returns the time before which [`Self::try_complete`] does not write the marker.
    pub fn get_remaining_wait(&self) -> Duration {
        get_remaining_wait(&self.content)
    }

    /// Returns whether the marker is stored.
    pub async fn is_complete(&self) -> Result<bool, ArbiterError> {
        self.arbiter.shards.read_completion(self.shard_index).await?;
        Ok(self.content.is_complete())
    }

    /// Adds hosts to the roster. The agents of `unreporting_names` are of an earlier release.
    pub async fn add_hosts(
        &self,
        names: &BTreeSet<String>,
        unreporting_names: &BTreeSet<String>,
    ) -> Result<(), ArbiterError> {
        self.update_roster(|roster| {
            roster.names.extend(names.iter().cloned());
            roster.unreporting_names.extend(unreporting_names.iter().cloned());
        })
        .await
    }

    /// Lets the recovery end without the hosts that have no liveness record, and removes those.
    pub async fn declare_absent_hosts_dead(&self) -> Result<(), ArbiterError> {
        self.update_roster(|roster| roster.are_absent_hosts_dead = true).await
    }

    /// Stores that the shard has every match of which the host `name` has a replica or results.
    pub async fn write_report(&self, name: &str) -> Result<(), ArbiterError> {
        let earlier_loss_revision = self.content.get_earlier_loss_revision();
        let report = Report { contact: self.content.get_earlier_contact(), earlier_loss_revision };
        let put = Transaction::create_put(&Report::format_key(name), report.encode_record());
        self.execute_write(put).await.map(drop)
    }

    /// Writes the marker if the shard is complete, and returns whether that is stored.
    pub async fn try_complete(&self) -> Result<bool, ArbiterError> {
        if self.is_complete().await? || !self.get_remaining_wait().is_zero() {
            return Ok(self.content.is_complete());
        }
        let (arbiter, store) = (&self.arbiter, self.get_store().await?);
        // An agent joins the roster before it reports.
        let reported_names = BTreeSet::from_iter(read_reports(&store).await?.into_keys());
        let roster = read_roster(&store).await?.0;
        let classify_host = async |name: &String| {
            let is_running = arbiter.get_record::<HostLiveness>(name).await?.is_some();
            let is_removed = !is_running
                && arbiter.has_host_tombstone(name).await?
                && arbiter.get_record::<HostRecord>(name).await?.is_none();
            Ok::<_, ArbiterError>((!is_removed).then(|| (is_running, name.clone())))
        };
        let checks = Vec::from_iter(roster.names.difference(&reported_names).map(classify_host));
        let mut hosts = Vec::from_iter(try_join_all(checks).await?.into_iter().flatten());
        hosts.sort();
        let absent_count = hosts.partition_point(|(is_running, _)| !is_running);
        let (absent_hosts, running_hosts) = hosts.split_at(absent_count);
        let verdict = judge_unreported_hosts(
            running_hosts.len(),
            absent_count,
            roster.are_absent_hosts_dead,
            self.content.get_age(),
        );
        let pending_work = match verdict {
            Verdict::Complete => self.find_pending_shard().await?.map(|shard_index| {
                let content = arbiter.shards.find_content(shard_index);
                let content = content.filter(|it| self.shard_index == 0 && !it.is_complete());
                match content.and_then(|it| it.describe_pending_work()) {
                    Some(cause) => format!("it waits for shard {shard_index}, in which {cause}"),
                    None => format!(
                        "the matches of shard {shard_index} are not all listed in shard 0 yet"
                    ),
                }
            }),
            Verdict::AwaitsRunningHosts => Some(format!(
                "these hosts are restoring their records: {}",
                join_names(running_hosts)
            )),
            Verdict::AwaitsAbsentHosts => Some(format!(
                "these hosts have not reported their matches: {}; connect them to the arbiter, or \
                 power them off and run `understudy cluster accept-records`",
                join_names(&hosts)
            )),
        };
        if let Some(description) = pending_work {
            self.content.set_pending_work(description);
            return Ok(false);
        }
        for (_, name) in absent_hosts.iter().filter(|_| roster.are_absent_hosts_dead) {
            // A host whose record the loss has spared is only down, and `host remove` applies to it.
            let record = arbiter.get_record::<HostRecord>(name).await?;
            if record.as_ref().is_none_or(|it| arbiter.predates_data_loss(it.revision)) {
                arbiter
                    .remove_host_record(name, record.map_or(Revision(0), |it| it.revision))
                    .await?;
            }
        }
        let unreported_names = roster.names.union(&roster.unreporting_names);
        let unreported_host_count =
            unreported_names.filter(|it| !reported_names.contains(*it)).count();
        let marker = CompletionRecord { unreported_host_count }.encode_record();
        self.execute_write(Transaction::create_put(COMPLETION_KEY, marker)).await?;
        self.is_complete().await
    }

    /// Returns an added shard for which this one waits. Shard 0 waits for all: a client that finds no pointer
    /// does not ask the others, and would miss their recovery.
    async fn find_pending_shard(&self) -> Result<Option<u8>, ArbiterError> {
        for shard_index in self.list_added_shards().await? {
            let is_ready = async {
                Ok::<_, ArbiterError>(
                    self.arbiter.has_restored_pointers(shard_index).await?
                        && (self.shard_index != 0
                            || self.arbiter.shards.read_completion(shard_index).await?),
                )
            };
            if !is_ready.await.unwrap_or(false) {
                return Ok(Some(shard_index));
            }
        }
        Ok(None)
    }

    /// Returns the shards whose pointers the loss may have put in disagreement with their records.
    pub async fn list_added_shards(&self) -> Result<Vec<u8>, ArbiterError> {
        if self.shard_index != 0 {
            return Ok(vec![self.shard_index]);
        }
        self.arbiter.shards.update_stores(Call::new(Queue::Reads), |_| true).await?;
        Ok((1..self.arbiter.count_shards()).collect())
    }

    async fn update_roster(&self, change: impl Fn(&mut Roster)) -> Result<(), ArbiterError> {
        loop {
            let (stored, revision) = read_roster(&*self.get_store().await?).await?;
            let mut roster = stored.clone();
            change(&mut roster);
            let put = Transaction::create_put(ROSTER_KEY, roster.encode_record());
            if roster == stored
                || self.execute_write(put.require_revision(ROSTER_KEY.into(), revision)).await?
            {
                return Ok(());
            }
        }
    }

    /// Returns whether the conditions of `transaction` have held. It fails after a further loss.
    async fn execute_write(&self, mut transaction: Transaction) -> Result<bool, ArbiterError> {
        let revision = self.content.get_loss_revision();
        transaction.conditions.push(Condition::AtMost { key: CONTENT_KEY.into(), revision });
        let store = self.get_store().await?;
        let outcome = store.execute_transaction(Call::new(Queue::Background), transaction).await?;
        match self.arbiter.is_current_revision(self.get_revision()) {
            true => Ok(matches!(outcome, Outcome::Written(_))),
            false => Err(ArbiterError::Unavailable(format!(
                "shard {} has lost data again",
                self.shard_index
            ))),
        }
    }

    async fn get_store(&self) -> Result<Arc<Store>, ArbiterError> {
        self.arbiter.shards.get_store(Call::new(Queue::Reads), self.shard_index).await
    }
}

/// Returns the reports of the present content by host name.
async fn read_reports(store: &Store) -> Result<BTreeMap<String, Report>, ArbiterError> {
    let selection = Selection::Entries { limit: u32::MAX, changed_since: Revision(0) };
    let scan = Scan::create_for_prefix(Report::KEY_PREFIX, Report::KEY_PREFIX.into(), selection);
    let entries = store.scan_keys(scan).await?.entries.into_iter().filter(|it| !it.predates_loss);
    entries
        .map(|entry| {
            Ok((entry.key[Report::KEY_PREFIX.len()..].to_owned(), decode_entry(&entry)?.value))
        })
        .collect()
}

fn join_names(hosts: &[(bool, String)]) -> String {
    let names = Vec::from_iter(hosts.iter().take(MAX_NAMED_HOST_COUNT).map(|it| it.1.as_str()));
    match hosts.len() - names.len() {
        0 => names.join(", "),
        omitted_count => format!("{} and {omitted_count} more", names.join(", ")),
    }
}

#[cfg(test)]
mod tests {
    use super::Verdict::{AwaitsAbsentHosts, AwaitsRunningHosts, Complete};
    use super::*;

    #[test]
    fn completes_only_if_no_two_hosts_that_may_run_a_match_are_unreported() {
        let (early, late) = (MIN_RECOVERY_DURATION, Duration::from_hours(1000));
        let rows = [
            ((0, 0, false, early), Complete),
            ((0, 1, false, early), Complete),
            ((0, 2, false, late), AwaitsAbsentHosts),
            ((0, 9, true, early), Complete),
            ((1, 0, false, early), AwaitsRunningHosts),
            ((1, 0, false, late), Complete),
            ((1, 1, false, late), AwaitsAbsentHosts),
            ((1, 1, true, early), AwaitsRunningHosts),
            ((2, 0, true, late), AwaitsRunningHosts),
        ];
        for (row @ (running_count, absent_count, are_dead, age), expected) in rows {
            let verdict = judge_unreported_hosts(running_count, absent_count, are_dead, age);
            assert_eq!(verdict, expected, "{row:?}");
        }
    }
}
