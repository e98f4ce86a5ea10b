//! `understudy replay`.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail, ensure};
use understudy_protocol::ids::Step;
use understudy_protocol::output::{ConsoleStream, Output, StepStatus};
use understudy_protocol::recording::{RECORDING_QUOTA_BYTES, ends_at_quota};
use understudy_supervisor::runner::{LocalHost, ReplayError, Replayer};

use crate::output::print_bytes;

#[derive(clap::Args)]
pub struct ReplayArguments {
    /// The recording of a match that was started with --record
    file: PathBuf,
    /// A directory with files that the match read, for those that differ or are missing at their
    /// recorded path. They are found by file name, whole path or hash
    #[arg(long = "content-dir", value_name = "DIR")]
    content_directories: Vec<PathBuf>,
    /// The container image of the match
    #[arg(long, value_name = "REFERENCE", value_parser = crate::images::parse_reference)]
    image: Option<understudy_images::ImageReference>,
    /// Write the files that the program wrote to this new directory
    #[arg(long = "output-dir", value_name = "DIR")]
    output_directory: Option<PathBuf>,
    /// Do not print the standard output and error of the program
    #[arg(long = "quiet")]
    is_quiet: bool,
}

fn describe_preemption(step: Step) -> String {
    format!(
        "in step {step} a thread was preempted after 1 s of CPU time without a syscall, at an instruction that is not in the log"
    )
}

pub fn run_command(arguments: ReplayArguments) -> Result<()> {
    let path = &arguments.file;
    if let Some(directory) = &arguments.output_directory {
        ensure!(!directory.exists(), "the output directory {directory:?} exists already");
    }
    let file = File::open(path).with_context(|| format!("cannot open {path:?}"))?;
    // The limit counts the bytes, since a pipe has no length.
    let mut source = file.take(u64::MAX);
    let describe_error = |error| match error {
        ReplayError::MissingContent { .. } => anyhow!(
            "{error} with that content; give --content-dir a directory that has it, such as a copy \
             of STATE_DIRECTORY/content from a host of the match, or give its --image"
        ),
        _ => anyhow!("cannot replay {path:?}: {error}"),
    };
    let host = LocalHost::new()?;
    arguments.image.map(|image| crate::images::import_locally(&image, &host)).transpose()?;
    let mut replayer =
        Replayer::new(BufReader::new(&mut source), host, arguments.content_directories)
            .map_err(describe_error)?;

    let (mut status, mut update_count) = (StepStatus::default(), 0_u64);
    loop {
        let output = match replayer.replay_step() {
            Ok(Some(output)) => output,
            Ok(None) => break,
            Err(error @ (ReplayError::Diverged(_) | ReplayError::Runner(_))) => {
                let error = describe_error(error);
                let Some(step) = replayer.get_preempted_step() else { return Err(error) };
                bail!("{error}; {}", describe_preemption(step))
            }
            Err(error) => return Err(describe_error(error)),
        };
        for item in output.iterate_outputs() {
            match item? {
                Output::Update { .. } => update_count += 1,
                _ if arguments.is_quiet => {}
                Output::Console { stream: ConsoleStream::Stdout, bytes } => print_bytes(bytes)?,
                Output::Console { stream: ConsoleStream::Stderr, bytes } => {
                    io::stderr().write_all(bytes)?
                }
                _ => {}
            }
        }
        status = output.status;
    }
    ensure!(status.step.0 > 0, "cannot replay {path:?}: the recording holds no step");
    if let Some(directory) = &arguments.output_directory {
        replayer.get_process().snapshots.export_files(directory)?;
        // The digests do not cover files, so only determinism makes them equal.
        if let Some(step) = replayer.get_preempted_step() {
            bail!(
                "the outputs agree, but the files in {directory:?} may differ from those of the match; {}",
                describe_preemption(step)
            );
        }
    }
    drop(replayer);
    let is_at_quota = ends_at_quota(u64::MAX - source.limit());
    let ending = match status.exit_status {
        Some(exit_status) => format!("the program {exit_status}"),
        None if is_at_quota => {
            format!("the recording ends at its quota of {RECORDING_QUOTA_BYTES} bytes")
        }
        None => "the recording ends while the program is running".into(),
    };
    eprintln!("verified {} steps with {update_count} updates; {ending}", status.step);
    Ok(())
}
