//! Header compression (RFC 7541), for a server that needs only the `:path` of a request.
//!
//! No HPACK library can serialise its dynamic table, which is part of a snapshot.

use std::collections::VecDeque;

use httlib_huffman::DecoderSpeed;
use serde::{Deserialize, Serialize};

use super::methods::find_method;
use crate::call::Method;

const STATIC_ENTRY_COUNT: usize = 61;
const STATIC_PATH_INDEXES: [usize; 2] = [4, 5];

/// A table of the default 4,096 bytes has no more entries, since each counts at least 32 bytes.
const MAX_ENTRY_COUNT: usize = 128;

/// The field `:status: 200`.
pub const STATUS_OK: u8 = 0x88;

/// The instruction that sets the size of the dynamic table to 0.
pub const EMPTY_TABLE_UPDATE: u8 = 0x20;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Field {
    Path(Option<Method>),
    Other,
}

/// The latest entries of the dynamic table, newest first. Indexes count from there, so entries that the
/// encoder has evicted do not change the meaning of the others.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct HeaderDecoder(VecDeque<Field>);

#[derive(Debug, PartialEq, Eq)]
pub struct MalformedBlock;

fn read_integer(block: &mut &[u8], prefix_bit_count: u32) -> Result<usize, MalformedBlock> {
    let mut read_byte = || block.split_off_first().map(|&it| usize::from(it)).ok_or(MalformedBlock);
    let mask = (1 << prefix_bit_count) - 1;
    let mut value = read_byte()? & mask;
    if value < mask {
        return Ok(value);
    }
    for shift in (0..35).step_by(7) {
        let byte = read_byte()?;
        value += (byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(value);
        }
    }
    Err(MalformedBlock)
}

fn read_string(block: &mut &[u8]) -> Result<Vec<u8>, MalformedBlock> {
    let is_compressed = block.first().is_some_and(|byte| byte & 0x80 != 0);
    let length = read_integer(block, 7)?;
    let bytes = block.split_off(..length).ok_or(MalformedBlock)?;
    if !is_compressed {
        return Ok(bytes.to_vec());
    }
    let mut text = Vec::new();
    httlib_huffman::decode(bytes, &mut text, DecoderSpeed::FourBits).or(Err(MalformedBlock))?;
    Ok(text)
}

impl HeaderDecoder {
    /// Decodes a whole header block, and returns the method that its path names.
    pub fn decode_method(&mut self, mut block: &[u8]) -> Result<Option<Method>, MalformedBlock> {
        let (block, mut method) = (&mut block, None);
        while let Some(&first_byte) = block.first() {
            let field = match first_byte {
                0x80.. => self.get_field(read_integer(block, 7)?)?,
                0x40.. => {
                    let field = self.read_literal(block, 6)?;
                    self.0.truncate(MAX_ENTRY_COUNT - 1);
                    self.0.push_front(field);
                    field
                }
                0x20.. => read_integer(block, 5).map(|_table_size| Field::Other)?,
                _ => self.read_literal(block, 4)?,
            };
            if let Field::Path(path_method) = field {
                method = path_method;
            }
        }
        Ok(method)
    }

    fn get_field(&self, index: usize) -> Result<Field, MalformedBlock> {
        match index {
            0 => Err(MalformedBlock),
            _ if STATIC_PATH_INDEXES.contains(&index) => Ok(Field::Path(None)),
            1..=STATIC_ENTRY_COUNT => Ok(Field::Other),
            _ => self.0.get(index - STATIC_ENTRY_COUNT - 1).copied().ok_or(MalformedBlock),
        }
    }

    fn read_literal(&self, block: &mut &[u8], bit_count: u32) -> Result<Field, MalformedBlock> {
        let is_path = match read_integer(block, bit_count)? {
            0 => read_string(block)? == b":path",
            index => self.get_field(index)? != Field::Other,
        };
        let value = read_string(block)?;
        Ok(if is_path { Field::Path(find_method(&value)) } else { Field::Other })
    }
}

/// Appends a literal field that enters no table.
pub fn write_field(block: &mut Vec<u8>, name: &str, value: &str) {
    block.push(0);
    for text in [name, value] {
        block.push(text.len().min(0x7f) as u8);
        if let Some(remainder) = text.len().checked_sub(0x7f) {
            // The rest of an HPACK integer has the encoding of a protobuf varint.
            prost::encoding::encode_varint(remainder as u64, block);
        }
        block.extend(text.as_bytes());
    }
}
