//! What a match cannot do to its host and to other matches.

use std::net::UdpSocket;
use std::num::NonZeroUsize;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::io::Errno;
use tokio::io::BufReader;
use tokio::net::TcpStream;
use understudy_bench::load::starter::MatchStarter;
use understudy_bench::testbed::TestbedOptions;
use understudy_launcher::LocalClusterOptions;
use understudy_operator::api::MatchState;
use understudy_protocol::player::packet::PacketType;

use super::proxied_match::{
    LineClient, Member, PORT_NUMBER, ProxiedMatch, TIMEOUT, build_tcp_server,
};
use crate::harness::TestContext;

const SERVER_SOURCE: &str = "untrusted_server.c";

/// Runs `command` in the server, and returns its error.
async fn run_guest_command(client: &mut LineClient, command: &str) -> Option<Errno> {
    let errno: i32 = client.fetch_reply(command).await.parse().expect(command);
    assert!(errno >= 0, "{command} returned {}", -errno);
    (errno != 0).then(|| Errno::from_raw_os_error(errno))
}

fn list_files(directory: &Path) -> Vec<std::path::PathBuf> {
    let paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

#[tokio::test]
async fn a_match_that_may_read_the_directory_of_the_cluster_reads_no_key_or_state() {
    let context = TestContext::acquire_context("hidden-files");
    let mut program = build_tcp_server(&context, SERVER_SOURCE);
    let testbed = context.start_testbed(3).await;
    let link = context.output_directory.join("link");
    symlink(testbed.get_directory().join("hosts"), &link).unwrap();
    let read_paths =
        [testbed.get_directory(), env!("CARGO_MANIFEST_DIR").as_ref(), "/proc".as_ref(), &link];
    program.read_paths.extend(read_paths.map(|path| path.display().to_string()));
    let server = ProxiedMatch::start_on_testbed(context, testbed, &program).await;
    let client = &mut server.connect_client().await;
    assert_eq!(
        run_guest_command(client, &format!("open {}/Cargo.toml", env!("CARGO_MANIFEST_DIR"))).await,
        None
    );

    // These are the credentials, content caches and recordings of all hosts.
    let is_recording = |path: &std::path::PathBuf| path.file_stem() == Some("recording".as_ref());
    understudy_testing::wait_until(|| list_files(&link).iter().any(is_recording), TIMEOUT);
    let mut paths = list_files(&link);
    paths.extend(list_files(&server.testbed.get_directory().join("hosts")));
    paths.push(server.testbed.get_admin_config_path());
    let agent_id = server.testbed.get_agent_id(0).unwrap();
    paths.push(format!("/proc/{agent_id}/environ").into());
    paths.push(
        format!("/proc/{agent_id}/root{}", server.testbed.get_admin_config_path().display()).into(),
    );
    for path in paths {
        let error = run_guest_command(client, &format!("open {}", path.display())).await;
        assert_eq!(error, Some(Errno::NOENT), "{path:?}");
    }
}

#[tokio::test]
async fn seccomp_refuses_the_syscalls_of_a_guest_that_bypasses_the_runtime() {
    let context = TestContext::acquire_context("seccomp");
    let program = build_tcp_server(&context, SERVER_SOURCE);
    let server = ProxiedMatch::start_match(context, &program).await;
    let client = &mut server.connect_client().await;
    // The filter allows `close`, so the calls do reach the host kernel.
    assert_eq!(run_guest_command(client, "host-close").await, Some(Errno::BADF));
    let open_command = format!("host-open {}", server.testbed.get_admin_config_path().display());
    for command in [&open_command, "host-socket", "host-kill", "host-exec", "host-share"] {
        assert_eq!(run_guest_command(client, command).await, Some(Errno::PERM), "{command}");
    }
}

#[tokio::test]
async fn the_memory_limit_holds_for_a_guest_that_bypasses_the_runtime() {
    let context = TestContext::acquire_context("memory-limit");
    let mut program = build_tcp_server(&context, SERVER_SOURCE);
    program.memory_limit_bytes = 64 << 20;
    let server = ProxiedMatch::start_match(context, &program).await;
    let client = &mut server.connect_client().await;
    assert_eq!(run_guest_command(client, "map 32000000").await, None);
    assert_eq!(run_guest_command(client, "map 40000000").await, Some(Errno::NOMEM));
    client.send_line("host-hold 700000000").await;
    server.wait_for_details(|details| details.summary.state == MatchState::Lost).await;
    server.testbed.check_agents().unwrap();
}

#[tokio::test]
async fn console_output_beyond_the_quota_keeps_its_head_and_its_tail_across_a_takeover() {
    const LINE_BYTES: usize = 1 << 20;
    let context = TestContext::acquire_context("console-quota");
    let program = build_tcp_server(&context, SERVER_SOURCE);
    let mut server = ProxiedMatch::start_match(context, &program).await;
    let client = &mut server.connect_client().await;
    for index in 0..80 {
        if index == 70 {
            server.fail_host(Member::Primary).await;
        }
        assert_eq!(run_guest_command(client, &format!("print {LINE_BYTES}")).await, None);
    }
    server.run_command("match stop guest");
    let output = server.run_command("match logs guest");
    let lines: Vec<_> = output.lines().collect();
    assert_eq!(lines.len(), 4);
    assert!(lines[0] == "x".repeat(64 << 20) && lines[3] == "x".repeat(64 << 10));
    assert!(lines[1].starts_with("[understudy: the output has reached its quota"));
    assert_eq!(lines[2], format!("[understudy: {} bytes omitted]", (16 << 20) - (64 << 10)));
}

#[tokio::test(flavor = "multi_thread")]
async fn floods_at_one_match_spare_another_on_the_same_shard() {
    const ROUND_COUNT: usize = 100;
    let context = TestContext::acquire_context("flood");
    let mut cluster = LocalClusterOptions::new(2);
    cluster.limits.shard_count = NonZeroUsize::new(1);
    let log_directory = context.environment.log_directory.clone();
    let options = TestbedOptions { cluster, log_directory, ..TestbedOptions::default() };
    let testbed = context.environment.start_testbed(options).await.unwrap();
    let program = build_tcp_server(&context, SERVER_SOURCE);
    let flooded = ProxiedMatch::start_on_testbed(context, testbed, &program).await;
    flooded.run_command(&format!(
        "match start --name quiet --tcp {PORT_NUMBER} -- {} {PORT_NUMBER}",
        program.program
    ));
    let starter = MatchStarter::connect_testbed(&flooded.testbed).unwrap();
    let (_proxy, addresses) = starter.start_proxy(&["quiet"]).await.unwrap();

    // Packets without a key, at full speed.
    let is_done = Arc::new(AtomicBool::new(false));
    let match_id = u64::from_str_radix(&flooded.get_details().await.summary.id, 16).unwrap();
    let packet = [&[PacketType::ClientData as u8][..], &match_id.to_be_bytes(), &[7; 200]].concat();
    let destinations: Vec<_> =
        flooded.testbed.list_hosts().iter().map(|host| host.player_address).collect();
    let is_sender_done = is_done.clone();
    let sender = std::thread::spawn(move || {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let is_running = |_: &_| !is_sender_done.load(Ordering::Relaxed);
        destinations
            .iter()
            .cycle()
            .take_while(is_running)
            .filter(|address| socket.send_to(&packet, address).is_ok())
            .count()
    });
    // Inputs, which also fill the recording, and console output.
    let mut flooding_client = flooded.connect_client().await;
    let long_lines = format!("unknown {}\n", "x".repeat(4000)).repeat(50);
    let mut quiet_client =
        LineClient { stream: BufReader::new(TcpStream::connect(addresses[0]).await.unwrap()) };
    for _ in 0..ROUND_COUNT {
        flooding_client.send_line(&format!("{long_lines}print 1000000")).await;
        assert_eq!(run_guest_command(&mut quiet_client, "print 1").await, None);
    }
    is_done.store(true, Ordering::Relaxed);
    assert!(sender.join().unwrap() > ROUND_COUNT);

    let client = flooded.testbed.get_client();
    assert_eq!(client.get_match("quiet").await.unwrap().summary.epoch, 1);
    flooded.run_command("match stop quiet");
    assert!(flooded.run_command("match logs quiet") == "x".repeat(ROUND_COUNT << 16));
}
