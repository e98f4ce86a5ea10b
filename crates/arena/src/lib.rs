//! A top-down shooter for up to 64 players, served over plain UDP at 30 ticks a second.
//!
//! The server is an ordinary program: it reads clocks, seeds itself from the operating system and
//! iterates over hash maps. It neither deduplicates nor reorders inputs, and each update reports
//! what was applied, so a client can detect any fault of the layers below.

mod game;
pub mod profile;
mod server;
mod socket;
mod terrain;
pub mod wire;

use std::process::ExitCode;

use clap::Parser;

pub use server::IoStyle;

/// Parses the process arguments and serves one match.
pub fn run_command_line() -> ExitCode {
    match server::serve_match(&server::Options::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("arena: {error}");
            ExitCode::FAILURE
        }
    }
}
