//! Derives a random scenario from a seed.

mod quorum;

use fastrand::Rng;
use understudy_core::detector::DEFAULT_FAILURE_TIMEOUT;

use crate::scenario::{
    Cluster, Copies, Direction, Fault, Impairment, MEBIBYTE, MatchPlan, PlannedFault, Remote,
    Scenario, SpareDamage, Stage, Target, Trigger,
};
use crate::time::{MICROSECOND, MILLISECOND, SECOND, Time};

/// The number of kinds in `generate_fault`.
const FAULT_KIND_COUNT: u32 = 32;

/// Returns the scenario of `seed`.
pub fn generate_scenario(seed: u64) -> Scenario {
    let mut scenario = generate_base_scenario(seed);
    quorum::extend_scenario(&mut scenario);
    scenario
}

/// Returns up to six hosts, and faults that each have one target.
fn generate_base_scenario(seed: u64) -> Scenario {
    // The scenario and its run draw from different sequences.
    let random = &mut Rng::with_seed(!seed);
    let host_count = choose_item(random, [2, 3, 3, 3, 4, 4, 4, 5, 6]);
    let cluster = Cluster {
        host_count,
        rack_count: if random.bool() { host_count } else { random.usize(1..=host_count) },
        latency: sample_logarithmic(random, 50 * MICROSECOND, 4 * MILLISECOND),
        player_latency: sample_logarithmic(random, MILLISECOND, 75 * MILLISECOND),
        link_bytes_per_second: choose_item(random, [100, 1_200]) * MEBIBYTE,
        // A grant outlasts its lease by 1%, which must cover the errors of two clocks.
        max_clock_rate_error: choose_item(random, [0.000_1, 0.004_9]),
        failure_timeout: DEFAULT_FAILURE_TIMEOUT * choose_item(random, [1, 1, 1, 2]),
        ..Cluster::default()
    };
    let mut matches = vec![generate_match(random)];
    if random.u8(..6) == 0 {
        matches.push(generate_match(random));
    }

    // Each scenario uses a random subset of the kinds, so that rare combinations repeat within a run.
    let kinds: Vec<u32> =
        (0..random.usize(1..12)).map(|_| random.u32(..FAULT_KIND_COUNT)).collect();
    let mut faults = Vec::new();
    let mut time = if random.u8(..8) == 0 { 40 * MILLISECOND } else { 400 * MILLISECOND };
    for _ in 0..choose_item(random, [0, 1, 1, 1, 1, 1, 1, 2, 2, 2, 2, 2, 3, 3, 3, 4, 6]) {
        time += sample_logarithmic(random, MILLISECOND, 1_500 * MILLISECOND);
        let match_index = random.usize(..matches.len());
        match random.u8(..10) {
            0 => {
                faults.extend(generate_lease_race(random, time, match_index));
                continue;
            }
            1 => faults.extend(generate_late_claim(random, time, match_index)),
            _ => {}
        }
        // Each burst starts with a fault that usually causes a reconfiguration.
        let first_kind = if random.bool() { random.u32(..8) } else { choose_kind(random, &kinds) };
        let target = choose_item(random, [Target::Primary, Target::Primary, Target::Backup]);
        let target = if time < 200 * MILLISECOND { Target::Seeder } else { target };
        let mut plan_fault = |random: &mut Rng, trigger, target, kind| {
            let (fault, duration) = generate_fault(random, kind, host_count);
            let target = if let Fault::DamageSpare(_) = fault { Target::Spare } else { target };
            faults.push(PlannedFault { trigger, match_index, target, fault, duration });
        };
        plan_fault(random, Trigger::At(time), target, first_kind);
        for _ in 0..choose_item(random, [0, 1, 1, 2, 2, 3, 4]) {
            let (trigger, target) =
                (generate_trigger(random, time), generate_target(random, host_count));
            let kind = choose_kind(random, &kinds);
            plan_fault(random, trigger, target, kind);
        }
    }
    for _ in faults.iter().filter(|planned| planned.fault == Fault::StartMatch).take(2) {
        matches.push(MatchPlan { start_at: None, ..generate_match(random) });
    }
    for planned in &faults {
        matches[planned.match_index].has_gateway |=
            matches!(planned.fault, Fault::CrashGateway | Fault::PauseGateway);
    }
    if random.u8(..24) == 0 {
        faults.extend(generate_missed_close(random));
    }
    if random.u8(..16) == 0 {
        faults.extend(generate_latent_damage(random, time, host_count));
    }
    Scenario { seed, cluster, matches, faults, defect: None }
}

fn choose_item<T: Copy, const COUNT: usize>(random: &mut Rng, items: [T; COUNT]) -> T {
    items[random.usize(..COUNT)]
}

fn choose_kind(random: &mut Rng, kinds: &[u32]) -> u32 {
    kinds[random.usize(..kinds.len())]
}

/// Returns a value between `min` and `max` for which each power of two is about equally likely. It uses
/// only integers, so it is the same on every platform.
fn sample_logarithmic(random: &mut Rng, min: u64, max: u64) -> u64 {
    let lower = min << random.u32(..=(max / min).ilog2());
    random.u64(lower..=max.min(2 * lower))
}

fn generate_match(random: &mut Rng) -> MatchPlan {
    let memory_bytes = sample_logarithmic(random, MEBIBYTE / 4, 32 * MEBIBYTE);
    // Without ticks, nothing hides a wake-up that a replica has failed to request.
    let is_ticking = random.u8(..6) != 0;
    MatchPlan {
        start_at: Some(random.u64(40 * MILLISECOND..60 * MILLISECOND)),
        player_count: choose_item(random, [0, 1, 1, 1, 2, 2, 2, 3]),
        tick_interval: SECOND / choose_item(random, [10, 20, 30]),
        is_ticking,
        answers_inputs: !is_ticking || random.u8(..3) == 0,
        wakes_on_input: random.bool(),
        step_duration: sample_logarithmic(random, 20 * MICROSECOND, 5 * MILLISECOND),
        slow_tick: (random.u8(..16) == 0).then(|| (random.u32(5..30), random.u64(..3 * SECOND))),
        padding_bytes: if random.u8(..8) == 0 {
            sample_logarithmic(random, 100, 6_000) as usize
        } else {
            0
        },
        ticks_per_file: (random.u8(..3) == 0).then(|| random.u64(2..30)),
        exit_tick: (random.u8(..10) == 0).then(|| random.u32(1..50)),
        preemption_tick: (random.u8(..10) == 0).then(|| random.u32(1..50)),
        memory_bytes,
        changing_bytes: memory_bytes / 16,
        copies: choose_item(random, [Copies::Four, Copies::Three, Copies::Pages]),
        has_gateway: random.u8(..8) == 0,
    }
}

fn generate_trigger(random: &mut Rng, time: Time) -> Trigger {
    match random.u8(..8) {
        0 => Trigger::At(time.saturating_sub(random.u64(..100 * MILLISECOND))),
        1 => Trigger::At(time + random.u64(..300 * MILLISECOND)),
        _ => Trigger::Stage {
            stage: choose_item(random, Stage::ALL),
            not_before: time,
            delay: if random.bool() { 0 } else { sample_logarithmic(random, 50_000, 20_000_000) },
        },
    }
}

fn generate_target(random: &mut Rng, host_count: usize) -> Target {
    use Target::*;
    let host = Host(random.usize(..host_count));
    choose_item(
        random,
        [Seeder, Seeder, Seeder, Candidate, Candidate, Primary, Backup, Spare, host],
    )
}

/// Returns two takeovers in a row, while the first primary still has its lease and cannot return it.
/// Independent faults almost never line up like this.
fn generate_lease_race(random: &mut Rng, time: Time, match_index: usize) -> [PlannedFault; 4] {
    let migration = Fault::Migrate { destination: None };
    let partition = |remote| Fault::Network(remote, Direction::Both, Impairment::PARTITION);
    let slow_path = Impairment { delay: random.u64(..25 * MILLISECOND), ..Impairment::default() };
    let slow_path = Fault::Network(Remote::Host(Target::Backup), Direction::Both, slow_path);
    let aim = |stage| Trigger::Stage { stage, not_before: time, delay: 0 };
    let partition_stage = choose_item(random, [Stage::ClaimSent, Stage::ClaimStored]);
    let second_fault = choose_item(random, [migration, Fault::KillProcess]);
    [
        (Trigger::At(time.saturating_sub(300 * MILLISECOND)), Target::Primary, slow_path),
        (Trigger::At(time), Target::Primary, migration),
        (aim(partition_stage), Target::Primary, partition(Remote::Hosts)),
        (aim(Stage::Sealed), Target::Seeder, second_fault),
    ]
    .map(|(trigger, target, fault)| PlannedFault {
        trigger,
        match_index,
        target,
        fault,
        duration: SECOND / 2,
    })
}

/// Returns a claim that lands after its timeout, and a reason for its sender to give it up.
fn generate_late_claim(random: &mut Rng, time: Time, match_index: usize) -> [PlannedFault; 2] {
    let slow_path =
        Impairment { delay: random.u64(2 * SECOND..4 * SECOND), ..Impairment::default() };
    let slow_path = Fault::Network(Remote::Arbiter, Direction::Outbound, slow_path);
    let partition =
        Fault::Network(Remote::Host(Target::Candidate), Direction::Both, Impairment::PARTITION);
    let second_fault = choose_item(random, [partition, partition, Fault::Crash, Fault::Pause]);
    // The first precedes the claim of a takeover, and the second that of a new member.
    let slow_stage = choose_item(random, [Stage::Suspected, Stage::CandidateCreated]);
    [(slow_stage, slow_path), (Stage::ClaimSent, second_fault)].map(|(stage, fault)| PlannedFault {
        trigger: Trigger::Stage { stage, not_before: time, delay: 0 },
        match_index,
        target: Target::Seeder,
        fault,
        duration: random.u64(SECOND..3 * SECOND),
    })
}

/// Returns a player that stops reading, and a takeover while the players cannot hear the primary that
/// ends its session.
fn generate_missed_close(random: &mut Rng) -> [PlannedFault; 3] {
    let stopped_at = random.u64(400 * MILLISECOND..SECOND);
    let partitioned_at = stopped_at + random.u64(13 * SECOND..16 * SECOND);
    let partition = Fault::Network(Remote::Players, Direction::Outbound, Impairment::PARTITION);
    let migration = Fault::Migrate { destination: None };
    let primary_fault = choose_item(random, [migration, Fault::Crash, Fault::Pause]);
    [
        (stopped_at, Fault::StopReading),
        (partitioned_at, partition),
        (partitioned_at + random.u64(..3 * SECOND), primary_fault),
    ]
    .map(|(time, fault)| PlannedFault {
        trigger: Trigger::At(time),
        match_index: 0,
        target: Target::Primary,
        fault,
        duration: 3 * SECOND,
    })
}

/// Returns `scenario` with spares that spin in place of its stopped ones, if it has any.
pub fn create_spinning_variant(scenario: &Scenario) -> Option<Scenario> {
    let mut variant = None;
    for (index, planned) in scenario.faults.iter().enumerate() {
        if planned.fault == Fault::DamageSpare(SpareDamage::Stopped) {
            variant.get_or_insert_with(|| scenario.clone()).faults[index].fault =
                Fault::DamageSpare(SpareDamage::Spinning);
        }
    }
    variant
}

/// Returns damage to one process, and a migration before the periodic digests have found it.
fn generate_latent_damage(random: &mut Rng, end: Time, host_count: usize) -> [PlannedFault; 2] {
    let time = random.u64(..=end + SECOND);
    let destination = random.bool().then(|| random.usize(..host_count));
    let damaged = choose_item(random, [Target::Primary, Target::Backup, Target::Spare]);
    let leaving = choose_item(random, [Target::Primary, Target::Primary, Target::Backup]);
    let damage =
        choose_item(random, [Fault::DamageMemory, Fault::DamageMemory, Fault::CrashProgram]);
    [
        (time, damaged, damage),
        (time + random.u64(..SECOND), leaving, Fault::Migrate { destination }),
    ]
    .map(|(time, target, fault)| PlannedFault {
        trigger: Trigger::At(time),
        match_index: 0,
        target,
        fault,
        duration: SECOND,
    })
}

fn generate_impairment(random: &mut Rng) -> Impairment {
    Impairment {
        loss: choose_item(random, [0.0, 0.02, 0.1, 0.3, 0.7]),
        duplication: choose_item(random, [0.0, 0.1, 0.5]),
        delay: choose_item(random, [0, 0, 0, 20, 60, 150]) * MILLISECOND,
        jitter: sample_logarithmic(random, MILLISECOND, 600 * MILLISECOND),
        ..Impairment::default()
    }
}

/// Returns a fault and its duration. The kinds below 8 usually cause a reconfiguration.
fn generate_fault(random: &mut Rng, kind: u32, host_count: usize) -> (Fault, Time) {
    use SpareDamage::*;
    let direction = choose_item(random, [Direction::Outbound, Direction::Inbound, Direction::Both]);
    let cut_paths = |remote, direction| Fault::Network(remote, direction, Impairment::PARTITION);
    let other_host = Remote::Host(generate_target(random, host_count));
    let fault = match kind {
        0 => Fault::Crash,
        1 => Fault::Restart { keeps_disk: random.bool() },
        2 | 8 | 9 => Fault::Pause,
        3 => Fault::KillProcess,
        4 => cut_paths(Remote::All, Direction::Both),
        5 => cut_paths(Remote::Hosts, direction),
        6 => Fault::Drift,
        7 => Fault::Migrate { destination: random.bool().then(|| random.usize(..host_count)) },
        10 => Fault::StopProcess,
        11 | 12 => cut_paths(other_host, direction),
        13 => cut_paths(choose_item(random, [Remote::All, Remote::Players]), direction),
        14 => {
            let remote = choose_item(random, [Remote::All, Remote::Hosts, other_host]);
            Fault::Network(remote, direction, generate_impairment(random))
        }
        15 => Fault::GlobalNetwork(generate_impairment(random)),
        16 => Fault::ArbiterOutage,
        17 => cut_paths(Remote::Arbiter, direction),
        18 | 19 => {
            // Up to twice the timeout of a call, so that a claim lands after its sender has given up.
            let delay = sample_logarithmic(random, 30 * MILLISECOND, 4 * SECOND);
            Fault::Network(
                Remote::Arbiter,
                direction,
                Impairment { delay, ..Impairment::default() },
            )
        }
        20 => Fault::PersistentDrift,
        21 | 22 => Fault::DamageSpare(choose_item(
            random,
            [Dead, Stopped, Stale, HalfStaged, Unloadable, Corrupt],
        )),
        23 => Fault::Cordon,
        24 => Fault::Terminate,
        25 => Fault::Join,
        26 => Fault::Leave,
        27 => Fault::StallTransfers,
        28 => Fault::Abort,
        29 => Fault::CrashGateway,
        30 => Fault::PauseGateway,
        _ => Fault::StartMatch,
    };
    (fault, sample_logarithmic(random, 20 * MILLISECOND, 5 * SECOND))
}
