"""Fault schedules between a suspicion and the end of a claim, and for failovers through the proxy."""

import os
import time
from contextlib import ExitStack, suppress
from functools import partial
from itertools import product
from pathlib import Path

from etcd_relay import EtcdRelay
from harness import Harness
from local_cluster import wait_until
from players import ProxyPlayer
from scenarios import fail_and_restart, kill_pause_and_partition_primaries, register_scenario
from spare_scenarios import MATCH, fail_both_members_in_turn, get_hosts

OTHER_MEMBER = {"primary": "backup", "backup": "primary"}
MIXED_LOOPS = {"match-1": "drain", "match-2": "collect"}


@register_scenario
def cut_only_member_paths(harness: Harness) -> None:
    """Both members reach the spare. The cut ends before the verdict, during the yield, or later."""
    harness.fixed_loops = MIXED_LOOPS
    harness.start_options += ["--spare", "replay"]
    cluster = harness.start_fleet(3)
    for duration in (0.02, 0.04, 0.06, 0.08, 0.12, 0.5):
        for sources in (["primary"], ["backup"], ["primary", "backup"]):
            hosts = get_hosts(harness)
            cluster.cut_links([(hosts[role], hosts[OTHER_MEMBER[role]]) for role in sources])
            time.sleep(duration)
            cluster.heal_network()
        fail_both_members_in_turn(harness, get_hosts(harness), "primary")
    for role in OTHER_MEMBER:
        hosts = get_hosts(harness)
        link = hosts[role], hosts[OTHER_MEMBER[role]]
        cluster.cut_links([link, link[::-1]])
        time.sleep(3.5)  # Exceeds the limit of P5, so no match can wait for the path.
        cluster.heal_network()
    harness.wait_for_protection()


@register_scenario
def fail_members_after_withdrawn_suspicions(harness: Harness) -> None:
    """A member pins the only spare and may release it. Then one of the members dies."""
    harness.fixed_loops = MIXED_LOOPS
    harness.start_options += ["--spare", "replay"]
    cluster = harness.start_fleet(3, match_count=3)
    for duration, paused, dead in product((0.015, 0.03), OTHER_MEMBER, OTHER_MEMBER):
        for is_release_lost in (False, True):
            hosts = get_hosts(harness)
            cluster.stop_hosts(hosts[paused])
            time.sleep(duration)
            if is_release_lost:
                cluster.cut_links([(hosts[OTHER_MEMBER[paused]], hosts["spare"])])
            cluster.resume_hosts(hosts[paused])
            time.sleep(0.01)
            cluster.stop_hosts(hosts[dead])
            cluster.heal_network()
            fail_and_restart(harness, hosts[dead])


@register_scenario
def pause_hosts_back_to_back(harness: Harness) -> None:
    """The second pause begins `offset` after the first ends, and needs the host that has returned."""
    harness.fixed_loops = MIXED_LOOPS
    cluster = harness.start_fleet(3, match_count=9)
    for index, offset in enumerate((-0.05, -0.01, 0, 0.01, 0.03, 0.1) * 2):
        harness.wait_for_protection()
        first, second = harness.random.sample(cluster.hosts, 2)
        cluster.stop_hosts(first)
        time.sleep((2, 0.4)[index // 6])
        if offset < 0:
            cluster.stop_hosts(second)
            with harness.exempt_matches(harness.list_live_matches(), is_held=True):
                time.sleep(-offset)
        cluster.resume_hosts(first)
        time.sleep(max(0, offset))
        cluster.stop_hosts(second)
        harness.wait_for_progress()
        cluster.resume_hosts(second)
    harness.wait_for_protection()


@register_scenario
def fail_members_while_spares_await_permits(harness: Harness) -> None:
    """Each agent starts on one core, so only one spare of a returned host replays at a time."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [min(cores)])
    cluster = harness.start_fleet(3, match_count=0)
    os.sched_setaffinity(0, cores)
    for host in cluster.hosts:
        for thread in Path(f"/proc/{cluster.get_agent_pid(host)}/task").iterdir():
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cores)
    harness.start_options += ["--spare", "replay"]
    names = [f"match-{index}" for index in range(18)]
    list(harness.pool.map(harness.start_match, names, [1] * len(names)))
    harness.connect_matches(names)
    for offset in (0, 0.01, 0.03, 0.06, 0.1, 0.2):
        harness.wait_for_protection()
        returning_host, failing_host = harness.random.sample(cluster.hosts, 2)
        cluster.stop_hosts(returning_host)
        time.sleep(3)
        cluster.resume_hosts(returning_host)
        time.sleep(offset)
        cluster.stop_hosts(failing_host)
        harness.wait_for_progress()
        cluster.resume_hosts(failing_host)
    harness.wait_for_protection()


def kill_hosts_during_claims(harness: Harness, victim: str) -> None:
    """The only spare has run the first tick of a delayed claim when it or the claimant dies.

    The other member then returns from its pause, and the claim arrives before or after its own.
    """
    relay = harness.cluster.etcd_relay = EtcdRelay()
    harness.fixed_loops = MIXED_LOOPS
    harness.start_options += ["--spare", "replay"]
    cluster = harness.start_fleet(3, match_count=3, has_etcd=True)
    match_id = cluster.list_matches()[MATCH]["id"]

    def is_claim_without(host: str, request: bytes) -> bool:
        is_record = b"matches/match-" in request and b'"version"' in request
        return is_record and f'"{host}"'.encode() not in request

    def holds_claim() -> bool:
        return any(f"matches/{MATCH}".encode() in it for it in list(relay.held_frames.values()))

    for claimant, delay, is_stored_first in product(OTHER_MEMBER, (0.01, 0.3), (True, False)):
        hosts = get_hosts(harness)
        time.sleep(0.5)  # The previous epoch writes its history after 0.2 s.
        paused_host = hosts[OTHER_MEMBER[claimant]]
        dead_host = hosts[claimant if victim == "claimant" else "spare"]
        relay.hold_requests(partial(is_claim_without, paused_host))
        cluster.stop_hosts(paused_host)
        with harness.exempt_matches(harness.list_live_matches()):
            with ExitStack() as after_death, ExitStack() as before_claim:
                before_claim.enter_context(harness.exempt_matches([MATCH], is_held=True))
                if not wait_until(holds_claim, 3, 0.002):
                    raise RuntimeError(f"{hosts[claimant]} sent no claim within 3 s")
                time.sleep(delay)
                cluster.stop_hosts(dead_host)
                after_death.enter_context(harness.exempt_matches([MATCH], is_held=True))
                for role in (claimant, "spare"):
                    harness.record_stored_console(MATCH, hosts[role], match_id)
                if is_stored_first:
                    if victim == "nominee":  # The winner may send what its nominee had verified.
                        before_claim.close()
                    relay.release_requests()
                    time.sleep(0.3)
            cluster.resume_hosts(paused_host)
            if victim == "nominee":
                time.sleep(0.2)
                relay.release_requests()
        harness.wait_for_progress()
        relay.release_requests()
        fail_and_restart(harness, dead_host)


@register_scenario
def kill_claimants_with_nominated_spares(harness: Harness) -> None:
    kill_hosts_during_claims(harness, "claimant")


@register_scenario
def kill_nominees(harness: Harness) -> None:
    kill_hosts_during_claims(harness, "nominee")


@register_scenario
def pause_primaries_that_wake_per_input(harness: Harness) -> None:
    """The paused primary has records that left only as previews. It must then be the new backup."""
    harness.fixed_loops = {"match-1": "collect"}
    harness.start_options += ["--spare", "replay"]
    cluster = harness.start_fleet(3, match_count=2)
    for player in harness.players:
        player.input_interval = 1 / 250
    for duration, name in product((0.03, 0.06, 0.15, 1), harness.list_live_matches()):
        for is_successor_killed in (False, True):
            harness.wait_for_protection()
            _, primary, backup = harness.get_members(name)
            time.sleep(harness.random.uniform(0, 0.034))
            cluster.stop_hosts(primary)
            time.sleep(duration)
            cluster.resume_hosts(primary)
            if is_successor_killed:
                fail_and_restart(harness, backup)
    harness.wait_for_protection()


@register_scenario
def fail_hosts_with_proxy_bundles(harness: Harness) -> None:
    """Each match has 16 UDP sessions on one listener, so they share datagrams and scheduled reads."""
    harness.fixed_loops = {"match-0": "drain", "match-1": "collect"}
    cluster = harness.start_fleet(4, match_count=3)
    for name, _ in product(harness.list_live_matches(), range(14)):
        harness.add_player(ProxyPlayer(name, harness.proxy_ips[name], False, 30))
    for duration in (0.05, 0.15, 1):
        time.sleep(1.2)  # The proxy schedules its reads after two periods of 0.5 s.
        kill_pause_and_partition_primaries(harness, duration)
    ip = cluster.get_address(cluster.hosts[0], "player")[0]
    ports = ", ".join(str(cluster.get_address(host, "player")[1]) for host in cluster.hosts)
    selectors = [
        f"ip {address} {ip} udp {port} {{ {ports} }} numgen random mod 100 < 5"
        for address, port in (("saddr", "sport"), ("daddr", "dport"))
    ]
    cluster.drop_packets("5% loss of player datagrams", selectors)
    for name in harness.list_live_matches():
        time.sleep(1.2)
        fail_and_restart(harness, harness.get_members(name).primary)
    cluster.heal_network()
