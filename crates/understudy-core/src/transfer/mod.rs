//! The policy of a host for transfers of pages, which the agent and the simulator both drive.

mod pool;
mod queue;
mod repairs;

pub use self::pool::{IncomingTransfer, ProcessPool, Refusal, check_replicas};
pub use self::queue::{TransferPriority, TransferQueue};
pub use self::repairs::{RepairChunk, RepairSchedule};
