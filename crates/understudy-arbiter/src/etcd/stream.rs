//! A TCP stream that fails while its responses wait behind a lost segment.
//!
//! A path that drops only long packets still carries acknowledgements, so no TCP timeout ends such a
//! connection, and it stays silent until the retransmission backoff of the member ends. A member that is
//! only slow leaves no gap, and keeps its connection.

use std::io;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep};

/// The stream fails if two checks this far apart find unreadable data, with no read between them.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct MonitoredStream {
    stream: TcpStream,
    next_check: Pin<Box<Sleep>>,
    /// Whether the latest check has found data, and nothing has been read since.
    has_gap: bool,
}

impl From<TcpStream> for MonitoredStream {
    fn from(stream: TcpStream) -> Self {
        Self { stream, next_check: Box::pin(sleep(CHECK_INTERVAL)), has_gap: false }
    }
}

/// Returns whether the kernel holds received segments of `stream`, in order or not.
fn has_queued_segments(stream: &TcpStream) -> io::Result<bool> {
    let mut values = [0u32; libc::SK_MEMINFO_RMEM_ALLOC as usize + 1];
    let mut length = size_of_val(&values) as libc::socklen_t;
    // SAFETY: the descriptor is open, and the kernel writes at most `length` bytes to `values`.
    let result = unsafe {
        let (descriptor, pointer) = (stream.as_raw_fd(), values.as_mut_ptr().cast());
        libc::getsockopt(descriptor, libc::SOL_SOCKET, libc::SO_MEMINFO, pointer, &mut length)
    };
    let [.., byte_count] = values;
    if result == 0 { Ok(byte_count > 0) } else { Err(io::Error::last_os_error()) }
}

impl AsyncRead for MonitoredStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if let Poll::Ready(result) = Pin::new(&mut self.stream).poll_read(context, buffer) {
            self.has_gap = false;
            return Poll::Ready(result);
        }
        loop {
            ready!(self.next_check.as_mut().poll(context));
            let has_gap = has_queued_segments(&self.stream)?;
            if std::mem::replace(&mut self.has_gap, has_gap) && has_gap {
                let cause = format!("a lost segment was not repeated within {CHECK_INTERVAL:?}");
                return Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, cause)));
            }
            self.next_check.as_mut().reset(Instant::now() + CHECK_INTERVAL);
        }
    }
}

impl AsyncWrite for MonitoredStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
