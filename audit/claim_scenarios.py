"""Fault schedules between a suspicion and the end of a claim, and for failovers through the proxy."""

import os
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from itertools import product
from pathlib import Path

from etcd_relay import EtcdRelay
from harness import Harness
from local_cluster import wait_until
from players import ProxyPlayer
from record import Members
from scenarios import fail_and_restart, kill_pause_and_partition_primaries, register_scenario
from spare_scenarios import MATCH, OTHER_MEMBER, fail_both_members_in_turn, get_hosts

MIXED_LOOPS = {"match-1": "drain", "match-2": "collect"}


@register_scenario
def cut_only_member_paths(harness: Harness) -> None:
    """The primary and the backup reach the third member. The cut ends before the verdict, or later."""
    harness.fixed_loops = MIXED_LOOPS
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
    """The primary or the backup is suspected briefly. Then one of them dies."""
    harness.fixed_loops = MIXED_LOOPS
    cluster = harness.start_fleet(3, match_count=3)
    for duration, paused, dead in product((0.015, 0.03), OTHER_MEMBER, OTHER_MEMBER):
        for is_spare_cut in (False, True):
            hosts = get_hosts(harness)
            cluster.stop_hosts(hosts[paused])
            time.sleep(duration)
            if is_spare_cut:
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


def hold_takeover_claims(harness: Harness, relay: EtcdRelay) -> Members:
    """Delays the claims of all later epochs of MATCH, and returns its current route."""
    harness.wait_for_protection()
    route = harness.get_members(MATCH)
    relay.hold_writes(lambda write: write.epoch > route.epoch)
    return route


def wait_for_claimants(relay: EtcdRelay, claimant_count: int) -> list[str]:
    def list_claimants() -> list[str]:
        return list(dict.fromkeys(write.primary for write in relay.list_held_writes()))

    if not wait_until(lambda: len(list_claimants()) >= claimant_count, 3, 0.002):
        raise RuntimeError(f"fewer than {claimant_count} hosts sent a claim within 3 s")
    return list_claimants()


def delay_takeover_claims(
    harness: Harness, decide_claim: Callable[[EtcdRelay, str, str], None]
) -> None:
    """Pauses the primary and delays the claims of the followers.

    `decide_claim` receives the relay and the hosts of the primary and of the first claimant.
    """
    relay = harness.cluster.etcd_relay = EtcdRelay()
    cluster = harness.start_fleet(4, match_count=1, has_etcd=True)
    for delay in (0, 0.02, 0.1, 0.4, 1, 2.5):
        route = hold_takeover_claims(harness, relay)
        cluster.stop_hosts(route.primary)
        with harness.exempt_matches([MATCH], is_held=True):
            claimant = wait_for_claimants(relay, 1)[0]
            cluster.log_fault(f"delay the claim of {claimant}")
            time.sleep(delay)
            harness.record_stored_console(MATCH, claimant)
            members = harness.get_members(MATCH)
            detail = f"{members} precedes its claim"
            harness.expect_true("P4.claim", members.epoch == route.epoch, detail)
        decide_claim(relay, route.primary, claimant)
    harness.wait_for_protection()


@register_scenario
def win_delayed_claims(harness: Harness) -> None:
    def decide_claim(relay: EtcdRelay, primary: str, _: str) -> None:
        relay.release_requests()
        harness.wait_for_progress()
        harness.cluster.resume_hosts(primary)

    delay_takeover_claims(harness, decide_claim)


@register_scenario
def outlast_delayed_claims(harness: Harness) -> None:
    """The old primary returns and plays on, until the claim arrives."""

    def decide_claim(relay: EtcdRelay, primary: str, claimant: str) -> None:
        harness.cluster.resume_hosts(primary)
        harness.wait_for_progress()
        members = harness.get_members(MATCH)
        harness.expect_true("P4.claim", members.primary == primary, f"{members} has no claim")
        relay.release_requests()
        harness.wait_for_protection()
        harness.record_stored_console(MATCH, claimant)
        # The match continues from the state and the output of the claimant.
        if claimant not in harness.protected_members[MATCH][:2]:
            harness.cluster.run_command("match", "migrate", MATCH, "--to", claimant)

    delay_takeover_claims(harness, decide_claim)


@register_scenario
def kill_claimants(harness: Harness) -> None:
    """The claim of a dead follower arrives as the old primary returns, or after it has resumed."""
    offsets = iter((0, 1, 0.1, 0, 0.2, 0))

    def decide_claim(relay: EtcdRelay, primary: str, claimant: str) -> None:
        harness.cluster.stop_hosts(claimant)
        harness.cluster.resume_hosts(primary)
        time.sleep(next(offsets))
        relay.release_requests()
        fail_and_restart(harness, claimant)

    delay_takeover_claims(harness, decide_claim)


@register_scenario
def race_delayed_claims(harness: Harness) -> None:
    """Two followers claim one epoch. A second follower stops, and then one claim is stored first."""
    relay = harness.cluster.etcd_relay = EtcdRelay()
    cluster = harness.start_fleet(5, match_count=1, has_etcd=True)
    for winner_index, stopped_index in product(range(2), range(3)):
        route = hold_takeover_claims(harness, relay)
        cluster.stop_hosts(route.primary)
        with harness.exempt_matches([MATCH], is_held=True):
            hosts = wait_for_claimants(relay, 2)[:2]
            hosts += set(harness.protected_members[MATCH]) - {route.primary, *hosts}
            cluster.stop_hosts(hosts[stopped_index])
        relay.release_writes_of(hosts[winner_index])
        time.sleep(0.1)
        relay.release_requests()
        fail_and_restart(harness, route.primary, hosts[stopped_index])
        history = cluster.query_json("match", "show", MATCH)["history"]
        primaries = {entry["primary"] for entry in history if entry["epoch"] == route.epoch + 1}
        detail = f"epoch {route.epoch + 1} has {primaries}, expected {hosts[winner_index]}"
        harness.expect_true("P4.claim", primaries <= {hosts[winner_index]}, detail)


def kill_hosts_during_claims(harness: Harness, victim: str) -> None:
    """One of three members is paused, and the claimant or the spare dies during the delayed claim.

    The paused member then returns from its pause, and the claim arrives before or after its own.
    """
    relay = harness.cluster.etcd_relay = EtcdRelay()
    harness.fixed_loops = MIXED_LOOPS
    cluster = harness.start_fleet(3, match_count=3, has_etcd=True)
    match_id = cluster.list_matches()[MATCH]["id"]

    def holds_claim() -> bool:
        return any(write.name == MATCH for write in relay.list_held_writes())

    for claimant, delay, is_stored_first in product(OTHER_MEMBER, (0.01, 0.3), (True, False)):
        hosts = get_hosts(harness)
        time.sleep(0.5)  # The previous epoch writes its history after 0.2 s.
        paused_host = hosts[OTHER_MEMBER[claimant]]
        dead_host = hosts[claimant if victim == "claimant" else "spare"]
        relay.hold_writes(lambda _: True)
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
                    if victim == "spare":  # The winner may send what the spare had verified.
                        before_claim.close()
                    relay.release_requests()
                    time.sleep(0.3)
            relay.hold_only_writes_of(hosts[claimant])
            cluster.resume_hosts(paused_host)
            if victim == "spare":
                time.sleep(0.2)
                relay.release_requests()
        harness.wait_for_progress()
        relay.release_requests()
        fail_and_restart(harness, dead_host)


@register_scenario
def kill_claimants_among_three_members(harness: Harness) -> None:
    kill_hosts_during_claims(harness, "claimant")


@register_scenario
def kill_spares_during_claims(harness: Harness) -> None:
    kill_hosts_during_claims(harness, "spare")


@register_scenario
def pause_primaries_that_wake_per_input(harness: Harness) -> None:
    """The paused primary has records that left only as previews. It must then be the new backup."""
    harness.fixed_loops = {"match-1": "collect"}
    cluster = harness.start_fleet(3, match_count=2)
    for player in harness.players:
        player.input_interval = 1 / 250
    for duration, name in product((0.03, 0.06, 0.15, 1), harness.list_live_matches()):
        for is_successor_killed in (False, True):
            harness.wait_for_protection()
            primary, backup = harness.get_members(name).hosts[:2]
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
