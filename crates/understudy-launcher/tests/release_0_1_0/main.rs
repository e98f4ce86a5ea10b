//! The configuration files that release 0.1.0 wrote. Every later release must read them, so they
//! never change.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use understudy_launcher::LocalCluster;
use understudy_operator::{AdminConfig, AgentConfig};

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/release_0_1_0").join(name)
}

#[test]
fn reads_the_agent_config_of_a_fleet() {
    let config = AgentConfig::load_file(get_fixture_path("fleet_agent.toml")).unwrap();
    assert_eq!((config.name.as_str(), config.rack.as_str()), ("a", "r1"));
    assert_eq!(config.get_advertised_address(config.peer_address).to_string(), "10.0.0.1:7401");
    assert_eq!(config.limits.get_shard_count(), 2);
    assert_eq!(config.limits.get_replica_capacity(), 300);
    assert_eq!(config.limits.get_memory_capacity_bytes(), 48 << 30);
    assert_eq!(config.limits.get_failure_timeout(), Duration::from_millis(120));
    assert_eq!(config.limits.get_retention(), Duration::from_secs(7200));
    assert_eq!(config.limits.get_drain_timeout(), Duration::from_secs(90));
}

#[test]
fn reads_the_admin_config() {
    let config = AdminConfig::load_file(get_fixture_path("admin.toml")).unwrap();
    assert_eq!(config.endpoints, ["10.0.0.1:7400".parse().unwrap()]);
}

#[test]
fn reads_the_files_of_a_local_cluster() {
    let config = AgentConfig::load_file(get_fixture_path("local_agent.toml")).unwrap();
    assert_eq!(config.state_directory, get_fixture_path("state"));
    let directory = tempfile::tempdir().unwrap();
    fs::copy(get_fixture_path("cluster.toml"), directory.path().join("cluster.toml")).unwrap();
    let hosts = LocalCluster::new("understudy", directory.path()).unwrap().list_hosts().unwrap();
    assert_eq!((hosts.len(), hosts[0].peer_address), (2, config.peer_address));
}
