//! Records that are spread over several etcd clusters.

use futures_util::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use understudy_arbiter::{Arbiter, ArbiterError, ListOptions, Versioned};
use understudy_local_etcd::{LocalEtcd, LocalEtcdOptions};
use understudy_protocol::ids::Revision;
use understudy_protocol::records::StoredRecord;
use understudy_testing::wait_until_async;

use crate::support::*;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Sharded {
    shard_index: u8,
    epoch: u64,
}

impl StoredRecord for Sharded {
    const KEY_PREFIX: &'static str = "sharded/";

    fn get_shard_index(&self) -> u8 {
        self.shard_index
    }
}

pub async fn start_clusters(count: usize) -> Vec<LocalEtcd> {
    let options = LocalEtcdOptions { member_count: 1, ..LocalEtcdOptions::default() };
    try_join_all((0..count).map(|_| LocalEtcd::start_cluster(options.clone()))).await.unwrap()
}

/// Returns three clusters, and a client of the arbiter whose shards they are.
async fn start_shards() -> (Vec<LocalEtcd>, Arbiter) {
    let clusters = start_clusters(3).await;
    let arbiter = connect_client(&clusters[0].get_config()).await;
    for (expected_index, cluster) in (1..).zip(&clusters[1..]) {
        assert_eq!(add_shard(&arbiter, cluster).await, expected_index);
    }
    (clusters, arbiter)
}

async fn add_shard(arbiter: &Arbiter, cluster: &LocalEtcd) -> u8 {
    let endpoints = cluster.get_endpoints();
    retry_call(|| arbiter.add_shard(&endpoints)).await
}

async fn swap_record(
    arbiter: &Arbiter,
    name: &str,
    expected: Revision,
    (shard_index, epoch): (u8, u64),
) -> Option<Versioned<Sharded>> {
    let record = Sharded { shard_index, epoch };
    retry_call(|| arbiter.compare_and_swap(name, expected, &record)).await
}

async fn read_record(arbiter: &Arbiter, name: &str) -> Option<Versioned<Sharded>> {
    retry_call(|| arbiter.get_record(name)).await
}

async fn delete_record(arbiter: &Arbiter, name: &str, expected: Revision) -> bool {
    retry_call(|| arbiter.delete_record::<Sharded>(name, Some(expected))).await
}

#[tokio::test]
async fn finds_and_lists_the_records_of_all_shards() {
    let (clusters, arbiter) = start_shards().await;
    let mut expected = Vec::new();
    for index in 0..20 {
        let name = format!("{index:02}");
        let stored = swap_record(&arbiter, &name, ABSENT, (index % 7 % 3, 1)).await.unwrap();
        expected.push((name, stored));
    }

    let reader = connect_client(&clusters[0].get_config()).await;
    for limit in [1, 3, 20] {
        let (mut records, mut start_after) = (Vec::new(), None);
        loop {
            let options = ListOptions { start_after, limit: Some(limit), ..Default::default() };
            let page = retry_call(|| reader.list_records::<Sharded>(options.clone())).await;
            assert!(page.records.len() <= limit);
            records.extend(page.records);
            start_after = page.last_name;
            if !page.has_more {
                break;
            }
        }
        assert_eq!(records, expected);
    }
    for (name, stored) in &expected {
        assert_eq!(read_record(&reader, name).await.as_ref(), Some(stored));
    }
    for (name, stored) in &expected {
        assert!(delete_record(&reader, name, stored.revision).await);
    }
    for cluster in &clusters {
        let direct = connect_client(&cluster.get_config()).await;
        assert_eq!(retry_call(|| direct.count_records::<Sharded>()).await, 0);
    }
}

#[tokio::test]
async fn a_discovered_shard_needs_no_root() {
    let (clusters, arbiter) = start_shards().await;
    let stored = swap_record(&arbiter, "m", ABSENT, (1, 1)).await;
    let reader = connect_client(&clusters[0].get_config()).await;
    let discover_after_answer = async || {
        reader.get_record_from_shard::<Sharded>(0, "m").await.is_ok()
            && reader.discover_shard(1).await.is_ok()
            && reader.is_answering(0)
    };
    wait_until_async(discover_after_answer, TIMEOUT).await;
    clusters[0].stop_member(0).unwrap();
    assert_eq!(retry_call(|| reader.get_record_from_shard::<Sharded>(1, "m")).await, stored);
}

#[tokio::test]
async fn admits_one_of_the_creators_of_a_name_while_its_record_is_removed() {
    let (clusters, remover) = start_shards().await;
    let config = clusters[0].get_config();
    let creators = join_all((0..6).map(|_| connect_client(&config))).await;
    let readers = join_all(clusters.iter().map(async |it| connect_client(&it.get_config()).await));
    let readers = readers.await;
    let mut previous: Option<Versioned<Sharded>> = None;
    for round in 0..30 {
        let create_record = async |(index, arbiter): (u64, &Arbiter)| {
            let record = (((index + round) % 3) as u8, round * 100 + index);
            loop {
                let stored = swap_record(arbiter, "name", ABSENT, record).await;
                if stored != previous {
                    return stored.unwrap();
                }
            }
        };
        let remove_previous = async {
            if let Some(previous) = &previous {
                delete_record(&remover, "name", previous.revision).await;
            }
        };
        let creations = join_all((0..).zip(&creators).map(create_record));
        let (results, ()) = tokio::join!(creations, remove_previous);

        let winner = read_record(&remover, "name").await.unwrap();
        assert!(results.iter().all(|result| *result == winner), "{results:?}");
        for (shard_index, reader) in (0..).zip(&readers).skip(1) {
            let is_stored = read_record(reader, "name").await.is_some();
            assert_eq!(is_stored, shard_index == winner.value.shard_index);
        }
        previous = Some(winner);
    }
}

#[tokio::test]
async fn applies_no_revision_of_one_shard_to_another() {
    let (_clusters, arbiter) = start_shards().await;
    let first = swap_record(&arbiter, "name", ABSENT, (1, 1)).await.unwrap();
    assert!(delete_record(&arbiter, "name", first.revision).await);
    // Both shards have had the same writes, so their own revisions are equal.
    let second = swap_record(&arbiter, "name", ABSENT, (2, 1)).await;

    assert_eq!(swap_record(&arbiter, "name", first.revision, (1, 2)).await, None);
    assert!(!delete_record(&arbiter, "name", first.revision).await);
    assert_eq!(read_record(&arbiter, "name").await, second);
}

#[tokio::test]
async fn claims_in_one_shard_while_the_others_are_down() {
    let (clusters, arbiter) = start_shards().await;
    tokio::spawn(arbiter.clone().monitor_shards());
    let stored = swap_record(&arbiter, "name", ABSENT, (2, 1)).await.unwrap();
    let choose_shards = || [0.0, 0.5, 0.99].map(|position| arbiter.choose_shard(position));
    wait_until_async(async || choose_shards() == [0, 1, 2], TIMEOUT).await;

    clusters[..2].iter().for_each(|cluster| cluster.stop_member(0).unwrap());
    let list_answers = || [0, 1, 2, 3].map(|index| arbiter.is_answering(index));
    let is_only_last_used =
        || list_answers() == [false, false, true, false] && choose_shards() == [2; 3];
    wait_until_async(async || is_only_last_used(), TIMEOUT).await;
    let claimed = swap_record(&arbiter, "name", stored.revision, (2, 2)).await;
    assert_eq!(claimed.as_ref().unwrap().value.epoch, 2);
    assert_eq!(retry_call(|| arbiter.get_record_from_shard(2, "name")).await, claimed);
}

#[tokio::test]
async fn fails_a_listing_that_lacks_a_shard() {
    let (clusters, arbiter) = start_shards().await;
    swap_record(&arbiter, "name", ABSENT, (1, 1)).await;
    clusters[1].stop_member(0).unwrap();
    let error = arbiter.list_records::<Sharded>(ListOptions::default()).await.unwrap_err();
    assert!(error.to_string().contains(&clusters[1].get_endpoints()[0]), "{error}");
}

#[tokio::test]
async fn adds_each_cluster_once_and_refuses_one_in_use() {
    let clusters = start_clusters(5).await;
    let [root, first, second, other_root, other_shard] = &clusters[..] else { unreachable!() };
    let arbiter = connect_client(&root.get_config()).await;
    let (first_index, second_index) =
        tokio::join!(add_shard(&arbiter, first), add_shard(&arbiter, second));
    assert_eq!([first_index.min(second_index), first_index.max(second_index)], [1, 2]);

    let new_endpoints = vec![first.get_endpoints().remove(0) + "/"];
    assert_eq!(retry_call(|| arbiter.add_shard(&new_endpoints)).await, first_index);

    let other = connect_client(&other_root.get_config()).await;
    put_claim(&other, "name", &create_claim(1, "a")).await;
    let assert_refused = async |cluster: &LocalEtcd, expected: &str| {
        let error = arbiter.add_shard(&cluster.get_endpoints()).await.unwrap_err();
        assert!(matches!(error, ArbiterError::InvalidRequest(_)), "{error}");
        assert!(error.to_string().contains(expected), "{error}");
    };
    assert_refused(root, "is shard 0").await;
    assert_refused(other_root, "already has keys").await;
    add_shard(&other, other_shard).await;
    assert_refused(other_shard, "another arbiter").await;

    let mut expected = vec![root.get_endpoints(), second.get_endpoints()];
    expected.insert(first_index.into(), new_endpoints);
    assert_eq!(retry_call(|| arbiter.list_shards()).await, expected);
}

#[tokio::test]
async fn refuses_the_endpoints_of_two_clusters_as_one_shard() {
    let (clusters, shard) = tokio::join!(start_clusters(1), start_etcd());
    let arbiter = connect_client(&clusters[0].get_config()).await;
    let endpoints = [shard.get_endpoints(), clusters[0].get_endpoints()].concat();
    let error = arbiter.add_shard(&endpoints).await.unwrap_err();
    assert!(error.to_string().contains("belong to different etcd clusters"), "{error}");
}

#[tokio::test]
async fn refuses_a_peer_url_as_an_endpoint() {
    let clusters = start_clusters(2).await;
    let arbiter = connect_client(&clusters[0].get_config()).await;
    let endpoints = [clusters[1].get_endpoints(), vec![clusters[1].get_peer_url(0)]].concat();
    let error = arbiter.add_shard(&endpoints).await.unwrap_err();
    assert!(error.to_string().contains("is the peer URL"), "{error}");
}

#[tokio::test]
async fn refuses_creation_in_a_shard_from_before_a_removal() {
    let (_clusters, arbiter) = start_shards().await;
    assert_removal_refuses_creation(&arbiter, &Sharded { shard_index: 1, epoch: 1 }).await;
}

#[tokio::test]
async fn checks_see_the_outage_of_one_shard() {
    let (clusters, arbiter) = start_shards().await;
    retry_call(|| arbiter.adopt_shards()).await;
    clusters[1].stop_member(0).unwrap();
    wait_until_async(async || arbiter.check_added_shards().await.is_err(), TIMEOUT).await;
    wait_until_async(async || !arbiter.is_answering(1), TIMEOUT).await;
    let record = Sharded { shard_index: 2, epoch: 1 };
    let stored = retry_call(|| arbiter.compare_and_swap("m", ABSENT, &record)).await.unwrap();
    let next = Sharded { epoch: 2, ..record };
    let swapped = retry_call(|| arbiter.swap_in_background("m", stored.revision, &next)).await;
    assert_eq!(swapped.unwrap().value, next);
}
