//! One outbound connection, with the test in the role of its backend.

use std::cell::Cell;
use std::io::ErrorKind;
use std::process::{Output, Stdio};
use std::time::Duration;

use anyhow::ensure;
use rustix::process::Signal;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::process::{Child, Command};
use tokio::time::timeout;
use understudy_bench::load::starter::MatchStarter;
use understudy_bench::testbed::disk::Disk;
use understudy_bench::wait::wait_until;
use understudy_guests::backend::{BackendCommand, BackendConnection, build_backend_client};
use understudy_operator::api::MatchState;
use understudy_protocol::program::ProgramSpec;
use understudy_testing::{assert_success, enter_wrapper, expect_success};

use super::gateway_cluster::GatewayCluster;
use super::proxied_match::{MATCH_NAME, PORT_NUMBER, TIMEOUT};
use crate::harness::{TestContext, replace_host, stop_member_host};

struct Fixture {
    cluster: GatewayCluster,
    listener: TcpListener,
    program: ProgramSpec,
}

impl Fixture {
    async fn new(test_name: &str, host_count: usize) -> Self {
        let context = TestContext::acquire_context(test_name);
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let program =
            build_backend_client(PORT_NUMBER, address, &context.output_directory).unwrap();
        Self {
            cluster: GatewayCluster::start_cluster(context, host_count).await,
            listener,
            program,
        }
    }

    fn get_connect_option(&self) -> String {
        format!("--connect localhost:{}", self.listener.local_addr().unwrap().port())
    }

    fn spawn_start(&self, name: &str, options: &str) -> Child {
        let mut command =
            Command::from(self.cluster.create_start_command(name, options, &self.program));
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap()
    }

    async fn accept_connection(&self) -> BackendConnection {
        timeout(TIMEOUT, BackendConnection::accept_connection(&self.listener))
            .await
            .unwrap()
            .unwrap()
    }

    /// Starts the match, and returns its connection once it listens.
    async fn start_match(&self) -> BackendConnection {
        let start = self.spawn_start(MATCH_NAME, &self.get_connect_option());
        let mut connection = self.accept_connection().await;
        connection.send_command(BackendCommand::Listen, 0).await.unwrap();
        assert_success(wait_for_output(start).await);
        connection
    }
}

async fn wait_for_output(child: Child) -> Output {
    timeout(TIMEOUT, child.wait_with_output()).await.unwrap().unwrap()
}

async fn assert_start_fails(start: Child, expected_texts: &[&str]) {
    let output = wait_for_output(start).await;
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && expected_texts.iter().all(|it| stderr.contains(it)),
        "{stderr}"
    );
}

#[tokio::test]
async fn a_starting_match_is_listed_and_followed_and_survives_its_primary() {
    let mut fixture = Fixture::new("outbound-starting", 4).await;
    let start = fixture.spawn_start(MATCH_NAME, &fixture.get_connect_option());
    let mut connection = fixture.accept_connection().await;
    let listing =
        expect_success(&mut fixture.cluster.create_command("match list --state starting"));
    assert!(listing.contains(MATCH_NAME), "{listing}");
    let mut logs =
        Command::from(fixture.cluster.create_command(&format!("match logs {MATCH_NAME} --follow")));
    let mut logs = logs.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(logs.stdout.take().unwrap()).lines();
    assert_eq!(timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap().unwrap(), "connecting");

    let summary = fixture.cluster.wait_for_details(MATCH_NAME, |_| true).await.summary;
    let host_index = fixture.cluster.testbed.find_host(summary.primary.as_deref()).unwrap();
    fixture.cluster.testbed.stop_host(host_index).unwrap();
    timeout(TIMEOUT, connection.verify_echo(b"configuration")).await.unwrap().unwrap();
    let details = fixture.cluster.wait_for_details(MATCH_NAME, |it| it.summary.epoch > 1).await;
    assert_eq!(details.summary.state, MatchState::Starting);
    connection.send_command(BackendCommand::Listen, 0).await.unwrap();
    assert!(assert_success(wait_for_output(start).await).contains("is protected"));
    assert_eq!(
        fixture.listener.into_std().unwrap().accept().unwrap_err().kind(),
        ErrorKind::WouldBlock
    );
}

/// No later primary could finish the capture, so each would hand the match to the next.
#[tokio::test]
async fn a_starting_match_has_no_record_until_its_files_are_captured() {
    if !enter_wrapper(&["unshare", "--map-root-user", "--mount"]) {
        return;
    }
    let directory = tempfile::tempdir().unwrap();
    let mut fixture = Fixture::new("outbound-capture", 2).await;
    fixture.program.read_paths.push(directory.path().display().to_string());
    std::fs::create_dir(directory.path().join("maps")).unwrap();
    let _hang = Disk::new(directory.path().join("maps")).hang_disk().unwrap();
    let start = fixture.spawn_start(MATCH_NAME, &fixture.get_connect_option());
    assert_start_fails(start, &["the declared paths"]).await;
    let listing = expect_success(&mut fixture.cluster.create_command("match list"));
    assert!(!listing.contains(MATCH_NAME), "{listing}");
}

#[tokio::test]
async fn a_start_that_fails_names_the_cause() {
    let fixture = Fixture::new("outbound-failures", 2).await;
    let connect_option = fixture.get_connect_option();
    let start = fixture.spawn_start("stopped", &connect_option);
    let mut connection = fixture.accept_connection().await;
    expect_success(&mut fixture.cluster.create_command("match stop stopped"));
    assert_start_fails(start, &["signal 15 before it listened", "connecting"]).await;
    assert_eq!(connection.0.read(&mut [0]).await.unwrap(), 0);

    let port = fixture.listener.local_addr().unwrap().port();
    let start = fixture.spawn_start("forbidden", "--connect localhost:1");
    let failure = format!("tcp/127.0.0.1:{port}: no --connect option allows it");
    assert_start_fails(start, &["connect: Connection refused", &failure]).await;

    rustix::net::shutdown(&fixture.listener, rustix::net::Shutdown::Read).unwrap();
    let start = fixture.spawn_start("refused", &connect_option);
    assert_start_fails(start, &["exited with code 2", "connect: Connection refused"]).await;
    let failure = format!("tcp/localhost:{port}: Connection refused (os error 111)");
    fixture.cluster.wait_for_details("refused", |it| it.connection_failures == [&*failure]).await;

    fixture.cluster.signal_gateway("gateway-1", Signal::TERM);
    let start_without_gateway = async || {
        let name = format!("late-{}", fastrand::u64(..));
        let mut command =
            fixture.cluster.create_start_command(&name, "--connect localhost:1", &fixture.program);
        let stderr = String::from_utf8(command.output()?.stderr)?;
        ensure!(stderr.contains("no gateway is registered"), "{stderr}");
        Ok(())
    };
    wait_until(start_without_gateway, TIMEOUT).await.unwrap();
}

#[tokio::test]
async fn streams_and_datagrams_are_exact_across_host_deaths() {
    let mut fixture = Fixture::new("outbound-transfers", 3).await;
    let datagram_socket = UdpSocket::bind(fixture.listener.local_addr().unwrap()).await.unwrap();
    let mut connection = fixture.start_match().await;
    let mut payload = vec![0; 1 << 20];
    for fails_primary in [true, false] {
        let is_repaired = Cell::new(false);
        let failure = async {
            let host_index = stop_member_host(&mut fixture.cluster.testbed, fails_primary).await;
            replace_host(&mut fixture.cluster.testbed, host_index).await;
            is_repaired.set(true);
        };
        let transfers = async {
            while !is_repaired.get() {
                fastrand::fill(&mut payload);
                connection.verify_echo(&payload).await.unwrap();
                connection.send_command(BackendCommand::SendDatagrams, 20).await.unwrap();
                for number in 0..20_u32 {
                    let mut datagram = [0; 8];
                    let (length, source) = datagram_socket.recv_from(&mut datagram).await.unwrap();
                    assert_eq!(datagram[..length], number.to_le_bytes());
                    datagram_socket.send_to(&datagram[..length], source).await.unwrap();
                }
            }
        };
        timeout(TIMEOUT, async { tokio::join!(failure, transfers) }).await.unwrap();
    }
}

#[tokio::test]
async fn no_byte_reaches_a_backend_while_the_match_has_no_backup() {
    let fixture = Fixture::new("outbound-commit", 2).await;
    let mut connection = fixture.start_match().await;
    let testbed = &fixture.cluster.testbed;
    let summary = testbed.wait_until_protected().await.unwrap().remove(0);
    let backup_index = testbed.find_host(summary.backup.as_deref()).unwrap();
    testbed.signal_host(backup_index, Signal::STOP).unwrap();
    let is_stopped = async || {
        let agent =
            procfs::process::Process::new(testbed.get_agent_id(backup_index)?.as_raw_pid())?;
        ensure!(agent.tasks()?.flatten().all(|task| task.stat().is_ok_and(|it| it.state == 'T')));
        Ok(())
    };
    wait_until(is_stopped, TIMEOUT).await.unwrap();

    let mut echo = std::pin::pin!(connection.verify_echo(b"uncommitted"));
    assert!(timeout(Duration::from_millis(500), &mut echo).await.is_err());
    testbed.signal_host(backup_index, Signal::CONT).unwrap();
    timeout(TIMEOUT, echo).await.unwrap().unwrap();
}

#[tokio::test]
async fn ticks_continue_while_a_backend_does_not_read_and_a_gateway_is_replaced() {
    let fixture = Fixture::new("outbound-slow-backend", 2).await;
    let mut connection = fixture.start_match().await;
    let starter = MatchStarter::connect_testbed(&fixture.cluster.testbed).unwrap();
    let (_proxy, addresses) = starter.start_proxy(&[MATCH_NAME]).await.unwrap();
    let mut player = TcpStream::connect(addresses[0]).await.unwrap();
    connection.send_command(BackendCommand::Generate, 1 << 30).await.unwrap();
    let mut ticks = [0; 30 * b"tick\n".len()];
    timeout(TIMEOUT, player.read_exact(&mut ticks)).await.unwrap().unwrap();
    let mut sink = tokio::io::sink();
    let mut prefix = (&mut connection.0).take(32 << 20);
    timeout(TIMEOUT, tokio::io::copy(&mut prefix, &mut sink)).await.unwrap().unwrap();

    // The second signal ends the drain, in which the gateway waits for the connection to end.
    fixture.cluster.add_gateway().await;
    fixture.cluster.signal_gateway("gateway-1", Signal::TERM);
    fixture.cluster.signal_gateway("gateway-1", Signal::INT);
    let result = timeout(TIMEOUT, tokio::io::copy(&mut connection.0, &mut sink)).await.unwrap();
    assert_eq!(result.unwrap_err().kind(), ErrorKind::ConnectionReset);
    let mut connection = fixture.accept_connection().await;
    connection.verify_echo(b"through gateway-2").await.unwrap();
    timeout(TIMEOUT, player.read_exact(&mut ticks)).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_pause_of_the_gateway_keeps_a_connection_and_its_death_resets_it_at_both_ends() {
    let fixture = Fixture::new("outbound-gateway-death", 2).await;
    let mut connection = fixture.start_match().await;
    fixture.cluster.add_gateway().await;
    fixture.cluster.signal_gateway("gateway-1", Signal::STOP);
    let pause = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        fixture.cluster.signal_gateway("gateway-1", Signal::CONT);
    };
    let (result, ()) = tokio::join!(timeout(TIMEOUT, connection.verify_echo(b"paused")), pause);
    result.unwrap().unwrap();

    fixture.cluster.signal_gateway("gateway-1", Signal::KILL);
    let result = timeout(TIMEOUT, connection.0.read(&mut [0])).await.unwrap();
    assert_eq!(result.unwrap_err().kind(), ErrorKind::ConnectionReset);
    // The program connects again only after `ECONNRESET`.
    let mut connection = fixture.accept_connection().await;
    timeout(TIMEOUT, connection.verify_echo(b"through gateway-2")).await.unwrap().unwrap();
}

#[tokio::test]
async fn check_reaches_a_backend_and_names_a_destination_that_is_not_allowed() {
    let context = TestContext::acquire_context("outbound-check");
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let program = build_backend_client(PORT_NUMBER, address, &context.output_directory).unwrap();
    let run_check = |options: String| {
        let mut command = Command::from(context.create_command(&format!("check {options} --")));
        command.arg(&program.program).args(&program.arguments).output()
    };
    let report = String::from_utf8(run_check(String::new()).await.unwrap().stdout).unwrap();
    assert!(report.contains(&format!("tcp/{address}: no --connect option allows it")), "{report}");

    let run_backend = async {
        let mut connection = BackendConnection::accept_connection(&listener).await.unwrap();
        connection.verify_echo(&vec![7; 1 << 20]).await.unwrap();
        connection.send_command(BackendCommand::Generate, 6).await.unwrap();
        connection.send_command(BackendCommand::Exit, 0).await.unwrap();
        assert_eq!(connection.0.read_to_end(&mut Vec::new()).await.unwrap(), 6);
    };
    let check = run_check(format!("--connect {address}"));
    let (output, ()) = timeout(TIMEOUT, async { tokio::join!(check, run_backend) }).await.unwrap();
    assert!(assert_success(output.unwrap()).ends_with("is supported.\n"));
}
