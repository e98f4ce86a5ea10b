//! Finding the instructions whose results differ between replicas and that cannot be trapped.

use std::collections::BTreeSet;

use iced_x86::{Decoder, DecoderOptions, Mnemonic};
use object::elf::PF_X;
use object::read::elf::{ElfFile64, ProgramHeader};
use object::{Endianness, Object, ObjectSection, SectionKind};

/// Returns the names of such instructions in `file`, or none if it is not an ELF file.
///
/// Decoding is linear, so data among the code can give a false result.
pub fn find_untrappable_instructions(file: &[u8]) -> BTreeSet<&'static str> {
    let Ok(elf) = ElfFile64::<Endianness>::parse(file) else { return BTreeSet::new() };
    let sections = elf.sections().filter(|section| section.kind() == SectionKind::Text);
    let mut code: Vec<&[u8]> = sections.filter_map(|section| section.data().ok()).collect();
    if code.is_empty() {
        // Segments can include read-only data, so they serve only for a file without sections.
        let segments = elf.elf_program_headers().iter();
        let segments = segments.filter(|segment| segment.p_flags(elf.endian()).contains(PF_X));
        code.extend(segments.filter_map(|segment| segment.data(elf.endian(), file).ok()));
    }
    code.into_iter().flat_map(scan_code).collect()
}

fn scan_code(code: &[u8]) -> impl Iterator<Item = &'static str> {
    let instructions = Decoder::new(64, code, DecoderOptions::NONE).into_iter();
    instructions.filter_map(|instruction| match instruction.mnemonic() {
        Mnemonic::Rdrand => Some("rdrand"),
        Mnemonic::Rdseed => Some("rdseed"),
        Mnemonic::Rdpid => Some("rdpid"),
        Mnemonic::Rdpru => Some("rdpru"),
        Mnemonic::Lsl => Some("lsl"),
        Mnemonic::Xbegin => Some("xbegin"),
        Mnemonic::Rdpmc => Some("rdpmc"),
        Mnemonic::Sgdt => Some("sgdt"),
        Mnemonic::Sidt => Some("sidt"),
        Mnemonic::Smsw => Some("smsw"),
        Mnemonic::Wrpkru => Some("wrpkru"),
        Mnemonic::Ldtilecfg => Some("ldtilecfg"),
        Mnemonic::Tpause => Some("tpause"),
        Mnemonic::Umwait => Some("umwait"),
        Mnemonic::Xsavec | Mnemonic::Xsavec64 => Some("xsavec"),
        Mnemonic::Xsaveopt | Mnemonic::Xsaveopt64 => Some("xsaveopt"),
        _ => None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_instructions_and_ignores_their_bytes_in_an_immediate() {
        let rdrand_eax = [0x0f, 0xc7, 0xf0];
        let mov_eax_with_rdseed_bytes = [0xb8, 0x0f, 0xc7, 0xf8, 0x00];
        let code = [&mov_eax_with_rdseed_bytes[..], &rdrand_eax].concat();
        assert_eq!(scan_code(&code).collect::<Vec<_>>(), ["rdrand"]);
        assert!(find_untrappable_instructions(&code).is_empty());
    }

    #[test]
    fn finds_instructions_that_read_or_keep_state_of_the_host() {
        let cases: [(&str, &[u8]); _] = [
            ("rdpmc", &[0x0f, 0x33]),
            ("sgdt", &[0x0f, 0x01, 0x00]),
            ("sidt", &[0x0f, 0x01, 0x08]),
            ("smsw", &[0x0f, 0x01, 0xe0]),
            ("wrpkru", &[0x0f, 0x01, 0xef]),
            ("ldtilecfg", &[0xc4, 0xe2, 0x78, 0x49, 0x00]),
            ("tpause", &[0x66, 0x0f, 0xae, 0xf1]),
            ("umwait", &[0xf2, 0x0f, 0xae, 0xf1]),
            ("xsavec", &[0x48, 0x0f, 0xc7, 0x20]),
            ("xsaveopt", &[0x0f, 0xae, 0x30]),
        ];
        for (name, code) in cases {
            assert_eq!(scan_code(code).collect::<Vec<_>>(), [name]);
        }
    }
}
