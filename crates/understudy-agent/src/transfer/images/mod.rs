//! Gets a container image from other hosts if they have it, and else from its source.
//!
//! Only an API request reaches a source. A replica needs an image that some host has run, so no failover
//! waits for a registry.

mod exchange;
mod pull;

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use understudy_images::ImageKey;
use understudy_protocol::files::ContentReference;

pub(crate) use self::exchange::serve_image;
pub(crate) use self::pull::start_pull;
use crate::disk::start_file_operation;
use crate::host::Host;

const EVICTION_INTERVAL: Duration = Duration::from_secs(5);

/// An image stays at least this long after a use, which covers the time from a pull to the start of its match.
const MIN_IDLE_TIME: Duration = Duration::from_secs(10);

/// The time until this host asks again for the files of a tree that no host had.
const SEARCH_RETRY_DELAY: Duration = Duration::from_secs(60);

/// Makes this host hold all files of the image with `tree`, as far as other hosts have them.
pub(crate) async fn complete_image(
    host: &Arc<Host>,
    tree: &ContentReference,
) -> anyhow::Result<()> {
    let failed_searches = &host.images.failed_searches;
    failed_searches.lock().retain(|_, failed_at| failed_at.elapsed() < SEARCH_RETRY_DELAY);
    if failed_searches.lock().contains_key(&tree.hash) {
        return Ok(());
    }
    // A match whose unopened files are lost still needs its copies.
    if start_pull(host, ImageKey::Tree(tree.hash), None).wait_for_image().await?.is_none() {
        tracing::warn!(tree = %tree.hash, "no host has all files of the image of a running match");
        failed_searches.lock().insert(tree.hash, Instant::now());
    }
    Ok(())
}

/// Keeps the unused images within their size, and removes all of them while the disk is nearly full.
pub(crate) async fn run_image_eviction(host: Arc<Host>) {
    loop {
        tokio::time::sleep(EVICTION_INTERVAL).await;
        let mut used_trees = HashSet::new();
        if !host.images.store.list_images().is_empty() {
            let hosted = host.list_hosted_contents().await;
            let contents = hosted.iter().flat_map(|contents| contents.iter());
            used_trees.extend(contents.filter(|it| it.is_image_tree()).map(|it| it.hash));
        }
        let lacks_space = host.load.lacks_disk_space.load(Ordering::Relaxed);
        let max_bytes = if lacks_space { 0 } else { host.images.cache_bytes };
        let store = host.images.store.clone();
        let eviction = start_file_operation(Arc::default(), move |_| {
            store.evict_images(&used_trees, MIN_IDLE_TIME, max_bytes);
            anyhow::Ok(())
        });
        if let Err(error) = eviction.await {
            tracing::warn!("cannot evict images: {error:#}");
        }
    }
}
