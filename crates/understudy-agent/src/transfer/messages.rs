//! The messages on a link. `PEER_PROTOCOL_VERSION` covers them.

use std::pin::pin;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use understudy_core::replica::{TRANSFER_PROGRESS_INTERVAL, TransferKind};
use understudy_core::transfer::IncomingTransfer;
use understudy_network::link::Link;
use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::{ContentHash, Epoch, MatchId};
use understudy_protocol::records::{HostIdentity, MatchDescriptor};

use crate::load::ProcessLoad;
use crate::metrics::TrafficClass;

/// The largest frame of an artifact.
pub(super) const FILE_FRAME_BYTES: usize = 1 << 20;

pub(super) fn get_traffic_class(kind: TransferKind) -> TrafficClass {
    if kind.is_queued() { TrafficClass::Staging } else { TrafficClass::Seeding }
}

/// The content that a target must hold, and a host that has it.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct ContentOffer {
    pub source: HostIdentity,
    pub contents: Arc<Vec<ContentReference>>,
    /// The large cache entries that the process of the source has opened.
    pub large_entries: Vec<ContentHash>,
}

/// The runtime that the target of a transfer must start, and a host that has it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RuntimeSource {
    pub hash: ContentHash,
    pub host: HostIdentity,
}

/// The first message of an exchange.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// Asks for a process. The reply is `Result<(), Refusal>`, and a sequence of [`Item`]s follows `Ok`.
    Transfer {
        transfer: IncomingTransfer,
        descriptor: MatchDescriptor,
        memory_limit_bytes: u64,
        /// What the process of the sender uses.
        process_load: ProcessLoad,
        runtime: Box<RuntimeSource>,
    },
    /// Asks for the frames of this content.
    FetchContent(ContentReference),
    /// Asks for one frame with the runtime executable that has this hash.
    FetchRuntime(ContentHash),
    /// Frees the pages of a match. It has no reply.
    DropPages { match_id: MatchId, epoch: Epoch },
    /// Asks whether the host can send these files. The reply has a flag for each.
    FindContents(Vec<ContentReference>),
    /// Asks for an image. `images/exchange.rs` has the messages that follow.
    FetchImage(understudy_images::ImageKey),
    /// Asks for one frame with the difference between this index and the one that has these blocks.
    FetchIndexDelta { index: ContentReference, block_hashes: Vec<u64> },
}

/// One part of a transfer.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Item {
    /// Makes the target acquire this content. The replies to the offer are followed by an [`Inventory`].
    QueryInventory(ContentOffer),
    /// One frame follows, with bytes for this offset of the artifact with this index.
    Artifact { index: usize, offset: u64 },
    /// Starts a load. The reply is the length of the manifest, and frames with it follow.
    QueryManifest,
    /// One frame with pages follows.
    Chunk,
    /// Ends a staging pass.
    EndPass,
    /// Ends a snapshot, which the target verifies and runs. Frames with the state of the new replica follow.
    EndSnapshot { state_bytes: usize },
}

/// What the target holds of the artifacts.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Inventory {
    pub artifact_lengths: [u64; 2],
}

/// The reply to a query or to the end of a transfer: its value, or the reason for the failure.
/// Empty frames may precede it.
pub(super) type Reply<T> = Result<T, String>;

/// Runs `operation`, and sends empty frames meanwhile, so that the sender sees no stall.
pub(super) async fn run_with_keepalives<T>(
    link: &mut Link,
    operation: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let mut operation = pin!(operation);
    loop {
        match tokio::time::timeout(TRANSFER_PROGRESS_INTERVAL, &mut operation).await {
            Ok(result) => return result,
            Err(_) => link.send_frame(&[]).await?,
        }
    }
}
