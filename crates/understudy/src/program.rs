//! The arguments that describe a program, for `match start` and `check`.

use std::path::{self, Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use understudy_images::ImageReference;
use understudy_protocol::program::ProgramSpec;

use crate::agones::AgonesArguments;
use crate::assignment::parse_assignment;
use crate::images::parse_reference;

#[derive(clap::Args)]
pub struct ProgramArguments {
    /// A container image to run: a registry reference, `oci:DIRECTORY[:TAG]`, `oci-archive:FILE` or `docker-archive:FILE`
    #[arg(long, value_name = "REFERENCE", value_parser = parse_reference)]
    pub image: Option<ImageReference>,
    /// A program of the image to run instead of its Entrypoint and Cmd
    #[arg(long = "entrypoint", value_name = "PROGRAM", requires = "image")]
    entry_point: Option<String>,
    /// A file or directory that the program may read
    #[arg(long = "read", value_name = "PATH")]
    read_paths: Vec<PathBuf>,
    /// An environment variable of the program
    #[arg(long = "env", value_name = "K=V", value_parser = parse_assignment)]
    environment: Vec<(String, String)>,
    /// A directory that the program may read and starts in [default: its empty home directory, or the WorkingDir of the image]
    #[arg(long = "working-dir", value_name = "DIR")]
    working_directory: Option<PathBuf>,
    #[command(flatten)]
    agones: AgonesArguments,
    /// The program and its arguments. With --image they replace its Cmd
    #[arg(value_name = "PROGRAM", required_unless_present = "image", trailing_var_arg = true)]
    command: Vec<String>,
}

impl ProgramArguments {
    /// Returns whether a program or an image is given.
    pub fn has_program(&self) -> bool {
        self.image.is_some() || !self.command.is_empty()
    }

    /// Returns the program with absolute paths, no ports and the default limits. The settings of an image
    /// are not applied yet.
    pub fn create_program_spec(&self) -> Result<ProgramSpec> {
        let read_paths = self.read_paths.iter().map(PathBuf::as_path);
        let directory = self.working_directory.as_deref();
        let (program, working_directory) = if self.image.is_some() {
            let program = self.entry_point.clone().unwrap_or_default();
            let directory = directory.map(|path| Path::new("/").join(path));
            (ProgramSpec::new(program, self.command.clone()), directory)
        } else {
            let (program, arguments) = self.command.split_first().context("no program")?;
            (
                ProgramSpec::new(resolve_program(program)?, arguments.to_vec()),
                directory.map(Into::into),
            )
        };
        Ok(ProgramSpec {
            environment: self.environment.clone(),
            read_paths: read_paths.map(resolve_path).collect::<Result<_>>()?,
            working_directory: working_directory.as_deref().map(resolve_path).transpose()?,
            agones: self.agones.create_spec(),
            ..program
        })
    }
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
