//! Hosts of different compatibility classes.

use understudy_protocol::records::{HostLiveness, HostRecord, MatchRecord};
use understudy_testing::wait_until;

use crate::results::{MEMBER_OPTIONS, get_match_directory, kill_hosts};
use crate::stored_results::has_archive;
use crate::support::{TIMEOUT, TestCluster};

/// Writes the records of the running host `other`, whose class differs from that of `host-1`.
async fn register_host_of_other_class(cluster: &TestCluster) {
    let arbiter = cluster.connect_arbiter().await;
    let mut record: HostRecord = arbiter.get_record("host-1").await.unwrap().unwrap().value;
    record.identity.name = "other".into();
    record.identity.agent.0 ^= 1;
    record.compatibility_class = "other-class".into();
    let liveness = HostLiveness { agent: record.identity.agent, load: Default::default() };
    arbiter.put_record("other", &record).await.unwrap();
    arbiter.put_record("other", &liveness).await.unwrap();
}

#[tokio::test]
async fn refuses_to_pair_hosts_of_different_classes() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.start_match("one", "--primary-host host-1");
    register_host_of_other_class(&cluster).await;

    let expected_text = "host other has other-class";
    let start_arguments = "match start --name two --udp 7000 --backup-host other";
    cluster.expect_failure(
        &format!("{start_arguments} --primary-host host-1 -- ./counter handling"),
        expected_text,
    );
    cluster.expect_failure(&format!("{start_arguments} -- ./counter handling"), "no capacity");
    cluster.expect_failure("match migrate one --to other", expected_text);
    cluster.expect_failure("host drain host-1", "of its compatibility class is 1");
    assert_eq!(cluster.get_match("one")["epoch"], 1);
}

#[tokio::test]
async fn a_drain_gives_no_copy_to_a_host_of_the_previous_release() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    cluster.start_match("one", &format!("{MEMBER_OPTIONS} --copies 2"));
    cluster.run_command("match stop one");
    wait_until(|| cluster.count_replicas() == 0, TIMEOUT);
    let arbiter = cluster.connect_arbiter().await;
    let mut record: HostRecord = arbiter.get_record("host-3").await.unwrap().unwrap().value;
    record.compatibility_class = "peer4-runtime3-cpu-b".into();
    arbiter.put_record("host-3", &record).await.unwrap();
    kill_hosts(&cluster, &["host-2"]);
    cluster.expect_failure("host drain host-1", "could not be copied");
    let record: MatchRecord = arbiter.get_record("one").await.unwrap().unwrap().value;
    assert!(record.end.unwrap().copy_hosts.is_empty());
    assert!(!has_archive(&get_match_directory(&cluster, "host-3")));
}
