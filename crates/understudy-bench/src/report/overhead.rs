//! Latency, CPU and memory against the same binary unprotected.

use std::fmt;

use arena::IoStyle;
use serde::Serialize;

use super::distribution::Distribution;
use crate::history::latency::Measurements;

/// The latencies under one condition.
#[derive(Debug, Clone, Serialize)]
pub struct LatencyRow {
    /// The condition.
    pub condition: String,
    /// From the time at which a tick was due to the arrival of its update.
    pub update: Distribution,
    /// From sending a ping to the arrival of its pong.
    pub reply: Distribution,
    /// `update` less that of the unprotected binary, at each percentile.
    pub added_update: Distribution,
    /// `reply` less that of the unprotected binary, at each percentile.
    pub added_reply: Distribution,
    /// From sending an input to the arrival of the update that includes it.
    pub input: Distribution,
    /// A lower bound on how late ticks started.
    pub tick_lateness: Distribution,
    /// The length that the injected stalls really had.
    pub injected_stall: Distribution,
    /// The samples, for plots.
    #[serde(skip)]
    pub measurements: Measurements,
}

impl LatencyRow {
    /// Compares `measurements` with `baseline`.
    pub fn compare_measurements(
        condition: String,
        measurements: Measurements,
        baseline: &Measurements,
        injected_stall: Distribution,
    ) -> Self {
        let update = Distribution::summarize_histogram(&measurements.update_latency);
        let reply = Distribution::summarize_histogram(&measurements.reply_latency);
        Self {
            condition,
            added_update: update
                .subtract_baseline(&Distribution::summarize_histogram(&baseline.update_latency)),
            added_reply: reply
                .subtract_baseline(&Distribution::summarize_histogram(&baseline.reply_latency)),
            update,
            reply,
            input: Distribution::summarize_histogram(&measurements.input_latency),
            tick_lateness: Distribution::summarize_histogram(&measurements.tick_lateness),
            injected_stall,
            measurements,
        }
    }
}

/// The latencies of the unprotected binary and under each condition of the protected one.
#[derive(Debug, Clone, Serialize)]
pub struct LatencyReport {
    /// The unprotected binary.
    pub unprotected: LatencyRow,
    /// The protected binary: first normal play, then each disturbance.
    pub protected: Vec<LatencyRow>,
    /// The added p99 of tick updates in normal play, for each repetition.
    pub added_update_p99_ms_by_run: Vec<f64>,
    /// The added p99 of replies in normal play, for each repetition.
    pub added_reply_p99_ms_by_run: Vec<f64>,
    /// The CPU of agents and match processes in normal play, for each repetition. It is NaN if one
    /// of the processes exited meanwhile.
    pub cores_by_run: Vec<f64>,
}

impl LatencyReport {
    /// Returns the unprotected row, then the protected rows.
    pub fn list_rows(&self) -> impl Iterator<Item = &LatencyRow> {
        std::iter::once(&self.unprotected).chain(&self.protected)
    }
}

impl fmt::Display for LatencyReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        type Table = (&'static str, fn(&LatencyRow) -> &Distribution, usize);
        let tables: [Table; 7] = [
            ("Tick update latency in ms", |row| &row.update, 0),
            ("Added to tick updates in ms", |row| &row.added_update, 1),
            ("Reply latency in ms", |row| &row.reply, 0),
            ("Added to replies in ms", |row| &row.added_reply, 1),
            ("Input to update in ms", |row| &row.input, 0),
            ("Lateness of tick starts in ms", |row| &row.tick_lateness, 0),
            ("Injected stalls in ms", |row| &row.injected_stall, 1),
        ];
        for (title, get_distribution, first_row_index) in tables {
            Distribution::write_heading(formatter, title)?;
            for row in self.list_rows().skip(first_row_index) {
                get_distribution(row).write_row(formatter, &row.condition)?;
            }
        }
        writeln!(
            formatter,
            "\nAdded p99 in ms by run: tick updates {:.2?}, replies {:.2?}",
            self.added_update_p99_ms_by_run, self.added_reply_p99_ms_by_run
        )?;
        writeln!(formatter, "Cores of agents and match processes by run: {:.3?}", self.cores_by_run)
    }
}

/// The CPU and memory of one pair of runs. CPU is in cores.
#[derive(Debug, Clone, Serialize)]
pub struct UsageRow {
    /// The I/O style of the game.
    pub io_style: IoStyle,
    /// The unprotected processes.
    pub unprotected_cores: f64,
    /// All match processes.
    pub replica_cores: f64,
    /// The agents.
    pub agent_cores: f64,
    /// The proxy, which `cpu_ratio` excludes.
    pub proxy_cores: Option<f64>,
    /// The bots of the protected run, which `cpu_ratio` excludes.
    pub bot_cores: f64,
    /// Replicas and agents over the unprotected processes.
    pub cpu_ratio: f64,
    /// The inputs per second that the unprotected matches applied.
    pub unprotected_input_rate: f64,
    /// The inputs per second that the protected matches applied.
    pub protected_input_rate: f64,
    /// The memory of one unprotected process.
    pub game_mib: f64,
    /// The memory of agents and match processes beyond idle agents and the copies of the game,
    /// divided by the number of those copies.
    pub overhead_mib_per_replica: f64,
    /// The part of `overhead_mib_per_replica` that is in the agents.
    pub agent_mib_per_replica: f64,
    /// The part of `replica_cores` that is in the spares.
    pub spare_cores: f64,
    /// The memory of the spares, divided by the number of matches.
    pub spare_mib_per_match: f64,
    /// The pages that refresh the spares, divided by the number of matches.
    pub staged_mib_per_match_second: f64,
}

/// Writes `rows` as a table.
pub fn write_usage_table(formatter: &mut fmt::Formatter<'_>, rows: &[UsageRow]) -> fmt::Result {
    writeln!(formatter, "\nCPU in cores and memory in MiB, one row for each run")?;
    writeln!(
        formatter,
        "  I/O    unprotected  replicas  agents   ratio   proxy    bots  inputs/s (unprotected)    game  per replica (in agents)"
    )?;
    for row in rows {
        writeln!(
            formatter,
            "  {:<7}{:>11.3}{:>10.3}{:>8.3}{:>7.2}x{:>8}{:>8.2}{:>10.0}{:>14}{:>8.1}{:>+13.2}{:>12}",
            format!("{:?}", row.io_style).to_lowercase(),
            row.unprotected_cores,
            row.replica_cores,
            row.agent_cores,
            row.cpu_ratio,
            row.proxy_cores.map_or("-".into(), |cores| format!("{cores:.3}")),
            row.bot_cores,
            row.protected_input_rate,
            format!("({:.0})", row.unprotected_input_rate),
            row.game_mib,
            row.overhead_mib_per_replica,
            format!("({:+.2})", row.agent_mib_per_replica),
        )?;
    }
    writeln!(formatter, "\nStaging, one row for each run")?;
    writeln!(formatter, "  I/O    cores of spares  MiB per spare  MiB/s per match")?;
    for row in rows {
        writeln!(
            formatter,
            "  {:<7}{:>15.4}{:>15.1}{:>17.3}",
            format!("{:?}", row.io_style).to_lowercase(),
            row.spare_cores,
            row.spare_mib_per_match,
            row.staged_mib_per_match_second,
        )?;
    }
    Ok(())
}
