//! The results of matches: console output, recordings and final files.
//!
//! The [`Store`] keeps the copies of one host as immutable, hashed chunks. [`reconcile_copies`] asks hosts
//! for an [`Inventory`], and sends them an [`Order`] for what they lack, until a commit quorum has synced
//! each byte. It does no I/O itself, and a [`Schedule`] says when to run it. See journal/results.md.

mod messages;
mod reconciler;
mod schedule;
mod store;

pub use self::messages::{
    Archive, ArchiveOrigin, ByteRanges, DamagedArchive, Export, Inventory, Order, Stream,
    StreamInventory,
};
pub use self::reconciler::{
    Candidate, Cluster, Goal, HostError, MAX_QUORUM, StreamEnd, Survey, Task, list_archive_sources,
    list_holders, reconcile_copies,
};
pub use self::schedule::{CopyReport, HOLDER_TIMEOUT, Outcome, Schedule};
pub use self::store::{ArchiveWriter, DigestWriter, ExpiryLog, MAX_READ_BYTES, MatchCopy, Store};
