//! The matches whose results a host has deleted after their removal or their retention time.
//!
//! A backup of the arbiter can show such a match as running. The absence of an entry proves nothing, so the
//! log is not synced.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use parking_lot::RwLock;
use understudy_protocol::ids::MatchId;

use super::directory::is_absence;

/// A file of this length replaces the previous one. It has 12 days of a host on which 900 matches end in an hour.
const MAX_FILE_BYTES: u64 = 2 << 20;

/// Two files of little-endian identifiers. All methods wait for the disk.
pub struct ExpiryLog {
    /// The current file and the previous one. It is locked for writing during an append.
    paths: RwLock<[PathBuf; 2]>,
}

impl ExpiryLog {
    pub(super) fn new(state_directory: &Path) -> Self {
        let paths = ["expired-matches", "expired-matches.old"].map(|it| state_directory.join(it));
        Self { paths: RwLock::new(paths) }
    }

    /// Notes that the arbiter has deleted the record of `match_id` for good.
    pub fn append_match(&self, match_id: MatchId) -> io::Result<()> {
        let [path, previous_path] = &*self.paths.write();
        let mut file = File::options().append(true).create(true).open(path)?;
        // An entry never crosses a block, so a full disk takes all of it or nothing.
        file.write_all(&match_id.0.to_le_bytes())?;
        if file.metadata()?.len() >= MAX_FILE_BYTES {
            fs::rename(path, previous_path)?;
        }
        Ok(())
    }

    /// Returns whether the log has `match_id`.
    pub fn contains_match(&self, match_id: MatchId) -> io::Result<bool> {
        for path in &*self.paths.read() {
            let bytes = match fs::read(path) {
                Err(error) if is_absence(&error) => continue,
                result => result?,
            };
            if bytes.as_chunks().0.contains(&match_id.0.to_le_bytes()) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_outlasts_one_rotation_and_not_two() {
        let directory = tempfile::tempdir().unwrap();
        let log = ExpiryLog::new(directory.path());
        for (id, expected) in [(1, [true, false]), (2, [false, true])] {
            let filler = vec![0; MAX_FILE_BYTES as usize - 8];
            fs::write(directory.path().join("expired-matches"), filler).unwrap();
            log.append_match(MatchId(id)).unwrap();
            log.append_match(MatchId(9)).unwrap();
            let reopened = ExpiryLog::new(directory.path());
            assert_eq!([1, 2].map(|id| reopened.contains_match(MatchId(id)).unwrap()), expected);
            assert!(reopened.contains_match(MatchId(9)).unwrap());
        }
    }
}
