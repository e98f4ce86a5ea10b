//! Compares the answers of a later primary with the system index of the first one.
//!
//! The read path `/` has no bound, so the index covers only a part of it. A host serves the rest if it has
//! the same content for all the files outside the system trees that the match already holds. The match then
//! reads what it would have read if it had started on this host.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use understudy_protocol::files::{
    ContentReference, FileKind, FileMetadata, FileRequest, FileResult, InodeMetadata,
    SYSTEM_INDEX_PATH, VIRTUAL_DIRECTORIES,
};
use understudy_protocol::program::ProgramSpec;
use understudy_protocol::time::WallTime;

use super::{HostFiles, convert_path, get_path_errno};
use crate::Progress;
use crate::content_cache::{FileVersion, read_mount_table};
use crate::system_index::SystemIndex;
use crate::visibility::Access;

/// The bound on the paths that one primary logs as different, each once. Further ones are not logged.
const MAX_REPORTED_PATH_COUNT: usize = 1000;

/// The files that differ between any two hosts, and so say nothing about the versions of other files.
const HOST_IDENTITY_PATHS: [&str; 2] = ["/etc/machine-id", "/var/lib/dbus/machine-id"];

const STALE_INODE: InodeMetadata =
    InodeMetadata { change_delay_nanoseconds: 0, hard_links: None, is_stale: true };

/// Stands for a file that only the first primary had.
const MISSING_FILE: FileMetadata = FileMetadata {
    kind: FileKind::Regular,
    permissions: 0,
    size: 0,
    modified_seconds: 0,
    modified_nanoseconds: 0,
    inode: STALE_INODE,
};

#[derive(Debug)]
pub(super) struct SystemBaseline {
    pub index: ContentReference,
    match_name: String,
    started_at: WallTime,
    /// The files from earlier primaries that have not been found equal on this host.
    unverified_files: Mutex<Vec<HeldFile>>,
    /// The executable and the read paths, which only the first primary needs to have.
    declared_paths: Vec<PathBuf>,
    reported_paths: Mutex<BTreeSet<PathBuf>>,
}

impl SystemBaseline {
    /// Returns `None` for the first primary, whose `contents` have no index yet.
    pub fn new(
        program: &ProgramSpec,
        contents: &[ContentReference],
        match_name: String,
        started_at: WallTime,
    ) -> Option<Self> {
        let index =
            contents.iter().find(|content| content.path.starts_with(SYSTEM_INDEX_PATH))?.clone();
        let files = contents.iter().filter(|it| it.path.starts_with(b"/") && !it.is_tree());
        let declared_paths = program.read_paths.iter().chain([&program.program]);
        Some(Self {
            index,
            match_name,
            started_at,
            unverified_files: Mutex::new(
                files.map(|it| HeldFile { content: it.clone(), conflict: None }).collect(),
            ),
            declared_paths: declared_paths.map(PathBuf::from).collect(),
            reported_paths: Mutex::default(),
        })
    }
}

/// What a later primary refuses outside the index, because it has another version of a file that the match holds.
#[derive(Debug, Clone, Copy)]
enum Conflict {
    /// Lookups and listings succeed, so that the match can create files.
    Contents,
    /// The hosts differed before the match started, so even a missing name is in doubt.
    Everything,
}

#[derive(Debug)]
struct HeldFile {
    content: ContentReference,
    /// The result of the latest comparison, with the version that this host had then.
    conflict: Option<(Conflict, Option<FileVersion>)>,
}

/// Returns the ids, the device, the root and the mount point of each mount in `table` at or above `path`.
fn list_mounts<'a>(table: &'a [u8], path: &Path) -> Vec<Vec<&'a [u8]>> {
    let escape_byte = |byte: &u8| match byte {
        b' ' | b'\t' | b'\n' | b'\\' => format!("\\{byte:03o}").into_bytes(),
        _ => vec![*byte],
    };
    let path: Vec<_> = path.as_os_str().as_encoded_bytes().iter().flat_map(escape_byte).collect();
    (table.split(|byte| *byte == b'\n'))
        .map(|line| line.split(|byte| *byte == b' ').take(5).collect::<Vec<_>>())
        .filter(|fields| {
            fields.get(4).is_some_and(|it| convert_path(&path).starts_with(convert_path(it)))
        })
        .collect()
}

fn create_stale_result(request: &FileRequest) -> FileResult {
    match request {
        FileRequest::Metadata(_) => FileResult::Metadata(MISSING_FILE),
        _ => FileResult::Error(libc::ESTALE),
    }
}

/// The state for one request.
pub(super) struct Comparison<'a> {
    index: Arc<SystemIndex>,
    files: &'a HostFiles,
    baseline: &'a SystemBaseline,
}

impl<'a> Comparison<'a> {
    pub fn new(files: &'a HostFiles, baseline: &'a SystemBaseline) -> io::Result<Self> {
        let index = SystemIndex::load_index(&files.cache, &baseline.index)?;
        Ok(Self { index, files, baseline })
    }

    /// Returns the refusal of a `request` that the index does not cover, if a file that the match holds
    /// outside the system trees conflicts with it.
    pub fn check_request(
        &self,
        request: &FileRequest,
        progress: &Progress,
    ) -> io::Result<Option<FileResult>> {
        if !self.is_outside_index(request) {
            return Ok(None);
        }
        let mut files = self.baseline.unverified_files.lock().expect("lock is not poisoned");
        for index in (0..files.len()).rev() {
            let HeldFile { content, conflict } = &mut files[index];
            let path = convert_path(&content.path);
            let version = path.symlink_metadata().ok().as_ref().map(FileVersion::new);
            if conflict.is_none_or(|(_, known_version)| known_version != version) {
                *conflict = self.find_conflict(content, progress)?.map(|it| (it, version));
            }
            match (conflict.map(|it| it.0), request) {
                (None, _) => drop(files.swap_remove(index)),
                (Some(Conflict::Everything), _) | (_, FileRequest::Content(_)) => {
                    self.report_difference(path, "ESTALE outside the system index");
                    return Ok(Some(create_stale_result(request)));
                }
                (Some(Conflict::Contents), _) => {}
            }
        }
        Ok(None)
    }

    fn find_conflict(
        &self,
        file: &ContentReference,
        progress: &Progress,
    ) -> io::Result<Option<Conflict>> {
        let path = convert_path(&file.path);
        if HOST_IDENTITY_PATHS.iter().any(|identity| path == *identity)
            || self.files.visibility.is_in_system_tree(path)
        {
            return Ok(None);
        }
        progress.record_advance();
        let is_equal = self.files.open_path(&file.path).and_then(|(_, metadata)| {
            Ok(metadata.size == file.size
                && self.files.import_content(&file.path, progress)?.0 == *file)
        });
        let is_missing = match is_equal {
            Ok(true) => return Ok(None),
            Ok(false) => false,
            Err(error) => get_path_errno(error)? == libc::ENOENT,
        };
        let ancestors = path.ancestors().filter_map(|path| path.symlink_metadata().ok());
        let mut change_flags = ancestors.map(|metadata| {
            let change_time =
                Duration::new(metadata.ctime().max(0) as u64, metadata.ctime_nsec() as u32);
            WallTime(0) + change_time >= self.baseline.started_at
        });
        // The time of a removal is at most that of the nearest directory.
        let is_changed_since_start = change_flags.next() == Some(true);
        let is_declared = self.baseline.declared_paths.iter().any(|declared| declared == path);
        Ok(match (is_changed_since_start, is_declared) {
            // A deployment that renames a directory or a link leaves the change times of its files.
            (false, false) if change_flags.any(|is_changed| is_changed) => Some(Conflict::Contents),
            // A mount changes no time at all.
            (false, false)
                if list_mounts(&self.files.cache.initial_mount_table, path)
                    != list_mounts(&read_mount_table(), path) =>
            {
                Some(Conflict::Contents)
            }
            (false, false) => Some(Conflict::Everything),
            (true, true) => None,
            _ => (!is_missing).then_some(Conflict::Contents),
        })
    }

    /// Returns whether only a read path shows the subject of `request`, and the index does not describe it.
    fn is_outside_index(&self, request: &FileRequest) -> bool {
        let (path, visibility) = (convert_path(request.get_path()), &self.files.visibility);
        let directory = match request {
            FileRequest::Listing(_) | FileRequest::ListingAfter(..) => path,
            _ if self.index.contains_path(path) || visibility.is_system_path(path) => return false,
            _ => path.parent().unwrap_or(path),
        };
        !visibility.is_in_system_tree(directory)
            && !self.index.contains_listing(directory)
            && visibility.get_access(path) == Access::Full
    }

    /// Checks the `result` of this host. A listing has been checked while it was read.
    pub fn check_result(
        &self,
        request: &FileRequest,
        result: FileResult,
    ) -> io::Result<FileResult> {
        let path = convert_path(request.get_path());
        let is_indexed = self.index.contains_path(path);
        // The match asks for the content or the entries only of a path whose metadata it has.
        let is_known = !matches!(request, FileRequest::Metadata(_))
            && !VIRTUAL_DIRECTORIES.iter().any(|directory| path == *directory);
        let is_different = match &result {
            _ if !is_indexed && self.has_unknown_parent(path) => true,
            FileResult::Metadata(metadata) => {
                let mut metadata = metadata.clone();
                return Ok(match self.check_metadata(path, &mut metadata) {
                    true => FileResult::Metadata(metadata),
                    false => FileResult::Error(libc::ENOENT),
                });
            }
            FileResult::OpenedFile(file) if is_indexed => {
                !self.index.has_equal_content(path, file, &self.files.cache)?
            }
            FileResult::OpenedFile(file) => self.is_additional(path, &file.1),
            FileResult::Error(libc::ESTALE) => true,
            FileResult::Error(libc::ENOENT | libc::ENOTDIR | libc::EISDIR | libc::ELOOP) => {
                is_indexed || is_known && self.is_outside_index(request)
            }
            _ => false,
        };
        Ok(match result {
            _ if is_different => {
                self.report_difference(path, "ESTALE");
                create_stale_result(request)
            }
            // The match keeps the metadata that it has seen, and refuses content of another size.
            FileResult::OpenedFile(file) => FileResult::Content(file.0),
            result => result,
        })
    }

    /// Marks `metadata` if the first primary had another version, and returns whether it had `path` at all.
    pub fn check_metadata(&self, path: &Path, metadata: &mut FileMetadata) -> bool {
        if !self.index.contains_path(path) {
            let is_additional = self.is_additional(path, metadata);
            if is_additional {
                self.report_difference(path, "ENOENT");
            }
            return !is_additional;
        }
        if !self.index.has_equal_metadata(path, metadata) {
            self.report_difference(path, "ESTALE");
            metadata.inode = STALE_INODE;
        }
        true
    }

    /// Returns the entries that `directory` had on the first primary, each as a stale one. Gives `None` if
    /// they are unknown.
    pub fn list_stale_entries(&self, directory: &Path) -> Option<BTreeMap<&[u8], FileMetadata>> {
        let entries = self.index.iterate_listing(directory);
        let is_unknown = self.index.omits_entries(directory)
            && self.files.visibility.is_in_system_tree(directory);
        (!is_unknown).then(|| {
            entries.map(|(name, kind)| (name, FileMetadata { kind, ..MISSING_FILE })).collect()
        })
    }

    /// Returns whether the index would contain `path`, which it lacks, if the first primary had had it.
    fn is_additional(&self, path: &Path, metadata: &FileMetadata) -> bool {
        path.parent().is_some_and(|parent| {
            self.index.contains_listing(parent)
                || u32::from(metadata.permissions) & libc::S_IROTH != 0
                    && self.files.visibility.is_system_path(path)
                    && self.index.contains_path(parent)
        })
    }

    /// Returns whether the parent of `path` is a system directory whose entries on the first primary are
    /// unknown, because the scan omitted it or because it was created after the scan.
    fn has_unknown_parent(&self, path: &Path) -> bool {
        let visibility = &self.files.visibility;
        path.parent().filter(|parent| visibility.is_in_system_tree(parent)).is_some_and(|parent| {
            self.index.omits_entries(parent) || !self.index.contains_path(parent)
        })
    }

    pub fn report_difference(&self, path: &Path, errno: &str) {
        let mut paths = self.baseline.reported_paths.lock().expect("lock is not poisoned");
        if paths.len() == MAX_REPORTED_PATH_COUNT || !paths.insert(path.into()) {
            return;
        }
        tracing::warn!(
            name = self.baseline.match_name,
            ?path,
            errno,
            "a system file differs from that of the first primary of the match"
        );
    }
}
