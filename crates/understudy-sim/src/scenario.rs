//! The description of one run: a cluster, its matches and its faults.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_core::detector::DEFAULT_FAILURE_TIMEOUT;

use crate::time::{MICROSECOND, MILLISECOND, SECOND, Time};

/// One mebibyte.
pub const MEBIBYTE: u64 = 1 << 20;

/// Everything that determines a run.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Scenario {
    /// The seed of all delays, losses and identifiers.
    pub seed: u64,
    /// The hosts and their network.
    pub cluster: Cluster,
    /// The matches.
    pub matches: Vec<MatchPlan>,
    /// The faults and the operator's commands.
    pub faults: Vec<PlannedFault>,
    /// A deliberate error in the simulated environment, which a checker must report.
    pub defect: Option<Defect>,
}

impl Scenario {
    /// Creates a scenario with one match of two players, on `host_count` hosts in separate racks.
    pub fn new(seed: u64, host_count: usize, faults: Vec<PlannedFault>) -> Self {
        let cluster = Cluster { host_count, rack_count: host_count, ..Cluster::default() };
        Self { seed, cluster, matches: vec![MatchPlan::default()], faults, defect: None }
    }
}

/// The hosts and their network.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Cluster {
    /// The number of hosts.
    pub host_count: usize,
    /// The number of racks. Host `i` is in rack `i % rack_count`.
    pub rack_count: usize,
    /// The number of zones, or 0 if the hosts declare none. Rack `i` is in zone `i % zone_count`.
    pub zone_count: usize,
    /// The mean one-way delay between hosts. A packet takes from half to one and a half times this.
    pub latency: Time,
    /// The same between a host and a player.
    pub player_latency: Time,
    /// The bandwidth of each host for seeding and staging, in each direction.
    pub link_bytes_per_second: u64,
    /// The largest relative error of the rate of a clock.
    pub max_clock_rate_error: f64,
    /// The failure timeout of every agent.
    pub failure_timeout: Duration,
    /// The number of etcd clusters.
    pub arbiter_shard_count: usize,
}

impl Default for Cluster {
    fn default() -> Self {
        Self {
            host_count: 4,
            rack_count: 4,
            zone_count: 0,
            latency: MILLISECOND,
            player_latency: 10 * MILLISECOND,
            link_bytes_per_second: 100 * MEBIBYTE,
            max_clock_rate_error: 0.000_1,
            failure_timeout: DEFAULT_FAILURE_TIMEOUT,
            arbiter_shard_count: 1,
        }
    }
}

/// The copies that a match aims for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Copies {
    /// Two members.
    Two,
    /// Two members, and pages on a third host.
    Pages,
    /// Three members.
    Three,
    /// Four members.
    Four,
}

impl Copies {
    /// Returns the number of members.
    pub fn get_member_count(self) -> usize {
        match self {
            Self::Two | Self::Pages => 2,
            Self::Three => 3,
            Self::Four => 4,
        }
    }
}

/// One match and the behaviour of its program.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MatchPlan {
    /// The time of the start request, unless [`Fault::StartMatch`] makes it.
    pub start_at: Option<Time>,
    /// The number of players that join when the match has started.
    pub player_count: usize,
    /// The interval between ticks.
    pub tick_interval: Time,
    /// Whether the program ticks from its start. Otherwise a signal starts the ticks.
    pub is_ticking: bool,
    /// Whether the program answers each input at once. Otherwise it reads inputs once a tick.
    pub answers_inputs: bool,
    /// Whether each input gets a step even if the program does not answer it.
    pub wakes_on_input: bool,
    /// The CPU time of a step.
    pub step_duration: Time,
    /// A tick that takes much longer on every replica, and its CPU time.
    pub slow_tick: Option<(u32, Time)>,
    /// The bytes that are added to each input and each update.
    pub padding_bytes: usize,
    /// The mean number of ticks between requests for a file.
    pub ticks_per_file: Option<u64>,
    /// The tick in which the program exits.
    pub exit_tick: Option<u32>,
    /// The tick in which a thread is preempted.
    pub preemption_tick: Option<u32>,
    /// The size of a whole snapshot.
    pub memory_bytes: u64,
    /// The part of the memory that differs from a staged spare.
    pub changing_bytes: u64,
    /// The copies that the match aims for.
    pub copies: Copies,
    /// Whether the program exchanges frames with a gateway, and listens only once it has read the first.
    pub has_gateway: bool,
}

impl Default for MatchPlan {
    fn default() -> Self {
        Self {
            start_at: Some(50 * MILLISECOND),
            player_count: 2,
            tick_interval: SECOND / 30,
            is_ticking: true,
            answers_inputs: false,
            wakes_on_input: false,
            step_duration: 100 * MICROSECOND,
            slow_tick: None,
            padding_bytes: 0,
            ticks_per_file: None,
            exit_tick: None,
            preemption_tick: None,
            memory_bytes: 4 * MEBIBYTE,
            changing_bytes: MEBIBYTE / 2,
            copies: Copies::Three,
            has_gateway: false,
        }
    }
}

/// A fault with its time and its target.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct PlannedFault {
    /// When it happens.
    pub trigger: Trigger,
    /// The match that `trigger` and `target` refer to.
    pub match_index: usize,
    /// Whom it hits.
    pub target: Target,
    /// What happens.
    pub fault: Fault,
    /// How long it lasts, if it is not instantaneous.
    pub duration: Time,
}

/// The time of a fault.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Trigger {
    /// A fixed time.
    At(Time),
    /// A delay after the first time that a reconfiguration reaches a stage.
    Stage {
        /// The stage.
        stage: Stage,
        /// Earlier occurrences of the stage are ignored.
        not_before: Time,
        /// The delay.
        delay: Time,
    },
}

/// The stages of a reconfiguration that are visible outside a replica.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// A follower suspects the primary, and polls the others.
    Suspected,
    /// A member has sent a claim.
    ClaimSent,
    /// The arbiter has stored the claim.
    ClaimStored,
    /// The winner has sealed the earlier epochs, and adopted the log.
    Sealed,
    /// The primary has started a transfer that players wait for.
    SeedingStarted,
    /// It has ordered a snapshot.
    SnapshotOrdered,
    /// The process from that snapshot runs.
    CandidateCreated,
    /// The primary has resumed output.
    Resumed,
    /// The primary has started a transfer in the background.
    StagingStarted,
}

impl Stage {
    /// All stages, in order.
    pub const ALL: [Self; 9] = [
        Self::Suspected,
        Self::ClaimSent,
        Self::ClaimStored,
        Self::Sealed,
        Self::SeedingStarted,
        Self::SnapshotOrdered,
        Self::CandidateCreated,
        Self::Resumed,
        Self::StagingStarted,
    ];
}

/// A host, and its replica of the match if it has one. A fault without a target does not happen.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    /// The primary in the record of the arbiter.
    Primary,
    /// The follower that runs each step at once, or the first follower if the primary has none.
    Backup,
    /// The member with this index in the record.
    Member(usize),
    /// The replica that most recently reached a [`Stage`].
    Seeder,
    /// The target of the latest transfer that players have waited for, or else `Spare`.
    Candidate,
    /// The first follower other than `Backup`, or else the target of the latest background transfer.
    Spare,
    /// The host with this index.
    Host(usize),
}

/// The directions in which a network fault affects its target.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Direction {
    /// Packets from the target.
    Outbound,
    /// Packets to the target.
    Inbound,
    /// Both.
    Both,
}

/// The other end of the paths that a network fault affects.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Remote {
    /// Hosts, players and the arbiter.
    All,
    /// All other hosts.
    Hosts,
    /// One host.
    Host(Target),
    /// All players.
    Players,
    /// The arbiter.
    Arbiter,
}

/// A stall that repeats.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stall {
    /// The time between the starts of two stalls.
    pub interval: Time,
    /// The length of each, which is less than `interval`.
    pub duration: Time,
}

/// The times of a shard that lacks CPU.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardLoad {
    /// The time for which each turn of its event loop waits for a core, or works for matches outside the scenario.
    pub min_wait: Time,
    /// The mean of a further, exponential wait.
    pub mean_wait: Time,
    /// The time that a turn takes for each follower with work. A primary takes three times as long.
    pub advance_duration: Time,
}

/// A set of hosts that fail together.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum FailureDomain {
    /// A rack.
    Rack,
    /// A zone, or a rack if no zone is declared.
    Zone,
}

/// What a faulty path does to packets.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Impairment {
    /// The probability that a packet is lost.
    pub loss: f64,
    /// The probability that a packet arrives twice.
    pub duplication: f64,
    /// The delay that every packet gets.
    pub delay: Time,
    /// The bound on a further random delay, which reorders packets.
    pub jitter: Time,
    /// Whether no heartbeat arrives, while other packets do.
    pub drops_heartbeats: bool,
    /// The stalls in which the path holds its packets.
    pub stall: Option<Stall>,
}

impl Impairment {
    /// A path that loses every packet.
    pub const PARTITION: Self = Self {
        loss: 1.0,
        duplication: 0.0,
        delay: 0,
        jitter: 0,
        drops_heartbeats: false,
        stall: None,
    };
}

/// The damage to a spare. In one that replays the log, each kind of wrong page makes it drift.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum SpareDamage {
    /// The process has died.
    Dead,
    /// The process has received SIGSTOP, which its host sees.
    Stopped,
    /// Like `Stopped`, but the host sees a process that replays the log as running.
    Spinning,
    /// No page is current.
    Stale,
    /// Half of the pages are missing.
    HalfStaged,
    /// A page is wrong, and the end of the load detects it.
    Unloadable,
    /// A page is wrong, and only the outputs show it.
    Corrupt,
}

/// A fault, or a command of an operator or a player.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Fault {
    /// The host stops silently. It stays down if at least two others are up, and restarts if not.
    Crash,
    /// `Crash` for all hosts in the domain of the target at once.
    CrashDomain(FailureDomain),
    /// The host stops silently, and starts a new agent after the duration.
    Restart {
        /// Whether the content cache and the console output survive.
        keeps_disk: bool,
    },
    /// The agent and the match processes of the host do not run.
    Pause,
    /// The host lacks CPU, so its agent and its match processes do not run during the stalls.
    StarveHost(Stall),
    /// The shard of the host lacks CPU, while its heartbeats are on time.
    OverloadShard(ShardLoad),
    /// The match process dies.
    KillProcess,
    /// The match process does not run.
    StopProcess,
    /// The match process finishes no step, although its host sees it run.
    SpinProcess,
    /// Like `SpinProcess`, but the process uses no CPU time.
    StarveProcess,
    /// The memory of the match grows to this many bytes, which no spare has received as pages.
    GrowMemory(u64),
    /// Paths of the host are impaired.
    Network(Remote, Direction, Impairment),
    /// All paths are impaired.
    GlobalNetwork(Impairment),
    /// The arbiter receives no request.
    ArbiterOutage,
    /// Each request to the arbiter waits this long before it is executed.
    DelayArbiter(Time),
    /// The arbiter answers reads, and no request that writes.
    ArbiterWriteOutage,
    /// The arbiter loses the latest claims of each match. At the end of the fault, an operator restores each
    /// record that no primary has.
    ArbiterDataLoss {
        /// The number of lost claims. A match with no more than that has no record afterwards.
        claim_count: u8,
    },
    /// The state of the match process changes once, outside the log.
    Drift,
    /// Like `Drift`, and the process fails on the first record that it runs in a later epoch. The records of an
    /// intact process need not fit its state.
    FatalDrift,
    /// The program gets SIGSEGV in its next step, in this process only.
    CrashProgram,
    /// The last slice of the memory of the match process changes. No output shows it.
    DamageMemory,
    /// The slow tick is short in this process only, and has another result.
    DamageSlowTick {
        /// Whether that result is SIGSEGV.
        is_fatal: bool,
    },
    /// The next tick starts with a computation in this process only, which the runtime interrupts.
    ProlongTick {
        /// The number of interrupted steps.
        step_count: u32,
        /// The CPU time of each.
        step_duration: Time,
        /// Whether each ends with a preemption.
        is_preempted: bool,
    },
    /// Every tick of the match differs between its processes.
    PersistentDrift,
    /// Links to the host carry nothing, while its datagrams pass.
    StallTransfers,
    /// Replicas on the host receive no message, while heartbeats and links pass.
    DropMessages,
    /// Long messages of the replicas on the host are lost, while short ones, heartbeats and links pass.
    DropLongMessages,
    /// The same for long messages to the replicas on the host.
    DropLongInboundMessages,
    /// Messages to the replicas on the host share this many bytes per second for the rest of the run.
    LimitMessageRate(u64),
    /// The spare on the host is damaged.
    DamageSpare(SpareDamage),
    /// The replica asks to be replaced, until the duration is over.
    Migrate {
        /// The host for the new backup.
        destination: Option<usize>,
    },
    /// The rebalancer moves the replica.
    Rebalance {
        /// The host that it has chosen.
        destination: usize,
    },
    /// The host refuses new replicas and spares.
    Cordon,
    /// The host is cordoned for the rest of the run, and keeps its replicas.
    CordonWithoutDrain,
    /// Other matches reserve this percentage of the memory of the host, for the rest of the run.
    ReserveMemory(u64),
    /// The host has no room for a fourth member for the rest of the run, which its load does not show.
    RefuseSecondSpares,
    /// The host has no memory for the second process of a copy in place, for the rest of the run.
    RefuseSecondProcesses,
    /// The program gets SIGTERM, and exits.
    Terminate,
    /// The replica is asked to record the end of the match, as in a stop of a frozen match.
    Abort,
    /// The gateway of the match stops silently.
    CrashGateway,
    /// The gateway of the match does not run.
    PauseGateway,
    /// A player joins.
    Join,
    /// A player leaves.
    Leave,
    /// A player stops reading its updates, so the match ends its session about 15 s later.
    StopReading,
    /// The next match without a start time starts on the host.
    StartMatch,
}

/// A deliberate error in the simulated environment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Defect {
    /// After the first fault, the network makes each follower confirm all digests, and hides its results.
    ForgedAcknowledgement,
    /// After the first fault, the network drops the log for a lazy follower, and acknowledges it.
    ForgedStorage,
    /// The network drops each answer to a seal.
    DroppedSeal,
    /// After the first fault, the network reports that no follower has a process.
    HiddenProcess,
    /// After the first fault, the messages of a lazy follower take 40 ms longer.
    SlowSpare,
    /// Damage to the memory of a process also hits the backup, unknown to the checkers.
    SpreadDamage,
    /// Placement never returns a host in the third rack.
    HiddenRack,
    /// A program applies one input twice.
    DoubledInput,
    /// A program omits one update.
    OmittedUpdate,
    /// The network extends every lease in its grant.
    ExtendedLease,
    /// The arbiter ignores the expected revision.
    UnconditionalSwap,
    /// The arbiter takes 4 s for a claim after the first.
    SlowArbiter,
    /// The network dismisses every learner when it is claimed.
    ForgedDismissal,
    /// A host keeps its retired replicas.
    RetainedReplica,
    /// A host gives its replicas a clock that stops after 1 s.
    StoppedClock,
    /// Each host reports the healthy primary as failed.
    FalseVerdict,
    /// No background transfer ever finishes.
    StuckStaging,
    /// A fetch of content succeeds without the content.
    MissingContent,
    /// An agent tells players that a running match is lost.
    FalseLocateAnswer,
    /// A process has another reason for the end of a session than the one that was logged.
    AlteredCloseReason,
    /// A memory digest omits the damaged memory.
    IncompleteMemoryDigest,
}
