//! Logs what a drain waits for, and why.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use understudy_core::detector::PeerHealth;
use understudy_core::placement::{HostSummary, find_refusal_reason};
use understudy_protocol::records::HostRecord;

use super::{Node, ReplicaRole};

const FIRST_REPORT_DELAY: Duration = Duration::from_secs(2);
const REPORT_INTERVAL: Duration = Duration::from_secs(10);
const MAX_REPORTED_NAME_COUNT: usize = 5;

impl Node {
    /// Periodically logs the matches that still have a member on this host.
    pub(crate) async fn report_drain_progress(&self) -> Infallible {
        tokio::time::sleep(FIRST_REPORT_DELAY).await;
        loop {
            let mut replicas = self.list_replicas().await;
            replicas.retain(|replica| replica.role != ReplicaRole::Spare);
            if !replicas.is_empty() {
                let names = replicas.iter().take(MAX_REPORTED_NAME_COUNT).map(|it| &*it.name);
                let membership = self.get_membership();
                tracing::warn!(
                    replica_count = replicas.len(),
                    first_matches = names.collect::<Vec<_>>().join(","),
                    "the drain waits for other hosts to take its replicas: {}",
                    describe_targets(&membership.get_local_record(), &membership.list_hosts())
                );
            }
            if let export_count @ 1.. = self.get_results().exports.count_exports() {
                tracing::warn!(export_count, "the drain waits for the files of ended matches");
            }
            tokio::time::sleep(REPORT_INTERVAL).await;
        }
    }
}

/// Says how many of the other `hosts` accept a replica of `local`, and why the rest do not.
fn describe_targets(local: &HostRecord, hosts: &[HostSummary]) -> String {
    let mut counts = BTreeMap::new();
    for host in hosts.iter().filter(|host| host.record.identity.name != local.identity.name) {
        *counts.entry(describe_refusal(local, host)).or_insert(0) += 1;
    }
    let mut text = match counts.get(&None).copied().unwrap_or(0) {
        count @ 0..2 => format!("a match needs 2 other hosts, but the number with room is {count}"),
        count => format!(
            "{count} hosts have room; a match moves once one in a suitable rack has the memory \
             that it requests and has received its state, and the arbiter answers"
        ),
    };
    let format_count = |(reason, count): (Option<_>, _)| Some(format!("; {}: {count}", reason?));
    text.extend(counts.into_iter().filter_map(format_count));
    text
}

fn describe_refusal(local: &HostRecord, host: &HostSummary) -> Option<String> {
    if host.health != PeerHealth::Alive {
        return Some("not responding".into());
    }
    find_refusal_reason(local, &host.record, host.load).map(|reason| reason.to_string())
}
