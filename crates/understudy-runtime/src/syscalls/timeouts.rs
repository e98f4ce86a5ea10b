//! Recognises the syscalls that start a relative timeout, which depends on the current time as a clock read does.

use super::Arguments;
use crate::executor::Executor;

impl Executor<'_> {
    /// Returns whether the syscall `number` can start a nonzero timeout or timer that is relative to now.
    pub(super) fn has_relative_timeout(&mut self, number: u32, arguments: Arguments) -> bool {
        use libc::{FUTEX_CMD_MASK, FUTEX_WAIT, TIMER_ABSTIME};
        let is_nonzero =
            |address| self.memory.read_value::<[u64; 2]>(address).is_ok_and(|time| time != [0; 2]);
        // The expiry follows the interval in `itimerspec` and `itimerval`.
        let has_expiry = |address: u64| is_nonzero(address.wrapping_add(16));
        let [first, second, third, fourth, fifth, _] = arguments;
        let is_relative = second as i32 & TIMER_ABSTIME == 0;
        match i64::from(number) {
            libc::SYS_nanosleep => is_nonzero(first),
            libc::SYS_clock_nanosleep => is_relative && is_nonzero(third),
            libc::SYS_futex => second as i32 & FUTEX_CMD_MASK == FUTEX_WAIT && is_nonzero(fourth),
            libc::SYS_poll => third as i32 > 0,
            libc::SYS_epoll_wait | libc::SYS_epoll_pwait => fourth as i32 > 0,
            libc::SYS_epoll_pwait2 => is_nonzero(fourth),
            libc::SYS_ppoll | libc::SYS_rt_sigtimedwait => is_nonzero(third),
            libc::SYS_select | libc::SYS_pselect6 => is_nonzero(fifth),
            libc::SYS_timerfd_settime | libc::SYS_timer_settime => is_relative && has_expiry(third),
            libc::SYS_setitimer => has_expiry(second),
            libc::SYS_alarm => first as u32 != 0,
            libc::SYS_read
            | libc::SYS_readv
            | libc::SYS_recvfrom
            | libc::SYS_recvmsg
            | libc::SYS_recvmmsg
            | libc::SYS_accept
            | libc::SYS_accept4 => self.get_kernel().has_receive_timeout(first as i32),
            _ => false,
        }
    }
}
