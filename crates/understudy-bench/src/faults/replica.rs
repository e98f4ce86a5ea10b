//! Faults of single match processes.

use std::fs::File;
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use procfs::process::{MMPermissions, Process};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use tokio::time::sleep;
use understudy_operator::api::MatchInfo;
use understudy_protocol::spare::SpareMode;

use super::{Fault, FaultKind};
use crate::clock::read_wall_time;
use crate::experiment::Experiment;
use crate::load::plan::{MatchPlan, format_choice};
use crate::recording::FailureKind;
use crate::testbed::{DiskContent, SETTLE_TIMEOUT, Testbed, list_member_hosts};
use crate::wait::wait_until;

const STALE_SPARE_AGE: Duration = Duration::from_secs(2);
const CORRUPTED_WORD_COUNT: usize = 16;

/// The words that were written into a process, each with its address.
pub struct Corruption {
    memory: File,
    words: [([u8; 8], u64); CORRUPTED_WORD_COUNT],
}

impl Corruption {
    /// Returns whether the process still exists and holds one of the words.
    fn is_present(&self) -> bool {
        self.has_word(&self.memory)
    }

    /// Returns whether `process`, a copy of the same match, holds one of the words.
    pub fn is_present_in(&self, process: &ReplicaProcess) -> Result<bool> {
        Ok(self.has_word(&File::open(format!("/proc/{}/mem", process.process_id))?))
    }

    fn has_word(&self, memory: &File) -> bool {
        self.words.iter().any(|(word, address)| {
            let mut actual = [0; 8];
            memory.read_exact_at(&mut actual, *address).is_ok() && actual == *word
        })
    }

    /// Waits until the host of the spare in `info` has no corrupt member of that match.
    async fn wait_until_repaired(&self, testbed: &Testbed, info: &MatchInfo) -> Result<()> {
        let check_members = async || {
            let current = testbed.get_client().get_match(&info.name).await?.summary;
            let is_member =
                list_member_hosts(&current).into_iter().any(|it| Some(it) == info.spare.as_ref());
            ensure!(!is_member || !self.is_present(), "match {} has a corrupt member", info.name);
            Ok(())
        };
        wait_until(check_members, SETTLE_TIMEOUT).await
    }
}

/// A match process. Its descriptor keeps signals from reaching a process that reuses the id.
pub struct ReplicaProcess {
    pub process_id: i32,
    descriptor: OwnedFd,
}

impl ReplicaProcess {
    /// Finds the process of a copy of a match that does not end by itself. `select_host` says which.
    pub async fn find_process(
        experiment: &mut Experiment<'_>,
        random: &mut Rng,
        select_host: fn(&MatchInfo) -> &Option<String>,
    ) -> Result<(MatchInfo, Self)> {
        let draw = random.usize(..);
        // The rebalancer may move the copy between the two requests.
        let find_copy = async || {
            experiment.refresh_matches().await?;
            let candidates: Vec<_> = experiment
                .matches
                .iter()
                .filter(|info| info.name.starts_with(super::PERMANENT_MATCH_PREFIX))
                .collect();
            let info =
                *candidates.get(draw % candidates.len().max(1)).context("no match is running")?;
            let host = select_host(info)
                .as_deref()
                .with_context(|| format!("match {} lacks the copy", info.name))?;
            Ok((info.clone(), Self::open_process(experiment.testbed, host, &info.name).await?))
        };
        wait_until(find_copy, SETTLE_TIMEOUT).await
    }

    /// Opens the process of the match `name` on `host`.
    pub async fn open_process(testbed: &Testbed, host: &str, name: &str) -> Result<Self> {
        let replicas = testbed.get_client().list_replicas(host).await?;
        let process_id = (replicas.iter().filter(|replica| replica.name == name))
            .find_map(|replica| replica.process_id)
            .with_context(|| format!("{host} has no copy of match {name}"))?
            .cast_signed();
        let descriptor = pidfd_open(
            Pid::from_raw(process_id).context("the copy has no process")?,
            PidfdFlags::empty(),
        )?;
        Ok(Self { process_id, descriptor })
    }

    /// Sends `signal`, unless the agent has already ended the process.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        match pidfd_send_signal(&self.descriptor, signal) {
            Ok(()) | Err(Errno::SRCH) => Ok(()),
            Err(error) => Err(error).with_context(|| format!("signal process {}", self.process_id)),
        }
    }

    /// Overwrites some words of the writable mapping that has the most resident memory.
    pub fn corrupt_memory(&self, random: &mut Rng) -> Result<Corruption> {
        let maps = Process::new(self.process_id)?.smaps()?.into_iter();
        let writable_maps =
            maps.filter(|map| map.perms.contains(MMPermissions::WRITE | MMPermissions::PRIVATE));
        let largest = writable_maps.max_by_key(|map| map.extension.map.get("Rss").copied());
        let (start, end) = largest.context("the process has no writable memory")?.address;
        let memory = File::options()
            .read(true)
            .write(true)
            .open(format!("/proc/{}/mem", self.process_id))?;
        let words =
            std::array::from_fn(|_| (random.u64(..).to_le_bytes(), random.u64(start..end - 8)));
        words.iter().try_for_each(|(word, address)| memory.write_all_at(word, *address))?;
        Ok(Corruption { memory, words })
    }
}

pub(super) async fn fail_member(
    experiment: &mut Experiment<'_>,
    fault: &mut Fault<'_>,
) -> Result<()> {
    let (role, select_host): (_, fn(&MatchInfo) -> &Option<String>) = if fault.random.bool() {
        ("primary", |info| &info.primary)
    } else {
        ("backup", |info| &info.backup)
    };
    let (info, process) =
        ReplicaProcess::find_process(experiment, &mut fault.random, select_host).await?;
    process.send_signal(if fault.kind == FaultKind::ReplicaKill {
        Signal::KILL
    } else {
        Signal::STOP
    })?;
    let description = format!("{}: {role} of {}", format_choice(&fault.kind), info.name);
    let host_index = experiment.testbed.find_host(select_host(&info).as_deref())?;
    let mut affected_matches = experiment.list_affected_matches(&[host_index]);
    affected_matches.retain(|affected| affected.name == info.name);
    experiment.record_fault(description, affected_matches).kind =
        (fault.kind == FaultKind::ReplicaStop).then_some(FailureKind::Hang);

    let host = &experiment.testbed.list_hosts()[host_index].name;
    let check_replaced = async || {
        let current = experiment.testbed.get_client().get_match(&info.name).await?.summary;
        let replicas = experiment.testbed.get_client().list_replicas(host).await?;
        let process_id =
            replicas.iter().filter(|it| it.name == info.name).find_map(|it| it.process_id);
        let has_new_process = process_id.is_some_and(|id| id.cast_signed() != process.process_id);
        ensure!(
            current.epoch > info.epoch
                || has_new_process
                || !list_member_hosts(&current).contains(&host),
            "the {role} of match {} has not been replaced",
            info.name
        );
        Ok(())
    };
    wait_until(check_replaced, SETTLE_TIMEOUT).await?;
    experiment.get_fault()?.stopped_until = Some(read_wall_time());
    process.send_signal(Signal::CONT)?;
    experiment.await_recovery().await
}

pub(super) async fn fail_spare_and_primary(
    experiment: &mut Experiment<'_>,
    fault: &mut Fault<'_>,
) -> Result<()> {
    let (info, spare) =
        ReplicaProcess::find_process(experiment, &mut fault.random, |info| &info.spare).await?;
    let mut corruption = None;
    match fault.kind {
        FaultKind::DeadSpare => spare.send_signal(Signal::KILL)?,
        FaultKind::CorruptSpare => {
            corruption = Some(spare.corrupt_memory(&mut fault.random).context("corrupt the spare")?)
        }
        _ => {
            spare.send_signal(Signal::STOP)?;
            sleep(STALE_SPARE_AGE).await;
            experiment.matches = experiment.testbed.wait_until_protected().await?;
        }
    }
    let host_index = experiment.testbed.find_host(info.primary.as_deref())?;
    experiment.stop_hosts(
        &format!("{} of {}, death", format_choice(&fault.kind), info.name),
        &[host_index],
    )?;
    experiment.get_fault()?.kind =
        (fault.kind == FaultKind::StaleSpare).then_some(FailureKind::Hang);
    experiment.testbed.wait_until_protected().await?;
    spare.send_signal(Signal::CONT)?;
    // Staged pages are verified in the failover. A member is outvoted by its digests.
    let holds_pages =
        |plan: &MatchPlan| plan.name == info.name && plan.spare_mode == SpareMode::Pages;
    if let Some(corruption) = corruption.filter(|_| !fault.plans.iter().any(holds_pages)) {
        experiment.load.expect_spare_drift(&info);
        corruption.wait_until_repaired(experiment.testbed, &info).await?;
    }
    experiment.replace_hosts(&[host_index], DiskContent::Empty).await
}
