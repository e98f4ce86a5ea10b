//! Encodes the entries of an export as a tar archive. The process that sends them is untrusted.
//!
//! Names and holes use the GNU extensions. A PAX header holds the nanoseconds of each time.

use std::io::{self, Write};
use std::ops::Range;

use tar::{Builder, EntryType, GnuExtSparseHeader, GnuSparseHeader, Header};
use understudy_channel::control::{EntryKind, ExportEntry};

const BLOCK_BYTES: u64 = 512;
pub(super) const NANOSECONDS_PER_SECOND: i128 = 1_000_000_000;
/// The PAX key of the modification time.
pub(super) const TIME_KEY: &str = "mtime";

pub(super) struct ArchiveWriter<W: Write> {
    builder: Builder<W>,
    /// The relative path of the latest entry, and whether that is a directory.
    latest_entry: (Vec<u8>, bool),
    /// The number of bytes that the latest entry still needs, and the padding that follows them.
    missing_bytes: u64,
    padding_bytes: usize,
}

/// Returns the components of a relative `path`.
pub(super) fn split_path(path: &[u8]) -> impl Iterator<Item = &[u8]> + Clone {
    path.split(|byte| *byte == b'/')
}

/// Formats a `timespec` as a decimal number of seconds.
fn format_time([seconds, nanoseconds]: [i64; 2]) -> String {
    let time = i128::from(seconds) * NANOSECONDS_PER_SECOND + i128::from(nanoseconds);
    let (sign, time) = (if time < 0 { "-" } else { "" }, time.abs());
    format!("{sign}{}.{:09}", time / NANOSECONDS_PER_SECOND, time % NANOSECONDS_PER_SECOND)
}

/// Returns the total length of `ranges`, if they can be the data of a sparse file of `size` bytes.
fn count_data_bytes(ranges: &[Range<u64>], size: u64) -> Option<u64> {
    let (mut byte_count, mut end) = (0_u64, 0);
    for range in ranges {
        let is_valid = end <= range.start && range.start < range.end && range.end <= size;
        (is_valid && byte_count.is_multiple_of(BLOCK_BYTES)).then_some(())?;
        (byte_count, end) = (byte_count + (range.end - range.start), range.end);
    }
    Some(byte_count)
}

fn fill_sparse_headers(headers: &mut [GnuSparseHeader], ranges: &[Range<u64>]) {
    for (header, range) in headers.iter_mut().zip(ranges) {
        header.set_offset(range.start);
        header.set_length(range.end - range.start);
    }
}

fn create_header(entry_type: EntryType, size: u64, permissions: u16) -> Header {
    let mut header = Header::new_gnu();
    header.set_entry_type(entry_type);
    header.set_size(size);
    header.set_mode(u32::from(permissions) & 0o777);
    // The archives of the members are compared, and their agents can run as different users.
    header.set_uid(0);
    header.set_gid(0);
    header
}

impl<W: Write> ArchiveWriter<W> {
    pub fn new(output: W) -> Self {
        let builder = Builder::new(output);
        Self { builder, latest_entry: (Vec::new(), true), missing_bytes: 0, padding_bytes: 0 }
    }

    /// Starts `entry`. [`Self::write_data`] must then get the bytes of `ranges`.
    pub fn write_entry(
        &mut self,
        entry: ExportEntry,
        mut ranges: Vec<Range<u64>>,
    ) -> io::Result<()> {
        self.finish_entry()?;
        let mut path = self.check_path(&entry.path)?.to_vec();
        self.latest_entry = (path.clone(), entry.kind == EntryKind::Directory);
        let (entry_type, size, target) = match entry.kind {
            EntryKind::Directory => (EntryType::Directory, 0, Vec::new()),
            EntryKind::Regular { size } => (EntryType::Regular, size, Vec::new()),
            EntryKind::Symlink(target) => (EntryType::Symlink, 0, target),
        };
        let data_bytes = count_data_bytes(&ranges, size).ok_or_else(|| {
            io::Error::other(format!("the data ranges of {} are invalid", path.escape_ascii()))
        })?;
        if entry_type.is_dir() {
            path.push(b'/');
        }
        self.builder.append_pax_extensions([(TIME_KEY, format_time(entry.modified).as_bytes())])?;
        let mut header = create_header(entry_type, data_bytes, entry.permissions);
        header.set_mtime(entry.modified[0].max(0) as u64);
        let fields = header.as_gnu_mut().expect("the header has the GNU format");
        self.write_name(&mut fields.linkname, EntryType::GNULongLink, &target)?;
        self.write_name(&mut fields.name, EntryType::GNULongName, &path)?;
        let mut further_ranges: &[Range<u64>] = &[];
        if data_bytes < size {
            // An empty range marks the end of a final hole.
            if ranges.last().is_none_or(|range| range.end < size) {
                ranges.push(size..size);
            }
            further_ranges = ranges.get(fields.sparse.len()..).unwrap_or_default();
            fill_sparse_headers(&mut fields.sparse, &ranges);
            fields.set_real_size(size);
            fields.set_is_extended(!further_ranges.is_empty());
            header.set_entry_type(EntryType::GNUSparse);
        }
        header.set_cksum();
        self.builder.get_mut().write_all(header.as_bytes())?;
        while !further_ranges.is_empty() {
            let mut extension = GnuExtSparseHeader::new();
            fill_sparse_headers(&mut extension.sparse, further_ranges);
            further_ranges = further_ranges.get(extension.sparse.len()..).unwrap_or_default();
            extension.set_is_extended(!further_ranges.is_empty());
            self.builder.get_mut().write_all(extension.as_bytes())?;
        }
        self.missing_bytes = data_bytes;
        self.padding_bytes = (data_bytes.wrapping_neg() % BLOCK_BYTES) as usize;
        Ok(())
    }

    /// Appends `bytes` to the data of the latest entry.
    pub fn write_data(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.missing_bytes = (self.missing_bytes.checked_sub(bytes.len() as u64))
            .ok_or_else(|| io::Error::other("a file has more data than its ranges"))?;
        self.builder.get_mut().write_all(bytes)
    }

    pub fn finish_archive(mut self) -> io::Result<()> {
        self.finish_entry()?;
        self.builder.into_inner()?.flush()
    }

    fn finish_entry(&mut self) -> io::Result<()> {
        if self.missing_bytes > 0 {
            return Err(io::Error::other("a file has less data than its ranges"));
        }
        let padding = &[0; BLOCK_BYTES as usize][..std::mem::take(&mut self.padding_bytes)];
        self.builder.get_mut().write_all(padding)
    }

    /// Returns `path` relative to the root. The required order ensures that no entry repeats a name or
    /// lies below a symbolic link, so no extractor writes outside its output directory.
    fn check_path<'a>(&self, path: &'a [u8]) -> io::Result<&'a [u8]> {
        let (latest_path, is_directory) = &self.latest_entry;
        let is_normal = |name: &[u8]| !matches!(name, b"" | b"." | b"..") && !name.contains(&0);
        let is_valid = |path: &&[u8]| {
            let is_below_latest =
                path.strip_prefix(&latest_path[..]).is_some_and(|rest| rest.starts_with(b"/"));
            split_path(path).all(is_normal)
                && split_path(path).gt(split_path(latest_path))
                && (*is_directory || !is_below_latest)
        };
        path.strip_prefix(b"/").filter(is_valid).ok_or_else(|| {
            let path = path.escape_ascii();
            io::Error::other(format!("\"{path}\" is not the next normal absolute path"))
        })
    }

    /// Stores `name` in `field`, and in an entry of `extension_type` if it does not fit. The setters of
    /// the library normalise link targets, and refuse some long names that are not UTF-8.
    fn write_name(
        &mut self,
        field: &mut [u8],
        extension_type: EntryType,
        name: &[u8],
    ) -> io::Result<()> {
        const EXTENSION_NAME: &[u8] = b"././@LongLink";
        let length = name.len().min(field.len());
        field[..length].copy_from_slice(&name[..length]);
        if name.len() < field.len() {
            return Ok(());
        }
        let mut header = create_header(extension_type, name.len() as u64 + 1, 0o644);
        header.as_old_mut().name[..EXTENSION_NAME.len()].copy_from_slice(EXTENSION_NAME);
        header.set_mtime(0);
        header.set_cksum();
        self.builder.append(&header, &[name, b"\0"].concat()[..])
    }
}
