//! The choice of what the spare of a match holds.

use serde::{Deserialize, Serialize};
use strum::{Display, EnumString, VariantNames};

/// What the spare of a match holds.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    Display,
    EnumString,
    VariantNames,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum SpareMode {
    /// The same as `Replay`. A request omits it, so agents of every release accept it.
    #[default]
    Auto,
    /// It runs the log, so that a failover sends only records.
    Replay,
    /// It holds pages and runs nothing, so that a failover sends the pages that have changed.
    Pages,
}

impl SpareMode {
    /// The names of all modes.
    pub const NAMES: &[&str] = Self::VARIANTS;

    /// Returns whether this is the default.
    pub fn is_auto(&self) -> bool {
        *self == Self::Auto
    }
}
