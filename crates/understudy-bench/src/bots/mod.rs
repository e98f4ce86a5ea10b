//! Bots that play the reference game, each from a socket of its own, with the history checker on.

mod impairment;
mod link;
mod player;
mod socket;
mod worker;

use std::sync::mpsc::{self, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::future::join_all;
use tokio::sync::oneshot;
use understudy_operator::daemon::raise_descriptor_limit;

pub use self::link::Target;
use self::worker::{Command, Worker};
use crate::clock::read_wall_time;
use crate::history::latency::Measurements;
use crate::history::timeline::Timeline;
use crate::recording::MatchRecording;
use crate::wait::wait_until;

/// Longer than the join timeout of the client library, whose error is more precise.
const JOIN_TIMEOUT: Duration = Duration::from_secs(40);
/// How long the bots wait at the end for their last inputs to be applied.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// The descriptors that the process needs besides those of the bots.
const RESERVED_DESCRIPTOR_COUNT: u64 = 256;

/// How one bot plays.
#[derive(Debug, Clone)]
pub struct BotPlan {
    /// Where it sends its inputs.
    pub target: Target,
    /// The mean time between its inputs.
    pub input_interval: Duration,
    /// The share of inputs that request a reply on receipt.
    pub ping_probability: f32,
    /// Whether it sometimes sends several inputs at once.
    pub is_bursty: bool,
    /// Whether it leaves and joins again from time to time.
    pub is_transient: bool,
    /// Whether its path has 5% loss each way, a 150 ms round trip and a changing address.
    pub is_impaired: bool,
    /// Whether it stops reading once in each session. It is checked but not timed.
    pub is_slow_reader: bool,
    /// Whether the match ends by itself, possibly before the bot has joined.
    pub is_match_finite: bool,
    /// The time without a first update after which it joins as a new player. Plain UDP can lose the join.
    pub join_timeout: Option<Duration>,
}

struct WorkerHandle {
    /// Each sender awaits the reply before it sends again, which bounds this queue.
    commands: Sender<Command>,
    thread: Option<JoinHandle<std::io::Result<()>>>,
    input_rate: f64,
}

/// Threads of bots. They end when this value is dropped.
pub struct Bots {
    workers: Vec<WorkerHandle>,
}

impl Bots {
    /// Starts `thread_count` threads, which will run about `bot_count` bots at a time.
    pub fn start_threads(thread_count: usize, bot_count: usize, seed: u64) -> Result<Self> {
        let descriptor_limit = raise_descriptor_limit()?;
        ensure!(
            bot_count as u64 + RESERVED_DESCRIPTOR_COUNT <= descriptor_limit,
            "{bot_count} bots need a socket each, but the descriptor limit is {descriptor_limit}; raise \
             `ulimit -Hn`, lower --players, or divide the matches among `bench load` processes"
        );
        let mut random = fastrand::Rng::with_seed(seed);
        let start_worker = |_| {
            let (commands, receiver) = mpsc::channel();
            let seed = random.u64(..);
            let thread = thread::Builder::new()
                .name("bots".into())
                .spawn(move || Worker::new(seed)?.run_loop(&receiver))?;
            Ok(WorkerHandle { commands, thread: Some(thread), input_rate: 0.0 })
        };
        Ok(Self { workers: (0..thread_count.max(1)).map(start_worker).collect::<Result<_>>()? })
    }

    /// Makes one bot for each of `plans` join the match `name`.
    pub async fn add_match(&mut self, name: String, plans: Vec<BotPlan>) -> Result<()> {
        let worker = self
            .workers
            .iter_mut()
            .min_by(|left, right| left.input_rate.total_cmp(&right.input_rate));
        let worker = worker.context("the bots have no thread")?;
        worker.input_rate +=
            plans.iter().map(|plan| plan.input_interval.as_secs_f64().recip()).sum::<f64>();
        worker.run_command(move |worker| worker.add_match(name, plans)).await
    }

    /// Waits until each bot has had an update or was refused.
    pub async fn wait_until_joined(&mut self) -> Result<()> {
        // The outer result ends the wait, and the inner one is the outcome.
        let check_joins =
            async || match self.query_workers(|worker| worker.find_joining_match()).await {
                Ok(names) => match names.into_iter().flatten().next() {
                    Some(name) => Err(anyhow!("a bot of match {name} has had no update")),
                    None => Ok(Ok(())),
                },
                Err(error) => Ok(Err(error)),
            };
        wait_until(check_joins, JOIN_TIMEOUT).await?
    }

    /// Forgets all timing so far. Violations are kept.
    pub async fn reset_timing(&mut self) -> Result<()> {
        let reset_worker = |worker: &mut Worker| {
            worker.measurements = Measurements::default();
            worker.checkers.iter_mut().for_each(|checker| checker.timeline = Timeline::default());
        };
        self.query_workers(reset_worker).await.map(drop)
    }

    /// Returns the latencies since the preceding call or reset.
    pub async fn take_measurements(&mut self) -> Result<Measurements> {
        let mut total = Measurements::default();
        for part in self.query_workers(|worker| std::mem::take(&mut worker.measurements)).await? {
            total.merge_measurements(&part);
        }
        Ok(total)
    }

    /// Returns the observations so far, sorted by name.
    pub async fn list_recordings(&mut self) -> Result<Vec<MatchRecording>> {
        self.query_workers(|worker| worker.list_recordings()).await.map(sort_recordings)
    }

    /// Stops the inputs, waits until they are applied, and returns the observations, sorted by name.
    pub async fn finish_matches(mut self) -> Result<Vec<MatchRecording>> {
        self.query_workers(|worker| worker.stopped_at = Some(read_wall_time())).await?;
        let check_drained = async || {
            let states = self.query_workers(|worker| worker.is_drained()).await?;
            states.iter().all(|&is_drained| is_drained).then_some(()).context("inputs are pending")
        };
        // After the timeout the checker reports what is missing.
        _ = wait_until(check_drained, DRAIN_TIMEOUT).await;
        self.query_workers(Worker::finish_matches).await.map(sort_recordings)
    }

    async fn query_workers<T: Send + 'static>(
        &mut self,
        query: fn(&mut Worker) -> T,
    ) -> Result<Vec<T>> {
        join_all(self.workers.iter_mut().map(|worker| worker.run_command(query)))
            .await
            .into_iter()
            .collect()
    }
}

impl WorkerHandle {
    async fn run_command<T: Send + 'static>(
        &mut self,
        command: impl FnOnce(&mut Worker) -> T + Send + 'static,
    ) -> Result<T> {
        let (sender, receiver) = oneshot::channel();
        // If the thread has ended, the command is dropped and the receiver fails.
        _ = self.commands.send(Box::new(move |worker| _ = sender.send(command(worker))));
        receiver.await.map_err(|_| match self.thread.take().map(JoinHandle::join) {
            Some(Ok(Err(error))) => anyhow!("a thread of bots failed: {error}"),
            _ => anyhow!("a thread of bots has ended"),
        })
    }
}

fn sort_recordings(parts: Vec<Vec<MatchRecording>>) -> Vec<MatchRecording> {
    let mut recordings: Vec<_> = parts.into_iter().flatten().collect();
    recordings.sort_by(|left, right| left.name.cmp(&right.name));
    recordings
}
