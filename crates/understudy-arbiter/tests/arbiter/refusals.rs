//! An etcd that answers reads and refuses writes.

use understudy_arbiter::{ArbiterError, ListOptions};
use understudy_local_etcd::{LocalEtcd, LocalEtcdOptions};

use crate::support::*;

async fn start_member() -> LocalEtcd {
    let options = LocalEtcdOptions { member_count: 1, ..LocalEtcdOptions::default() };
    LocalEtcd::start_cluster(options).await.unwrap()
}

#[tokio::test]
async fn a_read_succeeds_in_the_batch_of_a_refused_write() {
    let mut etcd = start_member().await;
    etcd.add_flags(&["--max-request-bytes=4096"]);
    etcd.restart_member(0).unwrap();
    let arbiter = connect_client(&etcd.get_config()).await.create_advisory_client();
    let stored = swap_claim(&arbiter, "m", ABSENT, &create_claim(1, "a")).await.unwrap();
    let long_claim = create_claim(2, "a".repeat(8192));
    let (write, read) = tokio::join!(
        arbiter.compare_and_swap("m", stored.revision, &long_claim),
        arbiter.get_record("m")
    );
    assert!(matches!(write, Err(ArbiterError::Rejected(_))), "{write:?}");
    assert_eq!(read.unwrap(), Some(stored));
}

/// etcd refuses claims under the alarm from 3.5.33 and 3.6.14 on.
#[tokio::test]
async fn under_the_space_alarm_a_refused_claim_names_it_and_listings_work() {
    let etcd = start_member().await;
    let arbiter = connect_client(&etcd.get_config()).await;
    let stored = swap_claim(&arbiter, "m", ABSENT, &create_claim(1, "a")).await.unwrap();
    etcd.raise_space_alarm().unwrap();
    let result = arbiter.compare_and_swap("m", stored.revision, &create_claim(2, "a")).await;
    if let Err(error) = &result {
        assert!(error.to_string().contains("NOSPACE") && arbiter.has_space_alarm(), "{error}");
    }
    let listing = arbiter.list_records::<Claim>(ListOptions::default()).await.unwrap();
    assert_eq!(listing.records[0].1.value.epoch, 1 + u64::from(result.is_ok()));
}
