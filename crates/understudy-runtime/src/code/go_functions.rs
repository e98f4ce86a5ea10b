//! The functions that the Go toolchain has put in an ELF file.
//!
//! They have no unwind tables, and no data among their instructions. Neither holds for the objects
//! that cgo links, so the table of functions of the Go runtime (`pclntab`) tells them apart.

use object::LittleEndian as LE;
use object::elf::FileHeader64;
use object::read::elf::{SectionHeader, SectionTable};

/// The first word of the table, from Go 1.18 and from Go 1.20 on.
const MAGIC_NUMBERS: [u32; 2] = [0xffff_fff0, 0xffff_fff1];
const SECTION_NAMES: [&[u8]; 2] = [b".gopclntab", b".data.rel.ro.gopclntab"];
/// The offsets of the fields of `runtime.pcHeader`.
const FUNCTION_COUNT_OFFSET: usize = 8;
const TEXT_START_OFFSET: usize = 24;
const FUNCTION_TABLE_OFFSET: usize = 64;
/// The offset of `pcsp` in `runtime._func`. It is zero for a symbol of a foreign object.
const STACK_TABLE_OFFSET: usize = 16;

pub(super) struct GoFunctions<'a> {
    text_start: u64,
    /// The offsets of each function from `text_start` and of its description in `descriptions`,
    /// in ascending order. The last entry has the end of the last function.
    entries: &'a [[u8; 8]],
    descriptions: &'a [u8],
}

fn read_u32(bytes: &[u8], offset: usize) -> Option<u32> {
    bytes.get(offset..)?.first_chunk().copied().map(u32::from_le_bytes)
}

fn read_u64(bytes: &[u8], offset: usize) -> Option<u64> {
    bytes.get(offset..)?.first_chunk().copied().map(u64::from_le_bytes)
}

impl<'a> GoFunctions<'a> {
    /// Returns `None` for a file without a table in a known format.
    pub fn parse_table(
        file: &'a [u8],
        sections: &SectionTable<'a, FileHeader64<LE>>,
    ) -> Option<Self> {
        let find_section = |name| Some(sections.section_by_name(LE, name)?.1);
        let table = SECTION_NAMES.into_iter().find_map(find_section)?.data(LE, file).ok()?;
        read_u32(table, 0).filter(|magic| MAGIC_NUMBERS.contains(magic))?;
        let text_start = match read_u64(table, TEXT_START_OFFSET)? {
            // Without the C runtime, whose unwind tables come with it, Go's text starts its section.
            0 if find_section(b".eh_frame").is_none() => find_section(b".text")?.sh_addr(LE),
            0 => return None,
            address => address,
        };
        let descriptions = table.get(read_u64(table, FUNCTION_TABLE_OFFSET)? as usize..)?;
        let function_count = read_u64(table, FUNCTION_COUNT_OFFSET)? as usize;
        let entries = descriptions.as_chunks().0.get(..=function_count)?;
        Some(Self { text_start, entries, descriptions })
    }

    pub fn contains_address(&self, address: u64) -> bool {
        let find_stack_table = || {
            let offset = u32::try_from(address.checked_sub(self.text_start)?).ok()?;
            let end_index =
                self.entries.partition_point(|entry| read_u32(entry, 0) <= Some(offset));
            self.entries.get(end_index)?;
            let description_offset = read_u32(&self.entries[end_index.checked_sub(1)?], 4)?;
            read_u32(self.descriptions, description_offset as usize + STACK_TABLE_OFFSET)
        };
        find_stack_table().is_some_and(|offset| offset != 0)
    }
}
