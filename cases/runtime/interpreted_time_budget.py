#!/usr/bin/env python3
"""In CPython, work with a time budget runs far too long beside a loop of bare clock reads.

Promise: clocks advance with computation.
Cause: estimates follow the native call stack, which is the same for both loops of an interpreter.
--control leaves out the loop of reads.
"""

import statistics
import subprocess
import time

from harness import IS_CONTROL, run_case

SERVER_SOURCE = """
import socket, sys, time
server = socket.socket(type=socket.SOCK_DGRAM)
server.bind(("", 7777))
for tick in range(int(sys.argv[2])):
    time.sleep(0.028)
    timestamps = [time.monotonic() for _ in range(int(sys.argv[1]))]
    end, round_count = time.monotonic() + 0.005, 0
    while time.monotonic() < end:
        sum(range(15000))
        round_count += 1
    print(round_count, flush=True)
"""


def find_median_round_count(output):
    round_counts = list(map(int, output.split()))
    return statistics.median(round_counts[len(round_counts) // 2 :])


def run_test(cluster):
    command = ["/usr/bin/python3", "-c", SERVER_SOURCE, "0" if IS_CONTROL else "1000"]
    native = subprocess.run([*command, "60"], capture_output=True, check=True, text=True)
    native_count = find_median_round_count(native.stdout)
    cluster.start_hosts(3, "--failure-timeout", "1s")
    cluster.start_match("game", [*command, 100000])
    time.sleep(15)
    match_count = find_median_round_count(cluster.read_console("game"))
    summary = f"rounds in 5 ms: {match_count:.0f} in the match, {native_count:.0f} natively"
    return match_count <= 3 * native_count, summary


run_case(run_test)
