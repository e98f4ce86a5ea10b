//! Copies the blobs of an image between two hosts, over one link.
//!
//! The reply to `Request::FetchImage` is an [`ImageStatus`]. If that holds an offer, lists of blobs follow,
//! each answered with their bytes in frames, until an empty list ends the exchange.

use std::collections::HashSet;
use std::io::{Read, Write};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::timeout;
use understudy_images::{
    BlobIdentity, BlobLease, ImageDescription, ImageKey, ImportProgress, StoredImage,
};
use understudy_network::link::{Link, Priority};
use understudy_protocol::records::HostIdentity;
use understudy_protocol::time::WallTime;
use understudy_supervisor::Progress;

use crate::disk::{FILE_TIMEOUT, run_file_operation, start_file_operation, wait_with_progress};
use crate::host::Host;
use crate::transfer::messages::Request;
use crate::transfer::peers::Peer;

const FRAME_BYTES: u64 = 256 << 10;

/// The bound on frames between the disk and the link. Beyond it the faster side waits.
const MAX_QUEUED_FRAME_COUNT: usize = 16;

/// The number of blobs in one list. Between lists, a host skips those that another pull has brought.
const BATCH_BLOB_COUNT: usize = 64;

/// The longest wait for the other host. It outlasts the routine pauses.
const PEER_TIMEOUT: Duration = Duration::from_secs(10);

/// What a host has of an image.
#[derive(Debug, Serialize, Deserialize)]
struct ImageStatus {
    /// The image, and the blobs of it that the host lacks.
    offer: Option<(ImageDescription, Vec<BlobIdentity>)>,
    /// Whether it withholds the offer, because it serves enough others.
    is_busy: bool,
    /// When its pull of the image began, and the transferred and total bytes of that.
    pull: Option<(WallTime, (u64, u64))>,
}

async fn wait_for_peer<T, E: Into<anyhow::Error>>(
    exchange: impl Future<Output = Result<T, E>>,
) -> anyhow::Result<T> {
    let result = timeout(PEER_TIMEOUT, exchange).await;
    result
        .map_err(|_| anyhow!("the other host was silent for {PEER_TIMEOUT:?}"))?
        .map_err(Into::into)
}

/// Answers `Request::FetchImage`.
pub(crate) async fn serve_image(host: &Host, link: &mut Link, key: ImageKey) -> anyhow::Result<()> {
    // A pull ends after its image is stored, so in this order one of the two is found.
    let pull =
        host.images.pulls.lock().get(&key).map(|it| (it.started_at, it.progress.get_byte_counts()));
    let images = host.images.store.list_images().into_iter();
    let image = (images.filter(|image| image.get_description().has_key(&key)))
        .map(|image| (image.list_missing_blobs(), image))
        .min_by_key(|(missing_blobs, _)| missing_blobs.len());
    let permit = image.as_ref().and_then(|_| host.images.upload_permits.try_acquire().ok());
    let offer = (image.as_ref().filter(|_| permit.is_some()))
        .map(|(missing_blobs, image)| (image.get_description().clone(), missing_blobs.clone()));
    let status = ImageStatus { is_busy: image.is_some() && offer.is_none(), offer, pull };
    wait_for_peer(link.send_message(&status)).await?;
    while permit.is_some()
        && let blobs = wait_for_peer(link.receive_message::<Vec<BlobIdentity>>()).await?
        && !blobs.is_empty()
    {
        let (frames, mut frame_queue) = mpsc::channel(MAX_QUEUED_FRAME_COUNT);
        let store = host.images.store.clone();
        let reading = start_file_operation(Arc::default(), move |_| {
            for blob @ (_, size) in &blobs {
                let mut reader = store.open_blob(blob)?;
                for offset in (0..*size).step_by(FRAME_BYTES as usize) {
                    let mut frame = vec![0; (size - offset).min(FRAME_BYTES) as usize];
                    reader.read_exact(&mut frame)?;
                    frames.blocking_send(frame)?;
                }
            }
            anyhow::Ok(())
        });
        while let Some(frame) =
            timeout(FILE_TIMEOUT, frame_queue.recv()).await.context("the disk hangs")?
        {
            wait_for_peer(link.send_frame(&frame)).await?;
        }
        reading.await?;
    }
    Ok(())
}

/// What another host can do for a pull.
pub(super) enum PeerAnswer {
    /// It has blobs that this host lacks, and waits for their list.
    Serving(Box<Download>),
    Busy,
    /// The value of [`ImageStatus::pull`].
    Pulling(WallTime, (u64, u64)),
    Absent,
}

/// Asks `peer` for the image with `key`.
pub(super) async fn ask_peer(
    host: &Host,
    peer: &Peer,
    key: &ImageKey,
) -> anyhow::Result<PeerAnswer> {
    let send_query = async {
        let mut link = host.links.open_link(&peer.identity, Priority::Staging).await?;
        link.send_message(&Request::FetchImage(key.clone())).await?;
        let status: ImageStatus = link.receive_message().await?;
        anyhow::Ok((link, status))
    };
    let (mut link, status) = timeout(peer.reply_timeout, send_query).await??;
    if let Some((description, missing_blobs)) = status.offer {
        ensure!(description.has_key(key), "it offers another image");
        let unavailable_blobs: HashSet<_> = missing_blobs.into_iter().collect();
        let images = host.images.store.list_images();
        let needed_blobs = match images.iter().find(|it| *it.get_description() == description) {
            Some(image) => image.list_missing_blobs(),
            None => vec![description.get_index_blob()],
        };
        if needed_blobs.iter().any(|blob| !unavailable_blobs.contains(blob)) {
            let download =
                Download { peer: peer.identity.clone(), link, description, unavailable_blobs };
            return Ok(PeerAnswer::Serving(Box::new(download)));
        }
        wait_for_peer(link.send_message(&Vec::<BlobIdentity>::new())).await?;
    }
    host.links.release_link(link);
    Ok(match status.pull {
        _ if status.is_busy => PeerAnswer::Busy,
        Some((started_at, byte_counts)) => PeerAnswer::Pulling(started_at, byte_counts),
        None => PeerAnswer::Absent,
    })
}

/// An exchange with a host that has offered an image.
pub(super) struct Download {
    peer: HostIdentity,
    link: Link,
    description: ImageDescription,
    unavailable_blobs: HashSet<BlobIdentity>,
}

impl Download {
    pub fn get_peer(&self) -> &HostIdentity {
        &self.peer
    }

    /// Fetches all that the peer has and this host lacks. It leaves the image in `stored_image`.
    pub async fn fetch_blobs(
        mut self,
        host: &Host,
        stored_image: &mut Option<Arc<StoredImage>>,
        progress: &ImportProgress,
    ) -> anyhow::Result<()> {
        let (store, description) = (host.images.store.clone(), self.description.clone());
        let lease = Arc::new(store.create_lease());
        self.fetch_batch(&lease, &[description.get_index_blob()], &ImportProgress::default())
            .await?;
        let image =
            run_file_operation(FILE_TIMEOUT, move |_| store.insert_image(description)).await?;
        let image = stored_image.insert(image);

        let mut blobs = image.list_missing_blobs();
        let missing_bytes: u64 = blobs.iter().map(|(_, size)| size).sum();
        progress.start_transfer(image.count_bytes());
        progress.add_bytes(image.count_bytes() - missing_bytes);
        let checked_lease = lease.clone();
        run_file_operation(FILE_TIMEOUT, move |_| checked_lease.check_free_space(missing_bytes))
            .await?;
        blobs.retain(|blob| !self.unavailable_blobs.contains(blob));
        // Hosts then hold different parts, which they can give to each other.
        fastrand::shuffle(&mut blobs);
        for batch in blobs.chunks(BATCH_BLOB_COUNT) {
            self.fetch_batch(&lease, batch, progress).await?;
        }
        wait_for_peer(self.link.send_message(&Vec::<BlobIdentity>::new())).await?;
        host.links.release_link(self.link);
        Ok(())
    }

    /// Fetches those of `blobs` that the store lacks.
    async fn fetch_batch(
        &mut self,
        lease: &Arc<BlobLease>,
        blobs: &[BlobIdentity],
        progress: &ImportProgress,
    ) -> anyhow::Result<()> {
        let blobs: Vec<_> = blobs.iter().filter(|blob| !lease.add_blob(blob)).copied().collect();
        if blobs.is_empty() {
            return Ok(());
        }
        wait_for_peer(self.link.send_message(&blobs)).await?;
        let frame_count: u64 = blobs.iter().map(|(_, size)| size.div_ceil(FRAME_BYTES)).sum();
        let (frames, mut frame_queue) = mpsc::channel::<Vec<u8>>(MAX_QUEUED_FRAME_COUNT);
        let (lease, disk_progress) = (lease.clone(), Arc::<Progress>::default());
        let writing = start_file_operation(disk_progress.clone(), move |disk_progress| {
            for blob @ (_, size) in &blobs {
                let mut writer = lease.create_blob(*size)?;
                for _ in 0..size.div_ceil(FRAME_BYTES) {
                    writer.write_all(
                        &frame_queue.blocking_recv().context("the exchange has ended")?,
                    )?;
                    disk_progress.record_advance();
                }
                writer.finish_blob(Some(blob))?;
            }
            anyhow::Ok(())
        });
        for _ in 0..frame_count {
            let frame = wait_for_peer(self.link.receive_frame()).await?;
            progress.add_bytes(frame.len() as u64);
            if wait_with_progress(frames.send(frame), &disk_progress, FILE_TIMEOUT).await?.is_err()
            {
                break;
            }
        }
        wait_with_progress(writing, &disk_progress, FILE_TIMEOUT).await?
    }
}
