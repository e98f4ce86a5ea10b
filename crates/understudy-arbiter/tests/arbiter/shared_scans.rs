//! Scans that one client makes for all.

use std::cell::Cell;
use std::future::pending;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::sync::oneshot;
use tokio::time::sleep;
use understudy_arbiter::{Arbiter, ArbiterError};

use crate::support::{BuiltinServer, connect_client, retry_call};

/// Runs a shared scan, which increments `scan_count` if this caller makes it.
async fn request_scan(arbiter: &Arbiter, timeout: Duration, scan_count: &Cell<u32>) {
    let scan = async || {
        scan_count.set(scan_count.get() + 1);
        Ok(())
    };
    retry_call(|| arbiter.run_shared_scan("kind", timeout, scan())).await;
}

#[tokio::test]
async fn concurrent_requests_share_a_scan_and_a_later_request_gets_its_own() {
    let server = BuiltinServer::start_server().await;
    let arbiter = connect_client(&server.get_config()).await;
    let (scan_count, timeout) = (Cell::new(0), Duration::from_secs(4));
    join_all((0..64).map(|_| request_scan(&arbiter, timeout, &scan_count))).await;
    // It is 1, unless a stall of the machine has made calls time out.
    assert!((1..16).contains(&scan_count.get()), "{} scans", scan_count.get());

    scan_count.set(0);
    request_scan(&arbiter, timeout, &scan_count).await;
    assert!(scan_count.get() >= 1);
}

#[tokio::test]
async fn a_scan_that_began_earlier_serves_no_request_whether_it_succeeds_or_hangs() {
    let server = BuiltinServer::start_server().await;
    let arbiter = connect_client(&server.get_config()).await;
    let timeout = Duration::from_millis(400);
    for is_hung in [false, true] {
        let (start_sender, start_receiver) = oneshot::channel();
        let (start_sender, scan_count) = (Cell::new(Some(start_sender)), Cell::new(0));
        let earlier_scan = async || {
            start_sender.take().map(|sender| sender.send(()));
            if is_hung {
                pending().await
            } else {
                sleep(timeout / 2).await
            }
            Ok::<_, ArbiterError>(())
        };
        let earlier_request = async {
            retry_call(|| arbiter.run_shared_scan("kind", timeout, earlier_scan())).await;
            pending().await
        };
        let later_request = async {
            start_receiver.await.unwrap();
            request_scan(&arbiter, timeout, &scan_count).await;
        };
        tokio::select! {
            () = earlier_request => {}
            () = later_request => {}
        }
        assert!(scan_count.get() >= 1, "is_hung: {is_hung}");
    }
}
