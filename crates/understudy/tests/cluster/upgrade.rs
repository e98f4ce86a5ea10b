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
use understudy_operator::client::transport::{ApiRequest, Transport};
use understudy_operator::{AdminConfig, ClientError, LocalClusterOptions};

use crate::harness::{TestContext, assert_passed};

const HOST_COUNT: usize = 4;
const MATCH_COUNT: usize = 4;
const DRAIN_TIMEOUT: Duration = Duration::from_millis(500);
const TIMEOUT: Duration = Duration::from_secs(60);

/// The name that the runtime gives its process, as far as `/proc` shows it.
const PROCESS_NAME: &str = "understudy-matc";
const UPGRADED_PROCESS_NAME: &str = "Understudy-matc";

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

    /// Installs a copy of the command in which `prefix` is capitalised wherever `suffix` closely follows it.
    fn install_modified_copy(&self, prefix: &str, suffix: &str) {
        let mut bytes = fs::read(&self.path).unwrap();
        let is_match = |window: &[u8]| {
            let remainder = window.strip_prefix(prefix.as_bytes());
            remainder.is_some_and(|it| it.windows(suffix.len()).any(|it| it == suffix.as_bytes()))
        };
        let windows = bytes.windows(prefix.len() + suffix.len() + 4).enumerate();
        let offsets: Vec<_> =
            windows.filter(|(_, window)| is_match(window)).map(|(offset, _)| offset).collect();
        assert!(!offsets.is_empty(), "the executable lacks {prefix:?} before {suffix:?}");
        offsets.into_iter().for_each(|offset| bytes[offset].make_ascii_uppercase());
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

    installation.install_modified_copy("understudy-", "match\0");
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
