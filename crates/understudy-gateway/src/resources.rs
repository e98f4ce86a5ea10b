//! What all matches of one gateway share.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::task::TaskTracker;
use understudy_operator::gateway::GatewayLimits;
use understudy_protocol::destination::FailureCause;
use understudy_protocol::program::Transport;

use crate::lookups::Lookups;
use crate::metrics::Metrics;

/// A match may hold at most this multiple of the free buffer space. So those whose backends have stalled
/// reach their share while there is room for the others.
const BUFFER_SHARE_FACTOR: usize = 3;

/// The size of the default `net.ipv4.ip_local_port_range`.
const DEFAULT_PORT_COUNT: u64 = 28_232;

/// The ephemeral UDP ports that are left for lookups and for other processes.
const SPARE_PORT_COUNT: u64 = 512;

fn count_ephemeral_ports() -> Option<u64> {
    let text = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let mut ports = text.split_whitespace().map(|port| port.parse::<u64>().ok());
    let (first_port, last_port) = (ports.next()??, ports.next()??);
    (last_port + 1).checked_sub(first_port)
}

/// The limits, the tasks and the metrics of one gateway.
#[derive(Debug)]
pub struct Resources {
    pub(crate) match_permits: Arc<Semaphore>,
    connection_permits: Arc<Semaphore>,
    /// A UDP flow takes an ephemeral port, which the session of a match and a lookup need too.
    flow_permits: Arc<Semaphore>,
    buffer_permits: Arc<Semaphore>,
    /// The sessions and the connections. A connection outlives its session while it has data to write.
    pub(crate) tasks: TaskTracker,
    pub(crate) lookups: Lookups,
    pub(crate) metrics: Metrics,
}

impl Resources {
    /// Creates the resources of a gateway with `limits`.
    pub fn new(limits: &GatewayLimits) -> Arc<Self> {
        Self::with_port_count(limits, count_ephemeral_ports().unwrap_or(DEFAULT_PORT_COUNT))
    }

    /// Does the same on a host with `port_count` ephemeral ports.
    pub(crate) fn with_port_count(limits: &GatewayLimits, port_count: u64) -> Arc<Self> {
        let reserved_count =
            (u64::from(limits.match_capacity.get()) + SPARE_PORT_COUNT).min(port_count / 2);
        let create_permits =
            |count: u64| Arc::new(Semaphore::new((count as usize).min(Semaphore::MAX_PERMITS)));
        Arc::new(Self {
            match_permits: create_permits(limits.match_capacity.get().into()),
            connection_permits: create_permits(limits.connection_capacity.get().into()),
            flow_permits: create_permits(port_count - reserved_count),
            buffer_permits: create_permits(limits.buffer_capacity.as_u64()),
            tasks: TaskTracker::new(),
            lookups: Lookups::default(),
            metrics: Metrics::new(limits),
        })
    }

    /// Waits until every session has ended and every connection has written its data.
    pub async fn wait_for_tasks(&self) {
        self.tasks.close();
        self.tasks.wait().await;
    }

    pub(crate) fn reserve_connection(
        &self,
        transport: Transport,
    ) -> Result<(OwnedSemaphorePermit, Option<OwnedSemaphorePermit>), FailureCause> {
        let acquire_permit = |permits: &Arc<Semaphore>| {
            permits.clone().try_acquire_owned().map_err(|_| FailureCause::ConnectionLimit)
        };
        let flow_permit = (transport == Transport::Udp).then(|| acquire_permit(&self.flow_permits));
        Ok((acquire_permit(&self.connection_permits)?, flow_permit.transpose()?))
    }

    /// Reserves `byte_count` bytes of buffer space for a match that holds `held_bytes`.
    pub(crate) fn reserve_buffer(
        &self,
        byte_count: u32,
        held_bytes: usize,
    ) -> Option<OwnedSemaphorePermit> {
        if held_bytes / BUFFER_SHARE_FACTOR > self.buffer_permits.available_permits() {
            return None;
        }
        self.buffer_permits.clone().try_acquire_many_owned(byte_count).ok()
    }

    /// Returns the metrics in the OpenMetrics text format.
    pub(crate) fn encode_metrics(&self) -> String {
        self.metrics.encode_text([
            self.match_permits.available_permits(),
            self.connection_permits.available_permits(),
            self.buffer_permits.available_permits(),
        ])
    }
}
