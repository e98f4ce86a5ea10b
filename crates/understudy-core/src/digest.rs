//! The running digests that verified commit compares.

use twox_hash::{XxHash3_64, XxHash3_128};
use understudy_protocol::codec::encode_value;
use understudy_protocol::ids::OutputDigest;
use understudy_protocol::output::StepOutput;

/// Returns the digest of all records up to `record`, given the digest of those before it.
pub fn extend_log_digest(previous: u64, record: &[u8]) -> u64 {
    XxHash3_64::oneshot_with_seed(previous, record)
}

/// Returns the digest of all outputs up to `output`, given the digest of those before it.
///
/// It covers what the outside world can observe: the outputs, the consumed inputs and the exit
/// status. It does not cover what the process waits for.
pub fn extend_digest(previous: OutputDigest, output: &StepOutput<'_>) -> OutputDigest {
    let exit_hash = output
        .status
        .exit_status
        .as_ref()
        .map_or(0, |status| XxHash3_128::oneshot(&encode_value(status)));
    let mut chain = [0; 48];
    chain[..16].copy_from_slice(&previous.0);
    chain[16..32].copy_from_slice(&XxHash3_128::oneshot(output.encoded_outputs).to_le_bytes());
    chain[32..].copy_from_slice(&exit_hash.to_le_bytes());
    OutputDigest(XxHash3_128::oneshot_with_seed(output.status.step.0, &chain).to_le_bytes())
}
