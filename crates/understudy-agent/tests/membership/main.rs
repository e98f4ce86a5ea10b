//! Membership over real sockets and the built-in arbiter.

mod cluster;

use std::future::ready;
use std::net::{TcpListener, UdpSocket};
use std::time::Duration;

use understudy_agent::membership::FaultSource;
use understudy_agent::membership::MembershipError;
use understudy_core::detector::{DEFAULT_FAILURE_TIMEOUT, PeerHealth};
use understudy_core::placement::{PlacementRequest, Purpose};
use understudy_protocol::records::{CpuLoad, HostIdentity, HostLiveness, HostLoad, HostRecord};
use understudy_testing::wait_until_async;

use self::cluster::{Cluster, Host, TIMEOUT, generate_tls_identity};

/// A timeout that no test waits out, so that a busy machine causes no verdict.
const LONG_TIMEOUT: Duration = Duration::from_secs(60);

fn choose_backup(host: &Host) -> Option<HostIdentity> {
    host.membership.choose_host(&PlacementRequest {
        purpose: Purpose::Backup,
        memory_bytes: 1,
        avoid_racks: vec![host.identity.get_rack()],
        exclude_agents: Vec::new(),
        followed_match: None,
    })
}

async fn wait_for_host_record(cluster: &Cluster, name: &str, condition: fn(&HostRecord) -> bool) {
    let check_record = async || {
        let record = cluster.arbiter.get_record::<HostRecord>(name).await.unwrap();
        record.is_some_and(|record| condition(&record.value))
    };
    wait_until_async(check_record, TIMEOUT).await;
}

#[tokio::test]
async fn registers_hosts_and_opens_links_to_partners() {
    let cluster = Cluster::start_arbiter().await;
    let hosts = cluster.start_hosts(3, LONG_TIMEOUT).await;
    for host in &hosts {
        let liveness = cluster.arbiter.get_record::<HostLiveness>(&host.identity.name).await;
        assert_eq!(liveness.unwrap().unwrap().value.agent, host.identity.agent);
        assert_ne!(choose_backup(host).unwrap(), host.identity);
        wait_until_async(async || host.link_pool.get_idle_link_count() == 2, TIMEOUT).await;
    }
}

#[tokio::test]
async fn detects_a_silent_host_and_places_elsewhere_while_the_arbiter_is_down() {
    let cluster = Cluster::start_arbiter().await;
    let mut hosts = cluster.start_hosts(3, DEFAULT_FAILURE_TIMEOUT).await;
    cluster.arbiter_server.abort();
    let failed_agent = hosts.pop().unwrap().identity.agent;
    let receive_failure = || {
        let change = hosts[0].health_changes.try_recv();
        ready(matches!(change, Ok((_, agent, PeerHealth::Failed)) if agent == failed_agent))
    };
    wait_until_async(receive_failure, TIMEOUT).await;
    wait_until_async(
        async || choose_backup(&hosts[0]).as_ref() == Some(&hosts[1].identity),
        TIMEOUT,
    )
    .await;
    assert!(hosts[0].link_pool.get_idle_link_count() <= 1);
}

#[tokio::test]
async fn fails_the_previous_agent_of_a_restarted_host_without_the_timeout() {
    let cluster = Cluster::start_arbiter().await;
    let mut hosts = cluster.start_hosts(2, LONG_TIMEOUT).await;
    let previous = hosts.pop().unwrap().identity.clone();
    let _guard = hosts[0].membership.watch_host(&previous);
    let address = previous.peer_address;
    wait_until_async(
        async || UdpSocket::bind(address).is_ok() && TcpListener::bind(address).is_ok(),
        TIMEOUT,
    )
    .await;
    let restarted = cluster.start_host(1, address.port(), LONG_TIMEOUT).await.unwrap();
    wait_until_async(
        async || hosts[0].membership.get_health(previous.agent) == PeerHealth::Failed,
        TIMEOUT,
    )
    .await;
    wait_until_async(
        async || choose_backup(&hosts[0]).as_ref() == Some(&restarted.identity),
        TIMEOUT,
    )
    .await;
    assert_eq!(hosts[0].membership.list_hosts().len(), 2);
}

#[tokio::test]
async fn publishes_load_drain_and_faults() {
    let cluster = Cluster::start_arbiter().await;
    let hosts = cluster.start_hosts(2, LONG_TIMEOUT).await;
    let load = HostLoad {
        primary_count: 3,
        backup_count: 4,
        spare_count: 5,
        memory_bytes: 6,
        cpu: CpuLoad { capacity_millicores: 7, ..CpuLoad::default() },
        incoming_transfer_count: 8,
        spare_memory_bytes: 2,
        second_spare_count: 3,
    };
    hosts[1].membership.set_load(load);
    wait_until_async(async || hosts[0].membership.list_hosts()[1].load == load, TIMEOUT).await;

    hosts[1].membership.start_drain();
    let agent = hosts[1].membership.get_local_record().identity.agent;
    wait_until_async(async || hosts[0].membership.is_draining(agent), TIMEOUT).await;
    wait_for_host_record(&cluster, "host-1", |record| record.is_cordoned).await;
    hosts[1].membership.set_cordoned(false);
    wait_until_async(async || !hosts[0].membership.is_draining(agent), TIMEOUT).await;

    hosts[1].membership.set_fault(FaultSource::Processes, Some("€".repeat(1000)));
    hosts[1].membership.set_fault(FaultSource::Disk, Some("the disk is full".into()));
    wait_until_async(async || choose_backup(&hosts[0]).is_none(), TIMEOUT).await;
    hosts[1].membership.set_fault(FaultSource::Disk, None);
    wait_for_host_record(&cluster, "host-1", |record| record.fault == Some("€".repeat(100))).await;
    hosts[1].membership.set_fault(FaultSource::Processes, None);
    wait_until_async(async || choose_backup(&hosts[0]).is_some(), TIMEOUT).await;
}

#[tokio::test]
async fn restores_a_deleted_host_record() {
    let cluster = Cluster::start_arbiter().await;
    let _hosts = cluster.start_hosts(1, LONG_TIMEOUT).await;
    assert!(cluster.arbiter.delete_record::<HostRecord>("host-0", None).await.unwrap());
    wait_for_host_record(&cluster, "host-0", |record| !record.is_cordoned).await;
}

#[tokio::test]
async fn reports_a_dead_arbiter_at_start() {
    let cluster = Cluster::start_arbiter().await;
    cluster.arbiter_server.abort();
    let result = cluster.start_host(0, 0, LONG_TIMEOUT).await;
    assert!(matches!(result, Err(MembershipError::Registration(_))));
}

#[tokio::test]
async fn places_nothing_on_a_host_with_a_certificate_of_another_authority() {
    let mut cluster = Cluster::start_arbiter().await;
    let hosts = cluster.start_hosts(2, LONG_TIMEOUT).await;
    hosts[1].membership.set_cordoned(true);
    wait_until_async(async || hosts[0].membership.list_hosts()[1].record.is_cordoned, TIMEOUT)
        .await;
    cluster.tls = generate_tls_identity();
    let added = cluster.start_host(2, 0, LONG_TIMEOUT).await.unwrap();
    let is_skipped = async || {
        hosts[0].link_pool.list_failing_partners().contains(&added.identity.agent)
            && choose_backup(&hosts[0]).as_ref() == Some(&hosts[1].identity)
    };
    wait_until_async(is_skipped, TIMEOUT).await;
}
