//! All keys that release `2517e9da` has stored in one etcd cluster, with the identity of its content and its witnesses.

use understudy_arbiter::ListOptions;
use understudy_protocol::records::MatchRecord;

use crate::shards::start_clusters;
use crate::support::*;

const FIXTURE: &str =
    include_str!("../../../understudy-protocol/tests/release_2517e9da/records.txt");

#[tokio::test]
async fn reads_the_matches_without_taking_the_content_for_a_data_loss() {
    let cluster = start_clusters(1).await.remove(0);
    for (key, value) in FIXTURE.lines().filter_map(|line| line.split_once(' ')) {
        cluster.put_key(key, value).unwrap();
    }
    let arbiter = connect_client(&cluster.get_config()).await;
    let page = retry_call(|| arbiter.list_records::<MatchRecord>(ListOptions::default())).await;
    let states = page.records.iter().map(|(name, it)| (name.as_str(), it.value.is_unverified));
    assert_eq!(Vec::from_iter(states), [("duel", false), ("ended", false)]);
    assert_eq!(arbiter.find_data_loss_time(), None);
    assert!(retry_call(|| arbiter.has_removal_since::<MatchRecord>("removed", 0)).await);
}
