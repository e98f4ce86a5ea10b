//! Log records. A match process is a pure function of its sequence of records.
//!
//! A record is an encoded [`RecordHeader`] followed by any number of encoded [`Event`]s.

use serde::{Deserialize, Serialize};

use crate::agones::{GameServerIdentity, SdkUpdate};
use crate::codec::{
    DecodeError, SequenceDecoder, SequenceItem, decode_prefix, encode_into, take_byte_string,
    take_long_integer, take_short_integer,
};
use crate::computation::{CostUpdate, SliceUpdate};
use crate::destination::Destination;
use crate::files::{ContentReference, FileResult};
use crate::ids::{PlayerIndex, SignalId, Step};
use crate::player::CloseReason;
use crate::program::{Port, ProgramSpec};
use crate::time::{GuestTime, WallTime};

/// The largest encoded record.
pub const MAX_RECORD_BYTES: usize = 8 << 20;

/// The fixed part of a record.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordHeader {
    /// The index of the record.
    pub step: Step,
    /// The monotonic clock sample. It never decreases, and never passes the time limit of the
    /// preceding step. Every timer at or before this time fires.
    pub time: GuestTime,
    /// The wall clock at `time`.
    pub wall_time: WallTime,
    /// Whether `time` lags real time noticeably. A busy-wait then advances the clock faster.
    pub is_late: bool,
}

/// The behaviour of the virtual machine. A recording replays on the version that it was made with, so a
/// change that a program can observe needs a new one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum MachineVersion {
    /// That of release 0.1.0, on which computing takes no time.
    First,
    /// Clocks advance with computation, threads have CPU clocks, and `/proc`, `/sys` and `TCP_INFO`
    /// describe the CPU and the network.
    Second,
    /// Sockets, files, mappings and timers follow Linux in cases where `Second` gives another result.
    Third,
    /// That of release `2517e9da`, on which threads have time slices.
    Fourth,
    /// The machine of this release. `docs/runtime.md` lists how it differs from `Fourth`.
    Fifth,
}

impl MachineVersion {
    /// The version of new matches.
    pub const CURRENT: Self = Self::Fifth;
}

/// One nondeterministic fact that enters a match. Recordings store the index of the variant, so new
/// variants go last.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event<'a> {
    /// Loads and starts the program. It is the first event of step 1.
    Start {
        /// The program.
        program: Box<ProgramSpec>,
        /// The seed of all randomness in the match.
        seed: [u8; 32],
    },
    /// A player joins. For a TCP port, a connection enters the accept queue.
    Join {
        /// The new session.
        player: PlayerIndex,
        /// The port that the player joins.
        port: Port,
        /// The identity of the session in the player protocol, which selects its address; see
        /// [`crate::player::source::encode_logged_identity`].
        #[serde(with = "serde_bytes")]
        identity: &'a [u8],
    },
    /// The next datagram or stream segment of a player. The virtual kernel never drops it; the
    /// sender bounds the inputs that are not consumed yet.
    Input {
        /// The sender.
        player: PlayerIndex,
        /// The bytes. Only a datagram may be empty.
        #[serde(with = "serde_bytes")]
        payload: &'a [u8],
    },
    /// A TCP player has shut down its sending direction. It counts as an input, which is consumed
    /// once all earlier inputs are.
    InputEnd {
        /// The sender.
        player: PlayerIndex,
    },
    /// The session is over. Later updates to the player are discarded, and a TCP connection is reset
    /// once its buffered inputs are read.
    Leave {
        /// The session.
        player: PlayerIndex,
    },
    /// A player has received a prefix of its updates, which frees space in a TCP send buffer.
    UpdatesAcknowledged {
        /// The receiver.
        player: PlayerIndex,
        /// The number of updates in the prefix.
        update_count: u64,
        /// The total payload length of the prefix.
        byte_count: u64,
    },
    /// Sends the signal with this number to the process.
    Signal(u8),
    /// Answers the file request of the preceding step.
    FileResult(FileResult),
    /// Asks for a digest of the next bounded slice of memory at the end of this step.
    DigestMemory,
    /// Ends a session in the replicated session state. The match process ignores it, and acts on the
    /// [`Self::Leave`] in the same record.
    SessionEnd {
        /// The session.
        player: PlayerIndex,
        /// What this and any later primary tells the player.
        reason: CloseReason,
    },
    /// The program does not listen on all its ports yet. Until it does, a clock read may end this step
    /// with [`crate::output::StepStatus::wants_clock_sample`].
    StartUp,
    /// Identifies the request of the [`Self::Signal`] in the same record. A match process acts only on
    /// [`SignalId::STOP`], which its Agones SDK server shows as a deletion.
    SignalId(SignalId),
    /// The destinations to which the program may connect. It follows [`Self::Start`] in step 1, except in
    /// recordings of release 0.1.0.
    Destinations(Vec<Destination>),
    /// The machine that the program sees. It follows [`Self::Start`] in step 1, unless it is the first.
    MachineVersion(MachineVersion),
    /// What the primary has measured of the computation of the preceding steps.
    CostUpdate(Box<CostUpdate>),
    /// The numbers of consecutive checks that a session has failed, from which a later primary
    /// continues. The match process ignores it.
    FailedChecks {
        /// The session.
        player: PlayerIndex,
        /// The checks without a packet from the player.
        idle_count: u8,
        /// The checks in which the player has not kept up with its updates.
        stalled_count: u8,
    },
    /// Whether a host of the match is short of memory for its unacknowledged updates. While it is, the
    /// default send buffers of TCP players are reduced.
    MemoryPressure(bool),
    /// A TCP player reads no further update. Its inputs still follow.
    /// A later primary may repeat the event.
    UpdatesRefused {
        /// The receiver.
        player: PlayerIndex,
        /// Whether the player has ended its stream in order, although that end may not be logged yet.
        has_input_end: bool,
    },
    /// What the primary has measured of the time slices of the preceding step.
    SliceUpdate(SliceUpdate),
    /// The match is recorded, so every thread that could be preempted gets time slices. It follows
    /// [`Self::Start`] in step 1.
    Recording,
    /// Names the match for its Agones SDK server. It follows [`Self::Start`] in step 1 if there is one.
    GameServerIdentity(Box<GameServerIdentity>),
    /// What the primary has read in the arbiter for that server.
    SdkUpdate(Box<SdkUpdate>),
}

/// A borrowed, encoded record with its decoded header.
#[derive(Debug, Clone, Copy)]
pub struct Record<'a> {
    /// The fixed part.
    pub header: RecordHeader,
    events: &'a [u8],
}

impl<'a> SequenceItem<'a> for Event<'a> {
    #[inline(always)]
    fn take_frequent_item(bytes: &mut &'a [u8]) -> Option<Self> {
        let variant_index = *bytes.split_off_first()?;
        let player = PlayerIndex(take_short_integer(bytes)?);
        match variant_index {
            2 => Some(Self::Input { player, payload: take_byte_string(bytes)? }),
            5 => Some(Self::UpdatesAcknowledged {
                player,
                update_count: take_long_integer(bytes)?,
                byte_count: take_long_integer(bytes)?,
            }),
            _ => None,
        }
    }
}

impl<'a> Record<'a> {
    /// Decodes the header of the record in `bytes`.
    pub fn decode_bytes(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let (header, events) = decode_prefix(bytes)?;
        Ok(Self { header, events })
    }

    /// Returns the events in log order.
    pub fn iterate_events(&self) -> SequenceDecoder<'a, Event<'a>> {
        SequenceDecoder::new(self.events)
    }

    /// Returns the length of the encoded events.
    pub fn get_event_byte_count(&self) -> usize {
        self.events.len()
    }

    /// Returns the machine version, if this is the record of step 1.
    pub fn get_machine_version(&self) -> MachineVersion {
        let version = self.iterate_events().map_while(Result::ok).find_map(|event| match event {
            Event::MachineVersion(version) => Some(version),
            _ => None,
        });
        version.unwrap_or(MachineVersion::First)
    }

    /// Returns the content that the record refers to. An agent logs a file result as the first event.
    pub fn find_content(&self) -> Option<ContentReference> {
        match self.iterate_events().next()? {
            Ok(Event::FileResult(result)) => result.get_content().cloned(),
            _ => None,
        }
    }
}

/// Appends one record to a buffer.
#[derive(Debug)]
pub struct RecordWriter<'a> {
    buffer: &'a mut Vec<u8>,
}

impl<'a> RecordWriter<'a> {
    /// Appends `header` to `buffer`.
    pub fn new(buffer: &'a mut Vec<u8>, header: RecordHeader) -> Self {
        encode_into(&header, buffer);
        Self { buffer }
    }

    /// Appends `event`.
    pub fn write_event(&mut self, event: &Event<'_>) {
        encode_into(event, self.buffer);
    }

    /// Appends events that are already encoded and concatenated.
    pub fn write_encoded_events(&mut self, events: &[u8]) {
        self.buffer.extend_from_slice(events);
    }
}
