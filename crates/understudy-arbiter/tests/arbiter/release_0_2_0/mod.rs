//! What release 0.2.0 has stored: all keys of two etcd shards, one on each line with its value, and
//! the database of a built-in server. The fixtures never change.

use understudy_arbiter::{Arbiter, ListOptions};
use understudy_protocol::gateway::GatewayRecord;
use understudy_protocol::records::{
    HostLiveness, HostRecord, MatchOutcome, MatchRecord, MatchStatus, StoredRecord,
};

use crate::shards::start_clusters;
use crate::support::*;

/// The endpoint of shard 1 in the stored table.
const STORED_ENDPOINT: &str = "https://127.0.2.2:2379";

async fn list_values<T: StoredRecord + Send + 'static>(arbiter: &Arbiter) -> Vec<T> {
    let page = retry_call(|| arbiter.list_records::<T>(ListOptions::default())).await;
    page.records.into_iter().map(|(_, stored)| stored.value).collect()
}

async fn read_match(arbiter: &Arbiter, name: &str) -> MatchRecord {
    retry_call(|| arbiter.get_record(name)).await.unwrap().value
}

#[tokio::test]
async fn reads_the_records_pointers_and_removals_of_two_shards() {
    let clusters = start_clusters(2).await;
    let endpoints = clusters[1].get_endpoints();
    let fixtures = [include_str!("shard_0.txt"), include_str!("shard_1.txt")];
    for (cluster, fixture) in clusters.iter().zip(fixtures) {
        for line in fixture.replace(STORED_ENDPOINT, &endpoints[0]).lines() {
            let (key, value) = line.split_once(' ').unwrap();
            cluster.put_key(key, value).unwrap();
        }
    }

    let arbiter = connect_client(&clusters[0].get_config()).await;
    let matches = list_values::<MatchRecord>(&arbiter).await;
    assert_eq!(matches.len(), 16);
    assert_eq!(matches.iter().filter(|record| record.get_shard_index() == 1).count(), 5);
    assert_eq!(matches.iter().filter(|record| record.end.is_none()).count(), 6);
    assert_eq!(read_match(&arbiter, "moved").await.get_shard_index(), 1);
    assert_eq!(read_match(&arbiter, "lost").await.end.unwrap().outcome, MatchOutcome::Lost);
    assert_eq!(list_values::<MatchStatus>(&arbiter).await.len(), 16);
    assert_eq!(list_values::<HostRecord>(&arbiter).await.len(), 8);
    assert_eq!(list_values::<HostLiveness>(&arbiter).await.len(), 8);
    assert_eq!(list_values::<GatewayRecord>(&arbiter).await.len(), 2);
    assert!(retry_call(|| arbiter.has_removal_since::<MatchRecord>("reused-name", 0)).await);
    // The stored identity shows that this cluster already is shard 1.
    assert_eq!(retry_call(|| arbiter.add_shard(&endpoints)).await, 1);
}

#[tokio::test]
async fn reads_the_database_of_the_builtin_server() {
    let mut server = BuiltinServer::start_server().await;
    server.database_path.set_file_name("released.sqlite");
    std::fs::write(&server.database_path, include_bytes!("arbiter.sqlite")).unwrap();
    server.restart_task().await;

    let arbiter = connect_client(&server.get_config()).await;
    let end = read_match(&arbiter, "local").await.end.unwrap();
    assert!(matches!(end.outcome, MatchOutcome::Ended(_)), "{end:?}");
    assert_eq!(list_values::<HostRecord>(&arbiter).await.len(), 3);
}
