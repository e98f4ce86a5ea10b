//! Gets file content into the cache of a host, from its own disk or from the cache of another.
//!
//! The host that lacks content pulls it. One acquisition serves all matches that need the same content,
//! and outlives a transfer that is cancelled.

mod holders;
mod index_deltas;
mod lazy_trees;
mod maintenance;
mod source;

use std::io::Read;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use understudy_core::replica::TransferKind;
use understudy_network::link::{Link, Priority};
use understudy_protocol::codec::decode_value;
use understudy_protocol::files::ContentReference;
use understudy_protocol::records::HostIdentity;
use understudy_protocol::time::WallTime;
use understudy_supervisor::ContentReader;

pub(super) use self::holders::answer_query;
pub(crate) use self::holders::fetch_from_any_host;
pub(super) use self::index_deltas::send_index_delta;
pub(crate) use self::lazy_trees::run_tree_completion;
use self::lazy_trees::{check_own_tree, complete_tree};
pub(crate) use self::maintenance::{run_cache_eviction, run_cache_repair};
use self::source::ContentSource;
use super::messages::{ContentOffer, Reply};
use super::peers::Peer;
use super::source::Source;
use crate::clock::read_wall_time;
use crate::disk::{FILE_TIMEOUT, run_file_operation};
use crate::eviction::require_second_spare_space;
use crate::host::Host;
use crate::spare_pool::SpareWriter;

const FRAME_BYTES: usize = 256 << 10;

/// The interval at which a target tells the sender of an offer that it still acquires content.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(50);

impl ContentOffer {
    pub fn new(source: &Source, contents: Arc<Vec<ContentReference>>) -> Self {
        let large_entries = source.large_entries.clone();
        Self { source: source.host.identity.clone(), contents, large_entries }
    }
}

/// The target of a transfer cannot get or store the content of the match, for this reason.
#[derive(Debug, thiserror::Error)]
#[error("the target refused: {0}")]
pub(crate) struct ContentRefusal(String);

/// The replies to a [`ContentOffer`].
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
enum OfferStatus {
    Acquiring,
    Complete,
}

/// Reads the replies to an offer until the target holds its content. Each may take `reply_timeout`.
pub(super) async fn wait_for_contents(
    link: &mut Link,
    reply_timeout: Duration,
) -> anyhow::Result<()> {
    loop {
        let frame = timeout(reply_timeout, link.receive_frame()).await;
        let frame = frame.map_err(|_| anyhow!("the target was silent for {reply_timeout:?}"))??;
        // The target of a transfer sends empty frames while it yields.
        if frame.is_empty() {
            continue;
        }
        let reply: Reply<OfferStatus> = decode_value(&frame)?;
        if reply.map_err(ContentRefusal)? == OfferStatus::Complete {
            return Ok(());
        }
    }
}

/// Acquires the content of `offer`, and replies to it. A repair needs no disk if this host holds all of it.
pub(super) async fn accept_contents(
    host: &Arc<Host>,
    link: &mut Link,
    offer: ContentOffer,
    kind: TransferKind,
    match_created_at: WallTime,
    spare: &SpareWriter,
) -> anyhow::Result<()> {
    let (is_urgent, _lease) = (kind == TransferKind::Foreground, host.content_cache.create_lease());
    let priority = if is_urgent { Priority::Seeding } else { Priority::Staging };
    let source = ContentSource::new(host, offer.source, priority);
    let check_space = async |byte_count| match kind {
        TransferKind::SecondSpare => Ok(require_second_spare_space(host, byte_count).await?),
        _ => anyhow::Ok(()),
    };
    let mut acquisition = pin!(async {
        // Players wait for a repair, and a spare that holds pages runs nothing. A process verifies what it opens.
        let preloads_content = !is_urgent && kind != TransferKind::Staging;
        if preloads_content {
            source.preload_contents(offer.contents.clone()).await?;
        }
        for content in offer.contents.iter() {
            if kind == TransferKind::SecondSpare && !host.content_cache.contains_content(content) {
                check_space(source.count_missing_bytes(content).await?).await?;
            }
            source.acquire_content(content).await?;
            if content.is_lazy_tree() && !is_urgent {
                let match_age =
                    Duration::from_nanos(read_wall_time().0.saturating_sub(match_created_at.0));
                if !content.is_image_tree() {
                    check_own_tree(host, match_age).await?;
                }
                let leader = Peer::new(source.source.clone());
                complete_tree(host, content, Some(leader), check_space).await?;
            }
        }
        if kind != TransferKind::Staging && !offer.large_entries.is_empty() {
            let preload = spare.preload_entries(offer.large_entries)?;
            match is_urgent {
                // The match resumes meanwhile. A read before the end waits for the rest of the same hash.
                true => drop(tokio::spawn(preload)),
                false => preload.await?,
            }
        }
        anyhow::Ok(())
    });
    loop {
        if let Ok(result) = timeout(KEEPALIVE_INTERVAL, &mut acquisition).await {
            result?;
            return Ok(link.send_message(&Reply::Ok(OfferStatus::Complete)).await?);
        }
        spare.record_progress();
        link.send_message(&Reply::Ok(OfferStatus::Acquiring)).await?;
    }
}

/// Puts `content`, for which players wait, in the cache, from `source` if this host does not have it.
pub(crate) async fn fetch_content(
    host: &Arc<Host>,
    source: &HostIdentity,
    content: ContentReference,
) -> anyhow::Result<()> {
    let source = ContentSource::new(host, source.clone(), Priority::Seeding);
    source.preload_contents(Arc::new(vec![content.clone()])).await?;
    source.acquire_content(&content).await
}

/// Answers `Request::FetchContent`.
pub(super) async fn send_content(
    host: &Host,
    link: &mut Link,
    content: &ContentReference,
) -> anyhow::Result<()> {
    let (cache, system_files) = (host.content_cache.clone(), host.system_files.clone());
    let reference = content.clone();
    let reader =
        run_file_operation(FILE_TIMEOUT, move |_| -> std::io::Result<Box<dyn Read + Send>> {
            Ok(match ContentReader::open_entry(cache, &reference.hash) {
                Ok(reader) => Box::new(reader),
                Err(error) => Box::new(system_files.open_original(&reference).ok_or(error)?),
            })
        });
    let mut reader = reader.await?;
    for offset in (0..content.size).step_by(FRAME_BYTES) {
        let mut frame = vec![0; (content.size - offset).min(FRAME_BYTES as u64) as usize];
        let read_frame = move |_: &_| reader.read_exact(&mut frame).map(|()| (reader, frame));
        (reader, frame) = run_file_operation(FILE_TIMEOUT, read_frame).await?;
        link.send_frame(&frame).await?;
    }
    Ok(())
}
