//! The pages that a match with `SpareMode::Pages` keeps on a third host, so that a copy to it is short.
//! They are no replica. The primary refreshes them, and tells its follower where they are.

use std::time::Duration;

use understudy_protocol::ids::Epoch;
use understudy_protocol::records::HostIdentity;
use understudy_protocol::replication::Notice;
use understudy_protocol::spare::SpareMode;
use understudy_protocol::time::HostTime;

use super::attempt::Attempt;
use super::host_choice::HostSearch;
use super::{Failure, Transfers};
use crate::detector::PeerHealth;
use crate::placement::planner::Replacement;
use crate::placement::{Purpose, Rank};
use crate::replica::advance_context::AdvanceContext;
use crate::replica::environment::{Action, Environment};
use crate::replica::{Completion, Replica, Role};
use crate::transfer::{MAX_REFRESH_INTERVAL, TransferKind};

/// The shortest interval between two passes.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(4);

/// The staging traffic that one match may cause: its size in this time, and at least the minimum. A
/// large match that waited longer would have more to send after a failure.
const REFRESH_TURNOVER_SECONDS: f64 = 64.0;
const MIN_REFRESH_BYTES_PER_SECOND: f64 = 512.0 * 1024.0;

/// A pass below this size costs more CPU than it saves time in a failover.
const MIN_USEFUL_REFRESH_BYTES: u64 = 64 << 10;

/// The interval between the searches for a host, and between the notices to the follower.
const SEARCH_INTERVAL: Duration = Duration::from_millis(300);

/// The time after which a whole pass to another host begins. It is cancelled if the failed one returns.
const REPLACEMENT_DELAY: Duration = Duration::from_millis(500);

/// Returns the time until the next pass, after one of `duration` that sent `changed_bytes` of a match
/// of `size_bytes`. A first pass has no `changed_bytes`.
fn compute_refresh_interval(
    changed_bytes: Option<u64>,
    size_bytes: u64,
    duration: Duration,
) -> Duration {
    match changed_bytes {
        // Its earliest pages are already as old as it was long.
        None => MIN_REFRESH_INTERVAL.saturating_sub(duration),
        Some(..MIN_USEFUL_REFRESH_BYTES) => MAX_REFRESH_INTERVAL,
        Some(changed_bytes) => {
            let bytes_per_second =
                (size_bytes as f64 / REFRESH_TURNOVER_SECONDS).max(MIN_REFRESH_BYTES_PER_SECOND);
            Duration::from_secs_f64(changed_bytes as f64 / bytes_per_second)
                .clamp(MIN_REFRESH_INTERVAL, MAX_REFRESH_INTERVAL)
        }
    }
}

#[derive(Debug, Default)]
pub(super) struct Staging {
    /// The host of the latest complete pass, or else of a former member. It keeps its pages until another has them.
    host: Option<HostIdentity>,
    /// Whether `host` is that of a former member, and has had no pass.
    is_presumed: bool,
    /// The host of the other member.
    peer_host: Option<HostIdentity>,
    /// Whether the pass in progress was started because `host` had failed.
    is_replacing_host: bool,
    /// Its predecessor, until that is told to drop its pages.
    replaced_host: Option<HostIdentity>,
    /// Since when the failure detector has reported `host`.
    failed_since: Option<HostTime>,
    /// Whether the latest pass to `host` has failed, so that its pages may be gone.
    has_failed_pass: bool,
    /// The `host` of the status.
    published_name: Option<String>,
    lacks_host: bool,
    refresh_at: HostTime,
    next_search_at: HostTime,
    next_notice_at: HostTime,
    /// An estimate of the size of the match.
    largest_pass_bytes: u64,
}

impl Staging {
    pub fn get_host(&self) -> Option<&HostIdentity> {
        self.host.as_ref()
    }

    pub fn record_pass(
        &mut self,
        now: HostTime,
        attempt: &Attempt,
        byte_count: u64,
        random: &mut fastrand::Rng,
    ) {
        let previous = self.host.replace(attempt.target.clone());
        // The first pass is the whole match, which says nothing about how fast it changes.
        let changed_bytes = (previous == self.host && !self.is_presumed).then_some(byte_count);
        self.replaced_host = previous.filter(|host| *host != attempt.target);
        self.is_presumed = false;
        self.largest_pass_bytes = byte_count.max(self.largest_pass_bytes);
        let duration = now - attempt.requested_at;
        let interval = compute_refresh_interval(changed_bytes, self.largest_pass_bytes, duration);
        self.refresh_at = now + interval.mul_f32(0.75 + random.f32() / 4.0);
        (self.failed_since, self.has_failed_pass, self.next_notice_at) = (None, false, now);
    }

    pub fn record_failure(&mut self, now: HostTime, failure: Failure) {
        self.has_failed_pass |= failure != Failure::HostFailed && now >= self.refresh_at;
        self.next_search_at = now + SEARCH_INTERVAL;
    }
}

impl Transfers {
    /// Returns the host with the staged pages, while it runs.
    pub(in crate::replica) fn get_staged_host(&self) -> Option<&HostIdentity> {
        self.staging
            .host
            .as_ref()
            .filter(|_| self.staging.failed_since.is_none() && !self.staging.is_presumed)
    }

    /// Handles the notice of the primary that `host` has the staged pages.
    pub(in crate::replica) fn handle_staged_pages(&mut self, now: HostTime, host: HostIdentity) {
        (self.staging.host, self.staging.is_presumed, self.staging.refresh_at) =
            (Some(host), false, now);
    }
}

impl Replica {
    /// Returns the host with the staged pages of the match, while it runs.
    pub fn get_staged_host(&self) -> Option<&HostIdentity> {
        self.transfers.get_staged_host()
    }

    fn should_stage_pages(&self) -> bool {
        self.execution.metadata.spare_mode == SpareMode::Pages
            && self.execution.metadata.status.exit_status.is_none()
    }

    /// Returns false while the match lacks its first pass, and a host could take that.
    pub(in crate::replica) fn is_staging_settled(&self) -> bool {
        let staging = &self.transfers.staging;
        !self.should_stage_pages() || self.get_staged_host().is_some() || staging.lacks_host
    }

    pub(super) fn advance_staging<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        if !self.should_stage_pages() {
            return;
        }
        self.check_staged_host(context);
        if self.get_role() != Role::Primary || self.get_epoch() == Epoch(0) || !self.has_process() {
            let transfers = &mut self.transfers;
            if transfers.attempt.as_ref().is_some_and(|attempt| attempt.copy_id.is_none()) {
                transfers.cancel_attempt(context.now, context.environment);
            }
            return;
        }
        self.publish_staged_host(context);
        let transfers = &mut self.transfers;
        if transfers.staging.is_replacing_host
            && transfers.staging.failed_since.is_none()
            && let Some(host) = &transfers.staging.host
            && let Some(attempt) = transfers.attempt.as_ref()
            && attempt.copy_id.is_none()
            && attempt.target != *host
        {
            transfers.cancel_attempt(context.now, context.environment);
            transfers.staging.next_search_at = context.now;
        }
        if self.transfers.attempt.is_none()
            && self.is_protected()
            && context.is_due(self.transfers.staging.next_search_at)
        {
            self.transfers.staging.next_search_at = context.now + SEARCH_INTERVAL;
            if let Some(host) = self.choose_pass_host(context) {
                self.start_attempt(context, &host, TransferKind::Staging, None);
            }
        }
    }

    /// Forgets pages that a replica has taken over, or that their host has lost.
    fn check_staged_host<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let staging = &mut self.transfers.staging;
        if let Some(host) = staging.replaced_host.take() {
            context.environment.perform_action(Action::DropPages(host));
        }
        let members = &self.node.get_configuration().members;
        let own_host = &self.node.get_identity().host;
        if let Some(peer) = members.iter().find(|member| member.host != *own_host)
            && staging.peer_host.as_ref() != Some(&peer.host)
        {
            let former_host = (staging.peer_host.replace(peer.host.clone())).filter(|it| {
                !context.environment.is_isolated(it.agent, self.descriptor.arbiter_shard)
            });
            if former_host.is_some() && staging.host.as_ref().is_none_or(|it| *it == peer.host) {
                (staging.host, staging.is_presumed) = (former_host, true);
                (staging.refresh_at, staging.next_notice_at) = (context.now, context.now);
            }
        }
        let Some(host) = &staging.host else { return };
        let has_failed = context.environment.get_health(host.agent) == PeerHealth::Failed;
        if has_failed {
            // Its silence explains a transfer that has stalled before the verdict.
            self.transfers.hosts.forget_failure(host.agent);
        }
        staging.failed_since = has_failed.then(|| staging.failed_since.unwrap_or(context.now));
        if staging.has_failed_pass
            || context.environment.is_draining(host.agent)
            || *host == *own_host
            || members.iter().any(|member| member.host.name == host.name)
        {
            (staging.host, staging.failed_since, staging.has_failed_pass) = (None, None, false);
        }
    }

    fn publish_staged_host<E: Environment>(&mut self, context: &mut AdvanceContext<'_, E>) {
        let name = self.transfers.get_staged_host().map(|host| &host.name);
        if name != self.transfers.staging.published_name.as_ref() {
            self.transfers.staging.published_name = name.cloned();
            self.is_status_stale = true;
        }
        let staging = &mut self.transfers.staging;
        if let Some(host) = staging.host.as_ref().filter(|_| context.now >= staging.next_notice_at)
        {
            let notice = Notice::StagedPages(Box::new(host.clone()));
            staging.next_notice_at = context.now + SEARCH_INTERVAL;
            self.send_notice(context.environment, notice);
        }
    }

    /// Returns the target of the pass that is due: a first host, a less crowded one, or the present one.
    fn choose_pass_host<E: Environment>(
        &mut self,
        context: &mut AdvanceContext<'_, E>,
    ) -> Option<HostIdentity> {
        let (now, transfers) = (context.now, &mut self.transfers);
        let members = &self.node.get_configuration().members;
        let staying_hosts: &Vec<_> = &members.iter().map(|member| &member.host).collect();
        let replicas = self.node.list_peers().chain([self.node.get_identity()]);
        let excluded_hosts: &Vec<_> =
            &replicas.map(|it| &it.host).chain(transfers.staging.get_host()).collect();
        let is_isolated = (transfers.staging.get_host()).is_some_and(|it| {
            context.environment.is_isolated(it.agent, self.descriptor.arbiter_shard)
        });
        let mut choose_host = |purpose| {
            let descriptor = &self.descriptor;
            let search = HostSearch { descriptor, purpose, staying_hosts, excluded_hosts };
            transfers.hosts.choose_host(now, context.environment, &search)
        };
        let staging = &transfers.staging;
        let host = match (&staging.host, staging.failed_since) {
            (Some(_), Some(since)) if now - since < REPLACEMENT_DELAY => return None,
            (Some(_), None) if now < staging.refresh_at && !is_isolated => return None,
            // A learner there is about to become a member, or to retire.
            (Some(host), None) if self.node.list_peers().any(|peer| peer.host == *host) => {
                return None;
            }
            (Some(host), None) => Some(Replacement::new(Rank::Spare, host, staying_hosts))
                .and_then(|it| if is_isolated { Some(it) } else { it.require_improvement() })
                .and_then(|replacement| choose_host(Purpose::Replacement(replacement)))
                .or_else(|| (now >= staging.refresh_at).then(|| host.clone())),
            _ => choose_host(Purpose::Spare),
        };
        transfers.staging.lacks_host = host.is_none();
        transfers.staging.is_replacing_host = transfers.staging.failed_since.is_some();
        host
    }

    /// Frees the staged pages of a match that is over.
    pub(super) fn end_staging(&mut self, environment: &mut impl Environment) {
        if self.completion != Some(Completion::Retired)
            && let Some(host) = self.transfers.staging.host.take()
        {
            environment.perform_action(Action::DropPages(host));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refreshes_at_once_after_a_long_first_pass() {
        let duration = Duration::from_secs(6);
        assert_eq!(compute_refresh_interval(None, 1 << 30, duration), Duration::ZERO);
        assert_eq!(
            compute_refresh_interval(Some(1 << 20), 1 << 30, duration),
            MIN_REFRESH_INTERVAL
        );
    }

    #[test]
    fn refreshes_seldom_after_a_very_small_or_a_very_large_pass() {
        let cases =
            [(None, 4), (Some(16), 16), (Some(64), 4), (Some(4_096), 8), (Some(32_768), 16)];
        for (changed_kibibytes, expected_seconds) in cases {
            let interval = compute_refresh_interval(
                changed_kibibytes.map(|size| size << 10),
                32 << 20,
                Duration::ZERO,
            );
            assert_eq!(interval.as_secs(), expected_seconds, "{changed_kibibytes:?} KiB");
        }
    }
}
