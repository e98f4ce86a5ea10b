//! The initial stack of a program: arguments, environment and auxiliary vector.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use understudy_kernel::{Credentials, Errno};
use understudy_protocol::log::MachineVersion;
use zerocopy::IntoBytes;

use super::Command;
use crate::cpu::HWCAP2_FSGSBASE;
use crate::cpu::cpuid::LEAF_1_EDX;
use crate::memory::{AddressSpace, PAGE_BYTES, VDSO_START};
use crate::signals::get_min_signal_stack_bytes;
use crate::syscalls::CLOCK_TICKS_PER_SECOND;

/// Where the parts of the initial stack are.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct InitialStack {
    pub stack_pointer: u64,
    pub arguments: Range<u64>,
    pub environment: Range<u64>,
    pub auxiliary_vector: Range<u64>,
}

/// Writes downwards from the end of the stack.
struct StackWriter<'a> {
    memory: &'a mut AddressSpace,
    position: u64,
}

impl StackWriter<'_> {
    fn push_bytes(&mut self, bytes: &[u8]) -> Result<u64, Errno> {
        self.position -= bytes.len() as u64;
        self.memory.write_bytes(self.position, bytes)?;
        Ok(self.position)
    }

    fn push_string(&mut self, string: &[u8]) -> Result<u64, Errno> {
        self.push_bytes(&[0])?;
        self.push_bytes(string)
    }

    /// Returns the range of the strings, and their addresses followed by a null pointer.
    fn push_strings(&mut self, strings: &[Vec<u8>]) -> Result<(Range<u64>, Vec<u64>), Errno> {
        let end = self.position;
        let mut addresses = vec![0; strings.len() + 1];
        for (index, string) in strings.iter().enumerate().rev() {
            addresses[index] = self.push_string(string)?;
        }
        Ok((self.position..end, addresses))
    }
}

/// Fills the mapped stack that ends at `end`. `image_entries` are the auxiliary entries that describe the executable.
pub fn write_initial_stack(
    memory: &mut AddressSpace,
    end: u64,
    command: &Command,
    credentials: &Credentials,
    image_entries: &[[u64; 2]],
    random_bytes: [u8; 16],
    version: MachineVersion,
) -> Result<InitialStack, Errno> {
    let mut writer = StackWriter { memory, position: end - 8 };
    let path_address = writer.push_string(&command.path)?;
    let (environment, variable_addresses) = writer.push_strings(&command.environment)?;
    let (arguments, argument_addresses) = writer.push_strings(&command.arguments)?;
    let machine_entries = [
        [libc::AT_SYSINFO_EHDR, VDSO_START],
        [libc::AT_MINSIGSTKSZ, get_min_signal_stack_bytes(version)],
        [libc::AT_HWCAP, LEAF_1_EDX.into()],
        [libc::AT_HWCAP2, HWCAP2_FSGSBASE],
        [libc::AT_PAGESZ, PAGE_BYTES],
        [libc::AT_CLKTCK, CLOCK_TICKS_PER_SECOND],
        [libc::AT_FLAGS, 0],
        [libc::AT_UID, credentials.user_ids.real.into()],
        [libc::AT_EUID, credentials.user_ids.effective.into()],
        [libc::AT_GID, credentials.group_ids.real.into()],
        [libc::AT_EGID, credentials.group_ids.effective.into()],
        [libc::AT_SECURE, 0],
        [libc::AT_EXECFN, path_address],
        [libc::AT_PLATFORM, writer.push_string(b"x86_64")?],
        [libc::AT_RANDOM, writer.push_bytes(&random_bytes)?],
        [libc::AT_NULL, 0],
    ];
    let argument_count = [command.arguments.len() as u64];
    let pointers = [&argument_count[..], &argument_addresses, &variable_addresses].concat();
    let entries = [image_entries, &machine_entries].concat();

    let table_bytes = (pointers.as_bytes().len() + entries.as_bytes().len()) as u64;
    let table_end = ((writer.position - table_bytes) & !15) + table_bytes;
    writer.position = table_end;
    let auxiliary_vector = writer.push_bytes(entries.as_bytes())?..table_end;
    let stack_pointer = writer.push_bytes(pointers.as_bytes())?;
    Ok(InitialStack { stack_pointer, arguments, environment, auxiliary_vector })
}
