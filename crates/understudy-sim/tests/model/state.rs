//! The state of the model: the replicas of one match, the arbiter and what players have received.

use std::ops::Deref;

pub type Id = u8;

/// The greatest `max_step_count` of a model.
const LOG_CAPACITY: usize = 3;

/// A record, and the result of running it on one replica.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Step {
    /// A replica writes at most one record for each step number, so this identifies the record.
    pub writer: Id,
    /// Whether the output differs from that of the other replicas.
    pub has_drifted: bool,
}

/// The steps that a replica has run. Equal logs are equal states.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Log {
    length: u8,
    steps: [Step; LOG_CAPACITY],
}

impl Deref for Log {
    type Target = [Step];

    fn deref(&self) -> &[Step] {
        &self.steps[..usize::from(self.length)]
    }
}

impl Log {
    pub fn push_step(&mut self, step: Step) {
        self.steps[usize::from(self.length)] = step;
        self.length += 1;
    }

    pub fn copy_prefix(&self, length: usize) -> Self {
        let mut prefix = Self::default();
        self[..length].iter().for_each(|&step| prefix.push_step(step));
        prefix
    }
}

/// Compares hash chains: returns whether the records of `prefix` begin `log`.
pub fn has_record_prefix(log: &[Step], prefix: &[Step]) -> bool {
    prefix.len() <= log.len()
        && prefix.iter().zip(log).all(|(left, right)| left.writer == right.writer)
}

/// Compares output digests: returns whether the outputs of `prefix` begin those of `log`.
///
/// Different records have equal outputs here, which is the worst case.
pub fn has_output_prefix(log: &[Step], prefix: &[Step]) -> bool {
    prefix.len() <= log.len()
        && prefix.iter().zip(log).all(|(left, right)| left.has_drifted == right.has_drifted)
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub enum Role {
    Primary,
    Backup,
    Spare,
    /// A former member, which may rejoin as a spare.
    Deposed,
    #[default]
    Discarded,
    Crashed,
}

/// The record of the match in the arbiter.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Record {
    pub epoch: u8,
    pub primary: Id,
    pub backup: Id,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    pub role: Role,
    /// The latest epoch that this replica knows.
    pub epoch: u8,
    /// The other member.
    pub peer: Id,
    pub log: Log,
    /// The length of the prefix that a spare must confirm.
    pub sealed_length: Option<u8>,
    /// The spare that has confirmed the seal of this member.
    pub confirmed_spare: Option<Id>,
    pub claim: Option<Record>,
    /// The length of the prefix that this primary may release.
    pub committed_length: u8,
    /// The members whose seal of `epoch` this spare has confirmed, as a bit set.
    pub confirmed_members: u8,
    /// Whether the hash chain of this replica was copied instead of computed from its records.
    pub has_copied_chain: bool,
    /// Whether this primary holds an unexpired lease.
    pub has_lease: bool,
    /// The primaries whose leases this replica waits out, as a bit set.
    pub awaited_leases: u8,
}

impl Replica {
    pub fn is_member(&self) -> bool {
        matches!(self.role, Role::Primary | Role::Backup)
    }

    pub fn is_live(&self) -> bool {
        self.is_member() || self.role == Role::Spare
    }

    /// Returns the length of the prefix that this member knows the backup to have acknowledged.
    pub fn get_acknowledged_length(&self) -> u8 {
        match self.role {
            Role::Primary => self.committed_length,
            _ => self.sealed_length.unwrap_or(self.log.length),
        }
    }

    /// Returns whether the hash chain shows the records of this replica to be a prefix of `log`.
    pub fn can_follow(&self, log: &[Step]) -> bool {
        has_record_prefix(log, &self.log) || (self.has_copied_chain && self.log.len() <= log.len())
    }

    /// Lets a spare learn of `epoch`. A later epoch ends its confirmation.
    pub fn learn_epoch(&mut self, epoch: u8) {
        if epoch > self.epoch {
            (self.epoch, self.confirmed_members) = (epoch, 0);
        }
    }

    pub fn become_primary(&mut self, record: Record) {
        *self = Self {
            role: Role::Primary,
            epoch: record.epoch,
            peer: record.backup,
            log: self.log,
            committed_length: self.get_acknowledged_length(),
            awaited_leases: self.awaited_leases,
            ..Self::default()
        };
    }

    pub fn become_backup(&mut self, epoch: u8, primary: Id) {
        self.learn_epoch(epoch);
        (self.role, self.peer) = (Role::Backup, primary);
    }

    /// Ends the role of this replica. Its log stays, so that the properties can examine it.
    pub fn end_role(&mut self, role: Role) {
        *self = Self { role, log: self.log, ..Self::default() };
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct State {
    pub record: Record,
    /// By identifier.
    pub replicas: Vec<Replica>,
    /// The claims that the arbiter may still receive.
    pub claims: Vec<Record>,
    /// The longest log whose outputs a player has received.
    pub released: Log,
    pub has_forked: bool,
    pub has_crashed: bool,
    pub has_drifted: bool,
}

impl State {
    pub fn get_replica(&self, id: Id) -> &Replica {
        &self.replicas[usize::from(id)]
    }

    pub fn list_members(&self) -> [(Id, &Replica); 2] {
        [self.record.primary, self.record.backup].map(|id| (id, self.get_replica(id)))
    }

    /// Gives the players the committed output of every primary, which is the worst case.
    pub fn release_output(&mut self) {
        for primary in self.replicas.iter().filter(|replica| replica.role == Role::Primary) {
            let log = primary.log.copy_prefix(primary.committed_length.into());
            self.has_forked |= !log.starts_with(&self.released) && !self.released.starts_with(&log);
            if log.len() > self.released.len() {
                self.released = log;
            }
        }
    }

    /// Erases the logs that no action or property reads again, so that equivalent states are equal.
    pub fn erase_unused_logs(&mut self) {
        for id in 0..self.replicas.len() as Id {
            let is_named = (self.claims.iter().chain([&self.record]))
                .any(|record| record.primary == id || record.backup == id)
                || self.replicas.iter().any(|member| member.confirmed_spare == Some(id));
            let replica = &mut self.replicas[usize::from(id)];
            if matches!(replica.role, Role::Discarded | Role::Crashed) && !is_named {
                replica.log = Log::default();
            }
        }
    }
}
