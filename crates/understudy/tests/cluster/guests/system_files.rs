//! A match keeps the system files of its start, on hosts that differ and through package upgrades.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, SystemTime};

use anyhow::ensure;
use rustix::io::Errno;
use rustix::thread::{UnshareFlags, unshare_unsafe};
use understudy_bench::testbed::DiskContent;
use understudy_bench::wait::wait_until;
use understudy_launcher::LocalClusterOptions;
use understudy_testing::{enter_wrapper, expect_success};

use super::proxied_match::{LineClient, Member, ProxiedMatch, TIMEOUT, build_tcp_server};
use crate::harness::TestContext;

const SYSTEM_DIRECTORY: &str = "/usr/local/share";
const HOST_COUNT: usize = 3;
/// The host of the first primary, whose files the match must keep.
const FIRST_HOST_INDEX: usize = 0;

/// Runs the test again in a mount namespace with an empty system directory, and returns that directory there.
pub fn enter_system_namespace() -> Option<&'static Path> {
    enter_wrapper(&["unshare", "--map-root-user", "--mount"]).then(|| {
        let arguments = ["-t", "tmpfs", "-o", "mode=755", "tmpfs", SYSTEM_DIRECTORY];
        expect_success(Command::new("mount").args(arguments));
        Path::new(SYSTEM_DIRECTORY)
    })
}

/// Replaces a file as a package manager does. All files have the same modification time.
pub fn install_file(path: &Path, content: &str) {
    let staged_path = path.with_extension("new");
    fs::write(&staged_path, content).unwrap();
    fs::set_permissions(&staged_path, Permissions::from_mode(0o644)).unwrap();
    File::open(&staged_path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    fs::rename(staged_path, path).unwrap();
}

/// A match with a TCP client, on hosts that each have their own version of one directory.
struct DifferingHosts {
    server: ProxiedMatch,
    client: LineClient,
    mount_point: &'static str,
    /// The directory of each host. Its files `0` to `2` hold the index of the host.
    directories: Vec<PathBuf>,
}

impl DifferingHosts {
    async fn start_match(
        name: &'static str,
        mount_point: &'static str,
        read_paths: &[&str],
    ) -> Self {
        let context = TestContext::acquire_context(name);
        // The tests name the primary, so no stall of the test machine may replace it.
        let mut cluster = LocalClusterOptions::new(HOST_COUNT);
        cluster.limits.failure_timeout = Some(Duration::from_millis(500));
        let (mut testbed, mut directories) = (context.start_cluster(cluster).await, Vec::new());
        for host_index in 0..HOST_COUNT {
            let directory = context.output_directory.join(format!("system-{host_index}"));
            fs::create_dir(&directory).unwrap();
            fs::set_permissions(&directory, Permissions::from_mode(0o755)).unwrap();
            for name in ["0", "1", "2", &format!("only-{host_index}")] {
                install_file(&directory.join(name), &format!("{name}-of-{host_index}"));
            }
            testbed.kill_host(host_index, DiskContent::Empty).unwrap();
            // SAFETY: The flags leave the descriptor table shared. The next agent inherits the namespace.
            unsafe { unshare_unsafe(UnshareFlags::NEWNS) }.unwrap();
            expect_success(Command::new("mount").arg("--bind").arg(&directory).arg(mount_point));
            testbed.restart_hosts().await.unwrap();
            directories.push(directory);
        }
        // A host that returns has none of the files.
        // SAFETY: As above.
        unsafe { unshare_unsafe(UnshareFlags::NEWNS) }.unwrap();
        expect_success(Command::new("mount").args([
            "-t",
            "tmpfs",
            "-o",
            "mode=755",
            "tmpfs",
            mount_point,
        ]));
        let mut program = build_tcp_server(&context, "storage_server.py");
        program.read_paths.extend(read_paths.iter().map(|path| path.to_string()));
        let options =
            format!("--record --primary-host {}", testbed.list_hosts()[FIRST_HOST_INDEX].name);
        let server = ProxiedMatch::start_with_options(context, testbed, &program, &options).await;
        Self { client: server.connect_client().await, server, mount_point, directories }
    }

    async fn find_primary(&self) -> usize {
        let summary = self.server.testbed.wait_until_settled().await.unwrap().remove(0);
        self.server.testbed.find_host(summary.primary.as_deref()).unwrap()
    }

    async fn run_command(&mut self, command: &str, name: &str) -> String {
        self.client.fetch_reply(&format!("{command} {}/{name}", self.mount_point)).await
    }

    /// Asserts that each of three later primaries gives unopened files of the first, and none of its own.
    async fn assert_first_version_through_failovers(&mut self) {
        let first = FIRST_HOST_INDEX;
        for round in 0..HOST_COUNT {
            self.server.fail_host(Member::Primary).await;
            // Neither a change time nor a new file beside them makes the files of a host the right ones.
            for directory in &self.directories {
                fs::set_permissions(directory.join("0"), Permissions::from_mode(0o664)).unwrap();
                install_file(&directory.join("added"), "");
            }
            assert_eq!(
                self.run_command("read", &round.to_string()).await,
                format!("{round}-of-{first}")
            );
            let errno = if round == first { 0 } else { Errno::NOENT.raw_os_error() };
            assert_eq!(self.run_command("try", &format!("only-{round}")).await, errno.to_string());
        }
        self.server.assert_no_drift().await;
    }
}

#[tokio::test]
async fn system_files_with_equal_sizes_and_times_keep_their_first_version_through_failovers() {
    if enter_system_namespace().is_some() {
        let mut hosts = DifferingHosts::start_match("system-files", SYSTEM_DIRECTORY, &[]).await;
        hosts.assert_first_version_through_failovers().await;
    }
}

#[tokio::test]
async fn a_read_path_above_the_system_directories_keeps_its_first_version_through_failovers() {
    if enter_system_namespace().is_some() {
        let mut hosts = DifferingHosts::start_match("wide-read-path", "/etc/opt", &["/etc"]).await;
        hosts.assert_first_version_through_failovers().await;
    }
}

#[tokio::test]
async fn an_upgraded_host_gets_the_old_files_from_its_peers() {
    if enter_system_namespace().is_none() {
        return;
    }
    let mut hosts = DifferingHosts::start_match("rolling-upgrade", SYSTEM_DIRECTORY, &[]).await;
    let first = FIRST_HOST_INDEX;
    let primary_name = &hosts.server.testbed.list_hosts()[first].name;
    let host_directory = hosts.server.testbed.get_directory().join("hosts").join(primary_name);
    for name in ["0", "1"] {
        install_file(&hosts.directories[first].join(name), "upgraded");
    }
    assert_eq!(hosts.run_command("read", "0").await, format!("0-of-{first}"));

    // The host holds the whole tree again, although the match has not opened this file.
    let check_cache = async || {
        let mut entries = fs::read_dir(host_directory.join("state/content"))?.flatten();
        let expected = format!("1-of-{first}").into_bytes();
        ensure!(entries.any(|entry| fs::read(entry.path()).is_ok_and(|bytes| bytes == expected)));
        Ok(())
    };
    wait_until(check_cache, TIMEOUT).await.unwrap();
    assert_eq!(hosts.find_primary().await, first);
    hosts.server.assert_no_drift().await;
}

/// All hosts share one file system, so the upgrade reaches them at once.
#[tokio::test]
async fn a_system_file_that_no_host_has_gives_an_error_and_never_the_new_version() {
    let Some(directory) = enter_system_namespace() else { return };
    let context = TestContext::acquire_context("simultaneous-upgrade");
    let [equal, different] = ["equal", "different"].map(|name| directory.join(name));
    install_file(&equal, "a");
    install_file(&different, "b");
    let program = build_tcp_server(&context, "storage_server.py");
    let mut server = ProxiedMatch::start_match(context, &program).await;
    let mut client = server.connect_client().await;
    install_file(&equal, "a");
    install_file(&different, "c");
    let request = format!("try {}", different.display());
    assert_eq!(client.fetch_reply(&request).await, Errno::STALE.raw_os_error().to_string());
    server.fail_host(Member::Primary).await;
    assert_eq!(client.fetch_reply(&format!("read {}", equal.display())).await, "a");
    assert_eq!(client.fetch_reply(&request).await, Errno::STALE.raw_os_error().to_string());

    let primary = server.get_details().await.summary.primary.unwrap();
    let log_path = server.testbed.get_directory().join("hosts").join(primary).join("agent.log");
    let check_log = async || {
        let log = fs::read_to_string(&log_path)?;
        ensure!(
            log.lines()
                .any(|it| it.contains("no host has the version") && it.contains("share/different"))
        );
        Ok(())
    };
    wait_until(check_log, TIMEOUT).await.unwrap();
    install_file(&different, "b");
    assert_eq!(client.fetch_reply(&format!("read {}", different.display())).await, "b");
    server.assert_no_drift().await;
}
