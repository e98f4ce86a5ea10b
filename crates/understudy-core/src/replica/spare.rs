//! The policy for the spare: a copy of the pages of a match on a third rack, which never runs.

use std::time::Duration;

use understudy_protocol::ids::AgentId;
use understudy_protocol::peer::SpareLocation;
use understudy_protocol::records::HostIdentity;
use understudy_protocol::time::HostTime;

use super::environment::{Action, Environment};
use super::seeding::exclude_agent;
use super::turn::Turn;
use super::{Replica, Role};
use crate::detector::PeerHealth;
use crate::placement::{PlacementRequest, Purpose};
use crate::session::Route;

/// The shortest interval between staging passes.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_secs(4);

/// The longest interval between staging passes. A host drops a spare after several times this.
pub const MAX_REFRESH_INTERVAL: Duration = Duration::from_secs(16);

/// The staging traffic that one match may cause within those bounds: its size in this time, and at
/// least the minimum. A large match that waited longer would have more to send after a failure.
const REFRESH_TURNOVER_SECONDS: f64 = 64.0;
const MIN_REFRESH_BYTES_PER_SECOND: f64 = 512.0 * 1024.0;

/// A pass below this size costs more CPU than it saves time in a failover.
const MIN_USEFUL_REFRESH_BYTES: u64 = 64 << 10;

/// The delay between a failover and restaging, which leaves the links to the matches that still seed.
const RESTAGING_DELAY: Duration = Duration::from_millis(300);

/// The delay before placement is asked again after it found no host.
const PLACEMENT_RETRY_DELAY: Duration = Duration::from_millis(500);

/// The time for which a primary remembers a former host. Its agent keeps the pages for longer.
pub const FORMER_HOST_LIFETIME: Duration = Duration::from_secs(15);

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the time until the next pass, after one that sent `changed_bytes` of a match of `size_bytes`.
fn compute_refresh_interval(changed_bytes: Option<u64>, size_bytes: u64) -> Duration {
    match changed_bytes {
        None => MIN_REFRESH_INTERVAL,
        Some(..MIN_USEFUL_REFRESH_BYTES) => MAX_REFRESH_INTERVAL,
        Some(changed_bytes) => {
            let bytes_per_second =
                (size_bytes as f64 / REFRESH_TURNOVER_SECONDS).max(MIN_REFRESH_BYTES_PER_SECOND);
            Duration::from_secs_f64(changed_bytes as f64 / bytes_per_second)
                .clamp(MIN_REFRESH_INTERVAL, MAX_REFRESH_INTERVAL)
        }
    }
}

/// A host that holds most pages of the match: that of a retired member, or of a spare that was
/// replaced only because its host had failed.
#[derive(Debug)]
struct FormerHost {
    host: HostIdentity,
    expires_at: HostTime,
}

#[derive(Debug, Default)]
pub(super) struct SpareState {
    pub location: Option<SpareLocation>,
    is_staging: bool,
    /// Since when the host of the spare has counted as failed.
    failed_since: Option<HostTime>,
    pass_started_at: HostTime,
    next_pass_at: HostTime,
    /// An estimate of the size of the match.
    largest_pass_bytes: u64,
    /// Whether the spare holds most pages even while it is not staged.
    is_reused: bool,
    /// The latest first. A further one replaces the oldest, whose pages then expire.
    former_hosts: [Option<FormerHost>; 2],
    excluded_agents: Vec<AgentId>,
    /// Whether the latest placement found no host.
    pub is_unplaceable: bool,
    next_announcement_at: HostTime,
}

impl SpareState {
    pub fn get_summary(&self) -> Option<(AgentId, bool)> {
        self.location.as_ref().map(|spare| (spare.host.agent, spare.is_staged))
    }

    /// Returns the spare if a failover could use it now.
    pub fn get_ready_spare(&self) -> Option<&SpareLocation> {
        self.location.as_ref().filter(|spare| spare.is_staged && self.failed_since.is_none())
    }

    /// Returns whether the backup may be told of the spare again, and if so restarts the interval.
    pub fn is_announcement_due<E>(&mut self, turn: &mut Turn<'_, E>) -> bool {
        let is_due = turn.is_due(self.next_announcement_at);
        if is_due {
            self.next_announcement_at = turn.now + ANNOUNCEMENT_INTERVAL;
        }
        is_due
    }

    pub fn cancel_staging(&mut self, environment: &mut impl Environment) {
        if std::mem::take(&mut self.is_staging) {
            environment.perform_action(Action::CancelStaging);
        }
    }

    fn take_host(&mut self, environment: &mut impl Environment) -> Option<HostIdentity> {
        self.cancel_staging(environment);
        self.is_reused = false;
        self.location.take().map(|spare| spare.host)
    }

    fn drop_spare(&mut self, environment: &mut impl Environment) {
        if let Some(host) = self.take_host(environment) {
            environment.perform_action(Action::DropSpare(host));
        }
    }

    /// Frees the spare and the pages on the former hosts.
    pub fn drop_all_spares(&mut self, environment: &mut impl Environment) {
        self.drop_spare(environment);
        for former in self.former_hosts.iter_mut().filter_map(Option::take) {
            environment.perform_action(Action::DropSpare(former.host));
        }
    }

    /// Returns whether a transfer to the spare is expected to send only the changed pages.
    pub fn has_most_pages(&self) -> bool {
        self.location.as_ref().is_some_and(|spare| spare.is_staged || self.is_reused)
    }

    fn add_former_host(&mut self, now: HostTime, host: HostIdentity) {
        self.remove_former_host(host.agent);
        let [latest, oldest] = &mut self.former_hosts;
        let former = FormerHost { host, expires_at: now + FORMER_HOST_LIFETIME };
        *oldest = latest.replace(former).or(oldest.take());
    }

    pub fn is_former_host(&self, agent: AgentId) -> bool {
        self.former_hosts.iter().flatten().any(|former| former.host.agent == agent)
    }

    fn remove_former_host(&mut self, agent: AgentId) -> Option<FormerHost> {
        let mut entries = self.former_hosts.iter_mut();
        entries.find_map(|entry| entry.take_if(|former| former.host.agent == agent))
    }

    /// Returns the latest former host that is alive, is not cordoned and satisfies `is_allowed`.
    pub fn find_former_host(
        &self,
        environment: &impl Environment,
        is_allowed: impl Fn(&HostIdentity) -> bool,
    ) -> Option<&HostIdentity> {
        self.former_hosts.iter().flatten().map(|former| &former.host).find(|host| {
            environment.get_health(host.agent) == PeerHealth::Alive
                && !environment.is_cordoned(host.agent)
                && is_allowed(host)
        })
    }

    /// Forgets the former hosts that have expired, and frees the pages that a ready spare has made
    /// redundant. A failed host gets no `DropSpare`, which could arrive after it is chosen again.
    fn release_former_hosts<E: Environment>(&mut self, turn: &mut Turn<'_, E>) {
        let is_redundant = self.get_ready_spare().is_some();
        for entry in &mut self.former_hosts {
            let Some(former) = entry else { continue };
            let is_alive = turn.environment.get_health(former.host.agent) == PeerHealth::Alive;
            if turn.is_due(former.expires_at) || (is_redundant && is_alive) {
                if is_alive {
                    turn.environment.perform_action(Action::DropSpare(former.host.clone()));
                }
                *entry = None;
            }
        }
    }
}

impl Replica {
    /// Starts the spare policy of a new epoch.
    pub(super) fn reset_spare<E: Environment>(
        &mut self,
        turn: &mut Turn<'_, E>,
        retired_host: Option<HostIdentity>,
    ) {
        let backup_host = self.peer.as_ref().map(|peer| &peer.member.host);
        self.spare
            .location
            .take_if(|spare| backup_host.is_some_and(|host| host.agent == spare.host.agent));
        let racks = [Some(&self.identity.host.rack), backup_host.map(|host| &host.rack)];
        if self.spare.location.as_ref().is_some_and(|spare| racks.contains(&Some(&spare.host.rack)))
        {
            self.spare.drop_spare(turn.environment);
        }
        self.spare.is_reused &= self.spare.location.is_some();
        if let Some(host) = retired_host {
            self.spare.add_former_host(turn.now, host);
        }
        if let Some(host) = backup_host {
            self.spare.remove_former_host(host.agent);
        }
        self.spare.next_pass_at =
            if self.epoch.0 > 1 { turn.now + RESTAGING_DELAY } else { turn.now };
        self.spare.is_unplaceable = false;
        self.update_route();
    }

    pub(super) fn handle_spare_staged(
        &mut self,
        now: HostTime,
        agent: AgentId,
        byte_count: Option<u64>,
    ) {
        let state = &mut self.spare;
        let Some(spare) =
            state.location.as_mut().filter(|spare| state.is_staging && spare.host.agent == agent)
        else {
            return;
        };
        state.is_staging = false;
        let Some(byte_count) = byte_count else {
            // A seeding on a false suspicion displaces a refresh and leaves the pages, so the host
            // gets a second pass.
            if std::mem::take(&mut spare.is_staged) {
                state.is_reused = true;
                state.next_pass_at = now + RESTAGING_DELAY;
                self.is_status_stale = true;
            } else {
                exclude_agent(&mut state.excluded_agents, agent);
            }
            return;
        };
        // The first pass is the whole match, which says nothing about how fast it changes.
        let changed_bytes = spare.is_staged.then_some(byte_count);
        state.largest_pass_bytes = state.largest_pass_bytes.max(byte_count);
        let interval = compute_refresh_interval(changed_bytes, state.largest_pass_bytes);
        // The earliest pages of a first pass are as old as the pass is long.
        let interval_start = if spare.is_staged { now } else { state.pass_started_at };
        state.next_pass_at = interval_start + interval.mul_f32(0.75 + self.random.f32() / 4.0);
        state.excluded_agents.clear();
        if !std::mem::replace(&mut spare.is_staged, true) {
            state.next_announcement_at = now;
            self.is_status_stale = true;
        }
    }

    /// Replaces an unusable spare, and starts the staging pass that is due.
    pub(super) fn maintain_spare<E: Environment>(&mut self, turn: &mut Turn<'_, E>) {
        if self.role != Role::Primary
            || self.backup.is_none()
            || self.reconfiguration.is_blocking_staging()
            || self.is_fenced()
            || self.execution.facts.status.exit_status.is_some()
        {
            return;
        }
        // A host that was only paused keeps its spare if it answers before restaging would start.
        let has_failed = self.spare.location.as_ref().is_some_and(|spare| {
            turn.environment.get_health(spare.host.agent) == PeerHealth::Failed
        });
        if has_failed != self.spare.failed_since.is_some() {
            self.spare.failed_since = has_failed.then_some(turn.now);
            self.is_status_stale = true;
        }
        if self.spare.failed_since.is_some_and(|since| !turn.is_due(since + RESTAGING_DELAY)) {
            return;
        }
        if self
            .spare
            .location
            .as_ref()
            .is_some_and(|spare| !self.is_usable_spare_host(turn.environment, &spare.host))
        {
            if has_failed && self.spare.has_most_pages() {
                let host = self.spare.take_host(turn.environment).expect("the spare has a host");
                self.spare.add_former_host(turn.now, host);
            }
            self.spare.drop_spare(turn.environment);
            self.spare.next_pass_at =
                self.spare.failed_since.take().unwrap_or(turn.now) + RESTAGING_DELAY;
            self.is_status_stale = true;
            self.update_route();
        }
        self.spare.release_former_hosts(turn);
        self.move_spare_to_former_host(turn.environment);
        if self.spare.is_staging || !turn.is_due(self.spare.next_pass_at) {
            return;
        }
        if self.spare.location.is_none() {
            self.spare.location = self
                .choose_spare_host(turn.environment)
                .map(|host| SpareLocation { host, is_staged: false });
            self.spare.is_unplaceable = self.spare.location.is_none();
            if let Some((agent, _)) = self.spare.get_summary() {
                self.spare.is_reused = self.spare.remove_former_host(agent).is_some();
            }
            self.update_route();
        }
        let Some(spare) = &self.spare.location else {
            self.spare.excluded_agents.clear();
            self.spare.next_pass_at = turn.now + PLACEMENT_RETRY_DELAY;
            return turn.wake_at(self.spare.next_pass_at);
        };
        self.spare.is_staging = true;
        self.spare.pass_started_at = turn.now;
        turn.environment.perform_action(Action::StageSpare {
            target: spare.host.clone(),
            prerequisites: self.execution.facts.get_prerequisites(),
            is_first_pass: !spare.is_staged,
            is_incremental: self.spare.has_most_pages(),
        });
    }

    /// Replaces a spare that is missing, or needs the whole match, with a former host that is alive.
    fn move_spare_to_former_host(&mut self, environment: &mut impl Environment) {
        let Some(peer) = self.peer.as_ref().filter(|_| !self.spare.has_most_pages()) else {
            return;
        };
        let is_in_third_rack = |host: &HostIdentity| {
            host.rack != self.identity.host.rack && host.rack != peer.member.host.rack
        };
        let has_no_third_rack =
            self.spare.location.as_ref().is_some_and(|spare| !is_in_third_rack(&spare.host));
        let former_host = self.spare.find_former_host(environment, |host| {
            (has_no_third_rack || is_in_third_rack(host))
                && !self.spare.excluded_agents.contains(&host.agent)
        });
        let Some(host) = former_host.cloned() else { return };
        self.spare.remove_former_host(host.agent);
        self.spare.drop_spare(environment);
        self.spare.location = Some(SpareLocation { host, is_staged: false });
        self.spare.is_reused = true;
        self.spare.is_unplaceable = false;
        self.update_route();
    }

    fn is_usable_spare_host(&self, environment: &impl Environment, host: &HostIdentity) -> bool {
        environment.get_health(host.agent) != PeerHealth::Failed
            && !environment.is_cordoned(host.agent)
            && !self.spare.excluded_agents.contains(&host.agent)
    }

    fn choose_spare_host(&self, environment: &mut impl Environment) -> Option<HostIdentity> {
        let member_hosts = [&self.identity.host, &self.peer.as_ref()?.member.host];
        environment.choose_host(&PlacementRequest {
            purpose: Purpose::Spare,
            memory_bytes: self.descriptor.memory_request_bytes,
            avoid_racks: member_hosts.map(|host| host.rack.clone()).into(),
            exclude_agents: member_hosts
                .iter()
                .map(|host| host.agent)
                .chain(self.spare.excluded_agents.clone())
                .collect(),
        })
    }

    /// Tells the players where the replicas are.
    fn update_route(&mut self) {
        if let Some(peer) = &self.peer {
            self.sessions.set_route(Route {
                epoch: self.epoch,
                primary: self.identity.host.player_address,
                backup: peer.member.host.player_address,
                spare: self.spare.location.as_ref().map(|spare| spare.host.player_address),
            });
        }
    }

    /// Returns the hosts whose health this replica asks for.
    pub fn list_watched_hosts(&self) -> [Option<&HostIdentity>; 5] {
        let get_former_host =
            |index: usize| self.spare.former_hosts[index].as_ref().map(|former| &former.host);
        [
            self.peer.as_ref().map(|peer| &peer.member.host),
            self.reconfiguration.candidate.as_ref().map(|candidate| &candidate.member.host),
            self.spare.location.as_ref().map(|spare| &spare.host),
            get_former_host(0),
            get_former_host(1),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refreshes_seldom_after_a_very_small_or_a_very_large_pass() {
        let cases =
            [(None, 4), (Some(16), 16), (Some(64), 4), (Some(4_096), 8), (Some(32_768), 16)];
        for (changed_kibibytes, expected_seconds) in cases {
            let interval =
                compute_refresh_interval(changed_kibibytes.map(|size| size << 10), 32 << 20);
            assert_eq!(interval.as_secs(), expected_seconds, "{changed_kibibytes:?} KiB");
        }
    }
}
