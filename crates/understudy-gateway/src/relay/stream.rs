//! One TCP connection to a backend.

use std::convert::Infallible;
use std::io::{self, ErrorKind, Read};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::time::timeout;
use understudy_protocol::codec::encode_value;
use understudy_protocol::destination::FailureCause;
use understudy_protocol::gateway::GatewayFrame;

use super::connection::{Command, CommandQueue, Endpoint};

/// The largest segment in one frame. A frame is logged only once all of it has arrived.
const MAX_SEGMENT_BYTES: usize = 16 << 10;

/// The idle time after which the kernel probes the backend. The socket options of the program have no
/// effect here, so every connection detects a backend that has vanished.
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);

/// How long a closed connection still reads. Data that arrives after the socket is closed draws a reset,
/// which would discard what the backend has not received yet.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) async fn relay_stream(
    endpoint: &Endpoint,
    queue: &mut CommandQueue,
) -> Result<(), FailureCause> {
    let Some(result) = endpoint.closed.run_until_cancelled(connect_backend(endpoint)).await else {
        return Ok(());
    };
    let mut stream = result?;
    endpoint.shared.send_frame(&GatewayFrame::Connected(endpoint.request)).await;
    exchange_data(endpoint, queue, &mut stream).await.map_err(|it| FailureCause::from_error(&it))
}

async fn connect_backend(endpoint: &Endpoint) -> Result<TcpStream, FailureCause> {
    let addresses = endpoint.shared.destinations.list_addresses(&endpoint.target).await?;
    let connect = async {
        let stream = TcpStream::connect(&addresses[..]).await?;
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
    queue: &mut CommandQueue,
    stream: &mut TcpStream,
) -> io::Result<()> {
    let (mut reader, mut writer) = stream.split();
    let result = tokio::select! {
        result = write_segments(endpoint, queue, &mut writer) => result,
        Err(error) = read_segments(endpoint, &mut reader) => return Err(error),
    };
    match result {
        Ok(Ending::Reset) => Ok(()),
        Ok(Ending::Orderly) => {
            SockRef::from(reader.as_ref()).set_linger(None)?;
            let _ = writer.shutdown().await;
            let _ = timeout(DISCARD_TIMEOUT, discard_input(&mut reader)).await;
            Ok(())
        }
        Err(error) => Err(forward_last_segments(endpoint, &reader, error).await),
    }
}

enum Ending {
    Orderly,
    Reset,
}

async fn write_segments(
    endpoint: &Endpoint,
    queue: &mut CommandQueue,
    writer: &mut WriteHalf<'_>,
) -> io::Result<Ending> {
    loop {
        match queue.receive_command(endpoint).await {
            Some(Command::Write(payload, permits)) => {
                writer.write_all(&payload).await?;
                queue.finish_write(endpoint, &payload, permits);
            }
            // It fails only after a reset, which the next read or write reports.
            Some(Command::End) => drop(writer.shutdown().await),
            Some(Command::Close) => return Ok(Ending::Orderly),
            None => return Ok(Ending::Reset),
        }
    }
}

/// Forwards the stream of the backend as far as the match has room. It returns only an error.
async fn read_segments(endpoint: &Endpoint, reader: &mut ReadHalf<'_>) -> io::Result<Infallible> {
    let forward_stream = async {
        loop {
            drop(endpoint.read_window.acquire().await);
            reader.readable().await?;
            if forward_segment(endpoint, |buffer| reader.try_read(buffer)).await? == Progress::Ended
            {
                endpoint.shared.send_frame(&GatewayFrame::End(endpoint.request)).await;
                return io::Result::Ok(());
            }
        }
    };
    match endpoint.closed.run_until_cancelled(forward_stream).await {
        Some(result) => result?,
        // A backend that waits to write may not read the rest of the data.
        None => discard_input(reader).await?,
    }
    std::future::pending().await
}

#[derive(PartialEq, Eq)]
enum Progress {
    Forwarded,
    Blocked,
    Ended,
}

/// Forwards one segment, without waiting for the backend or for the window.
async fn forward_segment(
    endpoint: &Endpoint,
    read: impl FnOnce(&mut [u8]) -> io::Result<usize>,
) -> io::Result<Progress> {
    // The slot comes first, so that a connection holds no buffer while it waits.
    let Ok(slot) = endpoint.shared.frames.reserve().await else {
        // The relay is being dropped, which closes the connection.
        endpoint.closed.cancelled().await;
        return Ok(Progress::Blocked);
    };
    let mut buffer = [0; MAX_SEGMENT_BYTES];
    let capacity = endpoint.read_window.available_permits().min(buffer.len());
    if capacity == 0 {
        return Ok(Progress::Blocked);
    }
    match read(&mut buffer[..capacity]) {
        Ok(0) => Ok(Progress::Ended),
        Ok(length) => {
            endpoint.read_window.forget_permits(length);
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
    reader: &ReadHalf<'_>,
    error: io::Error,
) -> io::Error {
    // `try_read` makes no syscall until the runtime has seen the readiness of the socket.
    let read = |buffer: &mut [u8]| (&*SockRef::from(reader.as_ref())).read(buffer);
    loop {
        match forward_segment(endpoint, read).await {
            Ok(Progress::Forwarded) => {}
            // `EPIPE` means that the backend ended its stream before the reset.
            Ok(Progress::Ended) if error.kind() == ErrorKind::BrokenPipe => {
                endpoint.shared.send_frame(&GatewayFrame::End(endpoint.request)).await;
                return error;
            }
            _ if error.kind() == ErrorKind::BrokenPipe => {
                return io::Error::from_raw_os_error(libc::ECONNRESET);
            }
            _ => return error,
        }
    }
}

async fn discard_input(reader: &mut ReadHalf<'_>) -> io::Result<()> {
    tokio::io::copy(reader, &mut tokio::io::sink()).await.map(drop)
}
