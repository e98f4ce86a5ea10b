//! Restores of stores that have been used: with reused names, full removal logs and several shards.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use understudy_arbiter::{
    Acceptance, Arbiter, ArbiterConfig, ArbiterError, ListOptions, RecordEvidence, Recovery,
    UncertainMatchPolicy, Versioned,
};
use understudy_local_etcd::LocalEtcd;
use understudy_protocol::ids::{AgentId, MatchId, Revision};
use understudy_protocol::records::{HostLiveness, MatchDescriptor, MatchRecord};
use understudy_protocol::time::WallTime;
use understudy_testing::wait_until_async;

use crate::data_loss::{connect_agent, create_record, restore_record, start_member, swap_record};
use crate::support::*;

/// More than a removal log holds.
const EARLIER_MATCH_COUNT: u64 = 9;

/// A higher `id` is a later match, which a host with a slower clock has started.
fn create_match(name: &str, id: u64, shard_index: u8) -> MatchRecord {
    let mut record = create_record(1);
    let descriptor = &mut record.descriptor;
    (descriptor.name, descriptor.arbiter_shard) = (name.into(), shard_index);
    (descriptor.id, descriptor.start_revision) = (MatchId(id), Revision(id));
    descriptor.created_at = WallTime(u64::MAX - id);
    record
}

fn create_ended_match(name: &str, id: u64, shard_index: u8) -> MatchRecord {
    create_match(name, id, shard_index).create_loss("test".into(), WallTime(0))
}

async fn store_match(arbiter: &Arbiter, record: &MatchRecord) -> Versioned<MatchRecord> {
    let stored = swap_record(arbiter, ABSENT, record).await.unwrap();
    assert_eq!(stored.value, *record);
    stored
}

async fn remove_match(arbiter: &Arbiter, stored: &Versioned<MatchRecord>) {
    assert!(retry_call(|| arbiter.remove_match_record(stored, Duration::ZERO)).await);
}

async fn read_match(arbiter: &Arbiter, name: &str) -> Option<Versioned<MatchRecord>> {
    retry_call(|| arbiter.get_record(name)).await
}

/// Returns the etcd clusters by shard index, and the client of the host `a`.
async fn start_shards(shard_count: usize) -> (Vec<LocalEtcd>, Arbiter) {
    let shards = join_all((0..shard_count).map(|_| start_member())).await;
    let agent = connect_agent(&shards[0].get_config(), "a").await;
    for shard in &shards[1..] {
        let endpoints = shard.get_endpoints();
        retry_call(|| agent.add_shard(&endpoints)).await;
    }
    retry_call(|| agent.adopt_shards()).await;
    (shards, agent)
}

async fn back_up_shard(shard: &mut LocalEtcd) -> TempDir {
    let backup = TempDir::new().unwrap();
    shard.back_up_data(backup.path()).await.unwrap();
    backup
}

async fn detect_loss(arbiter: &Arbiter, shard_index: u8) -> Recovery {
    retry_call(|| arbiter.get_record_from_shard::<MatchRecord>(shard_index, "absent")).await;
    arbiter.find_recovery(shard_index).expect("the loss is detected")
}

/// Asserts that the recovery is incomplete after its least duration, and returns the error of a listing.
async fn describe_refusal(arbiter: &Arbiter, recovery: &Recovery) -> String {
    tokio::time::sleep(recovery.get_remaining_wait()).await;
    assert!(!retry_call(|| recovery.try_complete()).await);
    arbiter.start_complete_read().await.unwrap_err().to_string()
}

#[tokio::test]
async fn only_the_tombstone_of_a_match_proves_its_removal_across_a_loss() {
    for shard_index in [0, 1] {
        let (mut shards, agent) = start_shards(2).await;
        let mut earlier_matches = Vec::new();
        for id in 1..=EARLIER_MATCH_COUNT {
            let stored = store_match(&agent, &create_ended_match("duel", id, id as u8 % 2)).await;
            remove_match(&agent, &stored).await;
            earlier_matches.push(stored);
        }
        let shard = &mut shards[usize::from(shard_index)];
        let backup = back_up_shard(shard).await;
        let latest = store_match(&agent, &create_ended_match("duel", 100, shard_index)).await;
        shard.replace_data(Some(backup.path())).await.unwrap();
        detect_loss(&agent, shard_index).await;
        // This writes the fence and the removal log of the name.
        let namesake = store_match(&agent, &create_ended_match("duel", 50, shard_index)).await;
        remove_match(&agent, &namesake).await;

        for Versioned { value, revision } in earlier_matches.iter().chain([&namesake]) {
            assert!(retry_call(|| agent.is_removal_proven(value.descriptor.id)).await);
            assert_eq!(restore_record(&agent, *revision, value).await, None);
            let shard_revision = agent.get_shard_revision(value.descriptor.arbiter_shard);
            assert_eq!(
                retry_call(|| agent.supersede_match_record(shard_revision, None, value)).await,
                None
            );
        }
        assert!(!retry_call(|| agent.is_removal_proven(MatchId(100))).await);
        restore_record(&agent, latest.revision, &latest.value).await;
        assert_eq!(read_match(&agent, "duel").await.unwrap().value, latest.value);
    }
}

#[tokio::test]
async fn an_ended_match_that_gives_way_is_removed_only_if_the_order_is_proven() {
    let (mut shards, agent) = start_shards(1).await;
    let [mut ordered, mut released, contradicted] =
        [("a", 1), ("b", 2), ("c", 3)].map(|(name, id)| create_ended_match(name, id, 0));
    (ordered.descriptor.created_at, released.descriptor.created_at) = (WallTime(0), WallTime(0));
    released.descriptor.start_revision = Revision(0);
    let revision = store_match(&agent, &ordered).await.revision;
    shards[0].replace_data(None).await.unwrap();
    detect_loss(&agent, 0).await;
    for (earlier, expected) in [(ordered, true), (released, false), (contradicted, false)] {
        let MatchDescriptor { id, name, .. } = &earlier.descriptor;
        let later = create_ended_match(name, id.0 + 10, 0);
        for record in [&earlier, &later] {
            restore_record(&agent, revision, record).await;
            assert_eq!(read_match(&agent, name).await.unwrap().value, *record);
        }
        assert_eq!(retry_call(|| agent.is_removal_proven(*id)).await, expected, "{name}");
    }
}

#[tokio::test]
async fn an_agent_that_has_started_on_the_rolled_back_store_is_no_witness_despite_its_low_revision()
{
    let mut shard = start_member().await;
    let config = shard.get_config();
    let member = connect_agent(&config, "a").await;
    let Versioned { value, revision } = store_match(&member, &create_record(1)).await;
    let backup = back_up_shard(&mut shard).await;
    for id in 2..20 {
        store_match(&member, &create_ended_match(&format!("match-{id}"), id, 0)).await;
    }
    shard.replace_data(Some(backup.path())).await.unwrap();
    let restarted = connect_agent(&config, "c").await;
    store_match(&restarted, &create_ended_match("other", 20, 0)).await;

    let recovery = detect_loss(&member, 0).await;
    let (names, no_names) = (BTreeSet::from(["a", "b", "c"].map(String::from)), BTreeSet::new());
    retry_call(|| recovery.add_hosts(&names, &no_names)).await;
    let liveness = HostLiveness { agent: value.primary.host.agent, load: Default::default() };
    retry_call(|| member.put_record("a", &liveness)).await;
    restore_record(&member, revision, &MatchRecord { is_unverified: true, ..value }).await;
    for (arbiter, name) in [(&member, "a"), (&restarted, "c")] {
        let recovery = detect_loss(arbiter, 0).await;
        retry_call(|| recovery.write_report(name)).await;
    }
    wait_until_async(async || retry_call(|| recovery.try_complete()).await, TIMEOUT).await;
    let (stored, policy) = (read_match(&member, "duel").await.unwrap(), UncertainMatchPolicy::Keep);
    let acceptance = retry_call(|| member.accept_unverified_record(stored.clone(), policy)).await;
    assert!(matches!(acceptance, Acceptance::Uncertain { .. }), "{acceptance:?}");
}

#[tokio::test]
async fn a_new_client_detects_a_loss_by_a_saved_revision_although_its_name_was_removed_before() {
    let (mut shards, agent) = start_shards(1).await;
    for id in 1..=EARLIER_MATCH_COUNT {
        remove_match(&agent, &store_match(&agent, &create_ended_match("duel", id, 0)).await).await;
    }
    let backup = back_up_shard(&mut shards[0]).await;
    let Versioned { value, revision } =
        store_match(&agent, &create_ended_match("duel", 100, 0)).await;
    shards[0].replace_data(Some(backup.path())).await.unwrap();

    let restarted = connect_agent(&shards[0].get_config(), "a").await;
    assert_eq!(
        (read_match(&restarted, "duel").await, restarted.find_data_loss_time()),
        (None, None)
    );
    let evidence =
        retry_call(|| restarted.evaluate_match_record(&value.descriptor, revision, None)).await;
    assert!(matches!(evidence, RecordEvidence::Lost(_)), "{evidence:?}");
    assert!(!restarted.has_complete_records());
}

#[tokio::test]
async fn a_stale_read_of_a_record_is_no_data_loss() {
    let (_shards, agent) = start_shards(1).await;
    let first = store_match(&agent, &create_record(1)).await;
    let second = swap_record(&agent, first.revision, &create_record(2)).await.unwrap();
    for stale in [Some(first), None] {
        let descriptor = &second.value.descriptor;
        let evidence =
            retry_call(|| agent.evaluate_match_record(descriptor, second.revision, stale.clone()));
        assert_eq!(evidence.await, RecordEvidence::Found(second.clone().into()));
    }
    assert_eq!(agent.find_data_loss_time(), None);
}

#[tokio::test]
async fn a_recovery_waits_for_two_absent_hosts_until_they_are_declared_dead_and_each_loss_begins_again()
 {
    let (mut shards, agent) = start_shards(1).await;
    store_match(&agent, &create_record(1)).await;
    shards[0].replace_data(None).await.unwrap();
    let recovery = detect_loss(&agent, 0).await;
    let names = BTreeSet::from(["a", "b", "c", "d"].map(String::from));
    let unreporting_names = BTreeSet::from(["old-1", "old-2"].map(String::from));
    retry_call(|| recovery.add_hosts(&names, &unreporting_names)).await;
    for name in ["a", "d"] {
        retry_call(|| recovery.write_report(name)).await;
    }
    let error = describe_refusal(&agent, &recovery).await;
    assert!(error.contains("have not reported their matches: b, c;"), "{error}");
    assert!(agent.require_fleet_records().is_ok());

    let early_read_at = Instant::now();
    retry_call(|| recovery.declare_absent_hosts_dead()).await;
    assert!(retry_call(|| recovery.try_complete()).await);
    assert!(agent.start_complete_read().await.is_ok());
    assert!(agent.require_complete_records(early_read_at).is_err());
    let absent_host = create_record(1).backup.host;
    assert!(retry_call(|| agent.is_agent_replaced(&absent_host)).await);
    let late = connect_agent(&shards[0].get_config(), "late").await;
    read_match(&late, "duel").await;
    assert!(
        late.require_complete_records(early_read_at).is_ok() && late.find_recovery(0).is_none()
    );

    // The backup has the marker, the reports and the declaration.
    let backup = back_up_shard(&mut shards[0]).await;
    store_match(&agent, &create_record(1)).await;
    shards[0].replace_data(Some(backup.path())).await.unwrap();
    let next_recovery = detect_loss(&agent, 0).await;
    assert!(recovery.write_report("a").await.is_err());
    retry_call(|| next_recovery.add_hosts(&names, &unreporting_names)).await;
    let error = describe_refusal(&agent, &next_recovery).await;
    assert!(error.contains("a, b, c, d;"), "{error}");
    for name in ["a", "b", "c"] {
        retry_call(|| next_recovery.write_report(name)).await;
    }
    assert!(retry_call(|| next_recovery.try_complete()).await);
}

#[tokio::test]
async fn shard_0_points_to_an_intact_shard_while_another_is_down_and_is_complete_only_with_both() {
    // More than one page.
    const MATCH_COUNT: u64 = 1200;
    let (mut shards, agent) = start_shards(3).await;
    let records =
        Vec::from_iter((1..=MATCH_COUNT).map(|id| create_match(&format!("match-{id}"), id, 2)));
    for chunk in records.chunks(100) {
        join_all(chunk.iter().map(|record| store_match(&agent, record))).await;
    }
    store_match(&agent, &create_match("other", 0, 1)).await;
    shards[1].kill_member(0).unwrap();
    shards[0].replace_data(None).await.unwrap();
    let recovery = detect_loss(&agent, 0).await;
    retry_call(|| agent.restore_shard_identity(0)).await;
    retry_call(|| agent.wait_for_restored_pointers(2)).await;
    assert_eq!(retry_call(|| agent.count_records::<MatchRecord>()).await, MATCH_COUNT);
    let error = describe_refusal(&agent, &recovery).await;
    assert!(error.contains("the matches of shard 1"), "{error}");

    shards[1].restart_member(0).unwrap();
    retry_call(|| agent.wait_for_restored_pointers(1)).await;
    wait_until_async(async || retry_call(|| recovery.try_complete()).await, TIMEOUT).await;
    assert!(read_match(&agent, "other").await.is_some());
}

#[tokio::test]
async fn a_listing_keeps_the_pointers_that_lead_other_clients_to_a_loss() {
    let (mut shards, agent) = start_shards(2).await;
    store_match(&agent, &create_match("duel", 1, 1)).await;
    let other = connect_agent(&shards[0].get_config(), "b").await;
    read_match(&other, "duel").await.unwrap();
    shards[1].replace_data(None).await.unwrap();
    for arbiter in [&agent, &other] {
        let read_at = arbiter.start_complete_read().await.unwrap();
        retry_call(|| arbiter.list_records::<MatchRecord>(ListOptions::default())).await;
        assert!(arbiter.require_complete_records(read_at).is_err());
    }
}

#[tokio::test]
async fn a_restored_record_that_a_later_match_hides_is_deleted() {
    let (mut shards, agent) = start_shards(2).await;
    let earlier = store_match(&agent, &create_match("duel", 1, 1)).await;
    let backup = back_up_shard(&mut shards[1]).await;
    remove_match(&agent, &earlier).await;
    let later = store_match(&agent, &create_match("duel", 2, 0)).await;
    shards[1].replace_data(Some(backup.path())).await.unwrap();
    retry_call(|| agent.wait_for_restored_pointers(1)).await;

    assert_eq!(read_match(&agent, "duel").await.as_ref(), Some(&later));
    remove_match(&agent, &later).await;
    store_match(&agent, &create_match("duel", 3, 1)).await;
}

#[tokio::test]
async fn beside_two_dead_hosts_a_match_continues_only_by_the_choice_of_an_operator() {
    let (mut shards, isolated) = start_shards(1).await;
    let connected = connect_agent(&shards[0].get_config(), "c").await;
    let (stale, mut current) = (create_match("stale", 1, 0), create_match("current", 2, 0));
    (current.primary.host.name, current.primary.host.agent) = ("c".into(), AgentId(9));
    let stored = [store_match(&isolated, &stale).await, store_match(&connected, &current).await];
    let mut contact_started_at = Instant::now();
    while contact_started_at.elapsed() < Duration::from_secs(4) {
        let sent_at = Instant::now();
        read_match(&connected, "current").await;
        tokio::time::sleep(Duration::from_millis(50)).await;
        if sent_at.elapsed() > Duration::from_secs(1) {
            contact_started_at = Instant::now();
        }
    }
    shards[0].replace_data(None).await.unwrap();

    let names = BTreeSet::from(["a", "b", "c", "d"].map(String::from));
    let no_names = BTreeSet::new();
    for (arbiter, Versioned { value, revision }) in [&isolated, &connected].into_iter().zip(stored)
    {
        let (recovery, host) = (detect_loss(arbiter, 0).await, value.primary.host.clone());
        retry_call(|| recovery.add_hosts(&names, &no_names)).await;
        let liveness = HostLiveness { agent: host.agent, load: Default::default() };
        retry_call(|| arbiter.put_record(&host.name, &liveness)).await;
        restore_record(arbiter, revision, &MatchRecord { is_unverified: true, ..value }).await;
        retry_call(|| recovery.write_report(&host.name)).await;
    }
    let recovery = detect_loss(&connected, 0).await;
    retry_call(|| recovery.declare_absent_hosts_dead()).await;
    wait_until_async(async || retry_call(|| recovery.try_complete()).await, TIMEOUT).await;
    let accept_match = async |name, policy| {
        let stored = read_match(&connected, name).await.unwrap();
        retry_call(|| connected.accept_unverified_record(stored.clone(), policy)).await
    };
    for (name, was_connected) in [("stale", false), ("current", true)] {
        let policy = UncertainMatchPolicy::Keep;
        assert_eq!(accept_match(name, policy).await, Acceptance::Uncertain { was_connected });
    }
    assert_eq!(accept_match("stale", UncertainMatchPolicy::Lose).await, Acceptance::Over);
    let acceptance = accept_match("current", UncertainMatchPolicy::Continue).await;
    assert!(matches!(acceptance, Acceptance::Continues(_)), "{acceptance:?}");
}

#[tokio::test]
async fn beside_one_dead_host_a_match_is_uncertain_if_another_host_has_restarted() {
    let run_case = async |is_restarted: bool, policy| {
        let mut shard = start_member().await;
        let config = shard.get_config();
        let mut other = connect_agent(&config, "c").await;
        store_match(&other, &create_ended_match("other", 2, 0)).await;
        let member = connect_agent(&config, "a").await;
        let Versioned { value, revision } = store_match(&member, &create_record(1)).await;
        shard.replace_data(None).await.unwrap();
        let recovery = detect_loss(&member, 0).await;
        if is_restarted {
            other = connect_agent(&config, "c").await;
        }
        let (names, no_names) =
            (BTreeSet::from(["a", "b", "c"].map(String::from)), BTreeSet::new());
        retry_call(|| recovery.add_hosts(&names, &no_names)).await;
        let liveness = HostLiveness { agent: value.primary.host.agent, load: Default::default() };
        retry_call(|| member.put_record("a", &liveness)).await;
        restore_record(&member, revision, &MatchRecord { is_unverified: true, ..value }).await;
        for (arbiter, name) in [(&member, "a"), (&other, "c")] {
            let recovery = detect_loss(arbiter, 0).await;
            retry_call(|| recovery.write_report(name)).await;
        }
        wait_until_async(async || retry_call(|| recovery.try_complete()).await, TIMEOUT).await;
        let stored = read_match(&member, "duel").await.unwrap();
        retry_call(|| member.accept_unverified_record(stored.clone(), policy)).await
    };
    let results = tokio::join!(
        run_case(false, UncertainMatchPolicy::Keep),
        run_case(false, UncertainMatchPolicy::Lose),
        run_case(true, UncertainMatchPolicy::Keep)
    );
    assert!(
        matches!(
            results,
            (Acceptance::Continues(_), Acceptance::Continues(_), Acceptance::Uncertain { .. })
        ),
        "{results:?}"
    );
}

#[tokio::test]
async fn after_a_second_loss_a_match_is_uncertain_unless_its_record_was_verified_in_between() {
    let (mut shards, member) = start_shards(1).await;
    let stale = store_match(&member, &create_match("stale", 1, 0)).await;
    shards[0].replace_data(None).await.unwrap();
    detect_loss(&member, 0).await;
    let current = store_match(&member, &create_match("current", 2, 0)).await;
    shards[0].replace_data(None).await.unwrap();

    // The hosts that died at the first loss were removed, so the roster lacks them.
    let recovery = detect_loss(&member, 0).await;
    let (names, no_names) = (BTreeSet::from(["a".to_owned()]), BTreeSet::new());
    retry_call(|| recovery.add_hosts(&names, &no_names)).await;
    let liveness = HostLiveness { agent: stale.value.primary.host.agent, load: Default::default() };
    retry_call(|| member.put_record("a", &liveness)).await;
    for Versioned { value, revision } in [stale, current] {
        let offer = MatchRecord { is_unverified: true, offered_revision: revision, ..value };
        restore_record(&member, revision, &offer).await;
    }
    retry_call(|| recovery.write_report("a")).await;
    wait_until_async(async || retry_call(|| recovery.try_complete()).await, TIMEOUT).await;
    let accept_match = async |name, policy| {
        let stored = read_match(&member, name).await.unwrap();
        retry_call(|| member.accept_unverified_record(stored.clone(), policy)).await
    };
    let acceptance = accept_match("stale", UncertainMatchPolicy::Keep).await;
    assert_eq!(acceptance, Acceptance::Uncertain { was_connected: false });
    for (name, policy) in
        [("current", UncertainMatchPolicy::Keep), ("stale", UncertainMatchPolicy::Continue)]
    {
        let acceptance = accept_match(name, policy).await;
        assert!(matches!(acceptance, Acceptance::Continues(_)), "{name}: {acceptance:?}");
    }
}

#[tokio::test]
async fn the_roster_that_a_later_recovery_inherits_lacks_the_hosts_that_were_removed() {
    let (mut shards, agent) = start_shards(1).await;
    store_match(&agent, &create_record(1)).await;
    shards[0].replace_data(None).await.unwrap();
    let recovery = detect_loss(&agent, 0).await;
    let (names, no_names) = (BTreeSet::from(["a", "b", "c"].map(String::from)), BTreeSet::new());
    retry_call(|| recovery.add_hosts(&names, &no_names)).await;
    assert!(retry_call(|| agent.remove_host_record("b", ABSENT)).await);
    assert_eq!(Vec::from_iter(retry_call(|| agent.list_roster_hosts()).await), ["a", "c"]);
}

#[tokio::test]
async fn a_fleet_adds_its_shard_again_after_either_has_lost_its_identity() {
    for emptied_index in [0, 1] {
        let (mut shards, agent) = start_shards(2).await;
        let stored = store_match(&agent, &create_ended_match("duel", 1, 1)).await;
        shards[emptied_index].replace_data(None).await.unwrap();
        let (config, endpoints) = (shards[0].get_config(), shards[1].get_endpoints());
        let restarted = connect_agent(&config, "a").await;
        retry_call(|| restarted.adopt_shards()).await;
        let stranger = connect_client(&config).await;
        let refusal = async || {
            matches!(stranger.add_shard(&endpoints).await, Err(ArbiterError::InvalidRequest(_)))
        };
        wait_until_async(refusal, TIMEOUT).await;

        assert_eq!(retry_call(|| restarted.add_shard(&endpoints)).await, 1);
        retry_call(|| restarted.restore_pointers()).await;
        assert_eq!(read_match(&restarted, "duel").await, (emptied_index == 0).then_some(stored));
    }
}

#[tokio::test]
async fn members_that_were_restored_as_separate_clusters_are_refused() {
    let mut members = join_all((0..3).map(|_| start_member())).await;
    // etcd derives both identifiers from these, and `etcdctl snapshot restore` has such defaults.
    for member in &mut members {
        member.add_flags(&[
            "--initial-advertise-peer-urls=http://localhost:2380",
            "--initial-cluster=member0=http://localhost:2380",
        ]);
        member.replace_data(None).await.unwrap();
    }
    let mut config = members[0].get_config();
    if let ArbiterConfig::Etcd { endpoints, .. } = &mut config {
        *endpoints = members.iter().flat_map(LocalEtcd::get_endpoints).collect();
    }
    let agent = connect_agent(&config, "a").await;
    let is_refused = async || {
        let result = agent.get_record::<MatchRecord>("duel").await;
        result.is_err_and(|error| error.to_string().contains("with the same member ID as"))
    };
    wait_until_async(is_refused, TIMEOUT).await;
}

/// Returns the URL of a relay to `url` that passes about `bytes_per_second` of responses on each connection.
async fn start_slow_relay(url: &str, bytes_per_second: u32) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let relay_url = format!("http://{}", listener.local_addr().unwrap());
    let address = url.trim_start_matches("http://").to_owned();
    let relay_connection = move |client: TcpStream, server: TcpStream| async move {
        let ((mut requests, mut to_client), (mut responses, mut to_server)) =
            (client.into_split(), server.into_split());
        let relay_responses = async {
            let mut buffer = [0; 4096];
            while let length @ 1.. = responses.read(&mut buffer).await? {
                tokio::time::sleep(Duration::from_secs(length as u64) / bytes_per_second).await;
                to_client.write_all(&buffer[..length]).await?;
            }
            std::io::Result::Ok(())
        };
        tokio::select! {
            _ = tokio::io::copy(&mut requests, &mut to_server) => {}
            _ = relay_responses => {}
        }
    };
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(relay_connection(client, TcpStream::connect(&address).await.unwrap()));
        }
    });
    relay_url
}

#[tokio::test]
async fn the_scan_of_the_pointers_ends_on_a_link_that_is_too_slow_for_a_whole_page() {
    // Their keys take over 3 s.
    const MATCH_COUNT: u64 = 3500;
    let (mut root, other) = tokio::join!(start_member(), start_member());
    let agent = connect_agent(&root.get_config(), "a").await;
    let endpoints = [start_slow_relay(&other.get_endpoints()[0], 100_000).await];
    retry_call(|| agent.add_shard(&endpoints)).await;
    retry_call(|| agent.adopt_shards()).await;
    let records =
        Vec::from_iter((1..=MATCH_COUNT).map(|id| create_match(&format!("{id:063}"), id, 1)));
    for chunk in records.chunks(100) {
        join_all(chunk.iter().map(|record| store_match(&agent, record))).await;
    }
    root.replace_data(None).await.unwrap();
    detect_loss(&agent, 0).await;
    retry_call(|| agent.restore_shard_identity(0)).await;
    retry_call(|| agent.wait_for_restored_pointers(1)).await;
    assert_eq!(retry_call(|| agent.count_records::<MatchRecord>()).await, MATCH_COUNT);
}

mod known_issues {
    use super::*;

    /// The member on `a` and the arbiter cannot tell this from the death of `b` together with the arbiter.
    #[tokio::test]
    #[should_panic(expected = "RE4: a replaced member continues")]
    async fn a_member_that_was_replaced_by_one_on_an_unknown_host_does_not_continue() {
        let (mut shards, survivor) = start_shards(1).await;
        let Versioned { value: stale, revision } = store_match(&survivor, &create_record(1)).await;
        // `a` is cut off. The host `new` joins, and `b` goes on with it until both die.
        let mut later = create_record(2);
        later.primary = stale.backup.clone();
        (later.backup.host.name, later.backup.host.agent) = ("new".into(), AgentId(9));
        let successor = connect_agent(&shards[0].get_config(), "b").await;
        assert_eq!(swap_record(&successor, revision, &later).await.unwrap().value, later);
        shards[0].replace_data(None).await.unwrap();

        let recovery = detect_loss(&survivor, 0).await;
        let (names, no_names) = (BTreeSet::from(["a", "b"].map(String::from)), BTreeSet::new());
        retry_call(|| recovery.add_hosts(&names, &no_names)).await;
        let liveness = HostLiveness { agent: stale.primary.host.agent, load: Default::default() };
        retry_call(|| survivor.put_record("a", &liveness)).await;
        restore_record(&survivor, revision, &MatchRecord { is_unverified: true, ..stale }).await;
        retry_call(|| recovery.write_report("a")).await;
        wait_until_async(async || retry_call(|| recovery.try_complete()).await, TIMEOUT).await;
        let (offer, policy) =
            (read_match(&survivor, "duel").await.unwrap(), UncertainMatchPolicy::Keep);
        let acceptance =
            retry_call(|| survivor.accept_unverified_record(offer.clone(), policy)).await;
        assert!(
            !matches!(acceptance, Acceptance::Continues(_)),
            "RE4: a replaced member continues"
        );
    }
}
