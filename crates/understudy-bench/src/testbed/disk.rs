//! The state directory of a host, as a disk that can be emptied, rolled back, filled or hung.

use std::ffi::CString;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::mount::{MountFlags, UnmountFlags};

use super::network::Isolation;

/// A state directory.
pub struct Disk {
    path: PathBuf,
    is_mounted: bool,
}

impl Disk {
    /// Refers to the state directory at `path`.
    pub fn new(path: PathBuf) -> Self {
        Self { path, is_mounted: false }
    }

    /// Replaces the directory with an empty file system that is small enough to fill.
    pub fn mount_small_disk(&mut self, _: Isolation) -> Result<()> {
        rustix::mount::mount(
            "tmpfs",
            &self.path,
            "tmpfs",
            MountFlags::empty(),
            c"size=256m,mode=700",
        )
        .with_context(|| format!("mount a tmpfs on {}", self.path.display()))?;
        self.is_mounted = true;
        Ok(())
    }

    /// Removes everything in the directory.
    pub fn erase_content(&self) -> Result<()> {
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            let remove =
                if entry.file_type()?.is_dir() { fs::remove_dir_all } else { fs::remove_file };
            remove(entry.path()).with_context(|| format!("remove {}", entry.path().display()))?;
        }
        Ok(())
    }

    /// Restores the content that the directory had at the first call.
    pub fn restore_old_content(&self) -> Result<()> {
        let old_path = self.path.with_extension("old");
        if !old_path.exists() {
            return copy_directory(&self.path, &old_path);
        }
        self.erase_content()?;
        copy_directory(&old_path, &self.path)
    }

    /// Occupies all free space until the returned file is closed.
    pub fn fill_disk(&self) -> Result<File> {
        ensure!(self.is_mounted, "{} is not a file system of its own", self.path.display());
        let mut file = tempfile::tempfile_in(&self.path)?;
        let block = vec![0; 1 << 20];
        loop {
            match file.write_all(&block) {
                Ok(()) => {}
                Err(error) if error.kind() == io::ErrorKind::StorageFull => return Ok(file),
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Blocks every access to a path in the directory until the returned value is dropped. Files that
    /// are already open keep working. This process must have a mount namespace of its own.
    pub fn hang_disk(&self) -> Result<DiskHang> {
        let device = File::options().read(true).write(true).open("/dev/fuse");
        let device = device.context("open /dev/fuse, which a hung disk needs")?;
        let options = format!("fd={},rootmode=40700,user_id=0,group_id=0", device.as_raw_fd());
        rustix::mount::mount(
            "hung",
            &self.path,
            "fuse",
            MountFlags::empty(),
            &*CString::new(options)?,
        )
        .with_context(|| format!("mount a FUSE file system on {}", self.path.display()))?;
        Ok(DiskHang { path: self.path.clone(), _device: device })
    }
}

/// A FUSE file system that covers a state directory and answers no request. When it is dropped, the
/// blocked calls fail, as after the reset of a device, and the directory works again.
pub struct DiskHang {
    path: PathBuf,
    _device: File,
}

impl Drop for DiskHang {
    fn drop(&mut self) {
        if let Err(error) = rustix::mount::unmount(&self.path, UnmountFlags::DETACH) {
            eprintln!("cannot end the hang of {}: {error}", self.path.display());
        }
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        if self.is_mounted {
            // On failure the mount ends with the mount namespace of this process.
            _ = rustix::mount::unmount(&self.path, UnmountFlags::DETACH);
        }
    }
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    let status =
        Command::new("cp").arg("-aT").arg(source).arg(destination).status().context("run cp")?;
    ensure!(status.success(), "cannot copy {} to {}", source.display(), destination.display());
    Ok(())
}
