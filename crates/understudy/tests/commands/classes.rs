//! Hosts of different compatibility classes.

use std::fs;
use std::time::Duration;

use understudy_operator::AgentConfig;
use understudy_operator::client::transport::{ApiRequest, Transport, read_body};
use understudy_protocol::records::{HostLiveness, HostRecord, MatchRecord};
use understudy_testing::{expect_success, wait_until};

use crate::api::{create_curl_command, load_admin_config};
use crate::results::{MEMBER_OPTIONS, get_match_directory, kill_hosts};
use crate::shutdown::ChildAgent;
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

/// Returns a cluster with the ended match `one`, in which the record of host-3 has the class of release 0.2.0.
async fn start_with_earlier_release(host_count: usize) -> TestCluster {
    let cluster = TestCluster::start_cluster(&format!("--hosts {host_count}"));
    cluster.start_match("one", MEMBER_OPTIONS);
    cluster.run_command("match stop one");
    wait_until(|| cluster.count_replicas() == 0, TIMEOUT);
    let arbiter = cluster.connect_arbiter().await;
    let mut record: HostRecord = arbiter.get_record("host-3").await.unwrap().unwrap().value;
    record.compatibility_class = "peer3-runtime2-cpu-b".into();
    arbiter.put_record("host-3", &record).await.unwrap();
    cluster
}

#[tokio::test]
async fn a_drain_prefers_a_host_that_keeps_modification_times() {
    let cluster = start_with_earlier_release(4).await;
    cluster.run_command("host cordon host-4");
    cluster.run_command("host drain host-1");
    let record = cluster.connect_arbiter().await.get_record::<MatchRecord>("one").await;
    assert_eq!(record.unwrap().unwrap().value.end.unwrap().copy_hosts, ["host-4"]);
}

#[tokio::test]
async fn a_shorter_retention_removes_no_results_of_hosts_that_do_not_publish_theirs() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.start_match("one", MEMBER_OPTIONS);
    cluster.run_command("match stop one");
    kill_hosts(&cluster, &["host-1", "host-2"]);
    let arbiter = cluster.connect_arbiter().await;
    let mut record: HostRecord = arbiter.get_record("host-2").await.unwrap().unwrap().value;
    (record.compatibility_class, record.retention_seconds) = ("peer3-runtime2-cpu-b".into(), 0);
    arbiter.put_record("host-2", &record).await.unwrap();
    let config_path = "cluster/hosts/host-1/agent.toml";
    let mut config = AgentConfig::load_file(cluster.get_path(config_path)).unwrap();
    config.limits.retention = Some(Duration::from_secs(1));
    config.save_file(&cluster.get_path(config_path)).unwrap();
    let _agent = ChildAgent::spawn_agent(&cluster, config_path);
    // The first sweep observes the end. The third removal of a newer directory shows a whole later one.
    let expired_path = cluster.get_path("cluster/hosts/host-1/state/matches/0123456789abcdef");
    for _ in 0..3 {
        fs::create_dir(&expired_path).unwrap();
        wait_until(|| !expired_path.exists(), TIMEOUT);
    }
    assert!(arbiter.get_record::<MatchRecord>("one").await.unwrap().is_some());
}

#[tokio::test]
async fn a_drain_records_no_retention_for_a_holder_that_does_not_publish_one() {
    let cluster = TestCluster::start_cluster("--hosts 3 --retention 30m");
    cluster.start_match("one", MEMBER_OPTIONS);
    cluster.run_command("match stop one");
    let arbiter = cluster.connect_arbiter().await;
    let read_match =
        async || arbiter.get_record::<MatchRecord>("one").await.unwrap().unwrap().value;
    let MatchRecord { primary, backup, .. } = read_match().await;
    let mut host: HostRecord = arbiter.get_record(&backup.host.name).await.unwrap().unwrap().value;
    (host.compatibility_class, host.retention_seconds) = ("peer3-runtime2-cpu-b".into(), 0);
    arbiter.put_record(&backup.host.name, &host).await.unwrap();
    cluster.run_command(&format!("host drain {}", primary.host.name));
    assert_eq!(read_match().await.end.unwrap().retention_seconds, Some(0));
}

#[tokio::test]
async fn a_published_retention_below_the_default_does_not_replace_an_unknown_one() {
    let cluster = TestCluster::start_cluster("--hosts 3 --retention 10m");
    cluster.start_match("one", MEMBER_OPTIONS);
    cluster.run_command("match stop one");
    let arbiter = cluster.connect_arbiter().await;
    let read_match =
        async || arbiter.get_record::<MatchRecord>("one").await.unwrap().unwrap().value;
    let mut record = read_match().await;
    let drain_command = format!("host drain {}", record.primary.host.name);
    let mut host: HostRecord = arbiter.get_record("host-1").await.unwrap().unwrap().value;
    (host.identity.name, host.identity.agent.0, host.retention_seconds) =
        ("longer".into(), 1, 1_800);
    arbiter.put_record("longer", &host).await.unwrap();
    (host.identity.name, host.identity.agent.0, host.retention_seconds) = ("earlier".into(), 2, 0);
    host.compatibility_class = "peer3-runtime2-cpu-b".into();
    arbiter.put_record("earlier", &host).await.unwrap();
    for (old_host, seconds) in
        [("earlier", None), ("earlier", Some(0)), ("earlier", Some(1_800)), ("removed", Some(0))]
    {
        let end = record.end.as_mut().unwrap();
        (end.copy_hosts, end.retention_seconds) = (vec!["longer".into(), old_host.into()], seconds);
        arbiter.put_record("one", &record).await.unwrap();
        cluster.run_command(&drain_command);
        assert_eq!(
            read_match().await.end.unwrap().retention_seconds,
            Some(0),
            "{old_host} {seconds:?}"
        );
    }
}

#[tokio::test]
async fn a_download_prefers_a_copy_that_keeps_modification_times() {
    let cluster = start_with_earlier_release(4).await;
    kill_hosts(&cluster, &["host-2"]);
    cluster.run_command("host drain host-1");
    kill_hosts(&cluster, &["host-1"]);
    // Release 0.2.0 stores a directory instead of the archive. This one shows which copy is served.
    let directory = get_match_directory(&cluster, "host-3");
    fs::create_dir(directory.join("files")).unwrap();
    fs::remove_file(directory.join("files.tar")).unwrap();
    let config = load_admin_config(&cluster);
    let transport = Transport::new(&config.ca_certificate, &config.token).unwrap();
    let request = ApiRequest::new("GET".parse().unwrap(), "/v1/matches/one/files");
    let response = transport.send_request(config.endpoints[3], &request).await.unwrap();
    assert!(
        String::from_utf8_lossy(read_body(response).await.unwrap().body()).contains("result.txt")
    );
}

/// WO6: if no upgraded host is left, the copy goes to one that truncates modification times.
#[tokio::test]
#[should_panic(expected = "a host of release 0.2.0 has a copy")]
async fn a_drain_never_uses_a_host_that_truncates_modification_times() {
    let cluster = start_with_earlier_release(3).await;
    cluster.run_command("host drain host-1");
    let record = cluster.connect_arbiter().await.get_record::<MatchRecord>("one").await;
    let copy_hosts = record.unwrap().unwrap().value.end.unwrap().copy_hosts;
    assert!(copy_hosts.is_empty(), "a host of release 0.2.0 has a copy");
}

#[tokio::test]
async fn a_drain_gives_an_aborted_match_to_no_host_that_would_drop_its_final_replica() {
    let cluster = start_with_earlier_release(3).await;
    let arbiter = cluster.connect_arbiter().await;
    let mut record: MatchRecord = arbiter.get_record("one").await.unwrap().unwrap().value;
    record.end.as_mut().unwrap().final_replica = Some(record.primary.replica);
    arbiter.put_record("one", &record).await.unwrap();
    kill_hosts(&cluster, &["host-2"]);
    cluster.expect_failure("host drain host-1", "could not be copied");
}

#[tokio::test]
async fn a_drain_compares_its_output_with_that_of_members_of_an_earlier_release() {
    let cluster = TestCluster::start_cluster("--hosts 3");
    cluster.start_match("one", &format!("{MEMBER_OPTIONS} --spare replay"));
    let path = get_match_directory(&cluster, "host-3").join("console");
    wait_until(|| std::fs::metadata(&path).is_ok_and(|file| file.len() > 100), TIMEOUT);
    cluster.run_command("host drain host-3");
    let arbiter = cluster.connect_arbiter().await;
    for name in ["host-1", "host-2"] {
        let mut record: HostRecord = arbiter.get_record(name).await.unwrap().unwrap().value;
        record.compatibility_class = "peer3-runtime2-cpu-b".into();
        arbiter.put_record(name, &record).await.unwrap();
    }
    cluster.run_command("host drain host-3");
    std::fs::write(path, "bytes that no member has").unwrap();
    cluster.expect_failure("host drain host-3", "lacks bytes after offset 0");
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

#[test]
fn an_agent_of_an_earlier_release_gets_only_files_that_it_can_read_again() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.start_match("one", &format!("{MEMBER_OPTIONS} --env REMOVES_PERMISSIONS=1"));
    cluster.run_command("match stop one");
    for (forwarded_value, expected_modes) in
        [("search", ["d--x------", "--w-------"]), ("true", ["drwx------", "-rw-------"])]
    {
        let mut command = create_curl_command(
            &cluster,
            "GET /v1/matches/one/files",
            &load_admin_config(&cluster).token,
        );
        command.args(["--header", &format!("understudy-forwarded: {forwarded_value}")]);
        command.arg("--output");
        expect_success(command.arg(cluster.get_path("files.tar")));
        let mut command = std::process::Command::new("tar");
        let listing = expect_success(command.arg("-tvf").arg(cluster.get_path("files.tar")));
        let modes = listing.lines().filter(|line| line.contains("/saves")).map(|line| &line[..10]);
        assert_eq!(modes.collect::<Vec<_>>(), expected_modes, "{listing}");
    }
}
