//! The arbiter requests of a replica.

use std::time::Duration;

use understudy_arbiter::{ArbiterError, Versioned};
use understudy_core::replica::{ArbiterReply, ReplicaEvent};
use understudy_protocol::ids::Revision;
use understudy_protocol::records::{MatchDescriptor, MatchRecord};

use crate::host::Host;

const FINAL_WRITE_TIMEOUT: Duration = Duration::from_secs(10);

impl Host {
    /// Returns whether the arbiter of the match has answered this host, with a quorum, within
    /// [`understudy_arbiter::ANSWER_VALIDITY`]. It takes no lock.
    pub(crate) fn is_arbiter_answering(&self, descriptor: &MatchDescriptor) -> bool {
        self.arbiter.is_answering(descriptor.arbiter_shard)
    }

    /// Reads the record of the match.
    pub(super) async fn read_match_record(&self, descriptor: &MatchDescriptor) -> ReplicaEvent {
        let MatchDescriptor { name, arbiter_shard, .. } = descriptor;
        convert_result(name, self.arbiter.get_record_from_shard(*arbiter_shard, name).await)
    }

    /// Stores the first `record` of a match, unless its name is taken or was removed after `generation`.
    pub(super) async fn create_match_record(
        &self,
        generation: u64,
        record: &MatchRecord,
    ) -> ReplicaEvent {
        let name = &record.descriptor.name;
        match self.arbiter.create_record(name, generation, record).await {
            Ok(None) => ReplicaEvent::ArbiterReply(ArbiterReply::NameRemoved),
            result => convert_result(name, result),
        }
    }

    /// Stores `record` if the stored record of its match has the revision `expected`.
    pub(super) async fn swap_match_record(
        &self,
        expected: Revision,
        record: &MatchRecord,
    ) -> ReplicaEvent {
        let MatchDescriptor { id, name, .. } = &record.descriptor;
        if record.end.is_some() {
            // Whoever reads the end finds all output on this disk, unless the disk is stuck.
            let _ =
                tokio::time::timeout(FINAL_WRITE_TIMEOUT, self.results.wait_for_disk(*id)).await;
        }
        convert_result(name, self.arbiter.compare_and_swap(name, expected, record).await)
    }
}

fn convert_result(
    name: &str,
    result: Result<Option<Versioned<MatchRecord>>, ArbiterError>,
) -> ReplicaEvent {
    ReplicaEvent::ArbiterReply(match result {
        Ok(Some(stored)) => ArbiterReply::Found(Box::new(stored.value), stored.revision),
        Ok(None) => ArbiterReply::Missing,
        Err(error) => {
            tracing::warn!(name, %error, "arbiter request failed");
            ArbiterReply::Unavailable
        }
    })
}
