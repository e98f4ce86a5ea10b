//! Copies file content between the caches of two hosts.

use std::io::Write;
use std::sync::Arc;

use anyhow::ensure;
use tokio::io::AsyncReadExt;
use understudy_network::link::{Link, Priority};
use understudy_protocol::files::ContentReference;
use understudy_protocol::records::HostIdentity;

use super::messages::{FILE_FRAME_BYTES, Request};
use crate::host::{Host, run_blocking};

/// Returns the members of `contents` that are neither in the cache nor at their path on this host.
pub(super) async fn find_missing_contents(
    host: &Host,
    contents: Arc<Vec<ContentReference>>,
) -> anyhow::Result<Vec<ContentReference>> {
    let cache = host.content_cache.clone();
    run_blocking(move || {
        let is_missing = |content: &&ContentReference| {
            !cache.contains_hash(&content.hash) && !cache.import_from_path(content)
        };
        anyhow::Ok(contents.iter().filter(is_missing).cloned().collect())
    })
    .await
}

/// Puts `content` in the cache, from `source` if this host does not have it.
pub(crate) async fn fetch_content(
    host: &Host,
    source: &HostIdentity,
    content: ContentReference,
) -> anyhow::Result<()> {
    if let Some(content) = find_missing_contents(host, Arc::new(vec![content])).await?.pop() {
        let mut link = host.links.open_link(source, Priority::Seeding).await?;
        link.send_message(&Request::FetchContent(content.clone())).await?;
        receive_content(host, &mut link, content).await?;
        host.links.release_link(link);
    }
    Ok(())
}

pub(super) async fn send_content(
    host: &Host,
    link: &mut Link,
    content: &ContentReference,
) -> anyhow::Result<()> {
    let mut file = tokio::fs::File::from_std(host.content_cache.open_content(&content.hash)?);
    let mut remaining_bytes = content.size as usize;
    let mut frame = Vec::new();
    while remaining_bytes > 0 {
        frame.resize(remaining_bytes.min(FILE_FRAME_BYTES), 0);
        file.read_exact(&mut frame).await?;
        link.send_frame(&frame).await?;
        remaining_bytes -= frame.len();
    }
    Ok(())
}

pub(super) async fn receive_content(
    host: &Host,
    link: &mut Link,
    content: ContentReference,
) -> anyhow::Result<()> {
    let mut remaining_bytes = content.size as usize;
    let cache = host.content_cache.clone();
    let mut writer = run_blocking(move || cache.begin_insert(&content)).await?;
    while remaining_bytes > 0 {
        let frame = link.receive_frame().await?;
        ensure!(
            (1..=remaining_bytes).contains(&frame.len()),
            "content frame has {} bytes; {remaining_bytes} remain",
            frame.len()
        );
        remaining_bytes -= frame.len();
        writer = run_blocking(move || writer.write_all(&frame).map(|()| writer)).await?;
    }
    run_blocking(move || writer.finish_insert()).await
}
