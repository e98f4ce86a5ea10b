//! A hung disk or a blocked log stops no match.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;

use rustix::fs::{CWD, FileType, Mode, OFlags, mknodat};
use understudy_bench::testbed::DiskContent;
use understudy_bench::testbed::disk::{Disk, DiskHang};
use understudy_bench::wait::wait_until;
use understudy_operator::api::MatchInfo;
use understudy_testing::enter_wrapper;

use super::proxied_match::{Member, ProxiedMatch, TIMEOUT, build_tcp_server};
use super::system_files::{enter_system_namespace, install_file};
use crate::harness::TestContext;

fn hang_disk(server: &ProxiedMatch, host: &Option<String>) -> DiskHang {
    let host_index = server.testbed.find_host(host.as_deref()).unwrap();
    server.testbed.get_disk(host_index).hang_disk().unwrap()
}

async fn wait_until_settled(server: &ProxiedMatch) -> MatchInfo {
    server.testbed.wait_until_settled().await.unwrap().remove(0)
}

#[tokio::test]
async fn a_match_leaves_a_member_that_needs_its_hung_disk() {
    let Some(directory) = enter_system_namespace() else { return };
    let context = TestContext::acquire_context("hung-member-disk");
    let program = build_tcp_server(&context, "storage_server.py");
    // The files of a system directory are copied into the cache when they are first opened.
    for name in ["Backup", "Primary"] {
        install_file(&directory.join(name), name);
    }
    let testbed = context.start_testbed(4).await;
    let server = ProxiedMatch::start_on_testbed(context, testbed, &program).await;
    let mut client = server.connect_client().await;
    for member in [Member::Backup, Member::Primary] {
        let before = wait_until_settled(&server).await;
        let hung_host = match member {
            Member::Primary => before.primary,
            Member::Backup => before.backup,
        };
        let _hang = hang_disk(&server, &hung_host);
        let path = directory.join(format!("{member:?}"));
        let reply = client.fetch_reply(&format!("read {}", path.display())).await;
        assert_eq!(reply, format!("{member:?}"));
        let hung_host = hung_host.unwrap();
        server.wait_for_details(|it| !it.summary.members.contains(&hung_host)).await;
    }
    server.assert_no_drift().await;
}

#[tokio::test]
async fn declared_files_and_a_failover_need_no_disk() {
    if !enter_wrapper(&["unshare", "--map-root-user", "--mount"]) {
        return;
    }
    let context = TestContext::acquire_context("hung-disks");
    let directory = context.output_directory.join("maps");
    fs::create_dir(&directory).unwrap();
    fs::write(directory.join("small"), "small").unwrap();
    fs::write(directory.join("large"), format!("{}{:_>16}", "x".repeat(5 << 20), "large")).unwrap();
    let mut program = build_tcp_server(&context, "storage_server.py");
    program.read_paths.push(directory.to_str().unwrap().into());
    let mut server = ProxiedMatch::start_match(context, &program).await;
    let mut client = server.connect_client().await;
    assert_eq!(client.fetch_reply("store 1").await, "1");
    let before = wait_until_settled(&server).await;

    let _hangs = [&before.backup, &before.spare].map(|host| hang_disk(&server, host));
    let mut read_file =
        async |name| client.fetch_reply(&format!("read {}/{name}", directory.display())).await;
    assert_eq!(read_file("small").await, "small");
    assert_eq!(server.get_details().await.summary.epoch, before.epoch);
    let primary_index = server.testbed.find_host(before.primary.as_deref()).unwrap();
    server.testbed.stop_host(primary_index).unwrap();
    assert_eq!(read_file("large").await, format!("{:_>16}", "large"));
    server.assert_no_drift().await;
}

#[tokio::test]
async fn a_new_host_asks_a_peer_if_its_own_copy_of_a_declared_path_hangs() {
    if !enter_wrapper(&["unshare", "--map-root-user", "--mount"]) {
        return;
    }
    let context = TestContext::acquire_context("hung-declared-path");
    let directory = context.output_directory.join("maps");
    fs::create_dir(&directory).unwrap();
    fs::write(directory.join("map"), "map").unwrap();
    let mut program = build_tcp_server(&context, "storage_server.py");
    program.read_paths.push(directory.to_str().unwrap().into());
    let mut server = ProxiedMatch::start_match(context, &program).await;
    let mut client = server.connect_client().await;
    assert_eq!(client.fetch_reply("store 1").await, "1");

    let _hang = Disk::new(directory.clone()).hang_disk().unwrap();
    // The first host returns empty, and is the only one for the second repair.
    for _ in 0..2 {
        server.fail_host(Member::Backup).await;
    }
    assert_eq!(client.fetch_reply(&format!("read {}/map", directory.display())).await, "map");
}

#[tokio::test]
async fn agents_whose_log_is_a_full_pipe_fail_over() {
    let context = TestContext::acquire_context("blocked-log");
    let mut testbed = context.start_testbed(3).await;
    let hosts_directory = testbed.get_directory().join("hosts");
    let log_paths: Vec<_> = testbed
        .list_hosts()
        .iter()
        .map(|it| hosts_directory.join(&it.name).join("agent.log"))
        .collect();
    let mut pipes = Vec::new();
    for (host_index, path) in log_paths.iter().enumerate() {
        testbed.kill_host(host_index, DiskContent::Empty).unwrap();
        fs::remove_file(path).unwrap();
        mknodat(CWD, path, FileType::Fifo, Mode::RWXU, 0).unwrap();
        let mut options = File::options();
        options.read(true).write(true).custom_flags(OFlags::NONBLOCK.bits() as i32);
        let mut pipe = options.open(path).unwrap();
        while pipe.write(&[b'\n'; 4096]).is_ok() {}
        pipes.push(pipe);
    }
    // The testbed reads the logs after a failure and at its end, so they become files again.
    let restore_logs = async {
        for path in log_paths {
            let check_start = async || Ok(fs::metadata(path.with_file_name("pid"))?);
            wait_until(check_start, TIMEOUT).await.unwrap();
            fs::remove_file(&path).and_then(|()| fs::write(&path, "")).unwrap();
        }
    };
    tokio::join!(testbed.restart_hosts(), restore_logs).0.unwrap();

    let program = build_tcp_server(&context, "storage_server.py");
    let mut server = ProxiedMatch::start_on_testbed(context, testbed, &program).await;
    let mut client = server.connect_client().await;
    assert_eq!(client.fetch_reply("store 1").await, "1");
    server.fail_host(Member::Primary).await;
    assert_eq!(client.fetch_reply("store 2").await, "2");
}
