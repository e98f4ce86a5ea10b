//! The differences between the lazy trees of matches and the system directories of this host.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use tokio::sync::Mutex;
use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::ContentHash;

/// How a tree differs from the system directories of this host.
#[derive(Default)]
pub(crate) struct TreeCopy {
    /// The version of those directories.
    pub own_tree: Option<ContentHash>,
    /// The files that belong in the cache.
    pub differences: Vec<ContentReference>,
    /// When a search last left some of them missing.
    pub failed_at: Option<Instant>,
}

/// The lazy trees that the matches of this host use. Each lock makes those matches share the work.
#[derive(Default)]
pub(crate) struct TreeCopies(pub parking_lot::Mutex<HashMap<ContentHash, Arc<Mutex<TreeCopy>>>>);
