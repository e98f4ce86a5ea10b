//! Syscalls that run on either kernel.

use std::ffi::CString;
use std::net::{IpAddr, SocketAddr};

use zerocopy::IntoBytes;

/// Converts integers and pointers to the six arguments of a syscall.
#[macro_export]
macro_rules! pack_arguments {
    ($($argument:expr),*) => {{
        let values = [$($argument as u64),*];
        std::array::from_fn::<u64, 6, _>(|index| values.get(index).copied().unwrap_or(0))
    }};
}

/// Runs a syscall, and returns its value or its negated errno.
#[macro_export]
macro_rules! run_syscall {
    ($system:expr, $number:ident $(, $argument:expr)*) => {
        $system.run_syscall(libc::$number, $crate::pack_arguments!($($argument),*))
    };
}

fn encode_address(address: SocketAddr) -> Vec<u8> {
    let port = address.port().to_be_bytes();
    match address.ip() {
        IpAddr::V4(ip) => {
            [(libc::AF_INET as u16).as_bytes(), &port, &ip.octets(), &[0; 8]].concat()
        }
        IpAddr::V6(ip) => {
            [(libc::AF_INET6 as u16).as_bytes(), &port, &[0; 4], &ip.octets(), &[0; 4]].concat()
        }
    }
}

fn decode_address(bytes: &[u8; 128]) -> Option<SocketAddr> {
    let ip = match i32::from(bytes[0]) {
        libc::AF_INET => IpAddr::from(<[u8; 4]>::try_from(&bytes[4..8]).unwrap()),
        libc::AF_INET6 => IpAddr::from(<[u8; 16]>::try_from(&bytes[8..24]).unwrap()),
        _ => return None,
    };
    Some(SocketAddr::new(ip, u16::from_be_bytes([bytes[2], bytes[3]])))
}

/// Returns the first `result` bytes of `buffer`, or the negated errno.
fn truncate_to_result(mut buffer: Vec<u8>, result: i64) -> Result<Vec<u8>, i64> {
    buffer.truncate(usize::try_from(result).map_err(|_| result)?);
    Ok(buffer)
}

pub trait System {
    fn run_syscall(&mut self, number: i64, arguments: [u64; 6]) -> i64;

    fn open_path(&mut self, path: &str, flags: i32) -> i64 {
        let path = CString::new(path).unwrap();
        run_syscall!(self, SYS_open, path.as_ptr(), flags, 0o666)
    }

    /// Reads with `read`, `pread64` or `getdents64`.
    fn read_with_syscall(
        &mut self,
        number: i64,
        descriptor: i64,
        capacity: usize,
        offset: i64,
    ) -> Result<Vec<u8>, i64> {
        let mut buffer = vec![0; capacity];
        let result = self.run_syscall(
            number,
            pack_arguments!(descriptor, buffer.as_mut_ptr(), capacity, offset),
        );
        truncate_to_result(buffer, result)
    }

    fn read_bytes(&mut self, descriptor: i64, capacity: usize) -> Result<Vec<u8>, i64> {
        self.read_with_syscall(libc::SYS_read, descriptor, capacity, 0)
    }

    fn write_bytes(&mut self, descriptor: i64, bytes: &[u8]) -> i64 {
        run_syscall!(self, SYS_write, descriptor, bytes.as_ptr(), bytes.len())
    }

    fn read_link(&mut self, path: &str) -> Result<Vec<u8>, i64> {
        let (path, mut buffer) = (CString::new(path).unwrap(), vec![0; 256]);
        let result =
            run_syscall!(self, SYS_readlink, path.as_ptr(), buffer.as_mut_ptr(), buffer.len());
        truncate_to_result(buffer, result)
    }

    /// Returns the sorted names and types in the directory, read a few at a time.
    fn list_directory(&mut self, path: &str) -> Result<Vec<(String, u8)>, i64> {
        let descriptor = self.open_path(path, libc::O_RDONLY | libc::O_DIRECTORY);
        if descriptor < 0 {
            return Err(descriptor);
        }
        let mut entries = Vec::new();
        while let Some(records) = self
            .read_with_syscall(libc::SYS_getdents64, descriptor, 64, 0)
            .ok()
            .filter(|records| !records.is_empty())
        {
            let mut remainder = records.as_slice();
            while let Some(record) = remainder
                .get(16)
                .copied()
                .and_then(|length| remainder.split_off(..usize::from(length)))
            {
                let name = std::ffi::CStr::from_bytes_until_nul(&record[19..]).unwrap();
                entries.push((name.to_str().unwrap().to_owned(), record[18]));
            }
        }
        run_syscall!(self, SYS_close, descriptor);
        entries.sort();
        Ok(entries)
    }

    /// Runs `bind` or `connect`.
    fn apply_address(&mut self, number: i64, descriptor: i64, address: SocketAddr) -> i64 {
        let address = encode_address(address);
        self.run_syscall(number, pack_arguments!(descriptor, address.as_ptr(), address.len()))
    }

    /// Runs `getsockname`, `getpeername` or a non-blocking `accept4`.
    fn query_address(&mut self, number: i64, descriptor: i64) -> (i64, Option<SocketAddr>) {
        let (mut address, mut length) = ([0; 128], 128);
        let result = self.run_syscall(
            number,
            pack_arguments!(descriptor, address.as_mut_ptr(), &raw mut length, libc::SOCK_NONBLOCK),
        );
        (result, decode_address(&address))
    }

    fn send_to(&mut self, descriptor: i64, payload: &[u8], destination: SocketAddr) -> i64 {
        let address = encode_address(destination);
        run_syscall!(
            self,
            SYS_sendto,
            descriptor,
            payload.as_ptr(),
            payload.len(),
            0,
            address.as_ptr(),
            address.len()
        )
    }

    /// Returns the result of `recvfrom`, the bytes received and the source.
    fn receive_from(
        &mut self,
        descriptor: i64,
        capacity: usize,
        flags: i32,
    ) -> (i64, Vec<u8>, Option<SocketAddr>) {
        let (mut buffer, mut address, mut length) = (vec![0; capacity], [0; 128], 128);
        let result = run_syscall!(
            self,
            SYS_recvfrom,
            descriptor,
            buffer.as_mut_ptr(),
            capacity,
            flags,
            address.as_mut_ptr(),
            &raw mut length
        );
        (result, truncate_to_result(buffer, result).unwrap_or_default(), decode_address(&address))
    }

    fn set_option(&mut self, descriptor: i64, level: i32, name: i32, value: i32) -> i64 {
        run_syscall!(self, SYS_setsockopt, descriptor, level, name, &raw const value, 4)
    }

    /// Returns the events of a `poll` for input, output and hang-up.
    fn poll_descriptor(&mut self, descriptor: i64) -> i16 {
        let mut entry = libc::pollfd {
            fd: descriptor as i32,
            events: libc::POLLIN | libc::POLLOUT | libc::POLLRDHUP,
            revents: 0,
        };
        run_syscall!(self, SYS_poll, &raw mut entry, 1, 0);
        entry.revents
    }

    /// Runs `epoll_ctl` with `descriptor` as the data.
    fn control_epoll(&mut self, epoll: i64, operation: i32, descriptor: i64, events: i32) -> i64 {
        let event = libc::epoll_event { events: events as u32, u64: descriptor as u64 };
        run_syscall!(self, SYS_epoll_ctl, epoll, operation, descriptor, &raw const event)
    }

    /// Returns the sorted data and events of the ready items.
    fn poll_epoll(&mut self, epoll: i64) -> Result<Vec<(i64, i32)>, i64> {
        let mut events = [libc::epoll_event { events: 0, u64: 0 }; 64];
        let result =
            run_syscall!(self, SYS_epoll_wait, epoll, events.as_mut_ptr(), events.len(), 0);
        let count = usize::try_from(result).map_err(|_| result)?;
        let mut ready: Vec<_> =
            events[..count].iter().map(|event| (event.u64 as i64, event.events as i32)).collect();
        ready.sort_unstable();
        Ok(ready)
    }
}
