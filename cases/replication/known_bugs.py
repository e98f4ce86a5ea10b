"""Reproduces the open bugs of copies and migrations: known_bugs.py BO14|BQ4 [--control]."""

import concurrent.futures
import json
import pathlib
import random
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
