//! Makes each host of a match hold its whole lazy tree: a file is either in the system directories of
//! the host, or in its cache. The files then outlive any failure that the match outlives.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures_util::{StreamExt, TryStreamExt, stream};
use understudy_network::link::Priority;
use understudy_protocol::files::ContentReference;

use super::ContentSource;
use super::holders::MAX_QUERY_FILE_COUNT;
use crate::disk::{FILE_TIMEOUT, run_file_operation};
use crate::host::Host;
use crate::transfer::images::complete_image;
use crate::transfer::peers::{Peer, list_peers};
use crate::transfer_state::tree_copies::TreeCopy;

const COMPLETION_INTERVAL: Duration = Duration::from_secs(5);

/// The interval at which a host looks for a package upgrade, while other hosts may still have the old files.
/// With 15,000 system directories that takes 0.1 s of CPU time.
const DIRECTORY_CHECK_INTERVAL: Duration = Duration::from_secs(15);

/// The interval at which it also looks for writes to existing files.
const FILE_CHECK_INTERVAL: Duration = Duration::from_secs(300);

/// The time until a host asks again for files that no other had.
const SEARCH_RETRY_DELAY: Duration = Duration::from_secs(60);

/// The age of the checks of its directories and of its files with which a host may become a member. They bound
/// the CPU time that a series of transfers costs to about a fifth of a core.
const MAX_DIRECTORY_CHECK_AGE: Duration = Duration::from_secs(1);
const MAX_FILE_CHECK_AGE: Duration = Duration::from_secs(10);

const DOWNLOAD_CONCURRENCY: usize = 4;

/// Compares the system tree of this host with its files, before it gets a replica of a match of `match_age`. A host
/// without replicas makes no other check, so it may have been upgraded long ago.
pub(super) async fn check_own_tree(host: &Host, match_age: Duration) -> anyhow::Result<()> {
    let system_files = host.system_files.clone();
    run_file_operation(FILE_TIMEOUT, move |progress| {
        let requested_at = Instant::now();
        system_files.capture_tree(match_age.min(MAX_FILE_CHECK_AGE), progress, &mut |_| {})?;
        let max_age = match_age.min(MAX_DIRECTORY_CHECK_AGE) + requested_at.elapsed();
        system_files.refresh_tree(max_age, progress, &mut |_| {}).map(drop)
    })
    .await
}

/// Copies the files of `tree` that the latest system tree of this host lacks, as far as other hosts have them.
/// `leader` is asked first, and must answer.
pub(super) async fn complete_tree(
    host: &Arc<Host>,
    tree: &ContentReference,
    leader: Option<Peer>,
    check_space: impl AsyncFnOnce(u64) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    if tree.is_image_tree() {
        return complete_image(host, tree).await;
    }
    let own_tree = host.system_files.find_latest_tree().context("this host has no system tree")?;
    let (own_tree, cache) = (own_tree.get_tree().clone(), host.content_cache.clone());
    let copy = host.tree_copies.0.lock().entry(tree.hash).or_default().clone();
    let mut copy = copy.lock().await;
    let own_hash = own_tree.get_reference().hash;
    if copy.own_tree != Some(own_hash) && tree.hash != own_hash {
        let (system_files, tree) = (host.system_files.clone(), tree.clone());
        let differences = run_file_operation(FILE_TIMEOUT, move |_| {
            anyhow::Ok(system_files.open_tree(&tree, &cache)?.list_differences(&own_tree))
        });
        let differences = differences.await?;
        *copy = TreeCopy { own_tree: Some(own_hash), differences, failed_at: None };
    } else if tree.hash == own_hash {
        *copy = TreeCopy::default();
    }

    // Each lookup counts as a use, which keeps the copy in the cache.
    let is_missing = |content: &ContentReference| !host.content_cache.contains_hash(&content.hash);
    let mut missing: Vec<_> =
        copy.differences.iter().filter(|it| is_missing(it)).cloned().collect();
    if missing.is_empty() || copy.failed_at.is_some_and(|it| it.elapsed() < SEARCH_RETRY_DELAY) {
        return Ok(());
    }
    let (file_count, byte_count) = (missing.len(), missing.iter().map(|it| it.size).sum());
    check_space(byte_count).await?;
    let cache = host.content_cache.clone();
    // The results of matches need the other half.
    run_file_operation(FILE_TIMEOUT, move |_| cache.check_free_space(byte_count.saturating_mul(2)))
        .await
        .context("cannot copy the system files that differ on this host")?;
    tracing::info!(
        file_count,
        byte_count,
        "copying the system files of a match that this host lacks"
    );
    if let Some(leader) = leader {
        download_files(host, &leader, &missing).await?;
    }
    let mut has_all_answers = true;
    for peer in list_peers(host).iter().filter(|peer| peer.is_monitored) {
        missing.retain(is_missing);
        if let Err(error) = download_files(host, peer, &missing).await {
            tracing::warn!(source = peer.identity.name, "cannot copy system files: {error:#}");
            has_all_answers = false;
        }
    }
    missing.retain(is_missing);
    if let Some(content) = missing.first()
        && has_all_answers
        && copy.failed_at.replace(Instant::now()).is_none()
    {
        let (file_count, example) = (missing.len(), content.path.escape_ascii());
        tracing::warn!(file_count, %example, "no host has these system files of a running match");
    }
    Ok(())
}

/// Downloads those of `contents` that `peer` holds.
async fn download_files(
    host: &Arc<Host>,
    peer: &Peer,
    contents: &[ContentReference],
) -> anyhow::Result<()> {
    let source = &ContentSource::new(host, peer.identity.clone(), Priority::Staging);
    for contents in contents.chunks(MAX_QUERY_FILE_COUNT) {
        let flags = peer.query_contents(host, contents, Priority::Staging).await?;
        let held_contents = contents.iter().zip(flags).filter(|(_, is_held)| *is_held);
        let downloads: Vec<_> =
            held_contents.map(|(content, _)| download_file(source, content)).collect();
        stream::iter(downloads).buffer_unordered(DOWNLOAD_CONCURRENCY).try_collect::<()>().await?;
    }
    Ok(())
}

/// Few of these files are ever opened, so they leave the memory to declared ones.
async fn download_file(source: &ContentSource, content: &ContentReference) -> anyhow::Result<()> {
    source.acquire_content(content).await?;
    let (cache, hash) = (source.host.content_cache.clone(), content.hash);
    Ok(tokio::task::spawn_blocking(move || cache.release_memory(&hash)).await?)
}

/// Completes the trees that a repair has left incomplete, or whose files this host has upgraded since.
pub(crate) async fn run_tree_completion(host: Arc<Host>) {
    let mut checked_at = Instant::now();
    loop {
        tokio::time::sleep(COMPLETION_INTERVAL).await;
        let hosted = host.list_hosted_contents().await;
        let contents = hosted.iter().flat_map(|contents| contents.iter());
        let trees: HashMap<_, _> =
            contents.filter(|it| it.is_lazy_tree()).map(|it| (it.hash, it.clone())).collect();
        host.tree_copies
            .0
            .lock()
            .retain(|hash, it| trees.contains_key(hash) || Arc::strong_count(it) > 1);
        if trees.is_empty() {
            continue;
        }
        let is_check_due = checked_at.elapsed() >= DIRECTORY_CHECK_INTERVAL;
        if is_check_due {
            checked_at = Instant::now();
        }
        let system_files = host.system_files.clone();
        let refresh = run_file_operation(FILE_TIMEOUT, move |progress| {
            if is_check_due && system_files.has_changed_directory(progress) {
                system_files.refresh_tree(Duration::ZERO, progress, &mut |_| {})?;
            }
            system_files.capture_tree(FILE_CHECK_INTERVAL, progress, &mut |_| {})
        });
        if let Err(error) = refresh.await {
            tracing::warn!("cannot check the system directories: {error:#}");
            tokio::time::sleep(SEARCH_RETRY_DELAY).await;
            continue;
        }
        // The index of a spare that is being created may not have arrived.
        for tree in trees.values().filter(|tree| host.content_cache.contains_content(tree)) {
            if let Err(error) = complete_tree(&host, tree, None, async |_| Ok(())).await {
                tracing::warn!("cannot complete the system files of a match: {error:#}");
            }
        }
    }
}
