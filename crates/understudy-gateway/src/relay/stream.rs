//! One TCP connection to a backend.

use std::convert::Infallible;
use std::io::{self, ErrorKind, Read};
use std::net::Shutdown;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use understudy_network::send_queue::count_unacknowledged_bytes;
use understudy_protocol::codec::encode_value;
use understudy_protocol::destination::FailureCause;
use understudy_protocol::gateway::{CONNECTION_WINDOW_BYTES, GatewayFrame, MAX_FINAL_BYTES};

use super::connection::{Command, Endpoint, WriterState};

/// The largest segment in one frame. A frame is logged only once all of it has arrived.
const MAX_SEGMENT_BYTES: usize = 16 << 10;

/// The idle time after which the kernel probes the backend. The socket options of the program have no
/// effect here, so every connection detects a backend that has vanished.
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);

/// The bounds of the time between two checks of a send queue. No event reports that it is empty.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// How long after its last write a closed connection still reads. A reply to a closed socket draws a reset,
/// after which a backend may not process the rest of its receive queue.
const REPLY_TIMEOUT: Duration = Duration::from_secs(30);

/// The shortest time for that. It is also the silence of the backend at which an aborted connection is reset.
const MIN_REPLY_TIMEOUT: Duration = Duration::from_secs(1);

/// A backend that sends this much more than it got is not replying to the last writes.
const MAX_EXCESS_REPLY_BYTES: u64 = 1 << 20;

pub(super) async fn relay_stream(
    endpoint: &Endpoint,
    writer: &mut WriterState,
) -> Result<(), FailureCause> {
    let closed = &endpoint.channel.closed;
    let Some(result) = closed.run_until_cancelled(connect_backend(endpoint)).await else {
        return Ok(());
    };
    let stream = result?;
    endpoint.shared.send_frame(&GatewayFrame::Connected(endpoint.request)).await;
    let result = tokio::select! {
        biased;
        () = endpoint.wait_for_discard() => SockRef::from(&stream).set_linger(Some(Duration::ZERO)),
        result = exchange_data(endpoint, writer, &stream) => result,
    };
    result.map_err(|error| FailureCause::from_error(&error))
}

async fn connect_backend(endpoint: &Endpoint) -> Result<TcpStream, FailureCause> {
    let address = endpoint.check_target().await?;
    let connect = async {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        // Every end but an orderly close, the death of this process included, is then a reset, so that
        // the backend does not take a truncated stream for a whole one.
        SockRef::from(&stream).set_linger(Some(Duration::ZERO))?;
        let keepalive =
            TcpKeepalive::new().with_time(KEEPALIVE_TIME).with_interval(KEEPALIVE_INTERVAL);
        SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
        Ok(stream)
    };
    connect.await.map_err(|error| FailureCause::from_error(&error))
}

async fn exchange_data(
    endpoint: &Endpoint,
    writer: &mut WriterState,
    stream: &TcpStream,
) -> io::Result<()> {
    let result = tokio::select! {
        result = write_segments(endpoint, writer, stream) => result,
        Err(error) = read_segments(endpoint, stream) => return Err(error),
        never = endpoint.send_credits(Some(stream)) => match never {},
    };
    match result {
        Ok(ending) => {
            // A connection that replies keep open does not count against the tasks of its match.
            if let Ok(_permit) = endpoint.shared.reply_permits.try_acquire() {
                writer.task_permit = None;
                discard_replies(writer, stream, ending).await;
            }
            Ok(())
        }
        Err(error) => Err(forward_last_segments(endpoint, stream, error).await),
    }
}

#[derive(PartialEq, Eq)]
enum Ending {
    Orderly,
    Reset,
}

/// Returns once the match has closed the connection, and the backend has acknowledged every byte.
async fn write_segments(
    endpoint: &Endpoint,
    writer: &mut WriterState,
    stream: &TcpStream,
) -> io::Result<Ending> {
    // It fails only after a reset, which the next read or write reports.
    let shut_down = || SockRef::from(stream).shutdown(Shutdown::Write).is_ok();
    let ending = loop {
        match endpoint.receive_command().await {
            Command::Write(message) => {
                let mut remainder = &message.payload[..];
                while !remainder.is_empty() {
                    stream.writable().await?;
                    let length =
                        endpoint.write_when_allowed(|| stream.try_write(remainder)).await?;
                    remainder = &remainder[length.unwrap_or(0)..];
                }
                writer.byte_count += message.payload.len() as u64;
                writer.last_write_at = Instant::now();
                endpoint.finish_write(message);
            }
            Command::End => writer.is_shut_down |= shut_down(),
            Command::Close => {
                SockRef::from(stream).set_linger(None)?;
                writer.is_shut_down |= shut_down();
                break Ending::Orderly;
            }
            Command::Abort => break Ending::Reset,
        }
    };
    let mut interval = MIN_POLL_INTERVAL;
    while count_unacknowledged_bytes(stream)? > usize::from(writer.is_shut_down) {
        sleep(interval).await;
        interval = MAX_POLL_INTERVAL.min(2 * interval);
        writer.last_write_at = Instant::now();
    }
    Ok(ending)
}

/// Forwards the stream of the backend as far as the match has room. It returns only an error.
async fn read_segments(endpoint: &Endpoint, stream: &TcpStream) -> io::Result<Infallible> {
    let mut unread_bytes = endpoint.channel.unread_bytes.subscribe();
    let forward_stream = async {
        loop {
            let _ = unread_bytes.wait_for(|&count| count < CONNECTION_WINDOW_BYTES).await;
            stream.readable().await?;
            let read = |buffer: &mut [u8]| stream.try_read(buffer);
            if forward_segment(endpoint, CONNECTION_WINDOW_BYTES, read).await? == Progress::Ended {
                endpoint.shared.send_frame(&GatewayFrame::End(endpoint.request)).await;
                return io::Result::Ok(());
            }
        }
    };
    match endpoint.channel.closed.run_until_cancelled(forward_stream).await {
        Some(result) => result?,
        // A backend that waits to write may not read the rest of the data.
        None => while discard_segment(stream).await? > 0 {},
    }
    // A backend that has closed its socket answers the next write with a reset.
    stream.ready(Interest::ERROR).await?;
    if let Some(error) = stream.take_error()? {
        return Err(error);
    }
    std::future::pending().await
}

#[derive(PartialEq, Eq)]
enum Progress {
    Forwarded,
    Blocked,
    Ended,
}

/// Forwards one segment within `window_bytes`, without waiting for the backend or for the window.
async fn forward_segment(
    endpoint: &Endpoint,
    window_bytes: usize,
    read: impl FnOnce(&mut [u8]) -> io::Result<usize>,
) -> io::Result<Progress> {
    // The slot comes first, so that a connection holds no buffer while it waits.
    let Ok(slot) = endpoint.shared.frames.reserve().await else {
        // The relay is being dropped, which closes the connection.
        endpoint.channel.closed.cancelled().await;
        return Ok(Progress::Blocked);
    };
    let mut buffer = [0; MAX_SEGMENT_BYTES];
    let unread_bytes = &endpoint.channel.unread_bytes;
    let capacity = window_bytes.saturating_sub(*unread_bytes.borrow()).min(buffer.len());
    if capacity == 0 {
        return Ok(Progress::Blocked);
    }
    match read(&mut buffer[..capacity]) {
        Ok(0) => Ok(Progress::Ended),
        Ok(length) => {
            unread_bytes.send_modify(|byte_count| *byte_count += length);
            endpoint.shared.resources.metrics.received_bytes.inc_by(length as u64);
            slot.send(encode_value(&GatewayFrame::Data(endpoint.request, &buffer[..length])));
            Ok(Progress::Forwarded)
        }
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(Progress::Blocked),
        Err(error) => Err(error),
    }
}

/// Forwards what the backend had sent before a write failed with `error`, such as its reason for
/// refusing a request. Returns the error for the program.
async fn forward_last_segments(
    endpoint: &Endpoint,
    stream: &TcpStream,
    error: io::Error,
) -> io::Error {
    // `try_read` makes no syscall until the runtime has seen the readiness of the socket.
    let read = |buffer: &mut [u8]| (&*SockRef::from(stream)).read(buffer);
    while !endpoint.channel.closed.is_cancelled() {
        match forward_segment(endpoint, CONNECTION_WINDOW_BYTES + MAX_FINAL_BYTES, read).await {
            Ok(Progress::Forwarded) => {}
            // `EPIPE` means that the backend ended its stream before the reset.
            Ok(Progress::Ended) if error.kind() == ErrorKind::BrokenPipe => {
                endpoint.shared.send_frame(&GatewayFrame::End(endpoint.request)).await;
                return error;
            }
            _ if error.kind() == ErrorKind::BrokenPipe => {
                return io::Error::from_raw_os_error(libc::ECONNRESET);
            }
            _ => break,
        }
    }
    error
}

/// Discards input until the backend has ended its stream, or is not expected to reply to the last writes.
async fn discard_replies(writer: &WriterState, stream: &TcpStream, ending: Ending) {
    let (deadline, silence_timeout) = match (ending, writer.last_write_at + REPLY_TIMEOUT) {
        (Ending::Orderly, deadline) => {
            (deadline.max(Instant::now() + MIN_REPLY_TIMEOUT), REPLY_TIMEOUT)
        }
        (Ending::Reset, deadline) => (deadline, MIN_REPLY_TIMEOUT),
    };
    let discard_segments = async {
        let mut byte_count = 0;
        while byte_count < writer.byte_count + MAX_EXCESS_REPLY_BYTES
            && let Ok(Ok(length @ 1..)) = timeout(silence_timeout, discard_segment(stream)).await
        {
            byte_count += length as u64;
        }
    };
    let _ = timeout_at(deadline, discard_segments).await;
}

/// Returns the number of discarded bytes, which is 0 at the end of the stream.
async fn discard_segment(stream: &TcpStream) -> io::Result<usize> {
    let read = || (&*SockRef::from(stream)).read(&mut [0; MAX_SEGMENT_BYTES]);
    stream.async_io(Interest::READABLE, read).await
}
