//! The identity of mounts. The status of a file stands for its content only on the mount on which it was read:
//! an image fixes inode numbers and times, and the next mount reuses its device number.

use std::ffi::OsString;
use std::os::fd::AsFd;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::fs::{AtFlags, CWD, Statx, StatxFlags};
use serde::{Deserialize, Serialize};

use crate::host_paths::convert_path;

const UNIQUE_MOUNT_ID: StatxFlags = StatxFlags::from_bits_retain(libc::STATX_MNT_ID_UNIQUE);

/// Identifies a mount until the next boot.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct MountId(u64);

fn read_status(directory: impl AsFd, path: &Path) -> io::Result<Statx> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::SYMLINK_NOFOLLOW | AtFlags::NO_AUTOMOUNT;
    Ok(rustix::fs::statx(directory, path, flags, UNIQUE_MOUNT_ID)?)
}

/// Returns the number that Linux gives to each new disk or medium, if `status` is of a file on a block device.
fn read_disk_sequence(status: &Statx) -> Option<u64> {
    let device = format!("/sys/dev/block/{}:{}", status.stx_dev_major, status.stx_dev_minor);
    // A partition has the number of its disk.
    let text = (fs::read_to_string(format!("{device}/diskseq")))
        .or_else(|_| fs::read_to_string(format!("{device}/../diskseq")));
    text.ok()?.trim().parse().ok()
}

impl MountId {
    /// Returns the mount of `path` in `directory`, or that of `directory` if `path` is empty.
    pub fn read_id(directory: impl AsFd, path: impl AsRef<Path>) -> io::Result<Self> {
        read_status(directory, path.as_ref()).map(|status| Self::from_status(&status))
    }

    fn from_status(status: &Statx) -> Self {
        match status.stx_mask & UNIQUE_MOUNT_ID.bits() {
            // Linux 6.7 has only an id of 31 bits, which it reuses.
            0 => Self(status.stx_mnt_id | read_disk_sequence(status).unwrap_or(0) << 32),
            _ => Self(status.stx_mnt_id),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Mount {
    path: Vec<u8>,
    id: MountId,
    /// The major and minor number of its block device, and the sequence number of the disk.
    disk: Option<(u32, u32, u64)>,
}

/// The mounts on which a scan has read its files.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MountTable {
    boot_id: String,
    /// Sorted by path, so the first is that of `/`.
    mounts: Vec<Mount>,
}

/// Decodes a path of `/proc/self/mountinfo`, in which each backslash starts three octal digits.
fn decode_mount_point(field: &[u8]) -> Option<PathBuf> {
    let mut parts = field.split(|&byte| byte == b'\\');
    let mut bytes = parts.next()?.to_vec();
    for part in parts {
        let (digits, rest) = part.split_at_checked(3)?;
        bytes.push(u8::from_str_radix(str::from_utf8(digits).ok()?, 8).ok()?);
        bytes.extend_from_slice(rest);
    }
    Some(OsString::from_vec(bytes).into())
}

impl MountTable {
    /// Reads the mount of `/`, and those whose paths are `is_selected`.
    pub fn read_table(is_selected: impl Fn(&Path) -> bool) -> io::Result<Self> {
        const MOUNT_POINT_INDEX: usize = 4;
        let text = fs::read("/proc/self/mountinfo")?;
        let fields = (text.split(|&byte| byte == b'\n'))
            .filter_map(|line| line.split(|&byte| byte == b' ').nth(MOUNT_POINT_INDEX));
        let paths = fields.filter_map(decode_mount_point).filter(|path| is_selected(path));
        let paths: std::collections::BTreeSet<_> = paths.chain(["/".into()]).collect();
        // A mount point without a status has no visible files.
        let read_mount = |path: &PathBuf| {
            let status = read_status(CWD, path).ok()?;
            let disk = read_disk_sequence(&status)
                .map(|sequence| (status.stx_dev_major, status.stx_dev_minor, sequence));
            let path = path.as_os_str().as_bytes().to_vec();
            Some(Mount { path, id: MountId::from_status(&status), disk })
        };
        Ok(Self {
            boot_id: fs::read_to_string("/proc/sys/kernel/random/boot_id")?,
            mounts: paths.iter().filter_map(read_mount).collect(),
        })
    }

    fn find_mount(&self, path: &Path) -> Option<&Mount> {
        self.mounts.iter().rfind(|mount| path.starts_with(convert_path(&mount.path)))
    }

    /// Returns whether `path` is on the same mount as in `previous`. Each mount namespace has its own ids, and
    /// systemd creates one at each start of a service, so between namespaces the disk decides.
    pub fn has_same_mount(&self, previous: &Self, path: &Path) -> bool {
        let get_root_id = |table: &Self| table.mounts.first().map(|mount| mount.id);
        let is_same_namespace = get_root_id(self) == get_root_id(previous);
        let mounts = self.find_mount(path).zip(previous.find_mount(path));
        self.boot_id == previous.boot_id
            && mounts.is_some_and(|(mount, previous)| match is_same_namespace {
                true => mount.id == previous.id,
                false => mount.disk.is_some() && mount.disk == previous.disk,
            })
    }

    /// Returns whether [`Self::has_same_mount`] holds for all paths.
    pub fn has_same_mounts(&self, previous: &Self) -> bool {
        let mut mounts = self.mounts.iter().chain(&previous.mounts);
        mounts.all(|mount| self.has_same_mount(previous, convert_path(&mount.path)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each mount is a path, an id and a disk sequence number.
    fn create_table(boot_id: &str, mounts: &[(&str, u64, Option<u64>)]) -> MountTable {
        let create_mount = |&(path, id, sequence): &(&str, u64, Option<u64>)| Mount {
            path: path.into(),
            id: MountId(id),
            disk: sequence.map(|sequence| (7, 0, sequence)),
        };
        MountTable { boot_id: boot_id.into(), mounts: mounts.iter().map(create_mount).collect() }
    }

    #[test]
    fn a_mount_is_the_same_only_within_one_boot_and_on_one_disk() {
        let previous = create_table("first", &[("/", 1, Some(1)), ("/usr/share", 2, Some(2))]);
        for (boot_id, mounts, expected) in [
            ("first", &[("/", 1, Some(1)), ("/usr/share", 2, Some(2))][..], [true, true]),
            ("second", &[("/", 1, Some(1)), ("/usr/share", 2, Some(2))], [false, false]),
            ("first", &[("/", 1, Some(1)), ("/usr/share", 3, Some(2))], [true, false]),
            ("first", &[("/", 1, Some(1))], [true, false]),
            ("first", &[("/", 5, Some(1)), ("/usr/share", 6, Some(2))], [true, true]),
            ("first", &[("/", 5, Some(1)), ("/usr/share", 6, Some(3))], [true, false]),
            ("first", &[("/", 5, Some(1)), ("/usr/share", 6, None)], [true, false]),
        ] {
            let table = create_table(boot_id, mounts);
            let actual = ["/usr/shared", "/usr/share/map"]
                .map(|path| table.has_same_mount(&previous, path.as_ref()));
            assert_eq!(actual, expected, "{table:?}");
            assert_eq!(table.has_same_mounts(&previous), expected == [true; 2], "{table:?}");
        }
    }

    #[test]
    fn decodes_the_escapes_of_a_mount_point() {
        assert_eq!(decode_mount_point(br"/a\040b\134040").unwrap(), Path::new(r"/a b\040"));
    }
}
