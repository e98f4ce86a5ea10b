//! Advice to move one replica from this host to a less loaded partner.

use std::collections::BTreeMap;
use std::time::Duration;

use understudy_protocol::ids::AgentId;
use understudy_protocol::records::HostIdentity;
use understudy_protocol::time::HostTime;

use super::host::{Host, count_replicas};
use super::sampling::sample_for_balance;
use super::{Placement, Purpose};

/// No advice is given for this long after the start or after a failure in the cell, so that
/// rebalancing does not compete with repairs and restaging.
const SETTLING_TIME: Duration = Duration::from_secs(30);

/// A failed host that answers again was paused. It still has the pages of its matches, so restaging
/// is short, and its failure delays rebalancing only until this long after its recovery.
const RECOVERY_SETTLING_TIME: Duration = Duration::from_secs(5);

/// The mean interval between two moves from one host.
const MEAN_MOVE_INTERVAL_MILLISECONDS: u64 = 2000;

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

/// The times at which this host may advise a move.
#[derive(Debug)]
pub(super) struct RebalanceSchedule {
    next_move_at: HostTime,
    /// The end of the settling time of each watched host that has failed lately.
    settled_at: BTreeMap<AgentId, HostTime>,
}

impl RebalanceSchedule {
    pub(super) fn new(now: HostTime) -> Self {
        Self { next_move_at: now + SETTLING_TIME, settled_at: BTreeMap::new() }
    }

    /// A host without replicas causes no repair, so one that keeps failing delays nothing.
    pub(super) fn handle_failure(&mut self, now: HostTime, host: &Host) {
        self.settled_at.retain(|_, settled_at| now < *settled_at);
        if count_replicas(host.get_reported_load()) > 0 {
            self.settled_at.insert(host.record.identity.agent, now + SETTLING_TIME);
        }
    }

    pub(super) fn handle_recovery(&mut self, now: HostTime, agent: AgentId) {
        if let Some(settled_at) = self.settled_at.get_mut(&agent) {
            *settled_at = (now + RECOVERY_SETTLING_TIME).min(*settled_at);
        }
    }

    /// Returns whether a move is due, and schedules the next one if so.
    fn take_turn(&mut self, now: HostTime, random: &mut fastrand::Rng) -> bool {
        let is_due = self.settled_at.values().chain([&self.next_move_at]).all(|&time| now >= time);
        if is_due {
            let interval = MEAN_MOVE_INTERVAL_MILLISECONDS;
            self.next_move_at =
                now + Duration::from_millis(random.u64(interval / 2..interval * 3 / 2));
        }
        is_due
    }
}

impl Placement {
    /// Returns the move that this host should make now, if any. It limits its own rate, and is
    /// called about every second.
    pub fn advise_rebalance(&mut self, now: HostTime) -> Option<RebalanceAdvice> {
        let local_host = &self.hosts[&self.local_agent];
        let partners: Vec<_> = (self.partners.iter().filter_map(|agent| self.hosts.get(agent)))
            .filter(|host| {
                host.is_heard()
                    && !host.is_cordoned()
                    && !host.is_unusable()
                    && !host.is_avoided(now)
            })
            .collect();
        let mut random = self.random.fork();
        let [successors, mut targets] = [&mut self.primary_imbalance, &mut self.replica_imbalance]
            .map(|tracker| tracker.draw_recipients(now, &mut random, local_host, &partners));
        if !self.rebalance_schedule.take_turn(now, &mut random) {
            return None;
        }

        let prefers_primary = random.bool();
        let local_load = local_host.get_reported_load();
        let replica_count = count_replicas(local_load) + u64::from(local_load.spare_count);
        let mean_memory_bytes = local_load.memory_bytes / replica_count.max(1);
        let has_room = |host: &&Host| {
            host.has_room(host.get_expected_load(), Purpose::Backup, mean_memory_bytes)
        };

        // A host that has just joined holds no backup that could succeed a primary, so the two
        // kinds of move are mixed when both apply.
        let is_primary_turn = targets.is_empty() || local_load.backup_count == 0 || prefers_primary;
        if !successors.is_empty() && is_primary_turn {
            let list_successors = |rack: &str| -> Vec<_> {
                let hosts = successors.iter().filter(|host| host.get_rack() != rack);
                hosts.map(|host| host.record.identity.agent).collect()
            };
            // The target is uniformly random. If the least loaded were preferred, two refilled
            // hosts would share most of their matches, and one would seed them all after a failure.
            let mut hosts = partners;
            hosts.retain(|host| has_room(host) && !list_successors(host.get_rack()).is_empty());
            let target = random.choice(hosts)?.record.identity.clone();
            let successors = list_successors(&target.rack);
            Some(RebalanceAdvice::ShedPrimary { successors, target })
        } else if local_load.backup_count > 0 {
            targets.retain(has_room);
            let target = sample_for_balance(&mut random, &targets, Purpose::Backup)?;
            Some(RebalanceAdvice::ShedBackup { target: target.record.identity.clone() })
        } else {
            None
        }
    }
}
