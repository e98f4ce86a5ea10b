//! One UDP flow to a backend. Its socket is connected, so no other host can answer.

use std::convert::Infallible;
use std::io::{self, Read};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::UdpSocket;
use understudy_protocol::codec::encode_value;
use understudy_protocol::destination::FailureCause;
use understudy_protocol::gateway::{GatewayFrame, MAX_PAYLOAD_BYTES};

use super::connection::{Command, CommandQueue, Endpoint};

pub(super) async fn relay_datagrams(
    endpoint: &Endpoint,
    queue: &mut CommandQueue,
) -> Result<(), FailureCause> {
    let addresses = endpoint.shared.destinations.list_addresses(&endpoint.target).await?;
    let exchange_datagrams = async {
        let socket = connect_socket(addresses[0]).await?;
        tokio::select! {
            result = send_datagrams(endpoint, queue, &socket) => result,
            Err(error) = receive_datagrams(endpoint, &socket) => Err(error),
        }
    };
    exchange_datagrams.await.map_err(|error| FailureCause::from_error(&error))
}

async fn connect_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let wildcard_ip: IpAddr =
        if address.is_ipv6() { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((wildcard_ip, 0)).await?;
    socket.connect(address).await.map(|()| socket)
}

async fn send_datagrams(
    endpoint: &Endpoint,
    queue: &mut CommandQueue,
    socket: &UdpSocket,
) -> io::Result<()> {
    while let Some(command) = queue.receive_command(endpoint).await {
        if let Command::Write(payload, permits) = command {
            socket.send(&payload).await?;
            queue.finish_write(endpoint, &payload, permits);
        }
    }
    Ok(())
}

/// While the session is slower than the backend, the socket drops datagrams. It returns only an error.
async fn receive_datagrams(endpoint: &Endpoint, socket: &UdpSocket) -> io::Result<Infallible> {
    let receive_frame = || {
        let mut buffer = [0; MAX_PAYLOAD_BYTES + 1];
        let length = (&*SockRef::from(socket)).read(&mut buffer)?;
        endpoint.shared.resources.metrics.received_bytes.inc_by(length as u64);
        let frame = GatewayFrame::Data(endpoint.request, &buffer[..length]);
        Ok((length <= MAX_PAYLOAD_BYTES).then(|| encode_value(&frame)))
    };
    loop {
        if let Some(frame) =
            socket.async_io(Interest::READABLE | Interest::ERROR, receive_frame).await?
        {
            // After the end of the session the frame is discarded.
            let _ = endpoint.shared.frames.send(frame).await;
        }
    }
}
