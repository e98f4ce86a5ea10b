"""Reproduces the open bugs of copies and migrations: known_bugs.py BL1|BL2|BO14|BQ2|BQ3|BQ4 [--control]."""

import concurrent.futures
import contextlib
import json
import os
import pathlib
import random
import signal
import subprocess
import sys
import time

sys.path.insert(0, str(pathlib.Path(__file__).parents[1] / "history"))
from fleet_harness import IS_CONTROL, Fleet, PlayerPool, run_case, wait_until

DRIFT_STEP_MICROSECONDS = -1


def start_fleet(directory, host_count, *options):
    return Fleet(directory, host_count, etcd_count=1, options=options, system_paths=[])


def connect_player(fleet, name):
    player = PlayerPool().add_player(fleet.create_tokens(name)[0])
    assert wait_until(lambda: player.tick, 15), "the player received no update within 15 s"
    return player


def limit_links_to_1_gbit(fleet):
    for host in fleet.hosts:
        subprocess.run(
            f"tc -n {host} qdisc add dev eth0 root tbf rate 1gbit burst 1m latency 10ms".split(),
            check=True,
        )


def partition_members(fleet):
    """Cuts the links between host-1 and host-2 until each has taken over, and returns them. --control cuts none."""
    if IS_CONTROL:
        return []
    links = fleet.list_links("host-1", ["host-2"])
    fleet.change_links(links, 1)
    assert wait_until(lambda: fleet.get_match("duel")["epoch"] >= 3, 10, 0.01), (
        "the members did not depose each other within 10 s"
    )
    time.sleep(0.05)
    return links


def start_pair(fleet, memory_mib):
    options = ["--copies", 2, "--primary-host", "host-1", "--backup-host", "host-2"]
    fleet.start_match("duel", *options, memory_mib=memory_mib)
    player = connect_player(fleet, "duel")
    time.sleep(1)
    return player


def run_bl1(directory):
    """A match resumes within 3 s of a crash. Trigger: two members of 384 MiB have just deposed each other in a partition."""
    fleet = start_fleet(directory, 3)
    player = start_pair(fleet, 384)
    links = partition_members(fleet)
    fleet.signal_node("host-1", signal.SIGSTOP)
    crashed_at = time.time()
    fleet.change_links(links, -1)
    wait_until(lambda: player.updated_at > crashed_at + 0.5, 20)
    freeze_s = time.time() - crashed_at
    return freeze_s > 3, f"the match resumed {freeze_s:.1f} s after the crash"


def run_bl2(directory):
    """Two members survive the hang of one process. Trigger: they have just deposed each other in a partition, which ends 0.9 s later."""
    fleet = start_fleet(directory, 2)
    player = start_pair(fleet, 1)
    [replica] = fleet.request_api("host-1", "GET", "/v1/hosts/host-1/replicas")[1]
    links = partition_members(fleet)
    os.kill(replica["process_id"], signal.SIGSTOP)
    time.sleep(0.9)
    fleet.change_links(links, -1)
    healed_at = time.time()
    has_resumed = wait_until(lambda: player.updated_at > healed_at + 1, 12)
    return not has_resumed, f"resumed: {has_resumed}; state {fleet.get_match('duel')['state']}"


def run_bo14(directory):
    """A migration leaves its source while a host is free. Trigger: --to names the third member. With --control it names a free host."""
    fleet = start_fleet(directory, 6, "--failure-timeout", "1s")
    members = json.loads(fleet.start_match("duel").stdout)["members"]
    source = members[0]
    target = next(host for host in fleet.hosts if host not in members) if IS_CONTROL else members[2]
    fleet.run_command("match", "migrate", "duel", "--from", source, "--to", target)
    wait_until(lambda: source not in fleet.get_match("duel")["members"], 15, 0.5)
    final_members = fleet.get_match("duel")["members"]
    return (
        source in final_members,
        f"members {members}, and after --from {source} --to {target}: {final_members}",
    )


def run_bq2(directory):
    """Two members survive one death. Trigger: the process of the follower pauses for 0.6 s on a host without the memory for a
    second process, and the host of the primary dies 1 s later. With --control the hosts have that memory."""
    fleet = start_fleet(directory, 2, "--memory-capacity", "4GiB" if IS_CONTROL else "1GiB")
    fleet.start_match("duel", "--copies", 2, "--memory", "600MiB", memory_mib=512)
    player = connect_player(fleet, "duel")
    assert wait_until(lambda: fleet.get_match("duel")["state"] == "protected", 30, 0.2), (
        "the match was not protected within 30 s"
    )
    primary, follower = fleet.get_match("duel")["members"]
    [replica] = fleet.request_api(follower, "GET", f"/v1/hosts/{follower}/replicas")[1]
    limit_links_to_1_gbit(fleet)
    os.kill(replica["process_id"], signal.SIGSTOP)
    time.sleep(0.6)
    with contextlib.suppress(ProcessLookupError):
        os.kill(replica["process_id"], signal.SIGCONT)
    time.sleep(1)
    fleet.kill_node(primary)
    time.sleep(0.5)
    fleet.start_node(primary)
    tick = player.tick
    has_resumed = wait_until(lambda: player.tick > tick, 15)
    return (
        not has_resumed,
        f"state {fleet.get_match('duel')['state']}, {player.tick - tick} further ticks",
    )


def run_bq3(directory):
    """A drift costs only a copy of the pages that differ. Trigger: two members of 512 MiB drift every 7 s on links of 1 Gbit/s.
    --control has three members."""
    fleet = start_fleet(directory, 3)
    fleet.start_match(
        "duel",
        "--copies",
        3 if IS_CONTROL else 2,
        "--env",
        "DRIFT_TICKS=210",
        memory_mib=512,
        step_microseconds=DRIFT_STEP_MICROSECONDS,
    )
    player = connect_player(fleet, "duel")
    limit_links_to_1_gbit(fleet)
    player.gaps.clear()
    time.sleep(30)
    drift_count, freeze_s = fleet.get_match("duel")["drift_count"], player.get_freeze_s()
    assert drift_count, "the match did not drift within 30 s"
    return freeze_s > 3, f"longest freeze {freeze_s:.1f} s in {drift_count} drifts"


def migrate_repeatedly(fleet, name, deadline):
    """Returns a description of the first migration that fails before deadline, or None."""
    while time.monotonic() < deadline:
        time.sleep(1)
        members = fleet.get_match(name)["members"]
        target = random.choice([host for host in fleet.hosts if host not in members])
        result = fleet.run_command(
            "match",
            "migrate",
            name,
            "--from",
            members[0],
            "--to",
            target,
            check=False,
            timeout_s=20,
        )
        if result.returncode:
            replicas = fleet.request_api(target, "GET", f"/v1/hosts/{target}/replicas")[1]
            roles = [replica["role"] for replica in replicas if replica["name"] == name]
            return f"{name} to {target}, which has the roles {roles}: {' '.join(result.stderr.split())}"
    return None


def run_bq4(directory):
    """A match migrates to a free host. Trigger: its three or four members drift in every fifth tick. With --control they do not drift."""
    fleet = start_fleet(directory, 5)
    copy_counts = {"duel-1": 3, "duel-2": 3, "duel-3": 4, "duel-4": 4}
    for name, copy_count in copy_counts.items():
        fleet.start_match(
            name,
            "--copies",
            copy_count,
            "--env",
            "DRIFT_TICKS=5",
            step_microseconds=0 if IS_CONTROL else DRIFT_STEP_MICROSECONDS,
        )
        connect_player(fleet, name)
    deadline = time.monotonic() + 40
    with concurrent.futures.ThreadPoolExecutor(len(copy_counts)) as executor:
        failures = list(
            filter(
                None,
                executor.map(lambda name: migrate_repeatedly(fleet, name, deadline), copy_counts),
            )
        )
    return bool(
        failures
    ), f"a migration of {len(failures)} of {len(copy_counts)} matches failed: {failures}"


run_case(globals()[f"run_{sys.argv[1].lower()}"])
