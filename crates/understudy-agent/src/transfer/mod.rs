//! Bulk transfers between hosts: snapshots, staging passes and file content. They run as tasks on links
//! of their own, so no shard copies pages.

mod acquisitions;
mod artifacts;
mod buffering;
mod content;
mod idle_threads;
mod messages;
mod pacer;
mod receiver;
mod runtime;
mod scheduler;
mod sender;
mod source;

pub(crate) use self::acquisitions::ContentAcquisitions;
pub(crate) use self::content::{
    TreeCopies, fetch_content, fetch_from_any_host, run_tree_completion,
};
pub(crate) use self::receiver::accept_links;
pub(crate) use self::scheduler::TransferScheduler;
pub(crate) use self::sender::{SnapshotOrder, drop_pages, send_transfer};
pub(crate) use self::source::Source;
