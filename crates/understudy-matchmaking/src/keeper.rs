//! Keeps the pools filled. Each pool has three keepers, which every agent derives from its own view of the
//! hosts. They are not elected: any number of them may act at once.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tokio::task::JoinHandle;
use tokio::time::sleep;
use understudy_arbiter::Versioned;
use understudy_operator::api::{
    ApiError, ErrorCode, MatchInfo, MatchState, PARTITION_NOTICE, Phase, PoolInfo,
    StartMatchRequest,
};
use understudy_protocol::ids::{AgentId, MatchId, Revision};
use understudy_protocol::records::MatchRecord;

use crate::error::StoreError;
use crate::lifecycle::{Lifecycle, PendingStart, PoolOrigin, Slot};
use crate::outages::ShardOutages;
use crate::planner::{Step, UnreachableMatches, plan_steps};
use crate::pool::{
    FailureKind, ListedSlot, MIN_READY_DURATION, PoolRecord, compute_hash, measure_distance,
};
use crate::store::{MatchStore, delete_lifecycle, read_or_default, read_wall_time};

const KEEPER_COUNT: usize = 3;
/// The interval between the plans of the first keeper. Those of the others are four times as long.
const PLAN_INTERVAL: Duration = Duration::from_millis(250);
/// A keeper waits at least this multiple of the time of its listing, which bounds the load of a large pool.
const LISTING_INTERVAL_FACTOR: u32 = 10;
/// A keeper reads the records of this many ready matches in each `CHECK_INTERVAL`, to find lost ones.
const CHECKED_MATCH_COUNT: usize = 32;
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The interval between the plans for a removed pool without matches.
const TOMBSTONE_INTERVAL: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The operations on matches and the view of the hosts that an agent provides.
pub trait Fleet: Send + Sync + 'static {
    /// Returns this agent.
    fn get_own_agent(&self) -> AgentId;

    /// Returns the agents that seem to run and can keep pools.
    fn list_running_agents(&self) -> Vec<AgentId>;

    /// Returns the match `name`.
    fn find_match(
        &self,
        name: &str,
    ) -> impl Future<Output = Result<Option<MatchInfo>, ApiError>> + Send;

    /// Starts a match, unless an equal request has or its name was removed after `generation`.
    fn start_match(
        &self,
        request: StartMatchRequest,
        generation: u64,
    ) -> impl Future<Output = Result<MatchInfo, ApiError>> + Send;

    /// Ends a match, and removes its record if `should_remove`.
    fn stop_match(
        &self,
        summary: &MatchInfo,
        should_remove: bool,
    ) -> impl Future<Output = Result<(), ApiError>> + Send;

    /// Reports the state of a pool of which this agent is the first keeper, or `None` if it no longer is.
    fn report_pool(&self, name: &str, pool: Option<&PoolInfo>);
}

/// Returns the position of `own_agent` among the keepers of `duty`, by rendezvous hashing.
pub(crate) fn find_rank(duty: &str, own_agent: AgentId, agents: &[AgentId]) -> Option<usize> {
    let seed = u64::from_str_radix(&compute_hash(&duty)[..16], 16).expect("a hash is hexadecimal");
    let get_score = |agent: AgentId| fastrand::Rng::with_seed(seed ^ agent.0).u64(..);
    let rank = agents.iter().filter(|agent| get_score(**agent) > get_score(own_agent)).count();
    (rank < KEEPER_COUNT).then_some(rank)
}

/// Returns the interval between the polls of an agent, so that a fleet sends about 80 a second.
pub fn get_poll_interval(agent_count: usize) -> Duration {
    let interval = Duration::from_micros(12_500) * agent_count as u32;
    interval.clamp(PLAN_INTERVAL, Duration::from_secs(5)).mul_f64(0.8 + 0.4 * fastrand::f64())
}

/// A task that ends when this is dropped.
struct OwnedTask(JoinHandle<()>);

impl Drop for OwnedTask {
    fn drop(&mut self) {
        self.0.abort();
    }
}

/// Follows the list of pools, and keeps those that are the duty of this agent. It never returns.
pub async fn run_keepers<F: Fleet>(store: MatchStore, fleet: Arc<F>) {
    let mut tasks = HashMap::new();
    loop {
        let agents = fleet.list_running_agents();
        tasks.retain(|_, OwnedTask(task)| !task.is_finished());
        // The requests that need the arbiter report its failure.
        for name in store.synchronize_catalog().await.unwrap_or_default() {
            if find_rank(&name, fleet.get_own_agent(), &agents).is_some() {
                let keeper =
                    Keeper { store: store.clone(), fleet: fleet.clone(), pool: name.clone() };
                let start_task = || OwnedTask(tokio::spawn(Arc::new(keeper).keep_pool()));
                tasks.entry(name).or_insert_with(start_task);
            }
        }
        sleep(get_poll_interval(agents.len())).await;
    }
}

struct Keeper<F> {
    store: MatchStore,
    fleet: Arc<F>,
    pool: String,
}

/// What a keeper remembers between its plans.
#[derive(Default)]
struct Progress {
    tasks: HashMap<Step, OwnedTask>,
    checked_at: Option<Instant>,
    checked_count: usize,
    outages: ShardOutages,
    /// Whether the pool is removed, and has no matches.
    is_dormant: bool,
}

fn parse_match_id(summary: &MatchInfo) -> Result<MatchId, StoreError> {
    u64::from_str_radix(&summary.id, 16).map(MatchId).map_err(|_| StoreError::NoMatch)
}

fn is_over(summary: &MatchInfo) -> bool {
    matches!(summary.state, MatchState::Ended | MatchState::Lost)
}

impl<F: Fleet> Keeper<F> {
    /// Returns once this agent is no keeper of the pool, and its steps have ended.
    async fn keep_pool(self: Arc<Self>) {
        let mut progress = Progress::default();
        loop {
            progress.tasks.retain(|_, OwnedTask(task)| !task.is_finished());
            let agents = self.fleet.list_running_agents();
            let rank = find_rank(&self.pool, self.fleet.get_own_agent(), &agents);
            let mut delay = if rank == Some(0) { PLAN_INTERVAL } else { 4 * PLAN_INTERVAL };
            let mut report = None;
            if rank.is_some() {
                match self.run_plan(&mut progress, &agents).await {
                    Ok((pool, duration)) => {
                        report = pool.filter(|_| rank == Some(0));
                        delay = delay.max((LISTING_INTERVAL_FACTOR * duration).min(8 * delay));
                    }
                    Err(error) => tracing::debug!(pool = self.pool, %error, "cannot keep a pool"),
                }
            }
            self.fleet.report_pool(&self.pool, report.as_ref());
            if progress.is_dormant {
                let dormant_since = Instant::now();
                while self.store.is_pool_removed(&self.pool)
                    && dormant_since.elapsed() < TOMBSTONE_INTERVAL
                {
                    sleep(PLAN_INTERVAL).await;
                }
            }
            sleep(delay).await;
            if (rank.is_none() || progress.is_dormant) && progress.tasks.is_empty() {
                return;
            }
        }
    }

    /// Begins the steps that the pool needs. Returns its state, and the time that its listing took.
    async fn run_plan(
        self: &Arc<Self>,
        progress: &mut Progress,
        agents: &[AgentId],
    ) -> Result<(Option<PoolInfo>, Duration), StoreError> {
        let arbiter = &self.store.arbiter;
        let read_at = arbiter.start_complete_read().await?;
        let pool = Arc::new(read_or_default::<PoolRecord>(arbiter, &self.pool).await?);
        let started_at = Instant::now();
        let slots = self.store.list_slots(&self.pool).await?;
        let (duration, now) = (started_at.elapsed(), read_wall_time());
        arbiter.require_complete_records(read_at)?;
        progress.is_dormant = !pool.value.is_live() && slots.is_empty();
        if progress.is_dormant && pool.value.is_expired(now) {
            self.store
                .advisory_arbiter
                .delete_record::<PoolRecord>(&self.pool, Some(pool.revision))
                .await?;
        }

        let mut next_pool = pool.value.clone();
        next_pool.advance_probation(&slots, now);
        if next_pool != pool.value {
            // The steps of this plan then fail their conditions, and the next plan repeats them.
            self.store
                .advisory_arbiter
                .compare_and_swap(&self.pool, pool.revision, &next_pool)
                .await?;
        }

        let unreachable = progress.outages.find_unreachable_matches(&self.store, &slots).await?;
        let steps =
            plan_steps(&pool.value, &slots, self.fleet.get_own_agent(), agents, &unreachable, now);
        let fill_slot = |step| async {
            let Step::Fill(index) = step else { return Ok(Some(step)) };
            self.fill_slot(&pool, index).await
        };
        for step in join_all(steps.into_iter().map(fill_slot)).await {
            let Some(step) = step? else { continue };
            let task = self.clone().run_step(pool.clone(), step.clone());
            progress.tasks.entry(step).or_insert_with(|| OwnedTask(tokio::spawn(task)));
        }
        if progress.checked_at.is_none_or(|time| time.elapsed() >= CHECK_INTERVAL) {
            progress.checked_at = Some(Instant::now());
            self.check_matches(&slots, &unreachable, progress.checked_count).await?;
            progress.checked_count += CHECKED_MATCH_COUNT;
        }
        let report =
            pool.value.is_live().then(|| pool.value.describe_pool(&self.pool, &slots, now));
        Ok((report, duration))
    }

    async fn run_step(self: Arc<Self>, pool: Arc<Versioned<PoolRecord>>, step: Step) {
        let result = match &step {
            Step::Fill(_) => unreachable!("a plan fills its slots itself"),
            Step::Start(name, start) => self.start_match(&pool.value, name, start).await,
            Step::Retire(name) => self.retire_match(pool.revision, name).await,
            Step::Finish(name) => self.finish_match(name).await,
            Step::Release(name) => self.release_match(name).await,
        };
        if let Err(error) = result {
            tracing::warn!(pool = self.pool, ?step, %error, "a step of a pool has failed; retrying");
            sleep(RETRY_DELAY).await;
        }
    }

    /// Takes a slot for a new match, and returns the step that starts it.
    async fn fill_slot(
        &self,
        pool: &Versioned<PoolRecord>,
        index: u32,
    ) -> Result<Option<Step>, StoreError> {
        let arbiter = &self.store.arbiter;
        let name = format!("{}-{:010x}", self.pool, fastrand::u64(..1 << 40));
        let mut transaction = arbiter.begin_transaction();
        let start = PendingStart {
            agent: self.fleet.get_own_agent(),
            generation: arbiter.get_generation::<MatchRecord>(&name).await?,
            requested_at: read_wall_time(),
        };
        let origin =
            PoolOrigin { pool: self.pool.clone(), template_hash: pool.value.template_hash.clone() };
        let slot_name = origin.format_slot_name(index);
        transaction.require_revision::<PoolRecord>(&self.pool, pool.revision);
        transaction.require_revision::<Slot>(&slot_name, Revision(0));
        transaction.require_revision::<Lifecycle>(&name, Revision(0));
        let slot = Slot { match_name: name.clone(), phase: Phase::Starting, start: Some(start) };
        transaction.put_record(&slot_name, &slot)?;
        let lifecycle =
            Lifecycle { origin: Some(origin), slot: Some(slot_name), ..Default::default() };
        transaction.put_record(&name, &lifecycle)?;
        Ok(arbiter.commit_transaction(transaction).await?.map(|_| Step::Start(name, start)))
    }

    async fn start_match(
        &self,
        pool: &PoolRecord,
        name: &str,
        start: &PendingStart,
    ) -> Result<(), StoreError> {
        let request = pool.template.instantiate_template(&self.pool, name);
        let (kind, reason) = match self.fleet.start_match(request, start.generation).await {
            Ok(summary) if !is_over(&summary) => {
                let mark_ready = |lifecycle: &mut Lifecycle| {
                    // A program with the Agones SDK reports its phase itself.
                    if lifecycle.is_starting_in_pool() && pool.template.agones.is_none() {
                        lifecycle.phase = Phase::Ready;
                    }
                    Ok::<_, StoreError>(())
                };
                self.store.update_lifecycle(name, parse_match_id(&summary)?, mark_ready).await?;
                let record_success = |it: &mut PoolRecord| it.record_success(start.requested_at);
                return self.update_failure(&pool.template_hash, record_success).await;
            }
            Ok(summary) => (FailureKind::Start, describe_early_exit(&summary)),
            Err(error) => match error.code {
                ErrorCode::ArbiterUnavailable => return Err(error.into()),
                // That says nothing about the template, and the attempt of another keeper may succeed.
                ErrorCode::HostUnavailable if error.message.contains(PARTITION_NOTICE) => {
                    return Err(error.into());
                }
                ErrorCode::NoCapacity => (FailureKind::Capacity, error.message),
                _ => (FailureKind::Start, error.message),
            },
        };
        // The start of a match that was retired fails too, and so may a repetition after a success.
        if self.store.read_stored_lifecycle(name).await?.value.is_starting_in_pool() {
            self.record_failure(&pool.template_hash, kind, &reason).await?;
            self.store.shut_down_match(name, Lifecycle::is_starting_in_pool).await?;
        }
        Ok(())
    }

    async fn record_failure(
        &self,
        template_hash: &str,
        kind: FailureKind,
        reason: &str,
    ) -> Result<(), StoreError> {
        tracing::warn!(pool = self.pool, reason, "a match of a pool has failed");
        self.update_failure(template_hash, |it| it.record_failure(kind, reason, read_wall_time()))
            .await
    }

    /// Applies `change` to the pool if it still has the template.
    async fn update_failure(
        &self,
        template_hash: &str,
        change: impl Fn(&mut PoolRecord),
    ) -> Result<(), StoreError> {
        let arbiter = &self.store.advisory_arbiter;
        let mut stored = arbiter.get_record::<PoolRecord>(&self.pool).await?;
        while let Some(pool) = stored.filter(|pool| pool.value.template_hash == template_hash) {
            let mut next = pool.value.clone();
            change(&mut next);
            if next == pool.value {
                break;
            }
            let current = arbiter.compare_and_swap(&self.pool, pool.revision, &next).await?;
            stored = current.filter(|current| current.value != next);
        }
        Ok(())
    }

    async fn retire_match(&self, pool_revision: Revision, name: &str) -> Result<(), StoreError> {
        let current = self.store.read_stored_lifecycle(name).await?;
        let lifecycle = &current.value;
        if lifecycle.slot.is_some() && matches!(lifecycle.phase, Phase::Starting | Phase::Ready) {
            let mut transaction = self.store.arbiter.begin_transaction();
            // A keeper that was paused must not retire the matches of a later template.
            transaction.require_revision::<PoolRecord>(&self.pool, pool_revision);
            // A match that has returned to its pool keeps the results of its games, and its idempotency keys.
            let is_retired = lifecycle.allocated_at.is_none();
            let next = Lifecycle { phase: Phase::Shutdown, is_retired, ..lifecycle.clone() };
            self.store.commit_lifecycle(transaction, name, &current, next).await?;
        }
        Ok(())
    }

    /// Frees the slot once the match cannot run any more. The record of one that has failed stays, with its output.
    async fn finish_match(&self, name: &str) -> Result<(), StoreError> {
        let (arbiter, started_at) = (&self.store.advisory_arbiter, Instant::now());
        loop {
            let current = self.store.read_stored_lifecycle(name).await?;
            let Lifecycle { phase: Phase::Shutdown, slot: Some(_), origin: Some(origin), .. } =
                &current.value
            else {
                return Ok(());
            };
            let mut transaction = arbiter.begin_transaction();
            match self.fleet.find_match(name).await? {
                None => {
                    if arbiter.prevent_creation::<MatchRecord>(name).await? {
                        delete_lifecycle(&mut transaction, name, &current);
                        arbiter.commit_transaction(transaction).await?;
                    }
                }
                Some(summary)
                    if current.value.is_stop_pending(started_at.elapsed())
                        && !is_over(&summary) =>
                {
                    sleep(PLAN_INTERVAL).await;
                }
                Some(summary) if summary.ended_at.is_none() || current.value.is_retired => {
                    match self.fleet.stop_match(&summary, current.value.is_retired).await {
                        // Another keeper has removed it.
                        Err(error) if error.code == ErrorCode::NotFound => {}
                        result => result?,
                    }
                }
                Some(summary) => {
                    let times = current.value.ready_at.zip(summary.ended_at.map(Into::into));
                    if summary.state == MatchState::Ended
                        && times.is_some_and(|(from, to)| {
                            measure_distance(from, to) < MIN_READY_DURATION
                        })
                    {
                        let reason = describe_early_exit(&summary);
                        self.record_failure(&origin.template_hash, FailureKind::EarlyExit, &reason)
                            .await?;
                    }
                    let match_id = Some(parse_match_id(&summary)?);
                    let next =
                        Lifecycle { match_id, slot: None, ready_at: None, ..current.value.clone() };
                    self.store.commit_lifecycle(transaction, name, &current, next).await?;
                }
            }
        }
    }

    async fn release_match(&self, name: &str) -> Result<(), StoreError> {
        let current = self.store.read_stored_lifecycle(name).await?;
        if current.value.is_unverified && current.value.slot.is_some() {
            let transaction = self.store.arbiter.begin_transaction();
            self.store.commit_lifecycle(transaction, name, &current, current.value.clone()).await?;
        }
        Ok(())
    }

    /// Shuts down those of the next few ready matches that are over.
    async fn check_matches(
        &self,
        slots: &[ListedSlot],
        unreachable: &UnreachableMatches,
        offset: usize,
    ) -> Result<(), StoreError> {
        let slots =
            slots.iter().filter(|it| matches!(it.slot.phase, Phase::Ready | Phase::Reserved));
        let mut names = Vec::from_iter(slots.map(|it| it.slot.match_name.as_str()));
        names.retain(|name| !unreachable.contains(*name));
        let mut checks = Vec::new();
        for index in offset..offset + CHECKED_MATCH_COUNT.min(names.len()) {
            let name = names[index % names.len()];
            checks.push(async move {
                if self.fleet.find_match(name).await?.is_none_or(|summary| is_over(&summary)) {
                    self.store.remove_from_pool(name).await?;
                }
                Ok(())
            });
        }
        join_all(checks).await.into_iter().collect()
    }
}

fn describe_early_exit(MatchInfo { name, exit_status, .. }: &MatchInfo) -> String {
    let ending = exit_status.as_ref().map_or("was lost".into(), ToString::to_string);
    format!("match {name} {ending} before it was allocated; see `understudy match logs {name}`")
}

impl MatchStore {
    async fn read_stored_lifecycle(&self, name: &str) -> Result<Versioned<Lifecycle>, StoreError> {
        read_or_default(&self.advisory_arbiter, name).await
    }

    /// Lets the pool of the match `name`, which is over, replace it. It does nothing to an allocated match.
    pub async fn remove_from_pool(&self, name: &str) -> Result<(), StoreError> {
        let is_warm = |it: &Lifecycle| {
            it.slot.is_some() && matches!(it.phase, Phase::Ready | Phase::Reserved)
        };
        self.shut_down_match(name, is_warm).await
    }

    /// Shuts down an unallocated match that the caller is about to stop, so that no allocation takes it meanwhile.
    /// Its pool replaces it at once, and stops it too if it still runs after `timeout`.
    pub async fn withdraw_match(
        &self,
        name: &str,
        id: MatchId,
        timeout: Duration,
    ) -> Result<(), StoreError> {
        let shut_down = |lifecycle: &mut Lifecycle| {
            if matches!(lifecycle.phase, Phase::Starting | Phase::Ready | Phase::Reserved)
                && lifecycle.slot.is_some()
            {
                lifecycle.slot = lifecycle.origin.as_ref().map(|it| it.format_slot_name(name));
                (lifecycle.phase, lifecycle.ready_at) = (Phase::Shutdown, None);
                lifecycle.stop_timeout = Some(timeout);
            }
            Ok::<_, StoreError>(())
        };
        self.update_lifecycle(name, id, shut_down).await.map(drop)
    }

    async fn shut_down_match(
        &self,
        name: &str,
        is_selected: fn(&Lifecycle) -> bool,
    ) -> Result<(), StoreError> {
        loop {
            let current = self.read_stored_lifecycle(name).await?;
            if !is_selected(&current.value) {
                return Ok(());
            }
            let next = Lifecycle { phase: Phase::Shutdown, ..current.value.clone() };
            self.commit_lifecycle(self.arbiter.begin_transaction(), name, &current, next).await?;
        }
    }
}
