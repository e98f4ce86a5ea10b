//! The table through which the matches of a host share an acquisition of file content.

use std::collections::HashMap;
use std::sync::Arc;

use futures_util::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use understudy_protocol::ids::{AgentId, ContentHash};
use understudy_supervisor::Progress;

/// The source for which an acquisition waits. A tree can wait for a part that another source supplies.
pub(crate) type AwaitedSource = Arc<Mutex<AgentId>>;

#[derive(Clone)]
pub(crate) struct Acquisition {
    pub result: Shared<BoxFuture<'static, Result<(), String>>>,
    pub progress: Arc<Progress>,
    pub source: AgentId,
    pub awaited_source: AwaitedSource,
}

/// The running acquisitions of a host, by hash and by whether they include the parts of a tree.
#[derive(Default)]
pub(crate) struct ContentAcquisitions(pub Mutex<HashMap<(ContentHash, bool), Acquisition>>);

impl ContentAcquisitions {
    /// Lets no further match join the acquisitions from `source`, or those that wait for it. They continue
    /// for the matches that have joined.
    pub fn detach_source(&self, source: AgentId) {
        self.0.lock().retain(|_, acquisition| {
            acquisition.source != source && *acquisition.awaited_source.lock() != source
        });
    }
}
