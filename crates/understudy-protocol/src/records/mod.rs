//! The values that the arbiter stores, as versioned JSON.

mod cpu_load;
mod host;
mod location;
mod manifest;
mod positional;
mod restoration;
mod status;

use std::collections::BTreeMap;

use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

pub use self::cpu_load::{CpuLoad, MILLICORES_PER_CORE, convert_to_cores};
pub use self::host::{HostIdentity, HostLiveness, HostLoad, HostRecord};
pub use self::location::{Rack, Separation};
pub use self::manifest::{ResultDigest, ResultManifest};
use self::positional::Positional;
pub use self::status::{MatchStatus, ReconfigurationReport};
use crate::crash::Crash;
use crate::destination::Destination;
use crate::ids::{Epoch, MatchId, OutputDigest, ReplicaId, Revision, SignalId, Step};
use crate::program::{ExitStatus, Port};
use crate::time::WallTime;

/// The format version that all releases read.
pub const RECORD_FORMAT_VERSION: u32 = 1;

/// The format version of a [`MatchRecord`] that a reader of version 1 would misinterpret. Version 2
/// marks a pointer to another arbiter shard. See journal/match-record-format.md.
pub const QUORUM_RECORD_FORMAT_VERSION: u32 = 3;

/// The largest number of members of a match, including the primary.
pub const MAX_MEMBER_COUNT: usize = 4;

/// The reason why a stored value could not be read.
#[derive(Debug, thiserror::Error)]
pub enum RecordError {
    /// The value is not the expected JSON.
    #[error("malformed arbiter record: {0}")]
    Malformed(#[from] serde_json::Error),
    /// A later release wrote the value.
    #[error("arbiter record has format version {0}, which this release does not read")]
    UnsupportedVersion(u32),
}

#[derive(Serialize, Deserialize)]
struct Envelope<T> {
    version: u32,
    value: T,
}

/// The envelope of a [`MatchRecord`]. As a further field of the descriptor, `start_revision` would turn that array
/// into an object.
#[derive(Serialize, Deserialize)]
struct MatchEnvelope<T> {
    version: u32,
    value: T,
    #[serde(default, skip_serializing_if = "positional::is_default")]
    start_revision: Revision,
}

/// Parses an envelope, and checks that its version is among `versions`.
fn decode_envelope<E: DeserializeOwned>(
    bytes: &[u8],
    versions: &[u32],
    get_version: fn(&E) -> u32,
) -> Result<E, RecordError> {
    let check_version = |version| match versions.contains(&version) {
        true => Ok(()),
        false => Err(RecordError::UnsupportedVersion(version)),
    };
    match serde_json::from_slice(bytes) {
        Ok(envelope) => check_version(get_version(&envelope)).map(|()| envelope),
        Err(error) => {
            check_version(serde_json::from_slice::<Envelope<IgnoredAny>>(bytes)?.version)?;
            Err(error.into())
        }
    }
}

fn encode_envelope(envelope: impl Serialize) -> Vec<u8> {
    serde_json::to_vec(&envelope).expect("records contain only string-keyed maps")
}

/// A value that is stored under `KEY_PREFIX` followed by a match name or a host name.
pub trait StoredRecord: Serialize + DeserializeOwned {
    /// The prefix of all keys of this type.
    const KEY_PREFIX: &'static str;

    /// The format versions that `decode_record` accepts.
    const FORMAT_VERSIONS: &'static [u32] = &[RECORD_FORMAT_VERSION];

    /// Returns the key for `name`.
    fn format_key(name: &str) -> String {
        format!("{}{name}", Self::KEY_PREFIX)
    }

    /// Returns the shard of the arbiter in which the record is created.
    fn get_shard_index(&self) -> u8 {
        0
    }

    /// Notes that the record was written before the latest data loss of its shard.
    fn mark_unverified(&mut self) {}

    /// Returns the stored form.
    fn encode_record(&self) -> Vec<u8> {
        encode_envelope(Envelope { version: RECORD_FORMAT_VERSION, value: self })
    }

    /// Parses the stored form and checks its version.
    fn decode_record(bytes: &[u8]) -> Result<Self, RecordError> {
        Ok(decode_envelope::<Envelope<Self>>(bytes, Self::FORMAT_VERSIONS, |it| it.version)?.value)
    }
}

/// A replica and the host that it runs on.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    /// The replica.
    pub replica: ReplicaId,
    /// The host.
    pub host: HostIdentity,
}

/// The facts about a match that never change.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MatchDescriptor {
    /// The unique identifier.
    pub id: MatchId,
    /// The name that the operator chose.
    pub name: String,
    /// The ports that players can join.
    pub ports: Vec<Port>,
    /// The labels that the operator attached.
    pub labels: BTreeMap<String, String>,
    /// A hash of the start request, which distinguishes a retry from a name conflict.
    pub request_hash: String,
    /// The memory that placement reserves on each host of the match.
    pub memory_request_bytes: u64,
    /// Whether the members keep a recording of the log.
    pub is_recorded: bool,
    /// Whether the operator chose a host, which exempts the match from rebalancing.
    pub is_pinned: bool,
    /// When the match was requested, by the clock of the host that has started it.
    pub created_at: WallTime,
    /// The shard of the arbiter that holds the record.
    #[serde(default)]
    pub arbiter_shard: u8,
    /// The destinations to which the program may connect.
    #[serde(default)]
    pub destinations: Vec<Destination>,
    /// The number of members that the match aims for, unless it is the default.
    #[serde(default)]
    pub copy_count: Option<u8>,
    /// The revision of shard 0 at which the name was free, which orders the matches of one name. Earlier releases
    /// store none, which is 0.
    #[serde(default)]
    pub start_revision: Revision,
}

impl MatchDescriptor {
    /// Returns the number of members that the match aims for, from 2 to [`MAX_MEMBER_COUNT`].
    pub fn get_copy_count(&self) -> usize {
        self.copy_count.map_or(MAX_MEMBER_COUNT, usize::from).clamp(2, MAX_MEMBER_COUNT)
    }
}

/// Why a match is over.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MatchOutcome {
    /// The program ended and both members verified it, or an operator stopped a frozen match.
    Ended(ExitStatus),
    /// Both members are gone.
    Lost,
}

/// The end of a match.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MatchEnd {
    /// Why the match is over.
    pub outcome: MatchOutcome,
    /// The start of the retention time.
    pub ended_at: WallTime,
    /// What happened to the members of a lost match.
    #[serde(default)]
    pub loss_reason: Option<String>,
    /// The least lengths of a whole copy of the console output and of the recording, if a member
    /// recorded the end.
    #[serde(default)]
    pub artifact_lengths: Option<[u64; 2]>,
    /// The latest signal that the program received, which a retry of its request looks for.
    #[serde(default)]
    pub latest_signal: Option<SignalId>,
    /// The hosts other than those of the members that have received the results.
    #[serde(default)]
    pub copy_hosts: Vec<String>,
    /// The member whose step is that of the end. It is set if the match was aborted in a freeze, when the
    /// members can be at different steps.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub final_replica: Option<ReplicaId>,
    /// That step and its output digest, if they are known. Each member that reproduces them exports its files.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub final_state: Option<(Step, OutputDigest)>,
    /// The final value of [`MatchStatus::has_listened`]. The status may be written later, or never.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_listened: bool,
    /// The longest retention of the hosts from which the results were copied, if a receiver has a shorter one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retention_seconds: Option<u64>,
    /// For a lost match, the hosts whose whole copy a drain has given to a holder that is not among them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub drained_hosts: Vec<String>,
    /// The results, once they are saved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub manifest: Option<Box<ResultManifest>>,
    /// The latest crash of a process of the match.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub crash: Option<Box<Crash>>,
    /// For a lost match, the longest lengths of its streams that a host has reported, while they exceed those of
    /// `manifest`. A host that has the bytes only in memory forgets the lengths with them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unsaved_lengths: Option<[u64; 2]>,
    /// For a lost match, whether the agent of a member was gone when the first manifest was written. The streams may
    /// then have been longer.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_be_truncated: bool,
}

impl MatchEnd {
    /// Returns whether a part of the results is not saved, or is missing. A lost match has no files.
    pub fn has_unsaved_results(&self) -> bool {
        self.unsaved_lengths.is_some()
            || self.manifest.as_ref().is_none_or(|manifest| {
                manifest.has_gap || (manifest.files.is_err() && self.outcome != MatchOutcome::Lost)
            })
    }

    /// Returns an end of which only the outcome and the time are known.
    pub fn new(outcome: MatchOutcome, ended_at: WallTime) -> Self {
        Self {
            outcome,
            ended_at,
            loss_reason: None,
            artifact_lengths: None,
            latest_signal: None,
            copy_hosts: Vec::new(),
            final_replica: None,
            final_state: None,
            has_listened: false,
            retention_seconds: None,
            drained_hosts: Vec::new(),
            manifest: None,
            crash: None,
            unsaved_lengths: None,
            may_be_truncated: false,
        }
    }
}

/// Why the members of a match changed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReconfigurationCause {
    /// The match received its first backup.
    Start,
    /// The primary stopped responding, or players could not hear it.
    PrimaryLost,
    /// The backup stopped responding or fell behind.
    BackupLost,
    /// The output digests of the members differed.
    Drift,
    /// A thread was preempted at a point that the backup cannot reproduce.
    Preemption,
    /// An operator or the rebalancer moved a replica.
    Migration,
}

/// The configuration of a match. Every write is a compare-and-swap, and increments `epoch` unless the
/// match is over already.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MatchRecord {
    /// The facts that never change.
    pub descriptor: MatchDescriptor,
    /// The number of this configuration.
    pub epoch: Epoch,
    /// The member that appends to the log.
    pub primary: Member,
    /// The first follower. Use [`Self::list_members`] unless the position matters.
    pub backup: Member,
    /// Why this configuration replaced the preceding one.
    pub cause: ReconfigurationCause,
    /// The number of backups that were replaced because of drift.
    pub drift_count: u32,
    /// The number of backups that were replaced because of a preemption.
    pub preemption_count: u32,
    /// Present once the match is over.
    pub end: Option<MatchEnd>,
    /// The followers after `backup`. There are at most [`MAX_MEMBER_COUNT`] - 2.
    #[serde(default, deserialize_with = "deserialize_further_followers")]
    pub further_followers: Vec<Member>,
    /// The number of drift votes in which no two members had the same result.
    #[serde(default)]
    pub undecided_count: u32,
    /// Whether the arbiter has lost data since the match was last known to have this configuration.
    /// The match may then have other members, or be over. No claim replaces such a record.
    #[serde(default)]
    pub is_unverified: bool,
    /// If a replica has offered this unverified record: the revision that it knew. Otherwise 0.
    #[serde(default)]
    pub offered_revision: Revision,
}

fn deserialize_further_followers<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<Member>, D::Error> {
    let followers = Vec::<Member>::deserialize(deserializer)?;
    match followers.len() + 2 {
        ..=MAX_MEMBER_COUNT => Ok(followers),
        member_count => Err(serde::de::Error::custom(format!(
            "the record has {member_count} members; the limit is {MAX_MEMBER_COUNT}"
        ))),
    }
}

impl MatchRecord {
    /// Returns the two to four members, the primary first.
    pub fn list_members(&self) -> impl Iterator<Item = &Member> + Clone {
        std::iter::once(&self.primary).chain(self.list_followers())
    }

    /// Returns the members other than the primary, `backup` first.
    pub fn list_followers(&self) -> impl Iterator<Item = &Member> + Clone {
        std::iter::once(&self.backup).chain(&self.further_followers)
    }

    /// Replaces all members. The first of `members` becomes the primary.
    ///
    /// # Panics
    /// If `members` has fewer than two or more than [`MAX_MEMBER_COUNT`] items.
    pub fn set_members(&mut self, members: impl IntoIterator<Item = Member>) {
        let mut members = members.into_iter();
        self.primary = members.next().expect("a match has a primary");
        self.backup = members.next().expect("a match has a follower");
        self.further_followers = members.collect();
        assert!(self.list_members().count() <= MAX_MEMBER_COUNT);
    }

    /// Returns whether a drift was resolved without a majority, so that the state may be damaged.
    pub fn is_undecided(&self) -> bool {
        self.undecided_count > 0
    }

    /// Returns the lowest format version whose readers interpret the record correctly. A reader of
    /// version 1 records a loss once `primary` and `backup` are gone, and drops the fields after `end`.
    fn get_format_version(&self) -> u32 {
        match self.further_followers.is_empty() && !self.is_undecided() && !self.is_unverified {
            true => RECORD_FORMAT_VERSION,
            false => QUORUM_RECORD_FORMAT_VERSION,
        }
    }

    /// Returns whether the files of `replica` are those of the recorded end.
    pub fn has_final_files(&self, replica: ReplicaId) -> bool {
        let end = self.end.as_ref().filter(|end| end.outcome != MatchOutcome::Lost);
        end.is_some_and(|end| {
            end.final_state.is_some() || end.final_replica.is_none_or(|it| it == replica)
        }) && self.list_members().any(|member| member.replica == replica)
    }

    /// Returns whether this record is `claim`, apart from what has been recorded about its results since.
    pub fn is_result_of(&self, claim: &Self) -> bool {
        let end = self.end.clone().map(|end| MatchEnd {
            copy_hosts: Vec::new(),
            retention_seconds: None,
            drained_hosts: Vec::new(),
            manifest: None,
            ..end
        });
        let mut record = Self { end, ..self.clone() };
        // An agent of release 0.2.0 drops these fields when it adds itself to those hosts.
        record.descriptor.copy_count = claim.descriptor.copy_count;
        record.descriptor.start_revision = claim.descriptor.start_revision;
        record.primary.host.zone.clone_from(&claim.primary.host.zone);
        record.backup.host.zone.clone_from(&claim.backup.host.zone);
        record == *claim
    }
}

impl StoredRecord for MatchRecord {
    const KEY_PREFIX: &'static str = "matches/";
    const FORMAT_VERSIONS: &'static [u32] = &[RECORD_FORMAT_VERSION, QUORUM_RECORD_FORMAT_VERSION];

    fn get_shard_index(&self) -> u8 {
        self.descriptor.arbiter_shard
    }

    /// An end is final, so no lost write can have outdated it.
    fn mark_unverified(&mut self) {
        self.is_unverified = self.end.is_none();
    }

    fn encode_record(&self) -> Vec<u8> {
        let (version, start_revision) = (self.get_format_version(), self.descriptor.start_revision);
        encode_envelope(MatchEnvelope { version, value: Positional(self), start_revision })
    }

    fn decode_record(bytes: &[u8]) -> Result<Self, RecordError> {
        let MatchEnvelope { mut value, start_revision, .. } =
            decode_envelope::<MatchEnvelope<Self>>(bytes, Self::FORMAT_VERSIONS, |it| it.version)?;
        value.descriptor.start_revision = start_revision;
        Ok(value)
    }
}
