//! The operator commands and the API, run as a user runs them, against real clusters.

mod api;
mod api_limits;
mod arbiter_partition;
mod browser;
mod classes;
mod cluster;
mod configuration;
mod damaged_primary;
mod drains;
mod drifting_output;
mod host_names;
mod hosts;
mod late_starts;
mod losses;
mod matches;
mod migrations;
mod placement;
mod results;
mod second_spares;
mod shards;
mod shutdown;
mod signals;
mod stalled_spares;
mod status_page;
mod stopped_clock;
mod support;
