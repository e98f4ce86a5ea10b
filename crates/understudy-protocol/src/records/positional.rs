//! Serializes the records of a match as arrays, because field names would be half of the bytes that a
//! listing reads. See journal/listing.md.
//!
//! A derived `Deserialize` accepts both an object and an array in declaration order, so both forms have
//! the same format version.
//!
//! The order and the number of these fields are part of the stored format. Earlier releases reject a
//! longer array but ignore an unknown name, so write a struct that gains a field as an object.

use serde::{Serialize, Serializer};

use super::{
    HostIdentity, MatchDescriptor, MatchRecord, MatchStatus, Member, ReconfigurationReport,
};
use crate::program::Port;

/// A value whose structs serialize as tuples.
pub(super) struct Positional<'a, T>(pub(super) &'a T);

/// The pattern is exhaustive, so a struct with an unlisted field does not compile.
macro_rules! define_field_order {
    ($name:ident: $($field:ident $(as $wrapper:ident)?),+) => {
        impl Serialize for Positional<'_, $name> {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                let $name { $($field),+ } = self.0;
                ($($($wrapper)?($field)),+).serialize(serializer)
            }
        }

        impl Serialize for Positional<'_, Vec<$name>> {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_seq(self.0.iter().map(Positional))
            }
        }
    };
}

define_field_order!(
    MatchRecord: descriptor as Positional, epoch, primary as Positional, backup as Positional, cause,
    drift_count, preemption_count, end
);
define_field_order!(
    MatchStatus: id, epoch, spare_host, memory_drift_step, unsupported_features,
    history as Positional
);
define_field_order!(Port: transport, number);
define_field_order!(HostIdentity: agent, name, rack, peer_address, player_address);
define_field_order!(Member: replica, host as Positional);
define_field_order!(
    MatchDescriptor: id, name, ports as Positional, labels, request_hash, memory_request_bytes,
    is_recorded, is_pinned, created_at
);
define_field_order!(
    ReconfigurationReport: epoch, cause, primary_host, backup_host, completed_at,
    detected_microseconds, seeded_microseconds, claimed_microseconds, resumed_microseconds,
    freeze_microseconds, seeded_bytes, drift_step
);

#[cfg(test)]
mod tests {
    use std::fmt::Debug;

    use crate::records::{MatchRecord, MatchStatus, RecordError, StoredRecord};

    const NAMED_RECORD: &str = r#"{"version":1,"value":{
        "descriptor":{"id":1,"name":"duel","ports":[{"transport":"udp","number":7000}],
            "labels":{"mode":"ctf"},"request_hash":"ab","memory_request_bytes":2,"is_recorded":true,
            "is_pinned":false,"created_at":3},
        "epoch":4,
        "primary":{"replica":5,"host":{"agent":6,"name":"a","rack":"r1",
            "peer_address":"10.0.0.1:1","player_address":"10.0.0.1:2"}},
        "backup":{"replica":7,"host":{"agent":8,"name":"b","rack":"r2",
            "peer_address":"[::1]:1","player_address":"[::1]:2"}},
        "cause":"drift","drift_count":9,"preemption_count":10,"end":null}}"#;
    const POSITIONAL_RECORD: &str = r#"{"version":1,"value":[
        [1,"duel",[["udp",7000]],{"mode":"ctf"},"ab",2,true,false,3],4,
        [5,[6,"a","r1","10.0.0.1:1","10.0.0.1:2"]],[7,[8,"b","r2","[::1]:1","[::1]:2"]],
        "drift",9,10,null]}"#;
    const NAMED_STATUS: &str = r#"{"version":1,"value":{
        "id":1,"epoch":2,"spare_host":"c","memory_drift_step":null,"unsupported_features":[],
        "history":[{"epoch":2,"cause":"drift","primary_host":"a","backup_host":"b","completed_at":3,
            "detected_microseconds":4,"seeded_microseconds":5,"claimed_microseconds":6,
            "resumed_microseconds":7,"freeze_microseconds":8,"seeded_bytes":9,"drift_step":10}]}}"#;
    const POSITIONAL_STATUS: &str =
        r#"{"version":1,"value":[1,2,"c",null,[],[[2,"drift","a","b",3,4,5,6,7,8,9,10]]]}"#;

    fn assert_equivalent<T: StoredRecord + PartialEq + Debug>(named: &str, positional: &str) {
        let value = T::decode_record(named.as_bytes()).unwrap();
        assert_eq!(T::decode_record(positional.as_bytes()).unwrap(), value);
        let expected: String = positional.split_whitespace().collect();
        assert_eq!(String::from_utf8(value.encode_record()).unwrap(), expected);
    }

    #[test]
    fn writes_arrays_and_reads_both_forms() {
        assert_equivalent::<MatchRecord>(NAMED_RECORD, POSITIONAL_RECORD);
        assert_equivalent::<MatchStatus>(NAMED_STATUS, POSITIONAL_STATUS);
    }

    #[test]
    fn reports_another_version_whether_or_not_the_value_parses() {
        let parsable = POSITIONAL_STATUS.replace(r#""version":1"#, r#""version":2"#);
        for text in [&parsable, r#"{"version":2,"value":"other"}"#] {
            let result = MatchStatus::decode_record(text.as_bytes());
            assert!(matches!(result, Err(RecordError::UnsupportedVersion(2))), "{result:?}");
        }
    }
}
