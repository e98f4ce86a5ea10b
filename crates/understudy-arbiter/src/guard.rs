//! The conditions that a backend adds to each request. `content` explains them.

use std::sync::atomic::{AtomicU64, Ordering};

use understudy_protocol::ids::Revision;

pub(crate) const CONTENT_KEY: &str = "content";

pub(crate) const WITNESS_KEY_PREFIX: &str = "witnesses/";

/// What distinguishes the client of an agent from the others.
#[derive(Debug, Clone)]
pub struct ClientIdentity {
    /// The name of the host. With it, the client detects the loss of any of its writes.
    pub host_name: Option<String>,
    /// A number that only the clients of this fleet know. They follow their endpoints to another etcd
    /// cluster once one of them has stored it there.
    pub fleet_id: u128,
}

impl ClientIdentity {
    pub(crate) fn format_fleet_key(&self) -> String {
        format_fleet_key(self.fleet_id)
    }
}

pub(crate) fn format_fleet_key(fleet_id: u128) -> String {
    format!("fleets/{fleet_id:032x}")
}

/// The conditions under which a store executes a request. Its revisions have no base.
pub(crate) struct Guard {
    /// The value that [`CONTENT_KEY`] must have.
    pub content_value: Vec<u8>,
    /// The revision of that value. A store that was emptied can give it to another one.
    pub content_revision: Revision,
    pub witness_key: Option<String>,
    pub witness_revision: AtomicU64,
}

impl Guard {
    /// Returns the least revision that `witness_key` must have. A backend reads it for each transmission.
    pub(crate) fn get_witness_revision(&self) -> Revision {
        Revision(self.witness_revision.load(Ordering::Acquire))
    }

    pub(crate) fn record_witness_write(&self, revision: Revision) {
        self.witness_revision.fetch_max(revision.0, Ordering::AcqRel);
    }
}
