//! A state directory meets the credentials of another fleet, or a new cluster key of its own.

use std::fs;

use crate::arbiter_data_loss::start_hosts;
use crate::results::kill_hosts;
use crate::shifted_clock::{run_match, wait_for_only_match};
use crate::support::{TestCluster, get_text};

#[test]
fn the_results_of_another_fleet_are_kept_apart() {
    let cluster = TestCluster::start_cluster("--hosts 3 --gateways 0");
    let own_id = run_match(&cluster, "one", "host-2");
    let other = TestCluster::start_cluster("--hosts 2 --gateways 0");
    let other_id = run_match(&other, "one", "host-2");
    kill_hosts(&other, &["host-1", "host-2"]);
    kill_hosts(&cluster, &["host-3"]);
    let state_path = cluster.get_path("cluster/hosts/host-3/state");
    fs::remove_dir_all(&state_path).unwrap();
    fs::rename(other.get_path("cluster/hosts/host-1/state"), &state_path).unwrap();

    cluster.restart_dead_agents();
    let archive_path =
        fs::read_dir(state_path.join("other-fleets")).unwrap().next().unwrap().unwrap().path();
    assert!(archive_path.join(format!("results/{other_id}/record")).exists());
    assert!(!state_path.join(format!("results/{other_id}")).exists());
    let log = fs::read_to_string(cluster.get_path("cluster/hosts/host-3/agent.log")).unwrap();
    assert!(log.contains("state_directory belonged to another fleet"), "{log}");
    assert_eq!(get_text(&cluster.get_match("one")["id"]), own_id);
}

#[tokio::test(flavor = "multi_thread")]
async fn results_outlast_a_new_cluster_key_and_then_an_empty_etcd() {
    let (mut etcd, cluster) = start_hosts(2).await;
    let id = run_match(&cluster, "one", "host-2");
    let output = cluster.run_command("match logs one");
    kill_hosts(&cluster, &["host-1", "host-2"]);
    for directory in ["authority", "hosts/host-1/credentials", "hosts/host-2/credentials"] {
        fs::write(cluster.get_path(format!("cluster/{directory}/cluster.key")), "5a".repeat(32))
            .unwrap();
    }
    cluster.restart_dead_agents();
    etcd.replace_data(None).await.unwrap();
    wait_for_only_match(&cluster, &id);
    assert_eq!(cluster.run_command("match logs one"), output);
}
