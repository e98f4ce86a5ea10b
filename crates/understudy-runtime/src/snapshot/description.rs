//! All that a staging pass or a snapshot carries besides pages.

use std::io;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;
use understudy_protocol::codec::{decode_value, encode_value};

use crate::memory::Region;
use crate::process::Process;

/// `R` and `P` are references to the regions and the process when encoding, and owned when decoding.
#[derive(Serialize, Deserialize)]
pub enum Description<R, P> {
    /// The regions that the following staged pages belong to.
    Layout(R),
    /// The state after a step.
    Snapshot(SnapshotState<P>),
}

#[derive(Serialize, Deserialize)]
pub struct SnapshotState<P> {
    pub process: P,
    /// The sum of the checksum terms of all stored pages.
    pub page_checksum: u64,
    /// The page at which the next memory digest starts.
    pub digest_cursor: u64,
}

/// Returns the encoding of `description`, which ends with its checksum, and that checksum.
pub fn encode_description(description: &Description<&[Region], &Process>) -> (Vec<u8>, u64) {
    let mut bytes = encode_value(description);
    let checksum = XxHash3_64::oneshot(&bytes);
    bytes.extend_from_slice(&checksum.to_le_bytes());
    (bytes, checksum)
}

/// Verifies the checksum of `bytes`, and then decodes them.
pub fn decode_description(bytes: &[u8]) -> io::Result<Description<Vec<Region>, Box<Process>>> {
    match bytes.split_last_chunk() {
        Some((body, checksum)) if XxHash3_64::oneshot(body) == u64::from_le_bytes(*checksum) => {
            decode_value(body).map_err(io::Error::other)
        }
        _ => Err(io::Error::other("the checksum of the snapshot description is wrong")),
    }
}
