#!/usr/bin/env python3
"""A spin with exponential backoff slows a server of 30 Hz to 3.5 Hz.

Promise: EXEC8 (a thread that spins on memory without changing it lets other threads run, and the replicas stay in step).
Trigger: a worker waits for a flag, and doubles its pause instructions up to 1,024 between two checks. It writes no memory.
Default settings, no fault.
Cause: the runtime single-steps each wait until it has found the cycle.
--control executes one pause between two checks.
"""

import re
import time

from harness import IS_CONTROL, run_case

SERVER_SOURCE = r"""
#include <arpa/inet.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static volatile int has_job;
static int max_pause_count;
static void *run_jobs(void *argument) {
    for (;;) {
        for (int pause_count = 1; !has_job; pause_count *= pause_count < max_pause_count ? 2 : 1)
            for (int index = 0; index < pause_count; index++) __builtin_ia32_pause();
        has_job = 0;
    }
}
int main(int argc, char **argv) {
    max_pause_count = atoi(argv[1]);
    setlinebuf(stdout);
    bind(socket(AF_INET, SOCK_DGRAM, 0), (void *)&(struct sockaddr_in){AF_INET, htons(7777)}, 16);
    sleep(1);
    pthread_create(&(pthread_t){0}, 0, run_jobs, 0);
    for (;;) {
        has_job = 1;
        usleep(33000);
        puts("tick");
    }
}
"""


def run_test(cluster):
    server_path = cluster.compile_source("server", SERVER_SOURCE, "-pthread")
    cluster.start_hosts(4, "--failure-timeout", "1s")
    cluster.start_match("game", [server_path, 1 if IS_CONTROL else 1024])
    time.sleep(16)
    match, tick_count = (
        cluster.get_match("game"),
        len(re.findall("tick", cluster.read_console("game"))),
    )
    return (
        match["preemption_count"] == 0 and tick_count >= 300,
        f"preemption_count={match['preemption_count']} epoch={match['epoch']}; {tick_count} ticks in 15 s",
    )


run_case(run_test)
