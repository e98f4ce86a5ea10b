//! One session with a match, without I/O.

mod discovery;
mod half_close;
mod path_comparison;
mod receive;
mod relay;
mod transmit;
mod types;

use std::sync::Arc;
use std::time::Duration;

use understudy_protocol::ids::Epoch;
use understudy_protocol::player::message::JoinCookie;
use understudy_protocol::player::packet::{SessionIdentity, SessionKey};
use understudy_protocol::player::source::SourceId;
use understudy_protocol::player::stream::{
    Frame, STREAM_WINDOW_BYTES, StreamBuffer, StreamReceiver, StreamSender,
};
use understudy_protocol::player::{MAX_MESSAGE_BYTES, Route, SessionId};
use understudy_protocol::program::{Port, Transport};
use understudy_protocol::time::HostTime;
use understudy_protocol::token::ConnectToken;

use self::discovery::Discovery;
use self::relay::RelayState;
pub use self::types::{
    ConnectError, ConnectOptions, DisconnectReason, Event, SendError, Statistics, TimingSample,
};

/// How long a closing connection waits for the acknowledgement of its inputs. It outlasts a takeover.
const LINGER_TIMEOUT: Duration = Duration::from_secs(5);

/// The progress of [`Connection::close`].
#[derive(Debug, Clone, Copy)]
enum Closing {
    /// Inputs are unacknowledged. If it `is_extensible`, `deadline` restarts whenever the primary receives more.
    Lingering { deadline: HostTime, is_extensible: bool },
    /// The primary has not confirmed the leave.
    Leaving { next_attempt_at: HostTime, attempt_count: u32 },
}

/// One session with a match. It has no socket and reads no clock.
///
/// After any other call, and at [`Self::get_next_deadline`], call [`Self::poll_transmit`] until it
/// returns `None`. `now` must not decrease between calls.
#[derive(Debug)]
pub struct Connection {
    token: Arc<ConnectToken>,
    identity: SessionIdentity,
    key: SessionKey,
    port: Port,
    source_id: Option<SourceId>,
    join_timeout: Duration,
    join_deadline: HostTime,
    /// The limit up to which an outage of the arbiter or a relayed upload postpones `join_deadline`.
    latest_join_deadline: HostTime,
    silence_timeout: Duration,
    /// The latest time that the caller has passed.
    now: HostTime,
    discovery: Discovery,
    /// Present after [`Self::enable_relay_mode`].
    relay: Option<RelayState>,

    is_connected: bool,
    has_reported_connection: bool,
    closing: Option<Closing>,
    /// Until this time, the leave of a TCP session waits for a new primary to receive all inputs. It
    /// restarts whenever that primary receives more.
    retransmission_deadline: Option<HostTime>,
    disconnect_reason: Option<DisconnectReason>,
    has_reported_disconnection: bool,

    /// The latest epoch from which a packet has arrived.
    epoch: Epoch,
    highest_received_number: u64,
    announcement_version: u64,
    address_cookie: u64,
    join_cookie: JoinCookie,
    last_packet_number: u64,

    /// The unacknowledged inputs: at most `send_buffer_bytes` and the end of the stream, beyond those for
    /// which the primary has extended the window.
    input_buffer: StreamBuffer,
    inputs: StreamSender,
    input_count: u64,
    acknowledged_input_count: u64,
    is_input_finished: bool,
    /// Whether [`Self::flush_inputs`] has been called.
    is_flushing: bool,
    send_buffer_bytes: u64,
    /// The number of the first packet after [`Self::refuse_updates`].
    refusal_packet_number: Option<u64>,
    /// Whether the latest packet of the primary has called the session half-closed.
    is_half_closed: bool,
    updates: StreamReceiver,
    statistics: Statistics,
}

impl Connection {
    /// Starts to join the match of `token`.
    ///
    /// `salt` must be random. Two connections with the same token and salt share a key and nonces,
    /// which breaks the encryption of both.
    pub fn new(
        now: HostTime,
        token: impl Into<Arc<ConnectToken>>,
        options: &ConnectOptions,
        salt: [u8; 16],
    ) -> Result<Self, ConnectError> {
        let token = token.into();
        let port = options.port.or(token.ports.first().copied()).ok_or(ConnectError::NoPorts)?;
        if !token.ports.contains(&port) {
            return Err(ConnectError::UnknownPort(port));
        }
        if token.agents.is_empty() {
            return Err(ConnectError::NoAgents);
        }
        Ok(Self {
            identity: SessionIdentity { claims: token.claims, salt },
            key: SessionKey::derive_key(&token.secret, &salt),
            port,
            source_id: None,
            join_timeout: options.join_timeout,
            join_deadline: now + options.join_timeout,
            latest_join_deadline: now + options.silence_timeout,
            silence_timeout: options.silence_timeout,
            now,
            discovery: Discovery::new(now, &token.agents, options.route),
            relay: None,
            token,
            is_connected: false,
            has_reported_connection: false,
            closing: None,
            retransmission_deadline: None,
            disconnect_reason: None,
            has_reported_disconnection: false,
            epoch: Epoch(0),
            highest_received_number: 0,
            announcement_version: 0,
            address_cookie: 0,
            join_cookie: JoinCookie([0; 2]),
            last_packet_number: 0,
            input_buffer: StreamBuffer::default(),
            inputs: StreamSender::new(0, 0),
            input_count: 0,
            acknowledged_input_count: 0,
            is_input_finished: false,
            is_flushing: false,
            send_buffer_bytes: STREAM_WINDOW_BYTES,
            refusal_packet_number: None,
            is_half_closed: false,
            updates: StreamReceiver::default(),
            statistics: Statistics::default(),
        })
    }

    /// Queues a datagram, or a segment of the TCP stream, also before the join is accepted.
    ///
    /// Returns the number of inputs queued so far. The input has been applied, exactly once, when
    /// [`Self::get_acknowledged_input_count`] reaches that number.
    pub fn send_input(&mut self, payload: &[u8]) -> Result<u64, SendError> {
        if payload.len() > MAX_MESSAGE_BYTES {
            return Err(SendError::TooLarge(payload.len()));
        }
        if payload.is_empty() && self.port.transport == Transport::Tcp {
            return Err(SendError::EmptySegment);
        }
        self.push_input(Frame::Message(payload))
    }

    /// Ends the inputs of a TCP stream, like `shutdown(SHUT_WR)`. The end counts as an input.
    pub fn finish_input(&mut self) -> Result<u64, SendError> {
        if self.port.transport != Transport::Tcp {
            return Err(SendError::NotStream);
        }
        self.push_input(Frame::End)
    }

    fn push_input(&mut self, frame: Frame<'_>) -> Result<u64, SendError> {
        if !self.accepts_inputs() {
            return Err(SendError::Closed);
        }
        match frame {
            Frame::End => {
                self.is_input_finished = true;
                self.announce_half_close();
            }
            Frame::Message(payload) if !self.has_send_capacity(payload.len()) => {
                return Err(SendError::BufferFull);
            }
            Frame::Message(_) => {}
        }
        self.input_buffer.push_frame(frame);
        self.input_count += 1;
        Ok(self.input_count)
    }

    /// Returns whether the inputs are not finished and the connection is neither closing nor closed.
    pub fn accepts_inputs(&self) -> bool {
        !self.is_input_finished && self.closing.is_none() && self.disconnect_reason.is_none()
    }

    /// Returns whether the send buffer has room for a payload of `byte_count` bytes.
    pub fn has_send_capacity(&self, byte_count: usize) -> bool {
        self.count_buffered_bytes() + (byte_count as u64) < self.send_buffer_bytes
    }

    /// Returns the bytes that count against the size of the send buffer.
    pub fn count_buffered_bytes(&self) -> u64 {
        let start_offset = match self.is_flushing {
            true => self.inputs.get_received_offset(),
            false => self.input_buffer.get_start_offset(),
        };
        self.input_buffer.get_end_offset() - start_offset
    }

    /// Sets the size of the send buffer, which is at first one window. Inputs beyond the window wait in it.
    pub fn set_send_buffer_size(&mut self, byte_count: u64) {
        self.send_buffer_bytes = byte_count.max(STREAM_WINDOW_BYTES);
    }

    /// Leaves the match once all inputs are acknowledged, or after 5 s. [`Event::Disconnected`]
    /// follows. In relay mode, the 5 s restart while inputs are still arriving at the primary. After a
    /// takeover, a TCP session first resends the inputs that the new primary lacks.
    pub fn close(&mut self, now: HostTime) {
        self.closing.get_or_insert(Closing::Lingering {
            deadline: now + LINGER_TIMEOUT,
            is_extensible: self.relay.is_some(),
        });
    }

    /// Like [`Self::close`], but waits for acknowledgements only until `deadline`, even if it is already closing.
    pub fn close_with_deadline(&mut self, deadline: HostTime) {
        if let Closing::Lingering { deadline: current, is_extensible } =
            self.closing.get_or_insert(Closing::Lingering { deadline, is_extensible: false })
        {
            (*current, *is_extensible) = (deadline.min(*current), false);
        }
    }

    /// Returns the next event. The match disconnects a UDP player that leaves updates unread for 15 s.
    pub fn poll_event(&mut self) -> Option<Event<'_>> {
        if self.has_reported_disconnection {
            return None;
        }
        if self.is_connected && !std::mem::replace(&mut self.has_reported_connection, true) {
            return Some(Event::Connected);
        }
        match self.updates.peek_frame() {
            Ok(Some(frame)) => {
                let end_offset = self.updates.get_read_offset() + frame.get_encoded_length();
                self.updates.set_consumed_offset(self.now, end_offset);
                return Some(match self.updates.take_frame().ok()?? {
                    Frame::Message(payload) => Event::Update(payload),
                    Frame::End => Event::UpdateEnd,
                });
            }
            Ok(None) => {}
            Err(_) => self.end_session(DisconnectReason::InvalidUpdate),
        }
        let reason = self.disconnect_reason.clone()?;
        self.has_reported_disconnection = true;
        Some(Event::Disconnected(reason))
    }

    fn end_session(&mut self, reason: DisconnectReason) {
        self.disconnect_reason.get_or_insert(reason);
    }

    /// Returns whether the join has been accepted and the connection is not over.
    pub fn is_connected(&self) -> bool {
        self.is_connected && self.disconnect_reason.is_none()
    }

    /// Returns why the connection is over. Updates may still wait in [`Self::poll_event`].
    pub fn get_disconnect_reason(&self) -> Option<&DisconnectReason> {
        self.disconnect_reason.as_ref()
    }

    /// Returns the number of inputs that the program has read, on both replicas.
    pub fn get_acknowledged_input_count(&self) -> u64 {
        self.acknowledged_input_count
    }

    /// Returns the latest epoch from which a packet has arrived, or epoch 0.
    pub fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    /// Returns the latest known route of the match.
    pub fn get_route(&self) -> Option<Route> {
        self.discovery.route
    }

    /// Returns the token of the session.
    pub fn get_token(&self) -> &ConnectToken {
        &self.token
    }

    /// Returns the value that [`understudy_protocol::player::get_recipient_session`] has for the
    /// packets of this connection, so that many connections can share a socket.
    pub fn get_session_id(&self) -> SessionId {
        self.key.get_session_id()
    }

    /// Returns the counters.
    pub fn get_statistics(&self) -> Statistics {
        self.statistics
    }
}
