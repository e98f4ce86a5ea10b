//! The replicated state as a part of a snapshot. It can hold 64 MiB of unacknowledged updates, and a shard
//! that copied them at once would freeze all its matches.

use std::net::SocketAddr;

use understudy_protocol::codec::encode_into;
use understudy_protocol::ids::{PlayerIndex, Step};

use super::replicated::ReplicatedState;
use super::{PlayerSessions, SessionError};

/// The room beyond the updates, for the other fields of the state and of the snapshot.
const RESERVED_BYTES: usize = 16 << 10;

/// An encoding in progress.
#[derive(Debug, Default)]
pub struct StateEncoder {
    /// The step after which the state is encoded, once the encoding has begun.
    step: Option<Step>,
    next_player: PlayerIndex,
    /// The end of the encoded updates of `next_player`, once its other fields are encoded.
    next_offset: Option<u64>,
    bytes: Vec<u8>,
}

/// A valid state. Its decoding needs no replica, so any thread can do it.
#[derive(Debug)]
pub struct DecodedState {
    pub(super) replicated: ReplicatedState,
    pub(super) gateway_address: Option<SocketAddr>,
}

impl DecodedState {
    /// Decodes the result of [`PlayerSessions::continue_encoding`].
    pub fn decode_bytes(bytes: &[u8]) -> Result<Self, SessionError> {
        let (replicated, gateway_address) = ReplicatedState::decode_bytes(bytes)?;
        Ok(Self { replicated, gateway_address })
    }
}

impl PlayerSessions {
    /// Encodes at most `part_bytes` further bytes of updates. After the last ones it returns the replicated
    /// state after the last applied step, and the address of the gateway: one that pauses tells a new replica
    /// nothing, and has no time to search for the match afterwards.
    ///
    /// The encoding starts again if a step has been applied since the previous call.
    pub fn continue_encoding(
        &self,
        encoder: &mut StateEncoder,
        part_bytes: usize,
    ) -> Option<Vec<u8>> {
        if encoder.step != Some(self.applied_step) {
            let gateway = self.replicated.get_gateway().and_then(|it| self.links.get(it)?.address);
            let mut bytes = self.replicated.encode_header(gateway.map(|path| path.remote_address));
            bytes.reserve(self.replicated.get_backlog_bytes() as usize + RESERVED_BYTES);
            *encoder = StateEncoder { step: Some(self.applied_step), bytes, ..Default::default() };
        }
        let max_length = encoder.bytes.len().saturating_add(part_bytes);
        for (player, state) in self.replicated.iterate_players(encoder.next_player) {
            let end_offset = state.updates.get_end_offset();
            let offset = encoder.next_offset.take().unwrap_or_else(|| {
                let start_offset = state.updates.get_start_offset();
                let length = end_offset - start_offset;
                encode_into(&(player, state, start_offset, length), &mut encoder.bytes);
                start_offset
            });
            let free_bytes = max_length.saturating_sub(encoder.bytes.len()) as u64;
            let part = offset..end_offset.min(offset.saturating_add(free_bytes));
            encoder.bytes.extend_from_slice(state.updates.get_bytes(part.clone()));
            if part.end < end_offset {
                (encoder.next_player, encoder.next_offset) = (player, Some(part.end));
                return None;
            }
        }
        Some(std::mem::take(encoder).bytes)
    }

    /// Returns the result of [`Self::continue_encoding`] at once.
    pub fn encode_state(&self) -> Vec<u8> {
        (self.continue_encoding(&mut StateEncoder::default(), usize::MAX))
            .expect("no state has usize::MAX bytes")
    }
}
