//! A temporary copy of a match process on its own host, from which a snapshot is sent at leisure.
//!
//! A match that writes pages faster than the link carries them would pause for a long final snapshot.
//! Copies to local memory are fast enough to converge, so it pauses only for the last few ticks' pages.

use anyhow::ensure;
use understudy_core::replica::Prerequisites;
use understudy_protocol::ids::Step;
use understudy_supervisor::{SnapshotError, SnapshotPort};

use super::runtime::RuntimeSource;
use super::sender::Source;
use crate::host::run_blocking;
use crate::load::Usage;
use crate::spare_pool::HostedProcess;

/// A snapshot of up to this many written bytes pauses the process for a few milliseconds only.
const MAX_DIRECT_BYTES: u64 = 16 << 20;

/// The bound on local passes. They end earlier once a pass no longer shrinks the written pages.
const MAX_PASS_COUNT: usize = 8;

pub(super) struct LocalCopy {
    hosted: HostedProcess,
    manifest: Vec<u8>,
}

/// Copies the pages of `source` to `copy` until few remain, and returns the manifest of `copy`.
fn copy_pages(source: &SnapshotPort, copy: &SnapshotPort) -> Result<Vec<u8>, SnapshotError> {
    let (mut manifest, mut written_bytes) = (copy.begin_load()?, u64::MAX);
    for pass_index in 0..MAX_PASS_COUNT {
        let mut pass = source.begin_staging(&manifest)?;
        while let Some(chunk) = pass.read_chunk()? {
            copy.load_chunk(&chunk)?;
        }
        manifest = copy.begin_load()?;
        let previous_bytes = std::mem::replace(&mut written_bytes, source.count_written_bytes()?);
        // A changed page counts as written until a further pass has found it unchanged.
        if written_bytes <= MAX_DIRECT_BYTES
            || (pass_index > 2 && written_bytes > previous_bytes / 8 * 7)
        {
            break;
        }
    }
    Ok(manifest)
}

impl LocalCopy {
    /// Returns a copy that lacks few pages, unless a direct snapshot would be short or the host has no memory for it.
    pub async fn prepare_copy(
        source: &Source,
        prerequisites: &Prerequisites,
    ) -> anyhow::Result<Option<Self>> {
        let (host, snapshots) = (&source.host, source.snapshots.clone());
        if snapshots.read_private_bytes() <= MAX_DIRECT_BYTES
            || run_blocking(move || snapshots.count_written_bytes()).await? <= MAX_DIRECT_BYTES
        {
            return Ok(None);
        }
        let memory_bytes =
            source.descriptor.memory_request_bytes.max(source.snapshots.read_private_bytes());
        let Some(reservation) = host.load.reserve_process(Usage::Spare, memory_bytes) else {
            return Ok(None);
        };
        let process = RuntimeSource::new(host, &source.snapshots).spawn_process(host).await?;
        process.steps.set_memory_limit(source.memory_limit_bytes);
        process.steps.grant_contents(&prerequisites.contents);
        let (snapshots, copy) = (source.snapshots.clone(), process.snapshots.clone());
        let hosted = HostedProcess::new(process, reservation);
        let manifest = run_blocking(move || copy_pages(&snapshots, &copy)).await?;
        Ok(Some(Self { hosted, manifest }))
    }

    /// Copies the remaining pages of the idle `source` at `step`. It may run again once this returns.
    pub async fn copy_snapshot(
        &mut self,
        source: &Source,
        step: Step,
        prerequisites: &Prerequisites,
    ) -> anyhow::Result<()> {
        self.hosted.process.steps.grant_contents(&prerequisites.contents);
        let (snapshots, copy) = (source.snapshots.clone(), self.hosted.process.snapshots.clone());
        let manifest = std::mem::take(&mut self.manifest);
        run_blocking(move || {
            let mut snapshot = snapshots.take_snapshot(&manifest)?;
            ensure!(
                snapshot.get_step() == step,
                "snapshot is of step {}, expected {step}",
                snapshot.get_step()
            );
            while let Some(chunk) = snapshot.read_chunk()? {
                copy.load_chunk(&chunk)?;
            }
            Ok(())
        })
        .await
    }

    /// Verifies the copy, and returns the port from which to take its snapshot.
    pub async fn finish_copy(&self) -> anyhow::Result<SnapshotPort> {
        let copy = self.hosted.process.snapshots.clone();
        run_blocking(move || copy.finish_load().map(|_| copy)).await
    }
}
