//! The encrypted bodies of session packets.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::packet::{PacketBuilder, TAG_BYTES};
use super::source::SourceId;
use super::wire::{Reader, Writer, get_varint_length};
use super::{CloseReason, Route};
use crate::program::{Port, Transport};
use crate::time::HostTime;

/// The length of a join packet. The padding makes it longer than every reply to it.
pub const JOIN_PACKET_BYTES: usize = 256;

/// The largest number of ranges in an acknowledgement.
pub const MAX_ACKNOWLEDGED_RANGES: usize = 32;

const PING_FLAG: u8 = 1;
const LEAVE_FLAG: u8 = 2;
const BUNDLE_FLAG: u8 = 4;
const INPUT_DEADLINE_FLAG: u8 = 8;
const EXTENDED_WINDOW_FLAG: u8 = 16;
const UNLOGGED_INPUTS_FLAG: u8 = 32;
const FROZEN_FLAG: u8 = 64;
const HALF_CLOSED_FLAG: u8 = 128;

/// What the receiver of a stream has.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Acknowledgement<'a> {
    /// The length of the prefix that has arrived.
    pub received_offset: u64,
    /// The length of the prefix that the application has read.
    pub consumed_offset: u64,
    /// The highest packet number that has arrived in the epoch of this packet, or 0.
    pub packet_number: u64,
    encoded_ranges: &'a [u8],
}

impl<'a> Acknowledgement<'a> {
    /// Returns the ranges beyond `received_offset` that have arrived, in increasing order.
    pub fn iterate_ranges(&self) -> impl Iterator<Item = Range<u64>> + use<'a> {
        let mut reader = Reader::new(self.encoded_ranges);
        let mut end = self.received_offset;
        std::iter::from_fn(move || {
            let start = end + reader.read_varint()?;
            end = start + reader.read_varint()?;
            Some(start..end)
        })
    }

    fn read_fields(reader: &mut Reader<'a>) -> Option<Self> {
        let received_offset = reader.read_varint()?;
        let consumed_offset = received_offset.checked_sub(reader.read_varint()?)?;
        let packet_number = reader.read_varint()?;
        let range_count = usize::from(reader.read_byte()?);
        if range_count > MAX_ACKNOWLEDGED_RANGES {
            return None;
        }
        let bytes = reader.get_remainder();
        for _ in 0..2 * range_count {
            reader.read_varint()?;
        }
        let encoded_ranges = &bytes[..bytes.len() - reader.get_remainder().len()];
        Some(Self { received_offset, consumed_offset, packet_number, encoded_ranges })
    }
}

/// The time before which a primary needs no input, so that a relay can send inputs in batches.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct InputDeadline {
    /// The clock of the primary when it built the packet. It wraps around.
    pub sent_at_microseconds: u32,
    /// The time from then until the program reads its inputs.
    pub remaining_microseconds: u16,
}

impl InputDeadline {
    const ENCODED_BYTES: usize = 6;

    /// Describes `deadline` as of `now`. A deadline more than 65 ms ahead is brought forward.
    pub fn new(now: HostTime, deadline: HostTime) -> Self {
        Self {
            sent_at_microseconds: (now.0 / 1_000) as u32,
            remaining_microseconds: (deadline - now).as_micros().try_into().unwrap_or(u16::MAX),
        }
    }
}

/// The flags of a data packet.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct DataFlags {
    /// The receiver must answer at once.
    pub is_ping: bool,
    /// The client asks to end the session.
    pub is_leaving: bool,
    /// The sender accepts [bundles](super::bundle). A client that sets it is a relay, and accepts an
    /// `input_deadline` too.
    pub accepts_bundles: bool,
    /// A client asks to send its last inputs beyond the window. A primary allows it
    /// [`super::stream::WINDOW_EXTENSION_BYTES`] beyond the received offset of this packet.
    pub extends_window: bool,
    /// The primary has received inputs of a TCP stream that a leave would discard. From a client: it has
    /// the rest of its TCP stream, including the end.
    pub has_unlogged_inputs: bool,
    /// The clocks of the match stand still, although its primary can still send.
    pub is_frozen: bool,
    /// From a client: it reads no further update of its TCP stream. From a primary: the session has
    /// closed one direction, and counts against the limit of half-closed sessions.
    pub is_half_closed: bool,
    /// Present only in a packet for a relay.
    pub input_deadline: Option<InputDeadline>,
}

impl DataFlags {
    fn read_fields(reader: &mut Reader<'_>) -> Option<Self> {
        let bits = reader.read_byte()?;
        Some(Self {
            is_ping: bits & PING_FLAG != 0,
            is_leaving: bits & LEAVE_FLAG != 0,
            accepts_bundles: bits & BUNDLE_FLAG != 0,
            extends_window: bits & EXTENDED_WINDOW_FLAG != 0,
            has_unlogged_inputs: bits & UNLOGGED_INPUTS_FLAG != 0,
            is_frozen: bits & FROZEN_FLAG != 0,
            is_half_closed: bits & HALF_CLOSED_FLAG != 0,
            input_deadline: match bits & INPUT_DEADLINE_FLAG {
                0 => None,
                _ => Some(InputDeadline {
                    sent_at_microseconds: u32::from_be_bytes(reader.read_array()?),
                    remaining_microseconds: u16::from_be_bytes(reader.read_array()?),
                }),
            },
        })
    }

    fn write_fields(self, writer: &mut Writer<'_>) {
        writer.write_byte(
            u8::from(self.is_ping) * PING_FLAG
                + u8::from(self.is_leaving) * LEAVE_FLAG
                + u8::from(self.accepts_bundles) * BUNDLE_FLAG
                + u8::from(self.extends_window) * EXTENDED_WINDOW_FLAG
                + u8::from(self.has_unlogged_inputs) * UNLOGGED_INPUTS_FLAG
                + u8::from(self.is_frozen) * FROZEN_FLAG
                + u8::from(self.is_half_closed) * HALF_CLOSED_FLAG
                + u8::from(self.input_deadline.is_some()) * INPUT_DEADLINE_FLAG,
        );
        if let Some(deadline) = self.input_deadline {
            writer.write_bytes(&deadline.sent_at_microseconds.to_be_bytes());
            writer.write_bytes(&deadline.remaining_microseconds.to_be_bytes());
        }
    }

    fn get_encoded_length(self) -> usize {
        1 + self.input_deadline.map_or(0, |_| InputDeadline::ENCODED_BYTES)
    }
}

/// The part of a data packet that both directions share.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StreamData<'a> {
    /// The state of the opposite stream.
    pub acknowledgement: Acknowledgement<'a>,
    /// The flags.
    pub flags: DataFlags,
    /// The stream offset of `bytes`.
    pub offset: u64,
    /// A range of the sender's stream; empty if the packet has none.
    pub bytes: &'a [u8],
}

impl<'a> StreamData<'a> {
    fn read_fields(mut reader: Reader<'a>) -> Option<Self> {
        let acknowledgement = Acknowledgement::read_fields(&mut reader)?;
        let flags = DataFlags::read_fields(&mut reader)?;
        let offset = if reader.get_remainder().is_empty() { 0 } else { reader.read_varint()? };
        Some(Self { acknowledgement, flags, offset, bytes: reader.get_remainder() })
    }
}

/// The start of the body of a client's data packet.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ClientStatus {
    /// The address cookie of the latest challenge.
    pub address_cookie: u64,
    /// The version of the latest announcement in the epoch of this packet, or 0.
    pub announcement_version: u64,
    /// The time since the latest packet from a primary, in whole milliseconds.
    pub silence: Duration,
}

/// Parses the body of a client's data packet.
pub fn decode_client_data(body: &[u8]) -> Option<(ClientStatus, StreamData<'_>)> {
    let mut reader = Reader::new(body);
    let status = ClientStatus {
        address_cookie: reader.read_integer(8)?,
        announcement_version: reader.read_varint()?,
        silence: Duration::from_millis(reader.read_varint()?),
    };
    Some((status, StreamData::read_fields(reader)?))
}

/// The news of an epoch or a route. A primary repeats it until the client returns its version.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Announcement {
    /// A positive number that increases within an epoch.
    pub version: u64,
    /// The route, if the primary has one.
    pub route: Option<Route>,
}

/// Parses the body of an agent's data packet.
pub fn decode_server_data(body: &[u8]) -> Option<(Option<Announcement>, StreamData<'_>)> {
    let mut reader = Reader::new(body);
    let announcement = match reader.read_varint()? {
        0 => None,
        version => Some(Announcement {
            version,
            route: if reader.read_byte()? == 0 { None } else { Some(reader.read_route()?) },
        }),
    };
    Some((announcement, StreamData::read_fields(reader)?))
}

/// The permission to join from one IP address in one epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct JoinCookie(pub [u64; 2]);

impl JoinCookie {
    fn read_fields(reader: &mut Reader<'_>) -> Option<Self> {
        Some(Self([reader.read_integer(8)?, reader.read_integer(8)?]))
    }

    fn write_fields(self, writer: &mut Writer<'_>) {
        self.0.into_iter().for_each(|field| writer.write_integer(field, 8));
    }
}

/// The body of a join packet.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum JoinRequest {
    /// Asks for a new session.
    Create {
        /// The port to join.
        port: Port,
        /// The cookie of the latest challenge, or zeros.
        cookie: JoinCookie,
        /// The client of a relay. Only a UDP session has one.
        source_id: Option<SourceId>,
    },
    /// Asks whether an accepted session has ended. It never creates one.
    Query,
}

impl JoinRequest {
    /// Parses the body of a join packet.
    pub fn decode_body(body: &[u8]) -> Option<Self> {
        let mut reader = Reader::new(body);
        let transport = match reader.read_byte()? {
            0 => return Some(Self::Query),
            1 => Transport::Udp,
            2 => Transport::Tcp,
            _ => return None,
        };
        let port = Port { transport, number: u16::from_be_bytes(reader.read_array()?) };
        let cookie = JoinCookie::read_fields(&mut reader)?;
        let source_id =
            reader.read_array().filter(|id| *id != [0; 16] && transport == Transport::Udp);
        Some(Self::Create { port, cookie, source_id: source_id.map(SourceId) })
    }
}

/// The body of a challenge packet.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Challenge {
    /// The proof, for any replica, that the client receives packets at its IP address.
    pub address_cookie: u64,
    /// Present in the answer to a join.
    pub join_cookie: Option<JoinCookie>,
}

impl Challenge {
    /// Parses the body of a challenge packet.
    pub fn decode_body(body: &[u8]) -> Option<Self> {
        let mut reader = Reader::new(body);
        let address_cookie = reader.read_integer(8)?;
        Some(Self { address_cookie, join_cookie: JoinCookie::read_fields(&mut reader) })
    }
}

/// The body of a close packet.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Close {
    /// The length of the prefix of the input stream whose consumption is known to be committed.
    pub consumed_offset: u64,
    /// Why the session is over.
    pub reason: CloseReason,
}

impl Close {
    /// Parses the body of a close packet.
    pub fn decode_body(body: &[u8]) -> Option<Self> {
        let mut reader = Reader::new(body);
        Some(Self { consumed_offset: reader.read_varint()?, reason: reader.read_close_reason()? })
    }
}

impl PacketBuilder<'_> {
    /// Starts the body of a client's data packet.
    pub fn write_client_status(&mut self, status: &ClientStatus) {
        self.writer.write_integer(status.address_cookie, 8);
        self.writer.write_varint(status.announcement_version);
        self.writer.write_varint(status.silence.as_millis() as u64);
    }

    /// Starts the body of an agent's data packet.
    pub fn write_announcement(&mut self, announcement: Option<&Announcement>) {
        let Some(announcement) = announcement else { return self.writer.write_varint(0) };
        self.writer.write_varint(announcement.version);
        self.writer.write_byte(announcement.route.is_some().into());
        if let Some(route) = &announcement.route {
            self.writer.write_route(route);
        }
    }

    /// Continues the body of a data packet. The fields are those of [`Acknowledgement`].
    pub fn write_acknowledgement(
        &mut self,
        received_offset: u64,
        consumed_offset: u64,
        packet_number: u64,
        ranges: &[Range<u64>],
    ) {
        self.writer.write_varint(received_offset);
        self.writer.write_varint(received_offset - consumed_offset);
        self.writer.write_varint(packet_number);
        self.writer.write_byte(ranges.len() as u8);
        let mut end = received_offset;
        for range in ranges {
            self.writer.write_varint(range.start - end);
            self.writer.write_varint(range.end - range.start);
            end = range.end;
        }
    }

    /// Returns the number of stream bytes that [`Self::write_stream_data`] can take with `flags` at an
    /// offset of at most `max_offset`, in a packet of `max_packet_bytes`.
    pub fn get_stream_capacity(
        &self,
        flags: DataFlags,
        max_packet_bytes: usize,
        max_offset: u64,
    ) -> usize {
        let flags_and_offset_bytes = flags.get_encoded_length() + get_varint_length(max_offset);
        max_packet_bytes - TAG_BYTES - flags_and_offset_bytes - self.writer.get_length()
    }

    /// Ends the body of a data packet with `flags` and with `bytes`, which may be empty.
    pub fn write_stream_data(&mut self, flags: DataFlags, offset: u64, bytes: &[u8]) {
        flags.write_fields(&mut self.writer);
        if !bytes.is_empty() {
            self.writer.write_varint(offset);
            self.writer.write_bytes(bytes);
        }
    }

    /// Writes the body of a join packet, with its padding.
    pub fn write_join_request(&mut self, request: &JoinRequest) {
        match request {
            JoinRequest::Query => self.writer.write_byte(0),
            JoinRequest::Create { port, cookie, source_id } => {
                self.writer.write_byte(match port.transport {
                    Transport::Udp => 1,
                    Transport::Tcp => 2,
                });
                self.writer.write_bytes(&port.number.to_be_bytes());
                cookie.write_fields(&mut self.writer);
                self.writer.write_bytes(&source_id.map_or([0; 16], |id| id.0));
            }
        }
        self.writer.pad_to(JOIN_PACKET_BYTES - TAG_BYTES);
    }

    /// Writes the body of a challenge packet.
    pub fn write_challenge(&mut self, challenge: &Challenge) {
        self.writer.write_integer(challenge.address_cookie, 8);
        if let Some(cookie) = challenge.join_cookie {
            cookie.write_fields(&mut self.writer);
        }
    }

    /// Writes the body of a close packet.
    pub fn write_close(&mut self, close: &Close) {
        self.writer.write_varint(close.consumed_offset);
        self.writer.write_close_reason(&close.reason);
    }
}
