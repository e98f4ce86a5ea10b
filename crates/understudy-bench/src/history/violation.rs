//! Violations of the promises, and a bounded log of them.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use understudy_protocol::time::WallTime;

/// Later violations are counted but not described.
const MAX_EXAMPLE_COUNT: usize = 32;

/// What went wrong.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// A player received an older tick than before.
    Rewind,
    /// Two updates disagree about the state after one tick.
    Fork,
    /// A datagram is not one that the game sent to this player.
    CorruptOutput,
    /// A tick was released while the host of a member was stopped.
    UnprotectedOutput,
    /// The game never applied an input that was acknowledged or that preceded an applied one.
    LostInput,
    /// The game applied an input twice.
    DoubledInput,
    /// The game applied inputs out of order, or inputs that the player did not send.
    CorruptInput,
    /// A player missed a tick.
    Gap,
    /// A player received an update or a pong twice.
    Duplicate,
    /// A player received output of an older epoch than before.
    StaleEpoch,
    /// An epoch kept delivering output after its successor had started.
    ConcurrentEpochs,
    /// A match did not resume within the limit.
    SlowRecovery,
    /// A player could not join, or lost its session although it kept reading.
    Disconnection,
    /// A match with three or four members did not survive the failure of two.
    LostMatch,
}

/// The promises, with a summary of each.
pub const PROMISES: [(&str, &str); 6] = [
    ("P1", "no rollback and no unprotected output"),
    ("P2", "each input is applied exactly once"),
    ("P3", "updates arrive in order, with no gap or duplicate"),
    ("P4", "one copy of a match sends at a time"),
    ("P5", "a match resumes within 3 s"),
    ("P6", "a match survives the loss of any two members"),
];

impl ViolationKind {
    /// Returns the name of the promise that this kind violates.
    pub fn get_promise(self) -> &'static str {
        match self {
            Self::Rewind | Self::Fork | Self::CorruptOutput | Self::UnprotectedOutput => "P1",
            Self::LostInput | Self::DoubledInput | Self::CorruptInput => "P2",
            Self::Gap | Self::Duplicate => "P3",
            Self::StaleEpoch | Self::ConcurrentEpochs => "P4",
            Self::SlowRecovery | Self::Disconnection => "P5",
            Self::LostMatch => "P6",
        }
    }
}

/// One violation.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    /// What went wrong.
    pub kind: ViolationKind,
    /// The name of the match.
    pub match_name: String,
    /// When it was observed.
    pub observed_at: WallTime,
    /// The expected and actual values.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { kind, match_name, observed_at, detail } = self;
        let unix_seconds = observed_at.0 as f64 / 1e9;
        write!(
            formatter,
            "{} {kind:?} in {match_name} at {unix_seconds:.3}: {detail}",
            kind.get_promise()
        )
    }
}

/// The number of violations of each kind, and examples.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViolationLog {
    /// The number of violations of each kind that occurred.
    pub counts: BTreeMap<ViolationKind, u64>,
    /// The first violation of each kind in each match, up to a limit.
    pub examples: Vec<Violation>,
}

impl ViolationLog {
    /// Counts `violation`, and keeps it if it is the first of its kind in its match.
    pub fn add_violation(&mut self, violation: Violation) {
        *self.counts.entry(violation.kind).or_default() += 1;
        self.add_example(violation);
    }

    fn add_example(&mut self, violation: Violation) {
        let is_similar = |other: &Violation| {
            other.kind == violation.kind && other.match_name == violation.match_name
        };
        if self.examples.len() < MAX_EXAMPLE_COUNT && !self.examples.iter().any(is_similar) {
            self.examples.push(violation);
        }
    }

    /// Adds the counts and examples of `other`.
    pub fn merge_log(&mut self, other: &Self) {
        for (&kind, count) in &other.counts {
            *self.counts.entry(kind).or_default() += count;
        }
        other.examples.iter().for_each(|example| self.add_example(example.clone()));
    }

    /// Returns the number of violations of `promise`.
    pub fn count_violations(&self, promise: &str) -> u64 {
        let counts = self.counts.iter().filter(|(kind, _)| kind.get_promise() == promise);
        counts.map(|(_, count)| count).sum()
    }

    /// Returns whether there was no violation.
    pub fn is_empty(&self) -> bool {
        self.counts.is_empty()
    }
}
