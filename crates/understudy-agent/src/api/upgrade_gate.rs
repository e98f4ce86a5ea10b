//! Decides whether a rolling upgrade may go on to the next hosts.
//!
//! The matches of a release with other protocols cannot move to this one. Each restart therefore
//! leaves them fewer hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::time::Instant;
use understudy_arbiter::ListOptions;
use understudy_core::placement::{
    CPU_SAMPLE_INTERVAL, LIVENESS_RENEWAL_INTERVAL, SATURATION_THRESHOLD,
};
use understudy_operator::api::{HostInfo, HostState};
use understudy_protocol::compatibility::{CPU_SEPARATOR, has_same_protocols};
use understudy_protocol::records::{MatchRecord, Rack};

use super::ApiState;
use super::error::ApiResult;

/// The time until the load of a host includes a new process: its first sample, and three intervals.
const CPU_MEASUREMENT_TIME: Duration = CPU_SAMPLE_INTERVAL.saturating_mul(4);

/// The time in which every running host measures and publishes its load.
const LOAD_PUBLICATION_TIME: Duration = CPU_MEASUREMENT_TIME
    .saturating_add(LIVENESS_RENEWAL_INTERVAL)
    .saturating_add(Duration::from_secs(1));

/// The racks that a match needs to leave one and keep its members in different ones.
const MIN_RACK_COUNT: usize = 3;

/// The largest `memory_request_bytes` of the running matches on each pair of agents, given by `agent_id`.
/// A pair is the primary and the backup, which are all members of a match of the previous release.
type MemberPairs = BTreeMap<[String; 2], u64>;

impl ApiState {
    /// Opens the gate if the hosts and the matches allow it, or returns the reason why not.
    pub(super) async fn try_open_upgrade_gate(&self) -> ApiResult<Result<(), &'static str>> {
        let local_class = self.node.get_membership().get_local_record().compatibility_class;
        let mut hosts = self.describe_hosts(self.read_all_hosts().await?);
        let mut pairs = MemberPairs::new();
        if hosts.iter().any(|host| !has_same_protocols(&host.compatibility_class, &local_class)) {
            pairs = self.read_member_pairs().await?;
            hosts = self.describe_hosts(self.read_all_hosts().await?);
        }
        Ok(self.upgrade_gate.try_open(&local_class, &hosts, &pairs))
    }

    async fn read_member_pairs(&self) -> ApiResult<MemberPairs> {
        let read_at = self.arbiter.start_complete_read().await?;
        let mut pages = self.arbiter.start_listing::<MatchRecord>(ListOptions::default());
        let mut pairs = MemberPairs::new();
        while let Some(page) = pages.receive_page().await? {
            for record in page.records.iter().map(|(_, it)| &it.value).filter(|it| it.end.is_none())
            {
                let agents = [&record.primary, &record.backup].map(|it| it.host.agent.to_string());
                let largest_bytes = pairs.entry(agents).or_default();
                *largest_bytes = record.descriptor.memory_request_bytes.max(*largest_bytes);
            }
        }
        self.arbiter.require_complete_records(read_at)?;
        Ok(pairs)
    }
}

fn runs_other_release(host: &HostInfo, local_class: &str) -> bool {
    host.state != HostState::Down && !has_same_protocols(&host.compatibility_class, local_class)
}

/// Stays open once it has opened, so that a load balancer keeps the hosts that were upgraded earlier.
pub(super) struct UpgradeGate {
    started_at: Instant,
    is_open: AtomicBool,
}

impl UpgradeGate {
    pub fn new() -> Self {
        Self { started_at: Instant::now(), is_open: AtomicBool::new(false) }
    }

    pub fn is_open(&self) -> bool {
        self.is_open.load(Ordering::Relaxed)
    }

    /// Opens the gate if the state of all `hosts` and `pairs` allows it, or returns the reason why not.
    fn try_open(
        &self,
        local_class: &str,
        hosts: &[HostInfo],
        pairs: &MemberPairs,
    ) -> Result<(), &'static str> {
        let mut classes = BTreeMap::<&str, Vec<_>>::new();
        for host in hosts.iter().filter(|host| runs_other_release(host, local_class)) {
            classes.entry(&host.compatibility_class).or_default().push(host);
        }
        let agents: BTreeMap<_, _> =
            classes.values().flatten().map(|host| (&host.agent_id, *host)).collect();
        let registered_agents: BTreeSet<_> = (hosts.iter())
            .filter(|host| !has_same_protocols(&host.compatibility_class, local_class))
            .map(|host| &host.agent_id)
            .collect();
        let mut members = Vec::new();
        for (agent_ids, &memory_bytes) in pairs {
            match agent_ids.each_ref().map(|agent_id| agents.get(agent_id)) {
                [Some(first), Some(second)] => members.extend(
                    [(first, second), (second, first)].map(|(host, peer)| PlacedMember {
                        host,
                        peer,
                        memory_bytes,
                    }),
                ),
                [None, None] if agent_ids.iter().any(|it| registered_agents.contains(it)) => {
                    return Err(
                        "the hosts of a match of another release are down, and may only be \
                                paused; restore them, or run `understudy match stop`",
                    );
                }
                [None, None] => {}
                _ => {
                    return Err("a match of another release has only one member; restart no \
                                further host of that release until it is protected or has ended");
                }
            }
        }
        let has_one_rack = count_racks(hosts.iter()) <= 1;
        if classes.values().any(|hosts| has_stranded_matches(hosts, &members, has_one_rack)) {
            return Err("the matches of another release could not move off one more rack; \
                        restart no further host of that release until they have ended");
        }
        if classes.iter().any(|(class, class_hosts)| {
            count_cpu_racks(hosts, class) >= MIN_RACK_COUNT && lacks_racks(class_hosts)
        }) {
            return Err(
                "the matches of another release could not move off one more rack and keep their \
                        members in two racks; restart no further host of that release until they have ended",
            );
        }
        // An earlier load lacks the matches that the previous agent of this host has moved there.
        if !classes.is_empty() && self.started_at.elapsed() < LOAD_PUBLICATION_TIME {
            return Err("the hosts of another release have not published their load yet");
        }
        self.is_open.store(true, Ordering::Relaxed);
        Ok(())
    }
}

/// The largest member on `host` whose other member is on `peer`.
struct PlacedMember<'a> {
    host: &'a HostInfo,
    peer: &'a HostInfo,
    memory_bytes: u64,
}

impl PlacedMember<'_> {
    /// Returns whether one of `targets` has room for it, wherever the rest of `moving_bytes` goes first.
    fn has_target(&self, targets: &[&HostInfo], moving_bytes: u128, is_peer_moving: bool) -> bool {
        // The bytes that must arrive on a host to leave too little for this member.
        let blocking_bytes = (targets.iter())
            .filter(|host| host.name != self.peer.name)
            .filter(|it| it.primary_count.saturating_add(it.backup_count) < it.replica_capacity)
            .filter_map(|host| {
                let free_bytes =
                    host.memory_capacity_bytes.saturating_sub(host.memory_reserved_bytes);
                Some(u128::from(free_bytes.checked_sub(self.memory_bytes)?) + 1)
            });
        // A peer that moves too may take the host with the most room.
        let peer_bytes = blocking_bytes.clone().max().filter(|_| is_peer_moving).unwrap_or(0);
        blocking_bytes.sum::<u128>() - peer_bytes
            > moving_bytes.saturating_sub(self.memory_bytes.into())
    }
}

/// Returns whether the matches on the `hosts` of one class could not move off one of their racks, or off
/// one of them if the fleet `has_one_rack`.
fn has_stranded_matches<'a>(
    hosts: &[&'a HostInfo],
    members: &[PlacedMember<'a>],
    has_one_rack: bool,
) -> bool {
    let get_domain = |host: &HostInfo| match has_one_rack {
        true => Rack { name: host.name.clone(), zone: None },
        false => host.get_rack(),
    };
    let domains: BTreeSet<_> = hosts.iter().map(|host| get_domain(host)).collect();
    domains.into_iter().any(|domain| {
        let is_in_domain = |host: &HostInfo| get_domain(host).is_same_rack(&domain);
        let is_target = |host: &&'a HostInfo| host.state == HostState::Up && !is_in_domain(host);
        let targets: Vec<_> = hosts.iter().copied().filter(is_target).collect();
        let is_moving = |host: &'a HostInfo| {
            is_in_domain(host) && host.compatibility_class == hosts[0].compatibility_class
        };
        let moving_bytes = (hosts.iter().filter(|host| is_moving(host)))
            .map(|host| u128::from(host.memory_reserved_bytes))
            .sum();
        !has_capacity(hosts, &targets)
            || (members.iter().filter(|member| is_moving(member.host)))
                .any(|member| !member.has_target(&targets, moving_bytes, is_moving(member.peer)))
    })
}

/// A host that has yet to declare its zone adds no rack if another has declared one of that name.
fn count_racks<'a>(hosts: impl Iterator<Item = &'a HostInfo>) -> usize {
    let racks: BTreeSet<_> = hosts.map(HostInfo::get_rack).collect();
    let is_declared = |rack: &Rack| racks.iter().any(|it| it != rack && it.is_same_rack(rack));
    racks.iter().filter(|rack| rack.zone.is_some() || !is_declared(rack)).count()
}

/// Returns the number of racks in which one of `hosts` runs with the CPU of `class`, in any release.
fn count_cpu_racks(hosts: &[HostInfo], class: &str) -> usize {
    let cpu_hash = class.rsplit(CPU_SEPARATOR).next();
    count_racks(hosts.iter().filter(|host| {
        host.state != HostState::Down
            && host.compatibility_class.rsplit(CPU_SEPARATOR).next() == cpu_hash
    }))
}

/// Returns whether the `hosts` of one class have a match, and are up in fewer than [`MIN_RACK_COUNT`] racks.
fn lacks_racks(hosts: &[&HostInfo]) -> bool {
    hosts.iter().any(|host| host.primary_count > 0 || host.backup_count > 0)
        && count_racks(hosts.iter().copied().filter(|host| host.state == HostState::Up))
            < MIN_RACK_COUNT
}

/// Returns whether the matches on `sources` fit on `targets`, which are some of them.
fn has_capacity(sources: &[&HostInfo], targets: &[&HostInfo]) -> bool {
    let sum = |hosts: &[&HostInfo], get_value: fn(&HostInfo) -> u64| {
        hosts.iter().map(|host| u128::from(get_value(host))).sum::<u128>()
    };
    // The loads are up to a few seconds old, so one member of a match that has just moved may be missing.
    let match_count = sum(sources, |host| host.primary_count.into())
        .max(sum(sources, |host| host.backup_count.into()));
    // Each match has its two members on different hosts.
    let slot_count: u128 =
        targets.iter().map(|host| match_count.min(host.replica_capacity.into())).sum();
    let used_millicores = sum(sources, |host| host.cpu.map_or(0, |it| it.used_millicores.into()));
    let capacity_millicores =
        sum(targets, |host| host.cpu.map_or(0, |it| it.capacity_millicores.into()));
    match_count == 0
        || (slot_count >= 2 * match_count
            && used_millicores as f64 <= SATURATION_THRESHOLD * capacity_millicores as f64
            && sum(targets, |host| host.memory_capacity_bytes)
                >= sum(sources, |host| host.memory_reserved_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOCAL_CLASS: &str = "peer5-runtime4-cpu-a";
    const OLD_CLASS: &str = "peer4-runtime3-cpu-a";

    /// Returns one upgraded host in rack 0, and a host of `OLD_CLASS` with two members in each of `racks`.
    fn create_fleet(racks: &[u8]) -> Vec<HostInfo> {
        let create_host = |(index, rack): (usize, &u8)| {
            let (class, count) = if index == 0 { (LOCAL_CLASS, 0) } else { (OLD_CLASS, 1) };
            let host = serde_json::json!({
                "name": index.to_string(), "rack": rack.to_string(), "state": "up", "agent_id": index.to_string(),
                "primary_count": count, "backup_count": count, "spare_count": 0,
                "replica_capacity": 10, "memory_reserved_bytes": count * 2, "memory_capacity_bytes": 10,
                "compatibility_class": class, "api_address": "127.0.0.1:1",
                "peer_address": "127.0.0.1:2", "player_address": "127.0.0.1:3",
            });
            serde_json::from_value(host).unwrap()
        };
        [0].iter().chain(racks).enumerate().map(create_host).collect()
    }

    fn is_stranded(racks: &[u8], modify_host: impl Fn(&mut HostInfo)) -> bool {
        let mut hosts = create_fleet(racks);
        hosts[1..].iter_mut().for_each(modify_host);
        let gate = UpgradeGate::new();
        let result = gate.try_open(LOCAL_CLASS, &hosts, &MemberPairs::new());
        assert_eq!(gate.is_open(), result.is_ok());
        result.is_err_and(|reason| reason.contains("could not move"))
    }

    #[tokio::test(start_paused = true)]
    async fn waits_for_current_loads_only_if_another_release_runs() {
        let pairs = MemberPairs::new();
        assert_eq!(UpgradeGate::new().try_open(LOCAL_CLASS, &create_fleet(&[]), &pairs), Ok(()));
        let (gate, hosts) = (UpgradeGate::new(), create_fleet(&[1, 2, 3]));
        assert!(
            gate.try_open(LOCAL_CLASS, &hosts, &pairs)
                .unwrap_err()
                .contains("published their load")
        );
        tokio::time::advance(LOAD_PUBLICATION_TIME).await;
        assert_eq!(gate.try_open(LOCAL_CLASS, &hosts, &pairs), Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn stays_closed_while_a_published_load_can_omit_a_moved_process() {
        let (gate, hosts) = (UpgradeGate::new(), create_fleet(&[1, 2, 3]));
        // A rate needs four samples, and the latest publication can precede the fourth.
        tokio::time::advance(Duration::from_secs(4) + LIVENESS_RENEWAL_INTERVAL).await;
        assert!(gate.try_open(LOCAL_CLASS, &hosts, &MemberPairs::new()).is_err());
    }

    #[test]
    fn needs_two_hosts_outside_every_rack() {
        for racks in [&[1, 2, 3][..], &[0, 0, 1, 1], &[0, 1, 2], &[0, 0, 0]] {
            assert!(!is_stranded(racks, |_| ()), "{racks:?}");
        }
        for racks in [&[1][..], &[1, 2], &[1, 1, 2], &[1, 1, 1], &[0, 0], &[0, 1], &[0, 0, 1]] {
            assert!(is_stranded(racks, |_| ()), "{racks:?}");
        }
    }

    #[test]
    fn racks_of_one_name_in_different_zones_are_different_racks() {
        let declare_zones = |zones: [&'static str; 4]| {
            move |host: &mut HostInfo| {
                host.zone = Some(zones[host.name.parse::<usize>().unwrap() - 1].into());
            }
        };
        assert!(!is_stranded(&[1, 1, 2, 2], declare_zones(["a", "b", "a", "b"])));
        assert!(is_stranded(&[0, 0, 0, 0], declare_zones(["a", "a", "a", "b"])));
        // The upgraded host declares no zone, and is in rack 0 of zone a.
        assert!(!is_stranded(&[0, 0, 0, 0], declare_zones(["a"; 4])));
    }

    #[test]
    fn needs_two_racks_outside_every_rack_in_a_fleet_of_three() {
        assert!(is_stranded(&[1, 1, 2, 2], |_| ()));
        let cordon_rack = |host: &mut HostInfo| {
            if host.rack == "3" {
                host.state = HostState::Cordoned;
            }
        };
        assert!(is_stranded(&[1, 1, 2, 2, 3], cordon_rack));
    }

    #[test]
    fn needs_no_third_rack_for_a_cpu_that_runs_in_only_two() {
        for (class, expected) in [("peer4-runtime3-cpu-a", true), ("peer4-runtime3-cpu-b", false)] {
            assert_eq!(
                is_stranded(&[1, 1, 2, 2], |it| it.compatibility_class = class.into()),
                expected
            );
        }
        let stop_rack = |host: &mut HostInfo| {
            if host.rack == "2" {
                host.state = HostState::Down;
            }
        };
        assert!(!is_stranded(&[0, 0, 1, 1, 2], stop_rack));
    }

    #[test]
    fn needs_room_on_hosts_that_are_up() {
        assert!(is_stranded(&[1, 2, 3], |host| host.replica_capacity = 2));
        assert!(is_stranded(&[1, 2, 3], |host| host.memory_capacity_bytes = 2));
        assert!(is_stranded(&[1, 2, 3], |host| host.state = HostState::Cordoned));
        assert!(is_stranded(&[0, 0, 1, 1], |host| host.state = HostState::Cordoned));
    }

    #[test]
    fn needs_cpu_below_the_saturation_threshold_outside_every_rack() {
        for (used_millicores, expected) in [(560, false), (570, true)] {
            let cpu = understudy_operator::api::HostCpu {
                capacity_millicores: 1_000,
                used_millicores,
                unavailable_millicores: 400,
                busiest_shard_millicores: 0,
                is_saturated: false,
            };
            assert_eq!(is_stranded(&[1, 2, 3], |host| host.cpu = Some(cpu)), expected);
        }
    }

    /// Returns why the gate stays closed for one match of `memory_bytes` on the agents `agent_ids`.
    /// Each old host has 8 bytes free.
    fn find_refusal(racks: &[u8], agent_ids: [&str; 2], memory_bytes: u64) -> &'static str {
        let pairs = MemberPairs::from([(agent_ids.map(str::to_owned), memory_bytes)]);
        UpgradeGate::new().try_open(LOCAL_CLASS, &create_fleet(racks), &pairs).unwrap_err()
    }

    #[tokio::test(start_paused = true)]
    async fn needs_one_host_with_room_for_each_member() {
        assert!(find_refusal(&[1, 2, 3, 4], ["1", "2"], 8).contains("published their load"));
        assert!(find_refusal(&[1, 2, 3, 4], ["1", "2"], 9).contains("could not move"));
    }

    #[tokio::test(start_paused = true)]
    async fn waits_for_a_match_of_another_release_that_has_one_member() {
        assert!(find_refusal(&[1, 2, 3], ["1", "restarted"], 1).contains("only one member"));
        assert!(find_refusal(&[1, 2, 3], ["0", "restarted"], 1).contains("published their load"));
    }

    #[test]
    fn waits_for_a_match_whose_hosts_of_another_release_are_down() {
        let mut hosts = create_fleet(&[1, 2]);
        hosts[1..].iter_mut().for_each(|host| host.state = HostState::Down);
        let (gate, pairs) = (UpgradeGate::new(), [(["1", "2"].map(str::to_owned), 1)].into());
        assert!(gate.try_open(LOCAL_CLASS, &hosts, &pairs).unwrap_err().contains("are down"));
        assert_eq!(gate.try_open(LOCAL_CLASS, &hosts, &MemberPairs::new()), Ok(()));
    }

    #[test]
    fn ignores_empty_hosts_and_other_cpus_of_this_release() {
        assert!(!is_stranded(&[1, 2], |host| (host.primary_count, host.backup_count) = (0, 0)));
        assert!(!is_stranded(&[1, 2], |it| it.compatibility_class = "peer5-runtime4-cpu-b".into()));
    }
}
