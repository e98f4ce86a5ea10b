//! What a program has done so far.

use understudy_core::digest::extend_digest;
use understudy_protocol::agones::SdkReport;
use understudy_protocol::codec::{DecodeError, decode_value};
use understudy_protocol::crash::Crash;
use understudy_protocol::destination::FailureCause;
use understudy_protocol::ids::{OutputDigest, PlayerIndex};
use understudy_protocol::output::{ConsoleStream, Output, StepOutput, StepStatus};
use understudy_protocol::program::Port;

/// What one player has received.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct PlayerTranscript {
    /// The datagrams or stream segments, in order.
    pub updates: Vec<Vec<u8>>,
    /// The total length of `updates`.
    pub update_bytes: u64,
    /// The number of inputs that the program has read.
    pub consumed_input_count: u64,
    /// Whether the program has shut down its sending direction.
    pub has_update_end: bool,
    /// Whether the program has closed the session.
    pub is_closed: bool,
}

/// The accumulated step outputs of one match. Runs in exact step have equal transcripts.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Transcript {
    /// The status of the latest step, without its measurement.
    pub status: StepStatus,
    /// The time slices that threads have used up.
    pub slice_count: u64,
    /// The standard output.
    pub stdout: Vec<u8>,
    /// The standard error.
    pub stderr: Vec<u8>,
    /// The players, by index.
    pub players: Vec<PlayerTranscript>,
    /// The ports on which the program has listened.
    pub listening_ports: Vec<Port>,
    /// The undeclared ports on which the program has waited for traffic from outside.
    pub unreachable_ports: Vec<Port>,
    /// The unsupported syscalls and features that the program has used.
    pub unsupported_features: Vec<String>,
    /// The destinations to which traffic has failed, each with the cause.
    pub connection_failures: Vec<(String, FailureCause)>,
    /// The latest state of the Agones SDK server.
    pub sdk_report: Option<SdkReport>,
    /// The latest crash of a process.
    pub crash: Option<Crash>,
    /// The running digest of all outputs.
    pub digest: OutputDigest,
    /// The memory digests, in step order.
    pub memory_digests: Vec<u64>,
    /// The number of steps in which a thread was preempted.
    pub preemption_count: u64,
}

impl Transcript {
    /// Returns what `player` has received.
    pub fn get_player(&self, player: PlayerIndex) -> &PlayerTranscript {
        &self.players[player.0 as usize]
    }

    /// Returns whether a program with `port_count` declared ports has finished its start-up.
    pub(super) fn is_ready(&self, port_count: usize) -> bool {
        match &self.sdk_report {
            Some(report) => report.has_been_ready,
            None => self.listening_ports.len() >= port_count,
        }
    }

    pub(super) fn apply_output(&mut self, output: StepOutput<'_>) -> Result<(), DecodeError> {
        for item in output.iterate_outputs() {
            match item? {
                Output::Update { player, payload } => self.update_player(player, |player| {
                    player.updates.push(payload.to_vec());
                    player.update_bytes += payload.len() as u64;
                }),
                Output::InputsConsumed { player, input_count } => {
                    self.update_player(player, |player| player.consumed_input_count = input_count);
                }
                Output::UpdateEnd { player } => {
                    self.update_player(player, |player| player.has_update_end = true);
                }
                Output::Closed { player } | Output::Aborted { player } => {
                    self.update_player(player, |player| player.is_closed = true);
                }
                Output::Console { stream: ConsoleStream::Stdout, bytes } => {
                    self.stdout.extend(bytes)
                }
                Output::Console { stream: ConsoleStream::Stderr, bytes } => {
                    self.stderr.extend(bytes)
                }
                Output::Listening(port) => self.listening_ports.push(port),
                Output::Unreachable(port) => self.unreachable_ports.push(port),
                Output::Unsupported(name) => self.unsupported_features.push(name.to_owned()),
                Output::SdkReport(report) => self.sdk_report = Some(decode_value(report)?),
                Output::Crashed(crash) => self.crash = Some(decode_value(crash)?),
                Output::GatewayNeeded
                | Output::Lingering { .. }
                | Output::Accepted { .. }
                | Output::InputAwaited { .. } => {}
                Output::ConnectionFailed { destination, cause } => {
                    self.connection_failures.push((destination.to_owned(), cause));
                }
            }
        }
        self.digest = extend_digest(self.digest, &output);
        self.memory_digests.extend(output.status.memory_digest);
        self.preemption_count += u64::from(output.status.was_preempted);
        self.slice_count += output.status.measurement.slice_count;
        self.status = StepStatus { measurement: Default::default(), ..output.status };
        Ok(())
    }

    fn update_player(&mut self, player: PlayerIndex, update: impl FnOnce(&mut PlayerTranscript)) {
        if let Some(player) = self.players.get_mut(player.0 as usize) {
            update(player);
        }
    }
}
