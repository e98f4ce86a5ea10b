//! The choice between copies that differ. Executions decide it, and the order of the answers never does, so
//! all agents that hear the same hosts choose alike.

use std::cmp::Reverse;
use std::collections::HashMap;

use understudy_protocol::ids::ReplicaId;
use understudy_protocol::records::{ResultDigest, ResultManifest};

use super::Survey;
use crate::{Archive, ArchiveOrigin, Inventory, Stream};

impl Survey {
    /// Returns the final files: those of the manifest, unless they are unverified and other members have outvoted them.
    pub fn find_archive(&self) -> Option<Archive> {
        let Some(ResultManifest { lengths, files: Ok(digest), has_unverified_files, .. }) =
            self.get_manifest()
        else {
            return self.elect_archive();
        };
        let elected = has_unverified_files.then(|| self.elect_archive()).flatten();
        let digest = (elected.filter(|it| self.count_exports(&it.digest) >= 2))
            .filter(|it| self.is_archive_available(it))
            .map_or_else(|| digest.clone(), |it| it.digest);
        let (origin, stream_lengths) = (ArchiveOrigin::Copy, *lengths);
        Some(Archive { origin, stream_lengths, digest, is_imported: false })
    }

    /// Returns the archive that the most members have exported, then that of the final replica, then that of the
    /// first member in the record, and then the one that the most disks have.
    fn elect_archive(&self) -> Option<Archive> {
        let stored_archives = self.list_inventories().flat_map(|(host, inventory)| {
            inventory
                .list_all_archives()
                .filter(|it| self.is_final_origin(host, it.origin))
                .cloned()
        });
        let exported_archives = self.list_final_exports().filter_map(|export| {
            let (stream_lengths, digest) = (export.stream_lengths, export.digest.clone()?);
            Some(Archive {
                origin: ArchiveOrigin::Copy,
                stream_lengths,
                digest,
                is_imported: false,
            })
        });
        let digests = self.list_exported_digests();
        let final_replica = self.get_end().and_then(|end| end.final_replica);
        let find_rank = |digest: &ResultDigest| {
            let members = self.record.list_members().map(|member| member.replica);
            let mut replicas = final_replica.into_iter().chain(members);
            replicas.position(|it| digests.get(&it) == Some(&digest)).unwrap_or(usize::MAX)
        };
        let archive = stored_archives.chain(exported_archives).min_by_key(|archive| {
            (
                !self.is_archive_available(archive),
                // An archive from a directory has lost the fractions of its modification times.
                archive.origin == ArchiveOrigin::Directory,
                Reverse(self.count_exports(&archive.digest)),
                find_rank(&archive.digest),
                Reverse(self.list_archive_hosts(archive).count()),
                archive.digest.hash.clone(),
            )
        })?;
        Some(Archive { origin: ArchiveOrigin::Copy, ..archive })
    }

    /// Returns the digest of the final files of each member that has exported them.
    fn list_exported_digests(&self) -> HashMap<ReplicaId, &ResultDigest> {
        let archives = self.list_inventories().flat_map(|(_, it)| it.list_all_archives());
        let stored = archives.filter_map(|archive| match archive.origin {
            ArchiveOrigin::Replica(replica) if !archive.is_imported => {
                Some((replica, &archive.digest))
            }
            _ => None,
        });
        let unstored =
            self.list_final_exports().filter_map(|it| Some((it.replica, it.digest.as_ref()?)));
        stored
            .chain(unstored)
            .filter(|(replica, _)| self.record.has_final_files(*replica))
            .collect()
    }

    fn count_exports(&self, digest: &ResultDigest) -> usize {
        self.list_exported_digests().into_values().filter(|it| *it == digest).count()
    }

    /// Returns whether two members have exported the final files, or an earlier release has stored them.
    pub(super) fn are_files_verified(&self) -> bool {
        self.get_manifest().is_some_and(|it| it.files.is_ok() && !it.has_unverified_files)
            || (self.find_archive())
                .is_some_and(|it| it.is_imported || self.count_exports(&it.digest) >= 2)
    }

    /// Returns `None` unless the members have produced different results, and otherwise whether more of them
    /// agree on the chosen ones than on any others.
    pub fn compare_executions(&self) -> Option<bool> {
        self.compare_exports().into_iter().chain(self.stream_vote).min()
    }

    fn compare_exports(&self) -> Option<bool> {
        let chosen = self.find_archive()?.digest;
        let others = self.list_exported_digests().into_values().filter(|it| **it != chosen);
        Some(self.count_exports(&chosen) > others.map(|it| self.count_exports(it)).max()?)
    }

    /// Notes whether the streams of the members differ, before a replacement hides that.
    pub(super) fn record_stream_vote(&mut self) {
        let compare_streams = |stream| {
            let (chosen, hashes) = (self.find_hash(stream)?, self.list_member_hashes(stream));
            let count_votes = |hash| hashes.iter().filter(|it| **it == hash).count();
            let others = hashes.iter().filter(|it| **it != chosen);
            Some(count_votes(chosen) > others.map(|it| count_votes(it)).max()?)
        };
        let votes = Stream::ALL.into_iter().filter_map(compare_streams);
        self.stream_vote = self.stream_vote.into_iter().chain(votes).min();
    }

    /// Returns the hash of the copy of `stream` on `host`, if it has the final length.
    fn find_host_hash(&self, host: &str, stream: Stream) -> Option<&String> {
        let digest = self.find_inventory(host)?.streams[stream as usize].digest.as_ref()?;
        (digest.length == self.find_final_lengths()?[stream as usize]).then_some(&digest.hash)
    }

    /// Returns the hashes of `stream` on the hosts of the members, in the order of the record.
    fn list_member_hashes(&self, stream: Stream) -> Vec<&String> {
        let members = self.record.list_members();
        members.filter_map(|member| self.find_host_hash(&member.host.name, stream)).collect()
    }

    fn find_recorded_hash(&self, stream: Stream) -> Option<&String> {
        let (index, lengths) = (stream as usize, self.find_final_lengths()?);
        self.get_manifest().filter(|it| it.lengths[index] == lengths[index])?.hashes[index].as_ref()
    }

    fn find_final_replica_hash(&self, stream: Stream) -> Option<&String> {
        let final_replica = self.get_end()?.final_replica?;
        let member = self.record.list_members().find(|it| it.replica == final_replica)?;
        self.find_host_hash(&member.host.name, stream)
    }

    /// Returns the hash that a whole copy of `stream` has: that of the manifest, then that of the final replica,
    /// then that of the most members, then that of the first member, and then that of the most hosts.
    pub(super) fn find_hash(&self, stream: Stream) -> Option<&String> {
        let elect_hash = || {
            let member_hashes = self.list_member_hashes(stream);
            let hosts = self.list_inventories().map(|(host, _)| host);
            let hashes: Vec<_> = hosts.filter_map(|it| self.find_host_hash(it, stream)).collect();
            hashes.iter().copied().min_by_key(|hash| {
                (
                    Reverse(member_hashes.iter().filter(|it| *it == hash).count()),
                    member_hashes.iter().position(|it| it == hash),
                    Reverse(hashes.iter().filter(|it| *it == hash).count()),
                    *hash,
                )
            })
        };
        (self.find_recorded_hash(stream))
            .or_else(|| self.find_final_replica_hash(stream))
            .or_else(elect_hash)
    }

    /// Returns whether the copy of `stream` in `inventory` has the final hash, if both are known.
    pub(super) fn compare_hash(&self, inventory: &Inventory, stream: Stream) -> Option<bool> {
        let digest = inventory.streams[stream as usize].digest.as_ref()?;
        (digest.length == self.get_length(stream))
            .then_some(*self.find_hash(stream)? == digest.hash)
    }

    /// Returns whether a copy of `stream` that differs may be replaced. That takes a manifest, unless
    /// `lacks_quorum` says that none can be written without that copy, and no further answer can change the choice.
    pub(super) fn allows_replacement(&self, stream: Stream, lacks_quorum: bool) -> bool {
        let has_answered = |host: &str| match self.find_answer(host) {
            Some(Ok(inventory)) => !inventory.is_partial && !inventory.is_busy,
            Some(Err(error)) => error.is_permanent,
            None => false,
        };
        self.find_recorded_hash(stream).is_some()
            || (lacks_quorum
                && (self.find_final_replica_hash(stream).is_some()
                    || self.record.list_members().all(|member| has_answered(&member.host.name))))
    }
}
