//! The proxy and the C library against an echo server on a real cluster.

use std::io::{ErrorKind, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpStream, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::ensure;
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, BufReader};
use understudy_bench::testbed::Testbed;
use understudy_bench::testbed::child::ChildProcess;
use understudy_bench::wait::wait_until;
use understudy_guests::build::compile_source;
use understudy_protocol::player::MAX_MESSAGE_BYTES;
use understudy_testing::expect_success;

use crate::harness::{TestContext, replace_host, stop_member_host};

const TIMEOUT: Duration = Duration::from_secs(60);

/// A cluster with the match `echo`.
struct EchoCluster {
    testbed: Testbed,
    context: TestContext,
}

impl EchoCluster {
    async fn start_cluster(test_name: &str) -> Self {
        Self::start_program(test_name, "echo_server.c", "--udp 4000 --tcp 4000").await
    }

    async fn start_program(test_name: &str, source: &str, port_options: &str) -> Self {
        let context = TestContext::acquire_context(test_name);
        let cluster = Self { testbed: context.start_testbed(4).await, context };
        let server = cluster.compile_program(&format!("tests/cluster/players/{source}"), &[]);
        let mut command =
            cluster.create_command(&format!("match start --name echo {port_options} --"));
        expect_success(command.arg(server));
        cluster
    }

    fn compile_program(&self, source: &str, extra_arguments: &[PathBuf]) -> PathBuf {
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).join(source);
        let program = self.context.output_directory.join(source.file_stem().unwrap());
        let options = Vec::from_iter(extra_arguments.iter().map(|path| path.to_str().unwrap()));
        compile_source(&source, &options, &program).unwrap();
        program
    }

    fn create_command(&self, arguments: &str) -> Command {
        self.context.create_operator_command(&self.testbed, arguments)
    }

    fn run_command(&self, arguments: &str) -> String {
        expect_success(&mut self.create_command(arguments)).trim().to_owned()
    }

    /// Starts a proxy with `token` alone, or else with operator credentials.
    async fn start_proxy(&self, token: Option<&str>) -> (ChildProcess, SocketAddr) {
        // A loopback address of its own keeps the port free for both transports.
        let address =
            SocketAddr::from((Ipv4Addr::from(fastrand::u32(0x7f01_0000..0x7fff_0000)), 4000));
        let mut command = self.create_command(&format!("proxy echo={address}"));
        if let Some(token) = token {
            command.env_remove("UNDERSTUDY_CONFIG").env("UNDERSTUDY_TOKEN", token);
        }
        (ChildProcess::start_server(&mut command.into(), "ready").await.unwrap().0, address)
    }

    /// Stops the host of the primary or the backup, waits for the repair, and restarts the host.
    async fn fail_member(&mut self, fails_primary: bool) {
        let host_index = stop_member_host(&mut self.testbed, fails_primary).await;
        replace_host(&mut self.testbed, host_index).await;
    }
}

fn connect_udp(address: SocketAddr, timeout: Duration) -> UdpSocket {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.connect(address).unwrap();
    socket.set_read_timeout(Some(timeout)).unwrap();
    socket
}

fn connect_tcp(address: SocketAddr) -> TcpStream {
    let stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream
}

fn echo_byte(mut stream: &TcpStream) -> std::io::Result<()> {
    stream.write_all(b"x")?;
    stream.read_exact(&mut [0])
}

/// Sends datagrams, without ever repeating one, until `is_done`. Each must come back once.
fn echo_datagrams(address: SocketAddr, is_done: &AtomicBool) -> usize {
    let socket = connect_udp(address, TIMEOUT);
    let mut random = fastrand::Rng::with_seed(1);
    let mut buffer = vec![0; MAX_MESSAGE_BYTES + 1];
    let mut round_count = 0;
    while !is_done.load(Ordering::Relaxed) {
        let datagrams = [0, random.usize(..3000), MAX_MESSAGE_BYTES, 1].map(|length| {
            let mut datagram = vec![0; length];
            random.fill(&mut datagram);
            socket.send(&datagram).unwrap();
            datagram
        });
        for datagram in datagrams {
            let length = socket.recv(&mut buffer).unwrap();
            assert!(buffer[..length] == datagram, "a datagram of round {round_count} differs");
        }
        round_count += 1;
    }
    round_count
}

/// Writes at full speed until `is_done`, then half-closes. Every byte must come back once.
fn echo_stream(address: SocketAddr, is_done: &AtomicBool) -> usize {
    const BLOCK_BYTES: usize = 50_000;
    let stream = connect_tcp(address);
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let mut random = fastrand::Rng::with_seed(2);
            let mut block = [0; BLOCK_BYTES];
            let mut block_count = 0;
            while !is_done.load(Ordering::Relaxed) {
                random.fill(&mut block);
                (&stream).write_all(&block).unwrap();
                block_count += 1;
            }
            stream.shutdown(Shutdown::Write).unwrap();
            block_count
        });
        let mut random = fastrand::Rng::with_seed(2);
        let mut expected_block = [0; BLOCK_BYTES];
        let mut block_count = 0;
        loop {
            let mut block = Vec::new();
            (&stream).take(BLOCK_BYTES as u64).read_to_end(&mut block).unwrap();
            if block == b"end" {
                assert_eq!(block_count, writer.join().unwrap());
                return block_count;
            }
            random.fill(&mut expected_block);
            assert!(block == expected_block, "block {block_count} differs");
            block_count += 1;
        }
    })
}

#[tokio::test]
async fn proxy_delivers_every_datagram_and_byte_once_across_failovers() {
    let mut cluster = EchoCluster::start_cluster("proxy-failover").await;
    let (_proxy, address) = cluster.start_proxy(None).await;
    let is_done = Arc::new(AtomicBool::new(false));
    let clients = [echo_datagrams, echo_stream].map(|run_client| {
        let is_done = is_done.clone();
        thread::spawn(move || run_client(address, &is_done))
    });
    let idle_stream = connect_tcp(address);
    echo_byte(&idle_stream).unwrap();
    for fails_primary in [true, false, true] {
        cluster.fail_member(fails_primary).await;
        echo_byte(&connect_tcp(address)).unwrap();
    }
    is_done.store(true, Ordering::Relaxed);
    for client in clients {
        assert!(client.join().unwrap() > 0);
    }
    echo_byte(&idle_stream).unwrap();

    cluster.run_command("match stop echo");
    assert_eq!((&idle_stream).read(&mut [0]).unwrap(), 0);
}

#[tokio::test]
async fn proxy_with_a_token_alone_keeps_to_its_session_limit() {
    let cluster = EchoCluster::start_cluster("proxy-token").await;
    let token = cluster.run_command("match token echo --session-limit 2");
    let (proxy, address) = cluster.start_proxy(Some(&token)).await;
    let streams = [connect_tcp(address), connect_tcp(address)];
    streams.iter().for_each(|stream| echo_byte(stream).unwrap());
    let error = connect_tcp(address).read(&mut [0]).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::ConnectionReset);

    // The sessions of a terminated proxy end before the idle timeout, and free the token.
    kill_process(Pid::from_raw(proxy.get_process_id()).unwrap(), Signal::TERM).unwrap();
    for mut stream in &streams {
        assert_eq!(stream.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
    }
    let (_proxy, address) = cluster.start_proxy(Some(&token)).await;
    // The third client replaces the first, which has fallen silent.
    for _ in 0..3 {
        let socket = connect_udp(address, Duration::from_millis(50));
        let exchange_datagram = async || {
            socket.send(b"x")?;
            ensure!(socket.recv(&mut [0; 2])? == 1);
            Ok(())
        };
        wait_until(exchange_datagram, Duration::from_secs(20)).await.unwrap();
    }

    let udp_token = cluster.run_command("match token echo --udp 4000");
    let (_udp_proxy, udp_address) = cluster.start_proxy(Some(&udp_token)).await;
    let socket = connect_udp(udp_address, TIMEOUT);
    assert_eq!((socket.send(b"x").unwrap(), socket.recv(&mut [0; 2]).unwrap()), (1, 1));
    assert_eq!(TcpStream::connect(udp_address).unwrap_err().kind(), ErrorKind::ConnectionRefused);
    let output = cluster.create_command("match token echo --tcp 4001").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("has no port tcp/4001"), "{output:?}");

    for (arguments, expected) in [
        ("missing=127.0.0.1:0".to_owned(), "cannot get a token for match \"missing\""),
        (format!("other=127.0.0.1:0 --token {token}"), "no token is for match \"other\""),
        (format!("echo=127.0.0.1:0 --token {}", &token[..29]), "truncated or corrupt"),
        ("echo:1=127.0.0.1:0".to_owned(), "does not have the requested port"),
        (format!("echo={address}"), "Address already in use"),
    ] {
        let output = cluster.create_command(&format!("proxy {arguments}")).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(expected), "{message}");
        assert!(output.stdout.is_empty());
    }
}

/// Sends a command of one byte to `busy_server.c`, and returns the line that it answers.
fn run_server_command(mut stream: &TcpStream, command: &[u8]) -> std::io::Result<String> {
    stream.write_all(command)?;
    let mut line = String::new();
    std::io::BufRead::read_line(&mut std::io::BufReader::new(stream), &mut line)?;
    Ok(line)
}

#[tokio::test]
async fn closed_clients_lose_nothing_to_a_new_one_across_failovers() {
    // It exceeds the 6 MiB that a match takes unread, and the socket buffers that would show its FIN.
    const UPLOAD_BYTES: usize = 8 << 20;
    let mut cluster = EchoCluster::start_program("half-close", "busy_server.c", "--tcp 4000").await;
    let token = cluster.run_command("match token echo --session-limit 1");
    let (_proxy, address) = cluster.start_proxy(Some(&token)).await;
    let request = connect_tcp(address);
    request.shutdown(Shutdown::Write).unwrap();
    let mut upload = vec![0; UPLOAD_BYTES];
    fastrand::Rng::with_seed(3).fill(&mut upload);
    let sum: u64 = (1..).zip(&upload).map(|(count, &byte)| count % 251 * u64::from(byte)).sum();
    let mut upload_stream = connect_tcp(address);
    let uploader = thread::spawn(move || upload_stream.write_all(&upload).unwrap());
    // The uploader has the only session until it has closed.
    let connect_control = async || {
        let stream = connect_tcp(address);
        ensure!(run_server_command(&stream, b"?")? == "ready\n");
        Ok(stream)
    };
    let control = wait_until(connect_control, TIMEOUT).await.unwrap();
    uploader.join().unwrap();

    cluster.fail_member(true).await;
    assert_eq!(run_server_command(&control, b"w").unwrap(), "EPIPE\n");
    cluster.fail_member(true).await;
    assert_eq!(run_server_command(&control, b"r").unwrap(), format!("{UPLOAD_BYTES} {sum} 0\n"));
    (&control).write_all(b"a").unwrap();
    assert_eq!(std::io::read_to_string(&request).unwrap(), "answer");
}

/// Cargo puts the library of the dev-dependency beside this test's executable.
fn find_c_library() -> PathBuf {
    std::env::current_exe().unwrap().with_file_name("libunderstudy_capi.so")
}

#[tokio::test]
async fn c_example_receives_every_echo_across_a_takeover() {
    let cluster = EchoCluster::start_cluster("c-example").await;
    let include_directory =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../understudy-capi/include");
    let arguments = ["-I".into(), include_directory, find_c_library()];
    let program = cluster.compile_program("../understudy-capi/examples/echo_client.c", &arguments);
    check_echo_example(cluster, tokio::process::Command::new(program)).await;
}

/// It needs mono-mcs and mono-runtime. Mono is one of the two runtimes of Unity.
#[tokio::test]
async fn csharp_example_receives_every_echo_across_a_takeover() {
    let cluster = EchoCluster::start_cluster("csharp-example").await;
    let program = cluster.context.output_directory.join("EchoClient.exe");
    let mut compiler = Command::new("mcs");
    compiler.args([
        "-warnaserror",
        "-warn:4",
        "-recurse:Runtime/*.cs",
        "Samples~/EchoClient/EchoClient.cs",
    ]);
    compiler.arg(format!("-out:{}", program.display()));
    expect_success(
        compiler.current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../clients/unity")),
    );
    let create_command = || {
        let mut command = Command::new("mono");
        command.arg(&program).env("LD_LIBRARY_PATH", find_c_library().parent().unwrap());
        command
    };
    let output = create_command().arg("1").env("UNDERSTUDY_TOKEN", "none").output().unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(message.starts_with("InvalidArgument: ") && message.contains("ust1."), "{message}");
    check_echo_example(cluster, create_command().into()).await;
}

async fn check_echo_example(mut cluster: EchoCluster, mut command: tokio::process::Command) {
    command
        .arg("500")
        .env("UNDERSTUDY_TOKEN", cluster.run_command("match token echo --lifetime 10m"));
    let mut child = command.stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let mut read_line =
        async || tokio::time::timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap();
    let mut printed_lines = vec![read_line().await.unwrap()];
    cluster.fail_member(true).await;
    while let Some(line) = read_line().await {
        printed_lines.push(line);
    }
    assert!(child.wait().await.unwrap().success(), "{printed_lines:?}");
    assert_eq!(printed_lines.pop().unwrap(), "500 echoes; the player left");
    assert!(printed_lines.len() >= 2, "the client saw one epoch only: {printed_lines:?}");
}
