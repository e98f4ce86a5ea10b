//! `understudy check`: runs a program, then runs its log again through snapshots, and compares.

mod agones;
mod gateway;
mod instructions;
mod memory;
mod play;

use std::collections::BTreeMap;
use std::io::Read;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use understudy_protocol::agones::GameServerIdentity;
use understudy_protocol::destination::{Destination, validate_destinations};
use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::{OutputDigest, Step};
use understudy_protocol::log::Event;
use understudy_protocol::player::MAX_MESSAGE_BYTES;
use understudy_protocol::program::{ExitStatus, Port, ProgramSpec, Transport};
use understudy_supervisor::runner::{
    LocalHost, LocalRunner, ReplayError, Replayer, RunnerError, RunnerOptions, Transcript,
    transfer_snapshot,
};
use understudy_supervisor::{ContentReader, MatchProcess};

use self::gateway::{EXCHANGE_INTERVAL, LocalGateway};
use self::instructions::find_untrappable_instructions;
use self::memory::MemorySamples;
use self::play::{Player, report_load, report_traffic};
use crate::assignment::parse_assignment;
use crate::findings::{Findings, Severity};
use crate::images::import_locally;
use crate::output::{escape_controls, print_bytes};
use crate::program::ProgramArguments;
use crate::system_hashes::capture_system_tree;

/// The real time in which the program must open its ports.
const START_TIMEOUT: Duration = Duration::from_secs(120);
/// The real time from then on, after which the first run stops early.
const RUN_TIMEOUT: Duration = Duration::from_secs(20);
const HANG_TIMEOUT_SECONDS: u32 = 20;
/// The time between two inputs of a player.
const INPUT_INTERVAL: Duration = Duration::from_millis(100);
/// The replay moves to a fresh process this often, or until restores have taken `RESTORE_TIMEOUT`.
const RESTORE_COUNT: u64 = 20;
const RESTORE_TIMEOUT: Duration = Duration::from_secs(15);
/// The end of each console stream that is shown if the program fails.
const CONSOLE_TAIL_BYTES: usize = 2000;

#[derive(clap::Args)]
pub struct CheckArguments {
    /// A UDP port on which the program must receive
    #[arg(long = "udp", value_name = "PORT")]
    udp_ports: Vec<u16>,
    /// A TCP port on which the program must listen
    #[arg(long = "tcp", value_name = "PORT")]
    tcp_ports: Vec<u16>,
    #[command(flatten)]
    program: ProgramArguments,
    /// A destination to which the program may connect. Its requests reach the real backend
    #[arg(long = "connect", value_name = "HOST:PORT")]
    destinations: Vec<Destination>,
    /// How long the program runs on its own clock. Waits take real time only with --connect
    #[arg(long, default_value = "30s")]
    duration: humantime::Duration,
    /// A file whose bytes a player sends to each port 10 times a second
    #[arg(long = "input", value_name = "FILE")]
    input_path: Option<PathBuf>,
    /// An annotation of the allocation that follows the first Ready of the Agones SDK
    #[arg(long = "annotation", value_name = "K=V", requires = "agones", value_parser = parse_assignment)]
    annotations: Vec<(String, String)>,
    /// Write a recording of the run for `understudy replay`
    #[arg(long = "record", value_name = "FILE")]
    recording_path: Option<PathBuf>,
}

impl CheckArguments {
    fn create_program_spec(&self) -> Result<ProgramSpec> {
        let mut program = self.program.create_program_spec()?;
        let is_on_host = self.program.image.is_none();
        program.read_paths.extend(program.working_directory.clone().filter(|_| is_on_host));
        for path in program.read_paths.iter().chain(is_on_host.then_some(&program.program)) {
            std::fs::metadata(path).with_context(|| format!("cannot read {path:?}"))?;
        }
        let udp_ports =
            self.udp_ports.iter().map(|&number| Port { transport: Transport::Udp, number });
        let tcp_ports =
            self.tcp_ports.iter().map(|&number| Port { transport: Transport::Tcp, number });
        Ok(ProgramSpec {
            ports: udp_ports.chain(tcp_ports).collect(),
            hang_timeout_seconds: HANG_TIMEOUT_SECONDS,
            ..program
        })
    }

    fn read_input(&self) -> Result<Option<Vec<u8>>> {
        let Some(path) = &self.input_path else { return Ok(None) };
        let input = std::fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
        ensure!(
            (1..=MAX_MESSAGE_BYTES).contains(&input.len()),
            "{path:?} has {} bytes; an input has 1 to {MAX_MESSAGE_BYTES}",
            input.len()
        );
        ensure!(self.udp_ports.len() + self.tcp_ports.len() > 0, "--input needs --udp or --tcp");
        Ok(Some(input))
    }
}

pub fn run_command(arguments: CheckArguments) -> Result<ExitCode> {
    let (mut program, input) = (arguments.create_program_spec()?, arguments.read_input()?);
    let destinations = &arguments.destinations;
    validate_destinations(destinations).map_err(anyhow::Error::msg)?;
    if let Some(spec) = &program.agones {
        spec.validate_spec(&program.ports)?;
    }
    let host = LocalHost::new()?;
    match &arguments.program.image {
        Some(image) => {
            let result = import_locally(image, &host)?.configure_program(program);
            program = result.with_context(|| format!("cannot use image {image}"))?;
        }
        None => capture_system_tree(&host.system_files)?,
    }
    let options = RunnerOptions {
        host: Some(host.clone()),
        digest_interval: Some(1),
        measures_computation: true,
        is_recorded: arguments.recording_path.is_some(),
        // Backends answer in real time, so a skipped wait would be a timeout.
        uses_real_time: !destinations.is_empty(),
        ..Default::default()
    };
    let mut runner = LocalRunner::new(program.clone(), options)?;
    runner.push_event(&Event::Destinations(destinations.clone()));
    if program.agones.is_some() {
        let (name, uid) = ("check".to_owned(), "0".to_owned());
        let identity = GameServerIdentity { name, uid, labels: BTreeMap::new() };
        runner.push_event(&Event::GameServerIdentity(Box::new(identity)));
    }
    let mut samples = MemorySamples::new();
    let result = run_program(
        &mut runner,
        &mut samples,
        &program.ports,
        destinations,
        input.as_deref(),
        &arguments.annotations.iter().cloned().collect(),
        *arguments.duration,
    );
    if let Some(path) = &arguments.recording_path {
        std::fs::write(path, runner.get_recording())
            .with_context(|| format!("cannot write {path:?}"))?;
    }
    let (players, checkpoint) = result?;

    let mut findings = Findings::default();
    report_run(&mut findings, &runner, &program.ports, &players)?;
    report_load(&mut findings, &mut runner)?;
    let contents = compare_replay(&mut findings, &runner, &samples, checkpoint, host.clone())?;
    report_instructions(&mut findings, &host, &contents)?;
    findings.report_verdict(&program.program)
}

/// A copy of the match after a preempted step, which a second run cannot reproduce. A cluster seeds
/// a new backup at that point.
struct Checkpoint {
    step: Step,
    digest: OutputDigest,
    memory_digest_count: usize,
    process: MatchProcess,
}

fn create_checkpoint(runner: &LocalRunner) -> Result<Checkpoint, RunnerError> {
    let (transcript, process) = (runner.get_transcript(), runner.get_launcher().spawn_process()?);
    transfer_snapshot(&runner.get_process().snapshots, &process.snapshots)?;
    let memory_digest_count = transcript.memory_digests.len();
    Ok(Checkpoint {
        step: transcript.status.step,
        digest: transcript.digest,
        memory_digest_count,
        process,
    })
}

/// Runs the program, with one player on each of `ports` once it listens there. Returns the players,
/// and the checkpoint of the last preemption.
fn run_program(
    runner: &mut LocalRunner,
    samples: &mut MemorySamples,
    ports: &[Port],
    destinations: &[Destination],
    input: Option<&[u8]>,
    annotations: &BTreeMap<String, String>,
    duration: Duration,
) -> Result<(Vec<Player>, Option<Checkpoint>)> {
    let timeout = if ports.is_empty() { RUN_TIMEOUT } else { START_TIMEOUT };
    let (mut deadline, mut checkpoint) = (Instant::now() + timeout, None);
    let (mut unjoined_ports, mut players) = (ports.to_vec(), Vec::new());
    let (mut gateway, mut interval, mut next_input_time) = (None, INPUT_INTERVAL, Duration::ZERO);
    if !destinations.is_empty() {
        runner.run_step()?;
        (gateway, interval) =
            (Some(LocalGateway::join_match(runner, destinations)?), EXCHANGE_INTERVAL);
    }
    while runner.get_elapsed_time() < duration && Instant::now() < deadline {
        let preemption_count = runner.get_transcript().preemption_count;
        let is_interrupted = |transcript: &Transcript| {
            transcript.preemption_count > preemption_count || Instant::now() > deadline
        };
        match runner.run_until(interval, is_interrupted) {
            Ok(()) if runner.get_transcript().preemption_count > preemption_count => {
                checkpoint = Some(create_checkpoint(runner)?);
            }
            Err(RunnerError::Timeout { .. }) => {}
            Ok(()) | Err(RunnerError::Ended { .. }) => break,
            Err(error) => return Err(error.into()),
        }
        if samples.is_sample_due() {
            samples.take_sample(runner)?;
        }
        agones::answer_report(runner, annotations);
        if let Some(gateway) = &mut gateway {
            gateway.exchange_frames(runner)?;
            if runner.get_elapsed_time() < next_input_time {
                continue;
            }
            next_input_time = runner.get_elapsed_time() + INPUT_INTERVAL;
        }
        let listening_ports = runner.get_transcript().listening_ports.clone();
        if !unjoined_ports.is_empty()
            && unjoined_ports.iter().all(|it| listening_ports.contains(it))
        {
            deadline = Instant::now() + RUN_TIMEOUT;
        }
        let new_ports = unjoined_ports.extract_if(.., |port| listening_ports.contains(port));
        players.extend(new_ports.map(|port| Player {
            index: runner.join_player(port),
            port,
            sent_input_count: 0,
        }));
        if let Some(input) = input {
            for player in &mut players {
                runner.send_input(player.index, input);
                player.sent_input_count += 1;
            }
        }
    }
    if let Some(mut gateway) = gateway {
        gateway.exchange_frames(runner)?;
        gateway.flush_connections();
    }
    samples.take_sample(runner)?;
    Ok((players, checkpoint))
}

fn report_run(
    findings: &mut Findings,
    runner: &LocalRunner,
    ports: &[Port],
    players: &[Player],
) -> Result<()> {
    let transcript = runner.get_transcript();
    let (severity, ending) = match &transcript.status.exit_status {
        None => (Severity::Ok, "was still running".to_owned()),
        Some(status @ ExitStatus::Exited(0)) => (Severity::Ok, status.to_string()),
        Some(status @ ExitStatus::Signaled(15)) if agones::has_shut_down(transcript) => {
            (Severity::Ok, format!("{status}, after its Shutdown"))
        }
        Some(status) => (Severity::Failure, status.to_string()),
    };
    let (elapsed, step) = (runner.get_elapsed_time(), transcript.status.step);
    findings.report_finding(
        severity,
        "run",
        format_args!("after {elapsed:.1?} and {step} steps it {ending}"),
    )?;

    let mut has_failed = severity == Severity::Failure;
    has_failed |= agones::report_readiness(findings, transcript)?;
    for port in &transcript.listening_ports {
        findings.report_finding(Severity::Ok, "port", format_args!("listens on {port}"))?;
    }
    for port in ports.iter().filter(|port| !transcript.listening_ports.contains(port)) {
        findings.report_finding(
            Severity::Failure,
            "port",
            format_args!("never listened on {port}"),
        )?;
        has_failed = true;
    }
    if has_failed {
        for stream in [&transcript.stdout, &transcript.stderr] {
            let tail = &stream[stream.len().saturating_sub(CONSOLE_TAIL_BYTES)..];
            print_bytes(escape_controls(&String::from_utf8_lossy(tail), &['\n', '\t']).as_bytes())?;
        }
    }
    if let Some(crash) = &transcript.crash {
        findings.report_finding(Severity::Warning, "crash", crash)?;
    }
    for path in runner.list_hidden_paths() {
        let text = format_args!("it looked for {path:?}, which is hidden without --read");
        findings.report_finding(Severity::Note, "files", text)?;
    }
    report_traffic(findings, transcript, players)?;

    for (destination, cause) in &transcript.connection_failures {
        findings.report_finding(
            Severity::Warning,
            "outbound",
            format_args!("{destination}: {cause}"),
        )?;
    }
    if transcript.unsupported_features.is_empty() {
        findings.report_finding(Severity::Ok, "syscalls", "all that it used are supported")?;
    }
    for name in &transcript.unsupported_features {
        let text = format_args!("{name} is unsupported, and the program received an error");
        findings.report_finding(Severity::Warning, "syscalls", text)?;
    }
    if transcript.preemption_count > 0 {
        let count = transcript.preemption_count;
        let text = format_args!(
            "{count} steps preempted a busy thread; in play, each replaces the backup"
        );
        findings.report_finding(Severity::Warning, "threads", text)?;
    }
    Ok(())
}

/// Replays the run through snapshots, and returns the files that it read.
fn compare_replay(
    findings: &mut Findings,
    runner: &LocalRunner,
    samples: &MemorySamples,
    checkpoint: Option<Checkpoint>,
    host: Arc<LocalHost>,
) -> Result<Vec<ContentReference>> {
    let transcript = runner.get_transcript();
    let restore_interval = transcript.status.step.0.div_ceil(RESTORE_COUNT);
    let mut replayer = Replayer::new(runner.get_recording(), host, Vec::new())?;
    let mut expected_digests = transcript.memory_digests.iter();
    if let Some(Checkpoint { step, digest, memory_digest_count, process }) = checkpoint {
        replayer.skip_to_step(step, digest, process)?;
        expected_digests = transcript.memory_digests[memory_digest_count..].iter();
        let text = format_args!("the second run starts from a snapshot of step {step}");
        findings.report_finding(Severity::Note, "threads", text)?;
    }
    let mut memory_drift_step: Option<Step> = None;
    let (mut restore_count, mut restore_time, mut snapshot_bytes) = (0, Duration::ZERO, 0);
    let output_drift_step = loop {
        let status = match replayer.replay_step() {
            Ok(Some(output)) => output.status,
            Ok(None) => break None,
            Err(ReplayError::Diverged(step)) => break Some(step),
            Err(error) => return Err(error.into()),
        };
        if status.memory_digest.is_some_and(|digest| expected_digests.next() != Some(&digest))
            || samples.has_drift(status.step, replayer.get_process())?
        {
            memory_drift_step.get_or_insert(status.step);
        }
        if status.step.0.is_multiple_of(restore_interval) && restore_time < RESTORE_TIMEOUT {
            let started_at = Instant::now();
            snapshot_bytes = snapshot_bytes.max(replayer.restore_in_fresh_process()?);
            restore_time += started_at.elapsed();
            restore_count += 1;
        }
    };

    if restore_count > 0 {
        let size = ByteSize::b(snapshot_bytes as u64);
        let text =
            format_args!("restored {restore_count} times in a fresh process, from at most {size}");
        findings.report_finding(Severity::Ok, "snapshots", text)?;
    }
    for (subject, drift_step) in [("outputs", output_drift_step), ("memory", memory_drift_step)] {
        match drift_step {
            None => findings.report_finding(
                Severity::Ok,
                subject,
                "no difference in a second run of the log",
            )?,
            Some(step) => {
                let text = format_args!("a second run of the log first differs at step {step}");
                findings.report_finding(Severity::Failure, subject, text)?;
            }
        }
    }
    Ok(replayer.get_contents().to_vec())
}

fn report_instructions(
    findings: &mut Findings,
    host: &LocalHost,
    contents: &[ContentReference],
) -> Result<()> {
    for reference in contents {
        let mut file =
            ContentReader::open_entry(host.launcher.get_content_cache().clone(), &reference.hash)?;
        let mut bytes = Vec::new();
        file.by_ref().take(4).read_to_end(&mut bytes)?;
        if bytes != object::elf::ELFMAG {
            continue;
        }
        file.read_to_end(&mut bytes)?;
        let names = Vec::from_iter(find_untrappable_instructions(&bytes)).join(", ");
        if !names.is_empty() {
            let path = String::from_utf8_lossy(&reference.path);
            let text = format_args!("{path} contains {names}: safe only behind a cpuid test");
            findings.report_finding(Severity::Note, "instructions", text)?;
        }
    }
    Ok(())
}
