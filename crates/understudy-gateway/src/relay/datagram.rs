//! One UDP flow to a backend. Its socket is connected, so no other host can answer.

use std::convert::Infallible;
use std::io::{self, Read};
use std::net::SocketAddr;

use socket2::SockRef;
use tokio::io::Interest;
use tokio::net::UdpSocket;
use understudy_protocol::codec::encode_value;
use understudy_protocol::destination::FailureCause;
use understudy_protocol::gateway::{GatewayFrame, MAX_PAYLOAD_BYTES};

use super::connection::{Command, Endpoint};
use crate::lookups::get_wildcard_address;

pub(super) async fn relay_datagrams(endpoint: &Endpoint) -> Result<(), FailureCause> {
    let address = endpoint.check_target().await?;
    let exchange_datagrams = async {
        let socket = connect_socket(address).await?;
        tokio::select! {
            result = send_datagrams(endpoint, &socket) => result,
            Err(error) = receive_datagrams(endpoint, &socket) => Err(error),
            never = endpoint.send_credits(None) => match never {},
            () = endpoint.wait_for_discard() => Ok(()),
        }
    };
    exchange_datagrams.await.map_err(|error| FailureCause::from_error(&error))
}

async fn connect_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind(get_wildcard_address(address.ip())).await?;
    socket.connect(address).await.map(|()| socket)
}

async fn send_datagrams(endpoint: &Endpoint, socket: &UdpSocket) -> io::Result<()> {
    loop {
        match endpoint.receive_command().await {
            Command::Write(message) => {
                let send_message = || socket.try_send(&message.payload);
                while endpoint.write_when_allowed(send_message).await?.is_none() {
                    socket.writable().await?;
                }
                endpoint.finish_write(message);
            }
            Command::End => {}
            Command::Close | Command::Abort => return Ok(()),
        }
    }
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
