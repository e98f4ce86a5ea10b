//! Writing the files that a match process exports. Their paths are untrusted.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Take};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::{Component, Path, PathBuf};
use std::time::Duration;

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use rustix::fs::{CWD, RenameFlags};
use tempfile::TempDir;
use understudy_channel::control::{MAX_CHUNK_PAYLOAD_BYTES, MAX_EXPORT_BYTES, Reply, read_payload};

use crate::scheduling::read_cpu_time;
use crate::snapshot_port::create_unexpected_reply_error;

/// The disk space that a reply can take beyond its payload.
const REPLY_OVERHEAD_BYTES: u64 = 4096;

/// The bound on replies that wait for the disk. Beyond it the process waits, up to a timeout.
const MAX_QUEUED_REPLY_COUNT: usize = 16;

/// A process hangs if it sends nothing and uses no CPU for this many consecutive intervals. A pause of the
/// whole host counts as one.
const MAX_IDLE_POLL_COUNT: u32 = 20;
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A reply with its payload.
type ExportItem = (Reply, Vec<u8>);

/// Passes the replies of a process to the thread that writes them, so that a hung disk can be left behind.
pub(crate) struct ExportQueue {
    /// Absent after a timeout. The remaining replies are then discarded.
    items: Option<Sender<ExportItem>>,
    disk_timeout: Duration,
    disk_bytes: u64,
}

impl ExportQueue {
    pub fn new(disk_timeout: Duration) -> (Self, Receiver<ExportItem>) {
        let (sender, receiver) = crossbeam_channel::bounded(MAX_QUEUED_REPLY_COUNT);
        (Self { items: Some(sender), disk_timeout, disk_bytes: 0 }, receiver)
    }

    /// Queues `reply`, and returns whether it was the last. It fails if the process breaks the protocol
    /// or has sent far more than it may.
    pub fn push_reply(
        &mut self,
        reply: Reply,
        payload: &mut Take<&UnixStream>,
    ) -> io::Result<bool> {
        self.disk_bytes += REPLY_OVERHEAD_BYTES + payload.limit();
        if self.disk_bytes > 2 * MAX_EXPORT_BYTES {
            return Err(io::Error::other(format!("the export exceeds {MAX_EXPORT_BYTES} bytes")));
        }
        let mut bytes = Vec::new();
        match reply {
            Reply::Directory(_) | Reply::File { .. } => {}
            Reply::FileData { .. } => read_payload(payload, MAX_CHUNK_PAYLOAD_BYTES, &mut bytes)?,
            Reply::Done => return Ok(true),
            _ => return Err(create_unexpected_reply_error()),
        }
        self.items.take_if(|items| items.send_timeout((reply, bytes), self.disk_timeout).is_err());
        Ok(false)
    }

    /// Closes the queue, and fails if replies were discarded.
    pub fn close_queue(self) -> io::Result<()> {
        let message = || format!("the disk made no progress for {:?}", self.disk_timeout);
        self.items
            .as_ref()
            .map(drop)
            .ok_or_else(|| io::Error::new(io::ErrorKind::TimedOut, message()))
    }
}

/// Fills a temporary directory, and replaces the output directory with it once it is complete.
/// The output directory does not exist before then, so a failed export never looks like an empty one.
///
/// A file error is kept until the end, so that the rest of the reply is still consumed.
pub(crate) struct FileExporter<'a> {
    output_directory: &'a Path,
    temporary_directory: TempDir,
    /// The file that receives data, or the first error.
    state: io::Result<Option<File>>,
}

impl<'a> FileExporter<'a> {
    pub fn new(output_directory: &'a Path) -> io::Result<Self> {
        let absolute_path = std::path::absolute(output_directory)?;
        let parent_directory = absolute_path.parent().unwrap_or(&absolute_path);
        fs::create_dir_all(parent_directory)?;
        let temporary_directory = TempDir::new_in(parent_directory)?;
        Ok(Self { output_directory, temporary_directory, state: Ok(None) })
    }

    /// Writes `items` until their queue is closed. It calls `report_hang` while `process_id`, which sends
    /// them, hangs.
    pub fn write_items(
        &mut self,
        items: Receiver<ExportItem>,
        process_id: u32,
        report_hang: impl Fn(),
    ) {
        let (mut idle_count, mut cpu_time) = (0, None);
        loop {
            let (reply, bytes) = match items.recv_timeout(IDLE_POLL_INTERVAL) {
                Ok(item) => item,
                Err(RecvTimeoutError::Disconnected) => return,
                Err(RecvTimeoutError::Timeout) => {
                    let previous_time =
                        std::mem::replace(&mut cpu_time, read_cpu_time(process_id.cast_signed()));
                    idle_count = if cpu_time == previous_time { idle_count + 1 } else { 0 };
                    if idle_count >= MAX_IDLE_POLL_COUNT {
                        report_hang();
                    }
                    continue;
                }
            };
            idle_count = 0;
            match reply {
                Reply::Directory(path) => self.create_directory(&path),
                Reply::File { path, size } => self.create_file(&path, size),
                Reply::FileData { offset } => self.write_data(offset, &bytes),
                _ => unreachable!("`push_reply` queues no other reply"),
            }
        }
    }

    fn create_directory(&mut self, path: &[u8]) {
        if self.state.is_ok() {
            self.state = self.translate_path(path).and_then(fs::create_dir_all).map(|()| None);
        }
    }

    fn create_file(&mut self, path: &[u8], size: u64) {
        if self.state.is_ok() {
            self.state = self.translate_path(path).and_then(|path| {
                fs::create_dir_all(path.parent().unwrap_or(&path))?;
                let file = File::create_new(path)?;
                file.set_len(size).map(|()| Some(file))
            });
        }
    }

    /// Writes `bytes` at `offset` of the latest file.
    fn write_data(&mut self, offset: u64, bytes: &[u8]) {
        if let Ok(Some(file)) = &mut self.state
            && let Err(error) = file.write_all_at(bytes, offset)
        {
            self.state = Err(error);
        }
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
    fn consumes_all_replies_while_the_disk_is_hung_and_then_fails() {
        let (mut queue, items) = ExportQueue::new(Duration::from_millis(1));
        let (stream, _peer) = UnixStream::pair().unwrap();
        let mut push_reply =
            |reply| queue.push_reply(reply, &mut io::Read::take(&stream, 0)).unwrap();
        for _ in 0..10 * MAX_QUEUED_REPLY_COUNT {
            assert!(!push_reply(Reply::Directory(b"/home".to_vec())));
        }
        assert!(push_reply(Reply::Done));
        assert_eq!(queue.close_queue().unwrap_err().kind(), io::ErrorKind::TimedOut);
        assert_eq!(items.iter().count(), MAX_QUEUED_REPLY_COUNT);
    }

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
