//! A connection with its own non-blocking UDP socket.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use understudy_protocol::player::MAX_PACKET_BYTES;
use understudy_protocol::token::{ConnectToken, generate_random_bytes};

use crate::clock::Clock;
use crate::connection::{ConnectError, ConnectOptions, Connection, Event, SendError};

/// One call of [`Client::poll_socket`] reads at most this many packets, so that a flood cannot hold
/// up the game loop. It is more than a full window.
const MAX_PACKETS_PER_POLL: usize = 1024;

/// The reason why a client cannot be created.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The token and the options do not describe a session.
    #[error(transparent)]
    Connect(#[from] ConnectError),
    /// The socket could not be created.
    #[error("cannot create the UDP socket: {0}")]
    Socket(#[from] io::Error),
}

/// Returns the wildcard address of the family that the agents of `token` use.
pub fn get_wildcard_address(token: &ConnectToken) -> SocketAddr {
    match token.agents.first() {
        Some(SocketAddr::V6(_)) => (Ipv6Addr::UNSPECIFIED, 0).into(),
        _ => (Ipv4Addr::UNSPECIFIED, 0).into(),
    }
}

/// Returns whether `error` of a receive call concerns one packet and leaves the socket usable: an
/// ICMP error for an earlier packet, which Windows reports on unconnected sockets, or a packet that is
/// longer than the buffer. Both are routine, since a client keeps sending to hosts that have died.
fn is_packet_loss(error: &io::Error) -> bool {
    use io::ErrorKind::{ConnectionRefused, ConnectionReset, HostUnreachable, NetworkUnreachable};

    // These have no `ErrorKind`. `WSAENETRESET` reports an expired time to live.
    const WSAEMSGSIZE: i32 = 10_040;
    const WSAENETRESET: i32 = 10_052;
    matches!(
        error.kind(),
        ConnectionRefused | ConnectionReset | HostUnreachable | NetworkUnreachable
    ) || matches!(error.raw_os_error(), Some(WSAEMSGSIZE | WSAENETRESET))
}

/// A session with a match, for a game loop. No method blocks, and it starts no thread.
///
/// Call [`Self::poll_socket`] and then drain [`Self::poll_event`] on every frame. A program without
/// frames waits until [`Self::get_socket`] is readable or [`Self::get_timeout`] has passed.
#[derive(Debug)]
pub struct Client {
    connection: Connection,
    socket: UdpSocket,
    clock: Clock,
}

impl Client {
    /// Starts to join the match of `token`. [`Event::Connected`] or [`Event::Disconnected`] follows.
    pub fn connect(token: ConnectToken, options: &ConnectOptions) -> Result<Self, ClientError> {
        let clock = Clock::start();
        let local_address = get_wildcard_address(&token);
        let connection =
            Connection::new(clock.read_time(), token, options, generate_random_bytes())?;
        let socket = UdpSocket::bind(local_address)?;
        socket.set_nonblocking(true)?;
        let mut client = Self { connection, socket, clock };
        client.transmit_packets();
        Ok(client)
    }

    /// Handles the packets that have arrived, runs the timers, and sends what is due. ICMP errors
    /// count as packet loss; any other error of the socket is returned.
    pub fn poll_socket(&mut self) -> io::Result<()> {
        let mut buffer = [0; MAX_PACKET_BYTES];
        for _ in 0..MAX_PACKETS_PER_POLL {
            match self.socket.recv_from(&mut buffer) {
                Ok((length, source)) => {
                    self.connection.handle_packet(
                        self.clock.read_time(),
                        source,
                        &mut buffer[..length],
                    );
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(error) if is_packet_loss(&error) => {}
                Err(error) => return Err(error),
            }
        }
        self.transmit_packets();
        Ok(())
    }

    /// Returns the next event. See [`Connection::poll_event`].
    pub fn poll_event(&mut self) -> Option<Event<'_>> {
        self.connection.poll_event()
    }

    /// Sends an input at once. See [`Connection::send_input`].
    pub fn send_input(&mut self, payload: &[u8]) -> Result<u64, SendError> {
        self.connection.send_input(payload).inspect(|_| self.transmit_packets())
    }

    /// Ends the inputs of a TCP stream. See [`Connection::finish_input`].
    pub fn finish_input(&mut self) -> Result<u64, SendError> {
        self.connection.finish_input().inspect(|_| self.transmit_packets())
    }

    /// Starts to leave the match. Keep polling until [`Event::Disconnected`]; the session of a client
    /// that is dropped earlier may last until the idle timeout of 30 s.
    pub fn close(&mut self) {
        self.connection.close(self.clock.read_time());
        self.transmit_packets();
    }

    /// Returns the time until [`Self::poll_socket`] is due, unless the connection is over.
    pub fn get_timeout(&self) -> Option<Duration> {
        self.connection.get_next_deadline().map(|deadline| deadline - self.clock.read_time())
    }

    /// Returns the socket, so that the caller can wait until it is readable.
    pub fn get_socket(&self) -> &UdpSocket {
        &self.socket
    }

    /// Returns the state of the session.
    pub fn get_connection(&self) -> &Connection {
        &self.connection
    }

    fn transmit_packets(&mut self) {
        let now = self.clock.read_time();
        let mut buffer = [0; MAX_PACKET_BYTES];
        while let Some((destination, length)) = self.connection.poll_transmit(now, &mut buffer) {
            // A full buffer or a missing route is packet loss, from which the protocol recovers.
            let _ = self.socket.send_to(&buffer[..length], destination);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn classifies_the_receive_errors_of_windows() {
        assert!(is_packet_loss(&io::ErrorKind::ConnectionReset.into()));
        for (code, expected) in [(10_040, true), (10_052, true), (10_038, false)] {
            assert_eq!(is_packet_loss(&io::Error::from_raw_os_error(code)), expected, "{code}");
        }
    }
}
