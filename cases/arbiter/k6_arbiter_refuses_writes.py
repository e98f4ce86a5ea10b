#!/usr/bin/env python3
"""Promise (CORE13): protected matches keep playing while the arbiter is down, which includes one that refuses writes.

Trigger: the built-in arbiter gets ENOSPC for its writes, and 2 s later the host of the backup pauses for 200 ms.
With --control, the file system has room.
Cause: execute_transaction and run_probes in store/mod.rs count an answered read as evidence that a claim will succeed, so the
primary seals its epoch.
"""

import contextlib
import os
import signal
import subprocess
import time

from harness import IS_CONTROL, run_case

NAMES = [f"duel-{index}" for index in range(4)]


def check_promise(fleet):
    fleet.start_hosts(4, None)
    fleet.arbiter.kill()
    fleet.arbiter.wait()
    directory, copy = fleet.state_directory / "arbiter", fleet.directory / "arbiter-disk"
    copy.mkdir()
    subprocess.run(
        f"mount -t tmpfs -o size=8m tmpfs {copy} && cp -a {directory}/. {copy} && mount --bind {copy} {directory}",
        shell=True,
        check=True,
    )
    fleet.start_arbiter()
    for name in NAMES:
        fleet.start_match(name, "--primary-host", "host-1", "--backup-host", "host-2")
    players = fleet.start_players(NAMES)
    backup_host = fleet.get_match(NAMES[0])["backup"]
    with contextlib.suppress(OSError):
        (directory / "filler").write_bytes(bytes(1 if IS_CONTROL else 8 << 20))
    started_at = time.monotonic()
    time.sleep(2)
    fleet.signal_host(backup_host, signal.SIGSTOP)
    time.sleep(0.2)
    fleet.signal_host(backup_host, signal.SIGCONT)
    time.sleep(12)
    frozen_count = len(players.list_frozen_matches(3))
    os.remove(directory / "filler")
    time.sleep(3)
    return frozen_count == 0, (
        f"{frozen_count} of {len(NAMES)} matches were frozen until the arbiter had room (expected 0); the longest freeze was "
        f"{players.get_longest_freeze_s(started_at):.1f} s, and {len(players.list_frozen_matches())} are still frozen"
    )


run_case(check_promise)
