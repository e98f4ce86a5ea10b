//! The part of the replicated metadata that describes outbound traffic.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use understudy_protocol::destination::FailureCause;

/// The bounds on the list of failures. Further ones, and longer destinations, are not listed.
const MAX_FAILURE_COUNT: usize = 32;
const MAX_DESTINATION_BYTES: usize = 300;

/// What the executed steps have reported about outbound traffic.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct OutboundMetadata {
    pub has_needed_gateway: bool,
    /// Each is a destination and a cause.
    pub failures: BTreeSet<String>,
}

impl OutboundMetadata {
    pub fn add_failure(&mut self, destination: &str, cause: FailureCause) {
        if self.failures.len() < MAX_FAILURE_COUNT && destination.len() <= MAX_DESTINATION_BYTES {
            self.failures.insert(format!("{destination}: {cause}"));
        }
    }

    /// Appends the failures to the `console_tail` of a failed start, since one of them is often the cause.
    pub fn annotate_console(&self, console_tail: String) -> String {
        let append_failure =
            |text: String, failure| format!("{}\n[understudy: {failure}]", text.trim_end());
        self.failures.iter().fold(console_tail, append_failure)
    }
}
