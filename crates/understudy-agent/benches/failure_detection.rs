//! Counts false verdicts under CPU load for several failure timeouts, then times the detection of
//! silent failures. Each timeout has its own cluster, and all run at the same time.

#[allow(dead_code, reason = "the tests use the remainder of the fixture")]
#[path = "../tests/membership/cluster.rs"]
mod cluster;

use std::time::{Duration, Instant};

use clap::Parser;
use understudy_core::detector::PeerHealth;

use self::cluster::Cluster;

/// The number of load threads per available core, each like a match with a 30 Hz tick.
const LOAD_THREADS_PER_CORE: usize = 8;
const TICK_INTERVAL: Duration = Duration::from_micros(33_333);

#[derive(Parser)]
struct Arguments {
    /// The duration of the phase without failures.
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// The offered load, as a percentage of the available cores. It may exceed 100.
    #[arg(long, default_value_t = 70)]
    load_percent: u32,
    /// The number of hosts per cluster.
    #[arg(long, default_value_t = 8)]
    host_count: usize,
    /// The failure timeouts to compare.
    #[arg(long, value_delimiter = ',', default_value = "50,70,100,150")]
    timeout_milliseconds: Vec<u64>,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

fn read_thread_cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn generate_load(mean_work: Duration) {
    let mut tick_at = Instant::now() + TICK_INTERVAL.mul_f64(fastrand::f64());
    loop {
        std::thread::sleep(tick_at.saturating_duration_since(Instant::now()));
        tick_at += TICK_INTERVAL;
        let exponential_sample = -(1.0 - fastrand::f64()).ln();
        let end = read_thread_cpu_time() + mean_work.mul_f64(exponential_sample);
        while read_thread_cpu_time() < end {
            (0..10_000).for_each(|_| std::hint::spin_loop());
        }
    }
}

async fn measure_timeout(timeout: Duration, host_count: usize, duration: Duration) -> String {
    let cluster = Cluster::start_arbiter().await;
    let mut hosts = cluster.start_hosts(host_count, timeout).await;
    tokio::time::sleep(duration).await;
    let (mut suspected_count, mut failed_count) = (0, 0);
    for host in &mut hosts {
        while let Ok((_, _, health)) = host.health_changes.try_recv() {
            suspected_count += usize::from(health == PeerHealth::Suspected);
            failed_count += usize::from(health == PeerHealth::Failed);
        }
    }
    let mut delays = Vec::new();
    while hosts.len() > 1 {
        tokio::time::sleep(Duration::from_millis(fastrand::u64(500..520))).await;
        let failed_agent = hosts.pop().unwrap().identity.agent;
        let failed_at = Instant::now();
        for host in &mut hosts {
            loop {
                let (time, agent, health) = host.health_changes.recv().await.unwrap();
                if agent == failed_agent && health == PeerHealth::Failed && time > failed_at {
                    break delays.push(time - failed_at);
                }
            }
        }
    }
    delays.sort();
    format!(
        "timeout {timeout:?}: {suspected_count} false suspicions, {failed_count} false failures; \
         detection median {:.0?}, maximum {:.0?}",
        delays[delays.len() / 2],
        delays[delays.len() - 1]
    )
}

#[tokio::main]
async fn main() {
    let arguments = Arguments::parse();
    let mean_work = TICK_INTERVAL * arguments.load_percent / 100 / LOAD_THREADS_PER_CORE as u32;
    for _ in 0..std::thread::available_parallelism().unwrap().get() * LOAD_THREADS_PER_CORE {
        std::thread::spawn(move || generate_load(mean_work));
    }
    let duration = Duration::from_secs(arguments.seconds);
    let measurements: Vec<_> = (arguments.timeout_milliseconds.into_iter())
        .map(Duration::from_millis)
        .map(|timeout| tokio::spawn(measure_timeout(timeout, arguments.host_count, duration)))
        .collect();
    for measurement in measurements {
        println!("{}", measurement.await.unwrap());
    }
}
