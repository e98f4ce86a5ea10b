"""Reproduces the open bugs of copies and migrations: known_bugs.py BO14 [--control]."""

import json
import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).parents[1] / "history"))
from fleet_harness import IS_CONTROL, Fleet, run_case, wait_until


def start_fleet(directory, host_count, *options):
    return Fleet(directory, host_count, etcd_count=1, options=options, system_paths=[])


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


run_case(globals()[f"run_{sys.argv[1].lower()}"])
