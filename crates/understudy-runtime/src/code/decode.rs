//! Finds the boundaries of x86-64 instructions.
//!
//! A full decoder keeps 460 KiB of tables in the heap of every match process
//! (journal/code-patching.md). Lengths follow from the structure of the encoding alone, and a test
//! compares them with such a decoder.

pub(super) const MAX_INSTRUCTION_BYTES: usize = 15;

/// The opcode maps, numbered as in a VEX or XOP prefix.
pub(super) const ONE_BYTE_MAP: u8 = 0;
pub(super) const ESCAPED_MAP: u8 = 1;

/// An instruction, with offsets relative to the start of the decoded code.
#[derive(Debug, Clone, Copy)]
pub(super) struct Instruction {
    pub start: usize,
    /// The offset after the legacy and REX prefixes.
    pub prefix_end: usize,
    pub end: usize,
    pub map: u8,
    pub opcode: u8,
    pub is_rip_relative: bool,
}

#[derive(Debug, Default)]
struct Prefixes {
    has_operand_size: bool,
    has_address_size: bool,
    has_repne: bool,
    has_rex_w: bool,
    has_vector_prefix: bool,
}

pub(super) fn is_rex_prefix(byte: u8) -> bool {
    byte >> 4 == 4
}

/// Returns the instructions from the start of `code` up to the first that is invalid or cut off.
pub(super) fn decode_instructions(code: &[u8]) -> impl Iterator<Item = Instruction> {
    std::iter::successors(decode_instruction(code, 0), |last| decode_instruction(code, last.end))
}

fn decode_instruction(code: &[u8], start: usize) -> Option<Instruction> {
    let code = &code[..code.len().min(start + MAX_INSTRUCTION_BYTES)];
    let get_byte = |offset: usize| code.get(offset).copied();
    let (mut prefixes, mut prefix_end) = (Prefixes::default(), start);
    loop {
        let byte = get_byte(prefix_end)?;
        match byte {
            0x66 => prefixes.has_operand_size = true,
            0x67 => prefixes.has_address_size = true,
            0xf2 => prefixes.has_repne = true,
            0x26 | 0x2e | 0x36 | 0x3e | 0x40..=0x4f | 0x64 | 0x65 | 0xf0 | 0xf3 => {}
            _ => break,
        }
        // A REX prefix counts only if it is the last.
        prefixes.has_rex_w = matches!(byte, 0x48..=0x4f);
        prefix_end += 1;
    }

    let (map, escape_bytes) = match (get_byte(prefix_end)?, get_byte(prefix_end + 1)) {
        (0x0f, Some(0x38)) => (2, 2),
        (0x0f, Some(0x3a)) => (3, 2),
        (0x0f, _) => (ESCAPED_MAP, 1),
        (0xc5, _) => (ESCAPED_MAP, 2),
        (0xc4, Some(next)) if matches!(next & 0x1f, 1..=3) => (next & 0x1f, 3),
        (0x8f, Some(next)) if next & 0x1f >= 8 => (next & 0x1f, 3),
        (0x62, Some(next)) if next & 7 != 0 => (next & 7, 4),
        _ => (ONE_BYTE_MAP, 0),
    };
    prefixes.has_vector_prefix = escape_bytes > 0 && code[prefix_end] != 0x0f;
    let opcode = get_byte(prefix_end + escape_bytes)?;
    let mut end = prefix_end + escape_bytes + 1;
    let (has_modrm, immediate_bytes) = match map {
        ONE_BYTE_MAP => get_one_byte_operands(opcode, get_byte(end), &prefixes)?,
        ESCAPED_MAP => get_escaped_operands(opcode, &prefixes)?,
        2 | 5 | 6 | 9 => (true, 0),
        3 | 8 => (true, 1),
        10 => (true, 4),
        _ => return None,
    };

    let mut is_rip_relative = false;
    if has_modrm {
        let (mode, operand) = (get_byte(end)? >> 6, get_byte(end)? & 7);
        let has_sib = mode != 3 && operand == 4;
        let base = if has_sib { get_byte(end + 1)? & 7 } else { operand };
        is_rip_relative = mode == 0 && operand == 5;
        end += 1 + usize::from(has_sib);
        end += match (mode, base) {
            (0, 5) | (2, _) => 4,
            (1, _) => 1,
            _ => 0,
        };
    }
    end += immediate_bytes;
    (end <= code.len()).then_some(Instruction {
        start,
        prefix_end,
        end,
        map,
        opcode,
        is_rip_relative,
    })
}

/// Returns whether a ModRM byte follows `opcode`, and the length of its immediates.
fn get_one_byte_operands(
    opcode: u8,
    next: Option<u8>,
    prefixes: &Prefixes,
) -> Option<(bool, usize)> {
    let word_bytes = if prefixes.has_operand_size && !prefixes.has_rex_w { 2 } else { 4 };
    let is_test = next.is_some_and(|modrm| modrm >> 3 & 7 < 2);
    Some(match opcode {
        0x00..=0x3f => match opcode & 7 {
            0..=3 => (true, 0),
            4 => (false, 1),
            5 => (false, word_bytes),
            _ => return None,
        },
        0x60..=0x62 | 0x82 | 0x9a | 0xc4 | 0xce | 0xd4..=0xd6 | 0xea => return None,
        0xf6 if is_test => (true, 1),
        0xf7 if is_test => (true, word_bytes),
        0x63 | 0x84..=0x8f | 0xd0..=0xd3 | 0xd8..=0xdf | 0xf6 | 0xf7 | 0xfe | 0xff => (true, 0),
        0x6b | 0x80 | 0x83 | 0xc0 | 0xc1 | 0xc6 => (true, 1),
        0x69 | 0x81 | 0xc7 => (true, word_bytes),
        0x6a | 0x70..=0x7f | 0xa8 | 0xb0..=0xb7 | 0xcd | 0xe0..=0xe7 | 0xeb => (false, 1),
        0xc2 | 0xca => (false, 2),
        0xc8 => (false, 3),
        0xe8 | 0xe9 => (false, 4),
        0xa0..=0xa3 => (false, if prefixes.has_address_size { 4 } else { 8 }),
        0xb8..=0xbf if prefixes.has_rex_w => (false, 8),
        0x68 | 0xa9 | 0xb8..=0xbf => (false, word_bytes),
        _ => (false, 0),
    })
}

/// Like [`get_one_byte_operands`], for an opcode after `0f`.
fn get_escaped_operands(opcode: u8, prefixes: &Prefixes) -> Option<(bool, usize)> {
    Some(match opcode {
        0x70..=0x73 | 0xc2 | 0xc4..=0xc6 => (true, 1),
        0x77 => (false, 0),
        _ if prefixes.has_vector_prefix => (true, 0),
        0x04 | 0x0a | 0x0c | 0x24..=0x27 | 0x36 | 0x38..=0x3f | 0x7a | 0x7b => return None,
        0x05..=0x0b | 0x0e | 0x30..=0x37 | 0xa0..=0xa2 | 0xa8..=0xaa | 0xc8..=0xcf => (false, 0),
        // The ModRM byte of a move to or from a control register never has a displacement.
        0x20..=0x23 => (false, 1),
        0x0f | 0xa4 | 0xac | 0xba => (true, 1),
        0x78 if prefixes.has_operand_size || prefixes.has_repne => (true, 2),
        0x80..=0x8f => (false, 4),
        _ => (true, 0),
    })
}

#[cfg(test)]
mod tests {
    use iced_x86::{Decoder, DecoderOptions};

    use super::*;

    #[test]
    fn agrees_with_a_full_decoder_on_every_valid_random_instruction() {
        let starts: [&[u8]; 14] = [
            &[],
            &[0x66],
            &[0x67],
            &[0x48],
            &[0x0f],
            &[0x66, 0x0f],
            &[0xf2, 0x0f],
            &[0xf3, 0x0f],
            &[0x66, 0x0f, 0x38],
            &[0x66, 0x0f, 0x3a],
            &[0xc4],
            &[0xc5],
            &[0x62],
            &[0x8f],
        ];
        let mut random = fastrand::Rng::with_seed(1);
        let mut valid_count = 0;
        for start in starts.into_iter().cycle().take(5_000_000) {
            let mut code = [0; MAX_INSTRUCTION_BYTES];
            random.fill(&mut code);
            code[..start.len()].copy_from_slice(start);
            let expected = Decoder::new(64, &code, DecoderOptions::NONE).decode();
            let actual =
                decode_instruction(&code, 0).map(|actual| (actual.end, actual.is_rip_relative));
            if !expected.is_invalid() {
                assert_eq!(
                    actual,
                    Some((expected.len(), expected.is_ip_rel_memory_operand())),
                    "{code:02x?}"
                );
                valid_count += 1;
            }
        }
        assert!(valid_count > 2_000_000, "{valid_count} valid instructions");
    }
}
