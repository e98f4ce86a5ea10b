//! One match on a cluster of its own, behind a proxy.

use std::net::SocketAddr;
use std::process::Command;
use std::time::Duration;

use anyhow::ensure;
use rustix::process::Signal;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;
use understudy_bench::load::starter::{MatchStarter, retry_call};
use understudy_bench::testbed::Testbed;
use understudy_bench::testbed::child::ChildProcess;
use understudy_bench::wait::wait_until;
use understudy_guests::build::build_program;
use understudy_operator::api::{LogsQuery, MatchDetails, MatchState};
use understudy_protocol::program::{ExitStatus, Port, ProgramSpec, Transport};
use understudy_testing::expect_success;

use crate::harness::{TestContext, replace_host};

/// The timeout of every wait. No test measures speed.
pub const TIMEOUT: Duration = Duration::from_secs(90);
pub const MATCH_NAME: &str = "guest";
pub const PORT_NUMBER: u16 = 4000;
/// The members whose hosts die in turn in a test of three host deaths.
pub const FAILING_MEMBERS: [Member; 3] = [Member::Primary, Member::Backup, Member::Primary];

#[derive(Debug, Clone, Copy)]
pub enum Member {
    Primary,
    Backup,
}

pub struct ProxiedMatch {
    /// The address of the proxy.
    pub address: SocketAddr,
    pub proxy: ChildProcess,
    pub testbed: Testbed,
    pub context: TestContext,
}

/// Builds a TCP server of the guest programs that takes its port as its argument.
pub fn build_tcp_server(context: &TestContext, file_name: &str) -> ProgramSpec {
    let mut program = build_program(file_name, &[], &context.output_directory).unwrap();
    program.arguments.push(PORT_NUMBER.to_string());
    program.ports.push(Port { transport: Transport::Tcp, number: PORT_NUMBER });
    program
}

impl ProxiedMatch {
    /// Starts three hosts, so that a host that comes back empty is needed for the next failover, and
    /// runs `match start --record` for `program`.
    pub async fn start_match(context: TestContext, program: &ProgramSpec) -> Self {
        let testbed = context.start_testbed(3).await;
        Self::start_on_testbed(context, testbed, program).await
    }

    pub async fn start_on_testbed(
        context: TestContext,
        testbed: Testbed,
        program: &ProgramSpec,
    ) -> Self {
        Self::start_with_options(context, testbed, program, "--record").await
    }

    /// Runs `match start` with `options`, which are separated by spaces.
    pub async fn start_with_options(
        context: TestContext,
        testbed: Testbed,
        program: &ProgramSpec,
        options: &str,
    ) -> Self {
        let mut command = context.create_operator_command(
            &testbed,
            &format!(
                "match start --name {MATCH_NAME} {options} --hang-timeout {}s --memory-limit {}",
                program.hang_timeout_seconds, program.memory_limit_bytes
            ),
        );
        for port in &program.ports {
            command.args(format!("--{port}").split('/'));
        }
        command.args(program.read_paths.iter().map(|path| format!("--read={path}")));
        command.args(program.environment.iter().map(|(key, value)| format!("--env={key}={value}")));
        command.arg("--").arg(&program.program).args(&program.arguments);
        expect_success(&mut command);

        let starter = MatchStarter::connect_testbed(&testbed).unwrap();
        let (proxy, addresses) = starter.start_proxy(&[MATCH_NAME]).await.unwrap();
        Self { address: addresses[0], proxy, testbed, context }
    }

    /// Returns the `understudy` command with `arguments`, for this cluster.
    pub fn create_command(&self, arguments: &str) -> Command {
        self.context.create_operator_command(&self.testbed, arguments)
    }

    /// Runs the `understudy` command with `arguments`, and returns its standard output.
    pub fn run_command(&self, arguments: &str) -> String {
        expect_success(&mut self.create_command(arguments))
    }

    /// Sends SIGUSR1 to the program.
    pub fn send_user_signal(&self) {
        self.run_command(&format!("match signal {MATCH_NAME} {}", Signal::USR1.as_raw()));
    }

    /// Stops the host of `member` silently, waits for the repair, and restarts the host empty.
    pub async fn fail_host(&mut self, member: Member) {
        let before = self.testbed.wait_until_settled().await.unwrap().remove(0);
        self.assert_no_drift().await;
        let host = match member {
            Member::Primary => &before.primary,
            Member::Backup => &before.backup,
        };
        let host_index = self.testbed.find_host(host.as_deref()).unwrap();
        self.testbed.stop_host(host_index).unwrap();
        let after = self.testbed.wait_until_protected().await.unwrap().remove(0);
        assert!(after.epoch > before.epoch || matches!(member, Member::Backup), "{after:?}");
        replace_host(&mut self.testbed, host_index).await;
    }

    /// Asserts that no process was replaced for drift or preemption, and that the memory digests of
    /// this epoch agree.
    pub async fn assert_no_drift(&self) {
        let details = self.get_details().await;
        let counts = (details.summary.drift_count, details.summary.preemption_count);
        assert_eq!((counts, details.memory_drift_step), ((0, 0), None), "{details:#?}");
    }

    pub async fn get_details(&self) -> MatchDetails {
        retry_call(async || self.testbed.get_client().get_match(MATCH_NAME).await).await.unwrap()
    }

    pub async fn wait_for_details(
        &self,
        condition: impl Fn(&MatchDetails) -> bool,
    ) -> MatchDetails {
        let check_details = async || {
            let details = self.get_details().await;
            ensure!(condition(&details), "{details:#?}");
            Ok(details)
        };
        wait_until(check_details, TIMEOUT).await.unwrap()
    }

    pub async fn wait_for_exit(&self) -> ExitStatus {
        let details = self.wait_for_details(|details| details.summary.ended_at.is_some()).await;
        assert_eq!(details.summary.state, MatchState::Ended, "{details:#?}");
        details.summary.exit_status.unwrap()
    }

    /// Waits until the console output contains `text`, and returns it.
    pub async fn wait_for_console(&self, text: &str) -> String {
        let check_console = async || {
            let client = self.testbed.get_client();
            let chunk = client.read_logs(MATCH_NAME, &LogsQuery::default()).await?;
            let console = String::from_utf8_lossy(&chunk.bytes).into_owned();
            ensure!(console.contains(text), "the console lacks {text:?}:\n{console}");
            Ok(console)
        };
        wait_until(check_console, TIMEOUT).await.unwrap()
    }

    pub async fn connect_client(&self) -> LineClient {
        LineClient { stream: BufReader::new(TcpStream::connect(self.address).await.unwrap()) }
    }
}

/// A TCP client of a protocol of lines.
pub struct LineClient {
    pub stream: BufReader<TcpStream>,
}

impl LineClient {
    pub async fn send_line(&mut self, line: &str) {
        self.stream.write_all(format!("{line}\n").as_bytes()).await.unwrap();
    }

    /// Sends the line `request`, and returns the next line without its end.
    pub async fn fetch_reply(&mut self, request: &str) -> String {
        self.send_line(request).await;
        let mut reply = String::new();
        timeout(TIMEOUT, self.stream.read_line(&mut reply)).await.expect(request).unwrap();
        reply.trim_end().to_owned()
    }

    /// Returns the rest of the stream, which must end without an error.
    pub async fn read_remainder(&mut self) -> String {
        let mut text = String::new();
        timeout(TIMEOUT, self.stream.read_to_string(&mut text)).await.unwrap().unwrap();
        text
    }
}
