//! The policy of a host for transfers of pages, which the agent and the simulator both drive.

mod kind;
mod pool;
mod queue;
mod repairs;

use std::time::Duration;

pub use self::kind::TransferKind;
pub use self::pool::{IncomingTransfer, ProcessPool, Refusal, TransferId};
pub(crate) use self::pool::{MAX_REFRESH_INTERVAL, UNSTAGED_LIFETIME};
pub use self::queue::{TransferPriority, TransferQueue};
pub use self::repairs::{RepairChunk, RepairSchedule};

/// The rate of a link of 1 Gbit/s.
const ASSUMED_LINK_BYTES_PER_SECOND: u64 = 100 << 20;

/// Returns the time that a whole copy of a process with `byte_count` bytes probably takes.
pub fn estimate_copy_time(byte_count: u64) -> Duration {
    Duration::from_millis(byte_count / (ASSUMED_LINK_BYTES_PER_SECOND / 1_000))
}
