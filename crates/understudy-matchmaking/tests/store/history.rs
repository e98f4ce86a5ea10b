//! A history of concurrent allocations, whose copies are delayed and cut short while keepers and etcd fail.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::join_all;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use understudy_arbiter::Arbiter;
use understudy_local_etcd::LocalEtcd;
use understudy_operator::api::{AllocateRequest, ErrorCode, EventKind, UpdatePoolRequest};
use understudy_testing::wait_until_async;

use crate::support::{
    BuiltinServer, POOL, TIMEOUT, TestAgent, connect_agents, create_template, retry_call,
    start_etcd,
};

const CLIENT_COUNT: u64 = 8;
const WARM_COUNT: u32 = 24;
/// The number of allocations between two faults.
const ALLOCATIONS_PER_FAULT: usize = 25;
const FAULT_COUNT: usize = 6;

#[derive(Default)]
struct History {
    /// The match that each key was told, if any.
    results: Mutex<BTreeMap<String, Option<String>>>,
    allocation_count: AtomicUsize,
    /// The copies of requests whose answers the clients have not waited for.
    copies: Mutex<JoinSet<(String, Option<String>)>>,
}

impl History {
    fn has_allocated(&self, count: usize) -> bool {
        self.allocation_count.load(Ordering::SeqCst) >= count
    }
}

/// Sends each request through several agents, and gives its key up if the pool is empty.
async fn run_client(agents: &[Arc<TestAgent>], history: &History, seed: u64) {
    let mut random = fastrand::Rng::with_seed(seed);
    for index in 0.. {
        if history.has_allocated((FAULT_COUNT + 1) * ALLOCATIONS_PER_FAULT) {
            return;
        }
        let key = format!("{seed}-{index}");
        let request = AllocateRequest { request_id: Some(key.clone()), ..Default::default() };
        for _ in 0..random.usize(..3) {
            let agent = agents[random.usize(..agents.len())].clone();
            let delay = Duration::from_micros([0, 2_000, 400_000][random.usize(..3)]);
            let lifetime = Duration::from_micros(1 << random.u64(6..22));
            let (key, request) = (key.clone(), request.clone());
            history.copies.lock().unwrap().spawn(async move {
                sleep(delay).await;
                let result = timeout(lifetime, agent.try_allocation(&key, &request)).await;
                (key, result.ok().and_then(Result::ok))
            });
        }
        let result = agents[random.usize(..agents.len())].allocate_match(&key, &request).await;
        match &result {
            Ok(_) => _ = history.allocation_count.fetch_add(1, Ordering::SeqCst),
            Err(code) => {
                assert_eq!(*code, ErrorCode::PoolEmpty);
                sleep(Duration::from_millis(50)).await;
            }
        }
        history.results.lock().unwrap().insert(key, result.ok());
    }
}

async fn inject_faults(
    agents: &[Arc<TestAgent>],
    history: &History,
    mut etcd: Option<&mut LocalEtcd>,
) {
    let mut leader_index = None;
    for index in 0..FAULT_COUNT {
        let is_due = async || history.has_allocated((index + 1) * ALLOCATIONS_PER_FAULT);
        wait_until_async(is_due, TIMEOUT).await;
        agents[index % agents.len()].abort_keepers();
        if index > 0 {
            agents[(index - 1) % agents.len()].start_keepers();
        }
        if index == 3 {
            let change =
                UpdatePoolRequest { warm_count: None, template: Some(create_template("/new")) };
            retry_call(|| agents[0].store.update_pool(POOL, change.clone(), None)).await.unwrap();
        }
        let Some(etcd) = &mut etcd else { continue };
        match (index % 4, leader_index.take()) {
            (1, Some(member_index)) => etcd.continue_member(member_index).unwrap(),
            (_, Some(member_index)) => etcd.restart_member(member_index).unwrap(),
            (step, None) => {
                let member_index = *leader_index.insert(etcd.find_leader().await.unwrap());
                match step {
                    0 => etcd.stop_member(member_index).unwrap(),
                    _ => etcd.kill_member(member_index).unwrap(),
                }
            }
        }
    }
}

async fn check_history(agents: &[Arc<TestAgent>], etcd: Option<&mut LocalEtcd>) {
    let (agent, history) = (&agents[0], History::default());
    agents.iter().for_each(|agent| agent.start_keepers());
    agent.create_pool(WARM_COUNT, "/old").await;
    let clients = join_all((0..CLIENT_COUNT).map(|seed| run_client(agents, &history, seed)));
    tokio::join!(clients, inject_faults(agents, &history, etcd));
    let results = history.results.into_inner().unwrap();
    for (key, name) in history.copies.into_inner().unwrap().join_all().await {
        assert!(
            name.is_none() || name == results[&key],
            "{key} got {name:?} and {:?}",
            results[&key]
        );
    }
    let names = BTreeSet::from_iter(results.values().flatten());
    assert_eq!(names.len(), results.values().flatten().count(), "a match went to two keys");
    let (events, _) = agent.read_events(None).await.unwrap();
    let mut announced = Vec::from_iter(
        events.iter().filter(|it| it.kind == EventKind::Allocated).map(|it| &it.match_name),
    );
    announced.sort();
    assert_eq!(announced, Vec::from_iter(names.clone()), "each allocation has one event");

    agent.wait_for_pool(|pool| (pool.ready_count, pool.outdated_count) == (WARM_COUNT, 0)).await;
    retry_call(|| agent.store.remove_pool(POOL, Some(2))).await.unwrap();
    agent.wait_for_running_matches(names.clone()).await;
    let remove_match = async |name: &String| {
        retry_call(|| agent.end_match(name)).await.unwrap();
        retry_call(|| agent.remove_match(name)).await.unwrap();
    };
    join_all(names.into_iter().map(remove_match)).await;
    wait_until_async(async || agent.count_keys().await[1..3] == [0; 2], TIMEOUT).await;
    agents.iter().for_each(|agent| agent.abort_keepers());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_match_is_allocated_twice_or_leaks_on_the_builtin_arbiter() {
    let server = BuiltinServer::start_server();
    check_history(&connect_agents::<4>(&server.get_config()).await, None).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_match_is_allocated_twice_or_leaks_on_sharded_etcd_that_loses_its_leaders() {
    let (mut root, shard) = tokio::join!(start_etcd(3), start_etcd(1));
    let (arbiter, endpoints) =
        (Arbiter::connect_client(&root.get_config()).await.unwrap(), shard.get_endpoints());
    retry_call(|| arbiter.add_shard(&endpoints)).await.unwrap();
    check_history(&connect_agents::<4>(&root.get_config()).await, Some(&mut root)).await;
}
