"""The fault schedules. A sleep here is the duration of a fault or the offset between two."""

import json
import signal
import threading
import time
from collections.abc import Callable
from functools import partial
from itertools import pairwise, product

from closing_player import PROVOKED_REASONS, ClosingPlayer
from etcd_relay import EtcdRelay
from harness import Harness
from listing import (
    COPY_NAMES,
    check_list_command,
    copy_match_record,
    delete_record_copies,
    expect_all_names,
    read_page_stream,
)
from local_cluster import send_signal, wait_until
from player_process import PlayerProcess
from protocol_player import AGENT_DATA, ProtocolPlayer
from record import Interval

SCENARIOS: dict[str, Callable[[Harness], None]] = {}


def register_scenario(function: Callable[[Harness], None]) -> Callable[[Harness], None]:
    SCENARIOS[function.__name__] = function
    return function


def fail_and_restart(harness: Harness, *hosts: str, disk: str = "empty") -> None:
    harness.cluster.stop_hosts(*hosts)
    harness.wait_for_progress()
    harness.cluster.kill_hosts(*hosts)
    harness.cluster.restart_hosts(*hosts, disk=disk)
    harness.wait_for_protection()


@register_scenario
def kill_hosts_silently(harness: Harness) -> None:
    cluster = harness.start_fleet(4)
    for host in cluster.hosts:
        cluster.save_disk(host)
        harness.wait_for_protection()
    for disk in ("empty", "old", "current") * 3:
        fail_and_restart(harness, harness.pick_members().primary, disk=disk)


@register_scenario
def restart_hosts_immediately(harness: Harness) -> None:
    cluster = harness.start_fleet(4)
    for disk in ("empty", "current") * 5:
        host = harness.pick_members().primary
        cluster.kill_hosts(host)
        cluster.restart_hosts(host, disk=disk)
        harness.wait_for_protection()


@register_scenario
def pause_hosts(harness: Harness) -> None:
    cluster = harness.start_fleet(4)
    durations = (0.02, 0.03, 0.04, 0.05, 0.06, 0.07, 0.08, 0.1, 0.11, 0.12, 0.14, 0.17, 0.2, 0.3)
    for duration in (*durations, 0.5, 1, 2, 11):
        host = harness.pick_members().primary
        cluster.stop_hosts(host)
        time.sleep(duration)
        cluster.resume_hosts(host)
        harness.wait_for_protection()


@register_scenario
def pause_seal_quorums(harness: Harness) -> None:
    cluster = harness.start_fleet(harness.copy_count + 2)
    for index, duration in enumerate((0.15, 0.3, 1, 2, 12)):
        hosts = harness.pick_fatal_hosts()
        cluster.stop_hosts(*hosts)
        with harness.exempt_matches(harness.list_matches_without_seal_quorum(*hosts), is_held=True):
            time.sleep(duration)
        cluster.resume_hosts(hosts[index % 2])
        harness.wait_for_progress()
        cluster.resume_hosts(*hosts)
        harness.wait_for_protection()
    cluster.stop_hosts(*cluster.hosts)
    with harness.exempt_matches(harness.list_live_matches(), is_held=True):
        time.sleep(2)
    cluster.resume_hosts(*cluster.hosts)
    harness.wait_for_protection()


@register_scenario
def halt_match_processes(harness: Harness) -> None:
    cluster = harness.start_fleet(4)
    for number in (signal.SIGKILL, signal.SIGSTOP):
        for role in ("primary", "backup") * 2:
            name = harness.random.choice(harness.list_live_matches())
            match = cluster.list_matches()[name]
            host = match[role]
            pid = cluster.find_replica_pid(host, name)
            cluster.halt_process(pid, number, host, name)
            cluster.open_outages[pid].epoch = match["epoch"]
            harness.wait_for_progress(5)
            cluster.resume_process(pid)
            harness.wait_for_protection()


@register_scenario
def halt_agents(harness: Harness) -> None:
    cluster = harness.start_fleet(4)
    for number in (signal.SIGSTOP, signal.SIGKILL) * 3:
        host = harness.pick_members().primary
        pid = cluster.get_agent_pid(host)
        cluster.halt_process(pid, number, host)
        harness.wait_for_progress()
        if number == signal.SIGSTOP:
            cluster.resume_process(pid)
        else:
            cluster.restart_hosts(host)
        harness.wait_for_protection()


def fail_two_hosts(harness: Harness, first_role: str, second_role: str) -> None:
    cluster = harness.start_fleet(5)
    for offset in (0.02, 0.035, 0.05, 0.065, 0.09, 0.11, 0.13, 0.16, 0.2, 0.3, 0.5):
        match = cluster.list_matches()[harness.random.choice(harness.list_live_matches())]
        first, second = match[first_role], match[second_role]
        cluster.stop_hosts(first)
        time.sleep(offset)
        cluster.stop_hosts(second)
        # Only a match that has announced no running member may wait, so none of three or four.
        with harness.exempt_matches(harness.list_matches_without_seal_quorum(first, second)):
            time.sleep(1)
            is_needed = bool(harness.list_matches_without_seal_quorum(first, second))
        if is_needed:
            cluster.resume_hosts(second)
        harness.wait_for_progress()
        dead_hosts = [first] if is_needed else [first, second]
        cluster.kill_hosts(*dead_hosts)
        cluster.restart_hosts(*dead_hosts, disk="empty")
        harness.wait_for_protection()


@register_scenario
def fail_primary_then_backup(harness: Harness) -> None:
    fail_two_hosts(harness, "primary", "backup")


@register_scenario
def fail_backup_then_primary(harness: Harness) -> None:
    fail_two_hosts(harness, "backup", "primary")


@register_scenario
def fail_primary_then_spare(harness: Harness) -> None:
    fail_two_hosts(harness, "primary", "spare")


def has_distinct_racks(harness: Harness, racks: dict[str, str]) -> bool:
    return all(
        len({racks[host] for host in match["members"]}) == harness.copy_count
        for match in harness.cluster.list_matches().values()
    )


@register_scenario
def fail_racks_with_etcd_leader(harness: Harness) -> None:
    cluster = harness.start_fleet(8, rack_count=4, match_count=8, has_etcd=True)
    for _ in range(4):
        racks = {host["name"]: host["rack"] for host in cluster.query_json("host", "list")}
        for match in cluster.list_matches().values():
            match_racks = {racks[host] for host in match["members"]}
            harness.expect_true("placement", len(match_racks) >= 3, f"shares a rack: {match}")
        is_spread = wait_until(partial(has_distinct_racks, harness, racks), 30, 0.2)
        harness.expect_true("placement", is_spread, "members share a rack after 30 s")
        harness.wait_for_copies()
        rack = racks[harness.pick_members().primary]
        hosts = [host for host in cluster.hosts if racks[host] == rack]
        if (leader := cluster.find_etcd_leader()) is None:
            raise RuntimeError(f"etcd has no leader to stop with {rack}")
        failure_time = time.time()
        cluster.halt_process(leader, signal.SIGSTOP)
        cluster.stop_hosts(*hosts)
        harness.exempt_until_etcd_quorum(harness.list_matches_needing_claim(*hosts), leader)
        harness.wait_for_progress()
        freeze = time.time() - failure_time
        print(f"  all matches ran {freeze:.2f} s after the loss of {rack}")
        harness.expect_true(
            "rack.freeze", freeze <= 3, f"{rack}: {freeze:.2f} s, election included"
        )
        cluster.resume_process(leader)
        fail_and_restart(harness, *hosts)


@register_scenario
def fail_racks_with_default_etcd_timeouts(harness: Harness) -> None:
    """The 3 s limit for a rack has no condition on etcd's configuration."""
    harness.cluster.etcd_flags = ""
    fail_racks_with_etcd_leader(harness)


@register_scenario
def kill_hosts_without_etcd_member(harness: Harness) -> None:
    cluster = harness.start_fleet(4, has_etcd=True)
    for pid in cluster.etcd_pids:
        cluster.halt_process(pid, signal.SIGSTOP)
        wait_until(partial(cluster.try_etcd_write, pid), 10, 0.01)
        for _ in range(2):
            fail_and_restart(harness, harness.pick_members().primary)
        cluster.resume_process(pid)


@register_scenario
def partition_peers(harness: Harness) -> None:
    cluster = harness.start_fleet(4)
    faults: list[Callable[[str, str], None]] = [
        lambda primary, backup: cluster.cut_links([(primary, backup), (backup, primary)]),
        lambda primary, backup: cluster.cut_links([(primary, backup)]),
        lambda primary, backup: cluster.cut_links([(backup, primary)]),
        lambda primary, _: cluster.partition_hosts(primary),
        lambda _, backup: cluster.partition_hosts(backup),
        lambda primary, _: cluster.cut_links([(primary, h) for h in cluster.hosts if h != primary]),
        lambda primary, _: cluster.cut_links([(h, primary) for h in cluster.hosts if h != primary]),
        lambda primary, backup: cluster.partition_hosts(
            primary, next(h for h in cluster.hosts if h not in (primary, backup))
        ),
    ]
    for inject_fault in faults:
        inject_fault(*harness.pick_members().hosts[:2])
        time.sleep(1)
        harness.wait_for_progress(5)
        cluster.heal_network()
        harness.wait_for_protection()


@register_scenario
def partition_with_etcd(harness: Harness) -> None:
    cluster = harness.start_fleet(4, has_etcd=True)
    for is_cut_from_players in (False, True, False, True):
        host = harness.pick_members().primary
        cluster.cut_etcd(host)
        cluster.partition_hosts(host)
        if is_cut_from_players:
            cluster.cut_players(host)
        time.sleep(1.5)
        harness.wait_for_progress(5)
        cluster.heal_network()
        harness.wait_for_protection()
    primary, backup = harness.pick_members().hosts[:2]
    cluster.cut_etcd(backup)
    cluster.stop_hosts(primary)
    with harness.exempt_matches(harness.list_matches_without_seal_quorum(primary, backup), True):
        time.sleep(4)
    cluster.heal_network()
    harness.wait_for_progress()
    cluster.resume_hosts(primary)


@register_scenario
def partition_players(harness: Harness) -> None:
    cluster = harness.start_fleet(4)
    for directions in (["sport", "dport"], ["sport"], ["sport", "dport"]):
        host = harness.pick_members().primary
        cluster.cut_players(host, directions)
        with harness.exempt_matches(harness.list_live_matches()):
            time.sleep(6)
            names = [
                n for n in harness.list_live_matches() if harness.get_members(n).primary == host
            ]
        harness.expect_true("takeover.silence", not names, f"{names} stay on {host} after 6 s")
        cluster.heal_network()
        harness.wait_for_protection()


@register_scenario
def flap_links(harness: Harness) -> None:
    cluster = harness.start_fleet(4)
    with harness.exempt_matches(harness.list_live_matches()):
        for _ in range(50):
            links = [(a, b) for a in cluster.hosts for b in cluster.hosts if a != b]
            cluster.cut_links(harness.random.sample(links, harness.random.randint(1, 8)))
            time.sleep(harness.random.uniform(0.05, 0.4))
            cluster.heal_network()
            time.sleep(harness.random.uniform(0, 0.15))
    harness.wait_for_protection()


@register_scenario
def kill_hosts_with_packet_loss(harness: Harness) -> None:
    cluster = harness.start_fleet(4)
    ip = cluster.get_address(cluster.hosts[0], "peer")[0]
    loss = "numgen random mod 100 < 5"
    selectors = [f"ip saddr {ip} {loss}", f"ip saddr != {ip} ip daddr {ip} {loss}"]
    cluster.drop_packets("5% loss of datagrams", [f"ip protocol udp {s}" for s in selectors])
    for _ in range(6):
        fail_and_restart(harness, harness.pick_members().primary)
    cluster.heal_network()


def suspend_arbiter(harness: Harness, pids: list[int]) -> None:
    """Matches with a commit quorum play on without the arbiter, and the others send nothing."""
    cluster = harness.cluster
    for duration in (4, 1):
        for pid in pids:
            cluster.halt_process(pid, signal.SIGSTOP)
        time.sleep(duration)
        host = harness.pick_members().primary
        cluster.stop_hosts(host)
        with harness.exempt_matches(harness.list_matches_needing_claim(host), is_held=True):
            time.sleep(4)
        names = harness.list_matches_needing_claim(host)
        with harness.exempt_matches(names):
            for pid in pids:
                cluster.resume_process(pid)
        if cluster.etcd_pids:
            harness.exempt_until_etcd_quorum(names, pids[0])
        fail_and_restart(harness, host)


@register_scenario
def suspend_builtin_arbiter(harness: Harness) -> None:
    cluster = harness.start_fleet(5)
    suspend_arbiter(harness, [cluster.get_arbiter_pid()])
    cluster.halt_process(cluster.get_arbiter_pid(), signal.SIGKILL)
    host = harness.pick_members().primary
    cluster.stop_hosts(host)
    names = harness.list_matches_needing_claim(host)
    with harness.exempt_matches(names):
        with harness.exempt_matches(names, is_held=True):
            time.sleep(2)
        cluster.run_cluster_up(host)
    harness.wait_for_progress()
    cluster.resume_hosts(host)


@register_scenario
def suspend_etcd_quorum(harness: Harness) -> None:
    cluster = harness.start_fleet(5, has_etcd=True)
    suspend_arbiter(harness, cluster.etcd_pids[:2])


@register_scenario
def pause_host_without_arbiter(harness: Harness) -> None:
    """The primary and the backup return while their competing claims wait at the arbiter."""
    cluster = harness.start_fleet(4)
    for duration in (0.15, 0.3, 1, 0.5, 2):
        primary, backup = harness.pick_members().hosts[:2]
        with harness.exempt_matches(harness.list_live_matches()):
            cluster.halt_process(cluster.get_arbiter_pid(), signal.SIGSTOP)
            cluster.cut_links([(primary, backup), (backup, primary)])
            time.sleep(duration)
            cluster.stop_hosts(backup)
            cluster.heal_network()
            time.sleep(0.3)
            cluster.resume_process(cluster.get_arbiter_pid())
        harness.wait_for_progress(5)
        cluster.resume_hosts(backup)
        harness.wait_for_protection()


@register_scenario
def remove_seed_hosts(harness: Harness) -> None:
    cluster = harness.start_fleet(2, match_count=4)
    for index, duration in enumerate((4, 1, 2, 0.5)):
        host = cluster.hosts[index % 2]
        cluster.stop_hosts(host)
        with harness.exempt_matches(harness.list_live_matches()):
            with harness.exempt_matches(harness.list_live_matches(), is_held=True):
                time.sleep(duration)
                states = {match["state"] for match in cluster.list_matches().values()}
                harness.expect_true("list.state", states == {"recovering"}, f"states: {states}")
            if index < 2:
                cluster.kill_hosts(host)
                cluster.restart_hosts(host, disk="empty")
            else:
                cluster.resume_hosts(host)
        harness.wait_for_protection()


@register_scenario
def hold_beyond_session_timeout(harness: Harness) -> None:
    """A pause longer than the 15 s and 30 s limits of a session disconnects nobody."""
    cluster = harness.start_fleet(2, match_count=4)
    cluster.stop_hosts("host-1")
    with harness.exempt_matches(harness.list_live_matches(), is_held=True):
        time.sleep(33)
    cluster.resume_hosts("host-1")
    harness.wait_for_protection()


@register_scenario
def lose_seal_quorums(harness: Harness) -> None:
    cluster = harness.start_fleet(harness.copy_count + 2)
    for disk in ("old", "empty"):
        for host in cluster.hosts:
            cluster.save_disk(host)
            harness.wait_for_protection()
        hosts = harness.pick_fatal_hosts()
        cluster.stop_hosts(*hosts)
        names = harness.list_matches_without_seal_quorum(*hosts)
        for name in names:
            harness.record.outcomes[name].loss_time = time.time()
        with harness.exempt_matches(names, is_held=True):
            cluster.kill_hosts(*hosts)
            if disk == "old":
                time.sleep(11.5)
                state = cluster.list_matches()[names[0]]["state"]
                harness.expect_true("lost.report", state == "lost", f"{state} after 11.5 s")
            cluster.restart_hosts(*hosts, disk=disk)
            harness.wait_for_protection()
            for name in names:
                command = harness.build_start_command(name, int(name.removeprefix("match-")))
                result = cluster.try_command(*command)
                harness.expect_true("lost.restart", result.returncode == 1, f"{name}: {result}")
        if not harness.list_live_matches():
            break


@register_scenario
def drain_and_migrate(harness: Harness) -> None:
    cluster = harness.start_fleet(4)
    for host in cluster.hosts[:3]:
        cluster.log_fault(f"drain {host}")
        cluster.run_command("host", "drain", host)
        replicas = cluster.query_json("host", "replicas", host)
        harness.expect_true("drain.empty", not replicas, f"{host} holds {replicas}")
        cluster.kill_hosts(host)
        cluster.restart_hosts(host, disk="empty")
        harness.wait_for_protection()
    for name in harness.list_live_matches():
        primary = cluster.list_matches()[name]["primary"]
        cluster.log_fault(f"migrate {name}")
        match = cluster.query_json("match", "migrate", name)
        harness.expect_true("migrate", match["primary"] != primary, f"{name} stays on {primary}")
    for host in cluster.hosts:
        pid = cluster.get_agent_pid(host)
        cluster.log_fault(f"SIGTERM {host}")
        send_signal(pid, signal.SIGTERM)
        harness.expect_true("drain.sigterm", cluster.wait_for_exit(pid, 20), f"{host} still runs")
        cluster.restart_hosts(host)
        harness.wait_for_protection()
    for name in harness.list_live_matches():
        causes = {entry["cause"] for entry in cluster.query_json("match", "show", name)["history"]}
        harness.expect_true("history", "migration" in causes, f"{name} lists only {causes}")


@register_scenario
def kill_hosts_during_drains(harness: Harness) -> None:
    cluster = harness.start_fleet(5)
    for index, offset in enumerate((0.02, 0.03, 0.04, 0.05, 0.06, 0.08, 0.1, 0.15, 0.03)):
        match = cluster.list_matches()[harness.random.choice(harness.list_live_matches())]
        host, failed_host = match["primary"], match[("primary", "backup", "spare")[index % 3]]
        cluster.log_fault(f"drain {host}")
        drain = harness.pool.submit(cluster.try_command, "host", "drain", host, "--timeout", "15s")
        time.sleep(offset)
        fail_and_restart(harness, failed_host)
        result = drain.result()
        harness.expect_true("drain", result.returncode == 0 or host == failed_host, result.stderr)
        cluster.run_command("host", "uncordon", host)


@register_scenario
def join_during_failovers(harness: Harness) -> None:
    cluster = harness.start_fleet(4, match_count=3)
    for offset in (-0.01, -0.003, 0, 0.05, 0.1, 0.13, 0.2):
        host = harness.pick_members().primary
        if offset >= 0:
            cluster.stop_hosts(host)
            time.sleep(offset)
        players = [p for n in harness.list_live_matches() for p in harness.join_players(n, 20)]
        time.sleep(max(0, -offset))
        fail_and_restart(harness, host)
        for player in players:
            player.session.has_left = player.session.kind == "proxy-tcp"
            player.input_interval = 0.3


@register_scenario
def start_during_failovers(harness: Harness) -> None:
    cluster = harness.start_fleet(4, match_count=2)
    for index, offset in enumerate((0, 0.02, 0.04, 0.08, 0.15)):
        names = [f"late-{index}-{count}" for count in range(2)]
        commands = [harness.build_start_command(name, 3) for name in names]
        starts = [harness.pool.submit(cluster.try_command, *command) for command in commands]
        time.sleep(offset)
        host = harness.random.choice(cluster.hosts)
        cluster.stop_hosts(host)
        for command, start in zip(commands, starts, strict=True):
            if (result := start.result()).returncode != 0:
                cluster.log_fault(f"start failed, retrying: {result.stderr}")
                cluster.run_command(*command)
        cluster.resume_hosts(host)
        harness.connect_matches(names)
        for player in harness.players:
            player.input_interval = 0.1
        harness.wait_for_protection()


@register_scenario
def exit_during_failovers(harness: Harness) -> None:
    cluster = harness.start_fleet(4, match_count=10)
    for index, offset in enumerate((-0.02, -0.01, -0.007, -0.004, -0.002, 0, 0.05, 0.1, 0.15)):
        name = harness.list_live_matches()[-1]
        host = harness.get_members(name).hosts[:2][index % 3 == 2]
        if offset >= 0:
            cluster.stop_hosts(host)
            time.sleep(offset)
        harness.record.outcomes[name].has_exited_early = True
        cluster.log_fault(f"exit {name}")
        stop = (
            harness.pool.submit(cluster.run_command, "match", "stop", name) if index % 2 else None
        )
        for player in harness.players:
            if player.session.match == name and stop is None:
                player.is_exit_requested, player.next_input_time = True, 0
        time.sleep(max(0, -offset))
        cluster.stop_hosts(host)
        time.sleep(2)
        if stop is not None:
            stop.result()
        fail_and_restart(harness, host, disk="current")


@register_scenario
def kill_hosts_with_drift(harness: Harness) -> None:
    harness.start_fleet(4, match_count=2)
    harness.start_match("drifting", 1, drift_interval=20)
    harness.connect_matches(["drifting"])
    harness.record.outcomes["drifting"].is_drift_expected = True
    for _ in range(4):
        time.sleep(harness.random.uniform(1, 2))
        harness.cluster.stop_hosts(host := harness.get_members("drifting").primary)
        with harness.exempt_matches(["drifting"]):
            time.sleep(1)
        harness.cluster.resume_hosts(host)
        harness.wait_for_progress()


def inject_random_faults(harness: Harness, action_count: int, kill_index: int | None) -> None:
    """Overlaps pauses, cuts and migrations with at most one death, so no match may be lost."""
    cluster = harness.cluster
    stopped_pids: list[int] = []
    with harness.exempt_matches(harness.list_live_matches()):
        for index in range(action_count):
            action, host = harness.random.randrange(8), harness.random.choice(cluster.hosts)
            if index == kill_index:
                cluster.kill_hosts(host)
                stopped_pids = [pid for pid in stopped_pids if pid != -cluster.get_agent_pid(host)]
                dead_host = host
            elif action < 2:
                cluster.stop_hosts(host)
                stopped_pids.append(-cluster.get_agent_pid(host))
            elif action == 2:
                stopped_pids.append(cluster.get_arbiter_pid())
                cluster.halt_process(stopped_pids[-1], signal.SIGSTOP)
            elif action == 3:
                cluster.partition_hosts(host)
            elif action == 4:
                name = harness.random.choice(harness.list_live_matches())
                cluster.log_fault(f"migrate {name}")
                harness.pool.submit(cluster.try_command, "match", "migrate", name)
            else:
                cluster.heal_network()
            while len(stopped_pids) > (0 if action > 5 else 2):
                cluster.resume_process(stopped_pids.pop(0))
            time.sleep(harness.random.uniform(0, 0.25))
        cluster.heal_network()
        for pid in stopped_pids:
            cluster.resume_process(pid)
    if kill_index is not None:
        harness.wait_for_progress()
        cluster.restart_hosts(dead_host, disk="empty")
    harness.wait_for_protection()


@register_scenario
def mix_random_faults(harness: Harness) -> None:
    harness.start_fleet(5)
    for _ in range(4):
        inject_random_faults(harness, 35, None)


@register_scenario
def mix_random_faults_with_deaths(harness: Harness) -> None:
    harness.start_fleet(4)
    for _ in range(10):
        inject_random_faults(harness, 12, harness.random.randrange(4, 12))


@register_scenario
def fail_hosts_while_seeding(harness: Harness) -> None:
    """Matches of 128 MiB have no spare left, so a second fault hits a full transfer."""
    harness.disable_second_spares()
    cluster = harness.start_fleet(4, match_count=0)
    names = ["large-0", "large-1"]
    for name in names:
        cluster.run_command(*harness.build_start_command(name, 0)[:-2], "128", "0")
    harness.connect_matches(names)
    for index, offset in enumerate((0.13, 0.16, 0.2, 0.25, 0.3, 0.18)):
        match = cluster.list_matches()[names[0]]
        first = match[("primary", "backup")[index % 2]]
        survivor = match[("backup", "primary")[index % 2]]
        (target,) = set(cluster.hosts) - {first, survivor, match["spare"]}
        second = target if index < 4 else survivor
        with harness.exempt_matches(names):
            cluster.stop_hosts(first, match["spare"])
            time.sleep(offset)
            cluster.stop_hosts(second)
            time.sleep(0.5)
            cluster.resume_hosts(match["spare"], second)
        fail_and_restart(harness, first)


@register_scenario
def fail_hosts_with_backpressure(harness: Harness) -> None:
    """The inputs of a 3 s hold exceed the window of 256 KiB."""
    cluster = harness.start_fleet(2, match_count=1)
    for player in harness.players:
        if player.session.kind != "proxy-udp":  # The proxy drops datagrams beyond the window.
            player.input_interval = 1 / 4000
    for duration in (3, 0.3, 3):
        host = harness.pick_members().primary
        cluster.stop_hosts(host)
        with harness.exempt_matches(harness.list_live_matches()):
            time.sleep(duration)
            cluster.kill_hosts(host)
            cluster.restart_hosts(host, disk="empty")
        harness.wait_for_protection()


@register_scenario
def change_addresses_during_failovers(harness: Harness) -> None:
    cluster = harness.start_fleet(4)
    for index, offset in enumerate((0, 0.05, 0.1, 0.13, 0.2, 0.4)):
        host = harness.pick_members().primary
        cluster.stop_hosts(host)
        time.sleep(offset)
        for player in harness.players:
            if isinstance(player, ProtocolPlayer):
                player.source_ip = f"127.0.2.{index + 1}"
        fail_and_restart(harness, host)


@register_scenario
def resume_removed_hosts(harness: Harness) -> None:
    """A loss that `host remove` made final stays final when the members return."""
    cluster = harness.start_fleet(harness.copy_count + 2)
    hosts = harness.pick_fatal_hosts()
    cluster.stop_hosts(*hosts)
    names = harness.list_matches_without_seal_quorum(*hosts)
    for name in names:
        harness.record.outcomes[name].loss_time = time.time()
    with harness.exempt_matches(names):
        time.sleep(11.5)
        for host in hosts:
            cluster.run_command("host", "remove", host)
    matches = cluster.list_matches()
    for name in names:
        harness.expect_true("lost.report", matches[name]["ended_at"], str(matches[name]))
    cluster.resume_hosts(*hosts)
    # The members can learn of the loss only from the arbiter, which the output path does not ask.
    deadline = time.time() + 1
    time.sleep(5)
    for name in names:
        sessions = [session for session in harness.record.sessions if session.match == name]
        count = sum(update.time > deadline for s in sessions for update in s.updates)
        harness.expect_true("lost.output", count == 0, f"{name} sent {count} updates while lost")
    for host in hosts:
        replicas = cluster.query_json("host", "replicas", host)
        running = [replica["name"] for replica in replicas if replica["name"] in names]
        harness.expect_true("lost.replicas", not running, f"{host} still runs {running}")


@register_scenario
def resume_last_needed_member(harness: Harness) -> None:
    """A match that is listed as lost continues if a member that completes a seal quorum was paused."""
    cluster = harness.start_fleet(harness.copy_count + 2)
    for is_removed in (False, True):
        hosts = harness.pick_fatal_hosts()
        survivor, *others = harness.random.sample(hosts, len(hosts))
        cluster.stop_hosts(*hosts)
        names = harness.list_matches_without_seal_quorum(*hosts)
        with harness.exempt_matches(names, is_held=True):
            if not is_removed:
                cluster.kill_hosts(*others)
                cluster.restart_hosts(*others, disk="empty")
            time.sleep(11.5)
            for host in others if is_removed else []:
                cluster.run_command("host", "remove", host)
            for match in map(cluster.list_matches().__getitem__, names):
                harness.expect_true("lost.report", match["ended_at"] is None, f"final: {match}")
        cluster.resume_hosts(survivor)
        harness.wait_for_progress()
        cluster.resume_hosts(*others)
        harness.wait_for_protection()


@register_scenario
def pause_proxy_during_failovers(harness: Harness) -> None:
    """The proxy returns to find every host of its route dead."""
    cluster = harness.start_fleet(7, match_count=2)
    for player in harness.players:
        player.input_interval = 0.4  # The socket buffer of the stopped proxy must not overflow.
    route = harness.get_members("match-0")
    cluster.halt_process(harness.proxy_pid, signal.SIGSTOP)
    with harness.exempt_matches(harness.list_live_matches()):
        for host in route.hosts:
            cluster.stop_hosts(host)
            harness.wait_for_copies()
    cluster.resume_process(harness.proxy_pid)


@register_scenario
def read_results_after_host_death(harness: Harness) -> None:
    """The output, files and recording of an ended match survive its last primary."""
    cluster = harness.start_fleet(4, match_count=0)
    command = harness.build_start_command("recorded", 1)
    cluster.run_command(*command[:2], "--record", *command[2:])
    harness.connect_matches(["recorded"])
    for _ in range(4):
        fail_and_restart(harness, harness.pick_members().primary)
    primary = harness.pick_members().primary
    harness.record.outcomes["recorded"].has_exited_early = True
    cluster.run_command("match", "stop", "recorded")
    wait_until(lambda: harness.log_followers["recorded"].poll() is not None, 5)
    cluster.stop_hosts(primary)
    path = str(harness.directory / "recording")
    cluster.run_command("match", "recording", "recorded", "--output", path)
    cluster.run_command("replay", path)


@register_scenario
def restart_whole_cluster(harness: Harness) -> None:
    cluster = harness.start_fleet(3)
    for outcome in harness.record.outcomes.values():
        outcome.loss_time = time.time()
    cluster.run_command("cluster", "down", "--state-dir", str(cluster.state_directory))
    harness.record.holds.append(Interval(time.time()))
    cluster.run_cluster_up(cluster.hosts[0])


@register_scenario
def check_commands(harness: Harness) -> None:
    """The command-line contract and the token rules, with one agent stopped."""
    cluster = harness.start_fleet(4, match_count=2)
    cluster.stop_hosts(harness.get_members("match-0").primary)
    harness.wait_for_protection()
    match_id = cluster.list_matches()["match-0"]["id"]
    harness.start_match("match-0", 0)
    harness.expect_true("cli.retry", cluster.list_matches()["match-0"]["id"] == match_id, "new id")
    for command, expected_code in (
        (harness.build_start_command("match-0", 1), 1),
        (["match", "remove", "match-0"], 1),
        (["match", "show", "absent"], 1),
        (["match", "start", "--name", "failing", "--udp", "1", "--", "/bin/false"], 1),
        (["match", "list", "--absent"], 2),
    ):
        result = cluster.try_command(*command)
        harness.expect_true("cli.exit", result.returncode == expected_code, str(result))
    names = set(cluster.list_matches())
    harness.expect_true("cli.start", names == {"match-0", "match-1"}, f"listed: {names}")

    def expect_refusal(token: str, port: int, reason: str) -> None:
        player = ProtocolPlayer(token.strip(), harness.host_names, False, 1)
        player.port = port
        harness.recorder.new_players.put(player)
        wait_until(lambda: player.session.close_reason, 5)
        actual = player.session.close_reason
        harness.expect_true("token", actual == reason, f"closed with {actual}, expected {reason}")

    expiring_token = cluster.run_command("match", "token", "match-0", "--lifetime", "1s")
    limited_token = cluster.run_command("match", "token", "match-0", "--session-limit", "2").strip()
    harness.tokens["match-0"] = limited_token
    port = harness.players[0].socket.getpeername()[1]
    harness.join_players("match-0", 20)
    harness.wait_for_progress()
    cluster.stop_hosts(harness.get_members("match-0").primary)
    harness.wait_for_progress()
    time.sleep(1.5)
    expect_refusal(limited_token, port, "session limit")
    expect_refusal(expiring_token, port, "expired")
    expect_refusal(harness.tokens["match-1"], port + 1, "no such port")


def fail_member_after_return(harness: Harness, is_partition: bool) -> None:
    """Of three hosts, only the one that has just returned with old pages can become the backup."""
    cluster = harness.start_fleet(3)
    # The durations straddle the 15 s for which a primary remembers a former host.
    schedule = ((0.3, 0), (2, 0), (0.5, 0.02), (1, 0.05), (2, 0.15), (4, 1.5), (13, 0.1), (17, 0))
    for duration, offset in schedule:
        host = harness.pick_members().primary
        (cluster.partition_hosts if is_partition else cluster.stop_hosts)(host)
        time.sleep(duration)
        harness.wait_for_progress()
        if is_partition:
            cluster.heal_network()
        else:
            cluster.resume_hosts(host)
        time.sleep(offset)
        others = harness.random.sample([other for other in cluster.hosts if other != host], 2)
        for other in others:  # After both, all state descends from the copy on `host`.
            fail_and_restart(harness, other)


@register_scenario
def fail_member_after_pause(harness: Harness) -> None:
    fail_member_after_return(harness, is_partition=False)


@register_scenario
def fail_member_after_partition(harness: Harness) -> None:
    fail_member_after_return(harness, is_partition=True)


@register_scenario
def stage_returned_hosts(harness: Harness) -> None:
    """A host that returns within 15 s becomes the spare, and receives only the changed pages."""
    cluster = harness.start_fleet(3, match_count=0)
    cluster.run_command(*harness.build_start_command("large", 0)[:-2], "128", "0")
    harness.connect_matches(["large"])
    series = 'understudy_received_bytes_total{class="staging"}'
    size_limit = 64 << 20  # The game changes less than 2 MiB a second.
    for role, duration in (("primary", 2), ("backup", 2), ("spare", 2), ("primary", 12)):
        host = cluster.list_matches()["large"][role]
        initial_size = cluster.read_metric(host, series)
        cluster.stop_hosts(host)
        time.sleep(duration)
        cluster.resume_hosts(host)
        time.sleep(1)
        harness.wait_for_protection()
        size = cluster.read_metric(host, series) - initial_size
        harness.expect_true("spare.delta", size < size_limit, f"{role} received {size} bytes")
        fail_and_restart(harness, harness.get_members("large").primary)
        size = cluster.query_json("match", "show", "large")["history"][-1]["seeded_bytes"]
        harness.expect_true("spare.delta", size < size_limit, f"seeding took {size} bytes")


@register_scenario
def close_sessions_across_failovers(harness: Harness) -> None:
    """Every later primary gives the same close reason, and admits no ended session again."""
    cluster = harness.start_fleet(4, match_count=1)
    token = harness.tokens["match-0"]
    players = {reason: ClosingPlayer(token, harness.host_names) for reason in PROVOKED_REASONS}
    for player in players.values():
        harness.add_player(player)
    harness.wait_for_progress()
    for reason, player in players.items():
        player.provoke_close(reason)
    time.sleep(5)
    fail_and_restart(harness, harness.get_members("match-0").primary)
    time.sleep(17)
    is_closed = players["too slow"].has_close_packet(0)
    harness.expect_true("end.slow", is_closed, "not disconnected 17 s after the failover")
    time.sleep(16)  # Completes the 30 s without a packet.
    last_open_epoch = harness.get_members("match-0").epoch
    for is_migration in (False, False, True, False):
        if is_migration:
            cluster.run_command("match", "migrate", "match-0")
            harness.wait_for_protection()
        else:
            fail_and_restart(harness, harness.get_members("match-0").primary)
        epoch = harness.get_members("match-0").epoch
        for reason, player in players.items():
            player.is_querying = True
            is_closed = wait_until(partial(player.has_close_packet, epoch), 3)
            harness.expect_true("end.reason", is_closed, f"no {reason!r} in epoch {epoch}")
    for reason, player in players.items():
        epoch = max(packet.epoch for packet in player.session.packets)
        harness.expect_true("end.rejoin", epoch <= last_open_epoch, f"{reason!r}: epoch {epoch}")
        player.session.close_reason = player.received_reason


@register_scenario
def fail_hosts_with_unread_updates(harness: Harness) -> None:
    """Players that read nothing for 11 s fill their window, and miss no update afterwards."""
    harness.start_fleet(4, match_count=1)
    token = harness.tokens["match-0"]
    players = [ProtocolPlayer(token, harness.host_names, is_tcp, 800) for is_tcp in (False, True)]
    for player in players:
        harness.add_player(player)
    harness.wait_for_progress()
    exemption = Interval(time.time(), time.time() + 11)
    for player in players:
        player.session.exemptions.append(exemption)
        player.is_reading = False

    def resume_reading() -> None:
        time.sleep(exemption.end - time.time())
        for player in players:
            player.is_reading = True

    resumption = harness.pool.submit(resume_reading)
    time.sleep(7)
    for _ in range(2):
        fail_and_restart(harness, harness.get_members("match-0").primary)
    resumption.result()


def kill_unprotected_primaries(harness: Harness, disk: str) -> None:
    """A primary without a backup publishes neither console output nor its exit, and then dies."""
    cluster = harness.start_fleet(2, match_count=4)
    for index in range(3):
        names = harness.list_live_matches()
        primary, backup = harness.get_members(names[0]).hosts[:2]
        with harness.exempt_matches(names):
            cluster.cut_links([(primary, backup)])
            with harness.exempt_matches(names, is_held=True):
                harness.record.outcomes[names[0]].has_exited_early = True
                for player in harness.players:
                    if player.session.match == names[0]:
                        player.is_exit_requested, player.next_input_time = True, 0
                time.sleep(4)
                matches = cluster.list_matches()
                state = matches[names[0]]["state"]
                harness.expect_true("P1.exit", state != "ended", f"{names[0]} ended unprotected")
                cluster.stop_hosts(backup)  # Only `primary` can answer `match logs` now.
                for name in names:
                    # The command omits what only one disk has, and then exits with 1.
                    result = cluster.try_command("match", "logs", name)
                    is_named = "is not saved" in result.stderr or "is withheld" in result.stderr
                    is_reported = result.returncode == 0 or is_named
                    harness.expect_true("cli.logs", is_reported, result.stderr)
                    harness.record.outcomes[name].log_prefixes.append(result.stdout)
                    harness.record_stored_console(name, primary, matches[name]["id"])
                cluster.kill_hosts(primary)
            cluster.heal_network()
            cluster.resume_hosts(backup)
            cluster.restart_hosts(primary, disk=disk)
        harness.wait_for_protection()
        harness.log_followers[names[0]].wait(10)
        if disk == "empty" and index == 1:
            harness.collect_outcome("match-0")  # The next iteration erases its last copy.


@register_scenario
def hold_console_output_and_exit(harness: Harness) -> None:
    kill_unprotected_primaries(harness, disk="current")


@register_scenario
def hold_console_output_with_empty_disks(harness: Harness) -> None:
    kill_unprotected_primaries(harness, disk="empty")


def kill_pause_and_partition_primaries(harness: Harness, duration: float) -> None:
    cluster = harness.cluster
    fail_and_restart(harness, harness.pick_members().primary)
    cluster.stop_hosts(host := harness.pick_members().primary)
    time.sleep(duration)
    cluster.resume_hosts(host)
    harness.wait_for_protection()
    cluster.partition_hosts(harness.pick_members().primary)
    time.sleep(duration)
    cluster.heal_network()
    harness.wait_for_protection()


@register_scenario
def fail_hosts_with_reordering(harness: Harness) -> None:
    harness.start_fleet(4, match_count=4)
    harness.start_relay()
    for duration in (0.1, 0.15, 0.3, 1, 2):
        kill_pause_and_partition_primaries(harness, duration)
    players = [player for player in harness.players if isinstance(player, ProtocolPlayer)]
    is_reordered = any(
        old.epoch == new.epoch and old.number > new.number
        for player in players
        for old, new in pairwise(player.session.packets)
    )
    harness.expect_true("scenario", is_reordered, "the relay reordered no packet")


@register_scenario
def mix_random_faults_with_reordering(harness: Harness) -> None:
    harness.fixed_loops = {"match-1": "drain", "match-3": "collect"}
    harness.start_fleet(4, match_count=4)
    harness.start_relay()
    for _ in range(6):
        inject_random_faults(harness, 16, harness.random.randrange(4, 16))


@register_scenario
def fail_hosts_with_clock_offsets(harness: Harness) -> None:
    """The monotonic clocks of the hosts differ by 2 s to 400 days."""
    offsets = {"host-1": 400 * 86400, "host-2": 0, "host-3": 3600, "host-4": 2}
    harness.cluster.clock_offsets = offsets
    harness.fixed_loops = {"match-1": "drain", "match-3": "collect"}
    cluster = harness.start_fleet(4)
    for host in cluster.hosts * 2:
        fail_and_restart(harness, host)
    inject_random_faults(harness, 35, None)


@register_scenario
def fail_hosts_with_tick_groups(harness: Harness) -> None:
    """Light matches with an exact tick rate have 3 s before each fault to form tick groups."""
    harness.fixed_loops = {f"match-{i}": ("drain", "collect")[i // 6] for i in range(12)}
    cluster = harness.start_fleet(3, match_count=12)
    for host in cluster.hosts:
        time.sleep(3)
        fail_and_restart(harness, host)
        time.sleep(3)
        inject_random_faults(harness, 12, None)


@register_scenario
def fail_hosts_under_load(harness: Harness) -> None:
    """60 matches with 360 players. Two have 64 players and 2,000 inputs a second."""
    cluster = harness.start_fleet(5, match_count=0)
    names = [f"match-{index}" for index in range(60)]
    harness.fixed_loops = dict.fromkeys(names[1::4], "drain") | dict.fromkeys(
        names[2::4], "collect"
    )
    list(harness.pool.map(harness.start_match, names, [2, 2, *range(58)]))
    harness.prepare_matches(names)
    groups = [harness.build_player_group(name, 32) for name in names[:2] * 16]
    groups += [harness.build_player_group(name, 15) for name in names[2:]]
    harness.player_processes = [PlayerProcess(groups[index::6]) for index in range(6)]
    for index, host in enumerate(harness.random.sample(cluster.hosts, 5)):
        time.sleep(2)
        cluster.stop_hosts(host)
        time.sleep(3.5)  # Exceeds the limit of P5, so no match can wait for the host.
        if index % 2:
            cluster.resume_hosts(host)
        else:
            cluster.kill_hosts(host)
            cluster.restart_hosts(host, disk="empty")
        harness.wait_for_protection()


@register_scenario
def fail_hosts_during_precopies(harness: Harness) -> None:
    """A host fails while 128 MiB migrate to a host that is not the spare."""
    harness.disable_second_spares()
    cluster = harness.start_fleet(4, match_count=0)
    cluster.run_command(*harness.build_start_command("large", 0)[:-2], "128", "0")
    harness.connect_matches(["large"])
    for offset, role in product((0.08, 0.2, 0.35), ("primary", "backup", "spare", "target")):
        match = cluster.list_matches()["large"]
        (target,) = set(cluster.hosts) - {match["primary"], match["backup"], match["spare"]}
        cluster.log_fault(f"migrate large to {target}")
        command = ["match", "migrate", "large", "--to", target, "--json"]
        migration = harness.pool.submit(cluster.try_command, *command)
        time.sleep(offset)
        fail_and_restart(harness, match.get(role, target))
        if (result := migration.result()).returncode == 0:
            moved = json.loads(result.stdout)
            is_member = target in moved["members"]
            harness.expect_true("migrate", is_member, f"succeeded without {target}: {moved}")
        harness.wait_for_protection()


@register_scenario
def fail_racing_members(harness: Harness) -> None:
    """The primary and the backup both need the third host once their link is cut, and one then fails."""
    cluster = harness.start_fleet(3, match_count=3)
    offsets = (0.03, 0.045, 0.06, 0.08, 0.1, 0.12, 0.16, 0.25, 0.45)
    for offset, is_killed in product(offsets, (False, True)):
        first, second = harness.random.sample(harness.get_members("match-2").hosts[:2], 2)
        cluster.cut_links([(first, second), (second, first)])
        time.sleep(offset)
        cluster.stop_hosts(first)
        harness.wait_for_progress()
        cluster.heal_network()
        if is_killed:
            fail_and_restart(harness, first)
        else:
            cluster.resume_hosts(first)
            harness.wait_for_protection()


@register_scenario
def return_spares_during_failovers(harness: Harness) -> None:
    """The spare's host is briefly silent, and a whole snapshot on the only other host takes 12 s."""
    harness.disable_second_spares()
    cluster = harness.start_fleet(4, match_count=0)
    cluster.run_command(*harness.build_start_command("large", 0)[:-2], "128", "0")
    harness.connect_matches(["large"])
    for role, offset, is_paused in product(("primary", "backup"), (0, 0.07), (True, False)):
        harness.wait_for_protection()
        match = cluster.list_matches()["large"]
        spare = match["spare"]
        (target,) = set(cluster.hosts) - {match["primary"], match["backup"], spare}
        target_port, spare_port = (cluster.get_address(h, "peer")[1] for h in (target, spare))
        rate_limit = [f"tcp dport {target_port} limit rate over 10 mbytes/second"]
        cluster.drop_packets(f"limit transfers to {target}", rate_limit)
        cluster.stop_hosts(match[role])
        time.sleep(offset)
        with harness.exempt_matches(["large"]):
            if is_paused:
                cluster.stop_hosts(spare)
            else:
                cluster.drop_packets(f"drop datagrams to {spare}", [f"udp dport {spare_port}"])
            time.sleep(1.3)  # Exceeds the timeout of a host that hears few of its partners.
            cluster.heal_network()
        cluster.drop_packets(f"limit transfers to {target}", rate_limit)
        cluster.resume_hosts(spare)
        harness.wait_for_progress()
        cluster.heal_network()
        fail_and_restart(harness, match[role])


@register_scenario
def fail_hosts_during_paced_drains(harness: Harness) -> None:
    """The draining host or another fails after the first of about 20 moves, and before the last."""
    cluster = harness.start_fleet(6, match_count=0)
    names = [f"match-{index}" for index in range(30)]
    list(harness.pool.map(partial(harness.start_match, profile_index=1), names))
    harness.prepare_matches(names)
    groups = [harness.build_player_group(name, 15) for name in names]
    harness.player_processes = [PlayerProcess(groups[index::3]) for index in range(3)]

    def count_members(host: str) -> int:
        return sum(host in m["members"] for m in cluster.list_matches().values())

    def has_fewer_members(host: str, initial_count: int) -> bool:
        return count_members(host) < initial_count

    interrupted_count = 0
    for offset, is_source in product((0, 0.1, 0.25), (False, True)):
        harness.wait_for_protection()
        host = max(cluster.hosts, key=count_members)
        others = [other for other in cluster.hosts if other != host]
        failed_host = host if is_source else harness.random.choice(others)
        initial_count = count_members(host)
        cluster.log_fault(f"drain {initial_count} members from {host}")
        drain = harness.pool.submit(cluster.try_command, "host", "drain", host, "--timeout", "30s")
        harness.drained_hosts = {host}
        wait_until(partial(has_fewer_members, host, initial_count), 5, 0.01)
        time.sleep(offset)
        cluster.stop_hosts(failed_host)
        interrupted_count += not drain.done()
        time.sleep(3.5)  # Exceeds the limit of P5, so no match can wait for the host.
        if not is_source:
            result = drain.result()
            harness.expect_true("drain", result.returncode == 0, result.stderr)
            replicas = cluster.query_json("host", "replicas", host)
            harness.expect_true("drain.empty", not replicas, f"{host} holds {replicas}")
        fail_and_restart(harness, failed_host)
        drain.result()
        cluster.run_command("host", "uncordon", host)
        harness.drained_hosts = set()
    harness.expect_true("scenario", interrupted_count > 0, "every drain ended before its fault")
    print(f"  {interrupted_count} of 6 faults interrupted a drain")


@register_scenario
def interrupt_listings(harness: Harness) -> None:
    """The arbiter or the serving agent fails after the first or second page of a listing."""
    relay = harness.cluster.etcd_relay = EtcdRelay()
    cluster = harness.start_fleet(4, match_count=1, has_etcd=True)
    host, *others = cluster.hosts
    key_prefix = cluster.read_settings(host)["arbiter"]["key_prefix"] + "matches/"
    copy_match_record(key_prefix, "match-0")
    other_api_selectors = [
        f"tcp flags syn tcp dport {cluster.get_address(other, 'api')[1]}" for other in others
    ]

    def hold_pages_after(name: str) -> None:
        cluster.log_fault(f"delay the pages after {name}")
        relay.hold_requests(lambda request: f"matches/{name}\0".encode() in request)

    short_stream_count = 0
    for last_name in (COPY_NAMES[8191], COPY_NAMES[16383]):
        hold_pages_after(last_name)
        stream = read_page_stream(cluster, "")
        harness.expect_true("list.error", not check_list_command(harness), "no error was reported")
        relay.release_requests()
        if stream is not None:
            short_stream_count += 1
            names, cursor = stream
            if cursor and (remainder := read_page_stream(cluster, f"?start_after={cursor}")):
                names += remainder[0]
            expect_all_names(harness, "the continued stream", names)
        for number in (None, signal.SIGSTOP, signal.SIGKILL):
            hold_pages_after(last_name)
            cluster.drop_packets(f"direct new API clients to {host}", other_api_selectors)
            command = harness.pool.submit(check_list_command, harness)
            if not wait_until(lambda: relay.held_frames, 10):
                raise RuntimeError(f"no agent requested the page after {last_name} within 10 s")
            cluster.heal_network()
            time.sleep(2.5 if number is None else 0.5)  # A page has a timeout of 2 s.
            if number is not None:
                cluster.halt_process(-cluster.get_agent_pid(host), number, host)
            relay.release_requests()
            command.result()
            if number is not None:
                fail_and_restart(harness, host)
    harness.expect_true("scenario", short_stream_count > 0, "no stream ended after a page")
    delete_record_copies(key_prefix)


@register_scenario
def fail_hosts_before_join_acceptance(harness: Harness) -> None:
    """The primary logs new sessions, and fails before their players receive a data packet."""
    cluster = harness.start_fleet(4, match_count=1)
    for _ in range(3):
        host = harness.get_members("match-0").primary
        # The packet type follows the 64 bits of the UDP header.
        selector = f"udp sport {cluster.get_address(host, 'player')[1]} @th,64,8 {AGENT_DATA}"
        cluster.drop_packets(f"drop the data packets of {host}", [selector])
        harness.join_players("match-0", 20)
        time.sleep(0.7)
        cluster.stop_hosts(host)
        cluster.heal_network()
        fail_and_restart(harness, host)


@register_scenario
def send_signals_during_random_faults(harness: Harness) -> None:
    """Each `match signal` is repeated with its key until it succeeds, and then once more."""
    cluster = harness.start_fleet(4, match_count=3)
    is_finished = threading.Event()

    def send_signals(name: str) -> None:
        outcome = harness.record.outcomes[name]
        while not is_finished.wait(0.05):
            command = ["match", "signal", name, str(signal.SIGUSR1.value)]
            command += ["--idempotency-key", f"key-{outcome.sent_signal_count}"]
            if not any(cluster.try_command(*command).returncode == 0 for _ in range(20)):
                raise RuntimeError(f"`{' '.join(command)}` failed 20 times")
            outcome.sent_signal_count += 1
            cluster.try_command(*command)

    senders = [harness.pool.submit(send_signals, name) for name in harness.list_live_matches()]
    try:
        for _ in range(6):
            inject_random_faults(harness, 16, harness.random.randrange(4, 16))
    finally:
        is_finished.set()
    for sender in senders:
        sender.result()
    print(f"  sent {sum(o.sent_signal_count for o in harness.record.outcomes.values())} signals")


@register_scenario
def pause_hosts_constantly(harness: Harness) -> None:
    """Each pause starts within 0.3 s of the end of the previous one, before the spares are back."""
    cluster = harness.start_fleet(5, match_count=12)
    for duration in (2, 0.3, 3.5, 0.1) * 6:
        cluster.stop_hosts(host := harness.random.choice(cluster.hosts))
        time.sleep(duration)
        cluster.resume_hosts(host)
        time.sleep(harness.random.uniform(0, 0.3))
    harness.wait_for_protection()
