//! The one procedure by which results are copied: for a download, a repair, a drain and an exit.
//!
//! 1. Ask the holders for their inventories. If together they lack a part, ask every host.
//! 2. Order each holder to fetch and sync what it lacks, and then further hosts until a quorum has all. The
//!    further hosts are as far from the copies as possible.
//! 3. Tell the hosts what is saved.
//!
//! Any agent can run it at any time, and several at once, since an order only adds bytes that never change.

mod survey;
mod votes;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Instant;

use futures_util::future::join_all;
use understudy_protocol::records::{HostIdentity, MatchRecord, Separation};

pub use self::survey::{Survey, list_archive_sources};
use self::survey::{create_ranges, has_archive};
use crate::{Archive, CopyReport, Inventory, MAX_READ_BYTES, Order, Stream};

/// The number of hosts other than the holders that may fail to take a copy before an attempt ends.
const MAX_FAILED_CANDIDATE_COUNT: usize = 5;

/// The commit quorum of two members. A running match shrinks to that while no third host is up, and one
/// that is over cannot.
const MIN_QUORUM: usize = 2;

/// The commit quorum of three or four members.
pub const MAX_QUORUM: usize = 3;

/// Why a host has sent no inventory.
#[derive(Debug, Clone)]
pub struct HostError {
    /// It names the host.
    pub message: String,
    /// Whether the host has been removed, and so never answers.
    pub is_permanent: bool,
}

/// A registered host.
#[derive(Debug, Clone)]
pub struct Candidate {
    /// Its name and its location.
    pub host: HostIdentity,
    /// Whether it is up, and of a release that takes orders.
    pub accepts_copies: bool,
    /// Whether it is silent or has a fault, so that a copy may fail or be slow.
    pub is_degraded: bool,
    /// Whether it is being drained.
    pub is_draining: bool,
    /// When it has last failed to take a copy, if that is recent. Attempts thus rotate through the failing hosts.
    pub failed_at: Option<Instant>,
}

/// The hosts of a cluster, as one match sees them.
pub trait Cluster: Sync {
    /// Has `host` carry out `order`.
    fn send_order(
        &self,
        host: &str,
        order: &Order,
    ) -> impl Future<Output = Result<Inventory, HostError>> + Send;

    /// Returns all registered hosts, in the order of preference among those that are equally far from the copies.
    fn list_candidates(&self) -> impl Future<Output = Result<Vec<Candidate>, String>> + Send;
}

/// What a reader needs to know of the end of the stream of a running match.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StreamEnd {
    /// Nothing, since it asks again.
    Optional,
    /// That no earlier reader has got more; see [`Survey::has_served_lengths`].
    Required,
}

/// What a call of [`reconcile_copies`] is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Goal<'a> {
    /// A quorum has synced the bytes of the stream from the offset on, or has done so earlier.
    ServeStream(Stream, u64, StreamEnd),
    /// A quorum has synced the final files, or has done so earlier.
    ServeFiles,
    /// Each holder, and at least a quorum, has synced all results.
    Replicate,
    /// A quorum of hosts that stay has read back all results. The named host leaves.
    Drain(&'a str),
}

/// The arguments of [`reconcile_copies`].
pub struct Task<'a> {
    /// The record of the match.
    pub record: &'a MatchRecord,
    /// What to achieve.
    pub goal: Goal<'a>,
    /// The number of disks that must sync a byte. It is lowered to 2 if only that many hosts accept copies,
    /// and further only if fewer are registered.
    pub quorum: usize,
    /// Whether the match has only just ended, so that a member may still begin to export its files.
    pub is_end_recent: bool,
    /// The hosts to ask first: the holders that are up, and the caller if it has a part.
    pub first_hosts: Vec<String>,
    /// The hosts of the spares, which can have the last output of a lost match.
    pub spare_hosts: Vec<String>,
}

/// Returns the hosts that should have all results. Files outlive a restart of the agent, so hosts are
/// identified by name.
pub fn list_holders(record: &MatchRecord) -> impl Iterator<Item = &String> + Clone {
    let copy_hosts = record.end.iter().flat_map(|end| end.copy_hosts.iter().rev());
    record.list_members().map(|member| &member.host.name).chain(copy_hosts)
}

/// Returns the largest quorum that the registered `hosts` can be required to form.
pub(crate) fn compute_max_quorum(hosts: &[Candidate]) -> usize {
    let host_count = hosts.iter().filter(|it| it.accepts_copies).count();
    host_count.clamp(MIN_QUORUM, MAX_QUORUM).min(hosts.len().max(1))
}

/// Makes one attempt to achieve the goal of `task`. The survey shows how far it has come.
pub async fn reconcile_copies(cluster: &impl Cluster, task: Task<'_>) -> Survey {
    let survey = Survey::new(&task);
    let mut attempt =
        Attempt { cluster, goal: task.goal, survey, candidates: None, lacks_quorum: false };
    attempt.query_hosts(task.first_hosts).await;
    if attempt.survey.is_export_running() && attempt.includes_files() {
        return attempt.survey;
    }
    if attempt.is_part_missing() {
        let names = attempt.list_candidates().await.into_iter().map(|it| it.host.name);
        let holders = list_holders(task.record).chain(&task.spare_hosts).cloned();
        attempt.query_hosts(holders.chain(names).collect()).await;
    }
    attempt.survey.record_queried_lengths(attempt.candidates.is_some());
    // The second pass replaces copies whose hashes the first has shown to differ.
    for _ in 0..2 {
        attempt.survey.record_stream_vote();
        let order = attempt.create_order();
        attempt.copy_parts(&order).await;
        attempt.survey.has_reached_quorum = attempt.count_copies(&order) >= attempt.survey.quorum;
        attempt.lacks_quorum = !attempt.survey.has_reached_quorum;
        if !attempt
            .survey
            .list_inventories()
            .any(|(_, it)| attempt.list_differences(it) != [false; 2])
        {
            break;
        }
    }
    attempt.announce_state().await;
    attempt.survey
}

struct Attempt<'a, C> {
    cluster: &'a C,
    goal: Goal<'a>,
    survey: Survey,
    candidates: Option<Vec<Candidate>>,
    /// Whether the first pass has left fewer copies than a quorum.
    lacks_quorum: bool,
}

impl<C: Cluster> Attempt<'_, C> {
    fn includes_files(&self) -> bool {
        !matches!(self.goal, Goal::ServeStream(..))
    }

    async fn list_candidates(&mut self) -> Vec<Candidate> {
        if self.candidates.is_none() {
            let result = self.cluster.list_candidates().await;
            if let Ok(candidates) = &result {
                self.survey.quorum = self.survey.quorum.min(compute_max_quorum(candidates));
            }
            self.survey.listing_error = result.as_ref().err().cloned();
            self.candidates = Some(result.unwrap_or_default());
        }
        self.candidates.clone().unwrap_or_default()
    }

    async fn send_orders(&mut self, orders: Vec<(String, Order)>) {
        let answers =
            join_all(orders.iter().map(|(host, it)| self.cluster.send_order(host, it))).await;
        for ((host, _), answer) in orders.into_iter().zip(answers) {
            self.survey.record_answer(host, answer);
        }
    }

    fn create_query(&self) -> Order {
        let end = self.survey.record.end.as_ref();
        let recorded_lengths = end.and_then(|end| end.artifact_lengths);
        // Only the manifest and the comparison of copies need hashes, for which a host reads all its bytes.
        let needs_digests = match self.goal {
            Goal::ServeStream(..) => false,
            Goal::ServeFiles => self.survey.get_manifest().is_none(),
            Goal::Replicate | Goal::Drain(_) => true,
        };
        let digest_lengths = self.survey.find_final_lengths().or(recorded_lengths);
        Order { digest_lengths: digest_lengths.filter(|_| needs_digests), ..Order::default() }
    }

    /// Asks those of `hosts` that have not been asked.
    async fn query_hosts(&mut self, hosts: Vec<String>) {
        let (query, mut orders) = (self.create_query(), Vec::<(String, Order)>::new());
        for host in hosts.into_iter().filter(|host| self.survey.find_answer(host).is_none()) {
            if orders.iter().all(|(name, _)| *name != host) {
                orders.push((host, query.clone()));
            }
        }
        self.send_orders(orders).await;
    }

    fn is_part_missing(&self) -> bool {
        let survey = &self.survey;
        let is_length_open = match survey.record.end {
            Some(_) if survey.has_open_end() => match (self.goal, survey.get_manifest()) {
                // Only the last read of a download needs to know whether some host has more.
                (Goal::ServeStream(stream, offset, _), Some(manifest)) => {
                    offset.saturating_add(MAX_READ_BYTES) >= manifest.lengths[stream as usize]
                }
                // A host that has more extends the manifest in a run of its own.
                (Goal::Replicate, Some(_)) => false,
                _ => true,
            },
            Some(_) => survey.find_final_lengths().is_none(),
            None if matches!(self.goal, Goal::ServeStream(.., StreamEnd::Required)) => {
                !survey.has_current_primary()
            }
            None => !survey.list_inventories().any(|(_, it)| it.has_member),
        };
        is_length_open
            || match self.goal {
                Goal::ServeStream(stream, offset, _) => survey.find_gap(stream, offset).is_some(),
                // The first manifest also says whether the streams are whole.
                Goal::ServeFiles if survey.get_manifest().is_some() => survey.lacks_files(),
                _ => survey.lacks_part(),
            }
    }

    /// Returns the order for all available parts of the goal.
    fn create_order(&self) -> Order {
        let survey = &self.survey;
        let archive = survey.find_archive();
        let is_archive_saved = archive.as_ref().is_some_and(|it| survey.is_archive_saved(it));
        let needs_manifest = archive.as_ref().map_or(survey.get_manifest().is_none(), |it| {
            !it.is_imported && !survey.is_archive_recorded(it)
        });
        let ranges = Stream::ALL.map(|stream| {
            let start = match self.goal {
                Goal::ServeStream(other, ..) if other != stream => u64::MAX,
                Goal::ServeFiles if needs_manifest => 0,
                Goal::ServeStream(..) | Goal::ServeFiles => {
                    survey.get_recorded_saved_length(stream)
                }
                Goal::Replicate | Goal::Drain(_) => 0,
            };
            &survey.list_available_ranges(stream) & &create_ranges(start..u64::MAX)
        });
        let should_store_archive =
            archive.as_ref().is_some_and(|it| survey.is_archive_available(it))
                && match self.goal {
                    Goal::ServeStream(..) => false,
                    Goal::ServeFiles => needs_manifest,
                    Goal::Replicate | Goal::Drain(_) => true,
                };
        let mut sources: Vec<_> = (survey.list_inventories())
            .filter(|(_, it)| it.has_part())
            .map(|(name, inventory)| (name.clone(), inventory.clone()))
            .collect();
        for (_, source) in &mut sources {
            let differences = self.list_differences(source);
            for (stream, _) in source.streams.iter_mut().zip(differences).filter(|it| it.1) {
                *stream = Default::default();
            }
        }
        sources.sort_by_key(|(_, source)| source.fault.is_some());
        Order {
            ranges,
            archive,
            should_store_archive,
            is_archive_saved,
            sources,
            saved_lengths: Stream::ALL.map(|stream| survey.get_saved_length(stream)),
            should_verify: matches!(self.goal, Goal::Drain(_)),
            ..self.create_query()
        }
    }

    fn list_differences(&self, inventory: &Inventory) -> [bool; 2] {
        Stream::ALL.map(|stream| self.survey.compare_hash(inventory, stream) == Some(false))
    }

    fn address_order(&self, host: &str, order: &Order) -> (String, Order) {
        let is_replaced = |stream| {
            let compare_hash = |inventory| self.survey.compare_hash(inventory, stream);
            self.survey.find_inventory(host).and_then(compare_hash) == Some(false)
                && self.survey.list_inventories().any(|(_, it)| compare_hash(it) == Some(true))
                && self.survey.allows_replacement(stream, self.lacks_quorum)
        };
        (host.into(), Order { discarded_streams: Stream::ALL.map(is_replaced), ..order.clone() })
    }

    fn is_fulfilled(&self, inventory: &Inventory, order: &Order) -> bool {
        let has_digest = |index: usize| match order.digest_lengths {
            Some(lengths) if order.ranges[index] == create_ranges(0..lengths[index]) => inventory
                .streams[index]
                .digest
                .as_ref()
                .is_some_and(|it| it.length == lengths[index]),
            _ => true,
        };
        inventory.has_synced(order)
            && (0..2).all(has_digest)
            && self.list_differences(inventory) == [false; 2]
    }

    /// Returns whether the copy on `host` counts for the goal. That of a draining host counts until it leaves.
    fn is_eligible(&self, host: &str, is_draining: bool) -> bool {
        !matches!(self.goal, Goal::Drain(leaving_host) if is_draining || host == leaving_host)
    }

    fn has_copy(&self, host: &str, inventory: &Inventory, order: &Order) -> bool {
        // The disk of an unusable host may fail its next read.
        !(inventory.is_unusable && self.goal == Goal::Replicate)
            && self.is_eligible(host, inventory.is_draining)
            && self.is_fulfilled(inventory, order)
    }

    fn count_copies(&self, order: &Order) -> usize {
        self.survey.list_inventories().filter(|(host, it)| self.has_copy(host, it, order)).count()
    }

    async fn copy_parts(&mut self, order: &Order) {
        if !order.has_work() {
            return;
        }
        // Only a drain reads back a copy that is known to be whole.
        let holders = self.survey.list_inventories().filter(|(host, inventory)| {
            (self.survey.is_holder(host) || inventory.has_synced(order))
                && !inventory.is_draining
                && !inventory.is_previous_release
                && self.is_eligible(host, false)
                && (order.should_verify || !self.is_fulfilled(inventory, order))
        });
        let ordered_hosts: Vec<_> = holders.map(|(host, _)| host.clone()).collect();
        let orders = ordered_hosts.iter().map(|host| self.address_order(host, order)).collect();
        self.send_orders(orders).await;
        let member_hosts = self.survey.record.list_members().map(|member| &member.host);
        if self.has_enough_copies(order, &self.locate_copies(order, member_hosts)) {
            return;
        }
        let all_candidates = self.list_candidates().await;
        let mut candidates: Vec<_> = (all_candidates.iter())
            .filter(|it| it.accepts_copies && self.is_eligible(&it.host.name, it.is_draining))
            .filter(|it| !ordered_hosts.contains(&it.host.name))
            .collect();
        let mut failure_count = 0;
        while failure_count < MAX_FAILED_CANDIDATE_COUNT {
            let copy_hosts = self.locate_copies(order, all_candidates.iter().map(|it| &it.host));
            let copy_count = self.count_copies(order);
            let find_separation = |host| copy_hosts.iter().map(|it| it.get_separation(host)).min();
            candidates.retain(|Candidate { host, is_draining, .. }| {
                let is_useful = copy_count < self.survey.quorum
                    || (!is_draining && copy_count < self.get_target_count())
                    || (!is_draining && find_separation(host) > Some(Separation::SameRack));
                let is_needless = |answer: &Result<_, _>| {
                    answer.as_ref().map_or(true, |inventory| self.is_fulfilled(inventory, order))
                };
                is_useful && !self.survey.find_answer(&host.name).is_some_and(is_needless)
            });
            // A draining host is the last resort, as in the shutdown of a whole cluster.
            let best = candidates.iter().enumerate().min_by_key(|(_, it)| {
                (it.is_draining, it.is_degraded, it.failed_at, Reverse(find_separation(&it.host)))
            });
            let Some((index, _)) = best.filter(|_| !self.has_enough_copies(order, &copy_hosts))
            else {
                break;
            };
            let name = &candidates.remove(index).host.name;
            self.send_orders(vec![self.address_order(name, order)]).await;
            failure_count += usize::from(self.count_copies(order) == copy_count);
        }
    }

    /// Returns those of `hosts` whose copies count for `order`.
    fn locate_copies<'a>(
        &self,
        order: &Order,
        hosts: impl Iterator<Item = &'a HostIdentity>,
    ) -> Vec<&'a HostIdentity> {
        let has_copy = |host: &&HostIdentity| {
            self.survey
                .find_inventory(&host.name)
                .is_some_and(|it| self.has_copy(&host.name, it, order))
        };
        hosts.filter(has_copy).collect()
    }

    fn get_target_count(&self) -> usize {
        match self.goal {
            Goal::Replicate if self.survey.record.end.is_some() => self.survey.get_target_count(),
            _ => self.survey.quorum,
        }
    }

    /// The results of an ended match also need two racks among `copy_hosts`. No download waits for that.
    fn has_enough_copies(&self, order: &Order, copy_hosts: &[&HostIdentity]) -> bool {
        let needs_two_racks = self.survey.record.end.is_some()
            && matches!(self.goal, Goal::Replicate | Goal::Drain(_));
        self.count_copies(order) >= self.get_target_count()
            && (!needs_two_racks || copy_hosts.iter().any(|host| !host.shares_rack(copy_hosts[0])))
    }

    /// Tells each host what is saved, and what other disks have. It can then serve those bytes alone, free
    /// its memory and its match process, and exit.
    async fn announce_state(&mut self) {
        let order = Order {
            ranges: Default::default(),
            should_store_archive: false,
            should_verify: false,
            ..self.create_order()
        };
        let hosts = self.survey.list_inventories().filter(|(host, inventory)| {
            let is_behind = (inventory.streams.iter().zip(order.saved_lengths))
                .any(|(stream, saved_length)| stream.saved_length < saved_length);
            let has_unsynced_part = !inventory.exports.is_empty()
                || inventory.streams.iter().any(|stream| stream.stored != stream.synced);
            !inventory.is_previous_release
                && (inventory.has_part() || self.survey.is_holder(host))
                && (is_behind || (has_unsynced_part && self.includes_files()))
        });
        // The answers would show bytes that a running match has added since, and hide the faults of the orders.
        join_all(hosts.map(|(host, _)| self.cluster.send_order(host, &order))).await;
    }
}

impl Inventory {
    /// Returns whether the host has any bytes of the match.
    pub fn has_part(&self) -> bool {
        self.streams.iter().any(|stream| !stream.stored.is_empty())
            || self.list_all_archives().next().is_some()
            || !self.exports.is_empty()
    }

    /// Returns the intact archives and the damaged ones.
    fn list_all_archives(&self) -> impl Iterator<Item = &Archive> {
        self.archives.iter().chain(self.damaged_archives.iter().map(|it| &it.archive))
    }

    /// Returns whether the disk of the host has synced all that `order` asks for.
    pub fn has_synced(&self, order: &Order) -> bool {
        let has_ranges = self.streams.iter().zip(&order.ranges).all(|(stream, ranges)| {
            ranges.iter().all(|range| stream.synced.gaps(range).next().is_none())
        });
        let archive = order.archive.as_ref().filter(|_| order.should_store_archive);
        has_ranges && archive.is_none_or(|archive| has_archive(self, archive))
    }
}

impl Survey {
    /// Returns the hosts whose disks have synced all available results. While the match runs, those are the
    /// saved bytes, and the bytes of `source_host`.
    pub fn list_complete_hosts(&self, source_host: Option<&str>) -> Vec<(&String, &Inventory)> {
        let source = source_host.and_then(|host| self.find_inventory(host));
        let ranges = Stream::ALL.map(|stream| {
            let source_length = source.map_or(0, |it| it.streams[stream as usize].length);
            let end = match self.record.end {
                Some(_) => u64::MAX,
                None => self.get_saved_length(stream).max(source_length),
            };
            &self.list_available_ranges(stream) & &create_ranges(0..end)
        });
        let archive = self.find_archive().filter(|archive| self.is_archive_available(archive));
        let order = Order { ranges, archive, should_store_archive: true, ..Order::default() };
        let is_complete = |inventory: &Inventory| {
            inventory.has_synced(&order)
                && Stream::ALL.iter().all(|it| self.compare_hash(inventory, *it) != Some(false))
        };
        self.list_inventories().filter(|(_, inventory)| is_complete(inventory)).collect()
    }

    /// Returns the number of copies that an ended match should have. One that ends during a repair has fewer
    /// members than it has asked for.
    fn get_target_count(&self) -> usize {
        let member_count = self.record.list_members().count();
        self.record.descriptor.get_copy_count().max(member_count).min(MAX_QUORUM).max(self.quorum)
    }

    /// Returns where the results of an ended match are. Unless `is_complete` is set, it names the failed hosts.
    pub fn create_report(&self, is_complete: bool) -> CopyReport {
        let copies = self.list_complete_hosts(None).into_iter().filter(|(_, it)| !it.is_unusable);
        let has_available_part =
            self.find_archive().is_some_and(|it| self.is_archive_available(&it))
                || Stream::ALL.iter().any(|stream| !self.list_available_ranges(*stream).is_empty());
        let has_failed = |host: &&String| match self.find_answer(host) {
            Some(Ok(inventory)) => inventory.fault.is_some() || inventory.is_unusable,
            Some(Err(error)) => !error.is_permanent,
            None => true,
        };
        let hosts = list_holders(&self.record).chain(self.answers.iter().map(|(host, _)| host));
        let awaited_hosts: BTreeSet<_> =
            hosts.filter(|it| !is_complete && has_failed(it)).collect();
        CopyReport {
            copy_hosts: copies.map(|(host, _)| host.clone()).collect(),
            target_count: if has_available_part { self.get_target_count() } else { 0 },
            awaited_hosts: awaited_hosts.into_iter().cloned().collect(),
            quorum: self.quorum,
        }
    }

    /// Returns whether a quorum has synced all parts of the goal that existed when the hosts were first asked.
    pub fn has_reached_quorum(&self) -> bool {
        self.has_reached_quorum
    }

    /// Returns the number of disks that must sync a byte.
    pub fn get_quorum(&self) -> usize {
        self.quorum
    }

    fn lacks_files(&self) -> bool {
        match self.find_archive() {
            Some(archive) => !self.is_archive_available(&archive),
            None => self.record.end.is_some() && self.find_files_error().is_none(),
        }
    }

    /// Returns whether there is a part of the results that none of the hosts has.
    pub fn lacks_part(&self) -> bool {
        self.lacks_files() || Stream::ALL.iter().any(|stream| self.find_gap(*stream, 0).is_some())
    }
}
