//! Gets file content into the cache of a host, from its own disk or from the cache of another.
//!
//! The host that lacks content pulls it. One acquisition serves all matches that need the same content,
//! and outlives a transfer that is cancelled.

mod holders;
mod lazy_trees;

use std::io::{Read, Write};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::timeout;
use understudy_core::detector::PeerHealth;
use understudy_core::replica::{TRANSFER_PROGRESS_INTERVAL, TransferKind};
use understudy_network::link::{Link, LinkMonitor, Priority};
use understudy_protocol::codec::decode_value;
use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::{AgentId, ContentHash};
use understudy_protocol::records::HostIdentity;
use understudy_protocol::time::WallTime;
use understudy_supervisor::{ContentReader, Progress, TreePart};

pub(super) use self::holders::answer_query;
pub(crate) use self::holders::fetch_from_any_host;
pub(crate) use self::lazy_trees::run_tree_completion;
use self::lazy_trees::{check_own_tree, complete_tree};
use super::messages::{ContentOffer, Reply, Request};
use super::peers::Peer;
use crate::clock::read_wall_time;
use crate::disk::{
    FILE_TIMEOUT, URGENT_FILE_TIMEOUT, run_file_operation, start_file_operation, wait_with_progress,
};
use crate::eviction::require_second_spare_space;
use crate::host::Host;
use crate::transfer_state::acquisitions::{Acquisition, AwaitedSource};

const FRAME_BYTES: usize = 256 << 10;

/// The bound on frames that wait for the disk. Beyond it the link is not read.
const MAX_QUEUED_FRAME_COUNT: usize = 4;

/// The interval at which a target tells the sender of an offer that it still acquires content.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(50);

/// The progress timeout of a copy from the files of this host, after which the source is asked.
const LOCAL_IMPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// The longest wait for a frame from a source that has not failed.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(10);

impl ContentOffer {
    pub fn new(host: &Host, contents: Arc<Vec<ContentReference>>) -> Self {
        Self { source: host.identity.clone(), contents }
    }
}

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
        if reply.map_err(|reason| anyhow!("the target refused: {reason}"))? == OfferStatus::Complete
        {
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
    record_progress: impl Fn(),
) -> anyhow::Result<()> {
    let is_urgent = kind == TransferKind::Foreground;
    let priority = if is_urgent { Priority::Seeding } else { Priority::Staging };
    let source = ContentSource::new(host, offer.source, priority);
    let check_space = async |byte_count| match kind {
        TransferKind::SecondSpare => Ok(require_second_spare_space(host, byte_count).await?),
        _ => anyhow::Ok(()),
    };
    let mut acquisition = pin!(async {
        // Players wait for a repair, and a spare that holds pages runs nothing. A process verifies what it opens.
        if !is_urgent && kind != TransferKind::Staging {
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
        anyhow::Ok(())
    });
    loop {
        if let Ok(result) = timeout(KEEPALIVE_INTERVAL, &mut acquisition).await {
            result?;
            return Ok(link.send_message(&Reply::Ok(OfferStatus::Complete)).await?);
        }
        record_progress();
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
    let (cache, hash) = (host.content_cache.clone(), content.hash);
    let reader = run_file_operation(FILE_TIMEOUT, move |_| ContentReader::open_entry(cache, &hash));
    let mut reader = reader.await?;
    for offset in (0..content.size).step_by(FRAME_BYTES) {
        let mut frame = vec![0; (content.size - offset).min(FRAME_BYTES as u64) as usize];
        let read_frame = move |_: &_| reader.read_exact(&mut frame).map(|()| (reader, frame));
        (reader, frame) = run_file_operation(FILE_TIMEOUT, read_frame).await?;
        link.send_frame(&frame).await?;
    }
    Ok(())
}

/// Where this host gets content that its own files lack.
#[derive(Clone)]
struct ContentSource {
    host: Arc<Host>,
    source: HostIdentity,
    priority: Priority,
    /// Another source, which has stalled. Its acquisitions are replaced instead of joined.
    stalled_source: Option<AgentId>,
}

impl ContentSource {
    fn new(host: &Arc<Host>, source: HostIdentity, priority: Priority) -> Self {
        Self { host: host.clone(), source, priority, stalled_source: None }
    }

    /// Loads the cached entries of `contents` into memory, so that a damaged one counts as absent.
    async fn preload_contents(&self, contents: Arc<Vec<ContentReference>>) -> anyhow::Result<()> {
        let cache = self.host.content_cache.clone();
        run_file_operation(self.get_progress_timeout(), move |progress| {
            contents.iter().try_for_each(|it| cache.preload_content(it, progress).map(drop))
        })
        .await
    }

    /// Returns the disk space that the absent `content` needs. For a tree it first gets the index.
    async fn count_missing_bytes(&self, content: &ContentReference) -> anyhow::Result<u64> {
        if !content.is_tree() {
            return Ok(content.size);
        }
        let index = self.start_entry(TreePart { content: content.clone(), members: Vec::new() });
        wait_with_progress(index.result, &index.progress, FILE_TIMEOUT)
            .await?
            .map_err(anyhow::Error::msg)?;
        let (cache, tree) = (self.host.content_cache.clone(), content.clone());
        run_file_operation(FILE_TIMEOUT, move |_| {
            let contents = cache.list_tree_parts(&tree)?.into_iter().map(|part| part.content);
            anyhow::Ok(contents.filter(|it| !cache.contains_hash(&it.hash)).map(|it| it.size).sum())
        })
        .await
    }

    fn get_progress_timeout(&self) -> Duration {
        match self.priority {
            Priority::Seeding => URGENT_FILE_TIMEOUT,
            Priority::Staging => FILE_TIMEOUT,
        }
    }

    async fn acquire_content(&self, content: &ContentReference) -> anyhow::Result<()> {
        let timeout = self.get_progress_timeout();
        let mut requester = self.clone();
        while !self.host.content_cache.contains_content(content) {
            let acquisition = if content.is_tree() {
                requester.start_tree(content.clone())
            } else {
                requester.start_entry(TreePart { content: content.clone(), members: Vec::new() })
            };
            let result =
                wait_with_progress(acquisition.result, &acquisition.progress, timeout).await;
            let describe_content = || format!("cannot get {}", content.path.escape_ascii());
            // The source of another match may have stalled or failed where this one will not.
            let sources = [*acquisition.awaited_source.lock(), acquisition.source];
            if result.is_err()
                && requester.stalled_source.is_none()
                && let Some(source) = sources.into_iter().find(|it| *it != self.source.agent)
            {
                self.host.content_acquisitions.detach_source(source);
                requester.stalled_source = Some(source);
                continue;
            }
            if acquisition.source == self.source.agent || result.is_err() {
                let describe_stall = |_| {
                    anyhow!(
                        "neither the disk nor host {} advanced for {timeout:?}",
                        self.source.name
                    )
                };
                let result = result.map_err(describe_stall).with_context(describe_content)?;
                result.map_err(anyhow::Error::msg).with_context(describe_content)?;
            }
        }
        Ok(())
    }

    /// Returns the running acquisition with `key`, or starts the task that `create_task` returns.
    fn start_acquisition(
        &self,
        key: (ContentHash, bool),
        create_task: impl FnOnce(
            Self,
            Arc<Progress>,
            AwaitedSource,
        ) -> BoxFuture<'static, anyhow::Result<()>>,
    ) -> Acquisition {
        let mut acquisitions = self.host.content_acquisitions.0.lock();
        if acquisitions.get(&key).is_some_and(|it| Some(it.source) == self.stalled_source) {
            acquisitions.remove(&key);
        }
        let acquisition = acquisitions.entry(key).or_insert_with(|| {
            let (host, progress) = (self.host.clone(), Arc::<Progress>::default());
            let awaited_source = AwaitedSource::new(self.source.agent.into());
            let task = create_task(self.clone(), progress.clone(), awaited_source.clone());
            let task = tokio::spawn(async move {
                let result = task.await.map_err(|error| format!("{error:#}"));
                host.content_acquisitions.0.lock().remove(&key);
                result
            });
            let result = task.map(|result| result.map_err(|error| error.to_string())?);
            Acquisition {
                result: result.boxed().shared(),
                progress,
                source: self.source.agent,
                awaited_source,
            }
        });
        acquisition.clone()
    }

    fn start_tree(&self, tree: ContentReference) -> Acquisition {
        self.start_acquisition((tree.hash, true), |source, progress, awaited_source| {
            async move { source.acquire_tree(tree, &progress, &awaited_source).await }.boxed()
        })
    }

    fn start_entry(&self, part: TreePart) -> Acquisition {
        self.start_acquisition((part.content.hash, false), |source, progress, _| {
            async move {
                let content = part.content.clone();
                let cache = &source.host.content_cache;
                // An index holds the timestamps of the host that captured the tree.
                if cache.contains_hash(&content.hash)
                    || (!content.is_tree() && source.import_part(part, &progress).await)
                {
                    return Ok(());
                }
                source.download_entry(content, &progress).await
            }
            .boxed()
        })
    }

    async fn acquire_tree(
        &self,
        tree: ContentReference,
        progress: &Arc<Progress>,
        awaited_source: &AwaitedSource,
    ) -> anyhow::Result<()> {
        let index = TreePart { content: tree.clone(), members: Vec::new() };
        self.acquire_part(index, progress, awaited_source).await?;
        let (cache, reference) = (self.host.content_cache.clone(), tree.clone());
        let parts = start_file_operation(progress.clone(), move |_| {
            let parts = cache.list_tree_parts(&reference)?;
            let missing_parts =
                parts.iter().filter(|part| !cache.contains_hash(&part.content.hash));
            cache.check_free_space(missing_parts.map(|part| part.content.size).sum())?;
            anyhow::Ok(parts)
        });
        let parts = parts.await?;
        for part in &parts {
            self.acquire_part(part.clone(), progress, awaited_source).await?;
        }
        let cache = self.host.content_cache.clone();
        start_file_operation(progress.clone(), move |_| cache.insert_tree(&tree, &parts)).await
    }

    async fn acquire_part(
        &self,
        part: TreePart,
        progress: &Progress,
        awaited_source: &AwaitedSource,
    ) -> anyhow::Result<()> {
        while !self.host.content_cache.contains_hash(&part.content.hash) {
            let acquisition = self.start_entry(part.clone());
            progress.set_dependency(&acquisition.progress);
            *awaited_source.lock() = acquisition.source;
            let result = acquisition.result.await;
            *awaited_source.lock() = self.source.agent;
            if acquisition.source == self.source.agent {
                result.map_err(anyhow::Error::msg)?;
            }
        }
        Ok(())
    }

    /// Returns whether the files of this host have supplied `part`.
    async fn import_part(&self, part: TreePart, progress: &Arc<Progress>) -> bool {
        let cache = self.host.content_cache.clone();
        let own_tree = self.host.system_files.find_latest_tree();
        let import = start_file_operation(progress.clone(), move |progress| {
            match own_tree.filter(|it| *it.get_tree().get_reference() == part.content) {
                Some(own_tree) => own_tree.get_tree().store_index(&cache, progress).map(|()| true),
                None => Ok(cache.import_part(&part, progress)),
            }
        });
        matches!(wait_with_progress(import, progress, LOCAL_IMPORT_TIMEOUT).await, Ok(Ok(true)))
    }

    async fn download_entry(
        &self,
        content: ContentReference,
        progress: &Arc<Progress>,
    ) -> anyhow::Result<()> {
        let (frames, mut frame_queue) = mpsc::channel::<Vec<u8>>(MAX_QUEUED_FRAME_COUNT);
        let (cache, reference) = (self.host.content_cache.clone(), content.clone());
        // Even dropping the writer needs the disk, so it stays on the thread of the operation.
        let insertion = start_file_operation(progress.clone(), move |progress| {
            cache.check_free_space(reference.size)?;
            let mut writer = cache.begin_insert(&reference)?;
            while let Some(frame) = frame_queue.blocking_recv() {
                writer.write_all(&frame)?;
                progress.record_advance();
            }
            writer.finish_insert()
        });
        let connection = self.host.links.open_link(&self.source, self.priority);
        let mut link = self.wait_for_source(connection, None, progress).await??;
        let (mut monitor, mut remaining_bytes) = (link.create_monitor()?, content.size);
        let request = Request::FetchContent(content);
        self.wait_for_source(link.send_message(&request), Some(&mut monitor), progress).await??;
        while remaining_bytes > 0 {
            let frame =
                self.wait_for_source(link.receive_frame(), Some(&mut monitor), progress).await??;
            let length = frame.len() as u64;
            ensure!(
                (1..=remaining_bytes).contains(&length),
                "a content frame has {length} bytes; {remaining_bytes} remain"
            );
            remaining_bytes -= length;
            if frames.send(frame).await.is_err() {
                return insertion.await;
            }
        }
        self.host.links.release_link(link);
        drop(frames);
        insertion.await
    }

    /// Waits for an exchange with the source. Only data that moves on the path counts as `progress`.
    async fn wait_for_source<T>(
        &self,
        exchange: impl Future<Output = T>,
        monitor: Option<&mut LinkMonitor>,
        progress: &Progress,
    ) -> anyhow::Result<T> {
        let (HostIdentity { agent, name, .. }, mut waiting_time) = (&self.source, Duration::ZERO);
        let mut check_source = move |is_advancing| {
            if is_advancing {
                progress.record_advance();
            }
            waiting_time += TRANSFER_PROGRESS_INTERVAL;
            ensure!(waiting_time < SOURCE_TIMEOUT, "host {name} was silent for {SOURCE_TIMEOUT:?}");
            let health = self.host.membership.get_health(*agent);
            ensure!(health != PeerHealth::Failed, "host {name} has failed");
            Ok(())
        };
        let report_path = |is_advancing| std::future::ready(check_source(is_advancing));
        let output = self.host.scheduler.watch_path(*agent, monitor, exchange, report_path).await?;
        progress.record_advance();
        Ok(output)
    }
}
