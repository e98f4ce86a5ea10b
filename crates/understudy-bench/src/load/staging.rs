//! Samples from the metrics of a host how many of its primaries have a staged spare.

use std::time::Duration;

use tokio::time::{MissedTickBehavior, interval};
use understudy_operator::ApiClient;

use crate::clock::read_wall_time;
use crate::recording::StagingSample;

/// The time between two samples of a host.
pub const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// The primaries that lack a member although a host could take one.
const UNDERREPLICATED_GAUGE: &str = r#"understudy_underreplicated_primaries{cause="pending"}"#;

fn parse_gauge(metrics: &str, name: &str) -> Option<u32> {
    metrics.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
}

/// Appends a sample for each answer of the only agent of `client`. It never returns.
pub async fn sample_staging(client: ApiClient, samples: &mut Vec<StagingSample>) {
    let mut ticks = interval(SAMPLE_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        let Ok(metrics) = client.read_metrics().await else { continue };
        let counts = parse_gauge(&metrics, "understudy_staged_primaries")
            .zip(parse_gauge(&metrics, "understudy_unstaged_primaries"));
        samples.extend(counts.map(|(staged_count, unstaged_count)| StagingSample {
            sampled_at: read_wall_time(),
            staged_count,
            unstaged_count,
            underreplicated_count: parse_gauge(&metrics, UNDERREPLICATED_GAUGE),
        }));
    }
}
