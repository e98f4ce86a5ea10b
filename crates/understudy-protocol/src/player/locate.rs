//! Locate requests, with which a client asks any agent where its match runs.
//!
//! Many agents answer the same request and share no counter for nonces, so these packets are
//! authenticated but not encrypted. An expired token may locate, because its sessions continue.

use super::packet::{PacketBuffer, PacketType, TAG_BYTES};
use super::wire::{Reader, Writer};
use super::{Route, SessionId};
use crate::ids::MatchId;
use crate::program::ExitStatus;
use crate::records::{MatchOutcome, MatchRecord};
use crate::token::{ClusterKey, ConnectToken, MAX_MATCH_NAME_BYTES, TokenSecret};

/// The length of a request. The padding makes it longer than every reply.
pub const LOCATE_REQUEST_BYTES: usize = 320;

/// An authenticated locate request.
#[derive(Debug, Clone)]
pub struct LocateRequest {
    /// The match. A record of `match_name` with another identifier belongs to a later match.
    pub match_id: MatchId,
    /// The name under which the arbiter stores the match.
    pub match_name: String,
    session_id: SessionId,
    secret: TokenSecret,
}

/// What the arbiter says about a match.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum LocateAnswer {
    /// The match runs on these hosts.
    Route(Route),
    /// The program ended.
    Ended(ExitStatus),
    /// No replica can continue the match.
    Lost,
    /// The agent cannot reach the arbiter, so a match that needs a repair is paused.
    ArbiterUnavailable,
}

impl From<&MatchRecord> for LocateAnswer {
    fn from(record: &MatchRecord) -> Self {
        match record.end.as_ref().map(|end| &end.outcome) {
            Some(MatchOutcome::Ended(status)) => Self::Ended(status.clone()),
            Some(MatchOutcome::Lost) => Self::Lost,
            None => Self::Route(Route {
                epoch: record.epoch,
                primary: record.primary.host.player_address,
                backup: record.backup.host.player_address,
                spare: None,
            }),
        }
    }
}

fn compute_tag(secret: &TokenSecret, bytes: &[u8]) -> [u8; TAG_BYTES] {
    let mut tag = [0; TAG_BYTES];
    let mut hasher = blake3::Hasher::new_keyed(&secret.0);
    hasher.update(b"locate").update(bytes).finalize_xof().fill(&mut tag);
    tag
}

fn append_tag(secret: &TokenSecret, mut writer: Writer<'_>) -> usize {
    let tag = compute_tag(secret, writer.get_written());
    writer.write_bytes(&tag);
    writer.get_length()
}

/// Returns the part of `packet` before its tag, if the tag is valid.
fn verify_tag<'a>(secret: &TokenSecret, packet: &'a [u8]) -> Option<&'a [u8]> {
    let (bytes, tag) = packet.split_last_chunk::<TAG_BYTES>()?;
    constant_time_eq::constant_time_eq_16(&compute_tag(secret, bytes), tag).then_some(bytes)
}

/// Writes the request of the session `session_id` to `buffer`, and returns its length.
pub fn encode_locate_request(
    token: &ConnectToken,
    session_id: SessionId,
    buffer: &mut PacketBuffer,
) -> usize {
    let mut writer = Writer::new(buffer);
    writer.write_byte(PacketType::LocateRequest as u8);
    writer.write_integer(token.match_id.0, 8);
    writer.write_integer(session_id.0, 8);
    writer.write_bytes(&token.claims.encode_bytes());
    writer.write_text(&token.match_name, MAX_MATCH_NAME_BYTES);
    writer.pad_to(LOCATE_REQUEST_BYTES - TAG_BYTES);
    append_tag(&token.secret, writer)
}

/// Parses `packet` if it is a request from the holder of a token that `cluster_key` issued.
pub fn decode_locate_request(cluster_key: &ClusterKey, packet: &[u8]) -> Option<LocateRequest> {
    let mut reader = Reader::new(packet);
    let packet_type = reader.read_byte()?;
    if packet.len() != LOCATE_REQUEST_BYTES || packet_type != PacketType::LocateRequest as u8 {
        return None;
    }
    let match_id = MatchId(reader.read_integer(8)?);
    let session_id = SessionId(reader.read_integer(8)?);
    let claims = reader.read_claims()?;
    let match_name = reader.read_text()?;
    let secret = cluster_key.derive_match_keys(match_id).derive_token_secret(match_name, &claims);
    verify_tag(&secret, packet)?;
    Some(LocateRequest { match_id, match_name: match_name.to_owned(), session_id, secret })
}

/// Returns the packet that gives `answer` to `request`.
pub fn encode_locate_reply(request: &LocateRequest, answer: &LocateAnswer) -> Vec<u8> {
    encode_locate_answer(&request.secret, request.session_id, answer)
}

/// Returns the packet that gives `answer` to the session `session_id`, whose token has `secret`.
pub fn encode_locate_answer(
    secret: &TokenSecret,
    session_id: SessionId,
    answer: &LocateAnswer,
) -> Vec<u8> {
    let mut packet = vec![0; LOCATE_REQUEST_BYTES];
    let mut writer = Writer::new(&mut packet);
    writer.write_byte(PacketType::LocateReply as u8);
    writer.write_integer(session_id.0, 8);
    match answer {
        LocateAnswer::Route(route) => {
            writer.write_byte(0);
            writer.write_route(route);
        }
        LocateAnswer::Ended(status) => {
            writer.write_byte(1);
            writer.write_exit_status(status);
        }
        LocateAnswer::Lost => writer.write_byte(2),
        LocateAnswer::ArbiterUnavailable => writer.write_byte(3),
    }
    let length = append_tag(secret, writer);
    packet.truncate(length);
    packet
}

/// Parses `packet` if it is an authentic reply to a request of the session `session_id`.
pub fn decode_locate_reply(
    secret: &TokenSecret,
    session_id: SessionId,
    packet: &[u8],
) -> Option<LocateAnswer> {
    if *packet.first()? != PacketType::LocateReply as u8 {
        return None;
    }
    let mut reader = Reader::new(verify_tag(secret, packet)?.get(1..)?);
    if reader.read_integer(8)? != session_id.0 {
        return None;
    }
    match reader.read_byte()? {
        0 => reader.read_route().map(LocateAnswer::Route),
        1 => reader.read_exit_status().map(LocateAnswer::Ended),
        2 => Some(LocateAnswer::Lost),
        3 => Some(LocateAnswer::ArbiterUnavailable),
        _ => None,
    }
}
