//! The host of a new copy. Placement knows the fleet; this adds what the primary knows of its match: where
//! its pages are, and where copies have failed.

use std::time::Duration;

use understudy_protocol::ids::{AgentId, Epoch, ReplicaId};
use understudy_protocol::records::{HostIdentity, MatchDescriptor, Member};
use understudy_protocol::replication::Departure;
use understudy_protocol::time::HostTime;

use super::{Failure, Transfers};
use crate::detector::PeerHealth;
use crate::placement::planner::Replacement;
use crate::placement::{FollowedMatch, PlacementRequest, Purpose, Rank};
use crate::quorum::{CopyRequest, LearnerRequest};
use crate::replica::environment::Environment;
use crate::transfer::{Refusal, UNSTAGED_LIFETIME};

/// A host to which a copy has failed is the last resort for this long. A shorter time could end before the
/// copies to the other hosts of an unreachable rack have failed too.
const FAILURE_LIFETIME: Duration = Duration::from_secs(60);

/// The time before that host gets another copy, unless players wait for it.
const RETRY_DELAY: Duration = Duration::from_secs(2);

/// The bound on the remembered failures. On overflow the oldest is forgotten.
const MAX_FAILURE_COUNT: usize = 64;

/// The bounds of the mean delay of the search for a fourth member after a refusal. It doubles each time,
/// since no published load shows that hosts are full of those.
const MIN_REFUSAL_DELAY: Duration = Duration::from_millis(100);
const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(5);

/// With fewer members that reach the arbiter, one crash freezes the match. That outranks the separation of zones.
const MIN_CLAIMANT_COUNT: usize = 2;

#[derive(Debug)]
struct FailedCopy {
    agent: AgentId,
    failed_at: HostTime,
    /// Whether the host has refused only a fourth member.
    lacks_capacity: bool,
}

#[derive(Debug, Default)]
pub(super) struct HostChooser {
    first_follower_host: Option<String>,
    /// The latest host that a command has named although it is crowded. Its member is not moved for that.
    pub exempt_host: Option<String>,
    epoch: Epoch,
    failures: Vec<FailedCopy>,
    refusal_delay: Duration,
    next_fourth_search_at: HostTime,
    /// The host that has most pages from a cancelled copy, and the time of the cancellation.
    partial_copy: Option<(HostIdentity, HostTime)>,
    /// The latest learner that takes the index of a member, with that rank.
    successor: Option<(ReplicaId, Rank)>,
}

/// The arguments of [`Transfers::choose_learner`].
pub(in crate::replica) struct LearnerSearch<'a> {
    pub descriptor: &'a MatchDescriptor,
    /// Whether the first record of the match is stored.
    pub has_started: bool,
    pub request: &'a LearnerRequest<'a>,
}

/// A search for the host of one copy.
pub(super) struct HostSearch<'a> {
    pub descriptor: &'a MatchDescriptor,
    pub purpose: Purpose,
    pub staying_hosts: &'a [&'a HostIdentity],
    pub excluded_hosts: &'a [&'a HostIdentity],
}

impl HostChooser {
    pub fn new(first_follower_host: Option<String>) -> Self {
        Self { exempt_host: first_follower_host.clone(), first_follower_host, ..Self::default() }
    }

    /// Forgets the failures of an earlier epoch, which its successor may have caused, and its exempt host.
    pub fn enter_epoch(&mut self, epoch: Epoch) {
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.failures.clear();
            self.exempt_host.take_if(|_| epoch > Epoch(1));
        }
    }

    pub fn record_partial_copy(&mut self, now: HostTime, host: &HostIdentity) {
        self.partial_copy = Some((host.clone(), now));
    }

    pub fn forget_failure(&mut self, agent: AgentId) {
        self.failures.retain(|failure| failure.agent != agent);
    }

    pub fn record_delivery(&mut self, agent: AgentId) {
        self.forget_failure(agent);
        (self.partial_copy, self.refusal_delay) = (None, Duration::ZERO);
    }

    pub fn record_failure(
        &mut self,
        now: HostTime,
        agent: AgentId,
        failure: Failure,
        random: &mut fastrand::Rng,
    ) {
        let lacks_capacity = failure == Failure::Refused(Refusal::NoCapacity);
        self.partial_copy.take_if(|(host, _)| host.agent == agent);
        self.failures.retain(|it| it.agent != agent && now - it.failed_at < FAILURE_LIFETIME);
        if self.failures.len() == MAX_FAILURE_COUNT {
            self.failures.remove(0);
        }
        self.failures.push(FailedCopy { agent, failed_at: now, lacks_capacity });
        if lacks_capacity {
            self.refusal_delay =
                (2 * self.refusal_delay).clamp(MIN_REFUSAL_DELAY, MAX_REFUSAL_DELAY);
            self.next_fourth_search_at = now + self.refusal_delay.mul_f32(0.5 + random.f32());
        }
    }

    /// Returns the rank that the target of `request` will have, in a record of `member_count` members.
    pub fn find_learner_rank(&self, request: &CopyRequest, member_count: usize) -> Rank {
        let successor = self.successor.filter(|(replica, _)| *replica == request.target.replica);
        successor.map_or(Rank::from_index(member_count), |(_, rank)| rank)
    }

    /// Lists the hosts to which a copy of `rank` has failed within `duration`, the earliest first.
    fn list_failed_agents(
        &self,
        now: HostTime,
        rank: Rank,
        duration: Duration,
    ) -> impl DoubleEndedIterator<Item = AgentId> {
        (self.failures.iter())
            .filter(move |it| now - it.failed_at < duration)
            .filter(move |it| rank == Rank::SecondSpare || !it.lacks_capacity)
            .map(|it| it.agent)
    }

    /// Returns whether `host` runs, takes a copy for `purpose`, and has not failed one within `duration`.
    fn is_available(
        &self,
        now: HostTime,
        environment: &impl Environment,
        host: &HostIdentity,
        purpose: Purpose,
        duration: Duration,
    ) -> bool {
        environment.get_health(host.agent) != PeerHealth::Failed
            && (purpose == Purpose::Backup || !environment.is_draining(host.agent))
            && !self
                .list_failed_agents(now, purpose.get_rank(), duration)
                .any(|it| it == host.agent)
    }

    /// Asks placement for a host. Those to which a copy has failed come last, and the latest of them last.
    pub fn choose_host(
        &self,
        now: HostTime,
        environment: &mut impl Environment,
        search: &HostSearch<'_>,
    ) -> Option<HostIdentity> {
        let (purpose, rank) = (search.purpose, search.purpose.get_rank());
        if rank == Rank::SecondSpare && now < self.next_fourth_search_at {
            return None;
        }
        let mut request = PlacementRequest {
            purpose,
            memory_bytes: search.descriptor.memory_request_bytes,
            avoid_racks: search.staying_hosts.iter().map(|host| host.get_rack()).collect(),
            exclude_agents: search.excluded_hosts.iter().map(|host| host.agent).collect(),
            followed_match: Some(FollowedMatch {
                id: search.descriptor.id,
                follower_agents: search.staying_hosts.iter().skip(1).map(|it| it.agent).collect(),
            }),
        };
        let retry_delay = match purpose {
            Purpose::Backup => Duration::ZERO,
            Purpose::Replacement(_) => FAILURE_LIFETIME,
            _ => RETRY_DELAY,
        };
        let mut min_count = request.exclude_agents.len();
        min_count += self.list_failed_agents(now, rank, retry_delay).count();
        request.exclude_agents.extend(self.list_failed_agents(now, rank, FAILURE_LIFETIME).rev());
        loop {
            let host = environment.choose_host(&request);
            let count = request.exclude_agents.len();
            if host.is_some() || count == min_count {
                return host;
            }
            request.exclude_agents.truncate((min_count + count) / 2);
        }
    }
}

impl Transfers {
    /// Lists the hosts that probably have most pages of the match, and take a copy for `purpose`.
    pub(super) fn list_pages_hosts(
        &self,
        now: HostTime,
        environment: &impl Environment,
        purpose: Purpose,
    ) -> impl Iterator<Item = &HostIdentity> {
        let partial_copy =
            self.hosts.partial_copy.as_ref().filter(|(_, time)| now - *time < UNSTAGED_LIFETIME);
        (self.staging.get_host().into_iter().chain(partial_copy.map(|(host, _)| host))).filter(
            move |host| self.hosts.is_available(now, environment, host, purpose, FAILURE_LIFETIME),
        )
    }

    /// Answers `quorum::Environment::choose_learner`.
    pub(in crate::replica) fn choose_learner(
        &mut self,
        now: HostTime,
        environment: &mut impl Environment,
        LearnerSearch { descriptor, has_started, request }: LearnerSearch<'_>,
    ) -> Option<Member> {
        let [staying_hosts, excluded_hosts] = &[request.staying, request.excluded]
            .map(|members| members.iter().map(|member| &member.host).collect::<Vec<_>>());
        let rank = Rank::from_index(request.member_index);
        let can_claim =
            |host: &HostIdentity| !environment.is_isolated(host.agent, descriptor.arbiter_shard);
        let replacement = request.replaced.map(|(member, _)| {
            let replacement = Replacement::new(rank, &member.host, staying_hosts);
            let claimant_count = staying_hosts.iter().filter(|host| can_claim(host)).count();
            match can_claim(&member.host) || claimant_count >= MIN_CLAIMANT_COUNT {
                true => replacement,
                false => replacement.ignore_zones(),
            }
        });
        let purpose = match (request.replaced.map(|(_, departure)| departure), replacement, rank) {
            _ if !has_started => Purpose::FirstBackup,
            _ if request.is_urgent => Purpose::Backup,
            (Some(Departure::Migration(None)), Some(it), _) => Purpose::Replacement(it),
            (.., Rank::Primary | Rank::Backup) => Purpose::MigratedBackup,
            (.., Rank::Spare) => Purpose::Spare,
            (.., Rank::SecondSpare) => Purpose::SecondSpare,
        };
        let is_free = |host: &HostIdentity| excluded_hosts.iter().all(|it| it.name != host.name);
        let first_name = self.hosts.first_follower_host.as_deref().filter(|_| !has_started);
        let host = if let Some(name) = request.get_host_name().or(first_name) {
            let host = environment.find_host(name).filter(|host| {
                is_free(host)
                    && self.hosts.is_available(now, environment, host, purpose, RETRY_DELAY)
            })?;
            if replacement.is_some_and(|it| !it.allows_host(&host, staying_hosts)) {
                if matches!(request.replaced, Some((_, Departure::Relocation(_)))) {
                    return None;
                }
                self.hosts.exempt_host = Some(host.name.clone());
            }
            host
        } else {
            let pages_host =
                self.list_pages_hosts(now, environment, purpose).find(|it| is_free(it)).cloned();
            let pages_host = pages_host.as_ref();
            let is_suitable = |host: &&HostIdentity| {
                let improvement = Replacement::new(rank, host, staying_hosts).require_improvement();
                (request.is_urgent || improvement.is_none())
                    && !matches!(purpose, Purpose::Replacement(_))
            };
            let search = HostSearch { descriptor, purpose, staying_hosts, excluded_hosts };
            (pages_host.filter(is_suitable).cloned())
                .or_else(|| self.hosts.choose_host(now, environment, &search))
                // Its memory is reserved already, so placement may find it full.
                .or_else(|| {
                    let is_allowed = |host: &&HostIdentity| match purpose {
                        Purpose::Replacement(it) => it.allows_host(host, staying_hosts),
                        _ => rank != Rank::SecondSpare,
                    };
                    pages_host.filter(is_allowed).cloned()
                })?
        };
        let replica = ReplicaId(self.random.u64(..));
        self.hosts.successor = request.replaced.map(|_| (replica, rank));
        Some(Member { replica, host })
    }
}
