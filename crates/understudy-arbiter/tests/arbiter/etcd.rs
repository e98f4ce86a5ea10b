//! Member failures, TLS and configuration of the etcd backend.

use understudy_arbiter::{
    Arbiter, ArbiterConfig, ArbiterError, LocalEtcd, LocalEtcdOptions, TlsFiles,
};

use crate::race::Race;
use crate::support::*;

fn create_config(endpoints: Vec<String>, key_prefix: &str, tls: Option<TlsFiles>) -> ArbiterConfig {
    ArbiterConfig::Etcd { endpoints, key_prefix: key_prefix.to_owned(), tls }
}

fn get_tls_files(etcd: &LocalEtcd) -> TlsFiles {
    match etcd.get_config() {
        ArbiterConfig::Etcd { tls: Some(files), .. } => files,
        config => panic!("expected a TLS configuration, found {config:?}"),
    }
}

#[tokio::test]
async fn keeps_claims_while_leaders_stop() {
    let etcd = start_etcd().await;
    let race = Race::start_race(&etcd.get_config()).await;
    for _ in 0..3 {
        race.wait_for_progress().await;
        let leader_index = etcd.find_leader().await.unwrap();
        etcd.stop_member(leader_index).unwrap();
        race.wait_for_progress().await;
        etcd.continue_member(leader_index).unwrap();
    }
    race.wait_for_progress().await;
    race.finish_claimants().await;
}

#[tokio::test]
async fn keeps_claims_while_leaders_crash() {
    let mut etcd = start_etcd().await;
    let race = Race::start_race(&etcd.get_config()).await;
    for _ in 0..3 {
        race.wait_for_progress().await;
        let leader_index = etcd.find_leader().await.unwrap();
        etcd.kill_member(leader_index).unwrap();
        race.wait_for_progress().await;
        etcd.restart_member(leader_index).unwrap();
    }
    race.wait_for_progress().await;
    race.finish_claimants().await;
}

#[tokio::test]
async fn reports_full_outage_and_recovers() {
    let mut etcd = start_etcd().await;
    let arbiter = connect_client(&etcd.get_config()).await;
    let race = Race::start_race(&etcd.get_config()).await;
    let stored = swap_claim(&arbiter, "m", ABSENT, &create_claim(1, "a")).await;
    race.wait_for_progress().await;
    etcd.stop_member(0).unwrap();
    etcd.kill_member(1).unwrap();
    etcd.kill_member(2).unwrap();

    let error = arbiter.get_record::<Claim>("m").await.unwrap_err();
    assert!(matches!(error, ArbiterError::Unavailable(_)), "{error}");
    let causes = ["no response", "Connection refused", "Connection refused"];
    for (endpoint, cause) in etcd.get_endpoints().iter().zip(causes) {
        assert!(error.to_string().contains(&format!("{endpoint}: {cause}")), "{error}");
    }

    for index in 0..3 {
        etcd.restart_member(index).unwrap();
    }
    assert_eq!(read_claim(&arbiter, "m").await, stored);
    race.wait_for_progress().await;
    race.finish_claimants().await;
}

#[tokio::test]
async fn serves_no_read_without_quorum() {
    let etcd = start_etcd().await;
    let arbiter = connect_client(&etcd.get_config()).await;
    put_claim(&arbiter, "m", &create_claim(1, "a")).await;
    let leader_index = etcd.find_leader().await.unwrap();
    for index in (0..3).filter(|&index| index != leader_index) {
        etcd.stop_member(index).unwrap();
    }
    assert!(matches!(arbiter.get_record::<Claim>("m").await, Err(ArbiterError::Unavailable(_))));
    assert!(matches!(arbiter.count_records::<Claim>().await, Err(ArbiterError::Unavailable(_))));
}

#[tokio::test]
async fn authenticates_both_sides_with_tls() {
    let options = LocalEtcdOptions { use_tls: true, ..Default::default() };
    let etcd = LocalEtcd::start_cluster(options.clone()).await.unwrap();
    crate::conformance::swaps_only_expected_revision(&etcd.get_config()).await;

    let other =
        LocalEtcd::start_cluster(LocalEtcdOptions { member_count: 1, ..options }).await.unwrap();
    let (trusted, untrusted) = (get_tls_files(&etcd), get_tls_files(&other));
    let read_with_files = async |files| {
        let config = create_config(etcd.get_endpoints(), "tls/", Some(files));
        connect_client(&config).await.get_record::<Claim>("m").await.unwrap_err().to_string()
    };
    let (server_error, client_error) = tokio::join!(
        read_with_files(TlsFiles { ca_path: untrusted.ca_path.clone(), ..trusted.clone() }),
        read_with_files(TlsFiles { ca_path: trusted.ca_path.clone(), ..untrusted.clone() }),
    );
    assert!(server_error.contains("invalid peer certificate"), "{server_error}");
    assert!(client_error.contains(&etcd.get_endpoints()[0]), "{client_error}");
}

#[tokio::test]
async fn separates_key_prefixes() {
    let etcd = start_etcd().await;
    let first = connect_client(&create_config(etcd.get_endpoints(), "first/", None)).await;
    let second = connect_client(&create_config(etcd.get_endpoints(), "second/", None)).await;
    put_claim(&first, "m", &create_claim(1, "a")).await;
    assert_eq!(read_claim(&second, "m").await, None);
    assert_eq!(retry_call(|| first.count_records::<Claim>()).await, 1);
    assert_eq!(retry_call(|| second.count_records::<Claim>()).await, 0);
}

#[tokio::test]
async fn refuses_invalid_configuration() {
    let options = LocalEtcdOptions { member_count: 1, use_tls: true, ..Default::default() };
    let etcd = LocalEtcd::start_cluster(options).await.unwrap();
    let (urls, files) = (etcd.get_endpoints(), get_tls_files(&etcd));
    let replace_key = |key_path| Some(TlsFiles { key_path, ..files.clone() });
    let missing_key = replace_key(files.key_path.with_file_name("missing.pem"));
    let plain_urls = vec![urls[0].replace("https", "http")];
    for (config, expected) in [
        (create_config(vec![], "", None), "endpoints is empty"),
        (create_config(urls.clone(), "", None), "expected an http://"),
        (create_config(plain_urls.clone(), "", Some(files.clone())), "expected an https://"),
        (create_config(plain_urls, &"p".repeat(257), None), "key_prefix has 257 bytes"),
        (create_config(urls.clone(), "", missing_key), "missing.pem"),
        (create_config(urls, "", replace_key(files.ca_path.clone())), "invalid TLS files"),
    ] {
        let error = Arbiter::connect_client(&config).await.unwrap_err();
        assert!(matches!(error, ArbiterError::InvalidConfig(_)), "{error}");
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[tokio::test]
async fn sends_few_requests_to_members_that_do_not_answer() {
    let etcd = start_etcd().await;
    let arbiter = connect_client(&etcd.get_config()).await;
    put_claim(&arbiter, "m", &create_claim(1, "a")).await;
    (0..3).for_each(|index| etcd.stop_member(index).unwrap());
    let initial_count = arbiter.count_etcd_requests();
    for _ in 0..2 {
        arbiter.get_record::<Claim>("m").await.unwrap_err();
    }
    // Each call has three attempts with one check of the term, and each member has one probe.
    let request_count = arbiter.count_etcd_requests() - initial_count;
    assert!(request_count <= 2 * 6 + 3, "{request_count} requests");
}
