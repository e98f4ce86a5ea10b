//! Path MTU discovery for one session, without ICMP, in the manner of RFC 8899.
//!
//! Packets start at a size that every supported path carries. When updates had to be split, a probe
//! repeats them in one longer packet, so its loss delays nothing. An acknowledgement that names the
//! probe raises the limit to its length. Any loss of updates restores the base size, because the
//! path may have changed. See `journal/path-mtu.md`.

use std::time::Duration;

use understudy_protocol::player::MAX_PACKET_BYTES;
use understudy_protocol::sink::{BASE_PACKET_BYTES, UdpPath};
use understudy_protocol::time::HostTime;

/// The time from a reset to the first probe, which keeps probes out of a failover. It doubles with
/// each unanswered probe.
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(32);

/// A client fills a packet to at least this length. It leaves room for the longest offset that it may write.
const FULL_PACKET_BYTES: usize = BASE_PACKET_BYTES - 8;

/// For this long, a full packet shows that its path carries others.
const FULL_PACKET_VALIDITY: Duration = Duration::from_secs(1);

/// The path and the time of the latest full data packet of a match. The sessions of a proxy share their path.
#[derive(Debug, Default)]
pub(super) struct LatestFullPacket(Option<(UdpPath, HostTime)>);

impl LatestFullPacket {
    /// Notes a data packet, and returns whether its path is known to carry full ones.
    pub(super) fn record_packet(
        &mut self,
        now: HostTime,
        source: UdpPath,
        packet_bytes: usize,
    ) -> bool {
        if packet_bytes >= FULL_PACKET_BYTES {
            self.0 = Some((source, now));
        }
        self.0.is_some_and(|(path, time)| now - time < FULL_PACKET_VALIDITY && path == source)
    }
}

#[derive(Debug, Clone, Copy)]
struct SizeProbe {
    packet_number: u64,
    packet_bytes: usize,
}

/// The longest UDP payload that is known to reach a player.
#[derive(Debug)]
pub(super) struct PacketSizeLimit {
    max_packet_bytes: usize,
    latest_probe: Option<SizeProbe>,
    next_probe_at: HostTime,
    probe_interval: Duration,
}

impl PacketSizeLimit {
    pub(super) fn new(now: HostTime) -> Self {
        Self {
            max_packet_bytes: BASE_PACKET_BYTES,
            latest_probe: None,
            next_probe_at: now + MIN_PROBE_INTERVAL,
            probe_interval: MIN_PROBE_INTERVAL,
        }
    }

    pub(super) fn get_max_packet_bytes(&self) -> usize {
        self.max_packet_bytes
    }

    pub(super) fn is_probe_due(&self, now: HostTime) -> bool {
        self.max_packet_bytes < MAX_PACKET_BYTES && self.next_probe_at <= now
    }

    pub(super) fn record_probe(&mut self, now: HostTime, packet_number: u64, packet_bytes: usize) {
        self.latest_probe = Some(SizeProbe { packet_number, packet_bytes });
        self.next_probe_at = now + self.probe_interval;
        self.probe_interval = (2 * self.probe_interval).min(MAX_PROBE_INTERVAL);
    }

    /// Handles the highest `packet_number` that the player has received.
    pub(super) fn handle_acknowledgement(&mut self, now: HostTime, packet_number: u64) {
        if let Some(probe) = self.latest_probe.take_if(|probe| probe.packet_number == packet_number)
        {
            let max_packet_bytes = self.max_packet_bytes.max(probe.packet_bytes);
            *self = Self { max_packet_bytes, next_probe_at: now, ..Self::new(now) };
        }
    }

    /// Restores the base size. Loss at that size says nothing about the path MTU.
    pub(super) fn handle_loss(&mut self, now: HostTime) {
        if self.max_packet_bytes > BASE_PACKET_BYTES {
            *self = Self::new(now);
        }
    }
}
