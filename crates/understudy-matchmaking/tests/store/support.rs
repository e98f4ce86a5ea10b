//! Arbiters, and agents whose matches are only records.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use serde::{Deserialize, Serialize};
use serde_json::json;
use tempfile::TempDir;
use tokio::sync::watch;
use tokio::task::{JoinHandle, JoinSet};
use understudy_arbiter::{
    Arbiter, ArbiterConfig, ArbiterError, ClientIdentity, CreationCondition, ListOptions,
    Versioned, serve_builtin,
};
use understudy_local_etcd::{LocalEtcd, LocalEtcdOptions};
use understudy_matchmaking::{EventStart, Fleet, MatchStore, Observation, StoreError, run_keepers};
use understudy_operator::api::{
    AllocateRequest, ApiError, CreatePoolRequest, ErrorCode, Event, MatchInfo, PARTITION_NOTICE,
    PoolInfo, StartMatchRequest,
};
use understudy_protocol::ids::{AgentId, Epoch, MatchId};
use understudy_protocol::program::ExitStatus;
use understudy_protocol::records::{MatchEnd, MatchOutcome, MatchRecord, StoredRecord};
use understudy_testing::wait_until_async;

pub const TIMEOUT: Duration = Duration::from_secs(90);
pub const POOL: &str = "duel";

const RECORD: &[u8] = br#"{"version":1,"value":[
    [1,"duel",[["udp",7000]],{},"ab",2,true,false,3],1,
    [5,[6,"a","r1","10.0.0.1:1","10.0.0.1:2"]],[7,[8,"b","r2","10.0.0.2:1","10.0.0.2:2"]],
    "start",0,0,null]}"#;

pub struct BuiltinServer {
    directory: TempDir,
    task: JoinHandle<()>,
}

impl BuiltinServer {
    pub fn start_server() -> Self {
        let directory = TempDir::new().unwrap();
        let (socket, database) = (directory.path().join("socket"), directory.path().join("data"));
        let task = tokio::spawn(async move { serve_builtin(&socket, &database).await.unwrap() });
        Self { directory, task }
    }

    pub fn get_config(&self) -> ArbiterConfig {
        ArbiterConfig::Builtin { socket_path: self.directory.path().join("socket") }
    }
}

impl Drop for BuiltinServer {
    fn drop(&mut self) {
        self.task.abort();
    }
}

pub async fn start_etcd(member_count: usize) -> LocalEtcd {
    let options = LocalEtcdOptions { member_count, ..LocalEtcdOptions::default() };
    LocalEtcd::start_cluster(options).await.unwrap()
}

pub fn is_transient(error: &StoreError) -> bool {
    matches!(error, StoreError::Arbiter(ArbiterError::Unavailable(_)))
        || find_code(error) == Some(ErrorCode::ArbiterUnavailable)
}

pub fn find_code(error: &StoreError) -> Option<ErrorCode> {
    if let StoreError::Refused(error) = error { Some(error.code) } else { None }
}

/// Repeats `call` while the arbiter is unavailable.
pub async fn retry_call<T, E: Into<StoreError>, F: Future<Output = Result<T, E>>>(
    call: impl Fn() -> F,
) -> Result<T, StoreError> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match call().await.map_err(Into::into) {
            Err(error) if is_transient(&error) && Instant::now() < deadline => {}
            result => return result,
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// `program` is `/failing` or `/unavailable` for a start that fails, and `/blocking` for one that waits for `Shared::gate`.
pub fn create_template(program: &str) -> StartMatchRequest {
    let labels = BTreeMap::from([("program".into(), program.into())]);
    StartMatchRequest {
        program: program.into(),
        udp_ports: vec![7000],
        labels,
        ..Default::default()
    }
}

/// What the agents of a test share.
#[derive(Default)]
pub struct Shared {
    pub running_agents: Mutex<Vec<AgentId>>,
    pub start_count: AtomicUsize,
    pub gate: watch::Sender<bool>,
    /// The number of starts that have passed the gate and ended.
    pub unblocked_count: AtomicUsize,
}

pub struct TestAgent {
    id: AgentId,
    pub arbiter: Arbiter,
    pub store: MatchStore,
    pub shared: Arc<Shared>,
    /// Whether it reaches no other agent.
    pub is_partitioned: AtomicBool,
    keepers: Mutex<JoinSet<()>>,
    monitor: JoinHandle<()>,
}

impl Drop for TestAgent {
    fn drop(&mut self) {
        self.monitor.abort();
    }
}

/// Also ends each recovery from a data loss. These agents have no replicas to report.
async fn monitor_arbiter(arbiter: Arbiter) {
    let complete_recoveries = async {
        loop {
            if let Some(recovery) = arbiter.find_recovery(0) {
                _ = recovery.try_complete().await;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::join!(arbiter.clone().monitor_shards(), complete_recoveries);
}

pub async fn connect_agents<const COUNT: usize>(config: &ArbiterConfig) -> [Arc<TestAgent>; COUNT] {
    let (shared, mut agents) = (Arc::<Shared>::default(), Vec::new());
    for index in 0..COUNT {
        let identity = ClientIdentity { host_name: Some(format!("host-{index}")), fleet_id: 1 };
        let arbiter = Arbiter::connect_with_identity(config, Some(identity)).await.unwrap();
        retry_call(|| arbiter.adopt_shards()).await.unwrap();
        agents.push(Arc::new(TestAgent {
            id: AgentId(index as u64),
            store: MatchStore::new(&arbiter),
            monitor: tokio::spawn(monitor_arbiter(arbiter.clone())),
            arbiter,
            shared: shared.clone(),
            is_partitioned: AtomicBool::default(),
            keepers: Mutex::default(),
        }));
    }
    agents.try_into().ok().unwrap()
}

fn convert_error(error: impl ToString) -> ApiError {
    ErrorCode::ArbiterUnavailable.create_error(error)
}

fn summarize_match(record: &MatchRecord) -> MatchInfo {
    let summary = json!({
        "name": record.descriptor.name, "id": record.descriptor.id.to_string(), "epoch": 1,
        "state": if record.end.is_some() { "ended" } else { "protected" },
        "drift_count": 0, "preemption_count": 0, "ports": [], "labels": record.descriptor.labels,
        "created_at": "2020-01-01T00:00:00Z", "ended_at": null,
    });
    MatchInfo {
        ended_at: record.end.as_ref().map(|end| end.ended_at.into()),
        exit_status: record.end.as_ref().map(|_| ExitStatus::Exited(3)),
        ..serde_json::from_value(summary).unwrap()
    }
}

impl TestAgent {
    pub fn start_keepers(self: &Arc<Self>) {
        self.shared.running_agents.lock().unwrap().push(self.id);
        self.keepers.lock().unwrap().spawn(run_keepers(self.store.clone(), self.clone()));
    }

    /// Ends the keepers wherever they are, as the death of their agent does.
    pub fn abort_keepers(&self) {
        self.keepers.lock().unwrap().abort_all();
        self.shared.running_agents.lock().unwrap().retain(|id| *id != self.id);
    }

    pub async fn create_pool(&self, warm_count: u32, program: &str) {
        let template = create_template(program);
        let request = CreatePoolRequest { name: POOL.into(), warm_count, template };
        retry_call(|| self.store.create_pool(request.clone(), None)).await.unwrap();
    }

    pub async fn wait_for_pool(&self, predicate: impl Fn(&PoolInfo) -> bool) {
        let is_expected = async || self.store.get_pool(POOL).await.is_ok_and(|it| predicate(&it));
        wait_until_async(is_expected, TIMEOUT).await;
    }

    /// Makes one attempt, and returns the name of the match.
    pub async fn try_allocation(
        &self,
        key: &str,
        request: &AllocateRequest,
    ) -> Result<String, StoreError> {
        let inspect_match = |name: String| async move {
            let record = self.arbiter.get_record::<MatchRecord>(&name).await?.map(|it| it.value);
            Ok(record.filter(MatchRecord::is_active).map(|record| (record.descriptor.id, ())))
        };
        Ok(self.store.allocate_match(POOL, key, request, inspect_match).await?.name)
    }

    pub async fn allocate_match(
        &self,
        key: &str,
        request: &AllocateRequest,
    ) -> Result<String, ErrorCode> {
        let result = retry_call(|| self.try_allocation(key, request)).await;
        result.map_err(|error| find_code(&error).unwrap_or_else(|| panic!("{error}")))
    }

    pub async fn read_record(&self, name: &str) -> Versioned<MatchRecord> {
        retry_call(|| self.arbiter.get_record(name)).await.unwrap().unwrap()
    }

    pub async fn list_running_matches(&self) -> BTreeMap<String, MatchRecord> {
        let list_records = || self.arbiter.list_records::<MatchRecord>(ListOptions::default());
        let records = retry_call(list_records).await.unwrap().records.into_iter();
        records.map(|(name, it)| (name, it.value)).filter(|(_, it)| it.end.is_none()).collect()
    }

    pub async fn wait_for_running_matches(&self, expected: impl IntoIterator<Item = &String>) {
        let expected = BTreeSet::from_iter(expected);
        let is_expected = async || self.list_running_matches().await.keys().eq(expected.clone());
        wait_until_async(is_expected, TIMEOUT).await;
    }

    /// Returns the events after `cursor`, and the cursor after them.
    pub async fn read_events(
        &self,
        cursor: Option<&str>,
    ) -> Result<(Vec<Event>, String), StoreError> {
        let (mut events, mut cursor) = (Vec::new(), cursor.map(String::from));
        loop {
            let start = cursor.as_deref().map_or(EventStart::Oldest, EventStart::After);
            let page = retry_call(|| self.store.read_events(start)).await?;
            events.extend(page.events);
            if !page.has_more {
                return Ok((events, page.cursor));
            }
            cursor = Some(page.cursor);
        }
    }

    /// Returns the numbers of lifecycles, slots, allocations and announcements.
    pub async fn count_keys(&self) -> [u64; 4] {
        [
            self.count_records::<0>().await,
            self.count_records::<1>().await,
            self.count_records::<2>().await,
            self.count_records::<3>().await,
        ]
    }

    pub async fn count_records<const KIND: usize>(&self) -> u64 {
        retry_call(|| self.arbiter.count_records::<AnyRecord<KIND>>()).await.unwrap()
    }

    /// Records the end of the match `name`, as its primary does.
    pub async fn end_match(&self, name: &str) -> Result<(), ArbiterError> {
        while let Some(stored) = self.arbiter.get_record::<MatchRecord>(name).await?
            && stored.value.end.is_none()
        {
            let outcome = MatchOutcome::Ended(ExitStatus::Exited(3));
            let end = Some(MatchEnd::new(outcome, SystemTime::now().into()));
            let record = MatchRecord { end, epoch: stored.value.epoch.get_next(), ..stored.value };
            self.arbiter.compare_and_swap(name, stored.revision, &record).await?;
        }
        Ok(())
    }

    pub async fn remove_match(&self, name: &str) -> Result<(), StoreError> {
        self.store.announce_match(name, Observation::default()).await?;
        if let Some(stored) = self.arbiter.get_record::<MatchRecord>(name).await? {
            self.arbiter.remove_match_record(&stored, Duration::ZERO).await?;
        }
        self.store.delete_obsolete_keys(name).await
    }
}

#[derive(Serialize, Deserialize)]
struct AnyRecord<const KIND: usize>;

impl<const KIND: usize> StoredRecord for AnyRecord<KIND> {
    const KEY_PREFIX: &'static str =
        ["lifecycles/", "slots/", "allocations/", "announced/", "events/"][KIND];
}

pub async fn create_match(
    arbiter: &Arbiter,
    request: &StartMatchRequest,
    generation: u64,
) -> Result<Option<MatchRecord>, ArbiterError> {
    let mut record = MatchRecord { epoch: Epoch(1), ..MatchRecord::decode_record(RECORD).unwrap() };
    let descriptor = &mut record.descriptor;
    (descriptor.id, descriptor.name) = (MatchId(fastrand::u64(..)), request.name.clone());
    descriptor.labels.clone_from(&request.labels);
    descriptor.arbiter_shard = arbiter.choose_shard(fastrand::f64());
    arbiter.get_record_from_shard::<MatchRecord>(descriptor.arbiter_shard, &request.name).await?;
    let shard_revision = arbiter.get_shard_revision(descriptor.arbiter_shard);
    let condition = CreationCondition { generation, shard_revision };
    Ok(arbiter.create_record(&request.name, condition, &record).await?.map(|it| it.value))
}

impl Fleet for TestAgent {
    fn get_own_agent(&self) -> AgentId {
        self.id
    }

    fn list_running_agents(&self) -> Vec<AgentId> {
        match self.is_partitioned.load(Ordering::SeqCst) {
            true => vec![self.id],
            false => self.shared.running_agents.lock().unwrap().clone(),
        }
    }

    async fn find_match(&self, name: &str) -> Result<Option<MatchInfo>, ApiError> {
        let record = self.arbiter.get_record::<MatchRecord>(name).await.map_err(convert_error)?;
        Ok(record.map(|record| summarize_match(&record.value)))
    }

    async fn start_match(
        &self,
        request: StartMatchRequest,
        generation: u64,
    ) -> Result<MatchInfo, ApiError> {
        self.shared.start_count.fetch_add(1, Ordering::SeqCst);
        if self.is_partitioned.load(Ordering::SeqCst) {
            return Err(ErrorCode::HostUnavailable.create_error(PARTITION_NOTICE));
        }
        if request.program == "/unavailable" {
            return Err(ErrorCode::HostUnavailable.create_error("host a is down"));
        }
        if request.program == "/failing" {
            return Err(ErrorCode::ProgramFailed.create_error("the map is missing"));
        }
        let (arbiter, shared) = (self.arbiter.clone(), self.shared.clone());
        // The host that starts a match outlives the keeper that has asked for it.
        let start = tokio::spawn(async move {
            let is_blocking = request.program == "/blocking";
            _ = shared.gate.subscribe().wait_for(|is_open| *is_open || !is_blocking).await;
            let result = retry_call(|| create_match(&arbiter, &request, generation)).await;
            shared.unblocked_count.fetch_add(1, Ordering::SeqCst);
            result
        });
        let record = start.await.map_err(convert_error)?.map_err(convert_error)?;
        let create_error = || ErrorCode::Conflict.create_error("the name was removed");
        record.as_ref().map(summarize_match).ok_or_else(create_error)
    }

    async fn stop_match(&self, summary: &MatchInfo, should_remove: bool) -> Result<(), ApiError> {
        self.end_match(&summary.name).await.map_err(convert_error)?;
        if should_remove {
            self.remove_match(&summary.name).await.map_err(convert_error)?;
        }
        Ok(())
    }

    fn report_pool(&self, _: &str, _: Option<&PoolInfo>) {}
}
