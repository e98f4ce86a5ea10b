//! What all cluster tests share.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use understudy_bench::report::Report;
use understudy_bench::scenario::Environment;
use understudy_bench::testbed::{DiskContent, Executables, Testbed, TestbedOptions};
use understudy_launcher::LocalClusterOptions;
use understudy_operator::config::CONFIG_VARIABLE;
use understudy_testing::assert_success;

/// The cores that one test may keep busy.
const CORES_PER_TEST: usize = 10;

/// With this `failure_timeout`, no stall of the test machine below 40 ms causes a takeover. It is for tests
/// that expect none but their own. The benchmarks, which accept them, have the default.
pub const STALL_TOLERANT_FAILURE_TIMEOUT: Duration = Duration::from_millis(80);

/// A share of the machine for one test, and the directory that keeps its logs.
pub struct TestContext {
    pub environment: Environment,
    pub output_directory: PathBuf,
    _lock: File,
}

impl TestContext {
    /// Waits for a share of the machine. The tests check real deadlines, so on a small machine they
    /// must not compete for cores. A file lock also excludes tests in other processes.
    pub fn acquire_context(test_name: &str) -> Self {
        let directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("cluster");
        std::fs::create_dir_all(&directory).unwrap();
        let share_count = (understudy_bench::count_cores() / CORES_PER_TEST).max(1);
        let lock = (0..share_count).cycle().find_map(|index| {
            let file = File::create(directory.join(format!("share-{index}.lock"))).unwrap();
            std::thread::sleep(std::time::Duration::from_millis(20));
            file.try_lock().is_ok().then_some(file)
        });

        let output_directory = directory.join(test_name);
        _ = std::fs::remove_dir_all(&output_directory);
        std::fs::create_dir_all(&output_directory).unwrap();
        println!("The logs of this test are in {}", output_directory.display());
        let executables = Executables {
            understudy: env!("CARGO_BIN_EXE_understudy").into(),
            arena: env!("CARGO_BIN_EXE_understudy-arena").into(),
        };
        let environment = Environment {
            executables,
            log_directory: Some(output_directory.join("logs")),
            isolation: None,
        };
        Self { environment, output_directory, _lock: lock.unwrap() }
    }

    /// Starts `host_count` hosts in racks of their own, on the built-in arbiter.
    pub async fn start_testbed(&self, host_count: usize) -> Testbed {
        let mut cluster = LocalClusterOptions::new(host_count);
        // Only a match of four members has an early takeover.
        cluster.limits.failure_timeout =
            (host_count >= 4).then_some(STALL_TOLERANT_FAILURE_TIMEOUT);
        self.start_cluster(cluster).await
    }

    /// Like [`Self::start_testbed`], but each match has at most three members.
    pub async fn start_without_second_spares(&self, host_count: usize) -> Testbed {
        let mut cluster = LocalClusterOptions::new(host_count);
        cluster.limits.second_spares = Some(false);
        self.start_cluster(cluster).await
    }

    pub async fn start_cluster(&self, cluster: LocalClusterOptions) -> Testbed {
        let options = TestbedOptions {
            cluster,
            log_directory: self.environment.log_directory.clone(),
            ..TestbedOptions::default()
        };
        self.environment.start_testbed(options).await.unwrap()
    }

    /// Returns the `understudy` command with `arguments`, which are separated by spaces. It runs in
    /// the output directory.
    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.environment.executables.understudy);
        command.args(arguments.split_whitespace()).current_dir(&self.output_directory);
        command
    }

    /// Like [`Self::create_command`], with the operator credentials of `testbed`.
    pub fn create_operator_command(&self, testbed: &Testbed, arguments: &str) -> Command {
        let mut command = self.create_command(arguments);
        command.env(CONFIG_VARIABLE, testbed.get_admin_config_path());
        command
    }

    /// Runs `understudy bench`, asserts that it passes, and returns its JSON report.
    pub fn run_benchmark(&self, arguments: &str) -> serde_json::Value {
        let output =
            self.create_command(&format!("bench {arguments} --json --output-dir .")).output();
        serde_json::from_str(&assert_success(output.unwrap())).unwrap()
    }
}

/// Stops the host of the primary or of the backup of the only match, waits until the match has
/// settled without drift, and returns the index of the host.
pub async fn stop_member_host(testbed: &mut Testbed, fails_primary: bool) -> usize {
    let before = testbed.wait_until_settled().await.unwrap().remove(0);
    let host_name = if fails_primary { &before.primary } else { &before.backup };
    let host_index = testbed.find_host(host_name.as_deref()).unwrap();
    testbed.stop_host(host_index).unwrap();
    let after = testbed.wait_until_settled().await.unwrap().remove(0);
    assert!((after.epoch > before.epoch || !fails_primary) && after.drift_count == 0, "{after:?}");
    host_index
}

/// Kills the host `host_index`, and starts it again with an empty disk.
pub async fn replace_host(testbed: &mut Testbed, host_index: usize) {
    testbed.kill_host(host_index, DiskContent::Empty).unwrap();
    testbed.restart_hosts().await.unwrap();
}

/// Asserts that the promises held.
pub fn assert_passed(report: &Report) {
    assert!(report.has_passed(), "{report}");
}
