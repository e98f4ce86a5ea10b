//! Gives a host the runtime executable of a match that another release has started.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use understudy_network::link::{Link, Priority};
use understudy_protocol::ids::ContentHash;
use understudy_supervisor::{MatchProcess, RuntimeExecutable, SnapshotPort};

use super::messages::{Request, RuntimeSource};
use crate::disk::run_blocking;
use crate::host::Host;

/// The limit for a download of about 3 MB, and for the wait for another from the same host.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(10);

impl RuntimeSource {
    /// Names the runtime of the process behind `snapshots`, which runs on `host`.
    pub fn new(host: &Host, snapshots: &SnapshotPort) -> Self {
        Self { hash: snapshots.get_runtime().get_hash(), host: host.identity.clone() }
    }

    /// Starts a process with this runtime on `host`, after a download if `host` lacks it.
    pub async fn spawn_process(&self, host: &Arc<Host>) -> anyhow::Result<MatchProcess> {
        let runtime = match host.launcher.get_runtimes().find_runtime(&self.hash) {
            Some(runtime) => runtime,
            None => {
                (async { tokio::time::timeout(DOWNLOAD_TIMEOUT, self.fetch_runtime(host)).await? })
                    .await
                    .with_context(|| {
                        format!("cannot fetch runtime {} from host {}", self.hash, self.host.name)
                    })?
            }
        };
        let host = host.clone();
        run_blocking(move || host.launcher.spawn_with_runtime(runtime)).await
    }

    async fn fetch_runtime(&self, host: &Arc<Host>) -> anyhow::Result<Arc<RuntimeExecutable>> {
        // The transfers from one host share a download. A silent host delays only its own.
        let _guard = host.scheduler.runtime_downloads.lock_key(self.host.agent).await;
        let hash = self.hash;
        if let Some(runtime) = host.launcher.get_runtimes().find_runtime(&hash) {
            return Ok(runtime);
        }
        let mut link = host.links.open_link(&self.host, Priority::Seeding).await?;
        link.send_message(&Request::FetchRuntime(hash)).await?;
        let bytes = link.receive_frame().await?;
        host.links.release_link(link);
        tracing::info!(%hash, source_host = self.host.name, "fetched the runtime of another build");
        let host = host.clone();
        run_blocking(move || host.launcher.get_runtimes().insert_runtime(hash, &bytes)).await
    }
}

/// Answers [`Request::FetchRuntime`] with one frame.
pub(super) async fn send_runtime(
    host: &Host,
    link: &mut Link,
    hash: ContentHash,
) -> anyhow::Result<()> {
    let runtime = host.launcher.get_runtimes().find_runtime(&hash);
    let bytes = runtime.context("no process on this host has that runtime")?.read_bytes()?;
    Ok(link.send_frame(&bytes).await?)
}
