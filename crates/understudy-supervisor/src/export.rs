//! Writing the files that a match process exports. Their paths are untrusted.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Take};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::{Component, Path, PathBuf};

use rustix::fs::{CWD, RenameFlags};
use tempfile::TempDir;
use understudy_channel::control::{MAX_CHUNK_PAYLOAD_BYTES, MAX_EXPORT_BYTES, read_payload};

/// The disk space that a reply can take beyond its payload.
const REPLY_OVERHEAD_BYTES: u64 = 4096;

/// Fills a temporary directory, and replaces the output directory with it once it is complete.
/// The output directory does not exist before then, so a failed export never looks like an empty one.
///
/// A file error is kept until the end, so that the rest of the reply is still consumed.
pub(crate) struct FileExporter<'a> {
    output_directory: &'a Path,
    temporary_directory: TempDir,
    /// The file that receives data, or the first error.
    state: io::Result<Option<File>>,
    buffer: Vec<u8>,
    disk_bytes: u64,
}

impl<'a> FileExporter<'a> {
    pub fn new(output_directory: &'a Path) -> io::Result<Self> {
        let absolute_path = std::path::absolute(output_directory)?;
        let parent_directory = absolute_path.parent().unwrap_or(&absolute_path);
        fs::create_dir_all(parent_directory)?;
        let temporary_directory = TempDir::new_in(parent_directory)?;
        Ok(Self {
            output_directory,
            temporary_directory,
            state: Ok(None),
            buffer: Vec::new(),
            disk_bytes: 0,
        })
    }

    /// Accounts for one reply, and fails once the process has sent far more than it may.
    pub fn count_reply(&mut self, payload_bytes: u64) -> io::Result<()> {
        self.disk_bytes += REPLY_OVERHEAD_BYTES + payload_bytes;
        if self.disk_bytes > 2 * MAX_EXPORT_BYTES {
            return Err(io::Error::other(format!("the export exceeds {MAX_EXPORT_BYTES} bytes")));
        }
        Ok(())
    }

    pub fn create_directory(&mut self, path: &[u8]) {
        if self.state.is_ok() {
            self.state = self.translate_path(path).and_then(fs::create_dir_all).map(|()| None);
        }
    }

    pub fn create_file(&mut self, path: &[u8], size: u64) {
        if self.state.is_ok() {
            self.state = self.translate_path(path).and_then(|path| {
                fs::create_dir_all(path.parent().unwrap_or(&path))?;
                let file = File::create_new(path)?;
                file.set_len(size).map(|()| Some(file))
            });
        }
    }

    /// Writes `payload` at `offset` of the latest file. It fails only if `payload` cannot be read.
    pub fn write_data(&mut self, offset: u64, payload: &mut Take<&UnixStream>) -> io::Result<()> {
        self.buffer.clear();
        read_payload(payload, MAX_CHUNK_PAYLOAD_BYTES, &mut self.buffer)?;
        if let Ok(Some(file)) = &mut self.state
            && let Err(error) = file.write_all_at(&self.buffer, offset)
        {
            self.state = Err(error);
        }
        Ok(())
    }

    pub fn finish_export(self) -> io::Result<()> {
        self.state?;
        let source = self.temporary_directory.path();
        if !self.output_directory.try_exists()? {
            return fs::rename(source, self.output_directory);
        }
        // Dropping the temporary directory then removes the earlier export.
        Ok(rustix::fs::renameat_with(
            CWD,
            source,
            CWD,
            self.output_directory,
            RenameFlags::EXCHANGE,
        )?)
    }

    fn translate_path(&self, path: &[u8]) -> io::Result<PathBuf> {
        let path = Path::new(OsStr::from_bytes(path));
        match path.strip_prefix("/") {
            Ok(relative)
                if relative.components().all(|part| matches!(part, Component::Normal(_))) =>
            {
                Ok(self.temporary_directory.path().join(relative))
            }
            _ => Err(io::Error::other(format!("{path:?} is not a normal absolute path"))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rejects_a_path_outside_the_output_directory_and_keeps_the_earlier_export() {
        let root = TempDir::new().unwrap();
        let output_directory = root.path().join("files");
        let export_file = |path: &[u8]| {
            let mut exporter = FileExporter::new(&output_directory).unwrap();
            exporter.create_file(path, 0);
            exporter.finish_export()
        };
        assert!(export_file(b"relative").is_err() && !output_directory.exists());
        export_file(b"/home/earlier").unwrap();
        export_file(b"/home/score").unwrap();
        assert!(!output_directory.join("home/earlier").exists());
        for path in [&b"/../outside"[..], b"/home/../../outside", b"relative"] {
            assert!(export_file(path).is_err());
        }
        assert!(output_directory.join("home/score").is_file());
        assert_eq!(fs::read_dir(root.path()).unwrap().count(), 1);
    }
}
