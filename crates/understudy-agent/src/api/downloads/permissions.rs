//! Adapts an archive to an agent of release 0.2.0. It stores a copy by unpacking it with its modes, and
//! cannot serve any of it if one entry is unreadable.

use std::io;

use axum::body::Body;
use futures_util::{StreamExt, TryStreamExt};
use tar::{GnuExtSparseHeader, Header};

const BLOCK_BYTES: usize = 512;

/// Returns `archive` with each entry readable and writable for its owner, and each directory searchable.
pub(super) fn add_owner_permissions(archive: Body) -> Body {
    let mut converter = ArchiveConverter::default();
    let frames = archive.into_data_stream().map_err(io::Error::other);
    Body::from_stream(frames.map(move |frame| converter.convert_frame(&frame?)))
}

#[derive(Default)]
struct ArchiveConverter {
    /// The start of a header, which is shorter than [`BLOCK_BYTES`] between two frames.
    block: Vec<u8>,
    /// Whether the next block continues the ranges of a sparse file, which precede its data.
    expects_extension: bool,
    /// The remaining data and padding of the current entry.
    data_bytes: u64,
}

impl ArchiveConverter {
    fn convert_frame(&mut self, mut frame: &[u8]) -> io::Result<Vec<u8>> {
        let mut output = Vec::with_capacity(frame.len() + BLOCK_BYTES);
        while !frame.is_empty() {
            let is_data = self.data_bytes > 0 && !self.expects_extension;
            let max_length =
                if is_data { self.data_bytes as usize } else { BLOCK_BYTES - self.block.len() };
            let (bytes, rest) = frame.split_at(max_length.min(frame.len()));
            frame = rest;
            if is_data {
                self.data_bytes -= bytes.len() as u64;
                output.extend_from_slice(bytes);
                continue;
            }
            self.block.extend_from_slice(bytes);
            if self.block.len() == BLOCK_BYTES {
                self.convert_block()?;
                output.append(&mut self.block);
            }
        }
        Ok(output)
    }

    fn convert_block(&mut self) -> io::Result<()> {
        if self.expects_extension {
            let mut extension = GnuExtSparseHeader::new();
            extension.as_mut_bytes().copy_from_slice(&self.block);
            self.expects_extension = extension.is_extended();
        } else if self.block != [0; BLOCK_BYTES] {
            let mut header = Header::from_byte_slice(&self.block).clone();
            let entry_type = header.entry_type();
            self.data_bytes =
                (header.entry_size()?.checked_next_multiple_of(BLOCK_BYTES as u64))
                    .ok_or_else(|| io::Error::other("the size of an archive entry overflows"))?;
            self.expects_extension =
                entry_type.is_gnu_sparse() && header.as_gnu().is_some_and(|it| it.is_extended());
            if entry_type.is_dir() || entry_type.is_file() || entry_type.is_gnu_sparse() {
                header.set_mode(header.mode()? | if entry_type.is_dir() { 0o700 } else { 0o600 });
                header.set_cksum();
                self.block.copy_from_slice(header.as_bytes());
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs::Permissions;
    use std::os::unix::fs::{FileExt, PermissionsExt};

    use super::*;

    #[test]
    fn changes_only_the_modes_of_sparse_files_with_long_names_in_frames_of_any_length() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for index in 0..30 {
            file.as_file().write_all_at(b"data", index << 16).unwrap();
        }
        let create_archive = |mode| {
            file.as_file().set_permissions(Permissions::from_mode(mode)).unwrap();
            let mut builder = tar::Builder::new(Vec::new());
            for name in ["a".repeat(200), "b".into()] {
                builder.append_path_with_name(file.path(), name).unwrap();
            }
            builder.into_inner().unwrap()
        };
        let (archive, expected) = (create_archive(0o440), create_archive(0o640));
        for frame_bytes in [1, 511, 4096, archive.len()] {
            let mut converter = ArchiveConverter::default();
            let frames = archive.chunks(frame_bytes).map(|it| converter.convert_frame(it).unwrap());
            assert!(frames.flatten().eq(expected.iter().copied()), "frames of {frame_bytes} bytes");
        }
    }
}
