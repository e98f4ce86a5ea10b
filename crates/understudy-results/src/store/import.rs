//! Imports the directory that an earlier release has stored for a match. That directory is only read.
//! If the disk lacks ample room, or the import fails, its files are served in place until the next start.
//!
//! | File | Content |
//! |---|---|
//! | `console`, `recording`, `OFFSET.NAME` | A segment of a stream |
//! | `SEGMENT.RUN.sums` | For each append, the new length of the segment and a hash |
//! | `files.REPLICA.tar`, `files.tar` | The archive of a member, and the final one from another host |
//! | `ARCHIVE.HASH.unsynced`, `HASH.ARCHIVE.sum` | An archive before its sync, and the hash of one after it |
//! | `files/` | The files, in releases 0.1.0 and 0.2.0 |

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use understudy_protocol::ids::ReplicaId;
use understudy_protocol::records::ResultDigest;

use super::archive::ArchiveFile;
use super::chunk::read_span;
use super::directory::{list_file_names, parse_identifier};
use super::plain_file::PlainFile;
use super::{DigestWriter, MAX_READ_BYTES, MatchCopy};
use crate::{Archive, ArchiveOrigin, Stream};

/// The file with the names and lengths of the imported files. A rollback can add to them.
const MARKER_NAME: &str = "imported";

/// An import leaves this much space for new results, or a quarter of the disk if that is less.
const MAX_RESERVED_BYTES: u64 = 1 << 30;

/// The size of the imports that are running or about to, which the free space does not show yet.
static PENDING_BYTE_COUNT: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    Copy,
    InPlace,
}

pub(super) fn import_directory(
    copy: &MatchCopy,
    source: &Path,
    report_progress: &dyn Fn(),
) -> io::Result<()> {
    let (names, mut listing, mut byte_count) = (list_file_names(source)?, String::new(), 0);
    for name in &names {
        let length = fs::symlink_metadata(source.join(name))?.len();
        listing += &format!("{name} {length}\n");
        byte_count += length;
    }
    let marker_path = copy.directory.path.join(MARKER_NAME);
    if names.is_empty() || fs::read(&marker_path).is_ok_and(|it| it == listing.as_bytes()) {
        return Ok(());
    }
    let import_parts = |mode| {
        for stream in Stream::ALL {
            import_stream(copy, stream, source, &names, mode, report_progress)?;
        }
        (names.iter())
            .try_for_each(|it| import_archive(copy, source, it, &names, mode, report_progress))
    };
    let pending_bytes = PENDING_BYTE_COUNT.fetch_add(byte_count, Relaxed) + byte_count;
    let space = copy.directory.measure_space();
    let reserved_bytes =
        space.map_or(0, |(_, total_bytes)| MAX_RESERVED_BYTES.min(total_bytes / 4));
    let result = (copy.require_space(pending_bytes + reserved_bytes))
        .and_then(|()| copy.directory.create_directory())
        .and_then(|()| import_parts(Mode::Copy))
        .and_then(|()| fs::write(marker_path, listing));
    PENDING_BYTE_COUNT.fetch_sub(byte_count, Relaxed);
    result.or_else(|error| {
        tracing::info!(path = %source.display(), %error, "the results are served without an import");
        import_parts(Mode::InPlace)
    })
}

fn import_stream(
    copy: &MatchCopy,
    stream: Stream,
    source: &Path,
    names: &[String],
    mode: Mode,
    report_progress: &dyn Fn(),
) -> io::Result<()> {
    let target = &copy.streams[stream as usize];
    for name in names {
        let start = match name.strip_suffix(stream.get_file_name()) {
            Some("") => Some(0),
            prefix => prefix.and_then(|it| it.strip_suffix('.')?.parse::<u64>().ok()),
        };
        let Some(start) = start else { continue };
        let file = File::open(source.join(name))?;
        let mut length = file.metadata()?.len();
        for checksum_name in names {
            let parts = checksum_name.strip_suffix(".sums").and_then(|it| it.rsplit_once('.'));
            if let Some((_, run_name)) = parts.filter(|(segment_name, _)| segment_name == name) {
                let [data, checksums] = [name, checksum_name].map(|it| File::open(source.join(it)));
                let valid_length = find_valid_length(data?, checksums?, run_name, report_progress)?;
                length = length.min(valid_length);
            }
        }
        match mode {
            Mode::Copy => {
                for position in (0..length).step_by(MAX_READ_BYTES as usize) {
                    let bytes = read_span(&file, position..length.min(position + MAX_READ_BYTES))?;
                    target.write_bytes(start + position, &bytes)?;
                    report_progress();
                }
            }
            Mode::InPlace => {
                let file = PlainFile::index_file(source.join(name), length, report_progress)?;
                target.add_plain_file(start, file);
            }
        }
        // The earlier release has served these bytes.
        target.record_saved_length(if length > 0 { start + length } else { 0 }, false);
    }
    match mode {
        Mode::Copy => target.sync_stream(report_progress),
        Mode::InPlace => Ok(()),
    }
}

fn is_of_this_boot(run_name: &str) -> bool {
    fs::read("/proc/sys/kernel/random/boot_id")
        .is_ok_and(|boot_id| run_name.ends_with(&blake3::hash(&boot_id).to_hex()[..16]))
}

/// Returns the length of the prefix of `data` that `checksums` confirm. Release 0.2.0 appends without
/// checksums after a rollback. Its text counts too, unless the host has rebooted or it has a zero byte.
fn find_valid_length(
    data: File,
    checksums: File,
    run_name: &str,
    report_progress: &dyn Fn(),
) -> io::Result<u64> {
    let (mut data, mut checksums) = (BufReader::new(data), BufReader::new(checksums));
    let (mut length, mut entry) = (0_u64, [[0; 8]; 2]);
    loop {
        match checksums.read_exact(entry.as_flattened_mut()) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => break,
            result => result?,
        }
        let (end, mut hasher) = (u64::from_le_bytes(entry[0]), blake3::Hasher::new());
        hasher.update(&length.to_le_bytes());
        let byte_count =
            io::copy(&mut data.by_ref().take(end.saturating_sub(length)), &mut hasher)?;
        if length + byte_count != end || !hasher.finalize().as_bytes().starts_with(&entry[1]) {
            return Ok(length);
        }
        length = end;
        report_progress();
    }
    let (mut end, is_same_boot) = (length, is_of_this_boot(run_name));
    loop {
        let bytes = data.fill_buf()?;
        if !is_same_boot || bytes.contains(&0) {
            return Ok(length);
        }
        let byte_count @ 1.. = bytes.len() else { return Ok(end) };
        data.consume(byte_count);
        end += byte_count as u64;
    }
}

fn import_archive(
    copy: &MatchCopy,
    source: &Path,
    name: &str,
    names: &[String],
    mode: Mode,
    report_progress: &dyn Fn(),
) -> io::Result<()> {
    let unsynced_parts = name.strip_suffix(".unsynced").and_then(|it| it.rsplit_once('.'));
    let suffix = format!(".{name}.sum");
    let (archive_name, expected_hashes): (_, Vec<_>) = match unsynced_parts {
        Some((archive_name, hash)) => (archive_name, vec![hash]),
        None => (name, names.iter().filter_map(|it| it.strip_suffix(&suffix)).collect()),
    };
    let origin = match archive_name.split('.').collect::<Vec<_>>()[..] {
        ["files"] => Some(ArchiveOrigin::Directory),
        ["files", "tar"] => Some(ArchiveOrigin::Copy),
        ["files", id, "tar"] => {
            parse_identifier(id).map(|id| ArchiveOrigin::Replica(ReplicaId(id)))
        }
        _ => None,
    };
    let Some(origin) = origin else { return Ok(()) };
    let path = source.join(name);
    // It returns nothing for an archive that is damaged, or that the copy has already.
    let describe_archive = |digest: ResultDigest| {
        if !expected_hashes.is_empty()
            && !expected_hashes.iter().any(|it| it.starts_with(&digest.hash))
        {
            tracing::warn!(path = %path.display(), "the archive does not match its hash, and is not imported");
            return None;
        }
        let archive = Archive { origin, stream_lengths: [0; 2], digest, is_imported: true };
        (!copy.get_inventory().archives.contains(&archive)).then_some(archive)
    };
    // A directory has no archive that could be served.
    if mode == Mode::InPlace && origin != ArchiveOrigin::Directory {
        let file = PlainFile::index_file(path.clone(), u64::MAX, report_progress)?;
        if let Some(archive) = describe_archive(file.digest.clone()) {
            copy.archives.add_file(ArchiveFile::from_plain_file(archive, file));
        }
        return Ok(());
    }
    let mut writer = copy.create_archive()?;
    let mut output =
        ImportWriter { output: &mut writer, hasher: DigestWriter::default(), report_progress };
    if origin == ArchiveOrigin::Directory {
        let mut builder = tar::Builder::new(&mut output);
        // The match chooses the targets of its links, which could be the keys of the agent.
        builder.follow_symlinks(false);
        builder.append_dir_all(".", &path).and_then(|()| builder.finish())?;
    } else {
        io::copy(&mut File::open(&path)?, &mut output)?;
    }
    let archive = describe_archive(output.hasher.finish_digest());
    archive.map_or(Ok(()), |archive| writer.commit_archive(archive, report_progress))
}

struct ImportWriter<'a> {
    output: &'a mut dyn Write,
    hasher: DigestWriter,
    report_progress: &'a dyn Fn(),
}

impl Write for ImportWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.output.write_all(bytes)?;
        (self.report_progress)();
        self.hasher.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
