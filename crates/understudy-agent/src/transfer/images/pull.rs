//! One pull of an image: from the hosts that hold parts of it, or else from its source.
//!
//! A host announces its pull before it asks the others, and waits for any pull that began earlier. So of many
//! hosts that need a new image at once, only the first asks the registry, as far as their clocks agree.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use futures_util::future::ready;
use futures_util::{FutureExt, StreamExt, stream};
use understudy_images::{
    ImageKey, ImageReference, ImageSource, ImportProgress, StoredImage, import_image,
};
use understudy_protocol::ids::AgentId;
use understudy_protocol::time::WallTime;

use super::exchange::{Download, PeerAnswer, ask_peer};
use crate::clock::read_wall_time;
use crate::host::Host;
use crate::transfer::peers::list_peers;
use crate::transfer_state::images::Pull;

const QUERY_CONCURRENCY: usize = 8;

/// Once a host has a reason to wait, it asks only this many further hosts in that round.
const MAX_FURTHER_QUERY_COUNT: usize = 16;

const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// It exceeds the timeouts of a request to a registry.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);

/// The nice value of the threads that decompress layers beside running matches.
const IMPORT_NICENESS: i32 = 10;

/// Returns the pull of the image with `key`, which is complete if this host holds it. A new pull turns to
/// `source` if the other hosts fail.
pub(crate) fn start_pull(host: &Arc<Host>, key: ImageKey, source: Option<ImageReference>) -> Pull {
    let (started_at, progress) = (read_wall_time(), Arc::<ImportProgress>::default());
    if let Some(image) = host.images.store.find_image(&key) {
        return Pull { started_at, progress, result: ready(Ok(Some(image))).boxed().shared() };
    }
    let mut pulls = host.images.pulls.lock();
    let pull = pulls.entry(key.clone()).or_insert_with(|| {
        let task = PullTask { host: host.clone(), key, started_at, progress: progress.clone() };
        let result = tokio::spawn(async move {
            let result = task.acquire_image(source).await.map_err(|error| format!("{error:#}"));
            task.host.images.pulls.lock().remove(&task.key);
            result
        });
        let result = result.map(|result| result.map_err(|error| error.to_string())?);
        Pull { started_at, progress, result: result.boxed().shared() }
    });
    pull.clone()
}

enum SearchResult {
    Found(Box<Download>),
    /// A holder is busy, or another pull began earlier.
    Pending,
    /// The error is that of a member of this host's cell that has not answered.
    Absent(Option<anyhow::Error>),
}

struct PullTask {
    host: Arc<Host>,
    key: ImageKey,
    started_at: WallTime,
    progress: Arc<ImportProgress>,
}

impl PullTask {
    async fn acquire_image(
        &self,
        source: Option<ImageReference>,
    ) -> anyhow::Result<Option<Arc<StoredImage>>> {
        let (mut failed_agents, mut peer_error) = (HashSet::new(), None);
        // An incomplete image is not evicted while this refers to it.
        let mut partial_image = None;
        loop {
            if let Some(image) = self.host.images.store.find_image(&self.key) {
                return Ok(Some(image));
            }
            match self.search_peers(&failed_agents).await {
                SearchResult::Found(download) => {
                    let peer = download.get_peer().clone();
                    let result =
                        download.fetch_blobs(&self.host, &mut partial_image, &self.progress);
                    if let Err(error) = result.await {
                        tracing::warn!(source = peer.name, "cannot copy an image: {error:#}");
                        failed_agents.insert(peer.agent);
                        peer_error =
                            Some(error.context(format!("cannot copy it from host {}", peer.name)));
                    }
                }
                SearchResult::Pending => tokio::time::sleep(RETRY_INTERVAL).await,
                SearchResult::Absent(error) => {
                    peer_error = peer_error.or(error);
                    break;
                }
            }
        }
        let (Some(source), ImageKey::Digest(digest)) = (source, &self.key) else {
            return peer_error.map_or(Ok(None), Err);
        };
        let result = self.import_source(source, digest.clone()).await;
        result.map(Some).map_err(|error| match peer_error {
            Some(peer_error) => anyhow!("{peer_error:#}; {error:#}"),
            None => error,
        })
    }

    async fn search_peers(&self, failed_agents: &HashSet<AgentId>) -> SearchResult {
        let mut peers = list_peers(&self.host);
        peers.retain(|peer| !failed_agents.contains(&peer.identity.agent));
        fastrand::shuffle(&mut peers);
        let queries = peers
            .into_iter()
            .map(|peer| async move { (ask_peer(&self.host, &peer, &self.key).await, peer) });
        let mut answers = stream::iter(Vec::from_iter(queries)).buffer_unordered(QUERY_CONCURRENCY);
        let (mut result, mut further_query_count) = (SearchResult::Absent(None), 0);
        while further_query_count < MAX_FURTHER_QUERY_COUNT
            && let Some((answer, peer)) = answers.next().await
        {
            match answer {
                Ok(PeerAnswer::Serving(download)) => return SearchResult::Found(download),
                Ok(PeerAnswer::Busy) => result = SearchResult::Pending,
                Ok(PeerAnswer::Pulling(started_at, (completed_bytes, total_bytes)))
                    if (started_at, peer.identity.agent)
                        < (self.started_at, self.host.identity.agent) =>
                {
                    self.progress.start_transfer(total_bytes);
                    self.progress.add_bytes(completed_bytes);
                    result = SearchResult::Pending;
                }
                Err(error) if peer.is_monitored && !matches!(result, SearchResult::Pending) => {
                    let error =
                        error.context(format!("host {} did not answer", peer.identity.name));
                    result = SearchResult::Absent(Some(error));
                }
                _ => {}
            }
            further_query_count += usize::from(matches!(result, SearchResult::Pending));
        }
        result
    }

    async fn import_source(
        &self,
        reference: ImageReference,
        digest: String,
    ) -> anyhow::Result<Arc<StoredImage>> {
        tracing::info!(%reference, digest, "pulling an image from its source");
        let (host, progress) = (self.host.clone(), self.progress.clone());
        let (sender, mut result) = tokio::sync::oneshot::channel();
        // The priority cannot be raised again, so the thread is not one of a pool.
        let thread = std::thread::Builder::new().name("image-import".into()).spawn(move || {
            let _ = rustix::process::nice(IMPORT_NICENESS);
            let source = ImageSource::open_reference(&reference, &host.images.source_options);
            let import = |source| import_image(&source, &digest, &host.images.store, &progress);
            let _ = sender.send(source.and_then(import));
        });
        thread.context("cannot start a thread")?;
        loop {
            let byte_counts = self.progress.get_byte_counts();
            // Other hosts wait for this pull, so a hung disk or credential helper must end it.
            match tokio::time::timeout(STALL_TIMEOUT, &mut result).await {
                Ok(result) => return result?,
                Err(_) if self.progress.get_byte_counts() != byte_counts => {}
                Err(_) => bail!("its source made no progress for {STALL_TIMEOUT:?}"),
            }
        }
    }
}
