//! Reads and damages the results in the state directory of a host.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use understudy_protocol::ids::MatchId;
use understudy_protocol::records::{MatchEnd, MatchRecord};
use understudy_results::{MatchCopy, Store, Stream};
use understudy_testing::{wait_until, wait_until_async};

use crate::results::get_match_directory;
use crate::support::{TIMEOUT, TestCluster};

/// Opens the copy in the match directory `directory` as a new run of its agent would.
fn open_copy(directory: &Path) -> Arc<MatchCopy> {
    let id = u64::from_str_radix(directory.file_name().unwrap().to_str().unwrap(), 16).unwrap();
    let store = Store::open_store(directory.ancestors().nth(2).unwrap()).unwrap();
    let copy = store.open_copy(MatchId(id));
    // The agent may remove a file meanwhile, and the caller then polls.
    let _ = copy.load_inventory(&|| ());
    copy
}

/// Returns the bytes of `stream` in `directory` up to their first gap.
pub fn read_stream(directory: &Path, stream: Stream) -> Vec<u8> {
    let (copy, mut bytes) = (open_copy(directory), Vec::new());
    while let Ok(part @ [_, ..]) = copy.read_bytes(stream, bytes.len() as u64..u64::MAX).as_deref()
    {
        bytes.extend(part);
    }
    bytes
}

/// Leaves only `ranges` of both streams in `directory`, whose agent must not run.
pub fn retain_ranges(directory: &Path, ranges: &[Range<usize>]) {
    for stream in Stream::ALL {
        let (bytes, copy) = (read_stream(directory, stream), open_copy(directory));
        copy.discard_stream(stream).unwrap();
        for range in ranges {
            let part = &bytes[range.start.min(bytes.len())..range.end.min(bytes.len())];
            copy.write_bytes(stream, range.start as u64, part).unwrap();
        }
        copy.sync_stream(stream, &|| ()).unwrap();
    }
}

/// Stores other bytes as the output in `directory`, with valid chunks. Its agent must not run.
pub fn falsify_output(directory: &Path) {
    let (bytes, copy) = (read_stream(directory, Stream::Console), open_copy(directory));
    copy.discard_stream(Stream::Console).unwrap();
    copy.write_bytes(Stream::Console, 0, &vec![b'?'; bytes.len()]).unwrap();
    copy.sync_stream(Stream::Console, &|| ()).unwrap();
}

/// Returns the files in `directory` whose names start with `prefix`.
pub fn list_files(directory: &Path, prefix: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let entries = entries.filter(|it| it.file_name().to_str().unwrap().starts_with(prefix));
    entries.map(|entry| entry.path()).collect()
}

pub fn remove_files(directory: &Path, prefix: &str) {
    list_files(directory, prefix).iter().for_each(|path| drop(fs::remove_file(path)));
}

pub fn has_archive(directory: &Path) -> bool {
    !open_copy(directory).get_inventory().archives.is_empty()
}

/// Waits until `host` has the files of the match `one`, and as much of both streams as the manifest names.
pub fn wait_for_copy(cluster: &TestCluster, host: &str) -> PathBuf {
    use understudy_protocol::records::StoredRecord;

    let directory = get_match_directory(cluster, host);
    let is_whole = || {
        let copy = open_copy(&directory);
        let record = MatchRecord::decode_record(&copy.read_record().ok()??).unwrap();
        let manifest = record.end?.manifest?;
        let has_stream = |it| copy.find_gap(it, 0..manifest.lengths[it as usize]).is_none();
        Some(copy.has_archive(&manifest.files.unwrap()) && Stream::ALL.into_iter().all(has_stream))
    };
    wait_until(|| is_whole() == Some(true), TIMEOUT);
    directory
}

/// Returns the end of the match `one` once its results are saved.
pub async fn wait_for_manifest(cluster: &TestCluster) -> MatchEnd {
    let arbiter = cluster.connect_arbiter().await;
    let read_end =
        async || arbiter.get_record::<MatchRecord>("one").await.unwrap().unwrap().value.end;
    wait_until_async(
        async || read_end().await.is_some_and(|it| it.manifest.is_some()),
        2 * TIMEOUT,
    )
    .await;
    read_end().await.unwrap()
}
