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

/// Returns the number of cores that this process may use.
pub fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
