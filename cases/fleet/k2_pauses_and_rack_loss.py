#!/usr/bin/env python3
"""P5: after a primary crashes, its match resumes within 3 s.

Trigger: default settings, 12 hosts in 6 racks, and 24 primaries of 32 MiB on each. The links have 160 Mbit/s, which is 150 primaries
on 1 Gbit/s in bytes per link rate. A random host pauses for 2 s every 2 s. A rack dies at 3 s, and one more host at 45 s.
Without the pauses (--control) the spares are replaced in between.

Cause: each pause starts a foreground copy for each affected match without a spare. These copies run concurrently and suspend the
background copies of both hosts. Few complete within the pause, and `maintain_spare` (replica/provisioning.rs) discards the others when
the member returns. So almost no spare is created, and the second death must send many whole snapshots.

The exit code counts only the time for which the primary is dead and the backup runs. The run needs about 6 cores and 30 GiB.
"""

import argparse
import json
import os
import random
import time

import harness

parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true", help="omit the pauses")
parser.add_argument("--host-count", type=int, default=12)
parser.add_argument("--rack-count", type=int, default=6, help="one rack dies")
parser.add_argument("--primary-count", type=int, default=24, help="for each host")
parser.add_argument("--memory-mib", type=int, default=32)
parser.add_argument("--tick-rate", type=int, default=10)
parser.add_argument("--link-rate", type=int, default=160, help="Mbit/s; 0 is no limit")
parser.add_argument("--failure-timeout")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--pause-count", type=int, default=24)
parser.add_argument(
    "--kill-time", type=float, default=3, help="of the rack, in seconds after the first pause"
)
parser.add_argument(
    "--second-kill-time", type=float, default=45, help="of one more host; 0 omits it"
)
parser.add_argument(
    "--stall-ms", type=int, default=0, help="twice a second, a further host stops for this long"
)
arguments = parser.parse_args()


def read_cpu_seconds():
    total = 0
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            total += sum(map(int, open(f"/proc/{pid}/stat").read().rsplit(")")[-1].split()[11:13]))
        except OSError:
            pass
    return total / os.sysconf("SC_CLK_TCK")


def main(directory):
    created_at = time.time()
    fleet = harness.Fleet(
        directory, arguments.host_count, arguments.rack_count, arguments.failure_timeout
    )
    names = [f"match-{index}" for index in range(arguments.host_count * arguments.primary_count)]
    fleet.start_matches({key: [] for key in names}, arguments.memory_mib, arguments.tick_rate)
    players = fleet.connect_players(names)
    if not harness.wait_until(
        lambda: all(match.get("spare") for match in fleet.list_matches()), 30, 1
    ):
        raise RuntimeError("not all matches had a spare within 30 s")
    if arguments.link_rate:
        fleet.shape_links(arguments.link_rate)
    time.sleep(2)
    matches = fleet.list_matches()
    print(f"set-up took {time.time() - created_at:.0f} s")
    generator, stall_generator = random.Random(arguments.seed), random.Random(-arguments.seed - 100)
    dead_hosts = [host for host in fleet.hosts if fleet.racks[host] == "rack-1"]
    schedule, host = [(arguments.kill_time, fleet.kill_hosts, dead_hosts)], None
    if arguments.second_kill_time:
        schedule.append((arguments.second_kill_time, fleet.kill_hosts, ["host-2"]))
    for index in range(0 if arguments.control else arguments.pause_count):
        excluded_hosts = [
            host,
            *dead_hosts,
            *["host-2"] * (0 < arguments.second_kill_time < 2 * index + 2),
        ]
        host = generator.choice([other for other in fleet.hosts if other not in excluded_hosts])
        schedule += [
            (2 * index, fleet.pause_host, host),
            (2 * index + 1.999, fleet.resume_host, host),
        ]
        for offset in (0.3, 0.7, 1.3, 1.7) if arguments.stall_ms else ():
            stalled_host = stall_generator.choice(
                [other for other in fleet.hosts if other not in (host, "host-2", *dead_hosts)]
            )
            schedule += [
                (2 * index + offset, fleet.stop_processes, stalled_host),
                (
                    2 * index + offset + arguments.stall_ms / 1e3,
                    fleet.continue_processes,
                    stalled_host,
                ),
            ]
    players.gaps.clear(), players.wakeup_delays.clear()
    cpu_seconds, started_at = read_cpu_seconds(), time.time()
    for offset, action, argument in sorted(schedule, key=lambda item: item[0]):
        harness.sleep_until(started_at + offset)
        action(argument)
    time.sleep(3.5)
    harness.wait_until(lambda: not players.list_open_gaps(), 10)
    gaps, open_gaps, delays = (
        list(players.gaps),
        players.list_open_gaps(),
        sorted(players.wakeup_delays),
    )
    core_count = (read_cpu_seconds() - cpu_seconds) / (time.time() - started_at)
    (directory / "record.json").write_text(
        json.dumps(
            {
                "arguments": vars(arguments),
                "started_at": started_at,
                "faults": fleet.faults,
                "gaps": gaps + open_gaps,
                "matches": matches,
                "racks": fleet.racks,
            }
        )
    )
    print(
        f"{core_count:.1f} cores used, load average {os.getloadavg()[0]:.0f}, wake-up delay p99 {delays[len(delays) * 99 // 100] * 1e3:.1f} ms, maximum {delays[-1] * 1e3:.0f} ms"
    )
    events, absences = harness.read_events(directory), harness.list_absences(fleet.faults)
    freezes = [end - start for _, start, end in gaps + open_gaps]
    takeovers = [
        harness.measure_takeover(events[name], absences, start, end)
        for name, start, end in gaps + open_gaps
    ]
    late_count = sum(duration > 3 for duration in takeovers)
    return late_count > 0 or players.discontinuity_count > 0, (
        f"{late_count} matches were frozen for over 3 s after the crash of their primary while their backup ran (longest {max(takeovers, default=0):.1f} s); "
        f"{sum(freeze > 3 for freeze in freezes)} freezes over 3 s in all (longest {max(freezes, default=0):.1f} s), "
        f"{len(open_gaps)} not ended, {players.discontinuity_count} tick discontinuities"
    )


harness.run_case(main)
