//! The policy of a host for transfers of pages, which the agent and the simulator both drive.

mod page_budget;
mod pool;
mod queue;

pub use self::page_budget::{COST_MEASUREMENT_INTERVAL, PageBudget};
pub use self::pool::{IncomingTransfer, ProcessPool, Refusal, check_replicas};
pub use self::queue::{TransferPriority, TransferQueue};
