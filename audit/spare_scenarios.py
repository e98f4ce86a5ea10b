"""Fault schedules for the spare, the third member: it lags, drifts, lacks a file, or returns."""

import signal
import struct
import subprocess
import time
from itertools import product
from pathlib import Path

from harness import Harness
from local_cluster import wait_until
from record import mix_hash
from scenarios import fail_and_restart, register_scenario

MATCH = "match-0"
OTHER_MEMBER = {"primary": "backup", "backup": "primary"}
PAGE_BYTES = 4096
# The constants of game_files.h.
FILE_COUNT, FILE_INTERVAL_TICKS = 1000, 4
# Target T6: the time from the return of a paused host until every match has a spare.
SPARE_RETURN_LIMIT_SECONDS = 2


def get_hosts(harness: Harness) -> dict[str, str]:
    """Returns the host of each role of MATCH, once it has a spare."""
    harness.wait_for_protection()
    match = harness.cluster.list_matches()[MATCH]
    return {role: match[role] for role in ("primary", "backup", "spare")}


def fail_both_members_in_turn(harness: Harness, hosts: dict[str, str], first_role: str) -> None:
    """Afterwards all state of MATCH descends from the replica that replaced `first_role`."""
    fail_and_restart(harness, hosts[first_role])
    fail_and_restart(harness, hosts[OTHER_MEMBER[first_role]])


@register_scenario
def fail_members_with_stopped_spares(harness: Harness) -> None:
    """The only other host has a spare whose process stops, and resumes late or never."""
    cluster = harness.start_fleet(3, match_count=3)
    # The last lag exceeds the 15 s for which the members retain the log.
    schedule = ((0, 0.1), (0.2, 0.03), (0.2, None), (1, 0), (1, None), (4, 0.06), (16.5, 0))
    for index, (lag, resume_offset) in enumerate(schedule):
        hosts, role = get_hosts(harness), ("primary", "backup")[index % 2]
        pid = cluster.find_replica_pid(hosts["spare"], MATCH)
        cluster.halt_process(pid, signal.SIGSTOP)
        time.sleep(lag)
        cluster.stop_hosts(hosts[role])
        if resume_offset is None:
            harness.wait_for_progress()
        else:
            time.sleep(resume_offset)
        cluster.resume_process(pid)
        fail_both_members_in_turn(harness, hosts, role)


@register_scenario
def fail_members_with_unfed_spares(harness: Harness) -> None:
    """One member or both cannot reach the spare, until the other member fails."""
    cluster = harness.start_fleet(3, match_count=1)
    for lag, role, is_one_link in product((0.15, 2), ("primary", "backup"), (False, True)):
        hosts = get_hosts(harness)
        sources = [hosts[role]] if is_one_link else [hosts["primary"], hosts["backup"]]
        cluster.cut_links([(source, hosts["spare"]) for source in sources])
        time.sleep(lag)
        cluster.stop_hosts(hosts[role])
        cluster.heal_network()
        fail_both_members_in_turn(harness, hosts, role)


def get_latest_tick(harness: Harness) -> int:
    return next(s for s in harness.record.sessions if s.match == MATCH).updates[-1].tick


def wait_for_next_tick(harness: Harness) -> None:
    """Waits for a tick that no replica can have run yet. The latest one may still be in transit."""
    tick = get_latest_tick(harness)
    wait_until(lambda: get_latest_tick(harness) > tick + 1, 3, 0.002)


def inject_drift(pid: int, is_reported: bool) -> None:
    """Changes `drift_source` of game.c in process `pid`, so that its next tick differs.

    With `is_reported`, a player that receives such a tick violates the rule `P1.memory`.
    """
    marker = struct.pack("<2Q", mix_hash(1, 2), mix_hash(3, 4))
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            start, end = (int(address, 16) for address in line.split()[0].split("-"))
            if line.split()[1] != "rw-p" or end - start > 64 << 20:
                continue
            for address in range(start, end, PAGE_BYTES):
                memory.seek(address)
                if memory.read(len(marker)) == marker:
                    memory.write(struct.pack("<Q", time.time_ns() | is_reported << 63))
                    return
    raise RuntimeError(f"process {pid} has no page that starts with the marker of drift_source")


def fail_members_with_drifted_spares(harness: Harness, host_count: int) -> None:
    """The state of the spare changes before or during a failover, and differs in its next tick."""
    cluster = harness.start_fleet(host_count, match_count=1)
    harness.record.outcomes[MATCH].is_drift_allowed = True
    for offset, role in product((1, 0.05, 0.001, 0, -0.04), ("primary", "backup")):
        hosts = get_hosts(harness)
        pid = cluster.find_replica_pid(hosts["spare"], MATCH)
        if offset < 0:
            cluster.stop_hosts(hosts[role])
            time.sleep(-offset)
        cluster.log_fault(f"change the memory of {pid} on {hosts['spare']}")
        # Of three members, the death of the primary can leave one result against one.
        inject_drift(pid, is_reported=host_count == 4 or offset == 1 or role == "backup")
        if offset > 0:
            wait_for_next_tick(harness)
            time.sleep(offset)
            harness.record_stored_console(MATCH, hosts["spare"])
        if host_count == 3 and offset < 1:
            # That vote waits for the silent member, until its restart shows that it has no result.
            with harness.exempt_matches([MATCH]):
                cluster.stop_hosts(hosts[role])
                time.sleep(0.5)
                cluster.kill_hosts(hosts[role])
                cluster.restart_hosts(hosts[role], disk="empty")
            harness.wait_for_protection()
            fail_and_restart(harness, hosts[OTHER_MEMBER[role]])
        else:
            fail_both_members_in_turn(harness, hosts, role)


@register_scenario
def fail_one_of_three_members_with_drifted_spares(harness: Harness) -> None:
    fail_members_with_drifted_spares(harness, 3)


@register_scenario
def fail_one_of_four_members_with_drifted_spares(harness: Harness) -> None:
    fail_members_with_drifted_spares(harness, 4)


def create_game_files(harness: Harness, directory: Path) -> None:
    directory.mkdir()
    for index in range(FILE_COUNT):
        (directory / str(index)).write_bytes(struct.pack("<Q", index + 1).ljust(PAGE_BYTES, b"\1"))
    harness.start_options += ["--spare", "replay", "--env", f"GAME_FILES={directory}"]


@register_scenario
def fail_members_with_spares_that_lack_files(harness: Harness) -> None:
    """The match opens system files while its spare can fetch none. The originals are deleted."""
    # The mount is private to the namespace of this scenario.
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", "/usr/local/share"], check=True
    )
    create_game_files(harness, directory := Path("/usr/local/share/audit"))
    harness.disable_second_spares()
    cluster = harness.start_fleet(4, match_count=1)
    for offset, role, is_healed in product((0.05, 0.3), ("primary", "backup"), (True, False)):
        hosts = get_hosts(harness)
        port = cluster.get_address(hosts["spare"], "peer")[1]
        mark = cluster.get_group_id(hosts["spare"])
        member_ports = [cluster.get_address(hosts[r], "peer")[1] for r in ("primary", "backup")]
        selectors = [f"tcp dport {port}", *(f"ct mark {mark} tcp dport {p}" for p in member_ports)]
        cluster.stop_hosts(hosts["spare"])
        cluster.drop_packets(f"drop the transfers of {hosts['spare']}", selectors)
        time.sleep(0.25)
        tick = get_latest_tick(harness)
        for index in range(min(tick // FILE_INTERVAL_TICKS, FILE_COUNT)):
            (directory / str(index)).unlink(missing_ok=True)
        cluster.resume_hosts(hosts["spare"])
        time.sleep(offset)
        cluster.stop_hosts(hosts[role])
        if is_healed:
            time.sleep(0.15)
        else:
            harness.wait_for_progress()  # The fourth host satisfies the conditions of P5.
        cluster.heal_network()
        fail_both_members_in_turn(harness, hosts, role)


@register_scenario
def fail_hosts_with_changed_declared_files(harness: Harness) -> None:
    """The originals change after the start, and then every host loses its content cache."""
    create_game_files(harness, directory := harness.directory / "declared")
    harness.start_options += ["--read", str(directory)]
    cluster = harness.start_fleet(4, match_count=2)
    for index in range(0, FILE_COUNT, 2):
        (directory / str(index)).unlink()
        (directory / str(index + 1)).write_bytes(bytes(PAGE_BYTES))
    for host in cluster.hosts:
        fail_and_restart(harness, host)
    for role in ("primary", "backup"):
        fail_both_members_in_turn(harness, get_hosts(harness), role)


@register_scenario
def return_deposed_members(harness: Harness) -> None:
    """A former backup has a prefix of the log, and a former primary may have other records."""
    cluster = harness.start_fleet(3, match_count=1)
    series = 'understudy_received_bytes_total{class="staging"}'
    for duration, role, is_paused in product((0.2, 2), ("primary", "backup"), (True, False)):
        hosts = get_hosts(harness)
        initial_size = cluster.read_metric(hosts[role], series)
        (cluster.stop_hosts if is_paused else cluster.partition_hosts)(hosts[role])
        time.sleep(duration)
        harness.wait_for_progress()
        cluster.heal_network()
        cluster.resume_hosts(hosts[role])
        has_spares = wait_until(
            lambda: all(match["spare"] for match in cluster.list_matches().values()),
            SPARE_RETURN_LIMIT_SECONDS,
        )
        detail = f"no spare {SPARE_RETURN_LIMIT_SECONDS} s after the return of {hosts[role]}"
        harness.expect_true("spare.return", has_spares, detail)
        harness.wait_for_protection()
        size = cluster.read_metric(hosts[role], series) - initial_size
        detail = f"a former backup received {size} bytes of pages"
        harness.expect_true("spare.delta", size == 0 or role != "backup", detail)
        for host in cluster.hosts:  # After both, all state descends from the deposed member.
            if host != hosts[role]:
                fail_and_restart(harness, host)
