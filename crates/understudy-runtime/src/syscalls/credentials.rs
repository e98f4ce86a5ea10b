//! Syscalls for user ids, groups and capabilities.

use understudy_kernel::{CapabilitySets, Credentials, Errno, IdKind, MAX_CAPABILITY};
use zerocopy::{FromBytes, IntoBytes};

use super::{Action, Arguments, EINVAL, EPERM, ESRCH, SUCCESS, SyscallResult};
use crate::executor::Executor;

const CAPABILITY_VERSION_1: u32 = 0x1998_0330;
const CAPABILITY_VERSION_2: u32 = 0x2007_1026;
const CAPABILITY_VERSION_3: u32 = 0x2008_0522;
const MAX_GROUP_COUNT: usize = 65_536;

/// Returns `None` for -1, which keeps an id.
fn decode_id(id: u64) -> Option<u32> {
    Some(id as u32).filter(|id| *id != u32::MAX)
}

fn decode_capability(capability: u64) -> Result<u64, Errno> {
    if capability <= MAX_CAPABILITY { Ok(1 << capability) } else { Err(EINVAL) }
}

impl Executor<'_> {
    pub fn get_credentials(&mut self) -> &Credentials {
        self.get_kernel().get_credentials()
    }

    fn change_credentials(
        &mut self,
        change: impl FnOnce(&mut Credentials) -> Result<(), Errno>,
    ) -> SyscallResult {
        self.get_kernel().change_credentials(change).and(SUCCESS)
    }

    pub(super) fn handle_getresid(&mut self, kind: IdKind, arguments: Arguments) -> SyscallResult {
        let ids = self.get_credentials().get_ids(kind);
        let mut outputs = arguments.into_iter().zip([ids.real, ids.effective, ids.saved]);
        outputs.try_for_each(|(address, id)| self.memory.write_value(address, id)).and(SUCCESS)
    }

    pub(super) fn handle_setid(&mut self, kind: IdKind, id: u64) -> SyscallResult {
        match decode_id(id) {
            Some(id) => self.change_credentials(|credentials| credentials.set_id(kind, id)),
            None if self.supports_child_processes() => Err(EINVAL),
            None => SUCCESS,
        }
    }

    pub(super) fn handle_setreid(&mut self, kind: IdKind, arguments: Arguments) -> SyscallResult {
        let [real, effective, ..] = arguments.map(decode_id);
        self.change_credentials(|credentials| {
            credentials.set_real_and_effective(kind, real, effective)
        })
    }

    pub(super) fn handle_setresid(&mut self, kind: IdKind, arguments: Arguments) -> SyscallResult {
        let [real, effective, saved, ..] = arguments.map(decode_id);
        self.change_credentials(|credentials| {
            credentials.set_all_ids(kind, [real, effective, saved])
        })
    }

    /// Returns the previous id, also if the new one is refused.
    pub(super) fn handle_setfsid(&mut self, kind: IdKind, id: u64) -> SyscallResult {
        let previous = self.get_credentials().get_ids(kind).file_system;
        if let Some(id) = decode_id(id) {
            self.get_kernel().change_credentials(|it| it.set_file_system_id(kind, id));
        }
        Ok(Action::Return(previous.into()))
    }

    pub(super) fn handle_getgroups(&mut self, capacity: u64, address: u64) -> SyscallResult {
        let groups = self.get_credentials().supplementary_group_ids.clone();
        if capacity as i32 != 0 && !groups.is_empty() {
            if i64::from(capacity as i32) < groups.len() as i64 {
                return Err(EINVAL);
            }
            self.memory.write_bytes(address, groups.as_bytes())?;
        }
        Ok(Action::Return(groups.len() as u64))
    }

    pub(super) fn handle_setgroups(&mut self, count: u64, address: u64) -> SyscallResult {
        self.get_credentials().check_privilege(IdKind::Group)?;
        let count =
            Some(count as u32 as usize).filter(|it| *it <= MAX_GROUP_COUNT).ok_or(EINVAL)?;
        let bytes = self.memory.get_bytes(address, count * size_of::<u32>())?;
        let mut groups: Vec<u32> =
            bytes.as_chunks().0.iter().copied().map(u32::from_ne_bytes).collect();
        groups.sort_unstable();
        self.get_kernel().change_credentials(|it| it.supplementary_group_ids = groups);
        SUCCESS
    }

    /// Returns the number of 32-bit words in each set for the header at `address`, or `None` after it has replaced an
    /// unknown version.
    fn read_capability_version(&mut self, address: u64) -> Result<Option<usize>, Errno> {
        match self.memory.read_value(address)? {
            CAPABILITY_VERSION_1 => Ok(Some(1)),
            CAPABILITY_VERSION_2 | CAPABILITY_VERSION_3 => Ok(Some(2)),
            _ => self.memory.write_value(address, CAPABILITY_VERSION_3).map(|()| None),
        }
    }

    pub(super) fn handle_capget(&mut self, header_address: u64, address: u64) -> SyscallResult {
        let word_count = self.read_capability_version(header_address)?;
        if address == 0 {
            return SUCCESS;
        }
        let word_count = word_count.ok_or(EINVAL)?;
        let id = match self.supports_child_processes() {
            true => self.memory.read_value::<[u32; 2]>(header_address)?[1],
            false => 0,
        };
        let id = self.resolve_process_id(id.into())?;
        let sets = self.get_kernel().find_credentials(id).ok_or(ESRCH)?.capabilities;
        let words = [0, 32].map(|shift| {
            [sets.effective, sets.permitted, sets.inheritable].map(|set| (set >> shift) as u32)
        });
        self.memory.write_bytes(address, words[..word_count].as_bytes()).and(SUCCESS)
    }

    pub(super) fn handle_capset(&mut self, header_address: u64, address: u64) -> SyscallResult {
        if !self.supports_child_processes() {
            return Err(EPERM);
        }
        let word_count = self.read_capability_version(header_address)?.ok_or(EINVAL)?;
        let [_, id] = self.memory.read_value::<[u32; 2]>(header_address)?;
        if self.resolve_process_id(id.into()) != Ok(self.get_process_id()) {
            return Err(EPERM);
        }
        let mut bytes = [0; size_of::<[[u32; 3]; 2]>()];
        let length = word_count * size_of::<[u32; 3]>();
        bytes[..length].copy_from_slice(self.memory.get_bytes(address, length)?);
        let [low, high] = <[[u32; 3]; 2]>::read_from_bytes(&bytes).expect("the sizes are equal");
        let [effective, permitted, inheritable] =
            std::array::from_fn(|index| u64::from(high[index]) << 32 | u64::from(low[index]));
        let sets = CapabilitySets { effective, permitted, inheritable };
        self.change_credentials(|credentials| credentials.set_capabilities(sets))
    }

    /// Handles a `prctl` on capabilities, or returns `None` for another `operation`.
    pub(super) fn handle_capability_prctl(
        &mut self,
        operation: i32,
        [first, second]: [u64; 2],
    ) -> Option<SyscallResult> {
        let credentials = self.get_credentials();
        let test_bit = |set: u64, capability| {
            decode_capability(capability).map(|bit| Action::Return((set & bit != 0).into()))
        };
        Some(match (operation, first as i32) {
            (libc::PR_CAPBSET_READ, _) => test_bit(credentials.bounding_set, first),
            (libc::PR_CAPBSET_DROP, _) => {
                self.change_credentials(|it| it.drop_from_bounding_set(decode_capability(first)?))
            }
            (libc::PR_GET_KEEPCAPS, _) => {
                Ok(Action::Return(credentials.keeps_capabilities().into()))
            }
            (libc::PR_SET_KEEPCAPS, _) => {
                self.change_credentials(|it| it.set_keep_capabilities(first))
            }
            (libc::PR_GET_SECUREBITS, _) => Ok(Action::Return(credentials.secure_bits)),
            (libc::PR_SET_SECUREBITS, _) => self.change_credentials(|it| it.set_secure_bits(first)),
            (libc::PR_CAP_AMBIENT, libc::PR_CAP_AMBIENT_IS_SET) => {
                test_bit(credentials.ambient_set, second)
            }
            (libc::PR_CAP_AMBIENT, libc::PR_CAP_AMBIENT_RAISE) => self.change_credentials(|it| {
                it.set_ambient_set(it.ambient_set | decode_capability(second)?)
            }),
            (libc::PR_CAP_AMBIENT, libc::PR_CAP_AMBIENT_LOWER) => self.change_credentials(|it| {
                it.set_ambient_set(it.ambient_set & !decode_capability(second)?)
            }),
            (libc::PR_CAP_AMBIENT, libc::PR_CAP_AMBIENT_CLEAR_ALL) => {
                self.change_credentials(|it| it.set_ambient_set(0))
            }
            (libc::PR_CAP_AMBIENT, _) => Err(EINVAL),
            _ => return None,
        })
    }
}
