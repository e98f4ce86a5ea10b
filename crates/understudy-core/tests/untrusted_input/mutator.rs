//! Alters encoded values so that many of them still decode.

use understudy_protocol::codec::encode_value;

/// The input that is altered.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Target {
    Nothing,
    PeerMessage,
    Seed,
    StepOutput,
    /// Unaltered copies of earlier peer messages arrive at any later time.
    Replay,
}

pub struct Mutator {
    target: Target,
    random: fastrand::Rng,
    earlier_messages: Vec<Vec<u8>>,
}

impl Mutator {
    pub fn new(target: Target, seed: u64) -> Self {
        Self { target, random: fastrand::Rng::with_seed(seed), earlier_messages: Vec::new() }
    }

    /// Returns the messages that arrive when `bytes` are sent.
    pub fn forward_message(&mut self, bytes: Vec<u8>) -> Vec<Vec<u8>> {
        if self.target != Target::Replay {
            return vec![self.mutate_bytes(Target::PeerMessage, bytes)];
        }
        self.earlier_messages.push(bytes.clone());
        let index = self.random.usize(..self.earlier_messages.len());
        vec![bytes, self.earlier_messages[index].clone()]
    }

    /// Sometimes replaces one variable-length integer of `bytes` by a boundary value, or flips a bit.
    pub fn mutate_bytes(&mut self, target: Target, mut bytes: Vec<u8>) -> Vec<u8> {
        let period = if target == Target::Seed { 2 } else { 40 };
        if target != self.target || self.random.u32(..period) != 0 {
            return bytes;
        }
        let index = self.random.usize(..bytes.len());
        let is_last_byte = |byte: &u8| byte & 0x80 == 0;
        let start = bytes[..index].iter().rposition(is_last_byte).map_or(0, |index| index + 1);
        let length = bytes[start..].iter().position(is_last_byte).map_or(1, |index| index + 1);
        let value = match self.random.u32(..4) {
            0 => {
                bytes[index] ^= 1 << self.random.u32(..8);
                return bytes;
            }
            1 => self.random.u64(..10),
            2 => u64::MAX - self.random.u64(..2),
            _ => u64::MAX >> self.random.u32(..64),
        };
        bytes.splice(start..start + length, encode_value(&value));
        bytes
    }
}
