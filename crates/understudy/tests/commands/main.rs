//! The operator commands and the API, run as a user runs them, against real clusters.

mod api;
mod classes;
mod cluster;
mod configuration;
mod hosts;
mod matches;
mod placement;
mod results;
mod signals;
mod support;
