//! Writing the files that a match process exports. Their paths are untrusted.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Take, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixStream;
use std::path::{Component, Path, PathBuf};

use rustix::fs::{CWD, RenameFlags};
use tempfile::TempDir;
use understudy_channel::control::{MAX_CHUNK_PAYLOAD_BYTES, read_payload};

/// Fills a temporary directory, and replaces the output directory with it once it is complete.
///
/// A file error is kept until the end, so that the rest of the reply is still consumed.
pub(crate) struct FileExporter<'a> {
    output_directory: &'a Path,
    temporary_directory: TempDir,
    /// The file that receives data, or the first error.
    state: io::Result<Option<File>>,
    buffer: Vec<u8>,
}

impl<'a> FileExporter<'a> {
    pub fn new(output_directory: &'a Path) -> io::Result<Self> {
        fs::create_dir_all(output_directory)?;
        let temporary_directory = TempDir::new_in(output_directory.join(".."))?;
        Ok(Self { output_directory, temporary_directory, state: Ok(None), buffer: Vec::new() })
    }

    pub fn create_directory(&mut self, path: &[u8]) {
        if self.state.is_ok() {
            self.state = self.translate_path(path).and_then(fs::create_dir_all).map(|()| None);
        }
    }

    pub fn create_file(&mut self, path: &[u8]) {
        if self.state.is_ok() {
            self.state = self.translate_path(path).and_then(|path| {
                fs::create_dir_all(path.parent().unwrap_or(&path))?;
                File::create_new(path).map(Some)
            });
        }
    }

    /// Appends `payload` to the latest file. It fails only if `payload` cannot be read.
    pub fn append_data(&mut self, payload: &mut Take<&UnixStream>) -> io::Result<()> {
        self.buffer.clear();
        read_payload(payload, MAX_CHUNK_PAYLOAD_BYTES, &mut self.buffer)?;
        if let Ok(Some(file)) = &mut self.state
            && let Err(error) = file.write_all(&self.buffer)
        {
            self.state = Err(error);
        }
        Ok(())
    }

    pub fn finish_export(self) -> io::Result<()> {
        self.state?;
        // Dropping the temporary directory then removes the earlier export.
        let source = self.temporary_directory.path();
        rustix::fs::renameat_with(CWD, source, CWD, self.output_directory, RenameFlags::EXCHANGE)?;
        Ok(())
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
            exporter.create_file(path);
            exporter.finish_export()
        };
        export_file(b"/home/score").unwrap();
        for path in [&b"/../outside"[..], b"/home/../../outside", b"relative"] {
            assert!(export_file(path).is_err());
        }
        assert!(output_directory.join("home/score").is_file());
        assert_eq!(fs::read_dir(root.path()).unwrap().count(), 1);
    }
}
