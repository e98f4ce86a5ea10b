#!/usr/bin/env python3
"""A tick that reads the clock 40,000 times, in 1 ms on Linux, lasts more than 40 ms in a match, which skips ticks.

Promise: EXEC14 (a server's measurement of its tick is about right), EXEC12 (the tick rate stays exact).
Trigger: each tick reads the clock once for each of 40,000 entities. Default settings, no fault.
Cause: busy_wait.rs: after 1,024 reads without blocking or a transfer the thread counts as waiting for the clock, and each
read costs 1 us, or up to 16 us if records are late. The executor then sleeps until real time has caught up.
--control reads the clock for 1,000 of the entities.
"""

import re
import statistics
import subprocess
import time

from harness import IS_CONTROL, run_case

SERVER_SOURCE = r"""
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>
static volatile long timestamps[1000000];
static long read_clock(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000 + time.tv_nsec;
}
int main(int argc, char **argv) {
    setlinebuf(stdout);
    bind(socket(AF_INET, SOCK_DGRAM, 0), (void *)&(struct sockaddr_in){AF_INET, htons(7777)}, 16);
    int timer_fd = timerfd_create(CLOCK_MONOTONIC, 0), read_count = atoi(argv[1]);
    timerfd_settime(timer_fd, 0, &(struct itimerspec){{0, 33333333}, {0, 33333333}}, 0);
    for (long tick = 0, expiration_count; tick < atol(argv[2]); tick++) {
        read(timer_fd, &expiration_count, 8);
        long start = read_clock();
        for (int index = 0; index < read_count; index++) timestamps[index] = read_clock();
        printf("duration_us %ld skipped %ld\n", (read_clock() - start) / 1000, expiration_count - 1);
    }
}
"""


def summarize_ticks(output):
    rows = [tuple(map(int, row)) for row in re.findall(r"duration_us (\d+) skipped (\d+)", output)]
    return statistics.median(row[0] for row in rows) / 1000, sum(row[1] for row in rows), len(rows)


def run_test(cluster):
    command = [cluster.compile_source("server", SERVER_SOURCE), "1000" if IS_CONTROL else "40000"]
    native_ms, _, _ = summarize_ticks(
        subprocess.run([*command, "60"], capture_output=True, check=True, text=True).stdout
    )
    cluster.start_hosts(3, "--failure-timeout", "1s")
    cluster.start_match("game", [*command, 1000000])
    time.sleep(12)
    match_ms, skipped_count, tick_count = summarize_ticks(cluster.read_console("game"))
    overload = cluster.get_match("game")["overload"]
    return skipped_count <= tick_count // 20, (
        f"a tick measures {match_ms:.1f} ms in the match and {native_ms:.1f} ms natively; "
        f"{tick_count} ticks ran and {skipped_count} were skipped; overload={overload}"
    )


run_case(run_test)
