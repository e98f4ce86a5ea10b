//! A model of the spare pool of an agent.

use std::collections::BTreeMap;

use understudy_core::replica::{FORMER_HOST_LIFETIME, MAX_REFRESH_INTERVAL};
use understudy_protocol::ids::Epoch;
use understudy_protocol::records::HostLoad;

use crate::scenario::SpareDamage;
use crate::time::{SECOND, Time};
use crate::transfer::LINK_TIMEOUT;

const SPARE_LIFETIME: Time = 3 * MAX_REFRESH_INTERVAL.as_nanos() as u64;
const RETIRED_LIFETIME: Time = FORMER_HOST_LIFETIME.as_nanos() as u64 + 5 * SECOND;

#[derive(Debug, Clone, Copy)]
pub(crate) struct Writer {
    pub transfer_id: u64,
    pub is_seeding: bool,
}

#[derive(Debug)]
pub(crate) struct Spare {
    pub epoch: Epoch,
    memory_bytes: u64,
    /// The memory that has been copied at least once.
    pub staged_bytes: u64,
    pub damage: Option<SpareDamage>,
    pub writer: Option<Writer>,
    /// When the writer last ran a phase.
    pub advanced_at: Time,
    /// When the writer times out or, without one, the spare is dropped.
    expires_at: Time,
}

/// The spares of one host, by the index of their match.
#[derive(Debug, Default)]
pub(crate) struct SparePool {
    spares: BTreeMap<usize, Spare>,
    /// The matches whose spare has been seeded lately. It saves a scan of all spares per chunk.
    seeded_matches: Vec<usize>,
}

impl SparePool {
    pub fn has_spare(&self, match_index: usize) -> bool {
        self.spares.contains_key(&match_index)
    }

    /// Returns the spare of the match, after starting one that holds `staged_bytes` if there is none.
    pub fn insert_spare(
        &mut self,
        now: Time,
        match_index: usize,
        epoch: Epoch,
        memory_bytes: u64,
        staged_bytes: u64,
    ) -> &mut Spare {
        self.spares.entry(match_index).or_insert(Spare {
            epoch,
            memory_bytes,
            staged_bytes,
            damage: None,
            writer: None,
            advanced_at: now,
            expires_at: now + RETIRED_LIFETIME,
        })
    }

    /// Returns the spare of the match, unless another transfer has taken it.
    pub fn find_written_spare(
        &mut self,
        now: Time,
        match_index: usize,
        transfer_id: u64,
    ) -> Option<&mut Spare> {
        let spare = self.spares.get_mut(&match_index)?;
        spare.writer.filter(|writer| writer.transfer_id == transfer_id)?;
        spare.advanced_at = now;
        spare.expires_at = now + LINK_TIMEOUT;
        Some(spare)
    }

    pub fn release_writer(&mut self, now: Time, match_index: usize, transfer_id: u64) {
        if let Some(spare) = self.find_written_spare(now, match_index, transfer_id) {
            spare.writer = None;
            spare.expires_at = now + SPARE_LIFETIME;
        }
    }

    pub fn take_spare(&mut self, match_index: usize) -> Option<Spare> {
        self.spares.remove(&match_index)
    }

    /// Drops the spare at the request of the primary of `epoch`, unless another member relies on it.
    pub fn remove_spare(&mut self, match_index: usize, epoch: Epoch) {
        if (self.spares.get(&match_index))
            .is_some_and(|spare| spare.epoch <= epoch && !spare.is_seeded())
        {
            self.spares.remove(&match_index);
        }
    }

    pub fn remove_expired_spares(&mut self, now: Time) {
        self.spares.retain(|_, spare| {
            if spare.expires_at <= now && spare.writer.take().is_some() {
                spare.expires_at = now + SPARE_LIFETIME;
            }
            now < spare.expires_at
        });
    }

    pub fn damage_spare(&mut self, match_index: usize, damage: SpareDamage) {
        let Some(spare) = self.spares.get_mut(&match_index) else { return };
        match damage {
            SpareDamage::Stale => spare.staged_bytes = 0,
            SpareDamage::HalfStaged => spare.staged_bytes /= 2,
            _ => spare.damage = Some(damage),
        }
    }

    /// Returns whether the host receives a seed.
    pub fn is_seeded(&mut self) -> bool {
        self.seeded_matches.retain(|index| self.spares.get(index).is_some_and(Spare::is_seeded));
        !self.seeded_matches.is_empty()
    }

    /// Gives the spare of the match to `writer`, a member of `epoch`, and displaces any other.
    pub fn set_writer(&mut self, match_index: usize, epoch: Epoch, writer: Writer) {
        let spare = self.spares.get_mut(&match_index).expect("the caller has inserted the spare");
        (spare.epoch, spare.writer) = (epoch, Some(writer));
        self.seeded_matches.extend(writer.is_seeding.then_some(match_index));
    }

    pub fn measure_load(&self) -> HostLoad {
        let backup_count = self.spares.values().filter(|spare| spare.is_seeded()).count() as u32;
        HostLoad {
            primary_count: 0,
            backup_count,
            spare_count: self.spares.len() as u32 - backup_count,
            memory_bytes: self.spares.values().map(|spare| spare.memory_bytes).sum(),
        }
    }
}

impl Spare {
    pub fn is_seeded(&self) -> bool {
        self.writer.is_some_and(|writer| writer.is_seeding)
    }
}
