//! The binary encoding shared by all formats.

use std::marker::PhantomData;

use serde::{Deserialize, Serialize};

/// The longest encoding of a `u64`.
const MAX_VARINT_BYTES: usize = 10;

/// The reason why bytes could not be decoded.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The bytes are truncated or are not a value of the expected type.
    #[error("malformed encoding: {0}")]
    Malformed(#[from] postcard::Error),
    /// Bytes remain after the value.
    #[error("{byte_count} unexpected bytes follow the encoded value")]
    TrailingBytes {
        /// The number of remaining bytes.
        byte_count: usize,
    },
}

/// Appends to a vector. Most writes are integers of a few bytes, for which a call of `memcpy` is too slow.
struct VectorWriter<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for VectorWriter<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes.len() {
            ..=MAX_VARINT_BYTES => bytes.iter().for_each(|byte| self.0.push(*byte)),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Appends the encoding of `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, VectorWriter(buffer))
        .expect("protocol types have known lengths and a Vec accepts every write");
}

/// Returns the encoding of `value`.
pub fn encode_value<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::new();
    encode_into(value, &mut buffer);
    buffer
}

/// Decodes one value from the start of `bytes`, and returns it with the remaining bytes.
pub fn decode_prefix<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
) -> Result<(T, &'a [u8]), DecodeError> {
    Ok(postcard::take_from_bytes(bytes)?)
}

/// Decodes one value that occupies all of `bytes`.
pub fn decode_value<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    match decode_prefix(bytes)? {
        (value, []) => Ok(value),
        (_, remainder) => Err(DecodeError::TrailingBytes { byte_count: remainder.len() }),
    }
}

/// Removes an integer of up to `MAX_BYTES` from the start of `bytes`. A longer one is left to the general decoder.
#[inline(always)]
fn take_integer<const MAX_BYTES: u32>(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for index in 0..MAX_BYTES {
        let byte = *bytes.split_off_first()?;
        value |= u64::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

/// Removes an integer of up to 28 bits from the start of `bytes`.
#[inline(always)]
pub(crate) fn take_short_integer(bytes: &mut &[u8]) -> Option<u32> {
    take_integer::<4>(bytes).map(|value| value as u32)
}

/// Removes an integer of up to 56 bits from the start of `bytes`.
#[inline(always)]
pub(crate) fn take_long_integer(bytes: &mut &[u8]) -> Option<u64> {
    take_integer::<8>(bytes)
}

/// Removes a byte string and its length from the start of `bytes`.
#[inline(always)]
pub(crate) fn take_byte_string<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_short_integer(bytes)?;
    bytes.split_off(..length as usize)
}

/// An element of a sequence.
pub trait SequenceItem<'a>: Deserialize<'a> {
    /// Removes an item of a frequent variant from the start of `bytes`, without the calls and copies of the
    /// general decoder. The result is that of the general one, or `None`, after which `bytes` is unspecified.
    fn take_frequent_item(_bytes: &mut &'a [u8]) -> Option<Self> {
        None
    }
}

impl<'a, A: Deserialize<'a>, B: Deserialize<'a>> SequenceItem<'a> for (A, B) {}

/// An iterator over concatenated encodings of `T`. It ends after the first error.
#[derive(Debug, Clone)]
pub struct SequenceDecoder<'a, T> {
    remainder: &'a [u8],
    item_type: PhantomData<T>,
}

impl<'a, T> SequenceDecoder<'a, T> {
    /// Creates a decoder for the values in `bytes`.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { remainder: bytes, item_type: PhantomData }
    }
}

impl<'a, T: SequenceItem<'a>> SequenceDecoder<'a, T> {
    #[inline(never)]
    fn take_any_item(&mut self) -> Result<T, DecodeError> {
        let (item, remainder) = decode_prefix(std::mem::take(&mut self.remainder))?;
        self.remainder = remainder;
        Ok(item)
    }
}

impl<'a, T: SequenceItem<'a>> Iterator for SequenceDecoder<'a, T> {
    type Item = Result<T, DecodeError>;

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let mut bytes = self.remainder;
        match T::take_frequent_item(&mut bytes) {
            Some(item) => {
                self.remainder = bytes;
                Some(Ok(item))
            }
            None => (!self.remainder.is_empty()).then(|| self.take_any_item()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fmt::Debug;

    use super::*;
    use crate::ids::PlayerIndex;
    use crate::log::Event;
    use crate::output::Output;

    /// Returns whether `bytes` starts with a frequent item, for which both decoders must agree.
    fn compare_decoders<'a, T: SequenceItem<'a> + Debug + PartialEq>(bytes: &'a [u8]) -> bool {
        let mut remainder = bytes;
        let item = T::take_frequent_item(&mut remainder);
        item.map(|item| assert_eq!(Ok((item, remainder)), decode_prefix(bytes))).is_some()
    }

    #[test]
    fn frequent_items_take_the_short_path() {
        let (player, payload) = (PlayerIndex(300), &[7; 200][..]);
        let (update_count, byte_count) = (1 << 20, 1 << 40);
        for event in [
            Event::Input { player, payload },
            Event::UpdatesAcknowledged { player, update_count, byte_count },
        ] {
            assert!(compare_decoders::<Event<'_>>(&encode_value(&event)), "{event:?}");
        }
        for output in [
            Output::Update { player, payload },
            Output::InputsConsumed { player, input_count: update_count },
        ] {
            assert!(compare_decoders::<Output<'_>>(&encode_value(&output)), "{output:?}");
        }
    }

    #[test]
    fn both_decoders_agree_on_arbitrary_bytes() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut frequent_count = 0;
        for _ in 0..50_000 {
            let bytes: Vec<u8> = (0..random.usize(..16))
                .map(|_| if random.bool() { random.u8(..6) } else { random.u8(..) })
                .collect();
            frequent_count += u32::from(compare_decoders::<Event<'_>>(&bytes))
                + u32::from(compare_decoders::<Output<'_>>(&bytes));
        }
        assert!(frequent_count > 1_000, "frequent_count is {frequent_count}");
    }
}
