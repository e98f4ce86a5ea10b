//! Memory and disk use over a long run.
//!
//! A failed host restarts with new processes, which hides a leak in any total. The report therefore
//! also follows the processes that have run from the start.

use std::fmt;

use serde::Serialize;

/// The largest number of rows of the table. Each is the mean of consecutive samples.
const MAX_ROW_COUNT: usize = 10;

/// The use of resources at one time of a long run. Memory is the proportional set size.
#[derive(Debug, Clone, Copy, Default, Serialize)]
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

fn compute_mean(samples: &[ResourceSample], get_figure: impl Fn(&ResourceSample) -> f64) -> f64 {
    samples.iter().map(get_figure).sum::<f64>() / samples.len() as f64
}

/// Returns the mean of `get_figure` in the last quarter of `samples` less that in the second, or `None`
/// if either is missing. The first quarter is the warm-up, and the means even out the failures.
pub fn compute_growth(samples: &[ResourceSample], get_figure: Figure) -> Option<f64> {
    let quarter_length = samples.len() / 4;
    let early_mean = compute_mean(&samples[quarter_length..2 * quarter_length], get_figure);
    let late_mean = compute_mean(&samples[samples.len() - quarter_length..], get_figure);
    Some(late_mean - early_mean).filter(|growth| growth.is_finite())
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
            write!(formatter, "{:>10.precision$}", compute_mean(part, get_figure))?;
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
        compute_growth(&samples, |sample| sample.agent_mib)
    }

    #[test]
    fn growth_counts_a_leak_but_not_a_warm_up() {
        assert_eq!(compute_agent_growth(100, |index| index), Some(50.0));
        assert_eq!(compute_agent_growth(100, |index| index.min(25.0)), Some(0.0));
    }

    #[test]
    fn growth_is_unknown_without_a_figure_for_both_quarters() {
        assert_eq!(compute_agent_growth(3, |index| index), None);
        assert_eq!(compute_agent_growth(8, |index| if index < 7.0 { 1.0 } else { f64::NAN }), None);
    }
}
