//! The configuration files of release 0.3.0 that have new settings. Every later release must read
//! them, so they never change.

use std::fs;
use std::path::{Path, PathBuf};

use understudy_launcher::LocalCluster;
use understudy_operator::AgentConfig;

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/release_0_3_0").join(name)
}

#[test]
fn reads_the_zone_the_system_paths_and_the_image_settings_of_an_agent() {
    let config = AgentConfig::load_file(get_fixture_path("agent.toml")).unwrap();
    assert_eq!(config.zone.as_deref(), Some("zone-1"));
    assert_eq!(config.system_paths.unwrap()[0], Path::new("/lib64"));
    assert_eq!(config.images.list_registries(config.api_address), ["registry.example.com"]);
    assert_eq!(config.images.get_cache_bytes(), 64 << 30);
}

#[test]
fn reads_a_local_cluster_with_zones() {
    let directory = tempfile::tempdir().unwrap();
    fs::copy(get_fixture_path("cluster.toml"), directory.path().join("cluster.toml")).unwrap();
    let hosts = LocalCluster::new("understudy", directory.path()).unwrap().list_hosts().unwrap();
    let zones: Vec<_> = hosts.into_iter().filter_map(|host| host.zone).collect();
    assert_eq!(zones, ["zone-1", "zone-2", "zone-3"]);
}
