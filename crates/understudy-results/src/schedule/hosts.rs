//! The health of all hosts, with which the known copies of a match are compared.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use understudy_protocol::records::HostIdentity;

use super::CopyReport;
use crate::Candidate;
use crate::reconciler::compute_max_quorum;

/// How long a host is down or unusable before its copies are replaced. It outlasts routine pauses and restarts.
pub const HOLDER_TIMEOUT: Duration = Duration::from_secs(15);

struct HealthyHost {
    identity: HostIdentity,
    /// When it was last up and had no fault.
    confirmed_at: Instant,
    /// The generation of the table at which it has started or recovered. Its disk may have changed before that.
    first_generation: u64,
    is_target: bool,
}

#[derive(Default)]
pub(super) struct HostHealth {
    /// It rises with each change.
    pub generation: u64,
    healthy_hosts: HashMap<String, HealthyHost>,
    /// For each other host that is up, the generation since which it is. It can still be a source.
    unusable_generations: HashMap<String, u64>,
    registered_names: HashSet<String>,
    max_quorum: usize,
    /// The number of healthy hosts that take new copies.
    target_count: usize,
    /// Up to two of those hosts, in different racks.
    rack_samples: Vec<HostIdentity>,
}

impl HostHealth {
    /// Takes all registered `hosts`, and returns whether the table has changed.
    pub fn update_hosts(&mut self, hosts: &[Candidate], now: Instant) -> bool {
        let names: HashSet<_> = hosts.iter().map(|it| it.host.name.clone()).collect();
        let (mut has_changed, next_generation) =
            (names != self.registered_names, self.generation + 1);
        for Candidate { host, accepts_copies, is_draining, .. } in
            hosts.iter().filter(|it| !it.is_degraded)
        {
            let is_target = *accepts_copies && !is_draining;
            let previous = self.healthy_hosts.get(&host.name);
            let previous = previous.filter(|it| it.identity.agent == host.agent);
            has_changed |= previous.is_none_or(|it| it.is_target != is_target);
            let first_generation = previous.map_or(next_generation, |it| it.first_generation);
            let entry = HealthyHost {
                identity: host.clone(),
                confirmed_at: now,
                first_generation,
                is_target,
            };
            self.healthy_hosts.insert(host.name.clone(), entry);
        }
        let healthy_count = self.healthy_hosts.len();
        self.healthy_hosts.retain(|_, host| now - host.confirmed_at < HOLDER_TIMEOUT);
        let unusable_generations: HashMap<_, _> = (hosts.iter())
            .filter(|it| it.accepts_copies && !self.healthy_hosts.contains_key(&it.host.name))
            .map(|it| {
                let generation = self.unusable_generations.get(&it.host.name);
                (it.host.name.clone(), *generation.unwrap_or(&next_generation))
            })
            .collect();
        let max_quorum = compute_max_quorum(hosts);
        has_changed |= healthy_count != self.healthy_hosts.len()
            || unusable_generations != self.unusable_generations
            || max_quorum != self.max_quorum;
        if !has_changed {
            return false;
        }
        (self.unusable_generations, self.max_quorum) = (unusable_generations, max_quorum);
        (self.generation, self.registered_names) = (next_generation, names);
        let mut targets =
            self.healthy_hosts.values().filter(|it| it.is_target).map(|it| &it.identity);
        self.target_count = targets.clone().count();
        let first = targets.next();
        let second = first.and_then(|first| targets.find(|it| !it.shares_rack(first)));
        self.rack_samples = first.into_iter().chain(second).cloned().collect();
        true
    }

    /// Returns whether the present hosts allow more than `report` has found at `generation`. Its cost does not
    /// depend on the number of hosts.
    pub fn allows_repair(&self, report: &CopyReport, generation: u64) -> bool {
        let copies: Vec<_> = (report.copy_hosts.iter())
            .filter_map(|name| self.healthy_hosts.get(name))
            .filter(|host| host.first_generation <= generation)
            .collect();
        let has_free_target = copies.iter().filter(|it| it.is_target).count() < self.target_count;
        let is_new_rack =
            |host: &HostIdentity| copies.iter().all(|it| !it.identity.shares_rack(host));
        let lacks_rack = copies.iter().all(|it| it.identity.shares_rack(&copies[0].identity))
            && self.rack_samples.iter().any(is_new_rack);
        let can_answer = |name: &String| {
            self.healthy_hosts.contains_key(name)
                || self.unusable_generations.get(name).is_some_and(|it| *it > generation)
                || !self.registered_names.contains(name)
        };
        (copies.len() < report.target_count && has_free_target)
            || (report.target_count > 0 && lacks_rack)
            || report.awaited_hosts.iter().any(can_answer)
            || (!report.awaited_hosts.is_empty() && self.max_quorum < report.quorum)
    }
}
