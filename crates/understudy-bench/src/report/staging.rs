//! The staging of spares over time, from the samples of the hosts.

use std::collections::HashSet;
use std::time::Duration;

use understudy_protocol::time::WallTime;

use crate::clock::NEVER;
use crate::history::timeline::Stall;
use crate::load::staging::SAMPLE_INTERVAL;
use crate::recording::{FaultRecord, Recording};

/// A primary has noticed the loss of its spare within this time.
const SPARE_LOSS_DELAY: Duration = Duration::from_secs(1);
/// A member on a failed host has been removed within this time. Until then it counts as a copy.
const MEMBER_REMOVAL_DELAY: Duration = Duration::from_millis(6_500);

/// Returns the longest stall in the window of `fault` of each affected match.
pub fn list_freezes<'a>(
    recording: &'a Recording,
    fault: &'a FaultRecord,
) -> impl Iterator<Item = &'a Stall> {
    let names: HashSet<_> = fault.affected_matches.iter().map(|it| it.name.as_str()).collect();
    let affected = recording.matches.iter().filter(move |it| names.contains(it.name.as_str()));
    affected.filter_map(|recorded| {
        (recorded.timeline.stalls.iter())
            .filter(|stall| stall.overlaps_interval(fault.started_at, fault.ended_at))
            .max_by(|left, right| left.get_milliseconds().total_cmp(&right.get_milliseconds()))
    })
}

/// Returns the time until each host has had no primary that lacks a copy, in a sample that follows all
/// takeovers and removals. It is [`Duration::MAX`] if a host never has, and `None` without such samples.
pub fn compute_restaging_time(recording: &Recording, fault: &FaultRecord) -> Option<Duration> {
    // The longest stall of a match that has lost only a follower may be anywhere in the window.
    let noticed_at = fault.started_at + SPARE_LOSS_DELAY;
    let takeovers = list_freezes(recording, fault).filter(|stall| stall.started_at < noticed_at);
    let settled_at = takeovers.filter_map(|stall| stall.ended_at).fold(noticed_at, WallTime::max);
    let restaging_times = recording.hosts.values().filter_map(|host| {
        let settled_at = match host.samples.first()?.underreplicated_count {
            Some(_) => settled_at.max(fault.started_at + MEMBER_REMOVAL_DELAY),
            None => settled_at,
        };
        let samples =
            &host.samples[host.samples.partition_point(|it| it.sampled_at < settled_at)..];
        // A host that has stopped answering has no primary any more.
        let has_stopped = recording.ended_at - samples.last()?.sampled_at > SAMPLE_INTERVAL * 5;
        match samples
            .iter()
            .position(|it| it.underreplicated_count.unwrap_or(0).max(it.unstaged_count) == 0)
        {
            // The first sample of a restarted host is late, but says nothing about the time before.
            Some(0) => {
                Some(samples[0].sampled_at.min(settled_at + SAMPLE_INTERVAL) - fault.started_at)
            }
            Some(index) => Some(samples[index].sampled_at - fault.started_at),
            None if has_stopped => Some(samples.last()?.sampled_at - fault.started_at),
            None => Some(Duration::MAX),
        }
    });
    restaging_times.max().or_else(|| find_listed_restaging_time(recording, fault))
}

/// Returns the time until staged again in a recording that has listings instead of samples.
fn find_listed_restaging_time(recording: &Recording, fault: &FaultRecord) -> Option<Duration> {
    let intervals =
        recording.unstaged_intervals.iter().filter(|(start, _)| *start < fault.ended_at);
    let end = intervals.map(|&(_, end)| end).max().filter(|&end| end > fault.started_at)?;
    Some(if end == NEVER { Duration::MAX } else { end - fault.started_at })
}

/// Returns the number of primaries without a staged spare, by the latest sample of each host that
/// still answers at `time`.
pub fn count_unstaged(recording: &Recording, time: WallTime) -> u32 {
    let latest_samples = recording.hosts.values().filter_map(|host| {
        host.samples[..host.samples.partition_point(|it| it.sampled_at <= time)].last()
    });
    latest_samples
        .filter(|sample| time - sample.sampled_at <= SAMPLE_INTERVAL * 2)
        .map(|sample| sample.unstaged_count)
        .sum()
}
