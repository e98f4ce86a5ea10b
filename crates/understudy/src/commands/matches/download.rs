//! `understudy match logs`, `files` and `recording`.

use std::fs::File;
use std::path::{self, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use understudy_operator::api::{ErrorCode, LogChunk, LogsQuery, MatchInfo, MatchState};
use understudy_operator::{ApiClient, ClientError};
use understudy_protocol::recording::{RECORDING_QUOTA_BYTES, ends_at_quota};
use understudy_supervisor::unpack_archive;

use super::inspect::{describe_unverified_files, warn_of_undecided_votes};
use crate::output::print_bytes;

/// How long `--follow` keeps retrying while the output is unavailable.
const FOLLOW_OUTAGE_TIMEOUT: Duration = Duration::from_secs(120);
const FOLLOW_RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// How long `match logs` prints the new output of a running match whose length no primary confirms.
const OPEN_LENGTH_TIMEOUT: Duration = Duration::from_secs(10);

/// A shorter response has nearly always reached the end of the saved output.
const MIN_FULL_CHUNK_BYTES: usize = 64 << 10;

#[derive(clap::Args)]
pub struct LogsArguments {
    /// The name of the match
    name: String,
    /// Keep printing, across failovers, until the match ends
    #[arg(long, short)]
    follow: bool,
    /// The number of bytes to skip
    #[arg(long, value_name = "BYTES", default_value_t = 0)]
    offset: u64,
}

#[derive(clap::Args)]
pub struct FilesArguments {
    /// The name of the match
    name: String,
    /// The directory to write to, which is created if it does not exist. It must not hold an earlier download
    #[arg(long = "output-dir", short, value_name = "DIR")]
    output_directory: PathBuf,
}

#[derive(clap::Args)]
pub struct RecordingArguments {
    /// The name of the match
    name: String,
    /// The file to write
    #[arg(long = "output", short, value_name = "FILE")]
    output_path: PathBuf,
}

/// Returns whether `--follow` continues after `error`. A match plays through any outage of the arbiter, so
/// that error counts as an answer and updates `answered_at`.
fn should_retry(error: &ClientError, answered_at: &mut Instant, now: Instant) -> bool {
    if error.get_code() == Some(ErrorCode::ArbiterUnavailable) {
        *answered_at = now;
    }
    error.is_transient() && now - *answered_at < FOLLOW_OUTAGE_TIMEOUT
}

/// Returns whether a download has followed output without a length for too long. Each new byte ends the wait of the
/// agent, so only the client can bound it.
fn is_length_overdue(chunk: &LogChunk, open_since: &mut Option<Instant>, now: Instant) -> bool {
    chunk.length.is_none()
        && chunk.bytes.len() < MIN_FULL_CHUNK_BYTES
        && now - *open_since.get_or_insert(now) >= OPEN_LENGTH_TIMEOUT
}

pub async fn print_logs(client: &ApiClient, arguments: LogsArguments) -> Result<()> {
    // The id keeps the output of a later match with the same name from being appended.
    let summary = client.get_match(&arguments.name).await?.summary;
    warn_of_undecided_votes(&summary);
    let MatchInfo { id, state, .. } = summary;
    let is_running =
        matches!(state, MatchState::Protected | MatchState::Recovering | MatchState::Unverified);
    // A running match may produce output faster than it is printed.
    let mut end_offset = None;
    let mut query = LogsQuery { offset: arguments.offset, wait: arguments.follow, id: Some(id) };
    let (mut answered_at, mut open_since) = (Instant::now(), None);
    loop {
        match client.read_logs(&arguments.name, &query).await {
            Ok(chunk) => {
                print_bytes(&chunk.bytes)?;
                query.offset += chunk.bytes.len() as u64;
                end_offset = end_offset.or(chunk.length.filter(|_| is_running));
                let has_caught_up =
                    chunk.bytes.is_empty() || end_offset.is_some_and(|end| query.offset >= end);
                if chunk.is_complete || (has_caught_up && !arguments.follow) {
                    if let Some(length) =
                        chunk.length.filter(|it| chunk.bytes.is_empty() && *it > query.offset)
                    {
                        bail!(
                            "the output from offset {} to {length} is withheld until enough disks have synced it",
                            query.offset
                        );
                    }
                    return Ok(());
                }
                answered_at = Instant::now();
                if !arguments.follow
                    && is_running
                    && is_length_overdue(&chunk, &mut open_since, answered_at)
                {
                    bail!(
                        "the output of match {} may continue after offset {}: its primary does not answer",
                        arguments.name,
                        query.offset
                    );
                }
            }
            Err(error)
                if arguments.follow && should_retry(&error, &mut answered_at, Instant::now()) =>
            {
                tokio::time::sleep(FOLLOW_RETRY_INTERVAL).await;
            }
            Err(error) => return Err(error.into()),
        }
    }
}

pub async fn download_files(client: &ApiClient, arguments: FilesArguments) -> Result<()> {
    let mut archive = tempfile::tempfile().context("cannot create a temporary file")?;
    client.download_files(&arguments.name, &mut archive).await?;
    // The download itself can decide between final files that differ. The match may have expired since.
    if let Ok(details) = client.get_match(&arguments.name).await {
        warn_of_undecided_votes(&details.summary);
        if let Some(description) = describe_unverified_files(&details.summary) {
            eprintln!("warning: match {}: {description}", arguments.name);
        }
    }
    let directory = &arguments.output_directory;
    let result = unpack_archive(&archive, directory);
    result.with_context(|| format!("cannot write to {}", directory.display()))
}

/// Returns the length of the recording.
async fn write_recording(client: &ApiClient, arguments: RecordingArguments) -> Result<u64> {
    let describe_error = || format!("cannot write {}", arguments.output_path.display());
    let path = path::absolute(&arguments.output_path)?;
    // Every recording has a header. The hosts of a lost match may not have synced it.
    let require_bytes = |byte_count| match byte_count {
        0 => bail!("no host has saved any part of the recording of match {}", arguments.name),
        _ => Ok(byte_count),
    };
    // A rename would replace a link, a FIFO or a device.
    if path.symlink_metadata().is_ok_and(|metadata| !metadata.is_file()) {
        let mut file = File::create(&path).with_context(describe_error)?;
        return require_bytes(client.download_recording(&arguments.name, &mut file).await?);
    }
    let directory = path.parent().with_context(describe_error)?;
    let mut file = tempfile::NamedTempFile::new_in(directory).with_context(describe_error)?;
    if let Err(error) = client.download_recording(&arguments.name, &mut file).await {
        let byte_count = file.as_file().metadata()?.len();
        if byte_count == 0 || matches!(error, ClientError::Output(_)) {
            return Err(error.into());
        }
        let partial_path = path.with_added_extension("partial");
        file.persist(&partial_path).with_context(describe_error)?;
        bail!("{error}; the first {byte_count} bytes are in {}", partial_path.display());
    }
    let byte_count = require_bytes(file.as_file().metadata()?.len())?;
    file.persist(&path).with_context(describe_error)?;
    Ok(byte_count)
}

pub async fn download_recording(client: &ApiClient, arguments: RecordingArguments) -> Result<()> {
    warn_of_undecided_votes(&client.get_match(&arguments.name).await?.summary);
    if ends_at_quota(write_recording(client, arguments).await?) {
        eprintln!(
            "warning: the recording has reached its quota of {RECORDING_QUOTA_BYTES} bytes; \
             it replays up to that point, and later steps are not recorded"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_output_does_not_extend_the_wait_for_a_length() {
        let (started_at, mut open_since) = (Instant::now(), None);
        let mut is_overdue = |byte_count, length, second| {
            let chunk = LogChunk { bytes: vec![0; byte_count].into(), is_complete: false, length };
            is_length_overdue(&chunk, &mut open_since, started_at + Duration::from_secs(second))
        };
        assert!((0..60).all(|second| !is_overdue(1 << 20, None, second)));
        assert!((60..70).all(|second| !is_overdue(10, None, second)));
        assert!(!is_overdue(10, Some(100), 70) && is_overdue(10, None, 70));
    }

    #[test]
    fn an_outage_of_the_arbiter_does_not_count_towards_the_timeout_of_follow() {
        let started_at = Instant::now();
        let mut answered_at = started_at;
        for (code, seconds, expected) in [
            (ErrorCode::ArbiterUnavailable, 600, true),
            (ErrorCode::NotFound, 601, false),
            (ErrorCode::HostUnavailable, 719, true),
            (ErrorCode::HostUnavailable, 720, false),
        ] {
            let error = ClientError::Api(code.create_error("failure"));
            let now = started_at + Duration::from_secs(seconds);
            assert_eq!(should_retry(&error, &mut answered_at, now), expected, "after {seconds} s");
        }
    }
}
