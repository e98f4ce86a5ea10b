//! Injects the crashes, pauses and scheduling stalls of a fleet, and tells which verdicts they explain.

use std::ops::Range;

use foldhash::HashMap;
use understudy_protocol::ids::AgentId;

use super::{FleetOptions, convert_seconds};
use crate::checker::Violation;
use crate::host::RESUMPTION_TIME;
use crate::time::{MILLISECOND, SECOND, Time, sample_exponential};
use crate::world::World;

/// The length of a pause, and the interval between pauses in the fleet.
const PAUSE_DURATION: Time = 2 * SECOND;

/// The bound on the length of a stall, as a multiple of the mean.
const MAX_STALL_FACTOR: Time = 5;

/// A shorter stall explains no verdict.
pub(super) const MIN_VERDICT_STALL_DURATION: Time = 30 * MILLISECOND;
/// The same for a repair, which can be an early takeover.
pub(super) const MIN_REPAIR_STALL_DURATION: Time = 12 * MILLISECOND;

/// Counts of events, by the state of the host that each was about.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct HostStateCounts {
    /// The host had crashed.
    pub crashed: usize,
    /// It was in a pause of 2 s.
    pub paused: usize,
    /// It was in a scheduling stall of 30 ms or more, so the verdict was false.
    pub stalled: usize,
    /// It was running, so the verdict was false.
    pub healthy: usize,
}

#[derive(Clone, Default)]
struct HostLog {
    crashed_at: Option<Time>,
    pauses: Vec<Range<Time>>,
    stalls: Vec<Range<Time>>,
}

pub(super) struct Interruptions {
    hosts_by_agent: HashMap<AgentId, usize>,
    logs: Vec<HostLog>,
    next_pause_at: Time,
    next_stall_at: Time,
    /// The mean time between stalls of any host.
    fleet_stall_interval: Time,
    mean_stall_duration: Time,
}

impl Interruptions {
    pub fn new(world: &World) -> Self {
        let hosts = 0..world.hosts.len();
        Self {
            hosts_by_agent: hosts
                .map(|host| (world.get_agent(host).identity.agent, host))
                .collect(),
            logs: vec![HostLog::default(); world.hosts.len()],
            next_pause_at: Time::MAX,
            next_stall_at: Time::MAX,
            fleet_stall_interval: 0,
            mean_stall_duration: 0,
        }
    }

    /// Starts the pauses and the stalls.
    pub fn start_schedule(&mut self, now: Time, options: &FleetOptions) {
        if options.pauses {
            self.next_pause_at = now;
        }
        if let Some(seconds) = options.stall_interval_seconds {
            self.next_stall_at = now;
            self.fleet_stall_interval = convert_seconds(seconds) / self.logs.len() as Time;
            self.mean_stall_duration = Time::from(options.stall_milliseconds) * MILLISECOND;
        }
    }

    /// Runs `world` up to `limit`, with the pauses and stalls that are due.
    pub fn run_until(&mut self, world: &mut World, limit: Time) -> Result<(), Violation> {
        while let now = self.next_pause_at.min(self.next_stall_at)
            && now <= limit
        {
            world.run_until(now)?;
            let host = world.random.usize(..self.logs.len());
            let log = &mut self.logs[host];
            if log.crashed_at.is_some() {
                continue;
            }
            let duration = if now == self.next_pause_at {
                self.next_pause_at += PAUSE_DURATION;
                log.pauses.push(now..now + PAUSE_DURATION);
                PAUSE_DURATION
            } else {
                self.next_stall_at +=
                    sample_exponential(&mut world.random, self.fleet_stall_interval);
                let duration = sample_exponential(&mut world.random, self.mean_stall_duration)
                    .min(MAX_STALL_FACTOR * self.mean_stall_duration);
                // A stall that starts before all threads have resumed extends the previous one.
                match log.stalls.last_mut().filter(|stall| now < stall.end + RESUMPTION_TIME) {
                    Some(stall) => stall.end = stall.end.max(now + duration),
                    None => log.stalls.push(now..now + duration),
                }
                duration
            };
            world.pause_host(host, now + duration);
            world.note_disturbance(now + duration);
        }
        world.run_until(limit)
    }

    pub fn crash_host(&mut self, world: &mut World, host: usize) {
        self.logs[host].crashed_at = Some(world.now);
        world.crash_host(host);
        world.note_disturbance(world.now);
    }

    /// Returns by how much the pauses of `host` in `period` exceed the length of one pause.
    pub fn measure_repeated_pauses(&self, host: usize, period: Range<Time>) -> Time {
        (self.logs[host].pauses.iter())
            .map(|pause| pause.end.min(period.end).saturating_sub(pause.start.max(period.start)))
            .sum::<Time>()
            .saturating_sub(PAUSE_DURATION)
    }

    pub fn get_host(&self, agent: AgentId) -> usize {
        self.hosts_by_agent[&agent]
    }

    /// Counts `events`, each a time and a host. An interruption explains those up to `max_delay` after its end.
    pub fn count_states(
        &self,
        events: impl Iterator<Item = (Time, usize)>,
        max_delay: Time,
        min_stall_duration: Time,
    ) -> HostStateCounts {
        let mut counts = HostStateCounts::default();
        for (time, host) in events {
            let log = &self.logs[host];
            let contains_event =
                |range: &Range<Time>| (range.start..range.end + max_delay).contains(&time);
            let mut long_stalls =
                log.stalls.iter().filter(|it| it.end - it.start >= min_stall_duration);
            let count = if log.crashed_at.is_some_and(|crashed_at| crashed_at <= time) {
                &mut counts.crashed
            } else if log.pauses.iter().any(contains_event) {
                &mut counts.paused
            } else if long_stalls.any(contains_event) {
                &mut counts.stalled
            } else {
                &mut counts.healthy
            };
            *count += 1;
        }
        counts
    }
}
