//! Single allocations, their retries, and data losses.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tempfile::TempDir;
use understudy_arbiter::Arbiter;
use understudy_matchmaking::{Lifecycle, StoreError};
use understudy_operator::api::{AllocateRequest, ErrorCode, Phase, UpdatePoolRequest};
use understudy_testing::wait_until_async;

use crate::support::{
    BuiltinServer, POOL, TIMEOUT, TestAgent, connect_agents, find_code, is_transient, retry_call,
    start_etcd,
};

/// Fills the pool, and ends its keepers.
async fn fill_pool(agent: &Arc<TestAgent>, warm_count: u32) {
    agent.create_pool(warm_count, "/server").await;
    agent.start_keepers();
    agent.wait_for_pool(|pool| pool.ready_count == warm_count).await;
    agent.abort_keepers();
}

async fn set_phase(agent: &TestAgent, name: &str, phase: Phase) -> Lifecycle {
    let id = agent.read_record(name).await.value.descriptor.id;
    let change = |lifecycle: &mut Lifecycle| {
        lifecycle.phase = phase;
        Ok::<_, StoreError>(())
    };
    retry_call(|| agent.store.update_lifecycle(name, id, change)).await.unwrap().value
}

#[tokio::test]
async fn concurrent_requests_take_each_match_once_and_copies_of_one_take_one() {
    let server = BuiltinServer::start_server();
    let agents = connect_agents::<3>(&server.get_config()).await;
    fill_pool(&agents[0], 20).await;
    let request = AllocateRequest::default();
    let allocate_everywhere = async |index: usize| {
        let key = index.to_string();
        let results = join_all(agents.iter().map(|it| it.allocate_match(&key, &request))).await;
        assert!(results.iter().all(|result| *result == results[0]), "{results:?}");
        results[0].clone().unwrap()
    };
    let names = BTreeSet::from_iter(join_all((0..20).map(allocate_everywhere)).await);
    assert_eq!(names.len(), 20);
    assert_eq!(agents[1].allocate_match("20", &request).await, Err(ErrorCode::PoolEmpty));

    let other =
        AllocateRequest { labels: [("map".into(), "dust".into())].into(), ..request.clone() };
    assert_eq!(agents[1].allocate_match("0", &other).await, Err(ErrorCode::Conflict));
    retry_call(|| agents[0].store.remove_pool(POOL, Some(1))).await.unwrap();
    assert!(names.contains(&agents[2].allocate_match("0", &request).await.unwrap()));
    assert_eq!(agents[2].allocate_match("21", &request).await, Err(ErrorCode::NotFound));
}

#[tokio::test]
async fn a_late_copy_of_a_refused_request_allocates_nothing_and_a_new_attempt_does() {
    let server = BuiltinServer::start_server();
    let [first, second] = connect_agents(&server.get_config()).await;
    first.create_pool(1, "/server").await;
    let create_request =
        |id: &str| AllocateRequest { request_id: Some(id.into()), ..Default::default() };
    assert_eq!(first.allocate_match("key", &create_request("a")).await, Err(ErrorCode::PoolEmpty));
    fill_pool(&first, 1).await;
    assert_eq!(second.allocate_match("key", &create_request("a")).await, Err(ErrorCode::PoolEmpty));
    assert!(second.allocate_match("key", &create_request("b")).await.is_ok());
}

#[tokio::test]
async fn skips_reserved_and_ended_matches_and_reuses_one_that_is_ready_again() {
    let server = BuiltinServer::start_server();
    let [agent, watcher] = connect_agents(&server.get_config()).await;
    fill_pool(&agent, 2).await;
    let names = Vec::from_iter(agent.list_running_matches().await.into_keys());
    let request = AllocateRequest::default();
    retry_call(|| agent.end_match(&names[0])).await.unwrap();
    set_phase(&agent, &names[1], Phase::Reserved).await;
    assert_eq!(agent.allocate_match("a", &request).await, Err(ErrorCode::PoolEmpty));

    let id = agent.read_record(&names[1]).await.value.descriptor.id;
    for (key, allocation_count) in [("a", 1), ("b", 2)] {
        set_phase(&agent, &names[1], Phase::Ready).await;
        let ready = retry_call(|| watcher.store.read_lifecycle(&names[1], id)).await.unwrap();
        let (changed, name) =
            tokio::join!(watcher.store.wait_for_change(&names[1], id, ready.revision), async {
                let name = agent.allocate_match(key, &request).await;
                watcher.store.notify_change(&names[1]);
                name
            });
        assert_eq!(name.as_ref(), Ok(&names[1]));
        let Lifecycle { phase, allocation_count: count, .. } = changed.value;
        assert_eq!((phase, count), (Phase::Allocated, allocation_count));
    }
    // An earlier key neither leads to the match of a later one, nor allocates again.
    assert_eq!(agent.allocate_match("a", &request).await, Err(ErrorCode::Conflict));
    for index in 0..20 {
        set_phase(&agent, &names[1], Phase::Ready).await;
        let previous_key = if index == 0 { "b".into() } else { (index - 1).to_string() };
        assert_eq!(agent.allocate_match(&previous_key, &request).await, Err(ErrorCode::Conflict));
        agent.allocate_match(&index.to_string(), &request).await.unwrap();
    }
    assert_eq!(agent.count_keys().await[2], 17);
    retry_call(|| agent.end_match(&names[1])).await.unwrap();
    retry_call(|| agent.remove_match(&names[1])).await.unwrap();
    assert_eq!(agent.count_keys().await[2], 0);
}

#[tokio::test]
async fn a_surplus_match_that_has_been_allocated_keeps_its_record_and_its_key() {
    let server = BuiltinServer::start_server();
    let [agent] = connect_agents(&server.get_config()).await;
    fill_pool(&agent, 1).await;
    let request = AllocateRequest::default();
    let name = agent.allocate_match("a", &request).await.unwrap();
    set_phase(&agent, &name, Phase::Ready).await;
    retry_call(|| agent.store.remove_pool(POOL, Some(1))).await.unwrap();
    agent.start_keepers();
    wait_until_async(async || agent.count_keys().await[1] == 0, TIMEOUT).await;
    assert!(agent.read_record(&name).await.value.end.is_some());
    assert_eq!(agent.allocate_match("a", &request).await, Err(ErrorCode::Conflict));
}

#[tokio::test]
async fn replaces_a_reused_match_that_is_full_of_earlier_annotations() {
    let server = BuiltinServer::start_server();
    let [agent] = connect_agents(&server.get_config()).await;
    fill_pool(&agent, 1).await;
    let allocate_match = async |key: &str| {
        let annotations = [(key.into(), "x".repeat(12_000))].into();
        agent.allocate_match(key, &AllocateRequest { annotations, ..Default::default() }).await
    };
    let mut name = String::new();
    for (key, expected_phase) in [("a", Phase::Ready), ("b", Phase::Ready), ("c", Phase::Shutdown)]
    {
        name = allocate_match(key).await.unwrap();
        assert_eq!(set_phase(&agent, &name, Phase::Ready).await.phase, expected_phase);
    }
    fill_pool(&agent, 1).await;
    assert_ne!(allocate_match("d").await.unwrap(), name);
}

#[tokio::test]
async fn a_key_from_before_a_data_loss_does_not_get_a_match_that_may_have_been_reused() {
    let (mut etcd, backup) = (start_etcd(1).await, TempDir::new().unwrap());
    let [agent] = connect_agents(&etcd.get_config()).await;
    fill_pool(&agent, 1).await;
    let request = AllocateRequest::default();
    let name = agent.allocate_match("a", &request).await.unwrap();
    let id = agent.read_record(&name).await.value.descriptor.id;
    let record_report = |lifecycle: &mut Lifecycle| {
        lifecycle.sdk_version = 1;
        Ok::<_, StoreError>(())
    };
    retry_call(|| agent.store.update_lifecycle(&name, id, record_report)).await.unwrap();
    etcd.back_up_data(backup.path()).await.unwrap();
    set_phase(&agent, &name, Phase::Ready).await;
    assert_eq!(agent.allocate_match("b", &request).await, Ok(name));
    etcd.replace_data(Some(backup.path())).await.unwrap();
    assert_eq!(agent.allocate_match("a", &request).await, Err(ErrorCode::Conflict));
}

/// The backup has four ready matches. Two are allocated after it, and the pool is resized.
async fn check_data_loss(is_rollback: bool) {
    let (mut etcd, backup) = (start_etcd(1).await, TempDir::new().unwrap());
    let [first, second] = connect_agents(&etcd.get_config()).await;
    fill_pool(&first, 4).await;
    let earlier_matches = first.list_running_matches().await;
    etcd.back_up_data(backup.path()).await.unwrap();
    let request = AllocateRequest::default();
    for (agent, key) in [(&first, "a"), (&second, "b")] {
        agent.allocate_match(key, &request).await.unwrap();
    }
    let resize = UpdatePoolRequest { warm_count: Some(3), template: None };
    retry_call(|| first.store.update_pool(POOL, resize.clone(), None)).await.unwrap();
    let (_, cursor) = first.read_events(None).await.unwrap();

    etcd.replace_data(is_rollback.then_some(backup.path())).await.unwrap();
    // This agent still has candidates from before the loss.
    assert!(second.try_allocation("c", &request).await.is_err());
    let error = second.read_events(Some(&cursor)).await.unwrap_err();
    assert_eq!(find_code(&error), Some(ErrorCode::CursorExpired));
    first.start_keepers();
    first.wait_for_pool(|pool| (pool.warm_count, pool.ready_count) == (3, 3)).await;
    for key in ["c", "d", "e"] {
        let name = second.allocate_match(key, &request).await.unwrap();
        assert!(!earlier_matches.contains_key(&name), "{name} may have been allocated twice");
    }
    let running_matches = first.list_running_matches().await;
    for (name, record) in earlier_matches.iter().filter(|_| is_rollback) {
        assert!(running_matches.contains_key(name), "{name} was stopped, and may have players");
        let read_lifecycle = || first.store.read_lifecycle(name, record.descriptor.id);
        assert_eq!(retry_call(read_lifecycle).await.unwrap().value.phase, Phase::Allocated);
        assert!(!set_phase(&first, name, Phase::Ready).await.is_verified_pool_match());
    }
    first.abort_keepers();
}

#[tokio::test]
async fn a_data_loss_restores_the_pool_and_allocates_no_earlier_match() {
    tokio::join!(check_data_loss(true), check_data_loss(false));
}

#[tokio::test]
async fn allocations_avoid_a_shard_that_is_down_and_its_matches_keep_running() {
    const WARM_COUNT: u32 = 24;
    const OUTAGE_DURATION: Duration = Duration::from_secs(15);
    let (root, mut shard) = tokio::join!(start_etcd(1), start_etcd(1));
    let (operator, endpoints) =
        (Arbiter::connect_client(&root.get_config()).await.unwrap(), shard.get_endpoints());
    retry_call(|| operator.add_shard(&endpoints)).await.unwrap();
    let [agent] = connect_agents(&root.get_config()).await;
    fill_pool(&agent, WARM_COUNT).await;
    let matches = agent.list_running_matches().await;
    let root_matches = matches.iter().filter(|(_, record)| record.descriptor.arbiter_shard == 0);
    let root_names = BTreeSet::from_iter(root_matches.map(|(name, _)| name.clone()));
    shard.kill_member(0).unwrap();
    wait_until_async(async || !agent.arbiter.is_answering(1), TIMEOUT).await;

    let allocate_root_match = async |key: usize| {
        let inspect_match = |name: String| {
            assert!(root_names.contains(&name), "{name} is in the shard that is down");
            std::future::ready(Ok(Some((matches[&name].descriptor.id, ()))))
        };
        let (key, request) = (key.to_string(), AllocateRequest::default());
        retry_call(|| agent.store.allocate_match(POOL, &key, &request, inspect_match))
            .await
            .unwrap()
            .name
    };
    let mut names = BTreeSet::new();
    for key in 0..root_names.len() {
        names.insert(allocate_root_match(key).await);
    }
    assert_eq!(names, root_names);
    let error = agent.try_allocation("last", &AllocateRequest::default()).await.unwrap_err();
    assert!(is_transient(&error), "{error}");

    // The keepers replace the allocated matches, and stop none.
    agent.start_keepers();
    agent.wait_for_pool(|pool| pool.ready_count == WARM_COUNT).await;
    tokio::time::sleep(OUTAGE_DURATION).await;
    shard.restart_member(0).unwrap();
    wait_until_async(async || agent.count_records::<1>().await == u64::from(WARM_COUNT), TIMEOUT)
        .await;
    let running = agent.list_running_matches().await;
    let stopped_names = Vec::from_iter(matches.keys().filter(|it| !running.contains_key(*it)));
    assert!(stopped_names.is_empty(), "the outage has stopped {stopped_names:?}");
}
