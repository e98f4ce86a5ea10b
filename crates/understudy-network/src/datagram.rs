//! Encrypted, authenticated datagrams between agents.
//!
//! | Offset | Bytes | Field (big-endian) |
//! |---|---|---|
//! | 0 | 1 | Format version (high 4 bits) and kind |
//! | 1 | 8 | Match id; 0 in a heartbeat |
//! | 9 | 8 | Sending agent |
//! | 17 | 8 | Stream: a 16-bit channel and 48 random bits |
//! | 25 | 4 | Sequence number, which is the nonce |
//! | 29 | | AES-128-GCM ciphertext and 16-byte tag, with the header as associated data |
//!
//! Each pair of agent and stream has its own key. Both are random, so neither a restart nor a second
//! sealer of the same channel reuses a nonce.

use std::collections::HashMap;

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use understudy_protocol::ids::{AgentId, MatchId};
use understudy_protocol::player::MATCH_ID_OFFSET;
use understudy_protocol::sink::BASE_PACKET_BYTES;
use understudy_protocol::token::{ClusterKey, generate_random_bytes};

pub(crate) const HEARTBEAT_KIND: u8 = 0x10;
const MATCH_KIND: u8 = 0x11;
pub(crate) const PREVIEW_KIND: u8 = 0x12;

// The match id is where a player packet has it, so one steering program serves both ports.
const STREAM_ID_OFFSET: usize = MATCH_ID_OFFSET + 8;
const CHANNEL_OFFSET: usize = STREAM_ID_OFFSET + 8;
const SEQUENCE_OFFSET: usize = STREAM_ID_OFFSET + 16;
const HEADER_BYTES: usize = SEQUENCE_OFFSET + 4;
const TAG_BYTES: usize = 16;

/// The largest payload whose datagram fits every supported path.
pub const MAX_DATAGRAM_PAYLOAD_BYTES: usize = BASE_PACKET_BYTES - HEADER_BYTES - TAG_BYTES;

/// A sealer starts a new stream after this many datagrams, which keeps a key below 2^34 AES blocks.
const DATAGRAMS_PER_STREAM: u32 = 1 << 27;

/// The number of streams that an opener remembers, at about 2 KiB each. On overflow it forgets the
/// least recently used one. Live streams number the partners times the shards of each.
const MAX_STREAM_COUNT: usize = 4096;

/// The length of the replay window in 64-bit words. A sealer numbers its datagrams to all hosts in
/// one sequence, so at 30,000 datagrams/s these 8,192 bits tolerate 270 ms of reordering.
const WINDOW_WORD_COUNT: u32 = 128;

/// The sending agent and its stream, as they appear in the header.
type StreamId = [u8; SEQUENCE_OFFSET - STREAM_ID_OFFSET];

fn derive_stream_key(cluster_key: &ClusterKey, stream_id: &StreamId) -> LessSafeKey {
    let key_bytes = cluster_key.derive_key("peer datagram", stream_id);
    LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &key_bytes[..16]).expect("the key has 16 bytes"))
}

fn build_nonce(sequence: u32) -> Nonce {
    let mut nonce = [0; 12];
    nonce[8..].copy_from_slice(&sequence.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

fn read_field<const LENGTH: usize>(header: &[u8; HEADER_BYTES], offset: usize) -> [u8; LENGTH] {
    std::array::from_fn(|index| header[offset + index])
}

/// Returns the channel of the sender. It is authentic only if the datagram can be opened.
pub fn read_channel(datagram: &[u8]) -> Option<u16> {
    Some(u16::from_be_bytes(read_field(datagram.first_chunk()?, CHANNEL_OFFSET)))
}

/// Encrypts the datagrams of one sending thread.
pub struct DatagramSealer {
    cluster_key: ClusterKey,
    agent: AgentId,
    channel: u16,
    stream_id: StreamId,
    key: LessSafeKey,
    next_sequence: u32,
}

impl DatagramSealer {
    /// Starts a stream of `agent`. `channel` describes the sending thread to the receiver.
    pub fn new(cluster_key: &ClusterKey, agent: AgentId, channel: u16) -> Self {
        let mut stream_id: StreamId = generate_random_bytes();
        stream_id[..8].copy_from_slice(&agent.0.to_be_bytes());
        stream_id[8..10].copy_from_slice(&channel.to_be_bytes());
        let key = derive_stream_key(cluster_key, &stream_id);
        Self { cluster_key: cluster_key.clone(), agent, channel, stream_id, key, next_sequence: 0 }
    }

    /// Replaces the content of `datagram` with the sealed `payload`, which should have at most
    /// [`MAX_DATAGRAM_PAYLOAD_BYTES`]. A `match_id` of `None` addresses the heartbeat socket.
    pub fn seal_datagram(
        &mut self,
        match_id: Option<MatchId>,
        payload: &[u8],
        datagram: &mut Vec<u8>,
    ) {
        match match_id {
            Some(match_id) => self.seal_kind(MATCH_KIND, match_id, payload, datagram),
            None => self.seal_kind(HEARTBEAT_KIND, MatchId(0), payload, datagram),
        }
    }

    /// Like [`Self::seal_datagram`], for the preview socket of the shard of `match_id`.
    pub fn seal_preview(&mut self, match_id: MatchId, payload: &[u8], datagram: &mut Vec<u8>) {
        self.seal_kind(PREVIEW_KIND, match_id, payload, datagram);
    }

    fn seal_kind(&mut self, kind: u8, match_id: MatchId, payload: &[u8], datagram: &mut Vec<u8>) {
        if self.next_sequence == DATAGRAMS_PER_STREAM {
            *self = Self::new(&self.cluster_key, self.agent, self.channel);
        }
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        datagram.clear();
        datagram.push(kind);
        datagram.extend_from_slice(&match_id.0.to_be_bytes());
        datagram.extend_from_slice(&self.stream_id);
        datagram.extend_from_slice(&sequence.to_be_bytes());
        datagram.extend_from_slice(payload);
        let (header, body) = datagram.split_at_mut(HEADER_BYTES);
        let tag = self
            .key
            .seal_in_place_separate_tag(build_nonce(sequence), Aad::from(header), body)
            .expect("a datagram is far below the AES-GCM length limit");
        datagram.extend_from_slice(tag.as_ref());
    }
}

/// The sequence numbers recently accepted from one stream, as a ring of bits.
struct ReplayWindow {
    newest_word_index: u32,
    words: [u64; WINDOW_WORD_COUNT as usize],
}

impl ReplayWindow {
    /// Records `sequence`. Returns false if it was already recorded or precedes the window.
    fn insert_sequence(&mut self, sequence: u32) -> bool {
        let word_index = sequence / u64::BITS;
        if word_index + WINDOW_WORD_COUNT <= self.newest_word_index {
            return false;
        }
        for index in (self.newest_word_index + 1..=word_index).take(self.words.len()) {
            self.words[(index % WINDOW_WORD_COUNT) as usize] = 0;
        }
        self.newest_word_index = self.newest_word_index.max(word_index);
        let word = &mut self.words[(word_index % WINDOW_WORD_COUNT) as usize];
        let bit = 1 << (sequence % u64::BITS);
        let is_new = *word & bit == 0;
        *word |= bit;
        is_new
    }
}

struct Stream {
    key: LessSafeKey,
    window: ReplayWindow,
    last_use_index: u64,
}

/// Authenticates and decrypts the datagrams of one receiving socket.
pub struct DatagramOpener {
    cluster_key: ClusterKey,
    streams: HashMap<StreamId, Box<Stream>>,
    accepted_count: u64,
}

impl DatagramOpener {
    /// Creates an opener for all agents that hold `cluster_key`.
    pub fn new(cluster_key: &ClusterKey) -> Self {
        Self { cluster_key: cluster_key.clone(), streams: HashMap::new(), accepted_count: 0 }
    }

    /// Decrypts `datagram` in place and returns its sender, match and payload, or `None` if it is
    /// malformed, not authentic or a replay. Only an authentic datagram changes the opener.
    pub fn open_datagram<'a>(
        &mut self,
        datagram: &'a mut [u8],
    ) -> Option<(AgentId, Option<MatchId>, &'a [u8])> {
        let (header, body) = datagram.split_first_chunk_mut::<HEADER_BYTES>()?;
        let match_id = match header[0] {
            HEARTBEAT_KIND => None,
            MATCH_KIND | PREVIEW_KIND => {
                Some(MatchId(u64::from_be_bytes(read_field(header, MATCH_ID_OFFSET))))
            }
            _ => return None,
        };
        let agent = AgentId(u64::from_be_bytes(read_field(header, STREAM_ID_OFFSET)));
        let stream_id: StreamId = read_field(header, STREAM_ID_OFFSET);
        let sequence = u32::from_be_bytes(read_field(header, SEQUENCE_OFFSET));
        let (nonce, associated_data) = (build_nonce(sequence), Aad::from(&*header));

        let (payload, stream) = match self.streams.get_mut(&stream_id) {
            Some(stream) => (stream.key.open_in_place(nonce, associated_data, body).ok()?, stream),
            None => {
                let key = derive_stream_key(&self.cluster_key, &stream_id);
                let payload = key.open_in_place(nonce, associated_data, body).ok()?;
                (payload, insert_stream(&mut self.streams, stream_id, key))
            }
        };
        if !stream.window.insert_sequence(sequence) {
            return None;
        }
        self.accepted_count += 1;
        stream.last_use_index = self.accepted_count;
        Some((agent, match_id, payload))
    }
}

fn insert_stream(
    streams: &mut HashMap<StreamId, Box<Stream>>,
    stream_id: StreamId,
    key: LessSafeKey,
) -> &mut Box<Stream> {
    if streams.len() == MAX_STREAM_COUNT
        && let Some((&oldest_id, _)) =
            streams.iter().min_by_key(|(_, stream)| stream.last_use_index)
    {
        streams.remove(&oldest_id);
    }
    let window = ReplayWindow { newest_word_index: 0, words: [0; _] };
    streams.entry(stream_id).or_insert(Box::new(Stream { key, window, last_use_index: 0 }))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    const AGENT: AgentId = AgentId(7);

    fn create_pair() -> (ClusterKey, DatagramSealer, DatagramOpener) {
        let key = ClusterKey::generate_key();
        (key.clone(), DatagramSealer::new(&key, AGENT, 0), DatagramOpener::new(&key))
    }

    fn seal_payload(sealer: &mut DatagramSealer, payload: &[u8]) -> Vec<u8> {
        let mut datagram = vec![0xff];
        sealer.seal_datagram(Some(MatchId(9)), payload, &mut datagram);
        datagram
    }

    #[test]
    fn opens_the_largest_payload_once() {
        let (_, mut sealer, mut opener) = create_pair();
        let payload = [5; MAX_DATAGRAM_PAYLOAD_BYTES];
        let mut datagram = seal_payload(&mut sealer, &payload);
        assert_eq!(datagram.len(), 1232);
        let expected = Some((AGENT, Some(MatchId(9)), &payload[..]));
        assert_eq!(opener.open_datagram(&mut datagram.clone()), expected);
        assert_eq!(opener.open_datagram(&mut datagram), None);
    }

    #[test]
    fn rejects_every_bit_flip_and_truncation_and_a_foreign_key() {
        let (_, mut sealer, mut opener) = create_pair();
        let mut datagram = seal_payload(&mut sealer, b"payload");
        for bit in 0..datagram.len() * 8 {
            let mut corrupted = datagram.clone();
            corrupted[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(opener.open_datagram(&mut corrupted), None);
            assert_eq!(opener.open_datagram(&mut datagram.clone()[..bit / 8]), None);
        }
        assert!(opener.streams.is_empty());
        assert_eq!(create_pair().2.open_datagram(&mut datagram.clone()), None);
        assert!(opener.open_datagram(&mut datagram).is_some());
    }

    #[test]
    fn second_sealer_and_rotation_use_new_keys() {
        let (key, mut sealer, mut opener) = create_pair();
        let first = seal_payload(&mut sealer, &[0; 32]);
        sealer.next_sequence = DATAGRAMS_PER_STREAM;
        let rotated = seal_payload(&mut sealer, &[0; 32]);
        let restarted = seal_payload(&mut DatagramSealer::new(&key, AGENT, 0), &[0; 32]);
        let mut keystreams = HashSet::new();
        for mut datagram in [first, rotated, restarted] {
            assert!(keystreams.insert(datagram[HEADER_BYTES..][..32].to_vec()));
            assert!(opener.open_datagram(&mut datagram).is_some());
        }
    }

    #[test]
    fn replay_window_agrees_with_a_set() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut window = ReplayWindow { newest_word_index: 0, words: [0; _] };
        let (mut accepted, mut newest) = (HashSet::new(), 0u32);
        for _ in 0..200_000 {
            let sequence = match random.u32(..1000) {
                0 => newest + random.u32(..20_000),
                1..100 => newest + random.u32(..10),
                _ => newest.saturating_sub(random.u32(..9000)),
            };
            newest = newest.max(sequence);
            let expected =
                newest / 64 - sequence / 64 < WINDOW_WORD_COUNT && accepted.insert(sequence);
            assert_eq!(window.insert_sequence(sequence), expected, "sequence {sequence}");
        }
    }

    #[test]
    fn evicts_idle_streams_and_keeps_the_window_of_an_active_one() {
        let (key, mut sealer, mut opener) = create_pair();
        let mut first = seal_payload(&mut sealer, b"");
        assert!(opener.open_datagram(&mut first.clone()).is_some());
        for _ in 0..MAX_STREAM_COUNT + 10 {
            for sealer in [&mut DatagramSealer::new(&key, AGENT, 1), &mut sealer] {
                assert!(opener.open_datagram(&mut seal_payload(sealer, b"")).is_some());
            }
        }
        assert_eq!(opener.streams.len(), MAX_STREAM_COUNT);
        assert_eq!(opener.open_datagram(&mut first), None);
    }
}
