//! TCP connections keep every byte, their back-pressure and a half-close across failovers.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use super::proxied_match::{Member, ProxiedMatch, TIMEOUT, build_tcp_server};
use crate::harness::TestContext;

/// Far more than all buffers between a client and the program hold.
const MAX_BUFFERED_BYTES: usize = 64 << 20;
/// A write that makes no progress for this long counts as blocked.
const BLOCKED_WRITE_TIMEOUT: Duration = Duration::from_secs(1);

#[tokio::test]
async fn a_blocked_and_then_half_closed_stream_keeps_every_byte() {
    let context = TestContext::acquire_context("back-pressure");
    let program = build_tcp_server(&context, "command_server.c");
    let mut server = ProxiedMatch::start_match(context, &program).await;
    let mut client = server.connect_client().await;
    client.send_line("echo").await;
    let mut payload = vec![0; MAX_BUFFERED_BYTES];
    fastrand::Rng::with_seed(1).fill(&mut payload);

    let mut length = 0;
    while let Ok(count) =
        timeout(BLOCKED_WRITE_TIMEOUT, client.stream.write(&payload[length..])).await
    {
        length += count.unwrap();
        assert!(length < MAX_BUFFERED_BYTES, "the client was never blocked");
    }
    server.fail_host(Member::Primary).await;

    // The second host dies while the buffers drain.
    let mut echo = vec![0; length];
    let (first_half, second_half) = echo.split_at_mut(length / 2);
    client.stream.shutdown().await.unwrap();
    timeout(TIMEOUT, client.stream.read_exact(first_half)).await.unwrap().unwrap();
    let reading = timeout(TIMEOUT, client.stream.read_exact(second_half));
    tokio::join!(reading, server.fail_host(Member::Primary)).0.unwrap().unwrap();
    assert!(echo == payload[..length], "the echo of {length} bytes differs");

    server.wait_for_console("end of input").await;
    server.fail_host(Member::Primary).await;
    server.send_user_signal();
    assert_eq!(client.read_remainder().await, length.to_string());
    server.assert_no_drift().await;
}

#[tokio::test]
async fn a_client_sends_after_the_half_close_of_the_server() {
    let context = TestContext::acquire_context("half-close");
    let program = build_tcp_server(&context, "command_server.c");
    let mut server = ProxiedMatch::start_match(context, &program).await;
    let mut client = server.connect_client().await;
    client.send_line("discard").await;
    assert_eq!(client.read_remainder().await, "");
    client.stream.write_all(&[1; 100_000]).await.unwrap();
    server.fail_host(Member::Primary).await;
    client.stream.write_all(&[2; 100_000]).await.unwrap();
    client.stream.shutdown().await.unwrap();
    server.wait_for_console("discarded 200000 bytes").await;
}
