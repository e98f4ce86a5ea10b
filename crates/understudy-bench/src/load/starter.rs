//! Starts and removes matches through the operator API.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::process::Command;
use tokio::time::{Instant, sleep};
use understudy_operator::api::{ErrorCode, IssueTokensRequest, MatchInfo};
use understudy_operator::config::CONFIG_VARIABLE;
use understudy_operator::{AdminConfig, ApiClient, ClientError};
use understudy_protocol::ids::Epoch;

use super::plan::MatchPlan;
use crate::bots::Target;
use crate::recording::Members;
use crate::testbed::child::ChildProcess;
use crate::testbed::{Executables, SETTLE_TIMEOUT, Testbed};

/// The number of API calls in flight.
pub(super) const API_CONCURRENCY: usize = 16;
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
const TOKEN_LIFETIME_SECONDS: u32 = 24 * 3600;
/// A bot that joins again may still have sessions that have not timed out.
const SESSION_LIMIT: u32 = 16;

/// The means to start matches on a cluster.
#[derive(Clone)]
pub struct MatchStarter {
    client: ApiClient,
    admin_config_path: PathBuf,
    executables: Executables,
}

/// A running match, with a token for each of its bots.
pub struct StartedMatch {
    pub(super) plan: MatchPlan,
    pub(super) epoch: u64,
    pub(super) members: Option<Members>,
    pub(super) targets: Vec<Target>,
}

impl MatchStarter {
    /// Refers to the cluster of `admin_config_path`. `executables.arena` is a path on its hosts.
    pub fn connect_cluster(admin_config_path: PathBuf, executables: Executables) -> Result<Self> {
        Ok(Self {
            client: ApiClient::new(&AdminConfig::load_file(&admin_config_path)?)?,
            admin_config_path,
            executables,
        })
    }

    /// Refers to the cluster of `testbed`.
    pub fn connect_testbed(testbed: &Testbed) -> Result<Self> {
        Self::connect_cluster(testbed.get_admin_config_path(), testbed.get_executables().clone())
    }

    /// Returns the client of the cluster.
    pub fn get_client(&self) -> &ApiClient {
        &self.client
    }

    /// Returns a starter whose calls go to the agent at `api_address` while it answers.
    #[must_use]
    pub fn prefer_agent(&self, api_address: SocketAddr) -> Self {
        Self { client: self.client.prefer_agent(api_address), ..self.clone() }
    }

    /// Starts the match of `plan`, or finds it running.
    pub async fn start_program(&self, plan: &MatchPlan) -> Result<MatchInfo> {
        let request = plan.create_request(&self.executables.arena);
        let info = retry_call(async || self.client.start_match(&request).await).await;
        info.with_context(|| format!("start match {}", plan.name))
    }

    /// Starts the match of `plan`, or finds it running, and obtains its tokens.
    pub async fn start_match(&self, plan: &MatchPlan) -> Result<StartedMatch> {
        let info = self.start_program(plan).await?;
        let request = IssueTokensRequest {
            count: plan.workload.player_count as u32,
            session_limit: SESSION_LIMIT,
            lifetime_seconds: TOKEN_LIFETIME_SECONDS,
            ..IssueTokensRequest::default()
        };
        let tokens = match retry_call(async || self.client.issue_tokens(&plan.name, &request).await)
            .await
        {
            // The match has already ended.
            Err(error)
                if plan.tick_limit.is_some() && error.get_code() == Some(ErrorCode::Conflict) =>
            {
                Vec::new()
            }
            result => result.with_context(|| format!("issue tokens for match {}", plan.name))?,
        };
        let targets = tokens
            .iter()
            .map(|token| Ok(Target::Token(Arc::new(token.parse()?))))
            .collect::<Result<_>>()?;
        let members = (info.primary.zip(info.backup))
            .map(|hosts| Members { epoch: Epoch(info.epoch), hosts: hosts.into() });
        Ok(StartedMatch { plan: plan.clone(), epoch: info.epoch, members, targets })
    }

    /// Ends the matches `names`, and removes their records.
    pub async fn remove_matches(&self, names: impl IntoIterator<Item = &str>) -> Result<()> {
        let remove_match = async |name: &str| {
            self.stop_match(name).await?;
            self.remove_record(name).await
        };
        stream::iter(names).map(remove_match).buffer_unordered(API_CONCURRENCY).try_collect().await
    }

    /// Ends the match `name`.
    pub async fn stop_match(&self, name: &str) -> Result<()> {
        let result = retry_call(async || self.client.stop_match(name, STOP_TIMEOUT).await).await;
        result.map(drop).with_context(|| format!("stop match {name}"))
    }

    /// Removes the record of the ended match `name`.
    pub async fn remove_record(&self, name: &str) -> Result<()> {
        match retry_call(async || self.client.remove_match(name).await).await {
            // An attempt whose answer was lost has removed it.
            Err(error) if error.get_code() == Some(ErrorCode::NotFound) => Ok(()),
            result => result.with_context(|| format!("remove match {name}")),
        }
    }

    /// Starts a proxy for the matches `names`, and returns its listen address for each.
    pub async fn start_proxy(&self, names: &[&str]) -> Result<(ChildProcess, Vec<SocketAddr>)> {
        // A loopback address of its own keeps other sockets from taking these ports meanwhile.
        let ip = Ipv4Addr::from(fastrand::u32(0x7f01_0000..0x7fff_0000));
        let sockets =
            names.iter().map(|_| UdpSocket::bind((ip, 0))).collect::<Result<Vec<_>, _>>()?;
        let addresses =
            sockets.into_iter().map(|socket| socket.local_addr()).collect::<Result<Vec<_>, _>>()?;
        let mut command = Command::new(&self.executables.understudy);
        command.arg("proxy").env(CONFIG_VARIABLE, &self.admin_config_path);
        command
            .args(names.iter().zip(&addresses).map(|(name, address)| format!("{name}={address}")));
        Ok((ChildProcess::start_server(&mut command, "ready").await?.0, addresses))
    }
}

/// Repeats `call` while it fails for a reason that the end of a fault removes.
pub async fn retry_call<T>(
    call: impl AsyncFn() -> Result<T, ClientError>,
) -> Result<T, ClientError> {
    let deadline = Instant::now() + SETTLE_TIMEOUT;
    loop {
        let result = call().await;
        let is_transient = result.as_ref().is_err_and(ClientError::is_transient);
        if !is_transient || Instant::now() > deadline {
            return result;
        }
        sleep(RETRY_INTERVAL).await;
    }
}
