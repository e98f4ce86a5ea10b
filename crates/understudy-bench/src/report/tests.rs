//! Checks the analysis on constructed recordings.

use std::time::Duration;

use understudy_protocol::ids::Epoch;
use understudy_protocol::time::WallTime;

use super::Report;
use super::distribution::Distribution;
use super::inference::{infer_faults, select_faults};
use crate::history::timeline::Stall;
use crate::history::violation::ViolationKind;
use crate::recording::{AffectedMatch, FaultRecord, MatchRecording, Recording};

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
        affected_matches: vec![AffectedMatch { name: name.into(), epoch: Epoch(1) }],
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
fn detects_output_while_a_member_is_stopped() {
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
    assert_eq!(select_faults(&merged.faults, &[get_time(20_500)]).unwrap(), merged.faults[1..]);
    assert!(select_faults(&merged.faults, &[get_time(10_000)]).is_err());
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
