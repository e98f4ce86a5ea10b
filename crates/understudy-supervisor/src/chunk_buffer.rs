//! Reusable memory for chunks. Filling fresh pages takes several times as long as resident ones.

use std::ops::{Deref, DerefMut};
use std::sync::{Mutex, MutexGuard};

/// The bound on idle buffers, each of which held one chunk. On overflow a buffer is freed.
const MAX_IDLE_BUFFER_COUNT: usize = 64;

static IDLE_BUFFERS: Mutex<Vec<Vec<u8>>> = Mutex::new(Vec::new());

/// A byte vector whose memory serves a later chunk after it is dropped. The default is empty.
#[derive(Debug, Clone)]
pub struct ChunkBuffer(Vec<u8>);

impl ChunkBuffer {
    /// Frees the memory that no chunk uses.
    pub fn free_idle_buffers() {
        let buffers = std::mem::take(&mut *lock_idle_buffers());
        drop(buffers);
    }
}

fn lock_idle_buffers() -> MutexGuard<'static, Vec<Vec<u8>>> {
    IDLE_BUFFERS.lock().expect("lock is not poisoned")
}

impl Default for ChunkBuffer {
    fn default() -> Self {
        Self(lock_idle_buffers().pop().unwrap_or_default())
    }
}

impl Drop for ChunkBuffer {
    fn drop(&mut self) {
        let mut buffers = lock_idle_buffers();
        if buffers.len() < MAX_IDLE_BUFFER_COUNT {
            self.0.clear();
            buffers.push(std::mem::take(&mut self.0));
        }
    }
}

impl Deref for ChunkBuffer {
    type Target = Vec<u8>;

    fn deref(&self) -> &Vec<u8> {
        &self.0
    }
}

impl DerefMut for ChunkBuffer {
    fn deref_mut(&mut self) -> &mut Vec<u8> {
        &mut self.0
    }
}
