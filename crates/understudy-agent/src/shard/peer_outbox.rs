//! Packs the messages for one shard of another agent into shared datagrams.

use std::net::{IpAddr, SocketAddr};

use foldhash::HashMap;
use understudy_network::datagram::{DatagramSealer, MAX_DATAGRAM_PAYLOAD_BYTES};
use understudy_network::udp::get_shard_index;
use understudy_protocol::codec::encode_into;
use understudy_protocol::ids::{AgentId, MatchId};
use understudy_protocol::peer::HostTag;
use understudy_protocol::replication::{Body, Message};
use understudy_protocol::sink::{PacketSink, UdpPath};

/// The bound on agents that have been heard. On overflow all are forgotten and learned again.
const MAX_AGENT_COUNT: usize = 4_096;

/// The bound on unsent datagrams. On overflow all are sent.
const MAX_OPEN_DATAGRAM_COUNT: usize = 64;

/// Returns the datagram channel of a shard, which tells receivers the shard count of its agent.
pub(super) fn encode_channel(shard_index: usize, shard_count: usize) -> u16 {
    u16::from_be_bytes([(shard_count - 1) as u8, shard_index as u8])
}

/// One shard of another agent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct RemoteShard {
    pub agent: AgentId,
    pub index: usize,
}

/// Where a message goes.
#[derive(Debug, Clone, Copy)]
pub(super) struct Destination {
    pub agent: AgentId,
    pub address: SocketAddr,
    pub host_tag: HostTag,
    pub match_id: MatchId,
}

/// What the latest datagram of another agent has shown.
struct KnownAgent {
    shard_count: usize,
    /// The address of this host that the agent uses. Datagrams for it leave from there.
    local_ip: Option<IpAddr>,
}

struct OpenDatagram {
    /// Absent until the agent has been heard; the datagram then holds one message.
    shard: Option<RemoteShard>,
    /// That of the first message, whose match steers the datagram and the answers to it.
    destination: Destination,
    /// Whether it holds only previews, and so goes to the preview socket. Any other holds none.
    is_preview: bool,
    payload: Vec<u8>,
}

pub(super) struct PeerOutbox<S> {
    pub sink: S,
    sealer: DatagramSealer,
    known_agents: HashMap<AgentId, KnownAgent>,
    /// In the order of their first messages. Only the last one for a shard takes further messages.
    open_datagrams: Vec<OpenDatagram>,
    free_payloads: Vec<Vec<u8>>,
    sealed_datagram: Vec<u8>,
}

impl<S: PacketSink> PeerOutbox<S> {
    pub fn new(sink: S, sealer: DatagramSealer) -> Self {
        Self {
            sink,
            sealer,
            known_agents: HashMap::default(),
            open_datagrams: Vec::new(),
            free_payloads: Vec::new(),
            sealed_datagram: Vec::new(),
        }
    }

    /// Records the `channel` and the `local_ip` of an authentic datagram of `agent`.
    pub fn record_datagram(&mut self, agent: AgentId, channel: u16, local_ip: Option<IpAddr>) {
        if self.known_agents.len() == MAX_AGENT_COUNT {
            self.known_agents.clear();
        }
        let shard_count = usize::from(channel >> 8) + 1;
        self.known_agents.insert(agent, KnownAgent { shard_count, local_ip });
    }

    /// Returns the shard of `agent` that serves `match_id`, if that agent has been heard.
    pub fn find_shard(&self, agent: AgentId, match_id: MatchId) -> Option<RemoteShard> {
        let shard_count = self.known_agents.get(&agent)?.shard_count;
        Some(RemoteShard { agent, index: get_shard_index(match_id, shard_count) })
    }

    pub fn queue_message(&mut self, destination: Destination, message: &Message<'_>) {
        let mut payload = self.free_payloads.pop().unwrap_or_default();
        payload.clear();
        encode_into(&(destination.host_tag, message), &mut payload);
        let shard = self.find_shard(destination.agent, destination.match_id);
        let is_preview = matches!(message.body, Body::Preview(_));
        let open_datagram = self.open_datagrams.iter_mut().rfind(|open| {
            shard.is_some()
                && (open.shard, open.destination.address) == (shard, destination.address)
                && open.is_preview == is_preview
        });
        match open_datagram {
            Some(open) if open.payload.len() + payload.len() <= MAX_DATAGRAM_PAYLOAD_BYTES => {
                open.payload.extend_from_slice(&payload);
                self.free_payloads.push(payload);
            }
            _ => self.open_datagrams.push(OpenDatagram { shard, destination, is_preview, payload }),
        }
        if self.open_datagrams.len() == MAX_OPEN_DATAGRAM_COUNT {
            self.seal_datagrams();
        }
    }

    /// Passes all queued messages to the sink.
    pub fn seal_datagrams(&mut self) {
        for OpenDatagram { destination, is_preview, payload, .. } in self.open_datagrams.drain(..) {
            let (match_id, datagram) = (destination.match_id, &mut self.sealed_datagram);
            match is_preview {
                true => self.sealer.seal_preview(match_id, &payload, datagram),
                false => self.sealer.seal_datagram(Some(match_id), &payload, datagram),
            }
            let local_ip =
                self.known_agents.get(&destination.agent).and_then(|agent| agent.local_ip);
            let path = UdpPath { remote_address: destination.address, local_ip };
            self.sink.send_on_path(path, &self.sealed_datagram);
            self.free_payloads.push(payload);
        }
    }
}

#[cfg(test)]
mod tests {
    use understudy_network::datagram::DatagramOpener;
    use understudy_protocol::codec::{SequenceDecoder, encode_value};
    use understudy_protocol::ids::{Epoch, ReplicaId, Step};
    use understudy_protocol::replication::{
        AnswerMode, Append, ClaimPriority, ClockSample, EntryPosition, Fragment, LeaseRequest,
        MAX_FRAGMENT_BYTES, Standing,
    };
    use understudy_protocol::time::GuestTime;
    use understudy_protocol::time::HostTime;
    use understudy_protocol::token::ClusterKey;

    use super::*;

    const FIRST_PREVIEWED_MATCH: u64 = 1_000;

    struct RecordingSink(Vec<Vec<u8>>);

    impl PacketSink for RecordingSink {
        fn send_packet(&mut self, _: SocketAddr, packet: &[u8]) {
            assert!(packet.len() <= 1_232, "datagram of {} bytes", packet.len());
            self.0.push(packet.to_vec());
        }
    }

    /// Sends one message for each pair of agent and match, of which agent 1 is known to have two
    /// shards. Matches from `FIRST_PREVIEWED_MATCH` on send a preview. Returns the matches of each datagram.
    fn pack_messages(messages: &[(u64, u64)], padding_bytes: usize) -> Vec<Vec<u64>> {
        let key = ClusterKey::generate_key();
        let sealer = DatagramSealer::new(&key, AgentId(0), 0);
        let mut outbox = PeerOutbox::new(RecordingSink(Vec::new()), sealer);
        outbox.record_datagram(AgentId(1), encode_channel(1, 2), None);
        let padding = vec![0; padding_bytes];
        for &(agent, match_id) in messages {
            let destination = Destination {
                agent: AgentId(agent),
                address: ([127, 0, 0, 1], 1).into(),
                host_tag: HostTag::ANSWER,
                match_id: MatchId(match_id),
            };
            let fragment = Fragment { offset: 0, bytes: &padding };
            let body = match match_id {
                FIRST_PREVIEWED_MATCH.. => Body::Preview(fragment),
                _ => Body::Suffix { base: None, fragment, is_last: true },
            };
            let (sender, receiver) = (ReplicaId(0), ReplicaId(match_id));
            outbox.queue_message(destination, &Message { sender, receiver, epoch: Epoch(1), body });
        }
        outbox.seal_datagrams();
        let mut opener = DatagramOpener::new(&key);
        let list_matches = |datagram: &mut Vec<u8>| {
            let (_, match_id, payload) = opener.open_datagram(datagram).unwrap();
            let match_ids: Vec<_> = SequenceDecoder::<(HostTag, Message<'_>)>::new(payload)
                .map(|item| item.unwrap().1.receiver.0)
                .collect();
            assert_eq!(match_id, Some(MatchId(match_ids[0])));
            match_ids
        };
        outbox.sink.0.iter_mut().map(list_matches).collect()
    }

    #[test]
    fn shares_a_datagram_only_within_one_known_shard() {
        let messages = [(1, 2), (1, 3), (2, 4), (2, 6), (1, 8), (1, 5)];
        assert_eq!(pack_messages(&messages, 0), [vec![2, 8], vec![3, 5], vec![4], vec![6]]);
    }

    #[test]
    fn previews_share_a_datagram_only_with_each_other() {
        let messages = [(1, 2), (1, 1_000), (1, 4), (1, 1_002)];
        assert_eq!(pack_messages(&messages, 0), [vec![2, 4], vec![1_000, 1_002]]);
    }

    #[test]
    fn largest_log_fragment_fits_one_datagram() {
        let append = Append {
            base: Some(EntryPosition { epoch: Epoch(u64::MAX), offset: u64::MAX }),
            is_base_presumed: true,
            fragment: Fragment { offset: u64::MAX, bytes: &[0; MAX_FRAGMENT_BYTES] },
            released_offset: u64::MAX,
            retained_offset: u64::MAX,
            execution_limit: Step(u64::MAX),
            standing: Standing {
                snapshot_count: u32::MAX,
                priority: ClaimPriority::Backup,
                is_certified: true,
            },
            answer: AnswerMode::Immediately,
            is_closing: true,
            lease: LeaseRequest {
                requested_at: HostTime(u64::MAX),
                duration_microseconds: u32::MAX,
            },
            clock: ClockSample {
                match_time: GuestTime(u64::MAX),
                computation_lag_milliseconds: u16::MAX,
            },
        };
        let (replica, body) = (ReplicaId(u64::MAX), Body::Append(append));
        let message = Message { sender: replica, receiver: replica, epoch: Epoch(u64::MAX), body };
        let payload_bytes = encode_value(&(HostTag::ANSWER, message)).len();
        assert!(payload_bytes <= MAX_DATAGRAM_PAYLOAD_BYTES, "payload of {payload_bytes} bytes");
    }

    #[test]
    fn keeps_the_order_and_the_size_limit_beyond_the_queue_bound() {
        let messages: Vec<_> = (0..200).map(|index| (1, 2 * index)).collect();
        let datagrams = pack_messages(&messages, 500);
        assert_eq!(datagrams.len(), 101);
        assert!(datagrams.concat().into_iter().eq((0..200).map(|index| 2 * index)));
    }
}
