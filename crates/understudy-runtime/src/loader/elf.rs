//! Parses and maps ELF executables.

use std::ops::Range;

use object::LittleEndian as LE;
use object::elf::{self, FileHeader64, ProgramHeader64};
use object::read::elf::FileHeader;
use understudy_kernel::{Errno, MappableFile};

use crate::executor::Executor;
use crate::memory::{
    EXECUTABLE_BASE, GUEST_START, PAGE_BYTES, Protection, Region, RegionKind, align_down, align_up,
};

const NOT_EXECUTABLE: Errno = Errno(libc::ENOEXEC);
pub const PROGRAM_HEADER_BYTES: usize = size_of::<ProgramHeader64<LE>>();

/// A `PT_LOAD` segment, at its link-time address.
#[derive(Debug)]
struct Segment {
    address: u64,
    offset: u64,
    file_bytes: u64,
    memory_bytes: u64,
    protection: Protection,
}

/// A valid x86-64 executable or shared object.
#[derive(Debug)]
pub struct ElfFile {
    pub file: MappableFile,
    pub entry_point: u64,
    pub interpreter: Option<Vec<u8>>,
    pub program_header_address: u64,
    pub program_header_count: u64,
    pub has_executable_stack: bool,
    /// The pages of all segments, at their link-time addresses.
    pub span: Range<u64>,
    is_relocatable: bool,
    alignment: u64,
    segments: Vec<Segment>,
}

impl ElfFile {
    /// Reads the headers of `file`, or returns `ENOEXEC`.
    pub fn parse_file(executor: &mut Executor<'_>, file: MappableFile) -> Result<Self, Errno> {
        let bytes = executor.read_file_range(&file, 0, size_of::<FileHeader64<LE>>());
        let header = FileHeader64::<LE>::parse(&*bytes).map_err(|_| NOT_EXECUTABLE)?;
        if !header.is_little_endian()
            || header.e_machine(LE) != elf::EM_X86_64
            || ![elf::ET_EXEC, elf::ET_DYN].contains(&header.e_type(LE))
            || usize::from(header.e_phentsize(LE)) != PROGRAM_HEADER_BYTES
        {
            return Err(NOT_EXECUTABLE);
        }
        let (table_offset, count) = (header.e_phoff(LE), usize::from(header.e_phnum(LE)));
        let table = executor.read_file_range(&file, table_offset, count * PROGRAM_HEADER_BYTES);
        let (program_headers, _) = object::slice_from_bytes::<ProgramHeader64<LE>>(&table, count)
            .map_err(|()| NOT_EXECUTABLE)?;

        let mut parsed = Self {
            file,
            entry_point: header.e_entry(LE),
            interpreter: None,
            program_header_address: 0,
            program_header_count: count as u64,
            has_executable_stack: false,
            span: 0..0,
            is_relocatable: header.e_type(LE) == elf::ET_DYN,
            alignment: PAGE_BYTES,
            segments: Vec::new(),
        };
        for entry in program_headers {
            let (offset, file_bytes) = (entry.p_offset.get(LE), entry.p_filesz.get(LE));
            match entry.p_type.get(LE) {
                elf::PT_LOAD => parsed.add_segment(entry, table_offset)?,
                elf::PT_INTERP if file_bytes <= libc::PATH_MAX as u64 => {
                    let path = executor.read_file_range(&parsed.file, offset, file_bytes as usize);
                    parsed.interpreter =
                        Some(path.strip_suffix(&[0]).ok_or(NOT_EXECUTABLE)?.into());
                }
                elf::PT_INTERP => return Err(NOT_EXECUTABLE),
                elf::PT_GNU_STACK => {
                    parsed.has_executable_stack = get_protection(entry).is_executable();
                }
                _ => {}
            }
        }
        let starts = parsed.segments.iter().map(|segment| segment.address);
        let ends = parsed.segments.iter().map(|segment| segment.address + segment.memory_bytes);
        let (start, end) = starts.min().zip(ends.max()).ok_or(NOT_EXECUTABLE)?;
        parsed.span = align_down(start)..align_up(end);
        if !parsed.is_relocatable && parsed.span.start < GUEST_START {
            return Err(NOT_EXECUTABLE);
        }
        Ok(parsed)
    }

    fn add_segment(&mut self, entry: &ProgramHeader64<LE>, table_offset: u64) -> Result<(), Errno> {
        let segment = Segment {
            address: entry.p_vaddr.get(LE),
            offset: entry.p_offset.get(LE),
            file_bytes: entry.p_filesz.get(LE),
            memory_bytes: entry.p_memsz.get(LE),
            protection: get_protection(entry),
        };
        let alignment = entry.p_align.get(LE);
        if segment.file_bytes > segment.memory_bytes
            || segment.address.saturating_add(segment.memory_bytes) > EXECUTABLE_BASE
            || alignment > EXECUTABLE_BASE
            || (segment.file_bytes > 0
                && (segment.offset.saturating_add(segment.file_bytes) > self.file.size
                    || segment.address % PAGE_BYTES != segment.offset % PAGE_BYTES))
        {
            return Err(NOT_EXECUTABLE);
        }
        if table_offset >= segment.offset && table_offset - segment.offset < segment.file_bytes {
            self.program_header_address = segment.address + (table_offset - segment.offset);
        }
        if alignment.is_power_of_two() {
            self.alignment = self.alignment.max(alignment);
        }
        if segment.memory_bytes > 0 {
            self.segments.push(segment);
        }
        Ok(())
    }

    /// Maps the file as the main program, and returns what to add to its link-time addresses.
    pub fn map_program(&self, executor: &mut Executor<'_>) -> Result<u64, Errno> {
        self.map_segments(executor, executor.task.space.layout.get_executable_base())
    }

    /// Maps the file as the interpreter, and returns what to add to its link-time addresses.
    pub fn map_interpreter(&self, executor: &mut Executor<'_>) -> Result<u64, Errno> {
        let length = self.span.end + self.alignment - PAGE_BYTES;
        let bounds = GUEST_START..executor.task.space.layout.get_mapping_end();
        let range = executor.memory.find_free_range(length, bounds)?;
        self.map_segments(executor, range.start)
    }

    fn map_segments(&self, executor: &mut Executor<'_>, base: u64) -> Result<u64, Errno> {
        let bias = if self.is_relocatable { base.next_multiple_of(self.alignment) } else { 0 };
        for segment in &self.segments {
            let (start, protection) = (bias + segment.address, segment.protection);
            let (file_end, memory_end) = (start + segment.file_bytes, start + segment.memory_bytes);
            let mut zero_start = align_down(start);
            if segment.file_bytes > 0 {
                zero_start = align_up(file_end);
                let range = align_down(start)..zero_start;
                let region = Region::new(range, protection, RegionKind::Private);
                executor.map_file(region, &self.file, align_down(segment.offset))?;
                if memory_end > file_end && zero_start > file_end {
                    executor
                        .memory
                        .force_write(file_end, &vec![0; (zero_start - file_end) as usize]);
                }
            }
            if memory_end > zero_start {
                let range = zero_start..align_up(memory_end);
                executor.map_region(Region::new(range, protection, RegionKind::Private))?;
            }
        }
        Ok(bias)
    }
}

fn get_protection(entry: &ProgramHeader64<LE>) -> Protection {
    let flags = entry.p_flags.get(LE);
    let bits =
        [(elf::PF_R, libc::PROT_READ), (elf::PF_W, libc::PROT_WRITE), (elf::PF_X, libc::PROT_EXEC)];
    Protection(bits.iter().filter(|(flag, _)| flags.contains(*flag)).map(|(_, bit)| bit).sum())
}
