//! The description of the results of a match that is over.

use serde::{Deserialize, Serialize};

/// The length and the hash of an output, a recording or an archive of files.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultDigest {
    /// The number of bytes.
    pub length: u64,
    /// The first 128 bits of the BLAKE3 hash of the bytes, in hexadecimal.
    pub hash: String,
}

/// The results of one replica at one step. It is recorded once the disks of a commit quorum have synced them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultManifest {
    /// The lengths of the console output and of the recording.
    pub lengths: [u64; 2],
    /// Their hashes, as in [`ResultDigest`]. One is absent while no host has all of those bytes.
    pub hashes: [Option<String>; 2],
    /// The tar archive of the written files, or the reason why there is none.
    pub files: Result<ResultDigest, String>,
    /// Whether fewer than two members are known to have exported that archive.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_unverified_files: bool,
    /// Whether no host that has answered has some of the bytes below `lengths`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_gap: bool,
}
