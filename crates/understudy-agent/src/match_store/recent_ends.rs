//! The latest ends of the members on this host, by which an exit finds final files that no disk has.

use std::collections::VecDeque;

use understudy_protocol::ids::MatchId;
use understudy_protocol::records::MatchRecord;

use super::MatchStore;
use super::archives::list_final_replicas;

/// The bound on each list, besides the matches with unsaved files. On overflow the oldest other match is dropped.
const MAX_MATCH_COUNT: usize = 512;

#[derive(Default)]
pub(super) struct RecentEnds {
    records: VecDeque<(MatchId, MatchRecord)>,
    /// The matches whose final files another host has synced. Its report can precede the local end.
    remote_copies: VecDeque<(MatchId, ())>,
}

impl MatchStore {
    fn push_entry<T>(&self, entries: &mut VecDeque<(MatchId, T)>, entry: (MatchId, T)) {
        if entries.iter().any(|(id, _)| *id == entry.0) {
            return;
        }
        while entries.len() >= MAX_MATCH_COUNT
            && let Some(index) =
                entries.iter().position(|(id, _)| !self.unsaved_files.has_export(*id))
        {
            entries.remove(index);
        }
        entries.push_back(entry);
    }

    pub(super) fn remember_end(&self, record: &MatchRecord) {
        self.push_entry(
            &mut self.recent_ends.lock().records,
            (record.descriptor.id, record.clone()),
        );
    }

    /// Notes that another host has synced the final files of `match_id`.
    pub fn record_remote_copy(&self, match_id: MatchId) {
        self.push_entry(&mut self.recent_ends.lock().remote_copies, (match_id, ()));
    }

    /// Returns the records of the latest ends, newest first.
    pub fn list_recent_ends(&self) -> Vec<MatchRecord> {
        self.recent_ends.lock().records.iter().rev().map(|(_, record)| record.clone()).collect()
    }

    /// Returns the ends whose final files are in a process, and for which no other host has reported a copy.
    pub fn list_unsaved_ends(&self) -> Vec<MatchRecord> {
        let RecentEnds { records, remote_copies } = &*self.recent_ends.lock();
        let is_unsaved = |(id, record): &&(MatchId, MatchRecord)| {
            let has_process = |replica| self.unsaved_files.find_process((*id, replica)).is_some();
            list_final_replicas(record).into_iter().any(has_process)
                && !remote_copies.contains(&(*id, ()))
        };
        records.iter().filter(is_unsaved).map(|(_, record)| record.clone()).collect()
    }
}
