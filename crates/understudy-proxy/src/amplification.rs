//! Bounds what a public port sends to an address, which the sender of a datagram may have forged.
//!
//! A relay cannot validate the address of an unmodified client, and games answer with far more bytes than they
//! receive. So a client gets three times its own bytes, as in QUIC, and the excess is charged to a token bucket of its
//! address and one of its network. All ports and threads share those. See `journal/relay-amplification.md`.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::Mutex;
use std::time::Duration;

use understudy_protocol::time::HostTime;

/// Each received byte allows this many sent ones.
const AMPLIFICATION_FACTOR: usize = 3;

/// The IPv4 and UDP headers, which count in both directions.
const HEADER_BYTES: usize = 28;

/// The bound on the credit that a client accumulates by sending.
const MAX_CREDIT_BYTES: usize = 256 << 10;

/// A bucket holds the allowance of this time, which covers the backlog of a failover.
const BURST_DURATION: Duration = Duration::from_secs(4);

/// A client takes up to this many further bytes from the buckets, so that few datagrams need their lock.
const MAX_PREPAID_BYTES: u64 = 4 << 10;

/// The addresses that share a bucket.
struct Scope {
    ipv4_prefix_length: u32,
    ipv6_prefix_length: u32,
    /// The rate of the bucket, as a multiple of the allowance.
    rate_factor: u64,
}

/// One subscriber, and one network.
const SCOPES: [Scope; 2] = [
    Scope { ipv4_prefix_length: 32, ipv6_prefix_length: 64, rate_factor: 1 },
    Scope { ipv4_prefix_length: 24, ipv6_prefix_length: 48, rate_factor: 8 },
];

impl Scope {
    fn mask_address(&self, ip: IpAddr) -> IpAddr {
        match ip {
            IpAddr::V4(ip) => {
                Ipv4Addr::from(ip.to_bits() & u32::MAX << (32 - self.ipv4_prefix_length)).into()
            }
            IpAddr::V6(ip) => {
                Ipv6Addr::from(ip.to_bits() & u128::MAX << (128 - self.ipv6_prefix_length)).into()
            }
        }
    }
}

/// The token buckets of one relay.
#[derive(Debug)]
pub(crate) struct AmplificationLimiter {
    allowance_bytes_per_second: u64,
    /// For each scope and prefix, the time at which its bucket is full again. Full ones are removed when the map is.
    full_times: Mutex<HashMap<(usize, IpAddr), HostTime>>,
}

impl AmplificationLimiter {
    pub(crate) fn new(allowance_bytes_per_second: u64) -> Self {
        Self { allowance_bytes_per_second, full_times: Mutex::default() }
    }

    /// Takes `byte_count` from each bucket of `ip`, or from none. Returns whether it has.
    fn take_tokens(&self, now: HostTime, ip: IpAddr, byte_count: u64) -> bool {
        if self.allowance_bytes_per_second == 0 {
            return false;
        }
        let mut full_times = self.full_times.lock().unwrap();
        let entries: [_; SCOPES.len()] = std::array::from_fn(|index| {
            let key = (index, SCOPES[index].mask_address(ip));
            let rate = self.allowance_bytes_per_second.saturating_mul(SCOPES[index].rate_factor);
            let refill_time = Duration::from_nanos((byte_count * 1_000_000_000).div_ceil(rate));
            (key, full_times.get(&key).map_or(now, |&full_at| full_at.max(now)) + refill_time)
        });
        if entries.iter().any(|&(_, full_at)| full_at - now > BURST_DURATION) {
            return false;
        }
        if full_times.capacity() - full_times.len() < entries.len() {
            full_times.retain(|_, full_at| *full_at > now);
            let entry_count = full_times.len();
            full_times.reserve(entry_count);
        }
        full_times.extend(entries);
        true
    }
}

/// The bytes that one client may still be sent.
#[derive(Debug, Default)]
pub(crate) struct SendCredit(usize);

impl SendCredit {
    pub(crate) fn record_input(&mut self, payload_bytes: usize) {
        let earned_bytes = AMPLIFICATION_FACTOR * (payload_bytes + HEADER_BYTES);
        self.0 = MAX_CREDIT_BYTES.min(self.0 + earned_bytes);
    }

    /// Charges a datagram to the client at `ip`. Returns false if it must be dropped.
    pub(crate) fn charge_update(
        &mut self,
        now: HostTime,
        limiter: &AmplificationLimiter,
        ip: IpAddr,
        payload_bytes: usize,
    ) -> bool {
        let byte_count = payload_bytes + HEADER_BYTES;
        if byte_count > self.0 {
            let prepaid_bytes = MAX_PREPAID_BYTES.min(limiter.allowance_bytes_per_second / 64);
            let taken_bytes = (byte_count - self.0) as u64 + prepaid_bytes;
            if !limiter.take_tokens(now, ip, taken_bytes) {
                return false;
            }
            self.0 += taken_bytes as usize;
        }
        self.0 -= byte_count;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DEFAULT_AMPLIFICATION_ALLOWANCE;

    const ALLOWANCE: u64 = DEFAULT_AMPLIFICATION_ALLOWANCE;
    const SECOND_COUNT: u64 = 20;

    /// Each of `client_count` clients exchanges 30 datagrams a second. Returns the bytes that the relay has
    /// received and sent, and the number of dropped updates.
    fn exchange_datagrams(
        limiter: &AmplificationLimiter,
        client_count: u32,
        get_address: impl Fn(u32) -> IpAddr,
        [input_bytes, update_bytes]: [usize; 2],
    ) -> [u64; 3] {
        let mut credits = Vec::from_iter((0..client_count).map(|_| SendCredit::default()));
        let [mut received_bytes, mut sent_bytes, mut dropped_count] = [0; 3];
        for tick in 0..30 * SECOND_COUNT {
            let now = HostTime(tick * 1_000_000_000 / 30);
            for (index, credit) in (0..).zip(&mut credits) {
                credit.record_input(input_bytes);
                received_bytes += (input_bytes + HEADER_BYTES) as u64;
                match credit.charge_update(now, limiter, get_address(index), update_bytes) {
                    true => sent_bytes += (update_bytes + HEADER_BYTES) as u64,
                    false => dropped_count += 1,
                }
            }
        }
        [received_bytes, sent_bytes, dropped_count]
    }

    #[test]
    fn an_address_or_a_network_gets_three_times_its_bytes_and_its_allowance() {
        type AddressFunction = fn(u32) -> IpAddr;
        let cases: [(AddressFunction, u64); 4] = [
            (|_| [192, 0, 2, 1].into(), 1),
            (|index| [192, 0, 2, index as u8].into(), 8),
            (|index| [0x2001, 0xdb8, 0, 0, index as u16, 0, 0, 1].into(), 1),
            (|index| [0x2001, 0xdb8, 0, index as u16, 0, 0, 0, 1].into(), 8),
        ];
        for allowance in [0, 10_000, ALLOWANCE] {
            for (get_address, factor) in cases {
                let limiter = AmplificationLimiter::new(allowance);
                let [received_bytes, sent_bytes, _] =
                    exchange_datagrams(&limiter, 1_000, get_address, [13, 1_400]);
                let excess_bytes = factor * allowance * (SECOND_COUNT + BURST_DURATION.as_secs());
                let limit = 3 * received_bytes + excess_bytes;
                assert!((limit * 9 / 10..=limit).contains(&sent_bytes), "{sent_bytes} of {limit}");
            }
        }
    }

    #[test]
    fn a_new_session_does_not_refill_a_bucket_whatever_other_addresses_do() {
        let (limiter, now) = (AmplificationLimiter::new(ALLOWANCE), HostTime(0));
        let send_update =
            |ip: IpAddr| SendCredit::default().charge_update(now, &limiter, ip, 1_400);
        while send_update([192, 0, 2, 1].into()) {}
        assert!((0..10_000).all(|index| send_update(Ipv4Addr::from(index << 8).into())));
        assert!(!send_update([192, 0, 2, 1].into()) && send_update([192, 0, 2, 2].into()));
    }

    #[test]
    fn the_default_serves_a_full_match_behind_one_address_and_a_full_host_of_large_matches() {
        let limiter = AmplificationLimiter::new(ALLOWANCE);
        assert_eq!(exchange_datagrams(&limiter, 64, |_| [192, 0, 2, 1].into(), [32, 400])[2], 0);
        // 64 players are in each network.
        let get_address = |index: u32| Ipv4Addr::from(index << 2).into();
        assert_eq!(exchange_datagrams(&limiter, 9_600, get_address, [32, 1_200])[2], 0);
    }

    #[test]
    fn full_buckets_are_forgotten() {
        let limiter = AmplificationLimiter::new(ALLOWANCE);
        for index in 0..100_000 {
            let (now, ip) = (HostTime(u64::from(index) * 1_000_000), Ipv4Addr::from(index << 8));
            assert!(SendCredit::default().charge_update(now, &limiter, ip.into(), 1_400));
        }
        assert!(limiter.full_times.lock().unwrap().capacity() < 1_000);
    }
}
