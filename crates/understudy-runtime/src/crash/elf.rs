//! The headers and notes of an ELF core file, in the layout of Linux on x86-64.

use object::elf::{self, FileHeader64, NoteHeader64, NoteType, ProgramFlags, ProgramHeader64};
use object::{LittleEndian as LE, U16, U32, U64, bytes_of};
use zerocopy::{Immutable, IntoBytes};

use super::segments::Segment;
use crate::cpu::Registers;
use crate::memory::{PAGE_BYTES, align_up};
use crate::processes::GuestProcess;
use crate::signals::SignalRecord;
use crate::threads::Thread;

pub const SEGMENT_HEADER_BYTES: u64 = size_of::<ProgramHeader64<LE>>() as u64;

/// `e_phnum` has 16 bits, of which the largest value is reserved, and the notes need one header.
pub const MAX_SEGMENT_COUNT: usize = u16::MAX as usize - 2;

const FILE_HEADER_BYTES: u64 = size_of::<FileHeader64<LE>>() as u64;
const NOTE_NAME: &[u8] = b"CORE\0";
const FXSAVE_BYTES: usize = 512;
const USER_CODE_SELECTOR: u64 = 0x33;
const USER_DATA_SELECTOR: u64 = 0x2b;

/// What the notes describe.
pub struct ProcessState<'a> {
    pub process: &'a GuestProcess,
    /// The receiver of the signal comes first.
    pub threads: &'a [&'a Thread],
    pub record: SignalRecord,
    pub arguments: &'a [u8],
    pub auxiliary_vector: &'a [u8],
}

/// `struct elf_prstatus`.
#[derive(IntoBytes, Immutable)]
#[repr(C)]
struct ThreadStatus {
    /// `si_signo`, `si_code`, `si_errno` and the current signal.
    signal: [i32; 4],
    pending_mask: u64,
    blocked_mask: u64,
    /// Those of the thread, its parent, its group and its session.
    ids: [u32; 4],
    cpu_times: [u64; 8],
    registers: [u64; 27],
    has_floating_point_state: u64,
}

/// `struct elf_prpsinfo`.
#[derive(IntoBytes, Immutable)]
#[repr(C)]
struct ProcessInformation {
    state_flags_and_owner: [u64; 3],
    ids: [u32; 4],
    name: [u8; 16],
    command: [u8; 80],
}

/// Returns `struct user_regs_struct`.
#[rustfmt::skip]
fn list_registers(thread: &Thread) -> [u64; 27] {
    let Registers { rax, rbx, rcx, rdx, rsi, rdi, rbp, rsp, rip, rflags, .. } = thread.context.registers;
    let Registers { r8, r9, r10, r11, r12, r13, r14, r15, .. } = thread.context.registers;
    let no_syscall = u64::MAX;
    [
        r15, r14, r13, r12, rbp, rbx, r11, r10, r9, r8, rax, rcx, rdx, rsi, rdi, no_syscall,
        rip, USER_CODE_SELECTOR, rflags, rsp, USER_DATA_SELECTOR,
        thread.context.fs_base, thread.context.gs_base, 0, 0, 0, 0,
    ]
}

fn append_note(notes: &mut Vec<u8>, note_type: NoteType, description: &[u8]) {
    let header = NoteHeader64 {
        n_namesz: U32::new(LE, NOTE_NAME.len() as u32),
        n_descsz: U32::new(LE, description.len() as u32),
        n_type: U32::new(LE, note_type),
    };
    for part in [bytes_of(&header), NOTE_NAME, description] {
        notes.extend_from_slice(part);
        notes.resize(notes.len().next_multiple_of(4), 0);
    }
}

pub fn encode_notes(state: &ProcessState<'_>) -> Vec<u8> {
    let &ProcessState { process, threads, record, arguments, auxiliary_vector } = state;
    let list_ids = |id| [id, process.parent_id, process.group_id, process.session_id];
    let mut command = [0; 80];
    for (target, &byte) in command[..79].iter_mut().zip(arguments) {
        *target = if byte == 0 { b' ' } else { byte };
    }
    let main_thread = threads.iter().min_by_key(|thread| thread.id).expect("a thread has crashed");
    let information = ProcessInformation {
        state_flags_and_owner: [0; 3],
        ids: list_ids(main_thread.process_id),
        name: main_thread.name,
        command,
    };
    let mut notes = Vec::new();
    for (index, thread) in threads.iter().enumerate() {
        let status = ThreadStatus {
            signal: [record.number, 0, 0, record.number],
            pending_mask: thread.signals.pending.get_mask(),
            blocked_mask: thread.signals.mask,
            ids: list_ids(thread.id),
            cpu_times: [0; 8],
            registers: list_registers(thread),
            has_floating_point_state: 1,
        };
        append_note(&mut notes, elf::NT_PRSTATUS, status.as_bytes());
        if index == 0 {
            append_note(&mut notes, elf::NT_PRPSINFO, information.as_bytes());
            append_note(&mut notes, elf::NT_SIGINFO, record.to_information().as_bytes());
            append_note(&mut notes, elf::NT_AUXV, auxiliary_vector);
        }
        let extended_state = thread.context.extended_state.to_bytes();
        append_note(&mut notes, elf::NT_PRFPREG, &extended_state[..FXSAVE_BYTES]);
    }
    notes
}

/// Returns a bound on the length of [`encode_headers`], without the headers of the segments.
pub fn get_header_bound(notes: &[u8]) -> u64 {
    FILE_HEADER_BYTES + SEGMENT_HEADER_BYTES + notes.len() as u64 + PAGE_BYTES
}

fn create_file_header(program_header_count: u16) -> FileHeader64<LE> {
    FileHeader64 {
        e_ident: elf::Ident {
            magic: elf::ELFMAG,
            class: elf::ELFCLASS64,
            data: elf::ELFDATA2LSB,
            version: elf::EV_CURRENT,
            os_abi: elf::ELFOSABI_NONE,
            abi_version: 0,
            padding: [0; 7],
        },
        e_type: U16::new(LE, elf::ET_CORE),
        e_machine: U16::new(LE, elf::EM_X86_64),
        e_version: U32::new(LE, elf::EV_CURRENT.0.into()),
        e_entry: U64::default(),
        e_phoff: U64::new(LE, FILE_HEADER_BYTES),
        e_shoff: U64::default(),
        e_flags: U32::default(),
        e_ehsize: U16::new(LE, FILE_HEADER_BYTES as u16),
        e_phentsize: U16::new(LE, SEGMENT_HEADER_BYTES as u16),
        e_phnum: U16::new(LE, program_header_count),
        e_shentsize: U16::default(),
        e_shnum: U16::default(),
        e_shstrndx: U16::default(),
    }
}

fn create_segment_header(segment: &Segment, offset: u64) -> ProgramHeader64<LE> {
    let Segment { addresses, data_bytes, protection, .. } = segment;
    let flags = [
        (elf::PF_R, protection.is_readable()),
        (elf::PF_W, protection.is_writable()),
        (elf::PF_X, protection.is_executable()),
    ];
    let flags = flags.into_iter().filter(|(_, is_set)| *is_set).map(|(flag, _)| flag.0).sum();
    ProgramHeader64 {
        p_type: U32::new(LE, elf::PT_LOAD),
        p_flags: U32::new(LE, ProgramFlags(flags)),
        p_offset: U64::new(LE, offset),
        p_vaddr: U64::new(LE, addresses.start),
        p_paddr: U64::default(),
        p_filesz: U64::new(LE, *data_bytes),
        p_memsz: U64::new(LE, addresses.end - addresses.start),
        p_align: U64::new(LE, PAGE_BYTES),
    }
}

/// Returns the start of the file. The data of `segments` follow it, in their order.
pub fn encode_headers(notes: &[u8], segments: &[Segment]) -> Vec<u8> {
    let header_count = segments.len() as u16 + 1;
    let notes_offset = FILE_HEADER_BYTES + SEGMENT_HEADER_BYTES * u64::from(header_count);
    let data_offset = align_up(notes_offset + notes.len() as u64);
    let notes_header = ProgramHeader64 {
        p_type: U32::new(LE, elf::PT_NOTE),
        p_flags: U32::default(),
        p_offset: U64::new(LE, notes_offset),
        p_vaddr: U64::default(),
        p_paddr: U64::default(),
        p_filesz: U64::new(LE, notes.len() as u64),
        p_memsz: U64::default(),
        p_align: U64::new(LE, 4),
    };
    let mut bytes = [bytes_of(&create_file_header(header_count)), bytes_of(&notes_header)].concat();
    let mut offset = data_offset;
    for segment in segments {
        bytes.extend_from_slice(bytes_of(&create_segment_header(segment, offset)));
        offset += segment.data_bytes;
    }
    bytes.extend_from_slice(notes);
    bytes.resize(data_offset as usize, 0);
    bytes
}
