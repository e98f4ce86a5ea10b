//! Rolling upgrades under load. The next release is a copy of this build with a few other bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use arena::profile::Profile;
use procfs::process::Process;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use understudy_bench::experiment::Experiment;
use understudy_bench::load::plan::LoadOptions;
use understudy_bench::report::Report;
use understudy_bench::testbed::{DiskContent, Testbed, TestbedOptions};
use understudy_bench::wait::wait_until;
use understudy_launcher::LocalClusterOptions;
use understudy_operator::client::transport::{ApiRequest, Transport};
use understudy_operator::{AdminConfig, ClientError};
use understudy_protocol::compatibility::CPU_SEPARATOR;

use crate::harness::{TestContext, assert_passed};

const HOST_COUNT: usize = 4;
const MATCH_COUNT: usize = 4;
const DRAIN_TIMEOUT: Duration = Duration::from_millis(500);
const TIMEOUT: Duration = Duration::from_secs(30);

/// The name that the runtime gives its process, as far as `/proc` shows it.
const PROCESS_NAME: &str = "understudy-matc";
const UPGRADED_PROCESS_NAME: &str = "UNDERSTUDY-MATC";

/// The installed `understudy` command, which an upgrade replaces under running agents.
struct Installation {
    directory: TempDir,
    path: PathBuf,
}

impl Installation {
    async fn start_testbed(context: &mut TestContext) -> (Self, Testbed) {
        let directory = TempDir::new_in(&context.output_directory).unwrap();
        let path = directory.path().join("understudy");
        let built_path = &mut context.environment.executables.understudy;
        symlink(std::mem::replace(built_path, path.clone()), &path).unwrap();
        let mut cluster = LocalClusterOptions::new(HOST_COUNT);
        cluster.limits.drain_timeout = Some(DRAIN_TIMEOUT);
        let log_directory = context.environment.log_directory.clone();
        let options = TestbedOptions { cluster, log_directory, ..TestbedOptions::default() };
        (Self { directory, path }, context.environment.start_testbed(options).await.unwrap())
    }

    /// Installs a copy of the command in which each occurrence of `text` is in upper case.
    fn install_modified_copy(&self, text: &str) {
        let mut bytes = fs::read(&self.path).unwrap();
        let windows = bytes.windows(text.len()).enumerate();
        let offsets: Vec<_> =
            windows.filter(|(_, window)| *window == text.as_bytes()).map(|it| it.0).collect();
        assert!(!offsets.is_empty(), "the executable lacks {text:?}");
        offsets.into_iter().for_each(|offset| bytes[offset..][..text.len()].make_ascii_uppercase());
        let copy_path = self.directory.path().join("copy");
        fs::write(&copy_path, bytes).unwrap();
        fs::set_permissions(&copy_path, fs::Permissions::from_mode(0o755)).unwrap();
        fs::rename(copy_path, &self.path).unwrap();
    }
}

fn is_running(agent_id: Pid) -> bool {
    Process::new(agent_id.as_raw_pid()).and_then(|it| it.stat()).is_ok_and(|it| it.state != 'Z')
}

fn terminate_agent(testbed: &Testbed, host_index: usize) {
    kill_process(testbed.get_agent_id(host_index).unwrap(), Signal::TERM).unwrap();
}

async fn wait_for_exit(testbed: &mut Testbed, host_index: usize) {
    let agent_id = testbed.get_agent_id(host_index).unwrap();
    let check_exit = async || {
        ensure!(!is_running(agent_id), "the agent still runs");
        Ok(())
    };
    wait_until(check_exit, TIMEOUT).await.unwrap();
    testbed.mark_host_down(host_index);
}

/// Does what `systemctl restart` does.
async fn restart_agent(testbed: &mut Testbed, host_index: usize) {
    terminate_agent(testbed, host_index);
    wait_for_exit(testbed, host_index).await;
    testbed.restart_hosts().await.unwrap();
}

async fn check_readiness(testbed: &Testbed, host_index: usize) -> Result<(), ClientError> {
    let config = AdminConfig::load_file(testbed.get_admin_config_path()).unwrap();
    let transport = Transport::new(&config.ca_certificate, &config.token)?;
    let request = ApiRequest::new(Default::default(), "/readyz");
    transport.send_request(testbed.list_hosts()[host_index].api_address, &request).await.map(drop)
}

async fn wait_until_ready(testbed: &Testbed, host_index: usize) {
    wait_until(async || Ok(check_readiness(testbed, host_index).await?), TIMEOUT).await.unwrap();
}

/// The documented step of a rolling upgrade.
async fn upgrade_host(testbed: &mut Testbed, host_index: usize) {
    restart_agent(testbed, host_index).await;
    wait_until_ready(testbed, host_index).await;
}

async fn start_load(testbed: &mut Testbed) -> (Experiment<'_>, LoadOptions) {
    let options = LoadOptions::new(MATCH_COUNT, Profile::Full);
    let plans = options.plan_matches("old", MATCH_COUNT);
    (Experiment::start_experiment(testbed, &options, &plans).await.unwrap(), options)
}

async fn assert_promises_held(experiment: Experiment<'_>) {
    let mut report = Report::default();
    report.add_recording(experiment.load.finish_load(Ok(())).await.unwrap());
    assert_passed(&report);
}

/// Returns the names of all processes of each match.
async fn list_process_names(testbed: &Testbed) -> BTreeMap<String, BTreeSet<String>> {
    let mut names = BTreeMap::<_, BTreeSet<_>>::new();
    for host in testbed.list_hosts() {
        for replica in testbed.get_client().list_replicas(&host.name).await.unwrap() {
            // A process that has just been spawned has not named itself yet.
            let name = replica.process_id.and_then(|id| Process::new(id.cast_signed()).ok());
            let name = name.and_then(|process| process.stat().ok()).map(|stat| stat.comm);
            let name = name.filter(|name| name.eq_ignore_ascii_case(PROCESS_NAME));
            names.entry(replica.name).or_default().extend(name);
        }
    }
    names
}

#[tokio::test]
async fn matches_keep_their_runtime_through_a_rolling_upgrade_and_a_host_death() {
    let mut context = TestContext::acquire_context("upgrade-runtime");
    let (installation, mut testbed) = Installation::start_testbed(&mut context).await;
    let (mut experiment, options) = start_load(&mut testbed).await;

    installation.install_modified_copy("understudy-match\0");
    for host_index in 0..HOST_COUNT {
        upgrade_host(experiment.testbed, host_index).await;
    }
    // No agent embeds the old runtime any more, and the replaced host returns without it.
    experiment.refresh_matches().await.unwrap();
    let host_index = experiment.testbed.find_host(experiment.matches[0].primary.as_deref());
    experiment.fail_hosts(&[host_index.unwrap()], DiskContent::Empty).await.unwrap();
    experiment.load.starter.start_program(&options.plan_match("new", 0)).await.unwrap();

    let process_names = list_process_names(experiment.testbed).await;
    assert_eq!(process_names.len(), MATCH_COUNT + 1);
    for (match_name, names) in process_names {
        let expected = if match_name == "new-0" { UPGRADED_PROCESS_NAME } else { PROCESS_NAME };
        assert_eq!(Vec::from_iter(names), [expected], "{match_name}");
    }
    assert_promises_held(experiment).await;
}

#[tokio::test]
async fn an_upgrade_to_other_protocols_waits_for_the_old_matches() {
    let mut context = TestContext::acquire_context("upgrade-protocols");
    let (installation, mut testbed) = Installation::start_testbed(&mut context).await;
    let (experiment, options) = start_load(&mut testbed).await;
    let starter = experiment.load.starter.clone();

    // The protocol versions end at this separator, so the copy appears to have other ones.
    installation.install_modified_copy(CPU_SEPARATOR);
    upgrade_host(experiment.testbed, 0).await;
    restart_agent(experiment.testbed, 1).await;
    let error = check_readiness(experiment.testbed, 1).await.unwrap_err().to_string();
    assert!(error.contains("matches of another release"), "{error}");

    let upgraded_starter = starter.prefer_agent(experiment.testbed.list_hosts()[1].api_address);
    for plan in options.plan_matches("new", MATCH_COUNT) {
        let info = upgraded_starter.start_program(&plan).await.unwrap();
        assert!(experiment.testbed.find_host(info.primary.as_deref()).unwrap() < 2, "{info:?}");
    }

    // An operator who ignores the readiness check loses nothing either.
    [2, 3].into_iter().for_each(|host_index| terminate_agent(experiment.testbed, host_index));
    tokio::time::sleep(DRAIN_TIMEOUT * 4).await;
    experiment.testbed.check_agents().unwrap();
    assert_promises_held(experiment).await;

    // The programs exit while their players are silent and their migrations have no target.
    for plan in options.plan_matches("old", MATCH_COUNT) {
        let signal = Signal::TERM.as_raw() as u8;
        starter.get_client().signal_match(&plan.name, signal, &plan.name).await.unwrap();
    }
    wait_until_ready(&testbed, 1).await;
    for host_index in [2, 3] {
        wait_for_exit(&mut testbed, host_index).await;
    }
    testbed.restart_hosts().await.unwrap();
    assert_eq!(testbed.wait_until_settled().await.unwrap().len(), MATCH_COUNT);
}
