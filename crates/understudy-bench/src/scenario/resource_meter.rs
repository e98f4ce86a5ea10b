//! Samples the memory and disk use of a testbed over a long run.

use std::collections::BTreeMap;
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result};

use crate::load::starter::retry_call;
use crate::report::memory::{HostSample, ResourceSample};
use crate::testbed::Testbed;
use crate::testbed::usage::{MachineMeter, measure_footprint};

/// Produces the samples of one run.
pub(super) struct ResourceMeter {
    started_at: Instant,
    machine_meter: MachineMeter,
    surviving_host_index: usize,
    /// The memory at the first sample of each process that has been a primary or a backup at every sample.
    original_mib_by_process: Option<BTreeMap<u32, f64>>,
}

fn measure_process_mib(process_id: u32) -> Result<f64> {
    let footprint = measure_footprint(&[process_id.cast_signed()])?;
    Ok(footprint.memory_mib - footprint.page_cache_mib)
}

fn measure_disk_mib(testbed: &Testbed) -> Result<f64> {
    // The exit status is ignored, because a file that is removed meanwhile counts as an error.
    let directory = testbed.get_directory().join("hosts");
    let output = Command::new("du").arg("-sk").arg(&directory).output().context("run du")?;
    let text = String::from_utf8_lossy(&output.stdout);
    let kibibytes = text.split('\t').next().and_then(|field| field.parse::<f64>().ok());
    Ok(kibibytes.with_context(|| format!("du has no size for {}", directory.display()))? / 1024.0)
}

impl ResourceMeter {
    /// Starts measuring. The host `surviving_host_index` must never fail.
    pub(super) fn start_meter(surviving_host_index: usize) -> Result<Self> {
        Ok(Self {
            started_at: Instant::now(),
            machine_meter: MachineMeter::start_meter()?,
            surviving_host_index,
            original_mib_by_process: None,
        })
    }

    /// Measures `testbed`, all of whose hosts are up.
    pub(super) async fn take_sample(&mut self, testbed: &Testbed) -> Result<ResourceSample> {
        let mut surviving_host = HostSample::default();
        let mut mib_by_process = BTreeMap::new();
        for (host_index, host) in testbed.list_hosts().iter().enumerate() {
            let list_replicas = async || testbed.get_client().list_replicas(&host.name).await;
            let mut replicas = retry_call(list_replicas).await?;
            replicas.retain(|replica| ["primary", "backup"].contains(&replica.role.as_str()));
            if host_index == self.surviving_host_index {
                let agent_id = testbed.get_agent_id(host_index)?.as_raw_pid();
                surviving_host = HostSample {
                    agent_mib: measure_footprint(&[agent_id])?.memory_mib,
                    replica_count: replicas.len(),
                    player_count: replicas.iter().map(|replica| replica.player_count).sum(),
                };
            }
            for process_id in replicas.iter().filter_map(|replica| replica.process_id) {
                let originals = self.original_mib_by_process.as_ref();
                if originals.is_none_or(|originals| originals.contains_key(&process_id)) {
                    mib_by_process.insert(process_id, measure_process_mib(process_id)?);
                }
            }
        }
        // A process without memory has exited since it was listed.
        mib_by_process.retain(|_, mib| *mib > 0.0);
        let originals = self.original_mib_by_process.get_or_insert_with(|| mib_by_process.clone());
        originals.retain(|process_id, _| mib_by_process.contains_key(process_id));
        let growth_mib = mib_by_process.values().sum::<f64>() - originals.values().sum::<f64>();

        let [agent_mib, replica_mib] =
            testbed.measure_footprints()?.map(|footprint| footprint.memory_mib);
        Ok(ResourceSample {
            elapsed_seconds: self.started_at.elapsed().as_secs_f64(),
            agent_mib,
            replica_mib,
            disk_mib: measure_disk_mib(testbed)?,
            machine_cpu_percent: self.machine_meter.read_percent()?,
            surviving_host,
            original_replica_count: originals.len(),
            original_replica_growth_mib: growth_mib / originals.len() as f64,
            original_mib_by_process: mib_by_process,
        })
    }
}
