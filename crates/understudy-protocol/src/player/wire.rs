//! Reading and writing the fields of player packets.

use std::net::{IpAddr, SocketAddr};

use super::{CloseReason, Route};
use crate::ids::Epoch;
use crate::program::ExitStatus;
use crate::time::WallTime;
use crate::token::TokenClaims;

/// Longer abort reasons are truncated, so that a reply stays smaller than its request.
const MAX_ABORT_REASON_BYTES: usize = 160;

/// Stream offsets and packet numbers are below this, so sums of a few of them cannot overflow.
const MAX_VARINT_BYTES: usize = 8;

/// A cursor over received bytes. Each method returns `None` for truncated or invalid input.
pub(super) struct Reader<'a> {
    remainder: &'a [u8],
}

impl<'a> Reader<'a> {
    pub(super) fn new(bytes: &'a [u8]) -> Self {
        Self { remainder: bytes }
    }

    pub(super) fn get_remainder(&self) -> &'a [u8] {
        self.remainder
    }

    pub(super) fn read_bytes(&mut self, length: usize) -> Option<&'a [u8]> {
        self.remainder.split_off(..length)
    }

    pub(super) fn read_array<const LENGTH: usize>(&mut self) -> Option<[u8; LENGTH]> {
        self.read_bytes(LENGTH)?.try_into().ok()
    }

    pub(super) fn read_byte(&mut self) -> Option<u8> {
        self.remainder.split_off_first().copied()
    }

    /// Reads a big-endian integer of `length` bytes, at most 8.
    pub(super) fn read_integer(&mut self, length: usize) -> Option<u64> {
        Some(self.read_bytes(length)?.iter().fold(0, |value, &byte| value << 8 | u64::from(byte)))
    }

    /// Reads an unsigned LEB128 integer.
    pub(super) fn read_varint(&mut self) -> Option<u64> {
        let mut value = 0;
        for index in 0..MAX_VARINT_BYTES {
            let byte = self.read_byte()?;
            value |= u64::from(byte & 0x7f) << (7 * index);
            if byte < 0x80 {
                return Some(value);
            }
        }
        None
    }

    pub(super) fn read_text(&mut self) -> Option<&'a str> {
        let length = self.read_byte()?;
        str::from_utf8(self.read_bytes(length.into())?).ok()
    }

    pub(super) fn read_claims(&mut self) -> Option<TokenClaims> {
        Some(TokenClaims {
            player_id: self.read_integer(8)?,
            expires_at: WallTime(self.read_integer(8)?),
            session_limit: u32::from_be_bytes(self.read_array()?),
        })
    }

    pub(super) fn read_optional_address(&mut self) -> Option<Option<SocketAddr>> {
        let ip = match self.read_byte()? {
            0 => return Some(None),
            4 => IpAddr::from(self.read_array::<4>()?),
            6 => IpAddr::from(self.read_array::<16>()?),
            _ => return None,
        };
        Some(Some(SocketAddr::new(ip, u16::from_be_bytes(self.read_array()?))))
    }

    pub(super) fn read_route(&mut self) -> Option<Route> {
        Some(Route {
            epoch: Epoch(self.read_varint()?),
            primary: self.read_optional_address()??,
            backup: self.read_optional_address()??,
            spare: self.read_optional_address()?,
        })
    }

    pub(super) fn read_exit_status(&mut self) -> Option<ExitStatus> {
        Some(match self.read_byte()? {
            0 => ExitStatus::Exited(self.read_byte()?),
            1 => ExitStatus::Signaled(self.read_byte()?),
            2 => ExitStatus::Aborted(self.read_text()?.to_owned()),
            _ => return None,
        })
    }

    pub(super) fn read_close_reason(&mut self) -> Option<CloseReason> {
        Some(match self.read_byte()? {
            0 => CloseReason::Left,
            1 => CloseReason::ClosedByProgram,
            2 => CloseReason::MatchEnded(self.read_exit_status()?),
            3 => CloseReason::MatchLost,
            4 => CloseReason::TooSlow,
            5 => CloseReason::IdleTimeout,
            6 => CloseReason::ProtocolViolation,
            7 => CloseReason::UnknownSession,
            8 => CloseReason::TokenExpired,
            9 => CloseReason::SessionLimit,
            10 => CloseReason::MatchFull,
            11 => CloseReason::UnknownPort,
            12 => CloseReason::Replaced,
            _ => return None,
        })
    }
}

/// Returns the number of bytes that [`Writer::write_varint`] writes for `value`.
pub(super) fn get_varint_length(value: u64) -> usize {
    (value | 1).ilog2() as usize / 7 + 1
}

/// A cursor over a buffer. Writing past its end panics; all fields but stream data have bounded
/// lengths whose sum fits a packet.
pub(super) struct Writer<'a> {
    buffer: &'a mut [u8],
    length: usize,
}

impl<'a> Writer<'a> {
    pub(super) fn new(buffer: &'a mut [u8]) -> Self {
        Self { buffer, length: 0 }
    }

    pub(super) fn get_length(&self) -> usize {
        self.length
    }

    pub(super) fn get_written(&mut self) -> &mut [u8] {
        &mut self.buffer[..self.length]
    }

    pub(super) fn write_bytes(&mut self, bytes: &[u8]) {
        self.buffer[self.length..][..bytes.len()].copy_from_slice(bytes);
        self.length += bytes.len();
    }

    pub(super) fn write_byte(&mut self, byte: u8) {
        self.buffer[self.length] = byte;
        self.length += 1;
    }

    /// Writes the low `length` bytes of `value`, big-endian.
    pub(super) fn write_integer(&mut self, value: u64, length: usize) {
        self.write_bytes(&value.to_be_bytes()[8 - length..]);
    }

    pub(super) fn write_varint(&mut self, mut value: u64) {
        while value >= 0x80 {
            self.write_byte(value as u8 | 0x80);
            value >>= 7;
        }
        self.write_byte(value as u8);
    }

    /// Appends zeros until `length` bytes are written.
    pub(super) fn pad_to(&mut self, length: usize) {
        self.buffer[self.length..length].fill(0);
        self.length = length;
    }

    /// Writes at most `max_length` bytes of `text`, which is at most 255, after a length byte.
    pub(super) fn write_text(&mut self, text: &str, max_length: usize) {
        let length = text.floor_char_boundary(max_length);
        self.write_byte(length as u8);
        self.write_bytes(&text.as_bytes()[..length]);
    }

    pub(super) fn write_optional_address(&mut self, address: Option<SocketAddr>) {
        let Some(address) = address else { return self.write_byte(0) };
        match address.ip() {
            IpAddr::V4(ip) => {
                self.write_byte(4);
                self.write_bytes(&ip.octets());
            }
            IpAddr::V6(ip) => {
                self.write_byte(6);
                self.write_bytes(&ip.octets());
            }
        }
        self.write_bytes(&address.port().to_be_bytes());
    }

    pub(super) fn write_route(&mut self, route: &Route) {
        self.write_varint(route.epoch.0);
        for address in [Some(route.primary), Some(route.backup), route.spare] {
            self.write_optional_address(address);
        }
    }

    pub(super) fn write_exit_status(&mut self, status: &ExitStatus) {
        match status {
            ExitStatus::Exited(code) => self.write_bytes(&[0, *code]),
            ExitStatus::Signaled(signal) => self.write_bytes(&[1, *signal]),
            ExitStatus::Aborted(reason) => {
                self.write_byte(2);
                self.write_text(reason, MAX_ABORT_REASON_BYTES);
            }
        }
    }

    pub(super) fn write_close_reason(&mut self, reason: &CloseReason) {
        self.write_byte(match reason {
            CloseReason::Left => 0,
            CloseReason::ClosedByProgram => 1,
            CloseReason::MatchEnded(_) => 2,
            CloseReason::MatchLost => 3,
            CloseReason::TooSlow => 4,
            CloseReason::IdleTimeout => 5,
            CloseReason::ProtocolViolation => 6,
            CloseReason::UnknownSession => 7,
            CloseReason::TokenExpired => 8,
            CloseReason::SessionLimit => 9,
            CloseReason::MatchFull => 10,
            CloseReason::UnknownPort => 11,
            CloseReason::Replaced => 12,
        });
        if let CloseReason::MatchEnded(status) = reason {
            self.write_exit_status(status);
        }
    }
}
