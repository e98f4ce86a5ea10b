//! Member failures, TLS and configuration of the etcd backend.

use std::io::Write;
use std::net::TcpStream;
use std::process::Command;
use std::time::{Duration, Instant};

use tokio::io::AsyncReadExt;
use understudy_arbiter::{Arbiter, ArbiterConfig, ArbiterError, CALL_TIMEOUT, TlsFiles};
use understudy_local_etcd::{LocalEtcd, LocalEtcdOptions};
use understudy_testing::{enter_network_namespace, expect_success, wait_until_async};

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
async fn reads_tls_files_with_a_byte_order_mark() {
    let options = LocalEtcdOptions { member_count: 1, use_tls: true, ..Default::default() };
    let etcd = LocalEtcd::start_cluster(options).await.unwrap();
    let (mut files, directory) = (get_tls_files(&etcd), tempfile::tempdir().unwrap());
    let paths = [&mut files.ca_path, &mut files.certificate_path, &mut files.key_path];
    for (index, path) in paths.into_iter().enumerate() {
        let text = format!("\u{feff}{}", std::fs::read_to_string(&path).unwrap());
        let utf16_bytes = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
        *path = directory.path().join(index.to_string());
        std::fs::write(path, if index == 0 { utf16_bytes } else { text.into_bytes() }).unwrap();
    }
    let arbiter = connect_client(&create_config(etcd.get_endpoints(), "", Some(files))).await;
    assert!(read_claim(&arbiter, "m").await.is_none());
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
async fn ignores_an_endpoint_of_another_cluster() {
    let options = LocalEtcdOptions { member_count: 1, ..Default::default() };
    let (etcd, other) = tokio::join!(start_etcd(), LocalEtcd::start_cluster(options));
    let other = other.unwrap();
    let endpoints = [&etcd.get_endpoints()[..2], &other.get_endpoints()].concat();
    let config = create_config(endpoints, "", None);
    let arbiter = connect_client(&config).await;
    let stored = swap_claim(&arbiter, "m", ABSENT, &create_claim(1, "a")).await;
    assert_eq!(read_claim(&connect_client(&config).await, "m").await, stored);

    // Only the other cluster answers, both the running client and a new one.
    (0..3).for_each(|index| etcd.stop_member(index).unwrap());
    let (new_arbiter, claim) = (connect_client(&config).await, create_claim(1, "b"));
    let assert_unavailable = async |arbiter: &Arbiter| {
        let results = tokio::join!(
            arbiter.get_record::<Claim>("m"),
            arbiter.count_records::<Claim>(),
            arbiter.compare_and_swap("n", ABSENT, &claim)
        );
        use ArbiterError::Unavailable;
        assert!(
            matches!(results, (Err(Unavailable(_)), Err(Unavailable(_)), Err(Unavailable(_)))),
            "{results:?}"
        );
    };
    tokio::join!(assert_unavailable(&arbiter), assert_unavailable(&new_arbiter));
    assert_eq!(count_transactions(&other.get_endpoints()[0]), 0);

    (0..3).for_each(|index| etcd.continue_member(index).unwrap());
    assert_eq!(read_claim(&new_arbiter, "m").await, stored);
}

#[tokio::test]
async fn uses_the_only_reachable_endpoint_if_its_cluster_lists_the_others() {
    let mut etcd = start_etcd().await;
    etcd.kill_member(0).unwrap();
    let arbiter =
        connect_client(&create_config(etcd.get_endpoints()[..2].to_vec(), "", None)).await;
    assert_eq!(read_claim(&arbiter, "m").await, None);
}

/// A role in etcd may permit nothing outside the prefix.
#[tokio::test]
async fn checks_for_an_election_within_the_key_prefix() {
    let silent_member = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", silent_member.local_addr().unwrap());
    let arbiter = connect_client(&create_config(vec![endpoint], "fleet/", None)).await;
    tokio::spawn(async move { arbiter.get_record::<Claim>("m").await });

    // A `RangeRequest` with `key` and `count_only`.
    let expected = b"\x0a\x0bfleet/probe\x48\x01";
    let receive_check = async {
        let (mut connection, mut received) = (silent_member.accept().await.unwrap().0, Vec::new());
        while !received.ends_with(expected) {
            received.push(connection.read_u8().await.unwrap());
        }
    };
    tokio::time::timeout(TIMEOUT, receive_check).await.unwrap();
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
    // Each call has at most three attempts, each with one check of the term, and each member has one probe.
    let request_count = arbiter.count_etcd_requests() - initial_count;
    assert!(request_count <= 2 * 6 + 3, "{request_count} requests");
}

#[tokio::test]
async fn advisory_calls_of_a_large_fleet_share_few_requests() {
    let etcd = start_etcd().await;
    let arbiter = connect_client(&etcd.get_config()).await;
    put_claim(&arbiter, "m", &create_claim(1, "a")).await;
    arbiter.set_host_count(400);
    let count_requests =
        || etcd.get_endpoints().iter().map(|it| count_transactions(it)).sum::<u64>();
    let (initial_count, started_at) = (count_requests(), std::time::Instant::now());
    let mut reads = tokio::task::JoinSet::new();
    for _ in 0..100 {
        let client = arbiter.create_advisory_client();
        reads.spawn(async move { client.get_record::<Claim>("m").await });
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert!(reads.join_all().await.iter().any(|result| matches!(result, Ok(Some(_)))));
    // After the first four, one batch leaves every 400 ms. A slow one is checked at two members, and resent.
    let batch_count = 4 + started_at.elapsed().as_millis() as u64 / 400;
    let request_count = count_requests() - initial_count;
    assert!(
        request_count <= 6 * batch_count,
        "{request_count} requests in {batch_count} intervals"
    );
}

/// Returns the number of transactions that clients have sent to the member at `endpoint`.
fn count_transactions(endpoint: &str) -> u64 {
    let mut stream = TcpStream::connect(endpoint.trim_start_matches("http://")).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    let metrics = std::io::read_to_string(stream).unwrap();
    let prefix = "grpc_server_started_total{grpc_method=\"Txn\"";
    let line = metrics.lines().find(|line| line.starts_with(prefix)).unwrap();
    line.rsplit(' ').next().unwrap().parse().unwrap()
}

/// Returns whether a read by `arbiter` goes to the leader, and to none of the other `member_indexes`.
async fn reads_at_leader(etcd: &LocalEtcd, arbiter: &Arbiter, member_indexes: &[usize]) -> bool {
    let (endpoints, leader_index) = (etcd.get_endpoints(), etcd.find_leader().await.unwrap());
    let count_all = || member_indexes.iter().map(|&index| count_transactions(&endpoints[index]));
    let initial_counts: Vec<_> = count_all().collect();
    read_claim(arbiter, "m").await;
    let are_used = count_all().zip(initial_counts).map(|(count, initial)| count > initial);
    are_used.eq(member_indexes.iter().map(|&index| index == leader_index))
}

#[tokio::test]
async fn sends_requests_to_the_leader_and_then_to_its_successor() {
    let etcd = start_etcd().await;
    let mut clients = Vec::new();
    // Each client starts at a random member.
    for _ in 0..6 {
        clients.push(connect_client(&etcd.get_config()).await);
    }
    let mut member_indexes = vec![0, 1, 2];
    for arbiter in &clients {
        wait_until_async(async || reads_at_leader(&etcd, arbiter, &member_indexes).await, TIMEOUT)
            .await;
    }

    etcd.stop_member(member_indexes.remove(etcd.find_leader().await.unwrap())).unwrap();
    futures_util::future::join_all(clients.iter().map(|it| read_claim(it, "m"))).await;
    for arbiter in &clients {
        wait_until_async(async || reads_at_leader(&etcd, arbiter, &member_indexes).await, TIMEOUT)
            .await;
    }
}

#[tokio::test]
async fn holds_advisory_calls_for_a_bounded_time_while_a_claim_waits() {
    let options = LocalEtcdOptions { member_count: 1, ..Default::default() };
    let etcd = LocalEtcd::start_cluster(options).await.unwrap();
    let arbiter = connect_client(&etcd.get_config()).await;
    etcd.stop_member(0).unwrap();
    let read_advisory = async {
        tokio::time::sleep(Duration::from_millis(10)).await;
        arbiter.create_advisory_client().get_record::<Claim>("b").await
    };
    let claim = create_claim(1, "a");
    let repeat_claim = async {
        loop {
            arbiter.compare_and_swap("a", ABSENT, &claim).await.unwrap_err();
        }
    };
    let started_at = std::time::Instant::now();
    tokio::select! {
        _ = repeat_claim => {}
        result = read_advisory => assert!(matches!(result, Err(ArbiterError::Unavailable(_)))),
    }
    assert!(started_at.elapsed() >= Duration::from_secs(1) + CALL_TIMEOUT);
}

#[tokio::test]
async fn reports_whether_a_quorum_answers() {
    let etcd = start_etcd().await;
    let arbiter = connect_client(&etcd.get_config()).await;
    assert!(!arbiter.is_answering(0));
    tokio::spawn(arbiter.clone().monitor_shards());
    wait_until_async(async || arbiter.is_answering(0), TIMEOUT).await;

    let leader_index = etcd.find_leader().await.unwrap();
    let follower_indexes = [1, 2].map(|offset| (leader_index + offset) % 3);
    follower_indexes.iter().for_each(|&index| etcd.stop_member(index).unwrap());
    wait_until_async(async || !arbiter.is_answering(0), TIMEOUT).await;
    arbiter.get_record::<Claim>("m").await.unwrap_err();
    assert!(!arbiter.is_answering(0));

    etcd.continue_member(follower_indexes[0]).unwrap();
    wait_until_async(async || arbiter.is_answering(0), TIMEOUT).await;
}

/// A further record of the same client keeps the lease, as each election does.
#[tokio::test]
async fn expires_a_record_whose_lease_is_restarted() {
    let (etcd, time_to_live) = (start_etcd().await, Duration::from_secs(3));
    let (owner, reader) =
        (connect_client(&etcd.get_config()).await, connect_client(&etcd.get_config()).await);
    let claim = create_claim(1, "a");
    let renew_record = async |arbiter: &Arbiter, name: &str| {
        retry_call(|| arbiter.put_expiring_record(name, &claim, time_to_live)).await
    };
    put_claim(&owner, "permanent", &claim).await;
    let started_at = Instant::now();
    renew_record(&owner, "stale").await;
    let is_expired = async || {
        renew_record(&owner, "renewed").await;
        renew_record(&reader, "reader").await;
        read_claim(&reader, "stale").await.is_none()
    };
    wait_until_async(is_expired, TIMEOUT).await;
    assert!(started_at.elapsed() >= time_to_live);
    let has_other_records = async || {
        assert!(is_expired().await);
        let list = retry_call(|| reader.list_records::<Claim>(Default::default())).await;
        list.records.iter().map(|(name, _)| name).eq(["permanent", "reader", "renewed"])
    };
    wait_until_async(has_other_records, TIMEOUT).await;
}

/// The silent endpoint may be the only one that still belongs to the cluster of the fleet.
#[tokio::test]
async fn refuses_half_of_the_endpoints_if_their_cluster_does_not_list_the_others() {
    let etcd = start_etcd().await;
    let silent_member = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let silent_url = format!("http://{}", silent_member.local_addr().unwrap());
    let endpoints = vec![etcd.get_endpoints()[0].clone(), silent_url];
    let arbiter = connect_client(&create_config(endpoints, "", None)).await;
    let names_cause = async || {
        let error = arbiter.get_record::<Claim>("m").await.unwrap_err();
        error.to_string().contains("more than half of the endpoints")
    };
    wait_until_async(names_cause, TIMEOUT).await;
}

#[tokio::test]
async fn replaces_a_connection_whose_responses_wait_for_a_lost_segment() {
    if !enter_network_namespace() {
        return;
    }
    let etcd = start_etcd().await;
    let ArbiterConfig::Etcd { endpoints, .. } = etcd.get_config() else { unreachable!() };
    let arbiter = connect_client(&create_config(endpoints[..1].to_vec(), "test/", None)).await;
    put_claim(&arbiter, "long", &create_claim(1, "x".repeat(5_000))).await;
    let port = endpoints[0].rsplit(':').next().unwrap();
    expect_success(Command::new("nft").arg(format!(
        "add table ip faults; add chain ip faults input {{ type filter hook input priority 0; }}; \
         add rule ip faults input tcp sport {port} meta length > 1200 drop"
    )));
    assert!(arbiter.get_record::<Claim>("long").await.is_err());
    for _ in 0..4 {
        if arbiter.get_record::<Claim>("absent").await.is_ok() {
            return;
        }
    }
    panic!("short responses wait behind the long one");
}
