//! Snapshots, staging and loading, through the control socket of a match process.

use std::collections::VecDeque;
use std::io::{self, Take};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use understudy_channel::agent::ControlEnd;
use understudy_channel::control::{
    ControlRequest, Reply, StagingCursor, read_message, read_payload, write_message,
};
use understudy_channel::manifest::{MAX_MANIFEST_BYTES, Manifest};
use understudy_protocol::ids::Step;

use crate::chunk::{RawChunk, decode_chunk};
use crate::export::FileExporter;
use crate::memory_monitor::read_private_bytes;
use crate::{ChunkBuffer, SnapshotError};

/// The number of manifest pages that accompany one staging request.
const STAGING_MANIFEST_PAGES: usize = 2048;
/// The bytes of one reply that are buffered before the memory use of the process is consulted.
const UNCHECKED_REPLY_BYTES: usize = 64 << 20;

/// Moves the state of a match process.
///
/// Every call blocks until the process is between two steps, without a timeout. Dropping the
/// [`crate::StepChannel`] kills the process, which fails all blocked calls.
#[derive(Clone)]
pub struct SnapshotPort {
    control: Arc<Mutex<ControlEnd>>,
    process_id: u32,
}

impl SnapshotPort {
    pub(crate) fn new(control: ControlEnd, process_id: u32) -> Self {
        Self { control: Arc::new(Mutex::new(control)), process_id }
    }

    /// Makes the process a spare, and returns the manifest of the pages that it holds.
    ///
    /// It is valid in any state. Outputs that were not polled are discarded, and so are all records
    /// that are submitted before [`Self::finish_load`] succeeds.
    pub fn begin_load(&self) -> Result<Vec<u8>, SnapshotError> {
        let mut control = self.lock_control();
        control.discard_steps();
        let request = ControlRequest::BeginLoad { salt: fastrand::u64(..) };
        exchange_messages(&mut control, &request, &[], |reply, payload| match reply {
            Reply::Manifest => {
                let mut manifest = Vec::new();
                read_payload(payload, MAX_MANIFEST_BYTES, &mut manifest)?;
                Ok(Some(manifest))
            }
            _ => Err(create_unexpected_reply_error()),
        })
    }

    /// Applies one chunk of a staging pass or snapshot. Chunks must keep their order.
    pub fn load_chunk(&self, chunk: &[u8]) -> Result<(), SnapshotError> {
        let (header, payload) = decode_chunk(chunk)?;
        let request = ControlRequest::LoadChunk(header);
        exchange_messages(&mut self.lock_control(), &request, &payload, |reply, _| match reply {
            Reply::Done => Ok(Some(())),
            _ => Err(create_unexpected_reply_error()),
        })
    }

    /// Verifies all loaded state against the snapshot, and returns its step. The process then
    /// accepts the record after that step.
    pub fn finish_load(&self) -> Result<Step, SnapshotError> {
        let mut control = self.lock_control();
        let step = exchange_messages(
            &mut control,
            &ControlRequest::FinishLoad,
            &[],
            |reply, _| match reply {
                Reply::Step(step) => Ok(Some(step)),
                _ => Err(create_unexpected_reply_error()),
            },
        )?;
        control.discard_steps();
        Ok(step)
    }

    /// Starts an inconsistent copy of the pages that differ from `manifest`, while steps go on.
    pub fn begin_staging(&self, manifest: &[u8]) -> Result<StagingPass, SnapshotError> {
        Ok(StagingPass {
            port: self.clone(),
            manifest: Manifest::decode_bytes(manifest)?,
            cursor: StagingCursor::default(),
            chunks: VecDeque::new(),
        })
    }

    /// Copies out all that differs from `manifest` at the current step boundary. An empty
    /// `manifest` gives a whole snapshot. Steps resume on return.
    pub fn take_snapshot(&self, manifest: &[u8]) -> Result<Snapshot, SnapshotError> {
        let mut chunks = VecDeque::new();
        self.stream_snapshot(manifest, |chunk| chunks.push_back(chunk))?;
        Ok(Snapshot { chunks })
    }

    /// Passes the chunks of [`Self::take_snapshot`] to `handle_chunk` as they arrive, and returns
    /// the step. The process waits while `handle_chunk` blocks.
    pub fn stream_snapshot(
        &self,
        manifest: &[u8],
        handle_chunk: impl FnMut(RawChunk),
    ) -> Result<Step, SnapshotError> {
        match self.request_chunks(&ControlRequest::TakeSnapshot, manifest, handle_chunk)? {
            Reply::Step(step) => Ok(step),
            _ => Err(create_unexpected_reply_error().into()),
        }
    }

    /// Writes the files that the program wrote to `directory`, also after the program has exited.
    ///
    /// Each file goes to its absolute path in the match, taken relative to `directory`, and
    /// replaces an earlier export. Symbolic links are omitted. The process runs no step meanwhile.
    pub fn export_files(&self, directory: &Path) -> Result<(), SnapshotError> {
        let mut exporter = FileExporter::new(directory).map_err(SnapshotError::Export)?;
        let request = ControlRequest::ExportFiles;
        exchange_messages(&mut self.lock_control(), &request, &[], |reply, payload| {
            exporter.count_reply(payload.limit())?;
            match reply {
                Reply::Directory(path) => exporter.create_directory(&path),
                Reply::File { path, size } => exporter.create_file(&path, size),
                Reply::FileData { offset } => exporter.write_data(offset, payload)?,
                Reply::Done => return Ok(Some(())),
                _ => return Err(create_unexpected_reply_error()),
            }
            Ok(None)
        })?;
        exporter.finish_export().map_err(SnapshotError::Export)
    }

    fn lock_control(&self) -> MutexGuard<'_, ControlEnd> {
        self.control.lock().expect("lock is not poisoned")
    }

    /// Sends `request`, passes each chunk of the answer to `handle_chunk`, and returns the final reply.
    fn request_chunks(
        &self,
        request: &ControlRequest,
        manifest: &[u8],
        mut handle_chunk: impl FnMut(RawChunk),
    ) -> Result<Reply, SnapshotError> {
        let (mut byte_count, mut limit) = (0, UNCHECKED_REPLY_BYTES);
        exchange_messages(&mut self.lock_control(), request, manifest, |reply, payload| {
            let Reply::Chunk(header) = reply else { return Ok(Some(reply)) };
            let chunk = RawChunk::read_chunk(&header, payload)?;
            byte_count += size_of::<RawChunk>() + chunk.get_length();
            if byte_count > limit {
                limit = UNCHECKED_REPLY_BYTES + read_private_bytes(self.process_id)?;
            }
            if byte_count > limit {
                return Err(io::Error::other("the snapshot is larger than the process"));
            }
            handle_chunk(chunk);
            Ok(None)
        })
    }
}

/// Sends one request and passes each reply to `handle_reply` until that returns a result.
fn exchange_messages<T>(
    control: &mut ControlEnd,
    request: &ControlRequest,
    payload: &[u8],
    mut handle_reply: impl FnMut(Reply, &mut Take<&UnixStream>) -> io::Result<Option<T>>,
) -> Result<T, SnapshotError> {
    let stream = control.announce_request();
    let mut exchange = || {
        write_message(stream, request, &[payload])?;
        loop {
            let (reply, mut payload) = read_message(stream)?;
            let result = match reply {
                Reply::Failed(reason) => Some(Err(SnapshotError::Refused(reason))),
                reply => handle_reply(reply, &mut payload)?.map(Ok),
            };
            if payload.limit() != 0 {
                return Err(create_unexpected_reply_error());
            }
            if let Some(result) = result {
                return Ok(result);
            }
        }
    };
    // After a partial exchange the message boundaries are lost.
    exchange().inspect_err(|_| drop(stream.shutdown(Shutdown::Both)))?
}

fn create_unexpected_reply_error() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the reply does not match the request")
}

/// One pass over the memory of a running process.
///
/// Each request holds the process for 32 copied or 256 hashed pages at most. A page that changes
/// between all passes is sent only while the target lacks it.
pub struct StagingPass {
    port: SnapshotPort,
    manifest: Manifest,
    cursor: StagingCursor,
    /// The chunks of one request.
    chunks: VecDeque<RawChunk>,
}

impl StagingPass {
    /// Returns the next chunk, or `None` at the end of the pass.
    pub fn read_chunk(&mut self) -> Result<Option<ChunkBuffer>, SnapshotError> {
        while self.chunks.is_empty() && self.cursor.next_page != u64::MAX {
            let (slice, end_page) =
                self.manifest.extract_slice(self.cursor.next_page, STAGING_MANIFEST_PAGES);
            let request = ControlRequest::StagePages { cursor: self.cursor, end_page };
            self.cursor =
                match self.port.request_chunks(&request, &slice.encode_bytes(), |chunk| {
                    self.chunks.push_back(chunk)
                })? {
                    Reply::Staged(cursor) if cursor.next_page > self.cursor.next_page => cursor,
                    _ => return Err(create_unexpected_reply_error().into()),
                };
        }
        Ok(self.chunks.pop_front().map(RawChunk::compress_chunk))
    }
}

/// The difference between a manifest and the state after one step, in the memory of this process.
pub struct Snapshot {
    chunks: VecDeque<RawChunk>,
}

impl Snapshot {
    /// Returns the next chunk, or `None` after the last one.
    pub fn read_chunk(&mut self) -> Result<Option<ChunkBuffer>, SnapshotError> {
        Ok(self.chunks.pop_front().map(RawChunk::compress_chunk))
    }
}
