//! Runs one match without a cluster, for tests and for the developer commands.

mod probe;
mod replay;
mod transcript;
mod transfer;

use std::collections::{BTreeSet, VecDeque};
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant, SystemTime};

use tempfile::TempDir;
use understudy_core::clock::{MatchClock, sample_wall_time};
use understudy_core::overload::OverloadMonitor;
use understudy_protocol::codec::{DecodeError, encode_into};
use understudy_protocol::files::{FileRequest, FileResult};
use understudy_protocol::ids::{PlayerIndex, Step};
use understudy_protocol::log::{Event, MachineVersion, RecordWriter};
use understudy_protocol::output::{StepOutput, StepStatus};
use understudy_protocol::program::{ExitStatus, Port, ProgramSpec, Transport};
use understudy_protocol::recording;
use understudy_protocol::time::{HostTime, WallTime};

pub use self::probe::probe_host;
pub use self::replay::{ReplayError, Replayer};
pub use self::transcript::{PlayerTranscript, Transcript};
pub use self::transfer::{stage_pages, transfer_snapshot};
use crate::{
    ContentCache, ContentPolicy, HostFiles, Launcher, LazyFiles, MatchProcess, ProcessError,
    Progress, SnapshotError, SystemFiles, find_hash_directory,
};

/// The wall clock at the start of a run in virtual time: 2024-01-01T00:00:00Z.
const VIRTUAL_START_TIME: WallTime = WallTime(1_704_067_200_000_000_000);

/// The reason why a run cannot continue.
#[derive(Debug, thiserror::Error)]
pub enum RunnerError {
    /// A process or a temporary directory could not be created.
    #[error("cannot start a match process: {0}")]
    Launch(#[from] io::Error),
    /// The program could not be written to its directory.
    #[error("cannot store the program")]
    Storage(#[source] io::Error),
    /// This host could not answer a file request.
    #[error("cannot read a file for the program: {0}")]
    HostFile(io::Error),
    /// The match process failed.
    #[error(transparent)]
    Process(#[from] ProcessError),
    /// A snapshot or restore failed.
    #[error(transparent)]
    Snapshot(#[from] SnapshotError),
    /// The match process sent an invalid step output.
    #[error("invalid step output: {0}")]
    Output(#[from] DecodeError),
    /// The program ended before the awaited condition held.
    #[error("the program {status}; its standard error ends with {stderr_tail:?}")]
    Ended {
        /// How it ended.
        status: ExitStatus,
        /// The end of its standard error.
        stderr_tail: String,
    },
    /// The awaited condition did not hold in time.
    #[error("the timeout of {timeout:?} expired at step {step}")]
    Timeout {
        /// The timeout, on the clock of the run.
        timeout: Duration,
        /// The latest step.
        step: Step,
    },
}

/// The system files of all local hosts of this process, which sees one version of them.
static SYSTEM_FILES: LazyLock<Arc<SystemFiles>> =
    LazyLock::new(|| Arc::new(SystemFiles::new(Vec::new(), find_hash_directory(None).as_deref())));

/// A launcher with a content cache in a temporary directory. Runs that share one copy each file once.
pub struct LocalHost {
    /// The launcher.
    pub launcher: Launcher,
    /// The source of the system tree. A run uses its latest version.
    pub system_files: Arc<SystemFiles>,
    _cache_directory: TempDir,
}

impl LocalHost {
    /// Creates a host with an empty cache.
    pub fn new() -> io::Result<Arc<Self>> {
        let information = rustix::system::sysinfo();
        let memory_bytes = information.totalram * u64::from(information.mem_unit);
        Self::create_in(&std::env::temp_dir(), SYSTEM_FILES.clone(), memory_bytes)
    }

    /// Creates a host with `system_files`, and an empty cache below `parent_directory`.
    fn create_in(
        parent_directory: &Path,
        system_files: Arc<SystemFiles>,
        memory_bytes: u64,
    ) -> io::Result<Arc<Self>> {
        let directory = TempDir::with_prefix_in("understudy-content-", parent_directory)?;
        let cache = Arc::new(ContentCache::open_directory(directory.path(), memory_bytes)?);
        let launcher = Launcher::new(cache, ContentPolicy::Shared)?;
        Ok(Arc::new(Self { launcher, system_files, _cache_directory: directory }))
    }

    /// Fixes the files of `program`. Returns the results for its first requests, and the source of the others.
    fn capture_files(
        &self,
        program: &ProgramSpec,
        captures_declared_paths: bool,
    ) -> io::Result<(VecDeque<FileResult>, LazyFiles)> {
        let (progress, cache) = (Progress::default(), self.launcher.get_content_cache().clone());
        if let Some(image) = &program.image {
            let (results, files) =
                self.system_files.capture_image(program, image, &cache, true, &progress)?;
            return Ok((results.into(), files));
        }
        let system = self.system_files.capture_tree(Duration::MAX, &progress, &mut |_| {})?;
        let host_files = HostFiles::new(program, system.clone(), cache, &progress)?;
        let mut results = VecDeque::from([host_files.get_resolved_paths()]);
        if !captures_declared_paths {
            return Ok((results, host_files.hash_declared_paths()?));
        }
        results.extend(host_files.capture_declared_paths(true, &progress)?);
        Ok((results, LazyFiles::new(system.get_tree().clone())))
    }
}

/// Replaces `process` with the fresh `target`, once that has loaded a whole snapshot of it.
fn restore_process(process: &mut MatchProcess, target: MatchProcess) -> Result<usize, RunnerError> {
    let byte_count = transfer_snapshot(&process.snapshots, &target.snapshots)?;
    *process = target;
    Ok(byte_count)
}

/// How a [`LocalRunner`] runs. The default is a repeatable run that never sleeps.
#[derive(Clone, Default)]
pub struct RunnerOptions {
    /// The host to share with other runs. By default the run has its own.
    pub host: Option<Arc<LocalHost>>,
    /// The machine that the program sees. By default it is that of new matches.
    pub machine_version: Option<MachineVersion>,
    /// The seed of all randomness in the match.
    pub seed: [u8; 32],
    /// Whether the run follows the clocks of this host. Otherwise time jumps to the next timer.
    pub uses_real_time: bool,
    /// Whether steps take their CPU time, and the clocks of the program advance with its computation, as in
    /// a cluster. Two such runs differ.
    pub measures_computation: bool,
    /// Whether the recording must replay, as that of `match start --record`. Otherwise the CPU timer may preempt a thread.
    pub is_recorded: bool,
    /// Whether the declared paths are copied at the start, as in a cluster. Otherwise they are hashed at
    /// the start, and each file is copied when it is first opened, and the log names it.
    pub captures_declared_paths: bool,
    /// Moves the match to a fresh process after every step whose number is a multiple of this.
    pub restore_interval: Option<u64>,
    /// Asks for a memory digest in every step whose number is a multiple of this.
    pub digest_interval: Option<u64>,
}

/// Appends the log of one match process, answers its file requests and collects its outputs.
///
/// Players receive and acknowledge every update at once. The diagnostics of the runtime go to the
/// standard error of this process.
pub struct LocalRunner {
    options: RunnerOptions,
    host: Arc<LocalHost>,
    files: LazyFiles,
    /// The answers to the next file requests.
    declarations: VecDeque<FileResult>,
    process: MatchProcess,
    clock: MatchClock,
    started_at: Instant,
    virtual_time: HostTime,
    port_count: usize,
    pending_events: Vec<u8>,
    /// For each player over TCP, the number of updates that the log has acknowledged.
    acknowledged_counts: Vec<(PlayerIndex, usize)>,
    /// `None` for an image, which hides nothing.
    missing_paths: Option<BTreeSet<PathBuf>>,
    transcript: Transcript,
    /// The status of the latest step, with its measurement if the run uses that.
    status: StepStatus,
    overload_monitor: OverloadMonitor,
    record: Vec<u8>,
    output: Vec<u8>,
    recording: Vec<u8>,
}

impl LocalRunner {
    /// Starts a match process. The first step loads `program`.
    pub fn new(program: ProgramSpec, options: RunnerOptions) -> Result<Self, RunnerError> {
        let host = options.host.clone().map_or_else(LocalHost::new, Ok)?;
        let (declarations, files) = (host.capture_files(&program, options.captures_declared_paths))
            .map_err(RunnerError::HostFile)?;
        let wall_time = if options.uses_real_time {
            WallTime::from(SystemTime::now())
        } else {
            VIRTUAL_START_TIME
        };
        let mut runner = Self {
            declarations,
            files,
            process: host.launcher.spawn_process()?,
            host,
            options,
            clock: MatchClock::new(HostTime(0), wall_time),
            started_at: Instant::now(),
            virtual_time: HostTime(0),
            port_count: program.ports.len(),
            pending_events: Vec::new(),
            acknowledged_counts: Vec::new(),
            missing_paths: program.image.is_none().then(BTreeSet::new),
            transcript: Transcript::default(),
            status: StepStatus::default(),
            overload_monitor: OverloadMonitor::default(),
            record: Vec::new(),
            output: Vec::new(),
            recording: Vec::new(),
        };
        recording::encode_header(&mut runner.recording);
        runner.push_event(&Event::Start { program: Box::new(program), seed: runner.options.seed });
        let version = runner.options.machine_version.unwrap_or(MachineVersion::CURRENT);
        runner.push_event(&Event::MachineVersion(version));
        if runner.options.is_recorded {
            runner.push_event(&Event::Recording);
        }
        Ok(runner)
    }

    /// Returns the outputs so far.
    pub fn get_transcript(&self) -> &Transcript {
        &self.transcript
    }

    /// Returns the paths that the program looked up, and that exist on this host but are hidden from it.
    pub fn list_hidden_paths(&self) -> Vec<&Path> {
        self.missing_paths
            .iter()
            .flatten()
            .map(PathBuf::as_path)
            .filter(|path| path.exists())
            .collect()
    }

    /// Returns what an ended run has shown about the CPU time of the program, if it has measured that.
    pub fn finish_measuring(&mut self) -> &OverloadMonitor {
        self.overload_monitor.finish_run(self.get_host_time());
        &self.overload_monitor
    }

    /// Returns the CPU time of the latest step, if the run measures that.
    pub fn get_step_cpu_time(&self) -> Duration {
        Duration::from_nanos(self.status.measurement.cpu_nanoseconds)
    }

    /// Returns the log so far, in the format of [`understudy_protocol::recording`].
    pub fn get_recording(&self) -> &[u8] {
        &self.recording
    }

    /// Returns the current match process.
    pub fn get_process(&self) -> &MatchProcess {
        &self.process
    }

    /// Returns the launcher of the run.
    pub fn get_launcher(&self) -> &Launcher {
        &self.host.launcher
    }

    /// Returns the time since the start, on the clock of the run.
    pub fn get_elapsed_time(&self) -> Duration {
        self.get_host_time() - HostTime(0)
    }

    /// Returns the wall clock of the run.
    pub fn get_wall_time(&self) -> WallTime {
        match self.options.uses_real_time {
            true => SystemTime::now().into(),
            false => VIRTUAL_START_TIME + self.get_elapsed_time(),
        }
    }

    /// Adds `event` to the next record. Step 1 must have run before the first call.
    pub fn push_event(&mut self, event: &Event<'_>) {
        encode_into(event, &mut self.pending_events);
    }

    /// Makes a new player join `port` in the next record.
    pub fn join_player(&mut self, port: Port) -> PlayerIndex {
        let player = PlayerIndex(self.transcript.players.len() as u32);
        self.transcript.players.push(PlayerTranscript::default());
        if port.transport == Transport::Tcp {
            self.acknowledged_counts.push((player, 0));
        }
        self.push_event(&Event::Join { player, port, identity: &[] });
        player
    }

    /// Adds an input of `player` to the next record.
    pub fn send_input(&mut self, player: PlayerIndex, payload: &[u8]) {
        self.push_event(&Event::Input { player, payload });
    }

    /// Runs one step: at once if an event is pending or no timer is set, else at the next timer.
    pub fn run_step(&mut self) -> Result<(), RunnerError> {
        if let Some(due_time) = self.get_due_time() {
            self.wait_for_time(due_time);
        }
        let started_at = self.get_host_time();
        let wall_time = match self.options.uses_real_time {
            true => {
                sample_wall_time(started_at, || self.get_host_time(), || SystemTime::now().into())
            }
            false => VIRTUAL_START_TIME + self.get_elapsed_time(),
        };
        let is_starting = self.options.measures_computation
            && self.transcript.status.step != Step(0)
            && !self.transcript.is_ready(self.port_count);
        self.clock.record_computation(self.status.measurement.cpu_nanoseconds);
        let header = self.clock.sample_header(started_at, wall_time, self.status.get_time_limit());
        let is_due = |interval: Option<u64>| {
            interval.is_some_and(|interval| header.step.0.is_multiple_of(interval))
        };
        self.record.clear();
        let mut writer = RecordWriter::new(&mut self.record, header);
        writer.write_encoded_events(&self.pending_events);
        self.pending_events.clear();
        if is_due(self.options.digest_interval) && header.step != Step(1) {
            writer.write_event(&Event::DigestMemory);
        }
        if is_starting {
            writer.write_event(&Event::StartUp);
        }
        self.status.measurement.take_events().for_each(|event| writer.write_event(&event));

        self.process.steps.run_record(&self.record, &mut self.output)?;
        let diagnostics = self.process.steps.take_diagnostics();
        // Even an empty print waits for the lock of standard error, which a blocked log writer holds.
        if !diagnostics.is_empty() {
            eprint!("{diagnostics}");
        }
        let output = StepOutput::decode_bytes(&self.output)?;
        self.status = output.status.clone();
        self.transcript.apply_output(output)?;
        if self.options.measures_computation {
            let cpu_time = self.get_step_cpu_time();
            self.virtual_time = self.virtual_time + cpu_time;
            let is_listening = self.transcript.is_ready(self.port_count);
            self.overload_monitor.record_step(
                started_at,
                wall_time,
                &header,
                &self.status,
                is_listening,
            );
        } else {
            self.status.measurement = Default::default();
        }
        let digest = recording::compute_recorded_digest(self.transcript.digest, &self.status);
        recording::encode_entry(&self.record, digest, &mut self.recording);
        self.queue_responses()?;
        if is_due(self.options.restore_interval) {
            self.restore_in_fresh_process()?;
        }
        Ok(())
    }

    /// Runs steps until `condition` holds. `timeout` is on the clock of the run.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&Transcript) -> bool,
    ) -> Result<(), RunnerError> {
        let deadline = self.get_host_time() + timeout;
        while !condition(&self.transcript) {
            if let Some(status) = self.transcript.status.exit_status.clone() {
                let stderr = &self.transcript.stderr;
                let stderr_tail =
                    String::from_utf8_lossy(&stderr[stderr.len().saturating_sub(2000)..]);
                return Err(RunnerError::Ended { status, stderr_tail: stderr_tail.into_owned() });
            }
            if self.get_due_time().is_none_or(|due_time| due_time > deadline) {
                self.wait_for_time(deadline);
                return Err(RunnerError::Timeout { timeout, step: self.transcript.status.step });
            }
            self.run_step()?;
        }
        Ok(())
    }

    /// Runs steps for `duration` on the clock of the run, or until the program ends.
    pub fn run_for(&mut self, duration: Duration) -> Result<(), RunnerError> {
        match self.run_to_exit(duration) {
            Ok(_) | Err(RunnerError::Timeout { .. }) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Lets `duration` pass on the clock of the run without a step, as if the latest step had taken that long.
    pub fn pass_time(&mut self, duration: Duration) {
        self.wait_for_time(self.get_host_time() + duration);
    }

    /// Runs steps until the program ends. `timeout` is on the clock of the run.
    pub fn run_to_exit(&mut self, timeout: Duration) -> Result<ExitStatus, RunnerError> {
        self.run_until(timeout, |transcript| transcript.status.exit_status.is_some())?;
        Ok(self.transcript.status.exit_status.clone().expect("the condition holds"))
    }

    /// Continues in a fresh process that has loaded a whole snapshot, and returns its size in bytes.
    pub fn restore_in_fresh_process(&mut self) -> Result<usize, RunnerError> {
        restore_process(&mut self.process, self.host.launcher.spawn_process()?)
    }

    /// Continues in `process`, which holds the state after the latest step. Returns the old process.
    pub fn replace_process(&mut self, process: MatchProcess) -> MatchProcess {
        std::mem::replace(&mut self.process, process)
    }

    /// Queues the file result and the acknowledgements that the latest step calls for.
    fn queue_responses(&mut self) -> Result<(), RunnerError> {
        if let Some(request) = &self.transcript.status.file_request {
            let result = match self.declarations.pop_front() {
                Some(declaration) => declaration,
                None => {
                    let cache = self.host.launcher.get_content_cache();
                    (self.files.resolve_locally(request, &self.host.system_files, cache))
                        .map_err(RunnerError::HostFile)?
                }
            };
            if let (FileRequest::Metadata(path), FileResult::Error(_)) = (request, &result)
                && let Some(missing_paths) = &mut self.missing_paths
            {
                missing_paths.insert(OsStr::from_bytes(path).into());
            }
            self.push_event(&Event::FileResult(result));
        }
        for (player, acknowledged_count) in &mut self.acknowledged_counts {
            let PlayerTranscript { updates, update_bytes, .. } =
                self.transcript.get_player(*player);
            if std::mem::replace(acknowledged_count, updates.len()) != updates.len() {
                let event = Event::UpdatesAcknowledged {
                    player: *player,
                    update_count: updates.len() as u64,
                    byte_count: *update_bytes,
                };
                encode_into(&event, &mut self.pending_events);
            }
        }
        Ok(())
    }

    /// Returns when the next step is due, or `None` if the process waits for events only.
    fn get_due_time(&self) -> Option<HostTime> {
        let now = self.get_host_time();
        let status = &self.transcript.status;
        if !self.pending_events.is_empty()
            || status.wants_clock_sample
            || status.has_unfinished_slices
        {
            return Some(now);
        }
        self.transcript.status.next_timer.map(|timer| self.clock.get_due_time(timer).max(now))
    }

    fn get_host_time(&self) -> HostTime {
        match self.options.uses_real_time {
            true => HostTime(0) + self.started_at.elapsed(),
            false => self.virtual_time,
        }
    }

    fn wait_for_time(&mut self, time: HostTime) {
        match self.options.uses_real_time {
            true => std::thread::sleep(time - self.get_host_time()),
            false => self.virtual_time = self.virtual_time.max(time),
        }
    }
}
