//! Saves the files that a match process exports as a tar archive, and extracts such an archive.

#[cfg(test)]
mod tests;
mod unpack;
mod writer;

use std::io::{self, BufWriter, Take, Write};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use understudy_channel::control::{
    EntryKind, ExportEntry, MAX_CHUNK_PAYLOAD_BYTES, MAX_ENTRY_PAYLOAD_BYTES, MAX_EXPORT_BYTES,
    Reply, read_payload,
};
use understudy_protocol::codec::decode_value;

pub use self::unpack::unpack_archive;
use self::writer::ArchiveWriter;
use crate::error::create_unexpected_reply_error;
use crate::scheduling::read_cpu_time;

/// The space that the headers and the padding of an entry can take in the archive, besides its names.
const ENTRY_OVERHEAD_BYTES: u64 = 8 * 512;

/// The factor by which the ranges of a file can be longer in the archive than in their reply.
const RANGE_EXPANSION_FACTOR: u64 = 13;

const WRITE_BUFFER_BYTES: usize = 64 << 10;

/// The bound on replies that wait for the disk. Beyond it the process waits.
const MAX_QUEUED_REPLY_COUNT: usize = 16;

/// A process hangs if it sends nothing and uses no CPU for this many consecutive intervals. A pause of the
/// whole host counts as one.
const MAX_IDLE_POLL_COUNT: u32 = 20;
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Why an export does not advance.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ExportDelay {
    /// The process has not finished its step for 2 s, although it computes.
    LongStep,
    /// The process has neither answered nor computed for 2 s.
    Hang,
}

/// A reply with its payload.
type ExportItem = (Reply, Vec<u8>);

/// Passes the replies of a process to the thread that writes them and watches the process.
pub(crate) struct ExportQueue {
    items: Sender<ExportItem>,
    disk_bytes: u64,
}

impl ExportQueue {
    pub fn new() -> (Self, Receiver<ExportItem>) {
        let (items, receiver) = crossbeam_channel::bounded(MAX_QUEUED_REPLY_COUNT);
        (Self { items, disk_bytes: 0 }, receiver)
    }

    /// Queues a data `reply`. It fails if the process breaks the protocol or has sent far more than it may.
    pub fn push_reply(&mut self, reply: Reply, payload: &mut Take<&UnixStream>) -> io::Result<()> {
        let (max_payload_bytes, disk_bytes) = match &reply {
            Reply::ExportStarted => (0, ENTRY_OVERHEAD_BYTES),
            Reply::Entry(ExportEntry { path, kind, .. }) => {
                let target_bytes =
                    if let EntryKind::Symlink(target) = kind { target.len() } else { 0 };
                let header_bytes = ENTRY_OVERHEAD_BYTES + (path.len() + target_bytes) as u64;
                (MAX_ENTRY_PAYLOAD_BYTES, header_bytes + RANGE_EXPANSION_FACTOR * payload.limit())
            }
            // An empty payload counts too, so that every export ends.
            Reply::FileData => (MAX_CHUNK_PAYLOAD_BYTES, payload.limit().max(ENTRY_OVERHEAD_BYTES)),
            _ => return Err(create_unexpected_reply_error()),
        };
        self.disk_bytes += disk_bytes;
        if self.disk_bytes > 2 * MAX_EXPORT_BYTES {
            return Err(io::Error::other(format!("the export exceeds {MAX_EXPORT_BYTES} bytes")));
        }
        let mut bytes = Vec::new();
        read_payload(payload, max_payload_bytes, &mut bytes)?;
        // A writer that has ended has an error of its own.
        let _ = self.items.send((reply, bytes));
        Ok(())
    }
}

/// Writes `items` to `output` until their queue is closed. It calls `report_delay` while `process_id`,
/// which sends them, does not answer. After an error the queue discards the remaining replies.
pub(crate) fn write_archive(
    items: Receiver<ExportItem>,
    output: impl Write,
    process_id: u32,
    report_delay: impl Fn(ExportDelay),
) -> io::Result<()> {
    let mut writer = ArchiveWriter::new(BufWriter::with_capacity(WRITE_BUFFER_BYTES, output));
    let (mut idle_count, mut cpu_time) = (0, None);
    // Absent from the first reply on.
    let mut waiting_count = Some(0);
    loop {
        let (reply, bytes) = match items.recv_timeout(IDLE_POLL_INTERVAL) {
            Ok(item) => item,
            Err(RecvTimeoutError::Disconnected) => return writer.finish_archive(),
            Err(RecvTimeoutError::Timeout) => {
                let previous_time =
                    std::mem::replace(&mut cpu_time, read_cpu_time(process_id.cast_signed()));
                idle_count = if cpu_time == previous_time { idle_count + 1 } else { 0 };
                waiting_count = waiting_count.map(|count| count + 1);
                if idle_count >= MAX_IDLE_POLL_COUNT {
                    report_delay(ExportDelay::Hang);
                } else if waiting_count > Some(MAX_IDLE_POLL_COUNT + 1) {
                    report_delay(ExportDelay::LongStep);
                }
                continue;
            }
        };
        (idle_count, waiting_count) = (0, None);
        match reply {
            Reply::ExportStarted => {}
            Reply::Entry(entry) => {
                writer.write_entry(entry, decode_value(&bytes).map_err(io::Error::other)?)?
            }
            Reply::FileData => writer.write_data(&bytes)?,
            _ => unreachable!("`push_reply` queues no other reply"),
        }
    }
}
