//! Restarts, permissions and misbehaving clients of the built-in server.

use std::net::Shutdown;
use std::os::fd::AsFd;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::time::Duration;

use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{UnixListener, UnixStream};
use tokio::task::JoinSet;
use tokio::time::timeout;
use understudy_arbiter::{Arbiter, ArbiterError, serve_builtin};
use understudy_protocol::arbiter_config::ArbiterConfig;

use crate::race::Race;
use crate::support::*;

#[tokio::test]
async fn keeps_claims_across_restarts() {
    let mut server = BuiltinServer::start_server().await;
    let race = Race::start_race(&server.get_config()).await;
    for _ in 0..3 {
        race.wait_for_progress().await;
        server.restart_task().await;
    }
    race.wait_for_progress().await;
    race.finish_claimants().await;
}

#[tokio::test]
async fn reports_outage_and_bounds_queue() {
    let mut server = BuiltinServer::start_server().await;
    server.stop_task().await;
    let arbiter = connect_client(&server.get_config()).await;
    let mut calls = JoinSet::new();
    for _ in 0..10_000 {
        let arbiter = arbiter.clone();
        calls.spawn(async move { arbiter.get_record::<Claim>("m").await.unwrap_err() });
    }
    let errors = calls.join_all().await;
    assert!(errors.iter().all(|error| matches!(error, ArbiterError::Unavailable(_))));
    for expected in ["request queue of", "arbiter.socket: Connection refused"] {
        assert!(errors.iter().any(|error| error.to_string().contains(expected)), "{expected}");
    }
    server.restart_task().await;
    assert_eq!(read_claim(&arbiter, "m").await, None);
}

/// Each request in flight has its own connection. The clock then advances only when no task can run.
async fn connect_to_silent_server() -> (Arbiter, UnixListener, TempDir) {
    let (server, directory) = (BuiltinServer::start_server().await, TempDir::new().unwrap());
    let [socket_path, server_path] = ["silent", "server"].map(|name| directory.path().join(name));
    symlink(&server.socket_path, &server_path).unwrap();
    let silent_server = UnixListener::bind(&socket_path).unwrap();
    // A client sends no claim before it has read the identity of the content, so its first requests are
    // relayed. A shutdown ends those connections even if a forked process has their descriptors.
    let (mut relays, mut relayed_connections) = (JoinSet::new(), Vec::new());
    let relay_connections = async {
        loop {
            let mut client = silent_server.accept().await.unwrap().0;
            relayed_connections.push(client.as_fd().try_clone_to_owned().unwrap());
            let mut upstream = UnixStream::connect(&server_path).await.unwrap();
            relays.spawn(async move { copy_bidirectional(&mut client, &mut upstream).await });
        }
    };
    let read_identity = async {
        let arbiter = connect_client(&ArbiterConfig::Builtin { socket_path }).await;
        assert_eq!(read_claim(&arbiter, "a").await, None);
        arbiter
    };
    let arbiter = tokio::select! {
        arbiter = read_identity => arbiter,
        () = relay_connections => unreachable!("the loop has no end"),
    };
    for connection in relayed_connections {
        _ = std::os::unix::net::UnixStream::from(connection).shutdown(Shutdown::Both);
    }
    tokio::time::pause();
    (arbiter, silent_server, directory)
}

#[tokio::test]
async fn a_background_claim_waits_for_an_urgent_one_and_delays_none() {
    for (is_first_urgent, expected_count) in [(false, 2), (true, 1)] {
        let (arbiter, silent_server, _directory) = connect_to_silent_server().await;
        arbiter.set_host_count(400);
        let (mut claims, mut connections) = (JoinSet::new(), Vec::new());
        for (name, is_urgent) in [("a", is_first_urgent), ("b", !is_first_urgent)] {
            let (arbiter, claim) = (arbiter.clone(), create_claim(1, name));
            claims.spawn(async move {
                match is_urgent {
                    true => arbiter.compare_and_swap(name, ABSENT, &claim).await,
                    false => arbiter.swap_in_background(name, ABSENT, &claim).await,
                }
            });
            while let Ok(result) = timeout(Duration::from_millis(50), silent_server.accept()).await
            {
                connections.push(result.unwrap());
            }
        }
        assert_eq!(connections.len(), expected_count, "is_first_urgent={is_first_urgent}");
        tokio::time::resume();
    }
}

#[tokio::test]
async fn sends_a_late_claim_in_a_second_request_only_in_a_small_fleet() {
    for (host_count, expected_count) in [(100, 2), (101, 1)] {
        let (arbiter, silent_server, _directory) = connect_to_silent_server().await;
        arbiter.set_host_count(host_count);
        let (mut claims, mut connections) = (JoinSet::new(), Vec::new());
        for name in ["a", "b", "c"] {
            let (arbiter, claim) = (arbiter.clone(), create_claim(1, name));
            claims.spawn(async move { arbiter.compare_and_swap(name, ABSENT, &claim).await });
            while let Ok(result) = timeout(Duration::from_millis(50), silent_server.accept()).await
            {
                connections.push(result.unwrap());
            }
        }
        assert_eq!(connections.len(), expected_count, "host_count={host_count}");
        tokio::time::resume();
    }
}

#[tokio::test]
async fn restricts_socket_to_owner() {
    let server = BuiltinServer::start_server().await;
    assert_eq!(server.socket_path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[tokio::test]
async fn serves_despite_stalled_and_malformed_clients() {
    let server = BuiltinServer::start_server().await;
    let directory = tempfile::tempdir().unwrap();
    let short_path = directory.path().join("socket");
    symlink(&server.socket_path, &short_path).unwrap();
    let mut stalled = UnixStream::connect(&short_path).await.unwrap();
    stalled.write_all(&[1, 0, 0, 0, 9, 0]).await.unwrap();
    for frame in [&[2][..], &[1, 255, 255, 255, 255], &[1, 0, 0, 0, 1, 99]] {
        let mut malformed = UnixStream::connect(&short_path).await.unwrap();
        malformed.write_all(frame).await.unwrap();
        assert_eq!(malformed.read(&mut [0]).await.unwrap(), 0);
    }
    crate::conformance::swaps_only_expected_revision(&server.get_config()).await;
}

#[tokio::test]
async fn refuses_database_or_socket_in_use() {
    let server = BuiltinServer::start_server().await;
    let other_path = |name| server.socket_path.with_file_name(name);
    std::fs::write(other_path("regular"), "content").unwrap();
    for (socket_path, database_path, expected) in [
        (other_path("other.socket"), server.database_path.clone(), "locked"),
        (server.socket_path.clone(), other_path("first.sqlite"), "already in use"),
        (other_path("regular"), other_path("second.sqlite"), "already in use"),
    ] {
        let error = serve_builtin(&socket_path, &database_path).await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
    crate::conformance::swaps_only_expected_revision(&server.get_config()).await;
}

#[tokio::test]
async fn refuses_later_schema_version() {
    let directory = tempfile::tempdir().unwrap();
    let database_path = directory.path().join("arbiter.sqlite");
    let connection = rusqlite::Connection::open(&database_path).unwrap();
    connection.pragma_update(None, "user_version", 2).unwrap();
    drop(connection);
    let error = serve_builtin(&directory.path().join("socket"), &database_path).await.unwrap_err();
    assert!(error.to_string().contains("schema version is 2"), "{error}");
}
