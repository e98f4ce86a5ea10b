#!/usr/bin/env python3
"""P5, and docs/architecture.md: background transfers "yield to transfers that players wait for".

Trigger: default settings, links of 160 Mbit/s, and TCP with BBR. A host dies, which starts background copies. One second later the
primary of one match of 32 MiB without a spare dies. Its copy is the only foreground transfer, and needs 1.8 s on a free link (--control).

Cause: a background copy pauses for only 20 ms after each foreground chunk of 128 KiB (`YIELD_TIME`, transfer/queue.rs). Below
52 Mbit/s the chunks are further apart than that, so the slower the foreground copy is, the less the others yield.

The result depends on the random target of the copy. About half of the runs exceed 3 s, so one exit code of 0 does not show a fix.
"""

import argparse
import json
import os
import time

import harness

parser = argparse.ArgumentParser()
parser.add_argument(
    "--control", action="store_true", help="omit the other matches, and so the background copies"
)
parser.add_argument("--link-rate", type=int, default=160, help="Mbit/s")
parser.add_argument("--host-count", type=int, default=6)
parser.add_argument("--other-count", type=int, default=50)
parser.add_argument("--victim-count", type=int, default=1)
parser.add_argument("--memory-mib", type=int, default=32)
parser.add_argument("--delay", type=float, default=1.0, help="seconds between the deaths")
arguments = parser.parse_args()
os.environ.setdefault("CONGESTION_CONTROL", "bbr")


def main(directory):
    fleet = harness.Fleet(directory, arguments.host_count, arguments.host_count)
    # With only three hosts uncordoned, the spares of the victims are on host-3.
    for host in fleet.hosts[3:]:
        fleet.run_command("host", "cordon", host)
    time.sleep(1)
    victims = [f"victim-{index}" for index in range(arguments.victim_count)]
    fleet.start_matches(
        {key: ["--primary-host", "host-1", "--backup-host", "host-2"] for key in victims},
        arguments.memory_mib,
        30,
    )
    fleet.run_command("host", "cordon", "host-1")
    for host in fleet.hosts[3:]:
        fleet.run_command("host", "uncordon", host)
    time.sleep(1)
    others = [
        f"other-{index}" for index in range(0 if arguments.control else arguments.other_count)
    ]
    fleet.start_matches({key: [] for key in others}, 32, 5)
    players = fleet.connect_players(victims)
    matches = fleet.list_matches()
    for match in matches:
        hosts = match["primary"], match["backup"], match["spare"]
        if (
            hosts != ("host-1", "host-2", "host-3")
            if match["name"] in victims
            else "host-1" in hosts
        ):
            raise RuntimeError(f"unexpected placement: {match}")
    fleet.shape_links(arguments.link_rate)
    time.sleep(1)
    started_at = time.time()
    fleet.kill_hosts(["host-3"])
    harness.sleep_until(started_at + (0.2 if arguments.control else arguments.delay))
    fleet.kill_hosts(["host-1"])
    time.sleep(1)
    harness.wait_until(lambda: not players.list_open_gaps(), 30)
    gaps = players.gaps + players.list_open_gaps()
    (directory / "record.json").write_text(
        json.dumps(
            {
                "arguments": vars(arguments),
                "started_at": started_at,
                "faults": fleet.faults,
                "gaps": gaps,
                "matches": matches,
            }
        )
    )
    freezes = sorted(round(end - start, 2) for _, start, end in gaps)
    return (
        max(freezes, default=0) > 3,
        f"freezes in s: {freezes}; longest wake-up delay {max(players.wakeup_delays) * 1e3:.0f} ms",
    )


harness.run_case(main)
