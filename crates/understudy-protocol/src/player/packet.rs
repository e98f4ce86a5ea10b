//! Packet headers and their encryption.
//!
//! A session has one AES-128-GCM key. The nonce consists of the sending side, the epoch and the
//! packet number. A client never repeats a packet number, and only the one primary of an epoch
//! sends in that epoch, so no nonce repeats.

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};

use super::wire::{Reader, Writer};
use super::{MAX_PACKET_BYTES, MAX_SESSION_COUNT, SessionId};
use crate::ids::{Epoch, MatchId};
use crate::token::{TokenClaims, TokenSecret};

/// The length of the authentication tag that ends every packet.
pub const TAG_BYTES: usize = 16;

const EPOCH_BYTES: usize = 5;
const PACKET_NUMBER_BYTES: usize = 6;

/// Storage for one outgoing packet.
pub type PacketBuffer = [u8; MAX_PACKET_BYTES];

/// The first byte of a packet. Its high four bits are the protocol version.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum PacketType {
    /// Inputs and acknowledgements.
    ClientData = 0x10,
    /// A request for a new session, or for the state of an existing one.
    Join = 0x11,
    /// A request for the route of a match.
    LocateRequest = 0x12,
    /// Updates and acknowledgements.
    ServerData = 0x18,
    /// A cookie that the client must return to prove that it receives at its address.
    Challenge = 0x19,
    /// The end or the refusal of a session.
    Close = 0x1a,
    /// The answer to a locate request.
    LocateReply = 0x1b,
}

impl PacketType {
    /// Returns the type whose value is `byte`.
    pub fn from_byte(byte: u8) -> Option<Self> {
        use PacketType::*;
        [ClientData, ServerData, Join, LocateRequest, Challenge, Close, LocateReply]
            .into_iter()
            .find(|&packet_type| packet_type as u8 == byte)
    }

    /// Returns whether clients send this type.
    pub fn is_from_client(self) -> bool {
        matches!(self, Self::ClientData | Self::Join | Self::LocateRequest)
    }
}

/// The public values from which a holder of the match keys derives the key of a session.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionIdentity {
    /// The claims of the token.
    pub claims: TokenClaims,
    /// Random bytes that distinguish the sessions of one token.
    pub salt: [u8; 16],
}

/// The start of a salt, by which the holder of a shared token tells its clients apart.
pub type ClientTag = [u8; 6];

impl SessionIdentity {
    /// The length of the encoding.
    pub const ENCODED_BYTES: usize = TokenClaims::ENCODED_BYTES + 16;

    /// Returns a value that is equal in the sessions that have one IP address in the match, among those
    /// with one player id. Only a token with the largest session limit stands for several clients.
    pub fn get_client_tag(&self) -> ClientTag {
        let is_shared = self.claims.session_limit as usize >= MAX_SESSION_COUNT;
        self.salt.first_chunk().copied().filter(|_| is_shared).unwrap_or_default()
    }

    /// Returns the claims followed by the salt.
    pub fn encode_bytes(&self) -> [u8; Self::ENCODED_BYTES] {
        let mut bytes = [0; Self::ENCODED_BYTES];
        let mut writer = Writer::new(&mut bytes);
        writer.write_bytes(&self.claims.encode_bytes());
        writer.write_bytes(&self.salt);
        bytes
    }

    /// Parses the result of [`Self::encode_bytes`].
    pub fn decode_bytes(bytes: &[u8]) -> Option<Self> {
        let mut reader = Reader::new(bytes);
        Some(Self { claims: reader.read_claims()?, salt: reader.get_remainder().try_into().ok()? })
    }
}

/// The authenticated, unencrypted start of a session packet.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PacketHeader {
    /// The type. Locate packets have no such header.
    pub packet_type: PacketType,
    /// The match; present in the packets of clients.
    pub match_id: Option<MatchId>,
    /// The session.
    pub session_id: SessionId,
    /// The epoch of the sending primary, or the latest epoch from which the client has data.
    pub epoch: Epoch,
    /// A number from 1 that increases with each packet of the sender.
    pub packet_number: u64,
    /// The identity of the session; present in a join.
    pub identity: Option<SessionIdentity>,
}

impl PacketHeader {
    /// Parses the header of `packet`, and returns it with its length.
    pub fn decode_bytes(packet: &[u8]) -> Option<(Self, usize)> {
        let mut reader = Reader::new(packet);
        let packet_type = PacketType::from_byte(reader.read_byte()?)?;
        if matches!(packet_type, PacketType::LocateRequest | PacketType::LocateReply) {
            return None;
        }
        let header = Self {
            packet_type,
            match_id: match packet_type.is_from_client() {
                true => Some(MatchId(reader.read_integer(8)?)),
                false => None,
            },
            session_id: SessionId(reader.read_integer(8)?),
            epoch: Epoch(reader.read_integer(EPOCH_BYTES)?),
            packet_number: reader.read_integer(PACKET_NUMBER_BYTES)?,
            identity: match packet_type {
                PacketType::Join => Some(SessionIdentity::decode_bytes(
                    reader.read_bytes(SessionIdentity::ENCODED_BYTES)?,
                )?),
                _ => None,
            },
        };
        Some((header, packet.len() - reader.get_remainder().len()))
    }

    fn write_fields(&self, writer: &mut Writer<'_>) {
        writer.write_byte(self.packet_type as u8);
        if let Some(match_id) = self.match_id {
            writer.write_integer(match_id.0, 8);
        }
        writer.write_integer(self.session_id.0, 8);
        writer.write_integer(self.epoch.0, EPOCH_BYTES);
        writer.write_integer(self.packet_number, PACKET_NUMBER_BYTES);
        if let Some(identity) = &self.identity {
            writer.write_bytes(&identity.encode_bytes());
        }
    }

    fn build_nonce(&self) -> Nonce {
        let mut nonce = [0; 12];
        let mut writer = Writer::new(&mut nonce);
        writer.write_byte(self.packet_type.is_from_client().into());
        writer.write_integer(self.epoch.0, EPOCH_BYTES);
        writer.write_integer(self.packet_number, PACKET_NUMBER_BYTES);
        Nonce::assume_unique_for_key(nonce)
    }
}

/// The key and the identifier of one session.
#[derive(Debug, Clone)]
pub struct SessionKey {
    cipher: LessSafeKey,
    session_id: SessionId,
}

impl SessionKey {
    /// Derives the key of the session with `salt` from the secret of its token.
    pub fn derive_key(secret: &TokenSecret, salt: &[u8; 16]) -> Self {
        let hash = blake3::Hasher::new_keyed(&secret.0).update(b"session").update(salt).finalize();
        let (key, remainder) = hash.as_bytes().split_at(16);
        let key = UnboundKey::new(&AES_128_GCM, key).expect("an AES-128 key has 16 bytes");
        let session_id = Reader::new(remainder).read_integer(8).expect("a hash has 32 bytes");
        Self { cipher: LessSafeKey::new(key), session_id: SessionId(session_id) }
    }

    /// Returns the identifier of the session.
    pub fn get_session_id(&self) -> SessionId {
        self.session_id
    }

    /// Authenticates `packet` and decrypts its body in place. `header` and `header_length` are the
    /// result of [`PacketHeader::decode_bytes`].
    pub fn open_packet<'a>(
        &self,
        header: &PacketHeader,
        header_length: usize,
        packet: &'a mut [u8],
    ) -> Option<&'a [u8]> {
        if header.session_id != self.session_id || packet.len() > MAX_PACKET_BYTES {
            return None;
        }
        let (header_bytes, body) = packet.split_at_mut(header_length);
        let aad = Aad::from(&*header_bytes);
        self.cipher.open_in_place(header.build_nonce(), aad, body).ok().map(|body| &*body)
    }
}

/// Builds one session packet. The `write_*` methods of [`super::message`] append its body.
pub struct PacketBuilder<'a> {
    pub(super) writer: Writer<'a>,
    nonce: Nonce,
    header_length: usize,
}

impl<'a> PacketBuilder<'a> {
    /// Starts a packet with `header` in `buffer`.
    pub fn new(buffer: &'a mut PacketBuffer, header: &PacketHeader) -> Self {
        let mut writer = Writer::new(buffer);
        header.write_fields(&mut writer);
        Self { header_length: writer.get_length(), writer, nonce: header.build_nonce() }
    }

    /// Encrypts the body, appends the tag, and returns the length of the packet.
    pub fn seal_packet(mut self, key: &SessionKey) -> usize {
        let (header, body) = self.writer.get_written().split_at_mut(self.header_length);
        let tag = (key.cipher.seal_in_place_separate_tag(self.nonce, Aad::from(&*header), body))
            .expect("a packet is shorter than the limit of AES-GCM");
        self.writer.write_bytes(tag.as_ref());
        self.writer.get_length()
    }
}
