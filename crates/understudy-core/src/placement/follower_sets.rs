//! The sets of three partners on which the matches of one shard prefer to have their followers. Matches with equal
//! followers share all datagrams and wake-ups of a tick. Each partner is in about one set, so it follows no more
//! matches of this host than with independent choices. See journal/follower-sets.md.

use twox_hash::XxHash3_64;
use understudy_protocol::ids::{AgentId, MatchId};
use understudy_protocol::records::{HostIdentity, MAX_MEMBER_COUNT};

use super::crowding::Crowding;
use super::host::Host;
use super::sampling::get_link_level;
use super::{Purpose, Rank};

const SET_SIZE: usize = MAX_MEMBER_COUNT - 1;

/// A host of a set may be this much more utilized than the host that balance alone has chosen. That one is below the
/// mean, so the former stays within the tolerance of the rebalancer.
const MAX_UTILIZATION_RATIO: f64 = 1.07;

/// The match for which a follower is chosen.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct FollowedMatch {
    /// It determines the shard of the primary.
    pub id: MatchId,
    /// The agents of the followers that stay.
    pub follower_agents: Vec<AgentId>,
}

#[derive(Debug)]
pub(super) struct FollowerSets {
    shard_count: usize,
    /// The shards take these in turn, and each has as many.
    sets: Vec<Vec<AgentId>>,
}

impl FollowerSets {
    /// Divides `partners` into the least crowded sets beside `local`. The result depends only on the names, racks and
    /// zones, so it survives restarts, and it differs for each `local`.
    pub fn new(local: &HostIdentity, mut partners: Vec<&HostIdentity>, shard_count: usize) -> Self {
        let seed = XxHash3_64::oneshot(local.name.as_bytes());
        partners.sort_by_cached_key(|it| XxHash3_64::oneshot_with_seed(seed, it.name.as_bytes()));
        let mut use_counts = vec![0_usize; partners.len()];
        let create_set = |_| {
            let mut members = vec![local];
            for _ in 0..SET_SIZE {
                let get_crowding = |host: &HostIdentity| {
                    Crowding::new(members.iter().map(|member| member.get_separation(host)))
                };
                let index = (0..partners.len())
                    .filter(|&index| members.iter().all(|it| it.agent != partners[index].agent))
                    .min_by_key(|&index| (get_crowding(partners[index]), use_counts[index]));
                let Some(index) = index else { break };
                use_counts[index] += 1;
                members.push(partners[index]);
            }
            members[1..].iter().map(|member| member.agent).collect()
        };
        // Fewer partners leave so few combinations that independent choices are often equal too.
        let set_count = match partners.len() >= 2 * SET_SIZE {
            true => partners.len().div_ceil(SET_SIZE).next_multiple_of(shard_count),
            false => 0,
        };
        Self { shard_count, sets: (0..set_count).map(create_set).collect() }
    }

    pub fn get_shard_count(&self) -> usize {
        self.shard_count
    }

    /// Returns those of `candidates` that are in one set with all followers of `followed`. The sets of other
    /// shards count only if no set of its own has those followers.
    pub fn select_hosts<'a>(
        &self,
        followed: &FollowedMatch,
        candidates: &[&'a Host],
    ) -> Vec<&'a Host> {
        let shard_index = followed.id.get_shard_index(self.shard_count);
        let has_followers =
            |set: &&Vec<AgentId>| followed.follower_agents.iter().all(|it| set.contains(it));
        let own_sets = self.sets.iter().skip(shard_index).step_by(self.shard_count);
        let mut sets: Vec<_> = own_sets.filter(has_followers).collect();
        if sets.is_empty() {
            sets.extend(self.sets.iter().filter(has_followers));
        }
        let is_in_set = |host: &&Host| sets.iter().any(|set| set.contains(&host.get_agent()));
        candidates.iter().copied().filter(is_in_set).collect()
    }
}

/// Returns whether `host` is almost as good for `purpose` as `balanced_host`.
pub(super) fn keeps_balance(host: &Host, balanced_host: &Host, purpose: Purpose) -> bool {
    let get_cpu_level = |host: &Host| host.get_cpu_utilization().get_level();
    get_link_level(host, purpose) <= get_link_level(balanced_host, purpose)
        // No load reflects a fourth member.
        && (purpose.get_rank() == Rank::SecondSpare
            // Hosts with nearly equal use of their CPU can be in adjacent levels.
            || (get_cpu_level(host) <= get_cpu_level(balanced_host) + 1
                && host.get_utilization(purpose)
                    <= MAX_UTILIZATION_RATIO * balanced_host.get_utilization(purpose)))
}
