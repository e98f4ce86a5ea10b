//! The record of a match in the directory of its results, from which an arbiter that has lost it is restored.

use serde::{Deserialize, Serialize};
use understudy_protocol::ids::Revision;
use understudy_protocol::records::{MatchRecord, StoredRecord};

/// What this host knows about the record of a match.
#[derive(Debug, Clone, PartialEq)]
pub(crate) struct SavedRecord {
    pub record: MatchRecord,
    /// The latest revision of the record that this host has seen. Release 0.2.0 saves none.
    pub revision: Option<Revision>,
    pub is_removed: bool,
}

/// The fields that follow those of the stored form of the record. Earlier releases ignore them.
#[derive(Serialize, Deserialize)]
struct Annotations {
    revision: Option<Revision>,
    #[serde(default)]
    is_removed: bool,
}

impl SavedRecord {
    pub fn new(record: MatchRecord, revision: Revision) -> Self {
        Self { record, revision: Some(revision), is_removed: false }
    }

    pub fn encode_file(&self) -> Vec<u8> {
        let annotations = Annotations { revision: self.revision, is_removed: self.is_removed };
        let annotations = serde_json::to_vec(&annotations).expect("the fields are scalars");
        let record = self.record.encode_record();
        // Both are JSON objects.
        [&record[..record.len() - 1], b",", &annotations[1..]].concat()
    }

    pub fn decode_file(bytes: &[u8]) -> Option<Self> {
        let Annotations { revision, is_removed } = serde_json::from_slice(bytes).ok()?;
        Some(Self { record: MatchRecord::decode_record(bytes).ok()?, revision, is_removed })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RECORD: &[u8] = br#"{"version":1,"value":[
        [1,"duel",[["udp",7000]],{},"ab",2,true,false,3],2,
        [5,[6,"a","r1","10.0.0.1:1","10.0.0.1:2"]],[7,[8,"b","r2","10.0.0.2:1","10.0.0.2:2"]],
        "drift",0,0,null]}"#;

    #[test]
    fn each_release_reads_the_file_of_the_other() {
        let released = SavedRecord::decode_file(RECORD).unwrap();
        assert_eq!((released.revision, released.is_removed), (None, false));
        let saved = SavedRecord { revision: Some(Revision(9)), is_removed: true, ..released };
        assert_eq!(MatchRecord::decode_record(&saved.encode_file()).unwrap(), saved.record);
        assert_eq!(SavedRecord::decode_file(&saved.encode_file()), Some(saved));
    }
}
