//! Servers that call real backends through a gateway. The backends count each request once.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Command, Stdio};

use futures_util::future::join_all;
use rustix::process::Signal;
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio::time::timeout;
use understudy_bench::load::starter::MatchStarter;
use understudy_bench::testbed::child::ChildProcess;
use understudy_bench::wait::wait_until;
use understudy_guests::build::{OutboundPrograms, build_outbound_programs};
use understudy_operator::api::MatchState;
use understudy_protocol::program::ExitStatus;
use understudy_testing::{assert_success, enter_network_namespace, expect_success};

use super::gateway_cluster::GatewayCluster;
use super::proxied_match::{LineClient, PORT_NUMBER, TIMEOUT};
use crate::harness::{TestContext, replace_host};

const PROTOCOLS: [&str; 3] = ["https", "grpc", "redis"];
const CONNECT_OPTIONS: &str =
    "--connect backend.test:8443 --connect backend.test:50051 --connect localhost:6379";
const HOST_COUNT: usize = 4;

/// A player of one match, and the calls that it has caused.
struct Player {
    name: &'static str,
    client: LineClient,
    request_count: u64,
    failed_calls: BTreeSet<(&'static str, String)>,
}

impl Player {
    async fn connect_player(name: &'static str, address: SocketAddr) -> Self {
        let client =
            LineClient { stream: BufReader::new(TcpStream::connect(address).await.unwrap()) };
        Self { name, client, request_count: 0, failed_calls: BTreeSet::new() }
    }

    /// Makes the server call each backend once. Returns whether all calls succeeded.
    async fn send_request(&mut self) -> bool {
        self.request_count += 1;
        let request = format!("{}-{}", self.name, self.request_count);
        let reply = self.client.fetch_reply(&request).await;
        let failed_protocols = PROTOCOLS.into_iter().filter(|protocol| !reply.contains(protocol));
        self.failed_calls.extend(failed_protocols.map(|protocol| (protocol, request.clone())));
        reply == PROTOCOLS.join(" ")
    }
}

/// Keeps a request of every player in flight until `fault` is over and a later one has succeeded.
async fn play_through(players: &mut [Player], fault: impl Future<Output = ()>) {
    let is_over = Cell::new(false);
    let plays = players.iter_mut().map(
        async |player| {
            while !(is_over.get() & player.send_request().await) {}
        },
    );
    let fault = async {
        fault.await;
        is_over.set(true);
    };
    timeout(TIMEOUT, async { tokio::join!(join_all(plays), fault) }).await.unwrap();
}

/// Returns the clients of each request that a backend has received, by protocol and request.
fn read_ledgers(ledger_path: &Path) -> BTreeMap<(String, String), Vec<String>> {
    let redis_ledger =
        expect_success(Command::new("redis-cli").args(["LRANGE", "ledger", "0", "-1"]));
    let redis_lines = redis_ledger.lines().map(|request| format!("redis {request} -"));
    let ledger = std::fs::read_to_string(ledger_path).unwrap();
    let mut clients = BTreeMap::<_, Vec<_>>::new();
    for line in ledger.lines().map(str::to_owned).chain(redis_lines) {
        let [protocol, request, client] = line.split(' ').collect::<Vec<_>>()[..] else {
            panic!("invalid ledger line {line:?}");
        };
        clients.entry((protocol.into(), request.into())).or_default().push(client.to_owned());
    }
    clients
}

/// Asserts that no request has arrived twice, and each that did not fail once.
fn assert_exactly_once(players: &[Player], ledger_path: &Path) {
    let ledgers = read_ledgers(ledger_path);
    assert_eq!(ledgers.iter().find(|(_, clients)| clients.len() > 1), None);
    for player in players {
        for (number, protocol) in
            (1..=player.request_count).flat_map(|it| PROTOCOLS.map(|p| (it, p)))
        {
            let request = format!("{}-{number}", player.name);
            assert!(
                player.failed_calls.contains(&(protocol, request.clone()))
                    || ledgers.contains_key(&(protocol.into(), request.clone())),
                "{protocol} request {request} is missing"
            );
        }
    }
}

/// Makes `backend.test` resolve in this mount namespace, and starts the backends.
async fn start_backends(directory: &Path, programs: &OutboundPrograms) -> [ChildProcess; 2] {
    let hosts_path = directory.join("hosts");
    std::fs::write(&hosts_path, "127.0.0.1 localhost\n127.0.0.2 backend.test\n").unwrap();
    expect_success(Command::new("mount").arg("--bind").arg(hosts_path).arg("/etc/hosts"));
    let mut openssl = Command::new("openssl");
    openssl.args("req -x509 -newkey ed25519 -nodes -subj /CN=backend.test".split(' '));
    openssl.args("-addext subjectAltName=DNS:backend.test -out tls.pem -keyout tls.key".split(' '));
    expect_success(openssl.current_dir(directory));

    let mut backend = tokio::process::Command::new(&programs.backend.program);
    backend.args(&programs.backend.arguments).args(["tls.pem", "tls.key", "ledger"]);
    let (backend, _) =
        ChildProcess::start_server(backend.current_dir(directory), "ready").await.unwrap();
    let mut redis = tokio::process::Command::new("redis-server");
    let redis =
        ChildProcess::spawn_child(redis.args(["--save", ""]).stdout(Stdio::null())).unwrap();
    let connect_redis = async || Ok(TcpStream::connect("127.0.0.1:6379").await?);
    wait_until(connect_redis, TIMEOUT).await.unwrap();
    [backend, redis]
}

/// Pauses, kills and drains the hosts of the matches.
async fn fail_hosts(cluster: &mut GatewayCluster) {
    for index in 0..3 {
        let summary = cluster.testbed.wait_until_settled().await.unwrap().remove(index);
        let primary_index = cluster.testbed.find_host(summary.primary.as_deref()).unwrap();
        cluster.testbed.signal_host(primary_index, Signal::STOP).unwrap();
        cluster.wait_for_details(&summary.name, |it| it.summary.epoch > summary.epoch).await;
        cluster.testbed.signal_host(primary_index, Signal::CONT).unwrap();

        let summary = cluster.testbed.wait_until_settled().await.unwrap().remove(index);
        let host = if index == 1 { &summary.backup } else { &summary.primary };
        let host_index = cluster.testbed.find_host(host.as_deref()).unwrap();
        cluster.testbed.stop_host(host_index).unwrap();
        cluster.testbed.wait_until_protected().await.unwrap();
        replace_host(&mut cluster.testbed, host_index).await;
    }
    let host = cluster.testbed.wait_until_settled().await.unwrap().remove(0).primary.unwrap();
    let mut drain =
        tokio::process::Command::from(cluster.create_command(&format!("host drain {host}")));
    assert_success(drain.output().await.unwrap());
}

#[tokio::test]
async fn backends_count_each_request_once_through_failures_of_hosts_and_gateways() {
    let build_directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("outbound");
    let programs = build_outbound_programs(&build_directory).unwrap();
    if !enter_network_namespace() {
        return;
    }
    let context = TestContext::acquire_context("outbound");
    let directory = context.output_directory.clone();
    let backends = start_backends(&directory, &programs).await;
    let mut cluster = GatewayCluster::start_cluster(context, HOST_COUNT).await;
    let certificate_path = directory.join("tls.pem").display().to_string();
    let options = format!("--record {CONNECT_OPTIONS} --read {certificate_path}");
    let starts = programs.servers.iter().map(async |(name, program)| {
        let mut command = cluster.create_start_command(name, &options, program);
        command.args([&PORT_NUMBER.to_string(), &certificate_path]);
        assert_success(tokio::process::Command::from(command).output().await.unwrap());
    });
    join_all(starts).await;
    let names = programs.servers.map(|(name, _)| name);
    let starter = MatchStarter::connect_testbed(&cluster.testbed).unwrap();
    let (_proxy, addresses) = starter.start_proxy(&names).await.unwrap();
    let connections = names.into_iter().zip(addresses);
    let mut players =
        join_all(connections.map(|(name, address)| Player::connect_player(name, address))).await;
    let ledger_path = directory.join("ledger");

    play_through(&mut players, fail_hosts(&mut cluster)).await;
    assert_exactly_once(&players, &ledger_path);
    assert!(players.iter().all(|player| player.failed_calls.is_empty()));
    let clients = read_ledgers(&ledger_path).into_values().flatten().collect::<BTreeSet<_>>();
    assert_eq!(clients.len(), 2 * players.len() + 1, "a connection was replaced: {clients:?}");

    let fail_gateway = async {
        cluster.add_gateway().await;
        cluster.signal_gateway("gateway-1", Signal::STOP);
        for name in names {
            let is_lost = |failure: &String| failure.ends_with("the gateway was lost");
            cluster.wait_for_details(name, |it| it.connection_failures.iter().any(is_lost)).await;
        }
        // It may still hold requests, which no other gateway must repeat.
        cluster.signal_gateway("gateway-1", Signal::CONT);
    };
    play_through(&mut players, fail_gateway).await;
    assert_exactly_once(&players, &ledger_path);
    assert!(players.iter().all(|player| !player.failed_calls.is_empty()));

    drop(players);
    for name in names {
        let details = cluster.wait_for_details(name, |it| it.summary.ended_at.is_some()).await;
        let summary = &details.summary;
        assert_eq!(summary.exit_status, Some(ExitStatus::Exited(0)), "{details:#?}");
        assert_eq!((summary.state, summary.drift_count), (MatchState::Ended, 0), "{details:#?}");
        expect_success(
            &mut cluster.create_command(&format!("match recording {name} --output {name}.rec")),
        );
    }
    let ledgers = read_ledgers(&ledger_path);
    drop(backends);
    for name in names {
        for request in ["start", "result"].map(|suffix| format!("{name}-{suffix}")) {
            assert_eq!(ledgers[&("https".into(), request)].len(), 1);
        }
    }
    let replays = names.map(|name| cluster.create_command(&format!("replay {name}.rec")));
    for output in join_all(replays.map(|it| tokio::process::Command::from(it).output())).await {
        assert_success(output.unwrap());
    }
}
