//! Reads one layer: its files go into the store, and its entries into a list. No path of a layer ever
//! names a file of the host.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tar::EntryType;
use understudy_protocol::files::pack::{MEMBER_ALIGNMENT_BYTES, encode_pack};
use understudy_protocol::files::{FileKind, FileMetadata, InodeMetadata, Owner};
use understudy_protocol::ids::ContentHash;

use crate::digest::DigestReader;
use crate::limits::{ImageBudget, MAX_NAME_BYTES, MAX_PATH_BYTES};
use crate::store::{BlobIdentity, BlobLease};

/// A smaller file goes into a pack, so that hosts exchange few blobs.
const MAX_PACKED_FILE_BYTES: u64 = 1 << 20;
const PACK_BYTES: usize = 8 << 20;
const BUFFER_BYTES: usize = 256 << 10;

/// The bound on the extended headers of one entry, which the tar reader holds in memory.
const MAX_HEADER_BYTES: u64 = 1 << 20;
/// The bound on what follows the end of the archive.
const MAX_TRAILER_BYTES: u64 = 16 << 20;

const WHITEOUT_PREFIX: &[u8] = b".wh.";
const OPAQUE_WHITEOUT: &[u8] = b".wh..wh..opq";

/// The content of a regular file.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct FileContent {
    pub hash: ContentHash,
    /// The index in [`UnpackedLayer::packs`], unless the file is a blob by itself.
    pub pack_index: Option<u32>,
}

/// What an entry does to its path.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    Create(FileMetadata, Option<FileContent>),
    /// Adds a name to the file at this path.
    HardLink(Vec<u8>),
    /// Creates a device or a FIFO, which a match does not see.
    CreateSpecial,
    /// Removes the path from the lower layers.
    Whiteout,
    /// Removes the entries of the directory from the lower layers.
    OpaqueWhiteout,
}

/// The listing of a layer. It is stored too, so that a later image with the layer need not read it again.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct UnpackedLayer {
    /// Each path is relative to the root, and has no empty, `.` or `..` component.
    pub changes: Vec<(Vec<u8>, Change)>,
    pub packs: Vec<BlobIdentity>,
}

impl UnpackedLayer {
    /// Extends `lease` to all blobs of the layer, and returns whether the store holds them.
    pub fn lease_blobs(&self, lease: &BlobLease) -> bool {
        let large_files = self.changes.iter().filter_map(|(_, change)| match change {
            Change::Create(metadata, Some(FileContent { hash, pack_index: None })) => {
                Some((*hash, metadata.size))
            }
            _ => None,
        });
        self.packs.iter().copied().chain(large_files).all(|blob| lease.add_blob(&blob))
    }

    /// Counts the entries of a layer that is not read again.
    pub fn charge_budget(&self, budget: &ImageBudget) -> Result<()> {
        self.changes.iter().try_for_each(|(path, change)| match change {
            Change::Create(metadata, _) => budget.charge_entry(metadata.size, path.len()),
            _ => budget.charge_entry(0, path.len()),
        })
    }
}

#[derive(Clone, Copy)]
enum Compression {
    None,
    Gzip,
    Zstd,
}

/// Tools disagree with the media types of their layers, so the first bytes decide.
fn detect_compression(start: &[u8]) -> Compression {
    match start {
        [0x1f, 0x8b, ..] => Compression::Gzip,
        [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => Compression::Zstd,
        _ => Compression::None,
    }
}

/// Returns whether a file that begins with `start` is compressed.
pub(crate) fn is_compressed(start: &[u8]) -> bool {
    !matches!(detect_compression(start), Compression::None)
}

/// Returns the uncompressed bytes of `source`.
fn decompress_stream<'a>(mut source: impl BufRead + 'a) -> io::Result<Box<dyn Read + 'a>> {
    let mut start = Vec::new();
    source.by_ref().take(4).read_to_end(&mut start)?;
    let compression = detect_compression(&start);
    let source = io::Cursor::new(start).chain(source);
    Ok(match compression {
        Compression::None => Box::new(source),
        Compression::Gzip => Box::new(flate2::bufread::MultiGzDecoder::new(source)),
        Compression::Zstd => Box::new(zstd::Decoder::with_buffer(source)?),
    })
}

/// Unpacks `layer` from `source`. The result counts only once the digest is verified.
pub(crate) fn unpack_layer(
    source: impl Read,
    layer: &Layer,
    budget: &ImageBudget,
    lease: &BlobLease,
) -> Result<UnpackedLayer> {
    let select_digest = |is_selected: bool| is_selected.then_some(layer.digest.as_str());
    let mut blob = DigestReader::new(source.take(layer.size), select_digest(!layer.is_diff_id))?;
    let unpack_blob = |blob| {
        let archive = decompress_stream(BufReader::with_capacity(BUFFER_BYTES, blob))?;
        let mut archive = DigestReader::new(archive, select_digest(layer.is_diff_id))?;
        let mut unpacker =
            Unpacker { budget, lease, layer: Default::default(), pack: Default::default() };
        unpacker.read_archive(BufReader::with_capacity(BUFFER_BYTES, &mut archive))?;
        io::copy(&mut archive.by_ref().take(MAX_TRAILER_BYTES), &mut io::sink())?;
        archive.verify_digest()?;
        anyhow::Ok(unpacker.layer)
    };
    let result = unpack_blob(&mut blob);
    // Damage can cause any error, and the digest tells the true cause.
    match io::copy(&mut blob, &mut io::sink()) {
        Ok(_) => blob.verify_digest().and(result),
        Err(error) => result.and(Err(error.into())),
    }
}

/// Bounds the headers of an entry, and supplies the padding and end marker that some tools omit.
struct ArchiveReader<'a, R> {
    source: R,
    /// The bytes that the next headers may take, or `None` within the content of a file.
    header_allowance: &'a Cell<Option<u64>>,
}

impl<R: Read> Read for ArchiveReader<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let mut byte_count = self.source.read(buffer)?;
        let Some(allowance) = self.header_allowance.get() else { return Ok(byte_count) };
        if byte_count == 0 {
            buffer.fill(0);
            byte_count = buffer.len();
        }
        let allowance = allowance.checked_sub(byte_count as u64).ok_or_else(|| {
            io::Error::other(format!("the headers of an entry exceed {MAX_HEADER_BYTES} bytes"))
        })?;
        self.header_allowance.set(Some(allowance));
        Ok(byte_count)
    }
}

/// The small files that wait for their pack.
#[derive(Default)]
struct OpenPack {
    members: BTreeMap<ContentHash, Vec<u8>>,
    byte_count: usize,
}

struct Unpacker<'a> {
    budget: &'a ImageBudget,
    lease: &'a BlobLease,
    layer: UnpackedLayer,
    pack: OpenPack,
}

impl Unpacker<'_> {
    fn read_archive(&mut self, source: impl Read) -> Result<()> {
        let header_allowance = &Cell::new(Some(MAX_HEADER_BYTES));
        let mut archive = tar::Archive::new(ArchiveReader { source, header_allowance });
        for entry in archive.entries()? {
            let mut entry = entry.context("it is not a valid tar archive")?;
            let header_bytes = MAX_HEADER_BYTES - header_allowance.take().unwrap_or_default();
            let path = entry.path_bytes().into_owned();
            let result = self.read_entry(&mut entry, &path, header_bytes);
            result
                .with_context(|| format!("entry \"{:.300}\"", path.escape_ascii().to_string()))?;
            header_allowance.set(Some(MAX_HEADER_BYTES));
        }
        self.finish_pack()
    }

    fn read_entry(
        &mut self,
        entry: &mut tar::Entry<'_, impl Read>,
        entry_path: &[u8],
        header_bytes: u64,
    ) -> Result<()> {
        let target = entry.link_name_bytes().unwrap_or_default().into_owned();
        let byte_count = entry.size().saturating_add(header_bytes);
        self.budget.charge_entry(byte_count, entry_path.len() + target.len())?;
        let entry_type = entry.header().entry_type();
        if entry_type.is_pax_global_extensions() {
            return Ok(());
        }
        let mut path = normalize_path(entry_path)?;
        let name_offset = path.iter().rposition(|&byte| byte == b'/').map_or(0, |index| index + 1);
        let name = &path[name_offset..];
        let change = match entry_type {
            _ if name == OPAQUE_WHITEOUT => {
                path.truncate(name_offset.saturating_sub(1));
                Change::OpaqueWhiteout
            }
            _ if let Some(name) = name.strip_prefix(WHITEOUT_PREFIX) => {
                ensure!(!matches!(name, b"" | b"." | b".."), "the whiteout names no file");
                path.drain(name_offset..name_offset + WHITEOUT_PREFIX.len());
                Change::Whiteout
            }
            EntryType::Directory => {
                Change::Create(read_metadata(entry, FileKind::Directory)?, None)
            }
            // Archives from before POSIX mark a directory only by its slash.
            EntryType::Regular if entry_path.ends_with(b"/") => {
                Change::Create(read_metadata(entry, FileKind::Directory)?, None)
            }
            EntryType::Regular | EntryType::Continuous | EntryType::GNUSparse => {
                let metadata = read_metadata(entry, FileKind::Regular)?;
                let content = self.store_content(entry, metadata.size)?;
                Change::Create(metadata, Some(content))
            }
            EntryType::Symlink => {
                let is_valid = (1..=MAX_PATH_BYTES).contains(&target.len()) && !target.contains(&0);
                ensure!(is_valid, "the target of the symbolic link is not a valid path");
                Change::Create(read_metadata(entry, FileKind::Symlink(target))?, None)
            }
            EntryType::Link => {
                Change::HardLink(normalize_path(&target).context("the target of the hard link")?)
            }
            EntryType::Char | EntryType::Block | EntryType::Fifo => Change::CreateSpecial,
            other => bail!("it has the unknown type {:?}", char::from(other.as_byte())),
        };
        self.layer.changes.push((path, change));
        Ok(())
    }

    fn store_content(&mut self, source: &mut impl Read, size: u64) -> Result<FileContent> {
        let check_size = |actual_size: u64| {
            ensure!(actual_size == size, "the layer ends after {actual_size} of its {size} bytes");
            Ok(())
        };
        if size >= MAX_PACKED_FILE_BYTES {
            let mut writer = self.lease.create_blob(size)?;
            check_size(io::copy(
                &mut BufReader::with_capacity(BUFFER_BYTES, source),
                &mut writer,
            )?)?;
            return Ok(FileContent { hash: writer.finish_blob(None)?.0, pack_index: None });
        }
        let mut bytes = Vec::with_capacity(size as usize);
        check_size(source.read_to_end(&mut bytes)? as u64)?;
        let hash = ContentHash(blake3::hash(&bytes).into());
        let content = FileContent { hash, pack_index: Some(self.layer.packs.len() as u32) };
        let padded_length = bytes.len().max(1).next_multiple_of(MEMBER_ALIGNMENT_BYTES);
        if self.pack.members.insert(hash, bytes).is_none() {
            self.pack.byte_count += padded_length;
        }
        if self.pack.byte_count >= PACK_BYTES {
            self.finish_pack()?;
        }
        Ok(content)
    }

    fn finish_pack(&mut self) -> Result<()> {
        let members = std::mem::take(&mut self.pack).members;
        if !members.is_empty() {
            self.layer.packs.push(self.lease.insert_blob(&encode_pack(&members))?);
        }
        Ok(())
    }
}

fn read_metadata(entry: &mut tar::Entry<'_, impl Read>, kind: FileKind) -> Result<FileMetadata> {
    // The content of such an entry is a map and fragments, which would pass for the file.
    let mut extensions = entry.pax_extensions()?.into_iter().flatten().flatten();
    let is_sparse = extensions.any(|it| it.key_bytes().starts_with(b"GNU.sparse."));
    ensure!(!is_sparse, "sparse files in the PAX format are not supported");
    let (size, permissions) = match &kind {
        FileKind::Regular => (entry.size(), entry.header().mode()?),
        FileKind::Directory | FileKind::Fifo => (0, entry.header().mode()?),
        FileKind::Symlink(target) => (target.len() as u64, 0o777),
    };
    // Some tools leave these fields blank.
    let header = entry.header();
    let convert_id = |id: io::Result<u64>| u32::try_from(id.unwrap_or(0)).context("invalid owner");
    let owner = Owner { user_id: convert_id(header.uid())?, group_id: convert_id(header.gid())? };
    Ok(FileMetadata {
        kind,
        permissions: (permissions & 0o7777) as u16,
        size,
        modified_seconds: header.mtime().unwrap_or(0).cast_signed(),
        modified_nanoseconds: 0,
        inode: InodeMetadata { owner: Some(owner), ..InodeMetadata::default() },
    })
}

/// Returns `path` relative to the root, without empty, `.` and `..` components.
pub(crate) fn normalize_path(path: &[u8]) -> Result<Vec<u8>> {
    ensure!(path.len() <= MAX_PATH_BYTES, "its path exceeds {MAX_PATH_BYTES} bytes");
    ensure!(!path.contains(&0), "its path contains a NUL character");
    let mut names = Vec::new();
    for name in path.split(|&byte| byte == b'/') {
        ensure!(name.len() <= MAX_NAME_BYTES, "a name in its path exceeds {MAX_NAME_BYTES} bytes");
        match name {
            b"" | b"." => {}
            b".." => drop(names.pop().context("its path escapes from the root of the image")?),
            _ => names.push(name),
        }
    }
    Ok(names.join(&b'/'))
}

/// One layer of an image.
#[derive(Debug)]
pub(crate) struct Layer {
    /// The name of its blob in the source.
    pub name: String,
    pub size: u64,
    pub digest: String,
    /// Whether `digest` is that of the uncompressed archive, and not of the blob.
    pub is_diff_id: bool,
}
