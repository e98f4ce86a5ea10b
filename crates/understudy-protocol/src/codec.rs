//! The binary encoding shared by all formats.

use std::marker::PhantomData;

use serde::{Deserialize, Serialize};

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

/// Appends the encoding of `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::to_io(value, buffer)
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

impl<'a, T: Deserialize<'a>> Iterator for SequenceDecoder<'a, T> {
    type Item = Result<T, DecodeError>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.remainder.is_empty() {
            return None;
        }
        let bytes = std::mem::take(&mut self.remainder);
        Some(decode_prefix(bytes).map(|(item, remainder)| {
            self.remainder = remainder;
            item
        }))
    }
}
