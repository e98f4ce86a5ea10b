//! Prints the CPU time of a match process for one tick of `arena`, with the cold caches of a full host.
//!
//! Many processes run the same log at its real rate, and every output is checked. The processes of
//! several runtimes are interleaved, so the load of the machine affects all runtimes equally.
//!
//! `cargo bench -p understudy-supervisor --bench cold_steps -- ARENA --profile small --io wake`

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use arena::IoStyle;
use arena::profile::{Profile, TICK_INTERVAL, TICK_RATE, Workload};
use arena::wire::Input;
use clap::{Parser, ValueEnum};
use understudy_protocol::ids::{ContentHash, PlayerIndex};
use understudy_protocol::log::{Event, Record, RecordHeader, RecordWriter};
use understudy_protocol::output::StepOutput;
use understudy_protocol::program::{Port, ProgramSpec};
use understudy_protocol::recording::RecordingReader;
use understudy_protocol::time::GuestTime;
use understudy_supervisor::runner::{LocalHost, LocalRunner, RunnerOptions};
use understudy_supervisor::{MatchProcess, RuntimeExecutable};
use zerocopy::IntoBytes;

const PORT_NUMBER: u16 = 7777;
/// The ticks in which the syscall sites are patched and the buffers grow.
const WARM_UP_TICK_COUNT: u32 = 70;
/// The steps of a tick that a primary gives to the inputs of a waking game.
const MAX_INPUT_STEP_COUNT: u32 = 9;

#[derive(Parser)]
struct Options {
    /// The executable of `arena`.
    arena: String,
    #[arg(long, value_enum, default_value_t = Profile::Small)]
    profile: Profile,
    #[arg(long, value_enum, default_value_t = IoStyle::Drain)]
    io: IoStyle,
    /// The processes of each runtime.
    #[arg(long = "processes", default_value_t = 100)]
    process_count: usize,
    /// The steps for each wake-up of a process.
    #[arg(long = "batch", default_value_t = 1)]
    batch_step_count: usize,
    #[arg(long, default_value_t = 3)]
    seconds: u32,
    /// A runtime executable to measure, instead of the embedded one.
    #[arg(long = "runtime")]
    runtime_paths: Vec<PathBuf>,
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

/// Records, and the outputs that each must produce.
#[derive(Default)]
struct Log {
    records: Vec<Vec<u8>>,
    outputs: Vec<Vec<u8>>,
    warm_up_step_count: usize,
}

impl Log {
    /// Runs `record` in `process`, and returns its next timer.
    fn append_record(
        &mut self,
        process: &mut MatchProcess,
        record: Vec<u8>,
    ) -> anyhow::Result<Option<GuestTime>> {
        let mut bytes = Vec::new();
        process.steps.run_record(&record, &mut bytes)?;
        let output = StepOutput::decode_bytes(&bytes)?;
        self.records.push(record);
        self.outputs.push(output.encoded_outputs.to_vec());
        Ok(output.status.next_timer)
    }
}

fn get_value_name(value: impl ValueEnum) -> String {
    value.to_possible_value().expect("no variant is skipped").get_name().to_owned()
}

fn create_log(options: &Options, host: &Arc<LocalHost>) -> anyhow::Result<Log> {
    let Workload { player_count, input_rate, .. } = options.profile.get_workload(1.try_into()?);
    let (profile, io) = (get_value_name(options.profile), get_value_name(options.io));
    let arguments = vec![format!("--profile={profile}"), format!("--io={io}")];
    let ports = Port::list_ports(&[PORT_NUMBER], &[]);
    let program =
        ProgramSpec { ports: ports.clone(), ..ProgramSpec::new(&options.arena, arguments) };
    let runner_options = RunnerOptions { host: Some(host.clone()), ..RunnerOptions::default() };
    let mut runner = LocalRunner::new(program, runner_options)?;
    runner.run_until(Duration::from_secs(10), |it| !it.listening_ports.is_empty())?;
    (0..player_count).for_each(|_| _ = runner.join_player(ports[0]));
    runner.run_for(TICK_INTERVAL)?;

    let (mut log, mut process) = (Log::default(), host.launcher.spawn_process()?);
    let (mut reader, mut next_timer) = (RecordingReader::new(runner.get_recording())?, None);
    while let Some(entry) = reader.read_entry()? {
        next_timer = log.append_record(&mut process, entry.record.to_vec())?;
    }
    let mut header = Record::decode_bytes(&log.records[log.records.len() - 1])?.header;
    let (input_count, mut random) = (input_rate / TICK_RATE, fastrand::Rng::with_seed(1));
    let input_step_count =
        if options.io == IoStyle::Wake { input_count.min(MAX_INPUT_STEP_COUNT) } else { 0 };
    for tick in 0..WARM_UP_TICK_COUNT + options.seconds * TICK_RATE {
        if tick == WARM_UP_TICK_COUNT {
            log.warm_up_step_count = log.records.len();
        }
        for remaining_count in (0..=input_step_count).rev() {
            let timer = next_timer.context("the game has no timer")?;
            let interval = (timer - header.time) / (remaining_count + 1);
            let (time, wall_time) = (header.time + interval, header.wall_time + interval);
            header = RecordHeader { step: header.step.get_next(), time, wall_time, is_late: false };
            let mut record = Vec::new();
            let mut writer = RecordWriter::new(&mut record, header);
            let has_inputs = remaining_count > 0 || input_step_count == 0;
            for _ in 0..u32::from(has_inputs) * input_count / input_step_count.max(1) {
                let player = PlayerIndex(random.u32(..player_count as u32));
                let (player_id, movement) = (player.0.into(), [random.i8(..), random.i8(..)]);
                let input = Input { kind: Input::KIND, player_id, movement, ..Input::default() };
                writer.write_event(&Event::Input { player, payload: input.as_bytes() });
            }
            next_timer = log.append_record(&mut process, record)?;
        }
    }
    Ok(log)
}

struct Replica {
    process: MatchProcess,
    submitted_count: usize,
    checked_count: usize,
}

impl Replica {
    /// Checks the outputs that are ready, and returns whether the process is idle.
    fn check_outputs(&mut self, log: &Log, buffer: &mut Vec<u8>) -> anyhow::Result<bool> {
        while self.process.steps.poll_output(buffer)? {
            let outputs = StepOutput::decode_bytes(buffer)?.encoded_outputs;
            let index = self.checked_count;
            ensure!(outputs == log.outputs[index], "the outputs of record {index} differ");
            self.checked_count += 1;
        }
        Ok(self.checked_count == self.submitted_count)
    }

    fn submit_records(&mut self, log: &Log, step_count: usize) -> anyhow::Result<()> {
        for record in log.records[self.submitted_count..].iter().take(step_count) {
            self.process.steps.submit_record(record);
            self.submitted_count += 1;
        }
        Ok(self.process.steps.flush_records()?)
    }
}

/// Waits for the outputs of all `replicas`, and returns the CPU time of each.
fn finish_steps(replicas: &mut [Replica], log: &Log) -> anyhow::Result<Vec<Duration>> {
    let (mut buffer, mut idle_count) = (Vec::new(), 0);
    while std::mem::take(&mut idle_count) < replicas.len() {
        std::thread::sleep(Duration::from_millis(1));
        for replica in &mut *replicas {
            idle_count += usize::from(replica.check_outputs(log, &mut buffer)?);
        }
    }
    replicas.iter().map(|it| it.process.steps.read_cpu_time().context("a process died")).collect()
}

fn load_runtime(host: &LocalHost, path: &PathBuf) -> anyhow::Result<Arc<RuntimeExecutable>> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let hash = ContentHash(blake3::hash(&bytes).into());
    Ok(host.launcher.get_runtimes().insert_runtime(hash, &bytes)?)
}

fn main() -> anyhow::Result<()> {
    let (options, host) = (Options::parse(), LocalHost::new()?);
    let log = create_log(&options, &host)?;
    let runtimes = options.runtime_paths.iter().map(|path| load_runtime(&host, path));
    let mut runtimes = runtimes.collect::<anyhow::Result<Vec<_>>>()?;
    if runtimes.is_empty() {
        runtimes.push(host.launcher.get_runtimes().get_embedded_runtime().clone());
    }
    let mut replicas = Vec::new();
    for runtime in runtimes.iter().cycle().take(options.process_count * runtimes.len()) {
        let process = host.launcher.spawn_with_runtime(runtime.clone())?;
        let mut replica = Replica { process, submitted_count: 0, checked_count: 0 };
        replica.submit_records(&log, log.warm_up_step_count)?;
        replicas.push(replica);
    }
    let initial_times = finish_steps(&mut replicas, &log)?;

    let round_count =
        (log.records.len() - log.warm_up_step_count).div_ceil(options.batch_step_count);
    let mut order = Vec::from_iter(0..replicas.len());
    let interval =
        Duration::from_secs(options.seconds.into()) / (round_count * replicas.len()) as u32;
    let (mut due_at, mut buffer) = (Instant::now(), Vec::new());
    for _ in 0..round_count {
        // A process that follows the sleep of this thread pays for the wake-up of an idle core.
        order.chunks_mut(2 * runtimes.len()).for_each(fastrand::shuffle);
        for &index in &order {
            due_at += interval;
            std::thread::sleep(due_at.saturating_duration_since(Instant::now()));
            replicas[index].check_outputs(&log, &mut buffer)?;
            replicas[index].submit_records(&log, options.batch_step_count)?;
        }
    }
    let times = finish_steps(&mut replicas, &log)?;
    let tick_count = options.process_count as u32 * options.seconds * TICK_RATE;
    print!("µs for each process and tick:");
    for index in 0..runtimes.len() {
        let pairs = times.iter().zip(&initial_times).skip(index).step_by(runtimes.len());
        let total: Duration = pairs.map(|(time, initial_time)| *time - *initial_time).sum();
        print!(" {:.1}", (total / tick_count).as_secs_f64() * 1e6);
    }
    println!();
    Ok(())
}
