//! SVG plots.

use std::collections::HashSet;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use plotters::prelude::*;
use understudy_protocol::time::WallTime;

use super::freeze::FreezeSamples;
use super::memory::{Figure, ResourceSample};
use super::overhead::LatencyReport;
use super::staging::{count_unstaged, list_freezes};
use super::sweep::{SweepPoint, SweepReport};
use crate::history::latency::{LatencyHistogram, Measurements};
use crate::recording::Recording;

/// Keeps a plot of a large run to about a megabyte. The highest points are kept.
const MAX_POINT_COUNT: usize = 4000;
/// Later failures get no timeline.
const MAX_TIMELINE_COUNT: usize = 20;
const TIMELINE_STEP_COUNT: u32 = 400;
const QUANTILE_COUNT: u32 = 200;
/// A palette that stays distinct under the common kinds of colour blindness.
const COLORS: [RGBColor; 6] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
    RGBColor(86, 180, 233),
];

struct Series {
    label: String,
    points: Vec<(f64, f64)>,
    is_line: bool,
}

struct Plot<'a> {
    title: &'a str,
    x_label: &'a str,
    y_label: &'a str,
    format_x: &'a dyn Fn(&f64) -> String,
    series: Vec<Series>,
}

impl Plot<'_> {
    /// Draws the plot. An infinite value is drawn at the upper edge.
    fn draw_file(&self, path: &Path) -> Result<()> {
        let points = || self.series.iter().flat_map(|series| &series.points);
        let x_end = points().map(|point| point.0).fold(1.0, f64::max);
        let y_end =
            points().map(|point| point.1).filter(|y| y.is_finite()).fold(0.1, f64::max) * 1.25;

        let area = SVGBackend::new(path, (900, 480)).into_drawing_area();
        area.fill(&WHITE)?;
        let mut chart = ChartBuilder::on(&area)
            .caption(self.title, ("sans-serif", 22))
            .margin(16)
            .x_label_area_size(44)
            .y_label_area_size(60)
            .build_cartesian_2d(0.0..x_end, 0.0..y_end)?;
        chart
            .configure_mesh()
            .max_light_lines(0)
            .x_desc(self.x_label)
            .y_desc(self.y_label)
            .x_label_formatter(self.format_x)
            .label_style(("sans-serif", 15))
            .draw()?;
        for (series, &color) in self.series.iter().zip(COLORS.iter().cycle()) {
            let points = series.points.iter().map(|&(x, y)| (x, y.min(y_end)));
            let drawn = if series.is_line {
                chart.draw_series(LineSeries::new(points, color.stroke_width(2)))?
            } else {
                chart.draw_series(
                    points.map(|point| Circle::new(point, 3, color.mix(0.7).filled())),
                )?
            };
            drawn
                .label(&series.label)
                .legend(move |(x, y)| Circle::new((x + 8, y), 4, color.filled()));
        }
        chart
            .configure_series_labels()
            .position(SeriesLabelPosition::UpperLeft)
            .background_style(WHITE.mix(0.85))
            .label_font(("sans-serif", 15))
            .draw()?;
        Ok(area.present()?)
    }
}

fn format_number(value: &f64) -> String {
    format!("{}", (value * 100.0).round() / 100.0)
}

/// Draws the distribution of the freeze, pooled over the faults of `recording`.
pub fn draw_freezes(recording: &Recording, path: &Path) -> Result<()> {
    let pooled = FreezeSamples::pool_samples(recording, &recording.faults);
    let groups = [("unaffected matches", pooled.unaffected), ("affected matches", pooled.affected)];
    let series = groups.map(|(label, mut samples)| {
        samples.sort_by(f64::total_cmp);
        let points = (0..=QUANTILE_COUNT).filter_map(|index| {
            let quantile = f64::from(index) / f64::from(QUANTILE_COUNT);
            let rank = (quantile * samples.len() as f64).ceil() as usize;
            Some((quantile * 100.0, *samples.get(rank.saturating_sub(1))?))
        });
        Series { label: label.into(), points: points.collect(), is_line: true }
    });
    let title = "Freeze at the players";
    Plot {
        title,
        x_label: "percentile of matches",
        y_label: "longest gap (ms)",
        format_x: &format_number,
        series: series.into(),
    }
    .draw_file(path)
}

/// Draws every recorded gap between updates over time, with the faults.
pub fn draw_gaps(recording: &Recording, path: &Path) -> Result<()> {
    let get_seconds = |time: WallTime| (time - recording.started_at).as_secs_f64();
    let affected_names: Vec<HashSet<&str>> = (recording.faults.iter())
        .map(|fault| fault.affected_matches.iter().map(|affected| affected.name.as_str()).collect())
        .collect();
    let mut groups = [Vec::new(), Vec::new()];
    for recorded in &recording.matches {
        for stall in &recorded.timeline.stalls {
            let is_affected = recording.faults.iter().zip(&affected_names).any(|(fault, names)| {
                stall.overlaps_interval(fault.started_at, fault.ended_at)
                    && names.contains(recorded.name.as_str())
            });
            let x = get_seconds(stall.ended_at.unwrap_or(recording.ended_at));
            groups[usize::from(is_affected)].push((x, stall.get_milliseconds()));
        }
    }
    for points in &mut groups {
        points.sort_by(|left, right| right.1.total_cmp(&left.1));
        points.truncate(MAX_POINT_COUNT);
    }
    let [unaffected, affected] = groups;
    let tick_milliseconds = arena::profile::TICK_INTERVAL.as_secs_f64() * 1e3;
    let tick_line = [0.0, get_seconds(recording.ended_at)].map(|x| (x, tick_milliseconds));
    let failures = recording.faults.iter().map(|fault| (get_seconds(fault.started_at), 0.0));
    let series = vec![
        Series { label: "gap in an unaffected match".into(), points: unaffected, is_line: false },
        Series { label: "gap in an affected match".into(), points: affected, is_line: false },
        Series { label: "tick interval".into(), points: tick_line.into(), is_line: true },
        Series { label: "failure".into(), points: failures.collect(), is_line: false },
    ];
    Plot {
        title: "Gaps between updates",
        x_label: "time (s)",
        y_label: "gap (ms)",
        format_x: &format_number,
        series,
    }
    .draw_file(path)
}

/// Draws two timelines of each failure: `failure-N.svg` until the last match has resumed, and
/// `failure-N-staging.svg` until all are staged again.
pub fn draw_failures(recording: &Recording, directory: &Path) -> Result<()> {
    for (number, fault) in (1..).zip(recording.faults.iter().take(MAX_TIMELINE_COUNT)) {
        let freezes: Vec<_> = list_freezes(recording, fault).collect();
        let count_frozen =
            |time| freezes.iter().filter(|it| it.overlaps_interval(time, time)).count();
        let count_resumed = |time| {
            freezes.iter().filter(|it| it.ended_at.is_some_and(|ended_at| ended_at <= time)).count()
        };
        let count_without_spare = |time| count_unstaged(recording, time) as usize;
        let counters: [(&str, &dyn Fn(WallTime) -> usize); 3] = [
            ("frozen", &count_frozen),
            ("resumed", &count_resumed),
            ("without a staged spare", &count_without_spare),
        ];
        let resumed_at = freezes.iter().filter_map(|stall| stall.ended_at).max();
        let resumption_time = resumed_at.unwrap_or_default() - fault.started_at;
        let restaging_time = fault.restaging_time.unwrap_or_default();
        let restaging_time = restaging_time.min(recording.ended_at - fault.started_at);
        for (suffix, duration, counters) in
            [("", resumption_time, &counters[..2]), ("-staging", restaging_time, &counters[..])]
        {
            let step = duration.max(Duration::from_secs(1)).mul_f64(1.2) / TIMELINE_STEP_COUNT;
            let collect_series =
                |&(label, count_matches): &(&str, &dyn Fn(WallTime) -> usize)| Series {
                    label: label.into(),
                    points: (0..=TIMELINE_STEP_COUNT)
                        .map(|index| step * index)
                        .map(|offset| {
                            (offset.as_secs_f64(), count_matches(fault.started_at + offset) as f64)
                        })
                        .collect(),
                    is_line: true,
                };
            Plot {
                title: &format!("Failure {number}: {} lost members", fault.affected_matches.len()),
                x_label: "time since the failure (s)",
                y_label: "matches",
                format_x: &format_number,
                series: counters.iter().map(collect_series).collect(),
            }
            .draw_file(&directory.join(format!("failure-{number}{suffix}.svg")))?;
        }
    }
    Ok(())
}

/// Draws the freeze at each value of a sweep, from its worst run. The values are evenly spaced.
pub fn draw_sweep(sweep: &SweepReport, path: &Path) -> Result<()> {
    let mut values: Vec<f64> = sweep.points.iter().map(|point| point.value).collect();
    values.sort_by(f64::total_cmp);
    values.dedup();
    type Statistic = fn(&SweepPoint) -> Option<f64>;
    let get_p99: Statistic = |point| Some(point.summary.as_ref()?.roles.lost_primary.p99_ms.0);
    let get_p50: Statistic = |point| Some(point.summary.as_ref()?.roles.lost_primary.p50_ms.0);
    let get_control: Statistic =
        |point| (point.unprotected.count > 0).then_some(point.unprotected.p99_ms.0);
    let collect_series = |(label, build, get_statistic): (&str, &str, Statistic)| {
        let find_worst = |(index, &value): (usize, &f64)| {
            let runs = sweep.points.iter().filter(|it| it.value == value && it.build == build);
            Some((index as f64, runs.filter_map(get_statistic).reduce(f64::max)?))
        };
        let points = values.iter().enumerate().filter_map(find_worst).collect();
        Series { label: label.into(), points, is_line: true }
    };
    let series = [
        ("p99", "current", get_p99),
        ("p50", "current", get_p50),
        ("unprotected control, p99", "current", get_control),
        ("baseline, p99", "baseline", get_p99),
        ("baseline, p50", "baseline", get_p50),
    ];
    let format_x = |x: &f64| {
        let value = values.get(x.round() as usize).filter(|_| (x - x.round()).abs() < 1e-6);
        value.map(format_number).unwrap_or_default()
    };
    Plot {
        title: "Freeze of the matches that lost their primary",
        x_label: sweep.parameter,
        y_label: "longest gap (ms)",
        format_x: &format_x,
        series: series.into_iter().map(collect_series).filter(|it| !it.points.is_empty()).collect(),
    }
    .draw_file(path)
}

/// Draws `update-latency.svg` and `reply-latency.svg` in `directory`.
pub fn draw_latencies(report: &LatencyReport, directory: &Path) -> Result<()> {
    type Chart = (&'static str, &'static str, fn(&Measurements) -> &LatencyHistogram);
    let charts: [Chart; 2] = [
        ("update-latency.svg", "Tick update latency", |measurements| &measurements.update_latency),
        ("reply-latency.svg", "Reply latency", |measurements| &measurements.reply_latency),
    ];
    for (file_name, title, get_histogram) in charts {
        // The x value counts nines: 2 is the 99th percentile.
        let series = report.list_rows().map(|row| {
            let nines = (0..=QUANTILE_COUNT)
                .map(|index| 4.0 * f64::from(index) / f64::from(QUANTILE_COUNT));
            let histogram = get_histogram(&row.measurements);
            let points = nines.map(|x| (x, histogram.compute_quantile(1.0 - 10f64.powf(-x))));
            Series { label: row.condition.clone(), points: points.collect(), is_line: true }
        });
        let format_x = |x: &f64| format_number(&(100.0 - 100.0 * 10f64.powf(-x)));
        Plot {
            title,
            x_label: "percentile",
            y_label: "latency (ms)",
            format_x: &format_x,
            series: series.collect(),
        }
        .draw_file(&directory.join(file_name))?;
    }
    Ok(())
}

/// Draws `memory.svg` and `agent-memory.svg` in `directory`.
pub fn draw_memory(samples: &[ResourceSample], directory: &Path) -> Result<()> {
    let collect_series = |label: &str, get_mib: Figure| Series {
        label: label.into(),
        points: samples.iter().map(|sample| (sample.elapsed_seconds, get_mib(sample))).collect(),
        is_line: true,
    };
    let agents = || collect_series("agents", |sample| sample.agent_mib);
    let processes = collect_series("match processes", |sample| sample.replica_mib);
    let surviving_agent =
        collect_series("agent that never fails", |sample| sample.surviving_host.agent_mib);
    let charts = [
        ("memory.svg", "Memory of all hosts", vec![agents(), processes]),
        ("agent-memory.svg", "Memory of the agents", vec![agents(), surviving_agent]),
    ];
    for (file_name, title, series) in charts {
        let y_label = "proportional set size (MiB)";
        Plot { title, x_label: "time (s)", y_label, format_x: &format_number, series }
            .draw_file(&directory.join(file_name))?;
    }
    Ok(())
}
