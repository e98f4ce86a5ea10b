//! Written files survive failovers, and changes to the files of the hosts do not reach a match.

use std::cell::Cell;
use std::fs;
use std::process::Command;

use understudy_guests::build::ServerKind;
use understudy_testing::expect_success;

use super::proxied_match::{FAILING_MEMBERS, MATCH_NAME, Member, ProxiedMatch, build_tcp_server};
use super::system_files::{enter_system_namespace, install_file};
use super::tick_servers::{get_server_directory, start_tick_server, wait_for_play};
use crate::harness::TestContext;

#[tokio::test]
async fn a_log_and_a_database_hold_every_acknowledged_write() {
    let context = TestContext::acquire_context("written-files");
    let program = build_tcp_server(&context, "storage_server.py");
    let mut server = ProxiedMatch::start_match(context, &program).await;
    let mut client = server.connect_client().await;
    let mut value_count = 0;
    for member in FAILING_MEMBERS {
        let is_repaired = Cell::new(false);
        let failure = async {
            server.fail_host(member).await;
            is_repaired.set(true);
        };
        let writes = async {
            while !is_repaired.get() {
                value_count += 1;
                let row_count = client.fetch_reply(&format!("store {value_count}")).await;
                assert_eq!(row_count, value_count.to_string());
            }
        };
        tokio::join!(failure, writes);
    }
    server.assert_no_drift().await;

    server.run_command(&format!("match files {MATCH_NAME} --output-dir files"));
    let directory = server.context.output_directory.join("files/home/match");
    let expected: String = (1..=value_count).map(|value| format!("{value}\n")).collect();
    assert_eq!(fs::read_to_string(directory.join("values.txt")).unwrap(), expected);
    let mut command = Command::new("sqlite3");
    command.arg(directory.join("values.db"));
    command.args(["PRAGMA integrity_check", "SELECT value FROM entries ORDER BY rowid"]);
    assert_eq!(expect_success(&mut command), format!("ok\n{expected}"));
}

/// All hosts share one file system. But a host that comes back has an empty cache, so it has only
/// what the test has left on the disk.
#[tokio::test]
async fn hosts_with_other_versions_or_no_copy_of_a_file_stay_in_step() {
    let Some(directory) = enter_system_namespace() else { return };
    let context = TestContext::acquire_context("host-files");
    let create_content = |version: &str| format!("{}{version:_>16}", "x".repeat(3 << 20));
    let paths =
        ["overwritten", "renamed-over", "truncated", "removed"].map(|it| directory.join(it));
    let declared_directory = context.output_directory.join("declared");
    fs::create_dir(&declared_directory).unwrap();
    for round in 0..3 {
        fs::write(declared_directory.join(format!("small-{round}")), round.to_string()).unwrap();
        let large_content = create_content(&round.to_string()).repeat(2);
        fs::write(declared_directory.join(format!("large-{round}")), large_content).unwrap();
    }
    let mut program = build_tcp_server(&context, "storage_server.py");
    program.read_paths.push(declared_directory.to_str().unwrap().into());
    for (index, path) in paths.iter().enumerate() {
        install_file(path, &create_content(&index.to_string()));
    }
    let mut server = ProxiedMatch::start_match(context, &program).await;
    let mut client = server.connect_client().await;
    for (index, path) in paths.iter().enumerate() {
        let content = create_content(&index.to_string());
        let size = client.fetch_reply(&format!("open {}", path.display())).await;
        assert_eq!(size, content.len().to_string());
    }

    fs::write(&paths[0], create_content("new")).unwrap();
    fs::write(directory.join("update"), "new").unwrap();
    fs::rename(directory.join("update"), &paths[1]).unwrap();
    fs::write(&paths[2], "").unwrap();
    fs::remove_file(&paths[3]).unwrap();
    fs::write(declared_directory.join("small-2"), "9").unwrap();
    fs::write(declared_directory.join("large-1"), create_content("new").repeat(2)).unwrap();
    fs::remove_file(declared_directory.join("large-2")).unwrap();
    for round in 0..3 {
        server.fail_host(Member::Primary).await;
        for (name, expected) in [("small", round.to_string()), ("large", format!("{round:_>16}"))] {
            let request = format!("read {}/{name}-{round}", declared_directory.display());
            assert_eq!(client.fetch_reply(&request).await, expected, "{request}");
        }
        for (index, path) in paths.iter().enumerate() {
            for command in ["map", "read"] {
                let tail = client.fetch_reply(&format!("{command} {}", path.display())).await;
                assert_eq!(tail, format!("{index:_>16}"), "{command} {path:?}");
            }
        }
    }
    server.assert_no_drift().await;
}

#[tokio::test]
async fn hosts_without_the_executable_take_over() {
    let kind = ServerKind::StaticC;
    let (mut server, mut players) = start_tick_server("no-executable", kind, &[]).await;
    fs::remove_dir_all(get_server_directory("no-executable")).unwrap();
    for _ in 0..3 {
        server.fail_host(Member::Primary).await;
    }
    wait_for_play(&mut players).await;
    server.assert_no_drift().await;
}

#[tokio::test]
async fn a_host_that_cannot_cache_a_file_hands_the_match_over() {
    let Some(directory) = enter_system_namespace() else { return };
    let context = TestContext::acquire_context("broken-cache");
    let path = directory.join("map");
    install_file(&path, "content of a new map");
    let program = build_tcp_server(&context, "storage_server.py");
    let testbed = context.start_testbed(4).await;
    let server = ProxiedMatch::start_on_testbed(context, testbed, &program).await;
    let mut client = server.connect_client().await;
    let primary = server.get_details().await.summary.primary.unwrap();
    let host_directory = server.testbed.get_directory().join("hosts").join(&primary);
    fs::remove_dir_all(host_directory.join("state/content")).unwrap();

    assert_eq!(client.fetch_reply(&format!("open {}", path.display())).await, "20");
    assert_ne!(server.get_details().await.summary.primary, Some(primary));
}
