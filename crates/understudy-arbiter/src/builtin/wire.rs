//! The protocol on the Unix socket. A connection carries one request at a time.
//!
//! A frame is a version byte, a big-endian 32-bit length and a postcard payload.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, OFlags};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;

use crate::request::{Batch, BatchResult, Scan, ScanResult};

const WIRE_VERSION: u8 = 1;
const HEADER_BYTES: usize = 5;

/// The largest payload. It exceeds a full batch of reads of the largest records, and a scan page.
const MAX_PAYLOAD_BYTES: usize = 64 * 1024 * 1024;

pub(super) type Connection = BufReader<UnixStream>;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Request {
    Batch(Batch),
    Scan(Scan),
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Response {
    Batch(BatchResult),
    Scan(ScanResult),
    /// The database transaction failed, for the given cause.
    Failure(String),
}

pub(super) async fn send_message(
    connection: &mut Connection,
    message: &impl Serialize,
) -> io::Result<()> {
    let mut frame =
        postcard::to_extend(message, vec![WIRE_VERSION, 0, 0, 0, 0]).map_err(io::Error::other)?;
    let length = u32::try_from(frame.len() - HEADER_BYTES).map_err(io::Error::other)?;
    frame[1..HEADER_BYTES].copy_from_slice(&length.to_be_bytes());
    connection.write_all(&frame).await
}

pub(super) async fn receive_message<M: DeserializeOwned>(
    connection: &mut Connection,
) -> io::Result<M> {
    let version = connection.read_u8().await?;
    if version != WIRE_VERSION {
        return Err(io::Error::other(format!(
            "frame has version {version}; expected {WIRE_VERSION}"
        )));
    }
    let length = connection.read_u32().await? as usize;
    if length > MAX_PAYLOAD_BYTES {
        return Err(io::Error::other(format!(
            "frame has {length} bytes; the limit is {MAX_PAYLOAD_BYTES}"
        )));
    }
    let mut payload = vec![0; length];
    connection.read_exact(&mut payload).await?;
    postcard::from_bytes(&payload).map_err(io::Error::other)
}

/// An alias of a socket path that fits `sun_path`, whatever the length of its directory's path.
pub(super) struct SocketAlias {
    pub(super) path: PathBuf,
    /// The descriptor that `path` refers to.
    _directory: OwnedFd,
}

impl SocketAlias {
    pub(super) fn open_directory(socket_path: &Path) -> io::Result<Self> {
        let socket_path = std::path::absolute(socket_path)?;
        let (Some(parent), Some(file_name)) = (socket_path.parent(), socket_path.file_name())
        else {
            return Err(io::Error::other("socket_path has no file name"));
        };
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let directory = rustix::fs::open(parent, flags, Mode::empty())?;
        let path = PathBuf::from(format!("/proc/self/fd/{}", directory.as_raw_fd()));
        Ok(Self { path: path.join(file_name), _directory: directory })
    }
}
