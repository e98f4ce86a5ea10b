//! The bytes that agents have sent, from their metrics.

use anyhow::{Context, Result};
use understudy_operator::{AdminConfig, ApiClient};

use super::Testbed;

/// Reads the traffic counters of a fixed set of hosts.
pub struct TrafficMeter {
    /// One client for each host, with that host as its only endpoint.
    clients: Vec<ApiClient>,
}

impl TrafficMeter {
    /// Refers to the hosts `host_indexes` of `testbed`.
    pub fn connect_hosts(
        testbed: &Testbed,
        host_indexes: impl IntoIterator<Item = usize>,
    ) -> Result<Self> {
        let config = AdminConfig::load_file(testbed.get_admin_config_path())?;
        let create_client = |index: usize| {
            let endpoints = vec![testbed.list_hosts()[index].api_address];
            ApiClient::new(&AdminConfig { endpoints, ..config.clone() })
        };
        Ok(Self { clients: host_indexes.into_iter().map(create_client).collect::<Result<_, _>>()? })
    }

    /// Returns the bytes of staged pages that the hosts have sent since they started.
    pub async fn read_staged_bytes(&self) -> Result<u64> {
        let mut byte_count = 0;
        for client in &self.clients {
            byte_count += parse_staged_bytes(&client.read_metrics().await?)?;
        }
        Ok(byte_count)
    }
}

/// The series is absent until the host has staged a page.
fn parse_staged_bytes(metrics: &str) -> Result<u64> {
    const SERIES: &str = r#"understudy_sent_bytes_total{class="staging"} "#;
    let value = metrics.lines().find_map(|line| line.strip_prefix(SERIES)).unwrap_or("0");
    value.parse().with_context(|| format!("{SERIES}is {value:?}; expected an integer"))
}
