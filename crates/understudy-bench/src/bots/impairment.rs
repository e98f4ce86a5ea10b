//! The network of a badly connected player: loss, delay and a changing address.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use fastrand::Rng;
use understudy_protocol::time::HostTime;

const LOSS_PERCENT: u32 = 5;
const ONE_WAY_DELAY: Duration = Duration::from_millis(75);
const ADDRESS_LIFETIME_MILLISECONDS: std::ops::Range<u64> = 3_000..15_000;
/// Like a router, a full queue drops the newest packet.
const MAX_QUEUED_PACKET_COUNT: usize = 1024;

/// One direction of the path.
#[derive(Default)]
pub struct DelayLine {
    packets: VecDeque<(HostTime, SocketAddr, Vec<u8>)>,
}

impl DelayLine {
    /// Queues a packet from or to `peer`, unless it is lost.
    pub fn push_packet(
        &mut self,
        now: HostTime,
        peer: SocketAddr,
        packet: &[u8],
        random: &mut Rng,
    ) {
        if random.u32(..100) >= LOSS_PERCENT && self.packets.len() < MAX_QUEUED_PACKET_COUNT {
            self.packets.push_back((now + ONE_WAY_DELAY, peer, packet.to_vec()));
        }
    }

    /// Returns the next packet whose delay is over.
    pub fn pop_packet(&mut self, now: HostTime) -> Option<(SocketAddr, Vec<u8>)> {
        self.packets
            .pop_front_if(|(due_at, ..)| *due_at <= now)
            .map(|(_, peer, packet)| (peer, packet))
    }
}

/// Both directions of the path.
pub struct Impairment {
    pub inbound: DelayLine,
    pub outbound: DelayLine,
    address_expires_at: HostTime,
}

impl Impairment {
    pub fn new(now: HostTime, random: &mut Rng) -> Self {
        let address_expires_at = draw_address_expiry(now, random);
        Self { inbound: DelayLine::default(), outbound: DelayLine::default(), address_expires_at }
    }

    /// Returns whether the player must change its address now.
    pub fn poll_address_change(&mut self, now: HostTime, random: &mut Rng) -> bool {
        let is_due = self.address_expires_at <= now;
        if is_due {
            self.address_expires_at = draw_address_expiry(now, random);
        }
        is_due
    }

    pub fn get_next_deadline(&self) -> HostTime {
        let heads =
            [&self.inbound, &self.outbound].into_iter().filter_map(|line| line.packets.front());
        heads.map(|(due_at, ..)| *due_at).fold(self.address_expires_at, HostTime::min)
    }
}

fn draw_address_expiry(now: HostTime, random: &mut Rng) -> HostTime {
    now + Duration::from_millis(random.u64(ADDRESS_LIFETIME_MILLISECONDS))
}
