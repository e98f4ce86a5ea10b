#!/usr/bin/env python3
"""An occasional loop with a time budget of 5 ms runs for 0.3 to 1.2 s in a light server that reads the clock often.

Promise: EXEC14 (a loop that works until a time budget is used ends on time).
Trigger: each tick reads the clock 300 times, and every 400th tick runs rounds of 1 ms until 5 ms are used. No fault.
Cause: a server with steps below 1 ms is not predicted, so its reads cost 200 ns and the NewLoop sample is off
(computation/mod.rs, charge_clock_read). Only the read limit ends the step, and it has grown to two to four times the usual
read count (computation/sampling.rs). The loop runs one round for each read that is left.
--control reads the clock once in each tick.
"""

import re
import subprocess

from harness import IS_CONTROL, run_case, wait_until

SERVER_SOURCE = r"""
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
static volatile unsigned long state = 1;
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
        return printf("%ld\n", 200000000L * 1000 / clock()) < 0;
    }
    long steps_per_round = atol(argv[1]), read_count = atol(argv[2]);
    int socket_fd = socket(AF_INET, SOCK_DGRAM, 0);
    setlinebuf(stdout);
    bind(socket_fd, (void *)&(struct sockaddr_in){AF_INET, htons(7777)}, 16);
    for (long tick = 1, buffer;; tick++) {
        for (int index = 0; index < read_count; index++) read_clock();
        recv(socket_fd, &buffer, 8, MSG_DONTWAIT);
        if (tick % 400 == 0) {
            int round_count = 0;
            for (long end = read_clock() + 5000000; read_clock() < end; round_count++) compute_steps(steps_per_round);
            printf("round_count %d\n", round_count);
        }
        usleep(33000);
    }
}
"""


def run_test(cluster):
    server_path = cluster.compile_source("server", SERVER_SOURCE)
    steps_per_round = subprocess.run(
        [server_path], capture_output=True, check=True, text=True
    ).stdout.strip()
    cluster.start_hosts(3, "--failure-timeout", "1s")
    cluster.start_match("game", [server_path, steps_per_round, 1 if IS_CONTROL else 300])

    def list_round_counts():
        return list(map(int, re.findall(r"round_count (\d+)", cluster.read_console("game"))))

    assert wait_until(lambda: len(list_round_counts()) >= 3, 90, 2), "fewer than 3 loops ran"
    round_counts = list_round_counts()
    return max(round_counts) <= 60, f"rounds of 1 ms in a budget of 5 ms: {round_counts}"


run_case(run_test)
