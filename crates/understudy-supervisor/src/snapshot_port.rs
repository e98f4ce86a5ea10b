//! Snapshots, staging and loading, through the control socket and the memory of a match process.

use std::collections::VecDeque;
use std::io::{self, Take, Write};
use std::net::Shutdown;
use std::ops::Range;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;

use understudy_channel::agent::{AbortHandle, ControlEnd};
use understudy_channel::control::{
    ChunkHeader, ControlRequest, MAX_CHUNK_PAGES, MAX_CHUNK_PAYLOAD_BYTES, PAGE_BYTES, Reply,
    StagingPurpose, count_pages, read_message, read_payload,
};
use understudy_channel::manifest::{MAX_MANIFEST_BYTES, Manifest};
use understudy_protocol::ids::Step;

use crate::chunk::{RawChunk, decode_chunk};
use crate::error::create_unexpected_reply_error;
use crate::export::{ExportDelay, ExportQueue, unpack_archive, write_archive};
use crate::memory_monitor::read_private_bytes;
use crate::services::ChildHandle;
use crate::snapshot::PendingChunk;
use crate::{RuntimeExecutable, Snapshot, SnapshotError, StagingPass, process_memory};

/// The bytes that are written to a loading process before it hashes them. A usual delta is below it.
const MAX_UNINDEXED_BYTES: usize = 4 << 20;
/// The bytes of one reply that are buffered before the memory use of the process is consulted.
const UNCHECKED_REPLY_BYTES: usize = 64 << 20;

/// Moves the state of a match process.
///
/// Every call but [`Self::try_load_chunk`] blocks until the process is between two steps, without a
/// timeout. Dropping the [`crate::StepChannel`] kills the process, which fails all blocked calls.
#[derive(Clone)]
pub struct SnapshotPort {
    control: Arc<Mutex<Control>>,
    abort_handle: AbortHandle,
    child: Arc<ChildHandle>,
    runtime: Arc<RuntimeExecutable>,
}

struct Control {
    end: ControlEnd,
    /// Present while the process is loading, and only then may its memory be written.
    unindexed: Option<UnindexedPages>,
}

/// The pages that were written to a process since it last hashed any.
#[derive(Default)]
struct UnindexedPages {
    /// A range that covers them.
    bounds: Option<Range<u64>>,
    byte_count: usize,
}

impl SnapshotPort {
    pub(crate) fn new(
        end: ControlEnd,
        child: Arc<ChildHandle>,
        runtime: Arc<RuntimeExecutable>,
    ) -> Self {
        let abort_handle = end.create_abort_handle();
        let control = Arc::new(Mutex::new(Control { end, unindexed: None }));
        Self { control, abort_handle, child, runtime }
    }

    /// See [`AbortHandle::abort_program`]. It does not block.
    pub fn abort_program(&self) {
        self.abort_handle.abort_program();
    }

    /// Returns the runtime of the process. Only a process with the same one can load its snapshots.
    pub fn get_runtime(&self) -> &RuntimeExecutable {
        &self.runtime
    }

    /// Makes the process a spare, and returns the manifest of the pages that it holds.
    ///
    /// It is valid in any state. Outputs that were not polled are discarded, and so are all records
    /// that are submitted before [`Self::finish_load`] succeeds.
    pub fn begin_load(&self) -> Result<Vec<u8>, SnapshotError> {
        let mut control = self.lock_control();
        control.end.discard_steps();
        let request = ControlRequest::BeginLoad { salt: fastrand::u64(..) };
        let manifest =
            exchange_messages(&mut control, &request, &[], |reply, payload| match reply {
                Reply::Manifest => {
                    let mut manifest = Vec::new();
                    read_payload(payload, MAX_MANIFEST_BYTES, &mut manifest)?;
                    Ok(Some(manifest))
                }
                _ => Err(create_unexpected_reply_error()),
            })?;
        control.unindexed = Some(UnindexedPages::default());
        Ok(manifest)
    }

    /// Applies one chunk of a staging pass or snapshot. Chunks must keep their order.
    pub fn load_chunk(&self, chunk: &[u8]) -> Result<(), SnapshotError> {
        let mut control = self.lock_control();
        if control.unindexed.as_ref().is_some_and(|pages| pages.byte_count >= MAX_UNINDEXED_BYTES) {
            index_written_pages(&mut control)?;
        }
        if self.write_stored_pages(&mut control, chunk) {
            return Ok(());
        }
        let (header, payload) = decode_chunk(chunk)?;
        send_request(&mut control, &ControlRequest::LoadChunk(header), &payload)
    }

    /// Applies `chunk` if that needs no answer of the process. If it returns false, the caller must
    /// pass `chunk` to [`Self::load_chunk`].
    pub fn try_load_chunk(&self, chunk: &[u8]) -> bool {
        self.control
            .try_lock()
            .is_ok_and(|mut control| self.write_stored_pages(&mut control, chunk))
    }

    /// Ends a staging pass. The process hashes its new pages now, and so need not in a failover.
    pub fn finish_staging(&self) -> Result<(), SnapshotError> {
        index_written_pages(&mut self.lock_control())
    }

    /// Verifies all loaded state against the snapshot, and returns its step. The process then
    /// accepts the record after that step.
    pub fn finish_load(&self) -> Result<Step, SnapshotError> {
        let mut control = self.lock_control();
        control.unindexed = None;
        let step = exchange_messages(
            &mut control,
            &ControlRequest::FinishLoad,
            &[],
            |reply, _| match reply {
                Reply::Step(step) => Ok(Some(step)),
                _ => Err(create_unexpected_reply_error()),
            },
        )?;
        control.end.discard_steps();
        Ok(step)
    }

    /// Returns the identifier of the process.
    pub fn get_process_id(&self) -> u32 {
        self.child.get_raw_id()
    }

    /// Returns the private memory of the process, or 0 if it has ended.
    pub fn read_private_bytes(&self) -> u64 {
        read_private_bytes(self.child.get_raw_id()).unwrap_or(0) as u64
    }

    /// Returns the bytes of the pages that were written since a pass last found them unchanged. A
    /// snapshot hashes all of them, and copies at most those.
    pub fn count_written_bytes(&self) -> Result<u64, SnapshotError> {
        let request = ControlRequest::CountWrittenPages;
        exchange_messages(&mut self.lock_control(), &request, &[], |reply, _| match reply {
            Reply::PageCount(count) => Ok(Some(count.saturating_mul(PAGE_BYTES as u64))),
            _ => Err(create_unexpected_reply_error()),
        })
    }

    /// Starts an inconsistent copy of the pages that differ from `manifest`, while steps go on.
    pub fn begin_staging(&self, manifest: &[u8]) -> Result<StagingPass, SnapshotError> {
        Ok(StagingPass::new(
            self.clone(),
            Manifest::decode_bytes(manifest)?,
            StagingPurpose::Refresh,
        ))
    }

    /// Lists all that differs from `manifest` at the current step boundary. An empty `manifest`
    /// gives a whole snapshot.
    pub fn take_snapshot(&self, manifest: &[u8]) -> Result<Snapshot, SnapshotError> {
        self.request_snapshot(&ControlRequest::TakeSnapshot, manifest)
    }

    pub(crate) fn request_snapshot(
        &self,
        request: &ControlRequest,
        manifest: &[u8],
    ) -> Result<Snapshot, SnapshotError> {
        match self.request_chunks(request, manifest)? {
            (Reply::Step(step), chunks) => Ok(Snapshot::new(self.clone(), step, chunks)),
            _ => Err(create_unexpected_reply_error().into()),
        }
    }

    /// Writes the files that the program wrote to `directory`, also after the program has exited.
    ///
    /// Each file goes to its absolute path in the match, taken relative to `directory`.
    pub fn export_files(&self, directory: &Path) -> Result<(), SnapshotError> {
        let archive = tempfile::tempfile().map_err(SnapshotError::Export)?;
        self.export_archive(&archive, |_| {})?;
        unpack_archive(&archive, directory).map_err(SnapshotError::Export)
    }

    /// Writes the files that the program wrote to `output` as a tar archive, which is whole only if the
    /// call succeeds. The process runs no step meanwhile.
    ///
    /// If the process does not answer, another thread calls `report_delay`, and the call goes on waiting.
    pub fn export_archive(
        &self,
        output: impl Write + Send,
        report_delay: impl Fn(ExportDelay) + Send,
    ) -> Result<(), SnapshotError> {
        match self.request_export(&ControlRequest::ExportFiles, output, report_delay)? {
            true => Ok(()),
            false => Err(create_unexpected_reply_error().into()),
        }
    }

    /// Like [`Self::export_archive`], for the process of a match that plays, which then waits for no disk.
    /// Returns `None` if the files exceed `max_bytes`, counting 16 KiB for each entry.
    pub fn export_small_archive(
        &self,
        max_bytes: u64,
        report_delay: impl Fn(ExportDelay) + Send,
    ) -> Result<Option<Vec<u8>>, SnapshotError> {
        // Only the written part becomes resident. The archive ends with two empty blocks.
        let mut bytes = vec![0; max_bytes as usize + 1024];
        let mut output = io::Cursor::new(&mut bytes[..]);
        let is_sent = self.request_export(
            &ControlRequest::ExportSmallFiles { max_bytes },
            &mut output,
            report_delay,
        )?;
        let length = output.position() as usize;
        bytes.truncate(length);
        Ok(is_sent.then_some(bytes))
    }

    /// Returns whether the process has sent its files.
    fn request_export(
        &self,
        request: &ControlRequest,
        output: impl Write + Send,
        report_delay: impl Fn(ExportDelay) + Send,
    ) -> Result<bool, SnapshotError> {
        thread::scope(|scope| {
            let (mut queue, items) = ExportQueue::new();
            let write_items =
                || write_archive(items, output, self.child.get_raw_id(), report_delay);
            let writer = thread::Builder::new().name("match-export".into());
            let writer = writer.spawn_scoped(scope, write_items).map_err(SnapshotError::Export)?;
            let is_sent =
                exchange_messages(&mut self.lock_control(), request, &[], |reply, payload| {
                    match reply {
                        Reply::Done => Ok(Some(true)),
                        Reply::ExportTooLarge => Ok(Some(false)),
                        reply => queue.push_reply(reply, payload).map(|()| None),
                    }
                })?;
            drop(queue);
            writer.join().expect("the writer does not panic").map_err(SnapshotError::Export)?;
            Ok(is_sent)
        })
    }

    /// Copies `pages` into a chunk, unless that needs the help of the process.
    pub(crate) fn try_read_pages(&self, pages: &[Range<u64>]) -> Option<RawChunk> {
        let header = ChunkHeader::Pages { discarded: Vec::new(), stored: pages.to_vec() };
        let append_pages = |bytes: &mut Vec<u8>| {
            process_memory::read_pages(&self.child, pages, bytes).then_some(()).ok_or(())
        };
        RawChunk::build_chunk(&header, append_pages).ok()
    }

    /// Copies those of `pages` that are still mapped into a chunk.
    pub(crate) fn read_pages(&self, pages: Vec<Range<u64>>) -> Result<RawChunk, SnapshotError> {
        if let Some(chunk) = self.try_read_pages(&pages) {
            return Ok(chunk);
        }
        let (reply, mut chunks) = self.request_chunks(&ControlRequest::ReadPages(pages), &[])?;
        match (reply, chunks.pop_front()) {
            (Reply::Done, Some(PendingChunk::Copied(chunk))) => Ok(chunk),
            _ => Err(create_unexpected_reply_error().into()),
        }
    }

    /// Sends `request`, and returns the final reply and the chunks that precede it.
    pub(crate) fn request_chunks(
        &self,
        request: &ControlRequest,
        manifest: &[u8],
    ) -> Result<(Reply, VecDeque<PendingChunk>), SnapshotError> {
        let (mut chunks, mut byte_count, mut limit) = (VecDeque::new(), 0, UNCHECKED_REPLY_BYTES);
        let reply =
            exchange_messages(&mut self.lock_control(), request, manifest, |reply, payload| {
                let chunk = match reply {
                    Reply::Chunk(header) => {
                        let chunk = RawChunk::build_chunk(&header, |bytes| {
                            read_payload(payload, MAX_CHUNK_PAYLOAD_BYTES, bytes)
                        })?;
                        byte_count += chunk.get_bytes().len();
                        PendingChunk::Copied(chunk)
                    }
                    Reply::ChangedPages(pages)
                        if count_pages(&pages) <= MAX_CHUNK_PAGES
                            && !pages.iter().any(Range::is_empty) =>
                    {
                        PendingChunk::Listed(pages)
                    }
                    Reply::ChangedPages(_) => return Err(create_unexpected_reply_error()),
                    reply => return Ok(Some(reply)),
                };
                byte_count += size_of::<PendingChunk>() + chunk.get_listed_bytes();
                if byte_count > limit {
                    limit = UNCHECKED_REPLY_BYTES + read_private_bytes(self.child.get_raw_id())?;
                }
                if byte_count > limit {
                    return Err(io::Error::other("the snapshot is larger than the process"));
                }
                chunks.push_back(chunk);
                Ok(None)
            })?;
        Ok((reply, chunks))
    }

    /// Writes the pages of `chunk` to the memory of the process. Returns false for any other chunk,
    /// and if the process must first hash what it was given.
    fn write_stored_pages(&self, control: &mut Control, chunk: &[u8]) -> bool {
        let unindexed = control.unindexed.as_mut();
        let Some(unindexed) = unindexed.filter(|pages| pages.byte_count < MAX_UNINDEXED_BYTES)
        else {
            return false;
        };
        let Ok((ChunkHeader::Pages { discarded, stored }, payload)) = decode_chunk(chunk) else {
            return false;
        };
        if !discarded.is_empty() || !process_memory::write_pages(&self.child, &stored, &payload) {
            return false;
        }
        unindexed.byte_count += payload.len();
        unindexed.bounds = (stored.into_iter().chain(unindexed.bounds.take()))
            .reduce(|left, right| left.start.min(right.start)..left.end.max(right.end));
        true
    }

    fn lock_control(&self) -> MutexGuard<'_, Control> {
        self.control.lock().expect("lock is not poisoned")
    }
}

fn index_written_pages(control: &mut Control) -> Result<(), SnapshotError> {
    let bounds = control.unindexed.as_mut().and_then(|pages| std::mem::take(pages).bounds);
    send_request(control, &ControlRequest::IndexPages(bounds.unwrap_or(0..0)), &[])
}

/// Sends a request whose only reply is [`Reply::Done`].
fn send_request(
    control: &mut Control,
    request: &ControlRequest,
    payload: &[u8],
) -> Result<(), SnapshotError> {
    exchange_messages(control, request, payload, |reply, _| match reply {
        Reply::Done => Ok(Some(())),
        _ => Err(create_unexpected_reply_error()),
    })
}

/// Sends one request and passes each reply to `handle_reply` until that returns a result.
fn exchange_messages<T>(
    control: &mut Control,
    request: &ControlRequest,
    payload: &[u8],
    mut handle_reply: impl FnMut(Reply, &mut Take<&UnixStream>) -> io::Result<Option<T>>,
) -> Result<T, SnapshotError> {
    let result = control.end.send_request(request, payload);
    let stream = control.end.get_stream();
    let exchange = || {
        result?;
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
