//! The system tree of this host: its libraries and runtimes, hashed once for each version.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::ContentHash;

use crate::content_cache::copy_bytes;
use crate::host_paths::{convert_path, open_regular_file};
use crate::lazy_tree::{
    CheckDepth, MAX_STATUS_THREAD_COUNT, ScanStore, TreeScan, TreeScanner, UnchangedSubtrees,
    prepare_directory,
};
use crate::visibility::Visibility;
use crate::{ContentCache, HashProgress, LazyTree, Progress};

/// The bound on the entries of the system tree, whose index takes about 65 bytes for each.
const MAX_SYSTEM_ENTRY_COUNT: usize = 4_000_000;

/// Returns the directory in which the processes of this user share the hashes of files, or else `fallback`.
pub fn find_hash_directory(fallback: Option<PathBuf>) -> Option<PathBuf> {
    let cache_home = std::env::var_os("XDG_CACHE_HOME").map(PathBuf::from);
    let cache_home = (cache_home.filter(|path| path.is_absolute()))
        .or_else(|| Some(std::env::home_dir()?.join(".cache")));
    let candidates = [cache_home.map(|path| path.join("understudy")), fallback];
    candidates.into_iter().flatten().find(|directory| prepare_directory(directory))
}

/// One version of the system tree.
#[derive(Debug, Clone)]
pub struct SystemTree {
    pub(crate) visibility: Visibility,
    pub(crate) scan: Arc<TreeScan>,
    pub(crate) store: ScanStore,
}

impl SystemTree {
    /// Returns the index.
    pub fn get_tree(&self) -> &Arc<LazyTree> {
        &self.scan.tree
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("lock is not poisoned")
}

/// The latest version of the system tree, and when its latest comparisons with the host began.
#[derive(Debug, Clone)]
struct CheckedTree {
    tree: Arc<SystemTree>,
    files_checked_at: Option<Instant>,
    directories_checked_at: Option<Instant>,
}

/// The source of the system tree of this host.
#[derive(Debug)]
pub struct SystemFiles {
    /// The system paths, or `None` for those of Linux.
    system_paths: Option<Vec<PathBuf>>,
    hidden_paths: Vec<PathBuf>,
    store: ScanStore,
    /// Never held during I/O.
    latest: Mutex<Option<CheckedTree>>,
    /// Makes concurrent callers wait for one scan, which advances `progress`.
    scan_lock: Mutex<()>,
    progress: Arc<Progress>,
    /// The trees of other hosts and versions that matches use here, so that they share each index.
    open_trees: Mutex<HashMap<ContentHash, Weak<LazyTree>>>,
}

impl SystemFiles {
    /// No match sees `hidden_paths`. The hashes are stored in `hash_directory`. It does no I/O.
    pub fn new(hidden_paths: Vec<PathBuf>, hash_directory: Option<&Path>) -> Self {
        Self {
            system_paths: None,
            hidden_paths,
            store: ScanStore::new(hash_directory),
            latest: Mutex::default(),
            scan_lock: Mutex::default(),
            progress: Arc::default(),
            open_trees: Mutex::default(),
        }
    }

    /// Makes `system_paths` the only system directories.
    pub fn with_system_paths(self, system_paths: Vec<PathBuf>) -> Self {
        let store = self.store.create_sibling("system", system_paths.iter());
        Self { system_paths: Some(system_paths), store, ..self }
    }

    /// Returns the latest known version. It does no I/O.
    pub fn find_latest_tree(&self) -> Option<Arc<SystemTree>> {
        Some(lock_mutex(&self.latest).as_ref()?.tree.clone())
    }

    /// Returns a version whose files were all compared with those of the host at most `max_age` ago. It calls
    /// `report_progress` periodically while it hashes many files.
    pub fn capture_tree(
        &self,
        max_age: Duration,
        progress: &Progress,
        report_progress: &mut dyn FnMut(HashProgress),
    ) -> io::Result<Arc<SystemTree>> {
        self.check_tree(CheckDepth::Files, max_age, progress, report_progress)
    }

    /// Like [`Self::capture_tree`], but it only makes sure that no file has been added, removed or replaced.
    /// That is cheaper, and misses a write to an existing file.
    pub fn refresh_tree(
        &self,
        max_age: Duration,
        progress: &Progress,
        report_progress: &mut dyn FnMut(HashProgress),
    ) -> io::Result<Arc<SystemTree>> {
        self.check_tree(CheckDepth::Directories, max_age, progress, report_progress)
    }

    fn check_tree(
        &self,
        depth: CheckDepth,
        max_age: Duration,
        progress: &Progress,
        report_progress: &mut dyn FnMut(HashProgress),
    ) -> io::Result<Arc<SystemTree>> {
        let requested_at = Instant::now();
        let find_recent_tree = || {
            let latest = lock_mutex(&self.latest).clone()?;
            let checked_at = match depth {
                CheckDepth::Files => latest.files_checked_at,
                CheckDepth::Directories => latest.directories_checked_at,
            };
            (requested_at.saturating_duration_since(checked_at?) <= max_age).then_some(latest.tree)
        };
        if let Some(tree) = find_recent_tree() {
            return Ok(tree);
        }
        progress.set_dependency(&self.progress);
        let _guard = lock_mutex(&self.scan_lock);
        find_recent_tree().map_or_else(|| self.update_tree(depth, report_progress), Ok)
    }

    /// Returns whether [`Self::refresh_tree`] has work. It uses one thread, and delays no other caller.
    pub fn has_changed_directory(&self, progress: &Progress) -> bool {
        let scan = (self.find_latest_tree())
            .and_then(|tree| tree.scan.confirm_mounts(&tree.visibility.plan_system_tree()));
        !scan.is_some_and(|scan| {
            scan.compare_tree(CheckDepth::Directories, 1, progress).is_whole_tree()
        })
    }

    /// See [`Visibility::for_system`].
    pub(crate) fn create_visibility(&self, system_paths: Option<&[PathBuf]>) -> Visibility {
        let hidden_paths = self.hidden_paths.iter().map(PathBuf::as_path).chain(["/proc".as_ref()]);
        Visibility::for_system(system_paths, hidden_paths)
    }

    pub(crate) fn get_scan_store(&self) -> &ScanStore {
        &self.store
    }

    /// The caller holds `scan_lock`.
    fn update_tree(
        &self,
        depth: CheckDepth,
        report_progress: &mut dyn FnMut(HashProgress),
    ) -> io::Result<Arc<SystemTree>> {
        let (started_at, latest) = (Instant::now(), lock_mutex(&self.latest).clone());
        let visibility = self.create_visibility(self.system_paths.as_deref());
        let plan = visibility.plan_system_tree();
        let (previous, checked_at) = match latest {
            Some(latest) => (Some(latest.tree.scan.clone()), latest.files_checked_at),
            None => (self.store.load_scan().map(Arc::new), None),
        };
        let comparable = (previous.as_ref().and_then(|scan| scan.confirm_mounts(&plan)))
            .filter(|scan| scan.details.scope == visibility.hash_scope(&plan));
        let compare_tree = |depth| match &comparable {
            Some(scan) => scan.compare_tree(depth, MAX_STATUS_THREAD_COUNT, &self.progress),
            None => UnchangedSubtrees::default(),
        };
        let unchanged = compare_tree(depth);
        let (scan, files_checked_at) =
            match comparable.clone().filter(|_| unchanged.is_whole_tree()) {
                Some(scan) if depth == CheckDepth::Directories => (scan, checked_at),
                Some(scan) => (scan, Some(started_at)),
                None => {
                    let unchanged = match depth {
                        CheckDepth::Directories => compare_tree(CheckDepth::Files),
                        CheckDepth::Files => unchanged,
                    };
                    let scanner = TreeScanner {
                        visibility: &visibility,
                        plan: &plan,
                        store: &self.store,
                        previous: previous.as_deref(),
                        unchanged: &unchanged,
                        max_entry_count: MAX_SYSTEM_ENTRY_COUNT,
                        progress: &self.progress,
                    };
                    let scan = scanner.scan_tree(report_progress).map_err(|error| {
                        io::Error::other(format!("cannot hash the system directories: {error}"))
                    })?;
                    (Arc::new(scan), Some(started_at))
                }
            };
        let tree = Arc::new(SystemTree { visibility, scan, store: self.store.clone() });
        *lock_mutex(&self.latest) = Some(CheckedTree {
            tree: tree.clone(),
            files_checked_at,
            directories_checked_at: Some(started_at),
        });
        Ok(tree)
    }

    /// Returns the tree with `reference`, which is the latest version or has its index in `cache`.
    pub fn open_tree(
        &self,
        reference: &ContentReference,
        cache: &ContentCache,
    ) -> io::Result<Arc<LazyTree>> {
        let latest_tree = self.find_latest_tree().map(|tree| tree.get_tree().clone());
        let open_tree = lock_mutex(&self.open_trees).get(&reference.hash).and_then(Weak::upgrade);
        if let Some(tree) = latest_tree.filter(|it| it.get_reference() == reference).or(open_tree) {
            return Ok(tree);
        }
        let tree = Arc::new(LazyTree::from_index(cache.read_entry(&reference.hash)?));
        let mut open_trees = lock_mutex(&self.open_trees);
        open_trees.retain(|_, tree| tree.strong_count() > 0);
        let shared_tree = open_trees.entry(reference.hash).or_insert_with(|| Arc::downgrade(&tree));
        Ok(shared_tree.upgrade().unwrap_or(tree))
    }

    /// Opens the file at the path of `content`, if the latest version lists it. The caller verifies its bytes.
    pub fn open_original(&self, content: &ContentReference) -> Option<File> {
        self.find_latest_tree()?.scan.find_file(content)?;
        open_regular_file(convert_path(&content.path)).ok()
    }

    /// Returns whether [`Self::open_original`] gives the bytes of `content`. It copies nothing.
    pub fn verify_original(&self, content: &ContentReference, progress: &Progress) -> bool {
        let mut hasher = blake3::Hasher::new();
        self.open_original(content).is_some_and(|file| {
            copy_bytes(file.take(content.size), &mut hasher, progress).is_ok()
                && ContentHash(hasher.finalize().into()) == content.hash
        })
    }

    /// Like [`ContentCache::import_original`]. If the latest version wrongly lists `content`, the next
    /// one hashes that file again.
    pub fn import_original(
        &self,
        content: &ContentReference,
        cache: &ContentCache,
        progress: &Progress,
    ) -> io::Result<bool> {
        let is_imported = cache.import_original(content, progress)?;
        let latest = self.find_latest_tree().filter(|_| !is_imported);
        if let Some(latest) = latest
            && let Some(scan) = latest.scan.distrust_file(content)
        {
            self.store.distrust_file(content);
            let tree = SystemTree { scan: Arc::new(scan), ..SystemTree::clone(&latest) };
            *lock_mutex(&self.latest) = Some(CheckedTree {
                tree: Arc::new(tree),
                files_checked_at: None,
                directories_checked_at: None,
            });
        }
        Ok(is_imported)
    }
}
