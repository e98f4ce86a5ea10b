//! Finds out whether this host can run matches, and reports a fault to the cluster while it cannot.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow};
use tokio::sync::Mutex;
use understudy_supervisor::runner::probe_host;

use super::{FaultSource, Membership};

/// The mean interval between checks. One costs a few short-lived processes.
const CHECK_INTERVAL: Duration = Duration::from_secs(30);

/// The interval between checks while the host has a fault.
const RECOVERY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The time after which a check has failed, such as on a hung disk.
const CHECK_TIMEOUT: Duration = Duration::from_secs(10);

/// Held by the thread that runs the test program, even past `CHECK_TIMEOUT`. All checks use one
/// directory, and a hung one must not accumulate threads.
static PROBE_LOCK: Mutex<()> = Mutex::const_new(());

/// Runs a test program as a match, and restores its snapshots. The error names the cause.
pub(crate) async fn run_test_program(state_directory: &Path) -> anyhow::Result<()> {
    let directory = state_directory.join("probe");
    let probe = async {
        let guard = PROBE_LOCK.lock().await;
        let task = tokio::task::spawn_blocking(move || {
            let _guard = guard;
            probe_host(&directory)
        });
        anyhow::Ok(task.await??)
    };
    let result = tokio::time::timeout(CHECK_TIMEOUT, probe).await;
    result.unwrap_or_else(|_| Err(anyhow!("it did not end within {CHECK_TIMEOUT:?}"))).with_context(
        || format!("a test program in state_directory {} failed", state_directory.display()),
    )
}

pub(crate) struct HostChecker {
    state_directory: PathBuf,
    membership: Membership,
}

impl HostChecker {
    pub fn new(state_directory: PathBuf, membership: Membership) -> Self {
        Self { state_directory, membership }
    }

    /// Runs the test program, publishes the result, and returns the fault if there is one.
    pub async fn check_host(&self) -> Option<String> {
        let fault = run_test_program(&self.state_directory).await.err().map(|it| format!("{it:#}"));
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
