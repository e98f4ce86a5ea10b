//! Finds `cpuid`, `rdtsc`, `rdtscp`, `xgetbv` and the instructions that save the floating-point state in the code of an ELF file.
//!
//! Their bytes also occur inside other instructions and in tables that hand-written code keeps among
//! its functions, where a patch would corrupt the program. So a match is patched only if it is known
//! to be code and decodes as an instruction. An uncertain match gets a guard instead.

use std::ops::Range;

use gimli::{BaseAddresses, EhFrame, EhFrameHdr, EndianSlice, Pointer, UnwindSection};
use object::LittleEndian as LE;
use object::elf::{self, FileHeader64, ProgramHeader64};
use object::read::elf::{FileHeader, ProgramHeader, SectionHeader};
use understudy_protocol::log::MachineVersion;

use super::decode::{MAX_INSTRUCTION_BYTES, decode_instructions, is_rex_prefix};
use super::go_functions::GoFunctions;
use super::xsave::{SaveKind, X87_SAVE_OPCODES, XSAVE_OPCODE};
use super::{TrappedInstruction, XGETBV_ENCODING};

/// How far before a match decoding starts if no function is known to contain it. Decoding from a
/// wrong offset joins the true instruction stream within a few instructions.
const SYNCHRONIZATION_BYTES: usize = 96;

#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Scan {
    /// The instructions to patch, relative to the start of the scanned range.
    pub offsets: Vec<u64>,
    /// The uncertain matches, likewise.
    pub uncertain: Vec<(u64, TrappedInstruction)>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Classification {
    Instruction,
    NoInstruction,
    Uncertain,
}

/// Scans the bytes in `range` of `file`.
pub(super) fn scan_bytes(file: &[u8], range: Range<usize>, version: MachineVersion) -> Scan {
    let layout = Layout::parse_file(file, version);
    let mut scan = Scan::default();
    for instruction in TrappedInstruction::ALL {
        for index in memchr::memmem::find_iter(&file[range.clone()], instruction.get_encoding()) {
            let offset = range.start + index;
            match layout
                .as_ref()
                .map_or(Classification::Uncertain, |layout| layout.classify_match(offset))
            {
                Classification::Instruction => scan.offsets.push(index as u64),
                Classification::NoInstruction => {}
                Classification::Uncertain => scan.uncertain.push((index as u64, instruction)),
            }
        }
    }
    // No hardware trap could back a guard, so an uncertain `xgetbv` or save is left as it is.
    let Some(layout) = layout else { return scan };
    let code = &file[range.clone()];
    if version >= MachineVersion::Fourth {
        let indexes = memchr::memmem::find_iter(code, &XGETBV_ENCODING).filter(|index| {
            layout.classify_match(range.start + index) == Classification::Instruction
        });
        scan.offsets.extend(indexes.map(|index| index as u64));
    }
    let x87_indexes = memchr::memchr2_iter(X87_SAVE_OPCODES[0], X87_SAVE_OPCODES[1], code);
    for index in memchr::memmem::find_iter(code, &XSAVE_OPCODE).chain(x87_indexes) {
        let offset = range.start + index;
        let is_save = match SaveKind::from_code(&file[offset..]) {
            None => false,
            Some(SaveKind::Xsave) => true,
            // Their short encodings match thousands of operands, which this excludes cheaply.
            Some(_) => {
                let start = offset.saturating_sub(SYNCHRONIZATION_BYTES);
                version >= MachineVersion::Third
                    && decode_up_to(file, start, offset) != Some(Classification::NoInstruction)
            }
        };
        if is_save && layout.classify_match(offset) == Classification::Instruction {
            scan.offsets.push(index as u64);
        }
    }
    scan
}

/// Decodes from `start`, and returns what that makes of the match at `offset`, or `None` if the bytes
/// in between are not instructions.
fn decode_up_to(file: &[u8], start: usize, offset: usize) -> Option<Classification> {
    let distance = offset - start;
    let instruction =
        decode_instructions(&file[start..]).find(|instruction| instruction.end > distance)?;
    let is_save_with_rex = instruction.start + 1 == distance
        && is_rex_prefix(file[offset - 1])
        && SaveKind::from_code(&file[offset..]).is_some();
    Some(if instruction.prefix_end != distance {
        Classification::NoInstruction
    } else if instruction.start == distance || is_save_with_rex {
        Classification::Instruction
    } else {
        Classification::Uncertain
    })
}

/// Decodes from consecutive offsets, one of which starts an instruction if the bytes are code.
fn decode_from_all_offsets(file: &[u8], offset: usize) -> Classification {
    let first = offset.saturating_sub(SYNCHRONIZATION_BYTES);
    let starts = first..offset.min(first + MAX_INSTRUCTION_BYTES);
    let verdicts = starts.filter_map(|start| decode_up_to(file, start, offset));
    verdicts
        .reduce(|left, right| if left == right { left } else { Classification::Uncertain })
        .unwrap_or(Classification::Uncertain)
}

/// What an ELF file says about where its code is.
struct Layout<'a> {
    file: &'a [u8],
    segments: &'a [ProgramHeader64<LE>],
    /// The file offsets of the executable sections. A stripped file may list none.
    code_sections: Vec<Range<u64>>,
    /// Whether all of a file from the Go linker counts as code, as it does before the third machine.
    is_all_code: bool,
    go_functions: Option<GoFunctions<'a>>,
}

impl<'a> Layout<'a> {
    fn parse_file(file: &'a [u8], version: MachineVersion) -> Option<Self> {
        let header = FileHeader64::<LE>::parse(file).ok()?;
        let sections = header.sections(LE, file).unwrap_or_default();
        let code_sections = sections
            .iter()
            .filter(|section| section.sh_flags(LE).contains(elf::SHF_EXECINSTR))
            .filter_map(|section| section.file_range(LE))
            .map(|(start, length)| start..start.saturating_add(length));
        Some(Self {
            file,
            segments: header.program_headers(LE, file).ok()?,
            code_sections: code_sections.collect(),
            is_all_code: version < MachineVersion::Third
                && sections.section_by_name(LE, b".note.go.buildid").is_some(),
            go_functions: GoFunctions::parse_table(file, &sections)
                .filter(|_| version >= MachineVersion::Third),
        })
    }

    fn classify_match(&self, offset: usize) -> Classification {
        let is_in_section = self.code_sections.iter().any(|range| range.contains(&(offset as u64)));
        if !is_in_section && !self.code_sections.is_empty() {
            return Classification::NoInstruction;
        }
        if let Some(start) = self.find_function_start(offset as u64) {
            return decode_up_to(self.file, start as usize, offset)
                .unwrap_or(Classification::Uncertain);
        }
        match decode_from_all_offsets(self.file, offset) {
            Classification::Instruction
                if !self.is_all_code && !self.is_in_go_function(offset as u64) =>
            {
                Classification::Uncertain
            }
            verdict => verdict,
        }
    }

    fn is_in_go_function(&self, offset: u64) -> bool {
        let functions = self.go_functions.as_ref().zip(self.find_address(offset));
        functions.is_some_and(|(functions, address)| functions.contains_address(address))
    }

    /// Returns the virtual address of the byte at the file offset `offset`.
    fn find_address(&self, offset: u64) -> Option<u64> {
        self.iterate_loads().find_map(|segment| {
            let distance = offset.checked_sub(segment.p_offset(LE))?;
            segment.p_vaddr(LE).checked_add(distance).filter(|_| distance < segment.p_filesz(LE))
        })
    }

    /// Returns the file offset of the function that the unwind tables place around `offset`.
    fn find_function_start(&self, offset: u64) -> Option<u64> {
        let address = self.find_address(offset)?;
        let index =
            self.segments.iter().find(|segment| segment.p_type(LE) == elf::PT_GNU_EH_FRAME)?;
        let bases = BaseAddresses::default().set_eh_frame_hdr(index.p_vaddr(LE));
        let index = EhFrameHdr::new(index.data(LE, self.file).ok()?, gimli::LittleEndian);
        let index = index.parse(&bases, 8).ok()?;
        let Pointer::Direct(frames_address) = index.eh_frame_ptr() else { return None };
        let frames =
            EhFrame::from(EndianSlice::new(self.get_bytes(frames_address)?, gimli::LittleEndian));
        let bases = bases.set_eh_frame(frames_address);
        let function = index
            .table()?
            .fde_for_address(&frames, &bases, address, EhFrame::cie_from_offset)
            .ok()?;
        offset.checked_sub(address - function.initial_address())
    }

    /// Returns the bytes from `address` to the end of its segment.
    fn get_bytes(&self, address: u64) -> Option<&'a [u8]> {
        self.iterate_loads().find_map(|segment| {
            let distance = address.checked_sub(segment.p_vaddr(LE))?;
            segment
                .data(LE, self.file)
                .ok()?
                .get(distance as usize..)
                .filter(|bytes| !bytes.is_empty())
        })
    }

    fn iterate_loads(&self) -> impl Iterator<Item = &'a ProgramHeader64<LE>> {
        self.segments.iter().filter(|segment| segment.p_type(LE) == elf::PT_LOAD)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns `code` after enough one-byte instructions for every start offset to synchronise.
    fn pad_code(code: &[u8]) -> Vec<u8> {
        [&[0x90; 128], code].concat()
    }

    #[test]
    fn tells_an_instruction_from_the_same_bytes_in_an_operand() {
        // mov eax, 0xa20f; cpuid
        let file = pad_code(&[0xb8, 0x0f, 0xa2, 0, 0, 0x0f, 0xa2]);
        assert_eq!(decode_from_all_offsets(&file, 129), Classification::NoInstruction);
        assert_eq!(decode_from_all_offsets(&file, 133), Classification::Instruction);
    }

    #[test]
    fn does_not_patch_bytes_that_may_be_data() {
        let file = pad_code(&[0x0f, 0x31]);
        let uncertain = vec![(128, TrappedInstruction::Rdtsc)];
        assert_eq!(
            scan_bytes(&file, 0..file.len(), MachineVersion::CURRENT),
            Scan { offsets: Vec::new(), uncertain }
        );
    }

    #[test]
    fn finds_the_cpuid_of_this_executable_through_its_unwind_tables() {
        let file = std::fs::read(std::env::current_exe().unwrap()).unwrap();
        let scan = scan_bytes(&file, 0..file.len(), MachineVersion::CURRENT);
        let is_cpuid = |offset: &u64| file[*offset as usize..].starts_with(&[0x0f, 0xa2]);
        assert!(scan.offsets.iter().any(is_cpuid), "{scan:?}");
    }
}
