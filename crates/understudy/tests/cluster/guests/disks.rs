//! A hung disk or a blocked log stops no match.

use std::fs;

use understudy_bench::testbed::disk::DiskHang;
use understudy_operator::api::MatchInfo;
use understudy_testing::enter_wrapper;

use super::proxied_match::{Member, ProxiedMatch, build_tcp_server};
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
    if !enter_wrapper(&["unshare", "--map-root-user", "--mount"]) {
        return;
    }
    let context = TestContext::acquire_context("hung-member-disk");
    let mut program = build_tcp_server(&context, "storage_server.py");
    // The files of a system directory are copied into the cache when they are first opened.
    program.read_paths.push("/".into());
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
        let path = server.context.output_directory.join(format!("{member:?}"));
        fs::write(&path, format!("{member:?}")).unwrap();
        let reply = client.fetch_reply(&format!("read {}", path.display())).await;
        assert_eq!(reply, format!("{member:?}"));
        let after = server.testbed.wait_until_protected().await.unwrap().remove(0);
        assert!(![&after.primary, &after.backup].contains(&&hung_host), "{after:?}");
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
