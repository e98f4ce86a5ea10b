//! Passes the messages of other agents to their replicas.

use std::io;

use smallvec::SmallVec;
use understudy_core::replica::answer_for_missing_replica;
use understudy_network::datagram::read_channel;
use understudy_network::udp::BATCH_PACKET_COUNT;
use understudy_protocol::codec::SequenceDecoder;
use understudy_protocol::peer::HostTag;
use understudy_protocol::replication::{AnswerMode, Body, Message};

use super::peer_outbox::Destination;
use super::slot::BatchRole;
use super::{MAX_BATCH_COUNT, Shard};
use crate::clock::read_host_time;

impl Shard {
    pub(super) fn receive_peer_datagrams(&mut self) -> io::Result<()> {
        for _ in 0..MAX_BATCH_COUNT {
            let packet_count = self.received.receive_packets(&self.resources.peer_socket)?;
            let now = read_host_time();
            for (source, datagram) in self.received.get_packets() {
                self.peer_traffic.received_packets += 1;
                self.peer_traffic.received_bytes += datagram.len() as u64;
                let Some((channel, (agent, Some(match_id), payload))) =
                    read_channel(datagram).zip(self.opener.open_datagram(datagram))
                else {
                    continue;
                };
                self.outbox.peers.record_datagram(agent, channel, source.local_ip);
                // Each has the index of its receiver. A datagram of a tick group has about a dozen.
                let mut messages = SmallVec::<[_; 16]>::new();
                // Scheduling starts to load the replicas, so that their cache misses overlap.
                let mut may_end_epoch = false;
                for (host_tag, message) in
                    SequenceDecoder::<(HostTag, Message<'_>)>::new(payload).flatten()
                {
                    let slot = self.table.schedule_receiver(&message);
                    may_end_epoch |= matches!(message.body, Body::Configuration { .. })
                        && slot.as_ref().is_some_and(|(_, slot)| slot.replica.is_backup());
                    messages.push((slot.map(|(index, _)| index), host_tag, message));
                }
                for index in messages.iter().filter_map(|(index, ..)| *index) {
                    self.table
                        .get_slot(index)
                        .inspect(|slot| slot.replica.get_node().prefetch_state());
                }
                if may_end_epoch {
                    // A preview of an earlier epoch is ignored.
                    let previews = &mut self.resources.preview_socket;
                    previews.request_read();
                    previews.receive_previews(
                        now,
                        &mut self.opener,
                        &mut self.table,
                        &mut self.peer_traffic,
                    )?;
                }
                for (index, host_tag, message) in messages.drain(..) {
                    let reply = match index.and_then(|it| Some((it, self.table.get_slot(it)?))) {
                        Some((index, slot)) => {
                            if let Body::Append(append) = &message.body
                                && append.answer == AnswerMode::AfterExecution
                                && slot.replica.is_backup()
                                && slot.batch_role == BatchRole::None
                                && !self.batch_indexes.contains(&index)
                            {
                                slot.take_deferred_outputs(&mut self.output_buffer);
                                self.batch_indexes.push(index);
                            }
                            slot.replica.handle_message(now, message)
                        }
                        None if host_tag == HostTag::from_name(&self.host.identity.name) => {
                            answer_for_missing_replica(&message)
                        }
                        None => None,
                    };
                    if let Some(reply) = reply {
                        let host_tag = HostTag::ANSWER;
                        let destination = Destination {
                            agent,
                            address: source.remote_address,
                            host_tag,
                            match_id,
                        };
                        self.outbox.peers.queue_message(destination, &reply);
                    }
                }
                self.step_batches.start_batch(now, &self.batch_indexes, &mut self.table);
                self.batch_indexes.clear();
            }
            if packet_count < BATCH_PACKET_COUNT {
                break;
            }
        }
        Ok(())
    }
}
