//! The record of a match in the directory of its results, from which an arbiter that has lost it is restored.

use serde::{Deserialize, Serialize};
use understudy_protocol::agones::SdkReport;
use understudy_protocol::ids::Revision;
use understudy_protocol::records::{MatchRecord, StoredRecord};

/// What this host knows about the record of a match.
#[derive(Debug, Clone, PartialEq)]
pub(crate) struct SavedRecord {
    pub record: MatchRecord,
    /// The latest revision of the record that this host has seen. Release 0.2.0 saves none.
    pub revision: Option<Revision>,
    pub is_removed: bool,
    /// The latest state of the Agones SDK server of the ended match that this host knows.
    pub final_report: Option<Box<SdkReport>>,
}

/// The fields that follow those of the stored form of the record. Earlier releases ignore them.
#[derive(Serialize, Deserialize)]
struct Annotations {
    revision: Option<Revision>,
    #[serde(default)]
    is_removed: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    final_report: Option<Box<SdkReport>>,
}

impl SavedRecord {
    pub fn new(record: MatchRecord, revision: Revision) -> Self {
        Self { record, revision: Some(revision), is_removed: false, final_report: None }
    }

    pub fn encode_file(&self) -> Vec<u8> {
        let annotations = Annotations {
            revision: self.revision,
            is_removed: self.is_removed,
            final_report: self.final_report.clone(),
        };
        let annotations = serde_json::to_vec(&annotations).expect("all maps have string keys");
        let record = self.record.encode_record();
        // Both are JSON objects.
        [&record[..record.len() - 1], b",", &annotations[1..]].concat()
    }

    /// Returns `stored` with the fields of this end that an agent of release `2517e9da` drops when it adds a holder.
    pub fn restore_dropped_fields(&self, stored: &MatchRecord) -> MatchRecord {
        let (saved, mut record) = (&self.record, stored.clone());
        if let (Some(saved_end), Some(end)) = (&saved.end, &mut record.end)
            && (saved.descriptor.id, saved_end.ended_at) == (stored.descriptor.id, end.ended_at)
        {
            end.crash = end.crash.take().or_else(|| saved_end.crash.clone());
            end.may_be_truncated |= saved_end.may_be_truncated;
            end.final_state = end.final_state.or(saved_end.final_state);
            // If a second member has confirmed the files since, the reconciler clears this again.
            if let (Some(saved), Some(manifest)) = (&saved_end.manifest, &mut end.manifest) {
                manifest.has_unverified_files |=
                    saved.has_unverified_files && saved.files == manifest.files;
            }
            record.descriptor.copy_count =
                stored.descriptor.copy_count.or(saved.descriptor.copy_count);
            record.descriptor.start_revision = saved.descriptor.start_revision;
            record.undecided_count = stored.undecided_count.max(saved.undecided_count);
        }
        record
    }

    pub fn decode_file(bytes: &[u8]) -> Option<Self> {
        let Annotations { revision, is_removed, final_report } =
            serde_json::from_slice(bytes).ok()?;
        Some(Self {
            record: MatchRecord::decode_record(bytes).ok()?,
            revision,
            is_removed,
            final_report,
        })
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
    fn restores_what_an_old_agent_drops_and_keeps_what_it_adds() {
        use understudy_protocol::records::{MatchEnd, MatchOutcome, ResultManifest};
        use understudy_protocol::time::WallTime;

        let create_record = |has_new_fields: bool, copy_hosts: &[&str], ended_at| {
            let mut record = MatchRecord::decode_record(RECORD).unwrap();
            let (files, has_unverified_files) = (Err("none".into()), has_new_fields);
            let manifest = ResultManifest {
                lengths: [0; 2],
                hashes: [None, None],
                files,
                has_unverified_files,
                has_gap: false,
            };
            record.descriptor.copy_count = has_new_fields.then_some(3);
            record.descriptor.start_revision = Revision(has_new_fields.into());
            record.end = Some(MatchEnd {
                final_state: has_new_fields.then(Default::default),
                copy_hosts: copy_hosts.iter().map(|name| name.to_string()).collect(),
                manifest: Some(Box::new(manifest)),
                ..MatchEnd::new(MatchOutcome::Lost, WallTime(ended_at))
            });
            record
        };
        let saved = SavedRecord::new(create_record(true, &[], 1), Revision(1));
        let restored = saved.restore_dropped_fields(&create_record(false, &["c"], 1));
        assert_eq!(restored, create_record(true, &["c"], 1));
        let other_end = create_record(false, &[], 2);
        assert_eq!(saved.restore_dropped_fields(&other_end), other_end);
    }

    #[test]
    fn each_release_reads_the_file_of_the_other() {
        let released = SavedRecord::decode_file(RECORD).unwrap();
        assert_eq!((released.revision, released.is_removed), (None, false));
        let saved = SavedRecord { revision: Some(Revision(9)), is_removed: true, ..released };
        assert_eq!(MatchRecord::decode_record(&saved.encode_file()).unwrap(), saved.record);
        assert_eq!(SavedRecord::decode_file(&saved.encode_file()), Some(saved));
    }
}
