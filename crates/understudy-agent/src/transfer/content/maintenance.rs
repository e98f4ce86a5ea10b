//! Keeps the content cache within its budget, and replaces the damaged entries that matches use.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Context;
use futures_util::StreamExt;
use understudy_network::link::Priority;
use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::ContentHash;

use super::ContentSource;
use super::holders::find_holders;
use crate::disk::start_file_operation;
use crate::host::Host;

const CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// An entry stays this long after a use, which covers the time from its import to its log record.
const MIN_IDLE_TIME: Duration = Duration::from_secs(15);

/// The time until a repair that has failed is repeated.
const REPAIR_RETRY_DELAY: Duration = Duration::from_secs(30);

/// Returns the entries that the matches of this host need, or `None` while some of them are being listed.
async fn list_used_entries(host: &Host) -> Option<HashSet<ContentHash>> {
    let hosted = host.list_hosted_contents().await;
    let mut hashes: HashSet<_> = hosted.iter().flat_map(|it| it.iter()).map(|it| it.hash).collect();
    for copy in host.tree_copies.0.lock().values() {
        hashes.extend(copy.try_lock().ok()?.differences.iter().map(|it| it.hash));
    }
    Some(hashes)
}

pub(crate) async fn run_cache_eviction(host: Arc<Host>) {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        // It covers the entries that come into use while the disk delays the eviction.
        let (lease, cache) = (host.content_cache.create_lease(), host.content_cache.clone());
        let Some(in_use) = list_used_entries(&host).await else { continue };
        let lacks_space = host.load.lacks_disk_space.load(Ordering::Relaxed);
        let eviction = start_file_operation(Arc::default(), move |_| {
            let _lease = lease;
            cache.evict_unused(&in_use, MIN_IDLE_TIME, lacks_space)
        });
        if let Err(error) = eviction.await {
            tracing::warn!("cannot evict unused content: {error:#}");
        }
    }
}

pub(crate) async fn run_cache_repair(host: Arc<Host>) {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let hosted = host.list_hosted_contents().await;
        let contents: BTreeSet<_> = hosted.iter().flat_map(|contents| contents.iter()).collect();
        let mut has_failed = false;
        for content in contents.into_iter().filter(|it| host.content_cache.has_damaged_entry(it)) {
            if let Err(error) = repair_content(&host, content).await {
                tracing::warn!(hash = %content.hash, "cannot replace damaged content: {error:#}");
                has_failed = true;
            }
        }
        if has_failed {
            tokio::time::sleep(REPAIR_RETRY_DELAY).await;
        }
    }
}

async fn repair_content(host: &Arc<Host>, content: &ContentReference) -> anyhow::Result<()> {
    let holder = find_holders(host, content, Priority::Staging).next().await;
    let holder = holder.context("no other host has it")?;
    ContentSource::new(host, holder, Priority::Staging).acquire_content(content).await
}
