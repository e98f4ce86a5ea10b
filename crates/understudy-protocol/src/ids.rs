//! Identifiers and counters.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_counter {
    ($(#[$attribute:meta])* $name:ident($integer:ty)) => {
        $(#[$attribute])*
        #[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $integer);

        impl $name {
            /// Returns the value that follows this one.
            #[must_use]
            pub fn get_next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

macro_rules! define_identifier {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{:016x}", self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }
    };
}

define_identifier! {
    /// A random identifier of a match. It is never reused, unlike the name of the match.
    MatchId
}

impl MatchId {
    /// Returns the index of the thread that serves the match, on a host with `shard_count` of them.
    pub fn get_shard_index(self, shard_count: usize) -> usize {
        self.0 as u32 as usize % shard_count
    }
}

define_identifier! {
    /// A random identifier of one copy of a match. Every seeding attempt creates a new one.
    ReplicaId
}

define_identifier! {
    /// A random identifier of one run of an agent. A restarted host has a new one.
    AgentId
}

define_identifier! {
    /// The identifier of one request to signal a match. Its retries have the same one.
    SignalId
}

impl SignalId {
    /// The identifier of the first signal of a stop, which all requests to stop a match share.
    pub const STOP: Self = Self(0);
}

define_counter! {
    /// The number of a configuration of a match. Epoch 0 precedes the first arbiter record.
    Epoch(u64)
}

impl Epoch {
    /// The largest epoch. The header of a player packet has 40 bits for it.
    pub const MAX: Self = Self((1 << 40) - 1);

    /// The distance between an epoch and its counterpart in the next generation.
    const GENERATION_STRIDE: u64 = 1 << 28;

    /// Returns how often a primary has stored the record again after the arbiter had lost it.
    pub fn get_generation(self) -> u64 {
        self.0 / Self::GENERATION_STRIDE
    }

    /// Returns the epoch in which the primary of this one continues after the arbiter has lost the
    /// record, or `None` after 4,095 generations. It exceeds every epoch that the lost record can have
    /// reached, and the primaries of different epochs get different results.
    pub fn advance_generation(self) -> Option<Self> {
        self.0.checked_add(Self::GENERATION_STRIDE).map(Self).filter(|epoch| *epoch <= Self::MAX)
    }
}

define_counter! {
    /// The index of a log record and of the step that runs it. The first record is step 1.
    Step(u64)
}

define_counter! {
    /// The index of a player session within its match. Indexes are assigned in join order, from 0,
    /// and are never reused.
    PlayerIndex(u32)
}

define_counter! {
    /// The version of an arbiter key. It increases with every write; 0 means that the key is absent.
    Revision(u64)
}

/// The running digest of all step outputs up to some step.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OutputDigest(pub [u8; 16]);

/// The BLAKE3 hash of the content of a file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ContentHash(pub [u8; 32]);

impl fmt::Display for ContentHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}
