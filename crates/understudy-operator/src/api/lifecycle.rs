//! The state of a match that a matchmaker and its program change while it runs.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The label with which a pool starts its matches. The API shows it as `pool`, and not among the labels.
pub const POOL_LABEL: &str = "understudy.pool";

const MAX_LABEL_COUNT: usize = 64;
const MAX_LABEL_VALUE_BYTES: usize = 128;
/// The longest key in Kubernetes: a DNS name, a slash and 63 characters.
const MAX_KEY_BYTES: usize = 317;

/// The use of a match, as opposed to the condition of its replicas.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    ToSchema,
    strum::Display,
    strum::EnumString,
    strum::VariantNames,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Phase {
    /// The program is not ready yet.
    #[default]
    Starting,
    /// The match can be allocated.
    Ready,
    /// The program has asked to be neither allocated nor replaced.
    Reserved,
    /// The match is in use.
    Allocated,
    /// The match is over, or is being stopped.
    Shutdown,
}

/// A number that the program maintains.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Counter {
    /// The current value.
    pub count: i64,
    /// The largest value.
    pub capacity: i64,
}

/// A list that the program maintains.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValueList {
    /// The largest number of values.
    pub capacity: i64,
    /// The current values.
    pub values: Vec<String>,
}

/// Checks the labels and annotations that are attached to a running match.
pub fn validate_metadata(
    labels: &BTreeMap<String, String>,
    annotations: &BTreeMap<String, String>,
) -> Result<(), String> {
    if labels.len() > MAX_LABEL_COUNT {
        return Err(format!("{} labels are given; the maximum is {MAX_LABEL_COUNT}", labels.len()));
    }
    let is_key_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-_./".contains(&byte);
    let is_invalid =
        |key: &&String| !(1..=MAX_KEY_BYTES).contains(&key.len()) || !key.bytes().all(is_key_byte);
    if let Some(key) = labels.keys().chain(annotations.keys()).find(is_invalid) {
        return Err(format!(
            "invalid key {:?}: expected 1 to {MAX_KEY_BYTES} ASCII letters, digits, '-', '_', '.' or '/'",
            format!("{key:.128}")
        ));
    }
    labels.iter().try_for_each(|(key, value)| validate_label_value(key, value))
}

pub(super) fn validate_label_value(key: &str, value: &str) -> Result<(), String> {
    let is_forbidden = |character: char| character == ',' || character.is_control();
    if value.len() > MAX_LABEL_VALUE_BYTES || value.contains(is_forbidden) {
        return Err(format!(
            "the value of label {key} must have at most {MAX_LABEL_VALUE_BYTES} bytes, \
             and no comma or control character"
        ));
    }
    Ok(())
}
