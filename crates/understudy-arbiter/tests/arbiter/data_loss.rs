//! Stores that restart with no data, with earlier data, or as another etcd cluster.

use std::path::Path;
use std::time::Duration;

use tempfile::TempDir;
use understudy_arbiter::{
    Acceptance, Arbiter, ArbiterConfig, ArbiterError, ClientIdentity, CreationCondition,
    ListOptions, RecordEvidence, UncertainMatchPolicy, Versioned,
};
use understudy_local_etcd::{LocalEtcd, LocalEtcdOptions};
use understudy_protocol::ids::{AgentId, Epoch, MatchId, Revision};
use understudy_protocol::records::{
    HostIdentity, HostLiveness, HostRecord, MatchRecord, StoredRecord,
};
use understudy_protocol::time::WallTime;
use understudy_testing::wait_until_async;

use crate::support::*;

const RECORD: &[u8] = br#"{"version":1,"value":[
    [1,"duel",[["udp",7000]],{},"ab",2,true,false,3],1,
    [5,[6,"a","r1","10.0.0.1:1","10.0.0.1:2"]],[7,[8,"b","r2","10.0.0.2:1","10.0.0.2:2"]],
    "start",0,0,null]}"#;

const FLEET_ID: u128 = 7;

enum Server {
    Etcd(LocalEtcd),
    Builtin(BuiltinServer),
}

impl Server {
    fn get_config(&self) -> ArbiterConfig {
        match self {
            Self::Etcd(etcd) => etcd.get_config(),
            Self::Builtin(server) => server.get_config(),
        }
    }

    async fn back_up_data(&mut self) -> TempDir {
        let backup = TempDir::new().unwrap();
        match self {
            Self::Etcd(etcd) => etcd.back_up_data(backup.path()).await.unwrap(),
            Self::Builtin(server) => server.back_up_data(backup.path()).await,
        }
        backup
    }

    async fn replace_data(&mut self, backup: Option<&Path>) {
        match self {
            Self::Etcd(etcd) => etcd.replace_data(backup).await.unwrap(),
            Self::Builtin(server) => server.replace_data(backup).await,
        }
    }
}

pub async fn start_member() -> LocalEtcd {
    let options = LocalEtcdOptions { member_count: 1, ..LocalEtcdOptions::default() };
    LocalEtcd::start_cluster(options).await.unwrap()
}

/// Runs `check` on both backends.
async fn check_backends(check: impl AsyncFn(Server)) {
    let (etcd, server) = tokio::join!(start_member(), BuiltinServer::start_server());
    tokio::join!(check(Server::Etcd(etcd)), check(Server::Builtin(server)));
}

/// The client sends requests only for the calls of the test, like an agent that is paused between them.
pub async fn connect_agent(config: &ArbiterConfig, host_name: &str) -> Arbiter {
    let identity = ClientIdentity { host_name: Some(host_name.into()), fleet_id: FLEET_ID };
    Arbiter::connect_with_identity(config, Some(identity)).await.unwrap()
}

pub fn create_record(epoch: u64) -> MatchRecord {
    MatchRecord { epoch: Epoch(epoch), ..MatchRecord::decode_record(RECORD).unwrap() }
}

fn mark_unverified(record: &MatchRecord) -> MatchRecord {
    MatchRecord { is_unverified: true, ..record.clone() }
}

async fn read_record(arbiter: &Arbiter) -> Option<Versioned<MatchRecord>> {
    retry_call(|| arbiter.get_record("duel")).await
}

pub async fn swap_record(
    arbiter: &Arbiter,
    expected: Revision,
    record: &MatchRecord,
) -> Option<Versioned<MatchRecord>> {
    retry_call(|| arbiter.compare_and_swap(&record.descriptor.name, expected, record)).await
}

pub async fn restore_record(
    arbiter: &Arbiter,
    known: Revision,
    record: &MatchRecord,
) -> Option<Versioned<MatchRecord>> {
    let revision = arbiter.get_shard_revision(record.descriptor.arbiter_shard);
    retry_call(|| arbiter.restore_match_record(revision, known, record)).await
}

async fn is_removed(arbiter: &Arbiter, known: &Versioned<MatchRecord>) -> bool {
    retry_call(|| arbiter.is_match_removed(&known.value.descriptor, known.revision)).await
}

async fn read_evidence(arbiter: &Arbiter, known: Revision) -> RecordEvidence {
    let (descriptor, stored) = (create_record(1).descriptor, read_record(arbiter).await);
    retry_call(|| arbiter.evaluate_match_record(&descriptor, known, stored.clone())).await
}

/// Lets a new agent write until the store is far beyond every revision that it has had.
async fn advance_revisions(config: &ArbiterConfig) -> Arbiter {
    let arbiter = connect_agent(config, "late").await;
    for index in 0..50 {
        put_claim(&arbiter, "filler", &create_claim(index, "late")).await;
    }
    arbiter
}

#[tokio::test]
async fn a_restart_with_all_data_is_no_loss_and_a_removal_is_proven() {
    check_backends(async |mut server| {
        let agent = connect_agent(&server.get_config(), "a").await;
        let first = swap_record(&agent, ABSENT, &create_record(1)).await.unwrap();
        server.back_up_data().await;
        let second = swap_record(&agent, first.revision, &create_record(2)).await.unwrap();
        assert_eq!((&second.value, agent.find_data_loss_time()), (&create_record(2), None));

        // Earlier releases write no tombstone.
        let operator = connect_client(&server.get_config()).await;
        assert!(
            retry_call(|| operator.remove_record::<MatchRecord>("duel", second.revision)).await
        );
        assert!(is_removed(&agent, &first).await);
        assert!(agent.is_removal_proven(MatchId(1)).await.unwrap());
        assert_eq!(restore_record(&agent, first.revision, &first.value).await, None);
    })
    .await;
}

#[tokio::test]
async fn an_emptied_store_proves_no_removal_and_takes_the_record_again() {
    check_backends(async |mut server| {
        let config = server.get_config();
        let (primary, backup) =
            (connect_agent(&config, "a").await, connect_agent(&config, "b").await);
        let first = swap_record(&primary, ABSENT, &create_record(1)).await.unwrap();
        assert_eq!(read_record(&backup).await.as_ref(), Some(&first));
        let losses = primary.subscribe_to_data_losses();
        server.replace_data(None).await;
        let late = advance_revisions(&config).await;

        assert_eq!(swap_record(&primary, first.revision, &create_record(2)).await, None);
        assert!(losses.has_changed().unwrap() && !primary.is_current_revision(first.revision));
        for agent in [&primary, &backup, &late] {
            assert!(read_record(agent).await.is_none() && !is_removed(agent, &first).await);
            assert!(!agent.is_removal_proven(MatchId(1)).await.unwrap());
            assert_eq!(agent.find_data_loss_time(), primary.find_data_loss_time());
        }
        let condition =
            CreationCondition { generation: 0, shard_revision: late.get_shard_revision(0) };
        let creation = late.create_record("duel", condition, &first.value).await;
        assert!(matches!(creation, Err(ArbiterError::Unavailable(_))), "{creation:?}");

        let restored = restore_record(&primary, first.revision, &first.value).await.unwrap();
        assert!(restored.value == first.value && restored.revision > first.revision);
        let second = swap_record(&primary, restored.revision, &create_record(2)).await.unwrap();
        assert_eq!(second.value, create_record(2));

        // The backup has missed the restoration.
        assert!(retry_call(|| late.remove_match_record(&second, Duration::ZERO)).await);
        assert!(is_removed(&backup, &first).await);
        assert!(backup.is_removal_proven(MatchId(1)).await.unwrap());
        assert_eq!(
            restore_record(&backup, first.revision, &mark_unverified(&first.value)).await,
            None
        );
    })
    .await;
}

#[tokio::test]
async fn a_rollback_that_has_passed_the_lost_revisions_is_detected_and_fences_all_clients() {
    check_backends(async |mut server| {
        let config = server.get_config();
        let (deposed, winner) =
            (connect_agent(&config, "a").await, connect_agent(&config, "b").await);
        let first = swap_record(&deposed, ABSENT, &create_record(1)).await.unwrap();
        put_claim(&winner, "earlier", &create_claim(1, "b")).await;
        let backup = server.back_up_data().await;
        let second = swap_record(&winner, first.revision, &create_record(2)).await.unwrap();
        server.replace_data(Some(backup.path())).await;
        advance_revisions(&config).await;

        let listing =
            retry_call(|| winner.list_records::<MatchRecord>(ListOptions::default())).await;
        assert_eq!(listing.records[0].1.value, mark_unverified(&first.value));
        // The store has all that this client has seen.
        let rival = MatchRecord { drift_count: 1, ..create_record(2) };
        let stored = swap_record(&deposed, first.revision, &rival).await.unwrap();
        assert_eq!(stored.value, mark_unverified(&first.value));

        let offer = mark_unverified(&second.value);
        assert_eq!(restore_record(&winner, second.revision, &offer).await.unwrap().value, offer);
        let stale_offer = mark_unverified(&first.value);
        assert_eq!(
            restore_record(&deposed, first.revision, &stale_offer).await.unwrap().value,
            offer
        );
        assert_eq!(
            restore_record(&winner, second.revision, &second.value).await.unwrap().value,
            second.value
        );
    })
    .await;
}

#[tokio::test]
async fn the_claim_of_an_agent_that_was_absent_waits_for_the_others_to_detect_a_rollback() {
    let mut server = Server::Builtin(BuiltinServer::start_server().await);
    let config = server.get_config();
    let (deposed, winner) = (connect_agent(&config, "a").await, connect_agent(&config, "b").await);
    let first = swap_record(&deposed, ABSENT, &create_record(1)).await.unwrap();
    let backup = server.back_up_data().await;
    swap_record(&winner, first.revision, &create_record(2)).await.unwrap();
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(6)).await;
    tokio::time::resume();
    server.replace_data(Some(backup.path())).await;

    let rival = MatchRecord { drift_count: 1, ..create_record(2) };
    let (stored, _) = tokio::join!(swap_record(&deposed, first.revision, &rival), async {
        wait_until_async(async || deposed.is_answering(0), TIMEOUT).await;
        read_record(&winner).await
    });
    assert_eq!(stored.unwrap().value, mark_unverified(&first.value));
}

#[tokio::test]
async fn evidence_from_before_a_second_loss_restores_nothing() {
    check_backends(async |mut server| {
        let agent = connect_agent(&server.get_config(), "a").await;
        let first = swap_record(&agent, ABSENT, &create_record(1)).await.unwrap();
        server.replace_data(None).await;
        assert_eq!(read_record(&agent).await, None);
        let revision = agent.get_shard_revision(0);
        server.replace_data(None).await;
        assert_eq!(
            retry_call(|| agent.restore_match_record(revision, first.revision, &first.value)).await,
            None
        );
        assert_eq!(read_record(&agent).await, None);
    })
    .await;
}

#[tokio::test]
async fn an_undetected_loss_of_a_creation_is_no_removal() {
    check_backends(async |mut server| {
        let config = server.get_config();
        let (primary, backup) =
            (connect_agent(&config, "a").await, connect_agent(&config, "b").await);
        let namesake = swap_record(&backup, ABSENT, &create_record(9)).await.unwrap();
        assert!(
            retry_call(|| backup.remove_record::<MatchRecord>("duel", namesake.revision)).await
        );
        let data = server.back_up_data().await;
        let first = swap_record(&primary, ABSENT, &create_record(1)).await.unwrap();
        server.replace_data(Some(data.path())).await;
        advance_revisions(&config).await;
        assert_eq!((read_record(&backup).await, backup.find_data_loss_time()), (None, None));
        assert!(!is_removed(&backup, &first).await);
    })
    .await;
}

#[tokio::test]
async fn a_replica_detects_the_loss_of_a_write_of_another_host() {
    check_backends(async |mut server| {
        let config = server.get_config();
        let (primary, follower) =
            (connect_agent(&config, "a").await, connect_agent(&config, "b").await);
        let first = swap_record(&primary, ABSENT, &create_record(1)).await.unwrap();
        assert_eq!(
            read_evidence(&follower, first.revision).await,
            RecordEvidence::Found(first.clone().into())
        );
        let data = server.back_up_data().await;
        let second = swap_record(&primary, first.revision, &create_record(2)).await.unwrap();
        server.replace_data(Some(data.path())).await;
        let late = advance_revisions(&config).await;
        assert_eq!(read_record(&follower).await, Some(first));

        let RecordEvidence::Lost(content) = read_evidence(&follower, second.revision).await else {
            panic!("the rollback is undetected");
        };
        assert!(content > second.revision && read_record(&late).await.unwrap().value.is_unverified);
        // Neither a repetition nor a new generation that is not stored yet is a further loss.
        for known in [second.revision, content] {
            assert_eq!(read_evidence(&follower, known).await, RecordEvidence::Lost(content));
        }
    })
    .await;
}

#[tokio::test]
async fn a_new_generation_never_replaces_an_end_and_a_namesake_does_not_remove_it() {
    let mut server = Server::Builtin(BuiltinServer::start_server().await);
    let agent = connect_agent(&server.get_config(), "a").await;
    let first = swap_record(&agent, ABSENT, &create_record(1)).await.unwrap();
    server.replace_data(None).await;
    let RecordEvidence::Lost(content) = read_evidence(&agent, first.revision).await else {
        panic!("the loss is undetected");
    };
    let mut namesake = create_record(1);
    namesake.descriptor.id = MatchId(2);
    let stored = swap_record(&agent, ABSENT, &namesake).await.unwrap();
    assert!(retry_call(|| agent.remove_record::<MatchRecord>("duel", stored.revision)).await);
    assert_eq!(read_evidence(&agent, content).await, RecordEvidence::Lost(content));

    let end = first.value.create_loss("test".into(), WallTime(0));
    let end = restore_record(&agent, first.revision, &end).await.unwrap();
    let generation = create_record(1 + (1 << 28));
    assert_eq!(restore_record(&agent, content, &generation).await.as_ref(), Some(&end));
    assert_eq!(read_evidence(&agent, content).await, RecordEvidence::Found(end.into()));
}

#[tokio::test]
async fn an_operator_accepts_a_reported_record_and_gives_up_an_unreported_one() {
    let mut server = Server::Builtin(BuiltinServer::start_server().await);
    let agent = connect_agent(&server.get_config(), "a").await;
    let mut unreported = create_record(1);
    (unreported.descriptor.id, unreported.descriptor.name) = (MatchId(2), "over".into());
    swap_record(&agent, ABSENT, &unreported).await.unwrap();
    let first = swap_record(&agent, ABSENT, &create_record(1)).await.unwrap();
    let backup = server.back_up_data().await;
    put_claim(&agent, "lost", &create_claim(1, "a")).await;
    server.replace_data(Some(backup.path())).await;
    assert!(read_record(&agent).await.unwrap().value.is_unverified);
    restore_record(&agent, first.revision, &mark_unverified(&first.value)).await.unwrap();
    let liveness = HostLiveness { agent: first.value.primary.host.agent, load: Default::default() };
    retry_call(|| agent.put_record("a", &liveness)).await;
    let recovery = agent.find_recovery(0).unwrap();
    retry_call(|| recovery.write_report("a")).await;

    let operator = connect_client(&server.get_config()).await;
    read_record(&operator).await;
    let recovery = operator.find_recovery(0).unwrap();
    wait_until_async(async || recovery.try_complete().await.unwrap(), TIMEOUT).await;
    let mut decisions = Vec::new();
    for (_, stored) in operator.list_records(ListOptions::default()).await.unwrap().records {
        decisions.push(
            operator.accept_unverified_record(stored, UncertainMatchPolicy::Keep).await.unwrap(),
        );
    }
    assert_eq!(
        decisions,
        [Acceptance::Continues(create_record(1 + (2 << 28)).into()), Acceptance::Over]
    );
    let over = operator.get_record::<MatchRecord>("over").await.unwrap().unwrap().value;
    assert!(over.end.is_some() && over.epoch == Epoch(2), "{over:?}");
}

#[tokio::test]
async fn a_lost_or_earlier_host_record_does_not_show_that_an_agent_is_replaced() {
    let mut server = Server::Builtin(BuiltinServer::start_server().await);
    let agent = connect_agent(&server.get_config(), "a").await;
    let MatchRecord { primary, backup, .. } = create_record(1);
    let create_host = |agent_id| HostRecord {
        identity: HostIdentity { agent: agent_id, ..primary.host.clone() },
        api_address: primary.host.peer_address,
        compatibility_class: String::new(),
        replica_capacity: 1,
        memory_capacity_bytes: 1,
        is_cordoned: false,
        is_draining: false,
        fault: None,
        retention_seconds: 1,
    };
    let list_verdicts = async || {
        let read_verdict = async |host| retry_call(|| agent.is_agent_replaced(host)).await;
        [read_verdict(&primary.host).await, read_verdict(&backup.host).await]
    };
    agent.put_record("a", &create_host(AgentId(99))).await.unwrap();
    assert_eq!(list_verdicts().await, [true, true]);
    let data = server.back_up_data().await;
    let current_host = create_host(primary.host.agent);
    retry_call(|| agent.put_record("a", &current_host)).await;
    server.replace_data(Some(data.path())).await;
    assert_eq!(list_verdicts().await, [false, false]);
    agent.put_record("a", &create_host(AgentId(100))).await.unwrap();
    assert_eq!(list_verdicts().await, [true, false]);
    // Any delete writes the fence of a key.
    assert!(agent.delete_record::<HostRecord>("b", None).await.unwrap());
    assert_eq!(list_verdicts().await, [true, false]);
    assert!(agent.remove_host_record("b", ABSENT).await.unwrap());
    assert_eq!(list_verdicts().await, [true, true]);
}

#[tokio::test]
async fn each_shard_is_restored_while_the_other_keeps_its_data() {
    let (mut root, mut shard) = tokio::join!(start_member(), start_member());
    let (config, endpoints) = (root.get_config(), shard.get_endpoints());
    let operator = connect_client(&config).await;
    retry_call(|| operator.add_shard(&endpoints)).await;
    let agent = connect_agent(&config, "a").await;
    let mut record = create_record(1);
    record.descriptor.arbiter_shard = 1;
    let first = swap_record(&agent, ABSENT, &record).await.unwrap();

    root.replace_data(None).await.unwrap();
    let late = connect_agent(&config, "late").await;
    retry_call(|| late.assign_root_identity()).await;
    assert_eq!(read_record(&agent).await, None);
    assert!(agent.is_current_revision(first.revision));
    retry_call(|| agent.restore_shard_identity(0)).await;
    retry_call(|| agent.restore_pointers()).await;
    assert_eq!(read_record(&late).await.as_ref(), Some(&first));

    shard.replace_data(None).await.unwrap();
    assert_eq!(
        retry_call(|| agent.list_records::<MatchRecord>(ListOptions::default())).await.records,
        []
    );
    assert!(!is_removed(&agent, &first).await);
    retry_call(|| agent.restore_shard_identity(1)).await;
    let restored = restore_record(&agent, first.revision, &record).await.unwrap();
    assert_eq!(read_record(&late).await, Some(restored));
    assert_eq!(retry_call(|| operator.add_shard(&endpoints)).await, 1);
}

#[tokio::test]
async fn follows_its_endpoints_to_a_new_cluster_only_once_its_fleet_has_adopted_it() {
    let mut etcd = start_etcd().await;
    let config = etcd.get_config();
    let agent = connect_agent(&config, "a").await;
    let first = swap_record(&agent, ABSENT, &create_record(1)).await.unwrap();
    etcd.add_flags(&["--initial-cluster-token=new"]);
    etcd.replace_data(None).await.unwrap();

    for fleet_id in [FLEET_ID + 1, FLEET_ID] {
        let error = agent.get_record::<MatchRecord>("duel").await.unwrap_err().to_string();
        assert!(error.contains("cluster adopt-etcd"), "{error}");
        let identity = ClientIdentity { host_name: None, fleet_id };
        let operator = Arbiter::connect_with_identity(&config, Some(identity)).await.unwrap();
        retry_call(|| operator.adopt_shards()).await;
    }
    assert!(read_record(&agent).await.is_none() && agent.find_data_loss_time().is_some());
    assert_eq!(
        restore_record(&agent, first.revision, &first.value).await.unwrap().value,
        first.value
    );
}
