//! Replaces the bytes of a stream that differ from the final ones.

use std::fs::{self, File};
use std::io::{self, Write};

use tempfile::NamedTempFile;
use understudy_protocol::records::ResultDigest;

use super::StreamCopy;
use crate::store::DigestWriter;
use crate::store::chunk::{MAX_PAYLOAD_BYTES, read_span};

impl StreamCopy {
    /// Stores the content of `source`. The earlier bytes are deleted only once the new ones match `expected`
    /// and are synced.
    pub fn replace_stream(
        &self,
        source: &File,
        expected: &ResultDigest,
        report_progress: &dyn Fn(),
    ) -> io::Result<()> {
        let (id, mut file) = (fastrand::u64(..), NamedTempFile::new_in(&self.directory.path)?);
        let (key, mut hasher) = (self.get_key(id), DigestWriter::default());
        for offset in (0..expected.length).step_by(MAX_PAYLOAD_BYTES) {
            let end = expected.length.min(offset + MAX_PAYLOAD_BYTES as u64);
            let payload = read_span(source, offset..end)?;
            hasher.write_all(&payload)?;
            file.write_all(&key.encode_chunk(offset, &payload))?;
            report_progress();
        }
        let actual = hasher.finish_digest();
        if actual != *expected {
            let message = format!(
                "the replacement of the {} has the hash {}, and not {}",
                self.stream.get_description(),
                actual.hash,
                expected.hash
            );
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        file.as_file().sync_data()?;

        let (guard, mut slot) = (self.sync_lock.lock(), self.active_file.lock());
        let previous_ids = self.list_file_ids()?;
        file.persist(self.get_path(id))?;
        self.directory.sync_entries().inspect_err(|_| drop(fs::remove_file(self.get_path(id))))?;
        self.request_scan();
        self.delete_files(&mut slot, &previous_ids)?;
        drop((slot, guard));
        self.scan_files(report_progress)
    }
}
