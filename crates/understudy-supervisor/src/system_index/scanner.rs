//! Keeps the index of the system files of this host current.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::ContentHash;

use super::walk::{ContentFingerprints, Scan, Walk};
use crate::visibility::Visibility;
use crate::{ContentCache, MAX_VERIFICATION_AGE, Progress};

/// The pause before each background scan.
const REFRESH_INTERVAL: Duration = Duration::from_secs(300);

/// The bound on the scopes whose scans stay in memory. A further one evicts the least recently used.
const MAX_SCOPE_COUNT: usize = 4;

/// The bounds on the time and memory of one scan. It lists shallow directories first. A directory that
/// exceeds a bound is omitted, and a later primary gives `ESTALE` for everything in it.
#[derive(Debug, Clone, Copy)]
pub(crate) struct ScanLimits {
    pub entry_count: usize,
    pub entry_count_per_directory: usize,
    pub directory_count: usize,
    pub name_bytes: usize,
    /// Further generated files are treated as those of a package.
    pub generated_file_count: usize,
    /// A start hashes the most recently changed files, up to this count and `hashed_bytes`.
    pub hashed_file_count: usize,
    pub hashed_bytes: u64,
}

pub(crate) const SCAN_LIMITS: ScanLimits = ScanLimits {
    entry_count: 1_000_000,
    entry_count_per_directory: 250_000,
    directory_count: 150_000,
    name_bytes: 32 << 20,
    generated_file_count: 100_000,
    hashed_file_count: 5_000,
    hashed_bytes: 128 << 20,
};

/// The scans for the matches that declare the same system directories.
#[derive(Debug, Default)]
struct Scope {
    declared_trees: Vec<PathBuf>,
    /// The latest scan, and when its latest comparison with the files of the host began. The lock makes
    /// concurrent starts wait for one scan, which advances `progress`.
    scan: Mutex<Option<(Scan, Instant)>>,
    contents: Mutex<Arc<ContentFingerprints>>,
    progress: Arc<Progress>,
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("lock is not poisoned")
}

/// The source of the system index for the matches that start on this host.
#[derive(Debug)]
pub struct SystemScanner {
    /// The system paths, or `None` for those of this host.
    system_paths: Option<Vec<PathBuf>>,
    hidden_paths: Vec<PathBuf>,
    limits: ScanLimits,
    scopes: Mutex<VecDeque<Arc<Scope>>>,
}

impl SystemScanner {
    /// Creates a scanner that omits `hidden_paths`. It does no I/O.
    pub fn new(hidden_paths: Vec<PathBuf>) -> Self {
        Self { system_paths: None, hidden_paths, limits: SCAN_LIMITS, scopes: Mutex::default() }
    }

    /// Like [`Self::new`] for a host whose only system directories are `system_paths`.
    #[cfg(test)]
    pub(crate) fn with_system_paths(system_paths: Vec<PathBuf>, limits: ScanLimits) -> Self {
        Self { system_paths: Some(system_paths), limits, ..Self::new(Vec::new()) }
    }

    /// Starts a thread that hashes the contents of the system files, until the scanner is dropped.
    pub fn start_refreshing(self: &Arc<Self>) -> io::Result<()> {
        let scanner = Arc::downgrade(self);
        let refresh_periodically = move || {
            loop {
                thread::sleep(REFRESH_INTERVAL);
                let Some(scanner) = scanner.upgrade() else { return };
                if let Err(error) = scanner.refresh_index() {
                    tracing::warn!(%error, "cannot hash the system files");
                }
            }
        };
        thread::Builder::new().name("system-index".into()).spawn(refresh_periodically).map(drop)
    }

    /// Puts the index of the current system files, and of the system directories `declared_trees`, into `cache`.
    pub fn capture_index(
        &self,
        declared_trees: &[PathBuf],
        cache: &Arc<ContentCache>,
        progress: &Progress,
    ) -> io::Result<ContentReference> {
        let (requested_at, scope) = (Instant::now(), self.select_scope(declared_trees));
        progress.set_dependency(&scope.progress);
        let mut latest = lock_mutex(&scope.scan);
        let started_at = Instant::now();
        let current = match latest.take() {
            Some((scan, verified_at)) if verified_at >= requested_at => (scan, verified_at),
            Some((scan, _)) if scan.is_current(&scope.progress) => (scan, started_at),
            _ => (self.scan_files(&scope, false, &scope.progress)?, started_at),
        };
        let bytes = &latest.insert(current).0.index;
        let index = ContentReference {
            hash: ContentHash(blake3::hash(bytes).into()),
            size: bytes.len() as u64,
            path: ContentReference::encode_system_index_path(declared_trees),
        };
        if !cache.verify_content(&index, MAX_VERIFICATION_AGE, progress)? {
            let mut writer = cache.begin_insert(&index)?;
            writer.write_all(bytes)?;
            writer.finish_insert()?;
        }
        Ok(index)
    }

    pub(crate) fn refresh_index(&self) -> io::Result<()> {
        self.select_scope(&[]);
        let scopes = lock_mutex(&self.scopes).clone();
        for scope in scopes {
            let started_at = Instant::now();
            let scan = self.scan_files(&scope, true, &Progress::default())?;
            *lock_mutex(&scope.scan) = Some((scan, started_at));
        }
        Ok(())
    }

    /// Returns the scope of `declared_trees`, and counts that as a use.
    fn select_scope(&self, declared_trees: &[PathBuf]) -> Arc<Scope> {
        let mut scopes = lock_mutex(&self.scopes);
        let index = scopes.iter().position(|scope| scope.declared_trees == declared_trees);
        let scope = index.and_then(|index| scopes.remove(index)).unwrap_or_else(|| {
            Arc::new(Scope { declared_trees: declared_trees.to_vec(), ..Scope::default() })
        });
        scopes.truncate(MAX_SCOPE_COUNT - 1);
        scopes.push_front(scope.clone());
        scope
    }

    fn scan_files(
        &self,
        scope: &Scope,
        is_background: bool,
        progress: &Progress,
    ) -> io::Result<Scan> {
        let hidden_paths = self.hidden_paths.iter().map(PathBuf::as_path);
        let visibility = Visibility::for_system(self.system_paths.as_deref(), hidden_paths)
            .with_declared_trees(&scope.declared_trees);
        let known_contents: Vec<_> = (lock_mutex(&self.scopes).iter())
            .map(|scope| lock_mutex(&scope.contents).clone())
            .collect();
        let walk = Walk::new(&visibility, &known_contents, self.limits, is_background, progress);
        let (scan, contents) = walk.scan_files()?;
        *lock_mutex(&scope.contents) = Arc::new(contents);
        Ok(scan)
    }
}
