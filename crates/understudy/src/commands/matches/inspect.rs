//! `understudy match list` and `show`.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use bytesize::ByteSize;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use humantime::{format_duration, format_rfc3339_millis, format_rfc3339_seconds};
use strum::VariantNames;
use understudy_operator::ApiClient;
use understudy_operator::api::{
    Failover, ListMatchesQuery, MatchDetails, MatchInfo, MatchState, Phase,
};

use crate::assignment::parse_assignment;
use crate::output::{
    format_optional, print_joined_arrays, print_json, print_line, print_table, print_titled_table,
};

#[derive(clap::Args)]
pub struct ListArguments {
    /// List only the matches in this state
    #[arg(long)]
    #[arg(value_parser = PossibleValuesParser::new(MatchState::VARIANTS)
        .try_map(|name| name.parse::<MatchState>()))]
    state: Option<MatchState>,
    /// List only the matches that have a member or staged pages on this host
    #[arg(long, value_name = "NAME")]
    host: Option<String>,
    /// List only the matches that have this label
    #[arg(long = "label", value_name = "K=V", value_parser = parse_assignment)]
    labels: Vec<(String, String)>,
    /// List only the matches that this pool has started
    #[arg(long, value_name = "NAME")]
    pool: Option<String>,
    /// List only the matches in this phase
    #[arg(long)]
    #[arg(value_parser = PossibleValuesParser::new(Phase::VARIANTS).try_map(|name| name.parse::<Phase>()))]
    phase: Option<Phase>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct ShowArguments {
    /// The name of the match
    name: String,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub async fn list_matches(client: &ApiClient, arguments: ListArguments) -> Result<()> {
    let query = ListMatchesQuery {
        state: arguments.state,
        host: arguments.host,
        pool: arguments.pool,
        phase: arguments.phase,
        labels: join_values(arguments.labels.iter().map(|(key, value)| format!("{key}={value}"))),
        ..ListMatchesQuery::default()
    };
    if arguments.json {
        let pages = client.map_match_pages(query, |it| serde_json::to_vec_pretty(&it)).await?;
        return print_joined_arrays(&pages.into_iter().collect::<Result<Vec<_>, _>>()?);
    }
    let header = ["NAME", "STATE", "EPOCH", "PRIMARY", "BACKUP", "SPARE", "DRIFTS", "AGE"];
    print_titled_table(
        header,
        client.map_match_pages(query, format_rows).await?.into_iter().flatten(),
    )
}

fn format_rows(matches: Vec<MatchInfo>) -> Vec<[String; 8]> {
    let now = SystemTime::now();
    let rows = matches.into_iter().map(|summary| {
        let age = now.duration_since(summary.created_at).unwrap_or_default();
        [
            summary.name,
            summary.state.to_string(),
            summary.epoch.to_string(),
            format_optional(summary.primary),
            format_optional(summary.backup),
            format_optional(summary.spare),
            summary.drift_count.to_string(),
            format_duration(Duration::from_secs(age.as_secs())).to_string().replace(' ', ""),
        ]
    });
    rows.collect()
}

pub async fn show_match(client: &ApiClient, arguments: ShowArguments) -> Result<()> {
    let details = client.get_match(&arguments.name).await?;
    if arguments.json {
        return print_json(&details);
    }
    print_properties(&details)?;
    print_line("")?;
    let header = [
        "EPOCH", "CAUSE", "TIME", "REPLACED", "PRIMARY", "BACKUP", "DETECTED", "SEEDED", "CLAIMED",
        "RESUMED", "FREEZE", "SENT",
    ];
    print_titled_table(header, details.history.iter().map(format_failover))
}

/// Returns one line that says where a match runs or how it ended.
pub fn describe_match(summary: &MatchInfo) -> String {
    let MatchInfo { name, state, .. } = summary;
    match (state, &summary.exit_status) {
        (_, Some(status)) => format!("match {name} {}", escape_controls(&status.to_string())),
        (MatchState::Lost, None) => format!("match {name} is lost"),
        _ => format!(
            "match {name} is {state}: primary {}, backup {}, spare {}",
            format_optional(summary.primary.as_ref()),
            format_optional(summary.backup.as_ref()),
            format_optional(summary.spare.as_ref()),
        ),
    }
}

/// Returns `None` if the match is over, or its agent reports no members.
fn describe_copies(MatchDetails { summary, shortage_cause, .. }: &MatchDetails) -> Option<String> {
    let cause = shortage_cause.map(|cause| format!(", because {}", cause.get_description()));
    let (member_count, copy_count) = (summary.members.len(), summary.copy_count);
    (member_count > 0)
        .then(|| format!("{member_count} of {copy_count}{}", cause.unwrap_or_default()))
}

fn describe_undecided_votes(MatchInfo { undecided_count, .. }: &MatchInfo) -> Option<String> {
    (*undecided_count > 0).then(|| {
        format!("{undecided_count} of the drifts had no majority, so the results may be those of a damaged replica")
    })
}

/// Returns why the final files may be wrong, if no second member has confirmed them.
pub fn describe_unverified_files(summary: &MatchInfo) -> Option<String> {
    let description = "no second member has confirmed the final files, so they may be damaged or lack the last steps";
    summary.has_unverified_files.then(|| description.into())
}

/// Prints a warning if a vote of the match was undecided.
pub fn warn_of_undecided_votes(summary: &MatchInfo) {
    if let Some(description) = describe_undecided_votes(summary) {
        eprintln!("warning: match {}: {description}", summary.name);
    }
}

fn print_properties(details: &MatchDetails) -> Result<()> {
    let summary = &details.summary;
    let labels = summary.labels.iter().map(|(key, value)| format!("{key}={value}"));
    let annotations = summary.annotations.iter().map(|(key, value)| format!("{key}={value}"));
    let counters =
        (details.counters.iter()).map(|(key, it)| format!("{key}={}/{}", it.count, it.capacity));
    let lists = (details.lists.iter())
        .map(|(key, it)| format!("{key}=[{}]/{}", it.values.join(" "), it.capacity));
    let format_time = |time| format_rfc3339_seconds(time).to_string();
    let overload = details.overload.as_ref();
    let properties = [
        ("Name", Some(summary.name.clone())),
        ("Id", Some(summary.id.clone())),
        ("State", Some(summary.state.to_string())),
        ("Exit", summary.exit_status.as_ref().map(ToString::to_string)),
        ("Crash", details.crash.as_ref().map(|crash| crash.description.clone())),
        ("Reason", details.reason.clone().filter(|_| summary.exit_status.is_none())),
        ("Since", details.changed_at.filter(|_| summary.ended_at.is_none()).map(format_time)),
        ("Epoch", Some(summary.epoch.to_string())),
        ("Primary", summary.primary.clone()),
        ("Backup", summary.backup.clone()),
        ("Spare", summary.spare.clone()),
        ("Members", join_values(&summary.members)),
        ("Copies", describe_copies(details)),
        ("Results", summary.has_unsaved_results.then(|| "not saved".into())),
        ("Ports", join_values(&summary.ports)),
        ("Pool", summary.pool.clone()),
        ("Phase", summary.phase.map(|phase| phase.to_string())),
        ("Allocated", summary.allocated_at.map(format_time)),
        ("Labels", join_values(labels)),
        ("Annotations", join_values(annotations)),
        ("Counters", join_values(counters)),
        ("Lists", join_values(lists)),
        ("Reserved", Some(ByteSize(details.memory_request_bytes).to_string())),
        ("Recorded", Some(details.is_recorded.to_string())),
        ("Created", Some(format_time(summary.created_at))),
        ("Ended", summary.ended_at.map(format_time)),
        ("Drifts", Some(summary.drift_count.to_string())),
        ("Undecided", describe_undecided_votes(summary)),
        ("Unverified", describe_unverified_files(summary)),
        ("Preemptions", Some(summary.preemption_count.to_string())),
        ("Memory drift", details.memory_drift_step.map(|step| format!("from step {step}"))),
        ("Unsupported", join_values(&details.unsupported_features)),
        ("Destinations", join_values(&details.destinations)),
        ("Unreachable", join_values(&details.unreachable_ports)),
        (
            "Overload",
            overload.map(|it| format!("at {}, {}", format_time(it.observed_at), it.description)),
        ),
        ("Failed outbound", join_values(&details.connection_failures)),
    ];
    print_table(
        properties
            .into_iter()
            .filter_map(|(title, value)| Some([format!("{title}:"), escape_controls(&value?)])),
    )
}

fn format_failover(failover: &Failover) -> [String; 12] {
    let format_seconds = |seconds: f64| format!("{:.1} ms", seconds * 1e3);
    let cause = serde_json::json!(failover.cause);
    let cause = cause.as_str().unwrap_or_default();
    [
        failover.epoch.to_string(),
        failover.drift_step.map_or_else(|| cause.into(), |step| format!("{cause} at step {step}")),
        format_rfc3339_millis(failover.completed_at).to_string(),
        format_optional(failover.replaced_host.as_ref()),
        failover.primary.clone(),
        failover.backup.clone(),
        format_seconds(failover.detected_seconds),
        format_seconds(failover.seeded_seconds),
        format_seconds(failover.claimed_seconds),
        format_seconds(failover.resumed_seconds),
        format_seconds(failover.freeze_seconds),
        ByteSize(failover.seeded_bytes).to_string(),
    ]
}

/// Joins `values` with commas. Returns `None` if there is none.
fn join_values(values: impl IntoIterator<Item = impl ToString>) -> Option<String> {
    let texts: Vec<_> = values.into_iter().map(|value| value.to_string()).collect();
    (!texts.is_empty()).then(|| texts.join(","))
}

/// Keeps text that a match process chose from being interpreted by the terminal.
fn escape_controls(text: &str) -> String {
    text.replace(char::is_control, "\u{fffd}")
}
