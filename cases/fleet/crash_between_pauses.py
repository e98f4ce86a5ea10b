#!/usr/bin/env python3
"""B19 with B12: after a primary crashes, its match resumes within 3 s, while pauses of 2 s are routine.

Trigger: default settings, unscaled links of 400 Mbit/s, and four matches of 32 MiB with the same hosts. The host of the spares pauses
for 2 s, the primary crashes 0.1 s into that pause, and the host of the backups pauses for the next 2 s. --control omits the first pause.

Cause: a match has one spare. The backup starts four foreground copies at once (`send_transfer`, transfer/sender.rs), which share its
link. Each needs 0.7 s alone, but none is complete after 1.9 s, so all four matches also wait for the second pause.
"""

import argparse
import time

import harness

parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true", help="omit the pause of the spares")
parser.add_argument("--link-rate", type=int, default=400, help="Mbit/s")
parser.add_argument("--match-count", type=int, default=4)
parser.add_argument("--failure-timeout")
arguments = parser.parse_args()


def main(directory):
    fleet = harness.Fleet(directory, 6, 6, arguments.failure_timeout)
    # With only three hosts uncordoned, the spares are on host-3.
    for host in fleet.hosts[3:]:
        fleet.run_command("host", "cordon", host)
    time.sleep(1)
    names = [f"match-{index}" for index in range(arguments.match_count)]
    fleet.start_matches(
        {key: ["--primary-host", "host-1", "--backup-host", "host-2"] for key in names}, 32, 30
    )
    for host in fleet.hosts[3:]:
        fleet.run_command("host", "uncordon", host)
    players = fleet.connect_players(names)
    fleet.shape_links(arguments.link_rate)
    time.sleep(2)
    if any(
        (match["primary"], match["backup"], match["spare"]) != ("host-1", "host-2", "host-3")
        for match in fleet.list_matches()
    ):
        raise RuntimeError("a replica is not on the expected host")
    players.gaps.clear()
    started_at = time.time()
    if not arguments.control:
        fleet.pause_host("host-3")
    harness.sleep_until(started_at + 0.1)
    fleet.kill_hosts(["host-1"])
    harness.sleep_until(started_at + 2)
    fleet.pause_host("host-2")
    fleet.resume_host("host-3")
    harness.sleep_until(started_at + 4)
    fleet.resume_host("host-2")
    harness.wait_until(lambda: not players.list_open_gaps(), 10)
    gaps = players.gaps + players.list_open_gaps()
    freezes = sorted(
        round(max((end - start for other, start, end in gaps if other == name), default=0), 2)
        for name in names
    )
    return (
        freezes[-1] > 3 or players.discontinuity_count > 0,
        f"longest freeze of each match in s: {freezes}; {players.discontinuity_count} tick discontinuities",
    )


harness.run_case(main)
