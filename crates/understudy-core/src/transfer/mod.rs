//! The policy of a host for transfers of pages, which the agent and the simulator both drive.

mod pool;
mod queue;

pub use self::pool::{IncomingTransfer, ProcessPool, Refusal, check_replicas};
pub use self::queue::{TransferPriority, TransferQueue};
