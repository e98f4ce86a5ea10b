//! Checked access to guest memory.
//!
//! Guest code never runs while the runtime does, so a range that the table shows as accessible
//! stays accessible and unchanged during a copy.

use std::ops::Range;

use understudy_kernel::Errno;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::{AddressSpace, PAGE_BYTES, Protection, align_down, align_up, code_watch, host};

impl AddressSpace {
    /// Returns the `length` readable bytes at `address`, or `EFAULT`.
    #[inline]
    pub fn get_bytes(&self, address: u64, length: usize) -> Result<&[u8], Errno> {
        if length == 0 {
            return Ok(&[]);
        }
        self.check_access(address, length, false)?;
        // SAFETY: `check_access` found the range readable. Writing it, changing the table and running
        // the guest all need `self` mutably, which the returned borrow prevents.
        Ok(unsafe { std::slice::from_raw_parts(address as *const u8, length) })
    }

    /// Returns the `length` writable bytes at `address`, or `EFAULT`.
    #[inline]
    pub fn get_bytes_mut(&mut self, address: u64, length: usize) -> Result<&mut [u8], Errno> {
        if length == 0 {
            return Ok(&mut []);
        }
        self.check_access(address, length, true)?;
        code_watch::prepare_write(address..address + length as u64);
        // SAFETY: `check_access` found the range writable, and the borrow of `self` is exclusive.
        Ok(unsafe { std::slice::from_raw_parts_mut(address as *mut u8, length) })
    }

    /// Copies `bytes` to `address`, or returns `EFAULT`.
    #[inline]
    pub fn write_bytes(&mut self, address: u64, bytes: &[u8]) -> Result<(), Errno> {
        self.get_bytes_mut(address, bytes.len())?.copy_from_slice(bytes);
        Ok(())
    }

    /// Reads the value at `address`, which may be unaligned, or returns `EFAULT`.
    pub fn read_value<T: FromBytes>(&self, address: u64) -> Result<T, Errno> {
        T::read_from_bytes(self.get_bytes(address, size_of::<T>())?)
            .map_err(|_| Errno(libc::EFAULT))
    }

    /// Like [`Self::read_value`], but a null `address` gives `None`.
    pub fn read_optional<T: FromBytes>(&self, address: u64) -> Result<Option<T>, Errno> {
        (address != 0).then(|| self.read_value(address)).transpose()
    }

    /// Writes `value` at `address`, or returns `EFAULT`. `IntoBytes` rules out padding, through
    /// which stale bytes of the runtime would enter guest memory.
    pub fn write_value<T>(&mut self, address: u64, value: T) -> Result<(), Errno>
    where
        T: IntoBytes + Immutable,
    {
        self.write_bytes(address, value.as_bytes())
    }

    /// Like [`Self::write_value`], but a null `address` is skipped.
    pub fn write_optional<T>(&mut self, address: u64, value: T) -> Result<(), Errno>
    where
        T: IntoBytes + Immutable,
    {
        if address == 0 { Ok(()) } else { self.write_value(address, value) }
    }

    /// Returns the NUL-terminated string at `address`, cut off after `max_length` bytes.
    pub fn read_string(&self, address: u64, max_length: usize) -> Result<&[u8], Errno> {
        let mut length = 0;
        while length < max_length {
            let position = address.wrapping_add(length as u64);
            let chunk_length =
                ((PAGE_BYTES - position % PAGE_BYTES) as usize).min(max_length - length);
            let chunk = self.get_bytes(position, chunk_length)?;
            if let Some(index) = chunk.iter().position(|byte| *byte == 0) {
                return self.get_bytes(address, length + index);
            }
            length += chunk_length;
        }
        self.get_bytes(address, length)
    }

    /// Returns whether `address` is in an executable region.
    pub fn is_executable(&self, address: u64) -> bool {
        self.code_cache.contains_address(address)
            || (self.find_region(address).filter(|region| region.protection.is_executable()))
                .inspect(|region| self.code_cache.add_region(region))
                .is_some()
    }

    /// Fills `buffer` from the mapped range at `address`, whatever its protection.
    pub fn force_read(&mut self, address: u64, buffer: &mut [u8]) {
        match self.get_bytes(address, buffer.len()) {
            Ok(bytes) => buffer.copy_from_slice(bytes),
            Err(_) => self.access_unprotected(address, buffer.len(), |bytes| {
                buffer.copy_from_slice(bytes);
            }),
        }
    }

    /// Copies `bytes` to the mapped range at `address`, whatever its protection.
    pub fn force_write(&mut self, address: u64, bytes: &[u8]) {
        if self.write_bytes(address, bytes).is_err() {
            self.access_unprotected(address, bytes.len(), |target| target.copy_from_slice(bytes));
            self.mark_written(get_page_range(address, bytes.len()));
        }
    }

    fn access_unprotected(&mut self, address: u64, length: usize, access: impl FnOnce(&mut [u8])) {
        let pages = get_page_range(address, length);
        assert!(self.is_covered(pages.clone(), |_| true), "range {pages:x?} is not mapped");
        host::protect_range(pages.clone(), Protection::READ_WRITE);
        // SAFETY: The range is mapped and was just made writable; the borrow of `self` is exclusive.
        access(unsafe { std::slice::from_raw_parts_mut(address as *mut u8, length) });
        for region in self.iterate_overlapping(pages.clone()) {
            let part = region.start.max(pages.start)..region.end.min(pages.end);
            host::protect_range(part, region.protection);
        }
    }

    #[inline]
    fn check_access(&self, address: u64, length: usize, is_write: bool) -> Result<(), Errno> {
        let range = address..address.checked_add(length as u64).ok_or(Errno(libc::EFAULT))?;
        let is_allowed = self.access_cache.allows_access(&range, is_write)
            || self.look_up_access(range, is_write);
        if is_allowed { Ok(()) } else { Err(Errno(libc::EFAULT)) }
    }

    #[cold]
    fn look_up_access(&self, range: Range<u64>, is_write: bool) -> bool {
        self.is_covered(range, |region| {
            let is_allowed = if is_write {
                region.protection.is_writable()
            } else {
                region.protection.is_readable()
            };
            if is_allowed {
                self.access_cache.add_region(region);
            }
            is_allowed
        })
    }
}

fn get_page_range(address: u64, length: usize) -> Range<u64> {
    align_down(address)..align_up(address + length as u64)
}
