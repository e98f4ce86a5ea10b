//! Shards that lack CPU, so that each call of a replica is late and its messages are old.

use understudy_core::replica::HAND_OVER_PERMIT_COUNT;
use understudy_protocol::replication::TakeoverCause;
use understudy_sim::scenario::Target::{Host, Member};
use understudy_sim::scenario::{
    Copies, Direction, Fault, Impairment, PlannedFault, Remote, ShardLoad, Target, Trigger,
};
use understudy_sim::time::{MILLISECOND, SECOND};
use understudy_sim::{RecordKind, StoredRecord};

use crate::plans::{SETTLED_TIME, plan_fault};
use crate::variants::{assert_each, assert_freeze, run_choices};

/// Makes each turn of the shard of `target` wait for `wait_milliseconds`, and on average a sixth longer, for 12 s.
fn overload_shard(target: Target, wait_milliseconds: u64) -> PlannedFault {
    let min_wait = wait_milliseconds * MILLISECOND;
    let load = ShardLoad { min_wait, mean_wait: min_wait / 6, advance_duration: 0 };
    plan_fault(SETTLED_TIME, target, Fault::OverloadShard(load), 12_000)
}

#[test]
fn match_plays_although_each_call_on_each_host_is_late_by_more_than_a_lease() {
    let faults = [0, 1, 2, 3].map(|host| overload_shard(Host(host), 60));
    let outcomes = run_choices(&[Copies::Two, Copies::Three, Copies::Four], 4, &faults, |it| {
        it.matches[0].player_count = 1
    });
    assert_each(&outcomes, |it| {
        !it.takeover_causes.contains(&TakeoverCause::UnreachableForPlayers)
    });
    assert_freeze(&outcomes, 2_000);
}

#[test]
fn late_survivors_detect_the_crash_of_two_members() {
    for (crashed_indexes, late_indexes) in [([0, 1], [2, 3]), ([2, 3], [0, 1])] {
        let crashes =
            crashed_indexes.map(|it| plan_fault(SETTLED_TIME + 100, Member(it), Fault::Crash, 0));
        let faults = [late_indexes.map(|it| overload_shard(Member(it), 60)), crashes].concat();
        assert_freeze(&run_choices(&[Copies::Four], 4, &faults, |_| {}), 2_000);
    }
}

#[test]
fn late_follower_does_not_depose_a_primary_whose_messages_it_has_not_read() {
    let load =
        ShardLoad { min_wait: 50 * MILLISECOND, mean_wait: 100 * MILLISECOND, advance_duration: 0 };
    let faults = [plan_fault(SETTLED_TIME, Member(1), Fault::OverloadShard(load), 12_000)];
    let outcomes = run_choices(&[Copies::Two], 2, &faults, |_| {});
    assert_each(&outcomes, |it| it.takeover_count == 0);
}

/// The thread of the heartbeats can wait for a core while the shards run.
#[test]
fn late_primary_that_is_heard_outlasts_a_gap_in_its_heartbeats() {
    let impairment = Impairment { drops_heartbeats: true, ..Impairment::default() };
    let gap = Fault::Network(Remote::All, Direction::Outbound, impairment);
    let mut faults = [0, 1, 2, 3].map(|host| overload_shard(Host(host), 15)).to_vec();
    faults.push(plan_fault(SETTLED_TIME + 1_000, Member(0), gap, 150));
    let outcomes = run_choices(&[Copies::Four], 4, &faults, |_| {});
    assert_each(&outcomes, |it| !it.takeover_causes.contains(&TakeoverCause::HostFailed));
}

#[test]
fn takeover_and_change_of_members_wait_for_no_read_of_a_slow_arbiter() {
    let faults = [
        plan_fault(SETTLED_TIME, Host(0), Fault::DelayArbiter(1_200 * MILLISECOND), 12_000),
        plan_fault(SETTLED_TIME + 500, Member(0), Fault::Crash, 0),
        plan_fault(SETTLED_TIME + 500, Member(1), Fault::Crash, 0),
    ];
    let outcomes = run_choices(&[Copies::Four], 4, &faults, |_| {});
    assert_each(&outcomes, |it| it.takeover_causes == [TakeoverCause::HostFailed]);
    assert_freeze(&outcomes, 2_800);
}

/// The loss of a zone has this effect on the survivors.
#[test]
fn few_matches_move_when_all_hosts_become_slow_at_once() {
    const MATCH_COUNT: usize = 16;
    let faults = [0, 1, 2, 3].map(|host| PlannedFault {
        trigger: Trigger::At(4 * SECOND),
        duration: 4 * SECOND,
        ..overload_shard(Host(host), 60)
    });
    let outcomes = run_choices(&[Copies::Four], 4, &faults, |scenario| {
        scenario.matches = vec![scenario.matches[0]; MATCH_COUNT];
    });
    let counts: Vec<_> = outcomes.iter().map(|outcome| outcome.takeover_count).collect();
    assert!(counts.iter().all(|count| *count <= MATCH_COUNT as u64 / 4), "{counts:?}");
}

/// All slow primaries choose the same host, before it can report their load.
#[test]
fn host_takes_over_from_few_slow_primaries_at_a_time() {
    const MATCH_COUNT: usize = 60;
    let slow_arbiter = plan_fault(0, Host(0), Fault::DelayArbiter(100 * MILLISECOND), 0);
    let faults = [overload_shard(Host(0), 60), slow_arbiter].map(|fault| PlannedFault {
        trigger: Trigger::At(3 * SECOND),
        duration: 3 * SECOND,
        ..fault
    });
    let outcomes = run_choices(&[Copies::Two], 2, &faults, |scenario| {
        scenario.matches = vec![scenario.matches[0]; MATCH_COUNT];
    });
    for outcome in outcomes {
        let is_takeover =
            |it: &&StoredRecord| it.kind == RecordKind::Takeover && it.member_hosts[0] == 1;
        let claims = Vec::from_iter(outcome.records.iter().filter(is_takeover));
        let count_pending_claims = |time| {
            claims.iter().filter(|it| (it.requested_at..it.stored_at).contains(&time)).count()
        };
        let max_count = claims.iter().map(|it| count_pending_claims(it.requested_at)).max();
        assert_eq!(claims.len(), MATCH_COUNT / 2);
        assert!(max_count <= Some(HAND_OVER_PERMIT_COUNT), "{max_count:?} claims at a time");
    }
}

/// Neither follower has a primary, so only its own delays show that a hand-over to it gains little.
#[test]
fn match_whose_remaining_members_are_all_late_keeps_its_lease_and_rarely_moves() {
    let mut faults = [(0, 150), (1, 150), (2, 75)]
        .map(|(index, wait_milliseconds)| overload_shard(Member(index), wait_milliseconds))
        .to_vec();
    faults.push(plan_fault(SETTLED_TIME, Member(3), Fault::Crash, 0));
    let outcomes = run_choices(&[Copies::Four], 4, &faults, |it| it.matches[0].player_count = 1);
    assert_freeze(&outcomes, 2_500);
}

#[test]
fn late_follower_takes_over_from_a_primary_without_a_process() {
    let mut faults = [1, 2, 3].map(|index| overload_shard(Member(index), 110)).to_vec();
    faults.push(plan_fault(SETTLED_TIME + 1_000, Member(0), Fault::KillProcess, 0));
    assert_freeze(&run_choices(&[Copies::Four], 4, &faults, |_| {}), 2_500);
}
