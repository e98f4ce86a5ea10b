//! Copying between a local TCP connection and its session, with back-pressure and half-close.

use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::time::Duration;

use mio::net::TcpStream;
use socket2::SockRef;
use understudy_client::{CloseReason, Connection, DisconnectReason, Event};
use understudy_network::peer_socket::{PeerSocketState, find_peer_socket};
use understudy_network::send_queue::count_unacknowledged_bytes;
use understudy_protocol::time::HostTime;

use crate::table::EVICTION_SILENCE;

/// The largest input. An input is applied only when all of it has arrived, so it is kept short.
pub(crate) const SEGMENT_BYTES: usize = 16 << 10;

/// No further update is taken from the session while this many bytes wait for the local socket.
const MAX_PENDING_BYTES: usize = 64 << 10;

/// How long one direction may make no progress once the other has failed. Its receiver may wait for an
/// error from a write, which only the end of the connection gives.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);

/// The shortest time between two lookups of the socket of a client.
const SOCKET_LOOKUP_INTERVAL: Duration = Duration::from_millis(250);

fn has_pending_upload(connection: &Connection) -> bool {
    connection.accepts_inputs() || connection.has_unflushed_inputs()
}

/// The connection of a local TCP client.
pub(crate) struct TcpPeer {
    stream: TcpStream,
    is_readable: bool,
    is_writable: bool,
    /// Whether the client has shut down its direction.
    is_read_closed: bool,
    /// Absent before the first lookup, and for a client in another network namespace.
    client_state: Option<PeerSocketState>,
    /// Absent once `client_state` is final.
    next_lookup_at: Option<HostTime>,
    pending_bytes: Vec<u8>,
    has_joined: bool,
    has_update_end: bool,
    is_shut_down: bool,
    /// The error of a write. Updates are then discarded, and the inputs in the socket still forwarded.
    write_error: Option<io::Error>,
    has_discarded_inputs: bool,
    /// Whether the socket has reported an error that no read or write may have returned.
    has_error: bool,
    /// Since when no byte has been read or written, and no input acknowledged.
    idle_start: Option<HostTime>,
    acknowledged_input_count: u64,
    /// The latest value of a counter of the remaining direction, and the time at which it changed.
    progress: Option<(u64, HostTime)>,
}

impl TcpPeer {
    pub(crate) fn new(stream: TcpStream) -> Self {
        Self {
            stream,
            is_readable: false,
            is_writable: true,
            is_read_closed: false,
            client_state: None,
            next_lookup_at: Some(HostTime(0)),
            pending_bytes: Vec::new(),
            has_joined: false,
            has_update_end: false,
            is_shut_down: false,
            write_error: None,
            has_discarded_inputs: false,
            has_error: false,
            idle_start: None,
            acknowledged_input_count: 0,
            progress: None,
        }
    }

    pub(crate) fn note_readiness(&mut self, event: &mio::event::Event) {
        self.has_error |= event.is_error();
        self.is_read_closed |= event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || self.is_read_closed;
        self.is_writable |= event.is_writable() || event.is_error();
    }

    /// Returns whether either direction has ended.
    pub(crate) fn is_closing(&self) -> bool {
        self.is_read_closed || self.has_update_end || self.has_client_closed()
    }

    /// Returns whether the client has refused an update after the end of its stream, which the socket still has.
    pub(crate) fn has_broken_pipe(&self) -> bool {
        self.write_error.as_ref().is_some_and(|it| it.kind() == io::ErrorKind::BrokenPipe)
    }

    /// Returns whether the client is known to read no further update.
    fn has_client_closed(&self) -> bool {
        self.write_error.is_some() || self.client_state == Some(PeerSocketState::Closed)
    }

    /// Looks up whether the client has closed its socket. A FIN may be a half-close, and the FIN of a close may
    /// wait behind an upload.
    fn update_client_state(&mut self, now: HostTime, connection: &Connection) {
        let may_have_closed = self.is_read_closed || !connection.has_send_capacity(SEGMENT_BYTES);
        if !may_have_closed || self.next_lookup_at.is_none_or(|lookup_at| now < lookup_at) {
            return;
        }
        self.next_lookup_at = Some(now + SOCKET_LOOKUP_INTERVAL);
        let result = (self.stream.local_addr())
            .and_then(|local_address| find_peer_socket(local_address, self.stream.peer_addr()?));
        match result {
            Ok(state @ Some(PeerSocketState::Open)) => self.client_state = state,
            Ok(state) => {
                self.client_state = state.or(self.client_state).and(Some(PeerSocketState::Closed));
                self.next_lookup_at = None;
            }
            // `peer_addr` fails after a reset, or once the client has sent its FIN and acknowledged that of the proxy.
            Err(error) if error.kind() == io::ErrorKind::NotConnected => {
                (self.client_state, self.next_lookup_at) = (Some(PeerSocketState::Closed), None);
            }
            Err(error) => tracing::debug!(%error, "cannot look up the socket of a local client"),
        }
    }

    /// Returns the time since which no data has moved or waited for the client.
    fn get_idle_start(&self, now: HostTime) -> HostTime {
        let has_waiting_data = !self.pending_bytes.is_empty()
            || count_unacknowledged_bytes(&self.stream).is_ok_and(|byte_count| byte_count > 0);
        self.idle_start.filter(|_| !has_waiting_data).unwrap_or(now)
    }

    /// Returns the time since which a client that may have exited has been idle, or `now` for any other.
    pub(crate) fn get_departure_time(&self, now: HostTime, connection: &Connection) -> HostTime {
        match &self.write_error {
            // The client has aborted its stream. Only `EPIPE` follows a FIN.
            Some(error) if error.kind() != io::ErrorKind::BrokenPipe => {
                self.progress.map_or(now, |(_, changed_at)| changed_at)
            }
            // The socket may have the rest of a complete stream, which an eviction would cut.
            _ if has_pending_upload(connection) => now,
            // The client has only shut down its direction, and may wait for an answer.
            None if self.client_state == Some(PeerSocketState::Open) => now,
            _ => self.get_idle_start(now),
        }
    }

    /// Returns whether the client has closed, and the rest of its stream waits for a program that reads nothing.
    pub(crate) fn has_stalled_upload(&self, now: HostTime, connection: &Connection) -> bool {
        self.has_client_closed()
            && connection.accepts_inputs()
            && self.idle_start.is_some_and(|start| now - start >= EVICTION_SILENCE)
    }

    /// Moves data in both directions. Returns whether a close of the socket would lose no update.
    pub(crate) fn forward_data(
        &mut self,
        now: HostTime,
        connection: &mut Connection,
        buffer: &mut [u8; SEGMENT_BYTES],
    ) -> io::Result<bool> {
        self.forward_inputs(connection, buffer)?;
        self.update_client_state(now, connection);
        let input_count = connection.get_acknowledged_input_count();
        let has_progress =
            std::mem::replace(&mut self.acknowledged_input_count, input_count) < input_count;
        self.idle_start.take_if(|_| has_progress || connection.is_primary_silent(now));
        if self.write_error.is_none() {
            let result = self.take_error().and_then(|()| self.forward_updates(connection));
            self.idle_start.get_or_insert(now);
            match result {
                Ok(is_written) if connection.get_disconnect_reason().is_none() => {
                    return Ok(is_written);
                }
                Ok(is_written) => return self.drain_send_queue(now, is_written, buffer),
                Err(error) => self.write_error = Some(error),
            }
            (self.is_readable, self.is_read_closed, self.progress) = (true, true, None);
            self.forward_inputs(connection, buffer)?;
        }
        self.idle_start.get_or_insert(now);
        let mut has_update = false;
        while let Some(event) = connection.poll_event() {
            has_update |= matches!(event, Event::Update(_));
        }
        self.progress.take_if(|_| connection.is_primary_silent(now));
        // A complete stream is cut only for a program that writes, since that may wait for an error.
        let is_stalled = self.is_stalled(now, connection.get_acknowledged_input_count())
            && (has_update || !self.has_broken_pipe());
        let error = self.write_error.take_if(|_| is_stalled || !has_pending_upload(connection));
        error.map_or(Ok(false), Err)
    }

    /// Fails after a reset, which a client that has closed its socket sends for the next update.
    fn take_error(&mut self) -> io::Result<()> {
        let error =
            if std::mem::take(&mut self.has_error) { self.stream.take_error()? } else { None };
        error.map_or(Ok(()), Err)
    }

    /// Returns whether `counter` has had its value for `STALL_TIMEOUT`.
    fn is_stalled(&mut self, now: HostTime, counter: u64) -> bool {
        self.progress.take_if(|(previous_counter, _)| *previous_counter != counter);
        now - self.progress.get_or_insert((counter, now)).1 >= STALL_TIMEOUT
    }

    /// Discards inputs after the end of the session. Returns whether the client has acknowledged every
    /// update. An input at a closed socket draws a reset, which would discard the others.
    fn drain_send_queue(
        &mut self,
        now: HostTime,
        is_written: bool,
        buffer: &mut [u8; SEGMENT_BYTES],
    ) -> io::Result<bool> {
        // The rest waits for the next call, so that a fast client does not starve the others.
        const MAX_READ_COUNT: usize = 64;
        for _ in 0..MAX_READ_COUNT {
            match self.stream.read(buffer) {
                Ok(0) => break,
                Ok(_) => self.has_discarded_inputs = true,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        let byte_count = count_unacknowledged_bytes(&self.stream)?;
        let is_stalled = self.is_stalled(now, (byte_count + self.pending_bytes.len()) as u64);
        if is_stalled && std::mem::take(&mut self.has_discarded_inputs) {
            SockRef::from(&self.stream).set_linger(Some(Duration::ZERO))?;
            return Err(io::Error::other("the client sends after the end, and reads nothing"));
        }
        Ok(is_written && byte_count == 0)
    }

    /// Moves bytes from the socket to `connection` while both allow it.
    fn forward_inputs(
        &mut self,
        connection: &mut Connection,
        buffer: &mut [u8; SEGMENT_BYTES],
    ) -> io::Result<()> {
        while self.is_readable
            && connection.accepts_inputs()
            && connection.has_send_capacity(SEGMENT_BYTES)
        {
            let result = match self.stream.read(buffer) {
                // After a reset that a write has reported, a read gives 0 too. Only `EPIPE` follows a FIN.
                Ok(0) => {
                    match self.write_error.take_if(|it| it.kind() != io::ErrorKind::BrokenPipe) {
                        Some(error) => return Err(error),
                        None => connection.finish_input(),
                    }
                }
                // A short read does not show an empty socket, since Linux ends a read at an urgent byte.
                Ok(length) => connection.send_input(&buffer[..length]),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.is_readable = false;
                    break;
                }
                Err(error) => return Err(error),
            };
            result.map_err(io::Error::other)?;
            self.idle_start = None;
        }
        Ok(())
    }

    /// Moves updates from `connection` to the socket. Returns whether all of them are written.
    fn forward_updates(&mut self, connection: &mut Connection) -> io::Result<bool> {
        loop {
            while self.pending_bytes.len() < MAX_PENDING_BYTES
                && let Some(event) = connection.poll_event()
            {
                match event {
                    Event::Update(payload) => self.pending_bytes.extend_from_slice(payload),
                    Event::UpdateEnd => self.has_update_end = true,
                    Event::Connected => self.has_joined = true,
                    Event::Disconnected(_) => {}
                }
            }
            if self.pending_bytes.is_empty() {
                break;
            }
            if !self.is_writable {
                return Ok(false);
            }
            match self.stream.write(&self.pending_bytes) {
                Ok(length) => {
                    self.pending_bytes.drain(..length);
                    self.idle_start = None;
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.is_writable = false,
                Err(error) => return Err(error),
            }
        }
        if self.has_update_end && !std::mem::replace(&mut self.is_shut_down, true) {
            SockRef::from(&self.stream).set_linger(None)?;
            self.stream.shutdown(Shutdown::Write)?;
        }
        Ok(true)
    }

    /// Makes the close of the socket a reset if the client would take a truncated stream for whole.
    pub(crate) fn prepare_close(&self, reason: Option<&DisconnectReason>) -> io::Result<()> {
        let has_exited =
            matches!(reason, Some(DisconnectReason::Closed(CloseReason::MatchEnded(_))));
        if self.is_shut_down || (has_exited && self.has_joined && self.pending_bytes.is_empty()) {
            return SockRef::from(&self.stream).set_linger(None);
        }
        SockRef::from(&self.stream).set_linger(Some(Duration::ZERO))
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use understudy_client::{ConnectOptions, MAX_PACKET_BYTES};
    use understudy_protocol::program::ExitStatus;

    use super::*;
    use crate::tokens::tests::{TCP_PORT, create_token};

    const NOW: HostTime = HostTime(0);

    impl TcpPeer {
        pub(crate) fn has_received_fin(&self) -> bool {
            self.is_read_closed
        }

        pub(crate) fn is_connected(&self) -> bool {
            self.stream.peer_addr().is_ok()
        }

        /// Gives the peer the state that the lookup of a client on another host leaves.
        pub(crate) fn disable_socket_lookup(&mut self) {
            (self.client_state, self.next_lookup_at) = (None, None);
        }
    }

    fn connect_peer() -> (std::net::TcpStream, TcpPeer, Connection) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let stream = listener.accept().unwrap().0;
        stream.set_nonblocking(true).unwrap();
        let options = ConnectOptions { port: Some(TCP_PORT), ..ConnectOptions::default() };
        let connection = Connection::new(NOW, create_token(1, 1, 1), &options, [0; 16]).unwrap();
        (client, TcpPeer::new(TcpStream::from_std(stream)), connection)
    }

    /// Fills the socket of `peer`, ends its stream and its session, and returns the length of the stream.
    fn end_with_full_send_queue(peer: &mut TcpPeer, connection: &mut Connection) -> usize {
        let byte_count = std::iter::from_fn(|| peer.stream.write(&[0; 1 << 16]).ok()).sum();
        peer.has_update_end = true;
        connection.close(NOW);
        connection.poll_transmit(NOW, &mut [0; MAX_PACKET_BYTES]);
        assert!(connection.get_disconnect_reason().is_some());
        byte_count
    }

    #[test]
    fn a_client_that_still_sends_gets_the_whole_stream() {
        let (mut client, mut peer, mut connection) = connect_peer();
        let expected_count = end_with_full_send_queue(&mut peer, &mut connection);
        let (mut peer, mut buffer, mut byte_count) = (Some(peer), [0; SEGMENT_BYTES], 0);
        while byte_count < expected_count {
            peer.take_if(|peer| peer.forward_data(NOW, &mut connection, &mut buffer).unwrap());
            let _ = client.write(b"!");
            let length = client.read(&mut buffer).unwrap();
            assert!(length > 0, "{byte_count} of {expected_count} bytes have arrived");
            byte_count += length;
        }
    }

    #[test]
    fn an_ended_session_waits_for_a_stalled_client_unless_that_sends() {
        let (mut client, mut peer, mut connection) = connect_peer();
        end_with_full_send_queue(&mut peer, &mut connection);
        let mut results = (0..).map(|index| {
            let now = NOW + index * STALL_TIMEOUT;
            peer.forward_data(now, &mut connection, &mut [0; SEGMENT_BYTES]).ok()
        });
        assert!(results.by_ref().take(10).all(|result| result == Some(false)));
        client.write_all(b"!").unwrap();
        assert_eq!(results.find(|&result| result != Some(false)), Some(None));
    }

    #[test]
    fn a_client_with_bytes_in_its_send_queue_is_not_idle() {
        let (_client, mut peer, mut connection) = connect_peer();
        while peer.stream.write(&[0; 1 << 16]).is_ok() {}
        peer.forward_data(NOW, &mut connection, &mut [0; SEGMENT_BYTES]).unwrap();
        assert_eq!(peer.get_idle_start(NOW + STALL_TIMEOUT), NOW + STALL_TIMEOUT);
    }

    #[test]
    fn fails_at_a_reset_that_follows_the_end_of_the_inputs() {
        let (client, mut peer, mut connection) = connect_peer();
        let (mut poll, mut events) = (mio::Poll::new().unwrap(), mio::Events::with_capacity(1));
        poll.registry().register(&mut peer.stream, mio::Token(0), mio::Interest::READABLE).unwrap();
        drop(client);
        let mut handle_event = |peer: &mut TcpPeer, connection: &mut Connection| {
            poll.poll(&mut events, Some(STALL_TIMEOUT)).unwrap();
            peer.note_readiness(events.iter().next().unwrap());
            peer.forward_data(NOW, connection, &mut [0; SEGMENT_BYTES])
        };
        peer.pending_bytes.push(0);
        handle_event(&mut peer, &mut connection).unwrap();
        assert!(!connection.accepts_inputs());
        handle_event(&mut peer, &mut connection).unwrap_err();
    }

    #[test]
    fn forwards_the_inputs_that_precede_a_failed_write() {
        let (mut client, mut peer, mut connection) = connect_peer();
        client.write_all(b"last input").unwrap();
        SockRef::from(&client).set_linger(Some(Duration::ZERO)).unwrap();
        drop(client);
        let mut buffer = [0; SEGMENT_BYTES];
        peer.pending_bytes.push(0);
        while peer.forward_data(NOW, &mut connection, &mut buffer).is_ok() {
            peer.pending_bytes.push(0);
        }
        // The second input follows that of the client, and no end of the stream.
        assert_eq!(connection.send_input(b"second"), Ok(2));
    }

    #[test]
    fn forwards_the_bytes_that_follow_an_urgent_byte() {
        let (mut client, mut peer, mut connection) = connect_peer();
        client.write_all(b"before").unwrap();
        SockRef::from(&client).send_out_of_band(b"!").unwrap();
        client.write_all(b"after").unwrap();
        while count_unacknowledged_bytes(&client).unwrap() > 0 {}
        peer.is_readable = true;
        peer.forward_data(NOW, &mut connection, &mut [0; SEGMENT_BYTES]).unwrap();
        assert_eq!(connection.send_input(b"third"), Ok(3));
    }

    #[test]
    fn a_reset_client_with_a_full_window_can_be_evicted() {
        let (client, mut peer, mut connection) = connect_peer();
        while connection.send_input(&[0; SEGMENT_BYTES]).is_ok() {}
        SockRef::from(&client).set_linger(Some(Duration::ZERO)).unwrap();
        drop(client);
        while peer.write_error.is_none() {
            peer.pending_bytes.push(0);
            peer.forward_data(NOW, &mut connection, &mut [0; SEGMENT_BYTES]).unwrap();
        }
        assert_eq!(peer.get_departure_time(NOW + STALL_TIMEOUT / 2, &connection), NOW);
    }

    /// Returns whether a client that has closed in order, with more inputs than the window, can be evicted.
    fn can_evict_closed_client_with_full_window() -> bool {
        let (client, mut peer, mut connection) = connect_peer();
        while connection.send_input(&[0; SEGMENT_BYTES]).is_ok() {}
        drop(client);
        while peer.write_error.is_none() {
            peer.pending_bytes.push(0);
            peer.forward_data(NOW, &mut connection, &mut [0; SEGMENT_BYTES]).unwrap();
        }
        peer.get_departure_time(NOW + STALL_TIMEOUT / 2, &connection) == NOW
    }

    #[test]
    fn an_eviction_never_cuts_the_upload_of_a_closed_client() {
        assert!(!can_evict_closed_client_with_full_window());
    }

    #[test]
    fn a_stalled_upload_is_flushed_and_kept_until_the_primary_has_it() {
        let (mut client, mut peer, mut connection) = connect_peer();
        while connection.send_input(&[0; SEGMENT_BYTES]).is_ok() {}
        client.write_all(b"last input").unwrap();
        drop(client);
        peer.is_read_closed = true;
        peer.forward_data(NOW, &mut connection, &mut [0; SEGMENT_BYTES]).unwrap();
        assert!(!peer.has_stalled_upload(NOW, &connection));
        assert!(peer.has_stalled_upload(NOW + EVICTION_SILENCE, &connection));
        connection.flush_inputs();
        connection.finish_input().unwrap();
        assert_eq!(peer.get_departure_time(NOW + STALL_TIMEOUT, &connection), NOW + STALL_TIMEOUT);
    }

    /// Returns what a client reads after its session is dropped at the end of the match.
    fn read_after_match_end(
        has_joined: bool,
        pending_bytes: &[u8],
    ) -> Result<usize, io::ErrorKind> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut peer = TcpPeer::new(TcpStream::from_std(listener.accept().unwrap().0));
        (peer.has_joined, peer.pending_bytes) = (has_joined, pending_bytes.to_vec());
        let reason = DisconnectReason::Closed(CloseReason::MatchEnded(ExitStatus::Exited(0)));
        peer.prepare_close(Some(&reason)).unwrap();
        drop(peer);
        client.read(&mut [0]).map_err(|error| error.kind())
    }

    #[test]
    fn resets_the_connection_of_an_ended_match_only_if_updates_are_unwritten() {
        assert_eq!(read_after_match_end(true, b""), Ok(0));
        assert_eq!(read_after_match_end(true, b"update"), Err(io::ErrorKind::ConnectionReset));
    }

    #[test]
    fn resets_a_client_that_an_ended_match_refuses() {
        assert_eq!(read_after_match_end(false, b""), Err(io::ErrorKind::ConnectionReset));
    }
}
