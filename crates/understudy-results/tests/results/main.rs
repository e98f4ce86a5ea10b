//! Tests of the store, of the import, and of the reconciler.

mod import;
mod reconciler;
mod released_copies;
mod repairs;
mod schedule;
mod store;

use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use understudy_protocol::ids::MatchId;
use understudy_results::{Archive, ArchiveOrigin, DigestWriter, MatchCopy, Store, Stream};

const MATCH_ID: MatchId = MatchId(1);

/// Opens the store in `directory` as a new run of the agent does.
fn open_copy(directory: &Path) -> (Store, Arc<MatchCopy>) {
    let store = Store::open_store(directory).unwrap();
    let copy = store.open_copy(MATCH_ID);
    copy.load_inventory(&|| ()).unwrap();
    (store, copy)
}

/// Returns the bytes of `stream` up to its first gap.
fn read_prefix(copy: &MatchCopy, stream: Stream) -> Vec<u8> {
    let mut bytes = Vec::new();
    while let part @ [_, ..] = &copy.read_bytes(stream, bytes.len() as u64..u64::MAX).unwrap()[..] {
        bytes.extend(part);
    }
    bytes
}

fn read_archive(copy: &MatchCopy, archive: &Archive) -> std::io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    while (bytes.len() as u64) < archive.digest.length {
        bytes.extend(copy.read_archive(&archive.digest, bytes.len() as u64)?);
    }
    Ok(bytes)
}

fn store_archive(
    copy: &MatchCopy,
    origin: ArchiveOrigin,
    stream_lengths: [u64; 2],
    bytes: &[u8],
) -> Archive {
    let (mut writer, mut hasher) = (copy.create_archive().unwrap(), DigestWriter::default());
    writer.write_all(bytes).and(hasher.write_all(bytes)).unwrap();
    let archive =
        Archive { origin, stream_lengths, digest: hasher.finish_digest(), is_imported: false };
    writer.commit_archive(archive.clone(), || ()).unwrap();
    archive
}
