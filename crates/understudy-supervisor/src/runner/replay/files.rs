//! Finding the files that a recorded match has read on this host.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use understudy_protocol::files::index::TreeIndex;
use understudy_protocol::files::{ContentReference, FileResult, pack};
use understudy_protocol::ids::ContentHash;

use super::ReplayError;
use crate::runner::RunnerError;
use crate::{ContentCache, Progress};

#[derive(Default)]
struct State {
    /// The bytes of the index that the next declaration names.
    index: Vec<u8>,
    /// The declared files with each hash. They are imported only when the process opens them.
    declared_files: HashMap<ContentHash, Vec<ContentReference>>,
    /// The hashes of the packs that hold the declared file with each hash.
    pack_hashes: HashMap<ContentHash, Vec<ContentHash>>,
    missing_file: Option<ContentReference>,
}

pub(super) struct ReplayFiles {
    cache: Arc<ContentCache>,
    directories: Vec<PathBuf>,
    state: Mutex<State>,
}

fn describe_missing_file(reference: &ContentReference) -> ReplayError {
    let path = OsStr::from_bytes(&reference.path).into();
    ReplayError::MissingContent { path, hash: reference.hash }
}

impl ReplayFiles {
    pub fn new(cache: Arc<ContentCache>, directories: Vec<PathBuf>) -> Self {
        Self { cache, directories, state: Mutex::default() }
    }

    /// Provides the content that the recorded `result` names.
    pub fn apply_result(&self, result: &FileResult) -> Result<(), ReplayError> {
        let mut state = self.lock_state();
        let declared_files = match (result, result.get_content()) {
            (FileResult::IndexPart(bytes), _) => {
                state.index.extend(bytes);
                return Ok(());
            }
            (FileResult::Content(_) | FileResult::OpenedFile(_), Some(file))
                if !self.import_file(file) =>
            {
                return Err(describe_missing_file(file));
            }
            (FileResult::Declaration(_), Some(tree)) if tree.is_tree() => {
                let index = std::mem::take(&mut state.index);
                self.insert_index(tree, &index, &mut state).map_err(RunnerError::HostFile)?
            }
            (FileResult::Declaration(_), Some(file)) => vec![file.clone()],
            _ => return Ok(()),
        };
        for file in declared_files {
            state.declared_files.entry(file.hash).or_default().push(file);
        }
        Ok(())
    }

    /// Imports the declared file with `hash`, or remembers that this host lacks it.
    pub fn import_declared_file(&self, hash: &ContentHash) {
        let mut state = self.lock_state();
        if let Some(files) = state.declared_files.get(hash)
            && !files.iter().any(|file| self.import_file(file))
            && !self.import_from_packs(&files[0], &state)
        {
            state.missing_file = files.first().cloned();
        }
    }

    /// Returns the error for a declared file that the process has asked for in vain.
    pub fn find_missing_file(&self) -> Option<ReplayError> {
        self.lock_state().missing_file.as_ref().map(describe_missing_file)
    }

    /// Puts `index` in the cache, and returns its files.
    fn insert_index(
        &self,
        tree: &ContentReference,
        index: &[u8],
        state: &mut State,
    ) -> io::Result<Vec<ContentReference>> {
        let mut writer = self.cache.begin_insert(tree)?;
        writer.write_all(index)?;
        writer.finish_insert()?;
        let files = TreeIndex(index).list_files(&tree.path);
        let files = files.ok_or_else(|| io::Error::other("a recorded index is malformed"))?;
        let packs = TreeIndex(index).list_packs().unwrap_or_default();
        for file in &files {
            if let Some((hash, _)) = file.pack_index.and_then(|index| packs.get(index as usize)) {
                state.pack_hashes.entry(file.content.hash).or_default().push(*hash);
            }
        }
        Ok(files.into_iter().map(|file| file.content).collect())
    }

    /// Imports `member` from a pack in one of the directories. A content cache has small files only in packs.
    fn import_from_packs(&self, member: &ContentReference, state: &State) -> bool {
        let pack_hashes = state.pack_hashes.get(&member.hash).into_iter().flatten();
        pack_hashes
            .flat_map(|hash| {
                self.directories.iter().map(|directory| directory.join(hash.to_string()))
            })
            .any(|pack_path| self.import_member(&pack_path, member).is_ok())
    }

    fn import_member(&self, pack_path: &Path, member: &ContentReference) -> io::Result<()> {
        let mut file = File::open(pack_path)?;
        let offset = pack::read_member_offset(&file, &member.hash)?;
        file.seek(SeekFrom::Start(offset))?;
        let mut writer = self.cache.begin_insert(member)?;
        io::copy(&mut file.take(member.size), &mut writer)?;
        writer.finish_insert()
    }

    fn import_file(&self, reference: &ContentReference) -> bool {
        let path = Path::new(OsStr::from_bytes(&reference.path));
        let hash_name = reference.hash.to_string();
        let names = [
            Path::new(&hash_name),
            Path::new(path.file_name().unwrap_or_default()),
            path.strip_prefix("/").unwrap_or(path),
        ];
        let alternatives =
            self.directories.iter().flat_map(|directory| names.map(|name| directory.join(name)));
        [path.to_owned()].into_iter().chain(alternatives).any(|candidate| {
            let path = candidate.into_os_string().into_vec();
            let candidate = ContentReference { path, ..*reference };
            self.cache.import_original(&candidate, &Progress::default()).unwrap_or(false)
        })
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("lock is not poisoned")
    }
}
