//! A drain and the exit of an agent leave no member and no only copy of results behind.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use understudy_guests::build::compile_source;
use understudy_testing::wait_until;

use crate::support::{TIMEOUT, TestCluster, get_text, is_process_alive};

/// An agent that is a child of the test, so that its exit status is known.
pub struct ChildAgent<'a> {
    cluster: &'a TestCluster,
    log_name: String,
    process: Child,
}

impl<'a> ChildAgent<'a> {
    pub fn spawn_agent(cluster: &'a TestCluster, config_path: &str) -> Self {
        let log_name = format!("{config_path}.log");
        let log = File::create(cluster.get_path(&log_name)).unwrap();
        let mut command = cluster.create_command(&format!("agent --config {config_path}"));
        let process = command.stdout(Stdio::null()).stderr(log).spawn().unwrap();
        Self { cluster, log_name, process }
    }

    /// Kills the agent of `host`, which must have no replica, and starts its successor.
    pub fn replace_agent(cluster: &'a TestCluster, host: &str) -> Self {
        cluster.signal_host(host, Signal::KILL);
        let agent = Self::spawn_agent(cluster, &format!("cluster/hosts/{host}/agent.toml"));
        agent.wait_for_log("agent is ready");
        agent
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(self.cluster.get_path(&self.log_name)).unwrap()
    }

    #[track_caller]
    pub fn wait_for_log(&self, text: &str) {
        wait_until(|| self.read_log().contains(text), TIMEOUT);
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.process), signal).unwrap();
    }

    #[track_caller]
    pub fn wait_for_exit(&mut self) -> ExitStatus {
        wait_until(|| self.process.try_wait().unwrap().is_some(), TIMEOUT);
        self.process.wait().unwrap()
    }
}

impl Drop for ChildAgent<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("--- {}\n{}", self.log_name, self.read_log());
        }
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

/// Makes `host` fail every copy of the results of `name`, until the returned file is removed.
fn block_copies(cluster: &TestCluster, host: &str, name: &str) -> PathBuf {
    let id = get_text(&cluster.get_match(name)["id"]).to_owned();
    let path = cluster.get_path(format!("cluster/hosts/{host}/state/results/{id}"));
    let replace_directory = || {
        let _ = fs::remove_dir_all(&path);
        fs::write(&path, "not a directory").is_ok()
    };
    wait_until(replace_directory, TIMEOUT);
    path
}

#[test]
fn an_agent_stays_for_a_member_that_arrives_while_it_copies_results() {
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 2s --drain-timeout 10m");
    let mut agent = ChildAgent::replace_agent(&cluster, "host-3");
    cluster.start_match("old", "--primary-host host-3 --backup-host host-2");
    cluster.run_command("match stop old");
    cluster.start_match("one", "--primary-host host-2 --backup-host host-1");
    let blockers = ["host-1", "host-2"].map(|host| block_copies(&cluster, host, "old"));
    agent.send_signal(Signal::TERM);
    agent.wait_for_log("copying the results failed; retrying");

    cluster.signal_host("host-1", Signal::KILL);
    wait_until(|| cluster.get_match("one")["backup"] == "host-3", TIMEOUT);
    blockers.iter().for_each(|path| fs::remove_file(path).unwrap());
    agent.wait_for_log("the drain waits for other hosts to take its replicas");
    assert!(agent.process.try_wait().unwrap().is_none());

    // The results of the match that arrived leave too.
    cluster.run_command("match stop one");
    assert!(agent.wait_for_exit().success());
    for name in ["old", "one"] {
        assert!(cluster.run_command(&format!("match logs {name}")).ends_with("end\n"));
    }
}

#[test]
fn an_agent_whose_results_no_host_takes_fails_and_serves_them_after_its_restart() {
    let cluster = TestCluster::start_cluster("--hosts 2 --drain-timeout 3s");
    let mut agent = ChildAgent::replace_agent(&cluster, "host-1");
    cluster.start_match("one", "");
    cluster.run_command("match stop one");
    block_copies(&cluster, "host-2", "one");
    agent.send_signal(Signal::TERM);
    assert_eq!(agent.wait_for_exit().code(), Some(1));
    assert!(agent.read_log().contains("results remain on this host"));
    cluster.restart_dead_agents();
    assert!(cluster.run_command("match logs one").ends_with("end\n"));
}

#[test]
fn only_a_second_signal_discards_final_files_that_no_disk_takes() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 2s");
    let mut agent = ChildAgent::replace_agent(&cluster, "host-1");
    cluster.start_match("one", "");
    block_copies(&cluster, "host-1", "one");
    block_copies(&cluster, "host-2", "one");
    cluster.stop_unsaved_match("one");
    cluster.signal_host("host-2", Signal::TERM);
    agent.send_signal(Signal::TERM);
    agent.wait_for_log("the exit waits for a disk to take results");
    agent.send_signal(Signal::TERM);
    assert_eq!(agent.wait_for_exit().code(), Some(1));
    let log = agent.read_log();
    assert!(log.contains("the exit discards results") && !log.contains("results remain"));
}

#[test]
fn an_agent_repeats_a_refused_export_before_it_exits() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 2s --drain-timeout 3s");
    let mut agent = ChildAgent::replace_agent(&cluster, "host-1");
    cluster.start_match("one", "");
    let [path, _] = ["host-1", "host-2"].map(|host| block_copies(&cluster, host, "one"));
    cluster.stop_unsaved_match("one");
    cluster.signal_host("host-2", Signal::KILL);
    agent.wait_for_log("stay in the match process");
    agent.send_signal(Signal::TERM);
    agent.wait_for_log("the exit waits for a disk to take results");
    fs::remove_file(&path).unwrap();
    agent.wait_for_exit();
    assert!(crate::stored_results::has_archive(&path));
}

#[test]
fn an_agent_saves_the_files_of_an_aborted_match_before_it_exits() {
    let cluster = TestCluster::start_cluster("--hosts 2 --failure-timeout 2s");
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/commands/many_files.c");
    compile_source(&source, &[], &cluster.get_path("many_files")).unwrap();
    cluster.run_command("match start --name one --udp 7000 -- ./many_files");
    let pid = cluster.read_agent_pid("host-1");
    kill_process(pid, Signal::TERM).unwrap();
    cluster.signal_host("host-2", Signal::KILL);
    // The agent may exit before it has answered.
    cluster.create_command("match stop one --timeout 1s").output().unwrap();
    wait_until(|| !is_process_alive(pid), TIMEOUT);
    cluster.restart_dead_agents();
    cluster.run_command("match files one --output-dir files");
    assert!(cluster.get_path("files/home/match/9999").exists());
}

#[test]
fn an_uncordon_fails_a_drain_although_a_cordon_follows() {
    // The long timeout keeps the stopped host-3 as the only target of the drain.
    let cluster = TestCluster::start_cluster("--hosts 3 --failure-timeout 60s");
    cluster.start_match("one", "--primary-host host-1 --backup-host host-2");
    cluster.signal_host("host-3", Signal::STOP);
    std::thread::scope(|scope| {
        let drain = scope.spawn(|| {
            cluster.expect_failure("host drain host-1 --timeout 50s", "uncordoned during its drain")
        });
        wait_until(|| cluster.get_host_state("host-1") == "cordoned", TIMEOUT);
        cluster.run_command("host uncordon host-1");
        cluster.run_command("host cordon host-1");
        drain.join().unwrap();
    });
}
