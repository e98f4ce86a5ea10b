//! Memory and disk use over a long run.
//!
//! A failed host restarts with new processes, which hides a leak in any total. The report therefore
//! also follows the processes that have run from the start.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

/// The largest number of rows of the table. Each is the mean of consecutive samples.
const MAX_ROW_COUNT: usize = 10;

/// The use of resources at one time of a long run. Memory is the proportional set size.
#[derive(Debug, Clone, Default, Serialize)]
pub struct ResourceSample {
    /// The time since measurement began.
    pub elapsed_seconds: f64,
    /// The memory of the agents.
    pub agent_mib: f64,
    /// The memory of the match processes.
    pub replica_mib: f64,
    /// The size of the state directories and logs of the hosts.
    pub disk_mib: f64,
    /// The busy share of all cores of the machine since the preceding sample.
    pub machine_cpu_percent: f64,
    /// The host that never fails.
    pub surviving_host: HostSample,
    /// The number of primaries and backups that have kept their process since the first sample.
    pub original_replica_count: usize,
    /// The mean growth of those processes since the first sample, or NaN if there is none.
    pub original_replica_growth_mib: f64,
    /// The memory of each of those processes, by process id. It omits the page cache, because the
    /// share of a process rises whenever another that maps the same files exits.
    pub original_mib_by_process: BTreeMap<u32, f64>,
}

/// The memory of one agent, and the load that explains it.
#[derive(Debug, Clone, Copy, Default, Serialize)]
pub struct HostSample {
    /// The memory of the agent.
    pub agent_mib: f64,
    /// The number of primaries and backups.
    pub replica_count: usize,
    /// The number of players of those replicas.
    pub player_count: u64,
}

/// Returns one figure of a sample.
pub type Figure = fn(&ResourceSample) -> f64;

fn compute_mean(values: impl Iterator<Item = f64>) -> Option<f64> {
    let (sum, count) = values.fold((0.0, 0), |(sum, count), value| (sum + value, count + 1));
    (count > 0).then(|| sum / f64::from(count))
}

/// Returns the mean of `get_figure` in the last quarter of `samples` less that in the second, or `None`
/// if either has no figure. The first quarter is the warm-up, and the means even out the failures.
pub fn compute_growth(
    samples: &[ResourceSample],
    get_figure: impl Fn(&ResourceSample) -> Option<f64>,
) -> Option<f64> {
    let quarter_length = samples.len() / 4;
    let [early_mean, late_mean] = [quarter_length, samples.len() - quarter_length].map(|start| {
        compute_mean(samples[start..][..quarter_length].iter().filter_map(&get_figure))
    });
    Some(late_mean? - early_mean?)
}

/// Returns the mean growth of the original replicas that run in the last quarter of `samples`, or `None`
/// if there is none. Each is compared with itself, so the exit of another does not change the result.
pub fn compute_original_replica_growth(samples: &[ResourceSample]) -> Option<f64> {
    let compute_mean_growth = |selection: &ResourceSample| {
        compute_mean(selection.original_mib_by_process.keys().filter_map(|process_id| {
            compute_growth(samples, |sample| {
                sample.original_mib_by_process.get(process_id).copied()
            })
        }))
    };
    // A replica that exits early has less time to leak, so it must not lower the mean of the others.
    [samples.first()?, samples.last()?].into_iter().filter_map(compute_mean_growth).reduce(f64::max)
}

/// Writes `samples`, which is not empty, as a table over time.
pub fn write_memory_table(
    formatter: &mut fmt::Formatter<'_>,
    samples: &[ResourceSample],
) -> fmt::Result {
    let columns: [(&str, usize, Figure); 10] = [
        ("time (s)", 0, |sample| sample.elapsed_seconds),
        ("CPU %", 0, |sample| sample.machine_cpu_percent),
        ("agents", 1, |sample| sample.agent_mib),
        ("processes", 1, |sample| sample.replica_mib),
        ("disk", 1, |sample| sample.disk_mib),
        ("agent", 1, |sample| sample.surviving_host.agent_mib),
        ("replicas", 0, |sample| sample.surviving_host.replica_count as f64),
        ("players", 0, |sample| sample.surviving_host.player_count as f64),
        ("count", 0, |sample| sample.original_replica_count as f64),
        ("growth", 3, |sample| sample.original_replica_growth_mib),
    ];
    writeln!(formatter, "\nMemory and disk in MiB, as means over parts of the run")?;
    writeln!(
        formatter,
        "{:>50}{:>30}{:>20}",
        "all hosts", "host that never fails", "original replicas"
    )?;
    columns.iter().try_for_each(|(title, ..)| write!(formatter, "{title:>10}"))?;
    for part in samples.chunks(samples.len().div_ceil(MAX_ROW_COUNT)) {
        writeln!(formatter)?;
        for (_, precision, get_figure) in columns {
            let mean = compute_mean(part.iter().map(get_figure)).unwrap_or(f64::NAN);
            write!(formatter, "{mean:>10.precision$}")?;
        }
    }
    writeln!(formatter)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_agent_growth(sample_count: u32, get_mib: fn(f64) -> f64) -> Option<f64> {
        let create_sample =
            |index| ResourceSample { agent_mib: get_mib(f64::from(index)), ..Default::default() };
        let samples: Vec<_> = (0..sample_count).map(create_sample).collect();
        compute_growth(&samples, |sample| Some(sample.agent_mib))
    }

    /// Each of `replicas` is the number of samples in which a process runs, and its growth per sample.
    fn compute_replica_growth(replicas: &[(u32, f64)]) -> Option<f64> {
        let mut samples = vec![ResourceSample::default(); 100];
        for (process_id, &(sample_count, mib_per_sample)) in (1..).zip(replicas) {
            for (index, sample) in (0..sample_count).zip(&mut samples) {
                let mib = f64::from(100 * process_id) + f64::from(index) * mib_per_sample;
                sample.original_mib_by_process.insert(process_id, mib);
            }
        }
        compute_original_replica_growth(&samples)
    }

    #[test]
    fn growth_counts_a_leak_but_not_a_warm_up() {
        assert_eq!(compute_agent_growth(100, |index| index), Some(50.0));
        assert_eq!(compute_agent_growth(100, |index| index.min(25.0)), Some(0.0));
    }

    #[test]
    fn growth_is_unknown_without_a_figure_for_both_quarters() {
        assert_eq!(compute_agent_growth(3, |index| index), None);
        assert_eq!(compute_replica_growth(&[(75, 1.0)]), None);
    }

    #[test]
    fn exit_of_a_replica_neither_adds_growth_nor_hides_a_leak() {
        assert_eq!(compute_replica_growth(&[(60, -1.0), (100, 0.0)]), Some(0.0));
        assert_eq!(compute_replica_growth(&[(100, 1.0), (60, 9.0)]), Some(50.0));
        assert_eq!(compute_replica_growth(&[(76, 1.0), (100, 1.0)]), Some(50.0));
    }

    #[test]
    fn replica_that_exits_in_the_last_quarter_counts() {
        assert_eq!(compute_replica_growth(&[(80, 1.0)]), Some(40.0));
    }
}
