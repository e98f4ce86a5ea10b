//! The behaviour that both backends share. Each case runs once on each.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use understudy_arbiter::{
    ArbiterConfig, ArbiterError, ListOptions, MAX_NAME_BYTES, MAX_RECORD_BYTES, RecordList,
};
use understudy_protocol::ids::Revision;
use understudy_protocol::records::StoredRecord;
use understudy_testing::wait_until_async;

use crate::race::Race;
use crate::support::*;

macro_rules! run_on_both_backends {
    ($($case:ident),* $(,)?) => {$(
        mod $case {
            #[tokio::test]
            async fn on_builtin() {
                let server = crate::support::BuiltinServer::start_server().await;
                super::$case(&server.get_config()).await;
            }

            #[tokio::test]
            async fn on_etcd() {
                let etcd = crate::support::start_etcd().await;
                super::$case(&etcd.get_config()).await;
            }
        }
    )*};
}

run_on_both_backends!(
    swaps_only_expected_revision,
    deletes_and_recreates_record,
    refuses_creation_from_before_a_removal,
    elects_one_winner_per_epoch,
    separates_concurrent_writes_to_one_key,
    splits_batches_of_large_records,
    lists_records_across_pages,
    expires_record_without_renewal,
    reports_invalid_input_and_records,
);

/// A type whose keys sort directly after those of [`Claim`].
#[derive(Serialize, Deserialize)]
struct Neighbour;

impl StoredRecord for Neighbour {
    const KEY_PREFIX: &'static str = "claims0/";
}

/// A type that shares the keys of [`Claim`] but not its fields.
#[derive(Serialize, Deserialize)]
struct ForeignRecord(u32);

impl StoredRecord for ForeignRecord {
    const KEY_PREFIX: &'static str = Claim::KEY_PREFIX;
}

pub async fn swaps_only_expected_revision(config: &ArbiterConfig) {
    let arbiter = connect_client(config).await;
    let (first_claim, second_claim) = (create_claim(1, "a"), create_claim(2, "b"));
    assert_eq!(read_claim(&arbiter, "m").await, None);
    assert_eq!(swap_claim(&arbiter, "m", Revision(u64::MAX), &first_claim).await, None);

    let first = swap_claim(&arbiter, "m", ABSENT, &first_claim).await.unwrap();
    assert_eq!(first.value, first_claim);
    assert_eq!(read_claim(&arbiter, "m").await.unwrap(), first);
    assert_eq!(swap_claim(&arbiter, "m", ABSENT, &second_claim).await.unwrap(), first);

    let second = swap_claim(&arbiter, "m", first.revision, &second_claim).await.unwrap();
    assert_eq!(second.value, second_claim);
    assert!(second.revision > first.revision);
    let repeated = swap_claim(&arbiter, "m", first.revision, &second_claim).await.unwrap();
    assert_eq!(repeated, second);
}

async fn deletes_and_recreates_record(config: &ArbiterConfig) {
    let arbiter = connect_client(config).await;
    let first = swap_claim(&arbiter, "m", ABSENT, &create_claim(1, "a")).await.unwrap();
    assert!(!delete_claim(&arbiter, "m", Some(ABSENT)).await);
    assert!(!delete_claim(&arbiter, "m", Some(Revision(first.revision.0 + 1))).await);
    assert!(delete_claim(&arbiter, "m", Some(first.revision)).await);
    assert!(delete_claim(&arbiter, "m", Some(first.revision)).await);
    assert_eq!(swap_claim(&arbiter, "m", first.revision, &create_claim(2, "a")).await, None);

    // Each new client has not observed the revision of the preceding write.
    let claim = create_claim(1, "b");
    let second = swap_claim(&connect_client(config).await, "m", ABSENT, &claim).await.unwrap();
    assert_eq!(second.value, claim);
    assert!(second.revision > first.revision);
    put_claim(&connect_client(config).await, "m", &create_claim(7, "c")).await;
    assert_eq!(read_claim(&arbiter, "m").await.unwrap().value, create_claim(7, "c"));
    assert!(delete_claim(&connect_client(config).await, "m", None).await);
    assert_eq!(read_claim(&arbiter, "m").await, None);
}

async fn refuses_creation_from_before_a_removal(config: &ArbiterConfig) {
    assert_removal_refuses_creation(&connect_client(config).await, &create_claim(1, "a")).await;
}

async fn elects_one_winner_per_epoch(config: &ArbiterConfig) {
    let race = Race::start_race(config).await;
    race.wait_for_progress().await;
    race.finish_claimants().await;
}

async fn separates_concurrent_writes_to_one_key(config: &ArbiterConfig) {
    let arbiter = connect_client(config).await;
    let mut calls = JoinSet::new();
    for owner in 0..20 {
        let arbiter = arbiter.clone();
        calls.spawn(async move {
            put_claim(&arbiter, "overwritten", &create_claim(1, owner)).await;
            swap_claim(&arbiter, "claimed", ABSENT, &create_claim(1, owner)).await
        });
    }
    let results = calls.join_all().await;
    let winner = read_claim(&arbiter, "claimed").await.unwrap();
    assert!(results.iter().all(|result| result.as_ref() == Some(&winner)));
    assert_eq!(read_claim(&arbiter, "overwritten").await.unwrap().value.epoch, 1);
}

async fn splits_batches_of_large_records(config: &ArbiterConfig) {
    let arbiter = connect_client(config).await;
    let mut calls = JoinSet::new();
    for index in 0..24 {
        let arbiter = arbiter.clone();
        calls.spawn(async move {
            let name = format!("{index:0MAX_NAME_BYTES$}");
            let claim = create_claim(index, "x".repeat(MAX_RECORD_BYTES - 100));
            assert!(swap_claim(&arbiter, &name, ABSENT, &claim).await.unwrap().value == claim);
        });
    }
    calls.join_all().await;
    let list = retry_call(|| arbiter.list_records::<Claim>(ListOptions::default())).await;
    assert_eq!(list.records.len(), 24);
}

async fn lists_records_across_pages(config: &ArbiterConfig) {
    const RECORD_COUNT: u64 = 9000;
    let arbiter = connect_client(config).await;
    let mut calls = JoinSet::new();
    for first_index in 0..500 {
        let arbiter = arbiter.clone();
        calls.spawn(async move {
            for index in (first_index..RECORD_COUNT).step_by(500) {
                let claim = create_claim(index, "a");
                let stored = swap_claim(&arbiter, &format!("{index:04}"), ABSENT, &claim).await;
                assert_eq!(stored.unwrap().value, claim);
            }
        });
    }
    calls.join_all().await;
    retry_call(|| arbiter.put_record("0000", &Neighbour)).await;
    let list_claims = async |options: ListOptions| {
        retry_call(|| arbiter.list_records::<Claim>(options.clone())).await
    };
    let get_names = |list: &RecordList<Claim>| {
        list.records.iter().map(|(name, _)| name.clone()).collect::<Vec<_>>()
    };

    let all = list_claims(ListOptions::default()).await;
    assert!(all.records.iter().map(|(_, record)| record.value.epoch).eq(0..RECORD_COUNT));
    assert!(!all.has_more);
    assert_eq!(retry_call(|| arbiter.count_records::<Claim>()).await, RECORD_COUNT);

    for (start_after, expected_names, has_more) in
        [("0010", ["0011", "0012"], true), ("8997", ["8998", "8999"], false)]
    {
        let start_after = Some(start_after.to_owned());
        let list = list_claims(ListOptions { start_after, limit: Some(2), ..Default::default() });
        let list = list.await;
        assert_eq!(get_names(&list), expected_names);
        assert_eq!(list.has_more, has_more);
    }

    put_claim(&arbiter, "8500", &create_claim(0, "b")).await;
    put_claim(&arbiter, "0005", &create_claim(0, "b")).await;
    let options = ListOptions { changed_since: Some(all.revision), ..Default::default() };
    let changed = list_claims(options).await;
    assert_eq!(get_names(&changed), ["0005", "8500"]);
    let options = ListOptions { changed_since: Some(changed.revision), ..Default::default() };
    assert_eq!(list_claims(options).await.records, []);
}

async fn expires_record_without_renewal(config: &ArbiterConfig) {
    let time_to_live = Duration::from_secs(2);
    let (renewing, idle) = (connect_client(config).await, connect_client(config).await);
    let claim = create_claim(1, "a");
    let started_at = Instant::now();
    retry_call(|| renewing.put_expiring_record("renewed", &claim, time_to_live)).await;
    let (_, ()) = tokio::join!(
        retry_call(|| idle.put_expiring_record("expired", &claim, time_to_live)),
        put_claim(&idle, "permanent", &claim),
    );
    let is_expired = async || {
        retry_call(|| renewing.put_expiring_record("renewed", &claim, time_to_live)).await;
        let is_expired = read_claim(&renewing, "expired").await.is_none();
        assert!(read_claim(&renewing, "renewed").await.is_some());
        is_expired
    };
    wait_until_async(is_expired, TIMEOUT).await;
    assert!(started_at.elapsed() >= time_to_live);
    assert!(read_claim(&renewing, "permanent").await.is_some());

    retry_call(|| idle.put_expiring_record("expired", &claim, time_to_live)).await;
    assert!(read_claim(&renewing, "expired").await.is_some());
}

async fn reports_invalid_input_and_records(config: &ArbiterConfig) {
    let arbiter = connect_client(config).await;
    let large_claim = create_claim(1, "x".repeat(MAX_RECORD_BYTES));
    let empty_list = ListOptions { limit: Some(0), ..Default::default() };
    for error in [
        arbiter.put_record("m", &large_claim).await.unwrap_err(),
        arbiter.get_record::<Claim>(&"n".repeat(MAX_NAME_BYTES + 1)).await.unwrap_err(),
        arbiter.put_expiring_record("m", &ForeignRecord(1), Duration::ZERO).await.unwrap_err(),
        arbiter.list_records::<Claim>(empty_list).await.unwrap_err(),
    ] {
        assert!(matches!(error, ArbiterError::InvalidRequest(_)), "{error}");
    }
    assert_eq!(read_claim(&arbiter, "m").await, None);

    retry_call(|| arbiter.put_record("m", &ForeignRecord(1))).await;
    let error = arbiter.get_record::<Claim>("m").await.unwrap_err();
    assert!(matches!(error, ArbiterError::InvalidRecord { key, .. } if key == "claims/m"));

    let claim = create_claim(1, "valid".to_owned());
    retry_call(|| arbiter.put_record("n", &claim)).await;
    let options = ListOptions { limit: Some(1), ..Default::default() };
    let page = retry_call(|| arbiter.list_records::<Claim>(options.clone())).await;
    assert_eq!(
        (page.records.len(), page.last_name.as_deref(), page.has_more),
        (0, Some("m"), true)
    );
    let list = retry_call(|| arbiter.list_records::<Claim>(ListOptions::default())).await;
    assert_eq!(Vec::from_iter(list.records.iter().map(|(name, _)| name)), ["n"]);
}
