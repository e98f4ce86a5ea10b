//! What this release sends to an agent of release 0.1.0, and accepts from one. A mock replaces that agent.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use http_body_util::Full;
use hyper::body::{Bytes, Incoming};
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper::{Method, Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::json;
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;
use understudy_operator::api::SignalRequest;
use understudy_operator::client::transport::{ApiRequest, Transport};
use understudy_operator::credentials::HostCredentials;
use understudy_operator::{AgentConfig, ApiClient};
use understudy_testing::{expect_success, wait_until};

use crate::api::load_admin_config;
use crate::support::{TIMEOUT, TestCluster, get_text};

const MEMBER_HOSTS: &str = "--primary-host host-1 --backup-host host-2";

/// Answers as an agent of release 0.1.0, and records the path of each POST.
#[derive(Default)]
struct MockAgent {
    match_details: String,
    has_drain_target: AtomicBool,
    posted_paths: Mutex<Vec<String>>,
}

impl MockAgent {
    async fn start_server(self: Arc<Self>, cluster: &TestCluster) -> SocketAddr {
        let directory = load_agent_config(cluster).credentials_directory;
        let acceptor = TlsAcceptor::from(HostCredentials::load_files(&directory).unwrap().api_tls);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                let Ok(stream) = acceptor.accept(stream).await else { continue };
                let agent = self.clone();
                let service = service_fn(move |it| std::future::ready(agent.answer_request(&it)));
                let builder = http2::Builder::new(TokioExecutor::new());
                tokio::spawn(builder.serve_connection(TokioIo::new(stream), service));
            }
        });
        address
    }

    fn answer_request(
        &self,
        request: &Request<Incoming>,
    ) -> Result<Response<Full<Bytes>>, hyper::http::Error> {
        let path = request.uri().path();
        if request.method() == Method::POST {
            self.posted_paths.lock().unwrap().push(path.to_owned());
        }
        let (status, body) = match path {
            "/openapi.json" => (200, json!({"info": {"version": "0.1.0"}}).to_string()),
            "/v1/hosts/host-1/drain" if !self.has_drain_target.load(Ordering::Relaxed) => {
                (503, json!({"code": "no_capacity", "message": "no other host"}).to_string())
            }
            _ => (200, self.match_details.clone()),
        };
        Response::builder().status(status).body(body.into())
    }

    fn list_posted_paths(&self) -> Vec<String> {
        self.posted_paths.lock().unwrap().clone()
    }
}

fn load_agent_config(cluster: &TestCluster) -> AgentConfig {
    AgentConfig::load_file(cluster.get_path("cluster/hosts/host-1/agent.toml")).unwrap()
}

fn start_reporting_match(cluster: &TestCluster) {
    let options = format!("--name one --udp 7000 {MEMBER_HOSTS}");
    cluster.run_command(&format!("match start {options} -- ./counter reporting"));
}

fn count_signals(cluster: &TestCluster) -> [usize; 2] {
    let output = cluster.run_command("match logs one");
    ["SIGUSR1", "SIGTERM"].map(|name| output.matches(name).count())
}

/// Sends what an agent of release 0.1.0 forwards to the host with `host_index`.
async fn forward_without_key(
    cluster: &TestCluster,
    host_index: usize,
    signal: u8,
) -> Result<(), String> {
    let config = load_admin_config(cluster);
    let host = &cluster.list_items("host list")[host_index];
    let address = get_text(&host["api_address"]).parse().unwrap();
    let request = ApiRequest::new(Method::POST, "/v1/matches/one/signal")
        .set_body(&SignalRequest { signal, id: None })
        .mark_forwarded();
    let transport = Transport::new(&config.ca_certificate, &config.token).unwrap();
    transport.send_request(address, &request).await.map(drop).map_err(|error| error.to_string())
}

#[tokio::test]
async fn the_host_of_the_backup_passes_a_forwarded_signal_without_a_key_to_the_primary() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    cluster.start_match("one", MEMBER_HOSTS);
    // The signal ends the match, so only the effect is certain.
    let _ = forward_without_key(&cluster, 1, 15).await;
    wait_until(|| cluster.get_match("one")["exit_status"] == json!({"exited": 7}), TIMEOUT);
}

#[tokio::test]
async fn a_forwarded_signal_without_a_key_is_delivered_once_or_refused() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 10s");
    start_reporting_match(&cluster);
    forward_without_key(&cluster, 0, 15).await.unwrap();
    for host_index in [0, 1] {
        for (signal, expected_text) in [(15, "already received"), (10, "twice")] {
            let error = forward_without_key(&cluster, host_index, signal).await.unwrap_err();
            assert!(error.contains(expected_text), "{error}");
        }
    }
    cluster.run_command("match stop one --timeout 1s");
    assert_eq!(count_signals(&cluster), [0, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_gives_no_signal_but_sigkill_to_an_agent_of_the_first_release() {
    let cluster = TestCluster::start_cluster("--hosts 2");
    start_reporting_match(&cluster);
    let match_details = cluster.get_match("one").to_string();
    let agent = Arc::new(MockAgent { match_details, ..MockAgent::default() });
    let address = agent.clone().start_server(&cluster).await;
    let client = ApiClient::new(&load_admin_config(&cluster)).unwrap();
    let (old_client, timeout) = (client.select_agent(address), TIMEOUT / 60);

    let signal_error = old_client.signal_match("one", 10, "key").await.unwrap_err();
    for error in [signal_error, old_client.stop_match("one", timeout).await.unwrap_err()] {
        assert!(error.to_string().contains("release 0.1.0"), "{error}");
    }
    client.prefer_agent(address).signal_match("one", 10, "key").await.unwrap();
    client.prefer_agent(address).stop_match("one", timeout).await.unwrap();
    assert_eq!(count_signals(&cluster), [1, 1]);
    assert_eq!(agent.list_posted_paths(), [""; 0]);

    old_client.stop_match("one", Default::default()).await.unwrap();
    assert_eq!(agent.list_posted_paths(), ["/v1/matches/one/stop"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_unit_stops_an_agent_of_the_first_release_only_after_its_drain() {
    let unit = include_str!("../../../../../packaging/debian/understudy.service");
    let line = unit.lines().find_map(|it| it.strip_prefix("ExecStop=-/usr/bin/understudy "));
    let format_arguments = |path| line.unwrap().replace("/etc/understudy/agent.toml", path);
    let cluster = TestCluster::start_cluster("--hosts 2");
    let mut config = load_agent_config(&cluster);
    let mut save_config = |api_address| {
        config.api_address = api_address;
        config.save_file(&cluster.get_path("agent.toml")).unwrap();
    };

    // An agent of this release drains itself.
    save_config(get_text(&cluster.list_items("host list")[0]["api_address"]).parse().unwrap());
    cluster.run_command(&format_arguments("agent.toml"));
    assert_eq!(cluster.get_host_state("host-1"), "up");

    let agent = Arc::new(MockAgent::default());
    save_config(agent.clone().start_server(&cluster).await);
    let mut child = cluster.create_command(&format_arguments("agent.toml")).spawn().unwrap();
    wait_until(|| agent.list_posted_paths().len() >= 3, TIMEOUT);
    assert_eq!(child.try_wait().unwrap(), None);
    agent.has_drain_target.store(true, Ordering::Relaxed);
    wait_until(|| child.try_wait().unwrap().is_some(), TIMEOUT);
    assert!(child.wait().unwrap().success());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_agent_of_the_first_release_is_drained_without_its_advertised_address() {
    let cluster = TestCluster::start_cluster("--hosts 1");
    let (mut config, agent) = (load_agent_config(&cluster), Arc::new(MockAgent::default()));
    agent.has_drain_target.store(true, Ordering::Relaxed);
    config.api_address = ([0, 0, 0, 0], agent.clone().start_server(&cluster).await.port()).into();
    // Like a NAT without hairpinning, this address does not lead back to the agent.
    config.advertised_ip = Some([127, 0, 0, 2].into());
    config.save_file(&cluster.get_path("agent.toml")).unwrap();
    cluster.run_command("agent --config agent.toml --prepare-stop");
    assert_eq!(agent.list_posted_paths(), ["/v1/hosts/host-1/drain"]);
}

#[test]
fn a_downgrade_to_the_first_release_keeps_the_stop_timeout_of_the_running_agent() {
    let root = tempfile::tempdir().unwrap();
    let unit_directory = root.path().join("run/systemd/system");
    std::fs::create_dir_all(&unit_directory).unwrap();
    let read_override = |next_version| {
        let mut command = std::process::Command::new("sh");
        command.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/debian/prerm"));
        expect_success(command.args(["upgrade", next_version]).env("DPKG_ROOT", root.path()));
        std::fs::read_to_string(unit_directory.join("understudy.service.d/downgrade.conf")).ok()
    };
    assert_eq!(read_override("0.2.0"), None);
    assert_eq!(read_override("0.1.0").unwrap(), "[Service]\nTimeoutStopSec=infinity\n");
}
