//! How a match ends: by exit, by a crash, or as hung.

use understudy_protocol::program::ExitStatus;
use understudy_testing::assert_success;

use super::proxied_match::{MATCH_NAME, Member, ProxiedMatch, build_tcp_server};
use crate::harness::TestContext;

#[tokio::test]
async fn an_exit_delivers_the_last_updates() {
    let context = TestContext::acquire_context("exit");
    let program = build_tcp_server(&context, "command_server.c");
    let server = ProxiedMatch::start_match(context, &program).await;
    let mut client = server.connect_client().await;
    client.send_line("exit").await;
    let expected: String = (0..50_000).map(|index| format!("{index}\n")).collect();
    let received = client.read_remainder().await;
    assert!(received == expected, "received {} of {} bytes", received.len(), expected.len());
    assert_eq!(server.wait_for_exit().await, ExitStatus::Exited(3));
}

#[tokio::test]
async fn a_hung_match_ends_with_a_reason() {
    let context = TestContext::acquire_context("hang");
    let mut program = build_tcp_server(&context, "command_server.c");
    program.hang_timeout_seconds = 3;
    let server = ProxiedMatch::start_match(context, &program).await;
    let mut client = server.connect_client().await;
    client.send_line("hang").await;
    let status = server.wait_for_exit().await;
    assert!(matches!(&status, ExitStatus::Aborted(reason) if reason.contains("hung")), "{status}");
    assert_eq!(client.read_remainder().await, "");
}

#[tokio::test]
async fn a_recording_replays_failovers_and_a_crash() {
    let context = TestContext::acquire_context("recording");
    let output_directory = context.output_directory.clone();
    let program = build_tcp_server(&context, "command_server.c");
    let mut server = ProxiedMatch::start_match(context, &program).await;
    // After two takeovers, the primary is a replica that did not exist at the start.
    for _ in 0..2 {
        assert_eq!(server.connect_client().await.fetch_reply("spin").await, "done");
        server.fail_host(Member::Primary).await;
    }
    let reply = server.connect_client().await.fetch_reply("crash").await;
    assert!(reply.starts_with("crashing at "), "{reply}");
    assert_eq!(server.wait_for_exit().await, ExitStatus::Signaled(11));
    let details = server.run_command(&format!("match show {MATCH_NAME}"));
    assert!(details.contains("signal 11 in thread "), "{details}");
    server.run_command(&format!("match files {MATCH_NAME} --output-dir files"));

    server.run_command(&format!("match recording {MATCH_NAME} --output recording"));
    let output = server.create_command("replay recording --output-dir replayed").output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr).into_owned();
    assert_eq!(assert_success(output), server.wait_for_console("crashing at ").await);
    assert!(stderr.contains("terminated by signal 11"), "{stderr}");
    let [stored_core, replayed_core] = ["files", "replayed"]
        .map(|name| std::fs::read(output_directory.join(name).join("understudy.core")).unwrap());
    assert!(stored_core.starts_with(b"\x7fELF") && stored_core == replayed_core);
}
