//! The logs and the processes of the replicas, for one step of one match.

use crate::replica_set::{MAX_REPLICA_COUNT, ReplicaSet, Symmetric};

/// Three epochs, and one for a recovery.
const MAX_EPOCH_COUNT: usize = 4;

/// Three digest entries, and one for a recovery.
const MAX_ENTRY_COUNT: usize = 4;

/// The result of the step. All damaged processes have the same one, which is the worst case.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Digest {
    /// The epoch whose primary appended the record that the process ran.
    pub record: u8,
    pub is_damaged: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Process {
    pub is_damaged: bool,
    pub executed_record: Option<u8>,
}

impl Process {
    /// Returns whether it can continue a log with `record`, as a follower or as the primary.
    pub fn can_run_record(self, record: Option<u8>) -> bool {
        self.executed_record.zip(record).is_none_or(|(executed, record)| executed == record)
    }

    pub fn get_digest(self) -> Option<Digest> {
        self.executed_record.map(|record| Digest { record, is_damaged: self.is_damaged })
    }
}

/// The first two fields are the rank of rule 9.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Log {
    pub last_epoch: u8,
    /// The number of entries after the start entry of `last_epoch`.
    pub length: u8,
    /// The epoch whose primary first appended the record of the step.
    pub record: Option<u8>,
    /// One bit for each index of `State::entries` that is in this log and is not void.
    pub binding_entries: u8,
}

impl Log {
    pub fn list_binding_entries(self) -> impl Iterator<Item = usize> {
        (0..MAX_ENTRY_COUNT).filter(move |index| self.binding_entries >> index & 1 == 1)
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Replica {
    pub accepted_epoch: u8,
    pub log: Log,
    pub process: Option<Process>,
    /// Whether it has lost its process although its log had no other record. Only a mutation sets this.
    pub is_discarded_early: bool,
}

impl Replica {
    pub fn get_digest(&self) -> Option<Digest> {
        self.process?.get_digest()
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct DigestEntry {
    pub epoch: u8,
    pub digest: Digest,
    pub verifier: ReplicaSet,
    pub is_confirmed: bool,
    /// Whether the verifier denies a confirmation that it has sent. Only a mutation sets this.
    pub is_confirmation_forgotten: bool,
    /// The replicas that the author knows to hold this entry.
    pub holders: ReplicaSet,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Epoch {
    pub primary: ReplicaSet,
    pub members: ReplicaSet,
    /// The members of a claim whose outcome the primary does not know, or the empty set.
    pub proposed_members: ReplicaSet,
    /// The replicas that hold the start entry, and each entry that voids an adopted one.
    pub takeover_holders: ReplicaSet,
    /// The log before the start entry. Epoch 0 has none.
    pub adopted_log: Option<Log>,
    /// The index of the digest entry whose commit released the output.
    pub released_entry: Option<u8>,
    /// Whether the arbiter has stored `proposed_members`.
    pub is_proposal_stored: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub replicas: [Replica; MAX_REPLICA_COUNT],
    pub epochs: [Epoch; MAX_EPOCH_COUNT],
    pub entries: [DigestEntry; MAX_ENTRY_COUNT],
    pub last_epoch: u8,
    /// The members in the record of the arbiter.
    pub members: ReplicaSet,
    pub entry_count: u8,
    pub change_count: u8,
    pub drift_count: u8,
    pub is_undecided: bool,
    pub released: Option<Digest>,
    pub has_forked: bool,
}

impl State {
    pub fn get_accepted_epoch(&self, replica: usize) -> usize {
        self.replicas[replica].accepted_epoch.into()
    }

    /// Returns whether `replica` is the primary of the latest epoch that it knows.
    pub fn is_primary(&self, replica: usize) -> bool {
        self.epochs[self.get_accepted_epoch(replica)].primary.contains_replica(replica)
    }

    pub fn get_latest_primary(&self) -> usize {
        self.epochs[usize::from(self.last_epoch)].primary.get_first()
    }

    /// Returns the digest that rule 18 obliges a holder of `log` to reproduce.
    pub fn get_binding_digest(&self, log: Log) -> Option<Digest> {
        log.list_binding_entries().next().map(|index| self.entries[index].digest)
    }

    /// Returns whether `replica` has the digest that binds a holder of `log`, if there is one.
    pub fn has_reproduced(&self, replica: usize, log: Log) -> bool {
        self.get_binding_digest(log)
            .is_none_or(|digest| self.replicas[replica].get_digest() == Some(digest))
    }

    /// Returns whether `replica` has confirmed or released a digest entry of a later epoch than `epoch`.
    pub fn has_attested_after(&self, replica: usize, epoch: u8) -> bool {
        self.entries.iter().filter(|entry| entry.epoch > epoch).any(|entry| {
            let author = &self.epochs[usize::from(entry.epoch)];
            (entry.is_confirmed && entry.verifier.contains_replica(replica))
                || (author.released_entry.is_some() && author.primary.contains_replica(replica))
        })
    }

    /// Returns the log that rule 9 selects among those of `replicas`.
    pub fn select_log(&self, replicas: ReplicaSet) -> Log {
        replicas.list_replicas().map(|replica| self.replicas[replica].log).max().unwrap_or_default()
    }

    /// Erases the progress of the primary of `epoch`, which no action reads once it has stopped.
    pub fn end_epoch(&mut self, epoch: usize) {
        let Epoch { primary, released_entry, .. } = self.epochs[epoch];
        self.epochs[epoch] =
            Epoch { primary, released_entry: released_entry.and(Some(0)), ..Epoch::default() };
        for entry in self.entries.iter_mut().filter(|entry| usize::from(entry.epoch) == epoch) {
            entry.holders = ReplicaSet::EMPTY;
        }
    }
}

impl Symmetric for State {
    type Replica = Replica;

    fn get_replicas(&mut self) -> &mut [Replica; MAX_REPLICA_COUNT] {
        &mut self.replicas
    }

    fn visit_sets(&mut self, mut visit: impl FnMut(&mut ReplicaSet)) {
        visit(&mut self.members);
        for epoch in &mut self.epochs[..=self.last_epoch.into()] {
            visit(&mut epoch.primary);
            visit(&mut epoch.members);
            visit(&mut epoch.proposed_members);
            visit(&mut epoch.takeover_holders);
        }
        for entry in &mut self.entries[..self.entry_count.into()] {
            visit(&mut entry.verifier);
            visit(&mut entry.holders);
        }
    }
}
