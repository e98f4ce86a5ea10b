//! Verifies the cached content that a follower reuses, and acquires damaged entries again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::Semaphore;
use tokio::time::timeout;
use understudy_protocol::files::ContentReference;
use understudy_supervisor::Progress;

use super::{ContentSource, Priority};
use crate::disk::{FILE_TIMEOUT, start_file_operation, wait_with_progress};

/// A background verification skips the entries that were verified within this time.
const BACKGROUND_INTERVAL: Duration = Duration::from_secs(60);

/// The bound on running background verifications. A further one is dropped after [`FILE_TIMEOUT`].
static BACKGROUND_PERMITS: Semaphore = Semaphore::const_new(1);

impl ContentSource {
    /// Makes the damaged entries of `contents` count as absent.
    pub(super) async fn verify_contents(
        &self,
        contents: Arc<Vec<ContentReference>>,
    ) -> anyhow::Result<()> {
        let progress = Arc::<Progress>::default();
        let verification = self.start_verification(contents, Instant::now(), progress.clone());
        wait_with_progress(verification, &progress, FILE_TIMEOUT).await?
    }

    /// Starts a task that replaces the damaged entries of `contents`, which the cache holds.
    pub(super) fn spawn_verification(&self, contents: Arc<Vec<ContentReference>>) {
        let Some(min_start_time) = Instant::now().checked_sub(BACKGROUND_INTERVAL) else { return };
        let source = Self { priority: Priority::Staging, ..self.clone() };
        let repair = async move {
            let Ok(permit) = timeout(FILE_TIMEOUT, BACKGROUND_PERMITS.acquire()).await else {
                return Ok(());
            };
            source.start_verification(contents.clone(), min_start_time, Arc::default()).await?;
            drop(permit);
            for content in contents.iter() {
                source.acquire_content(content).await?;
            }
            anyhow::Ok(())
        };
        tokio::spawn(async move {
            if let Err(error) = repair.await {
                tracing::warn!("cannot verify or replace cached content: {error:#}");
            }
        });
    }

    fn start_verification(
        &self,
        contents: Arc<Vec<ContentReference>>,
        min_start_time: Instant,
        progress: Arc<Progress>,
    ) -> impl Future<Output = anyhow::Result<()>> {
        let cache = self.host.content_cache.clone();
        start_file_operation(progress, move |progress| {
            (contents.iter())
                .try_for_each(|it| cache.verify_content(it, min_start_time, progress).map(drop))
        })
    }
}
