//! The CPU time, memory and descriptors of processes.

use std::time::Duration;

use anyhow::{Context, Result};
use procfs::process::Process;
use procfs::{CurrentSI, KernelStats, ProcError};
use understudy_supervisor::read_cpu_time;

/// The resources that some processes hold together.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct Footprint {
    /// The number of processes, zombies included.
    pub process_count: usize,
    /// The number of open descriptors.
    pub descriptor_count: usize,
    /// The proportional set size, which counts a shared page once over all its users.
    pub memory_mib: f64,
    /// The part of `memory_mib` that is page cache of mapped files. It rises when another user of
    /// those pages exits, and falls when the kernel evicts them.
    pub page_cache_mib: f64,
}

/// Returns the footprint of the processes `process_ids`. One that has exited counts as nothing.
pub fn measure_footprint(process_ids: &[i32]) -> Result<Footprint> {
    let mut footprint = Footprint::default();
    for &process_id in process_ids {
        let mut add_process = || {
            let process = Process::new(process_id)?;
            footprint.process_count += 1;
            if process.is_alive() {
                footprint.descriptor_count += process.fd_count()?;
                let rollup = process.smaps_rollup()?.memory_map_rollup;
                let get_mib = |field: &str| {
                    let bytes: u64 =
                        rollup.iter().filter_map(|map| map.extension.map.get(field)).sum();
                    bytes as f64 / f64::from(1 << 20)
                };
                footprint.memory_mib += get_mib("Pss");
                footprint.page_cache_mib += get_mib("Pss_File");
            }
            Ok(())
        };
        match add_process() {
            Ok(()) | Err(ProcError::NotFound(_)) => {}
            Err(_) if Process::new(process_id).is_ok_and(|process| !process.is_alive()) => {}
            Err(error) => {
                return Err(error).with_context(|| format!("inspect process {process_id}"));
            }
        }
    }
    Ok(footprint)
}

/// Returns the processes in the groups that `leader_ids` lead, without the leaders.
pub fn list_group_members(leader_ids: &[i32]) -> Result<Vec<i32>> {
    let stats = procfs::process::all_processes()?.filter_map(|process| process.ok()?.stat().ok());
    Ok(stats
        .filter(|stat| stat.pid != stat.pgrp && leader_ids.contains(&stat.pgrp))
        .map(|stat| stat.pid)
        .collect())
}

/// Measures the CPU use of a fixed set of processes.
pub struct CpuMeter {
    started_at: std::time::Instant,
    initial_times: Vec<(i32, Duration)>,
}

impl CpuMeter {
    /// Starts measuring `process_ids`.
    pub fn start_meter(process_ids: &[i32]) -> Self {
        let initial_times =
            process_ids.iter().filter_map(|&id| Some((id, read_cpu_time(id)?))).collect();
        Self { started_at: std::time::Instant::now(), initial_times }
    }

    /// Returns the mean number of busy cores since the start. It is an error if a process has
    /// exited, since its share would be missing.
    pub fn read_cores(&self) -> Result<f64> {
        let mut total = Duration::ZERO;
        for &(process_id, initial_time) in &self.initial_times {
            let time = read_cpu_time(process_id).with_context(|| {
                format!("process {process_id} exited during the CPU measurement")
            })?;
            total += time.saturating_sub(initial_time);
        }
        Ok(total.div_duration_f64(self.started_at.elapsed()))
    }
}

/// Measures the busy share of all cores of the machine.
pub struct MachineMeter {
    busy_ticks: u64,
    idle_ticks: u64,
}

impl MachineMeter {
    /// Starts measuring.
    pub fn start_meter() -> Result<Self> {
        let mut meter = Self { busy_ticks: 0, idle_ticks: 0 };
        meter.read_percent().map(|_| meter)
    }

    /// Returns the busy percentage since the start or the preceding call.
    pub fn read_percent(&mut self) -> Result<f64> {
        let time = KernelStats::current()?.total;
        let busy_ticks =
            time.user + time.nice + time.system + time.irq.unwrap_or(0) + time.softirq.unwrap_or(0);
        let idle_ticks = time.idle + time.iowait.unwrap_or(0);
        let busy = busy_ticks.saturating_sub(self.busy_ticks) as f64;
        let idle = idle_ticks.saturating_sub(self.idle_ticks) as f64;
        *self = Self { busy_ticks, idle_ticks };
        Ok(100.0 * busy / (busy + idle).max(1.0))
    }
}
