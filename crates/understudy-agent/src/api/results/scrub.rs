//! Reads the stored results back slowly, so that damage is repaired before that of other copies adds to it.
//!
//! Each host checks only its own copies, and sends no request unless it finds damage.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::api::ApiState;
use crate::disk::start_file_operation;
use crate::membership::FaultSource;

/// The bounds of the interval between the starts of two passes. It is a quarter of the retention time.
const MIN_SCRUB_INTERVAL: Duration = Duration::from_secs(10);
const MAX_SCRUB_INTERVAL: Duration = Duration::from_hours(24);

/// A tenth of the throughput of a rotating disk.
const SCRUB_BYTES_PER_SECOND: f64 = (16 << 20) as f64;

/// The further delay after each read, which limits those of small files.
const READ_DELAY: Duration = Duration::from_millis(2);

const FAULT_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Scrubs all copies periodically, and whenever a fault of the disk begins or ends. It never returns.
pub(super) async fn run_scrubs(state: Arc<ApiState>) {
    let membership = state.node.get_membership();
    let retention = Duration::from_secs(membership.get_local_record().retention_seconds);
    let interval = (retention / 4).clamp(MIN_SCRUB_INTERVAL, MAX_SCRUB_INTERVAL);
    let (mut had_fault, mut started_at) = (false, Instant::now());
    loop {
        while started_at.elapsed() < interval
            && membership.has_fault(FaultSource::Disk) == had_fault
        {
            sleep(FAULT_POLL_INTERVAL).await;
        }
        (had_fault, started_at) = (membership.has_fault(FaultSource::Disk), Instant::now());
        for copy in state.node.get_results().store.list_copies() {
            let match_id = copy.get_id();
            let delay_read = |byte_count| {
                let delay = Duration::from_secs_f64(byte_count as f64 / SCRUB_BYTES_PER_SECOND);
                thread::sleep(delay + READ_DELAY);
            };
            // Without a timeout, a hung disk blocks only this one thread.
            let scrub = start_file_operation(Arc::default(), move |_| copy.scrub_copy(&delay_read));
            if let Err(error) = scrub.await {
                tracing::debug!(%match_id, "cannot scrub the results: {error:#}");
            }
        }
    }
}
