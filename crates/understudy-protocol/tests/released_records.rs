//! The arbiter records of each release. All releases in a fleet share the arbiter, so each must read
//! the records of the others. These texts never change. The constants are those of 0.1.0.

use std::collections::BTreeMap;
use std::fmt::Debug;

use serde::de::DeserializeOwned;
use serde_json::Value;
use understudy_protocol::gateway::GatewayRecord;
use understudy_protocol::ids::Epoch;
use understudy_protocol::program::{ExitStatus, Transport};
use understudy_protocol::records::{
    HostLiveness, HostRecord, MatchOutcome, MatchRecord, MatchStatus, ReconfigurationCause,
    RecordError, StoredRecord,
};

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
const HOST_RECORD: &str = r#"{"version":1,"value":{
    "identity":{"agent":6,"name":"a","rack":"r1","peer_address":"10.0.0.1:1","player_address":"10.0.0.1:2"},
    "api_address":"10.0.0.1:3","compatibility_class":"peer2-runtime-1-cpu-2","replica_capacity":512,
    "memory_capacity_bytes":4,"is_cordoned":true}}"#;
const HOST_LIVENESS: &str = r#"{"version":1,"value":{
    "agent":6,"load":{"primary_count":1,"backup_count":2,"spare_count":3,"memory_bytes":4}}}"#;
const MATCH_ENDS: [&str; 4] = [
    r#"{"outcome":"lost","ended_at":11}"#,
    r#"{"outcome":{"ended":{"exited":1}},"ended_at":11}"#,
    r#"{"outcome":{"ended":{"signaled":9}},"ended_at":11}"#,
    r#"{"outcome":{"ended":{"aborted":"it hung"}},"ended_at":11}"#,
];

/// Returns whether `actual` equals `released`, except for additional names in its objects.
fn is_extension(actual: &Value, released: &Value) -> bool {
    match (actual, released) {
        (Value::Object(actual), Value::Object(released)) => (released.iter())
            .all(|(name, value)| actual.get(name).is_some_and(|it| is_extension(it, value))),
        (Value::Array(actual), Value::Array(released)) => {
            actual.len() == released.len()
                && actual.iter().zip(released).all(|(left, right)| is_extension(left, right))
        }
        _ => actual == released,
    }
}

/// Reads `text`, and asserts that the release can read the record when it is written again.
fn assert_round_trip<T: StoredRecord>(text: &str) -> T {
    let record = T::decode_record(text.as_bytes()).expect("a new field needs #[serde(default)]");
    let written = serde_json::from_slice(&record.encode_record()).unwrap();
    assert!(
        is_extension(&written, &serde_json::from_str(text).unwrap()),
        "an earlier release cannot read {written}; see src/records/positional.rs"
    );
    record
}

fn assert_equivalent<T: StoredRecord + PartialEq + Debug>(named: &str, positional: &str) {
    assert_eq!(T::decode_record(named.as_bytes()).unwrap(), assert_round_trip::<T>(positional));
}

#[test]
fn writes_arrays_and_reads_both_forms() {
    assert_equivalent::<MatchRecord>(NAMED_RECORD, POSITIONAL_RECORD);
    assert_equivalent::<MatchStatus>(NAMED_STATUS, POSITIONAL_STATUS);
    for end in MATCH_ENDS {
        let [named, positional] =
            [NAMED_RECORD, POSITIONAL_RECORD].map(|text| text.replace("null", end));
        assert_equivalent::<MatchRecord>(&named, &positional);
    }
}

#[test]
fn zone_turns_only_its_host_into_an_object_that_earlier_releases_read() {
    let mut record = MatchRecord::decode_record(POSITIONAL_RECORD.as_bytes()).unwrap();
    assert_eq!(record.primary.host.zone, None);
    record.primary.host.zone = Some("east".into());
    let bytes = record.encode_record();
    assert_eq!(MatchRecord::decode_record(&bytes).unwrap(), record);
    let [written, named]: [Value; 2] =
        [&bytes[..], NAMED_RECORD.as_bytes()].map(|it| serde_json::from_slice(it).unwrap());
    let mut expected: Value = serde_json::from_str(POSITIONAL_RECORD).unwrap();
    expected["value"][2][1] = named["value"]["primary"]["host"].clone();
    assert!(is_extension(&written, &expected), "{written}");
}

#[test]
fn record_that_an_earlier_release_has_rewritten_without_zones_is_still_the_claim() {
    let rewritten = MatchRecord::decode_record(POSITIONAL_RECORD.as_bytes()).unwrap();
    let mut claim = rewritten.clone();
    (claim.primary.host.zone, claim.backup.host.zone) = (Some("east".into()), Some("west".into()));
    assert!(rewritten.is_result_of(&claim));
    claim.backup.replica = claim.primary.replica;
    assert!(!rewritten.is_result_of(&claim));
}

#[test]
fn reads_and_writes_the_records_of_hosts() {
    assert!(assert_round_trip::<HostRecord>(HOST_RECORD).is_cordoned);
    assert_eq!(assert_round_trip::<HostLiveness>(HOST_LIVENESS).load.spare_count, 3);
}

/// Each line of the fixture is a key and its value.
fn assert_round_trip_of_0_2_0<T: StoredRecord>() -> T {
    let mut lines = include_str!("records_0_2_0.txt").lines();
    let line = lines.find(|line| line.starts_with(T::KEY_PREFIX)).unwrap();
    assert_round_trip(line.split_once(' ').unwrap().1)
}

#[test]
fn reads_and_writes_the_records_of_release_0_2_0() {
    assert_eq!(assert_round_trip_of_0_2_0::<MatchRecord>().descriptor.destinations.len(), 1);
    let history = assert_round_trip_of_0_2_0::<MatchStatus>().history;
    assert_eq!(history[1].replaced_host.as_deref(), Some("host-1"));
    assert!(assert_round_trip_of_0_2_0::<HostRecord>().is_draining);
    assert_eq!(assert_round_trip_of_0_2_0::<HostLiveness>().load.primary_count, 1);
    assert_eq!(assert_round_trip_of_0_2_0::<GatewayRecord>().address.port(), 18_380);
}

/// Returns all records of type `T` in `fixture`, which has the keys of an etcd cluster with their values.
fn assert_round_trips<T: StoredRecord>(fixture: &str) -> BTreeMap<&str, T> {
    let prefix = format!("understudy/{}", T::KEY_PREFIX);
    let entries = fixture.lines().filter_map(|line| line.strip_prefix(&prefix)?.split_once(' '));
    entries.map(|(name, value)| (name, assert_round_trip(value))).collect()
}

#[test]
fn reads_and_writes_the_records_of_release_fea19856() {
    let fixture = include_str!("release_fea19856/records.txt");
    let matches = assert_round_trips::<MatchRecord>(fixture);
    assert_eq!(matches["duel"].list_members().count(), 2);
    assert_eq!(matches["ended"].end.as_ref().unwrap().manifest, None);
    // Later releases omit `former_spare_hosts`, for which that release has a default.
    let value = fixture.lines().find_map(|line| line.strip_prefix("understudy/status/duel "));
    let status = MatchStatus::decode_record(value.unwrap().as_bytes()).unwrap();
    assert_eq!(status.list_spare_hosts().count(), 2);
    assert_eq!(assert_round_trips::<HostRecord>(fixture)["game-1"].retention_seconds, 7_200);
    assert_eq!(assert_round_trips::<HostLiveness>(fixture).len(), 6);
}

#[test]
fn reads_and_writes_the_records_of_release_2517e9da() {
    let fixture = include_str!("release_2517e9da/records.txt");
    let matches = assert_round_trips::<MatchRecord>(fixture);
    assert_eq!(matches["duel"].list_members().count(), 2);
    assert!(matches["ended"].end.as_ref().unwrap().manifest.as_ref().unwrap().files.is_ok());
    let value = fixture.lines().find_map(|line| line.strip_prefix("understudy/status/duel "));
    let status = MatchStatus::decode_record(value.unwrap().as_bytes()).unwrap();
    assert_eq!(status.spare_host.as_deref(), Some("game-5"));
    assert_eq!(assert_round_trips::<HostRecord>(fixture)["game-1"].retention_seconds, 7_200);
    assert_eq!(assert_round_trips::<HostLiveness>(fixture).len(), 6);
}

#[test]
fn reads_and_writes_the_records_of_release_0_3_0() {
    let fixture = include_str!("release_0_3_0/records.txt");
    let matches = assert_round_trips::<MatchRecord>(fixture);
    assert_eq!(["duel", "pair"].map(|name| matches[name].list_members().count()), [4, 2]);
    assert!(matches.values().flat_map(MatchRecord::list_members).all(|it| it.host.zone.is_some()));
    assert!(matches["ended"].end.as_ref().unwrap().manifest.as_ref().unwrap().files.is_ok());
    assert_eq!(assert_round_trips::<MatchStatus>(fixture).len(), matches.len());
    let hosts = assert_round_trips::<HostRecord>(fixture);
    assert_eq!(hosts["game-1"].identity.zone.as_deref(), Some("zone-1"));
    assert_eq!(assert_round_trips::<HostLiveness>(fixture).len(), 6);
}

#[test]
fn reports_another_version_whether_or_not_the_value_parses() {
    let parsable = POSITIONAL_STATUS.replace(r#""version":1"#, r#""version":2"#);
    for text in [&parsable, r#"{"version":2,"value":"other"}"#] {
        let result = MatchStatus::decode_record(text.as_bytes());
        assert!(matches!(result, Err(RecordError::UnsupportedVersion(2))), "{result:?}");
    }
}

/// The error for an unknown variant lists all variants in backticks.
fn assert_variants<T: DeserializeOwned + Debug>(expected: &[&str]) {
    let error = serde_json::from_str::<T>(r#""unknown""#).unwrap_err().to_string();
    assert_eq!(
        error.split('`').skip(3).step_by(2).collect::<Vec<_>>(),
        expected,
        "release 0.1.0 cannot read a record with another variant; store the detail in a new field"
    );
}

#[test]
fn stored_enums_have_only_the_released_variants() {
    assert_variants::<Transport>(&["udp", "tcp"]);
    assert_variants::<ExitStatus>(&["exited", "signaled", "aborted"]);
    assert_variants::<MatchOutcome>(&["ended", "lost"]);
    let causes = ["start", "primary_lost", "backup_lost", "drift", "preemption", "migration"];
    assert_variants::<ReconfigurationCause>(&causes);
}

const QUORUM_RECORD: &str = r#"{"version":3,"value":[
    [1,"duel",[["udp",7000]],{"mode":"ctf"},"ab",2,true,false,3],4,
    [5,[6,"a","r1","10.0.0.1:1","10.0.0.1:2",null]],[7,[8,"b","r2","[::1]:1","[::1]:2",null]],
    "drift",9,10,null,[[11,[12,"c","r3","10.0.0.3:1","10.0.0.3:2","z"]],
    [13,[14,"d","r4","10.0.0.4:1","10.0.0.4:2",null]]],1]}"#;

fn get_written_version(record: &MatchRecord) -> Value {
    let encoded = record.encode_record();
    assert_eq!(MatchRecord::decode_record(&encoded).unwrap(), *record);
    serde_json::from_slice::<Value>(&encoded).unwrap()["version"].take()
}

#[test]
fn writes_version_1_only_if_its_readers_interpret_the_record_correctly() {
    let mut record = assert_round_trip::<MatchRecord>(QUORUM_RECORD);
    let members: Vec<_> = record.list_members().cloned().collect();
    assert_eq!(members.iter().map(|it| it.replica.0).collect::<Vec<_>>(), [5, 7, 11, 13]);
    for (member_count, undecided_count, expected_version) in
        [(4, 0, 3), (3, 0, 3), (2, 1, 3), (2, 0, 1)]
    {
        record.set_members(members[..member_count].iter().cloned());
        record.undecided_count = undecided_count;
        assert_eq!(get_written_version(&record), expected_version);
    }
    assert_eq!(record, assert_round_trip(POSITIONAL_RECORD));
}

#[test]
fn rejects_a_record_with_five_members() {
    let text = QUORUM_RECORD.replace("[[11,", r#"[[15,[16,"e","r5","[::1]:1","[::1]:2"]],[11,"#);
    let error = MatchRecord::decode_record(text.as_bytes()).unwrap_err().to_string();
    assert!(error.contains("has 5 members; the limit is 4"), "{error}");
}

#[test]
fn generations_preserve_the_order_of_epochs_and_fit_in_a_player_packet() {
    let [first, second] = [Epoch(7), Epoch(8)].map(|epoch| epoch.advance_generation().unwrap());
    assert!(Epoch(100_000_000) < first && first < second);
    assert_eq!([Epoch(7), first, second].map(Epoch::get_generation), [0, 1, 1]);
    let last = std::iter::successors(Some(first), |epoch| epoch.advance_generation()).last();
    assert_eq!(last.map(Epoch::get_generation), Some(4_095));
}
