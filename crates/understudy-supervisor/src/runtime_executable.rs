//! The executables of match processes: that of this release, and those that matches have brought.
//!
//! They are held in memory, so that a hung disk cannot delay the start of a process.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::ptr::null_mut;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use rustix::fs::{MemfdFlags, SealFlags};
use rustix::mm::{MapFlags, ProtFlags, mmap, mmap_anonymous, munmap};
use understudy_protocol::ids::ContentHash;

const HUGE_PAGE_BYTES: usize = 2 << 20;
const RUNTIME_NAME: &str = "understudy-runtime";
static EMBEDDED_BYTES: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/understudy-runtime"));

/// One build of the runtime. A match uses the same one on every host, for its whole life.
pub struct RuntimeExecutable {
    hash: ContentHash,
    file: File,
}

/// Moves the first `length` bytes of `file` to huge pages, whatever `shmem_enabled` is unless it is `deny`.
/// Each process then needs one TLB entry for each 2 MiB of code. After an error it only runs slower.
fn collapse_pages(file: &File, length: usize) -> io::Result<()> {
    let length = length / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    let (no_access, private) = (ProtFlags::empty(), MapFlags::PRIVATE);
    let reserved_bytes = length + HUGE_PAGE_BYTES;
    // SAFETY: the kernel chooses an unused range, and the other calls stay within it. Nothing refers to it.
    unsafe {
        let reservation = mmap_anonymous(null_mut(), reserved_bytes, no_access, private)?;
        let start = reservation.map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
        if mmap(start, length, ProtFlags::READ, private | MapFlags::FIXED, file, 0).is_ok() {
            libc::madvise(start, length, libc::MADV_COLLAPSE);
        }
        Ok(munmap(reservation, reserved_bytes)?)
    }
}

impl RuntimeExecutable {
    fn new(bytes: &[u8]) -> io::Result<Self> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING | MemfdFlags::EXEC;
        let descriptor = rustix::fs::memfd_create(RUNTIME_NAME, flags).map_err(|error| {
            io::Error::other(format!(
                "cannot create an executable memfd (needs Linux 6.7 and vm.memfd_noexec < 2): {error}"
            ))
        })?;
        let mut file = File::from(descriptor);
        file.write_all(bytes)?;
        let _ = collapse_pages(&file, bytes.len());
        let seals = SealFlags::WRITE | SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL;
        rustix::fs::fcntl_add_seals(&file, seals)?;
        Ok(Self { hash: ContentHash(blake3::hash(bytes).into()), file })
    }

    /// Returns the hash of the executable.
    pub fn get_hash(&self) -> ContentHash {
        self.hash
    }

    /// Returns a copy of the executable.
    pub fn read_bytes(&self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.file.metadata()?.len() as usize];
        self.file.read_exact_at(&mut bytes, 0).map(|()| bytes)
    }

    /// The command is valid for as long as `self` lives.
    pub(crate) fn create_command(&self) -> Command {
        let mut command = Command::new(format!("/proc/self/fd/{}", self.file.as_raw_fd()));
        command.arg0(RUNTIME_NAME).env_clear();
        command
    }
}

/// The runtimes of one host. One of another release is freed with the last process that runs it.
pub struct RuntimeTable {
    embedded: Arc<RuntimeExecutable>,
    runtimes: Mutex<HashMap<ContentHash, Weak<RuntimeExecutable>>>,
}

impl RuntimeTable {
    pub(crate) fn new() -> io::Result<Self> {
        let embedded = Arc::new(RuntimeExecutable::new(EMBEDDED_BYTES)?);
        let runtimes = HashMap::from([(embedded.hash, Arc::downgrade(&embedded))]);
        Ok(Self { embedded, runtimes: Mutex::new(runtimes) })
    }

    /// Returns the runtime of this release, which new matches use.
    pub fn get_embedded_runtime(&self) -> &Arc<RuntimeExecutable> {
        &self.embedded
    }

    /// Returns the runtime with `hash`, if this host has it.
    pub fn find_runtime(&self, hash: &ContentHash) -> Option<Arc<RuntimeExecutable>> {
        self.lock_runtimes().get(hash)?.upgrade()
    }

    /// Adds the executable in `bytes`, which must have `expected_hash`.
    pub fn insert_runtime(
        &self,
        expected_hash: ContentHash,
        bytes: &[u8],
    ) -> io::Result<Arc<RuntimeExecutable>> {
        let runtime = Arc::new(RuntimeExecutable::new(bytes)?);
        if runtime.hash != expected_hash {
            let message = format!("runtime has hash {}; expected {expected_hash}", runtime.hash);
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let mut runtimes = self.lock_runtimes();
        if let Some(existing) = runtimes.get(&expected_hash).and_then(Weak::upgrade) {
            return Ok(existing);
        }
        runtimes.retain(|_, runtime| runtime.strong_count() > 0);
        runtimes.insert(expected_hash, Arc::downgrade(&runtime));
        Ok(runtime)
    }

    fn lock_runtimes(&self) -> MutexGuard<'_, HashMap<ContentHash, Weak<RuntimeExecutable>>> {
        self.runtimes.lock().expect("lock is not poisoned")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_one_verified_copy_of_a_runtime_while_it_is_in_use() {
        let table = RuntimeTable::new().unwrap();
        let hash = ContentHash(blake3::hash(b"runtime").into());
        let error = table.insert_runtime(hash, b"corrupt").err().unwrap();
        assert!(error.to_string().contains(&format!("expected {hash}")), "{error}");
        assert!(table.find_runtime(&hash).is_none());

        let copies = [(); 2].map(|()| table.insert_runtime(hash, b"runtime").unwrap());
        assert!(Arc::ptr_eq(&copies[0], &copies[1]));
        assert_eq!(table.find_runtime(&hash).unwrap().read_bytes().unwrap(), b"runtime");
        drop(copies);
        assert!(table.find_runtime(&hash).is_none());
        assert!(table.find_runtime(&table.get_embedded_runtime().get_hash()).is_some());
    }
}
