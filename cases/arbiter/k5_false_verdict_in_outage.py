#!/usr/bin/env python3
"""Promise (CORE13): protected matches keep playing while the arbiter is down.

Trigger: etcd stops for 12 s, and 50 ms later the host of the backup pauses for 200 ms. With --control, the pause comes 1.5 s later.
Cause: an answer of the arbiter permits a seal for 500 ms (ANSWER_VALIDITY in availability.rs), and a seal is never withdrawn.
"""

import signal
import time

from harness import IS_CONTROL, run_case

NAMES = [f"duel-{index}" for index in range(4)]


def check_promise(fleet):
    etcd = fleet.start_etcd()
    fleet.start_hosts(4, etcd)
    for name in NAMES:
        fleet.start_match(name, "--primary-host", "host-1", "--backup-host", "host-2")
    players = fleet.start_players(NAMES)
    time.sleep(2)
    backup_host, started_at = fleet.get_match(NAMES[0])["backup"], time.monotonic()
    etcd.signal_members(signal.SIGSTOP)
    time.sleep(1.5 if IS_CONTROL else 0.05)
    fleet.signal_host(backup_host, signal.SIGSTOP)
    time.sleep(0.2)
    fleet.signal_host(backup_host, signal.SIGCONT)
    time.sleep(12 - (time.monotonic() - started_at))
    frozen_count = len(players.list_frozen_matches(3))
    etcd.signal_members(signal.SIGCONT)
    time.sleep(3)
    return frozen_count == 0, (
        f"{frozen_count} of {len(NAMES)} matches were frozen until etcd returned (expected 0); "
        f"the longest freeze was {players.get_longest_freeze_s(started_at):.1f} s"
    )


run_case(check_promise)
