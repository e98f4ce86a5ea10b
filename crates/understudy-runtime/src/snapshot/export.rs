//! Sending the files that the program wrote.

use std::io;
use std::os::unix::net::UnixStream;

use understudy_channel::control::{MAX_EXPORT_BYTES, Reply, write_message};
use understudy_kernel::WrittenKind;

use crate::content::ContentFiles;
use crate::process::Process;

const PIECE_BYTES: usize = 64 << 10;

/// Sends the directories and regular files. The program chooses the targets of symbolic links, so
/// those are omitted.
pub fn send_written_files(
    stream: &UnixStream,
    process: &mut Process,
    content: &mut ContentFiles,
) -> io::Result<()> {
    let mut buffer = vec![0; PIECE_BYTES];
    let zeros = buffer.clone();
    let mut total_bytes = 0;
    for entry in process.list_written_files() {
        match entry.kind {
            WrittenKind::Directory => write_message(stream, &Reply::Directory(entry.path), &[])?,
            WrittenKind::Regular { handle, size } => {
                total_bytes += size;
                if total_bytes > MAX_EXPORT_BYTES {
                    let path = String::from_utf8_lossy(&entry.path);
                    let message =
                        format!("with {path:?}, the files exceed {MAX_EXPORT_BYTES} bytes");
                    return Err(io::Error::other(message));
                }
                write_message(stream, &Reply::File { path: entry.path, size }, &[])?;
                for offset in (0..size).step_by(PIECE_BYTES) {
                    let length = process.read_written_file(handle, offset, &mut buffer, content);
                    if buffer[..length] != zeros[..length] {
                        write_message(stream, &Reply::FileData { offset }, &[&buffer[..length]])?;
                    }
                }
            }
            WrittenKind::Symlink(_) => {}
        }
    }
    Ok(())
}
