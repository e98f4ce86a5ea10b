//! An arbiter that has lost writes. The checkers keep seeing the latest record that it has ever stored.
//!
//! The loss is detected at once. The model check covers the time before its detection.

use std::collections::BTreeMap;

use understudy_core::replica::ReplicaEvent;
use understudy_protocol::ids::Revision;
use understudy_protocol::records::MatchRecord;

use crate::checker::Violation;
use crate::time::Time;
use crate::world::{World, trace_event};

pub(crate) type StoredEntry = Option<(Box<MatchRecord>, Revision)>;

#[derive(Default)]
pub(crate) struct DataLoss {
    /// Every record that a claim has stored, by match index.
    histories: BTreeMap<usize, Vec<MatchRecord>>,
    /// What the arbiter has instead of the latest record, by match index.
    damaged_entries: BTreeMap<usize, StoredEntry>,
    /// The first revision after the latest loss.
    pub revision: Revision,
    /// When an operator restores the records that are still damaged.
    decided_at: Time,
}

impl DataLoss {
    pub fn is_awaiting_operator(&self, now: Time, match_index: usize) -> bool {
        now < self.decided_at && self.damaged_entries.contains_key(&match_index)
    }

    pub fn has_happened(&self) -> bool {
        self.revision > Revision(0)
    }

    pub fn add_record(&mut self, match_index: usize, record: &MatchRecord) {
        self.histories.entry(match_index).or_default().push(record.clone());
        self.damaged_entries.remove(&match_index);
    }
}

impl World {
    /// Returns the record of a match, unless it is absent or unverified.
    pub fn read_entry(&mut self, match_index: usize) -> StoredEntry {
        let loss = &self.arbiter.data_loss;
        if self.now >= loss.decided_at && loss.damaged_entries.contains_key(&match_index) {
            self.accept_record(match_index);
        }
        let damaged_entry = self.arbiter.data_loss.damaged_entries.get(&match_index);
        let entry = damaged_entry.unwrap_or(&self.arbiter.records[match_index]);
        entry.clone().filter(|(record, _)| !record.is_unverified)
    }

    /// Stores the latest record of a match in a new generation, as an operator who has heard all replicas does.
    fn accept_record(&mut self, match_index: usize) {
        let mut record = self.arbiter.get_record(match_index).expect("it was stored").clone();
        if record.end.is_none() {
            let slots = self.matches[match_index].slots.iter().map(|slot| &self.slots[*slot]);
            for offer in slots.filter_map(|slot| slot.get_replica().get_record()) {
                if offer.epoch > record.epoch {
                    record = offer.clone();
                }
            }
            record = record.create_acceptance().expect("a run has few losses");
        }
        trace_event!(self, "an operator accepts epoch {} of match {match_index}", record.epoch);
        self.store_record(match_index, &record, self.now);
    }

    /// Undoes the latest `claim_count` claims of each match.
    pub fn lose_arbiter_data(&mut self, claim_count: usize, decided_at: Time) {
        let revision = self.arbiter.issue_revision();
        let loss = &mut self.arbiter.data_loss;
        (loss.revision, loss.decided_at) = (revision, loss.decided_at.max(decided_at));
        for (match_index, history) in &loss.histories {
            let entry = history.iter().rev().nth(claim_count).map(|record| {
                let is_unverified = record.end.is_none();
                (Box::new(MatchRecord { is_unverified, ..record.clone() }), revision)
            });
            loss.damaged_entries.insert(*match_index, entry);
        }
    }

    /// Makes the replicas on `host` read their records, since its client has learned of a loss.
    pub fn verify_member_records(&mut self, host: usize) {
        for slot in 0..self.slots.len() {
            let replica = self.slots[slot].replica.as_ref();
            if self.slots[slot].host == host && replica.is_some() {
                self.schedule_event(self.now, slot, ReplicaEvent::VerifyRecord);
            }
        }
    }

    pub fn restore_record(
        &mut self,
        match_index: usize,
        shard_revision: Revision,
        record: &MatchRecord,
    ) -> Result<(), Violation> {
        let verified_entry = self.read_entry(match_index);
        let loss = &mut self.arbiter.data_loss;
        let stored = loss.damaged_entries.get(&match_index).unwrap_or(&verified_entry);
        if shard_revision != loss.revision
            || stored.as_ref().is_some_and(|(stored, _)| !record.supersedes_record(stored))
        {
            return Ok(());
        }
        trace_event!(self, "the arbiter restores {record:?}");
        if record.is_unverified {
            let entry = Some((Box::new(record.clone()), self.arbiter.issue_revision()));
            self.arbiter.data_loss.damaged_entries.insert(match_index, entry);
            return Ok(());
        }
        let history = &self.arbiter.data_loss.histories[&match_index];
        self.check_restoration(match_index, history, record)?;
        // These members have read an end that the arbiter has lost.
        for member in self.find_members(record) {
            let slot = &mut self.slots[member];
            slot.history.is_destroyed |= slot.replica.is_none();
        }
        self.store_record(match_index, record, self.now);
        Ok(())
    }
}
