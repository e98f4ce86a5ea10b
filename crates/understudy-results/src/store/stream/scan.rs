//! Builds the index of a stream from its files: after a restart, and after a read or a sync has failed.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;

use rangemap::RangeMap;

use super::{Run, StreamCopy, extend_run};
use crate::ByteRanges;
use crate::store::chunk::{Chunk, drop_cached_pages, is_resource_shortage};

/// What a scan has found.
#[derive(Default)]
struct Scan {
    index: RangeMap<u64, Run>,
    synced: ByteRanges,
    saved_length: u64,
}

impl StreamCopy {
    pub fn needs_scan(&self) -> bool {
        let state = self.state.lock();
        state.needs_scan || state.is_scanning
    }

    pub fn request_scan(&self) {
        self.state.lock().needs_scan = true;
    }

    /// Makes the next reads come from the disk. They report any file that cannot be opened.
    pub fn drop_cached_files(&self) {
        for id in self.list_file_ids().unwrap_or_default() {
            let _ = File::open(self.get_path(id)).and_then(|file| drop_cached_pages(&file));
        }
        let plain_files = self.state.lock().plain.files.clone();
        for (_, plain_file) in plain_files {
            let _ = File::open(&plain_file.path).and_then(|file| drop_cached_pages(&file));
        }
    }

    /// Requests a scan and returns false if a file of the index has been removed or truncated since the latest one.
    pub fn check_files(&self) -> bool {
        if self.state.lock().needs_scan {
            return true;
        }
        let mut lengths = BTreeMap::new();
        for (_, run) in self.state.lock().index.iter() {
            let length = lengths.entry(run.file_id).or_insert(0);
            *length = run.positions.end.max(*length);
        }
        let is_whole =
            |(id, length)| fs::metadata(self.get_path(id)).is_ok_and(|it| it.len() >= length);
        let are_files_whole = lengths.into_iter().all(is_whole);
        if !are_files_whole {
            self.request_scan();
        }
        are_files_whole
    }

    /// Builds the index from the files, if that is needed.
    pub fn scan_files(&self, report_progress: &dyn Fn()) -> io::Result<()> {
        if !self.needs_scan() {
            return Ok(());
        }
        let _guard = self.sync_lock.lock();
        if !self.needs_scan() {
            return Ok(());
        }
        // A failure discards the unsynced chunks, and the next write reports it.
        let _ = self.sync_active_file();
        let mut slot = self.active_file.lock();
        *slot = None;
        let file_ids = self.list_file_ids()?;
        let mut state = self.state.lock();
        (state.needs_scan, state.is_scanning) = (false, true);
        drop((state, slot));
        let mut scan = Scan::default();
        let results = file_ids.iter().map(|id| self.scan_file(*id, &mut scan, report_progress));
        let result = results.collect::<Vec<_>>().into_iter().collect::<io::Result<()>>();

        let slot = self.active_file.lock();
        let mut state = self.state.lock();
        if result.as_ref().is_err_and(is_resource_shortage) {
            (state.needs_scan, state.is_scanning) = (true, false);
            return result;
        }
        let active_id = slot.as_ref().map(|active| active.id);
        for (range, run) in state.index.iter().filter(|(_, run)| Some(run.file_id) == active_id) {
            scan.index.insert(range.clone(), run.clone());
        }
        scan.synced.iter().for_each(|range| state.buffer.remove_range(range.clone()));
        let end = scan.index.last_range_value().map_or(0, |(range, _)| range.end);
        state.length = state.length.max(end).max(scan.saved_length);
        state.saved_length = state.saved_length.max(scan.saved_length);
        (state.index, state.synced, state.digest) = (scan.index, scan.synced, None);
        state.written_saved_length = scan.saved_length;
        state.needs_scan |= result.is_err();
        state.is_scanning = false;
        result
    }

    fn scan_file(&self, id: u64, scan: &mut Scan, report_progress: &dyn Fn()) -> io::Result<()> {
        let file = match File::open(self.get_path(id)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => result?,
        };
        // An earlier sync may have failed, so only chunks that are read back from the disk count as synced.
        let sync_result = (file.sync_data())
            .and_then(|()| self.directory.sync_entries())
            .and_then(|()| drop_cached_pages(&file));
        let mut last_run = None;
        let add_chunk = |position, chunk: Chunk<'_>| {
            let run = last_run.insert(extend_run(last_run.clone(), id, position, &chunk));
            if chunk.payload.is_empty() {
                scan.saved_length = scan.saved_length.max(chunk.offset);
            } else if sync_result.is_ok() {
                scan.index.insert(run.offsets.clone(), run.clone());
                scan.synced.insert(chunk.get_range());
            } else {
                let gaps: Vec<_> = scan.synced.gaps(&run.offsets).collect();
                gaps.into_iter().for_each(|range| scan.index.insert(range, run.clone()));
            }
        };
        self.get_key(id).scan_file(&file, add_chunk, report_progress).and(sync_result)
    }
}
