//! Running a recording again.

use std::ffi::OsStr;
use std::io::Read;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use understudy_core::digest::extend_digest;
use understudy_protocol::codec::DecodeError;
use understudy_protocol::files::{ContentReference, FileResult};
use understudy_protocol::ids::{ContentHash, OutputDigest, Step};
use understudy_protocol::log::{Event, Record};
use understudy_protocol::output::StepOutput;
use understudy_protocol::recording::{RecordingError, RecordingReader};

use super::{LocalHost, RunnerError};
use crate::MatchProcess;

/// The reason why a replay cannot continue.
#[derive(Debug, thiserror::Error)]
pub enum ReplayError {
    /// The file is not a valid recording.
    #[error(transparent)]
    Recording(#[from] RecordingError),
    /// An entry does not hold a record.
    #[error("the recording holds an invalid record: {0}")]
    Record(#[from] DecodeError),
    /// The records are not consecutive from step 1.
    #[error("the recording holds step {actual} where step {expected} belongs")]
    UnexpectedStep {
        /// The step that follows the latest one.
        expected: Step,
        /// The step of the record.
        actual: Step,
    },
    /// This host lacks a file that the match read.
    #[error("the match read {path:?} with BLAKE3 hash {hash}, and this host has no such file")]
    MissingContent {
        /// The path on the host that made the recording.
        path: PathBuf,
        /// The hash of the content.
        hash: ContentHash,
    },
    /// The outputs differ from the recorded ones.
    #[error("the replay diverged: the outputs of step {0} differ from the recorded digest")]
    Diverged(Step),
    /// The match process failed.
    #[error(transparent)]
    Runner(#[from] RunnerError),
}

/// Feeds a recording to a match process, and verifies the output digest after every step.
pub struct Replayer<R> {
    reader: RecordingReader<R>,
    host: Arc<LocalHost>,
    content_directories: Vec<PathBuf>,
    process: MatchProcess,
    step: Step,
    digest: OutputDigest,
    was_preempted: bool,
    record: Vec<u8>,
    output: Vec<u8>,
    contents: Vec<ContentReference>,
}

impl<R: Read> Replayer<R> {
    /// Starts a process for the recording in `source`.
    ///
    /// A file that the match read is looked up at its recorded path, and then in each of
    /// `content_directories` under its hash, its file name and its whole path.
    pub fn new(
        source: R,
        host: Arc<LocalHost>,
        content_directories: Vec<PathBuf>,
    ) -> Result<Self, ReplayError> {
        Ok(Self {
            reader: RecordingReader::new(source)?,
            process: host.launcher.spawn_process().map_err(RunnerError::from)?,
            host,
            content_directories,
            step: Step(0),
            digest: OutputDigest::default(),
            was_preempted: false,
            record: Vec::new(),
            output: Vec::new(),
            contents: Vec::new(),
        })
    }

    /// Runs the next record, and returns its verified output, or `None` at the end of the recording.
    pub fn replay_step(&mut self) -> Result<Option<StepOutput<'_>>, ReplayError> {
        let Some(expected_digest) = self.read_record()? else { return Ok(None) };
        self.process.steps.run_record(&self.record, &mut self.output).map_err(RunnerError::from)?;
        let output = StepOutput::decode_bytes(&self.output).map_err(RunnerError::from)?;
        self.digest = extend_digest(self.digest, &output);
        self.was_preempted |= output.status.was_preempted;
        if self.digest != expected_digest {
            return Err(ReplayError::Diverged(self.step));
        }
        Ok(Some(output))
    }

    /// Passes over the records up to `step`, and continues in `process`, which has run them.
    pub fn skip_to_step(&mut self, step: Step, process: MatchProcess) -> Result<(), ReplayError> {
        while self.step < step
            && let Some(digest) = self.read_record()?
        {
            self.digest = digest;
        }
        self.process = process;
        Ok(())
    }

    /// Returns whether a step has preempted a thread, at a point that no other run reproduces.
    pub fn was_preempted(&self) -> bool {
        self.was_preempted
    }

    /// Reads the next record, imports the content that it names, and returns its recorded digest.
    fn read_record(&mut self) -> Result<Option<OutputDigest>, ReplayError> {
        let Some(entry) = self.reader.read_entry()? else { return Ok(None) };
        let record = Record::decode_bytes(entry.record)?;
        self.step = self.step.get_next();
        if record.header.step != self.step {
            return Err(ReplayError::UnexpectedStep {
                expected: self.step,
                actual: record.header.step,
            });
        }
        for event in record.iterate_events() {
            if let Event::FileResult(FileResult::Content(reference)) = event? {
                import_content(&self.host, &self.content_directories, &reference)?;
                self.contents.push(reference);
            }
        }
        entry.record.clone_into(&mut self.record);
        Ok(Some(entry.digest))
    }

    /// Continues in a fresh process that has loaded a whole snapshot, and returns its size in bytes.
    pub fn restore_in_fresh_process(&mut self) -> Result<usize, RunnerError> {
        self.host.restore_process(&mut self.process)
    }

    /// Returns the current match process.
    pub fn get_process(&self) -> &MatchProcess {
        &self.process
    }

    /// Returns the files that the match has read so far.
    pub fn get_contents(&self) -> &[ContentReference] {
        &self.contents
    }
}

fn import_content(
    host: &LocalHost,
    directories: &[PathBuf],
    reference: &ContentReference,
) -> Result<(), ReplayError> {
    let path = Path::new(OsStr::from_bytes(&reference.path));
    let hash_name = reference.hash.to_string();
    let names = [
        Path::new(&hash_name),
        Path::new(path.file_name().unwrap_or_default()),
        path.strip_prefix("/").unwrap_or(path),
    ];
    let alternatives =
        directories.iter().flat_map(|directory| names.map(|name| directory.join(name)));
    let is_imported = [path.to_owned()].into_iter().chain(alternatives).any(|candidate| {
        let candidate =
            ContentReference { path: candidate.into_os_string().into_vec(), ..*reference };
        host.launcher.get_content_cache().import_from_path(&candidate)
    });
    if is_imported {
        return Ok(());
    }
    Err(ReplayError::MissingContent { path: path.to_owned(), hash: reference.hash })
}
