//! The messages on a link. `PEER_PROTOCOL_VERSION` covers them.

use serde::{Deserialize, Serialize};
use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::{ContentHash, Epoch, MatchId};
use understudy_protocol::records::MatchDescriptor;

use super::RuntimeSource;
use super::content::ContentOffer;

/// The largest frame of an artifact.
pub(super) const FILE_FRAME_BYTES: usize = 1 << 20;

/// The purpose of a transfer of pages.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum TransferKind {
    /// Creates a candidate.
    Seeding,
    /// Refreshes a spare.
    Staging,
}

/// The first message of an exchange.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Request {
    /// Starts a sequence of [`Item`]s for the spare of a match.
    Transfer {
        descriptor: MatchDescriptor,
        epoch: Epoch,
        kind: TransferKind,
        /// Whether players wait for this seeding, so that staging must yield to it.
        is_urgent: bool,
        memory_limit_bytes: u64,
        runtime: Box<RuntimeSource>,
    },
    /// Asks for the frames of this content.
    FetchContent(ContentReference),
    /// Asks for one frame with the runtime executable that has this hash.
    FetchRuntime(ContentHash),
    /// Frees the spare of a match. It has no reply.
    DropSpare { match_id: MatchId, epoch: Epoch },
}

/// One part of a transfer.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Item {
    /// Makes the target acquire this content. The replies to the offer are followed by an [`Inventory`].
    QueryInventory(ContentOffer),
    /// One frame follows, with bytes for this offset of the artifact with this index.
    Artifact { index: usize, offset: u64 },
    /// Starts a load. The reply is followed by one frame with the manifest.
    QueryManifest,
    /// One frame with pages follows.
    Chunk,
    /// Ends a staging pass.
    EndPass,
    /// Ends a snapshot, which the target then verifies. One frame with the state of the new replica follows.
    EndSnapshot,
    /// Ends a seeding: the process leaves the pool of spares.
    StartReplica,
}

/// What the target holds of the artifacts.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Inventory {
    pub artifact_lengths: [u64; 2],
}

/// The reply to a query or to the end of a transfer: its value, or the reason for the refusal.
pub(super) type Reply<T> = Result<T, String>;
