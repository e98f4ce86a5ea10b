//! The registered gateways, and those that have failed lately.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;
use understudy_arbiter::{Arbiter, ArbiterError, ListOptions};
use understudy_protocol::gateway::GatewayRecord;
use understudy_protocol::ids::AgentId;
use understudy_protocol::records::HostIdentity;

/// The age up to which the list of gateways is used.
const MAX_LIST_AGE: Duration = Duration::from_secs(1);
const MAX_EMPTY_LIST_AGE: Duration = Duration::from_millis(200);

/// The interval of reads while the host has a replica with destinations, which may need a gateway in an
/// outage of the arbiter.
const REFRESH_INTERVAL: Duration = Duration::from_secs(10);

/// Keeps the list of gateways recent until its last clone is dropped.
pub(crate) type RefreshTask = Arc<AbortOnDropHandle<()>>;

/// For this long after a failed invitation or a timeout, all matches of the host prefer other gateways.
/// A dead one stays registered for less.
const AVOIDANCE_TIME: Duration = Duration::from_secs(15);

/// What this host knows of the gateways.
#[derive(Default)]
pub(crate) struct GatewayDirectory {
    /// The lock is held during a read, so that all matches share it.
    list: tokio::sync::Mutex<GatewayList>,
    /// Entries older than `AVOIDANCE_TIME` are removed on each choice.
    failure_times: Mutex<HashMap<AgentId, Instant>>,
    refresh_task: Mutex<Weak<AbortOnDropHandle<()>>>,
}

#[derive(Default)]
struct GatewayList {
    gateways: Vec<HostIdentity>,
    read_at: Option<Instant>,
}

/// Returns the identity under which a link reaches the gateway `name`.
fn create_identity(name: String, record: &GatewayRecord) -> HostIdentity {
    let GatewayRecord { agent, address } = *record;
    HostIdentity {
        agent,
        name,
        rack: String::new(),
        zone: None,
        peer_address: address,
        player_address: address,
    }
}

impl GatewayDirectory {
    /// Returns the task that reads the gateways from `arbiter`, and starts it on `runtime` if none runs.
    pub fn share_refresh_task(
        self: &Arc<Self>,
        arbiter: &Arbiter,
        runtime: &Handle,
    ) -> RefreshTask {
        let mut shared_task = self.refresh_task.lock();
        shared_task.upgrade().unwrap_or_else(|| {
            let task = runtime.spawn(self.clone().refresh_list(arbiter.clone()));
            let task = Arc::new(AbortOnDropHandle::new(task));
            *shared_task = Arc::downgrade(&task);
            task
        })
    }

    async fn refresh_list(self: Arc<Self>, arbiter: Arbiter) {
        loop {
            let result = self.list_gateways(&arbiter).await;
            let has_gateway = result.is_ok_and(|gateways| !gateways.is_empty());
            tokio::time::sleep(if has_gateway { REFRESH_INTERVAL } else { MAX_LIST_AGE }).await;
        }
    }

    pub fn record_failure(&self, gateway: AgentId) {
        self.failure_times.lock().insert(gateway, Instant::now());
    }

    /// Returns the registered gateways. While the arbiter is unavailable, those last read are returned.
    pub async fn list_gateways(
        &self,
        arbiter: &Arbiter,
    ) -> Result<Vec<HostIdentity>, ArbiterError> {
        let mut list = self.list.lock().await;
        let max_age = if list.gateways.is_empty() { MAX_EMPTY_LIST_AGE } else { MAX_LIST_AGE };
        if list.read_at.is_none_or(|read_at| read_at.elapsed() >= max_age) {
            let arbiter = arbiter.create_advisory_client();
            let result = arbiter.list_records::<GatewayRecord>(ListOptions::default()).await;
            list.read_at = Some(Instant::now());
            match result {
                // A gateway registers again only at its next renewal.
                Ok(listing)
                    if listing.records.is_empty() && arbiter.require_fleet_records().is_err() => {}
                Ok(listing) => {
                    let records = listing.records.into_iter();
                    list.gateways = records
                        .map(|(name, record)| create_identity(name, &record.value))
                        .collect();
                }
                Err(error) if list.gateways.is_empty() => return Err(error),
                Err(error) => tracing::debug!(%error, "reading the gateways failed"),
            }
        }
        Ok(list.gateways.clone())
    }

    /// Returns a random gateway among those that have not failed lately, or else the one that failed first.
    pub async fn choose_gateway(&self, arbiter: &Arbiter) -> Result<HostIdentity> {
        let mut gateways = self.list_gateways(arbiter).await?;
        fastrand::shuffle(&mut gateways);
        let mut failure_times = self.failure_times.lock();
        failure_times.retain(|_, failed_at| failed_at.elapsed() < AVOIDANCE_TIME);
        let gateway = gateways.into_iter().min_by_key(|it| failure_times.get(&it.agent).copied());
        gateway.ok_or_else(|| anyhow!("no gateway is registered"))
    }
}
