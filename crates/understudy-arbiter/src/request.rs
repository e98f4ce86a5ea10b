//! The requests that both backends execute. They are also the wire format of the built-in server.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_protocol::ids::Revision;

/// The time after which a call, or one page of a listing, fails as unavailable.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// The key that probes read, and that is written with a periodic witness. Its value is empty, so its writes need no condition.
pub(crate) const PROBE_KEY: &str = "probe";

/// A predicate on the revision of a key, which is 0 if the key is absent.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Condition {
    Equal { key: String, revision: Revision },
    AtMost { key: String, revision: Revision },
}

/// A change to one key.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Write {
    Put {
        key: String,
        #[serde(with = "serde_bytes")]
        value: Vec<u8>,
    },
    Delete {
        key: String,
    },
}

impl Write {
    pub(crate) fn get_key(&self) -> &str {
        match self {
            Self::Put { key, .. } | Self::Delete { key } => key,
        }
    }
}

/// Applies `writes` if there are any and all `conditions` hold; otherwise reads `key`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Transaction {
    pub(crate) key: String,
    pub(crate) conditions: Vec<Condition>,
    pub(crate) writes: Vec<Write>,
}

impl Transaction {
    pub(crate) fn create_read(key: &str) -> Self {
        Self { key: key.to_owned(), conditions: Vec::new(), writes: Vec::new() }
    }

    pub(crate) fn create_put(key: &str, value: Vec<u8>) -> Self {
        Self { writes: vec![Write::Put { key: key.to_owned(), value }], ..Self::create_read(key) }
    }

    /// Returns a read that etcd orders in its log, as a write whose condition never holds. Some releases answer
    /// a plain read with stale data after a pause of a member.
    pub(crate) fn create_logged_read(key: &str) -> Self {
        let put = Self::create_put(PROBE_KEY, Vec::new());
        Self { key: key.to_owned(), ..put }.require_revision(PROBE_KEY.into(), Revision(u64::MAX))
    }

    /// Adds the condition that `key` has `revision`.
    pub(crate) fn require_revision(mut self, key: String, revision: Revision) -> Self {
        self.conditions.push(Condition::Equal { key, revision });
        self
    }
}

/// Independent transactions, of which no two write the same key.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub(crate) transactions: Vec<Transaction>,
    /// The lifetime of every value that the batch puts.
    pub(crate) time_to_live: Option<Duration>,
}

impl Batch {
    /// Returns whether the batch also writes the witness of its guard. A batch of reads stays one, and a
    /// witness must not expire.
    pub(crate) fn writes_witness(&self) -> bool {
        self.time_to_live.is_none() && self.transactions.iter().any(|it| !it.writes.is_empty())
    }
}

/// A stored key.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub(crate) key: String,
    #[serde(with = "serde_bytes")]
    pub(crate) value: Vec<u8>,
    pub(crate) revision: Revision,
    /// Whether it was written before the latest data loss of its store. A backend leaves it false.
    #[serde(skip)]
    pub(crate) predates_loss: bool,
}

/// The result of a [`Transaction`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Outcome {
    /// The writes were applied at this revision.
    Written(Revision),
    /// Nothing was written, and the key has this entry.
    Read(Option<Entry>),
}

impl Outcome {
    pub(crate) fn is_written(&self) -> bool {
        matches!(self, Self::Written(_))
    }
}

/// The result of a [`Batch`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct BatchResult {
    /// One outcome per transaction, in order.
    pub(crate) outcomes: Vec<Outcome>,
    /// The revision of the store after the batch.
    pub(crate) revision: Revision,
}

/// A read of the keys in `start..end`, in ascending order.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Scan {
    pub(crate) start: String,
    pub(crate) end: String,
    pub(crate) selection: Selection,
}

impl Scan {
    /// Returns a scan from `start` to the last key with `prefix`.
    pub(crate) fn create_for_prefix(prefix: &str, start: String, selection: Selection) -> Self {
        let stem = prefix.strip_suffix('/').expect("every prefix ends with a slash");
        // '0' is the character after '/'.
        Self { start, end: format!("{stem}0"), selection }
    }
}

/// What a [`Scan`] returns.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Selection {
    /// Only the number of keys.
    Count,
    /// The first `limit` entries whose revision exceeds `changed_since`. `limit` is not 0.
    Entries { limit: u32, changed_since: Revision },
    /// The first `limit` entries. A store may omit their values. `limit` is not 0.
    Keys { limit: u32 },
}

/// The result of a [`Scan`].
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ScanResult {
    pub(crate) entries: Vec<Entry>,
    pub(crate) has_more: bool,
    /// Meaningful only for [`Selection::Count`].
    pub(crate) key_count: u64,
    /// The revision of the store at the time of the scan.
    pub(crate) revision: Revision,
}

/// A refusal that a resend would not change. The text names the endpoint and the cause.
#[derive(Debug, Clone)]
pub(crate) struct Rejection(pub(crate) String);
