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

pub(crate) use self::acquisitions::ContentAcquisitions;
pub(crate) use self::content::fetch_content;
pub(crate) use self::receiver::accept_links;
use self::runtime::RuntimeSource;
pub(crate) use self::scheduler::TransferScheduler;
pub(crate) use self::sender::{SnapshotOrder, Source, drop_pages, send_transfer};
