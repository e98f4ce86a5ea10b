//! Checks the analysis on constructed recordings.

use std::time::Duration;

use understudy_operator::api::Failover;
use understudy_protocol::ids::Epoch;
use understudy_protocol::records::ReconfigurationCause;
use understudy_protocol::time::WallTime;

use super::Report;
use super::balance::{BalanceSample, HostLoad};
use super::declared::{DeclaredFault, attribute_losses};
use super::distribution::Distribution;
use super::inference::{attribute_second_deaths, infer_faults};
use super::lateness::LatenessReport;
use crate::history::latency::Measurements;
use crate::history::timeline::Stall;
use crate::history::violation::ViolationKind;
use crate::recording::{
    AffectedMatch, FailureKind, FaultRecord, HostRecording, MatchRecording, MemberLoss, Members,
    Recording, StagingSample,
};

fn get_time(milliseconds: u64) -> WallTime {
    WallTime(0) + Duration::from_millis(milliseconds)
}

/// Returns a match that is played for a minute, with a new epoch after each `(start, end)` stall.
fn create_match(name: &str, stalls: &[(u64, Option<u64>)]) -> MatchRecording {
    let mut recorded = MatchRecording { name: name.into(), ..MatchRecording::default() };
    let timeline = &mut recorded.timeline;
    timeline.add_tick(1, get_time(1));
    timeline.add_tick(1800, get_time(60_000));
    for (epoch, &(start, end)) in (1..).zip(stalls) {
        timeline.add_delivery(Epoch(epoch), start as u32, get_time(start), get_time(start));
        timeline.add_gap(Stall { started_at: get_time(start), ended_at: end.map(get_time) });
        if let Some(end) = end {
            timeline.add_delivery(Epoch(epoch + 1), end as u32, get_time(end), get_time(end));
        }
    }
    recorded
}

fn create_recording(matches: Vec<MatchRecording>, faults: Vec<FaultRecord>) -> Recording {
    let mut recording =
        Recording { ended_at: get_time(60_000), matches, faults, ..Recording::default() };
    recording.measurements.update_latency.add_sample(Duration::from_millis(1));
    recording
}

fn create_fault(start: u64, name: &str) -> FaultRecord {
    FaultRecord {
        started_at: get_time(start),
        ended_at: get_time(start + 10_000),
        affected_matches: vec![AffectedMatch { name: name.into(), epoch: Epoch(1), loss: None }],
        ..FaultRecord::default()
    }
}

fn find_violations(recorded: MatchRecording, fault: FaultRecord) -> Vec<ViolationKind> {
    let mut report = Report::default();
    report.add_recording(create_recording(vec![recorded], vec![fault]));
    assert_eq!(report.has_passed(), report.verdict.violations.is_empty());
    report.verdict.violations.counts.into_keys().collect()
}

#[test]
fn percentiles_use_the_nearest_rank() {
    let distribution = Distribution::summarize_samples((1..=200).map(f64::from));
    assert_eq!(
        (distribution.p50_ms.0, distribution.p99_ms.0, distribution.max_ms.0),
        (100.0, 198.0, 200.0)
    );
}

#[test]
fn control_windows_precede_the_first_fault_and_have_equal_length() {
    let summarize_control = |first_fault_start| {
        let stalls = [(5000, Some(5400)), (15_000, Some(15_080)), (19_990, Some(20_200))];
        let faults = vec![create_fault(first_fault_start, "a"), create_fault(40_000, "a")];
        let recording = create_recording(vec![create_match("a", &stalls)], faults);
        Report::default().add_recording(recording).control
    };
    let control = summarize_control(20_000);
    assert_eq!((control.count, control.max_ms.0), (2, 80.0));
    assert_eq!(summarize_control(5010).count, 0);
}

#[test]
fn run_without_updates_fails() {
    assert!(!Report::default().has_passed());
}

#[test]
fn recovery_limit_counts_from_when_its_conditions_hold() {
    let count_violations = |start, end| {
        let mut recording =
            create_recording(vec![create_match("a", &[(1000, Some(9000))])], Vec::new());
        recording.blocked_intervals.push((get_time(start), get_time(end)));
        let mut report = Report::default();
        report.add_recording(recording);
        report.verdict.violations.count_violations("P5")
    };
    assert_eq!(count_violations(0, 500), 1);
    assert_eq!(count_violations(1000, 5900), 1);
    assert_eq!(count_violations(4500, 8000), 1);
    assert_eq!(count_violations(1000, 6100), 0);
}

#[test]
fn detects_output_while_the_primary_is_stopped() {
    let stop_at = |start| FaultRecord {
        stopped_until: Some(get_time(start + 2000)),
        ..create_fault(start, "a")
    };
    let recorded = || create_match("a", &[(5000, Some(5200))]);
    assert_eq!(find_violations(recorded(), stop_at(5010)), []);
    assert_eq!(find_violations(recorded(), stop_at(4900)), [ViolationKind::UnprotectedOutput]);
    assert_eq!(find_violations(recorded(), stop_at(1000)), [ViolationKind::UnprotectedOutput]);
}

#[test]
fn merged_files_give_the_failures_and_an_infinite_freeze() {
    let directory = tempfile::tempdir().unwrap();
    let shares = [
        vec![
            create_match("a", &[(1000, Some(1200)), (20_000, Some(20_300))]),
            create_match("b", &[]),
        ],
        vec![create_match("c", &[(1020, Some(1270))]), create_match("d", &[(20_010, None)])],
    ];
    let mut merged = Recording::default();
    for matches in shares {
        let path = directory.path().join("share.json");
        create_recording(matches, Vec::new()).write_file(&path).unwrap();
        merged.merge_recording(Recording::read_file(&path).unwrap()).unwrap();
    }
    let error = merged.clone().merge_recording(merged.clone()).unwrap_err();
    assert_eq!(error.to_string(), "match a is in two recordings");

    merged.faults = infer_faults(&merged);
    let mut report = Report::default();
    let freeze = report.add_recording(merged);

    assert_eq!(freeze.failures.len(), 2);
    assert_eq!((freeze.affected.count, freeze.affected.p50_ms.0), (4, 250.0));
    assert_eq!((freeze.unaffected.count, freeze.unaffected.max_ms.0), (4, 36.0));
    assert!(!report.has_passed());
    report.write_files(directory.path()).unwrap();
    let json: serde_json::Value =
        serde_json::from_slice(&std::fs::read(directory.path().join("report.json")).unwrap())
            .unwrap();
    assert_eq!(json["freeze"]["affected"]["max_ms"], "infinite");
    assert!(
        std::fs::read_to_string(directory.path().join("gaps.svg")).unwrap().contains("<circle")
    );
}

#[test]
fn compacted_file_is_small_and_keeps_the_freeze_of_every_aligned_window() {
    const MATCH_COUNT: usize = 100;
    let mut random = fastrand::Rng::with_seed(1);
    let create_saturated_match = |index| {
        let mut recorded = create_match(&format!("match-{index}"), &[]);
        let mut started_at = get_time(0);
        while started_at < get_time(120_000) {
            let ended_at = started_at + Duration::from_micros(random.u64(40_000..150_000));
            recorded.timeline.add_gap(Stall { started_at, ended_at: Some(ended_at) });
            started_at = ended_at;
        }
        recorded.timeline.add_gap(Stall { started_at, ended_at: Some(get_time(123_300)) });
        recorded.timeline.add_gap(Stall { started_at: get_time(124_000), ended_at: None });
        recorded
    };
    let original =
        create_recording((0..MATCH_COUNT).map(create_saturated_match).collect(), Vec::new());
    let mut compacted = original.clone();
    compacted.compact_recording(Duration::from_secs(5));
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join(compacted.get_file_name());
    compacted.write_file(&path).unwrap();
    let loaded = Recording::read_file(&path).unwrap();

    let byte_count = path.metadata().unwrap().len() as usize;
    assert!(byte_count < 150 * MATCH_COUNT, "the file has {byte_count} bytes");
    for (original, loaded) in original.matches.iter().zip(&loaded.matches) {
        for start in (0..115_000).step_by(5000) {
            let [expected, actual] = [original, loaded].map(|recorded| {
                recorded.timeline.compute_freeze(get_time(start), get_time(start + 5000)).unwrap()
            });
            // Rounding may move a stall that ends within 1 ms of the boundary.
            let is_at_boundary = original.timeline.stalls.iter().any(|stall| {
                stall
                    .ended_at
                    .is_some_and(|end| (get_time(start)..get_time(start + 1)).contains(&end))
            });
            assert!(is_at_boundary || (expected..expected + 0.11).contains(&actual), "{start}");
        }
    }
    let mut report = Report::default();
    report.check_recording(&loaded);
    assert_eq!(report.verdict.violations.count_violations("P5"), 2 * MATCH_COUNT as u64);
}

#[test]
fn compaction_keeps_a_short_stall_at_an_epoch_change() {
    let mut timeline = create_match("a", &[(1000, Some(1100))]).timeline;
    for (start, end) in [(2000, 2200), (3000, 3150)] {
        timeline.add_gap(Stall { started_at: get_time(start), ended_at: Some(get_time(end)) });
    }
    timeline.compact_stalls(Duration::from_secs(5));
    let lengths: Vec<_> = timeline.stalls.iter().map(Stall::get_milliseconds).collect();
    assert_eq!(lengths, [100.0, 200.0]);
}

#[test]
fn declared_faults_explain_only_the_losses_on_their_hosts() {
    let create_hosted_match = |name, host: &str, start, end| MatchRecording {
        initial_members: Some(Members { epoch: Epoch(1), hosts: [host.into(), "other".into()] }),
        ..create_match(name, &[(start, Some(end))])
    };
    let matches = vec![
        create_hosted_match("failed", "host-1", 9980, 10_280),
        create_hosted_match("bystander", "host-2", 10_100, 10_200),
        create_hosted_match("paused", "host-2", 19_990, 20_700),
    ];
    let mut recording = create_recording(matches, Vec::new());
    for (host, rack, unstaged_seconds) in [("host-1", "rack-1", 0..0), ("host-2", "rack-2", 11..14)]
    {
        let create_sample = |second: u64| StagingSample {
            sampled_at: get_time(second * 1000),
            staged_count: 1,
            unstaged_count: (unstaged_seconds.contains(&second) || second == 21).into(),
            underreplicated_count: None,
        };
        let samples = (0..60).map(create_sample).collect();
        recording.hosts.insert(host.into(), HostRecording { rack: rack.into(), samples });
    }
    let declare_fault = |time, name: &str| {
        [DeclaredFault { started_at: get_time(time), names: vec![name.into()], kind: None }]
    };

    let notes = attribute_losses(
        &mut recording,
        &declare_fault(10_000, "rack-1"),
        &declare_fault(20_000, "host-2"),
    );
    assert!(notes.unwrap()[0].starts_with("1 further losses"));
    let freeze = Report::default().add_recording(recording.clone());
    assert_eq!((freeze.affected.count, freeze.affected.max_ms.0), (1, 300.0));
    assert_eq!((freeze.unaffected.count, freeze.unaffected.max_ms.0), (2, 100.0));
    assert_eq!((freeze.paused.count, freeze.paused.max_ms.0), (1, 710.0));
    assert_eq!(freeze.failures[0].restaging_seconds, Some(4.0));

    // The dead members are removed from second 14 on, and the last is replaced in second 19.
    for (second, sample) in
        recording.hosts.get_mut("host-2").unwrap().samples.iter_mut().enumerate()
    {
        sample.underreplicated_count = Some((14..19).contains(&second).into());
    }
    attribute_losses(&mut recording, &declare_fault(10_000, "rack-1"), &[]).unwrap();
    assert_eq!(recording.faults[0].restaging_time, Some(Duration::from_secs(9)));

    attribute_losses(&mut recording, &declare_fault(40_000, "rack-1"), &[]).unwrap();
    assert_eq!(recording.problems, ["no match lost a member at the failure 40.0 rack-1"]);
}

fn list_targets(report: &Report) -> Vec<(&str, f64, f64)> {
    report.targets.iter().map(|it| (it.name.as_str(), it.value.round(), it.limit)).collect()
}

#[test]
fn each_kind_of_failure_has_its_targets_with_the_excess_of_the_control() {
    let evaluate_freeze = |control_gap: u64| {
        let matches = vec![
            create_match("a", &[(10_000, Some(10_110))]),
            create_match("b", &[(30_000, Some(30_300))]),
        ];
        let faults = vec![
            FaultRecord { kind: Some(FailureKind::Host), ..create_fault(10_010, "a") },
            FaultRecord { kind: Some(FailureKind::EtcdLeader), ..create_fault(30_010, "b") },
        ];
        // The second gap is after the two windows of 10 s.
        let control_gaps = [(15_000, Some(15_000 + control_gap)), (25_000, Some(25_900))];
        let mut report = Report::default();
        report.add_recording(create_recording(matches, faults));
        report.add_control(&create_recording(vec![create_match("a", &control_gaps)], Vec::new()));
        report.add_freeze_targets(None, |_| true);
        report
    };
    assert_eq!(
        list_targets(&evaluate_freeze(55)),
        [
            ("T2 host: lost primary p99 (ms)", 110.0, 85.0),
            ("T2 host: lost primary max (ms)", 110.0, 115.0),
            ("T5 host: unaffected p99 (ms)", 36.0, 60.0),
            ("T4 etcd leader: lost primary p99 (ms)", 300.0, 315.0),
            ("T4 etcd leader: lost primary max (ms)", 300.0, 1015.0),
            ("T5 etcd leader: unaffected p99 (ms)", 36.0, 60.0),
        ]
    );
    let first_target = &evaluate_freeze(38).targets[0];
    assert_eq!((first_target.limit, first_target.is_met), (70.0, false));
}

/// The end of the stall of a match, and the fields of its `MemberLoss`.
type MatchLoss = (Option<u64>, (usize, usize, bool));

/// Returns the report of one failure of `kind`.
fn evaluate_losses(kind: FailureKind, matches: &[MatchLoss]) -> Report {
    let (mut fault, mut recorded_matches) = (create_fault(10_010, ""), Vec::new());
    (fault.kind, fault.affected_matches) = (Some(kind), Vec::new());
    for (index, &(end, (member_count, lost_count, has_lost_primary))) in matches.iter().enumerate()
    {
        let (name, loss) =
            (index.to_string(), MemberLoss { member_count, lost_count, has_lost_primary });
        recorded_matches.push(create_match(&name, &[(10_000, end)]));
        fault.affected_matches.push(AffectedMatch { name, epoch: Epoch(1), loss: Some(loss) });
    }
    let mut report = Report::default();
    report.add_recording(create_recording(recorded_matches, vec![fault]));
    report.add_freeze_targets(None, |_| true);
    report
}

#[test]
fn matches_that_lost_a_follower_do_not_dilute_those_that_lost_their_primary() {
    let mut matches = vec![(Some(10_040), (4, 1, false)); 200];
    matches.push((Some(10_090), (4, 1, true)));
    let report = evaluate_losses(FailureKind::Host, &matches);
    assert_eq!(
        list_targets(&report),
        [
            ("T2 host: lost primary p99 (ms)", 90.0, 70.0),
            ("T2 host: lost primary max (ms)", 90.0, 100.0),
            ("T5 host: lost follower p99 (ms)", 40.0, 45.0),
        ]
    );
    assert!(!report.to_string().contains("P6"), "{report}");
}

#[test]
fn match_that_never_resumes_is_infinite_and_violates_p6_only_with_a_third_member() {
    let report = evaluate_losses(
        FailureKind::Zone,
        &[
            (None, (4, 2, true)),
            (None, (4, 3, true)),
            (None, (2, 2, true)),
            (Some(10_200), (3, 2, false)),
        ],
    );
    assert_eq!(
        list_targets(&report),
        [
            ("T13 zone: lost primary p99 (ms)", f64::INFINITY, 500.0),
            ("T13 zone: lost follower p99 (ms)", 200.0, 500.0),
            ("T13 zone: freeze max of any match (ms)", f64::INFINITY, 3000.0),
            ("T13 zone: lost matches of 3 or 4 members", 2.0, 0.0),
        ]
    );
    let verdict = &report.verdict;
    assert_eq!((verdict.violations.count_violations("P6"), verdict.double_failure_count), (1, 2));
}

#[test]
fn lost_match_is_not_counted_in_the_failures_of_a_later_cluster() {
    let mut lost = create_match("lost", &[(10_000, None)]);
    lost.timeline.observed_until = Some(get_time(20_000));
    let matches = vec![lost, create_match("later", &[(30_000, Some(30_100))])];
    let faults = vec![create_fault(10_010, "lost"), create_fault(30_010, "later")];
    let freeze = Report::default().add_recording(create_recording(matches, faults));
    assert_eq!((freeze.roles.lost_match_count, freeze.failures[1].unaffected.count), (1, 0));
}

#[test]
fn lateness_is_the_increase_of_the_p99_and_infinite_without_output() {
    let create_measurements = |milliseconds| {
        let mut measurements = Measurements::default();
        measurements.update_latency.add_sample(Duration::from_millis(milliseconds));
        measurements
    };
    for (during_fault, expected) in
        [(create_measurements(22), 20.0), (Measurements::default(), f64::INFINITY)]
    {
        let mut report = Report::default();
        report.add_lateness(LatenessReport::new(&create_measurements(2), &during_fault));
        let name = "T8 further lateness of tick updates p99 (ms)";
        assert_eq!(list_targets(&report), [(name, expected, 5.0)]);
    }
}

#[test]
fn time_after_detection_lasts_until_the_players_have_an_update() {
    let mut recorded = create_match("a", &[(10_000, Some(10_100))]);
    recorded.reconfigurations.push(Failover {
        epoch: 2,
        cause: ReconfigurationCause::PrimaryLost,
        replaced_host: Some("host-1".into()),
        primary: "host-2".into(),
        backup: "host-3".into(),
        completed_at: std::time::UNIX_EPOCH + Duration::from_millis(10_080),
        detected_seconds: 0.05,
        seeded_seconds: 0.052,
        claimed_seconds: 0.059,
        resumed_seconds: 0.06,
        freeze_seconds: 0.06,
        seeded_bytes: 1 << 19,
        drift_step: None,
    });
    let recording = create_recording(vec![recorded], vec![create_fault(10_020, "a")]);
    let breakdown = &Report::default().add_recording(recording).breakdown["primary lost"];
    let stages = [breakdown.claim, breakdown.delivery, breakdown.after_detection];
    assert_eq!(stages.map(|stage| stage.max_ms.0.round()), [7.0, 20.0, 30.0]);
    assert_eq!(breakdown.max_seeded_mib, 0.5);
}

#[test]
fn second_death_affects_the_matches_whose_loss_the_first_does_not_explain() {
    let matches = vec![
        create_match("both", &[(9990, Some(10_100)), (10_290, Some(11_000))]),
        create_match("first", &[(9990, Some(10_100))]),
        create_match("later", &[(40_000, Some(40_100))]),
    ];
    let mut first = create_fault(10_000, "both");
    first.affected_matches.push(AffectedMatch {
        name: "first".into(),
        epoch: Epoch(1),
        loss: None,
    });
    let second = FaultRecord {
        kind: Some(FailureKind::SecondDeath),
        affected_matches: Vec::new(),
        ..create_fault(10_300, "")
    };
    let mut recording = create_recording(matches, vec![first, second]);
    attribute_second_deaths(&mut recording);
    let expected = AffectedMatch { name: "both".into(), epoch: Epoch(2), loss: None };
    assert_eq!(recording.faults[1].affected_matches, [expected]);
}

#[test]
fn imbalance_is_the_largest_distance_from_the_mean() {
    let compute_imbalance = |counts: [usize; 4]| {
        let create_host = |(index, primary_count): (usize, usize)| {
            (index.to_string(), HostLoad { primary_count, member_count: 2 * primary_count })
        };
        let hosts = counts.into_iter().enumerate().map(create_host).collect();
        BalanceSample { label: String::new(), hosts }.compute_imbalance()
    };
    assert_eq!(compute_imbalance([5, 5, 5, 5]), 0.0);
    assert_eq!(compute_imbalance([0, 4, 4, 4]), 100.0);
    assert_eq!(compute_imbalance([10, 10, 8, 12]), 20.0);
}

#[test]
fn merge_keeps_the_samples_that_consecutive_loads_took_of_one_host() {
    let create_load = |milliseconds| {
        let sample = StagingSample {
            sampled_at: get_time(milliseconds),
            staged_count: 1,
            unstaged_count: 0,
            underreplicated_count: None,
        };
        let host = HostRecording { rack: "rack-1".into(), samples: vec![sample] };
        Recording { hosts: [("host-1".into(), host)].into(), ..Recording::default() }
    };
    let mut merged = create_load(2000);
    merged.merge_recording(create_load(1000)).unwrap();
    let times: Vec<_> = merged.hosts["host-1"].samples.iter().map(|it| it.sampled_at).collect();
    assert_eq!(times, [get_time(1000), get_time(2000)]);
}
