//! What follows from the inventories of some hosts: which results exist, which are saved, and who lacks what.

use std::ops::Range;

use understudy_protocol::records::{MatchEnd, MatchOutcome, MatchRecord, ResultManifest};

use super::{HostError, MIN_QUORUM, Task, list_holders};
use crate::{Archive, ArchiveOrigin, ByteRanges, Export, Inventory, Stream};

/// The answers of the hosts that [`reconcile_copies`](super::reconcile_copies) has asked.
#[derive(Debug, Clone)]
pub struct Survey {
    pub(super) record: MatchRecord,
    pub(super) spare_hosts: Vec<String>,
    /// The number of disks that must sync a byte before it is served.
    pub(super) quorum: usize,
    is_end_recent: bool,
    /// In the order in which the hosts were first asked.
    pub(super) answers: Vec<(String, Result<Inventory, HostError>)>,
    /// Why the hosts that the record does not name could not be listed.
    pub(super) listing_error: Option<String>,
    pub(super) has_reached_quorum: bool,
    /// The lengths of the streams of a running match in the first answers. A host may fail to send a second one.
    queried_lengths: [u64; 2],
    has_served_lengths: bool,
    /// Present if the streams of the members have differed, and true if a majority has decided between them.
    pub(super) stream_vote: Option<bool>,
}

impl Survey {
    pub(super) fn new(task: &Task<'_>) -> Self {
        Self {
            record: task.record.clone(),
            spare_hosts: task.spare_hosts.clone(),
            quorum: task.quorum,
            is_end_recent: task.is_end_recent,
            answers: Vec::new(),
            listing_error: None,
            has_reached_quorum: false,
            queried_lengths: [0; 2],
            has_served_lengths: false,
            stream_vote: None,
        }
    }

    /// Returns whether the primary of a running match has answered, and knows all released output.
    pub(super) fn has_current_primary(&self) -> bool {
        self.list_inventories().any(|(_, inventory)| {
            inventory.primary_epoch >= Some(self.record.epoch)
                || (inventory.is_previous_release && inventory.has_member)
        })
    }

    /// Notes what the first answers show, which precede all orders.
    pub(super) fn record_queried_lengths(&mut self, has_asked_all_hosts: bool) {
        if self.get_end().is_some() {
            return;
        }
        let unknown_answers = self.answers.iter().filter(|(_, answer)| match answer {
            Ok(inventory) => inventory.is_partial,
            Err(error) => !error.is_permanent,
        });
        // Each served byte is on two disks or more, which need not be those of the present members.
        let has_each_quorum = has_asked_all_hosts
            && self.listing_error.is_none()
            && unknown_answers.count() < MIN_QUORUM;
        self.has_served_lengths = self.has_current_primary() || has_each_quorum;
        self.queried_lengths = self.find_longest_lengths();
    }

    /// Returns whether the match runs, and no agent has served more of a stream than [`Self::get_queried_length`].
    /// The answers of followers do not show that: they lag, and may have been absent from the quorum.
    pub fn has_served_lengths(&self) -> bool {
        self.has_served_lengths
    }

    /// Returns the length that `stream` of a running match had when the hosts were first asked.
    pub fn get_queried_length(&self, stream: Stream) -> u64 {
        self.queried_lengths[stream as usize]
    }

    pub(super) fn record_answer(&mut self, host: String, answer: Result<Inventory, HostError>) {
        match self.answers.iter_mut().find(|(name, _)| *name == host) {
            Some((_, previous)) => *previous = answer,
            None => self.answers.push((host, answer)),
        }
    }

    pub(super) fn find_answer(&self, host: &str) -> Option<&Result<Inventory, HostError>> {
        self.answers.iter().find(|(name, _)| name == host).map(|(_, answer)| answer)
    }

    /// Returns the inventory of `host`, if it has answered.
    pub fn find_inventory(&self, host: &str) -> Option<&Inventory> {
        self.find_answer(host)?.as_ref().ok()
    }

    /// Returns the hosts that have answered.
    pub fn list_inventories(&self) -> impl Iterator<Item = (&String, &Inventory)> + Clone {
        self.answers.iter().filter_map(|(name, answer)| Some((name, answer.as_ref().ok()?)))
    }

    pub(super) fn get_end(&self) -> Option<&MatchEnd> {
        self.record.end.as_ref()
    }

    pub(super) fn get_manifest(&self) -> Option<&ResultManifest> {
        self.get_end()?.manifest.as_deref()
    }

    /// Returns whether the match is over, and no member has recorded the lengths of its streams.
    pub(super) fn has_open_end(&self) -> bool {
        self.get_end().is_some_and(|end| end.artifact_lengths.is_none())
    }

    /// Returns whether the record names `host`.
    pub fn is_holder(&self, host: &str) -> bool {
        list_holders(&self.record).any(|holder| holder == host)
    }

    /// Returns whether files of `origin` on `host` are those of the recorded end.
    pub(super) fn is_final_origin(&self, host: &str, origin: ArchiveOrigin) -> bool {
        match origin {
            _ if self.get_end().is_none_or(|end| end.outcome == MatchOutcome::Lost) => false,
            ArchiveOrigin::Replica(replica) => self.record.has_final_files(replica),
            ArchiveOrigin::Copy => true,
            ArchiveOrigin::Directory => self.is_holder(host),
        }
    }

    pub(super) fn list_final_exports(&self) -> impl Iterator<Item = &Export> {
        self.list_inventories().flat_map(|(host, inventory)| {
            let exports = inventory.exports.iter();
            exports.filter(|it| self.is_final_origin(host, ArchiveOrigin::Replica(it.replica)))
        })
    }

    /// Returns the hosts whose disks have synced `archive`.
    pub fn list_archive_hosts(&self, archive: &Archive) -> impl Iterator<Item = &String> {
        let hosts =
            self.list_inventories().filter(|(_, inventory)| has_archive(inventory, archive));
        hosts.map(|(name, _)| name)
    }

    /// Returns the hosts whose disks can supply any part of `archive`. Those with faults or damage come last.
    pub fn list_archive_sources(&self, archive: &Archive) -> Vec<String> {
        list_archive_sources(self.list_inventories(), archive)
    }

    /// Returns the first bytes of `archive` that no disk can supply.
    pub fn find_archive_gap(&self, archive: &Archive) -> Option<Range<u64>> {
        if self.list_archive_hosts(archive).next().is_some() {
            return None;
        }
        let parts = self.list_inventories().flat_map(|(_, it)| &it.damaged_archives);
        let parts = parts.filter(|it| it.archive.digest == archive.digest);
        let ranges: ByteRanges = parts.flat_map(|it| it.readable.iter().cloned()).collect();
        ranges.gaps(&(0..archive.digest.length.max(1))).next()
    }

    /// Returns whether the disks together, or a process, have `archive`.
    pub fn is_archive_available(&self, archive: &Archive) -> bool {
        self.find_archive_gap(archive).is_none()
            || self.list_final_exports().any(|it| it.digest.as_ref() == Some(&archive.digest))
    }

    /// Returns whether the answer of `host` shows all that it has, and will have.
    fn is_settled(&self, host: &str) -> bool {
        match self.find_answer(host) {
            Some(Ok(it)) => !it.is_partial && !it.has_member,
            Some(Err(error)) => error.is_permanent,
            None => false,
        }
    }

    /// Returns why the match will never have final files, if that is certain.
    pub fn find_files_error(&self) -> Option<String> {
        if self.get_end()?.outcome == MatchOutcome::Lost {
            return Some("the match is lost".into());
        }
        if self.find_archive().is_some() {
            return None;
        }
        if let Some(ResultManifest { files: Err(reason), .. }) = self.get_manifest() {
            return Some(reason.clone());
        }
        let describe_holder = |host: &String| match self.find_answer(host)? {
            _ if !self.is_settled(host) => None,
            Ok(inventory) if inventory.is_previous_release => None,
            Ok(Inventory { export_error: Some(reason), .. }) => {
                Some(format!("host {host}: it has not saved them ({reason})"))
            }
            Ok(_) => Some(format!("host {host}: it has not saved them")),
            Err(error) => Some(error.message.clone()),
        };
        let reasons: Option<Vec<_>> = list_holders(&self.record).map(describe_holder).collect();
        Some(reasons?.join("; ")).filter(|_| self.list_final_exports().next().is_none())
    }

    /// Returns whether a host is about to have final files without help. Just after the end, that includes a
    /// member which has yet to begin the export that could confirm or outvote the others.
    pub fn is_export_running(&self) -> bool {
        let is_member_awaited = || {
            self.is_end_recent
                && self.get_end().is_some_and(|end| end.outcome != MatchOutcome::Lost)
                && self.list_inventories().any(|(_, it)| it.has_member && it.archives.is_empty())
                && !self.are_files_verified()
        };
        self.list_final_exports().any(|export| export.digest.is_none() && !export.is_stalled)
            || is_member_awaited()
    }

    /// Returns whether a host that has answered will soon have more.
    pub fn is_pending(&self) -> bool {
        let is_over = self.get_end().is_some();
        self.is_export_running()
            || self.list_inventories().any(|(_, it)| it.is_busy || (is_over && it.has_member))
    }

    fn find_longest_lengths(&self) -> [u64; 2] {
        let least_lengths = (self.get_end().and_then(|end| end.unsaved_lengths))
            .or(self.get_manifest().map(|manifest| manifest.lengths))
            .or(self.get_end().and_then(|end| end.artifact_lengths));
        [0, 1].map(|index| {
            let lengths = self.list_inventories().map(|(_, it)| it.streams[index].length);
            lengths.fold(least_lengths.unwrap_or(self.queried_lengths)[index], u64::max)
        })
    }

    /// Returns the lengths of the streams, once no host can add to them.
    pub fn find_final_lengths(&self) -> Option<[u64; 2]> {
        let end = self.get_end()?;
        let Some(recorded_lengths) = end.artifact_lengths else {
            let mut hosts = list_holders(&self.record).chain(&self.spare_hosts);
            let is_known = self.get_manifest().is_some()
                || hosts.all(|host| end.drained_hosts.contains(host) || self.is_settled(host));
            return is_known.then(|| self.find_longest_lengths());
        };
        if let Some(manifest) = self.get_manifest() {
            return Some(manifest.lengths);
        }
        let has_previous_release = self.list_inventories().any(|(_, it)| it.is_previous_release);
        if end.final_replica.is_none() || has_previous_release {
            return Some(recorded_lengths);
        }
        // The replica whose files count may have run further steps than the one that recorded the end.
        let lengths = (self.find_archive().map(|archive| archive.stream_lengths))
            .or(self.list_final_exports().next().map(|export| export.stream_lengths))
            .or(self.find_files_error().map(|_| self.find_longest_lengths()))?;
        Some([0, 1].map(|index| lengths[index].max(recorded_lengths[index])))
    }

    /// Returns the length of `stream`, as far as it is known.
    pub fn get_length(&self, stream: Stream) -> u64 {
        self.find_final_lengths().unwrap_or_else(|| self.find_longest_lengths())[stream as usize]
    }

    /// Returns the hosts whose copies of `stream` are not known to differ from the final one.
    fn list_valid_copies(&self, stream: Stream) -> impl Iterator<Item = (&String, &Inventory)> {
        self.list_inventories().filter(move |(_, it)| self.compare_hash(it, stream) != Some(false))
    }

    /// Returns the bytes of `stream` that some host stores.
    pub fn list_available_ranges(&self, stream: Stream) -> ByteRanges {
        let copies = self.list_valid_copies(stream).map(|(_, it)| &it.streams[stream as usize]);
        let ranges: ByteRanges = copies.flat_map(|it| it.stored.iter().cloned()).collect();
        &ranges & &create_ranges(0..self.get_length(stream))
    }

    /// Returns the first bytes of `stream` from `offset` on that no host stores.
    pub fn find_gap(&self, stream: Stream, offset: u64) -> Option<Range<u64>> {
        self.list_available_ranges(stream).gaps(&(offset..self.get_length(stream))).next()
    }

    /// Returns the hosts that store the byte of `stream` at `offset`, each with the end of its range.
    pub fn list_sources(&self, stream: Stream, offset: u64) -> Vec<(&String, u64)> {
        let mut copies: Vec<_> = self.list_valid_copies(stream).collect();
        copies.sort_by_key(|(_, it)| (it.fault.is_some(), self.compare_hash(it, stream).is_none()));
        let sources = copies.into_iter().filter_map(|(name, inventory)| {
            Some((name, inventory.streams[stream as usize].stored.get(&offset)?.end))
        });
        sources.collect()
    }

    /// Returns the offset up to which a host or the manifest has recorded `stream` as saved.
    pub(super) fn get_recorded_saved_length(&self, stream: Stream) -> u64 {
        let lengths =
            self.list_inventories().map(|(_, it)| it.streams[stream as usize].saved_length);
        let manifest_length = self.get_manifest().map_or(0, |it| it.lengths[stream as usize]);
        lengths.fold(manifest_length, u64::max).min(self.get_length(stream))
    }

    /// Returns the offset up to which `stream` may be served: a quorum has synced each available byte below it.
    pub fn get_saved_length(&self, stream: Stream) -> u64 {
        let (start, length) = (self.get_recorded_saved_length(stream), self.get_length(stream));
        let ranges = &self.list_available_ranges(stream) & &create_ranges(start..length);
        let find_unsynced_offset = |(_, inventory): (_, &Inventory)| {
            let synced = &inventory.streams[stream as usize].synced;
            let gap = ranges.iter().find_map(|range| synced.gaps(range).next());
            // Bytes that nobody has may still arrive, so a gap counts only below synced ones.
            gap.map_or(ranges.last().map_or(start, |range| range.end), |gap| gap.start)
        };
        let mut offsets: Vec<_> =
            self.list_valid_copies(stream).map(find_unsynced_offset).collect();
        offsets.sort_unstable();
        offsets.iter().rev().nth(self.quorum - 1).map_or(start, |offset| *offset)
    }

    /// Returns whether the final files may be served.
    pub fn is_archive_saved(&self, archive: &Archive) -> bool {
        archive.is_imported
            || self.is_archive_recorded(archive)
            || self.list_archive_hosts(archive).count() >= self.quorum
    }

    /// Returns whether the manifest names `archive`.
    pub(super) fn is_archive_recorded(&self, archive: &Archive) -> bool {
        self.get_manifest().is_some_and(|manifest| manifest.files.as_ref() == Ok(&archive.digest))
    }

    /// Returns the manifest of the results, once they are final and saved. It extends a recorded one.
    pub fn create_manifest(&self) -> Option<ResultManifest> {
        let lengths = self.find_final_lengths()?;
        let files = match self.find_archive() {
            Some(it) if !self.is_archive_recorded(&it) && !self.is_archive_available(&it) => {
                return None;
            }
            Some(archive) => Ok(archive.digest),
            None => Err(self.find_files_error()?),
        };
        // An agent of the previous release drops the manifest from a record that it writes.
        let has_previous_release = self
            .list_inventories()
            .any(|(host, it)| it.is_previous_release && self.is_holder(host));
        let hashes = Stream::ALL.map(|stream| self.find_hash(stream).cloned());
        let has_unverified_files = files.is_ok() && !self.are_files_verified();
        // A hash shows that some host has had all bytes, even if it does not answer now.
        let has_gap = (Stream::ALL.into_iter().zip(&hashes))
            .any(|(stream, hash)| hash.is_none() && self.find_gap(stream, 0).is_some());
        (self.list_complete_hosts(None).len() >= self.quorum && !has_previous_release)
            .then_some(ResultManifest { lengths, hashes, files, has_unverified_files, has_gap })
    }

    /// Adds the manifest to `end`, and the lengths of a lost match that no manifest covers.
    pub fn update_end(&self, end: &mut MatchEnd) {
        end.manifest = self.create_manifest().map(Box::new).or(end.manifest.take());
        let saved_lengths = end.manifest.as_ref().map_or([0; 2], |manifest| manifest.lengths);
        end.unsaved_lengths = Some(self.find_longest_lengths())
            .filter(|lengths| self.has_open_end() && *lengths != saved_lengths);
    }

    /// Returns why the hosts that were asked have not done more, and whether a later attempt may succeed.
    pub fn describe_failures(&self) -> (Vec<String>, bool) {
        let (mut reasons, mut is_transient) = (Vec::from_iter(self.listing_error.clone()), false);
        for (host, answer) in &self.answers {
            let is_expected = self.is_holder(host) || self.spare_hosts.contains(host);
            match answer {
                Ok(Inventory { fault: Some(fault), is_partial, is_busy, .. }) => {
                    is_transient |= is_expected && (*is_partial || *is_busy);
                    reasons.push(format!("host {host}: {fault}"));
                }
                Ok(inventory) if inventory.exports.iter().any(|export| export.is_stalled) => {
                    is_transient = true;
                    reasons.push(format!("host {host}: the match process does not answer"));
                }
                Ok(inventory) if inventory.has_member && self.get_end().is_some() => {
                    is_transient = true;
                    reasons.push(format!("host {host}: the match process does not answer, is within a step, or has not learned of the end"));
                }
                Ok(_) => {}
                Err(error) if is_expected || !error.is_permanent => {
                    is_transient |= !error.is_permanent;
                    reasons.push(error.message.clone());
                }
                Err(_) => {}
            }
        }
        (reasons, is_transient || self.listing_error.is_some())
    }
}

/// Returns those of `hosts` whose disks can supply any part of `archive`. Those with faults or damage come last.
pub fn list_archive_sources<'a>(
    hosts: impl Iterator<Item = (&'a String, &'a Inventory)>,
    archive: &Archive,
) -> Vec<String> {
    let has_part = |it: &Inventory| it.list_all_archives().any(|it| it.digest == archive.digest);
    let mut hosts: Vec<_> = hosts.filter(|(_, inventory)| has_part(inventory)).collect();
    hosts.sort_by_key(|(_, it)| (!has_archive(it, archive), it.fault.is_some()));
    hosts.into_iter().map(|(name, _)| name.clone()).collect()
}

pub(super) fn has_archive(inventory: &Inventory, archive: &Archive) -> bool {
    inventory.archives.iter().any(|stored| stored.digest == archive.digest)
}

pub(super) fn create_ranges(range: Range<u64>) -> ByteRanges {
    [range].into_iter().filter(|range| !range.is_empty()).collect()
}
