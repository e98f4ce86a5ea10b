"""Fault schedules for the quorums: double failures, faults of followers, and damaged members."""

import signal
import time
from itertools import combinations, product

from harness import Harness
from scenarios import fail_and_restart, register_scenario
from spare_scenarios import MATCH, inject_drift, wait_for_next_tick


def get_member_hosts(harness: Harness) -> list[str]:
    """Returns the members of MATCH, with the primary first, once it has all its copies."""
    harness.wait_for_protection()
    return harness.protected_members[MATCH]


def kill_member_pairs(harness: Harness) -> None:
    for disk, indexes in product(("empty", "current"), combinations(range(harness.copy_count), 2)):
        hosts = get_member_hosts(harness)
        fail_and_restart(harness, *(hosts[index] for index in indexes), disk=disk)


@register_scenario
def kill_two_hosts(harness: Harness) -> None:
    """Each pair of members dies at once, and no match is exempt from P5."""
    harness.start_fleet(6, has_etcd=True)
    kill_member_pairs(harness)


@register_scenario
def kill_two_of_four_hosts(harness: Harness) -> None:
    """No host is left for a copy, so the two survivors continue by themselves."""
    harness.start_fleet(4)
    kill_member_pairs(harness)


@register_scenario
def kill_all_followers(harness: Harness) -> None:
    harness.start_fleet(6, match_count=1)
    for _ in range(4):
        fail_and_restart(harness, *get_member_hosts(harness)[1:])


@register_scenario
def kill_racks_and_zones(harness: Harness) -> None:
    """Two racks of nine die at once, and then each of the three zones."""
    harness.cluster.options += ["--zones", "3"]
    cluster = harness.start_fleet(9, rack_count=9, match_count=12, has_etcd=True)
    zones = {host["name"]: host["zone"] for host in cluster.query_json("host", "list")}
    for zone in sorted(set(zones.values())):
        fail_and_restart(harness, *harness.random.sample(cluster.hosts, 2))
        for name, hosts in harness.protected_members.items():
            member_zones = [zones[host] for host in hosts]
            is_spread = max(map(member_zones.count, member_zones)) <= 2
            harness.expect_true("placement", is_spread, f"{name} is in {member_zones}")
        fail_and_restart(harness, *(host for host in cluster.hosts if zones[host] == zone))


@register_scenario
def fail_followers_without_arbiter(harness: Harness) -> None:
    """The members cannot change. Any three that include the primary commit, and no two do."""
    cluster = harness.start_fleet(4, match_count=1)
    for first_index, second_index in ((1, 2), (2, 3), (3, 1)):
        hosts = get_member_hosts(harness)
        cluster.halt_process(cluster.get_arbiter_pid(), signal.SIGSTOP)
        cluster.stop_hosts(hosts[first_index])
        time.sleep(7)  # Exceeds the delay before the primary tries to remove a member.
        cluster.stop_hosts(hosts[second_index])
        with harness.exempt_matches([MATCH], is_held=True):
            time.sleep(2)
        cluster.resume_process(cluster.get_arbiter_pid())
        fail_and_restart(harness, hosts[first_index], hosts[second_index])


@register_scenario
def kill_primaries_beside_lossy_followers(harness: Harness) -> None:
    """One survivor loses 30% of its datagrams to and from the other hosts."""
    cluster = harness.start_fleet(5)
    for index in (1, 2, 3) * 2:
        hosts = get_member_hosts(harness)
        port = cluster.get_address(hosts[index], "peer")[1]
        selectors = [f"udp {end} {port} numgen random mod 100 < 30" for end in ("sport", "dport")]
        cluster.drop_packets(f"30% loss at {hosts[index]}", selectors)
        time.sleep(1)
        cluster.stop_hosts(hosts[0])
        harness.wait_for_progress()
        cluster.heal_network()
        fail_and_restart(harness, hosts[0])


def damage_members(harness: Harness, damaged_count: int) -> None:
    """The damaged members must be outvoted, and the match later continues from their repairs."""
    cluster = harness.start_fleet(harness.copy_count, match_count=1)
    harness.record.outcomes[MATCH].is_drift_allowed = True
    for indexes in combinations(range(harness.copy_count), damaged_count):
        hosts = get_member_hosts(harness)
        damaged_hosts = [hosts[index] for index in indexes]
        for pid in [cluster.find_replica_pid(host, MATCH) for host in damaged_hosts]:
            cluster.log_fault(f"change the memory of {pid}")
            inject_drift(pid, is_reported=True)
        wait_for_next_tick(harness)
        time.sleep(1)
        harness.wait_for_protection()
        fail_and_restart(
            harness, *[host for host in hosts if host not in damaged_hosts][: len(hosts) - 2]
        )


@register_scenario
def damage_one_member(harness: Harness) -> None:
    damage_members(harness, 1)


@register_scenario
def damage_two_members(harness: Harness) -> None:
    damage_members(harness, 2)


@register_scenario
def pause_the_only_intact_member(harness: Harness) -> None:
    """The one intact follower dies while the others await repair, and the primary then pauses."""
    cluster = harness.start_fleet(harness.copy_count, match_count=1)
    harness.record.outcomes[MATCH].is_drift_allowed = True
    for _ in range(3):
        primary, verifier, *damaged_hosts = get_member_hosts(harness)
        ports = [cluster.get_address(host, "peer")[1] for host in damaged_hosts]
        with harness.exempt_matches([MATCH]):
            cluster.drop_packets("delay the repairs", [f"tcp dport {port}" for port in ports])
            for host in damaged_hosts:
                inject_drift(cluster.find_replica_pid(host, MATCH), is_reported=True)
            time.sleep(1)
            cluster.kill_hosts(verifier)
            time.sleep(0.1)
            cluster.stop_hosts(primary)
            time.sleep(0.5)
            cluster.heal_network()
            cluster.resume_hosts(primary)
        harness.wait_for_progress()
        cluster.restart_hosts(verifier, disk="empty")
