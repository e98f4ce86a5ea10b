//! An arbiter that has lost writes. The checkers keep seeing the latest record that it has ever stored.
//!
//! The loss is detected at once. The model check covers the time before its detection.

use std::collections::BTreeMap;

use understudy_core::replica::{ArbiterReply, ReplicaEvent};
use understudy_protocol::ids::{Epoch, Revision};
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
    /// The revision at the latest loss.
    pub revision: Revision,
    /// When an operator restores the records that are still damaged.
    decided_at: Time,
}

impl DataLoss {
    pub fn is_awaiting_operator(&self, now: Time, match_index: usize) -> bool {
        now < self.decided_at && self.damaged_entries.contains_key(&match_index)
    }

    pub fn add_record(&mut self, match_index: usize, record: &MatchRecord) {
        self.histories.entry(match_index).or_default().push(record.clone());
        self.damaged_entries.remove(&match_index);
    }
}

impl World {
    /// Returns what a client reads.
    pub fn read_entry(&mut self, match_index: usize) -> StoredEntry {
        if self.now >= self.arbiter.data_loss.decided_at
            && self.arbiter.data_loss.damaged_entries.remove(&match_index).is_some()
        {
            trace_event!(self, "an operator restores the record of match {match_index}");
            self.arbiter.renew_revision(match_index);
        }
        let damaged_entry = self.arbiter.data_loss.damaged_entries.get(&match_index);
        damaged_entry.unwrap_or(&self.arbiter.records[match_index]).clone()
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

    /// Makes the members on `host` read their records, since its client has learned of a loss.
    pub fn verify_member_records(&mut self, host: usize) {
        for slot in 0..self.slots.len() {
            let replica = self.slots[slot].replica.as_ref();
            if self.slots[slot].host == host && replica.is_some_and(|it| it.get_peer().is_some()) {
                self.schedule_event(self.now, slot, ReplicaEvent::VerifyRecord);
            }
        }
    }

    /// Tells the checkers if `reply` leaves the claim of the replica in `slot` undecided.
    pub fn observe_lost_claim(&mut self, slot: usize, reply: &ArbiterReply) {
        let state = &mut self.slots[slot];
        let Some(replica) = state.replica.as_ref().filter(|it| it.has_pending_claim()) else {
            return;
        };
        match reply {
            // The start fails, although the lost record has named its members.
            ArbiterReply::RecordLost(_) if replica.get_epoch() == Epoch(0) => {
                let record = self.arbiter.get_record(state.match_index).expect("it was stored");
                for member in self.find_members(record) {
                    self.slots[member].history.is_destroyed = true;
                }
            }
            ArbiterReply::RecordLost(_) => state.history.is_claiming = true,
            ArbiterReply::Found(record, _) => state.history.is_claiming |= record.is_unverified,
            _ => {}
        }
    }

    pub fn restore_record(
        &mut self,
        match_index: usize,
        shard_revision: Revision,
        record: &MatchRecord,
    ) -> Result<(), Violation> {
        let stored = self.read_entry(match_index);
        if shard_revision < self.arbiter.data_loss.revision
            || stored.is_some_and(|(stored, _)| !record.supersedes_record(&stored))
        {
            return Ok(());
        }
        trace_event!(self, "the arbiter restores {record:?}");
        let entry = Some((Box::new(record.clone()), self.arbiter.issue_revision()));
        if record.is_unverified {
            self.arbiter.data_loss.damaged_entries.insert(match_index, entry);
            return Ok(());
        }
        self.check_restoration(&self.arbiter.data_loss.histories[&match_index], record)?;
        self.arbiter.records[match_index] = entry;
        self.arbiter.data_loss.add_record(match_index, record);
        Ok(())
    }
}
