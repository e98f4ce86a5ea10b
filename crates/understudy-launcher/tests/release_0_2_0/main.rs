//! The configuration files of release 0.2.0 that have new settings. Every later release must read
//! them, so they never change.

use std::fs;
use std::path::{Path, PathBuf};

use understudy_launcher::LocalCluster;
use understudy_operator::AgentConfig;
use understudy_operator::gateway::GatewayConfig;

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/release_0_2_0").join(name)
}

#[test]
fn reads_the_agent_config_of_a_host_behind_nat() {
    let config = AgentConfig::load_file(get_fixture_path("agent.toml")).unwrap();
    assert_eq!(config.public_ip, "192.0.2.1".parse().ok());
    assert_eq!(config.limits.cpu_capacity.unwrap().get_millicores(), 1_500);
}

#[test]
fn reads_the_gateway_config() {
    let config = GatewayConfig::load_file(get_fixture_path("gateway.toml")).unwrap();
    assert_eq!(config.get_advertised_address(config.address).to_string(), "10.0.0.3:7403");
    assert_eq!(config.limits.buffer_capacity.as_u64(), 1 << 30);
}

#[test]
fn reads_a_local_cluster_with_a_gateway() {
    let directory = tempfile::tempdir().unwrap();
    fs::copy(get_fixture_path("cluster.toml"), directory.path().join("cluster.toml")).unwrap();
    let cluster = LocalCluster::new("understudy", directory.path()).unwrap();
    assert_eq!(
        (cluster.list_hosts().unwrap().len(), cluster.list_gateways().unwrap().len()),
        (3, 1)
    );
}
