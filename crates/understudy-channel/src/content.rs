//! File content by hash: the process sends a hash, and the agent replies with a read-only descriptor.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::rc::Rc;

use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags};
use understudy_protocol::ids::ContentHash;

use crate::descriptors::{receive_message, send_descriptors};

/// The status of a reply with a pack.
const PACK_STATUS: i32 = -1;

/// The cache entry that holds some content.
#[derive(Debug)]
pub enum StoredContent {
    /// The file is the content.
    File(File),
    /// The content is a member of this [pack](understudy_protocol::files::pack).
    Pack(File),
}

/// The process end.
#[derive(Debug, Clone)]
pub struct ContentClient(pub(crate) Rc<OwnedFd>);

impl ContentClient {
    /// Opens content in the cache of the host. It costs a round trip to the agent, so keep the file.
    pub fn open_content(&self, hash: &ContentHash) -> io::Result<StoredContent> {
        rustix::io::retry_on_intr(|| rustix::net::send(&*self.0, &hash.0, SendFlags::NOSIGNAL))?;
        Ok(match receive_message(self.0.as_fd())? {
            (PACK_STATUS, [descriptor]) => StoredContent::Pack(descriptor.into()),
            (_, [descriptor]) => StoredContent::File(descriptor.into()),
        })
    }
}

/// The agent end. It never blocks on the process. After an error it is to be dropped: the process has
/// exited, sent a malformed request or stopped reading replies.
#[derive(Debug)]
pub struct ContentServer(pub(crate) OwnedFd);

impl ContentServer {
    /// Returns the next request, if there is one.
    pub fn receive_request(&self) -> io::Result<Option<ContentHash>> {
        let mut hash = ContentHash([0; 32]);
        match rustix::net::recv(&self.0, &mut hash.0, RecvFlags::DONTWAIT | RecvFlags::TRUNC) {
            Ok((_, length)) if length == hash.0.len() => Ok(Some(hash)),
            Ok(_) => Err(io::ErrorKind::InvalidData.into()),
            Err(Errno::AGAIN | Errno::INTR) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// Answers the latest request.
    pub fn send_reply(&self, reply: io::Result<StoredContent>) -> io::Result<()> {
        let socket = self.0.as_fd();
        match reply {
            Ok(StoredContent::File(file)) => send_descriptors(socket, 0, &[file.as_fd()]),
            Ok(StoredContent::Pack(file)) => send_descriptors(socket, PACK_STATUS, &[file.as_fd()]),
            Err(error) => {
                let errno = Errno::from_io_error(&error).unwrap_or(Errno::IO);
                send_descriptors(socket, errno.raw_os_error(), &[])
            }
        }
    }
}

impl AsFd for ContentServer {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
