//! Bots, history checker, fault runner and benchmarks.

pub mod bots;
pub mod clock;
pub mod experiment;
pub mod faults;
pub mod history;
pub mod load;
pub mod recording;
pub mod report;
pub mod scenario;
pub mod testbed;
pub mod wait;

pub use understudy_operator::count_cores;
