//! Verifies the cached content that a follower reuses, and acquires damaged entries again.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::timeout;
use understudy_protocol::files::ContentReference;
use understudy_supervisor::{MAX_VERIFICATION_AGE, Progress};

use super::ContentSource;
use crate::disk::{FILE_TIMEOUT, start_file_operation, wait_with_progress};

/// How long a repair waits for the hashes of unchanged entries.
const REPAIR_VERIFICATION_TIMEOUT: Duration = Duration::from_millis(150);

/// The bound on running background verifications. A further one is dropped after [`FILE_TIMEOUT`].
static BACKGROUND_PERMITS: Semaphore = Semaphore::const_new(1);

impl ContentSource {
    /// Makes the damaged entries of `contents` count as absent. It reads an unchanged entry only if its
    /// verification has `max_age`.
    pub(super) async fn verify_contents(
        &self,
        contents: Arc<Vec<ContentReference>>,
        max_age: Duration,
    ) -> anyhow::Result<()> {
        let progress = Arc::<Progress>::default();
        let verification = self.start_verification(contents, max_age, progress.clone());
        wait_with_progress(verification, &progress, self.get_progress_timeout()).await?
    }

    /// Replaces the damaged entries of `contents`, which the cache holds. After
    /// [`REPAIR_VERIFICATION_TIMEOUT`] it returns, and continues in the background.
    pub(super) async fn replace_damaged_contents(&self, contents: Arc<Vec<ContentReference>>) {
        let source = self.clone();
        let repair = async move {
            let Ok(permit) = timeout(FILE_TIMEOUT, BACKGROUND_PERMITS.acquire()).await else {
                return Ok(());
            };
            (source.start_verification(contents.clone(), MAX_VERIFICATION_AGE, Arc::default()))
                .await?;
            drop(permit);
            for content in contents.iter() {
                source.acquire_content(content).await?;
            }
            anyhow::Ok(())
        };
        let task = tokio::spawn(async move {
            if let Err(error) = repair.await {
                tracing::warn!("cannot verify or replace cached content: {error:#}");
            }
        });
        let _ = timeout(REPAIR_VERIFICATION_TIMEOUT, task).await;
    }

    fn start_verification(
        &self,
        contents: Arc<Vec<ContentReference>>,
        max_age: Duration,
        progress: Arc<Progress>,
    ) -> impl Future<Output = anyhow::Result<()>> {
        let cache = self.host.content_cache.clone();
        start_file_operation(progress, move |progress| {
            contents.iter().try_for_each(|it| cache.verify_content(it, max_age, progress).map(drop))
        })
    }
}
