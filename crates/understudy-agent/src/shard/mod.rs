//! A shard: one thread that owns some of the matches of a host, with its own sockets. The kernel
//! steers packets by match, so no packet crosses threads.

mod actions;
mod arbitration;
mod backlogs;
mod copies;
mod deadlines;
mod deferred_packets;
mod environment;
mod former_routes;
mod peer_inbox;
mod peer_outbox;
mod poll_schedule;
mod preview_socket;
mod run_queue;
mod slot;
mod step_batches;
mod table;
mod tick_groups;

use std::io;
use std::net::UdpSocket;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use rustix::event::epoll::{self, EventData, EventFlags};
use tokio::sync::mpsc;
use understudy_core::replica::{Action, MAX_INPUT_POLL_INTERVAL, ReplicaEvent};
use understudy_network::datagram::DatagramOpener;
use understudy_network::udp::{BATCH_PACKET_COUNT, ReceiveBatch, SendBatch};
use understudy_protocol::player::{PacketClass, classify_packet, decode_locate_request};
use understudy_protocol::time::HostTime;

pub(crate) use self::backlogs::BacklogTracker;
use self::environment::{HostStateCache, Outbox};
use self::poll_schedule::PollSchedule;
use self::preview_socket::PreviewSocket;
use self::run_queue::Scheduling;
use self::slot::Slot;
use self::step_batches::StepBatches;
use self::table::ReplicaTable;
use self::tick_groups::TickGroups;
use crate::clock::{PauseDetector, read_host_time, read_wall_time};
use crate::host::Host;
use crate::locator::QueuedRequest;
use crate::mailbox::Command;
use crate::metrics::{Traffic, TrafficClass};

/// Epoll keys. Every other key is the index of a slot, whose process has output.
const PLAYER_SOCKET_KEY: u64 = u64::MAX;
const PEER_SOCKET_KEY: u64 = u64::MAX - 1;
const MAILBOX_KEY: u64 = u64::MAX - 2;

const MAX_EVENT_COUNT: usize = 256;

/// The bound on batches read from the peer socket before the replicas advance, so that a flood cannot
/// delay ticks. The rest stays in the socket buffer, which drops on overflow.
const MAX_BATCH_COUNT: usize = 16;

/// Consecutive replicas share one flush of their packets and records while they and their players
/// number at most this. More would delay the first of them. It grows with the size of a tick phase.
const MAX_FLUSH_WEIGHT: usize = 48;

/// The delay until a cordon or a backlog of updates is noticed. A change of health is noticed at once.
const HOST_STATE_LIFETIME: Duration = Duration::from_millis(50);

const METRICS_INTERVAL: Duration = Duration::from_secs(1);

/// The capacity that the buffer for step outputs keeps between large steps.
const RETAINED_OUTPUT_BYTES: usize = 256 << 10;

/// The sockets and queues of a shard.
pub(crate) struct ShardResources {
    pub index: usize,
    pub player_socket: UdpSocket,
    pub peer_socket: UdpSocket,
    pub preview_socket: PreviewSocket,
    pub commands: mpsc::Receiver<Command>,
    pub locate_requests: mpsc::Sender<QueuedRequest>,
    pub backlogs: Arc<BacklogTracker>,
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
    /// The slots that have advanced since the latest flush.
    unflushed_indexes: Vec<usize>,
    /// The members of the next batch of steps. It is empty between datagrams and after a flush.
    batch_indexes: Vec<usize>,
    /// For each player packet of the current batch, whether it waits for the tick of its match.
    deferral_flags: Vec<bool>,
    step_batches: StepBatches,
    tick_groups: TickGroups,
    player_poll: PollSchedule,
    pause_detector: PauseDetector,
    player_traffic: Traffic,
    peer_traffic: Traffic,
    next_metrics_at: HostTime,
    has_short_time_slices: bool,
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
        unflushed_indexes: Vec::new(),
        batch_indexes: Vec::new(),
        deferral_flags: Vec::new(),
        step_batches: StepBatches::default(),
        tick_groups: TickGroups::default(),
        player_poll: PollSchedule::default(),
        pause_detector: PauseDetector::start(),
        player_traffic: Traffic::default(),
        peer_traffic: Traffic::default(),
        next_metrics_at: HostTime(0),
        has_short_time_slices: false,
    };
    thread.spawn(move || {
        // The default of 50 µs would delay every tick. A failure only loses the optimisation.
        let _ = rustix::thread::set_current_timer_slack(Some(std::num::NonZero::<u64>::MIN));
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
        let deadline = [
            self.table.peek_scheduled().map(|_| HostTime(0)),
            self.table.get_next_deadline(),
            self.player_poll.get_deadline(),
            self.step_batches.get_deadline(),
        ]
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
                index => self.receive_outputs(index as usize, event.flags),
            }
        }
        self.step_batches.finish_batches(
            read_host_time(),
            &mut self.table,
            &mut self.output_buffer,
        );
        let now = read_host_time();
        if self.host_states_expire_at <= now {
            self.host_states_expire_at = now + HOST_STATE_LIFETIME;
            self.host_states.clear_states();
            self.host_states.cpu_pressure = self.host.membership.get_cpu_pressure();
            self.host_states.has_lossy_link = self.host.membership.has_lossy_link();
            let ShardResources { backlogs, index, .. } = &self.resources;
            let backlog_limits = backlogs.update_limits(*index, self.table.list_backlogs());
            self.table.set_limits(self.host.get_member_limit(), backlog_limits);
        }
        self.resources.preview_socket.receive_previews(
            now,
            &mut self.opener,
            &mut self.table,
            &mut self.peer_traffic,
        )?;
        let has_due_replica = self.table.schedule_due(now);
        // A tick includes every input that has arrived, even between polls.
        if has_player_packets || self.player_poll.is_read_due(now, has_due_replica) {
            self.receive_player_packets(now)?;
        }
        let received_at = read_host_time();
        self.advance_replicas(received_at);
        self.player_poll.record_advance(read_host_time() - received_at);
        // Short slices interrupt the batches of woken processes, so only a takeover gets them.
        let has_urgent_slot = self.table.has_urgent_slot();
        if std::mem::replace(&mut self.has_short_time_slices, has_urgent_slot) != has_urgent_slot {
            understudy_supervisor::set_short_time_slices(has_urgent_slot);
        }
        if self.next_metrics_at <= now {
            self.next_metrics_at = now + METRICS_INTERVAL;
            self.report_traffic();
            self.output_buffer.clear();
            self.output_buffer.shrink_to(RETAINED_OUTPUT_BYTES);
        }
        Ok(())
    }

    fn receive_outputs(&mut self, index: usize, flags: EventFlags) {
        let slot = match self.step_batches.record_notification(index) {
            true => self.table.get_slot(index),
            false => self.table.schedule_index(index),
        };
        if let Some(slot) = slot {
            if let Some(hosted) = slot.hosted.as_mut().filter(|_| flags == EventFlags::IN) {
                hosted.process.steps.record_open_event();
            }
            slot.poll_process(&mut self.output_buffer);
        }
    }

    /// Advances the scheduled slots, from `started_at` on. During a takeover it returns early, since the next input
    /// of that may have arrived. The other slots then have had as much time as the urgent ones.
    fn advance_replicas(&mut self, started_at: HostTime) {
        let mut yield_at = started_at;
        let get_weight = |slot: &Slot| 1 + slot.replica.get_player_count();
        let max_weight = (MAX_FLUSH_WEIGHT as f32 * self.tick_groups.get_phase_scale()) as usize;
        let mut unflushed_weight = 0;
        self.table.peek_scheduled().inspect(|slot| slot.prefetch_buffers());
        while let Some((index, scheduling)) = self.table.take_scheduled() {
            let next_slot = self.table.peek_scheduled().inspect(|slot| slot.prefetch_buffers());
            let is_urgent = scheduling == Scheduling::Urgent;
            // Urgent slots share a flush only with each other.
            let next_slot = next_slot.filter(|slot| !is_urgent || slot.scheduling == scheduling);
            let next_weight = next_slot.map(get_weight);
            let Some(slot) = self.table.get_slot(index) else { continue };
            slot.take_deferred_outputs(&mut self.output_buffer);
            let now = read_host_time();
            if scheduling == Scheduling::Tentative && slot.can_postpone_advance(now) {
                slot.apply_batch_role();
                continue;
            }
            slot.replica.record_clock_pause(self.pause_detector.find_latest_pause(now));
            slot.handle_deferred_packets(now);
            let deadline = slot.advance_replica(
                &self.host,
                &self.host_states,
                &mut self.outbox,
                &mut self.actions,
                now,
            );
            slot.apply_batch_role();
            if slot.can_join_tick_batch() && !self.batch_indexes.contains(&index) {
                self.batch_indexes.push(index);
            }
            slot.update_tick_group(now, &mut self.tick_groups, &self.outbox);
            let is_complete = slot.replica.get_completion().is_some();
            let is_in_takeover = slot.replica.is_in_takeover(now);
            unflushed_weight += get_weight(slot);
            self.unflushed_indexes.push(index);
            self.table.set_deadline(index, deadline);
            self.table.record_backlog(index);
            self.table.set_urgency(index, is_in_takeover);
            let is_flush_due = is_complete
                || !self.actions.is_empty()
                || next_weight.is_none_or(|weight| unflushed_weight + weight > max_weight);
            if is_flush_due {
                self.flush_effects();
                unflushed_weight = 0;
            }
            self.finish_advance(index);
            if is_urgent {
                yield_at = now + (now - started_at);
            } else if is_flush_due && now >= yield_at && self.expects_urgent_input() {
                break;
            }
        }
        // Answers to datagrams need no replica.
        self.flush_effects();
    }

    fn expects_urgent_input(&self) -> bool {
        self.table.has_urgent_slot()
            || self.host.mailboxes[self.resources.index].has_health_change()
    }

    fn flush_effects(&mut self) {
        // The longest path goes first: the backup must wake and run the step too.
        self.outbox.peers.seal_datagrams();
        self.outbox.peers.sink.flush_packets();
        if self.batch_indexes.len() > 1 {
            self.step_batches.start_batch(read_host_time(), &self.batch_indexes, &mut self.table);
        }
        for index in self.batch_indexes.drain(..) {
            self.table.get_slot(index).into_iter().for_each(Slot::apply_batch_role);
        }
        for index in self.unflushed_indexes.drain(..) {
            if self.table.get_slot(index).is_some_and(|slot| !slot.flush_records()) {
                self.table.set_deadline(index, Some(HostTime(0)));
            }
        }
        self.outbox.players.flush_bundles();
        self.outbox.players.sink.flush_packets();
    }

    fn finish_advance(&mut self, index: usize) {
        if self.table.get_slot(index).is_some_and(|slot| !slot.replica.has_process()) {
            self.release_process(index);
        }
        let Some(slot) = self.table.get_slot(index) else { return };
        slot.finish_advance(&self.host, &mut self.actions);
        let interval = slot.replica.get_input_poll_interval();
        self.player_poll.change_interval(&mut slot.poll_interval, interval);
        let Some(completion) = slot.replica.get_completion().cloned() else { return };
        self.player_poll.change_interval(&mut slot.poll_interval, MAX_INPUT_POLL_INTERVAL);
        self.tick_groups.update_membership(&mut slot.tick_group, None);
        let slot = self.table.remove_slot(index);
        if let Some(hosted) = &slot.hosted {
            // It fails only if the descriptor was never added.
            let _ = epoll::delete(&self.epoll, hosted.process.steps.get_event_descriptor());
        }
        slot.release_replica(&self.host, completion);
    }

    fn receive_commands(&mut self) {
        if let Some(agents) = self.host.mailboxes[self.resources.index].take_health_changes() {
            self.host_states.clear_states();
            self.resources.preview_socket.request_read();
            self.table.schedule_watchers(agents);
        }
        while let Ok(command) = self.resources.commands.try_recv() {
            match command {
                Command::AddReplica { replica, hosted, start_reply } => {
                    self.add_slot(Slot::new(&self.host, replica, *hosted, start_reply))
                }
                Command::LoadSnapshot(snapshot, reply) => {
                    let _ = reply.send(self.load_snapshot(*snapshot));
                }
                Command::Event(replica, event) => {
                    if let Some((_, slot)) = self.table.schedule_replica(replica) {
                        slot.replica.handle_event(read_host_time(), event);
                    }
                }
                Command::Visit(None, visit) => {
                    visit(&mut self.table.iterate_slots().map(Slot::get_view))
                }
                Command::Visit(Some(match_id), visit) => {
                    visit(
                        &mut self
                            .table
                            .iterate_slots()
                            .filter(|slot| slot.replica.get_descriptor().id == match_id)
                            .map(Slot::get_view),
                    );
                    self.table.schedule_match(match_id, |_, _| {});
                }
            }
        }
    }

    fn add_slot(&mut self, slot: Slot) {
        let index = self.table.insert_slot(slot);
        self.watch_process(index);
    }

    /// Subscribes to the outputs of the new process of the slot at `index`.
    fn watch_process(&mut self, index: usize) {
        let Some(slot) = self.table.schedule_index(index) else { return };
        slot.poll_process(&mut self.output_buffer);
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

    fn receive_player_packets(&mut self, now: HostTime) -> io::Result<()> {
        let wall_time = read_wall_time();
        let (mut total_count, mut is_drained) = (0, false);
        while !is_drained && self.player_poll.allows_batch(total_count, read_host_time() - now) {
            let datagram_count = self.received.receive_packets(&self.resources.player_socket)?;
            self.deferral_flags.clear();
            for (source, packet) in self.received.get_player_packets() {
                let is_deferred = self.deferral_flags.push_mut(false);
                self.player_traffic.received_packets += 1;
                self.player_traffic.received_bytes += packet.len() as u64;
                let Some((match_id, PacketClass::Session)) = classify_packet(packet) else {
                    continue;
                };
                *is_deferred = (self.table.get_only_slot(match_id)).is_some_and(|slot| {
                    slot.scheduling < Scheduling::Required
                        && slot.deferred_packets.try_push(source, packet)
                });
                if !*is_deferred {
                    self.table.schedule_match(match_id, |slot, _| {
                        slot.handle_deferred_packets(now);
                        slot.replica.prefetch_session(packet);
                    });
                }
            }
            let packets =
                self.received.get_player_packets().zip(self.deferral_flags.iter().copied());
            for ((source, packet), _) in packets.filter(|(_, is_deferred)| !is_deferred) {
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
                            let route = self.table.find_known_route(request.match_id);
                            let _ =
                                self.resources.locate_requests.try_send((request, source, route));
                        }
                    }
                    None => {}
                }
            }
            total_count += datagram_count.max(self.deferral_flags.len());
            is_drained = datagram_count < BATCH_PACKET_COUNT;
        }

        let was_polling = self.player_poll.get_deadline().is_some();
        self.player_poll.record_read(now..read_host_time(), total_count, is_drained);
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
        report(TrafficClass::Player, &mut self.player_traffic, &mut self.outbox.players.sink);
        report(TrafficClass::Replication, &mut self.peer_traffic, &mut self.outbox.peers.sink);
    }
}
