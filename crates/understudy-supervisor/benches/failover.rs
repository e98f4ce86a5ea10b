//! Times steps, staging and the state transfer of a failover, without a network.
//!
//! `cargo bench -p understudy-supervisor --bench failover`

#[path = "../tests/snapshots/fixture.rs"]
mod fixture;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use understudy_supervisor::MatchProcess;
use understudy_supervisor::runner::{LocalHost, LocalRunner, RunnerOptions, stage_pages};

use self::fixture::{run_ticks, start_guest};

const ROUND_COUNT: usize = 7;
/// A name and the arguments of the guest: its size, what changes, and the distance between changed pages.
const WORKLOADS: [(&str, &str); 3] = [
    ("32 MiB, 2 MiB change", "write 32768 2048 1"),
    ("256 MiB, 8 MiB change", "write 262144 8192 1"),
    ("256 MiB, 8 MiB of scattered pages change", "write 262144 8192 31"),
];

#[derive(Default)]
struct Samples(BTreeMap<String, Vec<Duration>>);

impl Samples {
    fn time_call<T>(&mut self, name: &str, operation: impl FnOnce() -> T) -> T {
        let started_at = Instant::now();
        let result = operation();
        self.0.entry(name.to_owned()).or_default().push(started_at.elapsed());
        result
    }

    fn print_summary(self) {
        for (name, mut times) in self.0 {
            times.sort();
            let (minimum, median, maximum) =
                (times[0], times[times.len() / 2], times[times.len() - 1]);
            println!(
                "  {name:<28} min {minimum:>9.2?}  median {median:>9.2?}  max {maximum:>9.2?}"
            );
        }
    }
}

/// Moves `runner` into `spare`, and returns the bytes of the manifest and of the chunks.
fn fail_over(
    samples: &mut Samples,
    source: &str,
    runner: &mut LocalRunner,
    spare: MatchProcess,
) -> Result<(usize, usize)> {
    let (port, target) = (&runner.get_process().snapshots, &spare.snapshots);
    let mut parts = Samples::default();
    let byte_counts = samples.time_call(&format!("{source}: total"), || -> Result<_> {
        let manifest = parts.time_call("begin_load", || target.begin_load())?;
        let mut snapshot = parts.time_call("take_snapshot", || port.take_snapshot(&manifest))?;
        let mut chunk_bytes = 0;
        parts.time_call("load_chunk", || -> Result<()> {
            while let Some(chunk) = snapshot.read_chunk()? {
                target.load_chunk(&chunk)?;
                chunk_bytes += chunk.len();
            }
            Ok(())
        })?;
        parts.time_call("finish_load", || target.finish_load())?;
        Ok((manifest.len(), chunk_bytes))
    })?;
    for (name, times) in parts.0 {
        samples.0.entry(format!("{source}: {name}")).or_default().extend(times);
    }
    runner.replace_process(spare);
    Ok(byte_counts)
}

fn read_overhead(runner: &LocalRunner) -> Result<String> {
    let smaps = std::fs::read_to_string(format!(
        "/proc/{}/smaps",
        runner.get_process().steps.get_process_id()
    ))?;
    let (mut is_runtime, mut kibibytes) = (false, 0.0);
    for line in smaps.lines() {
        if let Some(Ok(start)) =
            line.split_once('-').map(|(start, _)| u64::from_str_radix(start, 16))
        {
            // The runtime lies above the addresses of the guest.
            is_runtime = start >= 0x2000_0000_0000;
        } else if let Some(value) = line.strip_prefix("Pss:").filter(|_| is_runtime) {
            kibibytes += value.trim_end_matches("kB").trim().parse::<f64>()?;
        }
    }
    Ok(format!("{kibibytes} KiB"))
}

fn main() -> Result<()> {
    let host = LocalHost::new()?;
    let options =
        RunnerOptions { host: Some(host.clone()), digest_interval: Some(30), ..Default::default() };
    for (name, arguments) in WORKLOADS {
        let mut samples = Samples::default();
        let [mut primary, mut backup] = [(); 2].map(|()| start_guest(arguments, options.clone()));
        samples.time_call("whole snapshot", || backup.restore_in_fresh_process())?;
        let mut byte_counts = (0, 0);
        for _ in 0..ROUND_COUNT {
            let mut spares = Vec::new();
            let mut pass = primary.get_process().snapshots.begin_staging(&[])?;
            for _ in 0..100 {
                samples.time_call("staging request", || pass.read_chunk())?;
            }
            for _ in 0..2 {
                let spare = samples.time_call("process start", || -> Result<_> {
                    let spare = host.launcher.spawn_process()?;
                    spare.snapshots.begin_load()?;
                    Ok(spare)
                })?;
                for pass in ["first staging pass", "later staging pass"] {
                    samples.time_call(pass, || {
                        stage_pages(&primary.get_process().snapshots, &spare.snapshots)
                    })?;
                    for runner in [&mut primary, &mut backup] {
                        (0..30).for_each(|_| samples.time_call("step", || run_ticks(runner, 1)));
                    }
                }
                spares.push(spare);
            }
            for (source, runner) in [("primary", &mut primary), ("backup", &mut backup)] {
                byte_counts = fail_over(&mut samples, source, runner, spares.remove(0))?;
                samples.time_call("first step of a copy", || run_ticks(runner, 1));
            }
            ensure!(primary.get_transcript() == backup.get_transcript(), "the replicas differ");
        }
        let (manifest_bytes, delta_bytes) = byte_counts;
        let overhead = read_overhead(&primary)?;
        println!(
            "{name}: manifest {manifest_bytes} B, delta {delta_bytes} B, runtime memory {overhead}"
        );
        samples.print_summary();
    }
    Ok(())
}
