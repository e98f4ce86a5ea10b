//! A new replica receives more than 64 MiB of updates that players have not acknowledged.

use anyhow::ensure;
use rustix::process::{Pid, Signal, kill_process};
use understudy_bench::wait::wait_until;

use super::proxied_match::{LineClient, ProxiedMatch, TIMEOUT, build_tcp_server};
use crate::harness::TestContext;

const CLIENT_COUNT: usize = 72;
/// The `backlog` command sends the numbers below this one, in lines of 16 bytes: 960 KiB.
const LINE_COUNT: usize = 61_440;

struct Backlog {
    server: ProxiedMatch,
    clients: Vec<LineClient>,
}

impl Backlog {
    /// Lets the server answer all clients while their proxy is stopped.
    async fn create_backlog(test_name: &str) -> Self {
        let context = TestContext::acquire_context(test_name);
        let program = build_tcp_server(&context, "command_server.c");
        let testbed = context.start_without_second_spares(5).await;
        let server = ProxiedMatch::start_on_testbed(context, testbed, &program).await;
        let mut clients = Vec::new();
        for _ in 0..CLIENT_COUNT {
            let client = clients.push_mut(server.connect_client().await);
            assert_eq!(client.fetch_reply("backlog").await, "waiting");
        }
        let backlog = Self { server, clients };
        backlog.signal_proxy(Signal::STOP);
        backlog.server.send_user_signal();
        let check_console = async || {
            let sent_count = backlog.server.wait_for_console("sent").await.matches("sent").count();
            ensure!(sent_count == CLIENT_COUNT, "{sent_count} of {CLIENT_COUNT} replies were sent");
            Ok(())
        };
        wait_until(check_console, TIMEOUT).await.unwrap();
        backlog
    }

    fn signal_proxy(&self, signal: Signal) {
        kill_process(Pid::from_raw(self.server.proxy.get_process_id()).unwrap(), signal).unwrap();
    }

    /// Stops the host of the primary, of the spare, or of both, and waits for the repair.
    async fn stop_hosts(&mut self, stops_primary: bool, stops_spare: bool) {
        let testbed = &mut self.server.testbed;
        let info = testbed.wait_until_settled().await.unwrap().remove(0);
        for (is_stopped, host) in [(stops_spare, info.spare), (stops_primary, info.primary)] {
            if is_stopped {
                testbed.stop_host(testbed.find_host(host.as_deref()).unwrap()).unwrap();
            }
        }
        testbed.wait_until_protected().await.unwrap();
    }

    async fn assert_delivered(mut self) {
        self.signal_proxy(Signal::CONT);
        let expected_text: String = (0..LINE_COUNT).map(|index| format!("{index:15}\n")).collect();
        for (index, client) in self.clients.iter_mut().enumerate() {
            let text = client.read_remainder().await;
            assert!(text == expected_text, "client {index} got {} other bytes", text.len());
        }
        self.server.assert_no_drift().await;
    }
}

#[tokio::test]
async fn a_backup_that_is_made_in_a_failover_delivers_a_large_backlog() {
    let mut backlog = Backlog::create_backlog("foreground-backlog").await;
    backlog.stop_hosts(true, true).await;
    let server = &backlog.server;
    server.wait_for_details(|it| it.history.iter().any(|it| it.seeded_bytes > 64 << 20)).await;
    backlog.stop_hosts(true, false).await;
    backlog.assert_delivered().await;
}

#[tokio::test]
async fn a_spare_that_is_made_in_the_background_delivers_a_large_backlog() {
    let mut backlog = Backlog::create_backlog("background-backlog").await;
    backlog.stop_hosts(false, true).await;
    // The new spare becomes the backup, and then the primary.
    backlog.stop_hosts(true, false).await;
    backlog.stop_hosts(true, false).await;
    backlog.assert_delivered().await;
}
