//! The thread that drives the failure detector. It does nothing else, so load on the shards or the
//! tokio runtime does not delay heartbeats.

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use foldhash::HashMap;
use understudy_core::detector::{POLL_INTERVAL, PeerHealth};
use understudy_network::datagram::{DatagramOpener, DatagramSealer};
use understudy_network::udp::{BATCH_PACKET_COUNT, ReceiveBatch, SendBatch, request_arrival_times};
use understudy_protocol::codec::{decode_value, encode_into};
use understudy_protocol::heartbeat::Heartbeat;
use understudy_protocol::ids::AgentId;
use understudy_protocol::sink::{PacketSink, UdpPath};
use understudy_protocol::time::HostTime;
use understudy_protocol::token::ClusterKey;

use super::shared::Shared;
use crate::clock::{read_host_time, read_wall_time_at};

/// The datagram channel of this thread. Shards number theirs from 0.
const HEARTBEAT_CHANNEL: u16 = u16::MAX;

/// The batches read before each judgement. They exceed what the socket buffer holds, so the limit
/// only keeps a flood from suppressing this host's own heartbeats.
const MAX_BATCH_COUNT: usize = 512;

/// The bound on `local_ips`. On overflow all are forgotten and learned again.
const MAX_AGENT_COUNT: usize = 4_096;

const LOSS_WARNING_INTERVAL: Duration = Duration::from_secs(60);

struct HeartbeatThread {
    shared: Arc<Shared>,
    socket: UdpSocket,
    receive_batch: ReceiveBatch,
    send_batch: SendBatch,
    opener: DatagramOpener,
    sealer: DatagramSealer,
    /// The address of this host that each agent uses. Heartbeats for it leave from there.
    local_ips: HashMap<AgentId, Option<IpAddr>>,
    outgoing: Vec<(SocketAddr, Heartbeat)>,
    payload: Vec<u8>,
    datagram: Vec<u8>,
}

pub(super) fn spawn_thread(
    shared: &Arc<Shared>,
    cluster_key: &ClusterKey,
    socket: UdpSocket,
    handle_health_change: impl FnMut(AgentId, PeerHealth) + Send + 'static,
    handle_overdue_change: impl FnMut(AgentId) + Send + 'static,
) -> io::Result<()> {
    request_arrival_times(&socket)?;
    let local_agent = shared.lock_detector().get_local_record().identity.agent;
    let thread = HeartbeatThread {
        shared: shared.clone(),
        receive_batch: ReceiveBatch::new(),
        send_batch: SendBatch::new(&socket)?,
        socket,
        opener: DatagramOpener::new(cluster_key),
        sealer: DatagramSealer::new(cluster_key, local_agent, HEARTBEAT_CHANNEL),
        local_ips: HashMap::default(),
        outgoing: Vec::new(),
        payload: Vec::new(),
        datagram: Vec::new(),
    };
    let builder = std::thread::Builder::new().name("heartbeats".into());
    builder.spawn(move || thread.run_loop(handle_health_change, handle_overdue_change)).map(drop)
}

impl HeartbeatThread {
    /// Polls the socket on a timer: a wake-up per heartbeat would cost ten times as many.
    fn run_loop(
        mut self,
        mut handle_health_change: impl FnMut(AgentId, PeerHealth),
        mut handle_overdue_change: impl FnMut(AgentId),
    ) {
        understudy_supervisor::set_short_time_slices(true);
        let mut next_loss_warning_at = HostTime(0);
        while !self.shared.is_stopped.load(Ordering::Relaxed) {
            self.receive_heartbeats();
            let mut detector = self.shared.lock_detector();
            detector.handle_timeout(read_host_time(), |destination, heartbeat| {
                self.outgoing.push((destination, heartbeat));
            });
            let health_changes = detector.take_health_changes();
            let overdue_changes = detector.take_overdue_changes();
            let deadline = detector.get_next_deadline();
            let has_lossy_link = detector.has_lossy_link();
            drop(detector);

            overdue_changes.into_iter().for_each(&mut handle_overdue_change);
            self.send_heartbeats();
            if has_lossy_link && deadline >= next_loss_warning_at {
                next_loss_warning_at = deadline + LOSS_WARNING_INTERVAL;
                tracing::warn!(
                    "over 20% of the heartbeats of this host are lost, so its primaries hand over"
                );
            }
            for (agent, health) in health_changes {
                handle_health_change(agent, health);
                if health == PeerHealth::Failed {
                    self.shared.link_pool.remove_links(agent);
                }
            }
            std::thread::sleep((deadline - read_host_time()).min(POLL_INTERVAL));
        }
    }

    fn receive_heartbeats(&mut self) {
        for _ in 0..MAX_BATCH_COUNT {
            let packet_count =
                self.receive_batch.receive_packets(&self.socket).unwrap_or_else(|error| {
                    tracing::warn!(%error, "receiving heartbeats failed");
                    0
                });
            let now = read_host_time();
            let wall_time = read_wall_time_at(now);
            for (path, arrived_at, packet) in self.receive_batch.get_timed_packets() {
                // The bound covers a step of the wall clock, and lets the detector notice a stall of this thread.
                let age = arrived_at.map(|time| wall_time - time).unwrap_or_default();
                let arrived_at =
                    HostTime(now.0.saturating_sub(age.min(POLL_INTERVAL).as_nanos() as u64));
                if let Some((sender, None, payload)) = self.opener.open_datagram(packet)
                    && let Ok(heartbeat) = decode_value(payload)
                {
                    if self.local_ips.len() == MAX_AGENT_COUNT {
                        self.local_ips.clear();
                    }
                    self.local_ips.insert(sender, path.local_ip);
                    self.shared.lock_detector().handle_heartbeat(arrived_at, sender, heartbeat);
                }
            }
            if packet_count < BATCH_PACKET_COUNT {
                break;
            }
        }
    }

    fn send_heartbeats(&mut self) {
        for (remote_address, heartbeat) in self.outgoing.drain(..) {
            self.payload.clear();
            encode_into(&heartbeat, &mut self.payload);
            self.sealer.seal_datagram(None, &self.payload, &mut self.datagram);
            let local_ip = self.local_ips.get(&heartbeat.receiver).copied().flatten();
            self.send_batch.send_on_path(UdpPath { remote_address, local_ip }, &self.datagram);
        }
        self.send_batch.flush_packets();
    }
}
