//! File content by hash: the process sends a hash, and the agent replies with a read-only descriptor.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::rc::Rc;

use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags};
use understudy_protocol::ids::ContentHash;

use crate::descriptors::{receive_descriptors, send_descriptors};

/// The process end.
#[derive(Debug, Clone)]
pub struct ContentClient(pub(crate) Rc<OwnedFd>);

impl ContentClient {
    /// Opens content in the cache of the host. It costs a round trip to the agent, so keep the file.
    pub fn open_content(&self, hash: &ContentHash) -> io::Result<File> {
        rustix::io::retry_on_intr(|| rustix::net::send(&*self.0, &hash.0, SendFlags::NOSIGNAL))?;
        let [descriptor] = receive_descriptors(self.0.as_fd())?;
        Ok(descriptor.into())
    }
}

/// The agent end. It never blocks on the process.
#[derive(Debug)]
pub struct ContentServer(pub(crate) OwnedFd);

impl ContentServer {
    /// Answers one pending request, if there is one. After an error the server is to be dropped:
    /// the process has exited, sent a malformed request or stopped reading replies.
    pub fn serve_request(
        &self,
        open_content: impl FnOnce(&ContentHash) -> io::Result<File>,
    ) -> io::Result<()> {
        let mut hash = ContentHash([0; 32]);
        match rustix::net::recv(&self.0, &mut hash.0, RecvFlags::DONTWAIT | RecvFlags::TRUNC) {
            Ok((_, length)) if length == hash.0.len() => {}
            Ok(_) => return Err(io::ErrorKind::InvalidData.into()),
            Err(Errno::AGAIN | Errno::INTR) => return Ok(()),
            Err(error) => return Err(error.into()),
        }
        match open_content(&hash) {
            Ok(file) => send_descriptors(self.0.as_fd(), 0, &[file.as_fd()]),
            Err(error) => {
                let errno = Errno::from_io_error(&error).unwrap_or(Errno::IO);
                send_descriptors(self.0.as_fd(), errno.raw_os_error(), &[])
            }
        }
    }
}

impl AsFd for ContentServer {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
