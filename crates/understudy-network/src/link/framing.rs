//! Length-prefixed frames on a TLS stream.

use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Waker};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncBufRead, AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;
use understudy_protocol::codec::{decode_value, encode_value};
use understudy_protocol::ids::AgentId;

use super::buffered_socket::BufferedSocket;
use super::{LinkError, LinkMonitor, Priority, run_with_timeout};

/// The largest frame. A larger value is sent as several.
pub const MAX_FRAME_BYTES: usize = 64 << 20;

/// The longest wait for the start of a frame. A stopped process keeps its TCP connections alive, so
/// only this timeout frees the other end of its idle links.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// The longest wait for progress within a frame.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(20);

const LENGTH_BYTES: usize = size_of::<u32>();

/// The encrypted bytes that one syscall writes: a chunk of pages. A writer waits on overflow.
const WRITE_BUFFER_BYTES: usize = 136 << 10;

/// A framed TLS stream.
#[derive(Debug)]
pub(super) struct FrameStream {
    /// Boxed, because a future that owns a link holds several copies of it.
    stream: Box<TlsStream<BufferedSocket>>,
    received_length: Vec<u8>,
    received_payload: Vec<u8>,
    has_incomplete_send: bool,
}

impl FrameStream {
    pub(super) fn new(mut stream: TlsStream<BufferedSocket>) -> Self {
        let limit = Some(WRITE_BUFFER_BYTES);
        match &mut stream {
            TlsStream::Client(stream) => stream.get_mut().1.set_buffer_limit(limit),
            TlsStream::Server(stream) => stream.get_mut().1.set_buffer_limit(limit),
        }
        Self {
            stream: Box::new(stream),
            received_length: Vec::with_capacity(LENGTH_BYTES),
            received_payload: Vec::new(),
            has_incomplete_send: false,
        }
    }

    pub(super) fn get_socket(&self) -> &TcpStream {
        self.stream.get_ref().0.get_socket()
    }

    pub(super) async fn send_frame(&mut self, frame: &[u8]) -> Result<(), LinkError> {
        self.send_frames([frame]).await
    }

    async fn send_frames<const COUNT: usize>(
        &mut self,
        frames: [&[u8]; COUNT],
    ) -> Result<(), LinkError> {
        if let Some(frame) = frames.iter().find(|frame| frame.len() > MAX_FRAME_BYTES) {
            return Err(LinkError::FrameTooLarge(frame.len()));
        }
        if std::mem::replace(&mut self.has_incomplete_send, true) {
            return Err(LinkError::IncompleteSend);
        }
        let lengths = frames.map(|frame| (frame.len() as u32).to_be_bytes());
        let mut slices: [_; COUNT] =
            std::array::from_fn(|index| [&lengths[index], frames[index]].map(IoSlice::new));
        let mut slices = slices.as_flattened_mut();
        while !slices.is_empty() {
            match run_with_timeout(PROGRESS_TIMEOUT, self.stream.write_vectored(slices)).await? {
                0 => return Err(LinkError::Closed),
                byte_count => IoSlice::advance_slices(&mut slices, byte_count),
            }
        }
        run_with_timeout(PROGRESS_TIMEOUT, self.stream.flush()).await?;
        self.has_incomplete_send = false;
        Ok(())
    }

    pub(super) async fn receive_frame(&mut self) -> Result<Vec<u8>, LinkError> {
        fill_buffer(&mut self.stream, &mut self.received_length, LENGTH_BYTES, IDLE_TIMEOUT)
            .await?;
        let length = self.received_length.first_chunk().expect("`fill_buffer` read the length");
        let length = u32::from_be_bytes(*length) as usize;
        if length > MAX_FRAME_BYTES {
            return Err(LinkError::FrameTooLarge(length));
        }
        fill_buffer(&mut self.stream, &mut self.received_payload, length, PROGRESS_TIMEOUT).await?;
        self.received_length.clear();
        Ok(std::mem::take(&mut self.received_payload))
    }

    /// Returns whether the stream is open, between frames in both directions, and has no unread data.
    pub(super) fn is_reusable(&mut self) -> bool {
        let mut context = Context::from_waker(Waker::noop());
        !self.has_incomplete_send
            && self.received_length.is_empty()
            && Pin::new(&mut self.stream).poll_fill_buf(&mut context).is_pending()
    }
}

/// Reads until `buffer` has `length` bytes. Each read may take up to `timeout`.
async fn fill_buffer(
    stream: &mut TlsStream<BufferedSocket>,
    buffer: &mut Vec<u8>,
    length: usize,
    timeout: Duration,
) -> Result<(), LinkError> {
    buffer.reserve_exact(length - buffer.len());
    while buffer.len() < length {
        let mut reader = (&mut *stream).take((length - buffer.len()) as u64);
        match run_with_timeout(timeout, reader.read_buf(buffer)).await {
            Ok(0) => return Err(LinkError::Closed),
            // Frames carry their length, so links close without a TLS `close_notify`.
            Err(LinkError::Io(error)) if error.kind() == io::ErrorKind::UnexpectedEof => {
                return Err(LinkError::Closed);
            }
            result => result?,
        };
    }
    Ok(())
}

/// A connection to another agent. Dropping it closes the connection.
#[derive(Debug)]
pub struct Link {
    pub(super) frames: FrameStream,
    pub(super) peer_agent: AgentId,
    pub(super) priority: Priority,
}

impl Link {
    /// Returns the agent at the other end.
    pub fn get_peer_agent(&self) -> AgentId {
        self.peer_agent
    }

    /// Returns the priority that the link was opened with.
    pub fn get_priority(&self) -> Priority {
        self.priority
    }

    /// Returns an observer of the progress of this link.
    pub fn create_monitor(&self) -> io::Result<LinkMonitor> {
        LinkMonitor::new(self.frames.get_socket().as_fd().try_clone_to_owned()?)
    }

    /// Waits until the kernel is ready for more, so that the caller need not hold a frame meanwhile.
    pub async fn wait_until_writable(&self) -> Result<(), LinkError> {
        let socket = self.frames.get_socket();
        // The readiness that tokio has cached ends only with a failed write.
        let check_socket =
            || match poll(&mut [PollFd::new(socket, PollFlags::OUT)], Some(&Timespec::default())) {
                Ok(0) => Err(io::ErrorKind::WouldBlock.into()),
                _ => Ok(()),
            };
        run_with_timeout(PROGRESS_TIMEOUT, socket.async_io(Interest::WRITABLE, check_socket)).await
    }

    /// Sends one frame of at most [`MAX_FRAME_BYTES`]. If the call is cancelled, later sends fail.
    pub async fn send_frame(&mut self, frame: &[u8]) -> Result<(), LinkError> {
        self.frames.send_frame(frame).await
    }

    /// Waits up to [`IDLE_TIMEOUT`] for the next frame. A cancelled call loses no data.
    pub async fn receive_frame(&mut self) -> Result<Vec<u8>, LinkError> {
        self.frames.receive_frame().await
    }

    /// Like [`Self::receive_frame`], but replaces the content of `buffer` and reuses its memory.
    pub async fn receive_frame_into(&mut self, buffer: &mut Vec<u8>) -> Result<(), LinkError> {
        if self.frames.received_payload.is_empty() {
            buffer.clear();
            self.frames.received_payload = std::mem::take(buffer);
        }
        *buffer = self.frames.receive_frame().await?;
        Ok(())
    }

    /// Sends the encoding of `message` as one frame.
    pub async fn send_message(&mut self, message: &impl Serialize) -> Result<(), LinkError> {
        self.send_frame(&encode_value(message)).await
    }

    /// Sends the encoding of `message` and then `frame`, as two frames that share their syscalls.
    pub async fn send_message_with_frame(
        &mut self,
        message: &impl Serialize,
        frame: &[u8],
    ) -> Result<(), LinkError> {
        self.frames.send_frames([&encode_value(message), frame]).await
    }

    /// Receives one frame and decodes it.
    pub async fn receive_message<T: DeserializeOwned>(&mut self) -> Result<T, LinkError> {
        Ok(decode_value(&self.receive_frame().await?)?)
    }
}
