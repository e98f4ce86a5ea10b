//! How evenly the members of the matches are spread over the hosts.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use understudy_operator::api::MatchInfo;

/// The primaries and backups of one host.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct HostLoad {
    /// The number of primaries.
    pub primary_count: usize,
    /// The number of primaries and backups.
    pub member_count: usize,
}

/// The load of each host at one time.
#[derive(Debug, Clone, Serialize)]
pub struct BalanceSample {
    /// When the sample was taken, in words.
    pub label: String,
    /// The hosts, by name.
    pub hosts: BTreeMap<String, HostLoad>,
}

const COUNTERS: [fn(&HostLoad) -> usize; 2] = [|it| it.primary_count, |it| it.member_count];

impl BalanceSample {
    /// Counts the members of `matches` on each of `host_names`.
    pub fn count_members(
        label: String,
        host_names: impl IntoIterator<Item = String>,
        matches: &[MatchInfo],
    ) -> Self {
        let count_host = |name: String| {
            let count_matches = |get_host: fn(&MatchInfo) -> &Option<String>| {
                matches.iter().filter(|info| get_host(info).as_ref() == Some(&name)).count()
            };
            let primary_count = count_matches(|info| &info.primary);
            let member_count = primary_count + count_matches(|info| &info.backup);
            (name, HostLoad { primary_count, member_count })
        };
        Self { label, hosts: host_names.into_iter().map(count_host).collect() }
    }

    /// Returns the largest number of primaries and backups on a host.
    pub fn get_max_member_count(&self) -> usize {
        self.hosts.values().map(|host| host.member_count).max().unwrap_or(0)
    }

    /// Returns the largest distance of the primaries or the members of a host from their mean, in
    /// percent of the mean. A distance below one match cannot be avoided, and counts as none.
    pub fn compute_imbalance(&self) -> f64 {
        let compute_distance = |get_count: fn(&HostLoad) -> usize| {
            let counts = self.hosts.values().map(|host| get_count(host) as f64);
            let mean = counts.clone().sum::<f64>() / self.hosts.len() as f64;
            let distances = counts.map(|count| (count - mean).abs()).filter(|&it| it >= 1.0);
            distances.map(|distance| distance / mean * 100.0).fold(0.0, f64::max)
        };
        COUNTERS.map(compute_distance).into_iter().fold(0.0, f64::max)
    }
}

/// Writes the least and the greatest load of a host in each of `samples`.
pub fn write_balance_table(
    formatter: &mut fmt::Formatter<'_>,
    samples: &[BalanceSample],
) -> fmt::Result {
    writeln!(
        formatter,
        "\n{:<44}{:>14}{:>14}{:>12}",
        "Load of a host", "primaries", "members", "imbalance"
    )?;
    for sample in samples {
        let [primaries, members] = COUNTERS.map(|get_count| {
            let counts = sample.hosts.values().map(get_count);
            format!("{} to {}", counts.clone().min().unwrap_or(0), counts.max().unwrap_or(0))
        });
        let (label, imbalance) = (&sample.label, sample.compute_imbalance());
        writeln!(formatter, "  {label:<42}{primaries:>14}{members:>14}{imbalance:>11.0}%")?;
    }
    Ok(())
}
