//! Advice to move one member of a match away from this host.
//!
//! A primary first hands over to its backup. The target then takes the index of the member in the record.
//! If it held a spare, the two change roles. Any other target needs a copy, and the member leaves.

use std::collections::BTreeMap;
use std::time::Duration;

use understudy_protocol::ids::AgentId;
use understudy_protocol::records::HostIdentity;
use understudy_protocol::time::HostTime;

use super::cpu::is_saturated;
use super::cpu_meter::ReplicaCpu;
use super::cpu_moves::Relief;
use super::host::Host;
use super::imbalance::{CorrectionDelay, LoadMetric, LoadShift};
use super::planner::{Replacement, list_other_hosts};
use super::{Placement, Purpose, Rank};

/// New matches correct a mild imbalance that is shorter than this.
const IMBALANCE_DURATION: Duration = Duration::from_secs(10);

const ROLE_CHANGE_DELAY: CorrectionDelay =
    CorrectionDelay { mild: IMBALANCE_DURATION, severe: Duration::ZERO };
const COPY_DELAY: CorrectionDelay =
    CorrectionDelay { mild: IMBALANCE_DURATION, severe: IMBALANCE_DURATION };

/// A copy corrects primaries or replicas only once changes of roles have had this time to do so.
const ROLE_CORRECTION_TIME: Duration = Duration::from_secs(60);
const ROLE_COPY_DELAY: CorrectionDelay =
    CorrectionDelay { mild: ROLE_CORRECTION_TIME, severe: ROLE_CORRECTION_TIME };

/// A host keeps failing if its recent failures reach this count, and this multiple of the mean of the
/// other partners.
const MIN_REPEATED_FAILURE_COUNT: usize = 3;
const REPEATED_FAILURE_FACTOR: usize = 3;

/// The number of random targets that are considered for the copy of each member.
const COPY_TARGET_COUNT: usize = 4;

/// A protected member on this host that the rebalancer may move.
#[derive(Debug, Clone, PartialEq)]
pub struct MovableMember {
    /// Its index in `member_agents`: 0, 1 or 2.
    pub index: usize,
    /// The agents of the members in the record, the primary first.
    pub member_agents: Vec<AgentId>,
    /// The agent with the staged pages of the match. They count as its spare, and use no CPU.
    pub staged_agent: Option<AgentId>,
    /// The memory that the match reserves on each host.
    pub memory_bytes: u64,
    /// Its measured CPU.
    pub cpu: ReplicaCpu,
}

impl MovableMember {
    pub(super) fn get_rank(&self) -> Rank {
        Rank::from_index(self.index)
    }

    pub(super) fn is_primary(&self) -> bool {
        self.get_rank() == Rank::Primary
    }

    /// Returns the agent of the primary after a move of this member.
    fn get_next_primary(&self) -> Option<AgentId> {
        self.member_agents.get(usize::from(self.is_primary())).copied()
    }

    /// Lists the agents with which this member can change roles. A takeover makes the former primary the last of them.
    fn list_spares(&self) -> impl Iterator<Item = AgentId> {
        let spares = self.member_agents.iter().skip(2).chain(&self.staged_agent);
        spares.copied().filter(|_| self.get_rank() <= Rank::Backup)
    }
}

/// One move.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RebalanceAdvice {
    /// The index of the member that leaves.
    pub member_index: usize,
    /// The host that takes its index in the record.
    pub target: HostIdentity,
    /// Whether `target` holds a spare, so that nothing is copied.
    pub is_role_change: bool,
    /// The start of the move.
    pub advised_at: HostTime,
}

/// Why a move is made, in increasing order of priority.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum MoveReason {
    /// Primaries or replicas are uneven, and changes of roles have not corrected that.
    CopyForRoles,
    /// Primaries or replicas are uneven.
    RoleChange,
    /// Processes are uneven. Copies have their own interval, so changes of roles go on between them.
    CopyForProcesses,
    /// This host or one of its shards is saturated.
    Saturation,
}

/// A move that is under consideration.
#[derive(Clone, Copy)]
pub(super) struct Move<'a> {
    member_index: usize,
    pub member: &'a MovableMember,
    pub local: &'a Host,
    /// The host of the primary after the move.
    pub peer: &'a Host,
    pub target: &'a Host,
}

impl Move<'_> {
    pub(super) fn is_role_change(&self) -> bool {
        self.member.list_spares().any(|agent| agent == self.target.get_agent())
    }

    fn list_shifts(&self) -> impl Iterator<Item = LoadShift> {
        let create_shift = |metric, target: &Host| LoadShift {
            metric,
            source: self.local.get_agent(),
            target: target.get_agent(),
        };
        [
            self.member.is_primary().then(|| create_shift(LoadMetric::Primaries, self.peer)),
            (self.member.get_rank() <= Rank::Backup)
                .then(|| create_shift(LoadMetric::Replicas, self.target)),
            (!self.is_role_change()).then(|| create_shift(LoadMetric::Processes, self.target)),
        ]
        .into_iter()
        .flatten()
    }

    /// Returns the shift of the backup. If the member is the primary, its backup succeeds it.
    fn find_backup_shift(&self) -> Option<LoadShift> {
        let source = if self.member.is_primary() { self.peer } else { self.local };
        (self.member.get_rank() <= Rank::Backup).then(|| LoadShift {
            metric: LoadMetric::Backups,
            source: source.get_agent(),
            target: self.target.get_agent(),
        })
    }
}

impl Placement {
    /// Returns the time before which [`Self::advise_rebalance`] advises nothing.
    pub fn get_next_rebalance_time(&self) -> HostTime {
        self.rebalance_schedule.get_next_turn()
    }

    /// Returns the move that this host should make now, if any. Moves overlap, so the caller leaves
    /// the members that are moving out of `members`. It calls [`Self::complete_move`] after each move.
    pub fn advise_rebalance(
        &mut self,
        now: HostTime,
        members: &[MovableMember],
    ) -> Option<RebalanceAdvice> {
        if now < self.get_next_rebalance_time() {
            return None;
        }
        let mut random = self.random.fork();
        let mut imbalance = std::mem::take(&mut self.imbalance);
        let hosts: Vec<_> =
            self.list_open_partners(now).into_iter().chain([self.get_local_host()]).collect();
        imbalance.measure_hosts(now, &mut random, &hosts);
        self.imbalance = imbalance;

        let Some((chosen, relief)) = self.choose_move(now, &mut random, members) else {
            self.rebalance_schedule.skip_turn(now);
            return None;
        };
        let advice = RebalanceAdvice {
            member_index: chosen.member_index,
            target: chosen.target.record.identity.clone(),
            is_role_change: chosen.is_role_change(),
            advised_at: now,
        };
        let costs: Vec<_> =
            chosen.list_cpu_shifts().map(|shift| (shift.target.get_agent(), shift.cost)).collect();
        for (agent, cost) in costs {
            self.hosts.entry(agent).and_modify(|host| host.record_moved_cost(now, cost));
        }
        self.rebalance_schedule.start_move(&advice, self.hosts.len());
        if let Some(relief) = relief {
            self.rebalance_schedule.delay_relief(now + relief.get_duration());
        }
        Some(advice)
    }

    /// Records the end of an advised move, whose duration determines the time of the next.
    pub fn complete_move(&mut self, now: HostTime, advice: &RebalanceAdvice) {
        self.rebalance_schedule.complete_move(now, advice);
    }

    /// Returns the partners among which the load is balanced. A host that keeps failing is none of
    /// them, since its next failure would freeze every match that had moved to it. Nor is a host that
    /// players or links cannot reach, one that cannot reach a shard of the arbiter, or one that frees memory for a repair.
    fn list_open_partners(&self, now: HostTime) -> Vec<&Host> {
        let total_count: usize = self.list_partner_hosts().map(|it| it.count_failures(now)).sum();
        let keeps_failing = |host: &Host| {
            let count = host.count_failures(now);
            count >= MIN_REPEATED_FAILURE_COUNT
                && count * (self.partners.len() - 1)
                    >= REPEATED_FAILURE_FACTOR * (total_count - count)
        };
        let deficits: BTreeMap<_, _> = self.list_memory_deficits().collect();
        self.list_partner_hosts()
            .filter(|host| !deficits.contains_key(&host.get_agent()))
            .filter(|host| {
                host.report
                    .and_then(|it| it.status)
                    .is_none_or(|it| !it.is_unreachable_for_players && !it.is_slow)
            })
            .filter(|host| {
                host.is_heard()
                    && host.is_connected()
                    && host.lost_shard_mask == 0
                    && Purpose::Primary.allows_host(host)
                    && !keeps_failing(host)
            })
            .collect()
    }

    /// Returns the possible move with the most important reason, and then with the largest gain.
    fn choose_move<'a>(
        &'a self,
        now: HostTime,
        random: &mut fastrand::Rng,
        members: &'a [MovableMember],
    ) -> Option<(Move<'a>, Option<Relief>)> {
        let deficits = self.list_memory_deficits().filter(|&(agent, _)| agent == self.local_agent);
        if let Some((_, missing_bytes)) = deficits.min()
            && let Some(chosen) = self.choose_move_for_repair(now, members, missing_bytes)
        {
            return Some((chosen, None));
        }
        let allows_relief = self.rebalance_schedule.allows_relief(now);
        let moves = self.list_moves(now, random, members).into_iter().filter_map(|candidate| {
            let relief = allows_relief.then(|| candidate.find_relief()).flatten();
            let (reason, gain) = match relief {
                Some(relief) => (MoveReason::Saturation, relief.millicores),
                None => {
                    let shifts = candidate.list_shifts().chain(candidate.find_backup_shift());
                    let gain = shifts.map(|shift| self.imbalance.compute_gain(shift)).sum();
                    (self.find_reason(now, &candidate, gain)?, gain)
                }
            };
            (self.is_move_due(now, &candidate, reason) && self.is_move_possible(&candidate))
                .then_some((reason, gain, (candidate, relief)))
        });
        let best =
            moves.max_by(|left, right| left.0.cmp(&right.0).then(left.1.total_cmp(&right.1)));
        best.map(|(.., chosen)| chosen)
    }

    /// Returns the move of the largest member to the staged pages of its match, if such moves can free
    /// `missing_bytes`. The repair that has requested the memory can itself evict members of larger sets.
    fn choose_move_for_repair<'a>(
        &'a self,
        now: HostTime,
        members: &'a [MovableMember],
        missing_bytes: u64,
    ) -> Option<Move<'a>> {
        let (local, targets) = (self.get_local_host(), self.list_open_partners(now));
        let moves = members.iter().enumerate().filter_map(|(member_index, member)| {
            let (peer, agent) =
                (self.hosts.get(&member.get_next_primary()?)?, member.staged_agent?);
            let target = *targets.iter().find(|host| host.get_agent() == agent)?;
            let candidate = Move { member_index, member, local, peer, target };
            (peer.is_connected() && self.is_move_possible(&candidate)).then_some(candidate)
        });
        let movable_bytes =
            moves.clone().map(|it| it.member.memory_bytes).fold(0, u64::saturating_add);
        let is_useful = (1..=movable_bytes).contains(&missing_bytes)
            && self.rebalance_schedule.allows_role_change(now, true);
        moves.max_by_key(|it| it.member.memory_bytes).filter(|_| is_useful)
    }

    /// Returns whether the target has room, and the match is no more crowded afterwards.
    fn is_move_possible(&self, candidate: &Move<'_>) -> bool {
        let Move { member, target, .. } = *candidate;
        let is_role_change = candidate.is_role_change();
        // No published load has the memory of a second spare.
        let is_counted = is_role_change && member.member_agents.get(3) != Some(&target.get_agent());
        let memory_bytes = if is_counted { 0 } else { member.memory_bytes };
        let purpose =
            if member.get_rank() == Rank::Spare { Purpose::Spare } else { Purpose::MigratedBackup };
        if !target.has_capacity(target.get_expected_load(), purpose, memory_bytes) {
            return false;
        }
        if member.member_agents.contains(&target.get_agent()) {
            return is_role_change;
        }
        let agents = member
            .member_agents
            .iter()
            .chain(member.staged_agent.iter().filter(|_| !is_role_change));
        let hosts = agents.map(|agent| Some(&self.hosts.get(agent)?.record.identity));
        hosts.collect::<Option<Vec<_>>>().is_some_and(|hosts| {
            let other_hosts = list_other_hosts(&hosts, member.index);
            Replacement::new(member.get_rank(), hosts[member.index], &other_hosts)
                .allows_host(&target.record.identity, &other_hosts)
        })
    }

    fn is_copy_due(&self, now: HostTime, is_relief: bool) -> bool {
        let is_urgent = is_relief || self.imbalance.has_severe_process_excess(self.local_agent);
        self.rebalance_schedule.allows_copy(now, is_urgent)
    }

    /// Every pause of a partner adds primaries to this host, and only its own pause or a move takes
    /// them away. At the usual rate of moves, a host that never pauses would end with only primaries.
    fn is_move_due(&self, now: HostTime, candidate: &Move<'_>, reason: MoveReason) -> bool {
        let is_relief = reason == MoveReason::Saturation;
        if !candidate.is_role_change() {
            return self.is_copy_due(now, is_relief);
        }
        let has_excess =
            candidate.member.is_primary() && self.imbalance.has_urgent_excess(self.local_agent);
        self.rebalance_schedule.allows_role_change(now, is_relief || has_excess)
    }

    /// Returns the move of each member to each of its spares, and to some random hosts if a copy is due.
    fn list_moves<'a>(
        &'a self,
        now: HostTime,
        random: &mut fastrand::Rng,
        members: &'a [MovableMember],
    ) -> Vec<Move<'a>> {
        let local = self.get_local_host();
        let ignores_avoidance = self.is_avoidance_general(now);
        let targets: Vec<_> = self
            .list_open_partners(now)
            .into_iter()
            .filter(|host| ignores_avoidance || !host.is_avoided(now))
            .collect();
        let targets_by_agent: BTreeMap<_, _> =
            targets.iter().map(|&host| (host.get_agent(), host)).collect();
        let needs_relief = is_saturated(local.get_reported_load().cpu);
        if !needs_relief
            && !LoadMetric::CORRECTED.into_iter().any(|it| self.imbalance.is_unbalanced(it))
        {
            return Vec::new();
        }
        // A storm of pauses takes many turns, and this keeps them short.
        let may_need_copy = needs_relief
            || self.imbalance.is_unbalanced(LoadMetric::Processes)
            || !self.rebalance_schedule.has_recent_failure(now);
        let has_copies = may_need_copy && self.is_copy_due(now, needs_relief);
        let copy_count = if has_copies { COPY_TARGET_COUNT } else { 0 };

        let mut moves = Vec::new();
        for (member_index, member) in members.iter().enumerate() {
            let peer = member.get_next_primary().and_then(|agent| match member.is_primary() {
                true => targets_by_agent.get(&agent).copied(),
                false => self.hosts.get(&agent),
            });
            let Some(peer) = peer else { continue };
            let copy_targets = (0..copy_count).filter_map(|_| random.choice(&targets).copied());
            let spares = member.list_spares().filter_map(|it| targets_by_agent.get(&it).copied());
            moves.extend(spares.chain(copy_targets).map(|target| Move {
                member_index,
                member,
                local,
                peer,
                target,
            }));
        }
        moves
    }

    fn find_reason(&self, now: HostTime, candidate: &Move<'_>, gain: f64) -> Option<MoveReason> {
        // A host with too many primaries must be able to shed them. It gets backups back cheaply.
        let causes_deficit = |shift: LoadShift| {
            (shift.metric == LoadMetric::Primaries || !candidate.is_role_change())
                && self.imbalance.causes_deficit(shift)
        };
        if gain <= 0.0
            || candidate.list_shifts().any(causes_deficit)
            || !candidate.keeps_cpu_balance()
        {
            return None;
        }
        let find_shift_reason = |shift: LoadShift| {
            let (reason, delay) = match shift.metric {
                _ if candidate.is_role_change() => (MoveReason::RoleChange, ROLE_CHANGE_DELAY),
                LoadMetric::Processes => (MoveReason::CopyForProcesses, COPY_DELAY),
                _ if self.rebalance_schedule.has_recent_failure(now) => return None,
                _ => (MoveReason::CopyForRoles, ROLE_COPY_DELAY),
            };
            self.imbalance.is_correction(shift, self.local_agent, delay).then_some(reason)
        };
        candidate.list_shifts().filter_map(find_shift_reason).max()
    }
}
