//! The configuration files of release `fea19856`. Every later release must read them, so they never change.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use understudy_launcher::LocalCluster;
use understudy_operator::AgentConfig;

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/release_fea19856").join(name)
}

#[test]
fn reads_the_limits_and_the_hidden_paths_of_an_agent() {
    let config = AgentConfig::load_file(get_fixture_path("agent.toml")).unwrap();
    assert_eq!(config.hidden_paths, [Path::new("/srv/secrets")]);
    assert_eq!(config.limits.second_spares, Some(true));
    assert_eq!(config.limits.retention, Some(Duration::from_hours(2)));
}

#[test]
fn reads_a_local_cluster_with_limits() {
    let directory = tempfile::tempdir().unwrap();
    fs::copy(get_fixture_path("cluster.toml"), directory.path().join("cluster.toml")).unwrap();
    let cluster = LocalCluster::new("understudy", directory.path()).unwrap();
    assert_eq!(cluster.list_hosts().unwrap().len(), 3);
}
