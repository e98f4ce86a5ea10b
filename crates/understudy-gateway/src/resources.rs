//! What all matches of one gateway share.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::task::TaskTracker;
use understudy_operator::gateway::GatewayLimits;
use understudy_protocol::destination::FailureCause;

use crate::lookups::Lookups;
use crate::metrics::Metrics;

/// A match may hold at most this multiple of the free buffer space. So those whose backends have stalled
/// reach their share while there is room for the others.
const BUFFER_SHARE_FACTOR: usize = 3;

/// The limits, the tasks and the metrics of one gateway.
#[derive(Debug)]
pub struct Resources {
    pub(crate) match_permits: Arc<Semaphore>,
    connection_permits: Arc<Semaphore>,
    buffer_permits: Arc<Semaphore>,
    /// The sessions and the connections. A connection outlives its session while it has data to write.
    pub(crate) tasks: TaskTracker,
    pub(crate) lookups: Lookups,
    pub(crate) metrics: Metrics,
}

impl Resources {
    /// Creates the resources of a gateway with `limits`.
    pub fn new(limits: &GatewayLimits) -> Arc<Self> {
        let create_permits =
            |count: u64| Arc::new(Semaphore::new((count as usize).min(Semaphore::MAX_PERMITS)));
        Arc::new(Self {
            match_permits: create_permits(limits.match_capacity.get().into()),
            connection_permits: create_permits(limits.connection_capacity.get().into()),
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

    pub(crate) fn reserve_connection(&self) -> Result<OwnedSemaphorePermit, FailureCause> {
        let permit = self.connection_permits.clone().try_acquire_owned();
        permit.map_err(|_| FailureCause::ConnectionLimit)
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
