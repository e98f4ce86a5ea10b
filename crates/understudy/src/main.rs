//! The `understudy` command.

mod agones;
mod assignment;
mod commands;
mod connection;
mod findings;
mod images;
mod logging;
mod output;
mod program;
mod system_hashes;

use std::io;
use std::process::ExitCode;

use clap::Parser;

use crate::commands::Command;

/// Keeps an unmodified Linux game server running through the death of its host.
#[derive(Parser)]
#[command(name = "understudy", version)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

fn main() -> ExitCode {
    match CommandLine::parse().command.run_command() {
        Ok(exit_code) => exit_code,
        Err(error) if is_broken_pipe(&error) => ExitCode::SUCCESS,
        Err(error) => {
            // It may quote the output of a program.
            eprintln!("error: {}", output::escape_controls(&format!("{error:#}"), &['\n', '\t']));
            ExitCode::FAILURE
        }
    }
}

/// Returns whether the reader of standard output has closed it, as `head` does.
fn is_broken_pipe(error: &anyhow::Error) -> bool {
    let output_error = error.downcast_ref::<output::OutputError>();
    output_error.is_some_and(|error| error.0.kind() == io::ErrorKind::BrokenPipe)
}
