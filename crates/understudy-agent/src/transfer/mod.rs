//! Bulk transfers between hosts: snapshots, staging passes, file content and images. They run as tasks on
//! links of their own, so no shard copies pages.

mod artifacts;
mod buffering;
mod content;
mod idle_threads;
mod images;
mod local_fill;
mod messages;
mod pacer;
mod peers;
mod receiver;
mod runtime;
mod sender;
mod source;

pub(crate) use self::content::{
    ContentRefusal, fetch_content, fetch_from_any_host, run_cache_eviction, run_cache_repair,
    run_tree_completion,
};
pub(crate) use self::images::{run_image_eviction, start_pull};
pub(crate) use self::receiver::accept_links;
pub(crate) use self::sender::{SnapshotOrder, drop_pages, send_transfer};
pub(crate) use self::source::Source;
