//! Zones, more hosts, faults that concern several members, and losses of the arbiter's data.

use fastrand::Rng;
use understudy_protocol::records::MAX_MEMBER_COUNT;

use super::{choose_item, sample_logarithmic};
use crate::scenario::{
    Copies, Direction, FailureDomain, Fault, Impairment, MatchPlan, PlannedFault, Remote, Scenario,
    Stall, Target, Trigger,
};
use crate::time::{MILLISECOND, SECOND, Time};

/// A time at which most matches have all their copies.
const SETTLED_TIME: Time = 2 * SECOND;

/// Adds hosts, zones and up to two bursts of faults to `scenario`.
pub(super) fn extend_scenario(scenario: &mut Scenario) {
    // A third sequence, so the faults of the base scenario stay as they are.
    let random = &mut Rng::with_seed(scenario.seed.rotate_left(32) ^ 0x5a5a_5a5a);
    let cluster = &mut scenario.cluster;
    cluster.host_count = cluster.host_count.max(choose_item(random, [2, 4, 4, 5, 6, 6, 9]));
    if random.bool() {
        cluster.rack_count = random.usize(cluster.rack_count..=cluster.host_count);
    }
    cluster.zone_count = choose_item(random, [0, 0, 1, 2, 3, 3]).min(cluster.rack_count);
    for plan in &mut scenario.matches {
        plan.copies = choose_item(
            random,
            [plan.copies, plan.copies, Copies::Four, Copies::Four, Copies::Two],
        );
    }

    // In half of the scenarios the first burst meets all copies, and the other faults follow it.
    let mut time = random.u64(400 * MILLISECOND..3 * SECOND);
    if random.bool() {
        time = SETTLED_TIME + random.u64(..SECOND / 10);
        if random.bool() {
            // Only regular ticks and a short path to the players show a tick that is slightly late.
            let MatchPlan { player_count, memory_bytes, changing_bytes, .. } = scenario.matches[0];
            scenario.matches[0] = MatchPlan {
                player_count: player_count.max(1),
                memory_bytes,
                changing_bytes,
                copies: Copies::Four,
                ..MatchPlan::default()
            };
            scenario.cluster.player_latency = MILLISECOND;
        }
        let delay = time + random.u64(..2 * SECOND);
        for planned in &mut scenario.faults {
            let (Trigger::At(start) | Trigger::Stage { not_before: start, .. }) =
                &mut planned.trigger;
            *start += delay;
        }
    }
    for _ in 0..choose_item(random, [0, 1, 1, 1, 2]) {
        let duration = sample_logarithmic(random, 100 * MILLISECOND, 5 * SECOND);
        for (delay, target, fault) in generate_burst(random) {
            let trigger = Trigger::At(time + delay);
            scenario.faults.push(PlannedFault { trigger, match_index: 0, target, fault, duration });
        }
        time += sample_logarithmic(random, 10 * MILLISECOND, 4 * SECOND);
    }
    if !scenario.faults.is_empty() && random.u8(..12) == 0 {
        for _ in 0..choose_item(random, [1, 1, 1, 2]) {
            let neighbour = scenario.faults[random.usize(..scenario.faults.len())];
            let claim_count = choose_item(random, [0, 1, 2, u8::MAX]);
            let fault = Fault::ArbiterDataLoss { claim_count };
            scenario.faults.push(PlannedFault { fault, duration: 3 * SECOND, ..neighbour });
        }
    }
}

/// Returns faults with their delays from the start of the burst.
fn generate_burst(random: &mut Rng) -> Vec<(Time, Target, Fault)> {
    let mut members: [_; MAX_MEMBER_COUNT] = std::array::from_fn(Target::Member);
    let follower = members[random.usize(1..MAX_MEMBER_COUNT)];
    random.shuffle(&mut members);
    let delay = if random.bool() { 0 } else { random.u64(..100 * MILLISECOND) };
    let hit_two_members = |fault| vec![(0, members[0], fault), (delay, members[1], fault)];
    match random.u8(..13) {
        0 | 1 => hit_two_members(Fault::Crash),
        2 => hit_two_members(Fault::CrashDomain(FailureDomain::Rack)),
        3 => vec![(0, members[0], Fault::CrashDomain(FailureDomain::Zone))],
        4 | 5 => vec![(0, follower, generate_degradation(random))],
        6 => vec![(0, follower, choose_item(random, [Fault::Crash, Fault::Pause]))],
        7 => vec![(0, follower, Fault::ArbiterOutage), (delay, follower, Fault::Crash)],
        8 => vec![
            (0, follower, create_packet_loss(choose_item(random, [0.1, 0.2, 0.3]))),
            (delay, Target::Primary, Fault::Crash),
        ],
        9 => vec![(0, members[0], generate_damage(random))],
        10 => {
            let second_faults =
                [generate_damage(random), Fault::Crash, Fault::Pause, Fault::KillProcess];
            let second_fault = choose_item(random, second_faults);
            vec![(0, members[0], generate_damage(random)), (delay, members[1], second_fault)]
        }
        11 => vec![(0, members[0], Fault::KillProcess), (delay, members[1], Fault::Crash)],
        _ => vec![(0, Target::Primary, generate_degradation(random))],
    }
}

fn generate_damage(random: &mut Rng) -> Fault {
    choose_item(random, [Fault::Drift, Fault::Drift, Fault::DamageMemory, Fault::CrashProgram])
}

fn create_packet_loss(loss: f64) -> Fault {
    Fault::Network(Remote::All, Direction::Both, Impairment { loss, ..Impairment::default() })
}

/// Returns a fault under which a host is slow, but not dead.
fn generate_degradation(random: &mut Rng) -> Fault {
    let duration = sample_logarithmic(random, 5 * MILLISECOND, 200 * MILLISECOND);
    let interval = duration + sample_logarithmic(random, MILLISECOND, 200 * MILLISECOND);
    let stall = Stall { interval, duration };
    match random.u8(..4) {
        0 => Fault::Network(
            Remote::Hosts,
            Direction::Both,
            Impairment { stall: Some(stall), ..Impairment::default() },
        ),
        1 => create_packet_loss(choose_item(random, [0.02, 0.1, 0.3, 0.5])),
        2 => Fault::StarveHost(stall),
        _ => Fault::StarveProcess,
    }
}
