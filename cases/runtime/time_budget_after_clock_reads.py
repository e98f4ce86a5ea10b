#!/usr/bin/env python3
"""A loop with a time budget of 5 ms runs several times as long if the same tick has read the clock in a cheap loop.

Promise: EXEC14 (a loop that works until a time budget is used ends on time).
Trigger: each tick stamps 1,000 entities with clock_gettime, and then runs rounds of 250 us until 5 ms are used.
Default settings, no fault.
Cause: computation/segment.rs, find_loop_key: after 32 reads without a syscall, all further reads of a thread share one
key, whatever their stack pointer. The profiler averages both loops, so each round of 250 us is charged a small fraction.
--control reads the clock once for all entities.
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
#include <time.h>
#include <unistd.h>
static volatile unsigned long state = 1;
static volatile long timestamps[1000];
static long read_clock(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000 + time.tv_nsec;
}
static void compute_steps(long step_count) {
    for (long step = 0; step < step_count; step++) state = state * 6364136223846793005ul + 1;
}
int main(int argc, char **argv) {
    if (argc == 1) {
        compute_steps(200000000);
        return printf("%ld\n", 200000000L * 250 / clock()) < 0;
    }
    long steps_per_round = atol(argv[1]), is_control = atoi(argv[2]);
    setlinebuf(stdout);
    bind(socket(AF_INET, SOCK_DGRAM, 0), (void *)&(struct sockaddr_in){AF_INET, htons(7777)}, 16);
    for (long deadline = read_clock(), tick = 0; tick < atol(argv[3]); tick++) {
        deadline += 33333333;
        clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){deadline / 1000000000, deadline % 1000000000}, 0);
        long now = read_clock(), round_count = 0;
        for (int index = 0; index < 1000; index++) timestamps[index] = is_control ? now : read_clock();
        for (long end = read_clock() + 5000000; read_clock() < end; round_count++) compute_steps(steps_per_round);
        printf("round_count %ld\n", round_count);
    }
}
"""


def find_median_round_count(output):
    round_counts = list(map(int, re.findall(r"round_count (\d+)", output)))
    return statistics.median(round_counts[len(round_counts) // 2 :]), len(round_counts)


def run_test(cluster):
    server_path = cluster.compile_source("server", SERVER_SOURCE)
    steps_per_round = subprocess.run(
        [server_path], capture_output=True, check=True, text=True
    ).stdout.strip()
    command = [server_path, steps_per_round, str(int(IS_CONTROL))]
    native_count, _ = find_median_round_count(
        subprocess.run([*command, "90"], capture_output=True, check=True, text=True).stdout
    )
    cluster.start_hosts(3, "--failure-timeout", "1s")
    cluster.start_match("game", [*command, 100000])
    time.sleep(15)
    match_count, tick_count = find_median_round_count(cluster.read_console("game"))
    return match_count <= 40, (
        f"rounds of 250 us in a budget of 5 ms: {match_count:.0f} in the match, {native_count:.0f} natively; "
        f"{tick_count} ticks in 15 s"
    )


run_case(run_test)
