//! Cursors over the data buffers of a syscall.

use zerocopy::FromBytes;

use crate::failure::*;
use crate::guest::Guest;

/// The most that Linux transfers in one call.
const MAX_TRANSFER_BYTES: u64 = 0x7fff_f000;

/// A cursor over one guest buffer or an `iovec` array. The array is read on demand, so the cursor
/// needs no allocation.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Buffers {
    address: u64,
    segment_length: u64,
    next_vector_address: u64,
    vector_count: u64,
    remaining_length: usize,
}

#[inline(always)]
fn read_vector(guest: &mut dyn Guest, address: u64) -> SyscallResult<[u64; 2]> {
    FromBytes::read_from_bytes(guest.get_memory(address, size_of::<[u64; 2]>())?)
        .map_err(|_| EFAULT)
}

impl Buffers {
    pub fn new(address: u64, length: u64) -> Self {
        Self {
            address,
            segment_length: length,
            next_vector_address: 0,
            vector_count: 0,
            remaining_length: length.min(MAX_TRANSFER_BYTES) as usize,
        }
    }

    #[inline(always)]
    pub fn from_vectors(
        guest: &mut dyn Guest,
        address: u64,
        vector_count: u64,
    ) -> SyscallResult<Self> {
        check_condition(vector_count <= libc::UIO_MAXIOV as u64, EINVAL)?;
        if vector_count == 1 {
            let [address, length] = read_vector(guest, address)?;
            return check_condition(length as i64 >= 0, EINVAL)
                .map(|()| Self::new(address, length));
        }
        let mut total_length = 0;
        for index in 0..vector_count {
            let [_, length] = read_vector(guest, address.wrapping_add(index * 16))?;
            check_condition(length as i64 >= 0, EINVAL)?;
            total_length = (total_length + length).min(MAX_TRANSFER_BYTES);
        }
        Ok(Self {
            segment_length: 0,
            next_vector_address: address,
            vector_count,
            ..Self::new(0, total_length)
        })
    }

    pub fn get_length(&self) -> usize {
        self.remaining_length
    }

    /// Returns the address of the remaining bytes, if they are known to be contiguous.
    pub fn get_contiguous_address(&self) -> Option<u64> {
        (self.remaining_length as u64 <= self.segment_length).then_some(self.address)
    }

    /// Advances by `length` bytes, and calls `visit` with the address and relative range of each
    /// contiguous part.
    fn visit_segments(
        &mut self,
        guest: &mut dyn Guest,
        length: usize,
        mut visit: impl FnMut(&mut dyn Guest, u64, std::ops::Range<usize>) -> Result<(), crate::Errno>,
    ) -> SyscallResult<()> {
        check_condition(length <= self.remaining_length, EFAULT)?;
        let mut offset = 0;
        while offset < length {
            if self.segment_length == 0 {
                // The transfer itself may have overwritten the array with shorter lengths.
                self.vector_count = self.vector_count.checked_sub(1).ok_or(EFAULT)?;
                [self.address, self.segment_length] = read_vector(guest, self.next_vector_address)?;
                self.next_vector_address += 16;
            }
            let count = self.segment_length.min((length - offset) as u64);
            visit(guest, self.address, offset..offset + count as usize)?;
            self.address = self.address.wrapping_add(count);
            self.segment_length -= count;
            self.remaining_length -= count as usize;
            offset += count as usize;
        }
        Ok(())
    }

    pub fn write_bytes(&mut self, guest: &mut dyn Guest, bytes: &[u8]) -> SyscallResult<()> {
        self.visit_segments(guest, bytes.len(), |guest, address, range| {
            guest.write_memory(address, &bytes[range])
        })
    }

    pub fn skip_bytes(&mut self, guest: &mut dyn Guest, length: usize) -> SyscallResult<()> {
        self.visit_segments(guest, length, |_, _, _| Ok(()))
    }
}

/// The data of a write.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Source<'a> {
    Guest(Buffers),
    /// Data that `sendfile` has read.
    Bytes(&'a [u8]),
}

impl Source<'_> {
    pub fn get_length(&self) -> usize {
        match self {
            Self::Guest(buffers) => buffers.get_length(),
            Self::Bytes(bytes) => bytes.len(),
        }
    }

    pub fn read_bytes(&mut self, guest: &mut dyn Guest, buffer: &mut [u8]) -> SyscallResult<()> {
        match self {
            Self::Guest(buffers) => {
                buffers.visit_segments(guest, buffer.len(), |guest, address, range| {
                    guest.read_memory(address, &mut buffer[range])
                })
            }
            Self::Bytes(bytes) => {
                buffer.copy_from_slice(bytes.split_off(..buffer.len()).ok_or(EFAULT)?);
                Ok(())
            }
        }
    }

    pub fn skip_bytes(&mut self, guest: &mut dyn Guest, length: usize) -> SyscallResult<()> {
        match self {
            Self::Guest(buffers) => buffers.skip_bytes(guest, length),
            Self::Bytes(bytes) => bytes.split_off(..length).map(drop).ok_or(EFAULT),
        }
    }
}
