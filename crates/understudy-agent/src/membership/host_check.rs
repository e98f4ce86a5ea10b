//! Finds out whether this host can run matches, and reports a fault to the cluster while it cannot.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use tokio::sync::Mutex;
use understudy_supervisor::runner::probe_host;

use super::{FaultSource, Membership};

/// The mean interval between checks. One costs a few short-lived processes.
const CHECK_INTERVAL: Duration = Duration::from_secs(30);

/// The interval between checks while the host has a fault.
const RECOVERY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Runs a test program as a match, and restores its snapshots. The error names the cause.
pub(crate) async fn run_test_program(state_directory: &Path) -> anyhow::Result<()> {
    let directory = state_directory.join("probe");
    tokio::task::spawn_blocking(move || probe_host(&directory)).await?.with_context(|| {
        format!("a test program in state_directory {} failed", state_directory.display())
    })
}

pub(crate) struct HostChecker {
    /// Locked during a check, since all checks use one directory.
    state_directory: Mutex<PathBuf>,
    membership: Membership,
}

impl HostChecker {
    pub fn new(state_directory: PathBuf, membership: Membership) -> Self {
        Self { state_directory: Mutex::new(state_directory), membership }
    }

    /// Runs the test program, publishes the result, and returns the fault if there is one.
    pub async fn check_host(&self) -> Option<String> {
        let state_directory = self.state_directory.lock().await;
        let fault = run_test_program(&state_directory).await.err().map(|it| format!("{it:#}"));
        self.membership.set_fault(FaultSource::Processes, fault.clone());
        fault
    }

    /// Checks the host periodically, and more often after a fault has been reported.
    pub async fn run_periodic_checks(&self) {
        let mut remaining_time = CHECK_INTERVAL.mul_f64(0.5 + fastrand::f64());
        loop {
            tokio::time::sleep(RECOVERY_CHECK_INTERVAL).await;
            remaining_time = remaining_time.saturating_sub(RECOVERY_CHECK_INTERVAL);
            if remaining_time.is_zero() || self.membership.has_fault(FaultSource::Processes) {
                self.check_host().await;
                remaining_time = CHECK_INTERVAL;
            }
        }
    }
}
