//! Hosts of different compatibility classes, and agents of release 0.1.0.

mod first_release;

use understudy_protocol::records::{HostLiveness, HostRecord};

use crate::support::TestCluster;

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
