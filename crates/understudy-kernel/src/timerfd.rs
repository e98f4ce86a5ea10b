//! `timerfd`.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_protocol::log::MachineVersion;
use understudy_protocol::time::GuestTime;

use crate::buffers::Buffers;
use crate::context::Context;
use crate::duration::TimeFormat::Timespec;
use crate::failure::*;
use crate::kernel::Kernel;
use crate::open_file::{FileId, Object};
use crate::readiness::READABLE;

/// A periodic timer is rearmed when it is read, so an unread one causes no steps.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Timer {
    uses_wall_clock: bool,
    /// The first expiry that has not been read.
    expiry: Option<GuestTime>,
    interval: Duration,
    /// For an absolute time on the wall clock: the wall time minus the monotonic time, modulo 2^64,
    /// with which `expiry` was computed.
    wall_offset: Option<u64>,
    /// The unread expiries that had already passed when the timer was set.
    past_expiry_count: u64,
}

impl Timer {
    pub fn is_expired(&self, now: GuestTime) -> bool {
        self.past_expiry_count > 0 || self.expiry.is_some_and(|expiry| expiry <= now)
    }

    /// Returns the number of unread expiries at `now`, and the first expiry after `now`.
    fn count_expiries(&self, now: GuestTime) -> (u64, Option<GuestTime>) {
        let (count, next_expiry) = match self.expiry {
            Some(expiry) if expiry <= now => self.count_expiries_after(now - expiry, now),
            expiry => (0, expiry),
        };
        (self.past_expiry_count.saturating_add(count), next_expiry)
    }

    /// Like [`Self::count_expiries`] if the first expiry was `elapsed` before `now`.
    fn count_expiries_after(&self, elapsed: Duration, now: GuestTime) -> (u64, Option<GuestTime>) {
        if self.interval.is_zero() {
            return (1, None);
        }
        let (elapsed, interval) = (elapsed.as_nanos(), self.interval.as_nanos());
        let remaining = self.interval - Duration::from_nanos((elapsed % interval) as u64);
        ((elapsed / interval) as u64 + 1, Some(now + remaining))
    }

    /// Returns the `itimerspec` of the timer at `now`.
    fn encode_setting(&self, now: GuestTime) -> [[i64; 2]; 2] {
        let remaining = self.count_expiries(now).1.map_or(Duration::ZERO, |expiry| expiry - now);
        [Timespec.encode_duration(self.interval), Timespec.encode_duration(remaining)]
    }
}

impl Kernel {
    /// Expires the timer descriptors and the timers of sockets that are due at `now`.
    pub fn advance_time(&mut self, now: GuestTime) {
        while let Some(&(expiry, id)) = self.timers.first()
            && expiry <= now
        {
            self.timers.pop_first();
            match self.files[id].object {
                Object::Socket(_) => self.expire_socket_timer(id),
                _ => self.notify_watchers(id, READABLE),
            }
        }
    }

    /// Moves the pending timers that have an absolute time on the wall clock, which is `wall_offset`
    /// ahead of the monotonic clock, modulo 2^64.
    pub fn follow_wall_clock(&mut self, wall_offset: u64) {
        if self.timers.is_empty() {
            return;
        }
        let find_change = |&(expiry, id): &(GuestTime, FileId)| match &self.files[id].object {
            Object::Timer(Timer { wall_offset: Some(previous), .. })
                if *previous != wall_offset =>
            {
                let shift = previous.wrapping_sub(wall_offset).cast_signed();
                Some((id, GuestTime(expiry.0.saturating_add_signed(shift))))
            }
            _ => None,
        };
        for (id, expiry) in Vec::from_iter(self.timers.iter().filter_map(find_change)) {
            self.get_timer(id).expect("the file is a timer").wall_offset = Some(wall_offset);
            self.set_timer_expiry(id, Some(expiry));
        }
    }

    /// Returns the earliest expiry of a timer descriptor or a socket.
    pub fn get_next_timer(&self) -> Option<GuestTime> {
        self.timers.first().map(|&(expiry, _)| expiry)
    }

    fn get_timer(&mut self, id: FileId) -> SyscallResult<&mut Timer> {
        match &mut self.files[id].object {
            Object::Timer(timer) => Ok(timer),
            _ => Err(EINVAL),
        }
    }

    pub(crate) fn set_timer_expiry(&mut self, id: FileId, expiry: Option<GuestTime>) {
        if let Ok(timer) = self.get_timer(id)
            && let Some(previous) = std::mem::replace(&mut timer.expiry, expiry)
        {
            self.timers.remove(&(previous, id));
        }
        self.timers.extend(expiry.map(|expiry| (expiry, id)));
    }

    pub(crate) fn handle_timerfd_create(&mut self, clock: i32, flags: i32) -> SyscallResult {
        let uses_wall_clock = match clock {
            libc::CLOCK_REALTIME => true,
            libc::CLOCK_MONOTONIC | libc::CLOCK_BOOTTIME => false,
            libc::CLOCK_REALTIME_ALARM | libc::CLOCK_BOOTTIME_ALARM => return Err(EPERM),
            _ => return Err(EINVAL),
        };
        let timer = Timer {
            uses_wall_clock,
            expiry: None,
            interval: Duration::ZERO,
            wall_offset: None,
            past_expiry_count: 0,
        };
        self.open_anonymous_file(Object::Timer(timer), flags)
    }
}

impl Context<'_> {
    pub fn handle_timerfd_settime(
        &mut self,
        descriptor: i32,
        flags: i32,
        address: u64,
        previous_address: u64,
    ) -> SyscallResult {
        let [interval, value]: [[i64; 2]; 2] = self.read_value(address)?;
        let (interval, value) =
            (Timespec.decode_duration(interval)?, Timespec.decode_duration(value)?);
        check_condition(
            flags & !(libc::TFD_TIMER_ABSTIME | libc::TFD_TIMER_CANCEL_ON_SET) == 0,
            EINVAL,
        )?;
        let id = self.kernel.get_file(descriptor)?;
        let now = self.guest.get_time();
        let wall_time = self.guest.get_wall_time().0;
        let can_follow_wall_clock = self.kernel.machine_version >= MachineVersion::Third;
        let timer = self.kernel.get_timer(id)?;
        let previous = timer.encode_setting(now);
        *timer = Timer { interval, wall_offset: None, past_expiry_count: 0, ..*timer };
        let expiry = match (flags & libc::TFD_TIMER_ABSTIME != 0, timer.uses_wall_clock) {
            _ if value.is_zero() => None,
            (false, _) => Some(now + value),
            (true, false) => Some(GuestTime(0) + value),
            (true, true) => {
                timer.wall_offset = can_follow_wall_clock.then_some(wall_time.wrapping_sub(now.0));
                let wall_time = Duration::from_nanos(wall_time);
                if can_follow_wall_clock && value < wall_time {
                    // That time may precede the start of the monotonic clock.
                    let (count, next_expiry) = timer.count_expiries_after(wall_time - value, now);
                    timer.past_expiry_count = count;
                    next_expiry
                } else {
                    Some(now + value.saturating_sub(wall_time))
                }
            }
        };
        let has_expired = timer.past_expiry_count > 0;
        self.kernel.set_timer_expiry(id, expiry);
        self.kernel.advance_time(now);
        if has_expired {
            self.kernel.notify_watchers(id, READABLE);
        }
        if previous_address != 0 {
            self.write_value(previous_address, &previous)?;
        }
        Ok(0)
    }

    pub fn handle_timerfd_gettime(&mut self, descriptor: i32, address: u64) -> SyscallResult {
        let id = self.kernel.get_file(descriptor)?;
        let setting = self.kernel.get_timer(id)?.encode_setting(self.guest.get_time());
        self.write_value(address, &setting).map(|()| 0)
    }

    pub fn read_timer(&mut self, id: FileId, mut buffers: Buffers) -> SyscallResult {
        check_condition(buffers.get_length() >= 8, EINVAL)?;
        let (expiry_count, next_expiry) =
            self.kernel.get_timer(id)?.count_expiries(self.guest.get_time());
        if expiry_count == 0 {
            return Err(self.block_on_file(id, READABLE));
        }
        self.kernel.get_timer(id)?.past_expiry_count = 0;
        self.kernel.set_timer_expiry(id, next_expiry);
        buffers.write_bytes(self.guest, &expiry_count.to_ne_bytes()).map(|()| 8)
    }
}
