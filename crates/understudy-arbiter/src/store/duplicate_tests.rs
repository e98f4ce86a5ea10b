//! Executes the transaction of each kind of write again after later writes, as the network may.

use serde::{Deserialize, Serialize};

use understudy_protocol::records::StoredRecord;

use super::*;
use crate::{Arbiter, serve_builtin};
use understudy_local_etcd::{LocalEtcd, LocalEtcdOptions};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Counter(u32);

impl StoredRecord for Counter {
    const KEY_PREFIX: &'static str = "counters/";
}

async fn check_duplicates_change_nothing(config: &ArbiterConfig) {
    let arbiter = Arbiter::connect_client(config).await.unwrap();
    let read_counter = async || arbiter.get_record::<Counter>("c").await.unwrap();
    let store = &arbiter.shards.root;
    let execute_write = async |transaction: Transaction| {
        store.execute_transaction(Call::new(Queue::Claims), transaction).await.unwrap()
    };
    let mut executed = Vec::<Transaction>::new();
    // Whether the write expects the current revision, and its value; `None` is a delete.
    let writes = [
        (true, Some(1)),
        (true, Some(2)),
        (true, None),
        (false, Some(3)),
        (false, Some(4)),
        (false, None),
        (true, Some(5)),
    ];
    for (has_expected_revision, count) in writes {
        let revision = read_counter().await.map_or(Revision(0), |stored| stored.revision);
        let transaction = create_write(
            &Counter::format_key("c"),
            has_expected_revision.then_some(revision),
            store.get_observed_revision(),
            count.map(|count| Counter(count).encode_record()).as_deref(),
        );
        execute_write(transaction.clone()).await;
        executed.push(transaction);
        let stored = read_counter().await;
        assert_eq!(stored.as_ref().map(|stored| stored.value.0), count);
        for duplicate in &executed {
            let outcome = execute_write(duplicate.clone()).await;
            assert!(matches!(outcome, Outcome::Read(_)), "{duplicate:?} was applied again");
            assert_eq!(read_counter().await, stored);
        }
    }
}

#[tokio::test]
async fn duplicates_change_nothing_on_builtin() {
    let directory = tempfile::tempdir().unwrap();
    let socket_path = directory.path().join("socket");
    let database_path = directory.path().join("database");
    let config = ArbiterConfig::Builtin { socket_path: socket_path.clone() };
    tokio::select! {
        biased;
        result = serve_builtin(&socket_path, &database_path) => panic!("server ended: {result:?}"),
        () = check_duplicates_change_nothing(&config) => {}
    }
}

#[tokio::test]
async fn duplicates_change_nothing_on_etcd() {
    let etcd = LocalEtcd::start_cluster(LocalEtcdOptions::default()).await.unwrap();
    check_duplicates_change_nothing(&etcd.get_config()).await;
}
