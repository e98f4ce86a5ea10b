//! The state that matchmakers use. All of it is in shard 0 of the arbiter, outside the match records, so
//! that one transaction can change several parts and none contends with the claim of a takeover.

mod allocator;
mod announcement;
mod candidates;
mod catalog;
mod error;
mod event_log;
mod keeper;
mod lifecycle;
mod outages;
mod planner;
mod pool;
mod store;
mod sweeper;
mod token_store;
mod token_table;

pub use allocator::AllocatedMatch;
pub use announcement::{AnnouncementList, Observation};
pub use error::StoreError;
pub use event_log::{EventRetention, EventStart};
pub use keeper::{Fleet, get_poll_interval, run_keepers};
pub use lifecycle::Lifecycle;
pub use store::MatchStore;
pub use sweeper::run_sweeper;
pub use token_store::{TOKEN_LEASE, TokenStore};
pub use token_table::TokenTable;
