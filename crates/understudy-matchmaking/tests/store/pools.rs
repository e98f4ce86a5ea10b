//! The keepers of a pool.

use std::sync::atomic::Ordering;
use std::time::Duration;

use understudy_matchmaking::{Lifecycle, StoreError};
use understudy_operator::api::{AllocateRequest, ErrorCode, Phase, UpdatePoolRequest};
use understudy_testing::wait_until_async;

use crate::support::{
    BuiltinServer, POOL, TIMEOUT, TestAgent, connect_agents, create_template, find_code, retry_call,
};

async fn set_template(agent: &TestAgent, program: &str) {
    let change = UpdatePoolRequest { warm_count: None, template: Some(create_template(program)) };
    retry_call(|| agent.store.update_pool(POOL, change.clone(), None)).await.unwrap();
}

#[tokio::test]
async fn a_new_template_replaces_only_unallocated_matches_and_a_failing_one_replaces_none() {
    let server = BuiltinServer::start_server();
    let agents = connect_agents::<3>(&server.get_config()).await;
    let (agent, request) = (&agents[0], AllocateRequest::default());
    agents.iter().for_each(|agent| agent.start_keepers());
    agent.create_pool(4, "/old").await;
    agent.wait_for_pool(|pool| pool.ready_count == 4).await;

    set_template(agent, "/failing").await;
    agent
        .wait_for_pool(|pool| {
            assert_eq!(pool.outdated_count, 4);
            pool.failure
                .as_ref()
                .is_some_and(|it| it.count >= 2 && it.reason == "the map is missing")
        })
        .await;
    let allocated_name = agent.allocate_match("a", &request).await.unwrap();

    set_template(agent, "/new").await;
    agent.wait_for_pool(|pool| pool.ready_count == 4).await;
    // That includes the probation of a minute.
    agent.wait_for_pool(|pool| (pool.ready_count, pool.outdated_count) == (4, 0)).await;
    wait_until_async(async || agent.list_running_matches().await.len() == 5, TIMEOUT).await;
    for (name, record) in agent.list_running_matches().await {
        let expected = if name == allocated_name { "/old" } else { "/new" };
        assert_eq!(record.descriptor.labels["program"], expected);
    }
    retry_call(|| agent.store.remove_pool(POOL, Some(3))).await.unwrap();
    agent.wait_for_running_matches([&allocated_name]).await;
}

#[tokio::test]
async fn replaces_a_ready_match_that_has_ended_and_says_why() {
    let server = BuiltinServer::start_server();
    let [agent] = connect_agents(&server.get_config()).await;
    agent.start_keepers();
    agent.create_pool(1, "/blocking").await;
    agent.shared.gate.send_replace(true);
    agent.wait_for_pool(|pool| pool.ready_count == 1).await;
    agent.shared.gate.send_replace(false);
    let name = agent.list_running_matches().await.into_keys().next().unwrap();
    retry_call(|| agent.end_match(&name)).await.unwrap();
    agent
        .wait_for_pool(|pool| pool.failure.as_ref().is_some_and(|it| it.reason.contains(&name)))
        .await;
    agent.shared.gate.send_replace(true);
    agent.wait_for_pool(|pool| pool.ready_count == 1 && pool.failure.is_none()).await;
    assert!(agent.read_record(&name).await.value.end.is_some(), "its output stays available");
}

#[tokio::test]
async fn a_start_that_outlives_its_keeper_and_its_pool_creates_no_match() {
    let server = BuiltinServer::start_server();
    let [first, second] = connect_agents(&server.get_config()).await;
    let shared = &first.shared;
    first.start_keepers();
    first.create_pool(2, "/blocking").await;
    wait_until_async(async || shared.start_count.load(Ordering::SeqCst) == 2, TIMEOUT).await;
    first.abort_keepers();
    retry_call(|| second.store.remove_pool(POOL, Some(1))).await.unwrap();
    second.start_keepers();
    wait_until_async(async || second.count_keys().await == [0; 4], TIMEOUT).await;
    shared.gate.send_replace(true);
    wait_until_async(async || shared.unblocked_count.load(Ordering::SeqCst) == 2, TIMEOUT).await;
    assert!(second.list_running_matches().await.is_empty());
}

#[tokio::test]
async fn a_partitioned_keeper_does_not_fail_the_start_of_another() {
    let server = BuiltinServer::start_server();
    let [healthy, partitioned] = connect_agents(&server.get_config()).await;
    let shared = &healthy.shared;
    healthy.start_keepers();
    healthy.create_pool(1, "/blocking").await;
    wait_until_async(async || shared.start_count.load(Ordering::SeqCst) == 1, TIMEOUT).await;
    partitioned.is_partitioned.store(true, Ordering::SeqCst);
    partitioned.start_keepers();
    wait_until_async(async || shared.start_count.load(Ordering::SeqCst) >= 3, TIMEOUT).await;
    let pool = retry_call(|| healthy.store.get_pool(POOL)).await.unwrap();
    assert!(pool.failure.is_none() && pool.starting_count == 1, "{pool:?}");
    shared.gate.send_replace(true);
    healthy.wait_for_pool(|pool| pool.ready_count == 1).await;
}

#[tokio::test]
async fn a_late_request_undoes_no_later_change() {
    let server = BuiltinServer::start_server();
    let [agent] = connect_agents(&server.get_config()).await;
    let resize_pool = async |warm_count, generation| {
        let change = UpdatePoolRequest { warm_count: Some(warm_count), template: None };
        let result = retry_call(|| agent.store.update_pool(POOL, change.clone(), Some(generation)));
        result.await.map_err(|error| find_code(&error).unwrap())
    };
    assert_eq!(resize_pool(2, 0).await, Err(ErrorCode::NotFound));
    agent.create_pool(1, "/server").await;
    assert_eq!([resize_pool(2, 1).await, resize_pool(2, 1).await], [Ok(()); 2]);
    assert_eq!(
        [resize_pool(3, 2).await, resize_pool(2, 1).await],
        [Ok(()), Err(ErrorCode::Conflict)]
    );
    for _ in 0..2 {
        retry_call(|| agent.store.remove_pool(POOL, Some(3))).await.unwrap();
    }
    agent.create_pool(1, "/server").await;
    let error = retry_call(|| agent.store.remove_pool(POOL, Some(3))).await.unwrap_err();
    assert_eq!(find_code(&error), Some(ErrorCode::Conflict));
}

#[tokio::test]
async fn reports_a_template_whose_host_is_unavailable() {
    let server = BuiltinServer::start_server();
    let [agent] = connect_agents(&server.get_config()).await;
    agent.start_keepers();
    agent.create_pool(1, "/unavailable").await;
    agent
        .wait_for_pool(|pool| pool.failure.as_ref().is_some_and(|it| it.reason == "host a is down"))
        .await;
}

#[tokio::test]
async fn a_keeper_does_not_stop_a_match_whose_program_shuts_down() {
    let server = BuiltinServer::start_server();
    let [agent] = connect_agents(&server.get_config()).await;
    agent.start_keepers();
    agent.create_pool(2, "/server").await;
    agent.wait_for_pool(|pool| pool.ready_count == 2).await;
    let names = Vec::from_iter(agent.list_running_matches().await.into_keys());
    for (name, is_exiting) in names.iter().zip([true, false]) {
        let id = agent.read_record(name).await.value.descriptor.id;
        let shut_down = |lifecycle: &mut Lifecycle| {
            (lifecycle.phase, lifecycle.is_exiting) = (Phase::Shutdown, is_exiting);
            Ok::<_, StoreError>(())
        };
        retry_call(|| agent.store.update_lifecycle(name, id, shut_down)).await.unwrap();
    }
    // Each plan that finds the second match also finds the first.
    agent.wait_for_pool(|pool| pool.ready_count == 1).await;
    assert!(agent.read_record(&names[0]).await.value.end.is_none());
    retry_call(|| agent.end_match(&names[0])).await.unwrap();
    agent.wait_for_pool(|pool| pool.ready_count == 2).await;
}

#[tokio::test]
async fn a_keeper_replaces_a_withdrawn_match_at_once_and_stops_it_after_its_timeout() {
    let server = BuiltinServer::start_server();
    let [agent] = connect_agents(&server.get_config()).await;
    agent.start_keepers();
    agent.create_pool(2, "/server").await;
    agent.wait_for_pool(|pool| pool.ready_count == 2).await;
    let matches = Vec::from_iter(agent.list_running_matches().await);
    for ((name, record), timeout) in matches.iter().zip([100 * TIMEOUT, Duration::ZERO]) {
        retry_call(|| agent.store.withdraw_match(name, record.descriptor.id, timeout))
            .await
            .unwrap();
    }
    agent.wait_for_pool(|pool| pool.ready_count == 2).await;
    let has_ended =
        async |index: usize| agent.read_record(&matches[index].0).await.value.end.is_some();
    wait_until_async(|| has_ended(1), TIMEOUT).await;
    assert!(!has_ended(0).await);
}
