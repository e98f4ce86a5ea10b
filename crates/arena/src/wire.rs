//! The datagrams between players and the server. Integers are little-endian.

use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

/// The largest datagram that the server sends.
pub const MAX_UPDATE_BYTES: usize = 1400;

/// One command of a player. The first one from an address, or with a new `player_id`, joins.
#[derive(Debug, Clone, Copy, Default, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub struct Input {
    /// [`Input::KIND`].
    pub kind: u8,
    /// A combination of [`Input::FIRE`], [`Input::PING`] and [`Input::LEAVE`].
    pub flags: u8,
    /// The direction of movement.
    pub movement: [i8; 2],
    /// An identifier that the player chooses.
    pub player_id: U32,
    /// The number of this input, from 1.
    pub sequence: U32,
    /// The direction of fire, in 1/65,536 of a turn.
    pub aim: U16,
    /// Opaque bytes that only the input digest covers.
    pub padding: [u8; 10],
    /// The player's clock at the time of sending, which a [`Pong`] echoes.
    pub sent_at: U64,
}

impl Input {
    /// The first byte of an input.
    pub const KIND: u8 = b'I';
    /// Fires a projectile if the weapon is ready.
    pub const FIRE: u8 = 1;
    /// Requests a [`Pong`] as soon as the server reads this input.
    pub const PING: u8 = 2;
    /// Leaves the match after the next update.
    pub const LEAVE: u8 = 4;

    /// Returns the input in `datagram`, or `None` if it is not one.
    pub fn parse_datagram(datagram: &[u8]) -> Option<&Self> {
        Self::ref_from_bytes(datagram).ok().filter(|input| input.kind == Self::KIND)
    }

    /// Returns the value that [`extend_hash`] adds to the player's input digest.
    pub fn compute_hash(&self) -> u64 {
        hash_bytes(self.as_bytes())
    }
}

/// The start of the datagram that each player receives in each tick. The view follows it.
#[derive(Debug, Clone, Copy, Default, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub struct Update {
    /// [`Update::KIND`].
    pub kind: u8,
    /// [`Update::LAST`] or 0.
    pub flags: u8,
    /// The score of the player.
    pub score: U16,
    /// The recipient.
    pub player_id: U32,
    /// The number of the tick, from 1.
    pub tick: U32,
    /// The number of inputs of this player that the server has applied.
    pub applied_input_count: U32,
    /// The `sequence` of the input that was applied last.
    pub last_input_sequence: U32,
    /// The [`compute_view_checksum`] of the bytes after this header.
    pub view_checksum: U32,
    /// A hash of the game state after this tick and of `previous_state_hash`.
    pub state_hash: U64,
    /// The `state_hash` of the preceding tick.
    pub previous_state_hash: U64,
    /// The hashes of the applied inputs, folded in order with [`extend_hash`] from 0.
    pub input_digest: U64,
    /// When the tick was scheduled to start, in nanoseconds since the Unix epoch.
    pub due_at: U64,
}

impl Update {
    /// The first byte of an update.
    pub const KIND: u8 = b'U';
    /// No update follows, because the player left or the match is over.
    pub const LAST: u8 = 1;
}

/// The answer to an input with [`Input::PING`].
#[derive(Debug, Clone, Copy, Default, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub struct Pong {
    /// [`Pong::KIND`].
    pub kind: u8,
    /// The recipient.
    pub player_id: U32,
    /// The `sequence` of the input.
    pub sequence: U32,
    /// The `sent_at` of the input.
    pub sent_at: U64,
}

impl Pong {
    /// The first byte of a pong.
    pub const KIND: u8 = b'P';
}

/// A datagram from the server.
#[derive(Debug, Clone, Copy)]
pub enum ServerMessage<'a> {
    /// The result of a tick.
    Update(&'a Update),
    /// The answer to a ping.
    Pong(&'a Pong),
}

impl<'a> ServerMessage<'a> {
    /// Returns the message in `datagram`, or `None` if it is malformed or its checksum is wrong.
    pub fn parse_datagram(datagram: &'a [u8]) -> Option<Self> {
        match *datagram.first()? {
            Update::KIND => {
                let (update, view) = Update::ref_from_prefix(datagram).ok()?;
                (update.view_checksum.get() == compute_view_checksum(view))
                    .then_some(Self::Update(update))
            }
            Pong::KIND => Pong::ref_from_bytes(datagram).ok().map(Self::Pong),
            _ => None,
        }
    }

    /// Returns the recipient.
    pub fn get_player_id(&self) -> u32 {
        match self {
            Self::Update(update) => update.player_id.get(),
            Self::Pong(pong) => pong.player_id.get(),
        }
    }
}

/// Returns a hash of `hash` followed by `value`. It is a bijection in each argument.
pub fn extend_hash(hash: u64, value: u64) -> u64 {
    let product = (hash.rotate_left(23) ^ value).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    product ^ (product >> 29)
}

pub(crate) fn hash_bytes(bytes: &[u8]) -> u64 {
    let (words, tail) = bytes.as_chunks::<8>();
    let words = words.iter().map(|word| u64::from_le_bytes(*word));
    words.chain(tail.iter().map(|&byte| u64::from(byte))).fold(bytes.len() as u64, extend_hash)
}

/// Returns the checksum of the bytes that follow an [`Update`].
pub fn compute_view_checksum(view: &[u8]) -> u32 {
    let (words, tail) = view.as_chunks::<4>();
    let words = words.iter().map(|word| u32::from_le_bytes(*word));
    let tail_sum = tail.iter().map(|&byte| u32::from(byte)).sum::<u32>();
    words.fold(view.len() as u32 + tail_sum, u32::wrapping_add)
}
