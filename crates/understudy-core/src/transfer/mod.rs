//! The policy of a host for transfers of pages, which the agent and the simulator both drive.

mod kind;
mod pool;
mod queue;
mod repairs;

pub use self::kind::TransferKind;
pub use self::pool::{IncomingTransfer, ProcessPool, Refusal, TransferId};
pub(crate) use self::pool::{MAX_REFRESH_INTERVAL, UNSTAGED_LIFETIME};
pub use self::queue::{TransferPriority, TransferQueue};
pub use self::repairs::{RepairChunk, RepairSchedule};
