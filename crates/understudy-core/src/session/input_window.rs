//! The bounds on the unconsumed inputs of a match, which are in every match process and every snapshot.
//!
//! Beyond a total, a player has a reduced window, and its further inputs stay in its receive buffer.

use understudy_protocol::program::{ProgramSpec, Transport, compute_max_input_memory_bytes};

use super::link::Link;

/// The memory of an unconsumed input in a match process, beyond its frame.
pub(super) const INPUT_OVERHEAD_BYTES: u64 = 70;

/// The totals for TCP players in an accept queue, and for UDP players.
const MAX_UNACCEPTED_INPUT_BYTES: u64 = 16 << 20;
const MAX_DATAGRAM_INPUT_BYTES: u64 = 64 << 20;

/// The total for accepted connections is this much below the bound at which the virtual kernel evicts players.
/// That leaves room for the reduced and reserved windows, and for partly used allocations.
const EVICTION_MARGIN_BYTES: u64 = 224 << 20;

const REDUCED_INPUT_WINDOW_BYTES: u64 = 4 << 10;

/// This many accepted connections get each kind of [`Reservation`], until the program has read them.
/// Otherwise a program that waits for a whole request before it reads could get none.
const MAX_RESERVED_WINDOW_COUNT: usize = 64;

/// This many of [`Reservation::Awaited`] are only for requests of a known length. The program reads those once they
/// are logged, while it may peek at another connection forever.
const KNOWN_LENGTH_WINDOW_COUNT: usize = 4;

/// With their overhead, a full window of very short inputs would exceed this.
const RESERVED_WINDOW_BYTES: u64 = 1 << 20;

/// Why an accepted connection has the full window beyond the total.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Reservation {
    /// It was among the first to need one. The program may never read it.
    Speculative,
    /// The program waits for inputs that the primary holds.
    Awaited,
}

/// Decides whose inputs the primary may log.
#[derive(Debug)]
pub(super) struct InputWindows {
    pub(super) memory_limit_bytes: u64,
    /// The number of links with a reservation.
    pub(super) reserved_count: usize,
    /// The number of those with [`Reservation::Awaited`].
    pub(super) awaited_count: usize,
}

impl Default for InputWindows {
    fn default() -> Self {
        Self {
            memory_limit_bytes: ProgramSpec::DEFAULT_MEMORY_LIMIT_BYTES,
            reserved_count: 0,
            awaited_count: 0,
        }
    }
}

impl InputWindows {
    /// Returns whether `link` has an input that its window admits, in a match with `total_bytes` of unconsumed
    /// inputs. A window that those have reduced opens at the next packet or check.
    pub(super) fn admits_input(&self, link: &Link, total_bytes: u64) -> bool {
        let max_total_bytes = match link.transport {
            Transport::Udp => MAX_DATAGRAM_INPUT_BYTES,
            Transport::Tcp if !link.is_accepted_connection() => MAX_UNACCEPTED_INPUT_BYTES,
            Transport::Tcp => {
                compute_max_input_memory_bytes(self.memory_limit_bytes) - EVICTION_MARGIN_BYTES
            }
        };
        link.can_log_input()
            && (total_bytes < max_total_bytes
                || link.identity.is_gateway()
                || link.reservation.is_some()
                    && link.compute_unconsumed_bytes() < RESERVED_WINDOW_BYTES
                || link.leave_reason.is_some()
                || link.compute_unconsumed_bytes() < REDUCED_INPUT_WINDOW_BYTES)
    }

    /// Reserves a full window for `link` if it needs one and one is free, or returns one that it no longer needs.
    pub(super) fn update_reservation(&mut self, link: &mut Link, total_bytes: u64) {
        if let Some(reservation) = link.reservation {
            if link.leave_reason.is_some()
                || !link.accepts_inputs()
                || link.compute_unconsumed_bytes() < REDUCED_INPUT_WINDOW_BYTES
            {
                link.reservation = None;
                self.awaited_count -= usize::from(reservation == Reservation::Awaited);
                self.reserved_count -= 1;
            }
        } else if total_bytes >= MAX_UNACCEPTED_INPUT_BYTES
            && link.is_accepted_connection()
            && link.can_log_input()
            && !self.admits_input(link, total_bytes)
            && let Some(reservation) = self.select_reservation(link)
        {
            link.reservation = Some(reservation);
            self.awaited_count += usize::from(reservation == Reservation::Awaited);
            self.reserved_count += 1;
        }
    }

    fn select_reservation(&self, link: &Link) -> Option<Reservation> {
        if self.reserved_count - self.awaited_count < MAX_RESERVED_WINDOW_COUNT {
            return Some(Reservation::Speculative);
        }
        let withheld_count = if link.has_awaited_length() { 0 } else { KNOWN_LENGTH_WINDOW_COUNT };
        (self.awaited_count + withheld_count < MAX_RESERVED_WINDOW_COUNT
            && link.has_awaited_inputs())
        .then_some(Reservation::Awaited)
    }
}
