//! The arguments that describe a program, for `match start` and `check`.

use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use understudy_protocol::program::ProgramSpec;

#[derive(clap::Args)]
pub struct ProgramArguments {
    /// A file or directory that the program may read
    #[arg(long = "read", value_name = "PATH")]
    read_paths: Vec<PathBuf>,
    /// An environment variable of the program
    #[arg(long = "env", value_name = "K=V", value_parser = parse_assignment)]
    environment: Vec<(String, String)>,
    /// A directory that the program may read and starts in [default: its empty home directory]
    #[arg(long = "working-dir", value_name = "DIR")]
    working_directory: Option<PathBuf>,
    /// The program and its arguments
    #[arg(value_name = "PROGRAM", required = true, trailing_var_arg = true)]
    command: Vec<String>,
}

impl ProgramArguments {
    /// Returns the program with absolute paths, no ports and the default limits.
    pub fn create_program_spec(&self) -> Result<ProgramSpec> {
        let (program, arguments) = self.command.split_first().context("no program")?;
        let read_paths = self.read_paths.iter().map(PathBuf::as_path);
        Ok(ProgramSpec {
            environment: self.environment.clone(),
            read_paths: read_paths.map(resolve_path).collect::<Result<_>>()?,
            working_directory: self.working_directory.as_deref().map(resolve_path).transpose()?,
            ..ProgramSpec::new(resolve_program(program)?, arguments.to_vec())
        })
    }
}

