//! The memory that an agent shares with one match process.

use std::cell::UnsafeCell;
use std::io;
use std::ops::Deref;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::ptr::{self, NonNull};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use rustix::fs::{MemfdFlags, SealFlags};
use rustix::mm::{Advice, MapFlags, ProtFlags};
use rustix::thread::futex;
use understudy_protocol::prefetch::{prefetch_line, prefetch_value};

use crate::SYS_FUTEX_WAIT;
use crate::control::PAGE_BYTES;

/// Holds half a second of 2,000 inputs/s. Larger records and batches stream through.
const RECORD_RING_BYTES: usize = 64 << 10;
/// Holds one tick of 64 updates of 1,400 bytes. Larger outputs stream through.
const OUTPUT_RING_BYTES: usize = 128 << 10;

/// The positions of one ring. They count bytes since the start, modulo 2^32.
#[repr(C, align(64))]
pub(crate) struct RingPositions {
    pub written: AtomicU32,
    pub read: AtomicU32,
    /// Nonzero while the writer waits for free space.
    pub has_backlog: AtomicU32,
    /// The position of the first byte of the ring. The writer moves it to each frame that finds the
    /// ring empty, so that small frames reuse the same pages and cache lines.
    pub origin: AtomicU32,
    /// The prefix of the ring that was written since the latest release of pages.
    used_bytes: AtomicU32,
    /// The prefix of the ring that the latest release of pages has kept.
    kept_bytes: AtomicU32,
}

/// The layout of the mapping. Every bit pattern is a valid value, and zero is the initial one.
#[repr(C)]
pub(crate) struct SharedLayout {
    /// The futex word: nonzero while the process sleeps or is about to.
    pub is_process_sleeping: AtomicU32,
    /// Nonzero if the agent expects a notification for the next output.
    pub is_agent_waiting: AtomicU32,
    /// The number of requests that the agent has announced on the control socket.
    pub control_request_count: AtomicU32,
    /// Frames that carry another generation are discarded.
    pub generation: AtomicU32,
    /// Unless zero, the guest time by which the agent reads the outputs without a notification.
    pub deferral_horizon: AtomicU64,
    /// Nonzero if the deferral also covers steps that do more than consume inputs.
    pub defers_effects: AtomicU32,
    /// Nonzero once the program must be aborted, because its match is over.
    pub is_abort_requested: AtomicU32,
    /// The bits of a [`crate::StepMode`].
    pub step_mode: AtomicU32,
    record_positions: RingPositions,
    output_positions: RingPositions,
    record_bytes: UnsafeCell<[u8; RECORD_RING_BYTES]>,
    output_bytes: UnsafeCell<[u8; OUTPUT_RING_BYTES]>,
}

impl SharedLayout {
    pub fn get_record_ring(&self) -> Ring<'_> {
        Ring { positions: &self.record_positions, bytes: &self.record_bytes }
    }

    pub fn get_output_ring(&self) -> Ring<'_> {
        Ring { positions: &self.output_positions, bytes: &self.output_bytes }
    }

    /// Sleeps while `is_process_sleeping` is 1. It may return earlier.
    ///
    /// A seccomp filter allows `futex_wait` by its number, so Linux need not run the filter, whose code
    /// is cold. That of a container may refuse the syscall.
    pub fn wait_for_wake_up(&self) {
        const FUTEX2_SIZE_U32: usize = 2;
        let word = &self.is_process_sleeping;
        let (mask, no_timeout) = (u32::MAX as usize, ptr::null::<libc::timespec>());
        // SAFETY: the only pointer that the kernel follows is `word`, which is mapped and aligned.
        let result = unsafe {
            libc::syscall(SYS_FUTEX_WAIT, word, 1_usize, mask, FUTEX2_SIZE_U32, no_timeout, 0_usize)
        };
        if result < 0
            && !matches!(
                io::Error::last_os_error().raw_os_error(),
                Some(libc::EAGAIN | libc::EINTR)
            )
        {
            let _ = futex::wait(word, futex::Flags::empty(), 1, None);
        }
    }

    /// Wakes the process if it sleeps. The caller has published its work with `SeqCst` ordering.
    pub fn wake_process(&self) {
        if self.is_process_sleeping.swap(0, Ordering::SeqCst) != 0 {
            // FUTEX_WAKE fails only for an invalid address, and this one is mapped and aligned.
            let _ = futex::wake(&self.is_process_sleeping, futex::Flags::empty(), 1);
        }
    }
}

/// One direction of the channel. The capacity is a power of two.
#[derive(Clone, Copy)]
pub(crate) struct Ring<'a> {
    pub positions: &'a RingPositions,
    bytes: &'a UnsafeCell<[u8]>,
}

impl Ring<'_> {
    pub fn get_capacity(&self) -> usize {
        self.bytes.get().len()
    }

    /// Returns the offset of `position` and how many of `length` bytes precede the wrap-around.
    fn split_span(&self, position: u32, length: usize) -> (usize, usize) {
        assert!(length <= self.get_capacity());
        let origin = self.positions.origin.load(Ordering::SeqCst);
        let offset = position.wrapping_sub(origin) as usize % self.get_capacity();
        (offset, length.min(self.get_capacity() - offset))
    }

    /// Starts to load the positions, and the start of a frame that has found the ring empty.
    pub fn prefetch_start(&self) {
        prefetch_value(self.positions);
        for offset in [0, 64, 128, 192] {
            prefetch_line(self.bytes.get().cast::<u8>().wrapping_add(offset));
        }
    }

    /// Frees the whole pages that were not written since the previous call, if they are at least half
    /// of the resident ones. The ring must be empty. Steady traffic thus takes no page fault.
    pub fn release_pages(&self) {
        let RingPositions { used_bytes, kept_bytes, .. } = self.positions;
        let used = used_bytes.swap(0, Ordering::Relaxed);
        if kept_bytes.fetch_max(used, Ordering::Relaxed) / 2 <= used {
            return;
        }
        kept_bytes.store(used, Ordering::Relaxed);
        let base = self.bytes.get().cast::<u8>();
        // The process can write the counters.
        let offset = used as usize + base.wrapping_add(used as usize).align_offset(PAGE_BYTES);
        let offset = offset.min(self.get_capacity());
        let length = (self.get_capacity() - offset) / PAGE_BYTES * PAGE_BYTES;
        // SAFETY: the range is inside the ring, and no reference to it exists. After an error the
        // pages only stay resident.
        let _ =
            unsafe { rustix::mm::madvise(base.add(offset).cast(), length, Advice::LinuxRemove) };
    }

    pub fn write_bytes(&self, position: u32, source: &[u8]) {
        let (offset, first_length) = self.split_span(position, source.len());
        let (first, second) = source.split_at(first_length);
        // Only the writer raises it. A locked instruction would wait for the preceding copy.
        let used_bytes = self.positions.used_bytes.load(Ordering::Relaxed);
        let end = (offset + first_length) as u32;
        self.positions.used_bytes.store(used_bytes.max(end), Ordering::Relaxed);
        let base = self.bytes.get().cast::<u8>();
        // SAFETY: `split_span` keeps both parts inside the ring, and no reference to it exists.
        unsafe {
            ptr::copy_nonoverlapping(first.as_ptr(), base.add(offset), first.len());
            ptr::copy_nonoverlapping(second.as_ptr(), base, second.len());
        }
    }

    /// Appends `length` bytes from `position` to `destination`.
    pub fn read_bytes(&self, position: u32, length: usize, destination: &mut Vec<u8>) {
        let (offset, first_length) = self.split_span(position, length);
        let base = self.bytes.get().cast::<u8>();
        destination.reserve(length);
        // SAFETY: `split_span` keeps both parts inside the ring, and `reserve` made room for them.
        // A concurrent write by the peer changes only the copied values, which are untrusted.
        unsafe {
            let end = destination.as_mut_ptr().add(destination.len());
            ptr::copy_nonoverlapping(base.add(offset), end, first_length);
            ptr::copy_nonoverlapping(base, end.add(first_length), length - first_length);
            destination.set_len(destination.len() + length);
        }
    }
}

/// An owned mapping of a [`SharedLayout`].
pub(crate) struct SharedMemory(NonNull<SharedLayout>);

// SAFETY: the mapping is not tied to a thread.
unsafe impl Send for SharedMemory {}
// SAFETY: the flags are atomic, and each end of a ring is used through one exclusive reference.
unsafe impl Sync for SharedMemory {}

impl SharedMemory {
    /// Creates the memory, sealed so that the process cannot cause SIGBUS by truncating it.
    pub fn create_mapping() -> io::Result<(Self, OwnedFd)> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = rustix::fs::memfd_create("understudy-channel", flags)?;
        rustix::fs::ftruncate(&file, size_of::<SharedLayout>() as u64)?;
        rustix::fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        Ok((Self::map_file(file.as_fd())?, file))
    }

    /// Maps a file that [`Self::create_mapping`] returned.
    pub fn map_file(file: BorrowedFd<'_>) -> io::Result<Self> {
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        let length = size_of::<SharedLayout>();
        // SAFETY: the kernel chooses an unused address range.
        let address = unsafe {
            rustix::mm::mmap(ptr::null_mut(), length, protection, MapFlags::SHARED, file, 0)?
        };
        Ok(Self(NonNull::new(address.cast()).expect("mmap does not choose address zero")))
    }
}

impl Deref for SharedMemory {
    type Target = SharedLayout;

    fn deref(&self) -> &SharedLayout {
        // SAFETY: the mapping lives as long as `self`, and all fields have interior mutability.
        unsafe { self.0.as_ref() }
    }
}

impl Drop for SharedMemory {
    fn drop(&mut self) {
        // SAFETY: `self` owns the mapping, and no borrow of it outlives `self`.
        let _ = unsafe { rustix::mm::munmap(self.0.as_ptr().cast(), size_of::<SharedLayout>()) };
    }
}
