//! A cluster with gateways, for matches with destinations.

use std::process::Command;

use anyhow::ensure;
use rustix::process::Signal;
use understudy_bench::testbed::{Testbed, TestbedOptions};
use understudy_bench::wait::wait_until;
use understudy_launcher::{LocalCluster, LocalClusterOptions};
use understudy_operator::api::MatchDetails;
use understudy_protocol::program::ProgramSpec;

use super::proxied_match::{PORT_NUMBER, TIMEOUT};
use crate::harness::TestContext;

/// A cluster with one gateway.
pub struct GatewayCluster {
    pub testbed: Testbed,
    pub context: TestContext,
    cluster: LocalCluster,
}

impl GatewayCluster {
    pub async fn start_cluster(context: TestContext, host_count: usize) -> Self {
        let options = TestbedOptions {
            cluster: LocalClusterOptions {
                gateway_count: 1,
                ..LocalClusterOptions::new(host_count)
            },
            log_directory: context.environment.log_directory.clone(),
            ..TestbedOptions::default()
        };
        let testbed = context.environment.start_testbed(options).await.unwrap();
        let executable = &context.environment.executables.understudy;
        let cluster = LocalCluster::new(executable, testbed.get_directory()).unwrap();
        Self { testbed, context, cluster }
    }

    pub fn create_command(&self, arguments: &str) -> Command {
        self.context.create_operator_command(&self.testbed, arguments)
    }

    /// Returns `match start` for `program` as the match `name`, with further `options`.
    pub fn create_start_command(
        &self,
        name: &str,
        options: &str,
        program: &ProgramSpec,
    ) -> Command {
        let mut command = self
            .create_command(&format!("match start --name {name} --tcp {PORT_NUMBER} {options}"));
        command.args(program.read_paths.iter().map(|path| format!("--read={path}")));
        command.arg("--").arg(&program.program).args(&program.arguments);
        command
    }

    pub async fn wait_for_details(
        &self,
        name: &str,
        condition: impl Fn(&MatchDetails) -> bool,
    ) -> MatchDetails {
        let check_details = async || {
            let details = self.testbed.get_client().get_match(name).await?;
            ensure!(condition(&details), "{details:#?}");
            Ok(details)
        };
        wait_until(check_details, TIMEOUT).await.unwrap()
    }

    /// Adds a second gateway.
    pub async fn add_gateway(&self) {
        let options = LocalClusterOptions {
            gateway_count: 2,
            is_attached: true,
            ..LocalClusterOptions::new(self.testbed.list_hosts().len())
        };
        self.cluster.start_processes(&options).await.unwrap();
    }

    pub fn signal_gateway(&self, name: &str, signal: Signal) {
        self.cluster.signal_host(name, signal).unwrap();
    }
}
