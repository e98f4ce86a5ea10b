//! Downloads the index of a system tree as its difference from that of this host. A host holds the index of each
//! first primary in its cell, and each has about 10 MB.

use std::sync::Arc;

use anyhow::Context;
use understudy_network::link::{Link, MAX_FRAME_BYTES};
use understudy_protocol::files::ContentReference;
use understudy_supervisor::Progress;

use super::ContentSource;
use crate::disk::{FILE_TIMEOUT, run_blocking, run_file_operation, start_file_operation};
use crate::host::Host;
use crate::transfer::messages::Request;

/// Bounds the request, which has the hashes of the blocks, and the memory for applying a delta.
const MAX_INDEX_BYTES: u64 = MAX_FRAME_BYTES as u64 / 2;

impl ContentSource {
    /// Returns whether a delta has put `content` in the cache. Otherwise a download of the whole must follow, which
    /// also deals with a damaged copy at the source.
    pub(super) async fn download_index_delta(
        &self,
        content: &ContentReference,
        progress: &Arc<Progress>,
    ) -> anyhow::Result<bool> {
        let is_system_index = content.is_lazy_tree() && !content.is_image_tree();
        let own_tree = (self.host.system_files.find_latest_tree())
            .filter(|_| is_system_index && content.size <= MAX_INDEX_BYTES);
        let Some(base) = own_tree.map(|it| it.get_tree().clone()) else { return Ok(false) };
        let hashed_base = base.clone();
        let block_hashes =
            run_blocking(move || anyhow::Ok(hashed_base.list_block_hashes())).await?;

        let connection = self.host.links.open_link(&self.source, self.priority);
        let mut link = self.wait_for_source(connection, None, progress).await??;
        let mut monitor = link.create_monitor()?;
        let exchange = async {
            let request = Request::FetchIndexDelta { index: content.clone(), block_hashes };
            link.send_message(&request).await?;
            link.receive_frame().await
        };
        let Ok(delta) = self.wait_for_source(exchange, Some(&mut monitor), progress).await? else {
            return Ok(false);
        };
        self.host.links.release_link(link);
        tracing::debug!(content.size, delta_bytes = delta.len(), "received the delta of an index");

        let (cache, expected) = (self.host.content_cache.clone(), content.clone());
        start_file_operation(progress.clone(), move |progress| {
            let Some(tree) = base.apply_delta(&delta, &expected) else { return Ok(false) };
            cache.check_free_space(expected.size)?;
            Arc::new(tree).store_index(&cache, progress).map(|()| true)
        })
        .await
    }
}

/// Answers `Request::FetchIndexDelta`.
pub(in crate::transfer) async fn send_index_delta(
    host: &Host,
    link: &mut Link,
    index: ContentReference,
    block_hashes: Vec<u64>,
) -> anyhow::Result<()> {
    let (cache, system_files) = (host.content_cache.clone(), host.system_files.clone());
    let delta = run_file_operation(FILE_TIMEOUT, move |_| {
        let tree = system_files.open_tree(&index, &cache)?;
        tree.encode_delta(&block_hashes).context("the index is malformed")
    });
    Ok(link.send_frame(&delta.await?).await?)
}
