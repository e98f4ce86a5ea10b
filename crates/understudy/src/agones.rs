//! The options of the Agones SDK server, for `match start` and `check`.

use anyhow::{Context, Result, ensure};
use understudy_protocol::agones::{AgonesSpec, Counter, HealthSpec, List};

use crate::assignment::parse_assignment;

#[derive(clap::Args)]
pub struct AgonesArguments {
    /// Serve the Agones SDK on localhost:9357 and 9358. The program is then ready when it says so, and must send health pings
    #[arg(long)]
    agones: bool,
    /// The expected interval between health pings; 0s disables the check [default: 5s]
    #[arg(long, value_name = "DURATION", requires = "agones", value_parser = parse_seconds)]
    agones_health_period: Option<u16>,
    /// The number of consecutive health pings that may be missed [default: 3]
    #[arg(long, value_name = "N", requires = "agones")]
    agones_health_failures: Option<u16>,
    /// The time after the start in which no health ping counts as missed [default: 5s]
    #[arg(long, value_name = "DURATION", requires = "agones", value_parser = parse_seconds)]
    agones_health_delay: Option<u16>,
    /// A counter of the SDK, which starts at COUNT or 0
    #[arg(long = "agones-counter", value_name = "NAME=[COUNT/]CAPACITY", requires = "agones", value_parser = parse_counter)]
    agones_counters: Vec<(String, Counter)>,
    /// A list of the SDK, which starts with these values
    #[arg(long = "agones-list", value_name = "NAME=CAPACITY[,VALUE...]", requires = "agones", value_parser = parse_list)]
    agones_lists: Vec<(String, List)>,
    /// The name under which the SDK shows a port [default: `default` for the first]
    #[arg(long = "agones-port", value_name = "NAME=PORT", requires = "agones", value_parser = parse_port_name)]
    agones_port_names: Vec<(String, u16)>,
}

impl AgonesArguments {
    pub fn create_spec(&self) -> Option<Box<AgonesSpec>> {
        let defaults = HealthSpec::default();
        let health = HealthSpec {
            period_seconds: self.agones_health_period.unwrap_or(defaults.period_seconds),
            failure_threshold: self.agones_health_failures.unwrap_or(defaults.failure_threshold),
            initial_delay_seconds: (self.agones_health_delay)
                .unwrap_or(defaults.initial_delay_seconds),
        };
        self.agones.then(|| {
            Box::new(AgonesSpec {
                health,
                counters: self.agones_counters.iter().cloned().collect(),
                lists: self.agones_lists.iter().cloned().collect(),
                port_names: self.agones_port_names.iter().cloned().collect(),
            })
        })
    }
}

fn parse_seconds(text: &str) -> Result<u16> {
    let duration = humantime::parse_duration(text)?;
    ensure!(duration.subsec_nanos() == 0, "expected whole seconds");
    duration.as_secs().try_into().context("expected at most 65535s")
}

fn parse_counter(text: &str) -> Result<(String, Counter)> {
    let (name, value) = parse_assignment(text)?;
    let (count, capacity) = value.split_once('/').unwrap_or(("0", &value));
    Ok((name, Counter { count: count.parse()?, capacity: capacity.parse()? }))
}

fn parse_list(text: &str) -> Result<(String, List)> {
    let (name, value) = parse_assignment(text)?;
    let mut items = value.split(',');
    let capacity = items.next().unwrap_or_default().parse()?;
    Ok((name, List { capacity, values: items.map(str::to_owned).collect() }))
}

fn parse_port_name(text: &str) -> Result<(String, u16)> {
    let (name, number) = parse_assignment(text)?;
    Ok((name, number.parse()?))
}
