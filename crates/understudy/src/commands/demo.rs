//! `understudy demo`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use understudy_bench::scenario::demo::run_demo;
use understudy_bench::testbed::Executables;

use super::bench::run_until_signal;
use crate::output::print_line;

/// The options of the demonstration.
#[derive(clap::Args)]
pub struct DemoArguments {
    /// The SVG file for the plot of the gaps between updates [default: a new temporary file]
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
}

/// Runs the demonstration. The exit code is 0 if the promises held.
pub fn run_command(arguments: DemoArguments) -> Result<ExitCode> {
    let executables = Executables::find_installed()?;
    let mut temporary_file = None;
    let plot_path = match arguments.plot {
        Some(path) => path,
        None => {
            let file =
                tempfile::Builder::new().prefix("understudy-demo-").suffix(".svg").tempfile();
            temporary_file.insert(file.context("create the file for the plot")?).path().to_owned()
        }
    };
    let has_passed = run_until_signal(run_demo(&executables, &plot_path, |line| print_line(line)))?;
    temporary_file.map(tempfile::NamedTempFile::keep).transpose()?;
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
