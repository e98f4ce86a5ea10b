//! The pools, allocations, events and tokens that release 0.3.0 has stored. The fixtures never change.

use std::collections::BTreeMap;
use std::sync::Arc;

use understudy_local_etcd::LocalEtcd;
use understudy_matchmaking::TokenTable;
use understudy_operator::api::{AllocateRequest, ErrorCode, TokenScope};
use understudy_protocol::records::StoredRecord;
use understudy_protocol::time::WallTime;

use crate::support::*;

/// Each line is a key and its value, in the order of the writes.
const RECORDS: &str =
    include_str!("../../../../understudy-protocol/tests/release_0_3_0/records.txt");

async fn connect_to_stored_records() -> (LocalEtcd, Arc<TestAgent>) {
    let etcd = start_etcd(1).await;
    for (key, value) in RECORDS.lines().map(|line| line.split_once(' ').unwrap()) {
        etcd.put_key(key, value).unwrap();
    }
    let [agent] = connect_agents(&etcd.get_config()).await;
    (etcd, agent)
}

#[tokio::test]
async fn reads_the_pools_and_repeats_their_allocation() {
    let (_etcd, agent) = connect_to_stored_records().await;
    let pools = retry_call(|| agent.store.list_pools()).await.unwrap();
    let counts: Vec<_> = pools.iter().map(|pool| (&pool.name[..], pool.ready_count)).collect();
    assert_eq!(counts, [("empty", 0), ("lobby", 2)]);
    let template = pools[0].template.as_ref().unwrap();
    assert!(template.agones.is_some() && template.copy_count == Some(3), "{template:?}");

    let allocate_match = async |request: &AllocateRequest| {
        let inspect_match = async |_| Ok(None::<(_, ())>);
        retry_call(|| agent.store.allocate_match("lobby", "ticket-1", request, inspect_match)).await
    };
    let request = AllocateRequest {
        labels: BTreeMap::from([("mode".into(), "ranked".into())]),
        annotations: BTreeMap::from([("map".into(), "dust".into())]),
        ..AllocateRequest::default()
    };
    let allocated = allocate_match(&request).await.unwrap();
    assert_eq!(allocated.id, agent.read_record(&allocated.name).await.value.descriptor.id);
    assert_eq!(allocated.lifecycle.annotations, request.annotations);
    let error = allocate_match(&AllocateRequest::default()).await.err().unwrap();
    assert_eq!(find_code(&error), Some(ErrorCode::Conflict), "{error}");
}

#[tokio::test]
async fn reads_the_events_and_announces_none_again() {
    let (_etcd, agent) = connect_to_stored_records().await;
    let announcements = retry_call(|| agent.store.list_announcements()).await.unwrap();
    assert!(!announcements.is_due(&agent.read_record("ended").await, Default::default()));

    // A cursor has a revision of the store, which the copy of the keys does not preserve.
    let remove_cursor = |mut event: serde_json::Value| {
        event["cursor"].take();
        event
    };
    let (events, _) = agent.read_events(None).await.unwrap();
    let actual = events.iter().map(|event| remove_cursor(serde_json::to_value(event).unwrap()));
    let lines = include_str!("events.jsonl").lines();
    let expected = lines.map(|line| remove_cursor(serde_json::from_str(line).unwrap()));
    assert_eq!(Vec::from_iter(actual), Vec::from_iter(expected));
}

#[test]
fn accepts_the_scoped_tokens_except_the_revoked_one() {
    let value = RECORDS.lines().find_map(|line| line.strip_prefix("understudy/tokens ")).unwrap();
    let table = TokenTable::decode_record(value.as_bytes()).unwrap();
    let tokens = include_str!("scoped_tokens").lines().map(|line| line.split_once(' ').unwrap().1);
    let scopes: Vec<_> = tokens.map(|token| table.find_scope(token, WallTime(0))).collect();
    assert_eq!(scopes, [Some(TokenScope::ReadOnly), Some(TokenScope::Matchmaker), None]);

    let revocations = TokenTable::decode_record(include_bytes!("revoked-tokens.json")).unwrap();
    assert_eq!(revocations, table.select_revocations());
}
