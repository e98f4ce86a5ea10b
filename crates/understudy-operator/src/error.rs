//! The error type of configuration, credentials and local clusters.

use std::io;
use std::path::{Path, PathBuf};

/// The reason why a cluster could not be configured or started.
#[derive(Debug, thiserror::Error)]
pub enum SetupError {
    /// An operation on a file failed.
    #[error("cannot {operation} {}: {error}", path.display())]
    Io {
        /// The verb for the operation.
        operation: &'static str,
        /// The file.
        path: PathBuf,
        /// The cause.
        error: io::Error,
    },
    /// The content of a file is not acceptable.
    #[error("invalid {}: {reason}", path.display())]
    InvalidFile {
        /// The file.
        path: PathBuf,
        /// What is wrong with the content.
        reason: String,
    },
    /// An option is not acceptable.
    #[error("{0}")]
    InvalidOption(String),
    /// A certificate could not be generated.
    #[error("cannot generate a certificate: {0}")]
    Certificate(#[source] Box<dyn std::error::Error + Send + Sync>),
    /// A process of a local cluster did not start or did not exit.
    #[error("{0}")]
    Process(String),
}

impl SetupError {
    /// Returns a conversion for `map_err` that names `operation` and `path`.
    pub fn describe_io(operation: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::Io { operation, path: path.to_owned(), error }
    }

    /// Returns the error for a file at `path` whose content is not acceptable.
    pub fn reject_file(path: &Path, reason: impl ToString) -> Self {
        Self::InvalidFile { path: path.to_owned(), reason: reason.to_string().trim_end().into() }
    }
}
