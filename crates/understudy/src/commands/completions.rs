//! `understudy completions`.

use anyhow::Result;
use clap::CommandFactory;

use crate::CommandLine;
use crate::output::print_bytes;

#[derive(clap::Args)]
pub struct CompletionsArguments {
    /// The shell to complete for
    shell: clap_complete::Shell,
}

pub fn run_command(arguments: &CompletionsArguments) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(
        arguments.shell,
        &mut CommandLine::command(),
        "understudy",
        &mut script,
    );
    print_bytes(&script)
}
