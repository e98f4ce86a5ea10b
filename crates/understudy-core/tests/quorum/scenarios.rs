//! One fault at a time, with the outcome and the freeze that the design promises.

use understudy_core::quorum::{Activity, End};
use understudy_protocol::records::ReconfigurationCause;
use understudy_protocol::replication::{Configuration, CpuPressure, Departure};

use crate::cluster::{Cluster, Parameters};
use crate::driver::TICK_INTERVAL;
use crate::faults::Fault;
use crate::network::{
    FAILURE_TIMEOUT, FOREVER, MILLISECOND, OVERDUE_TIMEOUT, SECOND, get_host_index,
};

/// One tick and the failure timeout, then a claim of up to 15 ms and the seal.
const TAKEOVER_FREEZE: u64 = TICK_INTERVAL + FAILURE_TIMEOUT + 20 * MILLISECOND;

/// Runs `scenario` under several seeds on a settled match, and checks that no promise is violated.
pub fn run_scenario(member_count: usize, scenario: impl Fn(&mut Cluster)) {
    for seed in 0..20 {
        println!("seed {seed}");
        let mut cluster = Cluster::new(seed, Parameters { member_count, ..Parameters::default() });
        wait_until_settled(&mut cluster, 5 * SECOND);
        cluster.run_for(2 * SECOND + seed * 7 * MILLISECOND);
        cluster.checker.send_times.drain(..cluster.checker.send_times.len() - 1);
        (cluster.snapshot_count, cluster.arbiter.write_count) = (0, 0);
        scenario(&mut cluster);
        assert_eq!(cluster.checker.violation, None);
    }
}

#[track_caller]
pub fn wait_until_settled(cluster: &mut Cluster, timeout: u64) {
    assert!(cluster.run_until(timeout, Cluster::is_settled), "{:?}", cluster.checker.violation);
}

#[track_caller]
fn assert_freeze(cluster: &Cluster, limit: u64) {
    let freeze = cluster.checker.measure_freeze(cluster.now);
    println!("freeze: {} microseconds", freeze / 1_000);
    assert!(freeze <= limit);
}

pub fn get_record(cluster: &Cluster) -> &Configuration {
    cluster.arbiter.get_configuration().unwrap()
}

/// Returns the hosts of the primary, the backup and the lazy followers.
pub fn list_hosts(cluster: &Cluster) -> Vec<usize> {
    let backup = cluster.find_primary().unwrap().node.get_backup();
    let mut members = get_record(cluster).members.clone();
    members[1..].sort_by_key(|member| Some(member.replica) != backup);
    members.iter().map(|member| get_host_index(member.host.agent)).collect()
}

/// Injects `fault` into the member at `index` of `list_hosts`, and returns its host.
pub fn inject_fault(cluster: &mut Cluster, index: usize, fault: Fault, duration: u64) -> usize {
    let host = list_hosts(cluster)[index];
    cluster.inject_fault(host, fault, duration);
    host
}

#[test]
fn last_lazy_follower_catches_up_for_an_early_takeover_only_if_the_other_has_failed() {
    for has_second_crash in [false, true] {
        run_scenario(4, |cluster| {
            let has_caught_up = |cluster: &Cluster, host: usize| {
                let replica = cluster.replicas.iter().find(|it| it.host == host).unwrap();
                let executed_step = replica.process.as_ref().unwrap().program.step;
                Some(executed_step) >= replica.node.find_last_digest_step().map(|step| step.0)
            };
            let hosts = list_hosts(cluster);
            cluster.inject_fault(hosts[0], Fault::Crash, FOREVER);
            if has_second_crash {
                cluster.inject_fault(hosts[2], Fault::Crash, FOREVER);
            }
            cluster.run_for(OVERDUE_TIMEOUT + 7 * MILLISECOND);
            assert!(has_second_crash || has_caught_up(cluster, hosts[2]));
            assert_eq!(has_caught_up(cluster, hosts[3]), has_second_crash);
        });
    }
}

#[test]
fn crash_of_the_primary_takes_one_claim_and_no_copy_before_output_resumes() {
    for member_count in [4, 3] {
        run_scenario(member_count, |cluster| {
            inject_fault(cluster, 0, Fault::Crash, FOREVER);
            cluster.run_for(SECOND);
            // Three members must first remove the old primary.
            let claim_count = if member_count == 4 { 1 } else { 2 };
            assert_freeze(cluster, TAKEOVER_FREEZE + (claim_count - 1) * 15 * MILLISECOND);
            assert_eq!(get_record(cluster).epoch.0, 2);
            wait_until_settled(cluster, 8 * SECOND);
            assert_eq!(cluster.snapshot_count, 1);
        });
    }
}

#[test]
fn any_two_members_can_crash_at_once() {
    for (member_count, first, second) in [
        (4, 0, 1),
        (4, 0, 2),
        (4, 0, 3),
        (4, 1, 2),
        (4, 1, 3),
        (4, 2, 3),
        (3, 0, 1),
        (3, 0, 2),
        (3, 1, 2),
    ] {
        run_scenario(member_count, |cluster| {
            let hosts = list_hosts(cluster);
            [first, second]
                .into_iter()
                .for_each(|index| cluster.inject_fault(hosts[index], Fault::Crash, FOREVER));
            cluster.run_for(SECOND);
            assert_freeze(cluster, TAKEOVER_FREEZE + 70 * MILLISECOND);
            wait_until_settled(cluster, 3 * SECOND);
        });
    }
}

#[test]
fn no_fault_of_one_follower_delays_a_tick_even_without_the_arbiter() {
    let faults = [
        Fault::Crash,
        Fault::Pause,
        Fault::Loss(50),
        Fault::Starvation(50 * MILLISECOND),
        Fault::ProcessBlock,
        Fault::ProcessFailure,
        Fault::FalseVerdict,
        Fault::Damage(0, 1, false),
    ];
    for (fault, index) in faults.iter().flat_map(|fault| [(fault, 1), (fault, 2), (fault, 3)]) {
        println!("{fault:?} of member {index}");
        run_scenario(4, |cluster| {
            inject_fault(cluster, 0, Fault::ArbiterOutage, 7 * SECOND);
            inject_fault(cluster, index, fault.clone(), 7 * SECOND);
            cluster.run_for(7 * SECOND);
            assert_freeze(cluster, TICK_INTERVAL + 5 * MILLISECOND);
            wait_until_settled(cluster, 8 * SECOND);
            assert_eq!(get_record(cluster).epoch.0, 1);
        });
    }
}

#[test]
fn a_paused_member_rejoins_from_the_log() {
    for (index, duration, expected_write_count) in
        [(0, 2 * SECOND, 1), (1, 2 * SECOND, 0), (2, 10 * SECOND, 2)]
    {
        run_scenario(4, |cluster| {
            (0..7).for_each(|host| cluster.network.hosts[host].is_cordoned = true);
            inject_fault(cluster, index, Fault::Pause, duration);
            cluster.run_for(duration);
            wait_until_settled(cluster, SECOND / 2);
            assert_eq!(
                (cluster.snapshot_count, cluster.arbiter.write_count),
                (0, expected_write_count)
            );
        });
    }
}

#[test]
fn a_false_verdict_during_an_outage_of_the_arbiter_costs_nothing() {
    for index in [0, 1] {
        run_scenario(2, |cluster| {
            inject_fault(cluster, 0, Fault::ArbiterOutage, 2 * SECOND);
            inject_fault(cluster, index, Fault::FalseVerdict, SECOND);
            cluster.run_for(4 * SECOND);
            assert_freeze(cluster, TICK_INTERVAL + MILLISECOND);
            assert_eq!(cluster.arbiter.write_count, 0);
        });
    }
}

#[test]
fn a_takeover_is_quick_although_a_survivor_loses_packets() {
    run_scenario(4, |cluster| {
        inject_fault(cluster, 1, Fault::Loss(30), 5 * SECOND);
        inject_fault(cluster, 0, Fault::Crash, FOREVER);
        cluster.run_for(5 * SECOND);
        assert_freeze(cluster, 500 * MILLISECOND);
    });
}

#[test]
fn a_slow_or_hung_primary_hands_over() {
    for fault in [
        Fault::Starvation(80 * MILLISECOND),
        Fault::Loss(70),
        Fault::ProcessBlock,
        Fault::ProcessFailure,
    ] {
        println!("{fault:?}");
        run_scenario(4, |cluster| {
            let host = inject_fault(cluster, 0, fault.clone(), FOREVER);
            cluster.run_for(3 * SECOND);
            assert_ne!(list_hosts(cluster)[0], host);
            assert_eq!(get_record(cluster).epoch.0, 2);
            assert_freeze(cluster, 500 * MILLISECOND);
        });
    }
}

#[test]
fn among_busy_hosts_only_a_very_slow_primary_hands_over() {
    for (delay, expected_epoch) in [(30 * MILLISECOND, 1), (120 * MILLISECOND, 2)] {
        run_scenario(4, |cluster| {
            cluster.cpu_pressure = CpuPressure::Busy;
            inject_fault(cluster, 0, Fault::Starvation(delay), FOREVER);
            cluster.run_for(5 * SECOND);
            assert_eq!(get_record(cluster).epoch.0, expected_epoch);
            assert_freeze(cluster, 500 * MILLISECOND);
        });
    }
}

#[test]
fn a_primary_stays_if_all_hosts_are_equally_slow() {
    run_scenario(4, |cluster| {
        (0..7).for_each(|host| {
            cluster.inject_fault(host, Fault::Starvation(30 * MILLISECOND), FOREVER)
        });
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.arbiter.write_count, 0);
    });
}

#[test]
fn a_member_moves_to_the_named_host_within_one_late_tick() {
    for (member_count, index) in [(4, 0), (4, 1), (4, 3), (3, 0), (2, 0), (2, 1)] {
        run_scenario(member_count, |cluster| {
            let target = (0..).find(|host| !list_hosts(cluster).contains(host)).unwrap();
            let departure = Departure::Migration(Some(format!("host-{target}")));
            let host = inject_fault(cluster, index, Fault::Departure(departure), 0);
            cluster.run_for(2 * SECOND);
            wait_until_settled(cluster, 0);
            assert!(list_hosts(cluster).contains(&target) && !list_hosts(cluster).contains(&host));
            assert_eq!(
                (get_record(cluster).cause, cluster.snapshot_count),
                (ReconfigurationCause::Migration, 1)
            );
            assert_freeze(cluster, 50 * MILLISECOND);
        });
    }
}

#[test]
fn a_drain_without_a_free_host_shrinks_the_match_to_two_members_at_least() {
    run_scenario(4, |cluster| {
        (0..7).for_each(|host| cluster.network.hosts[host].is_cordoned = true);
        for expected_count in [3, 2, 2] {
            inject_fault(cluster, 0, Fault::Departure(Departure::Drain), 0);
            cluster.run_for(2 * SECOND);
            assert_eq!(
                (cluster.replicas.len(), get_record(cluster).members.len()),
                (expected_count, expected_count)
            );
        }
        assert_freeze(cluster, 50 * MILLISECOND);
    });
}

#[test]
fn a_damaged_primary_loses_although_the_deciding_member_pauses_for_14_seconds() {
    for slice in [0, 2] {
        run_scenario(3, |cluster| {
            cluster.checker.expects_intact_output = true;
            inject_fault(cluster, 2, Fault::Pause, 14 * SECOND);
            (0..7).for_each(|host| cluster.network.hosts[host].is_cordoned = true);
            inject_fault(cluster, 0, Fault::Damage(slice, 1, false), 0);
            cluster.run_for(16 * SECOND);
            wait_until_settled(cluster, 10 * SECOND);
            let counts = get_record(cluster).counts;
            assert!(counts.drift_count > 0 && counts.undecided_count == 0, "{counts:?}");
        });
    }
}

#[test]
fn one_result_against_one_is_recorded_as_undecided_before_any_release() {
    for (index, is_fatal, expected_epoch) in [(0, false, 1), (1, false, 1), (0, true, 2)] {
        run_scenario(2, |cluster| {
            inject_fault(cluster, 0, Fault::ArbiterOutage, SECOND);
            inject_fault(cluster, index, Fault::Damage(0, 1, is_fatal), 0);
            cluster.run_for(SECOND);
            assert!(cluster.checker.send_times.len() <= 2 && cluster.snapshot_count == 0);
            wait_until_settled(cluster, 3 * SECOND);
            let record = get_record(cluster);
            assert_eq!((record.counts.undecided_count, record.epoch.0), (1, expected_epoch));
        });
    }
}

#[test]
fn a_preemption_takes_one_foreground_copy_and_no_claim_before_output_resumes() {
    run_scenario(4, |cluster| {
        inject_fault(cluster, 0, Fault::ArbiterOutage, SECOND);
        inject_fault(cluster, 0, Fault::Preemption, 0);
        cluster.run_for(SECOND);
        // The copy takes up to 40 ms.
        assert_freeze(cluster, TICK_INTERVAL + 42 * MILLISECOND);
        wait_until_settled(cluster, 3 * SECOND);
        let counts = get_record(cluster).counts;
        assert_eq!(
            (counts.preemption_count, counts.undecided_count, cluster.snapshot_count),
            (1, 0, 3)
        );
    });
}

#[test]
fn the_primary_restores_a_lost_record_in_a_new_generation() {
    run_scenario(4, |cluster| {
        inject_fault(cluster, 3, Fault::Crash, FOREVER);
        inject_fault(cluster, 0, Fault::ArbiterDataLoss, 0);
        cluster.run_for(SECOND);
        assert_eq!(get_record(cluster).epoch.get_generation(), 1);
        assert_freeze(cluster, TICK_INTERVAL + 5 * MILLISECOND);
        inject_fault(cluster, 0, Fault::Crash, FOREVER);
        cluster.run_for(SECOND);
        wait_until_settled(cluster, 3 * SECOND);
    });
}

#[test]
fn followers_never_claim_on_an_arbiter_that_has_lost_the_record() {
    run_scenario(4, |cluster| {
        let host = inject_fault(cluster, 0, Fault::Crash, FOREVER);
        cluster.inject_fault(host, Fault::ArbiterDataLoss, 0);
        cluster.run_for(20 * SECOND);
        assert!(cluster.arbiter.record.is_none());
        let is_suspecting = |activity| matches!(activity, Activity::Suspecting(_));
        assert_eq!(
            cluster.replicas.iter().filter(|it| is_suspecting(it.node.get_activity())).count(),
            3
        );
    });
}

#[test]
fn each_end_is_recorded_and_completes_all_replicas() {
    type Case = (&'static [usize], u64, Option<(usize, Fault)>, fn(End) -> bool);
    // The members that crash and for how long, a further fault, and the expected end.
    let cases: [Case; 5] = [
        (&[], 0, Some((0, Fault::Exit)), |end| matches!(end, End::Exit(_))),
        (&[], 0, Some((0, Fault::Stop)), |end| matches!(end, End::Stop(_))),
        (&[0], FOREVER, Some((2, Fault::Stop)), |end| matches!(end, End::Stop(_))),
        (&[0, 1, 2], FOREVER, Some((3, Fault::Stop)), |end| end == End::ForcedStop),
        (&[0, 1, 2], SECOND, None, |end| end == End::Loss),
    ];
    for (crashed_indexes, duration, fault, is_expected) in cases {
        run_scenario(4, |cluster| {
            let hosts = list_hosts(cluster);
            crashed_indexes
                .iter()
                .for_each(|index| cluster.inject_fault(hosts[*index], Fault::Crash, duration));
            fault
                .iter()
                .for_each(|(index, fault)| cluster.inject_fault(hosts[*index], fault.clone(), 0));
            assert!(cluster.run_until(12 * SECOND, |cluster| cluster.replicas.is_empty()));
            assert!(is_expected(cluster.get_end().unwrap()), "{:?}", cluster.get_end());
        });
    }
}

#[test]
fn a_primary_that_alone_survives_of_four_resumes_after_a_copy() {
    run_scenario(4, |cluster| {
        list_hosts(cluster)[1..]
            .iter()
            .for_each(|host| cluster.inject_fault(*host, Fault::Crash, FOREVER));
        cluster.run_for(SECOND);
        wait_until_settled(cluster, 3 * SECOND);
        assert_freeze(cluster, 200 * MILLISECOND);
    });
}

/// Pauses a lazy follower until the others have discarded records that it lacks, and returns its host.
fn leave_follower_behind(cluster: &mut Cluster) -> usize {
    inject_fault(cluster, 0, Fault::ArbiterOutage, 4 * SECOND);
    let host = inject_fault(cluster, 3, Fault::Pause, 4 * SECOND);
    cluster.parameters.max_record_bytes = 1 << 20;
    cluster.run_for(4 * SECOND - MILLISECOND);
    cluster.parameters.max_record_bytes = 0;
    (0..7).for_each(|host| cluster.network.hosts[host].is_cordoned = true);
    host
}

#[test]
fn a_follower_that_lacks_discarded_records_gets_a_snapshot_even_if_it_claims() {
    for does_claim in [false, true] {
        let mut cluster = Cluster::new(1, Parameters::default());
        wait_until_settled(&mut cluster, 5 * SECOND);
        let host = leave_follower_behind(&mut cluster);
        cluster.snapshot_count = 0;
        if does_claim {
            cluster.inject_fault(host, Fault::Takeover, 0);
        }
        cluster.run_for(SECOND);
        wait_until_settled(&mut cluster, 5 * SECOND);
        // A claimant that cannot fetch the log asks its source to take over.
        let expected_epoch = if does_claim { 3 } else { 1 };
        assert_eq!((cluster.snapshot_count, get_record(&cluster).epoch.0), (1, expected_epoch));
        assert_eq!(cluster.checker.violation, None);
    }
}

#[test]
fn lazy_followers_do_not_wait_for_their_batch_while_the_driver_requests_execution() {
    run_scenario(4, |cluster| {
        let measure_lag = |cluster: &mut Cluster| {
            let sample_lag = |_| {
                cluster.run_for(10 * MILLISECOND);
                let steps =
                    cluster.replicas.iter().map(|it| it.node.get_released_step().get_step());
                steps.min().map(|step| {
                    (cluster.now, step, cluster.find_primary().unwrap().node.get_last_step())
                })
            };
            // The time since the primary last had the step of the slowest follower.
            let samples: Vec<_> = (0..100).filter_map(sample_lag).collect();
            let lags = samples.iter().filter_map(|(now, step, _)| {
                Some(now - samples.iter().find(|(_, _, last_step)| last_step > step)?.0.min(*now))
            });
            lags.max().unwrap()
        };
        let batch_lag = measure_lag(cluster);
        cluster.replicas.iter_mut().for_each(|it| it.node.set_execution_request(true));
        cluster.run_for(200 * MILLISECOND);
        let requested_lag = measure_lag(cluster);
        // The deferred follower gets the log every 100 ms, with a digest entry.
        assert!(
            requested_lag <= 140 * MILLISECOND && batch_lag > 140 * MILLISECOND,
            "{requested_lag}, {batch_lag}"
        );
    });
}

#[test]
fn the_primary_can_crash_while_it_repairs_the_only_follower_that_could_continue() {
    for fault in [Fault::Preemption, Fault::Damage(2, 1, false)] {
        run_scenario(2, |cluster| {
            inject_fault(cluster, 1, fault.clone(), 0);
            while cluster.find_primary().unwrap().node.get_copy_request().is_none() {
                assert!(cluster.now < 10 * SECOND);
                cluster.run_for(MILLISECOND);
            }
            cluster.run_for(3 * MILLISECOND);
            inject_fault(cluster, 0, Fault::Crash, FOREVER);
            cluster.run_for(SECOND);
            assert_freeze(cluster, 300 * MILLISECOND);
            wait_until_settled(cluster, 20 * SECOND);
        });
    }
}

#[test]
fn a_vote_on_a_preemption_does_not_wait_for_dead_members() {
    for (member_count, crash_count) in [(2, 1), (3, 1), (4, 2)] {
        for first_index in [0, 1] {
            run_scenario(member_count, |cluster| {
                for &host in &list_hosts(cluster)[first_index..][..crash_count] {
                    cluster.inject_fault(host, Fault::Crash, FOREVER);
                }
                cluster.inject_fault(0, Fault::Preemption, 0);
                cluster.run_for(2 * SECOND);
                assert_eq!(cluster.next_operation, None);
                assert_freeze(cluster, 300 * MILLISECOND);
            });
        }
    }
}

#[test]
fn a_follower_does_not_depose_a_primary_that_the_other_follower_hears() {
    run_scenario(3, |cluster| {
        let hosts = list_hosts(cluster);
        // The primary cannot remove that follower, and a hand-over does not reach the other.
        cluster.inject_fault(hosts[0], Fault::Cut(1 << hosts[2], 1 << hosts[2]), 3 * SECOND);
        hosts[..2].iter().for_each(|it| cluster.inject_fault(*it, Fault::ArbiterCut, 3 * SECOND));
        cluster.run_for(2_900 * MILLISECOND);
        assert_eq!(get_record(cluster).epoch.0, 1);
    });
}

#[test]
fn two_members_in_a_partition_do_not_keep_deposing_each_other() {
    run_scenario(2, |cluster| {
        cluster.parameters.min_copy_duration = 700 * MILLISECOND;
        let hosts = list_hosts(cluster);
        cluster.inject_fault(hosts[0], Fault::Cut(1 << hosts[1], 1 << hosts[1]), 5 * SECOND);
        cluster.run_for(5 * SECOND);
        println!("epoch {}", get_record(cluster).epoch);
        assert_freeze(cluster, 1_200 * MILLISECOND);
        assert!(get_record(cluster).epoch.0 <= 3);
    });
}

#[test]
fn two_drains_leave_three_members_if_one_host_is_free() {
    run_scenario(4, |cluster| {
        let hosts = list_hosts(cluster);
        let free_host = (0..).find(|host| !hosts.contains(host)).unwrap();
        (0..7).for_each(|host| cluster.network.hosts[host].is_cordoned = host != free_host);
        for &host in &hosts[2..] {
            cluster.inject_fault(host, Fault::Departure(Departure::Drain), 0);
        }
        for _ in 0..3_000 {
            cluster.run_for(MILLISECOND);
            assert!(get_record(cluster).members.len() >= 3);
        }
        assert_eq!(list_hosts(cluster).len(), cluster.replicas.len());
        assert!(hosts[2..].iter().all(|host| !list_hosts(cluster).contains(host)));
    });
}

#[test]
fn the_only_surviving_follower_stays_although_its_host_evicts_it() {
    run_scenario(4, |cluster| {
        (0..7).for_each(|host| cluster.network.hosts[host].is_cordoned = true);
        let hosts = list_hosts(cluster);
        cluster.inject_fault(hosts[0], Fault::ArbiterOutage, 500 * MILLISECOND);
        cluster.inject_fault(hosts[3], Fault::Departure(Departure::Eviction), 0);
        hosts[1..3].iter().for_each(|host| cluster.inject_fault(*host, Fault::Crash, FOREVER));
        cluster.run_for(3 * SECOND);
        assert_freeze(cluster, SECOND);
    });
}

/// Pauses two followers briefly in an outage of the arbiter that lasts for 3 s more, and returns the hosts.
fn pause_followers_in_outage(cluster: &mut Cluster) -> Vec<usize> {
    let hosts = list_hosts(cluster);
    cluster.inject_fault(0, Fault::ArbiterOutage, 5 * SECOND);
    cluster.run_for(SECOND);
    hosts[2..].iter().for_each(|host| cluster.inject_fault(*host, Fault::Pause, 300 * MILLISECOND));
    cluster.run_for(SECOND);
    hosts
}

#[test]
fn a_pause_of_followers_in_an_outage_of_the_arbiter_leaves_no_claim_for_fewer_members() {
    for member_count in [3, 4] {
        run_scenario(member_count, |cluster| {
            pause_followers_in_outage(cluster);
            cluster.run_for(5 * SECOND);
            assert_eq!(cluster.arbiter.write_count, 0);
        });
    }
}

#[test]
fn the_backup_can_crash_after_a_pause_of_the_other_followers_in_an_outage_of_the_arbiter() {
    run_scenario(4, |cluster| {
        let hosts = pause_followers_in_outage(cluster);
        cluster.inject_fault(hosts[1], Fault::Crash, FOREVER);
        cluster.run_for(2 * SECOND);
        assert_freeze(cluster, 400 * MILLISECOND);
    });
}

#[test]
fn the_only_follower_keeps_a_blocked_process_until_its_copy_is_complete() {
    run_scenario(2, |cluster| {
        (0..7).for_each(|host| cluster.network.hosts[host].is_cordoned = true);
        cluster.parameters.min_copy_duration = SECOND;
        inject_fault(cluster, 1, Fault::ProcessBlock, 700 * MILLISECOND);
        cluster.run_for(650 * MILLISECOND);
        assert!(cluster.find_primary().unwrap().node.get_copy_request().is_some());
        inject_fault(cluster, 0, Fault::Crash, FOREVER);
        (0..7).for_each(|host| cluster.network.hosts[host].is_cordoned = false);
        wait_until_settled(cluster, 3 * SECOND);
    });
}

#[test]
fn a_primary_whose_process_fails_in_a_partition_does_not_discard_the_process_of_its_rival() {
    for heal_delay in [20, 500, 900].map(|it| it * MILLISECOND) {
        run_scenario(2, |cluster| {
            (0..7).for_each(|host| cluster.network.hosts[host].is_cordoned = true);
            let hosts = list_hosts(cluster);
            cluster.inject_fault(hosts[0], Fault::Cut(1 << hosts[1], 1 << hosts[1]), FOREVER);
            assert!(cluster.run_until(5 * SECOND, |cluster| get_record(cluster).epoch.0 == 3));
            cluster.run_for(100 * MILLISECOND);
            cluster.inject_fault(hosts[0], Fault::ProcessFailure, 0);
            cluster.run_for(heal_delay);
            cluster.network.cuts.iter_mut().flatten().for_each(|cut| cut.end = cluster.now);
            wait_until_settled(cluster, 3 * SECOND);
        });
    }
}
