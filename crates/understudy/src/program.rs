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

/// Parses `KEY=VALUE`. The value may contain `=`.
pub fn parse_assignment(text: &str) -> Result<(String, String)> {
    let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
    Ok((key.to_owned(), value.to_owned()))
}

/// Searches `PATH` for a name without a slash, as a shell does. A path need not exist on this
/// machine: the host of the primary checks it.
fn resolve_program(program: &str) -> Result<String> {
    if program.contains('/') {
        return resolve_path(Path::new(program));
    }
    let path = which::which(program).map_err(|_| {
        anyhow!("program {program:?} was not found in PATH on this machine; give its absolute path")
    })?;
    resolve_path(&path)
}

/// Makes `path` absolute. Symbolic links are kept, since programs inspect their own name.
fn resolve_path(path: &Path) -> Result<String> {
    let absolute_path = path::absolute(path).with_context(|| format!("invalid path {path:?}"))?;
    absolute_path.into_os_string().into_string().map_err(|path| anyhow!("{path:?} is not UTF-8"))
}
