//! The directory of one match.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use understudy_protocol::ids::MatchId;

pub(super) const NAME_FILE_NAME: &str = "name";

pub(super) struct Directory {
    pub match_id: MatchId,
    pub path: PathBuf,
    /// A later run of the agent finds the record of the match by this name.
    pub match_name: OnceLock<String>,
    is_name_synced: AtomicBool,
}

impl Directory {
    pub fn new(match_id: MatchId, path: PathBuf) -> Self {
        Self { match_id, path, match_name: OnceLock::new(), is_name_synced: AtomicBool::new(false) }
    }

    pub fn create_directory(&self) -> io::Result<()> {
        create_private_directory(&self.path)?;
        self.write_name()
    }

    fn write_name(&self) -> io::Result<()> {
        let path = self.path.join(NAME_FILE_NAME);
        match self.match_name.get() {
            Some(name) if fs::read(&path).ok().as_deref() != Some(name.as_bytes()) => {
                // A truncation to 0 could undo what a concurrent call has written and synced.
                let file = File::options().write(true).create(true).truncate(false).open(path)?;
                self.is_name_synced.store(false, SeqCst);
                file.write_all_at(name.as_bytes(), 0)?;
                file.set_len(name.len() as u64)
            }
            _ => Ok(()),
        }
    }

    /// Makes the name of the match, the names of the files, and that of the directory durable.
    pub fn sync_entries(&self) -> io::Result<()> {
        // A full disk that refuses the name can still sync the chunks that it has.
        if self.match_name.get().is_some()
            && self.write_name().is_ok()
            && !self.is_name_synced.load(SeqCst)
        {
            File::open(self.path.join(NAME_FILE_NAME))?.sync_data()?;
            self.is_name_synced.store(true, SeqCst);
        }
        self.path.ancestors().take(2).try_for_each(|path| File::open(path)?.sync_all())
    }

    /// Returns the free and the total bytes of the disk, unless its file system has no size.
    pub fn measure_space(&self) -> Option<(u64, u64)> {
        let disk = rustix::fs::statvfs(self.path.parent()?).ok().filter(|it| it.f_blocks > 0)?;
        Some([disk.f_bavail, disk.f_blocks].map(|count| count.saturating_mul(disk.f_frsize)).into())
    }
}

/// Creates `path` and its missing ancestors, accessible to the owner only.
pub(super) fn create_private_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// Returns the sorted names in the directory `path`. It has none if it does not exist.
pub(super) fn list_file_names(path: &Path) -> io::Result<Vec<String>> {
    let entries = match fs::read_dir(path) {
        Err(error) if is_absence(&error) => return Ok(Vec::new()),
        result => result?,
    };
    let mut names = Vec::new();
    for entry in entries {
        names.extend(entry?.file_name().into_string());
    }
    names.sort();
    Ok(names)
}

pub(super) fn is_absence(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory)
}

/// Parses a number as identifiers are formatted.
pub(super) fn parse_identifier(text: &str) -> Option<u64> {
    u64::from_str_radix(text, 16).ok().filter(|number| format!("{number:016x}") == text)
}

/// Removes `root` recursively. Release 0.2.0 unpacks directories with the modes that the match gave them.
pub(super) fn remove_directory(root: &Path) -> io::Result<()> {
    match fs::remove_dir_all(root) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
        result => return result,
    }
    let mut directories = vec![root.to_owned()];
    while let Some(directory) = directories.pop() {
        fs::set_permissions(&directory, fs::Permissions::from_mode(0o700))?;
        for entry in fs::read_dir(&directory)? {
            let entry = entry?;
            if entry.file_type()?.is_dir() {
                directories.push(entry.path());
            }
        }
    }
    fs::remove_dir_all(root)
}
