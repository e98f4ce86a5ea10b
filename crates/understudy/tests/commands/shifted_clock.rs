//! etcd loses data while the wall clock of host-3 is behind by more than the retention time.

use understudy_local_etcd::LocalEtcd;
use understudy_testing::wait_until;

use crate::arbiter_data_loss::start_hosts;
use crate::arbiter_recovery::{back_up_data, select_first_agent};
use crate::results::kill_hosts;
use crate::stopped_clock::restart_with_library;
use crate::support::{TIMEOUT, TestCluster, get_text};

async fn start_cluster() -> (LocalEtcd, TestCluster) {
    let (etcd, cluster) = start_hosts(3).await;
    restart_with_library(&cluster, "host-3", "shifted_clock");
    select_first_agent(&cluster);
    (etcd, cluster)
}

/// Returns the identifier of a match that has ended, once host-1 has saved its record.
pub fn run_match(cluster: &TestCluster, name: &str, primary_host: &str) -> String {
    cluster.start_match(name, &format!("--primary-host {primary_host} --backup-host host-1"));
    let id = get_text(&cluster.stop_match(name)["id"]).to_owned();
    let path = cluster.get_path(format!("cluster/hosts/host-1/state/results/{id}/record"));
    wait_until(|| path.exists(), TIMEOUT);
    id
}

/// Waits for the end of a recovery after which only the match `id` is listed.
#[track_caller]
pub fn wait_for_only_match(cluster: &TestCluster, id: &str) {
    let log_path = cluster.get_path("cluster/hosts/host-1/agent.log");
    wait_until(|| std::fs::read_to_string(&log_path).unwrap().contains("has recovered"), TIMEOUT);
    let matches = cluster.list_items("match list");
    assert_eq!(Vec::from_iter(matches.iter().map(|it| get_text(&it["id"]))), [id]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_match_that_seems_to_have_ended_long_ago_is_restored() {
    let (mut etcd, cluster) = start_cluster().await;
    let id = run_match(&cluster, "one", "host-3");
    let output = cluster.run_command("match logs one");
    kill_hosts(&cluster, &["host-3"]);
    etcd.replace_data(None).await.unwrap();
    wait_for_only_match(&cluster, &id);
    assert_eq!(cluster.run_command("match logs one"), output);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_match_that_seems_older_than_the_previous_one_of_its_name_is_restored() {
    let (mut etcd, cluster) = start_cluster().await;
    run_match(&cluster, "one", "host-2");
    let backup = back_up_data(&mut etcd).await;
    wait_until(
        || cluster.create_command("match remove one").output().unwrap().status.success(),
        TIMEOUT,
    );
    let id = run_match(&cluster, "one", "host-3");
    let output = cluster.run_command("match logs one");
    etcd.replace_data(Some(backup.path())).await.unwrap();
    wait_for_only_match(&cluster, &id);
    assert_eq!(cluster.run_command("match logs one"), output);
}
