//! The Prometheus metrics of an agent. No metric has a label for each match.

mod matchmaking;

use std::sync::atomic::{AtomicU64, Ordering};

use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::{Metric, Registry};
use strum::VariantArray;
use understudy_operator::api::ShortageCause;
use understudy_protocol::overload::{OverloadCause, OverloadReport};
use understudy_protocol::records::{
    CpuLoad, HostLoad, MatchOutcome, ReconfigurationCause, ReconfigurationReport, convert_to_cores,
};
use understudy_protocol::replication::TakeoverCause;
use understudy_protocol::time::WallTime;

pub use self::matchmaking::MatchmakingMetrics;

type Label = [(&'static str, &'static str); 1];
type FloatGauge = Gauge<f64, AtomicU64>;
type HistogramFamily = Family<Label, Histogram, fn() -> Histogram>;

/// The upper bounds, in seconds, of the buckets of all durations.
const DURATION_BUCKETS: [f64; 12] =
    [0.005, 0.01, 0.025, 0.05, 0.1, 0.2, 0.3, 0.5, 1.0, 3.0, 10.0, 60.0];

const CAUSES: [ReconfigurationCause; 6] = [
    ReconfigurationCause::Start,
    ReconfigurationCause::PrimaryLost,
    ReconfigurationCause::BackupLost,
    ReconfigurationCause::Drift,
    ReconfigurationCause::Preemption,
    ReconfigurationCause::Migration,
];

/// A kind of network traffic.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TrafficClass {
    /// Datagrams to and from players.
    Player,
    /// Log records and acknowledgements between members.
    Replication,
    /// Snapshots for new backups.
    Seeding,
    /// Pages for spares.
    Staging,
}

impl TrafficClass {
    fn get_name(self) -> &'static str {
        match self {
            Self::Player => "player",
            Self::Replication => "replication",
            Self::Seeding => "seeding",
            Self::Staging => "staging",
        }
    }
}

/// Amounts of traffic since the preceding report.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Traffic {
    /// The number of datagrams or frames that were received.
    pub received_packets: u64,
    /// Their total length.
    pub received_bytes: u64,
    /// The number of datagrams or frames that were sent.
    pub sent_packets: u64,
    /// Their total length.
    pub sent_bytes: u64,
}

/// Where the members of a match differed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DriftKind {
    /// In the output.
    Output,
    /// In memory only.
    Memory,
}

/// The values that are sampled when the metrics are scraped.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct HostSample {
    /// The number of members on this host whose match is paused for lack of a commit quorum.
    pub unprotected_replica_count: usize,
    /// The number of primaries on this host that have a third member or staged pages.
    pub staged_primary_count: usize,
    /// The number of those that have none, although the start of their match has completed.
    pub unstaged_primary_count: usize,
    /// For each primary on this host whose match has fewer members than it aims for, the cause.
    pub shortage_causes: Vec<ShortageCause>,
    /// The number of players of the primaries on this host.
    pub player_count: usize,
    /// The recent reports of the primaries that do not keep up.
    pub overloads: Vec<OverloadReport>,
    /// Whether the arbiter answered a read.
    pub is_arbiter_reachable: bool,
    /// When the latest data loss of the arbiter was detected.
    pub arbiter_data_lost_at: Option<WallTime>,
    /// The number of members whose record the arbiter has lost.
    pub unrecorded_member_count: usize,
    /// The number of requests that the agent has sent to etcd.
    pub etcd_request_count: u64,
    /// The number of other hosts in the cell, with each of which the agent keeps a link and heartbeats.
    pub partner_count: usize,
    pub is_reachable: bool,
    /// Whether the host refuses new replicas.
    pub is_cordoned: bool,
    pub is_unusable: bool,
    /// Whether the compatibility class of the host refuses new matches, or will soon.
    pub is_capacity_low: bool,
    /// The largest number of primaries and backups together.
    pub replica_capacity: u32,
    /// The memory that replicas and spares may reserve.
    pub memory_capacity_bytes: u64,
}

/// The metrics of one agent. Any thread may update them. An update takes a read lock, so an event
/// loop reports traffic in batches and not for each packet.
#[derive(Debug)]
pub struct Metrics {
    /// The metrics of pools, allocations and events.
    pub matchmaking: MatchmakingMetrics,
    registry: Registry,
    replicas: Family<Label, Gauge>,
    unprotected_replicas: Gauge,
    staged_primaries: Gauge,
    unstaged_primaries: Gauge,
    underreplicated_primaries: Family<Label, Gauge>,
    players: Gauge,
    overloaded_primaries: Family<Label, Gauge>,
    overload_longest_step_seconds: Family<Label, FloatGauge>,
    overload_clock_lag_ratio: Family<Label, FloatGauge>,
    arbiter_reachable: Gauge,
    arbiter_data_loss_timestamp_seconds: Gauge,
    unrecorded_members: Gauge,
    etcd_requests: Counter,
    partners: Gauge,
    reachable: Gauge,
    cordoned: Gauge,
    unusable: Gauge,
    capacity_low: Gauge,
    unrecorded_losses: Gauge,
    replica_capacity: Gauge,
    memory_capacity_bytes: Gauge,
    memory_reserved_bytes: Gauge,
    cpu_capacity_cores: FloatGauge,
    cpu_used_cores: Family<Label, FloatGauge>,
    host_saturation_ratio: FloatGauge,
    shard_saturation_ratio: Family<[(&'static str, usize); 1], FloatGauge>,
    dropped_packets: Family<[(&'static str, String); 2], Counter>,
    reconfigurations: Family<Label, Counter>,
    takeovers: Family<Label, Counter>,
    freeze_seconds: HistogramFamily,
    drifts: Family<Label, Counter>,
    undecided_votes: Counter,
    match_ends: Family<Label, Counter>,
    received_packets: Family<Label, Counter>,
    received_bytes: Family<Label, Counter>,
    sent_packets: Family<Label, Counter>,
    sent_bytes: Family<Label, Counter>,
    api_requests: Family<[(&'static str, u16); 1], Counter>,
}

fn register_metric<M: Metric + Clone + Default>(
    registry: &mut Registry,
    name: &str,
    help: &str,
) -> M {
    let metric = M::default();
    registry.register(name, help, metric.clone());
    metric
}

/// Returns the name that the API, the logs and the metrics use for `cause`.
fn get_cause_label(cause: ReconfigurationCause) -> Label {
    let name = match cause {
        ReconfigurationCause::Start => "start",
        ReconfigurationCause::PrimaryLost => "primary_lost",
        ReconfigurationCause::BackupLost => "backup_lost",
        ReconfigurationCause::Drift => "drift",
        ReconfigurationCause::Preemption => "preemption",
        ReconfigurationCause::Migration => "migration",
    };
    [("cause", name)]
}

fn set_gauge(gauge: &Gauge, value: impl TryInto<i64>) {
    gauge.set(value.try_into().unwrap_or(i64::MAX));
}

impl Default for Metrics {
    fn default() -> Self {
        let mut registry = Registry::with_prefix("understudy");
        let freeze_seconds =
            HistogramFamily::new_with_constructor(|| Histogram::new(DURATION_BUCKETS));
        let help = "Time during which a reconfiguration held the output of a match";
        registry.register("freeze_seconds", help, freeze_seconds.clone());
        macro_rules! register_metrics {
            ($($name:ident: $help:literal,)*) => {
                Self {
                    $($name: register_metric(&mut registry, stringify!($name), $help),)*
                    freeze_seconds,
                    matchmaking: MatchmakingMetrics::register_metrics(&mut registry),
                    registry,
                }
            };
        }
        let metrics = register_metrics! {
            replicas: "Replicas on this host, by role",
            unprotected_replicas: "Members on this host whose match is paused for lack of a commit quorum",
            staged_primaries: "Primaries on this host that have a third member or staged pages",
            unstaged_primaries: "Primaries of started matches on this host that have no third member and no staged pages",
            underreplicated_primaries: "Primaries of started matches on this host that have fewer members than they aim for, by cause",
            players: "Players of the primaries on this host",
            overloaded_primaries: "Primaries on this host that have recently not kept up with real time, by cause",
            overload_longest_step_seconds: "CPU time of the longest step of the overloaded primaries, by cause",
            overload_clock_lag_ratio: "Largest share of real time that the clocks of an overloaded primary lost, by cause",
            arbiter_reachable: "Whether the arbiter answered a read during this scrape, and has no alarm NOSPACE",
            arbiter_data_loss_timestamp_seconds: "Unix time at which the latest data loss of the arbiter was detected, or 0",
            unrecorded_members: "Members whose record the arbiter has lost, so that they cannot fail over",
            etcd_requests: "Requests sent to etcd, with resends and status probes",
            partners: "Other hosts in the cell of this one",
            reachable: "Whether other agents reach the peer port of this host, if any runs",
            cordoned: "Whether this host refuses new matches",
            unusable: "Whether this host cannot run matches",
            capacity_low: "Whether the compatibility class of this host refuses new matches, or will soon",
            unrecorded_losses: "Matches of the fleet that are listed as lost without a recorded end, on the host that counts them",
            replica_capacity: "Largest number of primaries and backups together",
            memory_capacity_bytes: "Memory that replicas and spares may reserve",
            memory_reserved_bytes: "Memory that replicas and spares have reserved",
            cpu_capacity_cores: "CPU that the shards and the match processes may use",
            cpu_used_cores: "CPU that has been in use throughout the last 3 s, by consumer",
            host_saturation_ratio: "Share of the CPU capacity that is used or unavailable",
            shard_saturation_ratio: "Share of a core that a shard uses, or 1 while it keeps dropping packets",
            dropped_packets: "Datagrams that the kernel dropped at the sockets of a shard, by class",
            reconfigurations: "Starts, takeovers and replacements of members that this host claimed, by cause",
            takeovers: "Claims on a new epoch that this host won, by trigger",
            drifts: "Differences between the members of a match, by kind",
            undecided_votes: "Drifts after which no two members agreed, so that the surviving state may be damaged",
            match_ends: "Ends of matches that this host recorded, by outcome",
            received_packets: "Datagrams and frames received, by class",
            received_bytes: "Bytes received, by class",
            sent_packets: "Datagrams and frames sent, by class",
            sent_bytes: "Bytes sent, by class",
            api_requests: "Operator API responses, by HTTP status",
        };
        // `increase` misses the first event of a series that was absent before it.
        for label in CAUSES.map(get_cause_label) {
            drop(metrics.reconfigurations.get_or_create(&label));
            drop(metrics.freeze_seconds.get_or_create(&label));
        }
        for cause in TakeoverCause::VARIANTS {
            drop(metrics.takeovers.get_or_create(&[("trigger", cause.into())]));
        }
        for kind in ["output", "memory"] {
            drop(metrics.drifts.get_or_create(&[("kind", kind)]));
        }
        for outcome in ["ended", "lost"] {
            drop(metrics.match_ends.get_or_create(&[("outcome", outcome)]));
        }
        for class in [TrafficClass::Player, TrafficClass::Replication] {
            metrics.set_dropped_packets(class, 0, 0);
        }
        metrics.set_cpu(CpuLoad::default(), [0].into_iter());
        metrics.set_load(&HostLoad::default());
        metrics
    }
}

impl Metrics {
    /// Counts a reconfiguration that this host has won.
    pub fn record_reconfiguration(&self, report: &ReconfigurationReport) {
        let label = get_cause_label(report.cause);
        self.reconfigurations.get_or_create(&label).inc();
        self.freeze_seconds.get_or_create(&label).observe(report.freeze_microseconds as f64 / 1e6);
    }

    /// Counts a takeover that this host has won.
    pub fn record_takeover(&self, cause: TakeoverCause) {
        self.takeovers.get_or_create(&[("trigger", cause.into())]).inc();
    }

    /// Counts a difference between the members of a match.
    pub fn record_drift(&self, kind: DriftKind) {
        let kind = match kind {
            DriftKind::Output => "output",
            DriftKind::Memory => "memory",
        };
        self.drifts.get_or_create(&[("kind", kind)]).inc();
    }

    /// Counts a drift vote that had no majority.
    pub fn record_undecided_vote(&self) {
        self.undecided_votes.inc();
    }

    /// Counts the end of a match that this host has written to the arbiter.
    pub fn record_match_end(&self, outcome: &MatchOutcome) {
        let outcome = match outcome {
            MatchOutcome::Ended(_) => "ended",
            MatchOutcome::Lost => "lost",
        };
        self.match_ends.get_or_create(&[("outcome", outcome)]).inc();
    }

    /// Sets the number of matches that are listed as lost without a recorded end.
    pub fn set_unrecorded_losses(&self, match_count: usize) {
        set_gauge(&self.unrecorded_losses, match_count);
    }

    /// Counts a response of the operator API.
    pub fn record_api_response(&self, status: u16) {
        self.api_requests.get_or_create(&[("code", status)]).inc();
    }

    /// Adds to the traffic counters of `class`.
    pub fn add_traffic(&self, class: TrafficClass, traffic: &Traffic) {
        let label = [("class", class.get_name())];
        self.received_packets.get_or_create(&label).inc_by(traffic.received_packets);
        self.received_bytes.get_or_create(&label).inc_by(traffic.received_bytes);
        self.sent_packets.get_or_create(&label).inc_by(traffic.sent_packets);
        self.sent_bytes.get_or_create(&label).inc_by(traffic.sent_bytes);
    }

    /// Sets the number of packets of `class` that a shard has dropped so far.
    pub fn set_dropped_packets(&self, class: TrafficClass, shard_index: usize, count: u64) {
        let labels = [("class", class.get_name().into()), ("shard", shard_index.to_string())];
        self.dropped_packets.get_or_create(&labels).inner().fetch_max(count, Ordering::Relaxed);
    }

    /// Sets the CPU of the host, and of each shard.
    pub fn set_cpu(&self, load: CpuLoad, shard_millicores: impl Iterator<Item = u32>) {
        self.cpu_capacity_cores.set(convert_to_cores(load.capacity_millicores));
        for (consumer, millicores) in [
            ("matches", load.process_millicores),
            ("shards", load.shard_millicores),
            ("other", load.unavailable_millicores),
        ] {
            let label = [("consumer", consumer)];
            self.cpu_used_cores.get_or_create(&label).set(convert_to_cores(millicores));
        }
        self.host_saturation_ratio.set(load.get_host_utilization());
        for (index, millicores) in shard_millicores.enumerate() {
            let label = [("shard", index)];
            self.shard_saturation_ratio.get_or_create(&label).set(convert_to_cores(millicores));
        }
    }

    /// Sets the numbers of replicas and their reserved memory.
    pub fn set_load(&self, load: &HostLoad) {
        for (role, count) in [
            ("primary", load.primary_count),
            ("backup", load.backup_count),
            ("spare", load.spare_count),
            ("second_spare", load.second_spare_count),
        ] {
            set_gauge(&self.replicas.get_or_create(&[("role", role)]), count);
        }
        set_gauge(&self.memory_reserved_bytes, load.memory_bytes);
    }

    fn set_overloads(&self, overloads: &[OverloadReport]) {
        for (cause, name) in [
            (OverloadCause::Saturation, "saturation"),
            (OverloadCause::LongStep, "long_step"),
            (OverloadCause::HostDelay, "host_delay"),
        ] {
            let (label, reports) =
                ([("cause", name)], overloads.iter().filter(|it| it.cause == cause));
            set_gauge(&self.overloaded_primaries.get_or_create(&label), reports.clone().count());
            let microseconds = reports.clone().map(|it| it.longest_step_microseconds).max();
            let seconds = microseconds.unwrap_or(0) as f64 / 1e6;
            self.overload_longest_step_seconds.get_or_create(&label).set(seconds);
            let percent = reports.map(|it| it.clock_lag_percent).max().unwrap_or(0);
            self.overload_clock_lag_ratio.get_or_create(&label).set(f64::from(percent) / 100.0);
        }
    }

    /// Returns all metrics in the OpenMetrics text format.
    pub fn encode_text(&self, sample: &HostSample) -> String {
        set_gauge(&self.unprotected_replicas, sample.unprotected_replica_count);
        set_gauge(&self.staged_primaries, sample.staged_primary_count);
        set_gauge(&self.unstaged_primaries, sample.unstaged_primary_count);
        for cause in ShortageCause::VARIANTS {
            let match_count = sample.shortage_causes.iter().filter(|it| *it == cause).count();
            set_gauge(
                &self.underreplicated_primaries.get_or_create(&[("cause", cause.into())]),
                match_count,
            );
        }
        set_gauge(&self.players, sample.player_count);
        self.set_overloads(&sample.overloads);
        set_gauge(&self.arbiter_reachable, sample.is_arbiter_reachable);
        let lost_at = sample.arbiter_data_lost_at.map_or(0, |time| (time - WallTime(0)).as_secs());
        set_gauge(&self.arbiter_data_loss_timestamp_seconds, lost_at);
        set_gauge(&self.unrecorded_members, sample.unrecorded_member_count);
        self.etcd_requests.inner().fetch_max(sample.etcd_request_count, Ordering::Relaxed);
        set_gauge(&self.partners, sample.partner_count);
        set_gauge(&self.reachable, sample.is_reachable);
        set_gauge(&self.cordoned, sample.is_cordoned);
        set_gauge(&self.unusable, sample.is_unusable);
        set_gauge(&self.capacity_low, sample.is_capacity_low);
        set_gauge(&self.replica_capacity, sample.replica_capacity);
        set_gauge(&self.memory_capacity_bytes, sample.memory_capacity_bytes);
        let mut text = String::new();
        encode(&mut text, &self.registry).expect("writing to a string does not fail");
        text
    }
}
