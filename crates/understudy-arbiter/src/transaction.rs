//! Atomic writes of several records in shard 0.

use understudy_protocol::ids::Revision;
use understudy_protocol::records::StoredRecord;

use crate::client::{Arbiter, encode_checked_record, format_checked_key};
use crate::error::ArbiterError;
use crate::request::{Condition, Outcome, PROBE_KEY, Transaction, Write};
use crate::store::{Queue, format_fence_key};

/// Writes that are applied together, and only if all conditions hold.
///
/// The store may execute a transaction twice, so it must write a record on which it has a condition.
/// etcd tests the conditions of a whole batch first. Two transactions of one client can therefore both
/// succeed although each writes a record that the other only requires.
#[derive(Debug, Clone)]
pub struct RecordTransaction {
    /// A revision that shard 0 had reached before the reads on which the transaction is based.
    observed_revision: Revision,
    conditions: Vec<Condition>,
    writes: Vec<Write>,
}

impl RecordTransaction {
    /// Requires that `name` has `revision`. With 0 it must be absent, and not deleted since
    /// [`Arbiter::begin_transaction`]; the delete of another key can then fail the transaction too.
    pub fn require_revision<T: StoredRecord>(&mut self, name: &str, revision: Revision) {
        let key = T::format_key(name);
        if revision == Revision(0) {
            let (key, revision) = (format_fence_key(&key), self.observed_revision);
            self.conditions.push(Condition::AtMost { key, revision });
        }
        self.conditions.push(Condition::Equal { key, revision });
    }

    /// Adds a write of `record`. It fails if the name or the record exceeds its limit.
    pub fn put_record<T: StoredRecord>(
        &mut self,
        name: &str,
        record: &T,
    ) -> Result<(), ArbiterError> {
        let key = format_checked_key::<T>(name)?;
        let value = encode_checked_record(&key, record)?;
        self.writes.push(Write::Put { key, value });
        Ok(())
    }

    /// Adds a delete of `name`, after which no earlier transaction can create it.
    pub fn delete_record<T: StoredRecord>(&mut self, name: &str) {
        let key = format_fence_key(&T::format_key(name));
        // etcd refuses a request that writes one key twice.
        if self.writes.iter().all(|write| write.get_key() != key) {
            self.writes.push(Write::Put { key, value: Vec::new() });
        }
        self.discard_record::<T>(name);
    }

    /// Like [`Self::delete_record`] without the write of a fence, for a record that is only created
    /// under a condition on another one.
    pub fn discard_record<T: StoredRecord>(&mut self, name: &str) {
        self.writes.push(Write::Delete { key: T::format_key(name) });
    }
}

impl Arbiter {
    /// Returns an empty transaction. Call it before the reads that find a record absent.
    pub fn begin_transaction(&self) -> RecordTransaction {
        let observed_revision = self.get_observed_revision();
        RecordTransaction { observed_revision, conditions: Vec::new(), writes: Vec::new() }
    }

    /// Executes `transaction` once this client has no claim in progress, and returns the revision of its writes.
    ///
    /// `None` means that a condition has failed, perhaps because an earlier transmission has succeeded.
    pub async fn commit_transaction(
        &self,
        RecordTransaction { conditions, writes, .. }: RecordTransaction,
    ) -> Result<Option<Revision>, ArbiterError> {
        let root = &self.shards.root;
        root.wait_for_loss_detection().await?;
        if !self.is_advisory {
            root.yield_to_claims().await;
        }
        let call = self.start_call(Queue::Transactions).await;
        let transaction = Transaction { key: PROBE_KEY.into(), conditions, writes };
        Ok(match root.execute_transaction(call, transaction).await? {
            Outcome::Written(revision) => Some(revision),
            Outcome::Read(_) => None,
        })
    }
}
