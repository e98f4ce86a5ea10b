//! Threads that get only the CPU time which no match needs. After a failure many spares are copied at
//! once, and at normal priority that delays the ticks of all matches on the hosts involved.

use std::io;
use std::sync::LazyLock;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};
use tokio_util::task::AbortOnDropHandle;
use understudy_core::replica::TransferKind;

/// Work that takes longer continues at normal priority, so that a saturated host still gets its spares.
const MAX_IDLE_PRIORITY_TIME: Duration = Duration::from_secs(3);

/// The transfers that a host sends and receives share these threads.
const THREAD_COUNT: usize = 3;

const THREAD_NAME: &str = "agent-copy";

static RUNTIME: LazyLock<io::Result<Runtime>> = LazyLock::new(|| {
    Builder::new_multi_thread()
        .worker_threads(THREAD_COUNT)
        .thread_name(THREAD_NAME)
        .on_thread_start(understudy_supervisor::use_idle_priority)
        .enable_all()
        .build()
});

/// A copy of a process with at most this much private memory takes a few milliseconds of CPU time, in about 20
/// handoffs between threads. On a busy host, each of those would wait far longer for an idle core.
const MAX_SMALL_COPY_BYTES: u64 = 4 << 20;

/// Returns whether a transfer of `kind` creates a member from a process with so few `private_bytes` that it needs
/// neither these threads nor a paced pass.
pub(super) fn is_small_copy(kind: TransferKind, private_bytes: u64) -> bool {
    kind != TransferKind::Staging && private_bytes <= MAX_SMALL_COPY_BYTES
}

/// Returns whether the caller runs on one of these threads.
pub(super) fn has_idle_priority() -> bool {
    std::thread::current().name() == Some(THREAD_NAME)
}

/// Runs `work` at idle priority. It must take no lock that a shard or the heartbeats need for long.
pub(super) async fn run_at_idle_priority<T: Send + 'static>(
    work: impl Future<Output = anyhow::Result<T>> + Send + 'static,
) -> anyhow::Result<T> {
    let runtime =
        RUNTIME.as_ref().map_err(|error| anyhow::anyhow!("cannot start threads: {error}"))?;
    let mut work = Box::pin(work);
    let task = runtime.spawn(async move {
        let result = tokio::time::timeout(MAX_IDLE_PRIORITY_TIME, &mut work).await;
        result.map_err(|_| work)
    });
    match AbortOnDropHandle::new(task).await? {
        Ok(result) => result,
        Err(work) => work.await,
    }
}
