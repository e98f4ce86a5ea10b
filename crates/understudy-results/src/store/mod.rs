//! The results on the disk of one host: the directory `results/ID/` for each match.
//!
//! An append only fills a buffer. One thread writes the buffers, and another syncs them. Further threads
//! write those of streams that grow too fast for that.

mod archive;
mod archive_set;
mod buffer;
mod chunk;
mod copy;
mod directory;
mod expiry_log;
mod import;
mod plain_file;
mod stream;

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak, mpsc};
use std::thread;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use understudy_protocol::ids::MatchId;

pub use self::archive::{ArchiveWriter, DigestWriter};
pub use self::copy::MatchCopy;
use self::directory::{Directory, create_private_directory, list_file_names, parse_identifier};
pub use self::expiry_log::ExpiryLog;
use crate::{Order, Stream};

/// The most bytes that one read returns.
pub const MAX_READ_BYTES: u64 = 1 << 20;

/// The appends of this interval share a chunk and a write.
const WRITE_INTERVAL: Duration = Duration::from_millis(20);
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);

/// Hashing limits a thread to less than the shards of a host can release together.
const FLOOD_THREAD_COUNT: usize = 8;

type WriteQueue = mpsc::Sender<Arc<MatchCopy>>;
type Copies = RwLock<HashMap<MatchId, Arc<MatchCopy>>>;

/// The copies on one host.
pub struct Store {
    root: PathBuf,
    /// The directory of earlier releases, which never open `root`.
    legacy_root: PathBuf,
    copies: Arc<Copies>,
    buffered_byte_count: Arc<AtomicUsize>,
    /// It has at most one entry for each copy.
    write_queue: WriteQueue,
    /// It has the same bound.
    flood_queue: Arc<WriteQueue>,
    expiry_log: ExpiryLog,
}

fn run_writer(queue: mpsc::Receiver<Arc<MatchCopy>>) {
    while let Ok(first_copy) = queue.recv() {
        thread::sleep(WRITE_INTERVAL);
        for copy in [first_copy].into_iter().chain(queue.try_iter()).collect::<Vec<_>>() {
            copy.is_queued.store(false, Ordering::SeqCst);
            copy.write_buffers();
        }
    }
}

fn queue_flood(queue: &WriteQueue, copy: &Arc<MatchCopy>) {
    if copy.is_flooded() && !copy.is_flood_queued.swap(true, Ordering::SeqCst) {
        // The writers end only when the store is dropped.
        let _ = queue.send(copy.clone());
    }
}

fn run_flood_writer(receiver: &Mutex<mpsc::Receiver<Arc<MatchCopy>>>, queue: &Weak<WriteQueue>) {
    loop {
        let Ok(copy) = receiver.lock().recv() else { return };
        copy.write_buffers();
        // Clearing it earlier would let one copy occupy all threads.
        copy.is_flood_queued.store(false, Ordering::SeqCst);
        queue.upgrade().inspect(|queue| queue_flood(queue, &copy));
    }
}

fn run_maintenance(copies: Weak<Copies>) {
    while let Some(copies) = copies.upgrade().map(|it| Vec::from_iter(it.read().values().cloned()))
    {
        copies.into_iter().for_each(|copy| copy.maintain_streams());
        thread::sleep(MAINTENANCE_INTERVAL);
    }
}

impl Store {
    /// Opens the store in `state_directory`. It reads only the names of the directories.
    pub fn open_store(state_directory: &Path) -> io::Result<Self> {
        let (root, copies) = (state_directory.join("results"), Arc::<Copies>::default());
        create_private_directory(&root)?;
        let ((write_queue, receiver), weak_copies) = (mpsc::channel(), Arc::downgrade(&copies));
        thread::Builder::new().name("results-write".into()).spawn(|| run_writer(receiver))?;
        thread::Builder::new()
            .name("results-sync".into())
            .spawn(|| run_maintenance(weak_copies))?;
        let (sender, receiver) = mpsc::channel();
        let flood_queue = Arc::new(sender);
        for receiver in std::iter::repeat_n(Arc::new(Mutex::new(receiver)), FLOOD_THREAD_COUNT) {
            let builder = thread::Builder::new().name("results-flood".into());
            let queue = Arc::downgrade(&flood_queue);
            builder.spawn(move || run_flood_writer(&receiver, &queue))?;
        }
        let legacy_root = state_directory.join("matches");
        let store = Self {
            root,
            legacy_root,
            copies,
            buffered_byte_count: Arc::default(),
            write_queue,
            flood_queue,
            expiry_log: ExpiryLog::new(state_directory),
        };
        store.open_stored_copies().map(|()| store)
    }

    /// Returns the directory of the store.
    pub fn get_root(&self) -> &Path {
        &self.root
    }

    /// Returns the log of the matches whose copies were deleted after their records.
    pub fn get_expiry_log(&self) -> &ExpiryLog {
        &self.expiry_log
    }

    /// Returns the copy of `match_id`, which is empty if the host has nothing of it. It does no I/O.
    pub fn open_copy(&self, match_id: MatchId) -> Arc<MatchCopy> {
        self.insert_copy(match_id, false)
    }

    fn insert_copy(&self, match_id: MatchId, is_stored: bool) -> Arc<MatchCopy> {
        if let Some(copy) = self.find_copy(match_id) {
            return copy;
        }
        let create_copy = || {
            let [path, legacy_path] =
                [&self.root, &self.legacy_root].map(|it| it.join(match_id.to_string()));
            let directory = Directory::new(match_id, path);
            Arc::new(MatchCopy::new(directory, legacy_path, &self.buffered_byte_count, is_stored))
        };
        self.copies.write().entry(match_id).or_insert_with(create_copy).clone()
    }

    /// Returns the copy of `match_id` if it is open.
    pub fn find_copy(&self, match_id: MatchId) -> Option<Arc<MatchCopy>> {
        self.copies.read().get(&match_id).cloned()
    }

    /// Returns the open copies.
    pub fn list_copies(&self) -> Vec<Arc<MatchCopy>> {
        self.copies.read().values().cloned().collect()
    }

    /// Opens the copy of each match that has a directory.
    pub fn open_stored_copies(&self) -> io::Result<()> {
        let names = [list_file_names(&self.root)?, list_file_names(&self.legacy_root)?].concat();
        let ids: BTreeSet<_> = names.iter().filter_map(|name| parse_identifier(name)).collect();
        ids.into_iter().for_each(|id| drop(self.insert_copy(MatchId(id), true)));
        Ok(())
    }

    /// Adds committed `bytes` at `offset` of `stream`, and waits for no disk. Beyond the bound on buffers they
    /// are dropped, and the copy requests a repair.
    pub fn append_bytes(&self, match_id: MatchId, stream: Stream, offset: u64, bytes: &[u8]) {
        let copy = self.open_copy(match_id);
        if !copy.streams[stream as usize].append_bytes(offset, bytes) && copy.request_repair() {
            tracing::error!(%match_id, ?stream, offset, "the disk is too slow; this copy has a gap");
        }
        queue_flood(&self.flood_queue, &copy);
        self.queue_write(copy);
    }

    /// Notes what `order` says about the copies of other hosts than `own_name`. It does no I/O.
    pub fn record_order(&self, copy: &Arc<MatchCopy>, order: &Order, own_name: &str) {
        copy.record_order(order, own_name);
        if order.saved_lengths != [0; 2] {
            self.queue_write(copy.clone());
        }
    }

    fn queue_write(&self, copy: Arc<MatchCopy>) {
        if !copy.is_queued.swap(true, Ordering::SeqCst) {
            // The writer ends only when the store is dropped.
            let _ = self.write_queue.send(copy);
        }
    }

    /// Deletes all results of `match_id` from the memory and the disk, also those of earlier releases.
    pub fn remove_copy(&self, match_id: MatchId) -> io::Result<()> {
        let result = self.open_copy(match_id).remove_files();
        self.copies.write().remove(&match_id);
        result
    }
}
