//! Step outputs: what a match process reports after it has run one record.
//!
//! A step output is an encoded [`StepStatus`] followed by any number of encoded [`Output`]s. Replicas
//! in exact step produce the same bytes, except for [`StepStatus::measurement`].

use serde::{Deserialize, Serialize};

use crate::codec::{
    DecodeError, SequenceDecoder, SequenceItem, decode_prefix, take_byte_string, take_long_integer,
    take_short_integer,
};
use crate::computation::StepMeasurement;
use crate::destination::FailureCause;
use crate::files::FileRequest;
use crate::ids::{PlayerIndex, Step};
use crate::program::{ExitStatus, Port};
use crate::time::GuestTime;

/// The largest encoded step output. A process that approaches it ends the step early, with a
/// `next_timer` that is already due.
pub const MAX_STEP_OUTPUT_BYTES: usize = 8 << 20;

/// The bound on [`Output::Unreachable`] in a match. Further ports are not reported.
pub const MAX_UNREACHABLE_PORT_COUNT: usize = 8;

/// What a match process waits for after a step.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepStatus {
    /// The step that ran.
    pub step: Step,
    /// The time of the earliest timer.
    pub next_timer: Option<GuestTime>,
    /// Whether a join or an input could unblock a thread before `next_timer`.
    pub wakes_on_input: bool,
    /// A request that suspends the whole process. The next record must hold the result.
    pub file_request: Option<FileRequest>,
    /// Whether a clock read waits for the next record, which is due at once. There is no `next_timer`,
    /// so its sample is real time.
    pub wants_clock_sample: bool,
    /// The answer to [`crate::log::Event::DigestMemory`]. It is not part of the output digest.
    pub memory_digest: Option<u64>,
    /// With `memory_digest`, the page at which the next digest starts. It is 0 after the last page.
    pub memory_digest_cursor: u64,
    /// Whether a thread was preempted at a point that another replica cannot reproduce.
    pub was_preempted: bool,
    /// Whether the runtime has ended the step before all threads had blocked.
    pub was_interrupted: bool,
    /// Whether a thread waits for its next time slice. That needs only a record, which may come before `next_timer`.
    pub has_unfinished_slices: bool,
    /// How the process ended. Later records are accepted and produce no output.
    pub exit_status: Option<ExitStatus>,
    /// The CPU time of the step on this host.
    pub measurement: StepMeasurement,
}

impl StepStatus {
    /// Returns the latest time that the next record may have: the next timer, or for a clock read that
    /// has ended the step, the time until which the step has computed.
    pub fn get_time_limit(&self) -> Option<GuestTime> {
        let uncharged_nanoseconds = self.measurement.uncharged_nanoseconds;
        self.next_timer.map(|timer| GuestTime(timer.0.saturating_add(uncharged_nanoseconds)))
    }
}

/// A standard stream of the program.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ConsoleStream {
    /// Descriptor 1.
    Stdout,
    /// Descriptor 2.
    Stderr,
}

/// One effect of a step on the outside world.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Output<'a> {
    /// The next datagram or stream segment for a player.
    Update {
        /// The receiver.
        player: PlayerIndex,
        /// The bytes, at most 65,507. Only a datagram may be empty.
        #[serde(with = "serde_bytes")]
        payload: &'a [u8],
    },
    /// The program has read a longer prefix of the inputs of a player.
    InputsConsumed {
        /// The sender.
        player: PlayerIndex,
        /// The number of completely read inputs since the join.
        input_count: u64,
    },
    /// The program has shut down its sending direction of a TCP connection.
    UpdateEnd {
        /// The receiver.
        player: PlayerIndex,
    },
    /// The program has closed the TCP connection. The session ends once the earlier updates are delivered.
    Closed {
        /// The session.
        player: PlayerIndex,
    },
    /// Bytes written to a standard stream.
    Console {
        /// The stream.
        stream: ConsoleStream,
        /// The bytes.
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    /// The program accepts players on this port.
    Listening(Port),
    /// The program used this unsupported syscall or feature for the first time.
    Unsupported(&'a str),
    /// The program has made its first outbound connection or name lookup, which waits for a gateway.
    GatewayNeeded,
    /// Traffic to this destination has failed for this cause for the first time.
    ConnectionFailed {
        /// `tcp/HOST:PORT`, `udp/HOST:PORT` or `dns/NAME`.
        destination: &'a str,
        /// The cause.
        cause: FailureCause,
    },
    /// The program waits for traffic from outside on this port, which is not declared.
    Unreachable(Port),
    /// Like [`Self::Closed`], but the stream gets no end: the program has reset the connection, or has not
    /// accepted it.
    Aborted {
        /// The session.
        player: PlayerIndex,
    },
    /// A `close` with `SO_LINGER` blocks until the acknowledgement of the earlier updates is logged.
    Lingering {
        /// The session.
        player: PlayerIndex,
    },
    /// The program has accepted the TCP connection, which gets the full input window.
    Accepted {
        /// The session.
        player: PlayerIndex,
    },
    /// The program has examined the unread bytes of the TCP connection, and reads none until more arrive.
    InputAwaited {
        /// The session.
        player: PlayerIndex,
        /// The least number of further bytes that it needs.
        byte_count: u32,
    },
    /// An encoded [`crate::agones::SdkReport`]. A step has at most one.
    SdkReport(#[serde(with = "serde_bytes")] &'a [u8]),
    /// An encoded [`crate::crash::Crash`]: a signal with a core dump ends a process.
    Crashed(#[serde(with = "serde_bytes")] &'a [u8]),
}

/// A borrowed, encoded step output with its decoded status.
#[derive(Debug, Clone)]
pub struct StepOutput<'a> {
    /// What the process waits for.
    pub status: StepStatus,
    /// The concatenated encodings of the outputs.
    pub encoded_outputs: &'a [u8],
}

impl<'a> SequenceItem<'a> for Output<'a> {
    #[inline(always)]
    fn take_frequent_item(bytes: &mut &'a [u8]) -> Option<Self> {
        let variant_index = *bytes.split_off_first()?;
        let player = PlayerIndex(take_short_integer(bytes)?);
        match variant_index {
            0 => Some(Self::Update { player, payload: take_byte_string(bytes)? }),
            1 => Some(Self::InputsConsumed { player, input_count: take_long_integer(bytes)? }),
            _ => None,
        }
    }
}

impl<'a> StepOutput<'a> {
    /// Decodes the status of the step output in `bytes`.
    pub fn decode_bytes(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let (mut status, encoded_outputs) = decode_prefix::<StepStatus>(bytes)?;
        status.measurement.truncate_lists();
        Ok(Self { status, encoded_outputs })
    }

    /// Returns the outputs in program order.
    pub fn iterate_outputs(&self) -> SequenceDecoder<'a, Output<'a>> {
        SequenceDecoder::new(self.encoded_outputs)
    }
}
