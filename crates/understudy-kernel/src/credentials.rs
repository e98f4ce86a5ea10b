//! The virtual user ids, groups and capabilities of a process, with the rules of `credentials(7)` and
//! `capabilities(7)`. They give no privilege on the host.

use serde::{Deserialize, Serialize};
use understudy_protocol::program::User;

use crate::outcome::Errno;

/// The number of the last capability.
pub const MAX_CAPABILITY: u64 = 40;

/// What root has in a container by default: `CAP_CHOWN`, `CAP_SETUID`, `CAP_KILL` and eleven more.
const ROOT_CAPABILITIES: u64 = 0xa804_25fb;
const CAP_KILL: u64 = 1 << 5;
const CAP_SETGID: u64 = 1 << 6;
const CAP_SETUID: u64 = 1 << 7;
const CAP_SETPCAP: u64 = 1 << 8;

const NO_ROOT_BIT: u64 = libc::SECBIT_NOROOT as u64;
const NO_FIXUP_BIT: u64 = libc::SECBIT_NO_SETUID_FIXUP as u64;
const KEEP_CAPABILITIES_BIT: u64 = libc::SECBIT_KEEP_CAPS as u64;
const NO_AMBIENT_RAISE_BIT: u64 = libc::SECBIT_NO_CAP_AMBIENT_RAISE as u64;
/// Each of these locks the bit below it.
const LOCK_BITS: u64 = 0xaa;

/// Which ids a call concerns.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum IdKind {
    /// The user ids.
    User,
    /// The group ids.
    Group,
}

/// The four user ids or group ids.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ids {
    /// The real id.
    pub real: u32,
    /// The effective id.
    pub effective: u32,
    /// The saved id.
    pub saved: u32,
    /// The id for access to files.
    pub file_system: u32,
}

impl Ids {
    fn new(id: u32) -> Self {
        Self { real: id, effective: id, saved: id, file_system: id }
    }

    fn contains_id(self, id: u32) -> bool {
        [self.real, self.effective, self.saved].contains(&id)
    }
}

/// The sets of `capget` and `capset`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CapabilitySets {
    /// Those that the checks use.
    pub effective: u64,
    /// Those that the process may make effective.
    pub permitted: u64,
    /// Those that it may make ambient.
    pub inheritable: u64,
}

/// The credentials of a process. Linux has them for each thread, but C libraries and Go change all alike.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Credentials {
    /// The user ids.
    pub user_ids: Ids,
    /// The group ids.
    pub group_ids: Ids,
    /// The further groups.
    pub supplementary_group_ids: Vec<u32>,
    /// The capabilities.
    pub capabilities: CapabilitySets,
    /// The capabilities that `execve` gives to root.
    pub bounding_set: u64,
    /// The capabilities that `execve` gives to any user.
    pub ambient_set: u64,
    /// The `SECBIT_*` flags.
    pub secure_bits: u64,
}

fn check_permission(is_permitted: bool) -> Result<(), Errno> {
    if is_permitted { Ok(()) } else { Err(Errno(libc::EPERM)) }
}

impl Credentials {
    /// Creates the credentials of the first process.
    pub(crate) fn new(user: &User) -> Self {
        let set = if user.user_id == 0 { ROOT_CAPABILITIES } else { 0 };
        Self {
            user_ids: Ids::new(user.user_id),
            group_ids: Ids::new(user.group_id),
            supplementary_group_ids: user.supplementary_group_ids.clone(),
            capabilities: CapabilitySets { effective: set, permitted: set, inheritable: 0 },
            bounding_set: set,
            ambient_set: 0,
            secure_bits: 0,
        }
    }

    /// Sets `user` to the ids for access to files.
    pub(crate) fn update_file_user(&self, user: &mut User) {
        (user.user_id, user.group_id) = (self.user_ids.file_system, self.group_ids.file_system);
        user.supplementary_group_ids.clone_from(&self.supplementary_group_ids);
    }

    /// Returns the ids of `kind`.
    pub fn get_ids(&self, kind: IdKind) -> Ids {
        if kind == IdKind::User { self.user_ids } else { self.group_ids }
    }

    fn has_capability(&self, capability: u64) -> bool {
        self.capabilities.effective & capability != 0
    }

    /// Checks that the process may set the ids of `kind` to any value.
    pub fn check_privilege(&self, kind: IdKind) -> Result<(), Errno> {
        check_permission(self.has_capability(if kind == IdKind::User {
            CAP_SETUID
        } else {
            CAP_SETGID
        }))
    }

    /// Returns whether the process may send signals to `receiver`.
    pub fn may_signal(&self, receiver: &Self) -> bool {
        let is_own = |id| id == self.user_ids.real || id == self.user_ids.effective;
        self.has_capability(CAP_KILL)
            || is_own(receiver.user_ids.real)
            || is_own(receiver.user_ids.saved)
    }

    /// `setuid` or `setgid`.
    pub fn set_id(&mut self, kind: IdKind, id: u32) -> Result<(), Errno> {
        let ids = self.get_ids(kind);
        if self.check_privilege(kind).is_ok() {
            self.replace_ids(kind, Ids::new(id));
        } else {
            check_permission(id == ids.real || id == ids.saved)?;
            self.replace_ids(kind, Ids { effective: id, file_system: id, ..ids });
        }
        Ok(())
    }

    /// `setreuid` or `setregid`. `None` keeps an id.
    pub fn set_real_and_effective(
        &mut self,
        kind: IdKind,
        real: Option<u32>,
        effective: Option<u32>,
    ) -> Result<(), Errno> {
        let ids = self.get_ids(kind);
        if real.is_some_and(|id| id != ids.real && id != ids.effective) {
            self.check_privilege(kind)?;
        }
        let changes_saved_id = real.is_some() || effective.is_some_and(|id| id != ids.real);
        let saved = changes_saved_id.then_some(effective.unwrap_or(ids.effective));
        self.set_all_ids(kind, [real, effective, saved])
    }

    /// `setresuid` or `setresgid`, with the real, effective and saved id. `None` keeps an id.
    pub fn set_all_ids(&mut self, kind: IdKind, requested: [Option<u32>; 3]) -> Result<(), Errno> {
        let (ids, [real, effective, saved]) = (self.get_ids(kind), requested);
        if !requested.into_iter().flatten().all(|id| ids.contains_id(id)) {
            self.check_privilege(kind)?;
        }
        let (real, saved) = (real.unwrap_or(ids.real), saved.unwrap_or(ids.saved));
        let effective = effective.unwrap_or(ids.effective);
        self.replace_ids(kind, Ids { real, effective, saved, file_system: effective });
        Ok(())
    }

    /// `setfsuid` or `setfsgid`, which report no error.
    pub fn set_file_system_id(&mut self, kind: IdKind, id: u32) {
        let ids = self.get_ids(kind);
        if ids.contains_id(id) || self.check_privilege(kind).is_ok() {
            self.replace_ids(kind, Ids { file_system: id, ..ids });
        }
    }

    /// The capabilities follow the user ids to and from 0.
    fn replace_ids(&mut self, kind: IdKind, ids: Ids) {
        if kind == IdKind::Group {
            return self.group_ids = ids;
        }
        let previous = std::mem::replace(&mut self.user_ids, ids);
        if self.secure_bits & NO_FIXUP_BIT != 0 {
            return;
        }
        if previous.contains_id(0) && !ids.contains_id(0) {
            self.ambient_set = 0;
            if !self.keeps_capabilities() {
                (self.capabilities.permitted, self.capabilities.effective) = (0, 0);
            }
        }
        match (previous.effective, ids.effective) {
            (0, 1..) => self.capabilities.effective = 0,
            (1.., 0) => self.capabilities.effective = self.capabilities.permitted,
            _ => {}
        }
    }

    /// `capset`.
    pub fn set_capabilities(&mut self, sets: CapabilitySets) -> Result<(), Errno> {
        let CapabilitySets { permitted, inheritable, .. } = self.capabilities;
        let known_set = u64::MAX >> (63 - MAX_CAPABILITY);
        let sets = CapabilitySets {
            effective: sets.effective & known_set,
            permitted: sets.permitted & known_set,
            inheritable: sets.inheritable & known_set,
        };
        let addable_set = if self.has_capability(CAP_SETPCAP) { u64::MAX } else { permitted };
        check_permission(
            sets.inheritable & !(inheritable | addable_set & self.bounding_set) == 0
                && sets.permitted & !permitted == 0
                && sets.effective & !sets.permitted == 0,
        )?;
        self.capabilities = sets;
        self.ambient_set &= sets.permitted & sets.inheritable;
        Ok(())
    }

    /// `PR_CAPBSET_DROP`, for the capabilities in `set`.
    pub fn drop_from_bounding_set(&mut self, set: u64) -> Result<(), Errno> {
        check_permission(self.has_capability(CAP_SETPCAP))?;
        self.bounding_set &= !set;
        Ok(())
    }

    /// Replaces the ambient set.
    pub fn set_ambient_set(&mut self, set: u64) -> Result<(), Errno> {
        let raisable_set = match self.secure_bits & NO_AMBIENT_RAISE_BIT {
            0 => self.capabilities.permitted & self.capabilities.inheritable,
            _ => self.ambient_set,
        };
        check_permission(set & !raisable_set == 0)?;
        self.ambient_set = set;
        Ok(())
    }

    /// Returns whether the permitted set outlasts the last user id 0.
    pub fn keeps_capabilities(&self) -> bool {
        self.secure_bits & KEEP_CAPABILITIES_BIT != 0
    }

    /// `PR_SET_KEEPCAPS`.
    pub fn set_keep_capabilities(&mut self, value: u64) -> Result<(), Errno> {
        if value > 1 {
            return Err(Errno(libc::EINVAL));
        }
        self.replace_secure_bits(
            self.secure_bits & !KEEP_CAPABILITIES_BIT | (value * KEEP_CAPABILITIES_BIT),
        )
    }

    /// `PR_SET_SECUREBITS`.
    pub fn set_secure_bits(&mut self, bits: u64) -> Result<(), Errno> {
        check_permission(self.has_capability(CAP_SETPCAP))?;
        self.replace_secure_bits(bits)
    }

    fn replace_secure_bits(&mut self, bits: u64) -> Result<(), Errno> {
        let locks = self.secure_bits & LOCK_BITS;
        let fixed_bits = locks | locks >> 1 | !(LOCK_BITS | LOCK_BITS >> 1);
        check_permission((bits ^ self.secure_bits) & fixed_bits == 0)?;
        self.secure_bits = bits;
        Ok(())
    }

    /// Applies `execve` under `no_new_privs`, so the mode of the file has no effect.
    pub(crate) fn apply_exec(&mut self) {
        for ids in [&mut self.user_ids, &mut self.group_ids] {
            (ids.saved, ids.file_system) = (ids.effective, ids.effective);
        }
        let is_root = self.user_ids.contains_id(0) && self.secure_bits & NO_ROOT_BIT == 0;
        let sets = &mut self.capabilities;
        let root_set = if is_root { self.bounding_set | sets.inheritable } else { 0 };
        sets.permitted = sets.permitted & root_set | self.ambient_set;
        sets.effective =
            if self.user_ids.effective == 0 { sets.permitted } else { self.ambient_set };
        self.secure_bits &= !KEEP_CAPABILITIES_BIT;
    }
}
