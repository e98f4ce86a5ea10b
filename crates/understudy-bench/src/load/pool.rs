//! A pool of idle matches, and the allocations of a matchmaker beside a failure.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use tokio::time::{Instant, sleep_until};
use understudy_operator::ApiClient;
use understudy_operator::api::{
    AllocateRequest, CreatePoolRequest, IssueTokensRequest, StartMatchRequest,
};

use super::starter::retry_call;
use crate::wait::wait_until;

const POOL_NAME: &str = "warm";
const FILL_TIMEOUT: Duration = Duration::from_secs(120);

/// The allocations of one failure last this long. They take at most four fifths of the pool.
const ALLOCATION_DURATION: Duration = Duration::from_millis(800);

/// The pool and its matchmaker.
#[derive(Debug, Clone, Default, clap::Args)]
pub struct PoolOptions {
    /// Also keep a pool of this many idle matches, which the freeze omits
    #[arg(long = "warm", value_name = "N", requires = "warm_program", conflicts_with_all = ["fails_etcd_leader", "pause_duration", "second_death_delay"])]
    pub warm_count: Option<NonZeroU32>,
    /// The absolute path of their program, which listens on UDP port 7000
    #[arg(long, value_name = "PATH", requires = "warm_count")]
    pub warm_program: Option<String>,
    /// With --warm, allocate this many matches a second, from 0.3 s before each failure until 0.5 s after it
    #[arg(long, value_name = "N", default_value_t = 0, requires = "warm_count")]
    pub allocation_rate: u32,
    /// With --warm, cordon all hosts meanwhile, so that no start refills the pool
    #[arg(long = "without-refill", requires = "warm_count")]
    pub prevents_refill: bool,
}

/// The matches that one round of allocations has taken, and the latency of each in milliseconds.
pub struct Allocations {
    /// The names of the matches.
    pub names: BTreeSet<String>,
    /// Each counts from the time at which its request was due.
    pub latencies: Vec<f64>,
}

impl PoolOptions {
    /// Creates the pool unless it exists, and waits until it is full.
    pub async fn fill_pool(&self, client: &ApiClient) -> Result<()> {
        let Some(warm_count) = self.warm_count.map(NonZeroU32::get) else { return Ok(()) };
        ensure!(self.allocation_rate <= warm_count, "--allocation-rate must not exceed --warm");
        let template = StartMatchRequest {
            program: self.warm_program.clone().unwrap_or_default(),
            udp_ports: vec![7000],
            copy_count: Some(3),
            ..StartMatchRequest::default()
        };
        client
            .create_pool(&CreatePoolRequest { name: POOL_NAME.into(), warm_count, template })
            .await?;
        let check_pool = async || {
            let pool = client.get_pool(POOL_NAME).await?;
            ensure!(pool.ready_count == warm_count, "{pool:?}");
            Ok(())
        };
        wait_until(check_pool, FILL_TIMEOUT).await
    }

    /// Cordons or uncordons the hosts `names`, if the options ask for that.
    pub async fn set_cordons(
        &self,
        client: &ApiClient,
        names: &[String],
        is_cordoned: bool,
    ) -> Result<()> {
        for name in names.iter().filter(|_| self.prevents_refill) {
            retry_call(async || client.set_cordoned(name, is_cordoned).await).await?;
        }
        Ok(())
    }

    /// Allocates through `agents` in turn for 0.8 s, and checks each answer.
    pub async fn allocate_matches(&self, agents: &[ApiClient]) -> Result<Allocations> {
        let (started_at, key_prefix) = (Instant::now(), fastrand::u64(..));
        let allocate_match = async |index: u32| {
            let due_at = started_at + Duration::from_secs(1) * index / self.allocation_rate;
            sleep_until(due_at).await;
            let key = format!("{key_prefix}-{index}");
            let request = AllocateRequest {
                labels: [("lobby".into(), key.clone())].into(),
                tokens: Some(IssueTokensRequest { count: 2, ..IssueTokensRequest::default() }),
                ..AllocateRequest::default()
            };
            let agent = &agents[index as usize % agents.len()];
            let allocation =
                retry_call(async || agent.allocate_match(POOL_NAME, &key, &request).await).await?;
            ensure!(allocation.summary.labels == request.labels && allocation.tokens.len() == 2);
            Ok((allocation.summary.name, due_at.elapsed().as_secs_f64() * 1e3))
        };
        let count = (ALLOCATION_DURATION * self.allocation_rate).as_secs() as u32;
        let results = try_join_all((0..count).map(allocate_match)).await?;
        let (names, latencies): (BTreeSet<_>, Vec<_>) = results.into_iter().unzip();
        ensure!(names.len() == latencies.len(), "a match was allocated twice");
        Ok(Allocations { names, latencies })
    }
}
