//! A shard: one thread that owns some of the matches of a host, with its own sockets. The kernel
//! steers packets by match, so no packet crosses threads.

mod actions;
mod environment;
mod mailbox;
mod poll_schedule;
mod slot;
mod table;

use std::io;
use std::net::UdpSocket;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use rustix::event::epoll::{self, EventData, EventFlags};
use tokio::sync::mpsc;
use understudy_core::replica::{
    Action, MAX_INPUT_POLL_INTERVAL, ReplicaEvent, answer_for_missing_replica,
};
use understudy_network::datagram::DatagramOpener;
use understudy_network::udp::{BATCH_PACKET_COUNT, ReceiveBatch, SendBatch};
use understudy_protocol::codec::decode_value;
use understudy_protocol::peer::{HostTag, PeerMessage};
use understudy_protocol::player::{PacketClass, classify_packet, decode_locate_request};
use understudy_protocol::time::HostTime;

use self::environment::{HostStateCache, Outbox};
pub(crate) use self::mailbox::{Command, Mailbox, collect_from_replicas};
use self::poll_schedule::PollSchedule;
pub(crate) use self::slot::Slot;
use self::table::ReplicaTable;
use crate::clock::{read_host_time, read_wall_time};
use crate::host::Host;
use crate::locator::QueuedRequest;
use crate::metrics::{Traffic, TrafficClass};

/// Epoll keys. Every other key is the index of a slot, whose process has output.
const PLAYER_SOCKET_KEY: u64 = u64::MAX;
const PEER_SOCKET_KEY: u64 = u64::MAX - 1;
const MAILBOX_KEY: u64 = u64::MAX - 2;

const MAX_EVENT_COUNT: usize = 256;

/// The bound on batches read from one socket before the replicas advance, so that a flood cannot
/// delay ticks. The rest stays in the socket buffer, which drops on overflow.
const MAX_BATCH_COUNT: usize = 16;

/// The delay until a cordon is noticed. A change of health is noticed at once.
const HOST_STATE_LIFETIME: Duration = Duration::from_millis(50);

const METRICS_INTERVAL: Duration = Duration::from_secs(1);

/// The capacity that the buffer for step outputs keeps between large steps.
const RETAINED_OUTPUT_BYTES: usize = 256 << 10;

/// The sockets and queues of a shard.
pub(crate) struct ShardResources {
    pub index: usize,
    pub player_socket: UdpSocket,
    pub peer_socket: UdpSocket,
    pub commands: mpsc::Receiver<Command>,
    pub locate_requests: mpsc::Sender<QueuedRequest>,
}

struct Shard {
    host: Arc<Host>,
    resources: ShardResources,
    epoll: OwnedFd,
    table: ReplicaTable,
    outbox: Outbox,
    host_states: HostStateCache,
    host_states_expire_at: HostTime,
    received: ReceiveBatch,
    opener: DatagramOpener,
    output_buffer: Vec<u8>,
    actions: Vec<Action>,
    player_poll: PollSchedule,
    player_traffic: Traffic,
    peer_traffic: Traffic,
    next_metrics_at: HostTime,
}

/// Starts the thread of a shard. It runs as long as the process.
pub(crate) fn spawn_shard(host: Arc<Host>, resources: ShardResources) -> io::Result<()> {
    let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
    let wake_descriptor = host.mailboxes[resources.index].get_wake_descriptor();
    epoll::add(
        &epoll,
        &resources.player_socket,
        EventData::new_u64(PLAYER_SOCKET_KEY),
        EventFlags::IN,
    )?;
    epoll::add(
        &epoll,
        &resources.peer_socket,
        EventData::new_u64(PEER_SOCKET_KEY),
        EventFlags::IN,
    )?;
    epoll::add(
        &epoll,
        wake_descriptor,
        EventData::new_u64(MAILBOX_KEY),
        EventFlags::IN | EventFlags::ET,
    )?;
    let thread = std::thread::Builder::new().name(format!("shard-{}", resources.index));
    let mut shard = Shard {
        outbox: Outbox::new(
            &host,
            resources.index,
            &resources.player_socket,
            &resources.peer_socket,
        )?,
        opener: DatagramOpener::new(&host.cluster_key),
        host,
        resources,
        epoll,
        table: ReplicaTable::default(),
        host_states: HostStateCache::default(),
        host_states_expire_at: HostTime(0),
        received: ReceiveBatch::new(),
        output_buffer: Vec::new(),
        actions: Vec::new(),
        player_poll: PollSchedule::default(),
        player_traffic: Traffic::default(),
        peer_traffic: Traffic::default(),
        next_metrics_at: HostTime(0),
    };
    thread.spawn(move || {
        let mut events = Vec::with_capacity(MAX_EVENT_COUNT);
        loop {
            if let Err(error) = shard.run_iteration(&mut events) {
                // Without this shard the host is half alive. Its death lets the other members take over.
                tracing::error!(%error, "the event loop of a shard failed");
                std::process::abort();
            }
        }
    })?;
    Ok(())
}

impl Shard {
    fn run_iteration(&mut self, events: &mut Vec<epoll::Event>) -> io::Result<()> {
        let deadline = [self.table.get_next_deadline(), self.player_poll.get_deadline()]
            .into_iter()
            .flatten()
            .min();
        let timeout = deadline.map_or(METRICS_INTERVAL, |deadline| {
            (deadline - read_host_time()).min(METRICS_INTERVAL)
        });
        let timeout = timeout.try_into().map_err(io::Error::other)?;
        events.clear();
        match epoll::wait(&self.epoll, rustix::buffer::spare_capacity(events), Some(&timeout)) {
            // A stop and a continue interrupt the wait. The sockets are read before any timeout fires.
            Err(rustix::io::Errno::INTR) => return Ok(()),
            result => result?,
        };

        let mut has_player_packets = false;
        for event in events.iter() {
            match event.data.u64() {
                PLAYER_SOCKET_KEY => has_player_packets = true,
                PEER_SOCKET_KEY => self.receive_peer_datagrams()?,
                MAILBOX_KEY => self.receive_commands(),
                index => {
                    if let Some(slot) = self.table.schedule_index(index as usize) {
                        slot.poll_process(&mut self.output_buffer);
                    }
                }
            }
        }
        let now = read_host_time();
        if self.host_states_expire_at <= now {
            self.host_states_expire_at = now + HOST_STATE_LIFETIME;
            self.host_states.clear_states();
        }
        let has_due_replica = self.table.schedule_due(now);
        // A tick includes every input that has arrived, even between polls.
        if has_player_packets
            || self
                .player_poll
                .get_deadline()
                .is_some_and(|poll_at| has_due_replica || poll_at <= now)
        {
            self.receive_player_packets(now)?;
        }
        self.advance_replicas();
        self.outbox.peers.flush_packets();
        if self.next_metrics_at <= now {
            self.next_metrics_at = now + METRICS_INTERVAL;
            self.report_traffic();
            self.output_buffer.clear();
            self.output_buffer.shrink_to(RETAINED_OUTPUT_BYTES);
        }
        Ok(())
    }

    fn advance_replicas(&mut self) {
        while let Some((index, slot)) = self.table.take_scheduled() {
            slot.take_deferred_outputs(&mut self.output_buffer);
            let deadline = slot.advance_replica(
                &self.host,
                &self.host_states,
                &mut self.outbox,
                &mut self.actions,
            );
            let interval = slot.replica.get_input_poll_interval();
            self.player_poll.change_interval(&mut slot.poll_interval, interval);
            let Some(completion) = slot.replica.get_completion().cloned() else {
                self.table.set_deadline(index, deadline);
                continue;
            };
            self.player_poll.change_interval(&mut slot.poll_interval, MAX_INPUT_POLL_INTERVAL);
            let slot = self.table.remove_slot(index);
            if let Some(hosted) = &slot.hosted {
                // It fails only if the descriptor was never added.
                let _ = epoll::delete(&self.epoll, hosted.process.steps.get_event_descriptor());
            }
            slot.release_replica(&self.host, completion);
        }
    }

    fn receive_commands(&mut self) {
        if self.host.mailboxes[self.resources.index].take_health_change() {
            self.host_states.clear_states();
            self.table.schedule_all();
        }
        while let Ok(command) = self.resources.commands.try_recv() {
            match command {
                Command::AddReplica { replica, hosted, start_reply } => {
                    self.add_slot(Slot::new(replica, *hosted, start_reply))
                }
                Command::Event(replica, event) => {
                    if let Some(slot) = self.table.schedule_replica(replica) {
                        slot.replica.handle_event(read_host_time(), event);
                    }
                }
                Command::Visit(None, visit) => visit(&mut self.table.iterate_slots()),
                Command::Visit(Some(match_id), visit) => {
                    visit(
                        &mut self
                            .table
                            .iterate_slots()
                            .filter(|slot| slot.replica.get_descriptor().id == match_id),
                    );
                    self.table.schedule_match(match_id, |_, _| {});
                }
            }
        }
    }

    fn add_slot(&mut self, slot: Slot) {
        let index = self.table.insert_slot(slot);
        let Some(slot) = self.table.schedule_index(index) else { return };
        let Some(hosted) = &slot.hosted else { return };
        let descriptor = hosted.process.steps.get_event_descriptor();
        if let Err(error) = epoll::add(
            &self.epoll,
            descriptor,
            EventData::new_u64(index as u64),
            EventFlags::IN | EventFlags::ET,
        ) {
            slot.replica.handle_event(
                read_host_time(),
                ReplicaEvent::ProcessFailed(format!("cannot watch the process: {error}")),
            );
        }
    }

    fn receive_peer_datagrams(&mut self) -> io::Result<()> {
        for _ in 0..MAX_BATCH_COUNT {
            let packet_count = self.received.receive_packets(&self.resources.peer_socket)?;
            let now = read_host_time();
            for (source, datagram) in self.received.get_packets() {
                self.peer_traffic.received_packets += 1;
                self.peer_traffic.received_bytes += datagram.len() as u64;
                let Some((_, Some(match_id), payload)) = self.opener.open_datagram(datagram) else {
                    continue;
                };
                let Ok((host_tag, message)) = decode_value::<(HostTag, PeerMessage<'_>)>(payload)
                else {
                    continue;
                };
                let reply = match self.table.schedule_replica(message.receiver) {
                    Some(slot) => slot.replica.handle_message(now, message),
                    None if host_tag == HostTag::from_name(&self.host.identity.name) => {
                        answer_for_missing_replica(&message)
                    }
                    None => None,
                };
                if let Some(reply) = reply {
                    self.outbox.queue_message(source, HostTag::ANSWER, match_id, &reply);
                }
            }
            if packet_count < BATCH_PACKET_COUNT {
                break;
            }
        }
        Ok(())
    }

    fn receive_player_packets(&mut self, now: HostTime) -> io::Result<()> {
        let wall_time = read_wall_time();
        let (mut total_count, mut is_drained) = (0, false);
        for _ in 0..MAX_BATCH_COUNT {
            let packet_count = self.received.receive_packets(&self.resources.player_socket)?;
            for (_, packet) in self.received.get_packets() {
                if let Some((match_id, PacketClass::Session)) = classify_packet(packet) {
                    self.table
                        .schedule_match(match_id, |slot, _| slot.replica.prefetch_session(packet));
                }
            }
            for (source, packet) in self.received.get_packets() {
                self.player_traffic.received_packets += 1;
                self.player_traffic.received_bytes += packet.len() as u64;
                match classify_packet(packet) {
                    Some((match_id, PacketClass::Session)) => {
                        self.table.schedule_match(match_id, |slot, is_last| {
                            // A replica decrypts the packet in place.
                            if is_last {
                                slot.replica.handle_player_packet(now, wall_time, source, packet);
                            } else {
                                slot.replica.handle_player_packet(
                                    now,
                                    wall_time,
                                    source,
                                    &mut packet.to_vec(),
                                );
                            }
                        })
                    }
                    Some((_, PacketClass::Locate)) => {
                        if let Some(request) = decode_locate_request(&self.host.cluster_key, packet)
                        {
                            let _ = self.resources.locate_requests.try_send((request, source));
                        }
                    }
                    None => {}
                }
            }
            total_count += packet_count;
            is_drained = packet_count < BATCH_PACKET_COUNT;
            if is_drained {
                break;
            }
        }

        let was_polling = self.player_poll.get_deadline().is_some();
        self.player_poll.record_read(now, total_count, is_drained);
        let is_polling = self.player_poll.get_deadline().is_some();
        if is_polling != was_polling {
            let interest = if is_polling { EventFlags::empty() } else { EventFlags::IN };
            let key = EventData::new_u64(PLAYER_SOCKET_KEY);
            epoll::modify(&self.epoll, &self.resources.player_socket, key, interest)?;
        }
        Ok(())
    }

    fn report_traffic(&mut self) {
        let report = |class, received: &mut Traffic, batch: &mut SendBatch| {
            let sent = batch.take_counters();
            let traffic = Traffic {
                sent_packets: sent.sent_packet_count,
                sent_bytes: sent.sent_bytes,
                ..std::mem::take(received)
            };
            self.host.metrics.add_traffic(class, &traffic);
        };
        report(TrafficClass::Player, &mut self.player_traffic, &mut self.outbox.players);
        report(TrafficClass::Replication, &mut self.peer_traffic, &mut self.outbox.peers);
    }
}
