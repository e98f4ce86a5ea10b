//! Bulk transfers between hosts: seeds, staging passes and file content. They run as tasks on links
//! of their own, so no shard copies pages.

mod artifacts;
mod content;
mod messages;
mod pacer;
mod receiver;
mod runtime;
mod scheduler;
mod sender;
mod snapshot_reader;

pub(crate) use self::content::{ContentAcquisitions, fetch_content};
pub(crate) use self::messages::TransferKind;
pub(crate) use self::receiver::accept_links;
pub(crate) use self::runtime::RuntimeSource;
pub(crate) use self::scheduler::TransferScheduler;
pub(crate) use self::sender::{
    SeedingOrders, SnapshotOrder, Source, drop_spare, seed_candidate, stage_spare,
};
