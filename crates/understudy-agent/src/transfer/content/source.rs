//! The acquisition of content from the files of this host, or else from another host.

use std::io::Write;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, StreamExt};
use tokio::sync::mpsc;
use understudy_core::detector::PeerHealth;
use understudy_core::replica::TRANSFER_PROGRESS_INTERVAL;
use understudy_network::link::{LinkMonitor, Priority};
use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::{AgentId, ContentHash};
use understudy_protocol::records::HostIdentity;
use understudy_supervisor::{Progress, TreePart};

use super::holders::find_holders;
use crate::disk::{
    FILE_TIMEOUT, URGENT_FILE_TIMEOUT, run_file_operation, start_file_operation, wait_with_progress,
};
use crate::host::Host;
use crate::transfer::messages::Request;
use crate::transfer::peers::Peer;
use crate::transfer_state::acquisitions::{Acquisition, AwaitedSource};

/// The bound on frames that wait for the disk. Beyond it the link is not read.
const MAX_QUEUED_FRAME_COUNT: usize = 4;

/// The progress timeout of a copy from the files of this host, after which the source is asked.
const LOCAL_IMPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// The longest wait for a frame from a source that has not failed.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(10);

/// The host with this name has closed the link before the end of the content.
#[derive(Debug, thiserror::Error)]
#[error("host {0} has broken off the download")]
struct DownloadBrokenOff(String);

/// Where this host gets content that its own files lack.
#[derive(Clone)]
pub(super) struct ContentSource {
    pub(super) host: Arc<Host>,
    pub(super) source: HostIdentity,
    pub(super) priority: Priority,
    /// Another source, which has stalled. Its acquisitions are replaced instead of joined.
    stalled_source: Option<AgentId>,
}

impl ContentSource {
    pub(super) fn new(host: &Arc<Host>, source: HostIdentity, priority: Priority) -> Self {
        Self { host: host.clone(), source, priority, stalled_source: None }
    }

    /// Loads the cached entries of `contents` into memory, so that a damaged one counts as absent.
    pub(super) async fn preload_contents(
        &self,
        contents: Arc<Vec<ContentReference>>,
    ) -> anyhow::Result<()> {
        let cache = self.host.content_cache.clone();
        run_file_operation(self.get_progress_timeout(), move |progress| {
            contents.iter().try_for_each(|it| cache.preload_content(it, progress).map(drop))
        })
        .await
    }

    /// Returns the disk space that the absent `content` needs. For a tree it first gets the index.
    pub(super) async fn count_missing_bytes(
        &self,
        content: &ContentReference,
    ) -> anyhow::Result<u64> {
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

    pub(super) async fn acquire_content(&self, content: &ContentReference) -> anyhow::Result<()> {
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
                    || source.download_index_delta(&content, &progress).await?
                {
                    return Ok(());
                }
                source.download_from_any_holder(content, &progress).await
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
        let _lease = self.host.content_cache.create_lease();
        let index = TreePart { content: tree.clone(), members: Vec::new() };
        self.acquire_part(index, progress, awaited_source).await?;
        let (cache, reference) = (self.host.content_cache.clone(), tree.clone());
        let priority = self.priority;
        let parts = start_file_operation(progress.clone(), move |_| {
            let parts = cache.list_tree_parts(&reference)?;
            let missing_parts =
                parts.iter().filter(|part| !cache.contains_hash(&part.content.hash));
            let byte_count = missing_parts.map(|part| part.content.size).sum();
            match priority {
                Priority::Seeding => cache.check_free_space(byte_count)?,
                Priority::Staging => cache.check_space_beyond_reserve(byte_count)?,
            }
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

    /// Downloads `content` from the source. If that has broken off and is alive, its copy may be damaged, so
    /// every host is asked.
    async fn download_from_any_holder(
        &self,
        content: ContentReference,
        progress: &Arc<Progress>,
    ) -> anyhow::Result<()> {
        let mut result = self.download_entry(content.clone(), progress).await;
        if !result.as_ref().is_err_and(|error| error.is::<DownloadBrokenOff>()) {
            return result;
        }
        let source = Peer::new(self.source.clone());
        let query =
            source.query_contents(&self.host, std::slice::from_ref(&content), self.priority);
        if !matches!(self.wait_for_source(query, None, progress).await, Ok(Ok(_))) {
            return result;
        }
        let mut holders = find_holders(&self.host, &content, self.priority);
        while result.is_err()
            && let Some(source) = holders.next().await
        {
            progress.record_advance();
            result =
                Self { source, ..self.clone() }.download_entry(content.clone(), progress).await;
        }
        result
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
                self.wait_for_source(link.receive_frame(), Some(&mut monitor), progress).await?;
            let frame = frame.with_context(|| DownloadBrokenOff(self.source.name.clone()))?;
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
    pub(super) async fn wait_for_source<T>(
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
