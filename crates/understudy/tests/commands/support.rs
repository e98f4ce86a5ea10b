//! A cluster that is driven through the command line.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{fs, thread};

use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use serde_json::Value;
use tempfile::TempDir;
use understudy_arbiter::Arbiter;
use understudy_guests::build::compile_source;
use understudy_operator::AgentConfig;
use understudy_testing::{expect_failure, expect_success, wait_until};

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_understudy");
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// For tests that set no `--failure-timeout`. They name the hosts of members, so a stall of the test machine
/// must move none. The `cluster` suite and the audit run with the default.
const STALL_TOLERANT_OPTION: &str = "--failure-timeout 500ms";

/// Returns `understudy` with the space-separated `arguments`, to run in `directory`.
pub fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command.args(arguments.split_whitespace()).current_dir(directory).stdin(Stdio::null());
    command.env("UNDERSTUDY_CONFIG", directory.join("cluster/admin.toml"));
    command
}

/// Builds `counter.c` as `directory/counter`.
pub fn build_counter(directory: &Path) {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/commands/counter.c");
    compile_source(&source, &[], &directory.join("counter")).unwrap();
}

/// Returns whether `pid` exists and is not a zombie.
pub fn is_process_alive(pid: Pid) -> bool {
    fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
}

pub fn get_text(value: &Value) -> &str {
    value.as_str().unwrap_or_else(|| panic!("expected a string, but found {value}"))
}

/// A local cluster in `cluster/` of a temporary directory, beside the `counter` server.
pub struct TestCluster {
    directory: TempDir,
    up_arguments: String,
}

impl TestCluster {
    pub fn start_cluster(options: &str) -> Self {
        let timeout =
            if options.contains("--failure-timeout") { "" } else { STALL_TOLERANT_OPTION };
        let cluster = Self {
            directory: TempDir::new().unwrap(),
            up_arguments: format!(
                "cluster up --state-dir cluster --shard-count 1 {timeout} {options}"
            ),
        };
        build_counter(cluster.directory.path());
        cluster.restart_dead_agents();
        cluster
    }

    pub fn restart_dead_agents(&self) {
        expect_success(&mut self.create_up_command());
    }

    pub fn create_up_command(&self) -> Command {
        self.create_command(&self.up_arguments)
    }

    pub fn get_path(&self, relative_path: impl AsRef<OsStr>) -> PathBuf {
        self.directory.path().join(relative_path.as_ref())
    }

    pub async fn connect_arbiter(&self) -> Arbiter {
        let config = AgentConfig::load_file(self.get_path("cluster/hosts/host-1/agent.toml"));
        Arbiter::connect_client(&config.unwrap().arbiter).await.unwrap()
    }

    pub fn create_command(&self, arguments: &str) -> Command {
        create_command(self.directory.path(), arguments)
    }

    #[track_caller]
    pub fn run_command(&self, arguments: &str) -> String {
        expect_success(&mut self.create_command(arguments))
    }

    #[track_caller]
    pub fn read_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&expect_success(self.create_command(arguments).arg("--json"))).unwrap()
    }

    #[track_caller]
    pub fn list_items(&self, arguments: &str) -> Vec<Value> {
        serde_json::from_value(self.read_json(arguments)).unwrap()
    }

    /// Runs `match stop`, which must fail exactly if the results are not saved, and returns the summary.
    #[track_caller]
    pub fn stop_match(&self, arguments: &str) -> Value {
        let output =
            self.create_command(&format!("match stop --json {arguments}")).output().unwrap();
        let summary: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        let has_error = String::from_utf8_lossy(&output.stderr).contains("results are not saved");
        assert_eq!(summary["has_unsaved_results"], has_error, "{output:?}");
        assert_eq!(output.status.code(), Some(has_error.into()), "{output:?}");
        summary
    }

    /// Does the same for a match whose results cannot be saved.
    #[track_caller]
    pub fn stop_unsaved_match(&self, arguments: &str) -> Value {
        let summary = self.stop_match(arguments);
        assert_eq!(summary["has_unsaved_results"], true, "{summary}");
        summary
    }

    #[track_caller]
    pub fn expect_failure(&self, arguments: &str, expected_text: &str) {
        expect_failure(&mut self.create_command(arguments), expected_text);
    }

    /// Returns the output of a match that has died with an agent, for which `match logs` must fail.
    #[track_caller]
    pub fn read_incomplete_output(&self, arguments: &str) -> String {
        let output = self.create_command(&format!("match logs {arguments}")).output().unwrap();
        let has_error = String::from_utf8_lossy(&output.stderr).contains("may be incomplete");
        assert!(output.status.code() == Some(1) && has_error, "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    /// Does the same for its recording.
    #[track_caller]
    pub fn read_incomplete_recording(&self, name: &str) -> Vec<u8> {
        let arguments = format!("match recording {name} --output recording");
        self.expect_failure(&arguments, "may be incomplete");
        std::fs::read(self.get_path("recording.partial")).unwrap()
    }

    /// Starts `counter handling` as the match `name`, and returns its summary.
    #[track_caller]
    pub fn start_match(&self, name: &str, options: &str) -> Value {
        let arguments =
            format!("match start --json --name {name} --udp 7000 {options} -- ./counter handling");
        serde_json::from_str(&self.run_command(&arguments)).unwrap()
    }

    pub fn get_match(&self, name: &str) -> Value {
        self.read_json(&format!("match show {name}"))
    }

    /// Waits until `match logs` prints `expected_text`. That command fails while it withholds later output.
    #[track_caller]
    pub fn wait_for_output(&self, name: &str, expected_text: &str) {
        let mut command = self.create_command(&format!("match logs {name}"));
        let has_text =
            || String::from_utf8_lossy(&command.output().unwrap().stdout).contains(expected_text);
        wait_until(has_text, TIMEOUT);
    }

    pub fn get_host_state(&self, name: &str) -> String {
        let hosts = self.list_items("host list");
        get_text(&hosts.iter().find(|host| host["name"] == name).unwrap()["state"]).to_owned()
    }

    /// Waits until the match is protected and has no running member or staged pages on `host`.
    #[track_caller]
    pub fn wait_until_moved(&self, name: &str, host: &str) {
        let has_moved = || {
            let details = self.get_match(name);
            details["state"] == "protected"
                && details["spare"] != host
                && !details["members"].as_array().unwrap().iter().any(|it| it == host)
        };
        wait_until(has_moved, TIMEOUT);
    }

    pub fn read_pid(&self, process_directory: &str) -> Pid {
        let text = fs::read_to_string(self.get_path(format!("cluster/{process_directory}/pid")));
        Pid::from_raw(text.unwrap().trim().parse().unwrap()).unwrap()
    }

    pub fn read_agent_pid(&self, host: &str) -> Pid {
        self.read_pid(&format!("hosts/{host}"))
    }

    pub fn signal_host(&self, host: &str, signal: Signal) {
        kill_process_group(self.read_agent_pid(host), signal).unwrap();
    }

    /// Sends `signal` to the first match process on `host`, and returns that process.
    pub fn signal_process(&self, host: &str, signal: Signal) -> Pid {
        let replicas = self.list_items(&format!("host replicas {host}"));
        let pid = Pid::from_raw(replicas[0]["process_id"].as_i64().unwrap() as i32).unwrap();
        kill_process(pid, signal).unwrap();
        pid
    }

    pub fn count_replicas(&self) -> usize {
        let count_on_host = |host: &Value| {
            self.list_items(&format!("host replicas {}", get_text(&host["name"]))).len()
        };
        self.list_items("host list").iter().map(count_on_host).sum()
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if thread::panicking() {
            for entry in
                fs::read_dir(self.get_path("cluster/hosts")).into_iter().flatten().flatten()
            {
                let log = fs::read_to_string(entry.path().join("agent.log")).unwrap_or_default();
                eprintln!("--- {}\n{log}", entry.file_name().display());
            }
        }
        let status = self.create_command("cluster down --state-dir cluster").status();
        assert!(thread::panicking() || status.unwrap().success());
    }
}
