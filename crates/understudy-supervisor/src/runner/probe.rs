//! Tests whether this host can run a match, with a program that needs no file of the host.

use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Duration;

use understudy_protocol::program::{ExitStatus, ProgramSpec};

use super::{LocalHost, LocalRunner, RunnerError, RunnerOptions};
use crate::SystemFiles;

/// `xor edi, edi; mov eax, SYS_exit_group; syscall`
const PROBE_CODE: [u8; 9] = [0x31, 0xff, 0xb8, libc::SYS_exit_group as u8, 0, 0, 0, 0x0f, 0x05];

/// Returns a position-independent ELF executable whose one segment ends with `PROBE_CODE`.
fn encode_probe_executable() -> Vec<u8> {
    let header_size = size_of::<libc::Elf64_Ehdr>() as u16;
    let segment_header_size = size_of::<libc::Elf64_Phdr>() as u16;
    let entry_offset = u64::from(header_size + segment_header_size);
    let file_size = entry_offset + PROBE_CODE.len() as u64;
    let mut bytes = b"\x7fELF\x02\x01\x01\0\0\0\0\0\0\0\0\0".to_vec();
    // e_type, e_machine; e_version; e_entry, e_phoff, e_shoff; e_flags; e_ehsize to e_shstrndx.
    bytes.extend([libc::ET_DYN, libc::EM_X86_64].map(u16::to_le_bytes).as_flattened());
    bytes.extend(libc::EV_CURRENT.to_le_bytes());
    bytes.extend([entry_offset, header_size.into(), 0].map(u64::to_le_bytes).as_flattened());
    bytes.extend(0u32.to_le_bytes());
    bytes.extend(
        [header_size, segment_header_size, 1, 0, 0, 0].map(u16::to_le_bytes).as_flattened(),
    );
    // p_type, p_flags; p_offset, p_vaddr, p_paddr, p_filesz, p_memsz, p_align.
    bytes.extend([libc::PT_LOAD, libc::PF_R | libc::PF_X].map(u32::to_le_bytes).as_flattened());
    bytes.extend([0, 0, 0, file_size, file_size, 4096].map(u64::to_le_bytes).as_flattened());
    bytes.extend(PROBE_CODE);
    bytes
}

/// Runs a program from a content cache in `directory`, and moves it to a fresh process after every
/// step. That uses each kernel feature that a match and its failover need. It blocks.
///
/// `directory` is emptied first, so a probe that was killed leaves nothing for long.
pub fn probe_host(directory: &Path) -> Result<(), RunnerError> {
    let executable_path = write_probe_executable(directory).map_err(RunnerError::Storage)?;
    let system_files = SystemFiles::new(Vec::new(), None).with_system_paths(Vec::new());
    let options = RunnerOptions {
        // Without memory the program runs from the disk, as content beyond the budget does.
        host: Some(LocalHost::create_in(directory, system_files.into(), 0)?),
        restore_interval: Some(1),
        ..RunnerOptions::default()
    };
    let mut runner = LocalRunner::new(ProgramSpec::new(&executable_path, Vec::new()), options)?;
    // Any other end of the program is a `RunnerError::Ended`.
    runner.run_until(Duration::from_secs(1), |transcript| {
        transcript.status.exit_status == Some(ExitStatus::Exited(0))
    })
}

/// Returns the path of the executable, which is then the only file in `directory`.
fn write_probe_executable(directory: &Path) -> io::Result<String> {
    if directory.exists() {
        fs::remove_dir_all(directory)?;
    }
    fs::create_dir(directory)?;
    let path = directory.canonicalize()?.join("probe");
    let mut file = OpenOptions::new().write(true).create_new(true).mode(0o700).open(&path)?;
    file.write_all(&encode_probe_executable())?;
    path.into_os_string()
        .into_string()
        .map_err(|path| io::Error::other(format!("{path:?} is not UTF-8")))
}
