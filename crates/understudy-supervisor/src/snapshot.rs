//! The chunks of snapshots and staging passes. Pages stay in the process until their chunk is read.

use std::collections::VecDeque;
use std::ops::Range;

use understudy_channel::control::{
    ChunkHeader, ControlRequest, PAGE_BYTES, Reply, StagingCursor, StagingPurpose, count_pages,
};
use understudy_channel::manifest::{Manifest, hash_page};
use understudy_protocol::ids::Step;

use crate::chunk::{RawChunk, decode_chunk};
use crate::error::create_unexpected_reply_error;
use crate::{ChunkBuffer, SnapshotError, SnapshotPort};

/// The number of manifest pages that accompany one staging request.
const STAGING_MANIFEST_PAGES: usize = 2048;

/// A chunk that has not been read.
pub(crate) enum PendingChunk {
    Copied(RawChunk),
    /// These pages are still in the process.
    Listed(Vec<Range<u64>>),
}

impl PendingChunk {
    pub fn get_listed_bytes(&self) -> usize {
        match self {
            Self::Copied(_) => 0,
            Self::Listed(pages) => count_pages(pages) as usize * PAGE_BYTES,
        }
    }

    fn copy_chunk(self, port: &SnapshotPort) -> Result<RawChunk, SnapshotError> {
        match self {
            Self::Copied(chunk) => Ok(chunk),
            Self::Listed(pages) => port.read_pages(pages),
        }
    }
}

/// Removes and reads the first of `chunks`, unless that would wait for the process.
fn try_read_first_chunk(
    port: &SnapshotPort,
    chunks: &mut VecDeque<PendingChunk>,
) -> Option<ChunkBuffer> {
    let copy = match chunks.front()? {
        PendingChunk::Copied(_) => None,
        PendingChunk::Listed(pages) => Some(port.try_read_pages(pages)?),
    };
    match chunks.pop_front()? {
        PendingChunk::Copied(chunk) => Some(chunk.compress_chunk()),
        PendingChunk::Listed(_) => copy.map(RawChunk::compress_chunk),
    }
}

/// The difference between a manifest and the state after one step.
///
/// The process must run no step until all chunks have been read. Otherwise the target refuses
/// the snapshot.
pub struct Snapshot {
    port: SnapshotPort,
    step: Step,
    chunks: VecDeque<PendingChunk>,
}

impl Snapshot {
    pub(crate) fn new(port: SnapshotPort, step: Step, chunks: VecDeque<PendingChunk>) -> Self {
        Self { port, step, chunks }
    }

    /// Returns the latest step that the state includes.
    pub fn get_step(&self) -> Step {
        self.step
    }

    /// Returns whether all chunks have been read.
    pub fn is_finished(&self) -> bool {
        self.chunks.is_empty()
    }

    /// Returns the next chunk, or `None` after the last one.
    pub fn read_chunk(&mut self) -> Result<Option<ChunkBuffer>, SnapshotError> {
        Ok(self.read_raw_chunk()?.map(RawChunk::compress_chunk))
    }

    /// Reads all chunks, and returns a digest of the addresses and contents of their pages.
    pub fn digest_pages(mut self) -> Result<u64, SnapshotError> {
        let mut digest = 0_u64;
        while let Some(chunk) = self.read_raw_chunk()? {
            if let (ChunkHeader::Pages { stored, .. }, payload) = decode_chunk(chunk.get_bytes())? {
                for (index, page) in
                    stored.into_iter().flatten().zip(payload.as_chunks::<PAGE_BYTES>().0)
                {
                    digest = digest.wrapping_add(hash_page(page).wrapping_mul(2 * index + 1));
                }
            }
        }
        Ok(digest)
    }

    pub(crate) fn read_raw_chunk(&mut self) -> Result<Option<RawChunk>, SnapshotError> {
        self.chunks.pop_front().map(|chunk| chunk.copy_chunk(&self.port)).transpose()
    }

    /// Like [`Self::read_chunk`], but also returns `None` where that would wait for the process.
    pub fn try_read_chunk(&mut self) -> Option<ChunkBuffer> {
        try_read_first_chunk(&self.port, &mut self.chunks)
    }
}

/// One pass over the memory of a running process.
///
/// Each request holds the process for 256 hashed pages at most, and the pages are copied while it
/// runs. A page that changes between all passes is sent only while the target lacks it.
pub struct StagingPass {
    port: SnapshotPort,
    manifest: Manifest,
    purpose: StagingPurpose,
    cursor: StagingCursor,
    /// The chunks of one request.
    chunks: VecDeque<PendingChunk>,
}

impl StagingPass {
    pub(crate) fn new(port: SnapshotPort, manifest: Manifest, purpose: StagingPurpose) -> Self {
        Self { port, manifest, purpose, cursor: StagingCursor::default(), chunks: VecDeque::new() }
    }

    /// Returns the next chunk, or `None` at the end of the pass.
    pub fn read_chunk(&mut self) -> Result<Option<ChunkBuffer>, SnapshotError> {
        Ok(self.read_raw_chunk()?.map(RawChunk::compress_chunk))
    }

    pub(crate) fn read_raw_chunk(&mut self) -> Result<Option<RawChunk>, SnapshotError> {
        while self.chunks.is_empty() && self.cursor.next_page != u64::MAX {
            let (slice, end_page) =
                self.manifest.extract_slice(self.cursor.next_page, STAGING_MANIFEST_PAGES);
            let request =
                ControlRequest::StagePages { cursor: self.cursor, end_page, purpose: self.purpose };
            (self.cursor, self.chunks) =
                match self.port.request_chunks(&request, &slice.encode_bytes())? {
                    (Reply::Staged(cursor), chunks) if cursor.next_page > self.cursor.next_page => {
                        (cursor, chunks)
                    }
                    _ => return Err(create_unexpected_reply_error().into()),
                };
        }
        self.chunks.pop_front().map(|chunk| chunk.copy_chunk(&self.port)).transpose()
    }

    /// Like [`Self::read_chunk`], but also returns `None` where that would wait for the process.
    pub fn try_read_chunk(&mut self) -> Option<ChunkBuffer> {
        try_read_first_chunk(&self.port, &mut self.chunks)
    }
}
