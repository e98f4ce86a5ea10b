//! Decides whether a rolling upgrade may go on to the next hosts.
//!
//! The matches of a release with other protocols cannot move to this one. Each restart therefore
//! leaves them fewer hosts, and an agent of release 0.1.0 exits even if its matches cannot move.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::time::Instant;
use understudy_core::placement::LIVENESS_RENEWAL_INTERVAL;
use understudy_operator::api::{HostInfo, HostState};
use understudy_protocol::compatibility::has_same_protocols;

/// The time in which every running host publishes its load.
const LOAD_PUBLICATION_TIME: Duration =
    LIVENESS_RENEWAL_INTERVAL.saturating_add(Duration::from_secs(1));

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

    /// Opens the gate if the state of all `hosts` allows it, or returns the reason why not.
    pub fn try_open(&self, local_class: &str, hosts: &[HostInfo]) -> Result<(), &'static str> {
        let mut classes = BTreeMap::<&str, Vec<_>>::new();
        for host in hosts.iter().filter(|host| host.state != HostState::Down) {
            if !has_same_protocols(&host.compatibility_class, local_class) {
                classes.entry(&host.compatibility_class).or_default().push(host);
            }
        }
        let has_one_rack = hosts.iter().all(|host| host.rack == hosts[0].rack);
        if classes.values().any(|hosts| has_stranded_matches(hosts, has_one_rack)) {
            return Err("the matches of another release could not move off one more rack; \
                        restart no further host of that release until they have ended");
        }
        // An earlier load lacks the matches that the previous agent of this host has moved there.
        if !classes.is_empty() && self.started_at.elapsed() < LOAD_PUBLICATION_TIME {
            return Err("the hosts of another release have not published their load yet");
        }
        self.is_open.store(true, Ordering::Relaxed);
        Ok(())
    }
}

/// Returns whether the matches on the `hosts` of one class could not move off one of their racks, or off
/// one of them if the fleet `has_one_rack`.
fn has_stranded_matches<'a>(hosts: &[&'a HostInfo], has_one_rack: bool) -> bool {
    let get_domain = |host: &'a HostInfo| if has_one_rack { &host.name } else { &host.rack };
    let domains: BTreeSet<_> = hosts.iter().map(|host| get_domain(host)).collect();
    domains.into_iter().any(|domain| {
        let is_target =
            |host: &&'a HostInfo| host.state == HostState::Up && get_domain(host) != domain;
        !has_room(hosts, &hosts.iter().copied().filter(is_target).collect::<Vec<_>>())
    })
}

/// Returns whether the matches on `sources` fit on `targets`, which are some of them.
fn has_room(sources: &[&HostInfo], targets: &[&HostInfo]) -> bool {
    let sum = |hosts: &[&HostInfo], get_value: fn(&HostInfo) -> u64| {
        hosts.iter().map(|host| u128::from(get_value(host))).sum::<u128>()
    };
    // The loads are up to a few seconds old, so one member of a match that has just moved may be missing.
    let match_count = sum(sources, |host| host.primary_count.into())
        .max(sum(sources, |host| host.backup_count.into()));
    // Each match has its two members on different hosts.
    let slot_count: u128 =
        targets.iter().map(|host| match_count.min(host.replica_capacity.into())).sum();
    match_count == 0
        || (slot_count >= 2 * match_count
            && sum(targets, |host| host.memory_capacity_bytes)
                >= sum(sources, |host| host.memory_reserved_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOCAL_CLASS: &str = "peer3-runtime1-cpu-a";
    const OLD_CLASS: &str = "peer2-runtime-f-cpu-b";

    /// Returns one upgraded host in rack 0, and a host of `OLD_CLASS` with two members in each of `racks`.
    fn create_fleet(racks: &[u8]) -> Vec<HostInfo> {
        let create_host = |(index, rack): (usize, &u8)| {
            let (class, count) = if index == 0 { (LOCAL_CLASS, 0) } else { (OLD_CLASS, 1) };
            let host = serde_json::json!({
                "name": index.to_string(), "rack": rack.to_string(), "state": "up", "agent_id": "",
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
        let result = gate.try_open(LOCAL_CLASS, &hosts);
        assert_eq!(gate.is_open(), result.is_ok());
        result.is_err_and(|reason| reason.contains("could not move"))
    }

    #[tokio::test(start_paused = true)]
    async fn waits_for_current_loads_only_if_another_release_runs() {
        assert_eq!(UpgradeGate::new().try_open(LOCAL_CLASS, &create_fleet(&[])), Ok(()));
        let (gate, hosts) = (UpgradeGate::new(), create_fleet(&[1, 2, 3]));
        assert!(gate.try_open(LOCAL_CLASS, &hosts).unwrap_err().contains("published their load"));
        tokio::time::advance(LOAD_PUBLICATION_TIME).await;
        assert_eq!(gate.try_open(LOCAL_CLASS, &hosts), Ok(()));
    }

    #[test]
    fn needs_two_hosts_outside_every_rack() {
        for racks in [&[1, 2, 3][..], &[1, 1, 2, 2], &[0, 0, 0]] {
            assert!(!is_stranded(racks, |_| ()), "{racks:?}");
        }
        for racks in [&[1][..], &[1, 2], &[1, 1, 2], &[1, 1, 1], &[0, 0]] {
            assert!(is_stranded(racks, |_| ()), "{racks:?}");
        }
    }

    #[test]
    fn needs_room_on_hosts_that_are_up() {
        assert!(is_stranded(&[1, 2, 3], |host| host.replica_capacity = 2));
        assert!(is_stranded(&[1, 2, 3], |host| host.memory_capacity_bytes = 2));
        assert!(is_stranded(&[1, 2, 3], |host| host.state = HostState::Cordoned));
    }

    #[test]
    fn ignores_empty_hosts_and_other_cpus_of_this_release() {
        assert!(!is_stranded(&[1, 2], |host| (host.primary_count, host.backup_count) = (0, 0)));
        assert!(!is_stranded(&[1, 2], |it| it.compatibility_class = "peer3-runtime1-cpu-b".into()));
    }
}
