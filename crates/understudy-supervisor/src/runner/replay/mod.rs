//! Running a recording again.

mod files;

use std::io::Read;
use std::path::PathBuf;
use std::sync::Arc;

use understudy_core::digest::extend_digest;
use understudy_protocol::codec::DecodeError;
use understudy_protocol::files::{ContentReference, FileResult};
use understudy_protocol::ids::{ContentHash, OutputDigest, Step};
use understudy_protocol::log::{Event, Record};
use understudy_protocol::output::{StepOutput, StepStatus};
use understudy_protocol::program::ExitStatus;
use understudy_protocol::recording::{
    RecordingError, RecordingReader, compute_recorded_digest, has_abort_marker,
    has_preemption_marker, matches_recorded_digest,
};

use self::files::ReplayFiles;
use super::{LocalHost, RunnerError, restore_process};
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

fn create_abort_output(step: Step) -> StepOutput<'static> {
    let reason = "the point of the abort is not in the log, as at the memory limit or the hang timeout, \
                  so the output of the last step is omitted";
    let exit_status = Some(ExitStatus::Aborted(reason.into()));
    StepOutput {
        status: StepStatus { step, exit_status, ..StepStatus::default() },
        encoded_outputs: &[],
    }
}

/// Feeds a recording to a match process, and verifies the output digest after every step.
pub struct Replayer<R> {
    reader: RecordingReader<R>,
    host: Arc<LocalHost>,
    files: Arc<ReplayFiles>,
    process: MatchProcess,
    step: Step,
    digest: OutputDigest,
    preempted_step: Option<Step>,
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
        let cache = host.launcher.get_content_cache().clone();
        Ok(Self {
            reader: RecordingReader::new(source)?,
            process: host.launcher.spawn_replay_process().map_err(RunnerError::from)?,
            host,
            files: Arc::new(ReplayFiles::new(cache, content_directories)),
            step: Step(0),
            digest: OutputDigest::default(),
            preempted_step: None,
            record: Vec::new(),
            output: Vec::new(),
            contents: Vec::new(),
        })
    }

    /// Runs the next record, and returns its verified output, or `None` at the end of the recording.
    /// If the runtime aborted the recorded step at another point, the output holds only that fact.
    pub fn replay_step(&mut self) -> Result<Option<StepOutput<'_>>, ReplayError> {
        let Some(expected_digest) = self.read_record()? else { return Ok(None) };
        let files = self.files.clone();
        let steps = &mut self.process.steps;
        steps.set_content_importer(Arc::new(move |hash| files.import_declared_file(hash)));
        steps.run_record(&self.record, &mut self.output).map_err(|error| {
            self.files.find_missing_file().unwrap_or_else(|| RunnerError::from(error).into())
        })?;
        let output = StepOutput::decode_bytes(&self.output).map_err(RunnerError::from)?;
        self.digest = extend_digest(self.digest, &output);
        if output.status.was_preempted {
            self.preempted_step.get_or_insert(self.step);
        }
        if has_abort_marker(expected_digest) {
            let is_equal = compute_recorded_digest(self.digest, &output.status) == expected_digest;
            return Ok(Some(if is_equal { output } else { create_abort_output(self.step) }));
        }
        if !matches_recorded_digest(self.digest, expected_digest) {
            return Err(ReplayError::Diverged(self.step));
        }
        Ok(Some(output))
    }

    /// Passes over the records up to `step`, and continues in `process`, which has run them and reached `digest`.
    pub fn skip_to_step(
        &mut self,
        step: Step,
        digest: OutputDigest,
        process: MatchProcess,
    ) -> Result<(), ReplayError> {
        while self.step < step && self.read_record()?.is_some() {}
        (self.digest, self.process) = (digest, process);
        Ok(())
    }

    /// Returns the first step in which the recorded run or this one has preempted a thread, at a point that no
    /// other run reproduces.
    pub fn get_preempted_step(&self) -> Option<Step> {
        self.preempted_step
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
        if has_preemption_marker(entry.digest) {
            self.preempted_step.get_or_insert(self.step);
        }
        for event in record.iterate_events() {
            if let Event::FileResult(result) = event? {
                self.files.apply_result(&result)?;
                if matches!(result, FileResult::Content(_) | FileResult::OpenedFile(_)) {
                    self.contents.extend(result.get_content().cloned());
                }
            }
        }
        entry.record.clone_into(&mut self.record);
        Ok(Some(entry.digest))
    }

    /// Continues in a fresh process that has loaded a whole snapshot, and returns its size in bytes.
    pub fn restore_in_fresh_process(&mut self) -> Result<usize, RunnerError> {
        restore_process(&mut self.process, self.host.launcher.spawn_replay_process()?)
    }

    /// Like [`Self::restore_in_fresh_process`], with a process that tests its binary translator.
    pub fn restore_in_stressed_process(&mut self) -> Result<usize, RunnerError> {
        restore_process(&mut self.process, self.host.launcher.spawn_stressed_process()?)
    }

    /// Returns the current match process.
    pub fn get_process(&self) -> &MatchProcess {
        &self.process
    }

    /// Returns the files that the match has read so far, apart from captured declared paths.
    pub fn get_contents(&self) -> &[ContentReference] {
        &self.contents
    }
}
