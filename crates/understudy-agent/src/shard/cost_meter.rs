//! Measures what a third execution and what page staging would cost a primary, for `--spare auto`.

use std::sync::Arc;
use std::time::Duration;

use tokio_util::task::AbortOnDropHandle;
use understudy_core::replica::{Replica, ReplicaEvent};
use understudy_core::transfer::COST_MEASUREMENT_INTERVAL;
use understudy_protocol::time::HostTime;
use understudy_supervisor::MatchProcess;

use super::mailbox::Command;
use crate::host::{Host, run_blocking};

#[derive(Default)]
pub(super) struct CostMeter {
    /// The time of the latest measurement, and the CPU time of the process then.
    sample: (HostTime, Option<Duration>),
    page_count_task: Option<AbortOnDropHandle<()>>,
}

impl CostMeter {
    /// Reports the costs to `replica` when that is due.
    pub fn measure_costs(
        &mut self,
        now: HostTime,
        host: &Arc<Host>,
        replica: &mut Replica,
        process: &MatchProcess,
    ) {
        let (sampled_at, previous_time) = self.sample;
        if now - sampled_at < COST_MEASUREMENT_INTERVAL {
            return;
        }
        self.sample = (now, process.steps.read_cpu_time());
        let Some(cpu_time) =
            self.sample.1.zip(previous_time).map(|(time, earlier)| time.saturating_sub(earlier))
        else {
            return;
        };
        if !replica.record_core_share(cpu_time.div_duration_f32(now - sampled_at)) {
            return;
        }
        let size_bytes = process.snapshots.read_private_bytes();
        replica.choose_spare_mode(now, size_bytes, &mut host.scheduler.page_budget.lock());
        if self.page_count_task.as_ref().is_some_and(|task| !task.is_finished()) {
            return;
        }
        let (host, snapshots) = (host.clone(), process.snapshots.clone());
        let (match_id, id) = (replica.get_descriptor().id, replica.get_id());
        self.page_count_task =
            Some(AbortOnDropHandle::new(host.runtime.clone().spawn(async move {
                // The replica learns of a failed process from its steps.
                if let Ok(byte_count) = run_blocking(move || snapshots.count_written_bytes()).await
                {
                    let command = Command::Event(id, ReplicaEvent::WrittenBytes(byte_count));
                    host.get_mailbox(match_id).send_command(command).await;
                }
            })));
    }
}
