//! Snapshots, staging, loading and memory digests.
//!
//! The state of a match is one [`Process`] value and its stored pages. A target lists the pages that
//! it holds, a source sends those that differ, and the target verifies the sum of all page hashes
//! before it runs.

mod description;
mod export;
mod huge_pages;
mod layout;
mod page_index;
mod pages;
mod source;
mod target;
mod tracker;

use std::io::{self, Take};
use std::ops::ControlFlow;
use std::os::unix::net::UnixStream;

use understudy_channel::control::{
    ControlRequest, MAX_COPIED_PAGE_COUNT, Reply, read_message, read_payload, write_message,
};
use understudy_channel::manifest::{MAX_MANIFEST_BYTES, Manifest};

use self::page_index::{ALL_PAGES, PageIndex, Tracking};
pub use self::pages::{PageAccess, get_region_pages};
use self::target::Spare;
pub use self::tracker::{TRACKER_IOCTLS, list_private_pages};
use crate::content::ContentFiles;
use crate::memory::Region;
use crate::process::Process;

/// The stored pages that one memory digest covers. Hashing them all takes about 0.4 ms.
const DIGEST_PAGE_COUNT: usize = 1024;

enum Mode {
    Running(Box<Process>),
    Loading(Spare),
}

/// All state of this process.
pub struct Replica {
    mode: Mode,
    index: PageIndex,
    digest_cursor: u64,
    /// Whether a transfer has freed memory that the allocator still keeps resident.
    should_trim_heap: bool,
}

impl Replica {
    /// Creates the state before step 1. Call it before the traps and the sandbox are installed.
    pub fn new() -> io::Result<Self> {
        let mode = Mode::Running(Box::new(Process::new()));
        Ok(Self { mode, index: PageIndex::new()?, digest_cursor: 0, should_trim_heap: false })
    }

    /// Returns the process, unless a load is in progress.
    pub fn get_running_process(&mut self) -> Option<&mut Process> {
        self.mode.get_process().ok()
    }

    /// Returns a digest of the next stored pages. It depends only on the replicated state.
    pub fn digest_memory(&mut self) -> io::Result<u64> {
        self.trim_heap();
        let regions = list_regions(self.mode.get_process()?);
        let (mut digest, mut page_count) = (0_u64, 0);
        let pages = self.digest_cursor..ALL_PAGES.end;
        let end_page =
            self.index.visit_pages(&regions, pages, Tracking::ProtectStable, |page| {
                digest = digest.wrapping_add(page.get_checksum_term());
                page_count += usize::from(page.hash.is_some());
                if page_count < DIGEST_PAGE_COUNT {
                    ControlFlow::Continue(())
                } else {
                    ControlFlow::Break(())
                }
            })?;
        self.digest_cursor = if end_page == ALL_PAGES.end { 0 } else { end_page };
        Ok(digest)
    }

    /// Returns the page at which the next memory digest starts.
    pub fn get_digest_cursor(&self) -> u64 {
        self.digest_cursor
    }

    /// Reads one control request from `stream` and answers it. An error means that the agent is gone.
    pub fn serve_request(
        &mut self,
        stream: &UnixStream,
        content: &mut ContentFiles,
    ) -> io::Result<()> {
        let (request, mut payload) = read_message(stream)?;
        let mut reply_payload = Vec::new();
        let is_indexing = matches!(request, ControlRequest::IndexPages(_));
        let reply = self
            .handle_request(request, &mut payload, content, &mut reply_payload)
            .unwrap_or_else(|error| Reply::Failed(error.to_string()));
        if payload.limit() != 0 {
            read_payload(&mut payload, usize::MAX, &mut Vec::new())?;
        }
        write_message(stream, &reply, &[&reply_payload])?;
        self.should_trim_heap |= matches!(reply, Reply::Manifest | Reply::Step(_));
        if is_indexing {
            self.trim_heap();
        }
        Ok(())
    }

    /// Frees the space of manifests and descriptions. It runs with the next memory digest or the end
    /// of a staging pass, which keeps its syscalls out of a failover.
    fn trim_heap(&mut self) {
        if std::mem::take(&mut self.should_trim_heap) {
            // SAFETY: `malloc_trim` has no precondition.
            unsafe { libc::malloc_trim(0) };
        }
    }

    fn handle_request(
        &mut self,
        request: ControlRequest,
        payload: &mut Take<&UnixStream>,
        content: &mut ContentFiles,
        reply_payload: &mut Vec<u8>,
    ) -> io::Result<Reply> {
        let (stream, index) = (*payload.get_ref(), &mut self.index);
        match request {
            ControlRequest::BeginLoad { salt } => {
                if let Mode::Running(process) = &self.mode {
                    self.mode = Mode::Loading(Spare::new(list_regions(process)));
                }
                *reply_payload = self.mode.get_spare()?.begin_load(index, salt)?.encode_bytes();
                Ok(Reply::Manifest)
            }
            ControlRequest::LoadChunk(header) => {
                self.mode.get_spare()?.load_chunk(index, content, header, payload)?;
                Ok(Reply::Done)
            }
            ControlRequest::IndexPages(pages) => {
                self.mode.get_spare()?.index_written_pages(index, pages)?;
                Ok(Reply::Done)
            }
            ControlRequest::FinishLoad => {
                let mut snapshot = self.mode.get_spare()?.finish_load(index)?;
                snapshot.process.resume_after_restore().map_err(io::Error::other)?;
                let step = snapshot.process.get_step();
                (self.mode, self.digest_cursor) =
                    (Mode::Running(snapshot.process), snapshot.digest_cursor);
                Ok(Reply::Step(step))
            }
            ControlRequest::StagePages { cursor, end_page, purpose } => {
                let (manifest, process) = (read_manifest(payload)?, self.mode.get_process()?);
                source::send_staged_pages(
                    stream, index, process, &manifest, cursor, end_page, purpose,
                )
                .map(Reply::Staged)
            }
            ControlRequest::TakeSnapshot | ControlRequest::CopySnapshot => {
                let copies_pages = request == ControlRequest::CopySnapshot;
                let (manifest, process) = (read_manifest(payload)?, self.mode.get_process()?);
                if copies_pages
                    && index.count_written_pages(&list_regions(process))? > MAX_COPIED_PAGE_COUNT
                {
                    return Err(io::Error::other(
                        "the program writes its memory faster than it can be copied",
                    ));
                }
                source::send_snapshot(
                    stream,
                    index,
                    process,
                    self.digest_cursor,
                    &manifest,
                    copies_pages,
                )?;
                Ok(Reply::Step(process.get_step()))
            }
            ControlRequest::ReadPages(pages) => {
                source::send_pages(stream, &list_regions(self.mode.get_process()?), &pages)?;
                Ok(Reply::Done)
            }
            ControlRequest::CountWrittenPages => index
                .count_written_pages(&list_regions(self.mode.get_process()?))
                .map(Reply::PageCount),
            ControlRequest::ExportFiles => {
                export::send_written_files(stream, self.mode.get_process()?, content, None)
            }
            ControlRequest::ExportSmallFiles { max_bytes } => export::send_written_files(
                stream,
                self.mode.get_process()?,
                content,
                Some(max_bytes),
            ),
        }
    }
}

impl Mode {
    fn get_process(&mut self) -> io::Result<&mut Process> {
        match self {
            Self::Running(process) => Ok(process),
            Self::Loading(_) => Err(io::Error::other("the process is loading")),
        }
    }

    fn get_spare(&mut self) -> io::Result<&mut Spare> {
        match self {
            Self::Running(_) => Err(io::Error::other("the process is not loading")),
            Self::Loading(spare) => Ok(spare),
        }
    }
}

fn list_regions(process: &Process) -> Vec<Region> {
    process.memory.iterate_regions().cloned().collect()
}

fn read_manifest(payload: &mut Take<&UnixStream>) -> io::Result<Manifest> {
    let mut bytes = Vec::new();
    read_payload(payload, MAX_MANIFEST_BYTES, &mut bytes)?;
    Manifest::decode_bytes(&bytes).map_err(io::Error::other)
}
