//! Advice to move one replica from this host to a less loaded partner.

use std::time::Duration;

use understudy_protocol::ids::AgentId;
use understudy_protocol::records::{HostIdentity, HostLoad};
use understudy_protocol::time::HostTime;

use super::choice::sample_host;
use super::host::{Host, count_replicas};
use super::{Placement, Purpose};

/// No advice is given for this long after the start or after a failure in the cell, so that
/// rebalancing does not compete with repairs and restaging.
pub(super) const SETTLING_TIME: Duration = Duration::from_secs(30);

/// The mean interval between two moves from one host.
const MEAN_MOVE_INTERVAL_MILLISECONDS: u64 = 2000;

/// A host within this fraction of the mean of its cell is balanced.
const TOLERANCE: f64 = 0.05;

/// The smallest difference between two hosts, in replicas, that is worth the freeze of a move.
const MIN_REPLICA_DIFFERENCE: f64 = 4.0;

/// One move. The caller ignores the advice if none of its matches fits.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum RebalanceAdvice {
    /// Hand a primary over to its backup, which then seeds a new backup on `target`.
    ShedPrimary {
        /// Agents with too few primaries, outside the rack of `target`. The backup of the match must
        /// be on one of them.
        successors: Vec<AgentId>,
        /// The host for the new backup.
        target: HostIdentity,
    },
    /// Have a backup on this host, whose primary is outside the rack of `target`, replaced.
    ShedBackup {
        /// The host for the new backup.
        target: HostIdentity,
    },
}

impl Placement {
    /// Returns the move that this host should make now, if any. It limits its own rate, so it may be
    /// called at any interval.
    pub fn advise_rebalance(&mut self, now: HostTime) -> Option<RebalanceAdvice> {
        if now < self.next_rebalance_at {
            return None;
        }
        let mut random = self.random.fork();
        let interval = MEAN_MOVE_INTERVAL_MILLISECONDS;
        self.next_rebalance_at =
            now + Duration::from_millis(random.u64(interval / 2..interval * 3 / 2));

        let prefers_primary = random.bool();
        let local_host = self.get_local_host();
        let partners: Vec<_> = (self.list_partner_hosts())
            .filter(|host| host.is_heard() && !host.is_cordoned() && !host.is_avoided(now))
            .collect();
        let local_load = local_host.get_reported_load();
        let replica_count = count_replicas(local_load) + u64::from(local_load.spare_count);
        let mean_memory_bytes = local_load.memory_bytes / replica_count.max(1);
        let mut choose_target = |hosts: &[&Host]| {
            let mut hosts = hosts.to_vec();
            hosts.retain(|host| {
                host.has_room(host.get_expected_load(), Purpose::Backup, mean_memory_bytes)
            });
            sample_host(&mut random, &hosts, Purpose::Backup)
                .map(|host| host.record.identity.clone())
        };

        let successors = list_recipients(local_host, &partners, |load| load.primary_count.into());
        let targets = list_recipients(local_host, &partners, count_replicas);
        // A host that has just joined holds no backup that could succeed a primary, so the two
        // kinds of move are mixed when both apply.
        let is_primary_turn = targets.is_empty() || local_load.backup_count == 0 || prefers_primary;
        if !successors.is_empty() && is_primary_turn {
            let list_successors = |rack: &str| -> Vec<_> {
                let hosts = successors.iter().filter(|host| host.get_rack() != rack);
                hosts.map(|host| host.record.identity.agent).collect()
            };
            let target = [targets, partners].into_iter().find_map(|mut hosts| {
                hosts.retain(|host| !list_successors(host.get_rack()).is_empty());
                choose_target(&hosts)
            })?;
            let successors = list_successors(&target.rack);
            Some(RebalanceAdvice::ShedPrimary { successors, target })
        } else if local_load.backup_count > 0 {
            Some(RebalanceAdvice::ShedBackup { target: choose_target(&targets)? })
        } else {
            None
        }
    }
}

/// Returns the partners to which `local_host` should pass some of what `get_count` counts: it is
/// above the mean, they are below it, and one of the two is outside the tolerance.
fn list_recipients<'a>(
    local_host: &Host,
    partners: &[&'a Host],
    get_count: impl Fn(HostLoad) -> u64,
) -> Vec<&'a Host> {
    let count_host = |host: &Host| get_count(host.get_expected_load()) as f64;
    let list_cell = || partners.iter().copied().chain([local_host]);
    let mean_share =
        list_cell().map(count_host).sum::<f64>() / list_cell().map(Host::get_capacity).sum::<f64>();
    let get_excess = |host: &Host| count_host(host) - mean_share * host.get_capacity();
    let is_unbalanced =
        |host: &Host| get_excess(host).abs() > TOLERANCE * mean_share * host.get_capacity();
    let local_excess = get_excess(local_host);
    let is_recipient = |host: &&Host| {
        local_excess > 0.0
            && get_excess(host) < 0.0
            && local_excess - get_excess(host) >= MIN_REPLICA_DIFFERENCE
            && (is_unbalanced(local_host) || is_unbalanced(host))
    };
    partners.iter().copied().filter(is_recipient).collect()
}
