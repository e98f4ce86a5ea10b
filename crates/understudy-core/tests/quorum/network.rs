//! Hosts with their clocks, the links between them, and a failure detector.

use understudy_core::detector::PeerHealth;
use understudy_protocol::ids::AgentId;
use understudy_protocol::records::HostIdentity;
use understudy_protocol::time::HostTime;

pub const MICROSECOND: u64 = 1_000;
pub const MILLISECOND: u64 = 1_000 * MICROSECOND;
pub const SECOND: u64 = 1_000 * MILLISECOND;
/// The duration of a fault that does not end.
pub const FOREVER: u64 = 10_000 * SECOND;

pub const OVERDUE_TIMEOUT: u64 = 12 * MILLISECOND;
pub const SUSPICION_TIMEOUT: u64 = 30 * MILLISECOND;
pub const FAILURE_TIMEOUT: u64 = 50 * MILLISECOND;

/// The time from a start until an end, or an empty one.
#[derive(Debug, Clone, Copy, Default)]
pub struct Interval {
    pub start: u64,
    pub end: u64,
}

impl Interval {
    pub fn contains(self, time: u64) -> bool {
        (self.start..self.end).contains(&time)
    }

    /// Makes the interval last until `end`. It starts at `now` unless it contains that.
    pub fn extend_to(&mut self, now: u64, end: u64) {
        *self = if self.contains(now) {
            Self { end: self.end.max(end), ..*self }
        } else {
            Self { start: now, end }
        };
    }
}

#[derive(Debug, Default)]
pub struct Host {
    pub restart_count: u64,
    pub down: Interval,
    /// Whether it has crashed for good.
    pub is_destroyed: bool,
    pub pause: Interval,
    /// The rate of its clock, in millionths.
    pub clock_rate: u64,
    pub arbiter_cut: Interval,
    /// While the interval lasts, this percentage of its datagrams is lost in each direction.
    pub loss: (Interval, u32),
    /// While the interval lasts, each step takes this much longer.
    pub starvation: (Interval, u64),
    /// It takes no new replica.
    pub is_cordoned: bool,
}

#[derive(Debug)]
pub struct Network {
    pub hosts: Vec<Host>,
    /// By sender and receiver: when no datagram passes.
    pub cuts: Vec<Vec<Interval>>,
    /// By observer and target: when the detector is wrong.
    pub false_verdicts: Vec<Vec<Interval>>,
}

/// Returns the index of the host on which `agent` runs or ran.
pub fn get_host_index(agent: AgentId) -> usize {
    (agent.0 % 100) as usize
}

impl Network {
    pub fn new(host_count: usize, mut get_clock_rate: impl FnMut() -> u64) -> Self {
        let hosts =
            (0..host_count).map(|_| Host { clock_rate: get_clock_rate(), ..Host::default() });
        let intervals = vec![vec![Interval::default(); host_count]; host_count];
        Self { hosts: hosts.collect(), cuts: intervals.clone(), false_verdicts: intervals }
    }

    pub fn count_remaining_hosts(&self) -> usize {
        self.hosts.iter().filter(|host| !host.is_destroyed).count()
    }

    pub fn get_agent(&self, host: usize) -> AgentId {
        AgentId(100 * self.hosts[host].restart_count + host as u64)
    }

    pub fn get_identity(&self, host: usize) -> HostIdentity {
        let (name, address) = (format!("host-{host}"), ([10, 0, 0, host as u8], 7_000).into());
        HostIdentity {
            agent: self.get_agent(host),
            rack: name.clone(),
            zone: Default::default(),
            name,
            peer_address: address,
            player_address: address,
        }
    }

    fn get_clock_offset(host: usize) -> u64 {
        (1 + host as u64) * 1_000 * SECOND
    }

    pub fn read_clock(&self, host: usize, now: u64) -> HostTime {
        let elapsed = u128::from(now) * u128::from(self.hosts[host].clock_rate) / 1_000_000;
        HostTime(Self::get_clock_offset(host) + elapsed as u64)
    }

    /// Returns the earliest true time at which the clock of `host` shows `time`.
    pub fn find_true_time(&self, host: usize, time: HostTime) -> u64 {
        let elapsed = u128::from(time.0.saturating_sub(Self::get_clock_offset(host))) * 1_000_000;
        elapsed.div_ceil(self.hosts[host].clock_rate.into()) as u64
    }

    fn find_silence(&self, now: u64, observer: usize, target: usize) -> Option<u64> {
        let host = &self.hosts[target];
        let silences =
            [host.down, host.pause, self.cuts[observer][target], self.cuts[target][observer]];
        silences.into_iter().filter(|it| it.contains(now)).map(|it| now - it.start).max()
    }

    pub fn is_overdue(&self, now: u64, observer: usize, agent: AgentId) -> bool {
        self.find_silence(now, observer, get_host_index(agent)) >= Some(OVERDUE_TIMEOUT)
            || self.get_health(now, observer, agent) == PeerHealth::Failed
    }

    pub fn get_health(&self, now: u64, observer: usize, agent: AgentId) -> PeerHealth {
        let target = get_host_index(agent);
        let host = &self.hosts[target];
        let is_replaced = agent != self.get_agent(target) && !host.down.contains(now);
        match self.find_silence(now, observer, target) {
            _ if is_replaced || self.false_verdicts[observer][target].contains(now) => {
                PeerHealth::Failed
            }
            Some(FAILURE_TIMEOUT..) => PeerHealth::Failed,
            Some(SUSPICION_TIMEOUT..) => PeerHealth::Suspected,
            _ => PeerHealth::Alive,
        }
    }

    pub fn is_reachable(&self, now: u64, sender: usize, receiver: usize) -> bool {
        !self.hosts[receiver].down.contains(now) && !self.cuts[sender][receiver].contains(now)
    }

    pub fn is_lost(
        &self,
        now: u64,
        sender: usize,
        receiver: usize,
        random: &mut fastrand::Rng,
    ) -> bool {
        let losses = [sender, receiver].map(|host| self.hosts[host].loss);
        !self.is_reachable(now, sender, receiver)
            || losses.into_iter().any(|(interval, percentage)| {
                interval.contains(now) && random.u32(..100) < percentage
            })
    }
}
