//! The configuration files of releases `fea19856` and `2517e9da`. Every later release must read them, so they
//! never change.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use understudy_launcher::LocalCluster;
use understudy_operator::AgentConfig;

fn list_fixture_paths(name: &str) -> [PathBuf; 2] {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests");
    ["release_fea19856", "release_2517e9da"].map(|release| directory.join(release).join(name))
}

#[test]
fn reads_the_limits_and_the_hidden_paths_of_an_agent() {
    for path in list_fixture_paths("agent.toml") {
        let config = AgentConfig::load_file(path).unwrap();
        assert_eq!(config.hidden_paths, [Path::new("/srv/secrets")]);
        assert_eq!(config.limits.second_spares, Some(true));
        assert_eq!(config.limits.retention, Some(Duration::from_hours(2)));
    }
}

#[test]
fn reads_a_local_cluster_with_limits() {
    for path in list_fixture_paths("cluster.toml") {
        let directory = tempfile::tempdir().unwrap();
        fs::copy(path, directory.path().join("cluster.toml")).unwrap();
        let cluster = LocalCluster::new("understudy", directory.path()).unwrap();
        assert_eq!(cluster.list_hosts().unwrap().len(), 3);
    }
}
