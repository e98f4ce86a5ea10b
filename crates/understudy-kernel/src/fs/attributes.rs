//! Permissions, owners and times.

use understudy_protocol::files::Owner;
use understudy_protocol::log::MachineVersion;

use super::node::{NodeId, Timestamp, convert_wall_time};
use super::resolve::{Location, Target};
use crate::context::Context;
use crate::failure::*;

/// The layout of the two times of `utime`, `utimes` and `utimensat`.
#[derive(Debug, Clone, Copy)]
pub(crate) enum TimesFormat {
    Seconds,
    Timevals,
    Timespecs,
}

impl Context<'_> {
    pub fn handle_access(&mut self, target: Target, mode: i32) -> SyscallResult {
        check_condition(mode & !0o7 == 0, EINVAL)?;
        let (id, _) = self.resolve_target(target)?;
        self.kernel.file_system.check_access(id, mode).map(|()| 0)
    }

    fn resolve_owned_target(&mut self, target: Target) -> SyscallResult<(NodeId, Location)> {
        let (id, location) = self.resolve_changed_target(target)?;
        check_condition(self.kernel.file_system.acts_as_owner(id), EPERM)?;
        Ok((id, location))
    }

    fn resolve_changed_target(&mut self, target: Target) -> SyscallResult<(NodeId, Location)> {
        if let Target::Descriptor(descriptor) = target
            && self.kernel.machine_version >= MachineVersion::Third
        {
            self.kernel.get_file(descriptor)?;
        }
        self.resolve_target(target)
    }

    /// Sets the change time of `id`, and reports inotify `event`.
    fn record_attribute_change(&mut self, location: &Location, id: NodeId, event: u32) {
        self.kernel.file_system.nodes[id].mark_changed(self.guest.get_wall_time());
        self.kernel.report_node_change(location, id, event);
    }

    pub fn handle_chmod(&mut self, target: Target, mode: u32) -> SyscallResult {
        let (id, location) = self.resolve_owned_target(target)?;
        if self.kernel.file_system.nodes[id].permissions != mode as u16 & 0o7777 {
            self.prepare_attribute_change(&location, id)?;
        }
        self.kernel.file_system.nodes[id].permissions = mode as u16 & 0o7777;
        self.record_attribute_change(&location, id, libc::IN_ATTRIB);
        Ok(0)
    }

    pub fn handle_chown(&mut self, target: Target, user_id: i32, group_id: i32) -> SyscallResult {
        if (user_id, group_id) == (-1, -1) {
            let (id, _) = self.resolve_target(target)?;
            self.kernel.file_system.nodes[id].mark_changed(self.guest.get_wall_time());
            return Ok(0);
        }
        let (id, location) = self.resolve_owned_target(target)?;
        let current = self.kernel.file_system.nodes[id].owner;
        let select_id =
            |requested, current| if requested == -1 { current } else { requested as u32 };
        let owner = Owner {
            user_id: select_id(user_id, current.user_id),
            group_id: select_id(group_id, current.group_id),
        };
        self.kernel.file_system.change_owner(id, owner)?;
        if self.kernel.machine_version >= MachineVersion::Third {
            self.record_attribute_change(&location, id, libc::IN_ATTRIB);
        }
        Ok(0)
    }

    pub fn set_times(
        &mut self,
        target: Target,
        address: u64,
        format: TimesFormat,
    ) -> SyscallResult {
        let times: [Timestamp; 2] = match format {
            _ if address == 0 => [[0, libc::UTIME_NOW]; 2],
            TimesFormat::Seconds => {
                self.read_value::<[i64; 2]>(address)?.map(|seconds| [seconds, 0])
            }
            TimesFormat::Timevals => self
                .read_value::<[Timestamp; 2]>(address)?
                .map(|[seconds, microseconds]| [seconds, microseconds.saturating_mul(1000)]),
            TimesFormat::Timespecs => self.read_value(address)?,
        };
        let event = match times.map(|[_, nanoseconds]| nanoseconds != libc::UTIME_OMIT) {
            _ if self.kernel.machine_version < MachineVersion::Third => libc::IN_ATTRIB,
            [true, true] => libc::IN_ATTRIB,
            [true, false] => libc::IN_ACCESS,
            [false, true] => libc::IN_MODIFY,
            [false, false] => return Ok(0),
        };
        let (id, location) = self.resolve_changed_target(target)?;
        let file_system = &self.kernel.file_system;
        if !file_system.acts_as_owner(id) {
            // Every user with write permission may set both times to the present.
            let is_present = times.iter().all(|time| time[1] == libc::UTIME_NOW);
            check_condition(file_system.has_image && is_present, EPERM)?;
            file_system.check_access(id, libc::W_OK)?;
        }
        let now = convert_wall_time(self.guest.get_wall_time());
        let select_time = |requested: Timestamp, current: Timestamp| match requested[1] {
            libc::UTIME_NOW => Ok(now),
            libc::UTIME_OMIT => Ok(current),
            0..1_000_000_000 => Ok(requested),
            _ => Err(EINVAL),
        };
        let node = &self.kernel.file_system.nodes[id];
        let accessed = select_time(times[0], node.accessed.unwrap_or(node.modified))?;
        let modified = select_time(times[1], node.modified)?;
        if modified != node.modified {
            self.prepare_attribute_change(&location, id)?;
        }
        if !matches!(times[1], [_, libc::UTIME_NOW | libc::UTIME_OMIT]) {
            // The write-back of earlier stores must not replace an explicit time.
            self.kernel.file_system.detect_mapped_changes(self.guest, id, 0..u64::MAX);
        }
        let node = &mut self.kernel.file_system.nodes[id];
        (node.accessed, node.modified) = (Some(accessed), modified);
        self.record_attribute_change(&location, id, event);
        Ok(0)
    }
}
