//! The socket beneath TLS. It has a read buffer only while data is arriving, because most links of
//! an agent are idle.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// The bytes that one syscall reads. Without this buffer rustls reads 4 KiB at a time.
const READ_BUFFER_BYTES: usize = 64 << 10;

#[derive(Debug)]
pub(super) struct BufferedSocket {
    socket: TcpStream,
    /// The result of the latest read. It is freed when a read would block.
    buffer: Vec<u8>,
    consumed_length: usize,
}

impl BufferedSocket {
    pub(super) fn new(socket: TcpStream) -> Self {
        Self { socket, buffer: Vec::new(), consumed_length: 0 }
    }

    pub(super) fn get_socket(&self) -> &TcpStream {
        &self.socket
    }
}

impl AsyncRead for BufferedSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        destination: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, buffer, consumed_length } = self.get_mut();
        if *consumed_length == buffer.len() {
            *consumed_length = 0;
            buffer.clear();
            buffer.reserve_exact(READ_BUFFER_BYTES);
            if pin!(socket.read_buf(buffer)).poll(context)?.is_pending() {
                *buffer = Vec::new();
                return Poll::Pending;
            }
        }
        let length = destination.remaining().min(buffer.len() - *consumed_length);
        destination.put_slice(&buffer[*consumed_length..][..length]);
        *consumed_length += length;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for BufferedSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
