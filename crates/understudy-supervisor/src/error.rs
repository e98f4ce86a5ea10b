//! Errors of match processes.

use std::io;

use understudy_channel::agent::ChannelError;
use understudy_channel::manifest::ManifestError;

/// The reason why a match process is permanently unusable. The exit of the program is not one.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProcessError {
    /// The process is gone. The text gives its status and the end of its diagnostics.
    #[error("the match process died: {0}")]
    Died(String),
    /// The process broke the channel protocol, or does not read its records.
    #[error("the channel to the match process failed: {0}")]
    Channel(ChannelError),
}

/// The reason why a call of a [`crate::SnapshotPort`] failed.
#[derive(Debug, thiserror::Error)]
pub enum SnapshotError {
    /// The process has died or broken the protocol. Every later call fails too.
    #[error("the control socket of the match process failed: {0}")]
    Disconnected(#[from] io::Error),
    /// The process refused the request. A load can be repeated from `begin_load`.
    #[error("the match process refused the request: {0}")]
    Refused(String),
    /// The manifest argument is invalid.
    #[error(transparent)]
    InvalidManifest(#[from] ManifestError),
    /// The chunk argument is invalid.
    #[error("invalid snapshot chunk: {0}")]
    InvalidChunk(String),
    /// A [`crate::PageBuffer`] would exceed its bound, which is this number of pages.
    #[error("the snapshot exceeds {0} pages")]
    BufferFull(usize),
    /// An exported file could not be written.
    #[error("cannot write the exported files: {0}")]
    Export(io::Error),
}

pub(crate) fn create_unexpected_reply_error() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the reply does not match the request")
}
