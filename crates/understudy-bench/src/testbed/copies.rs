//! Waits until the matches of a testbed have their copies.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use understudy_operator::api::{MatchInfo, MatchState};

use super::{SETTLE_TIMEOUT, Testbed};
use crate::wait::wait_until;

/// The members that must hold an output, if a match has as many.
const COMMIT_SIZE: usize = 3;

/// A busy host takes no fourth copy, so a run continues without it after this time.
const FOURTH_COPY_TIMEOUT: Duration = Duration::from_secs(15);

/// Returns the hosts of the members of a match, the primary first. An agent of release 0.2.0 reports
/// only the first three.
pub fn list_member_hosts(info: &MatchInfo) -> Vec<&String> {
    match info.members.is_empty() {
        true => [&info.primary, &info.backup, &info.spare].into_iter().flatten().collect(),
        false => info.members.iter().collect(),
    }
}

/// Returns the hosts of the members, and that of the staged pages.
fn list_copy_hosts(info: &MatchInfo) -> BTreeSet<&String> {
    list_member_hosts(info).into_iter().chain(&info.spare).collect()
}

impl Testbed {
    /// Waits until each running match has a commit quorum on hosts that are up.
    pub async fn wait_until_protected(&self) -> Result<Vec<MatchInfo>> {
        self.wait_for_matches(|info| {
            let hosts = list_member_hosts(info);
            // In release 0.2.0, which reports no `copy_count`, only the first two count.
            let hosts =
                &hosts[..hosts.len().min(if info.copy_count == 0 { 2 } else { usize::MAX })];
            let live_count = hosts.iter().filter(|name| self.is_host_live(name)).count();
            info.primary.as_ref().is_some_and(|name| self.is_host_live(name))
                && live_count >= hosts.len().clamp(2, COMMIT_SIZE)
        })
        .await
    }

    /// Waits until each running match lists only hosts that are up, and has three copies if three racks are.
    pub async fn wait_until_settled(&self) -> Result<Vec<MatchInfo>> {
        let copy_count = self.count_live_racks().clamp(2, COMMIT_SIZE);
        self.wait_for_matches(|info| {
            let hosts = list_copy_hosts(info);
            hosts.len() >= copy_count && hosts.iter().all(|name| self.is_host_live(name))
        })
        .await
    }

    /// Like [`Self::wait_until_settled`], and waits a limited time for the fourth copies. Returns the
    /// matches, and the number of those that still lack one.
    pub async fn wait_until_complete(&self) -> Result<(Vec<MatchInfo>, usize)> {
        self.wait_until_settled().await?;
        let deadline = tokio::time::Instant::now() + FOURTH_COPY_TIMEOUT;
        let count_incomplete = async || {
            let matches = match self.wait_until_settled().await {
                Ok(matches) => matches,
                Err(error) => return Ok(Err(error)),
            };
            let is_incomplete = |info: &&MatchInfo| {
                info.members.len() < self.count_live_racks().min(info.copy_count.into())
            };
            let count = matches.iter().filter(is_incomplete).count();
            ensure!(count == 0 || tokio::time::Instant::now() >= deadline, "{count} lack a member");
            Ok(Ok((matches, count)))
        };
        wait_until(count_incomplete, FOURTH_COPY_TIMEOUT + SETTLE_TIMEOUT).await?
    }

    fn is_host_live(&self, name: &str) -> bool {
        self.list_live_hosts().any(|host| host.name == name)
    }

    fn count_live_racks(&self) -> usize {
        self.list_live_hosts().map(|host| &host.rack).collect::<BTreeSet<_>>().len()
    }

    /// Waits until each running match is protected and satisfies `has_copies`.
    async fn wait_for_matches(
        &self,
        has_copies: impl Fn(&MatchInfo) -> bool,
    ) -> Result<Vec<MatchInfo>> {
        // The outer result ends the wait, and the inner one is the outcome.
        let check_matches = async || {
            if let Err(error) = self.check_agents() {
                return Ok(Err(error));
            }
            let mut matches = self.client.list_matches().await?;
            let is_lost =
                |info: &&MatchInfo| info.state == MatchState::Lost && info.ended_at.is_some();
            if let Some(lost) = matches.iter().find(is_lost) {
                return Ok(Err(anyhow!("match {} is lost", lost.name)));
            }
            matches.retain(|info| info.state != MatchState::Ended);
            for info @ MatchInfo { name, state, epoch, spare, .. } in &matches {
                ensure!(
                    *state == MatchState::Protected && has_copies(info),
                    "match {name} is {state} in epoch {epoch}, with members {:?} and spare {spare:?}",
                    list_member_hosts(info)
                );
            }
            Ok(Ok(matches))
        };
        wait_until(check_matches, SETTLE_TIMEOUT).await.context("the cluster did not settle")?
    }
}
