//! Decides when a host runs the reconciler for each of its matches. It does no I/O.
//!
//! The goal of an ended match is a number of whole copies on healthy hosts, in two racks. The schedule keeps where
//! the latest run has found copies, and compares that with the hosts after each run and each change of a host.
//! A match is due while the hosts allow it to come closer to its goal. The comparison sends no request.

mod hosts;

use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

use understudy_protocol::ids::MatchId;

pub use self::hosts::HOLDER_TIMEOUT;
use self::hosts::HostHealth;
use crate::Candidate;

/// The bounds of the delay after a run that has not reached the goal. It doubles each time.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

/// The delay while only unhealthy hosts can complete the results. A command may have changed the record meanwhile.
const BLOCKED_RETRY_DELAY: Duration = Duration::from_secs(600);

/// Where a run has found the results of an ended match.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct CopyReport {
    /// The usable hosts that have synced all available results.
    pub copy_hosts: Vec<String>,
    /// The number of such hosts to aim for. It is 0 if there is nothing to copy.
    pub target_count: usize,
    /// If the results are not whole and saved, the hosts whose failures prevent that.
    pub awaited_hosts: Vec<String>,
    /// The number of disks that the run has required for saved results.
    pub quorum: usize,
}

/// What a run of the reconciler has left.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub enum Outcome {
    /// The match runs and lacks nothing, or has no record. Only a request causes another run.
    #[default]
    Idle,
    /// Another run may achieve more without any change of a host.
    Incomplete,
    /// The match has ended, and the hosts decide whether another run can achieve more.
    Ended(CopyReport),
}

#[derive(Default)]
struct Entry {
    due_at: Option<Instant>,
    retry_delay: Duration,
    is_running: bool,
    outcome: Outcome,
    /// The generation of the hosts when the latest run began.
    generation: u64,
}

impl Entry {
    fn needs_run(&self, hosts: &HostHealth) -> bool {
        match &self.outcome {
            Outcome::Idle => false,
            Outcome::Incomplete => true,
            Outcome::Ended(report) => hosts.allows_repair(report, self.generation),
        }
    }
}

/// The runs of the reconciler on one host.
#[derive(Default)]
pub struct Schedule {
    hosts: HostHealth,
    entries: HashMap<MatchId, Entry>,
    /// The entries that have `due_at` and are not running.
    queue: BTreeSet<(Instant, MatchId)>,
}

impl Schedule {
    /// Makes `match_id` due at `time`, unless it is due earlier. A run in progress does not satisfy the request.
    pub fn request_run(&mut self, match_id: MatchId, time: Instant) {
        let entry = self.entries.entry(match_id).or_default();
        let due_at = entry.due_at.map_or(time, |due_at| due_at.min(time));
        if let Some(previous) = entry.due_at.replace(due_at) {
            self.queue.remove(&(previous, match_id));
        }
        if !entry.is_running {
            self.queue.insert((due_at, match_id));
        }
    }

    /// Takes all registered `hosts`. The caller repeats it well within [`HOLDER_TIMEOUT`].
    pub fn update_hosts(&mut self, hosts: &[Candidate], now: Instant) {
        if self.hosts.update_hosts(hosts, now) {
            let entries = self.entries.iter().filter(|(_, entry)| !entry.is_running);
            let entries = entries.filter(|(_, entry)| entry.needs_run(&self.hosts));
            for match_id in Vec::from_iter(entries.map(|(match_id, _)| *match_id)) {
                self.request_run(match_id, now);
            }
        }
    }

    /// Returns the match that has been due longest. The caller reports its run to [`Self::finish_run`].
    pub fn start_run(&mut self, now: Instant) -> Option<MatchId> {
        self.queue.first().filter(|(due_at, _)| *due_at <= now)?;
        let (_, match_id) = self.queue.pop_first()?;
        let entry = self.entries.get_mut(&match_id).expect("a queued match has an entry");
        (entry.due_at, entry.is_running, entry.generation) = (None, true, self.hosts.generation);
        Some(match_id)
    }

    /// Records the `outcome` of the run of `match_id`.
    pub fn finish_run(&mut self, match_id: MatchId, outcome: Outcome, now: Instant) {
        let entry = self.entries.get_mut(&match_id).expect("a running match keeps its entry");
        (entry.is_running, entry.outcome) = (false, outcome);
        let needs_run = entry.needs_run(&self.hosts);
        // The run may have asked a host before its change.
        if !needs_run || entry.generation != self.hosts.generation {
            entry.retry_delay = Duration::ZERO;
        }
        let delay = match &entry.outcome {
            _ if needs_run => {
                entry.retry_delay = (2 * entry.retry_delay).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
                Some(entry.retry_delay)
            }
            Outcome::Ended(report) if !report.awaited_hosts.is_empty() => Some(BLOCKED_RETRY_DELAY),
            _ => None,
        };
        if let Some(time) = entry.due_at.or(delay.map(|delay| now + delay)) {
            self.request_run(match_id, time);
        }
    }

    /// Forgets the matches that are not running, and for which `is_stored` returns false.
    pub fn retain_matches(&mut self, is_stored: impl Fn(MatchId) -> bool) {
        self.entries.retain(|match_id, entry| entry.is_running || is_stored(*match_id));
        self.queue.retain(|(_, match_id)| self.entries.contains_key(match_id));
    }
}
