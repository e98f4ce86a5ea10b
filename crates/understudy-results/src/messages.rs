//! What hosts tell each other about their copies of the results of one match.

use serde::{Deserialize, Serialize};
use understudy_protocol::ids::{Epoch, ReplicaId};
use understudy_protocol::records::ResultDigest;

/// A set of offsets in a [`Stream`].
pub type ByteRanges = rangemap::RangeSet<u64>;

/// A result that grows while the match runs. It has the same bytes on every replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stream {
    /// Standard output and standard error.
    Console,
    /// The log, if the match is recorded.
    Recording,
}

impl Stream {
    /// All streams, in the order of their discriminants.
    pub const ALL: [Self; 2] = [Self::Console, Self::Recording];

    /// Returns the prefix of the names of its files.
    pub fn get_file_name(self) -> &'static str {
        ["console", "recording"][self as usize]
    }

    /// Returns its name in error messages.
    pub fn get_description(self) -> &'static str {
        ["output", "recording"][self as usize]
    }
}

/// What decides whether an archive has the final files of its match.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ArchiveOrigin {
    /// A member exports before it knows whether its exit commits. The end record must name this replica.
    Replica(ReplicaId),
    /// It was copied from another host after the end, and is final.
    Copy,
    /// It was imported from a directory of release 0.1.0 or 0.2.0. The end record must name this host.
    Directory,
}

/// A tar archive of written files.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Archive {
    /// Where it is from.
    pub origin: ArchiveOrigin,
    /// Lower bounds on the lengths of the streams at the step of the files.
    pub stream_lengths: [u64; 2],
    /// Its content.
    pub digest: ResultDigest,
    /// Whether an earlier release has stored it. That release served it from one disk, and so does this one.
    pub is_imported: bool,
}

/// An archive of which a disk has lost some chunks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DamagedArchive {
    /// What it was when it was stored.
    pub archive: Archive,
    /// The bytes that are not known to be damaged.
    #[serde(with = "range_list")]
    pub readable: ByteRanges,
}

/// Files that are still in a match process.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Export {
    /// The replica of the process.
    pub replica: ReplicaId,
    /// As in [`Archive`].
    pub stream_lengths: [u64; 2],
    /// Present if the disk has refused the archive. The process then repeats it on request.
    pub digest: Option<ResultDigest>,
    /// Whether the process has stopped answering.
    pub is_stalled: bool,
}

/// What a host has of a [`Stream`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamInventory {
    /// The bytes that it can read, from its disk or its memory.
    #[serde(with = "range_list")]
    pub stored: ByteRanges,
    /// Those that its disk has synced.
    #[serde(with = "range_list")]
    pub synced: ByteRanges,
    /// The least length of the stream, which includes bytes that the host has lost.
    pub length: u64,
    /// The offset up to which a commit quorum is known to have synced the stream.
    pub saved_length: u64,
    /// The digest of the first [`Order::digest_lengths`] bytes, if it stores them all.
    pub digest: Option<ResultDigest>,
}

/// What a host has of the results of a match.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// One for each of [`Stream::ALL`].
    pub streams: [StreamInventory; 2],
    /// The archives that its disk has synced.
    pub archives: Vec<Archive>,
    /// The archives that it has synced and then damaged. They are sources, but do not count as copies.
    #[serde(default)]
    pub damaged_archives: Vec<DamagedArchive>,
    /// The archives that it has not synced.
    pub exports: Vec<Export>,
    /// Why the latest export has failed.
    pub export_error: Option<String>,
    /// Why the host could not carry out a part of the order.
    pub fault: Option<String>,
    /// Whether the fault is a disk operation that still runs.
    pub is_busy: bool,
    /// Whether the disk may have more than this inventory shows.
    pub is_partial: bool,
    /// Whether a member of the match runs on the host.
    pub has_member: bool,
    /// Present if that member is the primary of this epoch, and `streams` have the lengths of all released output.
    pub primary_epoch: Option<Epoch>,
    /// Whether the host is being drained, and so may be retired with its copy.
    pub is_draining: bool,
    /// Whether the host is listed as unusable, as after a failure of its disk.
    #[serde(default)]
    pub is_unusable: bool,
    /// Whether the agent is of the previous release. It takes no orders, and does not report its archives.
    pub is_previous_release: bool,
}

/// A request for an [`Inventory`], after the host has fetched and synced the listed parts. It can be repeated.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Order {
    /// The bytes of each stream to sync.
    #[serde(with = "range_lists")]
    pub ranges: [ByteRanges; 2],
    /// The final files, if they are known.
    pub archive: Option<Archive>,
    /// Whether to store `archive`.
    pub should_store_archive: bool,
    /// Whether a commit quorum has synced `archive`, so that no process need keep files.
    pub is_archive_saved: bool,
    /// The streams of which the copy on the host differs from the final one. The host replaces it with bytes
    /// that match the digest in `sources`, and keeps it if it cannot get them.
    pub discarded_streams: [bool; 2],
    /// The hosts from which to fetch, in order.
    pub sources: Vec<(String, Inventory)>,
    /// See [`StreamInventory::saved_length`].
    pub saved_lengths: [u64; 2],
    /// See [`StreamInventory::digest`].
    pub digest_lengths: Option<[u64; 2]>,
    /// Whether to read all chunks again, even if an earlier read has verified them.
    pub should_verify: bool,
    /// If present, a member first waits briefly for the byte of the stream at this offset.
    pub awaited_offset: Option<(Stream, u64)>,
}

impl Order {
    /// Returns whether it asks the host to store anything.
    pub fn has_work(&self) -> bool {
        self.should_store_archive || self.ranges.iter().any(|ranges| !ranges.is_empty())
    }
}

/// The encoding of [`ByteRanges`]. That of the library panics on an empty or reversed range.
mod range_list {
    use serde::{Deserialize, Deserializer, Serializer};

    use super::ByteRanges;

    pub fn serialize<S: Serializer>(ranges: &ByteRanges, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(ranges.iter().map(|range| (range.start, range.end)))
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<ByteRanges, D::Error> {
        let convert_pair = |(start, end)| match start < end {
            true => Ok(start..end),
            false => Err(serde::de::Error::custom(format!("the range {start}..{end} is empty"))),
        };
        Vec::<(u64, u64)>::deserialize(deserializer)?.into_iter().map(convert_pair).collect()
    }
}

mod range_lists {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::ByteRanges;

    #[derive(Serialize, Deserialize)]
    struct Item(#[serde(with = "super::range_list")] ByteRanges);

    pub fn serialize<S: Serializer>(
        lists: &[ByteRanges; 2],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        lists.clone().map(Item).serialize(serializer)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(
        deserializer: D,
    ) -> Result<[ByteRanges; 2], D::Error> {
        Ok(<[Item; 2]>::deserialize(deserializer)?.map(|item| item.0))
    }
}
