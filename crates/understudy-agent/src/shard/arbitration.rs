//! The arbiter requests of a replica.

use std::time::Duration;

use understudy_arbiter::{ArbiterError, CreationCondition, RecordEvidence, Versioned};
use understudy_core::replica::{ArbiterReply, Replica, ReplicaEvent};
use understudy_matchmaking::StoreError;
use understudy_protocol::agones::SdkReport;
use understudy_protocol::ids::Revision;
use understudy_protocol::records::{MatchDescriptor, MatchRecord};

use crate::host::Host;
use crate::sdk_mirror::store_report;

const FINAL_WRITE_TIMEOUT: Duration = Duration::from_secs(10);

/// What a replica knows of its record when it sends a request.
pub(super) struct KnownRecord {
    descriptor: MatchDescriptor,
    /// It is 0 until the first record is known to be stored.
    revision: Revision,
}

impl From<&Replica> for KnownRecord {
    fn from(replica: &Replica) -> Self {
        let descriptor = replica.get_descriptor().clone();
        Self { descriptor, revision: replica.get_known_revision() }
    }
}

impl Host {
    /// Returns whether the arbiter of the match has answered this host, with a quorum, within
    /// [`understudy_arbiter::ANSWER_VALIDITY`]. It takes no lock.
    pub(crate) fn is_arbiter_answering(&self, descriptor: &MatchDescriptor) -> bool {
        self.arbiter.is_answering(descriptor.arbiter_shard)
    }

    /// Reads the record of the match.
    pub(super) async fn read_match_record(&self, known: &KnownRecord) -> ReplicaEvent {
        let MatchDescriptor { name, arbiter_shard, .. } = &known.descriptor;
        self.convert_result(known, self.arbiter.get_record_from_shard(*arbiter_shard, name).await)
            .await
    }

    /// Stores the first `record` of a match, unless its name is taken or `condition` fails.
    pub(super) async fn create_match_record(
        &self,
        known: &KnownRecord,
        condition: CreationCondition,
        record: &MatchRecord,
    ) -> ReplicaEvent {
        match self.arbiter.create_record(&record.descriptor.name, condition, record).await {
            Ok(None) if !self.arbiter.is_current_revision(condition.shard_revision) => {
                let revision = self.arbiter.get_shard_revision(record.descriptor.arbiter_shard);
                ReplicaEvent::ArbiterReply(ArbiterReply::RecordLost(revision))
            }
            Ok(None) => ReplicaEvent::ArbiterReply(ArbiterReply::NameRemoved),
            result => self.convert_result(known, result).await,
        }
    }

    /// Stores `record` if the stored record of its match has the revision `expected`. A claim that
    /// `is_urgent` waits for no other. `final_report` is stored first.
    pub(super) async fn swap_match_record(
        &self,
        known: &KnownRecord,
        expected: Revision,
        record: &MatchRecord,
        final_report: Option<SdkReport>,
        is_urgent: bool,
    ) -> ReplicaEvent {
        let MatchDescriptor { id, name, .. } = &record.descriptor;
        // Whoever reads the end finds the final attributes, and no member stores them after it.
        if let Some(report) = final_report
            && let Err(StoreError::Arbiter(error @ ArbiterError::Unavailable(_))) =
                store_report(&self.store, &record.descriptor, &report).await
        {
            return self.convert_result(known, Err(error)).await;
        }
        if record.end.is_some() {
            // Whoever reads the end finds all output on this disk, unless the disk is stuck.
            let _ =
                tokio::time::timeout(FINAL_WRITE_TIMEOUT, self.results.wait_for_disk(*id)).await;
        }
        let result = match is_urgent {
            true => self.arbiter.compare_and_swap(name, expected, record).await,
            false => self.arbiter.swap_in_background(name, expected, record).await,
        };
        self.convert_result(known, result).await
    }

    /// Stores `record` again, unless the arbiter has lost data after `shard_revision`.
    pub(super) async fn restore_match_record(
        &self,
        known: &KnownRecord,
        shard_revision: Revision,
        record: &MatchRecord,
    ) -> ReplicaEvent {
        let arbiter = self.arbiter.create_advisory_client();
        self.convert_result(
            known,
            arbiter.restore_match_record(shard_revision, known.revision, record).await,
        )
        .await
    }

    async fn convert_result(
        &self,
        known: &KnownRecord,
        result: Result<Option<Versioned<MatchRecord>>, ArbiterError>,
    ) -> ReplicaEvent {
        let KnownRecord { descriptor, revision } = known;
        let create_found = |it: Versioned<_>| ArbiterReply::Found(Box::new(it.value), it.revision);
        let reply = async {
            let stored = result?;
            let is_own = stored.as_ref().is_some_and(|it| it.value.descriptor.id == descriptor.id);
            if *revision == Revision(0) && !is_own {
                return Ok(stored.map_or(ArbiterReply::Missing, create_found));
            }
            Ok(match self.arbiter.evaluate_match_record(descriptor, *revision, stored).await? {
                RecordEvidence::Found(stored) => create_found(*stored),
                RecordEvidence::Removed => ArbiterReply::Missing,
                RecordEvidence::Lost(content) => ArbiterReply::RecordLost(content),
            })
        };
        ReplicaEvent::ArbiterReply(reply.await.unwrap_or_else(|error: ArbiterError| {
            tracing::warn!(name = descriptor.name, %error, "arbiter request failed");
            ArbiterReply::Unavailable
        }))
    }
}
