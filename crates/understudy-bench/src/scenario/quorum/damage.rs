//! Damage to the memory of members, and whether the intact ones overwrite it.

use std::time::Duration;

use anyhow::{Context, Result};
use fastrand::Rng;
use tokio::time::{Instant, sleep};
use understudy_operator::api::MatchInfo;
use understudy_protocol::ids::Epoch;

use super::QuorumArguments;
use crate::experiment::Experiment;
use crate::faults::replica::{Corruption, ReplicaProcess};
use crate::recording::{AffectedMatch, FailureKind, MemberLoss};
use crate::report::Report;
use crate::testbed::{Testbed, list_member_hosts};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The matches that still had damage when the wait ended.
#[derive(Debug, Default)]
pub(super) struct DamageCounts {
    /// Those in which a process held the damage of another.
    spread_count: usize,
    /// Those in which any member held damage, or that could not be examined.
    unrepaired_count: usize,
}

impl DamageCounts {
    pub(super) fn add_targets(&self, report: &mut Report) {
        report.add_target("T1 matches whose damage was copied", self.spread_count as f64, 0.0);
        report.add_target("T1 matches that were not repaired", self.unrepaired_count as f64, 0.0);
    }
}

struct DamagedMatch {
    name: String,
    /// Each damage, with the id of the process that it was written to.
    corruptions: Vec<(i32, Corruption)>,
    has_spread: bool,
}

impl DamagedMatch {
    /// Returns whether a member holds any damage, and notes one that has received it from another.
    async fn examine_members(&mut self, testbed: &Testbed) -> Result<bool> {
        let info = testbed.get_client().get_match(&self.name).await?.summary;
        let mut is_damaged = info.primary.is_none() || info.backup.is_none();
        for host in list_member_hosts(&info) {
            let process = ReplicaProcess::open_process(testbed, host, &self.name).await?;
            for (process_id, corruption) in &self.corruptions {
                if corruption.is_present_in(&process)? {
                    is_damaged = true;
                    self.has_spread |= process.process_id != *process_id;
                }
            }
        }
        Ok(is_damaged)
    }
}

async fn damage_match(
    testbed: &Testbed,
    info: &MatchInfo,
    member_indexes: &[usize],
    random: &mut Rng,
) -> Result<DamagedMatch> {
    let (hosts, mut corruptions) = (list_member_hosts(info), Vec::new());
    for index in member_indexes {
        let process = ReplicaProcess::open_process(testbed, hosts[*index], &info.name).await?;
        corruptions.push((process.process_id, process.corrupt_memory(random)?));
    }
    Ok(DamagedMatch { name: info.name.clone(), corruptions, has_spread: false })
}

/// Damages each position among the members in turn, and waits until no member holds any damage.
pub(super) async fn damage_members(
    experiment: &mut Experiment<'_>,
    arguments: &QuorumArguments,
    round_index: usize,
    counts: &mut DamageCounts,
) -> Result<()> {
    let mut random = Rng::with_seed(arguments.load.seed ^ round_index as u64);
    let damaged_count = usize::from(arguments.damaged_member_count);
    eprintln!("Damaging {damaged_count} members of each match");
    experiment.record_fault("damaged memory".into(), Vec::new()).kind = Some(FailureKind::Damage);
    let mut pending_matches = Vec::new();
    for (match_index, info) in experiment.matches.clone().iter().enumerate() {
        let member_count = list_member_hosts(info).len();
        let indexes: Vec<_> =
            (0..damaged_count).map(|it| (round_index + match_index + it) % member_count).collect();
        let damaged = damage_match(experiment.testbed, info, &indexes, &mut random).await;
        pending_matches.push(damaged.with_context(|| format!("damage match {}", info.name))?);
        let has_lost_primary = indexes.contains(&0);
        experiment.get_fault()?.affected_matches.push(AffectedMatch {
            name: info.name.clone(),
            epoch: Epoch(info.epoch),
            loss: Some(MemberLoss { member_count, lost_count: damaged_count, has_lost_primary }),
        });
    }
    let deadline = Instant::now() + arguments.get_duration();
    while !pending_matches.is_empty() && Instant::now() < deadline {
        sleep(POLL_INTERVAL).await;
        for mut damaged in std::mem::take(&mut pending_matches) {
            // A member that is replaced during the examination causes an error, and another attempt.
            match damaged.examine_members(experiment.testbed).await {
                Ok(false) => counts.spread_count += usize::from(damaged.has_spread),
                _ => pending_matches.push(damaged),
            }
        }
    }
    counts.spread_count += pending_matches.iter().filter(|damaged| damaged.has_spread).count();
    counts.unrepaired_count += pending_matches.len();
    Ok(())
}
